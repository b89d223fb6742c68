//! Times the deposit stream against mock nodes on loopback: catch-up, delivery and failover.

use std::time::{Duration, Instant};

use pawl_client::{DepositStream, StreamCursor};
use pawl_fixtures::{MockNode, SKEWED_STAKES, TestChain, create_receipts};
use tokio::{net::TcpListener, time::timeout};

const HEIGHT: u64 = 2000;

#[tokio::main]
async fn main() {
    let mut chain = TestChain::new("benchmark", SKEWED_STAKES, 100);
    (0..HEIGHT)
        .for_each(|height| chain.append_checkpoint(create_receipts(11 * height..11 * height + 11)));
    let cursor = StreamCursor::from_committee(&chain.committees[0]);
    let node = MockNode::start_honest(&chain).await;

    let (start, mut stream) = (Instant::now(), DepositStream::new(&[&node.url], cursor).unwrap());
    for _ in 0..HEIGHT {
        stream.receive_checkpoint().await.unwrap();
    }
    println!(
        "catch-up: {:.0} checkpoints per second",
        HEIGHT as f64 / start.elapsed().as_secs_f64()
    );

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let hanging_url = &format!("http://{}", listener.local_addr().unwrap());
    for hanging_count in 0..3 {
        node.set_final_height(0);
        let urls = [vec![hanging_url; hanging_count], vec![&node.url]].concat();
        let (mut stream, mut times) = (DepositStream::new(&urls, cursor).unwrap(), Vec::new());
        for height in 1..=100 {
            assert!(timeout(Duration::from_millis(20), stream.receive_checkpoint()).await.is_err());
            let start = Instant::now();
            node.set_final_height(height);
            stream.receive_checkpoint().await.unwrap();
            times.push(start.elapsed());
        }
        times.sort();
        println!(
            "final to delivered, {hanging_count} hanging nodes listed first: p50 {:.2?}, max {:.2?}",
            times[50], times[99]
        );
    }
}
