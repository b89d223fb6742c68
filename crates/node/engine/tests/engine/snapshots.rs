//! Pruning and snapshot sync. Rules N1 to N6.

use std::time::Duration;

use pawl_certificate::{Address, Amount, Certificate, Hash, hash_value};
use pawl_chain::GenesisAccount;
use pawl_engine::*;
use pawl_status::FinalityState;
use pawl_store::{Batch, MemoryStore, Store, StoreReader, Table};

use crate::{network::*, raw_peers::*};

pub const TERM_LENGTH: u64 = 8;

/// The node also deletes last copies, so that a network can lack old history entirely.
pub fn set_retention(config: &mut EngineConfig) {
    (config.retention, config.requires_archive) = (Some(Duration::from_secs(1)), false);
}

/// Returns a network whose state has `account_chunk_count` chunks of accounts, after 80 checkpoints.
pub fn create_network(account_chunk_count: u32, configure: fn(&mut EngineConfig)) -> Network {
    start_network(Network::new(0), account_chunk_count, configure)
}

/// As [`create_network`], from the genesis of `network`, which has no node.
pub fn start_network(
    mut network: Network,
    account_chunk_count: u32,
    configure: fn(&mut EngineConfig),
) -> Network {
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.reference_depth) = (TERM_LENGTH, 16);
    parameters.is_test_network = true;
    network.genesis.accounts.extend((4096..account_chunk_count * 4096).map(|index| {
        GenesisAccount { address: Address(hash_value("test", &index).0), balance: Amount(1) }
    }));
    network.add_node(configure);
    run_to_height(&mut network, 80);
    network
}

pub fn create_network_with_evidence_terms(
    evidence_terms: u64,
    configure: fn(&mut EngineConfig),
) -> Network {
    let mut network = Network::new(0);
    network.genesis.parameters.evidence_terms = evidence_terms;
    start_network(network, 1, configure)
}

/// Sends a transfer each second.
pub fn run_to_height(network: &mut Network, height: u64) {
    while network.get_status(0).checkpoint_height < height {
        assert!(network.now < Duration::from_secs(1000), "checkpoint {height} was not reached");
        let queries = network.engines[0].query(network.now).unwrap();
        let sender = network.genesis.accounts[0].address;
        let nonce = queries.mempool.get_next_nonce(queries.ledger, &sender).unwrap();
        let transfer = network.create_transfer(nonce, 1);
        network.engines[0].submit_transactions(network.now, &[transfer]).unwrap();
        network.run_for(1.0);
    }
}

pub fn count_rows(network: &Network, index: usize, table: Table) -> usize {
    network.stores[index].scan(table, &[], usize::MAX).unwrap().len()
}

/// Runs for three terms, in which node `index` must compute the certified state roots.
pub fn expect_node_to_follow(network: &mut Network, index: usize) {
    let height = network.get_status(0).checkpoint_height + 3 * TERM_LENGTH;
    run_to_height(network, height);
    let status = network.get_status(index);
    assert!(status.is_current() && status.checkpoint_height >= height - 2, "{status:?}");
}

/// Returns the least height that node `index` has executed.
fn find_first_execution(network: &Network, index: usize) -> Option<u64> {
    network.events.iter().find_map(|(node, event)| match event {
        Event::Finalized { certificate, .. } if *node == index => {
            Some(certificate.checkpoint.height)
        }
        _ => None,
    })
}

#[test]
fn pruned_node_keeps_a_constant_number_of_rows_and_every_handoff() {
    let mut network = Network::new(0);
    network.genesis.parameters.stake.trusting_period_ms = 20_000;
    network.genesis.parameters.evidence_terms = 3;
    let mut network = start_network(network, 1, set_retention);
    run_to_height(&mut network, 320);
    let first_height = network.get_status(0).first_retained_height;
    assert!((320 - 4 * TERM_LENGTH..=324 - 3 * TERM_LENGTH).contains(&first_height));
    for table in Table::ALL.iter().copied() {
        let handoff_count = match table {
            Table::Certificates | Table::Committees => 320 / TERM_LENGTH as usize,
            _ => 0,
        };
        let row_count = count_rows(&network, 0, table);
        assert!(
            (handoff_count..handoff_count + 120).contains(&row_count),
            "{table:?}: {row_count}"
        );
    }
}

