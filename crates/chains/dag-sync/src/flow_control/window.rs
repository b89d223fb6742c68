//! The blocks that the committee lacks, and the number of transactions that they may hold.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use pawl_certificate::{BlockId, Hash, PublicKey};

use super::committee_view::CommitteeView;

/// The window after an idle period, in transactions.
const MIN_WINDOW: usize = 2048;
/// The window also holds the recently acknowledged transactions, which decay with this time constant.
const DECAY_TIME: Duration = Duration::from_secs(2);
/// A large block that the committee has lacked for this long is *overdue*. Miners whose blocks spread much
/// more slowly each prefer their own branch.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The backlog stays limited for this long after a block was overdue.
const CONGESTION_TIME: Duration = Duration::from_secs(5);
/// The backlog may then exceed the recently acknowledged transactions by this many.
const MIN_BACKLOG_LIMIT: usize = 8192;
/// Beyond this many blocks, the oldest is forgotten.
const MAX_BLOCKS: usize = 1024;

/// A large block that the committee lacks, or a block with one in its past.
struct UnacknowledgedBlock {
    id: BlockId,
    dependencies: Vec<Hash>,
    /// The transactions of a large block, and otherwise zero.
    cost: usize,
    stored_at: Duration,
    holders: BTreeSet<PublicKey>,
}

impl UnacknowledgedBlock {
    fn find_overdue_time(&self) -> Option<Duration> {
        (self.cost > 0).then_some(self.stored_at + ACKNOWLEDGEMENT_TIMEOUT)
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// In the order of storing, in which a block's past precedes it.
    blocks: VecDeque<UnacknowledgedBlock>,
    /// The recently acknowledged transactions.
    acknowledged_count: f64,
    now: Duration,
    congested_until: Duration,
}

impl Window {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Takes a new block. Returns whether it or a block in its past needs an acknowledgement.
    pub fn add_block<'a>(
        &mut self,
        now: Duration,
        id: BlockId,
        dependencies: impl Iterator<Item = &'a Hash>,
        cost: usize,
    ) -> bool {
        let is_unacknowledged = |hash: &&Hash| self.blocks.iter().any(|it| it.id.hash == **hash);
        let dependencies = Vec::from_iter(dependencies.filter(is_unacknowledged).copied());
        if cost == 0 && dependencies.is_empty() {
            return false;
        }
        if self.blocks.len() == MAX_BLOCKS {
            self.blocks.pop_front();
        }
        let holders = BTreeSet::new();
        self.blocks.push_back(UnacknowledgedBlock {
            id,
            dependencies,
            cost,
            stored_at: now,
            holders,
        });
        true
    }

    /// Records that the member `key` has stored `hashes`, and so their past.
    pub fn add_holder(&mut self, key: PublicKey, hashes: &[Hash]) {
        for index in Vec::from_iter(self.iter_past(hashes).map(|(index, _)| index)) {
            self.blocks[index].holders.insert(key);
        }
    }

