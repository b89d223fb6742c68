//! P6: by the end of the run, every valid deposit is credited, and final on every honest node.

use super::{Facts, PromiseChecker};
use crate::{Promise::P6, Report};

pub(super) struct LivenessChecker;

impl PromiseChecker for LivenessChecker {
    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let (live_nodes, consumer_count) = facts.ending.clone().unwrap_or_else(|| {
            report.add_violation(P6, "the history has no `ended` event".into());
            Default::default()
        });
        let mut required_height = 0;
        for (transaction, &(time_us, ref submission)) in &facts.submissions {
            if !submission.is_deposit {
                continue;
            }
            if submission.is_double_spent {
                report.double_spent_count += u64::from(submission.is_accepted);
                continue;
            }
            report.deposit_count += 1;
            let credits = facts.credits.get(transaction).map_or(&[][..], Vec::as_slice);
            let first_credit = credits.iter().min_by_key(|credit| credit.time_us);
            let wait_s = first_credit.map_or(f64::INFINITY, |credit| {
                required_height = credit.checkpoint_height.max(required_height);
                let delay_s = facts.get_delay_ms(credit.checkpoint_height) as f64 / 1e3;
                (credit.time_us as f64 - time_us as f64) / 1e6 - delay_s
            });
            report.excess_waits.push((time_us, wait_s));
            let is_missing = |consumer: &u32| credits.iter().all(|it| it.consumer != *consumer);
            match (0..consumer_count.max(1)).find(is_missing) {
                None => report.credited_count += 1,
                Some(consumer) if submission.is_accepted || first_credit.is_some() => {
                    let message = format!(
                        "consumer {consumer} never credited deposit {transaction}, submitted to \
                         node {} at {time_us} us",
                        submission.node
                    );
                    report.add_violation(P6, message);
                }
                Some(_) => {
                    let message = format!(
                        "no node accepted deposit {transaction}, submitted at {time_us} us"
                    );
                    report.add_violation(P6, message);
                }
            }
        }
        report.excess_waits.sort_by_key(|&(time_us, _)| time_us);
        for node in live_nodes.into_iter().filter(|&node| facts.is_honest(node)) {
            let height = facts.progress.get(&node).map_or(0, |progress| progress.height);
            if height < required_height {
                let message = format!(
                    "node {node} ended at height {height}, below the last deposit's height \
                     {required_height}"
                );
                report.add_violation(P6, message);
            }
        }
    }
}
