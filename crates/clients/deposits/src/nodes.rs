//! What the service asks its nodes beside the stream.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use pawl_api::{
    methods::{GetCheckpoints, GetStatus, Method},
    work_chain::GetWorkChain,
};
use pawl_bitcoin_types::Network;
use pawl_certificate::{Bls, Certificate, Committee, HandoffProof, Hash};
use pawl_client::{
    ChainOrigin, Client, ClientError, SecretUrl, StreamCursor, StreamError, fetch_chain_origin,
    fetch_earlier_cursor, fetch_nearer_cursor,
};
use tokio::{
    runtime::Handle,
    sync::SetOnce,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::network_check::BUILT_IN_NETWORK_NAME;

const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other nodes may take once one has answered.
const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const METHOD_NOT_FOUND_CODE: i32 = -32601;

/// Follows the handoffs from the term that `trusted` starts. Returns the start of the last term up to
/// that of `height` that `client` proves, and whether it is the term of `height`.
async fn follow_handoffs(
    client: Client,
    trusted: StreamCursor,
    height: u64,
) -> Result<(StreamCursor, bool)> {
    let mut committee = Committee::new(client.get_committee(trusted.checkpoint_height + 1).await?)?;
    ensure!(
        committee.get_hash() == trusted.committee_hash,
        "its committee record is not the trusted one"
    );
    let (scheme, mut cursor) = (Bls::default(), trusted);
    while !committee.covers_height(height) {
        let last_height = committee.get_record().last_height;
        let answers = tokio::join!(
            client.get_certificate(last_height),
            client.get_committee(last_height + 1)
        );
        let (Ok(certificate), Ok(record)) = answers else { return Ok((cursor, false)) };
        let checkpoint_hash = Some(certificate.checkpoint.compute_hash());
        committee = HandoffProof { certificate, committee: record }.verify(&scheme, &committee)?;
        let min_confirmation_delay_ms = trusted.min_confirmation_delay_ms;
        cursor = StreamCursor {
            checkpoint_hash,
            min_confirmation_delay_ms,
            ..StreamCursor::from_committee(&committee)
        };
    }
    Ok((cursor, true))
}

/// Returns the first checkpoint from `height` on that `client` claims to have, or `None` without an answer.
async fn fetch_retained_height(client: &Client, height: u64) -> Option<u64> {
    let request = GetCheckpoints { height, limit: Some(1), include_committee: None, wait_ms: None };
    // A node with a gap serves `height`, but neither the gap nor a proof for a later record.
    let first_height = match tokio::join!(client.call(request), client.get_status()) {
        (Ok(page), _) if page.checkpoints.is_empty() => return None,
        (Ok(_), status) => status.map_or(0, |it| it.first_retained_height),
        (Err(ClientError::Rpc(error)), _) => error.data?.first_retained_height?,
        (Err(_), _) => return None,
    };
    Some(first_height.max(height))
}

/// The nodes' unverified claims about the checkpoints from one height on.
pub(crate) struct Sources {
    /// The distinct heights from which a node serves them, in ascending order. Without an answer, that height.
    pub first_heights: Vec<u64>,
    /// Every listed node has pruned those below it. A node that is silent or lags may have any of them.
    pub pruned_end: u64,
}

#[derive(Clone)]
pub(crate) struct Nodes {
    pub clients: Vec<Client>,
    runtime: Handle,
}

impl Nodes {
    pub fn new(urls: &[SecretUrl], runtime: Handle) -> Result<Self> {
        ensure!(!urls.is_empty(), StreamError::NoNodes);
        let clients = urls.iter().map(|url| Client::new(url.expose_secret()));
        Ok(Self { clients: clients.collect::<Result<_, _>>()?, runtime })
    }

    /// Downloads what `chain_id` commits to, until a node has proven it.
    pub fn request_origin(&self, chain_id: Hash) -> Arc<SetOnce<ChainOrigin>> {
        let origin = Arc::new(SetOnce::new());
        let (result, clients) = (origin.clone(), self.clients.clone());
        self.runtime.spawn(async move { result.set(fetch_chain_origin(&clients, chain_id).await) });
        origin
    }

    /// Waits until a node has proven what `chain_id` commits to.
    pub fn fetch_origin(&self, chain_id: Hash) -> ChainOrigin {
        self.runtime.block_on(fetch_chain_origin(&self.clients, chain_id))
    }

    /// Waits briefly for `origin`.
    pub fn poll_origin(&self, origin: &SetOnce<ChainOrigin>) {
        self.runtime.block_on(async { _ = timeout(RETRY_INTERVAL, origin.wait()).await });
    }

    /// Warns, in the background, of each node that reports another chain than `chain_id`.
    pub fn report_other_chains(&self, chain_id: Hash) {
        for client in self.clients.clone() {
            self.runtime.spawn(async move {
                if let Ok(status) = client.call(GetStatus {}).await
                    && status.chain_id != chain_id
                {
                    let url = SecretUrl::new(client.get_url());
                    tracing::warn!(%url, actual = %status.chain_id, expected = %chain_id, "a node is on another chain than --committee");
                }
            });
        }
    }

    /// Returns the name of the network that each node reports in time: at least one.
    pub fn fetch_network_names(&self, should_await_slow_nodes: bool) -> Result<Vec<String>> {
        self.runtime.block_on(async {
            let fetch = |client: Client| async move { client.call(GetWorkChain {}).await };
            let mut calls = JoinSet::from_iter(self.clients.iter().cloned().map(fetch));
            let (mut deadline, mut names) = (Instant::now() + FIRST_ANSWER_TIMEOUT, Vec::new());
            let mut reason = "the calls timed out".to_owned();
            while let Ok(Some(Ok(result))) = timeout_at(deadline, calls.join_next()).await {
                match result {
                    Ok(info) => match Network::find_reported(&info.network, info.profile_hash) {
                        Ok(_) => names.push(info.network),
                        Err(error) => reason = error.to_string(),
                    },
                    Err(ClientError::Rpc(error)) if error.code == METHOD_NOT_FOUND_CODE => {
                        names.push(BUILT_IN_NETWORK_NAME.into())
                    }
                    Err(error) => reason = error.to_string(),
                }
                if !names.is_empty() && !should_await_slow_nodes {
                    deadline = deadline.min(Instant::now() + OTHER_ANSWERS_TIMEOUT);
                }
            }
            ensure!(!names.is_empty(), "no node has answered {}: {reason}", GetWorkChain::NAME);
            Ok(names)
        })
    }

    /// Returns the position before the checkpoint of `cursor`, if a node has that checkpoint.
    async fn fetch_parent_cursor(&self, cursor: StreamCursor) -> Option<StreamCursor> {
        let (height, hash) = (cursor.checkpoint_height, cursor.checkpoint_hash?);
        let fetch = |client: Client| async move { client.get_certificate(height).await };
        let mut calls = JoinSet::from_iter(self.clients.iter().cloned().map(fetch));
        loop {
            if let Ok(Ok(Certificate { checkpoint, .. })) = calls.join_next().await?
                && checkpoint.compute_hash() == hash
            {
                return Some(StreamCursor {
                    checkpoint_height: height - 1,
                    checkpoint_hash: Some(checkpoint.parent_hash),
                    committee_hash: checkpoint.committee_hash,
                    ..cursor
                });
            }
        }
    }

    /// As [`Self::fetch_earlier_cursor`], with a timeout for each step, since the nodes may prune `height` meanwhile.
    pub async fn try_earlier_cursor(
        &self,
        anchor: StreamCursor,
        height: u64,
    ) -> Option<StreamCursor> {
        let fetch = async {
            // After a handoff, a proof for the anchor's own record may need the next checkpoint.
            let anchor = self.fetch_parent_cursor(anchor).await.unwrap_or(anchor);
            fetch_nearer_cursor(&self.clients, anchor, height).await
        };
        let mut cursor = timeout(FIRST_ANSWER_TIMEOUT, fetch).await.ok()?;
        while cursor.checkpoint_height + 1 != height {
            let fetch = fetch_nearer_cursor(&self.clients, cursor, height);
            cursor = timeout(FIRST_ANSWER_TIMEOUT, fetch).await.ok()?;
        }
        Some(cursor)
    }

    /// Waits for a proof of the position before `height`, from the trusted `anchor` after it.
    pub fn fetch_earlier_cursor(&self, anchor: StreamCursor, height: u64) -> StreamCursor {
        self.runtime.block_on(fetch_earlier_cursor(&self.clients, anchor, height))
    }

    /// Returns the start of the latest term up to that of `height` that handoffs prove from the earlier
    /// record `trusted`. Waits until a node answers.
    pub fn fetch_later_cursor(&self, trusted: StreamCursor, height: u64) -> StreamCursor {
        // The keys of an expired record prove no handoff.
        if trusted.check_age().is_err() {
            return trusted;
        }
        self.runtime.block_on(async {
            loop {
                let tasks =
                    self.clients.iter().map(|it| follow_handoffs(it.clone(), trusted, height));
                let (mut tasks, mut cursors) = (JoinSet::from_iter(tasks), Vec::new());
                while let Some(result) = tasks.join_next().await {
                    match result.expect("the task does not panic") {
                        Ok((cursor, true)) => return cursor,
                        Ok((cursor, false)) => cursors.push(cursor),
                        Err(error) => tracing::debug!(%error, "a node has not proven the handoffs"),
                    }
                }
                if let Some(cursor) = cursors.into_iter().max_by_key(|it| it.checkpoint_height) {
                    return cursor;
                }
                sleep(RETRY_INTERVAL).await;
            }
        })
    }

    /// Asks each node from which checkpoint it serves those from `height` on.
    pub async fn find_sources(&self, height: u64) -> Sources {
        let calls = self.clients.iter().map(|client| async move {
            timeout(FIRST_ANSWER_TIMEOUT, fetch_retained_height(client, height)).await.ok()?
        });
        let answers = join_all(calls).await;
        let mut first_heights = Vec::from_iter(answers.iter().flatten().copied());
        first_heights.sort_unstable();
        first_heights.dedup();
        first_heights.extend(first_heights.is_empty().then_some(height));
        // `None` is less than any height.
        let pruned_end = answers.into_iter().min().flatten().unwrap_or(height);
        Sources { first_heights, pruned_end }
    }
}
