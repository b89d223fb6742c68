//! Every node's part: renews its own lease, and passes on the requests of its peers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_certificate::{Committee, Hash, PublicKey, SignatureScheme, hash_value};
use pawl_peers::{
    ConnectionId, LEASE_DURATION, Peer,
    lease::{SignedLease, get_seats, is_lease_weight},
};

use super::{
    LeaseAnswer, LeaseProofMessage, LeaseVerdict, Outbox, PathStep, Route,
    batch::{Batch, RequestQueue},
    collector_choice::CollectorChoice,
    hedge_timer::HedgeTimer,
    message::MAX_PATH_STEPS,
    schedule::{FORWARDING_PERIOD, RENEWAL_PERIOD, SLOW_LINK_PERIOD, STAGE_INTERVAL, Stage},
};
use crate::{
    Context, PAIRING_COST, Priority, Verification, gadget_verdict::GadgetVerdict, signing::Signing,
    status::find_attested_height,
};

/// A node that can poll does so at this age. With a tick a second, it does so every 2 s.
const RENEWAL_AGE: Duration = Duration::from_millis(1700);
/// From this age on, the cheapest source of leases has failed, and the node uses all.
const URGENT_AGE: Duration = Duration::from_millis(2700);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(900);
/// A node with a valid lease waits this long for a proof before it requests another.
const PROOF_TIMEOUT: Duration = Duration::from_millis(1250);
/// A node skips a scheduled request if attestations have given it a lease below this age.
const MAX_ATTESTED_AGE: Duration = Duration::from_millis(1300);
/// From this round trip to its nearest source on, a node misses the members' scheduled batch, and requests a
/// proof every `SLOW_LINK_PERIOD`.
const SLOW_ROUND_TRIP: Duration = STAGE_INTERVAL.saturating_mul(2);
/// A node polls its members in place of requesting a proof, if it has at most this many links to them.
const MAX_POLLED_LINKS: usize = 16;
/// A request that has been passed on this often waits for another, so that a cycle of peers becomes idle.
const MAX_HOP_COUNT: u8 = 4;
/// While this node waits for a certificate, so does every proof. A hedge is then postponed by this long,
/// until its batch is `MAX_POSTPONED_AGE` old.
const HEDGE_POSTPONEMENT: Duration = Duration::from_millis(300);
const MAX_POSTPONED_AGE: Duration = Duration::from_millis(3300);
/// An overdue collector has failed if its answer trails another's by this long. Answers that have waited
/// for the same certificate arrive in any order.
const FAILURE_MARGIN: Duration = Duration::from_millis(500);
/// A longer path may leave the requesters no room to extend it, so it completes no batch.
const MAX_COMPLETING_PATH_STEPS: usize = MAX_PATH_STEPS / 4;
/// For this long after a forged proof, a node verifies each proof on arrival.
const EAGER_VERIFICATION_DURATION: Duration = Duration::from_secs(600);
/// A proof is accepted from the committees of this many terms, the current one included.
const RECENT_TERM_COUNT: usize = 3;

enum AnswerState {
    Awaited,
    /// Its link has closed.
    Lost,
    /// This node has not reached its height or its term.
    Pending(Box<LeaseAnswer>),
    Unverified(Vec<PathStep>, Arc<SignedLease>),
    Verifying(Vec<PathStep>, Arc<SignedLease>),
    Handled,
}

struct SentBatch {
    batch: Batch,
    /// When its nonce was created, on the clock of leases.
    created_at: Duration,
    /// The executed height at that time. A proof of a lower one is false, as is any new one of a past term.
    min_height: u64,
    answers: BTreeMap<Route, AnswerState>,
    /// How long each answer took, and the member that sent it.
    arrivals: BTreeMap<Route, (Duration, Option<PublicKey>)>,
    /// The collector that was asked first.
    collector: Option<(PublicKey, Route)>,
    /// When to ask other collectors, unless the batch is complete.
    hedge_at: Option<Duration>,
    /// When `collector` was asked, and when the others were.
    sent_at: Duration,
    hedged_at: Option<Duration>,
    /// Whether `hedge_at` has passed without a valid proof.
    is_overdue: bool,
    /// When `collector` has failed, unless its answer is there.
    fails_at: Option<Duration>,
    /// Whether the requesters have been sent a valid proof.
    is_complete: bool,
}

