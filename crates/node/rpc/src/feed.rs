//! The feeds of deposits and checkpoints. Subscriptions read them from the store at the pace of
//! their subscriber, so they have no gap and queue nothing.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::{Address, Certificate, Receipt};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    address_format::AddressFormat,
    engine_handle::{EngineHandle, QueryResult, create_shutdown_error},
    freshness::require_current,
    history::{
        get_committee, iter_receipts, load_certificate, load_certificates, load_receipt_page,
        report_absence, resolve_limit,
    },
    recovered_history,
    retention::require_retained,
    view::NodeView,
};

/// Work of one job, in receipts and certificates read: a few milliseconds.
const SCAN_BUDGET: usize = 4096;
/// Certificates per read. A cursor also advances over this many checkpoints without receipts.
const SCAN_STEP: usize = 64;
/// The cost of reading one checkpoint, apart from its receipts.
const CHECKPOINT_SCAN_COST: usize = 32;
/// How long `pawl_getDeposits` scans for a first deposit.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// Certificates that a subscription holds while its subscriber is slow: 24 MiB for all 8,192.
const SUBSCRIPTION_CERTIFICATES: usize = 4;
/// Deposits in one notification.
const SUBSCRIPTION_PAGE_SIZE: usize = 100;

#[derive(Clone)]
struct DepositScan {
    cursor: Option<Cursor>,
    addresses: Option<Arc<HashSet<Address>>>,
    limit: usize,
}

impl DepositScan {
    fn new(parameters: GetDeposits, format: AddressFormat) -> Result<Self, RpcError> {
        let address_count = parameters.addresses.as_ref().map_or(1, Vec::len);
        if !(1..=MAX_FILTER_ADDRESSES).contains(&address_count) {
            let reason = format!(
                "expected null or 1 to {MAX_FILTER_ADDRESSES} entries, not {address_count}"
            );
            return Err(RpcError::for_parameter("addresses", reason));
        }
        let parse_entry =
            |(index, text)| format.parse_address(format_args!("addresses[{index}]"), text);
        let addresses = parameters
            .addresses
            .as_ref()
            .map(|it| it.iter().enumerate().map(parse_entry).collect());
        Ok(Self {
            cursor: parameters.cursor,
            addresses: Option::<Result<_, _>>::transpose(addresses)?.map(Arc::new),
            limit: resolve_limit(parameters.limit, MAX_PAGE_SIZE)?,
        })
    }

    /// Scans for one turn of the event loop and advances the cursor.
    /// Also returns whether the scan reached the end of the final ledger.
    async fn advance(&mut self, handle: &EngineHandle) -> Result<(DepositPage, bool), RpcError> {
        let scan = self.clone();
        let is_sufficient = |(page, is_complete): &(DepositPage, bool), is_newest| {
            !is_complete || (is_newest && !page.deposits.is_empty())
        };
        let (page, is_complete) =
            handle.read_final_data(move |view| scan.read_page(view), is_sufficient).await?;
        self.cursor = Some(page.next_cursor);
        Ok((page, is_complete))
    }

    /// Checks the cursor, and returns the height and index of the first receipt after it.
    fn locate_cursor(view: &NodeView, cursor: &Cursor) -> QueryResult<(u64, u32)> {
        let Status { chain_id, checkpoint_height: newest, .. } = &view.status;
        let height = cursor.checkpoint_height;
        let refuse = |reason: &str| Err(RpcError::for_parameter("cursor", reason).into());
        if height > *newest {
            let message =
                format!("the node is at checkpoint {newest}, behind the cursor at {height}");
            return Err(report_absence(&view.status, ErrorCode::BehindCursor, message));
        }
        let (hash, receipt_count) = if height == 0 {
            (*chain_id, 0)
        } else {
            let certificate = load_certificate(view, height)?;
            (certificate.checkpoint_hash, certificate.checkpoint.receipt_count)
        };
        if !hash.0.starts_with(&cursor.checkpoint_prefix) || cursor.receipt_count > receipt_count {
            return refuse(&format!("it does not match this node's checkpoint {height}"));
        }
        let is_at_end = cursor.receipt_count == receipt_count;
        Ok(if is_at_end { (height + 1, 0) } else { (height, cursor.receipt_count) })
    }

    fn is_selected(&self, receipt: &Receipt) -> bool {
        self.addresses.as_ref().is_none_or(|set| set.contains(&receipt.recipient))
    }

