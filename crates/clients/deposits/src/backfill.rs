//! Reads the checkpoints of `State::unscanned` beside the live stream: those of the current chain from
//! the nodes, and those of halted chains from history files.
//!
//! Each pass reads the ranges that were unscanned at its start, from `State::backfill_position`, and then wraps
//! around. So neither additions, which make earlier checkpoints unscanned again, nor restarts starve later ones.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use pawl_client::{RecoveryHistory, StreamCursor, VerifiedCheckpoint};
use rangemap::RangeSet;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
    task::{JoinSet, block_in_place},
    time::{sleep, timeout},
};

use crate::{
    ServiceConfig,
    cursor_ancestry::CursorAncestry,
    live_stream::{
        check_cursor, create_batch, create_batch_from_entries, create_stream, receive_checkpoints,
        select_anchor,
    },
    nodes::{Nodes, Sources},
    position::Position,
    scan::Batch,
    state::State,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A batch of a history file ends once it has this many checkpoints and transfers.
const HISTORY_BATCH_SIZE: usize = 10_000;

/// The task reads on once the sender is dropped. By then the state must show the batch's commit.
pub(crate) type Delivery = (Batch, oneshot::Sender<()>);

/// The positions without a source when the task last tried them.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Gaps {
    /// Neither a file nor a node that has answered has them. They are reported to the operator.
    unavailable: RangeSet<Position>,
    /// No file has them, and every listed node has pruned them. Only these delay no credit.
    pub pruned: RangeSet<Position>,
}

pub(crate) struct Backfill {
    pub deliveries: mpsc::Receiver<Result<Delivery>>,
    pub gaps: watch::Receiver<Gaps>,
    task: JoinSet<()>,
    runtime: Handle,
}

struct Task {
    config: ServiceConfig,
    nodes: Nodes,
    histories: Vec<Arc<RecoveryHistory>>,
    states: watch::Receiver<State>,
    deliveries: mpsc::Sender<Result<Delivery>>,
    gaps: watch::Sender<Gaps>,
}

impl Backfill {
    pub fn start(
        config: ServiceConfig,
        nodes: Nodes,
        histories: Vec<Arc<RecoveryHistory>>,
        states: watch::Receiver<State>,
        runtime: &Handle,
    ) -> Self {
        let (delivery_sender, deliveries) = mpsc::channel(1);
        let (gap_sender, gaps) = watch::channel(Gaps::default());
        let mut task = Task {
            config,
            nodes,
            histories,
            states,
            deliveries: delivery_sender,
            gaps: gap_sender,
        };
        let mut tasks = JoinSet::new();
        let run = async move {
            if let Err(error) = task.read_unscanned().await {
                task.deliveries.send(Err(error)).await.ok();
            }
        };
        tasks.spawn_on(run, runtime);
        Self { deliveries, gaps, task: tasks, runtime: runtime.clone() }
    }

    /// Returns the unscanned ranges of `state` that have no source.
    pub fn list_unavailable(&self, state: &State) -> Vec<Range<Position>> {
        state.unscanned.intersection(&self.gaps.borrow().unavailable).collect()
    }
}

impl Drop for Backfill {
    /// The task's stream must end before the runtime cancels its polls.
    fn drop(&mut self) {
        self.runtime.block_on(self.task.shutdown());
    }
}

