//! An engine with a stopped clock, a server, and one scripted peer that holds all stake.

use std::{
    net::SocketAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pawl_certificate::*;
use pawl_chain::*;
use pawl_client::Client;
use pawl_engine::*;
use pawl_inline_host::{InlineEngine, create_hello};
use pawl_rpc::{RpcConfig, RpcServer};
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};
use pawl_store::{Batch, Entry, MemoryStore, Snapshot, Store, StoreReader, StoreResult, Table};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
};

pub const TERM_LENGTH: u64 = 4;
const NOW: Duration = Duration::ZERO;
const PEER: ConnectionId = ConnectionId(1);

#[derive(Default)]
pub struct StoreCounters {
    pub syncs: AtomicUsize,
    /// Reads by any thread but the server's workers.
    pub event_loop_reads: AtomicUsize,
    pub receipt_reads: AtomicUsize,
}

impl StoreCounters {
    fn count_read(&self) {
        let is_worker = std::thread::current().name() == Some("rpc-worker");
        self.event_loop_reads.fetch_add(usize::from(!is_worker), Ordering::Relaxed);
    }
}

struct CountingStore<T>(T, Arc<StoreCounters>);

impl<T: std::ops::Deref<Target: StoreReader> + Send + Sync> StoreReader for CountingStore<T> {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.1.receipt_reads.fetch_add(usize::from(table == Table::Receipts), Ordering::Relaxed);
        self.1.count_read();
        self.0.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.1.count_read();
        self.0.scan(table, start, limit)
    }
}

impl Store for CountingStore<Box<dyn Store>> {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.0.write(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        self.1.syncs.fetch_add(1, Ordering::Relaxed);
        self.0.sync()
    }

    fn create_snapshot(&self) -> Snapshot {
        Arc::new(CountingStore(self.0.create_snapshot(), self.1.clone()))
    }
}

pub struct TestNode {
    pub client: Client,
    pub address: SocketAddr,
    pub chain_id: Hash,
    pub store: Arc<dyn Store>,
    pub counters: Arc<StoreCounters>,
    engine: Arc<Mutex<InlineEngine>>,
    has_outputs: Arc<Notify>,
    pub event_loop: JoinSet<()>,
    /// While true, the event loop serves nothing.
    pub is_paused: watch::Sender<bool>,
}

pub fn get_signing_key() -> BlsSecretKey {
    BlsSecretKey::from_seed(&[7; 32])
}

pub fn get_sender() -> AccountKey {
    AccountKey::derive_test_key(0)
}

/// Returns the receipt of the transfer `transaction`.
pub fn create_receipt(transaction: &Transaction) -> Receipt {
    let TransactionBody { sender, action, .. } = transaction.get_body().clone();
    let Action::Transfer { recipient, amount, memo } = action else { panic!("not a transfer") };
    Receipt {
        transaction_hash: transaction.get_hash(),
        sender,
        recipient,
        amount,
        memo,
        output_index: None,
        block: None,
    }
}

impl TestNode {
    pub async fn start() -> Self {
        let node = Self::start_without_peer("test", Box::new(MemoryStore::default()), |_| {}).await;
        node.connect_peer();
        node
    }

    /// Starts a node that reports `syncing` until [`Self::connect_peer`].
    pub async fn start_without_peer(
        name: &str,
        store: Box<dyn Store>,
        configure: impl FnOnce(&mut RpcConfig),
    ) -> Self {
        let owner = get_sender().get_address();
        let registration = create_registration(&get_signing_key(), &owner);
        let genesis = Genesis {
            name: name.into(),
            parameters: Parameters {
                difficulty: 1,
                term_length: TERM_LENGTH,
                ..Parameters::default()
            },
            accounts: vec![GenesisAccount { address: owner, balance: Amount(1 << 60) }],
            stakes: vec![GenesisStake { owner, amount: Amount(1_000_000), registration }],
            ..Genesis::default()
        };
        let (listen_address, counters) =
            (([127, 0, 0, 1], 0).into(), Arc::<StoreCounters>::default());
        let store = Arc::new(CountingStore(store, counters.clone()));
        let resources =
            Resources { store: store.clone(), scheme: Arc::new(Bls::default()), signer: None };
        let mut config = EngineConfig::new(NodeId([0; 32]), listen_address, [0; 32]);
        (config.outbound_peer_count, config.bootstrap_addresses) =
            (0, vec![([127, 0, 0, 1], 1).into()]);
        let engine =
            Arc::new(Mutex::new(InlineEngine::open(config, &genesis, resources, NOW).unwrap()));
        let mut rpc_config = RpcConfig::new(listen_address);
        configure(&mut rpc_config);
        let server = RpcServer::start(&rpc_config, store.clone()).await.unwrap();
        let (address, has_outputs) = (server.get_local_address(), Arc::<Notify>::default());
        let mut event_loop = JoinSet::new();
        let (is_paused, receiver) = watch::channel(false);
        event_loop.spawn(run_event_loop(server, engine.clone(), has_outputs.clone(), receiver));
        let client = Client::new(&format!("http://{address}")).unwrap();
        let chain_id = genesis.compute_chain_id();
        Self {
            client,
            address,
            chain_id,
            store,
            counters,
            engine,
            has_outputs,
            event_loop,
            is_paused,
        }
    }

    fn handle_input(&self, input: Input) {
        let mut engine = self.engine.lock().unwrap();
        engine.handle_input(NOW, input).unwrap();
        engine.handle_input(NOW, Input::Timer).unwrap();
        self.has_outputs.notify_one();
    }

