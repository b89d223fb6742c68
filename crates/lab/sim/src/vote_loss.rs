//! A network that attacks agreement: it hides single steps of single rounds from single signers.

use pawl_agreement::VoterMessage;
use pawl_certificate::hash_value;
use pawl_gadget::Message;
use pawl_signer::Phase;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteStep {
    Propose,
    Prepare,
    Commit,
    Timeout,
    Sign,
}

/// Unlike random loss, this also drops every retransmission, so a round ends with some signers
/// locked or decided and others not.
#[derive(Clone, Debug)]
pub struct VoteLoss {
    /// For each affected step, the probability that one receiver misses it in one round.
    pub probabilities: Vec<(VoteStep, f64)>,
    /// Rounds from this one on are unaffected.
    pub round_limit: u32,
}

/// Returns the step, height and round whose outcome `message` reveals.
fn classify_message(message: &VoterMessage) -> Option<(VoteStep, u64, u32)> {
    let statement = match message {
        VoterMessage::Proposal(it) => {
            return Some((VoteStep::Propose, it.checkpoint.height, it.round));
        }
        VoterMessage::Sign { vote, commit_quorum: None } => {
            return Some((VoteStep::Sign, vote.checkpoint.height, vote.checkpoint.round));
        }
        VoterMessage::Sign { commit_quorum: Some(quorum), .. }
        | VoterMessage::TimeoutQuorum(quorum) => quorum.statement,
        VoterMessage::Vote { vote, .. } => vote.statement,
        VoterMessage::Quorum(evidence) => evidence.quorum.statement,
        _ => return None,
    };
    let step = match statement.phase {
        Phase::Prepare => VoteStep::Prepare,
        Phase::Commit => VoteStep::Commit,
        Phase::Timeout => VoteStep::Timeout,
    };
    Some((step, statement.height, statement.round))
}

impl VoteLoss {
    pub(crate) fn is_dropped<M>(&self, receiver: usize, message: &Message<M>) -> bool {
        let Message::Voter(message) = message else { return false };
        let Some((step, height, round)) = classify_message(message) else { return false };
        let is_selected = |probability: f64| {
            let hash = hash_value("pawl/vote-loss", &(step as u8, height, round, receiver as u64));
            f64::from(hash.0[0]) < 256.0 * probability
        };
        round < self.round_limit
            && self
                .probabilities
                .iter()
                .any(|&(affected, probability)| affected == step && is_selected(probability))
    }
}
