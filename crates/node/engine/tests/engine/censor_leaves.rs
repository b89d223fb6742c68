//! A censor's side blocks must not keep an honest block from being required (rules I6 to I8).

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action, Parameters, ledger::StateView};

use crate::{network::*, raw_peers::*};

/// Node 0 signs, and mines 30% of the blocks. The censor extends its own chain or the required block with
/// 50%, and references nothing. Its other 20% are leaves on that chain, each with 3,000 skipped
/// transfers. Each references the previous seven, so its epoch exceeds the 16,384 transactions that
/// one update executes.
#[test]
fn deposit_becomes_final_under_a_censor_whose_leaves_exceed_the_execution_limit() {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    network.genesis.parameters.confirmation_delay_ms = 60_000;
    network.add_node(|config| config.hash_rate = 0.6 * DIFFICULTY as f64);
    network.run_for(10.0);
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, None);
    let (sender, chain_id) = (AccountKey::derive_test_key(50), network.genesis.compute_chain_id());
    let action = Action::Transfer {
        recipient: sender.get_address(),
        amount: Amount(1),
        memo: String::new(),
    };
    let body = vec![sender.sign_transaction(&chain_id, 0, action); 3000];
    let depositor = AccountKey::derive_test_key(0).get_address();
    let (mut parent, mut leaves) = (network.engines[0].get_dag().get_tip(), Vec::<BlockId>::new());
    for block_index in 0..840 {
        collect_messages(&mut network, 1.0 / 1.4);
        let engine = &network.engines[0];
        if engine.get_ledger().get_account(&depositor, StateView::Final).unwrap().nonce == 1 {
            return assert!(
                network.get_status(0).is_defending,
                "the censor has started no defense"
            );
        }
        let (dag, checkpoint) = (engine.get_dag(), engine.get_certificates().get_newest());
        let base_hash = checkpoint.required_block.unwrap_or(checkpoint.pivot_hash);
        let height = dag.get_summary(&base_hash).unwrap().map_or(0, |it| it.header.height);
        if dag.get_ancestor(&parent.hash, height).unwrap() != Some(base_hash) {
            parent = BlockId { height, hash: base_hash };
        }
        if block_index % 7 < 5 {
            let block = create_block(parent, &[], Vec::new());
            parent = get_block_id(&block);
            publish_epoch(&mut network, link, &[block]);
        } else {
            let is_stored = |it: &&BlockId| dag.get_status(&it.hash).unwrap().is_some();
            let previous_leaves = leaves.iter().rev().take(7).filter(is_stored);
            let mut references = Vec::from_iter(previous_leaves.map(|it| it.hash));
            references.sort();
            let leaf = create_block(parent, &references, body.clone());
            leaves.push(get_block_id(&leaf));
            publish_epoch(&mut network, link, &[leaf]);
        }
        if block_index == 28 {
            let deposit = network.create_transfer(0, 1);
            let results = network.engines[0].submit_transactions(network.now, &[deposit]);
            assert_eq!(results, Ok(vec![Ok(())]));
        }
    }
    panic!("the deposit is not final after 580 s");
}
