//! The methods that one view of the engine answers.

use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::{
    Amount, Certificate, CommitteeRecord, DepositProof, Hash, Header, Receipt, StakeTable,
};
use pawl_chain::{
    Action,
    dag::BlockStatus,
    ledger::{Stake, StateView},
    mempool::TransactionState,
};
use pawl_engine::Queries;
use pawl_store::StoreError;

use crate::{
    engine_handle::{QueryError, QueryResult},
    freshness::{create_state_error, require_current},
};

const DEFAULT_DAG_HEIGHTS: usize = 100;
/// No further epoch joins a result of `pawl_getDag` that has this many blocks.
const MAX_DAG_BLOCKS: usize = 2000;

/// Returns the error `code` for missing data, unless the node cannot tell that it is missing.
pub(crate) fn report_absence(status: &Status, code: ErrorCode, message: String) -> QueryError {
    create_state_error(status, code, message).into()
}

/// Returns the error for final data that the store must hold and does not.
fn report_corruption(subject: String) -> QueryError {
    StoreError::corrupt("the store", format!("{subject} is final but missing")).into()
}

pub(crate) fn resolve_limit(limit: Option<usize>, maximum: usize) -> Result<usize, RpcError> {
    match limit {
        Some(0) => Err(RpcError::for_parameter("limit", "expected at least 1")),
        _ => Ok(limit.unwrap_or(maximum).min(maximum)),
    }
}

