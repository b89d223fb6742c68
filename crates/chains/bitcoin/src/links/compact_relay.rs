//! Passes on large blocks in compact form, before the enforcing node has validated them (rule B30).
//!
//! This is only a shortcut. Each hash gets one attempt, and rule B14 delivers the block whatever its result.

use std::{collections::VecDeque, time::Duration};

use bitcoin::CompactTarget;
use pawl_certificate::Hash;
use pawl_gadget::{count_bytes, estimate_response_cost};
use pawl_peers::{ConnectionId, Quota};

use super::{
    BitcoinMessage, CompactBlock, compact_block::Reconstruction, message::MAX_PUSHED_BLOCK_BYTES,
};
use crate::{Context, Network, RawBlock, RawHeader, RawTransaction, Source, mirror::BlockTree};

/// Bounds the attempts on a test network, where a proof of work costs nothing.
const MAX_ATTEMPTS_PER_PARENT: usize = 2;
const MAX_ATTEMPT_COUNT: usize = 4;
/// The estimated times of one proof of work, and of encoding or reconstructing a full block.
const WORK_COST: Duration = Duration::from_micros(500);
const CODING_COST: Duration = Duration::from_millis(10);

enum AttemptState {
    /// The parts at these indexes have been requested on this link.
    Requested(ConnectionId, Vec<u16>),
    Relayed(RawBlock),
    Failed,
}

struct Attempt {
    header: RawHeader,
    state: AttemptState,
}

pub(crate) struct CompactRelay {
    network: Network,
    /// The difficulty of the newest block that the enforcing node has checked.
    pub(super) bits: Option<CompactTarget>,
    /// Newest first.
    attempts: VecDeque<Attempt>,
}

impl CompactRelay {
    pub fn new(network: Network) -> Self {
        Self { network, bits: None, attempts: VecDeque::new() }
    }

    fn find_state(&self, hash: &Hash) -> Option<&AttemptState> {
        self.attempts.iter().find(|it| it.header.compute_hash() == *hash).map(|it| &it.state)
    }

    fn set_state(&mut self, header: RawHeader, state: AttemptState) {
        self.attempts.retain(|attempt| attempt.header != header);
        self.attempts.truncate(MAX_ATTEMPT_COUNT - 1);
        self.attempts.push_front(Attempt { header, state });
    }

    pub fn is_waiting_for_parts(&self, hash: &Hash) -> bool {
        matches!(self.find_state(hash), Some(AttemptState::Requested(..)))
    }

    /// Returns whether `header` has had no attempt, can become the tip, and has the current difficulty.
    fn admits_header(
        &self,
        context: &mut Context,
        tree: &BlockTree,
        header: &RawHeader,
        source: Source,
    ) -> bool {
        let (parent_hash, fields) = (header.get_parent_hash(), header.decode());
        let siblings = self.attempts.iter().filter(|it| it.header.get_parent_hash() == parent_hash);
        let is_admitted = siblings.count() < MAX_ATTEMPTS_PER_PARENT
            && self.attempts.iter().all(|attempt| attempt.header != *header)
            && tree
                .find_parent(&parent_hash)
                .is_some_and(|it| it.height + 1 >= tree.get_tip().height)
            && self.bits == Some(fields.bits);
        is_admitted && {
            source.charge_quota(context, Quota::Announcements, WORK_COST);
            header.has_verified_work(self.network)
        }
    }

    /// Takes a whole block from a miner, a node or a peer.
    pub fn relay_block(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        block: &RawBlock,
        source: Source,
    ) {
        if let Some(header) = block.get_header().filter(|_| block.0.len() > MAX_PUSHED_BLOCK_BYTES)
            && self.admits_header(context, tree, &header, source)
            && let Some(compact) = CompactBlock::new(block, &[])
        {
            self.broadcast_block(context, compact, block.clone(), source);
        }
    }

    fn broadcast_block(
        &mut self,
        context: &mut Context,
        compact: CompactBlock,
        block: RawBlock,
        source: Source,
    ) {
        self.set_state(compact.header, AttemptState::Relayed(block));
        context.peers.broadcast(
            &BitcoinMessage::CompactBlock(compact).into(),
            |connection, peer| match source {
                Source::Node(_) => peer.carries_blocks(),
                Source::Peer(sender) | Source::CompactBlock(sender) => {
                    peer.is_relay && connection != sender
                }
            },
        );
    }

    /// Returns the block if it is new and complete. `known` are the transactions that it may have.
    pub fn handle_block<'a>(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        connection: ConnectionId,
        compact: CompactBlock,
        known: impl Iterator<Item = &'a RawTransaction>,
    ) -> Option<RawBlock> {
        let (header, source) = (compact.header, Source::Peer(connection));
        let hash = header.compute_hash();
        let requested_indexes = match self.find_state(&hash) {
            _ if tree.find_block(&hash).is_some() => return None,
            Some(AttemptState::Requested(link, indexes)) if *link == connection => indexes.clone(),
            _ => self.admits_header(context, tree, &header, source).then(Vec::new)?,
        };
        source.charge_quota(context, Quota::Announcements, CODING_COST);
        match compact.reconstruct_block(known) {
            Reconstruction::Complete(block) => {
                self.broadcast_block(
                    context,
                    compact.remove_literals(&requested_indexes),
                    block.clone(),
                    source,
                );
                return Some(block);
            }
            Reconstruction::Incomplete(part_indexes) if requested_indexes.is_empty() => {
                self.set_state(header, AttemptState::Requested(connection, part_indexes.clone()));
                context
                    .peers
                    .send(connection, BitcoinMessage::GetBlockParts { hash, part_indexes });
            }
            _ => self.set_state(header, AttemptState::Failed),
        }
        None
    }

    /// Answers a [`BitcoinMessage::GetBlockParts`].
    pub fn send_parts(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        hash: Hash,
        part_indexes: &[u16],
    ) {
        if let Some(AttemptState::Relayed(block)) = self.find_state(&hash)
            && context.peers.charge_quota(context.now, connection, Quota::Requests, CODING_COST)
            && let Some(compact) = CompactBlock::new(block, part_indexes)
        {
            let cost = estimate_response_cost(count_bytes(&compact));
            context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
            context.peers.send(connection, BitcoinMessage::CompactBlock(compact));
        }
    }
}
