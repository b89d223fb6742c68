//! The state after the newest executed checkpoint.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{Announcement, PublicKey, StakeTable};
use pawl_finality::{
    election::Handoff,
    stake::{TermStart, start_term},
};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    Account, FinalReader, LoadedShard, ShardLoader, Stake,
    account_cache::AccountCache,
    candidate::Candidate,
    execution::{Changes, State},
    schema::Metadata,
};
use crate::{Genesis, Parameters, fork_join::join_calls, key_hash::HashedAddress};

/// Key of the version and the parameters, once they differ from those of the genesis.
const PARAMETERS_KEY: &[u8] = b"ledger/v2/parameters";

/// What the start of a term has done besides seating its members.
#[derive(Default)]
pub(super) struct TermEffects {
    pub has_suspension: bool,
    /// The keys whose stakes it has changed or removed.
    pub changed_keys: BTreeSet<PublicKey>,
    /// The accounts to which stake has returned.
    pub release_owners: Vec<HashedAddress>,
    pub stake_table: Option<StakeTable>,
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
        cache_bytes: usize,
    ) -> StoreResult<Self> {
        let metadata = Metadata::open(&store, genesis, seated_keys)?;
        let Announcement { version, parameters } = store
            .load(Table::Metadata, PARAMETERS_KEY)?
            .unwrap_or(Announcement { version: genesis.version, parameters: genesis.parameters });
        let reader = FinalReader::new(store.clone());
        Ok(Self {
            stakes: reader.list_stakes()?.into_iter().map(|it| (it.public_key, it)).collect(),
            version,
            parameters,
            store,
            account_cache: RefCell::new(AccountCache::new(cache_bytes)),
            reader,
            metadata,
        })
    }

    pub fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()> {
        (self.version, self.parameters) = (version, *parameters);
        let mut batch = Batch::default();
        batch.put(
            Table::Metadata,
            PARAMETERS_KEY,
            &Announcement { version, parameters: *parameters },
        );
        self.store.write(batch)
    }

    /// Called when the store has the batch of the last checkpoint.
    pub fn poll_shard_loader(&mut self, now: Duration) -> Option<ShardLoader> {
        self.account_cache.get_mut().poll_loader(now, || self.store.create_snapshot())
    }

    pub fn add_loaded_shard(&mut self, shard: StoreResult<LoadedShard>) -> StoreResult<()> {
        self.account_cache.get_mut().add_shard(shard)
    }

    pub fn get_reader(&self) -> &FinalReader {
        &self.reader
    }

    pub fn get_checkpoint_height(&self) -> u64 {
        self.metadata.checkpoint_height
    }

    /// Applies `candidate` and then `handoff`, and adds all that they write to `batch`. `rows` are those
    /// of the candidate's accounts and receipts, if there is no `handoff` and a job has encoded them.
    pub fn apply_checkpoint(
        &mut self,
        checkpoint_height: u64,
        (mut candidate, rows): (Candidate, Option<Batch>),
        handoff: Option<&Handoff>,
        batch: &mut Batch,
    ) -> StoreResult<TermEffects> {
        let has_rows = rows.is_some();
        if let Some(mut rows) = rows {
            rows.writes.splice(..0, batch.writes.drain(..));
            *batch = rows;
        }
        for (key, stake) in &candidate.changes.stakes {
            batch.put(Table::Stakes, &key.0, stake);
        }
        self.stakes.extend(std::mem::take(&mut candidate.changes.stakes));
        let term_effects = match handoff {
            Some(handoff) => self.start_term(handoff, &mut candidate.changes, batch)?,
            None => TermEffects::default(),
        };
        let cache = self.account_cache.get_mut();
        let mut update_cache = || cache.update_accounts(candidate.changes.accounts.get_entries());
        if has_rows {
            update_cache();
        } else {
            join_calls(candidate.receipts.len(), update_cache, || {
                candidate.add_receipt_rows(checkpoint_height, batch);
                candidate.add_account_rows(batch);
            });
        }
        self.metadata.checkpoint_height = checkpoint_height;
        self.metadata.add_to_batch(batch);
        Ok(term_effects)
    }

    /// Suspends, seats and releases stake. Rule L12.
    fn start_term(
        &mut self,
        handoff: &Handoff,
        changes: &mut Changes,
        batch: &mut Batch,
    ) -> StoreResult<TermEffects> {
        self.metadata.term += 1;
        let previous_stakes = self.stakes.clone();
        let TermStart { releases, stake_table } =
            start_term(&mut self.stakes, self.metadata.term, handoff);
        let (mut has_suspension, mut changed_keys) = (false, BTreeSet::new());
        for (key, previous) in previous_stakes {
            match self.stakes.get(&key) {
                None => batch.delete(Table::Stakes, &key.0),
                Some(stake) if *stake == previous => continue,
                Some(stake) => {
                    has_suspension |= stake.suspended_term != previous.suspended_term;
                    batch.put(Table::Stakes, &key.0, stake);
                }
            }
            changed_keys.insert(key);
        }
        for &(owner, amount) in &releases {
            let owner = HashedAddress::from(owner);
            let account =
                changes.accounts.get(&owner).copied().unwrap_or(self.get_account(&owner)?);
            changes.accounts.insert(owner, account.credit(amount));
        }
        Ok(TermEffects {
            has_suspension,
            changed_keys,
            release_owners: releases.iter().map(|(owner, _)| (*owner).into()).collect(),
            stake_table: Some(stake_table),
        })
    }

    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.stakes.values()
    }
}

impl State for FinalState {
    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account> {
        let mut cache = self.account_cache.borrow_mut();
        if let Some(account) = cache.get_account(address) {
            return Ok(account);
        }
        self.reader
            .get_account(address)
            .inspect(|account| cache.insert_account(address.address, *account))
    }

    fn prefetch_accounts(&self, addresses: &[HashedAddress]) {
        self.account_cache.borrow().prefetch_accounts(addresses);
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.stakes.get(key)
    }

    fn get_version(&self) -> u16 {
        self.version
    }

    fn get_term(&self) -> u64 {
        self.metadata.term
    }

    fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }
}
