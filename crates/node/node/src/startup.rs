//! Opens a node's files and sockets.

use std::{
    io,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    thread::available_parallelism,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::{Bls, Hash, PublicKey};
use pawl_disk::{DiskStore, migrate_data_directory};
use pawl_engine::{
    DynProtocol, Engine, EngineConfig, JobRunner, MAX_FRAME_BYTES, NodeId, Resources,
};
use pawl_network::{Limits, Network};
use pawl_rpc::RpcServer;
use pawl_signer::Signer;
use pawl_store::Store;
use tracing::{error, info};

use crate::{
    NodeConfig, StartContext,
    bitcoin_node::start_bitcoin_node,
    bootstrap::BootstrapResolver,
    config::{KeySource, RpcConfig, SignerConfig},
    descriptors::SocketLimits,
    event_loop::{EventLoop, Signals},
    genesis_check::{require_chain_id, verify_genesis_once},
    genesis_summary::GenesisSummary,
    hosted_chain::HostedChain,
    job_pool::JobPool,
    logging::{Logger, initialize_logging},
    metrics::Metrics,
    migration::verify_rows,
    recovery::{import_history, remove_halted_approvals},
    remote_signer::RemoteGuard,
    signer_files::open_signer,
    suspend::SuspensionClock,
};

/// Outside test networks. A mistyped unit, such as `6m` for months, would delete history for good.
const MIN_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// Ends a start that SIGTERM or SIGINT has interrupted. It is no failure.
#[derive(Debug)]
struct StopRequested;

impl std::fmt::Display for StopRequested {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a signal has stopped the node during its start")
    }
}

/// Runs the node that the file at `config_path` describes, until SIGTERM, SIGINT or a fatal error.
///
/// It takes over the process: it installs signal handlers and a log subscriber, and a panic exits.
pub fn run_node(config_path: &Path) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    if config.work_chain.is_some() {
        return run_event_loop(config, async |it| start_bitcoin_node(config_path, it, None).await);
    }
    run_builtin_node(config_path, config, None)
}

