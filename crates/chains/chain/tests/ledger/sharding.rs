//! Miners whose blocks take time to spread select few of the same transfers (rule L16).

use std::{
    collections::{HashMap, VecDeque},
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
