//! The work per transaction on the ledger and the mempool, and the choice of its thread.

use std::time::Duration;

use pawl_chain::{
    dag::{BlockReader, DagExcerpt},
    mempool::{AdmissionResult, Submission},
    verifier::VerifiedBody,
};
use pawl_gadget::MESSAGE_COST;
use pawl_store::StoreResult;

use crate::{
    ChainState,
    admission::AdmissionWork,
    message::TRANSACTION_COST,
    miner::{FoundBlock, SelectedBlock},
};

/// The engine's thread gives this work one part in this many of its time: about 20,000 transfers a second.
const INLINE_TIME_DIVISOR: u32 = 10;
/// It may run ahead of that share by this much, which exceeds a block of the default size.
const MAX_INLINE_COST: Duration = Duration::from_millis(20);
/// After a heavy load, the work stays in jobs for this long.
const MAX_BUSY_TIME: Duration = Duration::from_secs(2);

/// The steps run in the order of the fields.
#[derive(Default)]
pub(crate) struct StateWork {
    /// Those of the blocks that were stored since the last work.
    pub new_bodies: Vec<VerifiedBody>,
    /// If present, the latest state moves to its tip.
    pub excerpt: Option<DagExcerpt>,
    pub admission: AdmissionWork,
    pub found_block: Option<FoundBlock>,
}

pub(crate) struct WorkResult {
    /// One for each verified batch of the work, and one for each unchecked one.
    pub admitted: Vec<Vec<AdmissionResult>>,
    pub checked: Vec<Submission>,
    pub selected_block: Option<SelectedBlock>,
}

impl StateWork {
    pub fn estimate_cost(&self) -> Duration {
        let transaction_count =
            self.new_bodies.iter().map(|it| it.get_transactions().len()).sum::<usize>()
                + self.excerpt.as_ref().map_or(0, DagExcerpt::count_transactions)
                + self.admission.count_transactions()
                + self.found_block.as_ref().map_or(0, |block| block.expected_count);
        MESSAGE_COST + TRANSACTION_COST * transaction_count as u32
    }

    /// A selection reads `dag` if the work has no excerpt.
    pub fn run_steps(
        self,
        state: &mut ChainState,
        dag: Option<&dyn BlockReader>,
    ) -> StoreResult<WorkResult> {
        let Self { new_bodies, excerpt, admission, found_block } = self;
        for body in &new_bodies {
            state.mempool.observe_body(&state.ledger, body)?;
        }
        if let Some(excerpt) = &excerpt {
            state.mempool.update(excerpt, &mut state.ledger)?;
        }
        let (admitted, checked) = admission.run_steps(state)?;
        let reader = excerpt.as_ref().map(|it| it as &dyn BlockReader).or(dag);
        let select_transactions = |block: FoundBlock| {
            block.select_transactions(state, reader.expect("a job for a block has an excerpt"))
        };
        let selected_block = found_block.map(select_transactions).transpose()?;
        Ok(WorkResult { admitted, checked, selected_block })
    }
}

/// A leaky bucket of the work's estimated cost. A node that is not *busy* needs no job, and so no thread.
pub(crate) struct InlineBudget {
    is_always_busy: bool,
    /// When the bucket is empty.
    empty_at: Duration,
}

impl InlineBudget {
    pub fn new(is_always_busy: bool) -> Self {
        Self { is_always_busy, empty_at: Duration::ZERO }
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.is_always_busy || self.empty_at > now + MAX_INLINE_COST * INLINE_TIME_DIVISOR
    }

    pub fn add_cost(&mut self, now: Duration, cost: Duration) {
        self.empty_at =
            (self.empty_at.max(now) + cost * INLINE_TIME_DIVISOR).min(now + MAX_BUSY_TIME);
    }
}
