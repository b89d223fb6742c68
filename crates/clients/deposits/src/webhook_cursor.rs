//! The row of `pawl_webhooks` that has a receiver's position.
//!
//! Invariant: `last_credit_id` passes a credit only after the receiver has acknowledged it, while it is
//! invalid, or by the operator's command.
//! A claim keeps instances from sending the same page, and needs no common clock.
//! No statement here takes PostgreSQL's crediting lock.

use anyhow::{Result, ensure};
use pawl_certificate::{Address, hash_value};
use pawl_client::SecretUrl;
use tokio_postgres::error::SqlState;

use crate::{
    Operator,
    failure::{Refusal, get_sql_state},
    state::State,
    store::Store,
    transfer_ids::{REPEATS_TABLE, repeat_credits},
};

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct WebhookCursor {
    pub last_credit_id: i64,
    /// Unique for each delivery, and empty while none is in progress.
    pub claim: String,
}

/// Returns the `id` of the row of `url`. The URL itself may have a secret.
pub(crate) fn compute_webhook_id(url: &SecretUrl) -> String {
    hash_value("pawl/webhook", &url.expose_secret()).to_string()
}

/// Returns the cursor of the webhook `id`, which starts before the first credit, and the id of the next credit.
pub(crate) fn load_cursor(store: &mut Store, id: &str) -> Result<(WebhookCursor, Option<i64>)> {
    let query = "
        SELECT CAST(last_credit_id AS text), claim,
            coalesce(CAST((SELECT min(id) FROM pawl_credits WHERE id > last_credit_id) AS text), '')
        FROM pawl_webhooks WHERE id = $1";
    loop {
        if let Some(row) =
            store.run_transaction(false, |store| store.query_rows(query, &[id]))?.pop()
        {
            let cursor = WebhookCursor { last_credit_id: row[0].parse()?, claim: row[1].clone() };
            return Ok((cursor, row[2].parse().ok()));
        }
        change_rows(
            store,
            "INSERT INTO pawl_webhooks VALUES ($1, 0, '') ON CONFLICT DO NOTHING RETURNING id",
            &[id],
        )?;
    }
}

/// Commits `statement`, and returns whether it has returned a row. A concurrent change counts as none.
fn change_rows(store: &mut Store, statement: &str, parameters: &[&str]) -> Result<bool> {
    match store.run_transaction(false, |store| store.query_rows(statement, parameters)) {
        Err(error) if get_sql_state(&error) == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {
            Ok(false)
        }
        result => Ok(!result?.is_empty()),
    }
}

/// Stores `new` if the row still is `old`, and returns whether it did.
pub(crate) fn replace_cursor(
    store: &mut Store,
    id: &str,
    old: &WebhookCursor,
    new: &WebhookCursor,
) -> Result<bool> {
    let statement = format!(
        "UPDATE pawl_webhooks SET last_credit_id = {}, claim = $1
         WHERE id = $2 AND claim = $3 AND last_credit_id = {} RETURNING id",
        new.last_credit_id, old.last_credit_id
    );
    change_rows(store, &statement, &[&new.claim, id, &old.claim])
}

/// Delivers the credits of `addresses` again, which pages have omitted while those had another role.
pub(crate) fn rewind_webhooks(store: &mut Store, addresses: Vec<Address>) -> Result<()> {
    let query = "SELECT CAST(id AS text) AS id_text FROM pawl_credits WHERE recipient = $1";
    let rows = store.query_each(query, addresses)?;
    redeliver_credits(store, rows.iter().map(|row| row[0].parse()).collect::<Result<_, _>>()?)
}

/// Moves each webhook back before the first of the credits `ids`, which have become valid again. It also voids the
/// deliveries in progress, whose pages may omit them. Readers of the HTTP API keep their own position, so the credits
/// get second ids for them.
pub(crate) fn redeliver_credits(store: &mut Store, mut ids: Vec<i64>) -> Result<()> {
    ids.sort_unstable();
    let Some(id) = ids.first() else { return Ok(()) };
    repeat_credits(store, &ids)?;
    let statement = format!(
        "UPDATE pawl_webhooks SET claim = '',
             last_credit_id = CASE WHEN last_credit_id < {id} THEN last_credit_id ELSE {id} - 1 END"
    );
    store.query_rows(&statement, &[]).map(drop)
}

impl Operator {
    /// Makes the webhook `url` continue with the credits after `after_id`. A delivery in progress cannot undo it.
    pub fn replay_webhook(&mut self, url: &SecretUrl, after_id: i64) -> Result<()> {
        let statement = format!(
            "INSERT INTO pawl_webhooks VALUES ($1, {after_id}, '')
             ON CONFLICT (id) DO UPDATE SET last_credit_id = {after_id}, claim = ''"
        );
        let id = compute_webhook_id(url);
        let replace = |store: &mut Store, state: &mut State| {
            // A greater id would also skip credits that do not exist yet.
            let last_id = state.credits.last_id.max(store.find_last_ids([REPEATS_TABLE])?[0]);
            ensure!(
                (0..=last_id).contains(&after_id),
                Refusal::Invalid(format!(
                    "after_id is {after_id}, expected 0 to the id of the last credit, {last_id}"
                ))
            );
            store.query_rows(&statement, &[&id])
        };
        self.store.update_state(replace).map(drop)
    }
}
