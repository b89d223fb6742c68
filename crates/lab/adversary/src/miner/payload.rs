//! The transactions of a private fork: double spends, copies and filler.

use std::collections::{HashMap, HashSet, VecDeque};

use pawl_certificate::{Address, Amount, BlockId, Hash};
use pawl_chain::{AccountKey, Action, Transaction};

use super::{MinerResult, PrivateForkConfig, context::Context};
use crate::{Activity, DoubleSpend};

/// A test account that no genesis funds, so that its transfers have no effect.
const FILLER_ACCOUNT_INDEX: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct Payload {
    copies_transactions: bool,
    filler_transaction_count: u32,
    double_spend_keys: HashMap<Address, AccountKey>,
    /// The public pivot blocks and the transactions that have been read.
    scanned_hashes: HashSet<Hash>,
    /// Transactions for the next blocks, each with the hash of the public one that it replaces.
    queue: VecDeque<(Transaction, Option<Hash>)>,
    filler_nonce: u64,
    reuses_filler: bool,
    filler: Vec<Transaction>,
}

impl Payload {
    pub fn new(config: &PrivateForkConfig) -> Self {
        let keys = config.double_spend_accounts.iter().copied().map(AccountKey::derive_test_key);
        Self {
            copies_transactions: config.copies_transactions,
            filler_transaction_count: config.filler_transaction_count,
            double_spend_keys: keys.map(|key| (key.get_address(), key)).collect(),
            scanned_hashes: HashSet::new(),
            queue: VecDeque::new(),
            filler_nonce: 0,
            reuses_filler: config.reuses_filler,
            filler: Vec::new(),
        }
    }

    /// Returns the body of the next block of the fork from `base`.
    pub fn create_body(
        &mut self,
        context: &mut Context,
        base: BlockId,
    ) -> MinerResult<Vec<Transaction>> {
        self.queue.extend(context.private_transactions.drain(..).map(|private| (private, None)));
        if self.copies_transactions || !self.double_spend_keys.is_empty() {
            self.scan_public_chain(context, base)?;
        }
        let max_bytes = context.parameters.limits.max_block_transaction_bytes as usize;
        let mut byte_count = 0;
        let mut has_capacity = |transaction: &Transaction| {
            byte_count += transaction.get_byte_count();
            byte_count <= max_bytes
        };
        let mut body = Vec::new();
        while let Some((transaction, replaced_hash)) =
            self.queue.pop_front_if(|(transaction, _)| has_capacity(transaction))
        {
            if let Some(public_hash) = replaced_hash {
                let double_spend =
                    DoubleSpend { public_hash, private_hash: transaction.get_hash() };
                context.report_activity(Activity::DoubleSpent(double_spend));
            }
            body.push(transaction);
        }
        let filler_key = AccountKey::derive_test_key(FILLER_ACCOUNT_INDEX);
        if !self.reuses_filler {
            self.filler.clear();
        }
        self.filler.resize_with(self.filler_transaction_count as usize, || {
            self.filler_nonce += 1;
            sign_self_transfer(&filler_key, &context.chain_id, self.filler_nonce, Amount(1))
        });
        body.extend(self.filler.iter().cloned().take_while(has_capacity));
        Ok(body)
    }

    /// Queues, in ledger order, what the public pivot chain has gained above `base`.
    fn scan_public_chain(&mut self, context: &Context, base: BlockId) -> MinerResult {
        let dag = context.get_dag();
        let mut pivot_hashes = Vec::new();
        for height in (base.height + 1..=dag.get_tip().height).rev() {
            match dag.get_pivot_hash(height)? {
                Some(hash) if self.scanned_hashes.insert(hash) => pivot_hashes.push(hash),
                _ => break,
            }
        }
        for pivot_hash in pivot_hashes.iter().rev() {
            for hash in dag.get_epoch(pivot_hash)?.unwrap_or_default() {
                for transaction in dag.get_transactions(&hash)?.unwrap_or_default() {
                    if self.scanned_hashes.insert(transaction.get_hash()) {
                        self.queue_transaction(&context.chain_id, transaction);
                    }
                }
            }
        }
        Ok(())
    }

    fn queue_transaction(&mut self, chain_id: &Hash, public: Transaction) {
        let body = public.get_body();
        if let Some(key) = self.double_spend_keys.get(&body.sender)
            && let Action::Transfer { recipient, amount, .. } = body.action
            && recipient != body.sender
        {
            let replacement = sign_self_transfer(key, chain_id, body.nonce, amount);
            self.queue.push_back((replacement, Some(public.get_hash())));
        } else if self.copies_transactions {
            self.queue.push_back((public, None));
        }
    }
}

/// Returns a body that repeats the public chain's transactions above `base`.
pub(super) fn copy_public_transactions(
    context: &mut Context,
    base: BlockId,
) -> MinerResult<Vec<Transaction>> {
    let config = PrivateForkConfig { copies_transactions: true, ..Default::default() };
    Payload::new(&config).create_body(context, base)
}

pub(super) fn sign_self_transfer(
    key: &AccountKey,
    chain_id: &Hash,
    nonce: u64,
    amount: Amount,
) -> Transaction {
    let action = Action::Transfer { recipient: key.get_address(), amount, memo: String::new() };
    key.sign_transaction(chain_id, nonce, action)
}
