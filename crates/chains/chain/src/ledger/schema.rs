//! Creates and upgrades the tables of the final state.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use indexmap::IndexMap;
use pawl_certificate::{PublicKey, Receipt};
use pawl_finality::receipt_tables::index_receipts;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use super::{Account, FinalReader, Stake, latest::LatestState};
use crate::{Genesis, InactiveStatus};

const METADATA_KEY: &[u8] = b"ledger/final";
/// Version of all tables of the ledger.
const STORE_VERSION: u16 = 2;
const GENESIS_BATCH_ROWS: usize = 1024;

/// Written with every checkpoint, after its version.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Metadata {
    pub checkpoint_height: u64,
    pub term: u64,
}

impl Metadata {
    /// Reads the metadata, after it has written the genesis state or upgraded the tables if needed.
    pub fn open(
        store: &Arc<dyn Store>,
        genesis: &Genesis,
        seated_keys: &[PublicKey],
    ) -> StoreResult<Self> {
        let Some(bytes) = store.get(Table::Metadata, METADATA_KEY)? else {
            return write_genesis(&**store, genesis, seated_keys);
        };
        let (version, fields) = bytes.split_at(bytes.len().min(size_of::<u16>()));
        match decode_value(Table::Metadata, METADATA_KEY, version)? {
            STORE_VERSION => decode_value(Table::Metadata, METADATA_KEY, fields),
            1 => {
                let (metadata, _): (Self, u64) =
                    decode_value(Table::Metadata, METADATA_KEY, fields)?;
                upgrade_version_1(store, metadata)
            }
            other => Err(StoreError::mismatch("the version of the ledger", other, STORE_VERSION)),
        }
    }

    pub fn add_to_batch(&self, batch: &mut Batch) {
        batch.put(Table::Metadata, METADATA_KEY, &(STORE_VERSION, self));
    }
}

/// Makes the accounts and stakes in `store` the final state at the start of `term`, and the latest one.
pub fn restore_ledger(store: &dyn Store, checkpoint_height: u64, term: u64) -> StoreResult<()> {
    let mut batch = Batch::default();
    LatestState::delete_rows(store, &mut batch)?;
    Metadata { checkpoint_height, term }.add_to_batch(&mut batch);
    store.write(batch)
}

/// The metadata is written last, so a restart repeats an interrupted call.
fn write_genesis(
    store: &dyn Store,
    genesis: &Genesis,
    seated_keys: &[PublicKey],
) -> StoreResult<Metadata> {
    let mut nonces = genesis.recovery.iter().flat_map(|recovery| &recovery.nonces).copied();
    for accounts in genesis.accounts.chunks(GENESIS_BATCH_ROWS) {
        let mut batch = Batch::default();
        for entry in accounts {
            let account = Account { balance: entry.balance, nonce: nonces.next().unwrap_or(0) };
            batch.put(Table::Accounts, &entry.address.0, &account);
        }
        store.write(batch)?;
    }
    let (mut batch, metadata) = (Batch::default(), Metadata::default());
    for entry in genesis.get_inactive_stakes() {
        let stake = Stake {
            suspended_term: (entry.status == InactiveStatus::Suspended).then_some(0),
            unlocked_term: (entry.status == InactiveStatus::Unlocked).then_some(0),
            is_forfeited: entry.status == InactiveStatus::Forfeited,
            suspended_amount: if entry.status == InactiveStatus::Suspended {
                entry.amount
            } else {
                Default::default()
            },
            // Restarts the lock, so that a recovery releases no stake early.
            last_seated_term: Some(0),
            ..Stake::new(entry.public_key, entry.owner, entry.amount)
        };
        batch.put(Table::Stakes, &entry.public_key.0, &stake);
    }
    for entry in &genesis.stakes {
        let key = entry.registration.public_key;
        let last_seated_term = seated_keys.contains(&key).then_some(0);
        let stake = Stake { last_seated_term, ..Stake::new(key, entry.owner, entry.amount) };
        batch.put(Table::Stakes, &key.0, &stake);
    }
    metadata.add_to_batch(&mut batch);
    store.write(batch)?;
    Ok(metadata)
}

/// In version 1, the accounts and the transaction index trail the receipts. Replays the difference.
fn upgrade_version_1(store: &Arc<dyn Store>, mut metadata: Metadata) -> StoreResult<Metadata> {
    const INDEXED_HEIGHT_KEY: &[u8] = b"ledger/indexed";
    let indexed_height = store.load(Table::Metadata, INDEXED_HEIGHT_KEY)?;
    let first_height = indexed_height.unwrap_or(metadata.checkpoint_height) + 1;
    let reader = FinalReader::new(store.clone());
    let (mut batch, mut accounts) = (Batch::default(), IndexMap::new());
    for (height, receipts) in reader.scan_receipts(first_height, u32::MAX as usize)? {
        index_receipts(height, &receipts, &mut batch);
        if height <= metadata.checkpoint_height {
            continue;
        }
        metadata.checkpoint_height = height;
        for Receipt { sender, recipient, amount, .. } in receipts {
            let account = accounts.entry(sender).or_insert(reader.get_account(&sender)?);
            *account = account.debit(amount);
            let account = accounts.entry(recipient).or_insert(reader.get_account(&recipient)?);
            *account = account.credit(amount);
        }
    }
    for (address, account) in accounts {
        batch.put(Table::Accounts, &address.0, &account);
    }
    for (key, mut bytes) in store.scan(Table::Stakes, &[], u32::MAX as usize)? {
        // These rows lack the last three fields.
        bytes.extend([0; 3 * size_of::<u64>()]);
        batch.put(Table::Stakes, &key, &decode_value::<Stake>(Table::Stakes, &key, &bytes)?);
    }
    batch.delete(Table::Metadata, INDEXED_HEIGHT_KEY);
    // The latest state is derived again, and deletes the rows that this key described.
    batch.delete(Table::Metadata, b"ledger/latest");
    metadata.add_to_batch(&mut batch);
    store.write(batch)?;
    Ok(metadata)
}
