//! Overdue blocks, and the choice and the check of a required block.

use std::{sync::Arc, time::Duration};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    Dag,
    ancestry::PastQuery,
    pivot_time::convert_to_nanoseconds,
    record::{Index, Record},
};

/// Rule I2. What a block adds to the ledger above a base block.
#[derive(Clone, Copy, Default)]
struct Score {
    block_count: u128,
    /// The ages of the added blocks plus, under [`Scoring::WithPivotTimes`], the pivot times of those
    /// among the block and its ancestors that are on the pivot chain, in nanoseconds.
    time_sum: u128,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scoring {
    WithPivotTimes,
    /// Rule I8. Signers on different forks agree on ages, but not on pivot times.
    AgesOnly,
}

/// Rule I1. The ages, in nanoseconds, above which a pending block is overdue.
#[derive(Clone, Copy)]
struct OverdueAges {
    /// For a block outside the past of the tip.
    unmerged: u64,
    merged: u64,
}

impl Dag {
    /// Returns the block that a proposal for `pivot`, which is live or the checkpoint, should
    /// require, if any block is overdue. If none is, it visits only the blocks of the last delay.
    pub fn select_required_block(&self, pivot: &Hash) -> StoreResult<Option<Hash>> {
        // Rule I3.
        let overdue_age = self.get_overdue_age();
        let delay = convert_to_nanoseconds(self.parameters.get_confirmation_delay());
        // One reorg can keep a merged block waiting for a second delay.
        let ages = OverdueAges { unmerged: overdue_age, merged: overdue_age.saturating_add(delay) };
        let Some(base) = self.find_overdue_base(pivot, ages)? else { return Ok(None) };
        let best = self.find_best_descendant(&base, 0, Scoring::WithPivotTimes)?;
        let Some((hash, _)) = best else { return Ok(None) };
        Ok(self.adds_overdue_block(&base, &hash, ages)?.then_some(hash))
    }

    /// Returns whether a proposal for `pivot` may open a requirement for the stored block `required`,
    /// with tolerance for lag.
    pub fn check_required_block(&self, pivot: &Hash, required: &Hash) -> StoreResult<bool> {
        // Rule I4.
        let tolerance = convert_to_nanoseconds(self.parameters.get_inclusion_grace()) / 2;
        let overdue_age = self.get_overdue_age() - tolerance;
        let ages = OverdueAges { unmerged: overdue_age, merged: overdue_age };
        let Some(base) = self.find_overdue_base(pivot, ages)? else { return Ok(false) };
        Ok(self.adds_overdue_block(&base, required, ages)?
            && self.check_score(&base, required, tolerance, Scoring::WithPivotTimes)?)
    }

    /// Rule I8. Returns the block that a proposal should require, with a repeated pivot, if rounds
    /// that have failed for `failed_round_time` indicate a deadlock between forks.
    pub fn select_deadlock_block(&self, failed_round_time: Duration) -> StoreResult<Option<Hash>> {
        if convert_to_nanoseconds(failed_round_time) <= self.get_overdue_age() {
            return Ok(None);
        }
        let base = self.get_pivot_record(self.state.checkpoint.height)?;
        Ok(self.find_best_descendant(&base, 0, Scoring::AgesOnly)?.map(|(hash, _)| hash))
    }

    /// Rule I8. Returns whether a proposal with a repeated pivot may require the stored block
    /// `required`, after rounds have failed for `failed_round_time`.
    pub fn check_deadlock_block(
        &self,
        required: &Hash,
        failed_round_time: Duration,
    ) -> StoreResult<bool> {
        let excess = failed_round_time.saturating_sub(self.parameters.get_confirmation_delay());
        let grace = self.parameters.get_inclusion_grace();
        if excess <= grace / 2 {
            return Ok(false);
        }
        // The tolerance grows until it exceeds the network delay.
        let tolerance = convert_to_nanoseconds(excess.max(grace) / 2);
        let base = self.get_pivot_record(self.state.checkpoint.height)?;
        self.check_score(&base, required, tolerance, Scoring::AgesOnly)
    }

    /// Rule I8. Returns the part of `failed_round_time` that carries over to the next height: at
    /// most the time by which the oldest unfinalized block in the past of the tip is late.
    pub fn limit_failed_time(&self, failed_round_time: Duration) -> StoreResult<Duration> {
        if failed_round_time.is_zero() || self.state.required_block.is_some() {
            return Ok(Duration::ZERO);
        }
        let oldest = self.collect_epochs(self.state.checkpoint.height)?.into_iter().min();
        let Some(oldest) = oldest else { return Ok(Duration::ZERO) };
        let age = Duration::from_nanos(self.compute_age(&*self.get_record(oldest)?));
        let expected_age =
            self.parameters.get_confirmation_delay() + self.parameters.get_inclusion_grace() / 2;
        Ok(failed_round_time.min(age.saturating_sub(expected_age)))
    }

    /// Returns whether `required` strictly descends from `base` and scores nearly as high as every
    /// other descendant that is at least `tolerance` nanoseconds old.
    fn check_score(
        &self,
        base: &Record,
        required: &Hash,
        tolerance: u64,
        scoring: Scoring,
    ) -> StoreResult<bool> {
        let Some(mut block) = self.find_live_record(required)? else { return Ok(false) };
        let mut score = Score::default();
        while block.header.height > base.header.height {
            score = self.add_epoch(score, &block, scoring)?;
            block = self.get_record(block.parent)?;
        }
        if block.index != base.index || block.hash == *required {
            return Ok(false);
        }
        let tolerated_sum = score.time_sum + score.block_count * u128::from(tolerance / 4);
        let best = self.find_best_descendant(base, tolerance, scoring)?;
        Ok(best.is_none_or(|(_, best)| tolerated_sum >= best.time_sum))
    }

