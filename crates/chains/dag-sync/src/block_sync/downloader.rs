//! Runs downloads: sends their requests, checks the responses and stores the blocks.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use pawl_certificate::Hash;
use pawl_chain::{
    Block, TransactionError,
    dag::{BlockError, BlockStatus},
    verifier::VerifiedBody,
};
use pawl_gadget::{Event, HEDGE_DELAY, Priority, RequestId, Verification};
use pawl_peers::{ConnectionId, Peer};
use pawl_store::StoreResult;
use tracing::debug;

use super::{
    download::{Download, DownloadTable, ReceivedBlocks, Stage, Target},
    headers::CheckedHeaders,
    offers::OfferTable,
    response::{Progress, check_rebuilt_bodies, check_response, has_body},
};
use crate::{Context, DagMessage, MAX_BODIES, Mirror, Request, Response, peer_error::PeerError};

/// A body is requested from one more peer after this long per peer that already owes it, so that
/// duplicates cannot outpace a congested network (rule S7).
const BODIES_HEDGE_DELAY: Duration = Duration::from_millis(1500);
const MAX_BODIES_HEDGE_DELAY: Duration = Duration::from_secs(6);

pub(crate) struct BodyVerdict {
    connection: ConnectionId,
    id: RequestId,
    /// The transactions that the mempool regards as being verified.
    tracked_hashes: Arc<[Hash]>,
    result: Result<VerifiedBody, TransactionError>,
}

#[derive(Default)]
pub(super) struct Downloader {
    pub downloads: DownloadTable,
    /// The downloads that wait for transactions which are requested or verified for another source.
    suspended_ids: BTreeMap<ConnectionId, RequestId>,
    /// No download of headers starts before this time, unless bodies arrive first. It is indexed by
    /// whether the link is trusted and the offer distant: only a download of that kind defers such a one.
    resume_times: [[Duration; 2]; 2],
    /// While this node is behind: the checkpoint height of the first download that could have ended that.
    pub fetched_height: Option<u64>,
}

impl Downloader {
    /// Returns whether certificates arrive faster than a download ends, so that fetching only their
    /// blocks would keep this node behind forever. Rule S6.
    pub fn is_trailing(&self, context: &Context) -> bool {
        self.fetched_height.is_some_and(|it| it <= context.checkpoints.get_executed().height)
    }

    pub fn start_download(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        target: Target,
        request: (Stage, Request),
    ) {
        debug!(connection = connection.0, ?target, "starting a download");
        self.downloads.start_fetch(context, connection);
        self.send_request(context, connection, target, request);
    }

    /// Completes the announced block `target` from the mempool and from `connection`.
    pub fn start_rebuild(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        source: (ConnectionId, Target),
        stage: Stage,
    ) -> StoreResult<()> {
        self.downloads.start_fetch(context, source.0);
        offers.record_turn(context.now, source.0, source.1);
        self.apply_progress(context, mirror, offers, source, Progress::Partial(stage))
    }

    fn suspend_download(&mut self, now: Duration, connection: ConnectionId, download: Download) {
        let id = self.downloads.suspend_fetch(now, connection, download);
        self.suspended_ids.insert(connection, id);
    }

    pub fn has_suspended_downloads(&self) -> bool {
        !self.suspended_ids.is_empty()
    }

    /// Continues the suspended downloads that have nothing left to wait for.
    pub fn resume_downloads(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
    ) -> StoreResult<()> {
        for (connection, id) in mem::take(&mut self.suspended_ids) {
            let is_waiting = match self.downloads.get(connection).map(|it| &it.state.stage) {
                Some(Stage::Verification(received)) => {
                    received.awaited_hashes.iter().rev().any(|it| mirror.mempool.is_verifying(it))
                }
                Some(
                    Stage::Transactions { partial, .. }
                    | Stage::Bodies { partial: Some(partial), .. },
                ) => {
                    let hedge_at = partial.hedge_at;
                    partial.is_waiting(context.now, mirror)
                        && !self.downloads.has_reached(context.now, hedge_at)
                }
                _ => false,
            };
            if is_waiting {
                self.suspended_ids.insert(connection, id);
            } else if let Some(Download { target, stage }) =
                self.downloads.take_fetch(connection, id)
            {
                let progress = match stage {
                    Stage::Verification(received) => Progress::Received(received),
                    stage => Progress::Partial(stage),
                };
                self.apply_progress(context, mirror, offers, (connection, target), progress)?;
            }
        }
        Ok(())
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        target: Target,
        (stage, request): (Stage, Request),
    ) {
        if let Request::Bodies { hashes } | Request::ShortIds { hashes } = &request {
            context.emit_event(Event::BodiesRequested { hashes: hashes.clone() });
        }
        let delay = stage.get_retransmit_delay();
        let create_request = |id| DagMessage::Request { id, request }.into();
        self.downloads.send_request(
            context,
            connection,
            Download { target, stage },
            delay,
            create_request,
        );
    }

