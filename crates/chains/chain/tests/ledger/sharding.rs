//! Miners whose blocks take time to spread select few of the same transfers (rule L16).

use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::Duration,
};

use pawl_certificate::*;
use pawl_chain::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::node::*;

const STEP: Duration = Duration::from_millis(10);
const TRANSFERS_PER_STEP: usize = 3;
const SENDER_COUNT: usize = 1000;

struct Outcome {
    /// The mean number of blocks that have a transfer.
    copy_count: f64,
    /// The longest time for which a block has left out a transfer that no block had.
    max_deferral: Duration,
}

/// Mines for `seconds`, and measures the second half. One node stands for all miners: each has every
/// transfer at once, and a block after `latency`.
fn run_miners(blocks_per_second: f64, latency: Duration, seconds: u32) -> Outcome {
    let (mut node, mut rng) = (Node::new(Limits::default()), ChaCha8Rng::seed_from_u64(1));
    let (example, mut nonces) =
        (node.sign_transfer(0, 0, 1, 0).get_body().clone(), [0; SENDER_COUNT]);
    let (mut blocks_in_flight, mut arrival_times) = (VecDeque::new(), HashMap::new());
    let (mut waits, mut copy_count, mut max_deferral) = (Vec::new(), 0, Duration::ZERO);
    for step in 0..100 * seconds {
        let now = STEP * step;
        node.dag.advance_clock(now).unwrap();
        while let Some((_, template, body)) = blocks_in_flight
            .pop_front_if(|it: &mut (Duration, dag::BlockTemplate, Vec<Transaction>)| it.0 <= now)
        {
            node.insert_block(template.parent.hash, &template.references, &body);
        }
        node.update();
        for _ in 0..TRANSFERS_PER_STEP {
            let index = (SENDER_COUNT as f64).powf(rng.random()) as usize - 1;
            let (sender, nonce) = (Address(hash_value("sender", &(index as u64)).0), nonces[index]);
            nonces[index] += 1;
            let transfer =
                Transaction::new(TransactionBody { sender, nonce, ..example.clone() }, [0; 64]);
            arrival_times.insert(transfer.get_hash(), now);
            node.observe_body(&[transfer]);
        }
        if rng.random_bool(blocks_per_second * STEP.as_secs_f64()) {
            let template = node.dag.create_template().unwrap();
            let body = node.select_transactions(&template);
            copy_count += body.len();
            waits.extend(
                body.iter().filter_map(|it| Some(now - arrival_times.remove(&it.get_hash())?)),
            );
            max_deferral =
                arrival_times.values().map(|time| now - *time).fold(max_deferral, Duration::max);
            blocks_in_flight.push_back((now + latency, template, body));
        }
        if step == 50 * seconds {
            (waits, copy_count) = (Vec::new(), 0);
        }
    }
    waits.sort_unstable();
    let (copy_count, p99_wait) =
        (copy_count as f64 / waits.len() as f64, waits[waits.len() * 99 / 100]);
    println!(
        "{blocks_per_second} blocks/s, {latency:?}: {copy_count:.2} copies, p99 wait {p99_wait:?}"
    );
    Outcome { copy_count, max_deferral }
}

#[test]
fn calm_miners_defer_no_transfer() {
    assert_eq!(run_miners(2.0, Duration::from_millis(200), 120).max_deferral, Duration::ZERO);
}

/// Without sharding, a transfer is in 11 blocks.
#[test]
fn concurrent_miners_repeat_few_transfers_and_defer_none_for_long() {
    let Outcome { copy_count, max_deferral } = run_miners(20.0, Duration::from_millis(500), 20);
    assert!(copy_count < 2.5, "a transfer is in {copy_count} blocks");
    assert!(max_deferral <= Duration::from_millis(4100), "{max_deferral:?}");
}

/// A censor mines 50 empty blocks a second, four for each height.
#[test]
fn empty_blocks_do_not_narrow_the_shard_of_an_honest_block() {
    let mut node = Node::new(Limits::default());
    for step in 0..40 {
        node.dag.advance_clock(8 * STEP * step).unwrap();
        let parent = node.dag.get_tip().hash;
        (0..4).for_each(|_| _ = node.insert_block(parent, &[], &[]));
    }
    node.update();
    let example = node.sign_transfer(0, 0, 1, 0).get_body().clone();
    let transfers = Vec::from_iter((0..100_u32).map(|index| {
        let sender = Address(hash_value("sender", &index).0);
        Transaction::new(TransactionBody { sender, ..example.clone() }, [0; 64])
    }));
    node.observe_body(&transfers);
    let template = node.dag.create_template().unwrap();
    assert_eq!(node.select_transactions(&template).len(), transfers.len());
}

