//! An unmodified node of the Bitcoin Core family as a backend of the gadget. The rules are in
//! `docs/protocol/bitcoin.md`. This crate has no sockets, disk or clock: a driver executes its
//! [`NodeCommand`]s and reports [`NodeEvent`]s.

mod address;
mod block;
mod driver_interface;
mod genesis;
mod network;
mod stake_script;

pub use address::{AddressError, parse_recipient};
pub use block::{RawBlock, RawHeader, RawTransaction, convert_hash, map_script, to_node_hash};
pub use driver_interface::{
    Branch, Lane, NodeCommand, NodeEvent, NodeReport, NodeRequest, NodeResponse, NodeRole,
    SubmitResult, Template,
};
pub use genesis::{BitcoinGenesis, GenesisStake};
pub use network::Network;
pub use stake_script::{OwnerKey, StakeLock};
