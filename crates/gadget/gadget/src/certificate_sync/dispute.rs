//! Searches a peer's chain for a certificate that conflicts with this node's (rule R3).
//!
//! Long after two chains have diverged, each has committees that the other cannot check. The first
//! height at which they differ still has a common committee, and a binary search finds it.

use pawl_certificate::VerifyError;
use pawl_finality::certificate_chain::Outcome;
use pawl_peers::PeerStatus;
use pawl_store::StoreResult;

use crate::CheckpointChain;

/// The heights `agreed_height + 1..=differing_height`, which hold the first difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SearchRange {
    pub agreed_height: u64,
    pub differing_height: u64,
}

impl SearchRange {
    /// Applies the `outcome` of the peer's certificate at `height`. `None` if that ends the search.
    /// Only such an outcome has cost a pairing.
    pub fn narrow_range(self, height: u64, outcome: &Outcome, has_conflict: bool) -> Option<Self> {
        match outcome {
            Outcome::Known if !has_conflict => Some(Self { agreed_height: height, ..self }),
            Outcome::Invalid(error) if is_foreign_committee(error) => {
                Some(Self { differing_height: height - 1, ..self })
            }
            _ => None,
        }
    }

    /// Returns the height to ask for next. `None` if the range is empty.
    pub fn get_midpoint(self) -> Option<u64> {
        (self.agreed_height < self.differing_height)
            .then(|| (self.agreed_height + 1).midpoint(self.differing_height))
    }
}

/// Returns whether `error` refused a certificate only for naming another committee than this chain's.
/// If its sender is honest, their chains already differ at the height before.
pub(super) fn is_foreign_committee(error: &VerifyError) -> bool {
    matches!(error, VerifyError::HashMismatch { field: "committee_hash", .. })
}

/// Returns a height at which the certificate of the peer with `status` should be fetched.
pub(super) fn find_disputed_height(
    checkpoints: &CheckpointChain,
    status: &PeerStatus,
) -> StoreResult<Option<u64>> {
    let height = status.checkpoint_height;
    if let Some(conflict) = checkpoints.certificates.get_conflict() {
        // Only two certificates of one height name the double signers (rule C12).
        let own_height = conflict.own.checkpoint.height;
        return Ok((!conflict.has_equal_heights() && own_height <= height).then_some(own_height));
    }
    let own_hash = match height == checkpoints.get_executed().height {
        true => Some(checkpoints.election.get_context().parent_hash),
        false => checkpoints.certificates.get_certificate(height)?.map(|own| own.checkpoint_hash),
    };
    // A certificate of a pruned height is ignored (rule N1), so a search could only close the link.
    let is_retained = height >= checkpoints.certificates.get_first_retained_height().max(1);
    Ok((is_retained && own_hash.is_some_and(|hash| hash != status.checkpoint_hash))
        .then_some(height))
}
