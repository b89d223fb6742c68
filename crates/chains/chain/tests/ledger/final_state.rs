//! The final state in snapshots, below a trailing latest state, and in stores of version 1.

use pawl_certificate::{Amount, Hash};
use pawl_chain::ledger::*;
use pawl_store::{Batch, Store, Table};

use crate::node::*;

#[test]
fn snapshot_holds_the_whole_state_of_one_checkpoint() {
    let mut node = Node::new(Limits::default());
    let transfers = [0, 1].map(|nonce| node.sign_transfer(1, nonce, 2, 10));
    let readers = transfers.clone().map(|transfer| {
        let block = node.insert_block(node.dag.get_tip().hash, &[], &[transfer]);
        node.finalize(block, None);
        FinalReader::new(node.store.create_snapshot())
    });
    for (height, reader) in (1..).zip(readers) {
        assert_eq!(reader.get_account(&get_address(2)).unwrap().balance.0, BALANCE + 10 * height);
        assert_eq!(reader.scan_receipts(0, 10).unwrap().len() as u64, height);
        let position = FinalPosition { checkpoint_height: 2, receipt_index: Some(0) };
        assert_eq!(
            reader.get_position(&transfers[1].get_hash()),
            Ok((height == 2).then_some(position))
        );
        assert_eq!(reader.list_stakes().unwrap()[0].public_key, get_public_key(0));
    }
}

#[test]
fn latest_balances_total_the_supply_before_the_next_update() {
    for is_on_executed_branch in [true, false] {
        let mut node = Node::new(Limits::default());
        let first = node.sign_transfer(1, 0, 2, 1);
        let executed = node.extend(node.chain_id, 1, std::slice::from_ref(&first));
        let parent = if is_on_executed_branch { executed } else { node.chain_id };
        let block =
            node.insert_block(parent, &[], &[first, node.sign_transfer(1, 1, 3, BALANCE - 1)]);
        node.finalize(block, None);
        let balances = (0..ACCOUNT_COUNT).map(|index| node.get_balance(index, StateView::Latest));
        assert_eq!(balances.sum::<u64>(), ACCOUNT_COUNT * BALANCE);
    }
}

#[test]
fn suspension_undoes_only_the_blocks_from_the_first_stake_transaction() {
    let mut node = Node::new(Limits::default());
    let pivot = node.extend(node.chain_id, 1, &[]);
    let parent = node.extend(pivot, 1, &[node.sign_transfer(1, 0, 2, 10)]);
    let resume = node.sign(99, 0, node.create_resume(0, 0));
    node.extend(parent, 1, &[resume, node.sign_transfer(1, 1, 2, 10)]);
    let change = create_handoff(Vec::new(), vec![get_public_key(0)]);
    node.finalize(pivot, Some(&change));
    let get_state = |node: &Node| {
        let stake = node.ledger.get_stake(&get_public_key(0), StateView::Latest).unwrap().unwrap();
        (node.get_balance(2, StateView::Latest), stake.suspended_term)
    };
    assert_eq!(get_state(&node), (BALANCE + 10, Some(0)));
    node.update();
    assert_eq!(get_state(&node), (BALANCE + 20, None));
}

#[test]
fn version_1_is_upgraded_from_its_receipts() {
    let mut node = Node::new(Limits::default());
    let transfers = [0, 1, 2].map(|nonce| node.sign_transfer(1, nonce, 2, 10));
    for body in transfers.chunks(1) {
        node.extend(node.dag.get_tip().hash, 1, body);
        node.finalize_tip();
    }
    // The accounts are those of checkpoint 1, and no checkpoint is indexed.
    node.delete_rows(Table::TransactionIndex);
    let mut batch = Batch::default();
    for (index, balance, nonce) in [(1, BALANCE - 10, 1), (2, BALANCE + 10, 0)] {
        batch.put(
            Table::Accounts,
            &get_address(index).0,
            &Account { balance: Amount(balance), nonce },
        );
    }
    let (key, terms) = (get_public_key(0), [None, Some(3_u64), Some(4)]);
    batch.put(Table::Stakes, &key.0, &(key, get_address(0), 500_u64, terms, false));
    batch.put(Table::Metadata, b"ledger/final", &(1_u16, 1_u64, 0_u64, 0_u64));
    batch.put(Table::Metadata, b"ledger/indexed", &0_u64);
    batch.delete(Table::Metadata, b"ledger/stored-layer");
    batch.put(Table::LatestTransactions, &transfers[2].get_hash().0, &Hash::ZERO);
    node.store.write(batch).unwrap();
    for _ in 0..2 {
        node.restart();
        assert!(transfers.iter().all(|transfer| node.is_final(transfer)));
        assert_eq!(
            [1, 2].map(|index| node.get_balance(index, StateView::Final)),
            [BALANCE - 30, BALANCE + 30]
        );
        assert_eq!(node.count_rows(Table::LatestTransactions), 0);
        let stake = Stake::new(key, get_address(0), Amount(500));
        let expected = Stake { suspended_term: Some(3), last_seated_term: Some(4), ..stake };
        assert_eq!(node.ledger.get_stake(&key, StateView::Final), Ok(Some(expected)));
    }
}

#[test]
fn checkpoint_that_repeats_its_pivot_keeps_the_latest_state() {
    let mut node = Node::new(Limits::default());
    let pivot = node.extend(node.chain_id, 1, &[]);
    node.finalize_tip();
    node.extend(pivot, 1, &[node.sign_transfer(1, 0, 2, 1)]);
    node.finalize(pivot, None);
    // No update has executed the block again.
    assert_eq!(node.get_balance(2, StateView::Latest), BALANCE + 1);
}
