use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use pawl_certificate::{
    Bls, Certificate, Checkpoint, Committee, Hash, PublicKey, Signature, SignatureScheme,
    VerifyError,
};
use pawl_finality::{
    certificate_chain::{CertificateChain, DoubleSigners, Outcome},
    election::elect_next_committee,
};
use pawl_store::{PowerLossStore, Store};

use crate::fixture::{
    PARAMETERS, certify_checkpoint, create_child, create_committee, create_table, get_key,
};

#[derive(Default)]
struct CountingScheme {
    bls: Bls,
    pairing_count: AtomicU32,
}

impl SignatureScheme for CountingScheme {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        self.bls.verify_aggregate(keys, message, signature)
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.bls.aggregate_signatures(signatures)
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        self.bls.verify_possession(key, proof)
    }
}

struct Harness {
    store: Arc<PowerLossStore>,
    scheme: Arc<CountingScheme>,
    committee: Arc<Committee>,
    chain: CertificateChain,
}

impl Harness {
    fn new(amounts: &[u64]) -> Self {
        let (store, scheme) = (Arc::<PowerLossStore>::default(), Arc::<CountingScheme>::default());
        let committee = create_committee(amounts);
        let chain = CertificateChain::open(store.clone(), scheme.clone(), committee.clone());
        Self { store, scheme, committee, chain: chain.unwrap() }
    }

    fn reopen_chain(&mut self, store: Arc<dyn Store>) {
        let (scheme, committee) = (self.scheme.clone(), self.committee.clone());
        self.chain = CertificateChain::open(store, scheme, committee).unwrap();
    }

    fn add_certificate(&mut self, certificate: &Certificate) -> Outcome {
        self.chain.add_certificate(certificate.clone()).unwrap()
    }

    /// Offers `checkpoint` with the signature of member 0.
    fn add_checkpoint(&mut self, checkpoint: &Checkpoint) -> Outcome {
        self.add_certificate(&certify_checkpoint(checkpoint, &self.committee, 0..1))
    }
}

#[test]
fn weight_of_200_seats_fails_and_201_passes() {
    for (amounts, member_count) in [(&[1; 300][..], 200), (&[200, 1, 99], 1)] {
        let mut harness = Harness::new(amounts);
        let [own, conflicting] =
            [0, 1].map(|variant| create_child(harness.chain.get_newest(), variant));
        // Neither an append nor a conflict takes less than a quorum.
        for (checkpoint, expected) in [(own, Outcome::Appended), (conflicting, Outcome::Conflict)] {
            let light = certify_checkpoint(&checkpoint, &harness.committee, 0..member_count);
            let error = VerifyError::BelowQuorum { actual: 200, quorum: 201 };
            assert_eq!(harness.add_certificate(&light), Outcome::Invalid(error));
            let heavy = certify_checkpoint(&checkpoint, &harness.committee, 0..member_count + 1);
            assert_eq!(harness.add_certificate(&heavy), expected);
        }
    }
}

#[test]
fn known_and_verified_certificates_cost_no_pairing() {
    let mut harness = Harness::new(&[299, 1]);
    let first = create_child(harness.chain.get_newest(), 0);
    let second = create_child(&first, 0);
    for checkpoint in [&first, &second] {
        let certificate = certify_checkpoint(checkpoint, &harness.committee, 0..2);
        let verified = certificate.verify(&Bls::default(), &harness.committee).unwrap();
        assert_eq!(harness.chain.add_verified(verified), Ok(Outcome::Appended));
    }
    assert_eq!(harness.add_checkpoint(&first), Outcome::Known);
    assert_eq!(harness.add_checkpoint(&second), Outcome::Known);
    assert_eq!(harness.scheme.pairing_count.load(Ordering::Relaxed), 0);
    assert_eq!(harness.add_checkpoint(&create_child(&second, 0)), Outcome::Appended);
    assert_eq!(harness.scheme.pairing_count.load(Ordering::Relaxed), 1);
}

