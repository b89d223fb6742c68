//! Which collector a member asks.
//!
//! Each collector costs every member a signature per batch, so all members prefer the same ones: those
//! of the least rank in a shuffle of the term's seats.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_certificate::{Committee, PublicKey, hash_value};

use super::Route;
use crate::{Context, signing::Signing};

/// An overdue batch goes to this many further collectors. With a third of the seats faulty, all of
/// them are faulty once in 81 times, and the next hedge then tries others.
const HEDGE_COUNT: usize = 4;
/// A collector is not preferred for this long once another has completed its overdue batch. The penalty
/// grows fourfold with each consecutive failure: one may be this node's own delay, and must not divide
/// the members among collectors for long.
const MIN_FAILURE_PENALTY: Duration = Duration::from_secs(8);
const MAX_FAILURE_PENALTY: Duration = Duration::from_secs(600);
/// A penalty for more collectors than this ends the oldest, so that the members never spread over
/// the whole committee.
const MAX_PENALIZED_COLLECTORS: usize = 12;
/// Only this many members take the requests of others.
const CANDIDATE_COUNT: usize = MAX_PENALIZED_COLLECTORS + 1 + HEDGE_COUNT;
/// A member signs at their own rates for this many, since its routes may differ from theirs.
const SERVED_CANDIDATE_COUNT: usize = CANDIDATE_COUNT + 7;
/// The second serves the members that the first does not answer. A request that is passed on to the
/// first misses its scheduled round.
const PREFERRED_COUNT: usize = 2;

/// Holds for one term.
#[derive(Default)]
pub(super) struct CollectorChoice {
    /// The members, by rank. Empty until this node needs a collector.
    ranking: Vec<PublicKey>,
    /// When each penalty ends, oldest first.
    penalties: Vec<(PublicKey, Duration)>,
    /// The newest penalty of each collector that has not answered in time since, and its end.
    failures: BTreeMap<PublicKey, (Duration, Duration)>,
    /// How many candidates the next hedge skips.
    hedge_offset: usize,
    last_hedge_offset: usize,
}

impl CollectorChoice {
    pub fn is_in_use(&self) -> bool {
        !self.ranking.is_empty()
    }

