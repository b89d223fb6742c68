//! Verified transactions for which the mempool has no capacity, or whose nonce another unfinalized
//! transaction has, in the store by sender and nonce.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use pawl_certificate::{Address, Hash};
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};

use super::{client_queue::WaitingTransaction, expiry::CLIENT_ARRIVAL_HEIGHT};
use crate::Transaction;

const TABLE: Table = Table::OverflowTransactions;
/// The number of rows. A store without it may have rows that are keyed by a sequence number.
const COUNT_KEY: &[u8] = b"ledger/overflow";
const PAGE_ROWS: usize = 4096;
/// Upper bound on the rows of one sender and nonce that a lookup reads.
const MAX_LOOKUP_ROWS: usize = 16;

fn encode_prefix(sender: &Address, nonce: u64) -> Vec<u8> {
    [&sender.0[..], &nonce.to_be_bytes()].concat()
}

/// Transactions that use no nonce sort first, and hold up no sender.
fn get_owner(transaction: &Transaction) -> Address {
    let body = transaction.get_body();
    if body.action.uses_nonce() { body.sender } else { Address([0; 32]) }
}

fn get_sender_bucket(sender: &Address) -> [u8; 2] {
    [sender.0[0], sender.0[1]]
}

fn encode_key(transaction: &Transaction) -> Vec<u8> {
    let prefix = encode_prefix(&get_owner(transaction), transaction.get_body().nonce);
    [&prefix[..], &transaction.get_hash().0].concat()
}

/// A position in the table. The default is its start.
#[derive(Default)]
pub(super) struct Cursor(Vec<u8>);

impl Cursor {
    /// Moves past the rows of the current sender.
    pub fn skip_sender(&mut self) {
        self.0.truncate(size_of::<Address>());
        self.0.extend([u8::MAX; 8 + 32 + 1]);
    }

    /// Moves past the rows of `sender` below `nonce`, and never backward.
    pub fn skip_to_nonce(&mut self, sender: &Address, nonce: u64) {
        self.0 = encode_prefix(sender, nonce).max(std::mem::take(&mut self.0));
    }
}

pub(super) struct OverflowTable {
    store: Arc<dyn Store>,
    row_count: u64,
    /// An upper bound on the rows' nonces for each result of [`get_sender_bucket`], which spares most
    /// admissions a read. `None` until a table that had rows at the start has been empty.
    max_nonces: Option<HashMap<[u8; 2], u64>>,
    client_rows: ClientRows,
}

/// Counts the rows that hold clients' transactions.
#[derive(Default)]
struct ClientRows {
    total_count: u64,
    sender_counts: HashMap<Address, u64>,
}

impl ClientRows {
    fn load(store: &dyn Store) -> StoreResult<Self> {
        let (mut client_rows, mut start) = (Self::default(), Vec::new());
        let client_suffix = u64::from(CLIENT_ARRIVAL_HEIGHT).to_le_bytes();
        while let rows @ [.., (last_key, _)] = &store.scan(TABLE, &start, PAGE_ROWS)?[..] {
            for (key, _) in rows.iter().filter(|(_, value)| value.ends_with(&client_suffix)) {
                let (owner, ..): (Address, u64, Hash) = decode_value(TABLE, key, key)?;
                client_rows.add_row(owner);
            }
            start = [&last_key[..], &[0]].concat();
        }
        Ok(client_rows)
    }

    fn add_row(&mut self, owner: Address) {
        self.total_count += 1;
        *self.sender_counts.entry(owner).or_default() += 1;
    }

