//! Two certified histories of one genesis: old conflicts and the trusted checkpoint.

use std::{sync::Arc, time::Duration};

use pawl_certificate::Certificate;
use pawl_engine::*;
use pawl_status::{FinalityState, SignerState};
use pawl_store::MemoryStore;

use crate::network::*;

/// Returns a network of one node, whose history depends on `seed`.
fn create_history(seed: u8, height: u64, evidence_terms: u64) -> Network {
    let mut network = Network::new(0);
    network.genesis.parameters.evidence_terms = evidence_terms;
    network.add_node(|config| config.random_seed = [seed; 32]);
    while network.get_status(0).checkpoint_height < height {
        network.run_for(0.1);
    }
    network
}

fn get_certificate(network: &Network, height: u64) -> Certificate {
    network.engines[0].get_certificates().get_certificate(height).unwrap().unwrap()
}

fn get_checkpoint_id(network: &Network, height: u64) -> CheckpointId {
    CheckpointId::from_checkpoint(&get_certificate(network, height).checkpoint)
}

fn copy_store(network: &Network, index: usize) -> MemoryStore {
    MemoryStore::clone(&network.stores[index])
}

fn count_finalized_events(network: &Network, index: usize) -> usize {
    let events = network.events.iter().filter(|(node, _)| *node == index);
    events.filter(|(_, event)| matches!(event, Event::Finalized { .. })).count()
}

/// Lets the scripted peer claim `height` to node `index`.
fn claim_height(network: &mut Network, index: usize, height: u64) {
    let mut hello = network.create_hello();
    network.attach_peer(index, hello.clone());
    hello.status.checkpoint_height = height;
    network.send_message(index, Message::Link(LinkMessage::Status(hello.status)));
}

fn create_response(network: &Network, height: u64, limit: usize) -> CertificatePage {
    let certificates = network.engines[0].get_certificates().scan_certificates(height, limit);
    CertificatePage { certificates: certificates.unwrap(), committees: Vec::new() }
}

#[test]
fn conflict_halts_a_node_only_while_the_stake_of_its_term_is_locked() {
    // Term 0 ends at height 4, and its stake is locked through term 2, which ends at height 12.
    let conflicting_certificate = Arc::new(get_certificate(&create_history(1, 1, 2), 1));
    for (height, expects_halt) in [(11, true), (12, false)] {
        let mut network = create_history(0, height, 2);
        network.attach_peer(0, network.create_hello());
        network.send_message(0, Message::Certificate(conflicting_certificate.clone()));
        let is_logged =
            |(_, event): &(_, Event)| matches!(event, Event::ConflictIgnored { height: 1, .. });
        assert_eq!(network.events.iter().any(is_logged), !expects_halt);
        network.run_for(5.0);
        let status = network.get_status(0);
        assert_eq!(status.finality == FinalityState::Conflict, expects_halt);
        assert_eq!(status.checkpoint_height == height, expects_halt);
    }
}

#[test]
fn peer_on_a_history_that_diverged_long_ago_does_not_halt_a_node() {
    let (mut network, other) = (create_history(0, 20, 1), create_history(1, 16, 1));
    network.open_node(copy_store(&other, 0), |_| {}).unwrap();
    network.run_for(10.0);
    assert!(network.events.iter().any(|(_, event)| matches!(event, Event::ConflictIgnored { .. })));
    let status = network.get_status(0);
    assert!(status.finality != FinalityState::Conflict && status.checkpoint_height > 22);
}

#[test]
fn new_node_refuses_the_history_that_arrives_first_and_syncs_the_trusted_one() {
    let (mut network, other) = (create_history(0, 300, 1), create_history(1, 300, 1));
    let trusted = get_checkpoint_id(&network, 290);
    network.partition_index = 1;
    network.add_node(|config| config.trusted_checkpoint = Some(trusted));
    let forged = Message::Certificate(Arc::new(get_certificate(&other, 1)));
    claim_height(&mut network, 1, 300);
    network.send_message(1, forged.clone());
    let requested_height = network.serve_certificates(1, create_response(&other, 35, 256));
    assert_eq!(requested_height, 35);
    assert!(network.disconnect_reason.as_ref().unwrap().contains("trusted_checkpoint"));
    let status = network.get_status(1);
    assert_eq!((status.finality, status.certified_height), (FinalityState::Syncing, 0));
    assert!(status.reason.contains(&trusted.to_string()), "{}", status.reason);

    // A response that stops short is followed by a request that starts later.
    claim_height(&mut network, 1, 300);
    for (height, limit) in [(35, 200), (91, 200), (1, 256)] {
        let requested_height =
            network.serve_certificates(1, create_response(&network, height, limit));
        assert_eq!(requested_height, height);
    }
    // The hashes are known now, and single certificates and batches are compared with them.
    network.send_message(1, forged);
    assert!(network.disconnect_reason.as_ref().unwrap().contains("trusted_checkpoint"));
    assert_eq!(network.get_status(1).certified_height, 0);

    network.partition_index = 0;
    network.run_for(30.0);
    assert_eq!(network.get_status(1).checkpoint_hash, network.get_status(0).checkpoint_hash);
    assert_ne!(network.get_status(1).finality, FinalityState::Syncing);
}

