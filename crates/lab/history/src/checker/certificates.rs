//! P2: every final checkpoint has a certificate of more than two thirds of the seats, which extends
//! the previous one and which an outsider can verify.

use std::collections::BTreeSet;

use super::{Facts, PromiseChecker};
use crate::{CertificateFacts, Id, Omission, Promise::P2, Report};

pub(super) struct CertificateChecker;

impl PromiseChecker for CertificateChecker {
    fn check_history(&self, facts: &Facts, report: &mut Report) {
        for (&(height, checkpoint), certified) in &facts.checkpoints {
            let name = format!("checkpoint {checkpoint} at height {height}");
            if certified.variants.is_empty() {
                report.add_violation(P2, format!("{name} is final without a certificate"));
            }
            for certificate in &certified.variants {
                // The other checkers read only the first variant.
                let first = &certified.variants[0];
                let (signers, is_signature_valid) =
                    (first.signers.clone(), first.is_signature_valid);
                if *first != (CertificateFacts { signers, is_signature_valid, ..*certificate }) {
                    report.add_violation(P2, format!("{name} has two different contents"));
                }
                check_signers(facts, certificate, &name, report);
                check_parent(facts, certificate, &name, report);
            }
        }
    }
}

fn check_signers(facts: &Facts, certificate: &CertificateFacts, name: &str, report: &mut Report) {
    if !certificate.is_signature_valid {
        report.add_violation(P2, format!("an outsider cannot verify the certificate of {name}"));
    }
    let Some(committee) = facts.committees.get(&certificate.committee) else {
        return report.add_violation(P2, format!("{name} names an unknown committee"));
    };
    if certificate.height.saturating_sub(1).checked_div(facts.header.term_length)
        != Some(committee.term)
    {
        report.add_violation(P2, format!("{name} names the committee of term {}", committee.term));
    }
    let mut signed_seats = 0;
    for index in certificate.signers.iter().collect::<BTreeSet<_>>() {
        let Some(&(key, seats)) = committee.members.get(usize::from(*index)) else {
            return report.add_violation(P2, format!("{name} lists unknown signer {index}"));
        };
        signed_seats += u64::from(seats);
        if !facts.malicious_keys.contains(&key) && !facts.has_signed(key, certificate.checkpoint) {
            let omission = Omission::Signature { key, checkpoint: certificate.checkpoint };
            let message = format!("{name} lists key {key}, which did not sign it");
            facts.report_omission(report, P2, omission, message);
        }
    }
    let total_seats = u64::from(facts.header.seat_count);
    if 3 * signed_seats <= 2 * total_seats {
        let message = format!("{name} is certified by only {signed_seats} of {total_seats} seats");
        report.add_violation(P2, message);
    }
}

fn check_parent(facts: &Facts, certificate: &CertificateFacts, name: &str, report: &mut Report) {
    if certificate.height <= 1 {
        return check_pivot(facts, certificate, (facts.header.genesis_block, None), name, report);
    }
    let candidates = facts.iter_at_height(certificate.height - 1).flat_map(|it| &it.variants);
    let mut candidates = candidates.peekable();
    if candidates.peek().is_none() {
        return report.add_violation(P2, format!("{name} follows no certificate"));
    }
    let is_parent = |parent: &&CertificateFacts| {
        parent.checkpoint == certificate.parent && parent.next_committee == certificate.committee
    };
    match candidates.find(is_parent) {
        Some(parent) => {
            check_pivot(facts, certificate, (parent.pivot, parent.required_block), name, report)
        }
        None => {
            report.add_violation(P2, format!("{name} does not extend the previous certificate"))
        }
    }
}

/// Rules I5 and I9. The checker of P1 covers the ancestry of the two pivots.
fn check_pivot(
    facts: &Facts,
    &CertificateFacts { height, pivot, required_block, .. }: &CertificateFacts,
    (parent_pivot, parent_required_block): (Id, Option<Id>),
    name: &str,
    report: &mut Report,
) {
    if let Some(required) = required_block {
        if required == pivot {
            report.add_violation(P2, format!("{name} may not require block {required}"));
        }
        let describe = || format!("in {name}, required block");
        facts.require_descendant(report, P2, (required, pivot), describe);
        if let Some(open) = parent_required_block.filter(|open| *open != required) {
            facts.require_descendant(report, P2, (required, open), describe);
        }
    }
    if pivot != parent_pivot {
        return;
    }
    if required_block == parent_required_block {
        report.add_violation(P2, format!("{name} repeats pivot {pivot} and its requirement"));
    }
    if facts.credits.values().flatten().any(|credit| credit.checkpoint_height == height) {
        report.add_violation(P2, format!("{name} repeats pivot {pivot} and has a deposit"));
    }
}
