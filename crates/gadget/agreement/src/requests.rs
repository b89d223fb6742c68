//! The requests that await their completion. Rule A18.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_certificate::{Hash, PublicKey};

use crate::instance::InstanceRequest;

/// A request that is lost or refused is repeated after this time, if its result is still needed.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many requests the oldest is forgotten. At under 2 KiB each, they take 512 KiB.
const MAX_REQUESTS: usize = 256;
/// Exceeds the number of different signatures that a voter can need at one time.
const MAX_REFUSALS: usize = 16;

/// Relates a completion to its request. Unique within one [`crate::Voter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(u64);

/// Which component receives a completion, and what it must know of the request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Instance {
        height: u64,
        request: InstanceRequest,
    },
    /// Verifies the certificate of the term's first height.
    FirstCertificate {
        first_height: u64,
    },
    OwnParticipation {
        first_height: u64,
        checkpoint_hash: Hash,
    },
    /// Aggregates the participation shares for a proposal at `height`.
    ParticipationShares {
        height: u64,
    },
    /// Verifies a signature of this key that the guard lacks, from an answer to the query `nonce`.
    UnrecordedSignature {
        sender: PublicKey,
        nonce: u64,
    },
    MarkStale,
    Recover,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RequestTable {
    next_id: RequestId,
    /// Each request's purpose and timeout. A completion is also accepted after the timeout.
    requests: BTreeMap<RequestId, (Purpose, Duration)>,
    /// The requests that the guard has refused, newest first, each with its timeout. None is permanent.
    refusals: VecDeque<(Purpose, Duration)>,
}

impl RequestTable {
    /// Returns the id of a new request, unless one for `purpose` is pending or was recently refused.
    pub fn add_request(&mut self, now: Duration, purpose: Purpose) -> Option<RequestId> {
        self.refusals.retain(|(_, timeout)| now < *timeout);
        let is_refused = self.refusals.iter().any(|(other, _)| *other == purpose);
        if is_refused || self.has_pending(now, |other| *other == purpose) {
            return None;
        }
        if self.requests.len() == MAX_REQUESTS {
            self.requests.pop_first();
        }
        let id = self.next_id;
        self.next_id.0 += 1;
        self.requests.insert(id, (purpose, now + REQUEST_TIMEOUT));
        Some(id)
    }

    /// Returns whether a request that has not timed out satisfies `is_match`.
    pub fn has_pending(&self, now: Duration, is_match: impl Fn(&Purpose) -> bool) -> bool {
        self.requests.values().any(|(purpose, timeout)| now < *timeout && is_match(purpose))
    }

    /// Removes request `id` and its repetitions, and returns its purpose.
    pub fn complete_request(&mut self, id: RequestId) -> Option<Purpose> {
        let (purpose, _) = self.requests.remove(&id)?;
        self.requests.retain(|_, (other, _)| *other != purpose);
        Some(purpose)
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let timeouts = self.requests.values().chain(&self.refusals).map(|(_, timeout)| *timeout);
        timeouts.filter(|timeout| now < *timeout).min()
    }

    pub fn add_refusal(&mut self, now: Duration, purpose: Purpose) {
        self.refusals.push_front((purpose, now + REQUEST_TIMEOUT));
        self.refusals.truncate(MAX_REFUSALS);
    }

    /// Makes the completions of all earlier requests have no effect.
    pub fn clear_requests(&mut self) {
        self.requests.clear();
    }

    pub fn clear_refusals(&mut self) {
        self.refusals.clear();
    }
}
