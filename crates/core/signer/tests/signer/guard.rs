//! The guard's refusals, whatever its caller asks, with real signatures and a restart before each request.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_certificate::{
    Bls, Certificate, Checkpoint, Committee, CommitteeRecord, Hash, Member, PublicKey, Signature,
    SignatureScheme, SignerSet, VerifyError,
};
use pawl_signer::{
    BlsSecretKey, GuardClient, GuardError, GuardEvent, GuardServer, GuardStore, Phase, Quorum,
    SecretKey, SignRequest, Signer, Statement, TransferError, VerifiedQuorum, Vote, export_guard,
    import_guard,
};
use pawl_store::{StoreError, StoreResult};

const CHAIN_ID: Hash = Hash([7; 32]);

#[derive(Clone, Default)]
struct Disk {
    record: Arc<Mutex<Option<Vec<u8>>>>,
    is_full: bool,
}

impl GuardStore for Disk {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.record.lock().unwrap().clone())
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        if std::mem::take(&mut self.is_full) {
            return Err(StoreError::io("the guard", "disk full"));
        }
        *self.record.lock().unwrap() = Some(record.to_vec());
        Ok(())
    }
}

/// Members with 200, 1 and 99 seats. The last is under test.
struct Fixture {
    keys: Vec<BlsSecretKey>,
    committee: Committee,
    disk: Disk,
}

impl Fixture {
    fn new() -> Self {
        let mut keys = Vec::from([1, 2, 3].map(|seed| BlsSecretKey::from_seed(&[seed; 32])));
        keys.sort_by_key(SecretKey::get_public_key);
        let members = keys.iter().zip([200, 1, 99]);
        let record = CommitteeRecord {
            version: 1,
            chain_id: CHAIN_ID,
            term: 0,
            first_height: 1,
            last_height: 10,
            members: members
                .map(|(key, seats)| Member { public_key: key.get_public_key(), seats })
                .collect(),
            seat_holders: [vec![0; 200], vec![1], vec![2; 99]].concat(),
            cohort_size: 50,
            seed: CHAIN_ID,
            stake_table_hash: Hash::ZERO,
            ..CommitteeRecord::default()
        };
        let mut disk = Disk::default();
        disk.save_record(&Signer::create_guard_record(&keys[2].get_public_key())).unwrap();
        Self { keys, committee: Committee::new(record).unwrap(), disk }
    }

    fn get_key(&self) -> PublicKey {
        self.keys[2].get_public_key()
    }

    fn open_signer(&self) -> Signer {
        Signer::open(Arc::new(self.keys[2].clone()), Box::new(self.disk.clone()), CHAIN_ID).unwrap()
    }

    /// Returns a checkpoint at `height` whose ancestors all have `variant` 0.
    fn create_checkpoint(&self, height: u64, variant: u32) -> Checkpoint {
        if height == 0 {
            return Checkpoint::create_genesis(CHAIN_ID, self.committee.get_hash());
        }
        let parent = self.create_checkpoint(height - 1, 0);
        Checkpoint { height, parent_hash: parent.compute_hash(), block_count: variant, ..parent }
    }

    fn aggregate_signatures(&self, member_count: u16, message: Hash) -> (SignerSet, Signature) {
        let keys = &self.keys[..member_count.into()];
        let signatures: Vec<_> = keys.iter().map(|key| key.sign_message(&message.0)).collect();
        ((0..member_count).collect(), Bls::default().aggregate_signatures(&signatures).unwrap())
    }

    fn verify_quorum(
        &self,
        member_count: u16,
        statement: Statement,
    ) -> Result<VerifiedQuorum, VerifyError> {
        let (signers, signature) =
            self.aggregate_signatures(member_count, statement.compute_signing_hash(&CHAIN_ID));
        Quorum { statement, signers, signature }.verify(&Bls::default(), &self.committee)
    }

    fn create_quorum(&self, phase: Phase, round: u32, checkpoint: &Checkpoint) -> VerifiedQuorum {
        self.verify_quorum(2, Statement::for_checkpoint(phase, round, checkpoint)).unwrap()
    }

