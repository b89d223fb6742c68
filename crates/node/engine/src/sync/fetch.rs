//! One fetch from one peer: its requests, and what their responses lead to.

use std::{collections::VecDeque, iter, sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Certificate, Committee, CommitteeRecord, Hash, Header};
use pawl_chain::{
    Block, Transaction, compute_transactions_root,
    dag::{BlockError, BlockStatus},
};
use pawl_finality::certificate_chain::Outcome;
use pawl_store::StoreResult;

use super::{
    Context, Synchronizer,
    dispute::receive_probe,
    headers::{CheckedHeaders, HeadersError, check_headers, create_locator},
    import::Provenance,
    relay_certificate,
    schedule::{HEDGE_DELAY, is_distant},
    trusted::receive_ancestors,
};
use crate::{Announcement, ConnectionId, Event, MAX_BODIES, Message, Request, RequestId, Response};

/// A request is sent again, with the same id, after this long, and then at doubling intervals.
const RETRANSMIT_DELAY: Duration = Duration::from_millis(1500);
/// The same for bodies. Their response is large, and is far more often late than lost.
const BODIES_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
/// A body is requested from one more peer after this long per peer that already owes it, so that
/// duplicates cannot outpace a congested network (rule S7).
const BODIES_HEDGE_DELAY: Duration = Duration::from_millis(1500);
const MAX_BODIES_HEDGE_DELAY: Duration = Duration::from_secs(6);
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a peer is not asked after a fetch from it failed.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// What each dead block that a peer's offer brings adds to the wait for its next offer (rule S7).
const DEAD_BLOCK_QUOTA: Duration = Duration::from_millis(5);

/// Why something is fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    Certificates,
    /// A certificate that conflicts with this node's. Holds back no other fetch.
    Dispute,
    /// The past of a certified pivot block.
    Certified(Hash),
    /// A live block that a proposal or requirement names.
    Needed(Hash),
    /// A block that the peer offers, which must be live.
    Offered(BlockId),
}

/// What the outstanding request is for.
pub(super) enum Step {
    Certificates,
    /// Ancestors of the trusted checkpoint, up to `last_height`.
    Ancestors {
        last_height: u64,
    },
    /// One certificate above `agreed_height`, up to `differing_height`.
    Probe {
        agreed_height: u64,
        differing_height: u64,
    },
    /// Headers that end above this height.
    Headers {
        above_height: u64,
    },
    Bodies(CheckedHeaders),
    Transactions {
        announcement: Arc<Announcement>,
        slots: Vec<Option<Transaction>>,
    },
}

pub(super) struct Fetch {
    pub goal: Goal,
    pub step: Step,
    pub started_at: Duration,
    pub requested_at: Duration,
    id: RequestId,
    request: Request,
    retransmit_at: Duration,
}

/// What a response leads to.
pub(super) enum Progress {
    Continue(Step, Request),
    Complete,
    /// Another peer has recently been asked for the same bodies.
    Deferred,
    /// The peer could not deliver, which can happen to an honest one.
    Failed,
    /// The peer is at fault.
    Invalid(String),
}

impl Goal {
    pub fn get_target(&self) -> Option<Hash> {
        match self {
            Self::Certificates | Self::Dispute => None,
            Self::Certified(hash) | Self::Needed(hash) => Some(*hash),
            Self::Offered(block) => Some(block.hash),
        }
    }
}

impl Fetch {
    pub fn get_dependencies(&self) -> &[Hash] {
        match &self.step {
            Step::Bodies(headers) => &headers.dependencies,
            Step::Transactions { announcement, .. } => &announcement.header.references,
            Step::Certificates
            | Step::Ancestors { .. }
            | Step::Probe { .. }
            | Step::Headers { .. } => &[],
        }
    }
}

/// Returns the request for the next epochs toward `target`, after the stored block `hint` if it is on the way.
pub(super) fn request_epochs(
    context: &Context<'_>,
    target: Hash,
    hint: Option<BlockId>,
) -> StoreResult<(Step, Request)> {
    let step = Step::Headers { above_height: hint.map_or(0, |hint| hint.height) };
    Ok((step, Request::Epochs { target, locator: create_locator(&context.state.dag, hint)? }))
}

