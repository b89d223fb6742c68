//! Matches the guard's responses, which arrive in order, to their requests.

use std::{collections::VecDeque, time::Duration};

use pawl_agreement::RequestId;
use pawl_peers::AddressRecord;
use pawl_signer::SignRequest;
use tracing::warn;

use crate::{Context, Job, Output, sync_monitor::SYNC_TIMEOUT};

/// Beyond this many, the voter's requests are dropped. It repeats them.
const MAX_OUTSTANDING_REQUESTS: usize = 64;

pub(crate) enum SignPurpose {
    Voter(RequestId),
    AddressRecord(AddressRecord),
    Resume { suspended_term: u64 },
}

#[derive(Default)]
pub(crate) struct GuardQueue {
    /// Each with the time of its request.
    outstanding: VecDeque<(SignPurpose, Duration)>,
}

impl GuardQueue {
    pub fn has_resume(&self) -> bool {
        self.outstanding.iter().any(|(purpose, _)| matches!(purpose, SignPurpose::Resume { .. }))
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.outstanding.front().is_some_and(|(_, sent_at)| now > *sent_at + SYNC_TIMEOUT)
    }

    pub fn send_request<M>(
        &mut self,
        context: &mut Context<M>,
        purpose: SignPurpose,
        request: SignRequest,
    ) {
        let request_count = self.outstanding.len();
        if request_count >= MAX_OUTSTANDING_REQUESTS && matches!(purpose, SignPurpose::Voter(_)) {
            return warn!(request_count, "the guard does not answer; dropping a request");
        }
        self.outstanding.push_back((purpose, context.now));
        context.outputs.push_back(Output::Job(Job::Sign(request)));
    }

    /// Returns the purpose of the request that has just been answered.
    pub fn pop_purpose(&mut self) -> SignPurpose {
        self.outstanding.pop_front().expect("Completion::Signed answers a Job::Sign").0
    }
}
