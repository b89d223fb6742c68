//! Malicious miners and signers for the simulator and test networks.
//!
//! Each adversary wraps an [`Engine`](pawl_engine::Engine), which follows the network, and is driven
//! through [`Protocol`] like one. It has no sockets, disk or clock. Its [`Report`]s let a scenario
//! prove that the fault happened.

mod fake_signature;
mod miner;
mod participant;
mod report;
mod signer;

use std::time::Duration;

pub use fake_signature::{FakeScheme, FakeSecretKey};
pub use miner::{
    ForkPoint, MaliciousMiner, MinerConfig, PrivateForkConfig, ReleaseTrigger, StackedForksConfig,
    Stage, Strategy, get_favored_group, get_spender_address, is_mined_for_group,
};
pub use participant::Participant;
use pawl_engine::{DagBackend, Engine, Protocol};
pub use report::{Activity, DoubleSpend, Release, Report};
pub use signer::{Behavior, MaliciousSigner, SignerConfig};

/// What the host gives every adversary.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The host's monotonic time to which the times of configurations and reports are relative.
    pub origin: Duration,
    /// Seeds mining times and every other random choice.
    pub random_seed: [u8; 32],
}

/// A malicious participant. The host drains [`Self::poll_report`] whenever it drains the outputs.
pub trait Adversary: Protocol<Backend = DagBackend, Engine = Engine> {
    fn poll_report(&mut self) -> Option<Report>;
}
