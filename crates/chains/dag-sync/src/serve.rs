//! Answers peers' requests from the store and the recent batches.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{
    Transaction,
    batch::{BatchId, BatchedBody, BodyLayout, EncodedTransactions},
    dag::Dag,
};
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes, estimate_response_cost};
use pawl_store::StoreResult;

use crate::{
    BlockOutline, MAX_MESSAGE_PAIRINGS, Mirror, Request, Response,
    gossip::Gossip,
    links::Links,
    message::{BATCH_COST, BYTE_COST},
};

/// The estimated time to look up a layout or an empty body (rule S9).
const LOOKUP_COST: Duration = Duration::from_micros(20);

/// Returns the response, and roughly the time that it takes to read and send it.
pub(crate) fn answer_request(
    request: Request,
    mirror: &Mirror,
    links: &Links,
) -> StoreResult<(Response, Duration)> {
    let (dag, max_blocks) = (&mirror.dag, mirror.get_max_header_count());
    let (response, lookup_count) = match &request {
        Request::Epochs { target, locator } => {
            (serve_epochs(target, locator, dag, max_blocks)?.unwrap_or(Response::Unavailable), 0)
        }
        Request::Batches { ids } => {
            let response = Response::Batches(collect_batches(ids, &links.gossip));
            let cost = BATCH_COST * ids.len() as u32 + BYTE_COST * count_bytes(&response) as u32;
            return Ok((response, estimate_response_cost(0) + cost));
        }
        Request::Layouts { hashes } => {
            let layouts = collect_layouts(hashes, dag, links)?;
            let count = layouts.len();
            (if count == 0 { Response::Unavailable } else { Response::Layouts(layouts) }, count)
        }
        Request::Bodies { hashes } => {
            let bodies = load_bodies(hashes, dag)?;
            let empty_count = bodies.iter().filter(|body| body.get_length() == 0).count();
            (
                if bodies.is_empty() { Response::Unavailable } else { Response::Bodies(bodies) },
                empty_count,
            )
        }
    };
    let cost = estimate_response_cost(count_bytes(&response)) + LOOKUP_COST * lookup_count as u32;
    Ok((response, cost))
}

/// Answers `request` from the `bodies` of a prefix of the blocks that it names, for a peer that is no engine.
pub fn create_body_response(request: &Request, bodies: Vec<Vec<Transaction>>) -> Response {
    match request {
        _ if bodies.is_empty() => Response::Unavailable,
        Request::Bodies { .. } => {
            Response::Bodies(bodies.iter().map(|it| EncodedTransactions::new(it)).collect())
        }
        Request::Layouts { .. } => {
            Response::Layouts(bodies.iter().map(|it| BatchedBody::new(it).layout.into()).collect())
        }
        Request::Batches { .. } | Request::Epochs { .. } => Response::Unavailable,
    }
}

/// Returns the batches of the prefix of `ids` that fits a response.
fn collect_batches(ids: &[BatchId], gossip: &Gossip) -> Vec<Option<EncodedTransactions>> {
    let (mut batches, mut byte_count, mut pairing_count) = (Vec::new(), 0, 0);
    for batch in ids.iter().map(|id| gossip.batches.find_batch(*id)) {
        batches.push(batch.map(|it| it.get_encoding().clone()));
        byte_count += batch.map_or(0, |it| it.get_encoding().get_byte_count());
        pairing_count += usize::from(batch.is_some_and(|it| it.needs_pairing()));
        if byte_count > RESPONSE_TARGET_BYTES || pairing_count == MAX_MESSAGE_PAIRINGS {
            break;
        }
    }
    batches
}

/// Returns the layouts of the prefix of `hashes` that is stored and fits a response.
fn collect_layouts(hashes: &[Hash], dag: &Dag, links: &Links) -> StoreResult<Vec<Arc<BodyLayout>>> {
    let (mut layouts, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let Some(summary) = dag.get_summary(hash)?.filter(|_| byte_count <= RESPONSE_TARGET_BYTES)
        else {
            break;
        };
        let layout = links.block_sync.recent_layouts.find_layout(hash).cloned();
        let layout =
            layout.unwrap_or_else(|| BodyLayout::without_batches(summary.transaction_count).into());
        byte_count += layout.count_memory_bytes();
        layouts.push(layout);
    }
    Ok(layouts)
}

/// Rule S5.
fn serve_epochs(
    target: &Hash,
    locator: &[BlockId],
    dag: &Dag,
    max_blocks: usize,
) -> StoreResult<Option<Response>> {
    let Some(summary) = dag.get_summary(target)? else { return Ok(None) };
    let is_pruned = locator
        .last()
        .is_some_and(|it| it.height.saturating_add(1) < dag.get_first_retained_height());
    if is_pruned || dag.get_ancestor(target, summary.header.height)?.is_none() {
        return Ok(None);
    }
    let mut common_height = None;
    for block in locator {
        if dag.get_ancestor(target, block.height)? == Some(block.hash) {
            common_height = Some(block.height);
            break;
        }
    }
    let Some(common_height) = common_height else { return Ok(Some(Response::NoCommonAncestor)) };
    let mut hashes = Vec::new();
    for height in (common_height + 1).max(dag.get_first_retained_height()).. {
        let Some(block) = dag.get_ancestor(target, height)? else { break };
        match dag.get_epoch(&block)? {
            Some(epoch) if hashes.len() + epoch.len() <= max_blocks => hashes.extend(epoch),
            _ => break,
        }
    }
    load_headers(&hashes, dag)
}

fn load_headers(hashes: &[Hash], dag: &Dag) -> StoreResult<Option<Response>> {
    let load = |hash| {
        Ok(dag
            .get_summary(hash)?
            .map(|it| BlockOutline { header: it.header, transaction_count: it.transaction_count }))
    };
    let headers: Option<Vec<_>> = hashes.iter().map(load).collect::<StoreResult<_>>()?;
    Ok(headers.filter(|headers| !headers.is_empty()).map(Response::Headers))
}

/// Returns the bodies of the prefix of `hashes` that fits a response.
fn load_bodies(hashes: &[Hash], dag: &Dag) -> StoreResult<Vec<EncodedTransactions>> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let Some(body) = dag.get_body(hash)?.map(|body| EncodedTransactions::new(&body)) else {
            break;
        };
        byte_count += body.get_byte_count();
        bodies.push(body);
        if byte_count > RESPONSE_TARGET_BYTES {
            break;
        }
    }
    Ok(bodies)
}
