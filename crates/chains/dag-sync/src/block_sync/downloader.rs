//! Runs downloads: sends their requests, checks the responses and stores the blocks.

use std::{collections::BTreeMap, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_chain::{
    Block,
    dag::{BlockError, BlockStatus},
    verifier::VerifiedBody,
};
use pawl_gadget::{Event, RequestId};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;
use tracing::debug;

use super::{
    download::{BODIES_RETRANSMIT_DELAY, Download, DownloadTable, ReceivedBlocks, Stage, Target},
    headers::{CheckedHeaders, compute_response_share},
    offers::OfferTable,
    response::{Progress, check_rebuilt_bodies, check_response, has_body, receive_bodies},
    shared_table::SharedTables,
    verifications::{BodyVerdict, PendingBlock, Verifications},
    wakeups::Wakeups,
};
use crate::{Context, DagMessage, MAX_BODIES, Mirror, Request, Response, peer_error::PeerError};

/// Upper bound on the untrusted links with partial bodies, which no header authenticates yet. A
/// further link is asked for whole bodies.
const MAX_UNTRUSTED_PARTIAL_BODIES: usize = 40;

#[derive(Default)]
pub(super) struct Downloader {
    pub downloads: DownloadTable,
    pub verifications: Verifications,
    pub shared: SharedTables,
    pub wakeups: Wakeups,
    /// The last block that each link has delivered.
    pub last_stored_blocks: BTreeMap<ConnectionId, Hash>,
    /// The downloads without an outstanding request.
    suspended_ids: BTreeMap<ConnectionId, RequestId>,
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
        self.apply_progress(context, mirror, offers, source, Progress::Partial(stage))
    }

    fn suspend_download(&mut self, now: Duration, connection: ConnectionId, download: Download) {
        let id = self.downloads.suspend_fetch(now, connection, download);
        self.suspended_ids.insert(connection, id);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.downloads.remove_peer(connection);
        self.suspended_ids.remove(&connection);
        self.wakeups.remove_peer(connection);
        self.last_stored_blocks.remove(&connection);
    }

    /// Returns whether `connection` may complete bodies from short ids.
    pub fn admits_partial_bodies(&self, context: &Context, connection: ConnectionId) -> bool {
        let fetches = self.downloads.iter().map(|(_, fetch)| fetch);
        let mut partial =
            fetches.filter(|it| !it.is_trusted && it.state.stage.has_partial_bodies());
        context.peers.is_trusted(connection)
            || partial.nth(MAX_UNTRUSTED_PARTIAL_BODIES - 1).is_none()
    }

    /// Continues the download from `connection`, if it is suspended and has nothing left to wait for.
    pub fn resume_download(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        connection: ConnectionId,
    ) -> StoreResult<()> {
        let Some(&id) = self.suspended_ids.get(&connection) else { return Ok(()) };
        let waits_for_transactions = match self
            .downloads
            .get_state_mut(connection, id)
            .map(|it| &mut it.stage)
        {
            Some(Stage::Verification(ReceivedBlocks { awaited_hashes: Some(hashes), .. })) => {
                // Each is awaited once, so a peer that repeats a transaction cannot prolong the wait.
                hashes.retain(|hash| mirror.mempool.is_verifying(hash));
                !hashes.is_empty()
            }
            Some(
                Stage::Transactions { partial, .. } | Stage::Bodies { partial: Some(partial), .. },
            ) => {
                partial.is_waiting(context.now, mirror)
                    && !self.wakeups.has_reached(context.now, connection, partial.hedge_at)
            }
            _ => false,
        };
        if waits_for_transactions {
            self.wakeups.wait_for_transactions(connection);
            return Ok(());
        }
        self.suspended_ids.remove(&connection);
        let Some(Download { target, stage }) = self.downloads.take_state(connection, id) else {
            return Ok(());
        };
        let progress = match stage {
            Stage::Verification(received) => Progress::Received(received),
            Stage::Deferral(headers) => {
                receive_bodies(mirror, &mut self.shared, headers, Vec::new(), false)?
            }
            stage => Progress::Partial(stage),
        };
        self.apply_progress(context, mirror, offers, (connection, target), progress)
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

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        (connection, id): (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
        if matches!(response, Response::Bodies(_) | Response::BlockTransactions(_)) {
            self.downloads.record_response_time(context.now, connection, id);
        }
        let Some(Download { target, stage }) = self.downloads.take_fetch(connection, id) else {
            return Ok(());
        };
        self.wakeups.wake_link(connection, Duration::ZERO);
        // Links that were asked for short ids at one time may exceed the limit together.
        let progress = match (stage, response) {
            (Stage::Bodies { headers, partial: None, .. }, Response::ShortIds(_))
                if !self.admits_partial_bodies(context, connection) =>
            {
                receive_bodies(mirror, &mut self.shared, headers, Vec::new(), false)?
            }
            (stage, response) => {
                check_response(context.now, mirror, &mut self.shared, target, stage, response)?
            }
        };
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
        let block = self.shared.blocks.share_value(target.get_hash(), block);
        let progress = Progress::Received(ReceivedBlocks::from_announced(target.get_hash(), block));
        self.apply_progress(context, mirror, offers, (connection, target), progress)
    }

    /// Stores a valid block, also if its link has closed, and continues that link before the others.
    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        BodyVerdict { hash, result }: BodyVerdict,
    ) -> StoreResult<()> {
        let PendingBlock { block, source, .. } =
            self.verifications.finish_verification(mirror, &hash);
        self.wakeups.wake_all_links();
        let failure = match result {
            Ok(_) if mirror.has_block(&hash)? => None,
            Ok(body) => {
                self.store_block(context, mirror, offers, source, (hash, &block), Some(body))?
            }
            Err(error) => {
                self.verifications.record_verdict(hash, false);
                Some(Progress::Invalid(PeerError::Body(error)))
            }
        };
        if let Some(Progress::Invalid(error)) = failure {
            error.close_link(context, source.0);
            return Ok(());
        }
        let id = self.suspended_ids.get(&source.0).filter(|_| failure.is_none());
        if let Some(Download { stage: Stage::Verification(received), .. }) =
            id.and_then(|id| self.downloads.get_state_mut(source.0, *id))
            // The link's own block does not postpone it.
            && received.blocks.pop_front_if(|(first_hash, _)| *first_hash == hash).is_some()
        {
            received.awaited_hashes = None;
        }
        self.resume_download(context, mirror, offers, source.0)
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
            // The link has closed in this turn.
            _ if context.peers.get(connection).is_none() => {}
            (Progress::Received(received), _) => {
                let progress = self.store_blocks(context, mirror, offers, source, received)?;
                return self.apply_progress(context, mirror, offers, source, progress);
            }
            (Progress::Partial(mut stage), _) => {
                let partial = stage.get_partial_bodies().expect("the stage has partial bodies");
                if partial.fill_from_mempool(mirror) {
                    let progress = check_rebuilt_bodies(mirror, &mut self.shared, target, stage)?;
                    return self.apply_progress(context, mirror, offers, source, progress);
                } else if let Some(request) = partial.create_request(context.now, mirror) {
                    self.send_request(context, connection, target, (stage, request));
                } else {
                    self.wakeups.wake_link(connection, partial.hedge_at);
                    self.wakeups.wait_for_transactions(connection);
                    self.suspend_download(context.now, connection, Download { target, stage });
                }
            }
            // A rebuilt block neither replaces another download nor waits for its round trip.
            (Progress::Unverified(received, body), _)
                if self.downloads.get(connection).is_some() =>
            {
                match body.filter(|_| !self.verifications.has_source(connection)) {
                    Some(body) => {
                        let block = received.blocks[0].clone();
                        self.verifications.start_verification(context, mirror, source, block, body);
                    }
                    None => offers.mark_unverified(connection, &target.get_hash()),
                }
            }
            (Progress::Unverified(mut received, body), _) => {
                if let Some(body) = body {
                    let hashes = received
                        .awaited_hashes
                        .get_or_insert_with(|| mirror.mempool.list_verifying(&body));
                    if hashes.is_empty() {
                        let block = received.blocks[0].clone();
                        self.verifications.start_verification(context, mirror, source, block, body);
                        self.wakeups.wake_transaction_links();
                    } else {
                        self.wakeups.wait_for_transactions(connection);
                    }
                }
                let download = Download { target, stage: Stage::Verification(received) };
                self.suspend_download(context.now, connection, download);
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
            (Progress::Deferred(headers), _) => {
                let download = Download { target, stage: Stage::Deferral(headers) };
                self.suspend_download(context.now, connection, download);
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

    /// Stores the blocks up to the first that needs a verification.
    fn store_blocks(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        source: (ConnectionId, Target),
        mut received: ReceivedBlocks,
    ) -> StoreResult<Progress> {
        // Rule S6. A quorum has verified the past of a certified block.
        let is_certified = matches!(source.1, Target::Certified(_));
        let mut response_count = 0.0;
        while let Some((hash, block)) = received.blocks.front() {
            let is_stored = match &mut received.headers {
                Some(headers) => headers.skip_stored_block(mirror, hash)?,
                None => mirror.has_block(hash)?,
            };
            if !is_stored {
                let body = match self.verifications.get_verdict(hash) {
                    _ if is_certified => None,
                    Some(true) => None,
                    Some(false) => return Ok(Progress::Invalid(PeerError::KnownInvalid(*hash))),
                    None if self.verifications.is_pending(hash) => {
                        return Ok(Progress::Unverified(received, None));
                    }
                    None => {
                        let Mirror { dag, ledger, mempool, verifier, .. } = mirror;
                        let result =
                            match mempool.prepare_body(dag, ledger, block.transactions.clone()) {
                                Ok(known) if known.estimate_cost().is_zero() => {
                                    verifier.verify_body(known)
                                }
                                Ok(unverified) => {
                                    return Ok(Progress::Unverified(received, Some(unverified)));
                                }
                                Err(error) => Err(error),
                            };
                        match result {
                            Ok(body) => Some(body),
                            Err(error) => return Ok(Progress::Invalid(PeerError::Body(error))),
                        }
                    }
                };
                if let Some(failure) =
                    self.store_block(context, mirror, offers, source, (*hash, block), body)?
                {
                    return Ok(failure);
                }
                response_count += compute_response_share(block.transactions.len());
            }
            received.blocks.pop_front();
            received.awaited_hashes = None;
        }
        if is_certified && response_count > 0.0 {
            self.downloads.postpone_other_links(context, source.0, response_count);
        }
        match received.headers {
            Some(headers) => self.continue_download(context, mirror, source, headers),
            None => Ok(Progress::Complete),
        }
    }

    /// Stores a block whose body is valid, and announces it if it is the target and not certified.
    /// Returns how a refusal ends the download.
    fn store_block(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &mut OfferTable,
        (connection, target): (ConnectionId, Target),
        (hash, block): (Hash, &Block),
        body: Option<VerifiedBody>,
    ) -> StoreResult<Option<Progress>> {
        let event = Event::BlockReceived { hash, transaction_count: block.transactions.len() };
        let result = mirror.store_block(context, (hash, block), event)?;
        if result != Ok(BlockStatus::Live) && body.is_some() && !block.transactions.is_empty() {
            self.verifications.record_verdict(hash, !matches!(result, Err(BlockError::Invalid(_))));
        }
        if let Some(peer) = context.peers.get_mut(connection).filter(|_| result.is_ok()) {
            self.last_stored_blocks.insert(connection, hash);
            if result == Ok(BlockStatus::Live) {
                peer.block_delivered_at = Some(context.now);
            }
        }
        match (result, target) {
            (Ok(BlockStatus::Live), Target::Offered(_) | Target::Needed(_))
                if hash == target.get_hash() =>
            {
                offers.announce_block(context, Some(connection), &hash, block);
            }
            (Ok(BlockStatus::Dead), Target::Offered(_))
                if context.peers.get(connection).is_some() =>
            {
                offers.charge_dead_block(context.now, connection);
            }
            (Ok(_), _) => {}
            (Err(BlockError::MissingDependency(_) | BlockError::Undecided), _) => {
                return Ok(Some(Progress::Failed));
            }
            (Err(error), _) => return Ok(Some(Progress::Invalid(error.into()))),
        }
        self.wakeups.wake_all_links();
        body.map_or(Ok(()), |body| mirror.mempool.observe_body(&mirror.ledger, &body))?;
        Ok(None)
    }

    /// Asks for the bodies of the missing `headers` or, if there are none, for the next headers.
    fn continue_download(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        (connection, target): (ConnectionId, Target),
        mut headers: CheckedHeaders,
    ) -> StoreResult<Progress> {
        let (now, is_certified) = (context.now, matches!(target, Target::Certified(_)));
        // Certified blocks have postponed every link when they were stored.
        let skipped_response_count = mem::take(&mut headers.skipped_response_count);
        if !is_certified {
            self.downloads.postpone_link(now, connection, skipped_response_count);
        }
        headers.waiting_since += now - headers.verifying_since.take().unwrap_or(now);
        if mirror.has_block(&target.get_hash())? {
            return Ok(Progress::Complete);
        }
        // Rule S6. The offer or need stays queued until the certified blocks are stored.
        if !is_certified
            && context.checkpoints.is_behind()
            && !context.checkpoints.is_halted()
            && !self.is_trailing(context)
            && !has_certified_block(context, &headers)?
        {
            return Ok(Progress::Complete);
        }
        let Some((first_hash, _)) = headers.missing.front() else {
            let request = Stage::request_epochs(mirror, target.get_hash(), Some(headers.last))?;
            return Ok(Progress::Continue(request));
        };
        // No link could shorten this wait, so it makes none overdue.
        if self.verifications.is_pending(first_hash) {
            headers.verifying_since = Some(now);
            return Ok(Progress::Deferred(headers));
        }
        // A second copy would take the bandwidth that a node needs to catch up.
        if let Some((owner, requested_at)) = mirror.prefetched.find_request(first_hash)
            && owner == connection
            && !self.wakeups.has_reached(now, connection, requested_at + BODIES_RETRANSMIT_DELAY)
        {
            return Ok(Progress::Deferred(headers));
        }
        let requested_at = self.find_request_time(context, mirror, connection, first_hash);
        let overdue_at = requested_at
            .map(|it| self.downloads.get_overdue_time(connection, it.min(headers.waiting_since)));
        if overdue_at.is_some_and(|time| !self.wakeups.has_reached(now, connection, time)) {
            return Ok(Progress::Deferred(headers));
        }
        let with_bodies = headers.missing.iter().filter(|(_, header)| has_body(header));
        let hashes = with_bodies.take(MAX_BODIES).map(|(hash, _)| *hash);
        let hashes =
            Vec::from_iter(hashes.take_while(|it| {
                it == first_hash || !mirror.prefetched.is_expected(connection, it)
            }));
        let request = if mirror.transaction_rate.was_recently_high()
            && !headers.has_wrong_short_ids
            && self.admits_partial_bodies(context, connection)
        {
            Request::ShortIds { hashes: hashes.clone() }
        } else {
            Request::Bodies { hashes: hashes.clone() }
        };
        Ok(Progress::Continue((Stage::Bodies { headers, hashes, partial: None }, request)))
    }

    /// Returns when another link than `connection` was last asked for the body of `hash`, or now if one
    /// has delivered it. A response may end after its first body, so no later one is owed. A trusted link waits only for the requests to trusted ones.
    fn find_request_time(
        &self,
        context: &Context,
        mirror: &Mirror,
        connection: ConnectionId,
        hash: &Hash,
    ) -> Option<Duration> {
        if self.shared.blocks.contains(hash) {
            return Some(context.now);
        }
        let is_trusted = context.peers.is_trusted(connection);
        let fetches = self.downloads.iter().map(|(_, fetch)| fetch).filter(|fetch| {
            fetch.is_trusted >= is_trusted
                && matches!(&fetch.state.stage, Stage::Bodies { hashes, .. }
                    if hashes.first() == Some(hash))
        });
        let prefetch = (mirror.prefetched.find_request(hash)).filter(|(owner, _)| {
            *owner != connection && context.peers.is_trusted(*owner) >= is_trusted
        });
        fetches.map(|fetch| fetch.requested_at).chain(prefetch.map(|it| it.1)).max()
    }
}

/// Returns whether the missing `headers` include the pivot block of the next checkpoint to execute.
fn has_certified_block(context: &Context, headers: &CheckedHeaders) -> StoreResult<bool> {
    let checkpoints = &context.checkpoints;
    let next =
        checkpoints.get_certificates().get_certificate(checkpoints.get_executed().height + 1)?;
    Ok(next.is_some_and(|next| headers.missing.iter().any(|it| it.0 == next.checkpoint.pivot_hash)))
}
