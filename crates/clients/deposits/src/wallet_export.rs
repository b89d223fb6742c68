//! Reads the descriptors that a wallet exports, and decides the role of each.

use std::{io::Read, path::Path};

use anyhow::{Context, Result, bail, ensure};
use pawl_bitcoin_types::Network;
use pawl_text_file::open_text_file;
use serde_json::Value;

use crate::{
    Role,
    descriptor::{INDEX_COUNT, RangedDescriptor, is_extended_key, refuse_private_keys},
    registry::check_label,
    spreadsheet::iter_content_lines,
};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// The default numbers of addresses that are registered beyond a descriptor's last used one.
pub const DEFAULT_LOOKAHEAD: u32 = 10_000;
pub const DEFAULT_OWN_LOOKAHEAD: u32 = 1000;

/// One path of a wallet.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct WalletDescriptor {
    pub(crate) descriptor: RangedDescriptor,
    pub(crate) id: i64,
    pub role: Role,
    pub label: Option<String>,
    /// The number of addresses to register beyond the last used one.
    pub lookahead: u32,
    /// The number of addresses that the wallet has issued, if its export says so.
    pub(crate) used_count: u32,
    /// The number of addresses that the wallet watches, if its export says so.
    pub(crate) min_count: u32,
}

impl WalletDescriptor {
    pub fn derive_address(&self, index: u32, network: Network) -> String {
        self.descriptor.derive_address(index, network).1.expect("the scripts have addresses").into()
    }
}

/// A descriptor's text, and what the export says about it.
#[derive(Default)]
struct ExportEntry<'a> {
    text: &'a str,
    is_change: Option<bool>,
    used_count: u32,
    min_count: u32,
}

/// Returns whether `text` is meant as a descriptor, and not as a path or an address.
pub fn resembles_descriptor(text: &str) -> bool {
    let has_end = text.ends_with(')') || text.contains(")#") || text.contains('*');
    (text.contains('(') && has_end && !Path::new(text).exists()) || is_extended_key(text)
}

fn parse_index(value: &Value) -> Result<Option<u32>> {
    let index = value.as_u64().filter(|it| *it < INDEX_COUNT.into());
    ensure!(index.is_some() || value.is_null(), "expected an index below {INDEX_COUNT}");
    Ok(index.map(|it| it as u32))
}

/// Returns whether `value` has a key, as a descriptor does, or an address at any depth.
fn has_wallet_data(value: &Value) -> bool {
    match value {
        Value::String(text) => {
            let mut words = text.split(|it: char| !it.is_ascii_alphanumeric());
            words.any(|it| {
                is_extended_key(it)
                    || it.parse::<miniscript::bitcoin::PublicKey>().is_ok()
                    || pawl_bitcoin_types::parse_recipient(it).is_ok()
            })
        }
        Value::Array(elements) => elements.iter().any(has_wallet_data),
        Value::Object(members) => members.values().any(has_wallet_data),
        _ => false,
    }
}

/// Accepts the results of `listdescriptors` and of HWI's `getdescriptors`, the requests of
/// `importdescriptors` and `importmulti`, and an object with the member `descriptor`. Fails for an element
/// or a member that may have further addresses.
fn collect_entries<'a>(
    value: &'a Value,
    is_change: Option<bool>,
    entries: &mut Vec<ExportEntry<'a>>,
) -> Result<()> {
    let mut add_entry = |text: &'a str, is_change| {
        let next_index = value.get("next_index").unwrap_or(&value["next"]);
        let last_index = value["range"].get(1).unwrap_or(&value["range"]);
        entries.push(ExportEntry {
            text: text.trim(),
            is_change,
            used_count: parse_index(next_index).context("next_index")?.unwrap_or(0),
            min_count: parse_index(last_index).context("range")?.map_or(0, |it| it + 1),
        });
        anyhow::Ok(())
    };
    let members = match value {
        Value::String(text) => return add_entry(text, is_change),
        Value::Array(elements) => {
            return (1..).zip(elements).try_for_each(|(number, element)| {
                let entry_count = entries.len();
                collect_entries(element, is_change, entries)
                    .with_context(|| format!("element {number}"))?;
                ensure!(entries.len() > entry_count, "element {number} holds no descriptor");
                Ok(())
            });
        }
        Value::Object(members) => members,
        _ => return Ok(()),
    };
    let mut nested_values = Vec::new();
    for (name, member) in members {
        match (name.as_str(), member) {
            ("desc" | "descriptor", Value::String(text)) => {
                add_entry(text, value["internal"].as_bool().or(is_change))?
            }
            ("change_descriptor", Value::String(text)) => add_entry(text, Some(true))?,
            ("result" | "descriptors", _) => nested_values.push((None, member)),
            ("receive", _) => nested_values.push((Some(false), member)),
            ("internal", _) => nested_values.push((Some(true), member)),
            ("label" | "wallet_name", _) => {}
            ("scriptPubKey", _) => bail!(
                "`scriptPubKey` is no ranged descriptor; remove the element, and put its address in a list"
            ),
            // The error does not quote `name`, which may be a secret.
            _ => ensure!(
                !has_wallet_data(member),
                "an unknown member has a descriptor, a key or an address; remove it, or give it separately"
            ),
        }
    }
    nested_values.sort_by_key(|(is_change, _)| *is_change);
    nested_values
        .into_iter()
        .try_for_each(|(is_change, it)| collect_entries(it, is_change, entries))
}

