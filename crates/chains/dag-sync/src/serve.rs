//! Answers peers' requests from the store and the mempool.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{MAX_BLOCK_TRANSACTION_BYTES, Transaction, dag::Dag};
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes, estimate_response_cost};
use pawl_peers::MAX_FRAME_BYTES;
use pawl_store::StoreResult;

use crate::{
    BlockOutline, BodyLayout, Mirror, Request, Response, message::SHORT_ID_COST,
    transaction_relay::collect_relayable_transactions,
};

/// The estimated time to look up an empty body (rule S9).
const EMPTY_BODY_COST: Duration = Duration::from_micros(10);
/// The transactions of one response. The rest of a frame holds the lengths of its bodies.
const MAX_RESPONSE_BODY_BYTES: usize = MAX_FRAME_BYTES - (64 << 10);
const _: () = assert!(MAX_BLOCK_TRANSACTION_BYTES <= MAX_RESPONSE_BODY_BYTES);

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
            (bodies, read_bytes) = load_bodies(hashes, |hash| dag.get_transactions(hash))?;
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
fn load_bodies(
    hashes: &[Hash],
    load_body: impl Fn(&Hash) -> StoreResult<Option<Vec<Transaction>>>,
) -> StoreResult<(Vec<Vec<Transaction>>, usize)> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let Some(body) = load_body(hash)? else { break };
        let body_bytes = body.iter().map(Transaction::get_byte_count).sum::<usize>();
        if byte_count + body_bytes > MAX_RESPONSE_BODY_BYTES {
            break;
        }
        byte_count += body_bytes;
        bodies.push(body);
        if byte_count > RESPONSE_TARGET_BYTES {
            break;
        }
    }
    Ok((bodies, byte_count))
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Amount;
    use pawl_chain::{AccountKey, Action};

    use super::*;

    #[test]
    fn largest_body_after_almost_the_target_size_waits_for_the_next_response() {
        let key = AccountKey::derive_test_key(0);
        let action = Action::Transfer {
            recipient: key.get_address(),
            amount: Amount(1),
            memo: String::new(),
        };
        let transfer = key.sign_transaction(&Hash::ZERO, 0, action);
        let load_body = |hash: &Hash| {
            let sizes = [RESPONSE_TARGET_BYTES, MAX_BLOCK_TRANSACTION_BYTES];
            let byte_count = sizes[usize::from(hash.0[0])];
            Ok(Some(vec![transfer.clone(); byte_count / transfer.get_byte_count()]))
        };
        let hashes = [Hash([0; 32]), Hash([1; 32])];
        assert_eq!(load_bodies(&hashes, load_body).unwrap().0.len(), 1);
        assert_eq!(load_bodies(&hashes[1..], load_body).unwrap().0.len(), 1);
    }
}
