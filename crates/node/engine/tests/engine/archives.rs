//! A node deletes a checkpoint only after a bootstrap peer without a retention has confirmed it. Rule N10.

use std::time::Duration;

use pawl_chain::dag::DagReader;
use pawl_engine::*;
use pawl_store::MemoryStore;

use crate::{history_gaps::*, network::*, raw_peers::*, snapshots::*};

/// Node 1 is the archive.
fn set_default_retention(config: &mut EngineConfig) {
    config.retention = Some(Duration::from_secs(1));
    config.bootstrap_addresses = vec![get_address(0), get_address(1)];
}

fn set_archives(config: &mut EngineConfig, indexes: &[usize]) {
    set_default_retention(config);
    config.bootstrap_addresses = indexes.iter().copied().map(get_address).collect();
}

fn run_terms(network: &mut Network, term_count: u64) {
    let height = network.get_status(0).checkpoint_height;
    run_to_height(network, height + term_count * TERM_LENGTH);
}

#[track_caller]
fn expect_pruning(network: &mut Network, index: usize) {
    let status = network.get_status(index);
    assert!(
        status.first_retained_height + 5 * TERM_LENGTH > status.checkpoint_height,
        "{status:?}"
    );
    assert_eq!(status.pruning_blocked_reason, None);
}

#[track_caller]
fn expect_blocked_pruning(network: &mut Network, index: usize, first_height: u64) {
    let status = network.get_status(index);
    assert_eq!(status.first_retained_height.max(1), first_height);
    let reason = status.pruning_blocked_reason.unwrap();
    assert!(reason.starts_with(&format!("no archive has confirmed checkpoint {first_height},")));
}

#[test]
fn signer_keeps_what_a_disconnected_archive_lacks_and_prunes_after_its_return() {
    let mut network = create_network(1, set_default_retention);
    expect_blocked_pruning(&mut network, 0, 1);
    network.add_node(|_| {});
    run_terms(&mut network, 10);
    expect_pruning(&mut network, 0);

    network.partition_index = 1;
    run_terms(&mut network, 12);
    let archived_height = network.get_status(1).checkpoint_height;
    let first_height = network.get_status(0).first_retained_height;
    assert!(first_height <= archived_height + 1, "{first_height} after {archived_height}");
    expect_blocked_pruning(&mut network, 0, first_height);

    network.partition_index = 0;
    run_terms(&mut network, 6);
    expect_node_to_follow(&mut network, 1);
    expect_pruning(&mut network, 0);
    let heights = get_retained_heights(&mut network, 1);
    assert_eq!(heights.start, 0);
    assert_eq!(read_history(&network, 1, &(1..heights.end)).len() as u64, heights.end - 1);
}

#[test]
fn archive_without_a_link_is_dialed() {
    let mut network = create_network(1, |_| {});
    // With one outbound link, each node keeps only that to the signer.
    network.add_node(|config| config.outbound_peer_count = 1);
    network.add_node(|config| {
        set_default_retention(config);
        (config.bootstrap_addresses, config.outbound_peer_count) = (vec![get_address(1)], 1);
    });
    run_terms(&mut network, 12);
    expect_pruning(&mut network, 2);
}

/// Links an inbound peer to node 0, which claims `range` at each request and each second.
fn claim_range(network: &mut Network, key_index: Option<usize>, has_history: bool) {
    let link = RawPeers::new(network).open_link(network, 0, key_index);
    for _ in 0..60 {
        let CheckpointId { height: last_height, hash: last_hash } = get_newest_checkpoint(network);
        let range =
            has_history.then_some(ArchivedRange { first_height: 1, last_height, last_hash });
        let response = Box::new(HistoryResponse::ArchivedRange(range));
        link.send_message(network, Message::History(HistoryMessage::Response(response)));
        link.send_message(network, LinkMessage::Ping);
        collect_messages(network, 1.0);
    }
}

#[test]
fn other_peers_neither_cause_nor_prevent_a_deletion() {
    let mut network = Network::new(0);
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 9;
    let mut network = start_network(network, 1, set_default_retention);
    for key_index in [None, Some(1)] {
        claim_range(&mut network, key_index, true);
        expect_blocked_pruning(&mut network, 0, 1);
    }
    network.add_node(|_| {});
    for key_index in [None, Some(1)] {
        claim_range(&mut network, key_index, false);
        expect_pruning(&mut network, 0);
    }
}

#[test]
fn bootstrap_peer_that_prunes_or_lacks_the_oldest_checkpoint_is_no_archive() {
    let mut network = create_network(1, set_default_retention);
    network.add_node(|config| config.retention = Some(Duration::from_secs(86_400)));
    run_terms(&mut network, 6);
    expect_blocked_pruning(&mut network, 0, 1);

    // Without its retention, that node has no checkpoint before its snapshot.
    let archive_index = copy_node(&mut network, 1, |_| {});
    network.signer_count = 0;
    let index = copy_node(&mut network, 0, |config| {
        set_default_retention(config);
        config.bootstrap_addresses = vec![get_address(archive_index)];
    });
    run_terms(&mut network, 6);
    expect_blocked_pruning(&mut network, index, 1);
}

