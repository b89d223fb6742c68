//! The payers and stakers, who send the chain's own transactions through pawl's RPC.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bitcoin::{Transaction, consensus::encode::serialize_hex, hashes::Hash as _};
use futures::future::try_join_all;
use pawl_api::{TransactionStatus, work_chain::SendRawTransaction};
use pawl_bitcoin::map_script;
use pawl_certificate::Address;
use pawl_client::Client;
use pawl_history::{Event, Id, Submission};
use pawl_observer::to_id;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    clock::{get_unix_time, sleep_until},
    measurement::Measurement,
    runner::{STATUS_TIMEOUT, Shared, clients::list_entry_nodes},
    scenario::{CoinSpend, compute_transaction_hash},
    work_chain::coins::{create_account_script, create_key_script, derive_wallet_key},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const STAKE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A mempool is not durable. So a payment that precedes a kill by less than this is sent again
/// after it, as a wallet would do.
const RELAY_PERIOD: Duration = Duration::from_secs(3);

/// Bounds the connections. A later payment's wait still counts from its scheduled time.
const MAX_OUTSTANDING_PAYMENTS: usize = 2000;

/// The nodes that receive transactions.
pub(super) struct EntryNodes(Vec<(usize, Client)>);

/// Returns the exchange's addresses. Change, mining rewards and stake go to others.
pub fn list_watched_recipients(shared: &Shared) -> HashSet<Address> {
    let scripts =
        (0..shared.plan.get_scenario().chain.account_count.max(1)).map(create_account_script);
    let wallet_script = create_key_script(&derive_wallet_key(shared.plan.settings.seed));
    scripts.chain([wallet_script]).map(|script| map_script(&script)).collect()
}

/// Describes a transaction that spends one coin, and whose output 0 is a deposit.
pub(super) fn describe_payment(node_index: usize, transaction: &Transaction) -> Submission {
    let (coin, payment) = (transaction.input[0].previous_output, &transaction.output[0]);
    Submission {
        node: node_index as u32,
        transaction: to_id(&compute_transaction_hash(transaction)),
        sender: Id::from_bytes(coin.txid.as_byte_array()),
        nonce: coin.vout.into(),
        recipient: Id::from_bytes(&map_script(&payment.script_pubkey).0),
        amount: payment.value.to_sat(),
        is_deposit: true,
        is_accepted: true,
        is_double_spent: false,
    }
}

impl EntryNodes {
    pub fn new(shared: &Shared) -> Result<Self> {
        let create_entry =
            |index| Ok((index, Client::with_timeout(shared.get_url(index), STATUS_TIMEOUT)?));
        list_entry_nodes(shared).into_iter().map(create_entry).collect::<Result<_>>().map(Self)
    }

    /// Tries one node after the other until one has accepted all `transactions`. Returns its index.
    pub async fn send_transactions(
        &self,
        first_position: usize,
        transactions: &[Transaction],
    ) -> usize {
        'nodes: for (node_index, client) in
            self.0.iter().cycle().skip(first_position % self.0.len())
        {
            for transaction in transactions {
                if client
                    .call(SendRawTransaction { transaction: serialize_hex(transaction) })
                    .await
                    .is_err()
                {
                    sleep(RETRY_INTERVAL).await;
                    continue 'nodes;
                }
            }
            return *node_index;
        }
        unreachable!("a scenario has an entry node")
    }
}

async fn submit_payment(
    shared: Arc<Shared>,
    entry_nodes: Arc<EntryNodes>,
    index: usize,
) -> Result<()> {
    let Shared { plan, network, trace, journal, .. } = &*shared;
    let (transfer, transactions) =
        (&trace[index], [plan.sign_payment(network, index, &trace[index])]);
    let unix_time = plan.to_unix_time(Duration::from_millis(transfer.at_ms));
    let node_index = entry_nodes.send_transactions(transfer.entry_node_index, &transactions).await;
    let submission = Submission {
        is_deposit: transfer.is_deposit,
        ..describe_payment(node_index, &transactions[0])
    };
    if !journal.get_past().submissions.contains(&submission.transaction) {
        journal.record_event_at(unix_time, Event::Submitted(submission))?;
    }
    let accepted_at = get_unix_time();
    let kills = plan
        .iter_node_faults(node_index)
        .filter(|(_, fault)| plan.get_action(fault).get_restart().is_some());
    for interval in
        kills.filter(|(_, fault)| fault.end.is_some()).map(|(_, fault)| plan.get_interval(fault))
    {
        if interval.start < accepted_at + RELAY_PERIOD && accepted_at < interval.end {
            sleep_until(interval.end).await;
            entry_nodes.send_transactions(transfer.entry_node_index, &transactions).await;
        }
    }
    Ok(())
}

