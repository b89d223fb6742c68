//! Binds each method's name and parameters to its implementation.

use std::sync::{Arc, OnceLock};

use jsonrpsee::{
    Extensions, Methods, RpcModule,
    core::SubscriptionResult,
    server::PendingSubscriptionSink,
    types::{ErrorObjectOwned, Params},
};
use pawl_api::{
    ErrorCode, RpcError, SendOutcome, SentTransaction, limits::MAX_SENT_TRANSACTIONS, methods::*,
};
use pawl_chain::Transaction;
use pawl_engine::Queries;
use serde_json::value::to_raw_value;

use crate::{
    answers,
    budget::Meter,
    engine_handle::{EngineHandle, QueryResult},
    feed,
    openrpc::{DescribeMethod, create_document, describe_method, describe_subscription},
};

const UNIQUE_NAMES: &str = "each method is registered once";

pub(crate) fn create_methods(handle: Arc<EngineHandle>) -> Methods {
    let mut registry = Registry { module: RpcModule::from_arc(handle), descriptions: Vec::new() };
    registry.add_method(|handle, _: GetStatus| async move { handle.get_status().await });
    registry.add_query(answers::get_block);
    registry.add_query(answers::get_headers);
    registry.add_query(answers::get_dag);
    registry.add_query(answers::get_certificate);
    registry.add_query(answers::get_certificates);
    registry.add_method(feed::get_checkpoints);
    registry.add_query(answers::get_receipts);
    registry.add_query(answers::get_committee);
    registry.add_query(answers::get_stake_table);
    registry.add_method(|handle, parameters| async move {
        handle.run_unchecked_query(|queries| answers::get_conflict(queries, parameters)).await
    });
    registry.add_method(feed::get_deposits);
    registry.add_query(answers::get_deposit_proof);
    registry.add_query(answers::get_unfinalized_transfers);
    registry.add_query(answers::get_transaction);
    registry.add_query(answers::get_account);
    registry.add_query(answers::get_stake);
    registry.add_method(send_transaction);
    registry.add_method(send_transactions);
    registry.add_subscription(feed::send_deposits);
    registry.add_subscription(feed::send_certificates);
    let Registry { mut module, descriptions } = registry;
    let document = OnceLock::new();
    let render_document =
        move || to_raw_value(&create_document(&descriptions)).expect("a Value is valid JSON");
    module
        .register_method("rpc.discover", move |_, _, _| {
            Ok::<_, ErrorObjectOwned>(document.get_or_init(&render_document).clone())
        })
        .expect(UNIQUE_NAMES);
    module.into()
}

struct Registry {
    module: RpcModule<EngineHandle>,
    descriptions: Vec<DescribeMethod>,
}

impl Registry {
    /// Adds a method that takes one turn of the event loop.
    fn add_query<M: Method>(&mut self, answer: fn(&Queries, M) -> QueryResult<M::Output>) {
        self.add_method(move |handle: Arc<EngineHandle>, parameters: M| async move {
            handle.run_query(move |queries| answer(queries, parameters)).await
        });
    }

    fn add_method<M: Method, F: Future<Output = Result<M::Output, RpcError>> + Send>(
        &mut self,
        answer: impl Fn(Arc<EngineHandle>, M) -> F + Copy + Send + Sync + 'static,
    ) {
        let callback = move |parameters: Params<'static>, handle, _| async move {
            let parameters = parse_parameters(&parameters).map_err(convert_error)?;
            answer(handle, parameters).await.map_err(convert_error)
        };
        self.descriptions.push(describe_method::<M>);
        self.module.register_async_method(M::NAME, callback).expect(UNIQUE_NAMES);
    }

    fn add_subscription<M: Subscription, F: Future<Output = SubscriptionResult> + Send>(
        &mut self,
        run: impl Fn(Arc<EngineHandle>, M, PendingSubscriptionSink, Meter) -> F
        + Copy
        + Send
        + Sync
        + 'static,
    ) {
        let callback = move |parameters: Params<'static>,
                             pending,
                             handle,
                             extensions: Extensions| async move {
            let meter = extensions.get::<Meter>().ok_or("the connection has no meter")?.clone();
            match parse_parameters(&parameters) {
                Ok(parameters) => run(handle, parameters, pending, meter).await,
                Err(error) => reject_subscription(pending, error).await,
            }
        };
        self.descriptions.push(describe_subscription::<M>);
        self.module
            .register_subscription(M::NAME, NOTIFICATION_NAME, M::UNSUBSCRIBE_NAME, callback)
            .expect(UNIQUE_NAMES);
    }
}

pub(crate) async fn reject_subscription(
    pending: PendingSubscriptionSink,
    error: RpcError,
) -> SubscriptionResult {
    pending.reject(convert_error(error)).await;
    Ok(())
}

fn convert_error(error: RpcError) -> ErrorObjectOwned {
    ErrorObjectOwned::owned(error.code, error.message, error.data)
}

fn parse_parameters<M: Method>(parameters: &Params) -> Result<M, RpcError> {
    let text = match parameters.as_str() {
        Some(text) if text.starts_with('{') => text,
        _ if parameters.parse::<Option<[(); 0]>>().is_ok() => "{}",
        _ => {
            let message = "`params` must be an object: parameters are passed by name";
            return Err(RpcError::new(ErrorCode::InvalidParams, message));
        }
    };
    let mut deserializer = serde_json::Deserializer::from_str(text);
    serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        let path = error.path().to_string();
        RpcError::for_parameter(if path == "." { "params" } else { &path }, error.inner())
    })
}

fn decode_transaction(field: &str, text: &str) -> Result<Transaction, RpcError> {
    let bytes = const_hex::decode(text).map_err(|error| {
        RpcError::for_parameter(field, format!("expected hexadecimal: {error}"))
    })?;
    borsh::from_slice(&bytes)
        .map_err(|error| RpcError::for_parameter(field, format!("not a transaction: {error}")))
}

async fn send_transaction(
    handle: Arc<EngineHandle>,
    parameters: SendTransaction,
) -> Result<SentTransaction, RpcError> {
    let transaction = decode_transaction("transaction", &parameters.transaction)?;
    let transaction_hash = transaction.get_hash();
    handle.submit_transactions(vec![transaction]).await?.into_iter().collect::<Result<(), _>>()?;
    Ok(SentTransaction { transaction_hash })
}

async fn send_transactions(
    handle: Arc<EngineHandle>,
    parameters: SendTransactions,
) -> Result<Vec<SendOutcome>, RpcError> {
    let count = parameters.transactions.len();
    if count > MAX_SENT_TRANSACTIONS {
        let reason = format!("{count} entries exceed the limit of {MAX_SENT_TRANSACTIONS}");
        return Err(RpcError::for_parameter("transactions", reason));
    }
    let transactions = (parameters.transactions.iter().enumerate())
        .map(|(index, text)| decode_transaction(&format!("transactions[{index}]"), text))
        .collect::<Result<Vec<_>, _>>()?;
    let results = handle.submit_transactions(transactions.clone()).await?;
    let create_outcome = |(transaction, result): (&Transaction, Result<(), RpcError>)| {
        SendOutcome { transaction_hash: transaction.get_hash(), error: result.err() }
    };
    Ok(transactions.iter().zip(results).map(create_outcome).collect())
}
