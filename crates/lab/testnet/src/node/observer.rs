//! Turns what one node does into history events and measurements.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    fs, io,
    time::Duration,
};

use pawl_adversary::{Activity, Release};
use pawl_api::Status;
use pawl_certificate::{BlockId, Hash};
use pawl_engine::{Engine, Event, Message};
use pawl_history::{Event as HistoryEvent, Id, NodeIndex, VoteKind};
use pawl_store::StoreResult;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    measurement::{Measurement, Sample, View, counter},
    recorder::{Recorder, to_id},
};

/// A block whose timestamp is further than this from the true time shows a clock skew.
const SKEW_THRESHOLD: Duration = Duration::from_millis(250);
/// A refusal counts if it follows the announcement by fewer other blocks than this.
const MAX_ANNOUNCED_BLOCKS: usize = 256;

pub struct Observer {
    pub recorder: Recorder,
    /// The counters of the next sample.
    pub sample: Sample,
    /// The attack that this node started last.
    pub attack_index: Option<usize>,
    /// The clock skew that this node started last.
    pub skew_index: Option<usize>,
    node: NodeIndex,
    key: Option<Id>,
    term: Option<u64>,
    /// The parent of each own block that is not released. Grows with the attack's length.
    withheld_parents: HashMap<Hash, Hash>,
    /// The newest blocks that peers have announced.
    announced_blocks: VecDeque<Hash>,
    refused_tips: HashSet<Hash>,
    /// The tip and the certified pivot height of the last `TipChanged`.
    tip: Option<(Hash, u64)>,
}

fn convert_vote_kind(kind: pawl_agreement::VoteKind) -> VoteKind {
    match kind {
        pawl_agreement::VoteKind::Propose => VoteKind::Propose,
        pawl_agreement::VoteKind::Prepare => VoteKind::Prepare,
        pawl_agreement::VoteKind::Commit => VoteKind::Commit,
        pawl_agreement::VoteKind::Sign => VoteKind::Sign,
    }
}

impl Observer {
    pub fn new(recorder: Recorder, node_index: usize, key: Option<Id>) -> Self {
        let node = node_index as NodeIndex;
        Self {
            recorder,
            sample: Sample { node, is_first: true, ..Sample::default() },
            attack_index: None,
            skew_index: None,
            node,
            key,
            term: None,
            withheld_parents: HashMap::new(),
            announced_blocks: VecDeque::new(),
            refused_tips: HashSet::new(),
            tip: None,
        }
    }

    pub fn observe_announcements(&mut self, messages: &[Message]) {
        for message in messages {
            if let Message::Announce(announcement) = message
                && let hash = announcement.header.compute_hash()
                && !self.announced_blocks.contains(&hash)
            {
                self.announced_blocks.truncate(MAX_ANNOUNCED_BLOCKS - 1);
                self.announced_blocks.push_front(hash);
            }
        }
    }

    pub fn observe_event(&mut self, time: Duration, event: &Event) {
        let node = self.node;
        match *event {
            Event::BlockMined { hash, ref header, .. } => {
                self.record_block(
                    time,
                    BlockId { height: header.height, hash },
                    &header.parent_hash,
                );
                let skew = Duration::from_millis(header.timestamp_ms).abs_diff(time);
                if let Some(fault) = self.skew_index.filter(|_| skew > SKEW_THRESHOLD) {
                    self.recorder.record_effect(time, fault, counter::SKEWED_BLOCKS, 1);
                }
            }
            Event::Reorg { depth } => self.sample.reorg_depth = self.sample.reorg_depth.max(depth),
            // A tip from a status message has no time of announcement to measure from.
            Event::ForkRefused(ref fork)
                if self.announced_blocks.contains(&fork.tip_hash)
                    && self.refused_tips.insert(fork.tip_hash) =>
            {
                let tip = to_id(&fork.tip_hash);
                self.recorder.record_measurement(time, Measurement::ForkRefused { node, tip });
            }
            Event::Finalized { ref certificate, ref committee } => {
                let term = committee.get_record().term;
                if self.term.replace(term) != Some(term) {
                    let committee = to_id(&committee.get_hash());
                    let event = HistoryEvent::CommitteeAdopted { node, term, committee };
                    self.recorder.record_event(time, event);
                }
                let (height, checkpoint) =
                    (certificate.checkpoint.height, to_id(&certificate.checkpoint_hash));
                self.recorder
                    .record_event(time, HistoryEvent::Finalized { node, height, checkpoint });
            }
            Event::Signed { kind, height, round, checkpoint_hash } => {
                self.record_signature(
                    time,
                    convert_vote_kind(kind),
                    height,
                    round,
                    &checkpoint_hash,
                );
            }
            Event::Conflict { .. } => {
                self.recorder.record_event(time, HistoryEvent::Conflict { node })
            }
            _ => {}
        }
    }

