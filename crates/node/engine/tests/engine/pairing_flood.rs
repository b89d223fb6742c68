//! Stake transactions that fill the honest blocks' limit of pairings (rule L5) are no evidence (rule I1).

use std::time::Duration;

use pawl_adversary::FakeSecretKey;
use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;
use pawl_signer::create_registration;

use crate::{network::*, raw_peers::*};

/// The attacker's accounts. `FLOODER` has the better rank (L14) for its next 500 nonces.
const FLOODER: u64 = 10;
const RIVAL: u64 = 11;
const POOR: u64 = 12;
/// The number of pending locks that `FLOODER` keeps.
const BACKLOG: u64 = 200;

struct Flood {
    network: Network,
    link: RawLink,
    next_nonce: u64,
    /// Whether node 1 gets the locks, and node 0 transfers with their nonces.
    is_divergent: bool,
}

fn create_lock(network: &Network, account: u64, nonce: u64, key: u64, amount: u64) -> Transaction {
    let sender = AccountKey::derive_test_key(account);
    let key = FakeSecretKey::from_index(key);
    let registration = Box::new(create_registration(&key, &sender.get_address()));
    let action = Action::LockStake { amount: Amount(amount), registration };
    sender.sign_transaction(&network.genesis.compute_chain_id(), nonce, action)
}

/// Returns a transfer of `account` to itself.
fn create_payment(network: &Network, account: u64, nonce: u64) -> Transaction {
    let sender = AccountKey::derive_test_key(account);
    let action = Action::Transfer {
        recipient: sender.get_address(),
        amount: Amount(1),
        memo: String::new(),
    };
    sender.sign_transaction(&network.genesis.compute_chain_id(), nonce, action)
}

impl Flood {
    /// Node 0 signs, and mines `block_rate` blocks a second. With `has_rival`, a lock of `RIVAL` for
    /// the key of `FLOODER` waits behind a nonce gap.
    fn start(block_rate: f64, has_rival: bool) -> Self {
        let mut network = Network::with_fake_signatures();
        network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
        network.genesis.stakes[0].amount = Amount(1 << 50);
        let stake = network.genesis.parameters.minimum_stake.0;
        for (account, balance) in [(FLOODER, 1 << 24), (RIVAL, stake), (POOR, stake + 1)] {
            let address = AccountKey::derive_test_key(account).get_address();
            network.genesis.accounts.push(GenesisAccount { address, balance: Amount(balance) });
        }
        network.add_node(|config| config.hash_rate = block_rate * DIFFICULTY as f64);
        let link = RawPeers::new(&mut network).open_link(&mut network, 0, None);
        let mut flood = Self { network, link, next_nonce: 1, is_divergent: false };
        if has_rival {
            flood.submit_transaction(create_lock(&flood.network, RIVAL, 1, FLOODER, stake));
        }
        for account in [FLOODER, POOR] {
            flood.submit_transaction(create_lock(&flood.network, account, 0, account, stake));
        }
        (0..100).for_each(|_| flood.run_step());
        flood
    }

    fn submit_transaction(&mut self, transaction: Transaction) {
        let results = self.network.engines[0].submit_transactions(self.network.now, &[transaction]);
        assert_eq!(results, Ok(vec![Ok(())]));
    }

    fn get_nonce(&self, account: u64, view: StateView) -> u64 {
        let address = AccountKey::derive_test_key(account).get_address();
        self.network.engines[0].get_ledger().get_account(&address, view).unwrap().nonce
    }

    /// Runs for 100 ms, and refills the backlog with locks that add one unit.
    fn run_step(&mut self) {
        self.link.send_message(&mut self.network, LinkMessage::Ping);
        collect_messages(&mut self.network, 0.1);
        let latest_nonce = self.get_nonce(FLOODER, StateView::Latest);
        while latest_nonce > 0 && self.next_nonce < latest_nonce + BACKLOG {
            let lock = create_lock(&self.network, FLOODER, self.next_nonce, FLOODER, 1);
            let engine = &mut self.network.engines[usize::from(self.is_divergent)];
            if engine.submit_transactions(self.network.now, &[lock]) != Ok(vec![Ok(())]) {
                break;
            }
            if self.is_divergent {
                self.submit_transaction(create_payment(&self.network, FLOODER, self.next_nonce));
            }
            self.next_nonce += 1;
        }
    }

    fn publish_block(&mut self, parent: BlockId, transactions: Vec<Transaction>) -> BlockId {
        let block = create_block(parent, &[], transactions);
        self.link.send_message(&mut self.network, create_announcement(&block));
        // The body is requested whole if its layout names a batch of another node.
        for _ in 0..2 {
            for (_, message) in collect_messages(&mut self.network, 0.0) {
                if let Message::Chain(DagMessage::Request { id, request }) = message {
                    let response = create_response(&request, std::slice::from_ref(&block));
                    self.link
                        .send_message(&mut self.network, DagMessage::Response { id, response });
                }
            }
        }
        self.network.run_for(0.0);
        get_block_id(&block)
    }

    fn publish_skipped_lock(&mut self) -> BlockId {
        self.publish_skipped_transaction(create_lock(&self.network, POOR, 2, POOR, 1))
    }

    /// Mines one block on the tip, in which `transaction` with nonce 2 of `POOR` precedes nonce 1. It is
    /// skipped, and returns to the mempool as a ready transaction that a block has named.
    fn publish_skipped_transaction(&mut self, transaction: Transaction) -> BlockId {
        let tip = self.network.engines[0].get_dag().get_tip();
        let block =
            self.publish_block(tip, vec![transaction, create_payment(&self.network, POOR, 1)]);
        assert_eq!(self.network.engines[0].get_dag().get_tip(), block);
        block
    }
}

