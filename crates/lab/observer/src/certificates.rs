//! Certificates and committee records, as an outsider sees them.

use pawl_certificate::{Certificate, Committee, SignatureScheme};
use pawl_history::{CertificateFacts, CommitteeFacts, Id};

use crate::to_id;

pub fn describe_committee(committee: &Committee) -> CommitteeFacts {
    let record = committee.get_record();
    let members = record.members.iter().map(|it| (Id::from_bytes(&it.public_key.0), it.seats));
    let committee = to_id(&committee.get_hash());
    let confirmation_delay_ms = record.parameters.map(|it| it.confirmation_delay_ms);
    CommitteeFacts {
        committee,
        term: record.term,
        members: members.collect(),
        confirmation_delay_ms,
    }
}

/// Describes `certificate`, and verifies its signature with the keys of `committee`.
pub fn describe_certificate(
    scheme: &dyn SignatureScheme,
    certificate: &Certificate,
    committee: &Committee,
) -> CertificateFacts {
    let checkpoint = &certificate.checkpoint;
    CertificateFacts {
        height: checkpoint.height,
        checkpoint: to_id(&certificate.checkpoint_hash),
        parent: to_id(&checkpoint.parent_hash),
        pivot: to_id(&checkpoint.pivot_hash),
        committee: to_id(&checkpoint.committee_hash),
        next_committee: to_id(&checkpoint.next_committee_hash),
        required_block: checkpoint.required_block.as_ref().map(to_id),
        signers: certificate.signers.iter().collect(),
        is_signature_valid: verify_signature(scheme, certificate, committee),
    }
}

/// Does not call `Certificate::verify`, because that function is under test.
fn verify_signature(
    scheme: &dyn SignatureScheme,
    Certificate { checkpoint, checkpoint_hash, signers, signature }: &Certificate,
    committee: &Committee,
) -> bool {
    let members = &committee.get_record().members;
    let keys: Option<Vec<_>> =
        signers.iter().map(|index| Some(&members.get(usize::from(index))?.public_key)).collect();
    checkpoint.compute_hash() == *checkpoint_hash
        && checkpoint.committee_hash == committee.get_hash()
        && keys.is_some_and(|keys| scheme.verify_aggregate(&keys, &checkpoint_hash.0, signature))
}
