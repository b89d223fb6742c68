//! Binds each method's name and parameters to its implementation.

use std::{
    fmt::Display,
    sync::{Arc, OnceLock},
};

use futures::TryFutureExt;
use pawl_api::{RpcError, SendOutcome, SentTransaction, limits::MAX_SENT_TRANSACTIONS, methods::*};
use pawl_chain::Transaction;
use pawl_engine::Queries;
use serde::de::IgnoredAny;
use serde_json::value::{RawValue, to_raw_value};

use crate::{
    address_format::AddressFormat,
    balances::{HeldStates, get_balances},
    blocks, chain_id_preimage,
    engine_handle::{EngineClient, EngineHandle, LookupKind, QueryResult},
    feed, history, lookups,
    openrpc::{DescribeMethod, create_document, describe_method, describe_subscription},
    proofs, recovered_history,
    refusals::submit_transactions,
    search,
    transport::{Answer, Feed, Registry},
    view::NodeView,
};

/// Fewer transactions are decoded in less time than it takes to wake a worker.
const MIN_WORKER_TRANSACTIONS: usize = 64;

/// Adds the methods that read the built-in chain's blocks, ledger and mempool.
pub(crate) fn register_builtin_methods(builder: &mut RegistryBuilder) {
    builder.add_read(blocks::get_block);
    builder.add_read(blocks::get_headers);
    builder.add_read(blocks::get_dag);
    builder.add_method(proofs::get_deposit_proof);
    builder.add_method(lookups::get_unfinalized_transfers);
    crate::unconfirmed_builtin::register_methods(builder);
    builder.add_method(lookups::get_transaction);
    builder.add_method(search::get_transaction_content);
    builder.add_lookup(LookupKind::Point, lookups::get_account);
    let held_states = HeldStates::default();
    builder.add_method(move |handle, parameters| {
        get_balances(handle, held_states.clone(), parameters)
    });
    builder.add_lookup(LookupKind::Point, lookups::get_stake);
    builder.add_method(send_transaction);
    builder.add_method(send_transactions);
}

/// Returns the methods of every work chain, and those that `register_chain_methods` adds.
pub(crate) fn create_registry(
    client: &Arc<EngineClient>,
    format: AddressFormat,
    register_chain_methods: impl FnOnce(&mut RegistryBuilder),
) -> Registry {
    let mut builder =
        RegistryBuilder { client, registry: Registry::default(), descriptions: Vec::new() };
    builder.add_method(|handle, _: GetStatus| async move { handle.get_status().await });
    builder.add_read(history::get_certificate);
    builder.add_read(history::get_certificates);
    builder.add_encoded_method(feed::get_checkpoints);
    builder.add_method(history::get_receipts);
    builder.add_read(history::get_committee);
    builder.add_read(history::get_stake_table);
    builder.add_method(history::get_conflict);
    builder.add_read(recovered_history::get_recovery);
    builder.add_read(chain_id_preimage::get_chain_id_preimage);
    builder.add_encoded_method(move |handle, parameters| {
        feed::get_deposits(handle, parameters, format)
    });
    builder.add_method(move |handle: EngineHandle, parameters| async move {
        handle.read_view(move |view| search::find_deposits(view, parameters, format)).await
    });
    builder.add_read(proofs::get_history_proof);
    register_chain_methods(&mut builder);
    builder.add_subscription(move |handle, it| feed::open_deposit_feed(handle, it, format));
    builder.add_subscription(feed::open_certificate_feed);
    let RegistryBuilder { mut registry, descriptions, .. } = builder;
    // Concurrent sends share one sync.
    registry.concurrent_method = SendTransaction::NAME;
    registry.missing_method_note = format.0.map(|network| {
        format!(
            "this node runs beside a {network} node and has no accounts, so use that node's wallet \
             in place of `pawl wallet`"
        )
    });
    let descriptions = Arc::new(descriptions);
    let document = Arc::new(OnceLock::<Arc<RawValue>>::new());
    registry.add_method("rpc.discover", &[], move |_, _: IgnoredAny| {
        let render_document =
            || to_raw_value(&create_document(&descriptions)).expect("a Value is valid JSON").into();
        std::future::ready(Ok(Answer::Value(document.get_or_init(render_document).clone())))
    });
    registry
}

