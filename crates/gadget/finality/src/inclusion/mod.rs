//! A signer's part of the inclusion rules, for any chain. Rules I1 to I7.

mod chain;
mod choice;
mod evidence;
mod thresholds;
mod tracker;
mod tree;
mod window;

use std::time::Duration;

pub use chain::{ChildBlock, Consumption, InclusionChain, InclusionSource, Resource};
pub use choice::Objection;
use pawl_certificate::{Hash, Parameters};
use pawl_store::StoreResult;
use tracing::{debug, warn};
pub(crate) use window::{compute_window, is_defending, load_window, save_window};

use self::{
    evidence::Evidence,
    thresholds::{PROPOSER_DEPTH, SIGNER_DEPTH, Thresholds},
    tracker::{Interval, Tracker},
    tree::{BlockTree, ConsumptionCache},
};
use crate::election::HeightContext;

/// The fraction of the evidence for a proposal at which a signer accepts it.
const SIGNER_EVIDENCE_LEVEL: f64 = 0.75;
/// Updates per margin, without and with evidence or defense.
const IDLE_UPDATES: u32 = 2;
const ALERT_UPDATES: u32 = 8;

/// What the monitor knows of the newest executed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DefenseContext {
    pub parameters: Parameters,
    pub is_defending: bool,
    /// The open required block, or else the checkpoint's pivot block.
    pub base_hash: Hash,
}

impl From<&HeightContext> for DefenseContext {
    fn from(context: &HeightContext) -> Self {
        Self {
            parameters: context.parameters,
            is_defending: context.is_defending(),
            base_hash: context.parent.required_block.unwrap_or(context.get_parent_pivot().hash),
        }
    }
}

/// The inputs of the last update.
#[derive(Clone, Copy, Debug)]
struct Snapshot {
    time: Duration,
    context: DefenseContext,
    stored_block_count: u64,
    can_reach_quorum: bool,
}

