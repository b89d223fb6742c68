//! Malicious miners: the mining schedule, and the dispatch to one strategy.

mod aged_spends;
mod balance;
mod bush;
mod censor;
mod config;
mod context;
mod crowd_out;
mod decoy;
mod eclipse;
mod fan_out;
mod flip;
mod flood;
mod full_blocks;
mod late_balance;
mod orphan;
mod outscore;
mod overdraft;
mod own_transfers;
mod partial_decoy;
mod payload;
mod preempt;
mod private_fork;
mod rebalance;
mod release;
mod restart;
mod rolling_reorg;
mod selective;
mod sequence;
mod server;
mod shallow_flip;
mod stacked_forks;
mod staged_reorg;
mod stall;

use std::time::Duration;

pub use balance::{get_favored_group, is_mined_for_group};
pub use config::{
    ForkPoint, MinerConfig, PrivateForkConfig, ReleaseTrigger, StackedForksConfig, Stage, Strategy,
};
use context::Context;
use own_transfers::OwnTransfers;
pub use own_transfers::get_spender_address;
use pawl_chain::{Genesis, Transaction};
use pawl_engine::{Engine, EngineError, Input, Output, Protocol};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Adversary, Report, Setup};

/// How often a strategy reconsiders its releases, per confirmation delay.
const POLLS_PER_DELAY: u32 = 360;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

type MinerResult<T = ()> = Result<T, EngineError>;

/// The decisions of one [`Strategy`].
trait Attack: Send {
    /// Spends one block of the hash rate.
    fn mine_block(&mut self, context: &mut Context) -> MinerResult;

    /// Releases what is due. Called when the attack starts, after each block, and periodically.
    fn release_blocks(&mut self, context: &mut Context) -> MinerResult;

    /// Called once, at the configured end.
    fn finish_attack(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }

    /// Returns whether each new pivot tip also calls [`Self::release_blocks`].
    fn is_tip_triggered(&self) -> bool {
        false
    }

    /// Returns whether the attack is over before its configured end.
    fn is_complete(&self) -> bool {
        false
    }
}

