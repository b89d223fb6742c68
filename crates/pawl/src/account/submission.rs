//! Signs a transaction, sends it, and says what its outcome is.

use std::fmt::Display;

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::{
    RecoveryInfo, StateSelector, TransactionInfo, TransactionStatus,
    methods::{GetRecovery, GetTransaction},
};
use pawl_certificate::{FORMAT_VERSION, Hash};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_node::STANDARD_ERROR;
use serde_json::json;

use super::{
    node_pool::{NodeOptions, NodePool},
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

/// A signed transaction, and how its command is repeated safely.
struct Payment {
    transaction: Transaction,
    /// Whether an earlier command may have sent it, or another transaction with its nonce.
    is_retry: bool,
    retry_advice: String,
    /// Locked until a node has the transaction.
    salt_log: Option<SaltLog>,
}

/// Signs and sends `action`, and prints the transaction's hash.
///
/// A command signs one transaction, so it takes effect at most once. Without `options.nonce`, no
/// other command signs a transaction with that hash, so its status is that of this command.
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
        let (body, is_retry) = (
            TransactionBody { version: FORMAT_VERSION, sender, nonce, action },
            options.nonce.is_some(),
        );
        let earlier = if is_retry {
            find_earlier_attempts(&pool, key, &body).await
        } else {
            EarlierAttempts::default()
        };
        let transaction = earlier.final_attempt.unwrap_or_else(|| {
            let signing_hash = body.compute_signing_hash(&status.chain_id);
            let salt = select_salt(
                salt_log.as_ref(),
                &signing_hash,
                is_retry.then_some(earlier.command_count),
            );
            sign_body(key, &status.chain_id, body, salt)
        });
        let retry_advice = format!(
            "repeat the command with `--nonce {nonce}`, so that it takes effect at most once"
        );
        Ok((
            Payment { transaction, is_retry, retry_advice, salt_log },
            status.confirmation_delay_ms,
        ))
    };
    let (payment, delay_ms) =
        deadline.run_step(sign_transaction).await.context("nothing was sent")?;
    deadline.add_confirmation_delay(delay_ms);
    send_payment(node, &pool, payment, options.wait.wait, deadline).await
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
    let payment = Payment { transaction, is_retry: true, retry_advice, salt_log: None };
    send_payment(node, &pool, payment, options.wait, deadline).await
}

/// The attempts of a payment on the halted chains that the present one continues.
#[derive(Default)]
struct EarlierAttempts {
    /// The number of this machine's commands that signed it with a new salt.
    command_count: usize,
    /// The one that took effect, if this machine can sign it again.
    final_attempt: Option<Transaction>,
}

/// A failed call leaves an attempt unnoticed. That is safe, because a recovery keeps the nonces.
async fn find_earlier_attempts(
    pool: &NodePool,
    key: &AccountKey,
    body: &TransactionBody,
) -> EarlierAttempts {
    let mut attempts = EarlierAttempts::default();
    for link in pool.call(GetRecovery {}).await.unwrap_or_default().links {
        let chain_id = link.point.chain_id;
        let log = SaltLog::open(&chain_id, &body.sender).await.ok();
        let salts = log
            .and_then(|log| log.list_salts(&body.compute_signing_hash(&chain_id)).ok())
            .unwrap_or_default();
        attempts.command_count += salts.len();
        let transaction = sign_body(key, &chain_id, body.clone(), salts.first().copied());
        let info = pool.call(GetTransaction { transaction_hash: transaction.get_hash() }).await;
        if attempts.command_count <= 1
            && info.is_ok_and(|info| info.status == TransactionStatus::Final)
        {
            attempts.final_attempt = Some(transaction);
        }
    }
    attempts
}

async fn send_payment(
    node: &NodeOptions,
    pool: &NodePool,
    payment: Payment,
    level: WaitLevel,
    deadline: Deadline,
) -> Result<()> {
    let Payment { transaction, is_retry, retry_advice, salt_log } = payment;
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
    STANDARD_ERROR.write_line(format_args!("Sending transaction {hash} with nonce {nonce}."));
    let mut tracker = TransactionTracker::new(pool, hash, Some(&transaction));
    tracker.wait_for_acceptance(deadline).await.map_err(describe_error)?;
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

/// Returns a new salt for a new payment, and the first attempt's salt for a retry. A retry has the
/// `earlier_count` of the commands that signed the payment for a halted chain.
fn select_salt(
    log: Option<&SaltLog>,
    signing_hash: &Hash,
    earlier_count: Option<usize>,
) -> Option<Hash> {
    if let Some(earlier_count) = earlier_count {
        let salts = log?.list_salts(signing_hash).inspect_err(report_salt_error).ok()?;
        // If several commands signed this payment, a retry of one must not report that of another.
        if earlier_count + salts.len() <= 1 {
            return salts.first().copied();
        }
    }
    let salt = Hash(rand::random());
    if let Some(Err(error)) = log.map(|log| log.append_salt(signing_hash, &salt)) {
        report_salt_error(&error);
    }
    Some(salt)
}

fn report_salt_error(error: &impl Display) {
    STANDARD_ERROR.write_line(format_args!(
        "warning: the salt log is unavailable, so a retry with `--nonce` has another hash: {error:#}"
    ));
}