/// Tracks transactions, collects evidence, and selects and checks required blocks.
#[derive(Debug, Default)]
pub struct InclusionMonitor {
    tracker: Tracker,
    evidence: Evidence,
    cache: ConsumptionCache,
    snapshot: Option<Snapshot>,
    next_update_time: Duration,
    last_block_time: Duration,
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
        can_reach_quorum: impl FnOnce() -> bool,
    ) -> StoreResult<Option<Duration>> {
        let stored_block_count = chain.count_stored_blocks();
        let is_active = self.is_alert(&context) || self.tracker.count_entries() > 0;
        if !is_active && self.snapshot.is_some_and(|it| it.stored_block_count == stored_block_count)
        {
            self.selected_block = None;
            return Ok(None);
        }
        let is_outdated = (self.is_alert(&context) || self.selected_block.is_some())
            && self.snapshot.is_none_or(|it| it.context != context);
        if now >= self.next_update_time || is_outdated {
            let can_reach_quorum = can_reach_quorum();
            self.update_state(
                chain,
                Snapshot { time: now, context, stored_block_count, can_reach_quorum },
            )?;
        }
        Ok(Some(self.next_update_time))
    }

    /// Rule I6. Returns the strict descendant of the base that a proposal should require.
    pub fn get_selected_block(&self) -> Option<Hash> {
        self.selected_block
    }

    /// Returns the number of tracked transactions.
    pub fn count_tracked(&self) -> usize {
        self.tracker.count_entries()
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
        let Some(snapshot) = self.snapshot else { return Ok(Err(Objection::NoEvidence)) };
        if let Some((_, result)) =
            self.last_check.filter(|it| it.0 == key && snapshot.context == context)
        {
            return Ok(result);
        }
        let stored_block_count = chain.count_stored_blocks();
        let snapshot = Snapshot { time: now, context, stored_block_count, ..snapshot };
        let base_height = self.update_state(chain, snapshot)?;
        let result = match base_height.filter(|_| self.is_alert(&context)) {
            Some(base_height) => self.check_coverage(chain, &context, base_height, key)?,
            None => Err(Objection::NoEvidence),
        };
        if let Err(objection) = result {
            debug!(%required, round_change_count, ?objection, "deferred a required block");
        }
        self.last_check = Some((key, result));
        Ok(result)
    }

    fn is_alert(&self, context: &DefenseContext) -> bool {
        context.is_defending || self.evidence.get_level() >= SIGNER_EVIDENCE_LEVEL
    }

    /// Returns the height of the base, unless that block is missing.
    fn update_state(
        &mut self,
        chain: &mut dyn InclusionSource,
        snapshot: Snapshot,
    ) -> StoreResult<Option<u64>> {
        let Snapshot { time: now, context, .. } = snapshot;
        let thresholds = Thresholds::new(&context.parameters);
        let elapsed = self.measure_interval(snapshot, &thresholds);
        let update_count = if self.is_alert(&context) { ALERT_UPDATES } else { IDLE_UPDATES };
        self.next_update_time = now + thresholds.margin / update_count;
        (self.selected_block, self.last_check) = (None, None);

        let Some(mut chain) = chain.open_inclusion_chain()? else { return Ok(None) };
        let Some(base_height) = chain.get_block_height(&context.base_hash)? else {
            return Ok(None);
        };
        self.tracker.update_entries(&*chain, &thresholds, (now, elapsed), base_height)?;
        let previous_level = self.evidence.get_level();
        match context.is_defending {
            true => self.evidence = Evidence::default(),
            false => self.evidence.update_level(&self.tracker, &thresholds, elapsed.duration),
        }
        let has_evidence = self.evidence.get_level() >= 1.0;
        if has_evidence && previous_level < 1.0 {
            warn!("mined transactions are kept from finality; proposing to start defense");
        }
        if context.is_defending || has_evidence {
            let (base, depth) =
                ((context.base_hash, base_height), thresholds.margin * PROPOSER_DEPTH);
            let mut tree = BlockTree::from_pivot_chain(&*chain, &self.tracker, base, depth)?;
            if tree.needs_side_blocks(&thresholds) {
                tree.add_side_blocks(&mut *chain, &self.tracker, &mut self.cache)?;
            }
            let hash = tree.nodes[choice::select_block(&tree, &thresholds)].block.hash;
            self.selected_block = (hash != context.base_hash).then_some(hash);
        } else {
            self.cache = ConsumptionCache::default();
        }
        Ok(Some(base_height))
    }

    /// Rule I2. Replaces the snapshot, and returns what the time since the last one adds to an age.
    fn measure_interval(&mut self, snapshot: Snapshot, thresholds: &Thresholds) -> Interval {
        let previous = self.snapshot.replace(snapshot).unwrap_or(snapshot);
        let block_count = snapshot.stored_block_count - previous.stored_block_count;
        if block_count > 0 {
            self.last_block_time = snapshot.time;
        }
        // A longer interval means that this process was suspended.
        let duration = (snapshot.time - previous.time).min(thresholds.margin);
        if !(previous.can_reach_quorum && snapshot.can_reach_quorum) {
            // This takes back the time that links need to time out in a partition.
            self.tracker.reduce_ages(duration);
            return Interval::default();
        }
        let is_mining = snapshot.time <= self.last_block_time + thresholds.grace;
        if is_mining { Interval { duration, block_count } } else { Interval::default() }
    }

    fn check_coverage(
        &mut self,
        chain: &mut dyn InclusionSource,
        context: &DefenseContext,
        base_height: u64,
        (required, round_change_count): (Hash, u32),
    ) -> StoreResult<Result<(), Objection>> {
        let thresholds = Thresholds::new(&context.parameters);
        let tolerance = thresholds.compute_tolerance(round_change_count);
        let Some(mut chain) = chain.open_inclusion_chain()? else {
            return Ok(Err(Objection::NoEvidence));
        };
        let height = chain.get_block_height(&required)?.expect("a live block is stored");
        let pivot_chain = chain.get_pivot_chain();
        let is_pivot = height <= pivot_chain.get_height_range().1
            && pivot_chain.get_timed_block(height)?.0.hash == required;
        let depth = if is_pivot {
            thresholds.margin * PROPOSER_DEPTH
        } else {
            thresholds.margin * SIGNER_DEPTH + tolerance
        };
        let base = (context.base_hash, base_height);
        let mut tree = BlockTree::from_pivot_chain(&*chain, &self.tracker, base, depth)?;
        let find_index =
            |tree: &BlockTree| tree.nodes.iter().position(|it| it.block.hash == required);
        if height <= tree.root_height {
            return Ok(if is_pivot { Ok(()) } else { Err(Objection::DeepFork) });
        }
        if tree.needs_side_blocks(&thresholds) || find_index(&tree).is_none() {
            tree.add_side_blocks(&mut *chain, &self.tracker, &mut self.cache)?;
        }
        Ok(find_index(&tree)
            .ok_or(Objection::DeepFork)
            .and_then(|index| choice::check_block(&tree, index, &thresholds, tolerance)))
    }
}
