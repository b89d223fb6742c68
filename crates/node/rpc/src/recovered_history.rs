//! The history of the halted chains that a recovered chain continues. Rules V9 and V10.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_api::{methods::GetRecovery, *};
use pawl_certificate::{
    Checkpoint, DepositProof, Hash, Receipt, RecoveredTree, RecoveryLink, RecoveryProof, encode,
    merkle::MerkleTree,
};
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table};

use crate::{
    engine_handle::QueryResult, freshness::create_error, history::report_absence,
    proofs::select_output, view::NodeView,
};

/// Rows per batch of an import.
const BATCH_ROW_COUNT: usize = 1 << 16;

/// Entry indexes are big-endian, so that they sort.
#[derive(BorshSerialize)]
enum Key {
    Info,
    Entry([u8; 8]),
    Receipts([u8; 8]),
    Transaction(Hash),
    /// The id of a genesis that continues no chain.
    FirstChainId,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    checkpoint: Checkpoint,
    transactions_hash: Hash,
    /// Its path in the newest link's tree.
    path: Vec<Hash>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    entry_index: u64,
    /// That of the transaction's first receipt.
    receipt_index: Option<u32>,
}

fn put_row(batch: &mut Batch, key: Key, value: &impl BorshSerialize) {
    batch.put(Table::RecoveredHistory, &encode(&key), value);
}

fn load_row<T: BorshDeserialize>(store: &dyn StoreReader, key: Key) -> StoreResult<T> {
    let key = encode(&key);
    let report_missing = || StoreError::corrupt_row(Table::RecoveredHistory, &key, "it is missing");
    store.load(Table::RecoveredHistory, &key)?.ok_or_else(report_missing)
}

/// Returns what [`store_recovery_info`] has stored, or that the chain continues no other.
pub fn load_recovery_info(store: &dyn StoreReader) -> StoreResult<RecoveryInfo> {
    Ok(store.load(Table::RecoveredHistory, &encode(&Key::Info))?.unwrap_or_default())
}

/// With `info.has_history`, [`store_recovered_entries`] must have succeeded.
pub fn store_recovery_info(store: &dyn Store, info: &RecoveryInfo) -> StoreResult<()> {
    let mut batch = Batch::default();
    put_row(&mut batch, Key::Info, info);
    store.write(batch)
}

/// Records that the genesis with `chain_id` continues no chain.
pub fn store_first_chain_id(store: &dyn Store, chain_id: Hash) -> StoreResult<()> {
    let mut batch = Batch::default();
    put_row(&mut batch, Key::FirstChainId, &chain_id);
    store.write(batch)
}

/// Returns whether no chain precedes those of `info`. A history file of release 0.2.0 has only the
/// last halted chain.
pub fn has_first_chain(store: &dyn StoreReader, info: &RecoveryInfo) -> StoreResult<bool> {
    let Some(link) = info.links.first().filter(|link| link.tree.is_none()) else { return Ok(true) };
    let first_chain_id = store.load(Table::RecoveredHistory, &encode(&Key::FirstChainId))?;
    Ok(first_chain_id == Some(link.point.chain_id))
}

/// Stores the verified `entries`, which have `leaves`. Repeating it after a crash is safe.
pub fn store_recovered_entries<E: From<StoreError>>(
    store: &dyn Store,
    leaves: &[Hash],
    entries: impl Iterator<Item = Result<RecoveredEntry, E>>,
) -> Result<(), E> {
    let (tree, mut batch) = (MerkleTree::new(leaves.to_vec()), Batch::default());
    for (entry_index, entry) in (0u64..).zip(entries) {
        let RecoveredEntry { checkpoint, receipts, transaction_hashes } = entry?;
        let transactions_hash = RecoveredTree::hash_transactions(&transaction_hashes);
        let entry =
            Entry { checkpoint, transactions_hash, path: tree.get_path(entry_index as usize) };
        put_row(&mut batch, Key::Entry(entry_index.to_be_bytes()), &entry);
        put_row(&mut batch, Key::Receipts(entry_index.to_be_bytes()), &receipts);
        // The last write of a key wins, so a transaction gets the index of its first receipt.
        let transfers = (0..receipts.len() as u32)
            .rev()
            .map(|index| (receipts[index as usize].transaction_hash, Some(index)));
        for (hash, receipt_index) in
            transfers.chain(transaction_hashes.into_iter().map(|hash| (hash, None)))
        {
            put_row(&mut batch, Key::Transaction(hash), &Position { entry_index, receipt_index });
        }
        if batch.writes.len() >= BATCH_ROW_COUNT {
            store.write(std::mem::take(&mut batch))?;
        }
    }
    Ok(store.write(batch)?)
}

