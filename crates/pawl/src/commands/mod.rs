//! One module per subcommand.

pub mod backup;
pub mod change;
mod credit_output;
#[cfg(feature = "lab")]
pub mod demo;
pub mod deposits;
mod deposits_audit;
mod deposits_interfaces;
mod deposits_operator;
pub mod genesis;
mod genesis_recover;
pub mod key;
pub mod node;
pub mod participation;
pub mod profile;
pub mod signer;
#[cfg(feature = "lab")]
pub mod simulate;
pub mod stake;
pub mod status;
#[cfg(feature = "lab")]
pub mod testnet;
pub mod verify;
pub mod wallet;
#[cfg(feature = "lab")]
mod work_chain_demo;
mod work_chain_rows;
