//! Decides from final blocks alone whether a transaction has failed (rule O3).
//!
//! A payment has failed only if no transaction can make it any more. An outpoint names the transaction that
//! creates it, so one final conflict proves that outside MWEB. Nothing proves it for an MWEB part: any transaction
//! can fund its peg-ins, and a spent MWEB output can be created again with the same id.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_finality::receipt_tables::load_position;
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    TransactionState,
    decoded::{DecodedTransaction, list_input_ids},
};

/// Replaces the row of a transaction that needs no delivery, although it is not final.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ConflictRecord {
    /// The final transaction that has ended the row.
    pub conflict: Hash,
    kind: RecordKind,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum RecordKind {
    /// No block can have the transaction, which has no MWEB part.
    Excluded,
    /// No block can have the transaction, but one can have its MWEB part.
    ExcludedOutsideMweb(MwebEffect),
    /// It has only peg-in outputs, whose kernels are final. A block can still have it, because a kernel can recur.
    PaidByKernels(MwebEffect),
}

impl ConflictRecord {
    /// Returns the conflict if no block can have the transaction. Only that passes to the spenders of its outputs.
    pub fn get_excluding_conflict(&self) -> Option<Hash> {
        match self.kind {
            RecordKind::Excluded | RecordKind::ExcludedOutsideMweb(_) => Some(self.conflict),
            RecordKind::PaidByKernels(_) => None,
        }
    }
}

/// What another transaction can still do, or has done, with the MWEB part.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct MwebEffect {
    kernels: Vec<Hash>,
    /// Whether the transaction pays nobody outside its MWEB part.
    is_whole_payment: bool,
}

/// Why a transaction needs no delivery.
pub(super) enum Outcome {
    Final,
    Conflict(ConflictRecord),
}

pub(super) struct ConflictIndex {
    store: Arc<dyn Store>,
    has_mweb: bool,
    /// The public chain may lack the transactions of the checkpoints from this height on.
    pub first_disputed_checkpoint: Option<u64>,
}

impl ConflictIndex {
    pub fn new(store: Arc<dyn Store>, has_mweb: bool) -> Self {
        Self { store, has_mweb, first_disputed_checkpoint: None }
    }

    /// Stores the final transaction that has each input or kernel.
    pub fn add_spenders(&self, spenders: &[(Hash, Hash)]) -> StoreResult<()> {
        let mut batch = Batch::default();
        spenders.iter().for_each(|(id, hash)| batch.put(Table::FinalSpenders, &id.0, hash));
        self.store.write(batch)
    }

    fn load_spender(&self, id: &Hash) -> StoreResult<Option<Hash>> {
        self.store.load(Table::FinalSpenders, &id.0)
    }

    /// Returns the spender of the last of `ids`, if each has one.
    fn find_last_spender(&self, ids: &[Hash]) -> StoreResult<Option<Hash>> {
        let spenders: StoreResult<Option<Vec<_>>> =
            ids.iter().map(|id| self.load_spender(id)).collect();
        Ok(spenders?.and_then(|mut it| it.pop()))
    }

    pub fn load_record(&self, hash: &Hash) -> StoreResult<Option<ConflictRecord>> {
        match self.store.load(Table::ConflictRecords, &hash.0)? {
            None if !self.has_mweb => {
                let conflict = self.store.load(Table::FailedTransactions, &hash.0)?;
                Ok(conflict.map(|conflict| ConflictRecord { conflict, kind: RecordKind::Excluded }))
            }
            record => Ok(record),
        }
    }

    /// Returns a conflict that does not prove the failure of `hash`: one of a parent inside MWEB, or one by which
    /// schema version 2 has failed it.
    pub fn load_unproven_conflict(&self, hash: &Hash) -> StoreResult<Option<Hash>> {
        self.store.load(Table::FailedTransactions, &hash.0)
    }