pub(crate) fn get_recovery(view: &NodeView, _: GetRecovery) -> QueryResult<RecoveryInfo> {
    Ok(load_recovery_info(&*view.snapshot)?)
}

fn require_history(
    view: &NodeView,
    info: &RecoveryInfo,
    subject: impl std::fmt::Display,
) -> Result<(), RpcError> {
    if info.has_history || info.links.is_empty() {
        return Ok(());
    }
    let message = format!(
        "{subject} may precede the recovery of this chain, and the node lacks that history; ask a node that has history.jsonl beside its genesis file"
    );
    Err(create_error(&view.status, ErrorCode::MissingRecoveryHistory, message))
}

fn report_unknown_first_chain(view: &NodeView, subject: impl std::fmt::Display) -> RpcError {
    let message = format!(
        "{subject} may be on an earlier chain than the node's history.jsonl, which release 0.2.0 wrote; ask a node that has first-genesis.json beside that file"
    );
    create_error(&view.status, ErrorCode::MissingRecoveryHistory, message)
}

/// Returns where the transaction with `hash` took effect on a halted chain, if it did.
pub(crate) fn find_position(view: &NodeView, hash: &Hash) -> QueryResult<Option<Position>> {
    let (info, subject) =
        (load_recovery_info(&*view.snapshot)?, format_args!("transaction {hash}"));
    require_history(view, &info, subject)?;
    let position =
        view.snapshot.load(Table::RecoveredHistory, &encode(&Key::Transaction(*hash)))?;
    if position.is_none() && !has_first_chain(&*view.snapshot, &info)? {
        return Err(report_unknown_first_chain(view, subject).into());
    }
    Ok(position)
}

/// Fails if the history may omit the transaction with `hash`, which is no transfer.
pub(crate) fn require_stake_history(view: &NodeView, hash: &Hash) -> QueryResult<()> {
    if load_recovery_info(&*view.snapshot)?.links.iter().all(|link| link.tree.is_some()) {
        return Ok(());
    }
    let message = format!(
        "transaction {hash} may have taken effect before a recovery by release 0.2.0, which kept only transfers; check it with `pawl stake show`"
    );
    Err(create_error(&view.status, ErrorCode::MissingRecoveryHistory, message).into())
}

/// As [`find_position`], for a transaction that the current chain does not know: `unknown_error` says so.
fn require_position(
    view: &NodeView,
    hash: &Hash,
    mut unknown_error: RpcError,
) -> QueryResult<Position> {
    if let Some(position) = find_position(view, hash)? {
        return Ok(position);
    }
    let links = load_recovery_info(&*view.snapshot)?.links;
    if links.iter().any(|link| link.tree.is_none()) {
        unknown_error.message += "; if it is a transfer from before a recovery, it had no effect and can have none, \
            but release 0.2.0 kept no other transactions in a recovery: check those with `pawl stake show`";
    } else if !links.is_empty() {
        unknown_error.message += "; if it was signed before the recovery of this chain, it had no effect and can have none";
    }
    Err(unknown_error.into())
}

fn load_entry(view: &NodeView, entry_index: u64) -> StoreResult<Entry> {
    load_row(&*view.snapshot, Key::Entry(entry_index.to_be_bytes()))
}

fn load_receipts(view: &NodeView, entry_index: u64) -> StoreResult<Vec<Receipt>> {
    load_row(&*view.snapshot, Key::Receipts(entry_index.to_be_bytes()))
}

pub(crate) fn get_transaction(
    view: &NodeView,
    transaction_hash: Hash,
    unknown_error: RpcError,
) -> QueryResult<TransactionInfo> {
    let position = require_position(view, &transaction_hash, unknown_error)?;
    let checkpoint = load_entry(view, position.entry_index)?.checkpoint;
    Ok(TransactionInfo {
        conflicting_transaction_hash: None,
        transaction_hash,
        status: TransactionStatus::Final,
        block_hash: None,
        checkpoint_height: Some(checkpoint.height),
        unfinalized_at_height: None,
        halted_chain_id: Some(checkpoint.chain_id),
    })
}

