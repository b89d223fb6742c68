//! One module per subcommand.

mod credit_output;
pub mod demo;
pub mod deposits;
pub mod genesis;
pub mod key;
pub mod node;
pub mod simulate;
pub mod stake;
pub mod status;
pub mod testnet;
pub mod verify;
pub mod wallet;
