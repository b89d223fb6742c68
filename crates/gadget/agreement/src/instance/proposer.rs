//! The proposer's choice of a new checkpoint. Rule A4.

use std::{collections::BTreeSet, task::Poll, time::Duration};

use pawl_certificate::{BlockId, Checkpoint, Hash, Signature};
use pawl_finality::{BlockState, WorkChain};
use pawl_signer::SignRequest;
use pawl_store::StoreResult;

use super::{
    InstanceRequest,
    pacemaker::Pacemaker,
    reports::ReportTable,
    validator::{get_open_requirement, is_strict_descendant, keeps_required_block},
};
use crate::{VoterMessage, outbox::Outbox, participation::ParticipationTracker, view::View};

/// Rule A12. After more round changes in defense, a proposal with a new pivot keeps the required block.
const MAX_DEFENDED_ROUND_CHANGES: u32 = 5;
/// One round in this many prefers the proposer's own eligible block to a repeated pivot.
const OWN_BLOCK_PERIOD: u32 = 8;
/// Rule B17. A stake update is proposed once the other signers have had this long to receive its
/// proof, and not after more round changes than this. That limit also applies to the clock in rule U1.
const PROOF_RELAY_TIME: Duration = Duration::from_secs(2);
const MAX_UPDATING_ROUND_CHANGES: u32 = 2;
/// Upper bound on the `stake_updates` of a checkpoint.
pub(super) const MAX_STAKE_UPDATES: usize = 16;

/// A selection goes to the proposers of at most this many skipped rounds.
const MAX_SELECTION_ROUNDS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Proposer {
    /// The block that rule I6 has selected.
    pub selected_block: Option<Hash>,
    /// Rule I9.
    pub is_withdrawal_due: bool,
    /// The round whose proposer was last sent `selected_block`, and that block.
    sent_selection: Option<(u32, Hash)>,
    pub reports: ReportTable,
    vrf_proof: Option<Signature>,
    /// A round and the pivot block that a job executes for it. Newer blocks do not restart that job.
    executing_pivot: Option<(u32, BlockId)>,
}

impl Proposer {
    /// Sends the selected block to the proposers from `round` to `awaited_round`, once. A skipped one
    /// gets it too: without the block it has no work, and would not join the timeouts. Rule A12.
    pub fn send_selection(
        &mut self,
        view: &View,
        (round, awaited_round): (u32, u32),
        outbox: &mut Outbox,
    ) {
        if let Some(block_hash) = self.selected_block
            && self.sent_selection.replace((awaited_round, block_hash))
                != Some((awaited_round, block_hash))
        {
            let message = VoterMessage::Selection { height: view.height, block_hash };
            let rounds = (round.min(awaited_round)..=awaited_round).take(MAX_SELECTION_ROUNDS);
            let proposers =
                BTreeSet::from_iter(rounds.chain([awaited_round]).map(|it| view.get_proposer(it)));
            outbox.send_to_others(view, &Vec::from_iter(proposers), message);
        }
    }

    pub fn set_vrf_proof(&mut self, proof: Signature) {
        self.vrf_proof = Some(proof);
    }

