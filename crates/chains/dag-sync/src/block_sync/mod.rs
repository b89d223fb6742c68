//! Decides which blocks to ask which peer for (rules S5 to S7).
//!
//! Each peer has its own short queue of offers and at most one download in progress, so a slow or
//! malicious peer delays only what nobody else offers.

mod download;
mod downloader;
mod headers;
mod offers;
mod partial_bodies;
mod response;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use download::{Download, OVERLAP_HEIGHT_RANGE, Stage, Target};
use downloader::{BodyVerdict, Downloader};
use offers::{MissingPart, OfferState, OfferTable};
use partial_bodies::PartialBodies;
use pawl_certificate::{BlockId, Hash};
use pawl_chain::Block;
use pawl_gadget::{HEDGE_DELAY, MAX_RESPONSE_CERTIFICATES, RequestId};
use pawl_peers::{ConnectionId, Peer};
use pawl_status::RefusedFork;
use pawl_store::StoreResult;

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
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct BlockSync {
    offers: OfferTable,
    downloader: Downloader,
    needed_blocks: VecDeque<NeededBlock>,
    /// At most one per download.
    verdicts: VecDeque<BodyVerdict>,
}

impl BlockSync {
    /// Returns when [`Self::run_pass`] has something to do.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.downloader.downloads.get_deadline()
    }

    pub fn schedule_pass(&mut self) {
        self.downloader.downloads.schedule_pass(Duration::ZERO);
    }

    /// Lets the open offers use the transactions that the mempool has just admitted.
    pub fn retry_offers(&mut self) {
        if !self.offers.is_empty() || self.downloader.has_suspended_downloads() {
            self.schedule_pass();
        }
    }

    /// Returns since when the oldest received body has waited for a verification.
    pub fn find_oldest_verification_time(&self) -> Option<Duration> {
        let fetches = self.downloader.downloads.iter().map(|(_, fetch)| fetch);
        let verifying = fetches.filter(|it| matches!(it.state.stage, Stage::Verification(_)));
        verifying.map(|fetch| fetch.requested_at).min()
    }

    /// Returns whether a download waits for headers, bodies or their verification.
    pub fn is_downloading_blocks(&self) -> bool {
        let mut fetches = self.downloader.downloads.iter();
        fetches.any(|(_, fetch)| !matches!(fetch.state.stage, Stage::Transactions { .. }))
    }

    pub fn get_refused_forks(&self) -> &[RefusedFork] {
        self.offers.get_refused_forks()
    }

    /// Returns the blocks that downloads in progress depend on, which must not be discarded.
    pub fn list_pinned_blocks(&self) -> Vec<Hash> {
        let downloads = self.downloader.downloads.iter();
        downloads.flat_map(|(_, fetch)| fetch.state.stage.get_dependencies()).copied().collect()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.offers.remove_peer(connection);
        self.downloader.downloads.remove_peer(connection);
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
        self.needed_blocks.push_back(NeededBlock { hash, connection, expires_at });
        self.schedule_pass();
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
            self.limit_untrusted_peers(context);
            self.schedule_pass();
        }
        Ok(())
    }

    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        announcement: Arc<Announcement>,
    ) -> StoreResult<()> {
        if self.offers.add_announcement(context, mirror, connection, announcement)? {
            self.limit_untrusted_peers(context);
            self.schedule_pass();
        }
        Ok(())
    }

    pub fn announce_mined_block(&self, context: &mut Context, hash: &Hash, block: &Block) {
        self.offers.announce_block(context, None, hash, block);
    }

    /// Returns whether a response with `id` should be queued for [`Self::handle_response`].
    pub fn accept_response(&mut self, connection: ConnectionId, id: RequestId) -> bool {
        self.downloader.downloads.accept_response(connection, id)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        request: (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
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
        if !self.downloader.downloads.start_pass(context.now) {
            return Ok(false);
        }
        if let Some(verdict) = self.verdicts.pop_front() {
            self.schedule_pass();
            return self
                .downloader
                .handle_verdict(context, mirror, &mut self.offers, verdict)
                .map(|()| true);
        }
        self.downloader.resume_downloads(context, mirror, &mut self.offers)?;
        self.needed_blocks.retain(|block| block.expires_at > context.now);
        for (connection, download) in self.downloader.downloads.check_timeouts(context) {
            if let Target::Offered(block) = download.target {
                self.offers.remove_offer(connection, &block.hash);
            }
        }
        let checkpoints = &context.checkpoints;
        if !checkpoints.is_halted() && !checkpoints.get_certificates().is_trusted() {
            return Ok(true);
        }
        let is_behind = !checkpoints.is_halted()
            && (checkpoints.is_behind() || checkpoints.is_below_trusted_checkpoint());
        if !is_behind {
            self.downloader.fetched_height = None;
        }
        // Rule S6.
        if !is_behind || self.downloader.is_trailing(context) {
            self.schedule_needed_blocks(context, mirror)?;
            self.schedule_offers(context, mirror)?;
            let mut fetches = self.downloader.downloads.iter().map(|(_, fetch)| fetch);
            let is_offered = |download: &Download| matches!(download.target, Target::Offered(_));
            if !is_behind || fetches.any(|it| it.is_trusted && is_offered(&it.state)) {
                return Ok(true);
            }
        }
        self.schedule_certified_blocks(context, mirror).map(|()| true)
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
        let is_trailing = self.downloader.is_trailing(context);
        let (certificates, downloads) =
            (context.checkpoints.get_certificates(), &mut self.downloader.downloads);
        let height = context.checkpoints.get_executed().height + 1;
        let is_certified = |download: &Download| matches!(download.target, Target::Certified(_));
        let next = certificates.get_certificate(height)?;
        if next.map_or(Ok(true), |next| mirror.has_block(&next.checkpoint.pivot_hash))?
            || downloads.defers_hedge(context.now, true, is_certified)
        {
            return Ok(());
        }
        // Otherwise a peer could keep its link busy with uncertified blocks.
        downloads.cancel_fetches(|_, it| {
            let is_cancelled =
                !is_trailing && !is_certified(it) && !matches!(it.stage, Stage::Verification(_));
            if is_cancelled {
                it.stage.cancel_request(mirror);
            }
            is_cancelled
        });
        let downloader = &mut self.downloader;
        let connection = downloader
            .select_peer(context, is_certified, |peer| peer.certified_height >= height)
            .or_else(|| downloader.select_peer(context, is_certified, |_| true));
        let Some(connection) = connection else { return Ok(()) };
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
            let hash = self.needed_blocks[index].hash;
            let (now, downloader) = (context.now, &mut self.downloader);
            let is_competing = |download: &Download| download.target.get_hash() == hash;
            if mirror.has_block(&hash)?
                || downloader.is_verifying(&hash)
                || downloader.is_deferred(now, true, false)
                || downloader.downloads.defers_hedge(now, true, is_competing)
            {
                continue;
            }
            let preferred = self.needed_blocks[index].connection.take().filter(|connection| {
                context.peers.get(*connection).is_some()
                    && downloader.downloads.is_available(now, *connection)
            });
            if let Some(connection) = preferred
                .or_else(|| downloader.select_peer(context, is_competing, Peer::carries_blocks))
            {
                self.download_past(context, mirror, connection, Target::Needed(hash))?;
            }
        }
        Ok(())
    }

    fn schedule_offers(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<()> {
        let Self { offers, downloader, .. } = self;
        let (mut all_offers, mut open_offers) = (offers.list_offers(), Vec::new());
        all_offers.sort_by_cached_key(|(id, _)| downloader.downloads.get_turn_order(context, *id));
        for (connection, hash) in all_offers {
            let is_blocked = downloader.downloads.get(connection).is_some()
                && offers.get_offer(connection, &hash).is_some_and(|it| it.is_unverified);
            if is_blocked || downloader.is_verifying(&hash) {
                continue;
            }
            match offers.settle_offer(context, mirror, connection, &hash)? {
                // The next pass lists a further offer in its place.
                OfferState::Settled if offers.has_offers(connection) => {
                    downloader.downloads.schedule_pass(Duration::ZERO);
                }
                OfferState::Settled => {}
                OfferState::Missing(part) => open_offers.push((connection, hash, part)),
                OfferState::Rebuilt(block) => {
                    let target = Target::Offered(BlockId { height: block.header.height, hash });
                    let source = (connection, target);
                    downloader.import_rebuilt_block(context, mirror, offers, source, block)?;
                    if mirror.has_block(&hash)? {
                        // It may settle more offers, so requests wait for a pass that stores no block.
                        self.schedule_pass();
                        return Ok(());
                    }
                }
            }
        }
        // A distant offer goes first, because it would preempt any other. Rebuilding a block costs one
        // round trip, so it is next; then the newest offer, whose past usually holds the peer's others.
        let (rebuildable, mut others): (Vec<_>, Vec<_>) =
            open_offers.into_iter().partition(|(_, _, part)| *part == MissingPart::Transactions);
        others.chunk_by_mut(|left, right| left.0 == right.0).for_each(<[_]>::reverse);
        let distant = Vec::from_iter(others.extract_if(.., |(connection, hash, _)| {
            let offer = offers.get_offer(*connection, hash);
            offer.is_some_and(|offer| Target::Offered(offer.block).is_distant(mirror))
        }));
        for (connection, hash, part) in distant.into_iter().chain(rebuildable).chain(others) {
            self.download_offer(context, mirror, connection, hash, part)?;
        }
        Ok(())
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
        let (now, block, downloads) = (context.now, offer.block, &mut self.downloader.downloads);
        let (target, announcement) = (Target::Offered(block), offer.announcement.clone());
        let is_distant = target.is_distant(mirror);
        // Its offer stays queued, so replacing such a download loses at most one small response.
        let is_preemptible = downloads.get(connection).is_some_and(|fetch| {
            matches!(fetch.state.target, Target::Offered(_))
                && !fetch.state.target.is_distant(mirror)
                && matches!(fetch.state.stage, Stage::Headers { .. } | Stage::Transactions { .. })
        });
        if context.peers.get(connection).is_none()
            || !(downloads.is_available(now, connection) || (is_distant && is_preemptible))
            || !downloads.has_reached(now, self.offers.get_fetchable_time(connection, offer))
        {
            return Ok(());
        }
        let header = announcement.as_ref().map(|announcement| &announcement.header);
        let is_overlapping = |other: &Download| {
            let (other_hash, other_height) = match other.target {
                Target::Offered(other) => (other.hash, other.height),
                other => (other.get_hash(), mirror.dag.get_tip().height),
            };
            let may_bring_past = !matches!(other.stage, Stage::Transactions { .. })
                && other_height.abs_diff(block.height) <= OVERLAP_HEIGHT_RANGE;
            (part == MissingPart::Past && may_bring_past)
                || other_hash == hash
                || header.is_some_and(|it| it.iter_dependencies().any(|hash| *hash == other_hash))
        };
        let mut hashes = header.into_iter().flat_map(|it| it.iter_dependencies());
        let is_trusted = context.peers.is_trusted(connection);
        let is_deferred = downloads.defers_hedge(now, is_trusted, is_overlapping)
            || hashes.any(|hash| self.downloader.is_verifying(hash))
            || (part == MissingPart::Past
                && self.downloader.is_deferred(now, is_trusted, is_distant));
        if is_deferred && !self.offers.is_overdue(now, connection) {
            return Ok(());
        }
        if let Some(preempted) = self.downloader.downloads.get(connection) {
            preempted.state.stage.cancel_request(mirror);
        }
        let parent = header.map(|it| BlockId { height: block.height - 1, hash: it.parent_hash });
        if let (MissingPart::Transactions, Some(announcement)) = (part, announcement.clone()) {
            let partial = PartialBodies::new(now, [(hash, &announcement.short_ids)]);
            let stage = Stage::Transactions { announcement, partial };
            return self.downloader.start_rebuild(
                context,
                mirror,
                &mut self.offers,
                (connection, target),
                stage,
            );
        }
        let has_parent = parent.map_or(Ok(false), |it| mirror.has_block(&it.hash))?;
        let request = Stage::request_epochs(mirror, hash, parent.filter(|_| has_parent))?;
        self.downloader.start_download(context, connection, target, request);
        Ok(())
    }

    /// Bounds the untrusted links that hold an offer or its download, whose headers can take 2.4 MiB.
    fn limit_untrusted_peers(&mut self, context: &Context) {
        let is_cancellable = |download: &Download| {
            matches!(download.target, Target::Offered(_))
                && !matches!(download.stage, Stage::Verification(_))
        };
        let downloads = &mut self.downloader.downloads;
        let downloading = downloads.iter().filter(|(_, it)| is_cancellable(&it.state));
        if let Some(evicted) = self.offers.evict_untrusted_peer(context, downloading.map(|it| it.0))
        {
            downloads.cancel_fetches(|connection, it| connection == evicted && is_cancellable(it));
        }
    }
}
