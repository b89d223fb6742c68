//! Compares the ledger with a model that executes everything again at every step, on random DAGs
//! with reorgs, finalization, term changes and crashes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
};

use pawl_certificate::*;
use pawl_chain::{dag::BlockStatus, ledger::*, mempool::*, *};
use pawl_store::Table;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::node::*;

const KEY_COUNT: u8 = 3;
const STEP_COUNT: usize = 150;
/// Seeds that have found a bug.
const REGRESSION_SEEDS: [u64; 1] = [205];

#[derive(Clone, Default)]
struct Model {
    accounts: BTreeMap<Address, Account>,
    stakes: BTreeMap<PublicKey, Stake>,
    term: u64,
    /// The block in which each transaction took effect.
    effects: BTreeMap<Hash, Hash>,
    receipts: Vec<Receipt>,
}

impl Model {
    fn new() -> Self {
        let genesis = create_genesis();
        let mut model = Self::default();
        for account in genesis.accounts {
            model.accounts.insert(account.address, Account { balance: account.balance, nonce: 0 });
        }
        for GenesisStake { owner, amount, registration } in genesis.stakes {
            let stake = Stake::new(registration.public_key, owner, amount);
            model.stakes.insert(stake.public_key, Stake { last_seated_term: Some(0), ..stake });
        }
        model
    }

    /// May leave a partial change behind if it returns `None`.
    fn apply(&mut self, transaction: &Transaction) -> Option<()> {
        let TransactionBody { sender, nonce, action, .. } = transaction.get_body();
        let require = |condition: bool| condition.then_some(());
        let mut pay = |amount: u64| {
            let account = self.accounts.get_mut(sender)?;
            require(account.nonce == *nonce)?;
            *account = Account {
                balance: Amount(account.balance.0.checked_sub(amount)?),
                nonce: nonce + 1,
            };
            Some(())
        };
        let is_open = |stake: &Stake| {
            stake.owner == *sender && stake.unlocked_term.is_none() && !stake.is_forfeited
        };
        match action.clone() {
            Action::Transfer { recipient, amount, memo } => {
                pay(amount.0)?;
                self.accounts.get_mut(&recipient)?.balance.0 += amount.0;
                let (transaction_hash, sender) = (transaction.get_hash(), *sender);
                self.receipts.push(Receipt {
                    transaction_hash,
                    sender,
                    recipient,
                    amount,
                    memo,
                    output_index: None,
                    block: None,
                });
            }
            Action::LockStake { amount, registration } => {
                pay(amount.0)?;
                let empty = Stake::new(registration.public_key, *sender, Amount(0));
                let stake = self.stakes.entry(registration.public_key).or_insert(empty);
                stake.amount.0 += amount.0;
                require(is_open(stake) && stake.amount.0 >= MINIMUM_STAKE)?;
            }
            Action::UnlockStake { public_key } => {
                pay(0)?;
                let stake = self.stakes.get_mut(&public_key).filter(|stake| is_open(stake))?;
                stake.unlocked_term = Some(self.term);
            }
            Action::ResumeStake { public_key, suspended_term, .. } => {
                let stake = self.stakes.get_mut(&public_key)?;
                require(
                    stake.suspended_term.take() == Some(suspended_term) && !stake.is_forfeited,
                )?;
            }
            Action::SubmitEvidence(evidence) => {
                let stake = self.stakes.get_mut(&evidence.public_key)?;
                require(!std::mem::replace(&mut stake.is_forfeited, true))?;
            }
        }
        Some(())
    }

