//! A withdrawal is identified by its idempotency key and nonce, on any machine and across recoveries.

use std::{
    process::Output,
    sync::{Arc, Barrier, mpsc},
};

use serde_json::{Value, json};

use crate::{
    fixture::{Fixture, Node, OWNER, wait_until},
    payments::{
        SEND, count_payments, create_error_response, format_send, format_short_send, recover_chain,
        run_concurrently, start_proxy, start_request_proxy,
    },
};

const COMMITTEE: &str = " --committee committee.json";

fn format_withdrawal(rpc_url: &str, nonce: usize, key: &str) -> String {
    format!("{} --nonce {nonce} --idempotency-key {key}", format_send(rpc_url))
}

fn format_cancellation(rpc_url: &str, nonce: usize, key: &str) -> String {
    format_withdrawal(rpc_url, nonce, key).replace("wallet send", "wallet cancel")
}

pub fn write_committee(fixture: &Fixture, node: &Node) {
    let response = node.call_method("pawl_getCommittee", &json!({})).unwrap();
    fixture.write_file("committee.json", &response.to_string());
}

fn start_network(fixture: &Fixture) -> Node<'_> {
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    write_committee(fixture, &node);
    node
}

/// Runs a command without options, none of whose sends is answered. Returns its hash, and the options of its retry.
fn run_lost_attempt(fixture: &Fixture, node: &Node, is_forwarded: bool) -> (String, String) {
    let url = start_request_proxy(node, move |method, forward| match method {
        SEND => is_forwarded.then(forward).and(None),
        "pawl_getTransaction" => None,
        _ => Some(forward()),
    });
    let log = fixture.expect_exit_code(&format_short_send(&url), 1, "may still take effect");
    let options = Vec::from_iter(log.split('`').skip(1).step_by(2).take(2));
    (format!("{}\n", log.split(' ').nth(2).unwrap()), format!(" {}", options.join(" ")))
}

fn list_exit_codes(outputs: &[Output]) -> Vec<i32> {
    let mut codes = Vec::from_iter(outputs.iter().map(|output| output.status.code().unwrap()));
    codes.sort();
    codes
}

#[test]
fn retry_with_the_printed_key_pays_once_and_succeeds_on_every_machine() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    for is_forwarded in [true, false] {
        let (hash, options) = run_lost_attempt(&fixture, &node, is_forwarded);
        let retry = format_send(&node.rpc_url) + &options;
        let commands =
            ["home", "other-home", "genesis.json/unwritable"].map(|home| (retry.clone(), home));
        for output in run_concurrently(&fixture, &commands) {
            assert!(output.status.success() && output.stdout == hash.as_bytes(), "{output:?}");
        }
        fixture.run_pawl(&format!(
            "wallet track {} --rpc-url {}{COMMITTEE}",
            hash.trim(),
            node.rpc_url
        ));
        assert_eq!(fixture.run_pawl(&(retry + COMMITTEE)), hash);
    }
    assert!(!fixture.get_path("other-home").exists());
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn retry_does_not_report_an_equal_payment_that_took_its_nonce() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let (_, options) = run_lost_attempt(&fixture, &node, false);
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --wait=accepted"));
    // No search of the chain decides the outcome.
    let url = start_proxy(&node, "pawl_findDeposits", |_| None);
    let retry = format_send(&url) + &options;
    assert!(!fixture.create_command(&retry).output().unwrap().status.success());
    assert_eq!(count_payments(&fixture, &node), 1);
    fixture.expect_exit_code(&retry, 6, "failed and has no effect");
    fixture.expect_exit_code(&(retry + COMMITTEE), 7, "has no proof");
    fixture.expect_exit_code(
        &(format_send(&url) + " --nonce 0"),
        7,
        "an earlier attempt with nonce 0 may take effect",
    );
}

#[test]
fn retry_without_a_key_decides_nothing_while_the_first_attempt_is_pending() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    // The unused nonce 0 keeps the first attempt pending.
    let command = format_send(&node.rpc_url) + " --nonce 1";
    let hash = fixture.run_pawl(&format!("{command} --wait=accepted"));
    let log = fixture.expect_exit_code(&command, 4, "the payment may still take effect");
    assert!(log.contains(hash.trim()), "{log}");
}

