//! Answers a peer's request for certificates.

use std::{mem, sync::Arc};

use borsh::BorshSerialize;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use crate::{
    CertificatePage, CheckpointChain, Context, MAX_RESPONSE_CERTIFICATES, Message,
    RESPONSE_TARGET_BYTES, count_bytes, lag::TOLERATED_LAG_HEIGHTS,
};

/// Sends a peer that is behind the newest certificate that it can verify, which overrides a false lease
/// (rule R4). A small lag counts only if no announcement in transit explains it.
pub(super) fn prove_lag<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    connection: ConnectionId,
) -> StoreResult<()> {
    let Some(peer) = context.peers.get_mut(connection) else { return Ok(()) };
    let (chain, peer_height) = (&context.checkpoints.certificates, peer.certified_height);
    let newest_height = chain.get_newest().height;
    let expected_height = mem::replace(&mut peer.expected_height, newest_height);
    if peer_height
        < expected_height.clamp(newest_height.saturating_sub(TOLERATED_LAG_HEIGHTS), newest_height)
        && let Some(certificate) =
            chain.get_certificate(newest_height.min(chain.find_term_end(peer_height + 1)))?
    {
        context.peers.send(connection, Message::Certificate(Arc::new(certificate)));
    }
    Ok(())
}

/// Returns the certificates from `height` on, or an empty page if this node has none.
pub(super) fn load_page(
    checkpoints: &CheckpointChain,
    height: u64,
) -> StoreResult<CertificatePage> {
    let (chain, mut page, mut byte_count) =
        (&checkpoints.certificates, CertificatePage::default(), 0);
    let heights = chain.get_first_retained_height().max(1)..=checkpoints.get_certified_height();
    if !heights.contains(&height) {
        return Ok(page);
    }
    for certificate in chain.scan_certificates(height, MAX_RESPONSE_CERTIFICATES)? {
        let height = certificate.checkpoint.height;
        // Snapshot sync stores handoffs ahead of the chain.
        if !heights.contains(&height) {
            break;
        }
        if chain.is_first_of_term(height)
            && let Some(committee) = chain.get_committee(height)?
        {
            if byte_count > RESPONSE_TARGET_BYTES {
                break;
            }
            byte_count += count_bytes(committee.get_record());
            page.committees.push(committee.get_record().clone());
        }
        page.certificates.push(certificate);
    }
    Ok(page)
}