    /// Executes the epochs from the checkpoint to the live block `pivot`.
    fn execute(&self, node: &Node, pivot: &Hash) -> Self {
        let mut model = Self { receipts: Vec::new(), ..self.clone() };
        let pivot_height = node.dag.get_summary(pivot).unwrap().unwrap().header.height;
        for height in node.dag.get_checkpoint().height + 1..=pivot_height {
            let ancestor = node.dag.get_ancestor(pivot, height).unwrap().unwrap();
            for block in node.dag.get_epoch(&ancestor).unwrap().unwrap() {
                for transaction in node.dag.get_transactions(&block).unwrap().unwrap() {
                    let backup = (model.accounts.clone(), model.stakes.clone());
                    if model.apply(&transaction).is_some() {
                        assert_eq!(model.effects.insert(transaction.get_hash(), block), None);
                    } else {
                        (model.accounts, model.stakes) = backup;
                    }
                }
            }
        }
        model
    }

    fn start_term(&mut self, change: &pawl_finality::election::Handoff) -> StakeTable {
        let mut entries = Vec::new();
        for (public_key, mut stake) in std::mem::take(&mut self.stakes) {
            if change.absent_keys.contains(&public_key) {
                stake.suspended_term.get_or_insert(self.term);
            }
            if change.seated_keys.contains(&public_key) {
                stake.last_seated_term = Some(self.term + 1);
            }
            let is_held =
                stake.last_seated_term.is_some_and(|term| term + EVIDENCE_TERMS > self.term);
            match (stake.unlocked_term, stake.suspended_term, stake.is_forfeited) {
                (Some(_), _, false) if !is_held => {
                    self.accounts.get_mut(&stake.owner).unwrap().balance.0 += stake.amount.0;
                    continue;
                }
                (None, None, false) => {
                    entries.push(StakeEntry { public_key, amount: stake.amount })
                }
                _ => {}
            }
            self.stakes.insert(public_key, stake);
        }
        self.term += 1;
        StakeTable { entries }
    }

    fn assert_state(&self, ledger: &Ledger, view: StateView) {
        let mut supply = 0;
        for (address, expected) in &self.accounts {
            let account = ledger.get_account(address, view).unwrap();
            let stakes = ledger.get_stakes_of(address, view).unwrap();
            assert_eq!(account, *expected, "{view:?}");
            assert!(stakes.iter().eq(self.stakes.values().filter(|stake| stake.owner == *address)));
            supply += account.balance.0 + stakes.iter().map(|stake| stake.amount.0).sum::<u64>();
        }
        assert_eq!(supply, ACCOUNT_COUNT * BALANCE + 500);
    }
}

struct Run {
    node: Node,
    rng: ChaCha8Rng,
    final_model: Model,
    blocks: Vec<Hash>,
    transactions: Vec<Transaction>,
    /// Accepted from a client, or seen in a block since the last restart.
    tracked_hashes: BTreeSet<Hash>,
    client_hashes: BTreeSet<Hash>,
    /// Whether one slice of an update follows each step.
    uses_slices: bool,
}

impl Run {
    fn get_latest_model(&self) -> Model {
        self.final_model.execute(&self.node, &self.node.dag.get_tip().hash)
    }

    /// Returns a repeated transaction, or a new one whose nonce is near the sender's next.
    fn draw_transaction(&mut self) -> Transaction {
        let Self { rng, node, transactions, .. } = self;
        if !transactions.is_empty() && rng.random_bool(0.2) {
            return transactions.choose(rng).unwrap().clone();
        }
        let (sender, key) = (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(0..KEY_COUNT));
        let next_nonce = node.mempool.get_next_nonce(&node.ledger, &get_address(sender)).unwrap();
        let nonce =
            next_nonce.saturating_add_signed(*[0, 0, 0, 0, 0, 0, 1, 2, -1].choose(rng).unwrap());
        let transaction = match rng.random_range(0..100) {
            0..6 => node.sign(sender, nonce, create_lock(key, sender, rng.random_range(50..200))),
            6..16 => node.sign(sender, nonce, create_unlock(key)),
            16..20 => {
                node.sign(99, 0, node.create_resume(key, self.final_model.term.saturating_sub(1)))
            }
            20 if key > 0 => node.sign(99, 0, node.create_evidence(key, 1)),
            _ => {
                let (recipient, amount) =
                    (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(0..400));
                node.sign_transfer(sender, nonce, recipient, amount)
            }
        };
        transactions.push(transaction.clone());
        transaction
    }

