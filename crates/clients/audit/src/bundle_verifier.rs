//! Rule F23. Verifies a bundle line by line. Its memory grows only with the number of addresses.

use std::{
    collections::HashMap,
    io::{BufRead, Read},
    mem,
    sync::Arc,
};

use pawl_api::limits::MAX_RESPONSE_BYTES;
use pawl_bitcoin_types::{Network, map_script};
use pawl_certificate::{
    Bls, Checkpoint, Committee, CommitteeRecord, Hash, HistoryProof, VerifyError, merkle,
};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::{
    BUNDLE_VERSION, BundleCheckpoint, BundleDeposit, BundleHeader, BundleLine, BundleReport,
    HistoryLinks, Refusal, duplicate_fields::check_duplicate_fields, input::parse_object,
    strict_json::StrictJson,
};

/// No line exceeds the response of a node that it came from.
const MAX_LINE_BYTES: u64 = MAX_RESPONSE_BYTES as u64;
/// The lines that are parsed in parallel end at this size.
const BATCH_BYTES: usize = 1 << 20;
/// The certificates whose signatures are checked in parallel.
const MAX_QUEUED_CHECKPOINTS: usize = 64;

/// A checkpoint whose certificate has yet to be checked.
struct QueuedCheckpoint {
    line_number: u64,
    entry: Box<BundleCheckpoint>,
    committee: Arc<Committee>,
    earlier_record: Option<Arc<CommitteeRecord>>,
}

impl QueuedCheckpoint {
    fn verify(self, scheme: &Bls, trusted: &Committee) -> Result<(), String> {
        let BundleCheckpoint { certificate, history, recovery } = *self.entry;
        let result = match (history, recovery) {
            (None, None) => certificate.verify(scheme, &self.committee).map(drop),
            (None, Some(recovery)) => recovery.verify(trusted.get_record().chain_id, &certificate),
            (Some(links), None) => {
                let HistoryLinks { accumulator_path, descendants, certificate: descendant } = links;
                let record = self.earlier_record.ok_or("no earlier_committee precedes it")?;
                let committee = Arc::unwrap_or_clone(record);
                HistoryProof { committee, accumulator_path, descendants, certificate: descendant }
                    .verify(scheme, trusted, &certificate)
            }
            (Some(_), Some(_)) => return Err("it has both history and recovery".into()),
        };
        result.map_err(|error| error.to_string())
    }
}

pub struct BundleVerifier {
    source: String,
    line_number: u64,
    scheme: Bls,
    trusted: Arc<Committee>,
    /// The record that the last handoff has named.
    committee: Arc<Committee>,
    earlier_record: Option<Arc<CommitteeRecord>>,
    queue: Vec<QueuedCheckpoint>,
    /// The height of each chain's last checkpoint.
    last_heights: HashMap<Hash, u64>,
    /// The last checkpoint, and the index of its last deposit.
    position: Option<(Checkpoint, Option<u32>)>,
    deposit_count: u64,
    has_ended: bool,
    report: BundleReport,
}

/// Returns the network that `genesis`, the preimage of `chain_id`, names.
fn identify_network(genesis: &[String], chain_id: Hash) -> Result<Network, String> {
    let parts = genesis.iter().map(const_hex::decode).collect::<Result<Vec<_>, _>>();
    let bytes = parts.map_err(|error| format!("genesis: {error}"))?.concat();
    if Hash(Sha256::digest(&bytes).into()) != chain_id {
        return Err("genesis does not hash to the chain id".into());
    }
    Network::from_chain_id_preimage(&bytes)
        .ok_or("genesis is not that of a Bitcoin-family chain".into())
}

impl BundleVerifier {
    /// `source` names the bundle in errors.
    pub fn new(source: &str, trusted: &Committee, header: &BundleHeader) -> Result<Self, Refusal> {
        let BundleHeader { version, chain_id, period, ref genesis } = *header;
        if version != BUNDLE_VERSION {
            let reason = format!("the bundle has version {version}, expected {BUNDLE_VERSION}");
            return Err(Refusal::for_unreadable(source, reason));
        }
        let expected = trusted.get_record().chain_id;
        if chain_id != expected {
            let reason =
                format!("the bundle is of chain {chain_id}, and the trusted record of {expected}");
            return Err(Refusal::for_invalid(source, reason));
        }
        let network =
            (!genesis.is_empty()).then(|| identify_network(genesis, chain_id)).transpose();
        let network = network.map_err(|reason| Refusal::for_invalid(source, reason))?;
        let trusted = Arc::new(trusted.clone());
        Ok(Self {
            source: source.into(),
            line_number: 1,
            scheme: Bls::default(),
            committee: trusted.clone(),
            trusted,
            earlier_record: None,
            queue: Vec::new(),
            last_heights: HashMap::new(),
            position: None,
            deposit_count: 0,
            has_ended: false,
            report: BundleReport {
                chain_id,
                network,
                period,
                totals: HashMap::new(),
                has_used_keys: false,
            },
        })
    }

