//! Reports the state of the nodes, and whether this process is behind them (rules B23 to B26).

use std::time::Duration;

use pawl_status::WorkChainStatus;
use pawl_store::StoreResult;

use super::BitcoinBackend;
use crate::{
    NodeRole, Source,
    mirror::Mirror,
    nodes::{BorderLag, BorderReport, DivergenceMonitor, IsolationRecord, NodeHealth, Step},
};

pub(super) struct NodeMonitors {
    /// The newest clock reading.
    pub now: Duration,
    pub health: NodeHealth,
    pub border_lag: BorderLag,
    pub isolation: IsolationRecord,
    pub divergence: DivergenceMonitor,
}

impl NodeMonitors {
    pub fn open(mirror: &Mirror, optional_roles: &[NodeRole], now: Duration) -> StoreResult<Self> {
        let has_border_node = optional_roles.contains(&NodeRole::Border);
        Ok(Self {
            now,
            health: NodeHealth::new(optional_roles),
            border_lag: BorderLag::new(now, has_border_node),
            isolation: IsolationRecord::open(&*mirror.store)?,
            divergence: DivergenceMonitor::open(mirror, has_border_node, now)?,
        })
    }

    pub fn run_step(&mut self, step: &mut Step, report: BorderReport) -> StoreResult<()> {
        let (now, own_height) = (step.context.now, step.mirror.tree.get_tip().height);
        self.health.record_requests(now, step.sessions);
        self.border_lag.detect_pause(now, step.context.lease_time);
        let is_disconnected = self.health.is_disconnected(NodeRole::Border);
        let can_import = step.certified.admits_uncertified(step.context)
            && step.candidates.count_blocks(Source::Node(NodeRole::Border)) == 0;
        self.border_lag.run_step(now, own_height, report, is_disconnected, can_import);
        self.divergence.run_step(step, report.view, is_disconnected)
    }
}

impl BitcoinBackend {
    /// Precedes the first lookup, and each scan of final blocks (rule O7).
    pub(super) fn update_disputed_checkpoint(&mut self) -> StoreResult<()> {
        let height = self.monitors.divergence.find_first_disputed_checkpoint(&self.mirror)?;
        self.transactions.outbox.set_first_disputed_checkpoint(height);
        Ok(())
    }

    pub(super) fn create_work_chain_status(&self) -> WorkChainStatus {
        let NodeMonitors { now, health, divergence, .. } = &self.monitors;
        let rejected_block = self.enforcer.rejection.describe_block();
        WorkChainStatus {
            nodes: health.list_statuses(*now, |role| {
                let damage =
                    self.sessions.describe_damage().filter(|_| role == NodeRole::Enforcing);
                (self.get_node_tip(role), self.describe_fault(role).or(damage))
            }),
            is_certified_block_rejected: rejected_block.is_some(),
            rejected_block,
            is_activated: self.activation.is_activated(),
            signal_percent: self.activation.get_signal_percent(),
            outbox_transaction_count: self.transactions.outbox.count_rows(),
            outbox_used_percent: self.transactions.outbox.get_used_percent(),
            ..divergence.create_status(*now)
        }
    }

    /// Returns why this process lacks blocks that exist, if its nodes show that.
    pub(super) fn find_lag_reason(&self) -> Option<String> {
        // A damaged block that the mirror has already executed causes no lag.
        let damage = self.sessions.describe_damage().filter(|_| self.enforcer.is_import_blocked());
        if let Some(fault) = self.describe_fault(NodeRole::Enforcing).or(damage) {
            return Some(format!("the enforcing node {fault}"));
        }
        self.monitors.border_lag.describe_lag(self.mirror.tree.get_tip().height)
    }

    /// Returns a predicate of which the node is the subject.
    fn describe_fault(&self, role: NodeRole) -> Option<String> {
        match role {
            NodeRole::Enforcing => self.enforcer.rejection.describe_block().map(|it| {
                format!("rejects the certified block {} {}: {}", it.height, it.hash, it.reason)
            }),
            NodeRole::Border => self.border.describe_fault(),
            NodeRole::FinalOnly => self.final_only.describe_fault(),
        }
    }
}
