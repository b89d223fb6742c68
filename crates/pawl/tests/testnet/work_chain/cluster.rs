//! A network whose processes a test starts and stops, and whose blocks it mines.

use std::{fs::File, path::PathBuf};

use pawl_api::{Status, methods::GetStatus};
use pawl_bitcoin_driver::{CallError, NodeHash, get_template_rules};
use pawl_testnet::{
    manifest::Manifest,
    ports::{PortRange, reserve_ports},
    process::Process,
    work_chain::{NodeLauncher, WorkChainManifest, WorkNode},
};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::fixture::*;
use crate::support::*;

/// Node 0 is the only signer, and has the border and the final-only node. Node 1 follows it.
pub struct Cluster {
    pub work_chain: WorkChainManifest,
    pub launcher: NodeLauncher,
    manifest: Manifest,
    directory: TempDir,
    _reservations: (File, PortRange),
}

impl Cluster {
    pub fn create_files() -> Self {
        Self::create_with_options("--confirmation-delay 1s")
    }

    /// `options` are those of `pawl testnet init`.
    pub fn create_with_options(options: &str) -> Self {
        let (slot, directory, ports) =
            (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(19).unwrap());
        let arguments = format!(
            "testnet init network --nodes 2 --signers 1 {options} --base-port {}",
            ports.base_port
        );
        run_command(&mut create_work_chain_command(directory.path(), &arguments), 0);
        let network_directory = directory.path().join("network");
        let mut manifest = Manifest::load(&network_directory).unwrap();
        let work_chain = manifest.work_chain.take().unwrap();
        let launcher = work_chain.create_launcher(&network_directory).unwrap();
        Self { work_chain, launcher, manifest, directory, _reservations: (slot, ports) }
    }

    pub fn get_enforcing_node(&self, index: usize) -> &WorkNode {
        &self.work_chain.enforcing_nodes[index].0
    }

    pub fn get_rpc_url(&self, index: usize) -> &str {
        &self.manifest.nodes[index].rpc_url
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("pawl-{index}.log"))
    }

    /// Returns once `node` has the anchor.
    pub fn start_node(&self, node: &WorkNode) -> Process {
        let (launcher, height) = (&self.launcher, self.work_chain.anchor_height);
        let mut process = launcher.start_with_history(node).unwrap();
        RUNTIME.block_on(launcher.wait_for_height(node, &mut process, height)).unwrap();
        process
    }

    pub fn start_pawl(&self, index: usize) -> Process {
        let arguments = format!("node --config network/nodes/node-{index}/config.toml");
        Process::spawn(create_command(self.directory.path(), &arguments), &self.get_log_path(index))
            .unwrap()
    }

    pub fn get_status(&self, index: usize) -> Option<Status> {
        call_pawl(self.get_rpc_url(index), GetStatus {}).ok()
    }

    /// Waits until the pawl node `index` has the tip of `node` as its own.
    #[track_caller]
    pub fn wait_for_tip(&self, index: usize, node: &WorkNode) {
        let tip_hash = get_tip_hash(node);
        wait_until("pawl has the tip", || {
            self.get_status(index).is_some_and(|it| json!(NodeHash(it.tip_hash)) == tip_hash)
        });
    }

    /// Waits until the pawl node `index` has finalized the height of the tip of `node`.
    #[track_caller]
    pub fn wait_for_final_tip(&self, index: usize, node: &WorkNode) {
        let height = call_node(node, "getblockcount", json!([])).as_u64().unwrap();
        wait_until("the tip is final", || {
            self.get_status(index).is_some_and(|it| it.finalized_height >= height)
        });
    }

    pub fn get_template(&self, node: &WorkNode) -> Option<Value> {
        let rules = get_template_rules(self.launcher.chain.get_network());
        try_call_node(node, "getblocktemplate", json!([{ "rules": rules }])).ok()
    }
}

pub fn try_call_node(node: &WorkNode, method: &str, parameters: Value) -> Result<Value, CallError> {
    RUNTIME.block_on(async { node.create_client().call(method, parameters).await })
}

/// Mines to a script that is unique to `node`, so that no two nodes mine an equal block. Returns the tip's hash.
pub fn mine_blocks(node: &WorkNode, block_count: usize) -> Value {
    let descriptor = format!("raw(0020{:064x})", node.first_port);
    call_node(node, "generatetodescriptor", json!([block_count, descriptor]))[block_count - 1]
        .take()
}

pub fn get_tip_hash(node: &WorkNode) -> Value {
    call_node(node, "getbestblockhash", json!([]))
}
