//! The listing of all unfinalized transfers.

use pawl_api::{limits::*, unconfirmed::*, *};
use pawl_certificate::{Amount, Hash};
use pawl_chain::Action;

use crate::node::{TestNode, get_sender};

fn list_hashes(page: &UnconfirmedTransferPage) -> Vec<Hash> {
    page.transfers.iter().map(|transfer| transfer.transaction_hash).collect()
}

#[tokio::test]
async fn transfer_is_listed_as_pending_then_as_mined_and_only_if_it_can_take_effect() {
    let node = TestNode::start().await;
    let (client, transfer, blocked) =
        (&node.client, node.create_transfer(0, 1), node.create_transfer(2, 1));
    let hash = transfer.get_hash();
    client.send_transactions(&[transfer.clone(), blocked.clone()]).await.unwrap();
    assert_eq!(
        client.call(GetPendingHashes { index: None }).await.unwrap().transaction_hashes,
        [hash]
    );
    let page = client
        .call(GetPendingTransfers { transaction_hashes: vec![Hash::ZERO, hash] })
        .await
        .unwrap();
    assert_eq!((list_hashes(&page), page.transfers[0].unconfirmed_amount.0), (vec![hash], 1));
    let transaction_hashes = vec![hash; MAX_PAGE_SIZE + 1];
    assert!(
        client
            .call(GetPendingTransfers { transaction_hashes })
            .await
            .unwrap_err()
            .has_code(ErrorCode::InvalidParams)
    );

    let block_hash = node.mine_block(&[transfer.clone(), node.create_transfer(0, 2), blocked]);
    assert_eq!(client.call(GetPendingHashes { index: None }).await.unwrap().transaction_hashes, []);
    let listing = client.call(GetUnfinalizedBlocks { height: None }).await.unwrap();
    assert!(listing.blocks.iter().map(|it| (it.hash, it.height)).eq([(block_hash, 1)]));
    assert!(listing.blocks[0].wait_ms.unwrap() < listing.pending_wait_ms.unwrap());
    let get_mined = || client.call(GetMinedTransfers { block_hash, index: None });
    assert_eq!(get_mined().await.unwrap().transfers, page.transfers);

    node.certify_checkpoint(node.create_checkpoint(&[transfer]));
    assert_eq!(client.call(GetUnfinalizedBlocks { height: None }).await.unwrap().blocks, []);
    assert!(get_mined().await.unwrap_err().has_code(ErrorCode::NotFound));
}

#[tokio::test]
async fn ready_transfers_are_listed_although_a_later_one_needs_a_pending_transfer() {
    let (node, sender) = (TestNode::start().await, get_sender());
    let address = sender.get_address();
    let Amount(balance) =
        node.client.call(methods::GetAccount { address, block: None }).await.unwrap().balance;
    // The second transfer funds the third, because both return to their sender.
    let transfers = [(0, 1), (1, balance - 1), (2, 1)].map(|(nonce, amount)| {
        let action =
            Action::Transfer { recipient: address, amount: Amount(amount), memo: String::new() };
        sender.sign_transaction(&node.chain_id, nonce, action)
    });
    for transfer in &transfers {
        node.client.send_transaction(transfer).await.unwrap();
    }
    let page = node.client.call(GetPendingHashes { index: None }).await.unwrap();
    assert_eq!(page.transaction_hashes, [0, 1].map(|index| transfers[index].get_hash()));
}

#[tokio::test]
async fn large_mempool_and_block_come_in_pages() {
    let node = TestNode::start().await;
    let transfers = Vec::from_iter(
        (0..MAX_PAGE_RECEIPTS as u64 + 1).map(|nonce| node.create_transfer(nonce, 1)),
    );
    let expected = Vec::from_iter(transfers.iter().map(|it| it.get_hash()));
    for chunk in transfers.chunks(MAX_SENT_TRANSACTIONS) {
        node.client.send_transactions(chunk).await.unwrap();
    }
    let first = node.client.call(GetPendingHashes { index: None }).await.unwrap();
    let second = node.client.call(GetPendingHashes { index: first.next_index }).await.unwrap();
    assert_eq!(
        ([first.transaction_hashes, second.transaction_hashes].concat(), second.next_index),
        (expected.clone(), None)
    );

    let block_hash = node.mine_block(&transfers);
    let first = node.client.call(GetMinedTransfers { block_hash, index: None }).await.unwrap();
    let second =
        node.client.call(GetMinedTransfers { block_hash, index: first.next_index }).await.unwrap();
    assert_eq!(
        ([list_hashes(&first), list_hashes(&second)].concat(), second.next_index),
        (expected, None)
    );
}
