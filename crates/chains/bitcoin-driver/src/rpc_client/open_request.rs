//! Follows one request until the node has finished it, also if its caller has stopped waiting (rule B23).

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Instant};

use http::StatusCode;
use hyper::body::Bytes;
use serde::Deserialize;
use tokio::{
    sync::{Mutex, oneshot},
    time::sleep,
};

use super::{
    CallError, DEFAULT_CALL_TIMEOUT, HttpResult, RpcClient,
    command_matcher::{ActiveCommand, CommandMatcher},
    join_methods,
};
use crate::supervision::{
    Activity, CHECK_INTERVAL, HEARTBEAT_TIMEOUT, is_node_locked, supervise_connection,
};

/// One result of `getrpcinfo`.
#[derive(Clone)]
struct CommandListing {
    start_time: Instant,
    end_time: Instant,
    /// `None` if the node is alive and does not tell: its work queue is full, or its whitelist lacks the method.
    commands: Result<Option<Vec<ActiveCommand>>, CallError>,
}

/// A client has one `getrpcinfo` open at a time, whose result all waiting requests share.
#[derive(Default)]
pub(super) struct SharedListing(Mutex<Option<CommandListing>>);

pub(super) struct OpenRequest {
    client: RpcClient,
    credentials: Vec<u8>,
    methods: BTreeSet<String>,
    call_count: usize,
    start_time: Instant,
}

impl OpenRequest {
    /// The request has `call_count` calls of `methods`.
    pub fn new(
        client: &RpcClient,
        credentials: &[u8],
        methods: &BTreeSet<&str>,
        call_count: usize,
    ) -> Self {
        Self {
            client: client.clone(),
            credentials: credentials.to_vec(),
            methods: methods.iter().map(|method| method.to_string()).collect(),
            call_count,
            start_time: Instant::now(),
        }
    }

    /// Waits for a permit, and sends `body` in a task that owns the permit. Dropping the future does not end that task.
    pub async fn send_body(mut self, body: Bytes) -> HttpResult {
        let acquisition = async {
            match self.client.reserved_permit.clone() {
                Some(permit) => permit,
                None => Arc::new(self.client.permits.acquire_permit(self.client.budget).await),
            }
        };
        let is_node_alive = || async { self.list_commands().await.commands.map(|_| true) };
        let permit = supervise_connection(acquisition, &Activity::default(), is_node_alive).await?;
        let (reply, receiver) = oneshot::channel();
        self.start_time = Instant::now();
        tokio::spawn(async move {
            self.run_exchange(body, reply).await;
            drop(permit);
        });
        receiver.await.unwrap_or_else(|_| Err(CallError::Unavailable("pawl is stopping".into())))
    }

    /// Sends the result to `reply` as soon as it is known, and returns once the node no longer executes the request.
    async fn run_exchange(&self, body: Bytes, reply: oneshot::Sender<HttpResult>) {
        let (client, activity) = (&self.client, Activity::default());
        // A node that does not tell what it executes must not keep the permit of a lost request for good.
        let max_duration = client.timeout.max(DEFAULT_CALL_TIMEOUT);
        let mut exchange =
            pin!(client.send_request(body, &self.credentials, &activity, max_duration));
        let matcher = CommandMatcher::new(self.methods.clone(), self.call_count, self.start_time);
        let matcher = Mutex::new(matcher);
        let is_node_busy = || async { Ok(self.is_executing(&matcher).await? != Some(false)) };
        match supervise_connection(&mut exchange, &activity, is_node_busy).await {
            Ok(Some(result)) => {
                // A proxy can end the connection while the node continues.
                let is_interrupted = matches!(
                    result,
                    Err(CallError::Unavailable(_))
                        | Ok((StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT, _))
                );
                drop(reply.send(result));
                matcher.lock().await.record_interruption(Instant::now());
                while is_interrupted
                    && self.start_time.elapsed() < max_duration
                    && self.is_executing(&matcher).await == Ok(Some(true))
                {
                    sleep(CHECK_INTERVAL).await;
                }
            }
            Ok(None) => drop(reply.send(Err(CallError::Unavailable(format!(
                "cannot call {client}: the connection is lost, since the node neither answers nor executes {}",
                join_methods(&self.methods)
            ))))),
            Err(error) => {
                drop(reply.send(Err(error)));
                let wait_for_loss = async {
                    while self.is_executing(&matcher).await != Ok(Some(false)) {
                        sleep(CHECK_INTERVAL).await;
                    }
                };
                tokio::select! {
                    _ = exchange => {}
                    () = wait_for_loss => {}
                }
            }
        }
    }

    /// Returns whether the node executes a command that can belong to this request, or `None` if it does not tell.
    async fn is_executing(
        &self,
        matcher: &Mutex<CommandMatcher>,
    ) -> Result<Option<bool>, CallError> {
        let listing = self.list_commands().await;
        let Some(commands) = listing.commands? else { return Ok(None) };
        let command =
            matcher.lock().await.match_command(&commands, listing.start_time, listing.end_time);
        Ok(match command {
            // It may be a pool's long poll, which lasts for minutes. A template is built under the lock.
            Some(command) if command.method == "getblocktemplate" => {
                Some(is_node_locked(&self.client).await?)
            }
            None if listing.start_time < self.start_time => None,
            command => Some(command.is_some()),
        })
    }

    async fn list_commands(&self) -> CommandListing {
        #[derive(Deserialize)]
        struct RpcInfo {
            active_commands: Vec<ActiveCommand>,
        }
        let (client, request_time) = (&self.client, Instant::now());
        let mut shared_listing = client.shared_listing.0.lock().await;
        if let Some(listing) = shared_listing.as_ref().filter(|it| it.end_time > request_time) {
            return listing.clone();
        }
        let body = Bytes::from_static(br#"{"method":"getrpcinfo","params":null,"id":0}"#);
        let (start_time, activity) = (Instant::now(), Activity::default());
        let result = client.send_request(body, &self.credentials, &activity, HEARTBEAT_TIMEOUT);
        let commands = result.await.map(|(status, body)| {
            match serde_json::from_slice(&body).map(|it| client.decode_reply("getrpcinfo", it)) {
                Ok(Ok(RpcInfo { active_commands })) => Some(active_commands),
                // The node has restarted: it is loading, or has a new cookie.
                Ok(Err(CallError::Unavailable(_))) => Some(Vec::new()),
                Err(_) if status == StatusCode::UNAUTHORIZED => Some(Vec::new()),
                _ => None,
            }
        });
        let listing = CommandListing { start_time, end_time: Instant::now(), commands };
        shared_listing.insert(listing).clone()
    }
}
