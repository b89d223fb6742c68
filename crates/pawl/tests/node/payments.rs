//! Each successful `pawl wallet send` is one payment.

use std::{
    collections::HashSet,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Output, Stdio},
    sync::{
        Arc, Barrier,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use pawl_certificate::{Amount, Hash, encode};
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_signer::{BlsSecretKey, create_registration};
use serde_json::{Value, json};

use crate::fixture::{Fixture, Node, OWNER, Process, wait_until};

pub const SEND: &str = "pawl_sendTransaction";

/// Sends `request` to the node at `address`, and returns its response.
fn forward_request(address: &str, request: &Value) -> Value {
    let (mut socket, body) = (TcpStream::connect(address).unwrap(), request.to_string());
    let headers = format!("content-type: application/json\r\ncontent-length: {}", body.len());
    socket.write_all(format!("POST / HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    let response = std::io::read_to_string(socket).unwrap();
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// Returns the URL of a proxy to `node`. `intercept_call` answers each call of `method`, given
/// a function that forwards it. A result of `None` closes the connection.
pub fn start_proxy(
    node: &Node,
    method: &'static str,
    intercept_call: impl Fn(&dyn Fn() -> Value) -> Option<Value> + Send + 'static,
) -> String {
    start_request_proxy(node, move |name, forward| {
        if name == method { intercept_call(forward) } else { Some(forward()) }
    })
}

/// As [`start_proxy`], for every method. `intercept_call` also gets the method's name.
pub fn start_request_proxy(
    node: &Node,
    intercept_call: impl Fn(&str, &dyn Fn() -> Value) -> Option<Value> + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = node.rpc_url.replace("http://", "");
    thread::spawn(move || {
        for socket in listener.incoming() {
            let mut reader = BufReader::new(socket.unwrap());
            let headers =
                (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let lengths =
                headers.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let mut body = vec![0; lengths.max().unwrap_or(0)];
            // The wallet closes a connection whose call has timed out.
            if body.is_empty() || reader.read_exact(&mut body).is_err() {
                continue;
            }
            let request: Value = serde_json::from_slice(&body).unwrap();
            let forward = || forward_request(&address, &request);
            if let Some(mut response) =
                intercept_call(request["method"].as_str().unwrap(), &forward)
            {
                (response["jsonrpc"], response["id"]) = ("2.0".into(), request["id"].clone());
                let text = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{response}");
                drop(reader.get_mut().write_all(text.as_bytes()));
            }
        }
    });
    url
}

pub fn format_send(rpc_url: &str) -> String {
    format!("wallet send --test-account 0 --to {OWNER} --amount 1 --rpc-url {rpc_url}")
}

/// For a command whose sends are never answered.
fn format_short_send(rpc_url: &str) -> String {
    format_send(rpc_url) + " --timeout 3s"
}

/// Returns the balance of `OWNER` once every earlier transaction of the sender is final.
fn count_payments(fixture: &Fixture, node: &Node) -> usize {
    fixture.run_pawl(&format!("{} --wait", format_send(&node.rpc_url)));
    let output =
        fixture.run_pawl(&format!("wallet balance {OWNER} --json --rpc-url {}", node.rpc_url));
    let result: Value = serde_json::from_str(&output).unwrap();
    result["finalized"]["balance"].as_str().unwrap().parse::<usize>().unwrap() - 1
}

/// Runs each pair of arguments and `XDG_DATA_HOME` as a process, all at once.
pub fn run_concurrently(fixture: &Fixture, commands: &[(String, &str)]) -> Vec<Output> {
    let spawn_command = |(arguments, home): &(String, &str)| {
        let mut command = fixture.create_command(arguments);
        command.env("XDG_DATA_HOME", fixture.get_path(home));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let children: Vec<_> = commands.iter().map(spawn_command).collect();
    children.into_iter().map(|child| child.wait_with_output().unwrap()).collect()
}

/// Asserts that the error names the final `hash`, and has no phrase that permits another nonce.
fn assert_ambiguity(output: &Output, hash: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    let expected = format!("cannot tell whether transaction {}, which is final,", hash.trim());
    assert!(output.status.code() == Some(1) && error.contains(&expected), "{output:?}");
    for phrase in ["nothing was sent", "refused", "no effect", "an earlier attempt"] {
        assert!(!error.contains(phrase), "{error}");
    }
}

#[test]
fn concurrent_equal_payments_of_one_machine_are_all_made() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let outputs = run_concurrently(&fixture, &vec![(format_send(&node.rpc_url), "home"); 8]);
    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    assert_eq!(count_payments(&fixture, &node), 8);
}

#[test]
fn retry_without_a_salt_log_and_payment_with_a_failing_one_are_not_sent() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let send = format_send(&node.rpc_url);
    fixture.write_file("home", "");
    fixture.expect_failure(
        &format!("{send} --nonce 0"),
        "nothing was sent: `--nonce` needs a writable",
    );
    std::fs::remove_file(fixture.get_path("home")).unwrap();

    fixture.run_pawl(&send);
    let directories = std::fs::read_dir(fixture.get_path("home/pawl/salts")).unwrap();
    let directory = directories.map(|it| it.unwrap().path()).find(|it| !it.ends_with("reported"));
    let files = std::fs::read_dir(directory.unwrap()).unwrap();
    let log_path = files.map(|it| it.unwrap().path()).find(|it| it.extension().is_none()).unwrap();
    std::fs::remove_file(&log_path).unwrap();
    // A FIFO can be opened, but not synced.
    assert!(std::process::Command::new("mkfifo").arg(&log_path).status().unwrap().success());
    fixture.expect_failure(&send, "nothing was sent: cannot write to the salt log");
    std::fs::remove_file(&log_path).unwrap();
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn equal_retries_are_undecided_until_one_can_write_its_report_marker() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    std::fs::create_dir_all(fixture.get_path("home/pawl/salts")).unwrap();
    fixture.write_file("home/pawl/salts/reported", "");
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    for _ in 0..2 {
        fixture
            .expect_failure(&retry, "may still take effect; repeat the command with `--nonce 0`");
    }
    std::fs::remove_file(fixture.get_path("home/pawl/salts/reported")).unwrap();
    let hash = fixture.run_pawl(&retry);
    assert_ambiguity(&run_concurrently(&fixture, &[(retry, "home")])[0], &hash);
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn first_attempt_with_a_logged_salt_is_undecided_without_its_report_marker() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    std::fs::create_dir_all(fixture.get_path("home/pawl/salts")).unwrap();
    fixture.write_file("home/pawl/salts/reported", "");
    fixture.expect_failure(&format_send(&node.rpc_url), "may still take effect");
    std::fs::remove_file(fixture.get_path("home/pawl/salts/reported")).unwrap();
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn equal_payments_with_one_nonce_on_two_nodes_have_one_success() {
    let fixture = Fixture::new();
    let first_node = fixture.start_node();
    let config = fixture.read_file("node.toml").replace("'data'", "'second-data'");
    let bootstrap = format!("network.bootstrap_addresses = ['{}']", first_node.peer_address);
    fixture.write_file(
        "node.toml",
        &(config.split_once("[signer]").unwrap().0.to_owned() + &bootstrap),
    );
    let nodes = [first_node, fixture.start_node()];
    for (round, option) in [" --wait=mined", ""].into_iter().enumerate() {
        nodes[1].wait_for_checkpoint(nodes[0].get_status().checkpoint_height + 2);
        // Both commands have read the nonce before either sends.
        let barrier = Arc::new(Barrier::new(2));
        let commands =
            [(&nodes[0], "first-home"), (&nodes[1], "second-home")].map(|(node, home)| {
                let barrier = barrier.clone();
                let url = start_proxy(node, SEND, move |forward| {
                    barrier.wait();
                    Some(forward())
                });
                (format_send(&url) + option, home)
            });
        let outputs = run_concurrently(&fixture, &commands);
        assert_ne!(outputs[0].status.success(), outputs[1].status.success(), "{outputs:?}");
        // `count_payments` adds one payment in each round.
        assert_eq!(count_payments(&fixture, &nodes[0]), 2 * round + 1);
    }
}

#[test]
fn retry_after_a_lost_response_pays_once() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    for (nonce, is_forwarded) in [true, false].into_iter().enumerate() {
        let url = start_proxy(&node, SEND, move |forward| is_forwarded.then(forward).and(None));
        let output = fixture.create_command(&format_short_send(&url)).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(error.contains(&format!("with `--nonce {nonce}`")), "{error}");
        let retry = format!("{} --nonce {nonce} --wait", format_send(&node.rpc_url));
        let hash = fixture.run_pawl(&retry);
        assert!(error.contains(&format!("{} may still take effect", hash.trim())), "{error}");
        assert_eq!(fixture.run_pawl(&retry), hash);
        assert!(!run_concurrently(&fixture, &[(retry, "other-home")])[0].status.success());
    }
    assert_eq!(count_payments(&fixture, &node), 2);
}

#[test]
fn retry_does_not_report_an_equal_payment_that_took_its_nonce() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    fixture.expect_failure(
        &format_short_send(&start_proxy(&node, SEND, |_| None)),
        "with `--nonce 0`",
    );
    fixture.run_pawl(&format_send(&node.rpc_url));
    fixture.expect_failure(&format!("{} --nonce 0", format_send(&node.rpc_url)), "refused");
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn retries_of_two_equal_payments_with_one_nonce_have_one_success() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let url = start_proxy(&node, SEND, |_| None);
    for _ in 0..2 {
        fixture.expect_failure(&format_short_send(&url), "with `--nonce 0`");
    }
    let retry = format!("{} --nonce 0 --wait", format_send(&node.rpc_url));
    let hash = fixture.run_pawl(&retry);
    assert_ambiguity(&fixture.create_command(&retry).output().unwrap(), &hash);
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn retry_on_another_machine_does_not_report_that_machines_payment() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    assert!(!run_concurrently(&fixture, &[(lost_attempt, "other-home")])[0].status.success());
    fixture.run_pawl(&format_send(&node.rpc_url));
    let retry = format!("{} --nonce 0", format_send(&node.rpc_url));
    fixture.expect_failure(&retry, "an earlier attempt with nonce 0 may take effect");
    assert_eq!(count_payments(&fixture, &node), 1);
}

fn check_simultaneous_retries(homes: [&str; 4]) {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    // One command of each machine has signed before any transaction arrives.
    let (machine_count, send_count) = (HashSet::from(homes).len(), Arc::new(AtomicUsize::new(0)));
    let commands = homes.map(|home| {
        let send_count = send_count.clone();
        let url = start_proxy(&node, SEND, move |forward| {
            send_count.fetch_add(1, Ordering::Relaxed);
            wait_until("a send of each machine", || {
                (send_count.load(Ordering::Relaxed) >= machine_count).then_some(())
            });
            Some(forward())
        });
        (format_send(&url) + " --nonce 0", home)
    });
    let outputs = run_concurrently(&fixture, &commands);
    assert_eq!(outputs.iter().filter(|output| output.status.success()).count(), 1, "{outputs:?}");
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn concurrent_retries_without_salts_have_one_success() {
    check_simultaneous_retries(["home"; 4]);
}

#[test]
#[ignore = "machines without a salt sign one transaction, and a node accepts it from each"]
fn open_defect_simultaneous_retries_on_two_machines_without_salts_have_one_success() {
    check_simultaneous_retries(["home", "home", "other-home", "other-home"]);
}

#[test]
fn retry_names_the_final_retry_of_another_machine() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let run_on_machine =
        |command: &str, home| run_concurrently(&fixture, &[(command.into(), home)]).remove(0);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    assert!(!run_on_machine(&lost_attempt, "first-home").status.success());
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    let hash = fixture.run_pawl(&retry);
    assert_eq!(String::from_utf8(run_on_machine(&retry, "third-home").stdout).unwrap(), hash);
    for home in ["first-home", "third-home"] {
        assert_ambiguity(&run_on_machine(&retry, home), &hash);
    }
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn retry_does_not_report_a_payment_that_track_has_reported() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + " --wait=accepted"));
    fixture.run_pawl(&format!("wallet track {} --rpc-url {}", hash.trim(), node.rpc_url));
    let expected = format!("cannot tell whether transaction {}", hash.trim());
    fixture.expect_failure(&(format_send(&node.rpc_url) + " --nonce 0"), &expected);
}

#[test]
fn running_payment_succeeds_although_track_reports_it_first() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    for option in ["", " --nonce 1"] {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        // The node gets the transaction, and its response is delayed until `sender` is dropped.
        let url = start_proxy(&node, SEND, move |forward| {
            let response = forward();
            receiver.recv().unwrap_err();
            Some(response)
        });
        let mut payment = fixture.spawn_pawl(&(format_send(&url) + option));
        wait_until("the success of `pawl wallet track`", || {
            let log = payment.read_log();
            let (hash, _) = log.strip_prefix("Sending transaction ")?.split_once(' ')?;
            let track = format!("wallet track {hash} --rpc-url {}", node.rpc_url);
            fixture.create_command(&track).output().unwrap().status.success().then_some(())
        });
        drop(sender);
        assert!(payment.wait_for_exit().success());
    }
}

