//! Requests bodies ahead of a download that waits for a distant peer (rule S7).
//!
//! A download has one outstanding request, and so receives 1 MiB per round trip. With a round trip of a
//! minute, a miner could keep this node from the tip with blocks of a hundred transactions.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::{Transaction, compute_transactions_root};
use pawl_gadget::{REQUEST_TIMEOUT, RequestId};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{
    download::{DownloadTable, Stage},
    offers::OfferTable,
    response::has_body,
};
use crate::{Context, DagMessage, Mirror, Request, Response};

/// A link is distant if its fastest response took this long. More requests would not help a congested one.
const DISTANT_RESPONSE_TIME: Duration = Duration::from_secs(5);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUEST_BODIES: usize = 16;
/// Upper bound on the cached bodies of one link, apart from one. No request is sent if its response may not fit.
const WINDOW_BYTES: usize = 16 << 20;

struct PendingRequest {
    /// The hash and the transactions root of each block.
    blocks: Vec<(Hash, Hash)>,
    expires_at: Duration,
}

struct CachedBody {
    transactions: Vec<Transaction>,
    source: ConnectionId,
    byte_count: usize,
    expires_at: Duration,
}

/// Bodies that match their headers, by block hash. Their signatures are not verified.
#[derive(Default)]
pub(crate) struct PrefetchedBodies(HashMap<Hash, CachedBody>);

impl PrefetchedBodies {
    pub fn find_body(&self, hash: &Hash) -> Option<Vec<Transaction>> {
        self.0.get(hash).map(|body| body.transactions.clone())
    }

    fn count_free_bytes(&self, connection: ConnectionId) -> usize {
        let bodies = self.0.values().filter(|body| body.source == connection);
        WINDOW_BYTES.saturating_sub(bodies.map(|body| body.byte_count).sum())
    }
}

#[derive(Default)]
struct Link {
    min_response_time: Duration,
    requests: BTreeMap<RequestId, PendingRequest>,
    /// The size of the last response, which is expected of each outstanding one.
    response_bytes: usize,
}

/// No link waits for the requests of another.
#[derive(Default)]
pub(super) struct Prefetcher {
    /// The links that have answered a request.
    links: BTreeMap<ConnectionId, Link>,
    next_pass_at: Duration,
}

impl Prefetcher {
    pub fn has_request(&self, connection: ConnectionId, id: RequestId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.requests.contains_key(&id))
    }

    /// Records how long a download from `connection` has waited for a response.
    pub fn record_response_time(&mut self, connection: ConnectionId, duration: Duration) {
        let create_link = || Link { min_response_time: duration, ..Link::default() };
        let link = self.links.entry(connection).or_insert_with(create_link);
        link.min_response_time = duration.min(link.min_response_time);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Caches the matching bodies of `response`. The others can be requested again.
    pub fn handle_response(
        &mut self,
        now: Duration,
        bodies: &mut PrefetchedBodies,
        (source, id): (ConnectionId, RequestId),
        response: Response,
    ) {
        let Some(link) = self.links.get_mut(&source) else { return };
        let (Some(request), Response::Bodies(received)) = (link.requests.remove(&id), response)
        else {
            return;
        };
        let (free_bytes, expires_at) = (bodies.count_free_bytes(source), now + 2 * REQUEST_TIMEOUT);
        link.response_bytes = 0;
        for ((hash, root), transactions) in request.blocks.into_iter().zip(received) {
            if link.response_bytes >= free_bytes || compute_transactions_root(&transactions) != root
            {
                break;
            }
            let byte_count = transactions.iter().map(Transaction::get_byte_count).sum();
            link.response_bytes += byte_count;
            bodies.0.insert(hash, CachedBody { transactions, source, byte_count, expires_at });
        }
    }

    /// Drops what is stored or has expired, and sends at most one request to each distant relay peer.
    pub fn run_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        offers: &OfferTable,
        downloads: &mut DownloadTable,
    ) -> StoreResult<()> {
        let now = context.now;
        if now < self.next_pass_at {
            return Ok(());
        }
        self.next_pass_at = now + REQUEST_INTERVAL;
        for hash in Vec::from_iter(mirror.prefetched.0.keys().copied()) {
            let CachedBody { source, expires_at, .. } = mirror.prefetched.0[&hash];
            if expires_at <= now || !self.links.contains_key(&source) || mirror.has_block(&hash)? {
                mirror.prefetched.0.remove(&hash);
            }
        }
        for (&connection, link) in &mut self.links {
            // This node chooses its few relay peers (rule S2), so no other peer can take a window.
            let is_relay_peer =
                context.peers.get(connection).is_some_and(|it| it.own_subscription.relay);
            if !is_relay_peer || link.min_response_time < DISTANT_RESPONSE_TIME {
                continue;
            }
            link.requests.retain(|_, request| now < request.expires_at);
            if link.requests.len() * link.response_bytes
                >= mirror.prefetched.count_free_bytes(connection)
            {
                continue;
            }
            let blocks = link.select_blocks(mirror, offers, downloads, connection)?;
            if !blocks.is_empty() {
                let id = downloads.allocate_id();
                let request = Request::Bodies { hashes: blocks.iter().map(|it| it.0).collect() };
                context.peers.send(connection, DagMessage::Request { id, request });
                link.requests
                    .insert(id, PendingRequest { blocks, expires_at: now + REQUEST_TIMEOUT });
            }
        }
        Ok(())
    }
}

impl Link {
    /// Returns the first blocks of the download and the offers of `connection` whose bodies this node lacks
    /// and has not prefetched.
    fn select_blocks(
        &self,
        mirror: &Mirror,
        offers: &OfferTable,
        downloads: &DownloadTable,
        connection: ConnectionId,
    ) -> StoreResult<Vec<(Hash, Hash)>> {
        let requested = self.requests.values().flat_map(|request| &request.blocks);
        let mut requested = HashSet::<_>::from_iter(requested.map(|(hash, _)| *hash));
        let downloaded = match downloads.get(connection).map(|fetch| &fetch.state.stage) {
            Some(Stage::Bodies { headers, .. }) => Some(&headers.missing),
            _ => None,
        };
        let downloaded = downloaded.into_iter().flatten().map(|(hash, header)| (*hash, header));
        let announced = offers
            .iter_offers(connection)
            .filter_map(|it| Some((it.block.hash, it.header.as_ref()?)));
        let mut blocks = Vec::new();
        for (hash, header) in downloaded.chain(announced) {
            if blocks.len() < MAX_REQUEST_BODIES
                && has_body(header)
                && !mirror.prefetched.0.contains_key(&hash)
                && !mirror.has_block(&hash)?
                && requested.insert(hash)
            {
                blocks.push((hash, header.transactions_root));
            }
        }
        Ok(blocks)
    }
}
