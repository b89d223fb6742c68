//! The seed of a draw, which an attacker can neither search offline nor know early. Rule C20.
//!
//! The seed covers the proofs of round 0 only, whose proposers and messages the term fixes. It is complete
//! once they are denser than a third of the seats can make them, so an honest proof is among the last.
//! An attacker thus learns a candidate only while that height is open, and loses it by delaying the height.
//! `scripts/seed_candidates.py` calculates the effect of the constants.
//!
//! Beside a chain with real work, a term without such a seed uses a block's hash, so each candidate costs a block.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Checkpoint, Hash, Seats, StakeTable, hash_value};
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::{height_context::HeightContext, sortition::is_safe_for_any_seed};

/// The score rises on average if over 60% of the heights are decided in round 0.
const ROUND_0_SCORE: u64 = 2;
const LATER_ROUND_PENALTY: u64 = 3;
/// 201 of 300 seats reach it within any 300 heights, in which each seat proposes once.
const MAX_TARGET_SCORE: u64 = 64;
/// Each of these heights at most doubles the candidates per block. Their proofs hide the seed from a
/// miner with a private lead, unless it also proposes or delays all of them.
const RECENT_HEIGHT_COUNT: u64 = 8;
const STATE_KEY: &[u8] = b"election/v5/draw_seed";

/// The state of the current term. It is the default at each handoff, so a snapshot omits it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DrawSeed {
    score: u64,
    /// Covers the proofs since `score` was last 0.
    proof_hash: Hash,
    /// Covers the proofs of round 0 in the last `RECENT_HEIGHT_COUNT` heights up to the seed height.
    recent_proof_hash: Hash,
}

impl DrawSeed {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        Ok(store.load(Table::Metadata, STATE_KEY)?.unwrap_or_default())
    }

    /// Advances to `checkpoint`, the child in `context`.
    pub fn apply_checkpoint(
        &mut self,
        context: &HeightContext,
        checkpoint: &Checkpoint,
        batch: &mut Batch,
    ) {
        if !context.has_scored_seed() || !context.needs_vrf_proof() || self.is_complete(context) {
            return;
        }
        if checkpoint.round == 0 {
            if checkpoint.height + RECENT_HEIGHT_COUNT > context.get_seed_height() {
                self.recent_proof_hash = append_proof(self.recent_proof_hash, checkpoint);
            }
            self.score += ROUND_0_SCORE;
            self.proof_hash = append_proof(self.proof_hash, checkpoint);
        } else if self.score > LATER_ROUND_PENALTY {
            self.score -= LATER_ROUND_PENALTY;
        } else {
            (self.score, self.proof_hash) = (0, Hash::ZERO);
        }
        batch.put(Table::Metadata, STATE_KEY, self);
    }

    /// Returns the seed for a draw of `seat_count` seats from `stake_table`, and resets the state.
    /// `checkpoint` has the seed height. The seed is zero if the seats must keep their holders.
    pub fn take_seed(
        &mut self,
        context: &HeightContext,
        checkpoint: &Checkpoint,
        stake_table: &StakeTable,
        seat_count: Seats,
        batch: &mut Batch,
    ) -> Hash {
        if !context.has_scored_seed() {
            return checkpoint.seed;
        }
        let seed = if self.is_complete(context) {
            self.proof_hash
        } else if context.anchor.is_some() {
            // Only a chain that existed before pawl has real work. The built-in chain's blocks cost nothing.
            hash_value("pawl/work-seed", &(checkpoint.pivot_hash, self.recent_proof_hash))
        } else if is_safe_for_any_seed(stake_table, seat_count) {
            checkpoint.seed
        } else {
            tracing::warn!(
                height = checkpoint.height,
                "too few heights were decided in round 0 for a seed, so the next term keeps the seats"
            );
            Hash::ZERO
        };
        *self = Self::default();
        Self::delete_state(batch);
        seed
    }

    pub fn delete_state(batch: &mut Batch) {
        batch.delete(Table::Metadata, STATE_KEY);
    }

    fn is_complete(&self, context: &HeightContext) -> bool {
        self.score >= MAX_TARGET_SCORE.min(context.parameters.term_length / 2)
    }
}

fn append_proof(proof_hash: Hash, checkpoint: &Checkpoint) -> Hash {
    hash_value("pawl/seed-proof", &(proof_hash, checkpoint.vrf_proof))
}
