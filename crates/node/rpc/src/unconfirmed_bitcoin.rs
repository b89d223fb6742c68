//! The methods of `pawl_api::unconfirmed` beside a Bitcoin-family chain.

use std::sync::Arc;

use pawl_api::{limits::MAX_PAGE_RECEIPTS, unconfirmed::*, *};
use pawl_bitcoin::{
    BlockTransaction, COINBASE_MATURITY, MempoolView, RawTransaction, create_receipts, read_body,
};
use pawl_certificate::{Address, Hash};

use crate::{
    bitcoin::{BitcoinGadget, add_lookup, add_node_method},
    bitcoin_transactions::TransactionMethods,
    engine_handle::{EngineHandle, LookupKind},
    freshness::require_current,
    history::report_corruption,
    methods::RegistryBuilder,
    unconfirmed::{check_hash_count, list_blocks, list_hashes, report_other_block},
    view::NodeView,
};

/// The transactions that one call reads from the enforcing node. That many of the largest standard ones
/// fit in a response.
const MAX_NODE_READS: usize = 64;

pub(crate) fn register_methods(builder: &mut RegistryBuilder, node: &Arc<TransactionMethods>) {
    add_lookup(builder, LookupKind::Scan, |gadget, status, parameters| {
        let election = gadget.get_checkpoints().get_election();
        let find_block = |height| Ok(gadget.get_backend().find_pivot_time(height));
        list_blocks(status, election, parameters, COINBASE_MATURITY, find_block)
    });
    builder.add_method(get_mined_transfers);
    add_lookup(builder, LookupKind::Scan, |gadget, status, parameters| {
        let mempool = get_mempool(gadget)?;
        list_hashes(status, parameters, |index| mempool.iter_hashes(index))
    });
    add_node_method(builder, node, get_pending_transfers);
}

fn create_node_error() -> RpcError {
    RpcError::new(ErrorCode::Syncing, "the enforcing node does not answer")
}

fn get_mempool(gadget: &BitcoinGadget) -> Result<MempoolView<'_>, RpcError> {
    gadget.get_backend().get_mempool_view().ok_or_else(create_node_error)
}

/// Yields the outputs that will have a receipt.
fn iter_transfers(transaction: &BlockTransaction) -> impl Iterator<Item = UnconfirmedTransfer> {
    create_receipts(transaction, Address::ZERO).map(|receipt| UnconfirmedTransfer {
        transaction_hash: receipt.transaction_hash,
        output_index: receipt.output_index.unwrap_or(0),
        unconfirmed_recipient: receipt.recipient,
        unconfirmed_amount: receipt.amount,
        unconfirmed_memo: String::new(),
        is_coinbase: transaction.body.is_coinbase(),
    })
}

async fn get_mined_transfers(
    handle: EngineHandle,
    GetMinedTransfers { block_hash: hash, index }: GetMinedTransfers,
) -> Result<UnconfirmedTransferPage, RpcError> {
    let check_block = move |gadget: &BitcoinGadget, status: &Status| {
        let block = gadget.get_backend().get_block(&hash)?;
        match block.is_some_and(|it| it.is_pivot && it.checkpoint_height.is_none()) {
            true => Ok(require_current(status)?),
            false => Err(report_other_block(status, hash)),
        }
    };
    let unfinalized_at_height = handle.inspect_engine(LookupKind::Point, check_block).await?;
    let read_page = move |view: &NodeView| {
        let body = read_body(&*view.snapshot, &hash)?
            .ok_or_else(|| report_other_block(&view.status, hash))?;
        let transactions =
            body.decode_transactions().map_err(|_| report_corruption(format!("block {hash}")))?;
        let index = index.unwrap_or(0);
        let mut remaining = transactions.iter().flat_map(iter_transfers).skip(index as usize);
        let transfers = Vec::from_iter(remaining.by_ref().take(MAX_PAGE_RECEIPTS));
        let next_index = remaining.next().map(|_| index + MAX_PAGE_RECEIPTS as u32);
        Ok(UnconfirmedTransferPage { transfers, next_index, unfinalized_at_height })
    };
    handle.read_view(read_page).await
}

async fn get_pending_transfers(
    node: Arc<TransactionMethods>,
    handle: EngineHandle,
    GetPendingTransfers { transaction_hashes: hashes }: GetPendingTransfers,
) -> Result<UnconfirmedTransferPage, RpcError> {
    check_hash_count(&hashes)?;
    let hash_count = hashes.len();
    // An element for each leading hash, and the indexes of those that only the enforcing node has.
    let copy_transactions = move |gadget: &BitcoinGadget, status: &Status| {
        let (mempool, mut copies, mut missing_indexes) =
            (get_mempool(gadget)?, Vec::new(), Vec::new());
        for (index, hash) in hashes.into_iter().enumerate() {
            let copy = mempool.get_copy(&hash).filter(|_| mempool.contains(&hash)).cloned();
            missing_indexes.extend((copy.is_none() && mempool.contains(&hash)).then_some(index));
            copies.push((hash, copy));
            if missing_indexes.len() == MAX_NODE_READS {
                break;
            }
        }
        Ok((require_current(status)?, copies, missing_indexes))
    };
    let (unfinalized_at_height, mut copies, missing_indexes): (
        _,
        Vec<(Hash, Option<RawTransaction>)>,
        Vec<usize>,
    ) = handle.inspect_engine(LookupKind::Scan, copy_transactions).await?;
    let missing_hashes = Vec::from_iter(missing_indexes.iter().map(|index| copies[*index].0));
    let transactions =
        node.read_transactions(missing_hashes).await.map_err(|_| create_node_error())?;
    for (index, transaction) in missing_indexes.into_iter().zip(transactions) {
        copies[index].1 = transaction;
    }
    let decode_page = move || {
        let (mut transfers, mut count) = (Vec::new(), 0);
        for (hash, copy) in copies {
            if transfers.len() >= MAX_PAGE_RECEIPTS {
                break;
            }
            count += 1;
            if let Some((body, _)) = copy.as_ref().and_then(RawTransaction::decode_parts) {
                transfers.extend(iter_transfers(&BlockTransaction {
                    hash,
                    body,
                    is_integration: false,
                }));
            }
        }
        let next_index = (count < hash_count).then_some(count as u32);
        Ok(UnconfirmedTransferPage { transfers, next_index, unfinalized_at_height })
    };
    handle.run_query(decode_page).await
}
