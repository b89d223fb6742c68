//! Checks what a node owes the transactions that it has acknowledged, through random submissions,
//! replacements, reorgs, restarts, releases of stake and a full mempool.

use pawl_certificate::Hash;
use pawl_chain::{Transaction, ledger::*, mempool::*, *};
use pawl_store::Table;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::node::*;

/// Few senders and large amounts, so that many transactions conflict or lose their funds.
const SENDER_COUNT: u64 = 3;
const STEP_COUNT: usize = 200;

struct Run {
    node: Node,
    rng: ChaCha8Rng,
    acknowledged: Vec<Transaction>,
    is_capacity_limited: bool,
}

impl Run {
    fn get_account(&self, sender: u64) -> Account {
        self.node.ledger.get_account(&get_address(sender), StateView::Latest).unwrap()
    }

    /// Returns whether `transaction` takes effect as the next one after the latest state.
    fn is_executable(&self, transaction: &Transaction) -> bool {
        let (ledger, body) = (&self.node.ledger, transaction.get_body());
        let account = ledger.get_account(&body.sender, StateView::Latest).unwrap();
        let stake = ledger.get_stakes_of(&body.sender, StateView::Latest).unwrap().pop();
        let is_locked = stake.map(|stake| stake.unlocked_term.is_none());
        body.nonce == account.nonce
            && match &body.action {
                Action::Transfer { amount, .. } => *amount <= account.balance,
                Action::LockStake { amount, .. } => {
                    *amount <= account.balance && is_locked != Some(false)
                }
                _ => is_locked == Some(true),
            }
    }

    /// Each sender stakes on the signing key with its own index.
    fn draw_transaction(&mut self) -> Transaction {
        let sender = self.rng.random_range(0..SENDER_COUNT);
        let Account { balance, nonce } = self.get_account(sender);
        let Self { node, rng, .. } = self;
        let nonce = nonce.saturating_add_signed(*[-1, 0, 0, 0, 1, 1, 2, 3, 4].choose(rng).unwrap());
        match rng.random_range(0..20) {
            0 => node.sign(sender, nonce, create_lock(sender as u8, sender, 3 * MINIMUM_STAKE)),
            1..4 => node.sign(sender, nonce, create_unlock(sender as u8)),
            _ => {
                let amount = rng.random_range(0..=balance.0 + 100);
                node.sign_transfer(sender, nonce, rng.random_range(0..SENDER_COUNT), amount)
            }
        }
    }

    fn submit_transaction(&mut self, transaction: Transaction) -> AdmissionResult {
        let result = self.node.submit(&transaction);
        self.acknowledged.extend(result.is_ok().then_some(transaction));
        result
    }

    /// A sender without a transaction of its next nonce can spend its whole balance.
    fn spend_balance(&mut self) {
        let sender = self.rng.random_range(0..SENDER_COUNT);
        let Account { balance, nonce } = self.get_account(sender);
        if self.node.get_next_nonce(sender) == nonce && balance.0 > 0 {
            let transfer = self.node.sign_transfer(sender, nonce, sender, balance.0);
            let result = self.submit_transaction(transfer);
            assert!(matches!(result, Ok(_) | Err(TransactionError::MempoolFull)), "{result:?}");
        }
    }

    /// Returns the height and hash of a pivot block from `min_height` to the tip.
    fn draw_pivot_block(&mut self, min_height: u64) -> (u64, Hash) {
        let height = self.rng.random_range(min_height..=self.node.dag.get_tip().height);
        (height, self.node.dag.get_pivot_hash(height).unwrap().unwrap())
    }

    /// Adds a longer branch with other transactions, which may become final at once.
    fn add_fork(&mut self) {
        let (height, parent) = self.draw_pivot_block(self.node.dag.get_checkpoint().height);
        let length = (self.node.dag.get_tip().height - height) as usize + 1;
        let body =
            Vec::from_iter((0..self.rng.random_range(0..5)).map(|_| self.draw_transaction()));
        let tip = self.node.extend(parent, length, &body);
        if self.rng.random_bool(0.3) {
            self.node.finalize(tip, None);
        }
    }