/// Submits the trace, open-loop. A resumed host also repeats the payments that it has sent before.
pub(super) async fn submit_traffic(shared: Arc<Shared>) -> Result<()> {
    let (entry_nodes, mut payments) = (Arc::new(EntryNodes::new(&shared)?), JoinSet::new());
    for (index, transfer) in shared.trace.iter().enumerate() {
        sleep_until(shared.plan.to_unix_time(Duration::from_millis(transfer.at_ms))).await;
        while payments.len() >= MAX_OUTSTANDING_PAYMENTS {
            payments.join_next().await.context("the set is not empty")???;
        }
        payments.spawn(submit_payment(shared.clone(), entry_nodes.clone(), index));
    }
    payments.join_all().await.into_iter().collect::<Result<()>>()?;
    shared.journal.finish_client_task();
    Ok(())
}

/// Records the deposits of the trace that no node has accepted, so that their wait is infinite.
pub fn record_unanswered_deposits(shared: &Shared) -> Result<()> {
    let Shared { plan, network, trace, journal, .. } = shared;
    let answered = journal.read_submissions()?;
    let deposits = trace.iter().enumerate().filter(|(_, transfer)| transfer.is_deposit);
    journal.record_events(deposits.filter_map(|(index, transfer)| {
        let payment = describe_payment(0, &plan.sign_payment(network, index, transfer));
        let unix_time = plan.to_unix_time(Duration::from_millis(transfer.at_ms));
        (!answered.contains(&payment.transaction))
            .then_some((unix_time, Event::Submitted(Submission { is_accepted: false, ..payment })))
    }))
}

/// Sends the stake that no pool sends, and records the statuses of all until each is final or failed.
pub(super) async fn lock_stake(shared: &Shared, spends: &[CoinSpend]) -> Result<()> {
    let Shared { plan, network, journal, .. } = shared;
    let exchange_index =
        plan.get_scenario().get_group_range(&plan.get_scenario().consumer.group).start;
    let client = Client::with_timeout(shared.get_url(exchange_index), STATUS_TIMEOUT)?;
    let entry_nodes = EntryNodes::new(shared)?;
    let (client, entry_nodes) = (&client, &entry_nodes);
    let watch_stake = |(spend, node_index): (usize, usize)| async move {
        let spend = &spends[spend];
        sleep_until(plan.get_interval(&plan.faults[spend.fault_index]).start).await;
        if spend.fork_index.is_none() {
            entry_nodes.send_transactions(node_index, &spend.public).await;
        }
        let hash = compute_transaction_hash(spend.get_subject());
        let conflict = spend
            .private
            .first()
            .filter(|_| !spend.public.is_empty())
            .map(compute_transaction_hash);
        let mut last_status = None;
        while !matches!(last_status, Some(TransactionStatus::Final | TransactionStatus::Failed)) {
            sleep(STAKE_POLL_INTERVAL).await;
            let info = client.get_transaction(hash).await.ok();
            let mut status = info.as_ref().map(|info| info.status);
            if let Some(conflict) = conflict
                && client
                    .get_transaction(conflict)
                    .await
                    .is_ok_and(|it| it.status == TransactionStatus::Final)
            {
                status = Some(TransactionStatus::Failed);
            }
            let Some(status) = status.filter(|status| last_status != Some(*status)) else {
                continue;
            };
            last_status = Some(status);
            let (fault, node) = (spend.fault_index, node_index as u32);
            journal.record_measurement(Measurement::StakeStatus { fault, node, status })?;
            let key = network.manifest.nodes[node_index].public_key;
            if let Some((key, checkpoint_height)) =
                key.zip(info.and_then(|it| it.checkpoint_height))
            {
                journal.record_event(Event::StakeLocked {
                    key: Id::from_bytes(&key.0),
                    checkpoint_height,
                })?;
            }
        }
        anyhow::Ok(())
    };
    let stakes = (0..spends.len()).filter_map(|index| Some((index, spends[index].node_index?)));
    try_join_all(Vec::from_iter(stakes.map(watch_stake))).await.map(drop)
}