#[test]
fn later_certificate_proves_its_height_at_the_cost_of_one_pairing() {
    let mut harness = Harness::new(&[299, 1]);
    let second = create_child(&create_child(harness.chain.get_newest(), 0), 0);
    let forged = certify_checkpoint(&second, &harness.committee, 1..2);
    assert!(matches!(harness.add_certificate(&forged), Outcome::Invalid(_)));
    assert_eq!(harness.chain.get_proven_height(), 0);
    for _ in 0..3 {
        assert_eq!(harness.add_checkpoint(&second), Outcome::Ahead);
    }
    assert_eq!((harness.chain.get_proven_height(), harness.chain.get_newest().height), (2, 0));
    assert_eq!(harness.scheme.pairing_count.load(Ordering::Relaxed), 1);
}

#[test]
fn certificate_of_another_committee_or_genesis_is_invalid() {
    let mut harness = Harness::new(&[1]);
    let child = create_child(harness.chain.get_newest(), 0);
    let outsiders = create_committee(&[0, 1]);
    let forged = Checkpoint { committee_hash: outsiders.get_hash(), ..child.clone() };
    let forged = certify_checkpoint(&forged, &outsiders, 0..1);
    let verified = forged.clone().verify(&Bls::default(), &outsiders).unwrap();
    let outcomes = [
        harness.add_certificate(&forged),
        harness.chain.add_verified(verified).unwrap(),
        harness.add_checkpoint(&Checkpoint { parent_hash: Hash::ZERO, ..child.clone() }),
        harness.add_checkpoint(&Checkpoint { height: 0, ..child }),
    ];
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Invalid(_))), "{outcomes:?}");
    assert_eq!((harness.chain.get_newest().height, harness.chain.get_conflict()), (0, None));
}

#[test]
fn conflict_survives_power_loss_and_names_102_seats() {
    let mut harness = Harness::new(&[1; 300]);
    let committee = harness.committee.clone();
    let [own, conflicting] =
        [0, 1].map(|variant| create_child(harness.chain.get_newest(), variant));
    harness.add_certificate(&certify_checkpoint(&own, &committee, 0..201));

    // The child of the conflicting checkpoint proves a conflict, but not who caused it.
    let conflicting_child = certify_checkpoint(&create_child(&conflicting, 0), &committee, 99..300);
    assert_eq!(harness.add_certificate(&conflicting_child), Outcome::Conflict);
    let conflict = harness.chain.get_conflict().unwrap();
    assert_eq!(conflict.find_double_signers(), DoubleSigners::default());

    let conflicting = certify_checkpoint(&conflicting, &committee, 99..300);
    assert_eq!(harness.add_certificate(&conflicting), Outcome::Conflict);
    let synced = harness.store.get_synced_store();
    harness.reopen_chain(Arc::new(synced));
    let double_signers = harness.chain.get_conflict().unwrap().find_double_signers();
    let double_signer_keys =
        Vec::from_iter(double_signers.members.iter().map(|member| member.public_key));
    assert_eq!(
        (double_signers.seats, double_signer_keys),
        (102, Vec::from_iter((99..201).map(get_key)))
    );

    let own_child = certify_checkpoint(&create_child(&own, 0), &committee, 0..201);
    assert_eq!(harness.add_certificate(&own_child), Outcome::Conflict);
    assert_eq!(*harness.chain.get_newest(), own);
}

