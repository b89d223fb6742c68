//! The commands that send or track a transaction: their options, output and error messages.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::{RecoveryInfo, TransactionInfo, TransactionStatus, methods::GetRecovery};
use pawl_audit::read_committee;
use pawl_certificate::{Committee, Hash};
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_client::ClientError;
use pawl_node::{STANDARD_ERROR, format_state};
use serde_json::json;

use super::{
    account_lock::AccountLock,
    deadline::{Deadline, TimeoutOptions},
    failure::{Failure, FailureKind, NOT_SENT},
    node_poller::{Report, check_record_age},
    node_pool::{NodeOptions, NodePool},
    nonce_selection::assign_nonce,
    payment::{IdempotencyKey, Intent, Payment},
    tracking::{Subject, Tracker, TrackingResult, WaitLevel},
};

const RELAY_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct WaitOptions {
    /// Exit with status 0 once the transaction is at this level
    #[arg(long, value_name = "LEVEL", default_value = "final", default_missing_value = "final")]
    #[arg(num_args = 0..=1, require_equals = true)]
    wait: WaitLevel,
    #[command(flatten)]
    timeout: TimeoutOptions,
}

impl From<TimeoutOptions> for WaitOptions {
    fn from(timeout: TimeoutOptions) -> Self {
        Self { wait: WaitLevel::Final, timeout }
    }
}

impl WaitOptions {
    pub fn requires_block(&self) -> bool {
        self.wait != WaitLevel::Accepted
    }

    pub fn requires_finality(&self) -> bool {
        self.wait == WaitLevel::Final
    }
}

#[derive(clap::Args)]
pub struct SendOptions {
    /// Use this nonce. At most one transaction with a nonce takes effect [default: the account's next one]
    #[arg(long, value_name = "N")]
    pub nonce: Option<u64>,
    /// Identifies the payment. With the same key and nonce, the command is safe to repeat on any machine
    /// [default: a random one]
    #[arg(long, value_name = "KEY", requires = "nonce")]
    idempotency_key: Option<IdempotencyKey>,
    #[command(flatten)]
    pub wait: WaitOptions,
}

#[derive(clap::Args, Default)]
pub struct ProofOptions {
    /// Exit with status 0 only after verifying a proof against this trusted committee record
    #[arg(long, value_name = "FILE")]
    committee: Option<PathBuf>,
}

/// What a command needs for its one transaction.
pub struct Sender<'a> {
    node: &'a NodeOptions,
    pub pool: NodePool,
    chain_id: Hash,
    committee: Option<Committee>,
    level: WaitLevel,
    pub deadline: Deadline,
}

impl<'a> Sender<'a> {
    pub async fn connect(
        node: &'a NodeOptions,
        wait: &WaitOptions,
        proof: &ProofOptions,
    ) -> Result<Self> {
        let mut deadline = wait.timeout.start_timer();
        let committee = proof.committee.as_deref().map(read_committee).transpose()?;
        if let Some(committee) = &committee {
            ensure!(
                wait.requires_finality(),
                "--committee needs --wait=final, because only finality has a proof"
            );
            check_record_age(committee)?;
        }
        let pool = node
            .create_pool()?
            .with_chain_id(committee.as_ref().map(|it| it.get_record().chain_id));
        let status = deadline.run_step(async { Ok(pool.get_status().await?) }).await?;
        let parameters = committee.as_ref().and_then(|it| it.get_record().parameters);
        deadline.add_confirmation_delay(
            parameters.map_or(status.confirmation_delay_ms, |it| it.confirmation_delay_ms),
        );
        Ok(Self { node, pool, chain_id: status.chain_id, committee, level: wait.wait, deadline })
    }

