use std::{collections::BTreeMap, ops::Range};

use pawl_certificate::{Address, Amount, PublicKey, hash_value};
use pawl_finality::{
    election::Handoff,
    sortition::draw_seats,
    stake::{Stake, TermStart, start_term},
};

use crate::fixture::{PARAMETERS, create_table, get_key};

const LOCK_TIME_MS: u64 = PARAMETERS.stake.lock_time_ms;

struct Registry {
    stakes: BTreeMap<PublicKey, Stake>,
    term: u64,
    handoff: Handoff,
}

impl Registry {
    fn new(version: u16, evidence_terms: u64, amounts: &[u64]) -> Self {
        let entries = create_table(amounts).entries.into_iter();
        let stakes =
            entries.map(|it| (it.public_key, Stake::new(it.public_key, Address::ZERO, it.amount)));
        let mut handoff = Handoff {
            version,
            parameters: PARAMETERS,
            genesis_keys: (0..amounts.len()).map(get_key).collect(),
            ..Handoff::default()
        };
        handoff.parameters.evidence_terms = evidence_terms;
        Self { stakes: stakes.collect(), term: 0, handoff }
    }

    fn end_term(&mut self, duration_ms: u64, absent_indexes: Range<usize>) -> TermStart {
        let member_keys = self.handoff.genesis_keys.clone();
        self.end_term_of_members(duration_ms, &member_keys, absent_indexes)
    }

    /// Only `member_keys` had seats in the term that ends.
    fn end_term_of_members(
        &mut self,
        duration_ms: u64,
        member_keys: &[PublicKey],
        silent_indexes: Range<usize>,
    ) -> TermStart {
        self.term += 1;
        self.handoff.time_ms += duration_ms;
        let silent_keys = Vec::from_iter(silent_indexes.map(get_key));
        (self.handoff.absent_keys, self.handoff.credited_keys) =
            member_keys.iter().copied().partition(|key| silent_keys.contains(key));
        let start = start_term(&mut self.stakes, self.term, &self.handoff);
        self.handoff.drawn_table = start.stake_table.clone();
        start
    }

    fn get_stake(&mut self, index: usize) -> &mut Stake {
        self.stakes.get_mut(&get_key(index)).unwrap()
    }
}

fn list_amounts(start: TermStart) -> Vec<u64> {
    start.stake_table.entries.iter().map(|entry| entry.amount.0).collect()
}

/// Returns the most seats of 8 of 40 equal keys, while as many others are isolated as leave a quorum.
fn measure_capture(version: u16) -> usize {
    let mut registry = Registry::new(version, 336, &[1000; 40]);
    let (mut first_victim, mut max_seats) = (40, 0);
    for term in 0..336 {
        let table = registry.end_term(LOCK_TIME_MS, first_victim..40).stake_table;
        let seat_keys = draw_seats(3, &hash_value("test", &term), term, 300, &table);
        let count_seats_below = |key| seat_keys.iter().filter(|holder| **holder < key).count();
        while first_victim > 8 && count_seats_below(get_key(first_victim - 1)) >= 201 {
            first_victim -= 1;
        }
        max_seats = max_seats.max(count_seats_below(get_key(8)));
    }
    max_seats
}

#[test]
fn isolating_honest_keys_captures_only_a_committee_of_version_1() {
    assert!(measure_capture(1) > 200);
    // Each of the eight keys has a quota of 300 / 36 seats.
    assert!((67..=72).contains(&measure_capture(2)));
}

#[test]
fn earlier_and_larger_suspensions_use_the_cap_first() {
    let mut registry = Registry::new(2, 336, &[30, 50, 60, 860]);
    assert_eq!(list_amounts(registry.end_term(1, 0..1)), [50, 60, 860]);
    assert_eq!(list_amounts(registry.end_term(1, 1..3)), [40, 860]);
    assert_eq!(list_amounts(registry.end_term(1, 3..4)), [40, 860]);
    assert_eq!(registry.get_stake(3).suspended_term, None);
    registry.get_stake(0).end_suspension();
    assert_eq!(list_amounts(registry.end_term(1, 3..4)), [30, 10, 860]);
}

/// Rule C19 would otherwise keep it out of the draw for good, if it is below one seat's share.
#[test]
fn wholly_suspended_key_stays_listed_in_version_3() {
    let mut registry = Registry::new(3, 336, &[1, 999]);
    registry.handoff.seated_keys = (0..2).map(get_key).collect();
    assert_eq!(list_amounts(registry.end_term(1, 0..1)), [0, 999]);
}

#[test]
fn only_the_suspended_part_is_released_after_the_evidence_period() {
    let mut registry = Registry::new(2, 2, &[320, 680]);
    // It last backs a seat in term 1, and terms 2 and 3 are the evidence terms.
    for _ in 0..3 {
        assert_eq!(list_amounts(registry.end_term(LOCK_TIME_MS, 0..1)), [220, 680]);
    }
    let start = registry.end_term(LOCK_TIME_MS, 0..1);
    assert_eq!(start.releases, [(Address::ZERO, Amount(100))]);
    assert_eq!(list_amounts(start), [130, 680]);
}

#[test]
fn short_terms_release_neither_unlocked_nor_suspended_stake_early() {
    let mut registry = Registry::new(2, 2, &[50, 70, 880]);
    registry.get_stake(1).unlocked_term = Some(0);
    registry.get_stake(1).last_seated_term = Some(1);
    // The lock time counts from the end of term 1, however long that term is.
    for duration_ms in [1, 5 * LOCK_TIME_MS, 0, 0, 0, 0, LOCK_TIME_MS - 1] {
        assert_eq!(registry.end_term(duration_ms, 0..1).releases, []);
    }
    assert_eq!(registry.end_term(1, 0..0).releases, [50, 70].map(|it| (Address::ZERO, Amount(it))));
    assert_eq!(registry.stakes.len(), 1);
}

