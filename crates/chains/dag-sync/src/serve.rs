//! Answers peers' requests for blocks from the store.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Transaction, dag::Dag};
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes, estimate_response_cost};
use pawl_store::StoreResult;

use crate::{Mirror, Request, Response};

/// The estimated time to look up an empty body (rule S9).
const EMPTY_BODY_COST: Duration = Duration::from_micros(10);

/// Returns the response, and roughly the time that it takes to read and send it.
pub(crate) fn answer_request(
    request: Request,
    mirror: &Mirror,
) -> StoreResult<(Response, Duration)> {
    let mut read_bytes = 0;
    let (dag, max_blocks) = (&mirror.dag, mirror.parameters.max_epoch_blocks as usize);
    let response = match request {
        Request::Epochs { target, locator } => serve_epochs(&target, &locator, dag, max_blocks)?,
        Request::Bodies { hashes } => serve_bodies(&hashes, dag)?,
        Request::BlockTransactions { hash, indexes } => {
            let body = dag.get_transactions(&hash)?;
            read_bytes = body.iter().flatten().map(Transaction::get_byte_count).sum();
            let body = body.filter(|_| indexes.is_sorted_by(|a, b| a < b));
            let select = |body: Vec<Transaction>| {
                indexes.iter().map(|index| body.get(*index as usize).cloned()).collect()
            };
            body.and_then(select).map(Response::BlockTransactions)
        }
    };
    let response = response.unwrap_or(Response::Unavailable);
    let mut cost = estimate_response_cost(count_bytes(&response).max(read_bytes));
    if let Response::Bodies(bodies) = &response {
        cost += EMPTY_BODY_COST * bodies.iter().filter(|body| body.is_empty()).count() as u32;
    }
    Ok((response, cost))
}

/// Rule S5.
fn serve_epochs(
    target: &Hash,
    locator: &[BlockId],
    dag: &Dag,
    max_blocks: usize,
) -> StoreResult<Option<Response>> {
    if dag.get_ancestor(target, 0)?.is_none() {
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
    for height in common_height + 1.. {
        let Some(block) = dag.get_ancestor(target, height)? else { break };
        match dag.get_epoch(&block)? {
            Some(epoch) if hashes.len() + epoch.len() <= max_blocks => hashes.extend(epoch),
            _ => break,
        }
    }
    load_headers(&hashes, dag)
}

fn load_headers(hashes: &[Hash], dag: &Dag) -> StoreResult<Option<Response>> {
    let load = |hash| Ok(dag.get_summary(hash)?.map(|summary| summary.header));
    let headers: Option<Vec<_>> = hashes.iter().map(load).collect::<StoreResult<_>>()?;
    Ok(headers.filter(|headers| !headers.is_empty()).map(Response::Headers))
}

fn serve_bodies(hashes: &[Hash], dag: &Dag) -> StoreResult<Option<Response>> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let Some(body) = dag.get_transactions(hash)? else { break };
        byte_count += body.iter().map(Transaction::get_byte_count).sum::<usize>();
        bodies.push(body);
        if byte_count > RESPONSE_TARGET_BYTES {
            break;
        }
    }
    Ok((!bodies.is_empty()).then_some(Response::Bodies(bodies)))
}
