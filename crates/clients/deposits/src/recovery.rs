//! Moves a database from a halted chain to its recovered successor. Rule V8.

use std::{
    collections::HashMap,
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use pawl_api::Deposit;
use pawl_audit::format_time;
use pawl_certificate::{BlockId, Hash, RecoveryPoint};
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};

use crate::{
    CheckpointName, RescanRequest, ServiceConfig, TransferRow,
    database::{CREDITS_TABLE, TRANSFER_TABLES, get_transfer_key},
    position::Position,
    registry::clear_first_positions,
    row_audit::{RowCounts, count_rows},
    schema::LOST_REVIEW_VALUE,
    state::{HaltedChain, State},
    store::{Store, parse_key},
};

/// Rows that are compared in one pass over the history: about 100 MB.
const PAGE_ROW_COUNT: usize = 200_000;

#[derive(Clone, Debug)]
pub struct RecoveryConfig {
    /// The `history.jsonl` of `pawl genesis recover`.
    pub history_file: PathBuf,
    /// See [`RecoveryHistory::check_first_chain`].
    pub first_chain_id: Option<Hash>,
    /// Continues from a cursor that is not on the history, if exactly this many rows are not.
    pub accepted_lost_credit_count: Option<u64>,
}

/// Returns the history of `--recovery-history`, or else those of `--previous-history`.
pub(crate) fn open_histories(config: &ServiceConfig) -> Result<Vec<Arc<RecoveryHistory>>> {
    if let Some(RecoveryConfig { history_file: path, .. }) = &config.recovery {
        let history = RecoveryHistory::open(path, config.initial_cursor.chain_id);
        return Ok(vec![
            history.with_context(|| format!("--recovery-history {}", path.display()))?.into(),
        ]);
    }
    let open_file = |path: &PathBuf| {
        let history = RecoveryHistory::open_until(path, |_| true).map_err(anyhow::Error::from);
        let history = history.and_then(|it| {
            it.context("expected the complete output of `pawl deposits export-history`")
        });
        Ok(history.with_context(|| format!("--previous-history {}", path.display()))?.into())
    };
    config.previous_history_files.iter().map(open_file).collect()
}

/// Fails unless each of the `histories` of `--previous-history` leads to the database's last checkpoint
/// on its network, which authenticates it.
pub(crate) fn check_previous_histories(
    config: &ServiceConfig,
    histories: &[Arc<RecoveryHistory>],
    state: &State,
) -> Result<()> {
    for (path, history) in config.previous_history_files.iter().zip(histories) {
        let chain_id = history.get_point().chain_id;
        let chain = state.halted_chains.iter().find(|it| it.chain_id == chain_id);
        let cursor = chain.and_then(|it| it.last_cursor).filter(|it| it.checkpoint_hash.is_some());
        let result = cursor
            .with_context(|| {
                format!("the database has no last checkpoint of the network {chain_id}")
            })
            .and_then(|cursor| Ok(history.check_cursor(&cursor)?));
        result.with_context(|| format!("--previous-history {}", path.display()))?;
    }
    Ok(())
}

fn read_last_block(history: &RecoveryHistory) -> Result<BlockId> {
    let RecoveryPoint { chain_id, checkpoint_height, .. } = history.get_point();
    let entry = history.read_entries_from(chain_id, checkpoint_height)?.next();
    Ok(entry.context("it has no checkpoint")??.checkpoint.get_pivot())
}

/// Moves the cursor of a backup that ends below `anchor` to the end of its network's file among `histories`, and makes
/// the checkpoints in between unscanned. Returns the new height, if it has moved. The file has no signatures, so the
/// operator must authenticate its last checkpoint.
pub(crate) fn complete_halted_network(
    config: &ServiceConfig,
    histories: &[Arc<RecoveryHistory>],
    anchor: BlockId,
    state: &mut State,
) -> Result<Option<u64>> {
    let is_ahead = |it: &&Arc<RecoveryHistory>| {
        it.get_point().chain_id == state.cursor.chain_id
            && it.get_point().checkpoint_height > state.cursor.checkpoint_height
    };
    let has_gap = state.block_range.last_block.is_some_and(|it| it.height < anchor.height);
    let Some(history) = histories.iter().find(is_ahead).filter(|_| has_gap) else {
        return Ok(None);
    };
    history.check_cursor(&state.cursor).context("--previous-history")?;
    let RecoveryPoint { checkpoint_height, checkpoint_hash, .. } = history.get_point();
    if config.pin_hash != Some(checkpoint_hash) {
        ensure!(
            config.accepted_skipped_block_count.is_some(),
            "the database ends at checkpoint {} of the halted network, and --previous-history has the rest; confirm with the \
             chain's operators that checkpoint {checkpoint_height} had the hash {checkpoint_hash}, and start once with --pin {checkpoint_hash}",
            state.cursor.checkpoint_height
        );
        return Ok(None);
    }
    let start = state.get_next_position();
    state.cursor =
        StreamCursor { checkpoint_height, checkpoint_hash: Some(checkpoint_hash), ..state.cursor };
    state.block_range.last_block = Some(read_last_block(history)?);
    state.add_unscanned(start..Position::MAX);
    if !state.descriptors.is_empty() {
        state.descriptor_backlog.insert(start..state.get_next_position());
    }
    Ok(Some(checkpoint_height))
}

