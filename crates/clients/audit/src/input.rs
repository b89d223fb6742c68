//! Reads the JSON that the RPC returns, and recognizes each object by its fields.

use std::{
    fs,
    io::{BufRead, Cursor, Read},
    path::Path,
    sync::Arc,
};

use pawl_api::{CheckpointEntry, ConflictEvidence};
use pawl_certificate::{
    BitcoinHeader, Certificate, Committee, CommitteeRecord, DepositProof, Hash, Header, MAX_SEATS,
    SignerSet, StakeTable,
};
use pawl_text_file::open_text_file;
use serde::de::DeserializeOwned;

use crate::{
    Refusal,
    duplicate_fields::check_duplicate_fields,
    object_kind::{ObjectKind, PAYMENT_FIELDS, classify_object},
    strict_json::StrictJson,
};

const MAX_FILE_BYTES: u64 = 256 << 20;
/// The start of a file that shows whether it is a bundle.
const PREFIX_BYTES: u64 = 32;
/// Arrays, responses and pages around an object. Each level scans its text again.
const MAX_NESTING_DEPTH: usize = 16;
/// The deepest `signers` list is that of `handoffs[i].certificate.checkpoint.participation`.
const MAX_SIGNERS_DEPTH: usize = 4;

/// An object and the name of the file that held it.
pub(crate) type Sourced<T> = (Arc<str>, T);

/// What a header of either work chain proves.
pub(crate) struct ParentEdge {
    pub hash: Hash,
    pub parent_hash: Hash,
    /// `None` if the header does not state it.
    pub height: Option<u64>,
}

/// Everything that is offered for verification. None of it is trusted.
#[derive(Default)]
pub struct Evidence {
    /// Includes those within proofs, entries and conflicts, except the subjects of history and recovery proofs.
    pub(crate) certificates: Vec<Sourced<Certificate>>,
    pub(crate) proofs: Vec<Sourced<DepositProof>>,
    pub(crate) entries: Vec<Sourced<CheckpointEntry>>,
    pub(crate) committees: Vec<Sourced<Committee>>,
    pub(crate) headers: Vec<Sourced<ParentEdge>>,
    pub(crate) stake_tables: Vec<Sourced<StakeTable>>,
    /// The number of [`PAYMENT_FIELDS`] in the JSON of these objects.
    payment_field_count: usize,
}

/// A file that is read once, so it may be a pipe.
pub struct InputFile {
    pub source: String,
    pub reader: Box<dyn BufRead>,
    /// Whether it starts with the header of a bundle.
    pub is_bundle: bool,
    /// Zero if it is not known.
    byte_count: u64,
}

