//! Shares a limited backlog among senders. Rule S11.
//!
//! A node verifies a client's transaction only if its rank is among the best `backlog_limit` of the
//! backlog. The rank grows with the nonce, so each sender has a window of nonces. It is equal for senders
//! of equal weight, a sender that needs less is never refused, and a gap can always be filled.

use std::time::Duration;

use pawl_store::StoreResult;

use super::{
    admission::Sender,
    pending_set::PendingSet,
    sender_queue::{compute_rank, is_next_transfer},
};
use crate::{
    Transaction,
    ledger::{Ledger, StateView},
};

/// The rank limit follows the backlog at this interval, since that reads every pending transaction.
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// While the backlog is short, the rank limit grows by the missing factor in this time, which covers a
/// retry. A faster growth would let in nonces that are far beyond a gap.
const GROWTH_TIME: Duration = Duration::from_secs(1);
const MAX_GROWTH_FACTOR: f64 = 1000.0;
/// Between two updates, the rank limit halves this often for an excess of one backlog limit.
const HALVINGS_PER_LIMIT: usize = 4;
/// A large block opens all windows at once. So while one part in this many of the backlog limit awaits
/// verification, the windows shrink by the second divisor. Otherwise mining and verification alternate.
const BURST_DIVISOR: usize = 64;
const MIN_BURST_LENGTH: usize = 32;
const BURST_RANK_DIVISOR: u64 = 16;
/// From this backlog limit on, the RPC server's limit on unanswered transactions spreads a burst enough.
const MAX_PACED_LIMIT: usize = 1 << 16;
/// A sender with 0 or 1 unfinalized transactions is admitted up to this many times the backlog limit,
/// whatever its rank.
const FLOOR_FACTORS: [usize; 2] = [64, 16];
/// The floor exceeds the limit by no more, since a load from millions of senders is all within it.
const MAX_FLOOR_EXCESS: usize = 1 << 15;
/// Beyond the floor, the chance of a next transfer halves with each this many transactions.
const DRAW_STEP: usize = 1024;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// For a sender's next two nonces. `RefusalCache` would repeat the greatest hint, which anyone could then
/// provoke in that sender's name.
const MAX_FLOOR_RETRY_DELAY: Duration = Duration::from_millis(4900);
/// The time in which a sender's window advances by its length.
const WINDOW_TIME: Duration = Duration::from_secs(2);
/// The hints invite as many retries as the limit in this time.
const RETRY_PERIOD: Duration = Duration::from_secs(4);
/// While this node's clients send fewer transactions per second, they are *light*. Refusing them would not
/// shorten a backlog that other nodes have admitted.
const LIGHT_LOAD_RATE: f64 = 32.0;
const LIGHT_LOAD_BURST: f64 = 128.0;
/// Light clients are admitted up to this far above the limit, which bounds their sum over all nodes.
const MAX_LIGHT_LOAD_EXCESS: usize = MAX_FLOOR_EXCESS / 2;

/// What the node can take when clients submit transactions.
#[derive(Clone, Copy)]
pub struct ClientLoad {
    pub now: Duration,
    /// A number of transactions, at least 1.
    pub backlog_limit: usize,
}

/// The backlog at the last update.
#[derive(Default)]
struct BacklogSample {
    time: Duration,
    /// All of the mempool, from which its growth since then is measured.
    pending_count: usize,
    total_count: usize,
    /// The transactions within the rank limit, up to the backlog limit, and their worst rank.
    ranked_count: usize,
    worst_rank: u64,
}

pub(super) struct ClientLimit {
    load: ClientLoad,
    rank_limit: u64,
    /// The clients' transactions that await verification.
    pub verifying_count: usize,
    sample: BacklogSample,
    /// The time for which the last retry was invited.
    last_retry_at: Duration,
    /// A leaky bucket of the clients' transactions, refused ones included.
    submitted_count: f64,
}

impl Default for ClientLimit {
    fn default() -> Self {
        Self {
            load: ClientLoad { now: Duration::ZERO, backlog_limit: usize::MAX },
            rank_limit: u64::MAX,
            verifying_count: 0,
            sample: BacklogSample::default(),
            last_retry_at: Duration::ZERO,
            submitted_count: 0.0,
        }
    }
}

/// Returns the ranks of the ready transactions, and of the blocked ones from `recent_sequence` on. An
/// older blocked one has had its cost, and may stay for good.
fn list_backlog_ranks(pending: &PendingSet, recent_sequence: u64) -> Vec<u64> {
    let mut ranks = Vec::with_capacity(pending.count_transactions());
    for (_, queue) in pending.iter_queues() {
        let ready_count = queue.count_ready_entries();
        let entries = queue.iter_entries().enumerate();
        let entries =
            entries.filter(|(index, it)| *index < ready_count || it.sequence >= recent_sequence);
        ranks.extend(entries.map(|(_, entry)| compute_rank(queue.account, entry.nonce)));
    }
    ranks
}

impl ClientLimit {
    /// Takes a submission of `transaction_count` transactions, before they are checked.
    pub fn start_submission(
        &mut self,
        pending: &PendingSet,
        (load, recent_sequence): (ClientLoad, u64),
        transaction_count: usize,
    ) {
        let leaked_count = LIGHT_LOAD_RATE * (load.now - self.load.now).as_secs_f64();
        let count = (self.submitted_count - leaked_count).max(0.0) + transaction_count as f64;
        (self.submitted_count, self.load) = (count.min(2.0 * LIGHT_LOAD_BURST), load);
        if load.now >= self.sample.time + UPDATE_INTERVAL {
            self.update_rank_limit(pending, recent_sequence);
        }
    }

