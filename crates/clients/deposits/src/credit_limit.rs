//! Bounds what is credited ahead of a stock node, beside a Bitcoin-family chain.
//!
//! A checkpoint is *confirmed* once its pivot block, or that of a later one, has had the required
//! confirmations on that node. Invariant: no transaction raises the sum of the deposits in unconfirmed
//! checkpoints above the limit. So credits exceed those of counting confirmations by at most the limit.
//! The live stream, the backfill and `resolve` pass here, under the database's lock. The counted checkpoints are also
//! kept beside the journal, because a restore removes no credit from the exchange's books.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use anyhow::{Result, bail, ensure};
use pawl_bitcoin_types::Network;
use pawl_certificate::{BlockId, Receipt};
use serde::{Deserialize, Serialize};

use crate::{
    Role, ServiceConfig,
    failure::TemporaryFailure,
    registry::load_entries,
    state::State,
    store::Store,
    transfer_ids::{read_limit_entries, write_limit_entries},
};

/// Bounds the stored state in a long split. Beyond it, two checkpoints share the later one's entry.
const MAX_ENTRY_COUNT: usize = 256;

/// The value of `--max-unconfirmed-amount`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaxUnconfirmedAmount {
    Unlimited,
    Amount(u64),
}

impl FromStr for MaxUnconfirmedAmount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "unlimited" => Ok(Self::Unlimited),
            _ => (text.parse().map(Self::Amount))
                .map_err(|_| "expected an amount in the chain's smallest unit, or unlimited"),
        }
    }
}

/// The exchange's stored choice, which applies to every instance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CreditLimit {
    /// No option has made a choice, and the network is not proven yet. Schema version 5 also stored `unlimited`
    /// for an upgrade or a node's answer.
    #[default]
    #[serde(alias = "unlimited")]
    Undecided,
    #[serde(rename = "no_limit")]
    Unlimited,
    Limited(Exposure),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Exposure {
    pub max_amount: u64,
    pub min_confirmation_count: u32,
    /// The most that any instance's stock node has shown. It outlasts a restart while that node is down.
    confirmed: ConfirmedPrefix,
    /// The scanned checkpoints above `confirmed` that may have rows, oldest first.
    entries: Vec<Entry>,
    /// The last pivot block before the count was raised, until it has that count. Credits that only had the lower
    /// one have no entry, so the whole limit counts as used.
    #[serde(default)]
    uncounted_pivot: Option<BlockId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    pivot: BlockId,
    amount: u64,
    /// That of earlier checkpoints, whose entries this one has replaced.
    merged_amount: u64,
    /// The heights of this checkpoint and those earlier ones.
    checkpoint_heights: RangeInclusive<u64>,
    /// Whether only a journal has supplied `amount`. A copy of the database may have admitted it under a greater limit.
    #[serde(default)]
    is_restored: bool,
}

/// What the stock node has shown: the pivot blocks up to `height` have had `confirmation_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConfirmedPrefix {
    pub height: u64,
    pub confirmation_count: u32,
}

impl ConfirmedPrefix {
    /// Returns the height up to which blocks have had `min_confirmation_count`.
    pub fn get_height(self, min_confirmation_count: u32) -> u64 {
        if self.confirmation_count >= min_confirmation_count { self.height } else { 0 }
    }
}

impl CreditLimit {
    /// Stores the options of a start. Without them, the stored choice stays. `last_block` is the cursor's pivot.
    pub fn apply_options(
        &mut self,
        config: &ServiceConfig,
        last_block: Option<BlockId>,
    ) -> Result<()> {
        let stored = self.get_exposure().cloned();
        let max_amount = match (config.max_unconfirmed_amount, &stored) {
            (Some(MaxUnconfirmedAmount::Amount(amount)), _) => amount,
            (None, Some(stored)) => stored.max_amount,
            (Some(MaxUnconfirmedAmount::Unlimited), _) => {
                *self = Self::Unlimited;
                return Ok(());
            }
            (None, None) => {
                ensure!(
                    config.stock_node.is_none() && config.min_confirmation_count.is_none(),
                    "--stock-node-url and --min-confirmation-count need --max-unconfirmed-amount"
                );
                return Ok(());
            }
        };
        let stored_count = stored.as_ref().map(|it| it.min_confirmation_count);
        let Some(min_confirmation_count @ 1..) = config.min_confirmation_count.or(stored_count)
        else {
            bail!(
                "--max-unconfirmed-amount {max_amount} needs a --min-confirmation-count of at least 1"
            );
        };
        self.set_choice(Some((max_amount, min_confirmation_count)), last_block);
        Ok(())
    }