    /// Returns the record that the last handoff has named, or else the trusted one.
    pub fn get_committee(&self) -> &CommitteeRecord {
        self.committee.get_record()
    }

    fn refuse_line(&self, line_number: u64, reason: String) -> Refusal {
        Refusal::for_invalid(&self.source, format!("line {line_number}: {reason}"))
    }

    /// Takes the next line. A false certificate may be refused by a later call.
    pub fn add_line(&mut self, line: BundleLine) -> Result<(), Refusal> {
        self.line_number += 1;
        let result = self.apply_line(line);
        if result.is_err() || self.queue.len() == MAX_QUEUED_CHECKPOINTS {
            self.verify_queue()?;
        }
        result.map_err(|reason| self.refuse_line(self.line_number, reason))
    }

    fn apply_line(&mut self, line: BundleLine) -> Result<(), String> {
        match line {
            _ if self.has_ended => return Err("it follows the end of the bundle".into()),
            BundleLine::Bundle(_) => return Err("it starts a second bundle".into()),
            BundleLine::Handoff(handoff) => {
                let result = handoff.verify(&self.scheme, &self.committee);
                self.committee = result.map_err(|error| self.explain_term(error))?.into();
            }
            BundleLine::EarlierCommittee(record) => self.earlier_record = Some(record.into()),
            BundleLine::Checkpoint(entry) => self.add_checkpoint(entry)?,
            BundleLine::Deposit(deposit) => {
                let hash = deposit.receipt.transaction_hash;
                self.add_deposit(deposit).map_err(|reason| format!("deposit {hash}: {reason}"))?;
            }
            BundleLine::End(end) if end.deposit_count == self.deposit_count => {
                self.has_ended = true
            }
            BundleLine::End(end) => {
                let (actual, expected) = (self.deposit_count, end.deposit_count);
                return Err(format!("the bundle has {actual} deposits, expected {expected}"));
            }
        }
        Ok(())
    }

    fn explain_term(&self, error: VerifyError) -> String {
        let term = self.get_committee().term;
        format!(
            "{error}, for the record of term {term}; a bundle verifies with the --committee of its export"
        )
    }

    fn add_checkpoint(&mut self, entry: Box<BundleCheckpoint>) -> Result<(), String> {
        let checkpoint = &entry.certificate.checkpoint;
        let (height, period) = (checkpoint.height, self.report.period);
        if !period.contains(self.report.chain_id, checkpoint) {
            return Err(format!("checkpoint {height} is outside the period: {period}"));
        }
        if let Some(last_height) = self.last_heights.insert(checkpoint.chain_id, height)
            && last_height >= height
        {
            return Err(format!(
                "checkpoint {height} is repeated or out of order, after checkpoint {last_height}"
            ));
        }
        self.report.has_used_keys |= entry.recovery.is_none()
            && entry.history.as_ref().is_none_or(|links| links.certificate.is_some());
        self.position = Some((checkpoint.clone(), None));
        self.queue.push(QueuedCheckpoint {
            line_number: self.line_number,
            entry,
            committee: self.committee.clone(),
            earlier_record: self.earlier_record.clone(),
        });
        Ok(())
    }

    fn add_deposit(&mut self, deposit: BundleDeposit) -> Result<(), String> {
        let BundleDeposit { address, receipt, index, path } = deposit;
        let (checkpoint, last_index) = self.position.as_mut().ok_or("no checkpoint precedes it")?;
        let root =
            merkle::fold_path(receipt.compute_hash(), index, checkpoint.receipt_count, &path);
        if root != Some(checkpoint.receipts_root) {
            return Err(VerifyError::InvalidPath.to_string());
        }
        if last_index.replace(index) >= Some(index) {
            return Err("it is repeated or out of order".into());
        }
        let total = self.report.totals.entry(receipt.recipient).or_default();
        match (self.report.network, address) {
            (None, None) if receipt.output_index.is_none() => {}
            (None, _) => {
                return Err("the first line lacks the genesis, which names the network".into());
            }
            (Some(network), Some(text)) if total.address.as_deref() != Some(&text) => {
                let script =
                    network.parse_address(&text).map_err(|error| format!("address: {error}"))?;
                if map_script(&script) != receipt.recipient {
                    return Err(format!("the address {text} is not its recipient"));
                }
                total.address = network.format_address(&script).map(Into::into);
            }
            (Some(_), _) => {}
        }
        total.deposit_count += 1;
        total.amount += u128::from(receipt.amount.0);
        self.deposit_count += 1;
        Ok(())
    }

