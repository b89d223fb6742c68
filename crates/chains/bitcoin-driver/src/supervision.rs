//! Detects the silent loss of a connection to a node's RPC or peer port.
//!
//! A timeout alone cannot, because a node takes minutes for some calls, and answers no ping while it holds its
//! validation lock. TCP keepalive cannot either, because a tunnel or proxy answers it. So a connection on which
//! pawl waits must show activity, or the node must confirm on another connection that it is busy.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep};

use crate::{CallBudget, CallError, RpcClient};

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Intervals are counted, so that a pause of this process is not mistaken for silence of the node.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;
/// Bounds a call that takes no lock of the node, and that only a stalled node leaves unanswered.
pub(crate) const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether a connection has transferred data since the last check. Clones share the value.
#[derive(Clone, Default)]
pub(crate) struct Activity(Arc<AtomicBool>);

impl Activity {
    pub fn record_transfer(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Returns the output of `operation`, or `None` once its connection is lost: it has had no `activity` for 10 to
/// 12 s, during which `is_node_busy` never returned true. An error of `is_node_busy` is returned at once.
pub(crate) async fn supervise_connection<T, F: Future<Output = Result<bool, CallError>>>(
    operation: impl Future<Output = T>,
    activity: &Activity,
    is_node_busy: impl Fn() -> F,
) -> Result<Option<T>, CallError> {
    let wait_for_loss = async {
        let mut silent_count = 0;
        while silent_count < MAX_SILENT_INTERVAL_COUNT {
            sleep(CHECK_INTERVAL).await;
            let is_alive = activity.0.swap(false, Ordering::Relaxed)
                || silent_count > 0 && is_node_busy().await?;
            silent_count = if is_alive { 0 } else { silent_count + 1 };
        }
        Ok(None)
    };
    tokio::select! {
        biased;
        output = operation => Ok(Some(output)),
        result = wait_for_loss => result,
    }
}

/// Returns whether the node holds its validation lock. The future is boxed, because its call is supervised too.
pub(crate) fn is_node_locked(client: &RpcClient) -> BoxFuture<'_, Result<bool, CallError>> {
    Box::pin(async {
        let start_time = Instant::now();
        let client = client.clone().with_budget(CallBudget::LockProbe);
        client.call::<IgnoredAny>("getblockcount", ()).await?;
        Ok(start_time.elapsed() > CHECK_INTERVAL / 4)
    })
}

/// As [`supervise_connection`], for the peer port of the node of `client`. A loss is an I/O error.
pub(crate) async fn supervise_peer<T>(
    operation: impl Future<Output = io::Result<T>>,
    activity: &Activity,
    client: &RpcClient,
) -> Result<io::Result<T>, CallError> {
    // The node's answer to a ping waits for the validation lock.
    let result = supervise_connection(operation, activity, || is_node_locked(client)).await?;
    Ok(result.unwrap_or_else(|| Err(io::Error::other("the node is idle, and answers no ping"))))
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// A connection alternates between transfers and waits for a busy node, and is then lost.
    #[tokio::test(start_paused = true)]
    async fn connection_is_lost_only_after_its_last_evidence_and_within_15_seconds_of_it() {
        for seed in 0..500 {
            let (mut rng, activity) = (StdRng::seed_from_u64(seed), Activity::default());
            let (is_busy, mut loss_time) = (AtomicBool::new(false), None);
            let operation = async {
                for _ in 0..rng.random_range(0..20) {
                    is_busy.store(rng.random(), Ordering::Relaxed);
                    let max_ms = if is_busy.load(Ordering::Relaxed) { 300_000 } else { 5_000 };
                    sleep(Duration::from_millis(rng.random_range(0..max_ms))).await;
                    activity.record_transfer();
                }
                is_busy.store(false, Ordering::Relaxed);
                loss_time = Some(Instant::now());
                pending::<()>().await
            };
            let is_node_busy = || ready(Ok(is_busy.load(Ordering::Relaxed)));
            assert_eq!(supervise_connection(operation, &activity, is_node_busy).await, Ok(None));
            let delay =
                loss_time.unwrap_or_else(|| panic!("a false loss with seed {seed}")).elapsed();
            assert!(delay < Duration::from_secs(15), "{delay:?} with seed {seed}");
        }
    }
}
