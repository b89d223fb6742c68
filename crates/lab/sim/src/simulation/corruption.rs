//! Malicious nodes that send well-formed frames with arbitrary values in them.

use std::time::Duration;

use pawl_certificate::Header;
use pawl_engine::{DagMessage, Message, Response, decode_frame, encode_frame};
use rand::{RngExt, seq::IndexedRandom};

use super::Simulation;

/// A new block is relayed and corrupted again, so without a limit their number grows exponentially.
const HEADER_CORRUPTION_INTERVAL: Duration = Duration::from_millis(500);

fn list_headers(messages: &[Message]) -> Vec<Header> {
    let list_own_headers = |message: &Message| match message {
        Message::Chain(DagMessage::Announce(announcement)) => vec![announcement.header.clone()],
        Message::Chain(DagMessage::Response { response: Response::Headers(headers), .. }) => {
            headers.iter().map(|outline| outline.header.clone()).collect()
        }
        _ => Vec::new(),
    };
    messages.iter().flat_map(list_own_headers).collect()
}

impl Simulation {
    /// With `corruption_probability`, changes a few bytes of a malicious node's frame to an honest
    /// node, provided that the frame still decodes.
    pub(super) fn corrupt_frame(
        &mut self,
        sender: usize,
        receiver: usize,
        messages: &mut Vec<Message>,
    ) {
        let probability = self.network.conditions.corruption_probability;
        let is_attack = probability > 0.0
            && self.nodes[receiver].is_honest
            && (self.config.is_malicious_miner(sender)
                || self.chain.budget.may_misbehave(self.config.get_key_owner(sender))
                    && !self.nodes[sender].is_honest);
        let rng = &mut self.network.rng;
        if !is_attack || !rng.random_bool(probability) {
            return;
        }
        let mut bytes = encode_frame(messages);
        // Integers are dense at the start of a message, and hashes and signatures after it.
        let limit = *[16, 64, bytes.len()].choose(rng).expect("there are three limits");
        let start = rng.random_range(0..limit.min(bytes.len()));
        let (pattern, length) = (rng.random_range(0..5), 1 << rng.random_range(0..4));
        for (index, byte) in bytes[start..].iter_mut().take(length).enumerate() {
            *byte = match pattern {
                0 => 0,
                1 => u8::MAX,
                2 => byte.wrapping_add(u8::from(index == 0)),
                3 => byte.wrapping_sub(u8::from(index == 0)),
                _ => rng.random(),
            };
        }
        let Ok(corrupted) = decode_frame(&bytes) else { return };
        // At a low difficulty, a changed header is often a new block.
        let (original_headers, mut new_headers) =
            (list_headers(messages), list_headers(&corrupted));
        new_headers.retain(|header| !original_headers.contains(header));
        if !new_headers.is_empty() {
            if self.now < self.network.next_header_corruption_at {
                return;
            }
            self.network.next_header_corruption_at = self.now + HEADER_CORRUPTION_INTERVAL;
        }
        for header in new_headers {
            let observer = &self.chain.observers[sender];
            let event =
                observer.describe_block(&header.compute_hash(), &header.parent_hash, header.height);
            self.chain.recorder.record_event(self.now, event);
        }
        self.outcome.faults.increment("corrupted_frame");
        *messages = corrupted;
    }
}
