//! Stores the blocks whose bodies are complete, and announces them (rule S4).

use std::sync::Arc;

use pawl_certificate::{Hash, Header};
use pawl_chain::{
    Block,
    dag::{BlockError, BlockStatus},
    verifier::VerifiedBody,
};
use pawl_gadget::Event;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{BlockSync, SyncContext, missing_blocks::ReceivedBody};
use crate::{Announcement, Context, DagMessage, fetch::Need};

/// A full response has about this many transactions, or this many small blocks (rule S7).
const RESPONSE_TRANSACTION_COUNT: f64 = 4096.0;
const RESPONSE_BLOCK_COUNT: f64 = 512.0;
/// A pass stores no further block once it has stored this part of a full response.
const MAX_PASS_SHARE: f64 = 0.125;
/// A link's last block is kept for this many of its response times.
const PIN_RESPONSE_COUNT: u32 = 4;

impl BlockSync {
    /// Returns whether it has taken a complete block.
    pub(super) fn store_blocks(&mut self, sync: &mut SyncContext) -> StoreResult<bool> {
        let mut total_share = 0.0;
        while total_share < MAX_PASS_SHARE
            && let Some(hash) = self.bodies.blocks.find_storable_block()
        {
            let missing = self.bodies.blocks.get_mut(&hash).expect("a storable block is missing");
            let ReceivedBody { transactions, source } = missing.body.take().expect("it has a body");
            let share =
                1.0 / RESPONSE_BLOCK_COUNT + transactions.len() as f64 / RESPONSE_TRANSACTION_COUNT;
            if missing.is_certified {
                self.downloads.postpone_other_links(sync.context, source, share);
            }
            let block = Block { header: Header::clone(&missing.header), transactions };
            self.store_block(sync, source, (hash, block))?;
            total_share += share;
        }
        self.is_every_link_due |= total_share > 0.0;
        Ok(total_share > 0.0)
    }

    fn store_block(
        &mut self,
        sync: &mut SyncContext,
        source: ConnectionId,
        (hash, block): (Hash, Block),
    ) -> StoreResult<()> {
        let SyncContext { context, mirror, fetch_queue, .. } = sync;
        let transaction_count = block.transactions.len();
        let event = Event::BlockReceived { hash, transaction_count };
        let status = match mirror.store_block(context, (hash, &block), event)? {
            Ok(status) => status,
            Err(BlockError::MissingDependency(_) | BlockError::Undecided) => {
                self.bodies.postpone_block(context.now, hash);
                return Ok(());
            }
            Err(error) => {
                self.bodies.refuse_block(context, hash, error.into());
                return Ok(());
            }
        };
        let is_live = status == BlockStatus::Live;
        let missing = self.bodies.remove_stored_block(&hash, is_live);
        if let Some(peer) = context.peers.get_mut(source) {
            let pinned_until =
                context.now + PIN_RESPONSE_COUNT * fetch_queue.get_response_time(source);
            self.last_blocks.insert(source, (hash, pinned_until));
            if is_live {
                peer.block_delivered_at = Some(context.now);
            } else if status == BlockStatus::Dead && missing.need == Need::Block {
                self.offers.charge_dead_block(context.now, source);
            }
        }
        if missing.is_certified {
            return Ok(());
        }
        if is_live && missing.is_target {
            let message = DagMessage::Announce(Arc::new(Announcement::new(
                block.header,
                &block.transactions,
            )));
            // The members pass a block among themselves. Other nodes still relay it to each other, so that
            // a miner does not lag with its own members.
            let is_flooded = !context.peers.is_trusted(source);
            context.peers.relay(&message.into(), |connection, peer| {
                (is_flooded || !peer.is_trusted || peer.remote_subscription.finality)
                    && connection != source
                    && !missing.holders.contains(&connection)
                    && self.offers.get_offer(connection, &hash).is_none()
            });
        }
        if !block.transactions.is_empty() {
            mirror.new_bodies.push(VerifiedBody::from_trusted(block.transactions));
        }
        Ok(())
    }

    /// Announces a block that this node has mined.
    pub fn announce_mined_block(context: &mut Context, block: &Block) {
        let announcement = Announcement::new(block.header.clone(), &block.transactions);
        let message = DagMessage::Announce(Arc::new(announcement)).into();
        context.peers.broadcast(&message, |_, peer| peer.carries_blocks());
    }
}
