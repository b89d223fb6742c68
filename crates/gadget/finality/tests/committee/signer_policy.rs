use std::{sync::Arc, time::Duration};

use pawl_certificate::{Announcement, Checkpoint, Hash, Parameters, Signature};
use pawl_finality::{
    ExecutionResult,
    election::{Election, create_genesis_committee},
    signer_policy::SignerPolicy,
};
use pawl_store::{Batch, MemoryStore};

use crate::fixture::{CHAIN_ID, PARAMETERS, create_table};

const DAY_MS: u64 = 86_400_000;
const GENESIS_MS: u64 = 100 * DAY_MS;

fn open_election(version: u16) -> Election {
    let table = create_table(&[1]);
    let committee = create_genesis_committee(CHAIN_ID, version, GENESIS_MS, &PARAMETERS, &table);
    Election::open(Arc::<MemoryStore>::default(), PARAMETERS, committee.into(), &table).unwrap()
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
    policy.complete_checkpoint(context, checkpoint, Duration::ZERO)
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
        [0, 1].map(|round| propose_checkpoint(&election, &policy, round).time_ms),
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
