//! `pawl simulate`.

use std::{
    fs::File,
    io::BufWriter,
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use pawl_sim::{
    Campaign, Counters, Outcome, Scale, Scenario, Trace, bitcoin::run_bitcoin_campaign,
    run_campaign, run_shortage_campaign,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed to run
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many consecutive seeds to run
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Run 40 to 300 signers per seed, a quarter of the seeds with real signatures
    #[arg(long)]
    large: bool,
    /// Run beside model nodes of the Bitcoin family instead of the built-in chain
    #[arg(long, conflicts_with_all = ["large", "history", "trace"])]
    bitcoin: bool,
    /// Run 100 to 120 signers through a shortage of CPU time or bandwidth, after which the backlog must shrink
    #[arg(long, conflicts_with_all = ["large", "bitcoin", "history", "trace"])]
    shortage: bool,
    /// Threads to use [default: one per core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Start no further seed after a failure
    #[arg(long)]
    fail_fast: bool,
    /// Print the totals as JSON
    #[arg(long)]
    json: bool,
    /// With one seed: write its history to this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// With one seed: print its configuration, and every fault, input and output
    #[arg(long, conflicts_with = "json")]
    trace: bool,
    /// Trace inputs and outputs from this simulated time, such as 90s
    #[arg(long, requires = "trace", value_parser = humantime::parse_duration)]
    trace_from: Option<Duration>,
    /// Trace inputs and outputs until this simulated time
    #[arg(long, requires = "trace", value_parser = humantime::parse_duration)]
    trace_until: Option<Duration>,
    /// Trace the inputs and outputs of these nodes only, such as 0,3
    #[arg(long, requires = "trace", value_delimiter = ',')]
    trace_nodes: Vec<usize>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scale = if arguments.large { Scale::Large } else { Scale::Small };
    let started_at = Instant::now();
    let campaign = if arguments.trace || arguments.history.is_some() {
        replay_seed(&arguments, scale)?
    } else {
        run_seeds(&arguments, scale)?
    };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&campaign)?);
    } else {
        print_totals(&campaign, started_at.elapsed(), &arguments);
    }
    Ok(if campaign.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seeds(arguments: &Arguments, scale: Scale) -> anyhow::Result<Campaign> {
    let last_seed = arguments.first_seed.checked_add(arguments.seed_count - 1);
    let seeds = arguments.first_seed..=last_seed.context("the last seed exceeds 2^64 - 1")?;
    let thread_count = arguments.threads.map_or(0, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let progress = ProgressBar::new(arguments.seed_count);
    let observe = |seed, outcome: &Outcome| {
        progress.inc(1);
        let failure = outcome.list_failures().into_iter().next();
        if let Some(line) = failure.as_ref().and_then(|failure| failure.lines().next()) {
            progress.suspend(|| eprintln!("seed {seed} failed: {line}"));
        }
        failure.is_none() || !arguments.fail_fast
    };
    let campaign = pool.install(|| match (arguments.bitcoin, arguments.shortage) {
        (true, _) => run_bitcoin_campaign(seeds, observe),
        (_, true) => run_shortage_campaign(seeds, observe),
        _ => run_campaign(seeds, scale, observe),
    });
    progress.finish_and_clear();
    Ok(campaign)
}

fn replay_seed(arguments: &Arguments, scale: Scale) -> anyhow::Result<Campaign> {
    ensure!(arguments.seed_count == 1, "--trace and --history need --seed-count 1");
    let scenario = Scenario::from_seed(arguments.first_seed, scale);
    let create_file = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let history = arguments.history.as_ref().map(create_file).transpose()?;
    let trace = arguments.trace.then(|| {
        let mut config = scenario.config.clone();
        for (index, node) in config.nodes.drain(..).enumerate() {
            println!("node {index}: {node:?}");
        }
        println!("{config:?}\nthe healed phase starts at {:?}", scenario.duration);
        let (start, end) = (arguments.trace_from, arguments.trace_until);
        let interval = start.unwrap_or_default()..end.unwrap_or(Duration::MAX);
        Trace { interval, nodes: arguments.trace_nodes.clone() }
    });
    let outcome = scenario.run(|simulation| {
        simulation.set_trace(trace);
        if let Some(file) = history {
            simulation.set_history_output(Box::new(BufWriter::new(file)));
        }
    });
    let mut campaign = Campaign::default();
    campaign.add_outcome(arguments.first_seed, &outcome);
    Ok(campaign)
}

fn print_counters(title: &str, counters: &Counters) {
    println!("{title}");
    for (name, count) in &counters.0 {
        println!("  {name:<38}{count:>14}");
    }
}

fn print_totals(campaign: &Campaign, elapsed: Duration, arguments: &Arguments) {
    print_counters("Faults injected", &campaign.faults);
    print_counters("States reached", &campaign.coverage);
    print_counters("Messages sent", &campaign.messages);
    for failed in &campaign.failed_seeds {
        println!("Seed {} failed:", failed.seed);
        failed.failures.iter().for_each(|failure| println!("  {failure}"));
    }
    let Campaign { seed_count, simulated_hours, block_count, deposit_count, .. } = campaign;
    let ((heal_seconds, heal_seed), (run_seconds, run_seed)) =
        (campaign.slowest_heal, campaign.slowest_run);
    println!(
        "{seed_count} seeds, {simulated_hours:.1} simulated hours, {block_count} blocks and \
         {deposit_count} deposits in {elapsed:.1?}.\nThe longest healed phase took \
         {heal_seconds:.0} simulated s (seed {heal_seed}), and the slowest run {run_seconds:.1} \
         real s (seed {run_seed})."
    );
    match campaign.failed_seeds.first() {
        None => println!("All promises held."),
        Some(failed) if arguments.bitcoin || arguments.shortage => println!(
            "{} failed. To repeat the first:\n  pawl simulate {} --first-seed {} --seed-count 1",
            campaign.failed_seeds.len(),
            if arguments.bitcoin { "--bitcoin" } else { "--shortage" },
            failed.seed,
        ),
        Some(failed) => println!(
            "{} failed. To replay the first:\n  pawl simulate --first-seed {} --seed-count 1{} \
             --history history.jsonl --trace",
            campaign.failed_seeds.len(),
            failed.seed,
            if arguments.large { " --large" } else { "" },
        ),
    }
}
