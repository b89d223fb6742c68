//! Decides which headers to ask which peer for (rules S5 to S7). `bodies` then completes those blocks.
//!
//! Each link has its own queue of offers and at most one download of headers. No other link can remove an
//! offer, cancel a download, or defer one once its link is overdue.

mod bodies;
mod body_checks;
mod certified;
mod download;
mod headers;
mod missing_blocks;
mod offers;
mod shared_table;
mod storing;
mod verifications;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

pub(crate) use bodies::BodySync;
use certified::CatchUp;
use download::{Download, DownloadTable, OVERLAP_HEIGHT_RANGE, Target};
use headers::{CheckedHeaders, HeadersError, check_headers};
use offers::{OfferState, OfferTable};
use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{HEDGE_DELAY, RequestId};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;
use tracing::debug;
use verifications::BodyVerdict;

use crate::{
    Announcement, Context, Mirror, Response, fetch::FetchQueue, peer_error::PeerError,
    wakeups::Wakeups,
};

/// Upper bounds on the layouts that one link has offered, and on those of all links in equal shares. They
/// apply before and after the past of their blocks is known. A body without a layout is fetched whole.
const MAX_LINK_LAYOUT_BYTES: usize = 2 << 20;
const MAX_TOTAL_LAYOUT_BYTES: usize = 32 << 20;
/// Upper bound on the blocks that the voter is waiting for.
const MAX_NEEDED_BLOCKS: usize = 8;
/// How long a needed block is sought after the voter last asked for it.
const NEEDED_BLOCK_TIMEOUT: Duration = Duration::from_secs(20);

/// A block that a proposal or a requirement names.
struct NeededBlock {
    hash: Hash,
    /// The link to try first.
    connection: Option<ConnectionId>,
    needed_since: Duration,
    expires_at: Duration,
}

/// The parts of the node that block sync uses.
pub(crate) struct SyncContext<'a> {
    pub context: &'a mut Context,
    pub mirror: &'a mut Mirror,
    pub fetch_queue: &'a mut FetchQueue,
}

#[derive(Default)]
pub(crate) struct BlockSync {
    pub bodies: BodySync,
    offers: OfferTable,
    downloads: DownloadTable,
    /// The downloads that continue once their links hold fewer missing blocks.
    suspended_ids: BTreeMap<ConnectionId, RequestId>,
    wakeups: Wakeups,
    is_every_link_due: bool,
    verdicts: VecDeque<BodyVerdict>,
    needed_blocks: VecDeque<NeededBlock>,
    /// While this node holds a certificate that it has not executed.
    catch_up: Option<CatchUp>,
    /// The last block that each link has delivered, and until when its next blocks may still be on their way.
    last_blocks: BTreeMap<ConnectionId, (Hash, Duration)>,
}

/// Returns the limit on the layouts of one of `link_count` links, in bytes.
fn compute_layout_limit(link_count: usize) -> usize {
    MAX_LINK_LAYOUT_BYTES.min(MAX_TOTAL_LAYOUT_BYTES / link_count.max(1))
}

impl BlockSync {
    /// Returns when [`Self::run_pass`] has something to do.
    pub fn get_deadline(&self) -> Option<Duration> {
        let is_due = self.is_every_link_due || self.bodies.has_work() || !self.verdicts.is_empty();
        let deadlines = [self.downloads.get_deadline(), self.wakeups.get_deadline()];
        is_due.then_some(Duration::ZERO).or(deadlines.into_iter().flatten().min())
    }

    /// Makes a pass over all links due.
    pub fn schedule_pass(&mut self) {
        self.is_every_link_due = true;
    }

    /// Returns the blocks that missing ones depend on, which must not be discarded.
    pub fn list_pinned_blocks(&self, now: Duration) -> Vec<Hash> {
        // A distant miner's next blocks depend on its last one, and would be dead after a second download of that.
        let last_hashes = self.last_blocks.values().filter(|it| now < it.1).map(|it| &it.0);
        self.bodies.blocks.iter_stored_dependencies().chain(last_hashes).copied().collect()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.offers.remove_peer(connection);
        self.downloads.remove_peer(connection);
        self.suspended_ids.remove(&connection);
        self.wakeups.remove_peer(connection);
        self.last_blocks.remove(&connection);
        self.bodies.remove_peer(connection);
    }

