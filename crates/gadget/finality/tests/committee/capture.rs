//! An attacker with 20% of the stake chooses the sizes of its keys, and searches seeds (rules C16, C18 and C19).

use std::{collections::BTreeMap, mem};

use pawl_certificate::{Address, Amount, PublicKey, StakeEntry, StakeTable, hash_value};
use pawl_finality::{
    election::Handoff,
    sortition::{draw_seats, remove_small_new_keys},
    stake::{Stake, start_term},
};

use crate::fixture::PARAMETERS;

/// The draw does not decode keys, and the fixture has only 302.
pub fn get_key(index: usize) -> PublicKey {
    let mut bytes = [0; 48];
    bytes[..8].copy_from_slice(&(index as u64).to_be_bytes());
    PublicKey(bytes)
}

pub fn create_table(amounts: &[u64]) -> StakeTable {
    let create_entry = |(index, amount): (usize, &u64)| StakeEntry {
        public_key: get_key(index),
        amount: Amount(*amount),
    };
    StakeTable { entries: amounts.iter().enumerate().map(create_entry).collect() }
}

/// Returns the most seats that the first `malicious_count` keys of `table` get with `seed_count` seeds.
fn find_max_seats(table: &StakeTable, malicious_count: usize, seed_count: u32) -> usize {
    let first_honest_key = get_key(malicious_count);
    let count_seats = |index: u32| {
        let seat_keys = draw_seats(3, &hash_value("test", &index), 1, 300, table);
        seat_keys.iter().filter(|key| **key < first_honest_key).count()
    };
    (0..seed_count).map(count_seats).max().unwrap()
}

/// The honest keys are at the top of a size class, and the attacker's at its bottom.
#[test]
fn keys_at_the_bottom_of_the_honest_size_class_get_fewer_than_100_seats() {
    for honest_count in [120, 160, 200, 240, 300] {
        let malicious_count = honest_count * 5 / 16;
        let amounts = [vec![1 << 20; malicious_count], vec![(5 << 18) - 1; honest_count]].concat();
        let seat_count = find_max_seats(&create_table(&amounts), malicious_count, 2000);
        assert!(seat_count < 100, "{seat_count} seats beside {honest_count} honest keys");
    }
}

/// 20 keys of the attacker and 80 honest ones are in the table. Honest keys that C19 omits hold 4.5
/// times as much. The attacker isolates 32 honest keys for one term, and 12 more for the next.
#[test]
fn stake_that_the_table_omits_does_not_raise_the_suspension_cap() {
    let amounts = [vec![1000; 100], vec![100; 4500]].concat();
    let create_stake = |entry: StakeEntry| {
        (entry.public_key, Stake::new(entry.public_key, Address::ZERO, entry.amount))
    };
    let mut stakes =
        BTreeMap::from_iter(create_table(&amounts).entries.into_iter().map(create_stake));
    let mut table = create_table(&amounts[..100]);
    for (term, absent_indexes) in [(1, 68..100), (2, 56..68)] {
        let handoff = Handoff {
            seated_keys: (0..100).map(get_key).collect(),
            absent_keys: absent_indexes.map(get_key).collect(),
            version: 3,
            parameters: PARAMETERS,
            time_ms: term,
            ..Handoff::default()
        };
        let previous =
            mem::replace(&mut table, start_term(&mut stakes, term, &handoff).stake_table);
        remove_small_new_keys(&mut table, &previous, 300);
    }
    let seat_count = find_max_seats(&table, 20, 1);
    assert!(seat_count < 100, "{seat_count} seats; the table holds {}", table.sum_amounts());
}

/// On a Bitcoin-family chain a key shrinks when one of its outputs expires (B13), so C19 bounds no size.
/// Each honest class has one key, and the attacker puts the same number of keys in each of its own classes.
#[test]
fn small_keys_in_many_size_classes_get_fewer_than_100_seats() {
    let compute_amount = |class_index: u64| (4 + class_index % 4) << (class_index / 4);
    let honest_amounts = Vec::from_iter((80..100).map(compute_amount));
    let budget = honest_amounts.iter().sum::<u64>() / 4;
    for first_class_index in [40, 60, 72] {
        let amounts = (first_class_index..80).map(compute_amount);
        let key_count = (budget / amounts.clone().sum::<u64>()) as usize;
        let malicious_amounts = Vec::from_iter(amounts).repeat(key_count);
        let table = create_table(&[&malicious_amounts[..], &honest_amounts].concat());
        let seat_count = find_max_seats(&table, malicious_amounts.len(), 2000);
        assert!(seat_count < 100, "{seat_count} seats from class {first_class_index} on");
    }
}
