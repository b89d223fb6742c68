//! A signer's part of the inclusion rules, for any chain. Rules I1 to I8.

mod chain;
mod choice;
mod dispute;
mod evidence;
mod fork;
mod schedule;
mod thresholds;
mod tracker;
mod tree;
mod window;

use std::time::Duration;

pub use chain::{
    ChildBlock, Consumption, ExcludedResource, Exclusion, InclusionChain, InclusionSource, Resource,
};
pub use choice::Objection;
use pawl_certificate::{Hash, Parameters};
use pawl_store::StoreResult;
use tracing::{debug, warn};
pub(crate) use window::{compute_window, is_defending, load_window, save_window};

use self::{
    evidence::Evidence,
    schedule::UpdateSchedule,
    thresholds::{PROPOSER_DEPTH, SIGNER_DEPTH, Thresholds},
    tracker::{Interval, Observation, Tracker},
    tree::{BlockTree, ConsumptionCache},
};
use crate::election::HeightContext;

/// Updates per margin, without and with evidence or defense.
const IDLE_UPDATES: u32 = 2;
const ALERT_UPDATES: u32 = 8;
/// After this many round changes, a signer gives up its own fork for one that contests it.
const DEADLOCK_ROUND_CHANGES: u32 = 3;

/// What the monitor knows of the newest executed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DefenseContext {
    pub parameters: Parameters,
    /// By the parameter, by a version before 5, or because the delay is short.
    pub tolerates_first_reorg: bool,
    pub is_defending: bool,
    /// The open required block, or else the checkpoint's pivot block.
    pub base_hash: Hash,
}

impl From<&HeightContext> for DefenseContext {
    fn from(context: &HeightContext) -> Self {
        Self {
            parameters: context.parameters,
            tolerates_first_reorg: context
                .parameters
                .is_first_reorg_tolerated(context.get_version())
                || thresholds::has_short_delay(&context.parameters),
            is_defending: context.is_defending(),
            base_hash: context.parent.required_block.unwrap_or(context.get_parent_pivot().hash),
        }
    }
}

/// Whether a signer's view of the chain can be evidence. Rule I2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignerCondition {
    /// It holds certificates that it has not executed.
    CatchingUp,
    /// It has a seat, and no links to a quorum.
    WithoutQuorum,
    Ready,
}

/// The inputs of the last update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Snapshot {
    time: Duration,
    context: DefenseContext,
    stored_block_count: u64,
    condition: SignerCondition,
}

/// Tracks transactions, collects evidence, and selects and checks required blocks.
#[derive(Debug, Default)]
pub struct InclusionMonitor {
    tracker: Tracker,
    evidence: Evidence,
    cache: ConsumptionCache,
    snapshot: Option<Snapshot>,
    /// The number of stored blocks at the last update, also if the chain had no view.
    attempted_block_count: Option<u64>,
    schedule: UpdateSchedule,
    total_work_count: u64,
    /// For how long this signer has been alert at the current base.
    alert_time: Duration,
    selected_block: Option<Hash>,
    /// The block and the round change count of the last check since the last update, and its result.
    last_check: Option<((Hash, u32), Result<(), Objection>)>,
}

impl InclusionMonitor {
    /// Follows `chain` if an update is due, and otherwise takes constant time. Returns when to call
    /// it again, unless only a new block or checkpoint can make an update due.
    pub fn advance_time(
        &mut self,
        chain: &mut dyn InclusionSource,
        context: DefenseContext,
        now: Duration,
        get_condition: impl FnOnce() -> SignerCondition,
    ) -> StoreResult<Option<Duration>> {
        let stored_block_count = chain.count_stored_blocks();
        let is_due = self.schedule.poll_update(now);
        let is_active = self.is_alert(&context) || self.tracker.count_entries() > 0;
        if !is_active && self.attempted_block_count == Some(stored_block_count) {
            self.selected_block = None;
            return Ok(None);
        }
        let is_outdated = (self.is_alert(&context) || self.selected_block.is_some())
            && self.snapshot.is_none_or(|it| it.context != context);
        if is_due || is_outdated {
            let condition = get_condition();
            if condition == SignerCondition::CatchingUp {
                self.selected_block = None;
                return Ok(None);
            }
            self.update_state(
                chain,
                Snapshot { time: now, context, stored_block_count, condition },
            )?;
        }
        Ok(Some(self.schedule.get_deadline()))
    }

    /// Rule I6. Returns the strict descendant of the base that a proposal should require.
    pub fn get_selected_block(&self) -> Option<Hash> {
        self.selected_block
    }

    /// Rule I3. Returns the contested pivot blocks, if a report of them to the other members is due.
    pub fn take_fork_report(&mut self) -> Option<Vec<Hash>> {
        Some(self.evidence.disputes.take_report()).filter(|hashes| !hashes.is_empty())
    }

    /// Takes the result of [`Self::take_fork_report`] from another member.
    pub fn receive_fork_report(&mut self, block_hashes: &[Hash]) {
        self.evidence.disputes.receive_report(block_hashes);
    }

