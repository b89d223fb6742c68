//! Decides how the body of each missing block is obtained from each link that holds it (rule S4).
//!
//! A body is rebuilt from its layout. That is only a hint: whatever fails, the link is asked for the whole body.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{Hash, Header};
use pawl_chain::{HashedShortId, Transaction};
use pawl_peers::ConnectionId;

use super::{
    SyncContext, compute_layout_limit,
    missing_blocks::{MissingBlock, MissingBlocks},
    verifications::Verifications,
};
use crate::{
    BodyLayout, Context, Mirror,
    fetch::{Entry, Item},
    peer_error::PeerError,
};

/// A link is asked for a body only while its earlier unstored ones have less than this size, and than an equal
/// share of the total. Trusted links and the others have a total each.
const MAX_LOOKAHEAD_BYTES: usize = 24 << 20;
const TOTAL_LOOKAHEAD_BYTES: usize = 128 << 20;
/// A shorter body is not worth the round trip for its layout.
const MIN_LAYOUT_REQUEST_LENGTH: u32 = 8;
/// A layout of this length is *useless* if the node holds less than one part in `USELESS_LAYOUT_DIVISOR`. Its
/// block is then old, and at a high rate peers no longer find its transactions by their short ids.
const MIN_USELESS_LAYOUT_LENGTH: usize = 1024;
const USELESS_LAYOUT_DIVISOR: usize = 16;
/// After a useless layout, that of one block in this many is requested.
const LAYOUT_PROBE_INTERVAL: u64 = 16;
/// The size that is expected of a layout, per transaction.
const LAYOUT_ENTRY_BYTES: u32 = 8;
/// A slower link may no longer find transactions by their short ids when the request arrives.
const MAX_REBUILD_RESPONSE_TIME: Duration = Duration::from_secs(15);
/// A pass examines no further plan of a link whose transactions are queued once this many stay open. They
/// arrive in order, and a node that trails would otherwise read all its missing blocks for each response.
const MAX_OPEN_PLANS_PER_PASS: usize = 8;
/// How long a link's offers wait after it has failed to deliver a body.
const FAILURE_DELAY: Duration = Duration::from_millis(500);

/// What one link has offered for one block, or is asked for.
#[derive(Clone, Default)]
enum Plan {
    #[default]
    Undecided,
    /// The layout is in the fetch queue.
    Layout,
    /// The first `held_count` transactions of the layout are held. The others are in the fetch queue if `is_queued`.
    Rebuild {
        layout: Arc<BodyLayout>,
        held_count: usize,
        is_queued: bool,
    },
    Whole,
}

#[derive(Default)]
struct LinkPlans {
    plans: BTreeMap<Hash, Plan>,
    /// The scheduled blocks whose plans are examined in each pass over the link, by sequence.
    open_blocks: BTreeSet<(u64, Hash)>,
    /// The size of the layouts that the link has announced for `plans`.
    layout_sizes: BTreeMap<Hash, usize>,
    layout_bytes: usize,
    retry_at: Duration,
}

#[derive(Default)]
pub(crate) struct BodySync {
    pub(super) blocks: MissingBlocks,
    pub(super) verifications: Verifications,
    links: BTreeMap<ConnectionId, LinkPlans>,
    /// Whether the last layout of at least `MIN_USELESS_LAYOUT_LENGTH` was useless.
    are_layouts_useless: bool,
    /// Whether this node held most of the last body of at least `MIN_LAYOUT_REQUEST_LENGTH` before its request.
    /// Miners that lag repeat each other's transactions, also when no new ones arrive.
    held_last_body: bool,
}

impl Plan {
    fn from_layout(layout: &Arc<BodyLayout>) -> Self {
        match layout.has_entries() {
            true => Self::Rebuild { layout: layout.clone(), held_count: 0, is_queued: false },
            false => Self::Whole,
        }
    }
}

impl LinkPlans {
    fn remove_plan(&mut self, hash: &Hash) {
        self.plans.remove(hash);
        self.layout_bytes -= self.layout_sizes.remove(hash).unwrap_or(0);
    }
}

impl BodySync {
    pub(super) fn has_work(&self) -> bool {
        !self.blocks.changed_links.is_empty() || self.blocks.find_storable_block().is_some()
    }

    /// Returns since when the oldest received body has waited for a verification.
    pub fn find_oldest_verification_time(&self) -> Option<Duration> {
        self.verifications.find_oldest_time()
    }

    /// Returns whether the block `hash` waits for a link to deliver its body.
    pub fn lacks_body(&self, hash: &Hash) -> bool {
        self.blocks.get(hash).is_some_and(|it| it.body.is_none())
            && !self.verifications.is_pending(hash)
    }

