//! Carries out one host's share of a scenario on real processes.

mod block_witness;
mod clients;
mod clock_check;
mod consumer;
mod disk_space;
mod host_monitor;
mod injector;
mod journal;
mod output;
mod proof_sampler;
mod roles;
mod work_chain;
mod workspace;

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use pawl_client::Client;
use pawl_history::Event;
use tokio::task::JoinSet;

pub(crate) use self::roles::ClientRoles;
use self::{
    host_monitor::{ClockError, HostMonitor},
    injector::Injector,
    journal::Journal,
    output::OutputWriter,
    work_chain::WorkNodes,
};
pub use self::{
    journal::Progress,
    output::{PROOF_COMMITTEE_FILE, PROOF_FILE, RUN_FILE},
};
use crate::{
    clock::{get_unix_time, sleep_until},
    hosts::Hosts,
    layout::Network,
    measurement::{HostLoss, Measurement},
    ports::PortRange,
    report::create_run_header,
    scenario::{Plan, Scenario},
    trace::Transfer,
};

/// The host that runs the clients unless a host has no node.
const CLIENT_HOST_INDEX: usize = 0;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long all nodes may take to reach the last credited checkpoint, and the exchange theirs.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the hosts of a distributed run go on after its end, so that the exchange verifies every
/// certificate that any node reported before the end.
const DISTRIBUTED_LINGER: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_QUERY_COUNT: usize = 32;

pub struct RunOptions {
    pub scenario: Scenario,
    pub seed: u64,
    pub hosts: Hosts,
    pub host_index: usize,
    /// By default, as soon as the nodes are expected to be up.
    pub start_unix_ms: Option<u64>,
    /// By default, free ports of this machine.
    pub base_port: Option<u16>,
    pub output_directory: PathBuf,
    /// Holds the nodes' files, and the records until the run ends.
    pub network_directory: PathBuf,
    /// Whether the output has digests in place of most finality reports and signatures.
    pub writes_digests: bool,
    /// If present, the output is compressed, and its samples are thinned to fit.
    pub max_output_bytes: Option<u64>,
    /// The node of the scenario's `work_chain`. By default it is on `PATH`.
    pub node_binary: Option<PathBuf>,
}

/// What the tasks of a run share.
struct Shared {
    plan: Plan,
    network: Network,
    roles: ClientRoles,
    trace: Arc<Vec<Transfer>>,
    /// Whether background transfers are checked and counted during the run, and get no events.
    counts_background: bool,
    journal: Journal,
    output_directory: PathBuf,
}

/// This host's nodes, which are killed when it is dropped.
pub struct Run {
    shared: Arc<Shared>,
    injector: Injector,
    options: RunOptions,
    _ports: Option<PortRange>,
}

impl Shared {
    fn get_url(&self, node_index: usize) -> &str {
        &self.network.manifest.nodes[node_index].rpc_url
    }
}

/// Checks this host's disks, and its clock against those of other hosts that do the same until the
/// start time. Starts no node and writes no file.
pub async fn check_host(options: &RunOptions) -> Result<()> {
    let (settings, file_trace, _) = workspace::create_settings(options)?;
    workspace::check_disks(options, &settings, file_trace.as_deref())?;
    host_monitor::require_agreeing_clock(&settings, options.host_index).await
}

impl Run {
    /// Writes this host's part of the network, or finds that of an interrupted run with equal settings.
    /// Starts the work-chain nodes, whose start-up time cannot be estimated. Call it on the main thread.
    pub fn prepare(options: RunOptions) -> Result<Self> {
        let (mut shared, ports) = workspace::open_workspace(&options)?;
        let mut work_nodes = None;
        if shared.network.manifest.work_chain.is_some() {
            let directory = &options.network_directory;
            work_nodes = Some(WorkNodes::start_nodes(&shared, directory, options.host_index)?);
            if options.start_unix_ms.is_none() {
                workspace::write_plan(&options, &mut shared.plan, &shared.network, directory)?;
            }
        }
        let shared = Arc::new(shared);
        let injector = Injector::new(shared.clone(), &options, work_nodes)?;
        Ok(Self { shared, injector, options, _ports: ports })
    }

    pub fn get_plan(&self) -> &Plan {
        &self.shared.plan
    }

    pub fn get_network(&self) -> &Network {
        &self.shared.network
    }

