//! Blocks and their proof of work.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, Header, merkle};

use crate::{Transaction, fork_join::map_chunks};

/// The greatest `max_block_transaction_bytes` of any chain, which bounds messages.
pub const MAX_BLOCK_TRANSACTION_BYTES: usize = 3 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub transactions: Vec<Transaction>,
}

pub fn compute_transactions_root(transactions: &[Transaction]) -> Hash {
    let compute_root =
        |it: &[Transaction]| merkle::compute_root(it.iter().map(Transaction::get_hash).collect());
    // A chunk whose length is a power of 2 is a subtree.
    merkle::compute_root(map_chunks(transactions, 512, compute_root))
}

/// Returns whether `block_hash` meets `difficulty`, the expected number of hashes per block.
pub fn has_valid_work(block_hash: &Hash, difficulty: u64) -> bool {
    let prefix = block_hash.0.first_chunk().expect("a hash has more than 8 bytes");
    u64::from_be_bytes(*prefix) <= u64::MAX / difficulty
}

/// Increments `header.nonce` until the header meets `difficulty`, and returns its hash.
pub fn solve_work(header: &mut Header, difficulty: u64) -> Hash {
    loop {
        let hash = header.compute_hash();
        if has_valid_work(&hash, difficulty) {
            return hash;
        }
        header.nonce += 1;
    }
}
