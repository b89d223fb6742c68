//! The seed of a draw beside a chain with real work. Rule C20.
//!
//! Whoever delays proposals can compare any number of the seeds of rule C4. Here each further candidate
//! costs a block, and the proofs of a few fixed proposers hide the seed from a miner with a private lead.

use pawl_certificate::{Checkpoint, Hash, hash_value};
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::height_context::HeightContext;

/// Each of these heights at most doubles the candidates per block. An attacker with 20% of the seats
/// proposes all of them in one term of 400,000.
const PROOF_HEIGHT_COUNT: u64 = 8;
const PROOF_HASH_KEY: &[u8] = b"election/v5/proof_hash";

/// Only a chain that existed before pawl has real work. The built-in chain's blocks cost nothing.
fn is_seed_bound_to_work(context: &HeightContext) -> bool {
    context.get_version() >= 5 && context.anchor.is_some()
}

pub(crate) struct DrawSeed {
    /// The hash of the proofs that the current term has contributed so far.
    proof_hash: Hash,
}

impl DrawSeed {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        Ok(Self { proof_hash: store.load(Table::Metadata, PROOF_HASH_KEY)?.unwrap_or(Hash::ZERO) })
    }

    /// Advances to `checkpoint`, the child in `context`. Returns the seed, if that has the seed height.
    pub fn apply_checkpoint(
        &mut self,
        context: &HeightContext,
        checkpoint: &Checkpoint,
        batch: &mut Batch,
    ) -> Option<Hash> {
        let record = context.committee.get_record();
        let seed_height = record.first_height - 1 + context.parameters.term_length / 2;
        let distance = seed_height.checked_sub(checkpoint.height)?;
        if !is_seed_bound_to_work(context) {
            return (distance == 0).then_some(checkpoint.seed);
        }
        if distance >= PROOF_HEIGHT_COUNT {
            return None;
        }
        // The proof of a later round would be a choice among all proposers.
        let proof = (checkpoint.round == 0).then_some(checkpoint.vrf_proof);
        let proof_hash = hash_value("pawl/seed-proof", &(self.proof_hash, proof));
        self.proof_hash = if distance == 0 { Hash::ZERO } else { proof_hash };
        batch.put(Table::Metadata, PROOF_HASH_KEY, &self.proof_hash);
        (distance == 0).then(|| hash_value("pawl/work-seed", &(checkpoint.pivot_hash, proof_hash)))
    }
}
