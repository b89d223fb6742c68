//! Limits the replies to messages for another height or round. Rule A14.

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::PublicKey;

/// A member gets at most one hint of each kind in this time, and none for being less far behind.
pub(crate) const HINT_INTERVAL: Duration = Duration::from_secs(1);

/// Where a member is, relative to this voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hint {
    Ahead,
    Behind,
}

#[derive(Debug, Default)]
pub(crate) struct HintLimiter {
    hints: BTreeSet<(Hint, PublicKey)>,
    expires_at: Duration,
}

impl HintLimiter {
    /// Returns whether a hint about `member` is due. Each member has its own quota.
    pub fn take_hint(&mut self, hint: Hint, member: PublicKey, now: Duration) -> bool {
        if now >= self.expires_at {
            self.hints.clear();
            self.expires_at = now + HINT_INTERVAL;
        }
        self.hints.insert((hint, member))
    }
}
