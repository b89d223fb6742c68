//! The proposer's choice of a required block, and a signer's check of it. Rules I6 and I7.

use std::{cmp::Reverse, time::Duration};

use super::{
    thresholds::{PROPOSER_DEPTH, Thresholds},
    tracker::Entry,
    tree::{BlockTree, Coverage},
};

/// Weighs each transaction by the milliseconds by which its lateness exceeds `threshold`.
fn weigh_lateness(tree: &BlockTree, threshold: Duration) -> Coverage {
    tree.compute_coverage(|it| it.lateness.duration.saturating_sub(threshold).as_millis() as u64)
}

/// The coverage of the transactions whose lateness exceeds a threshold.
struct LateCoverage {
    weights: Coverage,
    counts: Coverage,
}

impl LateCoverage {
    fn new(tree: &BlockTree, threshold: Duration) -> Self {
        let counts = tree.compute_coverage(|entry| u64::from(entry.lateness.duration > threshold));
        Self { weights: weigh_lateness(tree, threshold), counts }
    }

    /// Returns whether the node at `index` covers `quarter_count` quarters of the weight or is full.
    fn is_sufficient(&self, tree: &BlockTree, index: usize, quarter_count: u64) -> bool {
        4 * self.weights.by_node[index] >= quarter_count * self.weights.total
            || self.counts.by_node[index] >= tree.nodes[index].capacity as u64
    }
}

/// Returns, for each node, whether it is on a side branch that was the pivot chain for long, and for
/// longer than its replacement.
fn find_displaced_chains(tree: &BlockTree, thresholds: &Thresholds) -> Vec<bool> {
    let mut is_displaced = vec![false; tree.nodes.len()];
    for (index, node) in tree.nodes.iter().enumerate().skip(tree.tip_index + 1) {
        is_displaced[index] = match node.parent_index > tree.tip_index {
            true => is_displaced[node.parent_index],
            false => {
                node.block.pivot_time
                    > tree.get_displaced_time(node).max(thresholds.margin * PROPOSER_DEPTH)
            }
        };
    }
    is_displaced
}

/// Returns, for each node, whether it is on a displaced chain and consumes a transaction that was late
/// before. That chain keeps its pivot time, so restoring it spares its transactions a further delay.
fn find_restorable_blocks(
    tree: &BlockTree,
    thresholds: &Thresholds,
    is_displaced: &[bool],
) -> Vec<bool> {
    let counts = tree.compute_coverage(|it| thresholds.allows_restoration(it).into()).by_node;
    counts
        .iter()
        .zip(is_displaced)
        .map(|(&count, &is_displaced)| is_displaced && count > 0)
        .collect()
}

/// Returns, for each node, whether it leaves out the latest transactions and is newer than they are,
/// each by more than `slack`. An honest block that consumes them may still be in transit.
fn find_premature_blocks(tree: &BlockTree, slack: Duration) -> Vec<bool> {
    let min_lateness = tree.max_lateness.saturating_sub(slack);
    let pairs = tree.nodes.iter().zip(tree.compute_lateness_maxima());
    pairs
        .map(|(node, lateness)| !tree.is_fallback && lateness.max(node.block.age) < min_lateness)
        .collect()
}

/// Returns `H`, the lateness above which a transaction is overdue. Even a miner that lags has those.
fn compute_overdue_threshold(tree: &BlockTree, thresholds: &Thresholds) -> Duration {
    thresholds.get_late_threshold().max(tree.max_lateness / 2)
}

/// Rule I6. Returns the index of the block to require. That may be the root.
pub(super) fn select_block(tree: &BlockTree, thresholds: &Thresholds) -> usize {
    let overdue = LateCoverage::new(tree, compute_overdue_threshold(tree, thresholds));
    let late_weights = weigh_lateness(tree, thresholds.get_late_threshold()).by_node;
    let get_score = |index: usize| (overdue.weights.by_node[index], late_weights[index]);
    let is_premature = find_premature_blocks(tree, thresholds.margin);
    let find_best = |is_candidate: &dyn Fn(usize) -> bool| {
        (0..tree.nodes.len())
            .filter(|&it| {
                is_candidate(it) && !is_premature[it] && overdue.is_sufficient(tree, it, 3)
            })
            .max_by_key(|&index| (get_score(index), Reverse(index)))
    };
    let is_displaced = find_displaced_chains(tree, thresholds);
    let is_restorable = find_restorable_blocks(tree, thresholds, &is_displaced);
    if let Some(index) = find_best(&|index| is_restorable[index]) {
        return index;
    }
    let tip_index = tree.tip_index;
    let is_gain = |index: usize| !is_displaced[index] && get_score(index) > get_score(tip_index);
    let best_index = find_best(&|index| index <= tip_index || is_gain(index)).unwrap_or(0);
    if best_index > tip_index {
        return best_index;
    }
    // A pivot block is not required while that would rule out a block that is about to be better.
    let maxima = tree.compute_subtree_maxima(&weigh_lateness(tree, Duration::ZERO));
    let counts = tree.compute_coverage(|_| 1).by_node;
    let is_stable = |&index: &usize| {
        let is_empty = counts[index] == counts[index.saturating_sub(1)];
        let min_time = if is_empty { thresholds.margin * 3 / 2 } else { thresholds.margin / 4 };
        tree.nodes[index].block.pivot_time >= min_time
            && !is_premature[index]
            && 8 * maxima[index] >= 7 * maxima[0]
    };
    (best_index..=tip_index).rfind(is_stable).unwrap_or(best_index)
}

