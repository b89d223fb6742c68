//! The final state and its history.
//!
//! A checkpoint normally costs one sequential write, its receipts. Accounts and the transaction
//! index are written in larger batches; a restart repeats the receipts that follow the last batch.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Hash, PublicKey, Receipt, StakeEntry, StakeTable, compute_receipts_root,
};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use super::{
    Account, Execution, Stake, TermChange,
    account_table::AccountTable,
    buffered_table::BufferedTable,
    epoch_quota::load_quota,
    execution::{Changes, Executor, State},
    load_epoch, require_stored,
    stored_body::stream_body,
};
use crate::{Action, Genesis, Parameters, dag::Dag};

const METADATA_KEY: &[u8] = b"ledger/final";
/// The checkpoint height up to which the transaction index is stored. Without it, that of `Metadata`.
const INDEXED_HEIGHT_KEY: &[u8] = b"ledger/indexed";
/// Version of all tables of the ledger.
const STORE_VERSION: u16 = 1;

/// Written together with the buffered rows.
#[derive(BorshSerialize, BorshDeserialize)]
struct Metadata {
    version: u16,
    checkpoint_height: u64,
    term: u64,
    /// The last term whose start released or suspended stake.
    last_adjusted_term: u64,
}

/// Where a transaction took effect.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct FinalPosition {
    pub checkpoint_height: u64,
    pub receipt_index: Option<u32>,
}

/// The effects of a possible next checkpoint.
struct Candidate {
    pivot: Hash,
    execution: Execution,
    changes: Changes,
    receipts: Vec<Receipt>,
    stake_transaction_hashes: Vec<Hash>,
}

pub(super) struct FinalState {
    store: Arc<dyn Store>,
    parameters: Parameters,
    metadata: Metadata,
    indexed_height: u64,
    accounts: AccountTable,
    positions: BufferedTable<32, FinalPosition>,
    stakes: BTreeMap<PublicKey, Stake>,
    candidate: Option<Candidate>,
    /// Whether the buffers hold a change that receipts do not describe.
    needs_flush: bool,
}

impl FinalState {
    pub fn open(
        store: Arc<dyn Store>,
        genesis: &Genesis,
        seated_keys: &[PublicKey],
    ) -> StoreResult<Self> {
        let metadata = match store.load(Table::Metadata, METADATA_KEY)? {
            Some(metadata) => metadata,
            None => write_genesis(&*store, genesis, seated_keys)?,
        };
        if metadata.version != STORE_VERSION {
            let version = metadata.version;
            return Err(StoreError::mismatch("the version of the ledger", version, STORE_VERSION));
        }
        let mut stakes = BTreeMap::new();
        for (key, value) in store.scan(Table::Stakes, &[], u32::MAX as usize)? {
            let stake: Stake = decode_value(Table::Stakes, &key, &value)?;
            stakes.insert(stake.public_key, stake);
        }
        let mut state = Self {
            parameters: genesis.parameters.clone(),
            indexed_height: store
                .load(Table::Metadata, INDEXED_HEIGHT_KEY)?
                .unwrap_or(metadata.checkpoint_height),
            accounts: AccountTable::new(&store),
            positions: BufferedTable::new(&store, Table::TransactionIndex),
            candidate: None,
            needs_flush: false,
            store,
            metadata,
            stakes,
        };
        state.replay_receipts()?;
        Ok(state)
    }

    fn replay_receipts(&mut self) -> StoreResult<()> {
        for (height, receipts) in self.scan_receipts(self.indexed_height + 1, u32::MAX as usize)? {
            if height > self.metadata.checkpoint_height {
                for Receipt { sender, recipient, amount, .. } in &receipts {
                    self.accounts.put(*sender, self.get_account(sender)?.debit(*amount));
                    self.accounts.put(*recipient, self.get_account(recipient)?.credit(*amount));
                }
                self.metadata.checkpoint_height = height;
            }
            self.index_receipts(height, &receipts);
        }
        Ok(())
    }

    fn index_receipts(&mut self, checkpoint_height: u64, receipts: &[Receipt]) {
        for (index, receipt) in (0..).zip(receipts) {
            let position = FinalPosition { checkpoint_height, receipt_index: Some(index) };
            self.positions.put(receipt.transaction_hash.0, position);
        }
    }

