//! The node's TOML file. `docs/configuration.md` is its reference.

use std::{
    env,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    path::{self, Component, Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pawl_certificate::Hash;
use pawl_engine::{CheckpointId, EngineConfig, NodeId};
use pawl_rpc::{AllowedHost, AllowedOrigin};
use pawl_text_file::{expand_path, get_base_directory};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use crate::mining_config::MiningConfig;
pub use crate::work_chain_config::{WorkChainConfig, WorkNodeConfig};
use crate::{BootstrapAddress, bootstrap::is_dialable, json_file::read_text_file};

pub const CONFIG_VERSION: u32 = 1;
pub const DEFAULT_RPC_ADDRESS: SocketAddr = get_loopback_address(7401);
const DEFAULT_PEER_ADDRESS: SocketAddr = get_loopback_address(7400);
const MAX_PEER_COUNT: usize = 1024;
const MAX_RESERVED_ADDRESS_COUNT: usize = 64;
const MAX_DELAY: Duration = Duration::from_secs(60);
/// How far the operator's clock may be ahead of the node's.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(600);
const MIN_PEER_BYTES_PER_SECOND: u32 = 1 << 20;
/// Against 750 ms, at 2 blocks/s: a fifth less CPU time for 0.3 s of median wait (journal/bitcoin-backend.md).
const WORK_CHAIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(1250);

pub(crate) const fn get_loopback_address(port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), port)
}

fn get_engine_defaults() -> EngineConfig {
    EngineConfig::new(NodeId([0; 32]), DEFAULT_PEER_ADDRESS, [0; 32])
}

/// A node has the roles whose sections are present. Paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u32,
    pub genesis_file: PathBuf,
    /// The id of a verified genesis. With it, the node does not verify `genesis_file` itself.
    pub chain_id: Option<Hash>,
    pub data_directory: PathBuf,
    pub trusted_checkpoint: Option<TrustedCheckpoint>,
    /// Without it, the node keeps all history.
    pub history: Option<HistoryConfig>,
    #[serde(default)]
    pub network: NetworkConfig,
    /// Present if the genesis is that of a Bitcoin-family chain.
    pub work_chain: Option<WorkChainConfig>,
    /// The gateway for the miners of `work_chain`.
    pub mining: Option<MiningConfig>,
    pub miner: Option<MinerConfig>,
    pub signer: Option<SignerConfig>,
    pub rpc: Option<RpcConfig>,
    #[serde(default)]
    pub log: LogConfig,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryConfig {
    /// The node deletes older checkpoints, and starts from a snapshot if it is empty.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// Whether it deletes only what a bootstrap peer without a retention holds. Without this, a
    /// checkpoint can be lost for good.
    #[serde(default = "is_archive_required_by_default")]
    pub require_archive: bool,
}

fn is_archive_required_by_default() -> bool {
    get_engine_defaults().requires_archive
}

/// A checkpoint that the node's history must contain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedCheckpoint {
    pub height: u64,
    pub hash: Hash,
    /// A time at which finality was still paused at this checkpoint. The trusting period restarts then.
    #[serde(default, serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "crate::timestamp::deserialize_timestamp")]
    pub confirmed_at: Option<SystemTime>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen_address: SocketAddr,
    /// Where other nodes dial this one. Defaults to the bound `listen_address`.
    pub advertised_address: Option<SocketAddr>,
    pub bootstrap_addresses: Vec<BootstrapAddress>,
    /// The addresses of miners and other peers that no flood may keep out.
    pub reserved_addresses: Vec<IpAddr>,
    pub outbound_peer_count: usize,
    pub max_inbound_peer_count: usize,
    #[serde(with = "humantime_serde")]
    pub transaction_batch_delay: Duration,
    /// The sustained rate at which the node reads from one connection.
    pub max_peer_bytes_per_second: u32,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        let defaults = get_engine_defaults();
        Self {
            listen_address: DEFAULT_PEER_ADDRESS,
            advertised_address: None,
            bootstrap_addresses: Vec::new(),
            reserved_addresses: Vec::new(),
            outbound_peer_count: defaults.outbound_peer_count,
            max_inbound_peer_count: defaults.max_inbound_peer_count,
            transaction_batch_delay: defaults.transaction_batch_delay,
            max_peer_bytes_per_second: 32 << 20,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MinerConfig {
    /// Simulated hashes per second. SIGHUP reloads it.
    pub hash_rate: f64,
}

/// Has the fields of one [`KeySource`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    pub keystore_file: Option<PathBuf>,
    /// Without it, the node prompts on its terminal.
    pub password_file: Option<PathBuf>,
    pub guard_directory: Option<PathBuf>,
    /// The `pawl signer` process that holds the key.
    pub address: Option<BootstrapAddress>,
    pub secret_file: Option<PathBuf>,
    /// Defaults to the engine's, or with a `work_chain` to 1.25 s.
    #[serde(default, with = "humantime_serde")]
    pub checkpoint_interval: Option<Duration>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub approved_changes: Vec<crate::ApprovedChange>,
    /// Conditions for the first checkpoint beside a `work_chain`. Their defaults depend on its network.
    pub is_activation_approved: Option<bool>,
    pub min_signal_percent: Option<u8>,
}

