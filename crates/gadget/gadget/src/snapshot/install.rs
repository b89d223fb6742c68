//! Replaces the state and the history by a snapshot whose chunks are stored. Rule N5.
//!
//! The first batch stores the manifest and the last one deletes it, so a restart repeats an
//! interrupted installation before anything reads the tables.

use std::collections::{BTreeMap, HashSet};

use pawl_certificate::Hash;
use pawl_finality::{
    certificate_chain::write_restored_chain,
    leaves::LeafRange,
    retention::{
        archive_checkpoints, delete_handoffs, delete_history, load_archived_heights,
        save_archived_heights, save_first_retained_height,
    },
};
use pawl_store::{Batch, Entry, Store, StoreError, StoreResult, Table, Write, decode_value};
use tracing::info;

use super::{Archive, ArchivedSnapshot, Manifest};
use crate::{ChainBackend, CheckpointChain, GadgetConfig, state_root::write_restored_root};

const INSTALLATION_KEY: &[u8] = b"snapshot/v1/installation";
/// During an installation, the height of the trusted checkpoint if the replaced history is not linked to it.
const UNLINKED_HEIGHT_KEY: &[u8] = b"snapshot/v1/unlinked_trusted_height";
const SCAN_ROW_COUNT: usize = 4096;

/// Returns the index of the chunk's table, and its rows.
fn load_chunk(store: &dyn Store, hash: &Hash) -> StoreResult<(usize, Vec<Entry>)> {
    let bytes: Option<Vec<u8>> = store.load(Table::SnapshotChunks, &hash.0)?;
    let bytes = bytes
        .ok_or_else(|| StoreError::corrupt_row(Table::SnapshotChunks, &hash.0, "it is missing"))?;
    let (table_index, rows): (u8, _) = decode_value(Table::SnapshotChunks, &hash.0, &bytes)?;
    Ok((table_index.into(), rows))
}

/// Returns false, and changes nothing, if the backend cannot continue from this snapshot. With
/// `keeps_history`, the executed checkpoints are archived instead of deleted (rule N9).
pub(crate) fn install_snapshot<B: ChainBackend>(
    config: &GadgetConfig,
    checkpoints: &CheckpointChain,
    manifest: &Manifest,
    keeps_history: bool,
) -> StoreResult<bool> {
    let (store, mut first_keys) = (&*config.store, BTreeMap::new());
    for hash in &manifest.chunk_hashes {
        let (index, mut rows) = load_chunk(store, hash)?;
        first_keys.entry(B::STATE_TABLES[index]).or_insert(rows.swap_remove(0).0);
    }
    if !B::is_snapshot_complete(manifest, &first_keys) {
        return Ok(false);
    }
    let (chain, mut batch) = (&checkpoints.certificates, Batch::default());
    if keeps_history {
        archive_checkpoints(store, checkpoints.get_executed().height, &mut batch)?;
        B::archive_history(store, &mut batch)?;
    } else if !load_archived_heights(store)?.is_empty() {
        save_archived_heights(Vec::new(), &mut batch);
        B::discard_archived_history(&mut batch);
    }
    batch.put(Table::Metadata, INSTALLATION_KEY, manifest);
    // A history is kept only if the snapshot is shown to contain it.
    if !chain.is_trusted() && !keeps_history {
        batch.put(Table::Metadata, UNLINKED_HEIGHT_KEY, &chain.get_trusted_height());
    }
    store.write(batch)?;
    complete_installation::<B>(config).map(|()| true)
}

