//! `pawl genesis recover`.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{self, Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::ConflictEvidence;
use pawl_certificate::{Bls, Committee, PROTOCOL_VERSION, PublicKey};
use pawl_chain::{Genesis, InactiveStatus};
use pawl_node::{
    AnyGenesis, format_state, parse_timestamp, read_any_genesis_file, read_json_file,
    recovery::{
        CheckpointId, ExportClaim, FIRST_GENESIS_FILE_NAME, HISTORY_FILE_NAME, RecoveryRequest,
        RecoveryResult, get_history_path, recover_chain,
    },
    signer_files::read_guard_export,
};

use crate::{
    account::RegistrationFile, genesis_review::check_genesis_time,
    parameter_assignment::assign_parameters,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The genesis of the halted chain
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    genesis_file: PathBuf,
    /// The data directory of a stopped node that has the history to continue
    #[arg(long, value_name = "DIRECTORY", default_value = "data")]
    data_directory: PathBuf,
    /// The files of `pawl key export-guard` from all surviving signers
    #[arg(long = "guard", value_name = "FILE", required = true, num_args = 1..)]
    guard_files: Vec<PathBuf>,
    /// The files of `pawl key register` from the survivors that were staked after the genesis
    #[arg(long = "registration", value_name = "FILE", num_args = 1..)]
    registration_files: Vec<PathBuf>,
    /// The time of the new genesis, such as 2027-01-31T12:00:00Z. All operators give the same one
    #[arg(long, value_parser = parse_timestamp)]
    time: SystemTime,
    /// Replace a parameter, as in `--set stake.trusting_period=7d`. All operators give the same ones
    #[arg(long = "set", value_name = "NAME=VALUE")]
    assignments: Vec<String>,
    /// The last checkpoint to keep. By default, the last of the history and the exports
    #[arg(long, value_name = "HEIGHT:HASH", value_parser = parse_checkpoint)]
    checkpoint: Option<CheckpointId>,
    /// The result or response of `pawl_getConflict`. The keys that signed both certificates forfeit their stake
    #[arg(long = "conflict", value_name = "FILE")]
    conflict_file: Option<PathBuf>,
    /// The keys of signers that the survivors do not trust. Their stake returns to its owners, and cannot resume
    #[arg(long = "unlock", value_name = "PUBLIC_KEY", num_args = 1..)]
    untrusted_keys: Vec<PublicKey>,
    /// Accept a history.jsonl of release 0.2.0 without first-genesis.json. A chain that it omits can never be added
    #[arg(long)]
    allow_incomplete_history: bool,
    /// The directory to create, for genesis.json, committee.json and history.jsonl
    #[arg(long, value_name = "DIRECTORY", default_value = "recovery")]
    output_directory: PathBuf,
}

fn parse_checkpoint(text: &str) -> Result<CheckpointId, String> {
    let (height, hash) = text.split_once(':').ok_or("expected HEIGHT:HASH")?;
    Ok(CheckpointId {
        height: height.parse().map_err(|error| format!("HEIGHT: {error}"))?,
        hash: hash.parse().map_err(|error| format!("HASH: {error}"))?,
    })
}

/// Creates `output_directory` complete or not at all, and returns the new genesis.
pub fn recover_genesis(arguments: &Arguments) -> Result<Genesis> {
    let output_directory = path::absolute(&arguments.output_directory)?;
    ensure!(!output_directory.try_exists()?, "{} already exists", output_directory.display());
    let time_ms = arguments.time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?;
    check_genesis_time(PROTOCOL_VERSION, time_ms).context("--time")?;
    let AnyGenesis::Builtin(genesis) = read_any_genesis_file(&arguments.genesis_file)? else {
        bail!(
            "beside a Bitcoin-family chain, `pawl genesis new --guard` continues a halted network"
        );
    };
    genesis
        .validate()
        .and_then(|()| genesis.verify_registrations(&Bls::default()))
        .context("--genesis-file")?;
    let parent_directory = output_directory.parent().context("--output-directory has no parent")?;
    let temporary_directory = tempfile::tempdir_in(parent_directory)?;
    let staging_directory = temporary_directory.path().join("output");
    fs::create_dir(&staging_directory)?;
    let read_registration = |path: &PathBuf| {
        RegistrationFile::load_for_account(path).map(|it| (it.owner, it.registration))
    };
    let request = RecoveryRequest {
        genesis: *genesis,
        history_file: &get_history_path(&arguments.genesis_file),
        allow_incomplete_history: arguments.allow_incomplete_history,
        data_directory: &arguments.data_directory,
        scratch_directory: &temporary_directory.path().join("state"),
        guard_exports: arguments
            .guard_files
            .iter()
            .map(|path| read_guard_export(path, time_ms))
            .collect::<Result<_>>()?,
        registrations: arguments
            .registration_files
            .iter()
            .map(read_registration)
            .collect::<Result<_>>()?,
        checkpoint: arguments.checkpoint,
        conflict: arguments.conflict_file.as_deref().map(read_conflict).transpose()?,
        untrusted_keys: &arguments.untrusted_keys,
        time_ms,
        change_parameters: &|parameters| assign_parameters(parameters, &arguments.assignments),
    };
    let result = write_file(&staging_directory.join(HISTORY_FILE_NAME), |writer| {
        recover_chain(request, writer)
    })?;
    let committee = result.genesis.create_committee(result.genesis.compute_chain_id());
    write_json(&staging_directory.join("genesis.json"), &result.genesis)?;
    write_json(&staging_directory.join("committee.json"), committee.get_record())?;
    let first_genesis_file = arguments.genesis_file.with_file_name(FIRST_GENESIS_FILE_NAME);
    if first_genesis_file.try_exists()? {
        fs::copy(first_genesis_file, staging_directory.join(FIRST_GENESIS_FILE_NAME))?;
    }
    fs::rename(staging_directory, &output_directory)?;
    print_report(&result);
    print_shares(&result.genesis, &committee);
    eprintln!("Created {}. It holds no secret.", arguments.output_directory.display());
    Ok(result.genesis)
}