    /// Signs and sends one transaction for `action`, and prints its hash.
    pub async fn send_action(
        &self,
        account_key: &AccountKey,
        action: Action,
        intent: Intent,
        options: &SendOptions,
    ) -> Result<()> {
        let idempotency_key = options
            .idempotency_key
            .clone()
            .unwrap_or_else(|| IdempotencyKey::create_default(&action));
        let nonce = options.nonce.unwrap_or_default();
        let (mut payment, mut lock) =
            (Payment { account_key, nonce, idempotency_key, action }, None);
        if options.nonce.is_none() {
            let selection = assign_nonce(&self.pool, self.chain_id, &mut payment);
            lock = self.deadline.run_step(selection).await.context(NOT_SENT)?;
        }
        let Payment { nonce, idempotency_key, action, .. } = &payment;
        let earlier_attempts = match (options.nonce, &options.idempotency_key) {
            (None, _) => EarlierAttempts::None,
            (Some(_), Some(_)) => EarlierAttempts::Known,
            (Some(_), None) => EarlierAttempts::Unknown,
        };
        let mut retry_advice = format!("repeat the command with `--nonce {nonce}`");
        match earlier_attempts {
            EarlierAttempts::None => {
                retry_advice += &format!(" and `--idempotency-key {idempotency_key}`")
            }
            // A shell would split or expand the caller's key.
            EarlierAttempts::Known => retry_advice += " and the same idempotency key",
            EarlierAttempts::Unknown => {}
        }
        if let Action::UnlockStake { public_key } = action {
            retry_advice += &format!(" and `--public-key {public_key}`");
        }
        let subject = Subject::from_payment(&payment, intent, &self.chain_id);
        self.send_subject(subject, earlier_attempts, &retry_advice, lock).await
    }

    /// Sends a `transaction` that was signed for `chain_id`, and prints its hash.
    pub async fn send_signed_transaction(
        &self,
        chain_id: Hash,
        transaction: Transaction,
    ) -> Result<()> {
        let check_chain = async {
            let RecoveryInfo { links, has_history } = self.pool.call(GetRecovery {}).await?;
            // Without the history, a node knows only the last halted chain.
            ensure!(
                links.iter().any(|link| link.point.chain_id == chain_id || !has_history),
                "the transaction is signed for chain {chain_id}, and the node serves {}",
                self.chain_id
            );
            Ok(())
        };
        if chain_id != self.chain_id {
            self.deadline.run_step(check_chain).await.context(NOT_SENT)?;
        }
        let retry_advice = format!(
            "submit this file again, or sign with `--nonce {}`",
            transaction.get_body().nonce
        );
        let subject = Subject::from_transaction(transaction);
        self.send_subject(subject, EarlierAttempts::Unknown, &retry_advice, None).await
    }

    async fn send_subject(
        &self,
        subject: Subject<'_>,
        mut earlier_attempts: EarlierAttempts,
        retry_advice: &str,
        mut lock: Option<AccountLock>,
    ) -> Result<()> {
        let hash = subject.hash;
        let transaction = subject.transaction.as_ref().expect("the command sends one");
        let nonce = transaction.get_body().nonce;
        let (mut result, mut line) =
            (json!({ "nonce": nonce }), format!("Sending transaction {hash} with nonce {nonce}"));
        if let Some(Payment { idempotency_key, .. }) = subject.payment
            && earlier_attempts != EarlierAttempts::Unknown
        {
            result["idempotency_key"] = json!(idempotency_key);
            line += &format!(" and idempotency key {idempotency_key}");
        }
        // A caller that finds no nonce after a kill repeats the command with a new one.
        if !STANDARD_ERROR.write_line_and_wait(line + ".", self.deadline.get_remaining_time()) {
            return Err(anyhow!("cannot write the nonce to standard error").context(NOT_SENT));
        }
        lock.iter().for_each(|it| it.publish_transaction(transaction));
        let mut release_lock = |lock: Option<AccountLock>| {
            if lock.is_some_and(AccountLock::release) {
                earlier_attempts = EarlierAttempts::Known;
            }
        };
        let mut printed_hash = None;
        // The transaction is sent, so a failure to print must not change the exit status.
        let mut print_result = |result: &serde_json::Value, hash: Hash| {
            if printed_hash.replace(hash) != Some(hash)
                && let Err(error) = self.node.print_result(result, &hash.to_string())
            {
                STANDARD_ERROR
                    .write_line(format_args!("warning: cannot print the result: {error}"));
            }
        };
        let on_report = |report: &Report| match report {
            Report::Accepted => {
                release_lock(lock.take());
                // The hash is printed before the wait, so that an interrupted wait can be resumed.
                if !self.node.json {
                    print_result(&result, hash);
                }
            }
            Report::Deferred(Some(ClientError::Rpc(_)))
            | Report::Unavailable { has_answered: true, .. } => {
                lock.iter().for_each(AccountLock::record_progress)
            }
            Report::Deferred(_) | Report::Unavailable { .. } => {}
            // The transaction either occupies its nonce or is refused, so the next command may read one.
            _ => release_lock(lock.take()),
        };
        let outcome = self.wait_for_outcome(subject, on_report).await;
        release_lock(lock);
        let info = outcome.map_err(|failure| {
            describe_failure(failure, hash, nonce, earlier_attempts, retry_advice)
        })?;
        let hash = info.as_ref().map_or(hash, |info| info.transaction_hash);
        result["transaction_hash"] = json!(hash);
        if let Some(info) = info {
            result["status"] = json!(info.status);
            result["checkpoint_height"] = json!(info.checkpoint_height);
            if let Some(chain_id) = info.halted_chain_id {
                result["halted_chain_id"] = json!(chain_id);
            }
        }
        print_result(&result, hash);
        Ok(())
    }

