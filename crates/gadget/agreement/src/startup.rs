//! Start-up, recovery without a guard, and detection of a stale guard. Rules G6 to G8.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pawl_certificate::{Certificate, Hash, PublicKey, Seats, Signature};
use pawl_signer::Signer;
use pawl_store::StoreResult;

use super::{Answer, Step, VoterMessage, VoterOutput, VoterState, peers::count_seats};

/// A signer with a guard waits this long for a quorum of answers.
const START_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a start, each new link is queried: its answer may show a stale guard.
const LATE_QUERY_DURATION: Duration = Duration::from_secs(10);
/// Another process with this key counts as running for this long after a member has last heard it.
/// This exceeds the heartbeat interval of a link (rule S1) plus the duration of a restart.
const OTHER_PROCESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The parts of an answer that decide whether it counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct AnswerSummary {
    has_guard: bool,
    certified_height: u64,
    last_signed_height: u64,
    /// Until this time, the member's answers show another process with this key.
    other_process_until: Duration,
    received_at: Duration,
}

impl AnswerSummary {
    fn shows_other_process(&self) -> bool {
        self.received_at < self.other_process_until
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Startup {
    started_at: Duration,
    pub has_resumed: bool,
    /// Answers by members of the current committee, to queries since `started_at`.
    answers: BTreeMap<PublicKey, AnswerSummary>,
    next_query_time: Duration,
    /// The seats whose answers count, and the quorum.
    progress: (Seats, Seats),
    /// The seats whose answers show another process with this key.
    other_process_seats: Seats,
    /// Whether the guard was recovered and has cast no Prepare or Commit since.
    is_provisional: bool,
    /// The newest certificate that was compared with the guard.
    checked_height: Option<u64>,
}

impl Startup {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            has_resumed: false,
            answers: BTreeMap::new(),
            next_query_time: now,
            progress: (0, 0),
            other_process_seats: 0,
            is_provisional: false,
            checked_height: None,
        }
    }

    /// No answer outlives its link, so the nonce need only differ within one process.
    fn get_nonce(&self) -> u64 {
        self.started_at.as_nanos() as u64
    }

    pub fn get_state(&self, signer: &Signer, height: u64) -> VoterState {
        match signer.get_record() {
            _ if signer.get_failure().is_some() => VoterState::Failed,
            None => VoterState::Recovering,
            Some(_) if !self.has_resumed => VoterState::Starting,
            Some(record) if height <= record.sign_only_height => VoterState::SignOnly,
            Some(_) => VoterState::Active,
        }
    }

    pub fn explain_state(&self, state: VoterState, signer: &Signer) -> Option<String> {
        let (seats, quorum) = self.progress;
        match state {
            VoterState::Active => None,
            VoterState::Failed => signer.get_failure().map(String::from),
            VoterState::Starting => Some("asking the members for their newest certificate".into()),
            VoterState::Recovering if self.other_process_seats > 0 => Some(format!(
                "the guard is missing or stale, and members with {} seats have heard another process \
                 with this key within {OTHER_PROCESS_TIMEOUT:?}; stop one of the two processes",
                self.other_process_seats
            )),
            VoterState::Recovering => Some(format!(
                "the guard is missing or stale, and recovery has answers from {seats} of the {quorum} \
                 seats that it needs from other members; stop any other process with this key, and \
                 start more members or import this key's newest guard"
            )),
            VoterState::SignOnly => Some(format!(
                "the guard was recovered, so this signer casts only Sign up to height {}; until then \
                 the other members must reach the quorum without it",
                signer.get_record()?.sign_only_height
            )),
        }
    }
}

