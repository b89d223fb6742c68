//! Derives each node's state from dated evidence (rule B23).

use std::{collections::BTreeMap, time::Duration};

use pawl_certificate::BlockId;
use pawl_status::{WorkNodeRole, WorkNodeState, WorkNodeStatus};

use super::Sessions;
use crate::{Lane, NodeReport, NodeRole};

/// Exceeds the time in which the driver notices a loss, and so the time between two of its reports.
pub(super) const EVIDENCE_LIFETIME: Duration = Duration::from_secs(20);
/// A node whose validation hangs still passes the health check, which takes no lock.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
struct Evidence {
    /// The time of the driver's newest report.
    time: Option<Duration>,
    is_connected: bool,
    fault: Option<String>,
    /// Since when the request of [`Lane::Chain`] has been outstanding.
    request_time: Option<Duration>,
}

pub(crate) struct NodeHealth {
    /// Has an entry for each configured node.
    evidence: BTreeMap<NodeRole, Evidence>,
}

impl NodeHealth {
    pub fn new(optional_roles: &[NodeRole]) -> Self {
        let roles = optional_roles.iter().chain(&[NodeRole::Enforcing]);
        Self { evidence: roles.map(|role| (*role, Evidence::default())).collect() }
    }

    pub fn record_report(&mut self, now: Duration, role: NodeRole, report: &NodeReport) {
        let evidence = self.evidence.entry(role).or_default();
        evidence.time = Some(now);
        match report {
            NodeReport::Connected { .. } => (evidence.is_connected, evidence.fault) = (true, None),
            NodeReport::Disconnected => evidence.is_connected = false,
            NodeReport::Checked { fault } => evidence.fault.clone_from(fault),
            NodeReport::Response { lane: Lane::Chain, .. } => evidence.request_time = None,
            _ => {}
        }
    }

    /// Records which nodes have an outstanding request.
    pub fn record_requests(&mut self, now: Duration, sessions: &Sessions) {
        for (role, evidence) in &mut self.evidence {
            let is_outstanding = evidence.is_connected && !sessions.is_idle(*role, Lane::Chain);
            evidence.request_time = is_outstanding.then(|| evidence.request_time.unwrap_or(now));
        }
    }

    /// Returns whether the driver has tried and failed to connect to the node.
    pub fn is_disconnected(&self, role: NodeRole) -> bool {
        self.evidence.get(&role).is_some_and(|it| it.time.is_some() && !it.is_connected)
    }

    /// `describe_node` returns a node's tip, and the fault that its state machine has found.
    pub fn list_statuses(
        &self,
        now: Duration,
        describe_node: impl Fn(NodeRole) -> (Option<BlockId>, Option<String>),
    ) -> Vec<WorkNodeStatus> {
        let create_status = |(&role, evidence): (&NodeRole, &Evidence)| {
            let (tip, chain_fault) = describe_node(role);
            let wait = evidence.request_time.map(|time| now.saturating_sub(time));
            let stall = wait.filter(|wait| *wait > STALL_TIMEOUT).map(|wait| {
                format!("has not answered a request about its chain for {} s; restart it if its log shows no progress", wait.as_secs())
            });
            let faults =
                Vec::from_iter([evidence.fault.clone(), chain_fault, stall].into_iter().flatten());
            let age = evidence.time.map(|time| now.saturating_sub(time));
            let state = match age {
                None => WorkNodeState::Unknown,
                Some(age) if age > EVIDENCE_LIFETIME => WorkNodeState::Unknown,
                Some(_) if !evidence.is_connected => WorkNodeState::Disconnected,
                Some(_) if faults.is_empty() => WorkNodeState::Healthy,
                Some(_) => WorkNodeState::Degraded,
            };
            WorkNodeStatus {
                role: match role {
                    NodeRole::Enforcing => WorkNodeRole::Enforcing,
                    NodeRole::Border => WorkNodeRole::Border,
                    NodeRole::FinalOnly => WorkNodeRole::FinalOnly,
                },
                state,
                reason: match state {
                    WorkNodeState::Unknown => {
                        Some("no check of the node has completed recently".into())
                    }
                    _ => (!faults.is_empty()).then(|| faults.join("; ")),
                },
                height: tip.map(|tip| tip.height),
                evidence_age_ms: age.map(|age| age.as_millis() as u64),
            }
        };
        self.evidence.iter().map(create_status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_is_unknown_without_recent_evidence() {
        let mut health = NodeHealth::new(&[]);
        let get_state = |health: &NodeHealth, seconds| {
            health.list_statuses(Duration::from_secs(seconds), |_| (None, None))[0].state
        };
        assert_eq!(get_state(&health, 0), WorkNodeState::Unknown);
        for (index, (report, expected)) in (0..).zip([
            (NodeReport::Checked { fault: Some("down".into()) }, WorkNodeState::Disconnected),
            (NodeReport::Connected { session: 1 }, WorkNodeState::Healthy),
            (NodeReport::Checked { fault: Some("pruned".into()) }, WorkNodeState::Degraded),
            (NodeReport::Checked { fault: None }, WorkNodeState::Healthy),
            (NodeReport::Disconnected, WorkNodeState::Disconnected),
        ]) {
            health.record_report(Duration::from_secs(100 * index), NodeRole::Enforcing, &report);
            assert_eq!(get_state(&health, 100 * index + 20), expected);
            assert_eq!(get_state(&health, 100 * index + 21), WorkNodeState::Unknown);
        }
    }
}
