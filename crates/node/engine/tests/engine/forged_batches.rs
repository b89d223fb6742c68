//! Links that each send one batch of forged transfers must not keep a deposit from the miner (rules S9 and S11).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{Amount, BlockId, Hash};
use pawl_chain::{AccountKey, Action, GenesisAccount, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const MINER: usize = 1;
const STEP: Duration = Duration::from_millis(10);
const DEPOSIT_STEP_INDEX: u64 = 1500;
const BATCH_LENGTH: u64 = 512;
/// The time of a failed batch verification and of the single ones after it, relative to the estimate.
const FORGERY_COST_FACTOR: u32 = 4;
/// After this long, a new link has none of the debt that it started with (rule S9).
const LINK_AGE: Duration = Duration::from_millis(500);

/// What the attacker does besides forging batches.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    /// 10,000 accounts of one unit give the miner one transfer each.
    SmallAccounts,
    /// 3,000 of them do. The signer gets 300 transfers a second, and so relays short ids only.
    Backlog,
    /// 16 accounts that outrank the depositor give the miner 256 transfers each.
    RichAccounts,
    /// The signer gets that load, and a link claims a tip that it never serves to the miner.
    OpenDownload,
}

fn sign_transfer(network: &Network, key: &AccountKey, nonce: u64) -> Transaction {
    let (recipient, memo) = (key.get_address(), String::new());
    let action = Action::Transfer { recipient, amount: Amount(1), memo };
    key.sign_transaction(&network.genesis.compute_chain_id(), nonce, action)
}

/// Returns transfers of the depositor that differ for each `batch_index`. Their signatures do not decode, which
/// spares this test the time that `FORGERY_COST_FACTOR` stands for.
fn forge_batch(deposit: &Transaction, batch_index: u64) -> DagMessage {
    DagMessage::Transactions(Vec::from_iter((0..BATCH_LENGTH).map(|index| {
        let mut body = deposit.get_body().clone();
        body.nonce = 1 + batch_index * BATCH_LENGTH + index;
        Transaction::new(body, [0xff; 64])
    })))
}

/// Returns the time in which a deposit becomes final, within 40 s, at a delay of 2 s. An error says whether the
/// deposit is in the miner's mempool.
///
/// Node 0 signs, and gets the deposit from a peer. Node 1 mines, and verifies gossip on one thread. Once per
/// `step_count` steps, an unstaked link sends it one batch, which is forged unless `attack` needs it.
fn measure_deposit_wait(step_count: u64, attack: Attack) -> Result<Duration, bool> {
    let (account_count, balance, nonce_count, has_load) = match attack {
        Attack::SmallAccounts => (10_000, 1, 1, false),
        Attack::Backlog => (3000, 1, 1, true),
        Attack::RichAccounts => (16, 1 << 40, 256, false),
        Attack::OpenDownload => (0, 1, 1, true),
    };
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    let busy_key = AccountKey::derive_test_key(50);
    let keys = Vec::from_iter((100..100 + account_count).map(AccountKey::derive_test_key));
    for (key, balance) in keys.iter().map(|key| (key, balance)).chain([(&busy_key, 1 << 20)]) {
        let account = GenesisAccount { address: key.get_address(), balance: Amount(balance) };
        network.genesis.accounts.push(account);
    }
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    network.run_for(5.0);
    network.engines[MINER]
        .defer_jobs(|job| matches!(job, Job::Verify(it) if it.priority == Priority::Admission));
    let mut peers = RawPeers::new(&mut network);
    let [entry_link, silent_link] = [0, MINER].map(|it| peers.open_link(&mut network, it, None));
    let (deposit, start) = (network.create_transfer(0, 1), network.now);
    let (mut links, mut key_batches) =
        (VecDeque::new(), keys.chunks((BATCH_LENGTH / nonce_count) as usize));
    let mut idle_time = Duration::ZERO;
    for step_index in 0..DEPOSIT_STEP_INDEX + 4000 {
        let nonces = (3 * step_index..3 * (step_index + 1)).filter(|_| has_load);
        let mut transfers = Vec::from_iter(nonces.map(|it| sign_transfer(&network, &busy_key, it)));
        transfers.extend((step_index == DEPOSIT_STEP_INDEX).then(|| deposit.clone()));
        entry_link.send_message(&mut network, DagMessage::Transactions(transfers));
        if attack == Attack::OpenDownload && step_index % 100 == 0 {
            let tip = BlockId { height: 1 << 20, hash: Hash([1; 32]) };
            let status = LinkMessage::Status(PeerStatus { tip, ..peers.hello.status });
            silent_link.send_message(&mut network, status);
        }
        if step_index % step_count == 0 {
            links.push_back((network.now + LINK_AGE, peers.open_link(&mut network, MINER, None)));
        }
        if let Some((_, link)) = links.pop_front_if(|(time, _)| *time <= network.now) {
            let is_due = step_index >= DEPOSIT_STEP_INDEX / 3;
            let message = match is_due.then(|| key_batches.next()).flatten() {
                Some(keys) => {
                    DagMessage::Transactions(Vec::from_iter(keys.iter().flat_map(|key| {
                        (0..nonce_count).map(|it| sign_transfer(&network, key, it))
                    })))
                }
                None => forge_batch(&deposit, step_index),
            };
            link.send_message(&mut network, message);
        }
        collect_messages(&mut network, STEP.as_secs_f64());
        idle_time = network.complete_verifications(MINER, idle_time + STEP / FORGERY_COST_FACTOR);
        let (ledger, depositor) = (network.engines[0].get_ledger(), deposit.get_body().sender);
        if ledger.get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return Ok(network.now - start - STEP * DEPOSIT_STEP_INDEX as u32);
        }
    }
    let mirror = &network.engines[MINER].get_backend().mirror;
    Err(mirror.index.has_short_id(&mirror.dag, deposit.get_short_id().into()))
}

#[test]
fn deposit_becomes_final_beside_each_attack_and_few_forged_batches() {
    for attack in
        [Attack::SmallAccounts, Attack::Backlog, Attack::RichAccounts, Attack::OpenDownload]
    {
        assert_eq!(measure_deposit_wait(10, attack).err(), None, "{attack:?}");
    }
}

#[test]
fn deposit_outranks_small_accounts_during_a_flood_of_forged_batches() {
    assert_eq!(measure_deposit_wait(3, Attack::SmallAccounts).err(), None);
}

#[test]
fn miner_requests_a_deposit_during_a_flood_of_forged_batches() {
    assert_eq!(measure_deposit_wait(3, Attack::Backlog).err(), None);
}

#[test]
fn few_rich_accounts_do_not_fill_the_blocks_during_a_flood_of_forged_batches() {
    assert_eq!(measure_deposit_wait(3, Attack::RichAccounts).err(), None);
}

#[test]
fn miner_requests_a_deposit_beside_an_open_download_and_forged_batches() {
    assert_eq!(measure_deposit_wait(3, Attack::OpenDownload).err(), None);
}
