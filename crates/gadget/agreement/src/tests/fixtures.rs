//! Keys, guard stores and a node with one voter.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_adversary::{FakeScheme, FakeSecretKey};
use pawl_certificate::{
    Amount, Bls, Certificate, Checkpoint, Committee, Hash, PROTOCOL_VERSION, Parameters, PublicKey,
    Seats, Signature, SignatureScheme, StakeEntry, StakeTable,
};
use pawl_signer::{BlsSecretKey, GuardStore, SecretKey, Signer};
use pawl_store::{Batch, MemoryStore, StoreError, StoreResult};

use super::toy_chain::{ToyChain, create_block};
use crate::*;
use pawl_finality::{
    WorkChain,
    certificate_chain::{CertificateChain, Outcome},
    election::{Election, create_genesis_committee},
};

/// The hash of the toy chain's block at height 0.
pub const CHAIN_ID: Hash = Hash::ZERO;

pub const fn to_millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn to_seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Signers in the order of their keys, so that in term 0 a signer's index is its member index.
pub struct Signers {
    pub keys: Vec<Arc<dyn SecretKey>>,
    pub scheme: Arc<dyn SignatureScheme>,
    pub parameters: Parameters,
    pub stake_table: StakeTable,
    pub committee: Arc<Committee>,
    pub schedule: ProposerSchedule,
}

impl Signers {
    pub fn new(seats: &[Seats], term_length: u64) -> Self {
        let create_key = |index| Arc::new(FakeSecretKey::from_index(index as u64)) as _;
        Self::with_keys(seats, term_length, Arc::new(FakeScheme), create_key)
    }

    pub fn with_bls(seats: &[Seats], term_length: u64) -> Self {
        let create_key =
            |index| Arc::new(BlsSecretKey::from_seed(&create_block(1, index as u64).hash.0)) as _;
        Self::with_keys(seats, term_length, Arc::new(Bls::default()), create_key)
    }

    pub fn with_keys(
        seats: &[Seats],
        term_length: u64,
        scheme: Arc<dyn SignatureScheme>,
        create_key: impl Fn(usize) -> Arc<dyn SecretKey>,
    ) -> Self {
        let mut keys: Vec<_> = (0..seats.len()).map(create_key).collect();
        keys.sort_by_key(|key| key.get_public_key());
        let entries = keys.iter().zip(seats).map(|(key, &seats)| StakeEntry {
            public_key: key.get_public_key(),
            amount: Amount(seats.into()),
        });
        let stake_table =
            StakeTable { entries: entries.filter(|entry| entry.amount.0 > 0).collect() };
        let seat_count: Seats = seats.iter().sum();
        let cohort_count = if seat_count.is_multiple_of(6) { 6 } else { 1 };
        let parameters =
            Parameters { seat_count, cohort_count, term_length, ..Parameters::DEFAULT };
        let committee = Arc::new(create_genesis_committee(
            CHAIN_ID,
            PROTOCOL_VERSION,
            // Later than every clock of these tests, so that a proposal does not depend on the time.
            1_800_000_000_000,
            &parameters,
            &stake_table,
        ));
        let schedule = ProposerSchedule::new(&committee);
        Self { keys, scheme, parameters, stake_table, committee, schedule }
    }

    pub fn get_key(&self, index: usize) -> PublicKey {
        self.keys[index].get_public_key()
    }

    pub fn get_proposer(&self, height: u64, round: u32) -> usize {
        self.schedule.get_proposer(height, round).into()
    }

    pub fn create_vote(&self, index: usize, statement: Statement) -> Vote {
        let signature = self.keys[index].sign_message(&statement.compute_signing_hash(&CHAIN_ID).0);
        Vote { statement, signature }
    }

    pub fn create_sign_vote(&self, index: usize, checkpoint: &Checkpoint) -> SignVote {
        let signature = self.keys[index].sign_message(&checkpoint.compute_hash().0);
        SignVote { checkpoint: checkpoint.clone(), signature }
    }

