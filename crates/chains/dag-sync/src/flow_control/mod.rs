//! Limits this node's blocks and backlog to what the committee stores (rule S17).
//!
//! Members acknowledge the blocks that they store. A new block is *small*, unless it and the large blocks
//! in its past that the committee lacks fit a window, and none of those is overdue. So the members can
//! fetch a miner's chain in the time of one window, however fast that miner is.

mod committee_view;
mod window;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use committee_view::CommitteeView;
use pawl_certificate::{BlockId, Hash, Header, Parameters, PublicKey};
use pawl_chain::dag::Dag;
use pawl_peers::ConnectionId;
use window::Window;

use crate::{Context, DagMessage, MAX_ACKNOWLEDGED_BLOCKS};

/// Small blocks carry up to this many transactions per second. They are neither limited nor acknowledged.
const SMALL_BLOCK_RATE: f64 = 512.0;
const MIN_SMALL_BLOCK_LENGTH: usize = 16;

#[derive(Default)]
pub(crate) struct FlowControl {
    own_key: Option<PublicKey>,
    window: Window,
    /// Each member link's newest acknowledgements, which may precede their blocks.
    recent_acknowledgements: BTreeMap<ConnectionId, (PublicKey, VecDeque<Hash>)>,
    /// The large blocks that this member has stored and not acknowledged.
    unsent_acknowledgements: Vec<Hash>,
}

/// Returns the most transactions of a small block.
fn compute_small_length(parameters: &Parameters) -> usize {
    let length = SMALL_BLOCK_RATE * parameters.get_block_interval().as_secs_f64();
    (length as usize).max(MIN_SMALL_BLOCK_LENGTH)
}

impl FlowControl {
    pub fn new(own_key: Option<PublicKey>) -> Self {
        Self { own_key, ..Self::default() }
    }

    /// Takes the block `hash` that this node has just stored.
    pub fn record_block(
        &mut self,
        context: &Context,
        parameters: &Parameters,
        (hash, header): (Hash, &Header),
        transaction_count: usize,
    ) {
        let is_large = transaction_count > compute_small_length(parameters);
        if is_large && self.own_key.is_some_and(|key| context.checkpoints.is_member(&key)) {
            self.unsent_acknowledgements.push(hash);
        }
        let (block, cost) =
            (BlockId { height: header.height, hash }, if is_large { transaction_count } else { 0 });
        if self.window.add_block(context.now, block, header.iter_dependencies(), cost) {
            let acknowledgements = self.recent_acknowledgements.values();
            for (key, _) in acknowledgements.filter(|(_, hashes)| hashes.contains(&hash)) {
                self.window.add_holder(*key, &[hash]);
            }
        }
    }

    /// Sends this member's acknowledgements to its subscribers.
    pub fn send_acknowledgements(&mut self, context: &mut Context) {
        for hashes in mem::take(&mut self.unsent_acknowledgements).chunks(MAX_ACKNOWLEDGED_BLOCKS) {
            let message = DagMessage::Acknowledge(hashes.to_vec()).into();
            context.peers.relay(&message, |_, peer| peer.remote_subscription.finality);
        }
    }

    /// Records that the peer at `connection` has stored `hashes`, and so their past.
    pub fn handle_acknowledgement(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        hashes: &[Hash],
    ) {
        let peer = context.peers.get(connection).filter(|peer| peer.is_trusted && peer.is_relay);
        let Some(key) = peer.and_then(|peer| peer.signer) else { return };
        self.window.add_holder(key, hashes);
        let (_, recent_hashes) =
            self.recent_acknowledgements.entry(connection).or_insert((key, VecDeque::new()));
        recent_hashes.extend(hashes);
        recent_hashes.drain(..recent_hashes.len().saturating_sub(MAX_ACKNOWLEDGED_BLOCKS));
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.recent_acknowledgements.remove(&connection);
    }

    /// Must precede the use of the limits.
    pub fn update_window(&mut self, context: &Context, dag: &Dag) {
        self.window.advance_time(context.now);
        if !self.window.is_empty() {
            let committee = CommitteeView::new(context, self.own_key);
            self.window.release_blocks(&committee, dag.get_checkpoint().height, dag.get_tip().hash);
        }
    }

    /// Returns the most transactions of a new block with `dependencies`.
    pub fn compute_block_limit(&self, parameters: &Parameters, dependencies: &[Hash]) -> usize {
        self.window.compute_free_space(dependencies).max(compute_small_length(parameters))
    }

    /// Returns whether a block was recently overdue.
    pub fn is_congested(&self) -> bool {
        self.window.is_congested()
    }

    /// Returns the backlog from which clients are refused.
    pub fn compute_backlog_limit(&self) -> usize {
        self.window.compute_backlog_limit()
    }
}
