//! What a node and an exchange both need to know about the Bitcoin Core family: its networks, its
//! addresses, and how they appear in receipts (rule B9).

mod address;
mod hashes;
mod network;
mod network_start;
mod origin;
mod profile;

pub use address::{AddressError, parse_recipient};
pub use hashes::{convert_hash, map_outpoint, map_script, to_node_hash};
pub use network::{Network, UnknownNetwork};
pub use network_start::NetworkStart;
pub use origin::{KeyHash, Origin, find_spent_output, list_key_addresses, list_senders};
pub use profile::{
    AddressProfile, ExtendedKeyPrefix, NodeProfile, Profile, ProfileError, WorkHash,
};

/// A coinbase output can be spent this many blocks after its own, and has its receipt in that block.
pub const COINBASE_MATURITY: u64 = 100;