    /// Aggregates the votes of `indexes`, whatever their weight.
    pub fn create_quorum(&self, indexes: &[usize], statement: Statement) -> Quorum {
        let signatures: Vec<_> =
            indexes.iter().map(|&index| self.create_vote(index, statement).signature).collect();
        Quorum {
            statement,
            signers: indexes.iter().map(|&index| index as u16).collect(),
            signature: self.scheme.aggregate_signatures(&signatures).unwrap_or(Signature::ZERO),
        }
    }

    pub fn create_evidence(
        &self,
        indexes: &[usize],
        phase: Phase,
        round: u32,
        checkpoint: &Checkpoint,
    ) -> Box<Evidence> {
        let quorum =
            self.create_quorum(indexes, Statement::for_checkpoint(phase, round, checkpoint));
        Box::new(Evidence { checkpoint: checkpoint.clone(), quorum })
    }

    /// Returns the valid checkpoint 1 that the proposer of `round` creates for `pivot_height`.
    pub fn create_checkpoint(&self, round: u32, pivot_height: u64) -> Checkpoint {
        let genesis = Checkpoint::create_genesis(CHAIN_ID, self.committee.get_hash());
        let vrf_input = Checkpoint::compute_vrf_input(&CHAIN_ID, 1);
        let vrf_proof = match self.parameters.term_length / 2 <= 300 {
            true => self.keys[self.get_proposer(1, round)].sign_message(&vrf_input.0),
            false => Signature::ZERO,
        };
        let pivot_hash = create_block(0, pivot_height).hash;
        let mut chain = create_eligible_chain(pivot_height as usize);
        let execution = chain.execute(&pivot_hash).unwrap();
        Checkpoint {
            time_ms: self.committee.get_record().time_ms,
            version: PROTOCOL_VERSION,
            height: 1,
            parent_hash: genesis.compute_hash(),
            pivot_hash,
            pivot_height,
            block_count: execution.block_count,
            receipt_count: execution.receipt_count,
            receipts_root: execution.receipts_root,
            round,
            vrf_proof,
            seed: genesis.compute_child_seed(&vrf_proof),
            ..genesis
        }
    }

    /// Returns a proposal at height 1, with quorums signed by `indexes`.
    pub fn create_proposal(
        &self,
        indexes: &[usize],
        round: u32,
        checkpoint: &Checkpoint,
        prepared_round: Option<u32>,
    ) -> VoterMessage {
        let create_prepare = |round| Statement::for_checkpoint(Phase::Prepare, round, checkpoint);
        let timeout = round.checked_sub(1).map(|round| Statement::for_timeout(1, round));
        VoterMessage::Proposal(Box::new(Proposal {
            round,
            checkpoint: checkpoint.clone(),
            signature: Some(
                self.create_vote(self.get_proposer(1, round), create_prepare(round)).signature,
            ),
            timeout_quorum: timeout.map(|statement| self.create_quorum(indexes, statement)),
            prepare_quorum: prepared_round
                .map(|round| self.create_quorum(indexes, create_prepare(round))),
        }))
    }
}

pub fn create_eligible_chain(block_count: usize) -> ToyChain {
    ToyChain { eligible_times: vec![Duration::ZERO; block_count], ..ToyChain::default() }
}

#[derive(Clone, Copy, Debug)]
pub struct WriteFault {
    pub write_index: usize,
    /// Whether the record reaches the disk although the write fails.
    pub is_persisted: bool,
}

#[derive(Debug, Default)]
pub struct GuardDisk {
    pub record: Option<Vec<u8>>,
    pub write_count: usize,
    pub fault: Option<WriteFault>,
}

#[derive(Clone, Debug, Default)]
pub struct SharedGuard(pub Arc<Mutex<GuardDisk>>);

impl SharedGuard {
    pub fn lock_disk(&self) -> std::sync::MutexGuard<'_, GuardDisk> {
        self.0.lock().unwrap()
    }
}

