//! Finds the nodes whose enforcing node is disconnected. They receive no block from it, so their report
//! that none is eligible does not explain a wait.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pawl_api::work_chain::GetWorkChain;
use pawl_client::{Client, ClientError, StreamHealth};
use tokio::{runtime::Handle, time::sleep};

use crate::nodes::METHOD_NOT_FOUND_CODE;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct EnforcingNodeCheck {
    /// For each node, whether its last result of `pawl_getWorkChain` lacked `enforcing_height`.
    disconnection_flags: Vec<Arc<AtomicBool>>,
}

impl EnforcingNodeCheck {
    /// Polls each of `clients` until `runtime` ends, or the node shows that it runs the built-in chain.
    pub fn start(clients: Vec<Client>, runtime: &Handle) -> Self {
        let mut disconnection_flags = Vec::new();
        for client in clients {
            let is_disconnected = Arc::new(AtomicBool::new(false));
            disconnection_flags.push(is_disconnected.clone());
            runtime.spawn(async move {
                loop {
                    match client.call(GetWorkChain {}).await {
                        Ok(info) => is_disconnected.store(info.enforcing_height.is_none(), Relaxed),
                        Err(ClientError::Rpc(error)) if error.code == METHOD_NOT_FOUND_CODE => {
                            return is_disconnected.store(false, Relaxed);
                        }
                        Err(_) => {}
                    }
                    sleep(POLL_INTERVAL).await;
                }
            });
        }
        Self { disconnection_flags }
    }

    /// Replaces the answer of each such node by a failure. `health` has the nodes in the order of `clients`.
    pub fn mark_disconnected_nodes(&self, mut health: StreamHealth) -> StreamHealth {
        for (node, is_disconnected) in health.nodes.iter_mut().zip(&self.disconnection_flags) {
            if is_disconnected.load(Relaxed) && matches!(node.outcome, Some(Ok(_))) {
                node.outcome = Some(Err("its enforcing node is not connected".into()));
            }
        }
        health
    }
}
