//! The missing items that one link has offered, and the requests that it owes.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use pawl_chain::{HashedShortId, ShortIdMap};
use pawl_gadget::{MAX_DEFERRAL, RequestId};
use pawl_peers::ConnectionId;

use super::{
    Entry, FetchHost, Item, Need,
    window::{Lane, LinkWindow},
};

/// Upper bound on the entries whose lookups are made together, with overlapping waits for memory.
const MAX_CHECK_COUNT: usize = 128;

/// The items of a request count as owed for as long as this exists.
pub(super) struct RequestToken {
    pub connection: ConnectionId,
    pub need: Need,
    pub is_trusted: bool,
    /// The link's own slow deferral, if it is trusted, or has delivered and not stalled. It defers no slow link longer.
    pub max_deferral: Option<Duration>,
    pub requested_at: Duration,
}

/// The newest request for each item. No behavior depends on the order.
#[derive(Default)]
pub(super) struct OwedItems {
    transactions: ShortIdMap<Weak<RequestToken>>,
    blocks: HashMap<Item, Weak<RequestToken>>,
}

impl OwedItems {
    pub fn find_request(&self, item: &Item) -> Option<Arc<RequestToken>> {
        match item {
            Item::Transaction(short_id) => self.transactions.get(*short_id),
            _ => self.blocks.get(item),
        }?
        .upgrade()
    }

    fn prefetch_id(&self, short_id: HashedShortId) {
        self.transactions.prefetch_slots(&[short_id]);
    }

    pub fn insert_item(&mut self, item: Item, token: &Arc<RequestToken>) {
        match item {
            Item::Transaction(short_id) => {
                self.transactions.insert(short_id, Arc::downgrade(token))
            }
            _ => drop(self.blocks.insert(item, Arc::downgrade(token))),
        }
    }

    pub fn remove_item(&mut self, item: &Item) {
        match item {
            Item::Transaction(short_id) => self.transactions.remove(*short_id),
            _ => drop(self.blocks.remove(item)),
        }
    }

    /// Frees the items of the requests that have ended.
    pub fn remove_answered_items(&mut self) {
        self.transactions.retain_values(|token| token.strong_count() > 0);
        self.blocks.retain(|_, token| token.strong_count() > 0);
        self.blocks.shrink_to(2 * self.blocks.len());
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Items that no other link owes, or the round trip if it has no entry.
    Original,
    /// Items that another link owes.
    Duplicate,
    /// Whether earlier requests are lost. It waits behind their responses, and so measures nothing.
    LossProbe,
    /// Whether a slow link that waits for another is still slow.
    SlownessProbe,
}

pub(super) struct OutstandingRequest {
    pub token: Arc<RequestToken>,
    /// All have the same kind. A request without any measures the round trip.
    pub entries: Vec<Entry>,
    pub byte_count: usize,
    /// Whether it uses the shared allowance instead of the link's window.
    pub is_borrowed: bool,
    pub was_idle: bool,
    pub purpose: Purpose,
    /// When it is repeated or abandoned, or a probe tests whether it is lost.
    pub deadline: Duration,
    /// The least id of a request that was sent after its newest copy.
    pub next_id: RequestId,
    /// Whether such a request has been answered. Until then, it may merely be late.
    pub is_overtaken: bool,
    /// Whether `deadline` has passed since its newest copy.
    pub is_late: bool,
}

/// The entries of one [`Need`].
#[derive(Default)]
pub(super) struct EntryQueue {
    pub unrequested: VecDeque<Entry>,
    /// Those that another request owed, each with the time at which this link first waited for it.
    deferred: VecDeque<(Entry, Duration)>,
    /// When the first of `deferred` is overdue.
    pub hedge_at: Option<Duration>,
    /// Whether [`Link::peek_entry`] has returned the first of `deferred`.
    is_hedging: bool,
    /// The leading entries of `unrequested` and of `deferred` that this pass has found missing.
    checked_counts: [usize; 2],
    /// The entries that this pass has checked. The next check takes as many, so at most half are wasted.
    total_check_count: usize,
}

/// Removes those of the first `count` of `queue` that `retain_missing` rejects. Returns how many remain.
fn check_entries<T: Copy>(
    queue: &mut VecDeque<T>,
    count: usize,
    get_item: impl Fn(&T) -> Item,
    retain_missing: impl Fn(&mut Vec<Item>),
) -> usize {
    let mut items = Vec::from_iter(queue.range(..count).map(&get_item));
    retain_missing(&mut items);
    // The missing entries move to the end of the checked range.
    let (missing_count, mut start) = (items.len(), count);
    for index in (0..count).rev() {
        if items.pop_if(|item| *item == get_item(&queue[index])).is_some() {
            start -= 1;
            queue[start] = queue[index];
        }
    }
    queue.drain(..start);
    missing_count
}

impl EntryQueue {
    pub fn count_entries(&self) -> usize {
        self.unrequested.len() + self.deferred.len()
    }

    /// Must start each pass.
    pub fn forget_checks(&mut self) {
        (self.checked_counts, self.total_check_count) = Default::default();
    }

    /// Returns since when the entry that [`Link::peek_entry`] has returned was deferred, if it was.
    pub fn get_deferral_time(&self) -> Option<Duration> {
        self.deferred.front().filter(|_| self.is_hedging).map(|it| it.1)
    }

    /// Removes the entry that [`Link::peek_entry`] has returned.
    pub fn remove_peeked(&mut self) {
        if self.is_hedging {
            self.deferred.pop_front();
        } else {
            self.unrequested.pop_front();
        }
        self.checked_counts[usize::from(self.is_hedging)] -= 1;
    }