#[test]
fn pruned_certificates_expire_with_their_term_also_after_a_snapshot() {
    let mut network = Network::new(0);
    network.genesis.parameters.stake.trusting_period_ms = 100_000;
    let mut network = start_network(network, 1, set_retention);
    let store = MemoryStore::clone(&network.stores[0]);
    run_to_height(&mut network, 80 + 6 * TERM_LENGTH);
    network.open_node(store, set_retention).unwrap();
    run_to_height(&mut network, 400);
    for (index, engine) in network.engines.iter().enumerate() {
        let chain = engine.get_certificates();
        for height in (1..392_u64).filter(|it| !it.is_multiple_of(TERM_LENGTH)) {
            let handoff = chain.get_certificate(chain.find_term_end(height)).unwrap().unwrap();
            let age_ms = chain.get_newest().time_ms - handoff.checkpoint.time_ms;
            // A node prunes at its ticks, from its newest durable checkpoint.
            let expected_ages = match chain.get_certificate(height).unwrap() {
                Some(_) => 0..105_000,
                None => 100_001..u64::MAX,
            };
            assert!(expected_ages.contains(&age_ms), "node {index}, height {height}: {age_ms} ms");
        }
    }
}

#[test]
fn pruned_trusted_checkpoint_is_checked_within_the_trusting_period() {
    let mut network = create_network(1, set_retention);
    run_to_height(&mut network, 82);
    let trusted = get_newest_checkpoint(&network);
    run_to_height(&mut network, 80 + 6 * TERM_LENGTH);
    let store = MemoryStore::clone(&network.stores[0]);
    open_trusting_node(&mut network, store.clone(), trusted);
    expect_node_to_follow(&mut network, 1);
    let foreign = Some(CheckpointId { hash: Hash([1; 32]), ..trusted });
    let result = network.open_node(store, |config| config.trusted_checkpoint = foreign);
    assert!(matches!(result, Err(EngineError::UntrustedHistory { .. })), "{result:?}");
}

#[test]
fn pruned_nodes_find_a_conflict_before_a_retained_handoff() {
    let mut network = create_network(1, set_retention);
    let mut other = create_network(1, set_retention);
    assert_eq!(get_newest_checkpoint(&network), get_newest_checkpoint(&other));
    other.engines[0].set_hash_rate(other.now, 3.0 * DIFFICULTY as f64);
    run_to_height(&mut network, 80 + 2 * TERM_LENGTH + 2);
    run_to_height(&mut other, 80 + 2 * TERM_LENGTH + 2);
    network.open_node(MemoryStore::clone(&other.stores[0]), set_retention).unwrap();
    network.run_for(3.0);
    assert_eq!(
        [0, 1].map(|index| network.get_status(index).finality),
        [FinalityState::Conflict; 2]
    );
}

/// A search would close the link before the peer has compared its history.
#[test]
fn pruned_node_disputes_no_pruned_height() {
    let mut network = create_network(1, set_retention);
    let hello = network.create_hello();
    network.attach_peer(0, hello.clone());
    for checkpoint_height in [3, TERM_LENGTH] {
        let status =
            PeerStatus { checkpoint_height, checkpoint_hash: Hash([1; 32]), ..hello.status };
        network.send_message(0, Message::Link(LinkMessage::Status(status)));
        assert_eq!(network.take_certificate_requests(), []);
    }
}

#[test]
fn node_without_a_retention_prunes_nothing_and_executes_the_whole_history() {
    let mut network = create_network(1, |_| {});
    network.add_node(|_| {});
    expect_node_to_follow(&mut network, 1);
    assert_eq!(find_first_execution(&network, 1), Some(1));
    assert_eq!([0, 1].map(|index| network.get_status(index).first_retained_height), [0, 0]);
}

#[test]
fn empty_node_starts_from_the_snapshot_of_a_restored_node() {
    let mut network = create_network(2, set_retention);
    network.add_node(set_retention);
    expect_node_to_follow(&mut network, 1);
    network.partition_index = 1;
    network.add_node(|config| {
        set_retention(config);
        config.bootstrap_addresses = vec![get_address(1)];
    });
    network.run_for(2.0);
    network.partition_index = 0;
    network.run_for(30.0);
    expect_node_to_follow(&mut network, 2);
    assert!(find_first_execution(&network, 1) > Some(80 - 2 * TERM_LENGTH));
    assert!(find_first_execution(&network, 2) > Some(80));
}