    fn finalize_block(&mut self) {
        let min_height = self.node.dag.get_checkpoint().height + 1;
        if min_height <= self.node.dag.get_tip().height {
            let (_, pivot) = self.draw_pivot_block(min_height);
            let handoff = self.rng.random_bool(0.7).then(|| create_handoff(Vec::new(), Vec::new()));
            self.node.finalize(pivot, handoff.as_ref());
        }
    }

    fn take_step(&mut self) {
        match self.rng.random_range(0..20) {
            0..7 => {
                for _ in 0..3 {
                    let transaction = self.draw_transaction();
                    drop(self.submit_transaction(transaction));
                }
            }
            7 => {
                let transactions = [self.draw_transaction(), self.draw_transaction()];
                self.node.submit_batch(&transactions, Origin::Peer);
            }
            8..10 => self.spend_balance(),
            10..13 => self.add_fork(),
            13..15 => drop(self.node.mine()),
            15..18 => self.finalize_block(),
            _ => self.node.reopen(),
        }
        self.node.update();
    }

    fn assert_invariants(&mut self) {
        let offered = self.node.mempool.collect_pending_transactions(usize::MAX);
        for transaction in &self.acknowledged {
            let body = transaction.get_body();
            assert!(self.node.get_state(transaction).is_some(), "unknown: {body:?}");
            if !self.is_executable(transaction) {
                continue;
            }
            let next_nonce = self.node.mempool.get_next_nonce(&self.node.ledger, &body.sender);
            assert!(next_nonce.unwrap() > body.nonce, "next_nonce is that of {body:?}");
            let is_equivalent =
                |it: &Transaction| it.get_body().sender == body.sender && self.is_executable(it);
            assert!(
                self.is_capacity_limited || offered.iter().any(is_equivalent),
                "not offered: {body:?}"
            );
        }
    }

    /// Mines until nothing more takes effect. No acknowledged transaction may then be able to.
    fn assert_all_mined(&mut self) {
        let mut empty_count = 0;
        while empty_count < 3 {
            empty_count = if self.node.mine().is_empty() { empty_count + 1 } else { 0 };
        }
        for transaction in &self.acknowledged {
            assert!(!self.is_executable(transaction), "not mined: {:?}", transaction.get_body());
        }
    }

    /// Uses every nonce that a transaction can have. The store may then hold none of them.
    fn assert_tables_are_emptied(&mut self) {
        for sender in 0..SENDER_COUNT {
            let first_nonce = self.get_account(sender).nonce;
            let create_transfer = |nonce| self.node.sign_transfer(sender, nonce, 5, 0);
            let body = Vec::from_iter((first_nonce..first_nonce + 64).map(create_transfer));
            self.node.extend(self.node.dag.get_tip().hash, 1, &body);
        }
        self.node.finalize_tip();
        assert_eq!(self.node.mempool.count_pending_transactions(), 0);
        assert_eq!(self.node.count_rows(Table::OverflowTransactions), 0);
        assert_eq!(self.node.count_rows(Table::ClientTransactions), 0);
        for transaction in &self.acknowledged {
            let has_failed = self.node.get_state(transaction) == Some(TransactionState::Failed);
            assert!(has_failed || self.node.is_final(transaction));
        }
    }
}

/// `PAWL_LEDGER_SEEDS` sets the number of seeds.
fn run_seeds(mempool_bytes: usize) {
    let seed_count = std::env::var("PAWL_LEDGER_SEEDS").map_or(16, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut run = Run {
            node: Node::new(Limits { mempool_bytes, ..Limits::default() }),
            rng: ChaCha8Rng::seed_from_u64(seed),
            acknowledged: Vec::new(),
            is_capacity_limited: mempool_bytes < MEMPOOL_BYTES,
        };
        for step in 1..=STEP_COUNT {
            run.take_step();
            run.assert_invariants();
            if step % 50 == 0 {
                run.assert_all_mined();
            }
        }
        assert!(run.acknowledged.len() > 20, "the run has too few transactions to show anything");
        run.assert_tables_are_emptied();
    }
}

#[test]
fn acknowledged_transactions_are_offered_until_they_are_final_or_have_failed() {
    run_seeds(MEMPOOL_BYTES);
}

#[test]
fn acknowledged_transactions_survive_a_full_mempool() {
    run_seeds(SMALL_LIMITS.mempool_bytes);
}
