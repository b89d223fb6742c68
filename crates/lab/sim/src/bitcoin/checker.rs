//! Checks the promises against the blocks as they were mined, and against the nodes' own chains.

use std::{collections::BTreeMap, time::Duration};

use pawl_bitcoin::{BlockTransaction, COINBASE_MATURITY, NodeRole, RawBlock, map_script};
use pawl_bitcoin_model::{TipChange, has_peg_in};
use pawl_certificate::{BlockId, Certificate, Checkpoint, Hash, ProtocolVersion};
use pawl_finality::receipt_tables::load_receipts;
use pawl_gadget::Event;

use super::{BitcoinSimulation, MachineKind};

struct MinedBlock {
    height: u64,
    raw: RawBlock,
    mined_at: Duration,
    is_valid: bool,
}

#[derive(Clone, Copy, Default)]
struct MachineRecord {
    /// The newest block that the process has reported final on its current disk.
    reported_height: u64,
    /// Whether the enforcing node has yet to regain that block after a start.
    is_node_recovering: bool,
}

pub(super) struct Checker {
    blocks: BTreeMap<Hash, MinedBlock>,
    /// By height.
    final_hashes: Vec<Hash>,
    /// By height, from 1.
    checkpoint_hashes: Vec<Hash>,
    machines: Vec<MachineRecord>,
    /// The longest time from the mining of a block to its first report as final.
    pub max_final_age: Duration,
}

impl Checker {
    /// `history` is the existing chain from height 1 to the anchor.
    pub fn new(history: &[RawBlock], machine_count: usize) -> Self {
        let headers = Vec::from_iter(history.iter().filter_map(RawBlock::get_header));
        let mut checker = Self {
            blocks: BTreeMap::new(),
            final_hashes: vec![headers[0].get_parent_hash()],
            checkpoint_hashes: Vec::new(),
            machines: vec![MachineRecord::default(); machine_count],
            max_final_age: Duration::ZERO,
        };
        for (height, (header, raw)) in (1..).zip(headers.iter().zip(history)) {
            checker.record_block(
                Duration::ZERO,
                BlockId { height, hash: header.compute_hash() },
                raw.clone(),
                true,
            );
            checker.final_hashes.push(header.compute_hash());
        }
        checker
    }

    pub fn record_block(&mut self, mined_at: Duration, id: BlockId, raw: RawBlock, is_valid: bool) {
        self.blocks.insert(id.hash, MinedBlock { height: id.height, raw, mined_at, is_valid });
    }

    pub fn forget_reports(&mut self, machine: usize) {
        self.machines[machine].reported_height = 0;
    }

    pub fn record_node_start(&mut self, machine: usize) {
        self.machines[machine].is_node_recovering = true;
    }

    pub fn get_final_height(&self) -> u64 {
        self.final_hashes.len() as u64 - 1
    }

    pub fn get_final_hash(&self, height: u64) -> Option<Hash> {
        self.final_hashes.get(height as usize).copied()
    }

    /// Returns the valid blocks among `tip` and its ancestors that are not final.
    pub fn list_displaced_blocks(&self, tip: BlockId) -> Vec<BlockId> {
        let blocks = self.list_ancestors(tip, 1).into_iter().take_while(|it| !self.is_final(*it));
        blocks.filter(|it| self.blocks[&it.hash].is_valid).collect()
    }

    pub fn find_block(&self, hash: &Hash) -> Option<BlockId> {
        self.blocks.get(hash).map(|block| BlockId { height: block.height, hash: *hash })
    }

    pub fn get_raw_block(&self, hash: &Hash) -> RawBlock {
        self.blocks[hash].raw.clone()
    }

    pub fn list_transactions(&self, hash: &Hash) -> Vec<BlockTransaction> {
        self.blocks[hash].raw.decode_transactions().expect("it was built here")
    }

