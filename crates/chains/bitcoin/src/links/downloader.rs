//! Fetches from peers the blocks that they offer and the blocks that certificates name (rule B14).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{FetchTable, HeaderSource, HeaderTimes, RETRANSMIT_DELAY, RequestId};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use super::{
    BitcoinMessage, MAX_BLOCKS, MAX_HEADERS, Request, Response,
    message::{MAX_BLOCK_BYTES, MAX_PART_BYTES, MAX_PUSHED_BLOCK_BYTES},
    parts::{BlockParts, FetchRank, list_excess_fetches},
};
use crate::{
    Context, RawBlock, RawHeader, Source, certified::Need, mirror::BlockTree, nodes::Step,
};

const MAX_OFFERS_PER_PEER: usize = 4;
/// A peer's further pushed blocks count only as offers.
const MAX_PUSHED_BLOCKS_PER_PEER: usize = 8;
/// The headers per request for an offer, and how far below the tips the first request starts.
const OFFER_HEADER_COUNT: u16 = 512;
const USUAL_FORK_DEPTH: u64 = 8;
/// A block in a peer's status has usually been pushed already, or is in transit.
const STATUS_DELAY: Duration = Duration::from_millis(300);
/// A response with blocks may be large, and is then far more often late than lost.
const BODIES_RETRANSMIT_DELAY: Duration = Duration::from_secs(3);
/// How long a peer is ignored after one of its offers has failed.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);

/// A block that a peer claims to have.
struct Offer {
    hash: Hash,
    height: Option<u64>,
    /// From when it may be fetched, or when its last fetch started.
    ready_at: Duration,
    /// Whether it has been delayed for another source's copy. That happens once, since the copy may be
    /// invalid and be sent again and again.
    has_waited: bool,
    /// Where the next request for headers starts. `None` before the first.
    next_height: Option<u64>,
    /// The next blocks that lead to it. The parent of the first is stored or queued.
    path: VecDeque<Hash>,
}

#[derive(Default)]
struct PeerOffers {
    offers: VecDeque<Offer>,
    tips_ignored_until: Duration,
    blocks_ignored_until: Duration,
}

enum Task {
    /// Headers for the offer of `tip`.
    Headers {
        tip: Hash,
        first_height: u64,
    },
    CertifiedHeaders {
        tip: Option<Hash>,
    },
    /// `received` is the beginning of a first block that comes in parts.
    Bodies {
        hashes: Vec<Hash>,
        is_certified: bool,
        received: BlockParts,
    },
}

impl Task {
    fn is_certified(&self) -> bool {
        matches!(self, Self::CertifiedHeaders { .. } | Self::Bodies { is_certified: true, .. })
    }

