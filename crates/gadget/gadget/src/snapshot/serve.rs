//! Answers a peer's requests for a snapshot.

use pawl_certificate::{Certificate, CommitteeRecord, Hash};
use pawl_finality::{
    accumulator::{load_path, load_peaks},
    certificate_chain::CertificateChain,
    election::TermStartState,
    leaves::LeafProof,
};
use pawl_store::{StoreResult, Table};

use super::{
    Manifest, ManifestPage, SnapshotRequest, SnapshotResponse, manifest::MAX_PAGE_HANDOFFS,
};
use crate::{CheckpointChain, RESPONSE_TARGET_BYTES, count_bytes};

pub(crate) fn answer_request(
    checkpoints: &CheckpointChain,
    request: SnapshotRequest,
) -> StoreResult<SnapshotResponse> {
    let response = match request {
        SnapshotRequest::Checkpoint { height } => {
            load_checkpoint(&checkpoints.certificates, height, 0)?
                .map(|it| SnapshotResponse::Checkpoint(Box::new(it)))
        }
        SnapshotRequest::Manifest { trusted_term } => {
            load_page(checkpoints, trusted_term)?.map(SnapshotResponse::Manifest)
        }
        SnapshotRequest::Leaf { height, size } if size <= checkpoints.get_executed().height => {
            LeafProof::load(&*checkpoints.store, height, size)?.map(SnapshotResponse::Leaf)
        }
        SnapshotRequest::Leaf { .. } => None,
        SnapshotRequest::Chunks(hashes) => load_chunks(checkpoints, &hashes)?,
    };
    Ok(response.unwrap_or(SnapshotResponse::Unavailable))
}

/// Returns the certificate at `height`, and the record for the height `record_offset` above it.
fn load_checkpoint(
    chain: &CertificateChain,
    height: u64,
    record_offset: u64,
) -> StoreResult<Option<(Certificate, CommitteeRecord)>> {
    let Some(certificate) = chain.get_certificate(height)? else { return Ok(None) };
    Ok(chain
        .get_committee(height + record_offset)?
        .map(|it| (certificate, it.get_record().clone())))
}

/// Returns the newest snapshot whose root this node has executed.
fn load_manifest(checkpoints: &CheckpointChain) -> StoreResult<Option<Manifest>> {
    let CheckpointChain { certificates: chain, election, store, .. } = checkpoints;
    let root_offset = election.get_context().parameters.term_length / 2 + 1;
    let mut snapshots = checkpoints.get_snapshot_archive().snapshots.iter();
    let executed_height = checkpoints.get_executed().height;
    let snapshot = snapshots.rfind(|it| it.height + root_offset <= executed_height);
    // After a long catch-up, the stored snapshots may precede the retained history.
    let Some(snapshot) = snapshot.filter(|it| it.height + 1 >= chain.get_first_retained_height())
    else {
        return Ok(None);
    };
    let Some(((handoff, previous_committee), (root_certificate, committee))) = load_checkpoint(
        chain,
        snapshot.height,
        0,
    )?
    .zip(load_checkpoint(chain, snapshot.height + root_offset, 0)?) else {
        return Ok(None);
    };
    let Some(stake_table) = election.get_stake_table(committee.term + 1)? else { return Ok(None) };
    let election = TermStartState {
        committee,
        stake_table,
        pending_announcement: snapshot.pending_announcement,
        accumulator_peaks: load_peaks(&**store, 0, snapshot.height)?,
    };
    Ok(Some(Manifest {
        handoff,
        previous_committee,
        root_certificate,
        election,
        chunk_hashes: snapshot.chunk_hashes.clone(),
    }))
}

fn load_page(
    checkpoints: &CheckpointChain,
    trusted_term: u64,
) -> StoreResult<Option<ManifestPage>> {
    let Some(manifest) = load_manifest(checkpoints)? else { return Ok(None) };
    let term_length = checkpoints.election.get_context().parameters.term_length;
    let (term, mut page) = (manifest.election.committee.term, ManifestPage::default());
    let mut byte_count = 0;
    for term in trusted_term..term {
        if page.handoffs.len() == MAX_PAGE_HANDOFFS || byte_count > RESPONSE_TARGET_BYTES {
            return Ok(Some(page));
        }
        let handoff = load_checkpoint(&checkpoints.certificates, (term + 1) * term_length, 1)?;
        let Some(handoff) = handoff else { return Ok(None) };
        byte_count += count_bytes(&handoff);
        page.handoffs.push(handoff);
    }
    if trusted_term > term {
        let (height, size) =
            (manifest.root_certificate.checkpoint.height, trusted_term.saturating_mul(term_length));
        if !(height + 1..=checkpoints.get_executed().height).contains(&size) {
            return Ok(None);
        }
        page.accumulator_path = load_path(&*checkpoints.store, height, size)?;
    }
    Ok(Some(ManifestPage { manifest: Some(Box::new(manifest)), ..page }))
}

fn load_chunks(
    checkpoints: &CheckpointChain,
    hashes: &[Hash],
) -> StoreResult<Option<SnapshotResponse>> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        match checkpoints.store.load::<Vec<u8>>(Table::SnapshotChunks, &hash.0)? {
            Some(chunk) if byte_count <= RESPONSE_TARGET_BYTES => {
                byte_count += chunk.len();
                chunks.push(chunk);
            }
            _ => break,
        }
    }
    Ok((!chunks.is_empty()).then_some(SnapshotResponse::Chunks(chunks)))
}
