//! The draws and the suspension of protocol versions 1 and 2, which only stored chains still need.

use std::{cmp::Reverse, collections::BTreeMap, iter};

use pawl_certificate::{Hash, PublicKey, Seats, StakeTable};

use crate::{election::Handoff, sortition::draw_ticket, stake::Stake};

/// Draws `seat_count` independent seats, as version 1 does. Empty if `stake_table` holds no stake.
pub fn draw_cohort(
    seed: &Hash,
    term: u64,
    seat_count: Seats,
    stake_table: &StakeTable,
) -> Vec<PublicKey> {
    // Rule C6. Entry `i` owns the tickets from `range_ends[i - 1]` up to, excluding, `range_ends[i]`.
    let mut total_stake = 0;
    let mut range_ends = Vec::with_capacity(stake_table.entries.len());
    for entry in &stake_table.entries {
        total_stake += u128::from(entry.amount.0);
        range_ends.push(total_stake);
    }
    if total_stake == 0 {
        return Vec::new();
    }
    let draw_seat = |seat: Seats| {
        let ticket = draw_ticket(seed, term, seat, total_stake);
        stake_table.entries[range_ends.partition_point(|&end| end <= ticket)].public_key
    };
    (0..seat_count).map(draw_seat).collect()
}

/// Returns the seat holders of term 0, oldest cohort first. Empty if `stake_table` holds no stake.
pub fn apportion_seats(
    seat_count: Seats,
    cohort_size: Seats,
    stake_table: &StakeTable,
) -> Vec<PublicKey> {
    // Rule C2.
    let entries = &stake_table.entries;
    let total_stake = stake_table.sum_amounts();
    if total_stake == 0 {
        return Vec::new();
    }
    let scale_stake = |index: usize| u128::from(entries[index].amount.0) * u128::from(seat_count);
    let mut indexes: Vec<usize> = (0..entries.len()).collect();
    let mut holders: Vec<usize> = indexes
        .iter()
        .flat_map(|&index| iter::repeat_n(index, (scale_stake(index) / total_stake) as usize))
        .collect();
    indexes.sort_by_key(|&index| Reverse(scale_stake(index) % total_stake));
    holders.extend_from_slice(&indexes[..seat_count as usize - holders.len()]);
    holders.sort_unstable();

    let cohort_count = seat_count.div_ceil(cohort_size) as usize;
    (0..cohort_count)
        .flat_map(|cohort| holders.iter().skip(cohort).step_by(cohort_count))
        .map(|&index| entries[index].public_key)
        .collect()
}

/// Suspends every absent key whole, as version 1 does. Returns the amounts that the stake table omits.
pub(crate) fn suspend_without_cap(
    stakes: &mut BTreeMap<PublicKey, Stake>,
    absent_term: u64,
    handoff: &Handoff,
) -> BTreeMap<PublicKey, u64> {
    for key in &handoff.absent_keys {
        if let Some(stake) = stakes.get_mut(key) {
            stake.suspended_term.get_or_insert(absent_term);
        }
    }
    let suspended_stakes = stakes.values().filter(|stake| stake.suspended_term.is_some());
    suspended_stakes.map(|stake| (stake.public_key, stake.amount.0)).collect()
}
