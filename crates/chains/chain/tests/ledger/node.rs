//! A ledger and a DAG on one store, driven as the engine drives them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pawl_certificate::*;
use pawl_chain::{
    dag::{BlockTemplate, Dag},
    ledger::*,
    mempool::*,
    verifier::*,
    *,
};
use pawl_finality::election::Handoff;
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};
use pawl_store::{
    Batch, Entry, MemoryStore, Snapshot, Store, StoreError, StoreReader, StoreResult, Table,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const ACCOUNT_COUNT: u64 = 6;
pub const BALANCE: u64 = 1000;
pub const MINIMUM_STAKE: u64 = 100;
pub const EVIDENCE_TERMS: u64 = 2;
/// About 8 pending transfers, and a few blocks of the latest state in memory.
pub const SMALL_LIMITS: Limits = Limits { mempool_bytes: 4000, latest_state_bytes: 2000 };
const WAIT_STEP_BLOCKS: usize = 20;

#[derive(Clone, Copy)]
pub struct Limits {
    pub mempool_bytes: usize,
    pub latest_state_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { mempool_bytes: MEMPOOL_BYTES, latest_state_bytes: LATEST_STATE_BYTES }
    }
}

/// Counts written rows, and fails every batch once `remaining_batches` is used up.
pub struct CrashingStore {
    inner: MemoryStore,
    pub remaining_batches: AtomicUsize,
    pub written_rows: AtomicUsize,
}

impl StoreReader for CrashingStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.inner.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.inner.scan(table, start, limit)
    }
}

impl Store for CrashingStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        let remaining = self.remaining_batches.load(Relaxed).checked_sub(1);
        self.remaining_batches
            .store(remaining.ok_or(StoreError::io("the store", "crash"))?, Relaxed);
        self.written_rows.fetch_add(batch.writes.len(), Relaxed);
        self.inner.write(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        Ok(())
    }

    fn create_snapshot(&self) -> Snapshot {
        self.inner.create_snapshot()
    }
}

pub fn get_address(index: u64) -> Address {
    AccountKey::derive_test_key(index).get_address()
}

pub fn get_signing_key(index: u8) -> BlsSecretKey {
    BlsSecretKey::from_seed(&[index; 32])
}

pub fn get_public_key(index: u8) -> PublicKey {
    get_signing_key(index).get_public_key()
}

/// Account 0 owns the only stake, that of signing key 0.
pub fn create_genesis() -> Genesis {
    let create_account =
        |index| GenesisAccount { address: get_address(index), balance: Amount(BALANCE) };
    let owner = get_address(0);
    let registration = create_registration(&get_signing_key(0), &owner);
    Genesis {
        version: 1,
        name: "test".into(),
        parameters: Parameters {
            difficulty: 1,
            evidence_terms: EVIDENCE_TERMS,
            minimum_stake: Amount(MINIMUM_STAKE),
            ..Parameters::VERSION_1
        },
        accounts: (0..ACCOUNT_COUNT).map(create_account).collect(),
        stakes: vec![GenesisStake { owner, amount: Amount(500), registration }],
        ..Genesis::default()
    }
}

pub fn create_handoff(seated_keys: Vec<PublicKey>, absent_keys: Vec<PublicKey>) -> Handoff {
    let parameters = Parameters { evidence_terms: EVIDENCE_TERMS, ..Parameters::default() };
    Handoff { seated_keys, absent_keys, version: 1, parameters, ..Handoff::default() }
}

pub fn create_lock(key_index: u8, owner: u64, amount: u64) -> Action {
    let registration = create_registration(&get_signing_key(key_index), &get_address(owner));
    Action::LockStake { amount: Amount(amount), registration: Box::new(registration) }
}

pub fn create_unlock(key_index: u8) -> Action {
    Action::UnlockStake { public_key: get_public_key(key_index) }
}

pub struct Node {
    pub store: Arc<CrashingStore>,
    pub chain_id: Hash,
    pub dag: Dag,
    pub ledger: Ledger,
    pub mempool: Mempool,
    pub verifier: Verifier,
    pub checkpoint_height: u64,
    genesis: Genesis,
    limits: Limits,
    block_count: u32,
    now: Duration,
    rng: ChaCha8Rng,
}

impl Node {
    pub fn new(limits: Limits) -> Self {
        Self::from_genesis(create_genesis(), limits)
    }

    pub fn from_genesis(genesis: Genesis, limits: Limits) -> Self {
        let (inner, written_rows) = Default::default();
        let store = Arc::new(CrashingStore { inner, remaining_batches: 0.into(), written_rows });
        let (dag, ledger, mempool) = open(&store, &genesis, limits);
        let chain_id = genesis.compute_chain_id();
        let verifier = Verifier::new(Arc::new(Bls::default()), chain_id);
        Self {
            store,
            chain_id,
            dag,
            ledger,
            mempool,
            verifier,
            checkpoint_height: 0,
            genesis,
            limits,
            block_count: 0,
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(0),
        }
    }

