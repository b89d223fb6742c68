//! What every strategy works with: the public view, and the miner's own blocks.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use pawl_certificate::{BlockId, FORMAT_VERSION, Hash, Header};
use pawl_chain::{
    Block, Genesis, Parameters, Transaction, compute_transactions_root,
    dag::{BlockStatus, Dag},
    solve_work,
};
use pawl_engine::{ConnectionId, DagMessage, Engine, Event, Message, Output, Protocol};

use super::{MinerResult, eclipse::Eclipse, release::Replay};
use crate::{Activity, Report};

/// Upper bound on the miner's own blocks in memory. The oldest are dropped.
const MAX_OWN_BLOCKS: usize = 200_000;
/// Least time that a release is given to reach all signers.
const MIN_RELEASE_MARGIN: Duration = Duration::from_millis(600);

pub(super) struct OwnBlock {
    pub block: Block,
    /// The nearest ancestor that is not an own block.
    pub base: BlockId,
    pub is_released: bool,
}

/// The public pivot child of a block from which the miner forks.
#[derive(Clone, Copy)]
pub(super) struct CompetingBlock {
    pub hash: Hash,
    pub weight: u64,
    /// The pivot time that it lacks to be eligible.
    pub remaining_delay: Duration,
    /// Whether a release must start now to displace it before it is eligible.
    pub is_due: bool,
}

/// Unreleased blocks that descend from `base`, in topological order.
#[derive(Clone)]
pub(super) struct Fork {
    pub base: BlockId,
    pub blocks: Vec<BlockId>,
}

impl Fork {
    pub fn new(base: BlockId) -> Self {
        Self { base, blocks: Vec::new() }
    }

    pub fn get_tip(&self) -> BlockId {
        self.blocks.last().copied().unwrap_or(self.base)
    }
}

pub(super) struct Context {
    pub engine: Engine,
    pub chain_id: Hash,
    pub parameters: Parameters,
    pub delay: Duration,
    /// The miner's blocks per second in the current attack.
    pub block_rate: f64,
    pub origin: Duration,
    pub now: Duration,
    /// When the block that is being mined was scheduled. Unlike `now`, equal in a whole pool.
    pub mining_time: Duration,
    pub own_blocks: HashMap<Hash, OwnBlock>,
    pub private_transactions: Vec<Transaction>,
    pub sends_dead_headers: bool,
    pub announced_peer_count: Option<usize>,
    /// The connections on which a `Hello` has arrived.
    pub peers: BTreeSet<ConnectionId>,
    pub eclipse: Eclipse,
    pub replays: Vec<Replay>,
    pub outputs: VecDeque<Output>,
    pub reports: VecDeque<Report>,
    mining_order: VecDeque<Hash>,
    miner_tag: u32,
    attack_start_time: Duration,
    honest_block_count: u64,
}

impl Context {
    pub fn new(engine: Engine, genesis: &Genesis, origin: Duration, miner_tag: u32) -> Self {
        Self {
            engine,
            chain_id: genesis.compute_chain_id(),
            parameters: genesis.parameters,
            delay: genesis.parameters.get_confirmation_delay(),
            block_rate: 0.0,
            origin,
            now: Duration::ZERO,
            mining_time: Duration::ZERO,
            own_blocks: HashMap::new(),
            private_transactions: Vec::new(),
            sends_dead_headers: false,
            announced_peer_count: None,
            peers: BTreeSet::new(),
            eclipse: Eclipse::default(),
            replays: Vec::new(),
            outputs: VecDeque::new(),
            reports: VecDeque::new(),
            mining_order: VecDeque::new(),
            miner_tag,
            attack_start_time: Duration::ZERO,
            honest_block_count: 0,
        }
    }

    pub fn start_attack(&mut self, start_time: Duration, hash_rate: f64) {
        self.block_rate = hash_rate / self.parameters.difficulty as f64;
        (self.attack_start_time, self.mining_time) = (start_time, start_time);
        (self.honest_block_count, self.announced_peer_count) = (0, None);
    }

    pub fn get_dag(&self) -> &Dag {
        self.engine.get_dag()
    }

    pub fn report_activity(&mut self, activity: Activity) {
        self.reports.push_back(Report { time: self.now.saturating_sub(self.origin), activity });
    }

