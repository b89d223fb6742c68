//! `manifest.json`, which lists the nodes of a test network.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use pawl_certificate::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::work_chain::WorkChainManifest;

pub const MANIFEST_VERSION: u32 = 1;
pub const MANIFEST_FILE: &str = "manifest.json";

/// Paths are relative to the network's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    pub chain_id: Hash,
    pub genesis_path: PathBuf,
    /// The record of the genesis committee.
    pub committee_path: PathBuf,
    /// Test accounts 0 to `account_count - 1` are funded.
    pub account_count: u64,
    pub nodes: Vec<ManifestNode>,
    #[serde(flatten)]
    pub work_chain: Option<WorkChainManifest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    pub name: String,
    pub host_index: usize,
    pub config_path: PathBuf,
    pub data_directory: PathBuf,
    pub guard_directory: Option<PathBuf>,
    pub public_key: Option<PublicKey>,
    pub log_path: PathBuf,
    pub peer_address: SocketAddr,
    pub rpc_url: String,
    /// That of its enforcing node, with the credentials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub work_chain_rpc_url: Option<String>,
    /// That of its mining gateway, with the credentials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mining_rpc_url: Option<String>,
}

impl Manifest {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let manifest: Self = crate::files::read_json(&path)?;
        let (path, version) = (path.display(), manifest.version);
        ensure!(
            version == MANIFEST_VERSION,
            "{path}: version is {version}, not {MANIFEST_VERSION}"
        );
        ensure!(!manifest.nodes.is_empty(), "{path}: nodes is empty");
        Ok(manifest)
    }
}
