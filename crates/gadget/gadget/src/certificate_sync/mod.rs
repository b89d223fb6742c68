//! Fetches, verifies, relays and serves certificates (rules S6, C13 and R3). It knows no blocks.

mod dispute;
mod import;
mod serve;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use dispute::{SearchRange, find_disputed_height, is_foreign_committee};
pub(crate) use import::CertificateVerdict;
use import::{Import, ImportKind, ImportQueue};
use pawl_certificate::{Certificate, VerifiedCertificate};
use pawl_finality::{certificate_chain::Outcome, trusted_history::TrustedHistory};
use pawl_peers::{ConnectionId, PeerStatus, Quota};
use pawl_store::StoreResult;
use tracing::debug;

use crate::{
    CertificatePage, Context, Event, FetchTable, MAX_RESPONSE_CERTIFICATES, Message, PAIRING_COST,
    RETRANSMIT_DELAY, RequestId, SnapshotMessage, count_bytes, estimate_response_cost,
};

/// Certificates are fetched at most this far ahead of execution.
const MAX_CERTIFICATE_LEAD: u64 = 8 * MAX_RESPONSE_CERTIFICATES as u64;

/// What a request is for.
#[derive(Clone, Copy, Debug)]
enum Purpose {
    /// The certificates after this node's newest.
    Successors,
    /// Ancestors of the trusted checkpoint, up to `last_height`.
    Ancestors { last_height: u64 },
    /// One certificate of a dispute. It defers no other fetch.
    Probe(SearchRange),
}

pub(crate) struct CertificateSync<M> {
    /// With the first requested height.
    fetches: FetchTable<(Purpose, u64), M>,
    imports: ImportQueue,
    /// Per peer, a height at which its checkpoint differs from this node's.
    disputed_heights: BTreeMap<ConnectionId, u64>,
    /// An upper bound on the certified heights that peers claim.
    claimed_height: u64,
    /// Since when this node has had a use for certificates that a peer claims to hold.
    missing_since: Option<Duration>,
}

impl<M: BorshSerialize + Clone> CertificateSync<M> {
    pub fn new() -> Self {
        Self {
            fetches: FetchTable::default(),
            imports: ImportQueue::default(),
            disputed_heights: BTreeMap::new(),
            claimed_height: 0,
            missing_since: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        if self.imports.is_ready() { Some(Duration::ZERO) } else { self.fetches.get_deadline() }
    }

    /// Makes the next [`Self::advance`] look for work.
    pub fn schedule_pass(&mut self) {
        self.fetches.schedule_pass(Duration::ZERO);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.fetches.remove_peer(connection);
        self.imports.remove_peer(connection);
        self.disputed_heights.remove(&connection);
        self.schedule_pass();
    }

    /// Records that a peer claims to hold the certificate at `height`.
    pub fn record_claim(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        height: u64,
    ) {
        let Some(peer) = context.peers.get_mut(connection) else { return };
        peer.certified_height = peer.certified_height.max(height);
        self.claimed_height = self.claimed_height.max(height);
        if height > context.checkpoints.get_certified_height() {
            self.schedule_pass();
        }
    }

    pub fn handle_status(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        status: &PeerStatus,
    ) -> StoreResult<()> {
        self.record_claim(context, connection, status.checkpoint_height);
        serve::prove_lag(context, connection)?;
        if let Some(height) = find_disputed_height(&context.checkpoints, status)? {
            self.disputed_heights.insert(connection, height);
            self.schedule_pass();
        }
        Ok(())
    }

    /// Queues a certificate from `connection`, or from the guard. One that does not fit is fetched later.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context<M>,
        connection: Option<ConnectionId>,
        certificate: Certificate,
    ) {
        let height = certificate.checkpoint.height;
        // Rule S9. A forged certificate costs its sender the link, but a new link costs nothing.
        // A trusted link is exempt, since its certificate may have to override a false lease.
        let is_within_quota = connection.is_none_or(|connection| {
            context.peers.is_trusted(connection)
                || context.peers.charge_quota(
                    context.now,
                    connection,
                    Quota::Announcements,
                    PAIRING_COST,
                )
        });
        if is_within_quota && self.imports.has_capacity(connection) {
            // The sender needs no copy, even if another peer's is verified first.
            if let Some(peer) = connection.and_then(|it| context.peers.get_mut(it)) {
                peer.certified_height = peer.certified_height.max(height);
            }
            let kind = ImportKind::Announced;
            self.imports
                .push_import(context, Import::new(connection, kind, vec![certificate], Vec::new()));
        } else if let Some(connection) = connection {
            self.record_claim(context, connection, height);
        }
    }