#[test]
fn retry_is_undecided_if_a_query_fails() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    fixture.expect_failure(&lost_attempt, "with `--nonce 0`");
    let run_retry = |url: &str, home| {
        run_concurrently(&fixture, &[(format_send(url) + " --nonce 0", home)]).remove(0)
    };
    let hash = String::from_utf8(run_retry(&node.rpc_url, "other-home").stdout).unwrap();
    let lookup_failures = [None, Some(1001), Some(1007), Some(1012), Some(1014)]
        .map(|code| ("pawl_getTransaction", code));
    for (method, code) in lookup_failures.into_iter().chain([("pawl_getRecovery", None)]) {
        let url = start_proxy(&node, method, move |_| {
            code.map(|code| json!({ "error": { "code": code, "message": "" } }))
        });
        let output = run_retry(&url, "home");
        let error = String::from_utf8(output.stderr).unwrap();
        let expected = "may still take effect; repeat the command with `--nonce 0`";
        assert!(output.status.code() == Some(1) && error.contains(expected), "{code:?}: {error}");
        assert!(!error.contains("refused") && !error.contains("an earlier attempt"), "{error}");
        assert_ambiguity(&run_retry(&node.rpc_url, "home"), &hash);
    }
}

/// Stops `node`, and returns a node of the recovered chain.
fn recover_chain<'a>(fixture: &'a Fixture, mut node: Node) -> Node<'a> {
    node.process.send_signal("TERM");
    node.process.wait_for_exit();
    fixture.run_pawl("key export-guard export.json");
    let time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    let chain_id = fixture.run_pawl(&format!("genesis recover --guard export.json --time {time}"));
    fixture.run_pawl("key renew-guard recovery/genesis.json");
    fixture.edit_file("node.toml", "'genesis.json'", "'recovery/genesis.json'");
    fixture.edit_file("node.toml", "'data'", "'recovered-data'");
    let node = fixture.start_node();
    assert_eq!(node.wait_for_checkpoint(1).chain_id.to_string(), chain_id.trim());
    node
}

