//! Polls a node for the status of a transaction.

use std::time::Duration;

use anyhow::{Result, bail};
use pawl_api::{ErrorCode, StateSelector, TransactionInfo, TransactionStatus};
use pawl_certificate::Hash;
use pawl_chain::TransactionBody;
use pawl_client::{Client, ClientError};
use pawl_node::{STANDARD_ERROR, format_state};
use tokio::time::{Instant, sleep};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The pivot blocks above a mined transaction after which concurrent blocks are ordered.
const CONFIRMATION_DEPTH: u64 = 2;
/// The wait for confirmation ends if the tip does not change for this long.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a node behind a load balancer may lack a transaction that another one has.
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);

/// Reports each change of a transaction's status on standard error.
pub struct TransactionTracker<'a> {
    client: &'a Client,
    hash: Hash,
    last_progress: Option<String>,
    /// Once the node has answered, its restart only prolongs the wait.
    has_node_answered: bool,
    /// When a node last had the transaction.
    last_seen_time: Option<Instant>,
}

impl<'a> TransactionTracker<'a> {
    pub fn new(client: &'a Client, hash: Hash) -> Self {
        Self { client, hash, last_progress: None, has_node_answered: false, last_seen_time: None }
    }

    /// Returns a tracker for a transaction that the node has just accepted.
    pub fn for_accepted(client: &'a Client, hash: Hash) -> Self {
        Self {
            has_node_answered: true,
            last_seen_time: Some(Instant::now()),
            ..Self::new(client, hash)
        }
    }

    pub async fn wait_for_finality(&mut self) -> Result<TransactionInfo> {
        loop {
            match self.poll_status().await? {
                Some(info) if info.status == TransactionStatus::Final => return Ok(info),
                _ => sleep(MAX_POLL_INTERVAL).await,
            }
        }
    }

    /// Waits until the transaction is mined below [`CONFIRMATION_DEPTH`] blocks, because another
    /// node may have accepted another transaction with its nonce. If that one is mined, only
    /// finality decides between them.
    pub async fn wait_for_confirmation(
        &mut self,
        body: &TransactionBody,
    ) -> Result<TransactionInfo> {
        let start_time = Instant::now();
        let (mut tip_hash, mut tip_time) = (None, start_time);
        // The block that holds the transaction, and the tip height when that was first seen.
        let mut mined_position: Option<(Hash, u64)> = None;
        loop {
            let status = self.client.get_status().await;
            if let (Some(status), Some(info)) =
                (self.filter_error(status)?, self.poll_status().await?)
            {
                if tip_hash.replace(status.tip_hash) != Some(status.tip_hash) {
                    tip_time = Instant::now();
                }
                mined_position = mined_position.filter(|(hash, _)| info.block_hash == Some(*hash));
                let is_confirmed = mined_position.is_some_and(|(_, height)| {
                    status.tip_height.saturating_sub(height) >= CONFIRMATION_DEPTH
                });
                if is_confirmed || info.status == TransactionStatus::Final {
                    return Ok(info);
                }
                if let (None, Some(block_hash)) = (mined_position, info.block_hash) {
                    let status = self.client.get_status().await;
                    mined_position =
                        self.filter_error(status)?.map(|status| (block_hash, status.tip_height));
                }
                if tip_time.elapsed() >= BLOCK_TIMEOUT
                    && (info.block_hash.is_some() || self.is_nonce_unused(body).await?)
                {
                    return Ok(info);
                }
            }
            sleep((start_time.elapsed() / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    async fn is_nonce_unused(&mut self, body: &TransactionBody) -> Result<bool> {
        let account = self.client.get_account(body.sender, StateSelector::Latest).await;
        Ok(self.filter_error(account)?.is_some_and(|account| account.nonce <= body.nonce))
    }

    /// Returns `None` after a temporary error. Fails if the transaction has failed.
    async fn poll_status(&mut self) -> Result<Option<TransactionInfo>> {
        let (hash, result) = (self.hash, self.client.get_transaction(self.hash).await);
        if result.as_ref().is_err_and(|error| error.has_code(ErrorCode::NotFound))
            && self.last_seen_time.is_some_and(|time| time.elapsed() < RELAY_TIMEOUT)
        {
            return Ok(None);
        }
        let Some(info) = self.filter_error(result)? else { return Ok(None) };
        self.last_seen_time = Some(Instant::now());
        if info.status == TransactionStatus::Failed {
            bail!(
                "transaction {hash} failed and has no effect: another final transaction used its nonce"
            );
        }
        self.report_progress(format!("Transaction {hash} is {}.", format_state(info.status)));
        Ok(Some(info))
    }

    /// Converts a temporary error to `None`.
    fn filter_error<T>(&mut self, result: Result<T, ClientError>) -> Result<Option<T>> {
        let progress = match result {
            Err(error) if error.has_code(ErrorCode::Syncing) => "The node is syncing.",
            Err(error) if error.has_code(ErrorCode::Unavailable) => {
                "The node is stopping; retrying."
            }
            Err(ClientError::Transport { .. }) if self.has_node_answered => {
                "The node is unreachable; retrying."
            }
            result => return Ok(Some(result?)),
        };
        self.report_progress(progress.into());
        Ok(None)
    }

    fn report_progress(&mut self, progress: String) {
        self.has_node_answered = true;
        if self.last_progress.as_ref() != Some(&progress) {
            STANDARD_ERROR.write_line(&progress);
            self.last_progress = Some(progress);
        }
    }
}