    fn update_rank_limit(&mut self, pending: &PendingSet, recent_sequence: u64) {
        let ClientLoad { now, backlog_limit } = self.load;
        let pending_count = pending.count_transactions();
        let is_short = pending_count < backlog_limit / 2 && self.rank_limit == u64::MAX;
        let mut ranks =
            if is_short { Vec::new() } else { list_backlog_ranks(pending, recent_sequence) };
        let total_count = if is_short { pending_count } else { ranks.len() };
        ranks.retain(|rank| *rank <= self.rank_limit);
        if ranks.len() > backlog_limit {
            self.rank_limit = *ranks.select_nth_unstable(backlog_limit - 1).1;
            ranks.truncate(backlog_limit);
        } else {
            let factor = (backlog_limit as f64 / ranks.len().max(1) as f64).min(MAX_GROWTH_FACTOR);
            let exponent = (now - self.sample.time).div_duration_f64(GROWTH_TIME);
            self.rank_limit = (self.rank_limit as f64 * factor.powf(exponent)) as u64;
        }
        self.sample = BacklogSample {
            time: now,
            pending_count,
            total_count,
            ranked_count: if is_short { pending_count } else { ranks.len() },
            worst_rank: ranks.into_iter().max().unwrap_or(0),
        };
    }

    /// Returns the retry hint if `transaction`, which uses a nonce, is refused while `verifying_count`
    /// others await verification.
    pub fn check_transaction(
        &mut self,
        (pending, ledger): (&PendingSet, &Ledger),
        verifying_count: usize,
        transaction: &Transaction,
    ) -> StoreResult<Result<(), Duration>> {
        let (backlog_limit, sample) = (self.load.backlog_limit, &self.sample);
        let present_count = pending.count_transactions() + verifying_count;
        let add_growth =
            |count: usize| (count + present_count).saturating_sub(sample.pending_count);
        let (ranked_count, total_count) =
            (add_growth(sample.ranked_count), add_growth(sample.total_count));
        let rank_limit = match ranked_count.checked_sub(backlog_limit) {
            None => self.rank_limit,
            Some(excess_count) => {
                let halving_count =
                    (HALVINGS_PER_LIMIT * excess_count) as f64 / backlog_limit as f64;
                ((sample.worst_rank as f64 / halving_count.exp2()) as u64).saturating_sub(1)
            }
        };
        let is_burst = self.verifying_count
            >= (backlog_limit / BURST_DIVISOR).max(MIN_BURST_LENGTH)
            && rank_limit < u64::MAX
            && backlog_limit < MAX_PACED_LIMIT;
        let rank_limit = if is_burst {
            rank_limit.min(sample.worst_rank / BURST_RANK_DIVISOR)
        } else {
            rank_limit
        };
        let is_light = self.submitted_count <= LIGHT_LOAD_BURST
            && total_count < backlog_limit.saturating_add(MAX_LIGHT_LOAD_EXCESS);
        if rank_limit == u64::MAX || is_light {
            return Ok(Ok(()));
        }
        let body = transaction.get_body();
        let account = Sender::load(pending, ledger, &transaction.get_sender(), None)?.account;
        let rank = compute_rank(account, body.nonce);
        if rank <= rank_limit {
            return Ok(Ok(()));
        }
        if body.nonce.saturating_sub(account.nonce) >= FLOOR_FACTORS.len() as u64 {
            let window_count =
                rank.saturating_sub(self.rank_limit) as f64 / self.rank_limit.max(1) as f64;
            let delay = WINDOW_TIME.mul_f64(window_count.min(MAX_RETRY_DELAY.as_secs_f64()));
            return Ok(Err(self.invite_retry().min(MIN_RETRY_DELAY + delay)));
        }
        let final_nonce = ledger.get_account(&body.sender, StateView::Final)?.nonce;
        let unfinalized_count = body.nonce.saturating_sub(final_nonce) as usize;
        let mut floor = FLOOR_FACTORS.get(unfinalized_count).map_or(0, |factor| {
            backlog_limit
                .saturating_mul(*factor)
                .min(backlog_limit.saturating_add(MAX_FLOOR_EXCESS))
        });
        if unfinalized_count == 0 && is_next_transfer(account, body) {
            floor =
                floor.saturating_add(DRAW_STEP * pending.count_won_halvings(transaction) as usize);
        }
        if total_count < floor {
            return Ok(Ok(()));
        }
        Ok(Err(self.invite_retry().min(MAX_FLOOR_RETRY_DELAY)))
    }

    /// Returns a retry hint. The retries are spaced, so that their cost stays constant while the clients'
    /// backlog grows.
    fn invite_retry(&mut self) -> Duration {
        let ClientLoad { now, backlog_limit } = self.load;
        let retry_at = self.last_retry_at + RETRY_PERIOD.div_f64(backlog_limit as f64);
        self.last_retry_at = retry_at.clamp(now + MIN_RETRY_DELAY, now + MAX_RETRY_DELAY);
        self.last_retry_at - now
    }
}
