//! Decides what to ask of each peer for a snapshot. Rules N3 and N4.
//!
//! With each peer, the node first compares its history ([`Comparisons`]), and then follows [`TrustStep`]
//! to a manifest. The newest manifest then passes through each [`DownloadStage`], with any peers.

use std::{sync::Arc, time::Duration};

use borsh::BorshSerialize;
use pawl_certificate::{
    Certificate, Committee, CommitteeRecord, Hash, SignatureScheme, compute_accumulator_leaf,
};
use pawl_finality::{
    leaves::LeafProof, retention::MIN_RETAINED_TERMS, trusted_history::CheckpointId,
};
use pawl_peers::ConnectionId;
use pawl_store::{Batch, Store, StoreResult};
use tracing::info;

use super::{
    DownloadStage, Manifest, ManifestPage, PageVerdict, SnapshotMessage, SnapshotRequest,
    SnapshotResponse,
    download::Download,
    install::delete_other_chunks,
    manifest::MAX_REQUEST_CHUNKS,
    page_queue::PageQueue,
    trust::{CheckpointOutcome, Trust, TrustStep},
};
use crate::{
    CheckpointChain, Context, FetchTable, GadgetConfig, Message, RequestId,
    history::{ComparisonState, Comparisons},
};

/// Certificates and blocks are not fetched for this long after the first request and after each
/// progress. A node that gets no snapshot then executes the whole history.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// Nothing counts as progress after this many manifests: a node that cannot complete or use a
/// snapshot before the next one replaces it would otherwise never fall back.
const MAX_MANIFEST_COUNT: u32 = 4;
/// A response is large, and is far more often late than lost.
const RETRANSMIT_DELAY: Duration = Duration::from_secs(5);
/// The number of peers that are asked at once, besides the overdue ones (rule S7). A request counts for `SLOT_TIMEOUT`.
const MAX_PARALLEL_REQUESTS: usize = 8;
const SLOT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a request is for.
enum Purpose {
    /// The leaf at `height` in the record of the snapshot of `size` (rule N8).
    Leaf {
        height: u64,
        size: u64,
    },
    /// The trusted checkpoint, which has this height.
    TrustedCheckpoint(u64),
    /// A page that starts at this committee.
    Manifest(Arc<Committee>),
    Chunks(Vec<Hash>),
    /// A certificate whose time may show that the stored history is older than the retention (rule N7).
    CertifiedTime {
        height: u64,
        committee_hash: Hash,
    },
}

impl Purpose {
    fn create_request(&self) -> SnapshotRequest {
        match self {
            &Self::Leaf { height, size } => SnapshotRequest::Leaf { height, size },
            Self::TrustedCheckpoint(height) | Self::CertifiedTime { height, .. } => {
                SnapshotRequest::Checkpoint { height: *height }
            }
            Self::Manifest(trusted) => {
                SnapshotRequest::Manifest { trusted_term: trusted.get_record().term }
            }
            Self::Chunks(hashes) => SnapshotRequest::Chunks(hashes.clone()),
        }
    }
}

pub(crate) struct SnapshotSync<M> {
    store: Arc<dyn Store>,
    scheme: Arc<dyn SignatureScheme>,
    trust: Trust,
    pages: PageQueue,
    term_length: u64,
    /// The height of the newest manifest that has been verified.
    manifest_height: u64,
    manifest_count: u32,
    has_unused_chunks: bool,
    download: Option<Download>,
    fetches: FetchTable<Purpose, M>,
    /// Whether a manifest is requested only from a peer that has shown the newest checkpoint. Rule N9.
    pub requires_matching_source: bool,
    /// When the first request was sent.
    started_at: Option<Duration>,
    /// `None` before the first request.
    progress_at: Option<Duration>,
}

