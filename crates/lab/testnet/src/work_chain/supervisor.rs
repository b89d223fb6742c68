//! Starts the work-chain nodes of one host.

use std::path::Path;

use anyhow::{Context, Result};

use super::{
    BORDER_OWNER_INDEX, WorkChainManifest, WorkNode, coins::derive_wallet_key, ensure_wallet,
};
use crate::process::Process;

impl WorkChainManifest {
    /// Returns the nodes beside the pawl nodes `node_indexes`: first their enforcing nodes, in order.
    pub fn list_nodes(&self, node_indexes: &[usize]) -> Vec<&WorkNode> {
        let has_border = node_indexes.contains(&BORDER_OWNER_INDEX);
        let extra_nodes = has_border.then_some([&self.border_node, &self.final_only_node]);
        let enforcing_nodes = node_indexes.iter().map(|&index| &self.enforcing_nodes[index].0);
        enforcing_nodes.chain(extra_nodes.into_iter().flatten()).collect()
    }

    /// Starts `nodes`, and returns their processes once they have the anchor and their wallets.
    pub async fn start_nodes(&self, directory: &Path, nodes: &[&WorkNode]) -> Result<Vec<Process>> {
        let launcher = self.create_launcher(directory)?;
        let processes = nodes.iter().map(|node| launcher.start_with_history(node));
        let mut processes = processes.collect::<Result<Vec<_>>>()?;
        let prepare_node = async |(node, process): (&&WorkNode, &mut Process)| {
            launcher.wait_for_height(node, process, self.anchor_height).await?;
            let is_funded = node.name == self.enforcing_nodes[BORDER_OWNER_INDEX].0.name;
            if is_funded || node.name == self.final_only_node.name {
                let key = is_funded.then(|| derive_wallet_key(self.seed));
                let result = ensure_wallet(&node.create_client(), key).await;
                result.with_context(|| format!("cannot create the wallet of {}", node.name))?;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all(nodes.iter().zip(&mut processes).map(prepare_node)).await?;
        Ok(processes)
    }
}
