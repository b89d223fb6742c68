//! The state after the newest executed checkpoint.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc};

use pawl_certificate::{Address, PublicKey, StakeEntry, StakeTable};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    Account, FinalPosition, FinalReader, Stake, TermChange,
    account_cache::AccountCache,
    candidate::Candidate,
    execution::{Changes, State},
    schema::{Metadata, index_receipts},
};
use crate::{Genesis, Parameters};

/// Key of the version and the parameters, once they differ from those of the genesis.
const PARAMETERS_KEY: &[u8] = b"ledger/v2/parameters";

/// What the start of a term has done besides seating its members.
#[derive(Default)]
pub(super) struct TermEffects {
    pub has_suspension: bool,
    pub has_release: bool,
}

pub(super) struct FinalState {
    store: Arc<dyn Store>,
    reader: FinalReader,
    version: u16,
    parameters: Parameters,
    metadata: Metadata,
    account_cache: RefCell<AccountCache>,
    stakes: BTreeMap<PublicKey, Stake>,
}

impl FinalState {
    pub fn open(
        store: Arc<dyn Store>,
        genesis: &Genesis,
        seated_keys: &[PublicKey],
    ) -> StoreResult<Self> {
        let metadata = Metadata::open(&store, genesis, seated_keys)?;
        let (version, parameters) = store
            .load(Table::Metadata, PARAMETERS_KEY)?
            .unwrap_or((genesis.version, genesis.parameters));
        let reader = FinalReader::new(store.clone());
        Ok(Self {
            stakes: reader.list_stakes()?.into_iter().map(|it| (it.public_key, it)).collect(),
            version,
            parameters,
            store,
            account_cache: RefCell::default(),
            reader,
            metadata,
        })
    }

    pub fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()> {
        (self.version, self.parameters) = (version, *parameters);
        let mut batch = Batch::default();
        batch.put(Table::Metadata, PARAMETERS_KEY, &(version, parameters));
        self.store.write(batch)
    }

    /// Returns the protocol version of the next checkpoint.
    pub fn get_version(&self) -> u16 {
        self.version
    }

    pub fn get_reader(&self) -> &FinalReader {
        &self.reader
    }

    /// Applies `candidate` and then `term_change`, and adds all that they write to `batch`.
    pub fn apply_checkpoint(
        &mut self,
        checkpoint_height: u64,
        candidate: Candidate,
        term_change: Option<&TermChange>,
        batch: &mut Batch,
    ) -> StoreResult<TermEffects> {
        let Candidate { mut changes, receipts, stake_transaction_hashes, .. } = candidate;
        for (key, stake) in &changes.stakes {
            batch.put(Table::Stakes, &key.0, stake);
        }
        self.stakes.extend(std::mem::take(&mut changes.stakes));
        let term_effects = match term_change {
            Some(term_change) => self.start_term(term_change, &mut changes, batch)?,
            None => TermEffects::default(),
        };
        for (address, account) in changes.accounts {
            batch.put(Table::Accounts, &address.0, &account);
            if let Some(cached) = self.account_cache.get_mut().get_mut(&address) {
                *cached = account;
            }
        }
        for hash in stake_transaction_hashes {
            let position = FinalPosition { checkpoint_height, receipt_index: None };
            batch.put(Table::TransactionIndex, &hash.0, &position);
        }
        if !receipts.is_empty() {
            batch.put(Table::Receipts, &checkpoint_height.to_be_bytes(), &receipts);
        }
        index_receipts(checkpoint_height, &receipts, batch);
        self.metadata.checkpoint_height = checkpoint_height;
        self.metadata.add_to_batch(batch);
        Ok(term_effects)
    }

    /// Suspends, seats and releases stake. Rule L12.
    fn start_term(
        &mut self,
        term_change: &TermChange,
        changes: &mut Changes,
        batch: &mut Batch,
    ) -> StoreResult<TermEffects> {
        self.metadata.term += 1;
        let (term, mut term_effects) = (self.metadata.term, TermEffects::default());
        for key in &term_change.absent_keys {
            if let Some(stake) = self.stakes.get_mut(key)
                && stake.suspended_term.is_none()
            {
                stake.suspended_term = Some(term - 1);
                batch.put(Table::Stakes, &key.0, stake);
                term_effects.has_suspension = true;
            }
        }
        for key in &term_change.seated_keys {
            if let Some(stake) = self.stakes.get_mut(key) {
                stake.last_seated_term = Some(term);
                batch.put(Table::Stakes, &key.0, stake);
            }
        }
        let evidence_terms = self.parameters.evidence_terms;
        let is_free = |_: &PublicKey, stake: &mut Stake| {
            stake.compute_release_term(evidence_terms).is_some_and(|release| release <= term)
        };
        for (key, stake) in self.stakes.extract_if(.., is_free).collect::<Vec<_>>() {
            let stored = self.get_account(&stake.owner)?;
            let account = changes.accounts.entry(stake.owner).or_insert(stored);
            *account = account.credit(stake.amount);
            batch.delete(Table::Stakes, &key.0);
            term_effects.has_release = true;
        }
        Ok(term_effects)
    }

    /// Returns the stakes that a draw reads.
    pub fn create_stake_table(&self) -> StakeTable {
        let create_entry =
            |stake: &Stake| StakeEntry { public_key: stake.public_key, amount: stake.amount };
        let drawable_stakes = self.stakes.values().filter(|stake| stake.is_drawable());
        StakeTable { entries: drawable_stakes.map(create_entry).collect() }
    }

    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.stakes.values()
    }
}

impl State for FinalState {
    fn get_account(&self, address: &Address) -> StoreResult<Account> {
        let mut cache = self.account_cache.borrow_mut();
        if let Some(account) = cache.get_mut(address) {
            return Ok(*account);
        }
        self.reader.get_account(address).inspect(|account| cache.insert(*address, *account))
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.stakes.get(key)
    }

    fn get_term(&self) -> u64 {
        self.metadata.term
    }

    fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }
}
