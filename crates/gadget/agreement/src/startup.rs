//! The state of the guard: start-up, recovery and detection of a stale guard. Rules G6 to G8.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pawl_certificate::{Certificate, MemberIndex, PublicKey, Seats};
use pawl_signer::{GuardRecord, GuardState, SignRequest};
use pawl_store::StoreResult;
use tracing::{debug, info, warn};

use crate::{
    Answer, Misbehavior, VoterMessage, VoterOutput, VoterState, members::count_seats,
    outbox::Outbox, requests::Purpose, verification::Check, view::View, vote_log::VoteLog,
};

/// A signer with a guard waits this long for a quorum of answers.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a signer that is a quorum by itself, from the first run of its voter and from each
/// height that it catches up with. No other member's vote limits what its restored guard certifies.
const SOLE_QUORUM_START_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a start, each new link is queried: its answer may show a stale guard.
const LATE_QUERY_DURATION: Duration = Duration::from_secs(10);
/// Another process with this key counts as running for this long after a member has last heard it.
/// This exceeds the heartbeat interval of a link (rule S1) plus the duration of a restart.
const OTHER_PROCESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The parts of an answer that decide whether it counts.
#[derive(Clone, Copy, Debug)]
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The guard is stale, and has not yet recorded that.
    MarkingStale,
    /// Collecting answers, with or without a usable guard.
    Querying,
    /// The guard was recovered, and has cast no Prepare or Commit since.
    Provisional,
    /// The same, while more than a third of the seats report another process. That is no proof that
    /// the guard is stale, and a large member could not recover again, so it only suspends voting.
    Suspended,
    Resumed,
}

#[derive(Debug)]
pub(crate) struct Startup {
    /// The guard as of its newest response.
    guard: GuardState,
    stage: Stage,
    started_at: Duration,
    /// The end of `SOLE_QUORUM_START_TIMEOUT`. A new guard lease does not move it.
    sole_quorum_deadline: Option<Duration>,
    /// The newest height at which an answer has shown this node to be behind.
    catch_up_height: Option<u64>,
    /// Answers by members of the current committee, to queries since `started_at`.
    answers: BTreeMap<PublicKey, AnswerSummary>,
    next_query_time: Duration,
    /// The seats whose answers count, and the quorum.
    progress: (Seats, Seats),
    /// The seats whose answers show another process with this key.
    other_process_seats: Seats,
    /// The seats whose answers show a guard that is missing, stale or Sign-only.
    lost_guard_seats: Seats,
    /// The newest certificate that was compared with the guard.
    checked_height: Option<u64>,
}

impl Startup {
    pub fn new(guard: GuardState, now: Duration) -> Self {
        Self {
            guard,
            stage: Stage::Querying,
            started_at: now,
            sole_quorum_deadline: None,
            catch_up_height: None,
            answers: BTreeMap::new(),
            next_query_time: now,
            progress: (0, 0),
            other_process_seats: 0,
            lost_guard_seats: 0,
            checked_height: None,
        }
    }

    pub fn restart_at(&mut self, now: Duration) {
        let sole_quorum_deadline = self.sole_quorum_deadline;
        *self = Self { sole_quorum_deadline, ..Self::new(self.guard.clone(), now) };
    }

    /// No answer outlives its link, so the nonce need only differ within one process.
    fn get_nonce(&self) -> u64 {
        self.started_at.as_nanos() as u64
    }

    /// Returns whether a member that starts at `now` may have started together with this signer.
    pub fn is_recent(&self, now: Duration) -> bool {
        now < self.started_at + LATE_QUERY_DURATION
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.guard.public_key
    }

    /// Returns the guard's record, unless it is missing or stale.
    pub fn get_record(&self) -> Option<&GuardRecord> {
        self.guard.record.as_deref().filter(|_| self.stage != Stage::MarkingStale)
    }

    pub fn get_state(&self, height: u64) -> VoterState {
        match self.get_record() {
            _ if self.is_standby() => VoterState::Standby,
            _ if self.guard.failure.is_some() => VoterState::Failed,
            None => VoterState::Recovering,
            Some(_) if self.stage == Stage::Suspended => VoterState::Recovering,
            Some(_) if self.stage == Stage::Querying => VoterState::Starting,
            Some(record) if height <= record.sign_only_height => VoterState::SignOnly,
            Some(_) => VoterState::Active,
        }
    }

