//! Reports, from another thread, a blocking operation that does not return.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::{Instant, sleep};

use crate::failure::TemporaryFailure;

/// How long a database operation may take. The restart that follows can select another host.
pub(crate) const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

struct Operation {
    /// What the operation waits for.
    subject: &'static str,
    timeout: Duration,
    start_time: Instant,
    /// The start, or the time of the last warning.
    report_time: Instant,
}

#[derive(Clone, Default)]
pub(crate) struct Watchdog(Arc<Mutex<Option<Operation>>>);

impl Watchdog {
    fn lock_operation(&self) -> MutexGuard<'_, Option<Operation>> {
        self.0.lock().expect("no holder of the operation panics")
    }

    pub fn run_operation<T>(
        &self,
        subject: &'static str,
        timeout: Duration,
        operation: impl FnOnce() -> T,
    ) -> T {
        let start_time = Instant::now();
        *self.lock_operation() =
            Some(Operation { subject, timeout, start_time, report_time: start_time });
        let result = operation();
        *self.lock_operation() = None;
        result
    }

    /// Warns after each `stall_timeout` of an operation, and returns once one exceeds its timeout.
    pub async fn wait_for_timeout(&self, stall_timeout: Duration) -> anyhow::Error {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(Operation { subject, timeout, start_time, report_time }) =
                &mut *self.lock_operation()
            {
                let seconds = start_time.elapsed().as_secs();
                if start_time.elapsed() >= *timeout {
                    return TemporaryFailure(format!(
                        "timeout after waiting {seconds} s for {subject}"
                    ))
                    .into();
                }
                if report_time.elapsed() >= stall_timeout {
                    *report_time = Instant::now();
                    tracing::warn!("crediting has stalled: waiting {seconds} s for {subject}");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_operation_that_exceeds_its_timeout_is_an_error() {
        let (watchdog, (_sender, receiver)) =
            (Watchdog::default(), std::sync::mpsc::channel::<()>());
        let shared = watchdog.clone();
        std::thread::spawn(move || {
            shared.run_operation("a lock", Duration::ZERO, || receiver.recv())
        });
        let error = watchdog.wait_for_timeout(Duration::MAX).await.to_string();
        assert!(error.ends_with("for a lock"), "{error}");
    }
}
