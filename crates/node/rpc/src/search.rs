//! Searches for display. They scan history, in jobs of bounded length, so that it needs no index.

use pawl_api::{methods::*, *};
use pawl_certificate::Hash;
use pawl_chain::{Action, Transaction, dag::DagReader, mempool::TransactionState};
use pawl_engine::Queries;

use crate::{
    address_format::AddressFormat,
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    freshness::{create_error, require_current},
    history::{iter_receipts, load_certificate, report_absence},
    lookups::{is_absence, load_transaction_state},
    recovered_history::find_position,
    retention::{require_complete_history, require_retained},
    view::NodeView,
};

/// No further checkpoint joins a step that has read this many receipts and certificates.
const SEARCH_BUDGET: u32 = 16_384;
/// The cost of reading one certificate, in receipts.
const CERTIFICATE_COST: u32 = 16;
/// Deposits in one result.
const MAX_FOUND_DEPOSITS: usize = 100;

pub(crate) fn find_deposits(
    view: &NodeView,
    parameters: FindDeposits,
    format: AddressFormat,
) -> QueryResult<DepositSearch> {
    let address = format.parse_address("address", &parameters.address)?;
    let checkpoint_height = view.status.checkpoint_height;
    let min_height = parameters.min_height.unwrap_or(0).max(1);
    // Without `height`, a `min_height` of the next checkpoint asks for what is new.
    let required_height = parameters.height.unwrap_or(min_height - 1);
    if required_height > checkpoint_height {
        let message = format!(
            "the node is at checkpoint {checkpoint_height}, behind height {required_height}"
        );
        return Err(report_absence(&view.status, ErrorCode::BehindCursor, message));
    }
    let (mut height, mut end_index) = match parameters.height {
        Some(height) => (height, parameters.end_index),
        None => (require_current(&view.status)?, None),
    };
    let (mut deposits, mut cost) = (Vec::new(), 0);
    // Only the first checkpoint of a step can be pruned, which is an error.
    while height >= min_height
        && deposits.len() < MAX_FOUND_DEPOSITS
        && (cost == 0 || (cost < SEARCH_BUDGET && view.find_retained_range(height)?.is_some()))
    {
        let (certificate, mut matches) = (load_certificate(view, height)?, Vec::new());
        let count = end_index.take().unwrap_or(u32::MAX) as usize;
        for entry in iter_receipts(view, &certificate, 0)?.take(count) {
            let (index, receipt) = entry?;
            if receipt.recipient == address {
                matches.push(Deposit::new(&certificate.checkpoint, index, receipt));
            }
        }
        let omitted_count = matches.len().saturating_sub(MAX_FOUND_DEPOSITS - deposits.len());
        match omitted_count {
            0 => height -= 1,
            _ => end_index = Some(matches[omitted_count].index),
        }
        deposits.extend(matches.drain(omitted_count..).rev());
        cost += CERTIFICATE_COST + certificate.checkpoint.receipt_count;
    }
    let next_height = Some(height).filter(|height| *height >= min_height);
    Ok(DepositSearch { deposits, next_height, next_end_index: end_index, checkpoint_height })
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
    require_retained(view, height)?;
    let (dag, checkpoint) =
        (DagReader(&*view.snapshot), load_certificate(view, height)?.checkpoint);
    let mut hashes = Vec::new();
    for pivot_height in (1..=checkpoint.pivot_height).rev() {
        if hashes.len() >= checkpoint.block_count as usize
            || !dag.is_epoch_retained(pivot_height)?
        {
            break;
        }
        hashes.extend(dag.get_epoch(pivot_height)?.iter().rev().map(|block| block.hash));
    }
    hashes.reverse();
    Ok(hashes)
}

/// Fails for a transaction that the current chain does not know: `unknown_error` says so.
fn report_missing_content(
    view: &NodeView,
    hash: Hash,
    unknown_error: RpcError,
) -> QueryResult<TransactionContent> {
    find_position(view, &hash)?.ok_or(unknown_error)?;
    let message = format!(
        "transaction {hash} is final on a halted chain; a node of that chain has its content"
    );
    Err(create_error(&view.status, ErrorCode::MissingRecoveryHistory, message).into())
}

pub(crate) async fn get_transaction_content(
    handle: EngineHandle,
    GetTransactionContent { transaction_hash: hash }: GetTransactionContent,
) -> Result<TransactionContent, RpcError> {
    let read_mempool = move |queries: &Queries| {
        let short_id = u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        let transaction = queries.mempool.get_index().find_by_short_id(queries.dag, short_id);
        let transaction = match transaction.filter(|it| it.get_hash() == hash) {
            None => queries.mempool.load_overflow_transaction(&hash)?,
            transaction => transaction,
        };
        Ok((load_transaction_state(queries, &hash)?, transaction))
    };
    // Each block is read from a new view, so a reorg or pruning can delete it during the search.
    let mut searched_state = None;
    loop {
        let (state, transaction) = match handle.run_lookup(LookupKind::Point, read_mempool).await {
            Err(error) if is_absence(&error) => {
                return handle.read_view(move |it| report_missing_content(it, hash, error)).await;
            }
            result => result?,
        };
        if searched_state.replace(state) == Some(state) {
            break;
        }
        let block_hashes = match (state, transaction) {
            (TransactionState::Mined { block_hash }, _) => vec![block_hash],
            (TransactionState::Final { checkpoint_height, .. }, _) => {
                handle.read_view(move |view| list_final_blocks(view, checkpoint_height)).await?
            }
            (_, Some(transaction)) => return Ok(describe_content(&transaction, None)),
            (_, None) => break,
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
    }
    let report_deletion = move |view: &NodeView| {
        if matches!(searched_state, Some(TransactionState::Final { .. })) {
            require_complete_history(&view.status, format_args!("transaction {hash}"))?;
        }
        let message = format!("this node no longer has the content of transaction {hash}");
        Err(report_absence(&view.status, ErrorCode::NotFound, message))
    };
    handle.read_view(report_deletion).await
}
