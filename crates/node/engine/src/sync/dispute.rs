//! Searches a peer's chain for a certificate that conflicts with this node's (rule R3).
//!
//! Long after two chains have diverged, each has committees that the other cannot check. The first
//! height at which they differ still has a common committee, and a binary search finds it.

use pawl_certificate::{Certificate, Hash, VerifyError};
use pawl_finality::certificate_chain::Outcome;
use pawl_store::StoreResult;

use super::{
    Context, Synchronizer,
    fetch::{Goal, Progress, Step},
};
use crate::{ConnectionId, Event, Request};

/// Returns whether `error` refused a certificate only for naming another committee than this chain's.
/// If its sender is honest, their chains already differ at the height before.
pub(super) fn is_foreign_committee(error: &VerifyError) -> bool {
    matches!(error, VerifyError::HashMismatch { field: "committee_hash", .. })
}

/// Reports a certificate with the outcome `Expired`, and closes the link to its sender.
pub(super) fn refuse_expired_conflict(
    context: &mut Context<'_>,
    connection: ConnectionId,
    (height, checkpoint_hash): (u64, Hash),
) {
    context.peers.emit(Event::ConflictIgnored { height, checkpoint_hash });
    context.peers.disconnect(connection, format!("its chain differs at the old height {height}"));
}

impl Synchronizer {
    /// Starts a search with each disputing peer, also after a halt.
    pub(super) fn schedule_disputes(&mut self, context: &mut Context<'_>) {
        let disputing = self.sources.iter().filter(|(_, source)| source.disputed_height.is_some());
        for connection in Vec::from_iter(disputing.map(|(connection, _)| *connection)) {
            if self.is_available(context.now, connection)
                && let Some(height) =
                    self.sources.entry(connection).or_default().disputed_height.take()
            {
                let step = Step::Probe { agreed_height: 0, differing_height: height };
                let request = (step, Request::Certificates { height });
                self.start_fetch(context, connection, Goal::Dispute, request);
            }
        }
    }
}

/// Narrows the heights `agreed_height + 1..=differing_height` with the peer's `certificate` for one
/// of them. Only an outcome that ends the search costs a pairing.
pub(super) fn receive_probe(
    context: &mut Context<'_>,
    connection: ConnectionId,
    (mut agreed_height, mut differing_height): (u64, u64),
    certificate: Certificate,
) -> StoreResult<Progress> {
    let (certificates, height) = (&mut context.state.certificates, certificate.checkpoint.height);
    let hash = certificate.checkpoint_hash;
    match certificates.add_certificate(certificate)? {
        Outcome::Known if certificates.get_conflict().is_none() => agreed_height = height,
        Outcome::Invalid(error) if is_foreign_committee(&error) => differing_height = height - 1,
        Outcome::Invalid(error) => {
            return Ok(Progress::Invalid(format!("invalid certificate: {error}")));
        }
        Outcome::Expired => {
            refuse_expired_conflict(context, connection, (height, hash));
            return Ok(Progress::Complete);
        }
        _ => return Ok(Progress::Complete),
    }
    if agreed_height == differing_height {
        let reason = format!("invalid certificate chain: it breaks after height {agreed_height}");
        return Ok(Progress::Invalid(reason));
    }
    let height = (agreed_height + 1).midpoint(differing_height);
    let step = Step::Probe { agreed_height, differing_height };
    Ok(Progress::Continue(step, Request::Certificates { height }))
}
