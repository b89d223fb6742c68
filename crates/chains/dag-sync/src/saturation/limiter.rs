//! A token bucket for clients' transactions, whose rate holds the queue delay at its target.
//!
//! The rate is the moving average of the admitted rate, times a gain that falls with the delay and
//! is 1 at the target. That is a proportional-integral controller, and needs no estimate of capacity.

use std::{collections::HashMap, mem, time::Duration};

use pawl_certificate::Address;
use tracing::info;

use super::TARGET_DELAY;

/// The time constant of the moving average, in seconds.
const AVERAGING_TIME_S: f64 = 3.0;
/// The gain without any delay.
const MAX_GAIN: f64 = 8.0;
/// The gain is 0 from this multiple of the target delay.
const MAX_DELAY_RATIO: f64 = 3.0;
/// Transactions per second that are admitted at any delay.
const MIN_RATE: f64 = 1.0;
/// The bucket holds the tokens of this many seconds, and at least `MIN_CAPACITY`.
const BURST_TIME_S: f64 = 1.0;
const MIN_CAPACITY: f64 = 8.0;
/// The limit ends once the delay has been below half of the target for this long.
const LIMIT_RETENTION: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The hints invite this many retries per second, beyond the admitted rate.
const MIN_RETRY_RATE: f64 = 200.0;
/// 4 MiB. A further sender counts as one without recent transactions.
const MAX_TRACKED_SENDERS: usize = 1 << 16;
/// Each doubling of a sender's recent transactions closes one of this many parts of the bucket to it.
const PRIORITY_LEVEL_COUNT: f64 = 17.0;

#[derive(Default)]
pub(crate) struct RateLimiter {
    updated_at: Duration,
    admitted_rate: f64,
    token_count: f64,
    capacity: f64,
    limited_until: Duration,
    retry_delay: Duration,
    last_retry_at: Duration,
    /// Each sender's admitted transactions, halved at each tick.
    sender_counts: HashMap<Address, u16>,
}

impl RateLimiter {
    /// Adds the tokens for the time since the last call, during which work has waited for `delay`.
    pub fn refill_tokens(&mut self, now: Duration, delay: Duration) {
        let interval_s = (now - mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let ratio = delay.div_duration_f64(TARGET_DELAY);
        let gain = ((MAX_DELAY_RATIO / ratio - 1.0) / (MAX_DELAY_RATIO - 1.0)).min(MAX_GAIN);
        self.retry_delay = (2 * delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.admitted_rate /= 1.0 + interval_s / AVERAGING_TIME_S;
        self.capacity = (self.admitted_rate * BURST_TIME_S).max(MIN_CAPACITY);
        // The square root favors low rates, so the rates of competing entry nodes converge.
        let rate = (self.admitted_rate + self.admitted_rate.sqrt()) * gain;
        self.token_count += rate.max(MIN_RATE) * interval_s;
        self.token_count = self.token_count.min(self.capacity);
        if self.is_limited() && delay > TARGET_DELAY / 2 {
            self.limited_until = now + LIMIT_RETENTION;
        } else if delay > TARGET_DELAY {
            info!(?delay, admitted_rate = self.admitted_rate, "limiting clients' transactions");
            (self.limited_until, self.token_count) = (now + LIMIT_RETENTION, MIN_CAPACITY);
        }
    }

    pub fn get_admitted_rate(&self) -> f64 {
        self.admitted_rate
    }

    fn is_limited(&self) -> bool {
        self.updated_at < self.limited_until
    }

    /// Takes the token for one transaction of `sender`, or returns the retry hint. Earlier nonces
    /// that are missing count as recent transactions, so the tokens go to those that can be mined.
    pub fn acquire_token(
        &mut self,
        sender: &Address,
        missing_nonce_count: u64,
    ) -> Result<(), Duration> {
        if self.is_limited() {
            let count = self.sender_counts.get(sender).copied().unwrap_or(0).saturating_add(1);
            let level =
                missing_nonce_count.saturating_add(count.into()).min(u16::MAX.into()).ilog2();
            if self.token_count < self.capacity * f64::from(level) / PRIORITY_LEVEL_COUNT + 1.0 {
                return Err(if level == 0 { self.retry_delay } else { self.schedule_retry() });
            }
            self.token_count -= 1.0;
            if count > 1 || self.sender_counts.len() < MAX_TRACKED_SENDERS {
                self.sender_counts.insert(*sender, count);
            }
        }
        self.admitted_rate += 1.0 / AVERAGING_TIME_S;
        Ok(())
    }

    /// Spaces the retries, so that their cost stays constant while the clients' backlog grows.
    fn schedule_retry(&mut self) -> Duration {
        let interval = Duration::from_secs_f64(1.0 / (MIN_RETRY_RATE + self.admitted_rate));
        let delay = (self.last_retry_at + interval).saturating_sub(self.updated_at);
        self.last_retry_at = self.updated_at + delay.min(MAX_RETRY_DELAY);
        delay.clamp(self.retry_delay, MAX_RETRY_DELAY)
    }

    /// Returns the token of a transaction that was not admitted, and may not be from `sender`.
    pub fn release_token(&mut self, sender: &Address) {
        self.token_count += 1.0;
        self.admitted_rate = (self.admitted_rate - 1.0 / AVERAGING_TIME_S).max(0.0);
        self.sender_counts.entry(*sender).and_modify(|count| *count = count.saturating_sub(1));
    }

    pub fn handle_tick(&mut self) {
        self.sender_counts.retain(|_, count| mem::replace(count, *count / 2) > 1);
        self.sender_counts.shrink_to(2 * self.sender_counts.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const FLOODING_SENDER: Address = Address([1; 32]);

    fn count_admitted(limiter: &mut RateLimiter, offered_count: usize) -> usize {
        (0..offered_count).filter(|_| limiter.acquire_token(&FLOODING_SENDER, 0).is_ok()).count()
    }

    /// The server takes 1 ms per transaction, and gets five times that.
    #[test]
    fn flood_keeps_the_server_busy_at_the_target_delay_and_excludes_no_other_sender() {
        let (mut limiter, mut backlog) = (RateLimiter::default(), Duration::ZERO);
        for step in 0..3000 {
            backlog = backlog.saturating_sub(STEP);
            limiter.refill_tokens(step * STEP, backlog);
            backlog += Duration::from_millis(count_admitted(&mut limiter, 50) as u64);
            if step % 100 == 99 {
                assert_eq!(limiter.acquire_token(&Address([2; 32]), 0), Ok(()), "step {step}");
                limiter.handle_tick();
            }
            let range = TARGET_DELAY / 4..2 * TARGET_DELAY;
            assert!(step < 1500 || range.contains(&backlog), "step {step}: {backlog:?}");
        }
        limiter.refill_tokens(3000 * STEP + LIMIT_RETENTION, Duration::ZERO);
        assert_eq!(count_admitted(&mut limiter, 10_000), 10_000);
    }

    #[test]
    fn forged_transactions_cost_their_alleged_sender_nothing() {
        let mut limiter = RateLimiter::default();
        limiter.refill_tokens(STEP, 9 * TARGET_DELAY);
        for _ in 0..100 {
            assert_eq!(limiter.acquire_token(&FLOODING_SENDER, 0), Ok(()));
            limiter.release_token(&FLOODING_SENDER);
        }
        assert!(count_admitted(&mut limiter, 100) <= MIN_CAPACITY as usize);
    }
}
