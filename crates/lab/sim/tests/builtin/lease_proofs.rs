//! Signed leases in a committee of which no node's two member links hold two thirds (rule R5).

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_certificate::{Hash, Signature, SignerSet};
use pawl_engine::{LeaseAnswer, LeaseProof, LeaseProofMessage, Message};
use pawl_sim::{Action, BuiltinChain, Config, NodeConfig, Partition, SimulatedChain, Simulation};

const SIGNER_COUNT: usize = 30;
const NODE_COUNT: usize = 40;
const WIDE_NODE_COUNT: usize = 90;
const CROWDED_NODE_COUNT: usize = 100;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

fn start_simulation(block_rate: f64) -> Simulation {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(2));
    config.nodes.resize(NODE_COUNT, NodeConfig::create_observer());
    config.nodes.iter_mut().for_each(|node| node.block_rate = block_rate / NODE_COUNT as f64);
    (config.traffic.deposits_per_second, config.parameters.term_length) = (0.0, 3600);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(20));
    simulation
}

#[track_caller]
fn expect_current_for(simulation: &mut Simulation, nodes: &[usize], duration_s: u32) {
    for _ in 0..10 * duration_s {
        simulation.run_for(SAMPLE_INTERVAL);
        for &node in nodes {
            let status = simulation.query_status(node).unwrap();
            let time = simulation.get_time();
            assert!(status.is_current(), "node {node} at {time:?}: {}", status.reason);
        }
    }
}

/// Returns the nodes that ask for signatures within the next 4 s.
fn list_collectors(simulation: &mut Simulation) -> Vec<usize> {
    let collectors = Arc::new(Mutex::new(BTreeSet::new()));
    let senders = collectors.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
        if matches!(message, Message::LeaseProof(LeaseProofMessage::Sign { .. })) {
            senders.lock().unwrap().insert(sender);
        }
        Some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(4));
    simulation.set_frame_filter(None);
    Vec::from_iter(collectors.lock().unwrap().iter().copied())
}

fn list_nodes_except(excluded: &[usize]) -> Vec<usize> {
    (0..NODE_COUNT).filter(|node| !excluded.contains(node)).collect()
}

#[test]
fn no_lease_ends_when_collectors_withhold_their_answers_and_the_members_share_the_next() {
    // A pause of the fault ends the hedges for answers that have been withheld.
    for (block_rate, pause_s) in [(0.0, 2), (2.0, 2), (0.0, 0), (2.0, 0)] {
        let (mut simulation, mut faulty_nodes) = (start_simulation(block_rate), Vec::new());
        for _ in 0..3 {
            simulation.set_frame_filter(None);
            expect_current_for(&mut simulation, &list_nodes_except(&faulty_nodes), pause_s);
            let mut collectors = list_collectors(&mut simulation);
            collectors.retain(|node| !faulty_nodes.contains(node));
            // Only some members may have found a collector overdue, so they can differ.
            assert!((1..=2).contains(&collectors.len()), "{block_rate}: {collectors:?}");
            faulty_nodes.extend(collectors);
            let senders = faulty_nodes.clone();
            simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
                let is_answer =
                    matches!(message, Message::LeaseProof(LeaseProofMessage::Answer(_)));
                (!is_answer || !senders.contains(&sender)).then_some(Duration::ZERO)
            })));
            expect_current_for(&mut simulation, &list_nodes_except(&faulty_nodes), 15);
        }
    }
}

/// Each of the 10 members, which come last, has about 11 links for 90 nodes that each dial two members.
fn start_crowded_simulation(seed: u64) -> Simulation {
    let mut config = Config::with_equal_signers(10, Duration::from_secs(2));
    config.nodes.resize(CROWDED_NODE_COUNT, NodeConfig::create_observer());
    config.nodes.reverse();
    config.nodes.iter_mut().for_each(|node| node.block_rate = 2.0 / CROWDED_NODE_COUNT as f64);
    (config.traffic.deposits_per_second, config.parameters.term_length) = (0.0, 3600);
    (config.seed, config.max_link_count) = (seed, Some(24));
    config.site_delays = vec![vec![Duration::from_millis(60)]];
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(20));
    simulation
}

