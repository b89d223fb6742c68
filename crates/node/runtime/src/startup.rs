//! Opens a node's files and sockets.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use pawl_certificate::{Bls, Hash};
use pawl_disk::{DiskStore, SqliteGuardStore, migrate_data_directory};
use pawl_engine::{Engine, EngineConfig, JobRunner, MAX_FRAME_BYTES, NodeId, Protocol, Resources};
use pawl_network::{Limits, Network};
use pawl_rpc::RpcServer;
use pawl_signer::{SecretKey, Signer};
use tracing::{error, info, warn};

use crate::{
    NodeConfig, StartContext,
    bootstrap::{BootstrapResolver, resolve_addresses},
    config::{RpcConfig, SignerConfig},
    event_loop::{EventLoop, Signals},
    genesis_check::{require_chain_id, verify_genesis_once},
    job_pool::JobPool,
    logging::{Logger, initialize_logging},
    metrics::Metrics,
    migration::verify_rows,
    read_genesis_file,
    signer_files::unlock_keystore,
};

/// Exceeds the limits on links, handshakes and RPC connections together.
const OPEN_FILE_LIMIT: u64 = 8192;

/// Runs the node that the file at `config_path` describes, until SIGTERM, SIGINT or a fatal error.
///
/// It takes over the process: it installs signal handlers and a log subscriber, and a panic exits.
pub fn run_node(config_path: &Path) -> Result<()> {
    run_wrapped_node(config_path, |engine, _| Ok(Box::new(engine)))
}

/// As [`run_node`], but the event loop drives what `wrap_engine` returns.
pub fn run_wrapped_node(
    config_path: &Path,
    wrap_engine: impl FnOnce(Engine, StartContext<'_>) -> Result<Box<dyn Protocol>>,
) -> Result<()> {
    #[cfg(target_env = "gnu")]
    crate::allocator::set_allocator_thresholds();
    let config = NodeConfig::load(config_path)?;
    initialize_logging(&config.log);
    let open_file_limit = rlimit::increase_nofile_limit(OPEN_FILE_LIMIT)?;
    if open_file_limit < OPEN_FILE_LIMIT {
        warn!(open_file_limit, expected = OPEN_FILE_LIMIT, "the hard limit on open files is low");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // The loop yields by elapsed time. Tokio's budget would interrupt a broadcast after 128 writes.
    runtime.block_on(tokio::task::unconstrained(async {
        let event_loop = start_node(config_path, config, wrap_engine).await?;
        let result = event_loop.run_until_stopped().await;
        result.inspect_err(|error| error!(error = format!("{error:#}"), "stopping after an error"))
    }))
}

async fn start_node(
    config_path: &Path,
    config: NodeConfig,
    wrap_engine: impl FnOnce(Engine, StartContext<'_>) -> Result<Box<dyn Protocol>>,
) -> Result<EventLoop> {
    let signals = Signals::install()?;
    let genesis = read_genesis_file(&config.genesis_file).context("genesis_file")?;
    genesis.validate().context("genesis_file")?;
    let chain_id = genesis.compute_chain_id();
    if let Some(expected) = config.chain_id {
        require_chain_id(chain_id, expected)?;
    }
    let bootstrap_addresses = resolve_addresses(&config.network.bootstrap_addresses).await?;
    let (key, signer) =
        config.signer.as_ref().map(|signer| open_signer(signer, chain_id)).transpose()?.unzip();
    migrate_data_directory(&config.data_directory, |rows| verify_rows(rows, &genesis, chain_id))?;
    let store = Arc::new(DiskStore::open(&config.data_directory)?);
    if config.chain_id.is_none() {
        verify_genesis_once(&genesis, chain_id, &*store)?;
    }

    let seed = key.as_ref().map_or_else(rand::random, |key| key.derive_transport_seed());
    let limits = Limits::new(MAX_FRAME_BYTES, config.network.max_peer_bytes_per_second);
    let listen_address = config.network.listen_address;
    let network = Network::bind(listen_address, &seed, limits)
        .with_context(|| format!("cannot listen on network.listen_address {listen_address}"))?;
    let listen_address = network.get_listen_address()?;
    let rpc = match &config.rpc {
        Some(rpc) => Some(start_rpc_server(rpc, store.clone()).await?),
        None => None,
    };

    let advertised_address = config.network.advertised_address.unwrap_or(listen_address);
    let mut engine_config =
        EngineConfig::new(NodeId(network.get_key()), advertised_address, rand::random());
    config.apply_settings(&mut engine_config);
    engine_config.bootstrap_addresses = bootstrap_addresses;
    for change in config.signer.iter().flat_map(|signer| &signer.approved_changes) {
        engine_config.approved_changes.push(change.load_announcement(&chain_id)?);
    }
    let clock_origin = Instant::now();
    engine_config.unix_time_origin = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let public_key = key.as_ref().map(|key| key.get_public_key());
    let resources = Resources { store: store.clone(), scheme: Arc::new(Bls::default()), signer };
    let engine = Engine::open(engine_config.clone(), &genesis, &resources, Duration::ZERO)?;
    let context = StartContext {
        node_config: &config,
        engine_config: &engine_config,
        genesis: &genesis,
        public_key,
        now: clock_origin.elapsed(),
    };
    let protocol = wrap_engine(engine, context)?;
    info!(
        version = env!("CARGO_PKG_VERSION"),
        network = genesis.name,
        %chain_id,
        %listen_address,
        rpc_url = rpc.as_ref().map(|rpc| format!("http://{}", rpc.get_local_address())),
        hash_rate = engine_config.hash_rate,
        public_key = public_key.map(|key| key.to_string()),
        "node started"
    );
    Ok(EventLoop {
        resolver: BootstrapResolver::new(&config.network.bootstrap_addresses),
        config_path: config_path.to_owned(),
        config,
        clock_origin,
        unix_time_origin: engine_config.unix_time_origin,
        protocol,
        jobs: JobPool::new(JobRunner::new(resources.store, resources.signer)),
        store,
        network,
        rpc,
        signals,
        logger: Logger::default(),
        metrics: Metrics::new(),
    })
}

fn open_signer(config: &SignerConfig, chain_id: Hash) -> Result<(Arc<dyn SecretKey>, Signer)> {
    let guard = SqliteGuardStore::open(&config.guard_directory)?;
    let (_, key) = unlock_keystore(&config.keystore_file, config.password_file.as_deref())
        .context("signer.keystore_file")?;
    let key = Arc::new(key);
    let signer =
        Signer::open(key.clone(), Box::new(guard), chain_id).context("signer.guard_directory")?;
    // A node with an exported guard would still announce its address, and draw votes to itself.
    if let Some(failure) = signer.get_failure() {
        bail!("signer.guard_directory: {failure}");
    }
    Ok((key, signer))
}

async fn start_rpc_server(
    config: &RpcConfig,
    store: Arc<dyn pawl_store::Store>,
) -> Result<RpcServer> {
    let address = config.listen_address;
    let RpcConfig { allowed_hosts, allowed_origins, .. } = config.clone();
    let config =
        pawl_rpc::RpcConfig { allowed_hosts, allowed_origins, ..pawl_rpc::RpcConfig::new(address) };
    let server = RpcServer::start(&config, store).await;
    server.with_context(|| format!("cannot listen on rpc.listen_address {address}"))
}
