//! A censor that uses up an honest miner's limit on referenced transactions (rule W11) must not keep a
//! deposit from finality. No honest block then references another, so only the mempool holds the deposit (I1).

use std::{mem, time::Duration};

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{
    AccountKey, Action, Block, GenesisAccount, Parameters, Transaction, ledger::StateView,
};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// The censor's accounts, whose next four transfers each outrank the deposit (L14).
const SENDERS: std::ops::Range<u64> = 100..110;
/// Further accounts, with one transfer each of which a body is full before the deposit.
const FILLERS: std::ops::Range<u64> = 110..130;
/// Together they hold seven eighths of `max_epoch_transactions`.
const DEAD_BLOCK_COUNT: usize = 448;
const DEAD_BODY_LENGTH: usize = 32;

/// How the censor shortens the time for which the signer counts a new honest block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Concealment {
    None,
    /// Twice a second, it has the signer store 256 empty dead blocks, which the signer then discards.
    DeadBlockReplay,
    /// It delays the frames between the nodes to the next multiple of this many seconds.
    Bursts(u64),
    /// It answers each honest block with this many in place of two, once the signer has stored it.
    Dilution(u64),
    /// The miner's link has a delay of 10 s. The censor gives the miner its blocks only after this many
    /// honest ones. Those form a chain, of which only the first holds the deposit.
    Withholding(u64),
    /// It fills all but one in this many honest blocks, and publishes its own once the signer has stored that one.
    FullBlocks(u64),
}

/// Returns a chain of `block_count` blocks with `body` that forks at the genesis.
fn create_dead_chain(network: &Network, block_count: usize, body: &[Transaction]) -> Vec<Block> {
    let mut parent = BlockId { height: 0, hash: network.genesis.compute_chain_id() };
    Vec::from_iter((0..block_count).map(|_| {
        let block = create_block(parent, &[], body.to_vec());
        parent = get_block_id(&block);
        block
    }))
}

/// Serves the signer the headers of `epoch`, and no body.
fn serve_headers(network: &mut Network, peers: &mut RawPeers, epoch: &[Block]) {
    let link = peers.open_link(network, 0, None);
    link.send_message(network, create_announcement(epoch.last().unwrap()));
    for (source, message) in collect_messages(network, 0.001) {
        if let Message::Chain(DagMessage::Request { id, request: request @ Request::Epochs { .. } }) =
            message
            && source == link
        {
            let response = create_response(&request, epoch);
            link.send_message(network, DagMessage::Response { id, response });
        }
    }
    network.run_for(0.001);
    link.close(network);
}

fn sign_batch(network: &Network, nonce: u64) -> Vec<Transaction> {
    sign_transfers(network, SENDERS, nonce)
}

fn sign_transfers(
    network: &Network,
    senders: std::ops::Range<u64>,
    nonce: u64,
) -> Vec<Transaction> {
    let (chain_id, keys) =
        (network.genesis.compute_chain_id(), senders.map(AccountKey::derive_test_key));
    Vec::from_iter(keys.map(|key| {
        let (recipient, memo) = (key.get_address(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), memo };
        key.sign_transaction(&chain_id, nonce, action)
    }))
}

fn submit_transfers(network: &mut Network, node_index: usize, transfers: &[Transaction]) {
    let results = network.engines[node_index].submit_transactions(network.now, transfers);
    assert!(results.unwrap().iter().all(Result::is_ok));
}

