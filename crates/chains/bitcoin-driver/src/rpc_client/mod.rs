//! A client for the JSON-RPC 1.0 server of a Bitcoin-family node.

mod command_matcher;
mod open_request;

use std::{
    borrow::Borrow,
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    error::Error,
    fmt,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use base64::prelude::*;
use futures::{StreamExt, stream::BoxStream};
use http::{Request, StatusCode, Uri, header};
use http_body_util::{BodyExt, LengthLimitError, Limited, StreamBody};
use hyper::body::{Body, Bytes, Frame};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use open_request::{OpenRequest, SharedListing};
use pawl_text_file::open_text_file;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tokio::{sync::OwnedSemaphorePermit, time::sleep};
use url::{Position, Url};

use crate::{
    call_budget::{CallBudget, CallPermits},
    connector::QuickAckConnector,
    supervision::Activity,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// `invalidateblock` takes over a minute for 20,000 blocks.
const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// Shorter than the time in which a lost connection is noticed, so that no other one from before the loss is used
/// afterwards.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
/// A request is written in parts of this size, each of which counts as activity.
const UPLOAD_PART_BYTES: usize = 64 << 10;
/// The body with which a node refuses a request that it has not executed.
const FULL_QUEUE_BODY: &[u8] = b"Work queue depth exceeded";
const FULL_QUEUE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_FULL_QUEUE_RETRIES: usize = 32;
/// Holds, in hexadecimal, two of Litecoin's largest blocks (26 MB) or 64 of its largest standard transactions (840 kB).
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// `RPC_IN_WARMUP`: the node is still loading its block index.
const WARMUP_CODE: i32 = -28;

/// Where the user name and password come from, if the URL has none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credentials {
    /// The file that the node rewrites at each start. It is read again after a failed call.
    CookieFile(PathBuf),
    /// A file whose first line is the password of `user`.
    PasswordFile { user: String, path: PathBuf },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The node is down, starting or overloaded. The call may have taken effect.
    #[error("{0}")]
    Unavailable(String),
    /// Only a change of the settings helps.
    #[error("{0}")]
    Misconfigured(String),
    /// The node has answered. A request for fewer items may succeed.
    #[error("the response of {node} exceeds {MAX_RESPONSE_BYTES} bytes")]
    ResponseTooLarge { node: String },
    #[error("{method}: {message} (code {code})")]
    Refused { method: String, code: i32, message: String },
}

#[derive(Serialize)]
struct Call<'a, P> {
    method: &'a str,
    params: P,
    id: usize,
}

#[derive(Deserialize)]
struct Reply {
    result: Option<Box<RawValue>>,
    error: Option<ReplyError>,
}

#[derive(Deserialize)]
struct ReplyError {
    code: i32,
    message: String,
}

/// The replies to a batch, each with its method.
pub(crate) struct BatchReplies<'a> {
    client: &'a RpcClient,
    replies: VecDeque<(&'a str, Reply)>,
}

impl BatchReplies<'_> {
    /// Decodes the next reply. The inner error is the node's refusal of that call alone.
    pub fn take_result<T: DeserializeOwned>(&mut self) -> Result<Result<T, CallError>, CallError> {
        let (method, reply) = self.replies.pop_front().expect("each call has a reply");
        match self.client.decode_reply(method, reply) {
            Err(error) if !matches!(error, CallError::Refused { .. }) => Err(error),
            result => Ok(result),
        }
    }
}

type HttpResult = Result<(StatusCode, Bytes), CallError>;
type RequestBody = StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

