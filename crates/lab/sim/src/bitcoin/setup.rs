//! Builds the existing chain, the genesis and the machines.

use std::{collections::BTreeMap, time::Duration};

use pawl_bitcoin::{
    BitcoinGenesis, GenesisStake, Network as WorkChain, NodeRole, RawBlock, StakeLock,
};
use pawl_bitcoin_model::{BlockBuilder, ModelNode};
use pawl_certificate::{Amount, hash_value};
use pawl_signer::create_registration;

use super::{
    BitcoinChain, BitcoinSimulation, Machine, START_TIME, Task,
    checker::Checker,
    driver::NodeProcess,
    mweb::MWEB_NETWORK,
    payments::create_faucet_payment,
    wallets::{Wallets, create_owner},
};
use crate::{Config, Medium, node::Node};

const HISTORY_FEE: u64 = 1000;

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
    /// The anchor and its nearest ancestors, this many blocks in all, have one payment each.
    pub history_payment_count: u64,
    /// The simulated time for which the genesis schedules the activation.
    pub genesis_time: Duration,
    /// Attempts to pay through `pawl_sendTransaction` or a final-only node, besides the deposits.
    pub payments_per_second: f64,
    /// Whether the chain has extension blocks. Each of those attempts then comes with an MWEB payment.
    pub has_mweb: bool,
}

impl From<Config> for BitcoinConfig {
    fn from(base: Config) -> Self {
        Self {
            machines: vec![MachineConfig::default(); base.nodes.len()],
            base,
            anchor_height: 120,
            history_payment_count: 0,
            genesis_time: Duration::ZERO,
            payments_per_second: 0.0,
            has_mweb: false,
        }
    }
}

/// Returns the `lock_time` of a lock that ends at the simulated time `end`.
pub(super) fn compute_lock_time(end: Option<Duration>) -> u32 {
    end.map_or(u32::MAX, |end| (START_TIME + end).as_secs() as u32)
}

/// `history` is the existing chain from height 1 to the anchor.
fn create_machine(config: &MachineConfig, history: &[RawBlock]) -> Machine {
    let mut nodes = BTreeMap::from([(NodeRole::Enforcing, NodeProcess::new(history))]);
    nodes.extend(config.has_border_node.then(|| (NodeRole::Border, NodeProcess::new(history))));
    nodes.extend(config.has_final_only_node.then(|| (NodeRole::FinalOnly, NodeProcess::new(&[]))));
    Machine { config: config.clone(), nodes, block_rate: 0.0, mining_generation: 0 }
}

fn create_stakes(config: &BitcoinConfig, nodes: &[Node<BitcoinChain>]) -> Vec<GenesisStake> {
    let base = &config.base;
    let create_stake = |index: usize| {
        let stake = base.nodes[index].stake;
        let key = nodes[index].key.as_deref().filter(|_| stake > 0)?;
        let lock = StakeLock {
            owner_key: create_owner(index).get_owner_key(),
            lock_time: compute_lock_time(config.machines[index].lock_end),
        };
        Some(GenesisStake {
            transaction_hash: hash_value("pawl/simulated-key", &(base.seed, index as u64)),
            output_index: 0,
            amount: Amount(stake * base.parameters.minimum_stake.0),
            registration: create_registration(key, &lock.owner_key.compute_address()),
            lock,
        })
    };
    (0..nodes.len()).filter_map(create_stake).collect()
}

fn create_chain(config: &BitcoinConfig, nodes: &[Node<BitcoinChain>]) -> BitcoinChain {
    let (mut anchor, first_block) =
        BlockBuilder::new(ModelNode::default().get_tip(), 0).mine_block();
    let (mut wallets, mut history) = (Wallets::new(&first_block), vec![first_block]);
    while anchor.height < config.anchor_height {
        let has_payment = anchor.height + config.history_payment_count >= config.anchor_height;
        let payment = has_payment.then(|| create_faucet_payment(&mut wallets, HISTORY_FEE, 0));
        let transactions = Vec::from_iter(payment);
        let block;
        (anchor, block) =
            BlockBuilder { transactions, ..BlockBuilder::new(anchor, 0) }.mine_block();
        history.push(block);
    }
    let genesis = BitcoinGenesis {
        version: config.base.genesis_version,
        name: format!("simulation {}", config.base.seed),
        work_chain: if config.has_mweb { *MWEB_NETWORK } else { WorkChain::BitcoinRegtest },
        anchor,
        time_ms: (START_TIME + config.genesis_time).as_millis() as u64,
        parameters: config.base.parameters,
        stakes: create_stakes(config, nodes),
        recovery: None,
    };
    genesis.validate().expect("the configuration must give a valid genesis");
    BitcoinChain {
        genesis,
        genesis_time: config.genesis_time,
        payments_per_second: config.payments_per_second,
        machines: config.machines.iter().map(|it| create_machine(it, &history)).collect(),
        miners: Default::default(),
        wallets,
        payments: Default::default(),
        mweb: Default::default(),
        delivery: Default::default(),
        checker: Checker::new(&history, nodes.len()),
    }
}

impl BitcoinSimulation {
    /// Creates a network at time zero, with all processes started.
    ///
    /// # Panics
    /// If `config` gives an invalid genesis.
    pub fn new(config: BitcoinConfig) -> Self {
        let mut simulation = Self::create_host(config.base.clone(), |_, nodes, _, _| {
            let chain = create_chain(&config, nodes);
            let chain_id = chain.genesis.compute_chain_id();
            (chain, chain_id)
        });
        for (machine, node) in config.base.nodes.iter().enumerate() {
            simulation.start_machine(machine, Medium::Intact);
            simulation.set_block_rate(machine, node.block_rate);
        }
        simulation.schedule_task(Duration::ZERO, Task::SendDeposit);
        if config.payments_per_second > 0.0 {
            simulation.schedule_task(Duration::ZERO, Task::SendPayment);
        }
        simulation.start_probes();
        simulation
    }
}
