//! The section `work_chain` of a node's TOML file, which names its Bitcoin-family nodes.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pawl_bitcoin::NodeRole;
use pawl_bitcoin_driver::{Credentials, NodeEndpoint, RpcClient};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkChainConfig {
    /// Keeps pawl from switching the enforcing node to a lighter branch in order to validate it.
    #[serde(default)]
    pub serves_miners: bool,
    /// Lets every RPC client remove transactions from the outbox.
    #[serde(default)]
    pub allow_forget_transaction: bool,
    pub enforcing_node: WorkNodeConfig,
    pub border_node: Option<WorkNodeConfig>,
    pub final_only_node: Option<WorkNodeConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkNodeConfig {
    pub rpc_url: String,
    pub peer_address: SocketAddr,
    pub cookie_file: Option<PathBuf>,
    pub rpc_user: Option<String>,
    pub password_file: Option<PathBuf>,
}

/// Returns the name of the section that configures `role`.
pub(crate) fn get_section_name(role: NodeRole) -> &'static str {
    match role {
        NodeRole::Enforcing => "work_chain.enforcing_node",
        NodeRole::Border => "work_chain.border_node",
        NodeRole::FinalOnly => "work_chain.final_only_node",
    }
}

impl WorkNodeConfig {
    pub fn create_client(&self) -> Result<RpcClient> {
        let credentials = match self.clone() {
            Self { cookie_file, rpc_user: None, password_file: None, .. } => {
                cookie_file.map(Credentials::CookieFile)
            }
            Self { cookie_file: None, rpc_user: Some(user), password_file: Some(path), .. } => {
                Some(Credentials::PasswordFile { user, path })
            }
            _ => bail!("expected either cookie_file, or both rpc_user and password_file"),
        };
        RpcClient::new(&self.rpc_url, credentials).context("rpc_url")
    }
}

impl WorkChainConfig {
    pub(crate) fn create_endpoints(&self) -> Result<Vec<NodeEndpoint>> {
        let mut endpoints: Vec<NodeEndpoint> = Vec::new();
        for (role, node) in [
            (NodeRole::Enforcing, Some(&self.enforcing_node)),
            (NodeRole::Border, self.border_node.as_ref()),
            (NodeRole::FinalOnly, self.final_only_node.as_ref()),
        ] {
            let Some(node @ &WorkNodeConfig { peer_address, .. }) = node else { continue };
            let section = get_section_name(role);
            ensure!(
                endpoints.iter().all(|other| other.peer_address != peer_address),
                "{section}: peer_address {peer_address} is that of another role; each needs its own node"
            );
            let client = node.create_client().context(section)?;
            endpoints.push(NodeEndpoint { role, client, peer_address });
        }
        Ok(endpoints)
    }

    pub(crate) fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let optional_nodes = self.border_node.iter_mut().chain(&mut self.final_only_node);
        (optional_nodes.chain([&mut self.enforcing_node]))
            .flat_map(|node| node.cookie_file.iter_mut().chain(&mut node.password_file))
    }
}
