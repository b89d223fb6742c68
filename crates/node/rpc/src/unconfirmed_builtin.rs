//! The methods of `pawl_api::unconfirmed` on the built-in chain.

use pawl_api::{limits::MAX_PAGE_RECEIPTS, unconfirmed::*, *};
use pawl_certificate::Hash;
use pawl_chain::{Action, Transaction, dag::DagReader};
use pawl_engine::Queries;

use crate::{
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    freshness::require_current,
    methods::RegistryBuilder,
    unconfirmed::{check_hash_count, list_blocks, list_hashes, report_other_block},
    view::NodeView,
};

pub(crate) fn register_methods(builder: &mut RegistryBuilder) {
    builder.add_lookup(LookupKind::Scan, |Queries { status, election, dag, .. }, parameters| {
        list_blocks(status, election, parameters, 0, |height| {
            let Some(hash) = dag.get_pivot_hash(height)? else { return Ok(None) };
            Ok(Some((hash, dag.get_pivot_time(&hash)?.unwrap_or_default())))
        })
    });
    builder.add_method(get_mined_transfers);
    builder.add_lookup(LookupKind::Scan, |Queries { status, mempool, .. }, parameters| {
        list_hashes(status, parameters, |index| mempool.iter_ready_hashes(index))
    });
    builder.add_lookup(LookupKind::Scan, |queries, GetPendingTransfers { transaction_hashes }| {
        check_hash_count(&transaction_hashes)?;
        let unfinalized_at_height = require_current(&queries.status)?;
        let transactions =
            transaction_hashes.iter().filter_map(|it| queries.mempool.find_pending_transaction(it));
        let transfers = transactions.filter_map(|it| describe_transfer(&it)).collect();
        Ok(UnconfirmedTransferPage { transfers, next_index: None, unfinalized_at_height })
    });
}

fn describe_transfer(transaction: &Transaction) -> Option<UnconfirmedTransfer> {
    let Action::Transfer { recipient, amount, memo } = &transaction.get_body().action else {
        return None;
    };
    Some(UnconfirmedTransfer {
        transaction_hash: transaction.get_hash(),
        output_index: 0,
        unconfirmed_recipient: *recipient,
        unconfirmed_amount: *amount,
        unconfirmed_memo: memo.clone(),
        is_coinbase: false,
    })
}

/// Some of the transfers in the bodies of an epoch.
struct EpochPage {
    height: u64,
    /// Each with the hash of its block.
    transfers: Vec<(Hash, UnconfirmedTransfer)>,
    next_index: Option<u32>,
}

/// `index` counts the transactions of the epoch of the pivot block `hash`.
fn read_epoch(view: &NodeView, hash: Hash, index: usize) -> QueryResult<EpochPage> {
    let dag = DagReader(&*view.snapshot);
    let pivot = dag.find_block(&hash)?.filter(|it| it.is_pivot && it.checkpoint_height.is_none());
    let height = pivot.ok_or_else(|| report_other_block(&view.status, hash))?.header.height;
    let (end_index, mut block_index, mut transfers) = (index + MAX_PAGE_RECEIPTS, 0, Vec::new());
    for block in dag.get_epoch(height)? {
        let indexes = block_index..block_index + block.transaction_count as usize;
        block_index = indexes.end;
        if indexes.start < end_index && index < indexes.end {
            let body = dag.find_body(&block.hash)?.unwrap_or_default();
            let selected =
                indexes.zip(body.iter()).filter(|(it, _)| (index..end_index).contains(it));
            transfers
                .extend(selected.filter_map(|(_, it)| Some((block.hash, describe_transfer(it)?))));
        }
    }
    Ok(EpochPage {
        height,
        transfers,
        next_index: (end_index < block_index).then_some(end_index as u32),
    })
}

/// A body can have transactions without an effect, which only the latest state tells apart.
async fn get_mined_transfers(
    handle: EngineHandle,
    GetMinedTransfers { block_hash: hash, index }: GetMinedTransfers,
) -> Result<UnconfirmedTransferPage, RpcError> {
    let EpochPage { height, transfers: candidates, next_index } =
        handle.read_view(move |view| read_epoch(view, hash, index.unwrap_or(0) as usize)).await?;
    let select_effective = move |Queries { status, dag, ledger, .. }: &Queries| {
        if height <= status.finalized_height || dag.get_pivot_hash(height)? != Some(hash) {
            return Err(report_other_block(status, hash));
        }
        let mut transfers = Vec::with_capacity(candidates.len());
        for (block_hash, transfer) in candidates {
            transfers.extend(
                ledger.is_mined_in(&transfer.transaction_hash, &block_hash)?.then_some(transfer),
            );
        }
        Ok(UnconfirmedTransferPage {
            transfers,
            next_index,
            unfinalized_at_height: require_current(status)?,
        })
    };
    handle.run_lookup(LookupKind::Scan, select_effective).await
}
