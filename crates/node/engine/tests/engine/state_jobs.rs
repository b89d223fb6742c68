//! A busy node lends its ledger and mempool to a job, and no answer depends on when that job runs.

use pawl_chain::{Transaction, mempool::TransactionState};
use pawl_engine::*;
use pawl_finality::WorkChain;
use pawl_gadget::{ChainBackend, StakeStatus};
use pawl_signer::SignRequest;

use crate::network::*;

/// One submission of this many transfers makes a node busy.
const BURST_LENGTH: u64 = 25_000;

fn is_state_job(job: &Job) -> bool {
    matches!(job, Job::Verify(verification) if verification.priority == Priority::State)
}

/// Returns a node that has mined, and now neither mines nor runs a job for its state.
fn create_network() -> Network {
    let mut network = Network::new(1);
    network.run_for(5.0);
    network.engines[0].set_hash_rate(network.now, 0.0);
    network.run_for(10.0);
    network.attach_peer(0, network.create_hello());
    network.engines[0].defer_jobs(is_state_job);
    network
}

fn submit_burst(network: &mut Network) -> (SubmissionId, Vec<Transaction>) {
    let burst = Vec::from_iter((0..BURST_LENGTH).map(|nonce| network.create_transfer(nonce, 1)));
    let id = network.engines[0].get_engine().submit_transactions(network.now, &burst).unwrap();
    network.engines[0].run_due_work(network.now).unwrap();
    (id, burst)
}

fn query_state(network: &mut Network, transfer: &Transaction) -> Option<TransactionState> {
    let queries = network.engines[0].query(network.now).unwrap();
    queries.mempool.get_transaction_state(queries.ledger, &transfer.get_hash()).unwrap()
}

#[test]
fn light_load_needs_no_job() {
    let mut network = create_network();
    network.engines[0].set_hash_rate(network.now, 2.0 * DIFFICULTY as f64);
    for first_nonce in (0..1000).step_by(50) {
        let nonces = first_nonce..first_nonce + 50;
        let transfers = Vec::from_iter(nonces.map(|nonce| network.create_transfer(nonce, 1)));
        network.engines[0].submit_transactions(network.now, &transfers).unwrap();
        network.run_for(0.5);
    }
    assert_eq!(network.engines[0].count_deferred_jobs(), 0);
}

#[test]
fn burst_is_acknowledged_only_after_its_jobs() {
    let mut network = create_network();
    let (id, _) = submit_burst(&mut network);
    // The first job checks the transfers, and the second admits them.
    for _ in 0..2 {
        let engine = &mut network.engines[0];
        assert_eq!((engine.count_deferred_jobs(), engine.poll_submission()), (1, None));
        engine.run_oldest_deferred_job(network.now).unwrap();
        engine.run_due_work(network.now).unwrap();
    }
    let expected = (id, vec![Ok(()); BURST_LENGTH as usize]);
    assert_eq!(network.engines[0].poll_submission(), Some(expected));
}

#[test]
fn block_is_rebuilt_while_a_job_has_the_mempool_and_a_query_sees_it() {
    let mut network = create_network();
    let (_, burst) = submit_burst(&mut network);
    network.engines[0].resume_jobs(network.now).unwrap();
    network.engines[0].defer_jobs(is_state_job);
    let late_transfer = [network.create_transfer(BURST_LENGTH, 1)];
    network.engines[0].get_engine().submit_transactions(network.now, &late_transfer).unwrap();
    network.engines[0].run_due_work(network.now).unwrap();
    assert_eq!(network.engines[0].count_deferred_jobs(), 1);

    let block = create_block(network.engines[0].get_dag().get_tip(), &[], burst[..100].to_vec());
    network.send_message(0, create_announcement(&block));
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&block));
    assert_eq!(network.take_requests(), vec![]);

    let block_hash = get_block_id(&block).hash;
    assert_eq!(query_state(&mut network, &burst[99]), Some(TransactionState::Mined { block_hash }));
    assert_eq!(query_state(&mut network, &burst[100]), Some(TransactionState::Pending));
    // The first job ends after the query has done its work.
    network.engines[0].resume_jobs(network.now).unwrap();
    assert_eq!(query_state(&mut network, &late_transfer[0]), Some(TransactionState::Pending));
}

