//! A repair or a restore keeps the table of each transfer, or stops.

use pawl_certificate::{Address, Receipt};
use pawl_deposits::{RescanRequest, ServiceConfig, run_service};
use pawl_fixtures::*;

use crate::{
    Setup, assert_error, get_transfer_key,
    recovery::{RecoverySetup, edit_state, recover_chain},
    run_with,
};

const SENDER: Address = Address([0; 32]);
const TABLES: [&str; 2] = ["pawl_credits", "pawl_internal_transfers"];
/// The row counts of `TABLES`.
const ONE_CREDIT: [usize; 2] = [1, 0];
const ONE_INTERNAL_TRANSFER: [usize; 2] = [0, 1];

/// In checkpoint 1 of 2, `SENDER`, which has no row, pays address 1.
struct Scenario {
    setup: Setup,
    database: TestDatabase,
    config: ServiceConfig,
}

impl Scenario {
    fn new() -> Self {
        Self::with_second_checkpoint(Vec::new())
    }

    /// In checkpoint 2, the address `sender_byte` pays address 2.
    fn with_second_transfer(sender_byte: u8) -> Self {
        let sender = Address([sender_byte; 32]);
        Self::with_second_checkpoint(vec![Receipt { sender, ..create_receipt(2) }])
    }

    fn with_second_checkpoint(receipts: Vec<Receipt>) -> Self {
        let mut chain = TestChain::create_sample(0);
        chain.append_checkpoint(vec![Receipt { sender: SENDER, ..create_receipt(1) }]);
        chain.append_checkpoint(receipts);
        let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
        let config =
            ServiceConfig { should_prune_addresses: true, ..setup.create_config(&database, 2) };
        Self { setup, database, config }
    }

    /// Starts the service once with each of `lists`, and returns the row counts of `TABLES`.
    fn run_with_lists(&self, lists: &[&[u8]]) -> anyhow::Result<[usize; 2]> {
        for list in lists {
            self.setup.watch_recipients(list);
            run_with(self.config.clone(), |_| {})?;
        }
        Ok(TABLES.map(|table| self.database.read_transfers(table).len()))
    }

    /// Deletes the row, and requests a repair.
    fn delete_row(&mut self) {
        TABLES.iter().for_each(|table| self.database.execute_sql(&format!("DELETE FROM {table}")));
        self.config.rescan = Some(RescanRequest::Complete);
        self.config.accepted_internal_transfers.clear();
    }

    /// Adds the transfer of the checkpoint at `height` to `--accept-internal-transfers`.
    fn accept_transfer(&mut self, height: u64) {
        self.config.accepted_internal_transfers.push(get_transfer_key(&create_receipt(height)));
    }

    /// Removes what release 0.3.0 did not store about a rescan.
    fn convert_to_version_3(&self) {
        edit_state(&self.database, |state| state["has_unlogged_scans"] = false.into());
        self.database.execute_sql("UPDATE pawl_cursor SET version = 3");
    }

    /// Asserts that the transfer is internal with `list`, before and after a repair.
    #[track_caller]
    fn assert_stays_internal(&mut self, list: &[u8]) {
        assert_eq!(self.run_with_lists(&[list]).unwrap(), ONE_INTERNAL_TRANSFER);
        self.delete_row();
        assert_eq!(self.run_with_lists(&[list]).unwrap(), ONE_INTERNAL_TRANSFER);
    }
}

#[test]
fn transfer_from_a_wallet_that_was_listed_again_stays_internal() {
    let mut scenario = Scenario::new();
    scenario.config.until_height = Some(1);
    assert_error(scenario.run_with_lists(&[&[2], &[0, 2], &[2], &[1, 2]]), "list it again");
    // The live stream stores the empty checkpoint 2 before the rescan stops again.
    let hash = scenario.setup.chain.entries[1].certificate.checkpoint_hash;
    edit_state(&scenario.database, |state| {
        state["checkpoint_height"] = 2.into();
        state["checkpoint_hash"] = hash.to_string().into();
    });
    scenario.config.until_height = Some(2);
    scenario.accept_transfer(1);
    scenario.assert_stays_internal(&[0, 1, 2]);
}

