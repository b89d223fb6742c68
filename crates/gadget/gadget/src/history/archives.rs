//! Asks the bootstrap peers which checkpoints they keep for good. Rule N10.
//!
//! No other peer is asked or believed, so none can cause a deletion or prevent one. A claim counts only
//! after a [`Challenge`], and only together with a second archive's, if the operator has listed two.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::RangeInclusive,
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_peers::{ConnectionId, NodeId, Peer};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    ArchivedRange, HistoryRequest,
    challenge::{Challenge, Challenger},
    send_request,
};
use crate::{Context, REQUEST_TIMEOUT, RETRANSMIT_DELAY};

/// An older answer permits no deletion, because the peer may have lost its disk since.
const ANSWER_LIFETIME: Duration = Duration::from_secs(600);
/// After an answer that confirms less than was asked, the peer is not dialed for this long.
const REDIAL_DELAY: Duration = Duration::from_secs(60);
/// A search that takes less time is not reported.
const REPORT_DELAY: Duration = Duration::from_secs(10);

const KNOWN_ARCHIVES_KEY: &[u8] = b"retention/v1/known_archives";
const ALIASES_KEY: &[u8] = b"retention/v1/archive_aliases";

/// All times are on the clock of leases, which also runs while the machine is suspended.
pub(crate) struct Archives<M> {
    challenger: Challenger<M>,
    answers: BTreeMap<SocketAddr, Answer>,
    requests: BTreeMap<ConnectionId, Request>,
    /// The answers that count once their challenge is complete.
    claims: BTreeMap<ConnectionId, (Answer, Challenge<M>)>,
    /// The first height of each peer that has passed a challenge. Neither a restart nor a later answer
    /// removes one, because an archive that has lost its disk answers like a node with a retention.
    known_archives: BTreeMap<SocketAddr, u64>,
    /// Maps the further bootstrap addresses of a process to its first. It is stored, because a
    /// restart changes the ids of a process.
    aliases: BTreeMap<SocketAddr, SocketAddr>,
    bootstrap_addresses: Vec<SocketAddr>,
    /// Since when a deletion has waited for a confirmation.
    searching_since: Option<Duration>,
}

struct Request {
    height: u64,
    blocked_height: u64,
    first_sent_at: Duration,
    last_sent_at: Duration,
}

/// The node id, which the transport has authenticated, and the instance id.
type ProcessId = (NodeId, u64);

fn get_process_id(peer: &Peer) -> ProcessId {
    (peer.node_id, peer.instance_id)
}

struct Answer {
    process_id: ProcessId,
    /// The processes that had started before the challenge, which this one then answered.
    earlier_process_ids: BTreeSet<ProcessId>,
    /// The checkpoints of this node's history that the peer keeps.
    heights: Option<RangeInclusive<u64>>,
    is_complete: bool,
    requested_at: Duration,
    expires_at: Duration,
}

impl Answer {
    /// Returns the last height that it confirms, together with all from `start_height` on.
    fn find_last_height(&self, now: Duration, start_height: u64) -> Option<u64> {
        let heights = self.heights.as_ref().filter(|_| now < self.expires_at)?;
        heights.contains(&start_height).then_some(*heights.end())
    }

    /// Returns whether the two processes have run at the same time, and so have two data directories.
    /// Otherwise one may be a restart of the other, which changes the ids of a node without a key.
    fn is_concurrent_with(&self, other: &Self) -> bool {
        self.process_id != other.process_id
            && self.earlier_process_ids.contains(&other.process_id)
            && other.earlier_process_ids.contains(&self.process_id)
    }
}

impl<M: BorshSerialize + Clone> Archives<M> {
    pub(super) fn open(store: &dyn Store, challenger: Challenger<M>) -> StoreResult<Self> {
        Ok(Self {
            challenger,
            answers: BTreeMap::new(),
            requests: BTreeMap::new(),
            claims: BTreeMap::new(),
            known_archives: store.load(Table::Metadata, KNOWN_ARCHIVES_KEY)?.unwrap_or_default(),
            aliases: store.load(Table::Metadata, ALIASES_KEY)?.unwrap_or_default(),
            bootstrap_addresses: Vec::new(),
            searching_since: None,
        })
    }

    /// Returns the one address by which all addresses of a process are counted.
    fn resolve_alias(&self, address: SocketAddr) -> SocketAddr {
        self.aliases.get(&address).copied().unwrap_or(address)
    }

