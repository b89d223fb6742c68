//! A member's part as a signer of the collectors' roots.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_certificate::{Hash, PublicKey, Signature};
use pawl_signer::SignRequest;

use super::{LeaseProofMessage, Outbox, Route};
use crate::{
    Context,
    guard_queue::{GuardQueue, SignPurpose},
};

/// Of one collector.
const MAX_QUEUED_STATEMENTS: usize = 2;
/// A collector gets one signature per this interval, which is below that of an honest one's rounds.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(300);
/// It may use this much of that time in advance.
const MAX_DEBT: Duration = Duration::from_millis(600);

/// After it had learned `root`, this node's key had signed no checkpoint above `height`.
pub(super) struct Statement {
    /// `None` for the members that are no candidates. They count as one collector, which bounds the total rate.
    pub collector: Option<PublicKey>,
    pub route: Route,
    pub root: Hash,
    pub height: u64,
}

/// Has one request at the guard at a time, so that a vote waits for at most one signature.
#[derive(Default)]
pub(super) struct Attester {
    queue: VecDeque<Statement>,
    outstanding: Option<Statement>,
    /// Each collector has used its signatures until this time.
    busy_until: BTreeMap<Option<PublicKey>, Duration>,
}

impl Attester {
    /// Ignores a collector that exceeds its rate. Beyond `MAX_QUEUED_STATEMENTS`, drops its oldest.
    pub fn push_statement(&mut self, now: Duration, statement: Statement) {
        self.busy_until.retain(|_, time| *time > now);
        let busy_until = self.busy_until.entry(statement.collector).or_insert(now);
        if *busy_until > now + MAX_DEBT {
            return;
        }
        *busy_until += SIGNATURE_INTERVAL;
        let is_own = |other: &Statement| other.collector == statement.collector;
        if self.queue.iter().filter(|other| is_own(other)).count() == MAX_QUEUED_STATEMENTS {
            let index = self.queue.iter().position(is_own).expect("the collector has statements");
            self.queue.remove(index);
        }
        self.queue.push_back(statement);
    }

    pub fn request_signature<M>(&mut self, context: &mut Context<M>, guard_queue: &mut GuardQueue) {
        if self.outstanding.is_none()
            && let Some(statement) = self.queue.pop_front()
        {
            let request = SignRequest::Lease { root: statement.root, height: statement.height };
            guard_queue.send_request(context, SignPurpose::Lease, request);
            self.outstanding = Some(statement);
        }
    }

    /// `signature` is `None` if a remote guard has not answered.
    pub fn complete_signature(&mut self, signature: Option<Signature>, outbox: &mut Outbox) {
        if let Some((Statement { route, root, height, .. }, signature)) =
            self.outstanding.take().zip(signature)
        {
            outbox.push_message(route, LeaseProofMessage::Share { root, height, signature });
        }
    }
}
