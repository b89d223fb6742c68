//! Signs a transaction, sends it, and says what its outcome is.

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::{
    ErrorCode, RecoveryInfo, StateSelector, TransactionInfo, TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::{Address, FORMAT_VERSION, Hash, PublicKey};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_node::{EXIT_FLUSH_TIMEOUT, STANDARD_ERROR, format_state};
use serde_json::json;

use super::{
    account_lock::AccountLock,
    attempt::{Attempt, AttemptSigner, Origin, report_salt_error},
    node_pool::{MAX_STALENESS, NodeOptions, NodePool},
    report_marker::{
        create_report_marker, create_track_marker, has_marker, is_tracked, may_report,
        remove_markers,
    },
    retry_search::{EqualTransaction, find_equal_transaction},
    salt_log::SaltLog,
    tracking::{Deadline, TimeoutOptions, TransactionTracker, WaitError, WaitLevel},
};

const RELAY_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);
const FAILURE_REASON: &str = "failed and has no effect: another final transaction used its nonce";

#[derive(clap::Args)]
pub struct WaitOptions {
    /// Exit with status 0 once the transaction is at this level
    #[arg(long, value_name = "LEVEL", default_value = "final", default_missing_value = "final")]
    #[arg(num_args = 0..=1, require_equals = true)]
    wait: WaitLevel,
    #[command(flatten)]
    timeout: TimeoutOptions,
}

impl WaitOptions {
    pub fn start_timer(&self) -> Deadline {
        self.timeout.start_timer()
    }

    pub fn requires_block(&self) -> bool {
        self.wait != WaitLevel::Accepted
    }

    pub fn requires_finality(&self) -> bool {
        self.wait == WaitLevel::Final
    }
}

#[derive(clap::Args)]
pub struct SendOptions {
    /// Use this nonce. Repeating a command with the same nonce cannot take effect twice
    #[arg(long, value_name = "N")]
    pub nonce: Option<u64>,
    #[command(flatten)]
    pub wait: WaitOptions,
}

/// A signed transaction, and how its command is repeated safely.
struct Payment {
    attempt: Attempt,
    /// Whether an earlier command may have sent it, or another transaction with its nonce.
    is_retry: bool,
    retry_advice: String,
    /// Held until a node has the transaction.
    lock: Option<AccountLock>,
    /// With the log, an equal command can sign this transaction too, so a report needs its marker.
    has_salt_log: bool,
}

/// Signs and sends `action`, and prints the transaction's hash.
///
/// A command signs one transaction, so it takes effect at most once.
pub async fn send_action(
    node: &NodeOptions,
    key: &AccountKey,
    action: Action,
    options: &SendOptions,
    mut deadline: Deadline,
) -> Result<()> {
    let (pool, sender) = (node.create_pool()?, key.get_address());
    let select_nonce = async {
        let status = pool.get_status().await?;
        let salt_log = match SaltLog::open(&status.chain_id, &sender) {
            // Equal retries sign one transaction, and only this directory excludes a second report.
            Err(error) if options.nonce.is_some() => {
                return Err(error.context("`--nonce` needs a writable XDG_DATA_HOME"));
            }
            result => result.inspect_err(report_salt_error).ok(),
        };
        let lock = match &salt_log {
            Some(log) => log.lock_account().await,
            None => None,
        };
        let nonce = match options.nonce {
            Some(nonce) => nonce,
            None => pool.get_account(sender, StateSelector::Latest).await?.next_nonce,
        };
        if let (Some(log), Action::UnlockStake { public_key }) = (&salt_log, &action) {
            log.append_unlocked_key(nonce, public_key).unwrap_or_else(|it| report_salt_error(&it));
        }
        Ok((status, salt_log, lock, nonce))
    };
    let (status, salt_log, lock, nonce) =
        deadline.run_step(select_nonce).await.context("nothing was sent")?;
    let body = TransactionBody { version: FORMAT_VERSION, sender, nonce, action };
    let signer = AttemptSigner { key, chain_id: status.chain_id, body, log: salt_log.as_ref() };
    let retry_advice =
        format!("repeat the command with `--nonce {nonce}`, so that it takes effect at most once");
    let is_retry = options.nonce.is_some();
    let attempt = if is_retry {
        deadline
            .run_step(signer.sign_retry(&pool))
            .await
            .with_context(|| describe_undecided_retry(nonce, &retry_advice))?
    } else {
        signer.sign_first_attempt().context("nothing was sent")?
    };
    let payment =
        Payment { attempt, is_retry, retry_advice, lock, has_salt_log: salt_log.is_some() };
    deadline.add_confirmation_delay(status.confirmation_delay_ms);
    send_payment(node, &pool, payment, options.wait.wait, deadline).await
}

