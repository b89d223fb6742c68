//! Finds a seed that one checker rejects. `planted-bugs/run` builds it with each planted bug.
//!
//! `find_failure CHECKER FIRST_SEED SEED_COUNT` prints the lowest such seed and the failure, or
//! exits with 1. An empty `CHECKER` matches every failure.

use std::process::ExitCode;

use pawl_sim::{Scale, run_campaign};

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [checker, first_seed, seed_count] = &arguments[..] else {
        eprintln!("usage: find_failure CHECKER FIRST_SEED SEED_COUNT");
        return ExitCode::from(2);
    };
    let first_seed: u64 = first_seed.parse().expect("FIRST_SEED must be an integer");
    let seeds = (first_seed..).take(seed_count.parse().expect("SEED_COUNT must be an integer"));
    let is_match = |failure: &String| failure.starts_with(checker);
    let campaign = run_campaign(seeds, Scale::Small, |_, outcome| {
        !outcome.list_failures().iter().any(is_match)
    });
    for failed in &campaign.failed_seeds {
        if let Some(failure) = failed.failures.iter().find(|failure| is_match(failure)) {
            println!("{} {}", failed.seed, failure.lines().next().unwrap_or_default());
            return ExitCode::SUCCESS;
        }
    }
    ExitCode::FAILURE
}
