//! Selects the links that are asked next for old data, which any peer may have.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_peers::ConnectionId;

use crate::{Context, RETRANSMIT_DELAY};

#[derive(Default)]
pub(super) struct LinkRotation {
    /// The untrusted and the trusted link that were asked last. No number of the former delays the latter.
    asked_links: [Option<ConnectionId>; 2],
    request_at: Duration,
}

impl LinkRotation {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.request_at
    }

    /// Returns the next links in turn, also while one delivers: it may be slow on purpose.
    pub fn select_links<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
    ) -> Vec<ConnectionId> {
        self.request_at = context.now + RETRANSMIT_DELAY;
        for (is_trusted, asked_link) in [false, true].into_iter().zip(&mut self.asked_links) {
            let links = context.peers.iter().filter(|(_, peer)| peer.is_trusted == is_trusted);
            *asked_link = links.map(|(it, _)| it).min_by_key(|it| (Some(*it) <= *asked_link, *it));
        }
        self.asked_links.into_iter().flatten().collect()
    }
}
