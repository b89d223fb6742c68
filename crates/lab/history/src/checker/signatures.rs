//! P4: an honest key signs one checkpoint per height, and votes for one per step of a round.
//!
//! Two honest keys that sign different checkpoints of one height have lost agreement. That is
//! reported under P1 even if neither checkpoint gets a certificate.

use std::collections::{HashMap, HashSet};

use super::{Facts, PromiseChecker, facts::KeySet};
use crate::{
    Event, Id,
    Promise::{P1, P4},
    Record, Report, VoteKind,
};

/// The height, round and kind of a vote.
type VoteSlot = (u64, Option<u32>, VoteKind);

#[derive(Default)]
pub(super) struct SignatureChecker {
    votes: HashMap<VoteSlot, Vec<(Id, KeySet)>>,
    /// Each conflict's time, key and description.
    conflicts: Vec<(u64, Id, String)>,
    conflicting_keys: HashSet<Id>,
    rollback_times_us: HashMap<Id, u64>,
}

impl PromiseChecker for SignatureChecker {
    fn observe_record(&mut self, facts: &Facts, record: &Record, _: &mut Report) {
        match record.event {
            Event::GuardRolledBack { key } => {
                self.rollback_times_us.entry(key).or_insert(record.time_us);
            }
            Event::Signed { key, kind, height, round, checkpoint }
                if !facts.malicious_keys.contains(&key) =>
            {
                let index = facts.get_key_index(key).expect("facts saw this record first");
                let values = self.votes.entry((height, round, kind)).or_default();
                let conflicting =
                    values.iter().find(|it| it.0 != checkpoint && it.1.contains(index));
                if let Some((conflicting, _)) = conflicting
                    && self.conflicting_keys.insert(key)
                {
                    let message = format!(
                        "key {key} released {kind:?} for {conflicting} and for {checkpoint} at height \
                         {height}, round {round:?}"
                    );
                    self.conflicts.push((record.time_us, key, message));
                }
                let position = values.iter().position(|(value, _)| *value == checkpoint);
                let position = position.unwrap_or_else(|| {
                    values.push((checkpoint, KeySet::default()));
                    values.len() - 1
                });
                values[position].1.insert(index);
            }
            _ => {}
        }
    }

    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let splits =
            self.votes.iter().filter(|(step, values)| step.2 == VoteKind::Sign && values.len() > 1);
        if let Some((&(height, ..), values)) = splits.min_by_key(|(step, _)| step.0) {
            let checkpoints = Vec::from_iter(values.iter().map(|(checkpoint, _)| checkpoint));
            report.add_violation(
                P1,
                format!("honest keys signed {checkpoints:?} at height {height}"),
            );
        }
        for (time_us, key, message) in &self.conflicts {
            let latest_us = time_us.saturating_add(facts.get_clock_error_us());
            if self.rollback_times_us.get(key).is_none_or(|&rollback_us| latest_us < rollback_us) {
                report.add_violation(P4, message.clone());
            }
        }
    }
}
