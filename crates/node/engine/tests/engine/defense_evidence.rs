//! A minority miner that censors nothing and causes no reorg must not start defense (rules I1 to I4).

use std::time::Duration;

use pawl_certificate::{Amount, BlockId, hash_value};
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction};
use pawl_engine::*;
use pawl_signer::{BlsSecretKey, create_registration};

use crate::network::*;

const SIGNER_COUNT: usize = 4;
const TOTAL_BLOCK_RATE: f64 = 2.0;
/// The test accounts of the attacker. The first has the greater balance, and so the better rank (L14).
const FIRST_ACCOUNT: u64 = 10;
const SECOND_ACCOUNT: u64 = 11;

fn create_lock(network: &Network, account: u64, nonce: u64, key_index: u64) -> Transaction {
    let sender = AccountKey::derive_test_key(account);
    let key = BlsSecretKey::from_seed(&hash_value("pawl/test-key", &key_index).0);
    let registration = Box::new(create_registration(&key, &sender.get_address()));
    let action =
        Action::LockStake { amount: network.genesis.parameters.minimum_stake, registration };
    sender.sign_transaction(&network.genesis.compute_chain_id(), nonce, action)
}

/// Returns when defense starts under a miner with `hash_share`, unless that takes longer than `timeout`.
///
/// Each of its blocks is a side block in which two accounts lock stake for one new key. The next honest
/// block references it, so the first lock takes effect and the second is skipped. The second has nonce 0
/// in every block if `reuses_resource`, and is otherwise omitted.
fn find_defense_start(
    hash_share: f64,
    reuses_resource: bool,
    timeout: Duration,
) -> Option<Duration> {
    let mut network = Network::new(0);
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    network.genesis.stakes[0].amount = Amount(1 << 40);
    network.stake_keys(SIGNER_COUNT);
    network.signer_count = SIGNER_COUNT;
    for (account, balance) in [(FIRST_ACCOUNT, 1 << 32), (SECOND_ACCOUNT, 1 << 20)] {
        let address = AccountKey::derive_test_key(account).get_address();
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(balance) });
    }
    let honest_rate = TOTAL_BLOCK_RATE * (1.0 - hash_share) / SIGNER_COUNT as f64;
    for _ in 0..SIGNER_COUNT {
        network.add_node(|config| config.hash_rate = honest_rate * DIFFICULTY as f64);
    }
    network.run_for(10.0);

    for block_index in 0.. {
        // The fractional part keeps the blocks out of phase with the signers' updates.
        network.run_for(1.0 / (TOTAL_BLOCK_RATE * hash_share) + 0.137);
        if network.get_status(0).is_defending {
            return Some(network.now);
        }
        if network.now > timeout {
            break;
        }
        let mut transactions = vec![create_lock(&network, FIRST_ACCOUNT, block_index, block_index)];
        if reuses_resource {
            transactions.push(create_lock(&network, SECOND_ACCOUNT, 0, block_index));
        }
        let dag = network.engines[0].get_dag();
        let height = dag.get_tip().height - 5;
        let parent = BlockId { height, hash: dag.get_pivot_hash(height).unwrap().unwrap() };
        let block = create_block(parent, &[], transactions.clone());
        network.attach_peer(0, network.create_hello());
        network.send_message(0, DagMessage::push_transactions(&transactions).into());
        network.send_message(0, create_announcement(&block));
        let block_hash = get_block_id(&block).hash;
        assert!(network.engines[0].get_dag().get_arrival_index(&block_hash).unwrap().is_some());
        network.detach_peer(0);
    }
    None
}

#[test]
#[ignore = "the control of the next test; simulates 20 minutes with BLS signatures"]
fn side_blocks_without_a_reused_resource_start_no_defense() {
    assert_eq!(find_defense_start(0.05, false, Duration::from_secs(1200)), None);
}

#[test]
fn miner_with_5_percent_starts_no_defense_with_its_own_skipped_transactions() {
    assert_eq!(find_defense_start(0.05, true, Duration::from_secs(1200)), None);
}

#[test]
#[ignore = "simulates up to two hours with BLS signatures"]
fn miner_with_1_percent_starts_no_defense_with_its_own_skipped_transactions() {
    assert_eq!(find_defense_start(0.01, true, Duration::from_secs(7200)), None);
}
