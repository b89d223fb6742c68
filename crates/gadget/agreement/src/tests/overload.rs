//! The work that 300 members do while rounds stall, counted in messages and pairings.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use pawl_adversary::{FakeScheme, FakeSecretKey};
use pawl_certificate::{PublicKey, Signature, SignatureScheme};

use super::{agreement::corrupt_third, fixtures::*, network::Network};
use crate::latency::LatencyEstimate;

const MEMBER_COUNT: usize = 300;

#[derive(Default)]
struct CountingScheme {
    pairing_count: AtomicUsize,
}

impl SignatureScheme for CountingScheme {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        FakeScheme.verify_aggregate(keys, message, signature)
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        FakeScheme.aggregate_signatures(signatures)
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        FakeScheme.verify_possession(key, proof)
    }
}

#[test]
fn stall_with_a_malicious_third_costs_linear_messages_and_pairings() {
    let scheme = Arc::new(CountingScheme::default());
    let create_key = |index| Arc::new(FakeSecretKey::from_index(index as u64)) as _;
    let signers = Signers::with_keys(&[1; MEMBER_COUNT], 100_000, scheme.clone(), create_key);
    let mut network = Network::new(signers, 1);
    network.expect_checkpoints(2, to_seconds(10));
    // One message from each member to all others takes 3 s, longer than the retransmit interval.
    network.message_cost = to_seconds(3) / MEMBER_COUNT.pow(2) as u32;
    corrupt_third(&mut network);
    network.statistics.message_count = 0;
    scheme.pairing_count.store(0, Ordering::Relaxed);

    let stall_seconds = 10;
    network.partitioned = (200..MEMBER_COUNT).collect();
    network.run_for(to_seconds(stall_seconds as u64));
    let message_rate = network.statistics.message_count / MEMBER_COUNT / stall_seconds;
    network.partitioned.clear();
    network.expect_checkpoints(5, to_seconds(15));
    let pairing_count = scheme.pairing_count.load(Ordering::Relaxed) / MEMBER_COUNT;
    assert!(message_rate <= 50, "{message_rate} messages per member and second");
    assert!(pairing_count <= 60, "{pairing_count} pairings per member");
}

#[test]
fn slow_quorums_count_only_as_far_as_the_links_are_slow() {
    let mut latency = LatencyEstimate::default();
    (0..5).for_each(|_| latency.add_sample(to_seconds(5)));
    latency.set_ping_time(to_millis(20));
    assert_eq!((latency.is_slow(), latency.compute_timeout(0)), (false, to_seconds(2)));
    latency.set_ping_time(to_seconds(2));
    assert_eq!((latency.is_slow(), latency.compute_timeout(0)), (true, to_millis(15_200)));
}

/// The committee is too large for a retransmission to reach all members.
#[test]
fn large_committee_resumes_within_five_seconds_of_any_pause() {
    for seed in 0..12 {
        let mut network = Network::with_equal_seats(60, seed);
        network.jitter = to_millis(30);
        network.run_for(to_millis(3000 + 137 * seed));
        match seed % 3 {
            0 => network.stop_nodes(36..60),
            1 => network.partitioned = (0..30).collect(),
            _ => network.loss_rate = 1.0,
        }
        network.run_for(to_seconds([3, 8, 20, 60][seed as usize % 4]));
        (network.partitioned, network.loss_rate) = (Default::default(), 0.0);
        network.start_nodes(network.stopped.clone());
        network.expect_checkpoints(2, to_seconds(5));
    }
}