    /// Returns the first missing entry of `deferred` if `is_hedging`, and otherwise that of `unrequested`.
    /// Drops the entries before it.
    fn peek_missing(&mut self, retain_missing: impl Fn(&mut Vec<Item>)) -> Option<Entry> {
        let Self { unrequested, deferred, is_hedging, checked_counts, total_check_count, .. } =
            self;
        let checked_count = &mut checked_counts[usize::from(*is_hedging)];
        while *checked_count == 0 {
            let length = if *is_hedging { deferred.len() } else { unrequested.len() };
            let count = Some(length.min((*total_check_count).clamp(1, MAX_CHECK_COUNT)))
                .filter(|it| *it > 0)?;
            *total_check_count += count;
            *checked_count = match is_hedging {
                true => check_entries(deferred, count, |it| it.0.item, &retain_missing),
                false => check_entries(unrequested, count, |it| it.item, &retain_missing),
            };
        }
        Some(if *is_hedging { deferred[0].0 } else { unrequested[0] })
    }
}

#[derive(Default)]
pub(super) struct Link {
    pub window: LinkWindow,
    /// By [`Need`].
    pub queues: [EntryQueue; 3],
    pub requests: BTreeMap<RequestId, OutstandingRequest>,
    /// By [`Lane`]: since when the next request has not fitted the window.
    pub blocked_times: [Option<Duration>; 2],
    pub requested_at: Duration,
    /// From when the little gossip that it has offered may be requested.
    pub small_gossip_at: Option<Duration>,
    /// Before this time the link is not overdue for blocks, because others are delivering them.
    pub postponed_until: Duration,
    /// Whether its last response to a request for items was not empty.
    pub has_delivered: bool,
    /// Whether it has been the first to answer a duplicate request, and no later response was redundant.
    pub has_won_duplicate: bool,
}

impl Link {
    pub fn get_postponed_time(&self, lane: Lane) -> Duration {
        if lane == Lane::Blocks { self.postponed_until } else { Duration::ZERO }
    }

    /// Returns the owed bytes that delay a request of `lane`. Gossip delays no request for blocks.
    pub fn count_owed_bytes(&self, lane: Lane, is_borrowed: bool) -> usize {
        let requests = self.requests.values().filter(|it| it.is_borrowed == is_borrowed);
        requests
            .filter(|it| lane == Lane::Gossip || it.token.need != Need::Gossip)
            .map(|it| it.byte_count)
            .sum()
    }

    /// Returns whether the link owes no item.
    pub fn is_idle(&self) -> bool {
        self.requests.values().all(|request| request.entries.is_empty())
    }

    pub fn owes_blocks(&self) -> bool {
        self.requests.values().any(|it| it.token.need != Need::Gossip)
    }

    /// Returns whether a request for blocks has been unanswered for longer than this link's deferral.
    pub fn has_stalled(&self, now: Duration) -> bool {
        let deferral = self.window.get_slow_deferral().unwrap_or(MAX_DEFERRAL);
        let mut tokens = self.requests.values().map(|request| &request.token);
        tokens.any(|it| it.need != Need::Gossip && now > it.requested_at + deferral)
    }

    /// Returns the next entry for `request`: one that is missing, and that no other request owes or that is
    /// overdue, which is not before `min_hedge_time`. Drops or defers the entries before it.
    pub fn peek_entry(
        &mut self,
        (request, min_hedge_time): (&RequestToken, Duration),
        owed_items: &OwedItems,
        host: &impl FetchHost,
    ) -> Option<Entry> {
        let RequestToken { connection, need, is_trusted, requested_at: now, .. } = *request;
        let hedge_delay = self.window.get_hedge_delay(need.get_lane());
        let slow_deferral = self.window.get_slow_deferral();
        let postponed_until = self.get_postponed_time(need.get_lane()).max(min_hedge_time);
        // `Err` if the entry is to be dropped, and otherwise the time of the request that defers it, and by how long.
        let find_request_time = |item: &Item| match owed_items.find_request(item) {
            Some(it) if it.connection == connection && it.need.get_lane() == need.get_lane() => {
                Err(())
            }
            Some(it) if it.is_trusted >= is_trusted || matches!(item, Item::Transaction(_)) => {
                let slow_delay = slow_deferral.min(it.max_deferral).unwrap_or_default();
                Ok(Some((it.requested_at, hedge_delay.max(slow_delay))))
            }
            _ => Ok(None),
        };
        let retain_missing = |items: &mut Vec<Item>| {
            host.retain_missing(items, need);
            items.iter().filter_map(Item::get_short_id).for_each(|it| owed_items.prefetch_id(it));
        };
        let queue = &mut self.queues[need as usize];
        loop {
            (queue.hedge_at, queue.is_hedging) = (None, true);
            while let Some(entry) = queue.peek_missing(retain_missing) {
                let Ok(deferral) = find_request_time(&entry.item) else {
                    queue.remove_peeked();
                    continue;
                };
                // Other links cannot withhold an item in turns.
                let hedge_at = deferral.map(|(requested_at, delay)| {
                    let overdue_at = queue.deferred[0].1 + delay.max(MAX_DEFERRAL);
                    overdue_at.min(requested_at + delay).max(postponed_until)
                });
                queue.hedge_at = hedge_at.filter(|time| now < *time);
                if queue.hedge_at.is_none() {
                    return Some(entry);
                }
                break;
            }
            queue.is_hedging = false;
            loop {
                let entry = queue.peek_missing(retain_missing)?;
                let request_time = find_request_time(&entry.item);
                if request_time == Ok(None) {
                    return Some(entry);
                }
                queue.remove_peeked();
                queue.deferred.extend(request_time.is_ok().then_some((entry, now)));
                if request_time.is_ok() && queue.deferred.len() == 1 {
                    break;
                }
            }
        }
    }
}
