//! Submissions that the engine cannot take.

use std::time::Duration;

use pawl_api::{ErrorCode, limits::MAX_SENT_TRANSACTIONS};
use tokio::{task::JoinSet, time::timeout};

use crate::node::TestNode;

/// One more than the server passes to the engine at once.
const CALL_COUNT: u64 = 9;

#[tokio::test]
async fn transfer_behind_a_call_that_timed_out_is_refused_without_the_engine() {
    let node = TestNode::start().await;
    node.is_paused.send_replace(true);
    let (call_size, mut calls) = (MAX_SENT_TRANSACTIONS as u64, JoinSet::new());
    for call_index in 0..CALL_COUNT {
        let nonces = call_index * call_size..(call_index + 1) * call_size;
        let transfers = Vec::from_iter(nonces.map(|nonce| node.create_transfer(nonce, 1)));
        let client = node.client.clone();
        calls.spawn(async move { (client.send_transactions(&transfers).await, transfers) });
    }
    let (outcomes, refused) = calls.join_next().await.unwrap().unwrap();
    assert!(outcomes.unwrap()[0].error.as_ref().unwrap().has_code(ErrorCode::MempoolFull));
    let later = node.create_transfer(CALL_COUNT * call_size, 1);
    // On a loaded machine the hint can end before the next call, which then waits for the engine.
    for _ in 0..5 {
        let call = timeout(Duration::from_secs(2), node.client.send_transaction(&later));
        if let Ok(result) = call.await {
            let error = result.unwrap_err();
            assert!(error.get_retry_delay().is_some(), "{error}");
            let expected = format!("retry from nonce {}", refused[0].get_body().nonce);
            assert!(error.to_string().contains(&expected), "{error}");
            node.is_paused.send_replace(false);
            calls.join_all().await;
            return;
        }
        node.client.send_transactions(&refused).await.unwrap();
    }
    panic!("every later transfer waited for the paused engine");
}
