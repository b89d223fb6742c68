//! Moves deposits from the verified stream into the database.
//!
//! The invariant is that every watched deposit up to the stored cursor has one row. Inserts are
//! idempotent and the cursor only advances, so any number of instances may run at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use pawl_api::Deposit;
use pawl_client::{DepositStream, StreamCursor, VerifiedCheckpoint};
use tokio::{
    runtime,
    signal::unix::{SignalKind, signal},
    time::{sleep, timeout},
};

use crate::{Database, WatchList};

const RELOAD_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct ServiceConfig {
    pub rpc_urls: Vec<String>,
    /// The start of the trusted record's term. Used if the database has no cursor, or to rescan.
    pub initial_cursor: StreamCursor,
    /// Whether to read from `initial_cursor` again, for addresses that were added late.
    pub should_rescan: bool,
    /// The checkpoint after which to return.
    pub until_height: Option<u64>,
    /// How long no checkpoint may arrive before a warning is logged.
    pub stall_timeout: Duration,
}

/// Credits deposits until `until_height`, SIGINT or SIGTERM, and passes each group of new credits
/// to `report_credits` after its commit. Without a `watch_list` it credits every transfer.
/// Blocks the calling thread, which must not be within an asynchronous runtime.
pub fn run_service(
    config: &ServiceConfig,
    mut database: Box<dyn Database>,
    mut watch_list: Option<WatchList>,
    mut report_credits: impl FnMut(&[Deposit]) -> Result<()>,
) -> Result<()> {
    // Refuses a bad URL before the database is changed.
    let mut stream = DepositStream::new(&config.rpc_urls, config.initial_cursor)?;
    let stored_cursor = initialize_database(&mut *database, &config.initial_cursor)?;
    if !config.should_rescan {
        stream = DepositStream::new(&config.rpc_urls, stored_cursor)?;
    }
    // The worker thread downloads while this one writes.
    let runtime = runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (mut interrupt, mut terminate) = runtime.block_on(async {
        anyhow::Ok((signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?))
    })?;
    tracing::info!(
        after_checkpoint = stream.get_cursor().checkpoint_height,
        address_count = watch_list.as_ref().map(WatchList::count_addresses),
        "crediting deposits"
    );
    while config.until_height.is_none_or(|height| stream.get_cursor().checkpoint_height < height) {
        let start_height = stream.get_cursor().checkpoint_height;
        let checkpoints = runtime.block_on(async {
            tokio::select! {
                biased;
                _ = interrupt.recv() => None,
                _ = terminate.recv() => None,
                result = receive_checkpoints(config, &mut stream, watch_list.as_mut()) => Some(result),
            }
        });
        let Some(checkpoints) = checkpoints.transpose()? else { break };
        match store_checkpoints(&mut *database, start_height, &checkpoints, watch_list.as_ref())? {
            Outcome::Credited(deposits) => report_credits(&deposits)?,
            Outcome::RolledBack(cursor) => {
                let height = cursor.checkpoint_height;
                tracing::warn!(height, "the database's cursor moved back; resuming from it");
                stream = DepositStream::new(&config.rpc_urls, cursor)?;
            }
        }
    }
    Ok(())
}

/// Returns the stored cursor, which is `initial_cursor` in a new database.
fn initialize_database(
    database: &mut dyn Database,
    initial_cursor: &StreamCursor,
) -> Result<StreamCursor> {
    database.begin_transaction()?;
    database.create_tables()?;
    let cursor = match database.load_cursor()? {
        Some(cursor) => cursor,
        None => database.save_cursor(initial_cursor).map(|()| *initial_cursor)?,
    };
    let (stored, trusted) = (cursor.chain_id, initial_cursor.chain_id);
    ensure!(
        stored == trusted,
        "the database is for chain {stored}, the committee record for {trusted}"
    );
    database.commit_transaction()?;
    Ok(cursor)
}

/// Waits for at least one checkpoint, and then for a `watch_list` that is as new as they are.
async fn receive_checkpoints(
    config: &ServiceConfig,
    stream: &mut DepositStream,
    watch_list: Option<&mut WatchList>,
) -> Result<Vec<VerifiedCheckpoint>> {
    let mut checkpoints = loop {
        match timeout(config.stall_timeout, stream.receive_checkpoint()).await {
            Ok(checkpoint) => break vec![checkpoint?],
            Err(_) => tracing::warn!("crediting has stalled: {}", stream.get_health()),
        }
    };
    while Some(stream.get_cursor().checkpoint_height) != config.until_height
        && let Some(checkpoint) = stream.take_received_checkpoint()?
    {
        checkpoints.push(checkpoint);
    }
    if let Some(watch_list) = watch_list {
        while let Err(error) = watch_list.reload_addresses() {
            tracing::warn!("crediting waits for the address list: {error:#}");
            sleep(RELOAD_RETRY_INTERVAL).await;
        }
    }
    Ok(checkpoints)
}

enum Outcome {
    Credited(Vec<Deposit>),
    /// The stored cursor is before the checkpoints, as after a restore. Nothing was written.
    RolledBack(StreamCursor),
}

/// Writes, in one transaction, the credits and cursor of the `checkpoints` after `start_height`.
fn store_checkpoints(
    database: &mut dyn Database,
    start_height: u64,
    checkpoints: &[VerifiedCheckpoint],
    watch_list: Option<&WatchList>,
) -> Result<Outcome> {
    let deposits = checkpoints.iter().flat_map(VerifiedCheckpoint::iter_deposits);
    let is_watched =
        |deposit: &Deposit| watch_list.is_none_or(|list| list.contains(&deposit.receipt.recipient));
    let deposits = deposits.filter(is_watched).collect();
    let cursor = checkpoints.last().expect("at least one checkpoint was received").cursor;

    database.begin_transaction()?;
    let stored = database.load_cursor()?.ok_or(anyhow::anyhow!("pawl_cursor has lost its row"))?;
    if stored.checkpoint_height < start_height {
        database.commit_transaction()?;
        return Ok(Outcome::RolledBack(stored));
    }
    // Another instance may have followed a conflicting certificate.
    for checkpoint in checkpoints.iter().map(|entry| &entry.certificate.checkpoint) {
        let height = stored.checkpoint_height;
        let hash = match checkpoint.height.checked_sub(height) {
            Some(0) => checkpoint.compute_hash(),
            Some(1) => checkpoint.parent_hash,
            _ => continue,
        };
        ensure!(
            stored.checkpoint_hash.is_none_or(|stored_hash| stored_hash == hash),
            "the database has credited another checkpoint at height {height} than the certified {hash}"
        );
    }
    let credits = database.insert_credits(deposits)?;
    if cursor.checkpoint_height > stored.checkpoint_height {
        database.save_cursor(&cursor)?;
    }
    database.commit_transaction()?;
    Ok(Outcome::Credited(credits))
}
