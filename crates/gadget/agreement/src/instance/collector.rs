//! Collects single votes until they have the weight of a quorum. Rule A9.

use std::collections::BTreeMap;

use pawl_certificate::{Checkpoint, Hash, MemberIndex, Seats, SignerSet};
use pawl_signer::{Evidence, Phase, Statement, VerifiedQuorum, Vote};

use super::{InstanceRequest, rounds::RoundState};
use crate::{
    SignVote, VerifyResponse, VoterMessage, outbox::Outbox, shares::Shares, verification::Check,
    view::View,
};

#[derive(Debug, Default)]
pub(super) struct VoteCollector {
    votes: BTreeMap<Statement, Shares>,
    /// The members with an entry in `votes`, by round and phase: one vote counts for each.
    voters: BTreeMap<(u32, Phase), SignerSet>,
    /// A member that names a second checkpoint is excluded, which bounds the entries.
    signs: BTreeMap<Hash, (Checkpoint, Shares)>,
}

impl VoteCollector {
    pub fn add_vote(&mut self, view: &View, rounds: &RoundState, member: MemberIndex, vote: Vote) {
        let Vote { statement, signature } = vote;
        if rounds.needs_votes(&statement)
            && self.voters.entry((statement.round, statement.phase)).or_default().insert(member)
        {
            let shares = self.votes.entry(statement).or_default();
            shares.add_share(view.committee, member, signature);
            shares.sum_group(view.scheme);
        }
    }

    pub fn add_sign_vote(&mut self, view: &View, member: MemberIndex, vote: SignVote) {
        let SignVote { checkpoint, signature } = vote;
        if view.is_child(&checkpoint) {
            let entry = self.signs.entry(checkpoint.compute_hash());
            let (_, shares) = entry.or_insert_with(|| (checkpoint, Shares::default()));
            shares.add_share(view.committee, member, signature);
            shares.sum_group(view.scheme);
        }
    }

    /// Returns the weight of the votes on `statement`, which need not all be valid.
    pub fn count_seats(&self, statement: &Statement) -> Seats {
        self.votes.get(statement).map_or(0, Shares::get_seats)
    }

    pub fn discard_rounds_before(&mut self, oldest_round: u32) {
        self.votes.retain(|statement, _| statement.round >= oldest_round);
        self.voters.retain(|(round, _), _| *round >= oldest_round);
    }

    /// Requests the aggregation of the most advanced votes that have the weight of a quorum.
    pub fn aggregate_votes(&self, view: &View, rounds: &RoundState, outbox: &mut Outbox) {
        let mut signs = self.signs.iter();
        if let Some((hash, (checkpoint, shares))) =
            signs.find(|(_, (_, shares))| shares.is_unverified_quorum(view.committee))
        {
            let purpose =
                InstanceRequest::SignShares { checkpoint_hash: *hash }.at_height(view.height);
            outbox.request_verification(view, purpose, || Check::SignShares {
                checkpoint: checkpoint.clone(),
                shares: shares.clone(),
            });
        } else if let Some((statement, checkpoint)) = self.find_complete_votes(view, rounds) {
            let checkpoint = checkpoint.cloned().map(Box::new);
            let purpose =
                InstanceRequest::VoteShares { statement, checkpoint }.at_height(view.height);
            outbox.request_verification(view, purpose, || Check::VoteShares {
                statement,
                shares: self.votes[&statement].clone(),
            });
        }
    }

    /// Finds Commit or Prepare votes for a checkpoint whose content is known, or else timeouts.
    fn find_complete_votes<'a>(
        &self,
        view: &View,
        rounds: &'a RoundState,
    ) -> Option<(Statement, Option<&'a Checkpoint>)> {
        let candidate = rounds.candidate.iter();
        let proposed =
            candidate.map(|value| (rounds.round, value.checkpoint_hash, &value.checkpoint));
        let prepared = rounds.prepared.iter().map(|value| {
            (value.get_round(), value.quorum.statement.checkpoint_hash, &value.checkpoint)
        });
        let votes = proposed.chain(prepared).flat_map(|(round, checkpoint_hash, checkpoint)| {
            [Phase::Commit, Phase::Prepare].map(|phase| {
                (Statement { phase, height: view.height, round, checkpoint_hash }, Some(checkpoint))
            })
        });
        let timeouts = self.votes.range(Statement::for_timeout(view.height, rounds.round)..).rev();
        votes.chain(timeouts.map(|(statement, _)| (*statement, None))).find(|(statement, _)| {
            let shares = self.votes.get(statement).filter(|_| rounds.needs_votes(statement));
            shares.is_some_and(|shares| shares.is_unverified_quorum(view.committee))
        })
    }

    /// Removes the shares that the aggregation for `request` has found to be invalid.
    pub fn remove_invalid_shares(
        &mut self,
        view: &View,
        request: &InstanceRequest,
        response: &VerifyResponse,
    ) {
        let shares = match request {
            InstanceRequest::VoteShares { statement, .. } => self.votes.get_mut(statement),
            InstanceRequest::SignShares { checkpoint_hash } => {
                self.signs.get_mut(checkpoint_hash).map(|(_, shares)| shares)
            }
            _ => None,
        };
        if let Some((shares, valid_shares)) = shares.zip(response.valid_shares.as_deref()) {
            shares.merge_verified(view.committee, valid_shares, &response.invalid_members);
        }
    }
}

/// Sends a quorum that this voter has aggregated to all, if it is one of its collectors. Timeouts,
/// which have no `checkpoint`, are sent only from a `stalled_round` or at a seed height. Rules A13 and A16.
pub(super) fn publish_quorum(
    view: &View,
    checkpoint: Option<&Checkpoint>,
    quorum: &VerifiedQuorum,
    stalled_round: Option<u32>,
    outbox: &mut Outbox,
) {
    let (round, quorum) = (quorum.statement.round, quorum.to_quorum());
    let (collectors, message) = match (checkpoint.cloned(), stalled_round) {
        (Some(checkpoint), _) => {
            let mut collectors = view.list_round_collectors(round, true);
            if !view.latency.is_slow() {
                collectors.extend(view.list_backup_collectors(round));
            }
            (collectors, VoterMessage::Quorum(Box::new(Evidence { checkpoint, quorum })))
        }
        (None, Some(round)) => {
            (view.list_backup_collectors(round), VoterMessage::TimeoutQuorum(Box::new(quorum)))
        }
        // The next proposer may lack a seed group, and then sends no proposal that carries the timeouts.
        (None, None) if view.context.needs_seed_group() => {
            let proposer = view.get_proposer(round.saturating_add(1));
            (vec![proposer], VoterMessage::TimeoutQuorum(Box::new(quorum)))
        }
        (None, None) => return,
    };
    if collectors.into_iter().any(|member| view.is_own(member)) {
        outbox.broadcast_message(view, message);
    }
}
