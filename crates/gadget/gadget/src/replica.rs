//! Executes checkpoints from the genesis on, without links, certificates or a clock.

use std::sync::Arc;

use pawl_certificate::Checkpoint;
use pawl_finality::election::{Election, HeightContext};
use pawl_store::{Batch, Store, StoreResult};

use crate::{ChainBackend, Divergence, GadgetGenesis, checkpoint_chain::find_divergence};

pub struct Replica<B> {
    pub backend: B,
    store: Arc<dyn Store>,
    election: Election,
}

impl<B: ChainBackend> Replica<B> {
    /// `backend` has been opened on `store`, which was empty.
    pub fn open(
        genesis: &GadgetGenesis,
        store: Arc<dyn Store>,
        mut backend: B,
    ) -> StoreResult<Self> {
        let committee = Arc::new(genesis.create_committee());
        let election =
            Election::open(store.clone(), genesis.parameters, committee, &genesis.stake_table)?
                .with_anchor(genesis.anchor);
        backend.set_parameters(genesis.version, &genesis.parameters)?;
        Ok(Self { backend, store, election })
    }

    pub fn get_context(&self) -> &HeightContext {
        self.election.get_context()
    }

    /// Executes the next checkpoint, whose blocks the backend holds.
    pub fn execute_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> StoreResult<Result<(), Divergence>> {
        if let Some(divergence) = find_divergence(&self.election, &mut self.backend, checkpoint)? {
            return Ok(Err(divergence));
        }
        let (handoff, mut batch) = (self.election.get_handoff(checkpoint), Batch::default());
        let effects = self.backend.finalize_checkpoint(checkpoint, handoff.clone(), &mut batch)?;
        self.election.apply_checkpoint(checkpoint, effects.stake_table, &mut batch)?;
        self.store.write(batch)?;
        if let Some(handoff) = handoff {
            self.backend.set_parameters(handoff.version, &handoff.parameters)?;
        }
        Ok(Ok(()))
    }
}
