//! Which signers are reachable, excluded or skipped as proposers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{Committee, MemberIndex, PublicKey, Seats};
use pawl_finality::WorkChain;
use pawl_store::StoreResult;

/// A failed proposer is skipped for about this many of its turns.
const SKIPPED_TURN_COUNT: u64 = 8;
/// Rule A10. In this time a member that has started opens its links and catches up.
pub(crate) const START_DURATION: Duration = Duration::from_secs(10);
/// Rule A9. A term does not end during a pause, so an exclusion also ends after this time.
pub(crate) const EXCLUSION_DURATION: Duration = Duration::from_secs(600);
/// The least time between two searches for evidence against the members.
const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct MemberTable {
    reachable: BTreeSet<PublicKey>,
    /// The part of `reachable` that the voter has not acted on.
    new_links: BTreeSet<PublicKey>,
    /// `None` before the first term.
    committee: Option<Arc<Committee>>,
    /// The seats of `reachable` in `committee`.
    reachable_seats: Seats,
    /// Members that have just started, each with the time until which it is skipped as a proposer.
    starting_members: BTreeMap<PublicKey, Duration>,
    /// Proposers whose round failed, oldest first, each with the height of its next attempt.
    failed_proposers: VecDeque<(PublicKey, u64)>,
    /// Members that evidence proves to have signed twice. They count as failed proposers for the term.
    double_signers: BTreeSet<PublicKey>,
    next_evidence_poll: Duration,
    /// Members that have sent something invalid, each with the time at which its exclusion ends.
    exclusions: BTreeMap<PublicKey, Duration>,
}

impl MemberTable {
    pub fn set_reachable(&mut self, member: PublicKey, is_reachable: bool) {
        let count_own_seats = |it: &Arc<Committee>| count_seats(it, [&member].into_iter());
        let seats = self.committee.as_ref().map_or(0, count_own_seats);
        if is_reachable {
            self.new_links.insert(member);
            self.reachable_seats += seats * Seats::from(self.reachable.insert(member));
        } else {
            self.new_links.remove(&member);
            self.reachable_seats -= seats * Seats::from(self.reachable.remove(&member));
        }
    }

    pub fn is_reachable(&self, member: &PublicKey) -> bool {
        self.reachable.contains(member)
    }

    /// Returns the members of `committee` that have got a link since the last call.
    pub fn take_new_links(&mut self, committee: &Committee) -> Vec<MemberIndex> {
        let keys = std::mem::take(&mut self.new_links);
        keys.iter().filter_map(|key| committee.find_member(key)).collect()
    }

    /// Returns the seats of the other members of the current committee that have a link.
    pub fn get_reachable_seats(&self) -> Seats {
        self.reachable_seats
    }

    /// Forgets those who are not in `committee`, which bounds every collection by its size.
    pub fn enter_term(&mut self, committee: &Arc<Committee>) {
        self.committee = Some(committee.clone());
        self.reachable_seats = count_seats(committee, self.reachable.iter());
        self.starting_members.retain(|key, _| committee.find_member(key).is_some());
        self.failed_proposers.retain(|(key, _)| committee.find_member(key).is_some());
        self.double_signers.clear();
        self.next_evidence_poll = Duration::ZERO;
        // A key that was compromised and then repaired must not stay excluded from every quorum.
        self.exclusions.clear();
    }

    /// Excludes `member` from `now` on. Returns false if it is already excluded.
    pub fn exclude_member(&mut self, member: PublicKey, now: Duration) -> bool {
        let is_new = !self.is_excluded(&member);
        self.exclusions.entry(member).or_insert(now + EXCLUSION_DURATION);
        is_new
    }

    pub fn is_excluded(&self, member: &PublicKey) -> bool {
        self.exclusions.contains_key(member)
    }

    pub fn expire_exclusions(&mut self, now: Duration) {
        self.exclusions.retain(|_, expires_at| now < *expires_at);
    }

    pub fn add_starting_member(&mut self, member: PublicKey, now: Duration) {
        self.starting_members.insert(member, now + START_DURATION);
    }

    pub fn is_starting(&self, member: &PublicKey, now: Duration) -> bool {
        self.starting_members.get(member).is_some_and(|end_time| now < *end_time)
    }

    pub fn is_failed_proposer(&self, member: &PublicKey, height: u64) -> bool {
        let mut entries = self.failed_proposers.iter();
        self.double_signers.contains(member)
            || entries.any(|(key, retry_height)| key == member && height < *retry_height)
    }

    /// Records a failed round.
    pub fn add_failed_proposer(&mut self, member: PublicKey, height: u64, committee: &Committee) {
        let (entries, member_count) =
            (&mut self.failed_proposers, committee.get_record().members.len() as u64);
        entries.retain(|(key, retry_height)| *key != member && height < *retry_height);
        entries.push_back((member, height + SKIPPED_TURN_COUNT * member_count));
        self.limit_failed_proposers(committee);
    }

    /// Adds the members against which `chain` has evidence. Only a few members see an equivocation
    /// themselves, and a round is skipped only if a quorum skips it. Rule A10.
    pub fn poll_double_signers(
        &mut self,
        now: Duration,
        chain: &dyn WorkChain,
        committee: &Committee,
    ) -> StoreResult<()> {
        if now < self.next_evidence_poll {
            return Ok(());
        }
        self.next_evidence_poll = now + EVIDENCE_POLL_INTERVAL;
        for member in &committee.get_record().members {
            let key = member.public_key;
            if !self.double_signers.contains(&key)
                && chain.has_double_sign_evidence(&key)?
                && member.seats <= self.count_markable_seats(committee)
            {
                self.double_signers.insert(key);
                self.limit_failed_proposers(committee);
            }
        }
        Ok(())
    }

    /// Failed proposers and double signers together hold less than a third of the seats: more failures
    /// than that have another cause. Returns the part of it that the double signers leave.
    fn count_markable_seats(&self, committee: &Committee) -> Seats {
        let max_seats = committee.get_total_seats() - committee.get_quorum();
        max_seats - count_seats(committee, self.double_signers.iter())
    }

    fn limit_failed_proposers(&mut self, committee: &Committee) {
        let max_seats = self.count_markable_seats(committee);
        let entries = &mut self.failed_proposers;
        entries.retain(|(key, _)| !self.double_signers.contains(key));
        while count_seats(committee, entries.iter().map(|(key, _)| key)) > max_seats {
            entries.pop_front();
        }
    }
}

pub(crate) fn count_seats<'a>(
    committee: &Committee,
    keys: impl Iterator<Item = &'a PublicKey>,
) -> Seats {
    let members = keys.filter_map(|key| committee.get_member(committee.find_member(key)?).ok());
    members.map(|member| member.seats).sum()
}
