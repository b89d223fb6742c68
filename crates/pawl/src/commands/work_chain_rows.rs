//! The rows of `pawl status` about Bitcoin-family nodes.

use pawl_api::{BorderState, WorkChainStatus, WorkNodeRole};
use pawl_node::format_state;

pub fn list_work_chain_rows(status: &WorkChainStatus) -> Vec<(&'static str, String)> {
    let mut rows = Vec::new();
    for node in &status.nodes {
        let label = match node.role {
            WorkNodeRole::Enforcing => "Enforcing",
            WorkNodeRole::Border => "Border",
            WorkNodeRole::FinalOnly => "Final-only",
        };
        let mut text = format_state(node.state);
        text.extend(node.height.map(|height| format!(" at block {height}")));
        text.extend(node.reason.as_ref().map(|reason| format!(": {reason}")));
        rows.push((label, text));
    }
    if status.nodes.iter().any(|node| node.role == WorkNodeRole::Border) {
        let mut text = format_state(status.border_state);
        if let (BorderState::Diverged, Some(height)) = (status.border_state, status.fork_height) {
            let [border_work, certified_work] =
                [&status.border_branch_work, &status.certified_branch_work]
                    .map(|work| work.as_deref().unwrap_or("unknown"));
            text += &format!(
                " after block {height}; work since then: border {border_work}, certified {certified_work}"
            );
        }
        rows.push(("Border chain", text));
    }
    rows
}
