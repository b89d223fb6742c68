//! A position in the final ledger with a filter, which advances over the store or the cache.

use std::sync::Arc;

use pawl_api::{limits::*, *};
use pawl_certificate::{Address, Hash, Receipt};

use super::{cache::Cache, deposit_index::DepositIndex};
use crate::{
    address_format::AddressFormat,
    engine_handle::{EngineHandle, QueryResult},
    freshness::require_current,
    history::{iter_receipts, load_certificate, load_certificates, report_absence},
    recovered_history,
    transport::{Answer, JsonText},
    view::NodeView,
};

/// Work of one step, in receipts and certificates read: a few milliseconds.
const SCAN_BUDGET: usize = 4096;
/// Certificates per read. A cursor also advances over this many checkpoints without receipts.
const SCAN_STEP: usize = 64;
/// The cost of reading one checkpoint, apart from its receipts.
const CHECKPOINT_SCAN_COST: usize = 32;

#[derive(Clone)]
pub(super) struct DepositScan {
    pub cursor: Option<Cursor>,
    /// Sorted and distinct.
    pub addresses: Option<Arc<[Address]>>,
    pub limit: usize,
}

pub(super) struct ScanStep {
    pub page: Answer<DepositPage>,
    /// Whether the page has no deposit.
    pub is_empty: bool,
    /// The newest checkpoint, if the scan has reached its end.
    pub end_height: Option<u64>,
    pub has_conflict: bool,
}

/// Returns the height and index of the first receipt after `cursor`, whose checkpoint has `hash` and
/// `receipt_count`.
fn locate_receipt(
    cursor: &Cursor,
    hash: &Hash,
    receipt_count: u32,
) -> Result<(u64, u32), RpcError> {
    let height = cursor.checkpoint_height;
    if !hash.0.starts_with(&cursor.checkpoint_prefix) || cursor.receipt_count > receipt_count {
        let reason = format!("it does not match this node's checkpoint {height}");
        return Err(RpcError::for_parameter("cursor", reason));
    }
    let is_at_end = cursor.receipt_count == receipt_count;
    Ok(if is_at_end { (height + 1, 0) } else { (height, cursor.receipt_count) })
}

/// Returns whether `cursor` moves to the end of a checkpoint that has been scanned.
fn is_cursor_advanced(cursor: &Cursor, height: u64, receipt_count: u32) -> bool {
    receipt_count > 0 || height - cursor.checkpoint_height >= SCAN_STEP as u64
}

impl DepositScan {
    pub fn new(
        cursor: Option<Cursor>,
        addresses: Option<Vec<AddressText>>,
        limit: usize,
        format: AddressFormat,
    ) -> Result<Self, RpcError> {
        let Some(texts) = addresses else { return Ok(Self { cursor, addresses: None, limit }) };
        if !(1..=MAX_FILTER_ADDRESSES).contains(&texts.len()) {
            let reason = format!(
                "expected null or 1 to {MAX_FILTER_ADDRESSES} entries, not {}",
                texts.len()
            );
            return Err(RpcError::for_parameter("addresses", reason));
        }
        let parse_entry =
            |(index, text)| format.parse_address(format_args!("addresses[{index}]"), text);
        let mut addresses =
            texts.iter().enumerate().map(parse_entry).collect::<Result<Vec<_>, _>>()?;
        addresses.sort_unstable();
        addresses.dedup();
        Ok(Self { cursor, addresses: Some(addresses.into()), limit })
    }

    /// Takes one step over the store.
    pub async fn advance(&mut self, handle: &EngineHandle) -> Result<ScanStep, RpcError> {
        let scan = self.clone();
        let is_sufficient = |(page, is_complete): &(DepositPage, bool), is_newest| {
            !is_complete || (is_newest && !page.deposits.is_empty())
        };
        let (page, is_complete) =
            handle.read_final_data(move |view| scan.read_page(view), is_sufficient).await?;
        self.cursor = Some(page.next_cursor);
        Ok(ScanStep {
            is_empty: page.deposits.is_empty(),
            end_height: is_complete.then_some(page.checkpoint_height),
            has_conflict: page.finality == FinalityState::Conflict,
            page: Answer::Value(page),
        })
    }

