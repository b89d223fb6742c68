//! Each checker accepts a correct history and rejects a doctored one.

use pawl_history::{Promise::*, *};

const GENESIS: Id = Id(100);
const COMMITTEES: [Id; 3] = [Id(300), Id(301), Id(302)];
const DEPOSIT: Id = Id(400);
/// Keys 0 to 2 are in genesis, and key 3 joins.
const SEATS: [(Id, u32); 3] = [(Id(0), 200), (Id(1), 1), (Id(2), 99)];
const HEIGHT_COUNT: u64 = 5;

struct History {
    header: RunHeader,
    records: Vec<Record>,
    /// The key of each node whose records are lost, and whether it mines.
    lost_nodes: Vec<(Option<Id>, bool)>,
    known_blocks: Vec<(Id, Id, u64)>,
}

fn get_block(height: u64) -> Id {
    Id(GENESIS.0 + height)
}

fn get_checkpoint(height: u64) -> Id {
    Id(200 + height)
}

fn create_certificate(height: u64) -> CertificateFacts {
    CertificateFacts {
        height,
        checkpoint: get_checkpoint(height),
        parent: get_checkpoint(height - 1),
        pivot: get_block(height),
        required_block: None,
        committee: COMMITTEES[(height as usize - 1) / 2],
        next_committee: COMMITTEES[height as usize / 2],
        signers: vec![0, 1],
        is_signature_valid: true,
    }
}

fn create_submission() -> Submission {
    Submission {
        node: 0,
        transaction: DEPOSIT,
        sender: Id(1),
        nonce: 0,
        recipient: Id(2),
        amount: 7,
        is_deposit: true,
        is_accepted: true,
        is_double_spent: false,
    }
}

fn create_credit(transaction: Id) -> Event {
    Event::Credited { consumer: 0, transaction, recipient: Id(2), amount: 7, checkpoint_height: 2 }
}

impl History {
    /// Block `h` is mined at second `h` and certified at second `h + 10` by 201 seats.
    fn create_correct() -> Self {
        let header = RunHeader {
            genesis_block: GENESIS,
            confirmation_delay_ms: 10_000,
            seat_count: 300,
            term_length: 2,
            genesis_keys: SEATS.map(|(key, _)| key).to_vec(),
            ..RunHeader::default()
        };
        let mut history =
            Self { header, records: vec![], lost_nodes: vec![], known_blocks: vec![] };
        history.add_event(1, Event::Submitted(create_submission()));
        for (term, committee) in (0..).zip(COMMITTEES) {
            let mut members = SEATS.to_vec();
            members[2].0 = if term == 2 { Id(3) } else { Id(2) };
            history.add_event(
                0,
                Event::Committee(CommitteeFacts {
                    committee,
                    term,
                    members,
                    confirmation_delay_ms: None,
                }),
            );
            history.add_event(0, Event::CommitteeAdopted { node: 1, term, committee });
        }
        for height in 1..=HEIGHT_COUNT {
            let (block, parent) = (get_block(height), get_block(height - 1));
            history.add_event(height, Event::BlockMined { node: 0, block, parent, height });
        }
        for height in 1..=HEIGHT_COUNT {
            let (time, checkpoint) = (height + 10, get_checkpoint(height));
            for key in [Id(0), Id(1)] {
                history.add_sign(time, key, height, checkpoint);
            }
            history.add_event(time, Event::Certificate(create_certificate(height)));
            for node in 0..2 {
                history.add_event(time, Event::Finalized { node, height, checkpoint });
            }
        }
        history.add_event(12, Event::StakeLocked { key: Id(3), checkpoint_height: 2 });
        history.add_event(13, create_credit(DEPOSIT));
        history.add_event(20, Event::Ended { live_nodes: vec![0, 1], consumer_count: 1 });
        history
    }

    fn add_event(&mut self, second: u64, event: Event) {
        self.records.push(Record { time_us: second * 1_000_000, event });
    }

