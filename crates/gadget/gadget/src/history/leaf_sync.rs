//! Fetches the accumulator's leaves of the evidence period that precede a snapshot, newest first. Rule N11.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_finality::leaves::{LeafPage, LeafRange, MAX_PAGE_LEAVES, compute_first_kept_leaf};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use tracing::info;

use super::{HistoryRequest, link_rotation::LinkRotation, send_request};
use crate::{Context, MESSAGE_COST};

/// The estimated time to read or to store the two rows of one leaf.
pub(super) const LEAF_COST: Duration = Duration::from_micros(2);

#[derive(Default)]
pub(super) struct LeafSync {
    rotation: LinkRotation,
}

/// Returns the request for the missing leaves, if there are any.
fn create_request<M>(context: &Context<M>) -> StoreResult<Option<HistoryRequest>> {
    let checkpoints = &context.checkpoints;
    let parameters = &checkpoints.election.get_context().parameters;
    let heights = compute_first_kept_leaf(checkpoints.get_executed().height, parameters)
        ..LeafRange::load(&*checkpoints.store)?.first_height;
    Ok((!heights.is_empty()).then_some(HistoryRequest::Leaves { heights }))
}

impl LeafSync {
    pub fn handle_tick<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
    ) -> StoreResult<()> {
        let first_retained_height = context.checkpoints.certificates.get_first_retained_height();
        if !self.rotation.is_due(context.now) || first_retained_height == 0 {
            return Ok(());
        }
        let Some(request) = create_request(context)? else { return Ok(()) };
        for connection in self.rotation.select_links(context) {
            send_request(context, connection, request.clone());
        }
        Ok(())
    }
}

/// Stores the leaves of `page` that precede the stored ones, and asks its sender for the next.
pub(super) fn receive_page<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    connection: ConnectionId,
    page: LeafPage,
) -> StoreResult<()> {
    let leaf_count = page.leaves.len();
    if leaf_count > MAX_PAGE_LEAVES {
        let reason = format!("a page has {leaf_count} leaves, expected at most {MAX_PAGE_LEAVES}");
        context.peers.disconnect(connection, reason);
        return Ok(());
    }
    let cost = MESSAGE_COST + LEAF_COST * leaf_count as u32;
    if !context.peers.charge_quota(context.now, connection, Quota::Requests, cost)
        || create_request(context)?.is_none()
    {
        return Ok(());
    }
    match page.create_batch(&*context.checkpoints.store)? {
        Ok(Some(batch)) => {
            context.checkpoints.store.write(batch)?;
            match create_request(context)? {
                Some(request) => send_request(context, connection, request),
                None => {
                    info!("fetched the checkpoint hashes of the evidence period");
                    context.persistence.request_sync();
                }
            }
        }
        Ok(None) => {}
        Err(error) => context.peers.disconnect(connection, error.to_string()),
    }
    Ok(())
}
