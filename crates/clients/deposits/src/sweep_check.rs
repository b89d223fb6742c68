//! Stops a rescan that would credit a deposit whose sweep is already a credit.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use pawl_api::Deposit;
use pawl_certificate::Address;

use crate::{ServiceConfig, state::State, store::Store};

/// The earliest row of each recipient, among the new rows of a rescan that the first scan did not write.
#[derive(Default)]
pub(crate) struct LateRows(BTreeMap<Address, Deposit>);

impl LateRows {
    /// `rows` are from one chain, and follow the rows of earlier calls.
    pub fn add_rows(&mut self, mut rows: Vec<&Deposit>) {
        rows.sort_by_key(|row| (row.checkpoint_height, row.index));
        for row in rows {
            self.0.entry(row.receipt.recipient).or_insert_with(|| row.clone());
        }
    }

    /// Fails if a recipient that `config` does not name is the sender of a later credit. `is_halted` says
    /// whether the rows are from halted chains.
    pub fn require_no_credited_sweep(
        mut self,
        config: &ServiceConfig,
        is_halted: bool,
        store: &mut Store,
        state: &State,
    ) -> Result<()> {
        for address in config.reversed_senders.iter().chain(&config.external_senders) {
            self.0.remove(address);
        }
        let (mut senders, mut first_hashes) = (Vec::new(), None);
        for (sender, ids) in store.find_credit_ids(&Vec::from_iter(self.0.keys().copied()))? {
            let row = &self.0[&sender];
            if let Some(sweep_hash) = store.find_later_credit(&ids, row, is_halted, state)? {
                first_hashes.get_or_insert((row.receipt.transaction_hash, sweep_hash));
                senders.push(sender.to_string());
            }
        }
        let Some((deposit_hash, sweep_hash)) = first_hashes else { return Ok(()) };
        bail!(
            "transaction {deposit_hash} pays {}, whose later transaction {sweep_hash} was credited while it was not \
             watched, so the same coins may be credited twice. If one of the following senders is not yours, its \
             credits are deposits: keep them, prune it, and pass it to --external-senders. Reverse the credits with each \
             other sender in your books, then add --reversed-senders {}",
            senders[0],
            senders.join(" ")
        )
    }
}
