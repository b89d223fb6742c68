//! Decides which blocks to ask which peer for (rules S5 to S7).
//!
//! Each link has its own queue of offers and at most one download. No other link can remove an offer,
//! cancel a download, or defer one once its link is overdue.

mod backlog_window;
mod download;
mod downloader;
mod headers;
mod offers;
mod partial_bodies;
mod prefetch;
mod response;
mod shared_table;
mod verifications;
mod wakeups;

use std::{cmp::Reverse, collections::VecDeque, sync::Arc, time::Duration};

use download::{Download, OVERLAP_HEIGHT_RANGE, Stage, Target};
use downloader::Downloader;
use offers::{MissingPart, Offer, OfferState, OfferTable};
use partial_bodies::PartialBodies;
use pawl_certificate::{BlockId, Hash};
use pawl_chain::Block;
use pawl_gadget::{HEDGE_DELAY, MAX_RESPONSE_CERTIFICATES, RequestId};
use pawl_peers::ConnectionId;
use pawl_status::RefusedFork;
use pawl_store::StoreResult;
pub(crate) use prefetch::PrefetchedBodies;
use prefetch::Prefetcher;
use verifications::BodyVerdict;

use crate::{Announcement, Context, Mirror, Response};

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

#[derive(Default)]
pub(crate) struct BlockSync {
    offers: OfferTable,
    downloader: Downloader,
    prefetcher: Prefetcher,
    needed_blocks: VecDeque<NeededBlock>,
    /// Since when this node has held a certificate that it has not executed.
    behind_since: Option<Duration>,
    verdicts: VecDeque<BodyVerdict>,
}

impl BlockSync {
    /// Returns when [`Self::run_pass`] has something to do.
    pub fn get_deadline(&self) -> Option<Duration> {
        let Downloader { downloads, wakeups, .. } = &self.downloader;
        downloads.get_deadline().into_iter().chain(wakeups.get_deadline()).min()
    }

    /// Makes a pass over all links due.
    pub fn schedule_pass(&mut self) {
        self.downloader.wakeups.wake_all_links();
    }

    /// Lets the open offers use the transactions that the mempool has just admitted.
    pub fn retry_offers(&mut self) {
        self.downloader.wakeups.wake_transaction_links();
    }

    /// Returns since when the oldest received body has waited for a verification.
    pub fn find_oldest_verification_time(&self) -> Option<Duration> {
        self.downloader.verifications.find_oldest_time()
    }

    pub fn get_refused_forks(&self) -> &[RefusedFork] {
        self.offers.get_refused_forks()
    }

    /// Returns the blocks that downloads in progress depend on, which must not be discarded.
    pub fn list_pinned_blocks(&self) -> Vec<Hash> {
        let Downloader { downloads, verifications, last_stored_blocks, .. } = &self.downloader;
        // A distant miner's next blocks depend on its last one, and would be dead after a second download of that.
        let distant = last_stored_blocks.iter().filter(|it| self.prefetcher.is_distant(*it.0));
        let hashes = downloads.iter().flat_map(|(_, fetch)| fetch.state.stage.get_dependencies());
        hashes
            .chain(verifications.iter_dependencies())
            .chain(distant.map(|it| it.1))
            .copied()
            .collect()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.offers.remove_peer(connection);
        self.prefetcher.remove_peer(connection);
        self.downloader.remove_peer(connection);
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
        self.downloader.downloads.schedule_pass(Duration::ZERO);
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
            self.downloader.wakeups.wake_link(connection, Duration::ZERO);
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
        let headers = &mut self.downloader.shared.headers;
        if self.offers.add_announcement(context, mirror, headers, connection, announcement)? {
            self.downloader.wakeups.wake_link(connection, Duration::ZERO);
        }
        Ok(())
    }

    pub fn announce_mined_block(&self, context: &mut Context, hash: &Hash, block: &Block) {
        self.offers.announce_block(context, None, hash, block);
    }

