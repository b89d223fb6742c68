//! Reads the outputs of all hosts, feeds the promise checkers, and indexes what the report needs.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
};

use anyhow::{Result, ensure};
use pawl_adversary::Release;
use pawl_api::TransactionStatus;
use pawl_history::{
    CertificateFacts, Checker, CommitteeFacts, Event, Id, NodeIndex, Record, RunHeader, VoteKind,
};

use super::{
    host_outputs::{HostOutputs, LostHost, read_history_records, read_measurements},
    to_microseconds,
    transfers::EventCounts,
};
use crate::{
    digest::extend_digest,
    layout::Network,
    measurement::{Digest, DigestSource, Measurement, MeasurementRecord, Sample, View},
    scenario::Plan,
};

pub struct Block {
    pub parent: Id,
    pub height: u64,
    pub mined_us: u64,
}

pub struct TipChange {
    pub time_us: u64,
    pub tip: Id,
    pub certified_pivot_height: u64,
    pub processing_us: u64,
}

/// All times are Unix times.
#[derive(Default)]
pub struct Observations {
    pub promises: pawl_history::Report,
    pub failures: Vec<String>,
    pub notes: Vec<String>,
    pub lost_hosts: BTreeMap<usize, LostHost>,
    pub resume_count: usize,
    pub end_us: u64,
    pub blocks: HashMap<Id, Block>,
    /// When each withheld block was first released.
    pub release_times_us: HashMap<Id, u64>,
    /// By height, when an honest node first reported a checkpoint final, or the exchange verified it.
    pub finality_times_us: BTreeMap<u64, u64>,
    /// By height, when the exchange verified a certificate.
    pub certificates: BTreeMap<u64, (u64, CertificateFacts)>,
    /// By term.
    pub committees: BTreeMap<u64, CommitteeFacts>,
    /// When the exchange credited each transaction.
    pub credit_times_us: HashMap<Id, u64>,
    /// Deposits and background transfers, without the adversaries' double spends.
    pub submitted_transfers: EventCounts,
    /// The exchange's credits of those.
    pub final_transfers: EventCounts,
    /// As in `Measurement::BackgroundWaits`.
    pub background_wait_counts: Vec<(u64, u32)>,
    pub deferred_transfer_count: u64,
    pub checked_tip_change_count: u64,
    pub samples: BTreeMap<NodeIndex, Vec<(u64, Sample)>>,
    pub proof_latencies_ms: Vec<f64>,
    pub page_latencies_ms: Vec<f64>,
    /// For each node, the size of its data directory by time.
    pub disk_bytes: BTreeMap<NodeIndex, BTreeMap<u64, u64>>,
    /// By tick.
    pub views: BTreeMap<u64, Vec<View>>,
    /// By fault index and counter.
    pub effects: BTreeMap<(usize, String), u64>,
    /// The time and the fault index of each release.
    pub releases: Vec<(u64, usize, Release)>,
    /// By tip, the times of its releases and replays.
    pub announcement_times_us: HashMap<Id, Vec<u64>>,
    /// The time, the node and the tip of each refusal by an honest node.
    pub refusals: Vec<(u64, NodeIndex, Id)>,
    pub tip_changes: BTreeMap<NodeIndex, Vec<TipChange>>,
    pub stake_statuses: Vec<(usize, NodeIndex, TransactionStatus)>,
}

struct Reader {
    header: RunHeader,
    malicious_nodes: HashSet<NodeIndex>,
    checker: Checker,
    observations: Observations,
    /// What the exchange verified after the end; needed only for heights that were final before it.
    late_records: Vec<Record>,
    digests: Vec<(u64, Digest)>,
    submission_times_us: HashMap<Id, u64>,
}

fn keep_minimum(time_us: &mut u64, other_us: u64) {
    *time_us = other_us.min(*time_us);
}

impl Reader {
    fn read_complete_output(&mut self, directory: &Path) -> Result<()> {
        let mut end_us = u64::MAX;
        read_history_records(directory, &self.header.clone(), |record| {
            if let Event::Ended { .. } = record.event {
                end_us = record.time_us;
                self.observations.end_us = self.observations.end_us.max(end_us);
            }
            if record.time_us > end_us {
                self.late_records.push(record);
            } else {
                self.observe_record(&record);
            }
        })?;
        read_measurements(directory, |record| self.observe_measurement(record))
    }

