//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use serde_json::json;

use crate::{
    fixture::*, payments::format_send, stored_data::extract_archive, withdrawals::write_committee,
};

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a final lock gets error 1004")]
fn open_defect_final_lock_is_found_after_a_recovery_by_release_0_2_0() {
    let fixture = extract_archive(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/data/recovered-stake-0.2.0.tar.gz"
    ));
    let (node, hash) = (fixture.start_node(), fixture.read_file("transactions.txt"));
    let parameters = json!({ "transaction_hash": hash.trim() });
    let response = wait_until("an answer of a current node", || {
        node.call_method("pawl_getTransaction", &parameters)
            .filter(|it| it["error"]["code"] != 1001)
    });
    assert_ne!(response["error"]["code"], 1004, "a final lock gets error 1004");
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the withdrawal is unresolved")]
fn open_defect_withdrawal_whose_nonce_is_taken_is_decided_with_a_committee() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    write_committee(&fixture, &node);
    let command =
        format_send(&node.rpc_url) + " --nonce 0 --committee committee.json --idempotency-key ";
    fixture.run_pawl(&format!("{command}a"));
    let output = fixture.create_command(&format!("{command}b")).output().unwrap();
    assert_ne!(output.status.code(), Some(7), "the withdrawal is unresolved");
}
