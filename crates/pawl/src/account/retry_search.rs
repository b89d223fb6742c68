//! Finds the transaction of an earlier retry after a node has refused this one. The caller may lack
//! its hash, and would otherwise pay again with another nonce.

use std::time::Duration;

use anyhow::{Result, ensure};
use pawl_api::{
    ErrorCode, StateSelector, TransactionStatus,
    methods::{FindDeposits, GetAccount, GetTransaction, GetTransactionContent},
};
use pawl_certificate::Hash;
use pawl_chain::{Action, TransactionBody};
use pawl_client::{Client, ClientError};
use tokio::time::Instant;

use super::{
    attempt::{Attempt, find_live_transaction},
    node_pool::is_answer,
};

/// The node has no index by nonce, so the scan of the recipient's transfers needs a limit.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(5);

pub enum EqualTransaction {
    /// One of [`Attempt::earlier_retries`].
    Retry(Hash, TransactionStatus),
    /// A final one with a salt that this machine lacks, of a first attempt or of a retry.
    UnknownSalt(Hash),
}

/// `client` is the node that has refused `attempt`. `is_nonce_final` is whether it gave a final
/// transaction with that nonce as the reason.
pub async fn find_equal_transaction(
    client: &Client,
    attempt: &Attempt,
    is_nonce_final: bool,
    remaining_time: Duration,
) -> Result<Option<EqualTransaction>> {
    if attempt.earlier_retries.is_empty() {
        return Ok(None);
    }
    let scan_end_time = Instant::now() + MAX_SCAN_DURATION.min(remaining_time / 2);
    let body = attempt.transaction.get_body();
    let query = GetAccount { address: body.sender, block: Some(StateSelector::Finalized) };
    let account = client.call(query).await?;
    // Behind a load balancer, each call can reach a node that lacks the checkpoint with that nonce.
    ensure!(!is_nonce_final || account.nonce > body.nonce, "the node is behind the refusing one");
    let min_height = if is_nonce_final { account.checkpoint_height } else { 0 };
    let proves_absence = |error: &ClientError| {
        let ClientError::Rpc(error) = error else { return false };
        let height = error.data.as_ref().and_then(|data| data.checkpoint_height);
        error.has_code(ErrorCode::NotFound) && height >= Some(min_height)
    };
    let fetch_status =
        async |transaction_hash| client.call(GetTransaction { transaction_hash }).await;
    let live =
        find_live_transaction(&attempt.earlier_retries, fetch_status, proves_absence).await?;
    if let Some((retry, status)) = live {
        return Ok(Some(EqualTransaction::Retry(retry.get_hash(), status)));
    }
    if account.nonce <= body.nonce {
        return Ok(None);
    }
    let hash = find_final_transfer(client, body, account.checkpoint_height, scan_end_time).await?;
    let hash = hash.filter(|hash| !attempt.logged_hashes.contains(hash));
    Ok(hash.map(EqualTransaction::UnknownSalt))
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
