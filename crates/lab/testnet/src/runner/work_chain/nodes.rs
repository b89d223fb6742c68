//! Runs one host's work-chain nodes, injects the faults that act on them, and checks them at the end.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin_driver::{get_tip, has_active_block};
use pawl_certificate::BlockId;
use pawl_client::Client;
use rustix::process::Signal;

use super::tip_check::check_tip_changes;
use crate::{
    files::{copy_directory, remove_directory},
    layout::get_node_directory,
    measurement::{Measurement, MeasurementRecord, counter},
    process::{Process, read_last_error, stop_processes},
    recorder::{MEASUREMENTS_FILE, read_records},
    runner::{CATCH_UP_TIMEOUT, POLL_INTERVAL, STATUS_TIMEOUT, Shared, injector::StepKind},
    scenario::{Action, NodeDisk, Restart},
    work_chain::{BORDER_OWNER_INDEX, HISTORY_DIRECTORY, NodeLauncher, WorkNode},
};

/// What a node logs when it tries to connect a block of [`Action::EmptyBlocks`]'s invalid ones.
const INVALID_BLOCK_MARKER: &str = "coinbase pays too much";

pub struct WorkNodes {
    launcher: NodeLauncher,
    node_indexes: Vec<usize>,
    nodes: Vec<WorkNode>,
    /// By position in `nodes`, which starts with the enforcing nodes of `node_indexes`.
    processes: BTreeMap<usize, Process>,
}

impl WorkNodes {
    /// Returns once every node has the anchor, unless the run has ended. Call it on the main thread.
    #[tokio::main(flavor = "current_thread")]
    pub(in crate::runner) async fn start_nodes(
        shared: &Shared,
        directory: &Path,
        host_index: usize,
    ) -> Result<Self> {
        let (work_chain, node_indexes) =
            (shared.get_work_chain(), shared.list_local_nodes(host_index));
        let has_pool = node_indexes.contains(&BORDER_OWNER_INDEX)
            && shared
                .plan
                .faults
                .iter()
                .any(|it| matches!(shared.plan.get_action(it), Action::StockFork(_)));
        let nodes = work_chain.list_nodes(&node_indexes).into_iter();
        let nodes = Vec::from_iter(nodes.chain(has_pool.then_some(&work_chain.stock_pool_node)));
        let launcher = work_chain.create_launcher(directory)?;
        let mut processes = BTreeMap::new();
        if !shared.journal.get_past().has_ended {
            processes
                .extend(work_chain.start_nodes(directory, &nodes).await?.into_iter().enumerate());
        }
        Ok(Self { launcher, node_indexes, nodes: nodes.into_iter().cloned().collect(), processes })
    }

    pub fn stop_nodes(&mut self) {
        stop_processes(std::mem::take(&mut self.processes).into_values().collect());
    }

    /// Describes and forgets one node that has ended by itself.
    pub fn find_unexpected_exit(&mut self) -> Result<Option<String>> {
        for (&position, process) in &mut self.processes {
            if let Some(status) = process.get_exit_status()? {
                self.processes.remove(&position);
                let node = &self.nodes[position];
                let line = read_last_error(&self.launcher.get_output_path(node));
                return Ok(Some(format!("{} ended unexpectedly ({status}): {line}", node.name)));
            }
        }
        Ok(None)
    }

    /// Their logs stay.
    pub fn remove_chain_data(&self) -> Result<()> {
        remove_directory(&self.launcher.network_directory.join(HISTORY_DIRECTORY))?;
        (0..self.nodes.len())
            .try_for_each(|position| remove_directory(&self.get_directory(position)))
    }

    fn get_directory(&self, position: usize) -> PathBuf {
        self.launcher.network_directory.join(&self.nodes[position].directory)
    }

    fn get_snapshot_path(&self, node_index: usize, fault_index: usize) -> PathBuf {
        let directory = self.launcher.network_directory.join(get_node_directory(node_index));
        directory.join(format!("snapshots/{fault_index}/work-chain"))
    }

    fn find_position(&self, node_index: usize) -> usize {
        self.node_indexes.binary_search(&node_index).expect("the node is on this host")
    }

