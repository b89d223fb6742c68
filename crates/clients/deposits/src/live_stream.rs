//! The checkpoints after the cursor, and the conditions under which the cursor passes them.

use std::{cmp::max_by_key, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use pawl_api::Deposit;
use pawl_certificate::{Certificate, Checkpoint, Receipt};
use pawl_client::{
    ChainOrigin, DepositStream, StreamCursor, StreamError, TrustPolicy, VerifiedCheckpoint,
};
use tokio::sync::SetOnce;

use crate::{ServiceConfig, nodes::Nodes, position::Position, scan::Batch, state::State};

/// A stream is often a checkpoint behind another instance, and a restart discards its downloads.
const MAX_STALL_BEHIND_CURSOR: Duration = Duration::from_secs(5);

/// The history up to the stored cursor and up to the committee record is trusted, so the later of
/// them is the anchor.
pub(crate) fn select_anchor(config: &ServiceConfig, state: &State) -> StreamCursor {
    max_by_key(state.cursor, config.initial_cursor, |it| it.checkpoint_height)
}

/// Returns the stream after `cursor`.
pub(crate) fn create_stream(
    config: &ServiceConfig,
    cursor: StreamCursor,
    state: &State,
    min_confirmation_delay: Duration,
) -> Result<DepositStream> {
    let urls = Vec::from_iter(config.rpc_urls.iter().map(|url| url.expose_secret()));
    let anchor = Some(select_anchor(config, state).apply_pin(config.pin_hash));
    let policy = TrustPolicy { anchor, min_confirmation_delay };
    Ok(DepositStream::with_policy(&urls, cursor.apply_pin(config.pin_hash), policy)?)
}

fn create_live_stream(config: &ServiceConfig, state: &State) -> Result<DepositStream> {
    let record_ms = config.initial_cursor.min_confirmation_delay_ms.unwrap_or(0);
    let (cursor, delay) = match config.min_confirmation_delay {
        Some(delay) => (state.cursor.apply_min_confirmation_delay(delay), delay),
        None => (state.cursor, Duration::from_millis(record_ms)),
    };
    create_stream(config, cursor, state, delay)
}

/// Waits for one checkpoint, and adds those that are already downloaded, up to `until_height`. Cancel-safe.
pub(crate) async fn receive_checkpoints(
    stream: &mut DepositStream,
    until_height: Option<u64>,
) -> Result<Vec<VerifiedCheckpoint>, StreamError> {
    let mut checkpoints = vec![stream.receive_checkpoint().await?];
    while Some(stream.get_cursor().checkpoint_height) != until_height
        && let Some(checkpoint) = stream.take_received_checkpoint()?
    {
        checkpoints.push(checkpoint);
    }
    Ok(checkpoints)
}

/// A Bitcoin-family chain is linear, so its checkpoints have `block_count` consecutive heights.
pub(crate) fn get_first_block_height(checkpoint: &Checkpoint) -> u64 {
    (checkpoint.pivot_height + 1).saturating_sub(checkpoint.block_count.into())
}

/// `entries` is consecutive and not empty.
pub(crate) fn create_batch_from_entries(entries: Vec<(Checkpoint, Vec<Receipt>)>) -> Batch {
    let list_transfers = |(checkpoint, receipts): (Checkpoint, Vec<Receipt>)| {
        (0..).zip(receipts).map(|(index, it)| Deposit::new(&checkpoint, index, it)).collect()
    };
    let (first, _) = &entries[0];
    Batch {
        first_block_height: get_first_block_height(first),
        chain_id: first.chain_id,
        first_height: first.height,
        pivots: entries.iter().map(|(checkpoint, _)| checkpoint.get_pivot()).collect(),
        transfers: entries.into_iter().map(list_transfers).collect(),
    }
}

/// `checkpoints` is consecutive and not empty.
pub(crate) fn create_batch(checkpoints: Vec<VerifiedCheckpoint>) -> Batch {
    let entries = checkpoints.into_iter().map(|it| (it.certificate.checkpoint, it.receipts));
    create_batch_from_entries(entries.collect())
}

/// Fails if `checkpoints` contradicts the stored `cursor`.
pub(crate) fn check_cursor(
    cursor: &StreamCursor,
    checkpoints: &[VerifiedCheckpoint],
) -> Result<(), StreamError> {
    for VerifiedCheckpoint { certificate, .. } in checkpoints {
        let Certificate { checkpoint, checkpoint_hash, .. } = certificate;
        let hash = match checkpoint.height.checked_sub(cursor.checkpoint_height) {
            Some(0) => *checkpoint_hash,
            Some(1) => checkpoint.parent_hash,
            _ => continue,
        };
        if cursor.checkpoint_hash.is_some_and(|stored_hash| stored_hash != hash) {
            return Err(StreamError::Conflict(Box::new(certificate.clone())));
        }
    }
    Ok(())
}

/// Returns whether the database must cover a halted chain, if its first known chain continues one.
fn may_lack_history(state: &State) -> bool {
    state.first_position == Position::MIN && state.halted_chains.is_empty()
}

pub(crate) struct LiveStream {
    pub stream: DepositStream,
    /// The received checkpoints that the cursor has yet to pass. Nothing is received while there are any.
    pub pending: Vec<VerifiedCheckpoint>,
    /// Started once `may_lack_history` holds.
    origin_request: Option<Arc<SetOnce<ChainOrigin>>>,
}

impl LiveStream {
    pub fn new(config: &ServiceConfig, state: &State) -> Result<Self> {
        Ok(Self {
            stream: create_live_stream(config, state)?,
            pending: Vec::new(),
            origin_request: None,
        })
    }

    /// Returns the height that the cursor has after all checkpoints but the pending ones.
    pub fn get_passed_height(&self) -> u64 {
        self.stream.get_cursor().checkpoint_height - self.pending.len() as u64
    }

    /// Returns whether the pending checkpoints wait for a node's proof of the chain's origin.
    pub fn is_awaiting_origin(&self, state: &State) -> bool {
        state.is_unused() && self.origin_request.as_ref().is_some_and(|it| !it.initialized())
    }

    /// Returns how many of the pending checkpoints the cursor may pass now. The others wait, and the
    /// worker asks again within a second, while the backfill and the address files continue.
    ///
    /// Every condition on the cursor's advance belongs here. It runs outside the database's lock.
    pub fn count_admitted_checkpoints(&mut self, state: &State, nodes: &Nodes) -> Result<usize> {
        if may_lack_history(state) && (self.origin_request.is_some() || !self.pending.is_empty()) {
            // Nodes of earlier releases cannot prove the origin, so a database that is in use does not wait.
            let should_wait = self.origin_request.is_none() || state.is_unused();
            let request = self
                .origin_request
                .get_or_insert_with(|| nodes.request_origin(state.cursor.chain_id));
            if should_wait {
                nodes.poll_origin(request);
            }
            match request.get() {
                Some(ChainOrigin { recovery_point: Some(point), .. }) => bail!(
                    "this chain continues the halted chain {}, which the database has not read; \
                     add --recovery-history to credit its deposits too, or --start-height 1 to skip them",
                    point.chain_id
                ),
                Some(ChainOrigin { network_start: Some(start), .. })
                    if start.is_recovery && state.is_unused() =>
                {
                    bail!(
                        "this network continues a halted one after block {}, and a new database cannot read that; \
                         restore a backup and add --previous-chain, or add --start-height 1 to skip its deposits",
                        start.anchor.height
                    )
                }
                None if state.is_unused() => return Ok(0),
                _ => {}
            }
        }
        Ok(self.pending.len())
    }

    /// Moves the cursor of `state` over the first `count` pending checkpoints, and makes the new ones
    /// unscanned. Returns `None` if a gap separates them from the cursor, as after a restore.
    pub fn advance_cursor(
        &mut self,
        count: usize,
        config: &ServiceConfig,
        state: &mut State,
    ) -> Result<Option<Batch>> {
        let (checkpoints, start) = (&self.pending[..count], state.get_next_position());
        check_cursor(&state.cursor, checkpoints)?;
        if self.get_passed_height() >= start.height {
            return Ok(None);
        }
        let minimum_ms = state.cursor.min_confirmation_delay_ms.unwrap_or(0);
        for VerifiedCheckpoint { committee, cursor, .. } in checkpoints {
            if cursor.checkpoint_height < start.height {
                continue;
            }
            let (record, stored_ms) =
                (committee.get_record(), state.cursor.min_confirmation_delay_ms);
            state.cursor = *cursor;
            state.block_interval_ms = record.parameters.map_or(0, |it| it.block_interval_ms);
            if config.min_confirmation_delay.is_some() {
                continue;
            }
            // Rule F22, with a minimum that another instance may have raised above that of this stream.
            let minimum = Duration::from_millis(minimum_ms);
            if let Some(actual) = record.parameters.map(|it| it.get_confirmation_delay())
                && actual < minimum
            {
                return Err(
                    StreamError::DelayTooShort { term: record.term, actual, minimum }.into()
                );
            }
            state.cursor.min_confirmation_delay_ms =
                cursor.min_confirmation_delay_ms.map(|own_ms| own_ms.max(minimum_ms)).or(stored_ms);
        }
        // The chain id has proven that no chain precedes it.
        let origin = self.origin_request.as_ref().and_then(|it| it.get());
        if may_lack_history(state) && origin.is_some_and(|it| it.recovery_point.is_none()) {
            state.first_position = Position { height: 1, ..start };
        }
        state.add_unscanned(start..Position::MAX);
        Ok(Some(create_batch(self.pending.drain(..count).collect())))
    }

    /// Restarts the stream if it is ahead of the committed `state`, or is stalled behind it: the nodes may
    /// lack the checkpoints that another instance has credited.
    pub fn align_stream(&mut self, config: &ServiceConfig, state: &State) -> Result<()> {
        let height = state.cursor.checkpoint_height;
        let is_ahead = self.get_passed_height() > height;
        if is_ahead {
            tracing::warn!(height, "the database's cursor moved back, as after a restore");
        }
        let is_stalled_behind = self.stream.get_cursor().checkpoint_height < height
            && self.pending.is_empty()
            && self.stream.get_health().checkpoint_age >= MAX_STALL_BEHIND_CURSOR;
        if is_ahead || is_stalled_behind {
            (self.stream, self.pending) = (create_live_stream(config, state)?, Vec::new());
        }
        Ok(())
    }
}
