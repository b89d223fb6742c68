//! Records that the border node's active chain conflicts with the checkpoint (rule B25).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::BlockId;
use pawl_status::{BorderState, WorkChainStatus};
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::{error, info};

use super::{Step, border::BorderView, health::EVIDENCE_LIFETIME};
use crate::{Lane, NodeRequest, NodeResponse, NodeRole, mirror::Mirror};

const DIVERGENCE_KEY: &[u8] = b"bitcoin/border-divergence";
const WORK_READ_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Divergence {
    /// The newest block of both branches.
    fork: BlockId,
    certified_work: Option<u128>,
    border_work: Option<u128>,
}

impl Divergence {
    fn new(fork: BlockId) -> Self {
        Self { fork, certified_work: None, border_work: None }
    }
}

/// Only a chain with more work than the border node's fork had ends a divergence. So neither an outage or a restart
/// does, nor a loss of that node's blocks.
pub(crate) struct DivergenceMonitor {
    divergence: Option<Divergence>,
    /// The newest reading of the border node's chain, and its time.
    view: Option<(BorderView, Duration)>,
    /// The height of the newest final block that needs no further comparison with the border node's chain, and until
    /// when later ones wait for theirs. `None` without a border node.
    comparison: Option<(u64, Duration)>,
    work_read_at: Duration,
}

impl DivergenceMonitor {
    pub fn open(mirror: &Mirror, has_border_node: bool, now: Duration) -> StoreResult<Self> {
        let (store, final_height) = (&*mirror.store, mirror.tree.get_checkpoint().height);
        let stored: Option<Option<Divergence>> = store.load(Table::Metadata, DIVERGENCE_KEY)?;
        let divergence = stored.flatten();
        let comparison = has_border_node.then_some((final_height, now + EVIDENCE_LIFETIME));
        let mut monitor = Self { divergence, view: None, comparison, work_read_at: Duration::ZERO };
        monitor.save_divergence(store, divergence.filter(|_| has_border_node))?;
        Ok(monitor)
    }

    /// `view` is the newest reading of the border node's chain since the last call.
    pub fn run_step(
        &mut self,
        Step { context, mirror, sessions, .. }: &mut Step,
        view: Option<BorderView>,
        is_disconnected: bool,
    ) -> StoreResult<()> {
        if let Some((height, deadline)) = &mut self.comparison {
            if view.is_some() {
                *deadline = context.now + EVIDENCE_LIFETIME;
            }
            if view.is_some() || is_disconnected || context.now > *deadline {
                *height = mirror.tree.get_checkpoint().height;
            }
        }
        let mut divergence = self.divergence;
        if let Some(view) = view {
            let old_view = self.view.replace((view, context.now)).map(|(it, _)| (it.fork, it.tip));
            let has_left_fork = view.fork != divergence.map(|it| it.fork);
            if has_left_fork && old_view != Some((view.fork, view.tip)) {
                self.work_read_at = context.now;
            }
            let is_deeper =
                |fork: &BlockId| divergence.is_none_or(|it| fork.height < it.fork.height);
            divergence = view.fork.filter(is_deeper).map(Divergence::new).or(divergence);
        }
        let view = self.view.map(|(view, _)| view);
        for role in [NodeRole::Enforcing, NodeRole::Border] {
            if let Some((NodeRequest::GetChainWork(hashes), NodeResponse::ChainWork(totals))) =
                sessions.take_response(role, Lane::Status)
                && let [Some(fork_total), Some(tip_total)] = totals[..]
                && let Some(current) = divergence.as_mut().filter(|it| it.fork.hash == hashes[0])
            {
                let work = tip_total.checked_sub(fork_total);
                match view {
                    _ if role == NodeRole::Enforcing => current.certified_work = work,
                    Some(view) if view.fork == Some(current.fork) => {
                        current.border_work = current.border_work.max(work)
                    }
                    // The request may be for an earlier tip, which was on the fork.
                    Some(view)
                        if work > current.border_work
                            && (hashes[1] == view.tip.hash
                                || mirror.tree.find_block(&hashes[1]).is_some()) =>
                    {
                        divergence = view.fork.map(Divergence::new);
                        self.work_read_at = context.now;
                    }
                    _ => {}
                }
            }
        }
        if let Some(Divergence { fork, .. }) =
            divergence.filter(|_| context.now >= self.work_read_at)
        {
            self.work_read_at = context.now + WORK_READ_INTERVAL;
            let tips = [Some(mirror.tree.get_tip()), view.map(|it| it.tip)];
            for (role, tip) in [NodeRole::Enforcing, NodeRole::Border].into_iter().zip(tips) {
                if let Some(tip) = tip.filter(|_| sessions.is_idle(role, Lane::Status)) {
                    let request = NodeRequest::GetChainWork(vec![fork.hash, tip.hash]);
                    sessions.send_request(role, Lane::Status, request);
                }
            }
        }
        match divergence.map(|it| it.fork) {
            fork if fork == self.divergence.map(|it| it.fork) => {}
            Some(fork) => error!(
                fork_height = fork.height,
                border_height = view.map(|it| it.tip.height),
                "the border node's chain conflicts with the checkpoint"
            ),
            None => info!("the border node's chain agrees with the checkpoint again"),
        }
        self.save_divergence(&*mirror.store, divergence)
    }

    /// Returns the height of the oldest checkpoint with a block that the border node's chain conflicts with, or has
    /// yet to be compared with.
    pub fn find_first_disputed_checkpoint(&self, mirror: &Mirror) -> StoreResult<Option<u64>> {
        let heights =
            [self.divergence.map(|it| it.fork.height), self.comparison.map(|(height, _)| height)];
        let final_height = mirror.tree.get_checkpoint().height;
        let Some(height) = heights.into_iter().flatten().min().filter(|it| *it < final_height)
        else {
            return Ok(None);
        };
        let block = mirror.final_chain.reader.get_by_height(height + 1)?;
        Ok(Some(block.and_then(|it| it.checkpoint_height).unwrap_or(0)))
    }

    fn save_divergence(
        &mut self,
        store: &dyn Store,
        divergence: Option<Divergence>,
    ) -> StoreResult<()> {
        if std::mem::replace(&mut self.divergence, divergence) == divergence {
            return Ok(());
        }
        let mut batch = Batch::default();
        batch.put(Table::Metadata, DIVERGENCE_KEY, &divergence);
        store.write(batch)
    }

    /// Returns a status that has only the fields about the border node's chain.
    pub fn create_status(&self, now: Duration) -> WorkChainStatus {
        let Some(Divergence { fork, certified_work, border_work }) = self.divergence else {
            let border_state = match self.view {
                Some((_, time)) if now <= time + EVIDENCE_LIFETIME => BorderState::Agreed,
                _ => BorderState::Unknown,
            };
            return WorkChainStatus { border_state, ..WorkChainStatus::default() };
        };
        WorkChainStatus {
            border_state: BorderState::Diverged,
            fork_height: Some(fork.height),
            certified_branch_work: certified_work.map(|work| work.to_string()),
            border_branch_work: border_work.map(|work| work.to_string()),
            ..WorkChainStatus::default()
        }
    }
}
