//! The section `mining` of a node's TOML file, which opens the mining gateway.

use std::{
    net::{SocketAddr, TcpListener},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::Network;
use pawl_bitcoin_driver::RpcClient;
use pawl_mining_gateway::{GatewayConfig, MiningGateway};
use serde::{Deserialize, Serialize};
use tracing::info;

use crate::{config::get_loopback_address, json_file::read_text_file};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MiningConfig {
    #[serde(default = "get_default_address")]
    pub listen_address: SocketAddr,
    pub rpc_user: String,
    /// Its first line is the password.
    pub password_file: PathBuf,
}

fn get_default_address() -> SocketAddr {
    get_loopback_address(7402)
}

impl MiningConfig {
    pub(crate) fn start_gateway(
        &self,
        node_client: RpcClient,
        network: Network,
        max_connection_count: usize,
    ) -> Result<MiningGateway> {
        let Self { listen_address, rpc_user, password_file } = self;
        let describe_file = || format!("mining.password_file {}", password_file.display());
        let text = read_text_file(password_file).with_context(describe_file)?;
        let password = text.lines().next().unwrap_or_default();
        ensure!(!password.is_empty(), "{}: its first line is empty", describe_file());
        let listener = TcpListener::bind(listen_address)
            .with_context(|| format!("cannot listen on mining.listen_address {listen_address}"))?;
        info!(url = format!("http://{}", listener.local_addr()?), "mining gateway started");
        let config = GatewayConfig {
            listener,
            user: rpc_user.clone(),
            password: password.into(),
            node_client,
            network,
            max_connection_count,
        };
        MiningGateway::start(config).context("cannot start the mining gateway")
    }
}
