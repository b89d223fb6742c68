//! Stake-weighted draws, which anyone can repeat.

use pawl_certificate::{Committee, Hash, PublicKey, Seats, StakeTable};

/// Draws `seat_count` independent seats. Empty if `stake_table` holds no stake.
pub fn draw_cohort(
    seed: &Hash,
    term: u64,
    seat_count: Seats,
    stake_table: &StakeTable,
) -> Vec<PublicKey> {
    todo!()
}

/// Repeats the draw of the newest cohort of `committee` and explains any difference.
pub fn verify_draw(committee: &Committee, stake_table: &StakeTable) -> Result<(), String> {
    todo!()
}
