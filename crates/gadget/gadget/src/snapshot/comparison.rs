//! Compares the stored history with that of a peer whose snapshot may replace it. Rule N8.

use pawl_certificate::{Certificate, SignatureScheme};
use pawl_finality::{certificate_chain::CertificateChain, trusted_history::CheckpointId};
use pawl_store::StoreResult;

/// What a peer's certificate shows about the stored one of its height.
pub(super) enum Comparison {
    /// They are equal, or none is stored.
    Consistent,
    /// It names another committee, so the histories already differ at an earlier handoff.
    OtherCommittee,
    /// The stored committee has not signed it.
    Invalid,
    /// The stored committee has signed both it and this stored checkpoint.
    Conflicting(CheckpointId),
}

pub(super) fn compare_certificate(
    chain: &CertificateChain,
    scheme: &dyn SignatureScheme,
    other: &Certificate,
) -> StoreResult<Comparison> {
    let height = other.checkpoint.height;
    let own = chain.get_certificate(height)?.filter(|_| height <= chain.get_newest().height);
    let Some(own) = own.map(|it| it.checkpoint).filter(|own| *own != other.checkpoint) else {
        return Ok(Comparison::Consistent);
    };
    if own.committee_hash != other.checkpoint.committee_hash {
        return Ok(Comparison::OtherCommittee);
    }
    Ok(match chain.get_committee(height)? {
        Some(committee) if other.clone().verify(scheme, &committee).is_ok() => {
            Comparison::Conflicting(CheckpointId::from_checkpoint(&own))
        }
        _ => Comparison::Invalid,
    })
}
