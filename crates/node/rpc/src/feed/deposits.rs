//! `pawl_getDeposits` and `pawl_subscribeDeposits`.

use std::time::Duration;

use pawl_api::{limits::*, methods::*, *};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{
    deposit_scan::{DepositScan, ScanStep},
    is_temporary,
    watchers::Watcher,
};
use crate::{
    address_format::AddressFormat,
    engine_handle::EngineHandle,
    transport::{Answer, Feed},
};

/// How long `pawl_getDeposits` scans for a first deposit, unless `wait_ms` is longer.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// Deposits in one notification.
const SUBSCRIPTION_PAGE_SIZE: usize = 100;
/// A subscription sends empty pages at most this often.
const MIN_SUBSCRIPTION_WAIT_MS: u64 = 1000;

/// What a reader waits for before its next step.
enum Wait {
    Nothing,
    /// A deposit above this height.
    Deposit(u64),
    /// The node could not answer.
    FinalityChange(watch::Receiver<()>),
}

/// A scan that follows the final ledger.
pub(crate) struct DepositFeed {
    handle: EngineHandle,
    scan: DepositScan,
    /// Exists from the first wait on.
    watcher: Option<Watcher>,
    wait: Wait,
    /// The time without a page after which an empty one is due, and the end of that time.
    timeout: Option<(Duration, Instant)>,
}

impl DepositFeed {
    fn new(handle: EngineHandle, scan: DepositScan, wait_ms: Option<u64>) -> Self {
        let duration = wait_ms.map(|it| Duration::from_millis(it.min(MAX_WAIT_MS)));
        let timeout = duration.map(|duration| (duration, Instant::now() + duration));
        Self { handle, scan, watcher: None, wait: Wait::Nothing, timeout }
    }

    fn is_page_due(&self) -> bool {
        self.timeout.is_some_and(|(_, deadline)| deadline <= Instant::now())
    }

    /// Takes one step, and sets what the next waits for. An empty page is an answer if `is_due`.
    async fn read_page(&mut self, is_due: bool) -> Result<Option<Answer<DepositPage>>, RpcError> {
        self.wait = Wait::FinalityChange(self.handle.watch_finality());
        let ScanStep { page, is_empty, end_height, has_conflict } =
            self.scan.advance_with_cache(&self.handle, is_due).await?;
        // In a conflict the next step fails.
        self.wait = end_height.filter(|_| !has_conflict).map_or(Wait::Nothing, Wait::Deposit);
        Ok((!is_empty || is_due && end_height.is_some()).then_some(page))
    }
}

impl Feed for DepositFeed {
    type Item = DepositPage;

    async fn wait_until_ready(&mut self) {
        let deadline = self.timeout.map(|(_, deadline)| deadline);
        match (&mut self.wait, deadline) {
            (Wait::Nothing, _) => {}
            (Wait::Deposit(height), _) => {
                let create_watcher =
                    || Watcher::new(self.handle.client.clone(), self.scan.addresses.clone());
                let watcher = self.watcher.get_or_insert_with(create_watcher);
                let cursor = watcher.wait_for_deposit(*height, deadline).await;
                self.scan.cursor = cursor.or(self.scan.cursor);
            }
            // The next step reports that the node is stopping.
            (Wait::FinalityChange(changes), None) => drop(changes.changed().await),
            (Wait::FinalityChange(changes), Some(deadline)) => {
                drop(timeout_at(deadline, changes.changed()).await);
            }
        }
    }

    async fn read_item(&mut self) -> Result<Option<Answer<DepositPage>>, RpcError> {
        let is_due = self.is_page_due();
        let result = self.read_page(is_due).await;
        // A node that is not current has no empty page, and tries again after the same time.
        if let Some((duration, deadline)) = &mut self.timeout
            && result.as_ref().map_or(is_due, Option::is_some)
        {
            *deadline = Instant::now() + *duration;
        }
        result.or_else(|error| if is_temporary(&error) { Ok(None) } else { Err(error) })
    }
}

pub(crate) async fn open_deposit_feed(
    handle: EngineHandle,
    SubscribeDeposits { cursor, addresses, wait_ms }: SubscribeDeposits,
    format: AddressFormat,
) -> Result<DepositFeed, RpcError> {
    let scan = DepositScan::new(cursor, addresses, SUBSCRIPTION_PAGE_SIZE, format)?;
    // Reports a bad cursor. The page is dropped: no memory limit would count it until it is sent.
    DepositScan { limit: 1, ..scan.clone() }.advance_with_cache(&handle, true).await?;
    Ok(DepositFeed::new(handle, scan, wait_ms.map(|it| it.max(MIN_SUBSCRIPTION_WAIT_MS))))
}

fn report_incomplete_scan(next_cursor: Option<Cursor>) -> RpcError {
    let message = "the scan has found no deposit so far; continue from data.next_cursor";
    let data = Some(ErrorData { next_cursor, ..<_>::default() });
    RpcError { data, ..RpcError::new(ErrorCode::ScanIncomplete, message) }
}

async fn poll_deposits(
    mut feed: DepositFeed,
    scan_deadline: Instant,
) -> Result<Answer<DepositPage>, RpcError> {
    loop {
        let is_due = feed.is_page_due();
        match feed.read_page(is_due).await {
            Ok(Some(page)) => return Ok(page),
            Err(error) if is_due || !is_temporary(&error) => return Err(error),
            Ok(None) if is_due && Instant::now() >= scan_deadline => {
                return Err(report_incomplete_scan(feed.scan.cursor));
            }
            _ if matches!(feed.wait, Wait::Nothing) => {}
            _ => {
                feed.handle.caller.admit_reader()?;
                feed.wait_until_ready().await;
            }
        }
    }
}

pub(crate) async fn get_deposits(
    handle: EngineHandle,
    GetDeposits { cursor, addresses, limit, wait_ms }: GetDeposits,
    format: AddressFormat,
) -> Result<Answer<DepositPage>, RpcError> {
    let limit = crate::history::resolve_limit(limit, MAX_PAGE_SIZE)?;
    let mut scan = DepositScan::new(cursor, addresses, limit, format)?;
    let deadline = Instant::now() + SCAN_TIMEOUT;
    if wait_ms > Some(0) {
        return poll_deposits(DepositFeed::new(handle, scan, wait_ms), deadline).await;
    }
    loop {
        let step = scan.advance(&handle).await?;
        if step.end_height.is_some() || !step.is_empty {
            return Ok(step.page);
        }
        if Instant::now() >= deadline {
            return Err(report_incomplete_scan(scan.cursor));
        }
    }
}
