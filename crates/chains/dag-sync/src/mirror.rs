//! This node's copy of the chain.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, Header, PublicKey, SignatureScheme};
use pawl_chain::{
    Block, Genesis, HashedShortId, Parameters,
    dag::{BlockError, BlockStatus, Dag},
    ledger::{FinalReader, LATEST_STATE_BYTES, Ledger, LoadedShard, ShardLoader, Stake, StateView},
    mempool::{MEMPOOL_BYTES, Mempool, TransactionIndex},
    verifier::{VerifiedBody, Verifier},
};
use pawl_gadget::{Event, GadgetGenesis, HeaderSource, HeaderTimes, Priority, Verification};
use pawl_store::{Store, StoreResult};

use crate::{
    ChainState, Context, DagConfig, StateCell, checkpoint_capacity::CheckpointCapacity,
    flow_control::FlowControl, load_monitor::LoadMonitor,
    received_transactions::ReceivedTransactions, transaction_rate::TransactionRate,
};

/// The estimated time to free a transaction that is not in the CPU's cache.
const FREE_COST: Duration = Duration::from_nanos(300);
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
    pub state: StateCell,
    pub index: TransactionIndex,
    /// The bodies that are stored, and that the mempool has not observed yet.
    pub(crate) new_bodies: Vec<VerifiedBody>,
    /// Those that the ledger has not taken yet.
    pub(crate) loaded_shards: Vec<StoreResult<LoadedShard>>,
    pub(crate) verifier: Verifier,
    pub(crate) load: LoadMonitor,
    pub(crate) checkpoint_capacity: CheckpointCapacity,
    pub(crate) flow_control: FlowControl,
    pub(crate) header_times: HeaderTimes,
    /// Whether this node is catching up after a start or a pause (rule S18).
    pub(crate) is_syncing: bool,
    /// Whether this node is too far behind the certificates to keep a latest state.
    pub(crate) is_catching_up: bool,
    pub(crate) received: ReceivedTransactions,
    pub(crate) transaction_rate: TransactionRate,
    store: Arc<dyn Store>,
    chain_id: Hash,
}

/// With a smaller `max_epoch_blocks`, the blocks of two round trips could exceed one response.
const MIN_HEADER_LIMIT: usize = 256;

impl Mirror {
    /// Waits for no job, since any peer can cause this lookup.
    pub(crate) fn find_final_stake(&self, key: &PublicKey) -> StoreResult<Option<Stake>> {
        match self.state.get_local() {
            Some(state) => state.ledger.get_stake(key, StateView::Final),
            None => FinalReader::new(self.store.clone()).get_stake(key),
        }
    }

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
        let ledger = Ledger::open(store.clone(), genesis, &seated, factor * LATEST_STATE_BYTES)?;
        let mempool = Mempool::open(store.clone(), factor * MEMPOOL_BYTES)?;
        Ok(Self {
            parameters,
            load: LoadMonitor::new(now),
            checkpoint_capacity: CheckpointCapacity::default(),
            flow_control: FlowControl::new(config.signer),
            dag,
            index: mempool.get_index(),
            state: StateCell::new(ledger, mempool),
            new_bodies: Vec::new(),
            loaded_shards: Vec::new(),
            verifier: Verifier::new(scheme, chain_id),
            header_times: HeaderTimes::default(),
            is_syncing: false,
            is_catching_up: false,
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
        let ChainState { ledger, mempool, .. } = self.state.get_mut()?;
        ledger.reload_tables(self.store.clone(), factor * LATEST_STATE_BYTES)?;
        mempool.reload_tables(self.store.clone(), factor * MEMPOOL_BYTES)?;
        self.index = mempool.get_index();
        self.new_bodies.clear();
        Ok(())
    }

    /// Waits for the state, and lets its mempool observe every stored block.
    pub(crate) fn borrow_state(&mut self) -> StoreResult<(&Dag, &mut ChainState)> {
        let state = self.state.get_mut()?;
        for body in self.new_bodies.drain(..) {
            state.mempool.observe_body(&state.ledger, &body)?;
        }
        Ok((&self.dag, state))
    }

    /// Starts the job that a call of `Ledger::poll_execution` has queued, and those that fill the cache of
    /// final accounts. Must precede each loan of the state.
    pub(crate) fn start_ledger_jobs(&mut self, context: &mut Context) -> StoreResult<()> {
        if self.state.get_local().is_none() {
            return Ok(());
        }
        let ledger = &mut self.state.get_mut()?.ledger;
        if let Some(job) = ledger.take_checkpoint_job() {
            let (cost, prepare_checkpoint) = (job.estimate_cost(), || job.prepare_checkpoint());
            context.start_verification(Verification::new(Priority::Vote, cost, prepare_checkpoint));
        }
        self.loaded_shards.drain(..).try_for_each(|shard| ledger.add_loaded_shard(shard))?;
        while let Some(loader) = ledger.poll_shard_loader(context.now) {
            let load_shard = || loader.load_shard();
            context.start_verification(Verification::new(
                Priority::Chain,
                ShardLoader::COST,
                load_shard,
            ));
        }
        Ok(())
    }

    pub(crate) fn has_block(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.dag.get_arrival_index(hash)?.is_some())
    }

    /// Removes those of `short_ids` with which a body can be rebuilt.
    pub(crate) fn retain_missing_ids(&self, short_ids: &mut Vec<HashedShortId>) {
        short_ids.retain(|short_id| self.received.find_block_transaction(*short_id).is_none());
        self.index.retain_missing_ids(&self.dag, short_ids);
    }

    /// Yields the indexes of the `short_ids` that [`Self::retain_missing_ids`] would keep.
    pub(crate) fn iter_missing_indexes<'a>(
        &'a self,
        short_ids: &'a [u64],
    ) -> impl Iterator<Item = usize> {
        let missing = self.index.iter_missing_ids(&self.dag, short_ids);
        missing.filter(|it| self.received.find_block_transaction(it.1).is_none()).map(|it| it.0)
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
        let insertion = self.dag.insert_block(block)?;
        let evicted = self.dag.take_evicted_bodies();
        if !evicted.is_empty() {
            let cost = FREE_COST * evicted.iter().map(|body| body.len() as u32).sum();
            context.start_verification(Verification::new(Priority::Chain, cost, || drop(evicted)));
        }
        Ok(insertion.map(|insertion| {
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
