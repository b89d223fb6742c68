//! Turns what one node does into history events and measurements.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    fs, io,
    time::Duration,
};

use pawl_adversary::{Activity, Release};
use pawl_api::Status;
use pawl_certificate::{Hash, PublicKey};
use pawl_engine::{DagMessage, Engine, Event, Message};
use pawl_finality::pivot_time::PivotChain;
use pawl_history::{Event as HistoryEvent, NodeIndex};
use pawl_observer::{NodeObserver, to_id};
use pawl_store::StoreResult;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    clock::get_unix_time,
    measurement::{Measurement, Sample, View, counter},
    recorder::Recorder,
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
    history: NodeObserver,
    /// The parent of each own block that is not released. Grows with the attack's length.
    withheld_parents: HashMap<Hash, Hash>,
    /// The newest blocks that peers have announced.
    announced_blocks: VecDeque<Hash>,
    refused_tips: HashSet<Hash>,
    /// The tip and the certified pivot height of the last `TipChanged`.
    tip: Option<(Hash, u64)>,
}

/// Returns the number that follows `name` in the `text` of a file of /proc.
fn parse_field(text: &str, name: &str) -> io::Result<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    let value = value.and_then(|value| value.split_whitespace().next()?.parse().ok());
    value.ok_or_else(|| io::Error::other(format!("/proc/self lacks the field {name}")))
}

impl Observer {
    pub fn new(mut recorder: Recorder, node_index: usize, key: Option<PublicKey>) -> Self {
        let history = NodeObserver::new(node_index, key);
        recorder.record_event(get_unix_time(), history.describe_start());
        let node = node_index as NodeIndex;
        Self {
            recorder,
            sample: Sample { node, is_first: true, ..Sample::default() },
            attack_index: None,
            skew_index: None,
            node,
            history,
            withheld_parents: HashMap::new(),
            announced_blocks: VecDeque::new(),
            refused_tips: HashSet::new(),
            tip: None,
        }
    }

    pub fn observe_announcements(&mut self, messages: &[Message]) {
        for message in messages {
            if let Message::Chain(DagMessage::Announce(announcement)) = message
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
        for event in self.history.describe_event(event) {
            self.recorder.record_event(time, event);
        }
        match *event {
            Event::BlockMined { ref header, .. } => {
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
            _ => {}
        }
    }

    pub fn observe_activity(&mut self, time: Duration, activity: Activity) {
        if let Some(event) = self.history.describe_activity(&activity) {
            self.recorder.record_event(time, event);
        }
        let Some(fault) = self.attack_index else { return };
        match activity {
            Activity::BlockMined { block, parent_hash, .. } => {
                self.withheld_parents.insert(block.hash, parent_hash);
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
            _ => {}
        }
    }

    /// Records the node's status and its resource usage.
    pub fn record_sample(&mut self, time: Duration, status: &Status) -> io::Result<()> {
        self.recorder.record_event(time, self.history.describe_status(status));
        let process_status = fs::read_to_string("/proc/self/status")?;
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let sample = Sample {
            cpu_us: cpu_time.tv_sec as u64 * 1_000_000 + cpu_time.tv_nsec as u64 / 1000,
            rss_kib: parse_field(&process_status, "VmRSS:")?,
            peak_rss_kib: parse_field(&process_status, "VmHWM:")?,
            // A kernel without I/O accounting has no such file.
            written_bytes: fs::read_to_string("/proc/self/io")
                .and_then(|text| parse_field(&text, "write_bytes:"))
                .ok(),
            checkpoint_height: status.checkpoint_height,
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
