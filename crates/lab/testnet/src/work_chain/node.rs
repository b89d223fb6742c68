//! The process of one node, which reaches nothing but loopback.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use bitcoin::{
    NetworkKind, PrivateKey,
    hashes::{Hash as _, HashEngine, Hmac, HmacEngine, sha256},
    secp256k1::SecretKey,
};
use pawl_bitcoin_driver::{CallError, RpcClient};
use pawl_certificate::hash_value;
use pawl_node::config::{MiningConfig, WorkNodeConfig};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::json;

use super::{HISTORY_DIRECTORY, WorkChain, WorkChainKind};
use crate::{
    files::{copy_directory, create_directory},
    process::{Process, read_last_error},
};

/// For peers, for RPC, and for the Tor listener, which would otherwise bind a fixed port.
pub const PORTS_PER_WORK_NODE: usize = 3;
const RPC_USER: &str = "pawl";
pub(crate) const MINING_PASSWORD_FILE: &str = "mining-password.txt";
const RPC_SALT: &str = "regtest";
const WALLET_NAME: &str = "test";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const ISOLATION_ARGUMENTS: [&str; 8] = [
    "-connect=0",
    "-listen=1",
    "-dnsseed=0",
    "-dns=0",
    "-discover=0",
    "-listenonion=0",
    "-onion=0",
    "-rpcallowip=127.0.0.1",
];
/// The settings of `docs/bitcoin.md`.
const ENFORCEMENT_ARGUMENTS: [&str; 4] = [
    "-maxtipage=1000000000",
    "-minimumchainwork=0",
    "-whitelist=noban@127.0.0.1",
    "-rpcthreads=16",
];
/// These let a machine run hundreds of nodes, and a wallet pay without a fee estimate.
const TEST_ARGUMENTS: [&str; 11] = [
    "-checkblockindex=0",
    "-checkmempool=0",
    // Two caches of 1 MiB. With 1, each has 2 entries, and a signature is verified four times.
    "-maxsigcachesize=2",
    "-dbcache=4",
    "-par=1",
    "-keypool=10",
    "-fallbackfee=0.0001",
    // A node does not sync that file, and refuses to start once a power loss has emptied it.
    "-nosettings",
    "-logtimemicros",
    "-shrinkdebugfile=0",
    "-printtoconsole=0",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkNode {
    pub name: String,
    /// The node's `-datadir`, relative to the network's directory.
    pub directory: PathBuf,
    /// On loopback.
    pub ip_address: IpAddr,
    pub first_port: u16,
    pub rpc_password: String,
}

/// Starts the nodes of one network.
#[derive(Clone, Debug)]
pub struct NodeLauncher {
    pub chain: WorkChain,
    pub binary: PathBuf,
    /// Absolute.
    pub network_directory: PathBuf,
}

impl WorkNode {
    pub fn new(name: String, directory: PathBuf, first_port: u16, seed: u64) -> Self {
        let rpc_password = const_hex::encode(&hash_value("pawl/test-password", &seed).0[..16]);
        Self { name, directory, ip_address: Ipv4Addr::LOCALHOST.into(), first_port, rpc_password }
    }

    pub fn get_peer_address(&self) -> SocketAddr {
        (self.ip_address, self.first_port).into()
    }

    pub fn get_rpc_address(&self) -> SocketAddr {
        (self.ip_address, self.first_port + 1).into()
    }

    /// Includes the credentials.
    pub fn get_rpc_url(&self) -> String {
        format!("http://{RPC_USER}:{}@{}", self.rpc_password, self.get_rpc_address())
    }

    pub fn create_client(&self) -> RpcClient {
        RpcClient::new(&self.get_rpc_url(), None).expect("the URL has a host and a password")
    }

    /// The port of the Tor listener on another loopback address, so that a gateway needs no port of its own.
    fn get_gateway_address(&self) -> SocketAddr {
        let IpAddr::V4(address) = self.ip_address else { unreachable!("nodes listen on IPv4") };
        (Ipv4Addr::from_bits(address.to_bits() ^ 0x0080_0000), self.first_port + 2).into()
    }

    /// Returns the URL of the mining gateway in front of this enforcing node, with the credentials.
    pub fn get_gateway_url(&self) -> String {
        format!("http://{RPC_USER}:{}@{}", self.rpc_password, self.get_gateway_address())
    }

    pub fn create_gateway_client(&self) -> RpcClient {
        RpcClient::new(&self.get_gateway_url(), None).expect("the URL has a host and a password")
    }

    pub(crate) fn create_mining_config(&self) -> MiningConfig {
        MiningConfig {
            listen_address: self.get_gateway_address(),
            rpc_user: RPC_USER.into(),
            password_file: MINING_PASSWORD_FILE.into(),
        }
    }

    /// Returns the settings with which a pawl node reaches this one, by its cookie file.
    pub fn create_config(&self, network_directory: &Path) -> WorkNodeConfig {
        WorkNodeConfig {
            rpc_url: format!("http://{}", self.get_rpc_address()),
            peer_address: self.get_peer_address(),
            cookie_file: Some(network_directory.join(&self.directory).join("regtest/.cookie")),
            rpc_user: None,
            password_file: None,
        }
    }
}

impl NodeLauncher {
    /// Returns the log that the node itself writes, which outlives its data directory.
    pub fn get_log_path(&self, node: &WorkNode) -> PathBuf {
        self.network_directory.join(&node.directory).with_added_extension("debug.log")
    }

    /// Returns the file of the node's standard error, where it explains a failed start.
    pub fn get_output_path(&self, node: &WorkNode) -> PathBuf {
        self.network_directory.join(&node.directory).with_added_extension("log")
    }

    /// Starts `node`, with a copy of the chain's history if it has no data directory.
    pub fn start_with_history(&self, node: &WorkNode) -> Result<Process> {
        let directory = self.network_directory.join(&node.directory);
        if !directory.exists() {
            let partial = directory.with_added_extension("partial");
            copy_directory(&self.network_directory.join(HISTORY_DIRECTORY), &partial)?;
            std::fs::rename(partial, directory)?;
        }
        self.start_node(node, &[])
    }

    /// `extra_arguments` override the defaults.
    pub fn start_node(&self, node: &WorkNode, extra_arguments: &[&str]) -> Result<Process> {
        let directory = self.network_directory.join(&node.directory);
        create_directory(&directory)?;
        let mut engine = HmacEngine::<sha256::Hash>::new(RPC_SALT.as_bytes());
        engine.input(node.rpc_password.as_bytes());
        let mut command = Command::new(&self.binary);
        // Debian's `litecoind` is a wrapper, which writes to the home directory whatever `-datadir` is.
        command.env("HOME", &directory).args(self.chain.list_consensus_arguments());
        command.args(ISOLATION_ARGUMENTS).args(ENFORCEMENT_ARGUMENTS).args(TEST_ARGUMENTS);
        command.args(match self.chain.kind {
            WorkChainKind::Litecoin => &["-upnp=0"][..],
            WorkChainKind::Bitcoin => &["-natpmp=0", "-fixedseeds=0", "-torexecute="],
        });
        command.args([
            format!("-datadir={}", directory.display()),
            format!("-debuglogfile={}", self.get_log_path(node).display()),
            format!("-bind={}", node.get_peer_address()),
            format!("-bind={}:{}=onion", node.ip_address, node.first_port + 2),
            format!("-rpcbind={}", node.ip_address),
            format!("-rpcport={}", node.get_rpc_address().port()),
            format!("-rpcauth={RPC_USER}:{RPC_SALT}${}", Hmac::from_engine(engine)),
        ]);
        command.args(extra_arguments);
        Process::spawn(command, &self.get_output_path(node)).context(
            "the work chain's node is missing; `apt-get install litecoind` provides Litecoin's, and \
             --node-binary names another",
        )
    }

    /// Waits until `node` answers and has at least `height` blocks. Fails if `process` ends first.
    pub async fn wait_for_height(
        &self,
        node: &WorkNode,
        process: &mut Process,
        height: u64,
    ) -> Result<()> {
        let client = node.create_client();
        loop {
            if process.get_exit_status()?.is_some() {
                let reason = read_last_error(&self.get_output_path(node));
                bail!("{} failed to start: {reason}", node.name);
            }
            match client.call::<u64>("getblockcount", ()).await {
                Ok(actual) if actual >= height => return Ok(()),
                Ok(_) | Err(CallError::Unavailable(_)) => tokio::time::sleep(POLL_INTERVAL).await,
                Err(error) => return Err(error).context(node.name.clone()),
            }
        }
    }
}

/// Loads or creates the node's only wallet, and lets it spend the coins of `key`.
pub async fn ensure_wallet(client: &RpcClient, key: Option<SecretKey>) -> Result<()> {
    #[derive(Deserialize)]
    struct WalletInfo {
        txcount: u64,
        descriptors: bool,
    }
    if client.call::<Vec<String>>("listwallets", ()).await?.is_empty() {
        let wallets: serde_json::Value = client.call("listwalletdir", ()).await?;
        let method = if wallets["wallets"] == json!([]) { "createwallet" } else { "loadwallet" };
        client.call::<IgnoredAny>(method, [WALLET_NAME]).await?;
    }
    let info: WalletInfo = client.call("getwalletinfo", ()).await?;
    let Some(key) = key.filter(|_| info.txcount == 0) else { return Ok(()) };
    let encoded_key = PrivateKey::new(key, NetworkKind::Test).to_wif();
    if info.descriptors {
        let descriptor = format!("wpkh({encoded_key})");
        let info: serde_json::Value = client.call("getdescriptorinfo", [&descriptor]).await?;
        let checksum = info["checksum"].as_str().context("getdescriptorinfo gave no checksum")?;
        let request = json!({ "desc": format!("{descriptor}#{checksum}"), "timestamp": 0 });
        client.call::<IgnoredAny>("importdescriptors", [[request]]).await?;
    } else {
        client.call::<IgnoredAny>("importprivkey", [encoded_key]).await?;
    }
    Ok(())
}
