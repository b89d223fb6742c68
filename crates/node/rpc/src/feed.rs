//! The feeds of deposits and checkpoints. Subscriptions read them from the store at the pace of
//! their subscriber, so they have no gap and queue nothing.

use std::{collections::HashSet, sync::Arc, time::Duration};

use jsonrpsee::{
    core::SubscriptionResult,
    server::{PendingSubscriptionSink, SubscriptionSink},
};
use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::Address;
use pawl_engine::Queries;
use serde::Serialize;
use serde_json::value::to_raw_value;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    answers::{self, load_certificate, report_absence, resolve_limit},
    budget::Meter,
    engine_handle::{EngineHandle, QueryResult},
    freshness::require_current,
    methods::reject_subscription,
};

/// Work of one turn of the event loop, in receipts read: about 2 ms.
const SCAN_BUDGET: usize = 4096;
/// The cost of reading one checkpoint, apart from its receipts.
const CHECKPOINT_SCAN_COST: usize = 32;
/// How long `pawl_getDeposits` scans for a first match of `addresses`.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// Deposits or certificates that a subscription holds while its subscriber is slow.
const SUBSCRIPTION_PAGE_SIZE: usize = 100;

#[derive(Clone)]
struct DepositScan {
    cursor: Option<Cursor>,
    addresses: Option<Arc<HashSet<Address>>>,
    limit: usize,
}

impl DepositScan {
    fn new(parameters: GetDeposits) -> Result<Self, RpcError> {
        let address_count = parameters.addresses.as_ref().map_or(1, Vec::len);
        if !(1..=MAX_FILTER_ADDRESSES).contains(&address_count) {
            let reason = format!(
                "expected null or 1 to {MAX_FILTER_ADDRESSES} entries, not {address_count}"
            );
            return Err(RpcError::for_parameter("addresses", reason));
        }
        Ok(Self {
            cursor: parameters.cursor,
            addresses: parameters.addresses.map(|list| Arc::new(list.into_iter().collect())),
            limit: resolve_limit(parameters.limit, MAX_PAGE_SIZE)?,
        })
    }

    /// Scans for one turn of the event loop and advances the cursor.
    /// Also returns whether the scan reached the end of the final ledger.
    async fn advance(&mut self, handle: &EngineHandle) -> Result<(DepositPage, bool), RpcError> {
        let scan = self.clone();
        let (page, is_complete) = handle.run_query(move |queries| scan.read_page(queries)).await?;
        self.cursor = Some(page.next_cursor);
        Ok((page, is_complete))
    }

    /// Checks the cursor, and returns the height and index of the first receipt after it.
    fn locate_cursor(queries: &Queries, cursor: &Cursor) -> QueryResult<(u64, u32)> {
        let Status { chain_id, checkpoint_height: newest, .. } = &queries.status;
        let height = cursor.checkpoint_height;
        let refuse = |reason: &str| Err(RpcError::for_parameter("cursor", reason).into());
        if !chain_id.0.starts_with(&cursor.chain_prefix) {
            return refuse(&format!("it belongs to another chain than {chain_id}"));
        }
        if height > *newest {
            let message =
                format!("the node is at checkpoint {newest}, behind the cursor at {height}");
            return Err(report_absence(&queries.status, ErrorCode::BehindCursor, message));
        }
        let (hash, receipt_count) = if height == 0 {
            (*chain_id, 0)
        } else {
            let certificate = load_certificate(queries, height)?;
            (certificate.checkpoint_hash, certificate.checkpoint.receipt_count)
        };
        if !hash.0.starts_with(&cursor.checkpoint_prefix) || cursor.receipt_count > receipt_count {
            return refuse(&format!("it does not match this node's checkpoint {height}"));
        }
        let is_at_end = cursor.receipt_count == receipt_count;
        Ok(if is_at_end { (height + 1, 0) } else { (height, cursor.receipt_count) })
    }