impl Synchronizer {
    pub(super) fn start_fetch(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        goal: Goal,
        (step, request): (Step, Request),
    ) {
        self.sources.entry(connection).or_default().last_fetch_at = context.now;
        self.send_request(context, connection, goal, step, request);
    }

    fn send_request(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        goal: Goal,
        step: Step,
        request: Request,
    ) {
        let (now, id) = (context.now, self.next_request_id);
        self.next_request_id = id.wrapping_add(1);
        let mut retransmit_delay = RETRANSMIT_DELAY;
        if let Request::Bodies { hashes } = &request {
            retransmit_delay = BODIES_RETRANSMIT_DELAY;
            context.peers.emit(Event::BodiesRequested { hashes: hashes.clone() });
        }
        context.peers.send(connection, Message::Request { id, request: request.clone() });
        let source = self.sources.entry(connection).or_default();
        let (started_at, retransmit_at) = (source.last_fetch_at, now + retransmit_delay);
        source.fetch =
            Some(Fetch { goal, step, started_at, requested_at: now, id, request, retransmit_at });
        self.wake_at(retransmit_at);
    }

    /// Repeats or abandons the outstanding request to `connection` if it is late.
    pub(super) fn check_request(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        let now = context.now;
        let Some(source) = self.sources.get_mut(&connection) else { return };
        let Some(fetch) = &mut source.fetch else { return };
        let timeout_at = fetch.requested_at + REQUEST_TIMEOUT;
        if now >= timeout_at {
            let goal = fetch.goal;
            return self.fail_fetch(context, connection, goal);
        }
        if now >= fetch.retransmit_at {
            fetch.retransmit_at = timeout_at.min(now + (now - fetch.requested_at));
            context.peers.send(
                connection,
                Message::Request { id: fetch.id, request: fetch.request.clone() },
            );
        }
        let retransmit_at = fetch.retransmit_at;
        self.wake_at(retransmit_at);
    }

