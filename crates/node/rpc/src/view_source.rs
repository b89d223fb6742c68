//! Creates the views that reads share, and keeps the newest for reads of final data.
//!
//! A new view waits for a turn of the event loop, which under load can take longer than many reads.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, SystemTime},
};

use pawl_api::RpcError;
use pawl_store::Store;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};

use crate::{
    engine_handle::{EngineChannels, run_read, send_request},
    read_queue::ReadContext,
    view::NodeView,
};

/// The kept view is replaced at each change of finality, and after this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// It is dropped after this many replacements without a read, because it retains memory and files.
const MAX_UNUSED_VIEW_COUNT: u32 = 60;
/// The bound of rule R5, which also holds for the `finality` that a page reports.
const MAX_STALENESS: Duration = Duration::from_secs(5);

type ViewRequest = oneshot::Sender<Arc<NodeView>>;

struct KeptView {
    view: Arc<NodeView>,
    /// Precedes the status of `view`. The monotonic clock would omit a suspension of the machine.
    requested_at: SystemTime,
    /// Reports the changes since `view`.
    finality_changes: watch::Receiver<()>,
}

#[derive(Default)]
struct SharedState {
    kept_view: Mutex<Option<KeptView>>,
    is_kept_view_used: AtomicBool,
}

impl SharedState {
    fn lock_kept_view(&self) -> MutexGuard<'_, Option<KeptView>> {
        self.kept_view.lock().expect("no code panics while it holds the view")
    }
}

pub(crate) struct ViewSource {
    requests: mpsc::Sender<ViewRequest>,
    state: Arc<SharedState>,
}

impl ViewSource {
    /// Starts its task on the current runtime.
    pub fn start(channels: EngineChannels, store: Arc<dyn Store>) -> Self {
        let ((requests, queue), state) = (mpsc::channel(1024), Arc::<SharedState>::default());
        tokio::spawn(create_views(queue, channels, store, state.clone()));
        Self { requests, state }
    }

    /// Returns a view that is created after this call (rule R5).
    pub async fn get_new_view(&self) -> Result<Arc<NodeView>, RpcError> {
        send_request(&self.requests, |reply| reply).await
    }

    /// Returns the kept view, and whether it has every checkpoint that the node has reported.
    pub fn find_kept_view(&self) -> Option<(Arc<NodeView>, bool)> {
        self.state.is_kept_view_used.store(true, Ordering::Relaxed);
        let kept_view = self.state.lock_kept_view();
        let KeptView { view, requested_at, finality_changes } = kept_view.as_ref()?;
        let staleness =
            Duration::from_millis(view.status.staleness_ms?) + requested_at.elapsed().ok()?;
        let is_unchanged = finality_changes.has_changed().is_ok_and(|has_changed| !has_changed);
        (staleness <= MAX_STALENESS && view.is_trusted).then(|| (view.clone(), is_unchanged))
    }
}

/// Answers all waiting requests with one view.
async fn create_views(
    mut queue: mpsc::Receiver<ViewRequest>,
    channels: EngineChannels,
    store: Arc<dyn Store>,
    state: Arc<SharedState>,
) {
    let (mut requests, mut refresh_count) = (Vec::new(), 0_u32);
    let mut changes = channels.finality_changes.clone();
    loop {
        tokio::select! {
            count = queue.recv_many(&mut requests, usize::MAX) => if count == 0 { return },
            _ = timeout(REFRESH_INTERVAL, changes.changed()), if refresh_count > 0 => {}
        }
        let (store, mut finality_changes) = (store.clone(), channels.finality_changes.clone());
        let requested_at = SystemTime::now();
        let create_view = move |context: &mut ReadContext| {
            finality_changes.mark_unchanged();
            (Arc::new(NodeView::new(context, store.create_snapshot())), finality_changes)
        };
        let Ok((view, finality_changes)) = run_read(&channels.views, create_view).await else {
            return;
        };
        refresh_count = match state.is_kept_view_used.swap(false, Ordering::Relaxed) {
            true => MAX_UNUSED_VIEW_COUNT,
            false => refresh_count.saturating_sub(requests.is_empty().into()),
        };
        changes = finality_changes.clone();
        let kept_view = KeptView { view: view.clone(), requested_at, finality_changes };
        *state.lock_kept_view() = (refresh_count > 0).then_some(kept_view);
        requests.drain(..).for_each(|reply| drop(reply.send(view.clone())));
    }
}
