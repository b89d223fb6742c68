//! One engine with a voter and a miner, whose peers send well-formed messages that the input chooses.
//!
//! The peers are three committee members and one relay peer. Their work and signatures are valid
//! unless the input says otherwise, and they may sign with any key, so inputs also reach the states
//! beyond the fault bound. A zero byte always selects the choice that an honest peer would make.

mod blocks;
mod choices;
mod messages;
mod votes;

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use choices::Choices;
use pawl_adversary::{FakeScheme, FakeSecretKey};
use pawl_agreement::VoterMessage;
use pawl_certificate::{Amount, Checkpoint, Hash};
use pawl_chain::{
    AccountKey, Block, Genesis, GenesisAccount, GenesisStake, Parameters, Transaction,
};
use pawl_engine::*;
use pawl_inline_host::InlineEngine;
use pawl_signer::{GuardStore, SecretKey, Signer, create_registration};
use pawl_store::{MemoryStore, StoreResult};

/// Key 0 is the engine's. Peers 1 to 3 hold the other staked keys; peer 0 is a relay peer.
const KEY_COUNT: usize = 4;
const DIFFICULTY: u64 = 2;
/// More timer inputs than this within one millisecond are a busy loop.
const MAX_TIMERS_PER_MILLISECOND: usize = 200;
/// Upper bound on each list of earlier values that later messages draw from.
const MAX_RECENT_VALUES: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct MemoryGuard(pub Arc<Mutex<Option<Vec<u8>>>>);

impl GuardStore for MemoryGuard {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.0.lock().unwrap().clone())
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        *self.0.lock().unwrap() = Some(record.to_vec());
        Ok(())
    }
}

/// How often the engine did what only valid input can cause.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub frame_count: u64,
    pub block_count: u64,
    pub signature_count: u64,
    pub finalized_count: u64,
    pub conflict_count: u64,
}

pub struct Session {
    pub coverage: Coverage,
    /// If set, nobody mines, certifies or sends transactions, so the engine has no reason to grow.
    pub is_chain_frozen: bool,
    /// Whether the peers may certify invalid checkpoints and forge the engine's signature. That
    /// soon halts the engine or its voter, so most inputs leave it off.
    may_forge: bool,
    now: Duration,
    genesis: Genesis,
    chain_id: Hash,
    store: Arc<MemoryStore>,
    pub(crate) guard: MemoryGuard,
    engine: InlineEngine,
    connections: [Option<ConnectionId>; KEY_COUNT],
    connection_count: u64,
    /// The engine's newest requests to each peer, for certificates and for blocks.
    requests: [[Option<(RequestId, Message)>; 2]; KEY_COUNT],
    /// Every block that the peers have mined, whether or not the engine has it.
    pub(crate) blocks: BTreeMap<Hash, Block>,
    recent_blocks: VecDeque<Hash>,
    recent_checkpoints: VecDeque<Checkpoint>,
    recent_transactions: VecDeque<Transaction>,
    /// Sent by the engine or by a peer.
    recent_messages: VecDeque<Message>,
    /// The round of the engine's newest signature or timeout at the current height.
    round: u32,
    /// The nonce of the engine's newest query.
    query_nonce: u64,
    /// The clock reading in the engine's newest ping.
    ping_time_ns: u64,
    /// What the engine has sent a Sign signature for at the current height.
    signed_checkpoint: Option<Checkpoint>,
}

/// Runs the steps that `bytes` encodes.
///
/// # Panics
/// If the engine panics, returns an error, spins on its timer or sends an undecodable frame.
pub fn run_session(bytes: &[u8]) -> Session {
    let (&setup, steps) = bytes.split_first().unwrap_or((&0, &[]));
    let mut session = Session::new(setup);
    session.run_steps(steps);
    session
}

pub(crate) fn get_key(index: usize) -> FakeSecretKey {
    FakeSecretKey::from_index(index as u64)
}

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1 + index as u16))
}

fn remember_value<T>(values: &mut VecDeque<T>, value: T) {
    values.truncate(MAX_RECENT_VALUES - 1);
    values.push_front(value);
}

