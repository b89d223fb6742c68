//! Selects the nonce of a command without `--nonce`.

use anyhow::Result;
use futures::future::join_all;
use pawl_api::{StateSelector, TransactionStatus, methods::GetTransaction};
use pawl_certificate::Hash;
use pawl_chain::Action;

use super::{
    account_lock::AccountLock,
    node_poller::create_send,
    node_pool::NodePool,
    payment::{Intent, Payment},
};

/// An unlock is compared with this many of the newest pending transactions, in one round trip under the lock.
/// After an earlier equal one, it cancels itself.
const MAX_COMPARED_NONCE_COUNT: usize = 8;

/// Sets the nonce of `payment`, and returns the lock that keeps other commands from taking it.
pub async fn assign_nonce(
    pool: &NodePool,
    chain_id: Hash,
    payment: &mut Payment<'_>,
) -> Result<Option<AccountLock>> {
    loop {
        let lock = AccountLock::acquire(chain_id, payment.account_key.get_address()).await;
        if let Some(lock) = &lock {
            for transaction in lock.list_stalled_transactions() {
                // If every node refuses it, its nonce is free.
                drop(pool.call(create_send(&transaction)).await);
                lock.record_progress();
            }
        }
        read_nonce(pool, chain_id, payment).await?;
        if !lock.as_ref().is_some_and(AccountLock::is_superseded) {
            return Ok(lock);
        }
    }
}

/// Sets the account's next nonce, or that of an equal unlock: a second one could never take effect.
async fn read_nonce(pool: &NodePool, chain_id: Hash, payment: &mut Payment<'_>) -> Result<()> {
    let account =
        pool.get_account(payment.account_key.get_address(), StateSelector::Latest).await?;
    let mut lookups = Vec::new();
    if matches!(payment.action, Action::UnlockStake { .. }) {
        for nonce in (account.nonce..account.next_nonce).rev().take(MAX_COMPARED_NONCE_COUNT) {
            payment.nonce = nonce;
            let transaction_hash = payment.sign_transaction(Intent::Pay, &chain_id).get_hash();
            lookups.push(async move {
                let result =
                    pool.get_preferred_client().call(GetTransaction { transaction_hash }).await;
                result.is_ok_and(|info| info.status != TransactionStatus::Failed).then_some(nonce)
            });
        }
    }
    payment.nonce =
        join_all(lookups).await.into_iter().flatten().min().unwrap_or(account.next_nonce);
    Ok(())
}
