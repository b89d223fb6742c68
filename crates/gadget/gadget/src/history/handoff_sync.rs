//! Fetches the handoffs of the evidence period that precede a snapshot's trusted checkpoint, newest first.
//! A proof for a client's earlier record needs them. Rule N11.

use borsh::BorshSerialize;
use pawl_certificate::{Committee, SignatureScheme, compute_accumulator_leaf};
use pawl_finality::leaves::{LeafProof, LeafRange, compute_first_evidence_height};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::{Batch, StoreResult, Table};

use super::link_rotation::LinkRotation;
use crate::{
    CheckpointChain, Context, Message, PAIRING_COST, RequestId, SnapshotMessage, SnapshotRequest,
    SnapshotResponse,
};

/// A snapshot sync counts its ids from 0.
pub(super) const HANDOFF_REQUEST_ID: RequestId = RequestId::MAX;

#[derive(Default)]
pub(super) struct HandoffSync {
    rotation: LinkRotation,
    /// Every handoff above this height is stored.
    unchecked_height: Option<u64>,
    /// The height of the open request.
    requested_height: Option<u64>,
    /// The link that has delivered since the last tick. One handoff per tick leaves time for other work.
    source: Option<ConnectionId>,
}

impl HandoffSync {
    /// Returns the newest missing handoff whose leaf is stored.
    fn find_missing_height(&mut self, checkpoints: &CheckpointChain) -> StoreResult<Option<u64>> {
        let (chain, parameters) =
            (&checkpoints.certificates, &checkpoints.election.get_context().parameters);
        let height = self.unchecked_height.get_or_insert_with(|| {
            (chain.get_first_retained_height() - 1) / parameters.term_length
                * parameters.term_length
        });
        let first_height =
            compute_first_evidence_height(checkpoints.get_executed().height, parameters).max(1);
        while *height >= first_height {
            if chain.get_certificate(*height)?.is_none() {
                let has_leaf = *height >= LeafRange::load(&*checkpoints.store)?.first_height;
                return Ok(has_leaf.then_some(*height));
            }
            *height -= parameters.term_length;
        }
        Ok(None)
    }

    pub fn handle_tick<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
    ) -> StoreResult<()> {
        let (chain, source) = (&context.checkpoints.certificates, self.source.take());
        let is_due = source.is_some() || self.rotation.is_due(context.now);
        if !is_due || chain.get_first_retained_height() == 0 || !chain.is_trusted() {
            return Ok(());
        }
        self.requested_height = self.find_missing_height(&context.checkpoints)?;
        let Some(height) = self.requested_height else { return Ok(()) };
        for connection in source.map_or_else(|| self.rotation.select_links(context), |it| vec![it])
        {
            let request = SnapshotRequest::Checkpoint { height };
            let message = SnapshotMessage::Request { id: HANDOFF_REQUEST_ID, request };
            context.peers.send(connection, Message::Snapshot(message));
        }
        Ok(())
    }

    /// Stores the requested handoff and its record, if the node's accumulator commits to it.
    pub fn receive_response<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        scheme: &dyn SignatureScheme,
        connection: ConnectionId,
        response: SnapshotResponse,
    ) -> StoreResult<()> {
        let SnapshotResponse::Checkpoint(entry) = response else { return Ok(()) };
        let ((certificate, record), checkpoints) = (*entry, &context.checkpoints);
        let (height, size) = (certificate.checkpoint.height, checkpoints.get_executed().height);
        if self.requested_height != Some(height)
            || !context.peers.charge_quota(context.now, connection, Quota::Requests, PAIRING_COST)
        {
            return Ok(());
        }
        let Some(proof) = LeafProof::load(&*checkpoints.store, height, size)? else {
            return Ok(());
        };
        let is_genuine = |committee: &Committee| {
            compute_accumulator_leaf(&certificate.checkpoint_hash) == proof.leaf
                && certificate.clone().verify(scheme, committee).is_ok()
        };
        let Some(committee) = Committee::new(record).ok().filter(is_genuine) else {
            context
                .peers
                .disconnect(connection, format!("its handoff at height {height} is invalid"));
            return Ok(());
        };
        (self.requested_height, self.source) = (None, Some(connection));
        let (record, mut batch) = (committee.get_record(), Batch::default());
        batch.put(Table::Certificates, &height.to_be_bytes(), &certificate);
        batch.put(Table::Committees, &record.term.to_be_bytes(), record);
        checkpoints.store.write(batch)
    }
}
