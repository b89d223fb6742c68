//! Typed calls to one node. The results are that node's word; nothing here verifies them.

use std::{sync::Arc, time::Duration};

use borsh::BorshSerialize;
use jsonrpsee::{
    core::{
        client::{ClientT, Error, SubscriptionClientT, SubscriptionCloseReason},
        traits::ToRpcParams,
    },
    http_client::{HttpClient, RpcLogger, RpcService},
    ws_client::{WsClient, WsClientBuilder},
};
use pawl_api::{limits::MAX_RESPONSE_BYTES, methods::*, *};
use pawl_certificate::{
    Address, Certificate, CommitteeRecord, DepositProof, Hash, PublicKey, encode,
};
use serde_json::value::{RawValue, to_raw_value};

use crate::SecretUrl;
use crate::id_check::IdCheckService;

/// Exceeds the largest notification, a page of 100 deposits.
const MAX_NOTIFICATION_BYTES: u32 = 1 << 20;
const MAX_BUFFERED_NOTIFICATIONS: usize = 1024;
const MAX_ERROR_CHARACTERS: usize = 2000;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The node answered with an error.
    #[error(transparent)]
    Rpc(#[from] RpcError),
    /// A bad URL, no connection, a timeout or a malformed response.
    #[error("cannot call {url}: {reason}")]
    Transport { url: SecretUrl, reason: String },
}

impl ClientError {
    /// Returns whether the node answered with `code`.
    pub fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Rpc(error) if error.has_code(code))
    }

    /// Returns the delay after which an overloaded node advises to send a transaction again.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        if let Self::Rpc(error) = self { error.get_retry_delay() } else { None }
    }
}

fn convert_error(url: &SecretUrl, error: Error) -> ClientError {
    // The node chooses this text, which reaches terminals and logs.
    let sanitize_text = |text: &str| {
        format!("{:.MAX_ERROR_CHARACTERS$}", url.redact_text(text)).replace(char::is_control, " ")
    };
    match error {
        Error::Call(error) => ClientError::Rpc(RpcError {
            code: error.code(),
            message: sanitize_text(error.message()),
            data: error.data().and_then(|data| serde_json::from_str(data.get()).ok()),
        }),
        error => {
            let reason = sanitize_text(&format!("{:#}", anyhow::Error::new(error)));
            ClientError::Transport { url: url.clone(), reason }
        }
    }
}

struct NamedParameters<M>(M);

impl<M: Method> ToRpcParams for NamedParameters<M> {
    fn to_rpc_params(self) -> Result<Option<Box<RawValue>>, serde_json::Error> {
        to_raw_value(&self.0).map(Some)
    }
}

/// Calls one node over HTTP. Connects on demand, reconnects by itself, and is cheap to clone.
#[derive(Clone)]
pub struct Client {
    url: SecretUrl,
    transport: Arc<HttpClient<RpcLogger<RpcService<IdCheckService>>>>,
}

