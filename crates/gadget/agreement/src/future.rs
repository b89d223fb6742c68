//! Messages for heights that this node has not reached. Rule A14.

use std::collections::{BTreeMap, VecDeque};

use pawl_certificate::{Committee, PublicKey};

use crate::VoterMessage;

const MAX_MESSAGES_PER_SENDER: usize = 12;
/// Senders outside the current committee, who may be members of the next.
const MAX_OTHER_SENDERS: usize = 300;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FutureMessages {
    queues: BTreeMap<PublicKey, VecDeque<VoterMessage>>,
    other_sender_count: usize,
}

impl FutureMessages {
    /// Keeps `message`, in place of the sender's oldest if its queue is full.
    pub fn add_message(&mut self, sender: PublicKey, is_member: bool, message: VoterMessage) {
        if !is_member && !self.queues.contains_key(&sender) {
            if self.other_sender_count == MAX_OTHER_SENDERS {
                return;
            }
            self.other_sender_count += 1;
        }
        let is_report = |message: &VoterMessage| matches!(message, VoterMessage::Report { .. });
        let is_replaced = |kept: &VoterMessage| {
            *kept == message
                || is_report(kept)
                    && is_report(&message)
                    && kept.get_height() == message.get_height()
        };
        let queue = self.queues.entry(sender).or_default();
        queue.retain(|kept| !is_replaced(kept));
        if queue.len() == MAX_MESSAGES_PER_SENDER {
            queue.pop_front();
        }
        queue.push_back(message);
    }

    /// Removes and returns the messages for up to `height`, and drops all from outside `committee`.
    pub fn take_messages(
        &mut self,
        height: u64,
        committee: &Committee,
    ) -> VecDeque<(PublicKey, VoterMessage)> {
        let mut due_messages = VecDeque::new();
        self.other_sender_count = 0;
        self.queues.retain(|sender, queue| {
            if committee.find_member(sender).is_none() {
                return false;
            }
            for message in std::mem::take(queue) {
                if message.get_height() > Some(height) {
                    queue.push_back(message);
                } else {
                    due_messages.push_back((*sender, message));
                }
            }
            !queue.is_empty()
        });
        due_messages
    }
}
