//! The rules of the DAG, recomputed from their definitions at every step.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use pawl_certificate::{Hash, Header};

use super::fixture::GENESIS;
use crate::{Parameters, dag::BlockStatus};

#[derive(Clone, Default)]
pub struct ReferenceBlock {
    /// From genesis to the block itself.
    pub ancestors: Vec<Hash>,
    /// Including the block itself.
    pub past: BTreeSet<Hash>,
    /// Whether its epoch or that of an ancestor exceeds `max_epoch_blocks`.
    is_oversized: bool,
    pub was_live_on_arrival: bool,
    pub pivot_seconds: u64,
    pub checkpoint_height: Option<u64>,
}

#[derive(Clone)]
pub struct ReferenceDag {
    pub parameters: Parameters,
    pub blocks: BTreeMap<Hash, ReferenceBlock>,
    pub checkpoint: Hash,
    pub required_block: Option<Hash>,
}

impl ReferenceDag {
    pub fn new(parameters: Parameters) -> Self {
        let genesis = ReferenceBlock {
            ancestors: vec![GENESIS],
            past: [GENESIS].into(),
            checkpoint_height: Some(0),
            ..ReferenceBlock::default()
        };
        let blocks = [(GENESIS, genesis)].into();
        Self { parameters, blocks, checkpoint: GENESIS, required_block: None }
    }

    pub fn insert_block(&mut self, header: &Header) {
        let hash = header.compute_hash();
        let parent = &self.blocks[&header.parent_hash];
        let pasts = header.iter_dependencies().flat_map(|other| &self.blocks[other].past);
        let past: BTreeSet<_> = pasts.copied().chain([hash]).collect();
        let epoch_size = past.len() - parent.past.len();
        let block = ReferenceBlock {
            ancestors: [&parent.ancestors[..], &[hash]].concat(),
            is_oversized: parent.is_oversized
                || epoch_size > self.parameters.max_epoch_blocks as usize,
            past,
            ..ReferenceBlock::default()
        };
        self.blocks.insert(hash, block);
        let was_live_on_arrival = self.get_status(&hash) == BlockStatus::Live;
        self.blocks.get_mut(&hash).unwrap().was_live_on_arrival = was_live_on_arrival;
    }

    pub fn finalize(&mut self, height: u64, pivot: Hash, required_block: Option<Hash>) {
        for hash in self.blocks[&pivot].past.clone() {
            self.blocks.get_mut(&hash).unwrap().checkpoint_height.get_or_insert(height);
        }
        (self.checkpoint, self.required_block) = (pivot, required_block);
    }

    pub fn advance_seconds(&mut self, seconds: u64) {
        let pivot_chain = self.compute_pivot_chain();
        for (hash, block) in &mut self.blocks {
            block.pivot_seconds += if pivot_chain.contains(hash) { seconds } else { 0 };
        }
    }

    pub fn discard_dead_blocks(&mut self, pinned: &[Hash]) {
        let mut roots = self.list_live_blocks();
        roots.extend(pinned.iter().chain([&self.checkpoint]));
        let pasts = roots.iter().filter_map(|root| self.blocks.get(root));
        let kept: BTreeSet<_> = pasts.flat_map(|block| block.past.clone()).collect();
        self.blocks.retain(|hash, _| kept.contains(hash));
    }

    pub fn get_status(&self, hash: &Hash) -> BlockStatus {
        let block = &self.blocks[hash];
        if self.blocks[&self.checkpoint].past.contains(hash) {
            BlockStatus::Final
        } else if !block.is_oversized && block.ancestors.contains(&self.checkpoint) {
            BlockStatus::Live
        } else {
            BlockStatus::Dead
        }
    }

    pub fn list_live_blocks(&self) -> Vec<Hash> {
        let hashes = self.blocks.keys().copied();
        hashes.filter(|hash| self.get_status(hash) == BlockStatus::Live).collect()
    }

    fn get_parent(&self, hash: &Hash) -> Option<Hash> {
        self.blocks[hash].ancestors.iter().rev().nth(1).copied()
    }

    pub fn compute_weight(&self, root: &Hash) -> u64 {
        let subtree = self.blocks.values().filter(|block| block.ancestors.contains(root));
        subtree.filter(|block| !block.is_oversized).count() as u64
    }

    /// Returns the pivot chain from genesis to the tip.
    pub fn compute_pivot_chain(&self) -> Vec<Hash> {
        let live_blocks = self.list_live_blocks();
        let select_heaviest = |is_candidate: &dyn Fn(&Hash) -> bool| {
            let candidates = live_blocks.iter().copied().filter(is_candidate);
            candidates.max_by_key(|hash| (self.compute_weight(hash), Reverse(*hash)))
        };
        let required = self.required_block.filter(|hash| live_blocks.contains(hash));
        let mut tip = required.unwrap_or(self.checkpoint);
        while let Some(child) = select_heaviest(&|hash| self.get_parent(hash) == Some(tip)) {
            tip = child;
        }
        self.blocks[&tip].ancestors.clone()
    }

    pub fn compute_epoch(&self, hash: &Hash) -> Vec<Hash> {
        let mut remaining = self.blocks[hash].past.clone();
        if let Some(parent) = self.get_parent(hash) {
            remaining = &remaining - &self.blocks[&parent].past;
        }
        let mut epoch = Vec::new();
        while let Some(&next) = remaining
            .iter()
            .find(|member| self.blocks[*member].past.intersection(&remaining).count() == 1)
        {
            remaining.remove(&next);
            epoch.push(next);
        }
        epoch
    }

    pub fn compute_unfinalized_past(&self, hash: &Hash) -> BTreeSet<Hash> {
        &self.blocks[hash].past - &self.blocks[&self.checkpoint].past
    }

    pub fn find_newest_eligible(&self) -> Option<Hash> {
        self.compute_pivot_chain().into_iter().rfind(|hash| {
            self.get_status(hash) == BlockStatus::Live
                && self.blocks[hash].pivot_seconds * 1000 >= self.parameters.confirmation_delay_ms
        })
    }
}
