//! Asks the bootstrap peers which checkpoints they keep for good. Rule N10.
//!
//! No other peer is asked or believed, so none can cause a deletion or prevent one.

use std::{collections::BTreeMap, net::SocketAddr, ops::RangeInclusive, time::Duration};

use borsh::BorshSerialize;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{ArchivedRange, HistoryRequest, send_request};
use crate::{Context, RETRANSMIT_DELAY};

/// An older answer permits no deletion, because the peer may have lost its disk since.
const ANSWER_LIFETIME: Duration = Duration::from_secs(600);
/// After an answer that confirms less than was asked, the peer is not dialed for this long.
const REDIAL_DELAY: Duration = Duration::from_secs(60);
/// A search that takes less time is not reported.
const REPORT_DELAY: Duration = Duration::from_secs(10);

/// All times are on the clock of leases, which also runs while the machine is suspended.
#[derive(Default)]
pub(crate) struct Archives {
    answers: BTreeMap<SocketAddr, Answer>,
    requests: BTreeMap<ConnectionId, Request>,
    /// Since when a deletion has waited for a confirmation.
    searching_since: Option<Duration>,
}

struct Request {
    height: u64,
    first_sent_at: Duration,
    last_sent_at: Duration,
}

struct Answer {
    /// The checkpoints of this node's history that the peer keeps.
    heights: Option<RangeInclusive<u64>>,
    is_complete: bool,
    requested_at: Duration,
}

impl Archives {
    /// Returns the first height from `start_height` on that no peer has confirmed with all before it.
    pub fn find_confirmed_end(&self, now: Duration, start_height: u64) -> u64 {
        let answers = self.answers.values().filter(|it| now < it.requested_at + ANSWER_LIFETIME);
        let ranges = answers.filter_map(|it| it.heights.as_ref());
        let ends = ranges.filter(|it| it.contains(&start_height)).map(|it| it.end() + 1);
        ends.max().unwrap_or(start_height)
    }

    /// Returns whether the bootstrap peer at `address` should be dialed.
    pub fn needs_link(&self, now: Duration, address: SocketAddr) -> bool {
        let is_due = |it: &Answer| it.is_complete || now >= it.requested_at + REDIAL_DELAY;
        self.searching_since.is_some() && self.answers.get(&address).is_none_or(is_due)
    }

    pub fn is_search_failing(&self, now: Duration) -> bool {
        self.searching_since.is_some_and(|time| now >= time + REPORT_DELAY)
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.requests.remove(&connection);
    }

    /// While a deletion waits for `blocked_height`, asks each linked bootstrap peer.
    pub fn handle_tick<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        blocked_height: Option<u64>,
    ) {
        let now = context.lease_time;
        self.answers.retain(|_, answer| now < answer.requested_at + ANSWER_LIFETIME);
        let Some(blocked_height) = blocked_height else {
            self.searching_since = None;
            return;
        };
        self.searching_since.get_or_insert(now);
        // A peer that lacks the blocked checkpoint is of no use, whatever else it has.
        for answer in self.answers.values_mut() {
            answer.is_complete &=
                answer.heights.as_ref().is_some_and(|it| *it.start() <= blocked_height);
        }
        let height = context.checkpoints.get_certified_height();
        let links = context.peers.iter().filter(|(_, peer)| peer.is_bootstrap);
        for connection in Vec::from_iter(links.map(|(connection, _)| connection)) {
            let previous = self.requests.get(&connection);
            if previous.is_none_or(|it| now >= it.last_sent_at + RETRANSMIT_DELAY) {
                let (height, first_sent_at) =
                    previous.map_or((height, now), |it| (it.height, it.first_sent_at));
                self.requests
                    .insert(connection, Request { height, first_sent_at, last_sent_at: now });
                send_request(context, connection, HistoryRequest::ArchivedRange { height });
            }
        }
    }

    pub fn receive_answer<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
        range: Option<ArchivedRange>,
    ) -> StoreResult<()> {
        let Some((request, peer)) =
            self.requests.remove(&connection).zip(context.peers.get(connection))
        else {
            return Ok(());
        };
        let mut heights = None;
        // A peer on another history holds no copy of this one.
        if let Some(ArchivedRange { first_height, last_height, last_hash }) = range
            && last_height <= request.height
            && let Some(own) = context.checkpoints.certificates.get_certificate(last_height)?
            && own.checkpoint_hash == last_hash
        {
            heights = Some(first_height..=last_height);
        }
        // A node without a key syncs its newest checkpoints a few seconds late.
        let term_length = context.checkpoints.election.get_context().parameters.term_length;
        let is_complete =
            heights.as_ref().is_some_and(|it| request.height - it.end() < term_length);
        let answer = Answer { heights, is_complete, requested_at: request.first_sent_at };
        self.answers.insert(peer.address, answer);
        Ok(())
    }
}