/// Makes the network of `history` the oldest of `state`, which a release that stored nothing of it has moved. So the
/// operator must authenticate its last checkpoint, and say where the database started. The current network starts
/// after `anchor`.
pub(crate) fn add_unrecorded_network(
    config: &ServiceConfig,
    history: &RecoveryHistory,
    anchor: BlockId,
    state: &mut State,
) -> Result<()> {
    let RecoveryPoint { chain_id, checkpoint_height, checkpoint_hash } = history.get_point();
    let block = read_last_block(history)?;
    ensure!(
        block.height < anchor.height || block == anchor,
        "it ends at block {} of height {}, but the current network starts after block {} of height {}",
        block.hash,
        block.height,
        anchor.hash,
        anchor.height
    );
    // The anchor of any other successor is unknown.
    let (block_count, is_last) =
        (anchor.height - block.height, state.halted_chains.iter().all(|it| it.is_placeholder));
    ensure!(
        block_count == 0 || !is_last || config.accepted_skipped_block_count == Some(block_count),
        "it ends at block {}, and the current network starts after block {}; give the complete file of the last halted \
         network, or book the deposits of the blocks in between and add --accept-skipped-blocks {block_count}",
        block.height,
        anchor.height
    );
    let has_start =
        matches!(config.rescan, Some(RescanRequest::From(it)) if it.chain_id == Some(chain_id));
    ensure!(
        config.pin_hash == Some(checkpoint_hash) && has_start,
        "the database has no last checkpoint of the network {chain_id}; if a release before 0.4.0 moved it from there, \
         confirm with the chain's operators that its last checkpoint was {checkpoint_height}, with the hash {checkpoint_hash}, and start \
         once with --pin {checkpoint_hash} --rescan-from {chain_id}:HEIGHT, where HEIGHT is 1 or your former --start-height"
    );
    state.halted_chains.retain(|it| !it.is_placeholder);
    let (_, oldest_range) = state.iter_chains().next().expect("the cursor has a chain");
    state.unscanned.remove(Position::MIN..oldest_range.start);
    // The rescan lowers it.
    state.first_position = state.first_position.max(oldest_range.start);
    let cursor = StreamCursor {
        chain_id,
        checkpoint_height,
        checkpoint_hash: Some(checkpoint_hash),
        ..state.cursor
    };
    let chain =
        HaltedChain { last_cursor: Some(cursor), ..HaltedChain::new(chain_id, checkpoint_height) };
    state.halted_chains.insert(0, chain);
    Ok(())
}

fn list_halted_chains(history: &RecoveryHistory) -> Vec<HaltedChain> {
    let points = history.list_links().into_iter().map(|link| link.point);
    points.map(|point| HaltedChain::new(point.chain_id, point.checkpoint_height)).collect()
}

/// Adds the chains of `history` that precede those of `state`, which is on the chain after `history`.
pub(crate) fn add_earlier_chains(
    config: &RecoveryConfig,
    history: &RecoveryHistory,
    state: &mut State,
) -> Result<()> {
    let placeholder = state.halted_chains.first().copied().filter(|it| it.is_placeholder);
    let known_count = state.halted_chains.len() - usize::from(placeholder.is_some());
    let chains = list_halted_chains(history);
    if chains.len() <= known_count {
        return Ok(());
    }
    let new_positions = Position::MIN..Position::new(state.chain_index - known_count as i64, 0);
    let is_unscanned = placeholder.is_none() || state.unscanned.overlaps(&new_positions);
    state.unscanned.remove(new_positions.clone());
    state.halted_chains = chains;
    if state.first_position == Position::MIN {
        history.check_first_chain(config.first_chain_id).context("--recovery-history")?;
    } else if let Some(HaltedChain { chain_id, last_height, .. }) = placeholder
        && state.first_position < Position::new(new_positions.end.chain_index - 1, last_height + 1)
    {
        let height = state.first_position.height;
        state.first_position =
            state.find_position(CheckpointName { chain_id: Some(chain_id), height })?;
    } else if placeholder.is_some() {
        // The operator has skipped the placeholder, and so all chains that it stands for.
        state.first_position = state.first_position.max(new_positions.end);
    }
    if is_unscanned {
        state.add_unscanned(new_positions);
    }
    Ok(())
}