    async fn wait_for_outcome(
        &self,
        subject: Subject<'_>,
        on_report: impl FnMut(&Report),
    ) -> TrackingResult {
        let tracker = Tracker {
            pool: &self.pool,
            subject,
            level: self.level,
            committee: self.committee.as_ref(),
        };
        let info = tracker
            .wait_for_outcome(self.deadline, on_report, |text| STANDARD_ERROR.write_line(text))
            .await?;
        if let Some(TransactionInfo {
            transaction_hash,
            status: status @ TransactionStatus::Final,
            ..
        }) = info
        {
            STANDARD_ERROR.write_line(format_args!(
                "Transaction {transaction_hash} is {}.",
                format_state(status)
            ));
        }
        Ok(info)
    }

    /// Waits until the transaction with `hash` is mined or final, as the command's level says.
    pub async fn track_transaction(&self, hash: Hash) -> Result<TransactionInfo, Failure> {
        let Failure { kind, message } =
            match self.wait_for_outcome(Subject::from_hash(hash), |_| {}).await {
                Ok(info) => return Ok(info.expect("only a sent transaction is accepted")),
                Err(failure) => failure,
            };
        let state = match kind {
            FailureKind::Refused => return Err(Failure { kind, message }),
            FailureKind::Failed => {
                "failed and has no effect, but another transaction may have made its payment"
            }
            FailureKind::Unresolved => "may have taken effect",
            _ => "may still take effect",
        };
        Err(Failure::new(kind, format!("transaction {hash} {state}: {message}")))
    }
}

/// What earlier commands may have sent for the same payment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EarlierAttempts {
    None,
    /// Only the transactions of the command's idempotency key.
    Known,
    /// Any with the nonce. The command prints no key, because a retry with it would deny those.
    Unknown,
}

fn describe_failure(
    Failure { kind, message }: Failure,
    hash: Hash,
    nonce: u64,
    earlier_attempts: EarlierAttempts,
    retry_advice: &str,
) -> Failure {
    use FailureKind::*;
    let kind = if kind == Failed && earlier_attempts == EarlierAttempts::Unknown {
        Unresolved
    } else {
        kind
    };
    let summary = match kind {
        Cancelled | Paid => return Failure { kind, message },
        Failed => format!("transaction {hash} failed and has no effect"),
        Refused if earlier_attempts == EarlierAttempts::None => {
            format!("the node refused transaction {hash}")
        }
        Refused => format!(
            "no node has stored transaction {hash}, but the payment may still take effect; fix the cause and {retry_advice}"
        ),
        Unresolved => format!(
            "transaction {hash} is unresolved, because a final one has its nonce; an earlier attempt with nonce {nonce} may take effect, \
             so run `pawl wallet track` on your own node with the hash of every attempt before you use another nonce"
        ),
        Undecided | NotSent => format!("transaction {hash} may still take effect; {retry_advice}"),
    };
    Failure::new(kind, format!("{summary}: {message}"))
}

/// Waits for a transaction that another node has accepted, and that may yet have to reach these.
pub async fn wait_for_relayed_transaction(
    node: &NodeOptions,
    hash: Hash,
    options: &WaitOptions,
) -> Result<()> {
    let sender = Sender::connect(node, options, &ProofOptions::default()).await;
    let sender =
        sender.with_context(|| format!("transaction {hash} is sent, and may still take effect"))?;
    loop {
        match sender.track_transaction(hash).await {
            Err(Failure { kind: FailureKind::Refused | FailureKind::Unresolved, .. }) => {
                tokio::time::sleep(RELAY_POLL_INTERVAL).await
            }
            result => return Ok(result.map(drop)?),
        }
    }
}
