//! Delays and drops one node's peer traffic, as the plan's sites, lags and partitions say.
//!
//! Site latency is applied on sending, where a broadcast costs one wake-up per site and not one per
//! receiver. A lag is applied on receiving, so that it belongs to the lagging node.

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    ops::Range,
    time::Duration,
};

use pawl_adversary::is_mined_for_group;
use pawl_engine::{ConnectionId, DagMessage, Input, LinkMessage, Message, Output};

use crate::{
    hosts::Hosts,
    measurement::counter::{DELAYED_MESSAGES, DROPPED_FRAMES},
    scenario::{Action, Lag, Plan, TrafficClass},
};

/// How long a dial across a partition takes to fail.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Round trips of the TCP and TLS handshakes.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;

/// What leaves the shaper: an input for the node, or an output for the host.
#[derive(Debug)]
pub enum Delivery {
    Input(Input),
    Output(Output),
}

struct PartitionRule {
    fault_index: usize,
    interval: Range<Duration>,
    /// Sorted indexes of the nodes on the other side.
    peers: Vec<usize>,
    drops_sent: bool,
    drops_received: bool,
}

struct LagRule {
    fault_index: usize,
    interval: Range<Duration>,
    /// Sorted indexes of the senders whose messages lag. Empty if those of all do.
    peers: Vec<usize>,
    traffic: TrafficClass,
    favored_group: Option<usize>,
    /// This node's constant part.
    delay: Duration,
    jitter: Duration,
}

#[derive(Default)]
struct Link {
    /// Known from the dialed address, or else from the peer's `Hello`.
    peer_index: Option<usize>,
    /// Per [`MessageClass`], the release time of the newest lagged frame, which later ones follow.
    last_release: [Duration; 3],
}

#[derive(Clone, Copy, PartialEq)]
enum MessageClass {
    Block,
    Vote,
    Other,
}