impl GuardStore for SharedGuard {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.lock_disk().record.clone())
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        let mut disk = self.lock_disk();
        let fault = disk.fault.filter(|fault| fault.write_index == disk.write_count);
        disk.write_count += 1;
        if fault.is_none_or(|fault| fault.is_persisted) {
            disk.record = Some(record.to_vec());
        }
        fault.map_or(Ok(()), |_| Err(StoreError::io("the guard", "no space left on device")))
    }
}

/// What an engine does around its voter.
pub struct Node {
    pub index: usize,
    pub voter: Voter,
    signer: Signer,
    scheme: Arc<dyn SignatureScheme>,
    /// Selects the requests that are returned with the other outputs. The rest complete at once.
    pub is_deferred: fn(&VoterOutput) -> bool,
    pub guard: SharedGuard,
    pub chain: ToyChain,
    pub certificates: CertificateChain,
    pub election: Election,
}

impl Node {
    pub fn new(signers: &Signers, index: usize, chain: ToyChain) -> Self {
        let guard = SharedGuard::default();
        guard.lock_disk().record = Some(Signer::create_guard_record(&signers.get_key(index)));
        let (certificates, election) = open_empty_data(signers);
        let (voter, signer) = create_voter(signers, index, &guard, Duration::ZERO);
        let scheme = signers.scheme.clone();
        Self {
            index,
            voter,
            signer,
            scheme,
            is_deferred: |_| false,
            guard,
            chain,
            certificates,
            election,
        }
    }

    /// Returns a node that has finished starting and holds `block_count` eligible blocks.
    pub fn new_active(signers: &Signers, index: usize, block_count: usize) -> Self {
        let mut node = Self::new(signers, index, create_eligible_chain(block_count));
        node.advance_to(to_seconds(1));
        assert_eq!(node.voter.get_status().state, VoterState::Active);
        node
    }

    pub fn restart_voter(&mut self, signers: &Signers) {
        (self.voter, self.signer) = create_voter(signers, self.index, &self.guard, self.chain.now);
    }

    /// Replaces the guard's record while the voter keeps running.
    pub fn replace_guard_record(&mut self, signers: &Signers, record: Option<Vec<u8>>) {
        self.guard.lock_disk().record = record;
        (_, self.signer) = create_voter(signers, self.index, &self.guard, self.chain.now);
        self.voter.startup.update_guard(self.signer.get_state(), &mut self.voter.outbox);
    }

    pub fn erase_data(&mut self, signers: &Signers) {
        (self.certificates, self.election) = open_empty_data(signers);
        self.chain.final_height = 0;
    }

    pub fn get_height(&self) -> u64 {
        self.election.get_context().parent.height
    }

    pub fn advance_to(&mut self, now: Duration) -> Vec<VoterOutput> {
        self.chain.now = now;
        self.call_voter(|voter, environment| voter.advance(environment))
    }

    pub fn deliver_message(
        &mut self,
        sender: PublicKey,
        message: VoterMessage,
    ) -> Vec<VoterOutput> {
        self.call_voter(|voter, environment| voter.handle_message(environment, sender, message))
    }

    /// Does what a host does for `request`, and returns its completion.
    pub fn execute_request(&mut self, request: VoterOutput) -> (RequestId, VoterCompletion) {
        match request {
            VoterOutput::Sign { id, request } => {
                (id, VoterCompletion::Signed(self.signer.handle_request(&request)))
            }
            VoterOutput::Persist { id, .. } => {
                self.chain.durable_count += 1;
                (id, VoterCompletion::Persisted)
            }
            VoterOutput::Verify { id, request } => {
                (id, VoterCompletion::Verified(request.run(&*self.scheme)))
            }
            output => panic!("{output:?} is no request"),
        }
    }

    pub fn deliver_completion(
        &mut self,
        (id, completion): (RequestId, VoterCompletion),
    ) -> Vec<VoterOutput> {
        self.call_voter(|voter, environment| voter.handle_completion(environment, id, completion))
    }