#[test]
fn stopped_node_replaces_its_history_only_if_that_is_older_than_its_retention() {
    let mut network = create_network(2, set_retention);
    network.add_node(set_retention);
    expect_node_to_follow(&mut network, 1);
    let (store, height) =
        (MemoryStore::clone(&network.stores[1]), network.get_status(1).checkpoint_height);
    run_to_height(&mut network, height + 6 * TERM_LENGTH);
    network.open_node(store.clone(), set_retention).unwrap();
    network.open_node(store, |config| config.retention = Some(Duration::from_secs(3600))).unwrap();
    network.run_for(3.0);
    assert!(network.get_status(2).is_current());
    expect_node_to_follow(&mut network, 2);
    expect_node_to_follow(&mut network, 2);
    // A node prunes at its own ticks, from its newest durable checkpoint. A query makes that the last.
    network.engines[0].set_hash_rate(network.now, 0.0);
    network.run_for(5.0);
    assert_eq!(network.get_status(2).checkpoint_height, network.get_status(1).checkpoint_height);
    network.run_for(2.0);
    for table in
        [Table::Receipts, Table::TransactionIndex, Table::StakeTables, Table::SnapshotChunks]
    {
        assert_eq!(count_rows(&network, 2, table), count_rows(&network, 1, table), "{table:?}");
    }
    let status = network.get_status(3);
    assert!(
        status.checkpoint_height <= height + 1 && status.reason.contains("pruned"),
        "{status:?}"
    );
}

#[test]
fn snapshot_is_linked_to_a_trusted_checkpoint_before_or_after_it() {
    let mut network = create_network(1, |_| {});
    // The newest certified snapshot is that of checkpoint 72, and checkpoint 77 states its root.
    for (index, height) in (1..).zip([3, 16, 72, 74, 80, 81]) {
        while network.get_status(0).checkpoint_height < height {
            network.run_for(0.1);
        }
        let certificate = network.engines[0].get_certificates().get_certificate(height).unwrap();
        let trusted = CheckpointId::from_checkpoint(&certificate.unwrap().checkpoint);
        network.add_node(|config| {
            set_retention(config);
            config.trusted_checkpoint = Some(trusted);
        });
        network.run_for(0.01);
        assert_eq!(network.get_status(index).first_retained_height, 73, "trusted height {height}");
    }
    network.add_node(|config| {
        set_retention(config);
        config.trusted_checkpoint = Some(CheckpointId { height: 74, hash: Hash([1; 32]) });
    });
    (1..=6).for_each(|index| expect_node_to_follow(&mut network, index));
    assert_eq!(network.get_status(7).checkpoint_height, 0);

    let store = MemoryStore::clone(&network.stores[1]);
    let trusted = Some(CheckpointId { height: 5, hash: Hash([1; 32]) });
    let result = network.open_node(store, |config| config.trusted_checkpoint = trusted);
    assert!(matches!(result, Err(EngineError::PrunedTrustedCheckpoint { .. })));
}

#[test]
fn node_that_needs_pruned_history_says_so() {
    let mut network = create_network(1, set_retention);
    network.add_node(|_| {});
    network.run_for(3.0);
    let status = network.get_status(1);
    assert_eq!((status.checkpoint_height, status.finality), (0, FinalityState::Syncing));
    assert!(status.reason.contains("its peers have pruned checkpoint 1;"), "{}", status.reason);
    let is_fork = |(_, event): &(usize, Event)| matches!(event, Event::ForkRefused(_));
    assert!(!network.events.iter().any(is_fork), "the genesis block was reported as a fork");
}

/// Adds a node whose only peer is the scripted one, which claims the height of node 0.
fn add_isolated_node(network: &mut Network, store: MemoryStore) -> usize {
    let configure = |config: &mut EngineConfig| {
        set_retention(config);
        config.bootstrap_addresses.clear();
        config.hash_rate = 10.0 * DIFFICULTY as f64;
    };
    network.open_node(store, configure).unwrap();
    let index = network.engines.len() - 1;
    attach_peer_with_height(network, index);
    index
}

