//! Prints the waits beside model nodes, for each of the first seeds.
//!
//! Arguments: seeds, signers, block interval in ms, delay in s, grace in s, the censor's share, and
//! the number of block intervals to run. `RACING=1` selects the racing censor, and `NO_PROBES=1`
//! keeps the signers from probing.

use std::time::Duration;

use pawl_sim::{
    Config, NodeConfig,
    bitcoin::{BitcoinConfig, BitcoinSimulation, MachineKind},
};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

const DEPOSITS_PER_BLOCK: f64 = 3.0;

fn main() {
    let arguments = std::env::args().skip(1).map(|text| text.parse().expect("expected a number"));
    let [seed_count, signer_count, interval_ms, delay_s, grace_s, censor_share, block_count]: [f64;
        7] = Vec::from_iter(arguments).try_into().expect("expected 7 arguments");
    let (rate, signers) = (1e3 / interval_ms, signer_count as usize);
    let duration = Duration::from_secs_f64(block_count / rate);
    let mut base = Config::with_equal_signers(signers, Duration::from_secs_f64(delay_s));
    base.parameters.block_interval_ms = interval_ms as u64;
    base.parameters.inclusion_grace_ms = (grace_s * 1e3) as u64;
    base.nodes.iter_mut().for_each(|it| it.block_rate = rate * (1.0 - censor_share) / signer_count);
    base.nodes
        .push(NodeConfig { block_rate: rate * censor_share, ..NodeConfig::create_observer() });
    (base.traffic.deposits_per_second, base.heal_timeout) = (DEPOSITS_PER_BLOCK * rate, duration);
    let mut config = BitcoinConfig::from(base);
    let [is_racing, has_no_probes] =
        ["RACING", "NO_PROBES"].map(|name| std::env::var_os(name).is_some());
    config.machines.iter_mut().for_each(|machine| machine.serves_miners = has_no_probes);
    config.machines[signers].kind =
        if is_racing { MachineKind::RacingCensor } else { MachineKind::Censor };
    let run_seed = |seed| {
        let mut config = config.clone();
        config.base.seed = seed;
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(duration);
        let outcome = simulation.finish();
        // The last deposits become final after the censor has stopped.
        let window = outcome.defense_start.unwrap_or(duration / 20)..duration * 9 / 10;
        let window_us = window.start.as_micros() as u64..window.end.as_micros() as u64;
        let (start, wait) = (outcome.defense_start, outcome.report.compute_excess_wait(window_us));
        let (early_wait, errors) = (
            outcome.report.compute_excess_wait(0..window.start.as_micros() as u64),
            outcome.errors,
        );
        format!(
            "seed {seed}: defense from {start:.0?}, wait {wait:.1?}, longest before {:.1} {errors:?}",
            early_wait.max
        )
    };
    let lines: Vec<_> = (0..seed_count as u64).into_par_iter().map(run_seed).collect();
    println!("{}", lines.join("\n"));
}
