//! Feeds each record to one checker per promise.
//!
//! A checker keeps a compact summary of the records and judges at the end, so the order in which
//! different machines' records are merged cannot change the verdict.

mod certificates;
mod committees;
mod crediting;
mod delay;
mod facts;
mod finality;
mod fork_choice;
mod liveness;
mod signatures;

use facts::Facts;

use crate::{Id, Omission, Record, Report, RunHeader};

trait PromiseChecker: Send {
    /// Sees each record after `facts` has.
    fn observe_record(&mut self, _facts: &Facts, _record: &Record, _report: &mut Report) {}

    fn check_history(&self, facts: &Facts, report: &mut Report);
}

/// All checkers. Memory grows with blocks, checkpoints and deposits, and not with their product
/// with the node count.
pub struct Checker {
    facts: Facts,
    checkers: [Box<dyn PromiseChecker>; 8],
    report: Report,
    /// Each block that a node has stored, with its parent and its height.
    known_blocks: Vec<(Id, Id, u64)>,
}

impl Checker {
    pub fn new(header: RunHeader) -> Self {
        let checkers: [Box<dyn PromiseChecker>; 8] = [
            Box::<finality::FinalityChecker>::default(),
            Box::new(certificates::CertificateChecker),
            Box::<delay::DelayChecker>::default(),
            Box::<signatures::SignatureChecker>::default(),
            Box::<fork_choice::ForkChoiceChecker>::default(),
            Box::new(liveness::LivenessChecker),
            Box::new(crediting::CreditChecker),
            Box::<committees::CommitteeChecker>::default(),
        ];
        Self {
            facts: Facts::new(header),
            checkers,
            report: Report::default(),
            known_blocks: Vec::new(),
        }
    }

    pub fn observe_record(&mut self, record: &Record) {
        self.report.record_count += 1;
        self.facts.observe_record(record);
        for checker in &mut self.checkers {
            checker.observe_record(&self.facts, record, &mut self.report);
        }
    }

    /// Declares that records of a node are missing. Unrecorded signatures of its `key`, and any
    /// unrecorded block if it `is_miner`, then count as omissions.
    pub fn add_lost_node(&mut self, key: Option<Id>, is_miner: bool) {
        self.facts.lost_keys.extend(key);
        self.facts.has_lost_miner |= is_miner;
    }

    /// Adds a block that a node has stored. If a lost node may have mined it, it counts as an
    /// omission, but links the recorded blocks, whose ancestry thus remains checked.
    pub fn add_known_block(&mut self, block: Id, parent: Id, height: u64) {
        self.known_blocks.push((block, parent, height));
    }

    /// Judges the records so far. Without an `Ended` event, P6 is violated.
    pub fn create_report(&mut self) -> Report {
        for &(block, parent, height) in &self.known_blocks {
            if self.facts.has_lost_miner && !self.facts.parents.contains_key(&block) {
                self.facts.parents.insert(block, (parent, height));
                self.report.omissions.insert(Omission::Block(block));
            }
        }
        self.facts.index_ancestry();
        let mut report = self.report.clone();
        report.block_count = self.facts.parents.len() as u64;
        for checker in &self.checkers {
            checker.check_history(&self.facts, &mut report);
        }
        report.summarize_unlisted_violations();
        report
    }
}
