//! The seeds that an attacker can evaluate, if it decides the round of every height. Rules C4 and C20.

use std::{collections::BTreeSet, sync::Arc};

use pawl_certificate::{
    BlockId, Committee, Hash, Parameters, PublicKey, Signature, StakeTable, hash_value,
};
use pawl_finality::{
    ExecutionResult,
    election::{Election, create_genesis_committee},
    sortition::{draw_seats, is_safe_for_any_seed, list_seat_keys, verify_draw},
};
use pawl_store::{Batch, MemoryStore, Store};

use crate::{
    capture::{create_table, get_key},
    fixture::CHAIN_ID,
};

fn draw_number(input: &impl borsh::BorshSerialize) -> u32 {
    u32::from_le_bytes(*hash_value("test", input).0.first_chunk().unwrap())
}

/// Term 0 of a chain. Each height and round has one proof.
struct Term {
    parameters: Parameters,
    table: StakeTable,
    committee: Arc<Committee>,
    /// Selects the proofs.
    key_variant: u32,
    /// Selects the blocks.
    fork_variant: u32,
    /// Set beside a chain with real work.
    anchor: Option<BlockId>,
    /// Whether the election is opened from the store at each height.
    is_restarting: bool,
}

impl Term {
    fn new(version: u16, term_length: u64, amounts: &[u64]) -> Self {
        let parameters = Parameters { term_length, ..Parameters::DEFAULT }.to_version(version);
        let table = create_table(amounts);
        let committee = create_genesis_committee(CHAIN_ID, version, 1, &parameters, &table).into();
        Self {
            parameters,
            table,
            committee,
            key_variant: 0,
            fork_variant: 0,
            anchor: None,
            is_restarting: false,
        }
    }

    /// 1,000 equal keys, with the default term beside Litecoin.
    fn create_beside_work_chain() -> Self {
        let anchor = Some(BlockId { height: 0, hash: Hash::ZERO });
        Self { anchor, ..Self::new(5, 48, &[1; 1000]) }
    }

    /// Executes one checkpoint for each of `rounds`.
    fn run_election(&self, rounds: &[u32]) -> Election {
        let store = Arc::new(MemoryStore::default());
        let open_election = || {
            Election::open(store.clone(), self.parameters, self.committee.clone(), &self.table)
                .unwrap()
                .with_anchor(self.anchor)
        };
        let mut election = open_election();
        for (height, &round) in (1..).zip(rounds) {
            let mut proof = Signature::ZERO;
            proof.0[..32]
                .copy_from_slice(&hash_value("test", &(self.key_variant, height, round)).0);
            let pivot = BlockId { height, hash: hash_value("test", &(self.fork_variant, height)) };
            let execution =
                ExecutionResult { block_count: 1, receipt_count: 0, receipts_root: Hash::ZERO };
            let checkpoint =
                election.get_context().create_checkpoint(pivot, execution, round, proof);
            let mut batch = Batch::default();
            election.apply_checkpoint(&checkpoint, Some(self.table.clone()), &mut batch).unwrap();
            if self.is_restarting {
                store.write(batch).unwrap();
                election = open_election();
            }
        }
        election
    }

    fn compute_seed(&self, rounds: &[u32]) -> Hash {
        self.run_election(rounds).get_upcoming_committee().unwrap().get_record().seed
    }

    /// Returns the seeds that the attacker can compute after the heights with `decided_rounds`, from
    /// `sample_count` continuations in which it proposes every height. `is_malicious` has one item per
    /// height, for its proposer of round 0.
    fn search_seeds(
        &self,
        is_malicious: &[bool],
        decided_rounds: &[u32],
        sample_count: u32,
    ) -> BTreeSet<Hash> {
        let compute_sample = |sample_index: u32| {
            let select_round = |index: usize| {
                let number = draw_number(&(decided_rounds.len(), sample_index, index));
                let is_first =
                    is_malicious[index] && (sample_index == 0 || !number.is_multiple_of(4));
                if is_first { 0 } else { 1 + number % 60 }
            };
            let rounds = (decided_rounds.len()..is_malicious.len()).map(select_round);
            self.compute_seed(&[decided_rounds, &Vec::from_iter(rounds)].concat())
        };
        (0..sample_count).map(compute_sample).filter(|seed| *seed != Hash::ZERO).collect()
    }

