//! Collects the effects of the components: messages, requests, wakeups and observations.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{Checkpoint, MemberIndex, PublicKey};
use pawl_signer::{SignRequest, Statement};

use crate::{
    Misbehavior, VerifyRequest, VoterMessage, VoterOutput,
    requests::{Purpose, RequestTable},
    verification::Check,
    view::View,
};

/// A finding of one component that changes the state of another. The voter applies it before any
/// further rule runs.
#[derive(Debug)]
pub(crate) enum Observation {
    Misbehavior {
        member: MemberIndex,
        reason: Misbehavior,
    },
    /// A quorum has ended a round of `member` in which this voter's timer expired.
    FailedProposer {
        member: MemberIndex,
    },
    /// A round of `proposer` has ended its height, `duration` after its timer first started.
    DecidingRound {
        proposer: PublicKey,
        duration: Duration,
    },
    /// A member has started, long after this voter did.
    StartingMember(PublicKey),
    /// The time from a vote to its quorum.
    LatencySample(Duration),
    /// The time from a start of the round timer to the proposer's next message.
    StepDuration(Duration),
    /// A valid quorum has a vote of this key on the statement.
    OwnVote(Statement),
}

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    pub outputs: VecDeque<VoterOutput>,
    /// Messages from the voter to itself.
    pub loopback: VecDeque<VoterMessage>,
    pub observations: VecDeque<Observation>,
    pub requests: RequestTable,
    /// The earliest time at which a component must run again.
    pub wakeup_time: Option<Duration>,
}

impl Outbox {
    pub fn schedule_wakeup(&mut self, time: Duration) {
        self.wakeup_time = Some(self.wakeup_time.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn push_output(&mut self, output: VoterOutput) {
        self.outputs.push_back(output);
    }

    pub fn push_observation(&mut self, observation: Observation) {
        self.observations.push_back(observation);
    }

    /// Excludes `member`. Rule A9.
    pub fn report_misbehavior(&mut self, member: MemberIndex, reason: Misbehavior) {
        self.push_observation(Observation::Misbehavior { member, reason });
    }

    /// Sends `message` once to each of `members`, which may include this voter.
    pub fn send_message(&mut self, view: &View, members: &[MemberIndex], message: VoterMessage) {
        if members.iter().any(|&member| view.is_own(member)) {
            self.loopback.push_back(message.clone());
        }
        self.send_to_others(view, members, message);
    }

    pub fn send_to_others(&mut self, view: &View, members: &[MemberIndex], message: VoterMessage) {
        let others = members.iter().filter(|&&member| !view.is_own(member));
        let mut recipients: Vec<_> = others.map(|&member| view.get_key(member)).collect();
        recipients.sort_unstable();
        recipients.dedup();
        if !recipients.is_empty() {
            self.push_output(VoterOutput::Send { recipients, message });
        }
    }

    /// Sends `message` to all other members.
    pub fn broadcast_message(&mut self, view: &View, message: VoterMessage) {
        self.send_to_others(view, &view.list_members(), message);
    }

    /// Sends `message` to a signer that need not be a member.
    pub fn send_reply(&mut self, recipient: PublicKey, message: VoterMessage) {
        self.push_output(VoterOutput::Send { recipients: vec![recipient], message });
    }

    /// Asks the guard, unless this node is a standby, or a request for `purpose` is pending or was recently
    /// refused. As with the other requests, a component calls this in every pass while it needs the result.
    pub fn request_signature(
        &mut self,
        view: &View,
        purpose: Purpose,
        create_request: impl FnOnce() -> SignRequest,
    ) {
        if !view.is_standby()
            && let Some(id) = self.requests.add_request(view.now, purpose)
        {
            self.push_output(VoterOutput::Sign { id, request: create_request() });
        }
    }

    pub fn request_persistence(&mut self, view: &View, purpose: Purpose, checkpoint: &Checkpoint) {
        if let Some(id) = self.requests.add_request(view.now, purpose) {
            self.push_output(VoterOutput::Persist { id, checkpoint: Box::new(checkpoint.clone()) });
        }
    }

    pub fn request_verification(
        &mut self,
        view: &View,
        purpose: Purpose,
        create_check: impl FnOnce() -> Check,
    ) {
        if let Some(id) = self.requests.add_request(view.now, purpose) {
            let request = VerifyRequest::new(view.context.committee.clone(), create_check());
            self.push_output(VoterOutput::Verify { id, request });
        }
    }
}
