//! `pawl key`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use pawl_certificate::{Address, PublicKey};
use pawl_node::{
    format_state,
    keystore::{KdfCost, Keystore},
    parse_timestamp, read_any_genesis_file, read_json_file,
    signer_files::{
        create_signer_files, export_guard, import_guard, read_guard, read_new_password,
        read_password, renew_guard, unlock_keystore, write_keystore, write_private_file,
    },
};
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The signer's ERC-2335 keystore
    #[arg(long, global = true, value_name = "FILE", default_value = "keystore.json")]
    keystore_file: PathBuf,
}

#[derive(clap::Args)]
struct Password {
    /// Read the keystore's password from this file instead of prompting
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Guard {
    /// The directory of the key's signing guard
    #[arg(long, value_name = "DIRECTORY", default_value = "guard")]
    guard_directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a signing key together with its guard, and print its public key
    New {
        #[command(flatten)]
        password: Password,
        #[command(flatten)]
        guard: Guard,
    },
    /// Check and copy an existing keystore. Without a guard, its signer starts with recovery
    Import {
        /// The ERC-2335 keystore to read
        input_file: PathBuf,
        /// The key has never signed on this chain, so create its guard. It can then start a network.
        /// If that is false, it can sign twice and forfeit its stake
        #[arg(long)]
        unused: bool,
        #[command(flatten)]
        password: Password,
        #[command(flatten)]
        guard: Guard,
    },
    /// Print the public key of a keystore, and the state of its guard
    Show {
        #[command(flatten)]
        guard: Guard,
    },
    /// Write the key's consent to be staked by an account, for `pawl stake lock` or `pawl genesis`
    Register {
        /// The address of the account that will own the stake
        #[arg(long, value_name = "ADDRESS", required_unless_present = "any_owner")]
        owner: Option<Address>,
        /// Beside a Bitcoin-family chain: let anyone who has the file lock stake for this key, for good
        #[arg(long, conflicts_with = "owner")]
        any_owner: bool,
        /// The registration file to create
        #[arg(long, value_name = "FILE", default_value = "registration.json")]
        output: PathBuf,
        #[command(flatten)]
        password: Password,
    },
    /// Write a stopped signer's guard to a file. Its directory never signs again
    ExportGuard {
        /// The file to create
        output_file: PathBuf,
        /// Sign the export for the recovery with this agreed --time, such as 2027-01-31T12:00:00Z
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
        recovery_time: Option<SystemTime>,
        /// With --recovery-time: read the keystore's password from this file instead of prompting
        #[arg(long, value_name = "FILE", requires = "recovery_time")]
        password_file: Option<PathBuf>,
        #[command(flatten)]
        guard: Guard,
    },
    /// Let an exported guard sign on a chain that was recovered with its export, or a stopped
    /// signer's guard on a later genesis beside a Bitcoin-family chain
    RenewGuard {
        /// The genesis of the new chain
        genesis_file: PathBuf,
        /// The genesis that it replaces, for a guard that has not voted there
        #[arg(long, value_name = "FILE")]
        previous_genesis: Option<PathBuf>,
        #[command(flatten)]
        guard: Guard,
    },
    /// Install an exported guard, unless the directory holds a newer one
    ImportGuard {
        /// The file that `export-guard` wrote
        input_file: PathBuf,
        #[command(flatten)]
        guard: Guard,
    },
}

pub fn run(Arguments { command, keystore_file }: Arguments) -> Result<ExitCode> {
    let read_public_key =
        || -> Result<PublicKey> { read_json_file::<Keystore>(&keystore_file)?.get_public_key() };
    match command {
        Command::New { password, guard: Guard { guard_directory } } => {
            let password = read_new_password(password.password_file.as_deref())?;
            let key = BlsSecretKey::from_seed(&rand::random());
            let cost = KdfCost::Standard;
            create_signer_files(&key, &password, cost, &keystore_file, &guard_directory)?;
            eprintln!("Created {} and {}.", keystore_file.display(), guard_directory.display());
            println!("{}", key.get_public_key());
        }
        Command::Import {
            input_file,
            unused: true,
            password,
            guard: Guard { guard_directory },
        } => {
            let (keystore, password) = (
                read_json_file::<Keystore>(&input_file)?,
                read_password(password.password_file.as_deref())?,
            );
            let key = keystore
                .decrypt_key(&password)
                .with_context(|| format!("cannot decrypt {}", input_file.display()))?;
            create_signer_files(
                &key,
                &password,
                KdfCost::Standard,
                &keystore_file,
                &guard_directory,
            )?;
            eprintln!("Created {} and {}.", keystore_file.display(), guard_directory.display());
            println!("{}", key.get_public_key());
        }
        Command::Import { input_file, password, .. } => {
            let (keystore, key) = unlock_keystore(&input_file, password.password_file.as_deref())?;
            write_keystore(&keystore_file, &keystore.add_public_key(&key))?;
            eprintln!(
                "Created {} and no guard. Stop every other node that has this key, then either \
                 run `pawl key import-guard` or let the signer recover when it starts. \
                 For a key that has never signed, import it with --unused instead.",
                keystore_file.display()
            );
            println!("{}", key.get_public_key());
        }
        Command::Show { guard: Guard { guard_directory } } => {
            let public_key = read_public_key()?;
            println!("Public key  {public_key}");
            println!("Guard       {}", describe_guard(&public_key, &guard_directory));
        }
        Command::Register { owner, output, password, .. } => {
            let owner = owner.unwrap_or(pawl_bitcoin::ANY_OWNER);
            let (_, key) = unlock_keystore(&keystore_file, password.password_file.as_deref())?;
            let registration = create_registration(&key, &owner);
            let file = serde_json::json!({ "owner": owner, "registration": registration });
            write_private_file(&output, format!("{file:#}\n").as_bytes())?;
            eprintln!("Created {}. It holds no secret.", output.display());
        }
        Command::ExportGuard {
            output_file,
            recovery_time,
            password_file,
            guard: Guard { guard_directory },
        } => {
            let unlock_key = |time: SystemTime| {
                let (_, key) = unlock_keystore(&keystore_file, password_file.as_deref())?;
                anyhow::Ok((key, time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?))
            };
            let signing = recovery_time.map(unlock_key).transpose()?;
            let is_lost = export_guard(
                &read_public_key()?,
                signing.as_ref(),
                &guard_directory,
                &output_file,
            )?;
            let usage = match signing {
                _ if is_lost => {
                    "the guard is missing or stale, so the file only admits the key to a recovery"
                }
                Some(_) => "publish it for the recovery",
                None => "import it once, or repeat with --recovery-time for a recovery",
            };
            eprintln!(
                "Created {}; {usage}. {} will not sign again.",
                output_file.display(),
                guard_directory.display()
            );
        }
        Command::RenewGuard {
            genesis_file,
            previous_genesis,
            guard: Guard { guard_directory },
        } => {
            let genesis = read_any_genesis_file(&genesis_file)?;
            let previous = previous_genesis.as_deref().map(read_any_genesis_file).transpose()?;
            let chain_id =
                renew_guard(&read_public_key()?, &genesis, previous.as_ref(), &guard_directory)?;
            eprintln!("{} now signs on chain {}.", guard_directory.display(), chain_id);
        }
        Command::ImportGuard { input_file, guard: Guard { guard_directory } } => {
            import_guard(&read_public_key()?, &input_file, &guard_directory)?;
            eprintln!(
                "Created {}. Delete {}: it is stale once the signer runs.",
                guard_directory.display(),
                input_file.display()
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The guard of a running signer is locked, which is a state to report and not a failure.
fn describe_guard(public_key: &PublicKey, guard_directory: &Path) -> String {
    match read_guard(public_key, guard_directory) {
        Ok(Some(record)) => format!(
            "{}, last signed checkpoint {}",
            format_state(record.status),
            record.get_last_signed_height()
        ),
        Ok(None) => format!("missing from {}", guard_directory.display()),
        Err(error) => format!("unavailable: {error:#}"),
    }
}