impl Step<'_> {
    pub fn run_startup(&mut self) -> StoreResult<()> {
        self.compare_certificates_with_guard()?;
        let has_voted = self.signer.get_record().is_some_and(|record| {
            record.height > record.sign_only_height && record.get_position().is_some()
        });
        self.startup.is_provisional &= !has_voted;
        if self.get_state() == VoterState::Failed
            || self.startup.has_resumed && !self.startup.is_provisional
        {
            self.startup.answers.clear();
            return Ok(());
        }
        let quorum = self.committee.get_quorum();
        let answers =
            self.startup.answers.iter().filter(|(_, answer)| answer.shows_other_process());
        self.startup.other_process_seats = count_seats(self.committee, answers.map(|(key, _)| key));
        if self.startup.is_provisional
            && self.startup.other_process_seats > self.committee.get_total_seats() - quorum
        {
            self.discard_stale_guard();
        }
        let state = self.get_state();
        let counted_members = self.list_counted_members(state);
        let seats = count_seats(self.committee, counted_members.iter());
        self.startup.progress = (seats, quorum);
        let start_deadline = self.startup.started_at + START_TIMEOUT;
        if state == VoterState::Starting {
            self.startup.has_resumed = seats >= quorum || self.now >= start_deadline;
        } else if state == VoterState::Recovering
            && seats >= quorum
            && self.certificates.get_newest().height < self.instance.height
        {
            let newest = self.instance.parent_certificate.as_ref();
            self.startup.has_resumed = self.signer.recover_guard(newest).is_ok();
        }
        self.startup.is_provisional |= self.get_state() == VoterState::SignOnly;
        if self.startup.has_resumed && !self.startup.is_provisional {
            self.startup.answers.clear();
            return Ok(());
        }
        if self.now >= self.startup.next_query_time {
            self.startup.next_query_time = self.now + QUERY_INTERVAL;
            let mut members = self.list_members();
            // Recovery renews every answer, because another process can connect at any time.
            members.retain(|&member| {
                self.is_reachable(member)
                    && !(state == VoterState::Starting
                        && counted_members.contains(&self.get_key(member)))
            });
            self.send_to_others(&members, VoterMessage::Query { nonce: self.startup.get_nonce() });
        }
        self.schedule_wakeup(self.startup.next_query_time);
        if !self.startup.has_resumed && state == VoterState::Starting {
            self.schedule_wakeup(start_deadline);
        }
        Ok(())
    }

    /// Returns the members whose answers show that no certificate is unknown to this node.
    fn list_counted_members(&self, state: VoterState) -> BTreeSet<PublicKey> {
        let (height, is_starting) = (self.instance.height, state == VoterState::Starting);
        // If the last height of a term may be certified, the next committee may be any distance
        // ahead without this one knowing.
        let is_last_of_term = height == self.committee.get_record().last_height;
        let is_counted = |answer: &AnswerSummary| {
            let may_have_handed_off = is_last_of_term && answer.last_signed_height >= height;
            answer.certified_height < height
                && (is_starting
                    || answer.has_guard && !may_have_handed_off && !answer.shows_other_process())
        };
        let answers = self.startup.answers.iter().filter(|(_, answer)| is_counted(answer));
        let own_key = is_starting.then(|| self.signer.get_public_key());
        answers.map(|(key, _)| *key).chain(own_key).collect()
    }

    pub fn query_new_links(&mut self, keys: &BTreeSet<PublicKey>) {
        // Otherwise `run_startup` is about to query every link.
        let has_queried = self.startup.has_resumed || self.now < self.startup.next_query_time;
        let is_recent = self.now < self.startup.started_at + LATE_QUERY_DURATION;
        if has_queried && (is_recent || !self.startup.has_resumed) {
            let members: Vec<_> =
                keys.iter().filter_map(|key| self.committee.find_member(key)).collect();
            self.send_to_others(&members, VoterMessage::Query { nonce: self.startup.get_nonce() });
        }
    }

    pub fn answer_query(&mut self, sender: PublicKey, nonce: u64) -> StoreResult<()> {
        let record = self.signer.get_record();
        let certified_height = self.certificates.get_newest().height;
        let certificate = match self.get_guard_certificate() {
            Some(certificate) => Some(certificate.clone()),
            None => self.certificates.get_certificate(certified_height)?,
        };
        // A recovered guard cannot tell which of its Sign-only heights the key has signed before.
        let last_signed_height =
            record.map_or(0, |record| record.get_last_signed_height().max(record.sign_only_height));
        let answer = Answer {
            nonce,
            has_guard: record.is_some(),
            last_signed_height,
            certificate,
            vote: self.peers.newest_votes.get(&sender).copied(),
            sign_vote: self
                .peers
                .newest_signs
                .get(&sender)
                .and_then(|votes| votes.first().cloned()),
            other_process_idle_ms: None,
        };
        let message = VoterMessage::Answer(Box::new(answer));
        self.outputs.push_back(VoterOutput::Send { recipients: vec![sender], message });
        Ok(())
    }

    pub fn receive_answer(&mut self, sender: PublicKey, answer: Answer) {
        let Some(member) = self.committee.find_member(&sender) else { return };
        if answer.nonce != self.startup.get_nonce() || self.peers.culprits.contains_key(&sender) {
            return;
        }
        if let Some((message, signature)) = self.find_unrecorded_signature(&answer) {
            if self.scheme.verify_signature(&self.signer.get_public_key(), &message.0, &signature) {
                return self.discard_stale_guard();
            }
            return self.report_misbehavior(member, "answered with a forged signature".into());
        }
        let Answer { has_guard, last_signed_height, certificate, .. } = answer;
        let certified_height = certificate.as_ref().map_or(0, |value| value.checkpoint.height);
        if !self.startup.has_resumed || self.startup.is_provisional {
            let idle_time =
                answer.other_process_idle_ms.map_or(Duration::MAX, Duration::from_millis);
            let previous = self.startup.answers.get(&sender);
            let other_process_until = (self.now + OTHER_PROCESS_TIMEOUT)
                .saturating_sub(idle_time)
                .max(previous.map_or(Duration::ZERO, |previous| previous.other_process_until));
            let summary = AnswerSummary {
                has_guard,
                certified_height,
                last_signed_height,
                other_process_until,
                received_at: self.now,
            };
            self.startup.answers.retain(|key, _| self.committee.find_member(key).is_some());
            self.startup.answers.insert(sender, summary);
        }
        if let Some(certificate) = certificate
            && certified_height > self.certificates.get_newest().height
        {
            self.outputs
                .push_back(VoterOutput::CertificateSeen { source: Some(sender), certificate });
        }
    }

    /// Returns a message and signature in `answer` that, if this key made it, the guard lacks.
    fn find_unrecorded_signature(&self, answer: &Answer) -> Option<(Hash, Signature)> {
        let (record, chain_id) = (self.signer.get_record()?, &self.context.parent.chain_id);
        let vote = answer.vote.filter(|vote| record.lacks_vote(&vote.statement));
        let sign_vote = answer.sign_vote.as_ref().filter(|vote| {
            vote.checkpoint.chain_id == *chain_id && record.lacks_sign(vote.checkpoint.height)
        });
        vote.map(|vote| (vote.statement.compute_signing_hash(chain_id), vote.signature))
            .or(sign_vote.map(|vote| (vote.checkpoint.compute_hash(), vote.signature)))
    }

    /// Returns the guard's certificate, if it is newer than all of the node's.
    fn get_guard_certificate(&self) -> Option<&Certificate> {
        let certificate = self.signer.get_record()?.parent_certificate.as_ref()?;
        (certificate.checkpoint.height > self.certificates.get_newest().height)
            .then_some(certificate)
    }

    /// Once per newest certificate: offers the guard's certificate to a node that lacks it, and
    /// looks for a signature of this key that the guard lacks.
    fn compare_certificates_with_guard(&mut self) -> StoreResult<()> {
        let height = self.certificates.get_newest().height;
        let previous_height = self.startup.checked_height.replace(height);
        if previous_height == Some(height) {
            return Ok(());
        }
        if let Some(certificate) = self.get_guard_certificate()
            && (previous_height.is_none() || certificate.checkpoint.height == height + 1)
        {
            let output =
                VoterOutput::CertificateSeen { source: None, certificate: certificate.clone() };
            self.outputs.push_back(output);
        }
        if self.signer.get_record().is_some_and(|record| record.lacks_sign(height))
            && let Some(committee) = self.certificates.get_committee(height)?
            && let Some(own_index) = committee.find_member(&self.signer.get_public_key())
            && let Some(certificate) = self.certificates.get_certificate(height)?
            && certificate.signers.contains(own_index)
        {
            self.discard_stale_guard();
        }
        Ok(())
    }

    pub fn discard_stale_guard(&mut self) {
        if self.signer.mark_stale().is_ok() {
            // Earlier answers predate the signatures of whichever process also holds this key.
            let now = self.now.max(self.startup.started_at + Duration::from_nanos(1));
            *self.startup = Startup { next_query_time: self.now, ..Startup::new(now) };
        }
    }
}