impl InputFile {
    pub fn open(path: &Path) -> Result<Self, Refusal> {
        let source = path.display().to_string();
        let refuse = |error| Refusal::for_unreadable(&source, error);
        let (mut reader, mut prefix) = (open_text_file(path).map_err(refuse)?, Vec::new());
        reader.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix).map_err(refuse)?;
        let text = String::from_utf8_lossy(&prefix).into_owned();
        let mut reader = Cursor::new(prefix).chain(reader);
        reader.consume(if text.starts_with('\u{feff}') { '\u{feff}'.len_utf8() } else { 0 });
        Ok(Self {
            is_bundle: text.replace([' ', '\u{feff}'], "").starts_with(r#"{"bundle":"#),
            byte_count: fs::metadata(path).map_or(0, |metadata| metadata.len()),
            reader: Box::new(reader),
            source,
        })
    }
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
        self.add_input(InputFile::open(path)?)
    }

    /// As [`Self::add_file`].
    pub fn add_input(&mut self, file: InputFile) -> Result<usize, Refusal> {
        let InputFile { source, reader, mut byte_count, .. } = file;
        let refuse = |error| Refusal::for_unreadable(&source, error);
        let mut text = String::new();
        if byte_count <= MAX_FILE_BYTES {
            text.reserve_exact(byte_count as usize);
            byte_count =
                reader.take(MAX_FILE_BYTES + 1).read_to_string(&mut text).map_err(refuse)? as u64;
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
        let text = text.trim_start_matches('\u{feff}');
        let refuse = |error| Refusal::for_unreadable(&source, error);
        let expected_count =
            self.payment_field_count + check_duplicate_fields(text).map_err(refuse)?;
        for value in serde_json::Deserializer::from_str(text).into_iter() {
            object_count += self.add_value(&source, value.map_err(refuse)?, 0)?;
        }
        if object_count == 0 {
            return Err(Refusal::for_unreadable(&source, "there is nothing to verify"));
        }
        if self.payment_field_count != expected_count {
            let reason = format!(
                "one of the fields {PAYMENT_FIELDS:?} is outside a deposit proof, checkpoint or \
                 stake table, or in an unknown field, and cannot be verified"
            );
            return Err(Refusal::for_unreadable(&source, reason));
        }
        Ok(object_count)
    }

    fn add_value(
        &mut self,
        source: &Arc<str>,
        value: StrictJson,
        depth: usize,
    ) -> Result<usize, Refusal> {
        if depth > MAX_NESTING_DEPTH {
            let reason =
                format!("arrays and responses are nested beyond {MAX_NESTING_DEPTH} levels");
            return Err(Refusal::for_unreadable(source, reason));
        }
        let fields = value.list_fields();
        let get_field = |name: &str| fields.get(name).copied().filter(|field| !field.is_null());
        if value.is_array() {
            let mut object_count = 0;
            value.try_for_each_element(|element| {
                self.add_value(source, element, depth + 1).map(|count| object_count += count)
            })?;
            return Ok(object_count);
        }
        let kind = classify_object(&fields).map_err(|it| Refusal::for_unreadable(source, it))?;
        match kind {
            ObjectKind::Response => return self.add_value(source, fields["result"], depth + 1),
            ObjectKind::Notification => {
                return self.add_value(source, fields["params"].list_fields()["result"], depth + 1);
            }
            ObjectKind::Error => {
                let reason =
                    format!("it holds a JSON-RPC error: {:.1000}", fields["error"].get_text());
                return Err(Refusal::for_unreadable(source, reason.replace(char::is_control, " ")));
            }
            ObjectKind::Page => {
                let object_count = self.add_value(source, fields["checkpoints"], depth + 1)?;
                let Some(record) = get_field("committee") else { return Ok(object_count) };
                self.add_committee(source, parse_object(source, record)?)?;
                return Ok(object_count + 1);
            }
            ObjectKind::Proof => {
                let mut proof: DepositProof = parse_object(source, value)?;
                for handoff in std::mem::take(&mut proof.handoffs) {
                    self.certificates.push((source.clone(), handoff.certificate));
                    self.add_committee(source, handoff.committee)?;
                }
                let certificate = match &proof.history {
                    Some(history) => history.certificate.clone(),
                    None => proof.recovery.is_none().then(|| proof.certificate.clone()),
                };
                self.certificates
                    .extend(certificate.map(|certificate| (source.clone(), certificate)));
                self.proofs.push((source.clone(), proof));
                // `receipt`, with its `recipient` and `amount`.
                self.payment_field_count += 3;
            }
            ObjectKind::Entry => {
                let entry: CheckpointEntry = parse_object(source, value)?;
                self.certificates.push((source.clone(), entry.certificate.clone()));
                self.payment_field_count += 1 + 2 * entry.receipts.len();
                self.entries.push((source.clone(), entry));
            }
            ObjectKind::Conflict => {
                let ConflictEvidence { own, other, committee } = parse_object(source, value)?;
                self.certificates.extend([(source.clone(), own), (source.clone(), other)]);
                self.add_committee(source, committee)?;
            }
            ObjectKind::Certificate => {
                self.certificates.push((source.clone(), parse_object(source, value)?));
            }
            ObjectKind::Record => self.add_committee(source, parse_object(source, value)?)?,
            ObjectKind::StakeTable => {
                let table: StakeTable = parse_object(source, value)?;
                self.payment_field_count += table.entries.len();
                self.stake_tables.push((source.clone(), table));
            }
            ObjectKind::Header | ObjectKind::RawHeader => {
                let header = if kind == ObjectKind::Header {
                    let header: Header = parse_object(source, value)?;
                    let Header { parent_hash, height, .. } = header;
                    ParentEdge { hash: header.compute_hash(), parent_hash, height: Some(height) }
                } else {
                    let header: BitcoinHeader = parse_object(source, value)?;
                    let parent_hash = header.get_parent_hash();
                    ParentEdge { hash: header.compute_hash(), parent_hash, height: None }
                };
                let hash = header.hash;
                if let Some(field) = get_field("hash")
                    && let stated_hash = parse_object::<Hash>(source, field)?
                    && stated_hash != hash
                {
                    let reason = format!("hash is {stated_hash}, but the header's is {hash}");
                    return Err(Refusal::for_invalid(source, reason));
                }
                self.headers.push((source.clone(), header));
            }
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

pub(crate) fn parse_object<T: DeserializeOwned>(
    source: &str,
    value: StrictJson,
) -> Result<T, Refusal> {
    serde_path_to_error::deserialize(value).map_err(|error| match find_signer_error(value, 0) {
        Some(reason) => Refusal::for_invalid(source, reason),
        None => Refusal::for_unreadable(source, error),
    })
}

/// Finds a `signers` list of numbers that is no set of member indexes. It is well-formed JSON
/// that makes a false claim, although a [`SignerSet`] cannot represent it.
fn find_signer_error(value: StrictJson, depth: usize) -> Option<String> {
    let fields = value.list_fields();
    let list = fields.get("signers").filter(|list| list.is_array());
    let mut children = fields.values().filter(|_| depth < MAX_SIGNERS_DEPTH);
    let check_link = |link| find_signer_error(link, depth + 1).map_or(Ok(()), Err);
    // The arrays of a deposit proof and of its history proof.
    let links = ["handoffs", "descendants"].get(depth).and_then(|name| fields.get(*name));
    list.and_then(|list| check_signer_list(*list))
        .or_else(|| links.filter(|links| links.is_array())?.try_for_each_element(check_link).err())
        .or_else(|| children.find_map(|child| find_signer_error(*child, depth + 1)))
}

fn check_signer_list(list: StrictJson) -> Option<String> {
    let mut indexes = Vec::new();
    let add_index = |element: StrictJson| {
        let number: serde_json::Number = element.get_text().parse()?;
        // A longer list has an error among these elements.
        indexes.extend((indexes.len() <= MAX_SEATS as usize).then_some(number.as_u64()));
        serde_json::Result::Ok(())
    };
    list.try_for_each_element(add_index).ok()?;
    match indexes.into_iter().collect::<Option<Vec<_>>>() {
        Some(indexes) => SignerSet::from_indexes(&indexes).err().map(|error| error.to_string()),
        None => Some("a signer index is out of range, or not an integer".into()),
    }
}
