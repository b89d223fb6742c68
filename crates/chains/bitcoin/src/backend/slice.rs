//! One bounded turn of work: messages from peers, then the next step of each part.

use std::time::Duration;

use pawl_gadget::Event;
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use super::BitcoinBackend;
use crate::{
    BitcoinMessage, Context, NodeRole, Source,
    links::{answer_request, send_blocks},
    nodes::{MINER_SOURCE, Recipient, Step},
    stake_proofs::VERIFICATION_COST,
    transactions::TransactionStep,
};

/// A slice takes no further message once its estimated cost has reached this.
const SLICE_COST: Duration = Duration::from_millis(1);

/// Borrows the fields of a backend that a [`Step`] has, and leaves the others available.
macro_rules! create_step {
    ($backend:ident, $context:ident) => {
        &mut Step {
            context: $context,
            mirror: &mut $backend.mirror,
            sessions: &mut $backend.sessions,
            certified: &mut $backend.certified,
            candidates: &mut $backend.candidates,
            relay: &mut $backend.relay,
        }
    };
}
pub(super) use create_step;

impl BitcoinBackend {
    pub(super) fn run_slice(&mut self, context: &mut Context) -> StoreResult<()> {
        self.is_slice_due = false;
        self.certified.update_base(context, &mut self.mirror)?;
        let mut cost = Duration::ZERO;
        while cost < SLICE_COST
            && let Some((connection, message)) = self.inbox.pop_front()
        {
            cost += if message.is_request() { SLICE_COST } else { message.estimate_cost() };
            if context.peers.get(connection).is_some() {
                self.handle_message(context, connection, message)?;
            }
        }
        self.run_node_steps(context)?;
        self.update_disputed_checkpoint()?;
        self.run_history_step(context)?;
        self.downloader.run_pass(create_step!(self, context));
        let depth = self.mirror.tree.take_reorg_depth();
        if depth > 0 {
            context.emit_event(Event::Reorg { depth });
            self.transactions.template.record_reorg();
        }
        let has_changed_mark = self.enforcer.take_mark_change();
        if has_changed_mark || depth > 0 {
            self.transactions.record_disconnection(has_changed_mark);
        }
        let is_synchronized = self.enforcer.is_synchronized(&self.mirror);
        self.wakeup_count += u64::from(self.activation.update_state(context, &self.mirror.tree));
        self.update_miner_admission(context, is_synchronized);
        // Rule B8.
        if self.mirror.has_flushed_bodies() {
            self.is_slice_due = true;
            self.mirror.delete_flushed_bodies()?;
        }
        self.is_slice_due |= self.transactions.run_step(&mut TransactionStep {
            is_synchronized,
            is_caught_up: self.certified.admits_uncertified(context),
            refused_tip: self.border.get_refused_tip(),
            enforcing_common_height: self.enforcer.get_common_height(),
            final_only_common_height: self.final_only.get_common_height(),
            context,
            mirror: &mut self.mirror,
            sessions: &mut self.sessions,
            history: &mut self.history,
        })?;
        self.mirror.write_changes()
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: BitcoinMessage,
    ) -> StoreResult<()> {
        let (now, step, downloader) =
            (context.now, create_step!(self, context), &mut self.downloader);
        match message {
            BitcoinMessage::Block { height, block } => {
                downloader.handle_pushed_block(step, connection, height, block)
            }
            BitcoinMessage::Announce { block, parent_hash } => {
                downloader.handle_announcement(step, connection, block, parent_hash)
            }
            BitcoinMessage::CompactBlock(compact) => {
                let (tree, known) =
                    (&step.mirror.tree, self.transactions.iter_known_transactions());
                if step.certified.admits_uncertified(step.context)
                    && let Some(block) = step.relay.compact.handle_block(
                        step.context,
                        tree,
                        connection,
                        compact,
                        known,
                    )
                {
                    step.candidates.add_block(Source::CompactBlock(connection), block);
                }
            }
            BitcoinMessage::GetBlockParts { hash, part_indexes } => {
                self.relay.compact.send_parts(context, connection, hash, &part_indexes)
            }
            BitcoinMessage::Response { id, response } => {
                downloader.handle_response(step, connection, id, response)?
            }
            BitcoinMessage::Request { id, request } => answer_request(
                context,
                &mut self.mirror,
                &mut self.history,
                (connection, id),
                request,
            )?,
            BitcoinMessage::StakeProof(proof) => {
                let (peers, cost) = (&mut context.peers, VERIFICATION_COST);
                if self.stake_proofs.is_new(&self.stakes, &proof)
                    && peers.charge_quota(now, connection, Quota::Announcements, cost)
                {
                    self.stake_proofs.verify_proof(context, Some(connection), proof);
                }
            }
            message => self.transactions.handle_message(context, connection, message),
        }
        Ok(())
    }

    fn run_node_steps(&mut self, context: &mut Context) -> StoreResult<()> {
        let (now, step) = (context.now, create_step!(self, context));
        // The border node's step precedes the enforcer's to supply blocks, and follows it to receive them.
        self.border.run_step(step, &mut self.history)?;
        step.certified.update_base(step.context, step.mirror)?;
        self.mined_blocks.run_step(step)?;
        self.enforcer.run_step(step)?;
        for (source, reason) in step.candidates.take_failed_sources() {
            match source {
                MINER_SOURCE => self.mined_blocks.record_rejection(reason),
                Source::Peer(connection) if step.context.peers.get(connection).is_none() => {}
                Source::Peer(connection) => self.downloader.record_rejection(now, connection),
                Source::CompactBlock(_) => {}
                Source::Node(_) => self.border.record_rejection(now),
            }
        }
        self.is_slice_due |= self.mined_blocks.run_step(step)?;
        self.border.run_step(step, &mut self.history)?;
        let is_connected = step.sessions.is_connected(NodeRole::FinalOnly);
        let (isolation, store) = (&mut self.monitors.isolation, &*step.mirror.store);
        self.final_only.set_isolation(isolation.update_state(step.context, store, is_connected)?);
        self.final_only.run_step(step, &mut self.history)?;
        self.monitors.run_step(step, self.border.take_report())?;
        if context.checkpoints.is_behind() {
            self.wakeup_count += 1;
        }
        Ok(())
    }

    fn run_history_step(&mut self, context: &mut Context) -> StoreResult<()> {
        let mirror = &self.mirror;
        let has_anchor = self.enforcer.has_active_block(mirror, mirror.final_chain.anchor.height);
        let oldest_height = mirror.final_chain.get_oldest_header_height();
        self.kernel_backfill.request_blocks(context.now, mirror, &mut self.history)?;
        let read = self.history.run_step(create_step!(self, context), has_anchor)?;
        self.is_slice_due |=
            read.is_some() || self.mirror.final_chain.get_oldest_header_height() < oldest_height;
        let Some((recipient, blocks)) = read else { return Ok(()) };
        match recipient {
            Recipient::Peer { connection, id, offset } => {
                send_blocks(context, (connection, id), blocks, offset)
            }
            Recipient::Node(NodeRole::Enforcing) => {
                self.transactions.scan.add_read_blocks(context.now, blocks)
            }
            Recipient::KernelIndex => {
                self.kernel_backfill.add_blocks(context.now, &self.mirror, &blocks)?
            }
            Recipient::Node(NodeRole::Border) => self.border.add_read_blocks(context.now, blocks),
            Recipient::Node(NodeRole::FinalOnly) => {
                self.final_only.add_read_blocks(context.now, blocks)
            }
        }
        Ok(())
    }
}
