//! Derives trust from one committee record, and refuses any evidence that it does not reach.

use std::collections::{BTreeMap, HashMap};

use pawl_certificate::{Bls, Certificate, Checkpoint, Committee, Hash, Seats};
use pawl_finality::sortition::verify_draw;
use rayon::prelude::*;

use crate::{
    Evidence, Finding, Refusal,
    input::{ParentEdge, Sourced},
};

/// Verifies all of `evidence`, in any order, and returns what it proves.
pub fn verify_evidence(trusted: &Committee, evidence: &Evidence) -> Result<Vec<Finding>, Refusal> {
    let mut audit = Audit {
        evidence,
        committees: vec![trusted],
        certified: BTreeMap::new(),
        findings: Vec::new(),
    };
    audit.verify_certificates()?;
    audit.verify_links()?;
    audit.verify_ancestry()?;
    audit.verify_committees()?;
    audit.verify_receipts()?;
    Ok(audit.findings)
}

struct Audit<'a> {
    evidence: &'a Evidence,
    /// The trusted record and its successors, in order of term.
    committees: Vec<&'a Committee>,
    /// One verified certificate per height.
    certified: BTreeMap<u64, &'a Sourced<Certificate>>,
    findings: Vec<Finding>,
}

fn refuse_certificate(entry: &Sourced<Certificate>, reason: impl std::fmt::Display) -> Refusal {
    let (source, certificate) = entry;
    Refusal::for_invalid(source, format!("certificate {}: {reason}", certificate.checkpoint.height))
}

impl<'a> Audit<'a> {
    /// Rules F9 and F12, one term at a time.
    fn verify_certificates(&mut self) -> Result<(), Refusal> {
        let mut certificates: Vec<_> = self.evidence.certificates.iter().collect();
        certificates.sort_by_key(|(_, certificate)| certificate.checkpoint.height);
        certificates.dedup_by_key(|entry| &entry.1);
        let (scheme, mut rest, mut committee) =
            (Bls::default(), &certificates[..], self.committees[0]);
        loop {
            let last_height = committee.get_record().last_height;
            let count = rest.partition_point(|entry| entry.1.checkpoint.height <= last_height);
            self.verify_term(&scheme, committee, &rest[..count])?;
            rest = &rest[count..];
            match (self.find_successor(committee), rest.first()) {
                (Ok(successor), _) => committee = successor,
                (Err(reason), Some(entry)) => return Err(refuse_certificate(entry, reason)),
                (Err(_), None) => return Ok(()),
            }
            let (term, committee_hash) = (committee.get_record().term, committee.get_hash());
            self.findings.push(Finding::Handoff { term, committee_hash });
            self.committees.push(committee);
        }
    }

    fn verify_term(
        &mut self,
        scheme: &Bls,
        committee: &Committee,
        entries: &[&'a Sourced<Certificate>],
    ) -> Result<(), Refusal> {
        let verify_entry = |entry: &&Sourced<Certificate>| {
            let result = entry.1.clone().verify(scheme, committee);
            let seats = result.and_then(|certificate| committee.count_seats(&certificate.signers));
            seats.map_err(|error| refuse_certificate(entry, error))
        };
        let weights: Vec<_> = entries.par_iter().map(verify_entry).collect();
        let weights = weights.into_iter().collect::<Result<Vec<_>, _>>()?;
        let previous_count = self.certified.len();
        for &entry in entries {
            let first = *self.certified.entry(entry.1.checkpoint.height).or_insert(entry);
            if first.1.checkpoint_hash != entry.1.checkpoint_hash {
                return Err(refuse_certificate(
                    entry,
                    describe_conflict(committee, first, &entry.1),
                ));
            }
        }
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            self.findings.push(Finding::Certificates {
                term: committee.get_record().term,
                count: self.certified.len() - previous_count,
                heights: (first.1.checkpoint.height, last.1.checkpoint.height),
                seats: weights.into_iter().fold(Seats::MAX, Seats::min),
                total_seats: committee.get_total_seats(),
            });
        }
        Ok(())
    }

