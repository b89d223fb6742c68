//! The connection and the call to which memory and time are charged.

use std::{
    future::poll_fn,
    io::Cursor,
    pin::pin,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use pawl_api::RpcError;
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use super::{
    Answer,
    budget::{ChargedBuffer, Reservation},
    listener::ServerState,
    scheduler::{ClientId, FlowId, Permit},
    share_table::Slot,
};

/// JSON up to this size is parsed and serialized on the connections' thread, in about the time
/// that waking a worker would take.
pub(super) const MAX_INLINE_BYTES: usize = 4096;

/// The delay that a refusal at a limit advises.
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub server: Arc<ServerState>,
    pub id: u64,
    pub client: ClientId,
    /// Closes the connection.
    pub cancellation: CancellationToken,
    /// Its entry among all connections.
    pub slot: Slot,
    /// Its entry among the readers, from its upgrade or its first long poll on.
    pub reader_slot: OnceLock<Slot>,
}

impl Connection {
    /// Returns whether the connection is a reader, which it becomes if there is room.
    pub fn admit_reader(&self) -> bool {
        let add_entry = || self.server.readers.add_entry(self.client, 1, &self.cancellation);
        self.reader_slot.get().is_some()
            || add_entry().is_some_and(|it| self.reader_slot.set(it).is_ok())
    }

    pub fn create_request_reservation(&self) -> Reservation {
        self.server.request_budget.create_reservation(self.id, &self.cancellation)
    }

    pub fn create_response_reservation(&self) -> Reservation {
        self.server.response_budget.create_reservation(self.id, &self.cancellation)
    }
}

/// One call or subscription.
#[derive(Clone)]
pub(crate) struct Caller {
    pub flow: FlowId,
    connection: Arc<Connection>,
    retained_permit: Arc<Mutex<Option<Permit>>>,
}

impl Caller {
    pub(super) fn new(connection: &Arc<Connection>, method: &str) -> Self {
        let flow = FlowId::new(connection.client, method, connection.id);
        Self { flow, connection: connection.clone(), retained_permit: Arc::default() }
    }

    /// Must precede the wait of a long poll.
    pub fn admit_reader(&self) -> Result<(), RpcError> {
        let message = "the node is at rpc.max_connections for WebSockets and long polls";
        self.connection
            .admit_reader()
            .then_some(())
            .ok_or_else(|| RpcError::for_overload(message, RETRY_DELAY))
    }

    pub(super) fn reserve_subscription_bytes(&self, byte_count: usize) -> Result<Slot, RpcError> {
        let Connection { server, client, cancellation, .. } = &*self.connection;
        let message = "the parameters of the open subscriptions are at the node's limit";
        let slot = server.subscription_bytes.add_entry(*client, byte_count, cancellation);
        slot.ok_or_else(|| RpcError::for_overload(message, RETRY_DELAY))
    }

    /// Returns `result` once it is the caller's turn. Its work on this thread, until it next waits or
    /// its answer is encoded, is then charged like a job.
    pub async fn wait_for_turn<T>(&self, result: impl Future<Output = T>) -> T {
        self.replace_permit(None);
        let result = result.await;
        let permit = self.connection.server.workers.acquire_permit(self.flow, 1).await;
        self.replace_permit(Some(permit));
        result
    }

    /// Runs `job` on a worker thread, and charges its duration to the caller.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.replace_permit(None);
        let permit = self.connection.server.workers.acquire_permit(self.flow, 1).await;
        self.spawn_job(permit, job).await
    }

    async fn spawn_job<T: Send + 'static>(
        &self,
        permit: Permit,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // The job owns the permit, because it keeps running if this future is dropped.
        let task = tokio::task::spawn_blocking(move || (job(), permit));
        let (result, permit) = task.await.expect("a job does not panic");
        self.replace_permit(Some(permit));
        result
    }

    /// Sets the permit under which the newest result was computed. It is retained until that result
    /// is serialized and charged, or the call waits for something else. So the permits bound the
    /// number of results that no budget counts.
    pub fn replace_permit(&self, permit: Option<Permit>) -> Option<Permit> {
        std::mem::replace(&mut self.retained_permit.lock().expect("replace does not panic"), permit)
    }

    /// Waits for `result`, and releases the retained permit whenever it is pending.
    pub(super) async fn wait_for_result<T>(&self, result: impl Future<Output = T>) -> T {
        let mut result = pin!(result);
        poll_fn(|context| {
            let poll = result.as_mut().poll(context);
            if poll.is_pending() {
                self.replace_permit(None);
            }
            poll
        })
        .await
    }

    /// Encodes the message that `create_message` builds, in which `None` stands for an encoded answer.
    pub(super) async fn encode_answer<T, M: Serialize + Send + 'static>(
        &self,
        answer: Result<Answer<T>, RpcError>,
        create_message: impl FnOnce(Result<Option<T>, RpcError>) -> M,
    ) -> ChargedBuffer {
        let result = match answer {
            Ok(Answer::Encoded(text)) => {
                let text = text.insert_into_message(&create_message(Ok(None)));
                self.replace_permit(None);
                return ChargedBuffer::from_text(
                    text,
                    self.connection.create_response_reservation(),
                );
            }
            Ok(Answer::Value(value)) => Ok(Some(value)),
            Err(error) => Err(error),
        };
        self.serialize_message(create_message(result)).await
    }

    pub(super) async fn serialize_message(
        &self,
        message: impl Serialize + Send + 'static,
    ) -> ChargedBuffer {
        let retained_permit = self.replace_permit(None);
        let inline_bytes = {
            let mut cursor = Cursor::new([0; MAX_INLINE_BYTES]);
            let result = serde_json::to_writer(&mut cursor, &message);
            result.map(|()| cursor.get_ref()[..cursor.position() as usize].to_vec())
        };
        let serialize = move || {
            let mut bytes = serde_json::to_vec(&message).expect("a message has only string keys");
            bytes.shrink_to_fit();
            bytes
        };
        let bytes = match (inline_bytes, retained_permit) {
            (Ok(bytes), _) => bytes,
            (_, Some(permit)) if permit.belongs_to(&self.connection.server.workers) => {
                self.spawn_job(permit, serialize).await
            }
            (_, _other_permit) => self.run_job(serialize).await,
        };
        self.replace_permit(None);
        ChargedBuffer::new(bytes, self.connection.create_response_reservation())
    }
}
