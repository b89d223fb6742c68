//! The unfinalized transactions that a signer tracks, and their ages. Rules I1 and I2.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    time::Duration,
};

use indexmap::IndexMap;
use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{ExcludedResource, Exclusion, InclusionChain, Resource, thresholds::Thresholds};
use crate::pivot_time::PivotChain;

/// Upper bound on the entries between updates, apart from the half template: about 8 MiB.
pub(super) const MAX_ENTRIES: usize = 1 << 15;
/// The entries that outlast a pause, as evidence of a deadlock after it.
const PAUSE_ENTRY_COUNT: usize = 256;
/// Upper bound on the pivot blocks that are followed: 900 KiB.
const MAX_FOLLOWED_BLOCKS: u64 = 1 << 14;
/// An update reads no further pivot block once it has read this many resources.
const MAX_READ_RESOURCES: usize = 1 << 15;
/// Upper bound on the excused time of one entry, so that a censor cannot hide behind a flood.
const MAX_EXCUSED_TIME: Duration = Duration::from_secs(60);
/// Other miners can stay saturated for this long after the signer.
const SATURATION_HOLD_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Position {
    /// Listed by the update at `time`, with the flags of its [`ExcludedResource`].
    Excluded { time: Duration, is_transient: bool, is_referenced: bool },
    /// Consumed by this pivot block.
    Consumed(BlockId),
    /// Missing, since this time, from updates that had no room for it. The age is suspended.
    Suspended(Duration),
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub position: Position,
    pub age: Interval,
    /// `age` less `pivot_time`, with the blocks that had been stored when it last increased.
    pub lateness: Interval,
    /// Whether the last update increased `lateness`.
    is_increasing: bool,
    /// The greatest increase of `lateness` in one update, which is the cost of the deepest reorg.
    max_increase: Interval,
    /// The part of `lateness` that arose under overload, and is no evidence.
    pub excused_time: Duration,
    /// The part of `age` that arose while the entry was transient. It runs backward during a suspension.
    transient_time: Duration,
    /// Whether any exclusion has listed it as certain. `None` until it is excluded.
    is_certain: Option<bool>,
    /// That of the consuming block, or zero.
    pivot_time: Duration,
    /// Of the earlier pivot blocks that have consumed it, the one with the most pivot time, and that time.
    pub displaced_block: Option<(Hash, Duration)>,
    /// Decides which entries a full tracker keeps. A sender cannot predict it.
    priority: u32,
}

/// A duration, and the number of blocks that were stored during it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Interval {
    pub duration: Duration,
    pub block_count: u64,
}

impl Interval {
    fn extend(&mut self, other: Self) {
        self.duration += other.duration;
        self.block_count += other.block_count;
    }

    /// Returns at most `max_duration` of the interval, with the same fraction of its blocks.
    pub fn truncate(self, max_duration: Duration) -> Self {
        if self.duration <= max_duration {
            return self;
        }
        let block_count = self.block_count as f64 * max_duration.div_duration_f64(self.duration);
        Self { duration: max_duration, block_count: block_count as u64 }
    }

    /// Returns the lesser of the fractions of `threshold` that it reaches in time and in blocks.
    pub fn compute_level(self, threshold: Self) -> f64 {
        let block_level = self.block_count as f64 / threshold.block_count as f64;
        self.duration.div_duration_f64(threshold.duration).min(block_level)
    }

    fn saturating_sub(self, other: Self) -> Self {
        Self {
            duration: self.duration.saturating_sub(other.duration),
            block_count: self.block_count.saturating_sub(other.block_count),
        }
    }
}

/// The circumstances of one update.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub now: Duration,
    /// What the time since the last update adds to an age.
    pub elapsed: Interval,
    pub base_height: u64,
    /// Upper bound on the pivot time that counts against an age.
    pub max_pivot_time: Duration,
    pub is_saturated: bool,
    pub tolerates_first_reorg: bool,
}

impl Entry {
    /// Returns the lateness that one reorg does not explain.
    pub fn get_repeated_lateness(&self) -> Interval {
        self.lateness.saturating_sub(self.max_increase)
    }

    /// Subtracts `duration` from the age, and the same fraction of its blocks.
    fn reduce_age(&mut self, duration: Duration) {
        self.age = self.age.truncate(self.age.duration.saturating_sub(duration));
    }

