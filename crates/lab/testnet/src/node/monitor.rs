//! Records what a node beside a Bitcoin-family chain does, and sends a censor's invalid blocks.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::mpsc,
    time::Duration,
};

use anyhow::Result;
use pawl_bitcoin::{BitcoinBackend, BitcoinMessage, Network, RawBlock};
use pawl_bitcoin_driver::RpcClient;
use pawl_certificate::BlockId;
use pawl_engine::{ConnectionId, Event};
use pawl_gadget::{Gadget, Input, Message, Output};
use pawl_node::NodeMonitor;

use super::observer::Observer;
use crate::{
    clock::{get_unix_time, sleep_until},
    manifest::Manifest,
    measurement::{Measurement, counter},
    recorder::Recorder,
    scenario::{Action, Plan},
    work_chain::miner::{BlockTemplate, MinedBlock},
};

/// An invalid block's parent is this far below the tip, so that no node connects it by itself.
const INVALID_BLOCK_DEPTH: u64 = 3;
/// More than any block may pay its miner.
const EXCESSIVE_REWARD: u64 = 100_000_000_000;

pub struct ScenarioMonitor {
    observer: Observer,
    node: u32,
    sample_interval: Duration,
    next_sample_time: Duration,
    /// The links on which the node has relayed chain messages.
    relay_links: BTreeSet<ConnectionId>,
    /// Each with the index of its fault.
    invalid_blocks: mpsc::Receiver<(usize, MinedBlock)>,
    outputs: VecDeque<Output<BitcoinMessage>>,
}

/// Returns a block with the whole mempool, which defense would require if it were valid.
async fn mine_invalid_block(client: &RpcClient, network: Network) -> Result<MinedBlock> {
    let template = BlockTemplate::request(client, network).await?;
    let height = template.height - 1 - INVALID_BLOCK_DEPTH;
    let previousblockhash = client.call("getblockhash", [height]).await?;
    let template = BlockTemplate {
        previousblockhash,
        height: height + 1,
        coinbasevalue: EXCESSIVE_REWARD,
        ..template
    };
    template.solve_block(network)
}

#[tokio::main(flavor = "current_thread")]
async fn mine_invalid_blocks(
    client: RpcClient,
    network: Network,
    (period, interval): (Range<Duration>, Duration),
    mut send_block: impl FnMut(MinedBlock),
) {
    sleep_until(period.start).await;
    while get_unix_time() < period.end {
        tokio::time::sleep(interval).await;
        mine_invalid_block(&client, network).await.into_iter().for_each(&mut send_block);
    }
}

fn measure_frame(messages: &[Message<BitcoinMessage>]) -> u64 {
    borsh::object_length(messages).unwrap_or(0) as u64
}

impl ScenarioMonitor {
    pub fn new(plan: &Plan, manifest: &Manifest, node_index: usize, recorder: Recorder) -> Self {
        let (sender, invalid_blocks) = mpsc::channel();
        for (fault_index, fault) in plan.iter_node_faults(node_index) {
            if let &Action::EmptyBlocks { invalid_block_interval: Some(interval) } =
                plan.get_action(fault)
                && let Some(work_chain) = &manifest.work_chain
            {
                let client = work_chain.enforcing_nodes[node_index].0.create_client();
                let (network, sender) = (work_chain.work_chain.get_network(), sender.clone());
                let schedule = (plan.get_interval(fault), interval);
                let send_block = move |block| drop(sender.send((fault_index, block)));
                std::thread::spawn(move || {
                    mine_invalid_blocks(client, network, schedule, send_block)
                });
            }
        }
        Self {
            observer: Observer::new(recorder, node_index, manifest.nodes[node_index].public_key),
            node: node_index as u32,
            sample_interval: plan.get_scenario().sample_interval,
            next_sample_time: Duration::ZERO,
            relay_links: BTreeSet::new(),
            invalid_blocks,
            outputs: VecDeque::new(),
        }
    }

    fn flush_records(&mut self) {
        self.observer.recorder.flush().expect("cannot record the history");
    }
}

impl NodeMonitor for ScenarioMonitor {
    fn observe_input(&mut self, input: &Input<BitcoinMessage>) {
        match input {
            Input::Received { messages, .. } => {
                self.observer.sample.received_bytes += measure_frame(messages)
            }
            Input::Disconnected { connection } => drop(self.relay_links.remove(connection)),
            _ => {}
        }
    }

    fn observe_output(&mut self, output: &Output<BitcoinMessage>) {
        match output {
            Output::Event(event) => {
                let time = get_unix_time();
                self.observer.observe_event(time, event);
                if let Event::Finalized { certificate, .. } = event {
                    let (node, pivot) = (self.node, certificate.checkpoint.get_pivot());
                    self.observer
                        .recorder
                        .record_measurement(time, Measurement::PivotFinalized { node, pivot });
                }
                self.flush_records();
            }
            Output::Send { connection, messages } => {
                self.observer.sample.sent_bytes += measure_frame(messages);
                if messages.iter().any(|message| matches!(message, Message::Chain(_))) {
                    self.relay_links.insert(*connection);
                }
            }
            Output::Disconnect { connection, .. } => drop(self.relay_links.remove(connection)),
            Output::Dial { .. } | Output::Job(_) => {}
        }
    }

    fn finish_turn(&mut self, gadget: &Gadget<BitcoinBackend>) -> Option<Output<BitcoinMessage>> {
        let time = get_unix_time();
        if time >= self.next_sample_time {
            self.next_sample_time = time + self.sample_interval;
            let status = gadget.create_status().expect("cannot read the status");
            self.observer.record_sample(time, &status).expect("cannot read the resource usage");
        }
        if let Ok((fault_index, MinedBlock { id: BlockId { height, .. }, bytes, .. })) =
            self.invalid_blocks.try_recv()
        {
            let messages = vec![Message::Chain(BitcoinMessage::Block {
                height,
                block: RawBlock(bytes.into()),
            })];
            let create_output =
                |&connection| Output::Send { connection, messages: messages.clone() };
            self.outputs.extend(self.relay_links.iter().map(create_output));
            self.observer.recorder.record_effect(time, fault_index, counter::INVALID_BLOCKS, 1);
        }
        self.flush_records();
        self.outputs.pop_front()
    }
}
