//! An attacker that delays proposals selects the proposers, and with them a checkpoint's seed (rules A3 and C4).
//! Rule C18 limits its seats even if the draw uses that seed.

use std::collections::HashMap;

use pawl_adversary::FakeSecretKey;
use pawl_agreement::ProposerSchedule;
use pawl_certificate::{
    Amount, Announcement, Checkpoint, Committee, Hash, PROTOCOL_VERSION, Parameters, PublicKey,
    Signature, StakeEntry, StakeTable, hash_value,
};
use pawl_finality::election::{create_genesis_committee, elect_next_committee};
use pawl_signer::SecretKey;
use rayon::prelude::*;

/// The attacker lets each height be decided in one of this many first rounds.
const ROUND_COUNT: u32 = 8;
/// The seats with which two conflicting checkpoints can be certified (rule F15).
const CONFLICT_SEATS: u32 = 102;

type Keys = HashMap<PublicKey, FakeSecretKey>;

/// Returns 300 equal honest keys, and malicious keys of 0.1 seats each.
fn create_stake_table(malicious_percent: u64) -> (StakeTable, Keys) {
    let derive_key = |index: u64| FakeSecretKey::from_seed(&hash_value("pawl/test-key", &index).0);
    let malicious_keys = (300..300 + 30 * malicious_percent).map(derive_key);
    let malicious_keys = Keys::from_iter(malicious_keys.map(|key| (key.get_public_key(), key)));
    let honest =
        (0..300).map(|index| (derive_key(index).get_public_key(), 100 - malicious_percent));
    let stakes = honest.chain(malicious_keys.keys().map(|key| (*key, 10)));
    let mut entries =
        Vec::from_iter(stakes.map(|(public_key, amount)| StakeEntry {
            public_key,
            amount: Amount(amount * 1_000_000),
        }));
    entries.sort_by_key(|entry| entry.public_key);
    (StakeTable { entries }, malicious_keys)
}

fn count_seats(committee: &Committee, keys: &Keys) -> u32 {
    let members = committee.get_record().members.iter();
    members.filter(|it| keys.contains_key(&it.public_key)).map(|it| it.seats).sum()
}

/// Returns the proofs of the malicious proposers of the first `ROUND_COUNT` rounds of `height`, or of
/// the first malicious proposer after them. The attacker computes them in advance.
fn list_proofs(committee: &Committee, keys: &Keys, height: u64) -> Vec<Signature> {
    let (record, schedule) = (committee.get_record(), ProposerSchedule::new(committee));
    let input = Checkpoint::compute_vrf_input(&record.chain_id, height);
    let mut proofs = Vec::new();
    for round in 0.. {
        if round >= ROUND_COUNT && !proofs.is_empty() {
            break;
        }
        let proposer = record.members[usize::from(schedule.get_proposer(height, round))].public_key;
        proofs.extend(keys.get(&proposer).map(|key| key.sign_message(&input.0)));
    }
    proofs
}

/// Returns the attacker's seats in the first of `candidate_count` committees that gives it `CONFLICT_SEATS`.
fn find_captured_committee(malicious_percent: u64, candidate_count: usize) -> Option<u32> {
    let (parameters, chain_id) = (Parameters::default(), Hash([1; 32]));
    let rules = Announcement { version: PROTOCOL_VERSION, parameters };
    let (table, keys) = create_stake_table(malicious_percent);
    let genesis = create_genesis_committee(chain_id, PROTOCOL_VERSION, 0, &parameters, &table);
    let committee = elect_next_committee(&genesis, &rules, chain_id, &table);
    assert!(
        count_seats(&committee, &keys) < 100,
        "the current committee is within the fault bound"
    );

    let seed_height = committee.get_record().first_height - 1 + parameters.term_length / 2;
    let mut proofs_by_height: Vec<Vec<Signature>> = Vec::new();
    while proofs_by_height.iter().map(Vec::len).product::<usize>() < candidate_count {
        let height = seed_height - proofs_by_height.len() as u64;
        proofs_by_height.insert(0, list_proofs(&committee, &keys, height));
    }
    let count_candidate_seats = |mut candidate_index: usize| {
        let mut checkpoint = Checkpoint::create_genesis(chain_id, committee.get_hash());
        for proofs in &proofs_by_height {
            checkpoint.seed =
                checkpoint.compute_child_seed(&proofs[candidate_index % proofs.len()]);
            candidate_index /= proofs.len();
        }
        count_seats(&elect_next_committee(&committee, &rules, checkpoint.seed, &table), &keys)
    };
    let is_captured = |index: &usize| count_candidate_seats(*index) >= CONFLICT_SEATS;
    let index =
        (0..candidate_count).into_par_iter().by_exponential_blocks().find_first(is_captured)?;
    println!(
        "{malicious_percent}% of the stake, {} seats now: candidate {index}, over {} heights",
        count_seats(&committee, &keys),
        proofs_by_height.len()
    );
    Some(count_candidate_seats(index))
}

#[test]
fn attacker_with_25_percent_cannot_select_a_committee_with_102_seats() {
    assert_eq!(find_captured_committee(25, 20_000), None);
}

#[test]
#[ignore = "evaluates up to 2,000,000 draws"]
fn attacker_with_20_percent_cannot_select_a_committee_with_102_seats() {
    assert_eq!(find_captured_committee(20, 2_000_000), None);
}
