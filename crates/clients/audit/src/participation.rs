//! Counts each key's participation in a sequence of whole terms, in the memory of one term.

use std::{collections::BTreeMap, io::BufRead};

use pawl_certificate::{
    Bls, Certificate, Checkpoint, Committee, CommitteeRecord, Hash, PublicKey, SignerSet,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Exceeds a committee record of 1,024 members.
const MAX_LINE_BYTES: u64 = 1 << 20;
/// Certificates are verified in batches of this size.
const BATCH_SIZE: usize = 64;
const MAX_PENDING_COUNT: usize = 64 * BATCH_SIZE;

/// One line of an export. Each record precedes the certificates of its term.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ParticipationEntry {
    Committee(Box<CommitteeRecord>),
    Certificate(Box<Certificate>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct KeyParticipation {
    /// The terms in which the key had a seat.
    pub term_count: u64,
    /// Those in which it is credited (rule C8).
    pub credited_term_count: u64,
    /// The sum of its seats over those terms.
    pub credited_seat_count: u64,
    /// The certificates of the terms in which it had a seat.
    pub certificate_count: u64,
    /// Those whose `signers` include it. Another copy of a certificate may have other signers.
    pub signed_certificate_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ParticipationReport {
    pub chain_id: Hash,
    pub first_term: u64,
    pub last_term: u64,
    /// The last checkpoint of `last_term`. Reports with the same one and `first_term` credit the same.
    pub last_checkpoint_hash: Hash,
    pub keys: BTreeMap<PublicKey, KeyParticipation>,
}

/// The certificates of one term so far.
struct Term {
    committee: Committee,
    /// Their signatures are not yet verified.
    pending: Vec<Certificate>,
    /// Of the verified ones.
    checkpoint_hashes: Vec<Hash>,
    credited_members: SignerSet,
    signature_counts: Vec<u64>,
}

impl Term {
    fn new(committee: Committee) -> Self {
        let signature_counts = vec![0; committee.get_record().members.len()];
        let credited_members = SignerSet::default();
        Self {
            committee,
            pending: Vec::new(),
            checkpoint_hashes: Vec::new(),
            credited_members,
            signature_counts,
        }
    }

    /// Verifies and counts the pending certificates.
    fn count_pending(&mut self) -> Result<(), String> {
        let (scheme, committee) = (Bls::default(), &self.committee);
        let verify_batch = |batch: &[Certificate]| {
            Certificate::verify_batch(batch, &scheme, committee).map_err(|error| {
                let (first, last) = (&batch[0].checkpoint, &batch[batch.len() - 1].checkpoint);
                format!("certificates {} to {}: {error}", first.height, last.height)
            })
        };
        self.pending.par_chunks(BATCH_SIZE).try_for_each(verify_batch)?;
        for Certificate { checkpoint, checkpoint_hash, signers, .. } in self.pending.drain(..) {
            self.checkpoint_hashes.push(checkpoint_hash);
            signers.iter().for_each(|index| self.signature_counts[usize::from(index)] += 1);
            if let Some(it) =
                checkpoint.participation.filter(|it| committee.covers_height(it.height))
            {
                // Rule A16. The signers have checked this too, but a payment should not rest on their word.
                let hash = self
                    .checkpoint_hashes
                    .get((it.height - committee.get_record().first_height) as usize);
                if hash.is_none_or(|hash| {
                    committee.verify_aggregate(&scheme, &it.signers, hash, &it.signature).is_err()
                }) {
                    return Err(format!(
                        "checkpoint {} has an invalid participation",
                        checkpoint.height
                    ));
                }
                self.credited_members.extend(it.signers.iter());
            }
        }
        Ok(())
    }

    fn add_to_totals(&self, keys: &mut BTreeMap<PublicKey, KeyParticipation>) {
        let record = self.committee.get_record();
        for (index, member) in (0..).zip(&record.members) {
            let key = keys.entry(member.public_key).or_default();
            let is_credited = u64::from(self.credited_members.contains(index));
            key.term_count += 1;
            key.credited_term_count += is_credited;
            key.credited_seat_count += is_credited * u64::from(member.seats);
            key.certificate_count += record.last_height - record.first_height + 1;
            key.signed_certificate_count += self.signature_counts[usize::from(index)];
        }
    }
}

/// The invariant: the entries so far are one chain of parent hashes, in which each checkpoint names its
/// term's record. So one certificate of the trusted record authenticates all of them, earlier ones too.
struct Counter<'a> {
    trusted: &'a Committee,
    terms: (Option<u64>, Option<u64>),
    is_trusted: bool,
    term: Option<Term>,
    parent: Option<Checkpoint>,
    report: Option<ParticipationReport>,
}

impl Counter<'_> {
    fn add_committee(&mut self, record: CommitteeRecord) -> Result<(), String> {
        let committee = Committee::new(record).map_err(|error| error.to_string())?;
        if let Some(Term { committee: previous, .. }) = &self.term {
            committee.verify_succession(previous).map_err(|error| error.to_string())?;
            let last_height = previous.get_record().last_height;
            let handoff = self.parent.as_ref().filter(|parent| parent.height == last_height);
            if handoff.is_none_or(|it| it.next_committee_hash != committee.get_hash()) {
                return Err(format!("no certificate {last_height} hands off to this record"));
            }
        }
        self.term = Some(Term::new(committee));
        Ok(())
    }

    fn add_certificate(&mut self, certificate: Certificate) -> Result<(), String> {
        let term = self.term.as_mut().ok_or("expected a committee record first")?;
        let (checkpoint, record) = (certificate.checkpoint.clone(), term.committee.get_record());
        let CommitteeRecord { chain_id, term: number, first_height, last_height, .. } = *record;
        match &self.parent {
            Some(parent) => checkpoint.verify_parent(parent).map_err(|error| error.to_string())?,
            None if checkpoint.height == first_height => {}
            None => return Err(format!("expected certificate {first_height}, the term's first")),
        }
        self.is_trusted |= term.committee.get_hash() == self.trusted.get_hash();
        let (last_checkpoint_hash, is_last) =
            (certificate.checkpoint_hash, checkpoint.height == last_height);
        term.pending.push(certificate);
        if checkpoint.height >= last_height || term.pending.len() >= MAX_PENDING_COUNT {
            term.count_pending()?;
        }
        let (first_term, last_term) = self.terms;
        if is_last && (first_term.unwrap_or(0)..=last_term.unwrap_or(u64::MAX)).contains(&number) {
            let report = self.report.get_or_insert_with(|| ParticipationReport {
                chain_id,
                first_term: number,
                last_term: number,
                last_checkpoint_hash,
                keys: BTreeMap::new(),
            });
            (report.last_term, report.last_checkpoint_hash) = (number, last_checkpoint_hash);
            term.add_to_totals(&mut report.keys);
        }
        self.parent = Some(checkpoint);
        Ok(())
    }

    fn finish_report(mut self) -> Result<ParticipationReport, String> {
        self.term.as_mut().map_or(Ok(()), Term::count_pending)?;
        if !self.is_trusted {
            let term = self.trusted.get_record().term;
            return Err(format!(
                "it has no certificate of the trusted record, which is of term {term}"
            ));
        }
        let report = self.report.ok_or("it has no whole term of the requested range")?;
        let ParticipationReport { first_term, last_term, .. } = report;
        if (self.terms.0.unwrap_or(first_term), self.terms.1.unwrap_or(last_term))
            != (first_term, last_term)
        {
            return Err(format!(
                "of the requested terms, it has only {first_term} to {last_term} whole"
            ));
        }
        Ok(report)
    }
}

/// Verifies the export in `reader` against `trusted`, the record of any term in it. Counts the whole terms
/// from the first to the last of `terms`, each of which defaults to the export's own.
pub fn count_participation(
    trusted: &Committee,
    terms: (Option<u64>, Option<u64>),
    source: &str,
    mut reader: impl BufRead,
) -> Result<ParticipationReport, Refusal> {
    let mut counter =
        Counter { trusted, terms, is_trusted: false, term: None, parent: None, report: None };
    let mut line = String::new();
    for number in 1.. {
        line.clear();
        let location = format!("{source}, line {number}");
        let result = std::io::Read::take(&mut reader, MAX_LINE_BYTES).read_line(&mut line);
        if result.map_err(|error| Refusal::for_unreadable(&location, error))? == 0 {
            break;
        }
        if line.trim().is_empty() {
            continue;
        }
        let entry = serde_json::from_str(&line)
            .map_err(|error| Refusal::for_unreadable(&location, error))?;
        let result = match entry {
            ParticipationEntry::Committee(record) => counter.add_committee(*record),
            ParticipationEntry::Certificate(certificate) => counter.add_certificate(*certificate),
        };
        result.map_err(|reason| Refusal::for_invalid(&location, reason))?;
    }
    counter.finish_report().map_err(|reason| Refusal::for_invalid(source, reason))
}
