//! The wire format of lease proofs.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, Signature, merkle::hash_pair};
use pawl_peers::{decode_list, lease::LeaseProof};

/// Upper bound on the steps from a request's hash to the signed root.
pub(super) const MAX_PATH_STEPS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum LeaseProofMessage {
    /// Asks for a proof of `hash`. `hop_count` nodes have passed on the request that caused this one.
    Request { hash: Hash, hop_count: u8 },
    /// From a member: asks the receiver to collect the signatures for `hash` itself.
    Collect { hash: Hash },
    /// From a collector: asks for a `Share` of `root`, with a height of at least `min_height`. It is repeated
    /// with a greater one if a checkpoint has divided the shares.
    Sign { root: Hash, min_height: u64 },
    /// After it had learned `root`, the sender's key had signed no checkpoint above `height`.
    Share { root: Hash, height: u64, signature: Signature },
    /// Answers `Request` or `Collect`.
    Answer(Box<LeaseAnswer>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseAnswer {
    pub hash: Hash,
    /// Leads from `hash` to the root that `proof` signs.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_PATH_STEPS>")]
    pub path: Vec<PathStep>,
    pub proof: LeaseProof,
}

/// A sibling in a Merkle tree. The trees of several nodes form one path, so it has no index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PathStep {
    Left(Hash),
    Right(Hash),
}

impl LeaseAnswer {
    pub(super) fn compute_root(&self) -> Hash {
        self.path.iter().fold(self.hash, |node, step| match step {
            PathStep::Left(sibling) => hash_pair(sibling, &node),
            PathStep::Right(sibling) => hash_pair(&node, sibling),
        })
    }
}
