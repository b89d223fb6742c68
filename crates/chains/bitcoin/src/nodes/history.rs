//! Reads old blocks from the enforcing node, which keeps them in place of the mirror (rule B8).

use std::collections::VecDeque;

use pawl_certificate::Hash;
use pawl_gadget::RequestId;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::Step;
use crate::{Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, links::MAX_HEADERS};

const ROLE: NodeRole = NodeRole::Enforcing;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recipient {
    Node(NodeRole),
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
    current: Option<Recipient>,
}

impl HistoryReader {
    pub fn queue_read(&mut self, recipient: Recipient, hashes: Vec<Hash>) {
        let get_party = |recipient: Recipient| match recipient {
            Recipient::Node(role) => Ok(role),
            Recipient::Peer { connection, .. } => Err(connection),
        };
        match self.queue.iter_mut().find(|(other, _)| get_party(*other) == get_party(recipient)) {
            Some(entry) => *entry = (recipient, hashes),
            None => self.queue.push_back((recipient, hashes)),
        }
    }

    pub fn has_read(&self, recipient: Recipient) -> bool {
        self.current == Some(recipient) || self.queue.iter().any(|(other, _)| *other == recipient)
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
            let recipient = self.current.take().or_else(|| Some(self.queue.pop_front()?.0));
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
                let blocks = blocks.into_iter().map_while(|block| block).collect();
                return Ok(self.current.take().map(|recipient| (recipient, blocks)));
            }
            _ => {}
        }
        if !sessions.is_idle(ROLE, Lane::History) {
            return Ok(None);
        }
        // The session of this read has ended.
        if let Some(recipient) = self.current.take() {
            return Ok(Some((recipient, Vec::new())));
        }
        self.queue.retain(|(recipient, _)| match recipient {
            Recipient::Peer { connection, .. } => context.peers.get(*connection).is_some(),
            Recipient::Node(_) => true,
        });
        let heights = mirror.final_chain.get_missing_heights(MAX_HEADERS as u64 / 4);
        if may_read_headers && !heights.is_empty() {
            sessions.send_request(ROLE, Lane::History, NodeRequest::GetHeaders(heights.collect()));
        } else if let Some((recipient, mut hashes)) = self.queue.pop_front() {
            hashes.truncate(sessions.get_block_batch_size(ROLE));
            sessions.send_request(ROLE, Lane::History, NodeRequest::GetBlocks(hashes));
            self.current = Some(recipient);
        }
        Ok(None)
    }
}
