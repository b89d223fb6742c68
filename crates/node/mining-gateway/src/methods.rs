//! The methods that the gateway serves. It refuses all others.

use std::time::Duration;

use pawl_bitcoin::{MinedBlockResult, Network, RawBlock};
use pawl_bitcoin_driver::{CallBudget, GATEWAY_RPC_METHODS, RpcClient};
use serde_json::{Value, json};
use tokio::{sync::watch, time::timeout};
use tracing::{debug, warn};

use crate::{
    backend_handle::BackendHandle,
    json_rpc::{Call, RpcError, RpcResult, code, encode_result},
    templates::TemplateSource,
};

/// A block without a result by then stays queued.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Methods {
    backend: BackendHandle,
    node_client: RpcClient,
    pub templates: TemplateSource,
}

impl Methods {
    pub fn new(backend: BackendHandle, node_client: RpcClient, network: Network) -> Self {
        let templates = TemplateSource::new(backend.clone(), node_client.clone(), network);
        Self { backend, node_client: node_client.with_budget(CallBudget::Forwarded), templates }
    }

    /// The sender of `connection` is dropped when the client disconnects. That ends every call but `submitblock`.
    pub async fn execute_call(
        &self,
        mut call: Call,
        mut connection: watch::Receiver<()>,
    ) -> RpcResult {
        if call.method == "submitblock" {
            return self.submit_block(call.take_first_parameter("hexdata")).await;
        }
        tokio::select! {
            result = self.execute_query(call) => result,
            _ = connection.changed() => Err(RpcError::unavailable("the client has disconnected")),
        }
    }

    async fn execute_query(&self, mut call: Call) -> RpcResult {
        match call.method.as_str() {
            "getblocktemplate" => match call.take_first_parameter("template_request") {
                // A proposal is only validated, and the node does not store it.
                Some(request) if request["mode"] == "proposal" => {
                    self.forward_call(&call.method, json!([request])).await
                }
                request => self.templates.get_template(request.unwrap_or_default()).await,
            },
            method if GATEWAY_RPC_METHODS.contains(&method) => {
                self.forward_call(method, call.params).await
            }
            // Pool software compares this message.
            _ => Err(RpcError::new(code::METHOD_NOT_FOUND, "Method not found")),
        }
    }

    async fn forward_call(&self, method: &str, parameters: Value) -> RpcResult {
        Ok(self.node_client.call(method, parameters).await?)
    }

    /// Rule B22.
    async fn submit_block(&self, hex_data: Option<Value>) -> RpcResult {
        let Some(Value::String(hex_data)) = hex_data else {
            let usage = "submitblock \"hexdata\": expected a block in hexadecimal";
            return Err(RpcError::new(code::MISC_ERROR, usage));
        };
        let refuse = |cause: String| {
            RpcError::new(code::DESERIALIZATION_ERROR, format!("Block decode failed: {cause}"))
        };
        let bytes = const_hex::decode(hex_data).map_err(|error| refuse(error.to_string()))?;
        let block = RawBlock(bytes.into());
        let transactions =
            block.decode_transactions().map_err(|error| refuse(error.to_string()))?;
        let hash = block.compute_hash().expect("a block that decodes has a header");
        let signal = self.backend.get_last_grant().ok().and_then(|grant| grant.signal);
        if signal.is_some_and(|signal| !signal.is_in_block(&transactions)) {
            warn!(%hash, "a miner's block does not signal; its coinbase must include coinbaseaux.flags");
        }
        let result = timeout(SUBMISSION_TIMEOUT, self.backend.submit_block(block)).await;
        let reason = match result.unwrap_or(Ok(MinedBlockResult::Inconclusive))? {
            MinedBlockResult::Accepted => None,
            MinedBlockResult::Duplicate => Some("duplicate"),
            MinedBlockResult::Inconclusive => Some("inconclusive"),
            MinedBlockResult::Rejected(reason) => {
                warn!(%hash, reason, "a miner's block was rejected");
                return Ok(encode_result(&reason));
            }
            MinedBlockResult::QueueFull => {
                let reason = "too many blocks wait for the enforcing node; submit this one again";
                return Err(RpcError::unavailable(reason));
            }
        };
        debug!(%hash, result = reason, "a miner has submitted a block");
        Ok(encode_result(&reason))
    }
}
