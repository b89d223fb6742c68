//! Promises P1 to P5 and handoff, on `pawl node` processes that are observed only through the RPC.

mod history_gap;
mod network;
mod pruning;
mod recovery;

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use network::{CONFIRMATION_DELAY, Network, TERM_LENGTH, wait_until};
use pawl_api::{BlockSelector, ErrorCode, FinalityState, StateSelector, TransactionStatus};
use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Action};
use pawl_node::{
    config::{MinerConfig, SignerConfig},
    keystore::KdfCost,
    signer_files::{create_signer_files, write_private_file},
};
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};
use tokio::time::sleep;

/// Node 4 mines alone from genesis, much faster than the others, and spends the deposit again.
#[tokio::test]
async fn p1_p5_heavier_fork_reverts_nothing_and_its_miner_follows_the_checkpoint() {
    let mut network = Network::create(5, 4);
    let miner_config = network.isolate_node(4);
    network.edit_config(4, |config| config.miner = Some(MinerConfig { hash_rate: 20.0 * 1024.0 }));
    network.start_nodes(0..5).await;
    let deposit = network.send_action(0, 0, network::create_transfer(1, 1000)).await;
    let double_spend = network.send_action(4, 0, network::create_transfer(2, 1000)).await;
    wait_until("the double spend is mined", async || {
        network.get_status(4).await.pending_transaction_count == 0
    })
    .await;
    network.wait_for_transaction(0, deposit, TransactionStatus::Final).await;
    let before = network.get_status(0).await;
    wait_until("the fork is much heavier", async || {
        network.get_status(4).await.tip_height > network.get_status(0).await.tip_height + 100
    })
    .await;
    let fork_tip = network.get_status(4).await.tip_hash;

    network.kill_nodes([4]);
    network.edit_config(4, |config| *config = miner_config);
    network.start_nodes([4]).await;
    network.wait_for_height(0..5, network.get_status(0).await.checkpoint_height + 3).await;
    for client in &network.clients {
        let block =
            client.get_block(BlockSelector::PivotHeight(before.finalized_height)).await.unwrap();
        assert_eq!((block.hash, block.is_final), (before.finalized_hash, true));
        assert_eq!(client.get_transaction(deposit).await.unwrap().status, TransactionStatus::Final);
        assert!(client.get_deposit_proof(double_spend).await.is_err());
        assert!(
            !client
                .get_block(BlockSelector::Hash(fork_tip))
                .await
                .is_ok_and(|block| block.is_pivot)
        );
    }
}

#[tokio::test]
async fn p2_certificates_form_a_chain_that_an_outsider_can_check() {
    let mut network = Network::create(4, 4);
    network.start_nodes(0..4).await;
    let deposit = network.send_action(1, 0, network::create_transfer(1, 77)).await;
    network.wait_for_transaction(2, deposit, TransactionStatus::Final).await;
    network.wait_for_height([2], TERM_LENGTH + 2).await;
    let client = &network.clients[2];
    let mut parent_hash = None;
    for height in 1..=TERM_LENGTH + 2 {
        let certificate = client.get_certificate(height).await.unwrap();
        let committee = client.get_committee(height).await.unwrap();
        let seats =
            certificate.signers.iter().map(|index| committee.members[usize::from(index)].seats);
        assert!(seats.sum::<u32>() >= 201);
        assert!(parent_hash.is_none_or(|hash| hash == certificate.checkpoint.parent_hash));
        parent_hash = Some(certificate.checkpoint_hash);
        assert_eq!(network.verify_offline(&committee, &certificate), Some(0));
    }
    let mut proof = client.get_deposit_proof(deposit).await.unwrap();
    let committee = client.get_committee(proof.certificate.checkpoint.height).await.unwrap();
    network.kill_nodes(0..4);
    assert_eq!(network.verify_offline(&committee, &proof), Some(0));
    proof.receipt.amount = Amount(78);
    assert_eq!(network.verify_offline(&committee, &proof), Some(1));
}

#[tokio::test]
async fn p3_finality_waits_for_the_delay_and_pauses_without_a_quorum() {
    let mut network = Network::create(4, 4);
    network.start_nodes(0..4).await;
    network.wait_for_height(0..4, 1).await;
    let submitted_at = Instant::now();
    let first = network.send_action(0, 0, network::create_transfer(1, 1)).await;
    network.wait_for_transaction(0, first, TransactionStatus::Final).await;
    assert!(submitted_at.elapsed() >= CONFIRMATION_DELAY);

    network.kill_nodes([1, 2]);
    let second = network.send_action(0, 1, network::create_transfer(1, 2)).await;
    wait_until("finality is paused", async || {
        network.get_status(0).await.finality == FinalityState::Paused
    })
    .await;
    let paused = network.get_status(0).await;
    assert!(paused.reason.contains("quorum"), "{}", paused.reason);
    wait_until("mining continues", async || {
        network.get_status(0).await.tip_height > paused.tip_height + 4
    })
    .await;
    assert_eq!(network.get_status(0).await.checkpoint_height, paused.checkpoint_height);
    // 150 seats give no lease, so only the answers about final data remain.
    wait_until("the transfer is mined, and the lease has ended", async || {
        let status = network.get_status(0).await;
        status.is_partitioned && status.pending_transaction_count == 0
    })
    .await;
    let error = network.clients[0].get_transaction(second).await.unwrap_err();
    assert!(error.has_code(ErrorCode::Syncing), "{error}");
    let status = network.clients[0].get_transaction(first).await.unwrap().status;
    assert_eq!(status, TransactionStatus::Final);

    network.start_nodes([1, 2]).await;
    network.wait_for_transaction(0, second, TransactionStatus::Final).await;
}

