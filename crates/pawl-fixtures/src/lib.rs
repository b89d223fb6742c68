//! Signed certificate chains, mock nodes and databases, for tests of verifiers and clients.

mod chain;
mod database;
mod mock_node;

pub use chain::{SKEWED_STAKES, TestChain, create_receipt, create_receipts, select_signers};
pub use database::TestDatabase;
pub use mock_node::MockNode;
