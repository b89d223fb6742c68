//! The blocks that peers announce: refuses forks below the checkpoint and rebuilds bodies from the mempool.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::{
    Block, MAX_BLOCK_TRANSACTION_BYTES, compute_transactions_root, dag::check_header,
};
use pawl_gadget::Event;
use pawl_peers::ConnectionId;
use pawl_status::RefusedFork;
use pawl_store::StoreResult;

use super::shared_table::SharedTable;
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
/// 32 MiB of short ids, divided equally among the peers with offers. An offer without its short ids is
/// fetched like a tip.
const MAX_TOTAL_SHORT_IDS: usize = 4 << 20;
/// A tip that was only named in a `Status` is fetched after this long, if no announcement has come.
const STATUS_OFFER_DELAY: Duration = Duration::from_millis(300);
/// What each dead block that a peer's offer brings adds to the wait for its next offer (rule S7).
const DEAD_BLOCK_DELAY: Duration = Duration::from_millis(5);

pub(super) struct Offer {
    pub block: BlockId,
    /// `None` if the block was only named in a `Status`.
    pub header: Option<Arc<Header>>,
    /// `None` if they are unknown or dropped, or have resolved to another body than the header's.
    pub short_ids: Option<Vec<u64>>,
    fetchable_at: Duration,
    /// How many leading short ids the mempool has resolved, so that no pass repeats that search.
    resolved_count: usize,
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
    /// Returns the offer of a tip.
    fn new(block: BlockId, fetchable_at: Duration) -> Self {
        Self {
            block,
            header: None,
            short_ids: None,
            fetchable_at,
            resolved_count: 0,
            is_unverified: false,
        }
    }

    /// Rule S4.
    fn rebuild_block(&mut self, mirror: &Mirror) -> StoreResult<Result<Block, MissingPart>> {
        let Some(header) = &self.header else { return Ok(Err(MissingPart::Past)) };
        for dependency in header.iter_dependencies() {
            if !mirror.has_block(dependency)? {
                return Ok(Err(MissingPart::Past));
            }
        }
        if let Some(transactions) = mirror.prefetched.find_body(&self.block.hash) {
            return Ok(Ok(Block { header: Header::clone(header), transactions }));
        }
        let Some(short_ids) = &self.short_ids else { return Ok(Err(MissingPart::Past)) };
        let find_prefix = |short_ids| {
            Vec::from_iter(
                mirror.mempool.iter_by_short_ids(&mirror.dag, short_ids).map_while(|it| it),
            )
        };
        let (resolved_ids, other_ids) = short_ids.split_at(self.resolved_count);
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
        if compute_transactions_root(&transactions) != header.transactions_root {
            self.short_ids = None;
            return Ok(Err(MissingPart::Past));
        }
        Ok(Ok(Block { header: Header::clone(header), transactions }))
    }
}

/// What a peer's earlier offers have led to.
#[derive(Default)]
struct OfferHistory {
    /// The newest blocks from this peer that fork below the checkpoint.
    refused_blocks: VecDeque<Hash>,
    /// The newest tips that this peer has named together with an older checkpoint than this node's.
    outdated_tips: VecDeque<Hash>,
    /// No offer is fetched before this time, after the peer made this node fetch dead blocks.
    fetchable_at: Duration,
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

    /// Returns whether `connection` has offers that the next pass would list.
    pub fn has_offers(&self, connection: ConnectionId) -> bool {
        self.queues.contains_key(&connection)
    }

    pub fn iter_links(&self) -> impl Iterator<Item = ConnectionId> {
        self.queues.keys().copied()
    }

    /// Returns up to `MAX_LISTED_OFFERS` offers of `connection`, oldest first.
    pub fn list_offers(&self, connection: ConnectionId) -> Vec<Hash> {
        let Some(queue) = self.queues.get(&connection) else { return Vec::new() };
        let oldest = queue.iter().take(MAX_LISTED_OFFERS / 2);
        let skipped_count = queue.len().saturating_sub(MAX_LISTED_OFFERS);
        let newest = queue.iter().skip(MAX_LISTED_OFFERS / 2 + skipped_count);
        oldest.chain(newest).map(|offer| offer.block.hash).collect()
    }

    /// Returns since when the oldest open offer of `connection` has waited.
    pub fn get_waiting_time(&self, connection: ConnectionId) -> Option<Duration> {
        Some(self.queues.get(&connection)?.front()?.fetchable_at)
    }

    /// Drops the short ids of the oldest offers of `connection` that exceed its share.
    pub fn limit_short_ids(&mut self, connection: ConnectionId) {
        let limit = MAX_QUEUED_SHORT_IDS.min(MAX_TOTAL_SHORT_IDS / self.queues.len().max(1));
        let mut count = 0;
        for offer in self.queues.get_mut(&connection).into_iter().flatten().rev() {
            count += offer.short_ids.as_ref().map_or(0, Vec::len);
            offer.short_ids.take_if(|ids| count > limit && !ids.is_empty());
        }
    }

