//! Peers that serve genuine headers and withhold the bodies must not limit a node's download rate (rule S7).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{Amount, BlockId, MAX_MEMO_BYTES};
use pawl_chain::{
    AccountKey, Action,
    batch::{BatchReference, EncodedTransactions},
};
use pawl_engine::*;

use crate::{fetch_starvation::create_network, network::*, raw_peers::*};

/// Submits transfers of 279 bytes to node 0.
struct Load {
    next_nonce: u64,
}

impl Load {
    /// Returns a reference to their batch.
    fn submit_transfers(&mut self, network: &mut Network, count: u64) -> BatchReference {
        let (sender, chain_id) =
            (AccountKey::derive_test_key(0), network.genesis.compute_chain_id());
        let transfers = Vec::from_iter((self.next_nonce..self.next_nonce + count).map(|nonce| {
            let (recipient, memo) = (sender.get_address(), "m".repeat(MAX_MEMO_BYTES));
            sender.sign_transaction(
                &chain_id,
                nonce,
                Action::Transfer { recipient, amount: Amount(1), memo },
            )
        }));
        let results = network.engines[0].submit_transactions(network.now, &transfers);
        self.next_nonce +=
            results.unwrap().iter().take_while(|result| result.is_ok()).count() as u64;
        EncodedTransactions::new(&transfers).compute_reference()
    }
}

/// Returns the time in which a new node syncs 300 s of history at 300 transfers a second, within 600 s.
///
/// Each of `member_count` members claims the greatest height and serves certificates. It sends genuine
/// headers after 350 ms, and refuses the bodies after 6 s.
fn measure_sync_beside_members(member_count: usize) -> Result<Duration, String> {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(100);
    network.genesis.stakes[0].amount = Amount(201_000_000);
    network.link_delay = Duration::from_millis(50);
    network.add_node(|_| {});
    let mut load = Load { next_nonce: 0 };
    for _ in 0..600 {
        load.submit_transfers(&mut network, 150);
        network.run_for(0.5);
    }
    network.add_node(|_| {});
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = u64::MAX;
    let links =
        Vec::from_iter((1..=member_count).map(|it| peers.open_link(&mut network, 1, Some(it))));
    let (start, mut headers, mut refusals) = (network.now, VecDeque::new(), VecDeque::new());
    let initial_lag = network.get_status(0).checkpoint_height;
    for step_index in 0..12_000 {
        if step_index % 10 == 0 {
            load.submit_transfers(&mut network, 150);
        }
        if step_index % 40 == 0 {
            let tip = network.engines[0].get_dag().get_tip();
            let status = PeerStatus { tip, ..peers.hello.status };
            links
                .iter()
                .for_each(|link| link.send_message(&mut network, LinkMessage::Status(status)));
        }
        for (link, message) in collect_messages(&mut network, 0.05) {
            if let Message::GetCertificates { id, height } = message {
                let chain = network.engines[0].get_certificates();
                let certificates =
                    chain.scan_certificates(height, MAX_RESPONSE_CERTIFICATES).unwrap();
                let page = CertificatePage { certificates, committees: Vec::new() };
                link.send_message(&mut network, Message::Certificates { id, page });
            }
            let Message::Chain(DagMessage::Request { id, request }) = message else { continue };
            match load_headers(&network, 0, &request) {
                Some(response) => headers.push_back((step_index + 6, link, id, response)),
                None => refusals.push_back((step_index + 120, link, id, Response::Unavailable)),
            }
        }
        for queue in [&mut headers, &mut refusals] {
            while let Some((_, link, id, response)) = queue.pop_front_if(|it| it.0 <= step_index) {
                link.send_message(&mut network, DagMessage::Response { id, response });
            }
        }
        if step_index % 10 == 0
            && network.get_status(1).checkpoint_height + 2
                >= network.get_status(0).checkpoint_height
        {
            return Ok(network.now - start);
        }
    }
    let lag = network.get_status(0).checkpoint_height - network.get_status(1).checkpoint_height;
    Err(format!("the lag has gone from {initial_lag} to {lag} checkpoints in 600 s"))
}

#[test]
fn new_node_syncs_under_load_beside_10_members_that_withhold_bodies() {
    measure_sync_beside_members(10).unwrap();
}

#[test]
fn new_node_syncs_under_load_beside_99_members_that_withhold_bodies() {
    measure_sync_beside_members(99).unwrap();
}

