//! Clients that pay into and inside MWEB, and rivals that reuse their parts, inputs and outputs. The oracle is
//! what the recipients have received in final blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use pawl_bitcoin::{Network, NodeRole, RawTransaction, SubmissionResult, TransactionState};
use pawl_bitcoin_model::{
    FAUCET_AMOUNT, MwebPart, create_open_script, create_payment, encode_transaction, read_extension,
};
use pawl_certificate::{Hash, hash_value};
use pawl_gadget::Protocol;
use rand::{RngExt, seq::IndexedRandom};

use super::{Answer, BitcoinSimulation, MachineKind, payments::compute_hash};

const FEE: Amount = Amount::from_sat(30_000);
/// New transactions refer to this many of the newest payments.
const RECENT_COUNT: usize = 10;

/// The model's proof of work is not Litecoin's.
pub(super) static MWEB_NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let mut profile = Network::BitcoinRegtest.get_profile().clone();
    (profile.name, profile.has_mweb) = ("model-with-mweb".into(), true);
    profile.node.template_rules.push("mweb".into());
    Network::from_profile(profile).expect("the profile is valid")
});

#[derive(Clone)]
struct Payment {
    /// It has a peg-in, and may pay outside MWEB too.
    body: Option<Transaction>,
    /// The first output is the recipient's, and the second is change.
    part: MwebPart,
}

#[derive(Default)]
pub(super) struct MwebPayments {
    payments: Vec<Payment>,
    /// The index of each payment that a client has sent, by its hash.
    indexes: BTreeMap<Hash, usize>,
    seed_count: u64,
    /// For each machine and payment that has yet to end there, whether the machine has acknowledged it.
    open: BTreeMap<(usize, Hash), bool>,
    /// The payments that a machine has reported as failed, or as final.
    failed_hashes: BTreeSet<Hash>,
    final_hashes: BTreeSet<Hash>,
    /// What the final blocks up to `final_height` have.
    created_ids: BTreeSet<Hash>,
    unspent_ids: BTreeSet<Hash>,
    spent_outpoints: BTreeSet<OutPoint>,
    final_height: u64,
}

impl Payment {
    fn encode(&self) -> RawTransaction {
        encode_transaction(self.body.as_ref(), &self.part.encode_for_transaction())
    }

    fn compute_hash(&self) -> Hash {
        self.body.as_ref().map_or_else(|| self.part.list_kernel_hashes()[0], compute_hash)
    }
}

impl MwebPayments {
    /// The machine has lost its disk.
    pub fn forget_machine(&mut self, machine: usize) {
        self.open.retain(|(other, _), _| *other != machine);
    }

    /// Ignores the payments that a test has built itself.
    pub fn record_submission(&mut self, machine: usize, hash: Hash, result: &SubmissionResult) {
        if self.indexes.contains_key(&hash) {
            *self.open.entry((machine, hash)).or_default() |=
                matches!(result, SubmissionResult::Acknowledged(_));
            self.failed_hashes
                .extend(matches!(result, SubmissionResult::Failed(_)).then_some(hash));
        }
    }

    fn get_payment(&self, hash: &Hash) -> &Payment {
        &self.payments[self.indexes[hash]]
    }

    fn is_received(&self, hash: &Hash) -> bool {
        self.created_ids.contains(&self.get_payment(hash).part.list_output_ids()[0])
    }

    /// Returns whether the final chain makes an acknowledged payment end: it is paid or valid.
    fn has_expected_end(&self, hash: &Hash) -> bool {
        let Payment { body, part } = self.get_payment(hash);
        if self.is_received(hash) {
            return body.as_ref().is_none_or(|it| it.output.len() == 1);
        }
        let is_body_spent =
            body.as_ref().map(|it| self.spent_outpoints.contains(&it.input[0].previous_output));
        is_body_spent != Some(true)
            && part.inputs.iter().all(|it| self.unspent_ids.contains(it))
            && !part.list_output_ids().iter().any(|it| self.created_ids.contains(it))
    }
}

impl BitcoinSimulation {
    fn create_mweb_part(&mut self, inputs: Vec<Hash>) -> MwebPart {
        let [recipient, change, kernel] = [(); 3].map(|()| {
            self.chain.mweb.seed_count += 1;
            hash_value("pawl/simulated-mweb-seed", &self.chain.mweb.seed_count)
        });
        MwebPart { inputs, output_seeds: vec![recipient, change], kernel_seeds: vec![kernel] }
    }

    /// Funds `part` from the input of `conflict`, or else from a new coin.
    fn fund_peg_in(&mut self, part: MwebPart, conflict: Option<&Transaction>) -> Payment {
        let change = TxOut { value: Amount::ONE_BTC, script_pubkey: create_open_script() };
        let mut outputs = vec![part.create_peg_in(FAUCET_AMOUNT - FEE - change.value)];
        outputs.extend((conflict.is_some() || self.rng.random_bool(0.2)).then_some(change));
        let mut body = create_payment(self.chain.wallets.take_outpoint(), outputs);
        if let Some(conflict) = conflict {
            body.input = conflict.input.clone();
            body.output[1].value -= FEE;
        }
        Payment { body: Some(body), part }
    }

    fn choose_mweb_payment(&mut self) -> Option<Payment> {
        let payments = &self.chain.mweb.payments;
        payments[payments.len().saturating_sub(RECENT_COUNT)..].choose(&mut self.rng).cloned()
    }

