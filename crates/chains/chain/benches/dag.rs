//! Cost per block of the DAG on disk, in a long pause and under attack shapes.
//!
//! `cargo bench -p pawl-chain --bench dag -- [SCENARIO]` runs the scenarios whose name contains
//! SCENARIO. The peak resident size is the process's, so it is meaningful for a single scenario.

use std::{
    env, fs,
    sync::Arc,
    time::{Duration, Instant},
};

use pawl_certificate::{BlockId, FORMAT_VERSION, Hash, Header};
use pawl_chain::{Block, Parameters, dag::Dag};
use pawl_disk::DiskStore;
use pawl_finality::pivot_time::PivotChain;
use pawl_store::{Batch, Store};
use tempfile::TempDir;

const DAY_BLOCKS: usize = 172_800;
const BLOCK_INTERVAL: Duration = Duration::from_millis(500);
const GENESIS: BlockId = BlockId { height: 0, hash: Hash::ZERO };

type Scenario = fn(&mut Node);

const SCENARIOS: &[(&str, Scenario)] = &[
    ("pause", run_pause),
    ("sync", run_sync),
    ("side_branch", run_side_branch),
    ("shallow_reorgs", |node| run_alternating_forks(node, 200)),
    ("deep_reorgs", |node| run_alternating_forks(node, 50_000)),
    ("children", run_children),
    ("old_references", run_old_references),
    ("many_mergers", run_many_mergers),
];

struct Node {
    dag: Dag,
    store: Arc<DiskStore>,
    block_count: u32,
    checkpoint_height: u64,
    _directory: TempDir,
}

fn open_dag(store: &Arc<DiskStore>, now: Duration) -> Dag {
    Dag::open(store.clone(), GENESIS.hash, &Parameters::default(), now).unwrap()
}

impl Node {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let store = Arc::new(DiskStore::open(directory.path()).unwrap());
        let dag = open_dag(&store, Duration::ZERO);
        Self { dag, store, block_count: 0, checkpoint_height: 0, _directory: directory }
    }

    fn add_block(&mut self, parent: BlockId, references: &[Hash]) -> BlockId {
        self.block_count += 1;
        self.dag.advance_clock(BLOCK_INTERVAL * self.block_count).unwrap();
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references: references.to_vec(),
            transactions_root: Hash::ZERO,
            miner_tag: self.block_count,
            timestamp_ms: 0,
            nonce: 0,
        };
        let id = BlockId { height: header.height, hash: header.compute_hash() };
        self.dag.insert_block(&Block { header, transactions: Vec::new() }).unwrap().unwrap();
        id
    }

    fn add_chain(&mut self, parent: BlockId, length: usize) -> BlockId {
        (0..length).fold(parent, |parent, _| self.add_block(parent, &[]))
    }

    /// Adds five blocks, of which two are concurrent.
    fn add_calm_blocks(&mut self) {
        let tip = self.dag.get_tip();
        let (first, second) = (self.add_block(tip, &[]), self.add_block(tip, &[]));
        let merger = self.add_block(first.min(second), &[first.max(second).hash]);
        self.add_chain(merger, 2);
    }

    fn finalize(&mut self, pivot: &Hash) {
        self.checkpoint_height += 1;
        let mut batch = Batch::default();
        self.dag.finalize(self.checkpoint_height, pivot, None, &mut batch).unwrap();
        self.store.write(batch).unwrap();
    }

    /// Runs `step` `step_count` times, with the host's commit timer, and prints its cost.
    fn measure_steps(&mut self, name: &str, step_count: usize, mut step: impl FnMut(&mut Self)) {
        let (start, start_block_count) = (Instant::now(), self.block_count);
        let mut slowest = Duration::ZERO;
        for _ in 0..step_count {
            let step_start = Instant::now();
            step(self);
            slowest = slowest.max(step_start.elapsed());
        }
        let total = start.elapsed();
        let (unit, count) = match self.block_count - start_block_count {
            0 => ("call", step_count as u32),
            block_count => ("block", block_count),
        };
        let mean = total / count;
        println!("  {name:24} {total:>8.1?} {mean:>8.1?}/{unit:5} slowest step {slowest:.1?}");
    }

    fn measure_queries(&mut self) {
        self.measure_steps("create_template", 20, |node| _ = node.dag.create_template().unwrap());
        self.measure_steps("get_newest_eligible", 20, |node| {
            node.dag.get_newest_eligible().unwrap();
        });
        self.measure_steps("open", 1, |node| {
            node.dag = open_dag(&node.store, BLOCK_INTERVAL * node.block_count);
        });
    }
}