/// Returns the key that this machine's unlocks with `nonce` have named, if they agree.
pub async fn find_unlocked_key(
    node: &NodeOptions,
    sender: Address,
    nonce: u64,
) -> Result<Option<PublicKey>> {
    let (pool, mut keys) = (node.create_pool()?, Vec::new());
    let links = pool.call(GetRecovery {}).await?.links;
    let halted_ids = links.iter().map(|link| link.point.chain_id);
    // A recovery can have freed the nonce, so the newest chain with such an unlock decides.
    for chain_id in halted_ids.chain([pool.get_status().await?.chain_id]).rev() {
        if keys.is_empty()
            && let Ok(log) = SaltLog::open(&chain_id, &sender)
        {
            keys = log.list_unlocked_keys(nonce)?;
        }
    }
    Ok(keys.first().copied().filter(|first| keys.iter().all(|key| key == first)))
}

/// Sends a `transaction` that was signed for `chain_id`, and prints its hash.
pub async fn send_signed_transaction(
    node: &NodeOptions,
    chain_id: Hash,
    transaction: Transaction,
    options: &WaitOptions,
) -> Result<()> {
    let (pool, mut deadline) = (node.create_pool()?, options.timeout.start_timer());
    let check_chain = async {
        let status = pool.get_status().await?;
        if status.chain_id != chain_id {
            let RecoveryInfo { links, has_history } = pool.call(GetRecovery {}).await?;
            // Without the history, a node knows only the last halted chain.
            ensure!(
                links.iter().any(|link| link.point.chain_id == chain_id || !has_history),
                "the transaction is signed for chain {chain_id}, and the node serves {}",
                status.chain_id
            );
        }
        Ok(status.confirmation_delay_ms)
    };
    let delay_ms = deadline.run_step(check_chain).await.context("nothing was sent")?;
    deadline.add_confirmation_delay(delay_ms);
    let retry_advice = format!(
        "submit this file again, or sign with `--nonce {}`, so that it takes effect at most once",
        transaction.get_body().nonce
    );
    let attempt = Attempt::new(transaction, Origin::SignedFile);
    let payment =
        Payment { attempt, is_retry: true, retry_advice, lock: None, has_salt_log: false };
    send_payment(node, &pool, payment, options.wait, deadline).await
}

/// The error for a transaction that pays either this command or an equal one. It has no phrase that
/// permits another nonce, because the caller may know only the hash of an attempt that has failed.
fn describe_ambiguity(hash: Hash, nonce: u64, status: TransactionStatus) -> anyhow::Error {
    anyhow!(
        "cannot tell whether transaction {hash}, which is {}, is this payment or an equal one with nonce {nonce}; \
         use another nonce only if your records assign that hash to another payment",
        format_state(status)
    )
}

/// The error for a retry that cannot determine what the earlier ones have sent.
fn describe_undecided_retry(nonce: u64, retry_advice: &str) -> String {
    format!("the payment with nonce {nonce} may still take effect; {retry_advice}")
}

/// Removes the markers of `hash` if the chain lacks it: a test network that is created again has the
/// same chain id, and so the same hashes. Only a lookup that starts [`MAX_STALENESS`] after a marker's
/// creation shows that, because a node that was just partitioned still answers `NotFound`.
async fn remove_obsolete_markers(pool: &NodePool, hash: Hash) {
    let is_absent = async || {
        let result = pool.try_call(GetTransaction { transaction_hash: hash }).await;
        result.is_err_and(|it| it.error.has_code(ErrorCode::NotFound) && !it.is_uncertain)
    };
    if has_marker(&hash) && is_absent().await {
        tokio::time::sleep(MAX_STALENESS).await;
        if is_absent().await {
            remove_markers(&hash);
        }
    }
}

