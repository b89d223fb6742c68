//! Builds the genesis that continues a halted chain. Rules V1 to V7.

mod exports;
mod replay;
mod state;
mod successor;

use std::{io::Write, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use exports::GuardExports;
pub use exports::{Coverage, ExportClaim};
use pawl_api::{ConflictEvidence, RecoveryLine};
use pawl_certificate::{
    Address, Bls, Checkpoint, Committee, Hash, Parameters, PublicKey, RecoveredTree, RecoveryPoint,
    StakeRegistration,
};
use pawl_chain::{Genesis, Recovery, ledger::FinalReader};
use pawl_client::RecoveryHistory;
use pawl_disk::{DiskStore, contains_store, migrate_data_directory};
use pawl_finality::certificate_chain::Conflict;
pub use pawl_finality::trusted_history::CheckpointId;
use pawl_signer::GuardExport;
use replay::Replay;
pub use successor::{
    FIRST_GENESIS_FILE_NAME, HISTORY_FILE_NAME, get_history_path, read_first_chain_id,
};
pub(crate) use successor::{import_history, remove_halted_approvals};

use crate::migration::verify_rows;

pub struct RecoveryRequest<'a> {
    /// The genesis of the halted chain.
    pub genesis: Genesis,
    /// The history file of the halted chain, if that is a recovered one itself.
    pub history_file: &'a Path,
    /// Whether the new chain id may commit to a `history_file` of release 0.2.0 without the first genesis.
    pub allow_incomplete_history: bool,
    /// Holds the chosen history. Its node is stopped.
    pub data_directory: &'a Path,
    /// An empty directory for the replayed state.
    pub scratch_directory: &'a Path,
    /// From [`crate::signer_files::read_guard_export`] with `time_ms`.
    pub guard_exports: Vec<GuardExport>,
    /// With their owners, for the keys that were staked after the genesis.
    pub registrations: Vec<(Address, StakeRegistration)>,
    /// The recovery point. By default it is the last checkpoint of the history and the exports.
    pub checkpoint: Option<CheckpointId>,
    pub conflict: Option<ConflictEvidence>,
    /// The keys whose stake is unlocked, so that it cannot resume.
    pub untrusted_keys: &'a [PublicKey],
    /// The new genesis has this time, or the certified one if that is later.
    pub time_ms: u64,
    /// Returns the parameters of the new chain, given those that follow the recovery point.
    pub change_parameters: &'a dyn Fn(Parameters) -> Result<Parameters>,
}

pub struct RecoveryResult {
    pub genesis: Genesis,
    /// The heights of the kept checkpoints that only an export supplied.
    pub adopted_heights: Vec<u64>,
    /// The checkpoints that may be certified, and that the recovered history lacks.
    pub abandoned_checkpoints: Vec<CheckpointId>,
    /// Those that an export records without valid evidence, and that the other exports exclude.
    pub refuted_claims: Vec<ExportClaim>,
    /// The keys whose export has no signature for the halted chain, and so adds nothing to `coverage`.
    pub unsigned_keys: Vec<PublicKey>,
    /// `None` if a conflict or an abandoned checkpoint shows that another history exists.
    pub coverage: Option<Coverage>,
}