/// Attaches the scripted peer to node `index`, and lets it claim the height of node 0.
fn attach_peer_with_height(network: &mut Network, index: usize) {
    let mut hello = network.create_hello();
    network.attach_peer(index, hello.clone());
    hello.status.checkpoint_height = network.get_status(0).checkpoint_height;
    network.send_message(index, Message::Link(LinkMessage::Status(hello.status)));
}

fn take_snapshot_message(network: &mut Network) -> SnapshotMessage {
    let mut messages = network.scripted_inbox.drain(..).filter_map(|message| match message {
        Message::Snapshot(message) => Some(message),
        _ => None,
    });
    messages.next().expect("no snapshot message was sent")
}

/// Answers the request of node `index` with that of node 0, after `alter`. Returns the request.
fn forward_request(
    network: &mut Network,
    index: usize,
    alter: impl FnOnce(&mut SnapshotResponse),
) -> SnapshotRequest {
    let message = take_snapshot_message(network);
    network.send_message(0, Message::Snapshot(message.clone()));
    let (SnapshotMessage::Request { request, .. }, SnapshotMessage::Response { id, mut response }) =
        (message, take_snapshot_message(network))
    else {
        panic!("expected a request and a response");
    };
    alter(&mut response);
    network.send_message(index, Message::Snapshot(SnapshotMessage::Response { id, response }));
    request
}

#[test]
fn node_that_gets_only_manifests_resumes_mining_and_certificate_sync() {
    let mut network = create_network(1, |_| {});
    let index = add_isolated_node(&mut network, MemoryStore::default());
    for manifest_count in 1..=5 {
        let status = network.get_status(index);
        assert!(status.reason.contains("snapshot") && status.tip_height == 0, "{status:?}");
        network.detach_peer(index);
        network.detach_peer(0);
        run_to_height(&mut network, 80 + manifest_count * TERM_LENGTH);
        network.attach_peer(0, network.create_hello());
        attach_peer_with_height(&mut network, index);
        forward_request(&mut network, index, |_| {});
    }
    network.run_for(1.0);
    assert_eq!(network.take_certificate_requests().first().map(|(_, height)| *height), Some(1));
    assert!(network.get_status(index).tip_height > 0);
}

#[test]
fn altered_manifest_costs_the_link() {
    let alterations: [fn(&mut ManifestPage, &mut Manifest); _] = [
        |page, _| drop(page.handoffs.pop()),
        |page, _| page.handoffs[2].0.signature = page.handoffs[1].0.signature,
        |_, manifest| manifest.handoff.signature = manifest.root_certificate.signature,
        |_, manifest| manifest.root_certificate.signature = manifest.handoff.signature,
        |_, manifest| manifest.previous_committee.seed = Hash::ZERO,
        |_, manifest| manifest.election.committee.seed = Hash::ZERO,
        |_, manifest| manifest.election.stake_table.entries[0].amount.0 += 1,
        |_, manifest| manifest.election.accumulator_peaks.reverse(),
        |_, manifest| manifest.chunk_hashes.truncate(2),
        |_, manifest| manifest.chunk_hashes.swap(0, 1),
    ];
    let mut network = create_network(1, |_| {});
    network.attach_peer(0, network.create_hello());
    for (case, alter) in alterations.into_iter().enumerate() {
        let index = add_isolated_node(&mut network, MemoryStore::default());
        forward_request(&mut network, index, |response| {
            let SnapshotResponse::Manifest(page) = response else { panic!("{response:?}") };
            let mut manifest = page.manifest.take().unwrap();
            alter(page, &mut manifest);
            page.manifest = Some(manifest);
        });
        let reason = network.disconnect_reason.take().unwrap_or_default();
        assert!(reason.starts_with("invalid snapshot manifest"), "case {case}: {reason}");
    }
}

