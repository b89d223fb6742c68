//! Signs a transaction, sends it to a node and follows it until it is final.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use pawl_api::{ErrorCode, StateSelector, TransactionInfo, TransactionStatus};
use pawl_certificate::Hash;
use pawl_chain::{AccountKey, Action};
use pawl_client::{Client, ClientError, SecretUrl};
use pawl_node::{config::DEFAULT_RPC_ADDRESS, format_state};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
    /// Wait until the transaction is final; exit 1 if it fails
    #[arg(long)]
    wait: bool,
    /// Use this nonce. Repeating a command with the same nonce cannot take effect twice
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
}

/// Signs and sends `action`, and prints the transaction's hash.
pub async fn send_action(
    node: &NodeOptions,
    key: &AccountKey,
    action: Action,
    options: &SendOptions,
) -> Result<()> {
    let client = node.create_client()?;
    let chain_id = client.get_status().await?.chain_id;
    let nonce = match options.nonce {
        Some(nonce) => nonce,
        None => client.get_account(key.get_address(), StateSelector::Latest).await?.next_nonce,
    };
    let transaction = key.sign_transaction(&chain_id, nonce, action);
    let hash = transaction.get_hash();
    match client.send_transaction(&transaction).await {
        Err(error @ ClientError::Transport { .. }) => {
            let advice = format!(
                "transaction {hash} may have been received; \
                 repeat the command with `--nonce {nonce}`, so that it takes effect at most once"
            );
            return Err(error).context(advice);
        }
        result => result?,
    };
    // The hash is printed before the wait, so that an interrupted wait can be resumed.
    if !node.json {
        node.print_result(&hash, &hash.to_string())?;
    }
    let mut result = serde_json::json!({ "transaction_hash": hash, "nonce": nonce });
    if options.wait {
        let info = track_transaction(&client, hash).await?;
        result["status"] = serde_json::to_value(info.status)?;
        result["checkpoint_height"] = info.checkpoint_height.into();
    }
    if node.json { node.print_result(&result, "") } else { Ok(()) }
}

/// Reports each change of status on standard error, and returns once the transaction is final.
/// Once the node has answered, its restart only prolongs the wait.
pub async fn track_transaction(client: &Client, hash: Hash) -> Result<TransactionInfo> {
    let mut last_progress = None;
    loop {
        let progress = match client.get_transaction(hash).await {
            Ok(info) if info.status == TransactionStatus::Final => {
                eprintln!("Transaction {hash} is final.");
                return Ok(info);
            }
            Ok(info) if info.status == TransactionStatus::Failed => {
                bail!("transaction {hash} failed: another final transaction used its nonce")
            }
            Ok(info) => format!("Transaction {hash} is {}.", format_state(info.status)),
            Err(error) if error.has_code(ErrorCode::Syncing) => "The node is syncing.".into(),
            Err(ClientError::Transport { .. }) if last_progress.is_some() => {
                "The node is unreachable; retrying.".into()
            }
            Err(error) => return Err(error.into()),
        };
        if last_progress.as_ref() != Some(&progress) {
            eprintln!("{progress}");
            last_progress = Some(progress);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
