//! Delivers the blocks that exceed the node's limit on an RPC request to its peer port.
//!
//! Only an extension block makes a block that large. A node takes an unrequested block from a peer only if that has
//! at least the work of its tip.

use pawl_bitcoin::{Network, NodeRequest, NodeResponse, RawBlock, SubmitResult};
use serde::{Deserialize, de::IgnoredAny};

use crate::{
    CallError, NodeEndpoint, NodeHash, PeerConnection, execute_request, get_tip,
    supervision::supervise_peer,
};

/// A node closes the connection of a request above 32 MiB. Blocks are in hexadecimal, and their calls add to that.
const MAX_SUBMITTED_BYTES: usize = (16 << 20) - (64 << 10);

impl NodeEndpoint {
    /// As [`execute_request`], for blocks of any size. `user_agent` identifies this process among the node's peers.
    pub async fn execute_request(
        &self,
        network: Network,
        user_agent: &str,
        request: NodeRequest,
    ) -> Result<NodeResponse, CallError> {
        let client = &self.client;
        match request {
            NodeRequest::SubmitBlocks(blocks)
                if blocks.iter().map(|block| block.0.len()).sum::<usize>()
                    > MAX_SUBMITTED_BYTES =>
            {
                let mut results = Vec::new();
                for block in blocks {
                    if block.0.len() > MAX_SUBMITTED_BYTES {
                        results.push(self.submit_as_peer(network, user_agent, &block).await?);
                    } else if let NodeResponse::Submitted { results: new_results, .. } =
                        execute_request(client, network, NodeRequest::SubmitBlocks(vec![block]))
                            .await?
                    {
                        results.extend(new_results);
                    }
                }
                Ok(NodeResponse::Submitted { results, tip: get_tip(client).await? })
            }
            NodeRequest::ImportBlock(block) if block.0.len() > MAX_SUBMITTED_BYTES => {
                let result = self.submit_as_peer(network, user_agent, &block).await?;
                let read = NodeRequest::GetBlocks(Vec::from_iter(block.compute_hash()));
                let block = match execute_request(client, network, read).await? {
                    NodeResponse::Blocks(mut blocks) => blocks.pop().flatten(),
                    _ => None,
                };
                Ok(NodeResponse::Imported { result, tip: get_tip(client).await?, block })
            }
            request => execute_request(client, network, request).await,
        }
    }

    /// Returns the result that `submitblock` would have, as far as the node's block index shows it.
    pub async fn submit_as_peer(
        &self,
        network: Network,
        user_agent: &str,
        block: &RawBlock,
    ) -> Result<SubmitResult, CallError> {
        #[derive(Deserialize)]
        struct HeaderInfo {
            #[serde(rename = "nTx")]
            transaction_count: u64,
        }
        let Some(header) = block.get_header() else {
            return Ok(SubmitResult::Rejected("the block has no header".into()));
        };
        let client = &self.client;
        let find_header_fault = async || match client
            .call::<IgnoredAny>("submitheader", [const_hex::encode(header.0)])
            .await
        {
            Err(CallError::Refused { message, .. }) if message.starts_with("duplicate") => {
                Ok(Some("duplicate-invalid".into()))
            }
            Err(CallError::Refused { message, .. }) => Ok(Some(message)),
            result => result.map(|_| None),
        };
        if let Some(reason) = find_header_fault().await? {
            return Ok(SubmitResult::Rejected(reason));
        }
        let delivery = match PeerConnection::connect(self.peer_address, network, user_agent).await {
            Ok(mut connection) => {
                let activity = connection.activity.clone();
                supervise_peer(connection.send_block(block), &activity, client).await?
            }
            Err(error) => Err(error),
        };
        if let Some(reason) = find_header_fault().await? {
            return Ok(SubmitResult::Rejected(reason));
        }
        let info: HeaderInfo =
            client.call("getblockheader", [NodeHash(header.compute_hash())]).await?;
        if info.transaction_count > 0 {
            return Ok(SubmitResult::Stored);
        }
        let cause = delivery.map_or_else(
            |error| error.to_string(),
            |()| "it is invalid, or has less work than the node's tip".into(),
        );
        let byte_count = block.0.len();
        Ok(SubmitResult::Rejected(format!(
            "the peer port has not taken the block of {byte_count} bytes: {cause}"
        )))
    }
}
