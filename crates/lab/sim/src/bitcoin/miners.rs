//! Honest miners, the censor and the miner of private forks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bitcoin::Transaction;
use pawl_bitcoin::{ActivationSignal, BitcoinMessage, MinedBlockResult, NodeRole, RawBlock};
use pawl_bitcoin_model::{BlockBuilder, EXTENSION_MARKER, MwebPart};
use pawl_certificate::{BlockId, Hash};
use pawl_gadget::Input;
use rand::RngExt;

use super::{BitcoinSimulation, MachineConfig, MachineKind, Task};

const MAX_BLOCK_TRANSACTIONS: usize = 4000;
/// Besides its first block, this one of a fork has payments. Their lock time is above the fork's height.
const FORK_PAYMENT_INDEX: usize = 12;
/// Keeps a pushed block below the size from which it would be announced.
const MAX_PUSHED_TRANSACTIONS: usize = 100;

#[derive(Default)]
pub(super) struct Miners {
    block_count: u32,
    /// Each censor's newest block.
    censor_tips: BTreeMap<usize, BlockId>,
    released_hashes: BTreeSet<Hash>,
    /// Each machine's newest result of a submission to its gateway.
    pub last_results: BTreeMap<usize, MinedBlockResult>,
}

impl BitcoinSimulation {
    /// Draws the time to the next event of a Poisson process with a positive `rate`.
    pub(super) fn draw_interval(&mut self, rate: f64) -> Duration {
        Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / rate)
    }

    pub(super) fn set_block_rate(&mut self, machine: usize, block_rate: f64) {
        self.chain.machines[machine].block_rate = block_rate;
        self.chain.machines[machine].mining_generation += 1;
        self.schedule_block(machine);
    }

    fn schedule_block(&mut self, machine: usize) {
        let (rate, generation) = (
            self.chain.machines[machine].block_rate,
            self.chain.machines[machine].mining_generation,
        );
        if rate > 0.0 {
            let time = self.now + self.draw_interval(rate);
            self.schedule_task(time, Task::MineBlock { machine, generation });
        }
    }

    pub(super) fn start_block(&mut self, parent: BlockId) -> BlockBuilder {
        self.chain.miners.block_count += 1;
        BlockBuilder::new(parent, self.chain.miners.block_count)
    }

    pub(super) fn finish_block(
        &mut self,
        builder: BlockBuilder,
        is_valid: bool,
    ) -> (BlockId, RawBlock) {
        let (id, block) = builder.mine_block();
        self.chain.checker.record_block(self.now, id, block.clone(), is_valid);
        (id, block)
    }

    /// Mines an empty child of `parent`, and has a peer of every machine push it.
    pub fn push_block(&mut self, parent: BlockId, is_valid: bool) -> BlockId {
        let builder = self.start_block(parent);
        let builder = if is_valid { builder } else { builder.with_excessive_reward() };
        self.push_mined_block(builder, is_valid)
    }

    /// As [`Self::push_block`], with `transactions`. `is_valid` states whether a node would connect it.
    pub fn push_transactions(
        &mut self,
        parent: BlockId,
        transactions: Vec<Transaction>,
        is_valid: bool,
    ) -> BlockId {
        let builder = BlockBuilder { transactions, ..self.start_block(parent) };
        self.push_mined_block(builder, is_valid)
    }

    /// Mines a valid child of `parent`, which no node receives.
    pub fn create_block(
        &mut self,
        parent: BlockId,
        transactions: Vec<Transaction>,
    ) -> (BlockId, RawBlock) {
        let builder = BlockBuilder { transactions, ..self.start_block(parent) };
        self.finish_block(builder, true)
    }

    /// As [`Self::create_block`], with an `extension`.
    pub fn create_mweb_block(
        &mut self,
        parent: BlockId,
        transactions: Vec<Transaction>,
        extension: MwebPart,
    ) -> RawBlock {
        let builder =
            BlockBuilder { transactions, extension: Some(extension), ..self.start_block(parent) };
        self.finish_block(builder, true).1
    }

    /// Mines a valid child of `parent` on the node of `machine`. Unlike a pushed block, it may have any size.
    pub fn submit_block(
        &mut self,
        machine: usize,
        parent: BlockId,
        transactions: Vec<Transaction>,
    ) -> BlockId {
        let (id, block) = self.create_block(parent, transactions);
        self.call_node(machine, NodeRole::Enforcing, |node| node.submit_block(&block));
        id
    }

    fn push_mined_block(&mut self, builder: BlockBuilder, is_valid: bool) -> BlockId {
        let (id, block) = self.finish_block(builder, is_valid);
        for machine in 0..self.chain.machines.len() {
            self.inject_message(
                machine,
                BitcoinMessage::Block { height: id.height, block: block.clone() },
            );
        }
        id
    }

    pub(super) fn mine_block(&mut self, machine: usize, generation: u32) {
        if self.chain.machines[machine].mining_generation != generation {
            return;
        }
        self.schedule_block(machine);
        let MachineConfig { kind, bypasses_gateway, .. } = self.chain.machines[machine].config;
        let uses_gateway = kind == MachineKind::Honest && !bypasses_gateway;
        let grant = uses_gateway.then(|| self.request_template(machine)).flatten();
        if uses_gateway && grant.is_none() {
            return self.outcome.coverage.increment("templates_refused");
        }
        let node = &self.chain.machines[machine].nodes[&NodeRole::Enforcing];
        // A node without its one peer gives no template.
        let Some(gadget) = self.get_gadget(machine).filter(|_| node.is_responsive(self.now)) else {
            return;
        };
        let (mut parent, mut transactions) =
            (node.model.get_tip(), node.model.list_transactions(MAX_BLOCK_TRANSACTIONS));
        if parent.height < self.chain.genesis.anchor.height {
            return;
        }
        let is_censor = matches!(kind, MachineKind::Censor | MachineKind::RacingCensor);
        let extension = node.model.create_extension(MAX_BLOCK_TRANSACTIONS).filter(|_| !is_censor);
        if is_censor {
            let context = gadget.get_checkpoints().get_election().get_context();
            let required =
                context.parent.required_block.and_then(|hash| self.chain.checker.find_block(&hash));
            let base = required
                .filter(|it| node.model.is_candidate(&it.hash))
                .unwrap_or(context.get_parent_pivot());
            let own_tip = self.chain.miners.censor_tips.get(&machine).copied();
            let own_tip = own_tip.filter(|it| self.chain.checker.is_ancestor(base, *it));
            (parent, transactions) = (own_tip.unwrap_or(base), Vec::new());
        }
        let coinbase_flags = grant.and_then(|it| it.signal).map(ActivationSignal::to_script);
        let coinbase_flags = coinbase_flags.unwrap_or_default();
        let builder =
            BlockBuilder { transactions, extension, coinbase_flags, ..self.start_block(parent) };
        let (id, block) = self.finish_block(builder, true);
        if !is_censor {
            self.outcome.coverage.increment("honest_blocks");
        }
        self.chain.miners.censor_tips.extend(is_censor.then_some((machine, id)));
        if kind == MachineKind::RacingCensor {
            return;
        }
        if !is_censor {
            self.release_withheld_blocks(id.height);
        }
        if uses_gateway {
            return self.submit_to_gateway(machine, block);
        }
        self.call_node(machine, NodeRole::Enforcing, |node| node.submit_block(&block));
    }

    /// Delivers each racing censor's chain up to `height`, or all of it if it leads by one block.
    fn release_withheld_blocks(&mut self, height: u64) {
        for (censor, tip) in self.chain.miners.censor_tips.clone() {
            if self.chain.machines[censor].config.kind != MachineKind::RacingCensor
                || tip.height < height
            {
                continue;
            }
            let min_height = self.chain.checker.get_final_height() + 1;
            let mut blocks = self.chain.checker.list_ancestors(tip, min_height);
            blocks.retain(|it| {
                (it.height <= height || tip.height == height + 1)
                    && self.chain.miners.released_hashes.insert(it.hash)
            });
            for (id, machine) in blocks
                .into_iter()
                .rev()
                .flat_map(|id| (0..self.nodes.len()).map(move |it| (id, it)))
                .collect::<Vec<_>>()
            {
                let block = self.chain.checker.get_raw_block(&id.hash);
                self.inject_message(machine, BitcoinMessage::Block { height: id.height, block });
            }
        }
    }

    /// Mines the blocks of [`super::BitcoinAction::ReleaseFork`].
    fn mine_fork(&mut self, depth: u64, lead: u64) -> Vec<RawBlock> {
        let honest = (0..self.chain.machines.len())
            .filter(|it| self.chain.machines[*it].config.kind == MachineKind::Honest);
        let Some(tip) =
            honest.map(|machine| self.get_node(machine, NodeRole::Enforcing).get_tip()).max()
        else {
            return Vec::new();
        };
        let mut chain = self.chain.checker.list_ancestors(
            tip,
            tip.height.saturating_sub(depth).max(self.chain.genesis.anchor.height),
        );
        let (mut parent, mut blocks) = (chain.pop().unwrap_or(tip), Vec::new());
        let mut transactions = self.create_double_spends(&chain);
        let displaced =
            chain.iter().flat_map(|block| self.chain.checker.list_transactions(&block.hash));
        let mut displaced_hashes = Vec::from_iter(displaced.map(|it| it.hash));
        while parent.height < tip.height + lead {
            if [0, FORK_PAYMENT_INDEX].contains(&blocks.len()) {
                let hashes = std::mem::take(&mut displaced_hashes);
                transactions.extend(self.create_fork_payments(parent.height, &hashes));
            }
            let builder = BlockBuilder {
                transactions: std::mem::take(&mut transactions),
                ..self.start_block(parent)
            };
            let block;
            (parent, block) = self.finish_block(builder, true);
            blocks.push(block);
        }
        blocks
    }

    pub(super) fn feed_fork(&mut self, machine: usize, depth: u64, lead: u64) {
        let is_responsive =
            self.chain.machines[machine].nodes[&NodeRole::Enforcing].is_responsive(self.now);
        if is_responsive && self.nodes[machine].process.is_none() {
            let blocks = self.mine_fork(depth, lead);
            self.chain.checker.record_node_start(machine);
            self.call_node(machine, NodeRole::Enforcing, |node| {
                blocks.iter().for_each(|block| _ = node.submit_block(block))
            });
        }
    }

    pub(super) fn release_fork(&mut self, depth: u64, lead: u64) {
        let blocks = self.mine_fork(depth, lead);
        for machine in 0..self.chain.machines.len() {
            let is_nonenforcing =
                self.chain.machines[machine].config.kind == MachineKind::Nonenforcing;
            let role = if is_nonenforcing { NodeRole::Enforcing } else { NodeRole::Border };
            if self.chain.machines[machine]
                .nodes
                .get(&role)
                .is_some_and(|node| node.is_responsive(self.now))
            {
                self.call_node(machine, role, |node| {
                    blocks.iter().for_each(|block| _ = node.submit_block(block))
                });
            }
        }
    }

    pub(super) fn push_invalid_sibling(&mut self, machine: usize) {
        let node = self.get_node(machine, NodeRole::Enforcing);
        let (height, mut transactions) = (
            node.get_tip().height.saturating_sub(1),
            node.list_transactions(MAX_PUSHED_TRANSACTIONS),
        );
        let Some(hash) =
            node.get_active_hash(height).filter(|_| height >= self.chain.genesis.anchor.height)
        else {
            return;
        };
        // A node would not store a block that violates a lock time.
        transactions.retain(|it| u64::from(it.lock_time.to_consensus_u32()) <= height);
        let builder = BlockBuilder { transactions, ..self.start_block(BlockId { height, hash }) };
        let (id, block) = self.finish_block(builder.with_excessive_reward(), false);
        self.inject_message(machine, BitcoinMessage::Block { height: id.height, block });
    }

    pub(super) fn mine_large_block(&mut self, machine: usize, byte_count: usize) {
        let builder = self.start_block(self.get_node(machine, NodeRole::Enforcing).get_tip());
        let (_, block) = self.finish_block(builder, true);
        let block = RawBlock([&block.0[..], &vec![EXTENSION_MARKER; byte_count]].concat().into());
        self.call_node(machine, NodeRole::Enforcing, |node| node.submit_block(&block));
    }

    pub(super) fn inject_message(&mut self, machine: usize, message: BitcoinMessage) {
        self.inject_peer_message(machine, 0, message);
    }

    pub(super) fn inject_peer_message(
        &mut self,
        machine: usize,
        peer_index: usize,
        message: BitcoinMessage,
    ) {
        if let Some(&connection) = self.list_connections(machine).get(peer_index) {
            let messages = vec![message.into()];
            self.schedule_input(self.now, machine, Input::Received { connection, messages });
        }
    }
}
