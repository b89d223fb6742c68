//! Peer links as a state machine without IO, for any chain and any message type.
//!
//! [`Peers`] holds the open links and their queues. [`LinkManager`] opens, maintains and closes them.

mod address_record;
mod admission;
mod backoff;
mod dialer;
mod directory;
mod discovery;
mod eviction;
mod frame;
mod handshake;
mod heartbeat;
mod interface;
pub mod lease;
mod manager;
mod message;
mod peer;
mod peer_set;
mod peers;
mod quota;
mod record_gossip;
mod refusals;
mod reservations;
mod scope;
mod topology;

pub use address_record::{AddressRecord, RecordVersion, SignedAddressRecord};
pub use frame::{MAX_FRAME_BYTES, MAX_FRAME_MESSAGES, decode_frame, decode_list, encode_frame};
pub use interface::*;
pub use lease::LEASE_DURATION;
pub use manager::LinkManager;
pub use message::*;
pub use peer::Peer;
pub use peers::{LinkChange, Peers};
pub use quota::{PAIRING_COST, Quota};
pub use record_gossip::{RecordBatch, RecordVerdict};
pub use refusals::Refusal;
pub use reservations::Reservation;