    fn create_certificate(&self, height: u64, variant: u32) -> Option<Certificate> {
        let checkpoint = self.create_checkpoint(height, variant);
        let checkpoint_hash = checkpoint.compute_hash();
        let (signers, signature) = self.aggregate_signatures(2, checkpoint_hash);
        (height > 0).then_some(Certificate { checkpoint, checkpoint_hash, signers, signature })
    }

    fn sign_prepare(
        &self,
        height: u64,
        round: u32,
        variant: u32,
        prepared_round: Option<u32>,
    ) -> Result<Vote, GuardError> {
        let (parent, checkpoint) =
            (self.create_certificate(height - 1, 0), self.create_checkpoint(height, variant));
        let quorum =
            prepared_round.map(|round| self.create_quorum(Phase::Prepare, round, &checkpoint));
        self.open_signer().sign_prepare(parent.as_ref(), &checkpoint, round, quorum.as_ref(), None)
    }

    fn sign_commit(&self, height: u64, round: u32, variant: u32) -> Result<Vote, GuardError> {
        let (parent, checkpoint) =
            (self.create_certificate(height - 1, 0), self.create_checkpoint(height, variant));
        let quorum = self.create_quorum(Phase::Prepare, round, &checkpoint);
        self.open_signer().sign_commit(parent.as_ref(), &checkpoint, &quorum)
    }

    fn sign_checkpoint(&self, height: u64, variant: u32) -> Result<Signature, GuardError> {
        let (parent, checkpoint) =
            (self.create_certificate(height - 1, 0), self.create_checkpoint(height, variant));
        let quorum = self.create_quorum(Phase::Commit, variant, &checkpoint);
        self.open_signer().sign_checkpoint(parent.as_ref(), &checkpoint, &quorum)
    }

    fn sign_participation(&self, height: u64, variant: u32) -> Result<Signature, GuardError> {
        let certificate = self.create_certificate(height, variant).unwrap();
        let certificate = certificate.verify(&Bls::default(), &self.committee).unwrap();
        self.open_signer().sign_participation(&certificate, &self.committee)
    }
}

#[test]
fn quorum_that_the_guard_accepts_needs_201_seats() {
    let fixture = Fixture::new();
    for phase in [Phase::Prepare, Phase::Commit, Phase::Timeout] {
        let statement = Statement::for_checkpoint(phase, 0, &fixture.create_checkpoint(1, 0));
        assert_eq!(
            fixture.verify_quorum(1, statement),
            Err(VerifyError::BelowQuorum { actual: 200, quorum: 201 })
        );
        assert!(fixture.verify_quorum(2, statement).is_ok());
    }
}

#[test]
fn one_checkpoint_is_signed_per_height_even_on_two_commit_quorums() {
    let fixture = Fixture::new();
    let signature = fixture.sign_checkpoint(2, 0).unwrap();
    assert_eq!(fixture.sign_checkpoint(2, 1), Err(GuardError::Conflicting));
    assert_eq!(fixture.sign_checkpoint(2, 0), Ok(signature));
    fixture.sign_prepare(3, 0, 0, None).unwrap();
    assert_eq!(fixture.sign_checkpoint(2, 1), Err(GuardError::Outdated));
}

#[test]
fn participation_never_contradicts_a_sign_signature() {
    let fixture = Fixture::new();
    fixture.sign_checkpoint(1, 1).unwrap();
    fixture.sign_checkpoint(2, 0).unwrap();
    assert_eq!(fixture.sign_participation(1, 0), Err(GuardError::Conflicting));
    assert_eq!(fixture.sign_participation(2, 0), Err(GuardError::WrongQuorum));
    assert!(fixture.sign_participation(1, 1).is_ok());

    let fixture = Fixture::new();
    fixture.sign_participation(1, 0).unwrap();
    assert_eq!(fixture.sign_checkpoint(1, 1), Err(GuardError::Conflicting));
}

