//! Peers that announce a deposit's batch and never send it must not keep it from the miner (rule S3).

use std::time::Duration;

use pawl_certificate::Amount;
use pawl_chain::{
    AccountKey, Action, GenesisAccount, batch::EncodedTransactions, ledger::StateView,
};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const STEP_SECONDS: f64 = 0.02;
const DEPOSIT_STEP_INDEX: u64 = 200;
/// 300 a second, at which nodes only announce batches.
const TRANSFERS_PER_STEP: u64 = 6;

/// Returns the time in which a deposit becomes final, within 60 s, at a delay of 2 s.
///
/// Node 0 signs, and gets the deposit from a peer. Node 1 mines. With `has_claims`, one unstaked link at a
/// time announces the deposit's batch to the miner, and is replaced once the miner has requested it.
fn measure_deposit_wait(has_claims: bool) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    let sender = AccountKey::derive_test_key(50);
    let (recipient, balance) = (sender.get_address(), Amount(1 << 20));
    network.genesis.accounts.push(GenesisAccount { address: recipient, balance });
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    network.run_for(5.0);
    let mut peers = RawPeers::new(&mut network);
    let [entry_link, mut link] = [0, 1].map(|index| peers.open_link(&mut network, index, None));
    let (chain_id, deposit) = (network.genesis.compute_chain_id(), network.create_transfer(0, 1));
    let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
    let (depositor, mut submitted_at) = (AccountKey::derive_test_key(0).get_address(), None);
    let mut reference = None;
    for step_index in 0..DEPOSIT_STEP_INDEX + 3000 {
        let nonces = step_index * TRANSFERS_PER_STEP..(step_index + 1) * TRANSFERS_PER_STEP;
        let mut transfers =
            Vec::from_iter(nonces.map(|it| sender.sign_transaction(&chain_id, it, action.clone())));
        if step_index == DEPOSIT_STEP_INDEX {
            transfers.push(deposit.clone());
            submitted_at = Some(network.now);
            reference = Some(EncodedTransactions::new(&transfers).compute_reference());
        }
        entry_link.send_message(&mut network, DagMessage::push_transactions(&transfers));
        if has_claims && let Some(reference) = reference {
            let claim = DagMessage::BatchReferences(vec![reference]);
            link.send_message(&mut network, claim);
        }
        for (source, message) in collect_messages(&mut network, STEP_SECONDS) {
            if source == link
                && matches!(
                    message,
                    Message::Chain(DagMessage::Request { request: Request::Batches { .. }, .. })
                )
            {
                link = peers.open_link(&mut network, 1, None);
            }
        }
        let ledger = network.engines[0].get_ledger();
        if ledger.get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return Some(network.now - submitted_at.unwrap());
        }
    }
    None
}

#[test]
fn deposit_in_an_announced_batch_becomes_final() {
    assert!(measure_deposit_wait(false).is_some());
}

#[test]
fn deposit_becomes_final_while_new_links_announce_its_batch() {
    assert!(measure_deposit_wait(true).is_some());
}
