//! Valid evidence of any size neither exceeds a frame nor blocks other evidence. Rules L14 and S3.

use pawl_certificate::{Checkpoint, DoubleSignEvidence, Hash, StakeUpdate, StakeUpdateKind};
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_engine::*;
use pawl_signer::SecretKey;

use crate::network::*;

/// Returns evidence against `key`, whose checkpoints each have `update_count` stake updates.
pub fn create_evidence(
    network: &Network,
    key: &impl SecretKey,
    update_count: usize,
) -> Transaction {
    let chain_id = network.genesis.compute_chain_id();
    let public_key = key.get_public_key();
    let stake_updates =
        vec![StakeUpdate { public_key, kind: StakeUpdateKind::Resume }; update_count];
    let genesis = Checkpoint::create_genesis(chain_id, Hash::ZERO);
    let first = Checkpoint { version: 3, height: 1, stake_updates, ..genesis };
    let second = Checkpoint { round: 1, ..first.clone() };
    let [first_signature, second_signature] =
        [&first, &second].map(|it| key.sign_message(&it.compute_hash().0));
    let evidence =
        DoubleSignEvidence { public_key, first, first_signature, second, second_signature };
    AccountKey::derive_test_key(0).sign_transaction(
        &chain_id,
        0,
        Action::SubmitEvidence(evidence.into()),
    )
}

/// Returns a network whose node 1, which does not mine, has only the scripted peer.
fn create_network() -> Network {
    let mut network = Network::new(2);
    network.run_for(6.0);
    network.partition_index = 1;
    network.attach_peer(1, network.create_hello());
    network
}

#[test]
fn oversized_evidence_is_refused_and_other_evidence_for_its_key_is_admitted() {
    let mut network = create_network();
    for (update_count, expected_count) in [(22_000, 0), (50, 0), (16, 1)] {
        let evidence = create_evidence(&network, &get_signing_key(), update_count);
        network.send_message(1, DagMessage::Transactions(vec![evidence]).into());
        network.run_for(0.2);
        assert_eq!(network.get_status(1).pending_transaction_count, expected_count);
        assert_eq!(network.disconnect_reason, None);
    }
}

#[test]
fn oversized_evidence_is_valid_in_a_block_and_is_not_relayed_from_it() {
    let mut network = create_network();
    let evidence = create_evidence(&network, &get_signing_key(), 50);
    let block = create_block(network.engines[1].get_dag().get_tip(), &[], vec![evidence.clone()]);
    network.send_message(1, create_announcement(&block));
    network.answer_request(1, Response::Transactions(block.transactions.clone()));
    assert_eq!(network.engines[1].get_dag().get_tip(), get_block_id(&block));

    let request = Request::Transactions { short_ids: vec![evidence.get_short_id(); 1024] };
    network.send_message(1, DagMessage::Request { id: 0, request }.into());
    let response_length = network.scripted_inbox.iter().find_map(|message| match message {
        Message::Chain(DagMessage::Response {
            response: Response::Transactions(transactions),
            ..
        }) => Some(transactions.len()),
        _ => None,
    });
    assert_eq!(response_length, Some(0));
}
