//! Cursors, filters, subscriptions and the verified stream.

use std::{sync::atomic::Ordering, time::Duration};

use pawl_api::{limits::MAX_PAGE_RECEIPTS, methods::*, *};
use pawl_certificate::{Address, Committee, Receipt};
use pawl_client::{ClientError, DepositStream, StreamCursor};
use pawl_store::MemoryStore;
use serde_json::{Value, json};
use tokio::{
    net::TcpSocket,
    time::{sleep, timeout},
};
use tokio_util::compat::TokioAsyncReadCompatExt;

use crate::node::{TestNode, create_receipt};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Finalizes one checkpoint per entry of `counts`, with recipients 0 to 2 in turn.
fn finalize_transfers(node: &TestNode, mut nonce: u64, counts: &[u64]) -> Vec<Receipt> {
    let mut receipts = Vec::new();
    for count in counts {
        let transfers: Vec<_> = (nonce..nonce + count)
            .map(|nonce| node.create_transfer(nonce, (nonce % 3) as u8))
            .collect();
        node.finalize_transactions(&transfers);
        receipts.extend(transfers.iter().map(create_receipt));
        nonce += count;
    }
    receipts
}

async fn get_page(
    node: &TestNode,
    cursor: Option<Cursor>,
    recipient: Option<u8>,
    limit: usize,
) -> Result<DepositPage, ClientError> {
    let addresses = recipient.map(|byte| vec![Address([byte; 32]).into()]);
    node.client.call(GetDeposits { cursor, addresses, limit: Some(limit), wait_ms: None }).await
}

fn list_receipts(page: &DepositPage) -> Vec<Receipt> {
    page.deposits.iter().map(|deposit| deposit.receipt.clone()).collect()
}

#[tokio::test]
async fn pages_from_alternating_nodes_hold_each_final_deposit_once() {
    let nodes = [TestNode::start().await, TestNode::start().await];
    let [receipts, _] =
        nodes.each_ref().map(|node| finalize_transfers(node, 0, &[0, 5, 1, 0, 0, 7, 0]));
    nodes[0].mine_block(&[nodes[0].create_transfer(13, 1)]);
    for recipient in [None, Some(1), Some(9)] {
        let mut expected = receipts.clone();
        expected.retain(|receipt| recipient.is_none_or(|byte| receipt.recipient.0[0] == byte));
        for limit in [1, 2, 5, 6, usize::MAX] {
            let (mut cursor, mut actual) = (None, Vec::new());
            for node in nodes.iter().cycle() {
                let page = get_page(node, cursor, recipient, limit).await.unwrap();
                assert_eq!(page.deposits.len(), limit.min(expected.len() - actual.len()));
                if page.deposits.is_empty() {
                    break;
                }
                actual.extend(list_receipts(&page));
                cursor = Some(page.next_cursor);
            }
            assert_eq!(actual, expected);
        }
    }
}

#[tokio::test]
async fn a_filter_finds_a_deposit_beyond_the_scan_budget() {
    let node = TestNode::start().await;
    finalize_transfers(&node, 0, &[9000, 9000, 10]);
    let transfer = node.create_transfer(18_010, 9);
    node.finalize_transactions(std::slice::from_ref(&transfer));
    let page = get_page(&node, None, Some(9), 10).await.unwrap();
    assert_eq!(list_receipts(&page), [create_receipt(&transfer)]);
    assert_eq!((page.deposits[0].checkpoint_height, page.deposits[0].index), (4, 0));
}

#[tokio::test]
async fn a_cursor_that_is_ahead_or_foreign_gets_an_error_and_no_page() {
    let (node, lagging, diverged) =
        (TestNode::start().await, TestNode::start().await, TestNode::start().await);
    let other_chain =
        TestNode::start_without_peer("other", Box::new(MemoryStore::default()), |_| {}).await;
    finalize_transfers(&node, 0, &[1, 1]);
    finalize_transfers(&lagging, 0, &[1]);
    finalize_transfers(&diverged, 0, &[2, 1]);
    let cursor = Some(get_page(&node, None, None, 10).await.unwrap().next_cursor);
    assert!(
        get_page(&lagging, cursor, None, 10).await.unwrap_err().has_code(ErrorCode::BehindCursor)
    );
    let subscription = lagging
        .client
        .subscribe(SubscribeDeposits { cursor, addresses: None, wait_ms: None })
        .await;
    assert!(subscription.is_err_and(|error| error.has_code(ErrorCode::BehindCursor)));
    for (node, reason) in [(diverged, "does not match"), (other_chain, "another chain")] {
        let error = get_page(&node, cursor, None, 10).await.unwrap_err();
        assert!(
            error.has_code(ErrorCode::InvalidParams) && error.to_string().contains(reason),
            "{error}"
        );
    }
}

