//! Decides what to ask which peer for (rule S7).

use std::{mem, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{
    Context, Synchronizer,
    fetch::{Fetch, Goal, Step, request_epochs},
    offer::{Offer, OfferState},
    trusted::request_ancestors,
};
use crate::{ConnectionId, MAX_RESPONSE_CERTIFICATES, Request, peers::Peer, state::ChainState};

/// A second peer is asked for the same kind of data once the first has been silent this long.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A fetch that keeps making progress holds back others of its kind for at most this long.
const MAX_EXCLUSIVE_TIME: Duration = Duration::from_secs(2);
/// A download holds back only the offers within this many heights of its own target.
const RIVAL_HEIGHT_RANGE: u64 = 32;
/// Each holds at most `max_epoch_blocks` headers: 2.4 MiB at the default, and 0.4 MiB typically.
const MAX_OFFER_FETCHES: usize = 8;
/// A fetch that holds at most this many headers does not count toward `MAX_OFFER_FETCHES`.
const MAX_UNCOUNTED_HEADERS: usize = 64;
/// Certificates are fetched at most this far ahead of execution.
const MAX_CERTIFICATE_LEAD: u64 = 8 * MAX_RESPONSE_CERTIFICATES as u64;
/// While this many certificates await execution, nothing waits for the verification of more.
const MIN_DEFERRING_LEAD: u64 = MAX_CERTIFICATE_LEAD / 2;

fn has_deferring_lead(state: &ChainState) -> bool {
    state.get_certified_height() - state.get_checkpoint().height >= MIN_DEFERRING_LEAD
}

/// Returns whether `block` is so far above the tip that no fetch near the tip brings its past.
pub(super) fn is_distant(block: BlockId, state: &ChainState) -> bool {
    block.height > state.dag.get_tip().height + RIVAL_HEIGHT_RANGE
}

impl Synchronizer {
    pub(super) fn can_defer_batch(&self, state: &ChainState) -> bool {
        self.deferred_batch.is_none() && has_deferring_lead(state)
    }

    /// Starts the fetches that are possible now, and repeats or abandons late requests.
    pub fn advance(&mut self, context: &mut Context<'_>) -> StoreResult<()> {
        while self.deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            self.sources.retain(|connection, source| {
                !source.is_unused(context.now) && context.peers.get(*connection).is_some()
            });
            self.needs.retain(|need| need.expires_at > context.now);
            let is_busy = |source: &super::Source| source.fetch.is_some();
            let busy = self.sources.iter().filter(|(_, source)| is_busy(source));
            for connection in Vec::from_iter(busy.map(|(connection, _)| *connection)) {
                self.check_request(context, connection);
            }
            self.schedule_disputes(context);
            if !context.state.is_halted() {
                let is_due = !has_deferring_lead(context.state);
                if let Some((connection, batch)) = self.deferred_batch.take_if(|_| is_due) {
                    self.import_batch(context, connection, batch)?;
                }
                if !context.state.certificates.is_trusted() {
                    self.schedule_ancestors(context);
                    continue;
                }
                self.schedule_certificates(context);
                if context.state.is_behind() || context.state.is_below_trusted_checkpoint() {
                    // Rule S6: until the certified blocks are stored, no other block is fetched.
                    self.schedule_certified_blocks(context)?;
                    continue;
                }
            }
            self.schedule_needs(context)?;
            self.schedule_offers(context)?;
        }
        Ok(())
    }

    /// Returns whether a fetch for which `is_rival` holds is recent enough to wait for.
    fn is_held_back(&mut self, now: Duration, is_rival: impl Fn(&Fetch) -> bool) -> bool {
        let fetches = self.sources.values().filter_map(|source| source.fetch.as_ref());
        let get_end = |fetch: &Fetch| {
            (fetch.requested_at + HEDGE_DELAY).min(fetch.started_at + MAX_EXCLUSIVE_TIME)
        };
        let end =
            fetches.filter(|fetch| is_rival(fetch)).map(get_end).max().filter(|end| *end > now);
        end.inspect(|end| self.wake_at(*end)).is_some()
    }

    /// Returns whether the last headers led only to bodies that another peer still owes.
    fn is_download_deferred(&mut self, now: Duration, is_distant: bool) -> bool {
        let download_at = if is_distant { self.distant_download_at } else { self.download_at };
        let is_deferred = now < download_at;
        if is_deferred {
            self.wake_at(download_at);
        }
        is_deferred
    }

    /// Returns whether `connection` can be asked now.
    pub(super) fn is_available(&mut self, now: Duration, connection: ConnectionId) -> bool {
        let Some(source) = self.sources.get(&connection) else { return true };
        let (is_idle, retry_at) = (source.fetch.is_none(), source.retry_at);
        if is_idle && now < retry_at {
            self.wake_at(retry_at);
        }
        is_idle && now >= retry_at
    }

    /// Returns whether the fetch from `connection` is for an offer near the tip and awaits no bodies.
    /// Its offer stays queued, so replacing it loses at most one small response.
    fn is_fetch_preemptible(&self, connection: ConnectionId, state: &ChainState) -> bool {
        let fetch = self.sources.get(&connection).and_then(|source| source.fetch.as_ref());
        fetch.is_some_and(|fetch| {
            matches!(fetch.goal, Goal::Offered(block) if !is_distant(block, state))
                && !matches!(fetch.step, Step::Bodies(_))
        })
    }

    /// Returns the available peer, of those that satisfy `is_candidate`, that was asked longest ago.
    fn select_peer(
        &mut self,
        context: &Context<'_>,
        is_candidate: impl Fn(&Peer) -> bool,
    ) -> Option<ConnectionId> {
        let candidates = context.peers.iter().filter(|(_, peer)| is_candidate(peer));
        let mut connections = Vec::from_iter(candidates.map(|(connection, _)| connection));
        connections.retain(|connection| self.is_available(context.now, *connection));
        connections.into_iter().min_by_key(|connection| {
            self.sources.get(connection).map(|source| source.last_fetch_at)
        })
    }

    fn schedule_ancestors(&mut self, context: &mut Context<'_>) {
        if let Some(history) = context.state.certificates.get_trusted_history()
            && let Some(heights) = history.get_missing_heights()
            && !self.is_held_back(context.now, |fetch| fetch.goal == Goal::Certificates)
            && let Some(connection) =
                self.select_peer(context, |peer| peer.certified_height >= heights.1)
        {
            let request = request_ancestors(heights, MAX_RESPONSE_CERTIFICATES);
            self.start_fetch(context, connection, Goal::Certificates, request);
            self.wake_at(context.now + HEDGE_DELAY);
        }
    }

    fn schedule_certificates(&mut self, context: &mut Context<'_>) {
        let certified_height = context.state.get_certified_height();
        if self.claimed_height <= certified_height
            || self.deferred_batch.is_some()
            || certified_height - context.state.get_checkpoint().height >= MAX_CERTIFICATE_LEAD
            || self.is_held_back(context.now, |fetch| fetch.goal == Goal::Certificates)
        {
            return;
        }
        self.claimed_height =
            context.peers.iter().map(|(_, peer)| peer.certified_height).max().unwrap_or(0);
        if let Some(connection) =
            self.select_peer(context, |peer| peer.certified_height > certified_height)
        {
            let request =
                (Step::Certificates, Request::Certificates { height: certified_height + 1 });
            self.start_fetch(context, connection, Goal::Certificates, request);
            self.wake_at(context.now + HEDGE_DELAY);
        }
    }

    fn schedule_certified_blocks(&mut self, context: &mut Context<'_>) -> StoreResult<()> {
        let state = &*context.state;
        let height = state.get_checkpoint().height + 1;
        let next = state.certificates.get_certificate(height)?;
        if next.map_or(Ok(true), |next| state.has_block(&next.checkpoint.pivot_hash))?
            || self.is_held_back(context.now, |fetch| matches!(fetch.goal, Goal::Certified(_)))
        {
            return Ok(());
        }
        // A fetch of uncertified blocks gives way, or a peer could keep its link busy with them.
        for source in self.sources.values_mut() {
            source.fetch.take_if(|fetch| matches!(fetch.goal, Goal::Offered(_) | Goal::Needed(_)));
        }
        if self.is_download_deferred(context.now, false) {
            return Ok(());
        }
        let connection = self.select_peer(context, |peer| peer.certified_height >= height);
        let Some(connection) = connection.or_else(|| self.select_peer(context, |_| true)) else {
            return Ok(());
        };
        let peer_height = context.peers.get(connection).map_or(0, |peer| peer.certified_height);
        let limit =
            (peer_height.saturating_sub(height) + 1).min(2 * MAX_RESPONSE_CERTIFICATES as u64);
        let (mut target, mut block_count) = (None, 0_u32);
        for certificate in state.certificates.scan_certificates(height, limit as usize)? {
            block_count = block_count.saturating_add(certificate.checkpoint.block_count);
            if target.is_some() && block_count > state.parameters.max_epoch_blocks {
                break;
            }
            target = Some(certificate.checkpoint.pivot_hash);
        }
        if let Some(target) = target {
            let request = request_epochs(context, target, None)?;
            self.start_fetch(context, connection, Goal::Certified(target), request);
            self.wake_at(context.now + HEDGE_DELAY);
        }
        Ok(())
    }

    fn schedule_needs(&mut self, context: &mut Context<'_>) -> StoreResult<()> {
        for index in 0..self.needs.len() {
            let hash = self.needs[index].hash;
            if context.state.has_block(&hash)?
                || self.is_download_deferred(context.now, false)
                || self.is_held_back(context.now, |fetch| fetch.goal.get_target() == Some(hash))
            {
                continue;
            }
            let preferred = self.needs[index].connection.take().filter(|connection| {
                context.peers.get(*connection).is_some()
                    && self.is_available(context.now, *connection)
            });
            if let Some(connection) =
                preferred.or_else(|| self.select_peer(context, |peer| peer.is_relay))
            {
                let request = request_epochs(context, hash, None)?;
                self.start_fetch(context, connection, Goal::Needed(hash), request);
                self.wake_at(context.now + HEDGE_DELAY);
            }
        }
        Ok(())
    }

    fn schedule_offers(&mut self, context: &mut Context<'_>) -> StoreResult<()> {
        let offering = self.sources.iter().filter(|(_, source)| !source.offers.is_empty());
        let mut connections =
            Vec::from_iter(offering.map(|(id, source)| (source.last_fetch_at, *id)));
        connections.sort();
        let mut open_offers = Vec::new();
        for (_, connection) in connections {
            for mut offer in self.sources[&connection].offers.clone() {
                let state = self.settle_offer(context, connection, &mut offer)?;
                let offers = &mut self.sources.entry(connection).or_default().offers;
                if matches!(state, OfferState::Settled) {
                    offers.retain(|other| other.block != offer.block);
                    continue;
                }
                if let Some(queued) = offers.iter_mut().find(|other| other.block == offer.block) {
                    *queued = offer.clone();
                }
                open_offers.push((connection, offer, state));
            }
        }
        // A stored block may settle more offers, so requests wait for a pass that stores none.
        if self.deadline.is_some_and(|deadline| deadline <= context.now) {
            return Ok(());
        }
        // A distant offer goes first, because it would preempt any other. Rebuilding a block costs one
        // round trip, so it is next; then the newest offer, whose past usually holds the peer's others.
        let (rebuildable, mut others): (Vec<_>, Vec<_>) = mem::take(&mut open_offers)
            .into_iter()
            .partition(|(_, _, state)| matches!(state, OfferState::MissingTransactions));
        others.chunk_by_mut(|left, right| left.0 == right.0).for_each(<[_]>::reverse);
        let distant = others.extract_if(.., |(_, offer, _)| is_distant(offer.block, context.state));
        let distant = Vec::from_iter(distant);
        for (connection, offer, state) in distant.into_iter().chain(rebuildable).chain(others) {
            self.fetch_offer(context, connection, offer, state)?;
        }
        Ok(())
    }

    fn fetch_offer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        Offer { block, announcement, fetchable_at, .. }: Offer,
        state: OfferState,
    ) -> StoreResult<()> {
        let now = context.now;
        let is_distant = is_distant(block, context.state);
        if context.peers.get(connection).is_none()
            || !(self.is_available(now, connection)
                || (is_distant && self.is_fetch_preemptible(connection, context.state)))
        {
            return Ok(());
        }
        let fetchable_at = fetchable_at.max(self.sources[&connection].quota_at);
        if now < fetchable_at {
            self.wake_at(fetchable_at);
            return Ok(());
        }
        let header = announcement.as_ref().map(|announcement| &announcement.header);
        let is_related = |hash: Hash| {
            hash == block.hash
                || header
                    .is_some_and(|header| header.iter_dependencies().any(|other| *other == hash))
        };
        let is_missing_past = matches!(state, OfferState::MissingPast);
        let tip_height = context.state.dag.get_tip().height;
        let is_rival = |fetch: &Fetch| {
            let is_download = matches!(fetch.step, Step::Headers { .. } | Step::Bodies(_));
            let height = if let Goal::Offered(it) = fetch.goal { it.height } else { tip_height };
            let is_near = height.abs_diff(block.height) <= RIVAL_HEIGHT_RANGE;
            (is_missing_past && is_download && is_near)
                || fetch.goal.get_target().is_some_and(is_related)
        };
        if self.is_held_back(now, is_rival)
            || (is_missing_past && self.is_download_deferred(now, is_distant))
        {
            return Ok(());
        }
        let request = match (state, announcement.clone()) {
            (OfferState::MissingTransactions, Some(announcement)) => {
                let find = |short_id: &u64| {
                    context.state.mempool.find_by_short_id(&context.state.dag, *short_id)
                };
                let slots = Vec::from_iter(announcement.short_ids.iter().map(find));
                let indexes =
                    (0..).zip(&slots).filter(|(_, slot)| slot.is_none()).map(|(index, _)| index);
                let request =
                    Request::BlockTransactions { hash: block.hash, indexes: indexes.collect() };
                (Step::Transactions { announcement, slots }, request)
            }
            _ => {
                self.limit_offer_fetches();
                let parent = header
                    .map(|header| BlockId { height: block.height - 1, hash: header.parent_hash });
                let hint = match parent {
                    Some(parent) if context.state.has_block(&parent.hash)? => Some(parent),
                    _ => None,
                };
                request_epochs(context, block.hash, hint)?
            }
        };
        self.start_fetch(context, connection, Goal::Offered(block), request);
        Ok(())
    }

    /// Makes room for one more fetch of headers by dropping the one that has waited longest.
    fn limit_offer_fetches(&mut self) {
        let holds_headers = |fetch: &Fetch| match (fetch.goal, &fetch.step) {
            (Goal::Offered(_), Step::Bodies(headers)) => {
                headers.missing.len() > MAX_UNCOUNTED_HEADERS
            }
            _ => false,
        };
        let fetches = self.sources.values_mut().map(|source| &mut source.fetch);
        let mut fetches =
            Vec::from_iter(fetches.filter(|fetch| fetch.as_ref().is_some_and(holds_headers)));
        fetches
            .sort_by_key(|fetch| fetch.as_ref().map(|fetch| std::cmp::Reverse(fetch.requested_at)));
        for fetch in fetches.into_iter().skip(MAX_OFFER_FETCHES - 1) {
            *fetch = None;
        }
    }
}
