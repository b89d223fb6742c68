//! Sends a transaction until a node has it, and polls for its status.

use std::time::Duration;

use anyhow::Result;
use pawl_api::{
    ErrorCode, TransactionInfo, TransactionStatus,
    methods::{GetTransaction, SendTransaction},
};
use pawl_certificate::{Hash, encode};
use pawl_chain::Transaction;
use pawl_client::ClientError;
use pawl_node::{STANDARD_ERROR, format_state};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    cross_check::{OutcomeClaim, is_stored_elsewhere},
    node_pool::{CallFailure, NodePool, is_answer},
};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The pivot blocks above a mined transaction after which concurrent blocks are ordered.
const CONFIRMATION_DEPTH: u64 = 2;
/// The default timeout exceeds the chain's confirmation delay by this much.
const DEFAULT_TIMEOUT_MARGIN: Duration = Duration::from_secs(600);
/// Without `--timeout`, the wait also ends once no node has had the transaction for this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(30);
/// Larger values of `--timeout` would overflow a clock reading.
const MAX_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WaitLevel {
    /// It cannot be reverted
    Final,
    /// It is below two pivot blocks. A reorg or a recovery can still undo it
    Mined,
    /// It is on a node's disk. It can still fail
    Accepted,
}

#[derive(clap::Args)]
pub struct TimeoutOptions {
    /// Exit with status 1 after this time, such as 90s. By default 10 minutes after the confirmation
    /// delay, or once no node has answered for 30 s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

/// When a command ends without a result.
#[derive(Clone, Copy)]
pub struct Deadline {
    time: Instant,
    is_default: bool,
}

impl TimeoutOptions {
    pub fn start_timer(&self) -> Deadline {
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT_MARGIN).min(MAX_TIMEOUT);
        Deadline { time: Instant::now() + timeout, is_default: self.timeout.is_none() }
    }
}

impl Deadline {
    pub fn add_confirmation_delay(&mut self, delay_ms: u64) {
        if self.is_default {
            self.time += Duration::from_millis(delay_ms).min(MAX_TIMEOUT);
        }
    }

    pub fn get_remaining_time(self) -> Duration {
        self.time.saturating_duration_since(Instant::now())
    }

    pub async fn run_step<T>(self, step: impl Future<Output = Result<T>>) -> Result<T> {
        timeout_at(self.time, step).await.map_err(|_| anyhow::anyhow!("--timeout has passed"))?
    }
}

/// Why a transaction has not reached a [`WaitLevel`].
pub enum WaitError {
    /// No node has stored it during this command.
    Refused(ClientError),
    /// Another final transaction has its nonce.
    Failed,
    /// It may still take effect.
    Unknown(String),
}

/// Reports each change of a transaction's status on standard error.
pub struct TransactionTracker<'a> {
    pool: &'a NodePool,
    hash: Hash,
    /// Sent whenever the nodes lack it.
    transaction: Option<&'a Transaction>,
    /// Whether a node may have stored it during this command.
    may_be_stored: bool,
    /// Whether the last failed send was refused, and not only deferred.
    is_refused: bool,
    /// The earliest time of the next send.
    next_send_time: Instant,
    last_progress: String,
    /// When a node last had the transaction, or said why it cannot tell.
    contact_time: Instant,
    /// The block that holds the transaction, and the tip height when that was first seen.
    mined_position: Option<(Hash, u64)>,
}

impl<'a> TransactionTracker<'a> {
    pub fn new(pool: &'a NodePool, hash: Hash, transaction: Option<&'a Transaction>) -> Self {
        let (last_progress, contact_time) = ("No node has answered.".into(), Instant::now());
        Self {
            pool,
            hash,
            transaction,
            may_be_stored: false,
            is_refused: false,
            next_send_time: contact_time,
            last_progress,
            contact_time,
            mined_position: None,
        }
    }

