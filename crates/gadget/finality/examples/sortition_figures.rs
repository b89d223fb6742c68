//! Measures the draw's fairness, the effect of splitting stake, and the seed's bias.
//!
//! Run it with `cargo run --release -p pawl-finality --example sortition_figures`.

use std::{collections::VecDeque, hint::black_box, time::Instant};

use pawl_certificate::{Amount, Hash, PublicKey, StakeEntry, StakeTable, hash_value};
use pawl_finality::sortition::draw_cohort;

const SEAT_COUNT: usize = 300;
const COHORT_SIZE: u32 = 50;
const TERM_COUNT: u64 = 600_000;
/// Upper bound on the seeds that the attacker evaluates per term.
const MAX_SEED_COUNT: u64 = 4096;

fn main() {
    measure_fairness();
    measure_splitting();
    measure_seed_bias();
    measure_speed();
}

/// Returns a table whose key `i` starts with `i`, big-endian.
fn create_table(amounts: impl Iterator<Item = u64>) -> StakeTable {
    let create_entry = |(index, amount): (u32, u64)| {
        let mut public_key = PublicKey::ZERO;
        public_key.0[..4].copy_from_slice(&index.to_be_bytes());
        StakeEntry { public_key, amount: Amount(amount) }
    };
    StakeTable { entries: (0..).zip(amounts).map(create_entry).collect() }
}

/// Draws a cohort from a seed that is named by `seed_index`, and yields the holders' table indexes.
fn draw_indexes(table: &StakeTable, term: u64, seed_index: u64) -> impl Iterator<Item = usize> {
    let seed = hash_value("example/seed", &(term, seed_index));
    let get_index = |key: PublicKey| u32::from_be_bytes(*key.0.first_chunk().unwrap()) as usize;
    draw_cohort(&seed, term, COHORT_SIZE, table).into_iter().map(get_index)
}

fn measure_fairness() {
    let amounts = Vec::from_iter((1..=1000).map(|rank| 1_000_000_000 / rank));
    let table = create_table(amounts.iter().copied());
    let mut seat_counts = vec![0.0; amounts.len()];
    for index in (0..TERM_COUNT).flat_map(|term| draw_indexes(&table, term, 0)) {
        seat_counts[index] += 1.0;
    }
    let draw_count = (TERM_COUNT * u64::from(COHORT_SIZE)) as f64;
    let total_stake = amounts.iter().sum::<u64>() as f64;
    let (mut chi_square, mut max_deviation) = (0.0, 0f64);
    for (&amount, actual) in amounts.iter().zip(seat_counts) {
        let expected = draw_count * amount as f64 / total_stake;
        chi_square += (actual - expected).powi(2) / expected;
        max_deviation = max_deviation.max((actual - expected).abs() / expected.sqrt());
    }
    println!(
        "Fairness: {draw_count} seats over 1000 Zipf stakers: chi-square {chi_square:.0} \
         (a fair draw gives 999 ± 45), largest deviation {max_deviation:.1} sigma\n"
    );
}

/// Prints the mean, deviation and tail of an attacker's seats per committee.
fn print_distribution(label: &str, seat_counts: &[usize]) {
    let count = seat_counts.len() as f64;
    let mean = seat_counts.iter().sum::<usize>() as f64 / count;
    let variance =
        seat_counts.iter().map(|&seats| (seats as f64 - mean).powi(2)).sum::<f64>() / count;
    let unsafe_share = seat_counts.iter().filter(|&&seats| seats >= 100).count() as f64 / count;
    println!("| {label} | {mean:.2} | {:.2} | {unsafe_share:.1e} |", variance.sqrt());
}

/// Returns the attacker's seats in each term. `draw_seats` maps a term and the attacker's current
/// seats to its seats in the new cohort.
fn rotate_cohorts(mut draw_seats: impl FnMut(u64, usize) -> usize) -> Vec<usize> {
    let mut cohorts = VecDeque::from([0; SEAT_COUNT / COHORT_SIZE as usize]);
    let rotate = |term| {
        cohorts.push_back(draw_seats(term, cohorts.iter().sum()));
        cohorts.pop_front();
        cohorts.iter().sum()
    };
    (0..TERM_COUNT).map(rotate).skip(100).collect()
}

fn measure_splitting() {
    println!(
        "| 25% of stake in | Mean seats | Deviation | Terms with 100 or more |\n|---|---|---|---|"
    );
    for key_count in [1, 10, 1000] {
        // The attacker's keys alternate with honest ones.
        let table = create_table((0..key_count).flat_map(|_| [1000 / key_count, 3000 / key_count]));
        let count_seats = |term, _| {
            draw_indexes(&table, term, key_count).filter(|index| index.is_multiple_of(2)).count()
        };
        print_distribution(&format!("{key_count} keys"), &rotate_cohorts(count_seats));
    }
    println!();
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

fn measure_seed_bias() {
    println!(
        "| Stake, strategy | Mean seats | Deviation | Terms with 100 or more |\n|---|---|---|---|"
    );
    for percent in [10, 20, 25, 30] {
        let table = create_table([percent, 100 - percent].into_iter());
        let count_seats = |term, seed_index| {
            draw_indexes(&table, term, seed_index).filter(|&index| index == 0).count()
        };
        let print_strategy = |name: &str, select_seats: &dyn Fn(u64, (u64, u64)) -> usize| {
            let draw_seats = |term, seats| select_seats(term, count_seed_options(term, seats));
            print_distribution(&format!("{percent}%, {name}"), &rotate_cohorts(draw_seats));
        };
        // Seed 0 is the one that an honest proposer yields.
        print_strategy("honest", &|term, _| count_seats(term, 0));
        print_strategy("silent if its best seed is below the mean", &|term, (known_count, _)| {
            let best = (1..=known_count).map(|seed_index| count_seats(term, seed_index)).max();
            let is_favorable =
                |&seats: &usize| 100 * seats as u64 >= percent * u64::from(COHORT_SIZE);
            best.filter(is_favorable).unwrap_or_else(|| count_seats(term, 0))
        });
        print_strategy("also foresees honest proofs", &|term, (_, reachable_count)| {
            (0..reachable_count).map(|seed_index| count_seats(term, seed_index)).max().unwrap()
        });
    }
    println!();
}

fn measure_speed() {
    for staker_count in [300, 100_000] {
        let (table, start_time) = (create_table(1..=staker_count), Instant::now());
        for term in 0..1000 {
            black_box(draw_indexes(&table, term, 0).count());
        }
        println!("One draw from {staker_count} stakers: {:.1?}", start_time.elapsed() / 1000);
    }
}
