//! Finds a seed that one checker rejects. `planted-bugs/run` builds it with each planted bug.
//!
//! `find_failure BACKEND CHECKER FIRST_SEED SEED_COUNT` prints the lowest such seed and the failure, or
//! exits with 1. `BACKEND` is `bitcoin` or `builtin`. An empty `CHECKER` matches every failure.

use std::process::ExitCode;

use pawl_sim::{Outcome, Scale, bitcoin::run_bitcoin_campaign, run_campaign};

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [backend, checker, first_seed, seed_count] = &arguments[..] else {
        eprintln!("usage: find_failure BACKEND CHECKER FIRST_SEED SEED_COUNT");
        return ExitCode::from(2);
    };
    let first_seed: u64 = first_seed.parse().expect("FIRST_SEED must be an integer");
    let seeds = (first_seed..).take(seed_count.parse().expect("SEED_COUNT must be an integer"));
    let is_match = |failure: &String| failure.starts_with(checker);
    let observe = |_, outcome: &Outcome| !outcome.list_failures().iter().any(is_match);
    let campaign = match backend.as_str() {
        "bitcoin" => run_bitcoin_campaign(seeds, observe),
        _ => run_campaign(seeds, Scale::Small, observe),
    };
    for failed in &campaign.failed_seeds {
        if let Some(failure) = failed.failures.iter().find(|failure| is_match(failure)) {
            println!("{} {}", failed.seed, failure.lines().next().unwrap_or_default());
            return ExitCode::SUCCESS;
        }
    }
    ExitCode::FAILURE
}
