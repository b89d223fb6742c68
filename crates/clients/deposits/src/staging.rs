//! `pawl_staged_addresses`: the addresses of long lists that the registry may still lack.
//!
//! A list that takes several transactions is staged whole before its first entry is written, which takes a
//! small part of the time. From then on, the scan of every instance knows all of its addresses, also while the
//! registration is interrupted. A row has the first 8 bytes of those addresses that share a bucket.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use pawl_certificate::Address;

use crate::{
    ListedAddress, Role,
    registry::REGISTRATION_CHUNK_SIZE,
    store::{Store, parse_address},
};

pub(crate) const STAGING_TABLE: &str = "pawl_staged_addresses";
pub(crate) const STAGING_COLUMNS: &str = "
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    bucket text NOT NULL,
    is_own_file integer NOT NULL,
    prefixes text NOT NULL";

/// The addresses that one transaction stages, which bounds how long it blocks crediting.
pub(crate) const STAGING_CHUNK_SIZE: usize = 40_000;

/// The rows that one transaction of [`delete_registered_rows`] examines. One has 150 of 10 million addresses.
const CLEANUP_ROW_COUNT: usize = 250;

/// An address is a hash or a key, so an unlisted one matches one of 100 million with a probability below
/// 2^-37.
type Prefix = [u8; 8];

/// What a list will make of its addresses.
#[derive(Clone, Copy)]
pub(crate) struct StagedRole {
    pub role: Role,
    /// Whether the list is `--own-addresses`, which also changes the role of a deposit address.
    pub is_own_file: bool,
}

struct StagedRow {
    id: String,
    staged_role: StagedRole,
    prefixes: Vec<Prefix>,
}

fn get_prefix(Address(bytes): &Address) -> Prefix {
    *bytes.first_chunk().expect("an address has 32 bytes")
}

fn get_bucket(Address(bytes): &Address) -> [u8; 2] {
    [bytes[0], bytes[1]]
}

const ROW_QUERY: &str = "SELECT CAST(id AS text) AS id_text, CAST(is_own_file AS text), prefixes, role FROM pawl_staged_addresses";

fn parse_row(mut row: Vec<String>) -> Result<StagedRow> {
    let bytes = const_hex::decode(&row[2]).context("pawl_staged_addresses is corrupt")?;
    let prefixes = bytes.as_chunks().0.to_vec();
    let staged_role = StagedRole { role: row[3].parse()?, is_own_file: row[1] == "1" };
    Ok(StagedRow { staged_role, prefixes, id: row.swap_remove(0) })
}

fn delete_rows<'a>(store: &mut Store, rows: impl Iterator<Item = &'a StagedRow>) -> Result<()> {
    let ids = Vec::from_iter(rows.map(|row| &row.id[..])).join(",");
    if !ids.is_empty() {
        store.query_rows(&format!("DELETE FROM {STAGING_TABLE} WHERE id IN ({ids})"), &[])?;
    }
    Ok(())
}

pub(crate) fn has_staged_rows(store: &mut Store) -> Result<bool> {
    Ok(store.find_last_ids([STAGING_TABLE])? != [0])
}

/// Returns the rows of the buckets of `addresses`.
fn load_rows(
    store: &mut Store,
    addresses: impl IntoIterator<Item = Address>,
) -> Result<Vec<StagedRow>> {
    if !has_staged_rows(store)? {
        return Ok(Vec::new());
    }
    let query = format!("{ROW_QUERY} WHERE bucket = $1");
    let buckets = addresses.into_iter().map(|it| const_hex::encode(get_bucket(&it)));
    store.query_each(&query, buckets)?.into_iter().map(parse_row).collect()
}

/// Returns the part of the list `addresses` that must be staged: none if one transaction registers it.
pub(crate) fn select_staged_part(addresses: &[ListedAddress]) -> &[ListedAddress] {
    if addresses.len() > REGISTRATION_CHUNK_SIZE { addresses } else { &[] }
}

/// `addresses` is sorted.
pub(crate) fn stage_addresses(
    store: &mut Store,
    addresses: &[ListedAddress],
    StagedRole { role, is_own_file }: StagedRole,
) -> Result<()> {
    let groups = addresses.chunk_by(|(left, _), (right, _)| get_bucket(left) == get_bucket(right));
    let mut rows = groups.map(|group| {
        let mut prefixes = Vec::from_iter(group.iter().map(|(address, _)| get_prefix(address)));
        prefixes.dedup();
        vec![
            const_hex::encode(get_bucket(&group[0].0)).into(),
            role.to_string().into(),
            is_own_file.into(),
            const_hex::encode(prefixes.as_flattened()).into(),
        ]
    });
    let columns = "bucket, role, is_own_file, prefixes";
    store.call_database(|it| it.insert_rows(STAGING_TABLE, columns, &mut rows))
}

