//! The parts of a history that several checkers read. Nothing here judges.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::{
    CertificateFacts, CommitteeFacts, Event, Id, NodeIndex, Omission, Promise, Record, Report,
    RunHeader, Submission, VoteKind, ancestry::Ancestry,
};

/// The certificates of one checkpoint.
pub(super) struct Certified {
    /// The earliest time at which one was recorded, or a node reported the checkpoint final.
    pub time_us: u64,
    pub variants: Vec<CertificateFacts>,
}

pub(super) struct Credit {
    pub consumer: u32,
    pub time_us: u64,
    pub recipient: Id,
    pub amount: u64,
    pub checkpoint_height: u64,
}

/// The newest checkpoint that a node has reported on its current disk.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub height: u64,
    pub checkpoint: Id,
}

pub(super) struct Facts {
    pub header: RunHeader,
    malicious_nodes: HashSet<NodeIndex>,
    pub malicious_keys: HashSet<Id>,
    /// Each block's parent and own height.
    pub parents: BTreeMap<Id, (Id, u64)>,
    pub ancestry: Ancestry,
    /// By height and checkpoint.
    pub checkpoints: BTreeMap<(u64, Id), Certified>,
    pub committees: BTreeMap<Id, CommitteeFacts>,
    pub progress: HashMap<NodeIndex, Progress>,
    /// For each checkpoint, a bitmap over `key_indexes` of the keys that released a Sign.
    sign_bitmaps: HashMap<Id, KeySet>,
    key_indexes: HashMap<Id, usize>,
    /// The time of the first attempt, with all attempts merged.
    pub submissions: BTreeMap<Id, (u64, Submission)>,
    pub credits: BTreeMap<Id, Vec<Credit>>,
    started_nodes: HashSet<NodeIndex>,
    /// By the signing key of the node that restarted.
    restart_counts: HashMap<Option<Id>, usize>,
    /// The keys of the nodes whose records are missing, and whether one of those nodes mines.
    pub lost_keys: HashSet<Id>,
    pub has_lost_miner: bool,
    /// `live_nodes` and `consumer_count`.
    pub ending: Option<(BTreeSet<NodeIndex>, u32)>,
}

/// A bitmap over key indexes.
#[derive(Default)]
pub(super) struct KeySet(Vec<u64>);

impl KeySet {
    pub fn insert(&mut self, index: usize) {
        if self.0.len() <= index / 64 {
            self.0.resize(index / 64 + 1, 0);
        }
        self.0[index / 64] |= 1 << (index % 64);
    }

    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }
}

impl Facts {
    /// Returns the confirmation delay that governs the checkpoint at `height`.
    pub fn get_delay_ms(&self, height: u64) -> u64 {
        let mut checkpoints =
            self.checkpoints.range((height, Id::default())..=(height, Id(u64::MAX)));
        let committee =
            checkpoints.find_map(|(_, it)| self.committees.get(&it.variants.first()?.committee));
        // No change can take effect in the first term, whatever its record states.
        committee
            .filter(|it| it.term > 0)
            .and_then(|it| it.confirmation_delay_ms)
            .unwrap_or(self.header.confirmation_delay_ms)
    }

    pub fn new(header: RunHeader) -> Self {
        Self {
            malicious_nodes: header.malicious_nodes.iter().copied().collect(),
            malicious_keys: header.malicious_keys.iter().copied().collect(),
            parents: BTreeMap::new(),
            ancestry: Ancestry::new(header.genesis_block, &BTreeMap::new()),
            checkpoints: BTreeMap::new(),
            committees: BTreeMap::new(),
            progress: HashMap::new(),
            sign_bitmaps: HashMap::new(),
            key_indexes: HashMap::new(),
            submissions: BTreeMap::new(),
            credits: BTreeMap::new(),
            started_nodes: HashSet::new(),
            restart_counts: HashMap::new(),
            lost_keys: HashSet::new(),
            has_lost_miner: false,
            ending: None,
            header,
        }
    }