/// The bits of `setup` select the engine's stake, the term length and the epoch limit.
pub(crate) fn create_genesis(setup: u8) -> Genesis {
    let owner = AccountKey::derive_test_key(0).get_address();
    let create_stake = |index| GenesisStake {
        owner,
        amount: Amount(if index == 0 && setup & 1 == 1 { 900 } else { 100 }),
        registration: create_registration(&get_key(index), &owner),
    };
    Genesis {
        name: "fuzz".into(),
        parameters: Parameters {
            difficulty: DIFFICULTY,
            confirmation_delay_ms: 1000,
            inclusion_grace_ms: 1000,
            is_test_network: true,
            max_epoch_blocks: if setup & 2 == 0 { 64 } else { 3 },
            seat_count: 12,
            cohort_count: 3,
            term_length: if setup & 4 == 0 { 2 } else { 8 },
            evidence_terms: 1,
            minimum_stake: Amount(100),
            ..Parameters::DEFAULT
        },
        accounts: vec![GenesisAccount { address: owner, balance: Amount(u64::MAX - 2000) }],
        stakes: (0..KEY_COUNT).map(create_stake).collect(),
        ..Genesis::default()
    }
}

fn open_engine(
    genesis: &Genesis,
    store: Arc<MemoryStore>,
    guard: MemoryGuard,
    now: Duration,
) -> InlineEngine {
    let signer = Signer::open(Arc::new(get_key(0)), Box::new(guard), genesis.compute_chain_id());
    let resources =
        Resources { store, scheme: Arc::new(FakeScheme), signer: Some(signer.unwrap()) };
    let config = EngineConfig::new(NodeId([u8::MAX; 32]), get_address(KEY_COUNT), [0; 32]);
    InlineEngine::open(config, genesis, resources, now).expect("the engine reopens its own store")
}

impl Session {
    pub fn new(setup: u8) -> Self {
        let (genesis, store) = (create_genesis(setup), Arc::new(MemoryStore::default()));
        let mut guard = MemoryGuard::default();
        guard.save_record(&Signer::create_guard_record(&get_key(0).get_public_key())).unwrap();
        Self {
            coverage: Coverage::default(),
            is_chain_frozen: false,
            may_forge: setup & 24 == 24,
            now: Duration::ZERO,
            chain_id: genesis.compute_chain_id(),
            engine: open_engine(&genesis, store.clone(), guard.clone(), Duration::ZERO),
            genesis,
            store,
            guard,
            connections: [None; KEY_COUNT],
            connection_count: 0,
            requests: Default::default(),
            blocks: BTreeMap::new(),
            recent_blocks: VecDeque::new(),
            recent_checkpoints: VecDeque::new(),
            recent_transactions: VecDeque::new(),
            recent_messages: VecDeque::new(),
            round: 0,
            query_nonce: 0,
            ping_time_ns: 0,
            signed_checkpoint: None,
        }
    }

    pub fn run_steps(&mut self, bytes: &[u8]) {
        let mut choices = Choices::new(bytes);
        while !choices.is_empty() {
            self.run_step(&mut choices);
        }
    }

    /// Returns the newest messages in both directions.
    pub fn list_recent_messages(&self) -> Vec<Message> {
        self.recent_messages.iter().cloned().collect()
    }

    fn run_step(&mut self, choices: &mut Choices<'_>) {
        let peer = choices.choose_index(KEY_COUNT);
        match choices.choose_index(32) {
            0..5 => self.advance_time(choices.choose_item(&[500, 0, 1, 100, 300, 1100, 2500])),
            5..8 => (0..KEY_COUNT).for_each(|peer| self.answer_requests(peer, choices)),
            8..14 => {
                let message = self.create_voter_message(peer, choices);
                self.send_voter_message(peer, message);
            }
            14..20 => {
                let message = self.create_relay_message(peer, choices);
                self.send_message(peer, message);
            }
            20..23 => self.send_from_all_members(choices),
            23 => match choices.choose_index(8) {
                0..4 => self.connect_peer(peer, choices),
                4 => self.advance_time(21_000),
                _ if self.is_chain_frozen => {}
                5 => self.restart_engine(choices),
                _ => {
                    let block_rate = choices.choose_item(&[2.0, 0.0]);
                    self.engine.set_hash_rate(self.now, block_rate * DIFFICULTY as f64);
                }
            },
            _ if self.is_chain_frozen => {}
            24..28 => self.mine_blocks(peer, choices),
            28 => {
                let transactions =
                    choices.choose_list(4, |choices| self.create_transaction(choices));
                let mut message = DagMessage::push_transactions(&transactions);
                if choices.is_rare() {
                    message = DagMessage::BatchReferences(
                        message.iter_encodings().map(|it| it.compute_reference()).collect(),
                    );
                }
                self.send_message(peer, message.into());
            }
            29 | 30 => self.send_from_all_members(choices),
            _ => {
                let certificate = self.create_certificate(choices);
                self.send_message(peer, Message::Certificate(Arc::new(certificate)));
            }
        }
    }