    /// Returns `block` and its ancestors down to `min_height`, newest first.
    pub fn list_ancestors(&self, block: BlockId, min_height: u64) -> Vec<BlockId> {
        let get_parent = |it: &BlockId| {
            self.find_block(&self.blocks.get(&it.hash)?.raw.get_header()?.get_parent_hash())
        };
        std::iter::successors(Some(block), get_parent)
            .take_while(|it| it.height >= min_height)
            .collect()
    }

    pub fn is_ancestor(&self, ancestor: BlockId, block: BlockId) -> bool {
        self.list_ancestors(block, ancestor.height).last() == Some(&ancestor)
    }

    fn is_final(&self, block: BlockId) -> bool {
        self.final_hashes.get(block.height as usize) == Some(&block.hash)
    }
}

impl BitcoinSimulation {
    pub(super) fn observe_event(&mut self, machine: usize, event: Event) {
        match event {
            Event::Finalized { certificate, .. } => {
                if let Err(message) = self.check_certificate(machine, &certificate) {
                    let height = certificate.checkpoint.height;
                    self.report_violation(
                        "Finality",
                        format!("checkpoint {height} of machine {machine} {message}"),
                    );
                }
            }
            Event::Conflict { reason } => {
                self.report_violation("Conflict", format!("machine {machine}: {reason}"))
            }
            Event::ForkRefused(_) => self.outcome.coverage.increment("forks_refused"),
            Event::Reorg { depth } if depth > 10 => {
                self.outcome.coverage.increment("reorgs_deeper_than_10")
            }
            _ => {}
        }
    }

    fn check_certificate(
        &mut self,
        machine: usize,
        certificate: &Certificate,
    ) -> Result<(), String> {
        let checkpoint = &certificate.checkpoint;
        let index = checkpoint.height as usize - 1;
        // A crash can omit events, so a later one may be the first to report a height.
        while self.chain.checker.checkpoint_hashes.len() <= index {
            let height = self.chain.checker.checkpoint_hashes.len() as u64 + 1;
            let certificates = self
                .get_gadget(machine)
                .expect("it is running")
                .get_checkpoints()
                .get_certificates();
            let next =
                certificates.get_certificate(height).ok().flatten().ok_or("lacks an ancestor")?;
            self.check_new_checkpoint(machine, &next.checkpoint)?;
            self.chain.checker.checkpoint_hashes.push(next.checkpoint_hash);
        }
        if self.chain.checker.checkpoint_hashes[index] != certificate.checkpoint_hash {
            return Err("conflicts with another machine's".into());
        }
        let node = self.get_node(machine, NodeRole::Enforcing);
        let is_active =
            node.get_active_hash(checkpoint.pivot_height) == Some(checkpoint.pivot_hash);
        let record = &mut self.chain.checker.machines[machine];
        record.reported_height = checkpoint.pivot_height;
        (is_active || record.is_node_recovering)
            .then_some(())
            .ok_or("is not on its node's active chain".into())
    }

