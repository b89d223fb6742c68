//! Iteration in key order over several sources of rows.

use std::cmp::Ordering;

use pawl_store::StoreResult;

use super::row::{Row, get_key_prefix};

/// A position in the rows of one table, which have ascending keys.
pub(super) trait Cursor {
    /// Returns `None` after the last row.
    fn get_row(&self) -> Option<Row<'_>>;

    fn advance_row(&mut self) -> StoreResult<()>;
}

/// Passes the newest row of each key to `visit`, in key order, until it returns false. `cursors`
/// are ordered from the newest source to the oldest.
pub(super) fn merge_rows(
    mut cursors: Vec<Box<dyn Cursor + '_>>,
    mut visit: impl FnMut(Row) -> StoreResult<bool>,
) -> StoreResult<()> {
    let mut indexes_at_key = Vec::new();
    loop {
        let mut least: Option<(u64, Row)> = None;
        for (index, cursor) in cursors.iter().enumerate() {
            let Some(row) = cursor.get_row() else { continue };
            let prefix = get_key_prefix(row.key);
            let compare_keys = |least: (u64, Row)| (prefix, row.key).cmp(&(least.0, least.1.key));
            match least.map_or(Ordering::Less, compare_keys) {
                Ordering::Less => {
                    least = Some((prefix, row));
                    indexes_at_key.clear();
                    indexes_at_key.push(index);
                }
                Ordering::Equal => indexes_at_key.push(index),
                Ordering::Greater => {}
            }
        }
        if !least.map_or(Ok(false), |(_, row)| visit(row))? {
            return Ok(());
        }
        for index in &indexes_at_key {
            cursors[*index].advance_row()?;
        }
    }
}
