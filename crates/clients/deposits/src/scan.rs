//! The crediting rule, and the one operation that writes rows for receipts.
//!
//! | Recipient | Row |
//! |---|---|
//! | Unregistered, `foreign`, or registered from a later position | None |
//! | `own` | Internal |
//! | `deposit`, and a sender is `deposit` or `own`, a wallet has paid it, or its key is held | Internal, and held for the operator's decision |
//! | `deposit` | Credit |
//!
//! The exchange pays a deposit address only as a customer's withdrawal. The third case guards against a
//! breach of that contract, as far as a receipt or a wallet shows one. If such a transfer has or has lost a credit, that is disputed. A staged address has the role that its entry
//! will give it, as a sender and wherever it would otherwise be credited.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use pawl_api::Deposit;
use pawl_bitcoin_types::list_senders;
use pawl_certificate::{Address, BlockId, Hash};

use crate::{
    CheckpointName, Role,
    credit_reviews::dispute_credits,
    credited_keys::find_lost_credits,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE, get_transfer_key},
    held_keys::{find_held_keys, log_held_keys},
    recovery::correct_positions,
    registry::{Entry, load_entries, load_texts},
    staging::{find_staged_addresses, has_staged_rows},
    state::State,
    store::Store,
    wallet_check::WalletCheck,
};

pub(crate) const OWN_ADDRESSES_ADVICE: &str = "add --own-addresses FILE, which lists every hot, cold and \
    change address that --addresses has ever listed, and may be empty, or your change descriptor as --own-descriptor. Sweeps and change must go to \
    addresses that are not deposit addresses";

/// A new row of `pawl_credits`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Credit {
    #[serde(flatten)]
    pub deposit: Deposit,
    /// The recipient as it was registered, if that is in the format of a Bitcoin-family chain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// The label with which the recipient was registered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub descriptor_label: Option<String>,
    /// The index of the recipient in its descriptor.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub derivation_index: Option<u32>,
    /// As in its row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_height: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_hash: Option<Hash>,
}

/// The verified transfers of consecutive checkpoints.
pub(crate) struct Batch {
    pub chain_id: Hash,
    pub first_height: u64,
    /// One element for each checkpoint, in ledger order.
    pub transfers: Vec<Vec<Deposit>>,
    /// The pivot block of each checkpoint. Empty for a halted built-in chain.
    pub pivots: Vec<BlockId>,
    /// The height after the pivot block of the checkpoint that precedes `pivots`.
    pub first_block_height: u64,
}

impl Batch {
    /// Removes and returns the first `count` checkpoints.
    pub fn take_prefix(&mut self, count: usize) -> Self {
        let Self { chain_id, first_height, first_block_height, .. } = *self;
        self.first_height += count as u64;
        let pivots = Vec::from_iter(self.pivots.drain(..count.min(self.pivots.len())));
        self.first_block_height =
            pivots.last().map_or(first_block_height, |pivot| pivot.height + 1);
        Self {
            chain_id,
            first_height,
            transfers: self.transfers.drain(..count).collect(),
            pivots,
            first_block_height,
        }
    }
}

