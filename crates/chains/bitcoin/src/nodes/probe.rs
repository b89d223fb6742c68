//! Has the enforcing node validate a lighter branch, by switching to it and back (rule B15).

use std::{mem, time::Duration};

use pawl_certificate::{BlockId, Hash, hash_value};
use pawl_gadget::SyncTicket;
use pawl_store::{Batch, Store, StoreResult, Table};

use super::Step;
use crate::{
    NodeRequest,
    mirror::{BlockTree, Validity},
};

/// Key of the blocks that a probe may have left marked invalid.
const MARKS_KEY: &[u8] = b"bitcoin/probe-marks";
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

/// Why a block is to be probed. The two kinds take turns.
#[derive(Clone, Copy)]
pub(crate) enum ProbeRequest {
    /// The round's proposal would require it. The newest request is kept.
    Proposed(Hash),
    /// It may be the one to require. A random one is kept, so each branch's share of the probes is its
    /// share of the work, whatever the order of the requests.
    Candidate(Hash),
}

#[derive(Default)]
pub(super) struct Prober {
    proposed_hash: Option<Hash>,
    /// The candidate with the least random key since the last probe.
    candidate: Option<(Hash, Hash)>,
    was_last_proposed: bool,
    probe: Option<Probe>,
    /// Valid blocks that the node may have marked invalid, oldest mark first.
    marks: Vec<Hash>,
    next_start: Duration,
}

/// The next step of a probe in progress.
pub(super) enum ProbeStep {
    Request(NodeRequest),
    Waiting,
    /// With the probed block.
    Finished(Hash),
}

impl Prober {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let marks = store.load(Table::Metadata, MARKS_KEY)?.unwrap_or_default();
        Ok(Self { marks, ..Self::default() })
    }

    /// Returns whether the node's active chain may differ from its own fork choice.
    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// Returns when the probe in progress or the next one may be able to go on.
    pub fn get_deadline(&self, last_step_at: Duration) -> Option<Duration> {
        match &self.probe {
            Some(probe) => probe.pending_mark.map(|_| last_step_at + SYNC_POLL_INTERVAL),
            None if self.proposed_hash.is_none() && self.candidate.is_none() => None,
            None => Some(self.next_start.max(last_step_at + MIN_INTERVAL / 10)),
        }
    }

    /// Ends a probe whose session has ended. [`Self::start_probe`] removes its marks.
    pub fn abort_probe(&mut self, tree: &mut BlockTree) {
        if self.probe.take().is_some() {
            tree.resume_timers();
        }
    }

    pub fn add_request(&mut self, request: ProbeRequest) {
        match request {
            ProbeRequest::Proposed(hash) => self.proposed_hash = Some(hash),
            // The probe in progress may validate it, and the inclusion monitor repeats its requests.
            ProbeRequest::Candidate(_) if self.is_probing() => {}
            ProbeRequest::Candidate(hash) => {
                let key = hash_value("pawl/probe", &(hash, self.next_start.as_nanos()));
                self.candidate = self.candidate.into_iter().chain([(key, hash)]).min();
            }
        }
    }

    fn take_target(&mut self) -> Option<Hash> {
        let candidate = self.candidate.take().map(|(_, hash)| hash);
        let is_candidate_turn = mem::take(&mut self.was_last_proposed) && candidate.is_some();
        let proposed = self.proposed_hash.take_if(|_| !is_candidate_turn);
        self.was_last_proposed = proposed.is_some();
        proposed.or(candidate)
    }

    /// Starts to remove old marks or to probe a requested block, if that is due. Returns whether so.
    pub fn start_probe(&mut self, now: Duration, tree: &mut BlockTree) -> bool {
        if tree.has_unstarted_timers() {
            return false;
        }
        let is_unknown =
            |hash: &Hash| tree.get_record(hash).is_some_and(|it| it.validity == Validity::Unknown);
        self.proposed_hash = self.proposed_hash.filter(is_unknown);
        self.candidate = self.candidate.filter(|(_, hash)| is_unknown(hash));
        let (target, is_ending) = match self.marks.first() {
            Some(&mark) => (mark, true),
            None if now < self.next_start => return false,
            None => match self.take_target() {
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
        let probe = self.probe.as_mut().expect("the caller checks is_probing");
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
                // Each mark is another block of the tree, which does not grow during a probe.
                Some(hash) if !self.marks.contains(&hash) => {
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
        // The oldest mark is on the pivot chain, so the others cause no further switch.
        if let Some(mark) = self.marks.first() {
            return Ok(ProbeStep::Request(NodeRequest::ReconsiderBlock(*mark)));
        }
        save_marks(&[])?;
        self.next_start = now + MIN_INTERVAL.max(IDLE_FACTOR * (now - probe.started_at));
        tree.resume_timers();
        let target = probe.target;
        self.probe = None;
        Ok(ProbeStep::Finished(target))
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
