//! The methods of a node that runs beside a Bitcoin-family chain.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pawl_api::{limits::*, methods::*, work_chain::*, *};
use pawl_bitcoin::{
    AncestorSearch, BitcoinBackend, BitcoinGenesis, ClientTransaction, FinalBlockReader, NodeRole,
    RawTransaction, RequiredOutputs, RetentionResult, StakeOutput, create_receipts, read_body,
};
use pawl_bitcoin_driver::{
    CallError, MISSING_INPUTS, NodeHash, RpcClient, find_reject_reason, get_tip, read_ancestors,
};
use pawl_certificate::{Address, Amount, BitcoinHeader, BlockId, DepositProof, Hash, RawHeader};
use pawl_finality::receipt_tables::load_position;
use pawl_gadget::{ChainBackend, CheckpointChain, EngineError, Gadget};
use pawl_store::Store;
use serde::de::IgnoredAny;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};

use crate::{
    RpcConfig, RpcServer, ServedEngine,
    address_format::AddressFormat,
    blocks::DEFAULT_DAG_HEIGHTS,
    engine_handle::{EngineHandle, LookupKind, QueryResult, create_shutdown_error, send_request},
    freshness::{create_state_error, require_current},
    history::{report_absence, report_corruption, resolve_limit},
    methods::RegistryBuilder,
    proofs,
    retention::require_complete_history,
    view::NodeView,
};

const NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls that wait for the enforcing node. More would fill its work queue, and delay validation.
const MAX_NODE_CALLS: usize = 2;
const RETENTION_RETRY_DELAY_MS: u64 = 10_000;
/// A transaction is submitted again if a conflicting one or a block has overlapped its submission.
const MAX_SUBMISSION_ATTEMPTS: usize = 4;
/// The delay of the next attempt if pawl has yet to read the node's tip.
const BLOCK_READ_DELAY: Duration = Duration::from_millis(250);
/// Bounds the search for a conflict among a transaction's ancestors.
const MAX_ANCESTOR_SLICES: usize = 64;
/// Bound a search for unfinalized transfers.
const MAX_SEARCHED_BLOCKS: usize = 2000;
const MAX_SEARCHED_BYTES: usize = 16 << 20;
/// The node's `RPC_DESERIALIZATION_ERROR` and `RPC_VERIFY_ALREADY_IN_CHAIN`.
const UNDECODABLE_CODE: i32 = -22;
const ALREADY_MINED_CODE: i32 = -27;

type BitcoinGadget = Gadget<BitcoinBackend>;

impl ServedEngine for BitcoinGadget {
    fn prepare_reads(&mut self, now: Duration) -> Result<Option<Status>, EngineError> {
        if !self.prepare_query(now)? {
            return Ok(None);
        }
        let mut status = self.create_status()?;
        if self.get_backend().get_node_tip(NodeRole::Enforcing).is_none() {
            status.reason = format!("the enforcing node is not connected; {}", status.reason);
        }
        Ok(Some(status))
    }

    fn get_checkpoint_chain(&self) -> &CheckpointChain {
        self.get_checkpoints()
    }

    fn list_refused_forks(&self) -> Vec<RefusedFork> {
        self.get_backend().get_refused_forks().to_vec()
    }
}

/// Asks the event loop to call [`BitcoinBackend::retain_client_transaction`], and to reply with its result.
type RetentionRequest = (ClientTransaction, oneshot::Sender<RetentionResult>);

/// The enforcing node, which holds the mempool.
struct MempoolNode {
    client: RpcClient,
    permits: Semaphore,
    /// A check of outputs makes thousands of calls, so such checks use only one of `permits`.
    output_check_lock: Mutex<()>,
    retention_requests: mpsc::Sender<RetentionRequest>,
    /// The node has saved its mempool after each replacement with a lower retention sequence number.
    saved_sequence: AtomicU64,
    store: Arc<dyn Store>,
}

