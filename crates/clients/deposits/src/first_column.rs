//! Decides whether a row with a leading `#` and an address in a later column is data.
//!
//! Exports do not quote such a value, and people comment out rows with the same character. The row is never
//! skipped silently: it is data in a column of ids that all have a number sign, and otherwise an error.

use anyhow::Result;

/// The forms of the first values of the rows that were read.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub(crate) struct FirstColumn {
    has_plain_value: bool,
    /// The first line with a value such as `#1001` or `#INV-001`.
    marked_line_number: Option<u64>,
}

/// Has the line number of a row whose `#` has two readings. It puts no other row in doubt.
#[derive(Debug, thiserror::Error)]
#[error(
    "line {0}: a leading `#` may mark a comment or be part of a value; delete the row to skip its address, or put its \
     first value in double quotes to read it"
)]
pub(crate) struct AmbiguousRow(pub u64);

/// Returns whether `text`, which follows a `#`, is a number such as `3fa9` or `1 Main`, or a code such as `INV-001`.
fn is_id(text: &str) -> bool {
    let number = text.trim_start();
    (number.starts_with(char::is_numeric) && number.chars().all(char::is_alphanumeric))
        || text.split_once(char::is_whitespace).is_some_and(|it| it.0.parse::<u64>().is_ok())
        || (text.starts_with(char::is_alphanumeric)
            && text.contains(char::is_numeric)
            && !text.contains(|it: char| it.is_lowercase() || it.is_whitespace()))
}

impl FirstColumn {
    /// `text` is the first value of a row whose line does not start with `#`.
    pub fn add_plain_value(&mut self, text: &str) {
        self.has_plain_value |= !text.starts_with('#');
    }

    /// `text` follows the `#`. Fails if it may be a comment in any column.
    pub fn add_marked_value(&mut self, text: &str, line_number: u64) -> Result<()> {
        anyhow::ensure!(is_id(text), AmbiguousRow(line_number));
        self.marked_line_number.get_or_insert(line_number);
        Ok(())
    }

    /// Fails if only some of the values start with `#`.
    pub fn require_no_ambiguity(&self) -> Result<()> {
        let line_number = self.marked_line_number.filter(|_| self.has_plain_value);
        line_number.map_or(Ok(()), |it| Err(AmbiguousRow(it).into()))
    }
}
