//! The part of a run that exists only beside Bitcoin-family nodes.

mod clients;
mod miners;
mod nodes;
mod pool;
mod tip_check;

use std::sync::Arc;

use anyhow::Result;
pub(super) use clients::{list_watched_recipients, record_unanswered_deposits};
pub(super) use nodes::WorkNodes;
use tokio::task::JoinSet;

use super::{CLIENT_HOST_INDEX, Shared};
use crate::work_chain::WorkChainManifest;

impl Shared {
    /// # Panics
    /// On the built-in chain.
    fn get_work_chain(&self) -> &WorkChainManifest {
        self.network.manifest.work_chain.as_ref().expect("the network has a work chain")
    }

    fn list_local_nodes(&self, host_index: usize) -> Vec<usize> {
        let hosts = &self.plan.settings.hosts;
        (0..self.plan.nodes.len()).filter(|&it| hosts.get_host_index(it) == host_index).collect()
    }
}

/// Starts this host's miners, and on the clients' host the payers, the stakers and the pool.
pub(super) fn spawn_tasks(
    shared: &Arc<Shared>,
    host_index: usize,
    tasks: &mut JoinSet<Result<()>>,
) {
    for node_index in shared.list_local_nodes(host_index) {
        tasks.spawn(miners::mine_blocks(shared.clone(), node_index));
    }
    if host_index == CLIENT_HOST_INDEX {
        tasks.spawn(clients::submit_traffic(shared.clone()));
        let shared = shared.clone();
        tasks.spawn(async move {
            let spends = shared.plan.list_coin_spends(&shared.network)?;
            tokio::try_join!(
                clients::lock_stake(&shared, &spends),
                pool::mine_forks(&shared, &spends)
            )?;
            shared.journal.finish_client_task();
            Ok(())
        });
    }
}
