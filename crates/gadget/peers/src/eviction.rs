//! Selects the link that a full node evicts (rule S12).

use std::{cmp::Reverse, net::IpAddr, time::Duration};

use pawl_certificate::Hash;
use rand::RngExt;

use crate::{ConnectionId, Peer, Peers, UnknownBlock, WireMessage};

/// Upper bound on a signer's untrusted inbound links. Those that do not relay carry leases and certificates.
pub(crate) const MAX_SIGNER_INBOUND_LINKS: usize = 512;
/// Exceeds the time in which a new link becomes overdue and delivers its blocks (rule S7).
const MEAN_RANK_OFFSET: Duration = Duration::from_secs(5);
/// One in this many slots is reserved for the links that have most recently delivered or shown a block.
const BLOCK_SOURCE_SLOT_DIVISOR: usize = 8;
/// A block in a `Hello` counts if its timestamp is at most this far ahead, or behind. Blocks that were
/// mined in advance thus count only once, and pruned ones never.
const MAX_SHOWN_BLOCK_LEAD: Duration = Duration::from_secs(10);
const MAX_SHOWN_BLOCK_AGE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
struct Candidate {
    connection: ConnectionId,
    opened_at: Duration,
    block_delivered_at: Option<Duration>,
    source: IpAddr,
    rank: Duration,
}

/// Returns the eviction rank of a link or subscription that starts at `now`. The offset is exponential, so a link that
/// a flood has not evicted at once lasts another [`MEAN_RANK_OFFSET`] on average, at any rate of dials.
pub(crate) fn draw_eviction_rank(now: Duration, rng: &mut impl RngExt) -> Duration {
    now + MEAN_RANK_OFFSET.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

/// Returns the value of [`Peer::shown_block`] for a new link.
pub(crate) fn date_shown_block<M: WireMessage>(
    (now, unix_time): (Duration, Duration),
    UnknownBlock { hash, timestamp }: UnknownBlock,
    peers: &Peers<M>,
) -> Option<(Hash, Duration)> {
    let age = unix_time.saturating_sub(timestamp);
    let is_recent = age <= MAX_SHOWN_BLOCK_AGE && timestamp <= unix_time + MAX_SHOWN_BLOCK_LEAD;
    let is_shown = |peer: &Peer| peer.shown_block.is_some_and(|(other, _)| other == hash);
    (is_recent && !peers.iter().any(|(_, peer)| is_shown(peer)))
        .then(|| (hash, now.saturating_sub(age)))
}

/// Returns an IPv4 address, or the /48 prefix of an IPv6 address.
fn compute_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() & (u128::MAX << 80)).into()),
        address => address,
    }
}

/// Returns the link to evict if more than `limit` untrusted links have a rank by `find_rank`.
/// The link `newest` replaces no other of its own source.
pub(crate) fn select_eviction<M: WireMessage>(
    peers: &Peers<M>,
    limit: usize,
    newest: Option<ConnectionId>,
    find_rank: impl Fn(&Peer) -> Option<Duration>,
) -> Option<ConnectionId> {
    let links = peers.iter().filter(|(_, peer)| !peer.is_trusted);
    let candidates = links.filter_map(|(connection, peer)| {
        Some(Candidate {
            connection,
            opened_at: peer.opened_at,
            block_delivered_at: peer.block_delivered_at.max(peer.shown_block.map(|it| it.1)),
            source: compute_source(peer.remote_address.ip()),
            rank: find_rank(peer)?,
        })
    });
    select_candidate(&mut Vec::from_iter(candidates), limit, newest)
}

/// `limit / 2` are exempt: the latest sources of blocks, and then the oldest.
/// Of the others, the sources with the most links lose their least rank.
fn select_candidate(
    candidates: &mut [Candidate],
    limit: usize,
    newest: Option<ConnectionId>,
) -> Option<ConnectionId> {
    if candidates.len() <= limit {
        return None;
    }
    let max_count = limit / BLOCK_SOURCE_SLOT_DIVISOR;
    candidates.select_nth_unstable_by_key(max_count, |it| {
        (Reverse(it.block_delivered_at), it.opened_at, it.connection)
    });
    candidates[max_count..]
        .select_nth_unstable_by_key(limit / 2 - max_count, |it| (it.opened_at, it.connection));
    let evictable = &mut candidates[limit / 2..];
    evictable.sort_unstable_by_key(|it| (it.source, it.rank, it.connection));
    let groups = evictable.chunk_by(|left, right| left.source == right.source);
    let group = groups.min_by_key(|it| (Reverse(it.len()), it[0].rank, it[0].connection))?;
    let newest = newest.filter(|newest| group.iter().any(|it| it.connection == *newest));
    newest.or(Some(group[0].connection))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const LIMIT: usize = 64;
    const DIAL_COUNT: u64 = 100_000;

    /// Opens 200 links a second from `create_address(index)`. Returns for how long each link was open,
    /// or `Duration::MAX` if it still is.
    fn measure_lifetimes(create_address: impl Fn(u64) -> IpAddr) -> Vec<Duration> {
        let (mut rng, mut open_links) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
        let mut lifetimes = vec![Duration::MAX; DIAL_COUNT as usize];
        for index in 0..DIAL_COUNT {
            let now = Duration::from_millis(5 * index);
            open_links.push(Candidate {
                connection: ConnectionId(index),
                opened_at: now,
                block_delivered_at: None,
                source: compute_source(create_address(index)),
                rank: draw_eviction_rank(now, &mut rng),
            });
            let evicted = select_candidate(&mut open_links, LIMIT, Some(ConnectionId(index)));
            for link in open_links.extract_if(.., |it| Some(it.connection) == evicted) {
                lifetimes[link.connection.0 as usize] = now - link.opened_at;
            }
        }
        lifetimes
    }

    #[test]
    fn share_of_links_that_last_is_inverse_to_the_rate_of_dials() {
        let lifetimes = measure_lifetimes(|index| (index as u32).to_be_bytes().into());
        assert!(lifetimes[..LIMIT / 2].iter().all(|it| *it == Duration::MAX));
        // 32 / (200 × 5) × exp(-0.5) is 1.9%. A uniform choice would leave exp(-15.6).
        let lasting_count = lifetimes.iter().filter(|it| it.as_millis() >= 2500).count();
        assert!((1700..2200).contains(&lasting_count), "{lasting_count} links lasted 2.5 s");
    }

    #[test]
    fn flood_from_fewer_sources_than_slots_evicts_no_other_link() {
        let lifetimes = measure_lifetimes(|index| match index {
            50_000 => [192, 0, 2, 1].into(),
            _ => [0x2001, 0xdb8, index as u16 % 31, index as u16, 0, 0, 0, 1].into(),
        });
        assert_eq!(lifetimes[50_000], Duration::MAX);
    }
}
