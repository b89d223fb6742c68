//! Forged, corrupted, false and replayed votes and reports.

use std::sync::Arc;

use pawl_agreement::{Phase, SignVote, Statement, Vote, VoterMessage};
use pawl_certificate::{BlockId, Checkpoint};
use pawl_engine::{ConnectionId, Message};

use super::{Behavior, MaliciousSigner, Position};
use crate::Activity;

/// Upper bound on the messages that are kept for replay.
const MAX_HISTORY_MESSAGES: usize = 64;
/// Members other than the proposer that receive each forged vote.
const EXTRA_RECIPIENT_COUNT: usize = 2;

const REPORT_BEHAVIORS: &[Behavior] =
    &[Behavior::Silent, Behavior::FalseReports, Behavior::EarlySigner];
const ATTESTATION_BEHAVIORS: &[Behavior] = &[Behavior::Silent, Behavior::FalsePivotTimes];
const VOTE_BEHAVIORS: &[Behavior] = &[
    Behavior::Silent,
    Behavior::BadShares,
    Behavior::EquivocatingVoter,
    Behavior::EarlySigner,
    Behavior::PrivateBranch,
];

fn get_position(message: &VoterMessage) -> Position {
    let round = match message {
        VoterMessage::Proposal(proposal) => proposal.round,
        VoterMessage::Vote { vote, .. } => vote.statement.round,
        _ => 0,
    };
    (message.get_height().unwrap_or(0), round)
}

impl MaliciousSigner {
    pub(super) fn sign_statement(&self, statement: Statement) -> Vote {
        let message = statement.compute_signing_hash(&self.chain_id);
        Vote { statement, signature: self.key.sign_message(&message.0) }
    }

    /// Votes for a received proposal at once, without any check.
    pub(super) fn observe_message(
        &mut self,
        connection: ConnectionId,
        message: &Arc<VoterMessage>,
    ) {
        self.record_message(message);
        let (VoterMessage::Proposal(proposal), position) = (&**message, get_position(message))
        else {
            return;
        };
        let Some(behavior) = self.select_behavior(VOTE_BEHAVIORS, position) else { return };
        let original = proposal.checkpoint.clone();
        let checkpoints = match behavior {
            Behavior::EarlySigner => vec![original],
            Behavior::EquivocatingVoter => {
                let pivot_hash = self.derive_hash("conflicting", position);
                vec![original.clone(), Checkpoint { pivot_hash, ..original }]
            }
            Behavior::PrivateBranch if position.0 == self.height => {
                vec![self.move_to_private_branch(&original)]
            }
            _ => return,
        };
        self.report_behavior(behavior, position);
        let sides = Vec::from_iter(checkpoints.iter().map(|it| self.forge_votes(position.1, it)));
        let first_index = self.draw_index("recipient", position, self.signer_links.len());
        let extra_recipients =
            self.signer_links.keys().copied().skip(first_index).take(EXTRA_RECIPIENT_COUNT);
        for recipient in Vec::from_iter(extra_recipients.chain([connection])) {
            let (first_side, side_count) = match self.is_victim(recipient) {
                Some(is_victim) => (usize::from(is_victim), 1),
                // The recipient counts the first vote of each kind.
                None => (self.draw_index("order", position, 2), sides.len()),
            };
            let votes = sides.iter().cycle().skip(first_side).take(side_count).flatten();
            self.send_messages(recipient, &Vec::from_iter(votes.cloned()));
        }
    }

    /// Returns a Prepare, a Commit and a Sign for `checkpoint`.
    fn forge_votes(&mut self, round: u32, checkpoint: &Checkpoint) -> Vec<Message> {
        let [prepare, commit] = [Phase::Prepare, Phase::Commit].map(|phase| VoterMessage::Vote {
            vote: self.sign_statement(Statement::for_checkpoint(phase, round, checkpoint)),
            prepared: None,
        });
        let (height, checkpoint_hash) = (checkpoint.height, checkpoint.compute_hash());
        let signature = self.key.sign_message(&checkpoint_hash.0);
        self.report_activity(Activity::CheckpointSigned { height, checkpoint_hash });
        let vote = Box::new(SignVote { checkpoint: checkpoint.clone(), signature });
        let sign = VoterMessage::Sign { vote, commit_quorum: None };
        Vec::from([prepare, commit, sign].map(|message| Message::Voter(Arc::new(message))))
    }

