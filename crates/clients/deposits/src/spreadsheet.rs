//! Reads lists of addresses and balances, as editors and spreadsheets save them.
//!
//! No error quotes a field that does not resemble an address, because the wrong file may hold a password.

use std::{fs, io::Read, mem, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use pawl_certificate::{Address, Amount};
use pawl_text_file::open_text_file;
use serde::{Deserialize, Serialize};

use crate::{
    Role,
    ambiguous_rows::{check_joined_row, check_output_columns, check_single_address},
    first_column::{AmbiguousRow, FirstColumn},
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// A Base58 address has at least 26 characters, and a truncated one must not pass for a title.
const MIN_ADDRESS_LENGTH: usize = 20;
/// The first characters of Base58 addresses.
pub(crate) const BASE58_INITIALS: &[u8] = b"123LMQmn";
/// The total length of the two words into which a wrong character splits an address.
const MIN_SPLIT_ADDRESS_LENGTH: usize = 32;
/// A longer header or first row is not examined.
const MAX_LINE_BYTES: usize = 1 << 20;

/// Returns the contents of `path`, converted from UTF-16 if necessary.
fn read_file(path: &Path) -> Result<Vec<u8>> {
    let (mut reader, mut bytes) = (open_text_file(path)?, Vec::new());
    bytes.reserve_exact(fs::metadata(path).map_or(0, |metadata| metadata.len() as usize));
    reader.read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn is_line_break(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

pub(crate) fn is_padding(character: char) -> bool {
    character.is_whitespace() || "\"'\u{feff}\u{200b}".contains(character)
}

/// Returns the text of `field` without surrounding white space, quotes and invisible characters.
pub(crate) fn trim_field(field: &[u8]) -> &str {
    // Only other columns, such as names, have text in a legacy encoding.
    str::from_utf8(field).map_or("?", |text| text.trim_matches(is_padding))
}

/// Yields the trimmed lines of a file with one value per line, except empty ones and `#` comments.
pub(crate) fn iter_content_lines(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.split(['\r', '\n']).map(|it| it.trim_matches(is_padding));
    lines.filter(|it| !it.is_empty() && !it.starts_with('#'))
}

/// Returns whether `text` may hold a mistyped address, so that skipping it is an error.
/// Only [`parse_address`] decides what is read.
pub(crate) fn resembles_address(text: &[u8]) -> bool {
    text.split(|byte| DELIMITERS.contains(byte)).any(|field| {
        let words = field.split(|byte| !byte.is_ascii_alphanumeric());
        let mut previous_word: &[u8] = &[];
        words.filter(|word| !word.is_empty()).any(|word| {
            let prefix = mem::replace(&mut previous_word, word);
            word.starts_with(b"0x")
                || (word.len() >= MIN_ADDRESS_LENGTH
                    && (word.iter().any(u8::is_ascii_digit) || is_encoded_data(word)))
                || (prefix.len() + word.len() >= MIN_SPLIT_ADDRESS_LENGTH
                    && is_encoded_data(&[prefix, word].concat()))
        })
    })
}

/// Returns whether `word` has the form of hexadecimal, Bech32 or Base58 data, unlike a column name.
fn is_encoded_data(word: &[u8]) -> bool {
    // In Base58 data, capitals and digits are over half of the characters, at random indexes.
    let runs = word.split(u8::is_ascii_lowercase).filter(|run| !run.is_empty());
    let (run_count, total_length) = (runs.clone().count(), runs.map(<[u8]>::len).sum::<usize>());
    let has_base58_alphabet =
        BASE58_INITIALS.contains(&word[0]) && !word.iter().any(|byte| b"0IOl".contains(byte));
    (has_base58_alphabet && total_length * 5 >= word.len() && run_count >= 4)
        || (total_length * 3 >= word.len() && run_count >= 7)
        || word.iter().all(u8::is_ascii_hexdigit)
        || (word[2..5].contains(&b'1')
            && word[0].is_ascii_lowercase()
            && !word.iter().any(u8::is_ascii_uppercase))
        || pawl_bitcoin_types::parse_recipient(trim_field(word)).is_ok()
}

fn is_comment(text: &[u8]) -> bool {
    text.trim_ascii_start().starts_with(b"#")
}

/// Returns whether `text` is what a spreadsheet shows for an error, such as `#N/A`, `#REF!` or `####`.
fn is_error_value(text: &str) -> bool {
    let is_code =
        text.contains('/') || text.ends_with(['!', '?']) || ["#NV", "#NB"].contains(&text);
    (is_code
        && !text[1..].starts_with(char::is_numeric)
        && !text.contains(|it: char| it.is_lowercase() || it == ' '))
        || (text.len() > 2 && text.bytes().all(|byte| byte == b'#'))
}

/// Returns whether `field`, although it starts as a comment does, may be a value such as `#1001` or `#N/A`.
fn is_hash_value(field: &[u8]) -> bool {
    trim_field(field).strip_prefix('#').is_some_and(|text| {
        text.starts_with(char::is_numeric)
            || (text.starts_with(char::is_alphabetic) && !text.contains(char::is_lowercase))
    })
}

fn has_valid_address(record: &ByteRecord) -> bool {
    record.iter().any(|field| parse_address(trim_field(remove_comment(field))).is_ok())
}

/// Returns whether `record` has a first value such as `#1001`, and an address in any later column.
fn is_hash_row(record: &ByteRecord) -> bool {
    let is_id =
        |text: &str| text.chars().all(char::is_alphanumeric) && parse_address(text).is_err();
    has_valid_address(record)
        && match resembles_address(&record[0]) {
            true => trim_field(&record[0]).strip_prefix('#').is_some_and(is_id),
            false => is_hash_value(&record[0]),
        }
}

/// Returns whether the UTF-16 code units of `field` are the ASCII bytes of a text with an address.
fn has_misdecoded_address(field: &[u8]) -> bool {
    !field.is_ascii()
        && [u16::to_le_bytes, u16::to_be_bytes].into_iter().any(|encode_unit| {
            let bytes = Vec::from_iter(trim_field(field).encode_utf16().flat_map(encode_unit));
            let mut words = bytes.split(|byte| !byte.is_ascii_alphanumeric());
            words.any(|it| it.len() >= MIN_ADDRESS_LENGTH && parse_address(trim_field(it)).is_ok())
        })
}

/// Returns whether `record` is the row of totals below a table.
fn is_total(record: &ByteRecord) -> bool {
    let is_label = |field| trim_field(field).trim_end_matches(':').eq_ignore_ascii_case("total");
    record.iter().any(is_label) && !record.iter().any(resembles_address)
}

/// An address, and its text if that is in the format of a Bitcoin-family chain.
pub type ListedAddress = (Address, Option<Box<str>>);

/// Reads an output of a Bitcoin-family chain, `TXID:INDEX`, as the sender that stands for it.
pub(crate) fn parse_outpoint(text: &str) -> Option<Address> {
    let (hash, index) = text.split_once(':')?;
    Some(pawl_bitcoin_types::map_outpoint(hash.parse().ok()?, index.parse().ok()?))
}

/// Reads one address in any form that a list may have.
pub fn parse_address(text: &str) -> Result<ListedAddress> {
    if let Some(address) = parse_outpoint(text) {
        return Ok((address, Some(text.into())));
    }
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X"));
    if let Some(digits) = digits
        .or(Some(text)
            .filter(|text| text.len() == 64 && text.bytes().all(|it| it.is_ascii_hexdigit())))
    {
        return Ok((
            digits
                .parse()
                .map_err(|reason| anyhow!("{:?} is no address: {reason}", format!("{text:.80}")))?,
            None,
        ));
    }
    let result = pawl_bitcoin_types::parse_recipient(text);
    ensure!(result.is_ok() || resembles_address(text.as_bytes()), "expected an address");
    Ok((result.context("expected an address")?, Some(text.into())))
}

/// Where the data of a file starts, and how its rows are split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// `None` for one address per line.
    delimiter: Option<u8>,
    column_count: usize,
    address_index: usize,
    /// The next row to read.
    offset: usize,
    line_number: u64,
    first_column: FirstColumn,
    /// Whether each row with a leading `#` is left out, because the caller reports an ambiguous one.
    #[serde(skip)]
    pub should_omit_marked_rows: bool,
}

fn create_reader(bytes: &[u8], delimiter: Option<u8>) -> csv::Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).quoting(delimiter.is_some());
    builder.delimiter(delimiter.unwrap_or(0x1f)).from_reader(bytes)
}

/// Yields each line of `bytes` with its offset and number, and its fields for each delimiter.
fn iter_lines(bytes: &[u8]) -> impl Iterator<Item = (Layout, &[u8], [(u8, ByteRecord); 4])> {
    let (mut offset, mut line_number) = (0, 1);
    bytes.split_inclusive(is_line_break).map(move |line| {
        let layout = Layout { column_count: 1, offset, line_number, ..Layout::default() };
        (offset, line_number) =
            (offset + line.len(), line_number + u64::from(line.ends_with(b"\n")));
        let line = &line[..line.len().min(MAX_LINE_BYTES)];
        let split_line = |delimiter| {
            let record = create_reader(line, Some(delimiter)).byte_records().next();
            (delimiter, record.and_then(Result::ok).unwrap_or_default())
        };
        (layout, line, DELIMITERS.map(split_line))
    })
}

/// Returns the index of the one field of `record` that `is_match` selects.
fn find_column(
    record: &ByteRecord,
    name: &str,
    is_match: impl Fn(&str) -> bool,
) -> Result<Option<usize>> {
    let mut indexes = (0..record.len()).filter(|index| is_match(trim_field(&record[*index])));
    let (first, second) = (indexes.next(), indexes.next());
    ensure!(
        second.is_none(),
        "several columns could be `{name}`; give exactly one of them that name in a header"
    );
    Ok(first)
}

fn find_named_column(record: &ByteRecord, name: &str) -> Result<Option<usize>> {
    find_column(record, name, |text| text.eq_ignore_ascii_case(name))
}

impl Layout {
    /// Finds the header that names the column `address`, or else the first row with an address.
    /// Earlier rows are titles.
    pub fn detect(bytes: &[u8]) -> Result<Option<Self>> {
        let (mut title_count, mut first_commented_row) = (0, None);
        // The number and delimiter of the first skipped line that has an address and a first value such as `#1001`.
        let mut first_hash_row = None;
        for (layout, line, records) in iter_lines(bytes) {
            let line_number = layout.line_number;
            let result = layout.detect_columns(line, &records);
            if let Some(layout) = result.with_context(|| format!("line {line_number}"))? {
                if title_count > 0 {
                    tracing::info!(
                        title_count,
                        "the lines above line {line_number} of the list are skipped as titles"
                    );
                }
                // Without a header, an earlier line that starts with `#` may be a row too.
                let has_header = !records.iter().any(|(_, record)| has_valid_address(record));
                let first_row =
                    first_commented_row.filter(|_| !has_header && layout.address_index > 0);
                if first_hash_row.is_some_and(|(_, delimiter)| {
                    first_row.is_none() || layout.delimiter != Some(delimiter)
                }) {
                    break;
                }
                let Self { offset, line_number, .. } = first_row.unwrap_or(layout);
                return Ok(Some(Self { offset, line_number, ..layout }));
            }
            if records.iter().any(|(_, record)| has_valid_address(record)) {
                first_commented_row.get_or_insert(layout);
                let hash_record = records.iter().find(|(_, record)| is_hash_row(record));
                first_hash_row =
                    first_hash_row.or(hash_record.map(|(delimiter, _)| (line_number, *delimiter)));
            }
            let text = trim_field(remove_comment(line));
            title_count += u64::from(!text.is_empty() && !text.eq_ignore_ascii_case("address"));
        }
        if let Some((line_number, _)) = first_hash_row {
            bail!(
                "line {line_number}: a leading `#` may mark a comment or be part of a value; delete the row, or add a header that names the column `address`"
            );
        }
        Ok(None)
    }

    /// Returns `None` if `line`, which has the fields `records`, is a title or a comment.
    fn detect_columns(self, line: &[u8], records: &[(u8, ByteRecord)]) -> Result<Option<Self>> {
        if parse_address(trim_field(remove_comment(line))).is_ok() {
            return Ok(Some(self));
        }
        let has_address = records.iter().any(|(_, record)| has_valid_address(record));
        for (delimiter, record) in records.iter().filter(|(_, record)| record.len() > 1) {
            // In `#,address`, the first column holds the row numbers.
            let is_numbered_header = !has_address && trim_field(&record[0]) == "#";
            if is_comment(line) && !is_numbered_header {
                continue;
            }
            let index = match has_address {
                true => find_column(record, "address", |text| parse_address(text).is_ok()),
                false => find_named_column(record, "address"),
            };
            if let Some(address_index) = index? {
                return Ok(Some(Self {
                    delimiter: Some(*delimiter),
                    column_count: record.len(),
                    address_index,
                    ..self
                }));
            }
        }
        Ok((!is_comment(line) && resembles_address(line)).then_some(self))
    }

    /// Passes each row from `offset` to `visit_row`, and leaves `offset` at the last one, which may still grow.
    fn read_rows(
        &mut self,
        bytes: &[u8],
        mut visit_row: impl FnMut(&ByteRecord) -> Result<()>,
    ) -> Result<()> {
        let (start, mut record) = (*self, ByteRecord::new());
        let mut reader = create_reader(&bytes[start.offset..], start.delimiter);
        let mut line_number = start.line_number;
        while reader.read_byte_record(&mut record)? {
            let offset =
                start.offset + record.position().expect("the reader sets it").byte() as usize;
            // The reader's position precedes the line breaks before the row.
            let offset = offset + bytes[offset..].iter().take_while(|it| is_line_break(it)).count();
            line_number +=
                bytes[self.offset..offset].iter().filter(|byte| **byte == b'\n').count() as u64;
            (self.offset, self.line_number) = (offset, line_number);
            let hides_rows = |field: &[u8]| {
                field
                    .iter()
                    .position(is_line_break)
                    .is_some_and(|index| resembles_address(&field[index..]))
            };
            ensure!(
                !record.iter().any(hides_rows),
                "line {line_number}: a quote is not closed before the next address"
            );
            ensure!(
                !record.iter().any(has_misdecoded_address),
                "line {line_number}: UTF-8 text was appended to a UTF-16 file"
            );
            if self.is_data_row(&record, bytes[offset..].starts_with(b"\""))? {
                visit_row(&record).map_err(|error| anyhow!("line {line_number}{error:#}"))?;
            }
            check_joined_row(&record, self.column_count, self.address_index)
                .with_context(|| format!("line {line_number}"))?;
        }
        if self.should_omit_marked_rows { Ok(()) } else { self.first_column.require_no_ambiguity() }
    }

    /// Returns whether `record` has an address that a leading `#` does not comment out.
    fn has_address_in_later_column(&self, record: &ByteRecord) -> bool {
        self.address_index > 0 && has_valid_address(record)
    }

    /// Returns false for a comment, and fails if `record` may be a comment or data. `is_quoted` refers to
    /// its first value.
    fn is_data_row(&mut self, record: &ByteRecord, is_quoted: bool) -> Result<bool> {
        let has_marker = !is_quoted && is_comment(&record[0]);
        if has_marker && self.should_omit_marked_rows {
            return Ok(false);
        }
        let address = remove_comment(record.get(self.address_index).unwrap_or_default());
        if self.address_index == 0 || !resembles_address(address) {
            if has_marker && self.has_address_in_later_column(record) {
                return Err(AmbiguousRow(self.line_number).into());
            }
            return Ok(!has_marker);
        }
        let text = String::from_utf8_lossy(&record[0]);
        let text = text.trim_matches(is_padding);
        if !has_marker {
            self.first_column.add_plain_value(text);
        } else if !is_error_value(text) {
            self.first_column.add_marked_value(&text[1..], self.line_number)?;
        }
        Ok(true)
    }

    /// Returns `None` for a row without data: an empty one, a comment, a header or a total.
    fn read_address(&self, record: &ByteRecord) -> Result<Option<ListedAddress>> {
        let get_text = |index| trim_field(remove_comment(record.get(index).unwrap_or_default()));
        // Outputs are appended to a table as lines of their own.
        let is_output =
            self.address_index > 0 && record.len() == 1 && parse_outpoint(get_text(0)).is_some();
        let text = get_text(if is_output { 0 } else { self.address_index });
        let result = parse_address(text);
        let is_blank =
            text.is_empty() && (self.delimiter.is_none() || !record.iter().any(resembles_address));
        let is_header = text.eq_ignore_ascii_case("address") && !has_valid_address(record);
        let is_note = is_comment(&record[0])
            && !resembles_address(text.as_bytes())
            && !self.has_address_in_later_column(record);
        if result.is_err() && (is_blank || is_header || is_note || is_total(record)) {
            return Ok(None);
        }
        result.map(Some).map_err(|error| anyhow!(": {error:#}"))
    }

    /// Returns whether the row at `offset` is a header.
    fn starts_with_header(&self, bytes: &[u8]) -> bool {
        let record = create_reader(&bytes[self.offset..], self.delimiter).byte_records().next();
        record.is_some_and(|it| it.is_ok_and(|it| !has_valid_address(&it)))
    }

    /// Returns the addresses from `offset`, which are to get `role`.
    pub fn read_addresses(&mut self, bytes: &[u8], role: Role) -> Result<Vec<ListedAddress>> {
        let (layout, mut addresses) = (*self, Vec::new());
        let may_have_outputs = role == Role::Own && self.delimiter.is_some();
        let has_header = Self::detect(bytes)?.is_some_and(|it| it.starts_with_header(bytes));
        self.read_rows(bytes, |record| {
            let listed = layout.read_address(record)?;
            if !has_header {
                check_single_address(record, layout.address_index)
                    .map_err(|error| anyhow!(": {error}"))?;
            }
            if may_have_outputs && matches!(listed, Some((_, None))) {
                check_output_columns(record, layout.address_index, has_header)
                    .map_err(|error| anyhow!(": {error}"))?;
            }
            addresses.extend(listed);
            Ok(())
        })?;
        Ok(addresses)
    }

    /// Fails if the text that was appended at `previous_length` continues a line, and hides an address there
    /// that is not among `listed`. `offset` is at the last row before that text, or earlier.
    pub fn check_appended_text(
        &self,
        bytes: &[u8],
        previous_length: usize,
        listed: &[ListedAddress],
    ) -> Result<()> {
        let (previous, appended) = bytes.split_at(previous_length);
        let line_start = previous.iter().rposition(is_line_break).map_or(0, |index| index + 1);
        if line_start == previous_length || appended.first().is_none_or(is_line_break) {
            return Ok(());
        }
        let read_records = |bytes| create_reader(bytes, self.delimiter).into_byte_records();
        let head = read_records(&previous[self.offset.min(line_start)..]).last().transpose()?;
        let tail = read_records(appended).next().transpose()?;
        let (head, tail) = (head.unwrap_or_default(), tail.unwrap_or_default());
        // A writer may have been within a row, which the appended fields complete.
        let is_completion =
            head.len() < self.column_count && head.len() + tail.len() <= self.column_count + 1;
        let has_split_field = head.iter().next_back().is_some_and(|it| !trim_field(it).is_empty());
        let checked_count = if is_completion { usize::from(has_split_field) } else { tail.len() };
        let mut addresses = (tail.iter().take(checked_count))
            .filter_map(|field| parse_address(trim_field(remove_comment(field))).ok());
        ensure!(
            addresses.all(|(address, _)| listed.iter().any(|it| it.0 == address)),
            "line {}: an address was appended to this line, which had no line break, and reads as part of a comment \
             or another column; insert a line break before the new row, or above this line to skip that address",
            1 + previous.iter().filter(|byte| **byte == b'\n').count()
        );
        Ok(())
    }
}

pub(crate) fn remove_comment(text: &[u8]) -> &[u8] {
    text.split(|byte| *byte == b'#').next().unwrap_or_default()
}

/// Returns whether `bytes` has only empty lines, comments and the header `address`.
pub(crate) fn is_blank_list(bytes: &[u8]) -> bool {
    let mut lines = bytes.split(is_line_break).map(|it| trim_field(remove_comment(it)));
    lines.all(|text| text.is_empty() || text.eq_ignore_ascii_case("address"))
}

/// Returns the addresses of the file at `path`, in its order.
pub fn read_address_list(path: &Path) -> Result<Vec<ListedAddress>> {
    read_role_list(path, Role::Deposit)
}

/// As [`read_address_list`], for addresses that are to get `role`.
pub fn read_role_list(path: &Path, role: Role) -> Result<Vec<ListedAddress>> {
    let bytes = read_file(path)?;
    Layout::detect(&bytes)?.context("it holds no address")?.read_addresses(&bytes, role)
}

/// Accepts the number formats of spreadsheets that have one reading. `delimiter` is that of the file.
fn parse_balance(text: &str, delimiter: u8) -> Result<Amount> {
    let integer = [".0", ".00", ",0", ",00"].iter().find_map(|zeros| text.strip_suffix(zeros));
    let (has_fraction, integer) = (integer.is_some(), integer.unwrap_or(text));
    let Some(separator) = integer.chars().find(|c| ",.'\u{2019}_ \u{a0}\u{202f}".contains(*c))
    else {
        return integer.parse().map_err(anyhow::Error::msg);
    };
    let groups = Vec::from_iter(integer.split(separator));
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    // Where the comma is the decimal mark, spreadsheets separate fields with semicolons.
    let may_be_decimal_mark = separator == '.' || (separator == ',' && delimiter != b',');
    ensure!(
        is_grouped && (groups.len() > 2 || has_fraction || !may_be_decimal_mark),
        "{text:.40} is a fraction or ambiguous; write the number of units with digits only"
    );
    groups.concat().parse().map_err(anyhow::Error::msg)
}

/// Returns the rows of a file whose header names the columns `address` and `balance`, in its order.
pub fn read_balance_list(path: &Path) -> Result<Vec<(Address, Amount)>> {
    let bytes = read_file(path)?;
    let header = Layout::detect(&bytes)?.and_then(|layout| {
        let record =
            create_reader(&bytes[layout.offset..], layout.delimiter).byte_records().next()?.ok()?;
        Some((layout, layout.delimiter?, record))
    });
    let balance_index = header
        .as_ref()
        .map(|(.., record)| find_named_column(record, "balance"))
        .transpose()?
        .flatten();
    let Some(((layout, delimiter, _), balance_index)) = header.zip(balance_index) else {
        bail!(
            "expected a header that names the columns `address` and `balance`, before the first address"
        );
    };
    let mut rows = Vec::new();
    layout.clone().read_rows(&bytes, |record| {
        let balance = trim_field(record.get(balance_index).unwrap_or_default());
        let listed = layout.read_address(record)?;
        let Some((address, None)) = listed else {
            let is_skipped = balance.is_empty()
                || balance.eq_ignore_ascii_case("balance")
                || is_total(record)
                || is_comment(&record[0]);
            ensure!(is_skipped && listed.is_none(), ": expected an address with 0x");
            return Ok(());
        };
        // An amount such as 1,000 would otherwise be read as 1.
        let has_extra_field =
            record.iter().skip(layout.column_count).any(|field| !trim_field(field).is_empty());
        ensure!(!has_extra_field, " has {} fields, not {}", record.len(), layout.column_count);
        rows.push((address, parse_balance(balance, delimiter).context(", balance")?));
        Ok(())
    })?;
    ensure!(!rows.is_empty(), "no account follows the header");
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    const ADDRESSES: [Address; 2] = [Address([0xab; 32]), Address([2; 32])];

    /// Replaces `$A` and `$B` of `template` by the addresses, and reads it in UTF-8 and in UTF-16.
    fn read_template<T: PartialEq + std::fmt::Debug>(
        template: &str,
        read: fn(&Path) -> Result<T>,
    ) -> Result<T, String> {
        let text = template
            .replace("$A", &ADDRESSES[0].to_string())
            .replace("$B", &ADDRESSES[1].to_string());
        let utf16 = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'))
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        let [first, second] = [text.into_bytes(), utf16].map(|bytes| {
            let file = NamedTempFile::new().unwrap();
            std::fs::write(&file, bytes).unwrap();
            read(file.path()).map_err(|error| format!("{error:#}"))
        });
        assert_eq!(first, second);
        first
    }

    #[test]
    fn every_form_of_an_address_list_gives_the_same_addresses() {
        for template in [
            "$A\n$B",
            "\u{feff}Address\r\n# note, \"open\r\n\r\n $A\t# a, $B\r\n\"$B\"\r\n",
            "# note\r$A\r$B\r",
            "# columns: name, address\n$A\n$B\n",
            "Customer export\n\nname;Address;hash\nSoci\u{e9}t\u{e9} #5;$A;$B\n;;\nno wallet;;\n\"two\nlines\";$B;\n",
            "sep=,\n#,address\n#1,$A\n#2,$B\n",
            "Customer\tDeposit wallet\na\t$A\nb\t$B\n",
            "address,\n$A,\naddress,\n$B,\n",
        ] {
            assert_eq!(
                read_template(template, read_address_list),
                Ok(ADDRESSES.map(|it| (it, None)).to_vec()),
                "{template}"
            );
        }
    }

    #[test]
    fn a_row_that_may_hide_an_address_is_an_error_that_quotes_no_password() {
        for (template, expected) in [
            ("$A\r\n\r\n0x0202\r\n", "line 3"),
            ("0x0202\n$B\n", "line 1"),
            ("$A\n$B,$A\n", "line 2"),
            ("$A,$B\n", "several columns"),
            ("address,name\n,$A\n", "line 2"),
            ("address,name\n$A,\"open\n$B,b\n", "line 2: a quote"),
            ("#,address\n#1,$A\n#2,0x0202\n", "line 3"),
            ("# note\n", "no address"),
            ("SECRET words\n", "no address"),
            ("SECRET0123456789abcdefgh\n", "line 1"),
        ] {
            let error = read_template(template, read_address_list).unwrap_err();
            assert!(error.contains(expected) && !error.contains("SECRET"), "{template}: {error}");
        }
    }

    #[test]
    fn a_balance_is_read_only_if_it_has_one_meaning() {
        let expected = vec![(ADDRESSES[0], Amount(1000)), (ADDRESSES[1], Amount(2_000_000))];
        for template in [
            "address,balance\n$A,1000\n$B,2000000",
            "Balances\r\n\r\nname,Balance , Address,\r\na,\"1,000\",$A,\r\n,,,\r\nb,\"2,000,000.00\",$B,\r\n",
            "address;balance\n$A;1.000,00\n# note\n$B;2.000.000\nTotal;2.001.000\n",
            "address\tbalance\n$A\t1\u{a0}000\n$B\t2000000.0\n",
        ] {
            assert_eq!(
                read_template(template, read_balance_list).as_ref(),
                Ok(&expected),
                "{template}"
            );
        }
        for row in [
            "$A;1.000",
            "$A;1,000",
            "$A;1.5",
            "$A;1E+12",
            "$A;",
            ";5",
            "$A;1;000",
            "$A;-1",
            "$A;12.34.567",
        ] {
            let error =
                read_template(&format!("address;balance\n{row}\n"), read_balance_list).unwrap_err();
            assert!(error.starts_with("line 2"), "{row}: {error}");
        }
        assert!(read_template("$A,1\n", read_balance_list).unwrap_err().contains("header"));
    }
}