    fn add_sign(&mut self, second: u64, key: Id, height: u64, checkpoint: Id) {
        self.add_event(
            second,
            Event::Signed { key, kind: VoteKind::Sign, height, round: None, checkpoint },
        );
    }

    /// Adds block 999, a child of the block at `parent_height`.
    fn add_fork(&mut self, node: NodeIndex, parent_height: u64) -> Id {
        let (block, parent) = (Id(999), get_block(parent_height));
        self.add_event(3, Event::BlockMined { node, block, parent, height: parent_height + 1 });
        block
    }

    /// Node `i` has key `i`.
    fn add_restarts(&mut self, node: NodeIndex, restart_count: usize) {
        for _ in 0..=restart_count {
            self.add_event(0, Event::ProcessStarted { node, key: Some(Id(node.into())) });
        }
    }

    fn add_status(&mut self, checkpoint_height: u64, tip: Id) {
        let checkpoint = get_checkpoint(checkpoint_height);
        self.add_event(19, Event::Status { node: 1, checkpoint_height, checkpoint, tip });
    }

    fn edit_certificate(&mut self, height: u64, edit: impl Fn(&mut CertificateFacts)) {
        for record in &mut self.records {
            match &mut record.event {
                Event::Certificate(facts) if facts.height == height => edit(facts),
                _ => {}
            }
        }
    }

    fn remove_events(&mut self, is_removed: impl Fn(&Event) -> bool) {
        self.records.retain(|record| !is_removed(&record.event));
    }

    fn create_report(&self) -> Report {
        let mut checker = Checker::new(self.header.clone());
        self.records.iter().for_each(|record| checker.observe_record(record));
        self.lost_nodes.iter().for_each(|&(key, is_miner)| checker.add_lost_node(key, is_miner));
        for &(block, parent, height) in &self.known_blocks {
            checker.add_known_block(block, parent, height);
        }
        checker.create_report()
    }
}

#[track_caller]
fn assert_violations(expected: &[Promise], edit: impl FnOnce(&mut History)) -> Report {
    let mut history = History::create_correct();
    edit(&mut history);
    let report = history.create_report();
    let mut actual = Vec::from_iter(report.violations.iter().map(|violation| violation.promise));
    actual.sort();
    actual.dedup();
    assert_eq!(actual, expected, "{:#?}", report.violations);
    report
}

#[test]
fn correct_history_passes_with_its_counts() {
    let report = assert_violations(&[], |_| {});
    assert_eq!((report.deposit_count, report.credited_count), (1, 1));
    assert_eq!((report.checkpoint_height, report.handoff_count, report.block_count), (5, 2, 5));
    assert_eq!(report.compute_excess_wait(..).p99, 2.0);
}

#[test]
fn p1_rejects_two_checkpoints_and_names_their_common_signers() {
    let report = assert_violations(&[P1], |history| {
        history.header.malicious_keys.push(Id(0));
        let pivot = history.add_fork(9, 3);
        let conflicting = CertificateFacts {
            checkpoint: Id(998),
            pivot,
            signers: vec![0, 2],
            ..create_certificate(4)
        };
        history.add_sign(14, Id(2), 4, conflicting.checkpoint);
        history.add_event(14, Event::Certificate(conflicting));
    });
    assert_eq!(report.double_signers, [(Id(0), 200)]);
}

#[test]
fn p1_rejects_honest_keys_that_sign_different_checkpoints() {
    assert_violations(&[P1], |history| history.add_sign(18, Id(2), 2, Id(998)));
}

#[test]
fn p1_rejects_a_pivot_that_reverts_a_final_block() {
    assert_violations(&[P1], |history| {
        let pivot = history.add_fork(9, 3);
        history.edit_certificate(5, |facts| facts.pivot = pivot);
    });
}

#[test]
fn p1_rejects_a_regression_unless_the_disk_was_replaced() {
    assert_violations(&[P1], |history| history.add_status(4, get_block(5)));
    assert_violations(&[], |history| {
        history.add_event(19, Event::DiskReplaced { node: 1 });
        history.add_status(4, get_block(5));
    });
}

