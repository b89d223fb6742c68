//! Learns from peers what this node lacks, and fetches it: certificates first, then headers, then bodies.
//!
//! Each peer has its own short queue of offers and at most one fetch in progress, so a slow or
//! malicious peer delays only what nobody else offers.

mod dispute;
mod fetch;
mod headers;
mod import;
mod offer;
mod schedule;
pub(crate) mod serve;
mod trusted;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use fetch::Fetch;
pub(crate) use import::{Provenance, relay_certificate};
use offer::Offer;
use pawl_api::RefusedFork;
use pawl_certificate::Hash;
use pawl_finality::certificate_chain::CertificateBatch;

use crate::{ConnectionId, RequestId, peers::Peers, state::ChainState};

/// Upper bound on the blocks that the voter is waiting for.
const MAX_NEEDS: usize = 8;
/// How long a needed block is sought after the voter last asked for it.
const NEED_LIFETIME: Duration = Duration::from_secs(20);
/// A peer that was not asked for this long is treated like one that was never asked.
const FETCH_ORDER_RETENTION: Duration = Duration::from_secs(600);

pub(crate) struct Context<'a> {
    pub now: Duration,
    pub state: &'a mut ChainState,
    pub peers: &'a mut Peers,
}

/// What one peer offers and is being asked for.
#[derive(Default)]
struct Source {
    /// Blocks that the peer has and this node lacks, oldest first.
    offers: VecDeque<Offer>,
    /// The newest blocks from this peer that fork below the checkpoint.
    refused_blocks: VecDeque<Hash>,
    /// A height at which the peer's checkpoint differs from this node's.
    disputed_height: Option<u64>,
    fetch: Option<Fetch>,
    /// No fetch starts before this time, after a failed one.
    retry_at: Duration,
    /// No offer is fetched before this time, after the peer made this node fetch dead blocks.
    quota_at: Duration,
    last_fetch_at: Duration,
}

impl Source {
    /// Returns whether the default would serve as well. Every scheduling pass visits every source,
    /// and a signer has hundreds of peers.
    fn is_unused(&self, now: Duration) -> bool {
        self.offers.is_empty()
            && self.refused_blocks.is_empty()
            && self.disputed_height.is_none()
            && self.fetch.is_none()
            && now >= self.retry_at.max(self.quota_at)
            && (self.last_fetch_at.is_zero() || now >= self.last_fetch_at + FETCH_ORDER_RETENTION)
    }
}

/// A block that a proposal or a requirement names.
struct Need {
    hash: Hash,
    /// The link to try first.
    connection: Option<ConnectionId>,
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct Synchronizer {
    sources: BTreeMap<ConnectionId, Source>,
    needs: VecDeque<Need>,
    /// An upper bound on the certified heights that peers claim.
    claimed_height: u64,
    /// The next certificates and their sender. They are verified while earlier ones execute.
    deferred_batch: Option<(ConnectionId, CertificateBatch)>,
    next_request_id: RequestId,
    /// No fetch of headers starts before this time, unless bodies arrive first.
    download_at: Duration,
    /// The same for offers far above the tip, which only another such offer defers.
    distant_download_at: Duration,
    /// When [`Self::advance`] has something to do.
    deadline: Option<Duration>,
    has_new_data: bool,
    refused_forks: Vec<RefusedFork>,
}

impl Synchronizer {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Makes the next [`Self::advance`] look for work.
    pub fn wake(&mut self) {
        self.deadline = Some(Duration::ZERO);
    }

    fn wake_at(&mut self, time: Duration) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Records that a peer claims to hold the certificate at `height`.
    pub fn note_certified_height(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        height: u64,
    ) {
        let Some(peer) = context.peers.get_mut(connection) else { return };
        peer.certified_height = peer.certified_height.max(height);
        self.claimed_height = self.claimed_height.max(height);
        if height > context.state.get_checkpoint().height {
            self.wake();
        }
    }

    pub fn note_new_data(&mut self) {
        self.has_new_data = true;
        self.wake();
    }

    /// Returns whether a block or certificate was stored since the last call.
    pub fn take_new_data(&mut self) -> bool {
        mem::take(&mut self.has_new_data)
    }

    pub fn get_refused_forks(&self) -> &[RefusedFork] {
        &self.refused_forks
    }

    pub fn remove_source(&mut self, connection: ConnectionId) {
        if self.sources.remove(&connection).is_some_and(|source| source.fetch.is_some()) {
            self.wake();
        }
    }

    /// Fetches the live block `hash` and its past, from any peer and without a quota.
    pub fn need_block(&mut self, now: Duration, hash: Hash, connection: Option<ConnectionId>) {
        let expires_at = now + NEED_LIFETIME;
        if let Some(need) = self.needs.iter_mut().find(|need| need.hash == hash) {
            need.expires_at = expires_at;
            return;
        }
        if self.needs.len() == MAX_NEEDS {
            self.needs.pop_front();
        }
        self.needs.push_back(Need { hash, connection, expires_at });
        self.wake();
    }

    /// Returns the blocks that fetches in progress depend on, which must not be discarded.
    pub fn list_pinned_blocks(&self) -> Vec<Hash> {
        let fetches = self.sources.values().filter_map(|source| source.fetch.as_ref());
        fetches.flat_map(Fetch::get_dependencies).copied().collect()
    }
}
