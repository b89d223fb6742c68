//! Refuses the rows of a list that have a second reading, in which the reader would lose an address.

use anyhow::{Result, ensure};
use csv::ByteRecord;
use pawl_certificate::Address;

use crate::spreadsheet::{BASE58_INITIALS, is_padding, parse_address, remove_comment, trim_field};

const BASE58_LENGTHS: std::ops::RangeInclusive<usize> = 26..=35;
const BECH32_LENGTHS: std::ops::RangeInclusive<usize> = 42..=74;
/// With `0x`.
const HEXADECIMAL_LENGTH: usize = 66;
/// These precede an address in a link, a label or a comment, and do not end a row.
const ADDRESS_MARKERS: &[u8] = b"#/:=";

fn parse_field(field: &[u8]) -> Option<Address> {
    Some(parse_address(trim_field(remove_comment(field))).ok()?.0)
}

/// Returns the address with which `token` ends, if that directly follows other text.
fn find_attached_address(token: &[u8]) -> Option<Address> {
    let word_length = token.iter().rev().take_while(|it| it.is_ascii_alphanumeric()).count();
    let parse_suffix = |length: usize| {
        let (prefix, suffix) = token.split_at(token.len() - length);
        // Parsing every suffix would take most of the time of reading a list.
        let is_candidate = (length == HEXADECIMAL_LENGTH && suffix.starts_with(b"0x"))
            || (((BASE58_LENGTHS.contains(&length) && BASE58_INITIALS.contains(&suffix[0]))
                || (BECH32_LENGTHS.contains(&length) && suffix[2..5].contains(&b'1')))
                && !suffix.iter().all(u8::is_ascii_hexdigit));
        let is_attached = || {
            prefix.last().is_some_and(|it| !ADDRESS_MARKERS.contains(it))
                && !str::from_utf8(prefix).is_ok_and(|it| it.ends_with(is_padding))
        };
        (is_candidate && is_attached()).then(|| parse_field(suffix))?
    };
    (*BASE58_LENGTHS.start()..=word_length.min(*BECH32_LENGTHS.end())).find_map(parse_suffix)
}

/// Fails if `record` may be two rows, because a row was appended to a line without a line break.
pub(crate) fn check_joined_row(
    record: &ByteRecord,
    column_count: usize,
    address_index: usize,
) -> Result<()> {
    let is_other = |address| record.get(address_index).and_then(parse_field) != Some(address);
    for (index, field) in record.iter().enumerate() {
        let skipped_text =
            if index == address_index { &field[remove_comment(field).len()..] } else { field };
        let mut tokens = skipped_text.split(|it| it.is_ascii_whitespace() || b",;|".contains(it));
        ensure!(
            !tokens.any(|token| find_attached_address(token).is_some_and(is_other)),
            "an address directly follows other text; insert a line break before it if it starts a row, or a space to skip it"
        );
        // An appended row shares its first field with the line, which has at least its own address.
        let may_be_appended = record.len() > column_count
            && index > 2 * address_index
            && parse_field(field).is_some_and(is_other);
        // If it has every column, it ends with the record, also where its address fills an empty column of the line.
        let ends_record = index + column_count == record.len() + address_index;
        ensure!(
            !(ends_record && index < column_count && may_be_appended),
            "an address may start a row that was appended to this line; insert a line break before it, or name every column in the header to skip it"
        );
        ensure!(
            !(index >= column_count && (address_index > 0 || ends_record) && may_be_appended),
            "an address follows the last column; insert a line break before its row, or name its column in a header to skip it"
        );
    }
    Ok(())
}

/// Fails if the hexadecimal value at `address_index` may be the hash of an output whose index is another field.
pub(crate) fn check_output_columns(
    record: &ByteRecord,
    address_index: usize,
    has_header: bool,
) -> Result<()> {
    let is_declared = has_header && trim_field(&record[address_index]).starts_with("0x");
    let is_index = |field| trim_field(remove_comment(field)).parse::<u32>().is_ok();
    ensure!(
        is_declared || !record.iter().any(is_index),
        "64 hexadecimal digits beside a number may be an output; write an output as TXID:INDEX in one column, \
         or an address with 0x under a header `address`"
    );
    Ok(())
}

/// Fails if a row of a table without a header has a second address, whose column the first row left empty.
pub(crate) fn check_single_address(record: &ByteRecord, address_index: usize) -> Result<()> {
    let has_address = |(index, field): (usize, &[u8])| {
        index != address_index
            && field.len() >= *BASE58_LENGTHS.start()
            && parse_field(field)
                .is_some_and(|it| record.get(address_index).and_then(parse_field) != Some(it))
    };
    ensure!(
        record.len() == 1 || !record.iter().enumerate().any(has_address),
        "several columns could be `address`; give exactly one of them that name in a header"
    );
    Ok(())
}