#[test]
fn p1_rejects_the_conflict_state_on_honest_nodes_only() {
    assert_violations(&[P1], |history| history.add_event(19, Event::Conflict { node: 1 }));
    assert_violations(&[], |history| {
        history.header.malicious_nodes.push(9);
        history.add_event(19, Event::Conflict { node: 9 });
    });
}

#[test]
fn p2_rejects_doctored_certificates() {
    let edits: [fn(&mut CertificateFacts); 8] = [
        |facts| facts.signers = vec![0],
        |facts| facts.signers = vec![0, 0],
        |facts| facts.signers = vec![0, 1, 3],
        |facts| facts.signers = vec![0, 2],
        |facts| facts.is_signature_valid = false,
        |facts| facts.parent = get_checkpoint(1),
        |facts| facts.committee = COMMITTEES[0],
        |facts| facts.pivot = get_block(2),
    ];
    for edit in edits {
        assert_violations(&[P2], |history| history.edit_certificate(3, edit));
    }
}

#[test]
fn p2_accepts_a_repeated_pivot_only_if_it_opens_a_requirement_and_has_no_deposit() {
    let repeat_pivot = |history: &mut History, height, required_block| {
        history.edit_certificate(height, |facts| {
            (facts.pivot, facts.required_block) = (get_block(height - 1), required_block);
        });
    };
    let required = Some(get_block(4));
    // Checkpoint 1 repeats the genesis block.
    for height in [1, 3] {
        assert_violations(&[], |history| repeat_pivot(history, height, required));
        assert_violations(&[P2], |history| repeat_pivot(history, height, None));
    }
    assert_violations(&[P2], |history| repeat_pivot(history, 2, required));
    assert_violations(&[P2], |history| {
        history.edit_certificate(2, |facts| facts.required_block = required);
        repeat_pivot(history, 3, required);
    });
}

#[test]
fn p2_rejects_a_required_block_that_is_final_unmined_off_the_pivot_or_moved_back() {
    for required in [get_block(3), get_block(2), Id(998), Id(999)] {
        assert_violations(&[P2], |history| {
            history.add_fork(9, 2);
            history.edit_certificate(3, |facts| facts.required_block = Some(required));
        });
    }
    for (open_height, required_height, expected) in [(4, 4, &[][..]), (4, 5, &[]), (5, 4, &[P2])] {
        assert_violations(expected, |history| {
            history
                .edit_certificate(2, |facts| facts.required_block = Some(get_block(open_height)));
            history.edit_certificate(3, |facts| {
                facts.required_block = Some(get_block(required_height))
            });
        });
    }
}

#[test]
fn p5_rejects_genesis_as_the_pivot_above_height_1() {
    assert_violations(&[P1, P5], |history| {
        history.edit_certificate(3, |facts| facts.pivot = GENESIS)
    });
}

#[test]
fn p2_rejects_finality_without_a_certificate() {
    assert_violations(&[P2], |history| {
        history.add_event(19, Event::Finalized { node: 0, height: 6, checkpoint: Id(998) })
    });
}

#[test]
fn p3_rejects_an_early_certificate_beyond_the_clock_error() {
    for (clock_error_ms, expected) in [(999, &[P3][..]), (1000, &[])] {
        assert_violations(expected, |history| {
            history.header.clock_error_ms = clock_error_ms;
            history.add_event(14, Event::Certificate(create_certificate(5)));
        });
    }
}

#[test]
fn p3_measures_a_withheld_block_from_its_release() {
    assert_violations(&[P3], |history| {
        history.add_event(6, Event::BlockReleased { block: get_block(5) })
    });
}