pub struct Shaper {
    hosts: Hosts,
    base_port: u16,
    /// Differs between nodes, so that their jitter is independent.
    seed: u64,
    node_sites: Vec<u8>,
    /// One-way latency from this node to each site.
    site_latencies: Vec<Duration>,
    partitions: Vec<PartitionRule>,
    lags: Vec<LagRule>,
    links: HashMap<ConnectionId, Link>,
    /// By release time, then by arrival. Holds at most the traffic of the longest delay.
    queue: BTreeMap<(Duration, u64), Delivery>,
    sequence: u64,
    /// By fault index and counter, what was dropped or delayed since the last `take_counts`.
    counts: BTreeMap<(usize, &'static str), u64>,
}

fn classify_message(message: &Message) -> MessageClass {
    match message {
        Message::Voter(_)
        | Message::Heartbeat(_)
        | Message::Certificate(_)
        | Message::Certificates { .. } => MessageClass::Vote,
        Message::Chain(DagMessage::Announce(_))
        | Message::Link(LinkMessage::Status(_))
        | Message::Chain(DagMessage::Response { .. }) => MessageClass::Block,
        _ => MessageClass::Other,
    }
}

/// Maps two values to a uniform number in [0, 1), with the SplitMix64 finalizer.
pub fn hash_to_fraction(seed: u64, key: u64) -> f64 {
    let mut value = seed.wrapping_add(key.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    ((value ^ (value >> 31)) >> 11) as f64 / (1u64 << 53) as f64
}

impl LagRule {
    /// Returns whether `message` is exempt from every lag, and so passes earlier ones of its class.
    fn lets_overtake(&self, message: &Message) -> bool {
        match message {
            Message::Chain(DagMessage::Announce(announcement)) => self
                .favored_group
                .is_some_and(|group| is_mined_for_group(&announcement.header, group)),
            Message::Chain(DagMessage::Response { .. }) => {
                self.traffic == TrafficClass::Announcements
            }
            _ => false,
        }
    }

    fn applies_to(&self, now: Duration, peer_index: Option<usize>, class: MessageClass) -> bool {
        let is_listed = peer_index.is_some_and(|index| self.peers.binary_search(&index).is_ok());
        self.interval.contains(&now)
            && (is_listed || self.peers.is_empty())
            && match self.traffic {
                TrafficClass::All => true,
                TrafficClass::Blocks | TrafficClass::Announcements => class == MessageClass::Block,
                TrafficClass::Votes => class == MessageClass::Vote,
            }
    }
}

impl Shaper {
    /// All times of the shaper are Unix times.
    pub fn new(plan: &Plan, node_index: usize) -> Self {
        let seed =
            pawl_certificate::hash_value("pawl/test-lag", &(plan.settings.seed, node_index as u64));
        let seed = u64::from_le_bytes(*seed.0.first_chunk().expect("32 exceeds 8"));
        let (mut partitions, mut lags) = (Vec::new(), Vec::new());
        for (fault_index, fault) in plan.faults.iter().enumerate() {
            let interval = plan.get_interval(fault);
            let is_target = fault.nodes.contains(&node_index);
            match plan.get_action(fault) {
                Action::Partition { one_way, .. }
                    if is_target || fault.other_nodes.contains(&node_index) =>
                {
                    partitions.push(PartitionRule {
                        fault_index,
                        interval,
                        peers: if is_target { &fault.other_nodes } else { &fault.nodes }.clone(),
                        drops_sent: is_target || !one_way,
                        drops_received: !is_target || !one_way,
                    });
                }
                &Action::Lag(Lag { traffic, favored_group, delay, spread, jitter, .. })
                    if is_target =>
                {
                    let delay = delay + spread.mul_f64(hash_to_fraction(seed, 0));
                    let peers = fault.other_nodes.clone();
                    lags.push(LagRule {
                        fault_index,
                        interval,
                        peers,
                        traffic,
                        favored_group,
                        delay,
                        jitter,
                    });
                }
                _ => {}
            }
        }
        let own_site = usize::from(plan.nodes[node_index].site_index);
        let round_trips_ms =
            plan.get_scenario().sites.round_trips_ms.get(own_site).into_iter().flatten();
        Self {
            hosts: plan.settings.hosts.clone(),
            base_port: plan.settings.base_port,
            seed,
            node_sites: plan.nodes.iter().map(|node| node.site_index).collect(),
            site_latencies: round_trips_ms
                .map(|&ms| Duration::from_millis(ms.into()) / 2)
                .collect(),
            partitions,
            lags,
            links: HashMap::new(),
            queue: BTreeMap::new(),
            sequence: 0,
            counts: BTreeMap::new(),
        }
    }

    /// Takes an input from the host.
    pub fn push_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Received { connection, messages } => {
                return self.push_received_frame(now, connection, messages);
            }
            Input::Connected { connection, address, is_outbound, .. } => {
                let peer_index = self.find_node(address).filter(|_| is_outbound);
                self.links.insert(connection, Link { peer_index, ..Link::default() });
            }
            Input::Disconnected { connection } => drop(self.links.remove(&connection)),
            Input::DialFailed { .. } | Input::Timer | Input::Completed(_) => {}
        }
        self.schedule_delivery(now, Delivery::Input(input));
    }

    /// Takes an output from the node.
    pub fn push_output(&mut self, now: Duration, output: Output) {
        let latency = match &output {
            Output::Send { connection, .. } => {
                let peer_index = self.links.get(connection).and_then(|link| link.peer_index);
                if self.drop_frame(now, peer_index, |rule| rule.drops_sent) {
                    return;
                }
                self.get_latency(peer_index)
            }
            &Output::Dial { address } => {
                let peer_index = self.find_node(address);
                if self.drop_frame(now, peer_index, |_| true) {
                    let failure = Delivery::Input(Input::DialFailed { address });
                    return self.schedule_delivery(now + DIAL_TIMEOUT, failure);
                }
                self.get_latency(peer_index) * 2 * HANDSHAKE_ROUND_TRIPS
            }
            // The same latency keeps it behind the frames that were sent before it.
            Output::Disconnect { connection, .. } => {
                let link = self.links.remove(connection);
                self.get_latency(link.and_then(|link| link.peer_index))
            }
            Output::Event(_) | Output::Job(_) => Duration::ZERO,
        };
        self.schedule_delivery(now + latency, Delivery::Output(output));
    }

