//! Answers peers' requests from the store and the mempool.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Transaction, dag::Dag};
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes, estimate_response_cost};
use pawl_store::StoreResult;

use crate::{
    BlockOutline, BodyLayout, Mirror, Request, Response, message::SHORT_ID_COST,
    transaction_relay::collect_relayable_transactions,
};

/// The estimated time to look up an empty body (rule S9).
const EMPTY_BODY_COST: Duration = Duration::from_micros(10);

/// Returns the response, and roughly the time that it takes to read and send it.
pub(crate) fn answer_request(
    request: Request,
    mirror: &Mirror,
) -> StoreResult<(Response, Duration)> {
    let (mut read_bytes, mut empty_count) = (0, 0);
    let (dag, max_blocks) = (&mirror.dag, mirror.get_max_header_count());
    let response = match &request {
        Request::Epochs { target, locator } => {
            serve_epochs(target, locator, dag, max_blocks)?.unwrap_or(Response::Unavailable)
        }
        Request::Transactions { short_ids } => {
            let response =
                Response::Transactions(collect_relayable_transactions(mirror, short_ids));
            let cost = estimate_response_cost(count_bytes(&response));
            return Ok((response, cost + SHORT_ID_COST * short_ids.len() as u32));
        }
        Request::Bodies { hashes } | Request::Layouts { hashes } => {
            let bodies;
            (bodies, read_bytes) = load_bodies(hashes, dag)?;
            empty_count = bodies.iter().filter(|body| body.is_empty()).count() as u32;
            create_body_response(&request, bodies)
        }
    };
    let cost = estimate_response_cost(count_bytes(&response).max(read_bytes));
    Ok((response, cost + EMPTY_BODY_COST * empty_count))
}

/// Answers `request` from the `bodies` of a prefix of the blocks that it names.
pub fn create_body_response(request: &Request, bodies: Vec<Vec<Transaction>>) -> Response {
    match request {
        _ if bodies.is_empty() => Response::Unavailable,
        Request::Bodies { .. } => Response::Bodies(bodies),
        Request::Layouts { .. } => {
            Response::Layouts(bodies.iter().map(|it| BodyLayout::new(it).into()).collect())
        }
        Request::Transactions { .. } | Request::Epochs { .. } => Response::Unavailable,
    }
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

/// Returns the bodies of the prefix of `hashes` that fits a response, and their size in bytes.
fn load_bodies(hashes: &[Hash], dag: &Dag) -> StoreResult<(Vec<Vec<Transaction>>, usize)> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let Some(body) = dag.get_transactions(hash)? else { break };
        byte_count += body.iter().map(Transaction::get_byte_count).sum::<usize>();
        bodies.push(body);
        if byte_count > RESPONSE_TARGET_BYTES {
            break;
        }
    }
    Ok((bodies, byte_count))
}
