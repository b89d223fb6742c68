//! Times the verified stream and the service with `--all-addresses`, 25 ms from a mock node.
//!
//! The arguments are the number of checkpoints, each with 100,000 transfers to distinct recipients, and
//! the cases to run: `stream`, `sqlite` or `postgres`. The last needs `PAWL_TEST_POSTGRES_URL`.
//! The suffix `-deferred` adds `--defer-indexes`, and `-listed` registers every recipient instead.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use pawl_certificate::{Address, Receipt, hash_value};
use pawl_client::{DepositStream, SecretUrl, StreamCursor};
use pawl_deposits::{DatabaseConfig, ServiceConfig, run_service};
use pawl_fixtures::{MockNode, SKEWED_STAKES, TestChain, TestDatabase, create_receipt};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

const CHECKPOINT_RECEIPT_COUNT: u64 = 100_000;
const ROUND_TRIP: Duration = Duration::from_millis(25);

/// Returns the URL of a proxy to `url` that delays each request by [`ROUND_TRIP`].
async fn start_proxy(url: &str) -> String {
    let (listener, address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), url.replace("http://", ""));
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(&address).await.unwrap();
            [&client, &server].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            let ((mut requests, mut client), (mut responses, mut server)) =
                (client.into_split(), server.into_split());
            tokio::spawn(async move {
                tokio::io::copy_buf(
                    &mut tokio::io::BufReader::with_capacity(1 << 18, &mut responses),
                    &mut client,
                )
                .await
            });
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = requests.read(&mut buffer).await {
                    tokio::time::sleep(ROUND_TRIP).await;
                    server.write_all(&buffer[..length]).await.ok();
                }
            });
        }
    });
    proxy_url
}

fn create_chain(height: u64) -> TestChain {
    let mut chain = TestChain::new("benchmark", SKEWED_STAKES, 3600);
    let create_transfer = |id| Receipt {
        recipient: Address(hash_value("recipient", &id).0),
        memo: String::new(),
        ..create_receipt(id)
    };
    for first_id in (0..height).map(|index| index * CHECKPOINT_RECEIPT_COUNT) {
        chain.append_checkpoint(
            (first_id..first_id + CHECKPOINT_RECEIPT_COUNT).map(create_transfer).collect(),
        );
    }
    chain
}

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let Some(height) = arguments.next().map(|text| text.parse::<u64>().unwrap()) else { return };
    let (chain, runtime) = (create_chain(height), Runtime::new().unwrap());
    let node = runtime.block_on(MockNode::start_honest(&chain));
    let (url, cursor) = (
        runtime.block_on(start_proxy(&node.url)),
        StreamCursor::from_committee(&chain.committees[0]),
    );
    let transfer_count = height * CHECKPOINT_RECEIPT_COUNT;
    for case in arguments {
        let report_rate = |start_time: Instant| {
            println!(
                "{case}: {:.0} transfers/s",
                transfer_count as f64 / start_time.elapsed().as_secs_f64()
            )
        };
        if case == "stream" {
            let (mut stream, start_time) =
                (DepositStream::new(&[&url], cursor).unwrap(), Instant::now());
            (0..height).for_each(|_| drop(runtime.block_on(stream.receive_checkpoint()).unwrap()));
            report_rate(start_time);
            continue;
        }
        let database = if case.starts_with("postgres") {
            TestDatabase::create_postgres()
        } else {
            TestDatabase::create_sqlite()
        };
        let address_file = case.ends_with("-listed").then(|| {
            let receipts = chain.entries.iter().flat_map(|entry| &entry.receipts);
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(
                &file,
                String::from_iter(receipts.map(|it| format!("{}\n", it.recipient))),
            )
            .unwrap();
            file
        });
        let database_config =
            DatabaseConfig { location: SecretUrl::new(&database.location), schema: None };
        let config = ServiceConfig {
            should_defer_indexes: case.ends_with("-deferred"),
            has_wildcard: address_file.is_none(),
            address_file: address_file.as_ref().map(|file| file.path().into()),
            until_height: Some(height),
            journal_directory: Some(database.get_directory().into()),
            ..ServiceConfig::new(vec![SecretUrl::new(&url)], database_config, &chain.committees[0])
        };
        run_service(ServiceConfig { until_height: Some(0), ..config.clone() }, |_| Ok(())).unwrap();
        let start_time = Instant::now();
        run_service(config.clone(), |credits| {
            credits.iter().for_each(|credit| drop(black_box(serde_json::to_string(credit))));
            Ok(())
        })
        .unwrap();
        report_rate(start_time);
        let start_time = Instant::now();
        run_service(config, |_| Ok(())).unwrap();
        println!("{case}: a restart with a count of all rows takes {:.2?}", start_time.elapsed());
        let row_count = database.query_rows("SELECT CAST(count(*) AS text) FROM pawl_credits");
        assert_eq!(row_count, [[transfer_count.to_string()]]);
    }
}
