//! Checks rule R5 against the time at which each checkpoint first became final.
//!
//! While the keys that attest falsely are within the fault bound, a current node has all that was final *on any
//! node* 5 s ago. Otherwise it has all that was final 5 s ago on an honest peer to which it has been subscribed
//! for that long (rule S13), provided that neither had a fault meanwhile. A node at a remote site counts as
//! lagging, since a certificate alone can take that long to reach it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_api::Status;
use pawl_certificate::{Committee, Seats};
use pawl_engine::{LeaseMessage, LeaseProofMessage, LinkMessage, Message};
use pawl_signer::compute_lease_hash;

use super::Simulation;
use crate::host::create_false_echo;

/// The bound in docs/rpc.md.
const MAX_STALENESS: Duration = Duration::from_secs(5);
/// The one-way delay from which docs/security.md gives no bound under a false lease.
const MIN_REMOTE_DELAY: Duration = Duration::from_secs(1);

/// For each checkpoint from height 1, the time of the first report.
#[derive(Clone, Default)]
struct FinalityTimes(Vec<Duration>);

impl FinalityTimes {
    fn record_height(&mut self, now: Duration, height: u64) {
        self.0.resize(self.0.len().max(height as usize), now);
    }

    fn get_successor_time(&self, height: u64) -> Option<Duration> {
        self.0.get(height as usize).copied()
    }
}

pub(super) struct FreshnessChecker {
    network_times: FinalityTimes,
    node_times: Vec<FinalityTimes>,
    /// For each node, until when it or its links had a fault.
    fault_times: Vec<Duration>,
    /// By term, the committees of the nodes that have been checked.
    committees: BTreeMap<u64, Arc<Committee>>,
}

impl FreshnessChecker {
    pub fn new(node_count: usize) -> Self {
        Self {
            network_times: FinalityTimes::default(),
            node_times: vec![FinalityTimes::default(); node_count],
            fault_times: vec![Duration::ZERO; node_count],
            committees: BTreeMap::new(),
        }
    }

    pub fn record_height(&mut self, now: Duration, height: u64) {
        self.network_times.record_height(now, height);
    }
}

impl Simulation {
    /// Samples each node's height, and whether it has a fault. Runs once a second.
    pub(super) fn sample_freshness(&mut self) {
        let (network, checker) = (&self.network, &mut self.chain.freshness);
        let has_network_fault = network.partition.is_some()
            || network.filter.is_some()
            || network.conditions.loss_probability > 0.0
            || network.conditions.vote_loss.is_some()
            || network.conditions.jitter > self.config.conditions.jitter;
        for (index, node) in self.nodes.iter().enumerate() {
            // A node that has lost its disk no longer has the later checkpoints.
            checker.node_times[index].0.truncate(node.final_height as usize);
            checker.node_times[index].record_height(self.now, node.final_height);
            if has_network_fault
                || !node.is_responsive()
                || !network.node_lags[index].is_zero()
                || self.config.site_delays[0][self.config.nodes[index].site] >= MIN_REMOTE_DELAY
                || node.hardware != self.config.hardware
            {
                // A delayed frame holds up the later ones of its link, also after the fault.
                let end = self.now + network.node_lags[index] + network.conditions.jitter;
                checker.fault_times[index] = end.max(checker.fault_times[index]);
            }
        }
    }

    /// Makes the attestations, shares and proofs of a malicious signer deny the newest certificates.
    pub(super) fn falsify_leases(&mut self, sender: usize, messages: &mut [Message]) {
        let node = &self.nodes[sender];
        let Some(key) = node.key.as_ref().filter(|_| !node.is_honest) else { return };
        for message in messages {
            match message {
                Message::Link(LinkMessage::Lease(LeaseMessage { echo: Some(echo), .. })) => {
                    *echo = create_false_echo(echo.sent_at_ms);
                }
                Message::LeaseProof(LeaseProofMessage::Share { root, height, signature }) => {
                    // Half of the shares are valid for a false height, and the others are invalid.
                    let signed_height = height.saturating_sub(1);
                    *signature = key
                        .sign_message(&compute_lease_hash(&self.chain_id, root, signed_height).0);
                    if root.0[0] % 2 == 0 {
                        *height = signed_height;
                    }
                }
                Message::LeaseProof(LeaseProofMessage::Answer(answer)) => answer.proof.height = 0,
                _ => continue,
            }
            self.outcome.faults.increment("false_lease");
        }
    }