    pub fn lacks_layout(&self, hash: &Hash) -> bool {
        self.lacks_body(hash) && self.blocks.get(hash).is_some_and(|it| it.layout.is_none())
    }

    pub(super) fn get_retry_time(&self, connection: ConnectionId) -> Duration {
        self.links.get(&connection).map_or(Duration::ZERO, |link| link.retry_at)
    }

    /// Records that `connection` holds a block that is not stored, and whose past is known.
    pub(super) fn add_block(
        &mut self,
        connection: ConnectionId,
        (hash, header): (Hash, Arc<Header>),
        transaction_count: u32,
        is_live: bool,
    ) -> Result<(), PeerError> {
        if self.verifications.get_verdict(&hash) == Some(false) {
            return Err(PeerError::KnownInvalid(hash));
        } else if self.blocks.contains(&hash) {
            self.blocks.add_holder(connection, hash);
        } else {
            self.blocks.insert_block(connection, (hash, header), transaction_count, is_live);
        }
        Ok(())
    }

    /// Takes the `layout` that `connection` has announced for the missing block `hash`.
    pub(super) fn add_layout(
        &mut self,
        connection: ConnectionId,
        hash: Hash,
        layout: Arc<BodyLayout>,
    ) {
        let limit = compute_layout_limit(self.blocks.iter_holders().count());
        let Some(block) = self.blocks.get_mut(&hash).filter(|_| layout.has_entries()) else {
            return;
        };
        let link = self.links.entry(connection).or_default();
        let byte_count = layout.count_memory_bytes();
        if link.layout_bytes + byte_count > limit || link.layout_sizes.contains_key(&hash) {
            return;
        }
        link.layout_bytes += byte_count;
        link.layout_sizes.insert(hash, byte_count);
        let first_layout = block.layout.get_or_insert_with(|| layout.clone());
        let plan = Plan::from_layout(if *first_layout == layout { first_layout } else { &layout });
        link.plans.insert(hash, plan);
        self.blocks
            .changed_links
            .extend(&self.blocks.get(&hash).map(|it| it.holders.clone()).unwrap_or_default());
    }

    /// Takes the `layout` of the block `hash` from a response.
    pub fn handle_layout(
        &mut self,
        context: &mut Context,
        (source, hash): (ConnectionId, Hash),
        layout: Arc<BodyLayout>,
    ) {
        if let Err(error) = PeerError::check_layout(&layout) {
            return error.close_link(context, source);
        }
        if let Some(block) = self.blocks.get_mut(&hash) {
            let holders = block.holders.clone();
            // The lookahead bounds the claimed sizes, and so the memory of these layouts.
            let is_plausible = layout.transaction_count == block.transaction_count;
            block.layout.get_or_insert(if is_plausible {
                layout
            } else {
                BodyLayout::without_entries(0).into()
            });
            self.blocks.changed_links.extend(holders);
        }
    }

    /// Records how much of the `body` that a link has delivered whole this node held before.
    pub(super) fn sample_whole_body(&mut self, mirror: &Mirror, body: &[Transaction]) {
        let sample_length = MIN_LAYOUT_REQUEST_LENGTH as usize;
        if body.len() >= sample_length {
            let sample = body.iter().step_by(body.len() / sample_length);
            let mut short_ids =
                Vec::from_iter(sample.take(sample_length).map(Transaction::get_short_id));
            short_ids.sort_unstable();
            short_ids.dedup();
            let held_count = short_ids.len() - mirror.iter_missing_indexes(&short_ids).count();
            self.held_last_body = 2 * held_count > sample_length;
        }
    }

    /// Returns whether a body waits for its layout or for transactions.
    pub fn has_open_plans(&self) -> bool {
        self.links.values().any(|link| !link.open_blocks.is_empty())
    }

    /// Makes the links examine their plans again, after transactions have arrived.
    pub fn wake_open_plans(&mut self) {
        let links = self.links.iter().filter(|(_, link)| !link.open_blocks.is_empty());
        self.blocks.changed_links.extend(links.map(|(connection, _)| *connection));
    }

    /// Queues again the transactions that have expired or were refused, and frees the plans of removed blocks.
    pub fn handle_tick(&mut self, sync: &mut SyncContext) {
        for (connection, link) in &mut self.links {
            let is_removed = |hash: &&Hash| !self.blocks.is_held_by(hash, *connection);
            for hash in Vec::from_iter(link.plans.keys().filter(is_removed).copied()) {
                link.remove_plan(&hash);
            }
            for plan in link.plans.values_mut() {
                if let Plan::Rebuild { layout, held_count, is_queued } = plan
                    && let Some(short_id) = layout.short_ids.get(*held_count)
                {
                    let item = Item::Transaction((*short_id).into());
                    *is_queued &= sync.fetch_queue.is_owed(&item)
                        || sync.fetch_queue.has_block_entries(*connection);
                }
            }
        }
        self.wake_open_plans();
    }