#[test]
fn execution_is_deferred_for_one_job_and_then_waits_for_the_next() {
    let mut network = create_network();
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    network.send_message(0, create_announcement(&block));
    submit_burst(&mut network);
    let (engine, pivot) = (&mut network.engines[0], get_block_id(&block).hash);
    let backend = engine.get_engine().get_backend_mut();
    let revision = backend.get_revision();
    for _ in 0..2 {
        assert!(backend.poll_execution(&pivot).unwrap().is_pending());
    }

    engine.run_oldest_deferred_job(network.now).unwrap();
    engine.run_due_work(network.now).unwrap();
    assert_eq!(engine.count_deferred_jobs(), 1);
    let backend = engine.get_engine().get_backend_mut();
    assert!(backend.get_revision() > revision);
    assert!(backend.poll_execution(&pivot).unwrap().is_ready());
}

/// Any peer can cause this lookup, with an address record.
#[test]
fn lookup_of_a_stake_does_not_wait_for_the_job() {
    let mut network = create_network();
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    network.send_message(0, create_announcement(&block));
    submit_burst(&mut network);
    let keys = [0, 1].map(|index| network.derive_key(index).get_public_key());
    let backend = network.engines[0].get_engine().get_backend_mut();
    let are_staked =
        keys.map(|key| backend.get_stake_status(&key).unwrap() != StakeStatus::Unstaked);
    assert_eq!(are_staked, [true, false]);
    assert!(backend.poll_execution(&get_block_id(&block).hash).unwrap().is_pending());
}

/// Promise P5 excludes a block that bypasses the node's checkpoint.
#[test]
fn block_is_discarded_if_a_checkpoint_makes_its_parent_dead_during_the_selection() {
    fn is_last_vote(job: &Job) -> bool {
        matches!(job, Job::Sign(SignRequest::Checkpoint { .. }))
    }
    let mut network = create_network();
    network.engines[0].defer_jobs(is_last_vote);
    let base = network.engines[0].get_dag().get_tip();
    let transfers = vec![network.create_transfer(0, 1)];
    network.engines[0].submit_transactions(network.now, &transfers).unwrap();
    let decided = create_block(base, &[], transfers);
    network.send_message(0, create_announcement(&decided));
    network.run_for(10.0);
    assert_ne!(network.engines[0].count_deferred_jobs(), 0);
    let fork_root = create_block(base, &[], Vec::new());
    let fork_tip = create_block(get_block_id(&fork_root), &[], Vec::new());
    for block in [&fork_root, &fork_tip] {
        network.send_message(0, create_announcement(block));
    }
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&fork_tip));

    submit_burst(&mut network);
    network.engines[0].defer_jobs(|job| is_last_vote(job) || is_state_job(job));
    let vote_count = network.engines[0].count_deferred_jobs();
    network.events.clear();
    network.engines[0].set_hash_rate(network.now, 1000.0 * DIFFICULTY as f64);
    network.run_for(0.02);
    network.engines[0].set_hash_rate(network.now, 0.0);
    assert_eq!(network.engines[0].count_deferred_jobs(), vote_count + 1);

    network.engines[0].run_oldest_deferred_job(network.now).unwrap();
    network.engines[0].resume_jobs(network.now).unwrap();
    network.run_for(1.0);
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&decided));
    assert!(!network.events.iter().any(|(_, event)| matches!(event, Event::BlockMined { .. })));
}

#[test]
fn neither_the_status_nor_a_submission_completes_a_long_recovery_in_one_step() {
    let mut network = create_network();
    let (base, now) = (network.engines[0].get_dag().get_tip(), network.now);
    let transfers = Vec::from_iter((0..=12_000).map(|nonce| network.create_transfer(nonce, 1)));
    let (mined, new) = transfers.split_at(12_000);
    for bodies in [Vec::from_iter(mined.chunks(3000)), vec![&[][..]; 5]] {
        network.engines[0].query(now).unwrap();
        bodies.into_iter().fold(base, |parent, body| {
            let block = create_block(parent, &[], body.to_vec());
            network.engines[0].get_backend_mut().mirror.dag.insert_block(&block).unwrap().unwrap();
            get_block_id(&block)
        });
    }
    let engine = network.engines[0].get_engine();
    assert!(engine.query_status(now).unwrap().is_some());
    let id = engine.submit_transactions(now, new).unwrap();
    assert!(engine.get_backend().is_recovering());
    assert_eq!(engine.poll_submission(), None);

    network.engines[0].resume_jobs(now).unwrap();
    network.engines[0].run_due_work(now).unwrap();
    assert_eq!(network.engines[0].poll_submission(), Some((id, vec![Ok(())])));
    assert_eq!(network.engines[0].get_mempool().count_pending_transactions(), transfers.len());
}