#[test]
fn equal_payments_with_one_nonce_have_one_success_unless_they_have_one_key() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    for (nonce, keys) in [None, Some(["a", "b", "c", "d"]), Some(["e"; 4])].into_iter().enumerate()
    {
        let commands = [0, 1, 2, 3].map(|index| {
            let command = match keys {
                Some(keys) => format_withdrawal(&node.rpc_url, nonce, keys[index]),
                None => format!("{} --nonce {nonce}", format_send(&node.rpc_url)),
            };
            (command, ["home", "other-home"][index % 2])
        });
        let outputs = run_concurrently(&fixture, &commands);
        let success_count = outputs.iter().filter(|output| output.status.success()).count();
        assert_eq!(success_count, [1, 1, 4][nonce], "{outputs:?}");
    }
    let log =
        fixture.expect_exit_code(&(format_send(&node.rpc_url) + " --nonce 0"), 7, "is unresolved");
    // A retry with this command's key would report the paid withdrawal as failed.
    assert!(!log.contains("key"), "{log}");
    assert_eq!(count_payments(&fixture, &node), 3);
}

#[test]
fn stored_nonces_are_all_paid_although_the_first_command_stalls_and_its_node_is_isolated() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let isolated_url =
        start_proxy(&node, SEND, |_| Some(json!({ "result": { "transaction_hash": OWNER } })));
    fixture.run_pawl(&(format_withdrawal(&isolated_url, 0, "a") + " --wait=accepted"));
    let (sender, receiver) = mpsc::channel::<()>();
    let stalling_url = start_proxy(&node, SEND, move |forward| {
        receiver.recv().unwrap_err();
        Some(forward())
    });
    let mut stalled_payment = fixture.spawn_pawl(&format_withdrawal(&stalling_url, 0, "a"));
    wait_until("the first send", || stalled_payment.read_log().contains("Sending").then_some(()));
    let successor = format_withdrawal(&node.rpc_url, 1, "b");
    fixture.run_pawl(&format!("{successor} --wait=accepted"));
    drop(sender);
    assert!(stalled_payment.wait_for_exit().success());
    fixture.run_pawl(&successor);
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn cancellation_and_payment_exclude_each_other_and_each_reports_the_other() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let url = &node.rpc_url;
    for (nonce, option) in [(0, ""), (2, COMMITTEE)] {
        // The amount exceeds the balance, so the payment is refused and blocks the later nonces.
        let format_unfunded =
            |command: String| command.replace("--amount 1", "--amount 1000000000000000") + option;
        let payment = format_unfunded(format_withdrawal(url, nonce, "a"));
        fixture.expect_exit_code(&payment, 4, "may still take effect");
        let cancellation = format_unfunded(format_cancellation(url, nonce, "a"));
        let hash = fixture.run_pawl(&cancellation);
        assert_eq!(fixture.run_pawl(&cancellation), hash);
        fixture.expect_exit_code(&payment, 5, hash.trim());

        let hash = fixture.run_pawl(&(format_withdrawal(url, nonce + 1, "b") + option));
        fixture.expect_exit_code(
            &(format_cancellation(url, nonce + 1, "b") + option),
            8,
            hash.trim(),
        );
    }
    let barrier = Arc::new(Barrier::new(2));
    let commands = [format_withdrawal, format_cancellation].map(|format_command| {
        let (barrier, first_send) = (barrier.clone(), std::sync::Once::new());
        let url = start_proxy(&node, SEND, move |forward| {
            first_send.call_once(|| _ = barrier.wait());
            Some(forward())
        });
        (format_command(&url, 4, "c") + COMMITTEE, "home")
    });
    let first_codes = list_exit_codes(&run_concurrently(&fixture, &commands));
    assert!(first_codes[0] == 0 && first_codes[1] != 0, "{first_codes:?}");
    let codes = list_exit_codes(&run_concurrently(&fixture, &commands));
    assert!(codes == [0, 5] || codes == [0, 8], "{codes:?}");
    assert_eq!(count_payments(&fixture, &node), 2 + usize::from(codes[1] == 8));
}

