//! Obtains signed leases for the nodes whose own links do not reach two thirds of the seats (rule R5).
//!
//! A node sends a nonce toward the members. Each hop joins the requests of its peers in a Merkle tree,
//! and a collector has the members sign the last root. The proof returns along the same hops. It is
//! younger than the nonce, so the node dates it on its own clock, and trusts no hop.

mod attester;
mod batch;
mod collector;
mod collector_choice;
mod hedge_timer;
mod message;
mod requester;
mod schedule;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use attester::{Attester, Statement};
use borsh::BorshSerialize;
use collector::{Aggregation, Collector, Share};
pub use message::{LeaseAnswer, LeaseProofMessage, PathStep};
use pawl_certificate::{Hash, Signature, SignatureScheme};
use pawl_peers::{
    ConnectionId,
    lease::{get_seats, is_tagged_root},
};
use requester::Requester;
use schedule::{FORWARDING_PERIOD, Stage};

use crate::{Context, Message, signing::Signing, status::find_attested_height};

/// The source or the destination of a message. A member is also its own collector and signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Local,
    Link(ConnectionId),
}

impl Route {
    fn get_link(self) -> Option<ConnectionId> {
        match self {
            Self::Local => None,
            Self::Link(connection) => Some(connection),
        }
    }
}

pub(crate) enum LeaseVerdict {
    /// The answer of `route` to the batch `hash` has been verified.
    Verified {
        hash: Hash,
        route: Route,
    },
    Aggregated(Aggregation),
}

#[derive(Default)]
struct Outbox(VecDeque<(Route, LeaseProofMessage)>);

impl Outbox {
    fn push_message(&mut self, route: Route, message: LeaseProofMessage) {
        self.0.push_back((route, message));
    }

    fn push_answers(&mut self, answers: impl Iterator<Item = (Route, LeaseAnswer)>) {
        for (route, answer) in answers {
            self.push_message(route, LeaseProofMessage::Answer(Box::new(answer)));
        }
    }
}

/// The gadget calls [`Self::advance`] after each of the other methods.
pub(crate) struct LeaseProofs {
    scheme: Arc<dyn SignatureScheme>,
    requester: Requester,
    collector: Collector,
    attester: Attester,
    outbox: Outbox,
    /// The values at the last call of `advance`.
    executed_height: u64,
    committee_hash: Hash,
}

impl LeaseProofs {
    /// `secret` must be unpredictable to peers, and differ between starts.
    pub fn new(scheme: Arc<dyn SignatureScheme>, secret: [u8; 32]) -> Self {
        Self {
            scheme,
            requester: Requester::new(secret),
            collector: Collector::default(),
            attester: Attester::default(),
            outbox: Outbox::default(),
            executed_height: 0,
            committee_hash: Hash::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.requester.get_deadline().into_iter().chain(self.collector.get_deadline()).min()
    }

    /// Returns the least height that this node must execute to use a proof that it has received.
    pub fn get_pending_height<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
    ) -> Option<u64> {
        self.requester.get_pending_height(context)
    }

    pub fn remove_link<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
    ) {
        self.requester.remove_link(context, connection, &mut self.outbox);
        self.collector.queue.remove_route(Route::Link(connection));
    }

    pub fn handle_tick<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        signing: Option<&Signing>,
    ) {
        self.collector.remove_expired_rounds(context.now);
        self.requester.handle_tick(context, signing);
    }

    pub fn handle_message<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        signing: Option<&Signing>,
        route: Route,
        message: LeaseProofMessage,
    ) {
        let sender = match route {
            Route::Local => signing.map(|it| it.voter.get_public_key()),
            Route::Link(connection) => context.peers.get(connection).and_then(|peer| peer.signer),
        };
        let member = sender.filter(|key| context.checkpoints.is_member(key));
        match (message, route, member.zip(signing)) {
            (LeaseProofMessage::Request { hash, hop_count }, Route::Link(connection), _) => {
                let due_at = self.requester.find_forwarding_time(context);
                self.requester.receive_request(context, connection, hash, hop_count, due_at);
            }
            (LeaseProofMessage::Answer(answer), ..) => {
                self.requester.receive_answer(context.now, (route, member), answer)
            }
            (LeaseProofMessage::Collect { .. }, Route::Link(_), _)
                if !self.requester.collectors.is_eligible(context, signing) => {}
            (LeaseProofMessage::Collect { hash }, Route::Link(connection), Some(_))
                if !self.requester.is_collecting(context, signing) =>
            {
                self.requester.receive_request(context, connection, hash, 0, context.now);
            }
            (LeaseProofMessage::Collect { hash }, _, Some(_)) => {
                let queue = &mut self.collector.queue;
                if queue.is_empty() {
                    let time =
                        Stage::Collector.find_time_from(context, context.now, FORWARDING_PERIOD);
                    queue.align_batch(context.now, time);
                }
                queue.push_request(route, hash);
            }
            (LeaseProofMessage::Share { root, height, signature }, _, Some((member, _))) => {
                let seats = get_seats(context.checkpoints.get_committee(), &member);
                let share = Share { route, seats, height, signature };
                self.collector.add_share(&root, member, share);
            }
            (LeaseProofMessage::Sign { root, min_height }, _, Some((collector, signing))) => {
                if is_tagged_root(&root)
                    && context.peers.get_leases().is_attesting()
                    && let Some(height) = find_attested_height(&signing.voter, &context.checkpoints)
                {
                    let height = height.max(min_height);
                    let collector = Some(collector).filter(|key| {
                        self.requester.collectors.is_candidate(context, signing, key)
                    });
                    self.attester
                        .push_statement(context.now, Statement { collector, route, root, height });
                }
            }
            // Only members exchange the other messages.
            _ => {}
        }
    }

    pub fn handle_verdict<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        verdict: LeaseVerdict,
    ) {
        match verdict {
            LeaseVerdict::Verified { hash, route } => {
                self.requester.complete_verification(context, &hash, route, &mut self.outbox);
            }
            LeaseVerdict::Aggregated(aggregation) => {
                self.collector.complete_aggregation(context.now, aggregation, &mut self.outbox);
            }
        }
    }

    /// Takes the guard's response to `SignRequest::Lease`.
    pub fn handle_signature(&mut self, signature: Option<Signature>) {
        self.attester.complete_signature(signature, &mut self.outbox);
    }

    pub fn advance<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        signing: Option<&mut Signing>,
    ) {
        let (height, committee) =
            (context.checkpoints.get_executed().height, context.checkpoints.get_committee());
        let mut has_new_height = mem::replace(&mut self.executed_height, height) != height;
        if mem::replace(&mut self.committee_hash, committee.get_hash()) != committee.get_hash() {
            self.requester.enter_term(committee.clone());
            self.collector.enter_term(committee);
        }
        loop {
            let Self { scheme, requester, collector, outbox, .. } = self;
            requester.advance(context, signing.as_deref(), scheme, has_new_height, outbox);
            if let Some(signing) = signing.as_deref() {
                collector.start_due_round(context, signing, outbox);
            }
            collector.advance_rounds(context, scheme, mem::take(&mut has_new_height), outbox);
            if outbox.0.is_empty() {
                break;
            }
            while let Some((route, message)) = self.outbox.0.pop_front() {
                match route {
                    Route::Local => {
                        self.handle_message(context, signing.as_deref(), route, message)
                    }
                    Route::Link(link) => context.peers.send(link, Message::LeaseProof(message)),
                }
            }
        }
        if let Some(signing) = signing {
            self.attester.request_signature(context, &mut signing.guard_queue);
        }
    }
}
