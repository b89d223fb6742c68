use std::{sync::Arc, time::Duration};

use pawl_certificate::{Announcement, Checkpoint, Hash, Parameters, Signature};
use pawl_finality::{
    ExecutionResult,
    election::{Election, create_genesis_committee},
    signer_policy::SignerPolicy,
};
use pawl_store::{Batch, MemoryStore, Store};

use crate::fixture::{CHAIN_ID, PARAMETERS, create_table};

const DAY_MS: u64 = 86_400_000;
const GENESIS_MS: u64 = 100 * DAY_MS;

fn open_election(version: u16) -> Election {
    open_stored_election(version, Arc::default())
}

fn open_stored_election(version: u16, store: Arc<MemoryStore>) -> Election {
    let table = create_table(&[1]);
    let committee = create_genesis_committee(CHAIN_ID, version, GENESIS_MS, &PARAMETERS, &table);
    Election::open(store, PARAMETERS, committee.into(), &table).unwrap()
}

fn create_policy(clock_ms: u64, changes: &[Announcement]) -> SignerPolicy {
    SignerPolicy {
        unix_time_origin: Duration::from_millis(clock_ms),
        approved_changes: changes.into(),
    }
}

fn propose_checkpoint(election: &Election, policy: &SignerPolicy, round: u32) -> Checkpoint {
    let context = election.get_context();
    let execution = ExecutionResult { block_count: 0, receipt_count: 0, receipts_root: Hash::ZERO };
    let checkpoint =
        context.create_checkpoint(context.parent.get_pivot(), execution, round, Signature::ZERO);
    policy.complete_checkpoint(context, checkpoint, round <= 2, Duration::ZERO)
}

fn is_accepted(election: &Election, policy: &SignerPolicy, checkpoint: &Checkpoint) -> bool {
    policy.check_checkpoint(election.get_context(), checkpoint, Duration::ZERO).is_ok()
}

fn advance_heights(election: &mut Election, policy: &SignerPolicy, count: usize) {
    for _ in 0..count {
        let checkpoint = propose_checkpoint(election, policy, 0);
        assert!(is_accepted(election, policy, &checkpoint));
        election
            .apply_checkpoint(&checkpoint, Some(create_table(&[1])), &mut Batch::default())
            .unwrap();
    }
}

#[test]
fn time_is_bounded_by_the_parent_and_the_clock_and_cannot_be_frozen() {
    let mut election = open_election(2);
    let accepts_time = |election: &Election, clock_ms, time_ms| {
        let policy = create_policy(clock_ms, &[]);
        is_accepted(
            election,
            &policy,
            &Checkpoint { time_ms, ..propose_checkpoint(election, &policy, 0) },
        )
    };
    let clock_ms = GENESIS_MS + 2 * DAY_MS;
    let policy = create_policy(clock_ms, &[]);
    let times =
        [GENESIS_MS - 1, GENESIS_MS, clock_ms - DAY_MS, clock_ms + 600_000, clock_ms + 600_001];
    assert_eq!(
        times.map(|time| accepts_time(&election, clock_ms, time)),
        [false, true, true, true, false]
    );
    assert!(accepts_time(&election, 0, GENESIS_MS));
    assert!(!accepts_time(&election, clock_ms, GENESIS_MS + 1));
    assert_eq!(
        [0, 3].map(|round| propose_checkpoint(&election, &policy, round).time_ms),
        [clock_ms, GENESIS_MS]
    );

    advance_heights(&mut election, &create_policy(0, &[]), 3);
    assert_eq!(
        times.map(|time| accepts_time(&election, clock_ms, time)),
        [false, false, true, true, false]
    );
    assert_eq!(propose_checkpoint(&election, &policy, 9).time_ms, clock_ms);
}

