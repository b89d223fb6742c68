//! Honest links that become overdue must not fill a slow downlink with duplicates (rule S7).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_chain::Block;
use pawl_engine::*;
use pawl_gadget::count_bytes;

use crate::{network::*, raw_peers::*};

const STEP_S: f64 = 0.05;

/// `link_count` links offer one chain of 40 blocks of 1.1 MB, and share `bytes_per_second` equally.
/// Returns the time in which the node stores the chain, as a multiple of the time to receive it once.
fn measure_download(link_count: usize, bytes_per_second: f64) -> f64 {
    let mut network = Network::with_fake_signatures();
    network.signer_count = 0;
    network.add_node(|config| config.hash_rate = 0.0);
    let (body, mut chain) = (vec![network.create_transfer(1000, 1); 7300], Vec::<Block>::new());
    for _ in 0..40 {
        let parent = chain.last().map_or(network.engines[0].get_dag().get_tip(), get_block_id);
        chain.push(create_block(parent, &[], body.clone()));
    }
    let (mut peers, tip) = (RawPeers::new(&mut network), get_block_id(&chain[39]));
    peers.hello.status.tip = tip;
    let links = Vec::from_iter((0..link_count).map(|_| peers.open_link(&mut network, 0, None)));
    let mut queues = BTreeMap::<_, VecDeque<(f64, RawLink, DagMessage)>>::new();
    for step_index in 0.. {
        if network.engines[0].get_dag().get_tip() == tip || network.now > Duration::from_secs(1000)
        {
            break;
        }
        // A status cannot overtake a response.
        let is_due =
            |link: &&RawLink| step_index % 40 == 0 && !queues.contains_key(&link.connection);
        for link in links.iter().filter(is_due) {
            link.send_message(&mut network, LinkMessage::Status(peers.hello.status));
        }
        let byte_share = bytes_per_second * STEP_S / queues.len().max(1) as f64;
        queues.retain(|_, queue| {
            queue[0].0 -= byte_share;
            if let Some((_, link, message)) = queue.pop_front_if(|it| it.0 <= 0.0) {
                link.send_message(&mut network, message);
            }
            !queue.is_empty()
        });
        for (link, message) in collect_messages(&mut network, STEP_S) {
            if let Message::Chain(DagMessage::Request { id, request }) = message {
                let message =
                    DagMessage::Response { id, response: create_response(&request, &chain) };
                let entry = (count_bytes(&message) as f64, link, message);
                queues.entry(link.connection).or_default().push_back(entry);
            }
        }
    }
    network.now.as_secs_f64() * bytes_per_second / count_bytes(&chain) as f64
}

#[test]
fn duplicates_at_most_double_the_time_of_a_download_over_a_slow_downlink() {
    let cases = [(8, 2e5), (16, 5e5), (100, 1e6), (100, 5e6)];
    let ratios = cases.map(|(link_count, rate)| measure_download(link_count, rate));
    assert!(ratios.iter().all(|ratio| *ratio <= 2.0), "{ratios:.2?} for {cases:?}");
}
