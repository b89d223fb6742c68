//! Creates the directories of a run, or reopens them after a crash or power loss.

use std::{
    fs, io,
    path::{self, Path},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_disk::sync_directory;
use rayon::prelude::*;

use super::{
    RunOptions, Shared,
    disk_space::{check_disk_space, require_free_space},
    journal::Journal,
    roles::ClientRoles,
};
use crate::{
    clock::get_unix_time,
    files::{create_directory, read_json, remove_directory, write_bytes},
    layout::{Layout, Network, count_ports},
    manifest::Manifest,
    measurement::Measurement,
    node::PLAN_FILE,
    output_file::find_output_file,
    ports::{PortRange, reserve_ports},
    recorder::HISTORY_FILE,
    scenario::{Plan, RUN_VERSION, RunSettings},
    trace::Transfer,
    work_chain::WorkChainLayout,
};

/// The first port of every host of a distributed run, unless another is given.
const DISTRIBUTED_BASE_PORT: u16 = 7400;
/// The time allowed for starting the nodes: a constant, CPU time per node, and CPU time per node
/// and signer, whose address record every node verifies.
const STARTUP_TIME: Duration = Duration::from_millis(1000);
const STARTUP_CPU_TIME_PER_NODE: Duration = Duration::from_millis(250);
const STARTUP_CPU_TIME_PER_RECORD: Duration = Duration::from_millis(2);
/// A node checks its work-chain nodes and becomes their peer, before which they give no template.
const WORK_NODE_CONNECTION_TIME: Duration = Duration::from_millis(1000);

fn estimate_start_time(Manifest { nodes, work_chain, .. }: &Manifest) -> Result<Duration> {
    let core_count = std::thread::available_parallelism()?.get() as u32;
    let signer_count = nodes.iter().filter(|node| node.public_key.is_some()).count() as u32;
    let node_time = STARTUP_CPU_TIME_PER_NODE + STARTUP_CPU_TIME_PER_RECORD * signer_count;
    let connection_time = work_chain.as_ref().map_or(Duration::ZERO, |_| WORK_NODE_CONNECTION_TIME);
    Ok(get_unix_time()
        + STARTUP_TIME
        + connection_time
        + node_time * nodes.len() as u32 / core_count)
}

/// Unless `options` give a start time, the run starts once nodes that start now are expected to be up.
pub(super) fn write_plan(
    options: &RunOptions,
    plan: &mut Plan,
    network: &Network,
    directory: &Path,
) -> Result<()> {
    if options.start_unix_ms.is_none() {
        plan.settings.start_unix_ms = estimate_start_time(&network.manifest)?.as_millis() as u64;
    }
    write_bytes(&directory.join(PLAN_FILE), serde_json::to_vec(plan)?)
}

/// Writes the network under another name first, so that `directory` is complete if it exists.
fn create_network(options: &RunOptions, plan: &mut Plan, network: &Network) -> Result<()> {
    let directory = &options.network_directory;
    let partial = directory.with_added_extension("partial");
    remove_directory(&partial)?;
    network.write_files(&partial, Some(options.host_index))?;
    write_plan(options, plan, network, &partial)?;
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

/// Also sets `settings.history`: a resumed run reads it, and a new one mines it.
fn create_layout(
    options: &RunOptions,
    settings: &mut RunSettings,
    transfer_count: usize,
    is_resumed: bool,
) -> Result<Layout> {
    let mut layout = settings.create_layout()?;
    let Some(chain) = settings.scenario.work_chain else { return Ok(layout) };
    ensure!(
        !chain.has_mweb() || options.hosts.get_count() == 1,
        "several hosts need work_chain.mweb = false, because each must mine the same history"
    );
    let binary = chain.resolve_binary(options.node_binary.as_deref())?;
    if is_resumed {
        let plan: Option<Plan> = read_json(&options.network_directory.join(PLAN_FILE)).ok();
        let history = plan.and_then(|plan| plan.settings.history);
        layout.work_chain = history.map(|history| WorkChainLayout { binary, ..history.into() });
    } else {
        let coin_count = settings.scenario.count_double_spends() + transfer_count;
        layout.add_work_chain(chain, binary, coin_count)?;
    }
    settings.history = layout.work_chain.as_ref().map(|it| it.history.clone());
    Ok(layout)
}

/// Returns the settings, the trace of the scenario's file, and the ports that were reserved.
pub(super) fn create_settings(
    options: &RunOptions,
) -> Result<(RunSettings, Option<Vec<Transfer>>, Option<PortRange>)> {
    let RunOptions { seed, ref hosts, host_index, .. } = *options;
    let host_count = hosts.get_count();
    ensure!(
        host_index < host_count,
        "--host-index is {host_index}, but there are {host_count} hosts"
    );
    let mut scenario = options.scenario.clone();
    let file_trace = scenario.take_trace()?;
    let port_count = count_ports(hosts, scenario.count_nodes(), scenario.work_chain.is_some());
    let needs_ports = options.base_port.is_none() && host_count == 1;
    let ports = needs_ports.then(|| reserve_ports(port_count)).transpose()?;
    let base_port = options.base_port.or(ports.as_ref().map(|ports| ports.base_port));
    let settings = RunSettings {
        version: RUN_VERSION,
        scenario,
        seed,
        hosts: hosts.clone(),
        base_port: base_port.unwrap_or(DISTRIBUTED_BASE_PORT),
        start_unix_ms: options.start_unix_ms.unwrap_or(0),
        history: None,
    };
    Ok((settings, file_trace, ports))
}

/// Checks that this host has the disk space for a new run.
pub(super) fn check_disks(
    options: &RunOptions,
    RunSettings { scenario, hosts, .. }: &RunSettings,
    file_trace: Option<&[Transfer]>,
) -> Result<()> {
    let is_local = |index: &usize| hosts.get_host_index(*index) == options.host_index;
    let local_count = (0..scenario.count_nodes()).filter(is_local).count();
    let estimated_count = scenario.estimate_transfer_count(Duration::ZERO..Duration::MAX);
    let transfer_count = file_trace.map_or(estimated_count, |it| it.len() as f64);
    check_disk_space(&options.network_directory, scenario, local_count, transfer_count)?;
    require_free_space(&options.output_directory)
}

pub(super) fn open_workspace(options: &RunOptions) -> Result<(Shared, Option<PortRange>)> {
    let (mut settings, file_trace, ports) = create_settings(options)?;
    let (scenario, directory, host_index) =
        (&settings.scenario, &options.network_directory, options.host_index);
    let roles = ClientRoles::new(&settings, host_index);
    let counts_background = options.writes_digests && scenario.work_chain.is_none();
    let is_resumed = directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    if !is_resumed {
        check_disks(options, &settings, file_trace.as_deref())?;
    }
    // Every host mines a work chain's history, which has a coin for each transfer.
    let trace = match file_trace {
        _ if !roles.is_client() && scenario.work_chain.is_none() => Vec::new(),
        Some(trace) => trace,
        None => scenario.generate_traffic(options.seed)?,
    };
    let layout = create_layout(options, &mut settings, trace.len(), is_resumed)?;
    let (mut plan, network) = Plan::derive_from_layout(settings, layout)?;
    if is_resumed {
        require_equal_settings(directory, &plan.settings)?;
    } else {
        if let Some(path) = find_output_file(&options.output_directory, HISTORY_FILE) {
            bail!("{} exists; use another directory", path.display());
        }
        create_network(options, &mut plan, &network)?;
    }
    create_directory(&options.output_directory)?;
    let journal = Journal::open(directory, plan.is_distributed())?;
    if !journal.get_past().has_ended {
        journal.record_measurement(Measurement::HostStarted { host_index, is_resumed })?;
    }
    let (output_directory, trace) = (options.output_directory.clone(), Arc::new(trace));
    Ok((
        Shared { plan, network, roles, trace, counts_background, journal, output_directory },
        ports,
    ))
}