    /// Promises P1, P3 and exactly one receipt per output.
    fn check_new_checkpoint(
        &mut self,
        machine: usize,
        checkpoint: &Checkpoint,
    ) -> Result<(), String> {
        let checker = &mut self.chain.checker;
        let mut blocks = checker.list_ancestors(checkpoint.get_pivot(), checker.get_final_height());
        if !blocks.pop().is_some_and(|parent| checker.is_final(parent)) {
            return Err("does not extend its parent".into());
        }
        if self.now < self.chain.genesis_time {
            return Err("precedes the time of the genesis".into());
        }
        let delay = self.chain.genesis.parameters.get_confirmation_delay();
        if blocks.iter().any(|it| self.now < checker.blocks[&it.hash].mined_at + delay) {
            return Err("covers a block that is newer than the confirmation delay".into());
        }
        let (pivot, genesis) = (checkpoint.get_pivot(), &self.chain.genesis);
        let count = u64::from(genesis.parameters.get_min_confirmation_count(genesis.version));
        let is_confirming = |(hash, block): (&Hash, &MinedBlock)| {
            block.height + 1 == pivot.height + count
                && checker.is_ancestor(pivot, BlockId { height: block.height, hash: *hash })
        };
        if count > 1 && !blocks.is_empty() && !checker.blocks.iter().any(is_confirming) {
            return Err(format!("has a pivot block with fewer than {count} confirmations"));
        }
        let mut named_hashes =
            blocks.iter().map(|block| &block.hash).chain(&checkpoint.required_block);
        if !named_hashes.all(|hash| checker.blocks[hash].is_valid) {
            return Err("covers or requires an invalid block".into());
        }
        if checkpoint.required_block.is_some() {
            self.outcome.defense_start.get_or_insert(self.now);
            self.outcome.coverage.increment("checkpoints_with_required_block");
        }
        self.outcome.coverage.add_count("stake_updates", checkpoint.stake_updates.len() as u64);
        let mut expected = Vec::new();
        for block in blocks.iter().rev() {
            checker.final_hashes.push(block.hash);
            checker.max_final_age =
                checker.max_final_age.max(self.now - checker.blocks[&block.hash].mined_at);
            let matured_height = block
                .height
                .checked_sub(COINBASE_MATURITY)
                .filter(|it| *it > self.chain.genesis.anchor.height);
            let matured = matured_height.map(|height| {
                let hash = checker.final_hashes[height as usize];
                (BlockId { height, hash }, checker.list_transactions(&hash).remove(0))
            });
            let payments = checker.list_transactions(&block.hash).into_iter().skip(1);
            for (own_block, transaction) in
                matured.into_iter().chain(payments.map(|it| (*block, it)))
            {
                let has_block = ProtocolVersion(genesis.version).has_receipt_blocks();
                let outputs = (0..).zip(&transaction.body.output).filter(|(index, it)| {
                    let is_peg_in = *index == 0 && has_peg_in(&transaction.body);
                    !it.script_pubkey.is_op_return() && !is_peg_in
                });
                expected.extend(outputs.map(|(index, it)| {
                    (
                        transaction.hash,
                        Some(index),
                        map_script(&it.script_pubkey),
                        it.value.to_sat(),
                        has_block.then_some(own_block),
                    )
                }));
                let deposit = self.chain.wallets.deposits.get_mut(&transaction.hash);
                if deposit.is_some_and(|deposit| deposit.final_at.replace(self.now).is_some()) {
                    return Err(format!("repeats deposit {}", transaction.hash));
                }
            }
        }
        let receipts = load_receipts(&self.nodes[machine].disk, checkpoint.height)
            .map_err(|it| it.to_string())?;
        checkpoint
            .verify_receipts(&receipts)
            .map_err(|error| format!("has other stored receipts: {error}"))?;
        let actual = receipts.iter().map(|it| {
            (
                it.transaction_hash,
                it.output_index,
                it.recipient,
                it.amount.0,
                it.block.as_deref().copied(),
            )
        });
        actual
            .eq(expected)
            .then_some(())
            .ok_or("has receipts that differ from its blocks' outputs".into())
    }

    /// Promises P1 and P5 for the nodes, at every step of a reorg.
    pub(super) fn check_tip_changes(
        &mut self,
        machine: usize,
        role: NodeRole,
        changes: &[TipChange],
    ) {
        let (checker, node) = (&self.chain.checker, self.get_node(machine, role));
        let MachineRecord { reported_height, is_node_recovering } = checker.machines[machine];
        let is_executed = |block: BlockId| {
            let backend = self.get_gadget(machine).map(|gadget| gadget.get_backend());
            let info = backend.and_then(|backend| backend.get_block(&block.hash).ok()?);
            checker.is_final(block) || info.is_some_and(|info| info.checkpoint_height.is_some())
        };
        let violation = changes.iter().find(|change| match (role, **change) {
            (NodeRole::Enforcing, TipChange::Connected(block) | TipChange::Disconnected(block)) => {
                !is_node_recovering && block.height <= reported_height
            }
            (NodeRole::FinalOnly, TipChange::Connected(block)) => !is_executed(block),
            (NodeRole::FinalOnly, TipChange::Disconnected(_)) => true,
            (NodeRole::Border, _) => false,
        });
        let has_recovered = node.get_active_hash(reported_height)
            == Some(checker.final_hashes[reported_height as usize])
            && self
                .get_gadget(machine)
                .is_some_and(|it| it.get_backend().get_node_tip(role) == Some(node.get_tip()));
        if let Some(change) = violation {
            self.report_violation(
                "Enforcement",
                format!(
                    "the {role:?} node of machine {machine} left the certified chain: {change:?}"
                ),
            );
        }
        if role == NodeRole::Enforcing && has_recovered {
            self.chain.checker.machines[machine].is_node_recovering = false;
        }
    }