/// A call whose connection is lost without notice fails within 15 s, whatever its timeout.
///
/// A call holds a permit of the client's [`CallBudget`] until the node has finished it, also after a timeout or
/// if its future is dropped.
///
/// Clones share their connections and permits. `Display` and `Debug` show only the host and port.
#[derive(Clone)]
pub struct RpcClient {
    uri: Uri,
    authentication: Arc<Authentication>,
    /// The credentials of the last call, unless it failed.
    cached_credentials: Arc<Mutex<Option<Vec<u8>>>>,
    timeout: Duration,
    budget: CallBudget,
    permits: Arc<CallPermits>,
    /// If set, requests use it instead of waiting for one of `budget`.
    reserved_permit: Option<Arc<OwnedSemaphorePermit>>,
    shared_listing: Arc<SharedListing>,
    http: Client<QuickAckConnector, RequestBody>,
}

enum Authentication {
    /// `user:password`, from the URL.
    Inline(Vec<u8>),
    File(Credentials),
}

impl RpcClient {
    /// Takes the user name and password from either `url` or `credentials`. No error quotes `url`.
    pub fn new(url: &str, credentials: Option<Credentials>) -> Result<Self, CallError> {
        let refuse = |reason: &str| CallError::Misconfigured(reason.into());
        let url = Url::parse(url).ok().filter(|url| url.scheme() == "http");
        let url = url.ok_or_else(|| refuse("expected a URL such as http://127.0.0.1:9332"))?;
        let authentication = match (url.password(), credentials) {
            (Some(password), None) => Authentication::Inline(
                percent_decode_str(&format!("{}:{password}", url.username())).collect(),
            ),
            (None, Some(credentials)) => Authentication::File(credentials),
            (Some(_), Some(_)) => {
                return Err(refuse("the URL has a password, so no file may supply another"));
            }
            (None, None) => {
                return Err(refuse(
                    "the node's RPC needs its cookie file, or a user name and password",
                ));
            }
        };
        let uri = format!("http://{}", &url[Position::BeforeHost..Position::AfterPath]);
        let mut connector = HttpConnector::new();
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build(QuickAckConnector(connector));
        Ok(Self {
            uri: uri.parse().map_err(|_| refuse("the URL has an invalid host or path"))?,
            authentication: Arc::new(authentication),
            cached_credentials: Arc::default(),
            timeout: DEFAULT_CALL_TIMEOUT,
            budget: CallBudget::General,
            permits: Arc::new(CallPermits::new()),
            reserved_permit: None,
            shared_listing: Arc::default(),
            http,
        })
    }

    pub fn with_budget(self, budget: CallBudget) -> Self {
        Self { budget, ..self }
    }

    /// Returns a client for one request that must not wait inside pawl. It holds `permit` as any other request does.
    pub(crate) fn with_reserved_permit(self, permit: OwnedSemaphorePermit) -> Self {
        Self { reserved_permit: Some(Arc::new(permit)), ..self }
    }

    /// `timeout` includes the wait for a permit.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns a client for one of several loaded wallets.
    pub fn select_wallet(&self, name: &str) -> Self {
        let uri = format!("{self}/wallet/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
        Self { uri: uri.parse().expect("the name is percent-encoded"), ..self.clone() }
    }

    /// `parameters` serializes to an array or an object, or is `()`.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl Serialize,
    ) -> Result<T, CallError> {
        let (call, methods) =
            (Call { method, params: parameters, id: 0 }, BTreeSet::from([method]));
        let (status, body) = self.post_request(&call, &methods, 1).await?;
        self.decode_reply(method, self.parse_body(status, &body, &methods)?)
    }

    /// Calls `method` once for each item of `parameters`, in order and in one request.
    pub async fn call_batch<T: DeserializeOwned>(
        &self,
        method: &str,
        parameters: impl IntoIterator<Item = impl Serialize>,
    ) -> Result<Vec<Result<T, CallError>>, CallError> {
        let calls = Vec::from_iter(parameters.into_iter().map(|it| (method, it)));
        let mut replies = self.call_methods(calls).await?;
        (0..replies.replies.len()).map(|_| replies.take_result()).collect()
    }

