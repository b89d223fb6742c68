//! Converts the value of `pawl_cursor.cursor` that an earlier release stored. No transfer changes its
//! id or its table.
//!
//! | Version | Release | Has |
//! |---|---|---|
//! | 1 | 0.1.0 | A `StreamCursor` alone, and no address list |
//! | 2, 3 | 0.2.0, 0.3.0 | A log of watched addresses, and requested rescans |
//! | 4 | Between 0.3.0 and 0.4.0 | Automatic rescans |
//! | 5 | 0.4.0 | The fields of `State` that have no default |

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::Hash;
use pawl_client::{RecoveryHistory, StreamCursor};
use serde::{Deserialize, de::IgnoredAny};

use crate::{
    RecoveryConfig,
    position::Position,
    recovery::print_lost_transfers,
    row_audit::count_rows,
    schema::ROLES_QUERY,
    state::{HaltedChain, State, TableSummary, UnknownStart},
    store::Store,
};

/// The fields of versions 1 to 4 that still matter.
#[derive(Default, Deserialize)]
#[serde(default)]
struct OldState {
    first_height: u64,
    should_cover_history: bool,
    history_start: Option<(Hash, u64)>,
    is_history_start_known: bool,
    halted_chains: Vec<IgnoredAny>,
    previous_chain_last_credit_id: i64,
    previous_chain_last_internal_id: i64,
    previous_chain_last_change_id: i64,
    watches_all_addresses: bool,
    all_addresses_end_height: u64,
    credits: TableSummary,
    internal_transfers: TableSummary,
    address_log: AddressLog,
    missing_rows: MissingRows,
    rescan: Option<Rescan>,
    suspended_rescan: Option<Rescan>,
    first_rescanned_height: Option<u64>,
    first_unscanned_change_id: Option<i64>,
    first_deferred_change_id: Option<i64>,
    has_unscanned_history: bool,
    reported_confirmation_delay_ms: u64,
    block_interval_ms: u64,
}

#[derive(Default, Deserialize)]
struct AddressLog {
    last_id: i64,
    digest: Option<Hash>,
}

#[derive(Default, Deserialize)]
struct MissingRows {
    current_chain: u64,
    previous_chains: u64,
}

#[derive(Deserialize)]
struct Rescan {
    cursor: StreamCursor,
}

impl OldState {
    fn has_moved(&self) -> bool {
        self.history_start.is_some()
            || self.previous_chain_last_credit_id > 0
            || !self.halted_chains.is_empty()
    }

    /// Returns the lowest height of the current chain that the database has certainly scanned. Version 1
    /// did not store its start, and later versions assumed 1 for such a database.
    fn find_first_height(&self, store: &mut Store, list_height: u64) -> Result<u64> {
        if self.has_moved() || list_height <= self.first_height {
            return Ok(self.first_height);
        }
        let credit_height = store.scan_number("SELECT min(checkpoint_height) FROM pawl_credits")?;
        let rescan_height = self.rescan.as_ref().map(|it| it.cursor.checkpoint_height + 1);
        let heights = [credit_height, rescan_height, self.first_rescanned_height];
        Ok(heights.into_iter().flatten().fold(list_height, u64::min).max(self.first_height))
    }
}

/// Returns whether `pawl_address_changes` has all rows that `log` has hashed.
fn is_log_complete(store: &mut Store, log: &AddressLog) -> Result<bool> {
    let (mut digest, mut last_id) = (Hash::ZERO, 0);
    while let rows @ [.., last] = &store.query_rows(
        &format!(
            "SELECT CAST(id AS text) AS id_text, address, action FROM pawl_address_changes
             WHERE id > {last_id} AND id <= {} ORDER BY id LIMIT 10000",
            log.last_id
        ),
        &[],
    )?[..]
    {
        for row in rows {
            let change = (digest, crate::store::parse_address(&row[1])?, row[2] == "add");
            digest = pawl_certificate::hash_value("pawl/address-log", &change);
        }
        last_id = last[0].parse()?;
    }
    Ok(log.digest.is_none_or(|expected| expected == digest))
}

/// `text` is the stored value of `version`, and `chain_id` that of the committee record.
/// The tables must have their new columns.
pub(crate) fn migrate_state(
    store: &mut Store,
    version: u32,
    text: &str,
    chain_id: Hash,
) -> Result<State> {
    tracing::info!(version, "migrating the database");
    let mut state = match version {
        5 => serde_json::from_str(text).context("pawl_cursor.cursor is corrupt")?,
        _ => convert_old_state(store, version, text, chain_id)?,
    };
    // Version 4 stored no checkpoint of the network that it left, and version 5 not even its id.
    if state.has_previous_network
        && state.halted_chains.is_empty()
        && state.first_position.height <= 1
    {
        state
            .halted_chains
            .push(HaltedChain { is_placeholder: true, ..HaltedChain::new(Hash::ZERO, 1) });
        state.first_position = Position::new(state.chain_index - 1, 1);
        // An address may have been added since the move.
        state.add_unscanned(Position::MIN..Position::new(state.chain_index, 0));
    }
    Ok(state)
}