pub(crate) enum KeySource<'a> {
    Local { keystore_file: &'a Path, password_file: Option<&'a Path>, guard_directory: &'a Path },
    Remote { address: &'a BootstrapAddress, secret_file: &'a Path },
}

impl SignerConfig {
    pub(crate) fn get_key_source(&self) -> Result<KeySource<'_>> {
        let password_file = self.password_file.as_deref();
        match (&self.keystore_file, &self.guard_directory, &self.address, &self.secret_file) {
            (Some(keystore_file), Some(guard_directory), None, None) => {
                Ok(KeySource::Local { keystore_file, password_file, guard_directory })
            }
            (None, None, Some(address), Some(secret_file)) if password_file.is_none() => {
                Ok(KeySource::Remote { address, secret_file })
            }
            (Some(_), None, None, None) => Err(anyhow!("signer: missing field `guard_directory`")),
            (None, None, Some(_), None) => Err(anyhow!("signer: missing field `secret_file`")),
            _ => Err(anyhow!(
                "signer needs either keystore_file and guard_directory, or only address and secret_file"
            )),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<AllowedHost>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_origins: Vec<AllowedOrigin>,
    /// By default as many as the limit on open files allows, up to the server's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_connections: Option<NonZeroU32>,
}

impl Default for RpcConfig {
    fn default() -> Self {
        Self {
            listen_address: DEFAULT_RPC_ADDRESS,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            max_connections: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Resolves the symbolic links and `..` components of an absolute `path`, which need not exist.
fn resolve_path(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut resolved, component| {
        if component == Component::ParentDir {
            resolved.pop();
        } else {
            resolved.push(component);
        }
        resolved.canonicalize().unwrap_or(resolved)
    })
}

/// Resolves the `path` of the setting `field`. A first component that looks like shell syntax is
/// literal only if it exists, so that the node never creates a directory named `~` or `$HOME`.
pub(crate) fn resolve_setting(base_directory: &Path, field: &str, path: &Path) -> Result<PathBuf> {
    let first = path.iter().next().unwrap_or_default().to_string_lossy();
    if !first.starts_with(['~', '$']) || base_directory.join(&*first).exists() {
        return Ok(resolve_path(&base_directory.join(path)));
    }
    let expanded = env::home_dir().zip(path.strip_prefix("~").ok());
    let (home_directory, rest) = expanded.with_context(|| {
        format!("{field}: cannot expand {first:?}; write an absolute or relative path")
    })?;
    Ok(resolve_path(&home_directory.join(rest)))
}

pub(crate) fn parse_versioned_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    // The parser's own error quotes the line, which is a secret if this is the wrong file.
    let table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
        let preceding_bytes = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line_number = 1 + preceding_bytes.filter(|byte| *byte == b'\n').count();
        anyhow!("line {line_number} is not valid TOML: {}", error.message())
    })?;
    // Checked first, because another version may have other fields.
    let version = table.get("version").and_then(toml::Value::as_integer);
    ensure!(version == Some(CONFIG_VERSION.into()), "version must be {CONFIG_VERSION}");
    serde_path_to_error::deserialize(table).map_err(|error| {
        match error.path().to_string().as_str() {
            "." => anyhow!("{}", error.inner().message()),
            field => anyhow!("{field}: {}", error.inner().message()),
        }
    })
}

