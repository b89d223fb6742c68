//! Whether a proposed checkpoint deserves a Prepare vote.

use std::time::Duration;

use pawl_certificate::{BlockId, Checkpoint, FORMAT_VERSION, Hash, MemberIndex};
use pawl_store::StoreResult;

use super::{Step, VoterOutput, instance::Verdict};
use pawl_finality::{BlockState, Execution};

/// How often a missing block is requested again.
const FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// If a block is eligible within this time, its checkpoint can open a requirement. The forecast
/// limits it to a quarter of the delay, or a short delay would always have such a block.
const MAX_ELIGIBLE_WAIT: Duration = Duration::from_secs(2);

impl Step<'_> {
    /// Returns whether `checkpoint` extends the newest checkpoint, under the current committee.
    pub fn is_child(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.version == FORMAT_VERSION
            && checkpoint.chain_id == self.context.parent.chain_id
            && checkpoint.height == self.instance.height
            && checkpoint.parent_hash == self.context.parent_hash
            && checkpoint.committee_hash == self.committee.get_hash()
    }

    /// Checks what does not depend on the work chain, for a checkpoint that `proposer` created in
    /// `round`. Returns the name of an invalid field. Rule A5.
    pub fn find_invalid_field(
        &self,
        proposer: MemberIndex,
        round: u32,
        checkpoint: &Checkpoint,
    ) -> StoreResult<Option<&'static str>> {
        let parent = &self.context.parent;
        let vrf_input = Checkpoint::compute_vrf_input(&parent.chain_id, self.instance.height);
        let proposer_key = self.get_key(proposer);
        Ok(Some(if !self.is_child(checkpoint) {
            "version, chain_id or committee_hash"
        } else if checkpoint.next_committee_hash != self.context.next_committee_hash {
            "next_committee_hash"
        } else if checkpoint.round != round {
            "round"
        } else if checkpoint.seed != parent.compute_child_seed(&checkpoint.vrf_proof) {
            "seed"
        } else if !self.scheme.verify_signature(&proposer_key, &vrf_input.0, &checkpoint.vrf_proof)
        {
            "vrf_proof"
        } else if let Some(participation) = &checkpoint.participation
            && !self.verify_participation(participation)?
        {
            "participation"
        } else {
            return Ok(None);
        }))
    }

    /// Compares `checkpoint` with this node's work chain. Rule A6.
    pub fn check_blocks(&mut self, checkpoint: &Checkpoint) -> StoreResult<Verdict> {
        let pivot = checkpoint.get_pivot();
        let parent = &self.context.parent;
        // Rule I6.
        let is_repetition_allowed = pivot == parent.get_pivot()
            && parent.required_block.is_none()
            && checkpoint.required_block.is_some();
        let remaining_delay = match self.chain.get_block_state(&pivot.hash)? {
            _ if is_repetition_allowed => Duration::ZERO,
            BlockState::Live { height, remaining_delay } if height == pivot.height => {
                remaining_delay
            }
            BlockState::Live { .. } | BlockState::NotLive => return Ok(Verdict::Rejected),
            BlockState::Missing => return Ok(self.wait_for_block(pivot.hash)),
        };
        if !remaining_delay.is_zero() {
            // The timer of a block that is off the pivot chain stands still.
            let on_pivot_delay = self.chain.get_time_to_next_eligible()?;
            let delay = remaining_delay.max(on_pivot_delay.unwrap_or(FETCH_INTERVAL));
            self.schedule_wakeup(self.now + delay);
            return Ok(Verdict::Pending);
        }
        if self.chain.limit_checkpoint(&pivot.hash)? != Some(pivot) {
            return Ok(Verdict::Rejected);
        }
        let verdict = self.check_requirement(checkpoint)?;
        if verdict != Verdict::Accepted {
            return Ok(verdict);
        }
        let Checkpoint { block_count, receipt_count, receipts_root, .. } = *checkpoint;
        let expected = Execution { block_count, receipt_count, receipts_root };
        let is_reproduced = self.chain.execute(&pivot.hash)? == expected;
        Ok(if is_reproduced { Verdict::Accepted } else { Verdict::Rejected })
    }

    /// Rule A12.
    fn check_requirement(&mut self, checkpoint: &Checkpoint) -> StoreResult<Verdict> {
        let pivot_hash = &checkpoint.pivot_hash;
        if let Some(required) = self.context.parent.required_block {
            if !self.is_held(&required)? {
                return Ok(self.wait_for_block(required));
            }
            let is_correct = checkpoint.required_block == self.get_open_requirement(pivot_hash)?
                && self.keeps_required_block(checkpoint.get_pivot())?;
            return Ok(if is_correct { Verdict::Accepted } else { Verdict::Rejected });
        }
        let Some(required) = checkpoint.required_block else { return Ok(Verdict::Accepted) };
        if !self.is_held(&required)? {
            Ok(self.wait_for_block(required))
        } else if self.chain.is_covered_by(&required, pivot_hash)? {
            Ok(Verdict::Rejected)
        } else if self.chain.check_required_block(pivot_hash, &required)?
            || *pivot_hash == self.context.parent.pivot_hash
                && self.chain.check_deadlock_block(&required, self.instance.failed_round_time)?
        {
            Ok(Verdict::Accepted)
        } else {
            Ok(Verdict::Pending)
        }
    }

    /// Returns the parent's required block, unless it is final once the held `pivot_hash` is.
    pub fn get_open_requirement(&self, pivot_hash: &Hash) -> StoreResult<Option<Hash>> {
        let Some(required) = self.context.parent.required_block else { return Ok(None) };
        // The whole past of a held block is held, so it covers no missing block.
        let is_covered =
            self.is_held(&required)? && self.chain.is_covered_by(&required, pivot_hash)?;
        Ok((!is_covered).then_some(required))
    }

    /// Returns whether the parent's required block, if any, is final or live once `pivot` is final.
    pub fn keeps_required_block(&self, pivot: BlockId) -> StoreResult<bool> {
        let Some(required) = self.get_open_requirement(&pivot.hash)? else { return Ok(true) };
        Ok(self.chain.get_ancestor(&required, pivot.height)? == Some(pivot.hash))
    }

    /// Rule I6. Returns whether blocks are overdue and no eligible block is in sight, so that a
    /// checkpoint should repeat its parent's pivot in order to open a requirement.
    pub fn is_requirement_due(&self) -> StoreResult<bool> {
        let parent = &self.context.parent;
        Ok(parent.required_block.is_none()
            && self.chain.forecast_eligible(MAX_ELIGIBLE_WAIT)?.0.is_none()
            && self.chain.select_required_block(&parent.pivot_hash)?.is_some())
    }

    pub fn is_held(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.chain.get_block_state(hash)? != BlockState::Missing)
    }

    fn wait_for_block(&mut self, hash: Hash) -> Verdict {
        self.fetch_block(hash, self.get_proposer(self.instance.round));
        self.schedule_wakeup(self.now + FETCH_INTERVAL);
        Verdict::Pending
    }

    /// Asks the node for a block, unless it has just been asked for it.
    pub fn fetch_block(&mut self, hash: Hash, source: MemberIndex) {
        let is_recent = |(last_hash, time)| last_hash == hash && self.now < time + FETCH_INTERVAL;
        if !self.instance.last_fetch.is_some_and(is_recent) {
            self.instance.last_fetch = Some((hash, self.now));
            let source = (!self.is_own(source)).then(|| self.get_key(source));
            self.outputs.push_back(VoterOutput::FetchBlock { hash, source });
        }
    }
}
