//! Downloads a snapshot. Rules N3 and N4.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_certificate::{
    Certificate, Checkpoint, Committee, CommitteeRecord, Hash, SignatureScheme,
    compute_accumulator_leaf,
};
use pawl_finality::{
    leaves::{LeafProof, compute_first_evidence_height},
    retention::MIN_RETAINED_TERMS,
    trusted_history::CheckpointId,
};
use pawl_peers::ConnectionId;
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::info;

use super::{
    Manifest, ManifestPage, SnapshotMessage, SnapshotRequest, SnapshotResponse,
    install::delete_other_chunks,
    manifest::{MAX_REQUEST_CHUNKS, ManifestError},
};
use crate::{
    CheckpointChain, Context, FetchTable, GadgetConfig, Message, PAIRING_COST, Priority, RequestId,
    Verification,
    history::{ComparisonState, Comparisons},
    state_root::compute_chunk_hash,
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

/// The result of verifying the page that a connection sent.
pub(crate) struct PageVerdict(ConnectionId, ManifestPage, Result<Arc<Committee>, ManifestError>);

struct Download {
    manifest: Box<Manifest>,
    /// A requested chunk moves to the back, so that another peer is asked if it does not arrive.
    missing_hashes: VecDeque<Hash>,
    /// The newest verified checkpoint that follows the snapshot.
    newest_checkpoint: Checkpoint,
    /// The snapshot's history is proven to contain the stored checkpoints up to this height.
    proven_height: u64,
}

/// Whether the history of a snapshot contains the executed checkpoints. Rule N8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ancestry {
    Proven,
    /// No peer has served the proof yet.
    Unproven,
    /// They precede the snapshot's evidence period, so no peer needs to have the proof.
    Expired,
}

impl Download {
    fn get_ancestry(&self, checkpoints: &CheckpointChain) -> Ancestry {
        let height = checkpoints.get_executed().height;
        let parameters = self.manifest.election.committee.parameters.unwrap_or_default();
        if height <= self.proven_height {
            Ancestry::Proven
        } else if height < compute_first_evidence_height(self.manifest.get_height(), &parameters) {
            Ancestry::Expired
        } else {
            Ancestry::Unproven
        }
    }
}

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
    trusted_checkpoint: Option<CheckpointId>,
    /// The newest committee that is shown to be genuine. `None` until `trusted_checkpoint` has arrived.
    trusted_committee: Option<Arc<Committee>>,
    term_length: u64,
    /// The height of the newest manifest that has been verified.
    manifest_height: u64,
    manifest_count: u32,
    has_unused_chunks: bool,
    download: Option<Download>,
    fetches: FetchTable<Purpose, M>,
    /// The links that have served `trusted_checkpoint`.
    confirming_links: BTreeSet<ConnectionId>,
    /// Whether a manifest is requested only from a peer that has shown the newest checkpoint. Rule N9.
    pub requires_matching_source: bool,
    /// The link whose page is being verified. It may have closed.
    verifying_link: Option<ConnectionId>,
    /// At most one for each open link, with the committee at which it starts.
    waiting_pages: VecDeque<(ConnectionId, Arc<Committee>, ManifestPage)>,
    /// When the first request was sent.
    started_at: Option<Duration>,
    /// `None` before the first request.
    progress_at: Option<Duration>,
}

fn list_missing_chunks(store: &dyn Store, manifest: &Manifest) -> StoreResult<VecDeque<Hash>> {
    let mut missing_hashes = VecDeque::new();
    for hash in &manifest.chunk_hashes {
        if !store.contains_prefix(Table::SnapshotChunks, &hash.0)? {
            missing_hashes.push_back(*hash);
        }
    }
    Ok(missing_hashes)
}

