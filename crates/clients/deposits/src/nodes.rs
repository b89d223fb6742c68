//! What the service asks its nodes beside the stream.

use std::time::Duration;

use anyhow::{Result, ensure};
use pawl_api::{
    FinalityState, RecoveryInfo,
    methods::{GetCheckpoints, GetRecovery, GetStatus, Method},
    work_chain::{GetWorkChain, WorkChainInfo},
};
use pawl_bitcoin_types::Network;
use pawl_certificate::{Bls, Committee, HandoffProof, Hash};
use pawl_client::{
    Client, ClientError, SecretUrl, StreamCursor, StreamError, fetch_earlier_cursor,
};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{automatic_rescan::RescanStart, enforcing_node_check::EnforcingNodeCheck};

const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other nodes may take once one has answered.
const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const METHOD_NOT_FOUND_CODE: i32 = -32601;

/// Every node has failed a call, which may succeed later.
#[derive(Debug, thiserror::Error)]
#[error("no node has answered {method}: {reason}")]
pub(crate) struct NoAnswer {
    method: &'static str,
    reason: String,
}

fn find_predecessor(info: &RecoveryInfo, chain_id: Hash) -> Option<Hash> {
    info.links
        .iter()
        .find(|link| link.compute_chain_id() == chain_id)
        .map(|link| link.point.chain_id)
}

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
        other_answers_timeout: Duration,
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
                            .map_or("it is on another chain, or not current".into(), |it| {
                                it.to_string()
                            });
                        continue;
                    }
                }
                deadline = deadline.min(Instant::now() + other_answers_timeout);
            }
            (!results.is_empty()).then_some(results).ok_or(NoAnswer { method: M::NAME, reason })
        })
    }

    /// Returns the halted chain that `chain_id` continues, if a node proves that there is one.
    pub fn find_halted_chain(&self, chain_id: Hash) -> Result<Option<Hash>, NoAnswer> {
        let answers = self.call_nodes(GetRecovery {}, FIRST_ANSWER_TIMEOUT, |_| true)?;
        Ok(answers.iter().flatten().find_map(|info| find_predecessor(info, chain_id)))
    }

    /// As [`Self::find_halted_chain`], with a task for each node that ends once that node has answered.
    pub fn start_recovery_checks(&self, chain_id: Hash) -> JoinSet<Option<Hash>> {
        let mut checks = JoinSet::new();
        for client in self.clients.clone() {
            let check = async move {
                loop {
                    match client.call(GetRecovery {}).await {
                        Ok(info) => return find_predecessor(&info, chain_id),
                        Err(ClientError::Rpc(error)) if error.code == METHOD_NOT_FOUND_CODE => {
                            return None;
                        }
                        Err(_) => sleep(RETRY_INTERVAL).await,
                    }
                }
            };
            checks.spawn_on(check, &self.runtime);
        }
        checks
    }

    pub fn start_enforcing_node_check(&self) -> EnforcingNodeCheck {
        EnforcingNodeCheck::start(self.clients.clone(), &self.runtime)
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

    /// Returns the greatest confirmation delay that a node of `chain_id` reports. It is not verified.
    pub fn fetch_confirmation_delay_ms(&self, chain_id: Hash) -> Result<Option<u64>, NoAnswer> {
        let statuses = self
            .call_nodes(GetStatus {}, FIRST_ANSWER_TIMEOUT, |status| status.chain_id == chain_id)?;
        Ok(statuses.iter().flatten().map(|status| status.confirmation_delay_ms).max())
    }

    /// Returns the greatest checkpoint height that a current node of `chain_id` reports. It is not verified.
    pub fn fetch_checkpoint_height(&self, chain_id: Hash) -> Result<u64, NoAnswer> {
        let statuses = self.call_nodes(GetStatus {}, FIRST_ANSWER_TIMEOUT, |status| {
            status.chain_id == chain_id
                && status.finality != FinalityState::Syncing
                && !status.is_partitioned
        })?;
        Ok(statuses.iter().flatten().map(|status| status.checkpoint_height).max().unwrap_or(0))
    }

    /// Returns the network that each answering node reports, or `None` for the built-in chain.
    pub fn fetch_networks(
        &self,
        should_await_slow_nodes: bool,
    ) -> Result<Vec<Option<Network>>, NoAnswer> {
        let find_network = |info: &WorkChainInfo| {
            Network::ALL.into_iter().find(|it| it.to_string() == info.network)
        };
        let timeout =
            if should_await_slow_nodes { FIRST_ANSWER_TIMEOUT } else { OTHER_ANSWERS_TIMEOUT };
        let results =
            self.call_nodes(GetWorkChain {}, timeout, |info| find_network(info).is_some())?;
        Ok(results.iter().map(|info| find_network(info.as_ref()?)).collect())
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

    /// Returns `height`, or if every answering node has pruned it, the first height that one retains.
    /// Also returns whether a node that did not answer may retain more.
    async fn find_retained_height(&self, height: u64) -> (u64, bool) {
        let mut calls = JoinSet::new();
        for client in self.clients.clone() {
            let request =
                GetCheckpoints { height, limit: Some(1), include_committee: None, wait_ms: None };
            calls.spawn(timeout(FIRST_ANSWER_TIMEOUT, async move {
                // A node with a gap serves `height`, but neither the gap nor a proof for a later record.
                let (page, status) = tokio::join!(client.call(request), client.get_status());
                page.map(|_| status.map_or(0, |it| it.first_retained_height))
            }));
        }
        let mut retained_heights = Vec::new();
        while let Some(result) = calls.join_next().await {
            match result {
                Ok(Ok(Ok(first_height))) if first_height > height => {
                    retained_heights.push(first_height)
                }
                Ok(Ok(Ok(_))) => return (height, false),
                Ok(Ok(Err(ClientError::Rpc(error)))) => {
                    retained_heights.extend(error.data.and_then(|it| it.first_retained_height))
                }
                _ => {}
            }
        }
        let is_uncertain = retained_heights.len() < self.clients.len();
        (retained_heights.into_iter().min().unwrap_or(0).max(height), is_uncertain)
    }

    /// Waits until a node has the checkpoint at `height`, or every node has pruned it.
    pub async fn wait_for_retention_answers(self, height: u64) {
        while self.find_retained_height(height).await.1 {
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits for a proof of the position before the first retained checkpoint from `height` on. Returns
    /// at most `anchor`. Like it, `trusted` needs no proof.
    pub async fn fetch_retained_cursor(
        self,
        anchor: StreamCursor,
        trusted: StreamCursor,
        height: u64,
    ) -> RescanStart {
        loop {
            let (height, is_uncertain) = self.find_retained_height(height).await;
            if height > anchor.checkpoint_height {
                return RescanStart { cursor: anchor, is_uncertain };
            }
            if height == trusted.checkpoint_height + 1 {
                return RescanStart { cursor: trusted, is_uncertain };
            }
            // The nodes may prune `height` during this wait.
            let fetch = fetch_earlier_cursor(&self.clients, anchor, height);
            if let Ok(cursor) = timeout(FIRST_ANSWER_TIMEOUT, fetch).await {
                return RescanStart { cursor, is_uncertain };
            }
        }
    }
}
