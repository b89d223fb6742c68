//! Matches the guard's responses, which arrive in order, to their requests, and dates the evidence that
//! its disk works.

use std::{collections::VecDeque, time::Duration};

use pawl_agreement::RequestId;
use pawl_peers::AddressRecord;
use pawl_signer::{SignRequest, SignResponse};
use tracing::warn;

use crate::{
    Context, Job, Output,
    readiness::{PROBE_INTERVAL, SYNC_TIMEOUT},
};

/// Beyond this many, the voter's requests are dropped. It repeats them.
const MAX_OUTSTANDING_REQUESTS: usize = 64;
/// A sync is evidence for this long. It covers the probe interval, one tick and the next sync.
const MAX_SYNC_AGE: Duration = Duration::from_secs(4);

pub(crate) enum SignPurpose {
    Voter(RequestId),
    AddressRecord(AddressRecord),
    Resume { suspended_term: u64 },
    ProbeDisk,
    Lease,
}

#[derive(Default)]
pub(crate) struct GuardQueue {
    /// Each with the time of its request.
    outstanding: VecDeque<(SignPurpose, Duration)>,
    /// When the newest request was sent that has synced the guard's disk.
    synced_at: Option<Duration>,
    /// Why the newest probe failed, until the disk is synced again.
    probe_error: Option<String>,
}

impl GuardQueue {
    pub fn has_resume(&self) -> bool {
        self.outstanding.iter().any(|(purpose, _)| matches!(purpose, SignPurpose::Resume { .. }))
    }

    /// Returns why the guard's disk is not known to work.
    pub fn check_disk(&self, now: Duration) -> Result<(), String> {
        if self.outstanding.front().is_some_and(|(_, sent_at)| now > *sent_at + SYNC_TIMEOUT) {
            return Err(format!("the guard has not answered a request for {SYNC_TIMEOUT:?}"));
        }
        if let Some(error) = &self.probe_error {
            return Err(error.clone());
        }
        match self.synced_at.is_some_and(|time| now <= time + MAX_SYNC_AGE) {
            true => Ok(()),
            false => Err("no recent sync shows that the guard's disk works".into()),
        }
    }

    /// Makes an idle guard sync its disk, since only a sync shows that a disk hangs.
    pub fn probe_disk<M>(&mut self, context: &mut Context<M>) {
        if self.outstanding.iter().all(|(purpose, _)| matches!(purpose, SignPurpose::Lease))
            && self.synced_at.is_none_or(|time| context.now >= time + PROBE_INTERVAL)
        {
            self.send_request(context, SignPurpose::ProbeDisk, SignRequest::ProbeDisk);
        }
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

    /// Returns the purpose of the request that `response` answers. `has_saved` is whether that request
    /// has changed the guard's record.
    pub fn complete_request(&mut self, response: &SignResponse, has_saved: bool) -> SignPurpose {
        let (purpose, sent_at) =
            self.outstanding.pop_front().expect("Completion::Signed answers a Job::Sign");
        match (&response.result, matches!(purpose, SignPurpose::ProbeDisk)) {
            (Ok(_), is_probe) if is_probe || has_saved => {
                (self.synced_at, self.probe_error) = (Some(sent_at), None);
            }
            (Err(error), true) => self.probe_error = Some(error.to_string()),
            _ => {}
        }
        purpose
    }
}