    /// Returns `None` unless this node is the active one of a member.
    pub fn select_collector<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
    ) -> Option<(PublicKey, Route)> {
        self.list_candidates(context, signing).first().copied()
    }

    /// Returns whether an honest member can have a reason to ask this node. A faulty one could otherwise
    /// make every member a collector, and so cause a number of signatures that is quadratic in the members.
    pub fn is_eligible<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
    ) -> bool {
        self.list_candidates(context, signing).iter().any(|(_, route)| *route == Route::Local)
    }

    /// Returns whether `member` is among the first `SERVED_CANDIDATE_COUNT`, by rank, of those that have a route.
    pub fn is_candidate<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: &Signing,
        member: &PublicKey,
    ) -> bool {
        let has_route =
            |key: &&PublicKey| *key == member || find_route(context, signing, key).is_some();
        self.prepare_ranking(context, Some(signing)).is_some()
            && self
                .ranking
                .iter()
                .filter(has_route)
                .take(SERVED_CANDIDATE_COUNT)
                .any(|key| key == member)
    }

    /// Returns whether this node is among its own first `PREFERRED_COUNT` candidates.
    pub fn is_preferred<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
    ) -> bool {
        let candidates = self.list_candidates(context, signing);
        candidates.iter().take(PREFERRED_COUNT).any(|(_, route)| *route == Route::Local)
    }

    /// Returns further collectors to ask. Until one of them answers, each call returns others.
    pub fn select_hedges<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
        overdue: Route,
    ) -> Vec<Route> {
        let candidates = self.list_candidates(context, signing).into_iter().map(|(_, route)| route);
        let mut routes = Vec::from_iter(candidates.filter(|route| *route != overdue));
        let offset = self.hedge_offset.checked_rem(routes.len()).unwrap_or(0);
        routes.rotate_left(offset);
        routes.truncate(HEDGE_COUNT);
        (self.last_hedge_offset, self.hedge_offset) = (offset, offset + HEDGE_COUNT);
        routes
    }

    /// Records that another node has answered an overdue batch before `collector`.
    pub fn confirm_failure(&mut self, now: Duration, collector: PublicKey) {
        let previous = self.failures.get(&collector);
        if previous.is_none_or(|(_, end)| now >= *end) {
            let penalty =
                previous.map_or(MIN_FAILURE_PENALTY, |it| MAX_FAILURE_PENALTY.min(4 * it.0));
            self.failures.insert(collector, (penalty, now + penalty));
            self.add_penalty(collector, now + penalty);
        }
    }

    /// Records that the last hedge has succeeded, so that the next asks the same candidates.
    pub fn confirm_hedge(&mut self) {
        self.hedge_offset = self.last_hedge_offset;
    }

    /// Records that `collector` has answered a batch first.
    pub fn confirm_success(&mut self, collector: &PublicKey, is_overdue: bool) {
        self.hedge_offset = 0;
        if !is_overdue {
            self.failures.remove(collector);
        }
    }

    fn add_penalty(&mut self, collector: PublicKey, end: Duration) {
        let previous = self.penalties.extract_if(.., |(key, _)| *key == collector).last();
        self.penalties.push((collector, previous.map_or(end, |(_, time)| time.max(end))));
        self.penalties.drain(..self.penalties.len().saturating_sub(MAX_PENALIZED_COLLECTORS));
    }

    /// Returns `signing` if this node is the active one of a member.
    fn prepare_ranking<'a, M>(
        &mut self,
        context: &Context<M>,
        signing: Option<&'a Signing>,
    ) -> Option<&'a Signing> {
        let committee = context.checkpoints.get_committee();
        let signing = signing.filter(|Signing { voter, .. }| {
            !voter.is_standby() && committee.find_member(&voter.get_public_key()).is_some()
        })?;
        if self.ranking.is_empty() {
            self.ranking = rank_members(committee);
        }
        Some(signing)
    }

    /// Returns the first members that have a route, by rank, the penalized ones last.
    fn list_candidates<M: BorshSerialize + Clone>(
        &mut self,
        context: &Context<M>,
        signing: Option<&Signing>,
    ) -> Vec<(PublicKey, Route)> {
        let Some(signing) = self.prepare_ranking(context, signing) else { return Vec::new() };
        self.penalties.retain(|(_, end)| context.now < *end);
        let routes =
            self.ranking.iter().filter_map(|key| Some((*key, find_route(context, signing, key)?)));
        let mut candidates = Vec::from_iter(routes.take(CANDIDATE_COUNT));
        candidates.sort_by_key(|(key, _)| self.penalties.iter().position(|it| it.0 == *key));
        candidates
    }
}

/// Returns `None` for another member without a valid heartbeat.
fn find_route<M: BorshSerialize + Clone>(
    Context { lease_time, peers, .. }: &Context<M>,
    Signing { voter, heartbeats, .. }: &Signing,
    member: &PublicKey,
) -> Option<Route> {
    match *member == voter.get_public_key() {
        true => Some(Route::Local),
        false => heartbeats.find_active_link(peers, *lease_time, member).map(Route::Link),
    }
}

fn rank_members(committee: &Committee) -> Vec<PublicKey> {
    let record = committee.get_record();
    let mut seats = Vec::from_iter(record.seat_holders.iter().zip(0_u32..));
    seats.sort_by_cached_key(|(_, seat)| {
        hash_value("pawl/lease-collector", &(committee.get_hash(), seat))
    });
    let mut ranked_members = BTreeSet::new();
    let holders = seats.into_iter().filter(|(holder, _)| ranked_members.insert(**holder));
    holders.map(|(holder, _)| record.members[usize::from(*holder)].public_key).collect()
}
