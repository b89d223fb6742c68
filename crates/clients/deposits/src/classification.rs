//! Assigns each transfer to `pawl_credits`, to `pawl_internal_transfers`, or to neither.
//!
//! A transfer to a watched address is internal if its sender was watched at its checkpoint, or is watched
//! now and is the recipient of an earlier row. The second condition does not depend on when the address
//! list changed, which a restore loses. If the sender may or may not be the operator's, the operator decides.
//!
//! The invariant is that no credit follows a row that pays its sender, unless the operator has named that
//! sender. So no coins are credited twice.
//!
//! A repair writes a missing row to the table that it was in. If the stored data allows either table, the
//! repair stops.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, Hash, Receipt};

use crate::{
    ServiceConfig,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE, get_transfer_key},
    state::{ChangeIds, State},
    store::Store,
    sweep_check::LateRows,
    watch_list::{LogPosition, WatchList, has_sender},
};

/// Bounds the growth of `State::listed_sender_credit_keys` by added senders. Each transaction writes the state.
const MAX_CREDIT_KEY_COUNT: usize = 1000;
/// Bounds the length of the error that lists the transfers which need a decision.
const MAX_REPORTED_TRANSFER_COUNT: usize = 500;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanKind {
    /// The checkpoints follow the cursor.
    First,
    AutomaticRescan,
    RequestedRescan,
    /// A requested rescan while rows are missing.
    Repair,
}

pub(crate) struct Scan<'a> {
    pub kind: ScanKind,
    /// Without one, every transfer is a credit.
    pub watch_list: Option<&'a WatchList>,
    /// The address changes of the scanned chain, if that chain has halted.
    pub halted_change_ids: Option<ChangeIds>,
    /// The first row of the address log that an automatic rescan covers.
    pub first_change_id: Option<i64>,
    pub config: &'a ServiceConfig,
}

pub(crate) struct NewRows {
    pub credits: Vec<Deposit>,
    /// The rows of a repair whose recipient was watched at their checkpoint.
    pub restored_count: u64,
}

/// The first transaction that pays each address, among the transfers that await insertion.
type PendingRecipients = HashMap<Address, Hash>;

/// Returns the value of `--accept-internal-transfers` that names `transfer`.
fn format_transfer_key(transfer: &Deposit) -> String {
    let (transaction_hash, output_index) = get_transfer_key(transfer);
    format!("{transaction_hash}:{output_index}")
}

