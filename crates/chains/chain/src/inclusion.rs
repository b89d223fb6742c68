//! Presents the DAG, the ledger and the mempool to the gadget's inclusion rules.

use pawl_certificate::Hash;
use pawl_finality::{
    inclusion::{ChildBlock, Consumption, Exclusion, InclusionChain, Resource},
    pivot_time::PivotChain,
};
use pawl_store::StoreResult;

use crate::{
    dag::Dag,
    ledger::{BranchState, Ledger},
    mempool::Mempool,
};

pub struct InclusionView<'a> {
    dag: &'a Dag,
    ledger: &'a Ledger,
    mempool: &'a Mempool,
    branch: BranchState,
}

impl<'a> InclusionView<'a> {
    /// Brings the latest state of `ledger` to the tip of `dag`, and does one slice of the update of
    /// `mempool`. Returns `None` if more slices remain.
    pub fn open(
        dag: &'a Dag,
        ledger: &'a mut Ledger,
        mempool: &'a mut Mempool,
    ) -> StoreResult<Option<Box<dyn InclusionChain + 'a>>> {
        mempool.update_slice(dag, ledger)?;
        if mempool.is_recovering() {
            return Ok(None);
        }
        Ok(Some(Box::new(Self { dag, ledger, mempool, branch: BranchState::default() })))
    }
}

impl InclusionChain for InclusionView<'_> {
    fn get_pivot_chain(&self) -> &dyn PivotChain {
        self.dag
    }

    fn get_block_capacity(&self) -> usize {
        BranchState::get_body_capacity(self.dag)
    }

    fn get_block_height(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        Ok(self.dag.get_summary(hash)?.map(|summary| summary.header.height))
    }

    fn find_exclusion(&self, base_height: u64) -> StoreResult<Exclusion> {
        self.mempool.find_exclusion(self.dag, self.ledger, base_height)
    }

    fn may_lack_room(&self, resource: &Resource) -> bool {
        self.mempool.is_executable(resource)
    }

    fn list_pivot_resources(&self, height: u64) -> StoreResult<Vec<Resource>> {
        self.ledger.list_pivot_resources(self.dag, height)
    }

    fn list_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>> {
        self.dag.list_children(parent, limit)
    }

    fn execute_side_block(&mut self, hash: &Hash) -> StoreResult<Consumption> {
        self.branch.execute_block(self.dag, self.ledger, hash)
    }
}