/// Moves `state` from a chain of `history` to `new_cursor`, and makes the rest of `history` unscanned.
pub(crate) fn move_to_recovered_chain(
    config: &RecoveryConfig,
    history: &RecoveryHistory,
    new_cursor: StreamCursor,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    let mut first_unscanned = state.get_next_position();
    match history.check_cursor(&state.cursor) {
        Err(error @ RecoveryError::CursorNotOnHistory(_)) => {
            store.call_database(|database| database.disable_idle_timeout())?;
            let count = print_lost_transfers(
                history,
                state.recovery_ids.map(|id| (id, i64::MAX)),
                store,
                state,
            )?;
            let RowCounts { tables: [credits, internal_transfers, _], held_count } =
                count_rows(store)?;
            state.held_count = held_count;
            let is_complete =
                [credits, internal_transfers] == [state.credits, state.internal_transfers];
            let advice = match is_complete && state.count_missing_rows() == 0 {
                true => "",
                false => " and with `pawl deposits compare`, since the tables have lost rows",
            };
            ensure!(
                config.accepted_lost_credit_count == Some(count),
                "{error}, and neither is any transfer listed above ({count} in all); reconcile your books with them{advice}, \
                 then add --accept-lost-credits {count}"
            );
            // The history may differ from the database's branch at any height.
            first_unscanned.height = 1;
            clear_first_positions(store)?;
        }
        result => result?,
    }
    let chains = list_halted_chains(history).into_iter();
    let chains = Vec::from_iter(chains.skip_while(|it| it.chain_id != state.cursor.chain_id));
    move_cursor(chains, new_cursor, store, state)?;
    state.add_unscanned(first_unscanned..Position::MAX);
    Ok(())
}

/// Moves `state` from a halted network, which ended at `last_height`, to `new_cursor` of one that starts after
/// `anchor` of the same Bitcoin-family chain. No block is skipped silently, and an output has one key on both
/// networks, so the unique index prevents a second row.
pub(crate) fn move_to_recovered_network(
    config: &ServiceConfig,
    (last_height, anchor): (u64, BlockId),
    new_cursor: StreamCursor,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    // The recovered network can mine a reversed credit again, which then needs a new row.
    store
        .require_no_conflict()
        .context("after a conflict, use a new database instead of --previous-chain")?;
    let (height, mut last_height, mut anchor_height) =
        (state.cursor.checkpoint_height, last_height, None);
    match state.block_range.last_block {
        Some(block) if block.height < anchor.height => {
            let block_count = anchor.height - block.height;
            ensure!(
                config.accepted_skipped_block_count == Some(block_count),
                "the database ends at checkpoint {height} and block {} of the halted network, and the new one starts after \
                 block {}; complete it from the nodes or the --previous-history of each network in between, or book the deposits of those blocks \
                 and add --accept-skipped-blocks {block_count}",
                block.height,
                anchor.height
            );
        }
        Some(block) if block.height == anchor.height => ensure!(
            block == anchor,
            "the database ends at block {}, and the new network starts after another one, {}; as after a conflict, \
             use a new database",
            block.hash,
            anchor.hash
        ),
        Some(block) => {
            // The operator may give the height of the cursor, whose block is above the anchor.
            (last_height, anchor_height) =
                (last_height.min(height.saturating_sub(1)), Some(anchor.height));
            state.expect_repeated_credits(store, last_height, anchor, block)?;
        }
        // A migrated database does not know its block until it passes a checkpoint.
        None => ensure!(
            height >= last_height,
            "the database ends at checkpoint {height} of the halted network, and --previous-chain at {last_height}; \
             complete it from a node of that network, or book the deposits between them and give the lower height"
        ),
    }
    // A second recovery may follow before the first checkpoint of this network.
    state.block_range.last_block = Some(anchor);
    let chain = HaltedChain::new(state.cursor.chain_id, last_height.min(height));
    state.has_previous_network = true;
    move_cursor(
        vec![HaltedChain { last_cursor: Some(state.cursor), anchor_height, ..chain }],
        new_cursor,
        store,
        state,
    )
}