    pub fn complete_request(&mut self, request: VoterOutput) -> Vec<VoterOutput> {
        let completion = self.execute_request(request);
        self.deliver_completion(completion)
    }

    fn call_voter(
        &mut self,
        call: impl FnOnce(&mut Voter, &mut Environment) -> StoreResult<()>,
    ) -> Vec<VoterOutput> {
        let (now, context) = (self.chain.now, self.election.get_context());
        let mut environment = Environment {
            now,
            chain: &mut self.chain,
            context,
            certificates: &self.certificates,
            upcoming_committee: self.election.get_upcoming_committee(),
        };
        call(&mut self.voter, &mut environment).unwrap();
        assert!(self.voter.get_deadline().is_none_or(|deadline| deadline > now));
        let (requests, mut outputs): (Vec<_>, Vec<_>) =
            std::iter::from_fn(|| self.voter.poll_output())
                .partition(|output| is_request(output) && !(self.is_deferred)(output));
        for request in requests {
            outputs.extend(self.complete_request(request));
        }
        outputs
    }

    /// Executes `certificate` if it is the next, and returns the members that it suspends.
    pub fn add_certificate(
        &mut self,
        signers: &Signers,
        certificate: &Certificate,
    ) -> Vec<PublicKey> {
        match self.certificates.add_certificate(certificate.clone()).unwrap() {
            Outcome::Appended => {}
            Outcome::Known | Outcome::Ahead => return Vec::new(),
            outcome => panic!("node {} got {outcome:?}", self.index),
        }
        let checkpoint = &certificate.checkpoint;
        let handoff = self.election.get_handoff(checkpoint);
        let stake_table = handoff.as_ref().map(|_| signers.stake_table.clone());
        self.election.apply_checkpoint(checkpoint, stake_table, &mut Batch::default()).unwrap();
        self.certificates.add_committee(self.election.get_context().committee.clone()).unwrap();
        self.chain.final_height = checkpoint.pivot_height;
        handoff.map_or(Vec::new(), |handoff| handoff.absent_keys)
    }
}

fn create_voter(
    signers: &Signers,
    index: usize,
    guard: &SharedGuard,
    now: Duration,
) -> (Voter, Signer) {
    let signer =
        Signer::open(signers.keys[index].clone(), Box::new(guard.clone()), CHAIN_ID).unwrap();
    (Voter::new(VoterConfig::default(), signer.get_state(), signers.scheme.clone(), now), signer)
}

fn open_empty_data(signers: &Signers) -> (CertificateChain, Election) {
    let (store, committee) = (Arc::new(MemoryStore::default()), &signers.committee);
    (
        CertificateChain::open(store.clone(), signers.scheme.clone(), committee.clone()).unwrap(),
        Election::open(store, signers.parameters, committee.clone(), &signers.stake_table).unwrap(),
    )
}

/// Returns the kinds of the signatures that `outputs` report.
pub fn list_signed(outputs: &[VoterOutput]) -> Vec<VoteKind> {
    let get_kind = |output: &VoterOutput| match output {
        VoterOutput::Signed { kind, .. } => Some(*kind),
        _ => None,
    };
    outputs.iter().filter_map(get_kind).collect()
}

pub fn is_request(output: &VoterOutput) -> bool {
    matches!(
        output,
        VoterOutput::Sign { .. } | VoterOutput::Persist { .. } | VoterOutput::Verify { .. }
    )
}

/// Returns whether `output` is a sync of the store or a vote that the guard records.
pub fn is_disk_request(output: &VoterOutput) -> bool {
    use pawl_signer::SignRequest::{Checkpoint, Commit, Prepare};
    matches!(
        output,
        VoterOutput::Persist { .. }
            | VoterOutput::Sign { request: Prepare { .. } | Commit { .. } | Checkpoint { .. }, .. }
    )
}