#[test]
fn no_lease_ends_when_the_members_lack_links_for_all_nodes() {
    for seed in 0..2 {
        let nodes = Vec::from_iter(0..CROWDED_NODE_COUNT);
        expect_current_for(&mut start_crowded_simulation(seed), &nodes, 30);
    }
}

/// The nodes in `NODES` get no certificate, and no message from a bootstrap node or a member.
#[test]
fn status_does_not_report_the_unverified_height_of_an_untrusted_peer() {
    const NODES: Range<usize> = 20..30;
    let mut simulation = start_crowded_simulation(0);
    let answer_count = Arc::new(Mutex::new(0));
    let count = answer_count.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
        if NODES.contains(&receiver) {
            match message {
                _ if !(3..CROWDED_NODE_COUNT - 10).contains(&sender) => return None,
                Message::Certificate(_) | Message::Certificates { .. } => return None,
                Message::LeaseProof(LeaseProofMessage::Answer(_)) => *count.lock().unwrap() += 1,
                _ => {}
            }
        }
        Some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(10));
    *answer_count.lock().unwrap() = 0;
    simulation.run_for(Duration::from_secs(3));
    assert!(*answer_count.lock().unwrap() > 0, "no untrusted peer has sent a proof");
    for node in NODES {
        let reason = simulation.query_status(node).unwrap().reason;
        assert!(!reason.contains("a peer is at checkpoint"), "node {node}: {reason}");
    }
}

#[test]
fn no_lease_ends_when_the_collector_hangs() {
    let mut simulation = start_simulation(2.0);
    let collectors = list_collectors(&mut simulation);
    simulation
        .apply_action(Action::Pause { node: collectors[0], duration: Duration::from_secs(60) });
    expect_current_for(&mut simulation, &list_nodes_except(&collectors), 15);
}

fn isolate_with_observers(simulation: &mut Simulation, signers: Range<usize>) -> Vec<usize> {
    let group = Vec::from_iter(signers.chain(SIGNER_COUNT..NODE_COUNT));
    simulation
        .apply_action(Action::SetPartition(Some(Partition::isolate_group(NODE_COUNT, &group))));
    group
}

#[test]
fn group_keeps_its_leases_with_200_seats_and_loses_them_with_190() {
    let mut simulation = start_simulation(0.0);
    let group = isolate_with_observers(&mut simulation, 0..20);
    // An observer must first find a member of its group.
    simulation.run_for(Duration::from_secs(60));
    expect_current_for(&mut simulation, &group, 20);
    let group = isolate_with_observers(&mut simulation, 0..19);
    simulation.run_for(Duration::from_millis(5100));
    for node in group {
        assert!(!simulation.query_status(node).unwrap().is_current(), "node {node}");
    }
}

#[test]
fn pause_of_two_seconds_of_every_signer_ends_no_lease_of_an_observer() {
    let mut simulation = start_simulation(2.0);
    for node in 0..SIGNER_COUNT {
        simulation.apply_action(Action::Pause { node, duration: Duration::from_secs(2) });
    }
    expect_current_for(&mut simulation, &Vec::from_iter(SIGNER_COUNT..NODE_COUNT), 10);
}

/// Messages take 100 ms, and `wrong_clock_count` nodes have a wrong wall clock. The signers come last.
fn start_wide_simulation(seed: u64, wrong_clock_count: usize) -> Simulation {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(2));
    config.nodes.resize(WIDE_NODE_COUNT, NodeConfig::create_observer());
    // The bootstrap nodes are then observers.
    config.nodes.reverse();
    config.nodes.iter_mut().for_each(|node| node.block_rate = 2.0 / WIDE_NODE_COUNT as f64);
    (config.traffic.deposits_per_second, config.parameters.term_length) = (0.0, 3600);
    (config.seed, config.site_delays) = (seed, vec![vec![Duration::from_millis(100)]]);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(1));
    for node in 0..wrong_clock_count {
        let origin = BuiltinChain::START_TIME + Duration::from_millis(137 * node as u64 % 2000);
        simulation.apply_action(Action::SetWallClock { node, origin });
    }
    simulation.run_for(Duration::from_secs(20));
    simulation
}

