//! P1: what any honest node reports final lies on one chain, and no node takes a report back.

use std::collections::HashMap;

use super::{Facts, PromiseChecker};
use crate::{CertificateFacts, Event, Id, NodeIndex, Promise::P1, Record, Report, Violation};

#[derive(Default)]
pub(super) struct FinalityChecker {
    heights: HashMap<NodeIndex, u64>,
}

impl PromiseChecker for FinalityChecker {
    fn observe_record(&mut self, facts: &Facts, record: &Record, report: &mut Report) {
        match record.event {
            Event::Finalized { node, height, .. }
            | Event::Status { node, checkpoint_height: height, .. }
                if facts.is_honest(node) =>
            {
                let previous = self.heights.insert(node, height).unwrap_or(0);
                if height < previous {
                    let message = format!(
                        "node {node} reports final height {height} after height {previous}"
                    );
                    report.add_violation(P1, message);
                }
            }
            Event::DiskReplaced { node } => drop(self.heights.remove(&node)),
            Event::Conflict { node } if facts.is_honest(node) => {
                report.add_violation(P1, format!("node {node} entered the conflict state"));
            }
            _ => {}
        }
    }

    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let mut previous: Option<(u64, Id, Option<&CertificateFacts>)> = None;
        let mut final_block = facts.header.genesis_block;
        for (&(height, checkpoint), certified) in &facts.checkpoints {
            let certificate = certified.variants.first();
            if let Some((_, other, other_certificate)) = previous.filter(|it| it.0 == height) {
                let signers = certificate.zip(other_certificate);
                let signers =
                    signers.map(|pair| find_double_signers(facts, pair)).unwrap_or_default();
                let seats: u64 = signers.iter().map(|&(_, seats)| u64::from(seats)).sum();
                let message = format!(
                    "checkpoints {other} and {checkpoint} are both final at height {height}; \
                     {seats} seats signed both"
                );
                // Listed first, because all other violations of P1 follow from it.
                report.violations.insert(0, Violation { promise: P1, message });
                report.double_signers = signers;
                return;
            }
            if let Some(&CertificateFacts { pivot, .. }) = certificate {
                let describe = || format!("at height {height}, pivot");
                facts.require_descendant(report, P1, (pivot, final_block), describe);
                final_block = pivot;
            }
            previous = Some((height, checkpoint, certificate));
            report.checkpoint_height = height;
        }
    }
}

/// Returns the members that signed both certificates.
fn find_double_signers(
    facts: &Facts,
    (left, right): (&CertificateFacts, &CertificateFacts),
) -> Vec<(Id, u32)> {
    let list_signers = |certificate: &CertificateFacts| -> Vec<(Id, u32)> {
        let committee = facts.committees.get(&certificate.committee);
        let find_member = |&index: &u16| committee?.members.get(usize::from(index)).copied();
        certificate.signers.iter().filter_map(find_member).collect()
    };
    let right_signers = list_signers(right);
    list_signers(left).into_iter().filter(|member| right_signers.contains(member)).collect()
}