#[tokio::test]
async fn subscriptions_resume_and_continue_without_a_gap() {
    let node = TestNode::start().await;
    let mut expected = finalize_transfers(&node, 0, &[3, 250]);
    let cursor = Some(get_page(&node, None, None, 2).await.unwrap().next_cursor);
    let mut pages = node
        .client
        .subscribe(SubscribeDeposits { cursor, addresses: None, wait_ms: None })
        .await
        .unwrap();
    let mut certificates =
        node.client.subscribe(SubscribeCertificates { height: Some(2) }).await.unwrap();
    let mut actual = expected[..2].to_vec();
    for height in 2..8 {
        let certificate = timeout(TIMEOUT, certificates.receive_item()).await.unwrap().unwrap();
        assert_eq!(certificate, node.client.get_certificate(height).await.unwrap());
        while actual.len() < expected.len() {
            actual.extend(list_receipts(
                &timeout(TIMEOUT, pages.receive_item()).await.unwrap().unwrap(),
            ));
        }
        assert_eq!(actual, expected);
        expected.extend(finalize_transfers(&node, expected.len() as u64, &[height % 3]));
    }
}

#[tokio::test]
async fn a_long_poll_returns_when_its_height_becomes_final() {
    let node = TestNode::start().await;
    let parameters =
        GetCheckpoints { height: 1, limit: None, include_committee: None, wait_ms: Some(u64::MAX) };
    let mut poll = Box::pin(node.client.call(parameters));
    assert!(timeout(Duration::from_millis(100), &mut poll).await.is_err());
    let certificate = node.finalize_transactions(&[]);
    // The poll's own limit is 30 s.
    let page = timeout(Duration::from_secs(20), poll).await.unwrap().unwrap();
    assert_eq!(page.checkpoints, [CheckpointEntry { certificate, receipts: Vec::new() }]);
}

#[tokio::test]
async fn the_verified_stream_crosses_handoffs_and_checkpoints_larger_than_a_page() {
    let node = TestNode::start().await;
    let counts = [2, 0, MAX_PAGE_RECEIPTS as u64 + 1, 1, 0, 3, 0, 0, 1, 1];
    let (expected, mut actual) = (finalize_transfers(&node, 0, &counts), Vec::new());
    let committee = Committee::new(node.client.get_committee(0).await.unwrap()).unwrap();
    let mut stream =
        DepositStream::new(&[node.client.get_url()], StreamCursor::from_committee(&committee))
            .unwrap();
    for _ in counts {
        actual
            .extend(timeout(TIMEOUT, stream.receive_checkpoint()).await.unwrap().unwrap().receipts);
    }
    assert_eq!(actual, expected);
}

#[tokio::test]
async fn the_node_stops_reading_for_a_stalled_subscriber_and_then_leaves_no_gap() {
    let node = TestNode::start().await;
    // Each subscription has 1.3 MB to send, and all of them far more than the socket buffers hold.
    let expected = finalize_transfers(&node, 0, &[100; 40]);
    // After these, the node reads the deposits from its store for each subscription.
    finalize_transfers(&node, 0, &[0; 130]);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1 << 16).unwrap();
    let stream = socket.connect(node.address).await.unwrap().compat();
    let mut handshake = soketto::handshake::Client::new(stream, "localhost", "/");
    handshake.handshake().await.unwrap();
    let (mut sender, mut receiver) = handshake.into_builder().finish();
    for id in 0..16 {
        let request = json!({ "jsonrpc": "2.0", "id": id, "method": SubscribeDeposits::NAME });
        sender.send_text(request.to_string()).await.unwrap();
    }
    sender.flush().await.unwrap();

    let count_scans = || node.counters.receipt_reads.load(Ordering::Relaxed);
    let mut scan_count = 0;
    while scan_count == 0 || scan_count != count_scans() {
        scan_count = count_scans();
        sleep(Duration::from_millis(200)).await;
    }
    assert!(scan_count < 16 * 40 * 3 / 4, "the node read {scan_count} pages ahead");
    node.client.get_status().await.unwrap();

    let mut received = std::collections::HashMap::<u64, Vec<Receipt>>::new();
    while received.values().map(Vec::len).sum::<usize>() < 16 * expected.len() {
        let mut bytes = Vec::new();
        timeout(TIMEOUT, receiver.receive_data(&mut bytes)).await.unwrap().unwrap();
        let mut parameters = serde_json::from_slice::<Value>(&bytes).unwrap()["params"].take();
        if let Some(id) = parameters["subscription"].as_u64() {
            let page = serde_json::from_value(parameters["result"].take()).unwrap();
            received.entry(id).or_default().extend(list_receipts(&page));
        }
    }
    assert!(received.values().all(|receipts| *receipts == expected));
}

#[tokio::test]
async fn partitioned_node_serves_final_deposits_and_no_empty_page() {
    let node = TestNode::start().await;
    finalize_transfers(&node, 0, &[2]);
    node.simulate_partition();
    assert!(node.client.get_status().await.unwrap().is_partitioned);
    let read_page = |cursor| {
        node.client.call(GetDeposits { cursor, addresses: None, limit: None, wait_ms: None })
    };
    let page = read_page(None).await.unwrap();
    assert_eq!(page.deposits.len(), 2);
    let page_error = read_page(Some(page.next_cursor)).await.unwrap_err();
    let unknown_hash = node.create_transfer(9, 0).get_hash();
    for error in [page_error, node.client.get_transaction(unknown_hash).await.unwrap_err()] {
        assert!(error.has_code(ErrorCode::Syncing), "{error}");
        assert!(error.to_string().contains("minority partition"), "{error}");
    }
}
