//! One round: brings the stored pending deposits in line with the nodes.
//!
//! A listing adds deposits and moves them between `seen` and `mined`. It is not atomic, so the absence from it
//! drops nothing: a deposit is dropped once the nodes deny its transaction by hash.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, anyhow};
use futures::{StreamExt, future::join_all, stream};
use pawl_api::{ErrorCode, TransactionStatus};
use pawl_certificate::{Address, Hash};
use pawl_client::Client;
use tokio::{
    runtime::{self, Runtime},
    time::{sleep, timeout},
};

use super::{
    PendingDeposit, PendingState,
    node_view::NodeView,
    stored_rows::{Change, StoredRows},
};
use crate::{
    Role, ServiceConfig, TransferKey,
    address_filter::extend_digest,
    registry::load_entries,
    state::State,
    store::{CHUNK_ROW_COUNT, Store, parse_address},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const OTHER_NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// The lookups of a round end after this time.
const LOOKUP_DURATION: Duration = Duration::from_secs(3);
/// A round asks about this many unlisted transactions, and so many at once.
const MAX_LOOKUPS: usize = 256;
const CONCURRENT_LOOKUPS: usize = 4;
/// The time between two lookups of a transaction that stays unlisted, such as an immature coinbase.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
const DROPPED_RETENTION_MS: u64 = 24 * 3600 * 1000;
/// An expected time is written again if it has moved by this much, and by this fraction of the wait.
const MIN_TIME_CHANGE_MS: u64 = 1000;
const TIME_CHANGE_DIVISOR: u64 = 20;
/// The insertions, the changes of state and the deletions of one round, and its changes of only the time.
const MAX_WRITES: usize = 10_000;
const MAX_TIME_UPDATES: usize = 1000;

pub(super) struct Tracker {
    runtime: Runtime,
    /// The first is the one that is listed. A failure moves it to the end.
    clients: Vec<Client>,
    view: NodeView,
    /// The last row of `pawl_address_changes` that `view` reflects, its digest, and whether the wildcard applied.
    registry_version: (i64, Hash, bool),
    lookup_times: HashMap<Hash, Instant>,
}

/// A transaction's status, and its checkpoint once it is final.
type Outcome = (TransactionStatus, Option<u64>);

/// Returns the first node's answer, or `None` if it cannot tell. If it does not know the transaction, the
/// others are asked, and the result is `Failed` unless one does.
async fn fetch_outcome(clients: &[Client], hash: Hash) -> Option<Outcome> {
    let info = match clients[0].get_transaction(hash).await {
        Err(error) if error.has_code(ErrorCode::NotFound) => {
            let calls =
                clients[1..].iter().map(|it| timeout(OTHER_NODE_TIMEOUT, it.get_transaction(hash)));
            join_all(calls).await.into_iter().flatten().flatten().next()
        }
        result => Some(result.ok()?),
    };
    Some(info.map_or((TransactionStatus::Failed, None), |it| (it.status, it.checkpoint_height)))
}

fn select_deposit_addresses(
    store: &mut Store,
    state: &State,
    addresses: Vec<Address>,
) -> Result<HashSet<Address>> {
    let entries = load_entries(store, state, addresses.iter().copied())?;
    let is_deposit =
        |it: &Address| entries.get(it).map_or(state.has_wildcard(), |it| it.role == Role::Deposit);
    Ok(addresses.into_iter().filter(is_deposit).collect())
}

/// Returns whether the expected time of `new` differs enough from that of the stored `old` to be written.
fn has_time_moved(old: &PendingDeposit, new: &PendingDeposit, now_ms: u64) -> bool {
    match (old.expected_final_ms, new.expected_final_ms) {
        (Some(old_ms), Some(new_ms)) => {
            old_ms.abs_diff(new_ms)
                > MIN_TIME_CHANGE_MS.max(new_ms.saturating_sub(now_ms) / TIME_CHANGE_DIVISOR)
        }
        (old_ms, new_ms) => old_ms != new_ms,
    }
}

/// Returns the writes of a round, and the stored deposits whose state only a lookup can tell.
fn compare_listing(
    stored: &StoredRows,
    mut listed: HashMap<TransferKey, PendingDeposit>,
    now_ms: u64,
) -> (Vec<Change>, Vec<PendingDeposit>) {
    listed.retain(|key, _| !stored.settled_keys.contains(key));
    let (mut updates, mut deletions, mut time_updates, mut unlisted) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (key, old) in &stored.rows {
        match listed
            .remove(key)
            .map(|new| PendingDeposit { first_seen_ms: old.first_seen_ms, ..new })
        {
            // A mempool's listing can outlast the block, so only a lookup shows that this was displaced.
            Some(new) if (old.state, new.state) == (PendingState::Mined, PendingState::Seen) => {
                unlisted.push(old.clone())
            }
            Some(new)
                if new
                    != (PendingDeposit {
                        expected_final_ms: new.expected_final_ms,
                        ..old.clone()
                    }) =>
            {
                updates.push((*key, Some(new)))
            }
            Some(new) if has_time_moved(old, &new, now_ms) => {
                time_updates.push((old.expected_final_ms, new))
            }
            Some(_) => {}
            None if stored.settled_keys.contains(key) => deletions.push((*key, None)),
            None => match old.dropped_ms {
                Some(time_ms) if time_ms + DROPPED_RETENTION_MS < now_ms => {
                    deletions.push((*key, None))
                }
                Some(_) => {}
                None => unlisted.push(old.clone()),
            },
        }
    }
    time_updates.sort_unstable_by_key(|(old_ms, _)| *old_ms);
    let time_updates =
        time_updates.into_iter().take(MAX_TIME_UPDATES).map(|(_, new)| (new.get_key(), Some(new)));
    let insertions = listed.into_iter().map(|(key, deposit)| (key, Some(deposit)));
    // Each kind has its own limit, so that none starves another.
    let changes = (insertions.take(MAX_WRITES))
        .chain(updates.into_iter().take(MAX_WRITES))
        .chain(deletions.into_iter().take(MAX_WRITES));
    (changes.chain(time_updates).collect(), unlisted)
}

impl Tracker {
    pub fn new(config: &ServiceConfig) -> Result<Self> {
        let clients = config
            .rpc_urls
            .iter()
            .map(|url| Client::with_timeout(url.expose_secret(), CALL_TIMEOUT));
        Ok(Self {
            runtime: runtime::Builder::new_current_thread().enable_all().build()?,
            clients: clients.collect::<Result<_, _>>()?,
            view: NodeView::default(),
            registry_version: (0, Hash::ZERO, false),
            lookup_times: HashMap::new(),
        })
    }

    fn update_view(&mut self) -> Result<()> {
        let mut reasons = Vec::new();
        for _ in 0..self.clients.len() {
            match self.runtime.block_on(self.view.update(&self.clients[0])) {
                Ok(()) => return Ok(()),
                Err(error) => reasons.push(format!("{error:#}")),
            }
            self.clients.rotate_left(1);
        }
        Err(anyhow!("no node lists its unfinalized transfers: {}", reasons.join("; ")))
    }

    /// Looks up the new recipients, and those whose role has changed since the last round.
    fn classify_recipients(&mut self, store: &mut Store, state: &State) -> Result<()> {
        let (last_id, digest, had_wildcard) = self.registry_version;
        let version = (state.address_changes.last_id, state.registry_digest, state.has_wildcard());
        if version != self.registry_version {
            let query = format!(
                "SELECT address FROM pawl_address_changes WHERE id > {last_id} ORDER BY id LIMIT {CHUNK_ROW_COUNT}"
            );
            let rows = store.query_rows(&query, &[])?;
            let addresses: Vec<_> =
                rows.iter().map(|row| parse_address(&row[0])).collect::<Result<_>>()?;
            // The digest differs if there are further rows, or if a restore has replaced earlier ones.
            let is_complete = (addresses.iter().fold(digest, extend_digest), had_wildcard)
                == (version.1, version.2);
            let addresses = HashSet::<_>::from_iter(addresses);
            self.view.reset_recipients(|address| !is_complete || addresses.contains(address));
            self.registry_version = version;
        }
        self.view.classify_recipients(|addresses| select_deposit_addresses(store, state, addresses))
    }

    /// Returns the deposits of the listing, as of the time `now_ms`.
    fn list_deposits(&self, now_ms: u64) -> HashMap<TransferKey, PendingDeposit> {
        let listing = &self.view.listing;
        let deposits = self.view.iter_deposits().map(|(transfer, block)| {
            let maturity_ms = if transfer.is_coinbase { listing.coinbase_wait_ms } else { 0 };
            let wait_ms = block.map_or(listing.pending_wait_ms, |block| block.wait_ms);
            let expected_ms =
                wait_ms.map(|it| now_ms.saturating_add(it).saturating_add(maturity_ms));
            let deposit =
                PendingDeposit::new(transfer, block.map(|it| it.height), now_ms, expected_ms);
            (deposit.get_key(), deposit)
        });
        deposits.collect()
    }

    /// Returns the outcome of those transactions of `deposits` whose turn it is.
    fn fetch_outcomes(&mut self, deposits: &[PendingDeposit]) -> HashMap<Hash, Outcome> {
        let hashes = HashSet::<_>::from_iter(deposits.iter().map(|it| it.transaction_hash));
        self.lookup_times.retain(|hash, _| hashes.contains(hash));
        let is_due = |hash: &Hash| {
            self.lookup_times.get(hash).is_none_or(|it| it.elapsed() >= LOOKUP_INTERVAL)
        };
        let mut hashes = Vec::from_iter(hashes.into_iter().filter(is_due));
        hashes.sort_by_cached_key(|hash| self.lookup_times.get(hash).copied());
        hashes.truncate(MAX_LOOKUPS);
        let (clients, lookup_times) = (&self.clients, &mut self.lookup_times);
        self.runtime.block_on(async {
            let lookups = hashes
                .into_iter()
                .map(|hash| async move { (hash, fetch_outcome(clients, hash).await) });
            let results = stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS);
            let results = results.take_until(sleep(LOOKUP_DURATION));
            let results: Vec<_> = results.collect().await;
            lookup_times.extend(results.iter().map(|(hash, _)| (*hash, Instant::now())));
            results.into_iter().filter_map(|(hash, status)| Some((hash, status?))).collect()
        })
    }

    /// Returns for how long the round has kept the nodes and this thread busy, without its writes.
    pub fn run_round(&mut self, store: &mut Store, stored: &mut StoredRows) -> Result<Duration> {
        let start_time = Instant::now();
        self.update_view()?;
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let (state, listed) = store.run_transaction(false, |store| {
            let state = store.load_state()?;
            self.classify_recipients(store, &state)?;
            let listed = self.list_deposits(now_ms);
            stored.update(store, &state, &listed).map(|()| (state, listed))
        })?;
        let (changes, unlisted) = compare_listing(stored, listed, now_ms);
        let duration = start_time.elapsed();
        stored.apply_changes(store, changes)?;
        stored.apply_changes(store, self.resolve_unlisted(&state, unlisted, now_ms))?;
        Ok(duration)
    }

    /// Asks the nodes what has become of `unlisted`. `state` precedes the lookups.
    fn resolve_unlisted(
        &mut self,
        state: &State,
        mut unlisted: Vec<PendingDeposit>,
        now_ms: u64,
    ) -> Vec<Change> {
        // Until the cursor reaches the listing's checkpoint, a mined deposit that has left it is about to be credited.
        let listing = &self.view.listing;
        let (is_behind, pending_wait_ms) = (
            state.cursor.checkpoint_height < listing.unfinalized_at_height,
            listing.pending_wait_ms,
        );
        unlisted.retain(|deposit| !is_behind || deposit.state == PendingState::Seen);
        let outcomes = self.fetch_outcomes(&unlisted);
        let changes = unlisted.iter().filter_map(|old| {
            let (status, height) = *outcomes.get(&old.transaction_hash)?;
            // It is final and scanned, and its address did not count yet.
            if height.is_some_and(|it| it <= state.cursor.checkpoint_height)
                && state.unscanned.is_empty()
            {
                return Some((old.get_key(), None));
            }
            let new = match status {
                TransactionStatus::Pending => old.with_state(
                    PendingState::Seen,
                    pending_wait_ms.map(|it| now_ms.saturating_add(it)),
                    now_ms,
                ),
                TransactionStatus::Failed => old.with_state(PendingState::Dropped, None, now_ms),
                TransactionStatus::Mined | TransactionStatus::Final => {
                    old.with_state(PendingState::Mined, old.expected_final_ms, now_ms)
                }
            };
            (new.state != old.state || has_time_moved(old, &new, now_ms))
                .then(|| (old.get_key(), Some(new)))
        });
        changes.collect()
    }
}
