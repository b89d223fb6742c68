//! The outcome of each wallet command for every ordered pair of node conditions.

use std::{
    net::TcpListener,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use serde_json::json;

use crate::{
    fixture::{Fixture, Node, OWNER},
    payments::{SEND, create_error_response, format_send, run_concurrently, start_request_proxy},
    withdrawals::write_committee,
};
use Condition::*;

/// The time from a stale node's first request until it reports that it is not current.
const LEASE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Healthy,
    Pruned,
    /// Just partitioned, with another pending transaction of nonce 0.
    Stale,
    /// Just partitioned, before the account had funds or a transaction.
    Unfunded,
    /// Partitioned, and loses its lease between its refusal and the next request.
    LeaseExpired,
    Hung,
    /// Serves another chain.
    Foreign,
}

/// The state that the two mock nodes of a command share.
#[derive(Default)]
struct PairState {
    /// The requests to nodes that are not `Foreign`. The first one selects the command's chain.
    request_count: AtomicUsize,
    /// Whether the real node has acknowledged the command's transaction.
    is_stored: AtomicBool,
}

/// Returns the URL of a proxy that shows `node` in `condition`.
fn start_mock_node(node: &Node, condition: Condition, state: Arc<PairState>) -> String {
    let start_time = OnceLock::new();
    start_request_proxy(node, move |method, forward| {
        if condition != Foreign {
            state.request_count.fetch_add(1, Ordering::SeqCst);
        } else if state.request_count.load(Ordering::SeqCst) < 2 {
            return None;
        }
        let has_lease = start_time.get_or_init(Instant::now).elapsed() < LEASE_DURATION;
        let error_code = match (condition, method) {
            (Pruned, "pawl_getTransaction") => Some(1007),
            (Stale | Unfunded, "pawl_getTransaction" | "pawl_getAccount") if !has_lease => {
                Some(1001)
            }
            (LeaseExpired, "pawl_getTransaction" | "pawl_getAccount") => Some(1001),
            (Stale | Unfunded | Foreign, "pawl_getTransaction") => Some(1004),
            (Stale | Unfunded | LeaseExpired | Foreign, SEND) => Some(1013),
            _ => None,
        };
        if let Some(code) = error_code {
            return create_error_response(code);
        }
        let mut response = forward();
        match (condition, method, response.get_mut("result")) {
            (Stale, "pawl_getAccount", Some(account)) => account["nonce"] = json!(0),
            (Unfunded, "pawl_getAccount", Some(account)) => {
                (account["nonce"], account["next_nonce"]) = (json!(0), json!(0));
            }
            (Foreign, "pawl_getStatus", Some(status)) => status["chain_id"] = json!(OWNER),
            (_, SEND, Some(_)) => state.is_stored.store(true, Ordering::SeqCst),
            _ => {}
        }
        Some(response)
    })
}

/// Omits the pairs in which `Foreign` answers first, because that node selects the command's chain.
fn list_condition_pairs() -> Vec<[Condition; 2]> {
    let conditions = [Healthy, Pruned, Stale, Unfunded, LeaseExpired, Hung, Foreign];
    let pairs = conditions.into_iter().flat_map(|first| conditions.map(|second| [first, second]));
    pairs.filter(|pair| !matches!(pair, [Foreign, _] | [Hung, Foreign])).collect()
}

/// In each scenario, the payment with the key `paid` is final with nonce 0.
#[derive(Clone, Copy, Debug)]
enum Scenario {
    /// An equal payment with that nonce and another key.
    OtherKey,
    Retry,
    RetryWithProof,
    RetryUntilAccepted,
    Cancellation,
    /// A retry of another payment, with an unused nonce. An unlisted node can hold an earlier retry.
    InsufficientBalance,
    /// `--timeout` is below the 2 s for which the wallet waits for the other node.
    ShortTimeout,
}

#[test]
fn outcome_is_safe_for_every_node_pair_and_decided_by_a_proof_or_both_nodes() {
    use Scenario::*;
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let options = " --nonce 0 --idempotency-key paid";
    let hash = fixture.run_pawl(&(format_send(&node.rpc_url) + options)).trim().to_owned();
    write_committee(&fixture, &node);
    let hung_listener = TcpListener::bind("127.0.0.1:0").unwrap();

    let find_violation = |scenario: Scenario, pair: [Condition; 2]| {
        let state = Arc::new(PairState::default());
        let start_node = |condition| match condition {
            Hung => format!("http://{}", hung_listener.local_addr().unwrap()),
            _ => start_mock_node(&node, condition, state.clone()),
        };
        // Without a proof, a payment is decided only if both nodes agree.
        let is_decidable = match scenario {
            OtherKey | Retry | Cancellation => pair == [Healthy; 2],
            _ => pair.contains(&Healthy),
        };
        let urls = pair.map(start_node).join(",");
        let send =
            format_send(&urls) + if is_decidable { " --timeout 40s" } else { " --timeout 4s" };
        let arguments = match scenario {
            OtherKey => send + " --nonce 0 --idempotency-key other",
            Retry => send + options,
            RetryWithProof => send + options + " --committee committee.json",
            RetryUntilAccepted => send + options + " --wait=accepted",
            Cancellation => send.replace("wallet send", "wallet cancel") + options,
            InsufficientBalance => {
                send.replace("--amount 1", "--nonce 1 --amount 1000000000000000000")
            }
            ShortTimeout => format!("wallet track {hash} --rpc-url {urls} --timeout 1900ms"),
        };
        let output = run_concurrently(&fixture, &[(arguments, "home")]).remove(0);
        let (code, log) = (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr));
        let true_code = match scenario {
            OtherKey => 6,
            Cancellation => 8,
            _ => 0,
        };
        // No other status decides the payment, and these phrases permit another nonce.
        let is_undecided = [1, 3, 4, 7].contains(&code)
            && !log.contains("the node refused")
            && !log.contains("has no effect");
        let (is_safe, is_decided) = match scenario {
            RetryUntilAccepted if code == 0 => {
                (state.is_stored.load(Ordering::SeqCst) || log.contains("is final."), true)
            }
            // A node that takes over 2 s to refuse a transaction may have stored it.
            InsufficientBalance => {
                (is_undecided, code == 4 || log.contains("Retrying after an error"))
            }
            // A loaded machine can exceed this timeout with any pair.
            ShortTimeout => (!(code == 0 && pair.contains(&Hung)), true),
            OtherKey | Retry | Cancellation if !is_decidable => (is_undecided, false),
            _ => (is_undecided || code == true_code, code == true_code),
        };
        (!is_safe || (is_decidable && !is_decided)).then(|| format!("{scenario:?} {pair:?}: {log}"))
    };
    let mut violations = Vec::new();
    for scenario in [
        OtherKey,
        Retry,
        RetryWithProof,
        RetryUntilAccepted,
        Cancellation,
        InsufficientBalance,
        ShortTimeout,
    ] {
        std::thread::scope(|scope| {
            let spawn_check = |pair| scope.spawn(move || find_violation(scenario, pair));
            let threads = Vec::from_iter(list_condition_pairs().into_iter().map(spawn_check));
            violations.extend(threads.into_iter().filter_map(|thread| thread.join().unwrap()));
        });
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}
