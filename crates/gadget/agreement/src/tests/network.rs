//! A seeded network of nodes, which checks the safety promises on every output.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    rc::Rc,
    time::Duration,
};

use pawl_certificate::{Certificate, DoubleSignEvidence, Hash, PublicKey};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{fixtures::*, toy_chain::ToyChain};
use crate::*;

/// Replaces or drops a message from a sender to a recipient.
pub type Rewrite = Box<dyn Fn(&Signers, usize, usize, VoterMessage) -> Option<VoterMessage>>;

enum Event {
    Message {
        sender: usize,
        recipient: usize,
        message: Rc<VoterMessage>,
    },
    /// All certificates up to `height`.
    Certificates {
        recipient: usize,
        height: u64,
    },
    Timer {
        index: usize,
    },
    /// The host of process `start_count` of node `index` carries out a request.
    Request {
        index: usize,
        start_count: u64,
        request: Box<VoterOutput>,
    },
    Completion {
        index: usize,
        start_count: u64,
        completion: Box<(RequestId, VoterCompletion)>,
    },
    /// The periodic repair that an engine's status messages provide.
    Synchronize,
}

#[derive(Default)]
pub struct Statistics {
    pub message_count: usize,
    pub timer_count: usize,
    /// For each block and node 0: the time from eligible without lag to final.
    pub waits: Vec<Duration>,
}

pub struct Network {
    pub signers: Signers,
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub delay: Duration,
    /// A further random delay per message, up to this.
    pub jitter: Duration,
    /// A further delay to and from each node.
    pub node_delays: Vec<Duration>,
    /// A further delay to each node. If set, each link also delivers in order.
    receive_delays: Option<Vec<Duration>>,
    last_arrivals: HashMap<(usize, usize), Duration>,
    /// The time that one processor, shared by all nodes, takes to deliver a message.
    pub message_cost: Duration,
    processor_free_at: Duration,
    /// The longest time that a host takes for a request.
    request_delay: Duration,
    pub completion_loss_rate: f64,
    /// When each node's guard has answered all requests.
    guard_free_times: Vec<Duration>,
    start_counts: Vec<u64>,
    pub loss_rate: f64,
    pub duplication_rate: f64,
    pub rewrite: Option<Rewrite>,
    /// Nodes whose certificates and accusations are dropped, and which may be accused.
    pub malicious: BTreeSet<usize>,
    pub stopped: BTreeSet<usize>,
    /// Nodes that exchange messages only among themselves, although all links stay up.
    pub partitioned: BTreeSet<usize>,
    pub eligible_times: Vec<Duration>,
    pub certificates: Vec<Certificate>,
    pub signatures: HashMap<(usize, VoteKind, u64, Option<u32>), Hash>,
    pub accused: BTreeSet<usize>,
    pub suspended: BTreeSet<PublicKey>,
    pub evidence: Vec<DoubleSignEvidence>,
    pub statistics: Statistics,
    indexes: HashMap<PublicKey, usize>,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    timers: Vec<Option<Duration>>,
}

