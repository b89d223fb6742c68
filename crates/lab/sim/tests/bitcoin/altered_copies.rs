//! A node stores a side block without connecting it, so a peer's altered copy can reach the mirror (rule B1).

use pawl_bitcoin::{BitcoinMessage, NodeRequest, NodeResponse, NodeRole, RawBlock};
use pawl_bitcoin_model::ALTERED_EXTENSION;
use pawl_certificate::BlockId;
use pawl_finality::{BlockState, WorkChain};
use pawl_sim::{
    Medium,
    bitcoin::{BitcoinAction, BitcoinSimulation, NodeDisk},
};

use crate::{create_config, get_status, seconds};

/// Gives machines 0 to 2, which are a quorum, a block, and machine 3 a sibling and then an altered copy of it.
fn start_with_altered_copy() -> (BitcoinSimulation, BlockId, RawBlock) {
    let mut config = create_config(seconds(20), 0);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(6));
    let anchor = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let (id, block) = simulation.create_block(anchor, Vec::new());
    let (_, sibling) = simulation.create_block(anchor, Vec::new());
    let altered = RawBlock([&block.0[..], &ALTERED_EXTENSION].concat().into());
    for (machine, block) in [(0, &block), (1, &block), (2, &block), (3, &sibling), (3, &altered)] {
        simulation.call_node(machine, NodeRole::Enforcing, |node| node.submit_block(block));
    }
    let message = BitcoinMessage::Block { height: id.height, block: altered.clone() };
    simulation.apply_action(BitcoinAction::SendMessage { machine: 3, message });
    simulation.run_for(seconds(2));
    assert_eq!(read_copy(&mut simulation, id), Some(altered));
    (simulation, id, block)
}

fn read_copy(simulation: &mut BitcoinSimulation, block: BlockId) -> Option<RawBlock> {
    let request = NodeRequest::GetBlocks(vec![block.hash]);
    match simulation.call_node(3, NodeRole::Enforcing, |node| node.execute_request(request)) {
        NodeResponse::Blocks(mut blocks) => blocks.remove(0),
        response => panic!("expected blocks, got {response:?}"),
    }
}

#[test]
fn altered_copy_is_replaced_when_its_branch_becomes_the_heaviest() {
    let (mut simulation, id, _) = start_with_altered_copy();
    let child = simulation.submit_block(0, id, Vec::new());
    simulation.run_for(seconds(8));
    assert_eq!(get_status(&simulation, 3).tip_hash, child.hash);
}

#[test]
fn altered_copy_is_replaced_after_a_probe() {
    let (mut simulation, id, _) = start_with_altered_copy();
    for _ in 0..2 {
        simulation.apply_action(BitcoinAction::ProbeBlock { machine: 3, hash: id.hash });
        simulation.run_for(seconds(6));
    }
    let state = simulation.get_gadget(3).unwrap().get_backend().get_block_state(&id.hash);
    assert!(matches!(state, Ok(BlockState::Live { .. })), "{state:?}");
}

#[test]
fn altered_copy_is_replaced_when_its_block_is_certified() {
    let (mut simulation, id, block) = start_with_altered_copy();
    simulation.run_for(seconds(25));
    assert_eq!(get_status(&simulation, 3).finalized_hash, id.hash);

    // Only the mirror can refill the node.
    let (machine, role) = (3, NodeRole::Enforcing);
    for machine in 0..4 {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    simulation.apply_action(BitcoinAction::KillNode { machine, role });
    simulation.apply_action(BitcoinAction::StartNode { machine, role, disk: NodeDisk::Flushed });
    simulation.apply_action(BitcoinAction::Start { machine, disk: Medium::Intact });
    simulation.run_for(seconds(10));
    assert_eq!(simulation.get_node(machine, role).get_tip(), id);
    assert_eq!(read_copy(&mut simulation, id), Some(block));
}
