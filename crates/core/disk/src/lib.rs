//! SQLite implementations of the chain store and the signing guard's store.

mod chain_store;
mod database;
mod directory;
mod guard_store;
mod tables;
mod write_buffer;

pub use chain_store::SqliteStore;
pub use directory::{create_private_directory, sync_directory};
pub use guard_store::SqliteGuardStore;