impl Network {
    /// Starts all nodes, with 80 ms links and on average two new eligible blocks a second.
    pub fn new(signers: Signers, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut time = to_seconds(1);
        let draw_time = |_| {
            time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / 2.0);
            time
        };
        let eligible_times: Vec<_> = (0..4000).map(draw_time).collect();
        let chain = ToyChain { eligible_times: eligible_times.clone(), ..ToyChain::default() };
        let node_count = signers.keys.len();
        let mut network = Self {
            nodes: (0..node_count).map(|index| Node::new(&signers, index, chain.clone())).collect(),
            indexes: (0..node_count).map(|index| (signers.get_key(index), index)).collect(),
            signers,
            now: Duration::ZERO,
            random,
            delay: to_millis(80),
            jitter: Duration::ZERO,
            node_delays: vec![Duration::ZERO; node_count],
            receive_delays: None,
            last_arrivals: HashMap::new(),
            message_cost: Duration::ZERO,
            processor_free_at: Duration::ZERO,
            request_delay: Duration::ZERO,
            completion_loss_rate: 0.0,
            guard_free_times: vec![Duration::ZERO; node_count],
            start_counts: vec![0; node_count],
            loss_rate: 0.0,
            duplication_rate: 0.0,
            rewrite: None,
            malicious: BTreeSet::new(),
            stopped: (0..node_count).collect(),
            partitioned: BTreeSet::new(),
            eligible_times,
            certificates: Vec::new(),
            signatures: HashMap::new(),
            accused: BTreeSet::new(),
            suspended: BTreeSet::new(),
            evidence: Vec::new(),
            statistics: Statistics::default(),
            events: BTreeMap::new(),
            event_count: 0,
            timers: vec![None; node_count],
        };
        network.start_nodes(0..node_count);
        network.add_event(to_seconds(2), Event::Synchronize);
        network
    }

    /// Returns a network of `node_count` members with one seat each, and one long term.
    pub fn with_equal_seats(node_count: usize, seed: u64) -> Self {
        Self::new(Signers::new(&vec![1; node_count], 100_000), seed)
    }

    /// Makes each block eligible later: by up to half of `max_lag` per node, and as much per block.
    pub fn add_gossip_lag(&mut self, max_lag: Duration) {
        for node in &mut self.nodes {
            let draw_lag = |random: &mut ChaCha8Rng| max_lag.mul_f64(random.random_range(0.0..0.5));
            let (node_lag, mut latest) = (draw_lag(&mut self.random), Duration::ZERO);
            for time in &mut node.chain.eligible_times {
                latest = latest.max(*time + node_lag + draw_lag(&mut self.random));
                *time = latest;
            }
        }
    }

    /// Lags messages as the test network's shaper does: by a constant of up to half of `max_lag`
    /// per recipient, and as much again per message, without reordering a link.
    pub fn add_vote_lag(&mut self, max_lag: Duration) {
        self.jitter = max_lag / 2;
        let draw_delay = |_| self.jitter.mul_f64(self.random.random());
        self.receive_delays = Some((0..self.nodes.len()).map(draw_delay).collect());
    }

    /// Makes the requests that `is_deferred` selects take from half of `max_delay` to all of it.
    pub fn delay_requests(&mut self, max_delay: Duration, is_deferred: fn(&VoterOutput) -> bool) {
        self.request_delay = max_delay;
        self.nodes.iter_mut().for_each(|node| node.is_deferred = is_deferred);
    }

    pub fn stop_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        self.stopped.extend(indexes);
        for node in &mut self.nodes {
            for &index in &self.stopped {
                node.voter.set_reachable(self.signers.get_key(index), false);
            }
        }
        self.wake_nodes();
    }

    /// Starts or restarts nodes from their guards.
    pub fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let indexes: Vec<_> = indexes.into_iter().collect();
        for &index in &indexes {
            self.stopped.remove(&index);
            self.start_counts[index] += 1;
            self.nodes[index].chain.now = self.now;
            self.nodes[index].restart_voter(&self.signers);
        }
        for index in indexes {
            for other in (0..self.nodes.len()).filter(|other| !self.stopped.contains(other)) {
                self.nodes[index].voter.set_reachable(self.signers.get_key(other), true);
                self.nodes[other].voter.set_reachable(self.signers.get_key(index), true);
            }
        }
        self.wake_nodes();
    }

    fn wake_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            self.timers[index] = Some(self.now);
            self.add_event(self.now, Event::Timer { index });
        }
    }

    /// Delivers `message` at once, whatever the state of the network.
    pub fn inject_message(&mut self, sender: usize, recipient: usize, message: VoterMessage) {
        self.handle_event(Event::Message { sender, recipient, message: Rc::new(message) });
    }

    pub fn get_height(&self) -> u64 {
        self.certificates.len() as u64
    }

    pub fn get_state(&self, index: usize) -> VoterState {
        self.nodes[index].voter.get_status().state
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns whether `is_done` held within `timeout`.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + timeout;
        while !is_done(self) {
            let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) else {
                self.now = end;
                return false;
            };
            self.now = entry.key().0;
            let event = entry.remove();
            self.handle_event(event);
        }
        true
    }

    /// Panics unless `count` more checkpoints are certified within `timeout`.
    #[track_caller]
    pub fn expect_checkpoints(&mut self, count: u64, timeout: Duration) {
        let expected = self.get_height() + count;
        if !self.run_until(timeout, |network| network.get_height() >= expected) {
            let statuses: Vec<_> =
                self.nodes.iter().take(8).map(|node| node.voter.get_status()).collect();
            panic!(
                "height is {} at {:?}, expected {expected}: {statuses:?}",
                self.get_height(),
                self.now
            );
        }
    }

    /// Returns a percentile of the waits. A block that is not final counts with its wait so far.
    pub fn get_wait(&self, percentile: usize) -> Duration {
        let mut waits = self.statistics.waits.clone();
        let unfinalized = self.eligible_times[waits.len()..].iter();
        waits.extend(unfinalized.map_while(|time| self.now.checked_sub(*time)));
        waits.sort_unstable();
        waits[(waits.len() - 1) * percentile / 100]
    }

    fn add_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn transmit_event(&mut self, sender: usize, recipient: usize, event: Event) {
        let is_cut = self.partitioned.contains(&sender) != self.partitioned.contains(&recipient);
        if !is_cut && !self.random.random_bool(self.loss_rate) {
            let node_delay = self.node_delays[sender] + self.node_delays[recipient];
            let delay = self.delay + node_delay + self.jitter.mul_f64(self.random.random());
            self.processor_free_at = self.processor_free_at.max(self.now) + self.message_cost;
            let mut arrival = self.processor_free_at + delay;
            if let Some(delays) = &self.receive_delays {
                let last_arrival = self.last_arrivals.entry((sender, recipient)).or_default();
                arrival = (arrival + delays[recipient]).max(*last_arrival);
                *last_arrival = arrival;
            }
            self.add_event(arrival, event);
        }
    }

    fn send_certificates(&mut self, sender: usize, recipient: usize) {
        let height = self.nodes[sender].get_height();
        if height > self.nodes[recipient].get_height() && !self.malicious.contains(&sender) {
            self.transmit_event(sender, recipient, Event::Certificates { recipient, height });
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Message { sender, recipient, message } => {
                let key = self.signers.get_key(sender);
                self.run_node(recipient, |node| node.deliver_message(key, (*message).clone()));
            }
            Event::Certificates { recipient, height } => self.add_certificates(recipient, height),
            Event::Timer { index } if self.timers[index] == Some(self.now) => {
                self.timers[index] = None;
                self.statistics.timer_count += 1;
                self.run_node(index, |node| node.advance_to(node.chain.now));
            }
            Event::Request { index, start_count, request }
                if self.is_running(index, start_count) =>
            {
                // A constant delay keeps the guard's completions in order.
                let completion = Box::new(self.nodes[index].execute_request(*request));
                if !self.random.random_bool(self.completion_loss_rate) {
                    let event = Event::Completion { index, start_count, completion };
                    self.add_event(self.now + self.request_delay / 2, event);
                }
            }
            Event::Completion { index, start_count, completion }
                if self.is_running(index, start_count) =>
            {
                self.run_node(index, |node| node.deliver_completion(*completion));
            }
            Event::Timer { .. } | Event::Request { .. } | Event::Completion { .. } => {}
            Event::Synchronize => {
                for recipient in 0..self.nodes.len() {
                    let sender = self.random.random_range(0..self.nodes.len());
                    if !self.stopped.contains(&sender) {
                        self.send_certificates(sender, recipient);
                    }
                }
                self.add_event(self.now + to_seconds(2), Event::Synchronize);
            }
        }
    }

    fn is_running(&self, index: usize, start_count: u64) -> bool {
        self.start_counts[index] == start_count && !self.stopped.contains(&index)
    }

    fn schedule_request(&mut self, index: usize, request: VoterOutput) {
        let mut time = self.now + self.request_delay.mul_f64(self.random.random_range(0.0..0.5));
        if matches!(request, VoterOutput::Sign { .. }) {
            time = time.max(self.guard_free_times[index]);
            self.guard_free_times[index] = time;
        }
        let (start_count, request) = (self.start_counts[index], Box::new(request));
        self.add_event(time, Event::Request { index, start_count, request });
    }

    fn add_certificates(&mut self, index: usize, height: u64) {
        if self.stopped.contains(&index) || self.nodes[index].get_height() >= height {
            return;
        }
        let node = &mut self.nodes[index];
        for certificate in &self.certificates[node.get_height() as usize..height as usize] {
            self.suspended.extend(node.add_certificate(&self.signers, certificate));
        }
        if index == 0 {
            let waits = &mut self.statistics.waits;
            let times = self.eligible_times.iter().take(node.chain.final_height as usize);
            waits.extend(times.skip(waits.len()).map(|time| self.now - *time));
        }
        self.run_node(index, |node| node.advance_to(node.chain.now));
    }

    fn run_node(&mut self, index: usize, call: impl FnOnce(&mut Node) -> Vec<VoterOutput>) {
        if self.stopped.contains(&index) {
            return;
        }
        let node = &mut self.nodes[index];
        node.chain.now = self.now;
        let outputs = call(node);
        let deadline = node.voter.get_deadline();
        if std::mem::replace(&mut self.timers[index], deadline) != deadline
            && let Some(time) = deadline
        {
            self.add_event(time, Event::Timer { index });
        }
        for output in outputs {
            self.handle_output(index, output);
        }
    }

    fn handle_output(&mut self, sender: usize, output: VoterOutput) {
        match output {
            VoterOutput::Sign { .. } | VoterOutput::Persist { .. } | VoterOutput::Verify { .. } => {
                self.schedule_request(sender, output)
            }
            VoterOutput::Send { recipients, message } => {
                self.send_message(sender, &recipients, message)
            }
            VoterOutput::Certified(_) | VoterOutput::Misbehavior { .. }
                if self.malicious.contains(&sender) => {}
            VoterOutput::Certified(certificate) => {
                let height = certificate.checkpoint.height;
                self.record_certificate(certificate.into_inner());
                self.add_certificates(sender, height);
                (0..self.nodes.len())
                    .for_each(|recipient| self.send_certificates(sender, recipient));
            }
            VoterOutput::CertificateSeen { source: Some(member), .. }
            | VoterOutput::MemberAhead { member, .. } => {
                self.send_certificates(self.indexes[&member], sender)
            }
            VoterOutput::MemberBehind { member, .. } => {
                self.send_certificates(sender, self.indexes[&member])
            }
            VoterOutput::CertificateSeen { source: None, .. } | VoterOutput::FetchBlock { .. } => {}
            VoterOutput::Misbehavior { member, reason } => {
                let index = self.indexes[&member];
                assert!(self.malicious.contains(&index), "honest node {index} {reason}");
                self.accused.insert(index);
            }
            VoterOutput::DoubleSigned(evidence) => self.evidence.push(*evidence),
            VoterOutput::Signed { kind, height, round, checkpoint_hash } => {
                let first =
                    self.signatures.entry((sender, kind, height, round)).or_insert(checkpoint_hash);
                assert_eq!(
                    *first, checkpoint_hash,
                    "node {sender} signed two {kind:?} at height {height}"
                );
            }
        }
    }

    fn send_message(&mut self, sender: usize, recipients: &[PublicKey], message: VoterMessage) {
        let original = Rc::new(message);
        for key in recipients {
            let recipient = self.indexes[key];
            assert_ne!(recipient, sender);
            self.statistics.message_count += 1;
            let message = match &self.rewrite {
                Some(rewrite) => {
                    rewrite(&self.signers, sender, recipient, (*original).clone()).map(Rc::new)
                }
                None => Some(original.clone()),
            };
            let copy_count = 1 + usize::from(self.random.random_bool(self.duplication_rate));
            for message in std::iter::repeat_n(message, copy_count).flatten() {
                self.transmit_event(
                    sender,
                    recipient,
                    Event::Message { sender, recipient, message },
                );
            }
        }
    }

    /// Checks promises P1 and P3.
    fn record_certificate(&mut self, certificate: Certificate) {
        let checkpoint = &certificate.checkpoint;
        assert!(self.eligible_times[checkpoint.pivot_height as usize - 1] <= self.now);
        match self.certificates.get(checkpoint.height as usize - 1) {
            Some(known) => assert_eq!(known.checkpoint, *checkpoint),
            None => self.certificates.push(certificate),
        }
    }
}