    /// Fetches the live block `hash` and its past, from any peer and without a quota.
    pub fn fetch_block(&mut self, now: Duration, hash: Hash, connection: Option<ConnectionId>) {
        let expires_at = now + NEEDED_BLOCK_TIMEOUT;
        if let Some(block) = self.needed_blocks.iter_mut().find(|block| block.hash == hash) {
            block.expires_at = expires_at;
            return;
        }
        if self.needed_blocks.len() == MAX_NEEDED_BLOCKS {
            self.needed_blocks.pop_front();
        }
        self.needed_blocks.push_back(NeededBlock {
            hash,
            connection,
            needed_since: now,
            expires_at,
        });
        self.downloads.schedule_pass(Duration::ZERO);
    }

    pub fn handle_tip(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        connection: ConnectionId,
        tip: BlockId,
    ) -> StoreResult<()> {
        if self.offers.add_tip(context, mirror, connection, tip)? || context.checkpoints.is_behind()
        {
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
        Ok(())
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<()> {
        if self.offers.add_announcement(context, mirror, connection, announcement)? {
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
        Ok(())
    }

    /// Only the last part of a body has a `verdict`.
    pub fn queue_verdict(&mut self, verdict: Option<BodyVerdict>) {
        self.verdicts.extend(verdict);
    }

    /// Returns whether a response with `id` should be queued for [`Self::handle_headers`].
    pub fn accept_headers(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        id: RequestId,
    ) -> bool {
        let is_first = self.downloads.accept_response(connection, id);
        if is_first {
            self.downloads.record_response_time(now, connection, id);
        }
        is_first
    }

    /// Takes the response to a request for epochs.
    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        (connection, id): (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
        let Some(download) = self.downloads.take_fetch(connection, id) else { return Ok(()) };
        self.wakeups.wake_link(connection, Duration::ZERO);
        let result = match (response, download.target) {
            (Response::Headers(outlines), _) => {
                check_headers(outlines, mirror, &self.bodies.blocks)?
            }
            (Response::NoCommonAncestor, Target::Offered(tip)) => {
                self.offers.refuse_chain(context, mirror, connection, tip);
                return Ok(());
            }
            (Response::NoCommonAncestor | Response::Unavailable, _) => {
                Err(HeadersError::Incomplete)
            }
            _ => Err(HeadersError::Invalid(PeerError::UnexpectedResponse)),
        };
        let is_acceptable = |headers: &CheckedHeaders| match download.target {
            // The target was chosen so that its past fits one response.
            Target::Certified { hash, .. } => hash == headers.last.hash,
            _ => headers.is_live && headers.last.height > download.hint.map_or(0, |it| it.height),
        };
        match (result, download.target) {
            (Ok(headers), target) if is_acceptable(&headers) => {
                self.add_headers(context, mirror, (connection, target), headers)?;
            }
            (Ok(headers), Target::Offered(tip))
                if !headers.is_live && !headers.missing.is_empty() =>
            {
                self.offers.refuse_fork(context, mirror, connection, tip);
            }
            (Err(HeadersError::Invalid(error)), _) => error.close_link(context, connection),
            (_, target) => {
                debug!(connection = connection.0, ?target, "a download failed");
                self.downloads.record_failure(context.now, connection);
                if let Target::Offered(block) = target {
                    self.offers.remove_offer(connection, &block.hash);
                }
            }
        }
        Ok(())
    }

    fn add_headers(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        (connection, target): (ConnectionId, Target),
        headers: CheckedHeaders,
    ) -> StoreResult<()> {
        for (hash, outline, _) in &headers.missing {
            mirror.record_header(context.now, *hash, &outline.header);
        }
        // Rule S6. The offer or need stays queued until the certified blocks are stored.
        let is_certified = matches!(target, Target::Certified { .. });
        if !is_certified
            && !self.follows_offers(context)
            && !certified::has_next_pivot(context, &headers)?
        {
            return Ok(());
        }
        for (hash, outline, is_live) in headers.missing {
            let block = (hash, Arc::new(outline.header));
            if let Err(error) =
                self.bodies.add_block(connection, block, outline.transaction_count, is_live)
            {
                error.close_link(context, connection);
                return Ok(());
            }
        }
        self.schedule_pass();
        if !matches!(target, Target::Offered(_)) {
            self.bodies.blocks.raise_need(headers.last.hash, is_certified);
        }
        if let (Target::Certified { hash, checkpoint_height }, Some(catch_up)) =
            (target, &mut self.catch_up)
        {
            catch_up.last_target = catch_up.last_target.max(Some((checkpoint_height, hash)));
        } else if headers.last.hash != target.get_hash() {
            let download = Download { target, hint: Some(headers.last) };
            self.suspended_ids.insert(
                connection,
                self.downloads.suspend_fetch(context.now, connection, download),
            );
        }
        Ok(())
    }

    /// Asks for the next headers of the suspended downloads whose links have delivered enough bodies.
    fn resume_downloads(&mut self, context: &mut Context, mirror: &Mirror) -> StoreResult<()> {
        let blocks = &self.bodies.blocks;
        let is_ready = |id: &ConnectionId, _: &mut _| {
            blocks.count_blocks(*id) <= mirror.get_max_header_count() / 2
        };
        for (connection, id) in Vec::from_iter(self.suspended_ids.extract_if(.., is_ready)) {
            let Some(download) = self.downloads.take_state(connection, id) else { continue };
            let is_known = |hash: Hash| Ok(blocks.contains(&hash) || mirror.has_block(&hash)?);
            if self.follows_offers(context)
                && !is_known(download.target.get_hash())?
                && download.hint.map_or(Ok(true), |hint| is_known(hint.hash))?
            {
                download.request_epochs(context, mirror, &mut self.downloads, connection)?;
            } else {
                self.wakeups.wake_link(connection, Duration::ZERO);
            }
        }
        Ok(())
    }

    /// If a pass is due: stores blocks that are complete, or else takes the offers whose past is known, starts
    /// the downloads that are possible, and repeats or abandons late requests. Returns whether it was due.
    pub fn run_pass(&mut self, sync: &mut SyncContext) -> StoreResult<bool> {
        let now = sync.context.now;
        if self.get_deadline().is_none_or(|deadline| deadline > now) {
            return Ok(false);
        }
        if let Some(verdict) = self.verdicts.pop_front() {
            self.bodies.handle_verdict(sync, verdict);
            self.schedule_pass();
        }
        if self.store_blocks(sync)? {
            return Ok(true);
        }
        self.downloads.start_pass(now);
        if mem::take(&mut self.is_every_link_due) {
            self.wakeups.wake_links(self.offers.iter_links());
        }
        let mut due_links = self.wakeups.take_due_links(now);
        let (context, mirror) = (&mut *sync.context, &*sync.mirror);
        for (connection, download) in self.downloads.check_timeouts(context) {
            due_links.push(connection);
            if let Target::Offered(block) = download.target {
                self.offers.remove_offer(connection, &block.hash);
            }
        }
        due_links.sort_by_cached_key(|id| self.downloads.get_turn_order(context, *id));
        due_links.iter().for_each(|connection| self.offers.limit_layouts(*connection));
        self.needed_blocks.retain(|block| block.expires_at > now);
        if context.checkpoints.is_halted() || context.checkpoints.get_certificates().is_trusted() {
            self.resume_downloads(context, mirror)?;
            self.schedule_certified_blocks(context, mirror)?;
            if self.follows_offers(context) {
                self.schedule_offers(context, mirror, &due_links)?;
                self.schedule_needed_blocks(context, mirror)?;
            }
        }
        self.bodies.run_pass(sync);
        Ok(true)
    }

    /// Asks `connection` for the past of a target, and schedules the pass that hedges the request.
    fn start_download(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        download: Download,
    ) -> StoreResult<()> {
        debug!(connection = connection.0, target = ?download.target, "starting a download");
        self.downloads.start_fetch(context, connection);
        self.downloads.schedule_pass(context.now + HEDGE_DELAY);
        download.request_epochs(context, mirror, &mut self.downloads, connection)
    }

    fn schedule_needed_blocks(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
    ) -> StoreResult<()> {
        for index in 0..self.needed_blocks.len() {
            let NeededBlock { hash, needed_since, connection: preferred, .. } =
                self.needed_blocks[index];
            self.bodies.blocks.raise_need(hash, false);
            self.bodies.blocks.mark_target(&hash);
            if mirror.has_block(&hash)? {
                continue;
            }
            // Any proposer can name blocks that do not exist, so a link's overdue offers go first.
            let links = context.peers.iter().filter(|(id, peer)| {
                (peer.carries_blocks() || Some(*id) == preferred)
                    && !self.has_overdue_offers(context.now, *id)
                    && !self.bodies.blocks.is_held_by(&hash, *id)
            });
            let (links, downloads) = (Vec::from_iter(links.map(|it| it.0)), &mut self.downloads);
            let mut hedge_times = downloads.find_hedge_times(|it| it.target.get_hash() == hash);
            let preferred =
                self.needed_blocks[index].connection.take_if(|_| hedge_times[1] <= context.now);
            if self.bodies.blocks.contains(&hash) {
                hedge_times = [Duration::MAX; 2];
            }
            let connections = match preferred
                .filter(|id| links.contains(id) && downloads.is_available(context.now, *id))
            {
                Some(connection) => vec![connection],
                None => {
                    downloads.select_peers(context, links.into_iter(), needed_since, hedge_times)
                }
            };
            for connection in connections {
                self.start_download(
                    context,
                    mirror,
                    connection,
                    Download { target: Target::Needed(hash), hint: None },
                )?;
            }
        }
        Ok(())
    }

    /// Returns from when no other link defers the offers of `connection`.
    fn get_overdue_time(&self, connection: ConnectionId) -> Option<Duration> {
        Some(self.downloads.get_overdue_time(connection, self.offers.get_waiting_time(connection)?))
    }

    fn has_overdue_offers(&self, now: Duration, connection: ConnectionId) -> bool {
        self.get_overdue_time(connection).is_some_and(|time| now >= time)
    }

    fn schedule_offers(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        due_links: &[ConnectionId],
    ) -> StoreResult<()> {
        let mut open_offers = Vec::new();
        for &connection in due_links {
            if !self.wakeups.has_reached(
                context.now,
                connection,
                self.bodies.get_retry_time(connection),
            ) {
                continue;
            }
            let (first_index, mut has_settled) = (open_offers.len(), false);
            for hash in self.offers.list_offers(connection) {
                match self.offers.settle_offer(
                    context,
                    (mirror, &self.bodies.blocks),
                    connection,
                    &hash,
                )? {
                    OfferState::LacksPast => {
                        open_offers.extend(
                            self.offers
                                .get_offer(connection, &hash)
                                .map(|it| (connection, it.block)),
                        );
                        continue;
                    }
                    OfferState::Connected => self.accept_offer(context, connection, hash),
                    OfferState::Settled => {}
                }
                has_settled = true;
            }
            // The newest offer goes first.
            open_offers[first_index..].reverse();
            // The next pass lists further offers.
            if has_settled && self.offers.has_offers(connection) {
                self.wakeups.wake_link(connection, Duration::ZERO);
                open_offers.truncate(first_index);
            }
        }
        // A new header may connect further offers, so requests wait for a pass that adds none.
        if self.is_every_link_due {
            return Ok(());
        }
        // A link that lags asks for its highest offer, whose past usually holds the others.
        open_offers.sort_by_cached_key(|(connection, block)| {
            let is_lagging = Target::Offered(*block).is_distant(mirror)
                || self.has_overdue_offers(context.now, *connection);
            Reverse(is_lagging.then_some(block.height))
        });
        open_offers.into_iter().try_for_each(|(connection, block)| {
            self.download_offer(context, mirror, connection, block)
        })
    }

    /// Moves an offer whose past is known to the missing blocks.
    fn accept_offer(&mut self, context: &mut Context, connection: ConnectionId, hash: Hash) {
        let offer = self.offers.get_offer(connection, &hash).expect("the offer is connected");
        self.is_every_link_due |= !self.bodies.blocks.contains(&hash);
        if let (Some(header), Some(layout)) = (offer.header.clone(), offer.layout.clone()) {
            match self.bodies.add_block(connection, (hash, header), layout.transaction_count, true)
            {
                Ok(()) => self.bodies.add_layout(connection, hash, layout),
                Err(error) => error.close_link(context, connection),
            }
        } else {
            self.bodies.blocks.add_holder(connection, hash);
        }
        self.bodies.blocks.mark_target(&hash);
        self.offers.remove_offer(connection, &hash);
    }

    fn download_offer(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        block: BlockId,
    ) -> StoreResult<()> {
        let Some(offer) = self.offers.get_offer(connection, &block.hash) else { return Ok(()) };
        if context.peers.get(connection).is_none() || self.downloads.get(connection).is_some() {
            return Ok(());
        }
        let hedge_at =
            self.downloads.find_hedge_time(context.peers.is_trusted(connection), |other| {
                let other_block = match other.target {
                    Target::Offered(other) => other,
                    _ => mirror.dag.get_tip(),
                };
                other_block.height.abs_diff(block.height) <= OVERLAP_HEIGHT_RANGE
            });
        let start_at = hedge_at
            .min(self.get_overdue_time(connection).unwrap_or_default())
            .max(self.downloads.get_retry_time(connection))
            .max(self.offers.get_fetchable_time(connection, offer));
        if !self.wakeups.has_reached(context.now, connection, start_at) {
            return Ok(());
        }
        let parent =
            offer.header.as_ref().map(|it| BlockId { height: it.height - 1, hash: it.parent_hash });
        let is_known =
            |it: BlockId| Ok(self.bodies.blocks.contains(&it.hash) || mirror.has_block(&it.hash)?);
        let has_parent = parent.map_or(Ok(false), is_known)?;
        let download =
            Download { target: Target::Offered(block), hint: parent.filter(|_| has_parent) };
        self.start_download(context, mirror, connection, download)
    }
}
