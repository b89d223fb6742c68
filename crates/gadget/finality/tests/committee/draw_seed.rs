//! The seeds that an attacker can choose among, if it decides the round of every height. Rules C4 and C20.

use std::{collections::BTreeSet, sync::Arc};

use pawl_certificate::{BlockId, Hash, Parameters, Signature, hash_value};
use pawl_finality::{
    ExecutionResult,
    election::{Election, create_genesis_committee},
};
use pawl_store::{Batch, MemoryStore, Store};

use crate::fixture::{CHAIN_ID, create_table};

const SEED_HEIGHT: u64 = 12;
const ANCHOR: Option<BlockId> = Some(BlockId { height: 0, hash: Hash::ZERO });

/// Each height and round has one proof. The node restarts at each height.
struct Term {
    version: u16,
    anchor: Option<BlockId>,
    /// Selects the proofs, and the blocks.
    proposer_keys: u8,
    fork: u8,
}

const TERM: Term = Term { version: 5, anchor: ANCHOR, proposer_keys: 0, fork: 0 };

impl Term {
    /// Returns the seed of the draw, if each height is decided in the round that `select_round` gives.
    fn compute_seed(&self, select_round: impl Fn(u64) -> u32) -> Hash {
        let parameters =
            Parameters { term_length: 2 * SEED_HEIGHT, seat_count: 6, ..Parameters::DEFAULT };
        let (store, table) = (Arc::new(MemoryStore::default()), create_table(&[1, 2]));
        let committee =
            Arc::new(create_genesis_committee(CHAIN_ID, self.version, 1, &parameters, &table));
        let open_election = || {
            let election = Election::open(store.clone(), parameters, committee.clone(), &table);
            election.unwrap().with_anchor(self.anchor)
        };
        for height in 1..=SEED_HEIGHT {
            let (mut election, round) = (open_election(), select_round(height));
            let mut proof = Signature::ZERO;
            proof.0[..32]
                .copy_from_slice(&hash_value("test", &(self.proposer_keys, height, round)).0);
            let pivot = BlockId { height, hash: hash_value("test", &(self.fork, height)) };
            let execution =
                ExecutionResult { block_count: 1, receipt_count: 0, receipts_root: Hash::ZERO };
            let checkpoint =
                election.get_context().create_checkpoint(pivot, execution, round, proof);
            let mut batch = Batch::default();
            election.apply_checkpoint(&checkpoint, None, &mut batch).unwrap();
            store.write(batch).unwrap();
        }
        open_election().get_upcoming_committee().unwrap().get_record().seed
    }

    /// Counts the seeds of 2,000 schedules, in which half of the heights take up to 300 rounds.
    fn count_seeds(&self) -> usize {
        let compute_seed = |index: u32| {
            self.compute_seed(|height| {
                let [first, second, ..] = hash_value("test", &(index, height)).0;
                u32::from(first % 2) * (1 + u32::from(second))
            })
        };
        BTreeSet::from_iter((0..2000).map(compute_seed)).len()
    }
}

#[test]
fn delayed_proposals_give_at_most_256_seeds_for_one_block_of_a_work_chain() {
    assert!((250..=256).contains(&TERM.count_seeds()));
}

#[test]
fn earlier_versions_and_the_built_in_chain_keep_the_seed_of_the_checkpoints() {
    for term in [Term { version: 4, ..TERM }, Term { anchor: None, ..TERM }] {
        assert!(term.count_seeds() > 1990);
        assert_eq!(term.compute_seed(|_| 0), Term { fork: 1, ..term }.compute_seed(|_| 0));
    }
}

#[test]
fn seed_depends_on_the_block_and_on_each_timely_proof() {
    assert_ne!(TERM.compute_seed(|_| 0), Term { fork: 1, ..TERM }.compute_seed(|_| 0));
    for timely_height in SEED_HEIGHT - 7..=SEED_HEIGHT {
        let select_round = |height| u32::from(height != timely_height);
        let other = Term { proposer_keys: 1, ..TERM };
        assert_ne!(TERM.compute_seed(select_round), other.compute_seed(select_round));
    }
}
