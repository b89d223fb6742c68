//! Matches the guard's responses, which arrive in order, to their requests.

use std::collections::VecDeque;

use pawl_agreement::RequestId;
use pawl_peers::AddressRecord;
use pawl_signer::SignRequest;
use tracing::warn;

use crate::{Context, Job, Output};

/// Beyond this many, the voter's requests are dropped. It repeats them.
const MAX_OUTSTANDING_REQUESTS: usize = 64;

pub(crate) enum SignPurpose {
    Voter(RequestId),
    AddressRecord(AddressRecord),
    Resume { suspended_term: u64 },
}

#[derive(Default)]
pub(crate) struct GuardQueue {
    outstanding: VecDeque<SignPurpose>,
}

impl GuardQueue {
    pub fn has_resume(&self) -> bool {
        self.outstanding.iter().any(|purpose| matches!(purpose, SignPurpose::Resume { .. }))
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
        self.outstanding.push_back(purpose);
        context.outputs.push_back(Output::Job(Job::Sign(request)));
    }

    /// Returns the purpose of the request that has just been answered.
    pub fn pop_purpose(&mut self) -> SignPurpose {
        self.outstanding.pop_front().expect("Completion::Signed answers a Job::Sign")
    }
}
