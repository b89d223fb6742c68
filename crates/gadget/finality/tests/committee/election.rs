use std::{ops::Range, sync::Arc};

use pawl_certificate::{
    Announcement, Checkpoint, CommitteeRecord, Hash, Parameters, Participation, Signature,
    StakeTable,
};
use pawl_finality::{
    election::{Election, Handoff, create_genesis_committee},
    sortition::{list_seat_keys, verify_draw},
};
use pawl_store::{Batch, MemoryStore, Store, Table};

use crate::fixture::{CHAIN_ID, PARAMETERS, count_seats, create_child, create_table, get_key};

/// An election that is reopened from its store, and compared, after every checkpoint.
struct Harness {
    store: Arc<MemoryStore>,
    parameters: Parameters,
    genesis_stake: StakeTable,
    election: Election,
}

fn open_election(store: Arc<MemoryStore>, parameters: Parameters, stake: &StakeTable) -> Election {
    let committee = Arc::new(create_genesis_committee(CHAIN_ID, 1, 0, &parameters, stake));
    Election::open(store, parameters, committee, stake).unwrap()
}

impl Harness {
    fn new(term_length: u64, amounts: &[u64]) -> Self {
        let parameters = Parameters { term_length, ..PARAMETERS };
        let (store, genesis_stake) = (Arc::<MemoryStore>::default(), create_table(amounts));
        let election = open_election(store.clone(), parameters, &genesis_stake);
        Self { store, parameters, genesis_stake, election }
    }

    fn create_checkpoint(&self, variant: u8) -> Checkpoint {
        let context = self.election.get_context();
        let next_committee_hash = context.create_next_committee(1, 0).get_hash();
        Checkpoint { next_committee_hash, ..create_child(&context.parent, variant) }
    }

    /// Applies `checkpoint`, after which the final stake is `amounts`.
    fn apply_checkpoint(&mut self, checkpoint: &Checkpoint, amounts: &[u64]) -> Option<Handoff> {
        let handoff = self.election.get_handoff(checkpoint);
        let (table, mut batch) =
            (handoff.as_ref().map(|_| create_table(amounts)), Batch::default());
        self.election.apply_checkpoint(checkpoint, table, &mut batch).unwrap();
        self.store.write(batch).unwrap();
        let reopened = open_election(self.store.clone(), self.parameters, &self.genesis_stake);
        assert_eq!(reopened.get_context(), self.election.get_context());
        assert_eq!(reopened.get_upcoming_committee(), self.election.get_upcoming_committee());
        if checkpoint.height.is_multiple_of(3) {
            self.election = reopened;
        }
        handoff
    }

    fn complete_term(&mut self, amounts: &[u64]) -> Handoff {
        loop {
            if let Some(handoff) = self.apply_checkpoint(&self.create_checkpoint(0), amounts) {
                return handoff;
            }
        }
    }

    fn credit_members(&mut self, height: u64, members: Range<u16>) -> Option<Handoff> {
        let (signers, signature) = (members.collect(), Signature::ZERO);
        let participation = Some(Participation { height, signers, signature });
        self.apply_checkpoint(&Checkpoint { participation, ..self.create_checkpoint(0) }, &[1])
    }
}

#[test]
fn only_the_last_checkpoint_of_a_term_names_the_next_committee() {
    for term_length in [2, 3, 4, 7] {
        let mut harness = Harness::new(term_length, &[1, 2, 3]);
        for height in 1..=4 * term_length {
            let checkpoint = harness.create_checkpoint(0);
            let is_last = height.is_multiple_of(term_length);
            assert_eq!(checkpoint.next_committee_hash != checkpoint.committee_hash, is_last);
            assert_eq!(harness.apply_checkpoint(&checkpoint, &[3, 2, 1]).is_some(), is_last);

            let committee = &harness.election.get_context().committee;
            assert_eq!(committee.get_hash(), checkpoint.next_committee_hash);
            assert!(committee.covers_height(height + 1));
            let table = harness.election.get_stake_table(committee.get_record().term).unwrap();
            assert_eq!(verify_draw(committee, &table.unwrap()), Ok(()));

            let upcoming = harness.election.get_upcoming_committee();
            assert_eq!(upcoming.is_some(), height % term_length >= term_length / 2);
            if height % term_length == term_length / 2 {
                assert_eq!(upcoming.unwrap().get_record().seed, checkpoint.seed);
            }
        }
    }
}

