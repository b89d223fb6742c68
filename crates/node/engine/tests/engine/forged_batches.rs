//! Links that each send one batch of forged transfers must not keep a deposit from the miner (rules S9 and S11).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::Amount;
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
/// Node 0 signs, and gets the deposit from a peer. With `has_load`, it also gets 300 transfers a second, and so
/// relays short ids only. Node 1 mines, and verifies gossip on one thread. Once per `step_count` steps, an unstaked
/// link sends it one batch, which is forged unless it holds the one transfer each of `account_count` accounts of one unit.
fn measure_deposit_wait(
    step_count: u64,
    account_count: u64,
    has_load: bool,
) -> Result<Duration, bool> {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    let busy_key = AccountKey::derive_test_key(50);
    let keys = Vec::from_iter((100..100 + account_count).map(AccountKey::derive_test_key));
    for (key, balance) in keys.iter().map(|key| (key, 1)).chain([(&busy_key, 1 << 20)]) {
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
    let entry_link = peers.open_link(&mut network, 0, None);
    let (deposit, start) = (network.create_transfer(0, 1), network.now);
    let (mut links, mut key_batches) = (VecDeque::new(), keys.chunks(BATCH_LENGTH as usize));
    let mut idle_time = Duration::ZERO;
    for step_index in 0..DEPOSIT_STEP_INDEX + 4000 {
        let nonces = (3 * step_index..3 * (step_index + 1)).filter(|_| has_load);
        let mut transfers = Vec::from_iter(nonces.map(|it| sign_transfer(&network, &busy_key, it)));
        transfers.extend((step_index == DEPOSIT_STEP_INDEX).then(|| deposit.clone()));
        entry_link.send_message(&mut network, DagMessage::Transactions(transfers));
        if step_index % step_count == 0 {
            links.push_back((network.now + LINK_AGE, peers.open_link(&mut network, MINER, None)));
        }
        if let Some((_, link)) = links.pop_front_if(|(time, _)| *time <= network.now) {
            let is_due = step_index >= DEPOSIT_STEP_INDEX / 3;
            let message = match is_due.then(|| key_batches.next()).flatten() {
                Some(keys) => DagMessage::Transactions(Vec::from_iter(
                    keys.iter().map(|key| sign_transfer(&network, key, 0)),
                )),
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
    Err(mirror.mempool.has_short_id(&mirror.dag, deposit.get_short_id().into()))
}

#[test]
fn deposit_becomes_final_beside_small_accounts_and_few_forged_batches() {
    for (account_count, has_load) in [(10_000, false), (3000, true)] {
        let wait = measure_deposit_wait(10, account_count, has_load);
        assert!(wait.is_ok(), "{account_count} accounts: {wait:?}");
    }
}

#[test]
fn deposit_outranks_small_accounts_during_a_flood_of_forged_batches() {
    assert_eq!(measure_deposit_wait(3, 10_000, false).err(), None);
}

#[test]
fn miner_requests_a_deposit_during_a_flood_of_forged_batches() {
    assert_eq!(measure_deposit_wait(3, 3000, true).err(), None);
}
