//! Prints what becomes final, and how long light senders wait, under floods that last.
//!
//! Usage: `flood_figures CPU_SHARE SEED_COUNT CASE...`. A case is `RATE,SENDER_COUNT`, and then any of
//! `,outage`, `,fixed` for one entry node per sender, and `,no-retries`.

use pawl_sim::SustainedFlood;
use rayon::prelude::*;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cpu_share, seed_count, cases @ ..] = &arguments[..] else {
        panic!("expected CPU_SHARE SEED_COUNT CASE...")
    };
    let seeds = 0..seed_count.parse().expect("SEED_COUNT is an integer");
    let runs =
        Vec::from_iter(cases.iter().flat_map(|it| seeds.clone().map(move |seed| (it, seed))));
    runs.into_par_iter().for_each(|(case, seed)| {
        let fields = Vec::from_iter(case.split(','));
        let flood = SustainedFlood {
            seed,
            cpu_share: cpu_share.parse().expect("CPU_SHARE is a number"),
            transfers_per_second: fields[0].parse().expect("RATE is a number"),
            sender_count: fields[1].parse().expect("SENDER_COUNT is an integer"),
            has_outage: fields.contains(&"outage"),
            has_fixed_entry_nodes: fields.contains(&"fixed"),
            has_retries: !fields.contains(&"no-retries"),
            ..SustainedFlood::default()
        };
        let result = flood.run();
        println!(
            "{case} seed {seed}: {:.0} final and {:.0} accepted a second; light senders wait {:.1} s; \
             up to {} pending; first failure {:?}",
            result.final_per_second,
            result.accepted_per_second,
            result.light_wait_p99_s,
            result.max_pending_count,
            result.outcome.list_failures().first().and_then(|it| it.lines().next()),
        );
    });
}
