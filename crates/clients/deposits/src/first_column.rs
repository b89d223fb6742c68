//! Decides whether a row with a leading `#` and an address in a later column is data.
//!
//! Exports do not quote such a value, and people comment out rows with the same character. The row is
//! never skipped silently: it is data if its `#` reads as a number sign, and otherwise an error.

use anyhow::{Error, Result};

/// The forms of the first values of the rows that were read.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct FirstColumn {
    /// Whether a value has started with a digit.
    has_numeric_value: bool,
    /// Whether a value has started with a letter.
    has_alphabetic_value: bool,
    /// The first line with a value such as `#1001` or `#2027-001`.
    numbered_line_number: Option<u64>,
    /// The first line with a value such as `#INV-001`.
    code_line_number: Option<u64>,
    /// The first line with a value such as `#1 Crypto Ltd`.
    name_line_number: Option<u64>,
}

fn is_number(text: &str) -> bool {
    text.starts_with(char::is_numeric) && text.chars().all(char::is_alphanumeric)
}

/// Has the line number of a row whose `#` has two readings. It puts no other row in doubt.
#[derive(Debug, thiserror::Error)]
#[error(
    "line {0}: a leading `#` may mark a comment or be part of a value; delete the row to skip its address, or put its \
     first value in double quotes to read it"
)]
pub(crate) struct AmbiguousRow(u64);

pub(crate) fn create_ambiguity_error(line_number: u64) -> Error {
    AmbiguousRow(line_number).into()
}

impl FirstColumn {
    pub fn add_plain_value(&mut self, text: &str) {
        self.has_numeric_value |= text.starts_with(char::is_numeric);
        self.has_alphabetic_value |= text.starts_with(char::is_alphabetic);
    }

    /// `text` follows the `#`. Fails if it may be a comment in any column.
    pub fn add_marked_value(&mut self, text: &str, line_number: u64) -> Result<()> {
        let is_code = text.contains(char::is_numeric) && !text.contains(char::is_lowercase);
        let first_line_number = match text.split_once(char::is_whitespace) {
            Some(("", rest)) if is_number(rest.trim_start()) => &mut self.numbered_line_number,
            Some((word, _)) if word.parse::<u64>().is_ok() => &mut self.name_line_number,
            None if is_number(text) || (is_code && text.starts_with(char::is_numeric)) => {
                &mut self.numbered_line_number
            }
            None if is_code && text.starts_with(char::is_alphabetic) => &mut self.code_line_number,
            _ => return Err(create_ambiguity_error(line_number)),
        };
        if first_line_number.is_none() {
            *first_line_number = Some(line_number);
            tracing::warn!(
                line_number,
                "rows of the list that start with `#` and a number are read as data"
            );
        }
        Ok(())
    }

    /// Fails if a value without its `#` has the form of the column's other values.
    pub fn require_no_ambiguity(&self) -> Result<()> {
        let line_numbers = [
            self.numbered_line_number.filter(|_| self.has_numeric_value),
            self.code_line_number.filter(|_| self.has_numeric_value || self.has_alphabetic_value),
            self.name_line_number.filter(|_| self.has_numeric_value && !self.has_alphabetic_value),
        ];
        line_numbers
            .into_iter()
            .flatten()
            .min()
            .map_or(Ok(()), |it| Err(create_ambiguity_error(it)))
    }
}