    pub fn execute(&mut self, dag: &Dag, pivot: &Hash) -> StoreResult<Execution> {
        let candidate = self.take_candidate(dag, pivot)?;
        Ok(self.candidate.insert(candidate).execution)
    }

    /// Rules L6 and L7.
    fn take_candidate(&mut self, dag: &Dag, pivot: &Hash) -> StoreResult<Candidate> {
        if let Some(candidate) = self.candidate.take().filter(|cached| cached.pivot == *pivot) {
            return Ok(candidate);
        }
        let mut executor = Executor::new(self);
        let (mut receipts, mut stake_transaction_hashes) = (Vec::new(), Vec::new());
        let blocks = list_blocks(dag, pivot)?;
        for (block_hash, quota) in &blocks {
            for transaction in stream_body(dag, block_hash)?.take(*quota) {
                let transaction = transaction?;
                let (transaction_hash, body) = (transaction.get_hash(), transaction.get_body());
                match (executor.apply(body)?, &body.action) {
                    (false, _) => {}
                    (true, Action::Transfer { recipient, amount, memo }) => {
                        receipts.push(Receipt {
                            transaction_hash,
                            sender: body.sender,
                            recipient: *recipient,
                            amount: *amount,
                            memo: memo.clone(),
                        });
                    }
                    (true, _) => stake_transaction_hashes.push(transaction_hash),
                }
            }
        }
        let execution = Execution {
            block_count: blocks.len() as u32,
            receipt_count: receipts.len() as u32,
            receipts_root: compute_receipts_root(&receipts),
        };
        let changes = executor.into_changes();
        Ok(Candidate { pivot: *pivot, execution, changes, receipts, stake_transaction_hashes })
    }

    pub fn finalize(
        &mut self,
        dag: &Dag,
        checkpoint_height: u64,
        pivot: &Hash,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let candidate = self.take_candidate(dag, pivot)?;
        for (address, account) in candidate.changes.accounts {
            self.accounts.put(address, account);
        }
        for (key, stake) in candidate.changes.stakes {
            batch.put(Table::Stakes, &key.0, &stake);
            self.stakes.insert(key, stake);
        }
        for hash in candidate.stake_transaction_hashes {
            let position = FinalPosition { checkpoint_height, receipt_index: None };
            batch.put(Table::TransactionIndex, &hash.0, &position);
            self.needs_flush = true;
        }
        if !candidate.receipts.is_empty() {
            batch.put(Table::Receipts, &checkpoint_height.to_be_bytes(), &candidate.receipts);
        }
        self.index_receipts(checkpoint_height, &candidate.receipts);
        self.metadata.checkpoint_height = checkpoint_height;
        Ok(())
    }

    /// Suspends, seats and releases stake, and returns the table for the next draw. Rule L12.
    pub fn start_term(
        &mut self,
        change: &TermChange,
        batch: &mut Batch,
    ) -> StoreResult<StakeTable> {
        let term = self.metadata.term + 1;
        self.metadata.term = term;
        self.needs_flush = true;
        for key in &change.absent_keys {
            if let Some(stake) = self.stakes.get_mut(key)
                && stake.suspended_term.is_none()
            {
                stake.suspended_term = Some(term - 1);
                batch.put(Table::Stakes, &key.0, stake);
                self.metadata.last_adjusted_term = term;
            }
        }
        for key in &change.seated_keys {
            if let Some(stake) = self.stakes.get_mut(key) {
                stake.last_seated_term = Some(term);
                batch.put(Table::Stakes, &key.0, stake);
            }
        }
        let evidence_terms = self.parameters.evidence_terms;
        let is_free = |_: &PublicKey, stake: &mut Stake| {
            stake.compute_release_term(evidence_terms).is_some_and(|release| release <= term)
        };
        for (key, stake) in self.stakes.extract_if(.., is_free).collect::<Vec<_>>() {
            self.accounts.put(stake.owner, self.get_account(&stake.owner)?.credit(stake.amount));
            batch.delete(Table::Stakes, &key.0);
            self.metadata.last_adjusted_term = term;
        }
        let create_entry =
            |stake: &Stake| StakeEntry { public_key: stake.public_key, amount: stake.amount };
        let drawable_stakes = self.stakes.values().filter(|stake| stake.is_drawable());
        Ok(StakeTable { entries: drawable_stakes.map(create_entry).collect() })
    }

