//! Runs the nodes of a test network, each as a `pawl node` process, and its work chain's.

use std::{
    collections::HashSet,
    io::ErrorKind,
    net::{TcpListener, UdpSocket},
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use tokio::task::JoinSet;

use crate::{
    manifest::{Manifest, ManifestNode},
    process::{Process, listen_for_stop_signal, read_last_error, stop_processes},
    rpc::wait_for_status,
    work_chain::miner::run_miner,
};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

fn is_on_this_machine(node: &ManifestNode) -> bool {
    UdpSocket::bind((node.peer_address.ip(), 0)).is_ok()
}

/// Otherwise another network's node would answer the readiness check in place of the node `name`.
fn check_rpc_address(name: &str, address: &str) -> Result<()> {
    ensure!(
        !TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse),
        "{name} failed to start: {address} is in use; stop the network that runs there, or choose \
         another --base-port"
    );
    Ok(())
}

/// The processes and miners of one host. Dropping it stops them.
pub struct LocalNetwork<'a> {
    directory: &'a Path,
    manifest: &'a Manifest,
    node_indexes: Vec<usize>,
    running: Vec<(&'a ManifestNode, Process)>,
    work_processes: Vec<Process>,
    miners: JoinSet<Result<()>>,
}

/// Runs the nodes of host `host_index`, or else those whose address belongs to this machine, until
/// SIGINT or SIGTERM. Fails if a node fails while it starts; one that ends later is only reported.
pub async fn run_network(directory: &Path, host_index: Option<usize>) -> Result<()> {
    let (start, manifest) = (Instant::now(), Manifest::load(directory)?);
    let mut network = LocalNetwork::new(directory, &manifest, host_index)?;
    let supervise_nodes = async {
        network.start_nodes().await?;
        let (node_count, elapsed_s) = (network.running.len(), start.elapsed().as_secs_f64());
        let url = &manifest.nodes[network.node_indexes[0]].rpc_url;
        let line =
            format!("ready: {node_count} nodes in {elapsed_s:.1} s; RPC at {url}; Ctrl-C stops");
        pawl_node::LineWriter::new("stdout", std::io::stdout(), line.len()).write_line(line);
        network.supervise_nodes().await
    };
    tokio::select! {
        biased;
        () = listen_for_stop_signal()? => Ok(()),
        result = supervise_nodes => result,
    }
}

impl<'a> LocalNetwork<'a> {
    pub fn new(
        directory: &'a Path,
        manifest: &'a Manifest,
        host_index: Option<usize>,
    ) -> Result<Self> {
        let is_local = |node: &ManifestNode| match host_index {
            Some(host_index) => node.host_index == host_index,
            None => is_on_this_machine(node),
        };
        let node_indexes = Vec::from_iter(manifest.nodes.iter().positions(is_local));
        ensure!(
            !node_indexes.is_empty(),
            "the manifest has no node for this host; check --host-index"
        );
        for node in node_indexes.iter().map(|&index| &manifest.nodes[index]) {
            check_rpc_address(&node.name, node.rpc_url.trim_start_matches("http://"))?;
        }
        for node in manifest.work_chain.iter().flat_map(|it| it.list_nodes(&node_indexes)) {
            check_rpc_address(&node.name, &node.get_rpc_address().to_string())?;
        }
        let (running, work_processes, miners) = Default::default();
        Ok(Self { directory, manifest, node_indexes, running, work_processes, miners })
    }

    /// Returns once every node answers, and the miners run. Call it on the main thread.
    pub async fn start_nodes(&mut self) -> Result<()> {
        let Self { directory, manifest, .. } = *self;
        if let Some(work_chain) = &manifest.work_chain {
            let nodes = work_chain.list_nodes(&self.node_indexes);
            self.work_processes = work_chain.start_nodes(directory, &nodes).await?;
            let network = work_chain.work_chain.get_network();
            for &index in &self.node_indexes {
                let (node, rate) = &work_chain.enforcing_nodes[index];
                // A network that an earlier release created has no gateway.
                let client = match manifest.nodes[index].mining_rpc_url {
                    Some(_) => node.create_gateway_client(),
                    None => node.create_client(),
                };
                self.miners.spawn(run_miner(client, network, *rate, |_| Ok(())));
            }
        }
        let executable = std::env::current_exe()?;
        for node in self.node_indexes.iter().map(|&index| &manifest.nodes[index]) {
            let mut command = Command::new(&executable);
            command.args(["node", "--config"]).arg(directory.join(&node.config_path));
            let process = Process::spawn(command, &directory.join(&node.log_path))?;
            self.running.push((node, process));
            tokio::task::yield_now().await;
        }
        let mut ready_names = HashSet::new();
        while let Some(&(node, _)) =
            self.running.iter().find(|it| !ready_names.contains(&it.0.name))
        {
            match tokio::time::timeout(EXIT_POLL_INTERVAL, wait_for_status(&node.rpc_url)).await {
                Ok(result) => _ = result.map(|_| ready_names.insert(&node.name))?,
                Err(_) => self.remove_ended_nodes(true)?,
            }
        }
        self.remove_ended_nodes(true)
    }

    /// Reports each node that ends. Returns only with an error.
    pub async fn supervise_nodes(&mut self) -> Result<()> {
        loop {
            tokio::select! {
                Some(result) = self.miners.join_next() => result??,
                () = tokio::time::sleep(EXIT_POLL_INTERVAL) => self.remove_ended_nodes(false)?,
            }
        }
    }

    fn remove_ended_nodes(&mut self, is_starting: bool) -> Result<()> {
        for index in (0..self.running.len()).rev() {
            let (node, process) = &mut self.running[index];
            let Some(status) = process.get_exit_status()? else { continue };
            let log_path = self.directory.join(&node.log_path);
            if is_starting && status.code().is_some_and(|code| code != 0) {
                bail!("{} failed to start: {}", node.name, read_last_error(&log_path));
            }
            pawl_node::STANDARD_ERROR.write_line(format_args!(
                "{} ended ({status}); its log is {}",
                node.name,
                log_path.display()
            ));
            self.running.remove(index);
        }
        Ok(())
    }
}

impl Drop for LocalNetwork<'_> {
    fn drop(&mut self) {
        self.miners.abort_all();
        stop_processes(self.running.drain(..).map(|(_, process)| process).collect());
        stop_processes(std::mem::take(&mut self.work_processes));
    }
}