    /// Stores a certificate that this signer aggregated, and sends it to every signer and subscriber.
    pub fn add_own_certificate(
        context: &mut Context<M>,
        verified: VerifiedCertificate,
    ) -> StoreResult<()> {
        let certificate = Arc::new(Certificate::clone(&verified));
        if context.checkpoints.certificates.add_verified(verified)? == Outcome::Appended {
            let message = Message::Certificate(certificate);
            context.peers.broadcast(&message, |_, peer| {
                peer.signer.is_some() || peer.remote_subscription.finality
            });
        }
        Ok(())
    }

    pub fn handle_request(
        context: &mut Context<M>,
        connection: ConnectionId,
        id: RequestId,
        height: u64,
    ) -> StoreResult<()> {
        if context.peers.charge_quota(context.now, connection, Quota::Requests, Duration::ZERO) {
            let page = serve::load_page(&context.checkpoints, height)?;
            let cost = estimate_response_cost(count_bytes(&page));
            context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
            context.peers.send(connection, Message::Certificates { id, page });
            let first_retained_height =
                context.checkpoints.certificates.get_first_retained_height();
            if height < first_retained_height {
                let message = SnapshotMessage::Pruned { first_retained_height };
                context.peers.send(connection, Message::Snapshot(message));
            }
        }
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        id: RequestId,
        CertificatePage { mut certificates, committees }: CertificatePage,
    ) -> StoreResult<()> {
        if !certificates.is_empty() {
            self.fetches.record_response_time(context.now, connection, id);
        }
        let Some((purpose, expected)) = self.fetches.take_fetch(connection, id) else {
            return Ok(());
        };
        match (certificates.first().map(|first| first.checkpoint.height), purpose) {
            // The peer has pruned `expected`, so only a later height can show the conflict.
            (None, Purpose::Probe(range)) => {
                let range = SearchRange { agreed_height: expected, ..range };
                match range.get_midpoint() {
                    Some(height) => {
                        self.send_request(context, connection, Purpose::Probe(range), height)
                    }
                    None => self.fail_fetch(context, connection, purpose),
                }
            }
            (None, _) => self.fail_fetch(context, connection, purpose),
            (Some(actual), _) if actual != expected => {
                let reason = format!(
                    "a response does not match its request: height is {actual}, expected {expected}"
                );
                context.peers.disconnect(connection, reason);
            }
            (_, Purpose::Ancestors { last_height }) => {
                self.receive_ancestors(context, connection, last_height, &certificates)?;
            }
            (_, Purpose::Successors) => {
                let kind = ImportKind::Fetched;
                self.imports.push_import(
                    context,
                    Import::new(Some(connection), kind, certificates, committees),
                );
            }
            (_, Purpose::Probe(range)) => {
                certificates.truncate(1);
                let kind = ImportKind::Probe(range);
                self.imports.push_import(
                    context,
                    Import::new(Some(connection), kind, certificates, Vec::new()),
                );
            }
        }
        Ok(())
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context<M>,
        verdict: CertificateVerdict,
    ) -> StoreResult<()> {
        self.imports.handle_verdict(context, verdict)
    }

