//! Prints the deposits' wait beyond the delay under every miner, with and without 99 malicious seats.
//!
//! `cargo run --release -p pawl-sim --example attack_figures -- [NAME=VALUE...]`
//!
//! | Name | Meaning | Default |
//! |---|---|---|
//! | `miners` | Strategies, separated by commas | All |
//! | `share` | The miner's share of 2 blocks/s | 0.7 |
//! | `rate` | The miner's blocks/s, in place of its share | |
//! | `seeds`, `seconds`, `delay` | | 2, 1800, 180 |
//! | `first_seed` | | 0 |
//! | `grace` | `inclusion_grace` in seconds | A sixth of the delay |
//! | `interval` | The block interval in seconds, which also scales the deposit rate | 0.5 |
//! | `lag` | The one-way delay of the only honest miner, in seconds | |
//! | `tolerated_reorgs` | `tolerated_reorg_count` | 0 |
//! | `network` | 1 delays blocks between two halves of the signers, as under `balance` | 0 |

use std::{collections::HashMap, env, error::Error, process::ExitCode, time::Duration};

use pawl_adversary::Strategy;
use pawl_history::Percentiles;
use pawl_sim::{Attack, Outcome};
use rayon::prelude::*;

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let texts = Vec::from_iter(env::args().skip(1));
    let pairs = texts.iter().map(|text| text.split_once('=').ok_or("expected NAME=VALUE"));
    let mut arguments = pairs.collect::<Result<HashMap<_, _>, _>>()?;
    let miners = arguments.remove("miners");
    let mut take_number = |name| arguments.remove(name).map(str::parse::<f64>).transpose();
    let (hash_share, block_rate) = (take_number("share")?.unwrap_or(0.7), take_number("rate")?);
    let seed_count = take_number("seeds")?.unwrap_or(2.0) as u64;
    let first_seed = take_number("first_seed")?.unwrap_or(0.0) as u64;
    let duration = Duration::from_secs_f64(take_number("seconds")?.unwrap_or(1800.0));
    let delay = Duration::from_secs_f64(take_number("delay")?.unwrap_or(180.0));
    let (grace_s, lag_s) = (take_number("grace")?, take_number("lag")?);
    let interval_s = take_number("interval")?.unwrap_or(0.5);
    let is_network_split = take_number("network")? == Some(1.0);
    let tolerated_reorg_count = take_number("tolerated_reorgs")?.unwrap_or(0.0) as u16;
    if let Some(name) = arguments.keys().next() {
        return Err(format!("unknown argument {name}").into());
    }
    let mut strategies = Strategy::list_censoring();
    strategies.extend(Strategy::list_spending(Attack::MINER_ACCOUNT));
    let create_full_blocks = |withholding_time| Strategy::FullBlocks {
        account: Attack::MINER_ACCOUNT,
        withholding_time,
    };
    strategies.extend([
        ("full_censor", create_full_blocks(Duration::ZERO)),
        ("full_fork_70", create_full_blocks(delay * 70 / 180)),
        ("fan_out_4000", Strategy::FanOut { transaction_count: 4000 }),
        ("fork_10", Strategy::create_repeated_fork(delay * 10 / 180)),
        ("fork_80", Strategy::create_repeated_fork(delay * 80 / 180)),
        ("fork_110", Strategy::create_repeated_fork(delay * 110 / 180)),
        ("copy_13", Strategy::create_copying_fork(delay * 13 / 180)),
        ("copy_20", Strategy::create_copying_fork(delay * 20 / 180)),
        ("copy_27", Strategy::create_copying_fork(delay * 27 / 180)),
        ("copy_55", Strategy::create_copying_fork(delay * 55 / 180)),
        ("copy_170", Strategy::create_copying_fork(delay * 170 / 180)),
        ("balance", Strategy::Balance),
        ("rebalance", Strategy::Rebalance),
        ("late_balance_12", Strategy::LateBalance { withholding_time: delay * 12 / 180 }),
        ("late_balance_100", Strategy::LateBalance { withholding_time: delay * 100 / 180 }),
    ]);
    strategies.retain(|(name, _)| miners.is_none_or(|list| list.split(',').any(|it| it == *name)));

    let cases = Vec::from_iter(strategies.iter().flat_map(|each| [(each, false), (each, true)]));
    let run_case = |&((_, strategy), has_malicious_seats): &(&(&str, Strategy), bool)| {
        let run_seed = |seed| {
            let strategy = strategy.clone();
            let attack =
                Attack { strategy, hash_share, has_malicious_seats, delay, duration, seed };
            let mut config = attack.create_config();
            config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.5 / interval_s);
            config.traffic.deposits_per_second *= 0.5 / interval_s;
            config.parameters.block_interval_ms = (interval_s * 1000.0) as u64;
            let (miner, parameters) = (config.nodes.len() - 1, &mut config.parameters);
            parameters.tolerated_reorg_count = tolerated_reorg_count;
            block_rate.inspect(|rate| config.nodes[miner].block_rate = *rate);
            grace_s.inspect(|grace_s| parameters.inclusion_grace_ms = (grace_s * 1000.0) as u64);
            match lag_s.map(Duration::from_secs_f64) {
                Some(lag) => attack.run_with_lagging_miner(config, lag),
                None if is_network_split => attack.run_with_split_network(config),
                None => attack.run_config(config),
            }
        };
        (first_seed..first_seed + seed_count).into_par_iter().map(run_seed).collect()
    };
    let results: Vec<Vec<Outcome>> = cases.par_iter().map(run_case).collect();

    println!(
        "| Miner | Malicious seats | Deposits | p99 (s) | Max | Defended: deposits | p50 | p99 | Max | Round changes |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    let mut exit_code = ExitCode::SUCCESS;
    for (((name, _), has_malicious_seats), outcomes) in cases.iter().zip(&results) {
        let waits =
            Vec::from_iter(outcomes.iter().flat_map(|it| &it.report.excess_waits).map(|it| it.1));
        let defended_waits = Vec::from_iter(outcomes.iter().flat_map(Outcome::iter_defended_waits));
        let (count, defended_count) = (waits.len(), defended_waits.len());
        let all = Percentiles::from_samples(waits);
        let Percentiles { p50, p99, max } = Percentiles::from_samples(defended_waits);
        let sum_counter = |name| outcomes.iter().map(|it| it.coverage.get_count(name)).sum::<u64>();
        let percent =
            100 * sum_counter("checkpoints_after_round_change") / sum_counter("checkpoints").max(1);
        let seats = 99 * u32::from(*has_malicious_seats);
        println!(
            "| {name} | {seats} | {count} | {:.1} | {:.1} | {defended_count} | {p50:.1} | {p99:.1} | {max:.1} | {percent}% |",
            all.p99, all.max
        );
        for (seed, outcome) in (first_seed..).zip(outcomes) {
            if let Some(failure) = outcome.list_failures().first() {
                eprintln!("{name}, {seats} seats, seed {seed}: {failure}");
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_code)
}
