//! A node's memory does not grow with its checkpoints, blocks, terms or transfers.

use std::sync::Arc;

use allocation_counter::{measure, opt_out};
use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Action};
use pawl_store::{Batch, Entry, Snapshot, Store, StoreReader, StoreResult, Table};

use crate::network::{DIFFICULTY, Network};

/// Longer than a generation of each cache.
const PERIOD_SECONDS: u64 = 1500;
const PERIOD_COUNT: u64 = 4;
/// For all three nodes. A hash per checkpoint in each signer, or per block in one node, exceeds it.
const MAX_BYTES_PER_CHECKPOINT: i64 = 48;

/// A store or snapshot whose rows, which stand for the disk, are not counted as memory.
struct Uncounted<T: ?Sized>(Option<Arc<T>>);

impl<T: ?Sized> Uncounted<T> {
    fn get_inner(&self) -> &T {
        self.0.as_ref().expect("only `drop` takes it")
    }
}

impl<T: ?Sized> Drop for Uncounted<T> {
    fn drop(&mut self) {
        opt_out(|| self.0 = None);
    }
}

impl<T: StoreReader + ?Sized> StoreReader for Uncounted<T> {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.get_inner().get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.get_inner().scan(table, start, limit)
    }
}

impl Store for Uncounted<dyn Store> {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        opt_out(|| self.get_inner().write(batch.clone()).unwrap());
        Ok(())
    }

    fn sync(&self) -> StoreResult<()> {
        Ok(())
    }

    fn create_snapshot(&self) -> Snapshot {
        let mut snapshot = None;
        opt_out(|| snapshot = Some(self.get_inner().create_snapshot()));
        Arc::new(Uncounted(snapshot))
    }
}

/// Makes one transfer each second.
fn run_period(network: &mut Network, period: u64) {
    let (sender, chain_id) = (AccountKey::derive_test_key(0), network.genesis.compute_chain_id());
    for nonce in period * PERIOD_SECONDS..(period + 1) * PERIOD_SECONDS {
        let recipient = AccountKey::derive_test_key(1 + nonce % PERIOD_SECONDS).get_address();
        let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
        let transfer = sender.sign_transaction(&chain_id, nonce, action);
        let results = network.engines[2].submit_transactions(network.now, &[transfer]).unwrap();
        assert_eq!(results, [Ok(())]);
        network.run_for(1.0);
        network.events.clear();
        network.dialed_addresses.clear();
    }
}

#[test]
fn peak_memory_of_signers_and_a_relay_is_level() {
    let mut network = Network::with_fake_signatures();
    network.wrap_store = |store| Arc::new(Uncounted(Some(store)));
    network.genesis.parameters.term_length = 50;
    network.signer_count = 2;
    network.stake_keys(2);
    for _ in 0..3 {
        network.add_node(|config| config.hash_rate = DIFFICULTY as f64);
    }
    let (mut live_bytes, mut samples) = (0, Vec::new());
    for period in 0..PERIOD_COUNT {
        let usage = measure(|| run_period(&mut network, period));
        let height = network.engines[2].get_certificates().get_newest().height;
        samples.push((height as i64, live_bytes + usage.bytes_max as i64));
        live_bytes += usage.bytes_current;
    }
    // The caches fill in the first period.
    let (first, last) = (samples[1], samples[samples.len() - 1]);
    let (checkpoint_count, growth_bytes) = (last.0 - first.0, last.1 - first.1);
    assert!(checkpoint_count > 2500, "heights and peak bytes: {samples:?}");
    assert!(
        growth_bytes.abs() < MAX_BYTES_PER_CHECKPOINT * checkpoint_count,
        "heights and peak bytes: {samples:?}"
    );
}