    /// Returns the amount and the count, or `None` without a limit.
    pub fn get_choice(&self) -> Option<(u64, u32)> {
        self.get_exposure().map(|it| (it.max_amount, it.min_confirmation_count))
    }

    /// Stores a result of [`Self::get_choice`]. `last_block` is the cursor's pivot.
    pub fn set_choice(&mut self, choice: Option<(u64, u32)>, last_block: Option<BlockId>) {
        let Some((max_amount, min_confirmation_count)) = choice else {
            *self = Self::Unlimited;
            return;
        };
        let stored = self.get_exposure().cloned();
        let stored_count = stored.as_ref().map(|it| it.min_confirmation_count);
        let (confirmed, entries, mut uncounted_pivot) =
            stored.map(|it| (it.confirmed, it.entries, it.uncounted_pivot)).unwrap_or_default();
        if stored_count.is_some_and(|count| count < min_confirmation_count) {
            uncounted_pivot = last_block;
        }
        *self = Self::Limited(Exposure {
            max_amount,
            min_confirmation_count,
            confirmed,
            entries,
            uncounted_pivot,
        });
    }

    /// Makes the choice that no option has made, for the proven `network`. `None` is the built-in chain.
    pub fn select_default(&mut self, network: Option<Network>) -> Result<()> {
        if *self != Self::Undecided {
            return Ok(());
        }
        if let Some(network) = network.filter(|it| !it.is_regtest()) {
            bail!(
                "a database on {network} needs --max-unconfirmed-amount: how much it may credit that a \
                 stock node has yet to confirm. 0 is as safe as counting confirmations; unlimited trusts \
                 that most miners enforce certificates"
            );
        }
        *self = Self::Unlimited;
        Ok(())
    }

    /// Returns whether the options of `config` ask for more than this limit ensures.
    fn is_weaker_than(&self, config: &ServiceConfig) -> bool {
        match (config.max_unconfirmed_amount, self.get_exposure()) {
            (Some(MaxUnconfirmedAmount::Unlimited), _) => false,
            (_, None) => config.stock_node.is_some(),
            (amount, Some(stored)) => {
                matches!(amount, Some(MaxUnconfirmedAmount::Amount(it)) if it < stored.max_amount)
                    || config.min_confirmation_count > Some(stored.min_confirmation_count)
            }
        }
    }

    /// Fails if this instance cannot apply the stored limit, or would credit more than its options allow.
    pub fn check_settings(&self, config: &ServiceConfig) -> Result<()> {
        ensure!(
            !self.is_weaker_than(config),
            "a restore or another instance has left the database with a weaker credit limit than this \
             instance's; start it with the --max-unconfirmed-amount and --min-confirmation-count that should apply"
        );
        let Some(exposure) = self.get_exposure() else { return Ok(()) };
        ensure!(
            config.stock_node.is_some(),
            "the database has {exposure}; pass --stock-node-url, or --max-unconfirmed-amount unlimited"
        );
        Ok(())
    }

    /// Fails while the checkpoint of the row `id` of `pawl_internal_transfers` is unconfirmed. The row does
    /// not count against the limit if its recipient had the role `own` at the scan.
    pub fn require_confirmed_transfer(&self, store: &mut Store, id: i64) -> Result<()> {
        let Some(exposure) = self.get_exposure() else { return Ok(()) };
        let query =
            format!("SELECT checkpoint_height FROM pawl_internal_transfers WHERE id = {id}");
        let height = store.scan_number(&query)?.unwrap_or(0);
        ensure!(
            exposure.uncounted_pivot.is_none()
                && !exposure.entries.iter().any(|entry| entry.checkpoint_heights.contains(&height)),
            TemporaryFailure(format!(
                "the database has {exposure}, and the stock node has yet to confirm checkpoint {height}; \
                 repeat the command afterwards"
            ))
        );
        Ok(())
    }

