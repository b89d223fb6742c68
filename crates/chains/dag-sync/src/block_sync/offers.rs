//! The blocks that peers have announced and whose past is unknown. Refuses forks below the checkpoint.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::dag::check_header;
use pawl_gadget::Event;
use pawl_peers::ConnectionId;
use pawl_status::RefusedFork;
use pawl_store::StoreResult;

use super::{
    compute_layout_limit, headers::find_liveness, missing_blocks::MissingBlocks,
    shared_table::SharedTable,
};
use crate::{Announcement, BodyLayout, Context, Mirror, peer_error::PeerError};

/// Per peer. An offer that is dropped is found again in the past of a later one. Those that arrive
/// during a download must fit, or a node with a long round trip would never reach the tip.
const MAX_OFFERS: usize = 256;
/// A pass examines this many of a peer's offers: the oldest half and the newest.
const MAX_LISTED_OFFERS: usize = 8;
const MAX_REFUSED_BLOCKS: usize = 8;
/// A tip that was only named in a `Status` is fetched after this long, if no announcement has come.
const STATUS_OFFER_DELAY: Duration = Duration::from_millis(300);
/// What each dead block that a peer's offer brings adds to the wait for its next offer (rule S7).
const DEAD_BLOCK_DELAY: Duration = Duration::from_millis(5);

pub(super) struct Offer {
    pub block: BlockId,
    /// `None` if the block was only named in a `Status`.
    pub header: Option<Arc<Header>>,
    /// Only that of a tip is `None`.
    pub layout: Option<Arc<BodyLayout>>,
    fetchable_at: Duration,
}

/// What an offer needs next.
pub(super) enum OfferState {
    /// Stored or refused.
    Settled,
    /// It is live, and each block in its past is stored or among the missing ones.
    Connected,
    LacksPast,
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
    shared_headers: SharedTable<Header>,
}

impl OfferTable {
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

    /// Drops the layouts of the oldest offers of `connection` that exceed its share.
    pub fn limit_layouts(&mut self, connection: ConnectionId) {
        let (limit, mut byte_count) = (compute_layout_limit(self.queues.len()), 0);
        let offers = self.queues.get_mut(&connection).into_iter().flatten().rev();
        for layout in offers.filter_map(|offer| offer.layout.as_mut()) {
            byte_count += layout.count_memory_bytes();
            if byte_count > limit && layout.has_entries() {
                *layout = Arc::new(BodyLayout::without_entries(layout.transaction_count));
            }
        }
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
                let fetchable_at = context.now + STATUS_OFFER_DELAY;
                self.add_offer(
                    connection,
                    Offer { block: tip, header: None, layout: None, fetchable_at },
                );
            }
        }
        Ok(true)
    }

    /// Returns whether `announcement` is a new offer. Closes the link if it is invalid.
    pub fn add_announcement(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<bool> {
        let (header, layout) = (&announcement.header, &announcement.layout);
        let block = BlockId { height: header.height, hash: header.compute_hash() };
        let result = check_header(header, &block.hash, mirror.parameters.difficulty);
        if let Err(error) = result.map_err(PeerError::from).and(PeerError::check_layout(layout)) {
            error.close_link(context, connection);
            return Ok(false);
        }
        if !self.is_new(mirror, connection, &block.hash)? {
            return Ok(false);
        }
        let Announcement { header, layout } = Arc::unwrap_or_clone(announcement);
        mirror.record_header(context.now, block.hash, &header);
        let header = Some(self.shared_headers.share_value(block.hash, header));
        self.add_offer(
            connection,
            Offer { block, header, layout: Some(layout), fetchable_at: context.now },
        );
        Ok(true)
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
        self.limit_layouts(connection);
    }

    fn is_refused(&self, connection: ConnectionId, hash: &Hash) -> bool {
        self.histories.get(&connection).is_some_and(|it| it.refused_blocks.contains(hash))
    }

    /// Returns what the offer of `hash` needs, and removes it if it is settled (rules S4 and S5).
    pub fn settle_offer(
        &mut self,
        context: &mut Context,
        (mirror, blocks): (&Mirror, &MissingBlocks),
        connection: ConnectionId,
        hash: &Hash,
    ) -> StoreResult<OfferState> {
        let Some(offer) = self.get_offer(connection, hash) else { return Ok(OfferState::Settled) };
        if mirror.has_block(hash)? {
            self.remove_offer(connection, hash);
            return Ok(OfferState::Settled);
        }
        let header = offer.header.as_ref().or(blocks.get(hash).map(|block| &block.header));
        let has_dead_parent = match header.map(|it| &it.parent_hash) {
            Some(parent) => {
                self.is_refused(connection, parent)
                    || find_liveness(mirror, blocks, parent)? == Some(false)
            }
            None => false,
        };
        if has_dead_parent || offer.block.height <= mirror.dag.get_checkpoint().height {
            self.refuse_fork(context, mirror, connection, offer.block);
            return Ok(OfferState::Settled);
        }
        let Some(header) = header else { return Ok(OfferState::LacksPast) };
        for dependency in header.iter_dependencies() {
            if !blocks.contains(dependency) && !mirror.has_block(dependency)? {
                return Ok(OfferState::LacksPast);
            }
        }
        Ok(OfferState::Connected)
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
        if !context.refused_forks.contains_tip(&tip.hash) {
            context.refused_forks.add_fork(fork.clone(), false);
        }
        context.emit_event(Event::ForkRefused(fork));
    }
}
