//! Builds the keys, the genesis and the machines of a network.

use std::{sync::Arc, time::Duration};

use pawl_adversary::{FakeScheme, FakeSecretKey};
use pawl_certificate::{Amount, SignatureScheme, hash_value};
use pawl_chain::{AccountKey, Genesis, GenesisAccount, GenesisStake};
use pawl_engine::NodeId;
use pawl_history::RunHeader;
use pawl_observer::{NodeObserver, create_run_header};
use pawl_signer::{BlsSecretKey, SecretKey, Signer, create_registration};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Simulation, Task, budget::Budget, clients::Clients, consumers::Consumer};
use crate::{
    Action, Config, Outcome, Signatures,
    cost::CpuMeter,
    disk::Disk,
    network::Network,
    node::{Clock, Node},
    queue::Queue,
    recorder::Recorder,
    shared_bls::SharedBls,
};

const ACCOUNT_BALANCE: Amount = Amount(1_000_000_000_000);

/// Returns the test account that owns the stake of `node`. It follows the senders' accounts.
pub(super) fn get_stake_account(config: &Config, node: usize) -> u64 {
    config.traffic.account_count + node as u64
}

fn create_node(config: &Config, index: usize, rng: &mut ChaCha8Rng) -> Node {
    let seed =
        hash_value("pawl/simulated-key", &(config.seed, config.get_key_owner(index) as u64)).0;
    let key = config.nodes[index].has_key.then(|| -> Arc<dyn SecretKey> {
        match config.signatures {
            Signatures::Fake => Arc::new(FakeSecretKey::from_seed(&seed)),
            Signatures::Bls => Arc::new(BlsSecretKey::from_seed(&seed)),
        }
    });
    let guard = key.as_ref().map(|key| Signer::create_guard_record(&key.get_public_key()));
    let meter = CpuMeter::default();
    Node {
        is_honest: config.is_honest(index),
        node_id: NodeId(key.as_ref().map_or(seed, |key| key.derive_transport_seed())),
        observer: NodeObserver::new(index, key.as_ref().map(|key| key.get_public_key())),
        key,
        disk: Disk::new(guard, meter.clone(), ChaCha8Rng::from_rng(rng)),
        clock: Clock { origin: Duration::ZERO, drift_ppm: config.nodes[index].clock_drift_ppm },
        process: None,
        job_runner: None,
        guard_idle_at: Duration::ZERO,
        incarnation: 0,
        has_power: true,
        hardware: config.get_hardware(index),
        meter,
        cpu: Default::default(),
        submissions: Default::default(),
        paused_until: None,
        inputs: Default::default(),
        charged_inclusion_work_count: 0,
        charged_transactions: Default::default(),
        turn_at: None,
        timer_at: None,
        overdue_timer_count: 0,
        min_time_origin: super::changes::START_TIME,
        max_time_origin: super::changes::START_TIME,
        prepare_votes: Default::default(),
        final_height: 0,
    }
}

fn create_genesis(config: &Config, nodes: &[Node], accounts: &[AccountKey]) -> Genesis {
    let create_stake = |(index, node): (usize, &Node)| {
        let stake = Some(config.nodes[index].stake).filter(|&stake| stake > 0)?;
        let owner = accounts[get_stake_account(config, index) as usize].get_address();
        let key = node.key.as_deref().expect("a node with stake needs has_key");
        let amount = Amount(stake * config.parameters.minimum_stake.0);
        Some(GenesisStake { owner, amount, registration: create_registration(key, &owner) })
    };
    let fund_account =
        |key: &AccountKey| GenesisAccount { address: key.get_address(), balance: ACCOUNT_BALANCE };
    Genesis {
        version: config.genesis_version,
        name: format!("simulation {}", config.seed),
        // After a round change the first checkpoint repeats this time, and its window starts at it (rule I4).
        time_ms: if config.genesis_version < 3 {
            0
        } else {
            super::changes::START_TIME.as_millis() as u64
        },
        parameters: config.parameters,
        accounts: accounts.iter().map(fund_account).collect(),
        stakes: nodes.iter().enumerate().filter_map(create_stake).collect(),
        ..Genesis::default()
    }
}

fn create_header(config: &Config, nodes: &[Node], genesis: &Genesis) -> RunHeader {
    let malicious_nodes = nodes.iter().enumerate().filter(|(_, node)| !node.is_honest);
    let malicious_nodes = malicious_nodes
        .map(|(index, node)| (index, node.key.as_ref().map(|key| key.get_public_key())));
    // A signer with a fast clock measures the delay too short, and P3 trusts that clock.
    let max_drift_ppm = config.nodes.iter().map(|node| node.clock_drift_ppm).fold(0, i64::max);
    let delays_ms =
        config.changes.iter().map(|(change, _)| change.parameters.confirmation_delay_ms);
    let max_delay_ms = delays_ms.fold(config.parameters.confirmation_delay_ms, u64::max);
    let clock_error_ms = (max_delay_ms * max_drift_ppm as u64).div_ceil(1_000_000);
    create_run_header(genesis, &Vec::from_iter(malicious_nodes), clock_error_ms)
}

impl Simulation {
    /// Creates a network at time zero. Its nodes start when it first runs.
    ///
    /// # Panics
    /// If `config` names a node or site that does not exist, or gives an invalid genesis.
    pub fn new(config: Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let indexes = 0..config.nodes.len();
        let nodes = Vec::from_iter(indexes.map(|index| create_node(&config, index, &mut rng)));
        let account_count = get_stake_account(&config, nodes.len());
        let accounts = Vec::from_iter((0..account_count).map(AccountKey::derive_test_key));
        let genesis = create_genesis(&config, &nodes, &accounts);
        genesis.validate().expect("the configuration must give a valid genesis");
        let scheme: Arc<dyn SignatureScheme> = match config.signatures {
            Signatures::Fake => Arc::new(FakeScheme),
            Signatures::Bls => Arc::new(SharedBls::default()),
        };
        let mut simulation = Self {
            chain_id: genesis.compute_chain_id(),
            now: Duration::ZERO,
            queue: Queue::new(),
            network: Network::new(&config, ChaCha8Rng::from_rng(&mut rng)),
            transport: Default::default(),
            clients: Clients::new(accounts, ChaCha8Rng::from_rng(&mut rng)),
            consumers: config.traffic.consumer_nodes.iter().copied().map(Consumer::new).collect(),
            budget: Budget::new(&genesis),
            recorder: Recorder::new(create_header(&config, &nodes, &genesis), scheme.clone()),
            outcome: Outcome::default(),
            trace: None,
            final_height: 0,
            freshness: super::freshness::FreshnessChecker::new(nodes.len()),
            remote_guard: Default::default(),
            sybil_peers: super::sybil_peers::SybilPeers::new(config.seed),
            executed_height: 0,
            final_checkpoint: None,
            stake_checker: Default::default(),
            pruning_checker: Default::default(),
            config,
            genesis,
            scheme,
            rng,
            nodes,
        };
        simulation.assign_malicious_keys();
        for node in 0..simulation.nodes.len() {
            simulation.schedule_action(Duration::ZERO, Action::start_intact(node));
        }
        simulation.set_deposit_rate(simulation.config.traffic.deposits_per_second);
        simulation.queue.push(Duration::ZERO, Task::Probe);
        simulation
    }
}
