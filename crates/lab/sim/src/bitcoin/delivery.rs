//! Checks that every acknowledged or displaced transaction ends `final` or `failed`, and that no answer
//! invites a second payment. The oracle is the final chain.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::Transaction;
use pawl_bitcoin::{
    NodeRequest, NodeResponse, NodeRole, SubmissionResult, TransactionState, convert_hash,
};
use pawl_bitcoin_model::has_peg_in;
use pawl_certificate::Hash;
use pawl_finality::receipt_tables::load_position;
use pawl_gadget::{ChainBackend, Protocol};

use super::{BitcoinSimulation, MachineKind, payments::compute_hash};

/// What `pawl_getTransaction` answers without the node's mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Final,
    Unfinalized(TransactionState),
}

impl Answer {
    fn is_terminal(self) -> bool {
        matches!(self, Self::Final | Self::Unfinalized(TransactionState::Failed(_)))
    }
}

#[derive(Default)]
pub(super) struct DeliveryChecker {
    transactions: BTreeMap<Hash, Transaction>,
    /// The height of each final transaction's block.
    final_heights: BTreeMap<Hash, u64>,
    /// The final blocks up to this height are in `final_heights`.
    final_height: u64,
    /// For each machine and transaction that has yet to end there, whether the machine has acknowledged it.
    open: BTreeMap<(usize, Hash), bool>,
    /// The answers that must not change.
    ended: BTreeMap<(usize, Hash), Answer>,
    /// The answers to `pawl_sendTransaction` that name a conflict, until the oracle has caught up.
    claimed_conflicts: Vec<(Hash, Hash)>,
}

impl DeliveryChecker {
    pub fn record_transaction(&mut self, transaction: &Transaction) -> Hash {
        let hash = compute_hash(transaction);
        self.transactions.entry(hash).or_insert_with(|| transaction.clone());
        hash
    }

    pub fn expect_outcome(&mut self, machine: usize, hash: Hash, is_acknowledged: bool) {
        *self.open.entry((machine, hash)).or_default() |= is_acknowledged;
    }

    /// The machine has lost its disk.
    pub fn forget_machine(&mut self, machine: usize) {
        self.open.retain(|(other, _), is_acknowledged| *other != machine || !*is_acknowledged);
        self.ended.retain(|(other, _), _| *other != machine);
    }

    pub fn is_final(&self, hash: &Hash) -> bool {
        self.final_heights.contains_key(hash)
    }

    /// Returns whether `conflict` is final, and spends an input of `hash` or of an ancestor that is not final.
    fn is_conflict(&self, hash: Hash, conflict: Hash) -> bool {
        let transaction = self.transactions.get(&hash).filter(|_| !self.is_final(&hash));
        self.is_final(&conflict)
            && transaction.into_iter().flat_map(|it| &it.input).any(|input| {
                let mut inputs = self.transactions[&conflict].input.iter();
                inputs.any(|it| it.previous_output == input.previous_output)
                    || self.is_conflict(convert_hash(input.previous_output.txid), conflict)
            })
    }
}

impl BitcoinSimulation {
    /// Returns `None` if the process is down, or has executed a checkpoint that is not reported yet.
    pub fn get_answer(&self, machine: usize, hash: &Hash) -> Option<Answer> {
        let gadget = self.get_gadget(machine)?;
        let _inspection = self.nodes[machine].disk.start_inspection();
        let height = gadget.get_checkpoints().get_executed().height;
        let is_reported = gadget.get_persistence().get_durable_position().checkpoint_height
            >= height
            && gadget.get_checkpoints().get_executed().pivot_height
                <= self.chain.checker.get_final_height();
        is_reported.then(|| match load_position(&self.nodes[machine].disk, hash).unwrap() {
            Some(_) => Answer::Final,
            None => Answer::Unfinalized(gadget.get_backend().find_transaction_state(hash).unwrap()),
        })
    }

    pub(super) fn check_submission(
        &mut self,
        machine: usize,
        hash: Hash,
        result: &SubmissionResult,
    ) {
        self.outcome.coverage.increment(match *result {
            SubmissionResult::Acknowledged(actual) => {
                assert_eq!(actual, hash, "the acknowledgement names another transaction");
                self.chain.delivery.expect_outcome(machine, hash, true);
                "payments_acknowledged"
            }
            SubmissionResult::Failed(conflict) => {
                self.chain.delivery.claimed_conflicts.push((hash, conflict));
                "payments_refused_as_failed"
            }
            SubmissionResult::Unknown(_) => "payments_with_unknown_outcome",
            _ => "payments_refused",
        });
    }