    /// Restarts without updating the latest state or discarding dead blocks.
    pub fn reopen(&mut self) {
        (self.dag, self.ledger, self.mempool) = open(&self.store, &self.genesis, self.limits);
        self.now = Duration::ZERO;
    }

    pub fn restart(&mut self) {
        self.reopen();
        self.update();
    }

    pub fn sign(&self, sender: u64, nonce: u64, action: Action) -> Transaction {
        AccountKey::derive_test_key(sender).sign_transaction(&self.chain_id, nonce, action)
    }

    pub fn sign_transfer(
        &self,
        sender: u64,
        nonce: u64,
        recipient: u64,
        amount: u64,
    ) -> Transaction {
        let (recipient, amount) = (get_address(recipient), Amount(amount));
        self.sign(sender, nonce, Action::Transfer { recipient, amount, memo: String::new() })
    }

    pub fn create_resume(&self, key_index: u8, suspended_term: u64) -> Action {
        let message = compute_resume_hash(&self.chain_id, suspended_term);
        let proof = Box::new(get_signing_key(key_index).sign_message(&message.0));
        Action::ResumeStake { public_key: get_public_key(key_index), suspended_term, proof }
    }

    /// Returns signatures on two checkpoints that differ only if `second_round` is not 0.
    pub fn create_evidence(&self, key_index: u8, second_round: u32) -> Action {
        let first =
            Checkpoint { height: 1, ..Checkpoint::create_genesis(self.chain_id, Hash::ZERO) };
        let second = Checkpoint { round: second_round, ..first.clone() };
        let sign = |checkpoint: &Checkpoint| {
            get_signing_key(key_index).sign_message(&checkpoint.compute_hash().0)
        };
        Action::SubmitEvidence(Box::new(DoubleSignEvidence {
            public_key: get_public_key(key_index),
            first_signature: sign(&first),
            second_signature: sign(&second),
            first,
            second,
        }))
    }

    pub fn submit(&mut self, transaction: &Transaction) -> Result<Admission, TransactionError> {
        let transactions = std::slice::from_ref(transaction);
        self.submit_batch(transactions, Origin::Client).remove(0)
    }

    pub fn prepare_submission(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
    ) -> Submission {
        self.mempool.prepare_submission(&self.ledger, transactions, origin, None).unwrap()
    }

    pub fn complete_submission(&mut self, submission: Submission) -> Vec<AdmissionResult> {
        self.mempool.complete_submission(&self.ledger, submission.verify(&self.verifier)).unwrap()
    }

    pub fn submit_batch(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
    ) -> Vec<AdmissionResult> {
        let submission = self.prepare_submission(transactions, origin);
        self.complete_submission(submission)
    }

    pub fn verify_body(&self, body: &[Transaction]) -> Result<(), TransactionError> {
        let body =
            self.mempool.get_index().prepare_body(&self.dag, Some(&self.ledger), body.to_vec())?;
        self.verifier.verify_body(body).map(drop)
    }

    pub fn observe_body(&mut self, body: &[Transaction]) {
        let body = VerifiedBody::from_trusted(body.to_vec());
        self.mempool.observe_body(&self.ledger, &body).unwrap();
    }

    pub fn select_transactions(&mut self, template: &BlockTemplate) -> Vec<Transaction> {
        let miner =
            mempool::MinerIdentity { miner_tag: self.rng.random(), seed: self.rng.random() };
        self.mempool
            .select_transactions(
                &self.dag,
                &mut self.ledger,
                &BlockPlan::new(&self.dag, template, miner, usize::MAX).unwrap(),
            )
            .unwrap()
    }

