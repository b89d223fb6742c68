//! The final receipts and their index by transaction, in one format for every work chain.
//!
//! A checkpoint's receipts are stored in chunks, which are subtrees of its Merkle tree. A page or a
//! proof therefore reads and verifies only its own chunks. Releases before 0.3.0 wrote one chunk of
//! any length.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Amount, BlockId, Checkpoint, Hash, Receipt, compute_receipts_root,
    merkle::{MerkleTree, compute_root},
};
use pawl_store::{Batch, StoreError, StoreReader, StoreResult, Table, decode_value};

/// A power of 2. A chunk has about 110 kB.
pub const CHUNK_LENGTH: usize = 1024;
/// Starts a chunk that is a list of [`OutputGroup`]. A list of receipts starts with its length, which is less.
const GROUPED_MARKER: [u8; 4] = [u8::MAX; 4];
/// Starts a chunk that is a list of [`BlockRun`].
const BLOCK_RUN_MARKER: [u8; 4] = (u32::MAX - 1).to_le_bytes();

/// Where a transaction took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalPosition {
    pub checkpoint_height: u64,
    /// The first of its receipts, which are consecutive. `None` if it has none.
    pub receipt_index: Option<u32>,
}

/// The Merkle root of each chunk of a checkpoint's receipts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRoots(pub Vec<Hash>);

impl ChunkRoots {
    pub fn new(receipts: &[Receipt]) -> Self {
        Self(receipts.chunks(CHUNK_LENGTH).map(compute_receipts_root).collect())
    }

    /// Equals [`compute_receipts_root`] of all receipts.
    pub fn compute_receipts_root(&self) -> Hash {
        compute_root(self.0.clone())
    }
}

/// The consecutive receipts of one transaction's outputs, with their common fields stored once.
#[derive(BorshSerialize, BorshDeserialize)]
struct OutputGroup {
    transaction_hash: Hash,
    sender: Address,
    memo: String,
    /// The index, recipient and amount of each.
    outputs: Vec<(u32, Address, Amount)>,
}

/// The consecutive receipts that name one block, or none.
type BlockRun = (Option<BlockId>, Vec<OutputGroup>);

impl OutputGroup {
    fn into_receipts(self, block: Option<BlockId>) -> impl Iterator<Item = Receipt> {
        let Self { transaction_hash, sender, memo, outputs } = self;
        outputs.into_iter().map(move |(index, recipient, amount)| Receipt {
            transaction_hash,
            sender,
            recipient,
            amount,
            memo: memo.clone(),
            output_index: Some(index),
            block: block.map(Box::new),
        })
    }
}

/// Returns `None` unless each of `receipts` has an `output_index`.
fn group_outputs(receipts: &[Receipt]) -> Option<Vec<OutputGroup>> {
    let groups = receipts.chunk_by(|a, b| {
        (a.transaction_hash, a.sender, &a.memo) == (b.transaction_hash, b.sender, &b.memo)
    });
    let create_group = |group: &[Receipt]| {
        let outputs = group.iter().map(|it| Some((it.output_index?, it.recipient, it.amount)));
        let outputs = outputs.collect::<Option<_>>()?;
        let Receipt { transaction_hash, sender, memo, .. } = group[0].clone();
        Some(OutputGroup { transaction_hash, sender, memo, outputs })
    };
    groups.map(create_group).collect()
}

/// Returns `None` unless each of `receipts` has an `output_index`.
fn group_blocks(receipts: &[Receipt]) -> Option<Vec<BlockRun>> {
    let create_run =
        |run: &[Receipt]| Some((run[0].block.as_deref().copied(), group_outputs(run)?));
    receipts.chunk_by(|a, b| a.block == b.block).map(create_run).collect()
}

fn create_chunk_key(checkpoint_height: u64, chunk_index: usize) -> Vec<u8> {
    [&checkpoint_height.to_be_bytes()[..], &(chunk_index as u32).to_be_bytes()].concat()
}

fn locate_chunk(checkpoint_height: u64, chunk_index: usize) -> (Table, Vec<u8>) {
    match chunk_index {
        0 => (Table::Receipts, checkpoint_height.to_be_bytes().into()),
        _ => (Table::ReceiptChunks, create_chunk_key(checkpoint_height, chunk_index)),
    }
}

