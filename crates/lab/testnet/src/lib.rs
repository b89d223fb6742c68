//! Test networks of real processes: creation, launch, load, and fault scenarios.

mod background;
mod backoff;
pub mod clock;
mod digest;
pub mod files;
pub mod hosts;
pub mod launcher;
pub mod layout;
pub mod load;
pub mod manifest;
mod measurement;
pub mod node;
mod output_file;
pub mod ports;
pub mod process;
mod recorder;
pub mod report;
mod rpc;
pub mod runner;
pub mod scenario;
mod submitter;
mod test_signer;
pub mod trace;
mod wallet;
pub mod work_chain;
