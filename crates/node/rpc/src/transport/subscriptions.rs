//! The subscriptions of one WebSocket connection.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
};

use futures::StreamExt;
use pawl_api::{RpcError, limits::MAX_SUBSCRIPTIONS_PER_CONNECTION};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    Caller,
    budget::{ChargedBuffer, Reservation},
    message::ProtocolError,
    registry::Subscribe,
};

/// The key is the method and the subscription's id.
type Tasks = HashMap<(&'static str, u64), (AbortOnDropHandle<()>, OwnedSemaphorePermit)>;

/// Dropping it ends the subscriptions.
pub(super) struct Subscriptions {
    outgoing_messages: mpsc::Sender<ChargedBuffer>,
    slots: Arc<Semaphore>,
    next_id: AtomicU64,
    tasks: Mutex<Tasks>,
}

impl Subscriptions {
    pub fn new(outgoing_messages: mpsc::Sender<ChargedBuffer>) -> Self {
        let slots = Arc::new(Semaphore::new(MAX_SUBSCRIPTIONS_PER_CONNECTION as usize));
        Self { outgoing_messages, slots, next_id: AtomicU64::new(1), tasks: Mutex::default() }
    }

    /// Returns whether the subscription existed.
    pub fn remove_subscription(&self, method: &'static str, id: u64) -> bool {
        self.lock_running_tasks().remove(&(method, id)).is_some()
    }

    fn lock_running_tasks(&self) -> MutexGuard<'_, Tasks> {
        let mut tasks = self.tasks.lock().expect("no code panics while it holds the tasks");
        tasks.retain(|_, (task, _)| !task.is_finished());
        tasks
    }
}

/// What the subscriptions that one message opens have in common.
pub(super) struct SubscriptionContext {
    pub subscriptions: Arc<Subscriptions>,
    /// Covers the parsed parameters, which a subscription keeps.
    pub request_reservation: Arc<Reservation>,
    /// Cancelled once the message's response is queued, which notifications must follow.
    pub response_queued: CancellationToken,
}

impl SubscriptionContext {
    /// Returns the id of the new subscription.
    pub async fn add_subscription(
        &self,
        method: &'static str,
        caller: &Caller,
        subscribe: Subscribe,
    ) -> Result<u64, RpcError> {
        let Subscriptions { outgoing_messages, slots, next_id, .. } = &*self.subscriptions;
        // Releases the slots of subscriptions that have ended.
        drop(self.subscriptions.lock_running_tasks());
        let slot =
            slots.clone().try_acquire_owned().map_err(|_| ProtocolError::TooManySubscriptions)?;
        let id = next_id.fetch_add(1, Ordering::Relaxed);
        let mut notifications = subscribe(caller.clone(), id).await?;
        let (sender, reservation) = (outgoing_messages.clone(), self.request_reservation.clone());
        let response_queued = self.response_queued.clone();
        let task = tokio::spawn(async move {
            response_queued.cancelled().await;
            while let Some(notification) = notifications.next().await
                && sender.send(notification).await.is_ok()
            {}
            drop(reservation);
        });
        self.subscriptions
            .lock_running_tasks()
            .insert((method, id), (AbortOnDropHandle::new(task), slot));
        Ok(id)
    }
}