/// The only signer holds every seat, so nothing but its guard keeps it from certifying a second chain.
#[tokio::test]
async fn p4_signer_that_lost_its_chain_does_not_sign_another() {
    let mut network = Network::create(2, 1);
    network.start_nodes(0..2).await;
    network.wait_for_height(0..2, 3).await;
    network.kill_nodes(0..2);
    fs::remove_dir_all(network.get_data_directory(0)).unwrap();
    network.start_nodes([0]).await;
    wait_until("the signer mines a new chain", async || network.get_status(0).await.tip_height > 0)
        .await;
    sleep(3 * CONFIRMATION_DELAY).await;
    assert_eq!(network.get_status(0).await.checkpoint_height, 0);

    network.start_nodes([1]).await;
    let before = network.get_status(1).await;
    network.wait_for_height(0..2, before.checkpoint_height + 3).await;
    let certificate = network.clients[0].get_certificate(before.checkpoint_height).await.unwrap();
    assert_eq!(certificate.checkpoint_hash, before.checkpoint_hash);
}

#[tokio::test]
async fn all_nodes_killed_at_once_keep_what_they_reported_and_acknowledged() {
    let mut network = Network::create(4, 4);
    network.start_nodes(0..4).await;
    let mut deposits = Vec::new();
    for round in 0..4 {
        network.wait_for_height(0..4, network.get_status(0).await.checkpoint_height + 1).await;
        sleep(Duration::from_millis(37 * round)).await;
        deposits.push(network.send_action(3, round, network::create_transfer(1, 5)).await);
        let before = network.get_status(0).await;
        network.kill_nodes(0..4);
        network.start_nodes([0]).await;
        let certificate =
            network.clients[0].get_certificate(before.checkpoint_height).await.unwrap();
        assert_eq!(certificate.checkpoint_hash, before.checkpoint_hash);
        network.start_nodes(1..4).await;
    }
    for deposit in deposits {
        network.wait_for_transaction(0, deposit, TransactionStatus::Final).await;
    }
}

#[tokio::test]
async fn newcomer_wins_seats_and_signs_a_leaver_is_repaid_and_an_empty_node_follows() {
    let mut network = Network::create_with(5, 3, |parameters| {
        (parameters.cohort_count, parameters.evidence_terms) = (2, 1);
        parameters.stake.lock_time_ms = 2000;
        parameters.is_test_network = true;
    });
    let key = Arc::new(BlsSecretKey::from_seed(&[9; 32]));
    let directory = network.get_data_directory(3).with_file_name("newcomer");
    fs::create_dir_all(&directory).unwrap();
    let (keystore_file, guard_directory) = (directory.join("key.json"), directory.join("guard"));
    create_signer_files(&key, "password", KdfCost::Trivial, &keystore_file, &guard_directory)
        .unwrap();
    write_private_file(&directory.join("password"), b"password").unwrap();
    let password_file = Some(directory.join("password"));
    let checkpoint_interval = None;
    let signer = SignerConfig {
        keystore_file: Some(keystore_file),
        password_file,
        guard_directory: Some(guard_directory),
        checkpoint_interval,
        ..SignerConfig::default()
    };
    network.edit_config(3, |config| config.signer = Some(signer));
    network.start_nodes(0..4).await;

    let owner = AccountKey::derive_test_key(0).get_address();
    let (public_key, registration) =
        (key.get_public_key(), Box::new(create_registration(&*key, &owner)));
    let client = network.clients[0].clone();
    let get_balance =
        async || client.get_account(owner, StateSelector::Finalized).await.unwrap().balance;
    wait_until("node 0 is current", async || network.get_status(0).await.is_current()).await;
    let initial_balance = get_balance().await;
    network
        .send_action(0, 0, Action::LockStake { amount: Amount(100_000_000_000), registration })
        .await;
    // With over a third of the seats, the newcomer is in every certificate.
    wait_until("the newcomer signs a certificate", async || {
        let height = network.get_status(0).await.checkpoint_height.max(1);
        let Ok(certificate) = client.get_certificate(height).await else { return false };
        let members = client.get_committee(height).await.unwrap().members;
        certificate.signers.iter().any(|index| members[usize::from(index)].public_key == public_key)
    })
    .await;
    assert_eq!(get_balance().await.0, initial_balance.0 - 100_000_000_000);

    network.send_action(0, 1, Action::UnlockStake { public_key }).await;
    wait_until("the leaver is repaid", async || get_balance().await == initial_balance).await;
    let status = network.get_status(0).await;
    let members = client.get_committee(status.checkpoint_height).await.unwrap().members;
    assert!(members.iter().all(|member| member.public_key != public_key));

    network.start_nodes([4]).await;
    network.wait_for_height([4], status.checkpoint_height).await;
    let certificate = network.clients[4].get_certificate(status.checkpoint_height).await.unwrap();
    assert_eq!(certificate.checkpoint_hash, status.checkpoint_hash);
}