    fn remove_row(&mut self, owner: Address) {
        if let Entry::Occupied(mut count) = self.sender_counts.entry(owner) {
            self.total_count -= 1;
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl OverflowTable {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        let row_count = match store.load(Table::Metadata, COUNT_KEY)? {
            Some(row_count) => row_count,
            None => migrate_rows(&*store)?,
        };
        let client_rows = ClientRows::load(&*store)?;
        Ok(Self { store, row_count, max_nonces: (row_count == 0).then(HashMap::new), client_rows })
    }

    pub fn count_client_rows(&self) -> u64 {
        self.client_rows.total_count
    }

    pub fn count_client_rows_of(&self, sender: &Address) -> u64 {
        self.client_rows.sender_counts.get(sender).copied().unwrap_or(0)
    }

    pub fn has_client_row(&self, transaction: &Transaction) -> StoreResult<bool> {
        let row: Option<WaitingTransaction> = self.store.load(TABLE, &encode_key(transaction))?;
        Ok(row.is_some_and(|row| row.is_from_client()))
    }

    /// Makes the row of `transaction`, which exists and is not a client's, a client's.
    pub fn mark_client_row(&mut self, transaction: &Transaction) -> StoreResult<()> {
        let (mut batch, arrival_height) = (Batch::default(), CLIENT_ARRIVAL_HEIGHT.into());
        let waiting = WaitingTransaction { transaction: transaction.clone(), arrival_height };
        batch.put(TABLE, &encode_key(transaction), &waiting);
        self.client_rows.add_row(get_owner(transaction));
        self.store.write(batch)
    }

    pub fn count_rows(&self) -> u64 {
        self.row_count
    }

    pub fn contains_transaction(&self, transaction: &Transaction) -> StoreResult<bool> {
        Ok(self.row_count > 0 && self.store.get(TABLE, &encode_key(transaction))?.is_some())
    }

    /// Writes `batch` together with the row, unless the table has it.
    pub fn insert(&mut self, waiting: &WaitingTransaction, mut batch: Batch) -> StoreResult<()> {
        if self.contains_transaction(&waiting.transaction)? {
            if waiting.is_from_client() && !self.has_client_row(&waiting.transaction)? {
                self.mark_client_row(&waiting.transaction)?;
            }
            return Ok(());
        }
        if waiting.is_from_client() {
            self.client_rows.add_row(get_owner(&waiting.transaction));
        }
        if let Some(max_nonces) = &mut self.max_nonces {
            let bucket = get_sender_bucket(&get_owner(&waiting.transaction));
            let max_nonce = max_nonces.entry(bucket).or_default();
            *max_nonce = waiting.transaction.get_body().nonce.max(*max_nonce);
        }
        batch.put(TABLE, &encode_key(&waiting.transaction), waiting);
        self.write_batch(batch, self.row_count + 1)
    }

    /// Writes `batch` together with the deletion of a row that the table has.
    pub fn delete(&mut self, row: &WaitingTransaction, mut batch: Batch) -> StoreResult<()> {
        if row.is_from_client() {
            self.client_rows.remove_row(get_owner(&row.transaction));
        }
        batch.delete(TABLE, &encode_key(&row.transaction));
        self.write_batch(batch, self.row_count.saturating_sub(1))
    }

    fn write_batch(&mut self, mut batch: Batch, row_count: u64) -> StoreResult<()> {
        batch.put(Table::Metadata, COUNT_KEY, &row_count);
        self.row_count = row_count;
        if row_count == 0 {
            (self.max_nonces, self.client_rows) = (Some(HashMap::new()), ClientRows::default());
        }
        self.store.write(batch)
    }

    /// Returns the row at `cursor` and moves past it, or returns `None` and moves to the start.
    pub fn read_next(&self, cursor: &mut Cursor) -> StoreResult<Option<WaitingTransaction>> {
        let start = std::mem::take(&mut cursor.0);
        let row = if self.row_count > 0 { self.store.scan(TABLE, &start, 1)?.pop() } else { None };
        let Some((key, value)) = row else { return Ok(None) };
        cursor.0 = [&key[..], &[0]].concat();
        decode_value(TABLE, &key, &value).map(Some)
    }

    pub fn contains_nonce(&self, sender: &Address, nonce: u64) -> StoreResult<bool> {
        let may_have_row = self.max_nonces.as_ref().is_none_or(|max_nonces| {
            max_nonces.get(&get_sender_bucket(sender)).is_some_and(|max_nonce| nonce <= *max_nonce)
        });
        Ok(may_have_row && self.store.contains_prefix(TABLE, &encode_prefix(sender, nonce))?)
    }

    pub fn load_transaction(
        &self,
        sender: &Address,
        nonce: u64,
        hash: &Hash,
    ) -> StoreResult<Option<Transaction>> {
        let key = [&encode_prefix(sender, nonce)[..], &hash.0].concat();
        Ok(self.store.load(TABLE, &key)?.map(|it: WaitingTransaction| it.transaction))
    }

    /// Returns up to [`MAX_LOOKUP_ROWS`] transactions of `sender` with `nonce`.
    pub fn list_transactions(&self, sender: &Address, nonce: u64) -> StoreResult<Vec<Transaction>> {
        if !self.contains_nonce(sender, nonce)? {
            return Ok(Vec::new());
        }
        let prefix = encode_prefix(sender, nonce);
        let rows = self.store.scan(TABLE, &prefix, MAX_LOOKUP_ROWS)?;
        rows.iter()
            .take_while(|(key, _)| key.starts_with(&prefix))
            .map(|(key, value)| {
                Ok(decode_value::<WaitingTransaction>(TABLE, key, value)?.transaction)
            })
            .collect()
    }
}

/// Gives the rows that are keyed by a sequence number their present keys, and returns the number of
/// rows. A restart repeats it until the table is next changed.
fn migrate_rows(store: &dyn Store) -> StoreResult<u64> {
    loop {
        let (mut start, mut row_count, mut is_changed) = (Vec::new(), 0, false);
        while let rows @ [.., (last_key, _)] = &store.scan(TABLE, &start, PAGE_ROWS)?[..] {
            let mut batch = Batch::default();
            for (key, value) in rows.iter().filter(|(key, _)| key.len() == size_of::<u64>()) {
                let waiting: WaitingTransaction = decode_value(TABLE, key, value)?;
                batch.delete(TABLE, key);
                batch.put(TABLE, &encode_key(&waiting.transaction), &waiting);
            }
            if !batch.writes.is_empty() {
                is_changed = true;
                store.write(batch)?;
            }
            row_count += rows.len() as u64;
            start = [&last_key[..], &[0]].concat();
        }
        if !is_changed {
            return Ok(row_count);
        }
    }
}