    /// Returns once a node has stored the transaction. Passes each other answer to `on_answer`:
    /// true for a refusal, false for a deferral.
    pub async fn wait_for_acceptance(
        &mut self,
        deadline: Deadline,
        mut on_answer: impl FnMut(bool),
    ) -> Result<(), WaitError> {
        let mut contact_time = self.contact_time;
        loop {
            match self.run_step(deadline, Self::send_transaction).await {
                Ok(false) => {}
                Err(refusal @ WaitError::Refused(_)) => {
                    let lookup = async |tracker: &mut Self| {
                        Ok(is_stored_elsewhere(tracker.pool, tracker.hash).await)
                    };
                    if !self.run_step(deadline, lookup).await? {
                        return Err(refusal);
                    }
                    // A node has a relayed transaction only in memory until a client sends it.
                    self.may_be_stored = true;
                    self.pool.prefer_next_node();
                }
                result => return result.map(drop),
            }
            if std::mem::replace(&mut contact_time, self.contact_time) != self.contact_time {
                on_answer(self.is_refused);
            }
        }
    }

    /// Returns once the transaction is final, or at `level` if that is [`WaitLevel::Mined`].
    pub async fn wait_for_level(
        &mut self,
        level: WaitLevel,
        deadline: Deadline,
    ) -> Result<TransactionInfo, WaitError> {
        let start_time = Instant::now();
        loop {
            let poll = async |tracker: &mut Self| {
                let info = tracker.poll_status(level).await?;
                if info.as_ref().is_some_and(|info| info.status == TransactionStatus::Final) {
                    tracker.cross_check_status(TransactionStatus::Final).await?;
                    tracker.report_status(TransactionStatus::Final);
                }
                if info.is_none() {
                    sleep((start_time.elapsed() / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
                        .await;
                }
                Ok(info)
            };
            if let Some(info) = self.run_step(deadline, poll).await? {
                return Ok(info);
            }
        }
    }

    async fn run_step<T>(
        &mut self,
        Deadline { time, is_default }: Deadline,
        step: impl AsyncFnOnce(&mut Self) -> Result<T, WaitError>,
    ) -> Result<T, WaitError> {
        let end_time =
            if is_default { time.min(self.contact_time + CONTACT_TIMEOUT) } else { time };
        let checked_step = async {
            let result = step(self).await;
            if matches!(result, Err(WaitError::Failed)) {
                self.cross_check_status(TransactionStatus::Failed).await?;
            }
            result
        };
        match timeout_at(end_time, checked_step).await {
            Ok(result) => result,
            Err(_) => {
                Err(WaitError::Unknown(format!("the wait has timed out. {}", self.last_progress)))
            }
        }
    }

    /// Fails if another node contradicts the one that has just reported `status`.
    async fn cross_check_status(&self, status: TransactionStatus) -> Result<(), WaitError> {
        let body = self.transaction.map(Transaction::get_body);
        let claim = OutcomeClaim { transaction_hash: self.hash, body, status };
        claim.wait_for_agreement(self.pool).await.map_err(WaitError::Unknown)
    }

    /// Returns whether a node has stored the transaction. Otherwise the next call starts with the
    /// retry delay, so that the caller can release the account lock before it.
    async fn send_transaction(&mut self) -> Result<bool, WaitError> {
        sleep_until(self.next_send_time).await;
        let transaction = const_hex::encode_prefixed(encode(
            self.transaction.expect("the caller has checked it"),
        ));
        let Err(CallFailure { error, is_uncertain }) =
            self.pool.try_call(SendTransaction { transaction }).await
        else {
            (self.may_be_stored, self.contact_time) = (true, Instant::now());
            return Ok(true);
        };
        self.may_be_stored |= is_uncertain;
        if error.has_code(ErrorCode::InapplicableTransaction) {
            return Err(WaitError::Failed);
        }
        let refusals = [
            ErrorCode::InvalidParams,
            ErrorCode::InvalidTransaction,
            ErrorCode::DeclinedTransaction,
        ];
        self.is_refused = refusals.into_iter().any(|code| error.has_code(code));
        if !self.may_be_stored && self.is_refused {
            return Err(WaitError::Refused(error));
        }
        if error.has_code(ErrorCode::InvalidTransaction) {
            return Err(WaitError::Unknown(format!(
                "a node now refuses it, as after a recovery of the chain: {error}"
            )));
        }
        // A final transaction has the nonce, and no repetition makes these nodes know which one.
        let history_codes = [ErrorCode::MissingRecoveryHistory, ErrorCode::Pruned];
        if !is_uncertain && history_codes.into_iter().any(|code| error.has_code(code)) {
            return Err(WaitError::Unknown(error.to_string()));
        }
        if self.is_refused {
            self.pool.prefer_next_node();
        }
        self.report_error(&error);
        // The jitter spreads the retries of clients that were refused together.
        let delay = error
            .get_retry_delay()
            .unwrap_or(MAX_POLL_INTERVAL)
            .clamp(MIN_RETRY_DELAY, CONTACT_TIMEOUT / 3);
        self.next_send_time = Instant::now() + delay.mul_f64(rand::random_range(1.0..1.5));
        Ok(false)
    }

    /// Returns the status if it is at `level`.
    async fn poll_status(
        &mut self,
        level: WaitLevel,
    ) -> Result<Option<TransactionInfo>, WaitError> {
        let info = match self.pool.try_call(GetTransaction { transaction_hash: self.hash }).await {
            Ok(info) => info,
            Err(CallFailure { error, .. }) => {
                let codes =
                    [ErrorCode::NotFound, ErrorCode::MissingRecoveryHistory, ErrorCode::Pruned];
                match (codes.into_iter().any(|code| error.has_code(code)), self.transaction) {
                    // The node that accepted it may be lost, or may be isolated and accept it again.
                    (true, Some(_)) => {
                        self.pool.prefer_next_node();
                        self.send_transaction().await?;
                    }
                    (true, None) => return Err(WaitError::Refused(error)),
                    (false, _) => self.report_error(&error),
                }
                return Ok(None);
            }
        };
        self.contact_time = Instant::now();
        if info.status == TransactionStatus::Failed {
            return Err(WaitError::Failed);
        }
        if info.status != TransactionStatus::Final {
            self.report_status(info.status);
        }
        let is_reached = info.status == TransactionStatus::Final
            || (level == WaitLevel::Mined && self.is_confirmed(&info).await);
        Ok(is_reached.then_some(info))
    }

    /// Returns whether the transaction is below [`CONFIRMATION_DEPTH`] blocks. Until then a
    /// concurrent block with another transaction of its nonce can precede it.
    async fn is_confirmed(&mut self, info: &TransactionInfo) -> bool {
        self.mined_position.take_if(|(hash, _)| info.block_hash != Some(*hash));
        let Some(block_hash) = info.block_hash else { return false };
        let Ok(status) = self.pool.get_status().await else { return false };
        let (_, height) = *self.mined_position.get_or_insert((block_hash, status.tip_height));
        if status.tip_height.saturating_sub(height) < CONFIRMATION_DEPTH {
            return false;
        }
        // The newest blocks may have arrived after `info` was read.
        let info = self.pool.call(GetTransaction { transaction_hash: self.hash }).await;
        info.is_ok_and(|info| info.block_hash == Some(block_hash))
    }

    fn report_status(&mut self, status: TransactionStatus) {
        self.report_progress(format!("Transaction {} is {}.", self.hash, format_state(status)));
    }

    fn report_error(&mut self, error: &ClientError) {
        if is_answer(error) {
            self.contact_time = Instant::now();
        }
        self.report_progress(match error {
            _ if error.has_code(ErrorCode::Syncing) => "The node is syncing; retrying.".into(),
            _ if error.has_code(ErrorCode::MempoolFull) => {
                "The node is overloaded; retrying.".into()
            }
            _ => format!("Retrying after an error: {error}."),
        });
    }

    fn report_progress(&mut self, progress: String) {
        if self.last_progress != progress {
            STANDARD_ERROR.write_line(&progress);
            self.last_progress = progress;
        }
    }
}
