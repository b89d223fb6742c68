//! A collector that shows its quorums to one signer, to strand that signer's lock or decision.

use std::sync::Arc;

use pawl_agreement::VoterMessage;
use pawl_engine::{ConnectionId, Message};

use super::{Behavior, MaliciousSigner};

impl MaliciousSigner {
    /// Removes every quorum and certificate from `message`, unless `connection` leads to the one
    /// signer that may see those of that height.
    pub(super) fn hide_quorums(
        &mut self,
        connection: ConnectionId,
        message: Message,
    ) -> Option<Message> {
        let height = match &message {
            _ if !self.is_enabled(Behavior::SelectiveCollector) => None,
            Message::Certificate(certificate) => Some(certificate.checkpoint.height),
            Message::Voter(message) => message.get_height(),
            _ => None,
        };
        let Some(height) = height else { return Some(message) };
        let index = self.draw_index("recipient", (height, 0), self.signer_links.len());
        if self.signer_links.keys().nth(index) == Some(&connection) {
            return Some(message);
        }
        let Message::Voter(original) = &message else { return None };
        let stripped = match &**original {
            VoterMessage::Quorum(evidence) => {
                let round = evidence.quorum.statement.round;
                self.report_behavior(Behavior::SelectiveCollector, (height, round));
                return None;
            }
            VoterMessage::TimeoutQuorum(_) => return None,
            VoterMessage::Vote { vote, .. } => VoterMessage::Vote { vote: *vote, prepared: None },
            VoterMessage::Sign { vote, .. } => {
                VoterMessage::Sign { vote: vote.clone(), commit_quorum: None }
            }
            _ => return Some(message),
        };
        Some(Message::Voter(Arc::new(stripped)))
    }
}
