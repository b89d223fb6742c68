//! The nodes of a command. Each call goes to the next one if a node fails or is slow.

use std::{cell::Cell, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use pawl_api::{
    AccountInfo, StateSelector, Status,
    methods::{GetAccount, GetStatus, Method},
};
use pawl_certificate::{Address, Hash};
use pawl_client::{Client, ClientError, SecretUrl};
use pawl_node::config::DEFAULT_RPC_ADDRESS;
use tokio::time::sleep;

/// A call that is unanswered after this time is also sent to the next node.
pub const FAILOVER_DELAY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A node that takes longer counts as unavailable.
pub const OTHER_ANSWERS_TIMEOUT: Duration = Duration::from_secs(2);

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
        let create_client =
            |url: &SecretUrl| Client::with_timeout(url.expose_secret(), CALL_TIMEOUT);
        Ok(NodePool::new(self.rpc_urls.iter().map(create_client).collect::<Result<_, _>>()?))
    }

    /// Prints `value` as JSON or `text`, as the options ask.
    pub fn print_result(&self, value: &impl serde::Serialize, text: &str) -> Result<()> {
        use std::io::Write;
        let json = self.json.then(|| serde_json::to_string_pretty(value)).transpose()?;
        Ok(writeln!(std::io::stdout(), "{}", json.as_deref().unwrap_or(text))?)
    }
}

/// A connection to one node.
pub trait Transport {
    fn get_url(&self) -> SecretUrl;
    async fn call<M: Method>(&self, parameters: M) -> Result<M::Output, ClientError>;
}

impl Transport for Client {
    fn get_url(&self) -> SecretUrl {
        SecretUrl::new(Client::get_url(self))
    }

    async fn call<M: Method>(&self, parameters: M) -> Result<M::Output, ClientError> {
        Client::call(self, parameters).await
    }
}

struct Node<C> {
    client: C,
    /// Whether it is known to serve the chain of the pool.
    has_chain: Cell<bool>,
}

pub struct NodePool<C = Client> {
    nodes: Vec<Node<C>>,
    /// The node that gave the last result.
    preferred_index: Cell<usize>,
    /// The trusted one, or else that of the first node to answer.
    chain_id: Cell<Option<Hash>>,
}

impl<C: Transport> NodePool<C> {
    pub fn new(clients: Vec<C>) -> Self {
        let nodes = clients.into_iter().map(|client| Node { client, has_chain: false.into() });
        Self { nodes: nodes.collect(), preferred_index: 0.into(), chain_id: None.into() }
    }

    /// With a `chain_id`, the pool uses only the nodes of that chain.
    pub fn with_chain_id(self, chain_id: Option<Hash>) -> Self {
        Self { chain_id: chain_id.into(), ..self }
    }

    /// Yields the index of every node, the preferred one first.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> + use<C> {
        (self.preferred_index.get()..self.nodes.len()).chain(0..self.preferred_index.get())
    }

    pub fn get_client(&self, index: usize) -> &C {
        &self.nodes[index].client
    }

    /// Returns the node that gave the last result, for calls that must all reach one node.
    pub fn get_preferred_client(&self) -> &C {
        self.get_client(self.preferred_index.get())
    }

    /// Fails unless the node at `index` serves the chain of the pool. Returns that chain's id.
    pub async fn check_chain(&self, index: usize) -> Result<Hash, ClientError> {
        let Node { client, has_chain } = &self.nodes[index];
        if !has_chain.get() {
            let actual = client.call(GetStatus {}).await?.chain_id;
            let expected = self.chain_id.get().unwrap_or(actual);
            if actual != expected {
                let reason = format!("it serves chain {actual}, expected chain {expected}");
                return Err(ClientError::Transport { url: client.get_url(), reason });
            }
            self.chain_id.set(Some(actual));
            has_chain.set(true);
        }
        Ok(self.chain_id.get().expect("a node has been checked"))
    }

    /// Returns the first result of any node, or else preferably the error of one that answered.
    pub async fn call<M: Method + Clone>(&self, parameters: M) -> Result<M::Output, ClientError> {
        let call_node = async |index| {
            self.check_chain(index).await?;
            let result = self.get_client(index).call(parameters.clone()).await?;
            self.preferred_index.set(index);
            Ok(result)
        };
        let is_answer = |error: &ClientError| matches!(error, ClientError::Rpc(_));
        let mut indexes = self.iter_indexes().peekable();
        let (mut calls, mut errors) = (FuturesUnordered::new(), Vec::new());
        loop {
            calls.extend(indexes.next().map(call_node));
            let (has_next_node, has_answer) =
                (indexes.peek().is_some(), errors.iter().any(is_answer));
            tokio::select! {
                biased;
                next = calls.next() => match next {
                    Some(Ok(result)) => return Ok(result),
                    Some(Err(error)) => errors.push(error),
                    None => break,
                },
                () = sleep(FAILOVER_DELAY), if has_next_node => {}
                () = sleep(OTHER_ANSWERS_TIMEOUT), if has_answer && !has_next_node => break,
            }
        }
        Err(errors.into_iter().max_by_key(is_answer).expect("a pool has a node"))
    }

    /// The `chain_id` of the result is that of the pool, whatever the node has said the second time.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        let status = self.call(GetStatus {}).await?;
        Ok(Status { chain_id: self.check_chain(self.preferred_index.get()).await?, ..status })
    }

    pub async fn get_account(
        &self,
        address: Address,
        block: StateSelector,
    ) -> Result<AccountInfo, ClientError> {
        self.call(GetAccount { address, block: Some(block) }).await
    }
}
