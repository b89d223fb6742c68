//! Asks every node of a stream for evidence of a conflict, whichever node delivers the checkpoints.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pawl_api::{
    ConflictEvidence,
    limits::MAX_PAGE_SIZE,
    methods::{GetCertificate, GetCertificates, GetConflict},
};
use pawl_certificate::{Bls, Certificate, Checkpoint, CommitteeRecord, Hash, Parameters};
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Client, ClientError, SecretUrl, StreamCursor, StreamError,
    conflict_proof::{ConflictClaim, EvidenceError, TrustedTerms},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A request on a broken connection must not postpone the next check for long.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the first delivery waits for a node that does not answer.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long it waits in total while the ancestors that decide a claim keep arriving.
const MAX_INITIAL_WAIT: Duration = Duration::from_secs(30);

/// A valid certificate that a node claims not to descend from its own, earlier one. Its peers have pruned those
/// in between, and only a leaf of their accumulator has shown that.
#[derive(Clone)]
struct Dispute {
    certificate: Certificate,
    committee: CommitteeRecord,
}

impl Dispute {
    /// Returns whether the committee of `cursor` has signed the certificate, for a height after `cursor`.
    fn is_ahead_of(&self, cursor: &StreamCursor) -> bool {
        let Checkpoint { height, committee_hash, .. } = self.certificate.checkpoint;
        committee_hash == cursor.committee_hash && height > cursor.checkpoint_height
    }

    /// Returns whether the parent hashes that `client` supplies lead from the certificate to `cursor`.
    async fn descends_from(&self, cursor: &StreamCursor, client: &Client) -> bool {
        let mut oldest = self.certificate.checkpoint.clone();
        while let count @ 1.. =
            (oldest.height - cursor.checkpoint_height - 1).min(MAX_PAGE_SIZE as u64)
        {
            let height = oldest.height - count;
            let request = GetCertificates { height, limit: Some(count as usize) };
            for parent in client.call(request).await.unwrap_or_default().into_iter().rev() {
                if oldest.height > height && oldest.verify_parent(&parent.checkpoint).is_ok() {
                    oldest = parent.checkpoint;
                }
            }
            if oldest.height == height + count {
                return false;
            }
        }
        cursor.checkpoint_hash.is_none_or(|hash| hash == oldest.parent_hash)
    }
}

struct MonitorState {
    cursor: StreamCursor,
    terms: TrustedTerms,
    /// The term of the stream's anchor, until `cursor` reaches it.
    anchor_term: Option<(Hash, TrustedTerms)>,
    /// The oldest term within the anchor's `evidence_terms`. `None` until a node supplies its record.
    first_evidence_term: Option<u64>,
    /// The newest claim for each pair of the nodes that supplied its two certificates.
    claims: BTreeMap<(usize, usize), ConflictClaim>,
    /// For each node, the certificate of its evidence, if that alone proves no conflict and is not refuted.
    disputes: BTreeMap<usize, Dispute>,
    /// Never reset.
    conflict: Option<Box<Certificate>>,
    pending_initial_check_count: usize,
    /// When the checks started, or last verified an ancestor.
    progress_time: Instant,
}

pub(crate) struct ConflictMonitor {
    scheme: Arc<Bls>,
    clients: Vec<Client>,
    state: Mutex<MonitorState>,
    state_changed: Notify,
}

/// The background checks of a monitor, which end when this is dropped.
pub(crate) struct MonitorTasks {
    start_time: Instant,
    _tasks: JoinSet<()>,
}

