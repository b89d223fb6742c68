//! Requests bodies ahead of a download that waits for a distant peer, or that has a backlog (rule S7).
//!
//! A download has one outstanding request, and so receives 1 MiB per round trip. With a round trip of a
//! minute, a miner could keep this node from the tip with blocks of a hundred transactions. At 200 ms, a
//! node that trails a chain with 35,000 transactions a second would never catch up.
//!
//! A download takes the bodies that are cached. It waits for a request for a backlog as for that of a download.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{Hash, Header};
use pawl_chain::{Transaction, compute_transactions_root};
use pawl_gadget::{REQUEST_TIMEOUT, RequestId};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{
    backlog_window::BacklogWindow,
    download::{DownloadTable, Stage},
    offers::OfferTable,
    response::has_body,
};
use crate::{Context, DagMessage, Mirror, Request, Response};

/// A link is distant if its fastest response took this long. More requests would not help a congested one.
const DISTANT_RESPONSE_TIME: Duration = Duration::from_secs(5);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUEST_BODIES: usize = 16;
/// An announced block waits for its past: a download in progress, then the headers and the bodies of the next.
const CACHE_TTL: Duration = REQUEST_TIMEOUT.saturating_mul(4);
/// Of the distant links that share a window, this many wait for the requests to no other.
const INDEPENDENT_LINK_COUNT: usize = 4;
/// Upper bound on the cached bodies of one window, apart from one. No request is sent if its response may not fit.
const WINDOW_BYTES: usize = 16 << 20;
/// No request for a backlog is sent while the cached and the owed bodies of its links have this size.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// With a shorter round trip, a download by short ids can reach 5 MiB/s without requests ahead.
const MIN_PREFETCH_RESPONSE_TIME: Duration = Duration::from_millis(100);

struct PendingRequest {
    /// The hash and the transactions root of each block.
    blocks: Vec<(Hash, Hash)>,
    requested_at: Duration,
}

struct CachedBody {
    transactions: Vec<Transaction>,
    source: ConnectionId,
    byte_count: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct PrefetchedBodies {
    /// Bodies that match their headers, by block hash. Their signatures are not verified.
    cached: HashMap<Hash, CachedBody>,
    /// The link and the time of each body's outstanding request for a backlog.
    owed: HashMap<Hash, (ConnectionId, Duration)>,
}

impl PrefetchedBodies {
    pub fn find_body(&self, hash: &Hash) -> Option<Vec<Transaction>> {
        self.cached.get(hash).map(|body| body.transactions.clone())
    }

    pub fn find_request(&self, hash: &Hash) -> Option<(ConnectionId, Duration)> {
        self.owed.get(hash).copied()
    }

    /// Returns whether the body of `hash` is cached, or `connection` owes it.
    pub fn is_expected(&self, connection: ConnectionId, hash: &Hash) -> bool {
        self.cached.contains_key(hash)
            || self.find_request(hash).is_some_and(|it| it.0 == connection)
    }

    fn count_bytes(&self, is_counted: impl Fn(ConnectionId) -> bool) -> usize {
        self.cached
            .values()
            .filter(|body| is_counted(body.source))
            .map(|body| body.byte_count)
            .sum()
    }
}

#[derive(Default)]
struct Link {
    min_response_time: Duration,
    requests: BTreeMap<RequestId, PendingRequest>,
    /// The size of the last response, which is expected of each outstanding one.
    response_bytes: usize,
    backlog_window: BacklogWindow,
}

/// No link waits for the requests of another.
#[derive(Default)]
pub(super) struct Prefetcher {
    /// The links that have answered a request.
    links: BTreeMap<ConnectionId, Link>,
    next_pass_at: Duration,
    /// Whether a response has arrived since the last pass, so that a backlog may fit further requests.
    has_new_response: bool,
}

impl Prefetcher {
    pub fn has_request(&self, connection: ConnectionId, id: RequestId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.requests.contains_key(&id))
    }

    pub fn is_distant(&self, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(Link::is_distant)
    }

    /// Records how long a download from `connection` has waited for a response.
    pub fn record_response_time(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        duration: Duration,
    ) {
        let create_link = || Link { min_response_time: duration, ..Link::default() };
        let link = self.links.entry(connection).or_insert_with(create_link);
        link.min_response_time = duration.min(link.min_response_time);
        link.backlog_window.record_response_time(now, (duration, link.min_response_time), false);
    }

