//! The description of a malicious miner in a scenario.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MinerConfig {
    /// When the attack starts.
    #[serde(default, with = "humantime_serde")]
    pub start: Duration,
    /// When the attack ends; never if absent. A private fork that is still withheld is released.
    #[serde(default, with = "humantime_serde")]
    pub end: Option<Duration>,
    /// Whether the hash rate mines honestly before `start` and after the attack.
    #[serde(default)]
    pub mines_honestly_when_idle: bool,
    /// Hashes per second that the miner has only while it attacks, in addition to its own.
    #[serde(default)]
    pub rented_hash_rate: f64,
    pub strategy: Strategy,
}

impl MinerConfig {
    /// Returns an attack that starts at the origin and never ends.
    pub fn new(strategy: Strategy) -> Self {
        Self {
            start: Duration::ZERO,
            end: None,
            mines_honestly_when_idle: false,
            rented_hash_rate: 0.0,
            strategy,
        }
    }
}

/// A strategy mines empty blocks unless it says otherwise. All except `PrivateFork` start again whenever a checkpoint or a
/// required block has passed their fork.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Strategy {
    /// Mines a fork in private and then releases it.
    PrivateFork(PrivateForkConfig),
    /// Publishes one chain immediately.
    Censor,
    /// As `Censor`, with `transaction_count` transfers without effect in each block, so that the
    /// epoch that merges those blocks exceeds the limit of rule L18.
    Fill { transaction_count: u32 },
    /// Releases one chain just before the first honest competing block becomes eligible.
    Withhold,
    /// Alternates between two forks, each time just before the leading one becomes eligible.
    Flip,
    /// Mines new forks from one block in advance, and releases each as late as possible.
    Restart,
    /// As `Restart`, but each fork references the blocks that it displaces.
    MergingRestart,
    /// As `Withhold`, but releases one empty parent with many leaves.
    Bush,
    /// Publishes a chain early, and moves its blocks onto the pivot chain one per delay.
    EarlyPublish,
    /// As `Censor`, with blocks that reference everything from a parent that is about to be final.
    Decoy,
    /// As `Restart`, but also displaces the honest blocks on its own forks.
    Stall,
    /// As `Censor`, with blocks that pull dead forks, of `premined_block_count` blocks in all, into
    /// the epochs of honest blocks, so that those have no capacity to reference each other.
    Flood { premined_block_count: u32 },
    /// Keeps two forks at equal weight. It splits the signers only if the network delivers each
    /// block to the group of [`crate::get_favored_group`] first.
    Balance,
    /// As `Balance`, but lets one empty block become final per delay, and balances again above it.
    Rebalance,
    /// As `Balance`, but withholds one of the forks for `withholding_time` first.
    LateBalance {
        #[serde(with = "humantime_serde")]
        withholding_time: Duration,
    },
    /// Fills its chain with transfers of the funded test account `account`, and releases it every `withholding_time`.
    FullBlocks {
        account: u64,
        #[serde(with = "humantime_serde")]
        withholding_time: Duration,
    },
    /// As `Censor`, with a side chain of several epochs that only its own candidate references.
    Outscore,
    /// As `Censor`, but includes the pending transfers without each sender's first, so that all are skipped.
    Skip,
    /// As `Censor`, but includes each transaction after a quarter of the grace, to stay below the evidence.
    Throttle,
    /// Extends each required block by a decoy with only the oldest transaction, and by a heavier empty chain.
    PartialDecoy,
    /// Repeats every unfinalized transaction in one child of the oldest block that it can displace from.
    Orphan,
    /// Displaces the same deposits twice: just below the evidence, and then after a whole delay.
    StagedReorg,
    /// As `StagedReorg`, and offers a new block with the deposits on the chain that it displaced first.
    StagedDecoy,
    /// Displaces the deposits three times per grace, and repeats them in a block that it displaces next.
    RollingReorg,
    /// Alternates between two subtrees of leaves three times per grace, so that its chain does not grow.
    ShallowFlip,
    /// Withholds a lead, and releases just enough of it to displace each honest block on arrival.
    Preempt,
    /// As `Preempt`, with slightly late own transfers in each block. The test account `account` funds them.
    Dilute { account: u64 },
    /// As `Preempt`, with own transfers that aged before a reorg. The test account `account` funds them.
    AgedSpends { account: u64 },
    /// Relays a transfer of the test account `account`, and mines an overdraft with the same nonce.
    /// The transfer stays pending only if the network withholds it from honest miners.
    Overdraft { account: u64 },
    /// As `Preempt`, with `sender_count` pending transfers that outrank every deposit. It uses twice as
    /// many funded test accounts, from `first_account`. `sender_count` transfers must fit in one body.
    CrowdOut { first_account: u64, sender_count: u64 },
    /// As `Censor`, with empty side blocks that all reference one body of `transaction_count` transfers.
    FanOut { transaction_count: u32 },
    /// Releases several forks from one block, each with the deposits and just enough weight.
    StackedForks(StackedForksConfig),
    /// Follows each of `stages` in turn, and then starts again.
    Sequence { stages: Vec<Stage> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StackedForksConfig {
    pub fork_count: usize,
    /// For how long each fork but the last is withheld, if it has the weight by then.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    #[serde(with = "humantime_serde")]
    pub last_interval: Duration,
    /// Above zero, every third block is a leaf with this many transfers without effect.
    pub leaf_transaction_count: u32,
    /// Whether it keeps the last fork and the one before it at equal weight, as `Balance` does.
    pub is_balancing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stage {
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// If absent, the miner mines nothing.
    pub strategy: Option<Strategy>,
}

impl Strategy {
    /// Returns whether `is_match` holds for this strategy or for one of its stages.
    pub fn includes(&self, is_match: fn(&Self) -> bool) -> bool {
        let Self::Sequence { stages } = self else { return is_match(self) };
        stages.iter().flat_map(|stage| &stage.strategy).any(|it| it.includes(is_match))
    }

    /// Returns the strategy that follows each of `stages` for its duration, and pauses for a `None`.
    pub fn create_sequence(stages: impl IntoIterator<Item = (Duration, Option<Self>)>) -> Self {
        let stages = stages.into_iter().map(|(duration, strategy)| Stage { duration, strategy });
        Self::Sequence { stages: stages.collect() }
    }

    /// Returns every strategy that aims to keep deposits from becoming final and needs no control
    /// of the network, with its name.
    pub fn list_censoring() -> Vec<(&'static str, Self)> {
        vec![
            ("censor", Self::Censor),
            ("withhold", Self::Withhold),
            ("flip", Self::Flip),
            ("restart", Self::Restart),
            ("merging_restart", Self::MergingRestart),
            ("bush", Self::Bush),
            ("early_publish", Self::EarlyPublish),
            ("decoy", Self::Decoy),
            ("stall", Self::Stall),
            ("flood", Self::Flood { premined_block_count: 10_000 }),
            ("outscore", Self::Outscore),
            ("skip", Self::Skip),
            ("throttle", Self::Throttle),
            ("partial_decoy", Self::PartialDecoy),
            ("orphan", Self::Orphan),
            ("staged_reorg", Self::StagedReorg),
            ("staged_decoy", Self::StagedDecoy),
            ("preempt", Self::Preempt),
            ("rolling_reorg", Self::RollingReorg),
            ("shallow_flip", Self::ShallowFlip),
        ]
    }

    /// Returns the strategies that sign transfers of their own, with their names. `account` is a funded
    /// test account that nobody else uses.
    pub fn list_spending(account: u64) -> Vec<(&'static str, Self)> {
        vec![
            ("dilute", Self::Dilute { account }),
            ("aged_spends", Self::AgedSpends { account }),
            ("overdraft", Self::Overdraft { account }),
            ("fan_out", Self::FanOut { transaction_count: 64 }),
        ]
    }

    /// Returns the strategy that releases one empty private fork after another, each after `duration`.
    pub fn create_repeated_fork(duration: Duration) -> Self {
        let release = ReleaseTrigger::After(duration);
        Self::PrivateFork(PrivateForkConfig { release, repeats: true, ..Default::default() })
    }

    /// As [`Self::create_repeated_fork`], but each fork repeats the transactions that it displaces.
    pub fn create_copying_fork(duration: Duration) -> Self {
        Self::PrivateFork(PrivateForkConfig {
            release: ReleaseTrigger::After(duration),
            repeats: true,
            copies_transactions: true,
            ..Default::default()
        })
    }
}

/// Miners with equal configuration, seed and hash rate derive the same fork, provided that
/// `fork_point` is a `Height` and the fork reads no public transaction. A pool of processes can
/// thus release one fork to many nodes without a side channel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PrivateForkConfig {
    pub fork_point: ForkPoint,
    pub release: ReleaseTrigger,
    /// Empty blocks that the fork has from the start, in addition to those of its hash rate.
    pub premined_block_count: u32,
    /// Whether the fork repeats the public chain's transactions, except the double-spent ones.
    pub copies_transactions: bool,
    /// Validly signed transfers without effect that each block carries.
    pub filler_transaction_count: u32,
    /// Whether all blocks carry the same filler, which is then signed and held only once.
    pub reuses_filler: bool,
    /// Test accounts whose public transfers the fork replaces by transfers to the sender itself.
    pub double_spend_accounts: Vec<u64>,
    /// Subtracted from each block's timestamp.
    #[serde(with = "humantime_serde")]
    pub backdate: Duration,
    /// Each announcement of the fork goes to this many peers, drawn at random; by default to all.
    pub announced_peer_count: Option<usize>,
    /// How often a released fork is announced again.
    pub replay_count: u32,
    #[serde(with = "humantime_serde")]
    pub replay_interval: Duration,
    /// Whether a new fork starts after each release, until `end`.
    pub repeats: bool,
    /// Whether to answer with headers, instead of `NoCommonAncestor`, a peer whose checkpoint has
    /// passed the fork point.
    pub sends_dead_headers: bool,
    /// Whether, after a release, a new peer that is far behind is shown the fork and no certificate.
    pub hides_certificates: bool,
}

/// The public pivot block from which a fork starts, read when it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForkPoint {
    /// The fork falls below the checkpoint if it is withheld for longer than the delay.
    #[default]
    Tip,
    /// This many blocks below the tip.
    BelowTip(u64),
    /// This many blocks below the newest checkpoint's pivot block.
    BelowCheckpoint(u64),
    /// At this pivot height, or at the tip if that is lower. Height 0 is genesis.
    Height(u64),
}

/// When a fork is released before `end`. Every trigger but `AtEnd` also waits until the fork is
/// heavier than the public branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseTrigger {
    #[default]
    AtEnd,
    /// Once the public pivot chain has this many blocks above the fork point.
    Depth(u64),
    /// Once the fork has been mined for this long.
    After(#[serde(with = "humantime_serde")] Duration),
    /// When the first competing block becomes eligible, so that the fork races its certificate.
    #[serde(rename = "rival_eligible")]
    CompetitorEligible,
    /// As soon as a checkpoint has passed the fork point.
    #[serde(rename = "rival_certified")]
    CompetitorCertified,
}
