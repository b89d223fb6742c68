//! Limits the rate of inbound TLS handshakes, which run on the thread that also sends the votes.

use std::{
    collections::{HashMap, HashSet},
    net::IpAddr,
    time::Duration,
};

use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(1);

/// The handshakes that have started in the current window.
pub(crate) struct AcceptLimiter {
    window_end: Instant,
    reserved_counts: HashMap<IpAddr, usize>,
    shared_count: usize,
    /// The sources that have used the shared rate.
    sources: HashSet<IpAddr>,
}

impl AcceptLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            window_end: now + WINDOW,
            reserved_counts: HashMap::new(),
            shared_count: 0,
            sources: HashSet::new(),
        }
    }

    /// Returns whether `source` may start a handshake. It has `reserved_rate` per second of its own.
    /// Half of `shared_rate` is left to the first handshake of each source, so few sources cannot use it up.
    pub fn admit_handshake(
        &mut self,
        now: Instant,
        source: IpAddr,
        reserved_rate: usize,
        shared_rate: usize,
    ) -> bool {
        if now >= self.window_end {
            *self = Self::new(now);
        }
        if self.reserved_counts.get(&source).copied().unwrap_or(0) < reserved_rate {
            *self.reserved_counts.entry(source).or_default() += 1;
            return true;
        }
        let is_admitted = self.shared_count < shared_rate
            && (self.sources.insert(source) || self.shared_count < shared_rate / 2);
        self.shared_count += usize::from(is_admitted);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARED_RATE: usize = 100;

    #[test]
    fn flood_takes_no_reserved_handshake_and_one_source_takes_half_of_the_rest() {
        let start = Instant::now();
        let mut limiter = AcceptLimiter::new(start);
        for now in [start, start + WINDOW] {
            let mut count_admitted = |get_source: fn(u32) -> u32, reserved_rate| {
                let sources = (0..1000).map(|index| IpAddr::from(get_source(index).to_be_bytes()));
                sources
                    .filter(|it| limiter.admit_handshake(now, *it, reserved_rate, SHARED_RATE))
                    .count()
            };
            assert_eq!(count_admitted(|_| 1, 0), SHARED_RATE / 2);
            assert_eq!(count_admitted(|index| 10 + index, 0), SHARED_RATE / 2);
            assert_eq!(count_admitted(|_| 2, 4), 4);
        }
    }
}
