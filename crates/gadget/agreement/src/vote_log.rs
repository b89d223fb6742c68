//! Each member's newest votes, which show double signing (rule A15) and stale guards (rule G8).

use std::collections::BTreeMap;

use pawl_certificate::{Committee, DoubleSignEvidence, MemberIndex, PublicKey};
use pawl_signer::{Phase, Vote};

use crate::{Misbehavior, SignVote, VoterOutput, members::MemberTable, outbox::Outbox, view::View};

/// Distinct Sign votes that are kept per member, so that an invalid one hides no valid pair.
const MAX_SIGN_VOTES: usize = 4;
/// No signer prepares a larger checkpoint, and evidence that had one would be too large to relay.
const MAX_CHECKPOINT_BYTES: usize = 1800;

/// No vote in the log is verified.
#[derive(Debug, Default)]
pub(crate) struct VoteLog {
    /// Each member's newest Prepare or Commit vote.
    newest_votes: BTreeMap<PublicKey, Vote>,
    /// Each member's first few distinct Sign votes at the greatest height.
    newest_signs: BTreeMap<PublicKey, Vec<SignVote>>,
    /// For each excluded member that has sent conflicting Sign votes, the first height of those.
    evidence_heights: BTreeMap<PublicKey, u64>,
}

impl VoteLog {
    /// Forgets those who are not in `committee`, which bounds the log by its size.
    pub fn enter_term(&mut self, committee: &Committee) {
        self.newest_votes.retain(|key, _| committee.find_member(key).is_some());
        self.newest_signs.retain(|key, _| committee.find_member(key).is_some());
    }

    /// Allows new evidence against the members whose exclusion has ended.
    pub fn expire_evidence(&mut self, members: &MemberTable) {
        self.evidence_heights.retain(|key, _| members.is_excluded(key));
    }

    pub fn get_vote(&self, member: &PublicKey) -> Option<Vote> {
        self.newest_votes.get(member).copied()
    }

    pub fn get_sign_vote(&self, member: &PublicKey) -> Option<&SignVote> {
        self.newest_signs.get(member)?.first()
    }

    pub fn add_vote(&mut self, member: PublicKey, vote: &Vote) {
        let get_position =
            |Vote { statement, .. }: &Vote| (statement.height, statement.round, statement.phase);
        if vote.statement.phase != Phase::Timeout
            && self.newest_votes.get(&member).map(get_position) < Some(get_position(vote))
        {
            self.newest_votes.insert(member, *vote);
        }
    }

    /// Returns false, and excludes `member`, if it has sent Sign for another checkpoint of that height.
    /// It also returns false for an oversized checkpoint, which must not displace usable evidence.
    pub fn add_sign_vote(
        &mut self,
        view: &View,
        member: MemberIndex,
        vote: &SignVote,
        outbox: &mut Outbox,
    ) -> bool {
        if !borsh::object_length(&vote.checkpoint).is_ok_and(|it| it <= MAX_CHECKPOINT_BYTES) {
            return false;
        }
        let (public_key, height) = (view.get_key(member), vote.checkpoint.height);
        let votes = self.newest_signs.entry(public_key).or_default();
        votes.retain(|known| known.checkpoint.height >= height);
        if votes.iter().any(|known| known.checkpoint.height > height || known == vote) {
            return true;
        }
        // A vote that is not kept is no evidence, but it still excludes its sender.
        let is_kept = votes.len() < MAX_SIGN_VOTES;
        votes.extend(is_kept.then(|| vote.clone()));
        let mut conflicting_votes =
            votes.iter().filter(|known| known.checkpoint != vote.checkpoint).peekable();
        if conflicting_votes.peek().is_none() {
            return true;
        }
        if is_kept && *self.evidence_heights.entry(public_key).or_insert(height) == height {
            for known in conflicting_votes {
                outbox.push_output(VoterOutput::DoubleSigned(Box::new(DoubleSignEvidence {
                    public_key,
                    first: known.checkpoint.clone(),
                    first_signature: known.signature,
                    second: vote.checkpoint.clone(),
                    second_signature: vote.signature,
                })));
            }
        }
        outbox.report_misbehavior(member, Misbehavior::ConflictingSignVotes { height });
        false
    }
}
