//! How calls on the RPC thread reach the engine, which the node's event loop owns.

use std::{any::Any, sync::Arc, time::Instant};

use pawl_api::{ErrorCode, RpcError, Status};
use pawl_chain::Transaction;
use pawl_engine::{Engine, Queries};
use pawl_store::{Store, StoreError};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    ServedEngine,
    feed::SharedFeeds,
    read_queue::{Read, ReadContext},
    submission::{Submission, SubmissionResults, Submitter},
    transport::{Caller, Scheduler},
    view::{NodeView, require_trusted_history},
    view_source::ViewSource,
};

/// Lookups that wait for the event loop. Further ones wait in the scheduler, in a fair order.
pub(crate) const MAX_QUEUED_LOOKUPS: u32 = 64;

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

/// The number of [`MAX_QUEUED_LOOKUPS`] that a lookup counts as.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum LookupKind {
    Point = 1,
    /// Only one is queued at a time.
    Scan = MAX_QUEUED_LOOKUPS / 2 + 1,
}

/// The senders of the event loop's queues.
#[derive(Clone)]
pub(crate) struct EngineChannels {
    pub views: mpsc::Sender<Read>,
    pub lookups: mpsc::Sender<Read>,
    pub submissions: mpsc::Sender<Submission>,
    /// Changes whenever a checkpoint becomes final or a conflict is found.
    pub finality_changes: watch::Receiver<()>,
}

/// What all calls share.
pub(crate) struct EngineClient {
    channels: EngineChannels,
    views: ViewSource,
    lookup_scheduler: Scheduler,
    submitter: Submitter,
    pub feeds: SharedFeeds,
}

impl EngineClient {
    /// Starts, on the current runtime, the tasks that merge concurrent requests.
    pub fn start(channels: EngineChannels, store: Arc<dyn Store>) -> Arc<Self> {
        let views = ViewSource::start(channels.clone(), store);
        let submitter = Submitter::start(channels.submissions.clone());
        let lookup_scheduler = Scheduler::new(MAX_QUEUED_LOOKUPS);
        Arc::new(Self {
            channels,
            views,
            lookup_scheduler,
            submitter,
            feeds: SharedFeeds::default(),
        })
    }

    pub fn create_handle(self: &Arc<Self>, caller: Caller) -> EngineHandle {
        EngineHandle { client: self.clone(), caller }
    }

    async fn get_new_trusted_view(&self) -> Result<Arc<NodeView>, RpcError> {
        let view = self.views.get_new_view().await?;
        require_trusted_history(view.is_trusted, &view.status).map(|()| view)
    }

    /// Returns a view with every checkpoint that the node has reported. It may be older than this
    /// call, so it supports no answer that something is absent. Refused by rule C13.
    pub async fn get_recent_view(&self) -> Result<Arc<NodeView>, RpcError> {
        match self.views.find_kept_view() {
            Some((view, true)) => Ok(view),
            _ => self.get_new_trusted_view().await,
        }
    }

    /// Passes a store error to the event loop, which stops the node.
    pub async fn convert_result<T>(&self, result: QueryResult<T>) -> Result<T, RpcError> {
        match result {
            Ok(value) => Ok(value),
            Err(QueryError::Refused(error)) => Err(error),
            Err(QueryError::Store(error)) => {
                drop(
                    self.channels
                        .views
                        .send(Box::new(|context| context.fatal_error = Some(error)))
                        .await,
                );
                Err(create_shutdown_error())
            }
        }
    }

    /// Returns a receiver that reports the changes of finality from now on.
    pub fn watch_finality(&self) -> watch::Receiver<()> {
        let mut receiver = self.channels.finality_changes.clone();
        receiver.mark_unchanged();
        receiver
    }
}

pub(crate) fn create_shutdown_error() -> RpcError {
    RpcError::new(ErrorCode::Unavailable, "the node is stopping")
}

/// Queues the request that `create_request` builds, and waits for its reply.
pub(crate) async fn send_request<R, T>(
    queue: &mpsc::Sender<R>,
    create_request: impl FnOnce(oneshot::Sender<T>) -> R,
) -> Result<T, RpcError> {
    let (reply, receiver) = oneshot::channel();
    // A closed queue drops `reply`, which fails `receiver`.
    drop(queue.send(create_request(reply)).await);
    receiver.await.map_err(|_| create_shutdown_error())
}

/// Runs `read` on the event loop.
pub(crate) async fn run_read<T: Send + 'static>(
    queue: &mpsc::Sender<Read>,
    read: impl FnOnce(&mut ReadContext) -> T + Send + 'static,
) -> Result<T, RpcError> {
    send_request(queue, |reply| Box::new(move |context| drop(reply.send(read(context))))).await
}

/// The engine, for one call. Every method charges its time to that call's client.
pub(crate) struct EngineHandle {
    pub client: Arc<EngineClient>,
    pub caller: Caller,
}

