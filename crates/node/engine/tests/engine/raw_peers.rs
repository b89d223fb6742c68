//! Inbound connections whose messages a test writes and reads itself.

use std::{collections::HashMap, mem, net::SocketAddr, time::Duration};

use pawl_certificate::{BlockId, Header, hash_value};
use pawl_chain::{Block, Transaction, batch::*};
use pawl_engine::*;
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes};

use crate::network::*;

/// A connection to node `node_index`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RawLink {
    pub node_index: usize,
    pub connection: ConnectionId,
}

impl RawLink {
    pub fn send_message(self, network: &mut Network, message: impl Into<Message>) {
        let input = Input::Received { connection: self.connection, messages: vec![message.into()] };
        network.queue_input(self.node_index, input);
    }

    pub fn close(self, network: &mut Network) {
        network.queue_input(self.node_index, Input::Disconnected { connection: self.connection });
    }
}

pub struct RawPeers {
    pub hello: Hello,
    connection_count: u64,
}

impl RawPeers {
    /// The peers do not subscribe, and advertise an address that no node dials.
    pub fn new(network: &mut Network) -> Self {
        network.sybil_outputs = Some(Vec::new());
        let advertised_address = SocketAddr::from(([0, 0, 0, 0], 1));
        let hello = Hello { advertised_address, is_relay: false, ..network.create_hello() };
        Self { hello, connection_count: 0 }
    }

    /// Connects to node `node_index`, as the signer with `key_index` if that is set.
    pub fn open_link(
        &mut self,
        network: &mut Network,
        node_index: usize,
        key_index: Option<usize>,
    ) -> RawLink {
        let connection = ConnectionId(FIRST_SYBIL_CONNECTION + self.connection_count);
        self.connection_count += 1;
        let identity = key_index.map_or(connection.0, |index| index as u64);
        let node_id = NodeId(hash_value("pawl/test-raw-peer", &identity).0);
        let address = self.hello.advertised_address;
        let address_record =
            key_index.map(|it| network.create_address_record(it, node_id, address));
        let input = Input::Connected { connection, node_id, address, is_outbound: false };
        network.queue_input(node_index, input);
        let link = RawLink { node_index, connection };
        let hello = Hello { address_record, ..self.hello.clone() };
        link.send_message(network, LinkMessage::Hello(Box::new(hello)));
        link
    }
}

/// Runs `network` for `seconds`, and returns what its nodes have sent on raw links.
pub fn collect_messages(network: &mut Network, seconds: f64) -> Vec<(RawLink, Message)> {
    network.run_for(seconds);
    let mut received = Vec::new();
    for (node_index, output) in mem::take(network.sybil_outputs.as_mut().unwrap()) {
        if let Output::Send { connection, messages } = output {
            let link = RawLink { node_index, connection };
            received.extend(messages.into_iter().map(|message| (link, message)));
        }
    }
    received
}

/// Returns an announcement whose body must be fetched whole.
pub fn announce_header(block: &Block) -> Message {
    let layout = BodyLayout::without_batches(block.transactions.len() as u32).into();
    DagMessage::Announce(Announcement { header: block.header.clone(), layout }.into()).into()
}

/// Returns an announcement of `header` whose layout names the one transaction of the batch `id`.
pub fn announce_false_layout(header: Header, id: BatchId) -> Message {
    let batches = vec![BatchReference { id, length: 1 }];
    let layout = BodyLayout { transaction_count: 1, batches, ranges: vec![0] }.into();
    DagMessage::Announce(Announcement { header, layout }.into()).into()
}

pub fn create_bodies(blocks: &[Block]) -> Response {
    Response::Bodies(
        blocks.iter().map(|block| EncodedTransactions::new(&block.transactions)).collect(),
    )
}

pub fn create_batches(transactions: &[Transaction]) -> Response {
    Response::Batches(
        split_into_batches(transactions).map(|it| Some(EncodedTransactions::new(it))).collect(),
    )
}

pub fn create_headers(blocks: &[Block]) -> Response {
    Response::Headers(blocks.iter().map(BlockOutline::from).collect())
}

/// Answers `request` from `epoch`, which is in topological order.
pub fn create_response(request: &Request, epoch: &[Block]) -> Response {
    match request {
        Request::Epochs { .. } => create_headers(epoch),
        Request::Batches { ids } => {
            let blocks = epoch.iter().filter(|_| !ids.is_empty());
            let batches = blocks
                .flat_map(|block| split_into_batches(&block.transactions))
                .map(EncodedTransactions::new);
            let by_id = HashMap::<_, _>::from_iter(batches.map(|it| (it.compute_batch_id(), it)));
            Response::Batches(ids.iter().map(|id| by_id.get(id).cloned()).collect())
        }
        Request::Bodies { hashes } | Request::Layouts { hashes } => {
            let find_block = |hash: &_| epoch.iter().find(|it| get_block_id(it).hash == *hash);
            let mut byte_count = 0;
            let blocks = hashes.iter().map_while(find_block).take_while(|block| {
                let has_room = byte_count <= RESPONSE_TARGET_BYTES;
                byte_count += count_bytes(&block.transactions);
                has_room
            });
            create_body_response(request, blocks.map(|it| it.transactions.clone()).collect())
        }
    }
}

/// Returns the headers with which node `source_index` would answer `request`.
pub fn load_headers(network: &Network, source_index: usize, request: &Request) -> Option<Response> {
    let Request::Epochs { target, locator } = request else { return None };
    let dag = network.engines[source_index].get_dag();
    let is_ancestor = |it: &&BlockId| dag.get_ancestor(target, it.height).unwrap() == Some(it.hash);
    let first_height = locator.iter().find(is_ancestor)?.height + 1;
    let pivots = (first_height..).map_while(|height| dag.get_ancestor(target, height).unwrap());
    let hashes = pivots.flat_map(|pivot| dag.get_epoch(&pivot).unwrap().unwrap());
    let summaries = hashes.take(2048).map(|hash| dag.get_summary(&hash).unwrap().unwrap());
    let headers = summaries
        .map(|it| BlockOutline { header: it.header, transaction_count: it.transaction_count });
    Some(Response::Headers(headers.collect()))
}

/// Announces the last block of `epoch` on `link`, and answers requests until the node has stored it.
pub fn publish_epoch(network: &mut Network, link: RawLink, epoch: &[Block]) {
    let block = epoch.last().unwrap();
    link.send_message(network, create_announcement(block));
    for _ in 0..1000 {
        for (other, message) in collect_messages(network, 0.001) {
            if let (true, Message::Chain(DagMessage::Request { id, request })) =
                (other == link, message)
            {
                let response = create_response(&request, epoch);
                link.send_message(network, DagMessage::Response { id, response });
            }
        }
        let dag = network.engines[link.node_index].get_dag();
        if dag.get_status(&get_block_id(block).hash).unwrap().is_some() {
            return;
        }
    }
    panic!("node {} has not stored the block within 1 s", link.node_index);
}

/// Measures the longest time in which node 0 gets no new certificate.
pub struct StallTimer {
    height: u64,
    certified_at: Duration,
    pub longest_stall: Duration,
}

impl StallTimer {
    pub fn new(network: &Network) -> Self {
        Self { height: 0, certified_at: network.now, longest_stall: Duration::ZERO }
    }

    pub fn sample_height(&mut self, network: &Network) {
        let height = network.engines[0].get_certificates().get_newest().height;
        if height > self.height {
            (self.height, self.certified_at) = (height, network.now);
        }
        self.longest_stall = self.longest_stall.max(network.now - self.certified_at);
    }
}
