//! An engine whose jobs complete within the call that starts them, for tests.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    time::Duration,
};

use pawl_chain::{Genesis, Transaction, TransactionError};
use pawl_engine::{
    Engine, EngineConfig, EngineError, Input, JobRunner, Output, Protocol, Queries, Resources,
};

/// Never yields `Output::Job`.
pub struct InlineEngine {
    engine: Engine,
    runner: JobRunner,
    outputs: VecDeque<Output>,
}

impl InlineEngine {
    pub fn open(
        config: EngineConfig,
        genesis: &Genesis,
        resources: Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        let runner = JobRunner::new(resources.store.clone());
        let engine = Engine::open(config, genesis, resources, now)?;
        let mut inline_engine = Self { engine, runner, outputs: VecDeque::new() };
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
        self.run_jobs(now)?;
        let (id, results) = self.engine.poll_submission().expect("every job is complete");
        assert_eq!(id, expected_id);
        Ok(results)
    }

    /// Completes the jobs that direct calls of the engine have started.
    pub fn run_jobs(&mut self, now: Duration) -> Result<(), EngineError> {
        while let Some(output) = self.engine.poll_output() {
            match output {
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
    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.engine.handle_input(now, input)?;
        self.run_jobs(now)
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
