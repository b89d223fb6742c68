//! The work chain: block DAG, fork choice, ledger, mempool and verifier.
//!
//! This crate knows nothing of voting: it is told a checkpoint. It has no sockets, disk or clock.

mod address_map;
mod block;
pub mod dag;
mod fork_join;
mod genesis;
mod genesis_encoding;
pub mod inclusion;
mod key_hash;
pub mod ledger;
pub mod mempool;
mod probe_table;
mod recovery;
mod short_id_map;
mod small_order;
mod transaction;
mod transaction_map;
pub mod verifier;

pub use block::{
    Block, MAX_BLOCK_TRANSACTION_BYTES, compute_transactions_root, has_valid_work, solve_work,
};
pub use fork_join::enable_fork_join;
pub use genesis::{Genesis, GenesisAccount, GenesisError, GenesisStake};
pub use key_hash::HashedShortId;
pub use pawl_certificate::Parameters;
pub use recovery::{InactiveStake, InactiveStatus, Recovery};
pub use short_id_map::ShortIdMap;
pub use small_order::has_small_order;
pub use transaction::{AccountKey, Action, Transaction, TransactionBody, TransactionError};
