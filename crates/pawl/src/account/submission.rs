//! Signs a transaction and sends it to a node.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use pawl_api::{ErrorCode, StateSelector};
use pawl_certificate::{FORMAT_VERSION, Hash};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_client::{Client, ClientError, SecretUrl};
use pawl_node::{STANDARD_ERROR, config::DEFAULT_RPC_ADDRESS};

use super::{TransactionTracker, salt_log::SaltLog, signing::sign_body};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct NodeOptions {
    /// The node's RPC URL
    #[arg(long, global = true, value_name = "URL", env = "PAWL_RPC_URL", hide_env_values = true)]
    #[arg(default_value_t = SecretUrl::new(&format!("http://{DEFAULT_RPC_ADDRESS}")))]
    rpc_url: SecretUrl,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl NodeOptions {
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(self.rpc_url.expose_secret())?)
    }

    /// Prints `value` as JSON or `text`, as the options ask.
    pub fn print_result(&self, value: &impl serde::Serialize, text: &str) -> Result<()> {
        use std::io::Write;
        let json = self.json.then(|| serde_json::to_string_pretty(value)).transpose()?;
        Ok(writeln!(std::io::stdout(), "{}", json.as_deref().unwrap_or(text))?)
    }
}

#[derive(clap::Args)]
pub struct SendOptions {
    /// Wait until the transaction is final, not only mined; exit 1 if it fails
    #[arg(long)]
    wait: bool,
    /// Use this nonce, and do not wait until the transaction is mined. Repeating a command with
    /// the same nonce cannot take effect twice
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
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
    let (client, sender) = (node.create_client()?, key.get_address());
    let chain_id = client.get_status().await?.chain_id;
    let salt_log = SaltLog::open(&chain_id, &sender).await.inspect_err(report_salt_error).ok();
    let nonce = match options.nonce {
        Some(nonce) => nonce,
        None => client.get_account(sender, StateSelector::Latest).await?.next_nonce,
    };
    let body = TransactionBody { version: FORMAT_VERSION, sender, nonce, action };
    let salt = select_salt(salt_log.as_ref(), &body.compute_signing_hash(&chain_id), options);
    let transaction = sign_body(key, &chain_id, body, salt);
    let hash = transaction.get_hash();
    let describe_retry = |state: &str| {
        format!(
            "transaction {hash} {state}; \
             repeat the command with `--nonce {nonce}`, so that it takes effect at most once"
        )
    };
    STANDARD_ERROR.write_line(format_args!("Sending transaction {hash} with nonce {nonce}."));
    match submit_transaction(&client, &transaction).await {
        Ok(()) => drop(salt_log),
        Err(error) if is_refusal(&error) => {
            let mut message = format!("the node refused transaction {hash}");
            if options.nonce.is_some() {
                message += &format!(
                    ", but an earlier attempt with nonce {nonce} may take effect; \
                     run `pawl wallet track` with its hash before you use another nonce"
                );
            }
            return Err(error).context(message);
        }
        Err(error) => return Err(error).context(describe_retry("may have been received")),
    }
    // The transaction is sent, so a failure to print must not change the exit status.
    let print_result = |result: &serde_json::Value| {
        if let Err(error) = node.print_result(result, &hash.to_string()) {
            STANDARD_ERROR.write_line(format_args!("warning: cannot print the result: {error}"));
        }
    };
    let mut result = serde_json::json!({ "transaction_hash": hash, "nonce": nonce });
    // The hash is printed before the wait, so that an interrupted wait can be resumed.
    if !node.json {
        print_result(&result);
    }
    if options.wait || options.nonce.is_none() {
        let mut tracker = TransactionTracker::for_accepted(&client, hash);
        let outcome = match options.wait {
            true => tracker.wait_for_finality().await,
            false => tracker.wait_for_confirmation(transaction.get_body()).await,
        };
        let info = outcome.map_err(|error| match error.is::<ClientError>() {
            true => error.context(describe_retry("was accepted, but its status is unknown")),
            false => error,
        })?;
        result["status"] = serde_json::to_value(info.status)?;
        result["checkpoint_height"] = info.checkpoint_height.into();
    }
    if node.json {
        print_result(&result);
    }
    Ok(())
}

/// Returns a new salt for a new payment, and the first attempt's salt for a retry.
fn select_salt(log: Option<&SaltLog>, signing_hash: &Hash, options: &SendOptions) -> Option<Hash> {
    if options.nonce.is_some() {
        match log?.list_salts(signing_hash).inspect_err(report_salt_error).ok()?[..] {
            [] => return None,
            [salt] => return Some(salt),
            // Several commands signed this payment, and a retry of one must not report that of another.
            _ => {}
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

/// Returns whether the node has examined the transaction and has not stored it.
fn is_refusal(error: &ClientError) -> bool {
    use ErrorCode::*;
    let codes = [InvalidTransaction, InapplicableTransaction, MempoolFull, InvalidParams];
    codes.into_iter().any(|code| error.has_code(code))
}

/// Sends `transaction`, and repeats it as an overloaded node advises, for up to [`OVERLOAD_TIMEOUT`].
async fn submit_transaction(client: &Client, transaction: &Transaction) -> Result<(), ClientError> {
    let start_time = Instant::now();
    loop {
        let Err(error) = client.send_transaction(transaction).await else { return Ok(()) };
        let remaining_time = OVERLOAD_TIMEOUT.saturating_sub(start_time.elapsed());
        let delay = error.get_retry_delay().filter(|delay| *delay < remaining_time).ok_or(error)?;
        // The jitter spreads the retries of clients that were refused together.
        let delay = delay.max(MIN_RETRY_DELAY).mul_f64(rand::random_range(1.0..1.5));
        STANDARD_ERROR.write_line(format_args!("The node is overloaded; retrying in {delay:.1?}."));
        tokio::time::sleep(delay).await;
    }
}
