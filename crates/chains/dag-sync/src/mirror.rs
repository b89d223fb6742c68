//! This node's copy of the chain.

use pawl_certificate::Hash;
use pawl_chain::{
    Block, Parameters,
    dag::{BlockError, BlockStatus, Dag},
    ledger::Ledger,
    mempool::Mempool,
    verifier::Verifier,
};
use pawl_gadget::Event;
use pawl_store::StoreResult;

use crate::{
    Context, load_monitor::LoadMonitor, request_tracker::RequestTracker,
    transaction_rate::TransactionRate,
};

pub struct Mirror {
    pub parameters: Parameters,
    pub dag: Dag,
    pub ledger: Ledger,
    pub mempool: Mempool,
    pub(crate) verifier: Verifier,
    pub(crate) load: LoadMonitor,
    pub(crate) requests: RequestTracker,
    pub(crate) transaction_rate: TransactionRate,
}

impl Mirror {
    pub(crate) fn has_block(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.dag.get_arrival_index(hash)?.is_some())
    }

    /// Returns whether a child of `parent` is live, or `None` if `parent` is not held.
    pub(crate) fn is_extendable(&self, parent: &Hash) -> StoreResult<Option<bool>> {
        if *parent == self.dag.get_checkpoint().hash {
            return Ok(Some(true));
        }
        Ok(self.dag.get_status(parent)?.map(|status| status == BlockStatus::Live))
    }

    /// Stores a new block whose header and body are valid, and emits `event` unless it is refused.
    pub(crate) fn store_block(
        &mut self,
        context: &mut Context,
        block: &Block,
        event: Event,
    ) -> StoreResult<Result<BlockStatus, BlockError>> {
        Ok(self.dag.insert_block(block)?.map(|insertion| {
            context.emit_event(event);
            if insertion.reorg_depth > 0 {
                context.emit_event(Event::Reorg { depth: insertion.reorg_depth });
            }
            insertion.status
        }))
    }
}
