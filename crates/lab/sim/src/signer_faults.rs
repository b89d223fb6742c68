//! Restarted, silent, slow and lagging signers, for measuring the wait of deposits.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use pawl_adversary::SignerConfig;
use pawl_engine::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Action, Config, FrameFilter, Medium, NodeConfig, Outcome, Role, Simulation};

/// The signers with indexes in `nodes` are stopped during `period`.
#[derive(Clone, Debug)]
pub struct Outage {
    pub nodes: Range<usize>,
    pub period: Range<Duration>,
    pub disk: Medium,
}

/// Equal signers and two miners, with 80 ms links and no handoff.
#[derive(Clone, Debug, Default)]
pub struct SignerFaults {
    pub signer_count: usize,
    /// The last this many signers follow `malicious_config`.
    pub malicious_count: usize,
    pub malicious_config: SignerConfig,
    pub outages: Vec<Outage>,
    /// A signer receives each message later by a fixed and a random part of this.
    pub max_lag: Duration,
    /// The share of one core that each node gets. `None` makes computation take no time.
    pub cpu_share: Option<f64>,
    pub delay: Duration,
    /// Deposits are submitted for this long.
    pub duration: Duration,
    pub seed: u64,
}

impl SignerFaults {
    pub fn run_simulation(&self) -> Outcome {
        let mut config = Config::with_equal_signers(self.signer_count, self.delay);
        config.seed = self.seed;
        config.hardware.cpu_share = self.cpu_share.unwrap_or(f64::INFINITY);
        config.parameters.term_length = 1_000_000;
        config.site_delays = vec![vec![Duration::from_millis(80)]];
        config.traffic.deposits_per_second = 2.0;
        config.traffic.consumer_nodes = vec![self.signer_count];
        config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.3);
        for node in &mut config.nodes[self.signer_count - self.malicious_count..] {
            node.role = Role::MaliciousSigner(self.malicious_config.clone());
        }
        let miner = NodeConfig {
            block_rate: 0.7,
            outbound_peer_count: 16,
            ..NodeConfig::create_observer()
        };
        config.nodes.extend([miner.clone(), miner]);

        let mut simulation = Simulation::new(config);
        simulation.set_frame_filter((!self.max_lag.is_zero()).then(|| self.create_lag_filter()));
        for Outage { nodes, period, disk } in self.outages.iter().cloned() {
            for node in nodes {
                simulation.schedule_action(period.start, Action::Kill { node });
                simulation.schedule_action(
                    period.end,
                    Action::Start { node, disk, guard: Medium::Intact },
                );
            }
        }
        simulation.run_for(self.duration);
        simulation.apply_action(Action::SetDepositRate { deposits_per_second: 0.0 });
        simulation.run_for(self.delay);
        simulation.finish()
    }

    /// Keeps the order of the messages of each link.
    fn create_lag_filter(&self) -> FrameFilter {
        let (max_lag, mut rng) = (self.max_lag, ChaCha8Rng::seed_from_u64(self.seed));
        let mut draw_lag = move || max_lag.mul_f64(rng.random());
        let fixed_lags = Vec::from_iter((0..self.signer_count).map(|_| draw_lag()));
        let mut release_times = BTreeMap::new();
        Box::new(move |now, sender, receiver, message| {
            let fixed_lag =
                fixed_lags.get(receiver).filter(|_| !matches!(message, Message::Link(_)));
            let Some(&fixed_lag) = fixed_lag else { return Some(Duration::ZERO) };
            let release_time = release_times.entry((sender, receiver)).or_insert(now);
            *release_time = (now + fixed_lag + draw_lag()).max(*release_time);
            Some(*release_time - now)
        })
    }
}
