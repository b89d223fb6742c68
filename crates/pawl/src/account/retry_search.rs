//! Finds the transaction of an earlier retry after a node has refused this one. The caller may lack
//! its hash, and would otherwise pay again with another nonce.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, anyhow};
use futures::StreamExt;
use pawl_api::{
    ErrorCode, StateSelector, TransactionStatus,
    methods::{FindDeposits, GetAccount, GetTransaction, GetTransactionContent},
};
use pawl_certificate::Hash;
use pawl_chain::{Action, TransactionBody};
use pawl_client::{Client, ClientError};
use tokio::time::{Instant, sleep, timeout};

use super::{
    attempt::{Attempt, find_live_transaction, is_lookup_miss},
    node_pool::{MAX_STALENESS, NodePool, OTHER_ANSWERS_TIMEOUT, is_answer},
};

/// The node has no index by nonce, so the scan of the recipient's transfers needs a limit.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub enum EqualTransaction {
    /// One of [`Attempt::earlier_retries`].
    Retry(Hash, TransactionStatus),
    /// A final one with a salt that this machine lacks, of a first attempt or of a retry.
    UnknownSalt(Hash),
}

/// One node's answer about the equal transactions.
enum LookupResult {
    Found(EqualTransaction),
    /// Another final transaction has the nonce.
    Excluded,
    /// The node is current and has none, and no final transaction has the nonce.
    Absent {
        is_nonce_pending: bool,
    },
    /// The node has none, but is behind or lacks history.
    Inconclusive(anyhow::Error),
}

/// Asks every node of `pool`, whose preferred node has refused `attempt`. `is_nonce_final` is whether
/// it gave a final transaction with that nonce as the reason.
///
/// Returns `None` only if one node proves the absence, and no other finds a transaction in time.
pub async fn find_equal_transaction(
    pool: &NodePool,
    attempt: &Attempt,
    is_nonce_final: bool,
    remaining_time: Duration,
) -> Result<Option<EqualTransaction>> {
    if attempt.earlier_retries.is_empty() {
        return Ok(None);
    }
    let start_time = Instant::now();
    let query_node = async |client: &Client| loop {
        let elapsed_time = start_time.elapsed();
        let scan_duration = MAX_SCAN_DURATION.min(remaining_time.saturating_sub(elapsed_time) / 2);
        match search_node(client, attempt, is_nonce_final, scan_duration).await? {
            // A node that was just partitioned does not know which transaction has taken the nonce.
            LookupResult::Absent { is_nonce_pending: true } if elapsed_time < MAX_STALENESS => {
                sleep(POLL_INTERVAL).await;
            }
            result => return Ok(result),
        }
    };
    let mut results = pool.query_all_nodes(&query_node);
    let (mut is_excluded, mut is_absent, mut has_refuser_answered) = (false, false, false);
    let mut last_error = anyhow!("no node has answered");
    loop {
        // Until the nonce is final, the cause of the refusal can be a retry that only that node has.
        let is_decided = is_excluded || (is_absent && has_refuser_answered);
        let next = match is_decided {
            true => timeout(OTHER_ANSWERS_TIMEOUT, results.next()).await.unwrap_or(None),
            false => results.next().await,
        };
        let Some((is_refuser, result)) = next else {
            return if is_decided { Ok(None) } else { Err(last_error) };
        };
        has_refuser_answered |= is_refuser && result.is_ok();
        match result {
            Ok(LookupResult::Found(transaction)) => return Ok(Some(transaction)),
            Ok(LookupResult::Excluded) => is_excluded = true,
            Ok(LookupResult::Absent { .. }) => is_absent = true,
            Ok(LookupResult::Inconclusive(error)) | Err(error) => last_error = error,
        }
    }
}

async fn search_node(
    client: &Client,
    attempt: &Attempt,
    is_nonce_final: bool,
    scan_duration: Duration,
) -> Result<LookupResult> {
    let (body, scan_end_time) = (attempt.transaction.get_body(), Instant::now() + scan_duration);
    let query = GetAccount { address: body.sender, block: Some(StateSelector::Finalized) };
    let account = client.call(query).await;
    // Behind a load balancer, each call can reach a node that lacks the checkpoint with that nonce.
    let final_height =
        account.as_ref().ok().filter(|it| it.nonce > body.nonce).map(|it| it.checkpoint_height);
    let proves_absence = |error: &ClientError| {
        let ClientError::Rpc(error) = error else { return false };
        let height = error.data.as_ref().and_then(|data| data.checkpoint_height);
        error.has_code(ErrorCode::NotFound) && height >= final_height.or(Some(0))
    };
    let inconclusive_error = Cell::new(None);
    let record_miss = |error: &ClientError| {
        if !proves_absence(error) {
            inconclusive_error.set(Some(anyhow!("{error}")));
        }
        is_lookup_miss(error)
    };
    let fetch_status =
        async |transaction_hash| client.call(GetTransaction { transaction_hash }).await;
    let live = find_live_transaction(&attempt.earlier_retries, fetch_status, record_miss).await?;
    if let Some((retry, status)) = live {
        return Ok(LookupResult::Found(EqualTransaction::Retry(retry.get_hash(), status)));
    }
    let account = match inconclusive_error.take().map_or(account.map_err(Into::into), Err) {
        Ok(account) => account,
        Err(error) => return Ok(LookupResult::Inconclusive(error)),
    };
    let Some(height) = final_height else {
        return Ok(match is_nonce_final {
            true => LookupResult::Inconclusive(anyhow!("the node is behind the refusing one")),
            false => LookupResult::Absent { is_nonce_pending: account.next_nonce > body.nonce },
        });
    };
    Ok(match find_final_transfer(client, body, height, scan_end_time).await? {
        Some(hash) if !attempt.logged_hashes.contains(&hash) => {
            LookupResult::Found(EqualTransaction::UnknownSalt(hash))
        }
        _ => LookupResult::Excluded,
    })
}

/// Returns the hash of a final transfer with `body`. Scans from checkpoint `height` backward, and
/// requests no further page after `end_time`.
async fn find_final_transfer(
    client: &Client,
    body: &TransactionBody,
    height: u64,
    end_time: Instant,
) -> Result<Option<Hash>> {
    let Action::Transfer { recipient, amount, memo } = &body.action else { return Ok(None) };
    let (mut height, mut end_index) = (Some(height), None);
    loop {
        let address = (*recipient).into();
        let page =
            client.call(FindDeposits { address, height, min_height: None, end_index }).await?;
        for receipt in page.deposits.into_iter().map(|deposit| deposit.receipt) {
            if (receipt.sender, receipt.amount, &receipt.memo) != (body.sender, *amount, memo) {
                continue;
            }
            let transaction_hash = receipt.transaction_hash;
            match client.call(GetTransactionContent { transaction_hash }).await {
                Ok(content) if content.nonce <= body.nonce => {
                    return Ok((content.nonce == body.nonce).then_some(transaction_hash));
                }
                Err(error) if !is_answer(&error) => return Err(error.into()),
                _ => {}
            }
            if Instant::now() >= end_time {
                break;
            }
        }
        (height, end_index) = (page.next_height, page.next_end_index);
        if height.is_none() || Instant::now() >= end_time {
            return Ok(None);
        }
    }
}
