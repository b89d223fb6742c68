//! Watches one host of a distributed run for what invalidates its share.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use tokio::{sync::oneshot, task::JoinSet};

use super::{
    POLL_INTERVAL, Shared,
    clock_check::{ClockService, ClockVerdict, MAX_STALL, StallDetector},
};
use crate::{
    clock::{get_unix_time, sleep_until},
    measurement::{HostLoss, Measurement},
    scenario::RunSettings,
};

/// The error of a host whose clock differs from the majority's, so that its records are invalid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct ClockError(String);

pub(super) struct HostMonitor {
    shared: Arc<Shared>,
    detector: Mutex<StallDetector>,
}

impl HostMonitor {
    /// Adds its tasks to `tasks`. One of them fails if this host's clock is wrong.
    pub async fn start(
        shared: Arc<Shared>,
        host_index: usize,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Arc<Self>> {
        let lateness = get_unix_time().saturating_sub(shared.plan.to_unix_time(<_>::default()));
        if lateness > MAX_STALL && !shared.journal.get_past().is_resumed {
            let reason = format!("it started {lateness:.0?} late, without files of this run");
            let loss = HostLoss { reason, has_valid_records: true };
            shared.journal.record_measurement(Measurement::HostLost(loss))?;
        }
        let verdict = start_clock_service(&shared.plan.settings, host_index, tasks).await?;
        let monitor = Arc::new(Self { shared, detector: Mutex::new(StallDetector::new()) });
        tasks.spawn(monitor.clone().handle_verdict(verdict, host_index));
        tasks.spawn(monitor.clone().watch_stalls());
        Ok(monitor)
    }

    async fn handle_verdict(
        self: Arc<Self>,
        verdict: oneshot::Receiver<ClockVerdict>,
        host_index: usize,
    ) -> Result<()> {
        match verdict.await? {
            ClockVerdict::Agrees => Ok(()),
            ClockVerdict::Differs(message) => Err(ClockError(message).into()),
            ClockVerdict::Unknown(reason) => {
                let message = format!("the clock of host {host_index} is not verified: {reason}");
                self.shared.journal.record_measurement(Measurement::Note { message })
            }
        }
    }

    async fn watch_stalls(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.record_stall()?;
        }
    }

    /// Records a stall or a step of the clock since the previous call.
    pub fn record_stall(&self) -> Result<()> {
        let mut detector =
            self.detector.lock().expect("no code panics while it holds the detector");
        let record_loss = |it| self.shared.journal.record_measurement(Measurement::HostLost(it));
        detector.detect_stall().map_or(Ok(()), record_loss)
    }
}

async fn start_clock_service(
    settings: &RunSettings,
    host_index: usize,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<oneshot::Receiver<ClockVerdict>> {
    let (service, (sender, receiver)) =
        (ClockService::bind(settings, host_index).await?, oneshot::channel());
    tasks.spawn(async move {
        service.run(sender).await;
        Ok(())
    });
    Ok(receiver)
}

/// Fails unless this host's clock is shown to agree. Answers the other hosts until the start time.
pub(super) async fn require_agreeing_clock(
    settings: &RunSettings,
    host_index: usize,
) -> Result<()> {
    let mut tasks = JoinSet::new();
    let verdict = start_clock_service(settings, host_index, &mut tasks).await?.await?;
    if let ClockVerdict::Differs(message) = verdict {
        return Err(ClockError(message).into());
    }
    sleep_until(std::time::Duration::from_millis(settings.start_unix_ms)).await;
    match verdict {
        ClockVerdict::Unknown(reason) => anyhow::bail!("cannot verify the clock: {reason}"),
        _ => Ok(()),
    }
}
