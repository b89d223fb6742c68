//! A transfer that takes effect in the signer's block at every update, and in no block of the miner (rule I1).
//!
//! Each of many *sources* has two transfers with nonce 0 that lack one unit of funds. The signer holds the
//! one that funds `FIRST_TARGET`, and the miner one that does not. Each honest block gives the next source
//! its unit, and the following block has the miner's transfer.

use std::time::Duration;

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, GenesisAccount, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// The attacker's accounts. The transfers of the targets are the ones that become late.
const FIRST_TARGET: u64 = 10;
const SECOND_TARGET: u64 = 11;
/// Pays each source one unit. Its rank (L14) is worse than theirs.
const FUNDER: u64 = 12;
/// Its transfers wait behind a nonce gap, so that rule L14 admits the overdrafts of the sources.
const GUARANTOR: u64 = 13;
const DOUBLE_SPENDER: u64 = 14;
const FIRST_SOURCE: u64 = 100;
const SOURCE_COUNT: u64 = 800;
const AMOUNT: u64 = 1 << 20;
const STEP_SECONDS: f64 = 0.005;

/// Node 0 signs, and node 1 is the only honest miner.
struct Attack {
    network: Network,
    links: [RawLink; 2],
    /// The number of sources that `FUNDER` has paid.
    funded_count: u64,
}

impl Attack {
    /// Publishes the attacker's first block. Without `has_conflicts`, the miner holds the signer's transfers.
    fn start(block_rate: f64, has_conflicts: bool) -> Self {
        let mut network = Network::with_fake_signatures();
        network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
        let sources = FIRST_SOURCE..FIRST_SOURCE + SOURCE_COUNT;
        let balances = [
            (FIRST_TARGET, 4),
            (SECOND_TARGET, 1),
            (FUNDER, SOURCE_COUNT),
            (GUARANTOR, SOURCE_COUNT),
            (DOUBLE_SPENDER, 1 << 30),
        ];
        for (account, balance) in sources.clone().map(|it| (it, AMOUNT - 1)).chain(balances) {
            let address = AccountKey::derive_test_key(account).get_address();
            network.genesis.accounts.push(GenesisAccount { address, balance: Amount(balance) });
        }
        network.add_node(|config| config.hash_rate = 0.0);
        network.add_node(|config| config.hash_rate = block_rate * DIFFICULTY as f64);
        network.run_for(10.0);
        let mut peers = RawPeers::new(&mut network);
        let links = [0, 1].map(|index| peers.open_link(&mut network, index, None));
        let mut attack = Self { network, links, funded_count: 0 };
        let create_spends = |recipient| {
            Vec::from_iter(sources.clone().map(|it| attack.sign_transfer(it, 0, recipient, AMOUNT)))
        };
        let (mut named, conflicts) = (create_spends(FIRST_TARGET), create_spends(GUARANTOR));
        let credits =
            (1..).zip(sources).map(|(nonce, it)| attack.sign_transfer(GUARANTOR, nonce, it, 1));
        let credits = Vec::from_iter(credits);
        for (index, spends) in [(0, &named), (1, if has_conflicts { &conflicts } else { &named })] {
            let transactions = [&credits[..], spends].concat();
            let results = attack.network.engines[index]
                .submit_transactions(attack.network.now, &transactions);
            assert!(results.unwrap().iter().all(Result::is_ok));
        }
        named.extend(attack.sign_target_transfers());
        attack.publish_block(attack.network.engines[0].get_dag().get_tip(), named);
        attack
    }

    fn sign_transfer(&self, sender: u64, nonce: u64, recipient: u64, amount: u64) -> Transaction {
        let recipient = AccountKey::derive_test_key(recipient).get_address();
        let action = Action::Transfer { recipient, amount: Amount(amount), memo: String::new() };
        let chain_id = self.network.genesis.compute_chain_id();
        AccountKey::derive_test_key(sender).sign_transaction(&chain_id, nonce, action)
    }

    fn sign_target_transfers(&self) -> [Transaction; 2] {
        [(FIRST_TARGET, SECOND_TARGET), (SECOND_TARGET, DOUBLE_SPENDER)]
            .map(|(sender, recipient)| self.sign_transfer(sender, 0, recipient, AMOUNT))
    }

    fn get_nonce(&self, node_index: usize, account: u64, view: StateView) -> u64 {
        let address = AccountKey::derive_test_key(account).get_address();
        self.network.engines[node_index].get_ledger().get_account(&address, view).unwrap().nonce
    }

    fn publish_block(&mut self, parent: BlockId, transactions: Vec<Transaction>) -> BlockId {
        let block = create_block(parent, &[], transactions);
        publish_epoch(&mut self.network, self.links[0], std::slice::from_ref(&block));
        get_block_id(&block)
    }

