//! The verified address records of staked keys (rule S8).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_certificate::{Hash, PublicKey, SignatureScheme, hash_value};
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};

use crate::{
    AddressRecord, ChainView, ConnectionId, LinkConfig, MAX_ADDRESS_RECORDS, RecordBatch,
    RecordVersion, SignedAddressRecord,
};

/// Beyond this many records, only those of members are added. At 300 bytes each, that is 0.6 MiB.
const MAX_RECORDS: usize = 2048;
/// Least time between two changes of one key's record, which bounds the pairings that it can cause.
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

struct Entry {
    signed: SignedAddressRecord,
    version: RecordVersion,
    updatable_at: Duration,
}

impl Entry {
    fn new(signed: SignedAddressRecord, updatable_at: Duration) -> Self {
        Self { version: signed.record.compute_version(), signed, updatable_at }
    }
}

pub(crate) struct Directory {
    store: Arc<dyn Store>,
    scheme: Arc<dyn SignatureScheme>,
    chain_id: Hash,
    entries: BTreeMap<PublicKey, Entry>,
    /// XOR of a hash of each member's record. Beyond `MAX_RECORDS`, nodes hold different other ones.
    digest: u64,
    /// The current and the newest committee that `digest` is for.
    committee_hashes: [Hash; 2],
    own_record: Option<SignedAddressRecord>,
    /// The record to sign next, and when its signature may be requested again.
    unsigned_record: Option<AddressRecord>,
    sign_at: Duration,
    /// Whether another node votes with this node's key, and so keeps its record (rule G11).
    pub is_standby: bool,
}

