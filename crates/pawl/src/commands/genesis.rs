//! `pawl genesis`.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::BitcoinGenesis;
use pawl_certificate::{Amount, Bls};
use pawl_chain::{Genesis, GenesisAccount, GenesisStake, Parameters};
use pawl_node::{AnyGenesis, read_any_genesis_file, signer_files::write_private_file};
use unicode_normalization::UnicodeNormalization;

use super::genesis_recover;
use crate::{
    account::RegistrationFile,
    genesis_review::{check_genesis_time, check_stake_sizes, print_fault_tolerance},
    parameter_assignment::assign_parameters,
    work_chain::{self, WorkNodeOptions, recovery::RecoveryOptions},
};

const DAY_SECONDS: u64 = 86_400;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    work_node: WorkNodeOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a genesis file and print its chain id. The order of the inputs does not matter
    New(NewArguments),
    /// Write the genesis that continues a halted chain, and print its chain id
    Recover(genesis_recover::Arguments),
    /// Validate a genesis file, with every proof in it, and print its chain id. With --work-chain-url,
    /// also check its anchor and its stake against that node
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
    /// of the chain id, and must not be after the launch. With --anchor-height it is the earliest time
    /// of the activation, up to 30 days ahead. By default the start of today in UTC
    #[arg(long, value_parser = pawl_node::parse_timestamp)]
    time: Option<std::time::SystemTime>,
    /// A file from `pawl key register` and its initial stake. Repeat for each signer
    #[arg(long = "stake", value_name = "FILE=AMOUNT", value_parser = parse_stake)]
    #[arg(required_unless_present = "anchor_height", conflicts_with = "anchor_height")]
    stakes: Vec<(PathBuf, Amount)>,
    /// Initial balances: CSV with the columns `address` and `balance`, named in a header
    #[arg(long, value_name = "FILE")]
    #[arg(required_unless_present = "anchor_height", conflicts_with = "anchor_height")]
    balances_file: Option<PathBuf>,
    /// With --work-chain-url: the height of the block that is final from the start
    #[arg(long, value_name = "HEIGHT", requires = "stake_files")]
    anchor_height: Option<u64>,
    /// With --anchor-height: the files from `pawl stake lock --before-genesis`, one for each stake
    #[arg(long = "stake-file", value_name = "FILE", num_args = 1.., requires = "anchor_height")]
    stake_files: Vec<PathBuf>,
    #[command(flatten)]
    recovery: RecoveryOptions,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    /// Expected number of hashes per block
    #[arg(long, default_value_t = Parameters::default().difficulty)]
    difficulty: u64,
    /// Time on the pivot chain before a block can be certified [default: 3m, or 4 blocks of a public work chain]
    #[arg(long, value_name = "DURATION")]
    confirmation_delay: Option<humantime::Duration>,
    /// Time for which a miner may keep a mined transaction out before the committee defends [default: 30s,
    /// or 1 block of a public work chain]
    #[arg(long, value_name = "DURATION")]
    inclusion_grace: Option<humantime::Duration>,
    /// Seats in a committee
    #[arg(long, default_value_t = Parameters::default().seat_count)]
    seat_count: u32,
    /// Checkpoints per term [default: 3600, or 2 hours of a public work chain's blocks]
    #[arg(long)]
    term_length: Option<u64>,
    /// Terms for which stake stays locked after its last seat [default: 336, or 168 on a public work chain]
    #[arg(long)]
    evidence_terms: Option<u64>,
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
        Command::New(new @ NewArguments { anchor_height: Some(anchor_height), .. }) => {
            return create_bitcoin_genesis(&new, anchor_height, &arguments.work_node);
        }
        Command::New(arguments) => {
            let genesis = build_genesis(&arguments)?;
            genesis.validate()?;
            check_genesis_time(genesis.version, genesis.time_ms).context("--time")?;
            check_stake_sizes(&genesis.get_stake_table(), genesis.parameters.seat_count)?;
            write_genesis(&arguments.output, &genesis)?;
            genesis
        }
        Command::Recover(arguments) => genesis_recover::recover_genesis(&arguments)?,
        Command::Check { genesis_file } => {
            let genesis = match read_any_genesis_file(&genesis_file)? {
                AnyGenesis::Builtin(genesis) => *genesis,
                AnyGenesis::Bitcoin(genesis) => {
                    return check_bitcoin_genesis(&genesis, &genesis_file, &arguments.work_node);
                }
            };
            let result =
                genesis.validate().and_then(|()| genesis.verify_registrations(&Bls::default()));
            result.with_context(|| genesis_file.display().to_string())?;
            check_genesis_time(genesis.version, genesis.time_ms).context("time_ms")?;
            // Nodes check only the ranges of an earlier version, whose chain may already run.
            genesis.parameters.validate(genesis.version).context(
                "launch no network from this genesis; a running one needs `pawl change`",
            )?;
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

fn write_genesis(path: &Path, genesis: &impl serde::Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(genesis)? + "\n";
    write_private_file(path, text.as_bytes())?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o644))?;
    eprintln!("Created {}. It holds no secret.", path.display());
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn create_bitcoin_genesis(
    arguments: &NewArguments,
    anchor_height: u64,
    node: &WorkNodeOptions,
) -> Result<ExitCode> {
    let (client, identity) =
        (node.create_client()?, (arguments.normalize_name(), arguments.select_time_ms()?));
    let create_parameters = |defaults| arguments.create_parameters(defaults);
    let stake_files = &arguments.stake_files;
    let mut genesis = work_chain::genesis::build_genesis(
        &client,
        identity,
        anchor_height,
        stake_files,
        create_parameters,
    )
    .await?;
    arguments.recovery.add_recovery(&client, &mut genesis).await?;
    genesis.validate()?;
    work_chain::genesis::check_schedule(&genesis).context("--time")?;
    check_stake_sizes(&genesis.create_gadget_genesis().stake_table, genesis.parameters.seat_count)?;
    work_chain::genesis::check_against_chain(&client, &genesis, stake_files).await?;
    write_genesis(&arguments.output, &genesis)?;
    Ok(print_bitcoin_genesis(&genesis))
}