impl EngineHandle {
    pub async fn get_view(&self) -> Result<Arc<NodeView>, RpcError> {
        self.client.views.get_new_view().await
    }

    /// Returns [`EngineClient::get_recent_view`] in the caller's turn, for short work on this thread.
    pub async fn get_recent_view(&self) -> Result<Arc<NodeView>, RpcError> {
        self.caller.wait_for_turn(self.client.get_recent_view()).await
    }

    /// As [`Self::get_recent_view`], with a view that is created after this call.
    pub async fn get_new_trusted_view(&self) -> Result<Arc<NodeView>, RpcError> {
        self.caller.wait_for_turn(self.client.get_new_trusted_view()).await
    }

    pub async fn get_status(&self) -> Result<Status, RpcError> {
        Ok(self.get_view().await?.status.clone())
    }

    /// Runs `answer` on a worker thread. Refused by rule C13 while the history is not trusted.
    pub async fn read_view<T: Send + 'static>(
        &self,
        answer: impl FnOnce(&NodeView) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let answer_if_trusted = move |view: &NodeView| {
            require_trusted_history(view.is_trusted, &view.status)?;
            answer(view)
        };
        self.read_any_view(answer_if_trusted).await
    }

    /// As [`Self::read_view`], but without a wait for the event loop if a recent view gives a result
    /// that `is_sufficient` accepts. Its second argument says whether the view has the newest checkpoint.
    pub async fn read_final_data<T: Send + 'static>(
        &self,
        answer: impl Fn(&NodeView) -> QueryResult<T> + Clone + Send + 'static,
        is_sufficient: impl FnOnce(&T, bool) -> bool,
    ) -> Result<T, RpcError> {
        if let Some((view, is_newest)) = self.client.views.find_kept_view() {
            let answer = answer.clone();
            match self.caller.run_job(move || answer(&view)).await {
                Ok(result) if is_sufficient(&result, is_newest) => return Ok(result),
                // The new view repeats a store error.
                _ => {}
            }
        }
        self.read_view(answer).await
    }

    /// As [`Self::read_view`], but `answer` applies rule C13.
    pub async fn read_any_view<T: Send + 'static>(
        &self,
        answer: impl FnOnce(&NodeView) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let view = self.get_view().await?;
        self.run_query(move || answer(&view)).await
    }

    /// Runs `query` on a worker thread.
    pub async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.client.convert_result(self.caller.run_job(query).await).await
    }

    /// [`Self::inspect_engine`] for the built-in chain's mempool and latest state.
    pub async fn run_lookup<T: Send + 'static>(
        &self,
        kind: LookupKind,
        answer: impl FnOnce(&Queries) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let read =
            |engine: &Engine, status: &Status| answer(&engine.create_queries(status.clone()));
        self.inspect_engine(kind, read).await
    }

    /// Runs `answer` on the event loop, for state that is in no snapshot. `E` is the type that the
    /// server was started for. Refused by rule C13 while the history is not trusted.
    pub async fn inspect_engine<E: ServedEngine, T: Send + 'static>(
        &self,
        kind: LookupKind,
        answer: impl FnOnce(&E, &Status) -> QueryResult<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let read = |&mut ReadContext { status, engine, .. }: &mut ReadContext| {
            let is_trusted = engine.get_checkpoint_chain().get_certificates().is_trusted();
            require_trusted_history(is_trusted, status)?;
            let engine = (engine as &dyn Any).downcast_ref();
            answer(engine.expect("a server registers the methods of its own engine"), status)
        };
        self.client.convert_result(self.run_charged_read(kind, read).await?).await
    }

    pub async fn render_metrics(&self) -> Result<String, RpcError> {
        let read = |context: &mut ReadContext| (context.render_metrics)(context.status);
        self.run_charged_read(LookupKind::Point, read).await
    }

    async fn run_charged_read<T: Send + 'static>(
        &self,
        kind: LookupKind,
        read: impl FnOnce(&mut ReadContext) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let mut permit =
            self.client.lookup_scheduler.acquire_permit(self.caller.flow, kind as u32).await;
        let timed_read = move |context: &mut ReadContext| {
            let (start_time, result) = (Instant::now(), read(context));
            permit.used_time = Some(start_time.elapsed() / kind as u32);
            (result, permit)
        };
        let (result, permit) = run_read(&self.client.channels.lookups, timed_read).await?;
        self.caller.replace_permit(Some(permit));
        Ok(result)
    }

    pub async fn submit_transactions(
        &self,
        transactions: &[Transaction],
    ) -> Result<SubmissionResults, RpcError> {
        self.client.submitter.submit_transactions(&self.caller, transactions).await
    }

    pub fn watch_finality(&self) -> watch::Receiver<()> {
        self.client.watch_finality()
    }
}