    fn verify_queue(&mut self) -> Result<(), Refusal> {
        let refusal = mem::take(&mut self.queue).into_par_iter().find_map_first(|queued| {
            let (line_number, height) =
                (queued.line_number, queued.entry.certificate.checkpoint.height);
            let reason = queued.verify(&self.scheme, &self.trusted).err()?;
            let advice = "a bundle verifies only with the --committee of its export";
            Some(self.refuse_line(line_number, format!("checkpoint {height}: {reason}; {advice}")))
        });
        refusal.map_or(Ok(()), Err)
    }

    /// Call it after the last line.
    pub fn finish(mut self) -> Result<BundleReport, Refusal> {
        self.verify_queue()?;
        match self.has_ended {
            true => Ok(self.report),
            false => Err(report_truncation(&self.source, self.line_number)),
        }
    }
}

fn report_truncation(source: &str, line_number: u64) -> Refusal {
    Refusal::for_invalid(
        source,
        format!("the bundle is truncated at line {line_number}, and lacks its end"),
    )
}

/// Applies rule F3, so that no other parser finds another amount in `text`.
fn parse_line(source: &str, line_number: u64, text: &str) -> Result<BundleLine, Refusal> {
    let line_source = format!("{source}: line {line_number}");
    let refuse = |reason: &dyn std::fmt::Display| Refusal::for_unreadable(&line_source, reason);
    let value: StrictJson = serde_json::from_str(text).map_err(|error| match error.is_eof() {
        true if !text.ends_with('\n') => report_truncation(source, line_number),
        _ => refuse(&error),
    })?;
    let payment_field_count = check_duplicate_fields(text).map_err(|error| refuse(&error))?;
    let fields = Vec::from_iter(value.list_fields());
    let [(name, value)] = &fields[..] else {
        return Err(refuse(&"expected an object with one field"));
    };
    let line = match name.as_str() {
        "bundle" => BundleLine::Bundle(parse_object(&line_source, *value)?),
        "handoff" => BundleLine::Handoff(parse_object(&line_source, *value)?),
        "earlier_committee" => BundleLine::EarlierCommittee(parse_object(&line_source, *value)?),
        "checkpoint" => BundleLine::Checkpoint(parse_object(&line_source, *value)?),
        "deposit" => BundleLine::Deposit(parse_object(&line_source, *value)?),
        "end" => BundleLine::End(parse_object(&line_source, *value)?),
        _ => return Err(refuse(&format_args!("{name:?} is no line of a bundle"))),
    };
    // `receipt`, with its `recipient` and `amount`.
    if payment_field_count != if matches!(line, BundleLine::Deposit(_)) { 3 } else { 0 } {
        return Err(refuse(&"it has a receipt, recipient or amount that no proof covers"));
    }
    Ok(line)
}

/// Returns the next lines of `reader`, or none at its end.
fn read_lines(reader: &mut impl BufRead) -> std::io::Result<Vec<String>> {
    let (mut lines, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES {
        let mut line = String::new();
        match reader.take(MAX_LINE_BYTES + 1).read_line(&mut line)? as u64 {
            0 => break,
            1..=MAX_LINE_BYTES => byte_count += line.len(),
            _ => {
                return Err(std::io::Error::other(format!(
                    "a line exceeds {MAX_LINE_BYTES} bytes"
                )));
            }
        }
        lines.push(line);
    }
    Ok(lines)
}

/// Verifies the bundle in `reader`, whose name is `source`.
pub fn verify_bundle(
    source: &str,
    trusted: &Committee,
    mut reader: impl BufRead,
) -> Result<BundleReport, Refusal> {
    let (mut verifier, mut line_count) = (None::<BundleVerifier>, 0);
    while let texts @ [_, ..] =
        &read_lines(&mut reader).map_err(|error| Refusal::for_unreadable(source, error))?[..]
    {
        let parse_text = |(index, text): (usize, &String)| {
            (!text.trim().is_empty())
                .then(|| parse_line(source, line_count + 1 + index as u64, text))
        };
        let lines: Vec<_> = texts.par_iter().enumerate().map(parse_text).collect();
        line_count += texts.len() as u64;
        for line in lines {
            match (&mut verifier, line.transpose()?) {
                (Some(verifier), Some(line)) => verifier.add_line(line)?,
                (Some(verifier), None) => verifier.line_number += 1,
                (None, Some(BundleLine::Bundle(header))) => {
                    verifier = Some(BundleVerifier::new(source, trusted, &header)?)
                }
                (None, _) => {
                    return Err(Refusal::for_unreadable(source, "line 1 is no header of a bundle"));
                }
            }
        }
    }
    verifier.ok_or_else(|| report_truncation(source, 0))?.finish()
}
