//! Owns the ledger and the mempool, and lends both to one job at a time.
//!
//! A getter that needs them meanwhile waits for that job, or runs it if it has not started. So no result
//! depends on when or where a job runs, and the wait is at most one job.

use std::{
    cell::OnceCell,
    sync::{Arc, Mutex},
};

use pawl_chain::{dag::BlockReader, ledger::Ledger, mempool::Mempool};
use pawl_gadget::{Priority, Verification};
use pawl_store::StoreResult;

use crate::state_work::{StateWork, WorkResult};

pub struct ChainState {
    pub ledger: Ledger,
    pub mempool: Mempool,
    /// That of the last work, until the engine takes it.
    result: Option<StoreResult<WorkResult>>,
}

/// The values of the mempool's `count_` methods.
#[derive(Clone, Copy, Default)]
pub(crate) struct MempoolCounts {
    pub insertion_count: u64,
    pub execution_count: u64,
    pub ready_count: usize,
    pub pending_count: usize,
}

/// The verdict of a job. The state returns through the [`Loan`].
pub(crate) struct JobEnd;

#[derive(Default)]
struct Loan {
    state: Option<Box<ChainState>>,
    /// `None` once it has run.
    work: Option<StateWork>,
}

impl Loan {
    fn finish_work(&mut self) {
        if let (Some(work), Some(state)) = (self.work.take(), &mut self.state) {
            state.result = Some(work.run_steps(state, None));
        }
    }
}

pub struct StateCell {
    /// Empty while the state is in `loan`.
    local: OnceCell<Box<ChainState>>,
    /// That of the newest job, which holds the lock while it runs.
    loan: Arc<Mutex<Loan>>,
    /// As of the start of that job.
    counts: MempoolCounts,
}

impl StateCell {
    pub(crate) fn new(ledger: Ledger, mempool: Mempool) -> Self {
        let state = ChainState { ledger, mempool, result: None };
        Self { local: Box::new(state).into(), loan: Arc::default(), counts: Default::default() }
    }

    /// Waits for the job, if there is one. After a failed store, only [`Self::get_mut`] reports the error.
    pub fn get(&self) -> &ChainState {
        self.local.get_or_init(|| {
            let mut loan = self.loan.lock().expect("the state's job has not panicked");
            loan.finish_work();
            loan.state.take().expect("the state is either local or lent")
        })
    }

    /// Waits for the job, if there is one, and returns its error.
    pub fn get_mut(&mut self) -> StoreResult<&mut ChainState> {
        self.get();
        let state = self.local.get_mut().expect("the state has returned");
        state.result.take_if(|result| result.is_err()).transpose()?;
        Ok(state)
    }

    /// Returns `None` while a job has the state.
    pub(crate) fn get_local(&self) -> Option<&ChainState> {
        self.local.get().map(|state| &**state)
    }

    /// Returns whether the state is local, and its mempool is recovering. A job completes every recovery.
    pub(crate) fn is_recovering(&self) -> bool {
        self.get_local().is_some_and(|state| state.mempool.is_recovering())
    }

    /// While a job has the state, these are the counts before it.
    pub(crate) fn get_counts(&self) -> MempoolCounts {
        self.get_local().map_or(self.counts, |ChainState { mempool, .. }| MempoolCounts {
            insertion_count: mempool.count_insertions(),
            execution_count: mempool.count_executions(),
            ready_count: mempool.count_ready_transactions(),
            pending_count: mempool.count_pending_transactions(),
        })
    }

    /// Runs `work` on this thread. The result of the previous work has been taken.
    pub(crate) fn run_work(&mut self, work: StateWork, dag: &dyn BlockReader) -> StoreResult<()> {
        let state = self.get_mut()?;
        state.result = Some(Ok(work.run_steps(state, Some(dag))?));
        Ok(())
    }

    /// Lends the state to the returned job. The result of the previous work has been taken.
    pub(crate) fn create_job(&mut self, work: StateWork) -> Verification {
        self.counts = self.get_counts();
        let (cost, state) = (work.estimate_cost(), self.local.take());
        assert!(state.as_ref().is_some_and(|it| it.result.is_none()), "earlier work is unfinished");
        self.loan = Arc::new(Mutex::new(Loan { state, work: Some(work) }));
        let loan = self.loan.clone();
        Verification::new(Priority::State, cost, move || {
            loan.lock().expect("the engine has not panicked").finish_work();
            JobEnd
        })
    }

    /// Takes the state back, unless a getter has done so and a later job has not finished.
    pub(crate) fn handle_job_end(&mut self) {
        if self.loan.try_lock().is_ok_and(|loan| loan.work.is_none()) {
            self.get();
        }
    }

    pub(crate) fn has_result(&self) -> bool {
        self.get_local().is_some_and(|state| state.result.is_some())
    }

    /// Returns the result of the last work, once, and without waiting.
    pub(crate) fn take_result(&mut self) -> StoreResult<Option<WorkResult>> {
        self.local.get_mut().and_then(|state| state.result.take()).transpose()
    }
}