    /// Describes a node that lacks the final block at `min_height`.
    pub(super) fn find_lag(&self, min_height: u64) -> Option<String> {
        let Some(&hash) = self.chain.checker.final_hashes.get(min_height as usize) else {
            let status = self.get_gadget(0).and_then(|gadget| gadget.create_status().ok());
            return Some(format!(
                "no block at height {min_height} is final; machine 0 has {status:?}"
            ));
        };
        for machine in (0..self.chain.machines.len())
            .filter(|it| self.chain.machines[*it].config.kind == MachineKind::Honest)
        {
            let status = self.get_gadget(machine)?.create_status().ok()?;
            if status.finalized_height < min_height {
                return Some(format!(
                    "machine {machine} lacks final block {min_height}, and has {status:?}"
                ));
            }
            for (role, node) in &self.chain.machines[machine].nodes {
                let is_active = node.model.get_active_hash(min_height) == Some(hash);
                if !(is_active || *role == NodeRole::Border && node.model.is_candidate(&hash)) {
                    return Some(format!(
                        "the {role:?} node of machine {machine} lacks final block {min_height}"
                    ));
                }
            }
        }
        None
    }

    /// Returns a deposit that is neither final nor double-spent.
    pub(super) fn find_pending_deposit(&self) -> Option<&Hash> {
        let mut deposits = self.chain.wallets.deposits.iter();
        Some(deposits.find(|(_, it)| it.final_at.is_none() && !it.is_double_spent)?.0)
    }

    pub(super) fn describe_pending_deposit(&self) -> Option<String> {
        let hash = self.find_pending_deposit()?;
        let deposit = &self.chain.wallets.deposits[hash];
        let has_deposit =
            |machine: &usize| self.get_node(*machine, NodeRole::Enforcing).has_transaction(hash);
        let holders = Vec::from_iter((0..self.chain.machines.len()).filter(has_deposit));
        let is_mined_in = |block: &&Hash| {
            self.chain.checker.list_transactions(block).iter().any(|it| it.hash == *hash)
        };
        let blocks = self.chain.checker.blocks.keys().filter(is_mined_in);
        let blocks = Vec::from_iter(blocks.map(|it| {
            (self.chain.checker.blocks[it].height, self.chain.checker.blocks[it].mined_at)
        }));
        Some(format!(
            "deposit {hash} from {:?} is not final at height {}; \
             it is in the mempools of {holders:?}, and was mined at {blocks:?}",
            deposit.sent_at,
            self.chain.checker.get_final_height()
        ))
    }

    pub(super) fn write_report(&mut self) {
        let (report, parameters) = (&mut self.outcome.report, self.chain.genesis.parameters);
        report.block_count = self.chain.checker.blocks.len() as u64;
        report.checkpoint_height = self.chain.checker.checkpoint_hashes.len() as u64;
        report.handoff_count = report.checkpoint_height / parameters.term_length;
        self.outcome.coverage.add_count("handoffs", report.handoff_count);
        for deposit in self.chain.wallets.deposits.values() {
            if deposit.is_double_spent {
                report.double_spent_count += 1;
                continue;
            }
            let wait = deposit
                .final_at
                .map_or(f64::INFINITY, |time| (time - deposit.sent_at).as_secs_f64());
            let excess_wait = wait - parameters.get_confirmation_delay().as_secs_f64();
            report.excess_waits.push((deposit.sent_at.as_micros() as u64, excess_wait));
            report.deposit_count += 1;
            report.credited_count += u64::from(deposit.final_at.is_some());
        }
    }
}
