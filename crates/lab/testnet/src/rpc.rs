//! Calls that wait for nodes to answer.

use std::time::Duration;

use anyhow::{Context, Result};
use pawl_api::Status;
use pawl_client::{Client, ClientError};
use tokio::time::{Instant, sleep};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Waits, without a time limit, until the node at `url` answers.
pub async fn wait_for_status(url: &str) -> Result<Status> {
    let client = Client::with_timeout(url, CALL_TIMEOUT)?;
    loop {
        match client.get_status().await {
            Ok(status) => return Ok(status),
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Calls one node until it fails, then the next.
pub struct FailoverClient<'a> {
    urls: &'a [&'a str],
    url_index: usize,
    client: Client,
}

impl<'a> FailoverClient<'a> {
    /// Starts at `urls[first_index % urls.len()]`. `urls` is not empty.
    pub fn new(urls: &'a [&'a str], first_index: usize) -> Result<Self> {
        let url_index = first_index % urls.len();
        Ok(Self { urls, url_index, client: Client::with_timeout(urls[url_index], CALL_TIMEOUT)? })
    }

    /// Repeats `call` until a node answers, for at most `timeout`.
    pub async fn call_any<T>(
        &mut self,
        timeout: Duration,
        call: impl AsyncFn(&Client) -> Result<T, ClientError>,
    ) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            match call(&self.client).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => {
                    return result.with_context(|| format!("no node answered for {timeout:?}"));
                }
            }
            *self = Self::new(self.urls, self.url_index + 1)?;
        }
    }
}
