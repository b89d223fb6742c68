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

/// Only a reading of the border node ends a divergence. An outage or a restart does not.
pub(crate) struct DivergenceMonitor {
    divergence: Option<Divergence>,
    /// The border node's tip, and when it was last compared with the checkpoint.
    border_tip: Option<(BlockId, Duration)>,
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
        let mut monitor =
            Self { divergence, border_tip: None, comparison, work_read_at: Duration::ZERO };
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
        if let Some(BorderView { tip, fork, .. }) = view {
            self.border_tip = Some((tip, context.now));
            if fork != divergence.map(|it| it.fork) {
                match fork {
                    Some(fork) => error!(
                        fork_height = fork.height,
                        border_height = tip.height,
                        "the border node's chain conflicts with the checkpoint"
                    ),
                    None => info!("the border node's chain agrees with the checkpoint again"),
                }
                divergence =
                    fork.map(|fork| Divergence { fork, certified_work: None, border_work: None });
                self.work_read_at = context.now;
            }
        }
        let is_read_due = divergence.is_some() && context.now >= self.work_read_at;
        if is_read_due {
            self.work_read_at = context.now + WORK_READ_INTERVAL;
        }
        for role in [NodeRole::Enforcing, NodeRole::Border] {
            let response = sessions.take_response(role, Lane::Status);
            let Some(Divergence { fork, certified_work, border_work }) = &mut divergence else {
                continue;
            };
            let (tip, branch_work) = match role {
                NodeRole::Enforcing => (Some(mirror.tree.get_tip()), certified_work),
                _ => (self.border_tip.map(|(tip, _)| tip), border_work),
            };
            if let Some((NodeRequest::GetChainWork(hashes), NodeResponse::ChainWork(totals))) =
                response
                && let [Some(fork_total), Some(tip_total)] = totals[..]
                && hashes[0] == fork.hash
            {
                *branch_work = tip_total.checked_sub(fork_total);
            }
            if let Some(tip) = tip.filter(|_| is_read_due && sessions.is_idle(role, Lane::Status)) {
                sessions.send_request(
                    role,
                    Lane::Status,
                    NodeRequest::GetChainWork(vec![fork.hash, tip.hash]),
                );
            }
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
            let border_state = match self.border_tip {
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
