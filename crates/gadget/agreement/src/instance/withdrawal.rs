//! When a signer gives up a required block that it cannot fetch. Rule I9.
//!
//! The honest members of the parent's prepare quorum hold the block, and every quorum of the same
//! committee includes one of them. So within a term only the loss of their disks permits a withdrawal.
//! A new committee need not hold the block, and there the timeout lets it arrive.

use std::time::Duration;

use pawl_finality::{BlockState, WorkChain};
use pawl_store::StoreResult;

use crate::{outbox::Outbox, view::View};

/// Two round trips, for the headers and the bodies, at the greatest message delay that P6 allows.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct WithdrawalTimer {
    /// Since this time, the signer has had links to a quorum and has lacked the parent's required block.
    missing_since: Option<Duration>,
}

impl WithdrawalTimer {
    /// Returns whether this signer proposes and accepts a withdrawal.
    pub fn poll_expiry(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        let is_missing = match view.context.parent.required_block {
            Some(hash) if view.context.allows_withdrawal() => {
                chain.get_block_state(&hash)? == BlockState::Missing && view.can_reach_quorum()
            }
            _ => false,
        };
        self.missing_since = is_missing.then(|| self.missing_since.unwrap_or(view.now));
        let Some(start) = self.missing_since else { return Ok(false) };
        let deadline = start + WITHDRAWAL_TIMEOUT;
        if view.now < deadline {
            outbox.schedule_wakeup(deadline);
        }
        Ok(view.now >= deadline)
    }
}
