//! The fetched copies of certified blocks (rule B7). A header's hash does not authenticate the body, so each
//! source's copy is kept until the node has accepted one.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use pawl_certificate::Hash;
use pawl_gadget::RESPONSE_TARGET_BYTES;

use crate::{RawBlock, Source, links::MAX_BLOCKS};

#[derive(Default)]
pub(crate) struct CertifiedBodies {
    /// The fetched blocks that the node is validating.
    submitted_hashes: Vec<Hash>,
    /// The missing blocks that follow them.
    next_hashes: Vec<Hash>,
    /// In order of arrival, so that later copies cannot starve an earlier one.
    copies: IndexMap<Source, BTreeMap<Hash, RawBlock>>,
    /// What the node has accepted since [`Self::take_progress`] returned true, in full responses.
    accepted_response_count: f64,
    /// Whether it has rejected a copy since then. No link is then kept busy with later blocks.
    has_rejection: bool,
}

impl CertifiedBodies {
    /// Drops the copies of all other blocks.
    pub fn set_hashes(&mut self, submitted_hashes: Vec<Hash>, next_hashes: Vec<Hash>) {
        self.copies.retain(|_, blocks| {
            blocks.retain(|hash, _| submitted_hashes.contains(hash) || next_hashes.contains(hash));
            !blocks.is_empty()
        });
        (self.submitted_hashes, self.next_hashes) = (submitted_hashes, next_hashes);
    }

    /// Returns the blocks for the next request.
    pub fn list_needed_hashes(&self) -> Vec<Hash> {
        let submitted = self.submitted_hashes.iter().filter(|_| self.has_rejection);
        submitted.chain(&self.next_hashes).take(MAX_BLOCKS).copied().collect()
    }

    pub fn has_copies(&self) -> bool {
        !self.copies.is_empty()
    }

    pub fn find_copy(&self, hash: &Hash) -> Option<(Source, RawBlock)> {
        self.copies.iter().find_map(|(source, blocks)| Some((*source, blocks.get(hash)?.clone())))
    }

    /// Returns whether any of `blocks` is missing.
    pub fn add_copies(&mut self, source: Source, blocks: Vec<RawBlock>) -> bool {
        let mut is_useful = false;
        for block in blocks {
            let is_missing = |hash: &Hash| {
                self.submitted_hashes.contains(hash) || self.next_hashes.contains(hash)
            };
            let Some(hash) = block.compute_hash().filter(is_missing) else { continue };
            // Honest sources share one buffer.
            let equal =
                self.copies.values().filter_map(|it| it.get(&hash)).find(|it| **it == block);
            let block = equal.cloned().unwrap_or(block);
            self.copies.entry(source).or_default().insert(hash, block);
            is_useful = true;
        }
        is_useful
    }

    pub fn remove_source(&mut self, source: Source) {
        self.copies.shift_remove(&source);
    }

    pub fn record_acceptance(&mut self, hash: &Hash, block: &RawBlock) {
        self.submitted_hashes.retain(|other| other != hash);
        self.accepted_response_count +=
            (block.0.len() as f64 / RESPONSE_TARGET_BYTES as f64).max(1.0 / MAX_BLOCKS as f64);
    }

    pub fn record_rejection(&mut self, source: Source) {
        self.remove_source(source);
        self.has_rejection = true;
    }

    /// Returns whether the node has accepted half of a full response since this last returned true. An
    /// honest response that stops short of the limit on bytes is at least that large on average.
    pub fn take_progress(&mut self) -> bool {
        let has_progress = self.accepted_response_count >= 0.5;
        if has_progress {
            (self.accepted_response_count, self.has_rejection) = (0.0, false);
        }
        has_progress
    }
}
