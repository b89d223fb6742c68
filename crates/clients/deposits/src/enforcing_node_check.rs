//! Finds the nodes whose enforcing node is disconnected. They receive no block from it, so their report
//! that none is eligible does not explain a wait. Also finds whether the nodes await the activation.

use std::time::Duration;

use pawl_api::work_chain::{GetWorkChain, WorkChainInfo};
use pawl_client::{Client, ClientError, StreamHealth};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use crate::nodes::METHOD_NOT_FOUND_CODE;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct EnforcingNodeCheck {
    /// For each node, its last result of `pawl_getWorkChain`.
    results: Vec<watch::Receiver<Option<WorkChainInfo>>>,
}

impl EnforcingNodeCheck {
    /// Polls each of `clients` until `runtime` ends, or the node shows that it runs the built-in chain.
    pub fn start(clients: Vec<Client>, runtime: &Handle) -> Self {
        let mut results = Vec::new();
        for client in clients {
            let (sender, result) = watch::channel(None);
            results.push(result);
            runtime.spawn(async move {
                loop {
                    match client.call(GetWorkChain {}).await {
                        Ok(info) => _ = sender.send(Some(info)),
                        Err(ClientError::Rpc(error)) if error.code == METHOD_NOT_FOUND_CODE => {
                            sender.send_replace(None);
                            return;
                        }
                        Err(_) => {}
                    }
                    sleep(POLL_INTERVAL).await;
                }
            });
        }
        Self { results }
    }

    /// Returns whether each node that has answered, and at least one, has no certificate yet.
    pub fn is_awaiting_activation(&self) -> bool {
        self.results.iter().filter_map(|it| Some(it.borrow().as_ref()?.is_activated)).max()
            == Some(false)
    }

    /// Replaces the answer of each node without its enforcing node by a failure. `health` has the nodes in the order of `clients`.
    pub fn mark_disconnected_nodes(&self, mut health: StreamHealth) -> StreamHealth {
        for (node, result) in health.nodes.iter_mut().zip(&self.results) {
            if result.borrow().as_ref().is_some_and(|it| it.enforcing_height.is_none())
                && matches!(node.outcome, Some(Ok(_)))
            {
                node.outcome = Some(Err("its enforcing node is not connected".into()));
            }
        }
        health
    }
}
