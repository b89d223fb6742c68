//! The methods of a node that runs beside a Bitcoin-family chain.

use std::{io, sync::Arc, time::Duration};

use pawl_api::{limits::*, methods::*, work_chain::*, *};
use pawl_bitcoin::{
    BitcoinBackend, BitcoinGenesis, FinalBlockReader, Network, NodeRole, StakeOutput,
    create_receipts, read_body,
};
use pawl_certificate::{Address, Amount, BitcoinHeader, BlockId, RawHeader};
use pawl_gadget::{CheckpointChain, EngineError, Gadget};
use pawl_store::Store;

use crate::{
    RpcConfig, RpcServer, ServedEngine,
    address_format::AddressFormat,
    bitcoin_content::ContentReader,
    bitcoin_transactions::{
        TransactionMethods, forget_transaction, get_deposit_proof, get_transaction,
        send_transaction,
    },
    blocks::DEFAULT_DAG_HEIGHTS,
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    freshness::require_current,
    history::{report_absence, report_corruption, resolve_limit},
    methods::RegistryBuilder,
    view::NodeView,
};

/// Bound a search for unfinalized transfers.
const MAX_SEARCHED_BLOCKS: usize = 2000;
const MAX_SEARCHED_BYTES: usize = 16 << 20;

pub(crate) type BitcoinGadget = Gadget<BitcoinBackend>;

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
        self.get_refused_forks().to_vec()
    }
}

impl RpcServer<BitcoinGadget> {
    /// Binds the port. `store` is that of the gadget.
    pub async fn start_beside_node(
        config: &RpcConfig,
        store: Arc<dyn Store>,
        genesis: &BitcoinGenesis,
        transaction_methods: TransactionMethods,
    ) -> io::Result<Self> {
        let (network, anchor) = (genesis.work_chain, genesis.anchor);
        let format = AddressFormat(Some(network));
        let node = Arc::new(transaction_methods);
        let register_methods = move |builder: &mut RegistryBuilder| {
            add_lookup(builder, LookupKind::Point, move |gadget, status, _: GetWorkChain| {
                describe_work_chain(gadget, status, network, anchor)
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
            crate::unconfirmed_bitcoin::register_methods(builder, &node);
            add_node_method(builder, &node, |node, handle, it: GetTransaction| async move {
                get_transaction(&node, &handle, it.transaction_hash).await
            });
            let reader = Arc::new(ContentReader::new(node.clone(), network));
            builder.add_method(move |handle, it| reader.clone().get_content(handle, it));
            add_node_method(builder, &node, get_deposit_proof);
            add_node_method(builder, &node, send_transaction);
            add_node_method(builder, &node, forget_transaction);
            add_lookup(builder, LookupKind::Scan, |gadget, _, GetOutbox { after, limit }| {
                Ok(gadget.get_backend().list_outbox(after, resolve_limit(limit, MAX_PAGE_SIZE)?))
            });
        };
        Self::start_with_methods(config, store, format, register_methods).await
    }
}

pub(crate) fn add_lookup<M: Method>(
    builder: &mut RegistryBuilder,
    kind: LookupKind,
    answer: impl Fn(&BitcoinGadget, &Status, M) -> QueryResult<M::Output> + Copy + Send + Sync + 'static,
) {
    builder.add_method(move |handle: EngineHandle, parameters: M| async move {
        handle.inspect_engine(kind, move |gadget, status| answer(gadget, status, parameters)).await
    });
}

pub(crate) fn add_node_method<M: Method, F: Future<Output = Result<M::Output, RpcError>> + Send>(
    builder: &mut RegistryBuilder,
    node: &Arc<TransactionMethods>,
    answer: impl Fn(Arc<TransactionMethods>, EngineHandle, M) -> F + Copy + Send + Sync + 'static,
) {
    let node = node.clone();
    builder.add_method(move |handle, parameters| answer(node.clone(), handle, parameters));
}

fn describe_work_chain(
    gadget: &BitcoinGadget,
    status: &Status,
    network: Network,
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
        network: network.to_string(),
        profile_hash: network.compute_profile_hash(),
        unit: network.get_profile().unit.clone(),
        has_mweb: network.get_profile().has_mweb,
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
        stake_shortfall: (election.get_pending_stake())
            .map_or(Amount(0), |table| gadget.get_backend().compute_stake_shortfall(table)),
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
