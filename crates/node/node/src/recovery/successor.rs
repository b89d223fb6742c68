//! What a node does at the start of a recovered chain.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pawl_api::RecoveryInfo;
use pawl_certificate::{Hash, RecoveryLink};
use pawl_chain::Genesis;
use pawl_client::RecoveryHistory;
use pawl_rpc::{
    has_first_chain, load_recovery_info, store_first_chain_id, store_recovered_entries,
    store_recovery_info,
};
use pawl_store::Store;
use tracing::{info, warn};

use crate::{ApprovedChange, NodeConfig, read_change_file, read_genesis_file};

pub const HISTORY_FILE_NAME: &str = "history.jsonl";
pub const FIRST_GENESIS_FILE_NAME: &str = "first-genesis.json";

/// Returns the id of the first chain, if its genesis is beside `history_file`.
pub fn read_first_chain_id(history_file: &Path) -> Result<Option<Hash>> {
    let path = history_file.with_file_name(FIRST_GENESIS_FILE_NAME);
    if !path.try_exists()? {
        return Ok(None);
    }
    let genesis = read_genesis_file(&path)?;
    ensure!(
        genesis.recovery.is_none(),
        "{} is the genesis of a recovered chain, expected that of the first chain",
        path.display()
    );
    Ok(Some(genesis.compute_chain_id()))
}

/// Returns the history file of the recovered chain whose genesis is in `genesis_file`.
pub fn get_history_path(genesis_file: &Path) -> PathBuf {
    genesis_file.with_file_name(HISTORY_FILE_NAME)
}

/// Removes the approvals of changes to the halted chain, which are valid on no other.
pub(crate) fn remove_halted_approvals(config: &mut NodeConfig, genesis: &Genesis) {
    let (Some(signer), Some(recovery)) = (&mut config.signer, &genesis.recovery) else { return };
    let is_halted = |change: &ApprovedChange| {
        read_change_file(&change.file)
            .is_ok_and(|it| it.compute_hash(&recovery.point.chain_id) == change.hash)
    };
    for change in signer.approved_changes.extract_if(.., |change| is_halted(change)) {
        let file = change.file.display();
        warn!(%file, "an entry of signer.approved_changes is for the halted chain; remove it");
    }
}

/// Copies the history of the halted chains into the `store` of a node that serves RPC, unless that
/// has it from the first chain.
pub(crate) fn import_history(
    config: &NodeConfig,
    link: Option<RecoveryLink>,
    store: &dyn Store,
) -> Result<()> {
    let Some(link) = link.filter(|_| config.rpc.is_some()) else { return Ok(()) };
    let stored = load_recovery_info(store)?;
    if stored.has_history && has_first_chain(store, &stored)? {
        return Ok(());
    }
    let path = get_history_path(&config.genesis_file);
    let first_chain_id = read_first_chain_id(&path)?;
    if stored.has_history && first_chain_id.is_none() {
        return Ok(());
    }
    if !stored.has_history && !path.try_exists()? {
        let file = path.display();
        warn!(%file, "the file is missing, so the RPC cannot answer for transactions before the recovery");
        return Ok(store_recovery_info(
            store,
            &RecoveryInfo { links: vec![link], has_history: false },
        )?);
    }
    info!(file = %path.display(), "importing the history from before the recovery");
    let import_file = || {
        let history = RecoveryHistory::open(&path, link.compute_chain_id())?;
        if let Some(chain_id) = first_chain_id {
            history.check_first_chain(first_chain_id)?;
            store_first_chain_id(store, chain_id)?;
        }
        // The entries may replace those of a shorter history.
        store_recovery_info(store, &RecoveryInfo { links: vec![link], has_history: false })?;
        let entries = history.read_entries(0)?.map(|entry| entry.map_err(anyhow::Error::from));
        store_recovered_entries(store, history.get_leaves(), entries)?;
        let info = RecoveryInfo { links: history.list_links(), has_history: true };
        anyhow::Ok(store_recovery_info(store, &info)?)
    };
    import_file().with_context(|| format!("cannot import {}", path.display()))
}