fn create_attack(strategy: &Strategy) -> Box<dyn Attack> {
    match strategy.clone() {
        Strategy::PrivateFork(fork) => Box::new(private_fork::PrivateFork::new(fork)),
        Strategy::Censor => Box::new(censor::Censor::new(false, 0)),
        Strategy::Fill { transaction_count } => {
            Box::new(censor::Censor::new(false, transaction_count))
        }
        Strategy::Withhold => Box::new(censor::Censor::new(true, 0)),
        Strategy::Flip => Box::<flip::Flip>::default(),
        Strategy::Restart => Box::new(restart::Restart::new(false)),
        Strategy::MergingRestart => Box::new(restart::Restart::new(true)),
        Strategy::Bush => Box::new(bush::Bush::new(1)),
        Strategy::EarlyPublish => Box::new(bush::Bush::new(bush::EARLY_CHAIN_LENGTH)),
        Strategy::Decoy => Box::<decoy::Decoy>::default(),
        Strategy::Stall => Box::<stall::Stall>::default(),
        Strategy::Balance => Box::<balance::Balance>::default(),
        Strategy::Rebalance => Box::<rebalance::Rebalance>::default(),
        Strategy::LateBalance { withholding_time } => {
            Box::new(late_balance::LateBalance::new(withholding_time))
        }
        Strategy::FullBlocks { account, withholding_time } => {
            Box::new(full_blocks::FullBlocks::new(account, withholding_time))
        }
        Strategy::StackedForks(config) => Box::new(stacked_forks::StackedForks::new(config)),
        Strategy::Sequence { stages } => Box::new(sequence::Sequence::new(stages)),
        Strategy::Outscore => Box::<outscore::Outscore>::default(),
        Strategy::Skip => Box::new(selective::SelectiveCensor::new(selective::select_skipped)),
        Strategy::Throttle => {
            Box::new(selective::SelectiveCensor::new(selective::select_throttled))
        }
        Strategy::PartialDecoy => Box::<partial_decoy::PartialDecoy>::default(),
        Strategy::Orphan => Box::new(orphan::Orphan),
        Strategy::StagedReorg => Box::new(staged_reorg::StagedReorg::new(false)),
        Strategy::StagedDecoy => Box::new(staged_reorg::StagedReorg::new(true)),
        Strategy::RollingReorg => Box::<rolling_reorg::RollingReorg>::default(),
        Strategy::ShallowFlip => Box::<shallow_flip::ShallowFlip>::default(),
        Strategy::Preempt => Box::new(preempt::Preempt::new(None)),
        Strategy::Dilute { account } => Box::new(preempt::Preempt::new(Some(account))),
        Strategy::AgedSpends { account } => Box::new(aged_spends::AgedSpends::new(account)),
        Strategy::Overdraft { account } => {
            Box::new(overdraft::Overdraft(OwnTransfers::new(account)))
        }
        Strategy::CrowdOut { first_account, sender_count } => {
            Box::new(crowd_out::CrowdOut::new(first_account..first_account + 2 * sender_count))
        }
        Strategy::FanOut { transaction_count } => Box::new(fan_out::FanOut::new(transaction_count)),
        Strategy::Flood { premined_block_count } => {
            Box::new(flood::Flood::new(premined_block_count))
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Waiting,
    Attacking,
    Finished,
}

/// A node whose hash rate follows a [`Strategy`].
///
/// It announces its releases on every link, so a host reaches many nodes by giving the engine a
/// large `outbound_peer_count`.
pub struct MaliciousMiner {
    context: Context,
    attack: Box<dyn Attack>,
    config: MinerConfig,
    hash_rate: f64,
    random: ChaCha8Rng,
    phase: Phase,
    next_block_time: Duration,
    /// Zero until the attack is first considered.
    next_poll_time: Duration,
}

impl MaliciousMiner {
    /// Wraps `engine`, whose own `hash_rate` is zero. `hash_rate` is in hashes per second.
    pub fn new(
        engine: Engine,
        genesis: &Genesis,
        config: MinerConfig,
        hash_rate: f64,
        setup: Setup,
    ) -> Self {
        let mut random = ChaCha8Rng::from_seed(setup.random_seed);
        let context = Context::new(engine, genesis, setup.origin, random.random());
        Self {
            context,
            attack: create_attack(&config.strategy),
            config,
            hash_rate,
            random,
            phase: Phase::Waiting,
            next_block_time: Duration::MAX,
            next_poll_time: Duration::ZERO,
        }
    }

    /// Replaces the attack. Blocks that are still withheld are abandoned; released ones are still
    /// served and replayed.
    pub fn set_attack(&mut self, config: MinerConfig) {
        self.attack = create_attack(&config.strategy);
        self.config = config;
        self.next_poll_time = Duration::ZERO;
    }

    /// Queues transactions for the next blocks of a private fork. They are never relayed, so they
    /// exist only on that branch.
    pub fn add_private_transactions(&mut self, transactions: Vec<Transaction>) {
        self.context.private_transactions.extend(transactions);
    }

    fn schedule_block(&mut self, previous_time: Duration) {
        let interval = -(1.0 - self.random.random::<f64>()).ln() / self.context.block_rate;
        let interval = Duration::try_from_secs_f64(interval).unwrap_or(Duration::MAX);
        self.next_block_time = previous_time.saturating_add(interval);
    }

    fn set_phase(&mut self, phase: Phase) {
        self.phase = phase;
        if self.config.mines_honestly_when_idle {
            let hash_rate = if phase == Phase::Attacking { 0.0 } else { self.hash_rate };
            self.context.engine.set_hash_rate(self.context.now, hash_rate);
        }
    }

    fn advance_attack(&mut self) -> MinerResult {
        let (now, origin) = (self.context.now, self.context.origin);
        let start_time = origin + self.config.start;
        let end_time = self.config.end.map_or(Duration::MAX, |end| origin + end);
        if self.next_poll_time.is_zero() {
            self.set_phase(Phase::Waiting);
        }
        if self.phase == Phase::Waiting && now >= start_time {
            self.set_phase(Phase::Attacking);
            self.context.start_attack(start_time, self.hash_rate + self.config.rented_hash_rate);
            self.schedule_block(start_time);
        }
        while self.phase == Phase::Attacking {
            self.attack.release_blocks(&mut self.context)?;
            if self.attack.is_complete() {
                self.set_phase(Phase::Finished);
            } else if self.next_block_time <= now.min(end_time) {
                self.context.mining_time = self.next_block_time;
                self.attack.mine_block(&mut self.context)?;
                self.schedule_block(self.next_block_time);
            } else if now >= end_time {
                self.attack.finish_attack(&mut self.context)?;
                self.set_phase(Phase::Finished);
            } else {
                break;
            }
        }
        self.context.replay_releases();
        let poll_time = now + (self.context.delay / POLLS_PER_DELAY).max(MIN_POLL_INTERVAL);
        self.next_poll_time = match self.phase {
            Phase::Waiting if self.context.has_pending_replays() => start_time.min(poll_time),
            Phase::Waiting => start_time,
            Phase::Attacking => poll_time.min(self.next_block_time).min(end_time),
            Phase::Finished if self.context.has_pending_replays() => poll_time,
            Phase::Finished => Duration::MAX,
        };
        Ok(())
    }
}

impl Protocol for MaliciousMiner {
    type Backend = pawl_engine::DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, now: Duration, input: Input) -> MinerResult {
        self.context.now = now;
        let finalized_height = self.context.get_dag().get_checkpoint().height;
        let tip = self.context.get_dag().get_tip();
        self.context.forward_input(input)?;
        let has_new_tip = self.context.get_dag().get_tip() != tip;
        let has_checkpoint = self.context.get_dag().get_checkpoint().height > finalized_height;
        if now >= self.next_poll_time
            || has_checkpoint
            || (has_new_tip && self.attack.is_tip_triggered())
        {
            self.advance_attack()?;
        }
        Ok(())
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.context.collect_outputs();
        self.context.outputs.pop_front()
    }

    fn get_deadline(&self) -> Duration {
        self.context.engine.get_deadline().min(self.next_poll_time)
    }

    fn get_engine(&mut self) -> &mut Engine {
        &mut self.context.engine
    }
}

impl Adversary for MaliciousMiner {
    fn poll_report(&mut self) -> Option<Report> {
        self.context.reports.pop_front()
    }
}
