//! The reference crediting service: verified deposits to watched addresses, each stored once.

mod address_file;
mod database;
mod postgres;
mod postgres_connection;
mod recovery;
mod service;
mod sqlite;
mod startup;
mod state;
mod store;
mod watch_list;
mod watchdog;
mod worker;

pub use recovery::RecoveryConfig;
pub use service::{RescanRequest, ServiceConfig, run_service};
