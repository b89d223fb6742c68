//! `pawl_getCheckpoints`.

use std::{sync::Arc, time::Duration};

use hyper::body::Bytes;
use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::Checkpoint;
use tokio::time::{Instant, timeout_at};

use super::{cache::CachedItem, is_temporary};
use crate::{
    engine_handle::{EngineHandle, QueryResult},
    freshness::require_current,
    history::{get_committee, load_certificate, load_receipt_page, report_absence, resolve_limit},
    transport::{Answer, JsonText, encode_json},
    view::NodeView,
};

/// What decides where a page ends.
#[derive(Clone, Copy)]
struct EntrySize {
    receipt_count: usize,
    is_end_of_term: bool,
}

/// A [`CheckpointEntry`].
pub(super) struct EncodedEntry {
    size: EntrySize,
    json: Bytes,
}

/// Counts the entries of one page.
#[derive(Default)]
struct PageBound {
    last_size: Option<EntrySize>,
    receipt_count: usize,
}

impl EntrySize {
    fn new(checkpoint: &Checkpoint) -> Self {
        Self {
            receipt_count: checkpoint.receipt_count as usize,
            is_end_of_term: checkpoint.next_committee_hash != checkpoint.committee_hash,
        }
    }
}

impl PageBound {
    /// Returns whether the page has room for the next entry.
    fn add_entry(&mut self, size: EntrySize) -> bool {
        self.receipt_count += size.receipt_count;
        let last_size = self.last_size.replace(size);
        last_size.is_none_or(|it| !it.is_end_of_term && self.receipt_count <= MAX_PAGE_RECEIPTS)
    }
}

impl CachedItem for EncodedEntry {
    const MAX_HEIGHT_COUNT: u64 = 16;
    const MAX_BYTES: usize = 16 << 20;

    fn load(view: &NodeView, height: u64) -> QueryResult<Self> {
        let certificate = load_certificate(view, height)?;
        let (size, receipts) =
            (EntrySize::new(&certificate.checkpoint), load_receipt_page(view, &certificate, 0)?);
        Ok(Self { size, json: encode_json(&CheckpointEntry { certificate, receipts }) })
    }

    fn count_bytes(&self) -> usize {
        self.json.len()
    }
}

fn create_empty_page(view: &NodeView) -> CheckpointPage {
    let Status { checkpoint_height, finality, .. } = view.status;
    CheckpointPage { checkpoints: Vec::new(), committee: None, checkpoint_height, finality }
}

/// Returns the empty page for a `height` that is not final, if the node can tell that it is the next.
fn report_missing_height(view: &NodeView, height: u64) -> QueryResult<CheckpointPage> {
    let checkpoint_height = view.status.checkpoint_height;
    if height > checkpoint_height + 1 {
        let message =
            format!("the node is at checkpoint {checkpoint_height}, behind height {height}");
        return Err(report_absence(&view.status, ErrorCode::BehindCursor, message));
    }
    require_current(&view.status)?;
    Ok(create_empty_page(view))
}

fn read_stored_page(view: &NodeView, query: PageQuery) -> QueryResult<CheckpointPage> {
    let PageQuery { first_height, limit, includes_committee } = query;
    if first_height > view.status.checkpoint_height {
        return report_missing_height(view, first_height);
    }
    let (mut page, mut bound) = (create_empty_page(view), PageBound::default());
    for height in (first_height..=page.checkpoint_height).take(limit) {
        // The next page reports the gap.
        if height > first_height && view.find_retained_range(height)?.is_none() {
            break;
        }
        let certificate = load_certificate(view, height)?;
        if !bound.add_entry(EntrySize::new(&certificate.checkpoint)) {
            break;
        }
        let receipts = load_receipt_page(view, &certificate, 0)?;
        page.checkpoints.push(CheckpointEntry { certificate, receipts });
    }
    if includes_committee {
        page.committee = Some(get_committee(view, GetCommittee { height: Some(first_height) })?);
    }
    Ok(page)
}

#[derive(Clone, Copy)]
struct PageQuery {
    first_height: u64,
    limit: usize,
    includes_committee: bool,
}

impl PageQuery {
    async fn read_cached_page(
        self,
        handle: &EngineHandle,
        view: &Arc<NodeView>,
    ) -> Result<JsonText, RpcError> {
        let (mut entries, mut bound) = (JsonText::default(), PageBound::default());
        for height in (self.first_height..=view.status.checkpoint_height).take(self.limit) {
            let entry = handle.client.feeds.entries.load_item(&handle.client, view, height).await?;
            if !bound.add_entry(entry.size) {
                break;
            }
            entries.append_element(&entry.json);
        }
        Ok(entries.insert_into_page(&create_empty_page(view)))
    }

    async fn read_page(self, handle: &EngineHandle) -> Result<Answer<CheckpointPage>, RpcError> {
        let is_sufficient =
            |page: &CheckpointPage, is_newest| is_newest && !page.checkpoints.is_empty();
        let read_page = move |view: &NodeView| read_stored_page(view, self);
        handle.read_final_data(read_page, is_sufficient).await.map(Answer::Value)
    }

    /// Returns `None` if the call must wait for a change of finality.
    async fn poll_page(
        self,
        handle: &EngineHandle,
    ) -> Result<Option<Answer<CheckpointPage>>, RpcError> {
        let view = handle.get_recent_view().await?;
        if self.first_height > view.status.checkpoint_height {
            let result = report_missing_height(&view, self.first_height);
            return handle.client.convert_result(result).await.map(|_| None);
        }
        let cache = &handle.client.feeds.entries;
        if self.includes_committee || !cache.covers_height(&view, self.first_height) {
            drop(view);
            return self.read_page(handle).await.map(Some);
        }
        Ok(Some(Answer::Encoded(self.read_cached_page(handle, &view).await?)))
    }
}

pub(crate) async fn get_checkpoints(
    handle: EngineHandle,
    GetCheckpoints { height, limit, include_committee, wait_ms }: GetCheckpoints,
) -> Result<Answer<CheckpointPage>, RpcError> {
    let query = PageQuery {
        first_height: height,
        limit: resolve_limit(limit, MAX_PAGE_CHECKPOINTS)?,
        includes_committee: include_committee == Some(true),
    };
    let wait = Duration::from_millis(wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let (deadline, mut changes) = (Instant::now() + wait, handle.watch_finality());
    while Instant::now() < deadline {
        match query.poll_page(&handle).await {
            Ok(Some(page)) => return Ok(page),
            Err(error) if !is_temporary(&error) => return Err(error),
            _ => handle.caller.admit_reader()?,
        }
        drop(timeout_at(deadline, changes.changed()).await);
    }
    // An answer that nothing is final needs a view that is newer than the call.
    query.read_page(&handle).await
}
