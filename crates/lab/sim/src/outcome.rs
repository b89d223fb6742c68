//! The result of a run.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use pawl_history::Report;
use serde::Serialize;

/// Named counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters(pub BTreeMap<&'static str, u64>);

impl Counters {
    pub fn add_count(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub fn increment(&mut self, name: &'static str) {
        self.add_count(name, 1);
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &count)| self.add_count(name, count));
    }
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The checkers' verdict, with the deposits' waits.
    pub report: Report,
    /// Panics, fatal errors that were not injected, and other failures outside the promises.
    pub errors: Vec<String>,
    pub duration: Duration,
    /// The length of the healed phase.
    pub heal_duration: Duration,
    /// When the first checkpoint with a required block was final.
    pub defense_start: Option<Duration>,
    /// A digest of the time and receiver of every input, and of every block and vote.
    pub fingerprint: u64,
    /// The faults that took effect.
    pub faults: Counters,
    /// The rare states that the run reached.
    pub coverage: Counters,
    /// Messages sent by kind, `frames`, `transaction_copies`, and `frame_bytes` if frames are encoded.
    pub messages: Counters,
    /// What the adversaries did, with the node of each.
    pub adversary_reports: Vec<(usize, pawl_adversary::Report)>,
}

impl Outcome {
    /// Returns the violations and errors, each starting with the name of its checker.
    pub fn list_failures(&self) -> Vec<String> {
        let violations = self.report.violations.iter().map(ToString::to_string);
        self.errors.iter().cloned().chain(violations).collect()
    }
}

/// Returns the outcome of `run`, or one with its panic as an error.
pub(crate) fn catch_panic(run: impl FnOnce() -> Outcome) -> Outcome {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
        Outcome { errors: vec![format!("Panic: {text}")], ..Outcome::default() }
    })
}