    pub fn explain_state(&self, state: VoterState) -> Option<String> {
        let (seats, quorum) = self.progress;
        match state {
            VoterState::Active => None,
            VoterState::Failed => self.guard.failure.clone(),
            VoterState::Standby => self.guard.standby_reason.clone(),
            VoterState::Starting => Some("asking the members for their newest certificate".into()),
            VoterState::Recovering if self.other_process_seats > 0 => Some(format!(
                "members with {} seats have heard another process with this key within \
                 {OTHER_PROCESS_TIMEOUT:?}, so recovery waits; stop one of the two processes",
                self.other_process_seats
            )),
            VoterState::Recovering if self.lost_guard_seats > 0 => Some(format!(
                "the guard is missing or stale, and recovery has answers from {seats} of the {quorum} \
                 seats that it needs; members with {} seats do not count, because they have lost \
                 their guards too; start more members, or bring back a current guard",
                self.lost_guard_seats
            )),
            VoterState::Recovering => Some(format!(
                "the guard is missing or stale, and recovery has answers from {seats} of the {quorum} \
                 seats that it needs from other members; stop any other process with this key, and \
                 start more members or import this key's newest guard"
            )),
            VoterState::SignOnly => Some(format!(
                "the guard was recovered, so this signer casts only Sign up to height {}; until then \
                 the other members must reach the quorum without it",
                self.get_record()?.sign_only_height
            )),
        }
    }

    pub fn is_standby(&self) -> bool {
        self.guard.standby_reason.is_some()
    }

    /// Takes the state from a response of the guard.
    pub fn update_guard(&mut self, guard: GuardState, outbox: &mut Outbox) {
        assert_eq!(guard.public_key, self.guard.public_key, "the guard has another key");
        match (&self.guard.record, &guard.record) {
            _ if self.is_standby() => {}
            (Some(_), None) => self.stage = Stage::Querying,
            (None, Some(record)) => {
                info!(sign_only_height = record.sign_only_height, "recovered the guard");
                self.stage = Stage::Provisional;
                outbox.requests.clear_refusals();
            }
            _ => {}
        }
        self.guard = guard;
    }

    /// Stops voting at once and starts recovery. `source` names what shows the guard to be stale.
    pub fn discard_stale_guard(&mut self, now: Duration, source: &str) {
        if self.get_record().is_none() {
            return;
        }
        warn!(source, "the guard is stale, or another process uses this key; starting recovery");
        // Earlier answers predate the signatures of whichever process also holds this key.
        self.restart_at(now.max(self.started_at + Duration::from_nanos(1)));
        (self.stage, self.next_query_time) = (Stage::MarkingStale, now);
    }

    pub fn advance_stage(&mut self, view: &View, outbox: &mut Outbox) -> StoreResult<()> {
        // `started_at` precedes the opening of the store, during which no member can answer.
        self.sole_quorum_deadline.get_or_insert(view.now + SOLE_QUORUM_START_TIMEOUT);
        self.compare_certificates_with_guard(view, outbox)?;
        if self.stage == Stage::Resumed || self.guard.failure.is_some() || self.is_standby() {
            return Ok(());
        }
        let answers = self.answers.iter().filter(|(_, answer)| answer.shows_other_process());
        self.other_process_seats = count_seats(view.committee, answers.map(|(key, _)| key));
        let mut recipients = view.list_members();
        match (self.stage, self.get_record()) {
            (Stage::Querying, None) => self.try_recovery(view, outbox),
            (Stage::Querying, Some(_)) => {
                let counted_members = self.try_resuming(view, outbox);
                recipients.retain(|&member| !counted_members.contains(&view.get_key(member)));
            }
            (Stage::Provisional, Some(record))
                if record.height > record.sign_only_height && record.get_position().is_some() =>
            {
                self.stage = Stage::Resumed;
            }
            (Stage::Provisional | Stage::Suspended, _) => {
                let is_key_in_use = self.other_process_seats > view.get_max_faulty_seats();
                self.stage = if is_key_in_use { Stage::Suspended } else { Stage::Provisional };
            }
            _ => {}
        }
        match self.stage {
            Stage::Resumed => {
                self.answers.clear();
                return Ok(());
            }
            Stage::MarkingStale => {
                outbox.request_signature(view, Purpose::MarkStale, || SignRequest::MarkStale);
            }
            Stage::Querying | Stage::Provisional | Stage::Suspended => {}
        }
        // Recovery renews even the answers that count, because another process can connect later.
        if view.now >= self.next_query_time {
            self.next_query_time = view.now + QUERY_INTERVAL;
            recipients.retain(|&member| view.is_reachable(member));
            outbox.send_to_others(
                view,
                &recipients,
                VoterMessage::Query { nonce: self.get_nonce() },
            );
        }
        outbox.schedule_wakeup(self.next_query_time);
        Ok(())
    }

