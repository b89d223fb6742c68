//! Clients that pay through `pawl_sendTransaction` or a final-only node, with lock times, low fees, unmined
//! parents and conflicts.

use bitcoin::{Amount, Sequence, Transaction, TxOut, absolute::LockTime};
use pawl_bitcoin::{NodeRole, RawTransaction, SubmissionResult, convert_hash};
use pawl_bitcoin_model::{FAUCET_AMOUNT, create_open_script, create_payment};
use pawl_certificate::Hash;
use rand::{RngExt, seq::IndexedRandom};

use super::{BitcoinSimulation, MachineKind, Task, wallets::Wallets};
use crate::{Trigger, cost, input_queue::Turn};

/// A payment has under 100 bytes, so a mempool with [`FULL_MEMPOOL_FEE_RATE`] refuses the first of these.
const FEES: [u64; 2] = [200, 20_000];
pub(super) const FULL_MEMPOOL_FEE_RATE: u64 = 10;
/// Children, conflicts and repetitions refer to this many of the newest payments.
const RECENT_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct Payments {
    /// Oldest first, without those of final-only wallets.
    transactions: Vec<Transaction>,
    /// The transaction of each call. Its index is the call's id.
    calls: Vec<(RawTransaction, Hash)>,
    results: Vec<Option<SubmissionResult>>,
    /// The payments of each machine's final-only wallet that its pawl has yet to report as final.
    wallet_payments: Vec<(usize, Transaction)>,
}

pub(super) fn compute_hash(transaction: &Transaction) -> Hash {
    convert_hash(transaction.compute_txid())
}

/// Returns a payment of `amount` from `outpoint`, which is valid on a tip from `lock_height` on.
fn create_locked_payment(outpoint: (Hash, u32), amount: Amount, lock_height: u64) -> Transaction {
    let output = vec![TxOut { value: amount, script_pubkey: create_open_script() }];
    let mut payment = create_payment(outpoint, output);
    payment.lock_time = LockTime::from_consensus(lock_height as u32);
    payment.input[0].sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
    payment
}

pub(super) fn create_faucet_payment(
    wallets: &mut Wallets,
    fee: u64,
    lock_height: u64,
) -> Transaction {
    let amount = FAUCET_AMOUNT - Amount::from_sat(fee);
    create_locked_payment(wallets.take_outpoint(), amount, lock_height)
}

/// Returns a payment of the first output of `parent`.
pub fn create_child(parent: &Transaction, fee: u64, lock_height: u64) -> Transaction {
    let amount = parent.output[0].value - Amount::from_sat(fee);
    create_locked_payment((compute_hash(parent), 0), amount, lock_height)
}

/// Returns a transaction with the input of `payment` and a fee that is higher by `added_fee`.
pub fn create_conflict(payment: &Transaction, added_fee: u64) -> Transaction {
    let mut conflict = payment.clone();
    conflict.output[0].value -= Amount::from_sat(added_fee);
    conflict
}

impl BitcoinSimulation {
    /// Returns an unsent payment of a new coin, which is valid on a tip from `lock_height` on.
    pub fn create_payment(&mut self, fee: u64, lock_height: u64) -> Transaction {
        create_faucet_payment(&mut self.chain.wallets, fee, lock_height)
    }

    /// Calls `pawl_sendTransaction` on `machine`, and returns the id for [`Self::get_submission_result`].
    pub fn submit_transaction(&mut self, machine: usize, transaction: &Transaction) -> usize {
        let hash = self.chain.delivery.record_transaction(transaction);
        self.submit_raw_transaction(machine, RawTransaction::encode(transaction), hash)
    }

    /// As [`Self::submit_transaction`], for bytes that have `hash`.
    pub fn submit_raw_transaction(
        &mut self,
        machine: usize,
        raw: RawTransaction,
        hash: Hash,
    ) -> usize {
        let id = self.chain.payments.calls.len();
        self.chain.payments.calls.push((raw, hash));
        self.chain.payments.results.push(None);
        if self.nodes[machine].is_responsive() {
            self.request_turn(machine, Turn::Submissions(vec![id]));
        }
        id
    }

    pub(super) fn deliver_submission(&mut self, machine: usize, id: usize) {
        let raw = self.chain.payments.calls[id].0.clone();
        self.nodes[machine].meter.add_cost(cost::SUBMISSION, 1);
        self.call_process(machine, |gadget, now| {
            gadget.call_backend(now, |it, context| it.submit_transaction(context, id as u64, raw))
        });
    }

    pub fn get_submission_result(&self, id: usize) -> Option<&SubmissionResult> {
        self.chain.payments.results[id].as_ref()
    }

