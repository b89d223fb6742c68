//! The blocks that peers announce: refuses forks below the checkpoint and rebuilds bodies from the mempool.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash, hash_value};
use pawl_chain::{
    Block, MAX_BLOCK_TRANSACTION_BYTES, compute_transactions_root, dag::check_header,
};
use pawl_gadget::{Event, MAX_DEFERRAL};
use pawl_peers::{ConnectionId, list_evictable_links};
use pawl_status::RefusedFork;
use pawl_store::StoreResult;

use super::download::{OVERLAP_HEIGHT_RANGE, Target};
use crate::{Announcement, Context, DagMessage, Mirror, peer_error::PeerError};

/// Per peer. An offer that is dropped is found again in the past of a later one. Those that arrive
/// during a download must fit, or a node with a long round trip would never reach the tip.
const MAX_OFFERS: usize = 256;
/// A pass examines this many of a peer's offers: the oldest half and the newest.
const MAX_LISTED_OFFERS: usize = 8;
const MAX_REFUSED_BLOCKS: usize = 8;
const MAX_REPORTED_FORKS: usize = 16;
/// No transaction is shorter than 100 bytes.
pub(super) const MAX_SHORT_IDS: usize = MAX_BLOCK_TRANSACTION_BYTES / 100;
/// Upper bound on the short ids of one peer's offers: 1.3 MiB.
const MAX_QUEUED_SHORT_IDS: usize = 8 * MAX_SHORT_IDS;
/// A tip that was only named in a `Status` is fetched after this long, if no announcement has come.
const STATUS_OFFER_DELAY: Duration = Duration::from_millis(300);
/// While this many peers have open offers, an untrusted link's tip is ignored, and that of a member
/// without a subscription counts only in that link's turn.
const MAX_OFFERING_PEERS: usize = 8;
/// Upper bound on the untrusted links with open offers, all of which each pass compares.
const MAX_UNTRUSTED_OFFERING_PEERS: usize = 40;
const EVICTION_DRAW_INTERVAL: Duration = Duration::from_secs(8);
/// Each turn lasts one second. The count is prime, so periodic `Status` messages meet every turn.
const SIGNER_TIP_TURN_COUNT: u64 = 17;
/// What each dead block that a peer's offer brings adds to the wait for its next offer (rule S7).
const DEAD_BLOCK_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(super) struct Offer {
    pub block: BlockId,
    /// `None` if the block was only named in a `Status`.
    pub announcement: Option<Arc<Announcement>>,
    fetchable_at: Duration,
    /// How many leading short ids the mempool has resolved, so that no pass repeats that search.
    resolved_count: usize,
    /// Whether the short ids resolved to another body than the header's. No pass hashes it again.
    has_wrong_body: bool,
    /// Whether the rebuilt body needs a verification. No pass rebuilds it while its peer is busy.
    pub is_unverified: bool,
}

/// What an offer needs next.
pub(super) enum OfferState {
    /// Stored or refused.
    Settled,
    /// The past is stored, and the mempool has supplied the body.
    Rebuilt(Block),
    Missing(MissingPart),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MissingPart {
    /// The past is stored, and a transaction is not in the mempool.
    Transactions,
    Past,
}

impl Offer {
    fn new(
        block: BlockId,
        announcement: Option<Arc<Announcement>>,
        fetchable_at: Duration,
    ) -> Self {
        Self {
            block,
            announcement,
            fetchable_at,
            resolved_count: 0,
            has_wrong_body: false,
            is_unverified: false,
        }
    }

