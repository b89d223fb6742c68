//! Aggregation of votes, and what follows from a quorum. Rule A9.

use pawl_certificate::{Certificate, Checkpoint, Hash, MemberIndex, Signature, SignerSet};
use pawl_signer::{Phase, Quorum, Statement, VerifiedQuorum};

use super::{
    Step, VoterMessage, VoterOutput,
    instance::{Candidate, VerifiedEvidence},
    shares::{Shares, Verifier},
};

impl Step<'_> {
    /// Forms at most one quorum or certificate, and returns whether it did.
    pub fn collect_quorums(&mut self) -> bool {
        self.collect_certificate() || self.collect_evidence() || self.collect_timeouts()
    }

    fn collect_certificate(&mut self) -> bool {
        let quorum = self.committee.get_quorum();
        let mut entries = self.instance.signs.iter_mut();
        let Some((&checkpoint_hash, (checkpoint, shares))) =
            entries.find(|(_, (_, shares))| shares.get_seats() >= quorum)
        else {
            return false;
        };
        let verifier =
            Verifier { scheme: self.scheme, committee: self.committee, message: checkpoint_hash };
        let (certificate, culprits) = aggregate_quorum(shares, &verifier, |signers, signature| {
            let checkpoint = checkpoint.clone();
            let certificate = Certificate { checkpoint, checkpoint_hash, signers, signature };
            certificate.verify(verifier.scheme, verifier.committee).ok()
        });
        self.report_invalid_shares(culprits);
        let Some(certificate) = certificate else { return false };
        self.instance.is_certified = true;
        self.outputs.push_back(VoterOutput::Certified(certificate));
        true
    }

    fn collect_evidence(&mut self) -> bool {
        let Some((statement, checkpoint)) = self.find_complete_votes() else { return false };
        let Some(quorum) = self.aggregate_votes(statement) else { return false };
        let evidence = VerifiedEvidence { checkpoint, quorum };
        let mut collectors = self.list_round_collectors(statement.round, true);
        if !self.latency.is_slow() {
            collectors.extend(self.list_backup_collectors(statement.round));
        }
        if collectors.into_iter().any(|member| self.is_own(member)) {
            self.broadcast_message(VoterMessage::Quorum(evidence.to_evidence()));
        }
        self.adopt_evidence(evidence);
        true
    }

    /// Finds Prepare or Commit votes of quorum weight for a checkpoint whose content is known.
    fn find_complete_votes(&self) -> Option<(Statement, Checkpoint)> {
        let instance = &*self.instance;
        let proposed = instance.candidate.as_ref();
        let proposed =
            proposed.map(|value| (instance.round, value.checkpoint_hash, &value.checkpoint));
        let prepared = instance.prepared.as_ref().map(|value| {
            (value.get_round(), value.quorum.statement.checkpoint_hash, &value.checkpoint)
        });
        let find_phase = |(round, checkpoint_hash, checkpoint): (u32, Hash, &Checkpoint)| {
            let statement = [Phase::Commit, Phase::Prepare]
                .map(|phase| Statement { phase, height: instance.height, round, checkpoint_hash })
                .into_iter()
                .find(|statement| instance.needs_votes(statement) && self.has_quorum(statement))?;
            Some((statement, checkpoint.clone()))
        };
        proposed.into_iter().chain(prepared).find_map(find_phase)
    }

    fn collect_timeouts(&mut self) -> bool {
        let current = Statement::for_timeout(self.instance.height, self.instance.round);
        let mut statements = self.instance.votes.range(current..).rev().map(|(key, _)| *key);
        let statement = statements.find(|statement| self.has_quorum(statement));
        let quorum = statement.and_then(|statement| self.aggregate_votes(statement));
        let Some(quorum) = quorum else { return false };
        if self.instance.pacemaker.is_stalled()
            && self.list_backup_collectors(current.round).iter().any(|&member| self.is_own(member))
        {
            self.broadcast_message(VoterMessage::TimeoutQuorum(Box::new(quorum.to_quorum())));
        }
        self.adopt_timeout_quorum(quorum)
    }

    fn has_quorum(&self, statement: &Statement) -> bool {
        let shares = self.instance.votes.get(statement);
        shares.is_some_and(|shares| shares.get_seats() >= self.committee.get_quorum())
    }

    fn aggregate_votes(&mut self, statement: Statement) -> Option<VerifiedQuorum> {
        let message = statement.compute_signing_hash(&self.context.parent.chain_id);
        let verifier = Verifier { scheme: self.scheme, committee: self.committee, message };
        let shares = self.instance.votes.get_mut(&statement)?;
        let (quorum, culprits) = aggregate_quorum(shares, &verifier, |signers, signature| {
            Quorum { statement, signers, signature }
                .verify(verifier.scheme, verifier.committee)
                .ok()
        });
        self.report_invalid_shares(culprits);
        quorum
    }

    pub fn report_invalid_shares(&mut self, culprits: Vec<MemberIndex>) {
        for member in culprits {
            self.report_misbehavior(member, "sent a vote whose signature does not verify".into());
        }
    }

    pub fn adopt_candidate(&mut self, candidate: Candidate) {
        self.instance.candidate = Some(candidate);
        let is_remote = !self.is_own(self.get_proposer(self.instance.round));
        let transit_time = self.latency.get_median() / 2 * u32::from(is_remote);
        self.instance.proposed_at.get_or_insert(self.now.saturating_sub(transit_time));
        self.instance.pacemaker.restart_timers();
    }

    /// Takes a prepare quorum if it is the highest, or a commit quorum if it is the first.
    pub fn adopt_evidence(&mut self, evidence: VerifiedEvidence) {
        let statement = evidence.quorum.statement;
        if statement.phase == Phase::Commit {
            self.instance.decided.get_or_insert(evidence);
        } else if self.instance.get_prepared_round() < Some(statement.round) {
            self.instance.prepared = Some(evidence);
            // Rule A10: a quorum has voted in that round.
            self.enter_round(statement.round, None);
            if statement.round < self.instance.round {
                return;
            }
        } else {
            return;
        }
        if self.instance.own_vote.is_some_and(|vote| vote.statement == statement)
            && let Some(sent_at) = self.instance.vote_sent_at.take()
        {
            // At a drain height, Commit and Sign outweigh Prepare, which queues behind older votes.
            for _ in 0..1 + usize::from(self.is_drain_height() && statement.phase == Phase::Commit)
            {
                self.latency.add_sample(self.now.saturating_sub(sent_at));
            }
        }
        self.instance.pacemaker.restart_timers();
    }

    /// Returns whether `quorum` started a round.
    pub fn adopt_timeout_quorum(&mut self, quorum: VerifiedQuorum) -> bool {
        self.enter_round(quorum.statement.round.saturating_add(1), Some(quorum))
    }
}

/// Passes the sum of `shares` to `verify_sum`. If that fails, removes the invalid shares and tries
/// again if the rest is a quorum. Also returns the senders of invalid shares.
fn aggregate_quorum<T>(
    shares: &mut Shares,
    verifier: &Verifier,
    verify_sum: impl Fn(SignerSet, Signature) -> Option<T>,
) -> (Option<T>, Vec<MemberIndex>) {
    let try_sum = |shares: &Shares| {
        let (signers, signature) = shares.compute_sum(verifier.scheme)?;
        verify_sum(signers, signature)
    };
    match try_sum(shares) {
        Some(result) => (Some(result), Vec::new()),
        None => {
            let culprits = shares.remove_invalid(verifier);
            let is_quorum = shares.get_seats() >= verifier.committee.get_quorum();
            (is_quorum.then(|| try_sum(shares)).flatten(), culprits)
        }
    }
}
