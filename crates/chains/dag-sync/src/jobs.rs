//! The work per transaction of gossip and block sync, which runs outside the voter's thread.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::Header;
use pawl_chain::batch::BatchedBody;
use pawl_gadget::{Priority, Verification};

use crate::{
    Context,
    block_sync::{BodyVerdict, DecodedBodies, RebuiltBody},
    gossip::{PackedBatches, VerifiedBatches},
};

/// Shorter work costs less than its job would.
const MAX_INLINE_COST: Duration = Duration::from_micros(100);

pub(crate) enum LinkVerdict {
    Verified(VerifiedBatches),
    Packed(PackedBatches),
    Decoded(DecodedBodies),
    Rebuilt(RebuiltBody),
    /// Only the last part of a body has a verdict.
    Body(Option<BodyVerdict>),
    Mined(Header, BatchedBody),
    /// The job has only freed memory.
    Dropped,
}

#[derive(Default)]
pub(crate) struct LinkJobs {
    /// In order of completion.
    pub verdicts: VecDeque<LinkVerdict>,
}

impl LinkJobs {
    /// Runs `function`, which verifies no signature, as a job or else at once.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        cost: Duration,
        function: impl FnOnce() -> LinkVerdict + Send + 'static,
    ) {
        if cost <= MAX_INLINE_COST {
            self.verdicts.push_back(function());
        } else {
            context.start_verification(Verification::new(Priority::Chain, cost, function));
        }
    }
}