#[test]
fn transfer_below_the_start_height_stays_internal() {
    let mut scenario = Scenario::new();
    scenario.config.start_height = Some(2);
    scenario.run_with_lists(&[&[1]]).unwrap();
    scenario.config.rescan = Some(RescanRequest::FromHeight(1));
    scenario.assert_stays_internal(&[0, 1]);
}

#[test]
fn transfer_stays_internal_if_the_addition_of_its_sender_is_lost_too() {
    let mut scenario = Scenario::new();
    scenario.assert_stays_internal(&[0, 1]);
    scenario.delete_row();
    scenario.database.execute_sql("DELETE FROM pawl_address_changes WHERE id = 1");
    scenario.assert_stays_internal(&[0, 1]);
}

#[test]
fn late_credit_stays_a_credit_if_its_sender_was_listed_at_the_same_height() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.run_with_lists(&[&[2], &[1], &[0, 1]]).unwrap(), ONE_CREDIT);
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[0, 1]]).unwrap(), ONE_CREDIT);
}

#[test]
fn repair_stops_at_a_late_credit_whose_sender_was_listed_after_its_loss() {
    let mut scenario = Scenario::new();
    scenario.config.until_height = Some(1);
    scenario.run_with_lists(&[&[2]]).unwrap();
    scenario.config.until_height = Some(2);
    assert_eq!(scenario.run_with_lists(&[&[1]]).unwrap(), ONE_CREDIT);
    scenario.delete_row();
    assert_error(scenario.run_with_lists(&[&[0, 1]]), "may have been in either table");
    scenario.accept_transfer(1);
    assert_eq!(scenario.run_with_lists(&[&[0, 1]]).unwrap(), ONE_INTERNAL_TRANSFER);
}

#[test]
fn repair_stops_at_a_late_internal_transfer_whose_sender_became_external() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.run_with_lists(&[&[0], &[0, 1], &[1]]).unwrap(), ONE_INTERNAL_TRANSFER);
    scenario.config.external_senders = vec![SENDER];
    scenario.delete_row();
    assert_error(scenario.run_with_lists(&[&[1]]), "may have been in either table");
    scenario.accept_transfer(1);
    assert_eq!(scenario.run_with_lists(&[&[1]]).unwrap(), ONE_INTERNAL_TRANSFER);
}

#[test]
fn deposit_from_a_watched_external_sender_is_an_error_and_a_credit_after_the_pruning() {
    let mut scenario = Scenario::new();
    // The state of a backup from before the pruning.
    scenario.setup.run_until(&scenario.database, 0).unwrap();
    scenario.config.external_senders = vec![SENDER];
    scenario.config.should_prune_addresses = false;
    let expected = format!("{SENDER}, which is both watched and in --external-senders");
    assert_error(scenario.run_with_lists(&[&[1]]), &expected);
    scenario.config.should_prune_addresses = true;
    assert_eq!(scenario.run_with_lists(&[&[1]]).unwrap(), ONE_CREDIT);
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[1]]).unwrap(), ONE_CREDIT);
}

/// Address 1 is pruned between its deposit and its sweep, and the deposit's row is missing.
fn create_pruned_sweep_scenario() -> Scenario {
    let mut scenario = Scenario::with_second_transfer(1);
    scenario.config.until_height = Some(1);
    assert_eq!(scenario.run_with_lists(&[&[1, 2], &[2]]).unwrap(), ONE_CREDIT);
    scenario.config.until_height = Some(2);
    scenario.delete_row();
    scenario
}

#[test]
fn sweep_from_a_pruned_address_is_an_error_while_its_deposit_is_missing() {
    let Scenario { setup, database, config } = create_pruned_sweep_scenario();
    // Only the live stream receives a checkpoint.
    setup.node.set_first_retained_height(2);
    let result = run_service(config, |_| anyhow::bail!("the sweep's checkpoint is stored"));
    assert_error(result, "is from the pruned address");
    assert_eq!(database.read_credits(), []);
}

