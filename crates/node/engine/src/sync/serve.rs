//! Answers peers' requests from the store.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Transaction, dag::Dag};
use pawl_store::StoreResult;

use crate::{MAX_RESPONSE_CERTIFICATES, Request, Response, state::ChainState};

/// A response takes no further body or committee record beyond this size. With one more body of
/// the maximum size it still fits a frame.
const RESPONSE_TARGET_BYTES: usize = 1 << 20;

/// The estimated time per request, per byte read or sent, and per empty body (rule S9).
const REQUEST_COST: Duration = Duration::from_micros(200);
const BYTE_COST: Duration = Duration::from_nanos(10);
const EMPTY_BODY_COST: Duration = Duration::from_micros(10);

/// Returns the response, and roughly the time that it takes to read and send it.
pub(crate) fn answer_request(
    request: Request,
    state: &ChainState,
) -> StoreResult<(Response, Duration)> {
    let mut read_bytes = 0;
    let (dag, max_blocks) = (&state.dag, state.parameters.max_epoch_blocks as usize);
    let response = match request {
        Request::Certificates { height } => serve_certificates(height, state)?,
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
    let sent_bytes = borsh::object_length(&response).expect("counting bytes cannot fail");
    let mut cost = REQUEST_COST + BYTE_COST * sent_bytes.max(read_bytes) as u32;
    if let Response::Bodies(bodies) = &response {
        cost += EMPTY_BODY_COST * bodies.iter().filter(|body| body.is_empty()).count() as u32;
    }
    Ok((response, cost))
}

fn serve_certificates(height: u64, state: &ChainState) -> StoreResult<Option<Response>> {
    if !(1..=state.get_certified_height()).contains(&height) {
        return Ok(None);
    }
    let (mut certificates, mut committees, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for certificate in state.certificates.scan_certificates(height, MAX_RESPONSE_CERTIFICATES)? {
        let height = certificate.checkpoint.height;
        if (height - 1).is_multiple_of(state.parameters.term_length)
            && let Some(committee) = state.certificates.get_committee(height)?
        {
            if byte_count > RESPONSE_TARGET_BYTES {
                break;
            }
            let record = committee.get_record().clone();
            byte_count += borsh::object_length(&record).expect("counting bytes cannot fail");
            committees.push(record);
        }
        certificates.push(certificate);
    }
    Ok(Some(Response::Certificates { certificates, committees }))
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
