//! Tests of the ledger on the real DAG.

mod epoch_quota;
mod formats;
mod mempool;
mod model;
mod node;
mod overflow_cost;
mod pairing_cost;
mod stake;
