//! The requests whose results matter at one height only.

use pawl_certificate::{Checkpoint, Hash, MemberIndex};
use pawl_signer::{Quorum, Statement};

use super::{caster::VoteId, claims::Claim};
use crate::{outbox::Outbox, requests::Purpose, view::View};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum InstanceRequest {
    /// Makes durable what the vote depends on.
    Persist(VoteId),
    Vote(VoteId),
    /// A timeout for the proposer of the round after `round`.
    Timeout {
        round: u32,
    },
    /// A timeout that is retransmitted.
    StallTimeout {
        round: u32,
    },
    VrfProof,
    Claim {
        member: MemberIndex,
        claim: Claim,
    },
    /// Verifies a quorum from the guard's record.
    RecordedQuorum(Box<Quorum>),
    /// `checkpoint` is `None` for timeouts.
    VoteShares {
        statement: Statement,
        checkpoint: Option<Box<Checkpoint>>,
    },
    SignShares {
        checkpoint_hash: Hash,
    },
}

impl InstanceRequest {
    pub(super) fn at_height(self, height: u64) -> Purpose {
        Purpose::Instance { height, request: self }
    }

    /// Returns whether a pending request of the current height satisfies `is_match`.
    pub(super) fn is_pending(
        view: &View,
        outbox: &Outbox,
        is_match: impl Fn(&Self) -> bool,
    ) -> bool {
        outbox.requests.has_pending(view.now, |purpose| match purpose {
            Purpose::Instance { height, request } => *height == view.height && is_match(request),
            _ => false,
        })
    }
}