/// Writes the absent rows of those checkpoints of `batch` that are in `State::unscanned`, and removes them
/// from it. Returns the new credits.
pub(crate) fn scan_batch(
    store: &mut Store,
    state: &mut State,
    batch: Batch,
    wallet_check: &WalletCheck,
) -> Result<Vec<Credit>> {
    let height = batch.first_height;
    let start = state.find_position(CheckpointName { chain_id: Some(batch.chain_id), height })?;
    state.record_blocks(start, &batch);
    state.settle_repeated_credits(store, &batch)?;
    let Batch { chain_id, mut transfers, pivots, .. } = batch;
    // Only the next network can make a block above its anchor final.
    let halted_chain = state.halted_chains.iter().find(|it| it.chain_id == chain_id);
    if let Some(anchor_height) = halted_chain.and_then(|it| it.anchor_height) {
        let discarded =
            transfers.iter_mut().zip(&pivots).filter(|(_, pivot)| pivot.height > anchor_height);
        discarded.for_each(|(transfers, _)| transfers.clear());
    }
    // On the built-in chain several blocks can have a transaction, and its pivot block makes it final.
    let find_block = |transfer: &Deposit| match transfer.receipt.output_index {
        Some(_) => transfer.receipt.block.as_deref().copied(),
        None => pivots.get((transfer.checkpoint_height - height) as usize).copied(),
    };
    let (mut end, mut candidates) = (start, Vec::new());
    for transfers in transfers {
        if state.unscanned.contains(&end) {
            candidates.extend(transfers.into_iter().map(|transfer| (end, transfer)));
        }
        end = end.get_successor();
    }
    if start < end {
        state.unscanned.remove(start..end);
        state.descriptor_backlog.remove(start..end);
    }

    let is_history = start.chain_index < state.chain_index && pivots.is_empty();
    if is_history && state.recovery_ids != [0; 2] && store.has_indexes {
        correct_positions(store, &Vec::from_iter(candidates.iter().map(|(_, it)| it)))?;
    }

    let recipients =
        load_entries(store, state, candidates.iter().map(|(_, it)| it.receipt.recipient))?;
    let addresses = candidates.iter().filter_map(|(position, it)| {
        let address = it.receipt.recipient;
        (recipients.contains_key(&address) || state.wildcard_ranges.contains(position))
            .then_some(address)
    });
    let is_staging = has_staged_rows(store)?;
    let staged_recipients =
        if is_staging { find_staged_addresses(store, addresses)? } else { HashMap::new() };
    // Each element has the recipient's role, and whether the wildcard applies.
    let transfers = Vec::from_iter(candidates.into_iter().filter_map(|(position, transfer)| {
        let is_wildcard = state.wildcard_ranges.contains(&position);
        let entry = recipients.get(&transfer.receipt.recipient);
        let role =
            entry.filter(|it| is_wildcard || it.first_position <= position).map(|it| it.role);
        let mut role = role.or(is_wildcard.then_some(Role::Deposit))?;
        if let Some(staged) = staged_recipients.get(&transfer.receipt.recipient)
            && role == Role::Deposit
            && entry.is_none_or(|it| staged.is_own_file && !it.is_explicit)
        {
            role = staged.role;
        }
        (role != Role::Foreign).then_some((transfer, role, is_wildcard))
    }));
    let guarded =
        transfers.iter().filter(|(_, role, is_wildcard)| *role == Role::Deposit && !is_wildcard);
    // The nodes' word on the network is not verified, but a receipt is.
    ensure!(
        state.has_own_addresses
            || !guarded.clone().any(|(it, ..)| it.receipt.output_index.is_some()),
        "the chain is of the Bitcoin family; {OWN_ADDRESSES_ADVICE}"
    );
    let sender_addresses = guarded.flat_map(|(it, ..)| list_senders(&it.receipt));
    let sender_entries = load_entries(store, state, sender_addresses.clone())?;
    let staged_senders =
        if is_staging { find_staged_addresses(store, sender_addresses)? } else { HashMap::new() };
    let is_own_sender = |address: &Address| {
        let role = sender_entries.get(address).map(|it| it.role);
        role.or(staged_senders.get(address).map(|it| it.role)).is_some_and(|it| it != Role::Foreign)
    };
    let has_own_senders = !sender_entries.is_empty() || !staged_senders.is_empty();
    let held_keys =
        find_held_keys(store, state, transfers.iter().map(|(it, ..)| it.receipt.transaction_hash))?;
    let (mut credits, mut internal_transfers) = (Vec::new(), Vec::new());
    for (transfer, role, is_wildcard) in transfers {
        let is_internal = role == Role::Own
            || held_keys.contains(&get_transfer_key(&transfer))
            || (!is_wildcard && wallet_check.is_own_payment(&transfer.receipt))
            || (!is_wildcard
                && has_own_senders
                && list_senders(&transfer.receipt).iter().any(is_own_sender));
        if is_internal { &mut internal_transfers } else { &mut credits }.push(transfer);
    }

    let is_held = |it: &&Deposit| {
        recipients.get(&it.receipt.recipient).is_some_and(|it| it.role == Role::Deposit)
    };
    let mut paid_keys = Vec::new();
    if store.has_indexes {
        let held_transfers = Vec::from_iter(internal_transfers.iter().filter(is_held));
        let lost_keys = find_lost_credits(store, &held_transfers)?;
        let lost_credits =
            held_transfers.iter().filter(|it| lost_keys.contains(&get_transfer_key(it)));
        let lost_credits = lost_credits.copied().cloned().collect();
        store.insert_transfers(
            CREDITS_TABLE,
            lost_credits,
            &recipients,
            find_block,
            false,
            state,
        )?;
        let disputed = dispute_credits(store, state, &held_transfers)?.into_iter();
        paid_keys.extend(
            disputed.filter(|it| wallet_check.is_own_payment(&it.receipt)).map(get_transfer_key),
        );
    }
    let is_newest = end == state.get_next_position();
    for Deposit { receipt, .. } in store.insert_transfers(
        INTERNAL_TRANSFERS_TABLE,
        internal_transfers,
        &recipients,
        find_block,
        is_newest,
        state,
    )? {
        if recipients.get(&receipt.recipient).is_some_and(|it| it.role == Role::Deposit) {
            state.held_count += 1;
            let key = (receipt.transaction_hash, receipt.output_index.unwrap_or(0));
            paid_keys.extend(
                (wallet_check.is_own_payment(&receipt) && !held_keys.contains(&key)).then_some(key),
            );
            tracing::warn!(
                key = %format_args!("{}:{}", key.0, key.1),
                "a transfer from one of your addresses to a deposit address is held; decide it with `pawl deposits resolve`"
            );
        }
    }
    log_held_keys(store, state, &paid_keys)?;
    let credits = store.insert_transfers(
        CREDITS_TABLE,
        credits,
        &recipients,
        find_block,
        is_newest,
        state,
    )?;
    let outputs = credits.iter().filter(|it| it.receipt.output_index.is_some());
    let texts = load_texts(store, outputs.map(|it| it.receipt.recipient))?;
    let create_credit = |deposit: Deposit| {
        let entry = recipients.get(&deposit.receipt.recipient);
        Credit {
            address: texts.get(&deposit.receipt.recipient).cloned(),
            label: entry.and_then(|it| it.label.clone()),
            descriptor_label: entry.and_then(|it| it.descriptor_label.clone()),
            derivation_index: entry.and_then(Entry::get_derivation_index),
            block_height: find_block(&deposit).map(|block| block.height),
            block_hash: find_block(&deposit).map(|block| block.hash),
            deposit,
        }
    };
    Ok(credits.into_iter().map(create_credit).collect())
}
