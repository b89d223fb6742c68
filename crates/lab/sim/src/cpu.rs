//! One node's share of a core.

use std::time::Duration;

/// The engine and the votes run in the foreground. Background work gets the remaining time.
#[derive(Default)]
pub(crate) struct Cpu {
    /// The sum of all costs.
    pub total_time: Duration,
    /// The end of the newest foreground work.
    pub busy_until: Duration,
    /// When the foreground work and the chain jobs so far end.
    chain_idle_at: Duration,
    /// When all work so far ends.
    idle_at: Duration,
}

impl Cpu {
    /// Returns when work of `cost` ends that may start at `now`.
    pub fn run_foreground(&mut self, now: Duration, cost: Duration, cpu_share: f64) -> Duration {
        let duration = self.add_work(now, cost, cpu_share);
        self.busy_until = self.busy_until.max(now) + duration;
        self.chain_idle_at = self.chain_idle_at.max(now) + duration;
        self.busy_until
    }

    /// Returns when a job of `cost` ends that follows the foreground work and the earlier chain jobs.
    /// It has a thread of its own, so it shares the core equally with the background work.
    pub fn run_chain_job(&mut self, now: Duration, cost: Duration, cpu_share: f64) -> Duration {
        let duration = self.add_work(now, cost, cpu_share);
        self.chain_idle_at = (self.chain_idle_at.max(now) + 2 * duration).min(self.idle_at);
        self.chain_idle_at
    }

    /// Returns when work of `cost` ends that follows all work so far.
    pub fn run_background(&mut self, now: Duration, cost: Duration, cpu_share: f64) -> Duration {
        self.add_work(now, cost, cpu_share);
        self.idle_at
    }

    fn add_work(&mut self, now: Duration, cost: Duration, cpu_share: f64) -> Duration {
        let duration = Duration::from_nanos((cost.as_nanos() as u64 as f64 / cpu_share) as u64);
        self.total_time += cost;
        self.idle_at = self.idle_at.max(now) + duration;
        duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreground_work_delays_background_work_and_is_not_delayed_by_it() {
        let (mut cpu, cost) = (Cpu::default(), Duration::from_secs(1));
        assert_eq!(cpu.run_background(Duration::ZERO, cost, 0.5), 2 * cost);
        assert_eq!(cpu.run_foreground(Duration::ZERO, cost, 0.5), 2 * cost);
        assert_eq!(cpu.run_foreground(cost, cost, 0.5), 4 * cost);
        assert_eq!(cpu.run_background(cost, cost, 0.5), 8 * cost);
        assert_eq!(cpu.run_background(9 * cost, cost, f64::INFINITY), 9 * cost);
    }

    #[test]
    fn chain_job_shares_the_core_with_background_work() {
        let (mut cpu, cost) = (Cpu::default(), Duration::from_secs(1));
        assert_eq!(cpu.run_chain_job(Duration::ZERO, cost, 1.0), cost);
        assert_eq!(cpu.run_background(cost, 9 * cost, 1.0), 10 * cost);
        assert_eq!(cpu.run_chain_job(cost, cost, 1.0), 3 * cost);
    }
}
