//! Indexes the MWEB kernels of the unfinalized blocks that release 0.3.0 stored without them.

use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};

use super::read_body;
use crate::RawBlock;

const MIGRATION_KEY: &[u8] = b"bitcoin/has-kernel-index";
/// The height of the newest final block whose kernels may not be indexed.
pub(crate) const UNINDEXED_HEIGHT_KEY: &[u8] = b"bitcoin/unindexed-kernel-height";

/// Runs once per store. It is idempotent, so an interrupted run is repeated.
pub(super) fn migrate_kernel_index(store: &dyn Store, unindexed_height: u64) -> StoreResult<()> {
    if store.load(Table::Metadata, MIGRATION_KEY)? == Some(true) {
        return Ok(());
    }
    for (key, _) in store.scan(Table::MirrorBlocks, &[], u32::MAX as usize)? {
        let block_hash: Hash = decode_value(Table::MirrorBlocks, &key, &key)?;
        let mut batch = Batch::default();
        for hash in read_body(store, &block_hash)?.iter().flat_map(RawBlock::list_kernel_hashes) {
            let mut block_hashes: Vec<Hash> =
                store.load(Table::MirrorTransactions, &hash.0)?.unwrap_or_default();
            if !block_hashes.contains(&block_hash) {
                block_hashes.push(block_hash);
                batch.put(Table::MirrorTransactions, &hash.0, &block_hashes);
            }
        }
        store.write(batch)?;
    }
    let mut batch = Batch::default();
    batch.put(Table::Metadata, UNINDEXED_HEIGHT_KEY, &unindexed_height);
    batch.put(Table::Metadata, MIGRATION_KEY, &true);
    store.write(batch)
}

#[cfg(test)]
mod tests {
    use bitcoin::{Network, consensus::serialize, constants::genesis_block};
    use pawl_store::MemoryStore;

    use super::*;

    /// Returns a block whose extension block has one kernel, and no input or output.
    fn create_block() -> RawBlock {
        let block = genesis_block(Network::Bitcoin);
        let coinbase = serialize(&block.txdata[0]);
        let (version, fields) = coinbase[..coinbase.len() - 4].split_at(4);
        let integration = [version, &[0, 8], fields, &[0; 5]].concat();
        let extension = [&[1][..], &[0; 165], &[1], &[0; 98]].concat();
        RawBlock(
            [serialize(&block.header), vec![2], coinbase, integration, extension].concat().into(),
        )
    }

    #[test]
    fn kernel_of_a_stored_block_is_indexed_once() {
        let (store, block): (&dyn Store, _) = (&MemoryStore::default(), create_block());
        let (block_hash, kernel_hash) =
            (block.compute_hash().unwrap(), block.list_kernel_hashes()[0]);
        for _ in 0..2 {
            let mut batch = Batch::default();
            batch.put(Table::MirrorBlocks, &block_hash.0, &());
            batch.put(Table::MirrorBodies, &block_hash.0, &block);
            batch.delete(Table::Metadata, MIGRATION_KEY);
            store.write(batch).unwrap();
            migrate_kernel_index(store, 0).unwrap();
            let block_hashes = store.load(Table::MirrorTransactions, &kernel_hash.0).unwrap();
            assert_eq!(block_hashes, Some(vec![block_hash]));
        }
    }
}
