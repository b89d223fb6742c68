//! A job that does not complete delays only what depends on it, and nothing anticipates its result.

use std::sync::Arc;

use pawl_engine::*;

use crate::{network::*, raw_peers::create_batches};

fn count_events(network: &Network, index: usize, is_counted: fn(&Event) -> bool) -> usize {
    network.events.iter().filter(|(node, event)| *node == index && is_counted(event)).count()
}

fn is_chain_verification(job: &Job) -> bool {
    matches!(job, Job::Verify(verification) if matches!(verification.priority, Priority::Chain | Priority::Admission))
}

#[test]
fn nothing_is_reported_or_acknowledged_before_its_sync_completes() {
    let mut network = Network::new(2);
    network.run_for(5.0);
    let durable_height = network.get_status(1).checkpoint_height;
    network.run_for(0.0);
    network.events.clear();
    network.engines[1].defer_jobs(|job| matches!(job, Job::Persist));
    let transfer = network.create_transfer(0, 1);
    let id = network.engines[1].get_engine().submit_transactions(network.now, &[transfer]).unwrap();
    network.run_for(10.0);

    assert_eq!(count_events(&network, 1, |event| matches!(event, Event::Finalized { .. })), 0);
    let (now, expected_tip) = (network.now, network.engines[0].get_dag().get_tip());
    let engine = &mut network.engines[1];
    let executed_height = engine.get_checkpoints().get_executed().height;
    assert!(executed_height > durable_height);
    assert_eq!((engine.get_dag().get_tip(), engine.count_deferred_jobs()), (expected_tip, 1));
    assert_eq!(engine.poll_submission(), None);
    assert_eq!(engine.report_status(now).unwrap().checkpoint_height, durable_height);
    assert!(engine.get_engine().query(now).unwrap().is_none());

    engine.resume_jobs(now).unwrap();
    assert_eq!(engine.poll_submission(), Some((id, vec![Ok(())])));
    assert_eq!(network.get_status(1).checkpoint_height, executed_height);
}

#[test]
fn signer_certifies_while_no_transaction_or_body_is_verified() {
    let mut network = Network::new(1);
    network.run_for(5.0);
    network.attach_peer(0, network.create_hello());
    network.engines[0].defer_jobs(is_chain_verification);
    for nonce in 0..50 {
        let transactions = vec![network.create_transfer(nonce, 1)];
        network.send_message(0, DagMessage::push_transactions(&transactions).into());
    }
    let first_height = network.get_status(0).checkpoint_height;
    network.run_for(10.0);
    let status = network.get_status(0);
    assert!(status.checkpoint_height >= first_height + 5, "{status:?}");
    assert_eq!(status.pending_transaction_count, 0);

    network.engines[0].resume_jobs(network.now).unwrap();
    assert_eq!(network.get_status(0).pending_transaction_count, 50);
}

#[test]
fn block_is_stored_only_after_the_verdict_on_its_body() {
    let mut network = Network::new(1);
    network.engines[0].set_hash_rate(network.now, 0.0);
    network.attach_peer(0, network.create_hello());
    network.engines[0].defer_jobs(is_chain_verification);
    let parent = network.engines[0].get_dag().get_tip();
    let block = create_block(parent, &[], vec![network.create_transfer(0, 1)]);
    network.send_message(0, create_announcement(&block));
    network.answer_request(0, create_batches(&block.transactions));
    network.run_for(5.0);
    assert_eq!(network.engines[0].get_dag().get_tip(), parent);
    assert_eq!((network.take_requests(), network.engines[0].count_deferred_jobs()), (vec![], 1));

    network.engines[0].resume_jobs(network.now).unwrap();
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&block));
}

#[test]
fn copies_of_a_certificate_cost_one_verification_and_none_counts_before_it() {
    let mut network = Network::new(2);
    network.partition_index = 1;
    network.run_for(5.0);
    let certificate = network.engines[0].get_certificates().get_certificate(1).unwrap().unwrap();
    network.attach_peer(1, network.create_hello());
    network.engines[1].defer_jobs(|job| matches!(job, Job::Verify(_)));
    for _ in 0..3 {
        network.send_message(1, Message::Certificate(Arc::new(certificate.clone())));
    }
    assert_eq!(network.engines[1].count_deferred_jobs(), 1);
    assert_eq!(network.get_status(1).certified_height, 0);

    network.engines[1].run_deferred_jobs(network.now).unwrap();
    assert_eq!(network.engines[1].count_deferred_jobs(), 0);
    assert_eq!(network.get_status(1).certified_height, 1);
}

#[test]
fn unresponsive_guard_stops_only_the_votes() {
    let mut network = Network::new(2);
    network.run_for(5.0);
    let first_status = network.get_status(1);
    network.events.clear();
    network.engines[0].defer_jobs(|job| matches!(job, Job::Sign(_)));
    network.run_for(30.0);
    assert_eq!(count_events(&network, 0, |event| matches!(event, Event::Signed { .. })), 0);
    let status = network.get_status(1);
    assert_eq!(status.checkpoint_height, first_status.checkpoint_height);
    assert!(status.tip_height > first_status.tip_height + 30);

    network.engines[0].resume_jobs(network.now).unwrap();
    network.run_for(10.0);
    assert!(network.get_status(1).finalized_height >= status.tip_height);
}