    /// Yields `hashes` and their past, newest first, with their indexes in `blocks`.
    fn iter_past(
        &self,
        hashes: &[Hash],
    ) -> impl Iterator<Item = (usize, &UnacknowledgedBlock)> + use<'_> {
        let mut past = BTreeSet::from_iter(hashes.iter().copied());
        self.blocks.iter().enumerate().rev().filter(move |(_, block)| {
            let is_in_past = past.remove(&block.id.hash);
            if is_in_past {
                past.extend(&block.dependencies);
            }
            is_in_past
        })
    }

    pub fn advance_time(&mut self, now: Duration) {
        self.acknowledged_count /= 1.0 + (now - self.now).div_duration_f64(DECAY_TIME);
        self.now = now;
    }

    /// Forgets the blocks that `committee` has, and those up to the checkpoint's `pivot_height`.
    pub fn release_blocks(&mut self, committee: &CommitteeView, pivot_height: u64, tip: Hash) {
        self.blocks.retain(|block| {
            let is_lacking = committee.lacks_block(&block.holders, Duration::ZERO);
            if !is_lacking {
                // A late block counts with the part that would have been on time.
                let lateness =
                    (self.now - block.stored_at).div_duration_f64(ACKNOWLEDGEMENT_TIMEOUT);
                self.acknowledged_count += block.cost as f64 / lateness.max(1.0);
            }
            is_lacking && block.id.height > pivot_height
        });
        // Members that have been silent since a block became overdue may be down or unreachable.
        let is_congested = self.iter_past(&[tip]).any(|(_, block)| {
            let overdue_at = block.find_overdue_time().filter(|time| *time < self.now);
            overdue_at.is_some_and(|time| committee.lacks_block(&block.holders, time))
        });
        if is_congested {
            self.congested_until = self.now + CONGESTION_TIME;
        }
    }

    /// Returns the transactions that the window leaves for a new block with `dependencies`.
    pub fn compute_free_space(&self, dependencies: &[Hash]) -> usize {
        let mut free_space = MIN_WINDOW + self.acknowledged_count as usize;
        for (_, block) in self.iter_past(dependencies) {
            if block.find_overdue_time().is_some_and(|time| time < self.now) {
                return 0;
            }
            free_space = free_space.saturating_sub(block.cost);
        }
        free_space
    }

    pub fn is_congested(&self) -> bool {
        self.now < self.congested_until
    }

    pub fn compute_backlog_limit(&self) -> usize {
        match self.is_congested() {
            true => MIN_BACKLOG_LIMIT + self.acknowledged_count as usize,
            false => usize::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::hash_value;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::flow_control::committee_view::tests::{create_key, create_view};

    const STEP: Duration = Duration::from_millis(10);

    /// A miner with an endless backlog fills each block as far as the window allows, for 60 s. The only member
    /// stores `capacity` transactions a second, and a fifth of its acknowledgements are lost. Returns the
    /// member's utilization, and its longest backlog in transactions.
    fn run_model(seed: u64, capacity: f64) -> (f64, f64) {
        let (mut rng, mut window) = (ChaCha8Rng::seed_from_u64(seed), Window::default());
        let (committee, mut tip) =
            (create_view(0, &[(300, true)]), BlockId { height: 0, hash: Hash::ZERO });
        // The time at which the member has stored each block.
        let mut queue = VecDeque::<(Duration, Hash)>::new();
        let (mut total_cost, mut max_backlog) = (0, 0_f64);
        for now in (0..6000).map(|step| STEP * step) {
            while let Some((_, hash)) = queue.pop_front_if(|(time, _)| *time + 10 * STEP <= now) {
                if rng.random_bool(0.8) {
                    window.add_holder(create_key(0), &[hash]);
                }
            }
            window.advance_time(now);
            window.release_blocks(&committee, 0, tip.hash);
            if rng.random_bool(0.1) {
                let (cost, parent) = (window.compute_free_space(&[tip.hash]), tip.hash);
                tip = BlockId { height: tip.height + 1, hash: hash_value("test", &tip.height) };
                window.add_block(now, tip, [parent].iter(), cost);
                let idle_at = queue.back().map_or(now, |it| it.0.max(now));
                let stored_at = idle_at + Duration::from_secs_f64(cost as f64 / capacity);
                queue.push_back((stored_at, tip.hash));
                max_backlog = max_backlog.max((stored_at - now).as_secs_f64() * capacity);
                total_cost += cost;
            }
        }
        (total_cost as f64 / capacity / 60.0, max_backlog)
    }

    #[test]
    fn member_of_any_speed_is_kept_busy_and_has_a_bounded_backlog() {
        for seed in 0..20 {
            for capacity in [300.0, 3000.0, 30_000.0, 300_000.0] {
                let (utilization, max_backlog) = run_model(seed, capacity);
                assert!(utilization > 0.6, "seed {seed}, capacity {capacity}: {utilization}");
                let limit = MIN_WINDOW as f64 + 3.0 * capacity;
                assert!(max_backlog <= limit, "seed {seed}, capacity {capacity}: {max_backlog}");
            }
        }
    }

    #[test]
    fn only_the_past_of_a_new_block_uses_its_window() {
        let (mut window, committee) = (Window::default(), create_view(0, &[(300, true)]));
        let [first, sibling, child] =
            [0, 1, 2].map(|index| BlockId { height: 1, hash: hash_value("test", &index) });
        window.add_block(Duration::ZERO, first, [].iter(), 500);
        window.add_block(Duration::ZERO, sibling, [].iter(), 300);
        window.add_block(Duration::ZERO, child, [first.hash].iter(), 0);
        assert_eq!(window.compute_free_space(&[child.hash]), MIN_WINDOW - 500);
        assert_eq!(window.compute_free_space(&[child.hash, sibling.hash]), MIN_WINDOW - 800);

        window.add_holder(create_key(0), &[child.hash]);
        window.advance_time(2 * ACKNOWLEDGEMENT_TIMEOUT);
        window.release_blocks(&committee, 0, child.hash);
        assert_eq!(window.compute_free_space(&[child.hash]), MIN_WINDOW + 250);
        assert_eq!((window.compute_free_space(&[sibling.hash]), window.is_congested()), (0, false));
        window.release_blocks(&committee, 0, sibling.hash);
        assert!(window.is_congested());
    }
}