    /// Asks `connection` for the whole bodies whose layouts name one of `short_ids`, which it has not delivered.
    pub fn abandon_transactions(&mut self, connection: ConnectionId, short_ids: &HashSet<u64>) {
        if short_ids.is_empty() {
            return;
        }
        let plans =
            self.links.get_mut(&connection).into_iter().flat_map(|link| link.plans.values_mut());
        for plan in plans {
            if matches!(plan, Plan::Rebuild { layout, held_count, .. } if layout.short_ids[*held_count..].iter().any(|it| short_ids.contains(it)))
            {
                *plan = Plan::Whole;
                self.blocks.changed_links.insert(connection);
            }
        }
    }

    /// Records that `layout` does not give the body of the block `hash`.
    fn abandon_layout(&mut self, hash: &Hash, false_layout: &Arc<BodyLayout>) {
        let Some(block) = self.blocks.get_mut(hash) else { return };
        if block.layout.as_ref() == Some(false_layout) {
            block.layout = Some(BodyLayout::without_entries(0).into());
        }
        for plan in self.links.values_mut().filter_map(|link| link.plans.get_mut(hash)) {
            if matches!(plan, Plan::Rebuild { layout, .. } if layout == false_layout) {
                *plan = Plan::Whole;
            }
        }
        self.wake_open_plans();
    }

    /// Forgets the blocks of `connection`, which has failed to deliver a body. It offers them again by its tip.
    pub fn record_failure(&mut self, sync: &mut SyncContext, connection: ConnectionId) {
        self.remove_peer(connection);
        self.links.entry(connection).or_default().retry_at = sync.context.now + FAILURE_DELAY;
        sync.fetch_queue.remove_block_entries(connection);
        sync.fetch_queue.wake_deferred_links();
    }

    pub(super) fn remove_peer(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        self.blocks.remove_holder(connection, |hash| self.verifications.is_pending(hash));
    }

    fn list_holders(&self, hash: &Hash) -> Vec<ConnectionId> {
        self.blocks.get(hash).into_iter().flat_map(|block| &block.holders).copied().collect()
    }

    /// Forgets the block `hash`, which cannot be stored now.
    pub(super) fn postpone_block(&mut self, now: Duration, hash: Hash) {
        for connection in self.list_holders(&hash) {
            self.links.entry(connection).or_default().retry_at = now + FAILURE_DELAY;
        }
        self.blocks.remove_with_dependents(hash);
    }

    /// Closes the links that have offered the invalid block `hash`.
    pub(super) fn refuse_block(&mut self, context: &mut Context, hash: Hash, error: PeerError) {
        self.list_holders(&hash)
            .into_iter()
            .for_each(|connection| error.close_link(context, connection));
        self.verifications.record_verdict(hash, false);
        self.blocks.remove_with_dependents(hash);
    }

    pub(super) fn remove_stored_block(&mut self, hash: &Hash, is_live: bool) -> MissingBlock {
        let block = self.blocks.remove_stored_block(hash, is_live).expect("the block was missing");
        for connection in &block.holders {
            self.links.entry(*connection).and_modify(|link| link.remove_plan(hash));
        }
        if is_live {
            self.verifications.forget_verdict(hash);
        }
        block
    }

    pub(super) fn compute_lookahead(&self, context: &Context, is_trusted: bool) -> usize {
        let holders =
            self.blocks.iter_holders().filter(|id| context.peers.is_trusted(*id) == is_trusted);
        MAX_LOOKAHEAD_BYTES.min(TOTAL_LOOKAHEAD_BYTES / holders.count().max(1))
    }

    /// Advances the plans of the links whose blocks have changed.
    pub(super) fn run_pass(&mut self, sync: &mut SyncContext) {
        let lookaheads =
            [false, true].map(|is_trusted| self.compute_lookahead(sync.context, is_trusted));
        for connection in mem::take(&mut self.blocks.changed_links) {
            if sync.context.peers.get(connection).is_none() {
                continue;
            }
            let lookahead_bytes =
                lookaheads[usize::from(sync.context.peers.is_trusted(connection))];
            let link = self.links.entry(connection).or_default();
            while let Some(hash) = self.blocks.schedule_block(connection, lookahead_bytes) {
                link.open_blocks.extend(self.blocks.get(&hash).map(|block| (block.sequence, hash)));
                // The block may have had a lesser need before.
                match link.plans.get_mut(&hash) {
                    Some(Plan::Rebuild { is_queued, .. }) => *is_queued = false,
                    Some(plan @ Plan::Layout) => *plan = Plan::Undecided,
                    _ => {}
                }
            }
            let mut open_blocks = mem::take(&mut link.open_blocks);
            let mut open_count = 0;
            open_blocks.retain(|(_, hash)| {
                let is_open = open_count >= MAX_OPEN_PLANS_PER_PASS
                    && self.is_queued(connection, hash)
                    || self.advance_plan(sync, connection, *hash);
                open_count += usize::from(is_open);
                is_open
            });
            self.links.entry(connection).or_default().open_blocks = open_blocks;
        }
    }

