//! `pawl genesis`.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::{Address, Amount, Bls};
use pawl_chain::{Genesis, GenesisAccount, GenesisStake, Parameters};
use pawl_node::{read_genesis_file, signer_files::write_private_file};
use unicode_normalization::UnicodeNormalization;

use super::genesis_recover;
use crate::{
    account::RegistrationFile,
    genesis_review::{check_genesis_time, check_stake_sizes, print_fault_tolerance},
    parameter_assignment::assign_parameters,
};

const DAY_SECONDS: u64 = 86_400;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a genesis file and print its chain id. The order of the inputs does not matter
    New(NewArguments),
    /// Write the genesis that continues a halted chain, and print its chain id
    Recover(genesis_recover::Arguments),
    /// Validate a genesis file, with every proof in it, and print its chain id
    Check {
        #[arg(default_value = "genesis.json")]
        genesis_file: PathBuf,
    },
}

#[derive(clap::Args)]
struct NewArguments {
    /// The network's name
    #[arg(long)]
    name: String,
    /// The time from which trust in the genesis expires, such as 2027-01-08T00:00:00Z. It is a part
    /// of the chain id, and must not be after the launch. By default the start of today in UTC
    #[arg(long, value_parser = pawl_node::parse_timestamp)]
    time: Option<std::time::SystemTime>,
    /// A file from `pawl key register` and its initial stake. Repeat for each signer
    #[arg(long = "stake", value_name = "FILE=AMOUNT", required = true, value_parser = parse_stake)]
    stakes: Vec<(PathBuf, Amount)>,
    /// Initial balances: CSV with the columns `address` and `balance`, named in the first line
    #[arg(long, value_name = "FILE")]
    balances_file: PathBuf,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    /// Expected number of hashes per block
    #[arg(long, default_value_t = Parameters::default().difficulty)]
    difficulty: u64,
    /// Time on the pivot chain before a block can be certified
    #[arg(long, value_name = "DURATION")]
    #[arg(default_value_t = Parameters::default().get_confirmation_delay().into())]
    confirmation_delay: humantime::Duration,
    /// Time for which a miner may keep a mined transaction out before the committee defends
    #[arg(long, value_name = "DURATION")]
    #[arg(default_value_t = Parameters::default().get_inclusion_grace().into())]
    inclusion_grace: humantime::Duration,
    /// Seats in a committee
    #[arg(long, default_value_t = Parameters::default().seat_count)]
    seat_count: u32,
    /// Has no effect from protocol version 3. Must divide the seat count
    #[arg(long, hide = true, default_value_t = Parameters::default().cohort_count)]
    cohort_count: u32,
    /// Checkpoints per term
    #[arg(long, default_value_t = Parameters::default().term_length)]
    term_length: u64,
    /// Terms for which stake stays locked after its last seat
    #[arg(long, default_value_t = Parameters::default().evidence_terms)]
    evidence_terms: u64,
    /// The least stake of a signing key
    #[arg(long, value_name = "AMOUNT", default_value_t = Parameters::default().minimum_stake)]
    minimum_stake: Amount,
    /// Any other parameter, as the genesis file names it, such as block_interval=150s. Repeatable
    #[arg(long = "set", value_name = "NAME=VALUE")]
    assignments: Vec<String>,
}

fn parse_stake(text: &str) -> Result<(PathBuf, Amount), String> {
    let (path, amount) = text.rsplit_once('=').ok_or("expected FILE=AMOUNT")?;
    Ok((path.into(), amount.parse()?))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let genesis = match arguments.command {
        Command::New(arguments) => {
            let genesis = build_genesis(&arguments)?;
            genesis.validate()?;
            check_genesis_time(genesis.time_ms).context("--time")?;
            check_stake_sizes(&genesis.get_stake_table(), genesis.parameters.seat_count)?;
            let text = serde_json::to_string_pretty(&genesis)? + "\n";
            write_private_file(&arguments.output, text.as_bytes())?;
            fs::set_permissions(&arguments.output, fs::Permissions::from_mode(0o644))?;
            eprintln!("Created {}. It holds no secret.", arguments.output.display());
            genesis
        }
        Command::Recover(arguments) => genesis_recover::recover_genesis(&arguments)?,
        Command::Check { genesis_file } => {
            let genesis = read_genesis_file(&genesis_file)?;
            let result =
                genesis.validate().and_then(|()| genesis.verify_registrations(&Bls::default()));
            result.with_context(|| genesis_file.display().to_string())?;
            check_genesis_time(genesis.time_ms).context("time_ms")?;
            ensure!(
                genesis.version < 3 || genesis.time_ms > 0,
                "time_ms is missing, so trust in this genesis would never expire"
            );
            genesis
        }
    };
    let balance: u64 = genesis.accounts.iter().map(|account| account.balance.0).sum();
    let stake: u64 = genesis.stakes.iter().map(|stake| stake.amount.0).sum();
    let chain_id = genesis.compute_chain_id();
    print_fault_tolerance(&genesis.create_committee(chain_id));
    eprintln!(
        "Network {}: {balance} units in {} accounts, {stake} units in {} stakes. Chain id:",
        genesis.name,
        genesis.accounts.len(),
        genesis.stakes.len()
    );
    println!("{chain_id}");
    Ok(ExitCode::SUCCESS)
}