fn credit_sweep_of_missing_row(scenario: &Scenario) {
    // Hides the loss until the sweep is stored, as the interval between two counts does.
    edit_state(&scenario.database, |state| {
        state["credits"]["row_count"] = 0.into();
        state["credits"]["last_transaction_hash"].take();
    });
    assert_eq!(scenario.setup.run_until(&scenario.database, 2).unwrap().len(), 1);
    edit_state(&scenario.database, |state| state["credits"]["row_count"] = 2.into());
}

#[test]
fn repair_stops_at_a_deposit_whose_sweep_was_credited_before_the_loss_was_detected() {
    let scenario = create_pruned_sweep_scenario();
    credit_sweep_of_missing_row(&scenario);
    assert_error(scenario.run_with_lists(&[&[2]]), "--reversed-senders");
}

#[test]
fn error_for_a_credited_sweep_names_the_option_for_an_external_sender() {
    let mut scenario = create_pruned_sweep_scenario();
    credit_sweep_of_missing_row(&scenario);
    assert_error(scenario.run_with_lists(&[&[2]]), "--external-senders");
    scenario.config.external_senders = vec![Address([1; 32])];
    assert_eq!(scenario.run_with_lists(&[&[2]]).unwrap(), [2, 0]);
}

#[test]
fn repair_stops_at_a_deposit_of_the_all_addresses_range_whose_sweep_was_credited() {
    let scenario = create_pruned_sweep_scenario();
    edit_state(&scenario.database, |state| state["all_addresses_end_height"] = 2.into());
    scenario.database.execute_sql("UPDATE pawl_address_changes SET first_height = 2");
    credit_sweep_of_missing_row(&scenario);
    assert_error(scenario.run_with_lists(&[&[2]]), "--reversed-senders");
}

#[test]
fn credit_from_an_external_sender_that_was_listed_again_stays_a_credit() {
    let mut scenario = Scenario::with_second_transfer(3);
    scenario.config.until_height = Some(1);
    scenario.run_with_lists(&[&[0, 1, 2, 3], &[0, 1, 2]]).unwrap();
    scenario.config.until_height = Some(2);
    scenario.config.external_senders = vec![Address([3; 32])];
    assert_eq!(scenario.run_with_lists(&[&[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 2]]).unwrap(), [1, 1]);
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[0, 1, 2]]).unwrap(), [1, 1]);
}

#[test]
fn transfer_below_the_start_height_of_version_3_stays_internal() {
    let mut scenario = Scenario::new();
    scenario.config.start_height = Some(2);
    scenario.run_with_lists(&[&[1]]).unwrap();
    scenario.config.rescan = Some(RescanRequest::FromHeight(1));
    scenario.run_with_lists(&[&[0, 1]]).unwrap();
    scenario.convert_to_version_3();
    scenario.assert_stays_internal(&[0, 1]);
}

#[test]
fn credit_of_version_3_stays_a_credit_if_no_internal_transfer_is_missing() {
    let mut scenario = Scenario::new();
    scenario.config.rescan = Some(RescanRequest::Complete);
    assert_eq!(scenario.run_with_lists(&[&[1]]).unwrap(), ONE_CREDIT);
    scenario.convert_to_version_3();
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[0, 1]]).unwrap(), ONE_CREDIT);
}

#[test]
fn repair_stops_at_a_late_credit_of_version_3_whose_sender_was_pruned() {
    let mut scenario = Scenario::new();
    scenario.config.rescan = Some(RescanRequest::Complete);
    assert_version_3_credit_needs_decision(scenario, &[&[0, 2], &[2], &[1, 2]]);
}

