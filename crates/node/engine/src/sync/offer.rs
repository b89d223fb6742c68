//! Blocks that peers announce: refuses forks below the checkpoint and rebuilds bodies from the mempool.

use std::{sync::Arc, time::Duration};

use pawl_api::RefusedFork;
use pawl_certificate::{BlockId, Hash};
use pawl_chain::{
    Block, MAX_BLOCK_TRANSACTION_BYTES, Transaction, compute_transactions_root,
    dag::{BlockError, BlockStatus, check_header},
};
use pawl_store::StoreResult;

use super::{Context, Source, Synchronizer, import::Provenance};
use crate::{Announcement, ConnectionId, Event, PeerStatus};

/// Per peer. An offer that is dropped is found again in the past of a later one.
const MAX_OFFERS: usize = 8;
const MAX_REFUSED_BLOCKS: usize = 8;
const MAX_REPORTED_FORKS: usize = 16;
/// No transaction is shorter than 100 bytes, so a peer's offers hold at most 1.3 MiB.
const MAX_SHORT_IDS: usize = MAX_BLOCK_TRANSACTION_BYTES / 100;
/// A tip that was only named in a `Status` is fetched after this long, if no announcement has come.
const STATUS_OFFER_DELAY: Duration = Duration::from_millis(300);
/// While this many peers have open offers, a signer link's tip counts only in that link's turn.
const MAX_OFFERING_PEERS: usize = 8;
/// Each turn lasts one second. The count is prime, so periodic `Status` messages meet every turn.
const SIGNER_TIP_TURN_COUNT: u64 = 17;

#[derive(Clone)]
pub(super) struct Offer {
    pub block: BlockId,
    /// `None` if the block was only named in a `Status`.
    pub announcement: Option<Arc<Announcement>>,
    pub fetchable_at: Duration,
    /// How many leading short ids the mempool has resolved, so that no pass repeats that search.
    pub resolved_count: usize,
    /// Whether the short ids resolved to another body than the header's. No pass hashes it again.
    pub has_wrong_body: bool,
}

impl Offer {
    fn new(
        block: BlockId,
        announcement: Option<Arc<Announcement>>,
        fetchable_at: Duration,
    ) -> Self {
        Self { block, announcement, fetchable_at, resolved_count: 0, has_wrong_body: false }
    }
}

/// What an offer needs next.
pub(super) enum OfferState {
    /// Stored, refused or invalid.
    Settled,
    /// The past is stored, and a transaction is not in the mempool.
    MissingTransactions,
    MissingPast,
}

impl Source {
    pub(super) fn has_offered(&self, hash: &Hash) -> bool {
        self.offers.iter().any(|offer| offer.block.hash == *hash)
    }
}

impl Synchronizer {
    pub fn handle_status(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        status: &PeerStatus,
    ) -> StoreResult<()> {
        let Some(peer) = context.peers.get_mut(connection) else { return Ok(()) };
        peer.address_digest = status.address_digest;
        let is_relay = peer.is_relay;
        self.note_certified_height(context, connection, status.checkpoint_height);
        let (state, height) = (&context.state, status.checkpoint_height);
        let own_hash = match height == state.get_checkpoint().height {
            true => Some(state.election.get_context().parent_hash),
            false => state.certificates.get_certificate(height)?.map(|own| own.checkpoint_hash),
        };
        let is_disputed = height > 0 && own_hash.is_some_and(|hash| hash != status.checkpoint_hash);
        let disputed_height = match state.certificates.get_conflict() {
            None => is_disputed.then_some(height),
            // Only the rival of the own certificate's height names the double signers (rule C12).
            Some(conflict) => Some(conflict.own.checkpoint.height)
                .filter(|&own_height| !conflict.has_equal_heights() && own_height <= height),
        };
        if disputed_height.is_some() {
            self.sources.entry(connection).or_default().disputed_height = disputed_height;
            self.wake();
        }
        if !is_relay && !self.accepts_signer_tip(context.now, connection) {
            return Ok(());
        }
        let fetchable_at = context.now + STATUS_OFFER_DELAY;
        self.add_offer(context, connection, Offer::new(status.tip, None, fetchable_at))
    }

    /// Rule S4. A signer that lags would otherwise hold an offer of every member, and compare them
    /// all at each input. The turns keep members with false tips from excluding the others.
    fn accepts_signer_tip(&self, now: Duration, connection: ConnectionId) -> bool {
        let offering = self.sources.values().filter(|source| !source.offers.is_empty());
        connection.0 % SIGNER_TIP_TURN_COUNT == now.as_secs() % SIGNER_TIP_TURN_COUNT
            || offering.count() < MAX_OFFERING_PEERS
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<()> {
        let header = &announcement.header;
        let block = BlockId { height: header.height, hash: header.compute_hash() };
        if let Err(error) = check_header(header, &block.hash, context.state.parameters.difficulty) {
            context.peers.disconnect(connection, error.to_string());
            return Ok(());
        }
        if announcement.short_ids.len() > MAX_SHORT_IDS {
            context.peers.disconnect(connection, "an announcement lists too many transactions");
            return Ok(());
        }
        let offer = Offer::new(block, Some(announcement), context.now);
        self.add_offer(context, connection, offer)
    }

    fn add_offer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        offer: Offer,
    ) -> StoreResult<()> {
        if context.state.has_block(&offer.block.hash)? {
            return Ok(());
        }
        let source = self.sources.entry(connection).or_default();
        if source.refused_blocks.contains(&offer.block.hash)
            || (offer.announcement.is_none() && source.has_offered(&offer.block.hash))
        {
            return Ok(());
        }
        source.offers.retain(|other| other.block.hash != offer.block.hash);
        if source.offers.len() == MAX_OFFERS {
            source.offers.pop_front();
        }
        source.offers.push_back(offer);
        self.wake();
        Ok(())
    }