impl RpcServer<BitcoinGadget> {
    /// Binds the port. `store` is that of the gadget, and `client` reaches its enforcing node.
    pub async fn start_beside_node(
        config: &RpcConfig,
        store: Arc<dyn Store>,
        genesis: &BitcoinGenesis,
        client: RpcClient,
        retention_requests: mpsc::Sender<RetentionRequest>,
    ) -> io::Result<Self> {
        let (network, anchor) = (genesis.work_chain, genesis.anchor);
        let (client, format) = (client.with_timeout(NODE_TIMEOUT), AddressFormat(Some(network)));
        let node = Arc::new(MempoolNode {
            client,
            permits: Semaphore::new(MAX_NODE_CALLS),
            output_check_lock: Mutex::new(()),
            retention_requests,
            saved_sequence: AtomicU64::new(0),
            store: store.clone(),
        });
        let register_methods = move |builder: &mut RegistryBuilder| {
            add_lookup(builder, LookupKind::Point, move |gadget, status, _: GetWorkChain| {
                describe_work_chain(gadget, status, network.to_string(), anchor)
            });
            add_lookup(builder, LookupKind::Point, get_block);
            add_lookup(builder, LookupKind::Scan, move |gadget, status, parameters| {
                get_chain(gadget, status, anchor, parameters)
            });
            builder.add_method(move |handle: EngineHandle, parameters| async move {
                handle.read_view(move |view| get_headers(view, anchor, parameters)).await
            });
            add_lookup(builder, LookupKind::Point, get_locked_stake);
            builder.add_method(move |handle, it| get_mined_transfers(handle, it, format));
            add_node_method(builder, &node, |node, handle, it: GetTransaction| async move {
                get_transaction(&node, &handle, it.transaction_hash).await
            });
            add_node_method(builder, &node, get_deposit_proof);
            add_node_method(builder, &node, send_transaction);
        };
        Self::start_with_methods(config, store, format, register_methods).await
    }
}

fn add_lookup<M: Method>(
    builder: &mut RegistryBuilder,
    kind: LookupKind,
    answer: impl Fn(&BitcoinGadget, &Status, M) -> QueryResult<M::Output> + Copy + Send + Sync + 'static,
) {
    builder.add_method(move |handle: EngineHandle, parameters: M| async move {
        handle.inspect_engine(kind, move |gadget, status| answer(gadget, status, parameters)).await
    });
}

fn add_node_method<M: Method, F: Future<Output = Result<M::Output, RpcError>> + Send>(
    builder: &mut RegistryBuilder,
    node: &Arc<MempoolNode>,
    answer: impl Fn(Arc<MempoolNode>, EngineHandle, M) -> F + Copy + Send + Sync + 'static,
) {
    let node = node.clone();
    builder.add_method(move |handle, parameters| answer(node.clone(), handle, parameters));
}

fn describe_work_chain(
    gadget: &BitcoinGadget,
    status: &Status,
    network: String,
    anchor: BlockId,
) -> QueryResult<WorkChainInfo> {
    let get_height = |role| gadget.get_backend().get_node_tip(role).map(|tip| tip.height);
    let election = gadget.get_checkpoints().get_election();
    let parameters = &election.get_context().parameters;
    let seat_share =
        election.get_pending_stake().map(|it| it.compute_seat_share(parameters.seat_count));
    let term_ms =
        parameters.term_length.saturating_mul(parameters.get_block_interval().as_millis() as u64);
    let nodes = status.work_chain.clone().unwrap_or_default();
    Ok(WorkChainInfo {
        network,
        anchor_hash: anchor.hash,
        anchor_height: anchor.height,
        enforcing_height: get_height(NodeRole::Enforcing),
        border_height: get_height(NodeRole::Border),
        final_only_height: get_height(NodeRole::FinalOnly),
        is_final_only_ready: !gadget.get_checkpoints().is_halted()
            && gadget.get_backend().is_final_only_ready()?,
        border_state: nodes.border_state,
        fork_height: nodes.fork_height,
        certified_branch_work: nodes.certified_branch_work,
        border_branch_work: nodes.border_branch_work,
        is_certified_block_rejected: nodes.is_certified_block_rejected,
        is_activated: nodes.is_activated,
        signal_percent: nodes.signal_percent,
        minimum_stake: parameters.minimum_stake,
        minimum_first_stake: parameters.minimum_stake.max(seat_share.unwrap_or(Amount(0))),
        lock_margin_ms: parameters.stake.lock_time_ms,
        min_lock_duration_ms: parameters.stake.lock_time_ms
            + parameters.confirmation_delay_ms
            + term_ms,
    })
}

