//! Checks the draw, the cap on suspension and the lock time of version 2. Rules C5, C15, C16 and C19.

use std::collections::BTreeMap;

use pawl_certificate::{CommitteeRecord, PublicKey};
use pawl_chain::ledger::Stake;
use pawl_engine::Engine;
use pawl_store::{StoreError, StoreResult};

#[derive(Default)]
pub(super) struct StakeChecker {
    /// The certified time at the start of each key's newest term with a seat.
    seated_times_ms: BTreeMap<PublicKey, u64>,
    /// The record of each term that was checked.
    records: BTreeMap<u64, CommitteeRecord>,
}

impl StakeChecker {
    /// If `engine` has just executed a handoff, returns the name and description of a failed check.
    pub fn check_handoff(
        &mut self,
        engine: &Engine,
        genesis_version: u16,
    ) -> Option<(&'static str, String)> {
        let election = engine.get_election();
        let context = election.get_context();
        let (record, limits) = (context.committee.get_record(), context.parameters.stake);
        if context.parent.version < 2 || context.parent.height + 1 != record.first_height {
            return None;
        }
        let term = record.term;
        // A node that has started from a snapshot lacks the earlier table.
        let load_table = |term| skip_injected_error(election.get_stake_table(term))?;
        let table = load_table(term)?;
        self.records.insert(term, record.clone());
        // Without stake, every seat keeps its holder.
        let is_drawn = table.sum_amounts() > 0;
        let has_other_holders = |it: &CommitteeRecord| {
            it.members != record.members || it.seat_holders != record.seat_holders
        };
        if !is_drawn && self.records.get(&(term - 1)).is_some_and(has_other_holders) {
            return Some(("SeatQuota", format!("term {term} has other seat holders, but no draw")));
        }
        for entry in table.entries.iter().filter(|_| is_drawn) {
            let member = record.members.iter().find(|it| it.public_key == entry.public_key);
            let seats = u128::from(member.map_or(0, |member| member.seats));
            let scaled_quota = u128::from(entry.amount.0) * record.seat_holders.len() as u128;
            if scaled_quota.abs_diff(seats * table.sum_amounts()) >= table.sum_amounts() {
                return Some(("SeatQuota", format!("{entry:?} has {seats} seats in term {term}")));
            }
        }

        let stakes = skip_injected_error(engine.get_ledger().get_final_reader().list_stakes())?;
        let sum_bonded = |is_match: &dyn Fn(&Stake) -> bool| -> u128 {
            let bonded = stakes.iter().filter(|it| it.unlocked_term.is_none() && !it.is_forfeited);
            bonded.filter(|it| is_match(it)).map(|it| u128::from(it.amount.0)).sum()
        };
        let total = sum_bonded(&|_| true);
        let earlier = sum_bonded(&|it| it.suspended_term.is_some_and(|first| first + 1 < term));
        let next_table = load_table(term + 1)?;
        let is_small_and_new = |key: &PublicKey, amount: u64| {
            let seat_share = table.sum_amounts() / record.seat_holders.len() as u128;
            context.parent.version >= 3
                && u128::from(amount) < seat_share
                && !table.contains_key(key)
        };
        if let Some(entry) =
            next_table.entries.iter().find(|it| is_small_and_new(&it.public_key, it.amount.0))
        {
            return Some(("SmallKey", format!("{entry:?} entered the table of term {}", term + 1)));
        }
        let unlisted = sum_bonded(&|it| is_small_and_new(&it.public_key, it.amount.0));
        let omitted = (total - unlisted).saturating_sub(next_table.sum_amounts());
        let cap = (total - unlisted) * u128::from(limits.max_suspended_percent) / 100;
        let suspended_total: u128 =
            (stakes.iter().filter(|it| it.unlocked_term.is_none() && !it.is_forfeited))
                .map(|it| u128::from(it.suspended_amount.0))
                .sum();
        // Only a change can have brought an excess from an earlier version.
        let is_excess_inherited = genesis_version < 4
            && suspended_total * 100
                > (table.sum_amounts() + suspended_total)
                    * u128::from(limits.max_suspended_percent);
        let max_omitted =
            if record.version < 4 || is_excess_inherited { earlier.max(cap) } else { cap };
        if omitted > max_omitted {
            return Some((
                "SuspensionCap",
                format!("term {term} omits {omitted} of {total} units"),
            ));
        }

        let is_complete = |stake: &Stake| {
            let entry = next_table.entries.iter().find(|it| it.public_key == stake.public_key);
            stake.suspended_term.is_some()
                || is_small_and_new(&stake.public_key, stake.amount.0)
                || entry.is_some_and(|entry| entry.amount == stake.amount)
        };
        let dropped = sum_bonded(&|it| !is_complete(it));
        if dropped > 0 {
            return Some(("StakeTable", format!("term {term} drops {dropped} unsuspended units")));
        }

        self.seated_times_ms
            .extend(record.members.iter().map(|it| (it.public_key, record.time_ms)));
        let (key, _) = self.seated_times_ms.iter().find(|&(key, time_ms)| {
            record.time_ms < time_ms + limits.lock_time_ms
                && stakes.iter().all(|stake| stake.public_key != *key)
        })?;
        Some(("StakeLock", format!("{key} was released before lock_time_ms, by term {term}")))
    }
}

/// An armed disk fault also hits this checker's reads. Any other error fails the run.
fn skip_injected_error<T>(result: StoreResult<T>) -> Option<T> {
    match result {
        Err(StoreError::Io { .. } | StoreError::DiskFull { .. }) => None,
        result => Some(result.expect("the store is not corrupt")),
    }
}
