//! A member's part as a collector: has the members sign the root of a batch, and aggregates their shares.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_certificate::{
    Committee, Hash, PublicKey, Seats, Signature, SignatureScheme, SignerSet, merkle::hash_pair,
};
use pawl_peers::{
    LEASE_DURATION,
    lease::{LeaseProof, SignedLease, get_seats, is_lease_weight, is_tagged_root},
};
use pawl_signer::compute_lease_hash;

use super::{
    LeaseProofMessage, LeaseVerdict, Outbox, PathStep, Route,
    batch::{Batch, RequestQueue},
    schedule::{FORWARDING_PERIOD, RENEWAL_PERIOD, Stage},
};
use crate::{
    Context, PAIRING_COST, Priority, Verification, gadget_verdict::GadgetVerdict, signing::Signing,
};

/// Between the scheduled rounds, a round starts no sooner than this many times the duration of the
/// previous one after its start. So the members sign less often when they are slow.
const ROUND_SPACING_FACTOR: u32 = 2;

/// The result of aggregating the shares of `root`: a valid proof, or the keys whose shares are invalid.
pub(crate) struct Aggregation {
    root: Hash,
    result: Result<LeaseProof, Vec<PublicKey>>,
}

pub(super) struct Share {
    pub route: Route,
    /// In the current committee.
    pub seats: Seats,
    pub height: u64,
    pub signature: Signature,
}

struct Round {
    batch: Batch,
    /// Leads from the root of `batch` to the tagged one.
    tag_step: PathStep,
    started_at: Duration,
    /// Each member's share of the greatest height.
    shares: BTreeMap<PublicKey, Share>,
    /// The `min_height` of the newest repeated request to each member.
    requested_heights: BTreeMap<PublicKey, u64>,
    is_aggregating: bool,
    has_new_share: bool,
}

#[derive(Default)]
pub(super) struct Collector {
    pub queue: RequestQueue,
    rounds: BTreeMap<Hash, Round>,
    /// The members that have sent an invalid share in this term.
    excluded_members: BTreeSet<PublicKey>,
    /// When the newest round started, and the earliest start of the next.
    spacing: Range<Duration>,
}

impl Collector {
    pub fn enter_term(&mut self, committee: &Committee) {
        self.excluded_members.clear();
        for (member, share) in self.rounds.values_mut().flat_map(|round| &mut round.shares) {
            share.seats = get_seats(committee, member);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.queue.is_empty()).then(|| self.queue.get_next_batch_time().max(self.spacing.end))
    }

    pub fn remove_expired_rounds(&mut self, now: Duration) {
        self.rounds.retain(|_, round| now < round.started_at + LEASE_DURATION);
    }

    pub fn add_share(&mut self, root: &Hash, member: PublicKey, share: Share) {
        if let Some(round) = self.rounds.get_mut(root)
            && !self.excluded_members.contains(&member)
            && round.shares.get(&member).is_none_or(|held| held.height < share.height)
        {
            round.shares.insert(member, share);
            round.has_new_share = true;
        }
    }

