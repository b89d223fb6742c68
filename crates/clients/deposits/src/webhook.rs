//! Posts each credit at least once and in order, signed as Standard Webhooks specifies. It has a thread and a
//! connection of its own, and no transaction is open while it waits for the receiver.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::{
    Request, StatusCode, Uri,
    header::{CONTENT_TYPE, USER_AGENT},
};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use pawl_client::SecretUrl;
use rustls::RootCertStore;
use tokio::{
    runtime::{self, Runtime},
    sync::watch,
    time::timeout,
};

use crate::{
    WebhookKeys,
    credit_page::{CreditPage, Reader, load_credit_page},
    metrics::Metrics,
    own_address_check::{OwnAddressCheck, OwnAddressesPending},
    postgres_connection::create_tls_config,
    store::{Connector, Store},
    webhook_cursor::{WebhookCursor, compute_webhook_id, load_cursor, replace_cursor},
};

const PAGE_ROW_COUNT: usize = 100;
/// The lowest default limit of a common server, that of Express, is 102,400 bytes.
const MAX_PAGE_BYTES: usize = 96_000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// How often the cursor is read without a new credit, to notice a replay or an abandoned claim.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The connection of a longer response is not used again.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

pub const DEFAULT_WEBHOOK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct WebhookConfig {
    pub url: SecretUrl,
    pub keys: WebhookKeys,
    /// How long the receiver may take. Another instance's delivery counts as abandoned after 1.5 times that.
    pub timeout: Duration,
}

/// What the metrics show.
#[derive(Clone, Copy, Default)]
pub(crate) struct WebhookStatus {
    /// The stored cursor, or `None` until it is read.
    pub last_credit_id: Option<i64>,
    /// The id of the credit after it.
    pub next_credit_id: Option<i64>,
    /// This instance's failures since the cursor has last moved.
    pub failure_count: u32,
}

impl WebhookStatus {
    /// Returns the age of the oldest credit that the receiver has not acknowledged. An id is the Unix time of its
    /// row in microseconds. `newest_id`, that of the last credit, shows a backlog also if the sender hangs.
    pub fn compute_lag(&self, newest_id: i64) -> Duration {
        let newest_id = self.last_credit_id.is_some_and(|it| it < newest_id).then_some(newest_id);
        let time = self
            .next_credit_id
            .or(newest_id)
            .map(|id| UNIX_EPOCH + Duration::from_micros(id as u64));
        time.and_then(|it| it.elapsed().ok()).unwrap_or_default()
    }
}

pub(crate) struct WebhookSender {
    config: WebhookConfig,
    uri: Uri,
    id: String,
    client: Client<HttpsConnector<HttpConnector>, String>,
    metrics: Arc<Metrics>,
    own_addresses: Arc<OwnAddressCheck>,
    status: WebhookStatus,
    /// Half the size of the last page that the receiver has refused as too large, if it has.
    max_page_bytes: usize,
    /// The claim of another instance, and when it was first read.
    foreign_claim: (String, Instant),
}

/// The outcome of a step.
enum Progress {
    Idle,
    /// The next step can follow at once.
    Busy,
}

