//! Draws the malicious signers and the malicious miner.

use std::time::Duration;

use pawl_adversary::{
    Behavior, ForkPoint, MinerConfig, PrivateForkConfig, ReleaseTrigger, SignerConfig, Strategy,
};
use rand::{RngExt, seq::SliceRandom};

use super::Generator;
use crate::{Action, NodeConfig, Role};

impl Generator {
    /// Makes signers malicious, up to a third of the stake, and often gives them that whole third.
    pub(super) fn add_malicious_signers(&mut self) {
        if self.draw_bool(0.4) {
            return;
        }
        let nodes = &self.config.nodes;
        let mut candidates = Vec::from_iter((1..nodes.len()).filter(|&node| nodes[node].stake > 0));
        let total_stake: u64 = nodes.iter().map(|node| node.stake).sum();
        candidates.shuffle(&mut self.rng);
        candidates.truncate((candidates.len() + 1) / 3);
        let mut malicious_stake = 0;
        candidates.retain(|&node| {
            let stake = self.config.nodes[node].stake;
            let is_within_limit = 100 * (malicious_stake + stake) <= 33 * total_stake;
            malicious_stake += if is_within_limit { stake } else { 0 };
            is_within_limit
        });
        if let Some(&first) = candidates.first().filter(|_| self.draw_bool(0.6)) {
            self.config.nodes[first].stake +=
                (total_stake - malicious_stake) * 33 / 67 - malicious_stake;
        }
        let twin_probability = self.draw_item(&[0.0, 0.5, 1.0]);
        for node in candidates {
            if self.draw_bool(twin_probability) {
                self.config.nodes.push(NodeConfig::create_twin(node));
                continue;
            }
            let mut behaviors = Behavior::ALL.to_vec();
            behaviors.shuffle(&mut self.rng);
            behaviors.truncate(self.draw_item(&[1, 2, 3, 5, Behavior::ALL.len()]));
            let start = if self.draw_bool(0.7) { Duration::ZERO } else { self.draw_time() };
            self.config.nodes[node].role =
                Role::MaliciousSigner(SignerConfig { start, end: None, behaviors });
        }
    }

    /// Adds a miner with up to 90% of the hash rate.
    pub(super) fn add_malicious_miner(&mut self) {
        if self.draw_bool(0.45) {
            return;
        }
        let share = self.draw_item(&[0.3, 0.55, 0.7, 0.7, 0.9]);
        self.config.nodes.iter_mut().for_each(|node| node.block_rate *= 1.0 - share);
        let is_censor = self.draw_bool(0.5);
        // A miner has no key, so nothing else uses its stake account.
        let account = self.config.traffic.account_count + self.config.nodes.len() as u64;
        let strategies = [Strategy::list_censoring(), Strategy::list_spending(account)].concat();
        let strategy = match self.draw_item(&strategies).1 {
            _ if !is_censor => Strategy::PrivateFork(self.draw_private_fork()),
            Strategy::Flood { .. } => {
                Strategy::Flood { premined_block_count: self.draw_magnitude(10.0..1500.0) as u32 }
            }
            strategy => strategy,
        };
        let start = self.draw_time() / 2;
        let end = self.draw_bool(0.5).then(|| start + self.draw_time() / 2);
        if end.is_none() {
            // Evidence and inclusion take a few honest blocks, whose intervals are exponential.
            let honest_rate = self.block_rate * (1.0 - share);
            self.config.heal_timeout += Duration::from_secs_f64(10.0 / honest_rate);
        }
        let attack = MinerConfig {
            start,
            end,
            mines_honestly_when_idle: self.draw_bool(0.7),
            ..MinerConfig::new(strategy)
        };
        self.config.nodes.push(NodeConfig::create_malicious_miner(attack, self.block_rate * share));
        if !is_censor && self.draw_bool(0.4) {
            let private_miner = Some(self.config.nodes.len() - 1);
            let (node, stake) = self.add_unstaked_signer();
            self.add_action(start, Action::LockStake { node, stake, private_miner });
        }
    }

    fn draw_private_fork(&mut self) -> PrivateForkConfig {
        let delay = self.config.parameters.get_confirmation_delay().as_secs_f64();
        let depth = self.draw_magnitude(1.0..200.0) as u64;
        let fork_points = [
            ForkPoint::Tip,
            ForkPoint::Tip,
            ForkPoint::BelowTip(depth),
            ForkPoint::BelowCheckpoint(0),
            ForkPoint::BelowCheckpoint(depth),
            ForkPoint::Height(depth - 1),
        ];
        let triggers = [
            ReleaseTrigger::AtEnd,
            ReleaseTrigger::Depth(self.draw_magnitude(1.0..40.0) as u64),
            ReleaseTrigger::After(self.draw_duration(0.2 * delay..4.0 * delay)),
            ReleaseTrigger::CompetitorEligible,
            ReleaseTrigger::CompetitorCertified,
        ];
        let mut fork = PrivateForkConfig {
            fork_point: self.draw_item(&fork_points),
            release: self.draw_item(&triggers),
            premined_block_count: self.draw_item(&[0, 0, 0, 5, 50]),
            copies_transactions: self.draw_bool(0.5),
            filler_transaction_count: self.draw_item(&[0, 0, 0, 1]),
            double_spend_accounts: Vec::from_iter(0..self.rng.random_range(0..3)),
            backdate: Duration::from_secs(self.draw_item(&[0, 3600])),
            replay_count: self.draw_item(&[0, 3]),
            replay_interval: self.draw_duration(0.5..20.0),
            repeats: self.draw_bool(0.8),
            ..Default::default()
        };
        // Premined blocks cost no work, so repeating them would exceed every share of the hash rate.
        fork.repeats &= fork.premined_block_count == 0;
        let sample: f64 = self.rng.random();
        (fork.sends_dead_headers, fork.hides_certificates) = (sample < 0.5, sample < 0.25);
        fork
    }
}