    /// Returns whether a response with `id` should be queued for [`Self::handle_response`].
    pub fn accept_response(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        id: RequestId,
    ) -> bool {
        let downloads = &mut self.downloader.downloads;
        if downloads.accept_response(connection, id)
            && let Some(fetch) = downloads.get(connection)
        {
            self.prefetcher.record_response_time(now, connection, now - fetch.requested_at);
            return true;
        }
        self.prefetcher.has_request(connection, id)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        request: (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
        self.prefetcher.schedule_backlog_pass();
        if self.prefetcher.has_request(request.0, request.1) {
            self.prefetcher.handle_response(context, &mut mirror.prefetched, request, response);
            self.schedule_pass();
            return Ok(());
        }
        self.downloader.handle_response(context, mirror, &mut self.offers, request, response)
    }

    /// Only the last part of a body has a `verdict`.
    pub fn queue_verdict(&mut self, verdict: Option<BodyVerdict>) {
        if let Some(verdict) = verdict {
            self.verdicts.push_back(verdict);
            self.schedule_pass();
        }
    }

    /// If a pass is due: stores the offered blocks that need no request, starts the downloads that
    /// are possible, and repeats or abandons late requests. Returns whether it was due.
    pub fn run_pass(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<bool> {
        let now = context.now;
        if self.get_deadline().is_none_or(|deadline| deadline > now) {
            return Ok(false);
        }
        let Self { offers, downloader, .. } = self;
        if let Some(verdict) = self.verdicts.pop_front() {
            return downloader.handle_verdict(context, mirror, offers, verdict).map(|()| true);
        }
        downloader.downloads.start_pass(now);
        let busy_links = downloader.downloads.iter().map(|(id, _)| id).chain(offers.iter_links());
        let mut due_links = Vec::from_iter(downloader.wakeups.take_due_links(now, busy_links));
        for (connection, download) in downloader.downloads.check_timeouts(context) {
            due_links.push(connection);
            if let Target::Offered(block) = download.target {
                offers.remove_offer(connection, &block.hash);
            }
        }
        due_links.sort_by_cached_key(|id| downloader.downloads.get_turn_order(context, *id));
        for connection in &due_links {
            offers.limit_short_ids(*connection);
            downloader.resume_download(context, mirror, offers, *connection)?;
        }
        self.prefetcher.run_pass(context, mirror, offers, &mut downloader.downloads)?;
        self.needed_blocks.retain(|block| block.expires_at > now);
        let checkpoints = &context.checkpoints;
        if !checkpoints.is_halted() && !checkpoints.get_certificates().is_trusted() {
            return Ok(true);
        }
        let is_behind = !checkpoints.is_halted()
            && (checkpoints.is_behind() || checkpoints.is_below_trusted_checkpoint());
        if !is_behind {
            (self.downloader.fetched_height, self.behind_since) = (None, None);
        }
        // Rule S6.
        if !is_behind || self.downloader.is_trailing(context) {
            self.schedule_needed_blocks(context, mirror)?;
            self.schedule_offers(context, mirror, &due_links)?;
        }
        if is_behind {
            self.schedule_certified_blocks(context, mirror)?;
        }
        Ok(true)
    }

    /// Asks `connection` for the past of `target`, and schedules the pass that hedges the request.
    fn download_past(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        target: Target,
    ) -> StoreResult<()> {
        let request = Stage::request_epochs(mirror, target.get_hash(), None)?;
        self.downloader.start_download(context, connection, target, request);
        self.downloader.downloads.schedule_pass(context.now + HEDGE_DELAY);
        Ok(())
    }

    fn schedule_certified_blocks(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        let (now, is_trailing) = (context.now, self.downloader.is_trailing(context));
        let behind_since = *self.behind_since.get_or_insert(now);
        let height = context.checkpoints.get_executed().height + 1;
        let next = context.checkpoints.get_certificates().get_certificate(height)?;
        if next.map_or(Ok(true), |next| mirror.has_block(&next.checkpoint.pivot_hash))? {
            return Ok(());
        }
        let downloads = &mut self.downloader.downloads;
        let is_certified = |download: &Download| matches!(download.target, Target::Certified(_));
        // A download that has its headers ends by itself, unless they include the certified block.
        downloads.cancel_fetches(|connection, it| {
            let is_cancelled = !is_trailing
                && !self.prefetcher.is_distant(connection)
                && !is_certified(it)
                && matches!(it.stage, Stage::Headers { .. } | Stage::Transactions { .. });
            if is_cancelled {
                it.stage.cancel_request(mirror);
            }
            is_cancelled
        });
        // The past of an offered block holds the certified ones.
        let hedge_times = downloads.find_hedge_times(|it| !matches!(it.target, Target::Needed(_)));
        let holders = context.peers.iter().filter(|(_, it)| it.certified_height >= height);
        let mut connections =
            downloads.select_peers(context, holders.map(|it| it.0), behind_since, hedge_times);
        if connections.is_empty() {
            // A link's claim may be out of date. It does not become overdue without one.
            let others = context.peers.iter().filter(|(_, it)| it.certified_height < height);
            connections = downloads.select_peers(context, others.map(|it| it.0), now, hedge_times);
        }
        for connection in connections {
            self.download_certified_blocks(context, mirror, connection)?;
        }
        Ok(())
    }

    /// Asks `connection` for the blocks of as many unexecuted certificates as fit one response.
    fn download_certified_blocks(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
    ) -> StoreResult<()> {
        let certificates = context.checkpoints.get_certificates();
        let height = context.checkpoints.get_executed().height + 1;
        let peer_height = context.peers.get(connection).map_or(0, |peer| peer.certified_height);
        let limit =
            (peer_height.saturating_sub(height) + 1).min(2 * MAX_RESPONSE_CERTIFICATES as u64);
        let (mut last, mut block_count) = (None, 0_u32);
        for certificate in certificates.scan_certificates(height, limit as usize)? {
            block_count = block_count.saturating_add(certificate.checkpoint.block_count);
            if last.is_some() && block_count as usize > mirror.get_max_header_count() {
                break;
            }
            last = Some((certificate.checkpoint.height, certificate.checkpoint.pivot_hash));
        }
        let Some((last_height, hash)) = last else { return Ok(()) };
        let is_last_download = block_count as usize <= mirror.get_max_header_count()
            && context.checkpoints.count_unexecuted() <= 2 * MAX_RESPONSE_CERTIFICATES as u64
            && !context.checkpoints.is_below_trusted_checkpoint();
        if is_last_download {
            self.downloader.fetched_height.get_or_insert(last_height);
        }
        self.download_past(context, mirror, connection, Target::Certified(hash))
    }

    fn schedule_needed_blocks(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
    ) -> StoreResult<()> {
        for index in 0..self.needed_blocks.len() {
            let NeededBlock { hash, needed_since, .. } = self.needed_blocks[index];
            if mirror.has_block(&hash)? || self.downloader.verifications.is_pending(&hash) {
                continue;
            }
            // Any proposer can name blocks that do not exist, so a link's overdue offers go first.
            let links =
                context.peers.iter().filter(|(id, _)| !self.has_overdue_offers(context.now, *id));
            let preferred = self.needed_blocks[index].connection;
            let links = Vec::from_iter(
                links
                    .filter(|(id, it)| it.carries_blocks() || Some(*id) == preferred)
                    .map(|it| it.0),
            );
            let downloads = &mut self.downloader.downloads;
            let hedge_times = downloads.find_hedge_times(|it| it.target.get_hash() == hash);
            let preferred =
                self.needed_blocks[index].connection.take_if(|_| hedge_times[1] <= context.now);
            let connections = match preferred
                .filter(|id| links.contains(id) && downloads.is_available(context.now, *id))
            {
                Some(connection) => vec![connection],
                None => {
                    downloads.select_peers(context, links.into_iter(), needed_since, hedge_times)
                }
            };
            for connection in connections {
                self.download_past(context, mirror, connection, Target::Needed(hash))?;
            }
        }
        Ok(())
    }

    /// Returns from when no other link defers the offers of `connection`.
    fn get_overdue_time(&self, connection: ConnectionId) -> Option<Duration> {
        let waiting_since = self.offers.get_waiting_time(connection)?;
        Some(self.downloader.downloads.get_overdue_time(connection, waiting_since))
    }

    fn has_overdue_offers(&self, now: Duration, connection: ConnectionId) -> bool {
        self.get_overdue_time(connection).is_some_and(|time| now >= time)
    }

    fn schedule_offers(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        due_links: &[ConnectionId],
    ) -> StoreResult<()> {
        let mut open_offers = Vec::new();
        for &connection in due_links {
            let first_index = open_offers.len();
            for hash in self.offers.list_offers(connection) {
                let arrival_index = mirror.dag.get_next_arrival_index();
                if let Some(part) = self.examine_offer(context, mirror, connection, hash)? {
                    open_offers.push((connection, hash, part));
                } else if mirror.dag.get_next_arrival_index() != arrival_index {
                    // The block may settle more offers, so requests wait for a pass that stores none.
                    return Ok(());
                }
            }
            // The newest offer that lacks its past goes first, and the oldest that lacks transactions.
            let link_offers = &mut open_offers[first_index..];
            link_offers.sort_by_key(|(.., part)| *part == MissingPart::Past);
            let index = link_offers.partition_point(|(.., part)| *part != MissingPart::Past);
            link_offers[index..].reverse();
        }
        // A link that lags asks for its highest offer, whose past usually holds the others. Otherwise
        // rebuilding a block costs one round trip, so it goes before the newest offer.
        open_offers.sort_by_cached_key(|(connection, hash, part)| {
            let block = self.offers.get_offer(*connection, hash).map(|offer| offer.block);
            let is_lagging = |block: &BlockId| {
                Target::Offered(*block).is_distant(mirror)
                    || self.has_overdue_offers(context.now, *connection)
            };
            (Reverse(block.filter(is_lagging).map(|it| it.height)), *part == MissingPart::Past)
        });
        for (connection, hash, part) in open_offers {
            self.download_offer(context, mirror, connection, hash, part)?;
        }
        Ok(())
    }

    /// Settles or stores the offered block `hash` if that needs no request. Otherwise returns what it lacks.
    fn examine_offer(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
        hash: Hash,
    ) -> StoreResult<Option<MissingPart>> {
        let Self { offers, downloader, .. } = self;
        let is_blocked = downloader.verifications.has_source(connection)
            && offers.get_offer(connection, &hash).is_some_and(|it| it.is_unverified);
        if is_blocked || downloader.verifications.is_pending(&hash) {
            return Ok(None);
        }
        match offers.settle_offer(context, mirror, connection, &hash)? {
            // The next pass lists a further offer in its place.
            OfferState::Settled if offers.has_offers(connection) => {
                downloader.wakeups.wake_link(connection, Duration::ZERO);
            }
            OfferState::Settled => {}
            OfferState::Missing(part) => {
                if part == MissingPart::Transactions {
                    downloader.wakeups.wait_for_transactions(connection);
                }
                return Ok(Some(part));
            }
            OfferState::Rebuilt(block) => {
                let target = Target::Offered(BlockId { height: block.header.height, hash });
                downloader.import_rebuilt_block(
                    context,
                    mirror,
                    offers,
                    (connection, target),
                    block,
                )?;
            }
        }
        Ok(None)
    }

    /// Returns until when other downloads defer `offer`, which lacks `part`, unless its link is overdue.
    fn find_hedge_time(
        &self,
        mirror: &Mirror,
        is_trusted: bool,
        offer: &Offer,
        part: MissingPart,
    ) -> Duration {
        let dependencies = || offer.header.iter().flat_map(|header| header.iter_dependencies());
        let related_hashes = || dependencies().chain([&offer.block.hash]);
        if related_hashes().any(|hash| self.downloader.shared.blocks.contains(hash)) {
            return Duration::MAX;
        }
        self.downloader.downloads.find_hedge_time(is_trusted, |other| {
            let other_height = match other.target {
                Target::Offered(other) => other.height,
                _ => mirror.dag.get_tip().height,
            };
            let may_bring_past = !matches!(other.stage, Stage::Transactions { .. })
                && other_height.abs_diff(offer.block.height) <= OVERLAP_HEIGHT_RANGE;
            (part == MissingPart::Past && may_bring_past)
                || related_hashes().any(|hash| *hash == other.target.get_hash())
        })
    }

    fn download_offer(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
        hash: Hash,
        part: MissingPart,
    ) -> StoreResult<()> {
        let Some(offer) = self.offers.get_offer(connection, &hash) else { return Ok(()) };
        let (now, target, downloads) =
            (context.now, Target::Offered(offer.block), &self.downloader.downloads);
        // Its offer stays queued, so replacing such a download loses at most one small response. On a
        // distant link, further offers would replace each download before its response.
        let is_preemptible = |download: &Download| {
            target.is_distant(mirror)
                && !self.prefetcher.is_distant(connection)
                && matches!(download.target, Target::Offered(_))
                && !download.target.is_distant(mirror)
                && !matches!(download.stage, Stage::Bodies { .. } | Stage::Verification(_))
        };
        if context.peers.get(connection).is_none()
            || downloads.get(connection).is_some_and(|fetch| !is_preemptible(&fetch.state))
        {
            return Ok(());
        }
        let hedge_at =
            self.find_hedge_time(mirror, context.peers.is_trusted(connection), offer, part);
        let start_at = hedge_at
            .min(self.get_overdue_time(connection).unwrap_or_default())
            .max(downloads.get_retry_time(connection))
            .max(self.offers.get_fetchable_time(connection, offer));
        if !self.downloader.wakeups.has_reached(now, connection, start_at) {
            return Ok(());
        }
        if let Some(preempted) = self.downloader.downloads.get(connection) {
            preempted.state.stage.cancel_request(mirror);
        }
        if let (MissingPart::Transactions, Some(header), Some(short_ids)) =
            (part, &offer.header, &offer.short_ids)
            && self.downloader.admits_partial_bodies(context, connection)
        {
            let partial = PartialBodies::new(now, [(hash, short_ids)]);
            let (source, stage) =
                ((connection, target), Stage::Transactions { header: header.clone(), partial });
            return self.downloader.start_rebuild(context, mirror, &mut self.offers, source, stage);
        }
        let parent =
            offer.header.as_ref().map(|it| BlockId { height: it.height - 1, hash: it.parent_hash });
        let has_parent = parent.map_or(Ok(false), |it| mirror.has_block(&it.hash))?;
        let request = Stage::request_epochs(mirror, hash, parent.filter(|_| has_parent))?;
        self.downloader.start_download(context, connection, target, request);
        Ok(())
    }
}
