//! The reference crediting service: verified deposits to watched addresses, each stored once.

mod address_file;
mod automatic_rescan;
mod backdated_senders;
mod classification;
mod database;
mod enforcing_node_check;
mod failure;
mod first_column;
mod history_scan;
mod metrics;
mod metrics_server;
mod network_check;
mod nodes;
mod postgres;
mod postgres_connection;
mod postgres_url;
mod pruning;
mod recovery;
mod repair;
mod row_audit;
mod service;
mod spreadsheet;
mod sqlite;
mod startup;
mod state;
mod store;
mod sweep_check;
mod watch_list;
mod watchdog;
mod worker;

pub use failure::is_temporary_failure;
pub use recovery::RecoveryConfig;
pub use service::{Credit, RescanRequest, ServiceConfig, run_service};
pub use spreadsheet::{ListedAddress, read_address_list, read_balance_list};
