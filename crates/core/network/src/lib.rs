//! Authenticated, framed peer connections over TCP and TLS.
//!
//! One task owns a [`Network`] and polls it. Nothing is read until that task asks for an event, so
//! a busy node slows its peers down through TCP, and an idle connection holds no frame buffer.

mod accept_limiter;
mod channel;
mod handshake;
mod link;
mod network;
mod ready_queue;
mod reservations;
mod tls;

pub use channel::{Channel, ChannelKeys};
pub use network::{Limits, LinkId, Network, NetworkEvent, Traffic};
pub use reservations::ReservedPeer;
pub use tls::TransportKey;
