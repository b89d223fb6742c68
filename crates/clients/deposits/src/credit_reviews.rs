//! Which credits are valid. `pawl_credit_reviews` has the credits of transfers that the exchange itself has paid.
//!
//! A row of `pawl_credits` is never removed, because the books may have it. If a later scan would hold its transfer,
//! the credit is *disputed*, and is invalid unless the operator resolves it as a credit.

use std::collections::HashSet;

use anyhow::Result;
use pawl_api::Deposit;
use pawl_bitcoin_types::list_senders;
use pawl_certificate::Address;
use serde::{Deserialize, Serialize};

use crate::{
    Role, TransferKey,
    database::get_transfer_key,
    registry::load_entries,
    state::State,
    store::{Store, parse_key},
    webhook_cursor::rewind_webhooks,
};

pub(crate) const REVIEWS_TABLE: &str = "pawl_credit_reviews";
/// `decision` is `pending`, `credit`, `internal` or, for a transfer without a credit, `held`. See `held_keys`.
pub(crate) const REVIEW_COLUMNS: &str = "
    transaction_hash text NOT NULL,
    output_index bigint NOT NULL,
    decision text NOT NULL,
    PRIMARY KEY (transaction_hash, output_index)";
pub(crate) const DISPUTED_KEYS_CLAUSES: &str =
    "FROM pawl_credit_reviews WHERE decision IN ('pending', 'internal')";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CreditReviews {
    pub pending_count: u64,
    #[serde(default)]
    pub has_held_keys: bool,
    /// The last ids of `pawl_credits` and `pawl_address_changes` before decisions were recorded.
    unrecorded_ids: Option<[i64; 2]>,
}

impl State {
    /// Call it at each start, before any registration.
    pub fn start_credit_reviews(&mut self) {
        let ids = [self.credits.last_id, self.address_changes.last_id];
        self.credit_reviews.unrecorded_ids.get_or_insert(ids);
    }
}

/// Returns the ids of those `credits` that must not be booked: the lost and the disputed ones, and those whose
/// recipient is no longer a deposit address. Each element has an id, a key and a recipient.
pub(crate) fn find_invalid_credits(
    store: &mut Store,
    state: &State,
    credits: impl Iterator<Item = (i64, TransferKey, Address)> + Clone,
) -> Result<HashSet<i64>> {
    let entries = load_entries(store, state, credits.clone().map(|(.., recipient)| recipient))?;
    let query =
        format!("SELECT transaction_hash, CAST(output_index AS text) {DISPUTED_KEYS_CLAUSES}");
    let rows = store.query_rows(&query, &[])?;
    let disputed_keys =
        rows.iter().map(|row| parse_key(&row[0], &row[1])).collect::<Result<HashSet<_>>>()?;
    let is_invalid = |(id, key, recipient): &(i64, TransferKey, Address)| {
        state.lost_credit_ids.contains(id)
            || disputed_keys.contains(key)
            || entries.get(recipient).is_some_and(|it| it.role != Role::Deposit)
    };
    Ok(credits.filter(is_invalid).map(|(id, ..)| id).collect())
}

pub(crate) fn count_pending_reviews(store: &mut Store, state: &mut State) -> Result<()> {
    let query = format!("SELECT count(*) FROM {REVIEWS_TABLE} WHERE decision = 'pending'");
    state.credit_reviews.pending_count = store.scan_number(&query)?.unwrap_or(0);
    Ok(())
}

/// Returns whether an earlier release knew a sender of `transfer`, so that its `resolve` may have made the credit `id`.
fn may_be_resolved(store: &mut Store, state: &State, id: i64, transfer: &Deposit) -> Result<bool> {
    let [credit_id, change_id] = state.credit_reviews.unrecorded_ids.unwrap_or_default();
    let query = format!(
        "SELECT address FROM pawl_address_changes WHERE address = $1 AND id <= {change_id} AND role <> 'foreign'"
    );
    Ok(id <= credit_id && !store.query_each(&query, list_senders(&transfer.receipt))?.is_empty())
}

/// Disputes the credits of `held_transfers` that have no review, and returns those transfers.
pub(crate) fn dispute_credits<'a>(
    store: &mut Store,
    state: &mut State,
    held_transfers: &[&'a Deposit],
) -> Result<Vec<&'a Deposit>> {
    let query = "SELECT transaction_hash, CAST(output_index AS text), CAST(id AS text)
        FROM pawl_credits WHERE transaction_hash = $1";
    let hashes = held_transfers.iter().map(|it| it.receipt.transaction_hash);
    let mut disputed = Vec::new();
    for row in store.query_each(query, hashes)? {
        let (key @ (hash, index), id) = (parse_key(&row[0], &row[1])?, row[2].parse()?);
        let Some(transfer) = held_transfers.iter().find(|it| get_transfer_key(it) == key) else {
            continue;
        };
        let statement = format!(
            "INSERT INTO {REVIEWS_TABLE} VALUES ('{hash}', {index}, 'pending') ON CONFLICT (transaction_hash, output_index)
             DO UPDATE SET decision = 'pending' WHERE {REVIEWS_TABLE}.decision = 'held' RETURNING decision"
        );
        if !state.lost_credit_ids.contains(&id)
            && !may_be_resolved(store, state, id, transfer)?
            && !store.query_rows(&statement, &[])?.is_empty()
        {
            disputed.push(*transfer);
            tracing::warn!(
                key = %format_args!("{hash}:{index}"),
                "you have paid this credit yourself; it is in pawl_invalid_credits until `pawl deposits resolve` confirms it"
            );
        }
    }
    if !disputed.is_empty() {
        count_pending_reviews(store, state)?;
    }
    Ok(disputed)
}

/// Records the operator's decision about the credit `key` of `recipient`. Returns false, and changes nothing, if
/// that is `internal` and the credit is not disputed.
pub(crate) fn review_credit(
    store: &mut Store,
    state: &mut State,
    (hash, index): TransferKey,
    recipient: Address,
    should_credit: bool,
) -> Result<bool> {
    let query = format!(
        "SELECT decision {DISPUTED_KEYS_CLAUSES} AND transaction_hash = '{hash}' AND output_index = {index}"
    );
    let is_disputed = !store.query_rows(&query, &[])?.is_empty();
    if !is_disputed && !should_credit {
        return Ok(false);
    }
    if is_disputed && should_credit {
        rewind_webhooks(store, vec![recipient])?;
    }
    store_review(store, state, (hash, index), should_credit).map(|()| true)
}

/// Records a decision whether or not the credit is disputed.
pub(crate) fn store_review(
    store: &mut Store,
    state: &mut State,
    (hash, index): TransferKey,
    should_credit: bool,
) -> Result<()> {
    let statement = format!(
        "INSERT INTO {REVIEWS_TABLE} VALUES ('{hash}', {index}, $1)
         ON CONFLICT (transaction_hash, output_index) DO UPDATE SET decision = excluded.decision"
    );
    store.query_rows(&statement, &[if should_credit { "credit" } else { "internal" }])?;
    count_pending_reviews(store, state)
}
