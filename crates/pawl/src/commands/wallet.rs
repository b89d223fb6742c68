//! `pawl wallet`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use pawl_api::StateSelector;
use pawl_certificate::{Address, Amount, Hash, MAX_MEMO_BYTES};
use pawl_chain::{Action, has_small_order};
use serde_json::json;

use crate::account::{
    KeySource, NodeOptions, SendOptions, SignedFile, TimeoutOptions, WaitOptions, print_balances,
    send_action, send_signed_transaction, track_transaction,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    key_source: KeySource,
    #[command(flatten)]
    node: NodeOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create an account's key file, and print its address. Never overwrites a file
    ///
    /// The file is encrypted with --password-file, and by default on a terminal
    New {
        /// Do not encrypt the file, even on a terminal
        #[arg(long, conflicts_with = "password_file")]
        unencrypted: bool,
    },
    /// Encrypt an existing key file
    Encrypt,
    /// Print the account's address
    Address,
    /// Print an account's final and latest balance
    Balance {
        /// The account [default: that of the key]
        address: Option<Address>,
    },
    /// Print the final balances of many accounts as of one checkpoint, as CSV or JSON lines
    Balances {
        /// The list of addresses
        #[arg(long, value_name = "FILE")]
        addresses: PathBuf,
    },
    /// Send a transfer, print its transaction hash, and wait until it is final
    Send {
        #[command(flatten)]
        transfer: TransferOptions,
        #[command(flatten)]
        options: SendOptions,
    },
    /// Sign a transfer without a node, and print the file for `pawl wallet submit`
    Sign {
        #[command(flatten)]
        transfer: TransferOptions,
        /// The chain id, as `pawl status` shows it
        #[arg(long, value_name = "HASH")]
        chain_id: Hash,
        /// The account's next nonce, as `pawl wallet balance` shows it
        #[arg(long, value_name = "N")]
        nonce: u64,
    },
    /// Send a file of `pawl wallet sign`, and wait until it is final. Needs no key, and is safe to repeat
    Submit {
        file: PathBuf,
        #[command(flatten)]
        options: WaitOptions,
    },
    /// Wait until a transaction is final; exit 1 if it fails or the node does not know it
    Track {
        transaction_hash: Hash,
        #[command(flatten)]
        timeout: TimeoutOptions,
    },
}

#[derive(clap::Args)]
struct TransferOptions {
    /// The recipient's address
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The number of units
    #[arg(long)]
    amount: Amount,
    /// Public text for the recipient, up to 128 bytes
    #[arg(long, value_name = "TEXT", default_value = "", value_parser = parse_memo)]
    memo: String,
}

impl TransferOptions {
    fn create_action(self) -> Result<Action> {
        let Self { to, amount, memo } = self;
        ensure!(
            !has_small_order(&to),
            "--to {to} is a point of small order, which no key owns; nothing was sent"
        );
        Ok(Action::Transfer { recipient: to, amount, memo })
    }
}

fn parse_memo(text: &str) -> Result<String, String> {
    match text.len() {
        ..=MAX_MEMO_BYTES => Ok(text.into()),
        length => Err(format!("the memo has {length} bytes; the limit is {MAX_MEMO_BYTES}")),
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, key_source, node }: Arguments) -> Result<ExitCode> {
    let print_address = |address: Address| {
        let checksummed = address.format_with_checksum();
        let value = json!({ "address": address, "checksummed_address": checksummed });
        // Scripts compare a test account with the RPC's output, and nobody types it.
        node.print_result(
            &value,
            &if key_source.is_test_account() { address.to_string() } else { checksummed },
        )
    };
    let path = key_source.get_path().display();
    match command {
        Command::New { unencrypted } => {
            let (address, is_encrypted) = key_source.create_file(unencrypted)?;
            let state = if is_encrypted { "encrypted" } else { "not encrypted" };
            eprintln!("Created {path}. It is {state} and is the only copy of the key.");
            print_address(address)?;
        }
        Command::Encrypt => {
            key_source.encrypt_file()?;
            eprintln!("Encrypted {path}. Earlier backups still hold the plain key.");
        }
        Command::Address => print_address(key_source.resolve_address(None)?)?,
        Command::Balance { address } => {
            let (address, client) = (key_source.resolve_address(address)?, node.create_pool()?);
            let finalized = client.get_account(address, StateSelector::Finalized).await?;
            let latest = client.get_account(address, StateSelector::Latest).await?;
            let text = format!(
                "Address  {address}\nFinal    {}\nLatest   {} (can still be reverted)\nStaked   {}\nNonce    {}",
                finalized.balance, latest.balance, finalized.stake, latest.next_nonce
            );
            let value = json!({ "address": address, "finalized": finalized, "latest": latest });
            node.print_result(&value, &text)?;
        }
        Command::Balances { addresses } => print_balances(&node, &addresses).await?,
        Command::Send { transfer, options } => {
            let action = transfer.create_action()?;
            send_action(
                &node,
                &key_source.load_key()?,
                action,
                &options,
                options.wait.start_timer(),
            )
            .await?;
        }
        Command::Sign { transfer, chain_id, nonce } => {
            let summary = format!(
                "{} units to {} with nonce {nonce}",
                transfer.amount,
                transfer.to.format_with_checksum()
            );
            let action = transfer.create_action()?;
            let file = SignedFile::sign_action(&key_source.load_key()?, chain_id, nonce, action);
            node.print_result(&file, &serde_json::to_string_pretty(&file)?)?;
            eprintln!("Signed transaction {}: {summary}.", file.transaction_hash);
        }
        Command::Submit { file, options } => {
            let (chain_id, transaction) = SignedFile::load_transaction(&file)?;
            send_signed_transaction(&node, chain_id, transaction, &options).await?;
        }
        Command::Track { transaction_hash, timeout } => {
            let info = track_transaction(&node, transaction_hash, &timeout).await?;
            let mut text =
                format!("final at checkpoint {}", info.checkpoint_height.unwrap_or_default());
            if let Some(chain_id) = info.halted_chain_id {
                text += &format!(" of the halted chain {chain_id}, which the recovery has kept");
            }
            node.print_result(&info, &text)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
