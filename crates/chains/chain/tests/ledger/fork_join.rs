//! Blocks and checkpoints that are large enough for several threads.

use pawl_certificate::{Amount, Receipt, compute_receipts_root, merkle};
use pawl_chain::{ledger::*, mempool::*, *};
use pawl_store::Table;

use crate::node::*;

const TRANSFER_COUNT: u64 = 5000;

fn create_receipt(transfer: &Transaction) -> Receipt {
    let TransactionBody { sender, action: Action::Transfer { recipient, amount, memo }, .. } =
        transfer.get_body().clone()
    else {
        unreachable!("the test sends only transfers")
    };
    let transaction_hash = transfer.get_hash();
    Receipt { transaction_hash, sender, recipient, amount, memo, output_index: None, block: None }
}

#[test]
fn large_block_survives_a_reorg_and_becomes_final_with_its_receipts() {
    enable_fork_join(8);
    let mut node = Node::new(Limits::default());
    let transfers = Vec::from_iter((0..TRANSFER_COUNT).map(|index| {
        let (recipient, memo) = (get_address(100 + index / 2), "é".repeat(index as usize % 3));
        let amount = Amount(u64::from(index < 8));
        node.sign(1 + index % 4, index / 4, Action::Transfer { recipient, amount, memo })
    }));
    assert!(node.submit_batch(&transfers, Origin::Client).iter().all(Result::is_ok));
    let hashes = transfers.iter().map(Transaction::get_hash).collect();
    assert_eq!(compute_transactions_root(&transfers), merkle::compute_root(hashes));

    node.extend(node.chain_id, 1, &transfers);
    assert_eq!(node.mempool.count_pending_transactions(), 0);
    let other_tip = node.extend(node.chain_id, 2, &transfers[..3000]);
    assert_eq!(node.mempool.count_pending_transactions(), 2000);
    let pivot = node.extend(other_tip, 1, &transfers);
    assert_eq!(node.mempool.count_pending_transactions(), 0);

    let expected = Vec::from_iter(transfers.iter().map(create_receipt));
    let summary = node.ledger.execute(&node.dag, &pivot).unwrap();
    assert_eq!(summary.receipts_root, compute_receipts_root(&expected));
    node.finalize_tip();
    assert_eq!(node.ledger.scan_receipts(1, 1).unwrap(), [(1, expected)]);
    assert!(transfers.iter().all(|transfer| node.is_final(transfer)));
    assert_eq!(node.count_rows(Table::ClientTransactions), 0);
    for view in [StateView::Final, StateView::Latest] {
        assert_eq!([1, 103].map(|index| node.get_balance(index, view)), [BALANCE - 2, 2]);
    }
}
