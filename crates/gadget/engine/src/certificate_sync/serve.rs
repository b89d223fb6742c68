//! Answers a peer's request for certificates.

use pawl_store::StoreResult;

use crate::{
    CertificatePage, CheckpointChain, MAX_RESPONSE_CERTIFICATES, RESPONSE_TARGET_BYTES, count_bytes,
};

/// Returns the certificates from `height` on, or an empty page if this node has none.
pub(super) fn load_page(
    checkpoints: &CheckpointChain,
    height: u64,
) -> StoreResult<CertificatePage> {
    let (chain, mut page, mut byte_count) =
        (&checkpoints.certificates, CertificatePage::default(), 0);
    if !(1..=checkpoints.get_certified_height()).contains(&height) {
        return Ok(page);
    }
    for certificate in chain.scan_certificates(height, MAX_RESPONSE_CERTIFICATES)? {
        let height = certificate.checkpoint.height;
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
