//! Finds the transaction of an earlier retry after a node has refused this one. The caller may lack
//! its hash, and would otherwise pay again with another nonce.
//!
//! Only final state proves an absence. Until a final transaction has the nonce, any node can hold
//! an earlier retry, and afterwards no answer depends on whether its node is current.

use std::cell::Cell;

use anyhow::{Context, Result, anyhow};
use futures::StreamExt;
use pawl_api::{
    ErrorCode, StateSelector, TransactionStatus,
    methods::{FindDeposits, GetAccount, GetTransaction, GetTransactionContent},
};
use pawl_certificate::Hash;
use pawl_chain::{Action, TransactionBody};
use pawl_client::{Client, ClientError};
use tokio::time::timeout;

use super::{
    attempt::{Attempt, find_live_transaction, is_lookup_miss},
    node_pool::{NodePool, OTHER_ANSWERS_TIMEOUT},
};

pub enum EqualTransaction {
    /// One of [`Attempt::earlier_retries`].
    Retry(Hash, TransactionStatus),
    /// A final one with a salt that this machine lacks, of a first attempt or of a retry.
    UnknownSalt(Hash),
}

/// Asks every node of `pool`. Returns `None` only if one node proves that another final transaction
/// has the nonce of `attempt`, and no other finds a transaction within [`OTHER_ANSWERS_TIMEOUT`].
pub async fn find_equal_transaction(
    pool: &NodePool,
    attempt: &Attempt,
) -> Result<Option<EqualTransaction>> {
    if attempt.earlier_retries.is_empty() {
        return Ok(None);
    }
    let query_node = async |client: &Client| search_node(client, attempt).await;
    let mut results = pool.query_all_nodes(&query_node);
    let mut outcome = Err(anyhow!("no node has answered"));
    loop {
        let next = match outcome {
            Ok(_) => timeout(OTHER_ANSWERS_TIMEOUT, results.next()).await.unwrap_or(None),
            Err(_) => results.next().await,
        };
        match next {
            None => return outcome,
            Some(found @ Ok(Some(_))) => return found,
            Some(result) => outcome = outcome.or(result),
        }
    }
}

/// Fails unless `client` has an equal transaction, or its final state excludes one.
async fn search_node(client: &Client, attempt: &Attempt) -> Result<Option<EqualTransaction>> {
    let body = attempt.transaction.get_body();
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
        return Ok(Some(EqualTransaction::Retry(retry.get_hash(), status)));
    }
    inconclusive_error.take().map_or(account.map_err(Into::into), Err)?;
    let height = final_height
        .with_context(|| format!("the node has no final transaction with nonce {}", body.nonce))?;
    let hash = find_final_transfer(client, body, height).await?;
    Ok(hash.filter(|it| !attempt.logged_hashes.contains(it)).map(EqualTransaction::UnknownSalt))
}

/// Returns the hash of a final transfer with `body`. The node has no index by nonce, so this scans
/// the recipient's transfers from checkpoint `height` backward.
async fn find_final_transfer(
    client: &Client,
    body: &TransactionBody,
    height: u64,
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
            let nonce = client.call(GetTransactionContent { transaction_hash }).await?.nonce;
            if nonce <= body.nonce {
                return Ok((nonce == body.nonce).then_some(transaction_hash));
            }
        }
        (height, end_index) = (page.next_height, page.next_end_index);
        if height.is_none() {
            return Ok(None);
        }
    }
}