    fn update_lateness(&mut self, observation: &Observation, is_overloaded: bool) {
        let pivot_time = self.pivot_time.min(observation.max_pivot_time);
        let duration = self.age.duration.saturating_sub(pivot_time);
        // A smaller increase is the difference between two readings of the clock.
        let is_increasing = duration > self.lateness.duration + observation.elapsed.duration / 2;
        self.is_increasing = is_increasing;
        let max_count = if is_increasing { u64::MAX } else { self.lateness.block_count };
        let lateness = Interval { duration, block_count: self.age.block_count.min(max_count) };
        let previous = mem::replace(&mut self.lateness, lateness);
        let increase = lateness.saturating_sub(previous);
        // A reorg that is undone explains no later lateness.
        self.max_increase.duration =
            self.max_increase.duration.saturating_sub(previous.saturating_sub(lateness).duration);
        if self.max_increase.duration.is_zero() {
            self.max_increase.block_count = 0;
        }
        if increase.duration > self.max_increase.duration {
            self.max_increase = increase;
        }
        if is_overloaded {
            self.excused_time = (self.excused_time + increase.duration).min(MAX_EXCUSED_TIME);
        }
    }

    /// Returns whether an honest block consumes it only if its own body has room.
    fn needs_room(&self) -> bool {
        matches!(self.position, Position::Excluded { is_referenced: false, .. })
    }

    /// Moves it to `position`, and records the block that has consumed it so far.
    fn set_position(&mut self, position: Position) {
        if let Position::Consumed(block) = mem::replace(&mut self.position, position)
            && self.displaced_block.is_none_or(|(_, time)| time <= self.pivot_time)
        {
            self.displaced_block = Some((block.hash, self.pivot_time));
        }
    }

    /// Returns whether its block has been on the pivot chain for longer than it is late, and it gets no later.
    pub fn is_settled(&self) -> bool {
        !self.is_increasing && self.pivot_time > self.lateness.duration
    }

    pub fn is_excluded(&self) -> bool {
        matches!(self.position, Position::Excluded { .. })
    }

    fn is_suspended(&self) -> bool {
        matches!(self.position, Position::Suspended(_))
    }
}

#[derive(Debug, Default)]
pub(super) struct Tracker {
    entries: IndexMap<Resource, Entry>,
    /// The newest pivot blocks above the base as of the last update, with their pivot times.
    pivot_blocks: VecDeque<(BlockId, Duration)>,
    /// Whether the newest pivot block that was read had no room for another transaction.
    is_tip_full: bool,
    /// Until this time, lateness is excused as a result of saturation.
    saturation_end: Duration,
    /// Whether a certain transaction is excluded and late by a delay. The uncertain ones may then be such
    /// that only a censor's blocks consume them, and they count in no rule.
    ignores_uncertain: bool,
}

impl Tracker {
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    fn is_active(&self, entry: &Entry) -> bool {
        !(entry.is_suspended() || self.ignores_uncertain && entry.is_certain == Some(false))
    }

