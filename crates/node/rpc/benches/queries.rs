//! Times the RPC on a disk store, with the client and the node on one thread.
//!
//! `DEPOSIT_COUNT` (default 60,000) deposits are finalized first, `CHECKPOINT_SIZE` (6,000) at a time.

#[allow(dead_code)]
#[path = "../tests/server/node.rs"]
mod node;

use std::{sync::atomic::Ordering, time::Instant};

use futures::{StreamExt, stream};
use node::TestNode;
use pawl_api::{methods::*, *};
use pawl_certificate::{Address, Committee, hash_value};
use pawl_chain::Transaction;
use pawl_client::{DepositStream, StreamCursor};
use pawl_disk::DiskStore;
use rayon::prelude::*;

const SAMPLE_COUNT: u64 = 500;
const SEND_COUNT: u64 = 12_000;

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

fn create_transfers(node: &TestNode, first_nonce: u64, count: u64) -> Vec<Transaction> {
    let create_transfer = |nonce| node.create_transfer(nonce, (nonce % 251) as u8);
    (first_nonce..first_nonce + count).into_par_iter().map(create_transfer).collect()
}

/// Times one call for each of the parameters that `create` builds from a pseudorandom number.
async fn report_latency<M: Method>(node: &TestNode, detail: &str, create: impl AsyncFn(u64) -> M) {
    let mut times = Vec::new();
    for sample in 0..SAMPLE_COUNT {
        let parameters =
            create(u64::from_le_bytes(*hash_value(M::NAME, &sample).0.first_chunk().unwrap()))
                .await;
        let start = Instant::now();
        node.client.call(parameters).await.unwrap();
        times.push(start.elapsed());
    }
    times.sort();
    let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    println!("{} {detail}: p50 {p50:.2?}, p99 {p99:.2?}", M::NAME);
}

fn report_rate(name: &str, count: u64, start: Instant) {
    println!("{name}: {:.0} per second", count as f64 / start.elapsed().as_secs_f64());
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let size = read_setting("CHECKPOINT_SIZE", 6000);
    let height_count = read_setting("DEPOSIT_COUNT", 60_000).div_ceil(size);
    let (deposit_count, directory) = (height_count * size, tempfile::tempdir().unwrap());
    let store = Box::new(DiskStore::open(directory.path()).unwrap());
    let node = &TestNode::start_without_peer("benchmark", store, |_| {}).await;
    node.connect_peer();
    for index in 0..height_count {
        node.finalize_transactions(&create_transfers(node, index * size, size));
        tokio::task::yield_now().await;
    }
    println!("{deposit_count} deposits in {height_count} checkpoints");

    let select_height = |number| 1 + number % height_count;
    let select_hash = |number| {
        let nonce = number % deposit_count;
        node.create_transfer(nonce, (nonce % 251) as u8).get_hash()
    };
    let select_cursor = async |number| {
        let certificate = node.client.get_certificate(select_height(number)).await.unwrap();
        Some(Cursor::new(&node.chain_id, select_height(number), &certificate.checkpoint_hash, 0))
    };
    let address = Address([7; 32]);
    report_latency(node, "", async |_| GetStatus {}).await;
    report_latency(node, "", async |_| GetAccount { address, block: None }).await;
    report_latency(node, "", async |number| GetCertificate { height: Some(select_height(number)) })
        .await;
    report_latency(node, "", async |number| GetTransaction {
        transaction_hash: select_hash(number),
    })
    .await;
    report_latency(node, "", async |number| GetDepositProof {
        output_index: None,
        trusted_term: None,
        transaction_hash: select_hash(number),
    })
    .await;
    for (detail, addresses) in
        [("1,000 a page", None), ("one address in 251", Some(vec![address.into()]))]
    {
        let create = async |number| GetDeposits {
            cursor: select_cursor(number).await,
            addresses: addresses.clone(),
            limit: None,
            wait_ms: None,
        };
        report_latency(node, detail, create).await;
    }

    let start = Instant::now();
    let result = node
        .client
        .call(GetDeposits {
            cursor: None,
            addresses: Some(vec![Address([255; 32]).into()]),
            limit: None,
            wait_ms: None,
        })
        .await;
    println!(
        "filter without a match, from genesis: {:.2?}, complete: {}",
        start.elapsed(),
        result.is_ok()
    );

    let committee = Committee::new(node.client.get_committee(0).await.unwrap()).unwrap();
    let mut deposits =
        DepositStream::new(&[node.client.get_url()], StreamCursor::from_committee(&committee))
            .unwrap();
    let (start, stream_height) = (Instant::now(), height_count.min(500));
    for _ in 0..stream_height {
        deposits.receive_checkpoint().await.unwrap();
    }
    report_rate("verified stream, deposits", stream_height * size, start);

    let transfers = create_transfers(node, deposit_count, 2 * SEND_COUNT);
    let (single, grouped) = transfers.split_at(SEND_COUNT as usize);
    let (start, sync_count) = (Instant::now(), node.counters.syncs.load(Ordering::Relaxed));
    let send_transfer =
        async |transfer| assert!(node.client.send_transaction(transfer).await.is_ok());
    stream::iter(single).for_each_concurrent(128, send_transfer).await;
    report_rate("pawl_sendTransaction, 128 connections", SEND_COUNT, start);
    println!("  syncs: {}", node.counters.syncs.load(Ordering::Relaxed) - sync_count);
    let start = Instant::now();
    for group in grouped.chunks(500) {
        let outcomes = node.client.send_transactions(group).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.error.is_none()));
    }
    report_rate("pawl_sendTransactions, 500 a call", SEND_COUNT, start);
}
