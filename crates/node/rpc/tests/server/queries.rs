//! What the node reports as final, and what it says when it cannot tell.

use pawl_api::{methods::*, *};
use pawl_certificate::*;
use pawl_client::ClientError;
use pawl_finality::retention::save_first_retained_height;
use pawl_store::{Batch, MemoryStore, Store, Table};

use crate::node::{TERM_LENGTH, TestNode, create_receipt, get_sender};

#[track_caller]
fn assert_code<T: std::fmt::Debug>(result: Result<T, ClientError>, code: ErrorCode) {
    assert!(result.as_ref().is_err_and(|error| error.has_code(code)), "{result:?}");
}

#[tokio::test]
async fn a_transfer_is_pending_then_mined_then_final_with_a_proof() {
    let node = TestNode::start().await;
    let (client, transfers) = (&node.client, [node.create_transfer(0, 1)]);
    let (hash, recipient) = (transfers[0].get_hash(), Address([1; 32]));
    let get_unfinalized =
        || client.call(GetUnfinalizedTransfers { address: recipient.into(), limit: None });
    let get_balance = async |block| client.get_account(recipient, block).await.unwrap().balance.0;
    assert_code(client.get_transaction(hash).await, ErrorCode::NotFound);

    assert_eq!(client.send_transaction(&transfers[0]).await.unwrap(), hash);
    assert_eq!(client.get_transaction(hash).await.unwrap().status, TransactionStatus::Pending);
    assert_eq!(get_unfinalized().await.unwrap()[0].status, TransactionStatus::Pending);
    let sender =
        client.get_account(get_sender().get_address(), StateSelector::Finalized).await.unwrap();
    assert_eq!((sender.nonce, sender.next_nonce, sender.stakes[0].seats), (0, 1, 300));

    let block_hash = node.mine_block(&transfers);
    assert_eq!(client.get_transaction(hash).await.unwrap().block_hash, Some(block_hash));
    assert_eq!(get_unfinalized().await.unwrap()[0].status, TransactionStatus::Mined);
    assert_eq!(
        (get_balance(StateSelector::Latest).await, get_balance(StateSelector::Finalized).await),
        (1, 0)
    );
    assert!(!client.get_block(BlockSelector::Latest).await.unwrap().is_final);
    assert_code(client.get_deposit_proof(hash).await, ErrorCode::NotFinal);
    assert_code(client.call(GetHeaders { height: 1, limit: None }).await, ErrorCode::NotFinal);

    node.certify_checkpoint(node.create_checkpoint(&transfers));
    assert_eq!(client.get_transaction(hash).await.unwrap().checkpoint_height, Some(1));
    assert_eq!(
        (get_unfinalized().await.unwrap().len(), get_balance(StateSelector::Finalized).await),
        (0, 1)
    );
    let block = client.get_block(BlockSelector::Finalized).await.unwrap();
    assert!(block.is_final && block.hash == block_hash);
    let proof = client.get_deposit_proof(hash).await.unwrap();
    let committee = Committee::new(client.get_committee(1).await.unwrap()).unwrap();
    proof.verify(&Bls::default(), &committee).unwrap();
    assert_eq!(proof.receipt, create_receipt(&transfers[0]));
}

#[tokio::test]
async fn a_certificate_whose_block_is_missing_is_not_reported() {
    let node = TestNode::start().await;
    let first = node.finalize_transactions(&[]);
    node.certify_checkpoint(Checkpoint {
        pivot_hash: Hash([9; 32]),
        pivot_height: 2,
        ..node.create_checkpoint(&[])
    });
    let (client, status) = (&node.client, node.client.get_status().await.unwrap());
    assert_eq!((status.checkpoint_height, status.certified_height), (1, 2));
    assert_code(client.get_certificate(2).await, ErrorCode::NotFinal);
    assert_code(client.get_committee(TERM_LENGTH + 1).await, ErrorCode::NotFinal);
    assert_eq!(client.call(GetCertificates { height: 1, limit: None }).await.unwrap(), [first]);
    let parameters =
        GetCheckpoints { height: 1, limit: None, include_committee: None, wait_ms: None };
    assert_eq!(client.call(parameters).await.unwrap().checkpoints.len(), 1);
}

/// Asserts that the node, with one final checkpoint, serves it and answers `code` for anything newer.
async fn check_absence_errors(node: &TestNode, code: ErrorCode) {
    let client = &node.client;
    let page = client
        .call(GetDeposits { cursor: None, addresses: None, limit: None, wait_ms: None })
        .await
        .unwrap();
    client.get_deposit_proof(page.deposits[0].receipt.transaction_hash).await.unwrap();
    let cursor = Some(page.next_cursor);
    assert_code(
        client.call(GetDeposits { cursor, addresses: None, limit: None, wait_ms: None }).await,
        code,
    );
    let addresses = Some(vec![Address::ZERO.into()]);
    assert_code(
        client.call(GetDeposits { cursor: None, addresses, limit: None, wait_ms: None }).await,
        code,
    );
    assert_code(
        client
            .call(GetCheckpoints { height: 2, limit: None, include_committee: None, wait_ms: None })
            .await,
        code,
    );
    assert_code(client.get_certificate(2).await, code);
    assert_code(client.get_transaction(Hash::ZERO).await, code);
    assert_code(client.get_deposit_proof(Hash::ZERO).await, code);
    assert_code(client.get_block(BlockSelector::Hash(Hash::ZERO)).await, code);
    assert_code(client.get_block(BlockSelector::PivotHeight(9)).await, code);
}