/// Continues at `new_cursor`, whose chain follows `chains`. The first of those is that of `state`.
fn move_cursor(
    chains: Vec<HaltedChain>,
    new_cursor: StreamCursor,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    tracing::info!(chain_id = %new_cursor.chain_id, "moving to the recovered chain");
    state
        .unscanned
        .remove(Position::new(state.chain_index, chains[0].last_height + 1)..Position::MAX);
    state.chain_index += chains.len() as i64;
    state.halted_chains.extend(chains);
    state.recovery_ids = [state.credits.last_id, state.internal_transfers.last_id];
    // A recovery can replace the confirmation delay.
    let min_confirmation_delay_ms =
        state.cursor.min_confirmation_delay_ms.max(new_cursor.min_confirmation_delay_ms);
    state.cursor = StreamCursor { min_confirmation_delay_ms, ..new_cursor };
    store.query_rows("DELETE FROM pawl_conflicts", &[]).map(drop)
}

/// Gives the rows of `transfers`, which are of a recovery history, their position and time in it. A row from a
/// discarded branch has those of that branch, and a block that the history does not confirm.
pub(crate) fn correct_positions(store: &mut Store, transfers: &[&Deposit]) -> Result<()> {
    let transfers =
        HashMap::<_, _>::from_iter(transfers.iter().map(|it| (get_transfer_key(it), it)));
    let time_column = store.call_database(|it| it.format_time_expression("certified_at"));
    for table in TRANSFER_TABLES {
        let query = format!(
            "SELECT transaction_hash, CAST(output_index AS text), CAST(id AS text), CAST(checkpoint_height AS text),
                 CAST(receipt_index AS text), coalesce({time_column}, '')
             FROM {table} WHERE transaction_hash = $1"
        );
        for row in store.query_each(&query, transfers.keys().map(|(hash, _)| *hash))? {
            let Some(transfer) = transfers.get(&parse_key(&row[0], &row[1])?) else { continue };
            let Deposit { checkpoint_height, index, certified_time_ms, .. } = transfer;
            let time = certified_time_ms.map(format_time);
            if (row[3].parse()?, row[4].parse()?) == (*checkpoint_height, *index)
                && (row[5].is_empty() || time.as_ref() == Some(&row[5]))
            {
                continue;
            }
            let time = time.map_or("NULL".into(), |it| format!("'{it}'"));
            let statement = format!(
                "UPDATE {table} SET checkpoint_height = {checkpoint_height}, receipt_index = {index},
                     certified_at = {time}, block_height = NULL, block_hash = NULL WHERE id = {}",
                row[2]
            );
            store.query_rows(&statement, &[])?;
        }
    }
    Ok(())
}

/// Prints each row whose transaction `history` lacks, and returns their number. `id_ranges` has, for each table,
/// the id before the first row to examine, and that of the last.
/// Marks them, so that none is held, can become a credit, or counts as a valid one.
pub(crate) fn print_lost_transfers(
    history: &RecoveryHistory,
    id_ranges: [(i64, i64); 2],
    store: &mut Store,
    state: &mut State,
) -> Result<u64> {
    let mut lost_count = 0;
    for (table, (mut last_id, end_id)) in TRANSFER_TABLES.into_iter().zip(id_ranges) {
        let source = format!("(SELECT * FROM {table} WHERE id <= {end_id}) AS examined");
        let kind = if table == CREDITS_TABLE { "credit" } else { "internal transfer" };
        let mut first_lost_id = None;
        while let rows @ [.., last] = &store.load_page(&source, last_id, PAGE_ROW_COUNT)?[..] {
            last_id = last.id;
            let hashes = rows.iter().map(|row| row.transaction_hash).collect();
            let lost_hashes =
                history.find_lost_transactions(hashes).context("--recovery-history")?;
            for TransferRow { id, transaction_hash, output_index, recipient, amount } in rows {
                first_lost_id =
                    lost_hashes.contains(transaction_hash).then(|| first_lost_id.unwrap_or(*id));
                if let Some(first_id) = first_lost_id {
                    let line = format!(
                        "lost {kind}: id={id} transaction_hash={transaction_hash} recipient={recipient} amount={amount} output_index={output_index}\n"
                    );
                    // The log drops lines that its reader does not accept in time, and its thread
                    // would split a line that takes several writes.
                    io::stderr().write_all(line.as_bytes())?;
                    lost_count += 1;
                    if table == CREDITS_TABLE {
                        state.lost_credit_ids.insert(first_id..id + 1);
                    } else {
                        store.query_rows(&format!("UPDATE {table} SET is_reviewed = {LOST_REVIEW_VALUE} WHERE id = {id}"), &[])?;
                    }
                }
            }
        }
    }
    Ok(lost_count)
}
