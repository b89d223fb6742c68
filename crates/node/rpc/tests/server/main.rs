//! The server on a loopback port, with a real engine whose blocks and certificates the test supplies.

mod feed;
mod freshness;
mod limits;
mod node;
mod queries;
mod transport;