#[tokio::test]
async fn a_syncing_node_never_answers_empty_or_not_found() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    node.disconnect_peer();
    check_absence_errors(&node, ErrorCode::Syncing).await;
    assert_code(
        node.client.get_account(Address::ZERO, StateSelector::Latest).await,
        ErrorCode::Syncing,
    );
    assert_code(node.client.get_block(BlockSelector::Finalized).await, ErrorCode::Syncing);
    assert_code(
        node.client.send_transaction(&node.create_transfer(0, 2)).await,
        ErrorCode::Syncing,
    );
}

#[tokio::test]
async fn a_node_in_conflict_says_so_and_exports_both_certificates() {
    let node = TestNode::start().await;
    let own = node.finalize_transactions(&[node.create_transfer(0, 1)]);
    assert_eq!(node.client.call(GetConflict {}).await.unwrap(), None);
    let other = node.certify_checkpoint(Checkpoint { round: 1, ..own.checkpoint.clone() });
    check_absence_errors(&node, ErrorCode::Conflict).await;
    let committee = node.client.get_committee(1).await.unwrap();
    let evidence = node.client.call(GetConflict {}).await.unwrap();
    assert_eq!(evidence, Some(ConflictEvidence { own, other, committee }));
}

#[tokio::test]
async fn each_sent_transaction_gets_its_own_outcome() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    let forged =
        pawl_chain::Transaction::new(node.create_transfer(2, 1).get_body().clone(), [0; 64]);
    let transactions = [node.create_transfer(0, 2), node.create_transfer(1, 1), forged];
    let outcomes = node.client.send_transactions(&transactions).await.unwrap();
    let codes = outcomes.iter().map(|outcome| outcome.error.as_ref().map(|error| error.code));
    let expected =
        [Some(ErrorCode::InapplicableTransaction), None, Some(ErrorCode::InvalidTransaction)];
    assert_eq!(codes.collect::<Vec<_>>(), expected.map(|code| code.map(|code| code as i32)));
}

#[tokio::test]
async fn refusal_is_permanent_only_once_another_transaction_is_final() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[]);
    let [first, replacement] = [1, 2].map(|amount| node.create_transfer(0, amount));
    node.client.send_transaction(&first).await.unwrap();
    let error = node.client.send_transaction(&replacement).await.unwrap_err();
    assert!(error.has_code(ErrorCode::DeclinedTransaction), "{error}");
    node.finalize_transactions(std::slice::from_ref(&replacement));
    node.client.send_transaction(&replacement).await.unwrap();
    let error = node.client.send_transaction(&first).await.unwrap_err();
    assert!(error.has_code(ErrorCode::InapplicableTransaction), "{error}");
}

#[tokio::test]
async fn held_checkpoint_keeps_its_balances_while_later_ones_become_final() {
    let node = TestNode::start().await;
    let get_balances = async |checkpoint_height, hold| {
        let addresses = [
            vec![pawl_certificate::Address([2; 32]); 1500],
            vec![pawl_certificate::Address([1; 32])],
        ]
        .concat();
        let page = node.client.call(GetBalances { addresses, checkpoint_height, hold }).await?;
        Ok::<_, pawl_client::ClientError>((
            page.checkpoint_height,
            page.balances[0].0,
            page.balances[1500].0,
        ))
    };
    // The transfer with nonce n has the amount n + 1.
    for (nonce, expected) in [(0, 1), (1, 3)] {
        node.finalize_transactions(&[node.create_transfer(nonce, 1)]);
        assert_eq!(get_balances(None, Some(true)).await.unwrap(), (nonce + 1, 0, expected));
    }
    node.finalize_transactions(&[node.create_transfer(2, 1)]);
    assert!(get_balances(None, Some(true)).await.unwrap_err().get_retry_delay().is_some());
    node.finalize_transactions(&[node.create_transfer(3, 2)]);
    assert_eq!(get_balances(Some(1), None).await.unwrap(), (1, 0, 1));
    assert_eq!(get_balances(None, None).await.unwrap(), (4, 4, 6));
    assert!(get_balances(Some(3), None).await.unwrap_err().has_code(ErrorCode::InvalidParams));
}