    /// Continues the imports, then starts, repeats and abandons requests.
    pub fn advance(&mut self, context: &mut Context<M>) -> StoreResult<()> {
        while let Some(import) = self.imports.poll_finished(context)? {
            self.finish_import(context, import)?;
        }
        if !self.fetches.start_pass(context.now) {
            return Ok(());
        }
        for (connection, (purpose, _)) in self.fetches.check_timeouts(context) {
            self.fail_fetch(context, connection, purpose);
        }
        self.schedule_disputes(context);
        if !context.is_restoring
            && !context.checkpoints.is_halted()
            && context.checkpoints.certificates.get_expiry().is_none()
        {
            self.schedule_fetch(context);
        }
        Ok(())
    }

    fn send_request(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        purpose: Purpose,
        height: u64,
    ) {
        debug!(connection = connection.0, height, ?purpose, "requesting certificates");
        let create_request = |id| Message::GetCertificates { id, height };
        let state = (purpose, height);
        self.fetches.send_request(context, connection, state, RETRANSMIT_DELAY, create_request);
    }

    fn fail_fetch(&mut self, context: &mut Context<M>, connection: ConnectionId, purpose: Purpose) {
        self.fetches.record_failure(context.now, connection);
        if !matches!(purpose, Purpose::Probe(_))
            && let Some(peer) = context.peers.get_mut(connection)
        {
            peer.certified_height = 0;
        }
    }

    /// Starts a search with each disputing peer, also after a halt.
    fn schedule_disputes(&mut self, context: &mut Context<M>) {
        let Self { disputed_heights, fetches, imports, .. } = self;
        let due = disputed_heights.extract_if(.., |&connection, _| {
            fetches.is_available(context.now, connection)
                && imports.iter().all(|import| import.connection != Some(connection))
        });
        for (connection, height) in Vec::from_iter(due) {
            let range = SearchRange { agreed_height: 0, differing_height: height };
            self.fetches.start_fetch(context, connection);
            self.send_request(context, connection, Purpose::Probe(range), height);
        }
    }

    /// Requests the ancestors of the trusted checkpoint, newest first, and after them the successors.
    fn schedule_fetch(&mut self, context: &mut Context<M>) {
        let (chain, next_height) =
            (&context.checkpoints.certificates, context.checkpoints.get_certified_height() + 1);
        let missing_heights = chain.get_trusted_history().and_then(|it| it.get_missing_heights());
        let (purpose, height, required_height) = match missing_heights {
            Some(heights @ (_, last_height)) => {
                let height = find_first_ancestor(heights, MAX_RESPONSE_CERTIFICATES);
                (Purpose::Ancestors { last_height }, height, last_height)
            }
            None if self.claimed_height < next_height
                || context.checkpoints.count_unexecuted() >= MAX_CERTIFICATE_LEAD =>
            {
                self.missing_since = None;
                return;
            }
            None => (Purpose::Successors, next_height, next_height),
        };
        self.claimed_height =
            context.peers.iter().map(|(_, peer)| peer.certified_height).max().unwrap_or(0);
        let missing_since = *self.missing_since.get_or_insert(context.now);
        let responses = self.imports.iter().filter(|import| import.kind == ImportKind::Fetched);
        let importing_links = BTreeSet::from_iter(responses.filter_map(|it| it.connection));
        let hedge_times = match importing_links.is_empty() {
            true => self.fetches.find_hedge_times(|(it, _)| !matches!(it, Purpose::Probe(_))),
            // The end of an import schedules a pass.
            false => [Duration::MAX; 2],
        };
        let candidates = context.peers.iter().filter(|(connection, peer)| {
            peer.certified_height >= required_height && !importing_links.contains(connection)
        });
        let candidates = candidates.map(|(connection, _)| connection);
        for connection in self.fetches.select_peers(context, candidates, missing_since, hedge_times)
        {
            self.fetches.start_fetch(context, connection);
            self.send_request(context, connection, purpose, height);
        }
    }

