//! A node beside unmodified Bitcoin-family nodes.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use pawl_api::Status;
use pawl_bitcoin::{
    BitcoinBackend, BitcoinConfig, BitcoinMessage, NodeEvent, NodeRole, SubmissionResult,
};
use pawl_bitcoin_driver::{Driver, SetupError};
use pawl_certificate::Bls;
use pawl_disk::DiskStore;
use pawl_gadget::{EngineError, Gadget, Input, Output, Protocol};
use pawl_mining_gateway::{GatewayRequest, MiningGateway};
use pawl_rpc::{OutboxChange, RpcServer, TransactionMethods, TransactionRequest};
use tokio::sync::{mpsc, oneshot};

use crate::{
    NodeConfig,
    config::MiningConfig,
    event_loop::{EventLoop, Signals},
    genesis_check::verify_once,
    hosted_chain::HostedChain,
    json_file::read_bitcoin_genesis_file,
    startup::{OpenedNode, run_event_loop},
    work_chain_config::get_section_name,
};

const MAX_QUEUED_TRANSACTIONS: usize = 16;

/// Sees what a node beside a Bitcoin-family chain does, before it takes effect.
pub trait NodeMonitor {
    fn observe_input(&mut self, input: &Input<BitcoinMessage>);

    fn observe_output(&mut self, output: &Output<BitcoinMessage>);

    /// Called after the gadget's last output of each turn, until it returns no output of its own.
    fn finish_turn(&mut self, gadget: &Gadget<BitcoinBackend>) -> Option<Output<BitcoinMessage>>;
}

pub(crate) enum BitcoinEvent {
    Node(Result<NodeEvent, SetupError>),
    Transaction(TransactionRequest),
    Gateway(GatewayRequest),
}

pub(crate) struct BitcoinNode {
    gadget: Gadget<BitcoinBackend>,
    driver: Driver,
    gateway: Option<MiningGateway>,
    transaction_requests: mpsc::Receiver<TransactionRequest>,
    /// For the transactions that the backend has yet to answer, by their ids.
    transaction_replies: BTreeMap<u64, oneshot::Sender<SubmissionResult>>,
    monitor: Option<Box<dyn NodeMonitor>>,
}

/// As [`crate::run_node`], for a config file with a `work_chain`.
pub fn run_monitored_node(config_path: &Path, monitor: Option<Box<dyn NodeMonitor>>) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    run_event_loop(config, async |config| start_bitcoin_node(config_path, config, monitor).await)
}

pub(crate) async fn start_bitcoin_node(
    config_path: &Path,
    config: NodeConfig,
    monitor: Option<Box<dyn NodeMonitor>>,
) -> Result<EventLoop<BitcoinNode>> {
    let signals = Signals::install()?;
    let work_chain = config.work_chain.clone().context("the config file has no work_chain")?;
    let genesis = read_bitcoin_genesis_file(&config.genesis_file).context("genesis_file")?;
    genesis.validate().context("genesis_file")?;
    let chain_id = genesis.compute_chain_id();
    let open_store = |config: &NodeConfig| {
        let store = DiskStore::open(&config.data_directory)?;
        if config.chain_id.is_none() {
            verify_once(chain_id, &store, || genesis.verify_registrations(&Bls::default()))?;
        }
        Ok(store)
    };
    let node = OpenedNode::open(config_path, config, signals, chain_id, open_store).await?;
    let client = work_chain.enforcing_node.create_client()?;
    let (transaction_sender, transaction_requests) = mpsc::channel(MAX_QUEUED_TRANSACTIONS);
    let methods =
        TransactionMethods::new(client, transaction_sender, work_chain.allow_forget_transaction);
    let rpc = node
        .start_rpc_server(async |config, store| {
            RpcServer::start_beside_node(config, store, &genesis, methods).await
        })
        .await?;
    let endpoints = work_chain.create_endpoints()?;
    let backend_config = BitcoinConfig {
        optional_roles: endpoints
            .iter()
            .map(|it| it.role)
            .filter(|it| *it != NodeRole::Enforcing)
            .collect(),
        may_probe: node.config.signer.is_some() && !work_chain.serves_miners,
        transaction_batch_delay: node.config.network.transaction_batch_delay,
        has_miners: node.config.mining.is_some() || work_chain.serves_miners,
        is_activation_approved: node
            .config
            .signer
            .as_ref()
            .and_then(|it| it.is_activation_approved),
        min_signal_percent: node.config.signer.as_ref().and_then(|it| it.min_signal_percent),
    };
    let gadget_config = node.engine_config.clone().into_gadget_config(chain_id, &node.resources);
    let gadget =
        BitcoinBackend::open_gadget(gadget_config, &genesis, backend_config, Duration::ZERO)?;
    let start_gateway = |it: &MiningConfig| {
        it.start_gateway(
            work_chain.enforcing_node.create_client()?,
            genesis.work_chain,
            node.socket_limits.gateway_connection_count,
        )
    };
    let gateway = node.config.mining.as_ref().map(start_gateway).transpose()?;
    pawl_rpc::ensure_chain_id_preimage(&*node.resources.store, || {
        genesis.encode_chain_id_preimage()
    })?;
    let driver = Driver::start(genesis.work_chain, genesis.anchor, endpoints);
    node.into_event_loop(
        &genesis.name,
        BitcoinNode {
            gadget,
            driver,
            gateway,
            transaction_requests,
            transaction_replies: BTreeMap::new(),
            monitor,
        },
        rpc,
    )
}