/// It is boxed so that all callers share one copy of the event loop's code.
pub type EngineWrapper<'a> =
    Box<dyn FnOnce(Engine, StartContext<'_>) -> Result<Box<DynProtocol>> + 'a>;

/// As [`run_node`], but the event loop drives what `wrap_engine` returns.
pub fn run_wrapped_node(config_path: &Path, wrap_engine: EngineWrapper<'_>) -> Result<()> {
    run_builtin_node(config_path, NodeConfig::load(config_path)?, Some(wrap_engine))
}

fn run_builtin_node(
    config_path: &Path,
    config: NodeConfig,
    wrap_engine: Option<EngineWrapper<'_>>,
) -> Result<()> {
    run_event_loop(config, async |config| {
        start_builtin_node(config_path, config, wrap_engine).await
    })
}

pub(crate) fn run_event_loop<C: HostedChain>(
    config: NodeConfig,
    start_node: impl AsyncFnOnce(NodeConfig) -> Result<EventLoop<C>>,
) -> Result<()> {
    #[cfg(target_env = "gnu")]
    crate::allocator::set_allocator_thresholds();
    pawl_chain::enable_fork_join(available_parallelism().map_or(1, NonZero::get));
    initialize_logging(&config.log);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // The loop yields by elapsed time. Tokio's budget would interrupt a broadcast after 128 writes.
    runtime.block_on(tokio::task::unconstrained(async {
        let result = match start_node(config).await {
            Err(error) if error.is::<StopRequested>() => return Ok(()),
            event_loop => event_loop?.run_until_stopped().await,
        };
        result.inspect_err(|error| error!(error = format!("{error:#}"), "stopping after an error"))
    }))
}

async fn start_builtin_node(
    config_path: &Path,
    mut config: NodeConfig,
    wrap_engine: Option<EngineWrapper<'_>>,
) -> Result<EventLoop<Box<DynProtocol>>> {
    let signals = Signals::install()?;
    let existing_store = DiskStore::open_existing(&config.data_directory)?;
    let has_preimage =
        existing_store.as_ref().map(|it| pawl_rpc::has_chain_id_preimage(it)).transpose()?;
    let needs_preimage = config.rpc.is_some() && has_preimage != Some(true);
    // The preimage and a wrapper need the genesis with its accounts, which the stored summary lacks.
    let summary_store =
        existing_store.as_ref().filter(|_| wrap_engine.is_none() && !needs_preimage);
    let mut summary = GenesisSummary::load(&config.genesis_file, summary_store.map(|it| it as _))?;
    let (genesis, chain_id) = (&summary.genesis, summary.chain_id);
    remove_halted_approvals(&mut config, genesis);
    let open_store = |config: &NodeConfig| {
        let directory = &config.data_directory;
        let store = match existing_store {
            Some(store) => store,
            None => {
                migrate_data_directory(directory, |rows| verify_rows(rows, genesis, chain_id))?;
                DiskStore::open(directory)?
            }
        };
        if config.chain_id.is_none() {
            verify_genesis_once(genesis, chain_id, &store)?;
        }
        Ok(store)
    };
    let node = OpenedNode::open(config_path, config, signals, chain_id, open_store).await?;
    let rpc = node.start_rpc_server(RpcServer::start).await?;
    let engine_config = node.engine_config.clone();
    let engine =
        Engine::open_validated(engine_config, genesis, chain_id, &node.resources, Duration::ZERO)?;
    import_history(&node.config, summary.recovery_link, &*node.resources.store)?;
    if needs_preimage {
        pawl_rpc::ensure_chain_id_preimage(&*node.resources.store, || {
            genesis.encode_chain_id_preimage()
        })?;
    }
    let context = StartContext {
        node_config: &node.config,
        engine_config: &node.engine_config,
        genesis,
        public_key: node.get_public_key(),
        now: node.clock_origin.elapsed(),
    };
    let protocol = match wrap_engine {
        Some(wrap_engine) => wrap_engine(engine, context)?,
        None => Box::new(engine),
    };
    summary.save(&*node.resources.store)?;
    node.into_event_loop(&summary.genesis.name, protocol, rpc)
}

/// The files and sockets that a node has beside any work chain.
pub(crate) struct OpenedNode {
    config_path: PathBuf,
    pub config: NodeConfig,
    signals: Signals,
    chain_id: Hash,
    network: Network,
    pub engine_config: EngineConfig,
    pub resources: Resources,
    remote_guard: Option<RemoteGuard>,
    clock_origin: Instant,
    suspension_clock: SuspensionClock,
    resolver: BootstrapResolver,
    pub socket_limits: SocketLimits,
}

impl OpenedNode {
    pub async fn open(
        config_path: &Path,
        config: NodeConfig,
        mut signals: Signals,
        chain_id: Hash,
        open_store: impl FnOnce(&NodeConfig) -> Result<DiskStore>,
    ) -> Result<Self> {
        if let Some(expected) = config.chain_id {
            require_chain_id(chain_id, expected)?;
        }
        let socket_limits =
            SocketLimits::reserve_descriptors(config.rpc.as_ref(), config.mining.is_some())?;
        let (resolver, bootstrap_addresses) =
            BootstrapResolver::start(&config.network.bootstrap_addresses).await;
        let (mut seed, mut signer, mut remote_guard) = (rand::random(), None, None);
        match config.signer.as_ref().map(SignerConfig::get_key_source).transpose()? {
            Some(KeySource::Local { keystore_file, password_file, guard_directory }) => {
                let (key, local_signer) = open_signer(
                    "signer.",
                    keystore_file,
                    password_file,
                    guard_directory,
                    chain_id,
                )?;
                (seed, signer) = (key.derive_transport_seed(), Some(local_signer));
            }
            Some(KeySource::Remote { address, secret_file }) => {
                let guard = tokio::select! {
                    guard = RemoteGuard::connect(address, secret_file, chain_id) => guard?,
                    () = signals.wait_for_stop() => bail!(StopRequested),
                };
                (seed, remote_guard) = (guard.transport_seed, Some(guard));
            }
            None => {}
        }
        let store = Arc::new(open_store(&config)?);

        let mut limits = Limits::new(MAX_FRAME_BYTES, config.network.max_peer_bytes_per_second);
        limits.max_link_count = limits.max_link_count.min(socket_limits.link_count);
        limits.max_inbound_handshake_count = socket_limits.connection_count;
        let listen_address = config.network.listen_address;
        let network = Network::bind(listen_address, &seed, limits)
            .with_context(|| format!("cannot listen on network.listen_address {listen_address}"))?;
        let listen_address = network.get_listen_address()?;

        let advertised_address = config.network.advertised_address.unwrap_or(listen_address);
        let mut engine_config =
            EngineConfig::new(NodeId(network.get_key()), advertised_address, rand::random());
        config.apply_settings(&mut engine_config);
        engine_config.bootstrap_addresses = bootstrap_addresses;
        engine_config.max_link_count = limits.max_link_count;
        engine_config.remote_signer = remote_guard.as_ref().map(|it| it.client.get_public_key());
        for change in config.signer.iter().flat_map(|signer| &signer.approved_changes) {
            engine_config.approved_changes.push(change.load_announcement(&chain_id)?);
        }
        let clock_origin = Instant::now();
        engine_config.unix_time_origin = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(Self {
            config_path: config_path.to_owned(),
            config,
            signals,
            chain_id,
            network,
            engine_config,
            resources: Resources { store, scheme: Arc::new(Bls::default()), signer },
            remote_guard,
            clock_origin,
            suspension_clock: SuspensionClock::start(),
            resolver,
            socket_limits,
        })
    }

    fn get_public_key(&self) -> Option<PublicKey> {
        self.resources
            .signer
            .as_ref()
            .map(Signer::get_public_key)
            .or(self.engine_config.remote_signer)
    }

    /// Calls `start_server` if the config has an `rpc` section.
    pub async fn start_rpc_server<E>(
        &self,
        start_server: impl AsyncFnOnce(&pawl_rpc::RpcConfig, Arc<dyn Store>) -> io::Result<RpcServer<E>>,
    ) -> Result<Option<RpcServer<E>>> {
        let Some(RpcConfig { listen_address, allowed_hosts, allowed_origins, .. }) =
            self.config.rpc.clone()
        else {
            return Ok(None);
        };
        let defaults = pawl_rpc::RpcConfig::new(listen_address);
        let max_connections = self.socket_limits.reader_count as u32;
        let reserved_connections = self.socket_limits.connection_count as u32;
        let config = pawl_rpc::RpcConfig {
            allowed_hosts,
            allowed_origins,
            max_connections,
            reserved_connections,
            ..defaults
        };
        let server = start_server(&config, self.resources.store.clone()).await.map(Some);
        server.with_context(|| format!("cannot listen on rpc.listen_address {listen_address}"))
    }

    pub fn into_event_loop<C: HostedChain>(
        self,
        network_name: &str,
        mut chain: C,
        rpc: Option<RpcServer<C::Engine>>,
    ) -> Result<EventLoop<C>> {
        let parameters =
            chain.get_gadget().get_checkpoints().get_election().get_context().parameters;
        if let Some(retention) = self.engine_config.retention {
            ensure!(
                retention >= MIN_RETENTION || parameters.is_test_network,
                "history.retention is {retention:?}, below one day; write it as in \"30days\""
            );
        }
        let listen_address = self.network.get_listen_address()?;
        info!(
            version = env!("CARGO_PKG_VERSION"),
            network = network_name,
            chain_id = %self.chain_id,
            %listen_address,
            rpc_url = rpc.as_ref().map(|rpc| format!("http://{}", rpc.get_local_address())),
            hash_rate = self.engine_config.hash_rate,
            public_key = self.get_public_key().map(|key| key.to_string()),
            "node started"
        );
        let Resources { store, signer, .. } = self.resources;
        Ok(EventLoop {
            resolver: self.resolver,
            suspension_clock: self.suspension_clock,
            config_path: self.config_path,
            config: self.config,
            clock_origin: self.clock_origin,
            unix_time_origin: self.engine_config.unix_time_origin,
            chain,
            jobs: JobPool::new(JobRunner::new(store.clone(), signer)),
            remote_guard: self.remote_guard,
            store,
            network: self.network,
            decoder: Default::default(),
            rpc,
            signals: self.signals,
            logger: Logger::default(),
            metrics: Metrics::new(),
            heap_policy: Default::default(),
        })
    }
}
