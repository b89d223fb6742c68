//! Signed certificate chains and mock nodes, for tests of verifiers and clients.

mod chain;
mod mock_node;

pub use chain::{SKEWED_STAKES, TestChain, create_receipt, create_receipts, select_signers};
pub use mock_node::MockNode;
