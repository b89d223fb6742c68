//! The methods that need the built-in chain's mempool or latest state. They run on the event loop.

use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::{Amount, Hash, ProtocolVersion};
use pawl_chain::{
    Action,
    dag::DagReader,
    ledger::{Stake, StateView},
    mempool::{TransactionState, TransferSearch},
};
use pawl_engine::Queries;

use crate::{
    address_format::AddressFormat,
    engine_handle::{EngineHandle, LookupKind, QueryResult},
    freshness::require_current,
    history::{report_absence, resolve_limit},
    recovered_history,
    retention::{report_unknown, require_complete_history},
};

pub(crate) fn load_transaction_state(
    queries: &Queries,
    hash: &Hash,
) -> QueryResult<TransactionState> {
    let describe_transaction = || format!("transaction {hash}");
    let state = queries.mempool.get_transaction_state(queries.ledger, hash)?;
    let state = state.ok_or_else(|| report_unknown(&queries.status, describe_transaction()))?;
    // A transaction counts as failed if its nonce is used and the index lacks it.
    if matches!(state, TransactionState::Failed) {
        require_complete_history(&queries.status, describe_transaction())?;
    }
    Ok(state)
}

/// Returns whether `error` can mean that the current chain does not know a transaction.
pub(crate) fn is_absence(error: &RpcError) -> bool {
    [ErrorCode::NotFound, ErrorCode::Syncing, ErrorCode::Pruned]
        .into_iter()
        .any(|code| error.has_code(code))
}

fn get_transaction_status(state: TransactionState) -> TransactionStatus {
    match state {
        TransactionState::Pending => TransactionStatus::Pending,
        TransactionState::Mined { .. } => TransactionStatus::Mined,
        TransactionState::Final { .. } => TransactionStatus::Final,
        TransactionState::Failed => TransactionStatus::Failed,
    }
}

pub(crate) fn require_final_transaction(queries: &Queries, hash: &Hash) -> QueryResult<()> {
    let (code, reason) = match load_transaction_state(queries, hash)? {
        TransactionState::Final { .. } => return Ok(()),
        TransactionState::Failed => (ErrorCode::NotFound, "failed and has no receipt"),
        _ => (ErrorCode::NotFinal, "is not final"),
    };
    Err(report_absence(&queries.status, code, format!("transaction {hash} {reason}")))
}

pub(crate) async fn get_transaction(
    handle: EngineHandle,
    GetTransaction { transaction_hash: hash }: GetTransaction,
) -> Result<TransactionInfo, RpcError> {
    match handle
        .run_lookup(LookupKind::Point, move |queries| describe_transaction(queries, hash))
        .await
    {
        Err(error) if is_absence(&error) => {
            handle
                .read_view(move |view| recovered_history::get_transaction(view, hash, error))
                .await
        }
        result => result,
    }
}

fn describe_transaction(queries: &Queries, transaction_hash: Hash) -> QueryResult<TransactionInfo> {
    let state = load_transaction_state(queries, &transaction_hash)?;
    let (block_hash, checkpoint_height) = match state {
        TransactionState::Mined { block_hash } => (Some(block_hash), None),
        TransactionState::Final { checkpoint_height, .. } => (None, Some(checkpoint_height)),
        _ => (None, None),
    };
    let status = get_transaction_status(state);
    let is_unfinalized = matches!(status, TransactionStatus::Pending | TransactionStatus::Mined);
    let unfinalized_at_height =
        is_unfinalized.then(|| require_current(&queries.status)).transpose()?;
    Ok(TransactionInfo {
        conflicting_transaction_hash: None,
        transaction_hash,
        status,
        block_hash,
        checkpoint_height,
        unfinalized_at_height,
        halted_chain_id: None,
    })
}