fn describe_block(status: &Status, block: pawl_bitcoin::BlockInfo) -> LinearBlockInfo {
    let is_final = block.checkpoint_height.is_some();
    LinearBlockInfo {
        hash: block.id.hash,
        parent_hash: block.header.get_parent_hash(),
        height: block.id.height,
        timestamp_ms: u64::from(block.header.decode().time) * 1000,
        raw_header: RawHeader(block.header.0),
        is_final,
        is_pivot: block.is_pivot,
        checkpoint_height: block.checkpoint_height,
        unfinalized_at_height: (!is_final).then_some(status.checkpoint_height),
    }
}

fn get_block(
    gadget: &BitcoinGadget,
    status: &Status,
    GetLinearBlock { block: selector, allow_stale }: GetLinearBlock,
) -> QueryResult<LinearBlockInfo> {
    let backend = gadget.get_backend();
    let block = match selector {
        BlockSelector::Hash(hash) => backend.get_block(&hash)?,
        BlockSelector::PivotHeight(height) => backend.get_pivot_block(height)?,
        BlockSelector::Latest => {
            backend.get_pivot_block(require_current(status).map(|_| status.tip_height)?)?
        }
        BlockSelector::Finalized => {
            backend.get_pivot_block(require_current(status).map(|_| status.finalized_height)?)?
        }
    };
    let Some(block) = block else {
        let message =
            "this node has no such block that is final or can become final, from the anchor on";
        return Err(report_absence(status, ErrorCode::NotFound, message.into()));
    };
    if block.checkpoint_height.is_none() && allow_stale != Some(true) {
        require_current(status)?;
    }
    Ok(describe_block(status, block))
}