    fn list_blocks(&self, is_accepted: fn(BlockStatus) -> bool) -> Vec<Hash> {
        let has_status =
            |hash: &Hash| self.node.dag.get_status(hash).unwrap().is_some_and(is_accepted);
        self.blocks.iter().copied().filter(has_status).collect()
    }

    fn add_branch(&mut self) {
        let mut parents = self.list_blocks(|status| status == BlockStatus::Live);
        parents.push(self.node.dag.get_checkpoint().hash);
        let mut parent = *parents.choose(&mut self.rng).unwrap();
        for _ in 0..self.rng.random_range(1..8) {
            let body: Vec<_> =
                (0..self.rng.random_range(0..4)).map(|_| self.draw_transaction()).collect();
            let leaves = self.node.dag.get_leaves(8).unwrap();
            let reference = leaves.choose(&mut self.rng).filter(|hash| **hash != parent);
            let references =
                Vec::from_iter(reference.filter(|_| self.rng.random_bool(0.2)).copied());
            parent = self.node.insert_block(parent, &references, &body);
            self.blocks.push(parent);
            self.tracked_hashes.extend(body.iter().map(Transaction::get_hash));
        }
    }

    /// Finalizes any live block, also one that is not on the pivot chain.
    fn finalize_random_block(&mut self) {
        let blocks = self.list_blocks(|status| status == BlockStatus::Live);
        let Some(pivot) = blocks[..blocks.len().div_ceil(2)].choose(&mut self.rng) else { return };
        let mut model = self.final_model.execute(&self.node, pivot);
        let execution = self.node.ledger.execute(&self.node.dag, pivot).unwrap();
        assert_eq!(execution.receipts_root, compute_receipts_root(&model.receipts));
        assert_eq!(execution.receipt_count as usize, model.receipts.len());

        let mut draw_keys =
            || (0..KEY_COUNT).filter(|_| self.rng.random_bool(0.25)).map(get_public_key).collect();
        let change = create_handoff(draw_keys(), draw_keys());
        let change = Some(change).filter(|_| self.rng.random_bool(0.4));
        let expected_table = change.as_ref().map(|change| model.start_term(change));
        assert_eq!(self.node.finalize(*pivot, change.as_ref()), expected_table);
        let stored = self.node.ledger.scan_receipts(self.node.checkpoint_height, 1).unwrap().pop();
        assert_eq!(stored.map(|(_, receipts)| receipts).unwrap_or_default(), model.receipts);
        self.final_model = model;
    }

    fn assert_ledger(&self) {
        let latest_model = self.get_latest_model();
        self.final_model.assert_state(&self.node.ledger, StateView::Final);
        latest_model.assert_state(&self.node.ledger, StateView::Latest);
        for transaction in &self.transactions {
            let (hash, body) = (transaction.get_hash(), transaction.get_body());
            let state = self.node.get_state(transaction);
            if self.final_model.effects.contains_key(&hash) {
                assert!(self.node.is_final(transaction), "{state:?}");
            } else if let Some(&block_hash) = latest_model.effects.get(&hash) {
                assert_eq!(state, Some(TransactionState::Mined { block_hash }));
            } else if body.action.uses_nonce() && self.tracked_hashes.contains(&hash) {
                let has_failed = body.nonce < self.final_model.accounts[&body.sender].nonce;
                let expected =
                    if has_failed { TransactionState::Failed } else { TransactionState::Pending };
                assert_eq!(state, Some(expected), "{body:?}");
            } else {
                assert!(matches!(
                    state,
                    None | Some(TransactionState::Pending | TransactionState::Failed)
                ));
            }
        }
    }