    /// Acts on the enforcing nodes of `node_indexes`, and returns the counter of the effect.
    pub(in crate::runner) fn act_on_nodes(
        &mut self,
        kind: StepKind,
        fault_index: usize,
        restart: Option<Restart>,
        node_indexes: &[usize],
    ) -> Result<Option<&'static str>> {
        let mut counter = None;
        for &index in node_indexes {
            counter = match (kind, restart.map(|restart| restart.node_disk)) {
                (StepKind::Snapshot, Some(NodeDisk::Old)) => {
                    self.take_snapshot(index, fault_index).map(|()| None)
                }
                (StepKind::Snapshot, _) => Ok(None),
                (StepKind::Start, Some(_)) => {
                    self.kill_node(index).map(|()| Some(counter::KILLED_NODES))
                }
                (StepKind::End, Some(disk)) => self
                    .restart_node(index, fault_index, disk)
                    .map(|()| Some(counter::RESTARTED_NODES)),
                (StepKind::Start, None) => {
                    self.get_process(index)?.pause().map(|()| Some(counter::PAUSED_NODES))
                }
                (StepKind::End, None) => {
                    self.get_process(index)?.send_signal(Signal::CONT).map(|()| None)
                }
            }?;
        }
        Ok(counter)
    }

    fn get_process(&mut self, node_index: usize) -> Result<&mut Process> {
        let position = self.find_position(node_index);
        let process = self.processes.get_mut(&position);
        process.with_context(|| format!("the enforcing node of node {node_index} is not running"))
    }

    fn kill_node(&mut self, node_index: usize) -> Result<()> {
        self.get_process(node_index)?.send_signal(Signal::KILL)?;
        self.processes.remove(&self.find_position(node_index));
        Ok(())
    }

    /// Copies the files of the paused process, which gives the state after a crash.
    fn take_snapshot(&mut self, node_index: usize, fault_index: usize) -> Result<()> {
        self.get_process(node_index)?.pause()?;
        let source = self.get_directory(self.find_position(node_index));
        copy_directory(&source, &self.get_snapshot_path(node_index, fault_index))?;
        self.get_process(node_index)?.send_signal(Signal::CONT)
    }

    fn restart_node(
        &mut self,
        node_index: usize,
        fault_index: usize,
        disk: NodeDisk,
    ) -> Result<()> {
        let position = self.find_position(node_index);
        // A resumed host repeats a step that it had begun.
        self.processes.remove(&position);
        let directory = self.get_directory(position);
        match disk {
            NodeDisk::Same | NodeDisk::Reindex => {}
            NodeDisk::Empty => remove_directory(&directory)?,
            NodeDisk::Old => {
                copy_directory(&self.get_snapshot_path(node_index, fault_index), &directory)?
            }
        }
        let arguments = Vec::from_iter((disk == NodeDisk::Reindex).then_some("-reindex"));
        self.processes
            .insert(position, self.launcher.start_node(&self.nodes[position], &arguments)?);
        Ok(())
    }

    /// Records a failure for each of `live_nodes` whose enforcing node lacks its checkpoint, and for
    /// each node whose log shows it off the certified chain.
    pub(in crate::runner) async fn check_nodes(
        &self,
        shared: &Shared,
        live_nodes: &[usize],
    ) -> Result<()> {
        let (plan, work_chain) = (&shared.plan, shared.get_work_chain());
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        for &node_index in self.node_indexes.iter().filter(|&&index| !plan.is_malicious(index)) {
            let final_only_node =
                (node_index == BORDER_OWNER_INDEX).then_some(&work_chain.final_only_node);
            for node in
                [&work_chain.enforcing_nodes[node_index].0].into_iter().chain(final_only_node)
            {
                let mut result = self.check_log(shared, node_index, node);
                if live_nodes.contains(&node_index) {
                    result = result.and(Self::check_tip(shared, node_index, node, deadline).await);
                }
                if let Err(error) = result {
                    let message = format!("{}: {error:#}", node.name);
                    shared.journal.record_measurement(Measurement::Failure { message })?;
                }
            }
        }
        Ok(())
    }

    async fn check_tip(
        shared: &Shared,
        node_index: usize,
        node: &WorkNode,
        deadline: Instant,
    ) -> Result<()> {
        let pawl = Client::with_timeout(shared.get_url(node_index), STATUS_TIMEOUT)?;
        let (client, status) = (node.create_client(), pawl.get_status().await?);
        let pivot = BlockId { height: status.finalized_height, hash: status.finalized_hash };
        while !has_active_block(&client, pivot).await.unwrap_or(false) {
            ensure!(
                Instant::now() < deadline,
                "it lacks the final block at height {}",
                pivot.height
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if node.name == shared.get_work_chain().final_only_node.name {
            let height = get_tip(&client).await?.height;
            let final_height = pawl.get_status().await?.finalized_height;
            ensure!(
                height <= final_height,
                "its tip at {height} is above the final block at {final_height}"
            );
        }
        Ok(())
    }

    fn check_log(&self, shared: &Shared, node_index: usize, node: &WorkNode) -> Result<()> {
        let (plan, journal) = (&shared.plan, &shared.journal);
        let directory = self.launcher.network_directory.join(get_node_directory(node_index));
        let get_report = |MeasurementRecord { time_us, measurement }| match measurement {
            Measurement::PivotFinalized { pivot, .. } => Some((time_us, pivot)),
            _ => None,
        };
        let reports =
            read_records(&directory.join(MEASUREMENTS_FILE))?.into_iter().filter_map(get_report);
        let bytes = fs::read(self.launcher.get_log_path(node))?;
        let log = String::from_utf8_lossy(&bytes);
        let check = check_tip_changes(&log, &Vec::from_iter(reports))?;
        journal
            .record_measurement(Measurement::TipsChecked { change_count: check.change_count })?;
        let is_censor = |fault| matches!(plan.get_action(fault), Action::EmptyBlocks { .. });
        if let Some(fault_index) = plan.faults.iter().position(is_censor) {
            let count = log.matches(INVALID_BLOCK_MARKER).count() as u64;
            journal.record_effect(fault_index, counter::PROBED_INVALID_BLOCKS, count)?;
        }
        ensure!(check.change_count > 0, "its log shows no change of the tip after a checkpoint");
        check.violation.map_or(Ok(()), |violation| Err(anyhow::Error::msg(violation)))
    }
}