    /// Joins the addresses at which one process has a link or an answer, and parts those with links to two.
    fn update_aliases(&mut self, context: &Context<M>) -> StoreResult<()> {
        let peers = context.peers.iter().filter(|(_, peer)| peer.is_bootstrap);
        let processes = BTreeMap::from_iter(peers.map(|(_, it)| (it.address, get_process_id(it))));
        let mut aliases = self.aliases.clone();
        aliases.retain(|alias, address| {
            processes
                .get(alias)
                .zip(processes.get(address))
                .is_none_or(|(left, right)| left == right)
        });
        let answers = self.answers.iter().map(|(address, answer)| (*address, answer.process_id));
        let mut first_addresses = BTreeMap::new();
        for (address, process_id) in processes.iter().map(|it| (*it.0, *it.1)).chain(answers) {
            let pair = [*first_addresses.entry(process_id).or_insert(address), address];
            let [target, alias] = pair.map(|it| aliases.get(&it).copied().unwrap_or(it));
            if alias != target {
                aliases.values_mut().filter(|it| **it == alias).for_each(|it| *it = target);
                aliases.insert(alias, target);
            }
        }
        if aliases == self.aliases {
            return Ok(());
        }
        self.aliases = aliases;
        let mut batch = Batch::default();
        batch.put(Table::Metadata, ALIASES_KEY, &self.aliases);
        context.checkpoints.store.write(batch)
    }

    /// Returns the bootstrap peers that have been archives since `height` or earlier.
    fn list_known_archives(&self, height: u64) -> BTreeSet<SocketAddr> {
        let archives = self.known_archives.iter().filter(move |(address, first_height)| {
            **first_height <= height && self.bootstrap_addresses.contains(address)
        });
        archives.map(|(address, _)| self.resolve_alias(*address)).collect()
    }

    /// Yields the answers that confirm `start_height`, each with its address and its last height.
    fn iter_confirmations(
        &self,
        now: Duration,
        start_height: u64,
    ) -> impl Iterator<Item = (SocketAddr, &Answer, u64)> {
        self.answers.iter().filter_map(move |(address, answer)| {
            Some((*address, answer, answer.find_last_height(now, start_height)?))
        })
    }

    /// Returns whether the peer at `address` has confirmed `height` since the start of each other process that has.
    fn is_confirmed_by(&self, now: Duration, address: SocketAddr, height: u64) -> bool {
        let answer = self.answers.get(&address);
        answer.filter(|it| it.find_last_height(now, height).is_some()).is_some_and(|answer| {
            self.iter_confirmations(now, height)
                .all(|(_, other, _)| answer.earlier_process_ids.contains(&other.process_id))
        })
    }

    /// Returns the first height from `start_height` on that too few peers have confirmed with all before it.
    pub fn find_confirmed_end(&self, now: Duration, start_height: u64) -> u64 {
        // With two copies, neither one faulty archive nor one lost disk loses a checkpoint.
        let needs_second_copy = self.list_known_archives(start_height).len() > 1;
        let has_second_copy = |&(address, answer, last_height): &(SocketAddr, &Answer, u64)| {
            self.iter_confirmations(now, start_height).any(
                |(other_address, other, other_height)| {
                    other_height >= last_height
                        && self.resolve_alias(other_address) != self.resolve_alias(address)
                        && answer.is_concurrent_with(other)
                },
            )
        };
        self.iter_confirmations(now, start_height)
            .filter(|it| !needs_second_copy || has_second_copy(it))
            .map(|(_, _, last_height)| last_height + 1)
            .max()
            .unwrap_or(start_height)
    }

    /// Returns a known archive that has not confirmed `height`, if another peer has.
    pub fn find_missing_archive(&self, now: Duration, height: u64) -> Option<SocketAddr> {
        let addresses = self.answers.keys().filter(|it| self.is_confirmed_by(now, **it, height));
        let addresses = BTreeSet::from_iter(addresses.map(|it| self.resolve_alias(*it)));
        let mut archives = self.list_known_archives(height).into_iter();
        archives.find(|it| !addresses.contains(it)).filter(|_| !addresses.is_empty())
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
        self.claims.remove(&connection);
    }

    /// While a deletion waits for `blocked_height`, asks each linked bootstrap peer that has not confirmed it.
    pub fn handle_tick(
        &mut self,
        context: &mut Context<M>,
        blocked_height: Option<u64>,
        bootstrap_addresses: &[SocketAddr],
    ) -> StoreResult<()> {
        let now = context.lease_time;
        bootstrap_addresses.clone_into(&mut self.bootstrap_addresses);
        self.answers.retain(|_, answer| now < answer.expires_at);
        self.claims.retain(|_, (answer, _)| now < answer.requested_at + REQUEST_TIMEOUT);
        for (connection, (_, challenge)) in &mut self.claims {
            challenge.send_due_requests(context, *connection);
        }
        let Some(blocked_height) = blocked_height else {
            self.searching_since = None;
            return Ok(());
        };
        self.update_aliases(context)?;
        self.searching_since.get_or_insert(now);
        // A peer that lacks the blocked checkpoint is of no use, whatever else it has.
        for answer in self.answers.values_mut() {
            answer.is_complete &=
                answer.heights.as_ref().is_none_or(|it| *it.start() <= blocked_height);
        }
        let height = context.checkpoints.get_certified_height();
        let links = context.peers.iter().filter(|(connection, peer)| {
            peer.is_bootstrap
                && !self.claims.contains_key(connection)
                && !self.is_confirmed_by(now, peer.address, blocked_height)
        });
        for connection in Vec::from_iter(links.map(|(connection, _)| connection)) {
            let previous = self.requests.get(&connection);
            if previous.is_none_or(|it| now >= it.last_sent_at + RETRANSMIT_DELAY) {
                let (height, first_sent_at) =
                    previous.map_or((height, now), |it| (it.height, it.first_sent_at));
                let request = Request { height, blocked_height, first_sent_at, last_sent_at: now };
                self.requests.insert(connection, request);
                send_request(context, connection, HistoryRequest::ArchivedRange { height });
            }
        }
        Ok(())
    }

