//! The chain store and the signing guard's store, on disk.

mod chain_store;
mod data_directory;
mod directory;
mod guard_store;
mod migration;

pub use chain_store::{DiskStore, back_up_store};
pub use data_directory::contains_store;
pub use directory::{create_private_directory, sync_directory};
pub use guard_store::SqliteGuardStore;
pub use migration::migrate_data_directory;