    /// Rule S4.
    fn rebuild_block(&mut self, mirror: &Mirror) -> StoreResult<Result<Block, MissingPart>> {
        let Some(announcement) = self.announcement.as_ref().filter(|_| !self.has_wrong_body) else {
            return Ok(Err(MissingPart::Past));
        };
        for dependency in announcement.header.iter_dependencies() {
            if !mirror.has_block(dependency)? {
                return Ok(Err(MissingPart::Past));
            }
        }
        let find_prefix = |short_ids| {
            Vec::from_iter(
                mirror.mempool.iter_by_short_ids(&mirror.dag, short_ids).map_while(|it| it),
            )
        };
        let (resolved_ids, other_ids) = announcement.short_ids.split_at(self.resolved_count);
        let last_transactions = find_prefix(other_ids);
        self.resolved_count += last_transactions.len();
        if last_transactions.len() < other_ids.len() {
            return Ok(Err(MissingPart::Transactions));
        }
        let mut transactions = find_prefix(resolved_ids);
        if transactions.len() < resolved_ids.len() {
            // The mempool has dropped a transaction since an earlier pass.
            self.resolved_count = transactions.len();
            return Ok(Err(MissingPart::Transactions));
        }
        transactions.extend(last_transactions);
        // If a short id matched another transaction, the body is fetched whole.
        let header = announcement.header.clone();
        self.has_wrong_body = compute_transactions_root(&transactions) != header.transactions_root;
        Ok(if self.has_wrong_body {
            Err(MissingPart::Past)
        } else {
            Ok(Block { header, transactions })
        })
    }
}

/// What a peer's earlier offers have led to.
#[derive(Default)]
struct OfferHistory {
    /// The newest blocks from this peer that fork below the checkpoint.
    refused_blocks: VecDeque<Hash>,
    /// No offer is fetched before this time, after the peer made this node fetch dead blocks.
    fetchable_at: Duration,
    /// Since when the peer has had no turn. `None` once this node has stored all of its offers.
    waiting_since: Option<Duration>,
}

#[derive(Default)]
pub(super) struct OfferTable {
    /// The blocks that each peer has and this node lacks, oldest first. No queue is empty.
    queues: BTreeMap<ConnectionId, VecDeque<Offer>>,
    histories: BTreeMap<ConnectionId, OfferHistory>,
    refused_forks: Vec<RefusedFork>,
}

impl OfferTable {
    pub fn get_refused_forks(&self) -> &[RefusedFork] {
        &self.refused_forks
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns whether `connection` has offers that the next pass would list.
    pub fn has_offers(&self, connection: ConnectionId) -> bool {
        self.queues.contains_key(&connection)
    }

    /// Returns up to `MAX_LISTED_OFFERS` offers of each peer, oldest first.
    pub fn list_offers(&self) -> Vec<(ConnectionId, Hash)> {
        let offers = self.queues.iter().flat_map(|(id, queue)| {
            let oldest = queue.iter().take(MAX_LISTED_OFFERS / 2);
            let skipped_count = queue.len().saturating_sub(MAX_LISTED_OFFERS);
            let newest = queue.iter().skip(MAX_LISTED_OFFERS / 2 + skipped_count);
            oldest.chain(newest).map(|offer| (*id, offer.block.hash))
        });
        offers.collect()
    }

    pub fn get_offer(&self, connection: ConnectionId, hash: &Hash) -> Option<&Offer> {
        self.queues.get(&connection)?.iter().find(|offer| offer.block.hash == *hash)
    }

    pub fn get_fetchable_time(&self, connection: ConnectionId, offer: &Offer) -> Duration {
        let history = self.histories.get(&connection);
        offer.fetchable_at.max(history.map_or(Duration::ZERO, |history| history.fetchable_at))
    }

    pub fn remove_offer(&mut self, connection: ConnectionId, hash: &Hash) {
        let Some(queue) = self.queues.get_mut(&connection) else { return };
        queue.retain(|offer| offer.block.hash != *hash);
        if queue.is_empty() {
            self.queues.remove(&connection);
        }
    }

    pub fn mark_unverified(&mut self, connection: ConnectionId, hash: &Hash) {
        let offers = self.queues.get_mut(&connection).into_iter().flatten();
        offers.filter(|it| it.block.hash == *hash).for_each(|it| it.is_unverified = true);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
        self.histories.remove(&connection);
    }

    /// If too many untrusted links have open offers or are `downloading`, removes and returns one (rule
    /// S12). The choice is redrawn only every `EVICTION_DRAW_INTERVAL`, so the rate of
    /// announcements has no effect.
    pub fn evict_untrusted_peer(
        &mut self,
        context: &Context,
        downloading: impl Iterator<Item = ConnectionId>,
    ) -> Option<ConnectionId> {
        let connections =
            downloading.filter(|id| !self.has_offers(*id)).chain(self.queues.keys().copied());
        let links = connections.filter_map(|id| Some((id, context.peers.get(id)?)));
        let draw_index = context.now.as_secs() / EVICTION_DRAW_INTERVAL.as_secs();
        let connection = list_evictable_links(links, MAX_UNTRUSTED_OFFERING_PEERS)
            .into_iter()
            .max_by_key(|id| hash_value("pawl/offer-eviction", &(draw_index, id.0)))?;
        self.queues.remove(&connection);
        Some(connection)
    }

    /// Returns whether the offers of `connection` have waited so long that no other fetch defers them.
    pub fn is_overdue(&self, now: Duration, connection: ConnectionId) -> bool {
        let waiting_since = self.histories.get(&connection).and_then(|it| it.waiting_since);
        waiting_since.is_some_and(|since| now >= since + MAX_DEFERRAL)
    }

    /// Records that `connection` is asked for bodies or transactions. A `target` far below another of its
    /// offers restarts only an overdue wait, or an attacker's leaves could defer that offer forever.
    pub fn record_turn(&mut self, now: Duration, connection: ConnectionId, target: Target) {
        let mut offers = self.queues.get(&connection).into_iter().flatten();
        let has_higher_offer = matches!(target, Target::Offered(block)
            if offers.any(|it| it.block.height.saturating_sub(block.height) > OVERLAP_HEIGHT_RANGE));
        if (!has_higher_offer || self.is_overdue(now, connection))
            && let Some(history) = self.histories.get_mut(&connection)
        {
            history.waiting_since = history.waiting_since.map(|_| now);
        }
    }

    /// Takes the tip from a peer's `Status`. Returns whether it is a new offer.
    pub fn add_tip(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        connection: ConnectionId,
        tip: BlockId,
    ) -> StoreResult<bool> {
        // Rule S4. A signer that lags would otherwise hold an offer of every member, and compare them
        // all in each pass. The turns keep members with false tips from excluding the others.
        let is_turn =
            connection.0 % SIGNER_TIP_TURN_COUNT == context.now.as_secs() % SIGNER_TIP_TURN_COUNT;
        let is_accepted = self.queues.len() < MAX_OFFERING_PEERS
            || context
                .peers
                .get(connection)
                .is_some_and(|it| it.is_trusted && (it.carries_blocks() || is_turn));
        if !is_accepted || self.get_offer(connection, &tip.hash).is_some() {
            return Ok(false);
        }
        // A peer has one tip.
        let mut queue = self.queues.get(&connection).into_iter().flatten();
        let previous = queue.find(|it| it.announcement.is_none()).map(|it| it.block.hash);
        previous.inspect(|hash| self.remove_offer(connection, hash));
        self.add_offer(mirror, connection, Offer::new(tip, None, context.now + STATUS_OFFER_DELAY))
    }

    /// Returns whether `announcement` is a new offer. Closes the link if it is invalid.
    pub fn add_announcement(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<bool> {
        let (header, short_id_count) = (&announcement.header, announcement.short_ids.len());
        let block = BlockId { height: header.height, hash: header.compute_hash() };
        let error = match check_header(header, &block.hash, mirror.parameters.difficulty) {
            Err(error) => error.into(),
            Ok(()) if short_id_count > MAX_SHORT_IDS => PeerError::ShortIdCount(short_id_count),
            Ok(()) => {
                let offer = Offer::new(block, Some(announcement), context.now);
                return self.add_offer(mirror, connection, offer);
            }
        };
        error.close_link(context, connection);
        Ok(false)
    }

    fn add_offer(
        &mut self,
        mirror: &Mirror,
        connection: ConnectionId,
        offer: Offer,
    ) -> StoreResult<bool> {
        if mirror.has_block(&offer.block.hash)? || self.is_refused(connection, &offer.block.hash) {
            return Ok(false);
        }
        self.histories
            .entry(connection)
            .or_default()
            .waiting_since
            .get_or_insert(offer.fetchable_at);
        let queue = self.queues.entry(connection).or_default();
        queue.retain(|other| other.block.hash != offer.block.hash);
        queue.push_back(offer);
        let count_ids = |it: &Offer| it.announcement.as_ref().map_or(0, |it| it.short_ids.len());
        while queue.len() > MAX_OFFERS
            || queue.iter().map(count_ids).sum::<usize>() > MAX_QUEUED_SHORT_IDS
        {
            queue.pop_front();
        }
        Ok(true)
    }

    fn is_refused(&self, connection: ConnectionId, hash: &Hash) -> bool {
        self.histories.get(&connection).is_some_and(|it| it.refused_blocks.contains(hash))
    }

    /// Returns what the offer of `hash` needs, and removes it if it is settled (rules S4 and S5).
    pub fn settle_offer(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        hash: &Hash,
    ) -> StoreResult<OfferState> {
        let Some(offer) = self.get_offer(connection, hash) else { return Ok(OfferState::Settled) };
        if mirror.has_block(hash)? {
            self.remove_offer(connection, hash);
            if !self.has_offers(connection) {
                self.histories.entry(connection).or_default().waiting_since = None;
            }
            return Ok(OfferState::Settled);
        }
        let has_dead_parent = match offer.announcement.as_ref().map(|it| &it.header.parent_hash) {
            Some(parent) => {
                self.is_refused(connection, parent) || mirror.is_extendable(parent)? == Some(false)
            }
            None => false,
        };
        if has_dead_parent || offer.block.height <= mirror.dag.get_checkpoint().height {
            self.refuse_fork(context, mirror, connection, offer.block);
            return Ok(OfferState::Settled);
        }
        let mut offers = self.queues.get_mut(&connection).into_iter().flatten();
        let offer = offers.find(|offer| offer.block.hash == *hash).expect("it was just found");
        Ok(offer.rebuild_block(mirror)?.map_or_else(OfferState::Missing, OfferState::Rebuilt))
    }

    /// Announces a live block to the relay peers but `source` that have not offered it (rule S4).
    pub fn announce_block(
        &self,
        context: &mut Context,
        source: Option<ConnectionId>,
        hash: &Hash,
        block: &Block,
    ) {
        let announcement = Arc::new(Announcement::new(block.header.clone(), &block.transactions));
        let message = DagMessage::Announce(announcement).into();
        match source {
            None => context.peers.broadcast(&message, |_, peer| peer.carries_blocks()),
            Some(source) => {
                // The members pass a block among themselves. Other nodes still relay it to each other,
                // so that a miner does not lag with its own members.
                let is_flooded = !context.peers.is_trusted(source);
                context.peers.relay(&message, |connection, peer| {
                    (is_flooded || !peer.is_trusted || peer.remote_subscription.finality)
                        && connection != source
                        && self.get_offer(connection, hash).is_none()
                })
            }
        }
    }

    pub fn charge_dead_block(&mut self, now: Duration, connection: ConnectionId) {
        let history = self.histories.entry(connection).or_default();
        history.fetchable_at = history.fetchable_at.max(now) + DEAD_BLOCK_DELAY;
    }

    /// Refuses `tip` and the offers on its parent chain, which fork below the checkpoint as it does.
    pub fn refuse_chain(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        tip: BlockId,
    ) {
        let find_parent = |block: &BlockId| {
            let announcement = self.get_offer(connection, &block.hash)?.announcement.as_ref()?;
            self.get_offer(connection, &announcement.header.parent_hash).map(|offer| offer.block)
        };
        // The tip is last, so that it stays the newest of the refused blocks.
        for block in Vec::from_iter(iter::successors(Some(tip), find_parent)).into_iter().rev() {
            self.refuse_fork(context, mirror, connection, block);
        }
    }

    /// Records that `tip` does not descend from the checkpoint. Only this peer's offers are affected,
    /// because the finding may rest on its response alone.
    pub fn refuse_fork(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        tip: BlockId,
    ) {
        let refused_blocks = &mut self.histories.entry(connection).or_default().refused_blocks;
        refused_blocks.truncate(MAX_REFUSED_BLOCKS - 1);
        refused_blocks.push_front(tip.hash);
        self.remove_offer(connection, &tip.hash);
        // The tip of a peer that is far behind may be a final block that this node has pruned.
        if tip.height < mirror.dag.get_first_retained_height() {
            return;
        }
        let fork = RefusedFork {
            tip_hash: tip.hash,
            tip_height: tip.height,
            own_tip_height: mirror.dag.get_tip().height,
            finalized_height: mirror.dag.get_checkpoint().height,
            refused_at_ms: context.get_unix_time().as_millis() as u64,
        };
        if !self.refused_forks.iter().any(|known| known.tip_hash == tip.hash) {
            if self.refused_forks.len() == MAX_REPORTED_FORKS {
                self.refused_forks.remove(0);
            }
            self.refused_forks.push(fork.clone());
        }
        context.emit_event(Event::ForkRefused(fork));
    }
}
