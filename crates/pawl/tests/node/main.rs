//! `pawl node`, `pawl key` and `pawl status` as real processes.

mod accounts;
mod chain_origin;
mod environment;
mod fixture;
mod frozen_history;
mod guide;
mod keys;
mod lifecycle;
mod logging;
mod node_pairs;
mod open_defects;
mod payments;
mod peers;
mod pruning;
mod remote_signer;
mod stored_data;
mod trust;
mod withdrawals;
