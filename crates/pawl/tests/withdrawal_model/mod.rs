//! Runs withdrawals through the wallet's code in virtual time, and checks each result against the chain.
//!
//! The caller stores a key and a nonce for each withdrawal, and its database can be restored from a backup.
//! Commands are killed at any moment, share no state, and run concurrently, also for one withdrawal.
//! These are unit tests of `src/account`, because they call private code.

mod network;

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use network::{Condition, ModelTransport, Network};
use pawl_certificate::{Address, Amount};
use pawl_chain::{AccountKey, Action};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use tokio::time::{interval, timeout};

use super::{
    deadline::TimeoutOptions,
    failure::FailureKind,
    node_pool::NodePool,
    payment::{Intent, Payment},
    tracking::{Subject, Tracker, TrackingResult, WaitLevel},
};

const STEP_INTERVAL: Duration = Duration::from_millis(500);
const FAULT_STEP_COUNT: usize = 200;
const MAX_STEP_COUNT: usize = 2000;
const MAX_COMMAND_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Paid,
    Cancelled,
    /// Another withdrawal has the nonce.
    Failed,
}

#[derive(Clone, Copy, Debug)]
struct Withdrawal {
    key: u64,
    nonce: u64,
    amount: Amount,
    outcome: Option<Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trust {
    /// With `--committee`. All nodes can lie at once, and two continue to lie after the faults.
    Committee,
    /// Without it. The nodes can fail in any way, and none lies.
    HonestNodes,
    /// Without it. One node is honest and available, and the others can lie.
    OneAvailableNode,
    /// Without it. One node is honest and can fail in any way, and the others can lie.
    OneHonestNode,
}

impl Trust {
    fn list_conditions(self, node_index: usize) -> &'static [Condition] {
        use Condition::*;
        match (self, node_index) {
            (Self::HonestNodes, _) | (Self::OneHonestNode, 0) => {
                &[Healthy, Lagging, Lagging, Unreachable, Hung, Syncing, Overloaded, Pruned]
            }
            (Self::OneAvailableNode, 0) => &[Healthy, Overloaded],
            _ => &[
                Healthy,
                Lagging,
                Unreachable,
                Hung,
                Syncing,
                Overloaded,
                Pruned,
                Lying,
                Lying,
                Lying,
            ],
        }
    }
}

/// Returns `None` if the command is killed, or sends nothing.
async fn run_command(
    network: &RefCell<Network>,
    withdrawal: Withdrawal,
    intent: Intent,
    trust: Trust,
    lifetime: Duration,
) -> Option<TrackingResult> {
    let Withdrawal { key, nonce, amount, .. } = withdrawal;
    let mut transports =
        Vec::from_iter((0..3).map(|index| ModelTransport::new(network, index, key)));
    transports.shuffle(&mut network.borrow_mut().rng);
    if matches!(trust, Trust::Committee | Trust::HonestNodes) {
        transports.truncate(network.borrow_mut().rng.random_range(1..=3));
    }
    let committee = (trust == Trust::Committee).then(|| network.borrow_mut().select_committee());
    let chain_id = network.borrow().get_chain_id();
    let pool = &NodePool::new(transports).with_chain_id(Some(chain_id));
    let payment = Payment {
        account_key: &AccountKey::derive_test_key(0),
        nonce,
        idempotency_key: key.to_string().parse().unwrap(),
        action: Action::Transfer { recipient: Address([1; 32]), amount, memo: String::new() },
    };
    let subject = Subject::from_payment(&payment, intent, &chain_id);
    let tracker = Tracker { pool, subject, level: WaitLevel::Final, committee: committee.as_ref() };
    let deadline = TimeoutOptions { timeout: Some(Duration::from_secs(15)) }.start_timer();
    timeout(lifetime, tracker.wait_for_outcome(deadline, |_| {}, |_| {})).await.ok()
}

/// Returns what the chain has decided.
fn find_true_outcome(network: &Network, withdrawal: Withdrawal) -> Option<Outcome> {
    let sent = &network.final_transactions.get(withdrawal.nonce as usize)?.sent;
    Some(match sent.transaction.get_body().action {
        _ if sent.key != withdrawal.key => Outcome::Failed,
        Action::Transfer { amount: Amount(0), .. } => Outcome::Cancelled,
        _ => Outcome::Paid,
    })
}

/// Returns the outcome that the caller records. Panics if it is false.
fn check_result(
    network: &Network,
    withdrawal: Withdrawal,
    intent: Intent,
    result: TrackingResult,
) -> Option<Outcome> {
    let outcome = match (result.as_ref().map_err(|failure| failure.kind), intent) {
        (Ok(_), Intent::Pay) | (Err(FailureKind::Paid), _) => Outcome::Paid,
        (Ok(_), Intent::Cancel) | (Err(FailureKind::Cancelled), _) => Outcome::Cancelled,
        (Err(FailureKind::Failed), _) => Outcome::Failed,
        _ => return None,
    };
    assert_eq!(Some(outcome), find_true_outcome(network, withdrawal), "{withdrawal:?}: {result:?}");
    if let Ok(info) = result {
        let sent = &network.final_transactions[withdrawal.nonce as usize].sent;
        assert_eq!(info.unwrap().transaction_hash, sent.transaction.get_hash());
    }
    Some(outcome)
}

