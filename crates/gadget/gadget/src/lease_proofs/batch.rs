//! Joins the requests of many peers into one hash.

use std::{mem, time::Duration};

use pawl_certificate::{Hash, merkle::MerkleTree};
use pawl_peers::lease::LeaseProof;

use super::{LeaseAnswer, PathStep, Route, message::MAX_PATH_STEPS};

/// The least time between two batches of one queue. It bounds a node's pairings and a member's signatures.
const BATCH_INTERVAL: Duration = Duration::from_millis(400);
/// An honest peer sends one request per `BATCH_INTERVAL`, and jitter can join two.
const MAX_QUEUED_REQUESTS: usize = 3;

#[derive(Default)]
pub(super) struct RequestQueue {
    requests: Vec<(Route, Hash)>,
    next_batch_at: Duration,
}

impl RequestQueue {
    /// Beyond `MAX_QUEUED_REQUESTS` of `route`, drops its oldest.
    pub fn push_request(&mut self, route: Route, hash: Hash) {
        let is_own = |(other, _): &(Route, Hash)| *other == route;
        if self.requests.iter().filter(|request| is_own(request)).count() == MAX_QUEUED_REQUESTS {
            let index = self.requests.iter().position(is_own).expect("the route has requests");
            self.requests.remove(index);
        }
        self.requests.push((route, hash));
    }

    pub fn remove_route(&mut self, route: Route) {
        self.requests.retain(|(other, _)| *other != route);
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn get_next_batch_time(&self) -> Duration {
        self.next_batch_at
    }

    /// Delays the next batch until `scheduled_at`, if that is within `BATCH_INTERVAL`.
    pub fn align_batch(&mut self, now: Duration, scheduled_at: Duration) {
        if scheduled_at <= now + BATCH_INTERVAL {
            self.next_batch_at = self.next_batch_at.max(scheduled_at);
        }
    }

    /// `nonce` becomes the last leaf.
    pub fn take_batch(&mut self, now: Duration, nonce: Option<Hash>) -> Batch {
        self.next_batch_at = now + BATCH_INTERVAL;
        let requests = mem::take(&mut self.requests);
        let leaves = Vec::from_iter(requests.iter().map(|(_, hash)| *hash).chain(nonce));
        Batch { leaf_count: leaves.len(), tree: MerkleTree::new(leaves), requests }
    }
}

pub(super) struct Batch {
    requests: Vec<(Route, Hash)>,
    leaf_count: usize,
    tree: MerkleTree,
}

impl Batch {
    pub fn get_root(&self) -> Hash {
        self.tree.get_root()
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Yields the answer to each request. `path` leads from this batch's root to that of `proof`.
    pub fn iter_answers<'a>(
        &'a self,
        path: &'a [PathStep],
        proof: &'a LeaseProof,
    ) -> impl Iterator<Item = (Route, LeaseAnswer)> + 'a {
        self.requests.iter().enumerate().filter_map(move |(index, &(route, hash))| {
            let path = Vec::from_iter(self.iter_steps(index).chain(path.iter().copied()));
            let answer = LeaseAnswer { hash, path, proof: proof.clone() };
            (answer.path.len() <= MAX_PATH_STEPS).then_some((route, answer))
        })
    }

    fn iter_steps(&self, index: usize) -> impl Iterator<Item = PathStep> {
        // An odd last node moves up without a sibling.
        let has_sibling = move |depth: &u32| ((index >> depth) ^ 1) << depth < self.leaf_count;
        let depths = (0..usize::BITS).filter(has_sibling);
        self.tree.get_path(index).into_iter().zip(depths).map(move |(sibling, depth)| {
            match (index >> depth) % 2 {
                1 => PathStep::Left(sibling),
                _ => PathStep::Right(sibling),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Signature, SignerSet, hash_value};
    use pawl_peers::ConnectionId;

    use super::*;

    #[test]
    fn path_of_each_request_leads_to_the_root() {
        let (signers, signature) = (SignerSet::default(), Signature([0; 96]));
        let proof = LeaseProof { term: 0, height: 0, signers, signature };
        for (request_count, nonce) in (1..20).flat_map(|it| [(it, None), (it, Some(Hash::ZERO))]) {
            let mut queue = RequestQueue::default();
            for index in 0..request_count {
                queue.push_request(Route::Link(ConnectionId(index)), hash_value("test", &index));
            }
            let batch = queue.take_batch(Duration::ZERO, nonce);
            let roots = batch.iter_answers(&[], &proof).map(|(_, answer)| answer.compute_root());
            assert_eq!(Vec::from_iter(roots), vec![batch.get_root(); request_count as usize]);
        }
    }
}
