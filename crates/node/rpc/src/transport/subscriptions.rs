//! The subscriptions of one WebSocket connection.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
};

use pawl_api::{RpcError, limits::MAX_SUBSCRIPTIONS_PER_CONNECTION};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    Answer, Caller,
    budget::ChargedBuffer,
    message::{Notification, ProtocolError},
    registry::Subscribe,
};

/// Notifications of one connection that are being read or written. The others wait without data.
const MAX_UNSENT_NOTIFICATIONS: usize = 2;

/// The source of one subscription's notifications.
pub(crate) trait Feed: Send + 'static {
    type Item: Serialize + Send + 'static;

    /// Completes when [`Self::read_item`] may have an item. The feed holds no item meanwhile.
    fn wait_until_ready(&mut self) -> impl Future<Output = ()> + Send;

    /// Takes one bounded step. An error ends the subscription.
    fn read_item(
        &mut self,
    ) -> impl Future<Output = Result<Option<Answer<Self::Item>>, RpcError>> + Send;
}

/// A message, and for a notification its part of [`MAX_UNSENT_NOTIFICATIONS`].
pub(super) type OutgoingMessage = (ChargedBuffer, Option<OwnedSemaphorePermit>);

/// Where the notifications of one subscription go.
pub(super) struct Subscriber {
    id: u64,
    outgoing_messages: mpsc::Sender<OutgoingMessage>,
    unsent_notifications: Arc<Semaphore>,
    caller: Caller,
}

impl Subscriber {
    /// Returns whether the subscription continues.
    async fn send_item(&self, feed: &mut impl Feed) -> bool {
        let permit = self.unsent_notifications.clone().acquire_owned().await.ok();
        let Some(item) = self.caller.wait_for_result(feed.read_item()).await.transpose() else {
            self.caller.replace_permit(None);
            return true;
        };
        let (has_failed, id) = (item.is_err(), self.id);
        let create_message = move |item| Notification::new(id, item);
        let message = self.caller.encode_answer(item, create_message).await;
        self.outgoing_messages.send((message, permit)).await.is_ok() && !has_failed
    }

    pub async fn send_items(self, mut feed: impl Feed) {
        loop {
            feed.wait_until_ready().await;
            // Boxed, so that a waiting subscription does not have the size of this future.
            if !Box::pin(self.send_item(&mut feed)).await {
                return;
            }
        }
    }
}

/// The key is the method and the subscription's id.
type Tasks = HashMap<(&'static str, u64), (AbortOnDropHandle<()>, OwnedSemaphorePermit)>;

/// Dropping it ends the subscriptions.
pub(super) struct Subscriptions {
    outgoing_messages: mpsc::Sender<OutgoingMessage>,
    unsent_notifications: Arc<Semaphore>,
    slots: Arc<Semaphore>,
    next_id: AtomicU64,
    tasks: Mutex<Tasks>,
}

impl Subscriptions {
    pub fn new(outgoing_messages: mpsc::Sender<OutgoingMessage>) -> Self {
        Self {
            outgoing_messages,
            unsent_notifications: Arc::new(Semaphore::new(MAX_UNSENT_NOTIFICATIONS)),
            slots: Arc::new(Semaphore::new(MAX_SUBSCRIPTIONS_PER_CONNECTION as usize)),
            next_id: AtomicU64::new(1),
            tasks: Mutex::default(),
        }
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
    /// Cancelled once the message's response is queued, which notifications must follow.
    pub response_queued: CancellationToken,
}

impl SubscriptionContext {
    /// Returns the id of the new subscription, whose parameters have `parameter_bytes`.
    pub async fn add_subscription(
        &self,
        method: &'static str,
        caller: &Caller,
        (subscribe, parameter_bytes): (Subscribe, usize),
    ) -> Result<u64, RpcError> {
        let Subscriptions { outgoing_messages, unsent_notifications, slots, next_id, .. } =
            &*self.subscriptions;
        // Releases the slots of subscriptions that have ended.
        drop(self.subscriptions.lock_running_tasks());
        let slot =
            slots.clone().try_acquire_owned().map_err(|_| ProtocolError::TooManySubscriptions)?;
        let parameter_slot = caller.reserve_subscription_bytes(parameter_bytes)?;
        let id = next_id.fetch_add(1, Ordering::Relaxed);
        let subscriber = Subscriber {
            id,
            outgoing_messages: outgoing_messages.clone(),
            unsent_notifications: unsent_notifications.clone(),
            caller: caller.clone(),
        };
        let send_items = subscribe(caller.clone(), subscriber).await?;
        let response_queued = self.response_queued.clone();
        let task = tokio::spawn(async move {
            response_queued.cancelled_owned().await;
            send_items.await;
            drop(parameter_slot);
        });
        self.subscriptions
            .lock_running_tasks()
            .insert((method, id), (AbortOnDropHandle::new(task), slot));
        Ok(id)
    }
}