    /// Yields all offers of `connection`, oldest first.
    pub fn iter_offers(&self, connection: ConnectionId) -> impl Iterator<Item = &Offer> {
        self.queues.get(&connection).into_iter().flatten()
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

    /// Takes the tip from a peer's `Status`. Returns whether it is a new offer.
    pub fn add_tip(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        connection: ConnectionId,
        tip: BlockId,
    ) -> StoreResult<bool> {
        if self.get_offer(connection, &tip.hash).is_some()
            || !self.is_new(mirror, connection, &tip.hash)?
        {
            return Ok(false);
        }
        let own_height = context.checkpoints.get_executed().height;
        if context.peers.get(connection).is_some_and(|peer| peer.status_height < own_height) {
            let outdated_tips = &mut self.histories.entry(connection).or_default().outdated_tips;
            outdated_tips.truncate(MAX_REFUSED_BLOCKS - 1);
            outdated_tips.push_front(tip.hash);
        }
        // A peer has one tip, which keeps the time and the position of the open one that it replaces.
        let mut queue = self.queues.get_mut(&connection).into_iter().flatten();
        match queue.find(|offer| offer.header.is_none()) {
            Some(previous) if !mirror.has_block(&previous.block.hash)? => previous.block = tip,
            previous => {
                previous
                    .map(|it| it.block.hash)
                    .inspect(|hash| self.remove_offer(connection, hash));
                self.add_offer(connection, Offer::new(tip, context.now + STATUS_OFFER_DELAY));
            }
        }
        Ok(true)
    }

    /// Returns whether `announcement` is a new offer. Closes the link if it is invalid.
    pub fn add_announcement(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        shared_headers: &mut SharedTable<Header>,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<bool> {
        let (header, short_id_count) = (&announcement.header, announcement.short_ids.len());
        let block = BlockId { height: header.height, hash: header.compute_hash() };
        let error = match check_header(header, &block.hash, mirror.parameters.difficulty) {
            Err(error) => error.into(),
            Ok(()) if short_id_count > MAX_SHORT_IDS => PeerError::ShortIdCount(short_id_count),
            Ok(()) if !self.is_new(mirror, connection, &block.hash)? => return Ok(false),
            Ok(()) => {
                let Announcement { header, short_ids } = Arc::unwrap_or_clone(announcement);
                mirror.record_header(context.now, block.hash, &header);
                let header = Some(shared_headers.share_value(block.hash, header));
                let offer =
                    Offer { header, short_ids: Some(short_ids), ..Offer::new(block, context.now) };
                self.add_offer(connection, offer);
                return Ok(true);
            }
        };
        error.close_link(context, connection);
        Ok(false)
    }

    fn is_new(&self, mirror: &Mirror, connection: ConnectionId, hash: &Hash) -> StoreResult<bool> {
        Ok(!mirror.has_block(hash)? && !self.is_refused(connection, hash))
    }

    fn add_offer(&mut self, connection: ConnectionId, offer: Offer) {
        let queue = self.queues.entry(connection).or_default();
        match queue.iter_mut().find(|other| other.block.hash == offer.block.hash) {
            Some(other) => {
                *other = Offer { fetchable_at: other.fetchable_at.min(offer.fetchable_at), ..offer }
            }
            None => queue.push_back(offer),
        }
        if queue.len() > MAX_OFFERS {
            queue.pop_front();
        }
        self.limit_short_ids(connection);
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
            return Ok(OfferState::Settled);
        }
        let has_dead_parent = match offer.header.as_ref().map(|it| &it.parent_hash) {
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
            let header = self.get_offer(connection, &block.hash)?.header.as_ref()?;
            self.get_offer(connection, &header.parent_hash).map(|offer| offer.block)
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
        let is_announced =
            self.get_offer(connection, &tip.hash).is_some_and(|it| it.header.is_some());
        let OfferHistory { refused_blocks, outdated_tips, .. } =
            self.histories.entry(connection).or_default();
        refused_blocks.truncate(MAX_REFUSED_BLOCKS - 1);
        refused_blocks.push_front(tip.hash);
        let is_outdated = !is_announced && outdated_tips.contains(&tip.hash);
        self.remove_offer(connection, &tip.hash);
        // The tip of a peer that is behind may be its own old fork, or a final block that this node has pruned.
        // A node that is catching up also gets old offers of side blocks, which later blocks reference.
        if is_outdated || mirror.is_syncing || tip.height < mirror.dag.get_first_retained_height() {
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