/// Returns how long after the attacker's only block defense starts, within 240 s.
fn find_defense_start(has_rival: bool) -> Option<Duration> {
    let mut flood = Flood::start(2.0, has_rival);
    flood.publish_skipped_lock();
    let start = wait_for_defense(&mut flood);
    assert_eq!(flood.get_nonce(POOR, StateView::Latest), 2, "the flood has not delayed the lock");
    start
}

fn wait_for_defense(flood: &mut Flood) -> Option<Duration> {
    let start = flood.network.now;
    for _ in 0..2400 {
        flood.run_step();
        if flood.network.get_status(0).is_defending {
            return Some(flood.network.now - start);
        }
    }
    None
}

#[test]
fn one_block_and_a_flood_of_locks_start_no_defense() {
    assert_eq!(find_defense_start(false), None);
}

/// The locks of a contested key also take an honest block's pairings.
#[test]
fn one_block_and_a_flood_of_locks_for_a_contested_key_start_no_defense() {
    assert_eq!(find_defense_start(true), None);
}

/// The signer holds a transfer, and the miner a lock with the same nonce, which the flood delays.
#[test]
fn transfer_whose_nonce_the_miner_holds_for_a_delayed_lock_starts_no_defense() {
    let mut flood = Flood::start(2.0, false);
    flood.network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    flood.network.engines[0].set_hash_rate(flood.network.now, 0.0);
    (0..600).for_each(|_| flood.run_step());
    let (now, lock) = (flood.network.now, create_lock(&flood.network, POOR, 2, POOR, 1));
    assert_eq!(flood.network.engines[1].submit_transactions(now, &[lock]), Ok(vec![Ok(())]));
    let transfer = create_payment(&flood.network, POOR, 2);
    flood.submit_transaction(transfer.clone());
    flood.publish_skipped_transaction(transfer);
    assert_eq!(wait_for_defense(&mut flood), None);
    assert_eq!(flood.get_nonce(POOR, StateView::Latest), 3, "the transfer has not been mined");
}

/// Node 1 is the only honest miner.
fn start_flood_with_separate_miner(block_rate: f64, is_divergent: bool) -> Flood {
    let mut flood = Flood::start(block_rate, false);
    flood.network.add_node(|config| config.hash_rate = block_rate * DIFFICULTY as f64);
    flood.network.engines[0].set_hash_rate(flood.network.now, 0.0);
    (0..300).for_each(|_| flood.run_step());
    flood.is_divergent = is_divergent;
    (0..300).for_each(|_| flood.run_step());
    flood
}

fn find_defense_start_with_separate_miner(is_divergent: bool) -> Option<Duration> {
    let mut flood = start_flood_with_separate_miner(2.0, is_divergent);
    flood.publish_skipped_lock();
    wait_for_defense(&mut flood)
}

#[test]
fn flood_of_locks_that_signer_and_miner_hold_starts_no_defense() {
    assert_eq!(find_defense_start_with_separate_miner(false), None);
}

/// The signer holds transfers with the nonces of the miner's locks, so its own block has free pairings.
#[test]
fn flood_of_locks_that_only_the_miner_holds_starts_no_defense() {
    assert_eq!(find_defense_start_with_separate_miner(true), None);
}

/// Returns the time in which a deposit becomes final, within 900 s, under a miner with 70% that mines
/// on its own blocks or the required one, references nothing, and includes only the flood.
fn measure_deposit_wait(mut flood: Flood, has_skipped_lock: bool) -> Option<Duration> {
    let mut parent = match has_skipped_lock {
        true => flood.publish_skipped_lock(),
        false => flood.network.engines[0].get_dag().get_tip(),
    };
    let (mut censor_nonce, mut submitted_at) = (flood.get_nonce(FLOODER, StateView::Latest), None);
    for block_index in 0..1460 {
        (0..7).for_each(|_| flood.run_step());
        let engine = &flood.network.engines[0];
        let (dag, checkpoint) = (engine.get_dag(), engine.get_certificates().get_newest());
        let base_hash = checkpoint.required_block.unwrap_or(checkpoint.pivot_hash);
        let height = dag.get_summary(&base_hash).unwrap().map_or(0, |it| it.header.height);
        if dag.get_ancestor(&parent.hash, height).unwrap() != Some(base_hash) {
            (parent, censor_nonce) = (dag.get_tip(), flood.get_nonce(FLOODER, StateView::Latest));
        }
        let nonces = censor_nonce..(censor_nonce + 16).min(flood.next_nonce);
        censor_nonce = nonces.end;
        let locks = nonces.map(|nonce| create_lock(&flood.network, FLOODER, nonce, FLOODER, 1));
        parent = flood.publish_block(parent, locks.collect());
        if block_index == 170 {
            flood.submit_transaction(flood.network.create_transfer(0, 1));
            submitted_at = Some(flood.network.now);
        }
        if flood.get_nonce(0, StateView::Final) == 1 {
            return Some(flood.network.now - submitted_at.unwrap());
        }
    }
    None
}

#[test]
fn deposit_becomes_final_under_a_censor_with_a_flood_of_locks() {
    assert!(measure_deposit_wait(Flood::start(0.6, false), false).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_with_a_flood_of_locks_and_a_skipped_lock() {
    assert!(measure_deposit_wait(Flood::start(0.6, false), true).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_with_a_flood_of_locks_that_only_the_miner_holds() {
    assert!(measure_deposit_wait(start_flood_with_separate_miner(0.6, true), true).is_some());
}