    pub fn observe_record(&mut self, &Record { time_us, ref event }: &Record) {
        match *event {
            Event::BlockMined { block, parent, height, .. } => {
                self.parents.insert(block, (parent, height));
            }
            Event::ProcessStarted { node, key } if !self.started_nodes.insert(node) => {
                *self.restart_counts.entry(key).or_default() += 1;
            }
            Event::Finalized { node, height, checkpoint }
            | Event::Status { node, checkpoint_height: height, checkpoint, .. }
                if self.is_honest(node) && height > 0 =>
            {
                self.progress.insert(node, Progress { height, checkpoint });
                self.add_checkpoint(time_us, height, checkpoint);
            }
            Event::DiskReplaced { node } => drop(self.progress.remove(&node)),
            Event::Certificate(ref certificate) => {
                let entry =
                    self.add_checkpoint(time_us, certificate.height, certificate.checkpoint);
                if !entry.variants.contains(certificate) {
                    entry.variants.push(certificate.clone());
                }
            }
            Event::Committee(ref facts) => {
                self.committees.entry(facts.committee).or_insert_with(|| facts.clone());
            }
            Event::Signed { key, kind, checkpoint, .. } => {
                let key_count = self.key_indexes.len();
                let index = *self.key_indexes.entry(key).or_insert(key_count);
                if kind == VoteKind::Sign {
                    self.sign_bitmaps.entry(checkpoint).or_default().insert(index);
                }
            }
            Event::Submitted(ref submission) => {
                let entry = self.submissions.entry(submission.transaction);
                let (first_time_us, merged) = entry.or_insert((time_us, submission.clone()));
                *first_time_us = time_us.min(*first_time_us);
                merged.is_accepted |= submission.is_accepted;
                merged.is_double_spent |= submission.is_double_spent;
            }
            Event::Credited { consumer, transaction, recipient, amount, checkpoint_height } => {
                let credit = Credit { consumer, time_us, recipient, amount, checkpoint_height };
                self.credits.entry(transaction).or_default().push(credit);
            }
            Event::Ended { ref live_nodes, consumer_count } => {
                let (all_nodes, count) = self.ending.get_or_insert_default();
                all_nodes.extend(live_nodes);
                *count = consumer_count.max(*count);
            }
            _ => {}
        }
    }

    fn add_checkpoint(&mut self, time_us: u64, height: u64, checkpoint: Id) -> &mut Certified {
        let entry = self.checkpoints.entry((height, checkpoint));
        let certified = entry.or_insert(Certified { time_us, variants: Vec::new() });
        certified.time_us = time_us.min(certified.time_us);
        certified
    }

    pub fn index_ancestry(&mut self) {
        self.ancestry = Ancestry::new(self.header.genesis_block, &self.parents);
    }

    pub fn is_honest(&self, node: NodeIndex) -> bool {
        !self.malicious_nodes.contains(&node)
    }

    pub fn get_clock_error_us(&self) -> u64 {
        self.header.clock_error_ms.saturating_mul(1000)
    }

    /// `None` for a key that has released no signature.
    pub fn get_key_index(&self, key: Id) -> Option<usize> {
        self.key_indexes.get(&key).copied()
    }

    pub fn has_signed(&self, key: Id, checkpoint: Id) -> bool {
        let pair = self.sign_bitmaps.get(&checkpoint).zip(self.get_key_index(key));
        pair.is_some_and(|(keys, index)| keys.contains(index))
    }

    pub fn iter_at_height(&self, height: u64) -> impl Iterator<Item = &Certified> {
        let range = (height, Id(0))..=(height, Id(u64::MAX));
        self.checkpoints.range(range).map(|(_, certified)| certified)
    }

    /// Reports a violation, unless a lost node explains `omission`, or a restart that explains no
    /// other omission of its kind.
    pub fn report_omission(
        &self,
        report: &mut Report,
        promise: Promise,
        omission: Omission,
        message: String,
    ) {
        let is_lost = match omission {
            Omission::Block(_) => self.has_lost_miner,
            Omission::Signature { key, .. } => self.lost_keys.contains(&key),
        };
        let (restart_count, kind) = match omission {
            Omission::Block(_) => {
                (self.restart_counts.values().sum(), [0, u64::MAX].map(Id).map(Omission::Block))
            }
            Omission::Signature { key, .. } => (
                self.restart_counts.get(&Some(key)).copied().unwrap_or(0),
                [0, u64::MAX].map(|id| Omission::Signature { key, checkpoint: Id(id) }),
            ),
        };
        if is_lost || report.omissions.range(kind[0]..=kind[1]).count() < restart_count {
            report.omissions.insert(omission);
        } else if !report.omissions.contains(&omission) {
            report.add_violation(promise, message);
        }
    }

    /// Reports a violation unless `block` is `ancestor` or descends from it.
    pub fn require_descendant(
        &self,
        report: &mut Report,
        promise: Promise,
        (block, ancestor): (Id, Id),
        describe_block: impl Fn() -> String,
    ) {
        let describe = |verb| format!("{} {block} {verb} final block {ancestor}", describe_block());
        match self.ancestry.is_descendant(block, ancestor) {
            Ok(true) => {}
            Ok(false) => report.add_violation(promise, describe("does not descend from")),
            Err(unrecorded) => {
                let message = describe("has no recorded path to");
                self.report_omission(report, promise, Omission::Block(unrecorded), message);
            }
        }
    }
}
