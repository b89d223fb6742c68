//! Prints how often a network without a majority attacker starts defense, and the deposits' longest wait.
//!
//! `cargo run --release -p pawl-sim --example false_start_figures -- SEEDS [NAME=VALUE...] [CASE...]`
//!
//! The names are `delay` and `grace`, in seconds, and `tolerated_reorgs`.
//! A `CASE` selects the cases whose names start with it.

use std::{env, error::Error, time::Duration};

use pawl_adversary::{MinerConfig, PrivateForkConfig, ReleaseTrigger, Strategy};
use pawl_sim::{Action, Config, NodeConfig, Outcome, Partition, Simulation};
use rayon::prelude::*;

const SIGNER_COUNT: usize = 4;
const BLOCK_RATE: f64 = 2.0;
/// The node that has a case's hash share.
const MINER: usize = SIGNER_COUNT;
const DURATION: Duration = Duration::from_secs(600);
const FAULT_START: Duration = Duration::from_secs(200);

#[derive(Clone)]
enum Fault {
    /// All links have this one-way delay.
    SlowLinks(Duration),
    /// The miner and this many signers are cut off for this time.
    Partition(usize, Duration),
    /// The miner's frames take this long each way.
    Lag(Duration),
    /// The miner is malicious.
    Attack(Strategy),
}

fn list_cases(grace: Duration) -> Vec<(String, f64, Fault)> {
    let mut cases = Vec::new();
    for delay_ms in [1000, 2500] {
        let fault = Fault::SlowLinks(Duration::from_millis(delay_ms));
        cases.push((format!("links {delay_ms} ms"), 0.2, fault));
    }
    for seconds in [15, 25, 45, 90] {
        let duration = Duration::from_secs(seconds);
        for (name, signer_count, share) in
            [("miner", 0, 0.4), ("miner", 0, 0.7), ("halves", 2, 0.0), ("halves", 2, 0.4)]
        {
            let fault = Fault::Partition(signer_count, duration);
            cases.push((format!("partition of {name} for {seconds} s"), share, fault));
        }
    }
    for (seconds, share) in [(5, 0.4), (5, 0.7), (15, 0.2), (15, 0.4), (15, 0.7), (30, 0.4)] {
        cases.push((format!("lag {seconds} s"), share, Fault::Lag(Duration::from_secs(seconds))));
    }
    let fork = PrivateForkConfig {
        release: ReleaseTrigger::After(grace),
        repeats: true,
        ..PrivateForkConfig::default()
    };
    for share in [0.1, 0.25, 0.33, 0.4] {
        for (name, strategy) in [
            ("censor", Strategy::Censor),
            ("balance", Strategy::Balance),
            ("fork", Strategy::PrivateFork(fork.clone())),
        ] {
            cases.push((format!("minority {name}"), share, Fault::Attack(strategy)));
        }
    }
    cases
}

fn run_case(mut config: Config, hash_share: f64, fault: &Fault) -> Outcome {
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 1.0 - hash_share);
    let block_rate = BLOCK_RATE * hash_share;
    config.nodes.push(match fault {
        Fault::Attack(strategy) => {
            NodeConfig::create_malicious_miner(MinerConfig::new(strategy.clone()), block_rate)
        }
        _ => NodeConfig { block_rate, ..NodeConfig::create_observer() },
    });
    if let Fault::SlowLinks(delay) = *fault {
        config.site_delays = vec![vec![delay]];
    }
    let mut simulation = Simulation::new(config);
    match *fault {
        Fault::Partition(signer_count, duration) => {
            let group = Vec::from_iter(MINER - signer_count..=MINER);
            let partition = Partition::isolate_group(MINER + 1, &group);
            simulation.schedule_action(FAULT_START, Action::SetPartition(Some(partition)));
            simulation.schedule_action(FAULT_START + duration, Action::SetPartition(None));
        }
        Fault::Lag(lag) => {
            simulation.schedule_action(FAULT_START, Action::SetNodeLag { node: MINER, lag })
        }
        Fault::SlowLinks(_) | Fault::Attack(_) => {}
    }
    simulation.run_for(DURATION);
    simulation.finish()
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = env::args().skip(1);
    let seed_count: u64 = arguments.next().ok_or("expected the number of seeds")?.parse()?;
    let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(180));
    let (parameters, mut prefixes) = (&mut config.parameters, Vec::new());
    for argument in arguments {
        match argument.split_once('=') {
            Some(("delay", text)) => {
                parameters.confirmation_delay_ms = 1000 * text.parse::<u64>()?
            }
            Some(("grace", text)) => parameters.inclusion_grace_ms = 1000 * text.parse::<u64>()?,
            Some(("tolerated_reorgs", text)) => parameters.tolerated_reorg_count = text.parse()?,
            Some((name, _)) => return Err(format!("unknown argument {name}").into()),
            None => prefixes.push(argument),
        }
    }
    let mut cases = list_cases(parameters.get_inclusion_grace());
    cases.retain(|it| prefixes.is_empty() || prefixes.iter().any(|text| it.0.starts_with(text)));
    let format_case = |(name, share, fault): &(String, f64, Fault)| {
        let run_seed = |seed| run_case(Config { seed, ..config.clone() }, *share, fault);
        let outcomes: Vec<_> = (0..seed_count).into_par_iter().map(run_seed).collect();
        let start_count = outcomes.iter().filter(|it| it.defense_start.is_some()).count();
        let waits = outcomes.iter().map(|it| it.report.compute_excess_wait(..).max);
        let failure_count = outcomes.iter().filter(|it| !it.list_failures().is_empty()).count();
        let (percent, wait) = (100.0 * share, waits.fold(0.0, f64::max));
        format!("| {name} | {percent:.0}% | {start_count} | {wait:.0} | {failure_count} |")
    };
    println!("| Case | Hash share | Runs with defense | Longest wait (s) | Failed runs |");
    println!("|---|---|---|---|---|");
    println!("{}", cases.par_iter().map(format_case).collect::<Vec<_>>().join("\n"));
    Ok(())
}