pub(crate) fn get_deposit_proof(
    view: &NodeView,
    hash: &Hash,
    output_index: Option<u32>,
    unknown_error: RpcError,
) -> QueryResult<DepositProof> {
    let Position { entry_index, receipt_index } = require_position(view, hash, unknown_error)?;
    let link = load_recovery_info(&*view.snapshot)?.links.pop().filter(|link| link.tree.is_some());
    let link = link.ok_or_else(|| {
        let message = format!("transaction {hash} is final on a chain that release 0.2.0 recovered; a node of that chain has its proof");
        create_error(&view.status, ErrorCode::MissingRecoveryHistory, message)
    })?;
    let first_index = receipt_index.ok_or_else(|| {
        report_absence(
            &view.status,
            ErrorCode::NotFound,
            format!("transaction {hash} is not a transfer"),
        )
    })?;
    let Entry { checkpoint, transactions_hash, path } = load_entry(view, entry_index)?;
    let receipts = load_receipts(view, entry_index)?;
    let entries = (0..).zip(&receipts).skip(first_index as usize);
    let entries = entries.map(|(index, receipt)| Ok((index, receipt.clone())));
    let index = select_output(view, entries, hash, output_index)?;
    let proof = DepositProof::create(RecoveryProof::wrap_checkpoint(checkpoint), &receipts, index);
    let recovery = Some(Box::new(RecoveryProof { link, entry_index, transactions_hash, path }));
    Ok(DepositProof { recovery, ..proof.expect("the index is that of a receipt") })
}

/// Returns the position before all deposits, those of the halted chains included.
pub(crate) fn create_first_cursor(view: &NodeView) -> QueryResult<Cursor> {
    let create_cursor = |chain_id: &Hash| Cursor::new(chain_id, 0, chain_id, 0);
    let (info, chain_id) = (load_recovery_info(&*view.snapshot)?, view.status.chain_id);
    let first_link = info.links.first().filter(|_| info.has_history);
    let cursor = create_cursor(first_link.map_or(&chain_id, |link| &link.point.chain_id));
    let mut error = match require_history(view, &info, "the first deposit") {
        Ok(()) if has_first_chain(&*view.snapshot, &info)? => return Ok(cursor),
        Ok(()) => report_unknown_first_chain(view, "the first deposit"),
        Err(error) => error,
    };
    error.message += ", or skip it with data.next_cursor";
    error.data.get_or_insert_default().next_cursor = Some(cursor);
    Err(error.into())
}

/// Returns the deposits after `cursor`, of a halted chain, up to the end of their checkpoint, each
/// with the cursor after it. Also returns the cursor after that checkpoint.
pub(crate) fn read_deposits(
    view: &NodeView,
    cursor: &Cursor,
) -> QueryResult<(Vec<(Deposit, Cursor)>, Cursor)> {
    let (info, chain_id) = (load_recovery_info(&*view.snapshot)?, view.status.chain_id);
    let refuse = |reason: String| Err(RpcError::for_parameter("cursor", reason).into());
    require_history(view, &info, "the cursor")?;
    let is_match = |link: &RecoveryLink| link.point.chain_id.0.starts_with(&cursor.chain_prefix);
    let Some(link_index) = info.links.iter().position(is_match) else {
        return refuse(format!("it belongs to another chain than {chain_id}"));
    };
    let (link, height) = (info.links[link_index], cursor.checkpoint_height);
    let first_index: u64 =
        info.links[..link_index].iter().map(|it| it.point.checkpoint_height).sum();
    let create_cursor = |checkpoint: &Checkpoint, checkpoint_hash: &Hash, count| {
        Cursor::new(&link.point.chain_id, checkpoint.height, checkpoint_hash, count)
    };
    let (mut next_height, mut skipped_count) = (height.saturating_add(1), 0);
    let mut is_on_history = height <= link.point.checkpoint_height;
    if is_on_history && height > 0 {
        let checkpoint = load_entry(view, first_index + height - 1)?.checkpoint;
        let count = cursor.receipt_count.min(checkpoint.receipt_count);
        is_on_history = *cursor == create_cursor(&checkpoint, &checkpoint.compute_hash(), count);
        if count < checkpoint.receipt_count {
            (next_height, skipped_count) = (height, count);
        }
    }
    if !is_on_history {
        return refuse(format!(
            "the recovery of chain {} has not kept its checkpoint {height}; check each deposit that you credited with pawl_getTransaction",
            link.point.chain_id
        ));
    }
    if next_height > link.point.checkpoint_height {
        let successor = link.compute_chain_id();
        return Ok((Vec::new(), Cursor::new(&successor, 0, &successor, 0)));
    }
    let entry_index = first_index + next_height - 1;
    let checkpoint = load_entry(view, entry_index)?.checkpoint;
    let hash = checkpoint.compute_hash();
    let receipts = (0..).zip(load_receipts(view, entry_index)?).skip(skipped_count as usize);
    let deposits = receipts.map(|(index, receipt)| {
        (Deposit::new(&checkpoint, index, receipt), create_cursor(&checkpoint, &hash, index + 1))
    });
    Ok((deposits.collect(), create_cursor(&checkpoint, &hash, checkpoint.receipt_count)))
}
