//! Decides whether verified certificates show that a node is behind (rule R4).

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_peers::LEASE_DURATION;

use crate::Context;

/// A node is not behind merely because a certificate has awaited execution for this long.
const TOLERATED_LAG: Duration = Duration::from_secs(2);
/// The same for this many certificates.
pub(crate) const TOLERATED_LAG_HEIGHTS: u64 = 2;

#[derive(Default)]
pub(crate) struct LagMonitor {
    /// Since when there has been a certificate that is not executed.
    unexecuted_since: Option<Duration>,
    /// When a certificate last proved the lag, or could not have because the history had expired.
    /// `None` once the node has reached its trusted peers.
    proven_at: Option<Duration>,
}

impl LagMonitor {
    /// Must be called after each input, which may have been a certificate, and after each execution.
    pub fn observe_heights<M: BorshSerialize + Clone>(&mut self, context: &Context<M>) {
        if self.is_lag_proven(context) || context.checkpoints.certificates.get_expiry().is_some() {
            self.proven_at = Some(context.now);
        } else if self.find_target_height(context).is_none() {
            self.proven_at = None;
        }
        let is_unexecuted = count_proven_successors(context) > 0;
        self.unexecuted_since = is_unexecuted.then(|| self.unexecuted_since.unwrap_or(context.now));
    }

    /// Returns the height that the node must execute, if it is behind.
    ///
    /// A certificate proves a lag only within one term. Between two such proofs the claims of trusted
    /// peers count, for at most `LEASE_DURATION`: a false lease would otherwise hold at each handoff,
    /// and after a correction of the wall clock that ends an expiry.
    pub fn find_target_height<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
    ) -> Option<u64> {
        if self.is_lag_proven(context) {
            return Some(context.checkpoints.certificates.get_proven_height());
        }
        self.proven_at.filter(|time| context.now <= *time + LEASE_DURATION)?;
        let trusted_peers = context.peers.iter().filter(|(_, peer)| peer.is_trusted);
        let claimed_height = trusted_peers.map(|(_, peer)| peer.status_height).max();
        claimed_height.filter(|height| *height > context.checkpoints.get_executed().height)
    }

    fn is_lag_proven<M>(&self, context: &Context<M>) -> bool {
        count_proven_successors(context) > TOLERATED_LAG_HEIGHTS
            || self.unexecuted_since.is_some_and(|since| context.now > since + TOLERATED_LAG)
    }
}

fn count_proven_successors<M>(Context { checkpoints, .. }: &Context<M>) -> u64 {
    checkpoints.certificates.get_proven_height().saturating_sub(checkpoints.get_executed().height)
}
