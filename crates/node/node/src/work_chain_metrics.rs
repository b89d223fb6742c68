//! The metrics of the Bitcoin-family nodes. `docs/bitcoin.md` lists them.

use pawl_api::{BorderState, WorkChainStatus, WorkNodeState};
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};

use crate::{
    format_state,
    metrics::{add_gauge, add_states},
};

pub(crate) fn add_work_chain_status(registry: &mut Registry, status: &WorkChainStatus) {
    use WorkNodeState::*;
    let states = Family::<[(&str, String); 2], Gauge>::default();
    let heights = Family::<[(&str, String); 1], Gauge>::default();
    for node in &status.nodes {
        let role = ("role", format_state(node.role));
        for state in [Unknown, Healthy, Degraded, Disconnected] {
            let labels = [role.clone(), ("state", format_state(state))];
            states.get_or_create(&labels).set((state == node.state).into());
        }
        if let Some(height) = node.height {
            heights.get_or_create(&[role]).set(height as i64);
        }
    }
    registry.register(
        "work_node_state",
        "1 for each node's current state and 0 for the others",
        states,
    );
    registry.register("work_node_height", "Height of each connected node's tip", heights);
    let border_states = [BorderState::Unknown, BorderState::Agreed, BorderState::Diverged];
    add_states(registry, "border_state", border_states, status.border_state);
    let parse_work = |work: &Option<String>| work.as_ref()?.parse().ok();
    for (name, help, value) in [
        (
            "fork_height",
            "Newest block that a diverged border node shares",
            status.fork_height.map(|it| it as f64),
        ),
        (
            "certified_branch_work",
            "Work of the pivot chain above the fork",
            parse_work(&status.certified_branch_work),
        ),
        (
            "border_branch_work",
            "Work of the border node's chain above the fork",
            parse_work(&status.border_branch_work),
        ),
        (
            "outbox_transactions",
            "Transactions in the outbox",
            Some(status.outbox_transaction_count as f64),
        ),
        (
            "outbox_used_ratio",
            "Used share of the outbox's capacity for acknowledged transactions",
            Some(status.outbox_used_percent as f64 / 100.0),
        ),
        (
            "certified_block_rejected",
            "1 while the enforcing node rejects a certified block",
            Some(status.is_certified_block_rejected.into()),
        ),
        ("activated", "1 once the node has a certificate", Some(status.is_activated.into())),
        (
            "signal_ratio",
            "Share of the last 2,016 blocks that signal, before the activation",
            status.signal_percent.map(|percent| f64::from(percent) / 100.0),
        ),
    ] {
        if let Some(value) = value {
            add_gauge(registry, name, help, value);
        }
    }
}
