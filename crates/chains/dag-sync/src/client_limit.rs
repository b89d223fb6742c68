//! Refuses clients' transactions while the backlog exceeds this node's limit (rule S11).

use std::time::Duration;

/// A sender with 0 or 1 unfinalized transactions is admitted up to this many times the limit. A flood
/// from few senders thus leaves room for a first transaction also while the limit falls.
const FLOOR_FACTORS: [usize; 2] = [64, 16];
/// The floor exceeds the limit by no more, since a load from millions of senders is all within it.
const MAX_FLOOR_EXCESS: usize = 1 << 15;
/// Each doubling of a sender's unfinalized transactions closes one of this many parts of the limit
/// to it, up to half of them.
const PRIORITY_LEVEL_COUNT: usize = 32;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The hints invite as many retries as the limit in this time.
const RETRY_PERIOD: Duration = Duration::from_secs(4);
/// While this node's clients send fewer transactions per second, they are *light*. Refusing them would not
/// shorten a backlog that other nodes have admitted.
const LIGHT_LOAD_RATE: f64 = 32.0;
const LIGHT_LOAD_BURST: f64 = 128.0;
/// Light clients are admitted up to this far above the limit, which bounds their sum over all nodes.
const MAX_LIGHT_LOAD_EXCESS: usize = MAX_FLOOR_EXCESS / 2;

/// Numbers of transactions.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub count: usize,
    pub limit: usize,
}

impl Backlog {
    /// Returns whether every sender is admitted.
    pub fn is_short(self) -> bool {
        self.count < self.limit / 2
    }
}

#[derive(Default)]
pub(crate) struct ClientLimit {
    /// The time for which the last retry was invited.
    last_retry_at: Duration,
    /// A leaky bucket of the clients' transactions, refused ones included, as of `submitted_at`.
    submitted_count: f64,
    submitted_at: Duration,
}

impl ClientLimit {
    /// Counts a submission of `transaction_count` transactions, before they are checked.
    pub fn record_submission(&mut self, now: Duration, transaction_count: usize) {
        let leaked_count = LIGHT_LOAD_RATE * (now - self.submitted_at).as_secs_f64();
        let count = (self.submitted_count - leaked_count).max(0.0) + transaction_count as f64;
        (self.submitted_count, self.submitted_at) = (count.min(2.0 * LIGHT_LOAD_BURST), now);
    }

    /// Returns the retry hint if a transaction is refused. `unfinalized_count` is the number of its
    /// sender's lower nonces that are not final.
    pub fn check_transaction(
        &mut self,
        now: Duration,
        Backlog { count, limit }: Backlog,
        unfinalized_count: u64,
    ) -> Result<(), Duration> {
        let threshold = if let Some(factor) = FLOOR_FACTORS.get(unfinalized_count as usize) {
            limit.saturating_mul(*factor).min(limit.saturating_add(MAX_FLOOR_EXCESS))
        } else {
            let level = (unfinalized_count.max(1).ilog2() as usize).min(PRIORITY_LEVEL_COUNT / 2);
            limit - limit / PRIORITY_LEVEL_COUNT * level
        };
        let is_light = self.submitted_count <= LIGHT_LOAD_BURST;
        if count < threshold || (is_light && count < limit.saturating_add(MAX_LIGHT_LOAD_EXCESS)) {
            return Ok(());
        }
        // The retries are spaced, so that their cost stays constant while the clients' backlog grows.
        let retry_at = self.last_retry_at + RETRY_PERIOD.div_f64(limit as f64);
        self.last_retry_at = retry_at.clamp(now + MIN_RETRY_DELAY, now + MAX_RETRY_DELAY);
        Err(self.last_retry_at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a limit whose clients are not light.
    fn create_busy_limit() -> ClientLimit {
        let mut limit = ClientLimit::default();
        limit.record_submission(Duration::ZERO, 1000);
        limit
    }

    #[test]
    fn only_light_clients_pass_a_backlog_of_other_nodes() {
        let count_admissions = |rate: u32, count| {
            let (mut limit, backlog) = (ClientLimit::default(), Backlog { count, limit: 16 });
            let times = (0..60 * rate).map(|index| Duration::from_secs(1) * index / rate);
            let is_admitted = |now: &Duration| {
                limit.record_submission(*now, 1);
                limit.check_transaction(*now, backlog, 1000).is_ok()
            };
            times.filter(is_admitted).count()
        };
        assert_eq!(count_admissions(30, 10_000), 1800);
        assert!(count_admissions(1000, 10_000) < 140);
        assert_eq!(count_admissions(30, 20_000), 0);
    }

    #[test]
    fn busiest_sender_is_refused_first_and_an_occasional_one_last() {
        let find_threshold = |unfinalized_count| {
            (0..).find(|&count| {
                let backlog = Backlog { count, limit: 3200 };
                let mut limit = create_busy_limit();
                limit.check_transaction(Duration::ZERO, backlog, unfinalized_count).is_err()
            })
        };
        assert_eq!(
            [u64::MAX, 1024, 2, 1].map(find_threshold),
            [1600, 2200, 3100, 35_968].map(Some)
        );
    }

    #[test]
    fn first_transaction_of_a_sender_is_admitted_after_second_ones_are_refused() {
        let (mut limit, backlog) = (create_busy_limit(), Backlog { count: 1600, limit: 100 });
        let results = [0, 1].map(|it| limit.check_transaction(Duration::ZERO, backlog, it).is_ok());
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn retry_hints_are_spaced_and_bounded() {
        let (mut limit, backlog) = (create_busy_limit(), Backlog { count: 4, limit: 2 });
        let hints = [(); 4].map(|()| limit.check_transaction(Duration::ZERO, backlog, 2));
        assert_eq!(hints, [2, 4, 5, 5].map(|it| Err(Duration::from_secs(it))));
    }
}
