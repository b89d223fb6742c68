//! The credits from above a recovered network's anchor, which that network must certify again. Rule B18.
//!
//! A miner can replace their blocks. A credit is lost once the network has passed those blocks without it,
//! and valid again if a later block has its output.

use std::collections::HashSet;

use anyhow::Result;
use pawl_certificate::BlockId;
use serde::{Deserialize, Serialize};

use crate::{
    TransferKey, database::CREDITS_TABLE, scan::Batch, state::State, store::Store,
    webhook_cursor::redeliver_credits,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepeatedCredit {
    id: i64,
    key: TransferKey,
    /// The height of the database's last block on the halted network.
    last_block_height: u64,
}

impl State {
    /// Records the credits between `anchor`, of the checkpoint at `last_height`, and `last_block`.
    pub fn expect_repeated_credits(
        &mut self,
        store: &mut Store,
        last_height: u64,
        anchor: BlockId,
        last_block: BlockId,
    ) -> Result<()> {
        store.call_database(|database| database.disable_idle_timeout())?;
        // A receipt of protocol version 4 has no block.
        let rows = store.load_transfers(&format!(
            "{CREDITS_TABLE} WHERE block_height > {} OR (block_height IS NULL AND id > {} AND checkpoint_height > {last_height})",
            anchor.height, self.recovery_ids[0]
        ))?;
        let known_ids = HashSet::<i64>::from_iter(self.repeated_credits.iter().map(|it| it.id));
        let rows = rows.iter().filter(|row| !known_ids.contains(&row.id));
        self.repeated_credits.extend(rows.map(|row| RepeatedCredit {
            id: row.id,
            key: row.get_key(),
            last_block_height: last_block.height,
        }));
        Ok(())
    }

    /// Compares the expected credits with `batch`, whose cursor has passed it.
    pub fn settle_repeated_credits(&mut self, store: &mut Store, batch: &Batch) -> Result<()> {
        // A halted network has certified them too.
        let is_due = batch.chain_id == self.cursor.chain_id && !self.repeated_credits.is_empty();
        let Some(pivot) = batch.pivots.last().filter(|_| is_due) else {
            return Ok(());
        };
        let receipts = batch.transfers.iter().flatten().map(|it| &it.receipt);
        let keys = HashSet::<TransferKey>::from_iter(
            receipts.map(|it| (it.transaction_hash, it.output_index.unwrap_or(0))),
        );
        let (mut lost_count, mut regained_ids) = (0, Vec::new());
        self.repeated_credits.retain(|&RepeatedCredit { id, key, last_block_height }| {
            let (is_certified, was_lost) = (keys.contains(&key), self.lost_credit_ids.contains(&id));
            let key = format_args!("{}:{}", key.0, key.1);
            if is_certified && was_lost {
                self.lost_credit_ids.remove(id..id + 1);
                regained_ids.push(id);
                tracing::warn!(id, %key, "a lost credit is final again; book it if you have reversed it");
            } else if !is_certified && !was_lost && pivot.height >= last_block_height {
                self.lost_credit_ids.insert(id..id + 1);
                lost_count += 1;
                tracing::error!(id, %key, "lost credit: the recovered network has replaced its block; reverse it");
            }
            !is_certified
        });
        self.record_missing_transfers(lost_count);
        redeliver_credits(store, regained_ids)
    }
}