#[test]
fn handoff_accepts_only_the_named_committee() {
    let mut harness = Harness::new(&[1]);
    let elect_committee = |seed| {
        Arc::new(elect_next_committee(
            &harness.committee,
            &pawl_certificate::Announcement { version: 1, parameters: PARAMETERS },
            seed,
            &create_table(&[0, 1]),
        ))
    };
    let (next, impostor) = (elect_committee(Hash::ZERO), elect_committee(Hash([1; 32])));
    for height in 1..=4 {
        assert_eq!(harness.chain.add_committee(next.clone()), Ok(false));
        let mut checkpoint = create_child(harness.chain.get_newest(), 0);
        if height == 4 {
            checkpoint.next_committee_hash = next.get_hash();
        }
        assert_eq!(harness.add_checkpoint(&checkpoint), Outcome::Appended);
    }
    let fifth = certify_checkpoint(&create_child(harness.chain.get_newest(), 0), &next, 0..1);
    assert_eq!(harness.add_certificate(&fifth), Outcome::Ahead);
    assert_eq!(harness.chain.add_committee(impostor), Ok(false));
    harness.reopen_chain(harness.store.clone());
    assert!(harness.chain.is_committee_missing());
    assert_eq!(harness.chain.add_committee(next.clone()), Ok(true));
    harness.reopen_chain(harness.store.clone());
    assert_eq!(harness.add_certificate(&fifth), Outcome::Appended);

    let committees =
        [0, 4, 5, 9, u64::MAX].map(|height| harness.chain.get_committee(height).unwrap());
    let genesis = Some(harness.committee.clone());
    assert_eq!(committees, [genesis.clone(), genesis, Some(next), None, None]);
    let certificates = harness.chain.scan_certificates(4, 10).unwrap();
    assert_eq!(Vec::from_iter(certificates.iter().map(|each| each.checkpoint.height)), [4, 5]);

    // A conflict in a past term is checked against that term's committee.
    let old_conflicting = Checkpoint { round: 1, ..certificates[0].checkpoint.clone() };
    assert_eq!(harness.add_checkpoint(&old_conflicting), Outcome::Conflict);
}

/// Returns the certificates of heights 1 to `count`, by member 0.
fn certify_chain(harness: &Harness, count: usize) -> Vec<Certificate> {
    let first = create_child(harness.chain.get_newest(), 0);
    let checkpoints = std::iter::successors(Some(first), |parent| Some(create_child(parent, 0)));
    checkpoints.take(count).map(|it| certify_checkpoint(&it, &harness.committee, 0..1)).collect()
}

/// Returns the height of the last appended certificate.
fn append_certificates(
    harness: &mut Harness,
    certificates: &[Certificate],
) -> Result<Option<u64>, VerifyError> {
    let batch = harness.chain.create_batch(certificates).verify()?;
    let is_appended = harness.chain.append_batch(batch).unwrap() == Outcome::Appended;
    Ok(is_appended.then(|| harness.chain.get_newest().height))
}

#[test]
fn batch_is_dropped_if_the_chain_has_grown_since_its_creation() {
    let mut harness = Harness::new(&[299, 1]);
    let batch = harness.chain.create_batch(&certify_chain(&harness, 3));
    let conflicting = create_child(harness.chain.get_newest(), 1);
    assert_eq!(harness.add_checkpoint(&conflicting), Outcome::Appended);
    assert_eq!(harness.chain.append_batch(batch.verify().unwrap()), Ok(Outcome::Ahead));
    assert_eq!(harness.chain.get_newest(), &conflicting);
}

#[test]
fn batch_ends_at_a_gap_and_at_the_end_of_the_term() {
    let mut harness = Harness::new(&[299, 1]);
    let certificates = certify_chain(&harness, 6);
    let with_gap = [certificates[0].clone(), certificates[2].clone()];
    assert_eq!(append_certificates(&mut harness, &with_gap), Ok(Some(1)));
    assert_eq!(append_certificates(&mut harness, &certificates), Ok(None));
    assert_eq!(append_certificates(&mut harness, &certificates[1..]), Ok(Some(4)));
    harness.reopen_chain(harness.store.clone());
    assert_eq!(harness.chain.get_newest().height, 4);
    assert_eq!(harness.chain.scan_certificates(1, 10).unwrap(), certificates[..4]);
}

#[test]
fn batch_with_one_invalid_certificate_stores_none() {
    let mut harness = Harness::new(&[299, 1]);
    let valid = certify_chain(&harness, 3);
    let invalid_certificates = [
        Certificate { signature: valid[0].signature, ..valid[1].clone() },
        Certificate { checkpoint: valid[1].checkpoint.clone(), ..valid[0].clone() },
        certify_checkpoint(&valid[1].checkpoint, &harness.committee, 1..2),
    ];
    for invalid in invalid_certificates {
        let batch = [valid[0].clone(), invalid, valid[2].clone()];
        assert!(append_certificates(&mut harness, &batch).is_err());
        assert_eq!(harness.chain.get_newest().height, 0);
    }
}
