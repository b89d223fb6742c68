//! A node that limits its backlog gives each sender a window of nonces. Rule S11.

use std::{ops::Range, time::Duration};

use pawl_certificate::Amount;
use pawl_chain::{mempool::*, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{epoch_quota::create_transfers, node::*};

const FLOODERS: Range<u64> = 100..110;
const BACKLOG_LIMIT: usize = 400;
/// That of each flooder at [`BACKLOG_LIMIT`].
const WINDOW: u64 = 40;
const MAX_HINT: Duration = Duration::from_secs(5);

/// A node whose clients are not light.
pub struct LimitedNode {
    pub node: Node,
    pub load: ClientLoad,
}

impl LimitedNode {
    pub fn new(backlog_limit: usize) -> Self {
        Self::with_limits(backlog_limit, Limits::default())
    }

    fn with_limits(backlog_limit: usize, limits: Limits) -> Self {
        let mut genesis = create_genesis();
        let create_account =
            |it| GenesisAccount { address: get_address(it), balance: Amount(BALANCE) };
        genesis.accounts.extend(FLOODERS.map(create_account));
        let node = Node::from_genesis(genesis, limits);
        let mut node = Self { node, load: ClientLoad { now: Duration::ZERO, backlog_limit } };
        node.advance_time(Duration::from_secs(1));
        node
    }

    /// Returns a node at which each flooder has twice its window pending.
    fn with_backlog() -> Self {
        let mut node = Self::new(BACKLOG_LIMIT);
        FLOODERS.for_each(|sender| node.add_peer_transfers(sender, 0..2 * WINDOW));
        node.advance_time(Duration::from_secs(1));
        node
    }

    /// Returns an idle node whose mempool holds 1,000 transfers.
    fn with_small_mempool() -> Self {
        Self::with_limits(usize::MAX, Limits { mempool_bytes: 500_000, ..Limits::default() })
    }

    fn submit_from_flooders(&mut self, nonces: Range<u64>) {
        for sender in FLOODERS {
            self.submit_batch(&self.sign_transfers(sender, nonces.clone()));
        }
    }

    fn add_peer_transfers(&mut self, sender: u64, nonces: Range<u64>) {
        self.node.submit_batch(&self.sign_transfers(sender, nonces), Origin::Peer);
    }

    /// The clients then send 256 transactions that are refused for their funds.
    pub fn advance_time(&mut self, duration: Duration) {
        self.load.now += duration;
        self.node.mempool.set_selection_limits(self.load.now, SelectionLimits::NONE);
        self.submit_batch(&create_transfers(&self.node, 99, 2..258));
    }

    fn sign_transfers(&self, sender: u64, nonces: Range<u64>) -> Vec<Transaction> {
        nonces.map(|nonce| self.node.sign_transfer(sender, nonce, sender, 0)).collect()
    }

    pub fn submit_batch(&mut self, transactions: &[Transaction]) -> Vec<AdmissionResult> {
        let Node { mempool, ledger, .. } = &mut self.node;
        let submission =
            mempool.prepare_submission(ledger, transactions, Origin::Client, Some(self.load));
        self.node.complete_submission(submission.unwrap())
    }

    /// Returns the retry hint if the transfer is refused.
    fn submit_transfer(&mut self, sender: u64, nonce: u64) -> Option<Duration> {
        let result = self.submit_batch(&self.sign_transfers(sender, nonce..nonce + 1)).remove(0);
        result.err().map(|error| error.get_retry_after().expect("the transfer is admissible"))
    }
}

#[test]
fn sender_below_its_share_is_admitted_in_any_order_while_the_busiest_are_refused() {
    let mut node = LimitedNode::with_backlog();
    assert!(node.submit_transfer(FLOODERS.start, 2 * WINDOW).is_some());
    for nonce in (0..WINDOW * 3 / 4).rev() {
        assert_eq!(node.submit_transfer(1, nonce), None, "nonce {nonce}");
    }
    assert!(node.submit_transfer(1, WINDOW).is_some());
}

#[test]
fn retry_hint_grows_with_the_distance_from_the_window() {
    let mut node = LimitedNode::with_backlog();
    // Many refusals have to precede, since a hint is no longer than their spacing needs.
    (0..2).for_each(|_| node.advance_time(Duration::ZERO));
    let hints =
        [1, 2, 3, 100].map(|it| node.submit_transfer(1, it * WINDOW).unwrap().as_millis() / 100);
    assert_eq!(hints, [5, 25, 45, 50]);
}

/// Each block takes the whole ready backlog. Senders send new nonces at five times that rate, and repeat
/// their refused ones in order.
#[test]
fn flood_that_continues_after_refusals_gets_equal_shares_and_no_distant_nonce_in() {
    for seed in 0..8 {
        let (mut node, mut rng) = (LimitedNode::with_backlog(), ChaCha8Rng::seed_from_u64(seed));
        for round in 2..12 {
            for sender in FLOODERS {
                let (next_nonce, new_nonce) =
                    (node.node.get_next_nonce(sender), 5 * WINDOW * round);
                let length = rng.random_range(WINDOW..2 * WINDOW);
                let new_transfers = node.sign_transfers(sender, new_nonce..new_nonce + 10);
                assert!(
                    node.submit_batch(&new_transfers).iter().all(Result::is_err),
                    "seed {seed}"
                );
                for chunk in node.sign_transfers(sender, next_nonce..next_nonce + length).chunks(10)
                {
                    node.submit_batch(chunk);
                }
            }
            node.advance_time(Duration::from_secs(1));
            assert!(node.node.mine().len() >= BACKLOG_LIMIT * 9 / 10, "seed {seed}");
            assert_eq!(node.node.mempool.count_pending_transactions(), 0, "seed {seed}");
        }
        let nonces = Vec::from_iter(FLOODERS.map(|sender| node.node.get_next_nonce(sender)));
        assert!(nonces.iter().all(|nonce| nonce.abs_diff(nonces[0]) < WINDOW), "{nonces:?}");
    }
}

#[test]
fn windows_open_once_the_backlog_is_mined_or_has_stayed_blocked() {
    for first_nonce in [0, 1] {
        let mut node = LimitedNode::new(BACKLOG_LIMIT);
        FLOODERS.for_each(|sender| node.add_peer_transfers(sender, first_nonce..2 * WINDOW));
        node.advance_time(Duration::from_secs(1));
        assert!(node.submit_transfer(1, 1_000_000).is_some());
        node.node.mine();
        (0..12).for_each(|_| node.advance_time(Duration::from_secs(1)));
        assert_eq!(node.submit_transfer(1, 1_000_000), None, "first_nonce {first_nonce}");
    }
}

#[test]
fn idle_node_refuses_no_client_before_its_mempool_is_full() {
    let mut node = LimitedNode::with_small_mempool();
    for nonce in (0..90).step_by(10) {
        node.submit_from_flooders(nonce..nonce + 10);
        node.advance_time(Duration::from_millis(200));
    }
    assert_eq!(node.node.mempool.count_pending_transactions(), 90 * FLOODERS.count());
}

/// Returns a node with a limit of 2 and `backlog` transfers, of which the first two outrank account 1.
fn create_outranked_node(backlog: u64) -> LimitedNode {
    let mut node = LimitedNode::new(2);
    node.node.observe_body(&create_transfers(&node.node, 0, 0..1));
    node.add_peer_transfers(2, 0..1);
    node.node.observe_body(&create_transfers(&node.node, 0, 1..backlog - 1));
    node.advance_time(Duration::from_secs(1));
    node
}

#[test]
fn first_transaction_of_a_sender_is_admitted_after_second_ones_are_refused() {
    let mut node = create_outranked_node(30);
    assert_eq!([0, 1, 2].map(|it| node.submit_transfer(1, it).is_none()), [true, true, false]);
    let mut node = create_outranked_node(40);
    assert_eq!([0, 1].map(|it| node.submit_transfer(1, it).is_none()), [true, false]);
}

#[test]
fn retry_hints_of_senders_without_a_window_are_spaced_and_bounded() {
    let mut node = create_outranked_node(40);
    node.load.now += Duration::from_secs(10);
    let known = node.sign_transfers(2, 0..1).remove(0);
    node.submit_batch(&vec![known; 256]);
    let hints = [(); 4].map(|()| node.submit_transfer(1, 1).unwrap().as_millis());
    // The RPC server would repeat a hint of `MAX_HINT`.
    assert_eq!(hints, [500, 2500, 4500, 4900]);
}

#[test]
fn next_transfer_passes_a_backlog_beyond_the_floor_in_some_draws() {
    let mut node = create_outranked_node(600);
    let mut count_refusals = |sender| {
        let mut is_refused = || {
            node.node.wait_blocks(1);
            node.submit_transfer(sender, 0).is_some()
        };
        (0..40).take_while(|_| is_refused()).count()
    };
    let refusal_counts = Vec::from_iter(FLOODERS.map(&mut count_refusals));
    assert!((1..40).contains(refusal_counts.iter().max().unwrap()), "{refusal_counts:?}");
}

#[test]
fn only_light_clients_pass_a_backlog_of_other_nodes() {
    let count_admissions = |rate: u32, backlog| {
        let mut node = create_outranked_node(backlog);
        node.load.now += Duration::from_secs(10);
        let is_admitted = |nonce: &u32| {
            node.load.now += Duration::from_secs(1) / rate;
            node.submit_transfer(1, u64::from(*nonce) + 2).is_none()
        };
        (0..600).filter(is_admitted).count()
    };
    assert_eq!(count_admissions(30, 10_000), 600);
    assert!(count_admissions(1000, 10_000) < 140);
    assert_eq!(count_admissions(30, 20_000), 0);
}

#[test]
fn cache_repeats_only_the_refusal_of_a_distant_nonce_and_for_one_second() {
    let (node, mut cache) = (LimitedNode::new(1), RefusalCache::default());
    let transfers = node.sign_transfers(1, 0..3);
    let [near, distant] =
        [MAX_HINT / 2, MAX_HINT].map(|retry_after| TransactionError::Overloaded { retry_after });
    cache.record_error(Duration::ZERO, &transfers[0], &near);
    cache.record_error(Duration::ZERO, &transfers[1], &distant);
    let mut is_refused = |time_ms, transfer| {
        cache.check_transaction(Duration::from_millis(time_ms), transfer).is_err()
    };
    let other = node.sign_transfers(2, 2..3);
    assert!(!is_refused(0, &transfers[0]) && !is_refused(0, &other[0]));
    // One transaction passes after 500 ms, to renew the entry.
    let answers = [0, 499, 500, 501, 999, 1000].map(|time_ms| is_refused(time_ms, &transfers[2]));
    assert_eq!(answers, [true, true, false, true, true, false]);
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "blocked transfers are pending")]
fn open_defect_senders_with_stalled_gaps_do_not_fill_the_mempool() {
    let mut node = LimitedNode::with_small_mempool();
    for nonce in (1..200).step_by(10) {
        node.submit_from_flooders(nonce..nonce + 10);
        node.advance_time(Duration::from_secs(1));
    }
    let pending_count = node.node.mempool.count_pending_transactions();
    assert!(pending_count < 800, "{pending_count} blocked transfers are pending");
}
