//! Verifies the blocks of format version 1 against their hashes and the certificates.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use pawl_certificate::{Address, BlockId, Checkpoint, Hash, Header};
use pawl_chain::{Transaction, compute_transactions_root};
use pawl_store::{StoreError, StoreReader, StoreResult, Table};

use super::{certificates::load_certificate, check_row, load_row, visit_rows};

const STATE_KEY: &[u8] = b"dag/state";

/// An arrival index and a height.
type Link = (u64, u64);

/// The transactions of final blocks that are not transfers, by hash and checkpoint height, each with
/// the account whose nonce it uses.
pub(super) type StakeTransactions = BTreeMap<(Hash, u64), Option<Address>>;

#[derive(BorshDeserialize)]
struct BlockRecord {
    index: u64,
    hash: Hash,
    header: Header,
    transaction_count: u32,
    parent: u64,
    references: Vec<u64>,
    jump: Link,
    _first_child: Option<u64>,
    _next_sibling: Option<u64>,
    _dependent_count: u64,
    epoch: Option<Vec<u64>>,
    _mergers: Vec<Link>,
    pivot_merger: Option<Link>,
    _weight: u64,
    /// Two readings of the DAG's clock, and a duration between them.
    times: [u64; 3],
    checkpoint_height: Option<u64>,
}

#[derive(BorshDeserialize)]
struct DagState {
    _version: u16,
    clock: u64,
    next_index: u64,
    unfinalized_count: u64,
    checkpoint: BlockId,
    tip: BlockId,
    _required_block: Option<Hash>,
    _forced_height: u64,
    _is_fork_choice_stale: bool,
}

fn load_record(store: &dyn StoreReader, index: u64) -> StoreResult<BlockRecord> {
    load_row(store, Table::Blocks, &index.to_be_bytes())
}

fn load_pivot_record(store: &dyn StoreReader, height: u64) -> StoreResult<BlockRecord> {
    load_record(store, load_row(store, Table::Pivot, &height.to_be_bytes())?)
}

/// `checkpoint` is the newest executed one.
pub(super) fn verify_blocks(
    store: &dyn StoreReader,
    checkpoint: &Checkpoint,
) -> StoreResult<StakeTransactions> {
    let state: DagState = load_row(store, Table::Metadata, STATE_KEY)?;
    let (mut stake_transactions, mut final_count) = (StakeTransactions::new(), 0);
    let record_count = visit_rows(store, Table::Blocks, |key, record: BlockRecord| {
        let is_in_range = key == record.index.to_be_bytes()
            && record.index < state.next_index
            && record.times.iter().all(|time| *time <= state.clock);
        check_row(is_in_range, Table::Blocks, key, "an index or a time is out of range")?;
        verify_header(store, &record, checkpoint.chain_id)?;
        let transactions: Vec<Transaction> = store.load(Table::Bodies, key)?.unwrap_or_default();
        let has_body = transactions.len() == record.transaction_count as usize
            && compute_transactions_root(&transactions) == record.header.transactions_root;
        check_row(has_body, Table::Bodies, key, "it does not match transactions_root")?;
        let Some(height) = record.checkpoint_height else { return Ok(()) };
        final_count += 1;
        for transaction in transactions {
            let body = transaction.get_body();
            if !body.action.is_transfer() {
                let sender = body.action.uses_nonce().then_some(body.sender);
                stake_transactions.insert((transaction.get_hash(), height), sender);
            }
        }
        Ok(())
    })?;
    let is_consistent = state.checkpoint == checkpoint.get_pivot()
        && state.unfinalized_count == record_count - final_count
        && load_pivot_record(store, state.tip.height)?.hash == state.tip.hash
        && verify_final_blocks(store, checkpoint)? == final_count;
    check_row(is_consistent, Table::Metadata, STATE_KEY, "it contradicts the stored blocks")?;
    Ok(stake_transactions)
}

fn verify_header(store: &dyn StoreReader, record: &BlockRecord, chain_id: Hash) -> StoreResult<()> {
    let (key, header) = (record.index.to_be_bytes(), &record.header);
    let is_indexed = store.load(Table::BlockIndex, &record.hash.0)? == Some(record.index);
    check_row(is_indexed, Table::Blocks, &key, "BlockIndex does not point to it")?;
    if record.index == 0 {
        let is_genesis = record.hash == chain_id
            && (record.pivot_merger, record.checkpoint_height) == (Some((0, 0)), Some(0))
            && borsh::to_vec(header).is_ok_and(|bytes| bytes.iter().all(|byte| *byte == 0));
        return check_row(is_genesis, Table::Blocks, &key, "it is not the genesis block");
    }
    let mut is_valid = record.hash == header.compute_hash()
        && record.references.len() == header.references.len()
        && load_record(store, record.parent)?.hash == header.parent_hash
        && load_record(store, record.jump.0)?.header.height == record.jump.1;
    for (index, hash) in record.references.iter().zip(&header.references) {
        is_valid &= load_record(store, *index)?.hash == *hash;
    }
    check_row(is_valid, Table::Blocks, &key, "its hash or links do not match its header")
}

/// Follows the pivot chain through each certificate up to `newest`. Returns the number of blocks.
fn verify_final_blocks(store: &dyn StoreReader, newest: &Checkpoint) -> StoreResult<u64> {
    let (mut pivot, mut total_count) = (load_pivot_record(store, 0)?, 1);
    for height in 1..=newest.height {
        let checkpoint = load_certificate(store, height)?.checkpoint;
        let (mut is_valid, mut block_count) = (true, 0);
        for pivot_height in pivot.header.height + 1..=checkpoint.pivot_height {
            let parent_hash = pivot.hash;
            pivot = load_pivot_record(store, pivot_height)?;
            is_valid &= pivot.header.parent_hash == parent_hash;
            for index in pivot.epoch.iter().flatten().chain([&pivot.index]) {
                let record = load_record(store, *index)?;
                is_valid &= record.checkpoint_height == Some(height)
                    && record.pivot_merger == Some((pivot.index, pivot_height));
                block_count += 1;
            }
        }
        if !is_valid || (pivot.hash, block_count) != (checkpoint.pivot_hash, checkpoint.block_count)
        {
            let reason = format!("its blocks do not match the certificate at height {height}");
            return Err(StoreError::corrupt("the block DAG", reason));
        }
        total_count += u64::from(block_count);
    }
    Ok(total_count)
}
