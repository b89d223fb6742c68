//! The state machines that talk to the enforcing, the border and the final-only node.

mod border;
mod border_lag;
mod divergence;
mod enforcer;
mod feeder;
mod final_only;
mod flusher;
mod health;
mod history;
mod isolation_record;
mod kernel_backfill;
mod locator;
mod mined_blocks;
mod miner_admission;
mod probe;
mod rejection;
mod session;
mod signed_block;
mod stall_detector;
mod sweeper;

pub(crate) use border::{BorderReader, BorderReport};
pub(crate) use border_lag::BorderLag;
pub(crate) use divergence::DivergenceMonitor;
pub(crate) use enforcer::Enforcer;
pub(crate) use feeder::Feeder;
pub(crate) use health::NodeHealth;
pub(crate) use history::{HistoryReader, Recipient};
pub use isolation_record::ISOLATION_DELAY;
pub(crate) use isolation_record::IsolationRecord;
pub(crate) use kernel_backfill::KernelBackfill;
pub(crate) use mined_blocks::{MINER_SOURCE, MinedBlocks};
pub use mined_blocks::{MinedBlockResult, SubmissionId};
pub(crate) use miner_admission::MinerAdmission;
pub use miner_admission::{TemplateGrant, TemplateRefusal};
pub(crate) use probe::ProbeRequest;
pub(crate) use session::Sessions;
pub(crate) use stall_detector::StallDetector;

use crate::{
    Context, candidates::Candidates, certified::CertifiedBlocks, links::BlockRelay, mirror::Mirror,
};

/// What `submitblock` returns for a block that is marked invalid.
const MARKED_INVALID: &str = "duplicate-invalid";

/// What one step of a node's state machine reads and changes.
pub(crate) struct Step<'a> {
    pub context: &'a mut Context,
    pub mirror: &'a mut Mirror,
    pub sessions: &'a mut Sessions,
    pub certified: &'a mut CertifiedBlocks,
    pub candidates: &'a mut Candidates,
    pub relay: &'a mut BlockRelay,
}
