//! Compares pushing whole transactions with announcing their batches.
//!
//! Usage: `gossip_figures NODES OUTBOUND_LINKS TRANSFERS_PER_SECOND SECONDS`

use std::time::Duration;

use pawl_sim::{Action, Config, Simulation};
use rayon::prelude::*;

/// The links are complete by this time.
const START_TIME: Duration = Duration::from_secs(10);

fn main() {
    let arguments = std::env::args().skip(1).map(|it| it.parse().expect("expected an integer"));
    let [node_count, outbound_peer_count, rate, duration_s]: [usize; 4] =
        Vec::from_iter(arguments).try_into().expect("expected 4 arguments");
    [("push", usize::MAX), ("announce", 0)].into_par_iter().for_each(|(name, push_rate)| {
        let mut config = Config::with_relay_network(node_count, outbound_peer_count, 0.0);
        (config.max_transaction_push_rate, config.encodes_frames) = (Some(push_rate), true);
        let mut simulation = Simulation::new(config);
        simulation.run_for(START_TIME);
        simulation.apply_action(Action::SetDepositRate { deposits_per_second: rate as f64 });
        let initial_messages = simulation.get_outcome().messages.clone();
        simulation.run_for(Duration::from_secs(duration_s as u64));
        let [frame_rate, byte_rate] = ["frames", "frame_bytes"].map(|name| {
            let count = simulation.get_outcome().messages.get_count(name);
            (count - initial_messages.get_count(name)) as usize / (node_count * duration_s)
        });
        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        let wait = outcome.report.compute_excess_wait(..);
        println!(
            "{name}: {:.2} copies and {} bytes per node and transfer; {frame_rate} frames per node \
             and second; wait p50 {:.2} s, p99 {:.2} s",
            outcome.compute_copy_count(node_count),
            byte_rate / rate,
            wait.p50,
            wait.p99,
        );
    });
}