    /// Returns what replaces an outgoing message other than a proposal.
    pub(super) fn rewrite_vote(
        &mut self,
        mut message: Arc<VoterMessage>,
    ) -> Option<Arc<VoterMessage>> {
        let position = get_position(&message);
        let (candidates, position) = match *message {
            VoterMessage::Report { .. } => (REPORT_BEHAVIORS, position),
            VoterMessage::PivotTimeAnswer(_) => (ATTESTATION_BEHAVIORS, (self.height, 0)),
            _ => (VOTE_BEHAVIORS, position),
        };
        let Some(behavior) = self.select_behavior(candidates, position) else {
            return Some(message);
        };
        let false_hash = self.derive_hash("false", position);
        // A valid curve point, so that only a pairing reveals it.
        let create_bad_share = || self.key.sign_message(&false_hash.0);
        match (behavior, Arc::make_mut(&mut message)) {
            (Behavior::Silent, _) => {}
            // `observe_message` has sent the votes for the private branch.
            (Behavior::PrivateBranch, VoterMessage::Vote { vote, .. })
                if vote.statement.phase != Phase::Timeout =>
            {
                return None;
            }
            (Behavior::PrivateBranch, VoterMessage::Sign { .. }) => return None,
            (Behavior::EarlySigner, VoterMessage::Report { eligible, .. }) => {
                *eligible = self.engine.get_dag().get_tip();
            }
            (Behavior::FalseReports, VoterMessage::Report { eligible, .. }) => {
                let reports = [
                    BlockId { hash: false_hash, ..*eligible },
                    BlockId { height: u64::MAX, ..*eligible },
                    self.engine.get_dag().get_checkpoint(),
                ];
                *eligible = reports[self.draw_index("report", position, reports.len())];
            }
            (Behavior::FalsePivotTimes, VoterMessage::PivotTimeAnswer(answer)) => {
                let (time_ms, tip_height) = match self.draw_index("attestation", position, 4) {
                    0 => (0, u64::MAX),
                    _ => (u32::MAX, 0),
                };
                answer.times_ms = answer.query.iter_sampled_heights().map(|_| time_ms).collect();
                answer.tip_height = tip_height;
            }
            (Behavior::BadShares, VoterMessage::Vote { vote, .. }) => {
                vote.signature = create_bad_share();
            }
            (Behavior::BadShares, VoterMessage::Sign { vote, .. }) => {
                vote.signature = create_bad_share();
            }
            (Behavior::BadShares, VoterMessage::Participation { signature, .. }) => {
                *signature = create_bad_share();
            }
            _ => return Some(message),
        }
        self.report_behavior(behavior, position);
        (behavior != Behavior::Silent).then_some(message)
    }

    /// Returns an earlier message to send along with `message`.
    pub(super) fn select_replay(
        &mut self,
        message: &Arc<VoterMessage>,
    ) -> Option<Arc<VoterMessage>> {
        self.record_message(message);
        if !self.is_enabled(Behavior::ReplayedVotes) {
            return None;
        }
        let position = get_position(message);
        let index = self.draw_index("replay", position, self.message_history.len());
        let replay = self.message_history.get(index).filter(|old| get_position(old) < position);
        replay.cloned().inspect(|_| {
            self.report_behavior(Behavior::ReplayedVotes, position);
        })
    }

    fn record_message(&mut self, message: &Arc<VoterMessage>) {
        if self.config.behaviors.contains(&Behavior::ReplayedVotes)
            && self.message_history.back() != Some(message)
        {
            if self.message_history.len() == MAX_HISTORY_MESSAGES {
                self.message_history.pop_front();
            }
            self.message_history.push_back(message.clone());
        }
    }
}
