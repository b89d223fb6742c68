//! The exchanges that credit deposits from a node's final ledger.

use std::{collections::HashSet, time::Duration};

use pawl_certificate::Hash;
use pawl_history::{Event, Id};

use super::Simulation;
use crate::recorder::to_id;

/// A consumer leaves a node that has been behind the network for this long.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Consumer {
    node: usize,
    /// The newest checkpoint whose deposits are credited.
    pub cursor: u64,
    /// When the cursor last advanced, or was at the network's final height.
    advanced_at: Duration,
    pub credited: HashSet<Hash>,
}

impl Consumer {
    pub fn new(node: usize) -> Self {
        Self { node, cursor: 0, advanced_at: Duration::ZERO, credited: HashSet::new() }
    }
}

impl Simulation {
    /// Lets the consumers of `node` credit what it reports final.
    pub(super) fn credit_deposits(&mut self, node: usize) {
        let height = self.nodes[node].final_height;
        for index in 0..self.consumers.len() {
            let Consumer { node: source, cursor, .. } = self.consumers[index];
            if source != node || cursor >= height || !self.nodes[node].is_responsive() {
                continue;
            }
            let Some(pages) = self.call_process(node, |process, _| {
                let ledger = process.get_engine().get_ledger();
                Ok(ledger.scan_receipts(cursor + 1, (height - cursor) as usize)?)
            }) else {
                return;
            };
            let consumer = &mut self.consumers[index];
            (consumer.cursor, consumer.advanced_at) = (height, self.now);
            for (checkpoint_height, receipts) in pages.into_iter().filter(|page| page.0 <= height) {
                // A malicious miner's transfers to itself are not deposits.
                for receipt in receipts.iter().filter(|it| it.recipient != it.sender) {
                    consumer.credited.insert(receipt.transaction_hash);
                    let event = Event::Credited {
                        consumer: index as u32,
                        transaction: to_id(&receipt.transaction_hash),
                        recipient: Id::from_bytes(&receipt.recipient.0),
                        amount: receipt.amount.0,
                        checkpoint_height,
                    };
                    self.recorder.record_event(self.now, event);
                }
            }
        }
    }

    /// Moves each consumer whose node is down or behind to another node.
    pub(super) fn check_consumers(&mut self) {
        for index in 0..self.consumers.len() {
            let consumer = &mut self.consumers[index];
            if consumer.cursor >= self.final_height {
                consumer.advanced_at = self.now;
            }
            let is_stalled = self.now > consumer.advanced_at + FAILOVER_TIMEOUT;
            if (is_stalled || !self.nodes[consumer.node].is_responsive())
                && let Some(node) = self.draw_responsive_node()
            {
                self.outcome.coverage.increment("consumer_failovers");
                self.consumers[index].node = node;
            }
            self.credit_deposits(self.consumers[index].node);
        }
    }
}
