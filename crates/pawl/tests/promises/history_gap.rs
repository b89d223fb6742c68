//! The answers of a node whose operator has accepted a gap in its history.

use std::time::Duration;

use pawl_api::{ErrorCode, TransactionStatus, methods::*};
use pawl_certificate::Hash;
use pawl_client::{Client, ClientError};
use pawl_node::config::HistoryConfig;
use serde_json::{Value, from_value, json};

use crate::network::{Network, TERM_LENGTH, create_transfer, wait_until};

/// Returns the result, or the error code.
async fn call_method<M: Method>(client: &Client, parameters: Value) -> Result<Value, i32> {
    match client.call(from_value::<M>(parameters).unwrap()).await {
        Err(ClientError::Rpc(error)) => Err(error.code),
        result => Ok(json!(result.unwrap())),
    }
}

/// A final transfer, the height of its checkpoint, and that checkpoint's pivot block.
struct FinalTransfer {
    hash: Hash,
    height: u64,
    pivot_hash: Hash,
    pivot_height: u64,
}

async fn finalize_transfer(network: &Network, nonce: u64) -> FinalTransfer {
    let hash = network.send_action(0, nonce, create_transfer(1, 1)).await;
    network.wait_for_transaction(0, hash, TransactionStatus::Final).await;
    let checkpoint =
        network.clients[0].get_deposit_proof(hash).await.unwrap().certificate.checkpoint;
    let (pivot_hash, pivot_height) = (checkpoint.pivot_hash, checkpoint.pivot_height);
    FinalTransfer { hash, height: checkpoint.height, pivot_hash, pivot_height }
}

async fn query_transfer(client: &Client, transfer: &FinalTransfer) -> Vec<Result<Value, i32>> {
    let FinalTransfer { hash, height, pivot_hash, pivot_height } = transfer;
    let by_hash = json!({"transaction_hash": hash});
    vec![
        call_method::<GetTransaction>(client, by_hash.clone()).await,
        call_method::<GetTransactionContent>(client, by_hash.clone()).await,
        call_method::<GetDepositProof>(client, by_hash).await,
        call_method::<GetReceipts>(client, json!({"height": height})).await,
        call_method::<GetCertificates>(client, json!({"height": height, "limit": 1})).await,
        call_method::<GetBlock>(client, json!({"block": pivot_hash})).await,
        call_method::<GetHeaders>(client, json!({"height": pivot_height, "limit": 1})).await,
    ]
}

async fn restart_with_retention(network: &mut Network, index: usize, retention_s: Option<u64>) {
    network.kill_nodes([index]);
    let history = retention_s
        .map(|it| HistoryConfig { retention: Duration::from_secs(it), require_archive: false });
    network.edit_config(index, |config| config.history = history);
    network.start_nodes([index]).await;
}

#[tokio::test]
async fn node_with_a_gap_serves_both_sides_and_refuses_what_touches_the_gap() {
    const CENTURY_S: Option<u64> = Some(36_525 * 24 * 3600);
    let mut network = Network::create_with(2, 1, |parameters| {
        (parameters.is_test_network, parameters.confirmation_delay_ms) = (true, 500);
    });
    network.edit_config(1, |config| config.miner = None);
    network.start_nodes(0..2).await;
    let (client, earlier) = (network.clients[1].clone(), finalize_transfer(&network, 0).await);
    network.wait_for_height([1], earlier.height).await;
    let expected = query_transfer(&client, &earlier).await;
    assert!(expected.iter().all(Result::is_ok), "{expected:?}");
    network.kill_nodes([1]);
    let lost = finalize_transfer(&network, 1).await;
    restart_with_retention(&mut network, 0, Some(1)).await;
    wait_until("node 0 has pruned the transfer", async || {
        network.get_status(0).await.first_retained_height > lost.height
    })
    .await;
    restart_with_retention(&mut network, 0, CENTURY_S).await;

    network.start_nodes([1]).await;
    wait_until("node 1 names the remedy", async || {
        network.get_status(1).await.reason.contains("accept a gap")
    })
    .await;
    restart_with_retention(&mut network, 1, CENTURY_S).await;
    wait_until("node 1 is current", async || network.get_status(1).await.is_current()).await;
    restart_with_retention(&mut network, 1, None).await;
    let later = finalize_transfer(&network, 2).await;
    network.wait_for_height([1], later.height).await;

    let pruned = Err(ErrorCode::Pruned as i32);
    assert_eq!(query_transfer(&client, &earlier).await, expected);
    assert_eq!(query_transfer(&client, &lost).await, vec![pruned.clone(); expected.len()]);
    let expected = query_transfer(&network.clients[0], &later).await;
    assert_eq!(query_transfer(&client, &later).await, expected);
    let page = call_method::<GetDeposits>(&client, json!({})).await.unwrap();
    assert_eq!(page["deposits"].as_array().unwrap().len(), 1);
    assert_eq!(page["deposits"][0]["transaction_hash"], json!(earlier.hash));
    let proof =
        json!({"transaction_hash": earlier.hash, "trusted_term": later.height / TERM_LENGTH});
    let search = json!({"address": page["deposits"][0]["recipient"], "height": lost.height});
    let actual = [
        call_method::<GetDeposits>(&client, json!({"cursor": page["next_cursor"]})).await,
        call_method::<GetDepositProof>(&client, proof).await,
        call_method::<FindDeposits>(&client, search).await,
        call_method::<GetCheckpoints>(&client, json!({"height": lost.height})).await,
        call_method::<GetCertificates>(&client, json!({"height": earlier.height})).await,
        call_method::<GetHeaders>(&client, json!({"height": earlier.pivot_height})).await,
        call_method::<GetDag>(
            &client,
            json!({"height": earlier.pivot_height, "limit": 1000, "allow_stale": true}),
        )
        .await,
    ];
    assert!(actual.iter().all(|result| *result == pruned), "{actual:?}");

    let mut certificates =
        client.subscribe(SubscribeCertificates { height: Some(1) }).await.unwrap();
    let mut height = 1;
    while let Ok(certificate) = certificates.receive_item().await {
        assert_eq!(certificate.checkpoint.height, height);
        height += 1;
    }
    assert!((earlier.height + 1..=lost.height).contains(&height), "height: {height}");
    let result = client.subscribe(SubscribeCertificates { height: Some(height) }).await;
    assert!(result.is_err_and(|error| error.has_code(ErrorCode::Pruned)));
}