#[test]
fn retries_after_a_recovery_are_one_transaction_on_every_machine() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    fixture.expect_failure(&lost_attempt, "with `--nonce 0`");
    let node = recover_chain(&fixture, node);

    let retry = format_send(&node.rpc_url) + " --nonce 0";
    let hash = fixture.run_pawl(&retry);
    let failing_url = start_proxy(&node, "pawl_getRecovery", |_| None);
    fixture.expect_failure(&(format_send(&failing_url) + " --nonce 0"), "may still take effect");
    assert_eq!(fixture.run_pawl(&retry), hash);
    let output = run_concurrently(&fixture, &[(retry, "other-home")]).remove(0);
    assert!(output.status.success() && output.stdout == hash.as_bytes(), "{output:?}");
    let unsalted_transaction = sign_unsalted_payment(&node.get_status().chain_id);
    assert_eq!(hash.trim(), unsalted_transaction.get_hash().to_string());
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn retry_without_a_salt_signs_the_transaction_of_release_0_3_0() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let expected = sign_unsalted_payment(&node.wait_for_checkpoint(1).chain_id).get_hash();
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
    assert_eq!(hash.trim(), expected.to_string());
}

#[test]
#[ignore = "the input equals that of one payment's repeated retry, which must succeed after an upgrade"]
fn open_defect_consecutive_retries_on_two_machines_without_salts_have_one_success() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    let hash = fixture.run_pawl(&retry);
    assert_ambiguity(&run_concurrently(&fixture, &[(retry, "other-home")])[0], &hash);
}

