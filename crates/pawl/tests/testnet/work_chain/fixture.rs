//! Nodes that a test starts and calls one by one.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use pawl_api::methods::Method;
use pawl_client::{Client, ClientError};
use pawl_testnet::{
    process::Process,
    work_chain::{NodeLauncher, WorkChain, WorkChainKind, WorkNode},
};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::support::*;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

fn get_bitcoind_path() -> Option<PathBuf> {
    std::env::var_os("PAWL_BITCOIND").map(Into::into)
}

pub fn is_litecoin() -> bool {
    get_bitcoind_path().is_none()
}

/// Adds `--node-binary` if the tests do not run against Litecoin. Returns the chain's name.
pub fn select_node_binary(command: &mut Command) -> &'static str {
    let Some(path) = get_bitcoind_path() else { return "litecoin" };
    command.arg("--node-binary").arg(path);
    "bitcoin"
}

/// As [`create_command`], with `--work-chain`.
pub fn create_work_chain_command(directory: &Path, arguments: &str) -> Command {
    let mut command = create_command(directory, arguments);
    let name = select_node_binary(&mut command);
    command.args(["--work-chain", name]);
    command
}

/// Returns a launcher of nodes without MWEB.
pub fn create_launcher(directory: &Path) -> NodeLauncher {
    let kind = if is_litecoin() { WorkChainKind::Litecoin } else { WorkChainKind::Bitcoin };
    let chain = WorkChain { kind, mweb: false };
    let binary = chain.resolve_binary(get_bitcoind_path().as_deref()).unwrap();
    NodeLauncher { chain, binary, network_directory: directory.into() }
}

/// Returns once the node answers.
pub fn start_work_node(launcher: &NodeLauncher, node: &WorkNode, arguments: &[&str]) -> Process {
    let mut process = launcher.start_node(node, arguments).unwrap();
    RUNTIME.block_on(launcher.wait_for_height(node, &mut process, 0)).unwrap();
    process
}

#[track_caller]
pub fn call_node(node: &WorkNode, method: &str, parameters: Value) -> Value {
    RUNTIME.block_on(async { node.create_client().call(method, parameters).await }).unwrap()
}

pub fn call_pawl<M: Method>(url: &str, parameters: M) -> Result<M::Output, ClientError> {
    RUNTIME.block_on(async { Client::new(url)?.call(parameters).await })
}

/// Starts `pawl` with `arguments` in `directory`. Its output goes to the file `log_name` there.
pub fn spawn_pawl(directory: &Path, arguments: &str, log_name: &str) -> Process {
    Process::spawn(create_command(directory, arguments), &directory.join(log_name)).unwrap()
}

#[track_caller]
pub fn wait_for_line(path: &Path, expected: &str) {
    wait_until(&format!("{} has {expected:?}", path.display()), || {
        fs::read_to_string(path).unwrap().contains(expected)
    });
}
