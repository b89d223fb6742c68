//! Builds the keys, the genesis and the machines of a network.

use std::time::Duration;

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Genesis, GenesisAccount, GenesisStake};
use pawl_history::RunHeader;
use pawl_observer::{NodeObserver, create_run_header};
use pawl_signer::create_registration;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    BuiltinChain, Node, Simulation, budget::Budget, clients::Clients, consumers::Consumer,
    freshness::FreshnessChecker,
};
use crate::{Action, Config, recorder::Recorder};

const ACCOUNT_BALANCE: Amount = Amount(1_000_000_000_000);

/// Returns the test account that owns the stake of `node`. It follows the senders' accounts.
pub(super) fn get_stake_account(config: &Config, node: usize) -> u64 {
    config.traffic.account_count + node as u64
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
        let mut simulation = Self::create_host(config, |config, nodes, scheme, rng| {
            let account_count = get_stake_account(config, nodes.len());
            let accounts = Vec::from_iter((0..account_count).map(AccountKey::derive_test_key));
            let genesis = create_genesis(config, nodes, &accounts);
            genesis.validate().expect("the configuration must give a valid genesis");
            let create_observer = |(index, node): (usize, &Node)| {
                NodeObserver::new(index, node.key.as_ref().map(|key| key.get_public_key()))
            };
            let chain_id = genesis.compute_chain_id();
            let chain = BuiltinChain {
                observers: nodes.iter().enumerate().map(create_observer).collect(),
                clients: Clients::new(accounts, nodes.len(), ChaCha8Rng::from_rng(rng)),
                flood: Default::default(),
                consumers: config
                    .traffic
                    .consumer_nodes
                    .iter()
                    .copied()
                    .map(Consumer::new)
                    .collect(),
                budget: Budget::new(&genesis),
                recorder: Recorder::new(create_header(config, nodes, &genesis), scheme.clone()),
                final_height: 0,
                freshness: FreshnessChecker::new(nodes.len()),
                executed_height: 0,
                final_checkpoint: None,
                stake_checker: Default::default(),
                pruning_checker: Default::default(),
                genesis,
            };
            (chain, chain_id)
        });
        simulation.assign_malicious_keys();
        for node in 0..simulation.nodes.len() {
            simulation.schedule_action(Duration::ZERO, Action::start_intact(node));
        }
        simulation.set_deposit_rate(simulation.config.traffic.deposits_per_second);
        simulation.start_probes();
        simulation
    }
}