    /// Rule V8. Reads one checkpoint after a `cursor` that is not of the node's own chain.
    fn read_recovered_page(&self, view: &NodeView, cursor: &Cursor) -> QueryResult<DepositPage> {
        let (deposits, end_cursor) = recovered_history::read_deposits(view, cursor)?;
        let selected =
            deposits.into_iter().filter(|(deposit, _)| self.is_selected(&deposit.receipt));
        let (deposits, cursors): (Vec<_>, Vec<_>) = selected.take(self.limit).unzip();
        let next_cursor = cursors.get(self.limit - 1).copied().unwrap_or(end_cursor);
        let Status { checkpoint_height, finality, .. } = view.status;
        Ok(DepositPage { deposits, next_cursor, checkpoint_height, finality })
    }

    fn read_page(&self, view: &NodeView) -> QueryResult<(DepositPage, bool)> {
        let Status { chain_id, checkpoint_height: newest, finality, .. } = view.status;
        let mut next_cursor =
            self.cursor.map_or_else(|| recovered_history::create_first_cursor(view), Ok)?;
        if !chain_id.0.starts_with(&next_cursor.chain_prefix) {
            return Ok((self.read_recovered_page(view, &next_cursor)?, false));
        }
        let (mut height, mut first_index) = Self::locate_cursor(view, &next_cursor)?;
        let (mut deposits, mut cost) = (Vec::new(), 0);
        // The certificates say which checkpoints have receipts, so a missing list is noticed.
        'scan: while height <= newest {
            // The next page reports the gap.
            if !deposits.is_empty() && view.find_retained_range(height)?.is_none() {
                break;
            }
            for certificate in load_certificates(view, height, SCAN_STEP)? {
                if cost >= SCAN_BUDGET {
                    break 'scan;
                }
                let create_cursor =
                    |count| Cursor::new(&chain_id, height, &certificate.checkpoint_hash, count);
                for entry in iter_receipts(view, &certificate, first_index)? {
                    let (index, receipt) = entry?;
                    if self.is_selected(&receipt) {
                        deposits.push(Deposit::new(&certificate.checkpoint, index, receipt));
                    }
                    cost += 1;
                    if deposits.len() == self.limit || cost >= SCAN_BUDGET {
                        next_cursor = create_cursor(index + 1);
                        break 'scan;
                    }
                }
                let receipt_count = certificate.checkpoint.receipt_count;
                if receipt_count > 0 || height - next_cursor.checkpoint_height >= SCAN_STEP as u64 {
                    next_cursor = create_cursor(receipt_count);
                    cost += CHECKPOINT_SCAN_COST;
                }
                (height, first_index, cost) = (height + 1, 0, cost + 1);
            }
        }
        let is_complete = height > newest;
        if is_complete && deposits.is_empty() {
            require_current(&view.status)?;
        }
        Ok((
            DepositPage { deposits, next_cursor, checkpoint_height: newest, finality },
            is_complete,
        ))
    }
}

pub(crate) async fn get_deposits(
    handle: EngineHandle,
    parameters: GetDeposits,
    format: AddressFormat,
) -> Result<DepositPage, RpcError> {
    let mut scan = DepositScan::new(parameters, format)?;
    let deadline = Instant::now() + SCAN_TIMEOUT;
    loop {
        let (page, is_complete) = scan.advance(&handle).await?;
        if is_complete || !page.deposits.is_empty() {
            return Ok(page);
        }
        if Instant::now() >= deadline {
            let message = "the scan has found no deposit so far; continue from data.next_cursor";
            let data = Some(ErrorData { next_cursor: Some(page.next_cursor), ..<_>::default() });
            return Err(RpcError { data, ..RpcError::new(ErrorCode::ScanIncomplete, message) });
        }
    }
}

fn read_checkpoints(view: &NodeView, parameters: &GetCheckpoints) -> QueryResult<CheckpointPage> {
    let Status { checkpoint_height, finality, .. } = view.status;
    let (first, limit) =
        (parameters.height, resolve_limit(parameters.limit, MAX_PAGE_CHECKPOINTS)?);
    let mut page =
        CheckpointPage { checkpoints: Vec::new(), committee: None, checkpoint_height, finality };
    if first > checkpoint_height {
        if first > checkpoint_height + 1 {
            let message =
                format!("the node is at checkpoint {checkpoint_height}, behind height {first}");
            return Err(report_absence(&view.status, ErrorCode::BehindCursor, message));
        }
        require_current(&view.status)?;
        return Ok(page);
    }
    let mut receipt_count = 0;
    for height in (first..=checkpoint_height).take(limit) {
        // The next page reports the gap.
        if height > first && view.find_retained_range(height)?.is_none() {
            break;
        }
        let certificate = load_certificate(view, height)?;
        let checkpoint = &certificate.checkpoint;
        let is_end_of_term = checkpoint.next_committee_hash != checkpoint.committee_hash;
        receipt_count += checkpoint.receipt_count as usize;
        if receipt_count > MAX_PAGE_RECEIPTS && height > first {
            break;
        }
        let receipts = load_receipt_page(view, &certificate, 0)?;
        page.checkpoints.push(CheckpointEntry { certificate, receipts });
        if is_end_of_term {
            break;
        }
    }
    if parameters.include_committee == Some(true) {
        page.committee = Some(get_committee(view, GetCommittee { height: Some(first) })?);
    }
    Ok(page)
}

