//! Large blocks travel in compact form, before their validation (rule B30).

use std::time::Duration;

use pawl_bitcoin::{BitcoinMessage, CompactBlock, NodeRole, RawBlock};
use pawl_bitcoin_model::ALTERED_EXTENSION;
use pawl_certificate::BlockId;
use pawl_sim::bitcoin::{BitcoinAction, BitcoinSimulation};

use crate::{create_config, get_status, seconds};

const ENFORCING: NodeRole = NodeRole::Enforcing;
const PAYMENT_COUNT: usize = 600;
const MACHINE_COUNT: usize = 4;
const WAIT_TIME: Duration = Duration::from_millis(900);

/// Runs `check` on 8 seeds, with a block above 32 KiB of whose payments the mempools have `known_count`.
fn run_seeds(known_count: usize, check: impl Fn(&mut BitcoinSimulation, BlockId, RawBlock)) {
    for seed in 0..8 {
        let mut config = create_config(seconds(60), 0);
        config.base.seed = seed;
        config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        config.base.traffic.deposits_per_second = 0.0;
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(6));
        let parent = simulation.push_block(simulation.get_node(0, ENFORCING).get_tip(), true);
        let payments =
            Vec::from_iter((0..PAYMENT_COUNT).map(|_| simulation.create_payment(1000, 0)));
        payments[..known_count].iter().for_each(|it| _ = simulation.submit_transaction(1, it));
        simulation.run_for(seconds(10));
        let (id, block) = simulation.create_block(parent, payments);
        assert!(block.0.len() > 32 << 10);
        check(&mut simulation, id, block);
    }
}

fn pause_node(simulation: &mut BitcoinSimulation, machine: usize) {
    simulation.apply_action(BitcoinAction::PauseNode {
        machine,
        role: ENFORCING,
        duration: seconds(3),
    });
}

fn send_compact_block(simulation: &mut BitcoinSimulation, machine: usize, block: &RawBlock) {
    let message = BitcoinMessage::CompactBlock(CompactBlock::new(block, &[]).unwrap());
    simulation.apply_action(BitcoinAction::SendMessage { machine, message });
}

fn count_messages(simulation: &BitcoinSimulation, name: &str) -> u64 {
    simulation.get_outcome().messages.get_count(name)
}

#[track_caller]
fn assert_other_tips(simulation: &mut BitcoinSimulation, expected: BlockId) {
    simulation.run_for(WAIT_TIME);
    for machine in 1..MACHINE_COUNT {
        assert_eq!(get_status(simulation, machine).tip_hash, expected.hash, "machine {machine}");
    }
}

#[test]
fn mined_block_reaches_the_other_sites_while_its_own_node_hangs() {
    for known_count in [0, PAYMENT_COUNT - 3, PAYMENT_COUNT] {
        run_seeds(known_count, |simulation, id, block| {
            pause_node(simulation, 0);
            simulation.submit_to_gateway(0, block);
            assert_other_tips(simulation, id);
        });
    }
}

#[test]
fn no_site_downloads_a_block_whose_transactions_it_has() {
    run_seeds(PAYMENT_COUNT, |simulation, id, block| {
        let response_count = count_messages(simulation, "response");
        simulation.call_node(0, ENFORCING, |node| node.submit_block(&block));
        assert_other_tips(simulation, id);
        assert_eq!(count_messages(simulation, "response"), response_count);
    });
}

#[test]
fn peer_forwards_a_block_while_its_own_node_hangs() {
    run_seeds(PAYMENT_COUNT, |simulation, id, block| {
        pause_node(simulation, 0);
        send_compact_block(simulation, 0, &block);
        assert_other_tips(simulation, id);
    });
}

/// The copy has the proof of work, so every site forwards it, and every node refuses it.
#[test]
fn altered_copy_makes_no_site_ignore_its_honest_links() {
    const COINBASE_OFFSET: usize = 83;
    run_seeds(PAYMENT_COUNT, |simulation, id, block| {
        let mut bytes = block.0.to_vec();
        bytes[COINBASE_OFFSET] ^= 1;
        send_compact_block(simulation, 1, &RawBlock(bytes.into()));
        simulation.run_for(WAIT_TIME);
        assert!(count_messages(simulation, "compact_block") >= MACHINE_COUNT as u64 - 2);
        assert_ne!(get_status(simulation, 2).tip_hash, id.hash);
        simulation.submit_to_gateway(0, block);
        assert_other_tips(simulation, id);
    });
}

#[test]
fn block_with_an_altered_extension_is_replaced_by_the_original() {
    run_seeds(PAYMENT_COUNT, |simulation, id, block| {
        send_compact_block(
            simulation,
            1,
            &RawBlock([&block.0[..], &ALTERED_EXTENSION].concat().into()),
        );
        simulation.run_for(WAIT_TIME);
        simulation.submit_to_gateway(0, block);
        assert_other_tips(simulation, id);
    });
}

#[test]
fn block_without_a_proof_of_work_is_not_forwarded() {
    const NONCE_OFFSET: usize = 76;
    run_seeds(PAYMENT_COUNT, |simulation, _, block| {
        let set_nonce = |nonce| {
            RawBlock(
                [&block.0[..NONCE_OFFSET], &[nonce], &block.0[NONCE_OFFSET + 1..]].concat().into(),
            )
        };
        let lacks_work = |block: &RawBlock| block.compute_hash().unwrap().0[0] >= 0x80;
        send_compact_block(simulation, 0, &(0..=u8::MAX).map(set_nonce).find(lacks_work).unwrap());
        simulation.run_for(WAIT_TIME);
        assert_eq!(count_messages(simulation, "compact_block"), 0);
    });
}