/// Why the next batch is due.
struct Demand {
    hop_count: u8,
    /// The link from which all of the demand has come.
    sole_source: Option<ConnectionId>,
    due_at: Duration,
}

impl Demand {
    const OWN: Self = Self { hop_count: 0, sole_source: None, due_at: Duration::ZERO };
}

pub(super) struct Requester {
    pub queue: RequestQueue,
    /// Makes the nonces unpredictable.
    secret: [u8; 32],
    demand: Option<Demand>,
    renew_at: Duration,
    stage: Stage,
    /// The time of the next scheduled request, unless this node can poll.
    scheduled_at: Option<Duration>,
    has_slow_links: bool,
    /// When the newest batch was sent, on the clock of leases.
    batch_sent_at: Duration,
    /// Whether a member has answered since the last urgent request. Until then, the other sources are asked
    /// too. Each passes the request on after its scheduled batch, at the cost of another round.
    has_member_answer: bool,
    /// Until this time each proof is verified on arrival, so that no forged one ends the search for peers.
    eager_until: Duration,
    batches: BTreeMap<Hash, SentBatch>,
    has_new_answer: bool,
    /// Newest first.
    committees: VecDeque<Arc<Committee>>,
    pub collectors: CollectorChoice,
    hedge_timer: HedgeTimer,
    /// The members that have sent an invalid or unusable proof in this term. Their answers, like those of other
    /// peers, change no timer until they are verified.
    suspects: BTreeSet<PublicKey>,
    /// One round can answer several batches, and its proof is verified once.
    newest_lease: Option<Arc<SignedLease>>,
}

impl Requester {
    pub fn new(secret: [u8; 32]) -> Self {
        Self {
            queue: RequestQueue::default(),
            secret,
            demand: None,
            renew_at: Duration::ZERO,
            stage: Stage::default(),
            scheduled_at: None,
            has_slow_links: false,
            batch_sent_at: Duration::ZERO,
            has_member_answer: false,
            eager_until: Duration::ZERO,
            batches: BTreeMap::new(),
            has_new_answer: false,
            committees: VecDeque::new(),
            collectors: CollectorChoice::default(),
            hedge_timer: HedgeTimer::default(),
            suspects: BTreeSet::new(),
            newest_lease: None,
        }
    }

    pub fn enter_term(&mut self, committee: Arc<Committee>) {
        self.committees.truncate(RECENT_TERM_COUNT - 1);
        self.committees.push_front(committee);
        self.collectors = CollectorChoice::default();
        self.suspects.clear();
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.batches
            .values()
            .filter_map(|sent| sent.hedge_at)
            .chain(self.get_batch_time())
            .chain(self.scheduled_at)
            .min()
    }

    fn get_batch_time(&self) -> Option<Duration> {
        self.demand.as_ref().map(|demand| demand.due_at.max(self.queue.get_next_batch_time()))
    }