#[test]
fn p3_rejects_finality_or_a_mining_stop_without_a_quorum() {
    for (start, end, max_block_gap_ms, expected) in
        [(12, 13, 1000, &[][..]), (12, 15, 9000, &[P3]), (1, 9, 3000, &[P3]), (1, 8, 3000, &[])]
    {
        assert_violations(expected, |history| {
            history.add_event(start, Event::QuorumLost { max_block_gap_ms });
            history.add_event(end, Event::QuorumRestored);
        });
    }
}

#[test]
fn p3_takes_only_an_honest_signature_as_evidence_of_certificates_in_flight() {
    for (key, expected) in [(Id(0), &[][..]), (Id(2), &[P3])] {
        assert_violations(expected, |history| {
            history.header.malicious_keys = vec![Id(2)];
            history.add_sign(12, key, 4, get_checkpoint(4));
            history.add_event(12, Event::QuorumLost { max_block_gap_ms: 9000 });
            history.add_event(15, Event::QuorumRestored);
        });
    }
}

#[test]
fn p3_takes_malicious_signatures_as_evidence_only_if_they_complete_the_certificate() {
    for (last_second, expected) in [(12, &[][..]), (13, &[P3])] {
        assert_violations(expected, |history| {
            history.header.malicious_keys = vec![Id(0), Id(1)];
            history.add_sign(12, Id(0), 4, get_checkpoint(4));
            history.add_sign(last_second, Id(1), 4, get_checkpoint(4));
            history.add_event(12, Event::QuorumLost { max_block_gap_ms: 9000 });
            history.add_event(15, Event::QuorumRestored);
        });
    }
}

#[test]
fn p4_rejects_a_second_signature_unless_the_guard_was_rolled_back_before_it() {
    for (rollback_second, expected) in [(19, &[P1, P4][..]), (17, &[P1])] {
        assert_violations(expected, |history| {
            history.add_sign(18, Id(1), 2, Id(998));
            history.add_event(rollback_second, Event::GuardRolledBack { key: Id(1) });
        });
    }
    assert_violations(&[], |history| history.add_sign(18, Id(1), 2, get_checkpoint(2)));
}

#[test]
fn p4_rejects_two_votes_in_one_round_only() {
    for (second_round, expected) in [(0, &[P4][..]), (1, &[])] {
        assert_violations(expected, |history| {
            for (round, checkpoint) in [(Some(0), Id(997)), (Some(second_round), Id(998))] {
                let kind = VoteKind::Prepare;
                history.add_event(
                    18,
                    Event::Signed { key: Id(1), kind, height: 6, round, checkpoint },
                );
            }
        });
    }
}

#[test]
fn p5_rejects_a_tip_or_a_mined_block_that_bypasses_the_checkpoint() {
    assert_violations(&[P5], |history| {
        let tip = history.add_fork(9, 4);
        history.add_status(5, tip);
    });
    assert_violations(&[P5], |history| _ = history.add_fork(1, 4));
    assert_violations(&[], |history| _ = history.add_fork(1, 5));
}

#[test]
fn lost_node_explains_only_its_own_signatures_and_blocks_only_if_it_mines() {
    for (key, is_miner, expected) in [(0, true, &[][..]), (0, false, &[P1, P5]), (1, true, &[P2])] {
        assert_violations(expected, |history| {
            history.lost_nodes.push((Some(Id(key)), is_miner));
            history.known_blocks.push((get_block(3), get_block(2), 3));
            history.remove_events(|event| {
                matches!(
                    event,
                    Event::BlockMined { height: 3, .. } | Event::Signed { key: Id(0), .. }
                )
            });
        });
    }
}

#[test]
fn known_block_of_a_lost_miner_shows_a_tip_that_bypasses_the_checkpoint() {
    for (parent_height, expected) in [(4, &[P5][..]), (5, &[])] {
        let report = assert_violations(expected, |history| {
            history.lost_nodes.push((None, true));
            history.known_blocks.push((Id(999), get_block(parent_height), parent_height + 1));
            history.add_status(5, Id(999));
        });
        assert!(report.omissions.contains(&Omission::Block(Id(999))));
    }
}

