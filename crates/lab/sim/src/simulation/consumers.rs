//! The exchanges that credit deposits from a node's final ledger.

use std::{collections::BTreeMap, time::Duration};

use pawl_adversary::get_spender_address;
use pawl_certificate::{Address, Hash, Receipt};
use pawl_chain::{
    ledger::{Ledger, StateView},
    mempool::TransactionState,
};
use pawl_engine::Protocol;
use pawl_observer::describe_credit;

use super::Simulation;

/// A consumer leaves a node that has been behind the network for this long.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Consumer {
    node: usize,
    /// The newest checkpoint whose deposits are credited.
    pub cursor: u64,
    /// When the cursor last advanced, or was at the network's final height.
    advanced_at: Duration,
    /// The checkpoint height of each credited deposit.
    pub credited: BTreeMap<Hash, u64>,
    balances: BTreeMap<Address, u64>,
}

impl Consumer {
    pub fn new(node: usize) -> Self {
        Self {
            node,
            cursor: 0,
            advanced_at: Duration::ZERO,
            credited: BTreeMap::new(),
            balances: BTreeMap::new(),
        }
    }
}

/// Returns false for a transfer between a malicious miner's own accounts.
fn is_deposit(receipt: &Receipt) -> bool {
    receipt.recipient != receipt.sender
        && ![receipt.sender, receipt.recipient].contains(&get_spender_address())
}

fn find_wrong_balance(ledger: &Ledger, balances: &BTreeMap<Address, u64>) -> Option<String> {
    balances.iter().find_map(|(address, &expected)| {
        let actual = ledger.get_account(address, StateView::Final).map(|account| account.balance.0);
        (actual != Ok(expected)).then(|| format!("{address} has {actual:?}, expected {expected}"))
    })
}

impl Simulation {
    /// Lets the consumers of `node` credit what it reports final.
    pub(super) fn credit_deposits(&mut self, node: usize) {
        let height = self.nodes[node].final_height;
        for index in 0..self.chain.consumers.len() {
            let Consumer { node: source, cursor, .. } = self.chain.consumers[index];
            if source != node || cursor >= height || !self.nodes[node].is_responsive() {
                continue;
            }
            let has_key = self.config.nodes[node].has_key;
            let Some(pages) = self.call_process(node, |process, reading| {
                let engine = process.get_engine();
                // Without a key or a client's query, a node reports its next checkpoints seconds late.
                if !has_key {
                    engine.prepare_query(reading)?;
                }
                let is_retained =
                    cursor + 1 >= engine.get_certificates().get_first_retained_height();
                let scan_receipts =
                    || engine.get_ledger().scan_receipts(cursor + 1, (height - cursor) as usize);
                Ok(is_retained.then(scan_receipts).transpose()?)
            }) else {
                return;
            };
            let Some(pages) = pages else { continue };
            let consumer = &mut self.chain.consumers[index];
            (consumer.cursor, consumer.advanced_at) = (height, self.now);
            for (checkpoint_height, receipts) in pages.into_iter().filter(|page| page.0 <= height) {
                for receipt in receipts.iter().filter(|it| is_deposit(it)) {
                    consumer.credited.insert(receipt.transaction_hash, checkpoint_height);
                    *consumer.balances.entry(receipt.recipient).or_default() += receipt.amount.0;
                    let event = describe_credit(index as u32, receipt, checkpoint_height);
                    self.chain.recorder.record_event(self.now, event);
                }
            }
        }
    }

    /// Credits the whole ledger of `node` as a new consumer, and compares the credits with that
    /// node's final balances and transaction index.
    pub(super) fn audit_ledger(&mut self, node: usize) {
        if self.config.nodes[node].retention.is_some() {
            return self.audit_pruned_ledger(node);
        }
        self.chain.consumers.push(Consumer::new(node));
        self.credit_deposits(node);
        let Some((engine, consumer)) =
            self.nodes[node].get_engine().zip(self.chain.consumers.last())
        else {
            return;
        };
        let ledger = engine.get_ledger();
        // The ledger also holds the checkpoints that are executed and wait for their sync.
        let mut balances = consumer.balances.clone();
        let unreported = match ledger.scan_receipts(consumer.cursor + 1, usize::MAX) {
            Ok(pages) => pages,
            Err(error) => return self.report_error("LedgerAudit", node, error.to_string()),
        };
        for receipt in unreported.iter().flat_map(|page| &page.1).filter(|it| is_deposit(it)) {
            *balances.entry(receipt.recipient).or_default() += receipt.amount.0;
        }
        let wrong_balance = find_wrong_balance(ledger, &balances);
        let wrong_state = consumer.credited.iter().find_map(|(hash, &height)| {
            match engine.get_mempool().get_transaction_state(ledger, hash) {
                Ok(Some(TransactionState::Final { checkpoint_height, .. }))
                    if checkpoint_height == height =>
                {
                    None
                }
                state => Some(format!("{hash} is {state:?}, expected final at height {height}")),
            }
        });
        if let Some(difference) = wrong_balance.or(wrong_state) {
            self.report_error("LedgerAudit", node, difference);
        }
    }

    /// Compares the final balances of `node`, which lacks old receipts, with the first consumer's credits.
    fn audit_pruned_ledger(&mut self, node: usize) {
        let Some((engine, consumer)) =
            self.nodes[node].get_engine().zip(self.chain.consumers.first())
        else {
            return;
        };
        let first_height = engine.get_certificates().get_first_retained_height();
        self.outcome.coverage.add_count("pruned_nodes", (first_height > 0).into());
        let (ledger, mut balances) = (engine.get_ledger(), consumer.balances.clone());
        let later = ledger.scan_receipts(consumer.cursor + 1, usize::MAX).unwrap_or_default();
        for receipt in later.iter().flat_map(|page| &page.1).filter(|it| is_deposit(it)) {
            *balances.entry(receipt.recipient).or_default() += receipt.amount.0;
        }
        let last_credit_height = consumer.credited.values().copied().max().unwrap_or(0);
        if engine.get_checkpoints().get_executed().height >= last_credit_height
            && let Some(difference) = find_wrong_balance(ledger, &balances)
        {
            self.report_error("LedgerAudit", node, difference);
        }
    }

    /// Moves each consumer whose node is down or behind to another node.
    pub(super) fn check_consumers(&mut self) {
        for index in 0..self.chain.consumers.len() {
            let consumer = &mut self.chain.consumers[index];
            if consumer.cursor >= self.chain.final_height {
                consumer.advanced_at = self.now;
            }
            let is_stalled = self.now > consumer.advanced_at + FAILOVER_TIMEOUT;
            if (is_stalled || !self.nodes[consumer.node].is_responsive())
                && let Some(node) = self.draw_responsive_node()
            {
                self.outcome.coverage.increment("consumer_failovers");
                self.chain.consumers[index].node = node;
            }
            self.credit_deposits(self.chain.consumers[index].node);
        }
    }
}
