//! Compares a checkpoint with this node's work chain. Rules A6, A12 and I9.

use std::{task::Poll, time::Duration};

use pawl_certificate::{BlockId, Checkpoint, DefenseWindow, Hash};
use pawl_finality::{BlockState, ExecutionResult, WorkChain, inclusion::InclusionMonitor};
use pawl_store::StoreResult;
use tracing::warn;

use super::{
    fetcher::{BlockFetcher, FETCH_INTERVAL},
    proposer::MAX_STAKE_UPDATES,
    rounds::{RoundState, Verdict},
};
use crate::{outbox::Outbox, view::View};

/// The monitor, and the number of round changes at this height.
type RequirementCheck<'a> = (&'a mut InclusionMonitor, u32);

enum Validity {
    Valid,
    Invalid(Rejection),
    /// The result depends on this block.
    MissingBlock(Hash),
    /// The pivot block is eligible after this time at the earliest.
    NotEligible(Duration),
    /// The new required block may pass rule I7 after a later update.
    UnjustifiedRequirement,
    /// A job executes the blocks, and its completion wakes the voter.
    Executing,
}

/// Why a checkpoint can never deserve this voter's Prepare.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("pivot {0:?} is not a live block")]
    PivotNotLive(BlockId),
    #[error("pivot {pivot:?} is beyond the limit of one checkpoint, {limit:?}")]
    OverLimit { pivot: BlockId, limit: Option<BlockId> },
    #[error("it does not keep the open requirement for block {0}")]
    RequirementDropped(Hash),
    #[error(
        "it requires block {0}, which is no live strict descendant of its pivot and of the base"
    )]
    RequirementOffBase(Hash),
    #[error("its defense window is {stated:?}, expected {expected:?}")]
    WrongDefense { stated: (Option<DefenseWindow>, u64), expected: (Option<DefenseWindow>, u64) },
    #[error(
        "stake_updates is unordered, too long, or has an entry for which this signer holds no proof"
    )]
    UnprovenStakeUpdate,
    #[error("it states {stated:?}, but execution gives {actual:?}")]
    WrongExecution { stated: ExecutionResult, actual: ExecutionResult },
}

#[derive(Debug, Default)]
pub(super) struct Validator {
    /// Rule I9.
    pub is_withdrawal_due: bool,
    fetcher: BlockFetcher,
}

