//! Measures the seats of an attacker that splits its stake and biases the seed.
//!
//! `cargo run --release -p pawl-finality --example sortition_figures -- TERM_COUNT PERCENT...`

use std::iter;

use pawl_certificate::{Amount, Hash, PublicKey, StakeEntry, StakeTable, hash_value};
use pawl_finality::sortition::draw_seats;

const SEAT_COUNT: usize = 300;
/// The stake whose quota is one seat.
const SEAT_STAKE: u64 = 1_000_000;
/// The quotas of the attacker's keys that are compared, in hundredths of a seat.
const KEY_QUOTAS: [u64; 5] = [10, 50, 90, 150, 30_000];
/// Upper bound on the seeds that the attacker evaluates per term.
const MAX_SEED_COUNT: u64 = 4096;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).flat_map(|text| text.parse::<u64>()));
    let (&term_count, percents) = arguments.split_first().expect("TERM_COUNT PERCENT...");
    println!("Per strategy: the share of terms with 100 or more seats (mean seats, most seats).");
    println!("| Stake | Honest keys | Quota per key | No bias | Silent | Foresees |");
    for &percent in percents {
        for (key_count, zipf_exponent) in [(30, 1), (100, 1), (1000, 1), (300, 0)] {
            let weights = (1..=key_count).map(|rank| f64::from(rank).powi(-zipf_exponent));
            for quota in KEY_QUOTAS {
                let table = create_table(percent, quota, &Vec::from_iter(weights.clone()));
                let cells = measure_strategies(&table, term_count).join(" | ");
                let quota = quota as f64 / 100.0;
                println!("| {percent}% | {key_count}, Zipf {zipf_exponent} | {quota} | {cells} |");
            }
        }
    }
}

/// The attacker's keys start with the byte 1, and honest keys with 0.
fn create_table(percent: u64, key_quota: u64, honest_weights: &[f64]) -> StakeTable {
    let total = SEAT_COUNT as u64 * SEAT_STAKE;
    let (attacker_stake, key_stake) = (total * percent / 100, SEAT_STAKE * key_quota / 100);
    let scale = (total - attacker_stake) as f64 / honest_weights.iter().sum::<f64>();
    let honest = honest_weights.iter().map(|weight| (0, (weight * scale) as u64));
    let attacker = iter::repeat_n((1, key_stake), (attacker_stake / key_stake) as usize);
    let create_entry = |(index, (owner, amount)): (u32, (u8, u64))| {
        let mut public_key = PublicKey([owner; 48]);
        public_key.0[1..5].copy_from_slice(&index.to_be_bytes());
        StakeEntry { public_key, amount: Amount(amount) }
    };
    let stakes = honest.chain(attacker).chain([(1, attacker_stake % key_stake)]);
    StakeTable { entries: (0..).zip(stakes).map(create_entry).collect() }
}

/// Makes `term_count` draws. Each seed that a strategy evaluates yields another one of them.
fn measure_strategies(table: &StakeTable, term_count: u64) -> [String; 3] {
    let draw_term = |term| {
        let keys =
            draw_seats(3, &hash_value("example/seed", &term), term, SEAT_COUNT as u32, table);
        keys.iter().filter(|key| key.0[0] == 1).count()
    };
    let draws = Vec::from_iter((0..term_count).map(draw_term));
    let total_seats: usize = draws.iter().sum();
    // Seed 0 is the one that an honest proposer yields.
    let count_seats =
        |term, seed_index: u64| draws[((term + seed_index * 7919) % term_count) as usize];
    let measure_strategy = |select_seats: &dyn Fn(u64, (u64, u64)) -> usize| {
        let (mut seats, mut seat_sum, mut max_seats, mut unsafe_count) = (draws[0], 0, 0, 0);
        for term in 0..term_count {
            seats = select_seats(term, count_seed_options(term, seats));
            (seat_sum, max_seats) = (seat_sum + seats, seats.max(max_seats));
            unsafe_count += usize::from(seats >= 100);
        }
        let [percent, mean] =
            [100 * unsafe_count, seat_sum].map(|it| it as f64 / term_count as f64);
        format!("{percent:.3}% ({mean:.1}, {max_seats})")
    };
    [
        measure_strategy(&|term, _| count_seats(term, 0)),
        measure_strategy(&|term, (known_count, _)| {
            let best = (1..=known_count).map(|seed_index| count_seats(term, seed_index)).max();
            best.filter(|seats| seats * draws.len() >= total_seats).unwrap_or(count_seats(term, 0))
        }),
        measure_strategy(&|term, (_, reachable_count)| {
            (0..reachable_count).map(|seed_index| count_seats(term, seed_index)).max().unwrap()
        }),
    ]
}

/// Returns how many final seeds the attacker can compute in advance, and how many it can bring
/// about, from the heights up to the seed height whose first proposers are all its own.
fn count_seed_options(term: u64, attacker_seats: usize) -> (u64, u64) {
    let (mut known_count, mut reachable_count) = (1, 1);
    for depth in 0u32.. {
        let is_malicious = |round: &u32| {
            let Hash(bytes) = hash_value("example/proposer", &(term, depth, round));
            usize::from_le_bytes(*bytes.first_chunk().unwrap()) % SEAT_COUNT < attacker_seats
        };
        let proposer_count = (0..).take_while(is_malicious).count() as u64;
        if proposer_count == 0 && depth == 0 {
            return (0, 1);
        }
        if proposer_count == 0 || reachable_count * (proposer_count + 1) > MAX_SEED_COUNT {
            break;
        }
        known_count *= proposer_count;
        reachable_count *= proposer_count + 1;
    }
    (known_count, reachable_count)
}
