//! Relays new address records, and repairs lost ones (rule S8).

use std::{mem, time::Duration};

use pawl_certificate::PublicKey;
use pawl_store::StoreResult;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    ChainView, ConnectionId, LinkMessage, MAX_ADDRESS_RECORDS, Peers, SignedAddressRecord,
    WireMessage, directory::Directory,
};

const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
const PAIRING_COST: Duration = Duration::from_micros(1200);
const REPAIR_COST: Duration = Duration::from_millis(5);

pub(crate) struct RecordGossip {
    /// New records, each with the link that it came from, to be relayed at the next tick.
    queue: Vec<(SignedAddressRecord, Option<ConnectionId>)>,
    repair_at: Duration,
    rng: ChaCha8Rng,
}

impl RecordGossip {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { queue: Vec::new(), repair_at: Duration::ZERO, rng }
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
            let differing = peers.iter_relay().filter(|(_, peer)| peer.address_digest != digest);
            if let Some((connection, _)) = differing.choose(&mut self.rng) {
                self.repair_at = now + REPAIR_INTERVAL;
                peers.send(connection, LinkMessage::GetAddressRecords(directory.list_sequences()));
            }
        }
    }

    pub fn handle_records<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        records: Vec<SignedAddressRecord>,
        peers: &mut Peers<M>,
        directory: &mut Directory,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let mut new_records = Vec::new();
        for signed in records {
            if directory.is_new(now, &signed.record)
                && chain.is_staked(&signed.record.public_key)?
                && peers.charge_peer(now, connection, PAIRING_COST)
            {
                new_records.push(signed);
            }
        }
        match directory.add_records(now, new_records)? {
            Some(stored) => self.queue.extend(stored.into_iter().map(|it| (it, Some(connection)))),
            None => peers.disconnect(connection, "invalid address record"),
        }
        Ok(())
    }

    pub fn serve_records<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        sequences: Vec<(PublicKey, u64)>,
        peers: &mut Peers<M>,
        directory: &Directory,
    ) {
        if !peers.charge_peer(now, connection, REPAIR_COST) {
            return;
        }
        let records = directory.find_missing_records(sequences, self.rng.random::<u32>() as usize);
        if !records.is_empty() {
            peers.send(connection, LinkMessage::AddressRecords(records));
        }
    }
}