    /// Rule G6. Returns the members whose answers show no certificate that this node lacks.
    fn try_resuming(&mut self, view: &View, outbox: &mut Outbox) -> BTreeSet<PublicKey> {
        let answers =
            self.answers.iter().filter(|(_, answer)| answer.certified_height < view.height);
        let members =
            BTreeSet::from_iter(answers.map(|(key, _)| *key).chain([self.get_public_key()]));
        let seats = count_seats(view.committee, members.iter());
        let deadline = self.started_at + START_TIMEOUT;
        let is_behind = self.answers.values().any(|answer| answer.certified_height >= view.height);
        if is_behind && self.catch_up_height.replace(view.height) != Some(view.height) {
            self.sole_quorum_deadline = Some(view.now + SOLE_QUORUM_START_TIMEOUT);
        }
        let own_seats = view.own_index.map_or(0, |index| view.get_seats(index));
        let is_unconfirmed = (view.committee.get_quorum()..view.committee.get_total_seats())
            .contains(&own_seats)
            && (is_behind || seats == own_seats);
        if is_unconfirmed
            && let Some(end_time) = self.sole_quorum_deadline.filter(|it| view.now < *it)
        {
            outbox.schedule_wakeup(end_time);
        } else if seats < view.committee.get_quorum() && view.now < deadline {
            outbox.schedule_wakeup(deadline);
        } else if !is_staleness_check_pending(view, outbox) {
            debug!(height = view.height, answered_seats = seats, "resumed voting");
            let is_sign_only =
                self.get_record().is_some_and(|record| view.height <= record.sign_only_height);
            self.stage = if is_sign_only { Stage::Provisional } else { Stage::Resumed };
        }
        members
    }

    /// Rule G7.
    fn try_recovery(&mut self, view: &View, outbox: &mut Outbox) {
        // If the last height of a term may be certified, the next committee may be any distance
        // ahead without this one knowing.
        let is_last_of_term = view.height == view.committee.get_record().last_height;
        let answers = self.answers.iter().filter(|(_, answer)| {
            let may_have_handed_off = is_last_of_term && answer.last_signed_height >= view.height;
            answer.certified_height < view.height
                && answer.has_guard
                && !may_have_handed_off
                && !answer.shows_other_process()
        });
        let seats = count_seats(view.committee, answers.map(|(key, _)| key));
        self.progress = (seats, view.committee.get_quorum());
        let answers = self.answers.iter().filter(|(_, answer)| !answer.has_guard);
        self.lost_guard_seats = count_seats(view.committee, answers.map(|(key, _)| key));
        if seats >= view.committee.get_quorum()
            && view.certificates.get_newest().height < view.height
        {
            let newest = view.parent_certificate.cloned();
            outbox.request_signature(view, Purpose::Recover, || SignRequest::Recover { newest });
        }
    }

    pub fn query_new_links(&self, view: &View, members: &[MemberIndex], outbox: &mut Outbox) {
        let end_time = match self.stage {
            Stage::Resumed => self.started_at + LATE_QUERY_DURATION,
            // From then on, `advance_stage` is about to query every link.
            _ => self.next_query_time,
        };
        if view.now < end_time && !self.is_standby() {
            outbox.send_to_others(view, members, VoterMessage::Query { nonce: self.get_nonce() });
        }
    }

    pub fn create_answer(
        &self,
        view: &View,
        vote_log: &VoteLog,
        recipient: &PublicKey,
        nonce: u64,
    ) -> StoreResult<Answer> {
        let record = self.get_record();
        let certificate = match self.get_guard_certificate(view) {
            Some(certificate) => Some(certificate.clone()),
            None => view.certificates.get_certificate(view.certificates.get_newest().height)?,
        };
        // A recovered guard cannot tell which of its Sign-only heights the key has signed before.
        let last_signed_height =
            record.map_or(0, |record| record.get_last_signed_height().max(record.sign_only_height));
        let certified_height = certificate.as_ref().map_or(0, |value| value.checkpoint.height);
        Ok(Answer {
            nonce,
            has_guard: record.is_some_and(|record| record.sign_only_height <= certified_height),
            last_signed_height,
            certificate,
            vote: vote_log.get_vote(recipient),
            sign_vote: vote_log.get_sign_vote(recipient).cloned(),
            other_process_idle_ms: None,
        })
    }