#[tokio::main(flavor = "current_thread")]
async fn check_bitcoin_genesis(
    genesis: &BitcoinGenesis,
    path: &Path,
    node: &WorkNodeOptions,
) -> Result<ExitCode> {
    let result = genesis.validate().and_then(|()| genesis.verify_registrations(&Bls::default()));
    result.with_context(|| path.display().to_string())?;
    work_chain::genesis::check_schedule(genesis).context("time_ms")?;
    match node.work_chain_url {
        Some(_) => {
            work_chain::genesis::check_against_chain(&node.create_client()?, genesis, &[]).await?
        }
        None => eprintln!(
            "The anchor and the stake outputs are not checked; --work-chain-url names a node for that."
        ),
    }
    Ok(print_bitcoin_genesis(genesis))
}

fn print_bitcoin_genesis(genesis: &BitcoinGenesis) -> ExitCode {
    let BitcoinGenesis { name, work_chain, anchor, stakes, .. } = genesis;
    let (stake, gadget_genesis) =
        (stakes.iter().map(|it| it.amount.0).sum::<u64>(), genesis.create_gadget_genesis());
    print_fault_tolerance(&gadget_genesis.create_committee());
    eprintln!(
        "Network {name}, on {work_chain} from block {} ({}): {stake} units in {} stakes. Chain id:",
        anchor.height,
        anchor.hash,
        stakes.len()
    );
    println!("{}", gadget_genesis.chain_id);
    ExitCode::SUCCESS
}

impl NewArguments {
    /// A name that looks the same must yield the same chain id, however it was typed.
    fn normalize_name(&self) -> String {
        self.name.nfc().collect()
    }

    fn create_parameters(&self, defaults: Parameters) -> Result<Parameters> {
        let to_milliseconds =
            |duration: humantime::Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        let parameters = Parameters {
            difficulty: self.difficulty,
            confirmation_delay_ms: self
                .confirmation_delay
                .map_or(defaults.confirmation_delay_ms, to_milliseconds),
            inclusion_grace_ms: self
                .inclusion_grace
                .map_or(defaults.inclusion_grace_ms, to_milliseconds),
            seat_count: self.seat_count,
            term_length: self.term_length.unwrap_or(defaults.term_length),
            evidence_terms: self.evidence_terms.unwrap_or(defaults.evidence_terms),
            minimum_stake: self.minimum_stake,
            ..defaults
        };
        assign_parameters(parameters, &self.assignments)
    }

    fn select_time_ms(&self) -> Result<u64> {
        let time = match self.time {
            Some(time) => time.duration_since(UNIX_EPOCH)?,
            None => {
                Duration::from_secs(UNIX_EPOCH.elapsed()?.as_secs() / DAY_SECONDS * DAY_SECONDS)
            }
        };
        eprintln!("Using --time {}.", humantime::format_rfc3339(UNIX_EPOCH + time));
        Ok(time.as_millis() as u64)
    }
}

/// Sorts both lists, so that everyone who has the same inputs derives the same chain id.
fn build_genesis(arguments: &NewArguments) -> Result<Genesis> {
    let path = arguments.balances_file.as_ref().context("--balances-file is required")?;
    let accounts =
        read_balances(path).with_context(|| format!("balances file {}", path.display()))?;
    let mut stakes = Vec::new();
    for (path, amount) in &arguments.stakes {
        let RegistrationFile { owner, registration } = RegistrationFile::load_for_account(path)?;
        let (minimum, path) = (arguments.minimum_stake, path.display());
        ensure!(*amount >= minimum, "stake {amount} of {path} is below --minimum-stake {minimum}");
        stakes.push(GenesisStake { owner, amount: *amount, registration });
    }
    stakes.sort_by_key(|stake| stake.registration.public_key);
    Ok(Genesis {
        name: arguments.normalize_name(),
        parameters: arguments.create_parameters(Parameters::default())?,
        accounts,
        stakes,
        time_ms: arguments.select_time_ms()?,
        ..Genesis::default()
    })
}

/// Returns the accounts in ascending order of address.
fn read_balances(path: &Path) -> Result<Vec<GenesisAccount>> {
    // The reader logs the titles that it skips.
    pawl_node::initialize_logging(&Default::default());
    let mut rows = pawl_deposits::read_balance_list(path)?;
    rows.sort_by_key(|(address, _)| *address);
    Ok(rows.into_iter().map(|(address, balance)| GenesisAccount { address, balance }).collect())
}