    /// Returns the next input or output that is due.
    pub fn pop_delivery(&mut self, now: Duration) -> Option<Delivery> {
        let entry = self.queue.first_entry().filter(|entry| entry.key().0 <= now)?;
        Some(entry.remove())
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.queue.first_key_value().map(|(&(release_time, _), _)| release_time)
    }

    pub fn take_counts(&mut self) -> BTreeMap<(usize, &'static str), u64> {
        std::mem::take(&mut self.counts)
    }

    fn find_node(&self, address: SocketAddr) -> Option<usize> {
        self.hosts.find_node(address, self.base_port).filter(|&index| index < self.node_sites.len())
    }

    fn get_latency(&self, peer_index: Option<usize>) -> Duration {
        let site_index = peer_index.map(|index| usize::from(self.node_sites[index]));
        site_index.and_then(|index| self.site_latencies.get(index).copied()).unwrap_or_default()
    }

    fn schedule_delivery(&mut self, release_time: Duration, delivery: Delivery) {
        self.sequence += 1;
        self.queue.insert((release_time, self.sequence), delivery);
    }

    /// Returns whether a partition drops the frame, and counts it if so.
    fn drop_frame(
        &mut self,
        now: Duration,
        peer_index: Option<usize>,
        matches_direction: fn(&PartitionRule) -> bool,
    ) -> bool {
        let rule = self.partitions.iter().find(|rule| {
            rule.interval.contains(&now)
                && matches_direction(rule)
                && peer_index.is_some_and(|index| rule.peers.binary_search(&index).is_ok())
        });
        rule.map(|rule| *self.counts.entry((rule.fault_index, DROPPED_FRAMES)).or_default() += 1)
            .is_some()
    }

    fn push_received_frame(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        messages: Vec<Message>,
    ) {
        let hello_index = messages.iter().find_map(|message| match message {
            Message::Link(LinkMessage::Hello(hello)) => self.find_node(hello.advertised_address),
            _ => None,
        });
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.peer_index = link.peer_index.or(hello_index);
        let peer_index = link.peer_index;
        if self.drop_frame(now, peer_index, |rule| rule.drops_received) {
            return;
        }
        if self.lags.is_empty() {
            let input = Input::Received { connection, messages };
            return self.schedule_delivery(now, Delivery::Input(input));
        }
        let mut frames = BTreeMap::<_, Vec<_>>::new();
        for message in messages {
            let release_time = self.compute_release_time(now, connection, &message);
            frames.entry(release_time).or_default().push(message);
        }
        for (release_time, messages) in frames {
            let input = Input::Received { connection, messages };
            self.schedule_delivery(release_time, Delivery::Input(input));
        }
    }

    fn compute_release_time(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        message: &Message,
    ) -> Duration {
        if self.lags.iter().any(|rule| rule.lets_overtake(message)) {
            return now;
        }
        let class = classify_message(message);
        // All copies of a block get the same jitter, or the fastest of them would cancel it.
        let jitter_key = match message {
            Message::Chain(DagMessage::Announce(announcement)) => {
                announcement.header.timestamp_ms ^ announcement.header.nonce.rotate_left(32)
            }
            _ => self.sequence + 1,
        };
        let link = self.links.get_mut(&connection).expect("the caller found the link");
        let mut release_time = now;
        for rule in self.lags.iter().filter(|rule| rule.applies_to(now, link.peer_index, class)) {
            release_time +=
                rule.delay + rule.jitter.mul_f64(hash_to_fraction(self.seed, jitter_key));
            *self.counts.entry((rule.fault_index, DELAYED_MESSAGES)).or_default() += 1;
        }
        let last_release = &mut link.last_release[class as usize];
        *last_release = release_time.max(*last_release);
        *last_release
    }
}

#[cfg(test)]
mod tests;
