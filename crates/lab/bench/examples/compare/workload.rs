//! What both sides share: the blocks, the links, virtual time and the measured quantities.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

/// The one-way delay between any two voters.
pub const LINK_DELAY: Duration = Duration::from_millis(80);
/// No block is eligible, and nothing is measured, before this time.
pub const WARM_UP: Duration = Duration::from_secs(1);
const BLOCKS_PER_SECOND: f64 = 2.0;
/// A run fails if a block is not final at every voter this long after the last one is eligible.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// One chain without forks. Each block becomes eligible for all voters at once.
#[derive(Clone)]
pub struct Workload {
    pub voter_count: usize,
    /// The time for the block at height `index + 1`.
    pub eligible_times: Vec<Duration>,
}

impl Workload {
    pub fn new(voter_count: usize, block_count: usize, seed: u64) -> Self {
        let (mut random, mut time) = (ChaCha8Rng::seed_from_u64(seed), WARM_UP);
        let draw_time = |_| {
            let gap = -(1.0 - random.random::<f64>()).ln() / BLOCKS_PER_SECOND;
            time += Duration::from_secs_f64(gap);
            time
        };
        Self { voter_count, eligible_times: (0..block_count).map(draw_time).collect() }
    }

    pub fn get_eligible_height(&self, now: Duration) -> u64 {
        self.eligible_times.partition_point(|time| *time <= now) as u64
    }
}

pub fn compute_block_hash(height: u64) -> [u8; 32] {
    let mut hash = [0xb1; 32];
    hash[..8].copy_from_slice(&height.to_be_bytes());
    hash
}

pub fn parse_block_height(hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("32 exceeds 8"))
}

pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Events by virtual time, each time's in the order of their addition.
pub struct EventQueue<E>(BTreeMap<Duration, Vec<E>>);

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<E> EventQueue<E> {
    pub fn add_event(&mut self, time: Duration, event: E) {
        self.0.entry(time).or_default().push(event);
    }

    /// Returns the earliest events, or an error if the run should have finished by their time.
    pub fn take_events(&mut self, workload: &Workload) -> Result<(Duration, Vec<E>)> {
        let deadline = *workload.eligible_times.last().unwrap_or(&WARM_UP) + DRAIN_TIMEOUT;
        let entry = self.0.pop_first().filter(|(time, _)| *time <= deadline);
        entry.ok_or_else(|| anyhow::anyhow!("blocks are not final at every voter by {deadline:?}"))
    }
}

#[derive(Debug, Default)]
pub struct Measurement {
    /// From eligible to final, for each block and voter.
    pub waits: Vec<Duration>,
    /// Virtual time after the warm-up.
    pub elapsed: Duration,
    /// Checkpoints or rounds after the warm-up.
    pub round_count: u64,
    pub cpu_time_per_voter: Duration,
    /// Sent by all voters together.
    pub message_count: usize,
    pub byte_count: usize,
    pub max_certificate_size: usize,
}

impl Measurement {
    pub fn count_messages(&mut self, now: Duration, recipient_count: usize, size: usize) {
        if now >= WARM_UP {
            self.message_count += recipient_count;
            self.byte_count += recipient_count * size;
        }
    }

    /// Checks that a voter whose final height was `previous_height` may finalize this block.
    pub fn record_finality(
        &mut self,
        workload: &Workload,
        now: Duration,
        previous_height: u64,
        (hash, height): ([u8; 32], u64),
    ) -> Result<()> {
        ensure!(hash == compute_block_hash(height), "unknown block at height {height} is final");
        ensure!(height > previous_height, "height {height} is final after {previous_height}");
        ensure!(
            height <= workload.get_eligible_height(now),
            "height {height} is final at {now:?}, before it is eligible"
        );
        let times = &workload.eligible_times[previous_height as usize..height as usize];
        self.waits.extend(times.iter().map(|time| now - *time));
        self.elapsed = now - WARM_UP;
        Ok(())
    }

    pub fn is_complete(&self, workload: &Workload) -> bool {
        self.waits.len() == workload.voter_count * workload.eligible_times.len()
    }

    pub fn compute_mean_wait(&self) -> Duration {
        self.waits.iter().sum::<Duration>() / self.waits.len() as u32
    }

    pub fn compute_p99_wait(&self) -> Duration {
        *self.waits.clone().select_nth_unstable((self.waits.len() * 99).div_ceil(100) - 1).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_repeated_or_early_block_is_refused() {
        let workload = Workload::new(1, 3, 1);
        let now = workload.eligible_times[1];
        let is_accepted = |previous_height, block| {
            Measurement::default().record_finality(&workload, now, previous_height, block).is_ok()
        };
        assert!(is_accepted(0, (compute_block_hash(2), 2)));
        assert!(!is_accepted(0, (compute_block_hash(1), 2)));
        assert!(!is_accepted(2, (compute_block_hash(2), 2)));
        assert!(!is_accepted(0, (compute_block_hash(3), 3)));
    }
}
