//! What the service asks its nodes beside the stream.

use std::time::Duration;

use anyhow::{Result, ensure};
use pawl_api::{
    methods::{GetCheckpoints, GetRecovery, GetStatus, Method},
    work_chain::{GetWorkChain, WorkChainInfo},
};
use pawl_bitcoin::Network;
use pawl_certificate::Hash;
use pawl_client::{
    Client, ClientError, SecretUrl, StreamCursor, StreamError, fetch_earlier_cursor,
};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other nodes may take once one has answered.
const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);
const METHOD_NOT_FOUND_CODE: i32 = -32601;

/// Every node has failed a call, which may succeed later.
#[derive(Debug, thiserror::Error)]
#[error("no node has answered {method}: {reason}")]
pub(crate) struct NoAnswer {
    method: &'static str,
    reason: String,
}

#[derive(Clone)]
pub(crate) struct Nodes {
    clients: Vec<Client>,
    runtime: Handle,
}

impl Nodes {
    pub fn new(urls: &[SecretUrl], runtime: Handle) -> Result<Self> {
        ensure!(!urls.is_empty(), StreamError::NoNodes);
        let clients = urls.iter().map(|url| Client::new(url.expose_secret()));
        Ok(Self { clients: clients.collect::<Result<_, _>>()?, runtime })
    }

    pub fn count_nodes(&self) -> usize {
        self.clients.len()
    }

    /// Returns the results that `is_relevant` accepts, of the nodes that answer in time: at least one.
    /// That of a node without the method is `None`.
    fn call_nodes<M: Method + Clone>(
        &self,
        parameters: M,
        is_relevant: impl Fn(&M::Output) -> bool,
    ) -> Result<Vec<Option<M::Output>>, NoAnswer> {
        self.runtime.block_on(async {
            let mut calls = JoinSet::new();
            for client in &self.clients {
                let (client, parameters) = (client.clone(), parameters.clone());
                calls.spawn(async move { client.call(parameters).await });
            }
            let (mut deadline, mut results) = (Instant::now() + FIRST_ANSWER_TIMEOUT, Vec::new());
            let mut reason = "the calls timed out".to_owned();
            while let Ok(Some(Ok(result))) = timeout_at(deadline, calls.join_next()).await {
                match result {
                    Ok(result) if is_relevant(&result) => results.push(Some(result)),
                    Err(ClientError::Rpc(error)) if error.code == METHOD_NOT_FOUND_CODE => {
                        results.push(None)
                    }
                    result => {
                        reason = result
                            .err()
                            .map_or("it is on another chain".into(), |it| it.to_string());
                        continue;
                    }
                }
                deadline = deadline.min(Instant::now() + OTHER_ANSWERS_TIMEOUT);
            }
            (!results.is_empty()).then_some(results).ok_or(NoAnswer { method: M::NAME, reason })
        })
    }

    /// Returns the halted chain that `chain_id` continues, if a node proves that there is one.
    pub fn find_halted_chain(&self, chain_id: Hash) -> Result<Option<Hash>, NoAnswer> {
        let mut links = self
            .call_nodes(GetRecovery {}, |_| true)?
            .into_iter()
            .flatten()
            .flat_map(|it| it.links);
        Ok(links.find(|link| link.compute_chain_id() == chain_id).map(|link| link.point.chain_id))
    }

    /// Returns the greatest confirmation delay that a node of `chain_id` reports. It is not verified.
    pub fn fetch_confirmation_delay_ms(&self, chain_id: Hash) -> Result<Option<u64>, NoAnswer> {
        let statuses = self.call_nodes(GetStatus {}, |status| status.chain_id == chain_id)?;
        Ok(statuses.iter().flatten().map(|status| status.confirmation_delay_ms).max())
    }

    /// Returns the network that each answering node reports, or `None` for the built-in chain.
    pub fn fetch_networks(&self) -> Result<Vec<Option<Network>>, NoAnswer> {
        let find_network = |info: &WorkChainInfo| {
            Network::ALL.into_iter().find(|it| it.to_string() == info.network)
        };
        let results = self.call_nodes(GetWorkChain {}, |info| find_network(info).is_some())?;
        Ok(results.iter().map(|info| find_network(info.as_ref()?)).collect())
    }

    /// Waits for a proof of the position before `height`, from the trusted `anchor` after it.
    pub fn fetch_earlier_cursor(&self, anchor: StreamCursor, height: u64) -> StreamCursor {
        self.runtime.block_on(fetch_earlier_cursor(&self.clients, anchor, height))
    }

    /// Returns `height`, or if every node has pruned it, the first height that any node retains.
    async fn find_retained_height(&self, height: u64) -> u64 {
        let mut calls = JoinSet::new();
        for client in self.clients.clone() {
            let request =
                GetCheckpoints { height, limit: Some(1), include_committee: None, wait_ms: None };
            calls.spawn(async move { client.call(request).await });
        }
        let mut min_height = u64::MAX;
        while let Some(result) = calls.join_next().await {
            let Ok(Err(ClientError::Rpc(error))) = result else { return height };
            let Some(retained_height) = error.data.and_then(|it| it.first_retained_height) else {
                return height;
            };
            min_height = min_height.min(retained_height);
        }
        min_height.max(height)
    }

    /// Waits for a proof of the position before the first retained checkpoint from `height` on. Returns
    /// at most `anchor`. Like it, `trusted` needs no proof.
    pub async fn fetch_retained_cursor(
        self,
        anchor: StreamCursor,
        trusted: StreamCursor,
        height: u64,
    ) -> StreamCursor {
        loop {
            let height = self.find_retained_height(height).await;
            if height > anchor.checkpoint_height {
                return anchor;
            }
            if height == trusted.checkpoint_height + 1 {
                return trusted;
            }
            // The nodes may prune `height` during this wait.
            let fetch = fetch_earlier_cursor(&self.clients, anchor, height);
            if let Ok(cursor) = timeout(FIRST_ANSWER_TIMEOUT, fetch).await {
                return cursor;
            }
        }
    }
}