impl Protocol for BitcoinNode {
    type Backend = BitcoinBackend;
    type Engine = Gadget<BitcoinBackend>;

    fn get_engine(&mut self) -> &mut Gadget<BitcoinBackend> {
        &mut self.gadget
    }

    fn handle_input(
        &mut self,
        now: Duration,
        input: Input<BitcoinMessage>,
    ) -> Result<(), EngineError> {
        self.monitor.iter_mut().for_each(|monitor| monitor.observe_input(&input));
        self.gadget.handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<Output<BitcoinMessage>> {
        while let Some(command) = self.gadget.poll_command() {
            self.driver.send_command(command);
        }
        self.driver.admit_miners(self.gadget.get_backend().may_serve_miners());
        if let Some(gateway) = &mut self.gateway {
            gateway.publish_state(self.gadget.get_backend_mut());
        }
        let ticket = self.gadget.get_persistence().get_durable_ticket();
        while let Some((id, result)) = self.gadget.get_backend_mut().poll_submission(ticket) {
            // The client may have disconnected.
            _ = self.transaction_replies.remove(&id).map(|reply| reply.send(result));
        }
        let output = self.gadget.poll_output();
        match (&mut self.monitor, &output) {
            (Some(monitor), Some(output)) => monitor.observe_output(output),
            (Some(monitor), None) => return monitor.finish_turn(&self.gadget),
            (None, _) => {}
        }
        output
    }

    fn get_deadline(&self) -> Duration {
        self.gadget.get_deadline()
    }
}

impl HostedChain for BitcoinNode {
    type DriverEvent = BitcoinEvent;

    async fn wait_for_driver_event(&mut self) -> Self::DriverEvent {
        let wait_for_miner = async { Some(self.gateway.as_mut()?.wait_for_request().await) };
        tokio::select! {
            event = self.driver.wait_for_event() => BitcoinEvent::Node(event),
            Some(request) = wait_for_miner => BitcoinEvent::Gateway(request),
            Some(request) = self.transaction_requests.recv() => BitcoinEvent::Transaction(request),
        }
    }

    fn handle_driver_event(&mut self, now: Duration, event: Self::DriverEvent) -> Result<()> {
        match event {
            BitcoinEvent::Node(event) => {
                let event = event.map_err(|error| {
                    anyhow!("{}: {error}", get_section_name(NodeRole::Enforcing))
                })?;
                self.gadget.handle_event(now, event)?;
            }
            BitcoinEvent::Gateway(request) => {
                let gateway = self.gateway.as_mut().expect("only a gateway has requests");
                gateway.handle_request(&mut self.gadget, now, request)?;
            }
            BitcoinEvent::Transaction((change, reply)) => {
                let id = self.transaction_replies.last_key_value().map_or(0, |(id, _)| id + 1);
                self.transaction_replies.insert(id, reply);
                self.gadget.call_backend(now, |backend, context| match change {
                    OutboxChange::Submit(it) => backend.submit_transaction(context, id, it),
                    OutboxChange::Forget(hash) => backend.forget_transaction(context, id, &hash),
                })?;
            }
        }
        Ok(())
    }

    fn report_status(&mut self, _: Duration) -> Result<Status, EngineError> {
        Ok(self.gadget.create_status()?)
    }

    fn set_unix_time_origin(&mut self, origin: Duration) {
        self.gadget.set_wall_time_origin(origin);
    }

    /// The config file of this kind of node has no miner.
    fn set_hash_rate(&mut self, _: Duration, _: f64) {}
}
