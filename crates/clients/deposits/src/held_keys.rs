//! The keys with the decision `held` in `pawl_credit_reviews`.
//!
//! Invariant: only `resolve` turns an internal transfer or a disputed credit into a valid one. A scan uses the present roles, so a change after
//! which it would credit such a transfer first logs that key. No scan then credits it, also if its row is lost.
//! A wallet may be gone at any later scan, so the key of its payment is logged at once.

use std::collections::HashSet;

use anyhow::Result;
use pawl_certificate::Hash;

use crate::{
    Role, TransferKey,
    commands::{Command, append_command},
    credit_reviews::{REVIEWS_TABLE, count_pending_reviews},
    registry::REGISTRATION_CHUNK_SIZE,
    schema::{LOST_REVIEW_VALUE, ROLES_QUERY},
    state::State,
    store::{Store, parse_key},
};

/// Stores those of `keys` that have no review. One that a diverged history has credited is disputed.
pub(crate) fn hold_keys(store: &mut Store, state: &mut State, keys: &[TransferKey]) -> Result<()> {
    let rows =
        Vec::from_iter(keys.iter().map(|(hash, index)| format!("('{hash}', {index})"))).join(",");
    let statement = format!(
        "INSERT INTO {REVIEWS_TABLE} SELECT column1, column2, CASE WHEN EXISTS (
             SELECT 1 FROM pawl_credits WHERE transaction_hash = column1 AND output_index = column2
         ) THEN 'pending' ELSE 'held' END FROM (VALUES {rows}) AS held WHERE true ON CONFLICT DO NOTHING"
    );
    store.query_rows(&statement, &[])?;
    state.credit_reviews.has_held_keys = true;
    count_pending_reviews(store, state)
}

/// Holds the internal transfers and disputed credits that a scan may credit once the addresses that the query `addresses` selects have
/// `role`. Call it before that change is logged.
pub(crate) fn hold_affected_transfers(
    store: &mut Store,
    state: &mut State,
    addresses: &str,
    role: Role,
) -> Result<()> {
    let condition = match role {
        Role::Own => return Ok(()),
        Role::Deposit => format!("recipient IN ({addresses})"),
        // A row does not have every sender.
        Role::Foreign => format!(
            "EXISTS (SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = recipient AND role = 'deposit')"
        ),
    };
    let mut rows = store.scan_rows(&format!(
        "SELECT transaction_hash, CAST(output_index AS text) FROM pawl_internal_transfers AS transfer
         WHERE is_reviewed <> {LOST_REVIEW_VALUE} AND {condition} AND NOT EXISTS (
             SELECT 1 FROM {REVIEWS_TABLE} AS review
             WHERE review.transaction_hash = transfer.transaction_hash AND review.output_index = transfer.output_index)"
    ))?;
    if role == Role::Foreign {
        rows.extend(store.scan_rows(&format!(
            "SELECT transaction_hash, CAST(output_index AS text) FROM {REVIEWS_TABLE} WHERE decision = 'pending'"
        ))?);
    }
    let keys = rows.iter().map(|row| parse_key(&row[0], &row[1])).collect::<Result<Vec<_>>>()?;
    log_held_keys(store, state, &keys)
}

/// Holds `keys`, and logs that.
pub(crate) fn log_held_keys(
    store: &mut Store,
    state: &mut State,
    keys: &[TransferKey],
) -> Result<()> {
    keys.chunks(REGISTRATION_CHUNK_SIZE).try_for_each(|keys| {
        hold_keys(store, state, keys)?;
        append_command(store, state, &Command::Hold { keys: keys.into() }).map(drop)
    })
}

/// Returns the held keys of `transaction_hashes`. The concatenation keeps the lookup on the primary key.
pub(crate) fn find_held_keys(
    store: &mut Store,
    state: &State,
    transaction_hashes: impl IntoIterator<Item = Hash>,
) -> Result<HashSet<TransferKey>> {
    match state.credit_reviews.has_held_keys {
        true => store.find_keys(
            &format!("(SELECT * FROM {REVIEWS_TABLE} WHERE decision || '' = 'held') AS held"),
            transaction_hashes,
        ),
        false => Ok(HashSet::new()),
    }
}