    /// Checks a status from which the honest `node` answers clients.
    pub(super) fn check_freshness(&mut self, node: usize, status: &Status) {
        let has_faulty_key = self.nodes.iter().any(|it| it.key.is_some() && !it.is_honest);
        // A restored guard makes an honest key attest falsely.
        let is_lease_true = self.outcome.faults.get_count("old_guard") == 0
            && (!has_faulty_key || self.is_within_fault_bound(node, status) == Some(true));
        let height = status.checkpoint_height;
        let superseded_at = match is_lease_true {
            true => self.chain.freshness.network_times.get_successor_time(height),
            false => self.find_successor_time_of_peers(node, height),
        };
        let Some(superseded_at) = superseded_at else { return };
        self.outcome.coverage.add_count("freshness_checks_with_faulty_keys", has_faulty_key.into());
        let clock_rate = 1.0 + self.config.nodes[node].clock_drift_ppm as f64 / 1e6;
        let staleness = self.now.saturating_sub(superseded_at).mul_f64(clock_rate);
        if !status.is_current() {
            self.outcome
                .coverage
                .add_count("stale_answers_withheld", (staleness > MAX_STALENESS).into());
            return;
        }
        // `staleness_ms` is rounded down, and a false lease can make it too low.
        let reported = Duration::from_millis(status.staleness_ms.map_or(0, |value| value + 1));
        if staleness > MAX_STALENESS || (staleness > reported && is_lease_true) {
            let description = format!(
                "current at checkpoint {height} with a staleness of {staleness:?}; it reports \
                 {reported:?}, and the bound is {MAX_STALENESS:?}"
            );
            self.report_error("Freshness", node, description);
        }
    }

    /// Returns whether each committee that the lease of `status` can be from has an honest quorum, if that is known.
    fn is_within_fault_bound(&mut self, node: usize, status: &Status) -> Option<bool> {
        let committee = self.get_engine(node)?.get_checkpoints().get_committee().clone();
        let mut term = committee.get_record().term;
        self.chain.freshness.committees.entry(term).or_insert(committee);
        let lease_age = status.staleness_ms.map(Duration::from_millis);
        let lease_age = lease_age.filter(|age| *age <= MAX_STALENESS).unwrap_or_default();
        let issued_at = self.now.saturating_sub(lease_age);
        // A lease from before a handoff rests on the seats of the previous committee.
        loop {
            let committee = self.chain.freshness.committees.get(&term)?.clone();
            if self.count_honest_seats(&committee) < committee.get_quorum() {
                return Some(false);
            }
            let Some(before_handoff) = committee.get_record().first_height.checked_sub(2) else {
                return Some(true);
            };
            let handoff_at =
                self.chain.freshness.node_times[node].get_successor_time(before_handoff);
            if issued_at >= handoff_at.unwrap_or(self.now) {
                return Some(true);
            }
            term -= 1;
        }
    }

    fn count_honest_seats(&self, committee: &Committee) -> Seats {
        let faulty_nodes = (0..self.nodes.len()).filter(|node| !self.nodes[*node].is_honest);
        let faulty_keys = Vec::from_iter(faulty_nodes.filter_map(|node| self.get_public_key(node)));
        let members = committee.get_record().members.iter();
        members.filter(|it| !faulty_keys.contains(&it.public_key)).map(|it| it.seats).sum()
    }

    /// Returns since when an honest peer has had the checkpoint after `height`, and could send it to `node`.
    fn find_successor_time_of_peers(&self, node: usize, height: u64) -> Option<Duration> {
        let FreshnessChecker { node_times, fault_times, .. } = &self.chain.freshness;
        let peers = self.transport.iter_subscriptions(node);
        let times =
            peers.filter(|(peer, _)| self.nodes[*peer].is_honest).filter_map(|(peer, time)| {
                let successor_time = node_times[peer].get_successor_time(height)?;
                Some(successor_time.max(time).max(fault_times[peer]).max(fault_times[node]))
            });
        times.min()
    }
}
