//! Work that would block the engine, which it requests from its host.

use std::{
    any::Any,
    fmt,
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_signer::{SignRequest, SignResponse, Signer};
use pawl_store::{Store, StoreResult};

use crate::gadget_verdict::GadgetVerdict;

/// The host answers each job with exactly one [`Completion`], after any delay.
#[derive(Debug)]
pub enum Job {
    /// Makes durable every write that preceded this job. At most one is outstanding.
    Persist,
    /// Verifications may run concurrently and complete in any order.
    Verify(Verification),
    /// A request to the guard. These run and complete in order.
    Sign(SignRequest),
}

#[derive(Debug)]
pub enum Completion {
    Persisted(StoreResult<()>),
    Verified(Verdict),
    Signed(SignResponse),
}

/// A verification must not wait for one of another priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Votes, certificates, and the receipts of a large checkpoint.
    Vote,
    /// Block bodies, evidence and address records.
    Chain,
    /// Transactions from clients and from gossip. A block does not queue behind them.
    Admission,
    /// The built-in chain's work on its ledger and mempool, which also writes to the store. It gains from
    /// staying on one thread.
    State,
    /// The state root.
    Background,
}

/// A computation that owns its inputs.
pub struct Verification {
    pub priority: Priority,
    /// The estimated CPU time.
    pub cost: Duration,
    function: Box<dyn FnOnce() -> Verdict + Send>,
}

impl Verification {
    /// The backend receives the result.
    pub fn new<T: Any + Send>(
        priority: Priority,
        cost: Duration,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        Self { priority, cost, function: Box::new(|| Verdict(Box::new(function()))) }
    }

    pub(crate) fn for_gadget(
        priority: Priority,
        cost: Duration,
        function: impl FnOnce() -> GadgetVerdict + Send + 'static,
    ) -> Self {
        Self::new(priority, cost, function)
    }

    pub fn run(self) -> Verdict {
        (self.function)()
    }
}

impl fmt::Debug for Verification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Verification({:?}, {:?})", self.priority, self.cost)
    }
}

/// The result of a [`Verification`]. Its type shows whether the gadget or the backend requested it.
#[derive(Debug)]
pub struct Verdict(Box<dyn Any + Send>);

impl Verdict {
    pub fn downcast<T: Any>(self) -> Result<T, Self> {
        self.0.downcast().map(|value| *value).map_err(Self)
    }
}

/// Runs jobs on the calling thread. The host decides which thread that is.
pub struct JobRunner {
    store: Arc<dyn Store>,
    signer: Option<Mutex<Signer>>,
}

impl JobRunner {
    pub fn new(store: Arc<dyn Store>, signer: Option<Signer>) -> Self {
        Self { store, signer: signer.map(Mutex::new) }
    }

    pub fn run_job(&self, job: Job) -> Completion {
        match job {
            Job::Persist => Completion::Persisted(self.store.sync()),
            Job::Verify(verification) => Completion::Verified(verification.run()),
            Job::Sign(request) => {
                let signer =
                    self.signer.as_ref().expect("only an engine with a guard emits Job::Sign");
                Completion::Signed(
                    signer.lock().expect("the guard has not panicked").handle_request(&request),
                )
            }
        }
    }
}