impl<M: BorshSerialize + Clone> SnapshotSync<M> {
    pub fn new(
        config: &GadgetConfig,
        checkpoints: &CheckpointChain,
        next_id: RequestId,
    ) -> StoreResult<Self> {
        Ok(Self {
            store: config.store.clone(),
            scheme: config.scheme.clone(),
            trust: Trust::new(config.trusted_checkpoint, checkpoints)?,
            pages: PageQueue::default(),
            term_length: checkpoints.election.get_context().parameters.term_length,
            manifest_height: 0,
            manifest_count: 0,
            // An earlier process may have stored some.
            has_unused_chunks: checkpoints.get_executed().height == 0,
            download: None,
            fetches: FetchTable::with_next_id(next_id),
            requires_matching_source: false,
            started_at: None,
            progress_at: None,
        })
    }

    pub fn get_next_id(&self) -> RequestId {
        self.fetches.get_next_id()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.fetches.get_deadline()
    }

    pub fn schedule_pass(&mut self) {
        self.fetches.schedule_pass(Duration::ZERO);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.fetches.remove_peer(connection);
        self.trust.remove_peer(connection);
        self.pages.remove_peer(connection);
    }

    /// Returns the newest verified time of the snapshot's history, or zero without a manifest.
    pub fn get_certified_time(&self) -> Duration {
        Duration::from_millis(self.download.as_ref().map_or(0, |it| it.newest_checkpoint.time_ms))
    }

    pub fn is_progressing(&self, now: Duration) -> bool {
        self.manifest_count <= MAX_MANIFEST_COUNT
            && self.progress_at.is_some_and(|time| now < time + PROGRESS_TIMEOUT)
    }

    /// `None` without a manifest.
    pub fn get_stage(&self, checkpoints: &CheckpointChain) -> Option<DownloadStage> {
        self.download.as_ref().map(|it| it.get_stage(checkpoints))
    }

    pub fn describe_progress(&self, checkpoints: &CheckpointChain) -> String {
        let Some(download) = &self.download else { return "looking for a snapshot".into() };
        let (height, chunk_count) = (self.manifest_height, download.manifest.chunk_hashes.len());
        match download.get_stage(checkpoints) {
            DownloadStage::Chunks { missing_count } => format!(
                "fetching the snapshot of checkpoint {height}: {missing_count} of {chunk_count} chunks remain"
            ),
            DownloadStage::Proof => {
                format!("comparing its history with the snapshot of checkpoint {height}")
            }
            DownloadStage::Complete { .. } => {
                format!("checking that the snapshot of checkpoint {height} may replace its history")
            }
        }
    }

    /// See [`Trust::get_unserved_checkpoint`].
    pub fn get_unserved_checkpoint(&self) -> Option<CheckpointId> {
        self.trust.get_unserved_checkpoint()
    }

    /// Deletes what was downloaded. No state root is being computed.
    pub fn abandon_download(self, checkpoints: &CheckpointChain) -> StoreResult<()> {
        if !self.has_unused_chunks {
            return Ok(());
        }
        delete_other_chunks(&*self.store, &checkpoints.get_snapshot_archive().collect_hashes())
    }

    /// Drops a snapshot whose height the node has executed.
    pub fn drop_outdated_download(&mut self, checkpoints: &CheckpointChain) {
        self.download.take_if(|it| it.manifest.get_height() <= checkpoints.get_executed().height);
    }

    /// Returns the manifest if all its chunks are stored.
    pub fn take_snapshot(&mut self) -> StoreResult<Option<Box<Manifest>>> {
        // The node may since have deleted a snapshot of its own that shared a chunk.
        let count =
            self.download.as_mut().map(|it| it.count_missing_chunks(&*self.store)).transpose()?;
        Ok(self.download.take_if(|_| count == Some(0)).map(|it| it.manifest))
    }

    fn is_overdue(&mut self, context: &Context<M>, connection: ConnectionId) -> bool {
        self.started_at.is_some_and(|time| self.fetches.is_overdue(context, connection, time))
    }

