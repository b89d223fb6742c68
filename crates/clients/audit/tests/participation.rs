//! The participation report counts only what certificates prove.

use pawl_audit::{ParticipationEntry, ParticipationReport, Refusal, count_participation};
use pawl_certificate::{Checkpoint, Participation, SignerSet};
use pawl_fixtures::TestChain;

const TERM_LENGTH: u64 = 3;
/// Three whole terms, and one certificate of the fourth.
const LAST_HEIGHT: u64 = 3 * TERM_LENGTH + 1;

fn create_chain(name: &str) -> TestChain {
    let mut chain = TestChain::new(name, &[100; 5], TERM_LENGTH);
    (0..LAST_HEIGHT).for_each(|_| chain.append_checkpoint(Vec::new()));
    chain
}

fn select_members(indexes: &[u64]) -> SignerSet {
    SignerSet::from_indexes(indexes).unwrap()
}

/// Certifies the checkpoints of `chain` again, without member 0. In each term, the second checkpoint credits
/// members 0 to 2, and the third credits member 3 only in term 1. `edit` changes a checkpoint before it is signed.
fn export_chain(chain: &TestChain, edit: fn(&mut Checkpoint)) -> Vec<ParticipationEntry> {
    let (mut entries, mut parent_hash, mut first) = (Vec::new(), None, None);
    for height in 1..=LAST_HEIGHT {
        let (committee, mut checkpoint) =
            (chain.get_committee(height), chain.get_certificate(height).checkpoint);
        let record = committee.get_record();
        let create_participation = |indexes: &[u64]| {
            let signed =
                chain.sign_checkpoint(committee, select_members(indexes), first.clone().unwrap());
            Participation {
                height: record.first_height,
                signers: signed.signers,
                signature: signed.signature,
            }
        };
        checkpoint.parent_hash = parent_hash.unwrap_or(checkpoint.parent_hash);
        checkpoint.participation = match (record.term, height - record.first_height) {
            (_, 1) => Some(create_participation(&[0, 1, 2])),
            (1, 2) => Some(create_participation(&[3])),
            _ => None,
        };
        edit(&mut checkpoint);
        if height == record.first_height {
            first = Some(checkpoint.clone());
            entries.push(ParticipationEntry::Committee(Box::new(record.clone())));
        }
        let certificate =
            chain.sign_checkpoint(committee, select_members(&[1, 2, 3, 4]), checkpoint);
        parent_hash = Some(certificate.checkpoint_hash);
        entries.push(ParticipationEntry::Certificate(Box::new(certificate)));
    }
    entries
}

fn create_report(
    chain: &TestChain,
    trusted_term: usize,
    terms: (Option<u64>, Option<u64>),
    entries: &[ParticipationEntry],
) -> Result<ParticipationReport, Refusal> {
    let lines = entries.iter().map(|entry| serde_json::to_string(entry).unwrap() + "\r\n\n");
    count_participation(
        &chain.committees[trusted_term],
        terms,
        "export",
        String::from_iter(lines).as_bytes(),
    )
}

#[test]
fn credit_follows_the_checkpoints_and_not_the_signers_of_certificates() {
    let chain = create_chain("test");
    let entries = export_chain(&chain, |_| {});
    let report = create_report(&chain, 0, (None, None), &entries).unwrap();
    let rows = report.keys.values().map(|key| {
        (
            key.term_count,
            key.credited_term_count,
            key.certificate_count,
            key.signed_certificate_count,
        )
    });
    assert_eq!(
        Vec::from_iter(rows),
        [(3, 3, 9, 0), (3, 3, 9, 9), (3, 3, 9, 9), (3, 1, 9, 9), (3, 0, 9, 9)]
    );
    let seats = u64::from(chain.committees[1].get_record().members[3].seats);
    assert_eq!(report.keys.values().nth(3).unwrap().credited_seat_count, seats);
    // A later record gives the same report.
    assert_eq!(create_report(&chain, 3, (None, None), &entries).unwrap(), report);
    let report = create_report(&chain, 3, (Some(2), Some(2)), &entries).unwrap();
    assert_eq!(
        Vec::from_iter(report.keys.values().map(|key| key.credited_term_count)),
        [1, 1, 1, 0, 0]
    );
}

#[test]
fn export_with_any_entry_missing_or_replaced_is_refused() {
    let chain = create_chain("test");
    let (entries, others) =
        (export_chain(&chain, |_| {}), export_chain(&create_chain("other"), |_| {}));
    // The same committees have signed this history, whose first checkpoint differs.
    let variants = export_chain(&chain, |it| it.round += u32::from(it.height == 1));
    for index in 0..entries.len() {
        let mut shortened = entries.clone();
        shortened.remove(index);
        assert!(create_report(&chain, 3, (None, None), &shortened).is_err(), "{index}");
        let is_certificate = matches!(entries[index], ParticipationEntry::Certificate(_));
        for source in [&others].into_iter().chain(is_certificate.then_some(&variants)) {
            let mut replaced = entries.clone();
            replaced[index] = source[index].clone();
            assert!(create_report(&chain, 3, (None, None), &replaced).is_err(), "{index}");
        }
    }
    assert!(create_report(&chain, 3, (None, None), &others).is_err());
}

#[test]
fn added_signer_is_refused() {
    let chain = create_chain("test");
    for index in [1, export_chain(&chain, |_| {}).len() - 1] {
        let mut entries = export_chain(&chain, |_| {});
        let ParticipationEntry::Certificate(certificate) = &mut entries[index] else {
            unreachable!()
        };
        certificate.signers.insert(0);
        assert!(matches!(
            create_report(&chain, 0, (None, None), &entries),
            Err(Refusal::Invalid(_))
        ));
    }
    let entries = export_chain(&chain, |it| {
        it.participation.iter_mut().for_each(|it| _ = it.signers.insert(4))
    });
    let error = create_report(&chain, 0, (None, None), &entries).unwrap_err();
    assert!(error.to_string().contains("invalid participation"), "{error}");
}

#[test]
fn requested_term_that_is_not_whole_is_refused() {
    let chain = create_chain("test");
    let entries = export_chain(&chain, |_| {});
    assert!(create_report(&chain, 1, (None, Some(3)), &entries).is_err());
    let from_term_1 = &entries[1 + TERM_LENGTH as usize..];
    assert_eq!(create_report(&chain, 1, (None, None), from_term_1).unwrap().first_term, 1);
    assert!(create_report(&chain, 1, (Some(0), None), from_term_1).is_err());
}
