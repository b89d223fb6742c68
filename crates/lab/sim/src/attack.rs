//! Measures the deposits' wait under a majority miner.

use std::{collections::HashSet, mem, time::Duration};

use pawl_adversary::{
    Activity, Behavior, MinerConfig, Release, SignerConfig, Strategy, get_favored_group,
};
use pawl_engine::{DagMessage, LinkMessage, Message};

use crate::{Action, Config, FrameFilter, NodeConfig, Outcome, Role, Simulation};

/// 201 and 99 seats.
const HONEST_STAKES: [u64; 6] = [33, 33, 33, 34, 34, 34];
const COLLUDING_STAKES: [u64; 3] = [33; 3];
const TOTAL_BLOCK_RATE: f64 = 2.0;
/// How much later a block reaches the other group under a balancing miner.
const CROSS_GROUP_DELAY: Duration = Duration::from_secs(8);
/// For how many delays after the last deposit the network still serves a balancing miner.
const BALANCE_DRAIN_DELAYS: u32 = 3;

/// Returns a network that delays news of blocks between the even and the odd nodes, and the blocks
/// of the node `miner` to the group that they do not favor. It delays no vote.
fn create_balance_filter(miner: usize) -> FrameFilter {
    let mut relayed_hashes = HashSet::new();
    Box::new(move |_, sender, receiver, message| {
        let is_delayed = match message {
            Message::Chain(DagMessage::Announce(announcement)) if sender == miner => {
                relayed_hashes.contains(&announcement.header.compute_hash())
                    || get_favored_group(&announcement.header) != receiver % 2
            }
            Message::Chain(DagMessage::Announce(announcement)) => {
                relayed_hashes.insert(announcement.header.compute_hash());
                sender % 2 != receiver % 2
            }
            Message::Link(LinkMessage::Status(_)) => sender == miner || sender % 2 != receiver % 2,
            _ => false,
        };
        Some(if is_delayed && receiver != miner { CROSS_GROUP_DELAY } else { Duration::ZERO })
    })
}

/// Nine signers and one malicious miner.
#[derive(Clone, Debug)]
pub struct Attack {
    pub strategy: Strategy,
    /// The miner's share of the hash rate.
    pub hash_share: f64,
    /// Whether 99 seats send false reports and propose useless requirements. Under
    /// a balancing miner they abstain.
    pub has_malicious_seats: bool,
    /// The confirmation delay. The grace and the epoch limit scale with it, to the defaults at 180 s.
    pub delay: Duration,
    /// For how long deposits are sent. The attack continues until all are final.
    pub duration: Duration,
    pub seed: u64,
}

impl Attack {
    /// A funded test account that sends nothing else: the stake account of node 0.
    pub const MINER_ACCOUNT: u64 = 64;

    pub fn run_simulation(&self) -> Outcome {
        self.run_config(self.create_config())
    }

    fn is_balancing(&self) -> bool {
        self.strategy.includes(|strategy| match strategy {
            Strategy::Balance | Strategy::Rebalance | Strategy::LateBalance { .. } => true,
            Strategy::StackedForks(config) => config.is_balancing,
            _ => false,
        })
    }

