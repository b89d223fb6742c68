//! Measures for how long other members have followed a fork that contests this signer's pivot chain. Rule I3.
//!
//! Under a balancing miner each signer's own pivot chain consumes every transaction, so none is late. But the
//! members on the fork that loses will be late by up to its age. A fork that no member follows
//! costs no time, whatever its weight, and only the members can tell the two apart.

use std::{collections::BTreeMap, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    InclusionChain,
    fork::{ContestedBlock, find_contested_blocks},
    thresholds::Thresholds,
    tracker::Interval,
};

/// A dispute that is evidence has lasted this many margins. Honest forks on slow links, and the losing
/// side of a partition, mostly converge sooner.
const MIN_DISPUTE_MARGINS: u32 = 5;
/// Upper bound on the time that one report adds to a dispute, in margins.
const MAX_REPORT_GAP_MARGINS: u32 = 5;
/// Exceeds the number of contested blocks that one search can find.
const MAX_REPORTED_BLOCKS: usize = 32;
/// A side block adds this much to the depth of the search, and a pivot block subtracts one. A contesting
/// branch has a block for every two pivot blocks, so the search reaches its fork point.
const DEPTH_PER_SIDE_BLOCK: u64 = 4;

#[derive(Debug)]
pub(super) struct Dispute {
    block: ContestedBlock,
    /// The time for which members have reported a side root of `block`.
    pub duration: Duration,
    /// The time since the last such report.
    report_age: Option<Duration>,
    /// The age of `block` at that report.
    reported_block_age: Duration,
}

impl Dispute {
    /// Returns its fraction of the threshold for evidence.
    pub fn compute_level(&self, thresholds: &Thresholds) -> f64 {
        // A fork stays contested for a while after the last member has left it, but costs no more time.
        let duration = self.block.age.min(self.reported_block_age + thresholds.margin);
        let age = Interval { duration, block_count: self.block.block_count as u64 };
        let duration_level =
            self.duration.div_duration_f64(thresholds.margin * MIN_DISPUTE_MARGINS);
        age.compute_level(thresholds.grace_lateness).min(duration_level)
    }
}

#[derive(Debug, Default)]
pub(super) struct DisputeTable {
    /// By the height of the contested block, so that a dispute outlasts a reorg between its forks.
    disputes: BTreeMap<u64, Dispute>,
    /// The height of the tip at the last update, and how far below it a contested block can be.
    search_range: Option<(u64, u64)>,
    next_report_time: Duration,
    /// The report that is due, or empty.
    report: Vec<Hash>,
}

impl DisputeTable {
    pub fn is_empty(&self) -> bool {
        self.disputes.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Dispute> {
        self.disputes.values()
    }

    pub fn get_dispute(&self, height: u64) -> Option<&Dispute> {
        self.disputes.get(&height)
    }

    pub fn take_report(&mut self) -> Vec<Hash> {
        mem::take(&mut self.report)
    }

    /// Takes the contested blocks on the pivot chain of another member.
    pub fn receive_report(&mut self, hashes: &[Hash]) {
        let hashes = &hashes[..hashes.len().min(MAX_REPORTED_BLOCKS)];
        for dispute in self.disputes.values_mut() {
            if hashes.iter().any(|hash| dispute.block.side_roots.contains(hash)) {
                dispute.duration += dispute.report_age.replace(Duration::ZERO).unwrap_or_default();
                dispute.reported_block_age = dispute.block.age;
            }
        }
    }

    /// Adds `elapsed`, and returns the number of blocks that it visited.
    pub fn advance_time(
        &mut self,
        chain: &dyn InclusionChain,
        base: (Hash, u64),
        thresholds: &Thresholds,
        (now, elapsed): (Duration, Interval),
        new_block_count: u64,
    ) -> StoreResult<usize> {
        let tip_height = chain.get_pivot_chain().get_height_range().1;
        let depth = self.search_range.map_or(u64::MAX, |(previous_height, depth)| {
            let side_count = (previous_height + new_block_count).saturating_sub(tip_height);
            let gain = tip_height.saturating_sub(previous_height);
            (depth + DEPTH_PER_SIDE_BLOCK * side_count).saturating_sub(gain)
        });
        let min_block_count = thresholds.grace_lateness.block_count.div_ceil(2) as usize;
        let search = find_contested_blocks(chain, base, depth, min_block_count)?;
        // Side blocks may arrive long after their siblings, so only a complete search shows that there are few.
        let depth = match base.1.saturating_add(depth) >= tip_height {
            true => depth.min(DEPTH_PER_SIDE_BLOCK * search.side_block_count as u64),
            false => depth,
        };
        self.search_range = Some((tip_height, depth));

        let max_age = thresholds.margin * MAX_REPORT_GAP_MARGINS;
        let mut previous = mem::take(&mut self.disputes);
        for block in search.blocks {
            let (duration, report_age, reported_block_age) = previous
                .remove(&block.id.height)
                .map(|it| (it.duration, it.report_age, it.reported_block_age))
                .unwrap_or_default();
            let report_age = report_age.map(|age| max_age.min(age + elapsed.duration));
            let dispute = Dispute { block, duration, report_age, reported_block_age };
            self.disputes.insert(dispute.block.id.height, dispute);
        }
        if !self.disputes.is_empty() && now >= self.next_report_time {
            self.next_report_time = now + thresholds.margin;
            self.report = self.disputes.values().map(|it| it.block.id.hash).collect();
        }
        Ok(search.visited_count)
    }
}
