//! Moves the transactions that schema version 1 has retained into the outbox.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use pawl_store::{Batch, StoreResult, Table, decode_value};
use tracing::info;

use super::{
    Transactions,
    decoded::DecodedTransaction,
    outbox::{CLIENT_TERMS, CopyKind, Origin},
};
use crate::{RawTransaction, mirror::Mirror};

const TABLE: Table = Table::RetainedTransactions;
/// They name unread branches, which each session now finds by a listing.
const BRANCH_KEYS: [&[u8]; 2] = [b"bitcoin/displaced-branches", b"bitcoin/unlisted-roots"];

#[derive(Clone, Copy, PartialEq, BorshDeserialize)]
enum OldOrigin {
    Peer,
    Mempool,
    OtherNode,
    DeadBlock,
    Client,
}

impl Transactions {
    /// Ignores the capacities. The old rows are deleted last, so an interrupted run is repeated.
    pub(super) fn migrate_retained_transactions(&mut self, mirror: &Mirror) -> StoreResult<()> {
        let (mut rows, mut indexes, mut batch) = (Vec::new(), BTreeMap::new(), Batch::default());
        for (key, value) in mirror.store.scan(TABLE, &[], u32::MAX as usize)? {
            let row: (OldOrigin, u64, RawTransaction) = decode_value(TABLE, &key, &value)?;
            for key in DecodedTransaction::decode(&row.2).iter().flat_map(|it| it.iter_keys()) {
                indexes.entry(key).or_insert_with(Vec::new).push(rows.len());
            }
            rows.push(row);
            batch.delete(TABLE, &key);
        }
        // An ancestor of a client's transaction has kept its own origin.
        let mut stack =
            Vec::from_iter((0..rows.len()).filter(|it| rows[*it].0 == OldOrigin::Client));
        while let Some(index) = stack.pop() {
            let decoded = DecodedTransaction::decode(&rows[index].2);
            for key in decoded.iter().flat_map(|it| it.iter_parent_keys()) {
                for parent in indexes.remove(&key).unwrap_or_default() {
                    rows[parent].0 = OldOrigin::Client;
                    stack.push(parent);
                }
            }
        }
        if !rows.is_empty() {
            info!(row_count = rows.len(), "moving the retained transactions into the outbox");
        }
        for (old_origin, expiry_time_s, transaction) in rows {
            let expiry_time_ms = expiry_time_s.saturating_mul(1000);
            let terms = match old_origin {
                OldOrigin::Client => CLIENT_TERMS,
                OldOrigin::DeadBlock => (Origin::Displaced, expiry_time_ms),
                OldOrigin::Mempool | OldOrigin::OtherNode => (Origin::Evicted, expiry_time_ms),
                OldOrigin::Peer => continue,
            };
            // An old row does not record whether a node has checked it. Only a mempool supplies an MWEB part.
            let kind = match transaction.has_mweb_part() {
                true => CopyKind::Verified,
                false => CopyKind::Unverified,
            };
            self.outbox.store_transaction(terms, kind, transaction)?;
        }
        BRANCH_KEYS.iter().for_each(|key| batch.delete(Table::Metadata, key));
        mirror.store.write(batch)
    }
}
