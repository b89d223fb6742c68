//! Executes blocks that are off the pivot chain, for the inclusion rules.

use pawl_certificate::{Hash, PublicKey};
use pawl_finality::inclusion::Consumption;
use pawl_store::StoreResult;

use super::{
    Account, Ledger, Stake,
    epoch_quota::load_quota,
    execution::{Changes, Executor, State},
    load_body, load_epoch, require_stored,
};
use crate::{Parameters, dag::Dag, key_hash::HashedAddress};

/// The size of a transfer with the longest memo.
const MAX_TRANSFER_BYTES: usize = 151 + 128;
/// A side block counts as empty if more blocks and transactions must be executed before it.
const MAX_ANCESTOR_COST: usize = 1 << 16;

/// The state after the pivot block at `height`.
pub(crate) struct PivotState<'a> {
    ledger: &'a Ledger,
    /// `None` for the checkpoint.
    height: Option<u64>,
}

impl<'a> PivotState<'a> {
    /// Returns `None` if the block at `height` is long eligible. It has a state again once it is final.
    pub fn open(dag: &Dag, ledger: &'a Ledger, height: u64) -> Option<Self> {
        let height = Some(height).filter(|it| *it > dag.get_checkpoint().height);
        height
            .is_none_or(|it| ledger.latest_state.has_state_at(it))
            .then_some(Self { ledger, height })
    }
}

impl State for PivotState<'_> {
    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account> {
        let Ledger { latest_state, final_state, .. } = self.ledger;
        let account = self.height.map(|height| latest_state.get_account_at(address, height));
        account.transpose()?.flatten().map_or_else(|| final_state.get_account(address), Ok)
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        let stake = self.height.and_then(|it| self.ledger.latest_state.get_stake_at(key, it));
        stake.or_else(|| self.ledger.final_state.get_stake(key))
    }

    fn get_version(&self) -> u16 {
        self.ledger.get_version()
    }

    fn get_term(&self) -> u64 {
        self.ledger.get_term()
    }

    fn get_parameters(&self) -> &Parameters {
        self.ledger.get_parameters()
    }
}

/// The state after one side block: what its branch changes above the pivot block at `fork_height`.
#[derive(Default)]
pub(crate) struct BranchState {
    tip: Option<Hash>,
    fork_height: u64,
    changes: Changes,
}

impl BranchState {
    /// Returns the number of transfers that fit in a body, whatever their memos.
    pub fn get_body_capacity(dag: &Dag) -> usize {
        dag.get_parameters().limits.max_block_transaction_bytes as usize / MAX_TRANSFER_BYTES
    }

    /// Moves to the live side block `hash`, and returns what its epoch consumes. It executes the
    /// ancestors too, down to the pivot chain or to the previous block. The latest state of `ledger`
    /// is at the tip of `dag`.
    pub fn execute_block(
        &mut self,
        dag: &Dag,
        ledger: &Ledger,
        hash: &Hash,
    ) -> StoreResult<Consumption> {
        let half_body_count = Self::get_body_capacity(dag) / 2;
        let mut consumption = Consumption { capacity: half_body_count, ..Default::default() };
        let (block_count, transaction_count) = dag.measure_epoch(hash)?;
        consumption.cost = block_count;
        if transaction_count == 0 {
            return Ok(consumption);
        }
        let (mut path, mut ancestor) = (Vec::new(), *hash);
        let mut ancestor_cost = 0;
        while Some(ancestor) != self.tip {
            let summary = require_stored(dag.get_summary(&ancestor)?, "block", ancestor)?;
            if summary.is_pivot {
                *self = Self { fork_height: summary.header.height, ..Self::default() };
                break;
            }
            if !path.is_empty() {
                let (block_count, transaction_count) = dag.measure_epoch(&ancestor)?;
                ancestor_cost += block_count + transaction_count;
            }
            if ancestor_cost > MAX_ANCESTOR_COST {
                consumption.cost += path.len();
                return Ok(consumption);
            }
            path.push(ancestor);
            ancestor = summary.header.parent_hash;
        }
        let Some(state) = PivotState::open(dag, ledger, self.fork_height) else {
            return Ok(consumption);
        };
        let mut executor = Executor::with_changes(&state, std::mem::take(&mut self.changes));
        for pivot_hash in path.iter().rev() {
            let epoch = load_epoch(dag, pivot_hash)?;
            let quota = load_quota(dag, &epoch, 0)?;
            consumption.resources.clear();
            consumption.capacity = quota.min(half_body_count);
            consumption.cost += epoch.len();
            for block_hash in &epoch {
                for transaction in load_body(dag, block_hash)?.iter().take(quota) {
                    consumption.cost += 1;
                    if executor.apply(transaction)? {
                        consumption.resources.push(transaction.get_body().get_resource());
                    }
                }
            }
        }
        (self.tip, self.changes) = (Some(*hash), executor.into_changes());
        Ok(consumption)
    }
}
