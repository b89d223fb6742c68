//! The node's side: sends one call at a time, and tracks the lease.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::{Committee, Hash, PublicKey, Signature, encode};

use super::{
    LEASE_DURATION,
    wire::{Call, Reply, Response, TakeoverPriority, WIRE_VERSION},
};
use crate::{GuardError, GuardState, SignRequest, SignResponse};

/// The longest time between a reply and the next call.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node's lease ends this much earlier than the server's, which covers the clocks' drift.
const LEASE_MARGIN: Duration = Duration::from_millis(100);

/// What the host passes to its engine, in order.
#[derive(Debug)]
pub enum GuardEvent {
    /// Completes the oldest request.
    Response(SignResponse),
    State(GuardState),
}

/// Answers each request exactly once, in order. `now` must keep running while the machine is suspended.
pub struct GuardClient {
    chain_id: Hash,
    /// The state in the newest event.
    state: GuardState,
    lease_end: Duration,
    /// The requests that are not sent yet. `None` stands for one that is refused in its turn.
    requests: VecDeque<Option<(SignRequest, Arc<Committee>)>>,
    /// When the unanswered call was created, and whether it has a request.
    pending_call: Option<(Duration, bool)>,
    next_call_time: Duration,
    events: VecDeque<GuardEvent>,
}

impl GuardClient {
    pub fn new(chain_id: Hash, public_key: PublicKey) -> Self {
        Self {
            chain_id,
            state: Self::create_initial_state(public_key),
            lease_end: Duration::ZERO,
            requests: VecDeque::new(),
            pending_call: None,
            next_call_time: Duration::ZERO,
            events: VecDeque::new(),
        }
    }

    pub fn create_initial_state(public_key: PublicKey) -> GuardState {
        GuardState::for_standby(public_key, "connecting to the signer")
    }

    /// Returns a call without a request.
    pub fn create_probe(chain_id: Hash) -> Vec<u8> {
        encode(&Call {
            version: WIRE_VERSION,
            chain_id,
            priority: TakeoverPriority::NotReady,
            approved_changes: Vec::new(),
            request: None,
        })
    }

    /// Returns the key in the reply to [`Self::create_probe`], or why the server refuses this node.
    pub fn read_public_key(frame: &[u8]) -> Result<PublicKey, String> {
        Ok(decode_reply(frame)?.state.public_key)
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.state.public_key
    }

    /// `committee` is the one that has verified the quorums of `request`.
    pub fn submit_request(&mut self, request: SignRequest, committee: Arc<Committee>) {
        self.requests.push_back(Some((request, committee)));
        self.cancel_requests();
    }

    /// Ends an expired lease. The host calls this, and delivers the events, before every other input.
    pub fn expire_lease(&mut self, now: Duration) {
        if self.state.standby_reason.is_none() && now >= self.lease_end {
            self.set_state(self.create_standby_state("the signer has not answered for 2 s"));
        }
    }

    /// Returns the next call, if one is due. The host answers with [`Self::handle_reply`].
    pub fn poll_call(
        &mut self,
        now: Duration,
        priority: TakeoverPriority,
        approved_changes: &[Hash],
    ) -> Option<Vec<u8>> {
        self.expire_lease(now);
        if self.pending_call.is_some() {
            return None;
        }
        while self.requests.pop_front_if(|request| request.is_none()).is_some() {
            self.push_response(Err(GuardError::Standby));
        }
        let request = self.requests.pop_front().flatten();
        if request.is_none() && now < self.next_call_time {
            return None;
        }
        self.pending_call = Some((now, request.is_some()));
        let request = request.map(|(it, committee)| (it.into(), committee.get_record().clone()));
        Some(encode(&Call {
            version: WIRE_VERSION,
            chain_id: self.chain_id,
            priority,
            approved_changes: approved_changes.to_vec(),
            request,
        }))
    }

    /// Takes the reply to the newest call, or why there is none. No call is ever sent twice.
    pub fn handle_reply(&mut self, now: Duration, reply: Result<Vec<u8>, String>) {
        self.expire_lease(now);
        let (sent_at, has_request) = self.pending_call.take().expect("a reply follows a call");
        (self.lease_end, self.next_call_time) =
            (sent_at + LEASE_DURATION - LEASE_MARGIN, now + POLL_INTERVAL);
        let response = reply.and_then(|frame| decode_reply(&frame)).and_then(|response| {
            match response.state.public_key {
                key if key != self.state.public_key => Err(format!("it now has the key {key}")),
                _ if now >= self.lease_end => Err("it took more than 2 s to answer".into()),
                _ => Ok(response),
            }
        });
        let Response { result, state } = response.unwrap_or_else(|reason| Response {
            result: Err(GuardError::Standby),
            state: self.create_standby_state(&format!("cannot use the signer: {reason}")),
        });
        if has_request {
            self.state = state;
            self.cancel_requests();
            self.push_response(result);
        } else {
            self.set_state(state);
        }
    }

    pub fn poll_event(&mut self) -> Option<GuardEvent> {
        self.events.pop_front()
    }

    /// Returns when to call [`Self::poll_call`] again, unless a reply or a request comes first.
    pub fn get_deadline(&self) -> Option<Duration> {
        if !self.events.is_empty() {
            return Some(Duration::ZERO);
        }
        let lease_end = self.state.standby_reason.is_none().then_some(self.lease_end);
        let call_time = self.pending_call.is_none().then_some(self.next_call_time);
        lease_end.into_iter().chain(call_time).min()
    }

    fn create_standby_state(&self, reason: &str) -> GuardState {
        GuardState::for_standby(self.state.public_key, reason)
    }

    fn set_state(&mut self, state: GuardState) {
        if state != self.state {
            self.state = state.clone();
            self.cancel_requests();
            self.events.push_back(GuardEvent::State(state));
        }
    }

    /// Rule G11. A request does not outlive the lease under which the voter made it.
    fn cancel_requests(&mut self) {
        for entry in self.requests.iter_mut().filter(|_| self.state.standby_reason.is_some()) {
            entry.take_if(|(request, _)| request.needs_guard());
        }
    }

    fn push_response(&mut self, result: Result<Option<Signature>, GuardError>) {
        let state = self.state.clone();
        self.events.push_back(GuardEvent::Response(SignResponse { result, state }));
    }
}

fn decode_reply(frame: &[u8]) -> Reply {
    let reply = borsh::from_slice(frame);
    reply.map_err(|_| "its reply cannot be decoded; run one release on both".to_owned())?
}
