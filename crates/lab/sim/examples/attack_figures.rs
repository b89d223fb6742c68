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
//! | `seats` | The malicious seats: 0 or 99 | Both |
//! | `first_seed` | | 0 |
//! | `grace` | `inclusion_grace` in seconds | A sixth of the delay |
//! | `interval` | The block interval in seconds, which also scales the deposit rate | 0.5 |
//! | `lag` | The one-way delay of the only honest miner, in seconds | |
//! | `tolerated_reorgs` | `tolerated_reorg_count` | 0 |
//! | `network` | 1 delays blocks between two halves of the signers, as under `balance` | 0 |
//! | `start` | For how many seconds the miner is honest first | It mines nothing for 5 s. |
//! | `accounts` | The number of accounts that send the deposits | 64 |
//! | `window` | `defense_window_ms` in seconds, so that a run has several first attacks | A day |
//! | `term` | `term_length`, so that handoffs occur during the attack | None occurs |

use std::{collections::HashMap, env, error::Error, process::ExitCode, time::Duration};

use pawl_adversary::{StackedForksConfig, Strategy};
use pawl_history::Percentiles;
use pawl_sim::{Attack, Outcome};
use rayon::prelude::*;

/// Returns every miner with its name. The seconds in a name hold for a `delay` of 180 s, and scale with it.
/// `account` funds the miners' own transfers.
fn list_strategies(delay: Duration, account: u64) -> Vec<(&'static str, Strategy)> {
    let scale = |seconds: u32| delay * seconds / 180;
    let create_full_blocks =
        |seconds| Strategy::FullBlocks { account, withholding_time: scale(seconds) };
    let create_stack = |fork_count, interval_s, last_interval_s| StackedForksConfig {
        fork_count,
        interval: scale(interval_s),
        last_interval: scale(last_interval_s),
        ..StackedForksConfig::default()
    };
    let create_balanced =
        |config| Strategy::StackedForks(StackedForksConfig { is_balancing: true, ..config });
    let heavy_leaves =
        StackedForksConfig { leaf_transaction_count: 4000, ..create_stack(1, 0, 150) };
    let alternate = |stages: [(u32, Option<Strategy>); 2]| {
        Strategy::create_sequence(stages.map(|(seconds, strategy)| (scale(seconds), strategy)))
    };
    let create_copy = |seconds| Strategy::create_copying_fork(scale(seconds));
    let mut strategies = Strategy::list_censoring();
    strategies.extend(Strategy::list_spending(account));
    strategies.extend([
        ("full_censor", create_full_blocks(0)),
        ("full_fork_70", create_full_blocks(70)),
        ("full_fork_170", create_full_blocks(170)),
        ("fan_out_4000", Strategy::FanOut { transaction_count: 4000 }),
        ("fork_10", Strategy::create_repeated_fork(scale(10))),
        ("fork_80", Strategy::create_repeated_fork(scale(80))),
        ("fork_110", Strategy::create_repeated_fork(scale(110))),
        ("copy_13", create_copy(13)),
        ("copy_20", create_copy(20)),
        ("copy_27", create_copy(27)),
        ("copy_55", create_copy(55)),
        ("copy_170", create_copy(170)),
        ("balance", Strategy::Balance),
        ("rebalance", Strategy::Rebalance),
        ("late_balance_12", Strategy::LateBalance { withholding_time: scale(12) }),
        ("late_balance_100", Strategy::LateBalance { withholding_time: scale(100) }),
        ("stack_26_26", Strategy::StackedForks(create_stack(2, 26, 26))),
        ("stack_26_150", Strategy::StackedForks(create_stack(2, 26, 150))),
        ("stack_4_of_20", Strategy::StackedForks(create_stack(4, 20, 20))),
        ("stack_balance_26", create_balanced(create_stack(1, 0, 26))),
        ("stack_balance_12_26", create_balanced(create_stack(2, 12, 26))),
        ("stack_balance_12_150", create_balanced(create_stack(2, 12, 150))),
        ("heavy_leaves_150", Strategy::StackedForks(heavy_leaves)),
        (
            "heavy_chain_150",
            alternate([
                (18, Some(Strategy::Fill { transaction_count: 4000 })),
                (160, Some(create_copy(150))),
            ]),
        ),
        ("censor_pause", alternate([(12, Some(Strategy::Censor)), (10, None)])),
        ("censor_copy", alternate([(12, Some(Strategy::Censor)), (26, Some(create_copy(60)))])),
        ("balance_pause", alternate([(25, Some(Strategy::Balance)), (15, None)])),
        (
            "balance_censor",
            alternate([(25, Some(Strategy::Balance)), (25, Some(Strategy::Censor))]),
        ),
    ]);
    strategies
}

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
    let start = take_number("start")?.map(Duration::from_secs_f64);
    let account_count = take_number("accounts")?.map_or(Attack::MINER_ACCOUNT, |it| it as u64);
    let (window_s, term_length) = (take_number("window")?, take_number("term")?);
    let seat_count = take_number("seats")?;
    if let Some(name) = arguments.keys().next() {
        return Err(format!("unknown argument {name}").into());
    }
    let mut strategies = list_strategies(delay, account_count);
    strategies.retain(|(name, _)| miners.is_none_or(|list| list.split(',').any(|it| it == *name)));

    let mut cases =
        Vec::from_iter(strategies.iter().flat_map(|each| [(each, false), (each, true)]));
    cases.retain(|(_, is_malicious)| seat_count.is_none_or(|count| (count > 0.0) == *is_malicious));
    let run_case = |&((_, strategy), has_malicious_seats): &(&(&str, Strategy), bool)| {
        let run_seed = |seed| {
            let strategy = strategy.clone();
            let attack =
                Attack { strategy, hash_share, has_malicious_seats, delay, duration, seed };
            let mut config = attack.create_config();
            start.inspect(|start| Attack::set_start(&mut config, *start));
            config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.5 / interval_s);
            config.traffic.deposits_per_second *= 0.5 / interval_s;
            config.parameters.block_interval_ms = (interval_s * 1000.0) as u64;
            let (miner, parameters) = (config.nodes.len() - 1, &mut config.parameters);
            parameters.tolerated_reorg_count = tolerated_reorg_count;
            config.traffic.account_count = account_count;
            window_s.inspect(|window_s| parameters.defense_window_ms = (window_s * 1000.0) as u64);
            term_length.inspect(|length| parameters.term_length = *length as u64);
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
