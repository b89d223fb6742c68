//! The methods of a server, by name.

use std::collections::HashMap;

use futures::{FutureExt, future::BoxFuture};
use pawl_api::{RpcError, methods::Subscription};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Answer, Caller, Feed,
    budget::ChargedBuffer,
    message::{ProtocolError, RequestId, Response, parse_parameters},
    subscriptions::Subscriber,
};

/// Opens a subscription, and returns the future that sends its notifications.
pub(super) type Subscribe = Box<
    dyn FnOnce(Caller, Subscriber) -> BoxFuture<'static, Result<BoxFuture<'static, ()>, RpcError>>
        + Send,
>;
type Call = Box<dyn FnOnce(Caller, RequestId) -> BoxFuture<'static, ChargedBuffer> + Send>;
type Parser = Box<dyn Fn(&str) -> Result<Operation, RpcError> + Send + Sync>;

/// A method with its parsed parameters.
pub(super) enum Operation {
    Call(Call),
    /// With the size of its parameters.
    Subscribe((Subscribe, usize)),
    Unsubscribe {
        method: &'static str,
        subscription: u64,
    },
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
        F: Future<Output = Result<Answer<T>, RpcError>> + Send,
    {
        self.add_parser(name, move |text| {
            let (parameters, answer) = (parse_parameters(text, parameter_names)?, answer.clone());
            let call = async move |caller: Caller, id| {
                let result = caller.wait_for_result(answer(caller.clone(), parameters)).await;
                caller.encode_answer(result, |result| Response::new(id, result)).await
            };
            Ok(Operation::Call(Box::new(|caller, id| call(caller, id).boxed())))
        });
    }

    pub fn add_subscription<M, S, F>(
        &mut self,
        open_feed: impl Fn(Caller, M) -> F + Clone + Send + Sync + 'static,
    ) where
        M: Subscription,
        S: Feed<Item = M::Output>,
        F: Future<Output = Result<S, RpcError>> + Send,
    {
        self.add_parser(M::NAME, move |text| {
            let (parameters, open_feed) =
                (parse_parameters(text, M::PARAMETER_NAMES)?, open_feed.clone());
            let subscribe = async move |caller: Caller, subscriber: Subscriber| {
                let feed = caller.wait_for_result(open_feed(caller.clone(), parameters)).await?;
                Ok(subscriber.send_items(feed).boxed())
            };
            let subscribe: Subscribe = Box::new(|caller, it| subscribe(caller, it).boxed());
            Ok(Operation::Subscribe((subscribe, text.len())))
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
