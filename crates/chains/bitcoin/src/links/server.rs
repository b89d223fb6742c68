//! Answers peers' requests for headers and blocks.

use pawl_certificate::Hash;
use pawl_gadget::{RESPONSE_TARGET_BYTES, RequestId, count_bytes, estimate_response_cost};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use std::time::Duration;

use super::{BitcoinMessage, MAX_HEADERS, Request, Response, message::MAX_PART_BYTES};
use crate::{
    Context, RawBlock, RawHeader,
    mirror::Mirror,
    nodes::{HistoryReader, Recipient},
};

/// The estimated time to read one header from the store, and one header or block from the node.
const STORE_READ_COST: Duration = Duration::from_micros(3);
const NODE_READ_COST: Duration = Duration::from_micros(200);

pub fn answer_request(
    context: &mut Context,
    mirror: &mut Mirror,
    history: &mut HistoryReader,
    (connection, id): (ConnectionId, RequestId),
    request: Request,
) -> StoreResult<()> {
    if !context.peers.charge_quota(context.now, connection, Quota::Requests, Duration::ZERO) {
        return Ok(());
    }
    match request {
        Request::Headers { tip, first_height, count } => {
            let oldest_height = mirror.final_chain.get_oldest_header_height();
            let (headers, cost) = if first_height < oldest_height {
                // The peer asks again, and each request extends the headers by one page.
                let height = first_height.max(oldest_height.saturating_sub(MAX_HEADERS as u64));
                mirror.final_chain.request_ancestors(height);
                (Vec::new(), NODE_READ_COST * (oldest_height - height) as u32)
            } else {
                let headers = list_headers(mirror, tip, first_height, count)?;
                let cost = STORE_READ_COST * headers.len() as u32;
                (headers, cost)
            };
            send_response(context, (connection, id), Response::Headers(headers), cost);
        }
        Request::Blocks { hashes, offset } => {
            let blocks = mirror.list_bodies(&hashes)?;
            if blocks.is_empty() && !hashes.is_empty() {
                let cost = NODE_READ_COST * hashes.len() as u32;
                context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
                history.queue_read(Recipient::Peer { connection, id, offset }, hashes);
            } else {
                send_blocks(context, (connection, id), blocks, offset);
            }
        }
    }
    Ok(())
}

fn list_headers(
    mirror: &Mirror,
    tip: Option<Hash>,
    first_height: u64,
    count: u16,
) -> StoreResult<Vec<RawHeader>> {
    let (tree, count) = (&mirror.tree, usize::from(count).min(MAX_HEADERS));
    let checkpoint = tree.get_checkpoint();
    let tip = match tip {
        None => checkpoint,
        Some(hash) => match mirror.get_block(&hash)? {
            Some(block) => block.id,
            None => return Ok(Vec::new()),
        },
    };
    let final_heights = (first_height..=tip.height.min(checkpoint.height)).take(count);
    let mut headers: Vec<_> =
        final_heights.map(|it| mirror.final_chain.load_header(it)).collect::<StoreResult<_>>()?;
    if tip.height > checkpoint.height {
        let path = tree.iter_path(tip.hash).skip_while(|block| block.height < first_height);
        let records = path.take(count - headers.len()).filter_map(|it| tree.get_record(&it.hash));
        headers.extend(records.map(|record| record.header));
    }
    Ok(headers)
}

/// Sends the prefix of `blocks` that fits one response, or the part of the first from `offset` on.
pub fn send_blocks(
    context: &mut Context,
    request: (ConnectionId, RequestId),
    mut blocks: Vec<RawBlock>,
    offset: u32,
) {
    let read_cost = estimate_response_cost(count_bytes(&blocks));
    let response = match blocks.first().filter(|block| block.0.len() > MAX_PART_BYTES) {
        Some(block) => {
            let rest = block.0.get(offset as usize..).unwrap_or_default();
            let bytes = rest[..rest.len().min(MAX_PART_BYTES)].to_vec();
            Response::BlockPart { is_last: bytes.len() == rest.len(), bytes }
        }
        None => {
            let mut byte_count = 0;
            let fits = |block: &&RawBlock| {
                byte_count += block.0.len();
                byte_count <= RESPONSE_TARGET_BYTES
            };
            blocks.truncate(blocks.iter().take_while(fits).count().max(1));
            Response::Blocks(blocks)
        }
    };
    send_response(context, request, response, read_cost);
}

fn send_response(
    context: &mut Context,
    (connection, id): (ConnectionId, RequestId),
    response: Response,
    read_cost: Duration,
) {
    let cost = read_cost + estimate_response_cost(count_bytes(&response));
    context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
    context.peers.send(connection, BitcoinMessage::Response { id, response });
}