pub(crate) struct RegistryBuilder<'a> {
    client: &'a Arc<EngineClient>,
    registry: Registry,
    descriptions: Vec<DescribeMethod>,
}

impl RegistryBuilder<'_> {
    /// Adds a method that a worker thread answers from a snapshot.
    pub fn add_read<M: Method>(&mut self, answer: fn(&NodeView, M) -> QueryResult<M::Output>) {
        self.add_method(move |handle: EngineHandle, parameters: M| async move {
            handle.read_view(move |view| answer(view, parameters)).await
        });
    }

    /// Adds a method that the event loop answers.
    pub fn add_lookup<M: Method>(
        &mut self,
        kind: LookupKind,
        answer: fn(&Queries, M) -> QueryResult<M::Output>,
    ) {
        self.add_method(move |handle: EngineHandle, parameters: M| async move {
            handle.run_lookup(kind, move |queries| answer(queries, parameters)).await
        });
    }

    pub fn add_method<M: Method, F: Future<Output = Result<M::Output, RpcError>> + Send>(
        &mut self,
        answer: impl Fn(EngineHandle, M) -> F + Clone + Send + Sync + 'static,
    ) {
        self.add_encoded_method(move |handle, it| answer(handle, it).map_ok(Answer::Value));
    }

    /// Adds a method that may return its result as JSON.
    fn add_encoded_method<M, F>(
        &mut self,
        answer: impl Fn(EngineHandle, M) -> F + Clone + Send + Sync + 'static,
    ) where
        M: Method,
        F: Future<Output = Result<Answer<M::Output>, RpcError>> + Send,
    {
        let client = self.client.clone();
        self.descriptions.push(describe_method::<M>);
        self.registry.add_method(M::NAME, M::PARAMETER_NAMES, move |caller, parameters| {
            answer(client.create_handle(caller), parameters)
        });
    }

    fn add_subscription<M, S, F>(
        &mut self,
        open_feed: impl Fn(EngineHandle, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Subscription,
        S: Feed<Item = M::Output>,
        F: Future<Output = Result<S, RpcError>> + Send,
    {
        let client = self.client.clone();
        self.descriptions.push(describe_subscription::<M>);
        self.registry.add_subscription(move |caller, parameters| {
            open_feed(client.create_handle(caller), parameters)
        });
    }
}

fn decode_transaction(field: impl Display, text: &str) -> Result<Transaction, RpcError> {
    let bytes = const_hex::decode(text).map_err(|error| {
        RpcError::for_parameter(&field.to_string(), format!("expected hexadecimal: {error}"))
    })?;
    borsh::from_slice(&bytes).map_err(|error| {
        RpcError::for_parameter(&field.to_string(), format!("not a transaction: {error}"))
    })
}

async fn send_transaction(
    handle: EngineHandle,
    parameters: SendTransaction,
) -> Result<SentTransaction, RpcError> {
    let transaction = decode_transaction("transaction", &parameters.transaction)?;
    let transaction_hash = transaction.get_hash();
    submit_transactions(&handle, vec![transaction])
        .await?
        .into_iter()
        .collect::<Result<(), _>>()?;
    Ok(SentTransaction { transaction_hash })
}

async fn send_transactions(
    handle: EngineHandle,
    parameters: SendTransactions,
) -> Result<Vec<SendOutcome>, RpcError> {
    let count = parameters.transactions.len();
    if count > MAX_SENT_TRANSACTIONS {
        let reason = format!("{count} entries exceed the limit of {MAX_SENT_TRANSACTIONS}");
        return Err(RpcError::for_parameter("transactions", reason));
    }
    let decode_transactions = move || {
        (parameters.transactions.iter().enumerate())
            .map(|(index, text)| decode_transaction(format_args!("transactions[{index}]"), text))
            .collect::<Result<Vec<_>, _>>()
    };
    let transactions = match count {
        ..MIN_WORKER_TRANSACTIONS => decode_transactions()?,
        _ => handle.caller.run_job(decode_transactions).await?,
    };
    let results = submit_transactions(&handle, transactions.clone()).await?;
    let create_outcome = |(transaction, result): (&Transaction, Result<(), RpcError>)| {
        SendOutcome { transaction_hash: transaction.get_hash(), error: result.err() }
    };
    Ok(transactions.iter().zip(results).map(create_outcome).collect())
}
