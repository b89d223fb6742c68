//! The nodes of a command. Each call goes to the next one if a node fails or is slow.

use std::{cell::Cell, time::Duration};

use anyhow::Result;
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use pawl_api::{
    AccountInfo, ErrorCode, StateSelector, Status,
    methods::{GetAccount, GetStatus, Method},
};
use pawl_certificate::{Address, Hash};
use pawl_client::{Client, ClientError, SecretUrl};
use pawl_node::config::DEFAULT_RPC_ADDRESS;
use tokio::time::sleep;

/// A call that is unanswered after this time is also sent to the next node.
const FAILOVER_DELAY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the other nodes may take once one has answered with an error.
pub const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_secs(2);
/// A current node's answer reflects every checkpoint that was final 5 s earlier. This adds a margin.
pub const MAX_STALENESS: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct NodeOptions {
    /// A node's RPC URL. Repeat it, or separate URLs with commas, for failover
    #[arg(long = "rpc-url", global = true, value_name = "URL", value_delimiter = ',')]
    #[arg(env = "PAWL_RPC_URL", hide_env_values = true)]
    #[arg(default_values_t = [SecretUrl::new(&format!("http://{DEFAULT_RPC_ADDRESS}"))])]
    rpc_urls: Vec<SecretUrl>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl NodeOptions {
    pub fn create_pool(&self) -> Result<NodePool> {
        let create_node = |url: &SecretUrl| {
            let client = Client::with_timeout(url.expose_secret(), CALL_TIMEOUT)?;
            Ok(Node { client, has_chain: Cell::new(self.rpc_urls.len() == 1) })
        };
        let nodes = self.rpc_urls.iter().map(create_node).collect::<Result<_>>()?;
        Ok(NodePool { nodes, preferred_index: Cell::new(0), chain_id: Cell::new(None) })
    }

    /// Prints `value` as JSON or `text`, as the options ask.
    pub fn print_result(&self, value: &impl serde::Serialize, text: &str) -> Result<()> {
        use std::io::Write;
        let json = self.json.then(|| serde_json::to_string_pretty(value)).transpose()?;
        Ok(writeln!(std::io::stdout(), "{}", json.as_deref().unwrap_or(text))?)
    }
}

struct Node {
    client: Client,
    /// Whether it is known to serve the chain of the pool.
    has_chain: Cell<bool>,
}

pub struct NodePool {
    nodes: Vec<Node>,
    /// The node that gave the last result or refusal.
    preferred_index: Cell<usize>,
    /// That of the first node to answer.
    chain_id: Cell<Option<Hash>>,
}

/// Why no node gave a result.
pub struct CallFailure {
    /// The most definite of the nodes' errors.
    pub error: ClientError,
    /// Whether a node may have performed the call without answering.
    pub is_uncertain: bool,
}

/// Returns 0 if the node has not answered, 1 if it cannot tell, 2 if another node may still give
/// a result, and 3 if none needs to be asked.
fn rank_error(error: &ClientError) -> u8 {
    use ErrorCode::*;
    let has_any_code = |codes: &[ErrorCode]| codes.iter().any(|code| error.has_code(*code));
    match error {
        _ if has_any_code(&[
            InvalidParams,
            InvalidTransaction,
            InapplicableTransaction,
            DeclinedTransaction,
        ]) =>
        {
            3
        }
        _ if has_any_code(&[NotFound, MempoolFull]) => 2,
        _ if has_any_code(&[Syncing, Conflict, MissingRecoveryHistory, Pruned]) => 1,
        _ => 0,
    }
}

/// Returns whether `error` is a node's verdict on a call, and no failure to reach it.
pub fn is_answer(error: &ClientError) -> bool {
    rank_error(error) > 0
}

impl NodePool {
    /// Fails unless the node at `index` serves the chain of the pool.
    async fn get_checked_client(&self, index: usize) -> Result<&Client, ClientError> {
        let Node { client, has_chain } = &self.nodes[index];
        if !has_chain.get() {
            let actual = client.get_status().await?.chain_id;
            let expected = self.chain_id.get().unwrap_or(actual);
            if actual != expected {
                let reason = format!("it serves chain {actual}, and another node chain {expected}");
                return Err(ClientError::Transport {
                    url: SecretUrl::new(client.get_url()),
                    reason,
                });
            }
            self.chain_id.set(Some(actual));
            has_chain.set(true);
        }
        Ok(client)
    }

    async fn call_node<M: Method>(
        &self,
        index: usize,
        parameters: M,
    ) -> Result<M::Output, ClientError> {
        self.get_checked_client(index).await?.call(parameters).await
    }

    /// Returns the first result of any node.
    pub async fn try_call<M: Method + Clone>(
        &self,
        parameters: M,
    ) -> Result<M::Output, CallFailure> {
        let first_index = self.preferred_index.get();
        let mut indexes = (first_index..self.nodes.len()).chain(0..first_index).peekable();
        let (mut calls, mut errors) = (FuturesUnordered::new(), Vec::new());
        loop {
            if let Some(index) = indexes.next() {
                let call = self.call_node(index, parameters.clone());
                calls.push(async move { (index, call.await) });
            }
            let (has_next_node, has_answer) =
                (indexes.peek().is_some(), errors.iter().any(is_answer));
            tokio::select! {
                next = calls.next() => match next {
                    Some((index, Ok(result))) => {
                        self.preferred_index.set(index);
                        return Ok(result);
                    }
                    Some((index, Err(error))) => {
                        if rank_error(&error) == 3 {
                            self.preferred_index.set(index);
                        }
                        errors.push(error);
                    }
                    None => break,
                },
                () = sleep(FAILOVER_DELAY), if has_next_node => {}
                () = sleep(OTHER_ANSWERS_TIMEOUT), if has_answer && !has_next_node => break,
            }
            if errors.last().is_some_and(|error| rank_error(error) == 3) {
                break;
            }
        }
        let is_uncertain = !calls.is_empty() || !errors.iter().all(is_answer);
        let error = errors.into_iter().max_by_key(rank_error).expect("a pool has a node");
        Err(CallFailure { error, is_uncertain })
    }

    pub async fn call<M: Method + Clone>(&self, parameters: M) -> Result<M::Output, ClientError> {
        self.try_call(parameters).await.map_err(|failure| failure.error)
    }

    /// Makes the next call start at another node.
    pub fn prefer_next_node(&self) {
        self.preferred_index.set((self.preferred_index.get() + 1) % self.nodes.len());
    }

    /// Returns the node that gave the last result or refusal, for calls that must all reach one node.
    pub fn get_preferred_client(&self) -> &Client {
        &self.nodes[self.preferred_index.get()].client
    }

    /// Runs `query` concurrently on every node of the pool's chain.
    pub fn query_all_nodes<T>(
        &self,
        query: &impl AsyncFn(&Client) -> Result<T>,
    ) -> impl Stream<Item = Result<T>> + Unpin {
        FuturesUnordered::from_iter(
            (0..self.nodes.len())
                .map(|index| async move { query(self.get_checked_client(index).await?).await }),
        )
    }

    /// Yields every node but the preferred one.
    pub fn iter_other_clients(&self) -> impl Iterator<Item = &Client> {
        let nodes = self.nodes.iter().enumerate();
        nodes.filter(|(index, _)| *index != self.preferred_index.get()).map(|(_, it)| &it.client)
    }

    /// Returns `None` for a pool of one node, and before the first answer.
    pub fn get_chain_id(&self) -> Option<Hash> {
        self.chain_id.get()
    }

    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.call(GetStatus {}).await
    }

    pub async fn get_account(
        &self,
        address: Address,
        block: StateSelector,
    ) -> Result<AccountInfo, ClientError> {
        self.call(GetAccount { address, block: Some(block) }).await
    }
}