    pub fn receive_answer(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        range: Option<ArchivedRange>,
    ) -> StoreResult<()> {
        let Some((request, (address, process_id))) = self
            .requests
            .remove(&connection)
            .zip(context.peers.get(connection).map(|it| (it.address, get_process_id(it))))
        else {
            return Ok(());
        };
        let mut claimed_heights = None;
        // A peer on another history holds no copy of this one.
        if let Some(ArchivedRange { first_height, last_height, last_hash }) = range
            && last_height <= request.height
            && let Some(own) = context.checkpoints.certificates.get_certificate(last_height)?
            && own.checkpoint_hash == last_hash
        {
            claimed_heights = Some(first_height..=last_height);
        }
        // A node without a key syncs its newest checkpoints a few seconds late.
        let term_length = context.checkpoints.election.get_context().parameters.term_length;
        let is_complete = claimed_heights.as_ref().is_some_and(|it| {
            *it.start() <= request.blocked_height && request.height - it.end() < term_length
        });
        let (requested_at, expires_at) =
            (request.first_sent_at, request.first_sent_at + ANSWER_LIFETIME);
        let create_answer = |heights, earlier_process_ids| Answer {
            process_id,
            earlier_process_ids,
            heights,
            is_complete,
            requested_at,
            expires_at,
        };
        let mut answer = create_answer(None, BTreeSet::new());
        // Without a challenge, a claim can only shorten what the peer has proven.
        if let Some(previous) = self.answers.get(&address)
            && let Some((proven, claimed)) = previous.heights.as_ref().zip(claimed_heights.as_ref())
        {
            let heights = *proven.start().max(claimed.start())..=*proven.end().min(claimed.end());
            (answer.heights, answer.expires_at) = (Some(heights), previous.expires_at);
            if previous.process_id == process_id {
                answer.earlier_process_ids = previous.earlier_process_ids.clone();
            }
        }
        self.answers.insert(address, answer);
        if let Some(heights) = claimed_heights.filter(|it| it.contains(&request.blocked_height))
            && let Some(mut challenge) =
                self.challenger.create_challenge(&context.checkpoints, &heights)?
        {
            challenge.send_due_requests(context, connection);
            let peers = context.peers.iter().filter(|(_, peer)| peer.is_bootstrap);
            let process_ids = peers.map(|(_, peer)| get_process_id(peer));
            let process_ids = process_ids.chain(self.answers.values().map(|it| it.process_id));
            let answer = create_answer(Some(heights), process_ids.collect());
            self.claims.insert(connection, (answer, challenge));
        }
        Ok(())
    }

    /// Returns whether `message` is a valid response to a challenge.
    pub fn receive_chain_message(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
        message: &M,
    ) -> StoreResult<bool> {
        let Some((_, challenge)) = self.claims.get_mut(&connection) else { return Ok(false) };
        let is_response = challenge.accept_response(message);
        if challenge.is_complete()
            && let Some(((answer, _), peer)) =
                self.claims.remove(&connection).zip(context.peers.get(connection))
            && let Some(heights) = &answer.heights
        {
            self.update_aliases(context)?;
            self.save_archive(context, peer.address, *heights.start())?;
            self.answers.insert(peer.address, answer);
        }
        Ok(is_response)
    }

    fn save_archive(
        &mut self,
        context: &Context<M>,
        address: SocketAddr,
        first_height: u64,
    ) -> StoreResult<()> {
        if self.known_archives.get(&address) == Some(&first_height) {
            return Ok(());
        }
        self.known_archives.retain(|it, _| self.bootstrap_addresses.contains(it));
        self.known_archives.insert(address, first_height);
        let mut batch = Batch::default();
        batch.put(Table::Metadata, KNOWN_ARCHIVES_KEY, &self.known_archives);
        context.checkpoints.store.write(batch)
    }
}