/// Returns whether `error` ends once the node has finalized more.
fn is_temporary(error: &RpcError) -> bool {
    let codes = [ErrorCode::Syncing, ErrorCode::BehindCursor, ErrorCode::NotFinal];
    codes.into_iter().any(|code| error.has_code(code))
}

pub(crate) async fn get_checkpoints(
    handle: EngineHandle,
    parameters: GetCheckpoints,
) -> Result<CheckpointPage, RpcError> {
    let wait = Duration::from_millis(parameters.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let (deadline, mut changes) = (Instant::now() + wait, handle.watch_finality());
    loop {
        let parameters = parameters.clone();
        let read_page = move |view: &NodeView| read_checkpoints(view, &parameters);
        let is_sufficient =
            |page: &CheckpointPage, is_newest| is_newest && !page.checkpoints.is_empty();
        let result = handle.read_final_data(read_page, is_sufficient).await;
        let can_improve =
            result.as_ref().map_or_else(is_temporary, |page| page.checkpoints.is_empty());
        if !can_improve || Instant::now() >= deadline {
            return result;
        }
        // After a timeout, one more query reports the node's current state.
        drop(timeout_at(deadline, changes.changed()).await);
    }
}

async fn wait_for_change(changes: &mut watch::Receiver<()>) -> Result<(), RpcError> {
    changes.changed().await.map_err(|_| create_shutdown_error())
}

pub(crate) async fn stream_deposits(
    handle: EngineHandle,
    SubscribeDeposits { cursor, addresses }: SubscribeDeposits,
    format: AddressFormat,
) -> Result<impl Stream<Item = Result<DepositPage, RpcError>>, RpcError> {
    let scan = DepositScan::new(
        GetDeposits { cursor, addresses, limit: Some(SUBSCRIPTION_PAGE_SIZE) },
        format,
    )?;
    let changes = handle.watch_finality();
    // Reports a bad cursor. The page is dropped: no memory limit would count it until it is sent.
    DepositScan { limit: 1, ..scan.clone() }.advance(&handle).await?;
    let state = (handle, scan, changes, false);
    let pages =
        stream::try_unfold(state, |(handle, mut scan, mut changes, mut is_complete)| async move {
            loop {
                if is_complete {
                    wait_for_change(&mut changes).await?;
                }
                is_complete = match scan.advance(&handle).await {
                    Ok((page, is_complete)) if page.deposits.is_empty() => is_complete,
                    Ok((page, is_complete)) => {
                        return Ok(Some((page, (handle, scan, changes, is_complete))));
                    }
                    Err(error) if is_temporary(&error) => true,
                    Err(error) => return Err(error),
                };
            }
        });
    Ok(pages)
}

pub(crate) async fn stream_certificates(
    handle: EngineHandle,
    parameters: SubscribeCertificates,
) -> Result<impl Stream<Item = Result<Certificate, RpcError>>, RpcError> {
    let changes = handle.watch_finality();
    let find_first_height = move |view: &NodeView| match parameters.height {
        Some(height) => require_retained(view, height.max(1)).map(|_| height.max(1)),
        None => Ok(require_current(&view.status)? + 1),
    };
    let height = handle.read_view(find_first_height).await?;
    let pages =
        stream::try_unfold((handle, changes, height), |(handle, mut changes, height)| async move {
            loop {
                match handle
                    .read_view(move |view| {
                        load_certificates(view, height, SUBSCRIPTION_CERTIFICATES)
                    })
                    .await
                {
                    Ok(page) => {
                        let next_height = height + page.len() as u64;
                        return Ok(Some((
                            stream::iter(page).map(Ok),
                            (handle, changes, next_height),
                        )));
                    }
                    Err(error) if is_temporary(&error) => wait_for_change(&mut changes).await?,
                    Err(error) => return Err(error),
                }
            }
        });
    Ok(pages.try_flatten())
}