/// What a scripted bootstrap peer has of the history that it claims.
#[derive(Clone, Copy, PartialEq)]
enum Contents {
    OtherHistory,
    HashOnly,
    HeadersOnly,
    Complete,
}

/// Answers the requests of node 0 for 80 s.
fn claim_archive(network: &mut Network, contents: Contents) {
    for _ in 0..80 {
        // Node 0 may delete a block after it has requested it.
        let store = MemoryStore::clone(&network.stores[0]);
        let reader = DagReader(&store);
        network.run_for(1.0);
        for message in std::mem::take(&mut network.scripted_inbox) {
            let answer = match message {
                Message::History(HistoryMessage::Request(HistoryRequest::ArchivedRange {
                    height,
                })) => {
                    let own = network.engines[0].get_certificates().get_certificate(height);
                    let mut last_hash = own.unwrap().unwrap().checkpoint_hash;
                    last_hash.0[0] ^= u8::from(contents == Contents::OtherHistory);
                    let range = ArchivedRange { first_height: 1, last_height: height, last_hash };
                    let response = Box::new(HistoryResponse::ArchivedRange(Some(range)));
                    Message::History(HistoryMessage::Response(response))
                }
                Message::Chain(DagMessage::Request { id: id @ u32::MAX, request }) => {
                    let response = match request {
                        Request::Epochs { locator, .. } if contents != Contents::HashOnly => {
                            let epoch = reader.get_epoch(locator[0].height + 1).unwrap();
                            Response::Headers(Vec::from_iter(epoch.into_iter().map(|it| {
                                BlockOutline {
                                    header: it.header,
                                    transaction_count: it.transaction_count,
                                }
                            })))
                        }
                        Request::Bodies { .. } if contents == Contents::HeadersOnly => {
                            Response::Bodies(vec![Vec::new()])
                        }
                        Request::Bodies { hashes } if contents != Contents::HashOnly => {
                            let body = reader.find_body(&hashes[0]).unwrap().unwrap();
                            Response::Bodies(vec![body.to_vec()])
                        }
                        _ => Response::Unavailable,
                    };
                    Message::Chain(DagMessage::Response { id, response })
                }
                _ => continue,
            };
            network.send_message(0, answer);
        }
    }
}

#[test]
fn bootstrap_peer_confirms_only_the_same_history_and_only_if_it_serves_its_blocks() {
    // Such a node identifies its bootstrap peers by their IP address, which the scripted peer has.
    let mut network = create_network(1, |config| {
        set_default_retention(config);
        config.outbound_peer_count = 0;
    });
    network.attach_peer(0, network.create_hello());
    for contents in [Contents::OtherHistory, Contents::HashOnly, Contents::HeadersOnly] {
        claim_archive(&mut network, contents);
        expect_blocked_pruning(&mut network, 0, 1);
    }
    claim_archive(&mut network, Contents::Complete);
    expect_pruning(&mut network, 0);
}

#[test]
fn one_of_two_archives_permits_no_deletion_until_the_other_returns_or_is_removed() {
    let mut network = create_network(1, |config| set_archives(config, &[1, 2]));
    (1..=2).for_each(|_| network.add_node(|_| {}));
    run_terms(&mut network, 12);
    expect_pruning(&mut network, 0);

    network.partition_index = 2;
    run_terms(&mut network, 12);
    let second_height = network.get_status(2).checkpoint_height;
    let expect_wait = |network: &mut Network, index| {
        let status = network.get_status(index);
        assert!(status.first_retained_height <= second_height + 1, "{status:?}");
        let expected = format!("the archive at {} has not confirmed", get_address(2));
        assert!(status.pruning_blocked_reason.is_some_and(|it| it.starts_with(&expected)));
    };
    expect_wait(&mut network, 0);

    // A restart does not forget the second archive. Its address has no node in this network.
    let mut copies = Network::new(0);
    (copies.genesis, copies.now, copies.signer_count) = (network.genesis.clone(), network.now, 0);
    let copy_store = |index: usize| MemoryStore::clone(&network.stores[index]);
    copies.open_node(copy_store(0), |config| set_archives(config, &[1, 2])).unwrap();
    copies.open_node(copy_store(1), |_| {}).unwrap();
    copies.run_for(20.0);
    expect_wait(&mut copies, 0);
    copies.open_node(copy_store(0), |config| set_archives(config, &[1])).unwrap();
    copies.run_for(20.0);
    expect_pruning(&mut copies, 2);

    network.partition_index = 0;
    run_terms(&mut network, 12);
    expect_pruning(&mut network, 0);
}