    pub fn add_unproven_conflict(&self, hashes: &[Hash], conflict: Hash) -> StoreResult<()> {
        let mut batch = Batch::default();
        for hash in hashes.iter().filter(|_| self.has_mweb) {
            batch.put(Table::FailedTransactions, &hash.0, &conflict);
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }

    /// Returns a final conflict that has spent an MWEB input of `transaction`, or invalidated a parent's copy.
    pub fn find_unproven_conflict(
        &self,
        transaction: &DecodedTransaction,
    ) -> StoreResult<Option<Hash>> {
        let spenders = transaction.mweb_inputs.iter().map(|input| self.load_spender(input));
        spenders
            .chain([self.load_unproven_conflict(&transaction.hash)])
            .find_map(Result::transpose)
            .transpose()
    }

    fn describe_effect(&self, transaction: &DecodedTransaction) -> Option<MwebEffect> {
        let is_whole_payment =
            transaction.list_peg_in_kernels().len() == transaction.body.output.len();
        // A further kernel may be another payment, or the payment itself.
        let (kernels, has_other_kernel) =
            (transaction.list_covered_kernels(), transaction.has_uncovered_kernel());
        (self.has_mweb && (!kernels.is_empty() || has_other_kernel)).then_some(MwebEffect {
            is_whole_payment: is_whole_payment && !has_other_kernel,
            kernels,
        })
    }

    /// Returns the record of a `transaction` that `conflict` has invalidated, directly or by an ancestor.
    pub fn create_record(
        &self,
        transaction: &DecodedTransaction,
        conflict: Hash,
    ) -> ConflictRecord {
        let effect = self.describe_effect(transaction);
        let kind = effect.map_or(RecordKind::Excluded, RecordKind::ExcludedOutsideMweb);
        ConflictRecord { conflict, kind }
    }

    /// Returns the conflict by which the outputs of `parent` will never exist. The chain overrules any record.
    fn find_parent_conflict(&self, parent: &Hash) -> StoreResult<Option<Hash>> {
        match self.load_record(parent)?.and_then(|it| it.get_excluding_conflict()) {
            Some(conflict) if load_position(&*self.store, parent)?.is_none() => Ok(Some(conflict)),
            _ => Ok(None),
        }
    }

    /// Returns `None` while `transaction` needs delivery.
    pub fn find_outcome(&self, transaction: &DecodedTransaction) -> StoreResult<Option<Outcome>> {
        let hash = transaction.hash;
        let is_final = load_position(&*self.store, &hash)?.is_some()
            || transaction.is_inside_mweb() && self.load_spender(&hash)?.is_some();
        if is_final {
            return Ok(Some(Outcome::Final));
        }
        if let Some(record) = self.load_record(&hash)? {
            return Ok(Some(Outcome::Conflict(record)));
        }
        let inputs = list_input_ids(&transaction.body);
        let spenders = inputs.iter().map(|input| self.load_spender(input));
        let parent_conflicts =
            transaction.iter_parent_hashes().map(|it| self.find_parent_conflict(&it));
        let conflict = spenders.chain(parent_conflicts).find_map(Result::transpose).transpose()?;
        let record = match (conflict, self.describe_effect(transaction)) {
            (Some(conflict), _) if conflict == hash => return Ok(Some(Outcome::Final)),
            (Some(conflict), _) => Some(self.create_record(transaction, conflict)),
            (None, Some(effect)) if effect.is_whole_payment => {
                let conflict = self.find_last_spender(&effect.kernels)?;
                let kind = RecordKind::PaidByKernels(effect);
                conflict.map(|conflict| ConflictRecord { conflict, kind })
            }
            (None, _) => None,
        };
        Ok(record.map(Outcome::Conflict))
    }

    /// Returns whether the public chain may lack the final transaction `hash`. One without a position, such as an
    /// immature coinbase, can be in any final block.
    fn is_disputed(&self, hash: &Hash) -> StoreResult<bool> {
        let Some(height) = self.first_disputed_checkpoint else { return Ok(false) };
        Ok(load_position(&*self.store, hash)?.is_none_or(|it| it.checkpoint_height >= height))
    }

    /// This is the only source of [`TransactionState::Failed`].
    pub fn decide_state(&self, record: &ConflictRecord) -> StoreResult<TransactionState> {
        let (RecordKind::ExcludedOutsideMweb(effect) | RecordKind::PaidByKernels(effect)) =
            &record.kind
        else {
            return Ok(match self.is_disputed(&record.conflict)? {
                true => TransactionState::Disputed(record.conflict),
                false => TransactionState::Failed(record.conflict),
            });
        };
        let mut heights = Vec::new();
        for kernel in &effect.kernels {
            heights.push(load_position(&*self.store, kernel)?.map(|it| it.checkpoint_height));
        }
        let height = Option::<Vec<_>>::from_iter(heights).and_then(|it| it.into_iter().max());
        Ok(match height.filter(|_| effect.is_whole_payment) {
            Some(checkpoint_height) => TransactionState::FinalByKernels { checkpoint_height },
            None => TransactionState::Conflicted(record.conflict),
        })
    }
}
