//! Verifies each body once, whichever links deliver it (rule S7).
//!
//! A header determines its body, so the verdict holds for every link, and any link may wait for it. A
//! verification outlives its link. Causing another thus takes a new header with valid work.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::{
    Transaction, TransactionError,
    verifier::{UnverifiedBody, VerifiedBody},
};
use pawl_gadget::{Priority, Verification};
use pawl_peers::ConnectionId;

use crate::{Context, Mirror};

/// 1.7 MiB. A replay of more blocks takes over two hours of all hash power at 2 blocks a second.
const MAX_REMEMBERED_VERDICTS: usize = 1 << 14;

pub(crate) struct BodyVerdict {
    pub(super) hash: Hash,
    /// The link that has delivered the body.
    pub(super) source: ConnectionId,
    pub(super) result: Result<VerifiedBody, TransactionError>,
}

#[derive(Default)]
pub(super) struct Verifications {
    /// When each verification started, and the transactions that the mempool regards as being verified.
    pending: BTreeMap<Hash, (Duration, Vec<Transaction>)>,
    /// Whether each verified block is valid. A peer can deliver it again unless it is stored.
    verdicts: BTreeMap<Hash, bool>,
    /// The keys of `verdicts`, oldest first.
    verdict_order: VecDeque<Hash>,
}

impl Verifications {
    /// Returns whether a verdict on the block `hash` will follow.
    pub fn is_pending(&self, hash: &Hash) -> bool {
        self.pending.contains_key(hash)
    }

    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.pending.values().map(|it| it.0).min()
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
        mirror: &Mirror,
        (source, hash): (ConnectionId, Hash),
        body: UnverifiedBody,
    ) {
        self.pending.insert(hash, (context.now, mirror.index.track_verification(&body)));
        for part in body.split_into_parts() {
            let (cost, verifier) = (part.estimate_cost(), mirror.verifier.clone());
            let verify_part =
                move || Some(BodyVerdict { hash, source, result: verifier.verify_part(part)? });
            context.start_verification(Verification::new(Priority::Chain, cost, verify_part));
        }
    }

    /// Frees the verdict on a block that is stored as live.
    pub fn forget_verdict(&mut self, hash: &Hash) {
        if self.verdicts.remove(hash).is_some() {
            let index = self.verdict_order.iter().rposition(|it| it == hash);
            index.map(|index| self.verdict_order.remove(index));
        }
    }

    /// Returns the transactions that the mempool has tracked for it.
    pub fn finish_verification(&mut self, verdict: &BodyVerdict) -> Vec<Transaction> {
        self.record_verdict(verdict.hash, verdict.result.is_ok());
        self.pending.remove(&verdict.hash).expect("a verdict answers a pending block").1
    }
}
