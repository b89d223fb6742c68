//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use serde_json::json;

use crate::{fixture::*, stored_data::extract_archive};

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