    fn update_oracle(&mut self) {
        while let Some(block_hash) =
            self.chain.checker.get_final_hash(self.chain.delivery.final_height + 1)
        {
            for transaction in self.chain.checker.list_transactions(&block_hash) {
                let height = self.chain.delivery.final_height + 1;
                self.chain.delivery.final_heights.insert(transaction.hash, height);
                self.chain.delivery.transactions.insert(transaction.hash, transaction.body);
            }
            self.chain.delivery.final_height += 1;
        }
    }

    /// Returns the fork's height in the divergence that `machine` reports, and whether that fork has the most work.
    fn find_reported_fork(&self, machine: usize) -> Option<(u64, bool)> {
        let _inspection = self.nodes[machine].disk.start_inspection();
        let status = self.get_gadget(machine)?.get_backend().create_summary().unwrap().work_chain?;
        let [border_work, certified_work] =
            [status.border_branch_work, status.certified_branch_work]
                .map(|it| it?.parse::<u128>().ok());
        Some((status.fork_height?, border_work.is_some() && border_work >= certified_work))
    }

    /// Returns the height of the last block in the checkpoint of `conflict`. A coinbase or a transaction up to the
    /// anchor has no checkpoint of its own, so any final block counts.
    fn find_checkpoint_end(&self, machine: usize, conflict: &Hash) -> Option<u64> {
        let (delivery, backend) = (&self.chain.delivery, self.get_gadget(machine)?.get_backend());
        let height = *delivery.final_heights.get(conflict)?;
        if delivery.transactions[conflict].is_coinbase()
            || height <= self.chain.genesis.anchor.height
        {
            return Some(delivery.final_height);
        }
        let _inspection = self.nodes[machine].disk.start_inspection();
        let get_checkpoint = |height| backend.get_pivot_block(height).unwrap()?.checkpoint_height;
        let checkpoint = get_checkpoint(height)?;
        (height..).take_while(|it| get_checkpoint(*it) == Some(checkpoint)).last()
    }

    /// Returns whether the border node of `machine` has, or has lost, a fork from below the end of the checkpoint of
    /// `conflict`.
    fn has_fork_below(&self, machine: usize, conflict: &Hash) -> bool {
        let node = self.chain.machines[machine].nodes.get(&NodeRole::Border);
        node.zip(self.find_checkpoint_end(machine, conflict)).is_some_and(|(node, end_height)| {
            let height = node.model.get_tip().height.min(end_height);
            node.model.get_active_hash(height) != self.chain.checker.get_final_hash(height)
                || self
                    .find_reported_fork(machine)
                    .is_some_and(|(height, is_heaviest)| is_heaviest && height < end_height)
        })
    }

    /// Describes a `failed` of `machine` whose conflict is above the fork of a divergence that it reports.
    fn find_contested_failure(&self, machine: usize, hash: &Hash) -> Option<String> {
        let Answer::Unfinalized(TransactionState::Failed(conflict)) =
            self.get_answer(machine, hash)?
        else {
            return None;
        };
        let (fork_height, _) = self.find_reported_fork(machine)?;
        (fork_height < *self.chain.delivery.final_heights.get(&conflict)?).then(|| {
            format!("machine {machine} has failed {hash} by {conflict}, beside a fork at height {fork_height}")
        })
    }

    /// As [`Self::get_answer`]. A failure is withheld for as long as the border node's chain has diverged below its
    /// conflict, so that counts as the outcome.
    fn get_settled_answer(&self, machine: usize, hash: &Hash) -> Option<Answer> {
        Some(match self.get_answer(machine, hash)? {
            Answer::Unfinalized(TransactionState::Disputed(conflict))
                if self.has_fork_below(machine, &conflict) =>
            {
                Answer::Unfinalized(TransactionState::Failed(conflict))
            }
            answer => answer,
        })
    }

    /// Asks each machine for the transactions that have yet to end there.
    pub(super) fn check_answers(&mut self) {
        self.update_oracle();
        for (key @ (machine, hash), is_acknowledged) in self.chain.delivery.open.clone() {
            let Some(answer) = self.get_settled_answer(machine, &hash) else { continue };
            if let Some(message) = self.find_contested_failure(machine, &hash) {
                self.report_violation("Delivery", message);
            }
            let is_right = match answer {
                Answer::Final => self.chain.delivery.is_final(&hash),
                Answer::Unfinalized(TransactionState::Failed(conflict)) => {
                    self.outcome.coverage.increment("transactions_failed");
                    self.chain.delivery.is_conflict(hash, conflict)
                }
                Answer::Unfinalized(TransactionState::Disputed(conflict)) => {
                    self.chain.delivery.is_conflict(hash, conflict)
                }
                Answer::Unfinalized(TransactionState::Mined(_) | TransactionState::Pending) => true,
                Answer::Unfinalized(_) => !is_acknowledged,
            };
            if !is_right {
                self.report_violation(
                    "Delivery",
                    format!("machine {machine} answers {answer:?} for {hash}"),
                );
            } else if answer.is_terminal() {
                self.chain.delivery.open.remove(&key);
                self.chain.delivery.ended.insert(key, answer);
            }
        }
    }

