//! Keeps deposits out of the best half of the signers' templates (I1) with transfers of a better rank.
//!
//! The miner merges its accounts in pairs, so each sender is richer than a depositor. It keeps one
//! transfer of each sender pending, and includes those before they are evidence. Honest blocks have
//! capacity for the deposits too, and it displaces them on arrival.

use std::{collections::VecDeque, ops::Range};

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, Transaction, ledger::StateView};

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
    payload::sign_self_transfer,
    preempt::release_lead,
};

/// One block in this many holds a transfer of each sender.
const BATCH_INTERVAL_BLOCKS: u64 = 8;

pub(super) struct CrowdOut {
    keys: Vec<AccountKey>,
    fork: Option<Fork>,
    next_nonce: u64,
    /// The blocks whose bodies have not been relayed.
    unrelayed_blocks: VecDeque<BlockId>,
}

impl CrowdOut {
    pub fn new(accounts: Range<u64>) -> Self {
        let keys = accounts.map(AccountKey::derive_test_key).collect();
        Self { keys, fork: None, next_nonce: 0, unrelayed_blocks: VecDeque::new() }
    }

    /// Publishes a block that moves the balance of each pair to its first account, and forks from it.
    fn start_fork(&mut self, context: &mut Context) -> MinerResult<Fork> {
        let (ledger, mut body) = (context.engine.get_ledger(), Vec::new());
        for [sender, source] in self.keys.as_chunks().0 {
            let recipient = sender.get_address();
            self.next_nonce = ledger.get_account(&recipient, StateView::Latest)?.nonce;
            let amount = ledger.get_account(&source.get_address(), StateView::Latest)?.balance;
            let action = Action::Transfer { recipient, amount, memo: String::new() };
            body.extend(
                (amount.0 > 0).then(|| source.sign_transaction(&context.chain_id, 0, action)),
            );
        }
        self.unrelayed_blocks.clear();
        Ok(Fork::new(context.publish_block(context.get_dag().get_tip(), Vec::new(), body)?))
    }

    fn sign_batch(&mut self, context: &Context) -> Vec<Transaction> {
        let nonce = self.next_nonce;
        self.next_nonce += 1;
        let senders = self.keys.iter().step_by(2);
        senders.map(|key| sign_self_transfer(key, &context.chain_id, nonce, Amount(1))).collect()
    }
}

impl Attack for CrowdOut {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let mut fork = match self.fork.take() {
            Some(fork) if context.is_viable(fork.base)? => fork,
            _ => self.start_fork(context)?,
        };
        if fork.get_tip().height.is_multiple_of(BATCH_INTERVAL_BLOCKS) {
            let body = self.sign_batch(context);
            context.extend_fork_with_body(&mut fork, body);
            self.unrelayed_blocks.push_back(fork.get_tip());
        } else {
            context.extend_fork(&mut fork);
        }
        self.fork = Some(fork);
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let Some(fork) = &mut self.fork else { return Ok(()) };
        let max_height = fork.base.height + BATCH_INTERVAL_BLOCKS * 3 / 2;
        while let Some(block) = self.unrelayed_blocks.pop_front_if(|it| it.height <= max_height) {
            let body = context.own_blocks[&block.hash].block.transactions.clone();
            context.relay_transactions(&body);
        }
        release_lead(context, fork)
    }

    fn is_tip_triggered(&self) -> bool {
        true
    }
}