    pub(super) fn collect_submission_results(&mut self, machine: usize) {
        while let Some(gadget) = &mut self.nodes[machine].process
            && let ticket = gadget.get_persistence().get_durable_ticket()
            && let Some((id, result)) = gadget.get_backend_mut().poll_submission(ticket)
        {
            let (raw, hash) = self.chain.payments.calls[id as usize].clone();
            if matches!(result, SubmissionResult::Acknowledged(_)) {
                self.nodes[machine].disk.lock_state().count_trigger(Trigger::Acceptance);
            }
            match raw.has_mweb_part() {
                true => self.chain.mweb.record_submission(machine, hash, &result),
                false => self.check_submission(machine, hash, &result),
            }
            if self.chain.payments.results[id as usize].replace(result).is_some() {
                self.report_violation(
                    "Delivery",
                    format!("machine {machine} answered {hash} twice"),
                );
            }
        }
    }

    fn choose_recent_payment(&mut self) -> Option<Transaction> {
        let transactions = &self.chain.payments.transactions;
        transactions[transactions.len().saturating_sub(RECENT_COUNT)..]
            .choose(&mut self.rng)
            .cloned()
    }

    pub(super) fn send_payment(&mut self) {
        let machine = self.rng.random_range(0..self.chain.machines.len());
        if !self.chain.wallets.is_stopped
            && self.chain.machines[machine].config.kind == MachineKind::Honest
        {
            self.start_payment(machine);
            if self.chain.genesis.work_chain.get_profile().has_mweb {
                self.start_mweb_payment(machine);
            }
        }
        self.broadcast_wallet_payments();
        self.check_answers();
        self.check_mweb_answers();
        let time = self.now + self.draw_interval(self.chain.payments_per_second);
        self.schedule_task(time, Task::SendPayment);
    }

    fn start_payment(&mut self, machine: usize) {
        let fee = FEES[self.rng.random_range(0..FEES.len())];
        let height = self.get_node(machine, NodeRole::Enforcing).get_tip().height;
        let final_only_node = self.chain.machines[machine].nodes.get(&NodeRole::FinalOnly);
        let final_height = final_only_node.map(|it| it.model.get_tip().height);
        let payment =
            match (self.rng.random_range(0..10), self.choose_recent_payment(), final_height) {
                (0..=4, _, Some(final_height)) => {
                    let payment = self.create_payment(fee, final_height);
                    let hash = self.chain.delivery.record_transaction(&payment);
                    self.chain.delivery.expect_outcome(machine, hash, false);
                    return self.chain.payments.wallet_payments.push((machine, payment));
                }
                (0 | 5, Some(parent), _) => create_child(&parent, fee, height),
                (6, Some(payment), _) => create_conflict(&payment, fee),
                (1 | 7, Some(payment), _) => {
                    self.submit_transaction(machine, &payment);
                    return;
                }
                (8, ..)
                    if self.chain.machines[machine].nodes[&NodeRole::Enforcing]
                        .is_responsive(self.now) =>
                {
                    let parent = self.create_payment(fee, height);
                    let raw = RawTransaction::encode(&parent);
                    self.call_node(machine, NodeRole::Enforcing, |node| {
                        node.send_transaction(&raw)
                    });
                    self.chain.delivery.record_transaction(&parent);
                    self.chain.payments.transactions.push(parent.clone());
                    create_child(&parent, fee, height)
                }
                _ => self.create_payment(fee, height),
            };
        self.submit_transaction(machine, &payment);
        self.chain.payments.transactions.push(payment);
    }

    /// A wallet returns its payments to its own node's mempool, also after a restart.
    fn broadcast_wallet_payments(&mut self) {
        for (machine, payment) in std::mem::take(&mut self.chain.payments.wallet_payments) {
            if self.chain.machines[machine].nodes[&NodeRole::FinalOnly].is_responsive(self.now) {
                let raw = RawTransaction::encode(&payment);
                self.call_node(machine, NodeRole::FinalOnly, |node| node.send_transaction(&raw));
            }
            if !self.chain.delivery.is_final(&compute_hash(&payment)) {
                self.chain.payments.wallet_payments.push((machine, payment));
            }
        }
    }

    /// Returns transactions that no mempool has seen, for a fork's block whose parent is at `height`. One
    /// conflicts with a recent payment if that is valid there, which requires it to be in `displaced_hashes`.
    pub(super) fn create_fork_payments(
        &mut self,
        height: u64,
        displaced_hashes: &[Hash],
    ) -> Vec<Transaction> {
        if self.chain.payments_per_second == 0.0 {
            return Vec::new();
        }
        let mut parent = self.create_payment(FEES[1], height);
        let is_displaced = |it: &&Transaction| {
            displaced_hashes.contains(&compute_hash(it)) && self.chain.wallets.has_faucet_input(it)
        };
        if let Some(payment) = self.chain.payments.transactions.iter().find(is_displaced) {
            parent = Transaction { lock_time: parent.lock_time, ..create_conflict(payment, 1) };
        }
        let child = create_child(&parent, FEES[0], height);
        vec![self.create_payment(FEES[0], height), parent, child]
    }
}