    pub fn receive_answer(
        &mut self,
        view: &View,
        member: MemberIndex,
        answer: Answer,
        outbox: &mut Outbox,
    ) {
        let (sender, nonce) = (view.get_key(member), self.get_nonce());
        if answer.nonce != nonce || view.is_excluded(member) {
            return;
        }
        if let Some(check) = self.find_unrecorded_signature(view, &answer) {
            let purpose = Purpose::UnrecordedSignature { sender, nonce };
            return outbox.request_verification(view, purpose, || check);
        }
        let certified_height =
            answer.certificate.as_ref().map_or(0, |value| value.checkpoint.height);
        if self.stage != Stage::Resumed {
            let idle_time =
                answer.other_process_idle_ms.map_or(Duration::MAX, Duration::from_millis);
            let previous = self.answers.get(&sender);
            let other_process_until = (view.now + OTHER_PROCESS_TIMEOUT)
                .saturating_sub(idle_time)
                .max(previous.map_or(Duration::ZERO, |previous| previous.other_process_until));
            let summary = AnswerSummary {
                has_guard: answer.has_guard,
                certified_height,
                last_signed_height: answer.last_signed_height,
                other_process_until,
                received_at: view.now,
            };
            self.answers.retain(|key, _| view.committee.find_member(key).is_some());
            self.answers.insert(sender, summary);
        }
        if let Some(certificate) = answer.certificate
            && certified_height > view.certificates.get_newest().height
        {
            outbox.push_output(VoterOutput::CertificateSeen { source: Some(sender), certificate });
        }
    }

    /// Returns the check of a signature in `answer` that, if this key made it, the guard lacks.
    fn find_unrecorded_signature(&self, view: &View, answer: &Answer) -> Option<Check> {
        let (record, chain_id) = (self.get_record()?, &view.context.parent.chain_id);
        let vote = answer.vote.filter(|vote| record.lacks_vote(&vote.statement));
        let sign_vote = answer.sign_vote.as_ref().filter(|vote| {
            vote.checkpoint.chain_id == *chain_id && record.lacks_sign(vote.checkpoint.height)
        });
        let (message, signature) = vote
            .map(|vote| (vote.statement.compute_signing_hash(chain_id), vote.signature))
            .or(sign_vote.map(|vote| (vote.checkpoint.compute_hash(), vote.signature)))?;
        Some(Check::Signature { key: self.get_public_key(), message, signature })
    }

    /// Takes the result for [`Purpose::UnrecordedSignature`].
    pub fn complete_signature_check(
        &mut self,
        view: &View,
        sender: PublicKey,
        nonce: u64,
        is_valid: bool,
        outbox: &mut Outbox,
    ) {
        if is_valid && nonce == self.get_nonce() {
            self.discard_stale_guard(view.now, "an answer");
        } else if !is_valid && let Some(member) = view.committee.find_member(&sender) {
            outbox.report_misbehavior(member, Misbehavior::ForgedAnswer);
        }
    }

    /// Returns the guard's certificate, if it is newer than all of the node's.
    fn get_guard_certificate(&self, view: &View) -> Option<&Certificate> {
        let certificate = self.get_record()?.parent_certificate.as_ref()?;
        (certificate.checkpoint.height > view.certificates.get_newest().height)
            .then_some(certificate)
    }

    /// Once per newest certificate: offers the guard's certificate to a node that lacks it, and
    /// looks for a signature of this key that the guard lacks.
    fn compare_certificates_with_guard(
        &mut self,
        view: &View,
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        let height = view.certificates.get_newest().height;
        let previous_height = self.checked_height.replace(height);
        if previous_height == Some(height) {
            return Ok(());
        }
        if let Some(certificate) = self.get_guard_certificate(view).cloned()
            && (previous_height.is_none() || certificate.checkpoint.height == height + 1)
        {
            outbox.push_output(VoterOutput::CertificateSeen { source: None, certificate });
        }
        if self.get_record().is_some_and(|record| record.lacks_sign(height))
            && let Some(committee) = view.certificates.get_committee(height)?
            && let Some(own_index) = committee.find_member(&self.get_public_key())
            && let Some(certificate) = view.certificates.get_certificate(height)?
            && certificate.signers.contains(own_index)
        {
            self.discard_stale_guard(view.now, "a certificate");
        }
        Ok(())
    }
}

/// Returns whether a signature that would make the guard stale is being verified. No vote is
/// requested until the result is known.
pub(crate) fn is_staleness_check_pending(view: &View, outbox: &Outbox) -> bool {
    let is_check = |purpose: &Purpose| matches!(purpose, Purpose::UnrecordedSignature { .. });
    outbox.requests.has_pending(view.now, is_check)
}