    /// Returns whether the last headers led only to bodies that another peer still owes.
    pub fn is_deferred(&mut self, now: Duration, is_trusted: bool, is_distant: bool) -> bool {
        let resume_at = self.resume_times[usize::from(is_trusted)][usize::from(is_distant)];
        !self.downloads.has_reached(now, resume_at)
    }

    /// As [`DownloadTable::select_peer`], for a download of headers near the tip.
    pub fn select_peer(
        &mut self,
        context: &Context,
        is_competing: impl Fn(&Download) -> bool,
        is_candidate: impl Fn(&Peer) -> bool,
    ) -> Option<ConnectionId> {
        let is_deferred =
            [false, true].map(|is_trusted| self.is_deferred(context.now, is_trusted, false));
        self.downloads.select_peer(context, is_competing, |peer| {
            !is_deferred[usize::from(peer.is_trusted)] && is_candidate(peer)
        })
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        (connection, id): (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
        let Some(Download { target, stage }) = self.downloads.take_fetch(connection, id) else {
            return Ok(());
        };
        if matches!((&stage, &response), (Stage::Bodies { .. }, Response::Bodies(_))) {
            self.resume_times = Default::default();
        }
        let progress = check_response(context.now, mirror, target, stage, response)?;
        self.apply_progress(context, mirror, offers, (connection, target), progress)
    }

    /// Stores the offered block `target`, whose body the mempool has supplied.
    pub fn import_rebuilt_block(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        (connection, target): (ConnectionId, Target),
        block: Block,
    ) -> StoreResult<()> {
        let progress = Progress::Received(ReceivedBlocks::from_announced(target.get_hash(), block));
        self.apply_progress(context, mirror, offers, (connection, target), progress)
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        BodyVerdict { connection, id, tracked_hashes, result }: BodyVerdict,
    ) -> StoreResult<()> {
        mirror.mempool.untrack_verification(&tracked_hashes);
        let Some(Download { target, stage: Stage::Verification(received) }) =
            self.downloads.take_fetch(connection, id)
        else {
            return Ok(());
        };
        let source = (connection, target);
        let progress = match result {
            Ok(body) => self.store_blocks(context, mirror, offers, source, received, Some(body))?,
            Err(error) => Progress::Invalid(PeerError::Body(error)),
        };
        self.apply_progress(context, mirror, offers, source, progress)
    }

    /// Returns whether this node holds the body of `hash`, and only a verification delays its storage.
    pub fn is_verifying(&self, hash: &Hash) -> bool {
        self.downloads.iter().any(|(_, fetch)| {
            matches!(&fetch.state.stage, Stage::Verification(it) if it.blocks.iter().any(|it| it.0 == *hash))
        })
    }

    fn apply_progress(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        source @ (connection, target): (ConnectionId, Target),
        progress: Progress,
    ) -> StoreResult<()> {
        match (progress, target) {
            (Progress::Received(received), _) => {
                let progress =
                    self.store_blocks(context, mirror, offers, source, received, None)?;
                return self.apply_progress(context, mirror, offers, source, progress);
            }
            (Progress::Partial(mut stage), _) => {
                let partial = stage.get_partial_bodies().expect("the stage has partial bodies");
                if partial.fill_from_mempool(mirror) {
                    if matches!(stage, Stage::Bodies { .. }) {
                        self.resume_times = Default::default();
                    }
                    self.downloads.schedule_pass(Duration::ZERO);
                    let progress = check_rebuilt_bodies(mirror, target, stage)?;
                    return self.apply_progress(context, mirror, offers, source, progress);
                } else if let Some(request) = partial.create_request(context.now, mirror) {
                    self.send_request(context, connection, target, (stage, request));
                } else {
                    self.downloads.schedule_pass(partial.hedge_at);
                    self.suspend_download(context.now, connection, Download { target, stage });
                }
            }
            // A rebuilt block does not replace another download. Its offer stays queued.
            (Progress::Unverified(..), _) if self.downloads.get(connection).is_some() => {
                offers.mark_unverified(connection, &target.get_hash());
            }
            (Progress::Unverified(mut received, body), _) => {
                // A block waits once, so a peer that repeats a forged transaction cannot stall it.
                if mem::take(&mut received.awaited_hashes).is_empty() {
                    received.awaited_hashes = mirror.mempool.list_verifying(&body);
                }
                let is_waiting = !received.awaited_hashes.is_empty();
                let download = Download { target, stage: Stage::Verification(received) };
                if is_waiting {
                    self.suspend_download(context.now, connection, download);
                    return Ok(());
                }
                let id = self.downloads.suspend_fetch(context.now, connection, download);
                let tracked_hashes = Arc::<[_]>::from(mirror.mempool.track_verification(&body));
                for part in body.split_into_parts() {
                    let (cost, verifier) = (part.estimate_cost(), mirror.verifier.clone());
                    let tracked_hashes = tracked_hashes.clone();
                    let verify_part = move || {
                        let result = verifier.verify_part(part)?;
                        Some(BodyVerdict { connection, id, tracked_hashes, result })
                    };
                    context.start_verification(Verification::new(
                        Priority::Chain,
                        cost,
                        verify_part,
                    ));
                }
            }
            (Progress::Continue(request), _) => {
                self.send_request(context, connection, target, request)
            }
            (Progress::Complete, _) => {}
            (Progress::Dead, Target::Offered(tip)) => {
                offers.refuse_fork(context, mirror, connection, tip)
            }
            (Progress::NoCommonAncestor, Target::Offered(tip)) => {
                offers.refuse_chain(context, mirror, connection, tip)
            }
            (Progress::Deferred, _) => {
                let is_trusted = context.peers.is_trusted(connection);
                for times in &mut self.resume_times[..=usize::from(is_trusted)] {
                    times[..=usize::from(target.is_distant(mirror))]
                        .fill(context.now + HEDGE_DELAY);
                }
            }
            (Progress::Failed | Progress::Dead | Progress::NoCommonAncestor, _) => {
                debug!(connection = connection.0, ?target, "a download failed");
                self.downloads.record_failure(context.now, connection);
                if let Target::Offered(block) = target {
                    offers.remove_offer(connection, &block.hash);
                }
            }
            (Progress::Invalid(error), _) => error.close_link(context, connection),
        }
        Ok(())
    }

    /// Stores the blocks up to the first that needs a verification, and announces the target unless it
    /// is certified. `first_body` is the verified body of the first block.
    fn store_blocks(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        (connection, target): (ConnectionId, Target),
        mut received: ReceivedBlocks,
        mut first_body: Option<VerifiedBody>,
    ) -> StoreResult<Progress> {
        // Rule S6. A quorum has verified the past of a certified block.
        let is_certified = matches!(target, Target::Certified(_));
        let mut has_new_body = false;
        while let Some((hash, block)) = received.blocks.pop_front() {
            let mut body = first_body.take();
            if mirror.has_block(&hash)? {
                continue;
            }
            if body.is_none() && !is_certified {
                let Mirror { dag, ledger, mempool, verifier, .. } = mirror;
                let result = match mempool.prepare_body(dag, ledger, block.transactions.clone()) {
                    Ok(known) if known.estimate_cost().is_zero() => verifier.verify_body(known),
                    Ok(unverified) => {
                        received.blocks.push_front((hash, block));
                        return Ok(Progress::Unverified(received, unverified));
                    }
                    Err(error) => Err(error),
                };
                match result {
                    Ok(verified) => body = Some(verified),
                    Err(error) => return Ok(Progress::Invalid(PeerError::Body(error))),
                }
            }
            received.awaited_hashes.clear();
            has_new_body |= !block.transactions.is_empty();
            let event = Event::BlockReceived { hash, transaction_count: block.transactions.len() };
            match mirror.store_block(context, &block, event)? {
                Ok(BlockStatus::Live) if !is_certified && hash == target.get_hash() => {
                    context.peers.record_delivery(context.now, connection);
                    offers.announce_block(context, Some(connection), &hash, &block);
                }
                // A peer that claims a lower height would keep its turn with short downloads.
                Ok(BlockStatus::Live) if hash == target.get_hash() => {
                    let height = context.checkpoints.get_certified_height();
                    if context.peers.get(connection).is_some_and(|it| it.certified_height >= height)
                    {
                        self.downloads.keep_turn(connection);
                    }
                }
                Ok(BlockStatus::Dead) if matches!(target, Target::Offered(_)) => {
                    offers.charge_dead_block(context.now, connection);
                }
                Ok(_) => {}
                Err(BlockError::MissingDependency(_) | BlockError::Undecided) => {
                    return Ok(Progress::Failed);
                }
                Err(error) => return Ok(Progress::Invalid(error.into())),
            }
            if let Some(body) = body {
                mirror.mempool.observe_body(&mirror.ledger, &body)?;
            }
        }
        match received.headers {
            Some(headers) => self.continue_download(
                context,
                mirror,
                offers,
                (connection, target),
                headers,
                has_new_body,
            ),
            None => Ok(Progress::Complete),
        }
    }

    /// Asks for the bodies of the missing `headers` or, if there are none, for the next headers. A peer
    /// whose last response `has_new_body` waits for no other.
    fn continue_download(
        &self,
        context: &Context,
        mirror: &Mirror,
        offers: &mut OfferTable,
        (connection, target): (ConnectionId, Target),
        headers: CheckedHeaders,
        has_new_body: bool,
    ) -> StoreResult<Progress> {
        if mirror.has_block(&target.get_hash())? {
            return Ok(Progress::Complete);
        }
        // Rule S6. The offer or need stays queued until the certified blocks are stored.
        if !matches!(target, Target::Certified(_))
            && context.checkpoints.is_behind()
            && !context.checkpoints.is_halted()
            && !self.is_trailing(context)
        {
            return Ok(Progress::Complete);
        }
        let Some((first_hash, _)) = headers.missing.front() else {
            let request = Stage::request_epochs(mirror, target.get_hash(), Some(headers.last))?;
            return Ok(Progress::Continue(request));
        };
        let is_trusted = context.peers.is_trusted(connection);
        // A verification may store nothing: an earlier body can be invalid, or its link can close.
        if (self.is_verifying(first_hash)
            || self.is_body_awaited(context.now, is_trusted, first_hash))
            && !has_new_body
            && !offers.is_overdue(context.now, connection)
        {
            return Ok(Progress::Deferred);
        }
        offers.record_turn(context.now, connection, target);
        let with_bodies = headers.missing.iter().filter(|(_, header)| has_body(header));
        let hashes = Vec::from_iter(with_bodies.take(MAX_BODIES).map(|(hash, _)| *hash));
        let request = if mirror.transaction_rate.was_recently_high() && !headers.has_wrong_short_ids
        {
            Request::ShortIds { hashes: hashes.clone() }
        } else {
            Request::Bodies { hashes: hashes.clone() }
        };
        Ok(Progress::Continue((Stage::Bodies { headers, hashes, partial: None }, request)))
    }

    /// Returns whether the outstanding requests for the body of `hash` are recent enough to wait for.
    /// A trusted link waits only for trusted ones.
    fn is_body_awaited(&self, now: Duration, is_trusted: bool, hash: &Hash) -> bool {
        let fetches = self.downloads.iter().map(|(_, fetch)| fetch);
        let mut fetches = fetches.filter(|fetch| fetch.is_trusted >= is_trusted).filter(
            |fetch| matches!(&fetch.state.stage, Stage::Bodies { hashes, .. } if hashes.contains(hash)),
        );
        let delay =
            (BODIES_HEDGE_DELAY * fetches.clone().count() as u32).min(MAX_BODIES_HEDGE_DELAY);
        // The second bound ends the wait for a peer that sends one body at a time.
        fetches.any(|fetch| now < (fetch.requested_at + delay).min(fetch.started_at + 2 * delay))
    }
}