/// Node 0 signs, and node 1 mines. Returns the longest time without a checkpoint in 400 s.
///
/// The attacker gives the miner a block whose epoch has 30 dead blocks of 1.1 MB. Every 500 ms, one of
/// `link_count` unstaked links offers a block with that epoch to the signer. It refuses the bodies after 6 s.
/// If `is_racing`, it instead delivers one response whenever the signer asks the miner for bodies.
fn measure_stall_after_large_epoch(link_count: usize, is_racing: bool) -> Duration {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..link_count).map(|_| peers.open_link(&mut network, 0, None)));
    let miner_link = peers.open_link(&mut network, 1, None);
    let hash = network.engines[0].get_dag().get_pivot_hash(1).unwrap().unwrap();
    let (body, mut epoch) = (vec![network.create_transfer(1000, 1); 7300], Vec::new());
    for _ in 0..30 {
        let references = Vec::from_iter(epoch.last().map(|it| get_block_id(it).hash));
        epoch.push(create_block(BlockId { height: 1, hash }, &references, body.clone()));
    }
    let references = [get_block_id(&epoch[29]).hash];
    epoch.push(create_block(network.engines[0].get_dag().get_tip(), &references, Vec::new()));
    let (mut height, mut executed_at, mut longest_stall) = (0, network.now, Duration::ZERO);
    let (mut refusals, mut held_requests) = (VecDeque::new(), Vec::new());
    for step_index in 0..8000 {
        // The offer must stay live.
        epoch[30] = create_block(network.engines[0].get_dag().get_tip(), &references, Vec::new());
        if step_index == 240 {
            publish_epoch(&mut network, miner_link, &epoch);
        }
        if step_index % 10 == 0 && link_count > 0 {
            links[step_index / 10 % link_count]
                .send_message(&mut network, create_announcement(&epoch[30]));
        }
        let messages = collect_messages(&mut network, 0.05);
        let is_signer_request =
            |it: &(usize, Event)| matches!(it, (0, Event::BodiesRequested { .. }));
        let mut miner_request_count = network.events.drain(..).filter(is_signer_request).count();
        for (link, message) in messages {
            let Message::Chain(DagMessage::Request { id, request }) = message else { continue };
            if matches!(request, Request::Epochs { .. }) {
                let response = create_response(&request, &epoch);
                link.send_message(&mut network, DagMessage::Response { id, response });
            } else if is_racing {
                miner_request_count = miner_request_count.saturating_sub(1);
                held_requests.push((link, id, request));
            } else {
                refusals.push_back((step_index + 120, link, id));
            }
        }
        if let Some((link, id, request)) = held_requests.pop_if(|_| miner_request_count > 0) {
            let response = create_response(&request, &epoch);
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            link.send_message(
                &mut network,
                DagMessage::Response { id, response: Response::Unavailable },
            );
        }
        let newest_height = network.engines[0].get_certificates().get_newest().height;
        if newest_height > height {
            (height, executed_at) = (newest_height, network.now);
        }
        longest_stall = longest_stall.max(network.now - executed_at);
    }
    longest_stall
}

#[test]
fn large_epoch_does_not_stall_finality() {
    let stall = measure_stall_after_large_epoch(0, false);
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}

#[test]
fn large_epoch_does_not_stall_finality_beside_links_that_withhold_bodies() {
    let stall = measure_stall_after_large_epoch(20, false);
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}

#[test]
fn large_epoch_does_not_stall_finality_beside_links_that_deliver_just_before_the_miner() {
    let stall = measure_stall_after_large_epoch(20, true);
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}

/// 99 members announce each transaction and block of node 0 before it does, and send none (rules S3 and S4).
#[test]
fn subscriber_stays_current_beside_members_that_announce_first_and_send_nothing() {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 30_000);
    network.stake_keys(100);
    network.genesis.stakes[0].amount = Amount(201_000_000);
    network.link_delay = Duration::from_millis(50);
    (0..2).for_each(|_| network.add_node(|_| {}));
    network.run_for(40.0);
    let mut peers = RawPeers::new(&mut network);
    peers.hello.is_relay = true;
    let links = Vec::from_iter((1..100).map(|it| peers.open_link(&mut network, 1, Some(it))));
    let (mut load, mut refusals, mut max_lag) = (Load { next_nonce: 0 }, VecDeque::new(), 0);
    for step_index in 0..1800 {
        let reference = load.submit_transfers(&mut network, 15);
        let mut messages = vec![DagMessage::BatchReferences(vec![reference]).into()];
        for (_, event) in std::mem::take(&mut network.events) {
            if let Event::BlockMined { hash, header, .. } = event {
                let body = network.engines[0].get_dag().get_transactions(&hash).unwrap().unwrap();
                messages.push(DagMessage::Announce(Announcement::new(header, &body).into()).into());
            }
        }
        for link in &links {
            messages.iter().for_each(|it: &Message| link.send_message(&mut network, it.clone()));
        }
        for (link, message) in collect_messages(&mut network, 0.05) {
            if let Message::Chain(DagMessage::Request { id, .. }) = message {
                refusals.push_back((step_index + 40, link, id));
            }
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            link.send_message(
                &mut network,
                DagMessage::Response { id, response: Response::Unavailable },
            );
        }
        let [source, subscriber] = [0, 1].map(|index| network.get_status(index));
        max_lag = max_lag.max(source.tip_height - subscriber.tip_height);
        assert!(subscriber.is_current(), "at {:?}: {}", network.now, subscriber.reason);
    }
    assert!(max_lag <= 10, "the subscriber has trailed by {max_lag} blocks");
}