    /// Reads what a lost host's nodes reported and signed until `end_us`, but no measurement.
    fn read_partial_output(&mut self, directory: &Path, end_us: u64) -> Result<()> {
        read_history_records(directory, &self.header.clone(), |record| {
            if record.time_us <= end_us && !matches!(record.event, Event::Ended { .. }) {
                self.observe_record(&record);
            }
        })?;
        read_measurements(directory, |record| {
            if let Measurement::Digest(_) = record.measurement {
                self.observe_measurement(record);
            }
        })
    }

    fn observe_record(&mut self, record: &Record) {
        self.checker.observe_record(record);
        let (time_us, observations) = (record.time_us, &mut self.observations);
        let mut observe_finality = |height| {
            keep_minimum(observations.finality_times_us.entry(height).or_insert(time_us), time_us);
        };
        match record.event {
            Event::BlockMined { block, parent, height, .. } => {
                observations.blocks.entry(block).or_insert(Block {
                    parent,
                    height,
                    mined_us: time_us,
                });
            }
            Event::BlockReleased { block } => {
                keep_minimum(
                    observations.release_times_us.entry(block).or_insert(time_us),
                    time_us,
                );
            }
            Event::Finalized { node, height, .. }
            | Event::Status { node, checkpoint_height: height, .. }
                if height > 0 && !self.malicious_nodes.contains(&node) =>
            {
                observe_finality(height);
            }
            Event::Certificate(ref facts) => {
                observe_finality(facts.height);
                observations.certificates.entry(facts.height).or_insert((time_us, facts.clone()));
            }
            Event::Committee(ref facts) => {
                drop(observations.committees.insert(facts.term, facts.clone()))
            }
            Event::Credited { transaction, .. } => {
                observations.credit_times_us.entry(transaction).or_insert(time_us);
            }
            Event::Submitted(ref submission)
                if !submission.is_double_spent
                    && !self.malicious_nodes.contains(&submission.node) =>
            {
                self.submission_times_us.entry(submission.transaction).or_insert(time_us);
            }
            _ => {}
        }
    }

    fn observe_measurement(
        &mut self,
        MeasurementRecord { time_us, measurement }: MeasurementRecord,
    ) {
        let observations = &mut self.observations;
        match measurement {
            Measurement::Sample(sample) if !self.malicious_nodes.contains(&sample.node) => {
                observations.samples.entry(sample.node).or_default().push((time_us, sample));
            }
            Measurement::View(view) => {
                observations.views.entry(view.tick_ms).or_default().push(view)
            }
            Measurement::Effect { fault, counter, count } => {
                *observations.effects.entry((fault, counter)).or_default() += count;
            }
            Measurement::Released { fault, release, .. } => {
                let tip = Id::from_bytes(&release.tip.hash.0);
                observations.announcement_times_us.entry(tip).or_default().push(time_us);
                observations.releases.push((time_us, fault, release));
            }
            Measurement::Replayed { tip } => {
                observations.announcement_times_us.entry(tip).or_default().push(time_us);
            }
            Measurement::ForkRefused { node, tip } if !self.malicious_nodes.contains(&node) => {
                observations.refusals.push((time_us, node, tip));
            }
            Measurement::TipChanged { node, tip, certified_pivot_height, processing_us } => {
                let change = TipChange { time_us, tip, certified_pivot_height, processing_us };
                observations.tip_changes.entry(node).or_default().push(change);
            }
            Measurement::StakeStatus { fault, node, status } => {
                observations.stake_statuses.push((fault, node, status));
            }
            Measurement::ProofVerified { latency_us, page_latency_us } => {
                observations.page_latencies_ms.push(page_latency_us as f64 / 1e3);
                observations.proof_latencies_ms.push(latency_us as f64 / 1e3)
            }
            Measurement::DiskUsage { node, byte_count } => {
                observations.disk_bytes.entry(node).or_default().insert(time_us, byte_count);
            }
            Measurement::HostStarted { is_resumed, .. } => {
                observations.resume_count += usize::from(is_resumed);
            }
            Measurement::KnownBlocks { blocks } => {
                for (block, parent, height) in blocks {
                    self.checker.add_known_block(block, parent, height);
                }
            }
            Measurement::Digest(digest) => self.digests.push((time_us, digest)),
            Measurement::BackgroundTransfers { submitted_count, final_count } => {
                observations.submitted_transfers.add_events(time_us, submitted_count);
                observations.final_transfers.add_events(time_us, final_count);
            }
            Measurement::BackgroundWaits { counts } => observations.background_wait_counts = counts,
            Measurement::TransfersDeferred { deferred_count } => {
                let total = &mut observations.deferred_transfer_count;
                *total = total.saturating_add(deferred_count);
            }
            Measurement::TipsChecked { change_count } => {
                let total = &mut observations.checked_tip_change_count;
                *total = total.saturating_add(change_count);
            }
            Measurement::Failure { message } => observations.failures.push(message),
            Measurement::Note { message } => observations.notes.push(message),
            Measurement::Sample(_)
            | Measurement::ForkRefused { .. }
            | Measurement::PivotFinalized { .. }
            | Measurement::HostEnded { .. }
            | Measurement::HostLost(_)
            | Measurement::StepDone { .. } => {}
        }
    }