    /// Moves the engine's outputs to `outputs`.
    pub fn collect_outputs(&mut self) {
        while let Some(mut output) = self.engine.poll_output() {
            match &mut output {
                Output::Send { connection, messages } => {
                    // The miner announces its own blocks itself.
                    messages.retain(|message| {
                        !matches!(message, Message::Chain(DagMessage::Announce(announcement))
                            if self.own_blocks.contains_key(&announcement.header.compute_hash()))
                    });
                    self.eclipse.rewrite_messages(*connection, messages);
                    if messages.is_empty() {
                        continue;
                    }
                }
                Output::Event(Event::BlockReceived { hash, .. }) => {
                    self.honest_block_count += u64::from(!self.own_blocks.contains_key(hash));
                }
                Output::Disconnect { connection, .. } => self.remove_peer(*connection),
                _ => {}
            }
            self.outputs.push_back(output);
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.peers.remove(&connection);
        self.eclipse.remove_peer(connection);
    }

    /// Estimates how many blocks the other miners find in `duration`.
    pub fn estimate_honest_blocks(&self, duration: Duration) -> f64 {
        // The prior is one delay of observation in which the others had 30% of the hash rate.
        let prior_count = self.block_rate * 3.0 / 7.0 * self.delay.as_secs_f64();
        let observation_time = self.now.saturating_sub(self.attack_start_time) + self.delay;
        (prior_count + self.honest_block_count as f64) * duration.div_duration_f64(observation_time)
    }

    /// Returns the block that every pivot chain passes through: the required one or the checkpoint.
    pub fn get_forced_block(&self) -> MinerResult<BlockId> {
        let dag = self.get_dag();
        if let Some(hash) = self.engine.get_election().get_context().parent.required_block
            && let Some(summary) = dag.get_summary(&hash)?
        {
            return Ok(BlockId { height: summary.header.height, hash });
        }
        Ok(dag.get_checkpoint())
    }

    /// Returns whether enough weight would put a child of the public block `base` on the pivot chain.
    pub fn is_viable(&self, base: BlockId) -> MinerResult<bool> {
        let forced = self.get_forced_block()?;
        Ok(self.get_dag().get_ancestor(&base.hash, forced.height)? == Some(forced.hash))
    }

    /// Returns whether a child of the public block `base` would be live.
    pub fn is_extendable(&self, base: BlockId) -> MinerResult<bool> {
        let dag = self.get_dag();
        Ok(base == dag.get_checkpoint() || dag.get_status(&base.hash)? == Some(BlockStatus::Live))
    }

    pub fn get_pivot_block(&self, height: u64) -> MinerResult<Option<BlockId>> {
        Ok(self.get_dag().get_pivot_hash(height)?.map(|hash| BlockId { height, hash }))
    }

    /// Returns the newest pivot block that the public block `block` descends from, or the block
    /// itself, with the child of that pivot block which leads to `block`.
    pub fn find_fork_point(&self, mut block: BlockId) -> MinerResult<(BlockId, Option<Hash>)> {
        let mut branch_root = None;
        while self.get_pivot_block(block.height)? != Some(block) {
            let parent_hash = match self.own_blocks.get(&block.hash) {
                Some(own) => own.block.header.parent_hash,
                None => match self.get_dag().get_summary(&block.hash)? {
                    Some(summary) => summary.header.parent_hash,
                    None => break,
                },
            };
            branch_root = Some(block.hash);
            block = BlockId { height: block.height - 1, hash: parent_hash };
        }
        Ok((block, branch_root))
    }

    /// Returns the live pivot block that descendants of `base` compete with.
    pub fn get_competing_block(&self, base: BlockId) -> MinerResult<Option<CompetingBlock>> {
        let (fork_point, _) = self.find_fork_point(base)?;
        let dag = self.get_dag();
        let Some(hash) = dag.get_pivot_hash(fork_point.height + 1)? else { return Ok(None) };
        let Some(pivot_time) = dag.get_pivot_time(&hash)? else { return Ok(None) };
        let remaining_delay = self.delay.saturating_sub(pivot_time);
        let is_due = remaining_delay <= (self.delay / 60).max(MIN_RELEASE_MARGIN);
        Ok(Some(CompetingBlock { hash, weight: self.get_weight(&hash)?, remaining_delay, is_due }))
    }

    pub fn get_weight(&self, hash: &Hash) -> MinerResult<u64> {
        Ok(self.get_dag().get_subtree_weight(hash)?.unwrap_or(0))
    }

    pub fn extend_fork(&mut self, fork: &mut Fork) {
        self.extend_fork_with_body(fork, Vec::new());
    }

    pub fn extend_fork_with_body(&mut self, fork: &mut Fork, body: Vec<Transaction>) {
        let timestamp = self.mining_time.saturating_sub(self.origin);
        fork.blocks.push(self.mine_block(fork.get_tip(), Vec::new(), body, timestamp));
    }

    pub fn mine_empty_block(&mut self, parent: BlockId, references: Vec<Hash>) -> BlockId {
        let timestamp = self.mining_time.saturating_sub(self.origin);
        self.mine_block(parent, references, Vec::new(), timestamp)
    }

    pub fn mine_block(
        &mut self,
        parent: BlockId,
        mut references: Vec<Hash>,
        transactions: Vec<Transaction>,
        timestamp: Duration,
    ) -> BlockId {
        references.sort_unstable();
        references.retain(|hash| *hash != parent.hash);
        // Siblings may be equal in all other fields.
        self.miner_tag = self.miner_tag.wrapping_add(1);
        let mut header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent.hash,
            height: parent.height + 1,
            references: references.clone(),
            transactions_root: compute_transactions_root(&transactions),
            miner_tag: self.miner_tag,
            timestamp_ms: timestamp.as_millis() as u64,
            nonce: 0,
        };
        let hash = solve_work(&mut header, self.parameters.difficulty);
        let id = BlockId { height: header.height, hash };
        let block = Block { header, transactions };
        let base = self.own_blocks.get(&parent.hash).map_or(parent, |own| own.base);
        self.own_blocks.insert(hash, OwnBlock { block, base, is_released: false });
        self.mining_order.push_back(hash);
        if self.mining_order.len() > MAX_OWN_BLOCKS {
            self.mining_order.pop_front().map(|oldest| self.own_blocks.remove(&oldest));
        }
        let parent_hash = parent.hash;
        self.report_activity(Activity::BlockMined { block: id, parent_hash, references });
        id
    }
}