    pub fn observe_activity(&mut self, time: Duration, activity: Activity) {
        let Some(fault) = self.attack_index else { return };
        match activity {
            Activity::BlockMined { block, parent_hash, .. } => {
                self.withheld_parents.insert(block.hash, parent_hash);
                self.record_block(time, block, &parent_hash);
            }
            Activity::Released(release) => self.record_release(time, fault, release),
            Activity::Replayed { tip, .. } => {
                self.recorder.record_effect(time, fault, counter::REPLAYS, 1);
                self.recorder
                    .record_measurement(time, Measurement::Replayed { tip: to_id(&tip.hash) });
            }
            Activity::DeadBodiesServed { block_count } => {
                self.recorder.record_effect(
                    time,
                    fault,
                    counter::SERVED_BODIES,
                    block_count as u64,
                );
            }
            Activity::Misbehaved { behavior, .. } => {
                self.recorder.record_effect(time, fault, &counter::format_behavior(behavior), 1);
            }
            Activity::CheckpointSigned { height, checkpoint_hash } => {
                self.record_signature(time, VoteKind::Sign, height, None, &checkpoint_hash);
            }
            _ => {}
        }
    }

    /// Records the node's status and its resource usage.
    pub fn record_sample(&mut self, time: Duration, status: &Status) -> io::Result<()> {
        let event = HistoryEvent::Status {
            node: self.node,
            checkpoint_height: status.checkpoint_height,
            checkpoint: to_id(&status.checkpoint_hash),
            tip: to_id(&status.tip_hash),
        };
        self.recorder.record_event(time, event);
        let process_status = fs::read_to_string("/proc/self/status")?;
        let parse_kib = |name: &str| {
            let value = process_status.lines().find_map(|line| line.strip_prefix(name));
            let value = value.and_then(|value| value.split_whitespace().next()?.parse().ok());
            value.ok_or_else(|| io::Error::other(format!("/proc/self/status lacks {name}")))
        };
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let sample = Sample {
            cpu_us: cpu_time.tv_sec as u64 * 1_000_000 + cpu_time.tv_nsec as u64 / 1000,
            rss_kib: parse_kib("VmRSS:")?,
            peak_rss_kib: parse_kib("VmHWM:")?,
            ..self.sample
        };
        self.recorder.record_measurement(time, Measurement::Sample(sample));
        (self.sample.is_first, self.sample.reorg_depth) = (false, 0);
        Ok(())
    }

    pub fn record_view(
        &mut self,
        time: Duration,
        tick: Duration,
        engine: &Engine,
    ) -> StoreResult<()> {
        let dag = engine.get_dag();
        let (tip, eligible) =
            (dag.get_tip(), dag.get_newest_eligible()?.unwrap_or(dag.get_checkpoint()));
        let view = View {
            node: self.node,
            tick_ms: tick.as_millis() as u64,
            tip: to_id(&tip.hash),
            tip_height: tip.height,
            eligible: to_id(&eligible.hash),
            eligible_height: eligible.height,
        };
        self.recorder.record_measurement(time, Measurement::View(view));
        Ok(())
    }

    /// Records the tip and the newest certificate if an input, which took `processing`, changed them.
    pub fn record_tip(&mut self, time: Duration, processing: Duration, engine: &Engine) {
        let hash = engine.get_dag().get_tip().hash;
        let certified_pivot_height = engine.get_certificates().get_newest().pivot_height;
        let state = Some((hash, certified_pivot_height));
        if std::mem::replace(&mut self.tip, state) != state {
            let (node, tip, processing_us) =
                (self.node, to_id(&hash), processing.as_micros() as u64);
            let change =
                Measurement::TipChanged { node, tip, certified_pivot_height, processing_us };
            self.recorder.record_measurement(time, change);
        }
    }

    fn record_block(&mut self, time: Duration, block: BlockId, parent_hash: &Hash) {
        let (node, parent, height) = (self.node, to_id(parent_hash), block.height);
        let event = HistoryEvent::BlockMined { node, block: to_id(&block.hash), parent, height };
        self.recorder.record_event(time, event);
    }

    fn record_signature(
        &mut self,
        time: Duration,
        kind: VoteKind,
        height: u64,
        round: Option<u32>,
        checkpoint_hash: &Hash,
    ) {
        let (key, checkpoint) =
            (self.key.expect("only a node with a key signs"), to_id(checkpoint_hash));
        self.recorder
            .record_event(time, HistoryEvent::Signed { key, kind, height, round, checkpoint });
    }

    fn record_release(&mut self, time: Duration, fault: usize, release: Release) {
        let mut hash = release.tip.hash;
        while let Some(parent_hash) = self.withheld_parents.remove(&hash) {
            self.recorder.record_event(time, HistoryEvent::BlockReleased { block: to_id(&hash) });
            hash = parent_hash;
        }
        self.recorder
            .record_measurement(time, Measurement::Released { fault, node: self.node, release });
    }
}
