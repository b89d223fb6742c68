//! Refuses the addresses of another network. A committee record does not name its network, so the nodes do.

use anyhow::{Context, Result, anyhow};
use pawl_bitcoin_types::Network;

use crate::{nodes::Nodes, spreadsheet::parse_outpoint};

/// The nodes that have not answered may report another network, so the check must be repeated.
#[derive(Debug, thiserror::Error)]
#[error("not every node has reported its network")]
pub(crate) struct UnconfirmedNetwork;

pub(crate) struct NetworkCheck {
    nodes: Nodes,
    /// The network of the texts that were last accepted.
    network: Option<Network>,
}

fn check_texts(network: Option<Network>, texts: &[&str]) -> Result<()> {
    let network = network.ok_or_else(|| {
        anyhow!("{:?} is of a Bitcoin-family chain, but the nodes run the built-in chain", texts[0])
    })?;
    texts.iter().filter(|text| parse_outpoint(text).is_none()).try_for_each(|text| {
        network.parse_address(text).map(drop).with_context(|| format!("{text:?}"))
    })
}

impl NetworkCheck {
    pub fn new(nodes: Nodes) -> Self {
        Self { nodes, network: None }
    }

    /// Accepts `texts` if they are of the network of any node, so that a lying node cannot refuse them.
    pub fn check_addresses(&mut self, texts: &[&str]) -> Result<()> {
        if texts.is_empty() || check_texts(self.network, texts).is_ok() {
            return Ok(());
        }
        let mut networks = self.nodes.fetch_networks(false).context(UnconfirmedNetwork)?;
        if networks.iter().all(|network| check_texts(*network, texts).is_err()) {
            networks = self.nodes.fetch_networks(true).context(UnconfirmedNetwork)?;
        }
        let accepting = networks.iter().find(|network| check_texts(**network, texts).is_ok());
        self.network = *accepting.unwrap_or(&networks[0]);
        match check_texts(self.network, texts) {
            result if networks.len() == self.nodes.count_nodes() => result,
            result => result.context(UnconfirmedNetwork),
        }
    }
}
