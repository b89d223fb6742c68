//! Many subscriptions and long polls at once: what each receives, what they cost, and their limits.

use std::{collections::HashMap, sync::atomic::Ordering, time::Duration};

use futures::future::join_all;
use pawl_api::{methods::*, *};
use pawl_certificate::{Address, Checkpoint, Receipt};
use pawl_client::Client;
use pawl_rpc::RpcConfig;
use pawl_store::MemoryStore;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    limits::connect_websocket,
    node::{TestNode, create_receipt},
    transport::{create_call, get_path},
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Every reader of the seeded test watches it, and only the last transfer pays it.
const LAST_RECIPIENT: u8 = 255;

fn create_filter(recipients: &[u8]) -> Option<Vec<AddressText>> {
    let addresses = recipients.iter().map(|&byte| Address([byte; 32]).into());
    Some(Vec::from_iter(addresses)).filter(|it| !it.is_empty())
}

fn create_poll(cursor: Option<Cursor>, recipients: &[u8], wait_ms: u64) -> GetDeposits {
    GetDeposits {
        cursor,
        addresses: create_filter(recipients),
        limit: None,
        wait_ms: Some(wait_ms),
    }
}

fn create_subscription(cursor: Option<Cursor>, recipients: &[u8]) -> SubscribeDeposits {
    SubscribeDeposits { cursor, addresses: create_filter(recipients), wait_ms: None }
}

/// Finalizes one checkpoint, which pays `recipients`.
fn pay_recipients(node: &TestNode, nonce: &mut u64, recipients: &[u8]) -> Vec<Receipt> {
    let transfers = Vec::from_iter(recipients.iter().map(|&recipient| {
        *nonce += 1;
        node.create_transfer(*nonce - 1, recipient)
    }));
    node.finalize_transactions(&transfers);
    transfers.iter().map(create_receipt).collect()
}

async fn get_end_cursor(node: &TestNode) -> Option<Cursor> {
    Some(node.client.call(create_poll(None, &[LAST_RECIPIENT - 1], 0)).await.unwrap().next_cursor)
}

async fn start_node(configure: impl FnOnce(&mut RpcConfig)) -> TestNode {
    let node = TestNode::start_without_peer("test", Box::<MemoryStore>::default(), configure).await;
    node.connect_peer();
    node
}

/// Reads to the last deposit, and alternates at random between a subscription, long polls and plain
/// calls, each from the cursor of the one before.
async fn read_deposits(client: Client, recipients: Vec<u8>, seed: u64) -> Vec<Deposit> {
    let (mut random, mut cursor) = (ChaCha8Rng::seed_from_u64(seed), None);
    let (mut deposits, mut subscription) = (Vec::<Deposit>::new(), None);
    while deposits.last().is_none_or(|it| it.receipt.recipient.0[0] != LAST_RECIPIENT) {
        if random.random_ratio(1, 12) {
            sleep(Duration::from_millis(random.random_range(0..300))).await;
            let parameters = create_subscription(cursor, &recipients);
            subscription = match random.random() {
                true => Some(client.subscribe(parameters).await.unwrap()),
                false => None,
            };
        }
        let page = match &mut subscription {
            Some(pages) => {
                let page = pages.receive_item().await.unwrap();
                assert!(!page.deposits.is_empty());
                page
            }
            None => {
                let wait_ms = [0, 3, 20, 30_000][random.random_range(0..4)];
                let limit = Some([1, 7, 100, 1000][random.random_range(0..4)]);
                let poll = GetDeposits { limit, ..create_poll(cursor, &recipients, wait_ms) };
                client.call(poll).await.unwrap()
            }
        };
        cursor = Some(page.next_cursor);
        deposits.extend(page.deposits);
    }
    deposits
}