#[test]
fn an_upgrade_keeps_suspensions_above_the_cap_and_starts_the_lock_time() {
    let mut registry = Registry::new(1, 4, &[600, 100, 300]);
    registry.get_stake(1).unlocked_term = Some(0);
    registry.get_stake(1).last_seated_term = Some(0);
    for (version, duration_ms) in [(1, 0), (1, 0), (1, 0), (2, 0), (2, 100 * LOCK_TIME_MS), (2, 1)]
    {
        registry.handoff.version = version;
        let start = registry.end_term(duration_ms, 0..1);
        assert_eq!(start.releases, []);
        assert_eq!(list_amounts(start), [300]);
    }
    assert_eq!(registry.end_term(LOCK_TIME_MS, 0..0).releases.len(), 2);
}

#[test]
fn suspended_stake_shrinks_with_the_cap_from_version_4() {
    for (version, expected_amounts) in [(3, [0, 0, 300]), (4, [20, 40, 300])] {
        let mut registry = Registry::new(version, 336, &[60, 40, 300, 600]);
        registry.handoff.seated_keys = (0..4).map(get_key).collect();
        assert_eq!(list_amounts(registry.end_term(1, 0..2)), [0, 0, 300, 600]);
        registry.get_stake(3).unlocked_term = Some(1);
        for _ in 0..2 {
            assert_eq!(list_amounts(registry.end_term(1, 0..2)), expected_amounts);
        }
    }
}

#[test]
fn version_4_keeps_a_suspension_that_began_without_a_cap() {
    let mut registry = Registry::new(1, 336, &[500, 500]);
    registry.handoff.seated_keys = (0..2).map(get_key).collect();
    assert_eq!(list_amounts(registry.end_term(1, 0..1)), [500]);
    registry.handoff.version = 4;
    for _ in 0..3 {
        assert_eq!(list_amounts(registry.end_term(1, 0..0)), [0, 500]);
    }
}

#[test]
fn excess_suspension_from_version_3_is_cut_in_version_5() {
    let mut registry = Registry::new(3, 336, &[100, 300, 600]);
    registry.handoff.seated_keys = (0..3).map(get_key).collect();
    registry.end_term(1, 0..1);
    registry.get_stake(2).unlocked_term = Some(1);
    registry.end_term(1, 0..1);
    for (version, expected_amounts) in [(4, [0, 300]), (5, [60, 300]), (5, [60, 300])] {
        registry.handoff.version = version;
        assert_eq!(list_amounts(registry.end_term(1, 0..1)), expected_amounts);
    }
}

#[test]
fn suspension_follows_a_lower_cap_in_version_5() {
    let mut registry = Registry::new(5, 336, &[100, 900]);
    registry.handoff.seated_keys = (0..2).map(get_key).collect();
    assert_eq!(list_amounts(registry.end_term(1, 0..1)), [0, 900]);
    registry.handoff.parameters.stake.max_suspended_percent = 2;
    assert_eq!(list_amounts(registry.end_term(1, 0..1)), [80, 900]);
}

/// Version 1 suspends any amount. The keys below `lost_count` never sign again.
#[test]
fn cut_leaves_either_the_cap_or_a_quarter_of_the_table_to_lost_keys() {
    for seed in 0..2000_u32 {
        let bytes = hash_value("test", &seed).0;
        let amounts = bytes[..8].iter().map(|it| 1000 * (1 + u64::from(*it)));
        let (amounts, lost_count) = (Vec::from_iter(amounts), 1 + usize::from(bytes[8] % 7));
        let mut registry = Registry::new(1, 336, &amounts);
        registry.handoff.seated_keys = (0..8).map(get_key).collect();
        registry.end_term(1, 0..lost_count);
        registry.handoff.version = 5;
        let (total, lost_total): (u64, u64) =
            (amounts.iter().sum(), amounts[..lost_count].iter().sum());
        let mut member_keys = Vec::from_iter((lost_count..8).map(get_key));
        for _ in 0..4 {
            // A key gets its seats one term after a table has listed its stake.
            let entries = registry.handoff.drawn_table.entries.iter().filter(|it| it.amount.0 > 0);
            let next_member_keys = entries.map(|it| it.public_key).collect();
            let table = list_amounts(registry.end_term_of_members(1, &member_keys, 0..lost_count));
            member_keys = next_member_keys;
            let listed_amount: u64 = table[..lost_count].iter().sum();
            let max_listed_amount = (total - lost_total) / 3;
            let expected = lost_total.saturating_sub(total / 10).min(max_listed_amount);
            assert_eq!(listed_amount, expected, "seed {seed}");
        }
    }
}

#[test]
fn lost_key_stays_suspended_after_a_large_stake_has_joined_and_left() {
    let mut registry = Registry::new(3, 336, &[500, 500, 100, 9000]);
    // A recovery has suspended key 0. Key 2 is absent in term 0.
    registry.handoff.genesis_keys = (1..4).map(get_key).collect();
    registry.handoff.seated_keys = registry.handoff.genesis_keys.clone();
    let stake = registry.get_stake(0);
    (stake.suspended_term, stake.last_seated_term) = (Some(0), Some(0));
    stake.suspended_amount = stake.amount;
    assert_eq!(list_amounts(registry.end_term(1, 2..3)), [0, 500, 0, 9000]);
    registry.handoff.version = 4;
    registry.get_stake(3).unlocked_term = Some(1);
    assert_eq!(list_amounts(registry.end_term(1, 2..3)), [0, 500, 100]);
}
