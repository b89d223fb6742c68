//! The work that a third of a large committee causes when it restarts at once (rules S16 and T4).

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_agreement::VoterMessage;
use pawl_engine::{LinkMessage, Message};
use pawl_sim::{Action, Config, Simulation};

const SIGNER_COUNT: usize = 100;
const RESTARTED_COUNT: usize = 33;

#[derive(Default)]
struct RestartWork {
    /// The links that have opened in each second.
    link_counts: BTreeMap<u64, usize>,
    pivot_time_query_count: usize,
}

fn measure_restart(seed: u64) -> RestartWork {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(12));
    (config.seed, config.parameters.term_length) = (seed, 3600);
    config.site_delays = vec![vec![Duration::from_millis(60)]];
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(15));
    (0..RESTARTED_COUNT).for_each(|node| simulation.apply_action(Action::Kill { node }));
    simulation.run_for(Duration::from_secs(7));
    let work = Arc::new(Mutex::new(RestartWork::default()));
    let counted_work = work.clone();
    simulation.set_frame_filter(Some(Box::new(move |now, _, _, message| {
        let mut work = counted_work.lock().unwrap();
        match message {
            Message::Link(LinkMessage::Hello(hello)) if hello.dialed_address.is_some() => {
                *work.link_counts.entry(now.as_secs()).or_default() += 1;
            }
            Message::Voter(message) if matches!(**message, VoterMessage::PivotTimeQuery(_)) => {
                work.pivot_time_query_count += 1;
            }
            _ => {}
        }
        Some(Duration::ZERO)
    })));
    (0..RESTARTED_COUNT).for_each(|node| simulation.apply_action(Action::start_intact(node)));
    simulation.run_for(Duration::from_secs(12));
    simulation.set_frame_filter(None);
    // The quorum now needs every restarted signer, with all of its links and its pivot times.
    for node in SIGNER_COUNT - RESTARTED_COUNT..SIGNER_COUNT {
        simulation.apply_action(Action::Kill { node });
    }
    let height = simulation.query_status(0).unwrap().checkpoint_height;
    simulation.run_for(Duration::from_secs(8));
    let new_height = simulation.query_status(0).unwrap().checkpoint_height;
    assert!(new_height >= height + 2, "seed {seed}: from height {height} to {new_height}");
    Arc::into_inner(work).unwrap().into_inner().unwrap()
}

#[test]
fn members_that_start_together_spread_their_heartbeats_over_the_interval() {
    let mut simulation =
        Simulation::new(Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(2)));
    simulation.run_for(Duration::from_secs(12));
    // With 3 seats each, the interval has two slots of 2 s.
    let counts = Arc::new(Mutex::new([0; 2]));
    let sent_counts = counts.clone();
    simulation.set_frame_filter(Some(Box::new(move |now, _, _, message| {
        sent_counts.lock().unwrap()[now.as_secs() as usize / 2 % 2] +=
            usize::from(matches!(message, Message::Heartbeat(_)));
        Some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(4));
    let [first, second] = *counts.lock().unwrap();
    assert!(first < 2 * second && second < 2 * first, "{first} and {second} heartbeats");
}

#[test]
fn restart_of_a_third_of_the_signers_is_spread_over_several_seconds() {
    for seed in 0..2 {
        let work = measure_restart(seed);
        let peak_count = work.link_counts.into_values().max().unwrap();
        assert!(peak_count <= 11 * SIGNER_COUNT, "seed {seed}: {peak_count} links in 1 s");
        let query_count = work.pivot_time_query_count;
        assert!(
            query_count <= 2 * SIGNER_COUNT * RESTARTED_COUNT,
            "seed {seed}: {query_count} queries"
        );
    }
}