impl NodeConfig {
    /// Returns the configuration of a node with no role and default settings.
    pub fn new(genesis_file: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            version: CONFIG_VERSION,
            genesis_file: genesis_file.into(),
            chain_id: None,
            data_directory: data_directory.into(),
            trusted_checkpoint: None,
            history: None,
            network: NetworkConfig::default(),
            work_chain: None,
            mining: None,
            miner: None,
            signer: None,
            rpc: None,
            log: LogConfig::default(),
        }
    }

    /// Reads and validates the file at `path`. All paths in the result are absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let mut config = Self::parse_toml(&read_text_file(path)?)?;
            config.resolve_paths(path)?;
            anyhow::Ok(config)
        };
        load().with_context(|| format!("config file {}", path.display()))
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    pub fn get_hash_rate(&self) -> f64 {
        self.miner.as_ref().map_or(0.0, |miner| miner.hash_rate)
    }

    /// Overwrites the settings of `engine` that this file holds, except the bootstrap addresses.
    pub(crate) fn apply_settings(&self, engine: &mut EngineConfig) {
        engine.reserved_addresses = self.network.reserved_addresses.clone();
        engine.outbound_peer_count = self.network.outbound_peer_count;
        engine.max_inbound_peer_count = self.network.max_inbound_peer_count;
        engine.transaction_batch_delay = self.network.transaction_batch_delay;
        engine.trusted_checkpoint = (self.trusted_checkpoint)
            .map(|TrustedCheckpoint { height, hash, .. }| CheckpointId { height, hash });
        engine.trust_confirmed_at = (self.trusted_checkpoint)
            .and_then(|trusted| trusted.confirmed_at?.duration_since(UNIX_EPOCH).ok())
            .unwrap_or_default();
        engine.retention = self.history.map(|history| history.retention);
        engine.requires_archive = self.history.is_none_or(|history| history.require_archive);
        engine.hash_rate = self.get_hash_rate();
        let interval = self.signer.as_ref().and_then(|signer| signer.checkpoint_interval);
        if let Some(interval) =
            interval.or(self.work_chain.as_ref().map(|_| WORK_CHAIN_CHECKPOINT_INTERVAL))
        {
            engine.voter.checkpoint_interval = interval;
        }
    }

    /// Parses and validates `text`, and leaves its paths unresolved.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let config: Self = parse_versioned_toml(text)?;
        config.validate_values()?;
        Ok(config)
    }

    fn validate_values(&self) -> Result<()> {
        self.signer.as_ref().map(SignerConfig::get_key_source).transpose()?;
        if let Some(TrustedCheckpoint { height, confirmed_at, .. }) = self.trusted_checkpoint {
            ensure!(
                height > 0 || confirmed_at.is_some(),
                "trusted_checkpoint.height is 0, which has no effect without confirmed_at"
            );
            ensure!(
                confirmed_at.is_none_or(|time| time <= SystemTime::now() + MAX_CLOCK_OFFSET),
                "trusted_checkpoint.confirmed_at is in the future; a time without an offset is in UTC"
            );
        }
        let network = &self.network;
        ensure!(
            network.advertised_address.is_some() || !network.listen_address.ip().is_unspecified(),
            "network.advertised_address is required when network.listen_address is {}",
            network.listen_address
        );
        if let Some(address) = network.advertised_address {
            ensure!(
                is_dialable(&address),
                "network.advertised_address: {address} needs a specific IP address and port"
            );
        }
        for (field, count) in [
            ("network.outbound_peer_count", network.outbound_peer_count),
            ("network.max_inbound_peer_count", network.max_inbound_peer_count),
        ] {
            ensure!(count <= MAX_PEER_COUNT, "{field} is {count}, above {MAX_PEER_COUNT}");
        }
        let reserved_count = network.reserved_addresses.len();
        ensure!(
            reserved_count <= MAX_RESERVED_ADDRESS_COUNT,
            "network.reserved_addresses has {reserved_count} elements, above {MAX_RESERVED_ADDRESS_COUNT}"
        );
        if let Some(address) = network.reserved_addresses.iter().find(|it| it.is_unspecified()) {
            bail!("network.reserved_addresses: {address} is not the address of a peer");
        }
        let checkpoint_interval =
            self.signer.as_ref().and_then(|signer| signer.checkpoint_interval);
        for (field, delay) in [
            ("network.transaction_batch_delay", network.transaction_batch_delay),
            ("signer.checkpoint_interval", checkpoint_interval.unwrap_or_default()),
        ] {
            ensure!(delay <= MAX_DELAY, "{field} is {delay:?}, above {MAX_DELAY:?}");
        }
        ensure!(
            network.max_peer_bytes_per_second >= MIN_PEER_BYTES_PER_SECOND,
            "network.max_peer_bytes_per_second is {}, below {MIN_PEER_BYTES_PER_SECOND}",
            network.max_peer_bytes_per_second
        );
        if let Some(work_chain) = &self.work_chain {
            ensure!(
                self.miner.is_none(),
                "miner mines only the built-in chain; beside a work_chain, pools use the section mining"
            );
            ensure!(self.history.is_none(), "history.retention exists only on the built-in chain");
            work_chain.create_endpoints()?;
        }
        if let Some(SignerConfig { is_activation_approved, min_signal_percent, .. }) = self.signer {
            ensure!(
                self.work_chain.is_some()
                    || is_activation_approved.is_none() && min_signal_percent.is_none(),
                "signer.is_activation_approved and signer.min_signal_percent need a work_chain"
            );
            let percent = min_signal_percent.unwrap_or_default();
            ensure!(percent <= 100, "signer.min_signal_percent is {percent}, above 100");
        }
        ensure!(
            self.mining.is_none() || self.work_chain.is_some(),
            "mining serves the pools of a work_chain; the built-in chain is mined by the section miner"
        );
        let hash_rate = self.get_hash_rate();
        ensure!(
            hash_rate.is_finite() && hash_rate >= 0.0,
            "miner.hash_rate is {hash_rate}, expected a finite number that is at least 0"
        );
        Ok(())
    }

    /// Makes paths absolute, and checks that deleting `data_directory` loses nothing irreplaceable.
    fn resolve_paths(&mut self, config_path: &Path) -> Result<()> {
        let base_directory = &get_base_directory(config_path)?;
        self.data_directory =
            resolve_setting(base_directory, "data_directory", &self.data_directory)?;
        let mut config_path = path::absolute(expand_path(config_path))?;
        let mut paths =
            vec![("the config file", &mut config_path), ("genesis_file", &mut self.genesis_file)];
        if let Some(signer) = &mut self.signer {
            for (field, path) in [
                ("signer.keystore_file", &mut signer.keystore_file),
                ("signer.guard_directory", &mut signer.guard_directory),
                ("signer.password_file", &mut signer.password_file),
                ("signer.secret_file", &mut signer.secret_file),
            ] {
                paths.extend(path.as_mut().map(|path| (field, path)));
            }
            paths.extend(
                signer
                    .approved_changes
                    .iter_mut()
                    .map(|it| ("signer.approved_changes", &mut it.file)),
            );
        }
        let credential_paths = self.work_chain.iter_mut().flat_map(WorkChainConfig::iter_paths_mut);
        paths.extend(credential_paths.map(|path| ("a file of work_chain", path)));
        paths
            .extend(self.mining.as_mut().map(|it| ("mining.password_file", &mut it.password_file)));
        for (field, path) in paths {
            *path = resolve_setting(base_directory, field, path)?;
            ensure!(
                !path.starts_with(&self.data_directory),
                "{field} must be outside data_directory {}",
                self.data_directory.display()
            );
        }
        Ok(())
    }
}
