//! The boundaries of rule R5, on one node's `Leases`.

use std::time::Duration;

use pawl_certificate::{Committee, CommitteeRecord, Hash, Member, PublicKey};
use pawl_peers::{ConnectionId, lease::*};

const SEATS: [u32; 3] = [198, 1, 101];

fn get_key(index: u8) -> PublicKey {
    PublicKey([index; 48])
}

/// A node with one link per member, whose connection id is the member's index.
struct Node {
    leases: Leases,
    committee: Committee,
    now: Duration,
}

impl Node {
    fn new(now: Duration) -> Self {
        let members =
            (0..).zip(SEATS).map(|(index, seats)| Member { public_key: get_key(index), seats });
        let holders = (0..).zip(SEATS).flat_map(|(index, seats)| vec![index; seats as usize]);
        let record = CommitteeRecord {
            version: 1,
            chain_id: Hash::ZERO,
            term: 0,
            first_height: 1,
            last_height: 100,
            members: members.collect(),
            seat_holders: holders.collect(),
            cohort_size: 300,
            seed: Hash::ZERO,
            stake_table_hash: Hash::ZERO,
            ..CommitteeRecord::default()
        };
        let mut leases = Leases::default();
        (0..3).for_each(|index| leases.add_link(ConnectionId(index)));
        Self { leases, committee: Committee::new(record).unwrap(), now }
    }

    fn receive_attestation(&mut self, index: u8, age: Duration, height: u64) {
        let sent_at_ms = (self.now - age).as_millis() as u64;
        let echo = Some(Echo { sent_at_ms, attested_height: Some(height) });
        let message = LeaseMessage { echo, ..LeaseMessage::default() };
        self.leases.handle_message(
            self.now,
            ConnectionId(index.into()),
            Some(get_key(index)),
            &message,
        );
    }

    fn compute_age(&mut self, executed_height: u64) -> Option<Duration> {
        let Self { leases, committee, now } = self;
        leases.advance(&LeaseContext { now: *now, executed_height, committee, attestation: None });
        leases.get_age(*now)
    }
}

#[test]
fn lease_needs_199_seats_and_has_the_age_of_the_oldest_required_attestation() {
    let mut node = Node::new(Duration::from_secs(60));
    for _ in 0..2 {
        node.receive_attestation(0, Duration::ZERO, 0);
        assert_eq!(node.compute_age(0), None);
    }
    node.receive_attestation(2, Duration::from_secs(3), 0);
    node.receive_attestation(1, Duration::from_secs(2), 0);
    assert_eq!(node.compute_age(0), Some(Duration::from_secs(2)));
}

#[test]
fn own_key_gives_a_lease_only_if_it_is_in_every_quorum() {
    for (index, height, expected) in [(1, 0, None), (2, 1, None), (2, 0, Some(Duration::ZERO))] {
        let Node { mut leases, committee, now } = Node::new(Duration::from_secs(60));
        let (committee, attestation) = (&committee, Some((get_key(index), height)));
        leases.advance(&LeaseContext { now, executed_height: 0, committee, attestation });
        assert_eq!(leases.get_age(now), expected, "key {index} at height {height}");
    }
}

#[test]
fn attestation_counts_once_its_height_is_executed() {
    let mut node = Node::new(Duration::from_secs(60));
    for index in 0..2 {
        node.receive_attestation(index, Duration::from_secs(2), 1);
        node.receive_attestation(index, Duration::from_secs(1), 2);
    }
    let ages = [0, 1, 2].map(|height| node.compute_age(height).map(|age| age.as_secs()));
    assert_eq!(ages, [None, Some(2), Some(1)]);
}

#[test]
fn no_delay_or_clock_offset_makes_an_attestation_newer() {
    let (link, attestation) = (ConnectionId(2), Some((get_key(2), 0)));
    // The delay of the receiver's clock reading, the time until the attestation, and its frame's delay.
    for intervals in [[0, 0, 0], [9, 0, 0], [0, 9, 0], [0, 0, 9]] {
        for clock_rate in [0.96, 1.0, 1.04] {
            let [reading_delay, hold_time, frame_delay] = intervals.map(Duration::from_secs);
            let mut sender = Node::new(Duration::from_secs(7000));
            let mut receiver = Node::new(Duration::from_secs(60));
            let reading = receiver.leases.create_message(receiver.now, link).unwrap();
            sender.leases.handle_message(sender.now, link, None, &reading);
            let (now, committee) = (sender.now + hold_time.mul_f64(clock_rate), &sender.committee);
            sender.leases.advance(&LeaseContext {
                now,
                executed_height: 0,
                committee,
                attestation,
            });
            let message = sender.leases.create_message(now, link).unwrap();
            receiver.now += reading_delay + hold_time + frame_delay;
            receiver.leases.handle_message(receiver.now, link, Some(get_key(2)), &message);
            receiver.receive_attestation(0, Duration::ZERO, 0);
            let age = receiver.compute_age(0).unwrap();
            let max_age = frame_delay + reading_delay + hold_time / 10;
            assert!((frame_delay..=max_age).contains(&age), "{intervals:?}, {clock_rate}: {age:?}");
        }
    }
}
