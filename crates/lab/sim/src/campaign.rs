//! Runs many seeds in parallel.

use std::{sync::Mutex, time::Instant};

use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::Serialize;

use crate::{Counters, Outcome, Scale, Scenario, Shortage, bitcoin::BitcoinScenario};

#[derive(Clone, Debug, Serialize)]
pub struct FailedSeed {
    pub seed: u64,
    pub failures: Vec<String>,
}

/// The totals of many runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Campaign {
    pub seed_count: u64,
    pub simulated_hours: f64,
    pub deposit_count: u64,
    pub block_count: u64,
    /// The longest healed phase, in seconds, and its seed.
    pub slowest_heal: (f64, u64),
    /// The longest real time of one run, in seconds, and its seed.
    pub slowest_run: (f64, u64),
    pub faults: Counters,
    pub coverage: Counters,
    pub messages: Counters,
    /// In ascending order.
    pub failed_seeds: Vec<FailedSeed>,
}

impl Campaign {
    pub fn add_outcome(&mut self, seed: u64, outcome: &Outcome) {
        self.seed_count += 1;
        self.simulated_hours += outcome.duration.as_secs_f64() / 3600.0;
        self.deposit_count += outcome.report.deposit_count;
        self.block_count += outcome.report.block_count;
        let heal = (outcome.heal_duration.as_secs_f64(), seed);
        if heal > self.slowest_heal {
            self.slowest_heal = heal;
        }
        self.faults.merge(&outcome.faults);
        self.coverage.merge(&outcome.coverage);
        self.messages.merge(&outcome.messages);
        let failures = outcome.list_failures();
        if !failures.is_empty() {
            let index = self.failed_seeds.partition_point(|failed| failed.seed < seed);
            self.failed_seeds.insert(index, FailedSeed { seed, failures });
        }
    }
}

/// Runs `seeds`, in order, on the current `rayon` pool. `observe` sees each outcome and returns
/// whether further seeds should start.
pub fn run_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    scale: Scale,
    observe: impl Fn(u64, &Outcome) -> bool + Sync,
) -> Campaign {
    run_seeds(seeds, |seed| Scenario::from_seed(seed, scale).run(|_| {}), observe)
}

/// As [`run_campaign`], with the scenarios of [`BitcoinScenario::from_seed`].
pub fn run_bitcoin_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    observe: impl Fn(u64, &Outcome) -> bool + Sync,
) -> Campaign {
    run_seeds(seeds, |seed| BitcoinScenario::from_seed(seed).run(), observe)
}

/// As [`run_campaign`], with the runs of [`Shortage::from_seed`].
pub fn run_shortage_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    observe: impl Fn(u64, &Outcome) -> bool + Sync,
) -> Campaign {
    run_seeds(seeds, |seed| Shortage::from_seed(seed).run(), observe)
}

fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    run_seed: impl Fn(u64) -> Outcome + Sync,
    observe: impl Fn(u64, &Outcome) -> bool + Sync,
) -> Campaign {
    let campaign = Mutex::new(Campaign::default());
    seeds.par_bridge().all(|seed| {
        let started_at = Instant::now();
        let outcome = run_seed(seed);
        let run = (started_at.elapsed().as_secs_f64(), seed);
        let mut totals = campaign.lock().expect("adding an outcome cannot panic");
        totals.add_outcome(seed, &outcome);
        if run > totals.slowest_run {
            totals.slowest_run = run;
        }
        drop(totals);
        observe(seed, &outcome)
    });
    campaign.into_inner().expect("adding an outcome cannot panic")
}