    /// Moves the accounts to `batch` if they hold a change that a restart could not replay.
    pub fn flush_if_needed(&mut self, batch: &mut Batch) {
        if std::mem::take(&mut self.needs_flush) {
            self.flush_accounts(batch);
        }
    }

    /// Writes the buffers if they exceed `row_limit`. The batch of the last checkpoint is written.
    pub fn flush_above(&mut self, row_limit: usize) -> StoreResult<()> {
        if self.accounts.count_buffered_rows() + self.positions.count_buffered_rows() <= row_limit {
            return Ok(());
        }
        // A replay writes the same positions again, so only the accounts must be atomic.
        self.positions.flush_in_parts(|_, _| ())?;
        self.indexed_height = self.metadata.checkpoint_height;
        let mut batch = Batch::default();
        self.flush_accounts(&mut batch);
        self.store.write(batch)
    }

    fn flush_accounts(&mut self, batch: &mut Batch) {
        self.accounts.flush(batch);
        batch.put(Table::Metadata, METADATA_KEY, &self.metadata);
        batch.put(Table::Metadata, INDEXED_HEIGHT_KEY, &self.indexed_height);
    }

    pub fn get_last_adjusted_term(&self) -> u64 {
        self.metadata.last_adjusted_term
    }

    pub fn get_position(&self, hash: &Hash) -> StoreResult<Option<FinalPosition>> {
        self.positions.get(&hash.0)
    }

    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.stakes.values()
    }

    pub fn scan_receipts(
        &self,
        height: u64,
        limit: usize,
    ) -> StoreResult<Vec<(u64, Vec<Receipt>)>> {
        let entries = self.store.scan(Table::Receipts, &height.to_be_bytes(), limit)?;
        let decode = |(key, value): (Vec<u8>, Vec<u8>)| {
            let height = u64::from_be_bytes(decode_value(Table::Receipts, &key, &key)?);
            Ok((height, decode_value(Table::Receipts, &key, &value)?))
        };
        entries.into_iter().map(decode).collect()
    }
}

impl State for FinalState {
    fn get_account(&self, address: &Address) -> StoreResult<Account> {
        self.accounts.get(address)
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.stakes.get(key)
    }

    fn get_term(&self) -> u64 {
        self.metadata.term
    }

    fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }
}

fn write_genesis(
    store: &dyn Store,
    genesis: &Genesis,
    seated_keys: &[PublicKey],
) -> StoreResult<Metadata> {
    let mut batch = Batch::default();
    let mut accounts: Vec<_> = genesis.accounts.iter().collect();
    accounts.sort_unstable_by_key(|account| account.address);
    for entry in accounts {
        batch.put(Table::Accounts, &entry.address.0, &Account { balance: entry.balance, nonce: 0 });
    }
    for entry in &genesis.stakes {
        let key = entry.registration.public_key;
        let last_seated_term = seated_keys.contains(&key).then_some(0);
        let stake = Stake { last_seated_term, ..Stake::new(key, entry.owner, entry.amount) };
        batch.put(Table::Stakes, &key.0, &stake);
    }
    let metadata =
        Metadata { version: STORE_VERSION, checkpoint_height: 0, term: 0, last_adjusted_term: 0 };
    batch.put(Table::Metadata, METADATA_KEY, &metadata);
    store.write(batch)?;
    Ok(metadata)
}

/// Returns the blocks that a checkpoint at the live block `pivot` finalizes, in ledger order,
/// each with the quota of its epoch.
fn list_blocks(dag: &Dag, pivot: &Hash) -> StoreResult<Vec<(Hash, usize)>> {
    let checkpoint = dag.get_checkpoint();
    let mut blocks = Vec::new();
    let mut hash = *pivot;
    while hash != checkpoint.hash {
        let summary = dag.get_summary(&hash)?;
        let summary = summary.filter(|summary| summary.header.height > checkpoint.height);
        let parent_hash = require_stored(summary, "the live block", hash)?.header.parent_hash;
        let epoch = load_epoch(dag, &hash)?;
        let quota = load_quota(dag, &epoch, 0)?;
        blocks.extend(epoch.into_iter().rev().map(|block_hash| (block_hash, quota)));
        hash = parent_hash;
    }
    blocks.reverse();
    Ok(blocks)
}
