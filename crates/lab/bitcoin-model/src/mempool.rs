//! The rules for a transaction's inputs and amounts, and a mempool's policy. No script is checked.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use bitcoin::{Amount, OutPoint, Transaction, absolute::LockTime, consensus::deserialize};
use pawl_bitcoin::{RawTransaction, convert_hash, to_node_hash};
use pawl_certificate::Hash;

use crate::mweb::{MwebPart, has_peg_in};

/// The amount of each output index that a coinbase lacks. So one coinbase can fund any number of payments.
pub const FAUCET_AMOUNT: Amount = Amount::from_int_btc(1_000_000);
/// The default `-limitancestorcount`, which includes the transaction itself.
const MAX_ANCESTOR_COUNT: usize = 25;
pub(crate) const MISSING_INPUT_REASON: &str = "bad-txns-inputs-missingorspent";

/// The outputs of the active chain, and the height of its tip.
type Chain<'a> = (&'a SpendSet, u64);

#[derive(Clone)]
pub(crate) struct ModelTransaction {
    pub hash: Hash,
    pub raw: RawTransaction,
    /// The height of the lowest parent of a block that can have it.
    pub min_tip_height: u64,
    /// Whether a call has submitted it to the mempool. A block's copy is not local.
    pub is_local: bool,
    /// In a block, the integrating transaction has the whole extension.
    pub mweb_part: Option<Arc<MwebPart>>,
    has_peg_in: bool,
    /// An MWEB output has its id in place of a transaction's hash, the index 0 and no amount.
    outpoints: Vec<OutPoint>,
    mweb_outputs: Vec<Hash>,
    amounts: Arc<[Amount]>,
}

impl ModelTransaction {
    pub fn decode(raw: &RawTransaction) -> Option<Self> {
        if !raw.has_mweb_part() {
            return Some(Self::from(&deserialize::<Transaction>(&raw.0).ok()?));
        }
        let (body, part) = raw.decode_parts()?;
        let (mut transaction, part) =
            (Self::from(&body), MwebPart::decode_from_transaction(part?)?);
        if body.input.is_empty() {
            transaction.hash = *part.list_kernel_hashes().first()?;
        }
        transaction.raw = raw.clone();
        transaction.set_mweb_part(part);
        Some(transaction)
    }

    pub fn set_mweb_part(&mut self, part: MwebPart) {
        self.mweb_outputs = part.list_output_ids();
        // An extension block can spend its own outputs.
        let (own_inputs, inputs): (Vec<Hash>, _) =
            part.inputs.iter().partition(|it| self.mweb_outputs.contains(it));
        self.mweb_outputs.retain(|it| !own_inputs.contains(it));
        self.outpoints.extend(inputs.into_iter().map(|id| OutPoint::new(to_node_hash(id), 0)));
        self.mweb_part = Some(part.into());
    }

    /// Returns the fields outside MWEB, unless it has no input there.
    pub fn decode_body(&self) -> Option<Transaction> {
        Some(self.raw.decode_parts()?.0).filter(|body| !body.input.is_empty())
    }
}

