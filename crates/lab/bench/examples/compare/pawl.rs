//! Production voters, guards and certificate chains. Every voter makes and verifies every BLS
//! signature that it would in a node. The CPU time includes this harness.

use std::{collections::HashMap, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use pawl_agreement::{
    Environment, RequestId, Voter, VoterCompletion, VoterConfig, VoterMessage, VoterOutput,
};
use pawl_certificate::{
    Amount, Bls, Certificate, Committee, Hash, PROTOCOL_VERSION, Parameters, PublicKey, StakeEntry,
    StakeTable, hash_value,
};
use pawl_finality::{
    certificate_chain::{CertificateChain, Outcome},
    election::{Election, create_genesis_committee},
};
use pawl_signer::{BlsSecretKey, GuardStore, SecretKey, Signer};
use pawl_store::{Batch, MemoryStore, StoreResult};

use crate::{chain::LinearChain, workload::*};

struct MemoryGuard(Vec<u8>);

impl GuardStore for MemoryGuard {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(Some(self.0.clone()))
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        record.clone_into(&mut self.0);
        Ok(())
    }
}

enum Event {
    Message(PublicKey, Rc<VoterMessage>),
    Certificate(Rc<Certificate>),
    Timer,
}

enum Input {
    Message(PublicKey, VoterMessage),
    Completion(RequestId, VoterCompletion),
}

struct Node {
    key: PublicKey,
    voter: Voter,
    signer: Signer,
    certificates: CertificateChain,
    election: Election,
    deadline: Option<Duration>,
}

struct Network<'a> {
    workload: &'a Workload,
    scheme: Arc<Bls>,
    nodes: Vec<Node>,
    indexes: HashMap<PublicKey, usize>,
    now: Duration,
    events: EventQueue<(usize, Event)>,
    measurement: Measurement,
}

pub fn measure_pawl(workload: &Workload, config: &VoterConfig) -> Result<Measurement> {
    let scheme = Arc::new(Bls::default());
    let nodes = create_nodes(workload.voter_count, config, &scheme)?;
    let mut network = Network {
        workload,
        indexes: nodes.iter().enumerate().map(|(index, node)| (node.key, index)).collect(),
        scheme,
        nodes,
        now: Duration::ZERO,
        events: EventQueue::default(),
        measurement: Measurement::default(),
    };
    for index in 0..workload.voter_count {
        network.run_voter(index, None)?;
    }
    let mut cpu_start = read_thread_cpu_time();
    while !network.measurement.is_complete(workload) {
        let events;
        (network.now, events) = network.events.take_events(workload)?;
        for (index, event) in events {
            network.handle_event(index, event)?;
        }
        if network.now < WARM_UP {
            cpu_start = read_thread_cpu_time();
        }
    }
    Ok(Measurement {
        cpu_time_per_voter: (read_thread_cpu_time() - cpu_start) / workload.voter_count as u32,
        round_count: network.nodes[0].certificates.get_newest().height,
        ..network.measurement
    })
}

/// Returns members with one seat each, linked to each other, in a term that outlasts the run.
fn create_nodes(voter_count: usize, config: &VoterConfig, scheme: &Arc<Bls>) -> Result<Vec<Node>> {
    let create_key = |index| BlsSecretKey::from_seed(&hash_value("pawl/bench-key", &index).0);
    let mut keys: Vec<_> = (0..voter_count as u64).map(create_key).collect();
    keys.sort_by_key(SecretKey::get_public_key);
    let public_keys: Vec<_> = keys.iter().map(SecretKey::get_public_key).collect();
    let entries =
        public_keys.iter().map(|&public_key| StakeEntry { public_key, amount: Amount(1) });
    let stake_table = StakeTable { entries: entries.collect() };
    let parameters = Parameters {
        seat_count: voter_count as _,
        cohort_count: 1,
        term_length: 1 << 32,
        ..Parameters::DEFAULT
    };
    let chain_id = Hash(compute_block_hash(0));
    let committee: Arc<Committee> =
        create_genesis_committee(chain_id, PROTOCOL_VERSION, 0, &parameters, &stake_table).into();
    let create_node = |secret_key: BlsSecretKey| {
        let key = secret_key.get_public_key();
        let guard = Box::new(MemoryGuard(Signer::create_guard_record(&key)));
        let signer = Signer::open(Arc::new(secret_key), guard, chain_id)?;
        let mut voter =
            Voter::new(config.clone(), signer.get_state(), scheme.clone(), Duration::ZERO);
        public_keys.iter().for_each(|&member| voter.set_reachable(member, true));
        let store = Arc::new(MemoryStore::default());
        let certificates =
            CertificateChain::open(store.clone(), scheme.clone(), committee.clone())?;
        let election = Election::open(store, parameters, committee.clone(), &stake_table)?;
        Ok(Node { key, voter, signer, certificates, election, deadline: None })
    };
    keys.into_iter().map(create_node).collect()
}