    /// Takes a nonempty response that should reach `last_height`. Hashes link it, so it needs no pairing.
    fn receive_ancestors(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        last_height: u64,
        certificates: &[Certificate],
    ) -> StoreResult<()> {
        let Some(history) = context.checkpoints.certificates.get_trusted_history_mut() else {
            return Ok(());
        };
        let count_missing = |it: &TrustedHistory| {
            it.get_missing_heights().map_or(0, |(first, last)| last - first + 1)
        };
        let missing_count = count_missing(history);
        let heights = certificates.iter().map(|certificate| certificate.checkpoint.height);
        if !heights.is_sorted_by(|left, right| left.checked_add(1) == Some(*right)) {
            context
                .peers
                .disconnect(connection, "the certificates of a response are not consecutive");
        } else if let Err(error) = history.add_ancestors(certificates)? {
            context.peers.disconnect(connection, error.to_string());
        } else if let Some(heights) = history.get_missing_heights().filter(|it| it.1 == last_height)
        {
            // Committee records have filled the response before it reached `last_height`.
            let height = find_first_ancestor(heights, certificates.len());
            self.send_request(context, connection, Purpose::Ancestors { last_height }, height);
        } else {
            let added_count = missing_count - count_missing(history);
            self.record_progress(context, connection, added_count);
        }
        Ok(())
    }

    /// Records that `source` has delivered `certificate_count` new certificates.
    fn record_progress(
        &mut self,
        context: &Context<M>,
        source: ConnectionId,
        certificate_count: u64,
    ) {
        let response_count = certificate_count as f64 / MAX_RESPONSE_CERTIFICATES as f64;
        self.fetches.postpone_other_links(context, source, response_count);
    }

    fn finish_import(&mut self, context: &mut Context<M>, import: Import) -> StoreResult<()> {
        if let Some(connection) = import.connection.filter(|it| context.peers.get(*it).is_some()) {
            self.update_sender(context, connection, &import);
        }
        if import.kind != ImportKind::Announced {
            self.schedule_pass();
        }
        let chain = &context.checkpoints.certificates;
        if import.appended_count > 0
            && let Some(newest) = chain.get_certificate(chain.get_newest().height)?
        {
            let (height, message) =
                (newest.checkpoint.height, Message::Certificate(Arc::new(newest)));
            context.peers.broadcast(&message, |_, peer| {
                peer.remote_subscription.finality && peer.certified_height < height
            });
        }
        Ok(())
    }

    /// Acts on what the finished `import` shows about the peer that sent it.
    fn update_sender(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        import: &Import,
    ) {
        if import.kind == ImportKind::Fetched {
            self.record_progress(context, connection, import.appended_count);
        }
        let (height, checkpoint_hash) = import.last_checkpoint;
        let has_conflict = context.checkpoints.certificates.get_conflict().is_some();
        if let ImportKind::Probe(range) = import.kind
            && let Some(range) = range.narrow_range(height, &import.outcome, has_conflict)
        {
            let Some(height) = range.get_midpoint() else {
                let height = range.agreed_height;
                let reason = format!("invalid certificate chain: it breaks after height {height}");
                return context.peers.disconnect(connection, reason);
            };
            return self.send_request(context, connection, Purpose::Probe(range), height);
        }
        match &import.outcome {
            Outcome::Invalid(error) if height > 1 && is_foreign_committee(error) => {
                self.disputed_heights.insert(connection, height - 1);
                self.schedule_pass();
            }
            Outcome::Invalid(error) => {
                context.peers.disconnect(connection, format!("invalid certificate: {error}"));
            }
            Outcome::Expired => {
                context.emit_event(Event::ConflictIgnored { height, checkpoint_hash });
                let reason = format!("its chain differs at the old height {height}");
                context.peers.disconnect(connection, reason);
            }
            _ => self.record_claim(context, connection, height),
        }
        if import.kind == ImportKind::Fetched && import.accepted_height.is_none() {
            self.fail_fetch(context, connection, Purpose::Successors);
        }
    }
}

/// Returns the first of the last `count` of the missing heights `first..=last`.
fn find_first_ancestor((first, last): (u64, u64), count: usize) -> u64 {
    first.max(last.saturating_sub(count as u64 - 1))
}
