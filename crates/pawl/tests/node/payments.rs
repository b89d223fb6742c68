//! Each successful `pawl wallet send` is one payment.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Output, Stdio},
    sync::{
        Arc, Barrier, Condvar, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::AccountKey;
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
pub fn format_short_send(rpc_url: &str) -> String {
    format_send(rpc_url) + " --timeout 3s"
}

/// Returns the balance of `OWNER` once every earlier transaction of the sender is final.
pub fn count_payments(fixture: &Fixture, node: &Node) -> usize {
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

/// Stops `node`, and returns a node of the recovered chain.
pub fn recover_chain<'a>(fixture: &'a Fixture, mut node: Node) -> Node<'a> {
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
fn deferred_payment_keeps_its_turn_and_blocks_only_commands_without_a_nonce() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let _deferred_payment = start_unaccepted_payment(&fixture, &node, 1012);
    fixture.expect_exit_code(&format_short_send(&node.rpc_url), 3, "nothing was sent");
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --nonce 0"));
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
        assert_eq!(command.stderr(descriptor).output().unwrap().status.code(), Some(3));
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
        fixture.expect_exit_code(&command, 4, "available balance 0");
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
    crate::withdrawals::write_committee(&fixture, &node);
    let command = format!(
        "{} --rpc-url {closing_url},{losing_url} --json --committee committee.json",
        format_send(&silent_url)
    );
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
    let command = format_send(&node.rpc_url) + " --nonce 0 --idempotency-key a";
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
    let command = format!("{},{} --timeout 60s", format_send(&isolated_url), node.rpc_url);
    fixture.run_pawl(&command);
    assert_eq!(count_payments(&fixture, &node), 1);
    let hash = fixture.run_pawl(&(command + " --wait=accepted"));
    fixture.run_pawl(&format!("wallet track {} --rpc-url {}", hash.trim(), node.rpc_url));
}

#[test]
fn concurrent_payments_are_all_made_although_their_queue_outlasts_the_lock_timeout() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    run_slow_concurrent_payments(&fixture, &node, 14);
    assert_eq!(count_payments(&fixture, &node), 14);
}

/// Asserts that all of `payment_count` concurrent payments succeed, each of whose sends takes 1 s.
fn run_slow_concurrent_payments(fixture: &Fixture, node: &Node, payment_count: usize) {
    let create_command = |_| {
        let url = start_proxy(node, SEND, |forward| {
            thread::sleep(Duration::from_secs(1));
            Some(forward())
        });
        (format_send(&url), "home")
    };
    let outputs =
        run_concurrently(fixture, &Vec::from_iter((0..payment_count).map(create_command)));
    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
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
    // If the proxy takes over 2 s, the honest node alone can refuse the hash.
    for (output, true_code) in outputs.iter().zip([4, 0, 0, 0]) {
        let log = String::from_utf8_lossy(&output.stderr);
        let is_undecided = output.status.code() == Some(1) && log.contains("the nodes disagree");
        assert!(is_undecided || output.status.code() == Some(true_code), "{output:?}");
    }
}

fn format_stake(node: &Node, arguments: &str) -> String {
    format!("stake {arguments} --test-account 0 --rpc-url {}", node.rpc_url)
}

/// Returns a node on which the sender has locked stake with nonce 0.
fn start_node_with_stake(fixture: &Fixture) -> Node<'_> {
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let owner = AccountKey::derive_test_key(0).get_address();
    let registration = create_registration(&BlsSecretKey::from_seed(&[2; 32]), &owner);
    let file = json!({ "owner": owner, "registration": registration });
    fixture.write_file("registration.json", &file.to_string());
    fixture.run_pawl(&format_stake(&node, "lock --amount 1000000"));
    node
}

#[test]
fn unlock_retry_succeeds_after_a_recovery() {
    let fixture = Fixture::new();
    let node = start_node_with_stake(&fixture);
    let hash = fixture.run_pawl(&format_stake(&node, "unlock"));
    let node = recover_chain(&fixture, node);
    assert_eq!(fixture.run_pawl(&format_stake(&node, "unlock --nonce 1")), hash);
}

#[test]
fn one_node_gets_no_cancellation_of_a_valid_unlock() {
    let fixture = Fixture::new();
    let node = start_node_with_stake(&fixture);
    let send_count = AtomicUsize::new(0);
    let lying_url = start_request_proxy(&node, move |method, forward| match method {
        // It withholds the unlock, and would forward a cancellation.
        SEND if send_count.fetch_add(1, Ordering::Relaxed) == 0 => Some(
            json!({ "error": { "code": 1012, "message": "", "data": { "retry_after_ms": 10_000 } } }),
        ),
        "pawl_getTransaction" => Some(match forward() {
            response if response["error"].is_null() => response,
            _ => json!({ "result": { "transaction_hash": OWNER, "status": "pending" } }),
        }),
        "pawl_getStake" => {
            let mut response = forward();
            response["result"]["is_forfeited"] = json!(true);
            Some(response)
        }
        _ => Some(forward()),
    });
    fixture
        .run_pawl(&format!("stake unlock --test-account 0 --rpc-url {lying_url},{}", node.rpc_url));
}

#[test]
fn unlock_does_not_look_up_each_transaction_of_a_backlog() {
    let fixture = Fixture::new();
    let node = start_node_with_stake(&fixture);
    let url = start_proxy(&node, "pawl_getAccount", |forward| {
        let mut response = forward();
        response["result"]["next_nonce"] = json!(1_000_000_000);
        Some(response)
    });
    let unlock = fixture.spawn_pawl(&format!("stake unlock --test-account 0 --rpc-url {url}"));
    wait_until("the nonce", || unlock.read_log().contains("with nonce 1000000000").then_some(()));
}

