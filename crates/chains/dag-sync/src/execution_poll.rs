//! Lets the engine's thread continue while the execution of a checkpoint waits for the job that has the ledger.
//!
//! A caller is answered after at most two such jobs: the first defers it, and it waits for the second.

use std::{mem, task::Poll};

use pawl_certificate::Hash;
use pawl_chain::{
    dag::Dag,
    ledger::{ExecutionSummary, PreparedCheckpoint},
};
use pawl_store::StoreResult;

use crate::StateCell;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Deferral {
    #[default]
    None,
    /// A caller awaits the end of the job.
    Waiting,
    /// That job has ended, and no call has followed.
    Expired,
}

#[derive(Default)]
pub(crate) struct ExecutionPoller {
    deferral: Deferral,
    /// The result of a checkpoint's job, until the ledger takes it.
    prepared: Option<PreparedCheckpoint>,
    /// Increases when a caller should repeat [`Self::poll_execution`].
    pub wakeup_count: u64,
}

impl ExecutionPoller {
    pub fn poll_execution(
        &mut self,
        (dag, state): (&Dag, &mut StateCell),
        pivot: &Hash,
    ) -> StoreResult<Poll<ExecutionSummary>> {
        if self.deferral != Deferral::Expired && state.get_local().is_none() {
            self.deferral = Deferral::Waiting;
            return Ok(Poll::Pending);
        }
        // If a getter has taken the ledger back, the end of the job would wake no deferred caller.
        self.wakeup_count += u64::from(mem::take(&mut self.deferral) == Deferral::Waiting);
        let ledger = &mut state.get_mut()?.ledger;
        if let Some(prepared) = self.prepared.take() {
            ledger.complete_checkpoint_job(prepared);
        }
        ledger.poll_execution(dag, pivot)
    }

    pub fn handle_prepared_checkpoint(&mut self, prepared: PreparedCheckpoint) {
        self.prepared = Some(prepared);
        self.wakeup_count += 1;
    }

    /// Must follow the end of each job that had the ledger.
    pub fn handle_job_end(&mut self) {
        if self.deferral == Deferral::Waiting {
            self.deferral = Deferral::Expired;
            self.wakeup_count += 1;
        }
    }
}