    /// Stores what the stock node has shown, and returns whether that has confirmed a counted checkpoint.
    pub fn apply_confirmations(&mut self, observed: ConfirmedPrefix) -> bool {
        let Self::Limited(exposure) = self else { return false };
        let count = exposure.iter_pivots().count();
        exposure.extend_confirmed(observed);
        exposure.iter_pivots().count() < count
    }

    pub fn get_exposure(&self) -> Option<&Exposure> {
        match self {
            Self::Limited(exposure) => Some(exposure),
            Self::Undecided | Self::Unlimited => None,
        }
    }
}

impl fmt::Display for Exposure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { max_amount, min_confirmation_count, .. } = self;
        write!(formatter, "a limit of {max_amount} below {min_confirmation_count} confirmations")
    }
}

impl Exposure {
    pub fn iter_pivots(&self) -> impl Iterator<Item = BlockId> {
        self.entries.iter().map(|entry| entry.pivot).chain(self.uncounted_pivot)
    }

    /// Returns the sum of the deposits that `confirmed` does not cover.
    pub fn sum_unconfirmed(&self, confirmed: ConfirmedPrefix) -> u64 {
        let height = confirmed.get_height(self.min_confirmation_count);
        let entries = self.entries.iter().filter(|entry| entry.pivot.height > height);
        let sum: u64 = entries.map(|entry| entry.amount + entry.merged_amount).sum();
        match self.uncounted_pivot {
            Some(pivot) if pivot.height > height => sum.max(self.max_amount),
            _ => sum,
        }
    }

    /// Adds `observed` to the confirmed prefix, and removes the entries that it covers.
    fn extend_confirmed(&mut self, observed: ConfirmedPrefix) {
        let confirmation_count = self.min_confirmation_count;
        let height = self
            .confirmed
            .get_height(confirmation_count)
            .max(observed.get_height(confirmation_count));
        self.confirmed = ConfirmedPrefix { height, confirmation_count };
        self.entries.retain(|entry| entry.pivot.height > height);
        self.uncounted_pivot.take_if(|pivot| pivot.height <= height);
    }

    /// Adds what a restore has lost of `recorded`. An entry that a later one has replaced is not lost.
    fn restore_entries(&mut self, recorded: Vec<Entry>) {
        for entry in recorded {
            match self.entries.binary_search_by_key(&entry.pivot, |it| it.pivot) {
                Ok(index) => {
                    let stored = &mut self.entries[index];
                    stored.is_restored |= entry.amount > stored.amount;
                    stored.amount = stored.amount.max(entry.amount);
                }
                Err(index) => {
                    let is_replaced = self.entries.get(index).is_some_and(|it| {
                        it.merged_amount > 0
                            && it.checkpoint_heights.contains(entry.checkpoint_heights.end())
                    });
                    if !is_replaced {
                        self.entries.insert(index, Entry { is_restored: true, ..entry });
                    }
                }
            }
        }
    }

    /// Records that the unconfirmed checkpoint at `height` has deposits of `amount` in all, unless that
    /// would exceed the limit. Returns whether it did.
    fn add_checkpoint(&mut self, height: u64, pivot: BlockId, amount: u64) -> bool {
        let index = self.entries.binary_search_by_key(&pivot, |entry| entry.pivot);
        let increase = amount.saturating_sub(index.map_or(0, |index| self.entries[index].amount));
        let is_new =
            increase > 0 || (amount > 0 && index.is_ok_and(|it| self.entries[it].is_restored));
        if is_new
            && increase.saturating_add(self.sum_unconfirmed(Default::default())) > self.max_amount
        {
            return false;
        }
        match index {
            Ok(index) => self.entries[index].amount += increase,
            Err(index) => {
                let checkpoint_heights = height..=height;
                self.entries.insert(
                    index,
                    Entry {
                        pivot,
                        amount,
                        merged_amount: 0,
                        checkpoint_heights,
                        is_restored: false,
                    },
                )
            }
        }
        while self.entries.len() > MAX_ENTRY_COUNT {
            let (oldest, next) = (self.entries.remove(0), &mut self.entries[0]);
            next.merged_amount += oldest.amount + oldest.merged_amount;
            // The heights start again after `--previous-chain`.
            let [left, right] = [&oldest.checkpoint_heights, &next.checkpoint_heights];
            next.checkpoint_heights =
                *left.start().min(right.start())..=*left.end().max(right.end());
        }
        true
    }
}