#[test]
fn batch_that_leaves_the_trusted_history_is_not_stored() {
    let mut network = create_history(0, 8, 336);
    let trusted = get_checkpoint_id(&network, 8);
    network.partition_index = 1;
    network.add_node(|config| config.trusted_checkpoint = Some(trusted));
    claim_height(&mut network, 1, 8);
    network.serve_certificates(1, create_response(&network, 1, 8));
    let mut certificates = [1, 2, 3].map(|height| get_certificate(&network, height)).to_vec();
    let forged = &mut certificates[2];
    forged.checkpoint.round += 1;
    forged.checkpoint_hash = forged.checkpoint.compute_hash();
    forged.signature =
        pawl_signer::SecretKey::sign_message(&get_signing_key(), &forged.checkpoint_hash.0);
    network.serve_certificates(1, CertificatePage { certificates, committees: Vec::new() });
    assert!(network.disconnect_reason.as_ref().unwrap().contains("trusted_checkpoint"));
    assert_eq!(network.get_status(1).certified_height, 1);

    // A restart needs no second search.
    let store = copy_store(&network, 1);
    network.open_node(store, |config| config.trusted_checkpoint = Some(trusted)).unwrap();
    assert!(network.engines[2].get_certificates().is_trusted());
}

#[test]
fn old_data_directory_reports_nothing_final_until_it_is_linked() {
    let mut network = create_history(0, 6, 336);
    let store = copy_store(&network, 0);
    network.run_for(15.0);
    let trusted = get_checkpoint_id(&network, 14);
    network.partition_index = 1;
    network.open_node(store, |config| config.trusted_checkpoint = Some(trusted)).unwrap();
    network.run_for(2.0);
    let status = network.get_status(1);
    assert_eq!((status.checkpoint_height, status.finalized_hash), (0, status.chain_id));
    network.partition_index = 0;
    network.run_for(30.0);
    assert_eq!(network.get_status(1).checkpoint_hash, network.get_status(0).checkpoint_hash);
}

#[test]
fn data_directory_with_another_history_is_an_error() {
    let (mut network, other) = (create_history(0, 12, 336), create_history(1, 6, 336));
    let assert_refusal = |result: Result<(), EngineError>| {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("is not on the history in data_directory"), "{error}");
    };
    let [early, late] = [4, 12].map(|height| Some(get_checkpoint_id(&network, height)));
    assert_refusal(
        network.open_node(copy_store(&other, 0), |config| config.trusted_checkpoint = early),
    );

    network.partition_index = 1;
    network.open_node(copy_store(&other, 0), |config| config.trusted_checkpoint = late).unwrap();
    claim_height(&mut network, 1, 12);
    let [(id, requested_height)] = network.take_certificate_requests().try_into().unwrap();
    assert_eq!(requested_height, 7);
    let messages = vec![Message::Certificates { id, page: create_response(&network, 7, 256) }];
    let input = Input::Received { connection: SCRIPTED, messages };
    assert_refusal(network.engines[1].handle_input(network.now, input));
    assert_refusal(
        network.open_node(copy_store(&network, 1), |config| config.trusted_checkpoint = late),
    );
}

#[test]
fn signer_does_not_sign_below_the_trusted_checkpoint() {
    let source = create_history(1, 6, 336);
    let mut network = Network::new(0);
    network.add_node(|config| config.trusted_checkpoint = Some(get_checkpoint_id(&source, 6)));
    network.run_for(10.0);
    assert!(!network.events.iter().any(|(_, event)| matches!(event, Event::Signed { .. })));
    assert_eq!(count_finalized_events(&network, 0), 0);
    network.open_node(copy_store(&source, 0), |_| {}).unwrap();
    network.run_for(15.0);
    let status = network.get_status(0);
    // The voter has started, and has found its own key in a certificate that its guard lacks.
    assert_eq!(status.signer.unwrap().state, SignerState::Recovering);
    assert_eq!(get_checkpoint_id(&network, 6), get_checkpoint_id(&source, 6));
}

