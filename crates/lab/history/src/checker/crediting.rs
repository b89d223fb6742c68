//! Exactly-once crediting: no credit is repeated, altered, early, or in conflict with another.

use std::collections::{HashMap, HashSet};

use super::{Facts, PromiseChecker};
use crate::{Promise::ExactlyOnce, Report};

pub(super) struct CreditChecker;

impl PromiseChecker for CreditChecker {
    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let mut spent_nonces = HashMap::new();
        for (&transaction, credits) in &facts.credits {
            let mut reject = |reason: String| {
                report.add_violation(ExactlyOnce, format!("deposit {transaction} {reason}"));
            };
            let mut consumers = HashSet::new();
            let height = credits[0].checkpoint_height;
            for credit in credits {
                if !consumers.insert(credit.consumer) {
                    reject(format!("was credited twice by consumer {}", credit.consumer));
                }
                if credit.checkpoint_height != height {
                    reject(format!(
                        "was credited at heights {height} and {}",
                        credit.checkpoint_height
                    ));
                }
            }
            if let Some((submitted_us, submission)) = facts.submissions.get(&transaction) {
                let sent = (submission.recipient, submission.amount);
                if credits.iter().any(|credit| (credit.recipient, credit.amount) != sent) {
                    reject("was credited with another recipient or amount than it has".into());
                }
                let due_us =
                    submitted_us.saturating_add(facts.get_delay_ms(height).saturating_mul(1000));
                if credits
                    .iter()
                    .any(|it| it.time_us.saturating_add(facts.get_clock_error_us()) < due_us)
                {
                    reject(
                        "was credited less than the confirmation delay after it was sent".into(),
                    );
                }
                let nonce = (submission.sender, submission.nonce);
                if let Some(conflicting) = spent_nonces.insert(nonce, transaction) {
                    reject(format!(
                        "was credited, and so was {conflicting} with the same sender and nonce"
                    ));
                }
            } else {
                reject("was credited and never submitted".into());
            }
            if facts.iter_at_height(height).next().is_none() {
                reject(format!("names height {height}, which is not final"));
            }
        }
    }
}
