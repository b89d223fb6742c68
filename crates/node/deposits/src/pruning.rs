//! Delays `--prune-addresses` until the service has caught up.
//!
//! A removal counts from the cursor. Behind the nodes, as after a restore, it would skip deposits that
//! became final while their address was watched.

use std::{thread::sleep, time::Duration};

use anyhow::Result;

use crate::{ServiceConfig, nodes::Nodes, state::StoredState, store::Store, watchdog::Watchdog};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the configuration of the run that must precede the pruning, if `config` requests one.
pub(crate) fn create_catch_up_config(
    config: &ServiceConfig,
    nodes: &Nodes,
    watchdog: &Watchdog,
) -> Result<Option<ServiceConfig>> {
    if !config.should_prune_addresses {
        return Ok(None);
    }
    let (chain_id, mut store) =
        (config.initial_cursor.chain_id, Store::open(config, watchdog.clone())?);
    store.begin_transaction()?;
    store.create_tables(chain_id)?;
    let stored = store.load_state()?;
    store.roll_back_transaction()?;
    let StoredState::Current(state) = stored else { return Ok(None) };
    let node_height = loop {
        match nodes.fetch_checkpoint_height(chain_id) {
            Ok(height) => break height,
            Err(error) => tracing::warn!("--prune-addresses waits for a current node: {error}"),
        }
        sleep(RETRY_INTERVAL);
    };
    Ok(node_height.map(|height| ServiceConfig {
        should_prune_addresses: false,
        address_file: config.address_file.clone().filter(|_| !state.watches_all_addresses),
        until_height: Some(height.min(config.until_height.unwrap_or(height))),
        ..config.clone()
    }))
}