    fn read_page(&self, queries: &Queries) -> QueryResult<(DepositPage, bool)> {
        let Status { chain_id, checkpoint_height: newest, finality, .. } = queries.status;
        let mut next_cursor = self.cursor.unwrap_or(Cursor::new(&chain_id, 0, &chain_id, 0));
        let (mut height, mut first_index) = Self::locate_cursor(queries, &next_cursor)?;
        let (mut deposits, mut cost, mut is_complete) = (Vec::new(), 0, false);
        // The height and count of the receipts that have been examined.
        let mut position = None;
        while deposits.len() < self.limit && cost < SCAN_BUDGET {
            let entry = queries.ledger.scan_receipts(height, 1)?.pop();
            let Some((checkpoint_height, receipts)) = entry.filter(|entry| entry.0 <= newest)
            else {
                is_complete = true;
                break;
            };
            cost += CHECKPOINT_SCAN_COST + receipts.len();
            for (index, receipt) in (0..).zip(receipts).skip(first_index as usize) {
                position = Some((checkpoint_height, index + 1));
                if self.addresses.as_ref().is_none_or(|set| set.contains(&receipt.recipient)) {
                    deposits.push(Deposit { receipt, checkpoint_height, index });
                    if deposits.len() == self.limit {
                        break;
                    }
                }
            }
            (height, first_index) = (checkpoint_height + 1, 0);
        }
        if let Some((height, receipt_count)) = position {
            let hash = load_certificate(queries, height)?.checkpoint_hash;
            next_cursor = Cursor::new(&chain_id, height, &hash, receipt_count);
        }
        if is_complete && deposits.is_empty() {
            require_current(&queries.status)?;
        }
        Ok((
            DepositPage { deposits, next_cursor, checkpoint_height: newest, finality },
            is_complete,
        ))
    }
}

pub(crate) async fn get_deposits(
    handle: Arc<EngineHandle>,
    parameters: GetDeposits,
) -> Result<DepositPage, RpcError> {
    let mut scan = DepositScan::new(parameters)?;
    let deadline = Instant::now() + SCAN_TIMEOUT;
    loop {
        let (page, is_complete) = scan.advance(&handle).await?;
        if is_complete || !page.deposits.is_empty() {
            return Ok(page);
        }
        if Instant::now() >= deadline {
            let message = "no deposit matches `addresses` so far; continue from data.next_cursor";
            let data = Some(ErrorData { next_cursor: Some(page.next_cursor), ..<_>::default() });
            return Err(RpcError { data, ..RpcError::new(ErrorCode::ScanIncomplete, message) });
        }
    }
}

fn read_checkpoints(queries: &Queries, parameters: &GetCheckpoints) -> QueryResult<CheckpointPage> {
    let Status { checkpoint_height, finality, .. } = queries.status;
    let (first, limit) =
        (parameters.height, resolve_limit(parameters.limit, MAX_PAGE_CHECKPOINTS)?);
    let mut page =
        CheckpointPage { checkpoints: Vec::new(), committee: None, checkpoint_height, finality };
    if first > checkpoint_height {
        if first > checkpoint_height + 1 {
            let message =
                format!("the node is at checkpoint {checkpoint_height}, behind height {first}");
            return Err(report_absence(&queries.status, ErrorCode::BehindCursor, message));
        }
        require_current(&queries.status)?;
        return Ok(page);
    }
    let mut receipt_count = 0;
    for height in (first..=checkpoint_height).take(limit) {
        let certificate = load_certificate(queries, height)?;
        let checkpoint = &certificate.checkpoint;
        let is_end_of_term = checkpoint.next_committee_hash != checkpoint.committee_hash;
        receipt_count += checkpoint.receipt_count as usize;
        if receipt_count > MAX_PAGE_RECEIPTS && height > first {
            break;
        }
        let mut receipts = answers::load_receipts(queries, &certificate)?;
        receipts.truncate(MAX_PAGE_RECEIPTS);
        page.checkpoints.push(CheckpointEntry { certificate, receipts });
        if is_end_of_term {
            break;
        }
    }
    if parameters.include_committee == Some(true) {
        page.committee =
            Some(answers::get_committee(queries, GetCommittee { height: Some(first) })?);
    }
    Ok(page)
}

/// Returns whether `error` ends once the node has finalized more.
fn is_temporary(error: &RpcError) -> bool {
    let codes = [ErrorCode::Syncing, ErrorCode::BehindCursor, ErrorCode::NotFinal];
    codes.into_iter().any(|code| error.has_code(code))
}

