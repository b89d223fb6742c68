//! History is read from snapshots, off the event loop, and checked against its certificates.

use std::{sync::atomic::Ordering, time::Duration};

use pawl_api::{Cursor, ErrorCode, methods::*};
use pawl_store::{Batch, Table};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    node::{TestNode, create_receipt},
    transport::{create_call, post_json},
};

#[tokio::test]
async fn event_loop_reads_no_row_for_history_methods() {
    let node = TestNode::start().await;
    let transfers = [node.create_transfer(0, 1)];
    node.finalize_transactions(&transfers);
    (0..5).for_each(|_| drop(node.finalize_transactions(&[])));
    node.client.get_status().await.unwrap();
    let read_count = node.counters.event_loop_reads.load(Ordering::Relaxed);
    let by_height =
        ["Headers", "Dag", "Certificate", "Certificates", "Checkpoints", "Receipts", "Committee"];
    for (name, parameters) in
        by_height.map(|name| (name, json!({ "height": 1 }))).into_iter().chain([
            ("Block", json!({ "block": 1 })),
            ("StakeTable", json!({ "term": 0 })),
            ("Deposits", json!({})),
            ("DepositProof", json!({ "transaction_hash": transfers[0].get_hash() })),
        ])
    {
        let response = post_json(&node, create_call(&format!("pawl_get{name}"), parameters)).await;
        assert!(response.get("result").is_some(), "{name}: {response}");
        assert_eq!(node.counters.event_loop_reads.load(Ordering::Relaxed), read_count, "{name}");
    }
}

#[tokio::test]
async fn proofs_and_pages_of_a_large_checkpoint_read_only_their_chunks() {
    let node = TestNode::start().await;
    let transfers = Vec::from_iter((0..1100).map(|nonce| node.create_transfer(nonce, 1)));
    let certificate = node.finalize_transactions(&transfers);
    let hashes =
        Vec::from_iter(transfers[1024..].iter().step_by(3).map(|transfer| transfer.get_hash()));
    let proofs =
        futures::future::join_all(hashes.iter().map(|hash| node.client.get_deposit_proof(*hash)))
            .await;
    for (proof, hash) in proofs.into_iter().map(Result::unwrap).zip(&hashes) {
        assert_eq!((proof.verify_path(), proof.receipt.transaction_hash), (Ok(()), *hash));
    }
    let get_hashes = async |index| {
        let cursor = Some(Cursor::new(&node.chain_id, 1, &certificate.checkpoint_hash, index));
        let page = node
            .client
            .call(GetDeposits { cursor, addresses: None, limit: None, wait_ms: None })
            .await;
        let receipts = node.client.call(GetReceipts { height: 1, index: Some(index) }).await;
        let receipts = receipts.unwrap();
        assert!(page.unwrap().deposits.iter().map(|it| &it.receipt).eq(&receipts));
        Vec::from_iter(receipts.iter().map(|receipt| receipt.transaction_hash))
    };
    let hashes = Vec::from_iter(transfers.iter().map(|transfer| transfer.get_hash()));
    assert_eq!(get_hashes(1050).await, hashes[1050..]);
    assert_eq!(node.counters.receipt_reads.load(Ordering::Relaxed), 0, "reads of chunk 0");
    assert_eq!(get_hashes(1000).await, hashes[1000..]);
}

#[tokio::test]
async fn final_data_needs_no_event_loop_and_an_empty_page_does() {
    let node = TestNode::start().await;
    let transfers = [0, 1].map(|nonce| node.create_transfer(nonce, 1));
    let get_page = |cursor| GetDeposits { cursor, addresses: None, limit: None, wait_ms: None };
    // A page without a cursor could come from the snapshot before the second checkpoint.
    let mut cursor = None;
    for transfer in &transfers {
        node.finalize_transactions(std::slice::from_ref(transfer));
        let page = node.client.call(get_page(cursor)).await.unwrap();
        assert_eq!(page.deposits.len(), 1);
        cursor = Some(page.next_cursor);
    }
    node.is_paused.send_replace(true);
    let page = node.client.call(get_page(None)).await.unwrap();
    assert_eq!(page.deposits.len(), 2);
    node.client.get_deposit_proof(transfers[1].get_hash()).await.unwrap();
    let empty_page = node.client.call(get_page(Some(page.next_cursor)));
    assert!(timeout(Duration::from_millis(200), empty_page).await.is_err());
}

#[tokio::test]
async fn deposit_cursor_passes_long_runs_of_empty_checkpoints() {
    let node = TestNode::start().await;
    (0..70).for_each(|_| drop(node.finalize_transactions(&[])));
    let get_page = async |cursor| {
        node.client
            .call(GetDeposits { cursor, addresses: None, limit: None, wait_ms: None })
            .await
            .unwrap()
    };
    let cursor = get_page(None).await.next_cursor;
    assert_eq!(cursor.checkpoint_height, 64);
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    assert_eq!(get_page(Some(cursor)).await.deposits.len(), 1);
}

#[tokio::test]
async fn missing_or_altered_row_stops_the_node_instead_of_being_served() {
    for (table, is_deleted) in
        [(Table::Receipts, true), (Table::Receipts, false), (Table::Certificates, true)]
    {
        let mut node = TestNode::start().await;
        (0..3)
            .for_each(|nonce| drop(node.finalize_transactions(&[node.create_transfer(nonce, 1)])));
        let (mut batch, key) = (Batch::default(), 2_u64.to_be_bytes());
        match is_deleted {
            true => batch.delete(table, &key),
            false => batch.put(table, &key, &vec![create_receipt(&node.create_transfer(0, 1))]),
        }
        node.store.write(batch).unwrap();
        let result = node
            .client
            .call(GetDeposits { cursor: None, addresses: None, limit: None, wait_ms: None })
            .await;
        assert!(result.unwrap_err().has_code(ErrorCode::Unavailable));
        let failure = node.event_loop.join_next().await.unwrap().unwrap_err().to_string();
        assert!(failure.contains("Corrupt"), "{failure}");
    }
}