    /// Returns a checkpoint for `round`, once there is something to propose and all parts are ready.
    pub fn create_checkpoint(
        &mut self,
        view: &View,
        chain: &mut dyn WorkChain,
        round: u32,
        pacemaker: &Pacemaker,
        participation: &mut ParticipationTracker,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<Checkpoint>> {
        // Rule M3.
        if view.context.state_root.is_pending() {
            return Ok(None);
        }
        // Requested before there is anything to propose, so that the proposal does not wait for it.
        let zero_proof = (!view.context.needs_vrf_proof()).then_some(Signature::ZERO);
        let Some(vrf_proof) = zero_proof.or(self.vrf_proof) else {
            let purpose = InstanceRequest::VrfProof.at_height(view.height);
            outbox
                .request_signature(view, purpose, || SignRequest::VrfProof { height: view.height });
            return Ok(None);
        };
        let parent = &view.context.parent;
        if self.reports.may_be_skipped(view) && awaits_next_proposal(view, pacemaker, outbox) {
            return Ok(None);
        }
        let (pivot, required_block) = if self.is_withdrawal_due {
            (view.context.get_parent_pivot(), None)
        } else if let Some(pivot) = self.select_pivot(view, chain, round, pacemaker, outbox)? {
            let (pivot, new_block) = self.add_requirement(view, chain, pacemaker, pivot)?;
            (pivot, new_block.or(get_open_requirement(chain, parent, &pivot.hash)?))
        } else {
            return Ok(None);
        };
        let Poll::Ready(participation) = participation.poll_aggregate(view, round, outbox)? else {
            return Ok(None);
        };
        let Poll::Ready(execution) = chain.poll_execution(&pivot.hash)? else {
            self.executing_pivot = Some((round, pivot));
            return Ok(None);
        };
        self.executing_pivot = None;
        let checkpoint = view.context.create_checkpoint(pivot, execution, round, vrf_proof);
        let may_disagree = pacemaker.get_round_change_count() <= MAX_UPDATING_ROUND_CHANGES;
        let checkpoint =
            view.policy.complete_checkpoint(view.context, checkpoint, may_disagree, view.now);
        let (defense, defense_end_ms) =
            view.context.compute_defense_fields(required_block, checkpoint.time_ms);
        let mut stake_updates = chain.list_stake_updates(PROOF_RELAY_TIME);
        stake_updates.truncate(if may_disagree { MAX_STAKE_UPDATES } else { 0 });
        Ok(Some(Checkpoint {
            stake_updates,
            participation,
            required_block,
            defense,
            defense_end_ms,
            ..checkpoint
        }))
    }

    /// Rule A12. Returns the pivot block to propose in place of `pivot`, and the new required block.
    fn add_requirement(
        &self,
        view: &View,
        chain: &dyn WorkChain,
        pacemaker: &Pacemaker,
        pivot: BlockId,
    ) -> StoreResult<(BlockId, Option<Hash>)> {
        let parent_pivot = view.context.get_parent_pivot();
        let may_disagree = pacemaker.is_optimistic()
            || view.context.is_defending()
                && pacemaker.get_round_change_count() <= MAX_DEFENDED_ROUND_CHANGES;
        Ok(match self.selected_block.filter(|_| may_disagree || pivot == parent_pivot) {
            Some(block) if is_strict_descendant(chain, &block, pivot)? => (pivot, Some(block)),
            // `pivot` would make the block dead.
            Some(block) if !chain.is_covered_by(&block, &pivot.hash)? => {
                (parent_pivot, Some(block))
            }
            _ => (pivot, None),
        })
    }

    fn select_pivot(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        round: u32,
        pacemaker: &Pacemaker,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<BlockId>> {
        if let Some((_, pivot)) = self.executing_pivot.filter(|(other, _)| *other == round) {
            return Ok(Some(pivot));
        }
        let parent = &view.context.parent;
        let mut block = self.reports.find_covered_block(view, chain, None, outbox)?;
        if let Some(covered) = block.filter(|_| !pacemaker.is_optimistic()) {
            block = limit_to_eligible(chain, covered)?;
        }
        let is_fallback_round =
            self.selected_block.is_none() || round % OWN_BLOCK_PERIOD == OWN_BLOCK_PERIOD - 1;
        if block.is_none() && round > 0 && is_fallback_round {
            block = self.select_own_block(view, chain, pacemaker, outbox)?;
        }
        let limited = block.map(|block| chain.limit_checkpoint(&block.hash)).transpose()?;
        let interval_end = pacemaker.get_earliest_proposal_time();
        let (pivot, earliest_time) = match limited.flatten() {
            // A report can predate the checkpoint that named the required block.
            Some(pivot) if keeps_required_block(chain, parent, pivot)? => {
                let has_backlog = Some(pivot) != block;
                (pivot, if has_backlog { Duration::ZERO } else { interval_end })
            }
            _ if self.selected_block.is_none() => return Ok(None),
            // The reports for an eligible block may be in transit.
            _ if chain.get_newest_eligible()?.is_some() => {
                let start = pacemaker.get_round_start().max(interval_end);
                (view.context.get_parent_pivot(), start + view.latency.compute_timeout_limit() / 4)
            }
            _ => (view.context.get_parent_pivot(), interval_end),
        };
        if view.now < earliest_time {
            outbox.schedule_wakeup(earliest_time);
            return Ok(None);
        }
        Ok(Some(pivot))
    }

    /// Returns a block for a round in which the reports cover none. The members without a report count
    /// for this voter's newest eligible block. If the others contradict all of that, it returns the
    /// oldest eligible block, which the most members have eligible too.
    fn select_own_block(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        pacemaker: &Pacemaker,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<BlockId>> {
        let Some(eligible) = chain.get_newest_eligible()? else { return Ok(None) };
        let fallback_time = pacemaker.get_round_start() + view.latency.compute_timeout_limit() / 4;
        if view.now < fallback_time {
            outbox.schedule_wakeup(fallback_time);
            return Ok(None);
        }
        if let Some(covered) =
            self.reports.find_covered_block(view, chain, Some(eligible), outbox)?
        {
            return Ok(Some(covered));
        }
        let height = view.context.get_parent_pivot().height + 1;
        Ok(chain.get_ancestor(&eligible.hash, height)?.map(|hash| BlockId { height, hash }))
    }
}

/// Returns whether a quorum that skips this proposer could still be starting the next round. With slow
/// quorums, the members that do not skip it would otherwise wait for seconds until their timers expire.
fn awaits_next_proposal(view: &View, pacemaker: &Pacemaker, outbox: &mut Outbox) -> bool {
    if !view.latency.has_slow_quorums() {
        return true;
    }
    let end = pacemaker.get_round_start() + view.latency.compute_timeout_limit() / 3;
    if view.now < end {
        outbox.schedule_wakeup(end);
    }
    view.now < end
}

/// A block can leave the pivot chain after it was reported. Returns the part of `block` that is
/// eligible for this voter.
fn limit_to_eligible(chain: &dyn WorkChain, block: BlockId) -> StoreResult<Option<BlockId>> {
    let state = chain.get_block_state(&block.hash)?;
    if !matches!(state, BlockState::Live { remaining_delay, .. } if !remaining_delay.is_zero()) {
        return Ok(Some(block));
    }
    let Some(eligible) = chain.get_newest_eligible()? else { return Ok(None) };
    let ancestor = chain.get_ancestor(&block.hash, eligible.height)?;
    Ok((ancestor == Some(eligible.hash)).then_some(eligible))
}
