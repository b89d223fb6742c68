//! Asks the node for the blocks that a proposal or the reports name.

use std::time::Duration;

use pawl_certificate::{Hash, MemberIndex};

use crate::{VoterOutput, outbox::Outbox, view::View};

/// How often a missing block is requested again.
pub(super) const FETCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct BlockFetcher {
    /// The block that was requested last, and when.
    last_fetch: Option<(Hash, Duration)>,
}

impl BlockFetcher {
    /// Asks the node for a block, unless it has just been asked for it.
    pub fn fetch_block(
        &mut self,
        view: &View,
        hash: Hash,
        source: MemberIndex,
        outbox: &mut Outbox,
    ) {
        let is_recent = |(last_hash, time)| last_hash == hash && view.now < time + FETCH_INTERVAL;
        if !self.last_fetch.is_some_and(is_recent) {
            self.last_fetch = Some((hash, view.now));
            let source = (!view.is_own(source)).then(|| view.get_key(source));
            outbox.push_output(VoterOutput::FetchBlock { hash, source });
        }
    }
}