/// Returns the outcome of each withdrawal.
async fn run_seed(seed: u64, trust: Trust) -> Vec<Option<Outcome>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let network = &RefCell::new(Network::new(StdRng::from_rng(&mut rng)));
    let (mut withdrawals, mut backup) = (Vec::<Withdrawal>::new(), Vec::new());
    let (mut commands, mut steps) = (FuturesUnordered::new(), interval(STEP_INTERVAL));
    // No proof shows that another withdrawal has the nonce, so a person must check that.
    let is_finished = |withdrawal: &Withdrawal| {
        withdrawal.outcome.is_some()
            || (trust == Trust::Committee
                && find_true_outcome(&network.borrow(), *withdrawal) == Some(Outcome::Failed))
    };
    for step in 0..MAX_STEP_COUNT {
        loop {
            let (withdrawal, intent, result): (Withdrawal, _, Option<_>) = tokio::select! {
                biased;
                _ = steps.tick() => break,
                Some(entry) = commands.next() => entry,
            };
            let outcome =
                result.and_then(|it| check_result(&network.borrow(), withdrawal, intent, it));
            if let Some(row) = withdrawals.iter_mut().find(|row| row.key == withdrawal.key) {
                row.outcome = row.outcome.or(outcome);
            }
        }
        let has_faults = step < FAULT_STEP_COUNT;
        if has_faults {
            match rng.random_range(0..100) {
                0..8 => {
                    let (nonce, amount) =
                        (withdrawals.len() as u64, Amount(rng.random_range(1..=2)));
                    withdrawals.push(Withdrawal { key: step as u64, nonce, amount, outcome: None });
                }
                8..30 => {
                    let index = rng.random_range(0..3);
                    network.borrow_mut().conditions[index] =
                        *trust.list_conditions(index).choose(&mut rng).unwrap();
                }
                30 => {
                    network.borrow_mut().recover_chain();
                    // A running command would have no available node of its chain.
                    if trust == Trust::OneAvailableNode {
                        commands.clear();
                    }
                }
                31..34 => backup = withdrawals.clone(),
                34 if seed.is_multiple_of(2) => withdrawals = backup.clone(),
                _ => {}
            }
        } else if withdrawals.iter().all(is_finished) {
            return withdrawals.iter().map(|it| it.outcome).collect();
        } else {
            // Without a proof, a command needs the answers of all listed nodes.
            let other =
                if trust == Trust::Committee { Condition::Lying } else { Condition::Healthy };
            network.borrow_mut().conditions = [Condition::Healthy, other, other];
        }
        if rng.random_bool(0.2) {
            network.borrow_mut().finalize_transaction();
        }
        // A caller that has lost a result repeats the command of a finished withdrawal.
        let candidates =
            withdrawals.iter().filter(|it| !is_finished(it) || (has_faults && step % 8 == 0));
        if let Some(&withdrawal) =
            candidates.choose(&mut rng).filter(|_| commands.len() < MAX_COMMAND_COUNT)
        {
            let intent =
                if has_faults && rng.random_bool(0.1) { Intent::Cancel } else { Intent::Pay };
            let lifetime = Duration::from_millis(rng.random_range(0..30_000));
            commands.push(async move {
                (
                    withdrawal,
                    intent,
                    run_command(network, withdrawal, intent, trust, lifetime).await,
                )
            });
        }
    }
    panic!("a withdrawal is undecided after the faults: {withdrawals:?}");
}

/// `PAWL_WITHDRAWAL_SEEDS` replaces the number of seeds.
fn check_seeds(trust: Trust, default_seed_count: u64) {
    let seed_count =
        std::env::var("PAWL_WITHDRAWAL_SEEDS").map_or(default_seed_count, |it| it.parse().unwrap());
    let (mut outcome_counts, mut failed_seeds) = (BTreeMap::<_, usize>::new(), Vec::new());
    for seed in 0..seed_count {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        match std::panic::catch_unwind(move || runtime.block_on(run_seed(seed, trust))) {
            Ok(outcomes) => {
                outcomes.into_iter().for_each(|it| *outcome_counts.entry(it).or_default() += 1)
            }
            Err(_) => failed_seeds.push(seed),
        }
    }
    println!("{trust:?}: {outcome_counts:?}");
    assert!(failed_seeds.is_empty(), "{} seeds failed: {failed_seeds:?}", failed_seeds.len());
    // Paid, cancelled, and failed or unresolved.
    assert_eq!(outcome_counts.len(), 3, "{outcome_counts:?}");
}

#[test]
fn proven_outcomes_are_true_whatever_the_nodes_say() {
    check_seeds(Trust::Committee, 30);
}

#[test]
fn outcomes_are_true_beside_honest_nodes_that_fail() {
    check_seeds(Trust::HonestNodes, 100);
}

#[test]
fn outcomes_are_true_beside_one_honest_and_available_node() {
    check_seeds(Trust::OneAvailableNode, 100);
}

#[test]
fn outcomes_are_true_beside_one_honest_node_that_fails() {
    check_seeds(Trust::OneHonestNode, 100);
}
