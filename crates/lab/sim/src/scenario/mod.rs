//! Random runs: a seed draws a network, its adversaries and a schedule of faults.

mod adversaries;
mod changes;
mod faults;
mod hardware;
mod network;
mod pruning;
mod standbys;

use std::{ops::Range, time::Duration};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Action, Config, Outcome, Signatures, Simulation, outcome::catch_panic};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scale {
    /// 4 to 30 nodes for several minutes. About 1% of the seeds use real signatures.
    Small,
    /// 40 to 300 signers for about a minute. A quarter of the seeds use real signatures.
    Large,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub config: Config,
    pub actions: Vec<(Duration, Action)>,
    /// When the healed phase starts.
    pub duration: Duration,
}

/// A scenario under construction.
struct Generator {
    rng: ChaCha8Rng,
    scale: Scale,
    config: Config,
    actions: Vec<(Duration, Action)>,
    duration: Duration,
    /// Blocks per second of all miners.
    block_rate: f64,
}

impl Generator {
    fn into_scenario(self) -> Scenario {
        let Self { config, mut actions, duration, .. } = self;
        actions.sort_by_key(|&(time, _)| time);
        Scenario { config, actions, duration }
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).expect("there is at least one item").clone()
    }

    /// Draws a log-uniform value, so that every order of magnitude occurs.
    fn draw_magnitude(&mut self, range: Range<f64>) -> f64 {
        self.rng.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn draw_duration(&mut self, seconds: Range<f64>) -> Duration {
        Duration::from_millis((self.draw_magnitude(seconds) * 1e3) as u64)
    }

    /// Draws a time before the healed phase.
    fn draw_time(&mut self) -> Duration {
        Duration::from_millis(self.rng.random_range(0..self.duration.as_millis() as u64))
    }

    fn draw_node(&mut self) -> usize {
        self.rng.random_range(0..self.config.nodes.len())
    }

    /// Drops an action that would fall into the healed phase.
    fn add_action(&mut self, time: Duration, action: Action) {
        if time < self.duration {
            self.actions.push((time, action));
        }
    }
}

/// Draws the hardware in `config`, and returns faults of links, disks and hardware before `duration`.
pub(crate) fn draw_host_faults(config: &mut Config, duration: Duration) -> Vec<(Duration, Action)> {
    let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
    // Streams 0 to 2 belong to the simulation, its scenario and the Sybil peers.
    rng.set_stream(3);
    let mut generator = Generator {
        rng,
        scale: Scale::Small,
        config: config.clone(),
        actions: Vec::new(),
        duration,
        block_rate: config.nodes.iter().map(|node| node.block_rate).sum(),
    };
    generator.add_faults(faults::HOST_EPISODES);
    generator.add_slow_hardware();
    *config = generator.config;
    generator.actions
}

impl Scenario {
    pub fn from_seed(seed: u64, scale: Scale) -> Self {
        Self::from_seed_and_version(seed, scale, pawl_certificate::PROTOCOL_VERSION)
    }

    /// Draws the run that `seed` had when `newest_version` was the newest protocol version.
    /// The chain id covers the version, so under another one the same seed is another run.
    pub fn from_seed_and_version(seed: u64, scale: Scale, newest_version: u16) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Stream 0 belongs to the simulation.
        rng.set_stream(1);
        let mut generator = Generator::draw_network(seed, scale, rng);
        generator.add_stake_changes();
        generator.add_malicious_signers();
        if generator.has_lagging_miner() {
            generator.add_lagging_miner();
        }
        generator.add_malicious_miner();
        generator.add_faults(faults::EPISODES);
        generator.add_slow_hardware();
        generator.add_proposer_guard_losses();
        generator.add_protocol_changes(newest_version);
        generator.add_pruned_nodes();
        generator.into_scenario()
    }

    /// Runs the faults and the healed phase, after `prepare` has seen the simulation.
    /// A panic becomes an error of the outcome.
    pub fn run(&self, prepare: impl FnOnce(&mut Simulation)) -> Outcome {
        let mut outcome = catch_panic(|| {
            let mut simulation = Simulation::new(self.config.clone());
            prepare(&mut simulation);
            for (time, action) in &self.actions {
                simulation.schedule_action(*time, action.clone());
            }
            simulation.run_until(self.duration);
            if self.config.has_remote_guard(0) {
                simulation.check_keys_vote();
            }
            simulation.finish()
        });
        let properties = [
            ("runs_with_real_signatures", self.config.signatures == Signatures::Bls),
            ("runs_with_slow_chain", self.config.parameters.block_interval_ms >= 5000),
            (
                "runs_with_lagging_miner",
                self.config.site_delays[0].iter().any(|it| it.as_secs() >= 1),
            ),
            ("runs_with_encoded_frames", self.config.encodes_frames),
            ("runs_with_clock_drift", self.config.nodes.iter().any(|it| it.clock_drift_ppm != 0)),
            (
                "runs_with_twins",
                self.config.nodes.iter().any(|it| matches!(it.role, crate::Role::Twin { .. })),
            ),
        ];
        for (name, is_present) in properties {
            outcome.coverage.add_count(name, is_present.into());
        }
        outcome
    }
}
