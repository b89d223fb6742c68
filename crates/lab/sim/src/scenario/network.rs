//! Draws the parameters, nodes, links, traffic and stake changes.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Generator, Scale};
use crate::{Action, Config, NodeConfig, Signatures, Traffic};

impl Generator {
    pub(super) fn draw_network(seed: u64, scale: Scale, mut rng: ChaCha8Rng) -> Self {
        let uses_bls = rng.random_bool(if scale == Scale::Large { 0.25 } else { 0.01 });
        let (signer_count, seconds) = match (scale, rng.random_range(0..100)) {
            (Scale::Large, 0..40) => (300, 30..60),
            (Scale::Large, _) => (rng.random_range(40..300), 40..120),
            _ if uses_bls => (4, 40..100),
            (_, 0..35) => (4, 300..700),
            (_, 35..85) => (rng.random_range(5..8), 200..500),
            (_, 85..97) => (rng.random_range(8..13), 120..300),
            _ => (rng.random_range(13..25), 60..150),
        };
        let mut generator = Self {
            config: Config { seed, ..Config::with_equal_signers(signer_count, Duration::ZERO) },
            actions: Vec::new(),
            scale,
            duration: Duration::from_secs(rng.random_range(seconds)),
            block_rate: rng.random_range(0.4..2.2),
            rng,
        };
        // The traffic of a random run is too low to reach the default rate.
        generator.config.max_transaction_push_rate = seed.is_multiple_of(3).then_some(0);
        generator.config.always_uses_state_jobs = seed % 7 < 3;
        if seed % 5 < 2 {
            // Ten times as many unstaked peers as nodes, and more than those have relay slots.
            (generator.config.sybil_link_count, generator.config.max_inbound_peer_count) =
                (10, Some(6));
        }
        if uses_bls {
            generator.config.signatures = Signatures::Bls;
        }
        generator.config.encodes_frames = uses_bls || generator.draw_bool(0.1);
        if generator.is_slow_chain() {
            generator.block_rate = 1.0 / generator.draw_magnitude(5.0..40.0);
            generator.duration *= 3;
        }
        generator.draw_parameters();
        generator.draw_nodes();
        generator.draw_links();
        generator.draw_traffic();
        generator
    }

    /// The seed selects this and [`Self::has_lagging_miner`] without a draw.
    pub(super) fn is_slow_chain(&self) -> bool {
        self.config.seed % 16 == 11 && self.is_small()
    }

    pub(super) fn has_lagging_miner(&self) -> bool {
        self.config.seed % 16 == 13 && self.is_small()
    }

    /// Returns whether the network is cheap enough for a long run.
    fn is_small(&self) -> bool {
        self.scale == Scale::Small && self.config.signatures != Signatures::Bls
    }

    /// Moves all or half of the hash power to a node at a remote site, which no healing brings closer.
    /// A block takes up to six of its delays to and from the signers, which is below half the delay (rule I7).
    pub(super) fn add_lagging_miner(&mut self) {
        let max_lag = self.config.parameters.get_confirmation_delay().as_secs_f64() / 16.0;
        let (lag, share) = (self.draw_duration(1.0..max_lag), self.draw_item(&[0.5, 1.0, 1.0]));
        let (site, block_rate) = (self.config.site_delays.len(), self.block_rate * share);
        self.config.site_delays.iter_mut().for_each(|delays| delays.push(lag));
        self.config.site_delays.push(vec![lag; site + 1]);
        self.config.nodes.iter_mut().for_each(|node| node.block_rate *= 1.0 - share);
        self.config.nodes.push(NodeConfig { block_rate, site, ..NodeConfig::create_observer() });
    }

    fn draw_parameters(&mut self) {
        let longest_delay =
            self.duration.as_secs_f64() / if self.draw_bool(0.05) { 3.0 } else { 20.0 };
        let block_interval = Duration::from_secs_f64(1.0 / self.block_rate);
        let delay = match (self.is_slow_chain(), self.has_lagging_miner()) {
            (true, _) => block_interval * self.rng.random_range(1..=6),
            (_, true) => self.draw_duration(30.0..120.0),
            _ => self.draw_duration(1.0..longest_delay),
        };
        let grace = delay.mul_f64(self.draw_magnitude(0.15..1.0)).max(Duration::from_secs(1));
        let (seat_count, cohort_count) =
            self.draw_item(&[(300, 6), (300, 6), (300, 6), (300, 1), (100, 4), (12, 3), (7, 7)]);
        self.config.parameters = pawl_chain::Parameters {
            difficulty: self.draw_item(&[1, 2, 4]),
            confirmation_delay_ms: delay.as_millis() as u64,
            inclusion_grace_ms: grace.as_millis() as u64,
            max_epoch_blocks: self.draw_item(&[8, 16, 64, 256, 2048, 2048]),
            seat_count,
            cohort_count,
            term_length: self.draw_item(&[2, 3, 5, 10, 20, 20, 50, 3600]),
            evidence_terms: self.draw_item(&[0, 1, 4, 336]),
            // Short enough that stake is released within a run.
            stake: pawl_certificate::StakeParameters { lock_time_ms: 60_000, ..Default::default() },
            // The seed selects this without a draw. Short windows end, and restart, within a run.
            defense_window_ms: [10_000, 60_000, 86_400_000][self.config.seed as usize / 3 % 3],
            block_interval_ms: block_interval.as_millis() as u64,
            is_test_network: true,
            ..Default::default()
        };
        self.config.voter.checkpoint_interval =
            Duration::from_millis(self.draw_item(&[250, 1000, 1000, 2000]));
        // 99 of 300.
        self.config.max_faulty_seats = Some((seat_count - 1) / 3);
        self.config.heal_timeout = Duration::from_secs(180) + 20 * (delay + grace + block_interval);
    }

