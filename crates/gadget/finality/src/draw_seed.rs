//! The seed of a draw, which an attacker can neither search offline nor know early. Rule C20.
//!
//! Each candidate for the seed contains a unique signature of an honest member, and an attacker obtains a
//! bounded number of candidates per round of agreement. There are two sources of such signatures:
//!
//! - The proofs of round 0, whose proposers and messages the term fixes. They give the seed once they are
//!   denser than a third of the seats can make them, so an honest proof is among the last.
//! - Otherwise the Sign signatures of a *seed group* on the term's first checkpoint. The checkpoint at the
//!   seed height must then have them as its `participation`, so no term ends without a seed.
//!
//! `scripts/seed_candidates.py` calculates the effect of the constants.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Checkpoint, Committee, Hash, SignerSet, hash_value};
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::height_context::HeightContext;

/// The score rises on average if over 60% of the heights are decided in round 0.
const ROUND_0_SCORE: u64 = 2;
const LATER_ROUND_PENALTY: u64 = 3;
/// 201 of 300 seats reach it within any 299 heights, in which no seat proposes twice.
const MAX_TARGET_SCORE: u64 = 64;
/// 20% of the seats hold all of this many sampled seats in one group of 2^32.
const GROUP_SAMPLE_COUNT: usize = 14;
/// With 99 of 300 seats down, 61% of the rounds have a group without one of them.
const GROUPS_PER_ROUND: u32 = 256;
/// The groups repeat after this many rounds, and are replaced each time that the rounds have doubled. So a
/// long pause yields few further candidates, and no set of absent members blocks every round.
const GROUP_PERIOD: u32 = 16;
const STATE_KEY: &[u8] = b"election/v5/draw_seed";

/// Yields the groups of members whose aggregate signature can give the seed in a checkpoint of `round`.
pub fn iter_seed_groups(committee: &Committee, round: u32) -> impl Iterator<Item = SignerSet> {
    let record = committee.get_record();
    let max_faulty_seats = committee.get_total_seats() - committee.get_quorum();
    let (generation, phase) = ((round / GROUP_PERIOD + 1).ilog2(), round % GROUP_PERIOD);
    (0..GROUPS_PER_ROUND).map(move |index| {
        let hash =
            hash_value("pawl/seed-group", &(record.seed, record.term, generation, phase, index));
        let (mut group, mut seat_count) = (SignerSet::default(), 0);
        for &sample in &hash.0.as_chunks().0[..GROUP_SAMPLE_COUNT] {
            let seat = usize::from(u16::from_be_bytes(sample)) % record.seat_holders.len();
            let member = record.seat_holders[seat];
            if seat_count <= max_faulty_seats && group.insert(member) {
                seat_count += record.members[usize::from(member)].seats;
            }
        }
        group
    })
}

/// The state of the current term. It is the default outside the heights with a proof, so a snapshot omits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DrawSeed {
    score: u64,
    /// Covers the proofs since `score` was last 0.
    proof_hash: Hash,
}

impl DrawSeed {
    pub(crate) fn open(store: &dyn Store) -> StoreResult<Self> {
        Ok(store.load(Table::Metadata, STATE_KEY)?.unwrap_or_default())
    }

    pub(crate) fn delete_state(batch: &mut Batch) {
        batch.delete(Table::Metadata, STATE_KEY);
    }

    pub(crate) fn is_complete(&self, term_length: u64) -> bool {
        self.score >= MAX_TARGET_SCORE.min(term_length / 2)
    }

    /// Returns the state after `checkpoint`, the child in `context`, and adds it to `batch`.
    pub(crate) fn compute_next(
        context: &HeightContext,
        checkpoint: &Checkpoint,
        batch: &mut Batch,
    ) -> Self {
        let Self { score, proof_hash } = context.draw_seed;
        if !context.has_scored_seed() {
            return context.draw_seed;
        }
        let next = if checkpoint.height == context.get_seed_height() {
            Self::default()
        } else if !context.needs_vrf_proof() {
            return context.draw_seed;
        } else if checkpoint.round == 0 {
            let proof_hash = hash_value("pawl/seed-proof", &(proof_hash, checkpoint.vrf_proof));
            Self { score: score + ROUND_0_SCORE, proof_hash }
        } else if score > LATER_ROUND_PENALTY {
            Self { score: score - LATER_ROUND_PENALTY, proof_hash }
        } else {
            Self::default()
        };
        batch.put(Table::Metadata, STATE_KEY, &next);
        next
    }

    /// Returns the seed of the draw at `checkpoint`, the child in `context`, which has the seed height.
    pub(crate) fn compute_seed(context: &HeightContext, checkpoint: &Checkpoint) -> Hash {
        match &checkpoint.participation {
            Some(participation) if context.needs_seed_group() => {
                hash_value("pawl/group-seed", &participation.signature)
            }
            _ if context.has_complete_score() => context.draw_seed.proof_hash,
            _ => checkpoint.seed,
        }
    }
}
