//! Opens the gadget on the built-in chain, and adds the operations of that chain's clients.

use std::{
    borrow::{Borrow, BorrowMut},
    ops::{Deref, DerefMut},
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::{Genesis, GenesisError, Transaction, dag::Dag, ledger::Ledger, mempool::Mempool};
use pawl_dag_sync::{DagBackend, DagConfig, convert_genesis};
use pawl_finality::{certificate_chain::CertificateChain, election::Election};
use pawl_gadget::Gadget;
use pawl_status::Status;

use crate::{
    EngineConfig, EngineError, Input, Output, Protocol, Queries, Resources, SubmissionId,
    SubmissionResults,
};

/// One node.
pub struct Engine(Gadget<DagBackend>);

impl Engine {
    /// Resumes from the store, or starts at genesis. The engine keeps no reference to `genesis` or to
    /// the signer, which the host passes to a [`crate::JobRunner`].
    pub fn open(
        config: EngineConfig,
        genesis: &Genesis,
        resources: &Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        genesis.validate().map_err(|GenesisError { field, reason }| {
            EngineError::InvalidGenesis { field, reason }
        })?;
        Self::open_validated(config, genesis, genesis.compute_chain_id(), resources, now)
    }

    /// As [`Self::open`], for a valid `genesis` with `chain_id`. It may lack its accounts if the store
    /// has been opened with them before.
    pub fn open_validated(
        config: EngineConfig,
        genesis: &Genesis,
        chain_id: Hash,
        resources @ Resources { store, scheme, signer }: &Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        let gadget_genesis = convert_genesis(genesis, chain_id);
        let dag_config = DagConfig {
            hash_rate: config.hash_rate,
            transaction_batch_delay: config.transaction_batch_delay,
            transaction_push_count: config.transaction_push_count,
            max_transaction_push_rate: config.max_transaction_push_rate,
            always_uses_state_jobs: config.always_uses_state_jobs,
            signer: config.remote_signer.or(signer.as_ref().map(|it| it.get_state().public_key)),
            unix_time_origin: config.unix_time_origin,
        };
        let gadget_config = config.into_gadget_config(gadget_genesis.chain_id, resources);
        let gadget = Gadget::open(gadget_config, &gadget_genesis, now, |rng| {
            let genesis = (genesis, &gadget_genesis);
            DagBackend::open(&dag_config, genesis, store.clone(), scheme.clone(), rng, now)
        });
        gadget.map(Self)
    }

    /// Admits and relays clients' transactions. A transaction that the node already has is accepted
    /// again. The caller bounds the number of submissions that [`Self::poll_submission`] has not returned.
    pub fn submit_transactions(
        &mut self,
        now: Duration,
        transactions: &[Transaction],
    ) -> Result<SubmissionId, EngineError> {
        self.call_backend(now, |backend, context| {
            backend.submit_transactions(context, transactions)
        })
    }

    /// Returns the oldest submission's results, once its accepted transactions are durable.
    pub fn poll_submission(&mut self) -> Option<(SubmissionId, SubmissionResults)> {
        let durable_ticket = self.get_persistence().get_durable_ticket();
        self.get_backend_mut().poll_submission(durable_ticket)
    }

    pub fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        self.get_backend_mut().set_hash_rate(now, hash_rate);
    }

    /// Follows a change of the wall clock, which block timestamps and certified time read.
    pub fn set_unix_time_origin(&mut self, origin: Duration) {
        self.get_backend_mut().set_unix_time_origin(origin);
        self.set_wall_time_origin(origin);
    }

    /// Returns the status, which names the newest durable checkpoint (rule R2).
    pub fn report_status(&mut self, now: Duration) -> Result<Status, EngineError> {
        self.call_backend(now, DagBackend::update_latest_for_status)?;
        Ok(self.create_status()?)
    }

    /// Returns a read-only view for answering clients, or `None` while an executed checkpoint is not
    /// durable. The host then repeats the call directly after each `Completion::Persisted`.
    pub fn query(&mut self, now: Duration) -> Result<Option<Queries<'_>>, EngineError> {
        if !self.prepare_query(now)? {
            return Ok(None);
        }
        self.call_backend(now, DagBackend::update_latest)?;
        let status = self.report_status(now)?;
        Ok(Some(self.create_queries(status)))
    }

    /// As [`Self::query`], but in a bounded step. The latest state and the mempool are up to date only if
    /// [`DagBackend::is_recovering`] is false afterwards.
    pub fn query_status(&mut self, now: Duration) -> Result<Option<Status>, EngineError> {
        if !self.prepare_query(now)? {
            return Ok(None);
        }
        self.call_backend(now, DagBackend::update_latest_slice)?;
        Ok(Some(self.create_status()?))
    }

    /// Creates the view for the `status` of [`Self::query_status`]. No input may come between.
    pub fn create_queries(&self, status: Status) -> Queries<'_> {
        Queries {
            status,
            dag: self.get_dag(),
            ledger: self.get_ledger(),
            mempool: self.get_mempool(),
            certificates: self.get_certificates(),
            election: self.get_election(),
            refused_forks: self.get_refused_forks(),
        }
    }

    pub fn get_dag(&self) -> &Dag {
        &self.get_backend().mirror.dag
    }

    /// Waits for the job that has the ledger, if there is one.
    pub fn get_ledger(&self) -> &Ledger {
        &self.get_backend().mirror.state.get().ledger
    }

    /// Waits like [`Self::get_ledger`].
    pub fn get_mempool(&self) -> &Mempool {
        &self.get_backend().mirror.state.get().mempool
    }

    pub fn get_certificates(&self) -> &CertificateChain {
        self.get_checkpoints().get_certificates()
    }

    pub fn get_election(&self) -> &Election {
        self.get_checkpoints().get_election()
    }
}

impl Protocol for Engine {
    type Backend = DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.0.handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }

    fn get_deadline(&self) -> Duration {
        self.0.get_deadline()
    }

    fn get_engine(&mut self) -> &mut Engine {
        self
    }
}

impl Borrow<Gadget<DagBackend>> for Engine {
    fn borrow(&self) -> &Gadget<DagBackend> {
        &self.0
    }
}

impl BorrowMut<Gadget<DagBackend>> for Engine {
    fn borrow_mut(&mut self) -> &mut Gadget<DagBackend> {
        &mut self.0
    }
}

impl Deref for Engine {
    type Target = Gadget<DagBackend>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Engine {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