    /// The attacker reads each proposal of round 0, searches the seeds that follow from it, and delays
    /// it if it would fix the seed. Returns the number of distinct seeds.
    fn count_candidates(&self, is_malicious: &[bool]) -> usize {
        let (mut rounds, mut seeds) = (Vec::new(), BTreeSet::new());
        for index in 0..is_malicious.len() {
            rounds.push(0);
            seeds.extend(self.search_seeds(is_malicious, &rounds, 4));
            if !self.search_seeds(&vec![false; is_malicious.len()], &rounds, 1).is_empty() {
                rounds[index] = 1;
            }
        }
        seeds.len()
    }
}

/// Returns which of 300 heights have one of `seat_count` seats as the proposer of round 0 (rule A3).
fn shuffle_seats(seat_count: u32, variant: u32) -> Vec<bool> {
    let mut seats = Vec::from_iter(0..300);
    seats.sort_by_cached_key(|seat: &u32| draw_number(&(variant, seat)));
    seats.into_iter().map(|seat| seat < seat_count).collect()
}

#[test]
fn attacker_with_20_percent_of_1000_equal_keys_evaluates_under_200_seeds_per_term() {
    let count = Term::new(5, 600, &[1; 1000]).count_candidates(&shuffle_seats(60, 0));
    assert!((90..200).contains(&count), "{count} candidates");
}

#[test]
fn attacker_with_99_seats_knows_no_seed_when_the_stake_table_closes() {
    let term = Term::new(5, 600, &[1; 1000]);
    for variant in 0..20 {
        assert_eq!(term.search_seeds(&shuffle_seats(99, variant), &[], 5), BTreeSet::new());
    }
}

#[test]
fn version_4_keeps_the_seed_of_the_checkpoints() {
    let term = Term::new(4, 600, &[1; 1000]);
    assert_eq!(term.search_seeds(&shuffle_seats(60, 0), &[], 100).len(), 100);
    assert_eq!(
        term.compute_seed(&[0; 300]),
        term.run_election(&[0; 300]).get_context().parent.seed
    );
}

#[test]
fn seed_is_complete_while_any_99_seats_are_down() {
    let term = Term::new(5, 3600, &[1; 1000]);
    let clustered =
        [0, 30, 201].map(|first| (0..300).map(|it| (first..first + 99).contains(&it)).collect());
    for is_down in (0..20).map(|variant| shuffle_seats(99, variant)).chain(clustered) {
        let rounds = Vec::from_iter(is_down.into_iter().map(u32::from)).repeat(6);
        assert_ne!(term.compute_seed(&rounds), Hash::ZERO);
    }
}

#[test]
fn seed_depends_on_the_proofs_and_not_on_restarts_or_earlier_terms() {
    let create_term = || Term::new(5, 48, &[1; 1000]);
    let rounds = Vec::from_iter((0..72).map(|index| u32::from(index % 7 == 3)));
    let seed = create_term().compute_seed(&rounds);
    assert_ne!(seed, Hash::ZERO);
    assert_ne!(seed, Term { key_variant: 1, ..create_term() }.compute_seed(&rounds));
    let restarting = Term { is_restarting: true, ..create_term() };
    assert_eq!(seed, restarting.compute_seed(&rounds));
    assert_eq!(seed, restarting.compute_seed(&[&[0; 48], &rounds[48..]].concat()));
}

#[test]
fn term_without_a_seed_keeps_the_seats_until_the_next_draw() {
    let term = Term { is_restarting: true, ..Term::new(5, 8, &[1; 1000]) };
    let election = term.run_election(&[[1; 8], [0; 8]].concat()[..12]);
    let committee = &election.get_context().committee;
    assert_eq!(committee.get_record().term, 1);
    assert_eq!(list_seat_keys(committee), list_seat_keys(&term.committee));
    assert_eq!(verify_draw(committee, &term.table), Ok(()));
    let upcoming = election.get_upcoming_committee().unwrap();
    assert_ne!(list_seat_keys(upcoming), list_seat_keys(committee));
    assert_eq!(verify_draw(upcoming, &term.table), Ok(()));
}

#[test]
#[ignore = "any seed for such a term on the built-in chain could be searched (rule C20)"]
#[should_panic(expected = "the term has no draw")]
fn open_defect_term_is_drawn_after_half_of_the_first_rounds_have_failed() {
    let seed = Term::new(5, 600, &[1; 1000]).compute_seed(&[0, 1].repeat(150));
    assert_ne!(seed, Hash::ZERO, "the term has no draw");
}

