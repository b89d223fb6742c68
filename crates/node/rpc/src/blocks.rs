//! The methods that read the built-in chain's blocks from a snapshot.

use pawl_api::{limits::*, methods::*, *};
use pawl_certificate::Header;
use pawl_chain::dag::{DagReader, StoredBlock};

use crate::{
    engine_handle::QueryResult,
    freshness::require_current,
    history::{report_absence, resolve_limit},
    retention::{report_pruned, report_unknown},
    view::NodeView,
};

pub(crate) const DEFAULT_DAG_HEIGHTS: usize = 100;
/// No further epoch joins a result of `pawl_getDag` that has this many blocks.
const MAX_DAG_BLOCKS: usize = 2000;

/// Fails if the epoch at the pivot `height` is pruned.
fn require_retained_epoch(view: &NodeView, height: u64) -> QueryResult<()> {
    match DagReader(&*view.snapshot).is_epoch_retained(height)? {
        false => Err(report_pruned(&view.status, &format!("pivot height {height} is pruned"))),
        true => Ok(()),
    }
}

fn load_pivot_block(view: &NodeView, height: u64) -> QueryResult<StoredBlock> {
    require_retained_epoch(view, height)?;
    Ok(DagReader(&*view.snapshot).get_pivot_block(height)?)
}

fn describe_block(status: &Status, block: StoredBlock) -> BlockInfo {
    let StoredBlock { hash, header, is_pivot, checkpoint_height, transaction_count } = block;
    let is_final = checkpoint_height.is_some();
    let unfinalized_at_height = (!is_final).then_some(status.checkpoint_height);
    BlockInfo {
        hash,
        header,
        is_final,
        is_pivot,
        checkpoint_height,
        unfinalized_at_height,
        transaction_count,
    }
}

pub(crate) fn get_block(view: &NodeView, parameters: GetBlock) -> QueryResult<BlockInfo> {
    let (status, dag) = (&view.status, DagReader(&*view.snapshot));
    let Status { tip_height, finalized_height, .. } = *status;
    let block = match parameters.block {
        BlockSelector::Hash(hash) => {
            dag.find_block(&hash)?.ok_or_else(|| report_unknown(status, format!("block {hash}")))?
        }
        BlockSelector::PivotHeight(height) if height > tip_height => {
            let message = format!("pivot height {height} is above the tip at {tip_height}");
            return Err(report_absence(status, ErrorCode::NotFound, message));
        }
        BlockSelector::PivotHeight(height) => load_pivot_block(view, height)?,
        BlockSelector::Latest => {
            load_pivot_block(view, require_current(status).map(|_| tip_height)?)?
        }
        BlockSelector::Finalized => {
            load_pivot_block(view, require_current(status).map(|_| finalized_height)?)?
        }
    };
    let block = describe_block(status, block);
    if !block.is_final && parameters.allow_stale != Some(true) {
        require_current(status)?;
    }
    Ok(block)
}

pub(crate) fn get_headers(view: &NodeView, parameters: GetHeaders) -> QueryResult<Vec<Header>> {
    let (first, newest) = (parameters.height, view.status.finalized_height);
    let limit = resolve_limit(parameters.limit, MAX_PAGE_SIZE)?;
    if first == 0 {
        let reason = "expected at least 1; the genesis block has no header";
        return Err(RpcError::for_parameter("height", reason).into());
    }
    if first > newest {
        let message = format!("pivot height {first} is not final; the newest is {newest}");
        return Err(report_absence(&view.status, ErrorCode::NotFinal, message));
    }
    let load_header = |height| Ok(load_pivot_block(view, height)?.header);
    (first..=newest).take(limit).map(load_header).collect()
}

pub(crate) fn get_dag(view: &NodeView, parameters: GetDag) -> QueryResult<DagView> {
    let limit = resolve_limit(parameters.limit.or(Some(DEFAULT_DAG_HEIGHTS)), MAX_DAG_HEIGHTS)?;
    if parameters.allow_stale != Some(true) {
        require_current(&view.status)?;
    }
    let Status { tip_height, checkpoint_height, .. } = view.status;
    let first_retained = DagReader(&*view.snapshot).get_first_retained_height()?;
    let default_first = (tip_height + 1).saturating_sub(limit as u64).max(first_retained);
    let first = parameters.height.unwrap_or(default_first);
    require_retained_epoch(view, first)?;
    let mut blocks = Vec::new();
    for height in (first..=tip_height).take(limit) {
        require_retained_epoch(view, height)?;
        let epoch = DagReader(&*view.snapshot).get_epoch(height)?;
        blocks.extend(epoch.into_iter().map(|block| describe_block(&view.status, block)));
        if blocks.len() >= MAX_DAG_BLOCKS {
            break;
        }
    }
    Ok(DagView { blocks, refused_forks: view.refused_forks.to_vec(), checkpoint_height })
}
