//! The peers' blocks and transactions.

use std::{collections::BTreeSet, sync::Arc};

use pawl_certificate::{
    Amount, BlockId, DoubleSignEvidence, FORMAT_VERSION, Hash, Header, compute_resume_hash,
};
use pawl_chain::{
    AccountKey, Action, Block, Transaction, compute_transactions_root, ledger::StateView,
    solve_work,
};
use pawl_engine::{Announcement, BlockOutline, DagMessage, Message};
use pawl_signer::{SecretKey, create_registration};

use super::{Choices, DIFFICULTY, KEY_COUNT, Session, get_key, remember_value};

impl Session {
    /// Returns a block that is on the pivot chain, on a fork, withheld or made up.
    pub(super) fn choose_block(&self, choices: &mut Choices<'_>) -> BlockId {
        let dag = self.engine.get_dag();
        let hash = match choices.choose_index(16) {
            0..5 => return dag.get_tip(),
            5..7 => return dag.get_checkpoint(),
            7..9 => {
                let height = dag.get_tip().height.saturating_sub(choices.choose_index(12) as u64);
                dag.get_pivot_hash(height).unwrap()
            }
            9 => Some(Hash([choices.choose_index(256) as u8; 32])),
            _ => choices.choose_recent(&self.recent_blocks),
        };
        let hash = hash.unwrap_or(self.chain_id);
        let height = match self.blocks.get(&hash) {
            Some(block) => block.header.height,
            None => dag.get_summary(&hash).unwrap().map_or(0, |summary| summary.header.height),
        };
        BlockId { height, hash }
    }

    pub(super) fn vary_block(&self, choices: &mut Choices<'_>) -> BlockId {
        let BlockId { height, hash } = self.choose_block(choices);
        BlockId { height: choices.vary_u64(height), hash }
    }

    /// Mines a chain of blocks with valid work, and announces each, the last or none.
    pub(super) fn mine_blocks(&mut self, peer: usize, choices: &mut Choices<'_>) {
        let mut parent = self.choose_block(choices);
        let (announced_count, block_count) =
            (choices.choose_item(&[8, 8, 1, 0]), choices.choose_item(&[1, 1, 2, 5]));
        for remaining_count in (0..block_count).rev() {
            let mut references = Vec::new();
            if choices.choose_index(4) == 3 {
                references = choices.choose_list(3, |choices| self.choose_block(choices).hash);
            }
            if !choices.is_rare() {
                references.retain(|reference| *reference != parent.hash);
                references = Vec::from_iter(BTreeSet::from_iter(references));
            }
            let mut transactions = Vec::new();
            if choices.choose_index(4) == 3 {
                transactions = choices.choose_list(3, |choices| self.create_transaction(choices));
            }
            let height = parent.height.wrapping_add(1);
            let mut header = Header {
                version: FORMAT_VERSION,
                parent_hash: parent.hash,
                height: if choices.is_rare() { choices.vary_u64(height) } else { height },
                references,
                transactions_root: compute_transactions_root(&transactions),
                miner_tag: self.blocks.len() as u32,
                timestamp_ms: u64::MAX,
                nonce: 0,
            };
            parent = BlockId { hash: solve_work(&mut header, DIFFICULTY), height: header.height };
            let mut announcement = Announcement::new(header.clone(), &transactions);
            self.blocks.insert(parent.hash, Block { header, transactions });
            remember_value(&mut self.recent_blocks, parent.hash);
            if remaining_count < announced_count {
                if choices.is_rare() {
                    let ranges = &mut Arc::make_mut(&mut announcement.layout).ranges;
                    ranges.iter_mut().for_each(|range| *range = choices.vary_u32(*range));
                }
                self.send_message(
                    peer,
                    Message::Chain(DagMessage::Announce(Arc::new(announcement))),
                );
            }
        }
    }

    /// Returns the headers of the past of `target` that the engine lacks, in topological order.
    pub(super) fn list_missing_headers(&self, target: Hash) -> Vec<BlockOutline> {
        let (mut pending, mut visited, mut headers) = (vec![target], BTreeSet::new(), Vec::new());
        while let Some(hash) = pending.pop() {
            if let Some(block) = self.blocks.get(&hash)
                && self.engine.get_dag().get_status(&hash).unwrap().is_none()
                && visited.insert(hash)
            {
                pending.extend(block.header.iter_dependencies());
                headers.push(BlockOutline::from(block));
            }
        }
        headers.sort_by_key(|outline| outline.header.miner_tag);
        headers
    }

    pub(super) fn create_transaction(&mut self, choices: &mut Choices<'_>) -> Transaction {
        if choices.choose_index(4) == 3
            && let Some(transaction) = choices.choose_recent(&self.recent_transactions)
        {
            return transaction;
        }
        let sender = AccountKey::derive_test_key(u64::from(choices.is_rare()));
        let address = sender.get_address();
        let key = get_key(choices.choose_index(KEY_COUNT + 1));
        let (public_key, amount) = (key.get_public_key(), Amount(choices.vary_u64(100)));
        let action = match choices.choose_index(8) {
            0..3 => {
                let recipient = AccountKey::derive_test_key(choices.vary_u64(1)).get_address();
                Action::Transfer { recipient, amount, memo: String::new() }
            }
            3 | 4 => {
                let registration = Box::new(create_registration(&key, &address));
                Action::LockStake { amount, registration }
            }
            5 => Action::UnlockStake { public_key },
            6 => {
                let stake = self.engine.get_ledger().get_stake(&public_key, StateView::Final);
                let suspended_term = stake.unwrap().and_then(|stake| stake.suspended_term);
                let suspended_term = choices.vary_u64(suspended_term.unwrap_or(0));
                let hash = compute_resume_hash(&self.chain_id, suspended_term);
                let proof = Box::new(key.sign_message(&hash.0));
                Action::ResumeStake { public_key, suspended_term, proof }
            }
            _ => {
                let mut first = self.choose_checkpoint(0, choices);
                first.height = choices.vary_u64(first.height);
                let mut second = first.clone();
                second.round ^= 1;
                Action::SubmitEvidence(Box::new(DoubleSignEvidence {
                    public_key,
                    first_signature: key.sign_message(&first.compute_hash().0),
                    second_signature: key.sign_message(&second.compute_hash().0),
                    first,
                    second,
                }))
            }
        };
        let account = self.engine.get_ledger().get_account(&address, StateView::Latest).unwrap();
        let nonce = choices.vary_u64(account.nonce);
        let transaction = sender.sign_transaction(&self.chain_id, nonce, action);
        remember_value(&mut self.recent_transactions, transaction.clone());
        transaction
    }
}