/// Returns how many of the consecutive `checkpoints` from `first_height`, each a pivot block with its
/// receipts, may be scanned in this transaction, and counts their deposits against the limit.
pub(crate) fn admit_checkpoints<'a>(
    store: &mut Store,
    state: &mut State,
    confirmed: ConfirmedPrefix,
    first_height: u64,
    checkpoints: impl Iterator<Item = (BlockId, impl Iterator<Item = &'a Receipt> + Clone)>,
) -> Result<usize> {
    let Some(mut exposure) = state.credit_limit.get_exposure().cloned() else {
        let is_unlimited = state.credit_limit == CreditLimit::Unlimited;
        // Only a receipt of a Bitcoin-family chain has `output_index`.
        let is_admitted = checkpoints
            .map(|(_, mut receipts)| is_unlimited || receipts.all(|it| it.output_index.is_none()));
        return Ok(is_admitted.take_while(|it| *it).count());
    };
    let recorded = read_limit_entries(store)?;
    // A write that a crash has torn precedes the commit, so the state has the earlier entries.
    exposure.restore_entries(serde_json::from_slice(&recorded).unwrap_or_default());
    exposure.extend_confirmed(confirmed);
    let mut count = 0;
    for (height, (pivot, receipts)) in (first_height..).zip(checkpoints) {
        if pivot.height > exposure.confirmed.height
            && let Some(amount) = sum_deposits(store, state, receipts)?
            && !exposure.add_checkpoint(height, pivot, amount)
        {
            break;
        }
        count += 1;
    }
    let bytes = serde_json::to_vec(&exposure.entries)?;
    if bytes != recorded {
        write_limit_entries(store, &bytes)?;
    }
    state.credit_limit = CreditLimit::Limited(exposure);
    Ok(count)
}

/// Returns an upper bound on what a scan credits, or `None` if it writes no row.
fn sum_deposits<'a>(
    store: &mut Store,
    state: &State,
    receipts: impl Iterator<Item = &'a Receipt> + Clone,
) -> Result<Option<u64>> {
    let entries = load_entries(store, state, receipts.clone().map(|it| it.recipient))?;
    let default_role = if state.wildcard_ranges.is_empty() { Role::Foreign } else { Role::Deposit };
    let get_amount = |receipt: &Receipt| match entries
        .get(&receipt.recipient)
        .map_or(default_role, |entry| entry.role)
    {
        Role::Deposit => Some(receipt.amount.0),
        Role::Own => Some(0),
        Role::Foreign => None,
    };
    Ok(receipts.filter_map(get_amount).reduce(u64::saturating_add))
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Hash;

    use super::*;

    #[test]
    fn merged_entries_still_count_and_hide_no_increase() {
        let create_pivot = |height| BlockId { height, hash: Hash::ZERO };
        let (confirmed, entries, uncounted_pivot) = Default::default();
        let mut exposure = Exposure {
            max_amount: 1001,
            min_confirmation_count: 1,
            confirmed,
            entries,
            uncounted_pivot,
        };
        assert!((1..=1000).all(|height| exposure.add_checkpoint(height, create_pivot(height), 1)));
        assert_eq!(exposure.entries.len(), MAX_ENTRY_COUNT);
        let oldest = exposure.entries[0].pivot;
        assert_eq!(exposure.entries[0].checkpoint_heights, 1..=oldest.height);
        assert!(!exposure.add_checkpoint(oldest.height, oldest, 3));
        assert!(exposure.add_checkpoint(oldest.height, oldest, 2));
        assert_eq!(exposure.sum_unconfirmed(ConfirmedPrefix::default()), 1001);
        let confirmed = ConfirmedPrefix { height: 990, confirmation_count: 1 };
        assert_eq!(exposure.sum_unconfirmed(confirmed), 10);
    }
}
