//! Checks a peer's claim to hold checkpoints, by requesting random blocks of them. Rule N10.

use std::{ops::RangeInclusive, time::Duration};

use borsh::BorshSerialize;
use pawl_certificate::{Checkpoint, Hash, hash_value};
use pawl_finality::retention::load_archived_heights;
use pawl_peers::ConnectionId;
use pawl_store::{StoreReader, StoreResult};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::pruner::load_checkpoint;
use crate::{CheckpointChain, Context, Message, RequestId, count_bytes};

/// The checkpoints that are drawn from each stored range, besides its oldest.
const RANDOM_SAMPLE_COUNT: usize = 3;
/// A response can be large, and is more often late than lost.
const RETRANSMIT_DELAY: Duration = Duration::from_secs(5);
/// The backend's own requests count up from 0.
const CHALLENGE_REQUEST_ID: RequestId = RequestId::MAX;

/// See [`crate::ChainBackend::create_history_challenges`].
pub(crate) type CreateChallenges<M> =
    fn(&dyn StoreReader, RangeInclusive<u64>, RequestId) -> StoreResult<Vec<[M; 2]>>;

pub(super) struct Challenger<M> {
    create_challenges: CreateChallenges<M>,
    rng: ChaCha8Rng,
}

/// The requests that a peer has yet to answer.
pub(super) struct Challenge<M> {
    /// Each with the length and the hash of its valid response.
    requests: Vec<(M, usize, Hash)>,
    send_at: Duration,
}

fn hash_response(response: &impl BorshSerialize) -> Hash {
    hash_value("pawl/history-challenge", response)
}

/// Returns the heights from that of the pivot block that `checkpoint` or a successor has made final. A repeated
/// pivot block (rule I5) may be the genesis or that of a snapshot, of which the node has no epoch.
fn list_pivot_heights(checkpoint: &Checkpoint, last_pivot_height: u64) -> RangeInclusive<u64> {
    checkpoint.pivot_height + u64::from(checkpoint.block_count == 0)..=last_pivot_height
}

impl<M: BorshSerialize + Clone> Challenger<M> {
    pub fn new(create_challenges: CreateChallenges<M>, random_seed: &[u8; 32]) -> Self {
        let rng = ChaCha8Rng::from_seed(hash_value("pawl/history-challenge-seed", random_seed).0);
        Self { create_challenges, rng }
    }

    /// Samples the stored checkpoints among `claimed_heights`. Returns `None` if there is none.
    pub fn create_challenge(
        &mut self,
        checkpoints: &CheckpointChain,
        claimed_heights: &RangeInclusive<u64>,
    ) -> StoreResult<Option<Challenge<M>>> {
        let (chain, store) = (&checkpoints.certificates, &*checkpoints.store);
        let mut ranges = load_archived_heights(store)?;
        ranges
            .push(chain.get_first_retained_height().max(1)..checkpoints.get_executed().height + 1);
        let mut requests = Vec::new();
        for range in ranges {
            let first_height = range.start.max(*claimed_heights.start());
            let last_height = (range.end - 1).min(*claimed_heights.end());
            if first_height > last_height {
                continue;
            }
            let last_pivot_height = load_checkpoint(chain, last_height)?.pivot_height;
            let random_heights = [(); RANDOM_SAMPLE_COUNT]
                .map(|()| self.rng.random_range(first_height..=last_height));
            for height in [first_height].into_iter().chain(random_heights) {
                let pivot_heights =
                    list_pivot_heights(&load_checkpoint(chain, height)?, last_pivot_height);
                for [request, response] in
                    (self.create_challenges)(store, pivot_heights, CHALLENGE_REQUEST_ID)?
                {
                    let hash = hash_response(&response);
                    if requests.iter().all(|(_, _, other_hash)| *other_hash != hash) {
                        requests.push((request, count_bytes(&response), hash));
                    }
                }
            }
        }
        Ok((!requests.is_empty()).then_some(Challenge { requests, send_at: Duration::ZERO }))
    }
}

impl<M: BorshSerialize + Clone> Challenge<M> {
    pub fn send_due_requests(&mut self, context: &mut Context<M>, connection: ConnectionId) {
        if context.now >= self.send_at {
            self.send_at = context.now + RETRANSMIT_DELAY;
            for (request, ..) in &self.requests {
                context.peers.send(connection, Message::Chain(request.clone()));
            }
        }
    }

    /// Returns whether `message` is the valid response to an open request, and then closes that.
    pub fn accept_response(&mut self, message: &M) -> bool {
        let byte_count = count_bytes(message);
        let is_answered = |(_, expected_count, expected_hash): &(M, usize, Hash)| {
            byte_count == *expected_count && hash_response(message) == *expected_hash
        };
        let index = self.requests.iter().position(is_answered);
        index.map(|index| self.requests.swap_remove(index)).is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.requests.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_pivot_block_is_not_sampled() {
        let chain = pawl_fixtures::TestChain::create_sample(1);
        let checkpoint = chain.get_certificate(1).checkpoint;
        assert_eq!(list_pivot_heights(&checkpoint, 9), 2..=9);
        let repetition = Checkpoint { block_count: 0, ..checkpoint };
        assert_eq!(list_pivot_heights(&repetition, 9), 3..=9);
        assert!(list_pivot_heights(&repetition, 2).is_empty());
    }
}