pub(crate) async fn get_unfinalized_transfers(
    handle: EngineHandle,
    parameters: GetUnfinalizedTransfers,
) -> Result<Vec<UnfinalizedTransfer>, RpcError> {
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    let address = AddressFormat::BUILT_IN.parse_address("address", &parameters.address)?;
    let start_search = move |queries: &Queries| {
        require_current(&queries.status)?;
        Ok(TransferSearch::new(queries.mempool, queries.ledger, address)?)
    };
    let search = handle.run_lookup(LookupKind::Scan, start_search).await?;
    if search.is_empty() {
        return Ok(Vec::new());
    }
    let search =
        handle.read_view(|view| Ok(search.read_bodies(&DagReader(&*view.snapshot))?)).await?;
    handle
        .run_lookup(LookupKind::Scan, move |queries| describe_transfers(queries, search, limit))
        .await
}

fn describe_transfers(
    queries: &Queries,
    search: TransferSearch,
    limit: usize,
) -> QueryResult<Vec<UnfinalizedTransfer>> {
    let unfinalized_at_height = require_current(&queries.status)?;
    let transfers = search.list_transfers(queries.mempool, queries.ledger, limit)?;
    let transfers = transfers.into_iter().filter_map(|(state, transaction)| {
        let Action::Transfer { recipient, amount, memo } = &transaction.get_body().action else {
            return None;
        };
        Some(UnfinalizedTransfer {
            transaction_hash: transaction.get_hash(),
            status: get_transaction_status(state),
            recipient: *recipient,
            unconfirmed_amount: *amount,
            memo: memo.clone(),
            unfinalized_at_height,
        })
    });
    Ok(transfers.collect())
}

fn select_state(queries: &Queries, block: Option<StateSelector>) -> QueryResult<StateView> {
    require_current(&queries.status)?;
    Ok(if block == Some(StateSelector::Latest) { StateView::Latest } else { StateView::Final })
}

fn describe_stake(queries: &Queries, stake: &Stake) -> StakeInfo {
    let context = queries.election.get_context();
    let (committee, release_term) =
        (&context.committee, queries.ledger.compute_release_term(stake));
    let member_index = committee.find_member(&stake.public_key);
    let member = member_index.and_then(|index| committee.get_member(index).ok());
    let table_without_key = (queries.election.get_pending_stake()).filter(|table| {
        ProtocolVersion(context.get_version()).has_new_key_minimum()
            && !table.contains_key(&stake.public_key)
    });
    StakeInfo {
        public_key: stake.public_key,
        owner: stake.owner,
        amount: stake.amount,
        seats: member.map_or(0, |member| member.seats),
        is_suspended: stake.suspended_term.is_some(),
        is_forfeited: stake.is_forfeited,
        release_term,
        release_time_ms: release_term.and(stake.compute_release_time_ms(context)),
        minimum_first_amount: table_without_key
            .map(|table| table.compute_seat_share(context.parameters.seat_count)),
        checkpoint_height: None,
    }
}

pub(crate) fn get_account(queries: &Queries, parameters: GetAccount) -> QueryResult<AccountInfo> {
    let (address, view) = (&parameters.address, select_state(queries, parameters.block)?);
    let account = queries.ledger.get_account(address, view)?;
    let stakes = queries.ledger.get_stakes_of(address, view)?;
    let held_stakes = stakes.iter().filter(|stake| !stake.is_forfeited);
    Ok(AccountInfo {
        balance: account.balance,
        nonce: account.nonce,
        next_nonce: queries.mempool.get_next_nonce(queries.ledger, address)?,
        stake: Amount(held_stakes.map(|stake| stake.amount.0).sum()),
        stakes: stakes.iter().map(|stake| describe_stake(queries, stake)).collect(),
        checkpoint_height: queries.status.checkpoint_height,
    })
}

pub(crate) fn get_stake(queries: &Queries, parameters: GetStake) -> QueryResult<Option<StakeInfo>> {
    let view = select_state(queries, parameters.block)?;
    let stake = queries.ledger.get_stake(&parameters.public_key, view)?;
    let checkpoint_height = Some(queries.status.checkpoint_height);
    Ok(stake.map(|stake| StakeInfo { checkpoint_height, ..describe_stake(queries, &stake) }))
}
