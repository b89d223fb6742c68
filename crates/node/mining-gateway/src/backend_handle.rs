//! The server's end of the channels to the event loop.

use pawl_bitcoin::{MinedBlockResult, RawBlock, TemplateGrant, TemplateRefusal};
use tokio::sync::{
    mpsc::{self, error::TrySendError},
    oneshot, watch,
};

use crate::{GatewayRequest, json_rpc::RpcError};

pub(crate) type Grant = Result<TemplateGrant, TemplateRefusal>;

pub(crate) enum Operation {
    DecideGrant(oneshot::Sender<Grant>),
    SubmitBlock(RawBlock, oneshot::Sender<MinedBlockResult>),
}

#[derive(Clone)]
pub(crate) struct BackendHandle {
    grant_requests: mpsc::Sender<GatewayRequest>,
    /// Unanswered requests for grants take no capacity from blocks.
    submissions: mpsc::Sender<GatewayRequest>,
    last_grant: watch::Receiver<Grant>,
}

impl BackendHandle {
    pub fn new(
        grant_requests: mpsc::Sender<GatewayRequest>,
        submissions: mpsc::Sender<GatewayRequest>,
        last_grant: watch::Receiver<Grant>,
    ) -> Self {
        Self { grant_requests, submissions, last_grant }
    }

    pub async fn wait_until_closed(&self) {
        self.grant_requests.closed().await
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
        let (reply, receiver) = oneshot::channel();
        drop(self.grant_requests.send(GatewayRequest(Operation::DecideGrant(reply))).await);
        wait_for_reply(receiver).await?.map_err(RpcError::unavailable)
    }

    /// Queues or refuses `block` without waiting, so a timeout of this call does not drop it.
    pub async fn submit_block(&self, block: RawBlock) -> Result<MinedBlockResult, RpcError> {
        let (reply, receiver) = oneshot::channel();
        let request = GatewayRequest(Operation::SubmitBlock(block, reply));
        if let Err(TrySendError::Full(_)) = self.submissions.try_send(request) {
            return Ok(MinedBlockResult::QueueFull);
        }
        wait_for_reply(receiver).await
    }
}

/// A request that is not sent drops the sender of its reply.
async fn wait_for_reply<T>(receiver: oneshot::Receiver<T>) -> Result<T, RpcError> {
    receiver.await.map_err(|_| RpcError::unavailable("pawl is stopping"))
}
