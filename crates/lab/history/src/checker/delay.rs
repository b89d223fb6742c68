//! P3: a certified block has been public for the confirmation delay; without a quorum, mining
//! continues and finality does not.

use std::collections::HashMap;

use super::{Facts, PromiseChecker};
use crate::{Event, Id, Promise::P3, Record, Report, VoteKind};

#[derive(Default)]
pub(super) struct DelayChecker {
    mining_times_us: HashMap<Id, u64>,
    release_times_us: HashMap<Id, u64>,
    /// The start of each loss of quorum, with its `max_block_gap_ms`.
    losses: Vec<(u64, u64)>,
    restoration_times_us: Vec<u64>,
    /// The time of the first Sign signature of an honest key at each height.
    sign_times_us: HashMap<u64, u64>,
    /// The time of the first Sign signature of a malicious key, by checkpoint and key.
    malicious_sign_times_us: HashMap<(Id, Id), u64>,
    end_time_us: u64,
}

impl PromiseChecker for DelayChecker {
    fn observe_record(
        &mut self,
        facts: &Facts,
        &Record { time_us, ref event }: &Record,
        _: &mut Report,
    ) {
        self.end_time_us = self.end_time_us.max(time_us);
        match *event {
            Event::BlockMined { block, .. } => {
                let earliest = self.mining_times_us.entry(block).or_insert(time_us);
                *earliest = time_us.min(*earliest);
            }
            Event::BlockReleased { block } => {
                let earliest = self.release_times_us.entry(block).or_insert(time_us);
                *earliest = time_us.min(*earliest);
            }
            Event::QuorumLost { max_block_gap_ms } => self.losses.push((time_us, max_block_gap_ms)),
            Event::Signed { key, kind: VoteKind::Sign, height, .. }
                if !facts.malicious_keys.contains(&key) =>
            {
                let earliest = self.sign_times_us.entry(height).or_insert(time_us);
                *earliest = time_us.min(*earliest);
            }
            Event::Signed { key, kind: VoteKind::Sign, checkpoint, .. } => {
                let earliest =
                    self.malicious_sign_times_us.entry((checkpoint, key)).or_insert(time_us);
                *earliest = time_us.min(*earliest);
            }
            Event::QuorumRestored => self.restoration_times_us.push(time_us),
            _ => {}
        }
    }

    fn check_history(&self, facts: &Facts, report: &mut Report) {
        let mut delays_ms = HashMap::new();
        for (&(height, _), certified) in &facts.checkpoints {
            let Some(pivot) = certified.variants.first().map(|it| it.pivot) else { continue };
            // A repeated pivot became final under the delay of its first checkpoint.
            let delay_ms = *delays_ms.entry(pivot).or_insert_with(|| facts.get_delay_ms(height));
            let delay_us = delay_ms.saturating_mul(1000);
            // The checker of P5 reports a pivot that was never mined.
            let times = [&self.mining_times_us, &self.release_times_us];
            let Some(&public_us) = times.iter().filter_map(|it| it.get(&pivot)).max() else {
                continue;
            };
            if certified.time_us.saturating_add(facts.get_clock_error_us())
                < public_us.saturating_add(delay_us)
            {
                let age_ms = certified.time_us.saturating_sub(public_us) / 1000;
                let message = format!(
                    "pivot {pivot} at height {height} was certified {age_ms} ms after it became \
                     public, below the delay of {delay_ms} ms"
                );
                report.add_violation(P3, message);
            }
        }
        for &(start_us, max_block_gap_ms) in &self.losses {
            let later = self.restoration_times_us.iter().filter(|&&time_us| time_us >= start_us);
            let end_us = later.min().copied().unwrap_or(self.end_time_us);
            let latest_start_us = start_us.saturating_add(facts.get_clock_error_us());
            let signed =
                self.sign_times_us.iter().filter(|&(_, &time_us)| time_us <= latest_start_us);
            let certified_height = self.find_malicious_certificate(facts, latest_start_us);
            let signed_height =
                signed.map(|(&height, _)| height).chain(certified_height).max().unwrap_or(0);
            check_pause(facts, signed_height, start_us, end_us, report);
            self.check_mining(start_us, end_us, max_block_gap_ms, report);
        }
    }
}

impl DelayChecker {
    /// Returns the greatest height with a certificate whose signers are all listed as malicious, and
    /// had all signed by `time_us`. No honest key's Sign signature dates such a certificate.
    fn find_malicious_certificate(&self, facts: &Facts, time_us: u64) -> Option<u64> {
        let mut certificates = facts.checkpoints.values().rev().flat_map(|it| &it.variants);
        let certificate = certificates.find(|certificate| {
            let Some(committee) = facts.committees.get(&certificate.committee) else {
                return false;
            };
            let has_signed = |&index: &u16| {
                let member = committee.members.get(usize::from(index));
                let key = member.map(|&(key, _)| (certificate.checkpoint, key));
                key.and_then(|key| self.malicious_sign_times_us.get(&key))
                    .is_some_and(|&it| it <= time_us)
            };
            !certificate.signers.is_empty() && certificate.signers.iter().all(has_signed)
        });
        certificate.map(|certificate| certificate.height)
    }

    fn check_mining(&self, start_us: u64, end_us: u64, max_gap_ms: u64, report: &mut Report) {
        let mining_times = self.mining_times_us.values().copied();
        let mut times: Vec<u64> =
            mining_times.filter(|it| (start_us..end_us).contains(it)).collect();
        times.extend([start_us, end_us]);
        times.sort_unstable();
        if let Some(pair) =
            times.windows(2).find(|pair| pair[1] - pair[0] > max_gap_ms.saturating_mul(1000))
        {
            let message = format!("no block was mined from {} us to {} us", pair[0], pair[1]);
            report.add_violation(P3, message);
        }
    }
}

/// The height that was being signed when the quorum was lost may still be certified. It is at least
/// `signed_height`, whose parent may have been certified by a node that had not yet reported it.
fn check_pause(facts: &Facts, signed_height: u64, start_us: u64, end_us: u64, report: &mut Report) {
    let find_height_at = |time_us: u64| {
        let mut checkpoints = facts.checkpoints.iter().rev();
        checkpoints.find(|(_, it)| it.time_us <= time_us).map_or(0, |(&(height, _), _)| height)
    };
    let before = find_height_at(start_us.saturating_add(facts.get_clock_error_us()))
        .max(signed_height.saturating_sub(1));
    let after = find_height_at(end_us.saturating_sub(facts.get_clock_error_us().saturating_add(1)));
    if after.saturating_sub(before) > 1 {
        let message = format!("finality advanced from height {before} to {after} without a quorum");
        report.add_violation(P3, message);
    }
}