/// Returns the time in which a deposit becomes final, within 240 s, at a delay of 60 s.
///
/// Node 0 signs, and node 1 mines 30% of the blocks. The censor answers each of them with two, which have one
/// batch of its transfers each, and keeps `batch_count` more pending: four fill 70% of a body. With every fourth
/// pair, it publishes a side block that references `dead_block_count` dead blocks. The limits on bodies and epochs are
/// the least that are valid.
fn measure_deposit_wait(
    dead_block_count: usize,
    batch_count: u64,
    concealment: Concealment,
) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    let mut parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    parameters.confirmation_delay_ms = 60_000;
    parameters.limits.max_epoch_transactions = 1 << 14;
    parameters.limits.max_block_transaction_bytes = 8192;
    (network.genesis.parameters, network.link_delay) = (parameters, Duration::from_millis(50));
    for address in SENDERS.chain(FILLERS).map(|it| AccountKey::derive_test_key(it).get_address()) {
        network.genesis.accounts.push(GenesisAccount { address, balance: Amount(1 << 40) });
    }
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 0.6 * DIFFICULTY as f64);
    // The censor mines its dead blocks in this time.
    network.run_for(330.0);
    let mut peers = RawPeers::new(&mut network);
    let (node_count, chain_length, answer_length) = match concealment {
        Concealment::Bursts(_) => (2, 1, 2),
        Concealment::Dilution(block_count) => (1, 1, block_count),
        Concealment::Withholding(block_count) => (2, block_count, 2),
        _ => (1, 1, 2),
    };
    let links = Vec::from_iter((0..node_count).map(|it| peers.open_link(&mut network, it, None)));
    let body = vec![sign_batch(&network, 1 << 40).remove(0); DEAD_BODY_LENGTH];
    let dead_blocks = create_dead_chain(&network, dead_block_count, &body);
    let mut replayed_epoch = create_dead_chain(&network, 256, &[]);
    let [dead_hash, replayed_hash] =
        [&dead_blocks, &replayed_epoch].map(|it| get_block_id(it.last().unwrap()).hash);
    let mut replay_at = network.now;
    let (mut parent, start) = (network.engines[0].get_dag().get_tip(), network.now);
    let (depositor, mut submitted_at) = (AccountKey::derive_test_key(0).get_address(), None);
    let (mut mined_count, mut pending_count, mut including_count) = (0, 0, 0);
    let (mut honest_count, mut side_block_at, mut withheld) = (0, 0, Vec::new());
    let (mut fillers, mut filler_nonce) = (Vec::new(), 0);
    if matches!(concealment, Concealment::Withholding(_)) {
        network.link_delay = Duration::from_secs(10);
    }
    network.events.clear();
    while network.now < start + Duration::from_secs(270) {
        links.iter().for_each(|link| link.send_message(&mut network, LinkMessage::Ping));
        if let Concealment::Bursts(seconds) = concealment {
            let burst_time =
                Duration::from_secs((network.now.as_secs() + 1).next_multiple_of(seconds));
            network.link_delay = burst_time - network.now;
        } else if replayed_epoch.len() > 256 && network.now >= replay_at {
            replay_at = network.now + Duration::from_millis(500);
            serve_headers(&mut network, &mut peers, &replayed_epoch);
        }
        collect_messages(&mut network, 0.02);
        let engine = &network.engines[0];
        if engine.get_ledger().get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return Some(network.now - submitted_at.unwrap());
        }
        if engine.get_certificates().get_newest().required_block.is_some() {
            continue;
        }
        for (_, event) in mem::take(&mut network.events) {
            let Event::BlockMined { hash, .. } = event else { continue };
            let body = network.engines[1].get_dag().get_transactions(&hash).unwrap().unwrap();
            including_count += usize::from(body.contains(&network.create_transfer(0, 1)));
            honest_count += 1;
            if matches!(concealment, Concealment::Dilution(_) | Concealment::FullBlocks(_)) {
                network.run_for(0.06);
            }
            let fork = parent;
            for _ in 0..answer_length {
                let body = [sign_batch(&network, mined_count), mem::take(&mut fillers)].concat();
                let block = create_block(parent, &[], body);
                (parent, mined_count) = (get_block_id(&block), mined_count + 1);
                publish_epoch(&mut network, links[0], std::slice::from_ref(&block));
                withheld.extend(links.get(1).map(|link| (*link, block)));
            }
            let is_released = honest_count % chain_length == 0;
            for (link, block) in withheld.extract_if(.., |_| is_released) {
                publish_epoch(&mut network, link, &[block]);
            }
            // An honest block with transactions and without the dead blocks would be referenced.
            let end = mined_count + if honest_count > 8 { batch_count } else { 0 };
            for nonce in mem::replace(&mut pending_count, end).max(mined_count)..end {
                let batch = sign_batch(&network, nonce);
                (2 - node_count..2).for_each(|index| submit_transfers(&mut network, index, &batch));
            }
            if let Concealment::FullBlocks(period) = concealment
                && honest_count > 8
                && honest_count % period != 0
            {
                fillers = sign_transfers(&network, FILLERS, filler_nonce);
                filler_nonce += 1;
                submit_transfers(&mut network, 1, &fillers);
            }
            if is_released && honest_count > side_block_at {
                side_block_at += 4;
                let side_block = create_block(fork, &[dead_hash], Vec::new());
                let epoch = [&dead_blocks[..], &[side_block]].concat();
                for node_index in 0..node_count {
                    // Dead blocks delay the next offer of their link (rule S7).
                    let link = peers.open_link(&mut network, node_index, None);
                    publish_epoch(&mut network, link, &epoch);
                    link.close(&mut network);
                }
            }
            if concealment == Concealment::DeadBlockReplay && mined_count % 32 == 2 {
                replayed_epoch.truncate(256);
                replayed_epoch.push(create_block(
                    fork,
                    &[replayed_hash],
                    sign_batch(&network, 1 << 41),
                ));
            }
        }
        if submitted_at.is_none() && network.now >= start + Duration::from_secs(30) {
            let deposit = network.create_transfer(0, 1);
            submit_transfers(&mut network, 1, &[deposit]);
            submitted_at = Some(network.now);
        }
    }
    let min_count = match concealment {
        Concealment::FullBlocks(period) | Concealment::Withholding(period) => 100 / period as usize,
        _ => 100,
    };
    assert!(
        including_count > min_count,
        "only {including_count} honest blocks include the deposit"
    );
    None
}

