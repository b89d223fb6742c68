//! Signs a trace and submits it to a running network.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io::Write,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use pawl_api::StateSelector;
use pawl_certificate::{Address, Amount, Hash};
use pawl_chain::{AccountKey, GenesisAccount};
use rayon::prelude::*;
use serde::Serialize;

use crate::{
    clock::get_unix_time,
    files::write_json_line,
    manifest::Manifest,
    rpc::FailoverClient,
    submitter::{Outcome, Submitter},
    trace::Transfer,
    wallet::{Wallet, get_test_address},
};

/// How long the first queries wait for a network that is starting.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// After this long, the user is told that they are waiting.
const QUERY_NOTICE_DELAY: Duration = Duration::from_secs(1);
/// How long a transfer is retried while no node accepts it.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_QUERY_COUNT: usize = 16;

/// One line of the output of `pawl testnet load`.
#[derive(Serialize)]
struct OutputLine {
    transaction_hash: Hash,
    recipient: Address,
    amount: Amount,
    /// The scheduled time, so that any delay of the generator or of a node counts as wait.
    submitted_at_ms: u64,
    accepted: bool,
    is_deposit: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub struct LoadSummary {
    pub accepted_count: usize,
    pub first_error: Option<String>,
    /// The longest time from a transfer's scheduled time to its acceptance.
    pub max_acceptance_time: Duration,
}

/// Returns the next nonce of each sender of `trace`, by index.
async fn fetch_nonces(
    chain_id: Hash,
    trace: &[Transfer],
    urls: &[&str],
) -> Result<HashMap<u64, u64>> {
    let senders = Vec::from_iter(BTreeSet::from_iter(trace.iter().map(|it| it.sender_index)));
    let chunk_size = senders.len().div_ceil(CONCURRENT_QUERY_COUNT).max(1);
    let fetch_chunk = async |(chunk_index, chunk): (usize, &[u64])| {
        let mut client = FailoverClient::new(urls, chunk_index)?;
        let status = client.call_any(QUERY_TIMEOUT, async |node| node.get_status().await).await?;
        ensure!(
            status.chain_id == chain_id,
            "a node has the chain id {}, but the manifest has {chain_id}",
            status.chain_id
        );
        let mut nonces = Vec::new();
        for &account_index in chunk {
            let address = AccountKey::derive_test_key(account_index).get_address();
            let account = client.call_any(QUERY_TIMEOUT, async |node| {
                node.get_account(address, StateSelector::Latest).await
            });
            nonces.push((account_index, account.await?.next_nonce));
        }
        Ok(nonces)
    };
    let chunks = try_join_all(senders.chunks(chunk_size).enumerate().map(fetch_chunk)).await?;
    Ok(chunks.into_iter().flatten().collect())
}

fn derive_account(index: u64) -> GenesisAccount {
    GenesisAccount { address: get_test_address(&[], index), balance: Amount(0) }
}

/// Submits `trace` and writes one JSON line per transfer to `output`, in trace order.
pub async fn submit_trace(
    manifest: &Manifest,
    trace: &[Transfer],
    output: &mut impl Write,
) -> Result<LoadSummary> {
    let urls: Vec<_> = manifest.nodes.iter().map(|node| node.rpc_url.as_str()).collect();
    let report_wait = async {
        tokio::time::sleep(QUERY_NOTICE_DELAY).await;
        eprintln!(
            "waiting up to {QUERY_TIMEOUT:?} for a node to answer; `pawl testnet up` starts the network"
        );
        std::future::pending().await
    };
    let nonces = tokio::select! {
        result = fetch_nonces(manifest.chain_id, trace, &urls) => result?,
        nonces = report_wait => nonces,
    };
    let mut wallet = Wallet::new(manifest.chain_id, Arc::new(trace.to_vec()), Duration::ZERO);
    let known_count = manifest.account_count.min(2 * trace.len() as u64);
    wallet.known_accounts =
        Arc::new((0..known_count).into_par_iter().map(derive_account).collect());
    (wallet.first_nonces, wallet.start) = (nonces, get_unix_time());
    let wallet = Arc::new(wallet);
    let submitter = Submitter::new(wallet.clone(), &urls, SUBMIT_TIMEOUT, false)?;
    let mut summary =
        LoadSummary { accepted_count: 0, first_error: None, max_acceptance_time: Duration::ZERO };
    let (mut unwritten, mut written_count) = (BTreeMap::new(), 0);
    let write_outcomes = |outcomes: Vec<Outcome>| {
        let indexes = Vec::from_iter(outcomes.iter().map(|outcome| outcome.index));
        let transactions = wallet.create_transactions(&indexes);
        for (Outcome { index, result, .. }, transaction) in outcomes.into_iter().zip(transactions) {
            let submission = wallet.get_submission(index);
            let line = OutputLine {
                transaction_hash: transaction.get_hash(),
                recipient: get_test_address(&wallet.known_accounts, trace[index].recipient_index),
                amount: Amount(trace[index].amount),
                submitted_at_ms: submission.unix_time.as_millis() as u64,
                accepted: result.is_ok(),
                is_deposit: trace[index].is_deposit,
                error: result.err(),
            };
            if line.accepted {
                let acceptance_time = get_unix_time().saturating_sub(submission.unix_time);
                summary.max_acceptance_time = summary.max_acceptance_time.max(acceptance_time);
                summary.accepted_count += 1;
            } else if summary.first_error.is_none() {
                summary.first_error = line.error.clone();
            }
            unwritten.insert(index, line);
        }
        while let Some(line) = unwritten.remove(&written_count) {
            write_json_line(output, &line)?;
            written_count += 1;
        }
        Ok(output.flush()?)
    };
    submitter.submit_all(0..trace.len(), None, write_outcomes).await?;
    Ok(summary)
}
