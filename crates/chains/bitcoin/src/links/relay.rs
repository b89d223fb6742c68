//! Passes on the blocks that the enforcing node has stored, and records the forks that it was spared.

use std::collections::{BTreeMap, VecDeque};

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::Event;
use pawl_peers::ConnectionId;
use pawl_status::RefusedFork;

use super::{BitcoinMessage, CompactRelay, message::MAX_PUSHED_BLOCK_BYTES};
use crate::{Context, Network, RawBlock, Source, mirror::BlockTree};

/// The number of each peer's newest blocks that are not sent back to it.
const REMEMBERED_BLOCK_COUNT: usize = 8;

pub(crate) struct BlockRelay {
    pub compact: CompactRelay,
    peer_blocks: BTreeMap<ConnectionId, VecDeque<Hash>>,
    /// The oldest seen block of the newest refused fork.
    refused_root: Option<Hash>,
}

impl BlockRelay {
    pub fn new(network: Network) -> Self {
        let (peer_blocks, refused_root) = Default::default();
        Self { compact: CompactRelay::new(network), peer_blocks, refused_root }
    }

    pub fn record_peer_block(&mut self, connection: ConnectionId, hash: Hash) {
        let hashes = self.peer_blocks.entry(connection).or_default();
        hashes.truncate(REMEMBERED_BLOCK_COUNT - 1);
        hashes.push_front(hash);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.peer_blocks.remove(&connection);
    }

    /// Also records `source` as the first to deliver the new block `id`, for eviction (rule S12).
    pub fn relay_block(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        id: BlockId,
        block: RawBlock,
        source: Source,
    ) {
        self.compact.bits = block.get_header().map(|header| header.decode().bits);
        self.compact.relay_block(context, tree, &block, source);
        if let Source::Peer(connection) | Source::CompactBlock(connection) = source
            && let Some(peer) = context.peers.get_mut(connection)
        {
            peer.block_delivered_at = Some(context.now);
        }
        let message = match block.get_header().filter(|_| block.0.len() > MAX_PUSHED_BLOCK_BYTES) {
            Some(header) => {
                BitcoinMessage::Announce { block: id, parent_hash: header.get_parent_hash() }
            }
            None => BitcoinMessage::Block { height: id.height, block },
        };
        let is_own = matches!(source, Source::Node(_));
        context.peers.broadcast(&message.into(), |connection, peer| {
            (if is_own { peer.carries_blocks() } else { peer.is_relay })
                && source != Source::Peer(connection)
                && self.peer_blocks.get(&connection).is_none_or(|it| !it.contains(&id.hash))
        });
    }

    /// Records a chain from `root` to `tip` that conflicts with the base, if it is the longer one.
    pub fn record_refused_fork(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        root: Hash,
        tip: BlockId,
    ) {
        let (own_tip_height, finalized_height) =
            (tree.get_tip().height, tree.get_checkpoint().height);
        if tip.height <= own_tip_height || context.refused_forks.contains_tip(&tip.hash) {
            return;
        }
        let fork = RefusedFork {
            tip_hash: tip.hash,
            tip_height: tip.height,
            own_tip_height,
            finalized_height,
            refused_at_ms: context.get_unix_time().as_millis() as u64,
        };
        // A fork that grows keeps one entry and one event.
        let is_extension = self.refused_root.replace(root) == Some(root);
        if !is_extension {
            context.emit_event(Event::ForkRefused(fork.clone()));
        }
        context.refused_forks.add_fork(fork, is_extension);
    }
}
