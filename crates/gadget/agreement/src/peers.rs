//! What a voter remembers about other signers across heights.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use pawl_certificate::{Committee, MAX_SEATS, PublicKey, Seats};
use pawl_signer::Vote;

use super::{SignVote, ping::Pings};

/// A member gets at most one hint of each kind in this time, and none for being less far behind.
pub(super) const HINT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the hints within `HINT_INTERVAL`, which may also name signers that are not members.
const MAX_HINTS: usize = 4 * MAX_SEATS as usize;
/// A failed proposer is skipped for about this many of its turns.
const SUSPECTED_TURN_COUNT: u64 = 8;
/// Rule A9. A term does not end during a pause, so an exclusion also ends after this time.
pub(super) const EXCLUSION_DURATION: Duration = Duration::from_secs(600);

/// Where a member is, relative to this voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Hint {
    Ahead,
    Behind,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Peers {
    reachable: BTreeSet<PublicKey>,
    /// The part of `reachable` that the voter has not acted on.
    new_links: BTreeSet<PublicKey>,
    reachable_seats: Option<Seats>,
    /// Proposers whose round failed, oldest first, each with the height of its next attempt.
    suspects: VecDeque<(PublicKey, u64)>,
    /// Members that have sent something invalid, each with the time at which its exclusion ends.
    pub culprits: BTreeMap<PublicKey, Duration>,
    /// Each member's newest Prepare or Commit vote, not verified.
    pub newest_votes: BTreeMap<PublicKey, Vote>,
    /// Each member's first few distinct Sign votes at the greatest height, not verified.
    pub newest_signs: BTreeMap<PublicKey, Vec<SignVote>>,
    /// For each culprit that has sent conflicting Sign votes, the first height at which it did.
    pub evidence_heights: BTreeMap<PublicKey, u64>,
    pub pings: Pings,
    /// How far the recipients of retransmissions have rotated through the members.
    pub rotation_offset: usize,
    hinted: BTreeSet<(Hint, PublicKey)>,
    hints_expire_at: Duration,
}

impl Peers {
    pub fn set_reachable(&mut self, member: PublicKey, is_reachable: bool) {
        self.reachable_seats = None;
        for set in [&mut self.reachable, &mut self.new_links] {
            if is_reachable {
                set.insert(member);
            } else {
                set.remove(&member);
            }
        }
    }

    pub fn is_reachable(&self, member: &PublicKey) -> bool {
        self.reachable.contains(member)
    }

    pub fn take_new_links(&mut self) -> BTreeSet<PublicKey> {
        std::mem::take(&mut self.new_links)
    }

    /// Counts the seats of the other members of the current committee that have a link.
    pub fn count_reachable_seats(&mut self, committee: &Committee) -> Seats {
        *self.reachable_seats.get_or_insert_with(|| count_seats(committee, self.reachable.iter()))
    }

    /// Forgets those who are not in `committee`, which bounds every collection by its size.
    pub fn enter_term(&mut self, committee: &Committee) {
        let is_member = |key: &PublicKey| committee.find_member(key).is_some();
        self.reachable_seats = None;
        self.suspects.retain(|(key, _)| is_member(key));
        // A key that was compromised and then repaired must not stay excluded from every quorum.
        self.culprits.clear();
        self.evidence_heights.clear();
        self.newest_votes.retain(|key, _| is_member(key));
        self.newest_signs.retain(|key, _| is_member(key));
    }

    /// Excludes `member` from `now` on. Returns false if it is already excluded.
    pub fn add_culprit(&mut self, member: PublicKey, now: Duration) -> bool {
        let is_new = !self.culprits.contains_key(&member);
        self.culprits.entry(member).or_insert(now + EXCLUSION_DURATION);
        is_new
    }

    pub fn expire_culprits(&mut self, now: Duration) {
        self.culprits.retain(|_, expires_at| now < *expires_at);
        self.evidence_heights.retain(|key, _| self.culprits.contains_key(key));
    }

    pub fn is_suspect(&self, member: &PublicKey, height: u64) -> bool {
        self.culprits.contains_key(member)
            || self
                .suspects
                .iter()
                .any(|(key, retry_height)| key == member && height < *retry_height)
    }

    /// Records a failed round. Suspects hold less than a third of the seats: more failures than
    /// that have another cause.
    pub fn add_suspect(&mut self, member: PublicKey, height: u64, committee: &Committee) {
        let member_count = committee.get_record().members.len() as u64;
        self.suspects.retain(|(key, retry_height)| *key != member && height < *retry_height);
        self.suspects.push_back((member, height + SUSPECTED_TURN_COUNT * member_count));
        let max_seats = committee.get_total_seats() - committee.get_quorum();
        while count_seats(committee, self.suspects.iter().map(|(key, _)| key)) > max_seats {
            self.suspects.pop_front();
        }
    }

    /// Returns whether a hint about `member` is due. Each member has its own quota. Rule A14.
    pub fn take_hint(&mut self, hint: Hint, member: PublicKey, now: Duration) -> bool {
        if now >= self.hints_expire_at {
            self.hinted.clear();
            self.hints_expire_at = now + HINT_INTERVAL;
        }
        self.hinted.len() < MAX_HINTS && self.hinted.insert((hint, member))
    }
}

pub(super) fn count_seats<'a>(
    committee: &Committee,
    keys: impl Iterator<Item = &'a PublicKey>,
) -> Seats {
    let members = keys.filter_map(|key| committee.get_member(committee.find_member(key)?).ok());
    members.map(|member| member.seats).sum()
}
