//! A position in the certificate chain, with all that is needed to verify what follows it.

use pawl_certificate::{Checkpoint, Committee, Hash};
use serde::{Deserialize, Serialize};

/// The trust state of a [`DepositStream`](crate::DepositStream). Store it with the credits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCursor {
    pub chain_id: Hash,
    /// The newest checkpoint that has been delivered.
    pub checkpoint_height: u64,
    /// Its hash. Unknown only at the start of a trusted record's term, other than term 0.
    pub checkpoint_hash: Option<Hash>,
    /// The hash of the committee record for the next checkpoint. Nodes supply the record.
    pub committee_hash: Hash,
}

impl StreamCursor {
    /// Returns the position before the first checkpoint of the trusted `committee`.
    pub fn from_committee(committee: &Committee) -> Self {
        let (record, committee_hash) = (committee.get_record(), committee.get_hash());
        let genesis = Checkpoint::create_genesis(record.chain_id, committee_hash);
        Self {
            chain_id: record.chain_id,
            checkpoint_height: record.first_height.saturating_sub(1),
            checkpoint_hash: (record.term == 0).then(|| genesis.compute_hash()),
            committee_hash,
        }
    }

    /// Returns the position after the trusted `checkpoint`.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        Self {
            chain_id: checkpoint.chain_id,
            checkpoint_height: checkpoint.height,
            checkpoint_hash: Some(checkpoint.compute_hash()),
            committee_hash: checkpoint.next_committee_hash,
        }
    }
}
