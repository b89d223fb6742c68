//! Data of the newest final checkpoints, which the first reader loads for all.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use pawl_api::RpcError;

use crate::{
    engine_handle::{EngineClient, QueryResult},
    view::NodeView,
};

/// A cache in which nothing was looked up for this long is emptied.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// It derives from one final checkpoint, and so never changes.
pub(super) trait CachedItem: Sized + Send + Sync + 'static {
    /// The cache has at most this many of the newest heights.
    const MAX_HEIGHT_COUNT: u64;
    /// Beyond this size the lowest heights leave, but not the highest.
    const MAX_BYTES: usize;

    fn load(view: &NodeView, height: u64) -> QueryResult<Self>;

    /// Returns an upper bound on its memory.
    fn count_bytes(&self) -> usize;
}

struct CacheState<T> {
    items: BTreeMap<u64, Arc<T>>,
    byte_count: usize,
    /// Lower heights have left, and would only displace each other if they were loaded again.
    min_height: u64,
    is_used: bool,
    has_timer: bool,
}

pub(super) struct Cache<T> {
    state: Mutex<CacheState<T>>,
    /// Held during a load, so that its other readers find the result.
    load_lock: Arc<tokio::sync::Mutex<()>>,
}

impl<T> Default for CacheState<T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            byte_count: 0,
            min_height: 1,
            is_used: true,
            has_timer: false,
        }
    }
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self { state: Mutex::default(), load_lock: Arc::default() }
    }
}

impl<T: CachedItem> Cache<T> {
    fn lock_state(&self) -> MutexGuard<'_, CacheState<T>> {
        self.state.lock().expect("no code panics while it holds the cache")
    }

    /// Returns whether readers of `view` use the cache for `height` and all later ones.
    pub fn covers_height(&self, view: &NodeView, height: u64) -> bool {
        let status = &view.status;
        height >= self.lock_state().min_height.max(status.first_retained_height)
            && height.saturating_add(T::MAX_HEIGHT_COUNT) > status.checkpoint_height
    }

    pub fn find_item(&self, height: u64) -> Option<Arc<T>> {
        let mut state = self.lock_state();
        state.is_used = true;
        state.items.get(&height).cloned()
    }

    /// Returns the item of `height`, which is final in `view`. No client is charged for the load,
    /// since all wait for it, and none can cause it twice.
    pub async fn load_item(
        self: &Arc<Self>,
        client: &EngineClient,
        view: &Arc<NodeView>,
        height: u64,
    ) -> Result<Arc<T>, RpcError> {
        if let Some(item) = self.find_item(height) {
            return Ok(item);
        }
        let guard = self.load_lock.clone().lock_owned().await;
        if let Some(item) = self.find_item(height) {
            return Ok(item);
        }
        let (cache, view) = (self.clone(), view.clone());
        // The job completes the load even if this future is dropped.
        let job = tokio::task::spawn_blocking(move || {
            let item = Arc::new(T::load(&view, height)?);
            cache.insert_item(height, item.clone());
            drop(guard);
            Ok(item)
        });
        client.convert_result(job.await.expect("a load does not panic")).await
    }

    fn insert_item(self: &Arc<Self>, height: u64, item: Arc<T>) {
        let state = &mut *self.lock_state();
        if height < state.min_height {
            return;
        }
        state.byte_count += item.count_bytes();
        state.items.insert(height, item);
        let highest = state.items.last_key_value().map_or(height, |(height, _)| *height);
        while let Some(lowest) = state.items.first_entry().filter(|it| *it.key() < highest)
            && (state.byte_count > T::MAX_BYTES || lowest.key() + T::MAX_HEIGHT_COUNT <= highest)
        {
            state.min_height = lowest.key() + 1;
            state.byte_count -= lowest.remove().count_bytes();
        }
        if !std::mem::replace(&mut state.has_timer, true) {
            tokio::spawn(self.clone().clear_when_idle());
        }
    }

    async fn clear_when_idle(self: Arc<Self>) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            let mut state = self.lock_state();
            if !std::mem::take(&mut state.is_used) {
                return *state = CacheState::default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl CachedItem for usize {
        const MAX_HEIGHT_COUNT: u64 = 4;
        const MAX_BYTES: usize = 100;

        fn load(_: &NodeView, _: u64) -> QueryResult<Self> {
            unreachable!("the test inserts its items")
        }

        fn count_bytes(&self) -> usize {
            *self
        }
    }

    #[tokio::test]
    async fn lowest_heights_leave_at_either_limit_and_do_not_return() {
        let cache = Arc::<Cache<usize>>::default();
        for (height, byte_count, expected) in [
            (2, 10, &[2][..]),
            (5, 10, &[2, 5]),
            (6, 10, &[5, 6]),
            (2, 10, &[5, 6]),
            (7, 85, &[6, 7]),
            (4, 1, &[6, 7]),
            (8, 500, &[8]),
        ] {
            cache.insert_item(height, Arc::new(byte_count));
            assert!(cache.lock_state().items.keys().eq(expected), "height {height}");
        }
    }
}