pub(crate) async fn get_checkpoints(
    handle: Arc<EngineHandle>,
    parameters: GetCheckpoints,
) -> Result<CheckpointPage, RpcError> {
    let wait = Duration::from_millis(parameters.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let (deadline, mut changes) = (Instant::now() + wait, handle.watch_finality());
    loop {
        let parameters = parameters.clone();
        let result = handle.run_query(move |queries| read_checkpoints(queries, &parameters)).await;
        let can_improve =
            result.as_ref().map_or_else(is_temporary, |page| page.checkpoints.is_empty());
        if !can_improve || Instant::now() >= deadline {
            return result;
        }
        // After a timeout, one more query reports the node's current state.
        drop(timeout_at(deadline, changes.changed()).await);
    }
}

/// An accepted subscription.
struct Subscriber {
    sink: SubscriptionSink,
    changes: watch::Receiver<()>,
    meter: Meter,
}

impl Subscriber {
    /// Waits while the connection's buffer is full.
    async fn send_item(&self, item: &impl Serialize) -> SubscriptionResult {
        let json = to_raw_value(item)?;
        let length = json.get().len();
        self.meter.charge_message(length);
        Ok(self.sink.send(json).await.inspect_err(|_| self.meter.release_messages(length))?)
    }

    async fn wait_for_change(&mut self) -> SubscriptionResult {
        tokio::select! {
            () = self.sink.closed() => Err("the subscription is closed".into()),
            result = self.changes.changed() => Ok(result?),
        }
    }
}

pub(crate) async fn send_deposits(
    handle: Arc<EngineHandle>,
    SubscribeDeposits { cursor, addresses }: SubscribeDeposits,
    pending: PendingSubscriptionSink,
    meter: Meter,
) -> SubscriptionResult {
    let parameters = GetDeposits { cursor, addresses, limit: Some(SUBSCRIPTION_PAGE_SIZE) };
    let mut scan = match DepositScan::new(parameters) {
        Ok(scan) => scan,
        Err(error) => return reject_subscription(pending, error).await,
    };
    let changes = handle.watch_finality();
    let mut result = scan.advance(&handle).await;
    if let Err(error) = result {
        return reject_subscription(pending, error).await;
    }
    let mut subscriber = Subscriber { sink: pending.accept().await?, changes, meter };
    while !subscriber.sink.is_closed() {
        match result {
            Ok((page, is_complete)) => {
                if !page.deposits.is_empty() {
                    subscriber.send_item(&page).await?;
                }
                if is_complete {
                    subscriber.wait_for_change().await?;
                }
            }
            Err(error) if is_temporary(&error) => subscriber.wait_for_change().await?,
            Err(error) => return Err(error.into()),
        }
        result = scan.advance(&handle).await;
    }
    Ok(())
}

pub(crate) async fn send_certificates(
    handle: Arc<EngineHandle>,
    parameters: SubscribeCertificates,
    pending: PendingSubscriptionSink,
    meter: Meter,
) -> SubscriptionResult {
    let changes = handle.watch_finality();
    let find_first_height = move |queries: &Queries| match parameters.height {
        Some(height) => Ok(height.max(1)),
        None => {
            require_current(&queries.status)?;
            Ok(queries.status.checkpoint_height + 1)
        }
    };
    let mut height = match handle.run_query(find_first_height).await {
        Ok(height) => height,
        Err(error) => return reject_subscription(pending, error).await,
    };
    let mut subscriber = Subscriber { sink: pending.accept().await?, changes, meter };
    loop {
        let parameters = GetCertificates { height, limit: Some(SUBSCRIPTION_PAGE_SIZE) };
        match handle.run_query(|queries| answers::get_certificates(queries, parameters)).await {
            Ok(certificates) => {
                for certificate in certificates {
                    subscriber.send_item(&certificate).await?;
                    height += 1;
                }
            }
            Err(error) if is_temporary(&error) => subscriber.wait_for_change().await?,
            Err(error) => return Err(error.into()),
        }
    }
}
