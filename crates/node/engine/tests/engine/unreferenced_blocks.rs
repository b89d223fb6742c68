//! A censor that uses up an honest miner's limit on referenced transactions (rule W11) must not keep a
//! deposit from finality. No honest block then references another, so only the mempool holds the deposit (I1).

use std::{mem, time::Duration};

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// The censor's accounts, whose next four transfers each outrank the deposit (L14).
const SENDERS: std::ops::Range<u64> = 100..110;
/// Together they hold seven eighths of `max_epoch_transactions`.
const DEAD_BLOCK_COUNT: usize = 448;
const DEAD_BODY_LENGTH: usize = 32;

fn sign_batch(network: &Network, nonce: u64) -> Vec<Transaction> {
    let (chain_id, keys) =
        (network.genesis.compute_chain_id(), SENDERS.map(AccountKey::derive_test_key));
    Vec::from_iter(keys.map(|key| {
        let (recipient, memo) = (key.get_address(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), memo };
        key.sign_transaction(&chain_id, nonce, action)
    }))
}

fn submit_transfers(network: &mut Network, transfers: &[Transaction]) {
    let results = network.engines[1].submit_transactions(network.now, transfers);
    assert!(results.unwrap().iter().all(Result::is_ok));
}

/// Returns the time in which a deposit becomes final, within 240 s, at a delay of 60 s.
///
/// Node 0 signs, and node 1 mines 30% of the blocks. The censor answers each of them with two, which have one
/// batch of its transfers each, and keeps `batch_count` more pending: four fill 70% of a body. With every fourth
/// pair, it publishes a side block that references `dead_block_count` dead blocks. The limits on bodies and epochs are
/// the least that are valid.
fn measure_deposit_wait(dead_block_count: usize, batch_count: u64) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    let mut parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    parameters.confirmation_delay_ms = 60_000;
    parameters.limits.max_epoch_transactions = 1 << 14;
    parameters.limits.max_block_transaction_bytes = 8192;
    (network.genesis.parameters, network.link_delay) = (parameters, Duration::from_millis(50));
    for address in SENDERS.map(|it| AccountKey::derive_test_key(it).get_address()) {
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(1 << 40) });
    }
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 0.6 * DIFFICULTY as f64);
    // The censor mines its dead blocks in this time.
    network.run_for(330.0);
    let mut peers = RawPeers::new(&mut network);
    let link = peers.open_link(&mut network, 0, None);
    let body = vec![sign_batch(&network, 1 << 40).remove(0); DEAD_BODY_LENGTH];
    let mut dead = BlockId { height: 0, hash: network.genesis.compute_chain_id() };
    let mut dead_blocks = Vec::new();
    for _ in 0..dead_block_count {
        dead_blocks.push(create_block(dead, &[], body.clone()));
        dead = get_block_id(dead_blocks.last().unwrap());
    }
    let (mut parent, start) = (network.engines[0].get_dag().get_tip(), network.now);
    let (depositor, mut submitted_at) = (AccountKey::derive_test_key(0).get_address(), None);
    let (mut mined_count, mut pending_count, mut including_count) = (0, 0, 0);
    network.events.clear();
    while network.now < start + Duration::from_secs(270) {
        link.send_message(&mut network, LinkMessage::Ping);
        collect_messages(&mut network, 0.02);
        let engine = &network.engines[0];
        if engine.get_ledger().get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return Some(network.now - submitted_at.unwrap());
        }
        if engine.get_certificates().get_newest().required_block.is_some() {
            continue;
        }
        for (_, event) in mem::take(&mut network.events) {
            let Event::BlockMined { hash, .. } = event else { continue };
            let body = network.engines[1].get_dag().get_transactions(&hash).unwrap().unwrap();
            including_count += usize::from(body.contains(&network.create_transfer(0, 1)));
            let fork = parent;
            for _ in 0..2 {
                let block = create_block(parent, &[], sign_batch(&network, mined_count));
                (parent, mined_count) = (get_block_id(&block), mined_count + 1);
                publish_epoch(&mut network, link, &[block]);
            }
            // An honest block with transactions and without the dead blocks would be referenced.
            let end = mined_count + if mined_count > 16 { batch_count } else { 0 };
            for nonce in mem::replace(&mut pending_count, end).max(mined_count)..end {
                let batch = sign_batch(&network, nonce);
                submit_transfers(&mut network, &batch);
            }
            if mined_count % 8 == 2 {
                let side_block = create_block(fork, &[dead.hash], Vec::new());
                // Dead blocks delay the next offer of their link (rule S7).
                let link = peers.open_link(&mut network, 0, None);
                publish_epoch(&mut network, link, &[&dead_blocks[..], &[side_block]].concat());
                link.close(&mut network);
            }
        }
        if submitted_at.is_none() && network.now >= start + Duration::from_secs(30) {
            let deposit = network.create_transfer(0, 1);
            submit_transfers(&mut network, &[deposit]);
            submitted_at = Some(network.now);
        }
    }
    assert!(including_count > 100, "only {including_count} honest blocks include the deposit");
    None
}

#[test]
fn deposit_becomes_final_under_a_censor_with_fewer_dead_blocks_or_a_smaller_flood() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 2).is_some());
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT / 2, 4).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_that_uses_up_the_limit_on_references() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4).is_some());
}