#[test]
fn votes_ascend_and_only_repeat_unchanged() {
    let fixture = Fixture::new();
    let vote = fixture.sign_prepare(2, 3, 0, None);
    assert_eq!(fixture.sign_prepare(2, 3, 1, None), Err(GuardError::Conflicting));
    assert_eq!(fixture.sign_prepare(2, 2, 0, None), Err(GuardError::Outdated));
    assert_eq!(fixture.sign_prepare(1, 9, 0, None), Err(GuardError::Outdated));
    assert_eq!(fixture.sign_commit(2, 2, 0), Err(GuardError::Outdated));
    assert_eq!(fixture.sign_prepare(2, 3, 0, None), Ok(vote.unwrap()));
    let vote = fixture.sign_commit(2, 4, 1);
    assert_eq!(fixture.sign_commit(2, 4, 0), Err(GuardError::Conflicting));
    assert_eq!(fixture.sign_prepare(2, 4, 1, None), Err(GuardError::Outdated));
    assert_eq!(fixture.sign_commit(2, 4, 1), Ok(vote.unwrap()));
}

#[test]
fn lock_yields_only_to_a_later_prepare_quorum() {
    let fixture = Fixture::new();
    fixture.sign_commit(1, 2, 0).unwrap();
    for prepared_round in [None, Some(1), Some(2)] {
        assert_eq!(fixture.sign_prepare(1, 5, 1, prepared_round), Err(GuardError::Locked(2)));
    }
    assert_eq!(fixture.sign_prepare(1, 5, 1, Some(6)), Err(GuardError::WrongQuorum));
    assert!(fixture.sign_prepare(1, 4, 0, None).is_ok());
    assert!(fixture.sign_prepare(1, 5, 1, Some(3)).is_ok());
    assert!(fixture.sign_prepare(2, 0, 2, None).is_ok());
}

#[test]
fn quorum_or_parent_for_something_else_is_refused() {
    let fixture = Fixture::new();
    let mut signer = fixture.open_signer();
    let [first, other] = [0, 1].map(|variant| fixture.create_checkpoint(1, variant));
    let [prepare, commit] =
        [Phase::Prepare, Phase::Commit].map(|phase| fixture.create_quorum(phase, 0, &first));
    assert_eq!(signer.sign_checkpoint(None, &first, &prepare), Err(GuardError::WrongQuorum));
    assert_eq!(signer.sign_checkpoint(None, &other, &commit), Err(GuardError::WrongQuorum));
    assert_eq!(signer.sign_commit(None, &first, &commit), Err(GuardError::WrongQuorum));
    assert_eq!(signer.sign_commit(None, &other, &prepare), Err(GuardError::WrongQuorum));
    assert_eq!(
        signer.sign_prepare(None, &other, 1, Some(&prepare), None),
        Err(GuardError::WrongQuorum)
    );
    for parent in [None, fixture.create_certificate(1, 1), fixture.create_certificate(2, 0)] {
        let result =
            signer.sign_prepare(parent.as_ref(), &fixture.create_checkpoint(2, 0), 0, None, None);
        assert_eq!(result, Err(GuardError::WrongParent));
    }
}

#[test]
fn one_failed_write_ends_all_voting_in_the_process() {
    let mut fixture = Fixture::new();
    fixture.disk.is_full = true;
    let (mut signer, checkpoint) = (fixture.open_signer(), fixture.create_checkpoint(1, 0));
    let failure = signer.sign_prepare(None, &checkpoint, 0, None, None).unwrap_err();
    assert!(failure.to_string().contains("disk full"));
    let quorum = fixture.create_quorum(Phase::Commit, 0, &checkpoint);
    assert_eq!(signer.sign_prepare(None, &checkpoint, 0, None, None), Err(failure.clone()));
    assert_eq!(signer.sign_checkpoint(None, &checkpoint, &quorum), Err(failure.clone()));
    assert_eq!(signer.sign_timeout(1, 0), Err(failure.clone()));
    assert_eq!(signer.prove_vrf(1), Err(failure.clone()));
    assert_eq!(signer.recover_guard(None), Err(failure));
}

