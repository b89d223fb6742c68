//! Fetches the blocks of the certificates that this node has not executed (rule S6).

use std::time::Duration;

use pawl_certificate::Hash;
use pawl_gadget::MAX_RESPONSE_CERTIFICATES;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{
    BlockSync,
    download::{Download, Target},
    headers::CheckedHeaders,
};
use crate::{Context, Mirror};

/// The state of a node that is behind.
pub(super) struct CatchUp {
    started_at: Duration,
    /// The checkpoint height of the first download that could have ended it.
    fetched_height: Option<u64>,
    /// The height and the pivot block of the last checkpoint whose headers have arrived.
    pub last_target: Option<(u64, Hash)>,
}

fn is_behind(Context { checkpoints, .. }: &Context) -> bool {
    !checkpoints.is_halted()
        && (checkpoints.is_behind() || checkpoints.is_below_trusted_checkpoint())
}

/// Returns the pivot block of the next checkpoint to execute, if this node has its certificate.
fn find_next_pivot(Context { checkpoints, .. }: &Context) -> StoreResult<Option<Hash>> {
    let next =
        checkpoints.get_certificates().get_certificate(checkpoints.get_executed().height + 1)?;
    Ok(next.map(|next| next.checkpoint.pivot_hash))
}

/// Returns whether the missing `headers` include the pivot block of the next checkpoint to execute.
pub(super) fn has_next_pivot(context: &Context, headers: &CheckedHeaders) -> StoreResult<bool> {
    Ok(find_next_pivot(context)?.is_some_and(|hash| headers.missing.iter().any(|it| it.0 == hash)))
}

impl BlockSync {
    /// Returns whether this node fetches other blocks than certified ones. One that is behind does so if
    /// certificates arrive faster than a download ends, since it would otherwise stay behind forever.
    pub(super) fn follows_offers(&self, context: &Context) -> bool {
        let fetched_height = self.catch_up.as_ref().and_then(|it| it.fetched_height);
        let is_trailing =
            fetched_height.is_some_and(|it| it <= context.checkpoints.get_executed().height);
        !is_behind(context) || is_trailing
    }

    pub(super) fn schedule_certified_blocks(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
    ) -> StoreResult<()> {
        if !is_behind(context) {
            self.catch_up = None;
            return Ok(());
        }
        let (now, height) = (context.now, context.checkpoints.get_executed().height + 1);
        let &mut CatchUp { started_at, last_target, .. } = self.catch_up.get_or_insert(CatchUp {
            started_at: now,
            fetched_height: None,
            last_target: None,
        });
        let Some(hash) = find_next_pivot(context)? else { return Ok(()) };
        if mirror.has_block(&hash)? {
            return Ok(());
        }
        // The past of an offered block holds the certified ones.
        let mut hedge_times =
            self.downloads.find_hedge_times(|it| !matches!(it.target, Target::Needed(_)));
        let is_known = self.bodies.blocks.contains(&hash);
        if is_known {
            self.bodies.blocks.raise_need(hash, true);
            // Bodies are fetched several checkpoints ahead, and would be verified if an offer named them first.
            let certified_height = context.checkpoints.get_certified_height();
            let certificates = context.checkpoints.get_certificates();
            if let Some(newest) = certificates.get_certificate(certified_height)? {
                self.bodies.blocks.raise_need(newest.checkpoint.pivot_hash, true);
            }
            for (connection, peer) in context.peers.iter().filter(|it| it.1.carries_blocks()) {
                let targets = last_target.into_iter().chain([(height, hash)]);
                let may_retry =
                    self.downloads.has_reached(now, self.bodies.get_retry_time(connection));
                for (_, hash) in targets.filter(|it| may_retry && it.0 <= peer.certified_height) {
                    self.bodies.blocks.add_holder(connection, hash);
                }
            }
            // Only the links that are overdue join those.
            hedge_times = [Duration::MAX; 2];
        }
        let (bodies, downloads) = (&self.bodies, &mut self.downloads);
        let list_links = |has_claim: bool| {
            let links = context
                .peers
                .iter()
                .filter(move |it| (it.1.certified_height >= height) == has_claim);
            links.map(|it| it.0).filter(|id| {
                !bodies.blocks.is_held_by(&hash, *id) && bodies.get_retry_time(*id) <= now
            })
        };
        let mut connections =
            downloads.select_peers(context, list_links(true), started_at, hedge_times);
        if connections.is_empty() && !is_known {
            // A link's claim may be out of date. It does not become overdue without one.
            connections = downloads.select_peers(context, list_links(false), now, hedge_times);
        }
        connections
            .into_iter()
            .try_for_each(|id| self.download_certified_blocks(context, mirror, id))
    }

    /// Asks `connection` for the headers of as many unexecuted certificates as fit one response.
    fn download_certified_blocks(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
    ) -> StoreResult<()> {
        let certificates = context.checkpoints.get_certificates();
        let height = context.checkpoints.get_executed().height + 1;
        let peer_height = context.peers.get(connection).map_or(0, |peer| peer.certified_height);
        let limit =
            (peer_height.saturating_sub(height) + 1).min(2 * MAX_RESPONSE_CERTIFICATES as u64);
        let (mut last, mut block_count) = (None, 0_u32);
        for certificate in certificates.scan_certificates(height, limit as usize)? {
            block_count = block_count.saturating_add(certificate.checkpoint.block_count);
            if last.is_some() && block_count as usize > mirror.get_max_header_count() {
                break;
            }
            last = Some((certificate.checkpoint.height, certificate.checkpoint.pivot_hash));
        }
        let Some((checkpoint_height, hash)) = last else { return Ok(()) };
        let is_last_download = block_count as usize <= mirror.get_max_header_count()
            && context.checkpoints.count_unexecuted() <= 2 * MAX_RESPONSE_CERTIFICATES as u64
            && !context.checkpoints.is_below_trusted_checkpoint();
        if let Some(catch_up) = self.catch_up.as_mut().filter(|_| is_last_download) {
            catch_up.fetched_height.get_or_insert(checkpoint_height);
        }
        let download =
            Download { target: Target::Certified { hash, checkpoint_height }, hint: None };
        self.start_download(context, mirror, connection, download)
    }
}
