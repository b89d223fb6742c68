//! Compares the keys that the exchange's accounting has booked, and not reversed, with `pawl_credits`.

use std::{collections::HashSet, io::BufRead, path::Path};

use anyhow::{Context, Result};
use pawl_certificate::Hash;
use pawl_text_file::open_text_file;
use serde::Serialize;

use crate::{
    Operator, TransferKey,
    commands::read_report_state,
    credit_reviews::find_invalid_credits,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
    migration::require_checked_credit,
    spreadsheet::resembles_address,
    store::{CHUNK_ROW_COUNT, parse_key},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceKind {
    /// The accounting lacks this valid credit.
    Unbooked,
    /// The accounting has the key more than once.
    Repeated,
    /// The accounting has a credit that a recovery has lost, that is disputed, or whose recipient is now `own` or `foreign`.
    Invalid,
    /// The accounting has a key that is in `pawl_internal_transfers`.
    Internal,
    /// The accounting has a key that is in neither table.
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Difference {
    pub difference: DifferenceKind,
    pub transaction_hash: Hash,
    pub output_index: u32,
}

/// Reads `HASH:INDEX`. A comma, semicolon, `|` or white space may replace the colon, and values may be quoted.
pub fn parse_transfer_key(text: &str) -> Result<TransferKey> {
    let fields = text.split(|it: char| it.is_whitespace() || ":,;|\"".contains(it));
    match Vec::from_iter(fields.filter(|field| !field.is_empty()))[..] {
        [transaction_hash, output_index] => parse_key(transaction_hash, output_index).ok(),
        _ => None,
    }
    .context("expected HASH:INDEX, the transaction_hash and output_index of a transfer")
}

/// Reads a key from each line of the file at `path`, except empty ones and a header with the columns' names.
pub fn read_transfer_keys(path: &Path) -> Result<Vec<TransferKey>> {
    let mut keys = Vec::new();
    let mut line_number = 0;
    for line in open_text_file(path)?.lines() {
        for text in line?.split('\r').map(|it| it.trim_start_matches('\u{feff}').trim()) {
            line_number += 1;
            let is_header = line_number == 1
                && text.contains("transaction_hash")
                && !resembles_address(text.as_bytes());
            if !text.is_empty() && !is_header {
                keys.push(parse_transfer_key(text).with_context(|| format!("line {line_number}"))?);
            }
        }
    }
    Ok(keys)
}

impl Operator {
    /// Compares `booked_keys` with one snapshot of the tables, which blocks no writer. A credit whose id
    /// exceeds `last_id` need not be booked yet.
    pub fn compare_keys(
        &mut self,
        booked_keys: &[TransferKey],
        last_id: Option<i64>,
    ) -> Result<Vec<Difference>> {
        let (mut differences, mut unmatched) =
            (Vec::new(), HashSet::with_capacity(booked_keys.len()));
        let mut add_difference = |difference, (transaction_hash, output_index)| {
            differences.push(Difference { difference, transaction_hash, output_index })
        };
        for key in booked_keys {
            if !unmatched.insert(*key) {
                add_difference(DifferenceKind::Repeated, *key);
            }
        }
        read_report_state(&mut self.store, |store, state| {
            let (mut page_id, mut has_unbooked_credit) = (0, false);
            while let rows @ [.., last] =
                &store.load_page(CREDITS_TABLE, page_id, CHUNK_ROW_COUNT)?[..]
            {
                page_id = last.id;
                let invalid_ids =
                    find_invalid_credits(store, &state, rows.iter().map(|row| row.get_identity()))?;
                for row in rows {
                    let is_valid = !invalid_ids.contains(&row.id);
                    let is_due = last_id.is_none_or(|id| row.id <= id);
                    match (unmatched.remove(&row.get_key()), is_valid) {
                        (true, false) => add_difference(DifferenceKind::Invalid, row.get_key()),
                        (false, true) if is_due => {
                            require_checked_credit(&state, Some(row.id))?;
                            has_unbooked_credit = true;
                            add_difference(DifferenceKind::Unbooked, row.get_key());
                        }
                        _ => {}
                    }
                }
            }
            // The books must not take a credit of a history that a recovery may discard.
            if has_unbooked_credit {
                store.require_no_conflict().context("a credit is unbooked, and must stay so; --last-id 0 shows the other differences")?;
            }
            let internal_keys =
                store.find_keys(INTERNAL_TRANSFERS_TABLE, unmatched.iter().map(|key| key.0))?;
            for key in unmatched {
                let is_internal = internal_keys.contains(&key);
                // The caller would reverse a credit that the backfill is about to write again.
                if !is_internal {
                    state.require_scanned().with_context(|| {
                        format!(
                            "{}:{} has no row; repeat the comparison after the backfill",
                            key.0, key.1
                        )
                    })?;
                }
                add_difference(
                    if is_internal { DifferenceKind::Internal } else { DifferenceKind::Absent },
                    key,
                );
            }
            Ok(())
        })?;
        differences.sort_unstable();
        differences.dedup();
        Ok(differences)
    }
}
