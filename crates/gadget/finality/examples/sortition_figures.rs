//! Measures the seats that an attacker gets by searching among seeds.
//!
//! Arguments: the protocol version, the number of draws, and the attacker's percentages of the stake.
//! Each row has the size of the attacker's keys that gave it the most seats in any draw.

use std::{env, iter, thread};

use pawl_certificate::{Amount, PublicKey, StakeEntry, StakeTable, hash_value};
use pawl_finality::sortition::draw_seats;

const SEAT_COUNT: u32 = 300;
const SEAT_STAKE: u64 = 1_000_000;

fn main() {
    let arguments =
        Vec::from_iter(env::args().skip(1).map(|it| it.parse::<u64>().expect("a number")));
    let [version, draw_count, percents @ ..] = &arguments[..] else {
        panic!("usage: sortition_figures VERSION DRAW_COUNT PERCENT...");
    };
    println!("| Stake | Honest keys | Attacker's keys | Most seats | Draws with 100 or more |");
    for &percent in percents {
        for (key_count, exponent) in [(100, 1.0), (1000, 1.0), (300, 0.0), (1000, 0.0)] {
            let weights =
                Vec::from_iter((1..=key_count).map(|rank| f64::from(rank).powf(-exponent)));
            let strategies = [
                ("0.1 seats", Some(0.1)),
                ("0.5 seats", Some(0.5)),
                ("1.2 seats", Some(1.2)),
                ("like the smallest honest ones", None),
            ];
            let measure_strategy = |(name, quota)| {
                let table = create_table(percent, quota, &weights);
                (search_seeds(*version as u16, &table, *draw_count), name)
            };
            let results = thread::scope(|scope| {
                let threads =
                    strategies.map(|strategy| scope.spawn(move || measure_strategy(strategy)));
                threads.map(|thread| thread.join().expect("no thread panics"))
            });
            let ((max_seats, unsafe_count), name) =
                results.into_iter().max().expect("four results");
            let kind = if exponent > 0.0 { "Zipf" } else { "equal" };
            println!(
                "| {percent}% | {key_count}, {kind} | {name} | {max_seats} | {unsafe_count} |"
            );
        }
    }
}

/// The attacker's keys start with the byte 1, and honest keys with 0. Each has `key_quota` seats' worth
/// of stake, or else copies an honest amount, from the smallest up.
fn create_table(percent: u64, key_quota: Option<f64>, honest_weights: &[f64]) -> StakeTable {
    let total = u64::from(SEAT_COUNT) * SEAT_STAKE;
    let mut remaining_stake = total * percent / 100;
    let scale = (total - remaining_stake) as f64 / honest_weights.iter().sum::<f64>();
    let honest = Vec::from_iter(honest_weights.iter().map(|weight| (weight * scale) as u64));
    let attacker = honest.iter().rev().cycle().map_while(|&copied_amount| {
        let amount = key_quota.map_or(copied_amount, |quota| (quota * SEAT_STAKE as f64) as u64);
        let amount = amount.min(remaining_stake);
        remaining_stake -= amount;
        (amount > 0).then_some((1, amount))
    });
    let create_entry = |(index, (owner, amount)): (u32, (u8, u64))| {
        let mut public_key = PublicKey([owner; 48]);
        public_key.0[1..5].copy_from_slice(&index.to_be_bytes());
        StakeEntry { public_key, amount: Amount(amount) }
    };
    let stakes = iter::repeat(0).zip(honest.iter().copied()).chain(attacker);
    StakeTable { entries: (0..).zip(stakes).map(create_entry).collect() }
}

/// Returns the attacker's greatest seat count in `draw_count` draws, and how many gave it a third.
fn search_seeds(version: u16, table: &StakeTable, draw_count: u64) -> (usize, usize) {
    (0..draw_count).fold((0, 0), |(max_seats, unsafe_count), index| {
        let keys = draw_seats(version, &hash_value("example/seed", &index), 1, SEAT_COUNT, table);
        let seats = keys.iter().filter(|key| key.0[0] == 1).count();
        (seats.max(max_seats), unsafe_count + usize::from(seats >= 100))
    })
}
