//! P5: every certified block was mined, and an honest node's tip and new blocks extend the newest
//! checkpoint that it has reported.

use std::collections::BTreeMap;

use super::{Facts, PromiseChecker};
use crate::{Event, Id, NodeIndex, Omission, Promise::P5, Record, Report};

#[derive(Default)]
pub(super) struct ForkChoiceChecker {
    /// For each height, checkpoint and tip, one node that held that tip after that checkpoint.
    tips: BTreeMap<(u64, Id, Id), NodeIndex>,
}

impl PromiseChecker for ForkChoiceChecker {
    fn observe_record(&mut self, facts: &Facts, record: &Record, _: &mut Report) {
        if let Event::Status { node, tip, .. } | Event::BlockMined { node, parent: tip, .. } =
            record.event
            && let Some(progress) = facts.progress.get(&node)
        {
            self.tips.entry((progress.height, progress.checkpoint, tip)).or_insert(node);
        }
    }

    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let mut certificates = facts.checkpoints.values().flat_map(|it| it.variants.first());
        let first_mined = certificates.find(|it| it.pivot != facts.header.genesis_block);
        let first_mined_height = first_mined.map_or(u64::MAX, |it| it.height);
        for (&(height, _), certified) in &facts.checkpoints {
            if let Some(pivot) = certified.variants.first().map(|it| it.pivot)
                // Leading checkpoints may repeat the genesis block, on the terms that P2 checks.
                && !(pivot == facts.header.genesis_block && height < first_mined_height)
                && !facts.parents.contains_key(&pivot)
            {
                let message = format!("no miner produced pivot {pivot} of height {height}");
                facts.report_omission(report, P5, Omission::Block(pivot), message);
            }
        }
        for (&(height, checkpoint, tip), node) in &self.tips {
            // The checker of P2 reports a checkpoint without a certificate.
            if let Some(certificate) = facts.checkpoints[&(height, checkpoint)].variants.first() {
                let describe = || format!("on node {node} at height {height}, tip");
                facts.require_descendant(report, P5, (tip, certificate.pivot), describe);
            }
        }
    }
}