#[test]
fn payment_with_a_nonce_succeeds_on_a_recreated_network() {
    let [first_fixture, second_fixture] = [(); 2].map(|()| Fixture::new());
    second_fixture.write_file("genesis.json", &first_fixture.read_file("genesis.json"));
    for fixture in [&first_fixture, &second_fixture] {
        let node = fixture.start_node();
        node.wait_for_checkpoint(1);
        wait_until("a lease", || node.get_status().is_current().then_some(()));
        first_fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
    }
}

/// Returns the transaction that release 0.3.0 signs for `--nonce 0` without a salt of `chain_id`.
fn sign_unsalted_payment(chain_id: &Hash) -> Transaction {
    let action = Action::Transfer {
        recipient: OWNER.parse().unwrap(),
        amount: Amount(1),
        memo: String::new(),
    };
    AccountKey::derive_test_key(0).sign_transaction(chain_id, 0, action)
}

#[test]
fn retry_reports_the_unsalted_transaction_of_release_0_3_0() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let chain_id = node.wait_for_checkpoint(1).chain_id;
    let transaction = sign_unsalted_payment(&chain_id);
    let params = json!({ "transaction": const_hex::encode_prefixed(encode(&transaction)) });
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": SEND, "params": params });
    wait_until("the acceptance of the transaction", || {
        forward_request(&node.rpc_url.replace("http://", ""), &request).get("result").cloned()
    });
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
    assert_eq!(hash.trim(), transaction.get_hash().to_string());
}