#[test]
fn stake_transaction_that_cannot_take_effect_blocks_no_payment() {
    let fixture = Fixture::new();
    drop(start_node_with_stake(&fixture));
    fixture.edit_file("node.toml", "hash_rate = 20000", "hash_rate = 0");
    let node = fixture.start_node();
    wait_until("a lease", || node.get_status().is_current().then_some(()));
    let unlock = format_stake(&node, "unlock --wait=accepted");
    assert_eq!(fixture.run_pawl(&unlock), fixture.run_pawl(&unlock));
    // The pending unlock overtakes this lock, as evidence can overtake any stake transaction.
    let mut lock = fixture.spawn_pawl(&format_stake(&node, "lock --amount 5"));
    wait_until("the pending lock", || lock.read_log().contains("is pending").then_some(()));
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + " --wait=accepted"));
    fixture.edit_file("node.toml", "hash_rate = 0", "hash_rate = 20000");
    node.process.send_signal("HUP");
    assert_eq!(lock.wait_for_exit().code(), Some(5), "{}", lock.read_log());
    fixture.run_pawl(&format!("wallet track {} --rpc-url {}", hash.trim(), node.rpc_url));
}

#[test]
fn payments_behind_a_suspended_one_take_their_nonces_in_turn() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let mut suspended_payment = start_unaccepted_payment(&fixture, &node, 1012);
    suspended_payment.send_signal("STOP");
    run_slow_concurrent_payments(&fixture, &node, 3);
    // The others have sent its transaction.
    suspended_payment.send_signal("CONT");
    assert!(suspended_payment.wait_for_exit().success());
    assert_eq!(count_payments(&fixture, &node), 4);
}

#[test]
fn command_that_stalls_before_it_prints_its_nonce_reads_another() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let (barrier, call_count) = (Arc::new(Barrier::new(2)), AtomicUsize::new(0));
    let proxy_barrier = barrier.clone();
    let url = start_proxy(&node, "pawl_getAccount", move |forward| {
        let response = forward();
        if call_count.fetch_add(1, Ordering::Relaxed) == 0 {
            (0..2).for_each(|_| _ = proxy_barrier.wait());
        }
        Some(response)
    });
    let mut stalled_payment = fixture.spawn_pawl(&format_send(&url));
    barrier.wait();
    fixture.run_pawl(&(format_send(&node.rpc_url) + " --wait=accepted"));
    barrier.wait();
    assert!(stalled_payment.wait_for_exit().success(), "{}", stalled_payment.read_log());
    assert_eq!(count_payments(&fixture, &node), 2);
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
fn one_node_decides_nothing_while_another_is_silent_or_refuses() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", silent_listener.local_addr().unwrap());
    let first_block = node.call_method("pawl_getBlock", &json!({ "block": 1 })).unwrap();
    let start_lying_proxy = |status| {
        let block_hash = &first_block["result"]["hash"];
        let info = json!({ "transaction_hash": OWNER, "status": status, "block_hash": block_hash });
        start_request_proxy(&node, move |method, forward| match method {
            SEND | "pawl_getTransaction" => Some(json!({ "result": info })),
            _ => Some(forward()),
        })
    };
    let unfunded =
        format_send(&start_lying_proxy("mined")).replace("--amount 1", "--amount 1000000000000000");
    let commands = [
        format!("{},{silent_url} --nonce 0", format_send(&start_lying_proxy("final"))),
        format!("wallet track {OWNER} --rpc-url {},{silent_url}", start_lying_proxy("failed")),
        format!("{unfunded},{} --nonce 0 --wait=mined", node.rpc_url),
    ];
    for output in run_concurrently(&fixture, &commands.map(|it| (it + " --timeout 8s", "home"))) {
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
    assert_eq!(count_payments(&fixture, &node), 0);
}

#[test]
fn mined_payment_needs_two_pivot_blocks_in_one_answer() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    // As a balancer before two nodes: the tip height jumps, and the payment stays in the newest block.
    let tip =
        node.call_method("pawl_getBlock", &json!({ "block": "latest" })).unwrap()["result"].take();
    let status_count = AtomicUsize::new(0);
    let url = start_request_proxy(&node, move |method, forward| match method {
        "pawl_getTransaction" => Some(
            json!({ "result": { "transaction_hash": OWNER, "status": "mined", "block_hash": tip["hash"] } }),
        ),
        "pawl_getDag" => Some(json!({ "result": { "blocks": [tip], "refused_forks": [] } })),
        "pawl_getStatus" => {
            let mut response = forward();
            let is_behind = status_count.fetch_add(1, Ordering::Relaxed) < 4;
            response["result"]["tip_height"] = if is_behind { json!(0) } else { json!(1000) };
            Some(response)
        }
        _ => Some(forward()),
    });
    fixture.expect_failure(&(format_send(&url) + " --wait=mined --timeout 5s"), "timed out");
}

#[test]
fn pruning_node_that_is_not_current_contradicts_nobody() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let stale_url = start_request_proxy(&node, |method, forward| match method {
        SEND => create_error_response(1001),
        "pawl_getTransaction" => create_error_response(1007),
        _ => Some(forward()),
    });
    let command = format_send(&node.rpc_url) + " --nonce 0 --idempotency-key a";
    let hash = fixture.run_pawl(&command);
    let command = format!("{command} --rpc-url {stale_url}");
    fixture.expect_failure(&format!("{command} --timeout 10s"), "the wait has timed out");
    crate::withdrawals::write_committee(&fixture, &node);
    assert_eq!(fixture.run_pawl(&format!("{command} --committee committee.json")), hash);
}

/// The send of each command stalls until the other command has also sent, or for 60 s.
#[test]
fn concurrent_payments_are_made_although_one_command_stalls() {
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