#[test]
fn response_from_before_an_installation_costs_no_link() {
    let mut network = create_network(1, |_| {});
    network.attach_peer(0, network.create_hello());
    let index = add_isolated_node(&mut network, MemoryStore::default());
    let mut first_response = None;
    forward_request(&mut network, index, |response| first_response = Some(response.clone()));
    forward_request(&mut network, index, |_| {});
    assert_eq!(network.get_status(index).checkpoint_height, 72);

    let mut status = network.create_hello().status;
    status.checkpoint_height = 200;
    network.send_message(index, Message::Link(LinkMessage::Status(status)));
    let message = take_snapshot_message(&mut network);
    assert!(matches!(message, SnapshotMessage::Request { .. }), "{message:?}");
    let response = SnapshotMessage::Response { id: 0, response: Box::new(first_response.unwrap()) };
    network.send_message(index, Message::Snapshot(response));
    assert_eq!(network.disconnect_reason, None);
}

#[test]
fn altered_chunk_costs_the_link_and_a_restart_keeps_the_others() {
    let mut network = create_network(5, |_| {});
    network.attach_peer(0, network.create_hello());
    let index = add_isolated_node(&mut network, MemoryStore::default());
    forward_request(&mut network, index, |_| {});
    let get_ticket =
        |network: &Network| network.engines[index].get_persistence().get_durable_ticket();
    let ticket = get_ticket(&network);
    forward_request(&mut network, index, |_| {});
    assert!(get_ticket(&network) > ticket, "the chunks were not synced");
    let request = forward_request(&mut network, index, |response| {
        let SnapshotResponse::Chunks(chunks) = response else { panic!("{response:?}") };
        *chunks[1].last_mut().unwrap() ^= 1;
    });
    assert!(network.disconnect_reason.take().unwrap().contains("has another hash"));
    assert!(network.get_status(index).reason.contains("2 of 7 chunks remain"));

    let store = MemoryStore::clone(&network.stores[index]);
    let index = add_isolated_node(&mut network, store);
    forward_request(&mut network, index, |_| {});
    let SnapshotRequest::Chunks(hashes) = request else { panic!("{request:?}") };
    assert_eq!(
        forward_request(&mut network, index, |_| {}),
        SnapshotRequest::Chunks(hashes[1..].to_vec())
    );
    let status = network.get_status(index);
    assert!(status.checkpoint_height == 72 && !status.is_current(), "{status:?}");
    assert!(status.reason.contains("after the snapshot of checkpoint 72"), "{status:?}");
    network.run_for(1.0);
    assert_eq!(network.get_status(index).tip_hash, status.finalized_hash, "the node has mined");
    let root = compute_state_root::<DagBackend>(
        network.stores[index].create_snapshot(),
        network.engines[index].get_election(),
    );
    let certificate = network.engines[0].get_certificates().get_certificate(77).unwrap().unwrap();
    assert_eq!(root.ok(), certificate.checkpoint.state_root);
}

fn set_long_retention(config: &mut EngineConfig) {
    config.retention = Some(Duration::from_secs(86_400));
}

/// Lets node `index` catch up, and starts a copy of it six terms later with a long retention.
fn expect_no_snapshot_after_restart(network: &mut Network, index: usize) {
    expect_node_to_follow(network, index);
    let (store, height) =
        (MemoryStore::clone(&network.stores[index]), network.get_status(index).checkpoint_height);
    run_to_height(network, height + 6 * TERM_LENGTH);
    let index = open_isolated_node(network, store, set_long_retention);
    serve_snapshot_requests(network, index).unwrap();
    assert_eq!(network.get_status(index).checkpoint_height, height);
}

#[test]
fn start_without_a_retention_ends_the_initial_sync() {
    let mut network = create_network(1, |_| {});
    network.partition_index = 1;
    network.add_node(set_long_retention);
    network.open_node(MemoryStore::clone(&network.stores[1]), |_| {}).unwrap();
    network.partition_index = 0;
    expect_no_snapshot_after_restart(&mut network, 2);
}

#[test]
fn initial_sync_ends_although_the_wall_clock_is_ahead() {
    let mut network = create_network(1, |_| {});
    network.add_node(|config| {
        set_long_retention(config);
        config.unix_time_origin += Duration::from_secs(7200);
    });
    expect_no_snapshot_after_restart(&mut network, 1);
}