impl Network<'_> {
    fn handle_event(&mut self, index: usize, event: Event) -> Result<()> {
        match event {
            Event::Message(sender, message) => {
                self.run_voter(index, Some(Input::Message(sender, Rc::unwrap_or_clone(message))))
            }
            Event::Certificate(certificate) => {
                let certificate = Rc::unwrap_or_clone(certificate);
                let outcome = self.nodes[index].certificates.add_certificate(certificate)?;
                self.execute_checkpoint(index, outcome)
            }
            Event::Timer if self.nodes[index].deadline == Some(self.now) => {
                self.run_voter(index, None)
            }
            Event::Timer => Ok(()),
        }
    }

    fn execute_checkpoint(&mut self, index: usize, outcome: Outcome) -> Result<()> {
        match outcome {
            Outcome::Appended => {}
            Outcome::Known => return Ok(()),
            outcome => bail!("voter {index} got a certificate with the outcome {outcome:?}"),
        }
        let node = &mut self.nodes[index];
        let checkpoint = node.certificates.get_newest();
        let previous_height = node.election.get_context().parent.pivot_height;
        let block = (checkpoint.pivot_hash.0, checkpoint.pivot_height);
        self.measurement.record_finality(self.workload, self.now, previous_height, block)?;
        node.election.apply_checkpoint(checkpoint, None, &mut Batch::default())?;
        self.run_voter(index, None)
    }

    fn run_voter(&mut self, index: usize, input: Option<Input>) -> Result<()> {
        let (node, now) = (&mut self.nodes[index], self.now);
        let (context, certificates) = (node.election.get_context(), &node.certificates);
        let final_height = context.parent.pivot_height;
        let chain = &mut LinearChain { workload: self.workload, now, final_height };
        let upcoming_committee = node.election.get_upcoming_committee();
        let environment =
            &mut Environment { now, chain, context, certificates, upcoming_committee };
        match input {
            Some(Input::Completion(id, completion)) => {
                node.voter.handle_completion(environment, id, completion)?
            }
            Some(Input::Message(sender, message)) => {
                node.voter.handle_message(environment, sender, message)?
            }
            None => node.voter.advance(environment)?,
        }
        let deadline = node.voter.get_deadline();
        if std::mem::replace(&mut node.deadline, deadline) != deadline
            && let Some(time) = deadline
        {
            self.events.add_event(time, (index, Event::Timer));
        }
        while let Some(output) = self.nodes[index].voter.poll_output() {
            self.handle_output(index, output)?;
        }
        Ok(())
    }

    fn handle_output(&mut self, index: usize, output: VoterOutput) -> Result<()> {
        let arrival = self.now + LINK_DELAY;
        match output {
            VoterOutput::Sign { id, request } => {
                let completion =
                    VoterCompletion::Signed(self.nodes[index].signer.handle_request(&request));
                self.run_voter(index, Some(Input::Completion(id, completion)))?;
            }
            VoterOutput::Persist { id, .. } => {
                self.run_voter(index, Some(Input::Completion(id, VoterCompletion::Persisted)))?;
            }
            VoterOutput::Verify { id, request } => {
                let completion = VoterCompletion::Verified(request.run(&*self.scheme));
                self.run_voter(index, Some(Input::Completion(id, completion)))?;
            }
            VoterOutput::Send { recipients, message } => {
                let size = borsh::object_length(&message)?;
                self.measurement.count_messages(self.now, recipients.len(), size);
                let message = Rc::new(message);
                for key in recipients {
                    let event = Event::Message(self.nodes[index].key, message.clone());
                    self.events.add_event(arrival, (self.indexes[&key], event));
                }
            }
            VoterOutput::Certified(verified) => {
                let certificate = Rc::new(Certificate::clone(&verified));
                let size = borsh::object_length(&*certificate)?;
                self.measurement.count_messages(self.now, self.nodes.len() - 1, size);
                self.measurement.max_certificate_size =
                    self.measurement.max_certificate_size.max(size);
                for other in (0..self.nodes.len()).filter(|&other| other != index) {
                    let event = Event::Certificate(certificate.clone());
                    self.events.add_event(arrival, (other, event));
                }
                let outcome = self.nodes[index].certificates.add_verified(verified)?;
                self.execute_checkpoint(index, outcome)?;
            }
            VoterOutput::Signed { .. } => {}
            // The certificate that these hints are about is already in transit.
            VoterOutput::MemberAhead { .. } | VoterOutput::MemberBehind { .. } => {}
            output => bail!("voter {index} returned {output:?} in a run without faults"),
        }
        Ok(())
    }
}
