//! Presents a linear chain to the inclusion rules (rule B15).

use std::{cell::RefCell, cmp::Reverse};

use pawl_certificate::Hash;
use pawl_finality::{
    inclusion::{ChildBlock, Consumption, Exclusion, InclusionChain, InclusionSource, Resource},
    pivot_time::PivotChain,
};
use pawl_store::StoreResult;

use crate::{
    BitcoinBackend, BlockTransaction, convert_hash,
    mirror::{BlockRecord, Mirror, Validity},
    nodes::{Enforcer, ProbeRequest},
    transactions::Displaced,
};

/// The transactions of an honest miner's block, if each has at most 900 virtual bytes.
const MIN_BLOCK_CAPACITY: usize = 1000;
/// Bounds the search for blocks to probe below one parent.
const MAX_SEARCHED_BLOCKS: usize = 4096;

/// Identifies `transaction` by what no miner can alter: its hash without input scripts.
///
/// An outpoint would not do. Its age would pass to the next transaction that spends it, although a
/// conflict in another input has removed the earlier one.
pub(crate) fn get_resource(transaction: &BlockTransaction) -> Option<Resource> {
    let BlockTransaction { hash, body, is_integration } = transaction;
    let has_scripts = body.input.iter().any(|input| !input.script_sig.is_empty());
    let hash = if has_scripts { convert_hash(body.compute_ntxid()) } else { *hash };
    (!body.is_coinbase() && !is_integration).then_some(Resource { owner: hash.0, index: 0 })
}

struct InclusionView<'a> {
    mirror: &'a Mirror,
    displaced: &'a Displaced,
    enforcer: RefCell<&'a mut Enforcer>,
}

impl InclusionSource for BitcoinBackend {
    fn count_stored_blocks(&self) -> u64 {
        self.mirror.tree.get_next_arrival_index()
    }

    fn request_validation(&mut self, hash: Hash) {
        self.enforcer.request_probe(ProbeRequest::Proposed(hash));
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        // Rule B29. Without a view there is no evidence, no probe and no required block.
        if !self.activation.allows_votes() {
            return Ok(None);
        }
        let Self { mirror, transactions, enforcer, .. } = self;
        let Some(displaced) = transactions.template.get_displaced() else { return Ok(None) };
        Ok(Some(Box::new(InclusionView { mirror, displaced, enforcer: RefCell::new(enforcer) })))
    }
}

impl InclusionView<'_> {
    /// Returns the children of `parent` that are not known to be invalid, newest first.
    fn list_child_records(&self, parent: &Hash) -> Vec<(Hash, &BlockRecord)> {
        let tree = &self.mirror.tree;
        let children = tree.find_block(parent).into_iter().flat_map(|it| tree.iter_children(it));
        let mut children = Vec::from_iter(children.filter(|it| it.1.validity != Validity::Invalid));
        children.sort_by_key(|(_, record)| Reverse(record.arrival_index));
        children
    }

    fn describe_children(
        &self,
        children: Vec<(Hash, &BlockRecord)>,
        limit: usize,
    ) -> Vec<ChildBlock> {
        let tree = &self.mirror.tree;
        let blocks = children.into_iter().take(limit).map(|(hash, record)| ChildBlock {
            hash,
            age: tree.get_age(record),
            pivot_time: tree.get_pivot_time(&hash).unwrap_or_default(),
        });
        blocks.collect()
    }

    /// Probes the blocks with transactions among `roots` and their descendants. A probe also
    /// validates its block's ancestors, so empty blocks hide none.
    fn probe_branches<'a>(&'a self, roots: impl Iterator<Item = &'a (Hash, &'a BlockRecord)>) {
        let (mut blocks, mut index) = (Vec::from_iter(roots.copied()), 0);
        while let Some((hash, _)) = blocks.get(index).filter(|_| index < MAX_SEARCHED_BLOCKS) {
            blocks.extend(self.list_child_records(hash));
            index += 1;
        }
        for (hash, _) in blocks.iter().filter(|(_, record)| record.summary.flags.has_transactions())
        {
            self.enforcer.borrow_mut().request_probe(ProbeRequest::Candidate(*hash));
        }
    }

    fn list_resources(&self, hash: &Hash) -> StoreResult<Vec<Resource>> {
        Ok(self.mirror.load_transactions(hash)?.iter().filter_map(get_resource).collect())
    }
}

impl InclusionChain for InclusionView<'_> {
    fn get_pivot_chain(&self) -> &dyn PivotChain {
        &self.mirror.tree
    }

    fn get_block_height(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        Ok(self.mirror.tree.find_block(hash).map(|block| block.height))
    }

    fn find_exclusion(&self, _: u64) -> StoreResult<Exclusion> {
        let mut resources = Vec::new();
        for (hash, resource) in &self.displaced.transactions {
            if self.mirror.find_mining_block(hash)?.is_none() {
                resources.push((*resource).into());
            }
        }
        let cost = self.displaced.transactions.len();
        Ok(Exclusion { resources, cost })
    }

    fn may_lack_room(&self, _: &Resource) -> bool {
        self.displaced.is_truncated
    }

    fn list_pivot_resources(&self, height: u64) -> StoreResult<Vec<Resource>> {
        self.list_resources(&self.mirror.tree.get_timed_block(height)?.0.hash)
    }

    /// A child that the node has not connected is left out until a probe has validated it.
    fn list_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>> {
        let mut children = self.list_child_records(parent);
        self.probe_branches(children.iter().filter(|it| it.1.validity == Validity::Unknown));
        children.retain(|(_, record)| record.validity == Validity::Valid);
        Ok(self.describe_children(children, limit))
    }

    fn list_stored_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>> {
        Ok(self.describe_children(self.list_child_records(parent), limit))
    }

    fn execute_side_block(&mut self, hash: &Hash) -> StoreResult<Consumption> {
        let resources = self.list_resources(hash)?;
        Ok(Consumption { cost: resources.len(), resources, capacity: MIN_BLOCK_CAPACITY })
    }
}
