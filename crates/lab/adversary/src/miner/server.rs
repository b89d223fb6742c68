//! Answers requests for released blocks that the wrapped engine does not hold.

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Block, MAX_BLOCK_TRANSACTION_BYTES, Transaction};
use pawl_engine::{
    BlockOutline, DagMessage, Input, LinkMessage, Message, Output, Protocol, Request, Response,
    create_body_response,
};

use super::{MinerResult, context::Context};
use crate::Activity;

impl Context {
    /// Passes `input` to the engine, without the requests that the miner answers itself.
    pub fn forward_input(&mut self, mut input: Input) -> MinerResult {
        match &mut input {
            Input::Disconnected { connection } => self.remove_peer(*connection),
            Input::Received { connection, messages } => {
                for mut message in std::mem::take(messages) {
                    if let Message::Link(LinkMessage::Hello(hello)) = &message {
                        self.peers.insert(*connection);
                        let own_height = self.engine.get_certificates().get_newest().height;
                        self.eclipse.add_peer(*connection, hello.status, own_height);
                    }
                    if let Message::Chain(DagMessage::Request {
                        request: Request::Epochs { target, locator },
                        ..
                    }) = &mut message
                    {
                        self.redirect_to_fork_point(target, locator);
                    }
                    if let Message::Chain(DagMessage::Request { id, request }) = &message
                        && let Some(response) = self.answer_request(request)?
                    {
                        let messages =
                            vec![Message::Chain(DagMessage::Response { id: *id, response })];
                        self.outputs.push_back(Output::Send { connection: *connection, messages });
                    } else {
                        messages.push(message);
                    }
                }
            }
            _ => {}
        }
        self.engine.handle_input(self.now, input)
    }

    /// Lets the engine serve the public chain to a peer that lacks the fork point of `target`.
    fn redirect_to_fork_point(&self, target: &mut Hash, locator: &[BlockId]) {
        if self.eclipse.fork_tip.is_some()
            && let Some(own) = self.own_blocks.get(target).filter(|own| own.is_released)
            && locator.iter().all(|known| known.height < own.base.height)
        {
            *target = own.base.hash;
        }
    }

    fn get_released_block(&self, hash: &Hash) -> Option<&Block> {
        self.own_blocks.get(hash).filter(|own| own.is_released).map(|own| &own.block)
    }

    fn answer_request(&mut self, request: &Request) -> MinerResult<Option<Response>> {
        let subject = match request {
            Request::Epochs { target, .. } => Some(target),
            Request::Bodies { hashes } | Request::Layouts { hashes } => hashes.first(),
            Request::Batches { .. } => None,
        };
        let Some(hash) = subject.filter(|hash| self.get_released_block(hash).is_some()) else {
            return Ok(None);
        };
        if self.get_dag().get_status(hash)?.is_some() {
            return Ok(None);
        }
        Ok(match request {
            Request::Epochs { target, locator } => Some(self.answer_epochs(*target, locator)),
            Request::Batches { .. } => None,
            Request::Bodies { hashes } | Request::Layouts { hashes } => {
                Some(create_body_response(request, self.list_bodies(hashes)))
            }
        })
    }

    /// Returns the released blocks from `hash` back to, excluding, one of `locator` or of another
    /// miner, and the hash of that block.
    fn list_ancestors(&self, mut hash: Hash, locator: &[BlockId]) -> (Vec<&Block>, Hash) {
        let mut blocks = Vec::new();
        while let Some(block) = self.get_released_block(&hash)
            && locator.iter().all(|known| known.hash != hash)
        {
            blocks.push(block);
            hash = block.header.parent_hash;
        }
        (blocks, hash)
    }

    /// Returns, without a walk of the fork, whether it starts below the checkpoint of `locator` and
    /// has no block of `locator`.
    fn is_dead_for_peer(&self, target: &Hash, locator: &[BlockId]) -> bool {
        let own = &self.own_blocks[target];
        own.block.header.references.is_empty()
            && locator.last().is_some_and(|checkpoint| own.base.height < checkpoint.height)
            && locator.iter().all(|known| !self.own_blocks.contains_key(&known.hash))
    }

    fn answer_epochs(&self, target: Hash, locator: &[BlockId]) -> Response {
        if !self.sends_dead_headers && self.is_dead_for_peer(&target, locator) {
            return Response::NoCommonAncestor;
        }
        let (blocks, base_hash) = self.list_ancestors(target, locator);
        let is_base_known = locator.iter().any(|known| known.hash == base_hash);
        // A flood's carrier references a dead fork of the miner's own, and peers hold its parent.
        if let [carrier, ..] = blocks[..]
            && let [reference] = carrier.header.references[..]
            && let (segment, root_hash) = self.list_ancestors(reference, &[])
            && root_hash == self.chain_id
        {
            return Response::Headers(
                segment.into_iter().rev().chain([carrier]).map(BlockOutline::from).collect(),
            );
        }
        // The locator is sparse, so it can omit a fork point above the requester's checkpoint.
        let is_above_checkpoint = blocks
            .last()
            .zip(locator.last())
            .is_some_and(|(first, checkpoint)| first.header.height > checkpoint.height + 1);
        if !(is_base_known || is_above_checkpoint || self.sends_dead_headers) {
            return Response::NoCommonAncestor;
        }
        let limit = self.parameters.max_epoch_blocks as usize;
        Response::Headers(blocks.into_iter().rev().take(limit).map(BlockOutline::from).collect())
    }

    fn list_bodies(&mut self, hashes: &[Hash]) -> Vec<Vec<Transaction>> {
        let mut byte_count = 0;
        let bodies: Vec<Vec<Transaction>> = hashes
            .iter()
            .map_while(|hash| self.get_released_block(hash))
            .take_while(|block| {
                byte_count += block.transactions.iter().map(|t| t.get_byte_count()).sum::<usize>();
                byte_count <= MAX_BLOCK_TRANSACTION_BYTES
            })
            .map(|block| block.transactions.clone())
            .collect();
        self.report_activity(Activity::DeadBodiesServed { block_count: bodies.len() });
        bodies
    }
}
