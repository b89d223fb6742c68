//! `pawl_getTransactionContent` beside a Bitcoin-family chain. A receipt has only the hash of its
//! script, so the addresses come from the enforcing node's copy of the transaction.

use std::sync::Arc;

use pawl_api::{
    limits::MAX_PAGE_SIZE,
    work_chain::{GetLinearTransactionContent, LinearTransactionContent, PaymentOutput},
    *,
};
use pawl_bitcoin::{
    BlockTransaction, COINBASE_MATURITY, FinalBlockReader, Network, RawTransaction, create_receipts,
};
use pawl_bitcoin_driver::CallError;
use pawl_certificate::{Address, Hash, Receipt};
use tokio::sync::Mutex;

use crate::{
    bitcoin_transactions::{TransactionMethods, get_transaction},
    engine_handle::{EngineHandle, QueryResult},
    freshness::create_error,
    history::load_certificate,
    view::NodeView,
};

/// The enforcing node reads a whole block for each attempt.
const MAX_SEARCHED_BLOCKS: u64 = 64;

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
        let block_hashes = match info.checkpoint_height {
            Some(height) => handle.read_view(move |view| list_final_blocks(view, height)).await?,
            None => vec![info.block_hash],
        };
        let report_failure = |error: CallError| {
            tracing::debug!(error = error.to_string(), "a lookup did not reach the enforcing node");
            RpcError::new(ErrorCode::Syncing, "the enforcing node does not answer")
        };
        for block_hash in block_hashes {
            let transaction = self.methods.find_raw_transaction(hash, block_hash).await;
            if let Some(content) = (transaction.map_err(report_failure)?)
                .and_then(|transaction| self.describe_content(hash, &transaction, block_hash))
            {
                return Ok(content);
            }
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
            Some(PaymentOutput { output_index, recipient, address, unconfirmed_amount: amount })
        };
        let outputs = create_receipts(&transaction, Address::ZERO).filter_map(describe_output);
        Some(LinearTransactionContent {
            outputs: outputs.take(MAX_PAGE_SIZE).collect(),
            is_coinbase: transaction.body.is_coinbase(),
            block_hash,
        })
    }
}

/// Returns the newest blocks of checkpoint `height`, and then those whose coinbase matures in them.
fn list_final_blocks(view: &NodeView, height: u64) -> QueryResult<Vec<Option<Hash>>> {
    let checkpoint = load_certificate(view, height)?.checkpoint;
    let reader = FinalBlockReader::new(view.snapshot.clone());
    let depths = 0..MAX_SEARCHED_BLOCKS.min(checkpoint.block_count.into());
    let depths = depths.clone().chain(depths.map(|depth| depth + COINBASE_MATURITY));
    let mut hashes = Vec::new();
    for block_height in depths.filter_map(|depth| checkpoint.pivot_height.checked_sub(depth)) {
        hashes.extend(reader.get_by_height(block_height)?.map(|block| Some(block.id.hash)));
    }
    Ok(hashes)
}
