//! Tests of the ledger on the real DAG.

mod acknowledged;
mod acknowledged_model;
mod age_priority;
mod backlog_steps;
mod checkpoint_job;
mod client_limit;
mod congestion;
mod duplicates;
mod epoch_quota;
mod fairness;
mod final_state;
mod fork_join;
mod formats;
mod inclusion;
mod mempool;
mod model;
mod node;
mod overflow_cost;
mod pairing_cost;
mod recovery_slices;
mod sharding;
mod size_limits;
mod small_order;
mod stake;
mod stake_admission;
mod submission;
