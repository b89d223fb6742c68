//! Reads that wait for the event loop, and the limit on the share of its time that they take.

use std::{collections::VecDeque, time::Duration};

use pawl_api::Status;
use pawl_store::StoreError;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::ServedEngine;

/// One queue takes at most the reciprocal of this share of the event loop's time.
const TIME_SHARE_DIVISOR: u32 = 8;
/// The period over which unused time accumulates, and the longest pause that one read causes.
const ACCOUNTING_PERIOD: Duration = Duration::from_millis(500);
/// No further read starts in a turn that has taken this long.
const MAX_TURN_DURATION: Duration = Duration::from_micros(250);

pub(crate) struct ReadContext<'a> {
    pub status: &'a Status,
    pub engine: &'a dyn ServedEngine,
    pub render_metrics: &'a mut dyn FnMut(&Status) -> String,
    pub fatal_error: Option<StoreError>,
}

pub(crate) type Read = Box<dyn FnOnce(&mut ReadContext) + Send>;

pub(crate) struct ReadQueue {
    receiver: mpsc::Receiver<Read>,
    /// Received before the event loop read its clock, so that no status predates its request.
    received_reads: VecDeque<Read>,
    /// No read runs before this instant.
    available_time: Instant,
}

impl ReadQueue {
    pub fn new(capacity: usize) -> (mpsc::Sender<Read>, Self) {
        let (sender, receiver) = mpsc::channel(capacity);
        (sender, Self { receiver, received_reads: VecDeque::new(), available_time: Instant::now() })
    }

    /// Completes when [`Self::is_ready`]. Cancel-safe.
    pub async fn wait_until_ready(&mut self) {
        if self.received_reads.is_empty() {
            let mut reads = Vec::new();
            if self.receiver.recv_many(&mut reads, usize::MAX).await == 0 {
                std::future::pending().await
            }
            self.received_reads = reads.into();
        }
        if !self.is_ready() {
            sleep_until(self.available_time).await;
        }
    }

    pub fn is_ready(&self) -> bool {
        !self.received_reads.is_empty() && self.available_time <= Instant::now()
    }

    pub fn run_reads(&mut self, context: &mut ReadContext) {
        if !self.is_ready() {
            return;
        }
        let start_time = Instant::now();
        while let Some(read) = self.received_reads.pop_front() {
            read(context);
            if start_time.elapsed() >= MAX_TURN_DURATION {
                break;
            }
        }
        self.charge_time(start_time, start_time.elapsed());
    }

    fn charge_time(&mut self, start_time: Instant, duration: Duration) {
        let available_time = self.available_time.max(start_time - ACCOUNTING_PERIOD);
        let latest_time = start_time + duration + ACCOUNTING_PERIOD;
        self.available_time = latest_time.min(available_time + duration * TIME_SHARE_DIVISOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_of_any_cost_take_the_same_share_of_time() {
        for duration in [10, 1000, 50_000].map(Duration::from_micros) {
            let (_, mut queue) = ReadQueue::new(1);
            let (mut now, mut busy_duration) = (queue.available_time, Duration::ZERO);
            let end_time = now + Duration::from_secs(8);
            while now < end_time {
                queue.charge_time(now, duration);
                busy_duration += duration;
                now = queue.available_time.max(now + duration);
            }
            assert_eq!(busy_duration, Duration::from_secs(1));
        }
    }
}