    fn take_step(&mut self) {
        match self.rng.random_range(0..10) {
            0..3 => self.add_branch(),
            3..5 => {
                self.node.update();
                for _ in 0..3 {
                    let transaction = self.draw_transaction();
                    if self.node.submit(&transaction) == Ok(Admission::Added) {
                        self.tracked_hashes.insert(transaction.get_hash());
                        self.client_hashes.insert(transaction.get_hash());
                    }
                }
            }
            5..7 => {
                self.node.mine();
                self.blocks.push(self.node.dag.get_tip().hash);
            }
            7..9 => self.finalize_random_block(),
            _ => {
                self.node.store.remaining_batches.store(self.rng.random_range(0..4), Relaxed);
                self.node.mempool.update(&self.node.dag, &mut self.node.ledger).ok();
                self.node.restart();
                self.tracked_hashes = self.client_hashes.clone();
            }
        }
        if self.uses_slices {
            self.node.mempool.update_slice(&self.node.dag, &mut self.node.ledger).unwrap();
        }
        if self.rng.random_bool(if self.uses_slices { 0.2 } else { 0.6 }) {
            self.node.update();
            self.assert_ledger();
        }
    }

    /// Mines until nothing more takes effect. No tracked transaction may then be able to.
    fn assert_nothing_lost(&mut self) {
        let mut empty_count = 0;
        while empty_count < 3 {
            empty_count = if self.node.mine().is_empty() { empty_count + 1 } else { 0 };
        }
        self.final_model = self.get_latest_model();
        self.node.finalize_tip();
        self.assert_ledger();
        for transaction in &self.transactions {
            let body = transaction.get_body();
            let is_conflicting = |other: &Transaction| {
                let other_body = other.get_body();
                other != transaction
                    && (other_body.sender, other_body.nonce) == (body.sender, body.nonce)
            };
            if self.tracked_hashes.contains(&transaction.get_hash())
                && body.action.uses_nonce()
                && !self.transactions.iter().any(is_conflicting)
            {
                assert_eq!(self.final_model.clone().apply(transaction), None, "lost {body:?}");
            }
        }
        assert_eq!(self.node.count_rows(Table::LatestAccounts), 0);
        assert_eq!(self.node.count_rows(Table::LatestEffects), 0);
        assert_eq!(self.node.count_rows(Table::LatestTransactions), 0);
    }
}

/// `PAWL_LEDGER_SEEDS` sets the number of seeds.
fn run_seeds(limits: Limits, uses_slices: bool) {
    let seed_count = std::env::var("PAWL_LEDGER_SEEDS").map_or(16, |text| text.parse().unwrap());
    for seed in (0..seed_count).chain(REGRESSION_SEEDS) {
        println!("seed {seed}");
        let mut run = Run {
            node: Node::new(limits),
            rng: ChaCha8Rng::seed_from_u64(seed),
            final_model: Model::new(),
            blocks: Vec::new(),
            transactions: Vec::new(),
            tracked_hashes: BTreeSet::new(),
            client_hashes: BTreeSet::new(),
            uses_slices,
        };
        (0..STEP_COUNT).for_each(|_| run.take_step());
        run.assert_nothing_lost();
        assert!(run.final_model.effects.len() > 10, "the run has too few effects to show anything");
    }
}

#[test]
fn ledger_in_memory_matches_model() {
    run_seeds(Limits::default(), false);
}

#[test]
fn logged_ledger_matches_model() {
    run_seeds(Limits { latest_state_bytes: 64_000, ..Limits::default() }, false);
}

#[test]
fn spilled_ledger_matches_model() {
    run_seeds(Limits { mempool_bytes: Limits::default().mempool_bytes, ..SMALL_LIMITS }, false);
}

#[test]
fn ledger_with_full_mempool_matches_model() {
    run_seeds(SMALL_LIMITS, false);
}

#[test]
fn ledger_that_is_updated_in_slices_matches_model() {
    for latest_state_bytes in [SMALL_LIMITS.latest_state_bytes, 64_000] {
        run_seeds(Limits { latest_state_bytes, ..Limits::default() }, true);
    }
}
