//! Traces of transfers: read from a file, or generated.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use pawl_certificate::Amount;
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Exponent of the Zipf distributions of senders and recipients.
const ZIPF_EXPONENT: f64 = 1.1;
/// Share of the transfers that arrive in bursts.
const BURST_SHARE: f64 = 0.2;
/// A burst holds this much time's worth of traffic, and arrives within [`BURST_DURATION_S`].
const BURST_VOLUME_S: f64 = 2.0;
const BURST_DURATION_S: f64 = 0.25;
/// Upper bound on generated transfers; at 48 bytes each, 19 GB.
const MAX_GENERATED_COUNT: f64 = 400e6;
/// Each chunk of this many transfers is drawn from a random stream of its own, in parallel.
const CHUNK_TRANSFERS: usize = 1 << 20;

/// One line of a trace. Indexes name deterministic test accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub at_ms: u64,
    pub sender_index: u64,
    pub recipient_index: u64,
    /// A number, or a decimal string as in the RPC.
    #[serde(deserialize_with = "deserialize_amount")]
    pub amount: u64,
    pub is_deposit: bool,
    /// Taken modulo the number of entry nodes.
    pub entry_node_index: usize,
}

fn deserialize_amount<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected an unsigned 64-bit integer, or its decimal string")]
    enum Encoding {
        Number(u64),
        Text(Amount),
    }
    let (Encoding::Number(amount) | Encoding::Text(Amount(amount))) =
        Encoding::deserialize(deserializer)?;
    Ok(amount)
}

/// An interval of constant mean rate.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub start: Duration,
    pub end: Duration,
    pub transfers_per_s: f64,
}

/// Reads JSON Lines sorted by `at_ms`. Every sender must be one of `account_count` funded accounts.
pub fn read_trace(path: &Path, account_count: u64) -> Result<Vec<Transfer>> {
    let text = crate::files::read_text(path)?;
    parse_trace(&text, account_count).with_context(|| format!("invalid trace {}", path.display()))
}

fn parse_trace(text: &str, account_count: u64) -> Result<Vec<Transfer>> {
    let mut trace: Vec<Transfer> = Vec::new();
    for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
        let mut deserializer = serde_json::Deserializer::from_str(line);
        let transfer: Transfer = serde_path_to_error::deserialize(&mut deserializer)
            .with_context(|| format!("line {number}"))?;
        deserializer.end().with_context(|| format!("line {number}"))?;
        let Transfer { at_ms, sender_index, .. } = transfer;
        let previous_ms = trace.last().map_or(0, |previous| previous.at_ms);
        ensure!(at_ms >= previous_ms, "line {number}: at_ms {at_ms} is before {previous_ms}");
        ensure!(
            sender_index < account_count,
            "line {number}: sender_index {sender_index} is not among the {account_count} funded accounts"
        );
        trace.push(transfer);
    }
    ensure!(!trace.is_empty(), "it holds no transfer");
    Ok(trace)
}

/// Generates Poisson arrivals with bursts, between Zipf-distributed accounts. All are deposits.
pub fn generate_trace(phases: &[Phase], account_count: u64, seed: u64) -> Result<Vec<Transfer>> {
    generate_skewed_trace(phases, account_count, None, None, seed)
}

/// As [`generate_trace`], with the Zipf exponent `skew` and only the first `sender_count` senders.
pub fn generate_skewed_trace(
    phases: &[Phase],
    account_count: u64,
    skew: Option<f64>,
    sender_count: Option<u64>,
    seed: u64,
) -> Result<Vec<Transfer>> {
    let (skew, sender_count) =
        (skew.unwrap_or(ZIPF_EXPONENT), sender_count.unwrap_or(account_count));
    ensure!((0.0..=10.0).contains(&skew), "skew is {skew}, not 0 to 10");
    ensure!(sender_count > 0, "sender_count is 0, expected at least 1");
    ensure!(account_count >= 2, "generated traffic needs 2 accounts, not {account_count}");
    let count_transfers =
        |phase: &Phase| phase.transfers_per_s * phase.end.saturating_sub(phase.start).as_secs_f64();
    let expected_count: f64 = phases.iter().map(count_transfers).sum();
    ensure!(
        (0.0..=MAX_GENERATED_COUNT).contains(&expected_count),
        "rate times duration is {expected_count} transfers, not 0 to {MAX_GENERATED_COUNT}"
    );
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut times_s = Vec::new();
    for phase in phases {
        generate_arrivals(
            phase,
            count_transfers(phase).round() as usize,
            &mut random,
            &mut times_s,
        );
    }
    times_s.par_sort_unstable_by(f64::total_cmp);
    let ranks = WeightedIndex::new((1..=account_count).map(|rank| (rank as f64).powf(-skew)))?;
    let create_transfer = |random: &mut ChaCha8Rng, time_s: f64| {
        let sender_index = random.sample(&ranks) as u64 % sender_count;
        // The busiest recipients are the least busy senders.
        let recipient_index = account_count - 1 - random.sample(&ranks) as u64;
        let is_self_transfer = recipient_index == sender_index;
        Transfer {
            at_ms: (time_s * 1000.0) as u64,
            sender_index,
            recipient_index: (recipient_index + u64::from(is_self_transfer)) % account_count,
            amount: 10f64.powf(random.random_range(0.0..5.0)) as u64,
            is_deposit: true,
            entry_node_index: random.random_range(0..1 << 20),
        }
    };
    let mut trace = Vec::new();
    trace.par_extend(rayon::iter::repeat_n(Transfer::default(), times_s.len()));
    let chunks = trace.par_chunks_mut(CHUNK_TRANSFERS).zip(times_s.par_chunks(CHUNK_TRANSFERS));
    chunks.enumerate().for_each(|(chunk_index, (transfers, times_s))| {
        let mut random = random.clone();
        random.set_stream(chunk_index as u64);
        for (transfer, &time_s) in transfers.iter_mut().zip(times_s) {
            *transfer = create_transfer(&mut random, time_s);
        }
    });
    Ok(trace)
}