/// The distinct hashes that collectors have asked to be signed, and that members have sent to collectors.
#[derive(Default)]
struct RequestedHashes {
    roots: BTreeSet<Hash>,
    batches: BTreeSet<Hash>,
}

/// `select_delay` takes the sender and the receiver, and returns `None` to drop the message.
fn record_hashes(
    simulation: &mut Simulation,
    select_delay: impl Fn(usize, usize, &LeaseProofMessage) -> Option<Duration> + Send + 'static,
) -> Arc<Mutex<RequestedHashes>> {
    let hashes = Arc::new(Mutex::new(RequestedHashes::default()));
    let sent_hashes = hashes.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
        let Message::LeaseProof(message) = message else { return Some(Duration::ZERO) };
        match message {
            LeaseProofMessage::Sign { root, .. } => sent_hashes.lock().unwrap().roots.insert(*root),
            LeaseProofMessage::Collect { hash } => {
                sent_hashes.lock().unwrap().batches.insert(*hash)
            }
            _ => false,
        };
        select_delay(sender, receiver, message)
    })));
    hashes
}

/// Returns the rounds and the members' batches of 20 s, in which every node must stay current.
fn count_batches(seed: u64, wrong_clock_count: usize) -> [usize; 2] {
    let mut simulation = start_wide_simulation(seed, wrong_clock_count);
    let hashes = record_hashes(&mut simulation, |_, _, _| Some(Duration::ZERO));
    expect_current_for(&mut simulation, &Vec::from_iter(0..WIDE_NODE_COUNT), 20);
    let hashes = hashes.lock().unwrap();
    [hashes.roots.len(), hashes.batches.len()]
}

#[test]
fn slow_signatures_do_not_multiply_the_rounds() {
    for (seed, delay_ms) in (0..8).zip([1000, 1500, 3000, 6000].into_iter().cycle()) {
        let mut simulation = start_wide_simulation(seed, 0);
        let hashes = record_hashes(&mut simulation, move |_, _, message| {
            let is_share = matches!(message, LeaseProofMessage::Share { .. });
            Some(Duration::from_millis(delay_ms) * u32::from(is_share))
        });
        simulation.run_for(Duration::from_secs(30));
        let round_count = hashes.lock().unwrap().roots.len();
        assert!(round_count <= 75, "seed {seed}: {round_count} rounds in 30 s");
        simulation.set_frame_filter(None);
        simulation.run_for(Duration::from_secs(6));
        expect_current_for(&mut simulation, &Vec::from_iter(0..WIDE_NODE_COUNT), 6);
    }
}

/// Every third member answers each request for a round at once, with a proof that nobody has signed.
#[test]
fn forged_answers_do_not_end_the_backoff_of_slow_signatures() {
    for seed in 0..4 {
        let mut simulation = start_wide_simulation(seed, 0);
        let requests = Arc::new(Mutex::new(Vec::new()));
        let sent_requests = requests.clone();
        let hashes = record_hashes(&mut simulation, move |sender, receiver, message| {
            if let (LeaseProofMessage::Collect { hash }, 0) = (message, receiver % 3) {
                sent_requests.lock().unwrap().push((sender, receiver, *hash));
            }
            let is_share = matches!(message, LeaseProofMessage::Share { .. });
            Some(Duration::from_secs(3) * u32::from(is_share))
        });
        let (signers, signature) = (SignerSet::default(), Signature::ZERO);
        let proof = LeaseProof { term: 0, height: 0, signers, signature };
        for _ in 0..300 {
            simulation.run_for(SAMPLE_INTERVAL);
            let requests = std::mem::take(&mut *requests.lock().unwrap());
            for (member, collector, hash) in requests {
                let answer = LeaseAnswer { hash, path: Vec::new(), proof: proof.clone() };
                let message = Message::LeaseProof(LeaseProofMessage::Answer(answer.into()));
                simulation.originate_message(collector, member, &message);
            }
        }
        let round_count = hashes.lock().unwrap().roots.len();
        // A hedge for each batch would cause about 200.
        assert!(round_count <= 120, "seed {seed}: {round_count} rounds in 30 s");
    }
}

