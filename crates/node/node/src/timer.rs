//! The event loop's timer.
//!
//! Tokio's timer wheel wakes the thread early for a deadline beyond 64 ms, and at a deadline that has
//! since been postponed. That was a third of an idle node's wakeups (journal/idle-cost.md).

use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

pub(crate) struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    /// The deadline that the kernel has.
    armed_deadline: Option<Instant>,
}

impl Timer {
    /// Needs a Tokio runtime.
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one open descriptor until it is dropped.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Returns once `deadline` has passed, without a system call if it already has. Cancel-safe.
    pub async fn wait_until(&mut self, deadline: Instant) -> io::Result<()> {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            if self.armed_deadline.replace(deadline) != Some(deadline) {
                self.arm_timer(remaining)?;
            }
            // Each expiration is an edge, so the descriptor needs no read.
            self.descriptor.readable().await?.clear_ready();
        }
    }

    fn arm_timer(&self, duration: Duration) -> io::Result<()> {
        let it_value = duration.try_into().map_err(io::Error::other)?;
        let value = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &value)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn wait_ends_at_its_deadline_after_cancelled_waits() {
        let (mut timer, step) = (Timer::new().unwrap(), Duration::from_millis(20));
        for cancelled_duration in [step, 1000 * step] {
            let cancelled_deadline = Instant::now() + cancelled_duration;
            let _ = timeout(Duration::ZERO, timer.wait_until(cancelled_deadline)).await;
            tokio::time::sleep(2 * step).await;
            let deadline = Instant::now() + step;
            timeout(500 * step, timer.wait_until(deadline)).await.unwrap().unwrap();
            assert!(Instant::now() >= deadline);
        }
    }
}