impl<M: BorshSerialize + Clone> SnapshotSync<M> {
    pub fn new(
        config: &GadgetConfig,
        checkpoints: &CheckpointChain,
        next_id: RequestId,
    ) -> StoreResult<Self> {
        let executed_height = checkpoints.get_executed().height;
        let trusted_checkpoint = config.trusted_checkpoint;
        let trusted_committee = match trusted_checkpoint.filter(|it| it.height > executed_height) {
            None => Some(checkpoints.get_committee().clone()),
            Some(_) if checkpoints.is_below_trusted_checkpoint() => None,
            Some(trusted) => checkpoints.certificates.get_committee(trusted.height)?,
        };
        Ok(Self {
            store: config.store.clone(),
            scheme: config.scheme.clone(),
            trusted_checkpoint,
            trusted_committee,
            term_length: checkpoints.election.get_context().parameters.term_length,
            manifest_height: 0,
            manifest_count: 0,
            // An earlier process may have stored some.
            has_unused_chunks: executed_height == 0,
            download: None,
            fetches: FetchTable::with_next_id(next_id),
            confirming_links: BTreeSet::new(),
            requires_matching_source: false,
            verifying_link: None,
            waiting_pages: VecDeque::new(),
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
        self.confirming_links.remove(&connection);
        self.waiting_pages.retain(|(sender, ..)| *sender != connection);
    }

    /// Returns the newest verified time of the snapshot's history, or zero without a manifest.
    pub fn get_certified_time(&self) -> Duration {
        Duration::from_millis(self.download.as_ref().map_or(0, |it| it.newest_checkpoint.time_ms))
    }

    pub fn is_progressing(&self, now: Duration) -> bool {
        self.manifest_count <= MAX_MANIFEST_COUNT
            && self.progress_at.is_some_and(|time| now < time + PROGRESS_TIMEOUT)
    }

    pub fn describe_progress(&self) -> String {
        match &self.download {
            None => "looking for a snapshot".into(),
            Some(Download { manifest, missing_hashes, .. }) if missing_hashes.is_empty() => {
                format!(
                    "comparing its history with the snapshot of checkpoint {}",
                    manifest.get_height()
                )
            }
            Some(Download { manifest, missing_hashes, .. }) => format!(
                "fetching the snapshot of checkpoint {}: {} of {} chunks remain",
                manifest.get_height(),
                missing_hashes.len(),
                manifest.chunk_hashes.len()
            ),
        }
    }

    /// Returns `trusted_checkpoint` while a peer must serve it before a manifest. The record that signed
    /// it does not commit to it, unlike later ones.
    fn get_required_checkpoint(&self) -> Option<CheckpointId> {
        let committee = self.trusted_committee.as_ref();
        self.trusted_checkpoint
            .filter(|trusted| committee.is_none_or(|it| it.covers_height(trusted.height)))
    }

    /// Returns `trusted_checkpoint` if no manifest can be requested, because no link has served it.
    pub fn get_unserved_checkpoint(&self) -> Option<CheckpointId> {
        self.get_required_checkpoint().filter(|_| self.confirming_links.is_empty())
    }

    /// `None` until all chunks of a snapshot are stored.
    pub(super) fn get_ancestry(&self, checkpoints: &CheckpointChain) -> Option<Ancestry> {
        let download = self.download.as_ref().filter(|it| it.missing_hashes.is_empty());
        download.map(|it| it.get_ancestry(checkpoints))
    }

    /// Returns whether a complete snapshot waits for the proof that it contains the stored history.
    pub fn is_proof_missing(&self, checkpoints: &CheckpointChain) -> bool {
        self.get_ancestry(checkpoints) == Some(Ancestry::Unproven)
    }

    pub fn has_download(&self) -> bool {
        self.download.is_some()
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
        if let Some(download) = self.download.as_mut().filter(|it| it.missing_hashes.is_empty()) {
            // The node may since have deleted a snapshot of its own that shared a chunk.
            download.missing_hashes = list_missing_chunks(&*self.store, &download.manifest)?;
        }
        Ok(self.download.take_if(|it| it.missing_hashes.is_empty()).map(|it| it.manifest))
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
            if self.verifying_link == Some(connection)
                || self.waiting_pages.iter().any(|(sender, ..)| *sender == connection)
                || !self.fetches.is_available(now, connection)
            {
                continue;
            }
            let is_overdue =
                self.started_at.is_some_and(|it| self.fetches.is_overdue(context, connection, it));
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
            if executed_height > 0 && !checkpoints.is_at_snapshot() {
                let chain = &checkpoints.certificates;
                let has_trusted_checkpoint =
                    chain.is_trusted() && !checkpoints.is_below_trusted_checkpoint();
                if comparisons.get_state(connection).is_none() {
                    comparisons.start_comparison(context, connection);
                }
                match comparisons.get_state(connection)? {
                    ComparisonState::Pending { .. } => return None,
                    ComparisonState::Inconclusive if self.requires_matching_source => return None,
                    ComparisonState::Matching if has_trusted_checkpoint => {
                        self.confirming_links.insert(connection);
                    }
                    _ => {}
                }
            }
            return Some(match self.get_required_checkpoint() {
                Some(trusted) if !self.confirming_links.contains(&connection) => {
                    Purpose::TrustedCheckpoint(trusted.height)
                }
                _ => Purpose::Manifest(self.trusted_committee.clone()?),
            })
            .filter(|_| is_overdue || self.verifying_link.is_none());
        }
        let download = self.download.as_mut().filter(|_| peer_height > self.manifest_height)?;
        let ancestry = download.get_ancestry(checkpoints);
        let Download { missing_hashes, newest_checkpoint: newest, .. } = download;
        if missing_hashes.is_empty() {
            if ancestry == Ancestry::Unproven {
                let size = self.manifest_height;
                let height = checkpoints.get_certified_height().min(size - 1);
                return Some(Purpose::Leaf { height, size });
            }
            let height = peer_height.min(checkpoints.certificates.find_term_end(newest.height + 1));
            let committee_hash = newest.next_committee_hash;
            return (height > newest.height)
                .then_some(Purpose::CertifiedTime { height, committee_hash });
        }
        let hashes = Vec::from_iter(missing_hashes.iter().take(MAX_REQUEST_CHUNKS).copied());
        missing_hashes.rotate_left(hashes.len());
        Some(Purpose::Chunks(hashes))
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
                self.queue_page(context, connection, trusted, page);
            }
            (Purpose::Chunks(hashes), SnapshotResponse::Chunks(chunks)) => {
                self.receive_chunks(context, connection, &hashes, chunks)?;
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
        let other = download.manifest.root_certificate.clone();
        comparisons.record_conflict(context, height, other, record)?;
        // Rule C11 may ignore the conflict. The node then looks for a snapshot of its own history.
        (self.download, self.manifest_height) = (None, 0);
        self.trusted_committee = Some(context.checkpoints.get_committee().clone());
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
        (certificate, record): (Certificate, CommitteeRecord),
    ) -> StoreResult<()> {
        let checkpoint = &certificate.checkpoint;
        let is_genuine = |committee: &Committee| {
            Some(CheckpointId::from_checkpoint(checkpoint)) == self.trusted_checkpoint
                && checkpoint.chain_id == context.checkpoints.get_chain_id()
                && certificate.clone().verify(&*self.scheme, committee).is_ok()
        };
        let Some(committee) = Committee::new(record).ok().filter(is_genuine) else {
            context.peers.disconnect(connection, "its history lacks trusted_checkpoint");
            return Ok(());
        };
        self.confirming_links.insert(connection);
        if self.trusted_committee.is_some() {
            return Ok(());
        }
        // Rule U6. Certificate sync then reports the expiry.
        if context.checkpoints.certificates.is_expired(checkpoint, committee.get_record()) {
            self.fetches.record_failure(context.now, connection);
            return Ok(());
        }
        self.store_history(&[(certificate, committee.get_record().clone())])?;
        (self.trusted_committee, self.progress_at) = (Some(Arc::new(committee)), Some(context.now));
        Ok(())
    }

    /// Stores verified certificates and records, which later nodes ask for.
    fn store_history(&self, handoffs: &[(Certificate, CommitteeRecord)]) -> StoreResult<()> {
        let mut batch = Batch::default();
        for (certificate, record) in handoffs {
            batch.put(
                Table::Certificates,
                &certificate.checkpoint.height.to_be_bytes(),
                certificate,
            );
            batch.put(Table::Committees, &record.term.to_be_bytes(), record);
        }
        self.store.write(batch)
    }

    fn queue_page(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        trusted: Arc<Committee>,
        page: ManifestPage,
    ) {
        if self.verifying_link.is_some()
            && !self.started_at.is_some_and(|it| self.fetches.is_overdue(context, connection, it))
        {
            return;
        }
        self.waiting_pages.push_back((connection, trusted, page));
        self.start_verification(context);
    }

    /// Verifies the first waiting page that claims a later committee or snapshot than the known ones.
    /// With one verification outstanding, copies of a page and pages of closed links cost no pairing.
    fn start_verification(&mut self, context: &mut Context<M>) {
        while self.verifying_link.is_none()
            && let Some((connection, trusted, page)) = self.waiting_pages.pop_front()
        {
            let trusted_term = self.trusted_committee.as_ref().map(|it| it.get_record().term);
            if page.handoffs.last().map(|(_, record)| record.term) <= trusted_term
                && page.manifest.as_ref().is_none_or(|it| it.get_height() <= self.manifest_height)
            {
                self.fetches.record_failure(context.now, connection);
                continue;
            }
            let (scheme, cost) =
                (self.scheme.clone(), PAIRING_COST * (page.handoffs.len() as u32 + 1));
            self.verifying_link = Some(connection);
            context.start_verification(Verification::new(Priority::Chain, cost, move || {
                let result = page.verify(&*scheme, trusted);
                PageVerdict(connection, page, result)
            }));
        }
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        verdict: PageVerdict,
    ) -> StoreResult<()> {
        // The verdict may be for a job of an earlier sync.
        self.verifying_link.take_if(|connection| *connection == verdict.0);
        self.schedule_pass();
        self.apply_verdict(context, comparisons, verdict)?;
        self.start_verification(context);
        Ok(())
    }

    fn apply_verdict(
        &mut self,
        context: &mut Context<M>,
        comparisons: &mut Comparisons,
        PageVerdict(connection, page, result): PageVerdict,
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
        let get_term = |it: &Arc<Committee>| it.get_record().term;
        let is_newer = Some(get_term(&committee)) > self.trusted_committee.as_ref().map(get_term);
        if is_newer {
            self.trusted_committee = Some(committee);
            self.store_history(&page.handoffs)?;
        }
        if let Some(manifest) = page.manifest.filter(|it| it.get_height() > self.manifest_height) {
            self.start_download(manifest)?;
        } else if !is_newer {
            self.fetches.record_failure(context.now, connection);
            return Ok(());
        }
        self.progress_at = Some(context.now);
        Ok(())
    }

    /// Keeps the chunks that an earlier process or manifest has brought.
    fn start_download(&mut self, manifest: Box<Manifest>) -> StoreResult<()> {
        let missing_hashes = list_missing_chunks(&*self.store, &manifest)?;
        self.has_unused_chunks = true;
        self.manifest_height = manifest.get_height();
        self.manifest_count += 1;
        let (chunk_count, missing_count) = (manifest.chunk_hashes.len(), missing_hashes.len());
        info!(height = self.manifest_height, chunk_count, missing_count, "fetching a snapshot");
        let newest_checkpoint = manifest.root_certificate.checkpoint.clone();
        self.download =
            Some(Download { manifest, missing_hashes, newest_checkpoint, proven_height: 0 });
        Ok(())
    }

    fn receive_chunks(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        hashes: &[Hash],
        chunks: Vec<Vec<u8>>,
    ) -> StoreResult<()> {
        let Some(Download { missing_hashes, .. }) = &mut self.download else { return Ok(()) };
        let mut batch = Batch::default();
        for (hash, chunk) in hashes.iter().zip(chunks) {
            if compute_chunk_hash(&chunk) != *hash {
                context
                    .peers
                    .disconnect(connection, format!("snapshot chunk {hash} has another hash"));
                break;
            }
            if let Some(index) = missing_hashes.iter().rposition(|missing| missing == hash) {
                missing_hashes.remove(index);
                batch.put(Table::SnapshotChunks, &hash.0, &chunk);
            }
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
