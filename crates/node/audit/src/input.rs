//! Reads the JSON that the RPC returns, and recognizes each object by its fields.

use std::{fs::File, io::Read, path::Path, sync::Arc};

use pawl_api::{CheckpointEntry, ConflictEvidence};
use pawl_certificate::{
    Certificate, Committee, CommitteeRecord, DepositProof, Hash, Header, SignerSet, StakeTable,
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    Refusal,
    strict_json::{UnambiguousValue, has_positional_fields},
};

const MAX_FILE_BYTES: u64 = 256 << 20;

/// An object and the name of the file that held it.
pub(crate) type Sourced<T> = (Arc<str>, T);

/// Everything that is offered for verification. None of it is trusted.
#[derive(Default)]
pub struct Evidence {
    /// Includes those within proofs, entries and conflicts.
    pub(crate) certificates: Vec<Sourced<Certificate>>,
    pub(crate) proofs: Vec<Sourced<DepositProof>>,
    pub(crate) entries: Vec<Sourced<CheckpointEntry>>,
    pub(crate) committees: Vec<Sourced<Committee>>,
    pub(crate) headers: Vec<Sourced<Header>>,
    pub(crate) stake_tables: Vec<Sourced<StakeTable>>,
}

/// Reads a file that holds exactly one committee record.
pub fn read_committee(path: &Path) -> Result<Committee, Refusal> {
    let mut evidence = Evidence::default();
    let object_count = evidence.add_file(path)?;
    match evidence.committees.pop() {
        Some((_, committee)) if object_count == 1 => Ok(committee),
        _ => Err(Refusal::for_unreadable(
            &path.display().to_string(),
            "expected exactly one committee record, as pawl_getCommittee returns it",
        )),
    }
}

impl Evidence {
    /// Adds the objects of a file, and returns their number.
    pub fn add_file(&mut self, path: &Path) -> Result<usize, Refusal> {
        let source = path.display().to_string();
        let refuse = |error| Refusal::for_unreadable(&source, error);
        let file = File::open(path).map_err(refuse)?;
        let mut text = String::new();
        let mut byte_count = file.metadata().map_err(refuse)?.len();
        if byte_count <= MAX_FILE_BYTES {
            byte_count =
                file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text).map_err(refuse)? as u64;
        }
        if byte_count > MAX_FILE_BYTES {
            let reason = format!("the file exceeds {MAX_FILE_BYTES} bytes; split it");
            return Err(Refusal::for_unreadable(&source, reason));
        }
        self.add_text(&source, &text)
    }

    /// Adds the objects in a sequence of JSON values, and returns their number. Each value is a
    /// result, a JSON-RPC response or notification, or an array of those.
    pub fn add_text(&mut self, source: &str, text: &str) -> Result<usize, Refusal> {
        let (source, mut object_count) = (Arc::<str>::from(source), 0);
        for value in
            serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}')).into_iter()
        {
            let UnambiguousValue(value) =
                value.map_err(|error| Refusal::for_unreadable(&source, error))?;
            object_count += self.add_value(&source, &value)?;
        }
        if object_count == 0 {
            return Err(Refusal::for_unreadable(&source, "there is nothing to verify"));
        }
        Ok(object_count)
    }

    fn add_value(&mut self, source: &Arc<str>, value: &Value) -> Result<usize, Refusal> {
        let has_field = |name| value.get(name).is_some_and(|field| !field.is_null());
        if let Value::Array(values) = value {
            return values.iter().map(|value| self.add_value(source, value)).sum();
        } else if let Some(result) = value.get("result").or(value.pointer("/params/result")) {
            return self.add_value(source, result);
        } else if has_field("error") {
            let reason = format!("it holds a JSON-RPC error: {}", value["error"]);
            return Err(Refusal::for_unreadable(source, reason));
        } else if has_field("checkpoints") {
            let fields = [&value["checkpoints"], &value["committee"]].into_iter();
            return fields
                .filter(|field| !field.is_null())
                .map(|field| self.add_value(source, field))
                .sum();
        }

        if has_field("receipt") || has_field("path") {
            let proof: DepositProof = parse_object(source, value)?;
            self.certificates.push((source.clone(), proof.certificate.clone()));
            self.proofs.push((source.clone(), proof));
        } else if has_field("receipts") {
            let entry: CheckpointEntry = parse_object(source, value)?;
            self.certificates.push((source.clone(), entry.certificate.clone()));
            self.entries.push((source.clone(), entry));
        } else if has_field("own") {
            let ConflictEvidence { own, other, committee } = parse_object(source, value)?;
            self.certificates.extend([(source.clone(), own), (source.clone(), other)]);
            self.add_committee(source, committee)?;
        } else if has_field("checkpoint") || has_field("signers") {
            self.certificates.push((source.clone(), parse_object(source, value)?));
        } else if has_field("members") {
            self.add_committee(source, parse_object(source, value)?)?;
        } else if has_field("entries") {
            self.stake_tables.push((source.clone(), parse_object(source, value)?));
        } else if has_field("transactions_root") {
            let header: Header = parse_object(source, value)?;
            let hash = header.compute_hash();
            if has_field("hash") && parse_object::<Hash>(source, &value["hash"])? != hash {
                let reason = format!("hash is {}, but the header's is {hash}", value["hash"]);
                return Err(Refusal::for_invalid(source, reason));
            }
            self.headers.push((source.clone(), header));
        } else {
            let reason = "expected a certificate, deposit proof, checkpoint with receipts, \
                          committee record, header, stake table or conflict";
            return Err(Refusal::for_unreadable(source, reason));
        }
        Ok(1)
    }

    fn add_committee(&mut self, source: &Arc<str>, record: CommitteeRecord) -> Result<(), Refusal> {
        let committee =
            Committee::new(record).map_err(|error| Refusal::for_invalid(source, error))?;
        self.committees.push((source.clone(), committee));
        Ok(())
    }
}

fn parse_object<T: DeserializeOwned + Serialize>(
    source: &str,
    value: &Value,
) -> Result<T, Refusal> {
    let object =
        serde_path_to_error::deserialize(value).map_err(|error| {
            match find_signer_error(value) {
                Some(reason) => Refusal::for_invalid(source, reason),
                None => Refusal::for_unreadable(source, error),
            }
        })?;
    if has_positional_fields(value, &serde_json::json!(object)) {
        return Err(Refusal::for_unreadable(source, "a structure is an array; expected an object"));
    }
    Ok(object)
}

/// Finds a `signers` list of numbers that is no set of member indexes. It is well-formed JSON
/// that makes a false claim, although a [`SignerSet`] cannot represent it.
fn find_signer_error(value: &Value) -> Option<String> {
    let check_list =
        |list: &Vec<Value>| match list.iter().map(Value::as_u64).collect::<Option<Vec<_>>>() {
            Some(indexes) => SignerSet::from_indexes(&indexes).err().map(|error| error.to_string()),
            None => {
                list.iter().all(Value::is_number).then(|| "a signer index is out of range".into())
            }
        };
    let own_error = value.get("signers").and_then(Value::as_array).and_then(check_list);
    own_error.or_else(|| value.as_object()?.values().find_map(find_signer_error))
}
