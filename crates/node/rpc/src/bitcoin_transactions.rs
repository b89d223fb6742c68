//! The methods for transactions beside a Bitcoin-family chain. The backend decides their answers.

use std::{sync::Arc, time::Duration};

use pawl_api::{
    methods::GetDepositProof,
    work_chain::{ForgetTransaction, SendRawTransaction},
    *,
};
use pawl_bitcoin::{BitcoinBackend, RawTransaction, SubmissionResult, TransactionState};
use pawl_bitcoin_driver::{CallBudget, CallError, NodeHash, RpcClient, get_tip};
use pawl_certificate::{BlockId, DepositProof, Hash};
use pawl_finality::receipt_tables::load_position;
use pawl_gadget::Gadget;
use serde::de::IgnoredAny;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::{
    engine_handle::{EngineHandle, LookupKind, send_request},
    freshness::{create_error, create_state_error, require_current},
    history::report_absence,
    proofs,
    retention::require_complete_history,
    view::NodeView,
};

const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(5);

/// JSON-RPC's "method not found".
const DISABLED_METHOD_CODE: i32 = -32601;

pub enum OutboxChange {
    /// For [`BitcoinBackend::submit_transaction`].
    Submit(RawTransaction),
    /// For [`BitcoinBackend::forget_transaction`].
    Forget(Hash),
}

/// Asks the event loop to change the outbox, and to reply with the backend's result.
pub type TransactionRequest = (OutboxChange, oneshot::Sender<SubmissionResult>);

pub struct TransactionMethods {
    /// Reaches the enforcing node, which holds the mempool.
    client: RpcClient,
    requests: mpsc::Sender<TransactionRequest>,
    allows_forget: bool,
}

impl TransactionMethods {
    pub fn new(
        client: RpcClient,
        requests: mpsc::Sender<TransactionRequest>,
        allows_forget: bool,
    ) -> Self {
        let client = client.with_timeout(NODE_TIMEOUT).with_budget(CallBudget::Lookups);
        Self { client, requests, allows_forget }
    }

    /// Reads the transaction from the block `block_hash`, or else from the mempool.
    pub(crate) async fn read_transaction(
        &self,
        hash: Hash,
        block_hash: Option<Hash>,
    ) -> Result<Option<RawTransaction>, CallError> {
        let parameters = (NodeHash(hash), 0, block_hash.map(NodeHash));
        let digits = self.client.call::<String>("getrawtransaction", parameters).await?;
        Ok(const_hex::decode(digits).ok().map(|it| RawTransaction(it.into())))
    }

    /// Reads each of `hashes` from the mempool, in one request.
    pub(crate) async fn read_transactions(
        &self,
        hashes: Vec<Hash>,
    ) -> Result<Vec<Option<RawTransaction>>, CallError> {
        let parameters = hashes.into_iter().map(|hash| [NodeHash(hash)]);
        let results = self.client.call_batch::<String>("getrawtransaction", parameters).await?;
        let decode_result = |digits: Result<String, _>| {
            Some(RawTransaction(const_hex::decode(digits.ok()?).ok()?.into()))
        };
        Ok(results.into_iter().map(decode_result).collect())
    }

    /// Returns whether the mempool has the transaction, and a tip that is not older than that answer.
    async fn search_mempool(&self, hash: Hash) -> Result<(bool, BlockId), CallError> {
        match self.client.call::<IgnoredAny>("getmempoolentry", [NodeHash(hash)]).await {
            result @ (Ok(_) | Err(CallError::Refused { .. })) => {
                Ok((result.is_ok(), get_tip(&self.client).await?))
            }
            Err(error) => Err(error),
        }
    }
}

/// The result of one search of the backend.
enum Search {
    Found(TransactionInfo),
    /// The checkpoint has changed since the final transactions were searched.
    Outdated,
    NeedsMempool,
}

