//! Signs a transaction, sends it, and says what its outcome is.

use std::{collections::BTreeSet, fmt::Display};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::{
    RecoveryInfo, StateSelector, TransactionInfo, TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::{Address, FORMAT_VERSION, Hash, PublicKey};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_node::STANDARD_ERROR;
use serde_json::json;

use super::{
    node_pool::{NodeOptions, NodePool},
    report_marker::{create_report_marker, is_reported},
    salt_log::SaltLog,
    signing::sign_body,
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

/// Where a command's transaction comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    NewSalt,
    /// The salt may be that of another, equal command.
    LoggedSalt,
    SignedFile,
}

/// A signed transaction, and how its command is repeated safely.
struct Payment {
    transaction: Transaction,
    origin: Origin,
    /// Whether an earlier command may have sent it, or another transaction with its nonce.
    is_retry: bool,
    retry_advice: String,
    /// Locked until a node has the transaction.
    salt_log: Option<SaltLog>,
}

/// Signs and sends `action`, and prints the transaction's hash.
///
/// A command signs one transaction, so it takes effect at most once. Only a retry on this machine can
/// sign it again, and only one of those commands reports it as final.
pub async fn send_action(
    node: &NodeOptions,
    key: &AccountKey,
    action: Action,
    options: &SendOptions,
) -> Result<()> {
    let (pool, sender, mut deadline) =
        (node.create_pool()?, key.get_address(), options.wait.timeout.start_timer());
    let sign_transaction = async {
        let status = pool.get_status().await?;
        let salt_log =
            SaltLog::open(&status.chain_id, &sender).await.inspect_err(report_salt_error).ok();
        let nonce = match options.nonce {
            Some(nonce) => nonce,
            None => pool.get_account(sender, StateSelector::Latest).await?.next_nonce,
        };
        if let (Some(log), Action::UnlockStake { public_key }) = (&salt_log, &action) {
            log.append_unlocked_key(nonce, public_key).unwrap_or_else(|it| report_salt_error(&it));
        }
        let (body, is_retry) = (
            TransactionBody { version: FORMAT_VERSION, sender, nonce, action },
            options.nonce.is_some(),
        );
        let earlier_attempt = match &salt_log {
            Some(log) if is_retry => {
                find_earlier_attempt(&pool, log, &status.chain_id, key, &body).await?
            }
            _ => None,
        };
        let (transaction, origin) = match earlier_attempt {
            Some(transaction) => (transaction, Origin::LoggedSalt),
            None => {
                let salt =
                    create_salt(salt_log.as_ref(), &body.compute_signing_hash(&status.chain_id));
                (sign_body(key, &status.chain_id, body, salt), Origin::NewSalt)
            }
        };
        let retry_advice = format!(
            "repeat the command with `--nonce {nonce}`, so that it takes effect at most once"
        );
        Ok((
            Payment { transaction, origin, is_retry, retry_advice, salt_log },
            status.confirmation_delay_ms,
        ))
    };
    let (payment, delay_ms) =
        deadline.run_step(sign_transaction).await.context("nothing was sent")?;
    deadline.add_confirmation_delay(delay_ms);
    send_payment(node, &pool, payment, options.wait.wait, deadline).await
}

/// Returns the key that this machine's unlocks with `nonce` have named, if they agree.
pub async fn find_unlocked_key(
    node: &NodeOptions,
    sender: Address,
    nonce: u64,
) -> Result<Option<PublicKey>> {
    let chain_id = node.create_pool()?.get_status().await?.chain_id;
    let Ok(log) = SaltLog::open(&chain_id, &sender).await else { return Ok(None) };
    let keys = log.list_unlocked_keys(nonce)?;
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
    let payment = Payment {
        transaction,
        origin: Origin::SignedFile,
        is_retry: true,
        retry_advice,
        salt_log: None,
    };
    send_payment(node, &pool, payment, options.wait, deadline).await
}

/// Signs `body` with the salt of this machine's earlier attempt, on `chain_id` or on a halted chain
/// that it continues. Returns `None` unless there is exactly one attempt, which no command has
/// reported: a retry must not report the payment of an equal command.
async fn find_earlier_attempt(
    pool: &NodePool,
    log: &SaltLog,
    chain_id: &Hash,
    key: &AccountKey,
    body: &TransactionBody,
) -> Result<Option<Transaction>> {
    let mut salts = BTreeSet::from_iter(log.list_salts(&body.compute_signing_hash(chain_id))?);
    let mut signing_chain_id = *chain_id;
    // A failed call leaves an attempt unnoticed. That is safe, because a recovery keeps the nonces.
    for link in pool.call(GetRecovery {}).await.unwrap_or_default().links {
        let chain_id = link.point.chain_id;
        let log = SaltLog::open(&chain_id, &body.sender).await?;
        let halted_salts = log.list_salts(&body.compute_signing_hash(&chain_id))?;
        if let [salt] = halted_salts[..] {
            let transaction_hash = sign_body(key, &chain_id, body.clone(), salt).get_hash();
            let info = pool.call(GetTransaction { transaction_hash }).await;
            if info.is_ok_and(|info| info.status == TransactionStatus::Final) {
                signing_chain_id = chain_id;
            }
        }
        salts.extend(halted_salts);
    }
    let salt = salts.first().filter(|_| salts.len() == 1);
    let transaction = salt.map(|salt| sign_body(key, &signing_chain_id, body.clone(), *salt));
    Ok(transaction.filter(|transaction| !is_reported(&transaction.get_hash())))
}

/// Fails unless this command is the only one to report the transaction with `hash` as final.
fn claim_final_transaction(hash: &Hash, origin: Origin) -> Result<()> {
    if origin == Origin::SignedFile {
        return Ok(());
    }
    match create_report_marker(hash) {
        Err(error) if origin == Origin::NewSalt => report_salt_error(&error),
        result => ensure!(result?, "another command has reported it"),
    }
    Ok(())
}

async fn send_payment(
    node: &NodeOptions,
    pool: &NodePool,
    payment: Payment,
    level: WaitLevel,
    deadline: Deadline,
) -> Result<()> {
    let Payment { transaction, origin, is_retry, retry_advice, salt_log } = payment;
    let (hash, nonce) = (transaction.get_hash(), transaction.get_body().nonce);
    let earlier_attempt = format!(
        "an earlier attempt with nonce {nonce} may take effect; run `pawl wallet track` with its hash before you use another nonce"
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
    // A caller that finds no nonce after a kill repeats the command with a new one.
    let line = format!("Sending transaction {hash} with nonce {nonce}.");
    ensure!(
        STANDARD_ERROR.write_line_and_wait(line, deadline.get_remaining_time()),
        "nothing was sent: cannot write the nonce to standard error"
    );
    let mut tracker = TransactionTracker::new(pool, hash, Some(&transaction));
    let record_progress = || salt_log.iter().for_each(SaltLog::record_progress);
    tracker.wait_for_acceptance(deadline, record_progress).await.map_err(describe_error)?;
    drop(salt_log);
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
    if level != WaitLevel::Accepted {
        let info = tracker.wait_for_level(level, deadline).await.map_err(describe_error)?;
        if info.status == TransactionStatus::Final {
            claim_final_transaction(&hash, origin).with_context(|| {
                format!(
                    "transaction {hash} may be the payment of an equal command; {earlier_attempt}"
                )
            })?;
        }
        result["status"] = json!(info.status);
        result["checkpoint_height"] = json!(info.checkpoint_height);
        if let Some(chain_id) = info.halted_chain_id {
            result["halted_chain_id"] = json!(chain_id);
        }
    }
    if node.json {
        print_result(&result);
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
    tracker.wait_for_level(WaitLevel::Final, deadline).await.map_err(|error| match error {
        WaitError::Refused(error) => error.into(),
        WaitError::Failed => anyhow!("transaction {hash} {FAILURE_REASON}"),
        WaitError::Unknown(reason) => anyhow!("transaction {hash} may still take effect: {reason}"),
    })
}

/// Waits for a transaction that another node has accepted, and that may yet have to reach these.
pub async fn wait_for_relayed_transaction(
    node: &NodeOptions,
    hash: Hash,
    options: &WaitOptions,
) -> Result<()> {
    if options.wait == WaitLevel::Accepted {
        return Ok(());
    }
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

/// Returns a random salt, and adds it to `log` for a retry.
fn create_salt(log: Option<&SaltLog>, signing_hash: &Hash) -> Hash {
    let salt = Hash(rand::random());
    if let Some(Err(error)) = log.map(|log| log.append_salt(signing_hash, &salt)) {
        report_salt_error(&error);
    }
    salt
}

fn report_salt_error(error: &impl Display) {
    STANDARD_ERROR.write_line(format_args!(
        "warning: the salt log is unavailable, so a retry with `--nonce` has another hash: {error:#}"
    ));
}
