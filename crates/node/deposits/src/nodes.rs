//! What the service asks its nodes beside the stream.

use std::time::Duration;

use anyhow::{Result, ensure};
use pawl_api::methods::{GetRecovery, GetStatus, Method};
use pawl_certificate::Hash;
use pawl_client::{
    Client, ClientError, SecretUrl, StreamCursor, StreamError, fetch_earlier_cursor,
};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, timeout_at},
};

const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other nodes may take once one has answered.
const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);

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

    /// Returns the results of the nodes that answer in time.
    fn call_nodes<M: Method + Clone>(&self, parameters: M) -> Vec<M::Output> {
        self.runtime.block_on(async {
            let mut calls = JoinSet::new();
            for client in &self.clients {
                let (client, parameters) = (client.clone(), parameters.clone());
                calls.spawn(async move { client.call(parameters).await });
            }
            let (mut deadline, mut results) = (Instant::now() + FIRST_ANSWER_TIMEOUT, Vec::new());
            while let Ok(Some(Ok(result))) = timeout_at(deadline, calls.join_next()).await {
                if !matches!(result, Err(ClientError::Transport { .. })) {
                    deadline = deadline.min(Instant::now() + OTHER_ANSWERS_TIMEOUT);
                }
                results.extend(result);
            }
            results
        })
    }

    /// Returns the halted chain that `chain_id` continues, if a node proves that there is one.
    pub fn find_halted_chain(&self, chain_id: Hash) -> Option<Hash> {
        let mut links = self.call_nodes(GetRecovery {}).into_iter().flat_map(|info| info.links);
        links.find(|link| link.compute_chain_id() == chain_id).map(|link| link.point.chain_id)
    }

    /// Returns the greatest confirmation delay that a node of `chain_id` reports. It is not verified.
    pub fn fetch_confirmation_delay_ms(&self, chain_id: Hash) -> Option<u64> {
        let statuses = self.call_nodes(GetStatus {}).into_iter();
        statuses.filter(|it| it.chain_id == chain_id).map(|it| it.confirmation_delay_ms).max()
    }

    /// Waits for a proof of the position before `height`, from the trusted `anchor` after it.
    pub fn fetch_earlier_cursor(&self, anchor: StreamCursor, height: u64) -> StreamCursor {
        self.runtime.block_on(fetch_earlier_cursor(&self.clients, anchor, height))
    }
}
