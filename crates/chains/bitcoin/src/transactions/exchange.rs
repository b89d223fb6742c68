//! Selects and handles the requests of [`Lane::Transactions`], and the peers' messages about transactions
//! (rules B16, O5 and O6).

use std::{
    collections::{HashSet, VecDeque},
    mem,
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use tracing::warn;

use super::{
    TransactionStep, Transactions,
    mempool::{append_hashes, compute_listing_interval},
    outbox::{CopyKind, Origin, WALLET_TERMS, compute_expiry_time_ms},
    queue::{Queued, TransactionQueue, select_fitting_hashes},
    relay::{BORDER, ReadPurpose, send_reply},
    repair::{LinkRepair, LinkRotation, take_missing_hashes},
};
use crate::{
    BitcoinMessage, Context, Lane, NodeRequest, NodeResponse, NodeRole, RawTransaction, Source,
    links::{MAX_LISTED_HASHES, MAX_REQUESTED_TRANSACTIONS},
};

const LANE: Lane = Lane::Transactions;
/// Bounds what one listing relays, as while the node loads a saved mempool. Links fetch the others.
const MAX_RELAYED_PER_LISTING: usize = 1 << 14;
/// An invalidation waits until the mempool's transactions are cached. This bounds the wait for announced ones, of which
/// a flood never ends.
const INVALIDATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The estimated time in which the node returns one transaction.
const READ_COST: Duration = Duration::from_micros(50);
/// The estimated time in which the driver parses one byte of it.
const READ_BYTE_COST: Duration = Duration::from_nanos(10);
/// The largest standard transaction. One that has no copy yet counts with this size.
const MAX_STANDARD_BYTES: usize = 400_000;

/// The exchange with the enforcing node in one session.
#[derive(Default)]
struct EnforcingExchange {
    /// That of the outstanding read. A listing counts as [`ReadPurpose::Cache`].
    read_purpose: Option<ReadPurpose>,
    /// Whether the next request prefers a read to a batch.
    is_read_next: bool,
    /// While an invalidation waits: the end of that wait.
    invalidation_deadline: Option<Duration>,
    is_listing_urgent: bool,
}

/// The exchange with the border or the final-only node in one session.
#[derive(Default)]
struct OtherExchange {
    /// What the node has announced or listed, and has yet to be read from it.
    hashes: VecDeque<Hash>,
    list_at: Duration,
}

#[derive(Default)]
pub(super) struct Exchanges {
    enforcing: EnforcingExchange,
    border: OtherExchange,
    final_only: OtherExchange,
    /// The inputs of what the enforcing node has returned since its last listing are unspent up to the final block at this height.
    pub cache_checked_height: u64,
    repair: LinkRepair,
    /// The members to ask for their templates.
    members: LinkRotation,
}

impl Exchanges {
    pub fn reset_session(&mut self, role: NodeRole) {
        match role {
            NodeRole::Enforcing => self.enforcing = EnforcingExchange::default(),
            NodeRole::Border => self.border = OtherExchange::default(),
            NodeRole::FinalOnly => self.final_only = OtherExchange::default(),
        }
    }
}

impl Transactions {
    /// Returns whether any of `hashes` is new. A node also announces what it was sent.
    pub fn handle_announcement(&mut self, role: NodeRole, mut hashes: Vec<Hash>) -> bool {
        hashes.retain(|hash| match role {
            NodeRole::Enforcing => self.mempool.add_hash(*hash),
            NodeRole::Border => !self.mempool.hashes.contains(hash),
            NodeRole::FinalOnly => self.outbox.get_origin(hash) != Some(Origin::Wallet),
        });
        let has_new_hash = !hashes.is_empty();
        match role {
            NodeRole::Enforcing => self.relay.queue_reads(ReadPurpose::Relay, hashes),
            NodeRole::Border => append_hashes(&mut self.exchanges.border.hashes, hashes),
            // The newest are read first, because a listing may have many that are not local.
            NodeRole::FinalOnly => {
                let queue = &mut self.exchanges.final_only.hashes;
                let old_count = queue.len();
                append_hashes(queue, hashes);
                queue.rotate_left(old_count);
            }
        }
        has_new_hash
    }

    /// Handles the messages about transactions, and ignores all others.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: BitcoinMessage,
    ) {
        let (source, now) = (Source::Peer(connection), context.now);
        let mut charge_request =
            |cost| context.peers.charge_quota(now, connection, Quota::Requests, cost);
        match message {
            BitcoinMessage::Transactions(list) => self.relay.add_transactions(source, list),
            BitcoinMessage::RequestedTransactions(list) => {
                self.exchanges.repair.handle_reply(connection, None);
                self.relay.add_transactions(source, list);
            }
            BitcoinMessage::Mempool(hashes) => {
                self.exchanges.repair.handle_reply(connection, Some(hashes))
            }
            BitcoinMessage::GetTemplate if charge_request(Duration::ZERO) => {
                let mut queue = TransactionQueue::default();
                queue.extend(self.template.get_transactions().iter().cloned().map(Queued::new));
                queue
                    .into_messages()
                    .into_iter()
                    .for_each(|it| send_reply(context, connection, it));
            }
            BitcoinMessage::GetMempool { offset } if charge_request(Duration::ZERO) => {
                let hashes = self.mempool.hashes.get_range(offset as usize..).unwrap_or_default();
                let page = hashes.iter().take(MAX_LISTED_HASHES).copied().collect();
                send_reply(context, connection, BitcoinMessage::Mempool(page));
            }
            BitcoinMessage::GetTransactions(hashes)
                if !self.relay.has_reads(ReadPurpose::Repair(source))
                    && charge_request(READ_COST * hashes.len() as u32) =>
            {
                // The node is asked, because a copy may be of a transaction that it has just replaced.
                let (hashes, byte_count) = select_fitting_hashes(hashes, |hash| {
                    let entry = self.mempool.copies.get_entry(hash);
                    let byte_count = entry.map_or(MAX_STANDARD_BYTES, |it| it.byte_count as usize);
                    self.mempool.hashes.contains(hash).then_some(byte_count)
                });
                if hashes.is_empty() {
                    send_reply(
                        context,
                        connection,
                        BitcoinMessage::RequestedTransactions(Vec::new()),
                    );
                } else {
                    charge_request(READ_BYTE_COST * byte_count as u32);
                    self.relay.queue_reads(ReadPurpose::Repair(source), hashes);
                }
            }
            _ => {}
        }
    }

    /// Records the transactions that the enforcing node has returned from its mempool, and passes them on.
    pub(super) fn accept_transactions(
        &mut self,
        context: &mut Context,
        transactions: Vec<(Hash, RawTransaction)>,
        is_relayed: bool,
    ) -> StoreResult<()> {
        for (hash, transaction) in &transactions {
            self.outbox.record_acceptance(hash, transaction)?;
        }
        self.mempool.add_copies(self.exchanges.cache_checked_height, &transactions)?;
        let relayed = transactions.into_iter().filter(|_| is_relayed).map(|(_, it)| it);
        self.relay.relay_transactions(context, relayed, false);
        Ok(())
    }

    /// Returns whether another step can follow without a response.
    pub(super) fn run_exchanges(&mut self, step: &mut TransactionStep) -> StoreResult<bool> {
        self.relay.advance_clock(step.context.now);
        self.run_final_only_exchange(step)?;
        self.handle_border_response(step);
        self.run_enforcing_exchange(step)?;
        let can_continue = self.move_lost_copies(step)? | self.send_border_request(step)?;
        // Before the first listing, every transaction of another mempool would count as missing.
        Ok(self.mempool.is_listed()
            && self.exchanges.repair.run_step(step, &self.mempool, &self.relay)?
            || can_continue)
    }

    /// Rule O5. Returns whether more can follow.
    fn move_lost_copies(&mut self, step: &TransactionStep) -> StoreResult<bool> {
        if !self.outbox.has_capacity(Origin::Evicted) {
            return Ok(false);
        }
        let (terms, mut has_moved) =
            ((Origin::Evicted, compute_expiry_time_ms(step.context)), false);
        let has_more = self.mempool.copies.move_lost_copies(|checked_height, transaction| {
            has_moved = true;
            self.scan.extend_index(step.mirror, checked_height)?;
            self.outbox.add_transaction(terms, CopyKind::Verified, transaction)
        })?;
        if has_moved && !has_more {
            self.outbox.request_selection();
        }
        Ok(has_more)
    }

    /// Rule O1.
    fn run_final_only_exchange(&mut self, step: &mut TransactionStep) -> StoreResult<()> {
        let TransactionStep { context, mirror, sessions, .. } = step;
        const ROLE: NodeRole = NodeRole::FinalOnly;
        match sessions.take_response(ROLE, LANE).map(|(_, response)| response) {
            Some(NodeResponse::Hashes(hashes)) => {
                self.exchanges.final_only.list_at =
                    context.now + compute_listing_interval(hashes.len());
                if self.handle_announcement(ROLE, hashes)
                    && !self.outbox.has_capacity(Origin::Wallet)
                {
                    warn!("the outbox is full, so the final-only node's transactions wait");
                    self.exchanges.final_only.hashes.clear();
                }
            }
            Some(NodeResponse::LocalTransactions(found)) if !found.is_empty() => {
                // A later listing finds those that do not fit.
                for transaction in found {
                    self.outbox.add_transaction(WALLET_TERMS, CopyKind::Verified, transaction)?;
                }
                self.outbox.request_selection();
            }
            _ => {}
        }
        let exchange = &mut self.exchanges.final_only;
        // Below the anchor, the node's mempool can have final transactions that no index has.
        let has_anchor = step.final_only_common_height >= Some(mirror.final_chain.anchor.height);
        if has_anchor && sessions.is_idle(ROLE, LANE) {
            if !exchange.hashes.is_empty() && self.outbox.has_capacity(Origin::Wallet) {
                let count = exchange.hashes.len().min(MAX_REQUESTED_TRANSACTIONS);
                let hashes = exchange.hashes.drain(..count).collect();
                sessions.send_request(ROLE, LANE, NodeRequest::GetLocalTransactions(hashes));
            } else if context.now >= exchange.list_at {
                sessions.send_request(ROLE, LANE, NodeRequest::ListMempool);
            }
        }
        Ok(())
    }

    fn handle_border_response(&mut self, step: &mut TransactionStep) {
        match step.sessions.take_response(NodeRole::Border, LANE) {
            Some((_, NodeResponse::Hashes(hashes))) => {
                let listed = HashSet::<&Hash>::from_iter(&hashes);
                let unlisted = self.mempool.hashes.iter().filter(|hash| !listed.contains(hash));
                let unlisted = Vec::from_iter(unlisted.copied());
                let interval = compute_listing_interval(hashes.len() + unlisted.len());
                self.exchanges.border.list_at = step.context.now + interval;
                self.relay.queue_reads(ReadPurpose::Repair(BORDER), unlisted);
                self.handle_announcement(NodeRole::Border, hashes);
            }
            Some((_, NodeResponse::Transactions(found))) => {
                self.relay.add_transactions(BORDER, found.into_iter().flatten().collect());
            }
            _ if !step.sessions.is_connected(NodeRole::Border) => self.relay.remove_source(BORDER),
            _ => {}
        }
    }

    /// Returns whether more of the node's hashes can be checked without a response.
    fn send_border_request(&mut self, step: &mut TransactionStep) -> StoreResult<bool> {
        let OtherExchange { hashes, list_at, .. } = &mut self.exchanges.border;
        let is_repairing = !hashes.is_empty() || self.relay.has_reads(ReadPurpose::Repair(BORDER));
        let request = if !step.sessions.is_idle(NodeRole::Border, LANE) {
            return Ok(false);
        } else if self.mempool.is_listed() && !is_repairing && step.context.now >= *list_at {
            NodeRequest::ListMempool
        } else if !self.relay.for_border.is_empty() {
            let batch = self.relay.for_border.take_batch().into_iter().map(|it| it.transaction);
            NodeRequest::SendTransactions(batch.collect())
        } else if !self.relay.has_room(BORDER) {
            return Ok(false);
        } else {
            match take_missing_hashes(hashes, &self.mempool, step.mirror)? {
                missing if missing.is_empty() => return Ok(!hashes.is_empty()),
                missing => NodeRequest::GetTransactions(missing),
            }
        };
        step.sessions.send_request(NodeRole::Border, LANE, request);
        Ok(false)
    }

    fn run_enforcing_exchange(&mut self, step: &mut TransactionStep) -> StoreResult<()> {
        const ROLE: NodeRole = NodeRole::Enforcing;
        if let Some(exchange) = step.sessions.take_response(ROLE, LANE) {
            self.handle_enforcing_response(step, exchange)?;
        }
        let (now, common_height) = (step.context.now, step.enforcing_common_height);
        let TransactionStep { context, sessions, is_synchronized, .. } = step;
        if sessions.has_queued_invalidation()
            && self.exchanges.enforcing.invalidation_deadline.is_none()
        {
            self.exchanges.enforcing.invalidation_deadline = Some(now + INVALIDATION_TIMEOUT);
            self.exchanges.enforcing.is_listing_urgent = self.mempool.is_listing_due(now, true);
        }
        if let Some(height) = common_height.filter(|_| sessions.is_idle(ROLE, LANE))
            && let Some(request) = self.select_enforcing_request(context, *is_synchronized)?
        {
            self.exchanges.cache_checked_height = self.exchanges.cache_checked_height.min(height);
            sessions.send_request(ROLE, LANE, request);
        }
        let exchange = &mut self.exchanges.enforcing;
        // No further listing starts during the wait, so these reads end.
        let is_reading_listing = exchange.read_purpose == Some(ReadPurpose::Cache)
            || self.relay.has_reads(ReadPurpose::Cache) && !sessions.is_idle(ROLE, LANE);
        if let Some(time) = exchange.invalidation_deadline.as_mut().filter(|_| is_reading_listing) {
            *time = now + INVALIDATION_TIMEOUT;
        }
        let is_reading = exchange.is_listing_urgent
            || [ReadPurpose::Relay, ReadPurpose::Cache]
                .into_iter()
                .any(|it| self.relay.has_reads(it) || exchange.read_purpose == Some(it));
        if exchange.invalidation_deadline.take_if(|time| !is_reading || now >= *time).is_some() {
            self.mempool.record_possible_loss();
        }
        sessions.is_invalidation_held = exchange.invalidation_deadline.is_some();
        Ok(())
    }

    fn handle_enforcing_response(
        &mut self,
        step: &mut TransactionStep,
        (request, response): (NodeRequest, NodeResponse),
    ) -> StoreResult<()> {
        let TransactionStep { context, mirror, .. } = step;
        match (request, response, self.exchanges.enforcing.read_purpose.take()) {
            (_, NodeResponse::Hashes(hashes), _) => self.handle_listing(step, hashes)?,
            (_, NodeResponse::Transactions(found), Some(ReadPurpose::Repair(source))) => {
                let mut queue = TransactionQueue::default();
                let target = if source == BORDER { &mut self.relay.for_border } else { &mut queue };
                found.into_iter().flatten().for_each(|it| target.push(Queued::new(it)));
                if let Source::Peer(connection) = source {
                    let reply = BitcoinMessage::RequestedTransactions(queue.into_transactions());
                    send_reply(context, connection, reply);
                }
            }
            (NodeRequest::GetTransactions(hashes), NodeResponse::Transactions(found), purpose) => {
                let found =
                    hashes.into_iter().zip(found).filter_map(|(hash, it)| Some((hash, it?)));
                self.accept_transactions(
                    context,
                    found.collect(),
                    purpose == Some(ReadPurpose::Relay),
                )?;
            }
            (NodeRequest::SendTransactions(sent), NodeResponse::Sent(hashes), _) => {
                let sent =
                    hashes.into_iter().zip(sent).filter_map(|(hash, it)| Some((hash.ok()?, it)));
                self.accept_transactions(context, sent.collect(), true)?;
            }
            (_, NodeResponse::Template(template), _) => {
                let defense = context.checkpoints.get_election().get_context().into();
                let stale = self.template.set_template(mirror, template, &defense)?;
                self.relay.relay_transactions(context, stale, true);
                // A member without a relay slot for this node sends it no transaction.
                let member =
                    self.exchanges.members.select_link(context, |it| it.is_trusted && !it.is_relay);
                member
                    .into_iter()
                    .for_each(|it| context.peers.send(it, BitcoinMessage::GetTemplate));
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_listing(&mut self, step: &mut TransactionStep, hashes: Vec<Hash>) -> StoreResult<()> {
        let TransactionStep { context, mirror, .. } = step;
        let purpose =
            if self.mempool.is_listed() { ReadPurpose::Relay } else { ReadPurpose::Cache };
        let mut new_hashes = self.mempool.set_listing(context.now, mirror, hashes)?;
        let other_hashes = new_hashes.split_off(new_hashes.len().min(MAX_RELAYED_PER_LISTING));
        self.relay.queue_reads(purpose, new_hashes);
        self.relay.queue_reads(ReadPurpose::Cache, other_hashes);
        if let Some(common_height) = step.enforcing_common_height {
            self.exchanges.cache_checked_height =
                common_height.min(mirror.tree.get_checkpoint().height);
        }
        if mem::take(&mut self.mempool.copies.needs_sync) {
            context.persistence.request_sync();
        }
        self.outbox.record_listing(|hash| self.mempool.hashes.contains(hash));
        Ok(())
    }

    /// The template is read only if `is_synchronized`: the node's tip is that of the mirror.
    fn select_enforcing_request(
        &mut self,
        context: &mut Context,
        is_synchronized: bool,
    ) -> StoreResult<Option<NodeRequest>> {
        if is_synchronized && self.template.start_poll(context) {
            return Ok(Some(NodeRequest::GetTemplate));
        }
        let exchange = &mut self.exchanges.enforcing;
        if mem::take(&mut exchange.is_listing_urgent)
            || is_synchronized
                && exchange.invalidation_deadline.is_none()
                && self.mempool.is_listing_due(context.now, false)
        {
            self.mempool.start_listing();
            exchange.read_purpose = Some(ReadPurpose::Cache);
            return Ok(Some(NodeRequest::ListMempool));
        }
        exchange.is_read_next = !exchange.is_read_next || exchange.invalidation_deadline.is_some();
        for is_read in [exchange.is_read_next, !exchange.is_read_next] {
            let is_needed = |purpose, hash: &Hash| {
                matches!(purpose, ReadPurpose::Repair(_))
                    || self.mempool.get_recent_copy(hash).is_none()
            };
            if !is_read {
                let batch = self.relay.take_batch(context, &self.outbox)?;
                if !batch.is_empty() {
                    return Ok(Some(NodeRequest::SendTransactions(batch)));
                }
            } else if let Some((purpose, hashes)) = self.relay.take_reads(is_needed) {
                exchange.read_purpose = Some(purpose);
                return Ok(Some(NodeRequest::GetTransactions(hashes)));
            }
        }
        Ok(None)
    }
}
