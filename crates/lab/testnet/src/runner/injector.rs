//! Runs one host's node processes, and injects the faults that act on processes and files.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pawl_history::{Event, Id};
use rustix::process::Signal;

use super::{RunOptions, Shared, clock_check::MAX_STALL, work_chain::WorkNodes};
use crate::{
    clock::get_unix_time,
    files::{copy_directory, measure_directory, remove_directory},
    layout::get_node_directory,
    measurement::{Measurement, counter},
    process::{Process, read_last_error, set_core_count, stop_processes},
    recorder::Recorder,
    scenario::{Action, DirectoryState, Fault, Plan, ProcessSelection, Restart},
};

/// A step that starts later than this has not injected the fault that the scenario describes.
const MAX_STEP_LATENESS: Duration = MAX_STALL;
/// While the quorum is lost, blocks may be at most this many mean block intervals apart.
const MAX_BLOCK_GAP_INTERVALS: f64 = 60.0;

/// At equal times, steps run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StepKind {
    End,
    Snapshot,
    Start,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FaultStep {
    unix_time: Duration,
    kind: StepKind,
    fault_index: usize,
}

pub(super) struct Injector {
    shared: Arc<Shared>,
    directory: PathBuf,
    host_index: usize,
    executable: PathBuf,
    /// The steps that remain, each with its index among all steps.
    steps: VecDeque<(usize, FaultStep)>,
    processes: BTreeMap<usize, Process>,
    /// The nodes that a fault has killed or paused.
    stopped_nodes: BTreeSet<usize>,
    work_nodes: Option<WorkNodes>,
}

fn list_steps(plan: &Plan) -> Vec<FaultStep> {
    let mut steps = Vec::new();
    for (fault_index, fault) in plan.faults.iter().enumerate() {
        let action = plan.get_action(fault);
        let restart = action.get_restart().filter(Restart::needs_snapshot);
        let times = [
            (restart.map(|restart| restart.snapshot_at), StepKind::Snapshot),
            (Some(fault.start), StepKind::Start),
            (
                fault.end.filter(|end| *end > fault.start || !action.is_instantaneous()),
                StepKind::End,
            ),
        ];
        steps.extend(times.into_iter().filter_map(|(time, kind)| {
            Some(FaultStep { unix_time: plan.to_unix_time(time?), kind, fault_index })
        }));
    }
    // A fault of zero duration starts before it ends.
    steps.sort_by_key(|step| {
        let fault = &plan.faults[step.fault_index];
        let is_immediate_end = step.kind == StepKind::End && fault.end == Some(fault.start);
        (step.unix_time, is_immediate_end, *step)
    });
    steps
}

impl Injector {
    pub fn new(
        shared: Arc<Shared>,
        options: &RunOptions,
        work_nodes: Option<WorkNodes>,
    ) -> Result<Self> {
        let mut injector = Self {
            shared: shared.clone(),
            directory: std::path::absolute(&options.network_directory)?,
            host_index: options.host_index,
            executable: std::env::current_exe()?,
            steps: VecDeque::new(),
            processes: BTreeMap::new(),
            stopped_nodes: BTreeSet::new(),
            work_nodes,
        };
        for (step_index, step) in list_steps(&shared.plan).into_iter().enumerate() {
            if !shared.journal.get_past().step_indexes.contains(&step_index) {
                injector.steps.push_back((step_index, step));
            } else {
                injector.update_stopped_nodes(step);
            }
        }
        Ok(injector)
    }

