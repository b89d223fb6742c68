//! Verifies the receipts, transaction index, accounts and stakes of format version 1.

use std::{
    hash::{BuildHasher, RandomState},
    num::Wrapping,
};

use borsh::BorshDeserialize;
use pawl_certificate::{Address, PublicKey, Receipt, compute_receipts_root};
use pawl_chain::Genesis;
use pawl_store::{StoreError, StoreReader, StoreResult, Table};

use super::{
    blocks::StakeTransactions, certificates::load_certificate, check_row, load_row, visit_rows,
};

const METADATA_KEY: &[u8] = b"ledger/final";
const INDEXED_HEIGHT_KEY: &[u8] = b"ledger/indexed";

/// A checkpoint height and, for a transfer, a receipt index.
type Position = (u64, Option<u32>);

#[derive(BorshDeserialize)]
struct LedgerMetadata {
    _version: u16,
    /// The accounts lack the effects of later receipts.
    accounts_height: u64,
    term: u64,
    _last_adjusted_term: u64,
}

#[derive(BorshDeserialize)]
struct StakeRecord {
    public_key: PublicKey,
    owner: Address,
    amount: u64,
    /// When it was unlocked, suspended and last seated.
    terms: [Option<u64>; 3],
    _is_forfeited: bool,
}

/// A randomly weighted sum over accounts. It tests in constant memory that each nets to zero.
#[derive(Default)]
struct AccountChecksum {
    weights: RandomState,
    sum: Wrapping<u128>,
}

impl AccountChecksum {
    fn compute_term(&self, address: &[u8], amount: u64, nonce: u64) -> Wrapping<u128> {
        let apply_weight = |field: u8, value: u64| {
            Wrapping(u128::from(self.weights.hash_one((address, field))) * u128::from(value))
        };
        apply_weight(0, amount) + apply_weight(1, nonce)
    }

    fn add_values(&mut self, address: &[u8], amount: u64, nonce: u64) {
        self.sum += self.compute_term(address, amount, nonce);
    }

    fn subtract_values(&mut self, address: &[u8], amount: u64, nonce: u64) {
        self.sum -= self.compute_term(address, amount, nonce);
    }
}

/// Checks that each account's nonce, and its balance plus its stakes, follow from the history.
pub(super) fn verify_ledger(
    store: &dyn StoreReader,
    genesis: &Genesis,
    executed_height: u64,
    stake_transactions: &StakeTransactions,
) -> StoreResult<()> {
    let LedgerMetadata { accounts_height, term, .. } =
        load_row(store, Table::Metadata, METADATA_KEY)?;
    let indexed_height =
        store.load(Table::Metadata, INDEXED_HEIGHT_KEY)?.unwrap_or(accounts_height);
    let is_in_range = (indexed_height..=executed_height).contains(&accounts_height)
        && term == executed_height / genesis.parameters.term_length
        && store.scan(Table::Receipts, &(executed_height + 1).to_be_bytes(), 1)?.is_empty();
    check_row(is_in_range, Table::Metadata, METADATA_KEY, "it contradicts the executed height")?;

    let (mut checksum, mut position_count) = (AccountChecksum::default(), 0);
    for height in 1..=executed_height {
        for (index, receipt) in (0..).zip(load_receipts(store, height)?) {
            let Receipt { transaction_hash, sender, recipient, amount, .. } = receipt;
            let position: Option<Position> =
                store.load(Table::TransactionIndex, &transaction_hash.0)?;
            let is_valid = position
                .map_or(height > indexed_height, |position| position == (height, Some(index)));
            check_row(
                is_valid,
                Table::TransactionIndex,
                &transaction_hash.0,
                "it does not point to its receipt",
            )?;
            position_count += u64::from(position.is_some());
            if height <= accounts_height {
                checksum.subtract_values(&sender.0, amount.0, 0);
                checksum.add_values(&sender.0, 0, 1);
                checksum.add_values(&recipient.0, amount.0, 0);
            }
        }
    }
    for ((hash, height), sender) in stake_transactions {
        if store.load::<Position>(Table::TransactionIndex, &hash.0)? == Some((*height, None)) {
            position_count += 1;
            sender.inspect(|sender| checksum.add_values(&sender.0, 0, 1));
        }
    }
    let row_count = visit_rows(store, Table::TransactionIndex, |_, _: Position| Ok(()))?;
    if row_count != position_count {
        let reason = format!("it has {row_count} rows, expected {position_count}");
        return Err(StoreError::corrupt("the table TransactionIndex", reason));
    }
    verify_accounts(store, genesis, term, checksum)
}

fn load_receipts(store: &dyn StoreReader, height: u64) -> StoreResult<Vec<Receipt>> {
    let (key, checkpoint) = (height.to_be_bytes(), load_certificate(store, height)?.checkpoint);
    let receipts: Vec<Receipt> = store.load(Table::Receipts, &key)?.unwrap_or_default();
    let is_certified = receipts.len() == checkpoint.receipt_count as usize
        && compute_receipts_root(&receipts) == checkpoint.receipts_root;
    check_row(is_certified, Table::Receipts, &key, "it does not match receipts_root")?;
    Ok(receipts)
}

/// `checksum` holds the effects of all transactions.
fn verify_accounts(
    store: &dyn StoreReader,
    genesis: &Genesis,
    term: u64,
    mut checksum: AccountChecksum,
) -> StoreResult<()> {
    for account in &genesis.accounts {
        checksum.add_values(&account.address.0, account.balance.0, 0);
    }
    for stake in &genesis.stakes {
        checksum.add_values(&stake.owner.0, stake.amount.0, 0);
    }
    visit_rows(store, Table::Accounts, |address, (balance, nonce)| {
        checksum.subtract_values(address, balance, nonce);
        Ok(())
    })?;
    visit_rows(store, Table::Stakes, |key, stake: StakeRecord| {
        checksum.subtract_values(&stake.owner.0, stake.amount, 0);
        let is_valid =
            key == stake.public_key.0 && stake.terms.iter().all(|stored| *stored <= Some(term));
        check_row(is_valid, Table::Stakes, key, "its public_key or a term is wrong")
    })?;
    if checksum.sum.0 != 0 {
        let reason = "a balance, nonce or stake does not follow from the genesis and the receipts";
        return Err(StoreError::corrupt("the final state", reason));
    }
    Ok(())
}