    pub fn connect_peer(&self) {
        let (connection, node_id, address) = (PEER, NodeId([1; 32]), ([127, 0, 0, 1], 1).into());
        self.handle_input(Input::Connected { connection, node_id, address, is_outbound: false });
        let (key, mut hello) = (get_signing_key(), create_hello(self.chain_id, address));
        let record =
            AddressRecord { public_key: key.get_public_key(), node_id, address, sequence: 0 };
        let message = hash_value("pawl/address-record", &(self.chain_id, encode(&record)));
        hello.address_record =
            Some(SignedAddressRecord { record, signature: key.sign_message(&message.0) });
        let echo = Some(Echo { sent_at_ms: NOW.as_millis() as u64, attested_height: Some(0) });
        let attestation = LinkMessage::Lease(LeaseMessage { echo, ..LeaseMessage::default() });
        for message in [LinkMessage::Hello(Box::new(hello)), attestation] {
            self.handle_input(Input::Received { connection, messages: vec![message.into()] });
        }
    }

    /// Advances the clock until the lease has expired. The peer stays in contact.
    pub fn simulate_partition(&self) {
        let now = NOW + LEASE_DURATION + Duration::from_millis(1);
        self.engine.lock().unwrap().handle_input(now, Input::Timer).unwrap();
        let echo = Some(Echo { sent_at_ms: now.as_millis() as u64, ..Echo::default() });
        let messages = vec![Message::Link(LinkMessage::Lease(LeaseMessage {
            echo,
            ..LeaseMessage::default()
        }))];
        self.handle_input(Input::Received { connection: PEER, messages });
    }

    pub fn disconnect_peer(&self) {
        self.handle_input(Input::Disconnected { connection: PEER });
    }

    /// Returns a transfer of `nonce + 1` units to the address whose bytes are all `recipient`.
    pub fn create_transfer(&self, nonce: u64, recipient: u8) -> Transaction {
        let (recipient, amount) = (Address([recipient; 32]), Amount(nonce + 1));
        let action = Action::Transfer { recipient, amount, memo: format!("memo {nonce}") };
        get_sender().sign_transaction(&self.chain_id, nonce, action)
    }

    /// Extends the pivot chain by one block, and returns its hash.
    pub fn mine_block(&self, transactions: &[Transaction]) -> Hash {
        let mut engine = self.engine.lock().unwrap();
        let parent = engine.get_dag().get_tip();
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references: Vec::new(),
            transactions_root: compute_transactions_root(transactions),
            miner_tag: 0,
            timestamp_ms: 0,
            nonce: 0,
        };
        let hash = header.compute_hash();
        engine.insert_block(NOW, &Block { header, transactions: transactions.to_vec() }).unwrap();
        hash
    }

    /// Returns the next checkpoint, at the tip, given all `transactions` above the last one.
    pub fn create_checkpoint(&self, transactions: &[Transaction]) -> Checkpoint {
        let engine = self.engine.lock().unwrap();
        let (context, tip) = (engine.get_election().get_context(), engine.get_dag().get_tip());
        let (parent, key) = (&context.parent, get_signing_key());
        let receipts: Vec<_> = transactions.iter().map(create_receipt).collect();
        let std::task::Poll::Ready(state_root) = context.state_root else {
            panic!("the state root is pending")
        };
        let participation = Participation {
            height: parent.height,
            signers: [0].into_iter().collect(),
            signature: key.sign_message(&context.parent_hash.0),
        };
        Checkpoint {
            height: parent.height + 1,
            parent_hash: context.parent_hash,
            pivot_hash: tip.hash,
            pivot_height: tip.height,
            block_count: (tip.height - parent.pivot_height) as u32,
            receipt_count: receipts.len() as u32,
            receipts_root: compute_receipts_root(&receipts),
            committee_hash: context.committee.get_hash(),
            next_committee_hash: context.create_next_committee(context.get_version(), 0).get_hash(),
            version: context.get_version(),
            state_root,
            participation: context.committee.covers_height(parent.height).then_some(participation),
            ..parent.clone()
        }
    }

    pub fn certify_checkpoint(&self, checkpoint: Checkpoint) -> Certificate {
        let checkpoint_hash = checkpoint.compute_hash();
        let signature = get_signing_key().sign_message(&checkpoint_hash.0);
        let certificate = Certificate {
            checkpoint,
            checkpoint_hash,
            signers: [0].into_iter().collect(),
            signature,
        };
        let messages = vec![Message::Certificate(certificate.clone().into())];
        self.handle_input(Input::Received { connection: PEER, messages });
        certificate
    }

    /// Mines `transactions` and finalizes them in one checkpoint.
    pub fn finalize_transactions(&self, transactions: &[Transaction]) -> Certificate {
        self.mine_block(transactions);
        self.certify_checkpoint(self.create_checkpoint(transactions))
    }
}

async fn run_event_loop(
    mut server: RpcServer,
    engine: Arc<Mutex<InlineEngine>>,
    has_outputs: Arc<Notify>,
    mut is_paused: watch::Receiver<bool>,
) {
    loop {
        tokio::select! {
            () = server.wait_for_requests() => {}
            () = has_outputs.notified() => {}
        }
        drop(is_paused.wait_for(|is_paused| !is_paused).await);
        let mut engine = engine.lock().unwrap();
        let render_metrics =
            |status: &pawl_api::Status| format!("height {}\n", status.checkpoint_height);
        // The second pass answers the requests that have waited for a job.
        for _ in 0..2 {
            server.serve_requests(&mut engine, NOW, render_metrics).unwrap();
            engine.run_due_work(NOW).unwrap();
        }
        server.answer_submissions(&mut engine);
        while let Some(output) = engine.poll_output() {
            if let Output::Event(event) = output {
                server.handle_event(&event);
            }
        }
    }
}
