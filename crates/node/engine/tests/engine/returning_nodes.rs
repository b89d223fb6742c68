//! A node that returns within the evidence period finds a conflict with peers that have none of its
//! certificates. Rules N8 and N11.

use std::time::Duration;

use pawl_certificate::{Hash, PROTOCOL_VERSION};
use pawl_engine::*;
use pawl_finality::{leaves::LeafRange, retention::load_archived_heights};
use pawl_status::FinalityState;
use pawl_store::{Batch, MemoryStore, Store, Table};

use crate::{network::*, snapshots::*};

/// The fork leaves the common history after checkpoint 80, in a term that neither side has ended.
const FORK_HEIGHT: u64 = 84;

struct Fork {
    /// The last of a series of nodes, each of which started from the snapshot of the one before.
    peer_store: MemoryStore,
    /// A node that stopped on the peer's history, and one that stopped on another.
    ancestor_store: MemoryStore,
    forked_store: MemoryStore,
    source: Network,
}

fn create_network_of_version(version: u16) -> Network {
    let mut network = Network::new(0);
    network.genesis.version = version;
    start_network(network, 1, set_retention)
}

fn create_fork() -> Fork {
    create_fork_of_version(PROTOCOL_VERSION)
}

fn create_fork_of_version(version: u16) -> Fork {
    let [mut source, mut other] = [version; 2].map(create_network_of_version);
    other.engines[0].set_hash_rate(other.now, 3.0 * DIFFICULTY as f64);
    [&mut source, &mut other].into_iter().for_each(|it| run_to_height(it, FORK_HEIGHT));
    let [ancestor_store, forked_store] =
        [&source, &other].map(|it| MemoryStore::clone(&it.stores[0]));
    run_to_height(&mut source, 80 + 8 * TERM_LENGTH);
    source.add_node(set_retention);
    expect_node_to_follow(&mut source, 1);
    source.partition_index = 1;
    source.add_node(|config| {
        set_retention(config);
        config.bootstrap_addresses = vec![get_address(1)];
    });
    source.run_for(5.0);
    assert!(source.get_status(2).first_retained_height > 80 + 6 * TERM_LENGTH);
    let peer_store = MemoryStore::clone(&source.stores[2]);
    Fork { peer_store, ancestor_store, forked_store, source }
}

impl Fork {
    /// Returns a network whose only node has `peer_store`.
    fn start_peer(&self) -> Network {
        let mut network = Network::new(0);
        (network.genesis, network.now) = (self.source.genesis.clone(), self.source.now);
        network.signer_count = 0;
        network.open_node(self.peer_store.clone(), set_retention).unwrap();
        assert_eq!(
            network.engines[0].get_certificates().get_certificate(FORK_HEIGHT).unwrap(),
            None
        );
        network
    }
}

const RETENTIONS: [Option<Duration>; 3] =
    [None, Some(Duration::from_secs(1)), Some(Duration::from_secs(86_400))];

#[test]
fn conflict_is_found_beside_peers_that_started_from_later_snapshots() {
    let fork = create_fork();
    for retention in RETENTIONS {
        for (store, is_forked) in [(&fork.forked_store, true), (&fork.ancestor_store, false)] {
            let mut network = fork.start_peer();
            let configure = |config: &mut EngineConfig| {
                (config.retention, config.requires_archive) = (retention, false)
            };
            network.open_node(store.clone(), configure).unwrap();
            network.run_for(3.0);
            let status = network.get_status(1);
            assert_eq!(status.finality == FinalityState::Conflict, is_forked, "{status:?}");
            let is_replaced = !is_forked && retention == RETENTIONS[1];
            assert_eq!(status.checkpoint_height > 80 + TERM_LENGTH, is_replaced, "{status:?}");
        }
    }
}

