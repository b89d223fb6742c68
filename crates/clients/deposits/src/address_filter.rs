//! A Bloom filter of the addresses in `pawl_address_changes`, which spares the lookups of all others.
//!
//! Invariant: it excludes an address only while it has every row of the log that the caller's state
//! describes. Each new row extends `State::registry_digest`, and the filter repeats that computation, so it
//! notices a restore. Until it is complete, as after a start, every address is looked up.

use std::time::SystemTime;

use anyhow::Result;
use pawl_certificate::{Address, Hash, hash_value};

use crate::{
    state::State,
    store::{Store, parse_address},
};

/// The rows that one step loads, which bounds how long it delays crediting.
const PAGE_ROW_COUNT: usize = 100_000;
/// The filter starts half full, with 1% of false positives, and is rebuilt at 8%.
const MAX_ROWS_PER_WORD: u64 = 10;

/// Returns a digest that no earlier log has had.
pub(crate) fn create_digest() -> Hash {
    hash_value(
        "pawl/registry-start",
        &SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos(),
    )
}

pub(crate) fn extend_digest(digest: Hash, address: &Address) -> Hash {
    hash_value("pawl/registry-row", &(digest, address))
}

#[derive(Default)]
pub(crate) struct AddressFilter {
    words: Vec<u64>,
    /// That of the log up to `last_id`.
    digest: Hash,
    last_id: i64,
    /// The rows up to this id have yet to be loaded.
    unloaded_id: i64,
    row_count: u64,
}

impl AddressFilter {
    /// Returns the index of a word, and four of its bits. An address is a hash or a key, so it is uniform.
    fn locate_bits(&self, Address(bytes): &Address) -> (usize, u64) {
        let index = u64::from_le_bytes(*bytes.first_chunk().expect("an address has 32 bytes"));
        let mask = bytes[8..12].iter().fold(0, |mask, byte| mask | 1 << (byte % 64));
        ((index % self.words.len() as u64) as usize, mask)
    }

    /// Returns false only if the log of `state` lacks `address`.
    pub fn may_contain(&self, state: &State, address: &Address) -> bool {
        let summary = state.address_changes;
        // Lost rows can return without a change of the state.
        let is_complete = (self.digest, self.last_id, self.row_count, state.missing_change_count)
            == (state.registry_digest, summary.last_id, summary.row_count, 0);
        !is_complete || self.is_loading() || self.words.is_empty() || {
            let (index, mask) = self.locate_bits(address);
            self.words[index] & mask == mask
        }
    }

    pub fn is_loading(&self) -> bool {
        self.unloaded_id > 0
    }
}

/// Adds a page of the rows that `clauses` selects to the filter, and returns their ids and addresses.
fn load_page(store: &mut Store, clauses: &str) -> Result<Vec<(i64, Address)>> {
    let query = format!(
        "SELECT CAST(id AS text) AS id_text, address FROM pawl_address_changes {clauses} LIMIT {PAGE_ROW_COUNT}"
    );
    let rows = store.query_rows(&query, &[])?.into_iter();
    let rows = rows.map(|row| Ok((row[0].parse()?, parse_address(&row[1])?)));
    let (rows, filter) = (rows.collect::<Result<Vec<_>>>()?, &mut store.address_filter);
    for (_, address) in &rows {
        let (index, mask) = filter.locate_bits(address);
        filter.words[index] |= mask;
    }
    filter.row_count += rows.len() as u64;
    Ok(rows)
}

/// Loads the new rows of the log, and a page of the older ones. `state` is that of the current transaction.
pub(crate) fn advance_filter(store: &mut Store, state: &State) -> Result<()> {
    let (filter, summary) = (&store.address_filter, state.address_changes);
    let has_capacity = summary.row_count < filter.words.len() as u64 * MAX_ROWS_PER_WORD;
    if has_capacity && filter.digest != state.registry_digest {
        let rows = load_page(store, &format!("WHERE id > {} ORDER BY id", filter.last_id))?;
        let filter = &mut store.address_filter;
        for (id, address) in &rows {
            (filter.last_id, filter.digest) = (*id, extend_digest(filter.digest, address));
        }
        if rows.len() == PAGE_ROW_COUNT {
            return Ok(());
        }
    }
    let filter = &mut store.address_filter;
    if !has_capacity || (filter.digest, filter.last_id) != (state.registry_digest, summary.last_id)
    {
        *filter = AddressFilter {
            words: vec![0; 1 + (2 * summary.row_count / MAX_ROWS_PER_WORD) as usize],
            digest: state.registry_digest,
            last_id: summary.last_id,
            unloaded_id: summary.last_id,
            row_count: 0,
        };
    }
    if filter.is_loading() {
        let clauses = format!("WHERE id <= {} ORDER BY id DESC", filter.unloaded_id);
        let rows = load_page(store, &clauses)?;
        store.address_filter.unloaded_id = rows.get(PAGE_ROW_COUNT - 1).map_or(0, |(id, _)| id - 1);
    }
    Ok(())
}
