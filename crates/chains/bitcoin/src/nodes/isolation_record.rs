//! Stores that the final-only node has had another peer, which the driver forgets at a restart (rule B11).

use std::time::Duration;

use pawl_store::{Batch, Store, StoreResult, Table};

use crate::Context;

const OTHER_PEER_KEY: &[u8] = b"bitcoin/final-only-has-other-peer";
/// A node counts as isolated this long after its last other peer. `-addnode` dials again after 60 s.
pub const ISOLATION_DELAY: Duration = Duration::from_secs(65);

pub(crate) struct IsolationRecord {
    /// The stored value.
    has_other_peer: bool,
    /// The driver's newest report, in any session.
    is_reported_isolated: bool,
    /// The end of the delay that an earlier process has started. It runs again from the start of the first session.
    inherited_delay: InheritedDelay,
}

#[derive(PartialEq)]
enum InheritedDelay {
    AwaitingSession,
    Until(Duration),
    Ended,
}

impl IsolationRecord {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let has_other_peer = store.load(Table::Metadata, OTHER_PEER_KEY)?.unwrap_or(false);
        let inherited_delay =
            if has_other_peer { InheritedDelay::AwaitingSession } else { InheritedDelay::Ended };
        Ok(Self { has_other_peer, is_reported_isolated: true, inherited_delay })
    }

    pub fn record_report(&mut self, is_isolated: bool) {
        self.is_reported_isolated = is_isolated;
    }

    /// Returns whether the node is isolated. The stored value changes only while `is_connected`.
    pub fn update_state(
        &mut self,
        context: &mut Context,
        store: &dyn Store,
        is_connected: bool,
    ) -> StoreResult<bool> {
        match self.inherited_delay {
            InheritedDelay::AwaitingSession if is_connected => {
                self.inherited_delay = InheritedDelay::Until(context.now + ISOLATION_DELAY)
            }
            InheritedDelay::Until(time) if context.now >= time => {
                self.inherited_delay = InheritedDelay::Ended
            }
            _ => {}
        }
        let is_isolated =
            self.is_reported_isolated && self.inherited_delay == InheritedDelay::Ended;
        if is_connected && self.has_other_peer == is_isolated {
            self.has_other_peer = !is_isolated;
            let mut batch = Batch::default();
            batch.put(Table::Metadata, OTHER_PEER_KEY, &self.has_other_peer);
            store.write(batch)?;
            context.persistence.request_sync();
        }
        Ok(is_isolated)
    }
}