#[test]
fn each_restart_explains_one_unrecorded_block() {
    for (restart_count, expected) in [(0, &[P1, P5][..]), (1, &[P1, P5]), (2, &[])] {
        let report = assert_violations(expected, |history| {
            history.add_restarts(0, restart_count);
            history.remove_events(|event| matches!(event, Event::BlockMined { height: 1 | 3, .. }));
        });
        assert_eq!(report.omissions.len(), restart_count);
    }
}

#[test]
fn each_restart_explains_one_unrecorded_signature_of_its_own_key() {
    for (node, restart_count, expected) in [(0, 1, &[P2][..]), (1, 2, &[P2]), (0, 2, &[])] {
        assert_violations(expected, |history| {
            history.add_restarts(node, restart_count);
            history
                .remove_events(|it| matches!(it, Event::Signed { key: Id(0), height: 1 | 2, .. }));
        });
    }
}

#[test]
fn restarts_explain_no_missing_certificate_committee_or_submission() {
    let assert_rejected = |expected: Promise, is_removed: fn(&Event) -> bool| {
        assert_violations(&[expected], |history| {
            history.add_restarts(0, 100);
            history.remove_events(is_removed);
        })
    };
    assert_rejected(P2, |event| matches!(event, Event::Certificate(facts) if facts.height == 5));
    assert_rejected(P2, |event| matches!(event, Event::Committee(facts) if facts.term == 1));
    assert_rejected(ExactlyOnce, |event| matches!(event, Event::Submitted(_)));
}

#[test]
fn unrecorded_block_below_the_checkpoint_does_not_hide_a_fork() {
    assert_violations(&[P5], |history| {
        history.add_restarts(0, 100);
        history.add_event(
            3,
            Event::BlockMined { node: 9, block: Id(999), parent: Id(998), height: 6 },
        );
        history.add_status(5, Id(999));
    });
}

#[test]
fn one_id_with_two_contents_is_rejected() {
    assert_violations(&[P2], |history| {
        let pivot = history.add_fork(9, 1);
        history
            .add_event(19, Event::Certificate(CertificateFacts { pivot, ..create_certificate(5) }));
    });
    assert_violations(&[CommitteeAgreement], |history| {
        let facts = CommitteeFacts {
            committee: COMMITTEES[0],
            term: 0,
            members: vec![(Id(9), 300)],
            confirmation_delay_ms: None,
        };
        history.add_event(19, Event::Committee(facts));
    });
}

#[test]
fn empty_sample_has_no_percentiles() {
    let Percentiles { p50, p99, max } = assert_violations(&[], |_| {}).compute_excess_wait(..1);
    assert!([p50, p99, max].iter().all(|value| value.is_nan()));
}

#[test]
fn p6_counts_a_deposit_that_no_node_accepted_with_an_infinite_wait() {
    let report = assert_violations(&[P6], |history| {
        let refused =
            Submission { transaction: Id(998), is_accepted: false, ..create_submission() };
        history.add_event(1, Event::Submitted(refused));
    });
    assert_eq!((report.deposit_count, report.compute_excess_wait(..).max), (2, f64::INFINITY));
}

#[test]
fn report_counts_the_violations_that_it_does_not_list() {
    let report = assert_violations(&[P6], |history| {
        for index in 0..41 {
            let submission = Submission { transaction: Id(900 + index), ..create_submission() };
            history.add_event(1, Event::Submitted(submission));
        }
    });
    assert_eq!(report.violations.len(), 11);
    assert_eq!(report.violations[10].to_string(), "P6: 41 violations, of which 10 are listed");
}

#[test]
fn p6_rejects_a_missing_credit_a_lagging_node_and_a_truncated_history() {
    let report = assert_violations(&[P6], |history| {
        history.remove_events(|event| matches!(event, Event::Credited { .. }))
    });
    assert_eq!(report.compute_excess_wait(..).max, f64::INFINITY);
    assert_violations(&[P6], |history| {
        history
            .remove_events(|event| matches!(event, Event::Finalized { node: 1, height: 2.., .. }))
    });
    assert_violations(&[P6], |history| {
        history.add_event(20, Event::Ended { live_nodes: vec![], consumer_count: 2 })
    });
    assert_violations(&[P6], |history| drop(history.records.pop()));
}