pub(crate) async fn get_transaction(
    methods: &TransactionMethods,
    handle: &EngineHandle,
    hash: Hash,
) -> Result<TransactionInfo, RpcError> {
    let create_info = move |status| TransactionInfo {
        transaction_hash: hash,
        status,
        block_hash: None,
        checkpoint_height: None,
        unfinalized_at_height: None,
        halted_chain_id: None,
        conflicting_transaction_hash: None,
    };
    let read_position = move |view: &NodeView| {
        Ok((load_position(&*view.snapshot, &hash)?, view.status.checkpoint_height))
    };
    let mut mempool: Option<(bool, BlockId)> = None;
    loop {
        let (position, read_height) = handle.read_view(read_position).await?;
        if let Some(position) = position {
            let checkpoint_height = Some(position.checkpoint_height);
            return Ok(TransactionInfo {
                checkpoint_height,
                ..create_info(TransactionStatus::Final)
            });
        }
        let search_backend = move |gadget: &Gadget<BitcoinBackend>, status: &Status| {
            let backend = gadget.get_backend();
            let mut info = create_info(TransactionStatus::Pending);
            match (backend.find_transaction_state(&hash)?, mempool) {
                (TransactionState::Failed(conflict), _) => {
                    info.status = TransactionStatus::Failed;
                    info.conflicting_transaction_hash = Some(conflict);
                    return Ok(Search::Found(info));
                }
                (TransactionState::Disputed(conflict), _) => {
                    let message = format!(
                        "the final transaction {conflict} conflicts with transaction {hash}, but the border node's \
                         chain may lack that conflict, and can then mine it; see border_state, and do not pay again"
                    );
                    return Err(create_error(status, ErrorCode::UnknownOutcome, message).into());
                }
                (TransactionState::Mined(block_hash), _) => {
                    (info.status, info.block_hash) = (TransactionStatus::Mined, Some(block_hash));
                }
                _ if status.checkpoint_height != read_height => return Ok(Search::Outdated),
                (TransactionState::FinalByKernels { checkpoint_height }, _) => {
                    if checkpoint_height <= read_height {
                        info.status = TransactionStatus::Final;
                        info.checkpoint_height = Some(checkpoint_height);
                        return Ok(Search::Found(info));
                    }
                }
                (TransactionState::Conflicted(conflict), _) => {
                    info.conflicting_transaction_hash = Some(conflict);
                }
                (TransactionState::Pending, _) | (_, Some((true, _))) => {}
                (_, None) => return Ok(Search::NeedsMempool),
                (state, Some((false, tip))) => {
                    if state == TransactionState::Undecided
                        || backend.get_block(&tip.hash)?.is_none()
                    {
                        let message = format!(
                            "transaction {hash} may be in a block that this node has yet to read"
                        );
                        return Err(
                            create_state_error(status, ErrorCode::UnknownOutcome, message).into()
                        );
                    }
                    require_complete_history(status, format_args!("transaction {hash}"))?;
                    let message = format!(
                        "this node has no record of transaction {hash}; it can still be mined, or precedes the anchor"
                    );
                    return Err(report_absence(status, ErrorCode::NotFound, message));
                }
            }
            info.unfinalized_at_height = Some(require_current(status)?);
            Ok(Search::Found(info))
        };
        match handle.inspect_engine(LookupKind::Point, search_backend).await? {
            Search::Found(info) => return Ok(info),
            Search::Outdated => {}
            Search::NeedsMempool => {
                mempool = Some(methods.search_mempool(hash).await.map_err(|error| {
                    tracing::debug!(
                        error = error.to_string(),
                        "a lookup did not reach the enforcing node"
                    );
                    RpcError::new(ErrorCode::Syncing, "the enforcing node does not answer")
                })?);
            }
        }
    }
}