impl Client {
    /// Returns a client for an `http://` or `https://` URL.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Self::with_timeout(url, DEFAULT_TIMEOUT)
    }

    /// As [`Self::new`], with a `timeout` for each call.
    pub fn with_timeout(url: &str, timeout: Duration) -> Result<Self, ClientError> {
        let builder = HttpClient::builder()
            .set_http_middleware(tower::ServiceBuilder::new().layer_fn(IdCheckService))
            .max_response_size(MAX_RESPONSE_BYTES)
            .request_timeout(timeout);
        let transport = builder.build(url).map_err(|error| ClientError::Transport {
            url: SecretUrl::new(url),
            reason: format!("expected a URL such as http://127.0.0.1:7401: {error}"),
        })?;
        Ok(Self { url: SecretUrl::new(url), transport: Arc::new(transport) })
    }

    /// Returns the complete URL, which may hold a secret.
    pub fn get_url(&self) -> &str {
        self.url.expose_secret()
    }

    /// Calls any method of [`pawl_api::methods`].
    pub async fn call<M: Method>(&self, parameters: M) -> Result<M::Output, ClientError> {
        let response = self.transport.request(M::NAME, NamedParameters(parameters)).await;
        response.map_err(|error| convert_error(&self.url, error))
    }

    /// Subscribes on a WebSocket connection of its own.
    pub async fn subscribe<M: Subscription>(
        &self,
        parameters: M,
    ) -> Result<Notifications<M::Output>, ClientError> {
        let convert = |error| convert_error(&self.url, error);
        let builder = WsClientBuilder::new()
            .max_response_size(MAX_NOTIFICATION_BYTES)
            .max_buffer_capacity_per_subscription(MAX_BUFFERED_NOTIFICATIONS);
        let connection =
            builder.build(self.get_url().replacen("http", "ws", 1)).await.map_err(convert)?;
        let request =
            connection.subscribe(M::NAME, NamedParameters(parameters), M::UNSUBSCRIBE_NAME);
        let items = request.await.map_err(convert)?;
        Ok(Notifications {
            url: self.url.clone(),
            items,
            received_count: 0,
            has_failed: false,
            _connection: connection,
        })
    }

    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.call(GetStatus {}).await
    }

    pub async fn get_block(&self, block: BlockSelector) -> Result<BlockInfo, ClientError> {
        self.call(GetBlock { block, allow_stale: None }).await
    }

    pub async fn get_certificate(&self, height: u64) -> Result<Certificate, ClientError> {
        self.call(GetCertificate { height: Some(height) }).await
    }

    /// Returns the committee record for the checkpoint at `height`.
    pub async fn get_committee(&self, height: u64) -> Result<CommitteeRecord, ClientError> {
        self.call(GetCommittee { height: Some(height) }).await
    }

    pub async fn get_deposit_proof(
        &self,
        transaction_hash: Hash,
    ) -> Result<DepositProof, ClientError> {
        self.call(GetDepositProof { transaction_hash, output_index: None, trusted_term: None })
            .await
    }

    /// Fails with [`ErrorCode::NotFound`] if the node does not know the transaction.
    pub async fn get_transaction(
        &self,
        transaction_hash: Hash,
    ) -> Result<TransactionInfo, ClientError> {
        self.call(GetTransaction { transaction_hash }).await
    }

    pub async fn get_account(
        &self,
        address: Address,
        block: StateSelector,
    ) -> Result<AccountInfo, ClientError> {
        self.call(GetAccount { address, block: Some(block) }).await
    }

    pub async fn get_stake(
        &self,
        public_key: PublicKey,
        block: StateSelector,
    ) -> Result<Option<StakeInfo>, ClientError> {
        self.call(GetStake { public_key, block: Some(block) }).await
    }

    /// Sends a `pawl_chain::Transaction` and returns its hash.
    pub async fn send_transaction(
        &self,
        transaction: &impl BorshSerialize,
    ) -> Result<Hash, ClientError> {
        let transaction = encode_transaction(transaction);
        Ok(self.call(SendTransaction { transaction }).await?.transaction_hash)
    }

    /// Sends up to [`limits::MAX_SENT_TRANSACTIONS`] transactions, in order, in one call.
    pub async fn send_transactions(
        &self,
        transactions: &[impl BorshSerialize],
    ) -> Result<Vec<SendOutcome>, ClientError> {
        let transactions = transactions.iter().map(encode_transaction).collect();
        self.call(SendTransactions { transactions }).await
    }
}

fn encode_transaction(transaction: &impl BorshSerialize) -> String {
    const_hex::encode_prefixed(encode(transaction))
}

/// The items of one subscription.
pub struct Notifications<T> {
    url: SecretUrl,
    items: jsonrpsee::core::client::Subscription<T>,
    received_count: usize,
    has_failed: bool,
    _connection: WsClient,
}

impl<T: serde::de::DeserializeOwned> Notifications<T> {
    /// Waits for the next item. After an error, subscribe again from the last item. Cancel-safe.
    pub async fn receive_item(&mut self) -> Result<T, ClientError> {
        let next = if self.has_failed { None } else { self.items.next().await };
        self.received_count += 1;
        // `items` discards a notification while its buffer is full, and may accept later ones.
        let may_follow_gap = self.received_count > MAX_BUFFERED_NOTIFICATIONS
            && matches!(self.items.close_reason(), Some(SubscriptionCloseReason::Lagged));
        let item = match next {
            _ if may_follow_gap => Err(Error::Custom(format!(
                "the subscription has ended: its consumer was {MAX_BUFFERED_NOTIFICATIONS} items behind"
            ))),
            Some(item) => item.map_err(Error::ParseError),
            None => Err(Error::Custom("the subscription has ended".into())),
        };
        self.has_failed = item.is_err();
        item.map_err(|error| convert_error(&self.url, error))
    }
}

#[cfg(test)]
mod tests {
    use jsonrpsee::types::ErrorObject;

    use super::*;

    #[test]
    fn error_text_of_a_node_is_bounded_and_has_no_control_characters() {
        let (url, text) = (SecretUrl::new("http://localhost"), "reason\n\x1b[2J".repeat(10_000));
        let call_error = Error::Call(ErrorObject::owned(1, text.clone(), None::<()>));
        for error in [call_error, Error::Custom(text)] {
            let message = convert_error(&url, error).to_string();
            assert!(message.len() < MAX_ERROR_CHARACTERS + 100, "{}", message.len());
            assert!(
                message.contains("reason") && !message.contains(char::is_control),
                "{message:?}"
            );
        }
    }
}