#[test]
fn exactly_once_rejects_repeated_forged_altered_and_double_spent_credits() {
    assert_violations(&[ExactlyOnce], |history| history.add_event(19, create_credit(DEPOSIT)));
    assert_violations(&[ExactlyOnce], |history| history.add_event(19, create_credit(Id(998))));
    assert_violations(&[ExactlyOnce], |history| {
        history.records[0].event = Event::Submitted(Submission { amount: 8, ..create_submission() })
    });
    assert_violations(&[ExactlyOnce], |history| history.records[0].time_us = 4_000_000);
    assert_violations(&[ExactlyOnce], |history| {
        history.add_event(
            1,
            Event::Submitted(Submission { transaction: Id(998), ..create_submission() }),
        );
        history.add_event(19, create_credit(Id(998)));
    });
}

#[test]
fn committee_agreement_rejects_a_second_committee_and_stake_that_was_not_final() {
    assert_violations(&[CommitteeAgreement], |history| {
        history.add_event(19, Event::CommitteeAdopted { node: 0, term: 1, committee: Id(998) })
    });
    for lock_height in [None, Some(3)] {
        assert_violations(&[CommitteeAgreement], |history| {
            history.remove_events(|event| matches!(event, Event::StakeLocked { .. }));
            if let Some(checkpoint_height) = lock_height {
                history.add_event(13, Event::StakeLocked { key: Id(3), checkpoint_height });
            }
        });
    }
}

#[test]
fn json_lines_round_trip_and_skip_only_a_torn_last_line() {
    let history = History::create_correct();
    let mut bytes = Vec::new();
    write_header(&mut bytes, &history.header).unwrap();
    history.records.iter().for_each(|record| write_record(&mut bytes, record).unwrap());
    bytes.extend(b"{\"time_us\":2");
    let (header, records) = read_history(&bytes[..]).unwrap();
    assert_eq!(header, history.header);
    assert_eq!(records.collect::<Result<Vec<_>, _>>().unwrap(), history.records);

    bytes.push(b'\n');
    let error = read_history(&bytes[..]).unwrap().1.find_map(Result::err).unwrap();
    assert!(error.to_string().starts_with(&format!("history line {}:", history.records.len() + 2)));
    let error = read_history(&b"{\"history_version\":2}\n"[..]).err().unwrap();
    assert!(matches!(error, HistoryError::UnsupportedVersion(2)));
}

#[test]
fn p3_uses_the_delay_of_the_header_in_the_first_term_and_of_the_record_afterwards() {
    for (header_delay_ms, delays_ms, expected) in [
        (10_000, [10_000; 3], &[][..]),
        (10_000, [10_000, 10_000, 10_500], &[P3]),
        (10_500, [10_000; 3], &[P3]),
    ] {
        assert_violations(expected, |history| {
            history.header.confirmation_delay_ms = header_delay_ms;
            for record in &mut history.records {
                if let Event::Committee(facts) = &mut record.event {
                    facts.confirmation_delay_ms = Some(delays_ms[facts.term as usize]);
                }
            }
        });
    }
}

#[test]
fn a_wait_excludes_the_delay_that_governs_its_checkpoint() {
    let report = assert_violations(&[], |history| {
        for record in &mut history.records {
            match &mut record.event {
                Event::Committee(facts) => facts.confirmation_delay_ms = Some(4_000),
                Event::Credited { checkpoint_height, .. } => *checkpoint_height = 3,
                _ => {}
            }
        }
    });
    // Submitted at 1 s and credited at 13 s.
    assert_eq!(report.compute_excess_wait(..).max, 8.0);
}