    /// Stores or refuses an offered block if that needs no request (rules S4 and S5).
    pub(super) fn settle_offer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        offer: &mut Offer,
    ) -> StoreResult<OfferState> {
        let state = &*context.state;
        if state.has_block(&offer.block.hash)? {
            return Ok(OfferState::Settled);
        }
        let header = offer.announcement.as_ref().map(|announcement| &announcement.header);
        let has_dead_parent = match header {
            Some(header) => {
                let source = self.sources.get(&connection);
                source.is_some_and(|source| source.refused_blocks.contains(&header.parent_hash))
                    || state.is_extendable(&header.parent_hash)? == Some(false)
            }
            None => false,
        };
        if has_dead_parent || offer.block.height <= state.dag.get_checkpoint().height {
            self.refuse_fork(context, connection, offer.block);
            return Ok(OfferState::Settled);
        }
        let Some(announcement) = offer.announcement.as_ref().filter(|_| !offer.has_wrong_body)
        else {
            return Ok(OfferState::MissingPast);
        };
        for dependency in announcement.header.iter_dependencies() {
            if !state.has_block(dependency)? {
                return Ok(OfferState::MissingPast);
            }
        }
        let find = |short_id: &u64| state.mempool.find_by_short_id(&state.dag, *short_id);
        let (resolved_ids, other_ids) = announcement.short_ids.split_at(offer.resolved_count);
        let last_transactions = Vec::from_iter(other_ids.iter().map_while(find));
        offer.resolved_count += last_transactions.len();
        if last_transactions.len() < other_ids.len() {
            return Ok(OfferState::MissingTransactions);
        }
        let mut transactions = Vec::from_iter(resolved_ids.iter().map_while(find));
        if transactions.len() < resolved_ids.len() {
            // The mempool has dropped a transaction since an earlier pass.
            offer.resolved_count = transactions.len();
            return Ok(OfferState::MissingTransactions);
        }
        transactions.extend(last_transactions);
        // If a short id matched another transaction, the body is fetched whole.
        offer.has_wrong_body = !self.complete_offer(
            context,
            connection,
            offer.block.hash,
            announcement,
            transactions,
        )?;
        Ok(if offer.has_wrong_body { OfferState::MissingPast } else { OfferState::Settled })
    }

    /// Stores and relays an announced block. Returns false if `transactions` is not its body.
    pub(super) fn complete_offer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        hash: Hash,
        announcement: &Announcement,
        transactions: Vec<Transaction>,
    ) -> StoreResult<bool> {
        if context.state.has_block(&hash)? {
            return Ok(true);
        }
        if compute_transactions_root(&transactions) != announcement.header.transactions_root {
            return Ok(false);
        }
        let block = Block { header: announcement.header.clone(), transactions };
        match self.import_block(context, hash, &block, Provenance::Peer)? {
            Ok(BlockStatus::Live) => {
                let announcement = Announcement::new(block.header, &block.transactions);
                self.announce_block(context.peers, hash, Arc::new(announcement));
            }
            Ok(_) | Err(BlockError::MissingDependency(_)) => {}
            Err(error) => context.peers.disconnect(connection, error.to_string()),
        }
        Ok(true)
    }

    /// Records that `tip` does not descend from the checkpoint. Only this peer's offers are affected,
    /// because the finding may rest on its word.
    pub(super) fn refuse_fork(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        tip: BlockId,
    ) {
        let Some(source) = self.sources.get_mut(&connection) else { return };
        source.refused_blocks.truncate(MAX_REFUSED_BLOCKS - 1);
        source.refused_blocks.push_front(tip.hash);
        source.offers.retain(|offer| offer.block.hash != tip.hash);
        let fork = RefusedFork {
            tip_hash: tip.hash,
            tip_height: tip.height,
            own_tip_height: context.state.dag.get_tip().height,
            finalized_height: context.state.dag.get_checkpoint().height,
        };
        if !self.refused_forks.iter().any(|known| known.tip_hash == tip.hash) {
            if self.refused_forks.len() == MAX_REPORTED_FORKS {
                self.refused_forks.remove(0);
            }
            self.refused_forks.push(fork.clone());
        }
        context.peers.emit(Event::ForkRefused(fork));
    }
}
