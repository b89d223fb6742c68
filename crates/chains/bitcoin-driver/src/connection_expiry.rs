//! Makes the enforcing node close pawl's peer connection after a fixed time (rule B19).
//!
//! The kernel keeps the connection of a process that hangs, and the node gives miners templates while it has a
//! peer. A node completes a JSON-RPC batch without its client, so a batch can wait and then disconnect.

use std::{sync::Arc, time::Duration};

use serde_json::json;
use tokio::{sync::Semaphore, time::sleep};
use tracing::debug;

use crate::RpcClient;

const CONNECTION_LIFETIME_S: usize = 15;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(9);
/// Each batch occupies one of the node's `-rpcthreads`, and cannot be cancelled.
const MAX_BATCH_COUNT: usize = 2;

pub(crate) struct ConnectionExpiry {
    permits: Arc<Semaphore>,
}

impl ConnectionExpiry {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_BATCH_COUNT)) }
    }

    /// Schedules the disconnection of `peer_id`, and returns when a new connection must replace it.
    pub async fn wait_for_renewal(&self, client: &RpcClient, peer_id: u64) {
        let (permit, client) = (self.permits.clone().acquire_owned().await, client.clone());
        // `getblockcount` suspends the countdown while the node holds the lock that a handshake needs.
        let step = [("waitforblockheight", json!([i32::MAX, 1000])), ("getblockcount", json!([]))];
        let steps = std::iter::repeat_n(step, CONNECTION_LIFETIME_S).flatten();
        let calls = Vec::from_iter(steps.chain([("disconnectnode", json!(["", peer_id]))]));
        tokio::spawn(async move {
            if let Err(error) = client.call_methods(calls).await {
                debug!(peer_id, error = error.to_string(), "a scheduled disconnection has failed");
            }
            drop(permit);
        });
        sleep(RENEWAL_INTERVAL).await;
    }
}
