//! What the server needs of a node's engine, whatever its work chain.

use std::{any::Any, time::Duration};

use pawl_api::{RefusedFork, Status};
use pawl_engine::{Engine, EngineError};
use pawl_gadget::CheckpointChain;

pub trait ServedEngine: Any {
    /// Returns the status, or `None` while an executed checkpoint is not durable (rule R2).
    fn prepare_reads(&mut self, now: Duration) -> Result<Option<Status>, EngineError>;

    /// Returns whether unfinalized state may be read. Later turns of the engine make it so.
    fn can_answer_lookups(&self) -> bool {
        true
    }

    fn get_checkpoint_chain(&self) -> &CheckpointChain;

    /// Returns the most recently refused forks, oldest first.
    fn list_refused_forks(&self) -> Vec<RefusedFork>;

    /// Returns the engine if it has a mempool of its own, which then receives the submissions.
    fn get_mempool_engine(&mut self) -> Option<&mut Engine> {
        None
    }
}

impl ServedEngine for Engine {
    fn prepare_reads(&mut self, now: Duration) -> Result<Option<Status>, EngineError> {
        self.query_status(now)
    }

    fn can_answer_lookups(&self) -> bool {
        !self.get_backend().is_recovering()
    }

    fn get_checkpoint_chain(&self) -> &CheckpointChain {
        self.get_checkpoints()
    }

    fn list_refused_forks(&self) -> Vec<RefusedFork> {
        self.get_refused_forks().to_vec()
    }

    fn get_mempool_engine(&mut self) -> Option<&mut Engine> {
        Some(self)
    }
}