pub const GENESIS_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Returns a network of one node after `seconds`, with a trusting period of 20 s.
pub fn create_timed_history(seed: u8, seconds: f64) -> Network {
    let mut network = Network::new(0);
    network.genesis.time_ms = GENESIS_TIME.as_millis() as u64;
    network.genesis.parameters.stake.trusting_period_ms = 20_000;
    network.genesis.parameters.is_test_network = true;
    network.add_node(|config| {
        (config.random_seed, config.unix_time_origin) = ([seed; 32], GENESIS_TIME)
    });
    network.run_for(seconds);
    network
}

fn open_timed_node(
    network: &mut Network,
    store: MemoryStore,
    trusted: Option<CheckpointId>,
    confirmed_at: Duration,
) -> Result<(), EngineError> {
    network.open_node(store, |config| {
        config.unix_time_origin = GENESIS_TIME;
        (config.trusted_checkpoint, config.trust_confirmed_at) = (trusted, confirmed_at);
    })
}

#[test]
fn new_node_accepts_no_signature_from_an_expired_committee() {
    // The only peer holds the keys of every term, as a long-range attacker does.
    let mut network = create_timed_history(0, 45.0);
    let result = open_timed_node(&mut network, MemoryStore::default(), None, Duration::ZERO);
    assert!(matches!(result, Err(EngineError::ExpiredHistory(it)) if it.newest.height == 0));

    let recent_height = network.get_status(0).checkpoint_height;
    let [old, recent] = [3, recent_height].map(|height| Some(get_checkpoint_id(&network, height)));
    for trusted in [old, recent] {
        open_timed_node(&mut network, MemoryStore::default(), trusted, Duration::ZERO).unwrap();
    }
    network.run_for(10.0);
    let status = network.get_status(1);
    assert_eq!((status.finality, status.certified_height), (FinalityState::Syncing, 3));
    assert!(status.reason.contains("trusting period"), "{}", status.reason);
    assert!(network.get_status(2).checkpoint_height > recent_height);
    let store = copy_store(&network, 1);
    let result = open_timed_node(&mut network, store, old, Duration::ZERO);
    assert!(matches!(result, Err(EngineError::ExpiredHistory(it)) if Some(it.newest) == old));
}

#[test]
fn isolated_node_expires_and_resumes_from_a_confirmed_checkpoint() {
    let mut network = create_timed_history(0, 1.0);
    open_timed_node(&mut network, MemoryStore::default(), None, Duration::ZERO).unwrap();
    network.run_for(10.0);
    network.partition_index = 1;
    network.run_for(25.0);
    let height = network.get_status(1).certified_height;
    network.partition_index = 0;
    network.run_for(10.0);
    network.attach_peer(1, network.create_hello());
    for certificate in
        [get_certificate(&create_timed_history(1, 10.0), 1), get_certificate(&network, height + 1)]
    {
        network.send_message(1, Message::Certificate(Arc::new(certificate)));
    }
    let status = network.get_status(1);
    assert_eq!((status.finality, status.certified_height), (FinalityState::Syncing, height));

    let (store, trusted) = (copy_store(&network, 1), get_checkpoint_id(&network, height));
    let confirmed_at = GENESIS_TIME + network.now;
    open_timed_node(&mut network, store, Some(trusted), confirmed_at).unwrap();
    network.run_for(30.0);
    assert_eq!(network.get_status(2).certified_height, network.get_status(0).certified_height);
}

#[test]
fn checkpoint_age_follows_a_correction_of_the_wall_clock() {
    let mut network = create_timed_history(0, 1.0);
    network.add_node(|config| config.unix_time_origin = GENESIS_TIME + Duration::from_secs(10));
    network.engines[1].set_unix_time_origin(GENESIS_TIME);
    network.run_for(20.0);
    let [expected, actual] = [0, 1].map(|index| network.get_status(index));
    assert_eq!(actual.checkpoint_height, expected.checkpoint_height);
    assert_eq!(actual.checkpoint_age_ms, expected.checkpoint_age_ms);
}

