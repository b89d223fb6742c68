//! What an operator must know of a genesis before the launch, on any work chain.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use pawl_certificate::{Committee, ProtocolVersion, Seats, StakeTable};
use pawl_finality::signer_policy;

/// The greatest share of a new network's stake that keys below half a seat may hold.
const MAX_SMALL_STAKE_PERCENT: u128 = 10;

/// Refuses a genesis time with which no node would start, or that never expires.
pub fn check_genesis_time(version: u16, time_ms: u64) -> Result<()> {
    ensure!(
        !ProtocolVersion(version).has_strict_genesis() || time_ms > 0,
        "time_ms is missing or 0, so trust would never expire"
    );
    Ok(signer_policy::check_genesis_time(time_ms, false, UNIX_EPOCH.elapsed()?.as_millis() as u64)?)
}

/// Refuses stake among whose small keys an attacker could multiply its seats. Rule C19 covers later keys.
pub fn check_stake_sizes(stake_table: &StakeTable, seat_count: Seats) -> Result<()> {
    let half_share = stake_table.compute_seat_share(seat_count).0 / 2;
    let small_entries = stake_table.entries.iter().filter(|entry| entry.amount.0 < half_share);
    let small_stake: u128 = small_entries.map(|entry| u128::from(entry.amount.0)).sum();
    ensure!(
        100 * small_stake <= MAX_SMALL_STAKE_PERCENT * stake_table.sum_amounts(),
        "keys with less than {half_share} units, which is half a seat, hold {}% of the stake, and may hold \
         {MAX_SMALL_STAKE_PERCENT}%; pool them under fewer keys",
        100 * small_stake / stake_table.sum_amounts()
    );
    Ok(())
}

pub fn print_fault_tolerance(committee: &Committee) {
    let (member_count, spare_count) =
        (committee.get_record().members.len(), committee.count_tolerated_failures(|_| true));
    match spare_count.unwrap_or(0) {
        0 => eprintln!(
            "The first committee has {member_count} signers. Finality pauses if the largest stops, and ends if its guard is lost."
        ),
        count => eprintln!(
            "The first committee has {member_count} signers, and can lose any {count} of them."
        ),
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Amount, PublicKey, StakeEntry};

    use super::*;

    #[test]
    fn small_keys_may_hold_a_tenth_of_the_stake() {
        let check_sizes = |small_count: usize| {
            let amounts = std::iter::repeat_n(1, small_count).chain([900]);
            let entries = amounts.map(|amount| StakeEntry {
                public_key: PublicKey::ZERO,
                amount: Amount(amount * 1000),
            });
            check_stake_sizes(&StakeTable { entries: entries.collect() }, 300)
        };
        check_sizes(100).unwrap();
        assert!(check_sizes(101).unwrap_err().to_string().contains("pool them"));
    }
}
