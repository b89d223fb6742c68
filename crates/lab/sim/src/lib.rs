//! A deterministic simulator: production engines on a seeded network, disk and clock.
//!
//! A scripted run builds a [`Config`], and drives a [`Simulation`] with [`Action`]s:
//!
//! ```
//! use std::time::Duration;
//! use pawl_sim::{Action, Config, Simulation};
//!
//! let mut simulation = Simulation::new(Config::with_equal_signers(4, Duration::from_secs(3)));
//! simulation.run_for(Duration::from_secs(10));
//! simulation.apply_action(Action::Kill { node: 3 });
//! simulation.run_for(Duration::from_secs(10));
//! let outcome = simulation.finish();
//! assert_eq!(outcome.list_failures(), Vec::<String>::new());
//! println!("{:?}", outcome.report.compute_excess_wait(..));
//! ```
//!
//! A random run is a [`Scenario`] drawn from a seed; [`run_campaign`] runs many in parallel.
//! [`bitcoin::BitcoinSimulation`] is the same [`Simulator`] beside Bitcoin-family nodes.
//! Computation and syncs take simulated time, according to [`Hardware`].

mod action;
mod attack;
pub mod bitcoin;
mod campaign;
mod config;
mod cost;
mod cpu;
mod disk;
mod gossip;
mod host;
mod input_queue;
mod network;
mod node;
mod outcome;
mod overload;
mod queue;
mod recorder;
mod scenario;
mod shared_bls;
mod shortage;
mod signer_faults;
mod simulation;
mod sustained_flood;
mod vote_loss;

pub use action::{Action, DiskFault, DiskFaultKind, Medium, Trigger};
pub use attack::Attack;
pub use campaign::{Campaign, FailedSeed, run_campaign, run_shortage_campaign};
pub use config::{Config, Hardware, NodeConfig, Role, Signatures, Traffic};
pub use host::{SimulatedChain, Simulator, Trace};
pub use network::{Conditions, FrameFilter, MessageRewriter, Partition};
pub use outcome::{Counters, Outcome};
pub use overload::{Overload, OverloadResult};
pub use scenario::{Scale, Scenario};
pub use shortage::{ScarceResource, Shortage};
pub use signer_faults::{Outage, SignerFaults};
pub use simulation::{BuiltinChain, Flood, Simulation};
pub use sustained_flood::{SustainedFlood, SustainedFloodResult};
pub use vote_loss::{VoteLoss, VoteStep};
