//! The payers and stakers of a scenario.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use itertools::Itertools;
use pawl_api::TransactionStatus;
use pawl_client::Client;
use pawl_history::{Event, Id};
use pawl_observer::describe_transfer;
use tokio::task::JoinSet;

use super::{STATUS_TIMEOUT, Shared};
use crate::{
    clock::sleep_until,
    measurement::Measurement,
    scenario::Action,
    submitter::{Outcome, Submitter},
    wallet::Wallet,
};

/// Upper bound on the entry nodes, and so on the connections of the payers.
const MAX_ENTRY_NODE_COUNT: usize = 512;
/// Each submitter records this many of its refused transactions. The run's end counts the rest.
const MAX_RECORDED_REFUSAL_COUNT: usize = 100;
const STAKE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns nodes spread evenly over the entry groups, without the adversaries.
pub(super) fn list_entry_nodes(shared: &Shared) -> Vec<usize> {
    let scenario = shared.plan.get_scenario();
    let nodes =
        scenario.traffic.entry_groups.iter().flat_map(|name| scenario.get_group_range(name));
    let nodes: Vec<_> = nodes.filter(|&index| !shared.plan.is_malicious(index)).collect();
    let count = nodes.len().min(MAX_ENTRY_NODE_COUNT);
    (0..count).map(|index| nodes[index * nodes.len() / count]).collect()
}

/// Returns the trace, followed by the faults' public transactions that this host has yet to send.
fn create_wallet(shared: &Shared) -> Wallet {
    let Shared { plan, network, trace, journal, roles, .. } = shared;
    let chain_id = network.manifest.chain_id;
    let stake_changes = &journal.get_past().stake_changes;
    let fault_transactions = plan.create_fault_transactions(&chain_id).into_iter().filter(|item| {
        roles.runs_exchange()
            && item.node_index.is_none_or(|node| !stake_changes.contains(&(item.fault_index, node)))
    });
    let mut wallet = Wallet::new(chain_id, trace.clone(), plan.to_unix_time(Duration::ZERO));
    wallet.known_accounts = network.test_accounts.clone();
    wallet.extra_transactions = fault_transactions
        .filter_map(|item| Some((plan.to_unix_time(item.public_time), item.public?)))
        .collect();
    wallet
}

/// Returns whether the wallet's transaction at `index` is a background transfer.
fn is_background(shared: &Shared, index: usize) -> bool {
    shared.trace.get(index).is_some_and(|transfer| !transfer.is_deposit)
}

/// Submits this host's share of the trace and of the faults' public transactions, except those that
/// the history has.
pub(super) async fn submit_traffic(shared: Arc<Shared>) -> Result<()> {
    let wallet = Arc::new(create_wallet(&shared));
    let background = shared.plan.get_scenario().traffic.background.as_ref();
    let mut tasks = JoinSet::new();
    // Separate senders have separate connections, so that no deposit queues behind a flood here.
    let has_own_senders = background.is_some_and(|it| it.has_own_senders);
    for sends_flood in [false].into_iter().chain(has_own_senders.then_some(true)) {
        let flood = background.filter(|_| sends_flood);
        let ignores_refusals = flood.is_some_and(|it| it.ignores_refusals);
        let end_time = flood.and_then(|it| it.retry_until).map(|it| shared.plan.to_unix_time(it));
        let is_selected = move |shared: &Shared, index| {
            !has_own_senders || is_background(shared, index) == sends_flood
        };
        tasks.spawn(submit_selection(
            shared.clone(),
            wallet.clone(),
            is_selected,
            ignores_refusals,
            end_time,
        ));
    }
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    shared.journal.finish_client_task();
    Ok(())
}

async fn submit_selection(
    shared: Arc<Shared>,
    wallet: Arc<Wallet>,
    is_selected: impl Fn(&Shared, usize) -> bool + Send + Sync,
    ignores_refusals: bool,
    end_time: Option<Duration>,
) -> Result<()> {
    let Shared { plan, trace, journal, roles, .. } = &*shared;
    let past_submissions = &journal.get_past().submissions;
    let is_new = |index: usize| {
        let compute_id = || Id::from_bytes(&wallet.create_transactions(&[index])[0].get_hash().0);
        past_submissions.is_empty()
            || shared.counts_background && is_background(&shared, index)
            || !past_submissions.contains(&compute_id())
    };
    let get_time = |index: usize| wallet.get_submission(index).unix_time;
    let indexes = (0..trace.len())
        .filter(|&index| roles.sends_transfer(&trace[index]))
        .merge_by(trace.len()..trace.len() + wallet.extra_transactions.len(), |&left, &right| {
            get_time(left) <= get_time(right)
        })
        .filter(|&index| is_selected(&shared, index) && is_new(index));
    let entry_nodes = list_entry_nodes(&shared);
    let urls: Vec<_> = entry_nodes.iter().map(|&index| shared.get_url(index)).collect();
    let submitter =
        Submitter::new(wallet.clone(), &urls, plan.get_scenario().duration, ignores_refusals)?;
    let mut refusal_count = 0;
    let report_outcomes = |outcomes: Vec<Outcome>| {
        for Outcome { index, result, .. } in &outcomes {
            refusal_count += usize::from(result.is_err());
            if let Err(error) = result
                && refusal_count <= MAX_RECORDED_REFUSAL_COUNT
            {
                let hash = wallet.create_transactions(&[*index])[0].get_hash();
                let message = format!("no node accepted transaction {hash}: {error}");
                journal.record_measurement(Measurement::Failure { message })?;
            }
        }
        record_outcomes(&shared, &wallet, &entry_nodes, outcomes)
    };
    // Erasing the closures' types lets the compiler prove that this future is `Send`.
    let indexes: Box<dyn Iterator<Item = usize> + Send> = Box::new(indexes);
    submitter.submit_all(indexes, end_time, report_outcomes).await
}

