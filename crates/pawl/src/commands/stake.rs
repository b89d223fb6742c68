//! `pawl stake`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::{StakeInfo, StateSelector};
use pawl_certificate::{Address, Amount, PublicKey, StakeRegistration};
use pawl_chain::Action;

use crate::{
    account::{
        Intent, KeySource, NOT_SENT, NodeOptions, ProofOptions, RegistrationFile, SendOptions,
        Sender, WaitOptions, wait_for_relayed_transaction,
    },
    work_chain::{
        WorkNodeOptions,
        psbt_signer::sign_files,
        stake::{LockOptions, Staker},
        unsigned_stake::SentTransaction,
    },
};

/// The end of the year 9999, after which RFC 3339 has no date.
const MAX_PRINTABLE_TIME_MS: u64 = 253_402_300_799_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    key_source: KeySource,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    work_node: WorkNodeOptions,
    /// With --work-chain-url: units per virtual byte [default: the node's estimate]
    #[arg(long, global = true, value_name = "RATE", requires = "work_chain_url")]
    fee_rate: Option<u32>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Lock stake for a signing key, or add to it, and print the transaction hash
    Lock {
        /// The number of units to move from the account's balance, or from the node's wallet
        #[arg(long)]
        amount: Amount,
        /// The file that `pawl key register` wrote
        #[arg(long, value_name = "FILE", default_value = "registration.json")]
        registration_file: PathBuf,
        #[command(flatten)]
        options: SendOptions,
        #[command(flatten)]
        lock: LockOptions,
    },
    /// Leave the draws, and print the transaction hash. Keep the signer running while it has seats
    Unlock {
        /// The signing key [default: the account's only locked one]
        #[arg(long, value_name = "KEY")]
        public_key: Option<PublicKey>,
        #[command(flatten)]
        options: SendOptions,
    },
    /// Show what an account has locked, its seats and suspensions, and when stake is free
    Show {
        /// The account [default: that of the key]
        address: Option<Address>,
        /// With --work-chain-url: the file that `lock` or `renew` wrote
        #[arg(long, value_name = "FILE", default_value = "stake.json")]
        stake_file: PathBuf,
    },
    /// With --work-chain-url: print the wallet's owner address, for `pawl key register --owner`
    Owner,
    /// With --work-chain-url: lock the coins of an ended lock again, and print the transaction hash
    Renew {
        /// The file that `lock` or `renew` wrote
        #[arg(long, value_name = "FILE")]
        stake_file: PathBuf,
        #[command(flatten)]
        lock: LockOptions,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// With --work-chain-url: pay the coins of an ended lock to the wallet, and print the transaction hash
    Withdraw {
        /// The file that `lock` or `renew` wrote
        #[arg(long, value_name = "FILE", default_value = "stake.json")]
        stake_file: PathBuf,
        /// The recipient [default: a new address of the wallet, or with --psbt that of the owner key]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<String>,
        /// Send nothing, and write the transaction as a PSBT beside --stake-file. The wallet may be watch-only
        #[arg(long)]
        psbt: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// With --work-chain-url: sign PSBTs with the wallet of a node, which may be offline, and print the new files
    Sign {
        /// The files from --psbt
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// With --work-chain-url: send the signed PSBTs of a lock, a renewal or a withdrawal, and print the
    /// transaction hash. It is safe to repeat
    Send {
        /// In any order, in Base64 or binary. The files of one transaction are combined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The file of the stake that they create or withdraw
        #[arg(long, value_name = "FILE", default_value = "stake.json")]
        stake_file: PathBuf,
        /// Lock stake for `pawl genesis new`, and call no pawl node
        #[arg(long)]
        before_genesis: bool,
        /// Only check that the transactions are fully signed
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Arguments { command, key_source, node, work_node, fee_rate }: Arguments,
) -> Result<ExitCode> {
    if work_node.work_chain_url.is_some() {
        run_with_wallet(command, &node, Staker::connect(&work_node, &node, fee_rate).await?)
            .await?;
        return Ok(ExitCode::SUCCESS);
    }
    match command {
        Command::Owner | Command::Renew { .. } | Command::Withdraw { .. } => {
            bail!(
                "this command needs --work-chain-url; on the built-in chain, use `pawl stake unlock`"
            )
        }
        Command::Sign { .. } | Command::Send { .. } => bail!("this command needs --work-chain-url"),
        Command::Lock { amount, registration_file, options, .. } => {
            let key = key_source.load_key().context(NOT_SENT)?;
            let address = key.get_address();
            let registration = load_registration(&registration_file, address).context(NOT_SENT)?;
            let public_key = registration.public_key;
            let action = Action::LockStake { amount, registration: Box::new(registration) };
            let sender = connect_sender(&node, &options).await?;
            sender.send_action(&key, action, Intent::Pay, &options).await?;
            // The lock has succeeded, so a failure of this query must not change the exit status.
            let account = sender.pool.get_account(address, StateSelector::Latest).await;
            let stakes = account.iter().flat_map(|account| &account.stakes);
            let mut stakes = stakes.filter(|stake| stake.public_key == public_key);
            if let Some(amount) = stakes.next().and_then(find_missing_amount) {
                eprintln!(
                    "warning: the key wins no seat until {amount} more units are locked for it"
                );
            }
        }
        Command::Unlock { public_key, options } => {
            let key = key_source.load_key().context(NOT_SENT)?;
            let sender = connect_sender(&node, &options).await?;
            let public_key = match public_key {
                Some(public_key) => public_key,
                None => {
                    let search = find_locked_key(&sender, key.get_address(), options.nonce);
                    sender.deadline.run_step(search).await.context(NOT_SENT)?
                }
            };
            sender
                .send_action(&key, Action::UnlockStake { public_key }, Intent::Pay, &options)
                .await?;
        }
        Command::Show { address, .. } => {
            show_stakes(&node, key_source.resolve_address(address)?).await?
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Runs `command` on a Bitcoin-family chain.
async fn run_with_wallet(command: Command, node: &NodeOptions, staker: Staker<'_>) -> Result<()> {
    let (hash, stake, wait) = match command {
        Command::Owner => return staker.print_owner().await,
        Command::Show { address: None, stake_file } => return staker.show_stake(&stake_file).await,
        Command::Show { .. } => {
            bail!("this chain has no accounts; name the stake with --stake-file")
        }
        Command::Unlock { .. } => {
            bail!("on this chain a lock ends at its time; then use `pawl stake withdraw`")
        }
        Command::Lock { amount, registration_file, options, lock } => {
            ensure!(
                options.nonce.is_none(),
                "this chain has no nonces; repeat the command with the same --output"
            );
            if lock.psbt {
                return staker.prepare_lock(amount, &registration_file, &lock).await;
            }
            let stake = staker.lock_stake(amount, &registration_file, &lock).await?;
            (stake.transaction_hash, Some(stake), (!lock.before_genesis).then_some(options.wait))
        }
        Command::Renew { stake_file, lock, wait } => {
            if lock.psbt {
                return staker.prepare_renewal(&stake_file, &lock).await;
            }
            let stake = staker.renew_stake(&stake_file, &lock).await?;
            (stake.transaction_hash, Some(stake), (!lock.before_genesis).then_some(wait))
        }
        Command::Withdraw { stake_file, to, psbt: true, .. } => {
            return staker.prepare_withdrawal(&stake_file, to.as_deref()).await;
        }
        Command::Withdraw { stake_file, to, wait, .. } => {
            (staker.withdraw_stake(&stake_file, to.as_deref()).await?, None, Some(wait))
        }
        Command::Sign { files } => {
            let paths = sign_files(&staker.wallet, &files).await?;
            let lines = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
            return node
                .print_result(&serde_json::json!({ "psbt_files": lines }), &lines.join("\n"));
        }
        Command::Send { files, stake_file, before_genesis, dry_run, wait } => {
            let wait = (!before_genesis).then_some(wait);
            match staker.send_psbts(&files, &stake_file, before_genesis, dry_run).await? {
                Some(SentTransaction::Lock(stake)) => (stake.transaction_hash, Some(*stake), wait),
                Some(SentTransaction::Withdrawal(hash)) => (hash, None, wait),
                None => {
                    let value = serde_json::json!({ "is_signed": true });
                    return node.print_result(&value, "Fully signed, and not sent.");
                }
            }
        }
    };
    node.print_result(&serde_json::json!({ "transaction_hash": hash }), &hash.to_string())?;
    let Some(wait) = wait.filter(|wait| wait.requires_block()) else {
        return staker.save_mempool(hash).await;
    };
    wait_for_relayed_transaction(node, hash, &wait).await?;
    match stake.filter(|_| wait.requires_finality()) {
        Some(stake) => staker.require_counted(&stake).await,
        None => Ok(()),
    }
}

async fn connect_sender<'a>(node: &'a NodeOptions, options: &SendOptions) -> Result<Sender<'a>> {
    // A stake transaction has no receipt, and so no proof.
    Sender::connect(node, &options.wait, &ProofOptions::default()).await.context(NOT_SENT)
}

fn load_registration(path: &Path, address: Address) -> Result<StakeRegistration> {
    let RegistrationFile { owner, registration } = RegistrationFile::load_for_account(path)?;
    ensure!(
        owner == address,
        "owner in {} is {owner}, but the account is {address}",
        path.display()
    );
    Ok(registration)
}

async fn find_locked_key(
    sender: &Sender<'_>,
    address: Address,
    nonce: Option<u64>,
) -> Result<PublicKey> {
    let account = sender.pool.get_account(address, StateSelector::Latest).await?;
    // If `nonce` is used, this is a retry, and its first attempt has unlocked the stake.
    let is_unlocked = nonce.is_some_and(|nonce| nonce < account.nonce);
    let mut stakes = account.stakes;
    stakes.retain(|stake| stake.release_term.is_some() == is_unlocked && !stake.is_forfeited);
    match stakes.as_slice() {
        [stake] => Ok(stake.public_key),
        _ if is_unlocked => bail!(
            "the nonce is used, and account {address} has {} unlocked stakes; give the --public-key of the first attempt",
            stakes.len()
        ),
        [] => bail!("account {address} has no locked stake"),
        _ => {
            bail!("account {address} has {} locked stakes; choose with --public-key", stakes.len())
        }
    }
}

async fn show_stakes(node: &NodeOptions, address: Address) -> Result<()> {
    let client = node.create_pool()?;
    let status = client.get_status().await?;
    let finalized = client.get_account(address, StateSelector::Finalized).await?.stakes;
    let latest = client.get_account(address, StateSelector::Latest).await?.stakes;

    let (term, term_length) = (status.term, status.term_length);
    let mut lines = vec![
        format!("Account     {address}"),
        format!("Term        {term}, at checkpoint {}", status.checkpoint_height),
    ];
    for stake in &latest {
        let final_stake = finalized.iter().find(|other| other.public_key == stake.public_key);
        let get_fields = |stake: &StakeInfo| (stake.amount, describe_state(stake));
        let is_final = final_stake.map(get_fields) == Some(get_fields(stake));
        let suffix = if is_final { "" } else { " (not final)" };
        lines.extend([
            format!("\nPublic key  {}", stake.public_key),
            format!("Amount      {}", stake.amount),
            format!("State       {}{suffix}", describe_state(stake)),
            format!("Seats       {}", stake.seats),
        ]);
        lines.extend(find_missing_amount(stake).map(|amount| {
            format!("Not drawn   a new key needs one seat's share of all stake; lock {amount} more")
        }));
        lines.extend(stake.release_term.map(|release_term| {
            let height = release_term.saturating_mul(term_length);
            format!("Free        at checkpoint {height} (term {release_term}); later for each further term with a seat")
        }));
        lines.extend(stake.release_time_ms.map(|time_ms| {
            let time = UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_PRINTABLE_TIME_MS));
            format!(
                "            and not before the first handoff after {}",
                humantime::format_rfc3339_seconds(time)
            )
        }));
    }
    if latest.is_empty() {
        lines.push("No stake.".into());
    }
    let value = serde_json::json!({
        "address": address,
        "term": term,
        "term_length": term_length,
        "finalized": finalized,
        "latest": latest,
    });
    node.print_result(&value, &lines.join("\n"))
}

/// Returns what a locked stake lacks to enter the draws. Rule C19.
fn find_missing_amount(stake: &StakeInfo) -> Option<u64> {
    let missing = stake.minimum_first_amount?.0.saturating_sub(stake.amount.0);
    (missing > 0 && stake.release_term.is_none() && !stake.is_forfeited).then_some(missing)
}

fn describe_state(stake: &StakeInfo) -> &'static str {
    match stake {
        StakeInfo { is_forfeited: true, .. } => "forfeited for double signing",
        StakeInfo { release_term: Some(_), .. } => "unlocked",
        StakeInfo { is_suspended: true, .. } => "suspended until its signer runs again",
        _ => "locked",
    }
}
