//! Runs Pawl's voter and `finality-grandpa` on the same blocks and links, and prints a table.

mod chain;
mod grandpa;
mod pawl;
mod workload;

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result};
use clap::Parser;
use grandpa::Timers;
use pawl_agreement::VoterConfig;
use rayon::prelude::*;
use workload::{Measurement, Workload};

/// Compares Pawl with finality-grandpa: real signatures, 80 ms links, 2 blocks/s, virtual time.
#[derive(Parser)]
struct Arguments {
    /// Committee sizes.
    #[arg(long, value_delimiter = ',', default_value = "300,100,30", value_parser = clap::value_parser!(u16).range(4..=300))]
    voter_counts: Vec<u16>,
    /// Blocks in each run.
    #[arg(long, default_value = "100")]
    block_count: NonZeroUsize,
    /// Pawl's checkpoint intervals [default: the node's].
    #[arg(long, value_delimiter = ',', value_parser = humantime::parse_duration)]
    checkpoint_intervals: Vec<Duration>,
    /// Seed of the block times.
    #[arg(long, default_value = "1")]
    seed: u64,
    /// Runs at a time.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
}

enum System {
    Pawl(VoterConfig),
    Grandpa(Timers),
}

impl System {
    fn get_name(&self) -> String {
        match self {
            Self::Pawl(config) => format!("Pawl, interval {:?}", config.checkpoint_interval),
            Self::Grandpa(Timers { prevote, precommit }) => {
                format!("GRANDPA, timers {} and {} ms", prevote.as_millis(), precommit.as_millis())
            }
        }
    }

    fn measure_workload(&self, workload: &Workload) -> Result<Measurement> {
        let result = match self {
            Self::Pawl(config) => pawl::measure_pawl(workload, config),
            Self::Grandpa(timers) => grandpa::measure_grandpa(workload, *timers),
        };
        result.with_context(|| format!("{} with {} voters", self.get_name(), workload.voter_count))
    }
}

/// GRANDPA runs with the reference timers, with about Pawl's wait, with half of those, and without timers.
fn list_systems(checkpoint_intervals: &[Duration]) -> Vec<System> {
    let mut configs: Vec<_> = checkpoint_intervals
        .iter()
        .map(|&checkpoint_interval| VoterConfig { checkpoint_interval })
        .collect();
    if configs.is_empty() {
        configs.push(VoterConfig::default());
    }
    let timers =
        [(1000, 2000), (1000, 1000), (500, 500), (0, 0)].map(|(prevote, precommit)| Timers {
            prevote: Duration::from_millis(prevote),
            precommit: Duration::from_millis(precommit),
        });
    configs.into_iter().map(System::Pawl).chain(timers.map(System::Grandpa)).collect()
}

fn format_row(system: &System, voter_count: usize, measurement: &Measurement) -> String {
    let (seconds, rounds) = (measurement.elapsed.as_secs_f64(), measurement.round_count as f64);
    let cpu_ms = measurement.cpu_time_per_voter.as_secs_f64() * 1e3;
    let voter_rounds = voter_count as f64 * rounds;
    format!(
        "| {voter_count} | {} | {:.2} s | {:.2} s | {:.2} | {:.1} ms | {:.1} ms | {:.1} | {:.1} kB | {} B |",
        system.get_name(),
        measurement.compute_mean_wait().as_secs_f64(),
        measurement.compute_p99_wait().as_secs_f64(),
        rounds / seconds,
        cpu_ms / rounds,
        cpu_ms / seconds,
        measurement.message_count as f64 / voter_rounds,
        measurement.byte_count as f64 / voter_rounds / 1e3,
        measurement.max_certificate_size,
    )
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let systems = list_systems(&arguments.checkpoint_intervals);
    let voter_counts = arguments.voter_counts.iter().map(|&count| usize::from(count));
    let runs: Vec<_> =
        voter_counts.flat_map(|count| systems.iter().map(move |system| (count, system))).collect();
    let measure_row = |&(voter_count, system): &(usize, &System)| {
        let workload = Workload::new(voter_count, arguments.block_count.get(), arguments.seed);
        Ok(format_row(system, voter_count, &system.measure_workload(&workload)?))
    };
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.get()).build_global()?;
    let rows: Vec<_> = runs.par_iter().with_max_len(1).map(measure_row).collect::<Result<_>>()?;
    println!(
        "| Voters | System | Mean wait | p99 wait | Rounds/s | CPU per round | CPU per second \
         | Messages per round | Bytes per round | Certificate |"
    );
    println!("|---:|---|---:|---:|---:|---:|---:|---:|---:|---:|");
    println!("{}", rows.join("\n"));
    println!(
        "\nCPU (thread time), messages and bytes are per voter. A round of Pawl is a checkpoint."
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::{workload::LINK_DELAY, *};

    #[test]
    fn every_system_finalizes_every_block_at_every_voter() {
        let workload = Workload::new(4, 10, 1);
        for system in list_systems(&[]) {
            let measurement = system.measure_workload(&workload).unwrap();
            assert_eq!(measurement.waits.len(), 40);
            assert!(measurement.waits.iter().all(|wait| *wait >= 2 * LINK_DELAY));
            assert!(measurement.compute_p99_wait() < Duration::from_secs(4));
            assert!(measurement.max_certificate_size > 0 && measurement.round_count > 0);
        }
    }
}
