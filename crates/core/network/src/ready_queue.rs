//! The links that have work, in the order in which they were woken.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    task::{Wake, Waker},
};

use futures::task::AtomicWaker;

use crate::LinkId;

/// Holds each link at most once, so that links take turns.
#[derive(Default)]
pub(crate) struct ReadyQueue {
    links: Mutex<VecDeque<Arc<LinkWaker>>>,
    /// Wakes the task that polls the network.
    pub owner: AtomicWaker,
}

struct LinkWaker {
    id: LinkId,
    is_queued: AtomicBool,
    queue: std::sync::Weak<ReadyQueue>,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel)
            && let Some(queue) = self.queue.upgrade()
        {
            queue.lock_links().push_back(self);
            queue.owner.wake();
        }
    }
}

impl ReadyQueue {
    /// Returns a waker that enqueues the link `id`.
    pub fn create_waker(self: &Arc<Self>, id: LinkId) -> Waker {
        Arc::new(LinkWaker { id, is_queued: false.into(), queue: Arc::downgrade(self) }).into()
    }

    pub fn pop_link(&self) -> Option<LinkId> {
        let link = self.lock_links().pop_front()?;
        link.is_queued.store(false, Ordering::Release);
        Some(link.id)
    }

    fn lock_links(&self) -> MutexGuard<'_, VecDeque<Arc<LinkWaker>>> {
        self.links.lock().expect("no code panics while it holds the queue")
    }
}