/// Starts a payment whose first send gets no answer, and whose later ones get the error `code`.
fn start_unaccepted_payment(fixture: &Fixture, node: &Node, code: i32) -> Process {
    let (send_count, proxy_count) = {
        let count = Arc::new(AtomicUsize::new(0));
        (count.clone(), count)
    };
    let url = start_proxy(node, SEND, move |_| {
        (proxy_count.fetch_add(1, Ordering::Relaxed) > 0)
            .then(|| json!({ "error": { "code": code, "message": "" } }))
    });
    let process = fixture.spawn_pawl(&format_send(&url));
    wait_until("the first send", || (send_count.load(Ordering::Relaxed) > 0).then_some(()));
    process
}

#[test]
fn declined_payment_does_not_block_its_account() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let _declined_payment = start_unaccepted_payment(&fixture, &node, 1013);
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --timeout 60s"));
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn unlock_retry_ends_at_its_timeout_while_another_command_holds_the_lock() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let _deferred_payment = start_unaccepted_payment(&fixture, &node, 1012);
    let unlock =
        format!("stake unlock --test-account 0 --nonce 0 --timeout 1s --rpc-url {}", node.rpc_url);
    let mut process = fixture.spawn_pawl(&unlock);
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
#[ignore = "the input equals that of the retry of another machine's equal payment, which must fail"]
fn open_defect_retry_of_a_command_that_reported_finality_succeeds() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let hash = fixture.run_pawl(&format_send(&node.rpc_url));
    assert_eq!(fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0")), hash);
}

#[test]
#[ignore = "the input equals that of the retry of this machine's payment, which must succeed"]
fn open_defect_retry_on_another_machine_does_not_report_its_unfinished_payment() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    assert!(!run_concurrently(&fixture, &[(lost_attempt, "other-home")])[0].status.success());
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --wait=accepted"));
    fixture.expect_failure(&(format_send(&node.rpc_url) + " --nonce 0"), "error: ");
}

#[test]
#[ignore = "a node accepts a transaction before it learns that another node has one with its nonce"]
fn open_defect_one_nonce_is_accepted_once_through_two_nodes() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let isolated_url =
        start_proxy(&node, SEND, |_| Some(json!({ "result": { "transaction_hash": OWNER } })));
    let nonces = [&isolated_url, &node.rpc_url].map(|url| {
        let output =
            fixture.create_command(&(format_send(url) + " --wait=accepted --json")).output();
        serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap_or_default()["nonce"]
            .as_u64()
    });
    assert_ne!(nonces[0], nonces[1]);
}

#[test]
#[ignore = "a command stops waiting for a lock whose holder makes no progress for 10 s"]
fn open_defect_stalled_payment_and_its_successor_both_succeed() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let (sender, receiver) = std::sync::mpsc::channel();
    let url = start_proxy(&node, SEND, move |forward| {
        sender.send(()).unwrap();
        thread::sleep(std::time::Duration::from_secs(18));
        Some(forward())
    });
    let mut stalled_payment = fixture.spawn_pawl(&format_send(&url));
    wait_until("the first send", || receiver.try_recv().ok());
    fixture.run_pawl(&format_send(&node.rpc_url));
    assert!(stalled_payment.wait_for_exit().success());
}

#[test]
fn nothing_is_sent_unless_the_nonce_is_written() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let (mut full_socket, _stalled_reader) = UnixStream::pair().unwrap();
    full_socket.set_nonblocking(true).unwrap();
    while full_socket.write(b"\n").is_ok() {}
    let (_, broken_pipe) = std::io::pipe().unwrap();
    for descriptor in [OwnedFd::from(full_socket), broken_pipe.into()] {
        let mut command = fixture.create_command(&format_short_send(&node.rpc_url));
        assert_eq!(command.stderr(descriptor).output().unwrap().status.code(), Some(1));
    }
    assert_eq!(count_payments(&fixture, &node), 0);
}

#[test]
fn refusal_is_answered_by_a_node_that_has_nothing_to_sync() {
    let fixture = Fixture::new();
    fixture.edit_file("node.toml", "hash_rate = 20000", "hash_rate = 0");
    let node = fixture.start_node();
    wait_until("a lease", || node.get_status().is_current().then_some(()));
    let command = format_send(&node.rpc_url).replace("--test-account 0", "--test-account 3");
    for _ in 0..2 {
        fixture.expect_failure(&command, "available balance 0");
    }
}

