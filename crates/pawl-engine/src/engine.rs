//! Dispatches inputs to the parts of a node.

use std::time::Duration;

use pawl_chain::{Genesis, Transaction, TransactionError, dag::Dag, ledger::Ledger};
use pawl_finality::{certificate_chain::CertificateChain, election::Election};

use crate::{EngineConfig, EngineError, Input, Output, Protocol, Queries, Resources};

/// One node.
pub struct Engine {}

impl Engine {
    /// Resumes from the store, or starts at genesis. The engine keeps no reference to `genesis`.
    pub fn open(
        config: EngineConfig,
        genesis: &Genesis,
        resources: Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        todo!()
    }

    /// Admits and relays clients' transactions. The accepted ones are durable on return, at the cost
    /// of one sync per call. A transaction that the node already has is accepted again.
    pub fn submit_transactions(
        &mut self,
        now: Duration,
        transactions: &[Transaction],
    ) -> Result<Vec<Result<(), TransactionError>>, EngineError> {
        todo!()
    }

    pub fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        todo!()
    }

    /// Returns a read-only view for answering clients.
    pub fn query(&mut self, now: Duration) -> Result<Queries<'_>, EngineError> {
        todo!()
    }

    pub fn get_dag(&self) -> &Dag {
        todo!()
    }

    pub fn get_ledger(&self) -> &Ledger {
        todo!()
    }

    pub fn get_certificates(&self) -> &CertificateChain {
        todo!()
    }

    pub fn get_election(&self) -> &Election {
        todo!()
    }
}

impl Protocol for Engine {
    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        todo!()
    }

    fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    fn get_deadline(&self) -> Duration {
        todo!()
    }

    fn get_engine(&mut self) -> &mut Engine {
        self
    }
}