    /// Returns the number of tracked transactions.
    pub fn count_tracked(&self) -> usize {
        self.tracker.count_entries()
    }

    /// Returns the number of transactions and blocks that all updates and checks have visited.
    pub fn get_work_count(&self) -> u64 {
        self.total_work_count
    }

    /// Rule I7. Checks `required`, a live strict descendant of the base, at a height that has had
    /// `round_change_count` round changes. A repeated call takes constant time until the next update.
    pub fn check_block(
        &mut self,
        chain: &mut dyn InclusionSource,
        (context, now): (DefenseContext, Duration),
        required: Hash,
        round_change_count: u32,
    ) -> StoreResult<Result<(), Objection>> {
        let key = (required, round_change_count);
        let Some(previous) = self.snapshot else { return Ok(Err(Objection::NoEvidence)) };
        if let Some((_, result)) =
            self.last_check.filter(|it| it.0 == key && previous.context == context)
        {
            return Ok(result);
        }
        let stored_block_count = chain.count_stored_blocks();
        let snapshot = Snapshot { time: now, context, stored_block_count, ..previous };
        if snapshot != previous {
            self.update_state(chain, snapshot)?;
        }
        let result = match self.snapshot == Some(snapshot) && self.is_alert(&context) {
            true => self.check_coverage(chain, (&context, now), key)?,
            false => Err(Objection::NoEvidence),
        };
        if let Err(objection) = result {
            debug!(%required, round_change_count, ?objection, "deferred a required block");
        }
        self.last_check = Some((key, result));
        Ok(result)
    }

    /// Returns whether this signer may accept a new required block.
    pub fn is_alert(&self, context: &DefenseContext) -> bool {
        context.is_defending || self.evidence.is_sufficient_for_signer()
    }

    fn record_work(&mut self, context: &DefenseContext, now: Duration, work_count: usize) {
        let update_count = if self.is_alert(context) { ALERT_UPDATES } else { IDLE_UPDATES };
        let interval = Thresholds::new(context).margin / update_count;
        self.schedule.record_update(now, interval, work_count);
        self.total_work_count += work_count as u64;
    }

    /// Replaces the snapshot, unless the chain has no view or lacks the base.
    fn update_state(
        &mut self,
        chain: &mut dyn InclusionSource,
        snapshot: Snapshot,
    ) -> StoreResult<()> {
        let Snapshot { time: now, context, .. } = snapshot;
        let (thresholds, is_saturated) = (Thresholds::new(&context), chain.is_saturated());
        (self.selected_block, self.last_check) = (None, None);
        self.attempted_block_count = Some(snapshot.stored_block_count);
        let Some((mut chain, base)) = open_chain(chain, &context)? else {
            self.schedule.record_failure(now, thresholds.margin / IDLE_UPDATES);
            return Ok(());
        };
        let is_still_alert = self.is_alert(&context)
            && self.snapshot.is_some_and(|it| it.context.base_hash == context.base_hash);
        let (elapsed, new_block_count) = self.measure_interval(snapshot, &thresholds);
        self.alert_time =
            if is_still_alert { self.alert_time + elapsed.duration } else { Duration::ZERO };
        // Signers on two forks certify neither, however much pivot time each fork has.
        let is_contested = fork::is_base_contested(&*chain, base)?;
        let max_pivot_time = if is_contested { thresholds.delay } else { Duration::MAX };
        let observation = Observation {
            now,
            elapsed,
            base_height: base.1,
            max_pivot_time,
            is_saturated,
            tolerates_first_reorg: context.tolerates_first_reorg,
        };
        let mut work_count = self.tracker.update_entries(&*chain, &thresholds, &observation)?;
        let had_evidence = self.evidence.is_sufficient_for_proposer();
        if context.is_defending {
            self.evidence = Evidence::default();
        } else {
            if !context.tolerates_first_reorg {
                let (disputes, time) = (&mut self.evidence.disputes, (now, elapsed));
                work_count +=
                    disputes.advance_time(&*chain, base, &thresholds, time, new_block_count)?;
            }
            self.evidence.update_level(&self.tracker, &thresholds, elapsed.duration);
        }
        let has_evidence = self.evidence.is_sufficient_for_proposer();
        if has_evidence && !had_evidence {
            warn!("mined transactions are kept from finality; proposing to start defense");
        }
        if context.is_defending || has_evidence {
            let depth = thresholds.margin * PROPOSER_DEPTH;
            let mut tree =
                BlockTree::from_pivot_chain(&*chain, &self.tracker, base, &thresholds, depth)?;
            if tree.needs_side_blocks(&thresholds) {
                work_count += tree.add_side_blocks(&mut *chain, &self.tracker, &mut self.cache)?;
            }
            work_count += tree.count_items();
            let mut index = choice::select_block(&tree, &thresholds);
            if index <= tree.tip_index && is_base_overdue(&*chain, &base.0, &thresholds)? {
                tree.apply_fallback();
                let side_index = choice::select_block(&tree, &thresholds);
                index = if side_index > tree.tip_index { side_index } else { index };
            }
            let hash = tree.nodes[index].block.hash;
            self.selected_block = (hash != context.base_hash).then_some(hash);
        } else {
            self.cache = ConsumptionCache::default();
        }
        self.record_work(&context, now, work_count);
        Ok(())
    }

