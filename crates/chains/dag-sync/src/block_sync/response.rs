//! Checks a response against the stage of its download.

use std::collections::VecDeque;

use pawl_certificate::Header;
use pawl_chain::{Block, Transaction, compute_transactions_root, verifier::UnverifiedBody};
use pawl_store::StoreResult;

use super::{
    download::{ReceivedBlocks, Stage, Target},
    headers::{CheckedHeaders, HeadersError, check_headers},
};
use crate::{Mirror, Request, Response, peer_error::PeerError};

/// What a response leads to.
pub(super) enum Progress {
    Continue((Stage, Request)),
    Received(ReceivedBlocks),
    /// The body of the first block has signatures that this node has not verified.
    Unverified(ReceivedBlocks, UnverifiedBody),
    Complete,
    /// The offered block does not descend from the checkpoint.
    Dead,
    /// Neither do the peer's offers on its parent chain.
    NoCommonAncestor,
    /// Another peer has recently been asked for the same bodies.
    Deferred,
    /// The peer could not deliver, which can happen to an honest one.
    Failed,
    Invalid(PeerError),
}

pub(super) fn check_response(
    mirror: &Mirror,
    target: Target,
    stage: Stage,
    response: Response,
) -> StoreResult<Progress> {
    Ok(match (stage, response) {
        (Stage::Headers { above_height }, Response::Headers(headers)) => {
            receive_headers(mirror, target, above_height, headers)?
        }
        (Stage::Headers { .. }, Response::NoCommonAncestor) => Progress::NoCommonAncestor,
        (Stage::Bodies { headers, .. }, Response::Bodies(bodies)) if !bodies.is_empty() => {
            receive_bodies(mirror, headers, bodies)?
        }
        (Stage::Transactions { announcement, slots }, Response::BlockTransactions(received)) => {
            let (header, mut received) = (announcement.header.clone(), received.into_iter());
            let filled = slots.into_iter().map_while(|slot| slot.or_else(|| received.next()));
            let transactions = Vec::from_iter(filled);
            if compute_transactions_root(&transactions) == header.transactions_root {
                let block = Block { header, transactions };
                Progress::Received(ReceivedBlocks::from_announced(target.get_hash(), block))
            } else {
                Progress::Continue(Stage::request_epochs(mirror, target.get_hash(), None)?)
            }
        }
        (_, Response::Unavailable) => Progress::Failed,
        _ => Progress::Invalid(PeerError::UnexpectedResponse),
    })
}

pub(super) fn has_body(header: &Header) -> bool {
    header.transactions_root != compute_transactions_root(&[])
}

fn receive_headers(
    mirror: &Mirror,
    target: Target,
    above_height: u64,
    headers: Vec<Header>,
) -> StoreResult<Progress> {
    let headers = match check_headers(headers, mirror)? {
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
    if is_acceptable { receive_bodies(mirror, headers, Vec::new()) } else { Ok(Progress::Failed) }
}

/// Completes the missing blocks in order, for as long as their bodies are empty or in `bodies`.
fn receive_bodies(
    mirror: &Mirror,
    mut headers: CheckedHeaders,
    bodies: Vec<Vec<Transaction>>,
) -> StoreResult<Progress> {
    let (mut bodies, mut blocks) = (bodies.into_iter(), VecDeque::new());
    while let Some((hash, header)) = headers.missing.pop_front() {
        let body = if has_body(&header) { bodies.next() } else { Some(Vec::new()) };
        if !mirror.has_block(&hash)? {
            let Some(transactions) = body else {
                headers.missing.push_front((hash, header));
                break;
            };
            if compute_transactions_root(&transactions) != header.transactions_root {
                return Ok(Progress::Invalid(PeerError::BodyMismatch(hash)));
            }
            blocks.push_back((hash, Block { header, transactions }));
        }
        headers.dependencies.push(hash);
    }
    Ok(Progress::Received(ReceivedBlocks { blocks, headers: Some(headers) }))
}
