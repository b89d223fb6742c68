//! Transaction relay at a high rate (rules S3 to S5), and admission under saturation (rule S11).

use std::time::Duration;

use pawl_engine::{DagMessage, Message, Response};
use pawl_sim::{Action, Config, Hardware, Outcome, Simulation};

const NETWORK_SIZE: usize = 12;
const DURATION: Duration = Duration::from_secs(12);

/// Every node has 8 or more links, and the rate is above that at which transactions are pushed.
fn create_simulation() -> Simulation {
    let mut config = Config::with_relay_network(NETWORK_SIZE, 8, 5.0);
    config.max_transaction_push_rate = Some(2);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(6));
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 150.0 });
    simulation
}

fn finish_simulation(mut simulation: Simulation) -> Outcome {
    simulation.run_for(DURATION);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    outcome
}

fn assert_bounds(outcome: &Outcome, max_copy_count: f64, max_wait_s: f64) {
    let copy_count = outcome.compute_copy_count(NETWORK_SIZE);
    assert!((0.99..max_copy_count).contains(&copy_count), "{copy_count} copies");
    let wait_s = outcome.report.compute_excess_wait(..).p99;
    assert!(wait_s < max_wait_s, "the p99 wait is {wait_s} s");
    assert_eq!(outcome.coverage.get_count("overload_refusals"), 0);
}

fn limit_cpu(simulation: &mut Simulation, nodes: std::ops::Range<usize>) {
    let hardware = Hardware { cpu_share: 0.01, ..Hardware::UNLIMITED };
    nodes.for_each(|node| simulation.apply_action(Action::SetHardware { node, hardware }));
}

#[test]
fn node_receives_each_transfer_about_once() {
    assert_bounds(&finish_simulation(create_simulation()), 1.15, 5.0);
}

#[test]
fn epoch_sync_does_not_fetch_known_transfers() {
    let mut simulation = create_simulation();
    simulation.set_frame_filter(Some(Box::new(|_, _, receiver, message| {
        let is_announcement = matches!(message, Message::Chain(DagMessage::Announce(_)));
        (receiver < 4 || !is_announcement).then_some(Duration::ZERO)
    })));
    assert_bounds(&finish_simulation(simulation), 1.15, 10.0);
}

#[test]
fn peers_that_announce_and_withhold_do_not_stall_deposits() {
    let mut simulation = create_simulation();
    simulation.set_frame_filter(Some(Box::new(|_, sender, _, message| {
        let is_response = matches!(
            message,
            Message::Chain(DagMessage::Response { response: Response::Transactions(_), .. })
        );
        (sender < 8 || !is_response).then_some(Duration::ZERO)
    })));
    assert_bounds(&finish_simulation(simulation), 1.5, 10.0);
}

#[test]
fn relay_continues_when_a_third_of_the_nodes_lose_power() {
    let mut simulation = create_simulation();
    simulation.run_for(Duration::from_secs(3));
    (8..NETWORK_SIZE).for_each(|node| simulation.apply_action(Action::CutPower { node }));
    // A nonce that only a stopped node holds delays its sender until the restart.
    let outcome = finish_simulation(simulation);
    assert_bounds(&outcome, 1.3, 20.0);
}

#[test]
fn lost_quorum_causes_no_refusal() {
    let mut simulation = create_simulation();
    (2..4).for_each(|node| simulation.apply_action(Action::Kill { node }));
    assert_eq!(finish_simulation(simulation).coverage.get_count("overload_refusals"), 0);
}

#[test]
fn saturated_peers_cause_no_refusal_at_an_idle_node() {
    let mut simulation = create_simulation();
    limit_cpu(&mut simulation, 4..NETWORK_SIZE);
    simulation.run_for(DURATION);
    let is_saturated = |node| simulation.get_engine(node).unwrap().get_backend().is_saturated();
    assert!((4..NETWORK_SIZE).map(is_saturated).filter(|it| *it).count() > 4);
    assert_eq!(simulation.get_outcome().coverage.get_count("overload_refusals_by_idle_nodes"), 0);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

/// Returns the frames per node and second at 100 transfers a second. Every 5 s, `burst_count` more arrive in 250 ms.
fn measure_frame_rate(burst_count: u32) -> f64 {
    let mut simulation = Simulation::new(Config::with_relay_network(NETWORK_SIZE, 4, 5.0));
    simulation.run_for(Duration::from_secs(6));
    let count_frames = |it: &Simulation| it.get_outcome().messages.get_count("frames") as f64;
    let initial_count = count_frames(&simulation);
    for _ in 0..2 {
        for (deposits_per_second, duration_ms) in
            [(100.0 + 4.0 * f64::from(burst_count), 250), (100.0, 4750)]
        {
            simulation.apply_action(Action::SetDepositRate { deposits_per_second });
            simulation.run_for(Duration::from_millis(duration_ms));
        }
    }
    let frame_count = count_frames(&simulation) - initial_count;
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
    frame_count / (10 * NETWORK_SIZE) as f64
}

/// A burst that is announced costs a request and a response on each link, when every node has the most work.
#[test]
fn bursts_at_a_low_mean_rate_add_few_frames() {
    let [steady_rate, bursty_rate] = [0, 600].map(measure_frame_rate);
    assert!(
        bursty_rate < 1.1 * steady_rate,
        "a node sends {bursty_rate} frames a second with bursts, and {steady_rate} without"
    );
}
