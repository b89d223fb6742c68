//! Rules M1 to M5.

use pawl_certificate::{Amount, StateRoot};
use pawl_engine::*;
use pawl_store::{Batch, MemoryStore, Store, StoreReader, Table};

use crate::network::*;

fn is_state_job(job: &Job) -> bool {
    matches!(job, Job::Verify(verification) if verification.priority == Priority::Background)
}

fn create_network(term_length: u64) -> Network {
    let mut network = Network::new(0);
    network.genesis.parameters.term_length = term_length;
    (0..2).for_each(|_| network.add_node(|_| {}));
    network
}

fn get_executed_height(network: &Network, index: usize) -> u64 {
    network.engines[index].get_checkpoints().get_executed().height
}

/// Runs with a transfer in every block, until node 0 has executed `height`.
fn run_to_height(network: &mut Network, height: u64, nonce: &mut u64) {
    while get_executed_height(network, 0) < height {
        assert!(*nonce < 2000, "checkpoint {height} was not reached");
        let transfer = network.create_transfer(*nonce, 1);
        network.engines[0].get_engine().submit_transactions(network.now, &[transfer]).unwrap();
        network.run_for(0.1);
        *nonce += 1;
    }
}

#[test]
fn each_term_after_the_first_certifies_one_root_at_a_fixed_height() {
    for (term_length, expected) in
        [(2, [(4, 2), (6, 4)]), (3, [(5, 3), (8, 6)]), (8, [(13, 8), (21, 16)])]
    {
        let mut network = create_network(term_length);
        run_to_height(&mut network, 3 * term_length + 1, &mut 0);
        assert!(get_executed_height(&network, 1) >= 3 * term_length);
        let certificates =
            network.engines[1].get_certificates().scan_certificates(1, 3 * term_length as usize);
        let roots: Vec<(u64, StateRoot)> = (certificates.unwrap().iter())
            .filter_map(|it| Some((it.checkpoint.height, it.checkpoint.state_root?)))
            .collect();
        assert_eq!(
            Vec::from_iter(roots.iter().map(|(height, root)| (*height, root.height))),
            expected
        );
    }
}

#[test]
fn incomplete_root_delays_only_the_checkpoint_that_states_it() {
    let mut network = create_network(8);
    network.engines[0].defer_jobs(is_state_job);
    network.run_for(40.0);
    assert_eq!(network.engines[0].get_checkpoints().get_certified_height(), 12);
    network.engines[0].resume_jobs(network.now).unwrap();
    network.run_for(10.0);
    assert!(get_executed_height(&network, 1) > 13);
}

#[test]
fn restart_during_the_computation_yields_the_certified_root() {
    let (mut network, mut nonce) = (create_network(8), 0);
    let has_undo_rows = |store: &MemoryStore| {
        store.contains_prefix(Table::Metadata, b"state_root/v1/undo/").unwrap()
    };
    network.engines[1].defer_jobs(is_state_job);
    run_to_height(&mut network, 14, &mut nonce);
    assert_eq!(get_executed_height(&network, 1), 12);
    assert!(has_undo_rows(&network.stores[1]));

    network.open_node(MemoryStore::clone(&network.stores[1]), |_| {}).unwrap();
    run_to_height(&mut network, 23, &mut nonce);
    assert!(get_executed_height(&network, 2) >= 21);
    assert!(!has_undo_rows(&network.stores[2]));
}

#[test]
#[should_panic(expected = "but checkpoint 13 certifies")]
fn extra_account_row_stops_the_node_at_the_next_root() {
    let (mut network, mut batch) = (create_network(8), Batch::default());
    batch.put(Table::Accounts, &[9; 32], &(Amount(1), 0u64));
    network.stores[1].write(batch).unwrap();
    run_to_height(&mut network, 15, &mut 0);
}

#[test]
fn node_that_syncs_skips_the_roots_of_completed_terms() {
    let mut network = create_network(4);
    run_to_height(&mut network, 41, &mut 0);
    network.add_node(|_| {});
    network.engines[2].defer_jobs(is_state_job);
    network.run_for(20.0);
    assert!(get_executed_height(&network, 2) >= 40);
    assert_eq!(network.engines[2].count_deferred_jobs(), 1);
}
