//! Verifies each body once, whichever links deliver it (rule S7).
//!
//! A header determines its body, so the verdict holds for every link, and any link may wait for it. A
//! verification outlives its link. Causing another thus takes a new header with valid work.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::{
    Block, TransactionError,
    verifier::{UnverifiedBody, VerifiedBody},
};
use pawl_gadget::{Priority, Verification};
use pawl_peers::ConnectionId;

use super::download::Target;
use crate::{Context, Mirror};

/// 1.7 MiB. A replay of more blocks takes over two hours of all hash power at 2 blocks a second.
const MAX_REMEMBERED_VERDICTS: usize = 1 << 14;

pub(crate) struct BodyVerdict {
    pub(super) hash: Hash,
    pub(super) result: Result<VerifiedBody, TransactionError>,
}

pub(super) struct PendingBlock {
    pub block: Arc<Block>,
    /// The download that has delivered it first.
    pub source: (ConnectionId, Target),
    started_at: Duration,
    /// The transactions that the mempool regards as being verified.
    tracked_hashes: Vec<Hash>,
}

#[derive(Default)]
pub(super) struct Verifications {
    pending: BTreeMap<Hash, PendingBlock>,
    /// Whether each verified block that did not become live is valid. A peer can deliver it again.
    verdicts: BTreeMap<Hash, bool>,
    /// The keys of `verdicts`, oldest first.
    verdict_order: VecDeque<Hash>,
}

impl Verifications {
    /// Returns whether a verdict on the block `hash` will follow. It is then stored if it is valid.
    pub fn is_pending(&self, hash: &Hash) -> bool {
        self.pending.contains_key(hash)
    }

    /// Returns whether a pending block came from `connection`.
    pub fn has_source(&self, connection: ConnectionId) -> bool {
        self.pending.values().any(|pending| pending.source.0 == connection)
    }

    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.pending.values().map(|pending| pending.started_at).min()
    }

    /// Returns the stored blocks that the pending ones depend on.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = &Hash> {
        self.pending.values().flat_map(|pending| pending.block.header.iter_dependencies())
    }

    /// Returns whether the block `hash` is valid, if that is remembered.
    pub fn get_verdict(&self, hash: &Hash) -> Option<bool> {
        self.verdicts.get(hash).copied()
    }

    pub fn record_verdict(&mut self, hash: Hash, is_valid: bool) {
        if self.verdicts.insert(hash, is_valid).is_none() {
            self.verdict_order.push_back(hash);
        }
        if self.verdict_order.len() > MAX_REMEMBERED_VERDICTS {
            self.verdict_order.pop_front().map(|oldest| self.verdicts.remove(&oldest));
        }
    }

    /// Starts the jobs for `body`, which belongs to a block that is not pending.
    pub fn start_verification(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        source: (ConnectionId, Target),
        (hash, block): (Hash, Arc<Block>),
        body: UnverifiedBody,
    ) {
        let tracked_hashes = mirror.mempool.track_verification(&body);
        let pending = PendingBlock { block, source, started_at: context.now, tracked_hashes };
        self.pending.insert(hash, pending);
        for part in body.split_into_parts() {
            let (cost, verifier) = (part.estimate_cost(), mirror.verifier.clone());
            let verify_part =
                move || Some(BodyVerdict { hash, result: verifier.verify_part(part)? });
            context.start_verification(Verification::new(Priority::Chain, cost, verify_part));
        }
    }

    pub fn finish_verification(&mut self, mirror: &mut Mirror, hash: &Hash) -> PendingBlock {
        let pending = self.pending.remove(hash).expect("a verdict answers a pending block");
        mirror.mempool.untrack_verification(&pending.tracked_hashes);
        pending
    }
}
