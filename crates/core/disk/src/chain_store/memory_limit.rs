//! Sizes the memtable and the block cache by the write rate: a busy node needs fewer and larger
//! runs, and a quiet one the memory.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// The time constant of the moving average of the write rate.
const AVERAGING_PERIOD: Duration = Duration::from_secs(60);
/// A memtable holds the writes of about this long.
const FLUSH_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct MemoryLimit {
    range: RangeInclusive<usize>,
    bytes_per_second: f64,
    last_freeze: Instant,
    /// Nodes write the same data. Without this factor, all nodes on a disk would flush at once.
    jitter: f64,
}

impl MemoryLimit {
    pub fn new(range: RangeInclusive<usize>, now: Instant) -> Self {
        Self {
            range,
            bytes_per_second: 0.0,
            last_freeze: now,
            jitter: rand::random_range(0.75..1.0),
        }
    }

    fn get_write_rate(&self, now: Instant) -> f64 {
        self.bytes_per_second * (-(now - self.last_freeze).div_duration_f64(AVERAGING_PERIOD)).exp()
    }

    /// Returns the size at which the active memtable is frozen.
    pub fn get_memtable_bytes(&self, now: Instant) -> usize {
        let byte_count = self.get_write_rate(now) * FLUSH_INTERVAL.as_secs_f64();
        let (minimum, maximum) = (*self.range.start() as f64, *self.range.end() as f64);
        (byte_count.clamp(minimum, maximum) * self.jitter) as usize
    }

    pub fn get_cache_bytes(&self, now: Instant) -> u64 {
        2 * self.get_memtable_bytes(now) as u64
    }

    pub fn record_freeze(&mut self, now: Instant, memtable_bytes: usize) {
        self.bytes_per_second =
            self.get_write_rate(now) + memtable_bytes as f64 / AVERAGING_PERIOD.as_secs_f64();
        self.last_freeze = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_sustained_load_and_ignores_a_burst() {
        let mut now = Instant::now();
        let mut limit = MemoryLimit::new(1 << 20..=64 << 20, now);
        limit.record_freeze(now, 7 << 20);
        assert!(limit.get_memtable_bytes(now) <= 1 << 20);
        for _ in 0..300 {
            now += Duration::from_secs(1);
            limit.record_freeze(now, 2 << 20);
        }
        assert!((11 << 20..17 << 20).contains(&limit.get_memtable_bytes(now)));
        assert!(limit.get_memtable_bytes(now + 3 * AVERAGING_PERIOD) <= 1 << 20);
    }
}
