//! Checks a response against the stage of its download.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::Header;
use pawl_chain::{Block, Transaction, compute_transactions_root, verifier::UnverifiedBody};
use pawl_store::StoreResult;

use super::{
    download::{ReceivedBlocks, Stage, Target},
    headers::{CheckedHeaders, HeadersError, check_headers},
    offers::MAX_SHORT_IDS,
    partial_bodies::PartialBodies,
    shared_table::SharedTables,
};
use crate::{Mirror, Request, Response, peer_error::PeerError};

/// What a response leads to.
pub(super) enum Progress {
    Continue((Stage, Request)),
    /// The stage has partial bodies, and no outstanding request.
    Partial(Stage),
    Received(ReceivedBlocks),
    /// The first block is being verified, or else has this body, whose signatures are not all verified.
    Unverified(ReceivedBlocks, Option<UnverifiedBody>),
    Complete,
    /// The offered block does not descend from the checkpoint.
    Dead,
    /// Neither do the peer's offers on its parent chain.
    NoCommonAncestor,
    /// Another link is delivering the first missing body.
    Deferred(CheckedHeaders),
    /// The peer could not deliver, which can happen to an honest one.
    Failed,
    Invalid(PeerError),
}

pub(super) fn check_response(
    now: Duration,
    mirror: &mut Mirror,
    shared: &mut SharedTables,
    target: Target,
    stage: Stage,
    response: Response,
) -> StoreResult<Progress> {
    Ok(match (stage, response) {
        (Stage::Headers { above_height }, Response::Headers(headers)) => {
            receive_headers(now, mirror, shared, target, above_height, headers)?
        }
        (Stage::Headers { .. }, Response::NoCommonAncestor) => Progress::NoCommonAncestor,
        (Stage::Bodies { headers, .. }, Response::Bodies(bodies)) if !bodies.is_empty() => {
            receive_bodies(mirror, shared, headers, bodies, false)?
        }
        (Stage::Bodies { headers, hashes, partial: None }, Response::ShortIds(bodies))
            if !bodies.is_empty() && !headers.has_wrong_short_ids =>
        {
            // A response ends with the block that exceeds its target size.
            let short_id_count = bodies.iter().map(Vec::len).sum();
            if short_id_count > 2 * MAX_SHORT_IDS {
                return Ok(Progress::Invalid(PeerError::ShortIdCount(short_id_count)));
            }
            let partial = Some(PartialBodies::new(now, hashes.iter().copied().zip(&bodies)));
            Progress::Partial(Stage::Bodies { headers, hashes, partial })
        }
        (mut stage, Response::BlockTransactions(received)) => {
            match stage.get_partial_bodies().is_some_and(|it| it.fill_from_response(received)) {
                true => Progress::Partial(stage),
                false => Progress::Invalid(PeerError::UnexpectedResponse),
            }
        }
        (_, Response::Unavailable) => Progress::Failed,
        _ => Progress::Invalid(PeerError::UnexpectedResponse),
    })
}

/// Compares the completed partial bodies of `stage` with their headers. If a short id has matched
/// another transaction, the body is fetched whole.
pub(super) fn check_rebuilt_bodies(
    mirror: &Mirror,
    shared: &mut SharedTables,
    target: Target,
    stage: Stage,
) -> StoreResult<Progress> {
    match stage {
        Stage::Bodies { headers, partial: Some(partial), .. } => {
            receive_bodies(mirror, shared, headers, partial.into_bodies(), true)
        }
        Stage::Transactions { header, partial } => {
            let (hash, header) = (target.get_hash(), Arc::unwrap_or_clone(header));
            let transactions = partial.into_bodies().swap_remove(0);
            Ok(if compute_transactions_root(&transactions) == header.transactions_root {
                Progress::Received(ReceivedBlocks::from_announced(
                    hash,
                    shared.blocks.share_value(hash, Block { header, transactions }),
                ))
            } else {
                Progress::Continue(Stage::request_epochs(mirror, hash, None)?)
            })
        }
        _ => unreachable!("the stage has no partial bodies"),
    }
}

pub(super) fn has_body(header: &Header) -> bool {
    header.transactions_root != compute_transactions_root(&[])
}

fn receive_headers(
    now: Duration,
    mirror: &mut Mirror,
    shared: &mut SharedTables,
    target: Target,
    above_height: u64,
    headers: Vec<Header>,
) -> StoreResult<Progress> {
    let headers = match check_headers(now, headers, mirror, &mut shared.headers)? {
        Ok(headers) => headers,
        Err(HeadersError::Invalid(error)) => return Ok(Progress::Invalid(error)),
        Err(HeadersError::Incomplete) => return Ok(Progress::Failed),
    };
    let is_acceptable = match target {
        // The target was chosen so that its past fits one response.
        Target::Certified(hash) => hash == headers.last.hash,
        Target::Offered(_) if !headers.is_live && !headers.missing.is_empty() => {
            return Ok(Progress::Dead);
        }
        _ => headers.is_live && headers.last.height > above_height,
    };
    if is_acceptable {
        receive_bodies(mirror, shared, headers, Vec::new(), false)
    } else {
        Ok(Progress::Failed)
    }
}

/// Completes the missing blocks in order, for as long as their bodies are empty or in `bodies`.
pub(super) fn receive_bodies(
    mirror: &Mirror,
    shared: &mut SharedTables,
    mut headers: CheckedHeaders,
    bodies: Vec<Vec<Transaction>>,
    is_rebuilt: bool,
) -> StoreResult<Progress> {
    let (mut bodies, mut blocks) = (bodies.into_iter(), VecDeque::new());
    while let Some((hash, header)) = headers.missing.pop_front() {
        let body = match has_body(&header) {
            true => bodies.next().or_else(|| mirror.prefetched.find_body(&hash)),
            false => Some(Vec::new()),
        };
        if !headers.skip_stored_block(mirror, &hash)? {
            let Some(transactions) = body else {
                headers.missing.push_front((hash, header));
                break;
            };
            if compute_transactions_root(&transactions) != header.transactions_root {
                if !is_rebuilt {
                    return Ok(Progress::Invalid(PeerError::BodyMismatch(hash)));
                }
                headers.has_wrong_short_ids = true;
                headers.missing.push_front((hash, header));
                break;
            }
            let block = Block { header: Arc::unwrap_or_clone(header), transactions };
            blocks.push_back((hash, shared.blocks.share_value(hash, block)));
        }
        headers.dependencies.push(hash);
    }
    Ok(Progress::Received(ReceivedBlocks { blocks, headers: Some(headers), awaited_hashes: None }))
}