    /// Yields the entries that are neither suspended nor ignored.
    pub fn iter_active(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| self.is_active(entry))
    }

    pub fn get_active(&self, resource: &Resource) -> Option<&Entry> {
        self.entries.get(resource).filter(|entry| self.is_active(entry))
    }

    pub fn contains(&self, resource: &Resource) -> bool {
        self.entries.contains_key(resource)
    }

    pub fn reduce_ages(&mut self, duration: Duration) {
        self.entries.values_mut().for_each(|entry| entry.reduce_age(duration));
    }

    /// Advances the ages, and follows the pivot chain above the base and the template. Returns the number
    /// of entries and resources that it visited.
    pub fn update_entries(
        &mut self,
        chain: &dyn InclusionChain,
        thresholds: &Thresholds,
        observation: &Observation,
    ) -> StoreResult<usize> {
        let (now, capacity) = (observation.now, chain.get_block_capacity());
        for entry in self.entries.values_mut().filter(|entry| !entry.is_suspended()) {
            entry.age.extend(observation.elapsed);
            if matches!(entry.position, Position::Excluded { is_transient: true, .. }) {
                entry.transient_time += observation.elapsed.duration;
            }
        }
        let first_new_index = self.follow_pivot_chain(chain, observation.base_height)?;
        let mut read_count = 0;
        for index in (first_new_index..self.pivot_blocks.len()).rev() {
            let (block, pivot_time) = self.pivot_blocks[index];
            let resources = chain.list_pivot_resources(block.height)?;
            if index + 1 == self.pivot_blocks.len() {
                self.is_tip_full = resources.len() >= capacity;
            }
            read_count += resources.len();
            for resource in resources {
                self.insert_entry(resource, now, pivot_time.min(thresholds.delay))
                    .set_position(Position::Consumed(block));
            }
            if read_count >= MAX_READ_RESOURCES {
                break;
            }
        }
        let Exclusion { resources, cost } = chain.find_exclusion(observation.base_height)?;
        let work_count = self.entries.len() + read_count + cost;
        for ExcludedResource { resource, is_certain, mut is_transient, mut is_referenced } in
            resources
        {
            let entry = self.insert_entry(resource, now, Duration::ZERO);
            if let Position::Excluded {
                time,
                is_transient: was_transient,
                is_referenced: was_referenced,
            } = entry.position
                && time == now
            {
                is_transient &= was_transient;
                is_referenced |= was_referenced;
            }
            entry.set_position(Position::Excluded { time: now, is_transient, is_referenced });
            entry.is_certain = entry.is_certain.max(Some(is_certain));
        }
        let max_suspension = 2 * (thresholds.delay + thresholds.grace);
        // Any other missing entry cannot take effect, and starts again if it returns.
        self.refresh_positions(observation, |resource, since| {
            now < since + max_suspension
                && (read_count >= MAX_READ_RESOURCES || chain.may_lack_room(resource))
        });
        self.drop_paused_entries(max_suspension);
        self.evict_entries();
        self.ignores_uncertain = self.entries.values().any(|entry| {
            entry.is_excluded()
                && entry.is_certain == Some(true)
                && entry.lateness.duration >= thresholds.delay
        });
        Ok(work_count)
    }

    fn insert_entry(&mut self, resource: Resource, now: Duration, age: Duration) -> &mut Entry {
        self.entries.entry(resource).or_insert_with(|| Entry {
            position: Position::Suspended(now),
            age: Interval { duration: age, block_count: 0 },
            lateness: Interval::default(),
            is_increasing: false,
            max_increase: Interval::default(),
            excused_time: Duration::ZERO,
            transient_time: Duration::ZERO,
            is_certain: None,
            pivot_time: Duration::ZERO,
            displaced_block: None,
            priority: BuildHasherDefault::<DefaultHasher>::new().hash_one((resource, now)) as u32,
        })
    }

    /// Updates `pivot_blocks`, and returns the index of the first one that is new.
    fn follow_pivot_chain(
        &mut self,
        chain: &dyn InclusionChain,
        base_height: u64,
    ) -> StoreResult<usize> {
        let pivot_chain = chain.get_pivot_chain();
        let (_, tip_height) = pivot_chain.get_height_range();
        let first_height = base_height.max(tip_height.saturating_sub(MAX_FOLLOWED_BLOCKS)) + 1;
        while self.pivot_blocks.pop_front_if(|(block, _)| block.height < first_height).is_some() {}
        while let Some((block, _)) = self.pivot_blocks.back()
            && (block.height > tip_height || pivot_chain.get_timed_block(block.height)?.0 != *block)
        {
            self.pivot_blocks.pop_back();
        }
        self.refresh_pivot_times(pivot_chain)?;
        let first_new_index = self.pivot_blocks.len();
        let next_height =
            self.pivot_blocks.back().map_or(first_height, |(last, _)| last.height + 1);
        for height in next_height..=tip_height {
            self.pivot_blocks.push_back(pivot_chain.get_timed_block(height)?);
        }
        Ok(first_new_index)
    }

    /// Reads only the first and the last block, unless their pivot times have grown by different
    /// amounts, as after a reorg and its reversal.
    fn refresh_pivot_times(&mut self, chain: &dyn PivotChain) -> StoreResult<()> {
        let measure_increase = |(block, pivot_time): &(BlockId, Duration)| {
            chain.get_timed_block(block.height).map(|it| it.1.saturating_sub(*pivot_time))
        };
        let first = self.pivot_blocks.front().map(measure_increase).transpose()?;
        let last = self.pivot_blocks.back().map(measure_increase).transpose()?;
        for timed_block in &mut self.pivot_blocks {
            timed_block.1 += first
                .filter(|_| first == last)
                .map_or_else(|| measure_increase(timed_block), Ok)?;
        }
        Ok(())
    }

    /// Drops the entries that are consumed up to the base. One that has been missing since some time
    /// is suspended if it `may_return`, and otherwise dropped.
    fn refresh_positions(
        &mut self,
        observation: &Observation,
        may_return: impl Fn(&Resource, Duration) -> bool,
    ) {
        let Observation { now, base_height, .. } = *observation;
        if observation.is_saturated {
            self.saturation_end = now + SATURATION_HOLD_TIME;
        }
        let (is_saturated, is_tip_full) = (now < self.saturation_end, self.is_tip_full);
        let blocks = &self.pivot_blocks;
        let find_pivot_time = |block: BlockId| {
            let offset = block.height.checked_sub(blocks.front()?.0.height)?;
            blocks.get(offset as usize).filter(|it| it.0 == block).map(|it| it.1)
        };
        self.entries.retain(|resource, entry| {
            let pivot_time = match entry.position {
                Position::Suspended(since) => {
                    let decrease = entry.transient_time.min(observation.elapsed.duration);
                    entry.transient_time -= decrease;
                    entry.reduce_age(decrease);
                    return may_return(resource, since);
                }
                Position::Consumed(block) if block.height <= base_height => return false,
                Position::Consumed(block) => find_pivot_time(block),
                Position::Excluded { time, .. } => (time == now).then_some(Duration::ZERO),
            };
            let Some(pivot_time) = pivot_time else {
                entry.set_position(Position::Suspended(now));
                entry.pivot_time = Duration::ZERO;
                return may_return(resource, now);
            };
            entry.pivot_time = pivot_time;
            let lacks_room =
                is_tip_full && (observation.tolerates_first_reorg || entry.needs_room());
            entry.update_lateness(observation, is_saturated || lacks_room);
            true
        });
    }

    /// Drops the oldest entries whose age trails their pivot time by `max_suspension`, and the old
    /// blocks below all entries, so that a pause takes constant memory.
    fn drop_paused_entries(&mut self, max_suspension: Duration) {
        let is_old = |(_, pivot_time): &(BlockId, Duration)| *pivot_time > max_suspension;
        if !self.pivot_blocks.front().is_some_and(is_old) {
            return;
        }
        let mut excess_count = self.entries.len().saturating_sub(PAUSE_ENTRY_COUNT);
        let mut min_height = self.pivot_blocks.back().map_or(0, |(tip, _)| tip.height);
        self.entries.retain(|_, entry| {
            if excess_count > 0 && entry.pivot_time > entry.age.duration + max_suspension {
                excess_count -= 1;
                return false;
            }
            if let Position::Consumed(block) = entry.position {
                min_height = min_height.min(block.height);
            }
            true
        });
        while self.pivot_blocks.pop_front_if(|it| is_old(it) && it.0.height < min_height).is_some()
        {
        }
    }

    /// Above [`MAX_ENTRIES`], keeps the excluded entries, a quarter of the limit by lateness, and a
    /// uniform sample of as many.
    fn evict_entries(&mut self) {
        if self.entries.len() > MAX_ENTRIES {
            let get_rank = |entry: &Entry| (entry.lateness.duration, entry.priority);
            let mut ranks = Vec::from_iter(self.entries.values().map(get_rank));
            let kept_count = MAX_ENTRIES / 4;
            let min_rank = *ranks.select_nth_unstable_by_key(kept_count, |it| Reverse(*it)).1;
            let min_priority = ranks.select_nth_unstable_by_key(kept_count, |it| Reverse(it.1)).1.1;
            self.entries.retain(|_, entry| {
                entry.is_excluded() || get_rank(entry) > min_rank || entry.priority > min_priority
            });
        }
        self.entries.shrink_to((4 * self.entries.len()).min(2 * MAX_ENTRIES));
    }
}
