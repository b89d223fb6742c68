//! Creates the directories of a run, or reopens them after a crash or power loss.

use std::{
    fs, io,
    path::{self, Path},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pawl_disk::sync_directory;
use rayon::prelude::*;

use super::{RunOptions, Shared, journal::Journal};
use crate::{
    clock::get_unix_time,
    files::{create_directory, read_json, remove_directory, write_bytes},
    layout::Network,
    manifest::ManifestNode,
    measurement::Measurement,
    node::PLAN_FILE,
    ports::{PortRange, reserve_ports},
    recorder::HISTORY_FILE,
    scenario::{Plan, RUN_VERSION, RunSettings},
};

/// The first port of every host of a distributed run, unless another is given.
const DISTRIBUTED_BASE_PORT: u16 = 7400;
/// The time allowed for starting the nodes: a constant, CPU time per node, and CPU time per node
/// and signer, whose address record every node verifies.
const STARTUP_TIME: Duration = Duration::from_millis(1000);
const STARTUP_CPU_TIME_PER_NODE: Duration = Duration::from_millis(250);
const STARTUP_CPU_TIME_PER_RECORD: Duration = Duration::from_millis(2);

fn estimate_start_time(nodes: &[ManifestNode]) -> Result<Duration> {
    let core_count = std::thread::available_parallelism()?.get() as u32;
    let signer_count = nodes.iter().filter(|node| node.public_key.is_some()).count() as u32;
    let node_time = STARTUP_CPU_TIME_PER_NODE + STARTUP_CPU_TIME_PER_RECORD * signer_count;
    Ok(get_unix_time() + STARTUP_TIME + node_time * nodes.len() as u32 / core_count)
}

/// Writes the network under another name first, so that `directory` is complete if it exists.
fn create_network(options: &RunOptions, plan: &mut Plan, network: &Network) -> Result<()> {
    let directory = &options.network_directory;
    let partial = directory.with_added_extension("partial");
    remove_directory(&partial)?;
    network.write_files(&partial, Some(options.host_index))?;
    if options.start_unix_ms.is_none() {
        plan.settings.start_unix_ms =
            estimate_start_time(&network.manifest.nodes)?.as_millis() as u64;
    }
    write_bytes(&partial.join(PLAN_FILE), serde_json::to_vec(plan)?)?;
    if plan.is_distributed() {
        sync_tree(&partial).with_context(|| format!("cannot sync {}", partial.display()))?;
    }
    fs::rename(&partial, directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    if let Some(parent) = path::absolute(directory)?.parent().filter(|_| plan.is_distributed()) {
        sync_directory(parent).with_context(|| format!("cannot sync {}", parent.display()))?;
    }
    Ok(())
}

/// Syncs only these files. Syncing the file system would also wait for every other writer's data.
fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.par_bridge().try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    fs::File::open(path)?.sync_all()
}

fn require_equal_settings(directory: &Path, settings: &RunSettings) -> Result<()> {
    let existing: Result<Plan> = read_json(&directory.join(PLAN_FILE));
    let existing = existing.ok().map(|plan| serde_json::to_value(plan.settings)).transpose()?;
    ensure!(
        existing == Some(serde_json::to_value(settings)?),
        "{} exists, and is not from a run with this scenario, seed, hosts, ports and --start-at",
        directory.display()
    );
    Ok(())
}

pub(super) fn open_workspace(options: &RunOptions) -> Result<(Shared, Option<PortRange>)> {
    let RunOptions { seed, ref hosts, host_index, .. } = *options;
    let host_count = hosts.get_count();
    ensure!(
        host_index < host_count,
        "--host-index is {host_index}, but there are {host_count} hosts"
    );
    let mut scenario = options.scenario.clone();
    let trace = match scenario.take_trace()? {
        _ if host_index != super::CLIENT_HOST_INDEX => Vec::new(),
        Some(trace) => trace,
        None => scenario.generate_traffic(seed)?,
    };
    let node_count = scenario.groups.values().map(|group| group.count).sum();
    let needs_ports = options.base_port.is_none() && host_count == 1;
    let ports = needs_ports.then(|| reserve_ports(hosts.count_ports(node_count))).transpose()?;
    let base_port = options.base_port.or(ports.as_ref().map(|ports| ports.base_port));
    let settings = RunSettings {
        version: RUN_VERSION,
        scenario,
        seed,
        hosts: hosts.clone(),
        base_port: base_port.unwrap_or(DISTRIBUTED_BASE_PORT),
        start_unix_ms: options.start_unix_ms.unwrap_or(0),
    };
    let (mut plan, network) = Plan::derive(settings)?;

    let directory = &options.network_directory;
    let is_resumed = directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    if is_resumed {
        require_equal_settings(directory, &plan.settings)?;
    } else {
        let history_path = options.output_directory.join(HISTORY_FILE);
        ensure!(!history_path.exists(), "{} exists; use another directory", history_path.display());
        create_network(options, &mut plan, &network)?;
    }
    create_directory(&options.output_directory)?;
    let journal = Journal::open(directory, plan.is_distributed())?;
    if !journal.get_past().has_ended {
        journal.record_measurement(Measurement::HostStarted { host_index, is_resumed })?;
    }
    let output_directory = options.output_directory.clone();
    Ok((Shared { plan, network, trace, journal, output_directory }, ports))
}
