//! A flood beyond the capacity that lasts, beside light senders. The network of `capacity-flood.toml`.

use std::time::Duration;

use crate::{Action, Config, Flood, Hardware, NodeConfig, Outcome, Simulation};

const CONFIRMATION_DELAY: Duration = Duration::from_secs(4);
const SIGNER_COUNT: usize = 4;
const FLOOD_START: Duration = Duration::from_secs(3);
/// The final rate is measured from this long after the first transfers are due.
const WARMUP: Duration = Duration::from_secs(6);
const OUTAGE: Duration = Duration::from_secs(8);
const STEP: Duration = Duration::from_millis(100);
/// One light sender sends half of the deposits, and the others take turns.
const LIGHT_SENDER_COUNT: u64 = 50;

#[derive(Clone, Debug)]
pub struct SustainedFlood {
    pub seed: u64,
    pub cpu_share: f64,
    pub sender_count: u64,
    pub transfers_per_second: f64,
    pub has_fixed_entry_nodes: bool,
    pub has_retries: bool,
    /// Whether a signer, which is an entry node and a miner, is killed for 8 s.
    pub has_outage: bool,
    /// The length of the measured window.
    pub duration: Duration,
}

pub struct SustainedFloodResult {
    pub outcome: Outcome,
    /// Both in the measured window.
    pub final_per_second: f64,
    pub accepted_per_second: f64,
    /// The excess wait of the light senders, of which the busiest sends one transfer a second.
    pub light_wait_p99_s: f64,
    pub max_pending_count: usize,
}

impl Default for SustainedFlood {
    fn default() -> Self {
        Self {
            seed: 0,
            cpu_share: 0.2,
            sender_count: 200,
            transfers_per_second: 12_000.0,
            has_fixed_entry_nodes: false,
            has_retries: true,
            has_outage: false,
            duration: Duration::from_secs(20),
        }
    }
}

/// Returns the receipts of the checkpoints that node 0 has executed.
fn count_receipts(simulation: &mut Simulation) -> f64 {
    let height = simulation.query_status(0).expect("node 0 runs").checkpoint_height;
    let certificates = simulation.get_engine(0).expect("node 0 runs").get_certificates();
    let load_certificate = |height| certificates.get_certificate(height).ok().flatten();
    (1..=height).filter_map(load_certificate).map(|it| f64::from(it.checkpoint.receipt_count)).sum()
}

impl SustainedFlood {
    fn create_config(&self) -> Config {
        let mut config = Config::with_equal_signers(SIGNER_COUNT, CONFIRMATION_DELAY);
        config.nodes.iter_mut().for_each(|node| node.block_rate = 10.0 / SIGNER_COUNT as f64);
        config.nodes.push(NodeConfig::create_observer());
        config.seed = self.seed;
        let sync_latency = Duration::from_millis(2);
        config.hardware =
            Hardware { cpu_share: self.cpu_share, sync_latency, ..Hardware::UNLIMITED };
        config.parameters.block_interval_ms = 100;
        config.traffic.account_count = self.sender_count + LIGHT_SENDER_COUNT;
        config.traffic.deposits_per_second = 0.0;
        config
    }

    pub fn run(&self) -> SustainedFloodResult {
        let mut simulation = Simulation::new(self.create_config());
        let entry_nodes = Vec::from_iter(0..SIGNER_COUNT);
        let start = FLOOD_START + CONFIRMATION_DELAY + WARMUP;
        let end = start + self.duration;
        // A light sender repeats nothing that a node has accepted, so it would wait for the restart.
        simulation.set_entry_nodes(&entry_nodes[..SIGNER_COUNT - usize::from(self.has_outage)]);
        if self.has_outage {
            let node = SIGNER_COUNT - 1;
            simulation.schedule_action(start, Action::Kill { node });
            simulation.schedule_action(start + OUTAGE, Action::start_intact(node));
        }
        simulation.run_until(FLOOD_START);
        simulation.start_flood(Flood {
            senders: 0..self.sender_count,
            transfers_per_second: self.transfers_per_second,
            entry_nodes,
            has_fixed_entry_nodes: self.has_fixed_entry_nodes,
            has_retries: self.has_retries,
            end,
        });
        let (mut step_count, mut max_pending_count) = (0, 0);
        let [first_counts, last_counts] = [start, end].map(|time| {
            while simulation.get_time() < time {
                let offset = match step_count % 10 {
                    0 => Some(0),
                    5 => Some(1 + step_count / 10 % (LIGHT_SENDER_COUNT - 1)),
                    _ => None,
                };
                offset.inspect(|offset| simulation.send_deposit(self.sender_count + offset, false));
                simulation.run_for(STEP);
                step_count += 1;
                let mempool = simulation.get_engine(0).expect("node 0 runs").get_mempool();
                max_pending_count = max_pending_count.max(mempool.count_pending_transactions());
            }
            let accepted_count = simulation.get_outcome().coverage.get_count("flood_acceptances");
            (count_receipts(&mut simulation), accepted_count as f64)
        });
        let outcome = simulation.finish();
        SustainedFloodResult {
            final_per_second: (last_counts.0 - first_counts.0) / self.duration.as_secs_f64(),
            accepted_per_second: (last_counts.1 - first_counts.1) / self.duration.as_secs_f64(),
            light_wait_p99_s: outcome.report.compute_excess_wait(..).p99,
            max_pending_count,
            outcome,
        }
    }
}
