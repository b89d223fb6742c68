//! Tests of the ledger on the real DAG.

mod congestion;
mod epoch_quota;
mod fairness;
mod formats;
mod mempool;
mod model;
mod node;
mod overflow_cost;
mod pairing_cost;
mod stake;