    /// Runs for `seconds`, and sends the miner one transfer of `FUNDER` after each of its blocks.
    fn run_for(&mut self, seconds: f64) {
        for link in self.links {
            link.send_message(&mut self.network, LinkMessage::Ping);
        }
        for _ in 0..(seconds / STEP_SECONDS) as u32 {
            collect_messages(&mut self.network, STEP_SECONDS);
            let events = std::mem::take(&mut self.network.events);
            if events.iter().any(|it| matches!(it, (1, Event::BlockMined { .. }))) {
                let transfer = self.sign_funding(self.funded_count);
                let results =
                    self.network.engines[1].submit_transactions(self.network.now, &[transfer]);
                assert_eq!(results, Ok(vec![Ok(())]));
                self.funded_count += 1;
            }
        }
    }

    fn sign_funding(&self, index: u64) -> Transaction {
        assert!(index < SOURCE_COUNT, "all sources are spent");
        self.sign_transfer(FUNDER, index, FIRST_SOURCE + index, 1)
    }
}

/// Returns how long after the attacker's only block defense starts, within 240 s.
fn find_defense_start(has_conflicts: bool) -> Option<Duration> {
    let mut attack = Attack::start(2.0, has_conflicts);
    (1..=240).map(Duration::from_secs).find(|_| {
        attack.run_for(1.0);
        attack.network.get_status(0).is_defending
    })
}

#[test]
fn one_block_of_overdrafts_starts_no_defense() {
    assert_eq!(find_defense_start(false), None);
}

#[test]
fn one_block_of_overdrafts_with_conflicting_funding_starts_no_defense() {
    assert_eq!(find_defense_start(true), None);
}

/// Returns the time in which a deposit becomes final, within 900 s, under a censor with 70% that mines on
/// its own blocks or the required one. It includes the attacker's transfers that the miner has mined.
///
/// With `has_decoys`, it publishes two side blocks per minute, each of which consumes the transfer of one
/// target. The pivot chain double-spends their funding, so they have no effect where they are referenced.
fn measure_deposit_wait(has_decoys: bool) -> Option<Duration> {
    let mut attack = Attack::start(0.6, true);
    let mut parent = attack.network.engines[0].get_dag().get_tip();
    let (mut included_count, mut decoy_nonce, mut submitted_at) = (0, 0, None);
    for block_index in 0..1300 {
        attack.run_for(1.0 / 1.4);
        let engine = &attack.network.engines[0];
        let (dag, checkpoint) = (engine.get_dag(), engine.get_certificates().get_newest());
        let base_hash = checkpoint.required_block.unwrap_or(checkpoint.pivot_hash);
        let height = dag.get_summary(&base_hash).unwrap().map_or(0, |it| it.header.height);
        if dag.get_ancestor(&parent.hash, height).unwrap() != Some(base_hash) {
            (parent, included_count) =
                (dag.get_tip(), attack.get_nonce(0, FUNDER, StateView::Latest));
            decoy_nonce = attack.get_nonce(0, DOUBLE_SPENDER, StateView::Latest);
        }
        let mut body = Vec::new();
        while included_count + 3 < attack.funded_count {
            body.push(attack.sign_funding(included_count));
            body.push(attack.sign_transfer(FIRST_SOURCE + included_count, 0, GUARANTOR, AMOUNT));
            included_count += 1;
        }
        let fork = parent;
        let is_decoy_due = has_decoys && block_index % 84 == 0;
        if is_decoy_due {
            body.push(attack.sign_transfer(DOUBLE_SPENDER, decoy_nonce, DOUBLE_SPENDER, 1));
        }
        parent = attack.publish_block(parent, body);
        if is_decoy_due {
            for _ in 0..3 {
                attack.run_for(1.0 / 1.4);
                parent = attack.publish_block(parent, Vec::new());
            }
            for (target, transfer) in (FIRST_TARGET..).zip(attack.sign_target_transfers()) {
                attack.run_for(1.0 / 1.4);
                let funding = attack.sign_transfer(DOUBLE_SPENDER, decoy_nonce, target, AMOUNT);
                attack.publish_block(fork, vec![funding, transfer]);
            }
            decoy_nonce += 1;
        }
        if block_index == 28 {
            let (now, deposit) = (attack.network.now, attack.network.create_transfer(0, 1));
            assert_eq!(
                attack.network.engines[1].submit_transactions(now, &[deposit]),
                Ok(vec![Ok(())])
            );
            submitted_at = Some(now);
        }
        if attack.get_nonce(0, 0, StateView::Final) == 1 {
            return Some(attack.network.now - submitted_at.unwrap());
        }
    }
    None
}

#[test]
fn deposit_becomes_final_under_a_censor_with_conflicting_funding() {
    assert!(measure_deposit_wait(false).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_with_conflicting_funding_and_two_decoys() {
    assert!(measure_deposit_wait(true).is_some());
}
