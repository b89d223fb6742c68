//! The checkers' verdict.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

use crate::Id;

/// At most this many violations of one promise are listed.
const MAX_VIOLATIONS_PER_PROMISE: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Promise {
    /// A block reported final is never reverted on an honest node.
    P1,
    /// A certificate has a quorum, extends the previous one, and an outsider can check it.
    P2,
    /// Only blocks confirmed for the delay are certified, and none without a quorum.
    P3,
    /// A signer never signs conflicting values.
    P4,
    /// Miners produce every block, and fork choice extends the newest checkpoint.
    P5,
    /// Every valid deposit becomes final.
    P6,
    /// A deposit is credited once, as it was sent, and only when final.
    ExactlyOnce,
    /// All nodes have the same committees, drawn from final stake.
    CommitteeAgreement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.message)
    }
}

/// An event that a crash can prevent a node from recording, or whose record is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omission {
    Block(Id),
    Signature { key: Id, checkpoint: Id },
}

/// Nearest-rank percentiles. JSON renders NaN and an infinite value as `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// All NaN for no samples, so that they meet no bound.
    pub fn from_samples(samples: impl IntoIterator<Item = f64>) -> Self {
        let mut sorted: Vec<f64> = samples.into_iter().collect();
        sorted.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(f64::NAN, |index| sorted[index])
        };
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// A promise with unlisted violations has a further entry that counts them.
    pub violations: Vec<Violation>,
    /// The messages of the violations that exceed `MAX_VIOLATIONS_PER_PROMISE`.
    unlisted_violations: BTreeMap<Promise, BTreeSet<String>>,
    /// The unrecorded events that lost nodes or restarts explain; see [`crate::Event::ProcessStarted`].
    pub omissions: BTreeSet<Omission>,
    pub record_count: u64,
    pub block_count: u64,
    pub checkpoint_height: u64,
    pub handoff_count: u64,
    /// Submitted deposits that were not double-spent, also those that no node accepted.
    pub deposit_count: u64,
    /// Those of `deposit_count` that every consumer credited.
    pub credited_count: u64,
    pub double_spent_count: u64,
    /// For each of `deposit_count`: the time of its first submission, and the seconds from then to
    /// its first credit minus the confirmation delay, which are infinite without a credit.
    pub excess_waits: Vec<(u64, f64)>,
    /// The keys, with their seats, that signed both of the lowest pair of conflicting certificates.
    pub double_signers: Vec<(Id, u32)>,
}

impl Report {
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// Returns the excess wait, in seconds, of the deposits submitted in `window_us`.
    pub fn compute_excess_wait(&self, window_us: impl std::ops::RangeBounds<u64>) -> Percentiles {
        let waits = self.excess_waits.iter().filter(|(time_us, _)| window_us.contains(time_us));
        Percentiles::from_samples(waits.map(|&(_, wait)| wait))
    }

    pub(crate) fn add_violation(&mut self, promise: Promise, message: String) {
        let violation = Violation { promise, message };
        if self.violations.contains(&violation) {
            return;
        }
        if self.count_listed_violations(promise) < MAX_VIOLATIONS_PER_PROMISE {
            self.violations.push(violation);
        } else {
            self.unlisted_violations.entry(promise).or_default().insert(violation.message);
        }
    }

    fn count_listed_violations(&self, promise: Promise) -> usize {
        self.violations.iter().filter(|violation| violation.promise == promise).count()
    }

    pub(crate) fn summarize_unlisted_violations(&mut self) {
        for (promise, messages) in std::mem::take(&mut self.unlisted_violations) {
            let listed_count = self.count_listed_violations(promise);
            let total_count = listed_count + messages.len();
            let message = format!("{total_count} violations, of which {listed_count} are listed");
            self.violations.push(Violation { promise, message });
        }
    }
}