    /// Lets the next pass fill the links' windows, after any response.
    pub fn schedule_backlog_pass(&mut self) {
        self.has_new_response = true;
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Caches the matching bodies of `response`. The others can be requested again.
    pub fn handle_response(
        &mut self,
        context: &Context,
        bodies: &mut PrefetchedBodies,
        (source, id): (ConnectionId, RequestId),
        response: Response,
    ) {
        let Some(link) = self.links.get_mut(&source) else { return };
        let Some(request) = link.requests.remove(&id) else { return };
        for (hash, _) in &request.blocks {
            bodies.owed.remove(hash);
        }
        let received = if let Response::Bodies(bodies) = response { bodies } else { Vec::new() };
        let is_shared = link.is_distant() && !is_relay_peer(context, source);
        let shares_window = |other| other == source || is_shared && !is_relay_peer(context, other);
        let free_bytes = WINDOW_BYTES.saturating_sub(bodies.count_bytes(shares_window));
        let (now, expires_at) = (context.now, context.now + CACHE_TTL);
        link.response_bytes = 0;
        let mut body_count = 0;
        for ((hash, root), transactions) in request.blocks.into_iter().zip(received) {
            if link.response_bytes >= free_bytes || compute_transactions_root(&transactions) != root
            {
                break;
            }
            let byte_count = transactions.iter().map(Transaction::get_byte_count).sum();
            link.response_bytes += byte_count;
            body_count += 1;
            bodies.cached.insert(hash, CachedBody { transactions, source, byte_count, expires_at });
        }
        link.backlog_window.received_body_bytes = link.response_bytes / body_count.max(1);
        // A response without a matching body counts as late, so that it is not requested in a loop.
        let duration = if body_count > 0 { now - request.requested_at } else { Duration::MAX };
        link.backlog_window.record_response_time(now, (duration, link.min_response_time), true);
    }

    /// Drops what is stored or has expired, fills the windows of the links whose downloads have a
    /// backlog, and sends at most one request per `REQUEST_INTERVAL` to each distant link.
    pub fn run_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &OfferTable,
        downloads: &mut DownloadTable,
    ) -> StoreResult<()> {
        let now = context.now;
        let is_due = now >= self.next_pass_at;
        if !mem::take(&mut self.has_new_response) && !is_due {
            return Ok(());
        }
        for hash in Vec::from_iter(mirror.prefetched.cached.keys().copied()) {
            let CachedBody { source, expires_at, .. } = mirror.prefetched.cached[&hash];
            if expires_at <= now || !self.links.contains_key(&source) || mirror.has_block(&hash)? {
                mirror.prefetched.cached.remove(&hash);
            }
        }
        for link in self.links.values_mut() {
            link.requests.retain(|_, request| now < request.requested_at + REQUEST_TIMEOUT);
        }
        mirror.prefetched.owed.retain(|_, (connection, requested_at)| {
            self.links.contains_key(connection) && now < *requested_at + REQUEST_TIMEOUT
        });
        if is_due {
            self.next_pass_at = now + REQUEST_INTERVAL;
            self.request_distant_bodies(context, mirror, offers, downloads)?;
        }
        self.request_backlogs(context, mirror, downloads)
    }

    /// Returns the distant links without a window of their own that have most recently delivered a live
    /// block. A peer that only claims blocks cannot displace them.
    fn select_independent_links(&self, context: &Context) -> Vec<ConnectionId> {
        let links = self
            .links
            .iter()
            .filter(|(id, link)| link.is_distant() && !is_relay_peer(context, **id));
        let mut sources = Vec::from_iter(
            links.filter_map(|(id, _)| Some((context.peers.get(*id)?.block_delivered_at?, *id))),
        );
        sources.sort_unstable();
        sources.into_iter().rev().take(INDEPENDENT_LINK_COUNT).map(|(_, id)| id).collect()
    }

    fn request_distant_bodies(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        offers: &OfferTable,
        downloads: &mut DownloadTable,
    ) -> StoreResult<()> {
        // This node chooses its few relay peers (rule S2), and each has a window. Anyone can open the
        // other links, so they share one window, and are asked for no body that a link already owes.
        let other_links = self.links.iter().filter(|(id, _)| !is_relay_peer(context, **id));
        let mut shared_bytes: usize =
            other_links.map(|(id, link)| link.count_used_bytes(&mirror.prefetched, *id)).sum();
        let mut owed_hashes =
            HashSet::from_iter(self.links.values().flat_map(Link::iter_owed_hashes));
        let cached_bytes = mirror.prefetched.count_bytes(|source| !is_relay_peer(context, source));
        let independent_links = self.select_independent_links(context);
        for (&connection, link) in self.links.iter_mut().filter(|(_, link)| link.is_distant()) {
            let has_own_window = is_relay_peer(context, connection);
            let is_independent = has_own_window || independent_links.contains(&connection);
            let used_bytes = if has_own_window {
                link.count_used_bytes(&mirror.prefetched, connection)
            } else if is_independent {
                cached_bytes + link.requests.len() * link.response_bytes
            } else {
                shared_bytes
            };
            if used_bytes >= WINDOW_BYTES {
                continue;
            }
            let downloaded = match downloads.get(connection).map(|fetch| &fetch.state.stage) {
                Some(Stage::Bodies { headers, .. }) => Some(&headers.missing),
                _ => None,
            };
            let downloaded = downloaded.into_iter().flatten().map(|(hash, header)| (*hash, header));
            let announced = offers
                .iter_offers(connection)
                .filter_map(|it| Some((it.block.hash, it.header.as_ref()?)));
            let mut own_hashes = HashSet::from_iter(link.iter_owed_hashes());
            let requested = if is_independent { &mut own_hashes } else { &mut owed_hashes };
            let candidates = downloaded.chain(announced);
            let blocks = select_blocks(mirror, candidates, requested, MAX_REQUEST_BODIES)?;
            if !blocks.is_empty() {
                shared_bytes += usize::from(!has_own_window) * link.response_bytes;
                link.send_request(context, (connection, downloads.allocate_id()), blocks);
            }
        }
        Ok(())
    }

