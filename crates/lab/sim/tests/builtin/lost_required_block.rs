//! The loss of the only copy of a required block (rule I5).

use std::time::Duration;

use pawl_adversary::{MinerConfig, Strategy};
use pawl_engine::{DagMessage, Message};
use pawl_sim::{Action, Config, Medium, NodeConfig, Simulation};

const DELAY: Duration = Duration::from_secs(10);

/// Returns whether node 1 has executed a requirement for a block that only node 0 has.
fn is_required_block_unreplicated(simulation: &mut Simulation) -> bool {
    let checkpoints = simulation.get_engine(1).unwrap().get_checkpoints();
    checkpoints.get_executed().required_block.is_some_and(|hash| {
        (1..3).all(|node| {
            simulation.get_engine(node).unwrap().get_dag().get_status(&hash).unwrap().is_none()
        })
    })
}

#[test]
#[ignore = "no rule withdraws a requirement, so every later checkpoint needs the lost block"]
#[should_panic(expected = "finality has not resumed")]
fn open_defect_finality_resumes_after_the_loss_of_the_only_copy_of_a_required_block() {
    // Node 0 is a quorum by itself and the only honest miner, and node 2 censors.
    let mut config = Config::with_equal_signers(2, DELAY);
    (config.nodes[0].stake, config.nodes[0].block_rate, config.nodes[1].block_rate) =
        (900, 0.4, 0.0);
    config.nodes.push(NodeConfig::create_malicious_miner(MinerConfig::new(Strategy::Censor), 1.6));
    let mut simulation = Simulation::new(config);
    simulation.run_for(DELAY);
    simulation.set_frame_filter(Some(Box::new(|_, sender, _, message| {
        let is_block_data = matches!(
            message,
            Message::Chain(DagMessage::Announce(_) | DagMessage::Response { .. })
        );
        (sender != 0 || !is_block_data).then_some(Duration::ZERO)
    })));
    assert!(simulation.wait_until(20 * DELAY, is_required_block_unreplicated), "set-up failed");
    simulation.apply_action(Action::Kill { node: 0 });
    simulation.apply_action(Action::Start { node: 0, disk: Medium::Empty, guard: Medium::Intact });
    simulation.apply_action(Action::Heal);
    simulation.run_for(20 * DELAY);
    let height = simulation.get_final_height();
    simulation.run_for(10 * DELAY);
    assert!(
        simulation.get_final_height() > height,
        "finality has not resumed: {}",
        simulation.describe_nodes()
    );
}
