//! Refuses the addresses of another network. A committee record does not name its network, so the nodes do.

use anyhow::{Context, Result};
use pawl_bitcoin_types::Network;

use crate::{ListedAddress, nodes::Nodes, spreadsheet::parse_outpoint};

pub(crate) const BUILT_IN_NETWORK_NAME: &str = "built-in";

/// The nodes that have not answered may report another network, so the check must be repeated.
#[derive(Debug, thiserror::Error)]
#[error("not every node has reported its network")]
pub(crate) struct UnconfirmedNetwork;

pub(crate) fn find_network(name: &str) -> Option<Network> {
    Network::find_by_name(name)
}

/// Fails unless the text of each of `addresses` is of the network `name`.
pub(crate) fn check_network(addresses: &[ListedAddress], name: &str) -> Result<()> {
    let network = find_network(name);
    addresses.iter().filter_map(|(_, text)| text.as_deref()).try_for_each(|text| {
        let network = network.with_context(|| {
            format!("{text:?} is of a Bitcoin-family chain, but the nodes run the built-in chain")
        })?;
        match parse_outpoint(text) {
            Some(_) => Ok(()),
            None => network.parse_address(text).map(drop).with_context(|| format!("{text:?}")),
        }
    })
}

/// Accepts `addresses` if they are of the network `stored_name` or of that of any node, so that a lying
/// node cannot refuse them.
pub(crate) fn confirm_network(
    addresses: &[ListedAddress],
    stored_name: Option<&str>,
    nodes: &Nodes,
) -> Result<()> {
    let is_accepted = |name: &str| check_network(addresses, name).is_ok();
    if is_accepted(stored_name.unwrap_or(BUILT_IN_NETWORK_NAME)) {
        return Ok(());
    }
    let names = nodes.fetch_network_names(true).context(UnconfirmedNetwork)?;
    if names.iter().any(|name| is_accepted(name)) {
        return Ok(());
    }
    match check_network(addresses, &names[0]) {
        result if names.len() == nodes.clients.len() => result,
        result => result.context(UnconfirmedNetwork),
    }
}

/// Returns the name of the network that all answering nodes report. If a Bitcoin-family network
/// `can_stop_service`, slow nodes get the time to contradict it.
pub(crate) fn fetch_agreed_network(nodes: &Nodes, can_stop_service: bool) -> Option<String> {
    let fetch_name = |should_await_slow_nodes| {
        let mut names = nodes.fetch_network_names(should_await_slow_nodes).ok()?;
        names.dedup();
        names.pop().filter(|_| names.is_empty())
    };
    match fetch_name(false)? {
        name if name == BUILT_IN_NETWORK_NAME || !can_stop_service => Some(name),
        _ => fetch_name(true),
    }
}
