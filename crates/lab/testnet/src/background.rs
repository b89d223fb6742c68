//! The digest form of background transfers, which far outnumber all other events.
//!
//! The host that sends and credits them checks their credits itself, and keeps only counts.

use std::collections::{BTreeMap, HashSet};

use pawl_history::{Checker, Event, Promise, Record, RunHeader};

use crate::measurement::{Measurement, MeasurementRecord};

const COUNT_INTERVAL_US: u64 = 100_000;

/// Removes the background transfers from the clients' `records`. Returns their counts, and a failure
/// for each violation of exactly-once crediting among them.
pub fn compact_background(header: RunHeader, records: &mut Vec<Record>) -> Vec<MeasurementRecord> {
    let get_transaction = |record: &Record| match &record.event {
        Event::Submitted(submission) if !submission.is_deposit => Some(submission.transaction),
        _ => None,
    };
    let transactions: HashSet<_> = records.iter().filter_map(get_transaction).collect();
    let (mut checker, mut counts) = (Checker::new(header), BTreeMap::<_, (u32, u32)>::new());
    records.retain(|record| {
        let interval_us = record.time_us / COUNT_INTERVAL_US * COUNT_INTERVAL_US;
        match &record.event {
            Event::Submitted(submission) if !submission.is_deposit => {
                counts.entry(interval_us).or_default().0 += 1;
            }
            Event::Credited { transaction, .. } if transactions.contains(transaction) => {
                counts.entry(interval_us).or_default().1 += 1;
            }
            Event::Certificate(_) => {}
            _ => return true,
        }
        checker.observe_record(record);
        matches!(record.event, Event::Certificate(_))
    });
    let violations = checker.create_report().violations.into_iter();
    let failures = violations.filter(|violation| violation.promise == Promise::ExactlyOnce);
    let failures = failures.map(|it| (0, Measurement::Failure { message: it.to_string() }));
    let counts = counts.into_iter().map(|(time_us, (submitted_count, final_count))| {
        (time_us, Measurement::BackgroundTransfers { submitted_count, final_count })
    });
    let create_record = |(time_us, measurement)| MeasurementRecord { time_us, measurement };
    counts.chain(failures).map(create_record).collect()
}

#[cfg(test)]
mod tests {
    use pawl_history::{Id, Submission};

    use super::*;

    #[test]
    fn deposits_stay_and_a_repeated_background_credit_is_a_failure() {
        let create_events = |transaction, is_deposit| {
            let (recipient, amount) = (Id(0), 1);
            let submission = Submission {
                node: 0,
                transaction,
                sender: transaction,
                nonce: 0,
                recipient,
                amount,
                is_deposit,
                is_accepted: true,
                is_double_spent: false,
            };
            let credit = Event::Credited {
                consumer: 0,
                transaction,
                recipient,
                amount,
                checkpoint_height: 1,
            };
            [Event::Submitted(submission), credit.clone(), credit]
                .map(|event| Record { time_us: 7, event })
        };
        let mut records = [create_events(Id(1), true), create_events(Id(2), false)].concat();
        let measurements = compact_background(RunHeader::default(), &mut records);
        assert_eq!(records, create_events(Id(1), true));
        let counts = Measurement::BackgroundTransfers { submitted_count: 1, final_count: 2 };
        let message =
            "ExactlyOnce: deposit 0000000000000002 was credited twice by consumer 0".into();
        assert_eq!(measurements[0].measurement, counts);
        assert_eq!(measurements[1].measurement, Measurement::Failure { message });
    }
}
