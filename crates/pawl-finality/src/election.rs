//! Terms, participation and handoff, as a function of the executed checkpoints.

use std::sync::Arc;

use pawl_certificate::{Checkpoint, Committee, Hash, PublicKey, Seats, SignerSet, StakeTable};
use pawl_store::{Batch, Store, StoreResult};

/// Term `t` covers checkpoint heights `t * term_length + 1` to `(t + 1) * term_length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ElectionParameters {
    pub seat_count: Seats,
    pub cohort_count: u32,
    pub term_length: u64,
}

/// Apportions the seats of term 0 in proportion to genesis stake, by largest remainder.
pub fn create_genesis_committee(
    chain_id: Hash,
    parameters: &ElectionParameters,
    stake_table: &StakeTable,
) -> Committee {
    todo!()
}

/// What the last checkpoint of a term tells the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handoff {
    /// The members of the term that starts.
    pub seated_keys: Vec<PublicKey>,
    /// The members of the term that ends for which no checkpoint showed participation.
    pub absent_keys: Vec<PublicKey>,
}

/// All that agreement on the next height needs to know of the heights before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeightContext {
    /// The newest executed checkpoint.
    pub parent: Checkpoint,
    pub parent_hash: Hash,
    /// The committee for `parent.height + 1`.
    pub committee: Arc<Committee>,
    /// The hash of the committee for `parent.height + 2`.
    pub next_committee_hash: Hash,
    /// The members of `committee` whose participation this term's checkpoints have shown.
    pub credited_members: SignerSet,
}

pub struct Election {}

impl Election {
    /// Resumes from `store`, or starts at genesis.
    pub fn open(
        store: Arc<dyn Store>,
        parameters: ElectionParameters,
        genesis_committee: Arc<Committee>,
        genesis_stake: &StakeTable,
    ) -> StoreResult<Self> {
        todo!()
    }

    pub fn get_context(&self) -> &HeightContext {
        todo!()
    }

    /// Returns the next term's committee, from the middle of the current term.
    pub fn get_upcoming_committee(&self) -> Option<&Arc<Committee>> {
        todo!()
    }

    /// Returns the handoff that the child `checkpoint` causes, if it is the last of its term.
    pub fn get_handoff(&self, checkpoint: &Checkpoint) -> Option<Handoff> {
        todo!()
    }

    /// Advances to the child `checkpoint`. `stake_table` is the final stake after a handoff.
    pub fn apply_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        stake_table: Option<StakeTable>,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        todo!()
    }

    /// Returns the stake table that the draw for `term` reads.
    pub fn get_stake_table(&self, term: u64) -> StoreResult<Option<StakeTable>> {
        todo!()
    }
}
