//! Stake-weighted draws, which anyone can repeat.

use pawl_certificate::{
    Amount, Committee, Hash, ProtocolVersion, PublicKey, Seats, StakeTable, hash_value,
};

use crate::legacy::{apportion_seats, draw_cohort};

/// Draws all seats of a term by systematic sampling, so that each key gets the floor or the ceiling of
/// its quota. Empty if `stake_table` holds no stake.
pub fn draw_seats(
    version: u16,
    seed: &Hash,
    term: u64,
    seat_count: Seats,
    stake_table: &StakeTable,
) -> Vec<PublicKey> {
    // Rules C5 and C18. At most 2^32 amounts of 64 bits, times `seat_count`, fit 128 bits.
    let total_stake = stake_table.sum_amounts();
    if total_stake == 0 {
        return Vec::new();
    }
    let mut entries = Vec::from_iter(&stake_table.entries);
    entries.sort_by_cached_key(|entry| {
        let class_order = ProtocolVersion(version)
            .has_size_classes()
            .then(|| hash_value("pawl/class", &(seed, term, compute_size_class(entry.amount))));
        (class_order, hash_value("pawl/order", &(seed, term, entry.public_key)))
    });
    let mut point = draw_ticket(seed, term, 0, total_stake);
    let (mut range_end, mut seat_keys) = (0, Vec::new());
    for entry in entries {
        range_end += u128::from(entry.amount.0) * u128::from(seat_count);
        while point < range_end {
            seat_keys.push(entry.public_key);
            point += total_stake;
        }
    }
    assert_eq!(seat_keys.len(), seat_count as usize);
    seat_keys
}

/// Returns `amount` with all but its three highest significant bits cleared. The keys of one class are
/// adjacent in the draw, so no seed moves more than one seat between keys of different sizes.
fn compute_size_class(amount: Amount) -> u64 {
    let cleared_bit_count = amount.0.checked_ilog2().unwrap_or(0).saturating_sub(2);
    amount.0 >> cleared_bit_count << cleared_bit_count
}

/// Removes from `stake_table` the keys that `previous` lacks and that hold less than one seat's share of
/// it. Many small keys would let a search among seeds multiply their seats. Rule C19.
pub fn remove_small_new_keys(
    stake_table: &mut StakeTable,
    previous: &StakeTable,
    seat_count: Seats,
) {
    let seat_share = previous.compute_seat_share(seat_count);
    stake_table
        .entries
        .retain(|entry| entry.amount >= seat_share || previous.contains_key(&entry.public_key));
}

pub(crate) fn draw_ticket(seed: &Hash, term: u64, index: u32, total_stake: u128) -> u128 {
    let samples = (0u32..).map(|attempt| {
        let hash = hash_value("pawl/seat", &(seed, term, index, attempt));
        u128::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 16 bytes"))
    });
    select_ticket(samples, total_stake)
}

/// Returns a uniform value below `total_stake`, by rejection sampling of uniform `samples`.
fn select_ticket(mut samples: impl Iterator<Item = u128>, total_stake: u128) -> u128 {
    let sample_limit = u128::MAX - u128::MAX % total_stake;
    let sample = samples.find(|&sample| sample < sample_limit);
    sample.expect("each sample is accepted with a probability above one half") % total_stake
}

/// Returns the key that holds each seat of `committee`, oldest cohort first.
pub fn list_seat_keys(committee: &Committee) -> Vec<PublicKey> {
    let record = committee.get_record();
    let get_key = |&holder| record.members[usize::from(holder)].public_key;
    record.seat_holders.iter().map(get_key).collect()
}

/// Repeats the draw of `committee`, or of its newest cohort, and explains any difference. Rule F17.
///
/// For term 0 before version 3 it repeats the apportionment of all seats. If the table has no stake,
/// only the table's hash is checked.
pub fn verify_draw(committee: &Committee, stake_table: &StakeTable) -> Result<(), String> {
    let record = committee.get_record();
    let (table_hash, expected_hash) = (stake_table.compute_hash(), record.stake_table_hash);
    if table_hash != expected_hash {
        return Err(format!(
            "the stake table's hash is {table_hash}, but stake_table_hash is {expected_hash}"
        ));
    }
    let seat_count = committee.get_total_seats();
    let expected_keys = match (record.term, record.cohort_size) {
        (term, 0) => draw_seats(record.version, &record.seed, term, seat_count, stake_table),
        (0, cohort_size) => apportion_seats(seat_count, cohort_size, stake_table),
        (term, cohort_size) => draw_cohort(&record.seed, term, cohort_size, stake_table),
    };
    let seat_keys = list_seat_keys(committee);
    let first_seat = seat_keys.len() - expected_keys.len();
    for (seat, expected) in (first_seat..).zip(expected_keys) {
        let actual = seat_keys[seat];
        if actual != expected {
            return Err(format!("seat {seat} is held by {actual}, but the draw gives {expected}"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::select_ticket;

    #[test]
    fn samples_in_the_incomplete_last_range_are_rejected() {
        // 2^128 = 10 * n + 6, so the six largest samples would favor tickets 0 to 5.
        let samples = (0..7).map(|offset| u128::MAX - offset);
        assert_eq!(select_ticket(samples, 10), 9);
    }
}