fn run_pause(node: &mut Node) {
    for day in ["insert, day 1", "insert, day 2", "insert, day 3"] {
        node.measure_steps(day, DAY_BLOCKS / 5, Node::add_calm_blocks);
    }
    node.measure_queries();
    let step_count = 3 * DAY_BLOCKS / Parameters::default().max_epoch_blocks as usize;
    node.measure_steps("catch up", step_count, |node| {
        let pivot = node.dag.limit_checkpoint(&node.dag.get_tip().hash).unwrap().unwrap();
        node.finalize(&pivot.hash);
        node.dag.discard_dead_blocks(&[]).unwrap();
    });
}

/// A day of blocks and 86,400 checkpoints.
fn run_sync(node: &mut Node) {
    node.measure_steps("insert and finalize", DAY_BLOCKS / 10, |node| {
        node.add_calm_blocks();
        node.add_calm_blocks();
        let tip_height = node.dag.get_tip().height;
        for depth in [7, 5, 3, 1, 0] {
            node.finalize(&node.dag.get_pivot_hash(tip_height - depth).unwrap().unwrap());
        }
    });
}

fn run_side_branch(node: &mut Node) {
    let mut tip = node.add_chain(GENESIS, 2);
    let mut side_tip = GENESIS;
    node.measure_steps("insert", DAY_BLOCKS / 2, |node| {
        tip = node.add_block(tip, &[]);
        side_tip = node.add_block(side_tip, &[]);
    });
    node.measure_queries();
    let pivot = node.dag.get_pivot_hash(1).unwrap().unwrap();
    node.measure_steps("finalize", 1, |node| node.finalize(&pivot));
    node.measure_steps("discard", 100, |node| node.dag.discard_dead_blocks(&[]).unwrap());
    assert_eq!(node.dag.count_unfinalized_blocks(), tip.height - 1);
}

/// Each step makes the other fork the heavier one.
fn run_alternating_forks(node: &mut Node, length: usize) {
    let mut tips = [node.add_chain(GENESIS, length + 1), node.add_chain(GENESIS, length)];
    node.measure_steps("insert", 200, |node| {
        tips = [node.add_chain(tips[1], 2), tips[0]];
    });
}

fn run_children(node: &mut Node) {
    node.add_chain(GENESIS, 2);
    node.measure_steps("insert", 20_000, |node| _ = node.add_block(GENESIS, &[]));
    node.measure_queries();
}

/// A side branch references, in turn, each block of a day-old pivot chain.
fn run_old_references(node: &mut Node) {
    node.add_chain(GENESIS, DAY_BLOCKS);
    let mut side_tip = GENESIS;
    node.measure_steps("insert", 50_000, |node| {
        let reference = node.dag.get_pivot_hash(side_tip.height + 1).unwrap().unwrap();
        side_tip = node.add_block(side_tip, &[reference]);
    });
}

/// The worst known shape: a long side branch references an old block that many forks have merged.
fn run_many_mergers(node: &mut Node) {
    let target = node.add_block(GENESIS, &[]);
    node.add_chain(GENESIS, 50_100);
    for _ in 0..8 {
        node.add_block(GENESIS, &[target.hash]);
    }
    let mut side_tip = node.add_chain(GENESIS, 50_000);
    node.measure_steps("insert", 20, |node| side_tip = node.add_block(side_tip, &[target.hash]));
}

fn main() {
    let filter = env::args().skip(1).find(|argument| !argument.starts_with('-'));
    for (name, run_scenario) in SCENARIOS {
        if name.contains(filter.as_deref().unwrap_or_default()) {
            println!("{name}");
            run_scenario(&mut Node::new());
        }
    }
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
}