#[test]
fn every_term_beside_a_work_chain_is_drawn() {
    let term = Term::create_beside_work_chain();
    for (down_count, variant) in
        [60, 99, 300].into_iter().flat_map(|it| (0..20).map(move |variant| (it, variant)))
    {
        let rounds = Vec::from_iter(shuffle_seats(down_count, variant).into_iter().map(u32::from));
        let election = term.run_election(&rounds[..24]);
        let upcoming = election.get_upcoming_committee().unwrap();
        assert_ne!(
            list_seat_keys(upcoming),
            list_seat_keys(&term.committee),
            "{down_count} seats down"
        );
        assert_eq!(verify_draw(upcoming, &term.table), Ok(()));
    }
}

#[test]
fn delayed_proposals_give_at_most_256_seeds_for_one_block_of_a_work_chain() {
    let term = Term { table: create_table(&[1, 2]), ..Term::create_beside_work_chain() };
    // At most 11 heights have round 0, so the score stays below its target.
    let compute_seed = |sample_index: u32| {
        let select_round = |index: u32| match draw_number(&(sample_index, index)) % 600 {
            number if number >= 300 && index >= 13 => 0,
            number => 1 + number % 300,
        };
        term.compute_seed(&Vec::from_iter((0..24).map(select_round)))
    };
    let seed_count = BTreeSet::from_iter((0..2000).map(compute_seed)).len();
    assert!((250..=256).contains(&seed_count), "{seed_count} seeds");
}

#[test]
fn incomplete_seed_beside_a_work_chain_depends_on_the_block_and_on_each_recent_proof() {
    let create_term = Term::create_beside_work_chain;
    for timely_index in 16..24 {
        let rounds = Vec::from_iter((0..24).map(|index| u32::from(index != timely_index)));
        let seed = create_term().compute_seed(&rounds);
        assert_ne!(seed, Term { key_variant: 1, ..create_term() }.compute_seed(&rounds));
        assert_ne!(seed, Term { fork_variant: 1, ..create_term() }.compute_seed(&rounds));
        assert_eq!(seed, Term { is_restarting: true, ..create_term() }.compute_seed(&rounds));
    }
}

#[test]
fn complete_seed_beside_a_work_chain_is_independent_of_the_blocks() {
    let create_term = Term::create_beside_work_chain;
    let other_fork = Term { fork_variant: 1, ..create_term() };
    assert_eq!(create_term().compute_seed(&[0; 24]), other_fork.compute_seed(&[0; 24]));
}

#[test]
fn table_that_is_safe_for_any_seed_is_drawn_in_every_term() {
    for amounts in [&[1, 2, 3, 4][..], &[7; 25], &[1; 300]] {
        let election = Term::new(5, 8, amounts).run_election(&[1; 4]);
        let seed = election.get_upcoming_committee().unwrap().get_record().seed;
        assert_eq!(seed, election.get_context().parent.seed);
    }
}

/// The oracle tries every subset of the keys, on small tables.
#[test]
fn no_quarter_of_a_safe_table_blocks_a_quorum() {
    let mut safe_count = 0;
    for variant in 0..300u32 {
        let amounts = Vec::from_iter((0..8).map(|it| u64::from(draw_number(&(variant, it)) % 40)));
        let (table, seat_count) = (create_table(&amounts), 3 * (1 + variant % 12));
        if !is_safe_for_any_seed(&table, seat_count) {
            continue;
        }
        safe_count += 1;
        let select_indexes = |mask: u32| (0..8).filter(move |index| mask >> index & 1 == 1);
        let is_quarter = |mask: &u32| {
            4 * select_indexes(*mask).map(|index| amounts[index]).sum::<u64>()
                <= amounts.iter().sum()
        };
        for seed_index in 0..20 {
            let seat_keys = draw_seats(5, &hash_value("test", &seed_index), 1, seat_count, &table);
            for mask in (0..256).filter(is_quarter) {
                let keys: Vec<PublicKey> = select_indexes(mask).map(get_key).collect();
                let count = seat_keys.iter().filter(|key| keys.contains(key)).count() as u32;
                assert!(3 * count < seat_count, "{count} of {seat_count} seats for {amounts:?}");
            }
        }
    }
    assert!((30..270).contains(&safe_count), "{safe_count} safe tables");
}
