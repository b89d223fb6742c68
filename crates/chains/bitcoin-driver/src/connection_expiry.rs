//! Makes the enforcing node close pawl's peer connection after a fixed time (rule B19).
//!
//! The kernel keeps the connection of a process that hangs, and the node gives miners templates while it has a
//! peer. A node completes a JSON-RPC batch without its client, so a batch can wait and then disconnect.

use std::{sync::Arc, time::Duration};

use serde_json::{Value, json};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tracing::debug;

use crate::{CallBudget, RpcClient};

const CONNECTION_LIFETIME_S: usize = 15;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(9);
/// A batch is sent only if it can start at once, because its countdown must not outlast its connection's lifetime.
const MAX_BATCH_COUNT: usize = CallBudget::Expiry.get_permit_count();
/// A batch on a broken RPC connection keeps its permit, so the node may never list one for each permit.
const BATCH_START_TIMEOUT: Duration = Duration::from_secs(3);
/// Together with `BATCH_START_TIMEOUT`, it ends before the previous connection expires.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
const BATCH_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct ConnectionExpiry {
    permits: Arc<Semaphore>,
}

impl ConnectionExpiry {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_BATCH_COUNT)) }
    }

    /// Schedules the disconnection of `peer_id`, and waits until the node has started the countdown.
    /// Returns the time at which a new connection must replace it: at once, if no permit was
    /// available within `PERMIT_TIMEOUT` and nothing is scheduled.
    pub async fn schedule_disconnection(&self, client: &RpcClient, peer_id: u64) -> Instant {
        let Ok(Ok(permit)) = timeout(PERMIT_TIMEOUT, self.permits.clone().acquire_owned()).await
        else {
            return Instant::now();
        };
        let batch_client = client.clone().with_reserved_permit(permit);
        // `getblockcount` suspends the countdown while the node holds the lock that a handshake needs.
        let step = [("waitforblockheight", json!([i32::MAX, 1000])), ("getblockcount", json!([]))];
        let steps = std::iter::repeat_n(step, CONNECTION_LIFETIME_S).flatten();
        let calls = Vec::from_iter(steps.chain([("disconnectnode", json!(["", peer_id]))]));
        tokio::spawn(async move {
            if let Err(error) = batch_client.call_methods(calls).await {
                debug!(peer_id, error = error.to_string(), "a scheduled disconnection has failed");
            }
        });
        let renewal_time = Instant::now() + RENEWAL_INTERVAL;
        _ = timeout(BATCH_START_TIMEOUT, self.wait_for_batches(client)).await;
        renewal_time
    }

    /// Returns once the node executes one batch for each acquired permit, or `getrpcinfo` fails.
    async fn wait_for_batches(&self, client: &RpcClient) {
        let client = client.clone().with_budget(CallBudget::Heartbeat);
        while let Ok(info) = client.call::<Value>("getrpcinfo", ()).await {
            let calls = info["active_commands"].as_array().into_iter().flatten();
            let batch_count = calls.filter(|call| call["method"] == "waitforblockheight").count();
            if batch_count + self.permits.available_permits() >= MAX_BATCH_COUNT {
                return;
            }
            sleep(BATCH_POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn scheduling_times_out_if_unanswered_batches_hold_all_permits() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://user:password@{}", listener.local_addr().unwrap());
        let (expiry, client) = (ConnectionExpiry::new(), RpcClient::new(&url, None).unwrap());
        for peer_id in 0..MAX_BATCH_COUNT as u64 {
            expiry.schedule_disconnection(&client, peer_id).await;
        }
        let remaining_lifetime =
            Duration::from_secs(CONNECTION_LIFETIME_S as u64) - RENEWAL_INTERVAL;
        let result = timeout(remaining_lifetime, expiry.schedule_disconnection(&client, 9)).await;
        assert!(result.expect("the wait outlasts the previous connection") <= Instant::now());
    }
}
