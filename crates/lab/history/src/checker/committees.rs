//! Committee agreement: one committee per term, with all its seats, held by stake that was final
//! when the term before it started.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{Facts, PromiseChecker};
use crate::{Event, Id, Promise::CommitteeAgreement, Record, Report};

#[derive(Default)]
pub(super) struct CommitteeChecker {
    committees_by_term: BTreeMap<u64, BTreeSet<Id>>,
    /// The lowest checkpoint height at which each key's stake was locked.
    lock_heights: HashMap<Id, u64>,
}

impl PromiseChecker for CommitteeChecker {
    fn observe_record(&mut self, facts: &Facts, record: &Record, report: &mut Report) {
        match record.event {
            Event::CommitteeAdopted { node, term, committee } if facts.is_honest(node) => {
                self.committees_by_term.entry(term).or_default().insert(committee);
            }
            Event::Committee(ref content) => {
                self.committees_by_term.entry(content.term).or_default().insert(content.committee);
                if facts.committees[&content.committee] != *content {
                    let message =
                        format!("committee {} has two different records", content.committee);
                    report.add_violation(CommitteeAgreement, message);
                }
            }
            Event::StakeLocked { key, checkpoint_height } => {
                let lowest = self.lock_heights.entry(key).or_insert(checkpoint_height);
                *lowest = checkpoint_height.min(*lowest);
            }
            _ => {}
        }
    }

    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let header = &facts.header;
        let newest_height = facts.checkpoints.last_key_value().map_or(0, |(key, _)| key.0);
        report.handoff_count = newest_height.checked_div(header.term_length).unwrap_or(0);
        let mut reject = |message| report.add_violation(CommitteeAgreement, message);
        for (term, committees) in self.committees_by_term.iter().filter(|it| it.1.len() > 1) {
            reject(format!("term {term} has the committees {committees:?}"));
        }
        let genesis_keys: BTreeSet<_> = header.genesis_keys.iter().collect();
        for committee in facts.committees.values() {
            let term = committee.term;
            let seats: u64 = committee.members.iter().map(|it| u64::from(it.1)).sum();
            if seats != u64::from(header.seat_count) {
                reject(format!("term {term} has {seats} seats, not {}", header.seat_count));
            }
            let snapshot_height = term.saturating_sub(1).saturating_mul(header.term_length);
            for (key, _) in committee.members.iter().filter(|it| !genesis_keys.contains(&it.0)) {
                if self.lock_heights.get(key).is_none_or(|&height| height > snapshot_height) {
                    reject(format!(
                        "key {key} has a seat in term {term}, and its stake was not final at \
                         height {snapshot_height}"
                    ));
                }
            }
        }
    }
}