/// A node that is not current gives no nonce, but accepts a transaction that has one.
const NONCE_QUERY_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

async fn send_payment(
    node: &NodeOptions,
    pool: &NodePool,
    payment: Payment,
    level: WaitLevel,
    deadline: Deadline,
) -> Result<()> {
    let Payment { attempt, is_retry, retry_advice, mut lock, has_salt_log } = payment;
    let (transaction, origin) = (&attempt.transaction, attempt.origin);
    let (hash, nonce) = (transaction.get_hash(), transaction.get_body().nonce);
    let earlier_attempt = format!(
        "an earlier attempt with nonce {nonce} may take effect; run `pawl wallet track` with the hash of every attempt before you use another nonce"
    );
    let describe_error = |error| match error {
        WaitError::Refused(error) if is_retry => {
            anyhow!("the node refused transaction {hash}, but {earlier_attempt}: {error}")
        }
        WaitError::Refused(error) => anyhow!("the node refused transaction {hash}: {error}"),
        WaitError::Failed if is_retry => anyhow!(
            "the node refused transaction {hash}, because a final one has its nonce, but {earlier_attempt}"
        ),
        WaitError::Failed => anyhow!("transaction {hash} {FAILURE_REASON}"),
        WaitError::Unknown(reason) => {
            anyhow!("transaction {hash} may still take effect; {retry_advice}: {reason}")
        }
    };
    let explain_error = async |error| {
        let refusal = match &error {
            WaitError::Refused(error) => error.to_string(),
            WaitError::Failed => "a final transaction has its nonce".into(),
            WaitError::Unknown(_) => return describe_error(error),
        };
        match deadline.run_step(find_equal_transaction(pool, &attempt)).await {
            Ok(Some(EqualTransaction::Retry(hash, status))) => {
                describe_ambiguity(hash, nonce, status)
            }
            Ok(Some(EqualTransaction::UnknownSalt(hash))) => anyhow!(
                "{}: {}",
                describe_ambiguity(hash, nonce, TransactionStatus::Final),
                describe_error(error)
            ),
            Ok(None) => describe_error(error),
            Err(reason) => anyhow!(
                "{}: {refusal}, and the lookup of earlier retries is inconclusive: {reason}",
                describe_undecided_retry(nonce, &retry_advice)
            ),
        }
    };
    let describe_earlier_report = || {
        let error = describe_ambiguity(hash, nonce, TransactionStatus::Final);
        // The hash is that of a first attempt, so its caller has it.
        if origin == Origin::LoggedSalt { anyhow!("{error}: {earlier_attempt}") } else { error }
    };
    let cleanup = async {
        remove_obsolete_markers(pool, hash).await;
        Ok(())
    };
    deadline
        .run_step(cleanup)
        .await
        .with_context(|| describe_undecided_retry(nonce, &retry_advice))?;
    // A `pawl wallet track` that ends later may have the hash from this command's output.
    let was_tracked = is_tracked(&hash);
    let check_ownership = || match (origin, attempt.get_reporter()) {
        (Origin::NewSalt, _) => Ok(()),
        (_, Some(reporter)) if was_tracked || !may_report(&hash, reporter) => {
            Err(describe_earlier_report())
        }
        _ => Ok(()),
    };
    // Such a transaction can be deferred until the waiting commands send the lower nonces.
    let may_follow_gap = is_retry && lock.is_some() && {
        let query = pool.get_account(transaction.get_body().sender, StateSelector::Latest);
        let result = tokio::time::timeout(NONCE_QUERY_TIMEOUT, query).await;
        !matches!(result, Ok(Ok(account)) if nonce <= account.next_nonce)
    };
    // A caller that finds no nonce after a kill repeats the command with a new one.
    let line = format!("Sending transaction {hash} with nonce {nonce}.");
    ensure!(
        STANDARD_ERROR.write_line_and_wait(line, deadline.get_remaining_time()),
        "nothing was sent: cannot write the nonce to standard error"
    );
    let mut tracker = TransactionTracker::new(pool, hash, Some(transaction));
    let update_lock = |is_refused| {
        // A refused transaction does not occupy its nonce, so the next command may take it.
        lock.take_if(|_| is_refused || may_follow_gap);
        lock.iter().for_each(AccountLock::record_progress);
    };
    let acceptance = tracker.wait_for_acceptance(deadline, update_lock).await;
    drop(lock);
    check_ownership()?;
    if let Err(error) = acceptance {
        return Err(explain_error(error).await);
    }
    // The transaction is sent, so a failure to print must not change the exit status.
    let print_result = |result: &serde_json::Value| {
        if let Err(error) = node.print_result(result, &hash.to_string()) {
            STANDARD_ERROR.write_line(format_args!("warning: cannot print the result: {error}"));
        }
    };
    let mut result = json!({ "transaction_hash": hash, "nonce": nonce });
    // The hash is printed before the wait, so that an interrupted wait can be resumed.
    if !node.json {
        print_result(&result);
    }
    let mut reporter = None;
    if level != WaitLevel::Accepted {
        let info = match tracker.wait_for_level(level, deadline).await {
            Ok(info) => info,
            Err(error) => return Err(explain_error(error).await),
        };
        check_ownership()?;
        reporter = attempt.get_reporter().filter(|_| info.status == TransactionStatus::Final);
        result["status"] = json!(info.status);
        result["checkpoint_height"] = json!(info.checkpoint_height);
        if let Some(chain_id) = info.halted_chain_id {
            result["halted_chain_id"] = json!(chain_id);
        }
    }
    if node.json {
        print_result(&result);
    }
    // The marker comes last, so that a command that is killed before its result leaves none.
    STANDARD_ERROR.flush_lines(EXIT_FLUSH_TIMEOUT);
    match reporter.map(|reporter| create_report_marker(&hash, reporter)) {
        Some(Ok(false)) if origin != Origin::NewSalt => return Err(describe_earlier_report()),
        Some(Err(error)) if has_salt_log => {
            return Err(error.context(describe_undecided_retry(nonce, &retry_advice)));
        }
        Some(Err(error)) => report_salt_error(&error),
        _ => {}
    }
    Ok(())
}