impl Task {
    async fn read_unscanned(&mut self) -> Result<()> {
        loop {
            let state = self.states.wait_for(|state| !state.unscanned.is_empty()).await?.clone();
            let mut has_progress = false;
            let (start, mut earlier) =
                (state.backfill_position.unwrap_or(Position::MIN), state.unscanned.clone());
            earlier.remove(start..Position::MAX);
            let later =
                Vec::from_iter(state.unscanned.iter().map(|it| it.start.max(start)..it.end));
            for range in later.into_iter().filter(|it| !it.is_empty()).chain(earlier) {
                has_progress |= match range.start.chain_index == state.chain_index {
                    true => self.read_from_nodes(range).await?,
                    false => self.read_from_history(&state, range).await?,
                };
            }
            if !has_progress {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Records the heights at which the unavailable and the pruned start of `range` end.
    fn record_gaps(&self, range: &Range<Position>, end_heights: [u64; 2]) {
        self.gaps.send_if_modified(|gaps| {
            let previous = gaps.clone();
            for (set, height) in
                [&mut gaps.unavailable, &mut gaps.pruned].into_iter().zip(end_heights)
            {
                let end = Position { height, ..range.start }.min(range.end);
                set.remove(range.clone());
                set.extend(Some(range.start..end).filter(|it| !it.is_empty()));
            }
            *gaps != previous
        });
    }

    /// Another instance may have scanned the checkpoint, or the operator may have skipped it.
    fn is_pending(&self, range: &Range<Position>, height: u64) -> bool {
        let position = Position { height, ..range.start };
        range.contains(&position) && self.states.borrow().unscanned.contains(&position)
    }

    async fn deliver_batch(&self, batch: Batch) {
        let (sender, commit) = oneshot::channel();
        self.deliveries.send(Ok((batch, sender))).await.ok();
        commit.await.ok();
    }

    /// Returns whether it delivered a batch.
    async fn read_from_history(&self, state: &State, range: Range<Position>) -> Result<bool> {
        let chain_id = state.name_position(range.start).chain_id.expect("the name is complete");
        let has_chain = |it: &&Arc<RecoveryHistory>| {
            it.list_links().iter().any(|link| link.point.chain_id == chain_id)
        };
        let Some(history) = self.histories.iter().find(has_chain) else {
            self.record_gaps(&range, [u64::MAX; 2]);
            return Ok(false);
        };
        let (mut first_height, end_height) = (range.start.height, range.end.height);
        let checkpoints = history.read_entries_from(chain_id, first_height)?;
        let mut checkpoints = checkpoints.take((end_height - first_height) as usize);
        while self.is_pending(&range, first_height) {
            let (mut entries, mut size) = (Vec::new(), 0);
            while size < HISTORY_BATCH_SIZE
                && let Some(entry) = block_in_place(|| checkpoints.next())
            {
                let entry = entry.with_context(|| format!("the history of chain {chain_id}"))?;
                size += 1 + entry.receipts.len();
                entries.push((entry.checkpoint, entry.receipts));
            }
            ensure!(
                !entries.is_empty(),
                "the history of chain {chain_id} ends before checkpoint {first_height}"
            );
            first_height += entries.len() as u64;
            let mut batch = create_batch_from_entries(entries);
            // The blocks of a halted built-in chain are on no later one.
            if !state.has_previous_network {
                (batch.pivots, batch.first_block_height) = (Vec::new(), 0);
            }
            self.deliver_batch(batch).await;
        }
        Ok(first_height > range.start.height)
    }

    /// Returns whether it delivered a batch. A node that claims to have the oldest checkpoints, but does not
    /// prove them, does not keep the later ones from being read.
    async fn read_from_nodes(&self, range: Range<Position>) -> Result<bool> {
        let Sources { first_heights, pruned_end } =
            self.nodes.find_sources(range.start.height).await;
        self.record_gaps(&range, [first_heights[0], pruned_end]);
        for height in first_heights {
            if self.stream_checkpoints(&range, height).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads `range` from `height`, and returns whether it delivered a batch. Returns early if every node
    /// fails, as after a pruning.
    async fn stream_checkpoints(&self, range: &Range<Position>, height: u64) -> Result<bool> {
        let state = self.states.borrow().clone();
        let (anchor, trusted) = (select_anchor(&self.config, &state), self.config.initial_cursor);
        let start = Position { height, ..range.start };
        if !self.is_pending(range, height)
            || state.has_backlog_before(start, &self.gaps.borrow().pruned)
        {
            return Ok(false);
        }
        let cursor: StreamCursor = match height == trusted.checkpoint_height + 1 {
            true => trusted,
            false => match self.nodes.try_earlier_cursor(anchor, height).await {
                Some(cursor) => cursor,
                None => return Ok(false),
            },
        };
        tracing::info!(first_height = height, last_height = range.end.height - 1, "backfilling");
        // The stored cursor has accepted the delays of these terms.
        let cursor = cursor.apply_min_confirmation_delay(Duration::ZERO);
        let mut stream = create_stream(&self.config, cursor, &state, Duration::ZERO)?;
        let (mut ancestry, mut has_delivered) = (CursorAncestry::new(state.cursor), false);
        while self.is_pending(range, stream.get_cursor().checkpoint_height + 1) {
            let receive = receive_checkpoints(&mut stream, Some(range.end.height - 1));
            if let Ok(result) = timeout(RETRY_INTERVAL, receive).await {
                let checkpoints: Vec<VerifiedCheckpoint> = result?;
                check_cursor(&state.cursor, &checkpoints)?;
                if !ancestry.verify_checkpoints(&self.nodes.clients, &checkpoints).await? {
                    break;
                }
                self.deliver_batch(create_batch(checkpoints)).await;
                has_delivered = true;
                continue;
            }
            let health = stream.get_health();
            if health.checkpoint_age >= self.config.stall_timeout {
                tracing::warn!("the backfill has stalled: {health}");
                break;
            }
            if health.nodes.iter().all(|node| matches!(node.outcome, Some(Err(_)))) {
                break;
            }
        }
        Ok(has_delivered)
    }
}
