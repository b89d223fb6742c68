//! `pawl wallet`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use pawl_api::StateSelector;
use pawl_certificate::{Address, Amount, Hash, MAX_MEMO_BYTES};
use pawl_chain::{Action, has_small_order};
use serde_json::json;

use crate::account::{
    IdempotencyKey, Intent, KeySource, NOT_SENT, NodeOptions, Payment, ProofOptions, SendOptions,
    Sender, SignedFile, TimeoutOptions, WaitOptions, print_balances,
};

const EXIT_STATUS_HELP: &str = "Exit status:
  0  The transaction has reached the level of --wait
  1  Undecided. Repeat the command with the same --nonce and --idempotency-key
  2  The command line is wrong
  3  This command has sent nothing
  4  No node has stored the transaction. An earlier attempt may still take effect
  5  The payment's cancellation is final
  6  An unrelated final transaction has the nonce
  7  A final transaction has the nonce, and it is unknown which one
  8  From `cancel`: the payment is final";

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
    #[command(after_help = EXIT_STATUS_HELP)]
    Send(PaymentOptions),
    /// Use the nonce of an unfinished `send` for a transfer of nothing. Takes the options of that command
    #[command(after_help = EXIT_STATUS_HELP)]
    #[command(mut_arg("nonce", |it| it.required(true).help("The nonce of the payment")))]
    #[command(mut_arg("idempotency_key", |it| it.required(true).help("The idempotency key of the payment")))]
    Cancel(PaymentOptions),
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
        /// Signs the same transaction as `send` with this key [default: a random one]
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<IdempotencyKey>,
    },
    /// Send a file of `pawl wallet sign`, and wait until it is final. Needs no key, and is safe to repeat
    #[command(after_help = EXIT_STATUS_HELP)]
    Submit {
        file: PathBuf,
        #[command(flatten)]
        proof: ProofOptions,
        #[command(flatten)]
        options: WaitOptions,
    },
    /// Wait until a transaction is final
    #[command(after_help = EXIT_STATUS_HELP)]
    Track {
        transaction_hash: Hash,
        #[command(flatten)]
        proof: ProofOptions,
        #[command(flatten)]
        timeout: TimeoutOptions,
    },
}

#[derive(clap::Args)]
struct PaymentOptions {
    #[command(flatten)]
    transfer: TransferOptions,
    #[command(flatten)]
    options: SendOptions,
    #[command(flatten)]
    proof: ProofOptions,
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
        ensure!(!has_small_order(&to), "--to {to} is a point of small order, which no key owns");
        Ok(Action::Transfer { recipient: to, amount, memo })
    }
}

fn parse_memo(text: &str) -> Result<String, String> {
    match text.len() {
        ..=MAX_MEMO_BYTES => Ok(text.into()),
        length => Err(format!("the memo has {length} bytes; the limit is {MAX_MEMO_BYTES}")),
    }
}

async fn send_payment(
    node: &NodeOptions,
    key_source: &KeySource,
    PaymentOptions { transfer, options, proof }: PaymentOptions,
    intent: Intent,
) -> Result<()> {
    let action = transfer.create_action().context(NOT_SENT)?;
    let key = key_source.load_key().context(NOT_SENT)?;
    let sender = Sender::connect(node, &options.wait, &proof).await.context(NOT_SENT)?;
    sender.send_action(&key, action, intent, &options).await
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
        Command::Send(options) => send_payment(&node, &key_source, options, Intent::Pay).await?,
        Command::Cancel(options) => {
            send_payment(&node, &key_source, options, Intent::Cancel).await?
        }
        Command::Sign { transfer, chain_id, nonce, idempotency_key } => {
            let summary = format!(
                "{} units to {} with nonce {nonce}",
                transfer.amount,
                transfer.to.format_with_checksum()
            );
            let action = transfer.create_action()?;
            let idempotency_key =
                idempotency_key.unwrap_or_else(|| IdempotencyKey::create_default(&action));
            let payment =
                Payment { account_key: &key_source.load_key()?, nonce, idempotency_key, action };
            let file = SignedFile::new(chain_id, &payment.sign_transaction(Intent::Pay, &chain_id));
            node.print_result(&file, &serde_json::to_string_pretty(&file)?)?;
            eprintln!("Signed transaction {}: {summary}.", file.transaction_hash);
        }
        Command::Submit { file, proof, options } => {
            let (chain_id, transaction) = SignedFile::load_transaction(&file).context(NOT_SENT)?;
            let sender = Sender::connect(&node, &options, &proof).await.context(NOT_SENT)?;
            sender.send_signed_transaction(chain_id, transaction).await?;
        }
        Command::Track { transaction_hash, proof, timeout } => {
            let sender = Sender::connect(&node, &timeout.into(), &proof).await?;
            let info = sender.track_transaction(transaction_hash).await?;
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