    /// Stores and returns the block that an honest miner with `miner_tag` would find.
    pub fn mine_block(&mut self, miner_tag: u32) -> Block {
        let template = self.dag.create_template().unwrap();
        let miner = mempool::MinerIdentity { miner_tag, seed: self.rng.random() };
        let transactions = self
            .mempool
            .select_transactions(
                &self.dag,
                &mut self.ledger,
                &BlockPlan::new(&self.dag, &template, miner, usize::MAX).unwrap(),
            )
            .unwrap();
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: template.parent.hash,
            height: template.parent.height + 1,
            references: template.references,
            transactions_root: compute_transactions_root(&transactions),
            miner_tag,
            timestamp_ms: 0,
            nonce: 0,
        };
        let block = Block { header, transactions };
        self.dag.insert_block(&block).unwrap().unwrap();
        block
    }

    /// Reads an excerpt after every other block, so that the models cover both readers.
    pub fn update(&mut self) {
        let Self { dag, ledger, mempool, .. } = self;
        match mempool.create_excerpt(dag, ledger, None).unwrap() {
            Some(excerpt) if dag.get_next_arrival_index() % 2 == 0 => {
                mempool.update(&excerpt, ledger)
            }
            _ => mempool.update(dag, ledger),
        }
        .unwrap();
        self.dag.discard_dead_blocks(&[]).unwrap();
    }

    /// Stores a block without updating the latest state.
    pub fn insert_block(
        &mut self,
        parent: Hash,
        references: &[Hash],
        body: &[Transaction],
    ) -> Hash {
        self.block_count += 1;
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent,
            height: self.dag.get_summary(&parent).unwrap().unwrap().header.height + 1,
            references: references.to_vec(),
            transactions_root: compute_transactions_root(body),
            // Each block has another miner.
            miner_tag: self.block_count.reverse_bits(),
            timestamp_ms: 0,
            nonce: 0,
        };
        let hash = header.compute_hash();
        self.dag.insert_block(&Block { header, transactions: body.to_vec() }).unwrap().unwrap();
        self.observe_body(body);
        hash
    }

    /// Adds `length` blocks to `parent`, of which the first holds `body`, and returns the last.
    pub fn extend(&mut self, parent: Hash, length: usize, body: &[Transaction]) -> Hash {
        let first = self.insert_block(parent, &[], body);
        let last = (1..length).fold(first, |parent, _| self.insert_block(parent, &[], &[]));
        self.update();
        last
    }

    /// Adds `length` empty blocks to the tip, and advances the clock by half a second for each.
    pub fn wait_blocks(&mut self, length: usize) {
        for start in (0..length).step_by(WAIT_STEP_BLOCKS) {
            let block_count = WAIT_STEP_BLOCKS.min(length - start);
            self.now += Duration::from_millis(500) * block_count as u32;
            self.dag.advance_clock(self.now).unwrap();
            self.extend(self.dag.get_tip().hash, block_count, &[]);
        }
    }

    /// Mines one block as an honest miner, and returns its body.
    pub fn mine(&mut self) -> Vec<Transaction> {
        let template = self.dag.create_template().unwrap();
        let body = self.select_transactions(&template);
        self.verify_body(&body).unwrap();
        self.insert_block(template.parent.hash, &template.references, &body);
        self.update();
        body
    }

    /// Finalizes without updating the latest state.
    pub fn finalize(&mut self, pivot: Hash, change: Option<&Handoff>) -> Option<StakeTable> {
        self.checkpoint_height += 1;
        let (height, mut batch) = (self.checkpoint_height, Batch::default());
        let table = self.ledger.finalize(&self.dag, height, &pivot, change, &mut batch).unwrap();
        self.dag.finalize(height, &pivot, None, &mut batch).unwrap();
        self.store.write(batch).unwrap();
        table
    }

    pub fn finalize_tip(&mut self) {
        self.finalize(self.dag.get_tip().hash, None);
        self.update();
    }

    /// Mines and finalizes a block that ends the term, and returns the keys of the stake table.
    pub fn end_term(&mut self, seated: &[u8], absent: &[u8]) -> Vec<PublicKey> {
        let get_keys = |indexes: &[u8]| indexes.iter().copied().map(get_public_key).collect();
        let change = create_handoff(get_keys(seated), get_keys(absent));
        self.mine();
        let table = self.finalize(self.dag.get_tip().hash, Some(&change)).unwrap();
        self.update();
        table.entries.iter().map(|entry| entry.public_key).collect()
    }

    pub fn get_state(&self, transaction: &Transaction) -> Option<TransactionState> {
        self.mempool.get_transaction_state(&self.ledger, &transaction.get_hash()).unwrap()
    }

    pub fn get_next_nonce(&self, sender: u64) -> u64 {
        self.mempool.get_next_nonce(&self.ledger, &get_address(sender)).unwrap()
    }

    pub fn is_final(&self, transaction: &Transaction) -> bool {
        matches!(self.get_state(transaction), Some(TransactionState::Final { .. }))
    }

    pub fn get_balance(&self, index: u64, view: StateView) -> u64 {
        self.ledger.get_account(&get_address(index), view).unwrap().balance.0
    }

    pub fn delete_rows(&self, table: Table) {
        let mut batch = Batch::default();
        for (key, _) in self.store.scan(table, &[], usize::MAX).unwrap() {
            batch.delete(table, &key);
        }
        self.store.write(batch).unwrap();
    }

    pub fn count_rows(&self, table: Table) -> usize {
        self.store.scan(table, &[], usize::MAX).unwrap().len()
    }
}

fn open(store: &Arc<CrashingStore>, genesis: &Genesis, limits: Limits) -> (Dag, Ledger, Mempool) {
    store.remaining_batches.store(usize::MAX, Relaxed);
    let chain_id = genesis.compute_chain_id();
    let dag = Dag::open(store.clone(), chain_id, &genesis.parameters, Duration::ZERO).unwrap();
    let seated_keys = [get_public_key(0)];
    let ledger = Ledger::open(store.clone(), genesis, &seated_keys, limits.latest_state_bytes);
    (dag, ledger.unwrap(), Mempool::open(store.clone(), limits.mempool_bytes).unwrap())
}
