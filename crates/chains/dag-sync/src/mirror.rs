//! This node's copy of the chain.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, Header, SignatureScheme};
use pawl_chain::{
    Block, Genesis, HashedShortId, Parameters,
    dag::{BlockError, BlockStatus, Dag},
    ledger::{LATEST_STATE_BYTES, Ledger, ShardLoader},
    mempool::{MEMPOOL_BYTES, Mempool},
    verifier::Verifier,
};
use pawl_gadget::{Event, GadgetGenesis, HeaderSource, HeaderTimes, Priority, Verification};
use pawl_store::{Store, StoreResult};

use crate::{
    Context, DagConfig, checkpoint_capacity::CheckpointCapacity, flow_control::FlowControl,
    load_monitor::LoadMonitor, received_transactions::ReceivedTransactions,
    transaction_rate::TransactionRate,
};

const MAX_MEMORY_FACTOR: usize = 5;

/// The memory limits suit blocks of the default size and rate. Returns the factor by which they grow
/// on a chain whose blocks carry more.
fn compute_memory_factor(parameters: &Parameters) -> usize {
    let compute_byte_rate = |parameters: &Parameters| {
        let block_bytes = f64::from(parameters.limits.max_block_transaction_bytes);
        block_bytes / parameters.get_block_interval().as_secs_f64()
    };
    let factor = compute_byte_rate(parameters) / compute_byte_rate(&Parameters::default());
    (factor as usize).clamp(1, MAX_MEMORY_FACTOR)
}

pub struct Mirror {
    pub parameters: Parameters,
    pub dag: Dag,
    pub ledger: Ledger,
    pub mempool: Mempool,
    pub(crate) verifier: Verifier,
    pub(crate) load: LoadMonitor,
    pub(crate) checkpoint_capacity: CheckpointCapacity,
    pub(crate) flow_control: FlowControl,
    pub(crate) header_times: HeaderTimes,
    /// Whether this node is catching up after a start or a pause (rule S18).
    pub(crate) is_syncing: bool,
    pub(crate) received: ReceivedTransactions,
    pub(crate) transaction_rate: TransactionRate,
    store: Arc<dyn Store>,
    chain_id: Hash,
}

/// With a smaller `max_epoch_blocks`, the blocks of two round trips could exceed one response.
const MIN_HEADER_LIMIT: usize = 256;

impl Mirror {
    /// Returns the limit on the headers of one response. Rule S5.
    pub(crate) fn get_max_header_count(&self) -> usize {
        (self.parameters.max_epoch_blocks as usize).max(MIN_HEADER_LIMIT)
    }

    pub(crate) fn open(
        config: &DagConfig,
        (genesis, gadget_genesis): (&Genesis, &GadgetGenesis),
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        now: Duration,
    ) -> StoreResult<Self> {
        let (chain_id, parameters) = (gadget_genesis.chain_id, genesis.parameters);
        let committee = gadget_genesis.create_committee();
        let seated = Vec::from_iter(committee.get_record().members.iter().map(|it| it.public_key));
        let factor = compute_memory_factor(&parameters);
        let mut dag = Dag::open(store.clone(), chain_id, &parameters, now)?;
        dag.scale_body_cache(factor);
        Ok(Self {
            parameters,
            load: LoadMonitor::new(now),
            checkpoint_capacity: CheckpointCapacity::default(),
            flow_control: FlowControl::new(config.signer),
            dag,
            ledger: Ledger::open(store.clone(), genesis, &seated, factor * LATEST_STATE_BYTES)?,
            mempool: Mempool::open(store.clone(), factor * MEMPOOL_BYTES)?,
            verifier: Verifier::new(scheme, chain_id),
            header_times: HeaderTimes::default(),
            is_syncing: false,
            received: ReceivedTransactions::default(),
            transaction_rate: TransactionRate::new(config.max_transaction_push_rate, now),
            store,
            chain_id,
        })
    }

    /// Reads the tables again, after a snapshot has replaced them.
    pub(crate) fn reload_tables(&mut self, now: Duration) -> StoreResult<()> {
        let factor = compute_memory_factor(&self.parameters);
        self.dag = Dag::open(self.store.clone(), self.chain_id, &self.parameters, now)?;
        self.dag.scale_body_cache(factor);
        self.load = LoadMonitor::new(now);
        self.ledger.reload_tables(self.store.clone(), factor * LATEST_STATE_BYTES)?;
        self.mempool.reload_tables(self.store.clone(), factor * MEMPOOL_BYTES)
    }

    /// Starts the job that a call of `Ledger::poll_execution` has queued.
    pub(crate) fn start_checkpoint_job(&mut self, context: &mut Context) {
        if let Some(job) = self.ledger.take_checkpoint_job() {
            let (cost, prepare_checkpoint) = (job.estimate_cost(), || job.prepare_checkpoint());
            context.start_verification(Verification::new(Priority::Vote, cost, prepare_checkpoint));
        }
    }

    /// Starts the jobs that fill the cache of final accounts.
    pub(crate) fn load_accounts(&mut self, context: &mut Context) {
        while let Some(loader) = self.ledger.poll_shard_loader(context.now) {
            let load_shard = || loader.load_shard();
            context.start_verification(Verification::new(
                Priority::Chain,
                ShardLoader::COST,
                load_shard,
            ));
        }
    }

    pub(crate) fn has_block(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.dag.get_arrival_index(hash)?.is_some())
    }

    /// Returns whether a body can be rebuilt with the transaction `short_id`.
    pub(crate) fn has_transaction(&self, short_id: HashedShortId) -> bool {
        self.mempool.has_short_id(&self.dag, short_id)
            || self.received.find_block_transaction(short_id).is_some()
    }

    /// Yields the indexes of the `short_ids` for which [`Self::has_transaction`] fails.
    pub(crate) fn iter_missing_indexes<'a>(
        &'a self,
        short_ids: &'a [u64],
    ) -> impl Iterator<Item = usize> {
        let hash_chunk = |chunk: &[u64]| {
            let chunk = Vec::from_iter(chunk.iter().copied().map(HashedShortId::from));
            self.mempool.prefetch_short_ids(&self.dag, &chunk);
            chunk
        };
        // The chunks are short, because a caller may stop at the first index.
        let short_ids = short_ids.chunks(64).flat_map(hash_chunk).enumerate();
        short_ids.filter(|(_, short_id)| !self.has_transaction(*short_id)).map(|it| it.0)
    }

    /// Records the arrival of a `header` with valid work, whose block is missing.
    pub(crate) fn record_header(&mut self, now: Duration, hash: Hash, header: &Header) {
        let link = (BlockId { height: header.height, hash }, header.parent_hash);
        self.header_times.record_header(now, &self.dag, HeaderSource::Credible, link);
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
        (hash, block): (Hash, &Block),
        event: Event,
    ) -> StoreResult<Result<BlockStatus, BlockError>> {
        Ok(self.dag.insert_block(block)?.map(|insertion| {
            context.emit_event(event);
            let (header, transaction_count) = (&block.header, block.transactions.len());
            self.flow_control.record_block(
                context,
                &self.parameters,
                (hash, header),
                transaction_count,
            );
            if insertion.reorg_depth > 0 {
                context.emit_event(Event::Reorg { depth: insertion.reorg_depth });
            }
            insertion.status
        }))
    }
}