fn create_claim() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl WebhookSender {
    pub fn new(
        config: WebhookConfig,
        metrics: Arc<Metrics>,
        own_addresses: Arc<OwnAddressCheck>,
    ) -> Result<Self> {
        let is_valid = |uri: &Uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri
                    .authority()
                    .is_some_and(|it| !it.host().is_empty() && !it.as_str().contains('@'))
        };
        let uri = (config.url.expose_secret().parse().ok().filter(is_valid)).context(
            "--webhook-url is invalid, expected http:// or https:// and a host without a user name",
        )?;
        let mut roots = RootCertStore::empty();
        if uri.scheme_str() == Some("https") {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(create_tls_config(roots)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(connector);
        metrics.lock_values().webhook = Some(WebhookStatus::default());
        Ok(Self {
            id: compute_webhook_id(&config.url),
            config,
            uri,
            client: Client::builder(TokioExecutor::new()).build(connector),
            metrics,
            own_addresses,
            status: WebhookStatus::default(),
            max_page_bytes: MAX_PAGE_BYTES,
            foreign_claim: (String::new(), Instant::now()),
        })
    }

    /// Delivers until the sender of `newest_ids`, which has the id of the last credit, is dropped.
    pub fn start(
        mut self,
        connector: Connector,
        mut newest_ids: watch::Receiver<i64>,
    ) -> Result<()> {
        self.record_progress();
        let run = move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            let (runtime, mut store) = (runtime.expect("the process has free descriptors"), None);
            while newest_ids.has_changed().is_ok() {
                newest_ids.mark_unchanged();
                let result = self.run_step(&connector, &mut store, &runtime, &newest_ids);
                self.status.failure_count += u32::from(result.is_err());
                self.metrics.lock_values().webhook = Some(self.status);
                match result {
                    Ok(Progress::Busy) => {}
                    Ok(Progress::Idle) => runtime
                        .block_on(async { _ = timeout(POLL_INTERVAL, newest_ids.changed()).await }),
                    Err(error) => {
                        let factor = 2_u32.saturating_pow(self.status.failure_count - 1);
                        let delay = MIN_RETRY_DELAY.saturating_mul(factor).min(MAX_RETRY_DELAY);
                        let error = self.config.url.redact_text(&format!("{error:#}"));
                        tracing::warn!(url = %self.config.url, retry_delay = ?delay, "the webhook has failed: {error}");
                        runtime.block_on(async {
                            _ = timeout(delay, newest_ids.wait_for(|_| false)).await
                        });
                    }
                }
            }
        };
        Ok(thread::Builder::new().name("webhook".into()).spawn(run).map(drop)?)
    }

    /// A failure of the database drops `connection`.
    fn run_step(
        &mut self,
        connector: &Connector,
        connection: &mut Option<Store>,
        runtime: &Runtime,
        newest_ids: &watch::Receiver<i64>,
    ) -> Result<Progress> {
        let mut store = connection.take().map_or_else(|| connector.open_store(), Ok)?;
        let result = self.deliver_pages(&mut store, runtime, newest_ids)?;
        *connection = Some(store);
        result
    }

    /// Records that the cursor has moved, or has no credit after it.
    fn record_progress(&mut self) {
        self.status.failure_count = 0;
        self.metrics.record_working_interface("the webhook", self.config.timeout + POLL_INTERVAL);
    }

    fn record_cursor(&mut self, cursor: &WebhookCursor, next_credit_id: Option<i64>) {
        let previous_id = self.status.last_credit_id.replace(cursor.last_credit_id);
        if previous_id != Some(cursor.last_credit_id) || next_credit_id.is_none() {
            self.record_progress();
        }
        self.status.next_credit_id = next_credit_id;
        self.metrics.lock_values().webhook = Some(self.status);
    }

    /// Returns whether `claim` is empty, or has outlasted any delivery.
    fn is_claim_free(&mut self, claim: &str) -> bool {
        if self.foreign_claim.0 != claim {
            self.foreign_claim = (claim.into(), Instant::now());
        }
        claim.is_empty() || self.foreign_claim.1.elapsed() > self.config.timeout.mul_f32(1.5)
    }

    /// Delivers the credits after the cursor, unless another instance does. The inner error is the receiver's.
    fn deliver_pages(
        &mut self,
        store: &mut Store,
        runtime: &Runtime,
        newest_ids: &watch::Receiver<i64>,
    ) -> Result<Result<Progress>> {
        let (stored, next_credit_id) = load_cursor(store, &self.id)?;
        self.record_cursor(&stored, next_credit_id);
        if !self.is_claim_free(&stored.claim) || next_credit_id.is_none() {
            return Ok(Ok(Progress::Idle));
        }
        let mut cursor = WebhookCursor { claim: create_claim(), ..stored };
        let mut has_claim = replace_cursor(store, &self.id, &stored, &cursor)?;
        while has_claim {
            let mut page = match load_credit_page(
                store,
                Reader::Webhook,
                &self.own_addresses,
                None,
                cursor.last_credit_id,
                PAGE_ROW_COUNT,
            ) {
                Err(error) if error.is::<OwnAddressesPending>() => {
                    let released = WebhookCursor { claim: String::new(), ..cursor };
                    return replace_cursor(store, &self.id, &cursor, &released)
                        .map(|_| Ok(Progress::Idle));
                }
                result => result?,
            };
            page.limit_size(self.max_page_bytes)?;
            if let Some(credit) = page.credits.first() {
                self.record_cursor(&cursor, Some(credit.id));
            }
            let result = runtime.block_on(self.post_page(&page, &cursor.claim));
            let should_continue =
                result.is_ok() && page.has_more && newest_ids.has_changed().is_ok();
            let next = WebhookCursor {
                last_credit_id: if result.is_ok() { page.last_id } else { cursor.last_credit_id },
                claim: if should_continue { create_claim() } else { String::new() },
            };
            let previous = mem::replace(&mut cursor, next);
            has_claim = replace_cursor(store, &self.id, &previous, &cursor)? && should_continue;
            if let Err(error) = result {
                return Ok(Err(error));
            }
        }
        Ok(Ok(Progress::Busy))
    }

    /// Each request has its own id, so that no receiver discards a replay by it.
    async fn post_page(&mut self, page: &CreditPage, claim: &str) -> Result<()> {
        if page.credits.is_empty() {
            return Ok(());
        }
        let (id, body) = (format!("msg_{claim}"), serde_json::to_string(page)?);
        let (timestamp_s, byte_count) = (UNIX_EPOCH.elapsed()?.as_secs(), body.len());
        let request = Request::post(&self.uri)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("pawl/", env!("CARGO_PKG_VERSION")))
            .header("webhook-signature", self.config.keys.sign_message(&id, timestamp_s, &body))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .body(body)?;
        let (start_time, max_time) = (Instant::now(), self.config.timeout);
        let response = (timeout(max_time, self.client.request(request)).await.ok())
            .with_context(|| format!("the receiver has not answered within {max_time:?}"))??;
        let status = response.status();
        if status == StatusCode::PAYLOAD_TOO_LARGE && page.credits.len() > 1 {
            self.max_page_bytes = byte_count / 2;
        }
        ensure!(status.is_success(), "the receiver has answered {status}, expected 2xx");
        // The status is the acknowledgement. The body is read only to keep the connection.
        let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect();
        _ = timeout(max_time.saturating_sub(start_time.elapsed()), body).await;
        Ok(())
    }
}