/// Merges two sorted traces in the memory of `second`. At equal times, those of `first` come first.
pub fn merge_traces(first: &[Transfer], mut second: Vec<Transfer>) -> Vec<Transfer> {
    let mut end = second.len();
    second.reserve_exact(first.len());
    second.extend_from_slice(first);
    for (index, transfer) in first.iter().enumerate().rev() {
        let start = second[..end].partition_point(|it| it.at_ms < transfer.at_ms);
        second.copy_within(start..end, start + index + 1);
        (second[start + index], end) = (*transfer, start);
    }
    second
}

/// Appends exactly `count` arrival times within `phase`.
fn generate_arrivals(phase: &Phase, count: usize, random: &mut ChaCha8Rng, times_s: &mut Vec<f64>) {
    let (start_s, end_s) = (phase.start.as_secs_f64(), phase.end.as_secs_f64());
    let burst_count = (BURST_SHARE * (end_s - start_s) / BURST_VOLUME_S).ceil() as usize;
    let burst_starts: Vec<_> =
        (0..burst_count).map(|_| random.random_range(start_s..end_s)).collect();
    times_s.extend((0..count).map(|_| {
        if random.random_bool(BURST_SHARE) {
            let burst_start = burst_starts[random.random_range(0..burst_count)];
            random.random_range(burst_start..end_s.min(burst_start + BURST_DURATION_S))
        } else {
            random.random_range(start_s..end_s)
        }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_line(at_ms: u64, sender_index: u64) -> String {
        format!(
            r#"{{"at_ms":{at_ms},"sender_index":{sender_index},"recipient_index":1,"amount":5,"is_deposit":true,"entry_node_index":0}}"#
        )
    }

    #[test]
    fn invalid_line_is_named() {
        let get_error = |text: String| format!("{:#}", parse_trace(&text, 10).unwrap_err());
        let unsorted = get_error(format!("{}\r\n\r\n{}", format_line(9, 0), format_line(8, 0)));
        assert_eq!(unsorted, "line 3: at_ms 8 is before 9");
        assert_eq!(get_error("\n".into()), "it holds no transfer");
        assert!(get_error(format_line(0, 10)).contains("sender_index 10"));
        assert!(get_error(format_line(0, 0).replace('5', "-5")).contains("line 1: amount"));
    }

    #[test]
    fn merge_equals_a_stable_sort() {
        let create_trace = |times_ms: &[u64], is_deposit| {
            Vec::from_iter(times_ms.iter().map(|&at_ms| Transfer {
                at_ms,
                is_deposit,
                ..Transfer::default()
            }))
        };
        for first_ms in [&[][..], &[0, 2, 2, 9], &[5]] {
            for second_ms in [&[][..], &[1, 2, 3, 5, 5]] {
                let (first, second) =
                    (create_trace(first_ms, true), create_trace(second_ms, false));
                let mut expected = [&first[..], &second].concat();
                expected.sort_by_key(|transfer| transfer.at_ms);
                assert_eq!(merge_traces(&first, second), expected);
            }
        }
    }

    #[test]
    fn amount_may_be_a_decimal_string() {
        let trace = parse_trace(&format_line(0, 0).replace('5', "\"5\""), 10).unwrap();
        assert_eq!(trace, parse_trace(&format_line(0, 0), 10).unwrap());
    }

    #[test]
    fn generated_traffic_is_skewed_bursty_and_repeatable() {
        let phase =
            Phase { start: Duration::ZERO, end: Duration::from_secs(100), transfers_per_s: 100.0 };
        let trace = generate_trace(&[phase], 10_000, 1).unwrap();
        assert_eq!(trace, generate_trace(&[phase], 10_000, 1).unwrap());
        assert_eq!(trace.len(), 10_000);
        assert!(trace.is_sorted_by_key(|transfer| transfer.at_ms));
        assert!(trace.iter().filter(|transfer| transfer.sender_index == 0).count() > 1000);
        let seconds = trace.chunk_by(|left, right| left.at_ms / 1000 == right.at_ms / 1000);
        assert!(seconds.map(<[Transfer]>::len).max() > Some(200));
    }
}