    /// Returns whether the missing transactions of the block `hash` are in the fetch queue of `connection`.
    fn is_queued(&self, connection: ConnectionId, hash: &Hash) -> bool {
        let plan = self.links.get(&connection).and_then(|link| link.plans.get(hash));
        matches!(plan, Some(Plan::Rebuild { is_queued: true, .. }))
    }

    /// Queues or starts what the plan of `connection` for the block `hash` needs next. Returns whether it stays open.
    fn advance_plan(
        &mut self,
        sync: &mut SyncContext,
        connection: ConnectionId,
        hash: Hash,
    ) -> bool {
        let is_open = self.lacks_body(&hash) && self.blocks.is_held_by(&hash, connection);
        let Some(block) = self.blocks.get(&hash).filter(|_| is_open) else { return false };
        let (SyncContext { context, mirror, fetch_queue }, source) =
            (&mut *sync, (connection, block.need));
        let (now, link) = (context.now, self.links.entry(connection).or_default());
        let plan = link.plans.entry(hash).or_default();
        match (&plan, &block.layout) {
            (Plan::Undecided | Plan::Layout, Some(layout)) => *plan = Plan::from_layout(layout),
            (Plan::Undecided, None)
                if (mirror.transaction_rate.was_recently_high() || self.held_last_body)
                    && block.transaction_count >= MIN_LAYOUT_REQUEST_LENGTH
                    && (!self.are_layouts_useless
                        || block.sequence % LAYOUT_PROBE_INTERVAL == 0) =>
            {
                let entry = Entry {
                    item: Item::Layout(hash),
                    byte_count: LAYOUT_ENTRY_BYTES * block.transaction_count,
                };
                fetch_queue.add_entries(now, source, [entry]);
                *plan = Plan::Layout;
            }
            (Plan::Undecided, None) => *plan = Plan::Whole,
            _ => {}
        }
        if let Plan::Rebuild { layout, held_count, is_queued } = plan {
            // Once they are queued, only the first missing transaction matters.
            let remaining = &layout.short_ids[*held_count..];
            if *is_queued && mirror.iter_missing_indexes(&remaining[..1]).next().is_some() {
                return true;
            }
            let missing = mirror.iter_missing_indexes(remaining);
            let missing = Vec::from_iter(missing.take(if *is_queued { 1 } else { usize::MAX }));
            let Some(&index) = missing.first() else {
                let layout = layout.clone();
                self.are_layouts_useless &= layout.short_ids.len() < MIN_USELESS_LAYOUT_LENGTH;
                if !self.rebuild_body(sync, (connection, hash), &layout) {
                    self.abandon_layout(&hash, &layout);
                    self.blocks.changed_links.insert(connection);
                }
                return self.lacks_body(&hash);
            };
            if !mem::replace(is_queued, true) {
                let short_ids = missing.iter().map(|it| layout.short_ids[*held_count + it]);
                let (short_ids, length) = (Vec::from_iter(short_ids), layout.short_ids.len());
                if length >= MIN_LAYOUT_REQUEST_LENGTH as usize {
                    self.held_last_body = 2 * short_ids.len() < length;
                }
                let is_long = length >= MIN_USELESS_LAYOUT_LENGTH;
                let is_almost_all =
                    |count: usize| USELESS_LAYOUT_DIVISOR * (length - count) < length;
                // A transaction that the body repeats is requested once.
                let is_useless = is_long
                    && is_almost_all(short_ids.len())
                    && is_almost_all(HashSet::<_>::from_iter(&short_ids).len());
                self.are_layouts_useless = is_useless || self.are_layouts_useless && !is_long;
                if is_useless
                    || fetch_queue.get_response_time(connection) > MAX_REBUILD_RESPONSE_TIME
                {
                    *plan = Plan::Whole;
                    return self.advance_plan(sync, connection, hash);
                }
                let entries = short_ids.into_iter().map(|it| HashedShortId::from(it).into());
                fetch_queue.add_entries(now, source, entries);
            }
            *held_count += index;
            return true;
        }
        if matches!(plan, Plan::Whole) {
            let entry = Entry { item: Item::Body(hash), byte_count: block.estimate_bytes() as u32 };
            fetch_queue.add_entries(now, source, [entry]);
        }
        matches!(plan, Plan::Layout)
    }
}
