//! Messages for heights that this node has not reached. Rule A14.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use pawl_certificate::{Committee, PublicKey};

use crate::VoterMessage;

const MAX_MESSAGES_PER_SENDER: usize = 12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FutureMessages {
    /// Each sender is a member of the current or the upcoming committee.
    queues: BTreeMap<PublicKey, VecDeque<VoterMessage>>,
}

impl FutureMessages {
    /// Keeps `message`, in place of the sender's oldest if its queue is full.
    pub fn add_message(&mut self, sender: PublicKey, message: VoterMessage) {
        let is_update =
            matches!(message, VoterMessage::Report { .. } | VoterMessage::Selection { .. });
        let is_replaced = |kept: &VoterMessage| {
            *kept == message
                || is_update
                    && mem::discriminant(kept) == mem::discriminant(&message)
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