/// Returns the mean number of blocks that have a transfer, when ten miners find 10 blocks a second that
/// spread in 0.8 s. Each miner has every transfer at once, and its own blocks.
fn count_copies(has_constant_tags: bool) -> f64 {
    let mut nodes = [(); 10].map(|()| Node::new(Limits::default()));
    let (mut rng, mut blocks_in_flight) = (ChaCha8Rng::seed_from_u64(1), VecDeque::new());
    let example = nodes[0].sign_transfer(0, 0, 1, 0).get_body().clone();
    let (mut hashes, mut copy_count) = (HashSet::new(), 0);
    for step in 0..800_u32 {
        let now = 5 * STEP * step;
        let transfers = Vec::from_iter((0..20_u32).map(|index| {
            let sender = Address(hash_value("sender", &(step, index)).0);
            Transaction::new(TransactionBody { sender, ..example.clone() }, [0; 64])
        }));
        let arrived = blocks_in_flight.pop_front_if(|it: &mut (Duration, Block)| it.0 <= now);
        for node in &mut nodes {
            node.dag.advance_clock(now).unwrap();
            if let Some((_, block)) = &arrived {
                node.dag.insert_block(block).unwrap().unwrap();
            }
            node.update();
            node.observe_body(&transfers);
        }
        if rng.random_bool(0.5) {
            let index = rng.random_range(0..nodes.len());
            let miner_tag = if has_constant_tags { index as u32 } else { rng.random() };
            let block = nodes[index].mine_block(miner_tag);
            // The second half is measured.
            for transaction in &block.transactions {
                hashes.insert(transaction.get_hash());
                copy_count += usize::from(step >= 400);
            }
            blocks_in_flight.push_back((now + Duration::from_millis(800), block));
        }
    }
    assert!(hashes.len() >= 20 * 700, "only {} transfers were mined", hashes.len());
    copy_count as f64 / f64::from(20 * 400)
}

#[test]
fn miners_with_constant_tags_repeat_less_than_anonymous_ones() {
    let (constant_count, anonymous_count) = (count_copies(true), count_copies(false));
    println!("{constant_count:.2} copies with constant tags, and {anonymous_count:.2} without");
    assert!(constant_count < 0.8 * anonymous_count);
}

const BLOCK_LENGTH: usize = 2000;

/// 100 senders have ten blocks of transfers that are `age_s` old, and two miners each select a block on the same
/// tip. Returns the number of distinct transfers in those.
fn count_distinct_transfers(age_s: u32) -> usize {
    let mut genesis = create_genesis();
    genesis.parameters.limits.max_block_transaction_bytes = 151 * BLOCK_LENGTH as u32;
    let mut node = Node::from_genesis(genesis, Limits::default());
    let example = node.sign_transfer(0, 0, 1, 0).get_body().clone();
    for step in 0..60 + 10 * age_s {
        node.dag.advance_clock(10 * STEP * step).unwrap();
        if step == 60 {
            for index in 0..100_u32 {
                let sender = Address(hash_value("sender", &index).0);
                let create_body = |nonce| TransactionBody { sender, nonce, ..example.clone() };
                let transfers = (0..200).map(|nonce| Transaction::new(create_body(nonce), [0; 64]));
                node.observe_body(&Vec::from_iter(transfers));
            }
        }
        // Each height has five concurrent blocks.
        if step % 5 == 0 {
            let template = node.dag.create_template().unwrap();
            for _ in 0..5 {
                node.insert_block(template.parent.hash, &template.references, &[]);
            }
        }
        node.update();
    }
    let template = node.dag.create_template().unwrap();
    let mut hashes = HashSet::new();
    for miner_tag in [0, u32::MAX / 2] {
        let miner = mempool::MinerIdentity { miner_tag, seed: miner_tag.into() };
        let plan = mempool::BlockPlan::new(&node.dag, &template, miner, usize::MAX).unwrap();
        let body = node.mempool.select_transactions(&node.dag, &mut node.ledger, &plan).unwrap();
        assert_eq!(body.len(), BLOCK_LENGTH);
        hashes.extend(body.iter().map(Transaction::get_hash));
    }
    hashes.len()
}

#[test]
fn concurrent_full_blocks_repeat_few_overdue_transfers() {
    let distinct_count = count_distinct_transfers(9);
    assert!(distinct_count > 3 * BLOCK_LENGTH / 2, "{distinct_count} transfers are distinct");
}

#[test]
fn stale_transfers_have_their_rank_in_every_shard() {
    assert_eq!(count_distinct_transfers(32), BLOCK_LENGTH);
}
