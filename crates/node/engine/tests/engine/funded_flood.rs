//! Transfers that a pending transfer funds fill the honest blocks, and are no evidence (rule I1).

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::network::*;

/// The attacker's accounts, in the order of their rank (L14).
const FUNDER: u64 = 10;
const FLOODER: u64 = 11;
const POOR: u64 = 12;
/// The transfers that fit a body of 8 KiB.
const BLOCK_CAPACITY: u64 = 54;
/// More than the balance of `FLOODER`.
const FUNDING: u64 = 1 << 25;

pub fn create_transfer(
    network: &Network,
    [from, to]: [u64; 2],
    nonce: u64,
    amount: u64,
) -> Transaction {
    let recipient = AccountKey::derive_test_key(to).get_address();
    let action = Action::Transfer { recipient, amount: Amount(amount), memo: String::new() };
    AccountKey::derive_test_key(from).sign_transaction(
        &network.genesis.compute_chain_id(),
        nonce,
        action,
    )
}

fn get_nonce(network: &Network, account: u64) -> u64 {
    let address = AccountKey::derive_test_key(account).get_address();
    network.engines[0].get_ledger().get_account(&address, StateView::Latest).unwrap().nonce
}

/// Submits one body: the funding, its return, and transfers that wait behind that.
fn submit_body(network: &mut Network, index: u64) {
    let first_nonce = index * (BLOCK_CAPACITY - 1);
    let mut body = vec![
        create_transfer(network, [FUNDER, FLOODER], index, FUNDING),
        create_transfer(network, [FLOODER, FUNDER], first_nonce, FUNDING),
    ];
    body.extend(
        (1..BLOCK_CAPACITY - 1)
            .map(|it| create_transfer(network, [FLOODER, FUNDER], first_nonce + it, 1)),
    );
    let results = network.engines[0].submit_transactions(network.now, &body).unwrap();
    assert!(results.iter().all(Result::is_ok), "body {index}: {results:?}");
}

/// The attacker's only block names a transfer of `POOR` before its earlier nonce.
#[test]
fn one_block_and_a_flood_of_funded_transfers_start_no_defense() {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    network.genesis.parameters.limits.max_block_transaction_bytes = 8192;
    for (account, balance) in [(FUNDER, FUNDING), (FLOODER, 1 << 24), (POOR, 1)] {
        let address = AccountKey::derive_test_key(account).get_address();
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(balance) });
    }
    network.add_node(|_| {});
    network.run_for(5.0);
    submit_body(&mut network, 0);
    let body = Vec::from([1, 0].map(|nonce| create_transfer(&network, [POOR, POOR], nonce, 1)));
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], body.clone());
    network.attach_peer(0, network.create_hello());
    network.send_message(0, DagMessage::push_transactions(&body).into());
    network.send_message(0, create_announcement(&block));
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&block));

    let (start, mut body_count) = (network.now, 1);
    while (network.now - start).as_secs() < 240 {
        // The next body is submitted as soon as a block has taken the last one.
        let deadline = network.engines[0].get_deadline();
        network.run_for(deadline.saturating_sub(network.now).as_secs_f64() + 1e-6);
        if get_nonce(&network, FUNDER) == body_count {
            submit_body(&mut network, body_count);
            body_count += 1;
        }
        let is_defending = network.get_status(0).is_defending;
        assert!(!is_defending, "defense started after {:?}", network.now - start);
    }
    assert!(body_count > 400, "the flood has filled only {body_count} blocks");
    assert_eq!(get_nonce(&network, POOR), 2);
}

/// Returns whether a transfer of `POOR` is final after 240 s, at a delay of 10 s. Each of `flooder_count` richer
/// accounts always has a pending transfer.
fn is_final_beside_flood(flooder_count: u64) -> bool {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    network.genesis.parameters.confirmation_delay_ms = 10_000;
    network.genesis.parameters.limits.max_block_transaction_bytes = 8192;
    let flooders = 100..100 + flooder_count;
    for (account, balance) in flooders.clone().map(|it| (it, FUNDING)).chain([(POOR, 1)]) {
        let address = AccountKey::derive_test_key(account).get_address();
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(balance) });
    }
    network.add_node(|_| {});
    network.run_for(5.0);
    let (start, mut transfers) = (network.now, vec![create_transfer(&network, [POOR; 2], 0, 1)]);
    let mut tip = None;
    while (network.now - start).as_secs() < 240 {
        let new_tip = network.engines[0].get_dag().get_tip();
        if tip.replace(new_tip) != Some(new_tip) {
            let create_next = |it| create_transfer(&network, [it; 2], get_nonce(&network, it), 1);
            transfers.extend(flooders.clone().map(create_next));
            let results = network.engines[0].submit_transactions(network.now, &transfers).unwrap();
            assert!(results.iter().all(Result::is_ok), "{results:?}");
            transfers.clear();
        }
        let deadline = network.engines[0].get_deadline();
        network.run_for(deadline.saturating_sub(network.now).as_secs_f64() + 1e-6);
    }
    let address = AccountKey::derive_test_key(POOR).get_address();
    network.engines[0].get_ledger().get_account(&address, StateView::Final).unwrap().nonce == 1
}

#[test]
fn transfer_becomes_final_beside_a_flood_that_leaves_capacity() {
    assert!(is_final_beside_flood(BLOCK_CAPACITY - 1));
}

#[test]
fn transfer_becomes_final_beside_a_flood_that_fills_every_block() {
    assert!(is_final_beside_flood(BLOCK_CAPACITY + 1), "the transfer is not final");
}