#[test]
fn recovered_guard_allows_only_sign_for_two_heights() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.open_signer().recover_guard(None), Err(GuardError::AlreadyUsable));
    fixture.disk = Disk::default();
    assert_eq!(fixture.sign_checkpoint(4, 0), Err(GuardError::NeedsRecovery));
    fixture.open_signer().recover_guard(fixture.create_certificate(3, 0).as_ref()).unwrap();
    assert_eq!(fixture.sign_checkpoint(3, 0), Err(GuardError::Outdated));
    for height in [4, 5] {
        assert_eq!(fixture.sign_prepare(height, 0, 0, None), Err(GuardError::SignOnly(5)));
        assert_eq!(fixture.sign_commit(height, 0, 0), Err(GuardError::SignOnly(5)));
        assert!(fixture.sign_checkpoint(height, 0).is_ok());
    }
    assert!(fixture.sign_prepare(6, 0, 0, None).is_ok());
}

#[test]
fn stale_guard_keeps_its_refusals_through_recovery() {
    let mut fixture = Fixture::new();
    fixture.sign_checkpoint(2, 0).unwrap();
    fixture.open_signer().mark_stale().unwrap();
    let key = fixture.get_key();
    assert_eq!(export_guard(&mut fixture.disk, &key), Err(TransferError::Stale));
    assert_eq!(fixture.sign_checkpoint(2, 0), Err(GuardError::NeedsRecovery));
    fixture.open_signer().recover_guard(fixture.create_certificate(1, 0).as_ref()).unwrap();
    assert_eq!(fixture.sign_checkpoint(2, 1), Err(GuardError::Conflicting));
}

#[test]
fn corrupt_or_foreign_record_is_an_error() {
    let mut fixture = Fixture::new();
    fixture.sign_commit(2, 0, 0).unwrap();
    let record = fixture.disk.load_record().unwrap().unwrap();
    let open_record = |key: &BlsSecretKey, bytes: &[u8], chain_id| {
        let disk = Disk { record: Arc::new(Mutex::new(Some(bytes.to_vec()))), is_full: false };
        Signer::open(Arc::new(key.clone()), Box::new(disk), chain_id).err().unwrap().to_string()
    };
    let message = open_record(&fixture.keys[0], &record, CHAIN_ID);
    assert!(message.contains("is for key") && !message.contains("corrupt"), "{message}");
    assert!(open_record(&fixture.keys[2], &record, Hash::ZERO).contains("is for chain"));
    for index in 0..record.len() {
        let mut flipped = record.clone();
        flipped[index] ^= 1;
        assert!(open_record(&fixture.keys[2], &flipped, CHAIN_ID).contains("corrupt"));
        assert!(open_record(&fixture.keys[2], &record[..index], CHAIN_ID).contains("corrupt"));
    }
}

#[test]
fn export_retires_the_source_and_import_keeps_every_refusal() {
    let (mut source, mut target) = (Fixture::new(), Fixture::new());
    let key = source.get_key();
    source.sign_commit(2, 1, 0).unwrap();
    source.sign_checkpoint(2, 0).unwrap();
    let json = export_guard(&mut source.disk, &key).unwrap();
    assert_eq!(export_guard(&mut source.disk, &key).as_ref(), Ok(&json));
    assert!(matches!(source.sign_prepare(3, 0, 0, None), Err(GuardError::Failed(_))));

    import_guard(&mut target.disk, &key, &format!("\u{feff}{}", json.replace('\n', "\r\n")))
        .unwrap();
    assert_eq!(target.sign_checkpoint(2, 1), Err(GuardError::Conflicting));
    assert_eq!(target.sign_prepare(2, 2, 1, None), Err(GuardError::Locked(1)));
    target.sign_prepare(2, 2, 0, None).unwrap();
    assert!(matches!(
        import_guard(&mut target.disk, &key, &json),
        Err(TransferError::Outdated { .. })
    ));

    import_guard(&mut source.disk, &key, &export_guard(&mut target.disk, &key).unwrap()).unwrap();
    assert!(source.sign_prepare(3, 0, 0, None).is_ok());
}

#[test]
fn import_over_a_recovered_guard_must_pass_its_sign_only_heights() {
    let mut target = Fixture { disk: Disk::default(), ..Fixture::new() };
    let key = target.get_key();
    target.open_signer().recover_guard(target.create_certificate(3, 0).as_ref()).unwrap();
    for (height, is_accepted) in [(5, false), (6, true)] {
        let mut source = Fixture::new();
        source.sign_prepare(height, 0, 0, None).unwrap();
        let json = export_guard(&mut source.disk, &key).unwrap();
        assert_eq!(import_guard(&mut target.disk, &key, &json).is_ok(), is_accepted, "{height}");
    }
}