/// Completes the installation that the store records, if any.
pub(crate) fn complete_installation<B: ChainBackend>(config: &GadgetConfig) -> StoreResult<()> {
    let store = &*config.store;
    let Some(manifest) = store.load::<Manifest>(Table::Metadata, INSTALLATION_KEY)? else {
        return Ok(());
    };
    let height = manifest.get_height();
    info!(height, chunk_count = manifest.chunk_hashes.len(), "installing a snapshot");
    // For each table, the least key above the rows that are installed.
    let mut starts = vec![Vec::new(); B::STATE_TABLES.len()];
    for hash in &manifest.chunk_hashes {
        let (index, rows) = load_chunk(store, hash)?;
        let end = [&rows[rows.len() - 1].0[..], &[0]].concat();
        replace_rows(store, B::STATE_TABLES[index], &starts[index], Some(&end), rows)?;
        starts[index] = end;
    }
    for (table, start) in B::STATE_TABLES.iter().zip(starts) {
        replace_rows(store, *table, &start, None, Vec::new())?;
    }
    B::restore_snapshot(store, &manifest)?;
    delete_other_chunks(store, &HashSet::from_iter(manifest.chunk_hashes.iter().copied()))?;
    let record = &manifest.election.committee;
    let trusted_height = config.trusted_checkpoint.map_or(0, |it| it.height);
    let term_length = record.last_height - height;
    let keeps_history = !load_archived_heights(store)?.is_empty();
    if !keeps_history {
        delete_history(store, height, term_length, trusted_height)?;
    }
    if let Some(end_height) = store.load(Table::Metadata, UNLINKED_HEIGHT_KEY)? {
        delete_handoffs(store, end_height, term_length)?;
    }

    let (Manifest { handoff, election, chunk_hashes, .. }, mut batch) =
        (&manifest, Batch::default());
    election.write_rows(&handoff.checkpoint, &mut batch);
    write_restored_chain(handoff, [&manifest.previous_committee, &election.committee], &mut batch);
    write_restored_root(&manifest, &mut batch);
    let (mut archive, pending_announcement) = (Archive::default(), election.pending_announcement);
    archive.start_snapshot(
        ArchivedSnapshot { height, pending_announcement, chunk_hashes: Vec::new() },
        &mut batch,
    );
    archive.finish_snapshot(chunk_hashes.clone(), &mut batch);
    LeafRange::load(store)?.skip_to_snapshot(height, keeps_history).save(&mut batch);
    save_first_retained_height(height + 1, &mut batch);
    batch.delete(Table::Metadata, UNLINKED_HEIGHT_KEY);
    batch.delete(Table::Metadata, INSTALLATION_KEY);
    store.write(batch)
}

/// Makes `rows` the content of `table` from `start` up to `end`. It writes only the differences.
fn replace_rows(
    store: &dyn Store,
    table: Table,
    start: &[u8],
    end: Option<&[u8]>,
    rows: Vec<Entry>,
) -> StoreResult<()> {
    let (mut rows, mut batch) = (BTreeMap::from_iter(rows), Batch::default());
    let mut next_start = Some(start.to_vec());
    while let Some(start) = next_start.filter(|start| end.is_none_or(|end| **start < *end)) {
        let page = store.scan(table, &start, SCAN_ROW_COUNT)?;
        next_start = page.get(SCAN_ROW_COUNT - 1).map(|(key, _)| [key, &[0][..]].concat());
        for (key, value) in
            page.into_iter().take_while(|(key, _)| end.is_none_or(|end| **key < *end))
        {
            match rows.get(&key) {
                None => batch.delete(table, &key),
                Some(restored) if *restored == value => drop(rows.remove(&key)),
                Some(_) => {}
            }
        }
    }
    let create_write =
        |(key, value): Entry| Write { table, key: key.into(), value: Some(value.into()) };
    batch.writes.extend(rows.into_iter().map(create_write));
    store.write(batch)
}

/// Deletes the chunks of the downloads that were abandoned.
pub(super) fn delete_other_chunks(store: &dyn Store, retained: &HashSet<Hash>) -> StoreResult<()> {
    let retained = HashSet::<&[u8]>::from_iter(retained.iter().map(|hash| &hash.0[..]));
    let (mut start, mut batch) = (Vec::new(), Batch::default());
    while let Some((key, _)) = store.scan(Table::SnapshotChunks, &start, 1)?.pop() {
        if !retained.contains(&key[..]) {
            batch.delete(Table::SnapshotChunks, &key);
        }
        start = [&key[..], &[0]].concat();
    }
    store.write(batch)
}