fn convert_old_state(store: &mut Store, version: u32, text: &str, chain_id: Hash) -> Result<State> {
    let parse_text =
        || serde_json::Result::Ok((serde_json::from_str(text)?, serde_json::from_str(text)?));
    let (cursor, old): (StreamCursor, OldState) =
        parse_text().context("pawl_cursor.cursor is corrupt")?;
    let next_height = cursor.checkpoint_height + 1;
    let list_height =
        store.scan_number("SELECT first_height FROM pawl_address_changes ORDER BY id LIMIT 1")?;
    let unlisted_height = if version == 1 { next_height } else { 0 };
    let first_height = old.find_first_height(store, list_height.unwrap_or(unlisted_height))?;
    let mut state = State::new(cursor, Position::new(0, first_height));
    if let Some((chain_id, height)) = old.history_start {
        let placeholder =
            HaltedChain { is_placeholder: true, ..HaltedChain::new(chain_id, height) };
        (state.halted_chains, state.first_position) =
            (vec![placeholder], Position::new(-1, height));
    } else if old.should_cover_history && !old.has_moved() {
        state.first_position = Position::MIN;
    }
    if first_height > old.first_height.max(1) {
        state.unknown_start =
            Some(UnknownStart::AtOrAfter(Position::new(0, old.first_height.max(1))));
    } else if version > 1 && !old.is_history_start_known && state.first_position.height == 1 {
        state.unknown_start = Some(UnknownStart::OnHaltedChain);
    }
    state.recovery_ids = [old.previous_chain_last_credit_id, old.previous_chain_last_internal_id];
    state.are_lost_rows_marked = false;
    state.has_previous_network = old.history_start.is_none() && !old.halted_chains.is_empty();
    // A stream takes the delay of protocol version 1 from the genesis, which no node of a successor has.
    if cursor.chain_id != chain_id && old.reported_confirmation_delay_ms > 0 {
        state.cursor.min_confirmation_delay_ms.get_or_insert(old.reported_confirmation_delay_ms);
    }
    state.block_interval_ms = old.block_interval_ms;

    // Not every version stored where a list gave way to `--all-addresses`, so only the certain parts count.
    let wildcard_start =
        if list_height.is_none() { Position::MIN } else { state.get_next_position() };
    state
        .wildcard_ranges
        .extend(old.watches_all_addresses.then_some(wildcard_start..Position::MAX));
    if old.all_addresses_end_height > 1 && old.previous_chain_last_change_id == 0 {
        let end_height = old.all_addresses_end_height.min(list_height.unwrap_or(u64::MAX));
        state.wildcard_ranges.insert(Position::MIN..Position::new(0, end_height));
    }

    store.scan_rows("UPDATE pawl_internal_transfers SET is_reviewed = 1")?;
    [state.credits, state.internal_transfers, state.address_changes] = count_rows(store)?.tables;
    state.needs_own_addresses = state.internal_transfers.row_count > 0;
    let query = format!("SELECT count(*) FROM ({ROLES_QUERY}) AS entry");
    state.address_count = store.scan_number(&query)?.unwrap_or(0);
    if !is_log_complete(store, &old.address_log)? {
        let missing_count =
            (old.address_log.last_id as u64).saturating_sub(state.address_changes.row_count);
        state.missing_change_count = missing_count.max(1);
    }
    let missing_count = old.credits.row_count.saturating_sub(state.credits.row_count)
        + old.internal_transfers.row_count.saturating_sub(state.internal_transfers.row_count)
        + old.missing_rows.current_chain
        + old.missing_rows.previous_chains;
    state.record_missing_transfers(missing_count);
    if missing_count > 0
        || old.has_unscanned_history
        || old.rescan.or(old.suspended_rescan).is_some()
        || old.first_unscanned_change_id.or(old.first_deferred_change_id).is_some()
    {
        state.add_unscanned(Position::MIN..Position::MAX);
    }
    Ok(state)
}

/// Returns the last id of the credits that a recovery may have lost unmarked, or 0. Only the built-in chain has such.
fn get_last_unchecked_id(state: &State) -> i64 {
    let is_checked = state.are_lost_rows_marked || state.has_previous_network;
    if is_checked { 0 } else { state.recovery_ids[0] }
}

/// Fails if the credit `id` may be one that the chain does not have.
pub(crate) fn require_checked_credit(state: &State, id: Option<i64>) -> Result<()> {
    let last_id = get_last_unchecked_id(state);
    ensure!(
        id.is_none_or(|id| id > last_id),
        "a recovery may have lost credits up to the id {last_id}; start the service once with --recovery-history, which marks them"
    );
    Ok(())
}

/// Marks the rows that a recovery has lost under a release before 0.4.0, which only listed them.
pub(crate) fn mark_earlier_losses(
    recovery: Option<(&RecoveryConfig, &RecoveryHistory)>,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    state.are_lost_rows_marked |= state.recovery_ids == [0; 2] || state.has_previous_network;
    // A history that omits a chain would show all of its rows as lost.
    if let Some((config, history)) = recovery
        && !state.are_lost_rows_marked
        && history.check_first_chain(config.first_chain_id).is_ok()
    {
        store.call_database(|database| database.disable_idle_timeout())?;
        print_lost_transfers(history, state.recovery_ids.map(|id| (0, id)), store, state)?;
        (state.held_count, state.are_lost_rows_marked) = (count_rows(store)?.held_count, true);
    }
    Ok(())
}

/// Returns where `--rescan` starts. Fails if that may omit a halted chain which the database has covered.
pub(crate) fn find_rescan_start(state: &State) -> Result<Position> {
    let (oldest_chain_id, oldest_range) =
        state.iter_chains().next().expect("the cursor has a chain");
    let has_unknown_chain = state.halted_chains.is_empty()
        && state.recovery_ids != [0; 2]
        && !state.has_previous_network;
    match state.unknown_start {
        Some(UnknownStart::AtOrAfter(position)) => Ok(position),
        Some(UnknownStart::OnHaltedChain)
            if has_unknown_chain || oldest_range.start < state.first_position =>
        {
            bail!(
                "release 0.2.0 did not store where the database started before a recovery, and an earlier start would \
                 credit deposits that you skipped; give it as --rescan-from CHAIN_ID:HEIGHT with --recovery-history, \
                 or use --rescan-from {oldest_chain_id}:1 for all of that chain and the later ones"
            )
        }
        _ => Ok(state.first_position),
    }
}
