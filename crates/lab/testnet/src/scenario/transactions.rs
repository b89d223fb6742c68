//! The traffic of a scenario, and the transactions that its faults send.

use std::{collections::HashMap, iter, ops::Range, time::Duration};

use anyhow::{Context, Result};
use pawl_certificate::{Address, Amount, Hash, hash_value};
use pawl_chain::{AccountKey, Transaction};
use pawl_signer::{SecretKey, create_registration};

use super::{Action, Branch, Peak, Plan, Scenario};
use crate::{
    layout::{DEFAULT_STAKE, MAX_ACCOUNT_COUNT, derive_owner_key, derive_signing_key},
    trace::{Phase, Transfer, generate_skewed_trace, generate_trace, merge_traces, read_trace},
};

/// A public transaction follows its private double spend by this much, so that the fork starts below it.
const PUBLIC_DELAY: Duration = Duration::from_millis(300);
const DOUBLE_SPEND_AMOUNT: Amount = Amount(1_000_000_000);

/// The transactions with which a fault spends one nonce, on one branch or on both.
#[derive(Clone)]
pub struct FaultTransaction {
    pub fault_index: usize,
    /// The node whose stake it changes; `None` for a double spend.
    pub node_index: Option<usize>,
    /// When the public transaction is sent.
    pub public_time: Duration,
    pub public: Option<Transaction>,
    /// The name of a `Mine` fault, and what its pool adds to the fork when this fault starts.
    pub private: Option<(String, Transaction)>,
}

impl FaultTransaction {
    /// Returns the stake change or the public deposit.
    pub fn get_subject(&self) -> &Transaction {
        let private = self.private.as_ref().map(|(_, transaction)| transaction);
        self.public.as_ref().or(private).expect("it exists on at least one branch")
    }
}

/// Returns the funded account from which a pool sends one double spend.
pub fn derive_attacker_key(fault_index: usize, index: u32) -> AccountKey {
    AccountKey::from_seed(hash_value("pawl/test-attacker", &(fault_index as u64, index)).0)
}

fn create_transfer(recipient: Address, amount: Amount) -> pawl_chain::Action {
    pawl_chain::Action::Transfer { recipient, amount, memo: String::new() }
}

impl Scenario {
    /// Reads the scenario's trace, if it has one, and adapts the scenario: all senders are funded, and
    /// the run is longer by as much as the trace exceeds `traffic.duration`.
    pub fn take_trace(&mut self) -> Result<Option<Vec<Transfer>>> {
        // The path is removed, because it may differ between hosts, whose settings must be equal.
        let Some(path) = self.traffic.trace.take() else { return Ok(None) };
        let trace = read_trace(&path, MAX_ACCOUNT_COUNT)?;
        let account_counts = trace.iter().map(|transfer| transfer.sender_index + 1);
        self.chain.account_count = account_counts.fold(self.chain.account_count, u64::max);
        let trace_duration = Duration::from_millis(trace.last().map_or(0, |last| last.at_ms));
        self.duration += trace_duration.saturating_sub(self.traffic.duration);
        self.validate().with_context(|| format!("with the trace {}", path.display()))?;
        Ok(Some(trace))
    }

    /// Returns the deposits and the background transfers, sorted by time.
    pub fn generate_traffic(&self, seed: u64) -> Result<Vec<Transfer>> {
        let (traffic, account_count) = (&self.traffic, self.chain.account_count);
        let phases = self.list_phases(traffic.deposits_per_hour / 3600.0, traffic.peak.as_ref());
        let own_senders = traffic.background.as_ref().filter(|it| it.has_own_senders);
        let first_own_sender = own_senders.and_then(|it| Some(account_count - it.sender_count?));
        let mut trace = generate_trace(&phases, first_own_sender.unwrap_or(account_count), seed)?;
        if let Some(background) = &traffic.background {
            let phases = self.list_phases(background.transfers_per_s, background.peak.as_ref());
            let (skew, sender_count) = (background.skew, background.sender_count);
            let mut transfers =
                generate_skewed_trace(&phases, account_count, skew, sender_count, !seed)?;
            for transfer in &mut transfers {
                transfer.is_deposit = false;
                transfer.sender_index += first_own_sender.unwrap_or(0);
                if background.has_fixed_entry_nodes {
                    transfer.entry_node_index = transfer.sender_index as usize;
                }
            }
            trace = merge_traces(&trace, transfers);
        }
        Ok(trace)
    }

    /// Returns the mean number of the transfers of [`Self::generate_traffic`] that are due in `interval`.
    pub fn estimate_transfer_count(&self, interval: Range<Duration>) -> f64 {
        let traffic = &self.traffic;
        let deposits = self.list_phases(traffic.deposits_per_hour / 3600.0, traffic.peak.as_ref());
        let background = traffic.background.iter();
        let phases =
            background.flat_map(|it| self.list_phases(it.transfers_per_s, it.peak.as_ref()));
        let count_transfers = |phase: Phase| {
            let overlap =
                phase.end.min(interval.end).saturating_sub(phase.start.max(interval.start));
            overlap.as_secs_f64() * phase.transfers_per_s
        };
        phases.chain(deposits).map(count_transfers).sum()
    }

