//! `pawl_getTransactionContent` beside a Bitcoin-family chain. A receipt has only the hash of its
//! script, so the addresses come from the enforcing node's copy of the transaction.

use std::sync::Arc;

use pawl_api::{
    limits::MAX_PAGE_SIZE,
    work_chain::{GetLinearTransactionContent, LinearTransactionContent, PaymentOutput},
    *,
};
use pawl_bitcoin::{
    BlockTransaction, COINBASE_MATURITY, FinalBlockReader, Network, RawTransaction,
    create_receipts, find_created_lock,
};
use pawl_bitcoin_driver::CallError;
use pawl_certificate::{Address, Hash, Receipt};
use pawl_finality::receipt_tables::load_position;
use tokio::sync::Mutex;

use crate::{
    bitcoin_transactions::{TransactionMethods, get_transaction},
    engine_handle::{EngineHandle, QueryResult},
    freshness::create_error,
    history::{iter_receipts, load_certificate},
    view::NodeView,
};

/// Bounds the search for a transaction without a receipt, which adds only its block to the answer. The enforcing
/// node reads a whole block for each attempt.
const MAX_SEARCHED_BLOCKS: u64 = 64;
/// The start of a node's message if it has the block, and that has no such transaction.
const ABSENCE_MESSAGE: &str = "No such transaction found in the provided block";

pub(crate) struct ContentReader {
    methods: Arc<TransactionMethods>,
    network: Network,
    /// Searches run one at a time, so that they leave the enforcing node to other lookups.
    search_lock: Mutex<()>,
}

impl ContentReader {
    pub fn new(methods: Arc<TransactionMethods>, network: Network) -> Self {
        Self { methods, network, search_lock: Mutex::new(()) }
    }

    pub async fn get_content(
        self: Arc<Self>,
        handle: EngineHandle,
        GetLinearTransactionContent { transaction_hash: hash }: GetLinearTransactionContent,
    ) -> Result<LinearTransactionContent, RpcError> {
        let _guard = self.search_lock.lock().await;
        let info = get_transaction(&self.methods, &handle, hash).await?;
        let (block_hashes, has_no_receipt) = match info.checkpoint_height {
            // It has no receipt on this network, whatever it has paid.
            Some(0) => {
                let message = format!(
                    "transaction {hash} is final, but precedes the anchor; read its outputs from your node's wallet or index"
                );
                return Err(create_error(
                    &handle.get_status().await?,
                    ErrorCode::NotFound,
                    message,
                ));
            }
            Some(height) => {
                handle.read_view(move |view| list_final_blocks(view, height, &hash)).await?
            }
            None => (vec![info.block_hash], false),
        };
        let empty_content = LinearTransactionContent {
            outputs: Vec::new(),
            is_coinbase: false,
            block_hash: info.block_hash,
        };
        for block_hash in block_hashes {
            match self.methods.read_transaction(hash, block_hash).await {
                Ok(transaction) => {
                    let content =
                        transaction.and_then(|it| self.describe_content(hash, &it, block_hash));
                    if let Some(content) = content {
                        return Ok(content);
                    }
                }
                // The block has only the kernel of a payment from MWEB coins.
                Err(CallError::Refused { message, .. })
                    if info.block_hash.is_some() && message.starts_with(ABSENCE_MESSAGE) =>
                {
                    return Ok(empty_content);
                }
                Err(CallError::Refused { .. }) => {}
                Err(error) => {
                    let error = error.to_string();
                    tracing::debug!(error, "a lookup did not reach the enforcing node");
                    let message = "the enforcing node does not answer";
                    return Err(RpcError::new(ErrorCode::Syncing, message));
                }
            }
        }
        if has_no_receipt {
            return Ok(empty_content);
        }
        let message = format!("the enforcing node has not given the content of transaction {hash}");
        Err(create_error(&handle.get_status().await?, ErrorCode::NotFound, message))
    }

    fn describe_content(
        &self,
        hash: Hash,
        transaction: &RawTransaction,
        block_hash: Option<Hash>,
    ) -> Option<LinearTransactionContent> {
        let (body, _) = transaction.decode_parts()?;
        let transaction = BlockTransaction { hash, body, is_integration: false };
        let describe_output = |Receipt { output_index, recipient, amount, .. }| {
            let output_index = output_index?;
            let script = &transaction.body.output[output_index as usize].script_pubkey;
            let address = self.network.format_address(script);
            let is_stake = output_index == 0 && find_created_lock(&transaction.body).is_some();
            Some(PaymentOutput {
                output_index,
                recipient,
                address,
                unconfirmed_amount: amount,
                is_stake,
            })
        };
        let outputs = create_receipts(&transaction, Address::ZERO).filter_map(describe_output);
        Some(LinearTransactionContent {
            outputs: outputs.take(MAX_PAGE_SIZE).collect(),
            is_coinbase: transaction.body.is_coinbase(),
            block_hash,
        })
    }
}

/// Returns the blocks in which to search the transaction `hash` of checkpoint `height`, and whether it has no receipt.
fn list_final_blocks(
    view: &NodeView,
    height: u64,
    hash: &Hash,
) -> QueryResult<(Vec<Option<Hash>>, bool)> {
    let certificate = load_certificate(view, height)?;
    let receipt_index = load_position(&*view.snapshot, hash)?.and_then(|it| it.receipt_index);
    let mut block_count = u64::from(certificate.checkpoint.block_count);
    match receipt_index {
        Some(index) => {
            let receipt = iter_receipts(view, &certificate, index)?.next().transpose()?;
            // Before version 5 a receipt names no block. Rule B10 bounds the size of a checkpoint's blocks.
            if let Some(block) = receipt.and_then(|(_, it)| it.block) {
                return Ok((vec![Some(block.hash)], false));
            }
        }
        None => block_count = block_count.min(MAX_SEARCHED_BLOCKS),
    }
    let (checkpoint, reader) =
        (&certificate.checkpoint, FinalBlockReader::new(view.snapshot.clone()));
    let depths = 0..block_count;
    // A coinbase matures in a later block.
    let depths = depths.clone().chain(depths.map(|depth| depth + COINBASE_MATURITY));
    let mut hashes = Vec::new();
    for block_height in depths.filter_map(|depth| checkpoint.pivot_height.checked_sub(depth)) {
        hashes.extend(reader.get_by_height(block_height)?.map(|block| Some(block.id.hash)));
    }
    Ok((hashes, receipt_index.is_none()))
}