    /// Returns a transaction that shares something with `payment`.
    fn create_rival(&mut self, Payment { body, part }: Payment) -> RawTransaction {
        match (self.rng.random_range(0..5), body) {
            (0, Some(body)) => self.fund_peg_in(part, Some(&body)).encode(),
            (1, Some(_)) => self.fund_peg_in(part, None).encode(),
            (2, Some(mut body)) => {
                body.output =
                    vec![TxOut { script_pubkey: create_open_script(), ..body.output[0].clone() }];
                RawTransaction::encode(&body)
            }
            (0..=3, _) if !part.inputs.is_empty() => {
                let count = self.rng.random_range(1..=part.inputs.len());
                Payment { body: None, part: self.create_mweb_part(part.inputs[..count].to_vec()) }
                    .encode()
            }
            // The signer creates its change output again.
            _ => {
                let mut other_part = self.create_mweb_part(Vec::new());
                other_part.output_seeds[1] = part.output_seeds[1];
                self.fund_peg_in(other_part, None).encode()
            }
        }
    }

    /// Sends a payment through `machine`, and often a rival of it or of an earlier one to another machine's node.
    pub(super) fn start_mweb_payment(&mut self, machine: usize) {
        let mut inputs = BTreeSet::new();
        for _ in 0..self.rng.random_range(0..3) {
            let ids = self.choose_mweb_payment().map(|it| it.part.list_output_ids());
            inputs.extend(ids.iter().flat_map(|it| it.choose(&mut self.rng)));
        }
        let part = self.create_mweb_part(inputs.into_iter().collect());
        let payment = match part.inputs.is_empty() || self.rng.random_bool(0.4) {
            true => self.fund_peg_in(part, None),
            false => Payment { body: None, part },
        };
        let (hash, mweb) = (payment.compute_hash(), &mut self.chain.mweb);
        mweb.indexes.insert(hash, mweb.payments.len());
        mweb.payments.push(payment.clone());
        self.submit_raw_transaction(machine, payment.encode(), hash);
        let originals = [Some(payment), self.choose_mweb_payment()];
        for original in originals.into_iter().flatten() {
            let target = self.rng.random_range(0..self.chain.machines.len());
            let is_usable = self.chain.machines[target].config.kind == MachineKind::Honest
                && self.chain.machines[target].nodes[&NodeRole::Enforcing].is_responsive(self.now);
            if is_usable && self.rng.random_bool(0.5) {
                let rival = self.create_rival(original);
                self.call_node(target, NodeRole::Enforcing, |node| node.send_transaction(&rival));
            }
        }
    }

    /// Asks each machine for the payments that have yet to end there.
    pub(super) fn check_mweb_answers(&mut self) {
        while !self.chain.mweb.payments.is_empty()
            && let Some(hash) = self.chain.checker.get_final_hash(self.chain.mweb.final_height + 1)
        {
            let (checker, mweb) = (&self.chain.checker, &mut self.chain.mweb);
            let inputs = checker.list_transactions(&hash).into_iter().flat_map(|it| it.body.input);
            mweb.spent_outpoints.extend(inputs.map(|it| it.previous_output));
            if let Some((_, extension)) = read_extension(&checker.get_raw_block(&hash)) {
                mweb.created_ids.extend(extension.list_output_ids());
                mweb.unspent_ids.extend(extension.list_output_ids());
                extension.inputs.iter().for_each(|it| _ = mweb.unspent_ids.remove(it));
            }
            mweb.final_height += 1;
        }
        for (key @ (machine, hash), is_acknowledged) in self.chain.mweb.open.clone() {
            use TransactionState::*;
            let Some(answer) = self.get_answer(machine, &hash) else { continue };
            let mweb = &mut self.chain.mweb;
            let (hashes, name) = match answer {
                Answer::Final => (&mut mweb.final_hashes, "mweb_payments_final"),
                Answer::Unfinalized(FinalByKernels { .. }) => {
                    (&mut mweb.final_hashes, "mweb_payments_final_by_kernels")
                }
                Answer::Unfinalized(Failed(_)) => (&mut mweb.failed_hashes, "mweb_payments_failed"),
                Answer::Unfinalized(Absent | Undecided) if is_acknowledged => {
                    return self.report_violation(
                        "Delivery",
                        format!("machine {machine} answers {answer:?} for {hash}"),
                    );
                }
                Answer::Unfinalized(Conflicted(_)) => {
                    self.outcome.coverage.increment("mweb_payments_conflicted");
                    continue;
                }
                Answer::Unfinalized(_) => continue,
            };
            hashes.insert(hash);
            mweb.open.remove(&key);
            self.outcome.coverage.increment(name);
        }
        let (final_hashes, mweb) =
            (std::mem::take(&mut self.chain.mweb.final_hashes), &self.chain.mweb);
        let paid_hash = mweb.failed_hashes.iter().find(|it| mweb.is_received(it));
        let unpaid_hash = final_hashes.iter().find(|it| !mweb.is_received(it));
        let message = (paid_hash
            .map(|it| format!("the recipient of the failed payment {it} has received it")))
        .or(unpaid_hash
            .map(|it| format!("the recipient of the final payment {it} has not received it")));
        message.into_iter().for_each(|it| self.report_violation("Delivery", it));
    }

    /// Describes an acknowledged payment that has yet to end on a machine, and must.
    pub(super) fn find_open_mweb_payment(&mut self) -> Option<String> {
        self.check_mweb_answers();
        let mut open = self.chain.mweb.open.iter();
        let (&(machine, hash), _) = open.find(|((_, hash), is_acknowledged)| {
            **is_acknowledged && self.chain.mweb.has_expected_end(hash)
        })?;
        // Without a client's query, a node defers the syncs that make its answers readable.
        self.call_process(machine, |process, now| process.get_gadget().prepare_query(now));
        let (answer, is_received) =
            (self.get_answer(machine, &hash), self.chain.mweb.is_received(&hash));
        Some(format!(
            "machine {machine} answers {answer:?} for the MWEB payment {hash}, with is_received={is_received}"
        ))
    }
}
