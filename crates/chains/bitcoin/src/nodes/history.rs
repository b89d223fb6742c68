//! Reads old blocks from the enforcing node, which keeps them in place of the mirror (rule B8).

use std::collections::VecDeque;

use pawl_certificate::Hash;
use pawl_gadget::{RESPONSE_TARGET_BYTES, RequestId, count_bytes};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{Sessions, Step};
use crate::{Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, links::MAX_HEADERS};

const ROLE: NodeRole = NodeRole::Enforcing;
/// A peer chooses the blocks, so each may have the maximum size.
const BLOCKS_PER_REQUEST: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recipient {
    Node(NodeRole),
    KernelIndex,
    /// The peer asked for the bytes from `offset` on.
    Peer {
        connection: ConnectionId,
        id: RequestId,
        offset: u32,
    },
}

/// Serves one read at a time, in order. Each recipient has at most one queued.
#[derive(Default)]
pub(crate) struct HistoryReader {
    queue: VecDeque<(Recipient, Vec<Hash>)>,
    current: Option<Read>,
}

struct Read {
    recipient: Recipient,
    hashes: Vec<Hash>,
    /// Those of a prefix of `hashes`.
    blocks: Vec<RawBlock>,
}

impl Read {
    /// Requests the next blocks, if there are any.
    fn request_blocks(&self, sessions: &mut Sessions) {
        if let Some(hashes) = self.hashes[self.blocks.len()..].chunks(BLOCKS_PER_REQUEST).next() {
            sessions.send_request(ROLE, Lane::History, NodeRequest::GetBlocks(hashes.to_vec()));
        }
    }
}

impl HistoryReader {
    pub fn queue_read(&mut self, recipient: Recipient, hashes: Vec<Hash>) {
        let get_party = |recipient: Recipient| match recipient {
            Recipient::Node(_) | Recipient::KernelIndex => Ok(recipient),
            Recipient::Peer { connection, .. } => Err(connection),
        };
        match self.queue.iter_mut().find(|(other, _)| get_party(*other) == get_party(recipient)) {
            Some(entry) => *entry = (recipient, hashes),
            None => self.queue.push_back((recipient, hashes)),
        }
    }

    pub fn has_read(&self, recipient: Recipient) -> bool {
        self.current.as_ref().is_some_and(|read| read.recipient == recipient)
            || self.queue.iter().any(|(other, _)| *other == recipient)
    }

    /// Returns a completed read: a prefix of its blocks. `has_anchor` tells whether the node's active
    /// chain has the anchor, and so the headers that the mirror lacks.
    pub fn run_step(
        &mut self,
        step: &mut Step,
        has_anchor: bool,
    ) -> StoreResult<Option<(Recipient, Vec<RawBlock>)>> {
        let Step { context, mirror, sessions, .. } = step;
        if !sessions.is_connected(ROLE) {
            let recipient = self
                .current
                .take()
                .map(|read| read.recipient)
                .or_else(|| Some(self.queue.pop_front()?.0));
            return Ok(recipient.map(|recipient| (recipient, Vec::new())));
        }
        let mut may_read_headers = has_anchor;
        match sessions.take_response(ROLE, Lane::History) {
            Some((_, NodeResponse::Headers(headers))) => {
                let headers = Vec::from_iter(headers.into_iter().flatten());
                may_read_headers &=
                    mirror.final_chain.add_ancestors(&headers)? && self.queue.is_empty();
            }
            Some((_, NodeResponse::Blocks(blocks))) => {
                let Some(read) = &mut self.current else { return Ok(None) };
                let is_complete = blocks.iter().all(Option::is_some);
                read.blocks.extend(blocks.into_iter().map_while(|block| block));
                if is_complete && count_bytes(&read.blocks) < RESPONSE_TARGET_BYTES {
                    read.request_blocks(sessions);
                }
            }
            _ => {}
        }
        if !sessions.is_idle(ROLE, Lane::History) {
            return Ok(None);
        }
        // The read is complete, or its session has ended.
        if let Some(Read { recipient, blocks, .. }) = self.current.take() {
            return Ok(Some((recipient, blocks)));
        }
        self.queue.retain(|(recipient, _)| match recipient {
            Recipient::Peer { connection, .. } => context.peers.get(*connection).is_some(),
            Recipient::Node(_) | Recipient::KernelIndex => true,
        });
        let heights = mirror.final_chain.get_missing_heights(MAX_HEADERS as u64 / 4);
        if may_read_headers && !heights.is_empty() {
            sessions.send_request(ROLE, Lane::History, NodeRequest::GetHeaders(heights.collect()));
        } else if let Some((recipient, hashes)) = self.queue.pop_front() {
            self.current
                .insert(Read { recipient, hashes, blocks: Vec::new() })
                .request_blocks(sessions);
        }
        Ok(None)
    }
}