    /// Starts, repeats and abandons requests.
    pub fn advance(&mut self, context: &mut Context<M>, comparisons: &mut Comparisons) {
        if !self.fetches.start_pass(context.now) {
            return;
        }
        self.fetches.check_timeouts(context);
        let now = context.now;
        // A request for a pruned certificate resets `certified_height`.
        let peers = context.peers.iter();
        let mut peers =
            Vec::from_iter(peers.map(|(id, it)| (id, it.certified_height.max(it.status_height))));
        peers.sort_by_key(|(connection, _)| self.fetches.get_turn_order(context, *connection));
        let mut request_count =
            self.fetches.iter().filter(|(_, it)| now < it.requested_at + SLOT_TIMEOUT).count();
        for (connection, peer_height) in peers {
            if self.pages.has_page(connection) || !self.fetches.is_available(now, connection) {
                continue;
            }
            let is_overdue = self.is_overdue(context, connection);
            if (is_overdue || request_count < MAX_PARALLEL_REQUESTS)
                && let Some(purpose) =
                    self.select_request(context, comparisons, connection, peer_height, is_overdue)
            {
                request_count += 1;
                self.started_at.get_or_insert(now);
                self.progress_at.get_or_insert(now);
                self.fetches.start_fetch(context, connection);
                let request = purpose.create_request();
                let create_message =
                    |id| Message::Snapshot(SnapshotMessage::Request { id, request });
                self.fetches.send_request(
                    context,
                    connection,
                    purpose,
                    RETRANSMIT_DELAY,
                    create_message,
                );
            }
        }
    }

    /// Returns what to ask of a peer that claims `peer_height`.
    fn select_request(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        connection: ConnectionId,
        peer_height: u64,
        is_overdue: bool,
    ) -> Option<Purpose> {
        let checkpoints = &context.checkpoints;
        let executed_height = checkpoints.get_executed().height;
        let is_ahead = |height: u64, term_count| {
            peer_height >= height.saturating_add(self.term_length.saturating_mul(term_count))
        };
        // Such a peer has a later snapshot and is about to delete this one, and may have pruned the
        // next checkpoint.
        if is_ahead(self.manifest_height, 2)
            && (executed_height == 0 || is_ahead(executed_height, MIN_RETAINED_TERMS))
        {
            let is_compared = self.compare_history(context, comparisons, connection);
            let may_ask = is_compared && (is_overdue || !self.pages.is_verifying());
            return self.trust.get_next_step(connection).filter(|_| may_ask).map(
                |step| match step {
                    TrustStep::Checkpoint(trusted) => Purpose::TrustedCheckpoint(trusted.height),
                    TrustStep::Manifest(committee) => Purpose::Manifest(committee),
                },
            );
        }
        let size = self.manifest_height;
        let download = self.download.as_mut().filter(|_| peer_height > size)?;
        match download.get_stage(checkpoints) {
            DownloadStage::Chunks { .. } => Some(Purpose::Chunks(download.select_chunks())),
            DownloadStage::Proof => Some(Purpose::Leaf {
                height: checkpoints.get_certified_height().min(size - 1),
                size,
            }),
            DownloadStage::Complete { .. } => {
                let newest = &download.newest_checkpoint;
                let height =
                    peer_height.min(checkpoints.certificates.find_term_end(newest.height + 1));
                let committee_hash = newest.next_committee_hash;
                (height > newest.height)
                    .then_some(Purpose::CertifiedTime { height, committee_hash })
            }
        }
    }