/// Why a signer does not accept a required block yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It would start defense, and this signer has too little evidence.
    NoEvidence,
    /// It forks below a block that has been on the pivot chain for too long.
    DeepFork,
    /// It leaves out the latest transactions, and an honest block with them may still be in transit.
    Premature,
    /// It rules out a block that covers much more lateness than it and its descendants.
    BetterBlock,
    /// It rules out a displaced chain whose transactions have served much more of the delay.
    PreventsRestoration,
    /// It is off the pivot chain and covers less than half of the overdue transactions' weight.
    LowCoverage,
    /// It covers no more lateness than the pivot blocks that it displaces, which are older or consume more.
    NoGain,
}

/// Rule I7. Checks the block at `index`.
pub(super) fn check_block(
    tree: &BlockTree,
    index: usize,
    thresholds: &Thresholds,
    (tolerance, max_lead): (Duration, Duration),
) -> Result<(), Objection> {
    if find_premature_blocks(tree, 2 * thresholds.margin + tolerance)[index] {
        return Err(Objection::Premature);
    }
    let overdue_threshold = compute_overdue_threshold(tree, thresholds);
    let late = LateCoverage::new(
        tree,
        (tree.max_lateness / 2).saturating_sub(thresholds.get_late_threshold()) + tolerance,
    );
    let is_displaced = find_displaced_chains(tree, thresholds);
    let is_premature = find_premature_blocks(tree, thresholds.margin / 2);
    // Only a block that the proposer has received and could select is an alternative.
    let is_alternative = |&other: &usize| {
        tree.nodes[other].block.age >= thresholds.margin / 4 + tolerance
            && !is_displaced[other]
            && !is_premature[other]
            && late.is_sufficient(tree, other, 3)
    };
    let weights = (0..tree.nodes.len()).filter(is_alternative).map(|it| late.weights.by_node[it]);
    if 4 * tree.compute_subtree_maxima(&late.weights)[index] < 3 * weights.max().unwrap_or(0) {
        return Err(Objection::BetterBlock);
    }
    let is_restorable = find_restorable_blocks(tree, thresholds, &is_displaced);
    let is_ruled_out = |other: usize| {
        if !is_restorable[other] || is_premature[other] || !late.is_sufficient(tree, other, 3) {
            return false;
        }
        let side_root = tree.find_side_root(other);
        index > side_root.parent_index
            && side_root.block.pivot_time - tree.get_displaced_time(side_root) > max_lead
    };
    if !is_displaced[index] && (0..tree.nodes.len()).any(is_ruled_out) {
        return Err(Objection::PreventsRestoration);
    }
    if index <= tree.tip_index {
        return Ok(());
    }
    if !LateCoverage::new(tree, overdue_threshold + tolerance).is_sufficient(tree, index, 2) {
        return Err(Objection::LowCoverage);
    }
    let is_gain = |threshold: Duration| {
        let weights = weigh_lateness(tree, threshold * 3 / 4).by_node;
        weights[index] > weights[tree.tip_index]
    };
    if is_gain(overdue_threshold)
        || is_gain(thresholds.get_late_threshold())
        || is_restorable[index]
    {
        return Ok(());
    }
    let weigh_age = |it: &Entry| it.age.duration.saturating_sub(tolerance / 4).as_millis() as u64;
    let ages = tree.compute_coverage(weigh_age).by_node;
    let side_root = tree.find_side_root(index);
    let max_displaced_time = side_root.block.pivot_time + thresholds.margin / 2 + tolerance;
    if 4 * ages[index] < 3 * ages[tree.tip_index]
        || tree.get_displaced_time(side_root) > max_displaced_time
    {
        return Err(Objection::NoGain);
    }
    Ok(())
}