/// The node starts with the wall clock of its shutdown, which was longer ago than its retention.
#[test]
fn node_continues_from_a_snapshot_after_a_correction_of_its_clock() {
    const ORIGIN: Duration = Duration::from_secs(1000);
    let mut network = start_network(Network::with_fake_signatures(), 1, |config| {
        set_retention(config);
        config.unix_time_origin = ORIGIN;
    });
    let open_node = |network: &mut Network, store, origin| {
        let configure = |config: &mut EngineConfig| {
            (config.retention, config.requires_archive) = (Some(Duration::from_secs(60)), false);
            config.unix_time_origin = origin;
        };
        network.open_node(store, configure).unwrap();
    };
    open_node(&mut network, MemoryStore::default(), ORIGIN);
    expect_node_to_follow(&mut network, 1);
    let (store, outage) = (MemoryStore::clone(&network.stores[1]), Duration::from_secs(100));
    network.unreachable_pair = Some([1, 2]);
    network.run_for(outage.as_secs_f64());
    open_node(&mut network, store, ORIGIN - outage);
    network.engines[2].set_unix_time_origin(ORIGIN);
    network.run_for(20.0);
    let status = network.get_status(2);
    assert!(status.is_current(), "{}", status.reason);
}

/// Opens a node whose only peer is the scripted one, which is also attached to node 0.
pub fn open_isolated_node(
    network: &mut Network,
    store: MemoryStore,
    configure: impl FnOnce(&mut EngineConfig),
) -> usize {
    // `store` may hold the address of node 0.
    network.partition_index = 1;
    network.open_node(store, configure).unwrap();
    let index = network.engines.len() - 1;
    network.attach_peer(0, network.create_hello());
    attach_peer_with_height(network, index);
    index
}

/// Answers all requests for snapshots and history of node `index` with the responses of node 0, and no other request.
pub fn serve_snapshot_requests(network: &mut Network, index: usize) -> Result<(), EngineError> {
    serve_requests(network, index, |_| {})
}

/// As [`serve_snapshot_requests`], but passes each response through `alter`.
pub fn serve_requests(
    network: &mut Network,
    index: usize,
    alter: impl Fn(&mut Message),
) -> Result<(), EngineError> {
    let is_relayed = |it: &mut Message| matches!(it, Message::Snapshot(_) | Message::History(_));
    loop {
        let Some(mut message) = network.scripted_inbox.extract_if(.., is_relayed).next() else {
            return Ok(());
        };
        if let Message::Snapshot(SnapshotMessage::Request { .. })
        | Message::History(HistoryMessage::Request(_)) = message
        {
            network.send_message(0, message);
            continue;
        }
        alter(&mut message);
        let input = Input::Received { connection: SCRIPTED, messages: vec![message] };
        network.engines[index].handle_input(network.now, input)?;
        network.run_for(0.0);
    }
}

pub fn withhold_ancestor(message: &mut Message) {
    if let Message::History(HistoryMessage::Response(response)) = message
        && let HistoryResponse::Ancestor { ancestor, .. } = &mut **response
    {
        *ancestor = Ancestor::Unavailable;
    }
}

/// Returns the store of a node that has certified `height` checkpoints of another history than `network`'s.
pub fn create_foreign_store(network: &Network, height: u64) -> MemoryStore {
    let mut other = Network::new(0);
    other.genesis = network.genesis.clone();
    other.add_node(|config| config.random_seed = [9; 32]);
    run_to_height(&mut other, height);
    MemoryStore::clone(&other.stores[0])
}

/// Leaves node 0 with only the handoffs of its pruned terms, as after a snapshot or with release 0.3.0.
pub fn delete_pruned_certificates(network: &mut Network) {
    let mut batch = Batch::default();
    for height in 1..network.get_status(0).first_retained_height {
        if !height.is_multiple_of(TERM_LENGTH) {
            batch.delete(Table::Certificates, &height.to_be_bytes());
        }
    }
    network.stores[0].write(batch).unwrap();
}

/// Opens an isolated node with a retention on another history, which trusts checkpoint 80 of node 0.
fn open_foreign_node(network: &mut Network) -> usize {
    let certificate = network.engines[0].get_certificates().get_certificate(80).unwrap().unwrap();
    let store = create_foreign_store(network, 2 * TERM_LENGTH + 2);
    open_isolated_node(network, store, |config| {
        set_retention(config);
        config.trusted_checkpoint = Some(CheckpointId::from_checkpoint(&certificate.checkpoint));
    })
}