    /// Returns the offered block that this task is about.
    fn get_subject(&self) -> Option<Hash> {
        match self {
            Self::Headers { tip, .. } => Some(*tip),
            Self::Bodies { hashes, is_certified: false, .. } => hashes.first().copied(),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Downloader {
    peers: BTreeMap<ConnectionId, PeerOffers>,
    fetches: FetchTable<Task, BitcoinMessage>,
    /// Since when this node has had a [`Need`].
    missing_since: Option<Duration>,
    /// Its earlier time with one, which only rejected or short responses have interrupted.
    earlier_wait: Duration,
    header_times: HeaderTimes,
}

impl Downloader {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.fetches.get_deadline()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.peers.remove(&connection);
        self.fetches.remove_peer(connection);
    }

    /// Returns when a peer first named the oldest unfinalized block.
    pub fn find_first_header_time(&self, tree: &BlockTree) -> StoreResult<Option<Duration>> {
        self.header_times.find_first_time(tree, tree.get_checkpoint())
    }

    /// Only the enforcing node can check the work of a block. `link` is the block and its parent.
    fn record_header(&mut self, step: &Step, connection: ConnectionId, link: (BlockId, Hash)) {
        let source = match step.context.peers.is_trusted(connection) {
            true => HeaderSource::Credible,
            false => HeaderSource::Unverified,
        };
        self.header_times.record_header(step.context.now, &step.mirror.tree, source, link);
    }

    /// Returns false unless this is the first response to an outstanding request.
    pub fn accept_response(&mut self, connection: ConnectionId, id: RequestId) -> bool {
        self.fetches.accept_response(connection, id)
    }

    /// Drops the offers of a peer that led to nothing, and ignores the tips that its statuses repeat.
    /// Its new blocks still count, since an honest peer may pass on a block that has just died.
    fn refuse_offers(&mut self, now: Duration, connection: ConnectionId) {
        self.fetches.record_failure(now, connection);
        if let Some(peer) = self.peers.get_mut(&connection) {
            (peer.offers, peer.tips_ignored_until) = (VecDeque::new(), now + REFUSAL_DELAY);
        }
    }

    /// Ignores for a while a peer whose block the node has rejected.
    pub fn record_rejection(&mut self, now: Duration, connection: ConnectionId) {
        self.refuse_offers(now, connection);
        self.peers.entry(connection).or_default().blocks_ignored_until = now + REFUSAL_DELAY;
    }

    fn is_ignored(&self, context: &Context, connection: ConnectionId) -> bool {
        self.peers.get(&connection).is_some_and(|peer| context.now < peer.blocks_ignored_until)
    }

    /// Returns the offer, unless it is a repetition.
    fn add_offer(
        &mut self,
        ready_at: Duration,
        connection: ConnectionId,
        hash: Hash,
        height: Option<u64>,
    ) -> Option<&mut Offer> {
        let peer = self.peers.entry(connection).or_default();
        if peer.offers.iter().any(|offer| offer.hash == hash) {
            return None;
        }
        // The oldest offer stays, since it may be a long chain that is partly fetched.
        if peer.offers.len() == MAX_OFFERS_PER_PEER {
            peer.offers.remove(1);
        }
        self.fetches.schedule_pass(ready_at);
        peer.offers.push_back(Offer {
            hash,
            height,
            ready_at,
            has_waited: false,
            next_height: None,
            path: VecDeque::new(),
        });
        peer.offers.back_mut()
    }

    pub fn handle_tip(
        &mut self,
        context: &Context,
        tree: &BlockTree,
        connection: ConnectionId,
        tip: BlockId,
    ) {
        if tip.height > tree.get_base().height
            && tree.find_block(&tip.hash).is_none()
            && self.peers.get(&connection).is_none_or(|it| context.now >= it.tips_ignored_until)
            && !self.is_ignored(context, connection)
        {
            self.add_offer(context.now + STATUS_DELAY, connection, tip.hash, Some(tip.height));
        }
    }

    /// Asks `connection`, or else the next relay peer in turn, for the block `hash` and its past.
    pub fn fetch_block(&mut self, context: &Context, hash: Hash, connection: Option<ConnectionId>) {
        let connection = connection.filter(|connection| context.peers.get(*connection).is_some());
        let links = context.peers.iter().filter(|(_, peer)| peer.carries_blocks());
        let idle_links = links.map(|(id, _)| id).filter(|id| self.fetches.get(*id).is_none());
        // Links that have refused or ignored it thus come last, trusted or not.
        let other = idle_links.min_by_key(|id| self.fetches.get_turn_order(context, *id).1);
        for (connection, delay) in [(connection, Duration::ZERO), (other, STATUS_DELAY)] {
            connection.map(|it| self.add_offer(context.now + delay, it, hash, None));
        }
    }

    pub fn handle_announcement(
        &mut self,
        step: &mut Step,
        connection: ConnectionId,
        block: BlockId,
        parent_hash: Hash,
    ) {
        step.relay.record_peer_block(connection, block.hash);
        self.record_header(step, connection, (block, parent_hash));
        let has_parent = step.mirror.tree.find_parent(&parent_hash).is_some();
        let is_in_transit = step.relay.compact.is_waiting_for_parts(&block.hash);
        let ready_at = step.context.now + STATUS_DELAY * u32::from(is_in_transit);
        if !self.is_ignored(step.context, connection)
            && let Some(offer) =
                self.add_offer(ready_at, connection, block.hash, Some(block.height))
        {
            offer.path.extend(has_parent.then_some(block.hash));
        }
    }

    pub fn handle_pushed_block(
        &mut self,
        step: &mut Step,
        connection: ConnectionId,
        height: u64,
        block: RawBlock,
    ) {
        let Some(header) = block.get_header().filter(|_| block.0.len() <= MAX_PUSHED_BLOCK_BYTES)
        else {
            let reason = format!("it pushed a block of {} bytes", block.0.len());
            return step.context.peers.disconnect(connection, reason);
        };
        let (hash, source, now) =
            (header.compute_hash(), Source::Peer(connection), step.context.now);
        step.relay.record_peer_block(connection, hash);
        if step.mirror.tree.find_block(&hash).is_some() || self.is_ignored(step.context, connection)
        {
            return;
        }
        self.record_header(step, connection, (BlockId { height, hash }, header.get_parent_hash()));
        // The offer finds the block's past if that is missing, and repeats a block that is dropped.
        self.add_offer(now, connection, hash, Some(height));
        if step.candidates.count_blocks(source) < MAX_PUSHED_BLOCKS_PER_PEER {
            step.candidates.add_block(source, block);
        }
    }

    pub fn handle_response(
        &mut self,
        step: &mut Step,
        connection: ConnectionId,
        id: RequestId,
        response: Response,
    ) -> StoreResult<()> {
        let Some(task) = self.fetches.take_fetch(connection, id) else { return Ok(()) };
        let (source, is_certified) = (Source::Peer(connection), task.is_certified());
        let is_useful = match (task, response) {
            (Task::Headers { tip, first_height }, Response::Headers(headers)) => {
                for (height, header) in (first_height..).zip(headers.iter().take(MAX_HEADERS)) {
                    let block = BlockId { height, hash: header.compute_hash() };
                    self.record_header(step, connection, (block, header.get_parent_hash()));
                }
                self.add_offer_headers(step, connection, tip, first_height, &headers)
            }
            (Task::CertifiedHeaders { tip }, Response::Headers(headers)) => {
                let is_useful = step.certified.add_headers(step.mirror, tip, &headers)?;
                let response_count = headers.len() as f64 / MAX_HEADERS as f64;
                if is_useful && tip.is_none() {
                    self.fetches.postpone_other_links(step.context, connection, response_count);
                }
                is_useful
            }
            (Task::Bodies { hashes, .. }, Response::Blocks(blocks)) => {
                add_bodies(step, source, &hashes, blocks, is_certified)
            }
            (Task::Bodies { hashes, mut received, .. }, Response::BlockPart { bytes, is_last }) => {
                if is_last {
                    let block = received.complete_block(&bytes);
                    add_bodies(step, source, &hashes, vec![block], is_certified)
                } else if bytes.len() != MAX_PART_BYTES
                    || received.count_bytes() + MAX_PART_BYTES >= MAX_BLOCK_BYTES
                {
                    false
                } else {
                    received.push_part(bytes, self.iter_parts().map(|(.., parts)| parts));
                    self.request_bodies(step.context, connection, hashes, is_certified, received);
                    self.limit_partial_blocks(step.context.now);
                    true
                }
            }
            _ => false,
        };
        match (is_useful, is_certified) {
            (true, _) => {}
            (false, true) => self.fetches.record_failure(step.context.now, connection),
            (false, false) => self.refuse_offers(step.context.now, connection),
        }
        Ok(())
    }

    /// Returns the link, rank and received parts of each fetch of bodies.
    fn iter_parts(&self) -> impl Iterator<Item = (ConnectionId, FetchRank, &BlockParts)> {
        self.fetches.iter().filter_map(|(connection, fetch)| match &fetch.state {
            Task::Bodies { received, .. } => {
                Some((connection, (fetch.is_trusted, fetch.started_at), received))
            }
            _ => None,
        })
    }

    /// Cancels the fetches whose parts exceed the limit. Their offers stay queued.
    fn limit_partial_blocks(&mut self, now: Duration) {
        for connection in list_excess_fetches(self.iter_parts()) {
            self.fetches.cancel_fetches(|other, _| other == connection);
            self.fetches.record_failure(now, connection);
        }
    }

    /// Returns whether `headers` bring the offer of `tip` closer.
    fn add_offer_headers(
        &mut self,
        step: &mut Step,
        connection: ConnectionId,
        tip: Hash,
        first_height: u64,
        headers: &[RawHeader],
    ) -> bool {
        let offers = self.peers.get_mut(&connection).map(|peer| &mut peer.offers);
        let Some(offer) = offers.and_then(|it| it.iter_mut().find(|offer| offer.hash == tip))
        else {
            return true;
        };
        let Some(first_parent) = headers.first().map(RawHeader::get_parent_hash) else {
            // A peer need not have a block that it did not offer.
            let was_offered = offer.height.is_some();
            self.peers.entry(connection).or_default().offers.retain(|offer| offer.hash != tip);
            return !was_offered;
        };
        let (tree, hashes) =
            (&step.mirror.tree, Vec::from_iter(headers.iter().map(RawHeader::compute_hash)));
        if headers[1..].iter().zip(&hashes).any(|(child, hash)| child.get_parent_hash() != *hash) {
            return false;
        }
        let known_count =
            hashes.iter().rposition(|it| tree.find_block(it).is_some()).map_or(0, |it| it + 1);
        let parent = tree.find_block(hashes[..known_count].last().unwrap_or(&first_parent));
        let (base, end_height) = (tree.get_base(), first_height + hashes.len() as u64);
        if parent.is_some_and(|parent| parent.height >= base.height) {
            (offer.path, offer.next_height) =
                (hashes[known_count..].to_vec().into(), Some(end_height));
            return hashes.len() == usize::from(OFFER_HEADER_COUNT) || hashes.last() == Some(&tip);
        }
        if first_height > base.height + 1 || end_height <= base.height {
            offer.next_height = Some(base.height + 1);
            return true;
        }
        let tip = BlockId { height: offer.height.unwrap_or(end_height - 1), hash: tip };
        step.relay.record_refused_fork(
            step.context,
            tree,
            hashes[known_count.min(hashes.len() - 1)],
            tip,
        );
        false
    }

    /// Starts the fetches that are due.
    pub fn run_pass(&mut self, step: &mut Step) {
        let now = step.context.now;
        self.fetches.start_pass(now);
        for (connection, _) in self.fetches.check_timeouts(step.context) {
            self.refuse_offers(now, connection);
        }
        self.fetch_certified(step);
        let tree = &step.mirror.tree;
        let is_missing = |hash: &Hash| tree.find_block(hash).is_none();
        let mut connections = Vec::new();
        for (connection, peer) in &mut self.peers {
            peer.offers.retain(|it| {
                is_missing(&it.hash)
                    && it.height.is_none_or(|height| height > tree.get_base().height)
            });
            connections.extend((!peer.offers.is_empty()).then_some(*connection));
        }
        if step.certified.admits_uncertified(step.context) {
            connections.sort_by_key(|id| self.fetches.get_turn_order(step.context, *id));
            connections.into_iter().for_each(|connection| self.fetch_offer(step, connection));
        }
    }

    fn fetch_certified(&mut self, Step { context, mirror, certified, .. }: &mut Step) {
        if certified.bodies.take_progress() {
            (self.missing_since, self.earlier_wait) = (None, Duration::ZERO);
        }
        let Some((need, checkpoint_height)) = certified.get_need(context, mirror) else {
            let wait =
                self.earlier_wait + context.now - self.missing_since.take().unwrap_or(context.now);
            self.earlier_wait = if certified.bodies.has_copies() { wait } else { Duration::ZERO };
            return;
        };
        let missing_since =
            self.missing_since.get_or_insert(context.now).saturating_sub(self.earlier_wait);
        let hedge_times = self.fetches.find_hedge_times(Task::is_certified);
        let holders =
            context.peers.iter().filter(|(_, it)| it.certified_height >= checkpoint_height);
        let holders =
            Vec::from_iter(holders.map(|it| it.0).filter(|id| !self.is_ignored(context, *id)));
        for connection in
            self.fetches.select_peers(context, holders.into_iter(), missing_since, hedge_times)
        {
            self.fetches.start_fetch(context, connection);
            match need.clone() {
                Need::Bodies(hashes) => {
                    self.request_bodies(context, connection, hashes, true, BlockParts::default())
                }
                Need::Headers { tip, heights } => {
                    let (first_height, count) = (heights.start, heights.count() as u16);
                    let request = Request::Headers { tip, first_height, count };
                    self.send_request(context, connection, Task::CertifiedHeaders { tip }, request);
                }
            }
        }
    }

    fn fetch_offer(
        &mut self,
        Step { context, mirror, candidates, .. }: &mut Step,
        connection: ConnectionId,
    ) {
        let (now, tree) = (context.now, &mirror.tree);
        let Some(offer) = self.peers.get_mut(&connection).and_then(|it| it.offers.front_mut())
        else {
            return;
        };
        while offer.path.pop_front_if(|hash| tree.find_block(hash).is_some()).is_some() {}
        let subject = *offer.path.front().unwrap_or(&offer.hash);
        if candidates.count_blocks(Source::Peer(connection)) > 0
            || !self.fetches.has_reached(now, offer.ready_at)
            || !self.fetches.is_available(now, connection)
        {
            return;
        }
        let is_competing = |task: &Task| task.get_subject() == Some(subject);
        let hedge_at =
            self.fetches.find_hedge_time(context.peers.is_trusted(connection), is_competing);
        let overdue_at = self.fetches.get_overdue_time(connection, offer.ready_at);
        if !self.fetches.has_reached(now, hedge_at.min(overdue_at)) {
            return;
        }
        if !offer.has_waited && candidates.contains_block(&subject) {
            (offer.has_waited, offer.ready_at) = (true, now + STATUS_DELAY);
            return self.fetches.schedule_pass(offer.ready_at);
        }
        if !context.peers.charge_quota(now, connection, Quota::Announcements, Duration::ZERO) {
            return;
        }
        self.fetches.start_fetch(context, connection);
        offer.ready_at = now;
        if !offer.path.is_empty() {
            let hashes = offer.path.iter().take(MAX_BLOCKS).copied().collect();
            return self.request_bodies(context, connection, hashes, false, BlockParts::default());
        }
        let near_height =
            offer.height.map(|it| it.min(tree.get_tip().height).saturating_sub(USUAL_FORK_DEPTH));
        let (tip, first_height) = (
            offer.hash,
            offer.next_height.or(near_height).unwrap_or(0).max(tree.get_base().height + 1),
        );
        let request = Request::Headers { tip: Some(tip), first_height, count: OFFER_HEADER_COUNT };
        self.send_request(context, connection, Task::Headers { tip, first_height }, request);
    }

    fn request_bodies(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        hashes: Vec<Hash>,
        is_certified: bool,
        received: BlockParts,
    ) {
        let request =
            Request::Blocks { hashes: hashes.clone(), offset: received.count_bytes() as u32 };
        self.send_request(
            context,
            connection,
            Task::Bodies { hashes, is_certified, received },
            request,
        );
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        task: Task,
        request: Request,
    ) {
        let create_message = |id| BitcoinMessage::Request { id, request }.into();
        let is_large = matches!(task, Task::Bodies { .. });
        let delay = if is_large { BODIES_RETRANSMIT_DELAY } else { RETRANSMIT_DELAY };
        self.fetches.send_request(context, connection, task, delay, create_message);
    }
}

/// Queues `blocks` for the enforcing node. Returns whether they are a prefix of `hashes` that it may take.
fn add_bodies(
    step: &mut Step,
    source: Source,
    hashes: &[Hash],
    blocks: Vec<RawBlock>,
    is_certified: bool,
) -> bool {
    let actual_hashes = blocks.iter().map(RawBlock::compute_hash);
    if actual_hashes.ne(hashes.iter().take(blocks.len()).copied().map(Some)) {
        return false;
    }
    let Some(header) = blocks.first().and_then(RawBlock::get_header) else { return false };
    if is_certified {
        step.certified.bodies.add_copies(source, blocks);
        return true;
    }
    let tree = &step.mirror.tree;
    let is_connected =
        tree.find_block(&hashes[0]).or(tree.find_parent(&header.get_parent_hash())).is_some();
    if is_connected {
        blocks.into_iter().for_each(|block| step.candidates.add_block(source, block));
    }
    is_connected
}