impl Validator {
    /// Returns the verdict on the round's proposal, if one is needed and has become possible.
    pub fn validate_candidate(
        &mut self,
        view: &View,
        chain: &mut dyn WorkChain,
        rounds: &RoundState,
        check: RequirementCheck,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<Verdict>> {
        let is_needed = view.is_active()
            && !rounds.is_round_prepared()
            && rounds.decided.as_ref().is_none_or(|decided| decided.get_round() < rounds.round);
        let checkpoint = match &rounds.candidate {
            Some(candidate) if is_needed && candidate.verdict == Verdict::Pending => {
                &candidate.checkpoint
            }
            _ => return Ok(None),
        };
        if rounds.find_prepare_quorum().is_some() {
            return Ok(Some(Verdict::Accepted));
        }
        if let Err(reason) = view.policy.check_checkpoint(view.context, checkpoint, view.now) {
            warn!(height = view.height, round = rounds.round, %reason, "rejected a proposal");
            return Ok(Some(Verdict::Rejected));
        }
        // Rule M3.
        let Poll::Ready(expected) = view.context.state_root else { return Ok(None) };
        if checkpoint.state_root != expected {
            warn!(height = view.height, stated = ?checkpoint.state_root, ?expected, "rejected a proposal's state_root");
            return Ok(Some(Verdict::Rejected));
        }
        match validate_checkpoint(view, chain, checkpoint, check, self.is_withdrawal_due)? {
            Validity::Valid => return Ok(Some(Verdict::Accepted)),
            Validity::Invalid(reason) => {
                warn!(height = view.height, round = rounds.round, %reason, "rejected a proposal");
                return Ok(Some(Verdict::Rejected));
            }
            Validity::MissingBlock(hash) => {
                self.fetch_if_missing(view, chain, hash, rounds.round, outbox)?;
                outbox.schedule_wakeup(view.now + FETCH_INTERVAL);
            }
            Validity::NotEligible(delay) => outbox.schedule_wakeup(view.now + delay),
            Validity::UnjustifiedRequirement | Validity::Executing => {}
        }
        Ok(None)
    }

    /// Fetches block `hash` from the proposer of `round`, unless it is held.
    pub fn fetch_if_missing(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        hash: Hash,
        round: u32,
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        if !is_held(chain, &hash)? {
            self.fetcher.fetch_block(view, hash, view.get_proposer(round), outbox);
        }
        Ok(())
    }
}

/// Rule A6.
fn validate_checkpoint(
    view: &View,
    chain: &mut dyn WorkChain,
    checkpoint: &Checkpoint,
    check: RequirementCheck,
    is_withdrawal_due: bool,
) -> StoreResult<Validity> {
    let (parent, pivot) = (&view.context.parent, checkpoint.get_pivot());
    let stated = (checkpoint.defense, checkpoint.defense_end_ms);
    let expected =
        view.context.compute_defense_fields(checkpoint.required_block, checkpoint.time_ms);
    if stated != expected {
        return Ok(Validity::Invalid(Rejection::WrongDefense { stated, expected }));
    }
    if !has_proven_updates(chain, checkpoint) {
        return Ok(Validity::Invalid(Rejection::UnprovenStakeUpdate));
    }
    // Rules I5 and I9.
    let is_repetition_allowed = pivot == view.context.get_parent_pivot()
        && parent.required_block != checkpoint.required_block;
    let is_withdrawal = is_repetition_allowed && checkpoint.required_block.is_none();
    let remaining_delay = match chain.get_block_state(&pivot.hash)? {
        _ if is_repetition_allowed => Duration::ZERO,
        BlockState::Live { height, remaining_delay } if height == pivot.height => remaining_delay,
        BlockState::Live { .. } | BlockState::NotLive => {
            return Ok(Validity::Invalid(Rejection::PivotNotLive(pivot)));
        }
        BlockState::Missing => return Ok(Validity::MissingBlock(pivot.hash)),
    };
    if !remaining_delay.is_zero() {
        // The timer of a block that is off the pivot chain stands still.
        let on_pivot_delay = chain.get_time_to_next_eligible()?.unwrap_or(FETCH_INTERVAL);
        return Ok(Validity::NotEligible(remaining_delay.max(on_pivot_delay)));
    }
    let limit = chain.limit_checkpoint(&pivot.hash)?;
    if limit != Some(pivot) {
        return Ok(Validity::Invalid(Rejection::OverLimit { pivot, limit }));
    }
    if !(is_withdrawal && is_withdrawal_due) {
        match validate_requirement(view, chain, checkpoint, check)? {
            Validity::Valid => {}
            validity => return Ok(validity),
        }
    }
    let Checkpoint { block_count, receipt_count, receipts_root, .. } = *checkpoint;
    let stated = ExecutionResult { block_count, receipt_count, receipts_root };
    Ok(match chain.poll_execution(&pivot.hash)? {
        Poll::Pending => Validity::Executing,
        Poll::Ready(actual) if actual == stated => Validity::Valid,
        Poll::Ready(actual) => Validity::Invalid(Rejection::WrongExecution { stated, actual }),
    })
}

/// Rule B17.
fn has_proven_updates(chain: &dyn WorkChain, checkpoint: &Checkpoint) -> bool {
    let updates = &checkpoint.stake_updates;
    // `any` consumes the ascending list, so this also checks the order.
    let mut proven = chain.list_stake_updates(Duration::ZERO).into_iter();
    updates.len() <= MAX_STAKE_UPDATES
        && updates.iter().all(|update| proven.any(|it| it == *update))
}

/// Rules A12 and I5.
fn validate_requirement(
    view: &View,
    chain: &mut dyn WorkChain,
    checkpoint: &Checkpoint,
    (inclusion, round_change_count): RequirementCheck,
) -> StoreResult<Validity> {
    let (parent, pivot) = (&view.context.parent, checkpoint.get_pivot());
    let mut base = pivot;
    if let Some(hash) = parent.required_block {
        match chain.get_block_state(&hash)? {
            BlockState::Missing => return Ok(Validity::MissingBlock(hash)),
            BlockState::Live { height, .. } => base = BlockId { height, hash },
            BlockState::NotLive => {}
        }
        if !keeps_required_block(chain, parent, pivot)? {
            return Ok(Validity::Invalid(Rejection::RequirementDropped(hash)));
        }
    }
    if checkpoint.required_block == get_open_requirement(chain, parent, &pivot.hash)? {
        return Ok(Validity::Valid);
    }
    let Some(required) = checkpoint.required_block else {
        return Ok(Validity::Invalid(Rejection::RequirementDropped(base.hash)));
    };
    if !is_held(chain, &required)? {
        if inclusion.is_alert(&view.context.into()) {
            chain.request_validation(required);
        }
        return Ok(Validity::MissingBlock(required));
    }
    if !is_strict_descendant(chain, &required, base)?
        || !is_strict_descendant(chain, &required, pivot)?
    {
        return Ok(Validity::Invalid(Rejection::RequirementOffBase(required)));
    }
    let context = (view.context.into(), view.now);
    Ok(match inclusion.check_block(chain, context, required, round_change_count)? {
        Ok(()) => Validity::Valid,
        Err(_) => Validity::UnjustifiedRequirement,
    })
}

/// Returns the required block of `parent`, unless it is final once the held `pivot_hash` is.
pub(super) fn get_open_requirement(
    chain: &dyn WorkChain,
    parent: &Checkpoint,
    pivot_hash: &Hash,
) -> StoreResult<Option<Hash>> {
    let Some(required) = parent.required_block else { return Ok(None) };
    // The whole past of a held block is held, so it covers no missing block.
    let is_covered = is_held(chain, &required)? && chain.is_covered_by(&required, pivot_hash)?;
    Ok((!is_covered).then_some(required))
}

/// Returns whether the required block of `parent`, if any, is final or live once `pivot` is final.
pub(super) fn keeps_required_block(
    chain: &dyn WorkChain,
    parent: &Checkpoint,
    pivot: BlockId,
) -> StoreResult<bool> {
    let Some(required) = get_open_requirement(chain, parent, &pivot.hash)? else { return Ok(true) };
    Ok(chain.get_ancestor(&required, pivot.height)? == Some(pivot.hash))
}

/// Returns whether `hash` is a live block that strictly descends from `ancestor`.
pub(super) fn is_strict_descendant(
    chain: &dyn WorkChain,
    hash: &Hash,
    ancestor: BlockId,
) -> StoreResult<bool> {
    let state = chain.get_block_state(hash)?;
    Ok(matches!(state, BlockState::Live { height, .. } if height > ancestor.height)
        && chain.get_ancestor(hash, ancestor.height)? == Some(ancestor.hash))
}

fn is_held(chain: &dyn WorkChain, hash: &Hash) -> StoreResult<bool> {
    Ok(chain.get_block_state(hash)? != BlockState::Missing)
}