fn read_export(path: &str) -> Result<String> {
    let mut text = String::new();
    // The error does not name `path`, which may be a mistyped key or a seed phrase.
    (open_text_file(Path::new(path))
        .and_then(|it| it.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)))
    .context("it is neither a descriptor nor a readable text file")?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "the file has more than {MAX_FILE_BYTES} bytes");
    Ok(text)
}

/// Returns each path of `entry`, and whether the entry shows it to be change.
fn parse_entry(entry: &ExportEntry, role: Role) -> Result<Vec<(WalletDescriptor, Option<bool>)>> {
    let mut results = Vec::new();
    for paths in RangedDescriptor::parse_all(entry.text)? {
        let path_count = paths.len();
        ensure!(
            path_count <= 2 || role != Role::Deposit,
            "it has {path_count} paths, expected one for receiving and one for change"
        );
        for (index, descriptor) in paths.into_iter().enumerate() {
            let ExportEntry { used_count, min_count, .. } = *entry;
            let id = descriptor.compute_id();
            results.push((
                WalletDescriptor {
                    descriptor,
                    id,
                    role,
                    label: None,
                    lookahead: 0,
                    used_count,
                    min_count,
                },
                if path_count > 1 { Some(index > 0) } else { entry.is_change },
            ));
        }
    }
    Ok(results)
}

/// Reads `[LABEL=]DESCRIPTOR` or `[LABEL=]FILE`. Each descriptor gets `role` and the default lookahead, but
/// one for change never gets `deposit`.
pub fn read_descriptors(argument: &str, role: Role) -> Result<Vec<WalletDescriptor>> {
    refuse_private_keys(argument)?;
    let (label, source) = match argument.split_once('=').filter(|_| !Path::new(argument).exists()) {
        Some((label, source)) => (Some(check_label(label)?), source.trim()),
        None => (None, argument.trim()),
    };
    let text = if resembles_descriptor(source) { source.into() } else { read_export(source)? };
    refuse_private_keys(&text)?;
    let (json, mut entries): (Value, _) =
        (serde_json::from_str(&text).unwrap_or_default(), Vec::new());
    if json.is_null() {
        let start = text.trim_start_matches(|it: char| it == '[' || it.is_whitespace());
        ensure!(!start.starts_with('{'), "the file is no valid JSON");
        let lines = iter_content_lines(&text);
        entries.extend(lines.map(|text| ExportEntry { text, ..Default::default() }));
    } else {
        collect_entries(&json, None, &mut entries)?;
    }
    ensure!(!entries.is_empty(), "it holds no descriptor");
    let mut paths = Vec::new();
    for (number, entry) in (1..).zip(&entries) {
        let result = parse_entry(entry, role);
        paths.extend(if entries.len() > 1 {
            result.with_context(|| format!("descriptor {number}"))
        } else {
            result
        }?);
    }
    let has_receiving_path = paths.iter().any(|(it, _)| it.descriptor.find_branch() == Some(0));
    let assign_role = |(path, is_change): (WalletDescriptor, Option<bool>)| {
        let role = match is_change {
            _ if role != Role::Deposit => role,
            Some(true) => Role::Own,
            None if path.descriptor.find_branch() == Some(1) && has_receiving_path => Role::Own,
            None if path.descriptor.find_branch() == Some(1) => bail!(
                "its path ends in /1/*, which wallets use for change; give it as --own-descriptor, or if it does \
                 have deposit addresses, in a file as {{\"desc\": \"...\", \"internal\": false}}"
            ),
            Some(false) | None => role,
        };
        let lookahead =
            if role == Role::Deposit { DEFAULT_LOOKAHEAD } else { DEFAULT_OWN_LOOKAHEAD };
        Ok(WalletDescriptor { role, lookahead, label: label.clone(), ..path })
    };
    paths.into_iter().map(assign_role).collect()
}