    /// Returns the least height that this node must execute to use a proof that it has received. Such a
    /// proof is not verified yet, so those of untrusted links do not count.
    pub fn get_pending_height<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
    ) -> Option<u64> {
        let executed_height = context.checkpoints.get_executed().height;
        let is_trusted =
            |route: &Route| route.get_link().is_none_or(|link| context.peers.is_trusted(link));
        let answers = self.batches.values().flat_map(|sent| &sent.answers);
        let heights = answers.filter_map(|(route, state)| match state {
            AnswerState::Pending(answer) if is_trusted(route) => Some(answer.proof.height),
            _ => None,
        });
        heights.filter(|height| *height > executed_height).min()
    }

    /// Expires batches, schedules the next request, and starts a renewal that cannot wait for it.
    pub fn handle_tick<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        signing: Option<&Signing>,
    ) {
        let Context { now, lease_time, checkpoints, peers, .. } = context;
        if peers.get_leases_mut().remove_forged_proofs() {
            if *now >= self.eager_until {
                tracing::warn!("a peer has sent an invalid lease proof");
            }
            self.eager_until = *now + EAGER_VERIFICATION_DURATION;
        }
        for (_, sent) in
            self.batches.extract_if(.., |_, it| *lease_time > it.created_at + LEASE_DURATION)
        {
            let pending = sent.answers.iter().filter(|it| matches!(it.1, AnswerState::Pending(_)));
            self.suspects.extend(pending.filter_map(|(route, _)| sent.arrivals[route].1));
        }
        if peers.iter().next().is_none() {
            return;
        }
        let committee = checkpoints.get_committee();
        let member_links = peers.iter().filter_map(|(connection, peer)| {
            Some((connection, peer.signer.filter(|key| get_seats(committee, key) > 0)?))
        });
        let member_links = Vec::from_iter(member_links.take(MAX_POLLED_LINKS + 1));
        let own_key =
            signing.filter(|it| !it.voter.is_standby()).map(|it| it.voter.get_public_key());
        let has_seats = own_key.is_some_and(|key| get_seats(committee, &key) > 0);
        let own_key = own_key.filter(|_| peers.get_leases().is_attesting());
        let keys = BTreeSet::from_iter(member_links.iter().map(|(_, key)| *key).chain(own_key));
        let seats = keys.iter().map(|key| get_seats(committee, key)).sum();
        let can_poll = member_links.len() <= MAX_POLLED_LINKS && is_lease_weight(committee, seats);
        self.stage = match (has_seats, member_links.is_empty()) {
            (true, _) => Stage::Member,
            (false, true) => Stage::Indirect,
            (false, false) => Stage::Subscriber,
        };
        let sources = peers.iter().filter(|(_, peer)| is_source(peer, peers.was_evicted()));
        let round_trip =
            sources.filter_map(|(link, _)| peers.get_leases().get_round_trip(link)).min();
        self.has_slow_links = self.stage != Stage::Member && round_trip >= Some(SLOW_ROUND_TRIP);
        let age = peers.get_leases().get_claimed_age(*lease_time).unwrap_or(Duration::MAX);
        let is_renewal_due = age >= RENEWAL_AGE && *now >= self.renew_at;
        if is_renewal_due && can_poll {
            member_links.iter().for_each(|(link, _)| peers.get_leases_mut().schedule_poll(*link));
        }
        let awaits_proof =
            age <= LEASE_DURATION && *lease_time < self.batch_sent_at + PROOF_TIMEOUT;
        let is_urgent = is_renewal_due && age >= URGENT_AGE && !awaits_proof;
        if is_urgent || (is_renewal_due && can_poll) {
            self.renew_at = *now + MIN_RENEWAL_INTERVAL;
        }
        if is_urgent {
            self.has_member_answer = false;
            let due_at = self.find_forwarding_time(context);
            self.add_demand(context, Demand { due_at, ..Demand::OWN });
        }
        // A tick that is late for the scheduled time must not skip that request.
        let due_time = self.scheduled_at.filter(|time| *time <= context.now);
        self.scheduled_at =
            (!can_poll).then(|| due_time.unwrap_or(self.find_request_time(context, context.now)));
    }

    fn find_request_time<M>(&self, context: &Context<M>, start: Duration) -> Duration {
        let period = if self.has_slow_links { SLOW_LINK_PERIOD } else { RENEWAL_PERIOD };
        self.stage.find_time_from(context, start, period)
    }

    /// Returns the earliest time at which an urgent renewal or a peer's `Request` may cause a batch.
    pub fn find_forwarding_time<M>(&self, context: &Context<M>) -> Duration {
        match self.stage {
            Stage::Member => self.stage.find_time_from(context, context.now, FORWARDING_PERIOD),
            _ => context.now,
        }
    }

    /// Sends each batch that awaited only `connection` to the other sources, so that it reaches the members'
    /// next batch. A member hedges instead.
    pub fn remove_link<M: BorshSerialize + Clone>(
        &mut self,
        Context { peers, .. }: &Context<M>,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) {
        self.queue.remove_route(Route::Link(connection));
        for (&hash, sent) in self.batches.iter_mut().filter(|(_, sent)| sent.collector.is_none()) {
            let Some(state @ AnswerState::Awaited) = sent.answers.get_mut(&Route::Link(connection))
            else {
                continue;
            };
            *state = AnswerState::Lost;
            if sent.answers.values().any(|state| !matches!(state, AnswerState::Lost)) {
                continue;
            }
            for (link, _) in peers.iter().filter(|(_, peer)| is_source(peer, peers.was_evicted())) {
                sent.answers.insert(Route::Link(link), AnswerState::Awaited);
                let request = LeaseProofMessage::Request { hash, hop_count: 0 };
                outbox.push_message(Route::Link(link), request);
            }
        }
    }

    /// Returns whether this member collects for the others. Otherwise it passes their requests on to
    /// its own collector, so that one member's hedge does not cost all members several signatures.
    pub fn is_collecting<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
    ) -> bool {
        // Without a recent batch, this node would not have noticed a failure of its collector.
        let is_idle = context.lease_time > self.batch_sent_at + RENEWAL_PERIOD + STAGE_INTERVAL;
        is_idle
            || self.hedge_timer.is_hedging(context.now)
            || self.collectors.is_preferred(context, signing)
    }

    pub fn receive_request<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
        hash: Hash,
        hop_count: u8,
        due_at: Duration,
    ) {
        self.queue.push_request(Route::Link(connection), hash);
        // A node without a lease sends its own request once a second, and causes no further ones.
        let age = context.peers.get_leases().get_claimed_age(context.lease_time);
        if hop_count < MAX_HOP_COUNT && age.is_some_and(|age| age <= LEASE_DURATION) {
            self.add_demand(
                context,
                Demand { hop_count: hop_count + 1, sole_source: Some(connection), due_at },
            );
        }
    }

    fn add_demand<M>(&mut self, context: &Context<M>, added: Demand) {
        let Some(demand) = &mut self.demand else {
            self.queue.align_batch(context.now, self.stage.get_next_time(context));
            self.demand = Some(added);
            return;
        };
        demand.due_at = demand.due_at.min(added.due_at);
        demand.hop_count = demand.hop_count.min(added.hop_count);
        demand.sole_source = demand.sole_source.filter(|source| Some(*source) == added.sole_source);
    }

    pub fn receive_answer(
        &mut self,
        now: Duration,
        (route, member): (Route, Option<PublicKey>),
        answer: Box<LeaseAnswer>,
    ) {
        let Some(sent) = self.batches.get_mut(&answer.hash) else { return };
        if let Some(state @ AnswerState::Awaited) = sent.answers.get_mut(&route) {
            (*state, self.has_new_answer) = (AnswerState::Pending(answer), true);
            let is_first = sent.collector.is_some_and(|(_, first)| first == route);
            let asked_at = sent.hedged_at.filter(|_| !is_first).unwrap_or(sent.sent_at);
            sent.arrivals.insert(route, (now - asked_at, member));
            if member.is_some_and(|key| !self.suspects.contains(&key)) {
                self.record_response_time(now - asked_at);
            }
        }
    }

    fn record_response_time(&mut self, response_time: Duration) {
        self.hedge_timer.record_answer(response_time);
        // The backoff may have ended.
        for sent in self.batches.values_mut() {
            let deadline = self.hedge_timer.compute_deadline(sent.sent_at);
            sent.hedge_at = sent.hedge_at.map(|time| time.min(deadline));
        }
    }

    pub fn advance<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        signing: Option<&Signing>,
        scheme: &Arc<dyn SignatureScheme>,
        has_new_height: bool,
        outbox: &mut Outbox,
    ) {
        if std::mem::take(&mut self.has_new_answer) || has_new_height {
            self.accept_answers(context, scheme);
        }
        let now = context.now;
        for sent in self.batches.values_mut() {
            if sent.fails_at.take_if(|time| now >= *time).is_some()
                && let Some((key, route)) = sent.collector
                && !matches!(sent.answers[&route], AnswerState::Unverified(..))
            {
                self.collectors.confirm_failure(now, key);
            }
        }
        if self.scheduled_at.take_if(|time| now >= *time).is_some() {
            // Otherwise a tick precedes the next request, and schedules it.
            self.scheduled_at =
                self.has_slow_links.then(|| self.find_request_time(context, now + STAGE_INTERVAL));
            let age = context.peers.get_leases().get_claimed_age(context.lease_time);
            // No proof is younger than the newest batch.
            let batch_age = context.lease_time - self.batch_sent_at;
            if age.is_none_or(|age| age >= batch_age.min(MAX_ATTESTED_AGE)) {
                self.add_demand(context, Demand::OWN);
            }
        }
        let is_batch_due = self.get_batch_time().is_some_and(|time| now >= time);
        if let Some(demand) = self.demand.take_if(|_| is_batch_due) {
            self.send_batch(context, signing, demand, outbox);
        }
        self.hedge_batches(context, signing, outbox);
    }

    /// Once one batch is overdue, sends all that await their collector to further ones.
    fn hedge_batches<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
        outbox: &mut Outbox,
    ) {
        let Context { now, checkpoints, .. } = context;
        let is_due = |sent: &SentBatch| sent.hedge_at.is_some_and(|time| *now >= time);
        let Some(due) = self.batches.values_mut().find(|sent| is_due(sent)) else { return };
        let signed_height = signing.and_then(|it| find_attested_height(&it.voter, checkpoints));
        if signed_height > Some(checkpoints.get_executed().height)
            && *now < due.sent_at + MAX_POSTPONED_AGE
        {
            due.hedge_at = Some(*now + HEDGE_POSTPONEMENT);
            return;
        }
        // A node that is behind can use no collector's answer.
        let mut routes = Vec::new();
        if let Some((_, overdue)) = due.collector.filter(|_| !checkpoints.is_behind()) {
            routes = self.collectors.select_hedges(context, signing, overdue);
            self.hedge_timer.record_hedge(*now);
        }
        for (&hash, sent) in self.batches.iter_mut().filter(|(_, sent)| sent.hedge_at.is_some()) {
            (sent.is_overdue, sent.hedge_at, sent.hedged_at) = (is_due(sent), None, Some(*now));
            for &route in &routes {
                sent.answers.entry(route).or_insert(AnswerState::Awaited);
                outbox.push_message(route, LeaseProofMessage::Collect { hash });
            }
        }
    }

    fn send_batch<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
        Demand { hop_count, sole_source, .. }: Demand,
        outbox: &mut Outbox,
    ) {
        let Context { now, lease_time, checkpoints, peers, .. } = context;
        // The clock's reading makes the nonce differ after the restore of a virtual machine, too.
        let nonce = hash_value("pawl/lease-nonce", &(self.secret, lease_time.as_nanos()));
        let batch = self.queue.take_batch(*now, Some(nonce));
        self.batch_sent_at = *lease_time;
        let (hash, mut answers) = (batch.get_root(), BTreeMap::new());
        let collector = self.collectors.select_collector(context, signing);
        if let Some((_, route)) = collector {
            answers.insert(route, AnswerState::Awaited);
            outbox.push_message(route, LeaseProofMessage::Collect { hash });
        }
        let age = peers.get_leases().get_claimed_age(*lease_time);
        if collector.is_none() || age.is_none_or(|age| age > LEASE_DURATION) {
            let sources = || {
                peers.iter().filter(|(connection, peer)| {
                    is_source(peer, peers.was_evicted()) && Some(*connection) != sole_source
                })
            };
            let asks_only_members =
                self.has_member_answer && sources().any(|(_, peer)| is_member(context, peer));
            for (connection, peer) in sources() {
                let route = Route::Link(connection);
                if (!asks_only_members || is_member(context, peer))
                    && answers.insert(route, AnswerState::Awaited).is_none()
                {
                    outbox.push_message(route, LeaseProofMessage::Request { hash, hop_count });
                }
            }
        }
        let sent = SentBatch {
            batch,
            created_at: *lease_time,
            min_height: checkpoints.get_executed().height,
            answers,
            arrivals: BTreeMap::new(),
            collector,
            hedge_at: collector.map(|_| self.hedge_timer.compute_deadline(*now)),
            sent_at: *now,
            hedged_at: None,
            is_overdue: false,
            fails_at: None,
            is_complete: false,
        };
        self.batches.insert(hash, sent);
    }

    /// Hands each usable proof to the leases, and verifies one per batch that others depend on.
    fn accept_answers<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        scheme: &Arc<dyn SignatureScheme>,
    ) {
        let executed_height = context.checkpoints.get_executed().height;
        for (&hash, sent) in &mut self.batches {
            for (route, state) in &mut sent.answers {
                let AnswerState::Pending(answer) = state else { continue };
                let mut committees = self.committees.iter();
                let committee = committees.find(|it| it.get_record().term == answer.proof.term);
                let heights = sent.min_height..=executed_height;
                let Some(committee) = committee.filter(|_| heights.contains(&answer.proof.height))
                else {
                    continue;
                };
                let peer = route.get_link().and_then(|link| context.peers.get(link));
                self.has_member_answer |= peer.is_some_and(|peer| is_member(context, peer));
                let (proof, root) = (answer.proof.clone(), answer.compute_root());
                let known = self.newest_lease.take().filter(|it| it.is_proof_of(&proof, &root));
                let lease = known.unwrap_or_else(|| {
                    Arc::new(SignedLease::new(proof, root, committee.clone(), scheme.clone()))
                });
                self.newest_lease = Some(lease.clone());
                let leases = context.peers.get_leases_mut();
                leases.add_proof(sent.created_at, route.get_link(), lease.clone());
                *state = AnswerState::Unverified(std::mem::take(&mut answer.path), lease);
            }
            // A member also verifies its own answers, to detect a faulty collector.
            let needs_proof = sent.batch.has_requests()
                || self.collectors.is_in_use()
                || context.now < self.eager_until;
            let is_verifying = |state: &AnswerState| matches!(state, AnswerState::Verifying(..));
            if sent.is_complete || !needs_proof || sent.answers.values().any(is_verifying) {
                continue;
            }
            for (&route, state) in &mut sent.answers {
                let AnswerState::Unverified(path, lease) = state else { continue };
                let unverified = lease.clone();
                *state = AnswerState::Verifying(std::mem::take(path), lease.clone());
                context.start_verification(Verification::for_gadget(
                    Priority::Vote,
                    PAIRING_COST,
                    move || {
                        unverified.verify_proof();
                        GadgetVerdict::Lease(LeaseVerdict::Verified { hash, route })
                    },
                ));
                break;
            }
        }
    }

    /// Passes the proof of `route` on to the requesters of the batch `hash`, if it is valid.
    pub fn complete_verification<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        hash: &Hash,
        route: Route,
        outbox: &mut Outbox,
    ) {
        let Some(sent) = self.batches.get_mut(hash) else { return };
        let Some(AnswerState::Verifying(path, lease)) =
            sent.answers.insert(route, AnswerState::Handled)
        else {
            return;
        };
        self.has_new_answer = true;
        let (response_time, member) = sent.arrivals[&route];
        if lease.verify_proof() {
            outbox.push_answers(sent.batch.iter_answers(&path, &lease.proof));
            if path.len() <= MAX_COMPLETING_PATH_STEPS {
                (sent.is_complete, sent.hedge_at) = (true, None);
                match sent.collector {
                    Some((key, first)) if first == route => {
                        self.collectors.confirm_success(&key, sent.is_overdue);
                    }
                    Some(_) if sent.is_overdue => {
                        sent.fails_at = Some(context.now + FAILURE_MARGIN);
                        self.collectors.confirm_hedge();
                    }
                    _ => {}
                }
            }
            if member.is_none_or(|key| self.suspects.contains(&key)) {
                self.record_response_time(response_time);
            }
        } else {
            self.suspects.extend(member);
        }
    }
}

/// Returns whether this node may request proofs from `peer`.
fn is_source(peer: &Peer, was_evicted: bool) -> bool {
    (peer.is_trusted || was_evicted && peer.own_subscription.relay)
        && peer.own_subscription.finality
}

fn is_member<M>(context: &Context<M>, peer: &Peer) -> bool {
    peer.signer.is_some_and(|key| context.checkpoints.is_member(&key))
}