/// The last of `lists` has addresses 1 and 2, and its rescan credits the transfer from the pruned `SENDER`.
fn assert_version_3_credit_needs_decision(mut scenario: Scenario, lists: &[&[u8]]) {
    // Writes the credit that release 0.3.0 wrote without this option.
    scenario.config.external_senders = vec![SENDER];
    assert_eq!(scenario.run_with_lists(lists).unwrap(), ONE_CREDIT);
    scenario.config.external_senders.clear();
    edit_state(&scenario.database, |state| {
        state["listed_sender_credit_keys"] = serde_json::json!([])
    });
    scenario.convert_to_version_3();
    scenario.delete_row();
    assert_error(scenario.run_with_lists(&[&[1, 2]]), "may have been in either table");
    scenario.config.external_senders = vec![SENDER];
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), ONE_CREDIT);
}

#[test]
fn repair_stops_at_a_credit_below_the_start_height_of_version_3_whose_sender_was_pruned() {
    let mut scenario = Scenario::new();
    scenario.config.start_height = Some(2);
    scenario.run_with_lists(&[&[0, 1], &[1]]).unwrap();
    scenario.config.rescan = Some(RescanRequest::FromHeight(1));
    assert_version_3_credit_needs_decision(scenario, &[&[1, 2]]);
}

#[test]
fn rescan_that_was_pending_at_the_migration_does_not_affect_later_credits() {
    let mut scenario = Scenario::with_second_transfer(3);
    scenario.config.until_height = Some(1);
    scenario.run_with_lists(&[&[2]]).unwrap();
    edit_state(&scenario.database, |state| {
        state["rescan"] =
            serde_json::json!({"cursor": scenario.config.initial_cursor, "end": state});
        state["rescan_request_count"] = 1.into();
    });
    scenario.convert_to_version_3();
    scenario.config.until_height = Some(2);
    assert_eq!(scenario.run_with_lists(&[&[2]]).unwrap(), ONE_CREDIT);
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[2, 3]]).unwrap(), ONE_CREDIT);
}

#[test]
fn rescan_of_version_3_does_not_affect_credits_of_a_recovered_chain() {
    let mut scenario = Scenario::new();
    let recovery = RecoverySetup::with_history(TestChain::create_sample(3), |previous, lines| {
        let mut chain = recover_chain(previous, 3, true, lines);
        let create_transfer = |byte| Receipt {
            sender: Address([byte; 32]),
            recipient: Address([200; 32]),
            ..create_receipt(byte.into())
        };
        chain.append_checkpoint([201, 202].map(create_transfer).to_vec());
        chain
    });
    recovery.previous.watch_recipients(&[200, 201]);
    recovery.previous.run_rescan(&scenario.database, 3).unwrap();
    scenario.convert_to_version_3();
    scenario.config = recovery.create_config(&scenario.database, None);
    scenario.setup = recovery.next;
    assert_eq!(scenario.run_with_lists(&[&[200, 201]]).unwrap(), [1, 1]);
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[200, 201, 202]]).unwrap(), [1, 1]);
}

/// The missing row of checkpoint 1 and the new transfer of checkpoint 2 each need a decision.
#[test]
fn decision_for_a_new_transfer_does_not_cover_a_missing_row() {
    let mut scenario = Scenario::with_second_transfer(3);
    scenario.config.until_height = Some(1);
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), ONE_CREDIT);
    edit_state(&scenario.database, |state| state["has_unlogged_scans"] = true.into());
    scenario.delete_row();
    scenario.config.until_height = Some(2);
    scenario.accept_transfer(2);
    // A restart with the same options stops again.
    for _ in 0..2 {
        assert_error(scenario.run_with_lists(&[&[0, 1, 2, 3]]), "may have been in either table");
    }
    scenario.config.until_height = Some(1);
    scenario.accept_transfer(1);
    scenario.run_with_lists(&[&[0, 1, 2, 3]]).unwrap();
    scenario.config.until_height = Some(2);
    scenario.accept_transfer(2);
    assert_eq!(scenario.run_with_lists(&[&[0, 1, 2, 3]]).unwrap(), [0, 2]);
}

