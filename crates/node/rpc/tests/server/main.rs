//! The server on a loopback port, with a real engine whose blocks and certificates the test supplies.

mod access;
mod feed;
mod freshness;
mod limits;
mod node;
mod proofs;
mod protocol;
mod queries;
mod readers;
mod snapshots;
mod transport;
mod unconfirmed;
