use pawl_certificate::{Committee, Hash, PublicKey, hash_value};
use pawl_finality::{
    election::{create_genesis_committee, elect_next_committee},
    legacy::draw_cohort,
    sortition::{draw_seats, list_seat_keys, verify_draw},
};
use sha2::{Digest, Sha256};

use crate::fixture::{CHAIN_ID, PARAMETERS, count_seats, create_committee, create_table, get_key};

fn create_rules(version: u16) -> pawl_certificate::Announcement {
    pawl_certificate::Announcement { version, parameters: PARAMETERS }
}

#[test]
fn equal_genesis_stakers_get_one_seat_each() {
    let committee = create_committee(&[5; 300]);
    assert!((0..300).all(|index| count_seats(&committee, index) == 1));
}

#[test]
fn genesis_seats_go_to_the_largest_remainders() {
    // The exact shares are 42.86, 85.71 and 171.43 seats.
    let committee = create_committee(&[1, 2, 4]);
    assert_eq!([0, 1, 2].map(|index| count_seats(&committee, index)), [43, 86, 171]);
    // Equal remainders favor the lower key.
    let committee = create_committee(&[u64::MAX; 301]);
    assert_eq!([299, 300].map(|index| count_seats(&committee, index)), [1, 0]);
}

#[test]
fn each_genesis_cohort_mirrors_the_stake() {
    for cohort in list_seat_keys(&create_committee(&[1, 4])).chunks(50) {
        assert_eq!(cohort.iter().filter(|&&key| key == get_key(0)).count(), 10);
    }
}

#[test]
fn draw_follows_the_specified_bytes() {
    let (seed, term, table) = (Hash([9; 32]), 3u64, create_table(&[10, 0, 20, 70]));
    let compute_holder = |seat: u32| {
        let (domain_length, attempt) = (9u32.to_le_bytes(), 0u32.to_le_bytes());
        let parts: [&[u8]; 6] = [
            &domain_length,
            b"pawl/seat",
            &seed.0,
            &term.to_le_bytes(),
            &seat.to_le_bytes(),
            &attempt,
        ];
        let digest = Sha256::digest(parts.concat());
        match u128::from_be_bytes(digest[..16].try_into().unwrap()) % 100 {
            0..10 => get_key(0),
            10..30 => get_key(2),
            _ => get_key(3),
        }
    };
    assert_eq!(draw_cohort(&seed, term, 500, &table), Vec::from_iter((0..500).map(compute_holder)));
}

#[test]
fn seats_are_proportional_to_stake_whose_sum_exceeds_64_bits() {
    let unit = u64::MAX / 4;
    let table = create_table(&[unit, 2 * unit, 3 * unit, 4 * unit]);
    let holders = draw_cohort(&Hash::ZERO, 1, 100_000, &table);
    for index in 0..4 {
        let key = get_key(index);
        let count = holders.iter().filter(|&&holder| holder == key).count();
        // Four standard deviations of the largest share.
        assert!(count.abs_diff(10_000 * (index + 1)) < 620, "key {index} won {count} seats");
    }
}

#[test]
fn verify_draw_names_a_wrong_seat_and_a_wrong_table() {
    let table = create_table(&[1, 1, 1]);
    let genesis = create_committee(&[1, 1, 1]);
    let next = elect_next_committee(&genesis, &create_rules(1), hash_value("test", &1), &table);
    let version_2 = create_genesis_committee(CHAIN_ID, 2, 1, &PARAMETERS, &table);
    let systematic =
        elect_next_committee(&version_2, &create_rules(2), hash_value("test", &1), &table);
    assert_eq!([0, 1, 2].map(|index| count_seats(&systematic, index)), [100; 3]);
    for committee in [&*genesis, &next, &version_2, &systematic] {
        assert_eq!(verify_draw(committee, &table), Ok(()));
        let error = verify_draw(committee, &create_table(&[1, 1, 2])).unwrap_err();
        assert!(error.contains("stake_table_hash"), "{error}");

        let mut record = committee.get_record().clone();
        let other = record.seat_holders.iter().position(|&key| key != record.seat_holders[299]);
        record.seat_holders.swap(other.unwrap(), 299);
        let error = verify_draw(&Committee::new(record).unwrap(), &table).unwrap_err();
        assert!(error.contains("but the draw gives"), "{error}");
    }
}

#[test]
fn systematic_draw_matches_the_example_of_rule_c5() {
    let mut table = create_table(&[10, 0, 20, 70]);
    (0..).zip(&mut table.entries).for_each(|(index, it)| it.public_key = PublicKey([index; 48]));
    let expected = [3, 3, 3, 3, 2, 2].map(|index| PublicKey([index; 48]));
    assert_eq!(draw_seats(2, &Hash([9; 32]), 3, 6, &table), expected);
}

#[test]
fn each_key_gets_its_quota_rounded_and_on_average_exactly() {
    let weights = [0, 1, 7, 40, 333, 619];
    let table = create_table(&weights.map(|weight| weight * (u64::MAX / 619)));
    let draws = Vec::from_iter((0..2000).map(|term| draw_seats(3, &Hash::ZERO, term, 300, &table)));
    for (entry, weight) in table.entries.iter().zip(weights) {
        let count_excess = |keys: &Vec<_>| {
            keys.iter().filter(|&&key| key == entry.public_key).count() as f64 - 0.3 * weight as f64
        };
        assert!(draws.iter().all(|keys| count_excess(keys).abs() < 1.0));
        // Four standard deviations.
        assert!(draws.iter().map(count_excess).sum::<f64>().abs() < 90.0, "weight {weight}");
    }
}

#[test]
fn seats_keep_their_holders_if_no_stake_is_left() {
    let genesis = create_genesis_committee(CHAIN_ID, 2, 1, &PARAMETERS, &create_table(&[1, 2]));
    let next = elect_next_committee(&genesis, &create_rules(2), Hash::ZERO, &create_table(&[]));
    assert_eq!(list_seat_keys(&next), list_seat_keys(&genesis));
}