#[test]
fn payment_is_repeated_after_overload_and_needs_no_home_directory() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let attempt_count = AtomicUsize::new(0);
    let refusal =
        json!({ "error": { "code": 1012, "message": "", "data": { "retry_after_ms": 10 } } });
    let url = start_proxy(&node, SEND, move |forward| {
        Some(if attempt_count.fetch_add(1, Ordering::Relaxed) < 2 {
            refusal.clone()
        } else {
            forward()
        })
    });
    let outputs =
        run_concurrently(&fixture, &[(format_send(&url), "genesis.json/not-a-directory")]);
    assert!(outputs[0].status.success(), "{outputs:?}");
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn payment_succeeds_if_a_load_balancer_asks_a_node_before_the_relay() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let call_count = AtomicUsize::new(0);
    let url = start_proxy(&node, "pawl_getTransaction", move |forward| {
        let is_known = call_count.fetch_add(1, Ordering::Relaxed) >= 2;
        Some(if is_known { forward() } else { json!({ "error": { "code": 1004, "message": "" } }) })
    });
    fixture.run_pawl(&format_send(&url));
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn payment_succeeds_although_nodes_are_dead_silent_or_lose_it() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", silent_listener.local_addr().unwrap());
    let closing_url = start_proxy(&node, SEND, |_| None);
    // Acknowledges the first send and does not store it, as a node that then loses its disk.
    let send_count = AtomicUsize::new(0);
    let losing_url =
        start_proxy(&node, SEND, move |forward| match send_count.fetch_add(1, Ordering::Relaxed) {
            0 => Some(json!({ "result": { "transaction_hash": OWNER } })),
            _ => Some(forward()),
        });
    let command =
        format!("{} --rpc-url {closing_url},{losing_url} --json", format_send(&silent_url));
    let result: Value = serde_json::from_str(&fixture.run_pawl(&command)).unwrap();
    assert_eq!(result["status"], "final");
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn payment_that_is_not_final_succeeds_only_at_the_level_that_was_asked_for() {
    let fixture = Fixture::new();
    let config = fixture.read_file("node.toml");
    fixture.write_file("node.toml", config.split_once("[signer]").unwrap().0);
    let node = fixture.start_node();
    let command = format_send(&node.rpc_url) + " --nonce 0";
    fixture.expect_failure(&format!("{command} --timeout 3s"), "may still take effect");
    let hash = fixture.run_pawl(&format!("{command} --wait=accepted"));
    let track = format!("wallet track {} --timeout 1s --rpc-url {}", hash.trim(), node.rpc_url);
    fixture.expect_failure(&track, "error: ");
}

#[test]
fn payment_that_an_isolated_node_has_accepted_reaches_the_next_node() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let accept_transaction = |_: &dyn Fn() -> Value| {
        Some(serde_json::json!({ "result": { "transaction_hash": Hash::ZERO } }))
    };
    let isolated_url = start_proxy(&node, SEND, accept_transaction);
    fixture.run_pawl(&format!("{},{} --timeout 60s", format_send(&isolated_url), node.rpc_url));
    assert_eq!(count_payments(&fixture, &node), 1);
}

#[test]
fn concurrent_payments_are_all_made_although_their_queue_outlasts_the_lock_timeout() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    check_slow_concurrent_payments(&fixture, &node, 14);
}

/// Asserts that all of `payment_count` concurrent payments are made, each of whose sends takes 1 s.
fn check_slow_concurrent_payments(fixture: &Fixture, node: &Node, payment_count: usize) {
    let create_command = |_| {
        let url = start_proxy(node, SEND, |forward| {
            thread::sleep(std::time::Duration::from_secs(1));
            Some(forward())
        });
        (format_send(&url), "home")
    };
    let outputs =
        run_concurrently(fixture, &Vec::from_iter((0..payment_count).map(create_command)));
    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    assert_eq!(count_payments(fixture, node), payment_count);
}

#[test]
#[ignore = "the wallet has no trusted record, and no second node to ask"]
fn open_defect_payment_that_one_node_falsely_reports_as_final_does_not_succeed() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let status = json!({ "transaction_hash": OWNER, "status": "final", "checkpoint_height": 1 });
    let url = start_proxy(&node, "pawl_getTransaction", move |_| Some(json!({ "result": status })));
    fixture.expect_failure(&format!("wallet track {OWNER} --rpc-url {url}"), "error: ");
}

/// Returns the response of a node that is still at checkpoint 0.
pub fn create_error_response(code: i32) -> Option<Value> {
    Some(json!({ "error": { "code": code, "message": "", "data": { "checkpoint_height": 0 } } }))
}

