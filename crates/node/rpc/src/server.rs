//! The side of the server that the node's event loop drives.

use std::{io, marker::PhantomData, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use pawl_api::Status;
use pawl_engine::{Engine, EngineError, Event};
use pawl_store::Store;
use tokio::sync::watch;
use tokio_util::sync::DropGuard;

use crate::{
    RpcConfig, ServedEngine,
    address_format::AddressFormat,
    engine_handle::{EngineChannels, EngineClient, MAX_QUEUED_LOOKUPS},
    methods::{RegistryBuilder, create_registry, register_builtin_methods},
    read_queue::{ReadContext, ReadQueue},
    routes::serve_path,
    submission::SubmissionQueue,
    transport::{Application, bind_listener, start_listener},
};

/// A listening server. It has no thread before its first connection, and no timer while it is
/// idle. Dropping it closes every connection.
pub struct RpcServer<E = Engine> {
    local_address: SocketAddr,
    views: ReadQueue,
    lookups: ReadQueue,
    submissions: SubmissionQueue,
    /// Whether `views` and `lookups` wait for a checkpoint to become durable.
    are_reads_deferred: bool,
    /// Whether `lookups` wait for [`ServedEngine::can_answer_lookups`].
    are_lookups_deferred: bool,
    finality_changes: watch::Sender<()>,
    _listener: DropGuard,
    engine_type: PhantomData<fn(E)>,
}

impl RpcServer {
    /// Binds the port. `store` is that of the engine.
    pub async fn start(config: &RpcConfig, store: Arc<dyn Store>) -> io::Result<Self> {
        Self::start_with_methods(config, store, AddressFormat::BUILT_IN, register_builtin_methods)
            .await
    }
}

impl<E: ServedEngine> RpcServer<E> {
    pub(crate) async fn start_with_methods(
        config: &RpcConfig,
        store: Arc<dyn Store>,
        format: AddressFormat,
        register_chain_methods: impl FnOnce(&mut RegistryBuilder) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let listener = bind_listener(config.listen_address)?;
        let local_address = listener.local_addr()?;
        let (view_sender, views) = ReadQueue::new(1);
        let (lookup_sender, lookups) = ReadQueue::new(MAX_QUEUED_LOOKUPS as usize);
        let (submission_sender, submissions) = SubmissionQueue::new();
        let finality_changes = watch::Sender::new(());
        let channels = EngineChannels {
            views: view_sender,
            lookups: lookup_sender,
            submissions: submission_sender,
            finality_changes: finality_changes.subscribe(),
        };
        let _listener = start_listener(listener, config.clone(), move || {
            let client = EngineClient::start(channels, store);
            let registry = create_registry(&client, format, register_chain_methods);
            let serve_path =
                move |caller, path| serve_path(path, client.create_handle(caller)).boxed();
            Application { registry, serve_path: Box::new(serve_path) }
        });
        Ok(Self {
            local_address,
            views,
            lookups,
            submissions,
            are_reads_deferred: false,
            are_lookups_deferred: false,
            finality_changes,
            _listener,
            engine_type: PhantomData,
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Completes when [`Self::serve_requests`] has work. Cancel-safe.
    pub async fn wait_for_requests(&mut self) {
        tokio::select! {
            () = self.views.wait_until_ready(), if !self.are_reads_deferred => {}
            () = self.lookups.wait_until_ready(), if !self.are_reads_deferred && !self.are_lookups_deferred => {}
            () = self.submissions.wait_until_ready() => {}
        }
    }

    /// Serves, for a bounded time, the requests that [`Self::wait_for_requests`] has received.
    /// `now` must have been read after that call.
    /// `render_metrics` returns Prometheus text and is called only for `GET /metrics`.
    /// Also called after each `Completion::Persisted`, which requests may be waiting for.
    /// The caller then performs the engine's outputs. An error is fatal to the node.
    pub fn serve_requests(
        &mut self,
        engine: &mut E,
        now: Duration,
        mut render_metrics: impl FnMut(&Status) -> String,
    ) -> Result<(), EngineError> {
        if let Some(engine) = engine.get_mempool_engine() {
            self.submissions.submit_group(engine, now)?;
        }
        if !self.views.is_ready() && !self.lookups.is_ready() {
            return Ok(());
        }
        let status = engine.prepare_reads(now)?;
        self.are_reads_deferred = status.is_none();
        let Some(status) = &status else { return Ok(()) };
        self.are_lookups_deferred = !engine.can_answer_lookups();
        let mut context =
            ReadContext { status, engine, render_metrics: &mut render_metrics, fatal_error: None };
        self.views.run_reads(&mut context);
        if !self.are_lookups_deferred {
            self.lookups.run_reads(&mut context);
        }
        context.fatal_error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Replies to the submissions that have results, and resumes deferred lookups. Called after every turn, because
    /// neither a refusal nor the end of a recovery needs a sync.
    pub fn answer_submissions(&mut self, engine: &mut E) {
        self.are_lookups_deferred &= !engine.can_answer_lookups();
        if let Some(engine) = engine.get_mempool_engine() {
            self.submissions.answer_groups(engine);
        }
    }

    /// Wakes the subscriptions and long polls that `event` concerns.
    pub fn handle_event(&self, event: &Event) {
        if matches!(event, Event::Finalized { .. } | Event::Conflict { .. }) {
            self.finality_changes.send_replace(());
        }
    }
}
