//! The reference crediting service: verified deposits to watched addresses, each stored once.

mod database;
mod postgres;
mod postgres_connection;
mod service;
mod sqlite;
mod watch_list;

pub use database::{Database, open_database};
pub use service::{ServiceConfig, run_service};
pub use watch_list::WatchList;