#[test]
#[ignore = "schema version 3 did not store whether a rescan extended the range"]
fn open_defect_credit_of_version_3_is_repaired_while_both_tables_lack_rows() {
    let mut scenario = Scenario::with_second_transfer(3);
    scenario.config.rescan = Some(RescanRequest::Complete);
    scenario.run_with_lists(&[&[1, 2, 3]]).unwrap();
    scenario.convert_to_version_3();
    scenario.delete_row();
    assert_eq!(scenario.run_with_lists(&[&[0, 1, 2, 3]]).unwrap(), [1, 1]);
}

#[test]
fn earlier_decision_does_not_cover_a_row_that_is_lost_later() {
    let mut scenario = Scenario::with_second_transfer(3);
    scenario.config.until_height = Some(1);
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), ONE_CREDIT);
    scenario.config.until_height = Some(2);
    assert_error(scenario.run_with_lists(&[&[1, 2, 3]]), "has no earlier deposit");
    scenario.accept_transfer(2);
    assert_eq!(scenario.run_with_lists(&[&[1, 2, 3]]).unwrap(), [1, 1]);
    edit_state(&scenario.database, |state| state["has_unlogged_scans"] = true.into());
    scenario.delete_row();
    scenario.accept_transfer(2);
    assert_error(scenario.run_with_lists(&[&[0, 1, 2, 3]]), "may have been in either table");
}

/// Address 1 gets an output on the previous network. Checkpoint 2 of the recovered one sweeps it with an
/// input that shows no address. The database is at `height`. Also returns the sender of the sweep.
fn create_taproot_sweep_scenario(height: u64) -> (Scenario, Address) {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), ONE_CREDIT);
    let hash = create_receipt(1).transaction_hash;
    let (sender, memo) =
        (pawl_bitcoin_types::map_outpoint(hash, 0), format!("{}:0", const_hex::encode(hash.0)));
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    chain.append_checkpoint(Vec::new());
    chain.append_checkpoint(vec![Receipt {
        sender,
        memo,
        output_index: Some(0),
        ..create_receipt(2)
    }]);
    let previous_chain = Some((scenario.config.initial_cursor.chain_id, 2));
    scenario.setup = Setup::new(chain);
    scenario.setup.node.set_network("litecoin");
    scenario.config = ServiceConfig {
        previous_chain,
        ..scenario.setup.create_config(&scenario.database, height)
    };
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), [1, height as usize - 1]);
    scenario.config.until_height = Some(2);
    (scenario, sender)
}

#[test]
fn sweep_needs_a_decision_while_a_row_of_the_previous_network_is_missing() {
    // The live stream reads the sweep if `height` is 1, and the repair if it is 2.
    for (height, is_internal) in [(1, true), (1, false), (2, true), (2, false)] {
        let (mut scenario, sender) = create_taproot_sweep_scenario(height);
        scenario.delete_row();
        scenario.setup.node.set_first_retained_height(if height == 1 { 2 } else { 0 });
        let result = run_service(scenario.config.clone(), |_| anyhow::bail!("the sweep is stored"));
        assert_eq!(scenario.database.read_credits(), []);
        assert_error(result, &format!("--external-senders {sender}"));
        scenario.setup.node.set_first_retained_height(0);
        match is_internal {
            true => scenario.accept_transfer(2),
            false => scenario.config.external_senders.push(sender),
        }
        assert_error(scenario.run_with_lists(&[&[1, 2]]), "--accept-missing-rows 1");
        // The rescan may have ended before the live stream stored the sweep.
        (scenario.config.rescan, scenario.config.accepted_missing_row_count) = (None, Some(1));
        let expected = if is_internal { ONE_INTERNAL_TRANSFER } else { ONE_CREDIT };
        assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), expected);
    }
}

#[test]
#[ignore = "only the lost row had the address of the spent output"]
fn open_defect_sweep_of_an_output_whose_row_is_accepted_as_missing_is_no_credit() {
    let (mut scenario, _) = create_taproot_sweep_scenario(1);
    scenario.delete_row();
    scenario.config.accepted_missing_row_count = Some(1);
    assert_eq!(scenario.run_with_lists(&[&[1, 2]]).unwrap(), ONE_INTERNAL_TRANSFER);
}