    /// Starts the comparison with a peer, and returns whether its result allows a manifest from that peer.
    fn compare_history(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        connection: ConnectionId,
    ) -> bool {
        let checkpoints = &context.checkpoints;
        if checkpoints.get_executed().height == 0 || checkpoints.is_at_snapshot() {
            return true;
        }
        match comparisons.get_state(connection) {
            None => {
                comparisons.start_comparison(context, connection);
                false
            }
            Some(ComparisonState::Pending { .. }) => false,
            Some(ComparisonState::Inconclusive) => !self.requires_matching_source,
            Some(ComparisonState::Matching) => {
                if checkpoints.certificates.is_trusted()
                    && !checkpoints.is_below_trusted_checkpoint()
                {
                    self.trust.confirm_link(connection);
                }
                true
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        connection: ConnectionId,
        id: RequestId,
        response: SnapshotResponse,
    ) -> StoreResult<()> {
        if matches!(response, SnapshotResponse::Chunks(_)) {
            self.fetches.record_response_time(context.now, connection, id);
        }
        let Some(purpose) = self.fetches.take_fetch(connection, id) else { return Ok(()) };
        match (purpose, response) {
            (_, SnapshotResponse::Unavailable) => {
                self.fetches.record_failure(context.now, connection)
            }
            (Purpose::Leaf { height, size }, SnapshotResponse::Leaf(proof)) => {
                if size == self.manifest_height {
                    self.receive_leaf(context, comparisons, connection, height, &proof)?;
                }
            }
            (Purpose::TrustedCheckpoint(_), SnapshotResponse::Checkpoint(checkpoint)) => {
                self.receive_trusted_checkpoint(context, connection, *checkpoint)?;
            }
            (Purpose::Manifest(trusted), SnapshotResponse::Manifest(page)) => {
                if !self.pages.is_verifying() || self.is_overdue(context, connection) {
                    self.pages.push_page(connection, trusted, page);
                    self.start_verification(context);
                }
            }
            (Purpose::Chunks(hashes), SnapshotResponse::Chunks(chunks)) => {
                self.receive_chunks(context, connection, &hashes, &chunks)?;
            }
            (
                Purpose::CertifiedTime { height, committee_hash },
                SnapshotResponse::Checkpoint(checkpoint),
            ) if checkpoint.0.checkpoint.height == height => {
                self.receive_later_checkpoint(context, connection, committee_hash, *checkpoint);
            }
            _ => context
                .peers
                .disconnect(connection, "a snapshot response does not match its request"),
        }
        Ok(())
    }

    /// Compares the stored checkpoint at `height` with the one to which the snapshot's record commits.
    fn receive_leaf(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        connection: ConnectionId,
        height: u64,
        proof: &LeafProof,
    ) -> StoreResult<()> {
        let Some(download) = &mut self.download else { return Ok(()) };
        let record = &download.manifest.election.committee;
        if !proof.is_valid(height, record) {
            let reason = format!("its leaf at height {height} is not in the snapshot's record");
            context.peers.disconnect(connection, reason);
            return Ok(());
        }
        let own = context.checkpoints.certificates.get_certificate(height)?;
        if own.is_some_and(|it| compute_accumulator_leaf(&it.checkpoint_hash) == proof.leaf) {
            download.proven_height = download.proven_height.max(height);
            return Ok(());
        }
        // A client may know no later committee of the other history, so the evidence is the handoff from which
        // `trust` has reached the snapshot.
        let chain = &context.checkpoints.certificates;
        let handoff_height = chain.find_term_end(chain.get_newest().height + 1);
        let (other, record) =
            match (chain.get_certificate(handoff_height)?, chain.get_committee(handoff_height)?) {
                (Some(handoff), Some(committee)) => (handoff, committee.get_record().clone()),
                _ => (download.manifest.root_certificate.clone(), record.clone()),
            };
        comparisons.record_conflict(context, height, other, &record)?;
        // Rule C11 may ignore the conflict. The node then looks for a snapshot of its own history.
        (self.download, self.manifest_height) = (None, 0);
        self.trust = Trust::new(self.trust.checkpoint, &context.checkpoints)?;
        context.peers.disconnect(connection, format!("its history differs at height {height}"));
        Ok(())
    }

    fn receive_later_checkpoint(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        committee_hash: Hash,
        (certificate, record): (Certificate, CommitteeRecord),
    ) {
        let committee = Committee::new(record).ok().filter(|it| it.get_hash() == committee_hash);
        let Some(certificate) =
            committee.and_then(|it| certificate.verify(&*self.scheme, &it).ok())
        else {
            return context.peers.disconnect(connection, "invalid certificate after the snapshot");
        };
        if let Some(Download { newest_checkpoint, .. }) = &mut self.download
            && newest_checkpoint.height < certificate.checkpoint.height
        {
            *newest_checkpoint = certificate.into_inner().checkpoint;
        }
    }

    fn receive_trusted_checkpoint(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        checkpoint: (Certificate, CommitteeRecord),
    ) -> StoreResult<()> {
        match self.trust.receive_checkpoint(
            &context.checkpoints,
            &*self.scheme,
            connection,
            checkpoint,
        )? {
            CheckpointOutcome::Foreign => {
                context.peers.disconnect(connection, "its history lacks trusted_checkpoint")
            }
            CheckpointOutcome::Expired => self.fetches.record_failure(context.now, connection),
            CheckpointOutcome::First => self.progress_at = Some(context.now),
            CheckpointOutcome::Confirmed => {}
        }
        Ok(())
    }

    /// Verifies the first waiting page that claims a later committee or snapshot than the known ones.
    fn start_verification(&mut self, context: &mut Context<M>) {
        let is_new = |page: &ManifestPage| {
            page.handoffs.last().map(|(_, record)| record.term) > self.trust.get_term()
                || page.manifest.as_ref().is_some_and(|it| it.get_height() > self.manifest_height)
        };
        for connection in self.pages.start_verification(context, &self.scheme, is_new) {
            self.fetches.record_failure(context.now, connection);
        }
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        verdict: PageVerdict,
    ) -> StoreResult<()> {
        self.pages.complete_verification(&verdict);
        self.schedule_pass();
        self.apply_verdict(context, comparisons, verdict)?;
        self.start_verification(context);
        Ok(())
    }

    fn apply_verdict(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        PageVerdict { connection, page, result }: PageVerdict,
    ) -> StoreResult<()> {
        let committee = match result {
            Ok(committee) => committee,
            Err(error) => {
                context.peers.disconnect(connection, format!("invalid snapshot manifest: {error}"));
                return Ok(());
            }
        };
        let root_certificate = page.manifest.as_ref().map(|it| &it.root_certificate);
        for certificate in page.handoffs.iter().map(|it| &it.0).chain(root_certificate) {
            if !comparisons.check_certificate(context, connection, certificate)? {
                return Ok(());
            }
        }
        let is_newer = self.trust.advance_committee(&*self.store, committee, &page.handoffs)?;
        if let Some(manifest) = page.manifest.filter(|it| it.get_height() > self.manifest_height) {
            self.start_download(&context.checkpoints, manifest)?;
        } else if !is_newer {
            self.fetches.record_failure(context.now, connection);
            return Ok(());
        }
        self.progress_at = Some(context.now);
        Ok(())
    }

    fn start_download(
        &mut self,
        checkpoints: &CheckpointChain,
        manifest: Box<Manifest>,
    ) -> StoreResult<()> {
        self.has_unused_chunks = true;
        self.manifest_height = manifest.get_height();
        self.manifest_count += 1;
        let chunk_count = manifest.chunk_hashes.len();
        let missing_count = match self
            .download
            .insert(Download::new(&*self.store, manifest)?)
            .get_stage(checkpoints)
        {
            DownloadStage::Chunks { missing_count } => missing_count,
            _ => 0,
        };
        info!(height = self.manifest_height, chunk_count, missing_count, "fetching a snapshot");
        Ok(())
    }

    fn receive_chunks(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        hashes: &[Hash],
        chunks: &[Vec<u8>],
    ) -> StoreResult<()> {
        let Some(download) = &mut self.download else { return Ok(()) };
        let mut batch = Batch::default();
        if let Err(hash) = download.add_chunks(hashes, chunks, &mut batch) {
            context.peers.disconnect(connection, format!("snapshot chunk {hash} has another hash"));
        }
        match batch.writes.is_empty() {
            true => self.fetches.record_failure(context.now, connection),
            false => {
                self.progress_at = Some(context.now);
                context.persistence.request_sync();
            }
        }
        let round_count =
            batch.writes.len() as f64 / (MAX_PARALLEL_REQUESTS * MAX_REQUEST_CHUNKS) as f64;
        self.fetches.postpone_other_links(context, connection, round_count);
        self.store.write(batch)
    }
}
