//! Compares one node's claim that a transaction is final, failed or refused with the other listed nodes.
//! The wallet has no trusted committee record, so it can verify no answer by itself.

use std::time::Duration;

use futures::future::join_all;
use pawl_api::{
    ErrorCode, StateSelector, TransactionStatus,
    methods::{GetAccount, GetTransaction},
};
use pawl_certificate::Hash;
use pawl_chain::TransactionBody;
use pawl_client::{Client, SecretUrl};
use pawl_node::format_state;
use tokio::time::{Instant, sleep, timeout};

use super::node_pool::{MAX_STALENESS, NodePool, OTHER_ANSWERS_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time for a refused transaction to reach another node, if its refusal was false.
const RELAY_DELAY: Duration = Duration::from_millis(500);

/// Returns whether another node has the transaction that the preferred node of `pool` has refused.
pub async fn is_stored_elsewhere(pool: &NodePool, transaction_hash: Hash) -> bool {
    let query_node = async |client: &Client| {
        sleep(RELAY_DELAY).await;
        let info = client.call(GetTransaction { transaction_hash }).await.ok()?;
        (info.status != TransactionStatus::Failed).then(|| describe_status(info.status))
    };
    check_other_nodes(pool, "has refused it", query_node).await.is_err()
}

fn describe_status(status: TransactionStatus) -> String {
    format!("says `{}`", format_state(status))
}

/// Fails if `query_node` returns a contradiction of `claim` for a node other than the preferred one.
/// A node that exceeds [`OTHER_ANSWERS_TIMEOUT`] is ignored, so that failover still works. The
/// command's deadline must not shorten that timeout: a check that it interrupts is undecided.
async fn check_other_nodes(
    pool: &NodePool,
    claim: &str,
    query_node: impl AsyncFn(&Client) -> Option<String>,
) -> Result<(), String> {
    let describe_contradiction = async |client: &Client| {
        let answer = timeout(OTHER_ANSWERS_TIMEOUT, query_node(client)).await.ok()??;
        let url = SecretUrl::new(client.get_url());
        Some(format!("the nodes disagree: one {claim}, and {url} {answer}"))
    };
    let results = join_all(pool.iter_other_clients().map(describe_contradiction)).await;
    results.into_iter().flatten().next().map_or(Ok(()), Err)
}

pub struct OutcomeClaim<'a> {
    pub transaction_hash: Hash,
    /// `None` if the command has only the hash.
    pub body: Option<&'a TransactionBody>,
    /// `Final` or `Failed`.
    pub status: TransactionStatus,
}

impl OutcomeClaim<'_> {
    /// Waits until no other node of `pool` contradicts this claim of its preferred node. An honest
    /// node agrees with a true claim, or stops being current, within [`MAX_STALENESS`].
    pub async fn wait_for_agreement(&self, pool: &NodePool) -> Result<(), String> {
        let end_time = Instant::now() + MAX_STALENESS;
        let claim = describe_status(self.status);
        let query_node =
            async |client: &Client| self.find_contradiction(client, pool.get_chain_id()).await;
        loop {
            let is_last_round = Instant::now() >= end_time;
            let result = check_other_nodes(pool, &claim, query_node).await;
            if result.is_ok() || is_last_round {
                return result;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if `client` agrees, fails, is not current, or does not serve `chain_id`.
    async fn find_contradiction(&self, client: &Client, chain_id: Option<Hash>) -> Option<String> {
        if Some(client.get_status().await.ok()?.chain_id) != chain_id {
            return None;
        }
        match client.call(GetTransaction { transaction_hash: self.transaction_hash }).await {
            Ok(info) if info.status == self.status => None,
            Ok(info) => Some(describe_status(info.status)),
            Err(error)
                if self.status == TransactionStatus::Final
                    && error.has_code(ErrorCode::NotFound) =>
            {
                Some("lacks the transaction".into())
            }
            // A node may never have received a failed transaction, or have pruned a final one.
            Err(_) => {
                let TransactionBody { sender, nonce, .. } = self.body?;
                let query = GetAccount { address: *sender, block: Some(StateSelector::Finalized) };
                let is_unused = client.call(query).await.ok()?.nonce <= *nonce;
                is_unused.then(|| format!("has no final transaction with nonce {nonce}"))
            }
        }
    }
}