    /// Rule I2. Replaces the snapshot, and returns what the time since the last one adds to an age,
    /// and the number of blocks that were stored in it.
    fn measure_interval(&mut self, snapshot: Snapshot, thresholds: &Thresholds) -> (Interval, u64) {
        let previous = self.snapshot.replace(snapshot).unwrap_or(snapshot);
        let block_count = snapshot.stored_block_count.saturating_sub(previous.stored_block_count);
        // A longer interval means that this signer was suspended, saturated or catching up.
        let elapsed = Interval { duration: snapshot.time - previous.time, block_count }
            .truncate(thresholds.margin);
        if [previous.condition, snapshot.condition].contains(&SignerCondition::WithoutQuorum) {
            // This takes back the time that links need to time out in a partition.
            self.tracker.reduce_ages(elapsed.duration);
            return (Interval::default(), block_count);
        }
        (elapsed, block_count)
    }

    fn check_coverage(
        &mut self,
        chain: &mut dyn InclusionSource,
        (context, now): (&DefenseContext, Duration),
        (required, round_change_count): (Hash, u32),
    ) -> StoreResult<Result<(), Objection>> {
        let thresholds = Thresholds::new(context);
        let tolerance = thresholds.compute_tolerance(round_change_count);
        let Some((mut chain, base)) = open_chain(chain, context)? else {
            return Ok(Err(Objection::NoEvidence));
        };
        let height = chain.get_block_height(&required)?.expect("a live block is stored");
        let pivot_chain = chain.get_pivot_chain();
        let is_pivot = height <= pivot_chain.get_height_range().1
            && pivot_chain.get_timed_block(height)?.0.hash == required;
        let depth = thresholds.margin * if is_pivot { PROPOSER_DEPTH } else { SIGNER_DEPTH };
        let mut tree =
            BlockTree::from_pivot_chain(&*chain, &self.tracker, base, &thresholds, depth)?;
        if is_pivot && height <= tree.root_height {
            return Ok(Ok(()));
        }
        let mut work_count = 0;
        if tree.needs_side_blocks(&thresholds) || !is_pivot {
            work_count = tree.add_side_blocks(&mut *chain, &self.tracker, &mut self.cache)?;
        }
        work_count += tree.count_items();
        let max_lead = thresholds.compute_max_lead(tolerance, self.alert_time);
        let check_index =
            |tree: &_, index| choice::check_block(tree, index, &thresholds, (tolerance, max_lead));
        let mut result = match tree.nodes.iter().position(|it| it.block.hash == required) {
            Some(index) => match check_index(&tree, index) {
                Err(_) if !is_pivot && is_base_overdue(&*chain, &base.0, &thresholds)? => {
                    tree.apply_fallback();
                    check_index(&tree, index)
                }
                result => result,
            },
            None => Err(Objection::DeepFork),
        };
        let is_deadlocked =
            result == Err(Objection::DeepFork) && round_change_count >= DEADLOCK_ROUND_CHANGES;
        if result.is_err()
            && !is_pivot
            && (is_deadlocked || !self.evidence.disputes.is_empty())
            && let Some(branch) = fork::find_contesting_branch(&*chain, &required, base)?
        {
            // The members on that branch lose as much time if this signer's own fork wins.
            let dispute_time = self.evidence.get_dispute_time(branch.height, &thresholds);
            let lead = branch
                .displaced_time
                .saturating_sub(branch.pivot_time.max(dispute_time.unwrap_or_default()));
            if lead <= max_lead
                && (dispute_time.is_some() || is_deadlocked && branch.height <= tree.root_height)
            {
                result = Ok(());
            }
        }
        self.record_work(context, now, work_count);
        Ok(result)
    }
}

/// Returns whether the blocks of all honest miners have had time to extend the base. A transaction that
/// none of them consumes must then no longer keep them from being required. Rule I8.
fn is_base_overdue(
    chain: &dyn InclusionChain,
    base_hash: &Hash,
    thresholds: &Thresholds,
) -> StoreResult<bool> {
    let children = chain.list_children(base_hash, tree::MAX_BLOCKS)?;
    Ok(children.iter().any(|child| child.age >= thresholds.delay * 3 / 4))
}

/// The view of a chain, with the hash and the height of the base.
type OpenChain<'a> = (Box<dyn InclusionChain + 'a>, (Hash, u64));

fn open_chain<'a>(
    source: &'a mut dyn InclusionSource,
    context: &DefenseContext,
) -> StoreResult<Option<OpenChain<'a>>> {
    let Some(chain) = source.open_inclusion_chain()? else { return Ok(None) };
    let base_height = chain.get_block_height(&context.base_hash)?;
    Ok(base_height.map(|height| (chain, (context.base_hash, height))))
}