fn read_conflict(path: &Path) -> Result<ConflictEvidence> {
    let mut value: serde_json::Value = read_json_file(path)?;
    let result = value.get_mut("result").map(serde_json::Value::take).unwrap_or(value);
    ensure!(!result.is_null(), "{} holds null: that node has seen no conflict", path.display());
    let evidence: ConflictEvidence = serde_json::from_value(result)
        .with_context(|| format!("{} is no result of pawl_getConflict", path.display()))?;
    let height = evidence.own.checkpoint.height;
    if evidence.other.checkpoint.height != height {
        eprintln!(
            "The conflict has certificates of two heights, so it forfeits no stake. To name the double signers, \
             set `own` and `other` to both sides' pawl_getCertificate of one height, at most {height}."
        );
    }
    Ok(evidence)
}

fn write_file<T>(
    path: &Path,
    write_content: impl FnOnce(&mut BufWriter<File>) -> Result<T>,
) -> Result<T> {
    let mut writer = BufWriter::new(File::create(path)?);
    let value = write_content(&mut writer)?;
    writer.into_inner()?.sync_all()?;
    Ok(value)
}

fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    write_file(path, |writer| {
        serde_json::to_writer_pretty(&mut *writer, value)?;
        Ok(writeln!(writer)?)
    })
}

fn print_report(result: &RecoveryResult) {
    let point = result.genesis.recovery.as_ref().expect("the genesis is recovered").point;
    eprintln!("Recovery point: {}:{}", point.checkpoint_height, point.checkpoint_hash);
    for height in &result.adopted_heights {
        eprintln!(
            "Kept checkpoint {height} from a guard export, because it may have been certified."
        );
    }
    for checkpoint in &result.abandoned_checkpoints {
        eprintln!(
            "ABANDONED: checkpoint {checkpoint}, which may have been certified and credited."
        );
    }
    for ExportClaim { checkpoint, public_key, .. } in &result.refuted_claims {
        eprintln!(
            "REFUTED: checkpoint {checkpoint}, which the export of {public_key} records without valid evidence."
        );
    }
    for public_key in &result.unsigned_keys {
        eprintln!(
            "UNSIGNED: the export of {public_key} proves nothing about this chain. That takes a guard that has voted, and `pawl key export-guard --recovery-time`."
        );
    }
    match &result.coverage {
        Some(coverage) => eprintln!("{coverage}"),
        None => eprintln!(
            "RESTS ON TRUST: another history exists, and the exports do not bound its length."
        ),
    }
    for stake in result.genesis.get_inactive_stakes() {
        eprintln!(
            "The stake {} of {} is {}.",
            stake.amount,
            stake.public_key,
            format_state(stake.status)
        );
    }
}

/// The stake that a recovery leaves out raises every survivor's share, also that of a malicious one.
fn print_shares(genesis: &Genesis, committee: &Committee) {
    let active_total: f64 = genesis.stakes.iter().map(|stake| stake.amount.0 as f64).sum();
    let others =
        genesis.get_inactive_stakes().iter().filter(|it| it.status != InactiveStatus::Unlocked);
    let previous_total = active_total + others.map(|stake| stake.amount.0 as f64).sum::<f64>();
    for stake in &genesis.stakes {
        let (key, percent) = (stake.registration.public_key, 100.0 * stake.amount.0 as f64);
        let member = committee.get_record().members.iter().find(|it| it.public_key == key);
        eprintln!(
            "Survivor {key} has {:.1}% of the active stake, after {:.1}% on the halted chain, and {} of {} seats.",
            percent / active_total,
            percent / previous_total,
            member.map_or(0, |member| member.seats),
            committee.get_total_seats()
        );
    }
    eprintln!(
        "The new chain is safe only if the malicious survivors held less than {:.1}% of the halted chain's stake. \
         Suspended stake resumes when its signer runs, unless --unlock names its key.",
        100.0 * active_total / previous_total / 3.0
    );
}
