//! The methods of a server, by name.

use std::collections::HashMap;

use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use pawl_api::{RpcError, methods::Subscription};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Caller,
    budget::ChargedBuffer,
    message::{Notification, ProtocolError, RequestId, Response, parse_parameters},
};

pub(super) type Notifications = BoxStream<'static, ChargedBuffer>;
/// Takes the id of the new subscription.
pub(super) type Subscribe =
    Box<dyn FnOnce(Caller, u64) -> BoxFuture<'static, Result<Notifications, RpcError>> + Send>;
type Call = Box<dyn FnOnce(Caller, RequestId) -> BoxFuture<'static, ChargedBuffer> + Send>;
type Parser = Box<dyn Fn(&str) -> Result<Operation, RpcError> + Send + Sync>;

/// A method with its parsed parameters.
pub(super) enum Operation {
    Call(Call),
    Subscribe(Subscribe),
    Unsubscribe { method: &'static str, subscription: u64 },
}

#[derive(Default)]
pub(crate) struct Registry {
    parsers: HashMap<&'static str, Parser>,
    /// The calls of a batch run concurrently if all have this method, and otherwise in order.
    pub concurrent_method: &'static str,
    /// Follows the error for a method that does not exist.
    pub missing_method_note: Option<String>,
}

impl Registry {
    pub fn add_method<P, T, F>(
        &mut self,
        name: &'static str,
        parameter_names: &'static [&'static str],
        answer: impl Fn(Caller, P) -> F + Clone + Send + Sync + 'static,
    ) where
        P: DeserializeOwned + Send + 'static,
        T: Serialize + Send + 'static,
        F: Future<Output = Result<T, RpcError>> + Send,
    {
        self.add_parser(name, move |text| {
            let (parameters, answer) = (parse_parameters(text, parameter_names)?, answer.clone());
            let call = async move |caller: Caller, id| {
                let result = caller.wait_for_result(answer(caller.clone(), parameters)).await;
                caller.serialize_message(Response::new(id, result)).await
            };
            Ok(Operation::Call(Box::new(|caller, id| call(caller, id).boxed())))
        });
    }

    /// The stream is polled at the subscriber's pace. It must end after an error.
    pub fn add_subscription<M, S, F>(
        &mut self,
        open_stream: impl Fn(Caller, M) -> F + Clone + Send + Sync + 'static,
    ) where
        M: Subscription,
        S: Stream<Item = Result<M::Output, RpcError>> + Send + 'static,
        F: Future<Output = Result<S, RpcError>> + Send,
    {
        self.add_parser(M::NAME, move |text| {
            let (parameters, open_stream) =
                (parse_parameters(text, M::PARAMETER_NAMES)?, open_stream.clone());
            let subscribe = async move |caller: Caller, id| {
                let items = caller.wait_for_result(open_stream(caller.clone(), parameters)).await?;
                let notifications = stream::unfold(
                    (items.boxed(), caller),
                    move |(mut items, caller)| async move {
                        let item = caller.wait_for_result(items.next()).await?;
                        Some((
                            caller.serialize_message(Notification::new(id, item)).await,
                            (items, caller),
                        ))
                    },
                );
                Ok(notifications.boxed())
            };
            Ok(Operation::Subscribe(Box::new(|caller, id| subscribe(caller, id).boxed())))
        });
        self.add_parser(M::UNSUBSCRIBE_NAME, |text| {
            #[derive(Deserialize)]
            struct Parameters {
                subscription: u64,
            }
            let Parameters { subscription } = parse_parameters(text, &["subscription"])?;
            Ok(Operation::Unsubscribe { method: M::NAME, subscription })
        });
    }

    fn add_parser(
        &mut self,
        name: &'static str,
        parser: impl Fn(&str) -> Result<Operation, RpcError> + Send + Sync + 'static,
    ) {
        assert!(
            self.parsers.insert(name, Box::new(parser)).is_none(),
            "{name} is registered twice"
        );
    }

    pub(super) fn parse_operation(
        &self,
        method: &str,
        parameters: &str,
    ) -> Result<(&'static str, Operation), RpcError> {
        let Some((name, parser)) = self.parsers.get_key_value(method) else {
            let mut error = RpcError::from(ProtocolError::MethodNotFound);
            error.message.extend(self.missing_method_note.iter().flat_map(|note| ["; ", note]));
            return Err(error);
        };
        Ok((name, parser(parameters)?))
    }
}
