//! Overdue blocks, and the choice and the check of a required block.

use std::{collections::BTreeMap, sync::Arc};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    Dag,
    ancestry::PastQuery,
    pivot_time::convert_to_nanoseconds,
    record::{Index, Record},
};

/// Rule I2. The pending blocks in the past of a possible required block. Ages are in nanoseconds.
#[derive(Clone, Copy, Default)]
struct Coverage {
    block_count: u128,
    age_sum: u128,
    max_age: u64,
}

impl Coverage {
    fn add_block(&mut self, age: u64) {
        self.block_count += 1;
        self.age_sum += u128::from(age);
        self.max_age = self.max_age.max(age);
    }
}

/// Rule I1. Decides which blocks are pending: in the past of neither the proposed pivot block nor
/// the newest eligible block.
struct PendingQuery<'a> {
    proposed_past: PastQuery<'a>,
    eligible_height: u64,
}

impl PendingQuery<'_> {
    fn contains(&mut self, block: &Record) -> StoreResult<bool> {
        let is_eligible =
            block.pivot_merger.is_some_and(|merger| merger.height <= self.eligible_height);
        Ok(!is_eligible && !self.proposed_past.contains(block)?)
    }
}

impl Dag {
    /// Returns the block that a proposal for the live block `pivot` should require, if any block is
    /// overdue. If none is, it visits only the blocks of the last confirmation delay.
    pub fn select_required_block(&self, pivot: &Hash) -> StoreResult<Option<Hash>> {
        // Rule I3.
        let Some(mut pending) = self.create_pending_query(pivot)? else { return Ok(None) };
        let best = self.find_best_candidate(&mut pending, self.get_overdue_age(), 0)?;
        best.map(|(index, _)| Ok(self.get_record(index)?.hash)).transpose()
    }

    /// Returns whether a proposal for `pivot` may open a requirement for the stored block `required`,
    /// with tolerance for lag.
    pub fn check_required_block(&self, pivot: &Hash, required: &Hash) -> StoreResult<bool> {
        // Rule I4.
        let Some(mut pending) = self.create_pending_query(pivot)? else { return Ok(false) };
        let Some(required) = self.find_record(required)? else { return Ok(false) };
        let limit = self.get_max_epoch_blocks() / 2;
        let past = self.collect_past(&[required.index], limit, |block| Ok(block.is_final()))?;
        let mut coverage = Coverage::default();
        for index in past.unwrap_or_default() {
            let block = self.get_record(index)?;
            if pending.contains(&block)? {
                coverage.add_block(self.compute_age(&block));
            }
        }
        let tolerance = convert_to_nanoseconds(self.parameters.get_inclusion_grace()) / 2;
        if coverage.max_age <= self.get_overdue_age() - tolerance {
            return Ok(false);
        }
        let overdue_age = self.get_overdue_age().saturating_add(tolerance);
        let best = self.find_best_candidate(&mut pending, overdue_age, tolerance)?;
        let tolerated_sum = coverage.age_sum + coverage.block_count * u128::from(tolerance);
        Ok(best.is_none_or(|(_, best)| tolerated_sum >= best.age_sum))
    }

    fn get_overdue_age(&self) -> u64 {
        let parameters = &self.parameters;
        convert_to_nanoseconds(
            parameters.get_confirmation_delay() + parameters.get_inclusion_grace(),
        )
    }

    fn compute_age(&self, block: &Record) -> u64 {
        self.state.clock - block.first_seen
    }

    fn create_pending_query(&self, pivot: &Hash) -> StoreResult<Option<PendingQuery<'_>>> {
        let Some(pivot) = self.find_live_record(pivot)? else { return Ok(None) };
        let proposed_past = PastQuery::new(self, pivot)?;
        Ok(Some(PendingQuery { proposed_past, eligible_height: self.find_eligible_height()? }))
    }

    /// Returns, in arrival order, the oldest unmerged blocks and the first epochs above
    /// `pivot_height`: two epoch limits of each.
    fn collect_window(&self, pivot_height: u64) -> StoreResult<Vec<Index>> {
        let limit = 2 * self.get_max_epoch_blocks();
        let mut window = Vec::new();
        for height in pivot_height + 1..=self.state.tip.height {
            if window.len() >= limit {
                break;
            }
            window.extend(self.get_pivot_record(height)?.iter_epoch());
        }
        window.extend(self.scan_unmerged(0, limit)?);
        window.sort_unstable();
        Ok(window)
    }

    /// Returns the block with the greatest age sum among those that are at least `minimum_age` old,
    /// cover a block older than `overdue_age` and have an unfinalized past within half an epoch.
    fn find_best_candidate(
        &self,
        pending: &mut PendingQuery,
        overdue_age: u64,
        minimum_age: u64,
    ) -> StoreResult<Option<(Index, Coverage)>> {
        let mut has_overdue_block = false;
        for index in self.collect_window(pending.eligible_height)? {
            let block = self.get_record(index)?;
            has_overdue_block = self.compute_age(&block) > overdue_age;
            if !has_overdue_block || pending.contains(&block)? {
                break;
            }
            has_overdue_block = false;
        }
        if !has_overdue_block {
            return Ok(None);
        }

        // Bit i of a past, and element i of `pending_ages`, stand for the i-th block of the window.
        let mut pasts = BTreeMap::new();
        let mut pending_ages = Vec::new();
        let mut best: Option<(Index, Coverage)> = None;
        for index in self.collect_window(self.state.checkpoint.height)? {
            let block = self.get_record(index)?;
            let age = self.compute_age(&block);
            if age < minimum_age {
                break;
            }
            let Some(past) = self.combine_pasts(&block, pending_ages.len(), &pasts)? else {
                continue;
            };
            pending_ages.push(pending.contains(&block)?.then_some(age));
            let mut coverage = Coverage::default();
            for (word_index, mut word) in past.iter().copied().enumerate() {
                while word != 0 {
                    if let Some(age) =
                        pending_ages[64 * word_index + word.trailing_zeros() as usize]
                    {
                        coverage.add_block(age);
                    }
                    word &= word - 1;
                }
            }
            pasts.insert(index, past);
            if coverage.max_age > overdue_age
                && best.is_none_or(|(_, best)| coverage.age_sum >= best.age_sum)
            {
                best = Some((index, coverage));
            }
        }
        Ok(best)
    }

    /// Returns the unfinalized past of `block` as a bit set in which its own bit is `position`, or
    /// `None` if it exceeds half an epoch or `pasts` lacks an unfinalized dependency.
    fn combine_pasts(
        &self,
        block: &Arc<Record>,
        position: usize,
        pasts: &BTreeMap<Index, Vec<u64>>,
    ) -> StoreResult<Option<Vec<u64>>> {
        let mut past = vec![0_u64; position / 64 + 1];
        past[position / 64] = 1 << (position % 64);
        for dependency in block.iter_dependencies() {
            if let Some(dependency_past) = pasts.get(&dependency) {
                past.iter_mut().zip(dependency_past).for_each(|(word, other)| *word |= other);
            } else if !self.get_record(dependency)?.is_final() {
                return Ok(None);
            }
        }
        let block_count: usize = past.iter().map(|word| word.count_ones() as usize).sum();
        Ok((block_count <= self.get_max_epoch_blocks() / 2).then_some(past))
    }
}