fn record_outcomes(
    shared: &Shared,
    wallet: &Wallet,
    entry_nodes: &[usize],
    mut outcomes: Vec<Outcome>,
) -> Result<()> {
    let Shared { trace, journal, counts_background, .. } = shared;
    journal.add_deferred_count(outcomes.iter().filter(|it| it.was_deferred).count() as u64);
    let counted =
        outcomes.extract_if(.., |it| *counts_background && is_background(shared, it.index));
    let accepted = counted.filter(|outcome| outcome.result.is_ok());
    let times = Vec::from_iter(accepted.map(|it| wallet.get_submission(it.index).unix_time));
    journal.count_background_submissions(&times);
    if outcomes.is_empty() {
        return Ok(());
    }
    let transactions =
        wallet.create_transactions(&Vec::from_iter(outcomes.iter().map(|it| it.index)));
    let events = outcomes.into_iter().zip(transactions).filter_map(|(outcome, transaction)| {
        let Outcome { index, result, .. } = outcome;
        let submission = wallet.get_submission(index);
        let entry_index = *result.as_ref().unwrap_or(&submission.entry_node_index);
        let mut description =
            describe_transfer(entry_nodes[entry_index % entry_nodes.len()], &transaction)?;
        description.is_accepted = result.is_ok();
        description.is_deposit = !is_background(shared, index);
        description.is_double_spent = index >= trace.len();
        Some((submission.unix_time, Event::Submitted(description)))
    });
    journal.record_events(events)
}

/// Records the deposits of the trace that no node has answered, so that their wait is infinite.
pub(super) fn record_unanswered_deposits(shared: &Shared) -> Result<()> {
    let Shared { trace, journal, roles, .. } = shared;
    let indexes =
        Vec::from_iter(trace.iter().positions(|it| it.is_deposit && roles.sends_transfer(it)));
    let (wallet, answered) = (create_wallet(shared), journal.read_submissions()?);
    let deposits = indexes.iter().zip(wallet.create_transactions(&indexes));
    journal.record_events(deposits.filter_map(|(&index, transaction)| {
        let mut description = describe_transfer(0, &transaction)?;
        (description.is_deposit, description.is_accepted) = (true, false);
        (!answered.contains(&description.transaction))
            .then_some((wallet.get_submission(index).unix_time, Event::Submitted(description)))
    }))
}

/// Records the statuses of the stake transactions, until each is final or failed.
pub(super) async fn watch_stake_changes(shared: Arc<Shared>) -> Result<()> {
    let Shared { plan, network, journal, .. } = &*shared;
    let scenario = plan.get_scenario();
    let create_client = |index| Client::with_timeout(shared.get_url(index), STATUS_TIMEOUT);
    let clients = scenario.get_group_range(&scenario.consumer.group).map(create_client);
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let transactions = plan.create_fault_transactions(&network.manifest.chain_id).into_iter();
    let mut watched: Vec<_> =
        transactions.filter_map(|it| Some((it.node_index?, it, None))).collect();
    let mut client_index = 0;
    while let Some((_, first, _)) = watched.first() {
        sleep_until(plan.to_unix_time(first.public_time)).await;
        for (node_index, item, last_status) in &mut watched {
            let hash = item.get_subject().get_hash();
            let info = match clients[client_index % clients.len()].get_transaction(hash).await {
                Ok(info) if *last_status != Some(info.status) => info,
                result => {
                    client_index += usize::from(result.is_err());
                    continue;
                }
            };
            *last_status = Some(info.status);
            let (fault, node, status) = (item.fault_index, *node_index as u32, info.status);
            journal.record_measurement(Measurement::StakeStatus { fault, node, status })?;
            if let Action::LockStake(_) = plan.get_action(&plan.faults[fault])
                && let Some(key) = network.manifest.nodes[*node_index].public_key
                && let Some(checkpoint_height) = info.checkpoint_height
                && status == TransactionStatus::Final
            {
                journal.record_event(Event::StakeLocked {
                    key: Id::from_bytes(&key.0),
                    checkpoint_height,
                })?;
            }
        }
        watched.retain(|(.., status)| {
            !matches!(status, Some(TransactionStatus::Final | TransactionStatus::Failed))
        });
        tokio::time::sleep(STAKE_POLL_INTERVAL).await;
    }
    journal.finish_client_task();
    Ok(())
}