fn get_headers(
    view: &NodeView,
    anchor: BlockId,
    parameters: GetLinearHeaders,
) -> QueryResult<Vec<BitcoinHeader>> {
    let (first, newest) = (parameters.height, view.status.finalized_height);
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    if first <= anchor.height {
        let reason = format!("expected more than {}, the height of the anchor", anchor.height);
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if first > newest {
        let message = format!("height {first} is not final; the newest is {newest}");
        return Err(report_absence(&view.status, ErrorCode::NotFinal, message));
    }
    let reader = FinalBlockReader::new(view.snapshot.clone());
    let load_header = |height| {
        let block = reader
            .get_by_height(height)?
            .ok_or_else(|| report_corruption(format!("header {height}")))?;
        Ok(BitcoinHeader { raw_header: RawHeader(block.header.0) })
    };
    (first..=newest).take(limit).map(load_header).collect()
}

fn get_chain(
    gadget: &BitcoinGadget,
    status: &Status,
    anchor: BlockId,
    GetLinearChain { height, limit, allow_stale }: GetLinearChain,
) -> QueryResult<LinearChainView> {
    let limit = resolve_limit(limit.or(Some(DEFAULT_DAG_HEIGHTS)), MAX_DAG_HEIGHTS)?;
    if allow_stale != Some(true) {
        require_current(status)?;
    }
    let first = height.unwrap_or((status.tip_height + 1).saturating_sub(limit as u64));
    let mut blocks = Vec::new();
    for height in (first..=status.tip_height).take(limit).filter(|it| *it >= anchor.height) {
        let block = gadget.get_backend().get_pivot_block(height)?;
        blocks.extend(block.map(|block| describe_block(status, block)));
    }
    let (refused_forks, checkpoint_height) =
        (gadget.list_refused_forks(), status.checkpoint_height);
    Ok(LinearChainView { blocks, refused_forks, checkpoint_height })
}

/// Searches the unfinalized pivot blocks, newest first. The node's mempool has no index by address.
async fn get_mined_transfers(
    handle: EngineHandle,
    parameters: GetUnfinalizedTransfers,
    format: AddressFormat,
) -> Result<Vec<UnfinalizedTransfer>, RpcError> {
    let address = format.parse_address("address", &parameters.address)?;
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    let list_blocks = |gadget: &BitcoinGadget, status: &Status| {
        let heights = (status.finalized_height + 1..=status.tip_height).rev();
        let blocks =
            heights.take(MAX_SEARCHED_BLOCKS).map(|it| gadget.get_backend().get_pivot_block(it));
        Ok((require_current(status)?, blocks.collect::<Result<Vec<_>, _>>()?))
    };
    let (unfinalized_at_height, blocks) =
        handle.inspect_engine(LookupKind::Scan, list_blocks).await?;
    let search_blocks = move |view: &NodeView| {
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        for block in blocks.iter().flatten() {
            if transfers.len() >= limit || byte_count >= MAX_SEARCHED_BYTES {
                break;
            }
            let Some(body) = read_body(&*view.snapshot, &block.id.hash)? else { continue };
            byte_count += body.0.len();
            let transactions = body
                .decode_transactions()
                .map_err(|_| report_corruption(format!("block {}", block.id.hash)))?;
            let receipts = transactions.iter().flat_map(|it| create_receipts(it, Address::ZERO));
            transfers.extend(receipts.filter(|it| it.recipient == address).map(|it| {
                UnfinalizedTransfer {
                    transaction_hash: it.transaction_hash,
                    status: TransactionStatus::Mined,
                    recipient: address,
                    unconfirmed_amount: it.amount,
                    memo: it.memo,
                    unfinalized_at_height,
                }
            }));
        }
        transfers.truncate(limit);
        Ok(transfers)
    };
    handle.read_view(search_blocks).await
}

fn get_locked_stake(
    gadget: &BitcoinGadget,
    status: &Status,
    GetLockedStake { public_key }: GetLockedStake,
) -> QueryResult<Option<LockedStake>> {
    let (checkpoint_height, backend) = (require_current(status)?, gadget.get_backend());
    let (stake, outputs) =
        (backend.get_stake(&public_key), backend.list_stake_outputs(&public_key));
    if stake.is_none() && outputs.is_empty() {
        return Ok(None);
    }
    let election = gadget.get_checkpoints().get_election();
    let committee = &election.get_context().committee;
    let table_without_key = election.get_pending_stake().filter(|it| !it.contains_key(&public_key));
    let member = committee.find_member(&public_key).and_then(|it| committee.get_member(it).ok());
    let describe_output = |output: StakeOutput| LockedOutput {
        transaction_hash: output.transaction_hash,
        output_index: output.output_index,
        amount: output.amount,
        staked_amount: output.staked_amount,
        owner_key: const_hex::encode_prefixed(output.lock.owner_key.0),
        lock_time: output.lock.lock_time,
    };
    Ok(Some(LockedStake {
        public_key,
        amount: stake.map_or(Amount(0), |stake| stake.amount),
        seats: member.map_or(0, |member| member.seats),
        is_suspended: stake.is_some_and(|stake| stake.suspended_term.is_some()),
        is_excluded: stake.is_some_and(|stake| stake.is_forfeited),
        minimum_first_amount: table_without_key
            .map(|table| table.compute_seat_share(election.get_context().parameters.seat_count)),
        outputs: outputs.into_iter().map(describe_output).collect(),
        checkpoint_height,
    }))
}

fn report_unavailable(error: CallError) -> RpcError {
    tracing::debug!(error = error.to_string(), "a client's call did not reach the enforcing node");
    RpcError::new(ErrorCode::Syncing, "the enforcing node does not answer")
}

impl MempoolNode {
    async fn run_calls<T>(
        &self,
        calls: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let _permit = self.permits.acquire().await;
        calls.await
    }

    /// Returns whether the mempool has the transaction, and a tip that is not older than that answer.
    async fn find_transaction(&self, hash: Hash) -> Result<(bool, BlockId), CallError> {
        let result = self.client.call::<IgnoredAny>("getmempoolentry", [NodeHash(hash)]).await;
        match result {
            Ok(_) | Err(CallError::Refused { .. }) => {
                Ok((result.is_ok(), get_tip(&self.client).await?))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns whether each of `outputs` is unspent on the node's chain, or in its mempool.
    async fn has_unspent_outputs(&self, outputs: &RequiredOutputs) -> Result<bool, CallError> {
        for RawTransaction(bytes) in &outputs.mweb_transactions {
            let reason = find_reject_reason(&self.client, &const_hex::encode(bytes)).await?;
            if reason.as_deref() == Some(MISSING_INPUTS) {
                return Ok(false);
            }
        }
        let parameters = outputs.outpoints.iter().flat_map(|&(hash, index)| {
            [false, true].map(|include_mempool| (NodeHash(hash), index, include_mempool))
        });
        let parameters = Vec::from_iter(parameters);
        let results = self.client.call_batch::<Option<IgnoredAny>>("gettxout", parameters).await?;
        let results = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(results.chunks(2).all(|pair| pair.iter().any(Option::is_some)))
    }

    /// Like [`Self::has_unspent_outputs`], but returns `None` if an output is missing and the node's tip is
    /// not `pivot_tip`. The node may then lack the block that creates that output.
    async fn check_outputs(
        &self,
        outputs: &RequiredOutputs,
        pivot_tip: BlockId,
    ) -> Result<Option<bool>, CallError> {
        let first_tip = get_tip(&self.client).await?;
        if self.has_unspent_outputs(outputs).await? {
            return Ok(Some(true));
        }
        Ok(([first_tip, get_tip(&self.client).await?] == [pivot_tip; 2]).then_some(false))
    }

    /// Returns the hash of the accepted transaction `digits`, the node's copy of it, and its unmined
    /// ancestors. The copy can differ, because the node accepts any witness for a hash that is in its mempool.
    async fn submit_transaction(
        &self,
        digits: &str,
    ) -> Result<(Hash, Option<String>, Vec<RawTransaction>), CallError> {
        let hash: NodeHash = self.client.call("sendrawtransaction", [digits]).await?;
        let read_copies = async {
            // The eviction of an ancestor also evicts the transaction, so the copy is read last.
            let ancestors = read_ancestors(&self.client, hash.0).await?;
            Ok((hash.0, Some(self.client.call("getrawtransaction", (hash, 0)).await?), ancestors))
        };
        match read_copies.await {
            // The transaction has left the mempool between the calls.
            Err(CallError::Refused { .. }) => Ok((hash.0, None, Vec::new())),
            result => result,
        }
    }

    /// Returns true once `transaction` or its replacement is on pawl's disk, since a crash empties the
    /// mempool. Returns false if the node must be asked again.
    async fn retain_transaction(
        &self,
        handle: &EngineHandle,
        transaction: ClientTransaction,
    ) -> Result<bool, RpcError> {
        let request_sequence = transaction.request_sequence;
        let retention =
            send_request(&self.retention_requests, |reply| (transaction, reply)).await?;
        if retention == RetentionResult::Stale {
            return Ok(false);
        }
        if retention == RetentionResult::CapacityExhausted {
            let message = "the enforcing node has accepted the transaction, but this node has no \
                           capacity to store it; send the same transaction again later";
            let data = ErrorData {
                retry_after_ms: Some(RETENTION_RETRY_DELAY_MS),
                ..ErrorData::default()
            };
            return Err(RpcError {
                data: Some(data),
                ..RpcError::new(ErrorCode::MempoolFull, message)
            });
        }
        let store = self.store.clone();
        let result = tokio::task::spawn_blocking(move || store.sync())
            .await
            .map_err(|_| create_shutdown_error())?;
        handle.run_query(move || Ok(result?)).await?;
        // After a crash, the node loads the mempool that it last saved, which may hold the replaced one.
        if let RetentionResult::Stored { replacement_sequence: Some(sequence) } = retention
            && sequence >= self.saved_sequence.load(Ordering::Relaxed)
        {
            let saved_sequence = request_sequence.max(sequence + 1);
            let result = self.run_calls(self.client.call::<IgnoredAny>("savemempool", ())).await;
            if let Err(error) = result {
                tracing::warn!(
                    error = error.to_string(),
                    "the enforcing node did not save its mempool after a replacement"
                );
                let message = "the enforcing node has accepted the transaction, but savemempool \
                               failed; send the same transaction again";
                return Err(RpcError::new(ErrorCode::Syncing, message));
            }
            self.saved_sequence.fetch_max(saved_sequence, Ordering::Relaxed);
        }
        Ok(true)
    }

    /// Like [`Self::retain_transaction`], for the copy of the transaction `hash` in an unfinalized pivot
    /// block. After a reorg, pawl would otherwise submit a retained transaction that it has replaced.
    async fn retain_mined_transaction(
        &self,
        handle: &EngineHandle,
        hash: Hash,
        request_sequence: u64,
    ) -> Result<bool, RpcError> {
        let read_position = move |view: &NodeView| Ok(load_position(&*view.snapshot, &hash)?);
        if matches!(handle.read_view(read_position).await, Ok(Some(_))) {
            return Ok(true);
        }
        let tip = self.run_calls(get_tip(&self.client)).await.map_err(report_unavailable)?;
        let find_block = move |gadget: &BitcoinGadget, _: &Status| {
            let backend = gadget.get_backend();
            Ok((backend.find_mining_block(&hash)?, backend.get_block(&tip.hash)?.is_some()))
        };
        let (block, has_read_tip) = handle.inspect_engine(LookupKind::Point, find_block).await?;
        let Some(block) = block else {
            if !has_read_tip {
                tokio::time::sleep(BLOCK_READ_DELAY).await;
            }
            return Ok(has_read_tip);
        };
        let parameters = (NodeHash(hash), 0, NodeHash(block.hash));
        let digits: String =
            match self.run_calls(self.client.call("getrawtransaction", parameters)).await {
                // An extension block has merged the transaction, so no copy exists.
                Err(CallError::Refused { .. }) => return Ok(true),
                result => result.map_err(report_unavailable)?,
            };
        let bytes = const_hex::decode(digits)
            .map_err(|error| report_unavailable(CallError::Unavailable(error.to_string())))?;
        let transaction = ClientTransaction {
            transaction: RawTransaction(bytes.into()),
            is_in_mempool: true,
            is_mined: true,
            ancestors: Vec::new(),
            request_sequence,
        };
        self.retain_transaction(handle, transaction).await
    }

    async fn compute_transaction_hash(&self, digits: &str) -> Result<Hash, CallError> {
        #[derive(serde::Deserialize)]
        struct Decoded {
            txid: NodeHash,
        }
        Ok(self.client.call::<Decoded>("decoderawtransaction", [digits]).await?.txid.0)
    }
}

/// Whether a transaction that the mempool lacks can be mined.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AncestorCheck {
    Pending,
    NotFound,
    Undecided { reason: &'static str },
}

/// Checks the inputs of the transaction `hash` and of its unmined ancestors, one slice per lookup.
async fn check_ancestors(
    node: &MempoolNode,
    handle: &EngineHandle,
    hash: Hash,
) -> Result<AncestorCheck, RpcError> {
    let mut search = AncestorSearch::new(hash);
    for _ in 0..MAX_ANCESTOR_SLICES {
        let list_outputs = move |gadget: &BitcoinGadget, _: &Status| {
            let backend = gadget.get_backend();
            let outputs = backend.list_required_outputs(search)?;
            Ok((outputs, backend.get_tip(), backend.is_reading_displaced_blocks()))
        };
        let (outputs, tip, is_reading) =
            handle.inspect_engine(LookupKind::Point, list_outputs).await?;
        let is_unspent = match &outputs {
            Some(outputs) => {
                let _guard = node.output_check_lock.lock().await;
                node.run_calls(node.check_outputs(outputs, tip))
                    .await
                    .map_err(report_unavailable)?
            }
            None => Some(false),
        };
        match (is_unspent, outputs.and_then(|it| it.remaining_search)) {
            (Some(true), Some(remaining_search)) => search = remaining_search,
            (Some(true), None) => return Ok(AncestorCheck::Pending),
            (Some(false), _) if !is_reading => return Ok(AncestorCheck::NotFound),
            _ => {
                let reason = "the enforcing node's active chain is changing";
                return Ok(AncestorCheck::Undecided { reason });
            }
        }
    }
    Ok(AncestorCheck::Undecided { reason: "it has too many unmined ancestors to check" })
}

/// A transaction that is retained or in a side block is pending, unless a mined one has spent an output
/// that it depends on.
async fn get_transaction(
    node: &MempoolNode,
    handle: &EngineHandle,
    hash: Hash,
) -> Result<TransactionInfo, RpcError> {
    match find_transaction(node, handle, hash, false).await {
        Ok(info) => return Ok(info),
        Err(error) if error.code == ErrorCode::Syncing as i32 => return Err(error),
        Err(_) => {}
    }
    let check = check_ancestors(node, handle, hash).await?;
    // The transaction may have been mined since the first search.
    match (find_transaction(node, handle, hash, check == AncestorCheck::Pending).await, check) {
        (Err(error), AncestorCheck::Undecided { reason })
            if error.code == ErrorCode::NotFound as i32 =>
        {
            let message = format!("transaction {hash} may be pending: {reason}");
            Err(RpcError::new(ErrorCode::Syncing, message))
        }
        (result, _) => result,
    }
}

/// With `is_retained`, an unmined transaction is pending even if the mempool lacks it.
async fn find_transaction(
    node: &MempoolNode,
    handle: &EngineHandle,
    hash: Hash,
    is_retained: bool,
) -> Result<TransactionInfo, RpcError> {
    let create_info = move |status| TransactionInfo {
        transaction_hash: hash,
        status,
        block_hash: None,
        checkpoint_height: None,
        unfinalized_at_height: None,
        halted_chain_id: None,
    };
    let read_position = move |view: &NodeView| {
        Ok((load_position(&*view.snapshot, &hash)?, view.status.checkpoint_height))
    };
    // A transaction moves from the mempool to a block and then to a checkpoint. So a search in the
    // opposite order is complete only if neither the tip nor the checkpoint has changed during it.
    loop {
        let (position, read_height) = handle.read_view(read_position).await?;
        if let Some(position) = position {
            let checkpoint_height = Some(position.checkpoint_height);
            return Ok(TransactionInfo {
                checkpoint_height,
                ..create_info(TransactionStatus::Final)
            });
        }
        let result = node.run_calls(node.find_transaction(hash)).await;
        let (is_pending, node_tip) = result.map_err(report_unavailable)?;
        let find_block = move |gadget: &BitcoinGadget, status: &Status| {
            let unfinalized_at_height = Some(require_current(status)?);
            let block_hash = gadget.get_backend().find_mining_block(&hash)?.map(|it| it.hash);
            let info = match block_hash {
                Some(_) => create_info(TransactionStatus::Mined),
                None if status.checkpoint_height != read_height => return Ok(None),
                None if is_pending || is_retained => create_info(TransactionStatus::Pending),
                None if gadget.get_backend().get_block(&node_tip.hash)?.is_none() => {
                    let message = "the enforcing node has a block that this node has yet to read";
                    return Err(RpcError::new(ErrorCode::Syncing, message).into());
                }
                None => {
                    require_complete_history(status, format_args!("transaction {hash}"))?;
                    let message = format!("transaction {hash} is unknown, or precedes the anchor");
                    return Err(report_absence(status, ErrorCode::NotFound, message));
                }
            };
            Ok(Some(TransactionInfo { block_hash, unfinalized_at_height, ..info }))
        };
        if let Some(info) = handle.inspect_engine(LookupKind::Point, find_block).await? {
            return Ok(info);
        }
    }
}

async fn get_deposit_proof(
    node: Arc<MempoolNode>,
    handle: EngineHandle,
    parameters: GetDepositProof,
) -> Result<DepositProof, RpcError> {
    let hash = parameters.transaction_hash;
    if get_transaction(&node, &handle, hash).await?.status != TransactionStatus::Final {
        let message = format!("transaction {hash} is not final");
        return Err(create_state_error(&handle.get_status().await?, ErrorCode::NotFinal, message));
    }
    // Every later snapshot has a final transaction, so this reads no mempool.
    proofs::get_deposit_proof(handle, parameters).await
}

async fn send_transaction(
    node: Arc<MempoolNode>,
    handle: EngineHandle,
    SendRawTransaction { transaction }: SendRawTransaction,
) -> Result<SentTransaction, RpcError> {
    let digits = transaction.strip_prefix("0x").unwrap_or(&transaction);
    for _ in 0..MAX_SUBMISSION_ATTEMPTS {
        if let Some(transaction_hash) = attempt_submission(&node, &handle, digits).await? {
            return Ok(SentTransaction { transaction_hash });
        }
    }
    let message = "the enforcing node's mempool or tip changed during each submission; send the \
                   same transaction again";
    Err(RpcError::new(ErrorCode::Syncing, message))
}

/// Returns the hash of the transaction `digits`, or `None` if the node's answer may be outdated.
async fn attempt_submission(
    node: &MempoolNode,
    handle: &EngineHandle,
    digits: &str,
) -> Result<Option<Hash>, RpcError> {
    let get_sequence =
        |gadget: &BitcoinGadget, _: &Status| Ok(gadget.get_backend().get_retention_sequence());
    let request_sequence = handle.inspect_engine(LookupKind::Point, get_sequence).await?;
    match node.run_calls(node.submit_transaction(digits)).await {
        Ok((transaction_hash, node_digits, ancestors)) => {
            let bytes = const_hex::decode(node_digits.as_deref().unwrap_or(digits))
                .map_err(|error| RpcError::for_parameter("transaction", error.to_string()))?;
            let transaction = ClientTransaction {
                transaction: RawTransaction(bytes.into()),
                is_in_mempool: node_digits.is_some(),
                is_mined: false,
                ancestors,
                request_sequence,
            };
            Ok(node.retain_transaction(handle, transaction).await?.then_some(transaction_hash))
        }
        Err(CallError::Refused { code: UNDECODABLE_CODE, message, .. }) => {
            Err(RpcError::for_parameter("transaction", format!("not a transaction: {message}")))
        }
        Err(CallError::Refused { code, message, .. }) => {
            let result = node.run_calls(node.compute_transaction_hash(digits)).await;
            let transaction_hash = result.map_err(report_unavailable)?;
            // The node recognizes a mined transaction only while one of its outputs is unspent.
            if code == ALREADY_MINED_CODE
                || find_transaction(node, handle, transaction_hash, false).await.is_ok()
            {
                let result =
                    node.retain_mined_transaction(handle, transaction_hash, request_sequence).await;
                return Ok(result?.then_some(transaction_hash));
            }
            let status = handle.get_status().await?;
            Err(create_state_error(&status, ErrorCode::DeclinedTransaction, message))
        }
        Err(error) => Err(report_unavailable(error)),
    }
}
