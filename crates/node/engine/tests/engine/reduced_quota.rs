//! A censor's side blocks must not reduce the quota (rule L18) until a small flood fills every honest block.

use std::time::Duration;

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// The censor's accounts, whose next four transfers each outrank the deposit (L14).
const SENDERS: std::ops::Range<u64> = 100..140;
/// Fewer than an honest miner's limit on blocks that were dead on arrival (W11).
const DEAD_BLOCK_COUNT: usize = 500;
const PENDING_BATCH_COUNT: u64 = 3;

fn sign_batch(network: &Network, nonce: u64) -> Vec<Transaction> {
    let chain_id = network.genesis.compute_chain_id();
    let sign_transfer = |key: AccountKey| {
        let (recipient, amount) = (key.get_address(), Amount(1));
        key.sign_transaction(
            &chain_id,
            nonce,
            Action::Transfer { recipient, amount, memo: String::new() },
        )
    };
    SENDERS.map(AccountKey::derive_test_key).map(sign_transfer).collect()
}

/// Returns the time in which a deposit becomes final, within 600 s, at a delay of 60 s.
///
/// Node 0 signs, and mines 30% of the blocks. The censor displaces each of them on arrival, from a withheld
/// lead whose blocks have 40 transfers each. With `has_dead_blocks`, it first publishes one side block that
/// references 500 dead blocks of 40 skipped transfers, which gives honest blocks a quota of 32.
/// `max_epoch_transactions` is an eighth of the default, so the default takes 8 times as many transfers.
fn measure_deposit_wait(has_dead_blocks: bool) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    network.genesis.parameters.confirmation_delay_ms = 60_000;
    network.genesis.parameters.limits.max_epoch_transactions = 1 << 14;
    for address in SENDERS.map(|it| AccountKey::derive_test_key(it).get_address()) {
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(1 << 40) });
    }
    network.add_node(|config| config.hash_rate = 0.6 * DIFFICULTY as f64);
    // The censor mines its dead blocks and its lead in this time.
    network.run_for(400.0);
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, None);
    let mut parent = network.engines[0].get_dag().get_tip();
    let mut side_epoch = Vec::new();
    if has_dead_blocks {
        let (body, mut dead) = (
            sign_batch(&network, 1 << 40),
            BlockId { height: 0, hash: network.genesis.compute_chain_id() },
        );
        for _ in 0..DEAD_BLOCK_COUNT {
            side_epoch.push(create_block(dead, &[], body.clone()));
            dead = get_block_id(side_epoch.last().unwrap());
        }
        side_epoch.push(create_block(parent, &[dead.hash], Vec::new()));
    }
    let (mut mined_count, mut pending_count, mut submitted_at) = (0, 0, None);
    let (start, depositor) = (network.now, AccountKey::derive_test_key(0).get_address());
    while network.now < start + Duration::from_secs(600) {
        let engine = &network.engines[0];
        if engine.get_ledger().get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return Some(network.now - submitted_at.unwrap());
        }
        let is_defeated = engine.get_certificates().get_newest().required_block.is_some();
        while !is_defeated && (network.engines[0].get_dag().get_tip() != parent || mined_count < 2)
        {
            while pending_count <= mined_count + PENDING_BATCH_COUNT {
                let batch = sign_batch(&network, pending_count);
                let results = network.engines[0].submit_transactions(network.now, &batch);
                assert!(results.unwrap().iter().all(Result::is_ok));
                pending_count += 1;
            }
            let block = create_block(parent, &[], sign_batch(&network, mined_count));
            (parent, mined_count) = (get_block_id(&block), mined_count + 1);
            publish_epoch(&mut network, link, &[block]);
        }
        if submitted_at.is_none() {
            if has_dead_blocks {
                publish_epoch(&mut network, link, &side_epoch);
            }
            let deposit = network.create_transfer(0, 1);
            assert_eq!(
                network.engines[0].submit_transactions(network.now, &[deposit]),
                Ok(vec![Ok(())])
            );
            submitted_at = Some(network.now);
        }
        link.send_message(&mut network, LinkMessage::Ping);
        collect_messages(&mut network, 0.001);
    }
    assert!(mined_count < 840, "{mined_count} blocks exceed the censor's share");
    None
}

#[test]
fn deposit_becomes_final_under_a_censor_with_a_small_flood() {
    assert!(measure_deposit_wait(false).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_with_a_small_flood_and_a_reduced_quota() {
    assert!(measure_deposit_wait(true).is_some());
}