fn compute_digest(record: &AddressRecord) -> u64 {
    let hash = hash_value("pawl/address-digest", record);
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

impl Directory {
    pub fn open(
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        chain_id: Hash,
    ) -> StoreResult<Self> {
        let mut entries = BTreeMap::new();
        for (key, value) in store.scan(Table::AddressRecords, &[], usize::MAX)? {
            let signed: SignedAddressRecord = decode_value(Table::AddressRecords, &key, &value)?;
            entries.insert(signed.record.public_key, Entry::new(signed, Duration::ZERO));
        }
        Ok(Self {
            store,
            scheme,
            chain_id,
            entries,
            digest: 0,
            committee_hashes: [Hash::ZERO; 2],
            own_record: None,
            unsigned_record: None,
            sign_at: Duration::ZERO,
            is_standby: false,
        })
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Follows a change of the members.
    pub fn update_digest(&mut self, chain: &impl ChainView) {
        let hashes = [chain.get_committee().get_hash(), chain.get_newest_committee_hash()];
        if std::mem::replace(&mut self.committee_hashes, hashes) != hashes {
            let digests = self.iter_member_records(chain).map(compute_digest);
            self.digest = digests.fold(0, |digest, other| digest ^ other);
        }
    }

    pub fn get_signed_record(&self, key: &PublicKey) -> Option<&SignedAddressRecord> {
        self.entries.get(key).map(|entry| &entry.signed)
    }

    pub fn get_record(&self, key: &PublicKey) -> Option<&AddressRecord> {
        self.get_signed_record(key).map(|signed| &signed.record)
    }

    pub fn iter_member_records(
        &self,
        chain: &impl ChainView,
    ) -> impl Iterator<Item = &AddressRecord> {
        self.iter_member_entries(chain).map(|(_, entry)| &entry.signed.record)
    }

    fn iter_member_entries(
        &self,
        chain: &impl ChainView,
    ) -> impl Iterator<Item = (&PublicKey, &Entry)> {
        self.entries.iter().filter(|(key, _)| chain.is_member(key))
    }

    pub fn get_own_record(&self) -> Option<&SignedAddressRecord> {
        self.own_record.as_ref()
    }

    pub fn poll_unsigned_record(&mut self) -> Option<AddressRecord> {
        self.unsigned_record.take()
    }

    pub fn set_own_record(&mut self, record: SignedAddressRecord) {
        (self.own_record, self.sign_at) = (Some(record), Duration::ZERO);
    }

    /// Requests a new record if the newest known one for this signer names another node or address.
    /// Returns the own record if the network should learn of it.
    pub fn refresh_own_record(
        &mut self,
        now: Duration,
        config: &LinkConfig,
        chain: &impl ChainView,
    ) -> StoreResult<Option<SignedAddressRecord>> {
        let Some(public_key) = config.signer else { return Ok(None) };
        let (node_id, address) = (config.node_id, config.advertised_address);
        let sequence = match self.entries.get(&public_key) {
            None => 0,
            Some(Entry { signed, updatable_at, .. }) => {
                if (signed.record.node_id, signed.record.address) == (node_id, address) {
                    self.own_record = Some(signed.clone());
                    return Ok(None);
                }
                if now < *updatable_at || self.is_standby && self.own_record.is_some() {
                    return Ok(None);
                }
                // A standby needs a record for its `Hello`, but not the newest.
                if self.is_standby { 0 } else { signed.record.sequence.saturating_add(1) }
            }
        };
        let record = AddressRecord { public_key, node_id, address, sequence };
        let Some(own_record) = self.own_record.clone().filter(|own| own.record == record) else {
            if now >= self.sign_at {
                (self.unsigned_record, self.sign_at) = (Some(record), now + UPDATE_INTERVAL);
            }
            return Ok(None);
        };
        if !chain.is_staked(&public_key)? {
            return Ok(None);
        }
        self.insert_record(now, own_record.clone(), chain)?;
        Ok(Some(own_record))
    }

    /// Returns whether `record` would replace or add an entry.
    pub fn is_new(&self, now: Duration, record: &AddressRecord, chain: &impl ChainView) -> bool {
        match self.entries.get(&record.public_key) {
            Some(entry) => {
                // A signer must learn of its key's other records soon, in order to supersede them.
                let is_own = self.own_record.as_ref() == Some(&entry.signed);
                (is_own || now >= entry.updatable_at)
                    && *record != entry.signed.record
                    && record.compute_version() > entry.version
            }
            None => self.entries.len() < MAX_RECORDS || chain.is_member(&record.public_key),
        }
    }

    pub fn create_batch(
        &self,
        source: ConnectionId,
        records: Vec<SignedAddressRecord>,
    ) -> RecordBatch {
        RecordBatch { source, records, scheme: self.scheme.clone(), chain_id: self.chain_id }
    }

    /// Stores and returns the new ones of `records`, which must be verified and of staked keys.
    pub fn add_verified_records(
        &mut self,
        now: Duration,
        records: Vec<SignedAddressRecord>,
        chain: &impl ChainView,
    ) -> StoreResult<Vec<SignedAddressRecord>> {
        let mut stored_records = Vec::new();
        for signed in records {
            if self.is_new(now, &signed.record, chain) {
                self.insert_record(now, signed.clone(), chain)?;
                stored_records.push(signed);
            }
        }
        Ok(stored_records)
    }

    fn insert_record(
        &mut self,
        now: Duration,
        signed: SignedAddressRecord,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let key = signed.record.public_key;
        let mut batch = Batch::default();
        batch.put(Table::AddressRecords, &key.0, &signed);
        self.update_digest(chain);
        if chain.is_member(&key) {
            self.digest ^=
                compute_digest(&signed.record) ^ self.get_record(&key).map_or(0, compute_digest);
        }
        self.entries.insert(key, Entry::new(signed, now + UPDATE_INTERVAL));
        self.store.write(batch)
    }

    /// Deletes the records of keys that no longer have stake, and those of non-members above `MAX_RECORDS`.
    pub fn prune_records(&mut self, chain: &impl ChainView) -> StoreResult<()> {
        let mut batch = Batch::default();
        for key in Vec::from_iter(self.entries.keys().copied()) {
            let is_surplus = self.entries.len() > MAX_RECORDS && !chain.is_member(&key);
            if is_surplus || !chain.is_staked(&key)? {
                self.entries.remove(&key);
                batch.delete(Table::AddressRecords, &key.0);
            }
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }

    pub fn list_member_versions(&self, chain: &impl ChainView) -> Vec<(PublicKey, RecordVersion)> {
        self.iter_member_entries(chain).map(|(key, entry)| (*key, entry.version)).collect()
    }

    /// Returns members' records that a peer with `versions` lacks. They start at an index
    /// chosen by `offset`, so that records which that peer refuses cannot hide the others.
    pub fn find_missing_records(
        &self,
        versions: Vec<(PublicKey, RecordVersion)>,
        offset: usize,
        chain: &impl ChainView,
    ) -> Vec<SignedAddressRecord> {
        let versions = BTreeMap::from_iter(versions);
        let newer = self
            .iter_member_entries(chain)
            .filter(|(key, it)| versions.get(key) < Some(&it.version));
        let mut missing = Vec::from_iter(newer.map(|(_, entry)| &entry.signed));
        let start_index = offset.checked_rem(missing.len()).unwrap_or(0);
        missing.rotate_left(start_index);
        missing.into_iter().take(MAX_ADDRESS_RECORDS).cloned().collect()
    }
}
