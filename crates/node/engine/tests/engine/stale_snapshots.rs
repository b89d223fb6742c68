//! A member that serves genuine, outdated snapshots must not keep a new node from syncing (rules N3 to N7).

use std::{collections::HashMap, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_engine::*;

use crate::{network::*, raw_peers::*, snapshots::set_retention};

const TERM_LENGTH: u64 = 8;
/// More than the manifests after which a node stops waiting for a snapshot (rule N4).
const SNAPSHOT_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Service {
    Nothing,
    /// The next manifest for each request, and no chunk.
    Manifests,
    /// Each snapshot whole, and a false lease for its height.
    Snapshots,
}

/// Returns the answer of node 0 to `request`.
fn fetch_response(
    network: &mut Network,
    link: RawLink,
    request: SnapshotRequest,
) -> SnapshotResponse {
    link.send_message(network, Message::Snapshot(SnapshotMessage::Request { id: 0, request }));
    let find_response = |(_, message)| match message {
        Message::Snapshot(SnapshotMessage::Response { response, .. }) => Some(*response),
        _ => None,
    };
    collect_messages(network, 0.01).into_iter().find_map(find_response).unwrap()
}

/// Returns the time in which a new node becomes current, within 120 s. Its round trip to node 0, which
/// prunes, is 1.4 s. The member's is 20 ms.
fn measure_sync(service: Service) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 99;
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.reference_depth) = (TERM_LENGTH, 16);
    parameters.is_test_network = true;
    network.add_node(set_retention);
    network.run_for(30.0);
    let mut peers = RawPeers::new(&mut network);
    let (mut pages, mut chunks) = (Vec::new(), HashMap::<Hash, Vec<u8>>::new());
    let (mut leaves, mut height) = (HashMap::new(), 0);
    for _ in 0..SNAPSHOT_COUNT {
        let link = peers.open_link(&mut network, 0, None);
        let request = SnapshotRequest::Manifest { trusted_term: 0 };
        let SnapshotResponse::Manifest(page) = fetch_response(&mut network, link, request) else {
            panic!("node 0 has no snapshot at {:?}", network.now)
        };
        for hash in &page.manifest.as_ref().unwrap().chunk_hashes {
            let response = fetch_response(&mut network, link, SnapshotRequest::Chunks(vec![*hash]));
            let SnapshotResponse::Chunks(mut found) = response else { panic!("no chunk {hash}") };
            chunks.insert(*hash, found.remove(0));
        }
        let size = page.manifest.as_ref().unwrap().get_height();
        let request = SnapshotRequest::Leaf { height: mem::replace(&mut height, size), size };
        leaves.insert(request.clone(), fetch_response(&mut network, link, request));
        pages.push(page);
        network.run_for(30.0);
    }
    network.run_for(30.0);

    network.link_delay = Duration::from_millis(700);
    network.add_node(set_retention);
    let (start, link) = (network.now, peers.open_link(&mut network, 1, Some(1)));
    let heights = Vec::from_iter(pages.iter().map(|it| it.manifest.as_ref().unwrap().get_height()));
    let (mut served_count, mut install_count) = (0, 0);
    for _ in 0..6000 {
        let status = network.get_status(1);
        if status.is_current()
            && status.checkpoint_height + 4 >= network.get_status(0).checkpoint_height
        {
            assert!(service == Service::Nothing || served_count == SNAPSHOT_COUNT);
            return Some(network.now - start);
        }
        if service != Service::Nothing {
            // A claim two terms above the node's manifest draws a request for another, and a lower one for chunks.
            let checkpoint_height = match service {
                Service::Snapshots => heights[install_count.min(SNAPSHOT_COUNT - 1)] + 1,
                _ => u64::MAX,
            };
            let claim = PeerStatus { checkpoint_height, ..peers.hello.status };
            link.send_message(&mut network, LinkMessage::Status(claim));
            let lease = create_lease_message(network.now, status.checkpoint_height);
            link.send_message(&mut network, lease);
        }
        for (_, message) in collect_messages(&mut network, 0.02) {
            let Message::Snapshot(SnapshotMessage::Request { id, request }) = message else {
                continue;
            };
            let response = match (request, pages.get(served_count)) {
                (SnapshotRequest::Manifest { trusted_term }, Some(page)) => {
                    let mut page = page.clone();
                    page.handoffs.drain(..page.handoffs.len().min(trusted_term as usize));
                    served_count += 1;
                    SnapshotResponse::Manifest(page)
                }
                (SnapshotRequest::Chunks(hashes), _) if service == Service::Snapshots => {
                    SnapshotResponse::Chunks(Vec::from_iter(
                        hashes.iter().map_while(|it| chunks.get(it).cloned()),
                    ))
                }
                (request, _) if leaves.contains_key(&request) => leaves[&request].clone(),
                _ => continue,
            };
            link.send_message(
                &mut network,
                Message::Snapshot(SnapshotMessage::Response { id, response: response.into() }),
            );
        }
        install_count += network
            .events
            .drain(..)
            .filter(|it| matches!(it, (1, Event::SnapshotInstalled { .. })))
            .count();
    }
    None
}

#[test]
fn new_node_syncs_beside_a_member_that_serves_outdated_snapshots() {
    for service in [Service::Nothing, Service::Manifests, Service::Snapshots] {
        let time = measure_sync(service);
        assert!(time.is_some_and(|it| it < Duration::from_secs(20)), "{service:?}: {time:?}");
    }
}
