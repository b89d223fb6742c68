//! No flood of better-ranked transfers keeps a pending one out of honest blocks. Rule L16.

use std::ops::Range;

use pawl_certificate::Amount;
use pawl_chain::{dag::BlockTemplate, ledger::StateView, mempool::Origin, *};

use crate::node::*;

/// Four bodies of 54 transfers, of which the oldest get 7.
const FLOODERS: Range<u64> = 100..316;
/// These rank between the flooders and the deposit.
const CONTENDERS: Range<u64> = 400..424;
const BLOCKS_PER_ROTATION: usize = 31;

fn create_node(limits: Limits) -> Node {
    let mut genesis = Genesis { version: 2, ..create_genesis() };
    genesis.parameters.limits.max_block_transaction_bytes = 8192;
    let create_account = |it| GenesisAccount { address: get_address(it), balance: Amount(1 << 40) };
    genesis.accounts.extend(FLOODERS.map(create_account));
    let create_account = |it| GenesisAccount { address: get_address(it), balance: Amount(1 << 20) };
    genesis.accounts.extend(CONTENDERS.map(create_account));
    Node::from_genesis(genesis, limits)
}

/// Submits the next transfer of each flooder, and lets 20 s pass.
fn renew_flood(node: &mut Node) {
    submit_next_transfers(node, FLOODERS);
    node.wait_blocks(20);
    node.wait_blocks(20);
}

fn submit_next_transfers(node: &mut Node, senders: Range<u64>) {
    let flood = Vec::from_iter(senders.map(|sender| {
        let account = node.ledger.get_account(&get_address(sender), StateView::Latest).unwrap();
        node.sign_transfer(sender, account.nonce, sender, 1)
    }));
    node.submit_batch(&flood, Origin::Peer);
}

/// Returns whether an honest block without references has `deposit`. A censor displaces it if so.
fn mine_beside_flood(node: &mut Node, deposit: &Transaction) -> bool {
    renew_flood(node);
    let parent = node.dag.get_tip();
    let body = node.select_transactions(&BlockTemplate { parent, references: Vec::new() });
    node.extend(parent.hash, 1, &body);
    let has_deposit = body.contains(deposit);
    if has_deposit {
        let flood = Vec::from_iter(body.into_iter().filter(|it| it != deposit));
        node.extend(parent.hash, 2, &flood);
    }
    has_deposit
}

#[test]
fn transfer_is_in_every_block_after_two_rotations_of_the_mempool_although_reorgs_return_it() {
    let mut node = create_node(Limits::default());
    renew_flood(&mut node);
    let deposit = node.sign_transfer(1, 0, 2, 1);
    node.submit(&deposit).unwrap();
    let inclusions = Vec::from_iter(
        (0..3 * BLOCKS_PER_ROTATION).map(|_| mine_beside_flood(&mut node, &deposit)),
    );
    assert!(!inclusions[0], "the flood does not outrank the deposit");
    assert!(inclusions[2 * BLOCKS_PER_ROTATION..].iter().all(|it| *it), "{inclusions:?}");
}

#[test]
fn old_flood_leaves_seven_eighths_of_a_body_to_better_ranks() {
    let mut node = create_node(Limits::default());
    let old_flood = FLOODERS.take(108).flat_map(|sender| {
        [(0, (1 << 40) - 1), (1, 1)]
            .map(|(nonce, amount)| node.sign_transfer(sender, nonce, 0, amount))
    });
    node.submit_batch(&Vec::from_iter(old_flood), Origin::Peer);
    (0..2).for_each(|_| _ = node.mine());
    (0..2).for_each(|_| node.wait_blocks(20));
    let transfers = Vec::from_iter(FLOODERS.skip(108).map(|it| node.sign_transfer(it, 0, 0, 1)));
    node.submit_batch(&transfers, Origin::Peer);
    assert_eq!(node.mine().iter().filter(|it| transfers.contains(it)).count(), 47);
}

#[test]
fn transfer_is_mined_beside_a_flood_that_fills_the_mempool() {
    let mut node = create_node(Limits { mempool_bytes: 75_000, ..Limits::default() });
    let deposit = node.sign_transfer(1, 0, 2, 1);
    node.submit_batch(std::slice::from_ref(&deposit), Origin::Peer);
    let is_mined = (0..3 * BLOCKS_PER_ROTATION).any(|_| mine_beside_flood(&mut node, &deposit));
    assert!(is_mined, "no block has the deposit");
}

/// The flood takes the capacity that each block frees before the deposit is offered again, and also
/// competes for the reservations. A censor displaces each block that has the deposit.
#[test]
fn transfer_enters_a_full_mempool_and_is_then_in_every_block() {
    for (sender, origin) in [(0, Origin::Peer), (1, Origin::Client)] {
        let mut node = create_node(Limits { mempool_bytes: 75_000, ..Limits::default() });
        let deposit = node.sign_transfer(sender, 0, 2, 1);
        let mut run_round = |is_offered: bool| {
            submit_next_transfers(&mut node, FLOODERS);
            submit_next_transfers(&mut node, CONTENDERS);
            let is_admitted =
                is_offered && node.submit_batch(std::slice::from_ref(&deposit), origin)[0].is_ok();
            (is_admitted, mine_beside_flood(&mut node, &deposit))
        };
        assert!((0..3000).any(|_| run_round(true).0), "sender {sender} is never admitted");
        let inclusions = Vec::from_iter((0..3 * BLOCKS_PER_ROTATION).map(|_| run_round(false).1));
        assert!(inclusions[2 * BLOCKS_PER_ROTATION..].iter().all(|it| *it), "{inclusions:?}");
    }
}

#[test]
fn next_transfer_of_a_client_is_relayed_again_before_a_flood_of_a_better_rank() {
    let mut node = create_node(Limits::default());
    renew_flood(&mut node);
    let deposit = node.sign_transfer(1, 0, 2, 1);
    node.submit(&deposit).unwrap();
    assert_eq!(node.mempool.collect_pending_transactions(1), [deposit]);
}
