//! The proposer's choice of a checkpoint. Rule A4.

use std::collections::BTreeMap;

use pawl_certificate::{BlockId, Checkpoint, Hash, Seats};
use pawl_store::StoreResult;

use super::{
    Step, VoterMessage,
    instance::{Candidate, Verdict},
};
use pawl_finality::BlockState;

/// After more round changes at one height, a proposer risks no disagreement: it opens no requirement
/// unless it has nothing else to propose (rule A12), and no block is reported before it is eligible.
const MAX_OPTIMISTIC_ROUND_CHANGES: u32 = 2;

impl Step<'_> {
    /// Returns whether this voter, as the round's proposer, has now chosen its value.
    pub fn create_proposal(&mut self) -> StoreResult<bool> {
        let instance = &*self.instance;
        if instance.candidate.is_some()
            || !self.is_own(self.get_proposer(instance.round))
            || instance.round > 0 && instance.timeout_quorum.is_none()
            || instance.get_prepared_round() == Some(instance.round)
            || !self.is_active()
        {
            return Ok(false);
        }
        if let Some(decided) = &instance.decided {
            // The commit quorum replaces a proposal: every member answers it with its Sign.
            let message = VoterMessage::Quorum(decided.to_evidence());
            let candidate = Candidate::new(decided.checkpoint.clone(), None, Verdict::Rejected);
            self.broadcast_message(message);
            self.adopt_candidate(candidate);
            return Ok(true);
        }
        let (checkpoint, prepare_quorum) = if let Some(prepared) = &instance.prepared {
            (prepared.checkpoint.clone(), Some(prepared.quorum.clone()))
        } else if let Some(checkpoint) = self.create_deadlock_checkpoint()? {
            (checkpoint, None)
        } else if let Some(pivot) = self.select_pivot()?
            && let Some(checkpoint) = self.create_checkpoint(pivot)?
        {
            (checkpoint, None)
        } else {
            return Ok(false);
        };
        if prepare_quorum.is_some() || !self.is_awaiting_delay(&checkpoint.pivot_hash)? {
            self.make_blocks_durable(&checkpoint)?;
            self.adopt_candidate(Candidate::new(checkpoint, prepare_quorum, Verdict::Accepted));
            return Ok(true);
        }
        // The proposal travels while the delay ends. This voter's Prepare waits like any other.
        let candidate = Candidate::new(checkpoint, None, Verdict::Pending);
        self.adopt_candidate(Candidate { is_announced: true, ..candidate });
        if let Some(proposal) = self.create_proposal_message() {
            self.broadcast_message(proposal);
        }
        Ok(true)
    }

    /// Rule I8. Returns a checkpoint that repeats the pivot and requires a block, if rounds have
    /// failed for longer than one reorg explains.
    fn create_deadlock_checkpoint(&mut self) -> StoreResult<Option<Checkpoint>> {
        if self.context.parent.required_block.is_some() {
            return Ok(None);
        }
        let required_block = self.chain.select_deadlock_block(self.instance.failed_round_time)?;
        if required_block.is_none() {
            return Ok(None);
        }
        let checkpoint = self.create_checkpoint(self.context.parent.get_pivot())?;
        Ok(checkpoint.map(|checkpoint| Checkpoint { required_block, ..checkpoint }))
    }

    /// Returns whether `hash` is a live block that is not yet eligible for this voter.
    fn is_awaiting_delay(&self, hash: &Hash) -> StoreResult<bool> {
        let state = self.chain.get_block_state(hash)?;
        Ok(matches!(state, BlockState::Live { remaining_delay, .. } if !remaining_delay.is_zero()))
    }

    fn select_pivot(&mut self) -> StoreResult<Option<BlockId>> {
        let covered = self.find_covered_block()?;
        let block = match self.limit_forecast(covered)? {
            Some(block) => Some(block),
            None => self.select_own_block()?,
        };
        let Some(block) = block else {
            return Ok(self.is_requirement_due()?.then(|| self.context.parent.get_pivot()));
        };
        let Some(pivot) = self.chain.limit_checkpoint(&block.hash)? else { return Ok(None) };
        // A report can predate the checkpoint that opened the requirement.
        if !self.keeps_required_block(pivot)? {
            return Ok(None);
        }
        let has_backlog = pivot != block;
        if !has_backlog && self.now < self.instance.earliest_proposal_time {
            self.schedule_wakeup(self.instance.earliest_proposal_time);
            return Ok(None);
        }
        Ok(Some(pivot))
    }

    /// A block can leave the pivot chain after it was reported. After several round changes, returns
    /// only a part of `covered` that is eligible for this voter.
    fn limit_forecast(&self, covered: Option<BlockId>) -> StoreResult<Option<BlockId>> {
        let Some(block) = covered else { return Ok(None) };
        if self.is_optimistic() || !self.is_awaiting_delay(&block.hash)? {
            return Ok(covered);
        }
        let Some(eligible) = self.chain.get_newest_eligible()? else { return Ok(None) };
        let ancestor = self.chain.get_ancestor(&block.hash, eligible.height)?;
        Ok((ancestor == Some(eligible.hash)).then_some(eligible))
    }

    pub fn is_optimistic(&self) -> bool {
        self.instance.pacemaker.round_change_count <= MAX_OPTIMISTIC_ROUND_CHANGES
    }

    /// After a round change that brought no common block, returns this voter's oldest eligible one,
    /// which the most members have eligible too.
    fn select_own_block(&mut self) -> StoreResult<Option<BlockId>> {
        if self.instance.round == 0 {
            return Ok(None);
        }
        let Some(eligible) = self.chain.get_newest_eligible()? else { return Ok(None) };
        let fallback_time = self.instance.pacemaker.round_started_at + self.get_timeout() / 4;
        if self.now < fallback_time {
            self.schedule_wakeup(fallback_time);
            return Ok(None);
        }
        let height = self.context.parent.pivot_height + 1;
        Ok(self.chain.get_ancestor(&eligible.hash, height)?.map(|hash| BlockId { height, hash }))
    }

    /// Returns the newest block that is the reported block, or an ancestor of it, for a quorum.
    fn find_covered_block(&mut self) -> StoreResult<Option<BlockId>> {
        let blocks = self.weigh_reported_blocks()?;
        let quorum = self.committee.get_quorum();
        let mut seats = 0;
        let reaches_quorum = |(_, block_seats): &(&BlockId, &Seats)| {
            seats += **block_seats;
            seats >= quorum
        };
        let Some((block, _)) = blocks.iter().rev().find(reaches_quorum) else { return Ok(None) };
        // A binary search, since the parent of a covered block is covered. Without a fork among
        // the reports, the first probe succeeds.
        let (mut lowest, mut highest) = (self.context.parent.pivot_height + 1, block.height);
        let (mut height, mut covered_block) = (highest, None);
        while lowest <= highest {
            let mut ancestor_seats = BTreeMap::<Hash, Seats>::new();
            for (block, seats) in blocks.range(BlockId { height, hash: Hash::ZERO }..) {
                if let Some(hash) = self.chain.get_ancestor(&block.hash, height)? {
                    *ancestor_seats.entry(hash).or_default() += seats;
                }
            }
            if let Some((hash, _)) = ancestor_seats.into_iter().find(|(_, seats)| *seats >= quorum)
            {
                covered_block = Some(BlockId { height, hash });
                lowest = height + 1;
            } else {
                highest = height - 1;
            }
            height = lowest.midpoint(highest);
        }
        Ok(covered_block)
    }

    /// Returns the live reported blocks with their seats, once the reports have quorum weight.
    fn weigh_reported_blocks(&mut self) -> StoreResult<BTreeMap<BlockId, Seats>> {
        let (quorum, mut live_blocks) = (self.committee.get_quorum(), BTreeMap::new());
        let reports = &self.instance.reports;
        if reports.keys().map(|&member| self.get_seats(member)).sum::<Seats>() < quorum {
            return Ok(live_blocks);
        }
        let mut reported_blocks = BTreeMap::new();
        for (&member, block) in reports {
            reported_blocks.entry(block.hash).or_insert((0, member)).0 += self.get_seats(member);
        }
        let mut missing_blocks = Vec::new();
        for (hash, (seats, member)) in reported_blocks {
            match self.chain.get_block_state(&hash)? {
                BlockState::Live { height, .. } => {
                    live_blocks.insert(BlockId { height, hash }, seats);
                }
                BlockState::Missing => missing_blocks.push((seats, hash, member)),
                BlockState::NotLive => {}
            }
        }
        let missing_seats: Seats = missing_blocks.iter().map(|(seats, ..)| seats).sum();
        if missing_seats > self.committee.get_total_seats() - quorum
            && let Some((_, hash, member)) = missing_blocks.into_iter().max()
        {
            self.fetch_block(hash, member);
        }
        Ok(live_blocks)
    }

    /// Returns `None` if the guard gives no VRF proof.
    fn create_checkpoint(&mut self, pivot: BlockId) -> StoreResult<Option<Checkpoint>> {
        let (parent, height) = (&self.context.parent, self.instance.height);
        let Ok(vrf_proof) = self.signer.prove_vrf(height) else { return Ok(None) };
        let execution = self.chain.execute(&pivot.hash)?;
        let may_open_requirement = parent.required_block.is_none()
            && (self.is_optimistic() || pivot == parent.get_pivot());
        let required_block = if may_open_requirement {
            self.chain.select_required_block(&pivot.hash)?
        } else {
            self.get_open_requirement(&pivot.hash)?
        };
        Ok(Some(Checkpoint {
            participation: self.create_participation()?,
            required_block,
            ..self.context.create_checkpoint(pivot, execution, self.instance.round, vrf_proof)
        }))
    }
}