    /// Returns whether this host sends transfers, and so has progress to show.
    pub fn is_client(&self) -> bool {
        self.shared.roles.is_client()
    }

    /// Starts the nodes and runs the scenario to its end. The nodes keep running. Call it on the
    /// main thread.
    pub async fn execute(&mut self, mut show_progress: impl FnMut(&Progress)) -> Result<()> {
        let (shared, host_index) = (self.shared.clone(), self.options.host_index);
        if shared.journal.get_past().has_ended {
            return Ok(());
        }
        let mut clients = JoinSet::new();
        let monitor = match shared.plan.is_distributed() {
            true => Some(HostMonitor::start(shared.clone(), host_index, &mut clients).await?),
            false => None,
        };
        let has_work_chain = shared.network.manifest.work_chain.is_some();
        if has_work_chain {
            work_chain::spawn_tasks(&shared, host_index, &mut clients);
        } else if shared.roles.is_client() {
            clients.spawn(clients::submit_traffic(shared.clone()));
        }
        if shared.roles.runs_exchange() {
            if !has_work_chain {
                clients.spawn(clients::watch_stake_changes(shared.clone()));
            }
            clients.spawn(consumer::consume_deposits(shared.clone()));
        }
        self.injector.start_nodes().await?;
        let deadline = shared.plan.to_unix_time(shared.plan.get_scenario().duration);
        let windows = shared.plan.get_scenario().windows.values();
        let bounds = windows.flat_map(|it| [it.start, it.end]);
        let mut disk_times = BTreeSet::from_iter(bounds.map(|it| shared.plan.to_unix_time(it)));
        while get_unix_time() < deadline && !self.is_complete() {
            let wake_time = self.injector.get_deadline().min(get_unix_time() + POLL_INTERVAL);
            tokio::select! {
                Some(result) = clients.join_next() => result??,
                () = sleep_until(wake_time.min(deadline)) => {}
            }
            self.injector.run_due_steps()?;
            disk_space::require_free_space(&self.options.network_directory)?;
            if disk_times.extract_if(..=get_unix_time(), |_| true).count() > 0 {
                self.injector.record_disk_usage()?;
            }
            while let Some(message) = self.injector.find_unexpected_exit()? {
                if get_unix_time() < shared.plan.to_unix_time(Duration::ZERO) {
                    bail!("{message}");
                }
                shared.journal.record_measurement(Measurement::Failure { message })?;
            }
            show_progress(&shared.journal.get_progress(&shared.plan));
        }
        monitor.map_or(Ok(()), |monitor| monitor.record_stall())?;
        self.end_run().await?;
        clients.shutdown().await;
        self.injector.check_work_nodes().await?;
        let Progress { traffic_count, deposit_count, deferred_count, .. } =
            shared.journal.get_progress(&shared.plan);
        shared.journal.record_measurement(Measurement::TransfersDeferred { deferred_count })?;
        shared.journal.record_background_counts()?;
        let background = shared.plan.get_scenario().traffic.background.as_ref();
        let needs_background = background.is_none_or(|it| it.retry_until.is_none());
        let accepted_count = if needs_background { traffic_count } else { deposit_count };
        let needed = shared.trace.iter().filter(|it| it.is_deposit || needs_background);
        let transfer_count = needed.filter(|it| shared.roles.sends_transfer(it)).count();
        if accepted_count < transfer_count as u64 {
            match has_work_chain {
                true => work_chain::record_unanswered_deposits(&shared)?,
                false => clients::record_unanswered_deposits(&shared)?,
            }
            let message = format!(
                "nodes had accepted {accepted_count} of {transfer_count} transfers when the run ended"
            );
            shared.journal.record_measurement(Measurement::Failure { message })?;
        }
        self.injector.record_disk_usage()?;
        shared.journal.record_measurement(Measurement::HostEnded { host_index })
    }

    /// Returns the failures of nodes, clients and injections that this host has recorded.
    pub fn list_failures(&self) -> Vec<String> {
        self.shared.journal.list_failures()
    }

    /// Merges this host's records into the output directory.
    pub fn write_output(&self) -> Result<()> {
        let end_us = self.shared.journal.get_end_time_us().context("the run has not ended")?;
        self.merge_records(end_us, None)
    }