/// Sorts both lists, so that everyone who has the same inputs derives the same chain id.
fn build_genesis(arguments: &NewArguments) -> Result<Genesis> {
    let path = &arguments.balances_file;
    let accounts =
        read_balances(path).with_context(|| format!("balances file {}", path.display()))?;
    let mut stakes = Vec::new();
    for (path, amount) in &arguments.stakes {
        let RegistrationFile { owner, registration } = RegistrationFile::load(path)?;
        let (minimum, path) = (arguments.minimum_stake, path.display());
        ensure!(*amount >= minimum, "stake {amount} of {path} is below --minimum-stake {minimum}");
        stakes.push(GenesisStake { owner, amount: *amount, registration });
    }
    stakes.sort_by_key(|stake| stake.registration.public_key);
    let to_milliseconds = |duration: &Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
    let parameters = Parameters {
        difficulty: arguments.difficulty,
        confirmation_delay_ms: to_milliseconds(&arguments.confirmation_delay),
        inclusion_grace_ms: to_milliseconds(&arguments.inclusion_grace),
        seat_count: arguments.seat_count,
        cohort_count: arguments.cohort_count,
        term_length: arguments.term_length,
        evidence_terms: arguments.evidence_terms,
        minimum_stake: arguments.minimum_stake,
        ..Parameters::default()
    };
    let parameters = assign_parameters(parameters, &arguments.assignments)?;
    let time = match arguments.time {
        Some(time) => time.duration_since(UNIX_EPOCH)?,
        None => Duration::from_secs(UNIX_EPOCH.elapsed()?.as_secs() / DAY_SECONDS * DAY_SECONDS),
    };
    eprintln!("Using --time {}.", humantime::format_rfc3339(UNIX_EPOCH + time));
    Ok(Genesis {
        // A name that looks the same must yield the same chain id, however it was typed.
        name: arguments.name.nfc().collect(),
        parameters,
        accounts,
        stakes,
        time_ms: time.as_millis() as u64,
        ..Genesis::default()
    })
}

/// Returns the accounts in ascending order of address.
fn read_balances(path: &Path) -> Result<Vec<GenesisAccount>> {
    let text = encoding_rs_io::DecodeReaderBytes::new(fs::File::open(path)?);
    let mut reader =
        csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_reader(text);
    let header = reader.headers()?.clone();
    let find_column = |name: &str| {
        let indexes: Vec<_> =
            (0..header.len()).filter(|&index| header[index].eq_ignore_ascii_case(name)).collect();
        match indexes[..] {
            [index] => Ok(index),
            _ => bail!(
                "the first line must name the column `{name}` once, with commas between columns"
            ),
        }
    };
    let (address_index, balance_index) = (find_column("address")?, find_column("balance")?);
    let mut accounts = Vec::new();
    for record in reader.records() {
        let record = record?;
        if record.iter().all(str::is_empty) {
            continue;
        }
        let line = record.position().map_or(0, csv::Position::line);
        // An amount such as 1,000 would otherwise be read as 1.
        let (actual, expected) = (record.len(), header.len());
        ensure!(actual == expected, "line {line} has {actual} fields, not {expected}");
        let describe = |name, reason| anyhow::anyhow!("line {line}, {name}: {reason}");
        let address: Address =
            record[address_index].parse().map_err(|reason| describe("address", reason))?;
        let balance =
            record[balance_index].parse().map_err(|reason| describe("balance", reason))?;
        accounts.push(GenesisAccount { address, balance });
    }
    ensure!(!accounts.is_empty(), "no account follows the first line");
    accounts.sort_by_key(|account| account.address);
    Ok(accounts)
}
