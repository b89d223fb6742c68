//! The seeds that an attacker can evaluate, if it decides the round of every height. Rules C4 and C20.

use std::{collections::BTreeSet, sync::Arc};

use pawl_certificate::{
    BlockId, Committee, Hash, Parameters, Participation, Signature, SignerSet, StakeTable,
    hash_value,
};
use pawl_finality::{
    ExecutionResult,
    draw_seed::iter_seed_groups,
    election::{Election, create_genesis_committee},
    sortition::{list_seat_keys, verify_draw},
};
use pawl_store::{Batch, MemoryStore, Store};

use crate::{capture::create_table, fixture::CHAIN_ID};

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
    /// Selects one of the seed groups of a round.
    group_index: usize,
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
            group_index: 0,
            is_restarting: false,
        }
    }

    /// Returns a value that is unique for `input`, as a signature is.
    fn create_signature(&self, input: &impl borsh::BorshSerialize) -> Signature {
        let mut signature = Signature::ZERO;
        signature.0[..32].copy_from_slice(&hash_value("test", &(self.key_variant, input)).0);
        signature
    }

    /// Executes one checkpoint for each of `rounds`.
    fn run_election(&self, rounds: &[u32]) -> Election {
        let store = Arc::new(MemoryStore::default());
        let open_election = || {
            Election::open(store.clone(), self.parameters, self.committee.clone(), &self.table)
                .unwrap()
        };
        let mut election = open_election();
        for (height, &round) in (1..).zip(rounds) {
            let proof = self.create_signature(&(height, round));
            let pivot = BlockId { height, hash: hash_value("test", &(self.fork_variant, height)) };
            let execution =
                ExecutionResult { block_count: 1, receipt_count: 0, receipts_root: Hash::ZERO };
            let context = election.get_context();
            let mut checkpoint = context.create_checkpoint(pivot, execution, round, proof);
            if context.needs_seed_group() {
                let mut groups = iter_seed_groups(&context.committee, round);
                let signers = groups.nth(self.group_index).unwrap();
                let height = context.committee.get_record().first_height;
                let signature = self.create_signature(&(height, &signers));
                checkpoint.participation = Some(Participation { height, signers, signature });
            }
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

    /// Returns the seed, unless it needs the signatures of a seed group.
    fn compute_scored_seed(&self, rounds: &[u32]) -> Option<Hash> {
        let needs_group =
            self.run_election(&rounds[..rounds.len() - 1]).get_context().needs_seed_group();
        (!needs_group).then(|| self.compute_seed(rounds))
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
            self.compute_scored_seed(&[decided_rounds, &Vec::from_iter(rounds)].concat())
        };
        (0..sample_count).filter_map(compute_sample).collect()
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
fn score_is_complete_while_any_99_seats_are_down() {
    let term = Term::new(5, 3600, &[1; 1000]);
    let clustered =
        [0, 30, 201].map(|first| (0..300).map(|it| (first..first + 99).contains(&it)).collect());
    for is_down in (0..20).map(|variant| shuffle_seats(99, variant)).chain(clustered) {
        let rounds = Vec::from_iter(is_down.into_iter().map(u32::from)).repeat(6);
        assert!(term.compute_scored_seed(&rounds).is_some());
    }
}

#[test]
fn seed_depends_on_the_proofs_and_not_on_restarts_or_earlier_terms() {
    let create_term = || Term::new(5, 48, &[1; 1000]);
    let rounds = Vec::from_iter((0..72).map(|index| u32::from(index % 7 == 3)));
    let seed = create_term().compute_scored_seed(&rounds).unwrap();
    assert_eq!(seed, Term { fork_variant: 1, ..create_term() }.compute_seed(&rounds));
    assert_ne!(seed, Term { key_variant: 1, ..create_term() }.compute_seed(&rounds));
    let restarting = Term { is_restarting: true, ..create_term() };
    assert_eq!(seed, restarting.compute_seed(&rounds));
    assert_eq!(seed, restarting.compute_seed(&[&[0; 48], &rounds[48..]].concat()));
}

#[test]
fn checkpoints_have_no_proof_once_the_score_is_complete() {
    let term = Term::new(5, 600, &[1; 1000]);
    assert!(term.run_election(&[0; 31]).get_context().needs_vrf_proof());
    assert!(!term.run_election(&[0; 32]).get_context().needs_vrf_proof());
    assert!(term.run_election(&[0; 600]).get_context().needs_vrf_proof());
}

fn assert_term_is_drawn(term: &Term, rounds: &[u32]) {
    let election = term.run_election(rounds);
    let upcoming = election.get_upcoming_committee().unwrap();
    assert_ne!(list_seat_keys(upcoming), list_seat_keys(&term.committee), "the term has no draw");
    assert_eq!(verify_draw(upcoming, &term.table), Ok(()));
}

#[test]
fn term_is_drawn_after_half_of_the_first_rounds_have_failed() {
    assert_term_is_drawn(&Term::new(5, 600, &[1; 1000]), &[0, 1].repeat(150));
}

#[test]
fn short_term_is_drawn_whichever_seats_are_late() {
    for term_length in [2, 3, 4, 8, 48] {
        let term = Term { is_restarting: true, ..Term::new(5, term_length, &[1; 1000]) };
        for (late_count, variant) in
            [60, 99, 300].into_iter().flat_map(|it| (0..8).map(move |variant| (it, variant)))
        {
            let rounds = shuffle_seats(late_count, variant).into_iter().map(u32::from);
            assert_term_is_drawn(&term, &Vec::from_iter(rounds.take(term_length as usize / 2)));
        }
    }
}

#[test]
fn seed_of_an_incomplete_score_depends_only_on_the_signatures_of_its_group() {
    let create_term = || Term::new(5, 48, &[1; 1000]);
    let seed = create_term().compute_seed(&[1; 24]);
    assert_ne!(seed, Term { key_variant: 1, ..create_term() }.compute_seed(&[1; 24]));
    assert_ne!(seed, Term { group_index: 1, ..create_term() }.compute_seed(&[1; 24]));
    for variant in 0..50 {
        // At most 11 heights have round 0, so the score stays below its target.
        let select_round = |index: u32| match draw_number(&(variant, index)) % 600 {
            _ if index == 23 => 1,
            number if number >= 300 && index >= 12 => 0,
            number => 1 + number % 300,
        };
        let term = Term { fork_variant: variant, ..create_term() };
        assert_eq!(seed, term.compute_seed(&Vec::from_iter((0..24).map(select_round))));
    }
}

/// Returns in how many of 400 rounds with distinct seed groups some group consists of `members` only.
fn count_rounds_with_group(committee: &Committee, members: &SignerSet) -> usize {
    let rounds = (0..400).map(|index| (16 << (index / 16)) - 16 + index % 16);
    let is_subset = |group: SignerSet| group.iter().all(|member| members.contains(member));
    rounds.filter(|&round| iter_seed_groups(committee, round).any(is_subset)).count()
}

#[test]
fn a_fifth_of_the_seats_has_no_seed_group_and_a_quorum_has_one_in_most_rounds() {
    for key_count in [5, 25, 100, 1000] {
        let committee = Term::new(5, 48, &vec![1; key_count]).committee;
        let member_count = committee.get_record().members.len() as u16;
        assert_eq!(iter_seed_groups(&committee, 0).count(), 256);
        let fifth = SignerSet::from_iter(0..member_count / 5);
        assert_eq!(count_rounds_with_group(&committee, &fifth), 0, "{key_count} keys");
        let quorum = SignerSet::from_iter((member_count - 1) / 3..member_count);
        let round_count = count_rounds_with_group(&committee, &quorum);
        assert!(round_count > 200, "{round_count} of 400 rounds with {key_count} keys");
    }
}

#[test]
fn a_week_of_failed_rounds_yields_under_60000_seed_groups() {
    let committee = Term::new(5, 48, &[1; 1000]).committee;
    let first_groups = (0..60_000).map(|round| iter_seed_groups(&committee, round).next());
    let group_count = 256 * BTreeSet::from_iter(first_groups).len();
    assert!((40_000..60_000).contains(&group_count), "{group_count} groups");
}
