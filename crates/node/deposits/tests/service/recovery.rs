//! Rules V7 and V8.

use std::fs;

use pawl_api::RecoveryLine;
use pawl_certificate::{Hash, RecoveryLink, RecoveryPoint};
use pawl_deposits::{RecoveryConfig, ServiceConfig};
use pawl_fixtures::*;
use tempfile::NamedTempFile;

use crate::{Setup, assert_error, run_with};

const RECOVERY_HEIGHT: usize = 6;

test_on_each_database!(
    only_the_complete_history_of_the_pinned_chain_is_applied,
    a_cursor_above_the_recovery_point_needs_the_count_of_lost_credits,
    an_instance_on_the_previous_chain_stops_without_a_write,
);

struct RecoverySetup {
    previous: Setup,
    next: Setup,
    lines: Vec<String>,
    file: NamedTempFile,
}

impl RecoverySetup {
    fn new() -> Self {
        let previous = TestChain::create_sample(9);
        let certificate = previous.get_certificate(RECOVERY_HEIGHT as u64);
        let point = RecoveryPoint {
            chain_id: certificate.checkpoint.chain_id,
            checkpoint_height: certificate.checkpoint.height,
            checkpoint_hash: certificate.checkpoint_hash,
        };
        let link = RecoveryLink { point, genesis_hash: Hash::ZERO };
        let mut next = TestChain::with_chain_id(link.compute_chain_id(), SKEWED_STAKES, 3);
        next.append_checkpoint(create_receipts(500..504));
        let entries =
            previous.entries[..RECOVERY_HEIGHT].iter().cloned().map(|entry| RecoveryLine::Entry {
                checkpoint: Box::new(entry.certificate.checkpoint),
                receipts: entry.receipts,
            });
        let lines = Vec::from_iter(
            entries
                .chain([RecoveryLine::Link(link)])
                .map(|line| serde_json::to_string(&line).unwrap()),
        );
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, lines.join("\n")).unwrap();
        Self { previous: Setup::new(previous), next: Setup::new(next), lines, file }
    }

    fn run_recovery(
        &self,
        database: &TestDatabase,
        accepted_lost_credit_count: Option<u64>,
    ) -> anyhow::Result<()> {
        let recovery = Some(RecoveryConfig {
            history_file: self.file.path().into(),
            accepted_lost_credit_count,
        });
        run_with(ServiceConfig { recovery, ..self.next.create_config(database, 1) }, |_| {})
            .map(drop)
    }

    #[track_caller]
    fn assert_credits(&self, database: &TestDatabase, previous_height: usize) {
        let expected = [self.previous.list_receipts(previous_height), self.next.list_receipts(1)];
        assert_eq!(database.read_credits(), expected.concat());
    }
}

fn only_the_complete_history_of_the_pinned_chain_is_applied(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 2).unwrap();
    let text = setup.lines.join("\n");
    let (receipt_hash, other_hash) =
        (create_receipt(60).transaction_hash.to_string(), Hash([7; 32]).to_string());
    let link = &setup.lines[RECOVERY_HEIGHT];
    for (changed_text, expected) in [
        (text.replace(&setup.lines[0], ""), "does not lead to the recovery point"),
        (text.replace(&setup.lines[2], ""), "height 3 is missing"),
        (text.replace(&setup.lines[5], ""), "height 6 is missing"),
        (text.replace(link, ""), "does not end with the link"),
        (
            text.replace(link, &link.replace(&Hash::ZERO.to_string(), &other_hash)),
            "does not end with the link",
        ),
        (text.replace(&receipt_hash, &other_hash), "root of the receipts"),
    ] {
        fs::write(&setup.file, changed_text).unwrap();
        assert_error(setup.run_recovery(&database, None), expected);
        assert_eq!(database.read_credits(), setup.previous.list_receipts(2));
    }
    fs::write(&setup.file, text).unwrap();
    setup.run_recovery(&database, None).unwrap();
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}

fn a_cursor_above_the_recovery_point_needs_the_count_of_lost_credits(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    for count in [None, Some(2), Some(4)] {
        assert_error(setup.run_recovery(&database, count), "--accept-lost-credits 3");
    }
    setup.run_recovery(&database, Some(3)).unwrap();
    setup.assert_credits(&database, 7);
}

fn an_instance_on_the_previous_chain_stops_without_a_write(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let result = run_with(setup.previous.create_config(&database, 9), |_| {
        setup.run_recovery(&database, None).unwrap()
    });
    assert_error(result, "the database has moved from chain");
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}