#[test]
fn conflict_survives_a_restart_and_names_the_double_signers_once_a_peer_has_the_certificate() {
    let fork = create_fork();
    let mut network = fork.start_peer();
    network.open_node(fork.forked_store.clone(), |_| {}).unwrap();
    network.run_for(3.0);
    let store = MemoryStore::clone(&network.stores[1]);
    let mut network = fork.start_peer();
    network.open_node(store, |_| {}).unwrap();
    let count_double_signers = |network: &Network| {
        network.engines[1].get_certificates().get_conflict().unwrap().find_double_signers().seats
    };
    assert_eq!(count_double_signers(&network), 0);
    let mut witness = create_network(1, set_retention);
    run_to_height(&mut witness, FORK_HEIGHT + TERM_LENGTH);
    let configure = |config: &mut EngineConfig| config.bootstrap_addresses = vec![get_address(1)];
    network.open_node(MemoryStore::clone(&witness.stores[0]), configure).unwrap();
    network.run_for(5.0);
    assert_eq!(count_double_signers(&network), 300);
}

/// Any node can copy the returning node's certificate, and serve it with a snapshot of the other history.
#[test]
fn peer_that_hides_the_conflict_gets_no_snapshot_installed() {
    let fork = create_fork();
    let mut network = fork.start_peer();
    let index = open_isolated_node(&mut network, fork.forked_store.clone(), set_retention);
    let own = network.engines[index].get_certificates().get_newest_certificate().unwrap().clone();
    let hide_conflict = |message: &mut Message| match message {
        Message::History(HistoryMessage::Response(response)) => {
            if let HistoryResponse::Ancestor { ancestor, .. } = &mut **response {
                *ancestor = Ancestor::Certificate(Box::new(own.clone()));
            }
        }
        Message::Snapshot(SnapshotMessage::Response { response, .. }) => {
            if let SnapshotResponse::Leaf(_) = **response {
                **response = SnapshotResponse::Unavailable;
            }
        }
        _ => {}
    };
    serve_requests(&mut network, index, hide_conflict).unwrap();
    let status = network.get_status(index);
    assert!(status.reason.contains("comparing its history with the snapshot"), "{status:?}");

    // Whichever peer serves the leaf shows the conflict.
    network.run_for(2.0);
    serve_snapshot_requests(&mut network, index).unwrap();
    let status = network.get_status(index);
    assert_eq!(
        (status.finality, status.checkpoint_height),
        (FinalityState::Conflict, own.checkpoint.height)
    );
    // A client of this history can verify the evidence, whichever committees the other has elected since.
    let conflict = network.engines[index].get_certificates().get_conflict().unwrap();
    assert_eq!(conflict.other.checkpoint.committee_hash, own.checkpoint.next_committee_hash);
    assert_eq!(conflict.committee.last_height, conflict.other.checkpoint.height);
}

/// Leaves `store` as after pruning by a release without rule N11, which had no row for the range of leaves.
fn remove_pruned_leaves(store: &MemoryStore) {
    let mut batch = Batch::default();
    batch.delete(Table::Metadata, b"retention/v1/leaf_range");
    store.write(batch).unwrap();
    assert!(LeafRange::load(store).unwrap().first_height > FORK_HEIGHT + TERM_LENGTH);
}

/// Peers that have deleted the leaf look the same as peers that hide a conflict.
#[test]
fn node_of_any_version_waits_until_a_peer_has_its_leaf() {
    for version in [3, 4, 5] {
        let fork = create_fork_of_version(version);
        let witness_store = fork.peer_store.clone();
        remove_pruned_leaves(&fork.peer_store);
        for (is_forked, requires_archive) in [(true, true), (false, false), (false, true)] {
            let mut network = fork.start_peer();
            let store = if is_forked { &fork.forked_store } else { &fork.ancestor_store };
            let configure = |config: &mut EngineConfig| {
                set_retention(config);
                config.requires_archive = requires_archive;
            };
            let has_archived_heights =
                |network: &Network| !load_archived_heights(&*network.stores[1]).unwrap().is_empty();
            network.open_node(store.clone(), configure).unwrap();
            network.run_for(90.0);
            let status = network.get_status(1);
            assert_eq!(status.finality, FinalityState::Syncing, "version {version}: {status:?}");
            assert!(!has_archived_heights(&network), "version {version}");
            assert!(status.checkpoint_height < 80 + TERM_LENGTH, "version {version}: {status:?}");
            assert!(status.reason.contains("none has proven"), "version {version}: {status:?}");

            let configure =
                |config: &mut EngineConfig| config.bootstrap_addresses = vec![get_address(1)];
            network.open_node(witness_store.clone(), configure).unwrap();
            network.run_for(20.0);
            let status = network.get_status(1);
            assert_eq!(status.finality == FinalityState::Conflict, is_forked, "{status:?}");
            assert_eq!(status.checkpoint_height < 80 + TERM_LENGTH, is_forked, "{status:?}");
            assert_eq!(
                has_archived_heights(&network),
                requires_archive && !is_forked,
                "{status:?}"
            );
        }
    }
}