/// Adds the `receipts` of one checkpoint, whose chunks have `roots`, and their index to `batch`.
pub fn write_receipts(
    checkpoint_height: u64,
    receipts: &[Receipt],
    roots: &ChunkRoots,
    batch: &mut Batch,
) {
    assert_eq!(roots.0.len(), receipts.len().div_ceil(CHUNK_LENGTH));
    for (chunk_index, chunk) in receipts.chunks(CHUNK_LENGTH).enumerate() {
        let (table, key) = locate_chunk(checkpoint_height, chunk_index);
        match chunk[0].output_index.and_then(|_| group_blocks(chunk)).as_deref() {
            Some([(None, groups)]) => batch.put(table, &key, &(GROUPED_MARKER, groups)),
            Some(runs) => batch.put(table, &key, &(BLOCK_RUN_MARKER, runs)),
            None => batch.put(table, &key, chunk),
        }
    }
    if roots.0.len() > 1 {
        batch.put(Table::ReceiptChunks, &create_chunk_key(checkpoint_height, 0), roots);
    }
    index_receipts(checkpoint_height, receipts, batch);
}

/// Adds to `batch` the deletion of the receipts of one checkpoint, and of their index.
pub fn delete_receipts(
    store: &dyn StoreReader,
    checkpoint_height: u64,
    batch: &mut Batch,
) -> StoreResult<()> {
    for receipt in load_receipts(store, checkpoint_height)? {
        batch.delete(Table::TransactionIndex, &receipt.transaction_hash.0);
    }
    batch.delete(Table::Receipts, &checkpoint_height.to_be_bytes());
    for chunk_index in 0..load_roots(store, checkpoint_height)?.len() {
        batch.delete(Table::ReceiptChunks, &create_chunk_key(checkpoint_height, chunk_index));
    }
    Ok(())
}

pub fn index_receipts(checkpoint_height: u64, receipts: &[Receipt], batch: &mut Batch) {
    let mut index = 0;
    for group in receipts.chunk_by(|a, b| a.transaction_hash == b.transaction_hash) {
        let position = FinalPosition { checkpoint_height, receipt_index: Some(index) };
        batch.put(Table::TransactionIndex, &group[0].transaction_hash.0, &position);
        index += group.len() as u32;
    }
}

/// Records a final transaction that has no receipt.
pub fn index_transaction(checkpoint_height: u64, hash: &Hash, batch: &mut Batch) {
    let position = FinalPosition { checkpoint_height, receipt_index: None };
    batch.put(Table::TransactionIndex, &hash.0, &position);
}

pub fn load_position(store: &dyn StoreReader, hash: &Hash) -> StoreResult<Option<FinalPosition>> {
    store.load(Table::TransactionIndex, &hash.0)
}

/// Returns no root if there is only one chunk.
fn load_roots(store: &dyn StoreReader, checkpoint_height: u64) -> StoreResult<Vec<Hash>> {
    let roots = store.load(Table::ReceiptChunks, &create_chunk_key(checkpoint_height, 0))?;
    Ok(roots.map_or_else(Vec::new, |ChunkRoots(roots)| roots))
}

fn load_chunk(store: &dyn StoreReader, height: u64, index: usize) -> StoreResult<Vec<Receipt>> {
    let (table, key) = locate_chunk(height, index);
    let bytes = match store.get(table, &key)? {
        Some(bytes) => bytes,
        None if index > 0 => return Err(StoreError::corrupt_row(table, &key, "it is missing")),
        None => return Ok(Vec::new()),
    };
    let runs: Vec<BlockRun> = match bytes.split_first_chunk() {
        Some((&GROUPED_MARKER, groups)) => vec![(None, decode_value(table, &key, groups)?)],
        Some((&BLOCK_RUN_MARKER, runs)) => decode_value(table, &key, runs)?,
        _ => return decode_value(table, &key, &bytes),
    };
    let expand_run =
        |(block, groups): BlockRun| groups.into_iter().flat_map(move |it| it.into_receipts(block));
    Ok(runs.into_iter().flat_map(expand_run).collect())
}