impl From<&Transaction> for ModelTransaction {
    fn from(transaction: &Transaction) -> Self {
        let outpoints = transaction.input.iter().map(|input| input.previous_output);
        let min_tip_height = match transaction.lock_time {
            LockTime::Blocks(height) if transaction.is_lock_time_enabled() => {
                height.to_consensus_u32()
            }
            _ => 0,
        };
        Self {
            hash: convert_hash(transaction.compute_txid()),
            raw: RawTransaction::encode(transaction),
            min_tip_height: min_tip_height.into(),
            is_local: false,
            mweb_part: None,
            has_peg_in: has_peg_in(transaction),
            mweb_outputs: Vec::new(),
            outpoints: outpoints.filter(|outpoint| !outpoint.is_null()).collect(),
            amounts: transaction.output.iter().map(|output| output.value).collect(),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct SpendSet {
    /// The amounts of each transaction's outputs, and whether it is a coinbase.
    outputs: HashMap<Hash, (Arc<[Amount]>, bool)>,
    spenders: HashMap<OutPoint, Hash>,
    /// A spent MWEB output can be created again, with the same id.
    mweb_counts: HashMap<Hash, MwebCounts>,
}

/// How often an MWEB output has been created and spent.
#[derive(Clone, Copy, Default)]
struct MwebCounts {
    creation_count: i32,
    spend_count: i32,
}

impl SpendSet {
    fn is_unspent_mweb_output(&self, id: &Hash) -> bool {
        self.mweb_counts.get(id).is_some_and(|it| it.creation_count > it.spend_count)
    }

    fn has_created_mweb_output(&self, id: &Hash) -> bool {
        self.mweb_counts.get(id).is_some_and(|it| it.creation_count > 0)
    }

    /// `change` is 1 to add `transaction`, and -1 to remove it.
    fn update_mweb_counts(&mut self, transaction: &ModelTransaction, change: i32) {
        let Some(part) = &transaction.mweb_part else { return };
        for id in part.list_output_ids() {
            self.mweb_counts.entry(id).or_default().creation_count += change;
        }
        for id in &part.inputs {
            self.mweb_counts.entry(*id).or_default().spend_count += change;
        }
    }

    fn get_amount(&self, outpoint: &OutPoint) -> Option<Amount> {
        let (amounts, is_coinbase) = self.outputs.get(&convert_hash(outpoint.txid))?;
        amounts.get(outpoint.vout as usize).copied().or(is_coinbase.then_some(FAUCET_AMOUNT))
    }

    /// Returns the fee of `transaction` after `earlier` and this set, whatever this set has spent.
    fn compute_fee(
        &self,
        earlier: &Self,
        transaction: &ModelTransaction,
    ) -> Result<Amount, &'static str> {
        if transaction.outpoints.is_empty() {
            return Ok(Amount::ZERO);
        }
        let amounts = transaction.outpoints.iter().map(|outpoint| {
            let id = convert_hash(outpoint.txid);
            if earlier.is_unspent_mweb_output(&id) || self.has_created_mweb_output(&id) {
                return Some(Amount::ZERO);
            }
            let amount = earlier.get_amount(outpoint).or_else(|| self.get_amount(outpoint));
            amount.filter(|_| !earlier.spenders.contains_key(outpoint))
        });
        let amount = amounts.sum::<Option<Amount>>().ok_or(MISSING_INPUT_REASON)?;
        amount.checked_sub(transaction.amounts.iter().copied().sum()).ok_or("bad-txns-in-belowout")
    }

    fn list_conflicts(&self, transaction: &ModelTransaction) -> BTreeSet<Hash> {
        let outpoints = transaction.outpoints.iter();
        let outpoints = outpoints.filter(|it| !self.is_unspent_mweb_output(&convert_hash(it.txid)));
        outpoints.filter_map(|it| self.spenders.get(it)).copied().collect()
    }

    /// Adds `transaction` if it is valid after `earlier` and this set.
    pub fn add_transaction(
        &mut self,
        earlier: &Self,
        transaction: &ModelTransaction,
    ) -> Result<(), &'static str> {
        self.compute_fee(earlier, transaction)?;
        self.list_conflicts(transaction).is_empty().then_some(()).ok_or("txn-mempool-conflict")?;
        let mut ids = transaction.outpoints.iter().map(|it| convert_hash(it.txid));
        let is_spent = |id| self.has_created_mweb_output(&id) && !self.is_unspent_mweb_output(&id);
        (!ids.any(is_spent)).then_some(()).ok_or(MISSING_INPUT_REASON)?;
        let is_unspent = |id| earlier.is_unspent_mweb_output(id) || self.is_unspent_mweb_output(id);
        (!transaction.mweb_outputs.iter().any(is_unspent))
            .then_some(())
            .ok_or("txn-already-known")?;
        self.update_mweb_counts(transaction, 1);
        let outputs = (transaction.amounts.clone(), transaction.outpoints.is_empty());
        self.outputs.insert(transaction.hash, outputs);
        self.spenders.extend(transaction.outpoints.iter().map(|it| (*it, transaction.hash)));
        Ok(())
    }

    pub fn remove_transaction(&mut self, transaction: &ModelTransaction) {
        self.update_mweb_counts(transaction, -1);
        self.outputs.remove(&transaction.hash);
        transaction.outpoints.iter().for_each(|outpoint| _ = self.spenders.remove(outpoint));
    }
}

#[derive(Clone, Copy, Debug)]
pub struct MempoolPolicy {
    /// In units per byte. A full mempool raises it.
    pub min_fee_rate: u64,
    /// Whether a higher fee replaces conflicts, as in Bitcoin Core. Litecoin Core refuses every conflict.
    pub has_replacement: bool,
}

impl Default for MempoolPolicy {
    fn default() -> Self {
        Self { min_fee_rate: 1, has_replacement: false }
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    pub policy: MempoolPolicy,
    /// In order of arrival.
    pub transactions: Vec<ModelTransaction>,
    /// By the hash of a transaction, and by the id of each of its MWEB outputs.
    indexes: HashMap<Hash, usize>,
    spends: SpendSet,
}

impl Mempool {
    pub fn get_transaction(&self, hash: &Hash) -> Option<&ModelTransaction> {
        self.indexes.get(hash).map(|index| &self.transactions[*index])
    }