    /// Writes the output of a host of a distributed run that `error` has stopped, so that the check
    /// can name the cause. Repeating the command resumes the run, and replaces that output.
    pub fn write_partial_output(&self, error: &anyhow::Error) -> Result<()> {
        let plan = &self.shared.plan;
        let end_us = plan.to_unix_time(plan.get_scenario().duration).as_micros() as u64;
        let reason = format!("it stopped: {error:#}");
        let has_valid_records = !error.is::<ClockError>();
        self.merge_records(end_us, Some(HostLoss { reason, has_valid_records }))
    }

    fn merge_records(&self, end_us: u64, loss: Option<HostLoss>) -> Result<()> {
        let (Shared { plan, network, .. }, options) = (&*self.shared, &self.options);
        let writer = OutputWriter {
            plan,
            header: &create_run_header(plan, network),
            host_index: options.host_index,
            network_directory: &options.network_directory,
            output_directory: &options.output_directory,
            writes_digests: options.writes_digests,
            max_bytes: options.max_output_bytes,
            end_us,
        };
        writer.write_output(loss)
    }

    pub fn stop_nodes(&mut self) {
        self.injector.stop_nodes();
    }

    /// Removes the nodes' chain data, which is large. Their logs and records stay.
    pub fn remove_chain_data(&self) -> Result<()> {
        self.injector.remove_chain_data()
    }

    /// Returns whether a run on one machine has nothing left to wait for.
    fn is_complete(&self) -> bool {
        let Shared { plan, journal, .. } = &*self.shared;
        let scenario = plan.get_scenario();
        let fault_ends = plan.faults.iter().map(|fault| fault.end.unwrap_or(fault.start));
        let last_end = fault_ends.chain(scenario.windows.values().map(|window| window.end)).max();
        // The nodes record a fault's effects with their next sample.
        let recorded_time = last_end.unwrap_or_default() + scenario.sample_interval + POLL_INTERVAL;
        !plan.is_distributed()
            && get_unix_time() >= plan.to_unix_time(recorded_time)
            && journal.is_settled()
    }

    /// Returns the final heights of `nodes`, with `None` for those that do not answer.
    async fn query_heights(&self, nodes: &[usize]) -> Vec<Option<u64>> {
        let query_height = async |&node_index: &usize| {
            let client =
                Client::with_timeout(self.shared.get_url(node_index), STATUS_TIMEOUT).ok()?;
            Some(client.get_status().await.ok()?.checkpoint_height)
        };
        stream::iter(nodes).map(query_height).buffered(CONCURRENT_QUERY_COUNT).collect().await
    }

    /// Records the end, once the nodes have reached the last credit, and lets the exchange verify
    /// the certificates that the nodes have reported until then.
    async fn end_run(&mut self) -> Result<()> {
        let Shared { plan, journal, .. } = &*self.shared;
        let live_nodes = self.injector.list_live_nodes();
        let ending = Event::Ended {
            live_nodes: live_nodes.iter().map(|&index| index as u32).collect(),
            consumer_count: 1,
        };
        if plan.is_distributed() {
            let end_time = plan.to_unix_time(plan.get_scenario().duration);
            journal.record_event_at(end_time, ending)?;
            if self.shared.roles.runs_exchange() && plan.get_scenario().work_chain.is_none() {
                block_witness::record_known_blocks(&self.shared).await?;
            }
            sleep_until(end_time + DISTRIBUTED_LINGER).await;
            return Ok(());
        }
        let honest_nodes: Vec<_> =
            live_nodes.into_iter().filter(|&it| !plan.is_malicious(it)).collect();
        let credited_height = Some(journal.get_progress(plan).last_credit_height);
        let (mut lagging_nodes, start) = (honest_nodes.clone(), Instant::now());
        while !lagging_nodes.is_empty() && start.elapsed() < CATCH_UP_TIMEOUT {
            let mut heights = self.query_heights(&lagging_nodes).await.into_iter();
            lagging_nodes.retain(|_| heights.next().flatten() < credited_height);
            tokio::time::sleep(POLL_INTERVAL / 5).await;
        }
        journal.record_event(ending)?;
        let newest_height = self.query_heights(&honest_nodes).await.into_iter().flatten().max();
        let start = Instant::now();
        while Some(journal.get_progress(plan).checkpoint_height) < newest_height
            && start.elapsed() < CATCH_UP_TIMEOUT
        {
            tokio::time::sleep(POLL_INTERVAL / 5).await;
        }
        Ok(())
    }
}