    /// Takes one step, over the cache if that covers the cursor. An empty page at the end may be sent
    /// to a client only if `needs_current` is true.
    pub async fn advance_with_cache(
        &mut self,
        handle: &EngineHandle,
        needs_current: bool,
    ) -> Result<ScanStep, RpcError> {
        let cache = &handle.client.feeds.deposits;
        let view = match needs_current {
            true => handle.get_new_trusted_view().await?,
            false => handle.get_recent_view().await?,
        };
        let is_cached = |cursor: &Cursor| {
            view.status.chain_id.0.starts_with(&cursor.chain_prefix)
                && cursor.checkpoint_height <= view.status.checkpoint_height
                && cache.covers_height(&view, cursor.checkpoint_height)
        };
        let Some(cursor) = self.cursor.filter(is_cached) else {
            drop(view);
            return self.advance(handle).await;
        };
        let index = cache.load_item(&handle.client, &view, cursor.checkpoint_height).await?;
        let start =
            locate_receipt(&cursor, &index.checkpoint_hash, index.end_cursor.receipt_count)?;
        let step = self.read_cached_page(handle, &view, cache, cursor, start).await?;
        if step.is_empty && step.end_height.is_some() && (needs_current || step.has_conflict) {
            require_current(&view.status)?;
        }
        Ok(step)
    }

    async fn read_cached_page(
        &mut self,
        handle: &EngineHandle,
        view: &Arc<NodeView>,
        cache: &Arc<Cache<DepositIndex>>,
        mut next_cursor: Cursor,
        (mut height, mut first_index): (u64, u32),
    ) -> Result<ScanStep, RpcError> {
        let Status { checkpoint_height: newest, finality, .. } = view.status;
        let (mut deposits, mut deposit_count, mut cost) = (JsonText::default(), 0, 0);
        while height <= newest && cost < SCAN_BUDGET && deposit_count < self.limit {
            // A wait for a load would hold the page outside every budget.
            if deposit_count > 0 && cache.find_item(height).is_none() {
                break;
            }
            let index = cache.load_item(&handle.client, view, height).await?;
            let (addresses, end_cursor) = (self.addresses.as_deref(), index.end_cursor);
            let matches = index.find_deposits(addresses, first_index, self.limit - deposit_count);
            matches.iter().for_each(|&it| deposits.append_element(index.encode_deposit(it)));
            deposit_count += matches.len();
            cost += addresses.map_or(0, <[_]>::len).min(end_cursor.receipt_count as usize);
            if let Some(last_index) = matches.last().filter(|_| deposit_count == self.limit) {
                next_cursor = Cursor { receipt_count: last_index + 1, ..end_cursor };
                break;
            }
            if is_cursor_advanced(&next_cursor, height, end_cursor.receipt_count) {
                next_cursor = end_cursor;
            }
            (height, first_index) = (height + 1, 0);
        }
        self.cursor = Some(next_cursor);
        let page =
            DepositPage { deposits: Vec::new(), next_cursor, checkpoint_height: newest, finality };
        Ok(ScanStep {
            page: Answer::Encoded(deposits.insert_into_page(&page)),
            is_empty: deposit_count == 0,
            end_height: (height > newest).then_some(newest),
            has_conflict: finality == FinalityState::Conflict,
        })
    }

    /// Checks the cursor, and returns the height and index of the first receipt after it.
    fn locate_cursor(view: &NodeView, cursor: &Cursor) -> QueryResult<(u64, u32)> {
        let Status { chain_id, checkpoint_height: newest, .. } = &view.status;
        let height = cursor.checkpoint_height;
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
        Ok(locate_receipt(cursor, &hash, receipt_count)?)
    }

    fn is_selected(&self, receipt: &Receipt) -> bool {
        self.addresses.as_ref().is_none_or(|it| it.binary_search(&receipt.recipient).is_ok())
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
                if is_cursor_advanced(&next_cursor, height, receipt_count) {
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