#[test]
fn outcome_that_another_node_contradicts_is_undecided() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let hash = fixture.run_pawl(&format_send(&node.rpc_url));
    let start_lying_proxy = |status| {
        let info = json!({ "transaction_hash": OWNER, "status": status, "checkpoint_height": 1 });
        start_proxy(&node, "pawl_getTransaction", move |_| Some(json!({ "result": info })))
    };
    let commands = [
        format!("wallet track {OWNER} --rpc-url {}", start_lying_proxy("final")),
        format!("wallet track {} --rpc-url {}", hash.trim(), start_lying_proxy("failed")),
        format_send(&start_proxy(&node, SEND, |_| create_error_response(1011))),
    ];
    let add_honest_node = |command| (format!("{command},{}", node.rpc_url), "home");
    let mut outputs = run_concurrently(&fixture, &commands.map(add_honest_node));
    let refusing_url = start_proxy(&node, SEND, |forward| {
        forward();
        create_error_response(1013)
    });
    outputs.extend(run_concurrently(&fixture, &[add_honest_node(format_send(&refusing_url))]));
    // If the proxy takes over 1 s, the honest node answers first, and gives the true outcome.
    for (index, output) in outputs.iter().enumerate() {
        let true_outcome = if index == 0 { "is unknown" } else { "is final." };
        let log = String::from_utf8_lossy(&output.stderr);
        let is_undecided = output.status.code() == Some(1)
            && log.contains("may still take effect")
            && log.contains("the nodes disagree");
        assert!(is_undecided || log.contains(true_outcome), "{log}");
    }
}

#[test]
fn stale_absence_removes_no_report_marker() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
    let call_count = AtomicUsize::new(0);
    let url = start_proxy(&node, "pawl_getTransaction", move |forward| {
        match call_count.fetch_add(1, Ordering::Relaxed) {
            0 => create_error_response(1004),
            _ => Some(forward()),
        }
    });
    let mut equal_payment = fixture.create_command(&(format_send(&url) + " --nonce 0"));
    assert_ambiguity(&equal_payment.output().unwrap(), &hash);
}

#[test]
fn stale_absence_hides_no_earlier_retry() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let lost_attempt = format_short_send(&start_proxy(&node, SEND, |_| None));
    fixture.expect_failure(&lost_attempt, "with `--nonce 0`");
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    assert!(run_concurrently(&fixture, &[(retry, "other-home")])[0].status.success());
    let failing_url = start_proxy(&node, "pawl_getTransaction", |_| None);
    let stale_url = start_proxy(&node, "pawl_getTransaction", |_| create_error_response(1004));
    // Alone, `stale_url` is a load balancer whose lookups reach a stale node.
    for urls in [format!("{failing_url},{stale_url}"), stale_url] {
        fixture.expect_failure(&(format_send(&urls) + " --nonce 0"), "may still take effect");
    }
}

#[test]
fn retry_names_a_final_retry_whose_salt_only_another_machine_has() {
    check_retry_with_unknown_salt(false);
}

#[test]
#[ignore = "a node has no index by nonce, and the search of transfers covers only the present chain"]
fn open_defect_retry_names_a_retry_with_an_unknown_salt_on_a_halted_chain() {
    check_retry_with_unknown_salt(true);
}

fn check_retry_with_unknown_salt(has_recovery: bool) {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let refused_attempt = format_send(&start_proxy(&node, SEND, |_| create_error_response(1013)));
    for _ in 0..2 {
        fixture.expect_failure(&refused_attempt, "the node refused transaction");
    }
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    let hash = fixture.run_pawl(&retry);
    // This makes a newer equal transfer, with nonce 1.
    assert_eq!(count_payments(&fixture, &node), 1);
    let node = if has_recovery { recover_chain(&fixture, node) } else { node };
    let retry = format_send(&node.rpc_url) + " --nonce 0";
    let output = run_concurrently(&fixture, &[(retry, "other-home")]).remove(0);
    let error = String::from_utf8_lossy(&output.stderr);
    let expected = format!("cannot tell whether transaction {}, which is final,", hash.trim());
    assert!(output.status.code() == Some(1) && error.contains(&expected), "{error}");
    let url = start_proxy(&node, "pawl_getTransactionContent", |_| create_error_response(1001));
    let retry = format_send(&url) + " --nonce 0";
    let output = run_concurrently(&fixture, &[(retry, "other-home")]).remove(0);
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("may still take effect"),
        "{output:?}"
    );
}