impl Scan<'_> {
    /// Inserts the rows that `transfers`, which are in ledger order, lack. The caller must check
    /// `late_rows` before the commit.
    pub fn insert_transfers(
        &self,
        transfers: impl IntoIterator<Item = Deposit>,
        late_rows: &mut LateRows,
        store: &mut Store,
        state: &mut State,
    ) -> Result<NewRows> {
        let Some(list) = self.watch_list else {
            let credits =
                store.insert_transfers(CREDITS_TABLE, Vec::from_iter(transfers), state)?;
            return Ok(NewRows { restored_count: credits.len() as u64, credits });
        };
        let (mut credits, mut internal_transfers) = (Vec::new(), Vec::new());
        let (mut recipients, mut ambiguous_transfers) = (PendingRecipients::new(), Vec::new());
        for transfer in transfers {
            let Receipt { recipient, transaction_hash, .. } = transfer.receipt;
            if self.repairs_all_addresses(&transfer, state) {
                credits.push(transfer);
            } else if !self.covers_recipient(&transfer, list, state) {
                continue;
            } else if self.is_internal(
                &transfer,
                list,
                &recipients,
                &mut ambiguous_transfers,
                store,
                state,
            )? {
                internal_transfers.push(transfer);
            } else {
                credits.push(transfer);
            }
            recipients.entry(recipient).or_insert(transaction_hash);
        }
        self.require_decisions(ambiguous_transfers, store)?;
        let credits = store.insert_transfers(CREDITS_TABLE, credits, state)?;
        let internal_transfers =
            store.insert_transfers(INTERNAL_TRANSFERS_TABLE, internal_transfers, state)?;
        if self.kind == ScanKind::First {
            return Ok(NewRows { credits, restored_count: 0 });
        }
        let (restored_rows, other_rows): (Vec<_>, Vec<_>) =
            credits.iter().chain(&internal_transfers).partition(|row| {
                self.repairs_all_addresses(row, state) || self.is_restored(row, list, state)
            });
        // A sweep from a pruned recipient may have been credited before the loss of the row was detected.
        let pruned_rows =
            restored_rows.iter().copied().filter(|row| list.was_removed(&row.receipt.recipient));
        late_rows.add_rows(pruned_rows.chain(other_rows).collect());
        Ok(NewRows { restored_count: restored_rows.len() as u64, credits })
    }

    fn get_position(&self, transfer: &Deposit, state: &State) -> LogPosition {
        let change_ids = self.halted_change_ids.unwrap_or(state.get_current_change_ids());
        LogPosition { change_ids, height: transfer.checkpoint_height }
    }

    fn repairs_all_addresses(&self, transfer: &Deposit, state: &State) -> bool {
        self.kind == ScanKind::Repair
            && self.halted_change_ids.is_none()
            && !state.had_address_list_at(transfer.checkpoint_height)
    }

    /// Returns whether this is a repair, and the first scan wrote a row for `transfer`.
    fn is_restored(&self, transfer: &Deposit, list: &WatchList, state: &State) -> bool {
        self.kind == ScanKind::Repair
            && list.was_watched_at(&transfer.receipt.recipient, self.get_position(transfer, state))
    }

    /// Returns whether a rescan before schema version 4 may have classified `transfer`.
    fn has_legacy_rescan(&self, transfer: &Deposit, state: &State) -> bool {
        // Heights start again on each chain.
        let height = if self.halted_change_ids.is_some() { 0 } else { transfer.checkpoint_height };
        Some(height) <= state.last_legacy_rescan_height
    }

    /// Returns whether the log determines the table of the missing row of `transfer`.
    fn is_log_reliable(&self, transfer: &Deposit, list: &WatchList, state: &State) -> bool {
        // Every scan covered a recipient that was never removed, so its row existed.
        let was_credit = state.missing_rows.has_all_internal_transfers
            && !state.was_legacy_rescan_pending
            && !list.was_removed(&transfer.receipt.recipient);
        // The log assigns such a transfer to the internal table, but a rescan after the pruning credited it.
        let position = self.get_position(transfer, state);
        let is_pruned_later =
            |it: &Address| list.was_removed(it) && list.was_watched_at(it, position);
        !state.has_unlogged_scans
            && (!self.has_legacy_rescan(transfer, state)
                || (was_credit && !has_sender(transfer, is_pruned_later)))
    }

    /// A pending removal applies at once to a rescan.
    fn is_listed(&self, address: &Address, list: &WatchList) -> bool {
        list.contains(address) && (self.kind == ScanKind::First || !list.awaits_removal(address))
    }

    fn covers_recipient(&self, transfer: &Deposit, list: &WatchList, state: &State) -> bool {
        let (recipient, position) =
            (&transfer.receipt.recipient, self.get_position(transfer, state));
        let is_added = |address: &Address| {
            self.first_change_id.is_some_and(|change_id| list.is_added_since(address, change_id))
        };
        let is_in_scope = self.kind != ScanKind::AutomaticRescan
            || is_added(recipient)
            || has_sender(transfer, is_added);
        (is_in_scope && self.is_listed(recipient, list))
            || (self.kind == ScanKind::Repair
                && list.find_first_coverage(recipient, position, state).is_some())
    }

    /// Appends `transfer` to `ambiguous_transfers` if a new row for it needs the operator's decision.
    fn is_internal(
        &self,
        transfer: &Deposit,
        list: &WatchList,
        recipients: &PendingRecipients,
        ambiguous_transfers: &mut Vec<Deposit>,
        store: &mut Store,
        state: &mut State,
    ) -> Result<bool> {
        if state.listed_sender_credit_keys.contains(&get_transfer_key(transfer))
            && !store.has_transfer(transfer)?
        {
            return Ok(false);
        }
        let Receipt { transaction_hash, sender, recipient, .. } = transfer.receipt;
        let (height, time_ms) =
            (transfer.checkpoint_height, transfer.certified_time_ms.unwrap_or(0));
        let position = self.get_position(transfer, state);
        let mut senders = pawl_bitcoin_types::list_senders(&transfer.receipt);
        // A recovered network has no record of the outputs before its anchor.
        if state.has_previous_network()
            && let Some((hash, output_index)) =
                pawl_bitcoin_types::find_spent_output(&transfer.receipt)
        {
            let owner = store.find_recipient(hash, output_index)?;
            senders.extend(owner);
            // If the input shows no address, only a missing row may have identified the sender.
            if owner.is_none()
                && sender == pawl_bitcoin_types::map_outpoint(hash, output_index)
                && !senders.iter().any(|it| list.was_watched_at(it, position))
                && !self.config.external_senders.contains(&sender)
            {
                if self.config.accepted_internal_transfers.contains(&get_transfer_key(transfer)) {
                    return Ok(true);
                }
                ensure!(
                    state.missing_rows.previous_chains == 0 || store.has_transfer(transfer)?,
                    "transaction {transaction_hash} in checkpoint {height} spends the output {hash}:{output_index}, whose \
                     row may be among the missing rows of the previous network, so it may be a sweep or a deposit. Restore \
                     a complete backup. Or, if that output is not yours, add --external-senders {sender}, and otherwise \
                     --accept-internal-transfers {}",
                    format_transfer_key(transfer)
                );
            }
        }
        // A missing row returns to the table that it was in, whatever was listed afterwards.
        let is_restored =
            self.is_restored(transfer, list, state) && self.is_log_reliable(transfer, list, state);
        let last_position = if is_restored { position } else { LogPosition::END };
        senders.retain(|address| list.was_added_by(address, last_position));
        // A restore may have lost the height of this change.
        let is_backdated = |address: &Address| {
            self.kind == ScanKind::First
                && (list.awaits_removal(address)
                    || state.backdated_additions.is_some_and(|additions| {
                        additions.covers_checkpoint(height, time_ms)
                            && list.is_added_since(address, additions.first_change_id)
                    }))
        };
        let was_watched = |it: &Address| list.was_watched_at(it, position) && !is_backdated(it);
        if senders.iter().any(|it| *it == recipient || (is_restored && was_watched(it))) {
            return Ok(true);
        }
        let is_pruned = |address: &Address| !list.contains(address) || list.awaits_removal(address);
        let (external_senders, senders): (Vec<_>, Vec<_>) =
            senders.into_iter().partition(|it| self.config.external_senders.contains(it));
        if let Some(address) = external_senders.iter().find(|it| !is_restored && !is_pruned(it)) {
            ensure!(
                store.has_transfer(transfer)?,
                "transaction {transaction_hash} in checkpoint {height} is from {address}, which is both watched and in \
                 --external-senders; a restore may have undone its pruning. If the address is yours, remove it from that \
                 option. Otherwise remove it from the file of every instance, and start once with --prune-addresses"
            );
            return Ok(true);
        }
        if senders.iter().any(was_watched) {
            // Before schema version 4, a rescan credited the transfers from a sender that was pruned by then.
            if self.kind == ScanKind::Repair
                && self.has_legacy_rescan(transfer, state)
                && !state.missing_rows.has_all_credits
                && senders.iter().all(|address| list.was_removed(address))
            {
                ambiguous_transfers.push(transfer.clone());
            }
            return Ok(true);
        }
        // A first scan runs ahead of the repair, so a missing row may pay any sender.
        let may_lack_earlier_row =
            self.kind == ScanKind::First && state.missing_rows.compute_total() > 0;
        // A retired address of the operator, or a customer's own that was listed by mistake.
        let mut ambiguous_sender = senders.iter().find(|address| {
            !is_restored
                && !self.is_listed(address, list)
                && (may_lack_earlier_row
                    || list.find_first_coverage(address, position, state).is_some())
        });
        let mut has_paid_sender = false;
        for address in &senders {
            if recipients.get(address).is_some_and(|hash| *hash != transaction_hash)
                || store.has_earlier_row(
                    address,
                    transfer,
                    self.halted_change_ids.is_some(),
                    state,
                )?
            {
                if is_pruned(address) {
                    ambiguous_sender = Some(address);
                } else {
                    has_paid_sender = true;
                }
            }
        }
        if let Some(address) = ambiguous_sender.filter(|_| !has_paid_sender) {
            ensure!(
                store.has_transfer(transfer)?,
                "transaction {transaction_hash} in checkpoint {height} is from the pruned address {address}, so it may be \
                 a sweep or a deposit. If the address is yours, list it again. Otherwise add --external-senders {address}"
            );
            return Ok(true);
        }
        if is_restored || !senders.iter().any(|address| self.is_listed(address, list)) {
            // A rescan that ran before the pruning has classified this transfer as internal.
            let was_pruned_later = |it| list.find_first_coverage(it, position, state).is_some();
            if !is_restored
                && external_senders.iter().any(was_pruned_later)
                && !store.has_transfer(transfer)?
            {
                if self.kind == ScanKind::Repair && !state.missing_rows.has_all_internal_transfers {
                    ambiguous_transfers.push(transfer.clone());
                    return Ok(true);
                }
                state.listed_sender_credit_keys.insert(get_transfer_key(transfer));
            }
            return Ok(false);
        }
        // The log does not show whether the recipient's rescan preceded the sender's addition.
        let coverage = list.find_first_coverage(&recipient, position, state).unwrap_or(position);
        if state.listed_sender_credit_keys.len() < MAX_CREDIT_KEY_COUNT
            && store.has_row(CREDITS_TABLE, transfer)?
        {
            state.listed_sender_credit_keys.insert(get_transfer_key(transfer));
        } else if self.kind == ScanKind::Repair
            && !state.missing_rows.has_all_credits
            && !senders.iter().any(|address| list.was_watched_at(address, coverage))
        {
            ambiguous_transfers.push(transfer.clone());
        }
        let needs_decision = match self.kind {
            ScanKind::First => true,
            ScanKind::AutomaticRescan => {
                time_ms <= list.get_restore_time_ms() && !self.is_rescan_requested_at(height, state)
            }
            ScanKind::RequestedRescan | ScanKind::Repair => false,
        };
        if needs_decision && !has_paid_sender {
            ambiguous_transfers.push(transfer.clone());
        }
        Ok(true)
    }

    /// Returns whether a rescan that this start has requested has yet to read the checkpoint at `height`.
    fn is_rescan_requested_at(&self, height: u64, state: &State) -> bool {
        // The last batch of an automatic rescan has already resumed the suspended one.
        let rescan = state.suspended_rescan.or(state.get_requested_rescan());
        self.config.rescan.is_some()
            && rescan.is_some_and(|it| {
                it.cursor.checkpoint_height < height && height <= it.end.checkpoint_height
            })
    }

    /// Returns whether `transfer` has a row, or `--accept-internal-transfers` names it.
    fn is_decided(&self, transfer: &Deposit, store: &mut Store) -> Result<bool> {
        Ok(self.config.accepted_internal_transfers.contains(&get_transfer_key(transfer))
            || store.has_transfer(transfer)?)
    }

    /// Fails with the list of those of `ambiguous_transfers` that are not decided.
    fn require_decisions(
        &self,
        ambiguous_transfers: Vec<Deposit>,
        store: &mut Store,
    ) -> Result<()> {
        let mut undecided = Vec::new();
        for transfer in ambiguous_transfers {
            if undecided.len() < MAX_REPORTED_TRANSFER_COUNT
                && !self.is_decided(&transfer, store)?
            {
                undecided.push(transfer);
            }
        }
        let Some(first) = undecided.first() else { return Ok(()) };
        let (Receipt { transaction_hash, sender, .. }, height) =
            (&first.receipt, first.checkpoint_height);
        let keys = Vec::from_iter(undecided.iter().map(format_transfer_key)).join(" ");
        if self.kind == ScanKind::Repair {
            bail!(
                "transaction {transaction_hash} in checkpoint {height} has no row, and may have been in either table, because \
                 its sender {sender} was not always watched. Restore a complete backup. Or compare each of the following \
                 transfers with your books, and record them as internal: keep any earlier values, and add \
                 --accept-internal-transfers {keys}"
            );
        }
        bail!(
            "transaction {transaction_hash} in checkpoint {height} is from {sender}, which has no earlier deposit and is \
             not known to have been watched then, so it may have been a credit before a restore or failover. To credit \
             it, remove its sender from the file, and run with --prune-addresses --until-height {}, then with only \
             --until-height {height}. If your books have a credit for none of the following transfers, keep any earlier \
             values, and add --accept-internal-transfers {keys}",
            height - 1
        )
    }
}