/// Writes the lines of the history file to `history_writer`. They and the genesis depend only on the
/// recovery point, the set of exports, the double signers, the untrusted keys, the parameters and `time_ms`.
pub fn recover_chain(
    mut request: RecoveryRequest<'_>,
    history_writer: &mut impl Write,
) -> Result<RecoveryResult> {
    let (previous, scheme) = (request.genesis, Bls::default());
    let (chain_id, data_directory) = (previous.compute_chain_id(), request.data_directory);
    let mut exports = GuardExports::new(chain_id, request.guard_exports)?;
    ensure!(
        contains_store(data_directory)?,
        "data_directory {} has no chain store",
        data_directory.display()
    );
    migrate_data_directory(data_directory, |rows| verify_rows(rows, &previous, chain_id))?;
    let store = Arc::new(DiskStore::open(request.scratch_directory)?);
    let mut replay =
        Replay::open(&previous, Arc::new(DiskStore::open(data_directory)?), store.clone())?;

    let mut leaves = match &previous.recovery {
        Some(recovery) => {
            let path = request.history_file;
            let history = RecoveryHistory::open(path, chain_id).with_context(|| {
                format!("the halted chain is a recovered one, and needs its {}", path.display())
            })?;
            // With a tree, the halted chain's id already commits to the history.
            let may_be_incomplete = request.allow_incomplete_history || recovery.tree.is_some();
            check_completeness(&history, path, may_be_incomplete)?;
            copy_history(&history, history_writer)?
        }
        None => Vec::new(),
    };
    // Only the option forfeits stake, so that the genesis does not depend on the survivor's directory.
    let has_conflict = request.conflict.is_some() || replay.has_conflict()?;
    let mut double_signers = Vec::new();
    loop {
        let context = replay.get_context();
        let height = context.parent.height + 1;
        if height == context.committee.get_record().first_height {
            exports.verify_claims(&scheme, &context.committee);
        }
        if let Some(evidence) = request.conflict.take_if(|it| it.other.checkpoint.height == height)
        {
            double_signers =
                find_double_signers(&scheme, evidence, &context.committee).context("--conflict")?;
        }
        let Some(checkpoint) =
            find_next_checkpoint(&scheme, &replay, &mut exports, request.checkpoint)?
        else {
            break;
        };
        let entry = replay
            .execute_checkpoint(checkpoint)
            .with_context(|| format!("cannot execute checkpoint {height}"))?;
        exports.match_checkpoint(replay.get_context().parent_hash);
        leaves.push(entry.compute_leaf());
        write_line(history_writer, &RecoveryLine::Entry(Box::new(entry)))?;
    }

    let context = replay.get_context();
    let last = CheckpointId::from_checkpoint(&context.parent);
    let coverage = exports.measure_coverage(&context.committee, last.height);
    let is_open = |claim: &&ExportClaim| coverage.is_open(claim);
    let (open_claims, refuted_claims): (Vec<ExportClaim>, Vec<_>) =
        exports.get_unmatched().iter().partition(is_open);
    match (request.checkpoint, open_claims.first()) {
        (Some(expected), _) => {
            ensure!(last == expected, "--checkpoint is {expected}, but the history has {last}")
        }
        (None, Some(ExportClaim { checkpoint, public_key, is_verified })) => bail!(
            "the guard export of {public_key} records checkpoint {checkpoint}, which the history lacks{}; use that signer's data directory, \
             or abandon the checkpoint with --checkpoint {}:{}",
            if *is_verified { "" } else { " and cannot verify" },
            last.height,
            last.hash
        ),
        (None, None) => {}
    }
    let later_checkpoint = replay.find_later_checkpoint(last.height)?;
    if let Some(checkpoint) = later_checkpoint.filter(|_| request.checkpoint.is_none()) {
        bail!(
            "the data directory records checkpoint {checkpoint}, but lacks the history that leads to it; use the directory of a node that \
             has caught up, or abandon the checkpoint with --checkpoint {}:{}",
            last.height,
            last.hash
        );
    }
    let mut abandoned_checkpoints = Vec::from_iter(
        later_checkpoint.into_iter().chain(open_claims.iter().map(|it| it.checkpoint)),
    );
    abandoned_checkpoints.dedup();
    if let Some(evidence) = request.conflict {
        double_signers =
            find_double_signers(&scheme, evidence, &context.committee).context("--conflict")?;
    }
    let time_ms = request.time_ms.max(context.get_parent_time_ms());

    let (accounts, nonces) = state::read_accounts(&*store)?;
    request.registrations.extend(previous.stakes.into_iter().map(|it| (it.owner, it.registration)));
    let stakes = FinalReader::new(store).list_stakes()?;
    let (stakes, inactive_stakes) = state::partition_stakes(
        stakes,
        &exports,
        &request.registrations,
        &double_signers,
        request.untrusted_keys,
    )?;
    ensure!(
        !stakes.is_empty(),
        "no guard export belongs to a stake that is locked and not forfeited"
    );
    let point =
        RecoveryPoint { chain_id, checkpoint_height: last.height, checkpoint_hash: last.hash };
    let genesis = Genesis {
        name: previous.name,
        parameters: (request.change_parameters)(
            context.parameters.to_version(pawl_certificate::PROTOCOL_VERSION),
        )?,
        accounts,
        stakes,
        time_ms,
        recovery: Some(Recovery {
            point,
            guard_hashes: exports.compute_hashes(),
            nonces,
            inactive_stakes,
            tree: Some(RecoveredTree::new(leaves)),
        }),
        ..Genesis::default()
    };
    genesis
        .validate()
        .context("the new genesis is invalid; --set NAME=VALUE replaces a parameter")?;
    write_line(
        history_writer,
        &RecoveryLine::Link(genesis.create_recovery_link().expect("recovery is set")),
    )?;
    let mut adopted_heights = Vec::new();
    for height in (1..=last.height).rev() {
        if replay.load_certificate(height)?.is_some() {
            break;
        }
        adopted_heights.insert(0, height);
    }
    Ok(RecoveryResult {
        genesis,
        adopted_heights,
        coverage: (!has_conflict && abandoned_checkpoints.is_empty()).then_some(coverage),
        abandoned_checkpoints,
        refuted_claims,
        unsigned_keys: exports.list_unsigned_keys(),
    })
}