/// An expired node drops the certificates that would override a false lease.
#[test]
fn node_is_not_current_by_a_false_lease_once_a_step_of_its_clock_is_undone() {
    let mut network = create_timed_history(0, 1.0);
    open_timed_node(&mut network, MemoryStore::default(), None, Duration::ZERO).unwrap();
    network.run_for(10.0);
    network.engines[1].set_unix_time_origin(GENESIS_TIME + Duration::from_secs(3600));
    network.run_for(10.0);
    network.send_false_lease(1);
    network.run_for(0.001);

    network.engines[1].set_unix_time_origin(GENESIS_TIME);
    let [expected, status] = [0, 1].map(|index| network.get_status(index));
    assert!(status.checkpoint_height + 2 < expected.checkpoint_height);
    assert!(status.staleness_ms.is_some_and(|age| age < 10), "no false lease: {status:?}");
    assert_eq!(status.finality, FinalityState::Syncing);
    network.run_for(3.0);
    let status = network.get_status(1);
    assert!(status.is_current() && status.checkpoint_height >= expected.checkpoint_height);
}

#[test]
fn expiry_names_the_clocks_and_a_node_resumes_once_the_signers_have_corrected_theirs() {
    let mut network = create_timed_history(0, 1.0);
    open_timed_node(&mut network, MemoryStore::default(), None, Duration::ZERO).unwrap();
    network.run_for(10.0);
    // The true time is 60 s ahead of the signer's clock, which exceeds the trusting period.
    let true_origin = GENESIS_TIME + Duration::from_secs(60);
    let open_follower = |network: &mut Network| {
        let height = network.get_status(0).checkpoint_height;
        let (store, trusted) = (copy_store(network, 1), get_checkpoint_id(network, height));
        network.open_node(store, |config| {
            (config.unix_time_origin, config.trusted_checkpoint) = (true_origin, Some(trusted));
        })
    };
    let error = open_follower(&mut network).unwrap_err().to_string();
    assert!(error.contains("wall clock, on this machine or on a quorum"), "{error}");

    // One step beyond the trusting period would make the signer's own history expire.
    for step_s in [15, 30, 45, 60] {
        network.engines[0].set_unix_time_origin(GENESIS_TIME + Duration::from_secs(step_s));
        network.run_for(5.0);
    }
    open_follower(&mut network).unwrap();
    network.run_for(30.0);
    assert_eq!(network.get_status(2).certified_height, network.get_status(0).certified_height);
}

#[test]
#[should_panic(expected = "UnknownVersion { version: 6, height: 4 }")]
fn node_stops_before_the_handoff_to_an_unknown_version() {
    let mut network = Network::new(0);
    let parameters = pawl_certificate::Parameters { revision: 1, ..network.genesis.parameters };
    let change = pawl_certificate::Announcement { version: 6, parameters };
    network.add_node(|config| config.approved_changes = vec![change]);
    network.run_for(30.0);
}

/// Each side sees what it would see if the other had certified a week of checkpoints and released its stake.
#[test]
fn signers_stop_after_a_pause_that_exceeds_the_trusting_period_and_name_the_remedy() {
    let mut network = Network::new(0);
    network.genesis.time_ms = GENESIS_TIME.as_millis() as u64;
    network.genesis.parameters.stake.trusting_period_ms = 20_000;
    network.genesis.parameters.is_test_network = true;
    network.stake_keys(2);
    network.signer_count = 2;
    (0..2).for_each(|_| network.add_node(|config| config.unix_time_origin = GENESIS_TIME));
    network.run_for(10.0);
    for pause_seconds in [5.0, 25.0] {
        network.partition_index = 1;
        network.run_for(pause_seconds);
        let height = network.get_status(0).checkpoint_height;
        network.partition_index = 0;
        network.run_for(60.0);
        let status = network.get_status(0);
        let is_expired = pause_seconds > 20.0;
        assert_eq!(status.checkpoint_height == height, is_expired, "{}", status.reason);
        assert_eq!(status.is_current(), !is_expired, "{}", status.reason);
        assert_eq!(status.reason.contains("confirmed_at"), is_expired, "{}", status.reason);
    }
}