    /// Marks the transaction `hash` as local, and returns whether the mempool has it.
    pub fn mark_local(&mut self, hash: &Hash) -> bool {
        self.indexes.get(hash).map(|index| self.transactions[*index].is_local = true).is_some()
    }

    /// Returns the indexes of the transactions `hashes` and of their ancestors.
    fn list_ancestors(&self, hashes: impl Iterator<Item = Hash>) -> BTreeSet<usize> {
        let (mut hashes, mut indexes) = (Vec::from_iter(hashes), BTreeSet::new());
        while let Some(hash) = hashes.pop() {
            if let Some(&index) = self.indexes.get(&hash).filter(|index| indexes.insert(**index)) {
                hashes.extend(
                    self.transactions[index].outpoints.iter().map(|it| convert_hash(it.txid)),
                );
            }
        }
        indexes
    }

    /// Returns the transactions `hashes` with their ancestors, parents first.
    pub fn list_packages(&self, hashes: impl Iterator<Item = Hash>) -> Vec<RawTransaction> {
        self.list_ancestors(hashes)
            .into_iter()
            .map(|it| self.transactions[it].raw.clone())
            .collect()
    }

    /// Returns the fee of `transaction` if nothing but a conflict in the mempool keeps it out.
    fn check_policy(
        &self,
        (chain, height): Chain,
        transaction: &ModelTransaction,
    ) -> Result<Amount, &'static str> {
        let require = |is_true: bool, reason| is_true.then_some(()).ok_or(reason);
        require(!transaction.outpoints.is_empty(), "coinbase")?;
        require(!transaction.has_peg_in || transaction.mweb_part.is_some(), "kernel-mismatch")?;
        require(transaction.min_tip_height <= height, "non-final")?;
        let fee = self.spends.compute_fee(chain, transaction)?;
        let min_fee = self.policy.min_fee_rate * transaction.raw.0.len() as u64;
        // A kernel pays the default rate.
        let kernel_fee =
            transaction.mweb_part.as_ref().map_or(0, |_| transaction.raw.0.len() as u64);
        require(fee.to_sat() + kernel_fee >= min_fee, "min relay fee not met")?;
        let parents = transaction.outpoints.iter().map(|it| convert_hash(it.txid));
        require(self.list_ancestors(parents).len() < MAX_ANCESTOR_COUNT, "too-long-mempool-chain")?;
        Ok(fee)
    }

    fn add_transaction(
        &mut self,
        chain: Chain,
        transaction: ModelTransaction,
    ) -> Result<(), &'static str> {
        self.check_policy(chain, &transaction)?;
        // One extension block cannot have an output twice.
        let is_new = !transaction.mweb_outputs.iter().any(|it| self.indexes.contains_key(it));
        is_new.then_some(()).ok_or("txn-already-known")?;
        self.spends.add_transaction(chain.0, &transaction)?;
        let keys = transaction.mweb_outputs.iter().chain([&transaction.hash]);
        self.indexes.extend(keys.map(|key| (*key, self.transactions.len())));
        self.transactions.push(transaction);
        Ok(())
    }

    /// Adds the new `transaction`, in place of its conflicts if the policy allows that.
    pub fn submit_transaction(
        &mut self,
        chain: Chain,
        transaction: ModelTransaction,
    ) -> Result<(), &'static str> {
        let conflicts = self.spends.list_conflicts(&transaction);
        if self.policy.has_replacement && !conflicts.is_empty() {
            let replaced = conflicts.iter().filter_map(|hash| self.get_transaction(hash));
            let old_fee =
                replaced
                    .map(|it| self.spends.compute_fee(chain.0, it))
                    .sum::<Result<Amount, _>>()?;
            (self.check_policy(chain, &transaction)? > old_fee)
                .then_some(())
                .ok_or("insufficient fee")?;
            self.transactions.retain(|it| !conflicts.contains(&it.hash));
            self.rebuild(chain, [].into_iter());
        }
        self.add_transaction(chain, transaction)
    }

    /// Keeps those of `returned` and of the present transactions that are valid after `chain`.
    pub fn rebuild(&mut self, chain: Chain, returned: impl Iterator<Item = ModelTransaction>) {
        let old = std::mem::replace(self, Self { policy: self.policy, ..Self::default() });
        for transaction in returned.chain(old.transactions) {
            _ = self.add_transaction(chain, transaction);
        }
    }
}