#[test]
fn withdrawal_of_an_emptied_account_can_be_cancelled() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let (url, address) = (&node.rpc_url, fixture.run_pawl("wallet address --test-account 3"));
    fixture.run_pawl(&format_send(url).replace(OWNER, address.trim()));
    let select_account = |command: String| command.replace("--test-account 0", "--test-account 3");
    fixture.run_pawl(&select_account(format_withdrawal(url, 0, "a")));
    let payment = select_account(format_withdrawal(url, 1, "$(b)"));
    fixture.expect_exit_code(&payment, 4, "`--nonce 1` and the same idempotency key: ");
    let hash = fixture.run_pawl(&(select_account(format_cancellation(url, 1, "$(b)")) + COMMITTEE));
    fixture.expect_exit_code(&payment, 5, hash.trim());
}

#[test]
fn command_waits_for_the_pending_transaction_that_excludes_its_own() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let url = &node.rpc_url;
    // Both stay pending while nonce 0 is unused.
    fixture.run_pawl(&(format_withdrawal(url, 1, "b") + " --wait=accepted"));
    fixture.run_pawl(&(format_cancellation(url, 2, "c") + " --wait=accepted"));
    fixture.expect_exit_code(&format_cancellation(url, 1, "other"), 4, "is pending");
    let mut processes = [format_cancellation(url, 1, "b"), format_withdrawal(url, 2, "c")]
        .map(|command| fixture.spawn_pawl(&command));
    for process in &mut processes {
        wait_until("the refusal", || process.read_log().contains("is pending").then_some(()));
    }
    fixture.run_pawl(&format_withdrawal(url, 0, "a"));
    assert_eq!(processes.map(|mut it| it.wait_for_exit().code()), [Some(8), Some(5)]);
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn track_of_a_failed_cancellation_does_not_deny_the_payment() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let url = start_proxy(&node, "pawl_getTransaction", |_| {
        Some(json!({ "result": { "transaction_hash": OWNER, "status": "failed" } }))
    });
    let track = format!("wallet track {OWNER} --rpc-url {url}");
    fixture.expect_exit_code(&track, 6, "another transaction may have made its payment");
}

#[test]
fn retry_is_unresolved_on_a_node_that_lacks_the_history_of_its_nonce() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    fixture.run_pawl(&format_withdrawal(&node.rpc_url, 0, "a"));
    for code in [1007, 1014] {
        let url = start_request_proxy(&node, move |method, forward| match method {
            SEND | "pawl_getTransaction" => create_error_response(code),
            _ => Some(forward()),
        });
        fixture.expect_exit_code(&format_withdrawal(&url, 0, "a"), 7, "is unresolved");
    }
}

