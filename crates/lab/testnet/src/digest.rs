//! The digest form of a history, for runs whose outputs must be small.
//!
//! A node's finality reports and a key's Sign signatures at consecutive heights become one digest,
//! which the check compares with the certified chain. Events that other checks need stay as they are.

use std::collections::HashMap;

use pawl_certificate::hash_value;
use pawl_history::{Event, Id, Record, VoteKind};

use crate::measurement::{Digest, DigestSource, Measurement, MeasurementRecord};

/// One in this many of a node's `Status` events is kept.
const STATUS_STRIDE: usize = 12;

/// Consecutive events of one source.
#[derive(Default)]
struct Sequence {
    /// All events before `newest`, with the time of the last of them.
    digest: Option<(u64, Digest)>,
    /// The end of a sequence is always kept, because no certificate may exist for it.
    newest: Option<(Record, u64, Id)>,
    is_newest_kept: bool,
}

#[derive(Default)]
struct Output {
    records: Vec<Record>,
    digests: Vec<MeasurementRecord>,
}

pub fn extend_digest(digest: Id, checkpoint: Id) -> Id {
    Id::from_bytes(&hash_value("pawl/test-digest", &(digest.0, checkpoint.0)).0)
}

impl Sequence {
    fn keep_newest(&mut self, output: &mut Output) {
        if !std::mem::replace(&mut self.is_newest_kept, true) {
            output.records.extend(self.newest.as_ref().map(|(record, ..)| record.clone()));
        }
    }

    fn close(&mut self, output: &mut Output) {
        self.keep_newest(output);
        if let Some((time_us, digest)) = std::mem::take(self).digest {
            output
                .digests
                .push(MeasurementRecord { time_us, measurement: Measurement::Digest(digest) });
        }
    }

    fn push_event(&mut self, source: DigestSource, newest: (Record, u64, Id), output: &mut Output) {
        match self.newest {
            Some((Record { time_us, .. }, height, checkpoint)) if height + 1 == newest.1 => {
                let empty =
                    Digest { source, first_height: height, last_height: height, digest: Id(0) };
                let (end_us, digest) = self.digest.get_or_insert((time_us, empty));
                (*end_us, digest.last_height) = (time_us, height);
                digest.digest = extend_digest(digest.digest, checkpoint);
            }
            _ => self.close(output),
        }
        // The start of a sequence is kept, because it shows whether the height has regressed.
        let is_first = self.newest.replace(newest).is_none();
        self.is_newest_kept = false;
        if is_first {
            self.keep_newest(output);
        }
    }
}

/// Returns the records of one process's file that are kept, and the digests of the others.
/// Votes other than Sign are kept only if they conflict.
pub fn compact_records(records: Vec<Record>) -> (Vec<Record>, Vec<MeasurementRecord>) {
    let (mut output, mut finality, mut signatures) = <(Output, Sequence, Sequence)>::default();
    let (mut votes, mut status_count, mut reported) = (HashMap::new(), 0, (0, None));
    for record in records {
        match record.event {
            Event::Finalized { node, height, checkpoint } => {
                reported = (height, Some(checkpoint));
                finality.push_event(
                    DigestSource::Node(node),
                    (record, height, checkpoint),
                    &mut output,
                );
            }
            Event::Signed { key, kind: VoteKind::Sign, height, checkpoint, .. } => {
                signatures.push_event(
                    DigestSource::Key(key),
                    (record, height, checkpoint),
                    &mut output,
                );
            }
            Event::Signed { kind, height, round, checkpoint, .. } => {
                let (first, first_checkpoint) =
                    votes.entry((kind, height, round)).or_insert((record.clone(), checkpoint));
                if *first_checkpoint != checkpoint {
                    output.records.extend([first.clone(), record]);
                }
            }
            Event::Status { checkpoint_height, checkpoint, .. } => {
                let state = (checkpoint_height, Some(checkpoint));
                status_count += 1;
                if std::mem::replace(&mut reported, state) != state
                    || status_count % STATUS_STRIDE == 0
                {
                    finality.keep_newest(&mut output);
                    output.records.push(record);
                }
            }
            Event::CommitteeAdopted { .. } => output.records.push(record),
            _ => {
                finality.keep_newest(&mut output);
                output.records.push(record);
            }
        }
    }
    finality.close(&mut output);
    signatures.close(&mut output);
    (output.records, output.digests)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(height: u64) -> Record {
        Record {
            time_us: height,
            event: Event::Finalized { node: 7, height, checkpoint: Id(height) },
        }
    }

    #[test]
    fn regression_splits_the_digest_and_stays_visible() {
        let (records, digests) =
            compact_records((1..=50).chain(20..=60).map(create_report).collect());
        assert_eq!(records, [1, 50, 20, 60].map(create_report));
        let expected = [(1, 49), (20, 59)].map(|(first_height, last_height)| {
            let digest = (first_height..=last_height).map(Id).fold(Id(0), extend_digest);
            Measurement::Digest(Digest {
                source: DigestSource::Node(7),
                first_height,
                last_height,
                digest,
            })
        });
        assert!(digests.into_iter().map(|record| record.measurement).eq(expected));
    }

    #[test]
    fn only_conflicting_votes_are_kept() {
        let create_vote = |(height, checkpoint)| {
            let (key, kind, round) = (Id(1), VoteKind::Prepare, Some(0));
            Record {
                time_us: 0,
                event: Event::Signed { key, kind, height, round, checkpoint: Id(checkpoint) },
            }
        };
        let (records, _) =
            compact_records([(1, 1), (1, 1), (2, 2), (2, 3)].map(create_vote).into());
        assert_eq!(records, [(2, 2), (2, 3)].map(create_vote));
    }
}