    /// Returns the record that the last certificate of `committee` names, or what is missing.
    fn find_successor(&self, committee: &Committee) -> Result<&'a Committee, String> {
        let (term, last_height) = (committee.get_record().term, committee.get_record().last_height);
        let (_, certificate) = self.certified.get(&last_height).ok_or_else(|| {
            format!(
                "it is beyond term {term}, which ends at height {last_height}; the handoff needs \
                 certificate {last_height} and the next committee record"
            )
        })?;
        let hash = certificate.checkpoint.next_committee_hash;
        let mut records = self.evidence.committees.iter().map(|(_, record)| record);
        let successor = records.find(|record| record.get_hash() == hash).ok_or_else(|| {
            format!("certificate {last_height} hands off to the committee record {hash}, which is missing")
        })?;
        successor.verify_succession(committee).map_err(|error| error.to_string())?;
        Ok(successor)
    }

    fn iter_pairs(&self) -> impl Iterator<Item = (&'a Checkpoint, &'a Sourced<Certificate>)> {
        let earlier = self.certified.values().map(|entry| &entry.1.checkpoint);
        earlier.zip(self.certified.values().skip(1).copied())
    }

    /// Rule F10.
    fn verify_links(&mut self) -> Result<(), Refusal> {
        let trusted = self.committees[0];
        let genesis = Checkpoint::create_genesis(trusted.get_record().chain_id, trusted.get_hash());
        let first_pair = self.certified.get(&1).map(|entry| (&genesis, *entry));
        let mut count = 0;
        for (parent, entry) in self.iter_pairs().chain(first_pair) {
            if entry.1.checkpoint.height == parent.height + 1 {
                entry.1.checkpoint.verify_parent(parent).map_err(|error| {
                    refuse_certificate(
                        entry,
                        format!("it does not extend checkpoint {}: {error}", parent.height),
                    )
                })?;
                count += 1;
            }
        }
        self.findings.extend((count > 0).then_some(Finding::ParentLinks { count }));
        Ok(())
    }

    /// Rule F14.
    fn verify_ancestry(&mut self) -> Result<(), Refusal> {
        let headers = self.evidence.headers.iter();
        let mut unused: HashMap<Hash, &Sourced<ParentEdge>> =
            headers.map(|entry| (entry.1.hash, entry)).collect();
        let header_count = unused.len();
        if header_count == 0 {
            return Ok(());
        }
        // Walks down from `checkpoint` to `end_height`, and returns the first block without a header.
        let mut walk_parents = |checkpoint: &Checkpoint, end_height: u64| {
            let (mut hash, mut height) = (checkpoint.pivot_hash, checkpoint.pivot_height);
            while height > end_height
                && let Some((_, header)) = unused.get(&hash).copied()
                && header.height.is_none_or(|stated| stated == height)
            {
                unused.remove(&hash);
                (hash, height) = (header.parent_hash, height - 1);
            }
            (hash, height)
        };
        for (earlier, entry) in self.iter_pairs() {
            let (hash, height) = walk_parents(&entry.1.checkpoint, earlier.pivot_height);
            if height > earlier.pivot_height {
                let reason = format!(
                    "the header of its ancestor {hash} at pivot height {height} is missing"
                );
                return Err(refuse_certificate(entry, reason));
            }
            if hash != earlier.pivot_hash {
                let reason = format!(
                    "its pivot does not descend from that of checkpoint {}",
                    earlier.height
                );
                return Err(refuse_certificate(entry, reason));
            }
        }
        if let Some((_, first)) = self.certified.values().next() {
            walk_parents(&first.checkpoint, 0);
        }
        if let Some((hash, (source, header))) =
            unused.iter().min_by_key(|(hash, entry)| (entry.1.height, **hash))
        {
            let height = header.height.map(|it| format!(" at height {it}")).unwrap_or_default();
            let reason = format!("header {hash}{height} is not an ancestor of a certified pivot");
            return Err(Refusal::for_invalid(source, reason));
        }
        self.findings.push(Finding::Ancestry { header_count });
        Ok(())
    }

    /// Requires every offered record to be trusted, and repeats the draw of every stake table.
    fn verify_committees(&mut self) -> Result<(), Refusal> {
        for (source, committee) in &self.evidence.committees {
            if !self.committees.iter().any(|trusted| trusted.get_hash() == committee.get_hash()) {
                let term = committee.get_record().term;
                let reason =
                    format!("no certificate hands off to this committee record of term {term}");
                return Err(Refusal::for_invalid(source, reason));
            }
        }
        for (source, stake_table) in &self.evidence.stake_tables {
            let hash = stake_table.compute_hash();
            let has_table =
                |committee: &&&Committee| committee.get_record().stake_table_hash == hash;
            let mut committees = self.committees.iter().filter(has_table).peekable();
            if committees.peek().is_none() {
                let reason = format!("no trusted committee record has the stake_table_hash {hash}");
                return Err(Refusal::for_invalid(source, reason));
            }
            for committee in committees {
                let term = committee.get_record().term;
                verify_draw(committee, stake_table).map_err(|reason| {
                    Refusal::for_invalid(source, format!("the draw for term {term}: {reason}"))
                })?;
                let finding = match stake_table.sum_amounts() {
                    0 => Finding::EmptyStakeTable { term },
                    _ => Finding::Draw { term },
                };
                if !self.findings.contains(&finding) {
                    self.findings.push(finding);
                }
            }
        }
        Ok(())
    }

    /// Rules F11, F13, F20 and V9. The certificates without a history or recovery proof have been verified.
    fn verify_receipts(&mut self) -> Result<(), Refusal> {
        for (source, entry) in &self.evidence.entries {
            let checkpoint = &entry.certificate.checkpoint;
            let (height, count) = (checkpoint.height, entry.receipts.len());
            checkpoint.verify_receipts(&entry.receipts).map_err(|error| {
                Refusal::for_invalid(source, format!("checkpoint {height}: {error}"))
            })?;
            self.findings.extend((count > 0).then_some(Finding::Receipts { height, count }));
        }
        let (scheme, trusted) = (Bls::default(), self.committees[0]);
        for (source, proof) in &self.evidence.proofs {
            let (height, receipt) = (proof.certificate.checkpoint.height, proof.receipt.clone());
            proof.verify_past(&scheme, trusted).and_then(|()| proof.verify_path()).map_err(
                |error| {
                    Refusal::for_invalid(
                        source,
                        format!("deposit {}: {error}", receipt.transaction_hash),
                    )
                },
            )?;
            let chain_id = proof.certificate.checkpoint.chain_id;
            self.findings
                .extend(proof.recovery.is_some().then_some(Finding::Recovery { chain_id, height }));
            self.findings.push(Finding::Deposit { height, receipt });
        }
        Ok(())
    }
}

/// Rule F15. Names the members that signed two verified checkpoints of one height.
fn describe_conflict(
    committee: &Committee,
    first: &Sourced<Certificate>,
    second: &Certificate,
) -> String {
    let (source, first) = first;
    let (mut double_signer_seats, mut lines) = (0, String::new());
    for (index, member) in (0..).zip(&committee.get_record().members) {
        if first.signers.contains(index) && second.signers.contains(index) {
            double_signer_seats += member.seats;
            lines +=
                &format!("\n  member {index}, seats {}, key {}", member.seats, member.public_key);
        }
    }
    format!(
        "checkpoint {} conflicts with checkpoint {} in {source}; both certificates verify, and \
         {double_signer_seats} of {} seats signed both:{lines}",
        second.checkpoint_hash,
        first.checkpoint_hash,
        committee.get_total_seats(),
    )
}