#[test]
fn newcomer_wins_seats_one_term_after_its_stake_is_read() {
    let mut harness = Harness::new(4, &[1]);
    let newcomer_only = [0, 1];
    assert_eq!(harness.complete_term(&newcomer_only).seated_keys, [get_key(0)]);
    for term in 2..=7 {
        assert!(harness.complete_term(&newcomer_only).seated_keys.contains(&get_key(1)));
        assert_eq!(count_seats(&harness.election.get_context().committee, 1), 50 * (term - 1));
    }
}

#[test]
fn draw_ignores_pivot_blocks_and_stake_that_changes_within_the_term() {
    let elect_committee = |pivot_byte: u8, later_amounts: &[u64]| {
        let mut harness = Harness::new(4, &[1, 1, 1]);
        for _ in 0..4 {
            let pivot_hash = Hash([pivot_byte; 32]);
            let checkpoint = Checkpoint { pivot_hash, ..harness.create_checkpoint(0) };
            harness.apply_checkpoint(&checkpoint, later_amounts);
        }
        harness.election.get_context().committee.clone()
    };
    assert_eq!(elect_committee(1, &[1, 1, 1, 900]), elect_committee(2, &[1, 1, 1, 0, 900]));
}

#[test]
fn outgoing_cohort_stays_if_no_stake_can_be_drawn() {
    let mut harness = Harness::new(4, &[1; 300]);
    harness.complete_term(&[]);
    let mut expected_keys = list_seat_keys(&harness.election.get_context().committee);
    harness.complete_term(&[]);
    expected_keys.rotate_left(50);
    assert_eq!(list_seat_keys(&harness.election.get_context().committee), expected_keys);
}

#[test]
fn members_without_participation_in_the_term_are_absent() {
    let mut harness = Harness::new(4, &[1; 300]);
    harness.credit_members(0, 299..300);
    harness.credit_members(1, 0..100);
    harness.credit_members(2, 50..201);
    let handoff = harness.credit_members(3, 250..299).unwrap();
    assert_eq!(handoff.absent_keys, Vec::from_iter((201..250).chain([299]).map(get_key)));
    assert_eq!(handoff.credited_keys, Vec::from_iter((0..201).chain(250..299).map(get_key)));
    assert!(harness.election.get_context().credited_members.is_empty());
}

#[test]
fn nobody_is_absent_unless_a_quorum_is_credited() {
    for (credited_count, absent_count) in [(0, 0), (200, 0), (201, 99)] {
        let mut harness = Harness::new(2, &[1; 300]);
        harness.credit_members(0, 0..0);
        let handoff = harness.credit_members(1, 0..credited_count).unwrap();
        assert_eq!(handoff.absent_keys.len(), absent_count);
    }
}

#[test]
fn checkpoint_that_contradicts_the_election_changes_nothing() {
    let mut harness = Harness::new(4, &[1]);
    let (child, context) = (harness.create_checkpoint(0), harness.election.get_context().clone());
    let other_committee = Checkpoint { next_committee_hash: Hash::ZERO, ..child.clone() };
    for (checkpoint, field) in
        [(create_child(&child, 0), "parent_hash"), (other_committee, "next_committee_hash")]
    {
        let mut batch = Batch::default();
        let error = harness.election.apply_checkpoint(&checkpoint, None, &mut batch).unwrap_err();
        assert!(error.to_string().starts_with(field), "{error}");
        assert!(batch.writes.is_empty());
        assert_eq!(*harness.election.get_context(), context);
    }
}

#[test]
fn draft_of_a_release_without_the_announced_version_is_elected_again() {
    let (store, stake) = (Arc::<MemoryStore>::default(), create_table(&[1, 2, 3]));
    let parameters = Parameters { term_length: 2, ..PARAMETERS }.to_version(3);
    let committee = Arc::new(create_genesis_committee(CHAIN_ID, 3, 1, &parameters, &stake));
    let open_store =
        || Election::open(store.clone(), parameters, committee.clone(), &stake).unwrap();
    let (mut election, mut batch) = (open_store(), Batch::default());
    let announcement = Some(Announcement { version: 4, parameters }.into());
    let child = create_child(&election.get_context().parent, 0);
    election
        .apply_checkpoint(&Checkpoint { version: 3, announcement, ..child }, None, &mut batch)
        .unwrap();
    let draft = election.get_upcoming_committee().unwrap().get_record().clone();
    assert_eq!(draft.version, 4);
    let records = (committee.get_record(), Some(CommitteeRecord { version: 3, ..draft }));
    batch.put(Table::Metadata, b"election/v1/committees", &records);
    store.write(batch).unwrap();
    assert_eq!(open_store().get_context(), election.get_context());
}
