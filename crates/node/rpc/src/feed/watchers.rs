//! The readers of deposits that have caught up, by address. One task scans each new checkpoint and
//! wakes only those that it pays, so a checkpoint costs nothing for the others.
//!
//! Invariant: no checkpoint above a sleeper's height, up to the scanned one, has a deposit for it.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use pawl_api::{Cursor, RpcError};
use pawl_certificate::Address;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};

use super::{deposit_index::DepositIndex, is_temporary};
use crate::{engine_handle::EngineClient, freshness::require_current};

/// Without a new checkpoint, the scanner looks this often whether it still has watchers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The key of the watchers without a filter. That of an address is odd.
const ANY_RECIPIENT_KEY: u64 = 0;

struct Sleeper {
    /// It has read all checkpoints up to this one.
    height: u64,
    /// Gets a position before which it has nothing more to read, if that is beyond `height`.
    waker: oneshot::Sender<Option<Cursor>>,
}

/// The progress of the running scanner.
#[derive(Clone, Copy)]
struct ScanPosition {
    height: u64,
    /// The end of that checkpoint, unless the scanner has started after it.
    end_cursor: Option<Cursor>,
}

#[derive(Default)]
struct WatcherState {
    next_id: u64,
    /// An address's key and a watcher's id. Addresses with equal keys cause only a needless wakeup.
    keys: BTreeSet<(u64, u64)>,
    sleepers: HashMap<u64, Sleeper>,
    position: Option<ScanPosition>,
}

#[derive(Default)]
pub(super) struct Watchers(Mutex<WatcherState>);

/// One reader's addresses in the index. Dropping it removes them.
pub(super) struct Watcher {
    client: Arc<EngineClient>,
    id: u64,
    addresses: Option<Arc<[Address]>>,
}

fn compute_key(address: &Address) -> u64 {
    u64::from_le_bytes(*address.0.first_chunk().expect("an address has 32 bytes")) | 1
}

impl WatcherState {
    /// Wakes a sleeper, which may skip what has been scanned.
    fn release_sleeper(&mut self, id: u64) {
        if let Some(Sleeper { height, waker }) = self.sleepers.remove(&id) {
            let position = self.position.filter(|it| it.height > height);
            _ = waker.send(position.and_then(|it| it.end_cursor));
        }
    }

    fn stop_scanner(&mut self) {
        Vec::from_iter(self.sleepers.keys().copied())
            .into_iter()
            .for_each(|id| self.release_sleeper(id));
        self.position = None;
    }

    /// Wakes the sleepers that the next checkpoint pays.
    fn add_checkpoint(&mut self, index: &DepositIndex) {
        let (end_cursor, height) = (index.end_cursor, index.end_cursor.checkpoint_height);
        let any_recipient = (end_cursor.receipt_count > 0).then_some(ANY_RECIPIENT_KEY);
        for key in index.iter_recipients().map(compute_key).chain(any_recipient) {
            for (_, id) in self.keys.range((key, 0)..=(key, u64::MAX)) {
                if self.sleepers.get(id).is_some_and(|sleeper| sleeper.height < height)
                    && let Some(sleeper) = self.sleepers.remove(id)
                {
                    _ = sleeper.waker.send(Some(Cursor { receipt_count: 0, ..end_cursor }));
                }
            }
        }
        self.position = Some(ScanPosition { height, end_cursor: Some(end_cursor) });
    }
}

fn lock_state(client: &EngineClient) -> MutexGuard<'_, WatcherState> {
    client.feeds.watchers.0.lock().expect("no code panics while it holds the watchers")
}

/// Scans the checkpoints above `height`, and advances it.
async fn scan_new_checkpoints(client: &EngineClient, height: &mut u64) -> Result<(), RpcError> {
    let view = client.get_recent_view().await?;
    while *height < view.status.checkpoint_height && !lock_state(client).keys.is_empty() {
        let index = client.feeds.deposits.load_item(client, &view, *height + 1).await?;
        lock_state(client).add_checkpoint(&index);
        *height += 1;
    }
    require_current(&view.status).map(drop)
}

/// Runs while there are watchers. After a lasting error, each reads by itself and so gets that error.
async fn run_scanner(client: Arc<EngineClient>, mut height: u64) {
    let mut changes = client.watch_finality();
    loop {
        let result = scan_new_checkpoints(&client, &mut height).await;
        if result.is_err_and(|error| !is_temporary(&error))
            || lock_state(&client).keys.is_empty()
            || timeout(IDLE_TIMEOUT, changes.changed()).await.is_ok_and(|it| it.is_err())
        {
            return lock_state(&client).stop_scanner();
        }
        changes.mark_unchanged();
    }
}

impl Watcher {
    pub fn new(client: Arc<EngineClient>, addresses: Option<Arc<[Address]>>) -> Self {
        let mut watcher = Self { client: client.clone(), id: 0, addresses };
        let state = &mut *lock_state(&client);
        (watcher.id, state.next_id) = (state.next_id, state.next_id + 1);
        state.keys.extend(watcher.iter_keys());
        watcher
    }

    fn iter_keys(&self) -> impl Iterator<Item = (u64, u64)> {
        let keys = self.addresses.iter().flat_map(|it| it.iter()).map(compute_key);
        keys.chain(self.addresses.is_none().then_some(ANY_RECIPIENT_KEY)).map(|key| (key, self.id))
    }

    /// Sleeps until a checkpoint above `height` may pay one of its addresses, or until `deadline`.
    /// The result is a position above `height` before which no such deposit exists.
    pub async fn wait_for_deposit(&self, height: u64, deadline: Option<Instant>) -> Option<Cursor> {
        let (waker, mut receiver) = oneshot::channel();
        {
            let state = &mut *lock_state(&self.client);
            let position = state.position.get_or_insert_with(|| {
                tokio::spawn(run_scanner(self.client.clone(), height));
                ScanPosition { height, end_cursor: None }
            });
            if position.height > height {
                return None;
            }
            state.sleepers.insert(self.id, Sleeper { height, waker });
        }
        if let Some(deadline) = deadline {
            match timeout_at(deadline, &mut receiver).await {
                Ok(result) => return result.ok().flatten(),
                Err(_) => lock_state(&self.client).release_sleeper(self.id),
            }
        }
        receiver.await.ok().flatten()
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let state = &mut *lock_state(&self.client);
        state.sleepers.remove(&self.id);
        self.iter_keys().for_each(|key| _ = state.keys.remove(&key));
    }
}
