//! The payers and stakers of a scenario.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use itertools::Itertools;
use pawl_api::TransactionStatus;
use pawl_client::Client;
use pawl_history::{Event, Id};
use pawl_observer::describe_transfer;

use super::{STATUS_TIMEOUT, Shared};
use crate::{
    clock::sleep_until,
    layout::Network,
    measurement::Measurement,
    scenario::Action,
    submitter::{Outcome, Submission, Submitter},
    trace::Transfer,
    wallet::Wallet,
};

/// Upper bound on the entry nodes, and so on the connections of the payers.
const MAX_ENTRY_NODE_COUNT: usize = 512;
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

fn create_wallet(network: &Network) -> Wallet<'_> {
    let known_accounts = &network.test_accounts;
    Wallet { chain_id: network.manifest.chain_id, known_accounts, nonces: HashMap::new() }
}

/// Submits this host's share of the trace and of the faults' public transactions, except those that
/// the history has.
pub(super) async fn submit_traffic(shared: Arc<Shared>) -> Result<()> {
    let Shared { plan, network, trace, journal, .. } = &*shared;
    let chain_id = network.manifest.chain_id;
    let mut fault_transactions = plan.create_fault_transactions(&chain_id);
    let stake_changes = &journal.get_past().stake_changes;
    fault_transactions.retain(|item| {
        shared.roles.runs_exchange()
            && item.node_index.is_none_or(|node| !stake_changes.contains(&(item.fault_index, node)))
    });
    let fault_submissions = (trace.len()..).zip(&fault_transactions).filter_map(|(index, item)| {
        let (unix_time, transaction) = (plan.to_unix_time(item.public_time), item.public.clone()?);
        Some(Submission { index, unix_time, transaction, entry_node_index: index })
    });
    let start = plan.to_unix_time(Duration::ZERO);
    let submissions = create_wallet(network)
        .into_submissions(trace, start, |transfer| shared.roles.sends_transfer(transfer))
        .merge_by(fault_submissions, |left, right| left.unix_time <= right.unix_time);
    let is_new = |submission: &Submission| {
        !journal
            .get_past()
            .submissions
            .contains(&Id::from_bytes(&submission.transaction.get_hash().0))
    };
    let entry_nodes = list_entry_nodes(&shared);
    let record_outcomes = |outcomes: Vec<Outcome>| {
        let (mut events, mut background_times) = (Vec::new(), Vec::new());
        let deferred_count = outcomes.iter().filter(|it| it.was_deferred).count();
        journal.add_deferred_count(deferred_count as u64);
        for Outcome { submission, result, .. } in outcomes {
            let entry_index = *result.as_ref().unwrap_or(&submission.entry_node_index);
            let node_index = entry_nodes[entry_index % entry_nodes.len()];
            let transfer = trace.get(submission.index);
            if shared.counts_background && transfer.is_some_and(|transfer| !transfer.is_deposit) {
                background_times.extend(result.is_ok().then_some(submission.unix_time));
            } else if let Some(mut description) =
                describe_transfer(node_index, &submission.transaction)
            {
                description.is_accepted = result.is_ok();
                description.is_deposit = transfer.is_none_or(|transfer| transfer.is_deposit);
                description.is_double_spent = transfer.is_none();
                events.push((submission.unix_time, Event::Submitted(description)));
            }
            if let Err(error) = result {
                let hash = submission.transaction.get_hash();
                let message = format!("no node accepted transaction {hash}: {error}");
                journal.record_measurement(Measurement::Failure { message })?;
            }
        }
        journal.count_background_submissions(&background_times);
        journal.record_events(events)
    };
    let urls: Vec<_> = entry_nodes.iter().map(|&index| shared.get_url(index)).collect();
    let submitter = Submitter::new(&urls, plan.get_scenario().duration)?;
    // Erasing the closures' types lets the compiler prove that this future is `Send`.
    let submissions: Box<dyn Iterator<Item = Submission> + Send> =
        Box::new(submissions.filter(is_new));
    submitter.submit_all(submissions, record_outcomes).await?;
    journal.finish_client_task();
    Ok(())
}

/// Records the deposits of the trace that no node has answered, so that their wait is infinite.
pub(super) fn record_unanswered_deposits(shared: &Shared) -> Result<()> {
    let Shared { plan, network, trace, journal, .. } = shared;
    let is_selected = |it: &Transfer| it.is_deposit && shared.roles.sends_transfer(it);
    let start = plan.to_unix_time(Duration::ZERO);
    let submissions = create_wallet(network).into_submissions(trace, start, is_selected);
    let answered = journal.read_submissions()?;
    let describe_deposit = |submission: Submission| {
        let mut description = describe_transfer(0, &submission.transaction)?;
        (description.is_deposit, description.is_accepted) = (true, false);
        (!answered.contains(&description.transaction))
            .then_some((submission.unix_time, Event::Submitted(description)))
    };
    journal.record_events(submissions.filter_map(describe_deposit))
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
