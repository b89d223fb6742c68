//! A network recovers from an overload while the load lasts, and loses nothing that it accepted.

use std::collections::VecDeque;

use pawl_certificate::*;
use pawl_chain::{mempool::*, *};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::node::*;

const LEDGER_COUNT: usize = 3;
const SENDER_COUNT: u64 = 100;
/// New transfers per block interval.
const TRANSFER_RATE: usize = 50;
/// Submissions per block interval, retries included.
const ATTEMPT_RATE: usize = 8 * TRANSFER_RATE;
/// Block intervals without a block, which leave a backlog of several mempools.
const STALL_INTERVALS: usize = 80;
const REBROADCAST_INTERVALS: usize = 6;
const REBROADCAST_LIMIT: usize = 8;

/// Fully linked nodes, and a client that retries in no nonce order and at changing nodes.
struct Network {
    nodes: Vec<Node>,
    rng: ChaCha8Rng,
    keys: Vec<AccountKey>,
    nonces: Vec<u64>,
    backlog: VecDeque<Transaction>,
    interval_count: usize,
}

impl Network {
    fn new(seed: u64) -> Self {
        let limits = Limits { mempool_bytes: 300_000, ..Limits::default() };
        let keys = Vec::from_iter((100..100 + SENDER_COUNT).map(AccountKey::derive_test_key));
        let create_node = |_| {
            let mut node = Node::new(limits);
            let fund = |nonce| node.sign_transfer(0, nonce, 100 + nonce, BALANCE / SENDER_COUNT);
            node.extend(node.chain_id, 1, &Vec::from_iter((0..SENDER_COUNT).map(fund)));
            node
        };
        Self {
            nodes: (0..LEDGER_COUNT).map(create_node).collect(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            nonces: vec![0; keys.len()],
            keys,
            backlog: VecDeque::new(),
            interval_count: 0,
        }
    }

    /// Adds transfers from senders with a Zipf distribution to the backlog.
    fn create_transfers(&mut self) {
        for _ in 0..TRANSFER_RATE {
            let sender = (SENDER_COUNT as f64).powf(self.rng.random()) as usize - 1;
            let (recipient, amount) = (Address([1; 32]), Amount(0));
            let action = Action::Transfer { recipient, amount, memo: String::new() };
            let (chain_id, nonce) = (self.nodes[0].chain_id, self.nonces[sender]);
            self.backlog.push_back(self.keys[sender].sign_transaction(&chain_id, nonce, action));
            self.nonces[sender] += 1;
        }
    }

    /// Submits to one node, which relays what is new to it. Returns the refused transactions.
    fn submit(&mut self, index: usize, batch: &[Transaction], origin: Origin) -> Vec<Transaction> {
        let results = self.nodes[index].submit_batch(batch, origin);
        let (mut added, mut refused) = (Vec::new(), Vec::new());
        for (transaction, result) in batch.iter().zip(results) {
            match result {
                Ok(Admission::Added) => added.push(transaction.clone()),
                Ok(Admission::Known) => {}
                Err(error) => {
                    assert_eq!(error, TransactionError::MempoolFull);
                    refused.push(transaction.clone());
                }
            }
        }
        self.relay(index, &added);
        refused
    }

    fn relay(&mut self, source: usize, batch: &[Transaction]) {
        for index in (0..LEDGER_COUNT).filter(|&index| index != source && !batch.is_empty()) {
            self.submit(index, batch, Origin::Peer);
        }
    }

    fn submit_backlog(&mut self) {
        let mut attempts =
            Vec::from_iter(self.backlog.drain(..ATTEMPT_RATE.min(self.backlog.len())));
        attempts.shuffle(&mut self.rng);
        for batch in attempts.chunks(16) {
            let index = self.rng.random_range(0..LEDGER_COUNT);
            let refused = self.submit(index, batch, Origin::Client);
            self.backlog.extend(refused);
        }
    }

    /// Runs one block interval, and returns the number of transfers in its block.
    fn mine_block(&mut self) -> usize {
        self.submit_backlog();
        self.interval_count += 1;
        let miner = self.rng.random_range(0..LEDGER_COUNT);
        let body = self.nodes[miner].mine();
        for (_, node) in self.nodes.iter_mut().enumerate().filter(|(index, _)| *index != miner) {
            node.extend(node.dag.get_tip().hash, 1, &body);
        }
        for index in 0..LEDGER_COUNT {
            let restored = self.nodes[index].mempool.take_restored_transactions();
            self.relay(index, &restored);
            if self.interval_count.is_multiple_of(REBROADCAST_INTERVALS) {
                let stale = self.nodes[index].mempool.collect_stale_transactions(REBROADCAST_LIMIT);
                self.submit((index + 1) % LEDGER_COUNT, &stale, Origin::Peer);
            }
        }
        body.len()
    }
}

/// `PAWL_LEDGER_SEEDS` sets the number of seeds.
#[test]
fn backlog_of_an_overload_is_mined_while_the_load_lasts() {
    let seed_count = std::env::var("PAWL_LEDGER_SEEDS").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let mut network = Network::new(seed);
        for _ in 0..STALL_INTERVALS {
            network.create_transfers();
            network.submit_backlog();
        }
        let mut unmined_count = STALL_INTERVALS * TRANSFER_RATE;
        assert!(network.backlog.len() > unmined_count / 2, "the mempools did not fill");
        let mut unmined_counts = Vec::new();
        while unmined_count > 0 && unmined_counts.len() < STALL_INTERVALS {
            network.create_transfers();
            unmined_count = unmined_count + TRANSFER_RATE - network.mine_block();
            unmined_counts.push(unmined_count);
        }
        println!("seed {seed}, {} blocks: {unmined_counts:?}", unmined_counts.len());
        assert_eq!(unmined_count, 0);
    }
}
