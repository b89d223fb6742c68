//! Fetches the transactions of one link's mempool that the enforcing node lacks (rule O6).

use std::{collections::VecDeque, time::Duration};

use indexmap::IndexSet;
use pawl_certificate::Hash;
use pawl_peers::{ConnectionId, Peer, Quota};
use pawl_store::StoreResult;

use super::{
    TransactionStep,
    mempool::{MempoolCache, compute_listing_interval},
    outbox::is_mined,
    relay::TransactionRelay,
};
use crate::{
    BitcoinMessage, Context, Source,
    links::{MAX_LISTED_HASHES, MAX_REQUESTED_TRANSACTIONS},
    mirror::Mirror,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
const ROUND_TIMEOUT: Duration = Duration::from_secs(60);
/// A fetched transaction delays the next round like this many listed ones. The node may refuse it each time.
const FETCH_WEIGHT: usize = 4;
/// Bounds the store reads of one slice.
const MAX_CHECKS_PER_STEP: usize = 1024;

/// Links in the order of their turns. A new link comes last, so reconnecting gains nothing.
#[derive(Default)]
pub(super) struct LinkRotation(IndexSet<ConnectionId>);

impl LinkRotation {
    pub fn select_link(
        &mut self,
        context: &Context,
        is_eligible: impl Fn(&Peer) -> bool,
    ) -> Option<ConnectionId> {
        let links = context.peers.iter().filter(|(_, it)| it.carries_blocks() && is_eligible(it));
        let links = IndexSet::<_>::from_iter(links.map(|(connection, _)| connection));
        self.0.retain(|connection| links.contains(connection));
        self.0.extend(links);
        self.0.shift_remove_index(0).inspect(|connection| _ = self.0.insert(*connection))
    }
}

/// Removes the next of another mempool's `hashes` that the enforcing node has neither accepted nor mined.
pub(super) fn take_missing_hashes(
    hashes: &mut VecDeque<Hash>,
    mempool: &MempoolCache,
    mirror: &Mirror,
) -> StoreResult<Vec<Hash>> {
    let mut missing = Vec::new();
    for _ in 0..MAX_CHECKS_PER_STEP {
        let has_room = missing.len() < MAX_REQUESTED_TRANSACTIONS;
        let Some(hash) = hashes.pop_front_if(|_| has_room) else { break };
        if !mempool.hashes.contains(&hash) && !is_mined(mirror, &hash)? {
            missing.push(hash);
        }
    }
    Ok(missing)
}

struct Round {
    connection: ConnectionId,
    /// The rest of the newest page of the link's mempool.
    hashes: VecDeque<Hash>,
    /// `None` after the last page.
    next_offset: Option<u32>,
    reply_deadline: Option<Duration>,
    deadline: Duration,
    weight: usize,
}

#[derive(Default)]
pub(super) struct LinkRepair {
    round: Option<Round>,
    start_at: Duration,
    /// Trusted links and others take turns, so that no number of the latter delays the former.
    rotations: [LinkRotation; 2],
    round_count: usize,
}

impl LinkRepair {
    /// Takes a page of hashes, or with `None` the fact that requested transactions have arrived.
    pub fn handle_reply(&mut self, connection: ConnectionId, page: Option<Vec<Hash>>) {
        let Some(round) = self.round.as_mut().filter(|it| it.connection == connection) else {
            return;
        };
        if let (Some(_), Some(page)) = (round.reply_deadline.take(), page) {
            let next_offset = round.next_offset.filter(|_| page.len() == MAX_LISTED_HASHES);
            round.next_offset = next_offset.map(|offset| offset + MAX_LISTED_HASHES as u32);
            round.weight += page.len();
            round.hashes = page.into();
        }
    }

    fn start_round(&mut self, context: &Context) -> Option<Round> {
        let connection = (0..2).find_map(|_| {
            self.round_count += 1;
            let index = self.round_count % 2;
            self.rotations[index].select_link(context, |peer| peer.is_trusted == (index == 1))
        })?;
        let (hashes, deadline) = (VecDeque::new(), context.now + ROUND_TIMEOUT);
        Some(Round {
            connection,
            hashes,
            next_offset: Some(0),
            reply_deadline: None,
            deadline,
            weight: 0,
        })
    }

    /// Sends the next request, and returns whether another step can follow at once.
    pub fn run_step(
        &mut self,
        step: &mut TransactionStep,
        mempool: &MempoolCache,
        relay: &TransactionRelay,
    ) -> StoreResult<bool> {
        let (now, TransactionStep { context, mirror, .. }) = (step.context.now, step);
        self.round.take_if(|round| context.peers.get(round.connection).is_none());
        if let Some(round) = self.round.take_if(|it| match it.reply_deadline {
            Some(deadline) => now >= deadline,
            None => now >= it.deadline || it.hashes.is_empty() && it.next_offset.is_none(),
        }) {
            self.start_at = now + compute_listing_interval(round.weight);
        }
        if self.round.is_none() && now >= self.start_at {
            self.round = self.start_round(context);
        }
        let round = self.round.as_mut().filter(|it| {
            it.reply_deadline.is_none() && relay.has_room(Source::Peer(it.connection))
        });
        let Some(round) = round else { return Ok(false) };
        if !context.peers.charge_quota(now, round.connection, Quota::Transactions, Duration::ZERO) {
            return Ok(false);
        }
        let message = match (round.hashes.is_empty(), round.next_offset) {
            (true, Some(offset)) => BitcoinMessage::GetMempool { offset },
            _ => match take_missing_hashes(&mut round.hashes, mempool, mirror)? {
                hashes if hashes.is_empty() => return Ok(true),
                hashes => {
                    round.weight += FETCH_WEIGHT * hashes.len();
                    BitcoinMessage::GetTransactions(hashes)
                }
            },
        };
        context.peers.send(round.connection, message);
        round.reply_deadline = Some(now + REPLY_TIMEOUT);
        Ok(false)
    }
}
