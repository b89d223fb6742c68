//! The subcommands of `pawl deposits`.

use std::{
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use pawl_client::SecretUrl;
use pawl_deposits::{
    CheckpointName, DatabaseConfig, Operator, RegistrationStart, Role, TransferKey, export_history,
    parse_address, parse_transfer_key, read_descriptors, read_role_list, read_transfer_keys,
    resembles_descriptor,
};

use super::deposits_audit::{
    ExportArguments, ReconcileArguments, export_bundle, reconcile_wallets,
};
use super::deposits_interfaces::LookaheadArguments;

/// The exit status of `compare` and `reconcile` if they have found a difference.
pub const DIFFERENCE_STATUS: u8 = 3;

#[derive(clap::Args)]
pub struct DatabaseArguments {
    /// A SQLite file, or a postgres:// URL
    #[arg(long, env = "PAWL_DATABASE", hide_env_values = true, default_value = "deposits.sqlite")]
    database: SecretUrl,
    /// The PostgreSQL schema of the tables. By default search_path selects it
    #[arg(long, value_name = "NAME")]
    schema: Option<String>,
}

impl From<DatabaseArguments> for DatabaseConfig {
    fn from(arguments: DatabaseArguments) -> Self {
        Self { location: arguments.database, schema: arguments.schema }
    }
}

impl DatabaseArguments {
    pub fn open_operator(self) -> Result<Operator> {
        Operator::open(&self.into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Decision {
    /// Move the row to pawl_credits
    Credit,
    /// Keep the row in pawl_internal_transfers
    Internal,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register addresses, and print the checkpoint from which they count. Issue them only afterwards
    Register {
        /// deposit, own or foreign
        #[arg(long)]
        role: Role,
        /// Scan no earlier checkpoint. Never use it for an address that you have issued
        #[arg(long)]
        unused: bool,
        /// Ignore the transfers below this checkpoint. By default all count
        #[arg(long, value_name = "[CHAIN_ID:]HEIGHT", conflicts_with = "unused")]
        from: Option<CheckpointName>,
        /// A list of addresses. Without it or an ADDRESS, the list is read from standard input
        #[arg(long, conflicts_with = "addresses")]
        file: Option<PathBuf>,
        /// Copied to the rows of later transfers, such as a customer's id
        #[arg(long)]
        label: Option<String>,
        #[command(flatten)]
        lookaheads: LookaheadArguments,
        /// Addresses, or descriptors as --descriptor takes them
        #[arg(value_name = "ADDRESS")]
        addresses: Vec<String>,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Correct the role of an address, and print its held transfers or invalid credits
    SetRole {
        /// An address, a descriptor, or `all` with the role foreign, which ends --all-addresses
        address: String,
        /// deposit, own or foreign
        role: Role,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Lower the stored lookahead of a descriptor. Correct the options of the service first
    LimitLookahead {
        /// A descriptor, or a wallet's export, whose range and next_index also lower the stored ones
        descriptor: String,
        /// The greatest lookahead that each of its paths keeps
        count: std::num::NonZero<u32>,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Decide a row of pawl_held_transfers or a disputed credit, and print the resulting row
    Resolve {
        #[arg(value_name = "HASH:INDEX", value_parser = parse_transfer_key)]
        key: TransferKey,
        decision: Decision,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Make a webhook continue with the credits after an id
    Replay {
        /// The --webhook-url of the service
        #[arg(long, value_name = "URL", env = "PAWL_WEBHOOK_URL", hide_env_values = true)]
        webhook_url: SecretUrl,
        /// The id of the last credit that the receiver has, or 0
        #[arg(long, value_name = "ID")]
        after_id: i64,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Give up the checkpoints that no node retains, for this and every later backfill
    Skip {
        /// The first checkpoint to keep
        #[arg(long, value_name = "[CHAIN_ID:]HEIGHT")]
        below: CheckpointName,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Replay a journal that /ready names, if this database continues the one that wrote it
    AcceptJournal {
        /// The path that /ready names
        path: PathBuf,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Give up the journals of other databases or, if /ready names none, of instances that will not start again, and print them
    ForgetJournals {
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Compare the keys that your accounting has booked and not reversed with pawl_credits, and print each difference
    #[command(
        after_help = "Exit status: 0 no difference, 3 differences, 75 try again, 1 or 2 an error."
    )]
    Compare {
        /// One transaction_hash and output_index per line, or - for standard input
        #[arg(default_value = "-")]
        file: PathBuf,
        /// The last id that the accounting has read. Later credits need not be booked
        #[arg(long, value_name = "ID")]
        last_id: Option<i64>,
        #[command(flatten)]
        database: DatabaseArguments,
    },
    /// Beside a Bitcoin-family chain, explain the balance of a node's wallets by the credits, withdrawals and fees
    Reconcile(ReconcileArguments),
    /// Print the proofs of a period's credits as one bundle, which `pawl verify` totals by address
    Export(ExportArguments),
    /// Beside a Bitcoin-family chain, print the checkpoints of a halted network for --previous-history
    ExportHistory {
        /// A committee record of that network
        #[arg(long, value_name = "FILE")]
        committee: PathBuf,
        /// A node of that network. Repeat it, or separate addresses with commas, for failover
        #[arg(long = "rpc-url", value_name = "URL", required = true, value_delimiter = ',')]
        rpc_urls: Vec<SecretUrl>,
        /// The last checkpoint to print: at least the checkpoint_height of pawl_cursor
        #[arg(long, value_name = "HEIGHT")]
        until_height: u64,
    },
}

/// Returns whether `argument` is a descriptor, or the file of a wallet's export.
fn names_descriptors(argument: &str) -> bool {
    resembles_descriptor(argument)
        || (parse_address(argument).is_err() && Path::new(argument).exists())
}

fn print_json_lines(values: &[impl serde::Serialize]) -> Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for value in values {
        writeln!(output, "{}", serde_json::to_string(value)?)?;
    }
    Ok(output.flush()?)
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Register { role, unused, from, file, label, lookaheads, addresses, database } => {
            let mut operator = database.open_operator()?;
            let start = match from {
                Some(name) => RegistrationStart::From(name),
                None if unused => RegistrationStart::Unused,
                None => RegistrationStart::Earliest,
            };
            if addresses.iter().any(|it| names_descriptors(it)) {
                let mut descriptors =
                    lookaheads.read_descriptors("descriptor", &addresses, role)?;
                descriptors.iter_mut().for_each(|it| it.label = label.clone().or(it.label.take()));
                writeln!(io::stdout(), "{}", operator.register_descriptors(&descriptors, start)?)?;
                return Ok(ExitCode::SUCCESS);
            }
            let addresses = if addresses.is_empty() {
                let path = file.unwrap_or("-".into());
                read_role_list(&path, role)
                    .with_context(|| format!("cannot read addresses from {}", path.display()))?
            } else {
                let parse_argument = |(number, text): (u32, &String)| {
                    parse_address(text).with_context(|| format!("ADDRESS {number}"))
                };
                (1..).zip(&addresses).map(parse_argument).collect::<Result<_>>()?
            };
            let labels =
                Vec::from_iter(addresses.iter().map_while(|it| Some((it.0, label.clone()?))));
            let position = operator.register_labeled_addresses(addresses, labels, role, start)?;
            writeln!(io::stdout(), "{position}")?;
        }
        Command::SetRole { address, role, database } if address == "all" => {
            ensure!(
                role == Role::Foreign,
                "the role of `all` is {role}, expected foreign; see --all-addresses"
            );
            database.open_operator()?.end_wildcard()?;
        }
        Command::SetRole { address, role, database } if names_descriptors(&address) => {
            database.open_operator()?.set_descriptor_roles(&read_descriptors(&address, role)?)?;
        }
        Command::SetRole { address, role, database } => {
            print_json_lines(&database.open_operator()?.set_role(parse_address(&address)?, role)?)?;
        }
        Command::LimitLookahead { descriptor, count, database } => {
            let descriptors = read_descriptors(&descriptor, Role::Own)?;
            database.open_operator()?.limit_lookaheads(&descriptors, count)?;
        }
        Command::Resolve { key, decision, database } => {
            let row =
                database.open_operator()?.resolve_transfer(key, decision == Decision::Credit)?;
            print_json_lines(&[row])?;
        }
        Command::Replay { webhook_url, after_id, database } => {
            database.open_operator()?.replay_webhook(&webhook_url, after_id)?;
        }
        Command::Skip { below, database } => {
            let count = database.open_operator()?.skip_checkpoints(below)?;
            writeln!(io::stdout(), "skipped {count} unscanned checkpoints")?;
        }
        Command::AcceptJournal { path, database } => {
            database.open_operator()?.accept_journal(&path)?;
            writeln!(io::stdout(), "accepted {}; the service replays it", path.display())?;
        }
        Command::ForgetJournals { database } => {
            print_json_lines(&database.open_operator()?.forget_journals()?)?;
        }
        Command::Compare { file, last_id, database } => {
            let keys = read_transfer_keys(&file)
                .with_context(|| format!("cannot read keys from {}", file.display()))?;
            let differences = database
                .open_operator()?
                .wait_for_backfill(|it| it.compare_keys(&keys, last_id))?;
            print_json_lines(&differences)?;
            if !differences.is_empty() {
                return Ok(DIFFERENCE_STATUS.into());
            }
        }
        Command::Reconcile(arguments) => return reconcile_wallets(arguments),
        Command::Export(arguments) => return export_bundle(arguments),
        Command::ExportHistory { committee, rpc_urls, until_height } => {
            let committee = pawl_audit::read_committee(&committee)?;
            export_history(
                &rpc_urls,
                &committee,
                until_height,
                BufWriter::new(io::stdout().lock()),
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
