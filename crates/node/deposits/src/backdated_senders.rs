//! Refuses to record as internal a transfer that may have been a credit before a restore.
//!
//! An address counts from the cursor. A restore moves the cursor back and loses the time of each later
//! addition, and a restored database cannot be told from one whose service was down.

use anyhow::{Result, bail};
use pawl_api::Deposit;
use pawl_certificate::{Address, Receipt};
use serde::{Deserialize, Serialize};

use crate::watch_list::{WatchList, has_sender};

/// Additions that apply to checkpoints which were final before the address was known to be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BackdatedAdditions {
    /// Their first row in the log.
    pub first_change_id: i64,
    /// No checkpoint with a later certified time was scanned without these addresses.
    pub last_time_ms: u64,
    /// Replaces `last_time_ms` in protocol version 1: the nodes' height at the start of the service.
    pub last_height: Option<u64>,
}

impl BackdatedAdditions {
    /// Returns whether the checkpoint may have been scanned without these addresses. `time_ms` is zero
    /// in protocol version 1.
    pub fn covers_checkpoint(&self, height: u64, time_ms: u64) -> bool {
        match time_ms {
            0 => self.last_height.is_none_or(|last_height| height <= last_height),
            _ => time_ms <= self.last_time_ms,
        }
    }

    /// Fails at the first of `transfers` above `accepted_height` that only these additions make internal.
    pub fn check_transfers(
        &self,
        transfers: impl IntoIterator<Item = Deposit>,
        list: &WatchList,
        accepted_height: Option<u64>,
    ) -> Result<()> {
        let is_ambiguous = |transfer: &Deposit| {
            let (height, recipient) = (transfer.checkpoint_height, &transfer.receipt.recipient);
            let is_certain = |sender: &Address| {
                sender == recipient
                    || (list.contains(sender) && !list.is_added_since(sender, self.first_change_id))
            };
            Some(height) > accepted_height
                && self.covers_checkpoint(height, transfer.certified_time_ms.unwrap_or(0))
                && list.contains(recipient)
                && has_sender(transfer, |sender| list.contains(sender))
                && !has_sender(transfer, is_certain)
        };
        if let Some(transfer) = transfers.into_iter().find(is_ambiguous) {
            let Receipt { transaction_hash, sender, .. } = transfer.receipt;
            let height = transfer.checkpoint_height;
            bail!(
                "transaction {transaction_hash} in checkpoint {height} is from {sender}, which the database did not \
                 watch when it became final, so it may have been a credit before a restore or failover. To record \
                 such transfers as internal, add --accept-internal-transfers {height}, or a later height. To credit \
                 this one, remove its sender from the file, and run with --prune-addresses --until-height {}, \
                 then with only --until-height {height}",
                height - 1
            );
        }
        Ok(())
    }
}