    /// Starts a round that is due. A member that hears fewer seats than a proof needs drops the batch:
    /// it may lack the heartbeats of every better collector, as may many others after a restart.
    pub fn start_due_round<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: &Signing,
        outbox: &mut Outbox,
    ) {
        let Context { now, lease_time, checkpoints, peers, .. } = context;
        if self.get_deadline().is_none_or(|deadline| *now < deadline) {
            return;
        }
        let batch = self.queue.take_batch(*now, None);
        let (committee, own_key) = (checkpoints.get_committee(), signing.voter.get_public_key());
        let seats = signing.heartbeats.count_contact_seats(peers, *lease_time, committee, &own_key);
        if !is_lease_weight(committee, seats) {
            return;
        }
        let earliest_start = self.queue.get_next_batch_time();
        self.spacing =
            *now..Stage::Collector.find_time_from(context, earliest_start, RENEWAL_PERIOD);
        let (root, tag_step) = tag_root(&batch.get_root());
        // The others have signed that height too, or are about to.
        let min_height =
            signing.voter.get_status().last_signed_height.max(checkpoints.get_executed().height);
        let members = peers
            .iter()
            .filter(|(_, peer)| peer.signer.is_some_and(|key| checkpoints.is_member(&key)));
        for route in members.map(|(link, _)| Route::Link(link)).chain([Route::Local]) {
            outbox.push_message(route, LeaseProofMessage::Sign { root, min_height });
        }
        let round = Round {
            batch,
            tag_step,
            started_at: *now,
            shares: BTreeMap::new(),
            requested_heights: BTreeMap::new(),
            is_aggregating: false,
            has_new_share: false,
        };
        self.rounds.entry(root).or_insert(round);
    }

    /// Aggregates each round that has enough shares of one height, or asks for more of that height.
    pub fn advance_rounds<M>(
        &mut self,
        context: &mut Context<M>,
        scheme: &Arc<dyn SignatureScheme>,
        has_new_height: bool,
        outbox: &mut Outbox,
    ) {
        let executed_height = context.checkpoints.get_executed().height;
        for (&root, round) in &mut self.rounds {
            if round.is_aggregating || !(std::mem::take(&mut round.has_new_share) || has_new_height)
            {
                continue;
            }
            let committee = context.checkpoints.get_committee().clone();
            let seats_by_height = round.count_seats_by_height(executed_height);
            let has_weight = |seats| is_lease_weight(&committee, seats);
            let Some((&height, _)) = seats_by_height.iter().find(|it| has_weight(*it.1)) else {
                if let Some((&height, _)) = seats_by_height.last_key_value()
                    && has_weight(seats_by_height.values().sum())
                {
                    round.repeat_requests(root, height, outbox);
                }
                continue;
            };
            let shares = round.shares.iter().filter(|(_, share)| share.height == height);
            let shares = Vec::from_iter(shares.map(|(key, share)| (*key, share.signature)));
            let scheme = scheme.clone();
            let aggregate = move || {
                let result = aggregate_shares(scheme, committee, root, height, &shares);
                GadgetVerdict::Lease(LeaseVerdict::Aggregated(Aggregation { root, result }))
            };
            round.is_aggregating = true;
            context.start_verification(Verification::for_gadget(
                Priority::Vote,
                3 * PAIRING_COST,
                aggregate,
            ));
        }
    }

    pub fn complete_aggregation(
        &mut self,
        now: Duration,
        Aggregation { root, result }: Aggregation,
        outbox: &mut Outbox,
    ) {
        let Some(mut round) = self.rounds.remove(&root) else { return };
        match result {
            Ok(proof) => {
                let Range { start, end } = &mut self.spacing;
                if round.started_at == *start {
                    let spacing =
                        (ROUND_SPACING_FACTOR * (now - *start)).max(FORWARDING_PERIOD / 2);
                    *end = (*start + spacing).min(*end);
                }
                outbox.push_answers(round.batch.iter_answers(&[round.tag_step], &proof));
            }
            // The keys add up to the identity, so no further attempt can succeed.
            Err(invalid_members) if invalid_members.is_empty() => {}
            Err(invalid_members) => {
                (round.is_aggregating, round.has_new_share) = (false, true);
                self.excluded_members.extend(invalid_members);
                self.rounds.insert(root, round);
                for round in self.rounds.values_mut() {
                    round.shares.retain(|member, _| !self.excluded_members.contains(member));
                }
            }
        }
    }
}

impl Round {
    /// Omits the heights above `executed_height`, which may never be certified.
    fn count_seats_by_height(&self, executed_height: u64) -> BTreeMap<u64, Seats> {
        let mut seats_by_height = BTreeMap::new();
        for share in self.shares.values().filter(|share| share.height <= executed_height) {
            *seats_by_height.entry(share.height).or_insert(0) += share.seats;
        }
        seats_by_height
    }

    /// Asks each member whose share is below `min_height` for another, once per height.
    fn repeat_requests(&mut self, root: Hash, min_height: u64, outbox: &mut Outbox) {
        for (member, share) in self.shares.iter().filter(|(_, share)| share.height < min_height) {
            if self.requested_heights.insert(*member, min_height) < Some(min_height) {
                outbox.push_message(share.route, LeaseProofMessage::Sign { root, min_height });
            }
        }
    }
}

/// Returns a parent of `root` that has the tag, and the step to it. Takes 256 hashes on average.
fn tag_root(root: &Hash) -> (Hash, PathStep) {
    let mut candidates = (0_u64..).map(|counter| {
        let mut sibling = Hash::ZERO;
        sibling.0[..8].copy_from_slice(&counter.to_le_bytes());
        (hash_pair(root, &sibling), PathStep::Right(sibling))
    });
    candidates.find(|(parent, _)| is_tagged_root(parent)).expect("the counter is unbounded")
}

/// Ignores the shares of keys outside `committee`.
fn aggregate_shares(
    scheme: Arc<dyn SignatureScheme>,
    committee: Arc<Committee>,
    root: Hash,
    height: u64,
    shares: &[(PublicKey, Signature)],
) -> Result<LeaseProof, Vec<PublicKey>> {
    let (mut signers, record) = (SignerSet::default(), committee.get_record());
    let (term, message) = (record.term, compute_lease_hash(&record.chain_id, &root, height));
    let shares = Vec::from_iter(shares.iter().filter_map(|(key, signature)| {
        signers.insert(committee.find_member(key)?);
        Some((key, *signature))
    }));
    let signatures = Vec::from_iter(shares.iter().map(|(_, signature)| *signature));
    let lease = scheme.aggregate_signatures(&signatures).map(|signature| {
        let proof = LeaseProof { term, height, signers, signature };
        SignedLease::new(proof, root, committee, scheme.clone())
    });
    lease.filter(SignedLease::verify_proof).map(|lease| lease.proof).ok_or_else(|| {
        let indexes = scheme.find_invalid_shares(&shares, &message);
        indexes.into_iter().map(|index| *shares[index].0).collect()
    })
}
