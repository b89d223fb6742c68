//! Lowers the resolution of a node's periodic measurements. No promise depends on them.

use crate::measurement::{Measurement, MeasurementRecord};

/// Returns the `records` of one node with one of `stride` samples and views. The first and last
/// sample of each process stay, and so do the totals, the peak memory and the deepest reorg.
pub(super) fn thin_measurements(
    records: Vec<MeasurementRecord>,
    stride: usize,
) -> Vec<MeasurementRecord> {
    let mut kept_records = Vec::new();
    // The newest sample if it is not kept yet, with the deepest reorg since the last kept one.
    let (mut pending_record, mut reorg_depth, mut sample_count) = (None, 0, 0);
    for mut record in records {
        match &mut record.measurement {
            Measurement::Sample(sample) => {
                if sample.is_first {
                    kept_records.extend(pending_record.take());
                    (reorg_depth, sample_count) = (0, 0);
                }
                reorg_depth = sample.reorg_depth.max(reorg_depth);
                sample.reorg_depth = reorg_depth;
                pending_record = Some(record);
                if sample_count % stride == 0 {
                    kept_records.extend(pending_record.take());
                    reorg_depth = 0;
                }
                sample_count += 1;
            }
            // All signers keep the same ticks.
            Measurement::View(view) if !(view.tick_ms / 1000).is_multiple_of(stride as u64) => {}
            _ => kept_records.push(record),
        }
    }
    kept_records.extend(pending_record);
    kept_records
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measurement::Sample;

    #[test]
    fn ends_of_each_process_and_deepest_reorg_are_kept() {
        let create_record = |time_us| {
            let (is_first, reorg_depth) = (time_us % 7 == 0, if time_us == 2 { 9 } else { 1 });
            let sample = Sample { is_first, reorg_depth, ..Sample::default() };
            MeasurementRecord { time_us, measurement: Measurement::Sample(sample) }
        };
        let records = thin_measurements((0..10).map(create_record).collect(), 4);
        let summary = records.iter().map(|record| match record.measurement {
            Measurement::Sample(sample) => (record.time_us, sample.reorg_depth),
            _ => unreachable!("all records are samples"),
        });
        assert_eq!(Vec::from_iter(summary), [(0, 1), (4, 9), (6, 1), (7, 1), (9, 1)]);
    }
}