#[test]
fn invalid_export_is_refused_with_its_cause() {
    let mut fixture = Fixture::new();
    let key = fixture.get_key();
    fixture.sign_commit(2, 0, 0).unwrap();
    let json = export_guard(&mut fixture.disk, &key).unwrap();
    let other_key = fixture.keys[0].get_public_key().to_string();
    for (text, expected) in [
        (json.replacen("\"version\": 1", "\"version\": 2", 1), "version 2"),
        (json.replace(&key.to_string(), &other_key), "public_key"),
        (json.replace("\"lock\"", "\"lokc\""), "unknown field `lokc`"),
        (json.replace("\"signed\": null,", ""), "missing field `signed`"),
        (json[..json.len() / 2].to_string(), "EOF"),
    ] {
        let mut disk = Disk::default();
        let error = import_guard(&mut disk, &key, &text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert_eq!(disk.load_record(), Ok(None));
    }
}

/// The loaded record may be readable and not durable.
#[test]
fn first_repeated_vote_after_a_start_is_saved_again() {
    let requests: [fn(&Fixture) -> Option<GuardError>; 4] = [
        |fixture| fixture.sign_prepare(1, 0, 0, None).err(),
        |fixture| fixture.sign_commit(1, 0, 0).err(),
        |fixture| fixture.sign_checkpoint(1, 0).err(),
        |fixture| fixture.sign_participation(1, 0).err(),
    ];
    for request in requests {
        let mut fixture = Fixture::new();
        assert_eq!(request(&fixture), None);
        fixture.disk.is_full = true;
        assert!(matches!(request(&fixture), Some(GuardError::Failed(_))));
    }
}

/// Sends `request` to a new server for the fixture's guard, once the client has the lease.
fn call_remote_guard(fixture: &Fixture, request: SignRequest) -> Result<(), GuardError> {
    let mut server =
        GuardServer::new(fixture.open_signer(), Arc::new(Bls::default()), Duration::ZERO);
    let (mut client, now) = (GuardClient::new(CHAIN_ID, fixture.get_key()), Duration::from_secs(2));
    for request in [None, Some(request)] {
        if let Some(request) = request {
            client.submit_request(request, Arc::new(fixture.committee.clone()));
        }
        let call = client.poll_call(now, pawl_signer::TakeoverPriority::Ready, &[]).unwrap();
        client.handle_reply(now, Ok(server.handle_call(now, 0, &call)));
    }
    match std::iter::from_fn(|| client.poll_event()).last() {
        Some(GuardEvent::Response(response)) => response.result.map(drop),
        event => panic!("the last event is {event:?}"),
    }
}

#[test]
fn remote_guard_signs_no_height_again_under_a_forged_committee() {
    let mut fixture = Fixture::new();
    let request_sign = |fixture: &Fixture, height| {
        let checkpoint = Box::new(fixture.create_checkpoint(height, 0));
        let commit_quorum = Box::new(fixture.create_quorum(Phase::Commit, 0, &checkpoint));
        let parent = fixture.create_certificate(height - 1, 0).map(Arc::new);
        call_remote_guard(fixture, SignRequest::Checkpoint { parent, checkpoint, commit_quorum })
    };
    (1..=3).for_each(|height| request_sign(&fixture, height).unwrap());

    let record = CommitteeRecord { first_height: 2, ..fixture.committee.get_record().clone() };
    fixture.committee = Committee::new(record).unwrap();
    let certificate = fixture.create_certificate(2, 1).unwrap();
    let request = SignRequest::Participation {
        certificate: Box::new(certificate.verify(&Bls::default(), &fixture.committee).unwrap()),
        committee: Arc::new(fixture.committee.clone()),
    };
    assert_eq!(call_remote_guard(&fixture, request), Err(GuardError::WrongQuorum));
    assert_eq!(request_sign(&fixture, 4), Err(GuardError::WrongQuorum));
}
