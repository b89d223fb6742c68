//! Has the enforcing node validate a lighter branch, by switching to it and back (rule B15).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::SyncTicket;
use pawl_store::{Batch, Store, StoreResult, Table};

use super::Step;
use crate::{
    NodeRequest,
    mirror::{BlockTree, Validity},
};

/// Key of the blocks that a probe may have left marked invalid.
const MARKS_KEY: &[u8] = b"bitcoin/probe-marks";
/// A probe ends without a result if more branches than this are heavier than its block.
const MAX_MARKS: usize = 4;
const MAX_QUEUED_BLOCKS: usize = 16;
/// The next probe starts after this long, and after this multiple of the last one's duration.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_FACTOR: u32 = 9;
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(2);

struct Probe {
    target: Hash,
    started_at: Duration,
    /// The newest mark is sent to the node once this ticket is durable.
    pending_mark: Option<SyncTicket>,
    is_ending: bool,
}

pub(super) struct Prober {
    queue: VecDeque<Hash>,
    probe: Option<Probe>,
    /// Valid blocks that the node may have marked invalid.
    marks: Vec<Hash>,
    next_start: Duration,
}

/// The next step of a probe in progress.
pub(super) enum ProbeStep {
    Request(NodeRequest),
    Waiting,
    Finished,
}

impl Prober {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let marks = store.load(Table::Metadata, MARKS_KEY)?.unwrap_or_default();
        Ok(Self { queue: VecDeque::new(), probe: None, marks, next_start: Duration::ZERO })
    }

    /// Returns whether the node's active chain may differ from its own fork choice.
    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// Returns when the probe in progress or the next one may be able to go on.
    pub fn get_deadline(&self, last_step_at: Duration) -> Option<Duration> {
        match &self.probe {
            Some(probe) => probe.pending_mark.map(|_| last_step_at + SYNC_POLL_INTERVAL),
            None if self.queue.is_empty() => None,
            None => Some(self.next_start.max(last_step_at + MIN_INTERVAL / 10)),
        }
    }

    /// Ends a probe whose session has ended. [`Self::start_probe`] removes its marks.
    pub fn abort_probe(&mut self, tree: &mut BlockTree) {
        if self.probe.take().is_some() {
            tree.resume_timers();
        }
    }

    /// The newest request comes first.
    pub fn queue_block(&mut self, hash: Hash) {
        if !self.queue.contains(&hash) {
            self.queue.truncate(MAX_QUEUED_BLOCKS - 1);
            self.queue.push_front(hash);
        }
    }

    /// Starts to remove old marks or to probe a queued block, if that is due. Returns whether so.
    pub fn start_probe(&mut self, now: Duration, tree: &mut BlockTree) -> bool {
        if tree.has_unstarted_timers() {
            return false;
        }
        self.queue.retain(|hash| {
            tree.get_record(hash).is_some_and(|it| it.validity == Validity::Unknown)
        });
        let (target, is_ending) = match self.marks.first() {
            Some(&mark) => (mark, true),
            None => match self.queue.pop_front_if(|_| now >= self.next_start) {
                Some(target) => (target, false),
                None => return false,
            },
        };
        if !is_ending {
            tree.suspend_timers(tree.list_side_path(target).0.height + 1);
        }
        self.probe = Some(Probe { target, started_at: now, pending_mark: None, is_ending });
        true
    }

    /// Continues the probe in progress. `tip` is the node's.
    pub fn advance_probe(&mut self, step: &mut Step, tip: BlockId) -> StoreResult<ProbeStep> {
        let Some(probe) = &mut self.probe else { return Ok(ProbeStep::Finished) };
        let (tree, store, now) = (&mut step.mirror.tree, &step.mirror.store, step.context.now);
        let save_marks = |marks: &[Hash]| {
            let mut batch = Batch::default();
            batch.put(Table::Metadata, MARKS_KEY, marks);
            store.write(batch)
        };
        if let Some(ticket) = probe.pending_mark {
            if step.context.persistence.get_durable_ticket() < ticket {
                return Ok(ProbeStep::Waiting);
            }
            probe.pending_mark = None;
            let mark = self.marks.last().filter(|hash| tree.get_record(hash).is_some());
            if let Some(mark) = mark {
                return Ok(ProbeStep::Request(NodeRequest::InvalidateBlock(*mark)));
            }
        }
        if !probe.is_ending {
            match find_competitor(tree, probe.target, tip) {
                Some(hash) if self.marks.len() < MAX_MARKS && !self.marks.contains(&hash) => {
                    self.marks.push(hash);
                    save_marks(&self.marks)?;
                    probe.pending_mark = Some(step.context.persistence.request_sync());
                    return Ok(ProbeStep::Waiting);
                }
                _ => probe.is_ending = true,
            }
        }
        // A mark on a block that has left the tree stays.
        self.marks.retain(|hash| tree.get_record(hash).is_some());
        if let Some(mark) = self.marks.last() {
            return Ok(ProbeStep::Request(NodeRequest::ReconsiderBlock(*mark)));
        }
        save_marks(&[])?;
        self.next_start = now + MIN_INTERVAL.max(IDLE_FACTOR * (now - probe.started_at));
        tree.resume_timers();
        self.probe = None;
        Ok(ProbeStep::Finished)
    }

    /// Records that the node has answered `ReconsiderBlock` for `hash`.
    pub fn remove_mark(&mut self, hash: &Hash) {
        self.marks.retain(|mark| mark != hash);
    }
}

/// Returns the oldest block of the chain to `tip` that keeps the node from connecting `target`.
/// If there is none, records the validity of `target`.
fn find_competitor(tree: &mut BlockTree, target: Hash, tip: BlockId) -> Option<Hash> {
    let target = tree.find_block(&target).filter(|_| tree.find_block(&tip.hash).is_some())?;
    tree.set_validity(tip.hash, Validity::Valid);
    let (active, probed) = (tree.iter_path(tip.hash), tree.iter_path(target.hash));
    let competitor = active.zip(probed).find(|(active, probed)| active != probed);
    if competitor.is_none() && tip.height < target.height {
        let hash = tree.get_ancestor(&target.hash, tip.height + 1)?;
        tree.set_validity(hash, Validity::Invalid);
        tree.set_validity(target.hash, Validity::Invalid);
    }
    competitor.map(|(active, _)| active.hash)
}