    /// Starts every node of this host that no fault holds down.
    pub async fn start_nodes(&mut self) -> Result<()> {
        for node_index in self.select_local_nodes(0..self.shared.plan.nodes.len()) {
            if !self.stopped_nodes.contains(&node_index) {
                self.start_node(node_index)?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub fn stop_nodes(&mut self) {
        stop_processes(std::mem::take(&mut self.processes).into_values().collect());
        self.work_nodes.iter_mut().for_each(WorkNodes::stop_nodes);
    }

    pub async fn check_work_nodes(&self) -> Result<()> {
        match &self.work_nodes {
            Some(work_nodes) => work_nodes.check_nodes(&self.shared, &self.list_live_nodes()).await,
            None => Ok(()),
        }
    }

    /// Returns the nodes that run and that no lasting partition cuts off.
    pub fn list_live_nodes(&self) -> Vec<usize> {
        let plan = &self.shared.plan;
        let is_cut_off = |node_index| {
            let mut faults = plan.iter_node_faults(node_index);
            faults.any(|(_, it)| {
                it.end.is_none() && matches!(plan.get_action(it), Action::Partition { .. })
            })
        };
        let nodes = self.processes.keys().copied();
        nodes.filter(|index| !self.stopped_nodes.contains(index) && !is_cut_off(*index)).collect()
    }

    /// Returns the Unix time of the next step.
    pub fn get_deadline(&self) -> Duration {
        self.steps.front().map_or(Duration::MAX, |(_, step)| step.unix_time)
    }

    /// Describes and forgets one node that has ended by itself.
    pub fn find_unexpected_exit(&mut self) -> Result<Option<String>> {
        for (&node_index, process) in &mut self.processes {
            if let Some(status) = process.get_exit_status()? {
                self.processes.remove(&node_index);
                let node = &self.shared.network.manifest.nodes[node_index];
                let line = read_last_error(&self.directory.join(&node.log_path));
                return Ok(Some(format!("{} ended unexpectedly ({status}): {line}", node.name)));
            }
        }
        self.work_nodes.as_mut().map_or(Ok(None), WorkNodes::find_unexpected_exit)
    }

    pub fn run_due_steps(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        while let Some((step_index, step)) =
            self.steps.pop_front_if(|(_, step)| step.unix_time <= get_unix_time())
        {
            let lateness = get_unix_time().saturating_sub(step.unix_time);
            let name = &shared.plan.faults[step.fault_index].name;
            if let Err(error) = self.run_step(step) {
                let message = format!("fault {name} could not be injected: {error:#}");
                shared.journal.record_measurement(Measurement::Failure { message })?;
            }
            if lateness > MAX_STEP_LATENESS {
                let (kind, host_index) = (step.kind, self.host_index);
                let message = format!(
                    "{kind:?} of fault {name} was {lateness:.0?} late on host {host_index}"
                );
                shared.journal.record_measurement(match shared.journal.get_past().is_resumed {
                    true => Measurement::Note { message },
                    false => Measurement::Failure { message },
                })?;
            }
            self.update_stopped_nodes(step);
            shared.journal.record_measurement(Measurement::StepDone { step_index })?;
        }
        Ok(())
    }

    pub fn record_disk_usage(&self) -> Result<()> {
        self.processes.keys().try_for_each(|&node_index| {
            let byte_count = measure_directory(&self.get_path(node_index, "data"))?;
            let usage = Measurement::DiskUsage { node: node_index as u32, byte_count };
            self.shared.journal.record_measurement(usage)
        })
    }

    pub fn remove_chain_data(&self) -> Result<()> {
        self.work_nodes.iter().try_for_each(WorkNodes::remove_chain_data)?;
        let nodes = self.select_local_nodes(0..self.shared.plan.nodes.len());
        let mut paths = nodes
            .into_iter()
            .flat_map(|it| ["data", "snapshots"].map(|name| self.get_path(it, name)));
        paths.try_for_each(|path| remove_directory(&path))
    }

    fn select_local_nodes(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let hosts = &self.shared.plan.settings.hosts;
        nodes.into_iter().filter(|&index| hosts.get_host_index(index) == self.host_index).collect()
    }

    fn get_path(&self, node_index: usize, name: impl AsRef<Path>) -> PathBuf {
        self.directory.join(get_node_directory(node_index)).join(name)
    }

    fn get_snapshot_path(&self, node_index: usize, fault_index: usize, name: &str) -> PathBuf {
        self.get_path(node_index, format!("snapshots/{fault_index}/{name}"))
    }

    fn get_process(&mut self, node_index: usize) -> Result<&mut Process> {
        self.processes
            .get_mut(&node_index)
            .with_context(|| format!("node {node_index} is not running"))
    }

    fn start_node(&mut self, node_index: usize) -> Result<()> {
        let mut command = Command::new(&self.executable);
        command.args(["testnet", "scenario-node"]).arg(&self.directory).arg(node_index.to_string());
        let Shared { plan, network, .. } = &*self.shared;
        let (node, scenario) = (&network.manifest.nodes[node_index], plan.get_scenario());
        if let Some(core_count) = scenario.node_core_count {
            set_core_count(&mut command, core_count.get()).context("node_core_count")?;
        }
        let process = Process::spawn(command, &self.directory.join(&node.log_path))?;
        self.processes.insert(node_index, process);
        Ok(())
    }

    fn update_stopped_nodes(&mut self, step: FaultStep) {
        let fault = &self.shared.plan.faults[step.fault_index];
        let definition = self.shared.plan.get_definition(fault);
        if definition.action.stops_processes()
            && definition.target.process != ProcessSelection::Node
        {
            match step.kind {
                StepKind::Start => self.stopped_nodes.extend(&fault.nodes),
                StepKind::End => {
                    self.stopped_nodes.retain(|it| fault.nodes.binary_search(it).is_err())
                }
                StepKind::Snapshot => {}
            }
        }
    }

    fn run_step(&mut self, FaultStep { kind, fault_index, .. }: FaultStep) -> Result<()> {
        let shared = self.shared.clone();
        let (plan, journal) = (&shared.plan, &shared.journal);
        let fault = &plan.faults[fault_index];
        let action = plan.get_action(fault);
        let is_announcer = shared.roles.runs_exchange();
        let breaks_quorum = is_announcer && plan.get_definition(fault).breaks_quorum;
        if breaks_quorum && kind == StepKind::End {
            journal.record_event_at(plan.get_interval(fault).end, Event::QuorumRestored)?;
        }
        let nodes = self.select_local_nodes(fault.nodes.iter().copied());
        if let Some(counter) = self.act_on_nodes(kind, fault_index, &nodes)? {
            journal.record_effect(fault_index, counter, nodes.len() as u64)?;
        }
        if breaks_quorum && kind == StepKind::Start {
            let max_block_gap_ms =
                1000.0 * MAX_BLOCK_GAP_INTERVALS / plan.get_scenario().chain.blocks_per_s;
            journal
                .record_event(Event::QuorumLost { max_block_gap_ms: max_block_gap_ms as u64 })?;
        }
        if is_announcer && kind != StepKind::Snapshot {
            let description =
                format!("{kind:?} of {}: {}", fault.name, serde_json::to_string(action)?);
            let nodes = fault.nodes.iter().map(|&index| index as u32).collect();
            journal.record_event(Event::Fault { description, nodes })?;
        }
        Ok(())
    }

    /// Returns the counter of the effect, unless the nodes or the consumer inject the fault themselves.
    fn act_on_nodes(
        &mut self,
        kind: StepKind,
        fault_index: usize,
        nodes: &[usize],
    ) -> Result<Option<&'static str>> {
        let Fault { action, target, .. } =
            self.shared.plan.get_definition(&self.shared.plan.faults[fault_index]);
        if !action.stops_processes() || nodes.is_empty() {
            return Ok(None);
        }
        if let Some(work_nodes) =
            self.work_nodes.as_mut().filter(|_| target.process != ProcessSelection::Pawl)
        {
            let counter =
                work_nodes.act_on_nodes(kind, fault_index, action.get_restart(), nodes)?;
            if target.process == ProcessSelection::Node {
                return Ok(counter);
            }
        }
        let mut nodes_iter = nodes.iter().copied();
        match (kind, action.get_restart()) {
            (StepKind::Snapshot, _) => {
                nodes_iter.try_for_each(|index| self.take_snapshot(index, fault_index))?;
                Ok(None)
            }
            (StepKind::Start, Some(_)) => {
                // All are signalled before the first is reaped, so that they stop together.
                nodes_iter
                    .try_for_each(|index| self.get_process(index)?.send_signal(Signal::KILL))?;
                self.processes.retain(|index, _| nodes.binary_search(index).is_err());
                Ok(Some(counter::KILLED_NODES))
            }
            (StepKind::End, Some(restart)) => {
                nodes_iter.try_for_each(|index| self.restart_node(index, fault_index, restart))?;
                Ok(Some(counter::RESTARTED_NODES))
            }
            (StepKind::Start, None) => {
                nodes_iter.try_for_each(|index| self.get_process(index)?.pause())?;
                Ok(Some(counter::PAUSED_NODES))
            }
            (StepKind::End, None) => {
                nodes_iter.try_for_each(|index| match self.processes.get_mut(&index) {
                    Some(process) => process.send_signal(Signal::CONT),
                    // The host has restarted during the pause.
                    None => self.start_node(index),
                })?;
                Ok(None)
            }
        }
    }

    /// Copies the files of a stopped process, which gives the state after a crash.
    fn take_snapshot(&mut self, node_index: usize, fault_index: usize) -> Result<()> {
        let is_running = !self.stopped_nodes.contains(&node_index);
        if is_running {
            self.get_process(node_index)?.pause()?;
        }
        for name in ["data", "guard"] {
            let source = self.get_path(node_index, name);
            if source.exists() {
                copy_directory(&source, &self.get_snapshot_path(node_index, fault_index, name))?;
            }
        }
        if is_running { self.get_process(node_index)?.send_signal(Signal::CONT) } else { Ok(()) }
    }

    fn restart_node(
        &mut self,
        node_index: usize,
        fault_index: usize,
        restart: Restart,
    ) -> Result<()> {
        // A resumed host repeats a step that it had begun.
        self.processes.remove(&node_index);
        let key = self.shared.network.manifest.nodes[node_index].public_key;
        let events = [
            (restart.disk != DirectoryState::Same)
                .then_some(Event::DiskReplaced { node: node_index as u32 }),
            key.filter(|_| restart.guard == DirectoryState::Old)
                .map(|key| Event::GuardRolledBack { key: Id::from_bytes(&key.0) }),
        ];
        // They go to the node's own file, to be in order with its events.
        let mut recorder =
            Recorder::open(&self.get_path(node_index, ""), self.shared.plan.is_distributed())?;
        events
            .into_iter()
            .flatten()
            .for_each(|event| recorder.record_event(get_unix_time(), event));
        recorder.flush()?;
        for (name, state) in [("data", restart.disk), ("guard", restart.guard)] {
            let (path, snapshot) = (
                self.get_path(node_index, name),
                self.get_snapshot_path(node_index, fault_index, name),
            );
            match state {
                DirectoryState::Same => {}
                DirectoryState::Empty => remove_directory(&path)?,
                DirectoryState::Old => {
                    ensure!(fs::exists(&snapshot)?, "{} is missing", snapshot.display());
                    copy_directory(&snapshot, &path)?;
                }
            }
        }
        self.start_node(node_index)
    }
}
