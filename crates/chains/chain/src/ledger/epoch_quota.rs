//! Bounds the transactions that one epoch executes. Rule L18.

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::require_stored;
use crate::dag::BlockReader;

/// Returns how many leading transactions of each body execute in an epoch of `blocks`, which are
/// stored, and of one more block with `new_transaction_count` transactions.
pub(crate) fn load_quota(
    dag: &dyn BlockReader,
    blocks: &[Hash],
    new_transaction_count: usize,
) -> StoreResult<usize> {
    let mut transaction_counts = vec![new_transaction_count];
    for hash in blocks {
        let summary = require_stored(dag.get_summary(hash)?, "block", hash)?;
        transaction_counts.push(summary.transaction_count as usize);
    }
    Ok(compute_quota(
        transaction_counts,
        dag.get_parameters().limits.max_epoch_transactions as usize,
    ))
}

/// Returns the greatest quota, up to `limit`, at which the capped counts total at most `limit`.
fn compute_quota(mut transaction_counts: Vec<usize>, limit: usize) -> usize {
    transaction_counts.sort_unstable();
    let mut remaining_count = limit;
    for (index, &transaction_count) in transaction_counts.iter().enumerate() {
        let equal_share = remaining_count / (transaction_counts.len() - index);
        if transaction_count > equal_share {
            return equal_share;
        }
        remaining_count -= transaction_count;
    }
    limit
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::compute_quota;

    proptest! {
        #[test]
        fn quota_is_the_greatest_that_fits(counts in vec(0..40_usize, 0..12), limit in 0..200_usize) {
            let sum_capped = |quota| counts.iter().map(|&count| count.min(quota)).sum::<usize>();
            let expected = (0..=limit).rfind(|&quota| sum_capped(quota) <= limit);
            prop_assert_eq!(Some(compute_quota(counts, limit)), expected);
        }
    }
}