    /// Returns the network, whose last node is the malicious miner.
    pub fn create_config(&self) -> Config {
        let honest_rate = TOTAL_BLOCK_RATE * (1.0 - self.hash_share) / HONEST_STAKES.len() as f64;
        let behaviors = match self.is_balancing() {
            true => vec![Behavior::Silent],
            false => vec![Behavior::UselessRequirement, Behavior::FalseReports],
        };
        let role = match self.has_malicious_seats {
            true => Role::MaliciousSigner(SignerConfig { behaviors, ..SignerConfig::default() }),
            false => Role::Honest,
        };
        let create_colluder =
            |stake| NodeConfig { role: role.clone(), ..NodeConfig::create_signer(stake, 0.0) };
        let miner = MinerConfig {
            start: Duration::from_secs(5),
            ..MinerConfig::new(self.strategy.clone())
        };

        let mut config = Config::with_equal_signers(1, self.delay);
        config.nodes =
            Vec::from(HONEST_STAKES.map(|stake| NodeConfig::create_signer(stake, honest_rate)));
        config.nodes.extend(COLLUDING_STAKES.map(create_colluder));
        config
            .nodes
            .push(NodeConfig::create_malicious_miner(miner, TOTAL_BLOCK_RATE * self.hash_share));
        config.seed = self.seed;
        // Without a handoff, the colluders keep exactly 99 seats.
        config.parameters.term_length = 1_000_000;
        config.parameters.max_epoch_blocks = (2048 * self.delay.as_secs().min(180) / 180) as u32;
        if self.strategy.includes(|strategy| matches!(strategy, Strategy::FullBlocks { .. })) {
            // Saves CPU time.
            config.parameters.limits.max_block_transaction_bytes = 8192;
        }
        config.traffic.account_count = Self::MINER_ACCOUNT;
        config.traffic.deposits_per_second = 0.5;
        config.heal_timeout = 20 * self.delay;
        config
    }

    /// Makes the malicious miner of `config` mine honestly until `start`. After one delay, the attack then
    /// meets a committee that is certifying earlier blocks.
    pub fn set_start(config: &mut Config, start: Duration) {
        if let Some(Role::MaliciousMiner(miner)) = config.nodes.last_mut().map(|it| &mut it.role) {
            (miner.start, miner.mines_honestly_when_idle) = (start, true);
        }
    }

    /// Runs a variant of [`Self::create_config`].
    pub fn run_config(&self, config: Config) -> Outcome {
        if self.is_balancing() {
            return self.run_with_split_network(config);
        }
        let mut simulation = Simulation::new(config);
        simulation.run_for(self.duration);
        simulation.finish()
    }

    /// As [`Self::run_config`], on the network that a balancing miner needs.
    pub fn run_with_split_network(&self, config: Config) -> Outcome {
        let filter = create_balance_filter(config.nodes.len() - 1);
        let mut simulation = Simulation::new(config);
        simulation.set_frame_filter(Some(filter));
        simulation.run_for(self.duration);
        // `finish` removes the filter.
        simulation.apply_action(Action::SetDepositRate { deposits_per_second: 0.0 });
        simulation.run_for(BALANCE_DRAIN_DELAYS * self.delay);
        simulation.finish()
    }

    /// As [`Self::run_config`], with all honest hash power in one further node, whose one-way delay is
    /// `lag`. That lasts until every deposit is credited, or for `heal_timeout` after the last one.
    pub fn run_with_lagging_miner(&self, mut config: Config, lag: Duration) -> Outcome {
        let honest_nodes = config.nodes.iter_mut().filter(|node| node.role == Role::Honest);
        let block_rate = honest_nodes.map(|node| mem::take(&mut node.block_rate)).sum();
        config.nodes.push(NodeConfig { block_rate, ..NodeConfig::create_observer() });
        let (node, timeout) = (config.nodes.len() - 1, config.heal_timeout);
        let mut simulation = Simulation::new(config);
        simulation.apply_action(Action::SetNodeLag { node, lag });
        simulation.run_for(self.duration);
        simulation.wait_for_credits(timeout);
        simulation.finish()
    }
}

impl Outcome {
    /// Yields the wait beyond the delay, in seconds, of each deposit that was sent after defense started.
    pub fn iter_defended_waits(&self) -> impl Iterator<Item = f64> {
        let start_us = self.defense_start.map_or(u64::MAX, |start| start.as_micros() as u64);
        self.report.excess_waits.iter().filter(move |it| it.0 >= start_us).map(|it| it.1)
    }

    /// Yields the releases of all malicious miners.
    pub fn iter_releases(&self) -> impl Iterator<Item = &Release> {
        self.adversary_reports.iter().filter_map(|(_, report)| match &report.activity {
            Activity::Released(release) => Some(release),
            _ => None,
        })
    }
}