    fn restart_engine(&mut self, choices: &mut Choices<'_>) {
        if choices.is_rare() {
            self.guard = MemoryGuard::default();
        }
        self.engine = open_engine(&self.genesis, self.store.clone(), self.guard.clone(), self.now);
        self.connections = [None; KEY_COUNT];
    }

    fn connect_peer(&mut self, peer: usize, choices: &mut Choices<'_>) {
        self.connection_count += 1;
        let connection = ConnectionId(self.connection_count);
        if let Some(connection) = self.connections[peer].replace(connection) {
            self.deliver_input(Input::Disconnected { connection });
        }
        let (node_id, address) = (NodeId([peer as u8; 32]), get_address(peer));
        let is_outbound = choices.is_rare();
        self.deliver_input(Input::Connected { connection, node_id, address, is_outbound });
        let messages = vec![self.create_hello(peer, choices)];
        self.deliver_input(Input::Received { connection, messages });
    }

    fn send_voter_message(&mut self, peer: usize, message: VoterMessage) {
        self.send_message(peer, Message::Voter(Arc::new(message)));
    }

    /// Reconnects `peer` first if the engine has closed its link.
    fn send_message(&mut self, peer: usize, message: Message) {
        if self.connections[peer].is_none() {
            self.connect_peer(peer, &mut Choices::new(&[]));
        }
        let Some(connection) = self.connections[peer] else { return };
        remember_value(&mut self.recent_messages, message.clone());
        let Ok(messages) = decode_frame(&encode_frame(&[message])) else { return };
        self.coverage.frame_count += 1;
        self.deliver_input(Input::Received { connection, messages });
        self.advance_time(0);
    }

    fn advance_time(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        let mut timer_count = 0;
        while self.engine.get_deadline() <= end {
            let deadline = self.engine.get_deadline().max(self.now);
            let is_same_millisecond = deadline.as_millis() == self.now.as_millis();
            timer_count = if is_same_millisecond { timer_count + 1 } else { 0 };
            assert!(timer_count < MAX_TIMERS_PER_MILLISECOND, "busy loop at {deadline:?}");
            self.now = deadline;
            self.deliver_input(Input::Timer);
        }
        self.now = end;
        if milliseconds > 0 {
            self.engine.query(end).expect("a query succeeds");
        }
    }

    fn deliver_input(&mut self, input: Input) {
        self.engine.handle_input(self.now, input).expect("no input is fatal");
        let mut failed_dials = Vec::new();
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Send { connection, messages } => self.observe_frame(connection, messages),
                Output::Disconnect { connection, .. } => {
                    self.connections =
                        self.connections.map(|own| own.filter(|own| *own != connection));
                }
                Output::Job(_) => unreachable!("InlineEngine runs its jobs"),
                Output::Dial { address } => failed_dials.push(Input::DialFailed { address }),
                Output::Event(event) => self.observe_event(event),
            }
        }
        failed_dials.into_iter().for_each(|input| self.deliver_input(input));
    }

    fn observe_frame(&mut self, connection: ConnectionId, messages: Vec<Message>) {
        let frame = encode_frame(&messages);
        assert!(frame.len() <= MAX_FRAME_BYTES, "the engine sent {} bytes", frame.len());
        assert_eq!(decode_frame(&frame).expect("the engine's frame decodes"), messages);
        let Some(peer) = self.connections.iter().position(|own| *own == Some(connection)) else {
            return;
        };
        for message in messages {
            match &message {
                Message::Link(LinkMessage::Status(_)) | Message::Link(LinkMessage::Lease(_)) => {
                    continue;
                }
                Message::GetCertificates { id, .. } => {
                    self.requests[peer][0] = Some((*id, message.clone()))
                }
                Message::Chain(DagMessage::Request { id, .. }) => {
                    self.requests[peer][1] = Some((*id, message.clone()))
                }
                Message::Voter(message) => self.observe_voter_message(message),
                _ => {}
            }
            remember_value(&mut self.recent_messages, message);
        }
    }

    fn observe_event(&mut self, event: Event) {
        match event {
            Event::BlockMined { hash, .. } => remember_value(&mut self.recent_blocks, hash),
            Event::BlockReceived { .. } => self.coverage.block_count += 1,
            Event::Signed { .. } => self.coverage.signature_count += 1,
            Event::Conflict { .. } => self.coverage.conflict_count += 1,
            Event::Finalized { .. } => {
                self.coverage.finalized_count += 1;
                (self.round, self.signed_checkpoint) = (0, None);
            }
            _ => {}
        }
    }
}