fn require_final_height(status: &Status, height: u64) -> QueryResult<()> {
    let newest = status.checkpoint_height;
    if height == 0 {
        let reason = "expected at least 1; checkpoint 0 is genesis and has no certificate";
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if height > newest {
        let message = format!("checkpoint height {height} is not final; the newest is {newest}");
        return Err(report_absence(status, ErrorCode::NotFinal, message));
    }
    Ok(())
}

pub(crate) fn load_certificate(queries: &Queries, height: u64) -> QueryResult<Certificate> {
    require_final_height(&queries.status, height)?;
    let certificate = queries.certificates.get_certificate(height)?;
    certificate.ok_or_else(|| report_corruption(format!("certificate {height}")))
}

pub(crate) fn load_receipts(
    queries: &Queries,
    certificate: &Certificate,
) -> QueryResult<Vec<Receipt>> {
    let height = certificate.checkpoint.height;
    if certificate.checkpoint.receipt_count == 0 {
        return Ok(Vec::new());
    }
    match queries.ledger.scan_receipts(height, 1)?.pop() {
        Some((stored_height, receipts)) if stored_height == height => Ok(receipts),
        _ => Err(report_corruption(format!("the receipt list of checkpoint {height}"))),
    }
}

fn load_block(queries: &Queries, hash: Hash) -> QueryResult<BlockInfo> {
    let status = &queries.status;
    let Some(summary) = queries.dag.get_summary(&hash)? else {
        return Err(report_absence(
            status,
            ErrorCode::NotFound,
            format!("block {hash} is unknown"),
        ));
    };
    Ok(BlockInfo {
        hash,
        header: summary.header,
        is_final: summary.status == BlockStatus::Final,
        is_pivot: summary.is_pivot,
        checkpoint_height: summary.checkpoint_height,
        unfinalized_at_height: (summary.status != BlockStatus::Final)
            .then_some(status.checkpoint_height),
        transaction_count: summary.transaction_count,
    })
}

fn load_pivot_hash(queries: &Queries, height: u64) -> QueryResult<Hash> {
    queries.dag.get_pivot_hash(height)?.ok_or_else(|| {
        let tip_height = queries.status.tip_height;
        let message = format!("pivot height {height} is above the tip at {tip_height}");
        report_absence(&queries.status, ErrorCode::NotFound, message)
    })
}

pub(crate) fn get_block(queries: &Queries, parameters: GetBlock) -> QueryResult<BlockInfo> {
    let status = &queries.status;
    let hash = match parameters.block {
        BlockSelector::Hash(hash) => hash,
        BlockSelector::PivotHeight(height) => load_pivot_hash(queries, height)?,
        BlockSelector::Latest => require_current(status).map(|_| status.tip_hash)?,
        BlockSelector::Finalized => require_current(status).map(|_| status.finalized_hash)?,
    };
    let block = load_block(queries, hash)?;
    if !block.is_final && parameters.allow_stale != Some(true) {
        require_current(status)?;
    }
    Ok(block)
}

pub(crate) fn get_headers(queries: &Queries, parameters: GetHeaders) -> QueryResult<Vec<Header>> {
    let (first, newest) = (parameters.height, queries.status.finalized_height);
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    if first == 0 {
        let reason = "expected at least 1; the genesis block has no header";
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if first > newest {
        let message = format!("pivot height {first} is not final; the newest is {newest}");
        return Err(report_absence(&queries.status, ErrorCode::NotFinal, message));
    }
    let load_header = |height| Ok(load_block(queries, load_pivot_hash(queries, height)?)?.header);
    (first..=newest).take(limit).map(load_header).collect()
}

pub(crate) fn get_dag(queries: &Queries, parameters: GetDag) -> QueryResult<DagView> {
    let limit = resolve_limit(parameters.limit.or(Some(DEFAULT_DAG_HEIGHTS)), MAX_DAG_HEIGHTS)?;
    if parameters.allow_stale != Some(true) {
        require_current(&queries.status)?;
    }
    let Status { tip_height, checkpoint_height, .. } = queries.status;
    let first = parameters.height.unwrap_or((tip_height + 1).saturating_sub(limit as u64));
    let mut blocks = Vec::new();
    for height in (first..=tip_height).take(limit) {
        let pivot = load_pivot_hash(queries, height)?;
        for hash in queries.dag.get_epoch(&pivot)?.unwrap_or_default() {
            blocks.push(load_block(queries, hash)?);
        }
        if blocks.len() >= MAX_DAG_BLOCKS {
            break;
        }
    }
    Ok(DagView { blocks, refused_forks: queries.refused_forks.to_vec(), checkpoint_height })
}

pub(crate) fn get_certificate(
    queries: &Queries,
    parameters: GetCertificate,
) -> QueryResult<Certificate> {
    let status = &queries.status;
    let height = match parameters.height {
        Some(height) => height,
        None => require_current(status).map(|_| status.checkpoint_height.max(1))?,
    };
    load_certificate(queries, height)
}

pub(crate) fn get_certificates(
    queries: &Queries,
    parameters: GetCertificates,
) -> QueryResult<Vec<Certificate>> {
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    require_final_height(&queries.status, parameters.height)?;
    let final_count = (queries.status.checkpoint_height - parameters.height + 1) as usize;
    Ok(queries.certificates.scan_certificates(parameters.height, limit.min(final_count))?)
}

pub(crate) fn get_receipts(
    queries: &Queries,
    parameters: GetReceipts,
) -> QueryResult<Vec<Receipt>> {
    let receipts = load_receipts(queries, &load_certificate(queries, parameters.height)?)?;
    let index = parameters.index.unwrap_or(0) as usize;
    Ok(receipts.into_iter().skip(index).take(MAX_PAGE_RECEIPTS).collect())
}

pub(crate) fn get_committee(
    queries: &Queries,
    parameters: GetCommittee,
) -> QueryResult<CommitteeRecord> {
    let (status, current) = (&queries.status, &queries.election.get_context().committee);
    let height = match parameters.height {
        Some(height) => height,
        None => require_current(status).map(|_| status.checkpoint_height + 1)?,
    };
    if current.covers_height(height) {
        return Ok(current.get_record().clone());
    }
    if height > status.checkpoint_height {
        let message = format!("no final checkpoint names the committee for height {height} yet");
        return Err(report_absence(status, ErrorCode::NotFinal, message));
    }
    match queries.certificates.get_committee(height)? {
        Some(committee) => Ok(committee.get_record().clone()),
        None => Err(report_corruption(format!("the committee for height {height}"))),
    }
}

pub(crate) fn get_stake_table(
    queries: &Queries,
    GetStakeTable { term }: GetStakeTable,
) -> QueryResult<StakeTable> {
    queries.election.get_stake_table(term)?.ok_or_else(|| {
        let message = format!("the stake table for term {term} is not final");
        report_absence(&queries.status, ErrorCode::NotFinal, message)
    })
}

pub(crate) fn get_conflict(
    queries: &Queries,
    _: GetConflict,
) -> QueryResult<Option<ConflictEvidence>> {
    Ok(queries.certificates.get_conflict().cloned().map(|conflict| ConflictEvidence {
        own: conflict.own,
        other: conflict.other,
        committee: conflict.committee,
    }))
}

fn load_transaction_state(queries: &Queries, hash: &Hash) -> QueryResult<TransactionState> {
    let state = queries.mempool.get_transaction_state(queries.ledger, hash)?.ok_or_else(|| {
        let message = format!("transaction {hash} is unknown");
        report_absence(&queries.status, ErrorCode::NotFound, message)
    })?;
    Ok(state)
}

fn get_transaction_status(state: TransactionState) -> TransactionStatus {
    match state {
        TransactionState::Pending => TransactionStatus::Pending,
        TransactionState::Mined { .. } => TransactionStatus::Mined,
        TransactionState::Final { .. } => TransactionStatus::Final,
        TransactionState::Failed => TransactionStatus::Failed,
    }
}

pub(crate) fn get_deposit_proof(
    queries: &Queries,
    GetDepositProof { transaction_hash }: GetDepositProof,
) -> QueryResult<DepositProof> {
    let refuse = |code, reason| {
        let message = format!("transaction {transaction_hash} {reason}");
        Err(report_absence(&queries.status, code, message))
    };
    let (height, index) = match load_transaction_state(queries, &transaction_hash)? {
        TransactionState::Final { checkpoint_height, receipt_index: Some(index) } => {
            (checkpoint_height, index)
        }
        TransactionState::Final { .. } => return refuse(ErrorCode::NotFound, "is not a transfer"),
        TransactionState::Failed => {
            return refuse(ErrorCode::NotFound, "failed and has no receipt");
        }
        _ => return refuse(ErrorCode::NotFinal, "is not final"),
    };
    let certificate = load_certificate(queries, height)?;
    let receipts = load_receipts(queries, &certificate)?;
    DepositProof::create(certificate, &receipts, index)
        .ok_or_else(|| report_corruption(format!("receipt {transaction_hash}")))
}

pub(crate) fn get_transaction(
    queries: &Queries,
    GetTransaction { transaction_hash }: GetTransaction,
) -> QueryResult<TransactionInfo> {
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
        transaction_hash,
        status,
        block_hash,
        checkpoint_height,
        unfinalized_at_height,
    })
}

pub(crate) fn get_unfinalized_transfers(
    queries: &Queries,
    parameters: GetUnfinalizedTransfers,
) -> QueryResult<Vec<UnfinalizedTransfer>> {
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    let unfinalized_at_height = require_current(&queries.status)?;
    let transfers = queries.mempool.get_unfinalized_transfers(
        queries.dag,
        queries.ledger,
        &parameters.address,
        limit,
    )?;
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
    let committee = &queries.election.get_context().committee;
    let member_index = committee.find_member(&stake.public_key);
    let member = member_index.and_then(|index| committee.get_member(index).ok());
    StakeInfo {
        public_key: stake.public_key,
        owner: stake.owner,
        amount: stake.amount,
        seats: member.map_or(0, |member| member.seats),
        is_suspended: stake.suspended_term.is_some(),
        is_forfeited: stake.is_forfeited,
        release_term: queries.ledger.compute_release_term(stake),
        checkpoint_height: queries.status.checkpoint_height,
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
    Ok(stake.map(|stake| describe_stake(queries, &stake)))
}