pub fn load_receipts(store: &dyn StoreReader, checkpoint_height: u64) -> StoreResult<Vec<Receipt>> {
    let first_chunk = load_chunk(store, checkpoint_height, 0)?;
    complete_receipts(store, checkpoint_height, first_chunk)
}

/// Appends the other chunks to `receipts`, which is a row of [`Table::Receipts`] without output indexes.
pub fn complete_receipts(
    store: &dyn StoreReader,
    checkpoint_height: u64,
    mut receipts: Vec<Receipt>,
) -> StoreResult<Vec<Receipt>> {
    if receipts.len() == CHUNK_LENGTH {
        for chunk_index in 1..load_roots(store, checkpoint_height)?.len() {
            receipts.extend(load_chunk(store, checkpoint_height, chunk_index)?);
        }
    }
    Ok(receipts)
}

/// Consecutive receipts of a checkpoint, verified against its `receipts_root`.
pub struct VerifiedChunk {
    first_index: usize,
    receipts: Vec<Receipt>,
    tree: MerkleTree,
    /// From the root of `tree` to `receipts_root`.
    upper_path: Vec<Hash>,
}

impl VerifiedChunk {
    /// Loads the chunk with the receipt at `index`.
    pub fn load(store: &dyn StoreReader, checkpoint: &Checkpoint, index: u32) -> StoreResult<Self> {
        let Checkpoint { height, receipt_count, receipts_root, .. } = *checkpoint;
        let mut roots = match receipt_count as usize > CHUNK_LENGTH {
            true => load_roots(store, height)?,
            false => Vec::new(),
        };
        roots.resize(roots.len().max(1), Hash::ZERO);
        let chunk_index = (index as usize / CHUNK_LENGTH).min(roots.len() - 1);
        let receipts = load_chunk(store, height, chunk_index)?;
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_hash).collect());
        roots[chunk_index] = tree.get_root();
        let (upper_tree, first_index) = (MerkleTree::new(roots), chunk_index * CHUNK_LENGTH);
        if upper_tree.get_root() != receipts_root || index as usize - first_index >= receipts.len()
        {
            let (table, key) = locate_chunk(height, chunk_index);
            let reason = format!("it has no receipt {index} under receipts_root {receipts_root}");
            return Err(StoreError::corrupt_row(table, &key, reason));
        }
        Ok(Self { first_index, receipts, tree, upper_path: upper_tree.get_path(chunk_index) })
    }

    /// Returns the receipt at `index` of the checkpoint, and its path to `receipts_root`.
    pub fn into_proof(mut self, index: u32) -> (Receipt, Vec<Hash>) {
        let offset = index as usize - self.first_index;
        (self.receipts.swap_remove(offset), [self.tree.get_path(offset), self.upper_path].concat())
    }
}