/// Waits until the transaction with `hash` is final.
pub async fn track_transaction(
    node: &NodeOptions,
    hash: Hash,
    options: &TimeoutOptions,
) -> Result<TransactionInfo> {
    let (pool, mut deadline) = (node.create_pool()?, options.start_timer());
    let status = deadline.run_step(async { Ok(pool.get_status().await?) }).await?;
    deadline.add_confirmation_delay(status.confirmation_delay_ms);
    let mut tracker = TransactionTracker::new(&pool, hash, None);
    let info =
        tracker.wait_for_level(WaitLevel::Final, deadline).await.map_err(|error| match error {
            WaitError::Refused(error) => error.into(),
            WaitError::Failed => anyhow!("transaction {hash} {FAILURE_REASON}"),
            WaitError::Unknown(reason) => {
                anyhow!("transaction {hash} may still take effect: {reason}")
            }
        })?;
    // Where the directory is not writable, no payment command has logged a salt.
    drop(create_track_marker(&hash));
    Ok(info)
}

/// Waits for a transaction that another node has accepted, and that may yet have to reach these.
pub async fn wait_for_relayed_transaction(
    node: &NodeOptions,
    hash: Hash,
    options: &WaitOptions,
) -> Result<()> {
    let (pool, mut deadline) = (node.create_pool()?, options.timeout.start_timer());
    let describe_state = || format!("transaction {hash} is sent, and may still take effect");
    let status = deadline.run_step(async { Ok(pool.get_status().await?) }).await;
    deadline.add_confirmation_delay(status.with_context(describe_state)?.confirmation_delay_ms);
    let wait_for_level = async {
        loop {
            match TransactionTracker::new(&pool, hash, None)
                .wait_for_level(options.wait, deadline)
                .await
            {
                Ok(_) => return Ok(()),
                Err(WaitError::Unknown(reason)) => return Err(anyhow!(reason)),
                Err(WaitError::Refused(_) | WaitError::Failed) => {
                    tokio::time::sleep(RELAY_POLL_INTERVAL).await
                }
            }
        }
    };
    deadline.run_step(wait_for_level).await.with_context(describe_state)
}
