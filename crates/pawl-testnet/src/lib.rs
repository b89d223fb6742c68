//! Test networks of real processes: creation, launch, load, and fault scenarios.

pub mod clock;
pub mod files;
pub mod hosts;
pub mod launcher;
pub mod layout;
pub mod load;
pub mod manifest;
pub mod ports;
pub mod process;
mod rpc;
pub mod scenario;
mod submitter;
pub mod trace;