    fn get_overdue_age(&self) -> u64 {
        let parameters = &self.parameters;
        convert_to_nanoseconds(
            parameters.get_confirmation_delay() + parameters.get_inclusion_grace(),
        )
    }

    pub(super) fn compute_age(&self, block: &Record) -> u64 {
        self.state.clock.saturating_sub(block.first_seen)
    }

    fn is_overdue(&self, block: &Record, ages: OverdueAges) -> bool {
        self.compute_age(block)
            > if block.pivot_merger.is_some() { ages.merged } else { ages.unmerged }
    }

    /// Returns whether an epoch above the height of `base`, on the parent chain of the live block
    /// `candidate`, holds an overdue block. A requirement that adds none would keep the next one
    /// from opening for a delay.
    fn adds_overdue_block(
        &self,
        base: &Record,
        candidate: &Hash,
        ages: OverdueAges,
    ) -> StoreResult<bool> {
        let Some(mut block) = self.find_live_record(candidate)? else { return Ok(false) };
        let eligible_height = self.find_eligible_height()?;
        while block.header.height > base.header.height {
            for index in block.iter_epoch() {
                let member = self.get_record(index)?;
                let is_pending =
                    member.pivot_merger.is_none_or(|merger| merger.height > eligible_height);
                if is_pending && self.is_overdue(&member, ages) {
                    return Ok(true);
                }
            }
            block = self.get_record(block.parent)?;
        }
        Ok(false)
    }

    /// Rule I1. Returns the base of a proposal for `pivot`, if a block outside its past is overdue.
    /// The base is the newest eligible block if that descends from `pivot`, and otherwise `pivot`.
    fn find_overdue_base(
        &self,
        pivot: &Hash,
        ages: OverdueAges,
    ) -> StoreResult<Option<Arc<Record>>> {
        let Some(mut base) = self.find_extendable_record(pivot)? else { return Ok(None) };
        let eligible_height = self.find_eligible_height()?;
        if base.is_pivot() && base.header.height < eligible_height {
            base = self.get_pivot_record(eligible_height)?;
        }
        let mut base_past = PastQuery::new(self, base.clone())?;
        for index in self.collect_window(eligible_height)? {
            let block = self.get_record(index)?;
            if self.compute_age(&block) <= ages.unmerged {
                break;
            }
            if self.is_overdue(&block, ages) && !base_past.contains(&block)? {
                return Ok(Some(base));
            }
        }
        Ok(None)
    }

    /// Returns, in arrival order, the oldest unmerged blocks and the first epochs above
    /// `pivot_height`: two epoch limits of each.
    fn collect_window(&self, pivot_height: u64) -> StoreResult<Vec<Index>> {
        let mut window = self.collect_epochs(pivot_height)?;
        window.extend(self.scan_unmerged(0, 2 * self.get_max_epoch_blocks())?);
        window.sort_unstable();
        Ok(window)
    }

    /// Returns the first epochs of the pivot chain above `pivot_height`, up to two epoch limits.
    fn collect_epochs(&self, pivot_height: u64) -> StoreResult<Vec<Index>> {
        let mut blocks = Vec::new();
        for height in pivot_height + 1..=self.state.tip.height {
            if blocks.len() >= 2 * self.get_max_epoch_blocks() {
                break;
            }
            blocks.extend(self.get_pivot_record(height)?.iter_epoch());
        }
        Ok(blocks)
    }

    /// Returns the score of `block`, given that of its parent. A block's past is the union of the
    /// epochs of its parent chain, so no block counts twice.
    fn add_epoch(&self, mut score: Score, block: &Record, scoring: Scoring) -> StoreResult<Score> {
        if scoring == Scoring::WithPivotTimes && block.is_pivot() {
            score.time_sum += u128::from(self.compute_pivot_time(block));
        }
        for index in block.iter_epoch() {
            let member = self.get_record(index)?;
            // Blocks that were dead on arrival can be stockpiled without limit.
            if member.epoch.is_some() {
                score.block_count += 1;
                score.time_sum += u128::from(self.compute_age(&member));
            }
        }
        Ok(score)
    }

    /// Returns the strict descendant of `base` with the greatest score, among those that are at
    /// least `minimum_age` old.
    fn find_best_descendant(
        &self,
        base: &Record,
        minimum_age: u64,
        scoring: Scoring,
    ) -> StoreResult<Option<(Hash, Score)>> {
        let mut best: Option<(Hash, Score)> = None;
        let mut stack = Vec::from_iter(base.first_child.map(|child| (child, Score::default())));
        while let Some((index, parent_score)) = stack.pop() {
            let block = self.get_record(index)?;
            stack.extend(block.next_sibling.map(|sibling| (sibling, parent_score)));
            if self.compute_age(&block) < minimum_age {
                continue;
            }
            let score = self.add_epoch(parent_score, &block, scoring)?;
            if best.is_none_or(|(_, best)| score.time_sum >= best.time_sum) {
                best = Some((block.hash, score));
            }
            stack.extend(block.first_child.map(|child| (child, score)));
        }
        Ok(best)
    }
}
