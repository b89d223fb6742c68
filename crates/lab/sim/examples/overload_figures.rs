//! Prints how a network recovers from bursts beyond its CPU capacity.
//!
//! Usage: `overload_figures CPU_SHARE BURST_FACTOR SEED_COUNT`

use pawl_sim::Overload;
use rayon::prelude::*;

fn main() {
    let arguments = std::env::args().skip(1).map(|it| it.parse().expect("expected a number"));
    let arguments: Vec<f64> = arguments.collect();
    let [cpu_share, burst_factor, seed_count] = arguments[..] else {
        panic!("expected CPU_SHARE BURST_FACTOR SEED_COUNT")
    };
    (0..seed_count as u64).into_par_iter().for_each(|seed| {
        let mut overload = Overload { seed, burst_factor, ..Overload::default() };
        overload.hardware.cpu_share = cpu_share;
        let result = overload.run();
        println!(
            "seed {seed}: normal waits from {:.1?}; {} of {} credited; p99 wait {:.1} s before and {:.1} s \
             after; longest checkpoint gap {:.1?}; {:.1} copies and {:.0?} of CPU per deposit; \
             settled {:.1?} after the traffic; defense from {:.1?}; first failure {:?}",
            result.recovery_time,
            result.outcome.report.credited_count,
            result.outcome.report.deposit_count,
            result.initial_wait_s,
            result.final_wait_s,
            result.max_checkpoint_gap,
            result.copy_count,
            result.cpu_time_per_deposit,
            result.outcome.heal_duration,
            result.outcome.defense_start,
            result.outcome.list_failures().first().and_then(|it| it.lines().next()),
        );
    });
}