#[test]
fn failed_round_repeats_no_time_that_may_precede_a_transfer() {
    let (election, delay_ms) = (open_election(2), PARAMETERS.confirmation_delay_ms);
    for (age_ms, expected_ms) in [(delay_ms, 0), (delay_ms + 1, delay_ms + 1)] {
        let checkpoint = propose_checkpoint(&election, &create_policy(GENESIS_MS + age_ms, &[]), 1);
        assert_eq!(checkpoint.time_ms, GENESIS_MS + expected_ms);
    }
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a time from before the pause is accepted")]
fn open_defect_repeated_time_from_before_a_pause_is_refused() {
    let (election, policy) = (open_election(2), create_policy(GENESIS_MS + DAY_MS / 2, &[]));
    let checkpoint =
        Checkpoint { time_ms: GENESIS_MS, ..propose_checkpoint(&election, &policy, 0) };
    assert!(
        !is_accepted(&election, &policy, &checkpoint),
        "a time from before the pause is accepted"
    );
}

#[test]
fn change_needs_approval_and_applies_at_the_next_term() {
    let changed = Parameters { revision: 1, confirmation_delay_ms: 7, ..PARAMETERS };
    for (version, parameters, height) in [(1, PARAMETERS, 4), (2, changed, 1)] {
        let (mut election, change) =
            (open_election(version), Announcement { version: 2, parameters });
        let other =
            Announcement { parameters: Parameters { evidence_terms: 5, ..parameters }, ..change };
        let [approving, refusing] = [change, other].map(|it| create_policy(GENESIS_MS, &[it]));
        advance_heights(&mut election, &approving, height - 1);
        let [first, fallback] =
            [0, 3].map(|round| propose_checkpoint(&election, &approving, round));
        assert!(!is_accepted(&election, &refusing, &first));
        assert!([&approving, &refusing].iter().all(|it| is_accepted(&election, it, &fallback)));
        advance_heights(&mut election, &approving, 4 - height);
        assert_eq!(
            (election.get_context().get_version(), election.get_context().parameters),
            (version, PARAMETERS)
        );
        advance_heights(&mut election, &approving, 1);
        assert_eq!(
            (election.get_context().get_version(), election.get_context().parameters),
            (2, parameters)
        );
        assert_eq!(propose_checkpoint(&election, &approving, 0).announcement, None);
    }
}

#[test]
fn version_2_changes_to_version_3_with_the_default_new_parameters() {
    let mut election = open_election(2);
    let parameters = Parameters { revision: 1, ..PARAMETERS };
    let policy = create_policy(GENESIS_MS, &[Announcement { version: 3, parameters }]);
    advance_heights(&mut election, &policy, 3);
    assert_eq!(election.get_context().get_version(), 2);
    advance_heights(&mut election, &policy, 1);
    let context = election.get_context();
    assert_eq!((context.get_version(), context.pending_announcement), (3, None));
    let mut defense = PARAMETERS.defense;
    (defense.initial_window_heights, defense.max_window_heights) = (0, 0);
    assert_eq!(
        context.parameters,
        Parameters { revision: 1, term_length: 4, defense, ..Parameters::DEFAULT }
    );
}

#[test]
fn no_signer_prepares_an_approved_change_that_would_halt_the_chain() {
    let election = open_election(3);
    let mut parameters = Parameters { revision: 1, ..election.get_context().parameters };
    parameters.stake.trusting_period_ms = 30;
    let change = Announcement { version: 3, parameters };
    let policy = create_policy(GENESIS_MS, &[change]);
    let checkpoint = propose_checkpoint(&election, &policy, 0);
    assert_eq!(checkpoint.announcement, None);
    let announcing = Checkpoint { announcement: Some(change.into()), ..checkpoint };
    assert!(!is_accepted(&election, &policy, &announcing));
}

#[test]
fn new_key_enters_the_stake_table_with_one_seats_share() {
    let store = Arc::<MemoryStore>::default();
    let mut election = open_stored_election(3, store.clone());
    let policy = create_policy(GENESIS_MS, &[]);
    let mut list_drawn_amounts = |amounts: &[u64]| {
        for _ in 0..PARAMETERS.term_length {
            let checkpoint = propose_checkpoint(&election, &policy, 0);
            let mut batch = Batch::default();
            election
                .apply_checkpoint(&checkpoint, Some(create_table(amounts)), &mut batch)
                .unwrap();
            store.write(batch).unwrap();
        }
        Vec::from_iter(election.get_pending_stake().unwrap().entries.iter().map(|it| it.amount.0))
    };
    assert_eq!(list_drawn_amounts(&[2999, 1]), [2999, 1]);
    assert_eq!(list_drawn_amounts(&[2999, 0, 9, 10]), [2999, 0, 10]);
    assert_eq!(list_drawn_amounts(&[2999, 1, 11, 10]), [2999, 1, 11, 10]);
}
