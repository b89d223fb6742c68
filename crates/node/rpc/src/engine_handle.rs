//! How connection tasks reach the engine, which the node's event loop owns.

use pawl_api::{ErrorCode, RpcError, Status};
use pawl_chain::Transaction;
use pawl_engine::Queries;
use pawl_store::{StoreError, StoreResult};
use tokio::sync::{mpsc, oneshot, watch};

use crate::freshness::require_current;

/// Why a query has no result.
#[derive(Debug, thiserror::Error)]
pub(crate) enum QueryError {
    /// Returned to the client.
    #[error(transparent)]
    Refused(#[from] RpcError),
    /// Fatal to the node.
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(crate) type QueryResult<T> = Result<T, QueryError>;
pub(crate) type QueryFunction = Box<dyn FnOnce(&Queries) -> StoreResult<()> + Send>;

pub(crate) enum Read {
    Query(QueryFunction),
    Metrics(oneshot::Sender<String>),
}

pub(crate) struct Submission {
    pub transactions: Vec<Transaction>,
    pub reply: oneshot::Sender<Vec<Result<(), RpcError>>>,
}

pub(crate) struct EngineHandle {
    pub reads: mpsc::Sender<Read>,
    pub submissions: mpsc::Sender<Submission>,
    /// Changes whenever a checkpoint becomes final or a conflict is found.
    pub finality_changes: watch::Receiver<()>,
}

/// Queues the request that `create_request` builds, and waits for its reply.
async fn send_request<R, T>(
    queue: &mpsc::Sender<R>,
    create_request: impl FnOnce(oneshot::Sender<T>) -> R,
) -> Result<T, RpcError> {
    let (reply, receiver) = oneshot::channel();
    // A closed queue drops `reply`, which fails `receiver`.
    drop(queue.send(create_request(reply)).await);
    receiver.await.map_err(|_| RpcError::new(ErrorCode::Unavailable, "the node is stopping"))
}

impl EngineHandle {
    /// As [`Self::run_unchecked_query`], but refused until the node's history is shown to lead to
    /// its trusted checkpoint. Rule C13.
    pub async fn run_query<T: Send + 'static>(
        &self,
        answer: impl FnOnce(&Queries) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.run_unchecked_query(|queries| {
            if !queries.certificates.is_trusted() {
                require_current(&queries.status)?;
            }
            answer(queries)
        })
        .await
    }

    pub async fn get_status(&self) -> Result<Status, RpcError> {
        self.run_unchecked_query(|queries| Ok(queries.status.clone())).await
    }

    /// Runs `answer` on the event loop, which it blocks; it must do bounded work.
    pub async fn run_unchecked_query<T: Send + 'static>(
        &self,
        answer: impl FnOnce(&Queries) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let create_request = |reply: oneshot::Sender<_>| {
            Read::Query(Box::new(move |queries| {
                match answer(queries) {
                    Ok(value) => drop(reply.send(Ok(value))),
                    Err(QueryError::Refused(error)) => drop(reply.send(Err(error))),
                    Err(QueryError::Store(error)) => return Err(error),
                }
                Ok(())
            }))
        };
        send_request(&self.reads, create_request).await?
    }

    pub async fn render_metrics(&self) -> Result<String, RpcError> {
        send_request(&self.reads, Read::Metrics).await
    }

    pub async fn submit_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Result<Vec<Result<(), RpcError>>, RpcError> {
        send_request(&self.submissions, |reply| Submission { transactions, reply }).await
    }

    /// Returns a receiver that reports the changes of finality from now on.
    pub fn watch_finality(&self) -> watch::Receiver<()> {
        let mut receiver = self.finality_changes.clone();
        receiver.mark_unchanged();
        receiver
    }
}