#[test]
fn retries_after_a_recovery_find_the_halted_chains_outcomes_or_pay_once() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let paid_hash = fixture.run_pawl(&format_withdrawal(&node.rpc_url, 0, "paid"));
    fixture.run_pawl(&format_cancellation(&node.rpc_url, 1, "cancelled"));
    let (lost_hash, options) = run_lost_attempt(&fixture, &node, false);
    let node = recover_chain(&fixture, node);
    let (url, retry) = (&node.rpc_url, format_send(&node.rpc_url) + &options);
    fixture.expect_exit_code(&format!("{retry}{COMMITTEE}"), 3, "expected chain");

    write_committee(&fixture, &node);
    let hash = fixture.run_pawl(&retry);
    assert_ne!(hash, lost_hash);
    for option in ["", COMMITTEE] {
        assert_eq!(fixture.run_pawl(&format!("{retry}{option}")), hash);
        let output = fixture.run_pawl(&(format_withdrawal(url, 0, "paid") + option + " --json"));
        let result: Value = serde_json::from_str(&output).unwrap();
        assert!(
            result["transaction_hash"] == paid_hash.trim() && result["halted_chain_id"].is_string()
        );
        fixture.expect_exit_code(&(format_withdrawal(url, 1, "cancelled") + option), 5, "is final");
    }
    // A failed or stale lookup must not hide the transaction of the halted chain.
    let lookup_failures = [
        (None, 1),
        (Some(1001), 1),
        (Some(1004), 1),
        (Some(1007), 7),
        (Some(1012), 1),
        (Some(1014), 7),
    ];
    let lookup_failures = lookup_failures.map(|it| ("pawl_getTransaction", it));
    for (method, (error_code, exit_code)) in
        lookup_failures.into_iter().chain([("pawl_getRecovery", (None, 1))])
    {
        let url = start_proxy(&node, method, move |_| error_code.and_then(create_error_response));
        let timeout = if exit_code == 1 { " --timeout 3s" } else { "" };
        fixture.expect_exit_code(
            &(format_withdrawal(&url, 0, "paid") + timeout),
            exit_code,
            "take effect",
        );
    }
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn payment_that_one_node_falsely_reports_as_final_does_not_succeed() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let other_hash = fixture.run_pawl(&format_send(&node.rpc_url));
    let parameters = json!({ "transaction_hash": other_hash.trim() });
    let proof = node.call_method("pawl_getDepositProof", &parameters).unwrap();
    let start_lying_proxy = |proof: Value| {
        start_request_proxy(&node, move |method, forward| match method {
            SEND | "pawl_getTransaction" => {
                Some(json!({ "result": { "transaction_hash": OWNER, "status": "final" } }))
            }
            "pawl_getDepositProof" => Some(proof.clone()),
            _ => Some(forward()),
        })
    };
    let url = start_lying_proxy(proof.clone());
    let withdrawal = format_withdrawal(&url, 1, "a") + COMMITTEE;
    fixture.expect_failure(&format!("{withdrawal} --timeout 3s"), "the proof is of transaction");
    let mut forged_proof = proof;
    forged_proof["result"]["receipt"]["transaction_hash"] = json!(OWNER);
    let track = format!("wallet track {OWNER} --rpc-url {}", start_lying_proxy(forged_proof));
    fixture.expect_failure(&format!("{track}{COMMITTEE} --timeout 3s"), "the proof is invalid");
    // One honest node suffices, also behind a node that lies or names another chain.
    let foreign_url = start_proxy(&node, "pawl_getStatus", |forward| {
        let mut response = forward();
        response["result"]["chain_id"] = json!(OWNER);
        Some(response)
    });
    let urls = format!("{foreign_url},{url},{}", node.rpc_url);
    fixture.run_pawl(&(format_withdrawal(&urls, 1, "a") + COMMITTEE));
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn offline_signature_with_a_key_is_the_transaction_of_send() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let withdrawal = format_withdrawal(&node.rpc_url, 0, "a");
    let sign =
        withdrawal.replace("send", &format!("sign --chain-id {}", node.get_status().chain_id));
    fixture.write_file("signed.json", &fixture.run_pawl(&sign));
    let submit = format!("wallet submit signed.json --rpc-url {}{COMMITTEE}", node.rpc_url);
    assert_eq!(fixture.run_pawl(&submit), fixture.run_pawl(&withdrawal));
}

#[test]
fn bad_options_send_nothing() {
    let fixture = Fixture::new();
    let node = start_network(&fixture);
    let (send, url) = (format_send(&node.rpc_url), &node.rpc_url);
    let mut record: Value = serde_json::from_str(&fixture.read_file("committee.json")).unwrap();
    record["result"]["time_ms"] = json!(1);
    fixture.write_file("expired.json", &record.to_string());
    for (command, code, error) in [
        (format!("{send} --idempotency-key a"), 2, "--nonce"),
        (format_withdrawal(url, 0, ""), 2, "expected 1 to 255 bytes"),
        (format_withdrawal(url, 0, "a\nb"), 2, "no control character"),
        (send.replace("wallet send", "wallet cancel") + " --nonce 0", 2, "--idempotency-key"),
        (format!("{send}{COMMITTEE} --wait=mined"), 3, "--committee needs --wait=final"),
        (format!("{send} --committee missing.json"), 3, "missing.json"),
        (format!("{send} --committee expired.json"), 3, "older than the trusting period"),
    ] {
        fixture.expect_exit_code(&command, code, error);
    }
    assert_eq!(count_payments(&fixture, &node), 0);
}