    fn list_phases(&self, base_rate: f64, peak: Option<&Peak>) -> Vec<Phase> {
        let (end, mut phases, mut start) = (self.traffic.duration, Vec::new(), Duration::ZERO);
        if let Some(peak) = peak {
            let starts = iter::successors(Some(peak.start), |it| it.checked_add(peak.period?));
            for peak_start in starts.take_while(|it| *it < end) {
                let peak_end = end.min(peak_start + (peak.end - peak.start));
                phases.push(Phase { start, end: peak_start, transfers_per_s: base_rate });
                let transfers_per_s = base_rate * peak.factor;
                phases.push(Phase { start: peak_start, end: peak_end, transfers_per_s });
                start = peak_end;
            }
        }
        phases.push(Phase { start, end, transfers_per_s: base_rate });
        phases
    }
}

impl Plan {
    /// Returns the double spends and stake changes of all faults, sorted by time.
    pub fn create_fault_transactions(&self, chain_id: &Hash) -> Vec<FaultTransaction> {
        let seed = self.settings.seed;
        let mut transactions = Vec::new();
        let mut owner_nonces = HashMap::new();
        for (fault_index, fault) in self.faults.iter().enumerate() {
            let (action, public_time) = (self.get_action(fault), fault.start + PUBLIC_DELAY);
            if let &Action::Mine { double_spend_count, .. } = action {
                let exchange = AccountKey::derive_test_key(0).get_address();
                transactions.extend((0..double_spend_count).map(|index| {
                    let key = derive_attacker_key(fault_index, index);
                    let [public, private] = [exchange, key.get_address()].map(|recipient| {
                        key.sign_transaction(
                            chain_id,
                            0,
                            create_transfer(recipient, DOUBLE_SPEND_AMOUNT),
                        )
                    });
                    let (public, private) = (Some(public), Some((fault.name.clone(), private)));
                    FaultTransaction { fault_index, node_index: None, public_time, public, private }
                }));
            }
            let Some(change) = action.get_stake_change() else { continue };
            for &node_index in &fault.nodes {
                let (owner, key) =
                    (derive_owner_key(seed, node_index), derive_signing_key(seed, node_index));
                let stake_action = match action {
                    Action::LockStake(_) => pawl_chain::Action::LockStake {
                        amount: Amount(change.amount.unwrap_or(DEFAULT_STAKE)),
                        registration: Box::new(create_registration(&key, &owner.get_address())),
                    },
                    _ => pawl_chain::Action::UnlockStake { public_key: key.get_public_key() },
                };
                let nonce = *owner_nonces.entry(node_index).and_modify(|it| *it += 1).or_insert(0);
                let sign = |action| owner.sign_transaction(chain_id, nonce, action);
                let (public, private) = match change.branch.clone() {
                    Branch::Public => (Some(sign(stake_action)), None),
                    Branch::Fork(name) => (None, Some((name, sign(stake_action)))),
                    Branch::ConflictingWith(name) => {
                        let conflict = sign(create_transfer(owner.get_address(), Amount(1)));
                        (Some(sign(stake_action)), Some((name, conflict)))
                    }
                };
                let node_index = Some(node_index);
                transactions.push(FaultTransaction {
                    fault_index,
                    node_index,
                    public_time,
                    public,
                    private,
                });
            }
        }
        transactions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_senders_send_no_deposit_and_their_peak_repeats() {
        let text = r#"
            version = 1
            description = ""
            duration = "1h"
            chain.account_count = 20
            groups.all = { role = "signer", count = 1, hash_share = 1.0 }
            consumer.group = "all"
            [traffic]
            entry_groups = ["all"]
            duration = "23s"
            deposits_per_hour = 360_000
            [traffic.background]
            transfers_per_s = 10
            peak = { start = "2s", end = "4s", factor = 50, period = "10s" }
            sender_count = 3
            has_own_senders = true
            has_fixed_entry_nodes = true
        "#;
        let scenario = Scenario::parse_toml(text, &[]).unwrap();
        let trace = scenario.generate_traffic(1).unwrap();
        assert!(trace.iter().all(|it| it.is_deposit == (it.sender_index < 17)));
        let background = Vec::from_iter(trace.iter().filter(|it| !it.is_deposit));
        assert!(background.iter().all(|it| it.entry_node_index as u64 == it.sender_index));
        let is_in_peak = |transfer: &&&Transfer| (2000..4000).contains(&(transfer.at_ms % 10_000));
        assert_eq!((background.iter().filter(is_in_peak).count(), background.len()), (2500, 2680));
        let interval = Duration::from_secs(11)..Duration::from_secs(13);
        assert_eq!(scenario.estimate_transfer_count(interval), 710.0);
    }
}
