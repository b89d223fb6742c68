//! The side of the server that the node's event loop drives.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};

use pawl_api::{ErrorCode, RpcError, Status};
use pawl_chain::TransactionError;
use pawl_engine::{Engine, EngineError, Event, SubmissionId};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::{
    engine_handle::{EngineHandle, Read, Submission},
    freshness::create_state_error,
    http::accept_connections,
};

/// Requests that wait for the event loop. Further callers wait, without being read.
const QUEUE_CAPACITY: usize = 1024;
/// Queries per turn of the event loop, so that they cannot starve votes.
const MAX_READS_PER_TURN: usize = 8;
/// No submission joins a group that has this many transactions: about 30 ms of verification.
const MAX_GROUP_TRANSACTIONS: usize = 1024;
/// Groups that the engine has not answered. Further submissions wait in their queue.
const MAX_OUTSTANDING_GROUPS: usize = 8;

#[derive(Clone, Debug)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    /// Upper bound on HTTP connections, and separately on WebSocket connections.
    pub max_connections: u32,
    /// Upper bound on the unsent responses of all connections together.
    pub max_unsent_bytes: usize,
}

impl RpcConfig {
    pub fn new(listen_address: SocketAddr) -> Self {
        Self { listen_address, max_connections: 512, max_unsent_bytes: 128 << 20 }
    }
}

/// A listening server, which has no timer while it is idle. Dropping it closes every connection.
pub struct RpcServer {
    local_address: SocketAddr,
    read_queue: mpsc::Receiver<Read>,
    submission_queue: mpsc::Receiver<Submission>,
    reads: Vec<Read>,
    submissions: Vec<Submission>,
    outstanding_groups: BTreeMap<SubmissionId, (Status, Vec<Submission>)>,
    /// Whether `reads` wait for a checkpoint to become durable.
    are_reads_deferred: bool,
    finality_changes: watch::Sender<()>,
    _listener_task: JoinSet<()>,
}

impl RpcServer {
    /// Binds the port and accepts connections on the current runtime.
    pub async fn start(config: &RpcConfig) -> io::Result<Self> {
        let listener = TcpListener::bind(config.listen_address).await?;
        let local_address = listener.local_addr()?;
        let (reads, read_queue) = mpsc::channel(QUEUE_CAPACITY);
        let (submissions, submission_queue) = mpsc::channel(QUEUE_CAPACITY);
        let (finality_changes, receiver) = watch::channel(());
        let handle = Arc::new(EngineHandle { reads, submissions, finality_changes: receiver });
        let mut listener_task = JoinSet::new();
        listener_task.spawn(accept_connections(listener, config.clone(), handle));
        Ok(Self {
            local_address,
            read_queue,
            submission_queue,
            reads: Vec::new(),
            submissions: Vec::new(),
            outstanding_groups: BTreeMap::new(),
            are_reads_deferred: false,
            finality_changes,
            _listener_task: listener_task,
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Completes when [`Self::serve_requests`] has work. Cancel-safe.
    pub async fn wait_for_requests(&mut self) {
        if (self.reads.is_empty() || self.are_reads_deferred) && self.submissions.is_empty() {
            let accepts_group = self.outstanding_groups.len() < MAX_OUTSTANDING_GROUPS;
            tokio::select! {
                Some(read) = self.read_queue.recv(), if !self.are_reads_deferred => self.reads.push(read),
                Some(submission) = self.submission_queue.recv(), if accepts_group => self.submissions.push(submission),
                else => std::future::pending().await,
            }
            if !self.submissions.is_empty() {
                // Lets every connection with a readable request join the group before its sync.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Answers a bounded number of waiting requests. All waiting transactions share one sync.
    /// `render_metrics` returns Prometheus text and is called only for `GET /metrics`.
    /// Also called after each `Completion::Persisted`, which requests may be waiting for.
    /// The caller then performs the engine's outputs. An error is fatal to the node.
    pub fn serve_requests(
        &mut self,
        engine: &mut Engine,
        now: Duration,
        mut render_metrics: impl FnMut(&Status) -> String,
    ) -> Result<(), EngineError> {
        self.answer_submissions(engine);
        self.submit_group(engine, now)?;
        let waiting_reads = std::iter::from_fn(|| self.read_queue.try_recv().ok());
        self.reads.extend(waiting_reads.take(MAX_READS_PER_TURN.saturating_sub(self.reads.len())));
        if self.reads.is_empty() {
            return Ok(());
        }
        let queries = engine.query(now)?;
        self.are_reads_deferred = queries.is_none();
        let Some(queries) = queries else { return Ok(()) };
        for read in self.reads.drain(..) {
            match read {
                Read::Query(answer) => answer(&queries)?,
                Read::Metrics(reply) => drop(reply.send(render_metrics(&queries.status))),
            }
        }
        Ok(())
    }

    /// Wakes the subscriptions and long polls that `event` concerns.
    pub fn handle_event(&self, event: &Event) {
        if matches!(event, Event::Finalized { .. } | Event::Conflict { .. }) {
            self.finality_changes.send_replace(());
        }
    }

    fn submit_group(&mut self, engine: &mut Engine, now: Duration) -> Result<(), EngineError> {
        if self.outstanding_groups.len() >= MAX_OUTSTANDING_GROUPS {
            return Ok(());
        }
        let mut transactions: Vec<_> =
            self.submissions.iter().flat_map(|entry| entry.transactions.clone()).collect();
        while transactions.len() < MAX_GROUP_TRANSACTIONS
            && let Ok(submission) = self.submission_queue.try_recv()
        {
            transactions.extend_from_slice(&submission.transactions);
            self.submissions.push(submission);
        }
        if self.submissions.is_empty() {
            return Ok(());
        }
        // A refusal may come from any state from now on, so the node must be current now.
        let status = engine.report_status(now)?;
        let id = engine.submit_transactions(now, &transactions)?;
        self.outstanding_groups.insert(id, (status, std::mem::take(&mut self.submissions)));
        Ok(())
    }

    /// Replies to the submissions whose transactions are durable.
    pub fn answer_submissions(&mut self, engine: &mut Engine) {
        while let Some((id, results)) = engine.poll_submission() {
            if let Some((status, group)) = self.outstanding_groups.remove(&id) {
                Self::answer_group(&status, group, results);
            }
        }
    }

    fn answer_group(
        status: &Status,
        group: Vec<Submission>,
        results: Vec<Result<(), TransactionError>>,
    ) {
        let convert_error = |error: TransactionError| match &error {
            TransactionError::Inapplicable(_) => {
                create_state_error(status, ErrorCode::InapplicableTransaction, error.to_string())
            }
            TransactionError::Invalid(_) => {
                RpcError::new(ErrorCode::InvalidTransaction, error.to_string())
            }
            TransactionError::MempoolFull | TransactionError::Overloaded { .. } => {
                RpcError::new(ErrorCode::MempoolFull, error.to_string())
            }
        };
        let mut results = results.into_iter().map(|result| result.map_err(convert_error));
        for Submission { transactions, reply } in group {
            drop(reply.send(results.by_ref().take(transactions.len()).collect()));
        }
    }
}
