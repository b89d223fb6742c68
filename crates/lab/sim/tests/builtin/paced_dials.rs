//! The rate of dials does not delay the end of a pause (rule S16).

use std::time::Duration;

use pawl_adversary::{Behavior, SignerConfig};
use pawl_engine::{LinkMessage, Message};
use pawl_sim::{Action, Config, Partition, Role, Simulation};

const SIGNER_COUNT: usize = 100;
const HONEST_COUNT: usize = 67;

/// Each half has one member that claims a later checkpoint. The other faulty members are stopped.
#[test]
fn false_heights_do_not_slow_the_dials_after_a_partition() {
    for seed in 0..2 {
        let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(2));
        (config.seed, config.parameters.term_length) = (seed, 3600);
        config.traffic.deposits_per_second = 0.0;
        for node in &mut config.nodes[HONEST_COUNT..HONEST_COUNT + 2] {
            let behaviors = vec![Behavior::Silent];
            node.role =
                Role::MaliciousSigner(SignerConfig { behaviors, ..SignerConfig::default() });
        }
        let mut simulation = Simulation::new(config);
        simulation.set_message_rewriter(Some(Box::new(|message| match message {
            Message::Link(LinkMessage::Hello(hello)) => hello.status.checkpoint_height = 1000,
            Message::Link(LinkMessage::Status(status)) => status.checkpoint_height = 1000,
            _ => {}
        })));
        simulation.run_for(Duration::from_secs(15));
        for node in HONEST_COUNT + 2..SIGNER_COUNT {
            simulation.apply_action(Action::Kill { node });
        }
        let group = Vec::from_iter((0..SIGNER_COUNT).step_by(2));
        let partition = Partition::isolate_group(SIGNER_COUNT, &group);
        simulation.apply_action(Action::SetPartition(Some(partition)));
        // The links between the halves time out.
        simulation.run_for(Duration::from_secs(90));
        simulation.apply_action(Action::SetPartition(None));
        let height = simulation.get_final_height();
        simulation.run_for(Duration::from_secs(6));
        assert!(simulation.get_final_height() > height, "seed {seed}: finality has not resumed");
    }
}
