//! Runs the nodes of a test network, each as a `pawl node` process.

use std::{
    io::ErrorKind,
    net::{TcpListener, UdpSocket},
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};

use crate::{
    manifest::{Manifest, ManifestNode},
    process::{Process, listen_for_stop_signal, read_last_error, stop_processes},
    rpc::wait_for_status,
};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

fn is_on_this_machine(node: &ManifestNode) -> bool {
    UdpSocket::bind((node.peer_address.ip(), 0)).is_ok()
}

/// Otherwise another network's node would answer the readiness check in place of `node`.
fn check_rpc_address(node: &ManifestNode) -> Result<()> {
    let address = node.rpc_url.trim_start_matches("http://");
    ensure!(
        !TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse),
        "{} failed to start: {address} is in use; stop the network that runs there, or choose \
         another --base-port",
        node.name
    );
    Ok(())
}

/// Runs the nodes of host `host_index`, or else those whose address belongs to this machine, until
/// SIGINT or SIGTERM. Fails if a node fails while it starts; one that ends later is only reported.
pub async fn run_network(directory: &Path, host_index: Option<usize>) -> Result<()> {
    let manifest = Manifest::load(directory)?;
    let is_local = |node: &&ManifestNode| match host_index {
        Some(host_index) => node.host_index == host_index,
        None => is_on_this_machine(node),
    };
    let nodes: Vec<_> = manifest.nodes.iter().filter(is_local).collect();
    ensure!(!nodes.is_empty(), "the manifest has no node for this host; check --host-index");
    nodes.iter().try_for_each(|node| check_rpc_address(node))?;
    let mut running = Vec::new();
    let result = tokio::select! {
        biased;
        () = listen_for_stop_signal()? => Ok(()),
        result = supervise_nodes(directory, &nodes, &mut running) => result,
    };
    stop_processes(running.into_iter().map(|(_, process)| process).collect());
    result
}

/// Returns only with an error.
async fn supervise_nodes<'a>(
    directory: &Path,
    nodes: &[&'a ManifestNode],
    running: &mut Vec<(&'a ManifestNode, Process)>,
) -> Result<()> {
    let (start, executable) = (Instant::now(), std::env::current_exe()?);
    for &node in nodes {
        let mut command = Command::new(&executable);
        command.args(["node", "--config"]).arg(directory.join(&node.config_path));
        let process = Process::spawn(command, &directory.join(&node.log_path))?;
        if node.public_key.is_none() {
            process.lower_priority(nodes.len())?;
        }
        running.push((node, process));
        tokio::task::yield_now().await;
    }
    let mut ready_count = 0;
    let mut is_ready = false;
    loop {
        let mut index = 0;
        while let Some((node, process)) = running.get_mut(index) {
            let Some(status) = process.get_exit_status()? else {
                index += 1;
                continue;
            };
            let log_path = directory.join(&node.log_path);
            if !is_ready && status.code().is_some_and(|code| code != 0) {
                bail!("{} failed to start: {}", node.name, read_last_error(&log_path));
            }
            pawl_node::STANDARD_ERROR.write_line(format_args!(
                "{} ended ({status}); its log is {}",
                node.name,
                log_path.display()
            ));
            running.remove(index);
            ready_count -= usize::from(index < ready_count);
        }
        let poll_end = tokio::time::Instant::now() + EXIT_POLL_INTERVAL;
        while let Some((node, _)) = running.get(ready_count)
            && let Ok(result) =
                tokio::time::timeout_at(poll_end, wait_for_status(&node.rpc_url)).await
        {
            result?;
            ready_count += 1;
        }
        if !is_ready && ready_count == running.len() {
            is_ready = true;
            let (elapsed_s, url) = (start.elapsed().as_secs_f64(), &nodes[0].rpc_url);
            let line = format!(
                "ready: {ready_count} nodes in {elapsed_s:.1} s; RPC at {url}; Ctrl-C stops"
            );
            pawl_node::LineWriter::new("stdout", std::io::stdout(), line.len()).write_line(line);
        }
        tokio::time::sleep_until(poll_end).await;
    }
}
