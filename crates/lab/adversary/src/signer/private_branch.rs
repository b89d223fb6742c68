//! The unpublished block that colluding signers derive without a side channel.

use pawl_certificate::{Checkpoint, FORMAT_VERSION, Header, compute_receipts_root};
use pawl_chain::{compute_transactions_root, solve_work};

use super::MaliciousSigner;

impl MaliciousSigner {
    /// Returns `checkpoint`, which is for the next height, with an empty child of the final pivot
    /// block as its pivot block.
    pub(super) fn move_to_private_branch(&self, checkpoint: &Checkpoint) -> Checkpoint {
        let parent = self.engine.get_dag().get_checkpoint();
        let mut header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references: Vec::new(),
            transactions_root: compute_transactions_root(&[]),
            miner_tag: 0,
            timestamp_ms: 0,
            nonce: 0,
        };
        Checkpoint {
            pivot_hash: solve_work(&mut header, self.difficulty),
            pivot_height: header.height,
            block_count: 1,
            receipt_count: 0,
            receipts_root: compute_receipts_root(&[]),
            ..checkpoint.clone()
        }
    }
}
