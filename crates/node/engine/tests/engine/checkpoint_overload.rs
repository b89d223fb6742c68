//! A node must refuse transfers beyond the capacity of the checkpoints, also with an idle CPU (rule S19).

use std::{ops::Range, time::Duration};

use pawl_chain::{AccountKey, ledger::StateView};

use crate::network::*;

const DELAY_MS: u64 = 2000;

struct LoadResult {
    refused_count: usize,
    max_lag: Duration,
}

/// Offers `rate` transfers a second for 150 s. A checkpoint holds 4,096, and the frames of the two signers take 1 s.
/// The signers are partitioned during the seconds `partition`.
fn offer_transfers(rate: u64, delay_ms: u64, partition: Range<u64>) -> LoadResult {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.confirmation_delay_ms = delay_ms;
    network.genesis.parameters.limits.max_checkpoint_transactions = 4096;
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(2);
    network.signer_count = 2;
    network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    network.add_node(|config| config.hash_rate = 0.0);
    network.run_for(5.0);
    network.link_delay = Duration::from_secs(1);
    network.run_for((delay_ms - DELAY_MS) as f64 / 1000.0 * 1.5);
    let (mut nonce, mut refused_count, mut max_lag_ms) = (0, 0, 0);
    for step in 0..1500 {
        network.drops_frames = partition.contains(&(step / 10));
        let batch =
            Vec::from_iter((nonce..nonce + rate / 10).map(|it| network.create_transfer(it, 1)));
        let results = network.engines[0].submit_transactions(network.now, &batch).unwrap();
        let accepted_count = results.iter().take_while(|it| it.is_ok()).count();
        nonce += accepted_count as u64;
        refused_count += batch.len() - accepted_count;
        network.run_for(0.1);
        max_lag_ms = max_lag_ms.max(network.get_status(0).finality_lag_ms);
    }
    network.run_for(40.0 + delay_ms as f64 / 1000.0);
    let sender = AccountKey::derive_test_key(0).get_address();
    let account = network.engines[0].get_ledger().get_account(&sender, StateView::Final).unwrap();
    assert_eq!(
        account.nonce, nonce,
        "acknowledged transfers are not final 40 s after the load and the delay"
    );
    LoadResult { refused_count, max_lag: Duration::from_millis(max_lag_ms) }
}

#[test]
fn load_above_the_capacity_of_checkpoints_is_refused_and_the_lag_is_bounded() {
    let LoadResult { refused_count, max_lag } = offer_transfers(2000, DELAY_MS, 0..0);
    assert!(refused_count > 0);
    assert!(max_lag < Duration::from_secs(60), "finality lags by {max_lag:?}");
}

#[test]
fn load_below_the_capacity_of_checkpoints_is_accepted() {
    assert_eq!(offer_transfers(600, DELAY_MS, 0..0).refused_count, 0);
}

#[test]
fn backlog_of_a_pause_causes_no_refusal_of_a_load_below_the_capacity() {
    assert_eq!(offer_transfers(400, DELAY_MS, 20..80).refused_count, 0);
}

#[test]
fn overload_is_refused_before_its_blocks_reach_the_checkpoints() {
    let LoadResult { max_lag, .. } = offer_transfers(2000, 60_000, 0..0);
    assert!(max_lag < Duration::from_secs(30), "finality lags by {max_lag:?}");
}