    /// Expects an outcome for each transaction in a valid block that a node of an honest machine has off
    /// the final chain.
    pub(super) fn expect_displaced_outcomes(&mut self) {
        let is_honest =
            |machine: &usize| self.chain.machines[*machine].config.kind == MachineKind::Honest;
        for machine in Vec::from_iter((0..self.chain.machines.len()).filter(is_honest)) {
            for role in [NodeRole::Enforcing, NodeRole::Border] {
                let Some(node) = self.chain.machines[machine].nodes.get_mut(&role) else {
                    continue;
                };
                let NodeResponse::Tips(tips) =
                    node.model.execute_request(NodeRequest::ListTips { min_height: 0 })
                else {
                    unreachable!("the model answers with tips")
                };
                let tips = tips.into_iter().chain([node.model.get_tip()]);
                let blocks = Vec::from_iter(
                    tips.flat_map(|it| self.chain.checker.list_displaced_blocks(it)),
                );
                for block in blocks {
                    // A block has no copy of an MWEB part.
                    let transactions =
                        self.chain.checker.list_transactions(&block.hash).into_iter().skip(1);
                    for transaction in
                        transactions.filter(|it| !it.is_integration && !has_peg_in(&it.body))
                    {
                        self.outcome.coverage.increment("transactions_displaced");
                        self.chain.delivery.record_transaction(&transaction.body);
                        self.chain.delivery.expect_outcome(machine, transaction.hash, false);
                    }
                }
            }
        }
    }

    /// Runs the healed phase that began at `start` until every expected outcome is reported.
    pub(super) fn wait_for_outcomes(&mut self, mut start: Duration) {
        let lock_times =
            self.chain.delivery.transactions.values().map(|it| it.lock_time.to_consensus_u32());
        let lock_height = lock_times.max().unwrap_or(0).into();
        while self.outcome.errors.is_empty()
            && let Some(message) = self
                .find_undelivered_transaction()
                .or_else(|| self.find_open_mweb_payment())
                .or_else(|| self.find_changed_outcome())
        {
            if self.now > start + self.config.heal_timeout {
                self.report_violation("Delivery", message);
            }
            let final_height = self.chain.checker.get_final_height();
            // Without a client's query, a node defers the syncs that make its answers readable.
            if let Some(&(machine, _)) = self.chain.delivery.open.keys().next() {
                self.call_process(machine, |process, now| process.get_gadget().prepare_query(now));
            }
            self.run_for(self.chain.genesis.parameters.get_block_interval());
            // No block can have a payment from a long displaced branch before the chain reaches its lock time.
            if final_height < self.chain.checker.get_final_height().min(lock_height) {
                start = self.now;
            }
        }
    }

    /// Describes a transaction that has yet to end on a machine.
    fn find_undelivered_transaction(&mut self) -> Option<String> {
        self.check_answers();
        let (&(machine, hash), is_acknowledged) = self.chain.delivery.open.first_key_value()?;
        let get_parent = |hash: &Hash| {
            let transaction = self
                .chain
                .delivery
                .transactions
                .get(hash)
                .filter(|_| !self.chain.delivery.is_final(hash));
            Some(convert_hash(transaction?.input[0].previous_output.txid))
        };
        let node = self.get_node(machine, NodeRole::Enforcing);
        let answers = std::iter::successors(Some(hash), get_parent).map(|hash| {
            format!(
                "{hash}: {:?}, in_mempool={}",
                self.get_answer(machine, &hash),
                node.has_transaction(&hash)
            )
        });
        let conflict = self
            .chain
            .delivery
            .final_heights
            .keys()
            .find(|it| self.chain.delivery.is_conflict(hash, **it));
        Some(format!(
            "machine {machine} has no outcome, with is_acknowledged={is_acknowledged} and the final conflict {conflict:?}; \
             the transaction and its ancestors are {:?}",
            Vec::from_iter(answers)
        ))
    }

    /// Checks, after all faults, that no outcome has changed. A power loss can repeat a scan.
    fn find_changed_outcome(&self) -> Option<String> {
        let mut claims = self.chain.delivery.claimed_conflicts.iter();
        if let Some((hash, conflict)) =
            claims.find(|it| !self.chain.delivery.is_conflict(it.0, it.1))
        {
            return Some(format!("a client was told that {hash} has failed by {conflict}"));
        }
        self.chain.delivery.ended.iter().find_map(|((machine, hash), expected)| {
            if let Some(message) = self.find_contested_failure(*machine, hash) {
                return Some(message);
            }
            let actual =
                self.get_settled_answer(*machine, hash).filter(|actual| actual != expected)?;
            Some(format!("machine {machine} answers {actual:?} for {hash}, after {expected:?}"))
        })
    }
}