#[test]
fn forged_leaf_costs_the_link_and_causes_no_conflict() {
    let fork = create_fork();
    let forgeries: [fn(&mut Message); 2] = [
        |message| {
            if let Message::History(HistoryMessage::Response(response)) = message
                && let HistoryResponse::Ancestor { ancestor: Ancestor::Leaf(evidence), .. } =
                    &mut **response
            {
                evidence.2.leaf = Hash::ZERO;
            }
        },
        |message| {
            if let Message::Snapshot(SnapshotMessage::Response { response, .. }) = message
                && let SnapshotResponse::Leaf(proof) = &mut **response
            {
                proof.leaf = Hash::ZERO;
            }
        },
    ];
    for forge_leaf in forgeries {
        let mut network = fork.start_peer();
        let index = open_isolated_node(&mut network, fork.ancestor_store.clone(), set_retention);
        serve_requests(&mut network, index, forge_leaf).unwrap();
        assert!(network.disconnect_reason.is_some());
        let status = network.get_status(index);
        assert!(
            status.finality == FinalityState::Syncing && status.checkpoint_height < 88,
            "{status:?}"
        );
    }
}

#[test]
fn history_that_a_later_trusted_checkpoint_lacks_is_an_error() {
    let fork = create_fork();
    let mut network = fork.start_peer();
    let trusted = get_newest_checkpoint(&network);
    let index = open_isolated_node(&mut network, fork.forked_store.clone(), |config| {
        set_retention(config);
        config.trusted_checkpoint = Some(trusted);
    });
    // A peer that started from a later trusted checkpoint has no handoff of the node's term.
    let result = serve_requests(&mut network, index, withhold_ancestor);
    assert!(matches!(result, Err(EngineError::UntrustedHistory { .. })), "{result:?}");
}

fn get_first_leaf(network: &Network, index: usize) -> u64 {
    LeafRange::load(&*network.stores[index]).unwrap().first_height
}

#[test]
fn node_keeps_the_leaves_of_the_evidence_period_also_after_a_snapshot() {
    let mut network = create_network_with_evidence_terms(5, set_retention);
    network.add_node(set_retention);
    for _ in 0..4 {
        expect_node_to_follow(&mut network, 1);
        for index in 0..2 {
            let age = network.get_status(index).checkpoint_height - get_first_leaf(&network, index);
            assert!((8 * TERM_LENGTH - 2..10 * TERM_LENGTH).contains(&age), "node {index}: {age}");
        }
    }
}

#[test]
fn leaves_of_another_history_cost_the_link() {
    let mut network = create_network(1, |_| {});
    let index = open_isolated_node(&mut network, MemoryStore::default(), set_retention);
    serve_snapshot_requests(&mut network, index).unwrap();
    network.run_for(2.0);
    let alter_leaf = |message: &mut Message| {
        if let Message::History(HistoryMessage::Response(response)) = message
            && let HistoryResponse::Leaves(LeafPage { leaves, .. }) = &mut **response
        {
            leaves[5] = Hash::ZERO;
        }
    };
    serve_requests(&mut network, index, alter_leaf).unwrap();
    assert!(
        network
            .disconnect_reason
            .take()
            .unwrap()
            .contains("do not lead to this node's accumulator")
    );
    assert_eq!(get_first_leaf(&network, index), 72);
}
