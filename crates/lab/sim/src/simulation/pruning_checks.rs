//! Checks that no node prunes a checkpoint that no node without a retention has executed. Rule N10.

use std::collections::BTreeMap;

use super::Simulation;

#[derive(Default)]
pub(super) struct PruningChecker {
    /// The greatest height that an honest node without a retention has executed.
    archived_height: u64,
    /// Each node's first retained height at its start or its last snapshot.
    initial_heights: BTreeMap<usize, u64>,
}

impl Simulation {
    pub(super) fn reset_pruning_check(&mut self, node: usize) {
        let Some(engine) = self.nodes[node].get_engine() else { return };
        let first_height = engine.get_certificates().get_first_retained_height();
        self.chain.pruning_checker.initial_heights.insert(node, first_height);
        self.check_pruning(node);
    }

    pub(super) fn check_pruning(&mut self, node: usize) {
        let is_honest = self.nodes[node].is_honest;
        let Some(engine) = self.nodes[node].get_engine().filter(|_| is_honest) else { return };
        let PruningChecker { archived_height, initial_heights } = &mut self.chain.pruning_checker;
        if self.config.nodes[node].retention.is_none() {
            *archived_height = engine.get_checkpoints().get_executed().height.max(*archived_height);
            return;
        }
        let first_height = engine.get_certificates().get_first_retained_height();
        if first_height > initial_heights[&node].max(*archived_height + 1) {
            let message = format!(
                "first_retained_height is {first_height}, but the archives end at {archived_height}"
            );
            self.report_error("LastCopy", node, message);
        }
    }
}
