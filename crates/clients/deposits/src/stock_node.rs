//! Asks a stock node which certified blocks it has confirmed. A task does that, so a node that hangs delays
//! no credit that the limit allows.

use std::{fmt::Debug, pin::Pin, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use pawl_certificate::{BlockId, Hash};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, timeout},
};

use crate::credit_limit::ConfirmedPrefix;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

pub type StockNodeCall<'a, T> = Pin<Box<dyn Future<Output = Result<T>> + Send + 'a>>;

/// A node that follows the heaviest chain of the public network.
pub trait StockNode: Debug + Send + Sync {
    /// Returns 0 unless the block `hash` is on the node's active chain.
    fn count_confirmations(&self, hash: Hash) -> StockNodeCall<'_, u32>;

    /// Returns whether pawl submits blocks to this node. Cut off from the public network, such a node
    /// would confirm a minority chain.
    fn is_fed_by_pawl(&self) -> StockNodeCall<'_, bool>;
}

/// The certified blocks whose confirmations matter, in ascending order, and the count that they need.
#[derive(Clone, Default, PartialEq)]
struct Query {
    pivots: Vec<BlockId>,
    min_confirmation_count: u32,
    /// How long the node may go without a new block.
    block_timeout: Duration,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Observation {
    pub confirmed: ConfirmedPrefix,
    /// Why the next block will not be confirmed by more blocks alone.
    pub problem: Option<String>,
    is_fed_by_pawl: bool,
}

pub(crate) struct StockNodeMonitor {
    query: watch::Sender<Query>,
    observation: watch::Receiver<Observation>,
}

impl StockNodeMonitor {
    /// Without a `node`, nothing is ever confirmed.
    pub fn start(node: Option<Arc<dyn StockNode>>, runtime: &Handle) -> Self {
        let (query, mut queries) = watch::channel(Query::default());
        let (observations, observation) = watch::channel(Observation::default());
        runtime.spawn(async move {
            let Some(node) = node else { return std::future::pending().await };
            let mut tip = (0, Instant::now());
            loop {
                let (query, mut next) =
                    (queries.borrow_and_update().clone(), observations.borrow().clone());
                let result =
                    timeout(CHECK_TIMEOUT, update_observation(&*node, &query, &mut next, &mut tip))
                        .await;
                next.problem = match result {
                    Ok(Ok(problem)) => problem,
                    Ok(Err(error)) => Some(format!("the stock node does not answer: {error:#}")),
                    Err(_) => {
                        Some(format!("the stock node has not answered within {CHECK_TIMEOUT:?}"))
                    }
                };
                observations.send_if_modified(|last| std::mem::replace(last, next) != *last);
                if let Ok(Err(_)) = timeout(POLL_INTERVAL, queries.changed()).await {
                    return;
                }
            }
        });
        Self { query, observation }
    }

    /// `pivots` are certified blocks of one chain.
    pub fn watch_blocks(
        &self,
        mut pivots: Vec<BlockId>,
        min_confirmation_count: u32,
        block_timeout: Duration,
    ) {
        pivots.sort_unstable();
        let query = Query { pivots, min_confirmation_count, block_timeout };
        self.query.send_if_modified(|last| std::mem::replace(last, query) != *last);
    }

    pub fn get_observation(&self) -> Result<Observation> {
        let observation = self.observation.borrow().clone();
        ensure!(
            !observation.is_fed_by_pawl,
            "--stock-node-url names a node that has pawl as its peer, and so confirms whatever is certified; \
             use one that is no border, enforcing or final-only node"
        );
        Ok(observation)
    }

    /// Cancel-safe.
    pub async fn wait_for_change(&mut self) {
        self.observation.changed().await.expect("the task runs until the monitor is dropped");
    }
}

/// Advances `observation.confirmed`. Returns a description of the next block if the node has another chain, or
/// gets no blocks. `tip` is the height of its newest block, and when that was first observed.
async fn update_observation(
    node: &dyn StockNode,
    &Query { ref pivots, min_confirmation_count, block_timeout }: &Query,
    observation: &mut Observation,
    tip: &mut (u64, Instant),
) -> Result<Option<String>> {
    let old_height = observation.confirmed.get_height(min_confirmation_count);
    let mut candidates = &pivots[pivots.partition_point(|it| it.height <= old_height)..];
    let (mut height, mut problem) = (old_height, None);
    // Along one chain the count only falls.
    while let Some((pivot, later)) = candidates[candidates.len() / 2..].split_first() {
        let count = node.count_confirmations(pivot.hash).await?;
        let tip_height = pivot.height + u64::from(count.saturating_sub(1));
        if count > 0 && tip_height != tip.0 {
            *tip = (tip_height, Instant::now());
        }
        if count >= min_confirmation_count {
            (height, candidates) = (pivot.height, later);
        } else {
            candidates = &candidates[..candidates.len() / 2];
            problem = problem.or_else(|| {
                let BlockId { height, hash } = pivot;
                let text = "is certified, but is not on the stock node's chain";
                (count == 0).then(|| format!("block {hash} at height {height} {text}"))
            });
            problem = problem.or_else(|| {
                (tip.1.elapsed() > block_timeout).then(|| {
                    format!("the stock node has stayed at height {tip_height} for over {block_timeout:?}")
                })
            });
        }
    }
    if height > old_height {
        observation.is_fed_by_pawl |= node.is_fed_by_pawl().await?;
        observation.confirmed =
            ConfirmedPrefix { height, confirmation_count: min_confirmation_count };
    }
    Ok(problem)
}
