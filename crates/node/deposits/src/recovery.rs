//! Moves a database from a halted chain to its recovered successor. Rule V8.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};

use crate::{
    state::State,
    store::{CreditRow, Store},
    watch_list::WatchList,
};

/// Credits that are compared in one pass over the history: about 100 MB.
const PAGE_CREDIT_COUNT: usize = 200_000;

#[derive(Clone, Debug)]
pub struct RecoveryConfig {
    /// The `history.jsonl` of `pawl genesis recover`.
    pub history_file: PathBuf,
    /// Continues from a cursor that is not on the history, if exactly this many credits are not.
    pub accepted_lost_credit_count: Option<u64>,
}

/// Credits the rest of the recovered history, and moves `state` to `new_cursor`, within the caller's
/// transaction.
pub(crate) fn apply_recovery(
    config: &RecoveryConfig,
    history: &RecoveryHistory,
    new_cursor: StreamCursor,
    store: &mut Store,
    watch_list: Option<&WatchList>,
    state: &mut State,
) -> Result<()> {
    ensure!(
        new_cursor.checkpoint_height == 0,
        "--recovery-history needs the new chain's committee record of term 0"
    );
    let first_height = match history.check_cursor(&state.cursor) {
        Ok(()) => state.rescan.map_or(state.cursor, |rescan| rescan.cursor).checkpoint_height + 1,
        Err(error @ RecoveryError::CursorNotOnHistory(_)) => {
            let count = print_lost_credits(history, store, state.previous_chain_last_credit_id)?;
            ensure!(
                config.accepted_lost_credit_count == Some(count),
                "{error}, and neither are the {count} credits listed above; reconcile them, then add --accept-lost-credits {count}"
            );
            state.first_height
        }
        Err(error) => return Err(error.into()),
    };
    let row_count = state.credits.row_count;
    for transfers in history.read_deposits(first_height)? {
        store.insert_watched_transfers(
            transfers.context("--recovery-history")?,
            watch_list,
            state,
        )?;
    }
    store.delete_conflicts()?;
    tracing::info!(
        recovery_height = history.get_point().checkpoint_height,
        credit_count = state.credits.row_count - row_count,
        chain_id = %new_cursor.chain_id,
        "moving to the recovered chain"
    );
    (state.cursor, state.first_height, state.rescan) = (new_cursor, 1, None);
    state.previous_chain_last_credit_id = state.credits.last_id;
    Ok(())
}

/// Prints each credit after the row `last_id` whose transaction `history` lacks, and returns their number.
fn print_lost_credits(
    history: &RecoveryHistory,
    store: &mut Store,
    mut last_id: i64,
) -> Result<u64> {
    let mut lost_count = 0;
    loop {
        let credits = store.load_credits(last_id, PAGE_CREDIT_COUNT)?;
        let Some(last) = credits.last() else { return Ok(lost_count) };
        last_id = last.id;
        let hashes = credits.iter().map(|credit| credit.transaction_hash).collect();
        let lost_hashes = history.find_lost_transactions(hashes).context("--recovery-history")?;
        for CreditRow { id, transaction_hash, recipient, amount } in &credits {
            if lost_hashes.contains(transaction_hash) {
                // The log drops lines that its reader does not accept in time.
                writeln!(
                    io::stderr(),
                    "lost credit: id={id} transaction_hash={transaction_hash} recipient={recipient} amount={amount}"
                )?;
                lost_count += 1;
            }
        }
    }
}