    fn fail_fetch(&mut self, context: &mut Context<'_>, connection: ConnectionId, goal: Goal) {
        let Some(source) = self.sources.get_mut(&connection) else { return };
        (source.fetch, source.retry_at) = (None, context.now + FAILURE_DELAY);
        match goal {
            Goal::Offered(block) => source.offers.retain(|offer| offer.block != block),
            Goal::Certificates => {
                if let Some(peer) = context.peers.get_mut(connection) {
                    peer.certified_height = 0;
                }
            }
            Goal::Dispute | Goal::Certified(_) | Goal::Needed(_) => {}
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        id: RequestId,
        response: Response,
    ) -> StoreResult<()> {
        let source = self.sources.get_mut(&connection);
        let Some(Fetch { goal, step, request, .. }) =
            source.and_then(|source| source.fetch.take_if(|fetch| fetch.id == id))
        else {
            return Ok(());
        };
        let starts_as_requested = |certificates: &[Certificate]| {
            let height = certificates.first().map(|first| first.checkpoint.height);
            height.is_some_and(|height| request == Request::Certificates { height })
        };
        let progress = match (step, response) {
            (Step::Certificates, Response::Certificates { certificates, committees })
                if starts_as_requested(&certificates) =>
            {
                self.receive_certificates(context, connection, certificates, committees)?
            }
            (Step::Ancestors { last_height }, Response::Certificates { certificates, .. })
                if starts_as_requested(&certificates) =>
            {
                // Stored certificates may have become executable.
                self.note_new_data();
                receive_ancestors(context, last_height, &certificates)?
            }
            (
                Step::Probe { agreed_height, differing_height },
                Response::Certificates { mut certificates, .. },
            ) if starts_as_requested(&certificates) => {
                let certificate = certificates.swap_remove(0);
                receive_probe(context, connection, (agreed_height, differing_height), certificate)?
            }
            (Step::Headers { above_height }, Response::Headers(headers)) => {
                self.receive_headers(context, connection, goal, above_height, headers)?
            }
            (Step::Headers { .. }, Response::NoCommonAncestor) => match goal {
                Goal::Offered(tip) => {
                    self.refuse_offered_chain(context, connection, tip);
                    Progress::Complete
                }
                _ => Progress::Failed,
            },
            (Step::Bodies(headers), Response::Bodies(bodies)) if !bodies.is_empty() => {
                (self.download_at, self.distant_download_at) = (Duration::ZERO, Duration::ZERO);
                self.receive_bodies(context, connection, goal, headers, bodies.into())?
            }
            (Step::Transactions { announcement, slots }, Response::BlockTransactions(received)) => {
                let hash = goal.get_target().expect("an offered block is a target");
                let mut received = received.into_iter();
                let body =
                    slots.into_iter().map_while(|slot| slot.or_else(|| received.next())).collect();
                if self.complete_offer(context, connection, hash, &announcement, body)? {
                    Progress::Complete
                } else {
                    let (step, request) = request_epochs(context, hash, None)?;
                    Progress::Continue(step, request)
                }
            }
            (_, Response::Unavailable) => Progress::Failed,
            _ => Progress::Invalid("a response does not match its request".into()),
        };
        match progress {
            _ if context.peers.get(connection).is_none() => {}
            Progress::Continue(step, request) => {
                self.send_request(context, connection, goal, step, request)
            }
            Progress::Complete => {}
            Progress::Deferred => {
                self.download_at = context.now + HEDGE_DELAY;
                if matches!(goal, Goal::Offered(block) if is_distant(block, context.state)) {
                    self.distant_download_at = self.download_at;
                }
            }
            Progress::Failed => self.fail_fetch(context, connection, goal),
            Progress::Invalid(reason) => context.peers.disconnect(connection, reason),
        }
        self.wake();
        Ok(())
    }

    /// Refuses `tip` and the offers on its parent chain, which fork below the checkpoint as it does.
    fn refuse_offered_chain(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        tip: BlockId,
    ) {
        let Some(source) = self.sources.get(&connection) else { return };
        let find_offer = |hash| source.offers.iter().find(|offer| offer.block.hash == hash);
        let find_parent = |block: &BlockId| {
            let announcement = find_offer(block.hash)?.announcement.as_ref()?;
            find_offer(announcement.header.parent_hash).map(|offer| offer.block)
        };
        // The tip is last, so that it stays the newest of the refused blocks.
        for block in Vec::from_iter(iter::successors(Some(tip), find_parent)).into_iter().rev() {
            self.refuse_fork(context, connection, block);
        }
    }

    fn receive_certificates(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        certificates: Vec<Certificate>,
        committees: Vec<CommitteeRecord>,
    ) -> StoreResult<Progress> {
        let mut committees = committees.into_iter().peekable();
        let (mut progress, mut has_appended) = (Progress::Failed, false);
        let mut remaining = certificates.as_slice();
        while let Some(certificate) = remaining.split_off_first() {
            let height = certificate.checkpoint.height;
            if let Some(record) = committees.next_if(|record| record.first_height == height) {
                match Committee::new(record) {
                    Ok(committee) => {
                        context.state.certificates.add_committee(Arc::new(committee))?
                    }
                    Err(error) => return Ok(Progress::Invalid(error.to_string())),
                };
            }
            match self.import_certificate(context, Some(connection), certificate.clone())? {
                // Only a peer that has delivered a new certificate can cause the work of a batch.
                Outcome::Appended => {
                    let batch = context.state.certificates.create_batch(remaining);
                    remaining = &remaining[batch.get_certificates().len()..];
                    has_appended = true;
                    if remaining.is_empty() && self.can_defer_batch(context.state) {
                        self.deferred_batch =
                            Some((connection, batch.start_verification(&*context.state.scheme)));
                    } else if !self.import_batch(context, connection, batch)? {
                        break;
                    }
                }
                Outcome::Known => {}
                Outcome::Ahead | Outcome::Invalid(_) | Outcome::Expired | Outcome::Conflict => {
                    break;
                }
            }
            progress = Progress::Complete;
        }
        let certificates = &context.state.certificates;
        if has_appended
            && let Some(newest) = certificates.get_certificate(certificates.get_newest().height)?
        {
            relay_certificate(context.peers, Arc::new(newest));
        }
        Ok(progress)
    }

    fn receive_headers(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        goal: Goal,
        above_height: u64,
        headers: Vec<Header>,
    ) -> StoreResult<Progress> {
        let headers = match check_headers(headers, context.state)? {
            Ok(headers) => headers,
            Err(HeadersError::Invalid(reason)) => return Ok(Progress::Invalid(reason)),
            Err(HeadersError::Incomplete) => return Ok(Progress::Failed),
        };
        let is_complete = goal.get_target() == Some(headers.last.hash);
        let is_acceptable = match goal {
            // The target was chosen so that its past fits one response.
            Goal::Certified(_) => is_complete,

            Goal::Offered(tip) if !headers.is_live && !headers.missing.is_empty() => {
                self.refuse_fork(context, connection, tip);
                return Ok(Progress::Complete);
            }
            _ => headers.is_live && headers.last.height > above_height,
        };
        if !is_acceptable {
            return Ok(Progress::Failed);
        }
        self.receive_bodies(context, connection, goal, headers, VecDeque::new())
    }

    /// Returns whether the outstanding requests for the body of `hash` are recent enough to wait for.
    fn is_body_awaited(&self, now: Duration, hash: &Hash) -> bool {
        let fetches = self.sources.values().filter_map(|source| source.fetch.as_ref());
        let rivals = fetches.filter(
            |fetch| matches!(&fetch.request, Request::Bodies { hashes } if hashes.contains(hash)),
        );
        let delay =
            (BODIES_HEDGE_DELAY * rivals.clone().count() as u32).min(MAX_BODIES_HEDGE_DELAY);
        // The second bound ends the wait for a peer that sends one body at a time.
        rivals.into_iter().any(|it| now < (it.requested_at + delay).min(it.started_at + 2 * delay))
    }

    /// Stores the missing blocks in order, for as long as their bodies are empty or in `bodies`.
    fn receive_bodies(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        goal: Goal,
        mut headers: CheckedHeaders,
        mut bodies: VecDeque<Vec<Transaction>>,
    ) -> StoreResult<Progress> {
        let provenance = match goal {
            Goal::Certified(_) => Provenance::Certified,
            _ if context.state.is_behind() => return Ok(Progress::Failed),
            _ => Provenance::Peer,
        };
        let has_body = |header: &Header| header.transactions_root != compute_transactions_root(&[]);
        while let Some((hash, header)) = headers.missing.pop_front() {
            let body = if has_body(&header) { bodies.pop_front() } else { Some(Vec::new()) };
            if context.state.has_block(&hash)? {
                headers.dependencies.push(hash);
                continue;
            }
            let Some(transactions) = body else {
                if self.is_body_awaited(context.now, &hash) {
                    return Ok(Progress::Deferred);
                }
                headers.missing.push_front((hash, header));
                let with_bodies = headers.missing.iter().filter(|(_, header)| has_body(header));
                let hashes = with_bodies.take(MAX_BODIES).map(|(hash, _)| *hash).collect();
                return Ok(Progress::Continue(Step::Bodies(headers), Request::Bodies { hashes }));
            };
            if compute_transactions_root(&transactions) != header.transactions_root {
                return Ok(Progress::Invalid(format!(
                    "the body of block {hash} does not match its header"
                )));
            }
            let block = Block { header, transactions };
            match self.import_block(context, hash, &block, provenance)? {
                Ok(BlockStatus::Live)
                    if provenance == Provenance::Peer && goal.get_target() == Some(hash) =>
                {
                    let announcement = Announcement::new(block.header, &block.transactions);
                    self.announce_block(context.peers, hash, Arc::new(announcement));
                }
                Ok(BlockStatus::Dead) => {
                    headers.dependencies.push(hash);
                    if let (Goal::Offered(_), Some(source)) =
                        (goal, self.sources.get_mut(&connection))
                    {
                        source.quota_at = source.quota_at.max(context.now) + DEAD_BLOCK_QUOTA;
                    }
                }
                Ok(_) => {}
                Err(BlockError::MissingDependency(_)) => return Ok(Progress::Failed),
                Err(error) => return Ok(Progress::Invalid(error.to_string())),
            }
        }
        let target = goal.get_target().expect("headers are fetched for a target");
        if context.state.has_block(&target)? {
            return Ok(Progress::Complete);
        }
        let (step, request) = request_epochs(context, target, Some(headers.last))?;
        Ok(Progress::Continue(step, request))
    }
}
