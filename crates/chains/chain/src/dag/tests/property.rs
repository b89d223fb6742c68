//! Random histories with crashes, compared with the reference after every step.

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::{Hash, MAX_REFERENCES};
use pawl_finality::pivot_time::PivotChain;
use proptest::{collection::vec, prelude::*};

use super::{fixture::Fixture, reference::ReferenceDag};
use crate::{
    Block, Parameters,
    dag::{BlockStatus, tables::Limits},
};

/// Selects a stored block: counting back from the newest, or from the oldest that is not final.
#[derive(Clone, Copy, Debug)]
enum Selector {
    Newest(usize),
    OldestUnfinalized(usize),
}

#[derive(Clone, Debug)]
enum Step {
    Insert { parent: Selector, is_parent_live: bool, references: Vec<Selector>, copies: usize },
    MineTemplate,
    Advance { seconds: u64 },
    Finalize { pivot: usize, requirement: Requirement },
    Discard { pinned: Vec<Selector> },
    SaveClock,
    Crash { lost_batch_count: usize },
}

#[derive(Clone, Copy, Debug)]
enum Requirement {
    None,
    Unchanged,
    Stored(Selector),
    /// A child of the selected block that arrives after the checkpoint.
    Late(Selector),
}

fn generate_selector() -> impl Strategy<Value = Selector> {
    prop_oneof![
        3 => (0..4_usize).prop_map(Selector::Newest),
        2 => (0..60_usize).prop_map(Selector::Newest),
        1 => (0..4_usize).prop_map(Selector::OldestUnfinalized),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    let requirement = prop_oneof![
        Just(Requirement::None),
        Just(Requirement::Unchanged),
        generate_selector().prop_map(Requirement::Stored),
        generate_selector().prop_map(Requirement::Late),
    ];
    let copies = prop_oneof![30 => Just(1), 1 => Just(10)];
    let references = vec(generate_selector(), 0..3);
    prop_oneof![
        24 => (generate_selector(), prop::bool::weighted(0.9), references, copies).prop_map(
            |(parent, is_parent_live, references, copies)| {
                Step::Insert { parent, is_parent_live, references, copies }
            }
        ),
        2 => Just(Step::MineTemplate),
        6 => (1..6_u64).prop_map(|seconds| Step::Advance { seconds }),
        3 => (0..6_usize, requirement)
            .prop_map(|(pivot, requirement)| Step::Finalize { pivot, requirement }),
        2 => vec(generate_selector(), 0..2).prop_map(|pinned| Step::Discard { pinned }),
        1 => Just(Step::SaveClock),
        2 => (0..8_usize).prop_map(|lost_batch_count| Step::Crash { lost_batch_count }),
    ]
}

struct History {
    fixture: Fixture,
    reference: ReferenceDag,
    arrivals: Vec<Hash>,
    /// Element i is the expected state after a crash that i + 1 batches survive.
    snapshots: Vec<ReferenceDag>,
}

impl History {
    fn new(max_epoch_blocks: u32, record_cache_bytes: usize) -> Self {
        let parameters =
            Parameters { max_epoch_blocks, confirmation_delay_ms: 6000, ..Parameters::default() };
        let limits = Limits { record_cache_bytes, dirty_record_count: 2, ..Limits::default() };
        let fixture = Fixture::new(&parameters, limits);
        let reference = ReferenceDag::new(parameters);
        let arrivals = vec![reference.checkpoint];
        Self { fixture, snapshots: vec![reference.clone()], reference, arrivals }
    }

    fn select_block(&self, selector: Selector, is_live: bool) -> Hash {
        let reference = &self.reference;
        let mut hashes = self.arrivals.clone();
        hashes.retain(|hash| {
            reference.blocks.contains_key(hash)
                && (!is_live || reference.get_status(hash) == BlockStatus::Live)
        });
        let selected = match selector {
            Selector::Newest(offset) => hashes.iter().rev().nth(offset),
            Selector::OldestUnfinalized(offset) => hashes
                .iter()
                .filter(|hash| reference.get_status(hash) != BlockStatus::Final)
                .nth(offset),
        };
        selected.copied().unwrap_or(reference.checkpoint)
    }

    fn select_blocks(&self, selectors: &[Selector]) -> Vec<Hash> {
        selectors.iter().map(|selector| self.select_block(*selector, false)).collect()
    }

    /// Expects the current state from every batch that has no snapshot yet.
    fn record_snapshots(&mut self) {
        self.snapshots.resize(self.fixture.store.count_batches(), self.reference.clone());
    }

    fn check_reorg_depth(&self, old_chain: &[Hash], reorg_depth: u64) {
        let chain = self.reference.compute_pivot_chain();
        let expected = old_chain.iter().filter(|hash| !chain.contains(hash)).count();
        assert_eq!(reorg_depth, expected as u64);
    }

    fn insert_block(&mut self, block: &Block) {
        let old_chain = self.reference.compute_pivot_chain();
        let insertion = self.fixture.insert_block(block);
        let hash = block.header.compute_hash();
        self.reference.insert_block(&block.header);
        self.arrivals.push(hash);
        assert_eq!(insertion.status, self.reference.get_status(&hash));
        self.check_reorg_depth(&old_chain, insertion.reorg_depth);
    }

    fn finalize(&mut self, pivot_offset: usize, requirement: Requirement) {
        let pivot = self.select_block(Selector::OldestUnfinalized(pivot_offset), true);
        let mut late_block = None;
        let required = match requirement {
            Requirement::None => None,
            Requirement::Unchanged => self.reference.required_block,
            Requirement::Stored(selector) => Some(self.select_block(selector, false)),
            Requirement::Late(selector) => {
                let block = self.fixture.create_block(self.select_block(selector, false), &[]);
                Some(late_block.insert(block).header.compute_hash())
            }
        };
        let old_chain = self.reference.compute_pivot_chain();
        let reorg_depth = self.fixture.finalize(pivot, required);
        // Only the last batch holds the checkpoint.
        self.snapshots.resize(self.fixture.store.count_batches() - 1, self.reference.clone());
        self.reference.finalize(self.fixture.checkpoint_height, pivot, required);
        self.check_reorg_depth(&old_chain, reorg_depth);
        if let Some(block) = late_block {
            self.record_snapshots();
            self.insert_block(&block);
        }
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Insert { parent, is_parent_live, references, copies } => {
                let parent = self.select_block(parent, is_parent_live);
                let references = self.select_blocks(&references);
                for _ in 0..copies {
                    let block = self.fixture.create_block(parent, &references);
                    self.insert_block(&block);
                    self.record_snapshots();
                }
            }
            Step::MineTemplate => {
                let template = self.fixture.dag.create_template().unwrap();
                let block = self.fixture.create_block(template.parent.hash, &template.references);
                self.insert_block(&block);
            }
            Step::Advance { seconds } => {
                self.fixture.end_turn_after(0);
                self.record_snapshots();
                self.fixture.advance_seconds(seconds);
                self.reference.advance_seconds(seconds);
            }
            Step::Finalize { pivot, requirement } => self.finalize(pivot, requirement),
            Step::Discard { pinned } => {
                let pinned = self.select_blocks(&pinned);
                self.fixture.dag.discard_dead_blocks(&pinned).unwrap();
                self.reference.discard_dead_blocks(&pinned);
            }
            Step::SaveClock => self.fixture.dag.save_clock().unwrap(),
            Step::Crash { lost_batch_count } => {
                let batch_count = self.snapshots.len().saturating_sub(lost_batch_count).max(1);
                self.snapshots.truncate(batch_count);
                self.reference = self.snapshots[batch_count - 1].clone();
                self.fixture.restart(batch_count);
            }
        }
        self.record_snapshots();
    }

    fn check_chain(&self) {
        let (dag, reference) = (&self.fixture.dag, &self.reference);
        let chain = reference.compute_pivot_chain();
        let actual: Vec<_> =
            (0..).map_while(|height| dag.get_pivot_hash(height).unwrap()).collect();
        assert_eq!(actual, chain);
        assert_eq!(dag.get_checkpoint().hash, reference.checkpoint);
        let eligible = dag.get_newest_eligible().unwrap();
        assert_eq!(eligible.map(|block| block.hash), reference.find_newest_eligible());
        let next = chain.get(eligible.unwrap_or(dag.get_checkpoint()).height as usize + 1);
        let expected =
            next.map(|hash| Duration::from_secs(6 - reference.blocks[hash].pivot_seconds));
        assert_eq!(dag.get_time_to_next_eligible().unwrap(), expected);
        let final_count = reference.blocks[&reference.checkpoint].past.len();
        assert_eq!(dag.count_unfinalized_blocks(), (reference.blocks.len() - final_count) as u64);
        for hash in &self.arrivals {
            let summary = dag.get_summary(hash).unwrap();
            let expected = reference.blocks.get(hash).map(|block| {
                (reference.get_status(hash), chain.contains(hash), block.checkpoint_height)
            });
            let actual =
                summary.map(|block| (block.status, block.is_pivot, block.checkpoint_height));
            assert_eq!(actual, expected);
        }
    }

    fn check_block(&self, hash: &Hash) {
        let (dag, reference) = (&self.fixture.dag, &self.reference);
        let block = &reference.blocks[hash];
        let is_live = reference.get_status(hash) == BlockStatus::Live;
        let has_epoch = is_live || self.fixture.is_pivot(*hash);
        assert_eq!(dag.get_epoch(hash).unwrap(), has_epoch.then(|| reference.compute_epoch(hash)));
        let pivot_time = is_live.then_some(Duration::from_secs(block.pivot_seconds));
        assert_eq!(dag.get_pivot_time(hash).unwrap(), pivot_time);
        let weight = is_live.then(|| reference.compute_weight(hash));
        assert_eq!(dag.get_subtree_weight(hash).unwrap(), weight);
        for height in 0..=block.ancestors.len() {
            let expected = block.ancestors.get(height).filter(|_| has_epoch);
            assert_eq!(dag.get_ancestor(hash, height as u64).unwrap().as_ref(), expected);
        }
        if is_live {
            let limit = reference.parameters.max_epoch_blocks as usize;
            let fits = |other: &&Hash| reference.compute_unfinalized_past(other).len() <= limit;
            let actual = dag.limit_checkpoint(hash).unwrap().map(|block| block.hash);
            assert_eq!(actual.as_ref(), block.ancestors.iter().rfind(fits));
            for other in reference.blocks.keys() {
                assert_eq!(dag.is_covered_by(other, hash).unwrap(), block.past.contains(other));
            }
        }
    }

    fn check_template(&self) {
        let reference = &self.reference;
        let template = self.fixture.dag.create_template().unwrap();
        assert!(template.references.len() <= MAX_REFERENCES && template.references.is_sorted());
        let parent_past = &reference.blocks[&template.parent.hash].past;
        let compute_epoch = |roots: &[Hash]| -> BTreeSet<Hash> {
            roots.iter().flat_map(|root| &reference.blocks[root].past - parent_past).collect()
        };
        let epoch = compute_epoch(&template.references);
        let limit = reference.parameters.max_epoch_blocks as usize;
        assert!(epoch.len() < limit);
        let count_dead_arrivals = |blocks: &BTreeSet<Hash>| {
            blocks.iter().filter(|hash| !reference.blocks[hash].was_live_on_arrival).count()
        };
        assert!(count_dead_arrivals(&epoch) <= limit / 4);
        let backlog = compute_epoch(&reference.list_live_blocks());
        if backlog.len() < limit
            && count_dead_arrivals(&backlog) <= limit / 4
            && template.references.len() < MAX_REFERENCES
        {
            assert_eq!(epoch, backlog);
        }
    }
}

proptest! {
    #[test]
    fn dag_matches_reference(
        max_epoch_blocks in prop_oneof![Just(4), Just(12), Just(64)],
        record_cache_bytes in prop_oneof![Just(0), Just(4096), Just(1 << 20)],
        steps in vec(generate_step(), 1..100),
    ) {
        let mut history = History::new(max_epoch_blocks, record_cache_bytes);
        for step in steps {
            history.run_step(step);
            history.check_chain();
            history.check_template();
        }
        for hash in history.reference.blocks.keys() {
            history.check_block(hash);
        }
    }
}