    /// Compares a digest with the certified chain, and gives the checkers its signatures.
    fn expand_digest(&mut self, time_us: u64, digest: Digest) {
        let Digest { source, first_height, last_height, .. } = digest;
        let is_malicious = match source {
            DigestSource::Node(node) => self.malicious_nodes.contains(&node),
            DigestSource::Key(key) => self.header.malicious_keys.contains(&key),
        };
        if is_malicious {
            return;
        }
        let certificates = self.observations.certificates.range(first_height..);
        let chain = certificates.map(|(&height, (_, facts))| (height, facts.checkpoint));
        let chain = chain.take_while(|(height, _)| *height <= last_height);
        if chain.clone().map(|(_, checkpoint)| checkpoint).fold(Id(0), extend_digest)
            != digest.digest
        {
            return self.observations.failures.push(format!(
                "the checkpoints of {source:?} at heights {first_height} to {last_height} are not \
                 the certified ones"
            ));
        }
        if let DigestSource::Key(key) = source {
            for (height, checkpoint) in chain {
                let event =
                    Event::Signed { key, kind: VoteKind::Sign, height, round: None, checkpoint };
                self.checker.observe_record(&Record { time_us, event });
            }
        }
    }

    fn finish(mut self) -> Observations {
        let reported_heights = self.observations.finality_times_us.keys().copied();
        let digest_heights = self.digests.iter().map(|(_, digest)| digest.last_height);
        let final_height = reported_heights.chain(digest_heights).max().unwrap_or(0);
        for record in std::mem::take(&mut self.late_records) {
            match &record.event {
                Event::Certificate(facts) if facts.height > final_height => {}
                Event::Certificate(_) | Event::Committee(_) | Event::StakeLocked { .. } => {
                    self.observe_record(&record);
                }
                _ => {}
            }
        }
        for (time_us, digest) in std::mem::take(&mut self.digests) {
            self.expand_digest(time_us, digest);
        }
        for (transaction, &time_us) in &self.submission_times_us {
            self.observations.submitted_transfers.add_events(time_us, 1);
            if let Some(&credit_time_us) = self.observations.credit_times_us.get(transaction) {
                self.observations.final_transfers.add_events(credit_time_us, 1);
            }
        }
        self.observations.releases.sort_by_key(|(time_us, ..)| *time_us);
        Observations { promises: self.checker.create_report(), ..self.observations }
    }
}

impl Observations {
    /// Reads the outputs of the hosts of the run with `header`.
    pub fn read_outputs(
        outputs: HostOutputs,
        plan: &Plan,
        network: &Network,
        header: RunHeader,
    ) -> Result<Self> {
        let HostOutputs { complete_directories, partial_directories, lost_hosts, notes } = outputs;
        let mut reader = Reader {
            malicious_nodes: header.malicious_nodes.iter().copied().collect(),
            checker: Checker::new(header.clone()),
            header,
            observations: Self { lost_hosts, notes, ..Self::default() },
            late_records: Vec::new(),
            digests: Vec::new(),
            submission_times_us: HashMap::new(),
        };
        for (index, node) in network.manifest.nodes.iter().enumerate() {
            if reader.observations.lost_hosts.contains_key(&node.host_index) {
                let is_miner = plan.get_group(index).hash_share > 0.0 || plan.is_malicious(index);
                let key = node.public_key.map(|key| Id::from_bytes(&key.0));
                reader.checker.add_lost_node(key, is_miner);
            }
        }
        complete_directories.iter().try_for_each(|it| reader.read_complete_output(it))?;
        let end_us = to_microseconds(plan.to_unix_time(plan.get_scenario().duration));
        partial_directories.iter().try_for_each(|it| reader.read_partial_output(it, end_us))?;
        Ok(reader.finish())
    }

    pub fn validate_node_indexes(&self, node_count: usize) -> Result<()> {
        let viewers = self.views.values().flatten().map(|view| view.node);
        let node = self.samples.keys().copied().chain(viewers).max().unwrap_or(0);
        ensure!((node as usize) < node_count, "a measurement names node {node} of {node_count}");
        Ok(())
    }
}