/// 33 of 100 members each ask node 0 for ten signatures a second.
#[test]
fn members_that_are_no_candidates_share_one_rate_of_signatures() {
    let mut config = Config::with_equal_signers(100, Duration::from_secs(180));
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(20));
    let share_count = Arc::new(Mutex::new(0));
    let count = share_count.clone();
    record_hashes(&mut simulation, move |sender, _, message| {
        let is_counted = sender == 0 && matches!(message, LeaseProofMessage::Share { .. });
        *count.lock().unwrap() += u32::from(is_counted);
        Some(Duration::ZERO)
    });
    for step_index in 0..50 {
        let mut root = Hash::ZERO;
        root.0[0] = step_index;
        let request = LeaseProofMessage::Sign { root, min_height: 0 };
        for member in 67..100 {
            simulation.originate_message(member, 0, &Message::LeaseProof(request.clone()));
        }
        simulation.run_for(SAMPLE_INTERVAL);
    }
    // About eight of them are among the first 24, and each of those gets 19.
    let share_count = *share_count.lock().unwrap();
    assert!((19..300).contains(&share_count), "{share_count} signatures in 5 s");
}

#[test]
fn no_lease_ends_when_the_collector_withholds_its_answers_from_a_third_of_the_members() {
    for seed in 0..8 {
        let mut simulation = start_wide_simulation(seed, 0);
        let collector = list_collectors(&mut simulation)[0];
        let hashes = record_hashes(&mut simulation, move |sender, receiver, message| {
            let is_answer = matches!(message, LeaseProofMessage::Answer(_));
            (!is_answer || sender != collector || receiver % 3 > 0).then_some(Duration::ZERO)
        });
        expect_current_for(&mut simulation, &Vec::from_iter(0..WIDE_NODE_COUNT), 20);
        let round_count = hashes.lock().unwrap().roots.len();
        // 14 suffice without a fault. The members that get no answer ask further collectors.
        assert!(round_count <= 55, "seed {seed}: {round_count} rounds in 20 s");
    }
}

#[test]
fn members_without_recent_heartbeats_start_no_round() {
    let mut simulation = start_simulation(2.0);
    let collectors = Arc::new(Mutex::new(BTreeSet::new()));
    let senders = collectors.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
        if matches!(message, Message::LeaseProof(LeaseProofMessage::Sign { .. })) {
            senders.lock().unwrap().insert(sender);
        }
        (!matches!(message, Message::Heartbeat(_)) || receiver >= 9).then_some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(6));
    collectors.lock().unwrap().clear();
    simulation.run_for(Duration::from_secs(10));
    let collectors = collectors.lock().unwrap();
    assert!(collectors.first().is_some_and(|node| *node >= 9), "{collectors:?}");
}

/// Each answer arrives just before that of the hedge, or just after it.
#[test]
fn no_lease_ends_when_the_collector_delays_each_answer_longer() {
    for seed in 0..4 {
        let mut simulation = start_wide_simulation(seed, 0);
        let (collector, start) = (list_collectors(&mut simulation)[0], simulation.get_time());
        simulation.set_frame_filter(Some(Box::new(move |now, sender, _, message| {
            let is_answer = matches!(message, Message::LeaseProof(LeaseProofMessage::Answer(_)));
            let delays_ms = [600, 1700, 3900, 9000];
            let delay_ms = delays_ms[(now - start).as_secs() as usize / 2 % 4] + 200 * seed;
            Some(Duration::from_millis(delay_ms) * u32::from(is_answer && sender == collector))
        })));
        let nodes = Vec::from_iter((0..WIDE_NODE_COUNT).filter(|node| *node != collector));
        expect_current_for(&mut simulation, &nodes, 20);
    }
}

