//! Builds the existing chain, the genesis and the machines.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_adversary::FakeSecretKey;
use pawl_bitcoin::{BitcoinGenesis, GenesisStake, Network as WorkChain, NodeRole, StakeLock};
use pawl_bitcoin_model::{BlockBuilder, ModelNode};
use pawl_certificate::{Amount, hash_value};
use pawl_peers::NodeId;
use pawl_signer::{SecretKey, Signer, create_registration};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    BitcoinSimulation, Machine, START_TIME, Task,
    checker::Checker,
    driver::NodeProcess,
    wallets::{Wallets, create_owner},
};
use crate::{Config, Medium, Outcome, cost::CpuMeter, disk::Disk, network::Network, queue::Queue};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MachineKind {
    #[default]
    Honest,
    /// Mines empty blocks on its own blocks, and obeys certificates.
    Censor,
    /// A censor that withholds its blocks, and delivers one to every machine ahead of each honest block.
    RacingCensor,
    /// Receives no certificate, and so offers its peers whichever fork is heaviest.
    Nonenforcing,
}

#[derive(Clone, Debug, Default)]
pub struct MachineConfig {
    pub kind: MachineKind,
    /// Whether a signer does without probes.
    pub serves_miners: bool,
    /// Whether its miner calls the enforcing node instead of the gateway.
    pub bypasses_gateway: bool,
    /// A signer's conditions for the first checkpoint. `None` is the default of regtest.
    pub is_activation_approved: Option<bool>,
    pub min_signal_percent: Option<u8>,
    pub has_border_node: bool,
    /// That node starts without the existing chain.
    pub has_final_only_node: bool,
    /// The simulated time at which the genesis stake's lock ends, if within the run.
    pub lock_end: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct BitcoinConfig {
    pub base: Config,
    /// One for each of `base.nodes`.
    pub machines: Vec<MachineConfig>,
    /// The height of the anchor. At least 1.
    pub anchor_height: u64,
    /// The simulated time for which the genesis schedules the activation.
    pub genesis_time: Duration,
    /// Attempts to pay through `pawl_sendTransaction` or a final-only node, besides the deposits.
    pub payments_per_second: f64,
}

impl From<Config> for BitcoinConfig {
    fn from(base: Config) -> Self {
        Self {
            machines: vec![MachineConfig::default(); base.nodes.len()],
            base,
            anchor_height: 120,
            genesis_time: Duration::ZERO,
            payments_per_second: 0.0,
        }
    }
}

/// Returns the `lock_time` of a lock that ends at the simulated time `end`.
pub(super) fn compute_lock_time(end: Option<Duration>) -> u32 {
    end.map_or(u32::MAX, |end| (START_TIME + end).as_secs() as u32)
}

impl BitcoinSimulation {
    /// Creates a network at time zero, with all processes started.
    ///
    /// # Panics
    /// If `config` gives an invalid genesis.
    pub fn new(config: BitcoinConfig) -> Self {
        let base = &config.base;
        let mut rng = ChaCha8Rng::seed_from_u64(base.seed);
        let mut anchor = ModelNode::default().get_tip();
        let mut history = Vec::new();
        for _ in 0..config.anchor_height {
            let block;
            (anchor, block) = BlockBuilder::new(anchor, 0).mine_block();
            history.push(block);
        }
        let (mut machines, mut stakes) = (Vec::new(), Vec::new());
        for (index, (node, settings)) in base.nodes.iter().zip(&config.machines).enumerate() {
            let seed = hash_value("pawl/simulated-key", &(base.seed, index as u64));
            let key = node
                .has_key
                .then(|| Arc::new(FakeSecretKey::from_seed(&seed.0)) as Arc<dyn SecretKey>);
            if let Some(key) = key.as_deref().filter(|_| node.stake > 0) {
                let lock = StakeLock {
                    owner_key: create_owner(index).get_owner_key(),
                    lock_time: compute_lock_time(settings.lock_end),
                };
                stakes.push(GenesisStake {
                    transaction_hash: seed,
                    output_index: 0,
                    amount: Amount(node.stake * base.parameters.minimum_stake.0),
                    registration: create_registration(key, &lock.owner_key.compute_address()),
                    lock,
                });
            }
            let mut nodes = BTreeMap::from([(NodeRole::Enforcing, NodeProcess::new(&history))]);
            nodes.extend(
                settings.has_border_node.then(|| (NodeRole::Border, NodeProcess::new(&history))),
            );
            nodes.extend(
                settings.has_final_only_node.then(|| (NodeRole::FinalOnly, NodeProcess::new(&[]))),
            );
            let guard = key.as_ref().map(|key| Signer::create_guard_record(&key.get_public_key()));
            machines.push(Machine {
                node_id: NodeId(key.as_ref().map_or(seed.0, |key| key.derive_transport_seed())),
                key,
                disk: Disk::new(guard, CpuMeter::default(), ChaCha8Rng::from_rng(&mut rng)),
                process: None,
                incarnation: 0,
                nodes,
                block_rate: 0.0,
                mining_generation: 0,
            });
        }
        let genesis = BitcoinGenesis {
            version: base.genesis_version,
            name: format!("simulation {}", base.seed),
            work_chain: WorkChain::BitcoinRegtest,
            anchor,
            time_ms: (START_TIME + config.genesis_time).as_millis() as u64,
            parameters: base.parameters,
            stakes,
            recovery: None,
        };
        genesis.validate().expect("the configuration must give a valid genesis");
        let mut simulation = Self {
            now: Duration::ZERO,
            queue: Queue::new(),
            network: Network::new(base, ChaCha8Rng::from_rng(&mut rng)),
            endpoints: BTreeMap::new(),
            link_count: 0,
            miners: Default::default(),
            wallets: Wallets::new(&history[0]),
            payments: Default::default(),
            delivery: Default::default(),
            checker: Checker::new(&history, machines.len()),
            outcome: Outcome::default(),
            machines,
            genesis,
            config,
            rng,
        };
        for machine in 0..simulation.machines.len() {
            simulation.start_process(machine, Medium::Intact);
            simulation.set_block_rate(machine, simulation.config.base.nodes[machine].block_rate);
        }
        simulation.queue.push(Duration::ZERO, Task::SendDeposit);
        if simulation.config.payments_per_second > 0.0 {
            simulation.queue.push(Duration::ZERO, Task::SendPayment);
        }
        simulation
    }
}