/// The proxy stands for a chain whose scan exceeds the timeout.
#[test]
#[ignore = "a node has no index by nonce, so the wallet scans the recipient's transfers"]
fn open_defect_retry_whose_nonce_is_used_is_decided_without_a_scan_of_the_chain() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    fixture.run_pawl(&format_send(&node.rpc_url).replace("--amount 1", "--amount 2"));
    let url = start_proxy(&node, "pawl_findDeposits", |forward| {
        let mut response = forward();
        response["result"]["next_height"] = 1.into();
        Some(response)
    });
    let retry = format_send(&url) + " --nonce 0 --timeout 10s";
    fixture.expect_failure(&retry, "a final one has its nonce");
}

#[test]
fn retry_ends_if_no_node_has_the_history_of_its_nonce() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    for code in [1007, 1014] {
        let url = start_proxy(&node, SEND, move |_| create_error_response(code));
        let retry = format_send(&url) + " --nonce 0 --timeout 30s";
        let error =
            String::from_utf8(fixture.create_command(&retry).output().unwrap().stderr).unwrap();
        assert!(error.contains("may still take effect") && !error.contains("timed out"), "{error}");
    }
}

#[test]
fn unlock_retry_succeeds_after_a_recovery() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let owner = AccountKey::derive_test_key(0).get_address();
    let registration = create_registration(&BlsSecretKey::from_seed(&[2; 32]), &owner);
    let file = json!({ "owner": owner, "registration": registration });
    fixture.write_file("registration.json", &file.to_string());
    let run_stake = |node: &Node, arguments: &str| {
        fixture.run_pawl(&format!("stake {arguments} --test-account 0 --rpc-url {}", node.rpc_url))
    };
    run_stake(&node, "lock --amount 1000000");
    let hash = run_stake(&node, "unlock");
    assert_eq!(run_stake(&recover_chain(&fixture, node), "unlock --nonce 1"), hash);
}

#[test]
fn payments_behind_a_suspended_one_take_their_nonces_in_turn() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let suspended_payment = start_unaccepted_payment(&fixture, &node, 1012);
    suspended_payment.send_signal("STOP");
    check_slow_concurrent_payments(&fixture, &node, 3);
}

/// Takes the account lock as release 0.3.0 does.
fn lock_salt_log(fixture: &Fixture, node: &Node) -> std::fs::File {
    let chain_id = node.wait_for_checkpoint(1).chain_id;
    let salt_directory = fixture.get_path(&format!("home/pawl/salts/{chain_id}"));
    std::fs::create_dir_all(&salt_directory).unwrap();
    let sender = AccountKey::derive_test_key(0).get_address();
    let salt_log = std::fs::File::create(salt_directory.join(sender.to_string())).unwrap();
    salt_log.lock().unwrap();
    salt_log
}

#[test]
fn payment_waits_for_the_salt_log_lock_of_release_0_3_0() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let _salt_log = lock_salt_log(&fixture, &node);
    let output =
        run_concurrently(&fixture, &[(format_short_send(&node.rpc_url), "home")]).remove(0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("nothing was sent"), "{output:?}");
}

#[test]
fn deferred_payment_with_an_explicit_nonce_does_not_block_a_lower_nonce() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let error = json!({ "code": 1012, "message": "", "data": { "retry_after_ms": 10_000 } });
    let url = start_proxy(&node, SEND, move |_| Some(json!({ "error": error })));
    let deferred_payment = fixture.spawn_pawl(&(format_send(&url) + " --nonce 20"));
    wait_until("the deferral", || deferred_payment.read_log().contains("overloaded").then_some(()));
    // The timeout is below the retry delay, during which the lock must be free.
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0 --wait=accepted --timeout 9s"));
}

#[test]
fn deferred_payment_with_the_next_nonce_keeps_its_turn() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let url = start_proxy(&node, SEND, |_| create_error_response(1012));
    let deferred_payment = fixture.spawn_pawl(&(format_send(&url) + " --nonce 0"));
    wait_until("the deferral", || deferred_payment.read_log().contains("overloaded").then_some(()));
    let output =
        run_concurrently(&fixture, &[(format_short_send(&node.rpc_url), "home")]).remove(0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("nothing was sent"), "{output:?}");
}

#[test]
#[ignore = "each append to the salt log counts as progress of the lock holder"]
fn open_defect_payment_passes_a_stalled_one_while_release_0_3_0_appends_salts() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let salt_log = lock_salt_log(&fixture, &node);
    thread::spawn(move || {
        while salt_log.set_modified(std::time::SystemTime::now()).is_ok() {
            thread::sleep(std::time::Duration::from_secs(1));
        }
    });
    let command = format_send(&node.rpc_url) + " --timeout 20s";
    let output = run_concurrently(&fixture, &[(command, "home")]).remove(0);
    assert!(output.status.success(), "{output:?}");
}