impl ConflictMonitor {
    pub fn new(
        scheme: Arc<Bls>,
        clients: Vec<Client>,
        cursor: StreamCursor,
        anchor: Option<StreamCursor>,
    ) -> Arc<Self> {
        let anchor = anchor.filter(|anchor| anchor.committee_hash != cursor.committee_hash);
        let state = Mutex::new(MonitorState {
            cursor,
            terms: TrustedTerms::new(&cursor),
            anchor_term: anchor.map(|anchor| (anchor.committee_hash, TrustedTerms::new(&anchor))),
            first_evidence_term: anchor.is_none().then_some(0),
            claims: BTreeMap::new(),
            disputes: BTreeMap::new(),
            conflict: None,
            pending_initial_check_count: 2 * clients.len(),
            progress_time: Instant::now(),
        });
        Arc::new(Self { scheme, clients, state, state_changed: Notify::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, MonitorState> {
        self.state.lock().expect("no holder of the state panics")
    }

    pub fn start_checks(self: &Arc<Self>) -> MonitorTasks {
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        self.lock_state().progress_time = start_time;
        for node_index in 0..self.clients.len() {
            tasks.spawn(self.clone().poll_evidence(node_index));
            tasks.spawn(self.clone().poll_chain(node_index));
        }
        MonitorTasks { start_time, _tasks: tasks }
    }

    /// Waits until every node has been checked once or has timed out. Cancel-safe.
    pub async fn wait_for_initial_checks(&self, tasks: &MonitorTasks) -> Result<(), StreamError> {
        loop {
            self.require_no_conflict()?;
            let deadline = {
                let state = self.lock_state();
                let deadline =
                    (state.progress_time + ANSWER_TIMEOUT).min(tasks.start_time + MAX_INITIAL_WAIT);
                (state.pending_initial_check_count > 0 && Instant::now() < deadline)
                    .then_some(deadline)
            };
            let Some(deadline) = deadline else { return self.require_no_conflict() };
            timeout_at(deadline, self.wait_for_change()).await.ok();
        }
    }

    pub async fn wait_for_change(&self) {
        self.state_changed.notified().await;
    }

    pub fn require_no_conflict(&self) -> Result<(), StreamError> {
        let MonitorState { terms, anchor_term, first_evidence_term, claims, conflict, .. } =
            &mut *self.lock_state();
        if conflict.is_none() {
            let claim = claims.values().find(|claim| {
                let is_recent = first_evidence_term.is_some_and(|term| claim.term >= term);
                (is_recent && terms.is_proven(claim))
                    || anchor_term.as_ref().is_some_and(|(_, term)| term.is_proven(claim))
            });
            *conflict = claim.map(|claim| Box::new(claim.certificate.clone()));
        }
        conflict.clone().map_or(Ok(()), |certificate| Err(StreamError::Conflict(certificate)))
    }

    pub fn record_conflict(&self, certificate: Certificate) {
        self.lock_state().conflict.get_or_insert(Box::new(certificate));
    }

    pub fn record_delivery(&self, checkpoint: &Checkpoint, cursor: StreamCursor) {
        let mut state = self.lock_state();
        state.terms.append_checkpoint(checkpoint, &cursor);
        state.anchor_term.take_if(|(hash, _)| *hash == cursor.committee_hash);
        state.cursor = cursor;
    }

    /// Ignores the committees whose stake may be released at the time of the anchor's `record`.
    pub fn apply_anchor_record(&self, record: &CommitteeRecord) {
        let evidence_terms = record.parameters.unwrap_or(Parameters::DEFAULT).evidence_terms;
        self.lock_state().first_evidence_term = Some(record.term.saturating_sub(evidence_terms));
    }

    fn finish_initial_check(&self) {
        self.lock_state().pending_initial_check_count -= 1;
        self.state_changed.notify_one();
    }

    async fn poll_evidence(self: Arc<Self>, node_index: usize) {
        let mut previous = None;
        self.check_evidence(node_index, &mut previous).await;
        self.finish_initial_check();
        loop {
            sleep(CHECK_INTERVAL).await;
            self.check_evidence(node_index, &mut previous).await;
        }
    }

    /// Logs only evidence that differs from `previous`. The stream's own polls report a failed call.
    async fn check_evidence(&self, node_index: usize, previous: &mut Option<ConflictEvidence>) {
        let client = &self.clients[node_index];
        if let Ok(Ok(Some(evidence))) = timeout(EVIDENCE_TIMEOUT, client.call(GetConflict {})).await
        {
            let is_new = previous.replace(evidence.clone()).as_ref() != Some(&evidence);
            let (url, height) =
                (SecretUrl::new(client.get_url()), evidence.other.checkpoint.height);
            let claim = ConflictClaim::new(&self.scheme, evidence.clone());
            if is_new {
                let error = claim.as_ref().err().map(ToString::to_string);
                tracing::warn!(%url, height, error, "a node claims a conflict");
            }
            match claim {
                Ok(claim) => self.add_claim((node_index, node_index), claim).await,
                Err(EvidenceError::NoConflict(own_height, _)) if own_height + 1 < height => {
                    self.add_dispute(node_index, evidence)
                }
                Err(_) => {}
            }
        }
        timeout(EVIDENCE_TIMEOUT, self.decide_dispute(node_index)).await.ok();
    }

    /// One that suspends the stream is not replaced, so that a node cannot keep it ahead of the other nodes.
    fn add_dispute(&self, node_index: usize, evidence: ConflictEvidence) {
        let MonitorState { disputes, cursor, .. } = &mut *self.lock_state();
        if !disputes.get(&node_index).is_some_and(|it| it.is_ahead_of(cursor)) {
            let ConflictEvidence { other: certificate, committee, .. } = evidence;
            disputes.insert(node_index, Dispute { certificate, committee });
        }
    }

    /// Any node's other certificate of the disputed height proves a conflict. Parent hashes refute the dispute.
    async fn decide_dispute(&self, node_index: usize) {
        let (dispute, cursor) = {
            let state = self.lock_state();
            (state.disputes.get(&node_index).cloned(), state.cursor)
        };
        let Some(dispute) = &dispute else { return };
        let ask_node = |client| async move {
            let (client, Dispute { certificate: other, committee }): (&Client, _) =
                (client, dispute.clone());
            if let Ok(own) = client.get_certificate(other.checkpoint.height).await
                && let Ok(claim) =
                    ConflictClaim::new(&self.scheme, ConflictEvidence { own, other, committee })
            {
                self.add_claim((node_index, node_index), claim).await;
            }
            dispute.is_ahead_of(&cursor) && dispute.descends_from(&cursor, client).await
        };
        let mut answers = FuturesUnordered::from_iter(self.clients.iter().map(ask_node));
        while let Some(is_refuted) = answers.next().await {
            if is_refuted {
                self.lock_state().disputes.remove(&node_index);
                return self.state_changed.notify_one();
            }
        }
    }

    /// Describes the dispute that suspends the stream, if there is one.
    pub fn describe_dispute(&self) -> Option<String> {
        let state = self.lock_state();
        let (index, dispute) =
            state.disputes.iter().find(|(_, it)| it.is_ahead_of(&state.cursor))?;
        Some(format!(
            "{} claims a conflict with the valid certificate at height {}, and no node has shown that it \
             descends from checkpoint {}",
            SecretUrl::new(self.clients[*index].get_url()),
            dispute.certificate.checkpoint.height,
            state.cursor.checkpoint_height
        ))
    }

    /// Detects nodes that follow different chains and have no link to each other.
    async fn poll_chain(self: Arc<Self>, node_index: usize) {
        self.compare_chains(node_index).await;
        self.finish_initial_check();
        while self.clients.len() > 1 {
            // Every node that is in sync has this checkpoint after the interval.
            let cursor = self.lock_state().cursor;
            sleep(CHECK_INTERVAL).await;
            let result = self.clients[node_index].get_certificate(cursor.checkpoint_height).await;
            if !result.is_ok_and(|own| Some(own.checkpoint_hash) == cursor.checkpoint_hash) {
                self.compare_chains(node_index).await;
            }
        }
    }

    /// Compares the newest certificate of one node with that height on each other node.
    async fn compare_chains(&self, node_index: usize) {
        let client = &self.clients[node_index];
        let Ok(newest) = &client.call(GetCertificate { height: None }).await else { return };
        let other_indexes = (0..self.clients.len()).filter(|&index| index != node_index);
        join_all(other_indexes.map(|other_index| async move {
            if let Some(evidence) = find_fork([client, &self.clients[other_index]], newest).await
                && let Ok(claim) = ConflictClaim::new(&self.scheme, evidence)
            {
                self.add_claim((node_index, other_index), claim).await;
            }
        }))
        .await;
    }

    /// A claim about a later term is decided when the stream reaches that term.
    async fn add_claim(&self, node_indexes: (usize, usize), claim: ConflictClaim) {
        self.lock_state().claims.insert(node_indexes, claim.clone());
        self.state_changed.notify_one();
        // The next check repeats a failed download.
        join_all(self.clients.iter().map(|client| self.download_ancestors(client, &claim))).await;
    }

    /// `first` is the verified first checkpoint of a stream that starts at a trusted record.
    pub fn record_first_checkpoint(&self, first: &Checkpoint) {
        let mut state = self.lock_state();
        if first.height > state.cursor.checkpoint_height {
            state.terms.initialize_ancestor(first);
        }
    }

    /// Decides the open claims with the help of a node that is about to deliver, and that may have
    /// been unreachable when they were last checked.
    pub async fn decide_claims(&self, client: &Client) {
        let claims = Vec::from_iter(self.lock_state().claims.values().cloned());
        let downloads = join_all(claims.iter().map(|claim| self.download_ancestors(client, claim)));
        timeout(ANSWER_TIMEOUT, downloads).await.ok();
    }

    /// Follows parent hashes from the stream's start back to the deciding height of `claim`.
    async fn download_ancestors(
        &self,
        client: &Client,
        claim: &ConflictClaim,
    ) -> Result<(), ClientError> {
        let target_height = claim.get_deciding_height();
        let get_next_height = || {
            self.lock_state().terms.get_ancestor_height().filter(|&height| height >= target_height)
        };
        // A false claim must not cause a long download from an honest node.
        if get_next_height().is_none()
            || !claim.holds_after(&client.get_certificate(target_height).await?.checkpoint)
        {
            return Ok(());
        }
        while let Some(last_height) = get_next_height() {
            let count = (last_height - target_height + 1).min(MAX_PAGE_SIZE as u64);
            let (height, limit) = (last_height + 1 - count, Some(count as usize));
            let certificates = client.call(GetCertificates { height, limit }).await?;
            let mut state = self.lock_state();
            for certificate in certificates.iter().rev() {
                if state.terms.prepend_checkpoint(&certificate.checkpoint) {
                    state.progress_time = Instant::now();
                }
            }
            if state.terms.get_ancestor_height() == Some(last_height) {
                break;
            }
            self.state_changed.notify_one();
        }
        Ok(())
    }
}

/// Searches for a height at which one committee signed different checkpoints for the two `clients`.
/// `newest` is from the first. The lowest height at which two chains differ is always such a height.
async fn find_fork(clients: [&Client; 2], newest: &Certificate) -> Option<ConflictEvidence> {
    let (mut equal_height, mut different_height) = (0u64, newest.checkpoint.height);
    let (mut height, mut own) = (different_height, newest.clone());
    loop {
        let other = clients[1].get_certificate(height).await.ok()?;
        if own.checkpoint.chain_id != other.checkpoint.chain_id {
            return None;
        } else if own.checkpoint_hash == other.checkpoint_hash {
            equal_height = height;
        } else if own.checkpoint.committee_hash == other.checkpoint.committee_hash {
            let committee = clients[1].get_committee(height).await.ok()?;
            return Some(ConflictEvidence { own, other, committee });
        } else {
            different_height = height;
        }
        height = equal_height.midpoint(different_height);
        if height == equal_height {
            return None;
        }
        own = clients[0].get_certificate(height).await.ok()?;
    }
}
