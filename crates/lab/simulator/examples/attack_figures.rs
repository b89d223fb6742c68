//! Prints the deposits' wait under every censoring miner, with and without 99 malicious seats.
//!
//! `cargo run --release -p pawl-sim --example attack_figures -- [HASH_SHARE [SEED_COUNT [SECONDS [STRATEGY]]]]`

use std::{env, error::Error, process::ExitCode, time::Duration};

use pawl_adversary::Strategy;
use pawl_history::Percentiles;
use pawl_sim::{Attack, Outcome};
use rayon::prelude::*;

const DELAY: Duration = Duration::from_secs(180);

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let hash_share = env::args().nth(1).map_or(Ok(0.7), |text| text.parse())?;
    let seed_count = env::args().nth(2).map_or(Ok(4), |text| text.parse())?;
    let duration = Duration::from_secs(env::args().nth(3).map_or(Ok(5400), |text| text.parse())?);
    let mut strategies = Strategy::list_censoring();
    strategies.extend([("balance", Strategy::Balance), ("rebalance", Strategy::Rebalance)]);
    strategies.retain(|(name, _)| env::args().nth(4).is_none_or(|selected| selected == *name));

    let cases = Vec::from_iter(strategies.iter().flat_map(|each| [(each, false), (each, true)]));
    let run_case = |&((_, strategy), has_malicious_seats): &(&(&str, Strategy), bool)| {
        let create_attack = |seed| Attack {
            strategy: strategy.clone(),
            hash_share,
            has_malicious_seats,
            delay: DELAY,
            duration,
            seed,
        };
        (0..seed_count).into_par_iter().map(|seed| create_attack(seed).run_simulation()).collect()
    };
    let results: Vec<Vec<Outcome>> = cases.par_iter().map(run_case).collect();

    println!(
        "| Miner | Malicious seats | Deposits | Final | p50 | p99 | Max (delays) | Displaced blocks |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    let mut exit_code = ExitCode::SUCCESS;
    for (((name, _), has_malicious_seats), outcomes) in cases.iter().zip(&results) {
        let waits =
            Vec::from_iter(outcomes.iter().flat_map(|outcome| Attack::iter_waits(outcome, DELAY)));
        let (count, final_count) =
            (waits.len(), waits.iter().filter(|wait| wait.is_finite()).count());
        let Percentiles { p50, p99, max } = Percentiles::from_samples(waits);
        let releases = outcomes.iter().flat_map(Outcome::iter_releases);
        let displaced_count: u64 = releases.map(|release| release.displaced_depth).sum();
        let seats = 99 * u32::from(*has_malicious_seats);
        println!(
            "| {name} | {seats} | {count} | {final_count} | {p50:.2} | {p99:.2} | {max:.2} | {displaced_count} |"
        );
        for (seed, outcome) in outcomes.iter().enumerate() {
            if let Some(failure) = outcome.list_failures().first() {
                eprintln!("{name}, {seats} seats, seed {seed}: {failure}");
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_code)
}
