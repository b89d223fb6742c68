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
};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// The default numbers of addresses that are registered beyond a descriptor's last used one.
pub const DEFAULT_LOOKAHEAD: u32 = 10_000;
pub const DEFAULT_OWN_LOOKAHEAD: u32 = 1000;

/// One path of a wallet.
#[derive(Clone, Debug)]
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

/// Accepts the results of `listdescriptors` and of HWI's `getdescriptors`, the requests of
/// `importdescriptors` and `importmulti`, and an object with the member `descriptor`.
fn collect_entries<'a>(
    value: &'a Value,
    is_change: Option<bool>,
    entries: &mut Vec<ExportEntry<'a>>,
) -> Result<()> {
    if let Some(text) = value.as_str().or(value["desc"].as_str()).or(value["descriptor"].as_str()) {
        let next_index = value.get("next_index").unwrap_or(&value["next"]);
        let last_index = value["range"].get(1).unwrap_or(&value["range"]);
        entries.push(ExportEntry {
            text: text.trim(),
            is_change: value["internal"].as_bool().or(is_change),
            used_count: parse_index(next_index).context("next_index")?.unwrap_or(0),
            min_count: parse_index(last_index).context("range")?.map_or(0, |it| it + 1),
        });
    } else if let Some(elements) = value.as_array() {
        elements.iter().try_for_each(|it| collect_entries(it, is_change, entries))?;
    } else {
        for (name, is_change) in [
            ("result", None),
            ("descriptors", None),
            ("receive", Some(false)),
            ("internal", Some(true)),
        ] {
            value.get(name).map_or(Ok(()), |it| collect_entries(it, is_change, entries))?;
        }
    }
    Ok(())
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
        let lines = text.split(['\r', '\n']).map(|it| it.trim().trim_matches('"'));
        let lines = lines.filter(|it| !it.is_empty() && !it.starts_with('#'));
        entries.extend(lines.map(|text| ExportEntry { text, ..Default::default() }));
    }
    collect_entries(&json, None, &mut entries)?;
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
