//! Searches for display. They scan history, in jobs of bounded length, so that it needs no index.

use pawl_api::{methods::*, *};
use pawl_certificate::Hash;
use pawl_chain::{Action, Transaction, dag::DagReader, mempool::TransactionState};
use pawl_engine::Queries;

use crate::{
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    freshness::{create_state_error, require_current},
    history::{iter_receipts, load_certificate},
    lookups::load_transaction_state,
    retention::require_retained,
    view::NodeView,
};

/// No further checkpoint joins a step that has read this many receipts and certificates.
const SEARCH_BUDGET: u32 = 16_384;
/// The cost of reading one certificate, in receipts.
const CERTIFICATE_COST: u32 = 16;
/// No further checkpoint joins a result that has this many deposits, and none adds more.
const MAX_FOUND_DEPOSITS: usize = 100;

pub(crate) fn find_deposits(
    view: &NodeView,
    parameters: FindDeposits,
) -> QueryResult<DepositSearch> {
    let Status { checkpoint_height, first_retained_height, .. } = view.status;
    let min_height = parameters.min_height.unwrap_or(0).max(first_retained_height).max(1);
    let mut height = match parameters.height {
        Some(height) if height <= checkpoint_height => height,
        _ => require_current(&view.status)?,
    };
    let (mut deposits, mut cost) = (Vec::new(), 0);
    while height >= min_height && cost < SEARCH_BUDGET && deposits.len() < MAX_FOUND_DEPOSITS {
        let (certificate, mut matches) = (load_certificate(view, height)?, Vec::new());
        for entry in iter_receipts(view, &certificate, 0)? {
            let (index, receipt) = entry?;
            if receipt.recipient == parameters.address {
                matches.push(Deposit::new(&certificate.checkpoint, index, receipt));
            }
        }
        deposits.extend(matches.into_iter().rev().take(MAX_FOUND_DEPOSITS));
        cost += CERTIFICATE_COST + certificate.checkpoint.receipt_count;
        height -= 1;
    }
    let next_height = Some(height).filter(|height| *height >= min_height);
    Ok(DepositSearch { deposits, next_height, checkpoint_height })
}

fn describe_content(transaction: &Transaction, block_hash: Option<Hash>) -> TransactionContent {
    let body = transaction.get_body();
    let (recipient, unconfirmed_amount, memo) = match &body.action {
        Action::Transfer { recipient, amount, memo } => {
            (Some(*recipient), Some(*amount), Some(memo.clone()))
        }
        _ => (None, None, None),
    };
    let (sender, nonce) = (body.sender, body.nonce);
    TransactionContent { sender, nonce, recipient, unconfirmed_amount, memo, block_hash }
}

/// Returns the blocks that the checkpoint at `height` has made final, in ledger order.
fn list_final_blocks(view: &NodeView, height: u64) -> QueryResult<Vec<Hash>> {
    require_retained(&view.status, height)?;
    let (dag, checkpoint) =
        (DagReader(&*view.snapshot), load_certificate(view, height)?.checkpoint);
    let mut hashes = Vec::new();
    for pivot_height in (dag.get_first_retained_height()?.max(1)..=checkpoint.pivot_height).rev() {
        if hashes.len() >= checkpoint.block_count as usize {
            break;
        }
        hashes.extend(dag.get_epoch(pivot_height)?.iter().rev().map(|block| block.hash));
    }
    hashes.reverse();
    Ok(hashes)
}

pub(crate) async fn get_transaction_content(
    handle: EngineHandle,
    GetTransactionContent { transaction_hash: hash }: GetTransactionContent,
) -> Result<TransactionContent, RpcError> {
    let read_mempool = move |queries: &Queries| {
        let short_id = u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        let transaction = queries.mempool.find_by_short_id(queries.dag, short_id);
        Ok((
            load_transaction_state(queries, &hash)?,
            transaction.filter(|it| it.get_hash() == hash),
        ))
    };
    let block_hashes = match handle.run_lookup(LookupKind::Point, read_mempool).await? {
        (TransactionState::Mined { block_hash }, _) => vec![block_hash],
        (TransactionState::Final { checkpoint_height, .. }, _) => {
            handle.read_view(move |view| list_final_blocks(view, checkpoint_height)).await?
        }
        (_, Some(transaction)) => return Ok(describe_content(&transaction, None)),
        (_, None) => Vec::new(),
    };
    for block_hash in block_hashes {
        let read_block = move |view: &NodeView| {
            let body = DagReader(&*view.snapshot).find_body(&block_hash)?.unwrap_or_default();
            let transaction = body.iter().find(|transaction| transaction.get_hash() == hash);
            Ok(transaction.map(|transaction| describe_content(transaction, Some(block_hash))))
        };
        if let Some(content) = handle.read_view(read_block).await? {
            return Ok(content);
        }
    }
    let message = format!("this node no longer has the content of transaction {hash}");
    Err(create_state_error(&handle.get_status().await?, ErrorCode::NotFound, message))
}
