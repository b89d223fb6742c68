//! Divides a node's 16 `-rpcthreads` among pawl's calls (rule B23).
//!
//! A node cannot cancel a call, so each holds a permit of its budget until the node has finished it. Calls that can
//! block have 15 permits in one process, which leaves a thread for those that cannot. `LockProbe` counts twice,
//! because the driver and the gateway each have a client that makes such calls.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy, Debug)]
pub enum CallBudget {
    /// The default: the backend's requests, the checks of the settings, and the wallets.
    General,
    /// Scans of the unspent outputs, which take minutes.
    Flush,
    /// Batches that wait, and then disconnect pawl's peer connection.
    Expiry,
    /// Calls that show whether the node holds its validation lock.
    LockProbe,
    /// Calls that take no lock, and so do not block.
    Heartbeat,
    /// The gateway's templates.
    Templates,
    /// The gateway's other calls.
    Forwarded,
    /// The lookups of pawl's RPC clients.
    Lookups,
}

impl CallBudget {
    const ALL: [Self; 8] = [
        Self::General,
        Self::Flush,
        Self::Expiry,
        Self::LockProbe,
        Self::Heartbeat,
        Self::Templates,
        Self::Forwarded,
        Self::Lookups,
    ];

    pub(crate) const fn get_permit_count(self) -> usize {
        match self {
            Self::General => 5,
            Self::Expiry | Self::Heartbeat | Self::Templates | Self::Lookups => 2,
            Self::Flush | Self::LockProbe | Self::Forwarded => 1,
        }
    }
}

/// One semaphore per budget, in the order of their declaration.
pub(crate) struct CallPermits([Arc<Semaphore>; CallBudget::ALL.len()]);

impl CallPermits {
    pub fn new() -> Self {
        Self(CallBudget::ALL.map(|budget| Arc::new(Semaphore::new(budget.get_permit_count()))))
    }

    pub async fn acquire_permit(&self, budget: CallBudget) -> OwnedSemaphorePermit {
        self.0[budget as usize].clone().acquire_owned().await.expect("no semaphore is closed")
    }
}