    fn draw_nodes(&mut self) {
        let skew = self.draw_item(&[0.0, 0.0, 0.5, 1.0, 2.0]);
        for (index, node) in self.config.nodes.iter_mut().enumerate() {
            node.stake = (1000.0 / (index as f64 + 1.0).powf(skew)).ceil() as u64;
        }
        for _ in 0..self.draw_item(&[0, 0, 1, 2]) {
            self.config.nodes.push(NodeConfig::create_observer());
        }
        let miner_probability = self.draw_item(&[0.0, 0.5, 1.0, 1.0]);
        let mut weights =
            Vec::from_iter((0..self.config.nodes.len()).map(|_| {
                f64::from(self.draw_bool(miner_probability)) * self.draw_magnitude(0.1..1.0)
            }));
        // Node 0 is never malicious, so P6 has its honest miner.
        weights[0] += 0.5;
        let total_weight: f64 = weights.iter().sum();
        let max_drift_ppm = self.draw_item(&[0, 0, 100, 20_000]);
        let outbound_peer_count = self.draw_item(&[2, 3, 4, 4]);
        for (node, weight) in self.config.nodes.iter_mut().zip(weights) {
            node.block_rate = self.block_rate * weight / total_weight;
            node.clock_drift_ppm = self.rng.random_range(-max_drift_ppm..=max_drift_ppm);
            node.outbound_peer_count = outbound_peer_count;
        }
    }

    fn draw_links(&mut self) {
        let site_count = self.rng.random_range(1..5);
        let longest = self.draw_magnitude(0.002..0.25);
        self.config.site_delays =
            Vec::from_iter((0..site_count).map(|_| {
                Vec::from_iter((0..site_count).map(|_| self.draw_duration(0.001..longest)))
            }));
        for node in &mut self.config.nodes {
            node.site = self.rng.random_range(0..site_count);
        }
        self.config.conditions.jitter = self.draw_duration(0.001..0.05);
        self.config.hardware.sync_latency = Duration::from_millis(self.draw_item(&[0, 1, 10]));
    }

    fn draw_traffic(&mut self) {
        self.config.traffic = Traffic {
            deposits_per_second: self.draw_magnitude(0.03..0.6)
                / if self.is_slow_chain() { 4.0 } else { 1.0 },
            account_count: self.draw_item(&[4, 16]),
            double_spend_probability: self.draw_item(&[0.0, 0.1]),
            consumer_nodes: vec![0, 0],
        };
        if self.draw_bool(0.2) {
            let (start, calm_rate) = (self.draw_time(), self.config.traffic.deposits_per_second);
            self.add_action(start, Action::SetDepositRate { deposits_per_second: 20.0 });
            let end = start + self.draw_duration(0.5..5.0);
            self.add_action(end, Action::SetDepositRate { deposits_per_second: calm_rate });
        }
    }

    /// Adds a node with a key and no stake, and returns it with a stake for it to lock.
    pub(super) fn add_unstaked_signer(&mut self) -> (usize, u64) {
        self.config.nodes.push(NodeConfig::create_signer(0, 0.0));
        (self.config.nodes.len() - 1, self.draw_magnitude(50.0..5000.0) as u64)
    }

    pub(super) fn add_stake_changes(&mut self) {
        for _ in 0..self.draw_item(&[0, 0, 1, 2]) {
            let ((node, stake), time) = (self.add_unstaked_signer(), self.draw_time());
            self.add_action(time / 2, Action::LockStake { node, stake, private_miner: None });
        }
        for _ in 0..self.draw_item(&[0, 0, 1, 2]) {
            let (node, time) = (self.draw_node(), self.draw_time());
            if self.config.nodes[node].stake > 0 {
                self.add_action(time, Action::UnlockStake { node });
            }
        }
    }
}
