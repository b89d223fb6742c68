//! P2: every final checkpoint has a certificate of more than two thirds of the seats, which extends
//! the previous one and which an outsider can verify.

use std::collections::BTreeSet;

use super::{Facts, PromiseChecker};
use crate::{CertificateFacts, Promise::P2, Report};

pub(super) struct CertificateChecker;

impl PromiseChecker for CertificateChecker {
    fn check_history(&self, facts: &Facts, report: &mut Report) {
        for (&(height, checkpoint), certified) in &facts.checkpoints {
            let name = format!("checkpoint {checkpoint} at height {height}");
            if certified.variants.is_empty() {
                facts.report_gap(report, P2, format!("{name} is final without a certificate"));
            }
            for certificate in &certified.variants {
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
        return facts.report_gap(report, P2, format!("{name} names an unknown committee"));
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
            facts.report_gap(report, P2, format!("{name} lists key {key}, which did not sign it"));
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
        return;
    }
    let mut candidates = facts.iter_at_height(certificate.height - 1).flat_map(|it| &it.variants);
    let Some(first) = candidates.next() else {
        return facts.report_gap(report, P2, format!("{name} follows no certificate"));
    };
    let is_parent = |parent: &CertificateFacts| {
        parent.checkpoint == certificate.parent
            && parent.next_committee == certificate.committee
            // Only a checkpoint that opens a requirement may repeat its parent's pivot.
            && (parent.pivot != certificate.pivot || certificate.has_requirement && !parent.has_requirement)
    };
    if !is_parent(first) && !candidates.any(is_parent) {
        report.add_violation(P2, format!("{name} does not extend the previous certificate"));
    }
}
