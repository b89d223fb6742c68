//! The server's end of the channels to the event loop.

use pawl_bitcoin::{MinedBlockResult, RawBlock, TemplateGrant, TemplateRefusal};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{GatewayRequest, json_rpc::RpcError};

pub(crate) type Grant = Result<TemplateGrant, TemplateRefusal>;

pub(crate) enum Operation {
    DecideGrant(oneshot::Sender<Grant>),
    SubmitBlock(RawBlock, oneshot::Sender<MinedBlockResult>),
}

#[derive(Clone)]
pub(crate) struct BackendHandle {
    requests: mpsc::Sender<GatewayRequest>,
    last_grant: watch::Receiver<Grant>,
}

impl BackendHandle {
    pub fn new(requests: mpsc::Sender<GatewayRequest>, last_grant: watch::Receiver<Grant>) -> Self {
        Self { requests, last_grant }
    }

    pub async fn wait_until_closed(&self) {
        self.requests.closed().await
    }

    /// Returns the grant that the event loop has published. It is stale while that loop hangs.
    pub fn get_last_grant(&self) -> Grant {
        *self.last_grant.borrow()
    }

    /// Waits until [`Self::get_last_grant`] meets `condition`.
    pub async fn wait_for_grant(&self, condition: impl FnMut(&Grant) -> bool) {
        // If the event loop has ended, the caller's next request fails.
        drop(self.last_grant.clone().wait_for(condition).await);
    }

    pub async fn decide_grant(&self) -> Result<TemplateGrant, RpcError> {
        self.call_backend(Operation::DecideGrant).await?.map_err(RpcError::unavailable)
    }

    pub async fn submit_block(&self, block: RawBlock) -> Result<MinedBlockResult, RpcError> {
        self.call_backend(|reply| Operation::SubmitBlock(block, reply)).await
    }

    async fn call_backend<T>(
        &self,
        create_operation: impl FnOnce(oneshot::Sender<T>) -> Operation,
    ) -> Result<T, RpcError> {
        let (reply, receiver) = oneshot::channel();
        // A request that is not sent drops `reply`.
        drop(self.requests.send(GatewayRequest(create_operation(reply))).await);
        receiver.await.map_err(|_| RpcError::unavailable("pawl is stopping"))
    }
}
