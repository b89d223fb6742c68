//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use std::{
    sync::{Arc, Condvar, Mutex},
    time::Duration,
};

use serde_json::json;

use crate::{fixture::*, payments::*, stored_data::extract_archive};

/// The send of each command stalls until the other command has also sent, or for 60 s.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "1 of 2 concurrent payments are made")]
fn open_defect_concurrent_payments_are_made_although_one_command_stalls() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let shared_flags = Arc::new((Mutex::new([false; 2]), Condvar::new()));
    let commands = [0, 1].map(|index| {
        let shared_flags = shared_flags.clone();
        let url =
            start_proxy(&node, SEND, move |forward| {
                let (has_sent, condition) = &*shared_flags;
                let mut has_sent = has_sent.lock().unwrap();
                has_sent[index] = true;
                condition.notify_all();
                drop(condition.wait_timeout_while(has_sent, Duration::from_secs(60), |it| {
                    it.contains(&false)
                }));
                Some(forward())
            });
        (format_send(&url), "home")
    });
    let outputs = run_concurrently(&fixture, &commands);
    assert_eq!(*shared_flags.0.lock().unwrap(), [true; 2], "{outputs:?}");
    let count = count_payments(&fixture, &node);
    assert_eq!(count, 2, "{count} of 2 concurrent payments are made: {outputs:?}");
}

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
