//! Decides from final state alone which refusals of a transaction are permanent. Rule R6.

use pawl_api::{ErrorCode, RpcError};
use pawl_chain::{Transaction, ledger::FinalReader};

use crate::{
    engine_handle::{EngineHandle, QueryError, QueryResult},
    freshness::create_state_error,
    recovered_history::{find_position, require_stake_history},
    retention::require_complete_history,
    submission::SubmissionResults,
    view::NodeView,
};

/// Submits `transactions`, and returns one result for each.
pub(crate) async fn submit_transactions(
    handle: &EngineHandle,
    transactions: Vec<Transaction>,
) -> Result<SubmissionResults, RpcError> {
    let results = handle.submit_transactions(&transactions).await?;
    if !results.iter().any(|result| result.as_ref().is_err_and(needs_final_state)) {
        return Ok(results);
    }
    let decide_refusals = move |view: &NodeView| {
        let decide_result =
            |(result, transaction): (Result<(), RpcError>, &Transaction)| match result {
                Err(error) if needs_final_state(&error) => {
                    match decide_refusal(view, transaction, error) {
                        Err(QueryError::Refused(error)) => Ok(Err(error)),
                        result => result.map(Ok),
                    }
                }
                result => Ok(result),
            };
        results.into_iter().zip(&transactions).map(decide_result).collect()
    };
    handle.read_any_view(decide_refusals).await
}

/// A signature for a halted chain is invalid on this one, although its transaction may be final.
fn needs_final_state(error: &RpcError) -> bool {
    error.has_code(ErrorCode::DeclinedTransaction) || error.has_code(ErrorCode::InvalidTransaction)
}

/// Succeeds if `transaction`, which the mempool has refused with `error`, has taken effect.
fn decide_refusal(view: &NodeView, transaction: &Transaction, error: RpcError) -> QueryResult<()> {
    let (hash, body, reader) =
        (transaction.get_hash(), transaction.get_body(), FinalReader::new(view.snapshot.clone()));
    let is_nonce_used =
        body.action.uses_nonce() && body.nonce < reader.get_account(&body.sender)?.nonce;
    let may_be_final = is_nonce_used || !body.action.uses_nonce();
    if may_be_final
        && view.is_trusted
        && (reader.get_position(&hash)?.is_some() || find_position(view, &hash)?.is_some())
    {
        return Ok(());
    }
    if is_nonce_used && !body.action.is_transfer() {
        require_stake_history(view, &hash)?;
    }
    if may_be_final && !error.has_code(ErrorCode::InvalidTransaction) {
        require_complete_history(&view.status, format_args!("transaction {hash}"))?;
    }
    if error.has_code(ErrorCode::InvalidTransaction) && (view.is_trusted || !may_be_final) {
        return Err(error.into());
    }
    let (code, message) = if is_nonce_used {
        let message = format!(
            "transaction cannot take effect: another final transaction has nonce {}",
            body.nonce
        );
        (ErrorCode::InapplicableTransaction, message)
    } else {
        (ErrorCode::DeclinedTransaction, error.message)
    };
    Err(create_state_error(&view.status, code, message).into())
}