/// Returns the verified receipts of `checkpoint` from `first_index`, each with its index. A chunk is
/// read when the iterator reaches it.
pub fn iter_verified_receipts<'a>(
    store: &'a dyn StoreReader,
    checkpoint: &'a Checkpoint,
    first_index: u32,
) -> impl Iterator<Item = StoreResult<(u32, Receipt)>> + 'a {
    let mut receipts = Vec::new().into_iter();
    (first_index..checkpoint.receipt_count).map(move |index| {
        if receipts.len() == 0 {
            let mut chunk = VerifiedChunk::load(store, checkpoint, index)?;
            chunk.receipts.drain(..index as usize - chunk.first_index);
            receipts = chunk.receipts.into_iter();
        }
        Ok((index, receipts.next().expect("the chunk has the receipt at `index`")))
    })
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{hash_value, merkle::compute_path};
    use pawl_store::{MemoryStore, Store};

    use super::*;

    const HEIGHT: u64 = 7;

    /// Unless `is_chunked`, the receipts are stored as by release 0.2.0.
    fn store_receipts(count: u32, is_chunked: bool) -> (MemoryStore, Checkpoint, Vec<Receipt>) {
        let receipts = Vec::from_iter((0..count).map(|index| Receipt {
            transaction_hash: hash_value("transaction", &index),
            sender: Address([1; 32]),
            recipient: Address([2; 32]),
            amount: Amount(index.into()),
            memo: String::new(),
            output_index: None,
            block: None,
        }));
        let (store, mut batch) = (MemoryStore::default(), Batch::default());
        let roots = ChunkRoots::new(&receipts);
        match is_chunked {
            true => write_receipts(HEIGHT, &receipts, &roots, &mut batch),
            false => batch.put(Table::Receipts, &HEIGHT.to_be_bytes(), &receipts),
        }
        store.write(batch).unwrap();
        let checkpoint = Checkpoint {
            height: HEIGHT,
            receipt_count: count,
            receipts_root: compute_receipts_root(&receipts),
            ..Checkpoint::create_genesis(Hash::ZERO, Hash::ZERO)
        };
        assert_eq!(roots.compute_receipts_root(), checkpoint.receipts_root);
        (store, checkpoint, receipts)
    }

    #[test]
    fn both_formats_return_every_receipt_and_path_until_they_are_deleted() {
        for count in [1, 1023, 1024, 1025, 2048, 3073, 5000] {
            for is_chunked in [true, false] {
                let (store, checkpoint, receipts) = store_receipts(count, is_chunked);
                assert_eq!(load_receipts(&store, HEIGHT).unwrap(), receipts);
                let leaves = Vec::from_iter(receipts.iter().map(Receipt::compute_hash));
                for index in [0, count / 2, count - 1] {
                    let actual = iter_verified_receipts(&store, &checkpoint, index);
                    let expected = (0..).zip(receipts.iter().cloned()).skip(index as usize);
                    assert!(actual.map(Result::unwrap).eq(expected));
                    let chunk = VerifiedChunk::load(&store, &checkpoint, index).unwrap();
                    let path = compute_path(leaves.clone(), index as usize);
                    assert_eq!(chunk.into_proof(index), (receipts[index as usize].clone(), path));
                }
                let mut batch = Batch::default();
                delete_receipts(&store, HEIGHT, &mut batch).unwrap();
                store.write(batch).unwrap();
                assert!(Table::ALL.iter().all(|it| store.scan(*it, &[], 1).unwrap().is_empty()));
            }
        }
    }

    #[test]
    fn outputs_share_their_common_fields_and_ungrouped_ones_stay_readable() {
        let receipts = Vec::from_iter((0..2 * CHUNK_LENGTH as u32).map(|index| {
            Receipt {
                transaction_hash: hash_value("transaction", &(index / 5)),
                sender: Address([(index / 7) as u8; 32]),
                recipient: Address([index as u8; 32]),
                amount: Amount(index.into()),
                memo: format!("{:0110}", index / 11),
                output_index: Some(index % 5),
                block: (index % 400 > 90)
                    .then(|| BlockId { height: (index / 300).into(), hash: Hash([7; 32]) }.into()),
            }
        }));
        let (store, mut batch) = (MemoryStore::default(), Batch::default());
        write_receipts(HEIGHT, &receipts, &ChunkRoots::new(&receipts), &mut batch);
        // As release 0.3.0 has written it.
        let (table, key) = locate_chunk(HEIGHT, 1);
        batch.put(table, &key, &receipts[CHUNK_LENGTH..]);
        store.write(batch).unwrap();
        assert_eq!(load_receipts(&store, HEIGHT).unwrap(), receipts);
        let [grouped_bytes, ungrouped_bytes] = [0, 1].map(|index| {
            let (table, key) = locate_chunk(HEIGHT, index);
            store.get(table, &key).unwrap().unwrap().len()
        });
        assert!(grouped_bytes < ungrouped_bytes * 6 / 10, "{grouped_bytes} of {ungrouped_bytes}");
    }

    #[test]
    fn missing_or_exchanged_row_is_corruption() {
        let roots_row = (Table::ReceiptChunks, create_chunk_key(HEIGHT, 0));
        for (table, key) in [roots_row, locate_chunk(HEIGHT, 0), locate_chunk(HEIGHT, 2)] {
            for is_deleted in [true, false] {
                let ((store, checkpoint, receipts), mut batch) =
                    (store_receipts(3072, true), Batch::default());
                match is_deleted {
                    true => batch.delete(table, &key),
                    false => batch.put(table, &key, &receipts[1024..2048]),
                }
                store.write(batch).unwrap();
                let error = iter_verified_receipts(&store, &checkpoint, 0).find_map(Result::err);
                assert!(error.unwrap().is_corruption());
            }
        }
    }
}
