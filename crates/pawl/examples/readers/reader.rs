//! One connection of the benchmark, which records every item that it receives.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hasher},
    sync::{Arc, Mutex},
    time::Instant,
};

use anyhow::{Context, Result};
use pawl_certificate::Address;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use crate::connection::{HttpConnection, Message, WebSocket};

const WAIT_MS: u64 = 30_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Mode {
    /// pawl_subscribeDeposits
    Subscriptions,
    /// pawl_getDeposits with wait_ms
    DepositPolls,
    /// pawl_getCheckpoints with wait_ms
    CheckpointPolls,
    /// pawl_subscribeCertificates
    Certificates,
}

/// A page of deposits or of checkpoints.
#[derive(Deserialize)]
pub struct Page<'a> {
    #[serde(borrow, alias = "deposits", alias = "checkpoints")]
    pub items: Vec<&'a RawValue>,
    pub next_cursor: Option<String>,
}

/// One subscription, or one sequence of long polls.
#[derive(Default)]
pub struct Stream {
    /// Empty for all deposits.
    pub addresses: Vec<Address>,
    /// The hash of each item's JSON, and when it arrived.
    pub items: Mutex<Vec<(u64, Instant)>>,
}

pub fn hash_item(json: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(json.as_bytes());
    hasher.finish()
}

impl Stream {
    fn add_items<'a>(&self, items: impl IntoIterator<Item = &'a str>) {
        let now = Instant::now();
        let mut received = self.items.lock().expect("no code panics while it holds the items");
        received.extend(items.into_iter().map(|json| (hash_item(json), now)));
    }

    fn format_filter(&self) -> Value {
        json!(Some(&self.addresses).filter(|it| !it.is_empty()))
    }
}

/// Subscribes, calls `report_ready`, and reads until the connection fails.
pub async fn read_subscriptions(
    address: &str,
    mode: Mode,
    streams: &[Arc<Stream>],
    report_ready: impl FnOnce(),
) -> Result<()> {
    let mut socket = WebSocket::connect(address).await?;
    for (id, stream) in streams.iter().enumerate() {
        let (method, parameters) = match mode {
            Mode::Certificates => ("pawl_subscribeCertificates", json!({ "height": 1 })),
            _ => ("pawl_subscribeDeposits", json!({ "addresses": stream.format_filter() })),
        };
        socket.send_call(id, method, &parameters).await?;
    }
    let (mut subscribed, mut report_ready) = (HashMap::new(), Some(report_ready));
    loop {
        let bytes = socket.receive_message().await?;
        let message: Message = serde_json::from_slice(&bytes)?;
        if let Some(notification) = &message.params {
            let stream = notification.subscription.and_then(|id| subscribed.get(&id));
            let (stream, result): (&&Arc<Stream>, _) =
                (stream.context("unknown subscription")?, notification.get_result()?);
            match mode {
                Mode::Certificates => stream.add_items([result]),
                _ => stream.add_items(
                    serde_json::from_str::<Page>(result)?.items.iter().map(|it| it.get()),
                ),
            }
        } else {
            let stream = message.id.and_then(|id| streams.get(id)).context("unknown id")?;
            subscribed.insert(message.get_result()?.parse::<u64>()?, stream);
            report_ready
                .take_if(|_| subscribed.len() == streams.len())
                .into_iter()
                .for_each(|it| it());
        }
    }
}

/// Makes one call without a wait, calls `report_ready`, and polls until the connection fails.
pub async fn read_long_polls(
    address: &str,
    mode: Mode,
    stream: &Stream,
    report_ready: impl FnOnce(),
) -> Result<()> {
    let mut connection = HttpConnection::connect(address).await?;
    connection.call_method("pawl_getConflict", &json!({})).await?;
    report_ready();
    let (mut cursor, mut height) = (None, 1);
    loop {
        let (method, parameters) = match mode {
            Mode::CheckpointPolls => {
                ("pawl_getCheckpoints", json!({ "height": height, "wait_ms": WAIT_MS }))
            }
            _ => (
                "pawl_getDeposits",
                json!({ "cursor": cursor, "addresses": stream.format_filter(), "wait_ms": WAIT_MS }),
            ),
        };
        let bytes = connection.call_method(method, &parameters).await?;
        let page: Page =
            serde_json::from_str(serde_json::from_slice::<Message>(&bytes)?.get_result()?)?;
        stream.add_items(page.items.iter().map(|it| it.get()));
        (cursor, height) = (page.next_cursor, height + page.items.len());
    }
}

/// Subscribes to all deposits 16 times, and never reads.
pub async fn stall_subscriptions(address: &str) -> Result<WebSocket> {
    let mut socket = WebSocket::connect(address).await?;
    for id in 0..16 {
        socket.send_call(id, "pawl_subscribeDeposits", &json!({})).await?;
    }
    Ok(socket)
}