    /// Divides the bodies that the downloads' own requests do not bring among the trusted links and the
    /// relay peers. A deferred link takes part, so a peer that delivers slowly does not set the pace.
    fn request_backlogs(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        downloads: &mut DownloadTable,
    ) -> StoreResult<()> {
        // The requests to other links neither count against the limit nor keep a body from these.
        let is_chosen = |id| context.peers.is_trusted(id) || is_relay_peer(context, id);
        let links = Vec::from_iter(
            self.links.iter_mut().filter(|(id, link)| is_chosen(**id) && !link.is_distant()),
        );
        let owed_bytes: usize = links.iter().map(|(_, link)| link.estimate_owed_bytes()).sum();
        let mut free_bytes =
            MAX_BACKLOG_BYTES.saturating_sub(mirror.prefetched.count_bytes(is_chosen) + owed_bytes);
        let mut requested =
            HashSet::from_iter(links.iter().flat_map(|(_, link)| link.iter_owed_hashes()));
        for (&connection, link) in links {
            let headers = downloads.get(connection).and_then(|it| it.state.stage.get_headers());
            let Some(headers) = headers else { continue };
            // A whole body would repeat the transactions that the download takes from the mempool.
            if mirror.transaction_rate.was_recently_high()
                && link.min_response_time < MIN_PREFETCH_RESPONSE_TIME
            {
                continue;
            }
            link.backlog_window.stored_body_bytes = headers.estimate_body_bytes(mirror)?;
            if let Some(plan) =
                link.backlog_window.plan_requests(link.estimate_owed_bytes(), free_bytes)
            {
                let missing = headers.missing.iter().map(|(hash, header)| (*hash, header));
                let backlog =
                    missing.filter(|(_, header)| has_body(header)).skip(plan.skipped_count);
                let limit = plan.request_count * plan.body_count;
                let blocks = select_blocks(mirror, backlog, &mut requested, limit)?;
                free_bytes =
                    free_bytes.saturating_sub(link.backlog_window.estimate_bytes(blocks.len()));
                mirror
                    .prefetched
                    .owed
                    .extend(blocks.iter().map(|it| (it.0, (connection, context.now))));
                for blocks in blocks.chunks(plan.body_count) {
                    link.send_request(
                        context,
                        (connection, downloads.allocate_id()),
                        blocks.to_vec(),
                    );
                }
            }
        }
        Ok(())
    }
}

/// Returns whether this node has subscribed to `relay` on `connection`.
fn is_relay_peer(context: &Context, connection: ConnectionId) -> bool {
    context.peers.get(connection).is_some_and(|it| it.own_subscription.relay)
}

/// Returns the hash and the transactions root of the first `limit` of `candidates` whose bodies are not
/// stored, cached or `requested`, and adds them to `requested`.
fn select_blocks<'a>(
    mirror: &Mirror,
    mut candidates: impl Iterator<Item = (Hash, &'a Arc<Header>)>,
    requested: &mut HashSet<Hash>,
    limit: usize,
) -> StoreResult<Vec<(Hash, Hash)>> {
    let mut blocks = Vec::new();
    while blocks.len() < limit
        && let Some((hash, header)) = candidates.next()
    {
        if has_body(header)
            && !mirror.prefetched.cached.contains_key(&hash)
            && !mirror.has_block(&hash)?
            && requested.insert(hash)
        {
            blocks.push((hash, header.transactions_root));
        }
    }
    Ok(blocks)
}

impl Link {
    fn is_distant(&self) -> bool {
        self.min_response_time >= DISTANT_RESPONSE_TIME
    }

    fn iter_owed_hashes(&self) -> impl Iterator<Item = Hash> {
        self.requests.values().flat_map(|request| &request.blocks).map(|(hash, _)| *hash)
    }

    /// Returns the size of the link's cached bodies, and the expected size of its outstanding responses.
    fn count_used_bytes(&self, bodies: &PrefetchedBodies, connection: ConnectionId) -> usize {
        bodies.count_bytes(|source| source == connection)
            + self.requests.len() * self.response_bytes
    }

    fn estimate_owed_bytes(&self) -> usize {
        self.backlog_window.estimate_bytes(self.iter_owed_hashes().count())
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        (connection, id): (ConnectionId, RequestId),
        blocks: Vec<(Hash, Hash)>,
    ) {
        let request = Request::Bodies { hashes: blocks.iter().map(|it| it.0).collect() };
        context.peers.send(connection, DagMessage::Request { id, request });
        self.requests.insert(id, PendingRequest { blocks, requested_at: context.now });
    }
}
