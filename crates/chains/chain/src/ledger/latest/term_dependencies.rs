//! Which executed blocks the start of a term can alter. Rule L13.

use std::collections::{BTreeSet, VecDeque};

use pawl_certificate::{Hash, PublicKey};

use crate::{
    Action, Transaction,
    ledger::{execution::SkipReason, final_state::TermEffects},
};

/// A block with transactions for more keys counts as dependent on every term.
const MAX_BLOCK_KEYS: usize = 16;

/// What the execution of one block has read, of the state that the start of a term changes.
#[derive(Default, PartialEq)]
pub(in crate::ledger) struct BlockDependencies {
    /// The keys of its stake transactions.
    keys: BTreeSet<PublicKey>,
    has_term: bool,
    /// Whether a transaction was skipped for a balance, which a release may raise.
    has_underfunded_skip: bool,
}

impl BlockDependencies {
    pub fn add_transaction(&mut self, transaction: &Transaction, result: Result<(), SkipReason>) {
        self.has_underfunded_skip |= matches!(result, Err(SkipReason::InsufficientBalance { .. }));
        let key = match &transaction.get_body().action {
            Action::Transfer { .. } => return,
            Action::LockStake { registration, .. } => registration.public_key,
            Action::UnlockStake { public_key } => {
                self.has_term |= result.is_ok();
                *public_key
            }
            Action::ResumeStake { public_key, .. } => *public_key,
            Action::SubmitEvidence(evidence) => evidence.public_key,
        };
        if self.keys.len() < MAX_BLOCK_KEYS {
            self.keys.insert(key);
        } else {
            self.has_term = true;
        }
    }

    fn is_altered_by(&self, effects: &TermEffects) -> bool {
        self.has_term
            || self.has_underfunded_skip && !effects.release_owners.is_empty()
            || !self.keys.is_disjoint(&effects.changed_keys)
    }
}

/// It is not stored.
pub(super) struct TermDependencies {
    /// The blocks that have any, with their pivot heights, in ledger order.
    blocks: VecDeque<(Hash, u64, BlockDependencies)>,
    /// The epochs up to this pivot height were executed before the start, and are not in `blocks`.
    unknown_height: u64,
}

impl TermDependencies {
    pub fn new(unknown_height: u64) -> Self {
        Self { blocks: VecDeque::new(), unknown_height }
    }

    pub fn push_block(&mut self, hash: Hash, pivot_height: u64, dependencies: BlockDependencies) {
        self.unknown_height = self.unknown_height.min(pivot_height - 1);
        if dependencies != BlockDependencies::default() {
            self.blocks.push_back((hash, pivot_height, dependencies));
        }
    }

    /// `hash` is the newest executed block.
    pub fn undo_block(&mut self, hash: &Hash) {
        self.blocks.pop_back_if(|block| block.0 == *hash);
    }

    pub fn prune_epochs(&mut self, pivot_height: u64) {
        while self.blocks.pop_front_if(|block| block.1 <= pivot_height).is_some() {}
    }

    /// Returns the least pivot height from `start_height` on whose stake transactions or skips `effects` may
    /// alter. `has_stakes` is whether any executed block has changed a stake.
    pub fn find_altered_height(
        &self,
        start_height: u64,
        effects: &TermEffects,
        has_stakes: bool,
    ) -> Option<u64> {
        if self.unknown_height >= start_height
            && (has_stakes || effects.has_suspension || !effects.release_owners.is_empty())
        {
            return Some(start_height);
        }
        let mut blocks = self.blocks.iter().filter(|block| block.1 >= start_height);
        blocks.find(|block| block.2.is_altered_by(effects)).map(|block| block.1)
    }
}
