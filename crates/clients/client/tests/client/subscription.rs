//! A subscription whose consumer is slower than the node.

use jsonrpsee::{RpcModule, core::SubscriptionResult, server::Server};
use pawl_api::methods::{Method, SubscribeCertificates, Subscription};
use pawl_client::Client;
use pawl_fixtures::TestChain;

const LAST_HEIGHT: u64 = 15_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_consumer_gets_every_item_by_subscribing_again_after_each_error() {
    type Request = SubscribeCertificates;
    let mut module = RpcModule::new(TestChain::create_sample(1).get_certificate(1));
    let (name, unsubscribe_name) = (Request::NAME, Request::UNSUBSCRIBE_NAME);
    let registration = module.register_subscription(
        name,
        name,
        unsubscribe_name,
        |parameters, pending, template, _| async move {
            let (request, mut certificate) = (parameters.parse::<Request>()?, (*template).clone());
            let sink = pending.accept().await?;
            for height in request.height.unwrap()..=LAST_HEIGHT {
                certificate.checkpoint.height = height;
                sink.send(serde_json::value::to_raw_value(&certificate)?).await?;
            }
            SubscriptionResult::Ok(())
        },
    );
    registration.unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", server.local_addr().unwrap())).unwrap();
    let (_server, mut height) = (server.start(module), 1);
    while height <= LAST_HEIGHT {
        let mut items = client.subscribe(Request { height: Some(height) }).await.unwrap();
        while height <= LAST_HEIGHT
            && let Ok(certificate) = items.receive_item().await
        {
            assert_eq!(certificate.checkpoint.height, height);
            height += 1;
            std::thread::sleep(std::time::Duration::from_micros(50));
        }
    }
}
