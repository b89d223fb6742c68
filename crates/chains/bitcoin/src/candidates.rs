//! Blocks from untrusted sources that wait for the enforcing node, in one queue per source.

use std::collections::VecDeque;

use indexmap::IndexMap;
use pawl_certificate::Hash;

use crate::{RawBlock, Source, mirror::BlockTree};

struct Candidate {
    hash: Hash,
    parent_hash: Hash,
    block: RawBlock,
}

/// The callers bound each queue, by [`Self::count_blocks`].
#[derive(Default)]
pub(crate) struct Candidates {
    /// In the order of their turns, so that new links cannot starve an older one.
    queues: IndexMap<Source, VecDeque<Candidate>>,
    last_source: Option<Source>,
    /// The blocks of the last [`Self::take_chain`], until [`Self::finish_chain`].
    submitted_hashes: Vec<Hash>,
    /// The sources of rejected blocks and the node's reasons, since [`Self::take_failed_sources`].
    failed_sources: Vec<(Source, String)>,
}

impl Candidates {
    /// Ignores a block without a header.
    pub fn add_block(&mut self, source: Source, block: RawBlock) {
        let Some(header) = block.get_header() else { return };
        let (hash, parent_hash) = (header.compute_hash(), header.get_parent_hash());
        self.queues.entry(source).or_default().push_back(Candidate { hash, parent_hash, block });
    }

    /// Returns the number of blocks from `source` that are queued or being submitted.
    pub fn count_blocks(&self, source: Source) -> usize {
        let submitted_count =
            if self.last_source == Some(source) { self.submitted_hashes.len() } else { 0 };
        submitted_count + self.queues.get(&source).map_or(0, VecDeque::len)
    }

    /// Returns whether the block `hash` is queued or being submitted.
    pub fn contains_block(&self, hash: &Hash) -> bool {
        self.submitted_hashes.contains(hash)
            || self.queues.values().flatten().any(|it| it.hash == *hash)
    }

    pub fn remove_source(&mut self, source: Source) {
        self.queues.shift_remove(&source);
    }

    /// Drops the blocks of `source`, one of whose blocks the node has rejected.
    pub fn record_rejection(&mut self, source: Source, reason: &str) {
        self.remove_source(source);
        self.failed_sources.push((source, reason.into()));
    }

    pub fn take_failed_sources(&mut self) -> Vec<(Source, String)> {
        std::mem::take(&mut self.failed_sources)
    }

    /// Returns the next source's consecutive blocks, the first of which `tree` admits (rule B2).
    /// Once there are none, drops the blocks whose parents have not come.
    pub fn take_chain(&mut self, tree: &BlockTree) -> Option<(Source, Vec<RawBlock>)> {
        let is_admitted = |it: &Candidate| tree.find_parent(&it.parent_hash).is_some();
        self.queues.retain(|_, queue| {
            queue.retain(|candidate| tree.find_block(&candidate.hash).is_none());
            !queue.is_empty()
        });
        let Some(index) = self.queues.values().position(|queue| queue.iter().any(is_admitted))
        else {
            self.queues.clear();
            return None;
        };
        let (source, mut queue) = self.queues.shift_remove_index(index)?;
        let first_index = queue.iter().position(is_admitted)?;
        let mut blocks = Vec::new();
        self.submitted_hashes.clear();
        while let Some(candidate) = queue.get(first_index)
            && self.submitted_hashes.last().is_none_or(|hash| *hash == candidate.parent_hash)
        {
            self.submitted_hashes.push(candidate.hash);
            blocks.push(queue.remove(first_index)?.block);
        }
        self.queues.insert(source, queue);
        self.last_source = Some(source);
        Some((source, blocks))
    }

    pub fn finish_chain(&mut self) {
        self.submitted_hashes.clear();
    }
}
