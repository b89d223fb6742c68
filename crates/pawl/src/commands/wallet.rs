//! `pawl wallet`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use pawl_api::StateSelector;
use pawl_certificate::{Address, Amount, Hash, MAX_MEMO_BYTES};
use pawl_chain::{Action, has_small_order};
use serde_json::json;

use crate::account::{
    KeySource, NodeOptions, SendOptions, TimeoutOptions, create_key_file, send_action,
    track_transaction,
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
    New,
    /// Print the account's address
    Address,
    /// Print an account's final and latest balance
    Balance {
        /// The account [default: that of the key]
        address: Option<Address>,
    },
    /// Send a transfer, print its transaction hash, and wait until it is final
    Send {
        /// The recipient's address
        #[arg(long, value_name = "ADDRESS")]
        to: Address,
        /// The number of units
        #[arg(long)]
        amount: Amount,
        /// Public text for the recipient, up to 128 bytes
        #[arg(long, value_name = "TEXT", default_value = "", value_parser = parse_memo)]
        memo: String,
        #[command(flatten)]
        options: SendOptions,
    },
    /// Wait until a transaction is final; exit 1 if it fails or the node does not know it
    Track {
        transaction_hash: Hash,
        #[command(flatten)]
        timeout: TimeoutOptions,
    },
}

fn parse_memo(text: &str) -> Result<String, String> {
    match text.len() {
        ..=MAX_MEMO_BYTES => Ok(text.into()),
        length => Err(format!("the memo has {length} bytes; the limit is {MAX_MEMO_BYTES}")),
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, key_source, node }: Arguments) -> Result<ExitCode> {
    let print_address =
        |address: Address| node.print_result(&json!({ "address": address }), &address.to_string());
    match command {
        Command::New => {
            let address = create_key_file(&key_source)?;
            let path = key_source.get_path().display();
            eprintln!("Created {path}. It is not encrypted and is the only copy of the key.");
            print_address(address)?;
        }
        Command::Address => print_address(key_source.load_key()?.get_address())?,
        Command::Balance { address } => {
            let (address, client) = (key_source.resolve_address(address)?, node.create_pool()?);
            let finalized = client.get_account(address, StateSelector::Finalized).await?;
            let latest = client.get_account(address, StateSelector::Latest).await?;
            let text = format!(
                "Address  {address}\nFinal    {}\nLatest   {} (can still be reverted)\nStaked   {}",
                finalized.balance, latest.balance, finalized.stake
            );
            let value = json!({ "address": address, "finalized": finalized, "latest": latest });
            node.print_result(&value, &text)?;
        }
        Command::Send { to, amount, memo, options } => {
            ensure!(
                !has_small_order(&to),
                "--to {to} is a point of small order, which no key owns; nothing was sent"
            );
            let action = Action::Transfer { recipient: to, amount, memo };
            send_action(&node, &key_source.load_key()?, action, &options).await?;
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