#[test]
fn archive_at_two_addresses_counts_as_one_copy() {
    for archive_count in [1, 2] {
        let mut network = create_network(1, |config| {
            set_default_retention(config);
            let mut alias = get_address(1);
            alias.set_ip([127, 0, 0, 2].into());
            config.bootstrap_addresses = vec![get_address(1), alias, get_address(2)];
        });
        (0..archive_count).for_each(|_| network.add_node(|_| {}));
        run_terms(&mut network, 12);
        expect_pruning(&mut network, 0);
        if archive_count == 2 {
            network.partition_index = 2;
            run_terms(&mut network, 12);
            let [status, second] = [0, 2].map(|index| network.get_status(index));
            assert!(status.first_retained_height <= second.checkpoint_height + 1, "{status:?}");
        }
    }
}

#[test]
fn archive_that_restarts_between_two_addresses_counts_as_one_copy() {
    let mut network = create_network(1, |config| set_archives(config, &[3]));
    (1..=3).for_each(|_| network.add_node(|_| {}));
    run_terms(&mut network, 12);
    expect_pruning(&mut network, 0);
    network.partition_index = 3;
    run_terms(&mut network, 12);
    let expected_height = network.get_status(0).first_retained_height;

    // The archive at address 3 is down. The other one answers at address 0, restarts, and answers at address 2.
    let mut copies = Network::new(0);
    (copies.genesis, copies.now, copies.signer_count) = (network.genesis.clone(), network.now, 0);
    let copy_store = |index: usize| MemoryStore::clone(&network.stores[index]);
    copies.open_node(copy_store(1), |_| {}).unwrap();
    copies.open_node(copy_store(0), |config| set_archives(config, &[0, 2, 3])).unwrap();
    copies.run_for(20.0);
    copies.kill_nodes(1);
    copy_node(&mut copies, 0, |_| {});
    copies.run_for(120.0);
    let status = copies.get_status(1);
    assert_eq!(status.first_retained_height, expected_height);
    assert!(status.pruning_blocked_reason.is_some_and(|it| it.starts_with("the archive at")));

    // The earlier answer at address 2 is renewed, and then counts beside the new one.
    copies.open_node(copy_store(2), |_| {}).unwrap();
    copies.run_for(120.0);
    expect_pruning(&mut copies, 1);
}

#[test]
fn old_confirmation_permits_no_deletion() {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.stake.trusting_period_ms = 3_600_000;
    let mut network = start_network(network, 1, |config| {
        set_default_retention(config);
        config.retention = Some(Duration::from_secs(900));
    });
    network.add_node(|_| {});
    network.run_for(900.0);
    assert!(network.get_status(0).first_retained_height > 1);
    network.partition_index = 1;
    network.run_for(620.0);
    let first_height = network.get_status(0).first_retained_height;
    assert!(first_height + 10 * TERM_LENGTH < network.get_status(1).checkpoint_height);
    network.run_for(60.0);
    expect_blocked_pruning(&mut network, 0, first_height);
}

/// Returns a network whose node 0 has deleted the only other copy of `store`'s checkpoints, and the next.
fn create_last_copy(evidence_terms: u64) -> (Network, MemoryStore) {
    let mut network = create_network_with_evidence_terms(evidence_terms, set_retention);
    let store = MemoryStore::clone(&network.stores[0]);
    run_terms(&mut network, 8);
    (network, store)
}

#[test]
fn returning_node_continues_from_a_snapshot_and_keeps_an_unconfirmed_history() {
    for has_later_trusted_checkpoint in [false, true] {
        let (mut network, store) = create_last_copy(336);
        let trusted =
            Some(get_newest_checkpoint(&network)).filter(|_| has_later_trusted_checkpoint);
        network.open_node(store.clone(), |_| {}).unwrap();
        let heights = get_retained_heights(&mut network, 1);
        let configure = |config: &mut EngineConfig| {
            config.retention = Some(Duration::from_secs(1));
            config.trusted_checkpoint = trusted;
        };
        network.open_node(store, configure).unwrap();
        network.run_for(45.0);
        expect_node_to_follow(&mut network, 2);
        let index =
            copy_node(&mut network, 2, |config| config.retention = Some(Duration::from_secs(1)));
        expect_node_to_follow(&mut network, index);
        assert_eq!(list_archived_heights(&network, index), std::slice::from_ref(&heights));
        assert_eq!(read_history(&network, index, &heights), read_history(&network, 1, &heights));
    }
}

#[test]
fn returning_node_that_cannot_prove_an_unconfirmed_history_waits() {
    let (mut network, store) = create_last_copy(2);
    network.open_node(store, set_default_retention).unwrap();
    let heights = get_retained_heights(&mut network, 1);
    network.run_for(120.0);
    assert_eq!(get_retained_heights(&mut network, 1), heights);
    let reason = network.get_status(1).reason;
    assert!(reason.contains("which no archive has confirmed"), "{reason}");
}

#[test]
fn returning_node_replaces_a_confirmed_history() {
    let mut network = create_network(1, set_default_retention);
    network.add_node(|_| {});
    run_terms(&mut network, 6);
    let store = MemoryStore::clone(&network.stores[0]);
    run_terms(&mut network, 8);
    network.open_node(store, set_default_retention).unwrap();
    network.run_for(5.0);
    expect_node_to_follow(&mut network, 2);
    assert_eq!(list_archived_heights(&network, 2), []);
    expect_pruning(&mut network, 2);
}