/// A committee whose stake has been released sends the same certificates.
#[test]
fn node_does_not_follow_a_quorum_whose_clocks_lag_by_more_than_the_trusting_period() {
    // The trusting period is 20 s, so the first lag is the control.
    for clock_lag in [5, 60].map(Duration::from_secs) {
        let mut network = create_timed_history(0, 10.0);
        let height = network.get_status(0).checkpoint_height;
        let trusted = Some(get_checkpoint_id(&network, height));
        network.add_node(|config| {
            (config.unix_time_origin, config.trusted_checkpoint) =
                (GENESIS_TIME + clock_lag, trusted);
        });
        network.run_for(30.0);
        let [signer, follower] = [0, 1].map(|index| network.get_status(index));
        let is_expired = clock_lag > Duration::from_secs(20);
        let expected_height = if is_expired { height } else { signer.certified_height };
        assert_eq!(follower.certified_height, expected_height, "{}", follower.reason);
        assert_eq!(follower.reason.contains("wall clock"), is_expired, "{}", follower.reason);
    }
}

/// Only the wall clock shows the age of a certified time.
#[test]
fn node_whose_clock_is_behind_stops_as_soon_as_the_clock_is_corrected() {
    // The genesis is 45 s old, and the trusting period is 20 s.
    let mut network = create_timed_history(0, 45.0);
    network.partition_index = 1;
    network.add_node(|config| config.unix_time_origin = GENESIS_TIME - Duration::from_secs(40));
    network.engines[1].set_unix_time_origin(GENESIS_TIME);
    network.partition_index = 0;
    network.run_for(10.0);
    let status = network.get_status(1);
    assert_eq!((status.finality, status.certified_height), (FinalityState::Syncing, 0));
    assert!(status.reason.contains("trusting period"), "{}", status.reason);
}

#[test]
fn trust_expires_after_a_clock_that_was_behind_is_corrected() {
    // The trusting period is 20 s, so the first lag is the control.
    for clock_lag in [0, 40].map(Duration::from_secs) {
        let mut network = create_timed_history(0, 1.0);
        network.partition_index = 1;
        network.add_node(|config| config.unix_time_origin = GENESIS_TIME - clock_lag);
        network.engines[1].set_unix_time_origin(GENESIS_TIME);
        network.run_for(45.0);
        network.partition_index = 0;
        network.run_for(10.0);
        assert_eq!(network.get_status(1).certified_height, 0, "clock_lag is {clock_lag:?}");
    }
}

#[test]
fn false_forward_step_stops_a_node_only_beyond_the_trusting_period_and_until_it_is_undone() {
    // Node 0 is the signer. The trusting period is 20 s.
    for (step_s, stepping_node) in [(10, 0), (10, 1), (1_000_000, 0), (1_000_000, 1)] {
        let mut network = create_timed_history(0, 1.0);
        network.add_node(|config| config.unix_time_origin = GENESIS_TIME);
        network.run_for(10.0);
        for step_s in [step_s, 0] {
            let origin = GENESIS_TIME + Duration::from_secs(step_s);
            network.engines[stepping_node].set_unix_time_origin(origin);
            let height = network.get_status(stepping_node).certified_height;
            network.run_for(8.0);
            let status = network.get_status(stepping_node);
            assert_eq!(
                (status.certified_height > height, status.is_current()),
                (step_s < 20, step_s < 20),
                "step_s {step_s}, stepping_node {stepping_node}: {}",
                status.reason
            );
        }
    }
}

/// Returns how many certificates a node accepts after an isolation in which its history must expire.
/// It starts 15 s behind, at the genesis time, and follows the chain for `linked_seconds` once corrected.
fn count_certificates_after_isolation(linked_seconds: f64, isolated_seconds: f64) -> u64 {
    let mut network = create_timed_history(0, 15.0);
    network.partition_index = usize::from(linked_seconds == 0.0);
    network.add_node(|config| config.unix_time_origin = GENESIS_TIME - Duration::from_secs(15));
    network.engines[1].set_unix_time_origin(GENESIS_TIME);
    network.run_for(linked_seconds);
    network.partition_index = 1;
    network.run_for(isolated_seconds);
    let height = network.get_status(1).certified_height;
    network.partition_index = 0;
    network.run_for(10.0);
    network.get_status(1).certified_height - height
}

#[test]
fn later_certificate_confirms_the_correction_of_a_clock() {
    assert_eq!(count_certificates_after_isolation(10.0, 22.0), 0);
}

#[test]
fn trust_expires_after_a_clock_correction_that_no_certificate_confirms() {
    assert_eq!(count_certificates_after_isolation(0.0, 7.0), 0);
}
