//! Presents the checkpoints and the chain to the link manager.

use std::time::Duration;

use pawl_certificate::{BlockId, Committee, Hash, PublicKey};
use pawl_peers::{ChainView, UnknownBlock};
use pawl_store::StoreResult;

use crate::{ChainBackend, CheckpointChain, StakeStatus};

pub(crate) struct LinkView<'a, B>(pub &'a CheckpointChain, pub &'a B);

impl<B: ChainBackend> ChainView for LinkView<'_, B> {
    fn get_checkpoint_id(&self) -> (u64, Hash) {
        let context = self.0.election.get_context();
        (context.parent.height, context.parent_hash)
    }

    fn get_tip(&self) -> BlockId {
        self.1.get_tip()
    }

    fn get_committee(&self) -> &Committee {
        self.0.get_committee()
    }

    fn get_newest_committee_hash(&self) -> Hash {
        self.0.election.get_upcoming_committee().unwrap_or(self.0.get_committee()).get_hash()
    }

    fn is_member(&self, key: &PublicKey) -> bool {
        self.0.is_member(key)
    }

    fn is_staked(&self, key: &PublicKey) -> StoreResult<bool> {
        Ok(self.is_member(key) || self.1.get_stake_status(key)? != StakeStatus::Unstaked)
    }

    fn is_behind(&self) -> bool {
        self.0.is_behind()
    }

    fn get_unix_time(&self) -> Duration {
        self.0.wall_time
    }

    fn create_work_proof(&self) -> Vec<u8> {
        self.1.create_work_proof()
    }

    fn verify_work_proof(&self, proof: &[u8]) -> StoreResult<Option<UnknownBlock>> {
        self.1.verify_work_proof(proof)
    }
}