#[test]
fn history_that_contradicts_the_handoffs_of_a_pruned_peer_is_an_error() {
    for has_only_handoffs in [true, false] {
        let mut network = create_network(1, set_retention);
        if has_only_handoffs {
            delete_pruned_certificates(&mut network);
        }
        let index = open_foreign_node(&mut network);
        let result = serve_snapshot_requests(&mut network, index);
        assert!(
            matches!(result, Err(EngineError::UntrustedHistory { own, .. }) if own.height == TERM_LENGTH),
            "{result:?}"
        );
    }
}

#[test]
fn node_fetches_the_handoffs_before_its_trusted_checkpoint() {
    let mut network = create_network(1, |_| {});
    let trusted = get_newest_checkpoint(&network);
    open_trusting_node(&mut network, MemoryStore::default(), trusted);
    expect_node_to_follow(&mut network, 1);
    assert!(network.get_status(1).first_retained_height > 72);
    for height in (TERM_LENGTH..80).step_by(TERM_LENGTH as usize) {
        let [expected, actual] = [0, 1].map(|index| {
            let chain = network.engines[index].get_certificates();
            let committee_hash = chain.get_committee(height).unwrap().map(|it| it.get_hash());
            (chain.get_certificate(height).unwrap(), committee_hash)
        });
        assert_eq!(actual, expected, "height {height}");
    }
}

#[test]
fn snapshot_keeps_no_handoff_that_is_not_linked_to_the_trusted_checkpoint() {
    let mut network = create_network_with_evidence_terms(3, set_retention);
    delete_pruned_certificates(&mut network);
    let index = open_foreign_node(&mut network);
    serve_requests(&mut network, index, withhold_ancestor).unwrap();
    assert_eq!(network.engines[index].get_certificates().get_first_retained_height(), 73);
    for table in [Table::Certificates, Table::Committees] {
        for (key, value) in network.stores[index].scan(table, &[], usize::MAX).unwrap() {
            assert!(
                network.stores[0].get(table, &key).unwrap() == Some(value),
                "{table:?} {key:?}"
            );
        }
    }
}

#[test]
fn snapshot_of_a_conflicting_history_causes_a_conflict_and_replaces_nothing() {
    expect_conflict_with_peer(create_network(1, |_| {}));
}

#[test]
fn snapshot_of_a_pruned_fork_from_the_current_term_causes_a_conflict() {
    expect_conflict_with_peer(create_network(1, set_retention));
}

#[test]
fn fork_from_the_current_term_causes_a_conflict_if_the_peer_has_only_handoffs() {
    let mut network = create_network(1, set_retention);
    delete_pruned_certificates(&mut network);
    expect_conflict_with_peer(network);
}

fn expect_conflict_with_peer(mut network: Network) {
    let store = create_foreign_store(&network, 3);
    let index = open_isolated_node(&mut network, store, set_retention);
    serve_snapshot_requests(&mut network, index).unwrap();
    let status = network.get_status(index);
    assert_eq!((status.finality, status.first_retained_height), (FinalityState::Conflict, 0));
}

#[test]
fn retention_counts_from_the_newest_certificate_and_not_from_the_snapshot() {
    let mut network = create_network(1, |_| {});
    let store = MemoryStore::clone(&network.stores[0]);
    let get_time_ms =
        |network: &Network| network.engines[0].get_certificates().get_newest().time_ms;
    let stop_time_ms = get_time_ms(&network);
    // The newest certified snapshot is that of checkpoint 112, and handoff 120 follows it.
    run_to_height(&mut network, 118);
    network.engines[0].set_hash_rate(network.now, 0.0);
    network.run_for(10.0);
    assert!(
        (121..125).contains(&network.get_status(0).checkpoint_height),
        "{:?}",
        network.get_status(0)
    );
    let age_ms = get_time_ms(&network) - stop_time_ms;
    for (retention_ms, expected_height) in [(age_ms, 0), (age_ms - 1, 113)] {
        let index = open_isolated_node(&mut network, store.clone(), |config| {
            set_retention(config);
            config.retention = Some(Duration::from_millis(retention_ms));
        });
        serve_snapshot_requests(&mut network, index).unwrap();
        assert_eq!(network.get_status(index).first_retained_height, expected_height);
        network.detach_peer(index);
        network.detach_peer(0);
    }
}