#[test]
fn deposit_becomes_final_under_a_censor_with_fewer_dead_blocks_or_a_smaller_flood() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 2, Concealment::None).is_some());
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT / 2, 4, Concealment::None).is_some());
}

#[test]
fn deposit_becomes_final_under_a_censor_that_uses_up_the_limit_on_references() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::None).is_some());
}

#[test]
fn deposit_becomes_final_although_replayed_dead_blocks_follow_each_honest_one() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::DeadBlockReplay).is_some());
}

#[test]
fn deposit_becomes_final_although_unreferenced_honest_blocks_arrive_in_bursts() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::Bursts(8)).is_some());
}

#[test]
fn deposit_becomes_final_while_each_block_of_a_lagging_miner_is_displaced() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::Withholding(1)).is_some());
}

#[test]
fn deposit_becomes_final_although_unreferenced_honest_blocks_form_chains() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::Withholding(4)).is_some());
}

/// The censor has 75% of the blocks, and the next test's has 80%.
#[test]
fn deposit_becomes_final_although_three_blocks_follow_each_unreferenced_one() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::Dilution(3)).is_some());
}

#[test]
fn deposit_becomes_final_although_four_blocks_follow_each_unreferenced_one() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::Dilution(4)).is_some());
}

#[test]
fn deposit_becomes_final_although_a_flood_fills_every_second_unreferenced_block() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::FullBlocks(2)).is_some());
}

#[test]
fn deposit_becomes_final_although_a_flood_fills_three_of_four_unreferenced_blocks() {
    assert!(measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::FullBlocks(4)).is_some());
}

#[test]
fn deposit_is_final_within_three_delays_if_a_flood_fills_31_of_32_blocks() {
    let wait = measure_deposit_wait(DEAD_BLOCK_COUNT, 4, Concealment::FullBlocks(32));
    assert!(
        wait.is_some_and(|wait| wait.as_secs() < 180),
        "the wait of {wait:?} exceeds three delays"
    );
}