/// Deletes the rows, of any list, that have only addresses of the sorted and `registered` beginning of a
/// list. Those before `start` were passed to an earlier call.
pub(crate) fn unstage_addresses(
    store: &mut Store,
    registered: &[ListedAddress],
    start: usize,
    is_own_file: bool,
) -> Result<()> {
    let rows = load_rows(store, registered[start..].iter().map(|(address, _)| *address))?;
    let is_registered =
        |prefix| registered.binary_search_by_key(prefix, |(it, _)| get_prefix(it)).is_ok();
    // Only `--own-addresses` changes the role of a deposit address.
    let rows = rows.iter().filter(|row| {
        (is_own_file || !row.staged_role.is_own_file) && row.prefixes.iter().all(is_registered)
    });
    delete_rows(store, rows)
}

/// Deletes those of the first rows after `after_id` whose addresses all have entries that their list would not
/// change. Returns the last examined id, or `None` at the end.
pub(crate) fn delete_registered_rows(store: &mut Store, after_id: i64) -> Result<Option<i64>> {
    let query = format!("{ROW_QUERY} WHERE id > {after_id} ORDER BY id LIMIT {CLEANUP_ROW_COUNT}");
    let rows =
        store.query_rows(&query, &[])?.into_iter().map(parse_row).collect::<Result<Vec<_>>>()?;
    let query = format!(
        "SELECT address, CAST(id AS text), action, role FROM pawl_address_changes
         WHERE address BETWEEN $1 || '{}' AND $1 || '{}'",
        "0".repeat(48),
        "f".repeat(48)
    );
    let prefixes = rows.iter().flat_map(|row| &row.prefixes).map(const_hex::encode_prefixed);
    let mut changes = store.query_each(&query, prefixes)?;
    changes.sort_by_cached_key(|row| row[1].parse::<i64>().ok());
    // For each address with an entry, whether `--own-addresses` would change its role.
    let mut entries = HashMap::new();
    for row in changes {
        let prefix = get_prefix(&parse_address(&row[0])?);
        match &row[2][..] {
            "remove" => entries.remove(&prefix),
            action => entries.insert(prefix, action != "set-role" && row[3] == "deposit"),
        };
    }
    let is_registered = |row: &&StagedRow| {
        let is_final = |is_replaceable: &bool| !(*is_replaceable && row.staged_role.is_own_file);
        row.prefixes.iter().all(|it| entries.get(it).is_some_and(is_final))
    };
    delete_rows(store, rows.iter().filter(is_registered))?;
    Ok(rows.last().map(|row| row.id.parse()).transpose()?)
}

/// Returns those of `addresses` that are staged. Among several lists, `own` applies first and `foreign` last.
pub(crate) fn find_staged_addresses(
    store: &mut Store,
    addresses: impl Iterator<Item = Address> + Clone,
) -> Result<HashMap<Address, StagedRole>> {
    Ok(match_addresses(load_rows(store, addresses.clone())?, addresses))
}

/// Returns those of `addresses` that a list has staged as `foreign`, whatever other lists have.
pub(crate) fn find_staged_foreign_addresses(
    store: &mut Store,
    addresses: impl Iterator<Item = Address> + Clone,
) -> Result<HashSet<Address>> {
    let mut rows = load_rows(store, addresses.clone())?;
    rows.retain(|row| row.staged_role.role == Role::Foreign);
    Ok(match_addresses(rows, addresses).into_keys().collect())
}

fn match_addresses(
    mut rows: Vec<StagedRow>,
    addresses: impl Iterator<Item = Address>,
) -> HashMap<Address, StagedRole> {
    let mut staged = HashMap::new();
    if rows.is_empty() {
        return staged;
    }
    let mut addresses = Vec::from_iter(addresses);
    addresses.sort_unstable();
    addresses.dedup();
    rows.sort_by_key(|StagedRow { staged_role: it, .. }| {
        (it.is_own_file, it.role == Role::Own, it.role == Role::Deposit)
    });
    for row in rows {
        for prefix in row.prefixes {
            let start = addresses.partition_point(|it| get_prefix(it) < prefix);
            for address in addresses[start..].iter().take_while(|it| get_prefix(it) == prefix) {
                staged.insert(*address, row.staged_role);
            }
        }
    }
    staged
}