#[tokio::test]
async fn transaction_content_names_its_block_once_it_is_mined() {
    let node = TestNode::start().await;
    let transfers = [0, 1, 2].map(|nonce| node.create_transfer(nonce, 9));
    let get_content = async |index: usize| {
        let transaction_hash = transfers[index].get_hash();
        node.client.call(GetTransactionContent { transaction_hash }).await
    };
    assert!(get_content(0).await.unwrap_err().has_code(ErrorCode::NotFound));
    node.client.send_transaction(&transfers[0]).await.unwrap();
    let content = get_content(0).await.unwrap();
    assert_eq!((content.recipient, content.block_hash), (Some(Address([9; 32])), None));
    let block_hashes = [0, 1, 2].map(|index| node.mine_block(&transfers[index..=index]));
    for is_final in [false, true] {
        if is_final {
            node.certify_checkpoint(node.create_checkpoint(&transfers));
        }
        for (index, block_hash) in block_hashes.into_iter().enumerate() {
            let content = get_content(index).await.unwrap();
            assert_eq!((content.nonce, content.block_hash), (index as u64, Some(block_hash)));
        }
    }
}

#[tokio::test]
async fn deposit_search_goes_from_newer_to_older_checkpoints() {
    let node = TestNode::start().await;
    for nonces in [0..4, 4..4, 4..304, 304..308] {
        let transfers = nonces.map(|nonce| node.create_transfer(nonce, nonce as u8 % 2));
        node.finalize_transactions(&Vec::from_iter(transfers));
    }
    let search_part = async |height, min_height, end_index| {
        let parameters =
            FindDeposits { address: Address([1; 32]).into(), height, min_height, end_index };
        let result = node.client.call(parameters).await.unwrap();
        let amounts = Vec::from_iter(result.deposits.iter().map(|it| it.receipt.amount.0));
        ((amounts, result.next_height), result.next_end_index)
    };
    let search = async |height, min_height| search_part(height, min_height, None).await.0;
    let (first_step, end_index) = search_part(None, None, None).await;
    assert_eq!(first_step, ((110..=308).rev().step_by(2).collect(), Some(3)));
    let second_step = search_part(Some(3), None, end_index).await;
    assert_eq!(second_step, (((2..=108).rev().step_by(2).collect(), None), None));
    assert_eq!(search(Some(4), Some(4)).await, (vec![308, 306], None));
    assert_eq!(search(None, Some(5)).await, (vec![], None));
}

#[tokio::test]
async fn deposit_search_fails_on_a_node_that_is_behind_its_heights() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    for expected_code in [ErrorCode::BehindCursor, ErrorCode::Syncing] {
        for (height, min_height, end_index) in
            [(Some(2), None, Some(5)), (Some(u64::MAX), None, None), (None, Some(3), None)]
        {
            let parameters =
                FindDeposits { address: Address([1; 32]).into(), height, min_height, end_index };
            assert_code(node.client.call(parameters).await, expected_code);
        }
        node.simulate_partition();
    }
}

#[tokio::test]
async fn content_of_a_final_transaction_whose_block_is_pruned_is_not_reported_unknown() {
    let (store, mut batch) = (MemoryStore::default(), Batch::default());
    save_first_retained_height(1, &mut batch);
    store.write(batch).unwrap();
    let node = TestNode::start_without_peer("test", Box::new(store), |_| {}).await;
    node.connect_peer();
    let transfers = [node.create_transfer(0, 1)];
    let block_hash = node.finalize_transactions(&transfers).checkpoint.pivot_hash;
    // The call lists the block and then lacks its body, as if pruning came between the two reads.
    let mut batch = Batch::default();
    batch.delete(Table::BlockIndex, &block_hash.0);
    node.store.write(batch).unwrap();
    let parameters = GetTransactionContent { transaction_hash: transfers[0].get_hash() };
    assert_code(node.client.call(parameters).await, ErrorCode::Pruned);
}

#[tokio::test]
async fn content_of_a_transaction_of_a_halted_chain_is_not_reported_unknown() {
    let node = TestNode::start().await;
    let transfers = [node.create_transfer(0, 1)];
    let entry = RecoveredEntry {
        checkpoint: node.create_checkpoint(&transfers),
        receipts: vec![create_receipt(&transfers[0])],
        transaction_hashes: Vec::new(),
    };
    let entries = [pawl_store::StoreResult::Ok(entry)].into_iter();
    pawl_rpc::store_recovered_entries(&*node.store, &[Hash::ZERO], entries).unwrap();
    let get_content =
        |transaction_hash| node.client.call(GetTransactionContent { transaction_hash });
    assert_code(get_content(transfers[0].get_hash()).await, ErrorCode::MissingRecoveryHistory);
    assert_code(get_content(Hash::ZERO).await, ErrorCode::NotFound);
}

#[tokio::test]
async fn pending_transaction_has_content_while_a_mined_one_uses_its_nonce() {
    let node = TestNode::start().await;
    let transaction_hash = node.create_transfer(0, 1).get_hash();
    node.client.send_transaction(&node.create_transfer(0, 1)).await.unwrap();
    node.mine_block(&[node.create_transfer(0, 2)]);
    let content = node.client.call(GetTransactionContent { transaction_hash }).await.unwrap();
    assert_eq!((content.recipient, content.block_hash), (Some(Address([1; 32])), None));
}