#[test]
fn pages_of_closed_links_cause_no_backlog_of_verifications() {
    let mut network = create_network(1, |_| {});
    let index = open_isolated_node(&mut network, MemoryStore::default(), set_retention);
    network.engines[index]
        .defer_jobs(|job| matches!(job, Job::Verify(it) if it.priority == Priority::Chain));
    let mut page = SnapshotResponse::Unavailable;
    forward_request(&mut network, index, |response| page = response.clone());
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = 80;
    for _ in 0..3 {
        let link = peers.open_link(&mut network, index, None);
        // The link becomes overdue, so it is asked during the verification of the first page.
        let id = collect_messages(&mut network, 4.5).into_iter().find_map(|(_, it)| match it {
            Message::Snapshot(SnapshotMessage::Request { id, .. }) => Some(id),
            _ => None,
        });
        let response = SnapshotMessage::Response { id: id.unwrap(), response: page.clone().into() };
        link.send_message(&mut network, Message::Snapshot(response));
        link.close(&mut network);
        network.run_for(0.0);
    }
    assert_eq!(network.engines[index].count_deferred_jobs(), 1);
}

#[test]
fn snapshot_of_a_peer_without_the_trusted_checkpoint_of_the_current_term_is_not_installed() {
    let mut network = create_network(1, set_retention);
    delete_pruned_certificates(&mut network);
    let store = create_foreign_store(&network, 3);
    let certificate: Certificate =
        <dyn Store>::load(&store, Table::Certificates, &3_u64.to_be_bytes()).unwrap().unwrap();
    let index = open_isolated_node(&mut network, store, |config| {
        set_retention(config);
        config.trusted_checkpoint = Some(CheckpointId::from_checkpoint(&certificate.checkpoint));
    });
    serve_snapshot_requests(&mut network, index).unwrap();
    assert_eq!(network.get_status(index).first_retained_height, 0);
}

pub fn get_newest_checkpoint(network: &Network) -> CheckpointId {
    CheckpointId::from_checkpoint(network.engines[0].get_certificates().get_newest())
}

pub fn open_trusting_node(network: &mut Network, store: MemoryStore, trusted: CheckpointId) {
    let configure = |config: &mut EngineConfig| {
        set_retention(config);
        config.trusted_checkpoint = Some(trusted);
    };
    network.open_node(store, configure).unwrap();
}

/// Returns a network whose node 1 stopped in the term of its trusted checkpoint, and restarted after node 0 had pruned that term.
fn restart_in_pruned_trusted_term(evidence_terms: u64, prepare_peer: fn(&mut Network)) -> Network {
    let mut network = create_network_with_evidence_terms(evidence_terms, set_retention);
    run_to_height(&mut network, 82);
    let (store, trusted) =
        (MemoryStore::clone(&network.stores[0]), get_newest_checkpoint(&network));
    run_to_height(&mut network, 80 + 8 * TERM_LENGTH);
    prepare_peer(&mut network);
    open_trusting_node(&mut network, store, trusted);
    network.run_for(20.0);
    network
}

#[test]
fn node_whose_trusted_term_precedes_the_evidence_period_continues_with_a_recent_checkpoint() {
    let mut network = restart_in_pruned_trusted_term(3, delete_pruned_certificates);
    let reason = network.get_status(1).reason;
    assert!(
        reason.contains("keep data_directory, and set a recent trusted_checkpoint"),
        "{reason}"
    );
    let (store, trusted) =
        (MemoryStore::clone(&network.stores[1]), get_newest_checkpoint(&network));
    open_trusting_node(&mut network, store, trusted);
    expect_node_to_follow(&mut network, 2);
}

#[test]
fn node_in_the_pruned_term_of_its_trusted_checkpoint_continues_from_a_snapshot() {
    for prepare_peer in [|_: &mut Network| {}, delete_pruned_certificates] {
        expect_node_to_follow(&mut restart_in_pruned_trusted_term(336, prepare_peer), 1);
    }
}