pub(crate) async fn get_deposit_proof(
    methods: Arc<TransactionMethods>,
    handle: EngineHandle,
    parameters: GetDepositProof,
) -> Result<DepositProof, RpcError> {
    let hash = parameters.transaction_hash;
    let TransactionInfo { status, checkpoint_height, .. } =
        get_transaction(&methods, &handle, hash).await?;
    let read_position = move |view: &NodeView| Ok(load_position(&*view.snapshot, &hash)?);
    let (code, message) = match status {
        TransactionStatus::Final if checkpoint_height == Some(0) => {
            (ErrorCode::NotFound, format!("transaction {hash} is final, but precedes the anchor"))
        }
        TransactionStatus::Final if handle.read_view(read_position).await?.is_none() => {
            (ErrorCode::NotFound, format!("transaction {hash} is final only inside MWEB"))
        }
        // Every later snapshot has a final transaction, so this reads no mempool.
        TransactionStatus::Final => return proofs::get_deposit_proof(handle, parameters).await,
        TransactionStatus::Failed => {
            (ErrorCode::NotFound, format!("transaction {hash} has failed"))
        }
        _ => (ErrorCode::NotFinal, format!("transaction {hash} is not final")),
    };
    Err(create_state_error(&handle.get_status().await?, code, message))
}

pub(crate) async fn send_transaction(
    methods: Arc<TransactionMethods>,
    handle: EngineHandle,
    SendRawTransaction { transaction }: SendRawTransaction,
) -> Result<SentTransaction, RpcError> {
    let bytes = const_hex::decode(transaction).map_err(|error| {
        RpcError::for_parameter("transaction", format!("not a transaction: {error}"))
    })?;
    let request = send_request(&methods.requests, |reply| {
        (OutboxChange::Submit(RawTransaction(bytes.into())), reply)
    });
    let result = match timeout(NODE_TIMEOUT, request).await {
        Ok(Ok(result)) => result,
        // The event loop may have passed the transaction to the enforcing node before it ended.
        Ok(Err(_)) => SubmissionResult::Unknown("the node is stopping"),
        Err(_) => SubmissionResult::Unknown("the enforcing node or the disk is slow"),
    };
    Err(match result {
        SubmissionResult::Acknowledged(transaction_hash) => {
            return Ok(SentTransaction { transaction_hash });
        }
        SubmissionResult::Forgotten => unreachable!("the request is a submission"),
        SubmissionResult::Undecodable => {
            RpcError::for_parameter("transaction", "not a transaction in the chain's serialization")
        }
        SubmissionResult::Failed(conflict) => {
            let message =
                format!("the transaction has failed, because transaction {conflict} is final");
            create_error(&handle.get_status().await?, ErrorCode::InapplicableTransaction, message)
        }
        SubmissionResult::Refused(reason) => {
            create_state_error(&handle.get_status().await?, ErrorCode::DeclinedTransaction, reason)
        }
        SubmissionResult::Overloaded => RpcError::for_overload(
            "the outbox or its queue is full; send the same transaction again later, or to another node",
            OVERLOAD_RETRY_DELAY,
        ),
        SubmissionResult::NodeUnavailable => RpcError::new(
            ErrorCode::Syncing,
            "the enforcing node does not answer, or is catching up",
        ),
        SubmissionResult::Unknown(reason) => RpcError::new(
            ErrorCode::UnknownOutcome,
            format!("the transaction may take effect: {reason}; send the same transaction again"),
        ),
    })
}

pub(crate) async fn forget_transaction(
    methods: Arc<TransactionMethods>,
    _: EngineHandle,
    ForgetTransaction { transaction_hash }: ForgetTransaction,
) -> Result<(), RpcError> {
    if !methods.allows_forget {
        let message =
            "pawl_forgetTransaction needs work_chain.allow_forget_transaction = true".into();
        return Err(RpcError { code: DISABLED_METHOD_CODE, message, data: None });
    }
    send_request(&methods.requests, |reply| (OutboxChange::Forget(transaction_hash), reply))
        .await
        .map(drop)
}
