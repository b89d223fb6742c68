//! A node without a retention whose next checkpoint every peer has pruned. Rule N9.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_certificate::{Hash, Receipt};
use pawl_chain::{
    dag::{DagReader, StoredBlock},
    ledger::FinalReader,
};
use pawl_engine::*;
use pawl_finality::retention::load_archived_heights;
use pawl_store::{Batch, Entry, MemoryStore, Snapshot, Store, StoreReader, StoreResult, Table};

use crate::{network::*, snapshots::*};

pub fn accept_gap(config: &mut EngineConfig) {
    config.retention = Some(Duration::from_secs(36_525 * 24 * 3600));
}

/// Returns the index of a new node with a copy of the store of node `index`.
pub fn copy_node(
    network: &mut Network,
    index: usize,
    configure: impl FnOnce(&mut EngineConfig),
) -> usize {
    network.open_node(MemoryStore::clone(&network.stores[index]), configure).unwrap();
    network.engines.len() - 1
}

/// Returns a node without a retention that has the store of node `index`, whose continuation is pruned.
fn stall_node(network: &mut Network, index: usize) -> usize {
    let store = MemoryStore::clone(&network.stores[index]);
    let height = network.get_status(0).checkpoint_height;
    run_to_height(network, height + 6 * TERM_LENGTH);
    network.open_node(store, |_| {}).unwrap();
    network.run_for(5.0);
    network.engines.len() - 1
}

pub fn get_retained_heights(network: &mut Network, index: usize) -> Range<u64> {
    let status = network.get_status(index);
    status.first_retained_height..status.checkpoint_height + 1
}

pub type CheckpointContent = (Vec<Receipt>, Vec<StoredBlock>, Vec<Hash>);

/// Returns each checkpoint's receipts, and its pivot block's epoch and transaction hashes.
pub fn read_history(
    network: &Network,
    index: usize,
    heights: &Range<u64>,
) -> Vec<CheckpointContent> {
    let snapshot = network.stores[index].create_snapshot();
    let (dag, ledger) = (DagReader(&*snapshot), FinalReader::new(snapshot.clone()));
    let read_checkpoint = |height| {
        let certificate = network.engines[index].get_certificates().get_certificate(height);
        let pivot = certificate.unwrap().unwrap().checkpoint.get_pivot();
        let body = dag.find_body(&pivot.hash).unwrap().unwrap();
        let hashes = body.iter().map(|it| it.get_hash()).collect();
        (ledger.get_receipts(height).unwrap(), dag.get_epoch(pivot.height).unwrap(), hashes)
    };
    heights.clone().map(read_checkpoint).collect()
}

pub fn list_archived_heights(network: &Network, index: usize) -> Vec<Range<u64>> {
    load_archived_heights(&*network.stores[index]).unwrap()
}

/// Returns a network and its node that has continued after a gap.
fn create_network_with_gap() -> (Network, usize) {
    let mut network = create_network(1, set_retention);
    let index = stall_node(&mut network, 0);
    let index = copy_node(&mut network, index, accept_gap);
    network.run_for(40.0);
    assert_eq!(list_archived_heights(&network, index).len(), 1);
    (network, index)
}

#[test]
fn node_continues_after_an_accepted_gap_and_keeps_its_history() {
    let (mut network, index) = create_network_with_gap();
    let heights = get_retained_heights(&mut network, 1);
    let expected = read_history(&network, 1, &heights);
    assert!(expected.iter().any(|(receipts, _, hashes)| receipts.len().min(hashes.len()) > 0));
    let index = copy_node(&mut network, index, |_| {});
    expect_node_to_follow(&mut network, index);
    assert_eq!(read_history(&network, index, &heights), expected);
    assert_eq!(list_archived_heights(&network, index), [heights]);
}

#[test]
fn no_other_configuration_accepts_a_gap() {
    let mut network = create_network(1, set_retention);
    let store = MemoryStore::clone(&network.stores[0]);
    let index = stall_node(&mut network, 0);
    let (expected, trusted) = (network.get_status(index), get_newest_checkpoint(&network));
    assert!(expected.reason.contains("history.retention = \"100years\""), "{}", expected.reason);
    // This node had the retention before it stalled.
    network.open_node(store, accept_gap).unwrap();
    let retention = Some(Duration::from_secs(30 * 24 * 3600));
    copy_node(&mut network, index, |config| config.retention = retention);
    copy_node(&mut network, index, |config| {
        accept_gap(config);
        config.trusted_checkpoint = Some(trusted);
    });
    network.run_for(120.0);
    for engine in &network.engines[1..] {
        assert_eq!(engine.get_certificates().get_newest().height, expected.certified_height);
    }
}

