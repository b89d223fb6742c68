//! Prometheus metrics. `docs/signer.md` lists those that an operator should watch.

use std::time::Duration;

use pawl_api::{ChangeState, FinalityState, SignerState, SignerStatus, Status};
use pawl_engine::Event;
use pawl_network::Network;
use prometheus_client::{
    encoding::prometheus_text::encode,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{format_state, work_chain_metrics::add_work_chain_status};

/// What accumulates between scrapes. A scrape builds the registry, so that recording an event is
/// an addition and an unscraped node holds no metric text.
pub(crate) struct Metrics {
    mined_block_count: u64,
    received_block_count: u64,
    refused_fork_count: u64,
    receipt_count: u64,
    round_change_count: u64,
    signature_count: u64,
    pub malformed_frame_count: u64,
    reorg_depths: Histogram,
    input_durations: Histogram,
}

pub(crate) fn add_gauge(registry: &mut Registry, name: &str, help: &str, value: f64) {
    registry.register(name, help, ConstGauge::new(value));
}

/// Adds a gauge with one series per state, which is 1 for `current`.
pub(crate) fn add_states<T: serde::Serialize + PartialEq>(
    registry: &mut Registry,
    name: &str,
    states: impl IntoIterator<Item = T>,
    current: T,
) {
    let family = Family::<[(&str, String); 1], Gauge>::default();
    for state in states {
        family.get_or_create(&[("state", format_state(&state))]).set((state == current).into());
    }
    registry.register(name, "1 for the current state and 0 for the others", family);
}

fn add_status(registry: &mut Registry, status: &Status) {
    use FinalityState::*;
    let states = [Syncing, Waiting, Advancing, Paused, Conflict];
    add_states(registry, "finality_state", states, status.finality);
    for (name, help, value) in [
        ("checkpoint_height", "Newest checkpoint reported final", status.checkpoint_height),
        ("certified_height", "Newest verified certificate", status.certified_height),
        ("finalized_height", "Pivot height of the newest final block", status.finalized_height),
        ("tip_height", "Height of the pivot tip", status.tip_height),
        ("term", "Term of the next checkpoint", status.term),
        (
            "term_checkpoints",
            "Checkpoints of that term",
            status.checkpoint_height.saturating_sub(status.term * status.term_length),
        ),
        ("peers", "Connected peers", status.peer_count as u64),
        ("unfinalized_blocks", "Blocks above the checkpoint", status.unfinalized_block_count),
        ("pending_transactions", "Mempool size", status.pending_transaction_count as u64),
        ("current", "1 while the node passes /ready", status.is_current().into()),
        (
            "inapplicable_changes",
            "Approved changes that cannot follow the current parameters",
            status.changes.iter().filter(|change| change.state == ChangeState::Inapplicable).count()
                as u64,
        ),
        (
            "pruning_blocked",
            "1 while no archive confirms the checkpoints that are due for deletion",
            status.pruning_blocked_reason.is_some().into(),
        ),
        ("defending", "1 during a defense window", status.is_defending.into()),
        ("requirement_open", "1 while a block is required", status.required_block.is_some().into()),
    ] {
        add_gauge(registry, name, help, value as f64);
    }
    for (name, help, milliseconds) in [
        ("checkpoint_age_seconds", "Time since the last checkpoint", status.checkpoint_age_ms),
        ("finality_lag_seconds", "Time by which finality trails the delay", status.finality_lag_ms),
        ("confirmation_delay_seconds", "The network's delay", status.confirmation_delay_ms),
    ] {
        add_gauge(registry, name, help, Duration::from_millis(milliseconds).as_secs_f64());
    }
}

fn add_signer_status(registry: &mut Registry, signer: &SignerStatus) {
    use SignerState::*;
    let states = [Starting, Recovering, SignOnly, Active, Failed, Standby];
    // The label groups a node with its standby.
    let label = ("public_key".into(), signer.public_key.to_string().into());
    add_states(registry.sub_registry_with_label(label), "signer_state", states, signer.state);
    for (name, help, value) in [
        ("signer_seats", "Seats in the current committee", u64::from(signer.seats)),
        ("signer_reachable_seats", "Own and linked members' seats", signer.reachable_seats.into()),
        (
            "signer_stake_end_time_seconds",
            "Unix time at which most of this key's stake stops counting, or 0",
            signer.stake_end_time_ms.unwrap_or(0) / 1000,
        ),
        ("signer_ready", "1 if this node can vote now", signer.is_ready.into()),
        ("signer_round", "Round at the current height", signer.round.into()),
        ("signer_last_signed_height", "Newest checkpoint signed", signer.last_signed_height),
        (
            "signer_can_stop",
            "1 if the voting members are a quorum without this one",
            signer.can_stop.into(),
        ),
    ] {
        add_gauge(registry, name, help, value as f64);
    }
    if let Some(count) = signer.tolerated_failure_count {
        add_gauge(
            registry,
            "signer_tolerated_failures",
            "Voting members that can fail",
            count as f64,
        );
    }
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            mined_block_count: 0,
            received_block_count: 0,
            refused_fork_count: 0,
            receipt_count: 0,
            round_change_count: 0,
            signature_count: 0,
            malformed_frame_count: 0,
            reorg_depths: Histogram::new(exponential_buckets(1.0, 4.0, 6)),
            input_durations: Histogram::new(exponential_buckets(1.0 / 4096.0, 4.0, 8)),
        }
    }

    pub fn record_event(&mut self, event: &Event) {
        match event {
            Event::BlockMined { .. } => self.mined_block_count += 1,
            Event::BlockReceived { .. } => self.received_block_count += 1,
            Event::Reorg { depth } => self.reorg_depths.observe(*depth as f64),
            Event::ForkRefused(_) => self.refused_fork_count += 1,
            Event::Finalized { certificate, .. } => {
                self.receipt_count += u64::from(certificate.checkpoint.receipt_count);
                self.round_change_count += u64::from(certificate.checkpoint.round);
            }
            Event::Signed { .. } => self.signature_count += 1,
            Event::BodiesRequested { .. }
            | Event::MemberIgnored { .. }
            | Event::ConflictIgnored { .. }
            | Event::SnapshotInstalled { .. }
            | Event::Conflict { .. } => {}
        }
    }

    pub fn record_input_duration(&self, duration: Duration) {
        self.input_durations.observe(duration.as_secs_f64());
    }

    /// Returns the Prometheus text format, version 0.0.4.
    pub fn render_text(
        &self,
        status: &Status,
        block_interval: Duration,
        network: &Network,
    ) -> String {
        let mut registry = Registry::with_prefix("pawl");
        add_status(&mut registry, status);
        let seconds = block_interval.as_secs_f64();
        add_gauge(&mut registry, "block_interval_seconds", "Mean time between blocks", seconds);
        if let Some(signer) = &status.signer {
            add_signer_status(&mut registry, signer);
        }
        if let Some(work_chain) = &status.work_chain {
            add_work_chain_status(&mut registry, work_chain);
        }
        let traffic = network.get_traffic();
        for (name, help, value) in [
            ("blocks_mined", "Blocks that this node mined", self.mined_block_count),
            ("blocks_received", "Blocks stored from peers", self.received_block_count),
            ("forks_refused", "Forks from below the checkpoint", self.refused_fork_count),
            ("receipts_finalized", "Receipts made final", self.receipt_count),
            ("round_changes", "Sum of the rounds of final checkpoints", self.round_change_count),
            ("signatures_released", "Signatures that left the guard", self.signature_count),
            ("malformed_frames", "Frames that cost a connection", self.malformed_frame_count),
            ("network_sent_bytes", "Frame bytes queued for peers", traffic.sent_bytes),
            ("network_sent_frames", "Frames queued for peers", traffic.sent_frames),
            ("network_received_bytes", "Frame bytes from peers", traffic.received_bytes),
            ("network_received_frames", "Frames from peers", traffic.received_frames),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, histogram) in [
            ("reorg_depth", "Blocks that left the pivot chain at once", &self.reorg_depths),
            ("input_duration_seconds", "Time of one event loop turn", &self.input_durations),
        ] {
            registry.register(name, help, histogram.clone());
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