async fn read_checkpoints(client: Client, end_height: u64, limit: usize) -> Vec<CheckpointEntry> {
    let mut entries = Vec::new();
    while (entries.len() as u64) < end_height {
        let (height, wait_ms) = (entries.len() as u64 + 1, Some(30_000));
        let poll = GetCheckpoints { height, limit: Some(limit), include_committee: None, wait_ms };
        let page = client.call(poll).await.unwrap().checkpoints;
        let get_committee = |it: &CheckpointEntry| it.certificate.checkpoint.committee_hash;
        assert!(
            page.len() <= limit
                && page.iter().all(|it| get_committee(it) == get_committee(&page[0]))
        );
        entries.extend(page);
    }
    entries
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_reader_gets_exactly_its_deposits_at_any_pace() {
    // More than the cache has, so that slow readers change between the cache and the store.
    const HEIGHT_COUNT: u64 = 160;
    for seed in 0..8 {
        let (node, mut random) = (TestNode::start().await, ChaCha8Rng::seed_from_u64(seed));
        let mut readers = JoinSet::new();
        for address_count in [0, 0, 1, 1, 1, 1, 2, 3, 10, 60] {
            let mut recipients =
                Vec::from_iter((0..address_count).map(|_| random.random_range(0..40)));
            recipients.extend((address_count > 0).then_some(LAST_RECIPIENT));
            let reader = read_deposits(node.client.clone(), recipients.clone(), random.random());
            readers.spawn(async { (recipients, reader.await) });
        }
        let polls = [1, 3]
            .map(|limit| tokio::spawn(read_checkpoints(node.client.clone(), HEIGHT_COUNT, limit)));
        let (mut nonce, mut checkpoints) = (0, Vec::new());
        for _ in 1..HEIGHT_COUNT {
            let count = if random.random_ratio(1, 40) { 230 } else { random.random_range(0..3) };
            let draw_recipient =
                |_| random.random_range(0..40_u8).saturating_sub(random.random_range(0..20));
            let recipients = Vec::from_iter((0..count).map(draw_recipient));
            checkpoints.push(pay_recipients(&node, &mut nonce, &recipients));
            sleep(Duration::from_millis(random.random_range(0..4))).await;
        }
        checkpoints.push(pay_recipients(&node, &mut nonce, &[LAST_RECIPIENT]));

        for (recipients, deposits) in timeout(TIMEOUT, readers.join_all()).await.unwrap() {
            let expected = (1..).zip(&checkpoints).flat_map(|(height, receipts)| {
                (0..).zip(receipts).map(move |(index, receipt)| (height, index, receipt))
            });
            let expected = expected
                .filter(|it| recipients.is_empty() || recipients.contains(&it.2.recipient.0[0]));
            let actual = deposits.iter().map(|it| (it.checkpoint_height, it.index, &it.receipt));
            assert!(actual.eq(expected), "seed {seed}, recipients {recipients:?}");
        }
        for poll in polls {
            let entries = timeout(TIMEOUT, poll).await.unwrap().unwrap();
            assert!(entries.iter().map(|it| &it.receipts).eq(&checkpoints), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn checkpoint_is_read_once_for_all_subscriptions_and_once_for_all_long_polls() {
    let (node, mut nonce) = (TestNode::start().await, 0);
    pay_recipients(&node, &mut nonce, &[0]);
    let cursor = get_end_cursor(&node).await;
    let subscribe = |recipient| node.client.subscribe(create_subscription(cursor, &[recipient]));
    let mut subscriptions = join_all((0..50).map(subscribe)).await;
    let count_reads = || node.counters.receipt_reads.load(Ordering::Relaxed);
    let first_count = count_reads();
    for height in 2..6 {
        let wait_ms = Some(30_000);
        let poll = GetCheckpoints { height, limit: None, include_committee: None, wait_ms };
        let pages = join_all((0..50).map(|_| node.client.call(poll.clone())));
        let finalize = async { pay_recipients(&node, &mut nonce, &Vec::from_iter(0..50)) };
        let (pages, receipts) = tokio::join!(pages, finalize);
        assert!(pages.into_iter().all(|it| it.unwrap().checkpoints[0].receipts == receipts));
        for (pages, receipt) in subscriptions.iter_mut().zip(&receipts) {
            let page = timeout(TIMEOUT, pages.as_mut().unwrap().receive_item()).await.unwrap();
            assert!(page.unwrap().deposits.iter().map(|it| &it.receipt).eq([receipt]));
        }
    }
    let shared_count = count_reads() - first_count;
    node.client.call(GetReceipts { height: 5, index: None }).await.unwrap();
    assert_eq!(shared_count, 2 * 4 * (count_reads() - first_count - shared_count));
}

#[tokio::test]
async fn empty_page_after_wait_ms_passes_other_deposits_and_needs_a_current_node() {
    let (node, mut nonce) = (TestNode::start().await, 0);
    pay_recipients(&node, &mut nonce, &[0]);
    let parameters = SubscribeDeposits { wait_ms: Some(0), ..create_subscription(None, &[9]) };
    let mut pages = node.client.subscribe(parameters).await.unwrap();
    pay_recipients(&node, &mut nonce, &[1, 2]);
    let cursor = get_end_cursor(&node).await;
    let page = node.client.call(create_poll(None, &[9], 50)).await.unwrap();
    assert_eq!((page.deposits.len(), Some(page.next_cursor)), (0, cursor));
    while Some(timeout(TIMEOUT, pages.receive_item()).await.unwrap().unwrap().next_cursor) != cursor
    {
    }

    node.simulate_partition();
    let error = node.client.call(create_poll(cursor, &[9], 50)).await.unwrap_err();
    assert!(error.has_code(ErrorCode::Syncing), "{error}");
    // Pages from before the partition may still arrive.
    let drain_pages =
        async { while timeout(Duration::from_millis(2500), pages.receive_item()).await.is_ok() {} };
    timeout(TIMEOUT, drain_pages).await.expect("a node without a lease sends empty pages");
}

#[tokio::test]
async fn conflict_ends_sleeping_subscriptions_and_long_polls() {
    let (node, mut nonce) = (TestNode::start().await, 0);
    pay_recipients(&node, &mut nonce, &[0]);
    let cursor = get_end_cursor(&node).await;
    let mut pages = node.client.subscribe(create_subscription(cursor, &[9])).await.unwrap();
    let mut certificates =
        node.client.subscribe(SubscribeCertificates { height: None }).await.unwrap();
    let mut poll = Box::pin(node.client.call(create_poll(cursor, &[9], 30_000)));
    assert!(timeout(Duration::from_millis(100), &mut poll).await.is_err());
    let checkpoint = node.client.get_certificate(1).await.unwrap().checkpoint;
    node.certify_checkpoint(Checkpoint { round: 1, ..checkpoint });
    let error = timeout(Duration::from_secs(20), poll).await.unwrap().unwrap_err();
    assert!(error.has_code(ErrorCode::Conflict), "{error}");
    assert!(timeout(TIMEOUT, pages.receive_item()).await.unwrap().is_err());
    assert!(timeout(TIMEOUT, certificates.receive_item()).await.unwrap().is_err());
}

#[tokio::test]
async fn stalled_subscriber_holds_little_memory_and_then_gets_every_deposit() {
    // Its notifications total 20 MB, and it would be closed if the node queued eight of them.
    let (node, mut nonce) = (start_node(|config| config.max_unsent_bytes = 256 << 10).await, 0);
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    for _ in 0..16 {
        sender
            .send_text(create_call(SubscribeDeposits::NAME, json!({})).to_string())
            .await
            .unwrap();
        receiver.receive_data(&mut Vec::new()).await.unwrap();
    }
    let mut expected = Vec::new();
    for count in [[100; 40].as_slice(), &[0; 130], &[1]].concat() {
        expected.extend(pay_recipients(&node, &mut nonce, &vec![1; count]));
        node.client.get_status().await.unwrap();
    }
    let mut received = HashMap::<u64, Vec<Receipt>>::new();
    while received.values().map(Vec::len).sum::<usize>() < 16 * expected.len() {
        let mut bytes = Vec::new();
        timeout(TIMEOUT, receiver.receive_data(&mut bytes)).await.unwrap().unwrap();
        let mut parameters = serde_json::from_slice::<Value>(&bytes).unwrap()["params"].take();
        let page: DepositPage = serde_json::from_value(parameters["result"].take()).unwrap();
        let receipts = received.entry(parameters["subscription"].as_u64().unwrap()).or_default();
        receipts.extend(page.deposits.into_iter().map(|it| it.receipt));
    }
    assert!(received.values().all(|receipts| *receipts == expected));
}

#[tokio::test]
async fn long_polls_that_do_not_read_share_the_memory_of_one_page() {
    // The page has 0.6 MB.
    let (node, mut nonce) = (start_node(|config| config.max_unsent_bytes = 1 << 20).await, 0);
    let receipts = pay_recipients(&node, &mut nonce, &[1; 2000]);
    let body =
        create_call(GetCheckpoints::NAME, json!({ "height": 1, "wait_ms": 30_000 })).to_string();
    let headers = format!(
        "connection: close\r\ncontent-type: application/json\r\ncontent-length: {}",
        body.len()
    );
    let send_request = async |_| {
        let mut stream = crate::limits::connect_socket(&node).await;
        stream
            .write_all(format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
            .await
            .unwrap();
        stream.readable().await.unwrap();
        stream
    };
    for mut stream in join_all((0..20).map(send_request)).await {
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        let mut response: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        let page: CheckpointPage = serde_json::from_value(response["result"].take()).unwrap();
        assert_eq!(page.checkpoints[0].receipts, receipts);
    }
}

#[tokio::test]
async fn readers_beyond_the_limit_are_refused_and_the_old_ones_continue() {
    let (node, mut nonce) = (start_node(|config| config.max_connections = 4).await, 0);
    let mut pages = node.client.subscribe(create_subscription(None, &[1])).await.unwrap();
    let mut polls = JoinSet::new();
    for _ in 0..8 {
        let client = Client::new(node.client.get_url()).unwrap();
        polls.spawn(async move { (client.call(create_poll(None, &[1], 30_000)).await, client) });
    }
    for _ in 0..5 {
        let error = polls.join_next().await.unwrap().unwrap().0.unwrap_err();
        assert!(error.get_retry_delay().is_some(), "{error}");
    }
    assert_eq!(connect_websocket(&node).await.err(), Some(429));
    assert_eq!(get_path(&node, "/ready").await.0, 200);
    pay_recipients(&node, &mut nonce, &[1]);
    assert_eq!(timeout(TIMEOUT, pages.receive_item()).await.unwrap().unwrap().deposits.len(), 1);
    assert!(polls.join_all().await.into_iter().all(|(page, _)| page.unwrap().deposits.len() == 1));
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused_while_the_others_are_in_use() {
    let node =
        start_node(|config| (config.max_connections, config.reserved_connections) = (2, 0)).await;
    let open = [connect_websocket(&node).await.unwrap(), connect_websocket(&node).await.unwrap()];
    let mut response = String::new();
    TcpStream::connect(node.address).await.unwrap().read_to_string(&mut response).await.unwrap();
    let (headers, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(headers.starts_with("HTTP/1.1 429") && headers.ends_with(&format!(" {}", body.len())));
    for (mut sender, mut receiver) in open {
        sender.send_text(create_call(GetStatus::NAME, json!({})).to_string()).await.unwrap();
        receiver.receive_data(&mut Vec::new()).await.unwrap();
    }
}

#[tokio::test]
async fn subscription_beyond_the_limit_on_parameters_is_refused_until_another_ends() {
    let (node, mut nonce) = (start_node(|config| config.max_subscription_bytes = 20_000).await, 0);
    let subscribe = || node.client.subscribe(create_subscription(None, &[1; 100]));
    let (mut first, second) = (subscribe().await.unwrap(), subscribe().await.unwrap());
    assert!(subscribe().await.is_err_and(|error| error.get_retry_delay().is_some()));
    pay_recipients(&node, &mut nonce, &[1]);
    assert_eq!(timeout(TIMEOUT, first.receive_item()).await.unwrap().unwrap().deposits.len(), 1);
    drop(second);
    timeout(TIMEOUT, async { while subscribe().await.is_err() {} }).await.unwrap();
}
