//! The proposer's choice of a new checkpoint. Rule A4.

use std::task::Poll;

use pawl_certificate::{BlockId, Checkpoint, MemberIndex, Signature};
use pawl_finality::{BlockState, WorkChain};
use pawl_signer::SignRequest;
use pawl_store::StoreResult;

use super::{
    InstanceRequest,
    pacemaker::Pacemaker,
    reports::ReportTable,
    validator::{get_open_requirement, is_requirement_due, keeps_required_block},
};
use crate::{outbox::Outbox, participation::ParticipationTracker, view::View};

#[derive(Debug, Default)]
pub(super) struct Proposer {
    reports: ReportTable,
    vrf_proof: Option<Signature>,
}

impl Proposer {
    pub fn add_report(&mut self, member: MemberIndex, block: BlockId) {
        self.reports.add_report(member, block);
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
        let Some(vrf_proof) = self.vrf_proof else {
            let purpose = InstanceRequest::VrfProof.at_height(view.height);
            outbox
                .request_signature(view, purpose, || SignRequest::VrfProof { height: view.height });
            return Ok(None);
        };
        let parent = &view.context.parent;
        // Rule I8: rounds have failed for longer than one reorg explains.
        let deadlock_block = match parent.required_block {
            None => chain.select_deadlock_block(pacemaker.get_failed_round_time())?,
            Some(_) => None,
        };
        let pivot = match deadlock_block {
            Some(_) => Some(parent.get_pivot()),
            None => self.select_pivot(view, chain, round, pacemaker, outbox)?,
        };
        let Some(pivot) = pivot else { return Ok(None) };
        let Poll::Ready(participation) = participation.poll_aggregate(view, outbox)? else {
            return Ok(None);
        };
        let execution = chain.execute(&pivot.hash)?;
        let required_block = if deadlock_block.is_some() {
            deadlock_block
        } else if parent.required_block.is_none()
            && (pacemaker.is_optimistic() || pivot == parent.get_pivot())
        {
            chain.select_required_block(&pivot.hash)?
        } else {
            get_open_requirement(chain, parent, &pivot.hash)?
        };
        let checkpoint = view.context.create_checkpoint(pivot, execution, round, vrf_proof);
        Ok(Some(Checkpoint { participation, required_block, ..checkpoint }))
    }

    fn select_pivot(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        round: u32,
        pacemaker: &Pacemaker,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<BlockId>> {
        let parent = &view.context.parent;
        let mut block = self.reports.find_covered_block(view, chain, outbox)?;
        if let Some(covered) = block.filter(|_| !pacemaker.is_optimistic()) {
            block = limit_to_eligible(chain, covered)?;
        }
        if block.is_none() && round > 0 {
            block = select_own_block(view, chain, pacemaker, outbox)?;
        }
        let Some(block) = block else {
            return Ok(is_requirement_due(chain, parent)?.then(|| parent.get_pivot()));
        };
        let Some(pivot) = chain.limit_checkpoint(&block.hash)? else { return Ok(None) };
        // A report can predate the checkpoint that opened the requirement.
        if !keeps_required_block(chain, parent, pivot)? {
            return Ok(None);
        }
        let (has_backlog, earliest_time) = (pivot != block, pacemaker.get_earliest_proposal_time());
        if !has_backlog && view.now < earliest_time {
            outbox.schedule_wakeup(earliest_time);
            return Ok(None);
        }
        Ok(Some(pivot))
    }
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

/// After a round change that brought no common block, returns this voter's oldest eligible one,
/// which the most members have eligible too.
fn select_own_block(
    view: &View,
    chain: &dyn WorkChain,
    pacemaker: &Pacemaker,
    outbox: &mut Outbox,
) -> StoreResult<Option<BlockId>> {
    let Some(eligible) = chain.get_newest_eligible()? else { return Ok(None) };
    let fallback_time = pacemaker.get_round_start() + pacemaker.compute_timeout(view) / 4;
    if view.now < fallback_time {
        outbox.schedule_wakeup(fallback_time);
        return Ok(None);
    }
    let height = view.context.parent.pivot_height + 1;
    Ok(chain.get_ancestor(&eligible.hash, height)?.map(|hash| BlockId { height, hash }))
}