/// Fails unless `history` starts at the first genesis beside `path`. If `may_be_incomplete`, that file is optional.
fn check_completeness(
    history: &RecoveryHistory,
    path: &Path,
    may_be_incomplete: bool,
) -> Result<()> {
    let first_chain_id = read_first_chain_id(path)?;
    if may_be_incomplete && first_chain_id.is_none() {
        return Ok(());
    }
    history.check_first_chain(first_chain_id).map_err(|error| {
        anyhow!(
            "{}: {error}. If those files are lost, give --allow-incomplete-history without a {FIRST_GENESIS_FILE_NAME}; \
             an omitted chain can then never be added",
            path.display()
        )
    })
}

/// Writes the lines of `history`, and returns the leaves of its entries.
fn copy_history(history: &RecoveryHistory, writer: &mut impl Write) -> Result<Vec<Hash>> {
    let mut entries = history.read_entries(0)?;
    for link in history.list_links() {
        for entry in entries.by_ref().take(link.point.checkpoint_height as usize) {
            write_line(writer, &RecoveryLine::Entry(Box::new(entry?)))?;
        }
        write_line(writer, &RecoveryLine::Link(link))?;
    }
    Ok(history.get_leaves().to_vec())
}

/// Returns the verified child of the replay's newest checkpoint, unless that is at the height of `last`.
fn find_next_checkpoint(
    scheme: &Bls,
    replay: &Replay,
    exports: &mut GuardExports,
    last: Option<CheckpointId>,
) -> Result<Option<Checkpoint>> {
    let context = replay.get_context();
    let height = context.parent.height + 1;
    if last.is_some_and(|last| last.height < height) {
        return Ok(None);
    }
    let Some(certificate) = replay.load_certificate(height)? else {
        let is_selected = |child: &Checkpoint| {
            last.is_none_or(|last| last.height > height || last.hash == child.compute_hash())
        };
        return Ok(exports.find_child(scheme, context, is_selected));
    };
    let certificate = certificate
        .verify(scheme, &context.committee)
        .with_context(|| format!("the stored certificate {height}"))?;
    exports.observe_signatures(&certificate, &context.committee);
    Ok(Some(certificate.into_inner().checkpoint))
}

/// Returns none for certificates of consecutive heights, which do not show who signed twice.
fn find_double_signers(
    scheme: &Bls,
    evidence: ConflictEvidence,
    committee: &Committee,
) -> Result<Vec<PublicKey>> {
    let (own, other) = (&evidence.own.checkpoint, &evidence.other.checkpoint);
    if own.height.checked_add(1) == Some(other.height) && other.parent_hash != own.compute_hash() {
        evidence.other.verify(scheme, committee)?;
        return Ok(Vec::new());
    }
    let conflict = Conflict {
        own: evidence.own.verify(scheme, committee)?.into_inner(),
        other: evidence.other.verify(scheme, committee)?.into_inner(),
        committee: committee.get_record().clone(),
    };
    ensure!(
        conflict.has_equal_heights()
            && conflict.own.checkpoint_hash != conflict.other.checkpoint_hash,
        "expected certificates for two different checkpoints of one height"
    );
    Ok(conflict.find_double_signers().members.iter().map(|member| member.public_key).collect())
}

fn write_line(writer: &mut impl Write, line: &RecoveryLine) -> Result<()> {
    serde_json::to_writer(&mut *writer, line)?;
    Ok(writeln!(writer)?)
}
