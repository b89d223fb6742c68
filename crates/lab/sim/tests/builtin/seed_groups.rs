//! The seed height of a term whose score is incomplete, on production engines (rule C20).

use std::time::Duration;

use pawl_adversary::{Behavior, SignerConfig};
use pawl_agreement::VoterMessage;
use pawl_engine::Message;
use pawl_sim::{Action, Config, Medium, Role, Simulation};

const TERM_LENGTH: u64 = 16;
const SEED_HEIGHT: u64 = TERM_LENGTH / 2;
const STEP: Duration = Duration::from_millis(100);

/// Drops the proposals of round 0 below the seed height, and all of that height if `includes_seed_height`.
fn drop_proposals(simulation: &mut Simulation, includes_seed_height: bool) {
    simulation.set_frame_filter(Some(Box::new(move |_, _, _, message| match message {
        Message::Voter(message) => match &**message {
            VoterMessage::Proposal(it) if it.round == 0 && it.checkpoint.height < SEED_HEIGHT => {
                None
            }
            VoterMessage::Proposal(it)
                if includes_seed_height && it.checkpoint.height == SEED_HEIGHT =>
            {
                None
            }
            _ => Some(Duration::ZERO),
        },
        _ => Some(Duration::ZERO),
    })));
}

/// Returns the time until `height` is final.
fn run_until_height(simulation: &mut Simulation, height: u64) -> Duration {
    let mut duration = Duration::ZERO;
    while simulation.query_status(0).is_none_or(|status| status.checkpoint_height < height) {
        assert!(duration < Duration::from_secs(600), "checkpoint {height} is not final");
        simulation.run_for(STEP);
        duration += STEP;
    }
    duration
}

/// Returns a network in which less than a third of the signers, the last ones, are silent.
fn create_config(signer_count: usize, seed: u64) -> Config {
    let mut config = Config::with_equal_signers(signer_count, Duration::from_secs(2));
    (config.seed, config.parameters.term_length) = (seed, TERM_LENGTH);
    for node in &mut config.nodes[signer_count - (signer_count - 1) / 3..] {
        let behaviors = vec![Behavior::Silent];
        node.role = Role::MaliciousSigner(SignerConfig { behaviors, ..SignerConfig::default() });
    }
    config
}

/// Returns a network at its first seed height, in which 3 of the 10 signers are silent.
fn create_network(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(create_config(10, seed));
    drop_proposals(&mut simulation, true);
    run_until_height(&mut simulation, SEED_HEIGHT - 1);
    assert!(simulation.get_engine(0).unwrap().get_election().get_context().needs_seed_group());
    simulation
}

/// The quorum needs every honest signer, and none has a share or the first certificate in memory.
#[test]
fn seed_height_ends_after_a_restart_of_all_honest_signers() {
    for (seed, disk) in (0..8).flat_map(|seed| [(seed, Medium::Intact), (seed, Medium::Empty)]) {
        let mut simulation = create_network(seed);
        simulation.run_for(Duration::from_secs(2));
        (0..7).for_each(|node| simulation.apply_action(Action::Kill { node }));
        drop_proposals(&mut simulation, false);
        for node in 0..7 {
            let disk = if node < 3 { disk } else { Medium::Intact };
            simulation.apply_action(Action::Start { node, disk, guard: Medium::Intact });
        }
        let duration = run_until_height(&mut simulation, SEED_HEIGHT);
        assert!(duration < Duration::from_secs(10), "seed {seed}, {disk:?}: {duration:?}");
        assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
    }
}

/// Of the seeds 0 to 399, this one has the most rounds without a working proposer or a complete group.
#[test]
fn each_failed_round_of_a_seed_height_costs_about_one_timeout() {
    let mut config = create_config(100, 7);
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    drop_proposals(&mut simulation, false);
    run_until_height(&mut simulation, SEED_HEIGHT - 1);
    let duration = run_until_height(&mut simulation, SEED_HEIGHT);
    let round = simulation.get_engine(0).unwrap().get_election().get_context().parent.round;
    assert!(
        round >= 16,
        "the seed height has ended in round {round}, so the test needs another seed"
    );
    assert!(duration < round * Duration::from_millis(600), "{round} rounds in {duration:?}");
}
