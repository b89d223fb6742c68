//! Relays new address records, and repairs the lost ones of members (rule S8).

use std::{
    collections::{HashSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{Hash, PublicKey, SignatureScheme};
use pawl_store::StoreResult;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    ChainView, ConnectionId, LinkMessage, MAX_ADDRESS_RECORDS, PAIRING_COST, Peer, Peers, Quota,
    RecordVersion, SignedAddressRecord, WireMessage, directory::Directory,
};

const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
const REPAIR_COST: Duration = Duration::from_millis(5);
/// Beyond this, new records are left to a later repair. At 2 x 224 bytes each, that is 1.8 MiB.
const MAX_UNVERIFIED_RECORDS: usize = 4096;

/// A peer's new address records, which the host verifies on any thread.
pub struct RecordBatch {
    pub(crate) source: ConnectionId,
    pub(crate) records: Vec<SignedAddressRecord>,
    pub(crate) scheme: Arc<dyn SignatureScheme>,
    pub(crate) chain_id: Hash,
}

pub struct RecordVerdict {
    pub(crate) batch: RecordBatch,
    pub(crate) is_valid: bool,
}

impl RecordBatch {
    pub fn estimate_cost(&self) -> Duration {
        PAIRING_COST * self.records.len() as u32
    }

    pub fn verify_records(self) -> RecordVerdict {
        let is_valid =
            SignedAddressRecord::verify_batch(&self.records, &*self.scheme, &self.chain_id);
        RecordVerdict { batch: self, is_valid }
    }
}

pub(crate) struct RecordGossip {
    batches: VecDeque<RecordBatch>,
    /// The records of the batches without a verdict, so that copies from other peers cost nothing.
    unverified_records: HashSet<SignedAddressRecord>,
    /// New records, each with the link that it came from, to be relayed at the next tick.
    queue: Vec<(SignedAddressRecord, Option<ConnectionId>)>,
    repair_at: Duration,
    rng: ChaCha8Rng,
}

impl RecordGossip {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            batches: VecDeque::new(),
            unverified_records: HashSet::new(),
            queue: Vec::new(),
            repair_at: Duration::ZERO,
            rng,
        }
    }

    pub fn queue_record(&mut self, record: SignedAddressRecord) {
        self.queue.push((record, None));
    }

    pub fn has_queued_records(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn handle_tick<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        directory: &Directory,
        chain: &impl ChainView,
    ) {
        let queue = mem::take(&mut self.queue);
        if !queue.is_empty() {
            for connection in Vec::from_iter(peers.iter_relay().map(|(connection, _)| connection)) {
                let unsent = queue.iter().filter(|(_, source)| *source != Some(connection));
                let records = Vec::from_iter(unsent.map(|(record, _)| record.clone()));
                for chunk in records.chunks(MAX_ADDRESS_RECORDS) {
                    peers.send(connection, LinkMessage::AddressRecords(chunk.to_vec()));
                }
            }
        } else if now >= self.repair_at {
            let digest = directory.get_digest();
            let is_different =
                |peer: &Peer| peer.has_subscription() && peer.address_digest != digest;
            if let Some(connection) = peers.choose_peer(&mut self.rng, is_different) {
                self.repair_at = now + REPAIR_INTERVAL;
                let versions = directory.list_member_versions(chain);
                peers.send(connection, LinkMessage::GetAddressRecords(versions));
            }
        }
    }

    pub fn handle_records<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        records: Vec<SignedAddressRecord>,
        peers: &mut Peers<M>,
        directory: &Directory,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let mut new_records = Vec::new();
        for signed in records {
            if directory.is_new(now, &signed.record, chain)
                && self.unverified_records.len() < MAX_UNVERIFIED_RECORDS
                && !self.unverified_records.contains(&signed)
                && chain.is_staked(&signed.record.public_key)?
                && peers.charge_quota(now, connection, Quota::AddressRecords, PAIRING_COST)
            {
                self.unverified_records.insert(signed.clone());
                new_records.push(signed);
            }
        }
        if !new_records.is_empty() {
            self.batches.push_back(directory.create_batch(connection, new_records));
        }
        Ok(())
    }

    pub fn poll_batch(&mut self) -> Option<RecordBatch> {
        self.batches.pop_front()
    }

    pub fn handle_verdict<M: WireMessage>(
        &mut self,
        now: Duration,
        verdict: RecordVerdict,
        peers: &mut Peers<M>,
        directory: &mut Directory,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let RecordBatch { source, records, .. } = verdict.batch;
        for record in &records {
            assert!(self.unverified_records.remove(record), "a verdict answers one batch");
        }
        if verdict.is_valid {
            let stored = directory.add_verified_records(now, records, chain)?;
            self.queue.extend(stored.into_iter().map(|record| (record, Some(source))));
        } else if peers.get(source).is_some() {
            peers.disconnect(source, "invalid address record");
        }
        Ok(())
    }

    pub fn serve_records<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        versions: Vec<(PublicKey, RecordVersion)>,
        peers: &mut Peers<M>,
        directory: &Directory,
        chain: &impl ChainView,
    ) {
        if !peers.charge_peer(now, connection, REPAIR_COST) {
            return;
        }
        let offset = self.rng.random::<u32>() as usize;
        let records = directory.find_missing_records(versions, offset, chain);
        if !records.is_empty() {
            peers.send(connection, LinkMessage::AddressRecords(records));
        }
    }
}
