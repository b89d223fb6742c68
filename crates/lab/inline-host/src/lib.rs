//! An engine whose jobs complete within the call that starts them, for tests.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    ops::{Deref, DerefMut},
    time::Duration,
};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Block, Genesis, Transaction, TransactionError};
use pawl_engine::{
    Engine, EngineConfig, EngineError, Hello, Input, Job, JobRunner, Output, PeerStatus, Protocol,
    Queries, Resources, WIRE_VERSION,
};

/// More timer inputs than this at one instant are a busy loop.
const MAX_TIMER_COUNT: usize = 10_000;

/// Returns the `Hello` of a scripted relay peer that holds only the genesis of `chain_id`.
pub fn create_hello(chain_id: Hash, advertised_address: SocketAddr) -> Hello {
    let tip = BlockId { height: 0, hash: chain_id };
    Hello {
        wire_version: WIRE_VERSION,
        chain_id,
        advertised_address,
        dialed_address: None,
        is_relay: true,
        address_record: None,
        approved_changes: Vec::new(),
        work_proof: Vec::new(),
        instance_id: 1,
        status: PeerStatus {
            checkpoint_height: 0,
            checkpoint_hash: Hash::ZERO,
            tip,
            address_digest: 0,
        },
    }
}

/// Never yields `Output::Job`, and has handled a received message when the call returns.
pub struct InlineEngine {
    engine: Engine,
    runner: JobRunner,
    outputs: VecDeque<Output>,
    is_deferred: fn(&Job) -> bool,
    deferred_jobs: Vec<Job>,
    /// The greatest time of any input.
    now: Duration,
}

impl InlineEngine {
    pub fn open(
        config: EngineConfig,
        genesis: &Genesis,
        resources: Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        let engine = Engine::open(config, genesis, &resources, now)?;
        let runner = JobRunner::new(resources.store, resources.signer);
        let mut inline_engine = Self {
            engine,
            runner,
            outputs: VecDeque::new(),
            is_deferred: |_| false,
            deferred_jobs: Vec::new(),
            now,
        };
        inline_engine.run_jobs(now)?;
        Ok(inline_engine)
    }

    /// As [`Engine::query`], after the sync that it may wait for.
    pub fn query(&mut self, now: Duration) -> Result<Queries<'_>, EngineError> {
        self.engine.query(now)?;
        self.run_jobs(now)?;
        Ok(self.engine.query(now)?.expect("every executed checkpoint is durable"))
    }

    /// As [`Engine::submit_transactions`], but returns the results.
    pub fn submit_transactions(
        &mut self,
        now: Duration,
        transactions: &[Transaction],
    ) -> Result<Vec<Result<(), TransactionError>>, EngineError> {
        let expected_id = self.engine.submit_transactions(now, transactions)?;
        self.run_due_work(now)?;
        let (id, results) = self.engine.poll_submission().expect("every job is complete");
        assert_eq!(id, expected_id);
        Ok(results)
    }

    /// Stores a valid `block` whose past is stored, without announcing it.
    pub fn insert_block(&mut self, now: Duration, block: &Block) -> Result<(), EngineError> {
        self.get_backend_mut().mirror.dag.insert_block(block)?.expect("the block is valid");
        self.run_due_work(now)
    }

    /// From now on, queues the jobs for which `is_deferred` holds.
    pub fn defer_jobs(&mut self, is_deferred: fn(&Job) -> bool) {
        self.is_deferred = is_deferred;
    }

    pub fn count_deferred_jobs(&self) -> usize {
        self.deferred_jobs.len()
    }

    /// Completes the queued jobs in order. Later jobs are still deferred.
    pub fn run_deferred_jobs(&mut self, now: Duration) -> Result<(), EngineError> {
        for job in std::mem::take(&mut self.deferred_jobs) {
            self.engine.handle_input(now, Input::Completed(self.runner.run_job(job)))?;
        }
        self.run_due_work(now)
    }

    pub fn get_oldest_deferred_job(&self) -> Option<&Job> {
        self.deferred_jobs.first()
    }

    /// Completes only the oldest queued job, which must exist.
    pub fn run_oldest_deferred_job(&mut self, now: Duration) -> Result<(), EngineError> {
        let completion = self.runner.run_job(self.deferred_jobs.remove(0));
        self.handle_input(now, Input::Completed(completion))
    }

    /// Completes the queued jobs, and defers no more.
    pub fn resume_jobs(&mut self, now: Duration) -> Result<(), EngineError> {
        self.is_deferred = |_| false;
        self.run_deferred_jobs(now)
    }

    /// Completes jobs and delivers timers until the engine has nothing to do at `now`.
    pub fn run_due_work(&mut self, now: Duration) -> Result<(), EngineError> {
        let now = now.max(self.now);
        for _ in 0..MAX_TIMER_COUNT {
            self.run_jobs(now)?;
            if self.get_deadline() > now {
                return Ok(());
            }
            self.engine.handle_input(now, Input::Timer)?;
        }
        panic!("the deadline is still {now:?} after {MAX_TIMER_COUNT} timers")
    }

    fn run_jobs(&mut self, now: Duration) -> Result<(), EngineError> {
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Job(job) if (self.is_deferred)(&job) => self.deferred_jobs.push(job),
                Output::Job(job) => {
                    self.engine.handle_input(now, Input::Completed(self.runner.run_job(job)))?
                }
                output => self.outputs.push_back(output),
            }
        }
        Ok(())
    }
}

impl Protocol for InlineEngine {
    type Backend = pawl_engine::DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.now = now.max(self.now);
        let is_timer = matches!(input, Input::Timer);
        self.engine.handle_input(now, input)?;
        if is_timer { self.run_jobs(now) } else { self.run_due_work(now) }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_deadline(&self) -> Duration {
        self.engine.get_deadline()
    }

    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

impl Deref for InlineEngine {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

impl DerefMut for InlineEngine {
    fn deref_mut(&mut self) -> &mut Engine {
        &mut self.engine
    }
}
