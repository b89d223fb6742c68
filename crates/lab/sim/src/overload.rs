//! A burst of transfers beyond the nodes' CPU capacity, followed by a load that they can sustain.

use std::{ops::Range, time::Duration};

use crate::{Action, Config, Hardware, NodeConfig, Outcome, Simulation};

const CONFIRMATION_DELAY: Duration = Duration::from_secs(3);
const SIGNER_COUNT: usize = 4;
/// The length of the windows before the burst and at the end of the traffic.
const WINDOW: Duration = Duration::from_secs(4);
const NORMAL_WAIT_S: f64 = 5.0;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Overload {
    pub seed: u64,
    /// Four of them sign, and all mine.
    pub node_count: usize,
    pub hardware: Hardware,
    pub blocks_per_second: f64,
    pub deposits_per_second: f64,
    pub burst_factor: f64,
    pub burst: Range<Duration>,
    /// When the traffic ends.
    pub duration: Duration,
}

pub struct OverloadResult {
    pub outcome: Outcome,
    /// The p99 excess wait of the first and of the last deposits.
    pub initial_wait_s: f64,
    pub final_wait_s: f64,
    /// When the last deposit was sent whose excess wait was above `NORMAL_WAIT_S`.
    pub recovery_time: Duration,
    /// From the first confirmation delay until the traffic ends.
    pub max_checkpoint_gap: Duration,
    /// The mean number of blocks that hold a deposit.
    pub copy_count: f64,
    /// The mean over nodes, until the traffic ends.
    pub cpu_time_per_deposit: Duration,
}

impl Default for Overload {
    /// Twelve nodes that share one core.
    fn default() -> Self {
        Self {
            seed: 0,
            node_count: 12,
            hardware: Hardware {
                cpu_share: 1.0 / 12.0,
                sync_latency: Duration::from_millis(5),
                ..Hardware::UNLIMITED
            },
            blocks_per_second: 20.0,
            deposits_per_second: 400.0,
            burst_factor: 15.0,
            burst: Duration::from_secs(8)..Duration::from_secs(14),
            // At 65 µs a deposit, the nodes need until second 45 for the backlog.
            duration: Duration::from_secs(58),
        }
    }
}

impl Overload {
    fn create_config(&self) -> Config {
        let mut config = Config::with_equal_signers(SIGNER_COUNT, CONFIRMATION_DELAY);
        (config.seed, config.hardware) = (self.seed, self.hardware);
        config.nodes.resize(self.node_count, NodeConfig::create_observer());
        for node in &mut config.nodes {
            node.block_rate = self.blocks_per_second / self.node_count as f64;
            node.outbound_peer_count = 4;
        }
        config.site_delays = vec![vec![Duration::from_millis(10)]];
        config.parameters.block_interval_ms = (1000.0 / self.blocks_per_second) as u64;
        config.heal_timeout = Duration::from_secs(60);
        config.traffic.account_count = 5000;
        config.traffic.deposits_per_second = self.deposits_per_second;
        config
    }

    pub fn run(&self) -> OverloadResult {
        let mut simulation = Simulation::new(self.create_config());
        for (time, factor) in [(self.burst.start, self.burst_factor), (self.burst.end, 1.0)] {
            let deposits_per_second = self.deposits_per_second * factor;
            simulation.schedule_action(time, Action::SetDepositRate { deposits_per_second });
        }
        simulation.run_until(CONFIRMATION_DELAY);
        let (mut gap, mut max_checkpoint_gap) = (Duration::ZERO, Duration::ZERO);
        while simulation.get_time() < self.duration {
            let height = simulation.get_final_height();
            simulation.run_for(POLL_INTERVAL);
            gap += POLL_INTERVAL;
            max_checkpoint_gap = max_checkpoint_gap.max(gap);
            if simulation.get_final_height() > height {
                gap = Duration::ZERO;
            }
        }
        let cpu_time: Duration = (0..self.node_count).map(|it| simulation.get_cpu_time(it)).sum();
        let outcome = simulation.finish();
        let compute_wait = |end: Duration| {
            let window_us = (end - WINDOW).as_micros() as u64..end.as_micros() as u64;
            outcome.report.compute_excess_wait(window_us).p99
        };
        let deposit_count = outcome.report.deposit_count as f64;
        let waits = outcome.report.excess_waits.iter();
        let late_times_us = waits.filter(|(_, wait_s)| *wait_s > NORMAL_WAIT_S).map(|it| it.0);
        OverloadResult {
            recovery_time: Duration::from_micros(late_times_us.max().unwrap_or(0)),
            initial_wait_s: compute_wait(WINDOW),
            final_wait_s: compute_wait(self.duration),
            max_checkpoint_gap,
            copy_count: outcome.coverage.get_count("mined_transactions") as f64 / deposit_count,
            cpu_time_per_deposit: cpu_time.div_f64(deposit_count * self.node_count as f64),
            outcome,
        }
    }
}