#[test]
fn one_round_of_signatures_per_period_serves_all_nodes() {
    for seed in 0..8 {
        let [round_count, batch_count] = count_batches(seed, 0);
        assert!(round_count <= 14, "seed {seed}: {round_count} rounds in 20 s");
        assert!(batch_count <= 11 * SIGNER_COUNT, "seed {seed}: {batch_count} batches in 20 s");
    }
}

#[test]
fn wrong_wall_clocks_end_no_lease() {
    for seed in 0..4 {
        let [round_count, _] = count_batches(seed, 90);
        assert!(round_count <= 51, "seed {seed}: {round_count} rounds in 20 s");
    }
}

/// A proof then needs every other member, and a checkpoint can divide their shares between two heights.
#[test]
fn no_lease_ends_while_90_seats_send_no_share() {
    for seed in 0..4 {
        let mut simulation = start_wide_simulation(seed, 0);
        let hashes = record_hashes(&mut simulation, |sender, receiver, message| match message {
            LeaseProofMessage::Share { .. } if sender >= WIDE_NODE_COUNT - 9 => None,
            // Half of the members are asked later than the others.
            LeaseProofMessage::Sign { .. } => {
                Some(Duration::from_millis(150) * (receiver % 2) as u32)
            }
            _ => Some(Duration::ZERO),
        });
        expect_current_for(&mut simulation, &Vec::from_iter(0..WIDE_NODE_COUNT), 30);
        let round_count = hashes.lock().unwrap().roots.len();
        assert!(round_count <= 45, "seed {seed}: {round_count} rounds in 30 s");
    }
}

/// An observer sends each member that it has a link to ten requests a second.
#[test]
fn requests_of_a_node_without_stake_cause_at_most_one_round_a_second() {
    let mut simulation = start_simulation(0.0);
    let hashes = record_hashes(&mut simulation, |_, _, _| Some(Duration::ZERO));
    for step_index in 0..200 {
        let request = LeaseProofMessage::Request { hash: Hash([step_index; 32]), hop_count: 0 };
        for member in 0..SIGNER_COUNT {
            simulation.originate_message(
                SIGNER_COUNT,
                member,
                &Message::LeaseProof(request.clone()),
            );
        }
        simulation.run_for(SAMPLE_INTERVAL);
    }
    let round_count = hashes.lock().unwrap().roots.len();
    assert!((15..=21).contains(&round_count), "{round_count} rounds in 20 s");
}

#[test]
fn observer_stays_current_over_a_link_with_a_round_trip_of_up_to_3000_ms() {
    for (seed, round_trip_ms) in [(0, 800), (4, 2400), (6, 3000)] {
        let mut simulation = start_wide_simulation(seed, 0);
        // The other 100 ms of each way are the network's.
        let lag = Duration::from_millis(round_trip_ms / 2 - 100);
        simulation.apply_action(Action::SetNodeLag { node: 10, lag });
        simulation.run_for(Duration::from_secs(25));
        expect_current_for(&mut simulation, &[10], 30);
    }
}

/// Half of the signers hang. A pause ends the others' leases, but they miss no block.
#[test]
fn signers_are_ready_soon_after_a_pause_that_they_were_connected_in() {
    let mut config = Config::with_equal_signers(6, Duration::from_secs(60));
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(70));
    for node in 3..6 {
        simulation.apply_action(Action::Pause { node, duration: Duration::from_secs(20) });
    }
    simulation.run_for(Duration::from_secs(19));
    assert!(!simulation.query_status(0).unwrap().is_current());
    simulation.run_for(Duration::from_secs(11));
    for node in 0..3 {
        let signer = simulation.query_status(node).unwrap().signer.unwrap();
        assert!(signer.is_ready, "node {node}: {:?}", signer.reason);
    }
}