#[test]
fn peer_that_serves_the_next_checkpoint_prevents_an_accepted_gap() {
    let mut network = create_network(1, set_retention);
    let full_index = copy_node(&mut network, 0, |_| {});
    let store = MemoryStore::clone(&network.stores[0]);
    run_to_height(&mut network, 80 + 40 * TERM_LENGTH);
    let full_store = MemoryStore::clone(&network.stores[full_index]);
    let mut paused = Network::new(0);
    paused.genesis = network.genesis.clone();
    paused.signer_count = 0;
    paused.open_node(MemoryStore::clone(&network.stores[0]), set_retention).unwrap();
    paused.open_node(store, |_| {}).unwrap();
    paused.run_for(5.0);
    let index = copy_node(&mut paused, 1, accept_gap);
    paused.run_for(10.0);
    let reason = paused.get_status(index).reason;
    assert!(reason.contains("with a gap"), "{reason}");
    let address = get_address(index);
    paused.open_node(full_store, |config| config.bootstrap_addresses = vec![address]).unwrap();
    paused.run_for(60.0);
    let heights = get_retained_heights(&mut paused, index);
    assert!(heights.start < 80 && heights.end > 80 + 39 * TERM_LENGTH, "{heights:?}");
}

#[test]
fn later_retention_deletes_the_history_before_a_gap() {
    for term_count in [0, 6] {
        let (mut network, index) = create_network_with_gap();
        let store = MemoryStore::clone(&network.stores[index]);
        let height = network.get_status(0).checkpoint_height + term_count * TERM_LENGTH;
        run_to_height(&mut network, height);
        network.open_node(store, set_retention).unwrap();
        (0..2).for_each(|_| expect_node_to_follow(&mut network, index + 1));
        assert_eq!(list_archived_heights(&network, index + 1), []);
        assert_eq!(count_rows(&network, index + 1, Table::ArchivedBlocks), 0);
        let reader = FinalReader::new(network.stores[index + 1].create_snapshot());
        let (oldest_height, _) = reader.scan_receipts(0, 1).unwrap()[0];
        assert!(get_retained_heights(&mut network, index + 1).contains(&oldest_height));
    }
}

/// The batches of the only test that uses a [`RecordingStore`].
static RECORDED_BATCHES: Mutex<Vec<Batch>> = Mutex::new(Vec::new());

struct RecordingStore(Arc<dyn Store>);

impl StoreReader for RecordingStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.0.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.0.scan(table, start, limit)
    }
}

impl Store for RecordingStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        RECORDED_BATCHES.lock().unwrap().push(batch.clone());
        self.0.write(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        self.0.sync()
    }

    fn create_snapshot(&self) -> Snapshot {
        self.0.create_snapshot()
    }
}

#[test]
fn crash_during_the_installation_loses_no_history() {
    let mut network = create_network(1, set_retention);
    let stalled_index = stall_node(&mut network, 0);
    let heights = get_retained_heights(&mut network, stalled_index);
    let expected = read_history(&network, stalled_index, &heights);
    let store = MemoryStore::clone(&network.stores[stalled_index]);
    network.wrap_store = |store| Arc::new(RecordingStore(store));
    copy_node(&mut network, stalled_index, accept_gap);
    network.run_for(40.0);
    for batch in RECORDED_BATCHES.lock().unwrap().drain(..) {
        store.write(batch).unwrap();
        let mut restarted = Network::new(0);
        restarted.genesis = network.genesis.clone();
        restarted.open_node(store.clone(), |_| {}).unwrap();
        assert_eq!(read_history(&restarted, 0, &heights), expected);
        let status = restarted.get_status(0);
        if (heights.end..=status.checkpoint_height).contains(&status.first_retained_height) {
            return assert_eq!(list_archived_heights(&restarted, 0), [heights]);
        }
    }
    panic!("the node executed no checkpoint after a snapshot");
}

#[test]
fn checkpoint_of_another_history_is_not_archived() {
    // Within the evidence period, the node would enter the conflict state.
    let [mut network, mut other] =
        [(); 2].map(|()| create_network_with_evidence_terms(1, set_retention));
    other.engines[0].set_hash_rate(other.now, 3.0 * DIFFICULTY as f64);
    run_to_height(&mut other, 85);
    let foreign = get_newest_checkpoint(&other);
    run_to_height(&mut network, 80 + 6 * TERM_LENGTH);
    let own = network.engines[0].get_certificates().get_certificate(foreign.height).unwrap();
    assert_ne!(own.unwrap().checkpoint_hash, foreign.hash);
    delete_pruned_certificates(&mut network);
    network.open_node(MemoryStore::clone(&other.stores[0]), |_| {}).unwrap();
    network.run_for(5.0);
    let index = copy_node(&mut network, 1, accept_gap);
    network.run_for(40.0);
    let ranges = list_archived_heights(&network, index);
    assert!(!ranges.iter().any(|range| range.contains(&foreign.height)), "archived: {ranges:?}");
    // The status reports the search for a snapshot during its first 10 s.
    network.run_for(10.0);
    let status = network.get_status(index);
    assert!(status.reason.contains("it refuses the gap"), "{}", status.reason);
    // The node replaces its peers meanwhile.
    for _ in 0..150 {
        network.run_for(0.5);
        let reason = network.get_status(index).reason;
        assert!(!reason.contains("continues from a snapshot"), "{reason}");
    }
    let heights = get_retained_heights(&mut network, 1);
    assert_eq!(get_retained_heights(&mut network, index), heights);
    assert_eq!(read_history(&network, index, &heights), read_history(&network, 1, &heights));
}