    /// Makes each of `calls`, a method and its parameters, in order and in one request.
    pub(crate) async fn call_methods<'a>(
        &'a self,
        calls: Vec<(&'a str, impl Serialize)>,
    ) -> Result<BatchReplies<'a>, CallError> {
        let calls = calls.into_iter().enumerate();
        let calls = Vec::from_iter(calls.map(|(id, (method, params))| Call { method, params, id }));
        let mut replies: Vec<Reply> = Vec::new();
        if let Some(Call { method, .. }) = calls.first() {
            let methods = calls.iter().map(|call| call.method).collect();
            let (status, body) = self.post_request(&calls, &methods, calls.len()).await?;
            replies = self.parse_body(status, &body, &methods)?;
            if replies.len() != calls.len() {
                let (actual, expected) = (replies.len(), calls.len());
                let reason =
                    format!("{self} gave {actual} replies to {expected} calls of {method}");
                return Err(CallError::Unavailable(reason));
            }
        }
        let replies = calls.iter().map(|call| call.method).zip(replies).collect();
        Ok(BatchReplies { client: self, replies })
    }

    fn read_credentials(&self) -> Result<Vec<u8>, CallError> {
        let read_line = |path: &PathBuf| {
            let text = open_text_file(path).and_then(std::io::read_to_string)?;
            let line = text.lines().next();
            std::io::Result::Ok(line.unwrap_or_default().to_owned())
        };
        match &*self.authentication {
            Authentication::Inline(bytes) => Ok(bytes.clone()),
            Authentication::File(Credentials::PasswordFile { user, path }) => match read_line(path)
            {
                Ok(password) => Ok(format!("{user}:{password}").into()),
                Err(error) => Err(CallError::Misconfigured(format!(
                    "cannot read the password file {}: {error}",
                    path.display()
                ))),
            },
            Authentication::File(Credentials::CookieFile(path)) => {
                read_line(path).map(Vec::from).map_err(|error| {
                    let reason = format!("cannot read the cookie file {}: {error}", path.display());
                    // The node deletes the file when it stops.
                    match error.kind() {
                        std::io::ErrorKind::NotFound => CallError::Unavailable(reason),
                        _ => CallError::Misconfigured(reason),
                    }
                })
            }
        }
    }

    async fn post_request(
        &self,
        body: &impl Serialize,
        methods: &BTreeSet<&str>,
        call_count: usize,
    ) -> HttpResult {
        let body = Bytes::from(serde_json::to_vec(body).expect("parameters have a JSON form"));
        let lock_cache = || self.cached_credentials.lock().expect("no holder panics");
        let cached_credentials = lock_cache().clone();
        let mut credentials = cached_credentials.map_or_else(|| self.read_credentials(), Ok)?;
        loop {
            let result =
                self.deliver_request(body.clone(), &credentials, methods, call_count).await;
            let response = result.inspect_err(|_| *lock_cache() = None)?;
            if response.0 != StatusCode::UNAUTHORIZED {
                *lock_cache() = Some(credentials);
                return Ok(response);
            }
            // A refused request has had no effect, and the node may have restarted with a new cookie.
            if std::mem::replace(&mut credentials, self.read_credentials()?) == credentials {
                return Ok(response);
            }
        }
    }

    /// `body` has `call_count` calls of `methods`.
    async fn deliver_request(
        &self,
        body: Bytes,
        credentials: &[u8],
        methods: &BTreeSet<&str>,
        call_count: usize,
    ) -> HttpResult {
        let send_body =
            || OpenRequest::new(self, credentials, methods, call_count).send_body(body.clone());
        let repeat_request = async {
            for _ in 0..MAX_FULL_QUEUE_RETRIES {
                match send_body().await? {
                    (_, body) if body == FULL_QUEUE_BODY => sleep(FULL_QUEUE_RETRY_DELAY).await,
                    response => return Ok(response),
                }
            }
            send_body().await
        };
        let result = tokio::time::timeout(self.timeout, repeat_request).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error(self.timeout)))
    }

    fn create_timeout_error(&self, timeout: Duration) -> CallError {
        CallError::Unavailable(format!(
            "cannot call {self}: no reply within {timeout:?}; it hangs, is cut off, or has too few -rpcthreads"
        ))
    }

    async fn send_request(
        &self,
        body: Bytes,
        credentials: &[u8],
        activity: &Activity,
        timeout: Duration,
    ) -> HttpResult {
        let (byte_count, upload_activity) = (body.len(), activity.clone());
        let parts =
            futures::stream::iter((0..byte_count).step_by(UPLOAD_PART_BYTES)).map(move |offset| {
                upload_activity.record_transfer();
                Ok(Frame::data(body.slice(offset..byte_count.min(offset + UPLOAD_PART_BYTES))))
            });
        let request = Request::post(&self.uri)
            .header(header::AUTHORIZATION, format!("Basic {}", BASE64_STANDARD.encode(credentials)))
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CONTENT_LENGTH, byte_count)
            .body(StreamBody::new(parts.boxed()))
            .expect("the URI and the headers are valid");
        let create_size_error = || CallError::ResponseTooLarge { node: self.to_string() };
        let convert_error = |error: Box<dyn Error + Send + Sync>| {
            let causes = std::iter::successors(Some(&*error as &dyn Error), |&it| it.source());
            match causes.last().expect("the chain starts with the error") {
                cause if cause.is::<LengthLimitError>() => create_size_error(),
                cause => CallError::Unavailable(format!("cannot call {self}: {cause}")),
            }
        };
        let exchange = async {
            let response = self.http.request(request).await;
            let (head, body) = response.map_err(|error| convert_error(error.into()))?.into_parts();
            if body.size_hint().lower() > MAX_RESPONSE_BYTES as u64 {
                return Err(create_size_error());
            }
            let body = body.map_frame(|frame| {
                activity.record_transfer();
                frame
            });
            let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await;
            Ok((head.status, body.map_err(convert_error)?.to_bytes()))
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error(timeout)))
    }

    fn parse_body<'a, T: Deserialize<'a>>(
        &self,
        status: StatusCode,
        body: &'a [u8],
        methods: &BTreeSet<&str>,
    ) -> Result<T, CallError> {
        serde_json::from_slice(body).map_err(|_| match status {
            StatusCode::UNAUTHORIZED => CallError::Misconfigured(format!(
                "{self} refuses the credentials; check the cookie file, or the user name and password"
            )),
            StatusCode::FORBIDDEN => CallError::Misconfigured(format!(
                "{self} forbids this client to call {}; check the node's -rpcallowip and -rpcwhitelist",
                join_methods(methods)
            )),
            _ if status.is_server_error() => CallError::Unavailable(format!(
                "{self} answered with HTTP status {status}; it is stopping, or has too few -rpcthreads"
            )),
            _ => CallError::Misconfigured(format!(
                "{self} is not the RPC port of a Bitcoin-family node (HTTP status {status})"
            )),
        })
    }

    fn decode_reply<T: DeserializeOwned>(
        &self,
        method: &str,
        reply: Reply,
    ) -> Result<T, CallError> {
        match reply.error {
            Some(ReplyError { code: WARMUP_CODE, message }) => {
                Err(CallError::Unavailable(format!("{self} is starting: {message}")))
            }
            Some(ReplyError { code, message }) => {
                Err(CallError::Refused { method: method.into(), code, message })
            }
            None => serde_json::from_str(reply.result.as_deref().map_or("null", RawValue::get))
                .map_err(|error| {
                    CallError::Misconfigured(format!(
                        "{self} gave an unexpected result for {method}: {error}"
                    ))
                }),
        }
    }
}

fn join_methods(methods: &BTreeSet<impl Borrow<str>>) -> String {
    Vec::from_iter(methods.iter().map(|method| method.borrow())).join(", ")
}

impl fmt::Display for RpcClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "http://{}", self.uri.authority().expect("the URI has a host"))
    }
}

impl fmt::Debug for RpcClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
