//! `pawl_subscribeCertificates`.

use hyper::body::Bytes;
use pawl_api::{RpcError, methods::SubscribeCertificates};
use pawl_certificate::Certificate;
use tokio::sync::watch;

use super::{cache::CachedItem, is_temporary};
use crate::{
    engine_handle::{EngineHandle, QueryResult},
    freshness::require_current,
    history::{load_certificate, require_final_height},
    retention::require_retained,
    transport::{Answer, Feed, JsonText, encode_json},
    view::NodeView,
};

pub(super) struct EncodedCertificate(Bytes);

impl CachedItem for EncodedCertificate {
    const MAX_HEIGHT_COUNT: u64 = 64;
    const MAX_BYTES: usize = 1 << 20;

    fn load(view: &NodeView, height: u64) -> QueryResult<Self> {
        // A pruning node keeps some certificates of pruned heights, after which a gap would follow.
        require_retained(view, height)?;
        Ok(Self(encode_json(&load_certificate(view, height)?)))
    }

    fn count_bytes(&self) -> usize {
        self.0.len()
    }
}

pub(crate) struct CertificateFeed {
    handle: EngineHandle,
    next_height: u64,
    changes: watch::Receiver<()>,
    /// Whether nothing can be read before the next of `changes`.
    is_caught_up: bool,
}

pub(crate) async fn open_certificate_feed(
    handle: EngineHandle,
    parameters: SubscribeCertificates,
) -> Result<CertificateFeed, RpcError> {
    let changes = handle.watch_finality();
    let find_first_height = move |view: &NodeView| match parameters.height {
        Some(height) => require_retained(view, height.max(1)).map(|_| height.max(1)),
        None => Ok(require_current(&view.status)? + 1),
    };
    let next_height = handle.read_view(find_first_height).await?;
    Ok(CertificateFeed { handle, next_height, changes, is_caught_up: false })
}

impl CertificateFeed {
    async fn read_certificate(&mut self) -> Result<JsonText, RpcError> {
        let (handle, height, mut text) = (&self.handle, self.next_height, JsonText::default());
        self.changes.mark_unchanged();
        let view = handle.get_recent_view().await?;
        handle.client.convert_result(require_final_height(&view.status, height)).await?;
        self.is_caught_up = height == view.status.checkpoint_height && view.conflict.is_none();
        let cache = &handle.client.feeds.certificates;
        if cache.covers_height(&view, height) {
            text.append_part(&cache.load_item(&handle.client, &view, height).await?.0);
        } else {
            text.append_part(
                &handle.run_query(move || EncodedCertificate::load(&view, height)).await?.0,
            );
        }
        self.next_height += 1;
        Ok(text)
    }
}

impl Feed for CertificateFeed {
    type Item = Certificate;

    async fn wait_until_ready(&mut self) {
        if self.is_caught_up {
            // The next read reports that the node is stopping.
            drop(self.changes.changed().await);
        }
    }

    async fn read_item(&mut self) -> Result<Option<Answer<Certificate>>, RpcError> {
        match self.read_certificate().await {
            Err(error) if is_temporary(&error) => {
                self.is_caught_up = true;
                Ok(None)
            }
            result => result.map(|text| Some(Answer::Encoded(text))),
        }
    }
}
