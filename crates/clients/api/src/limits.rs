//! The limits that a node enforces on its clients.

/// Size of one HTTP request body or WebSocket message.
pub const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// Size of one response, also of a batch.
pub const MAX_RESPONSE_BYTES: u32 = 16 << 20;
/// JSON size of the `handoffs` or `descendants` of one proof: about 340 terms of 300 members.
pub const MAX_PROOF_LINK_BYTES: u64 = 15 << 20;
/// Calls in one JSON-RPC batch.
pub const MAX_BATCH_CALLS: u32 = 1000;
pub const MAX_SUBSCRIPTIONS_PER_CONNECTION: u32 = 16;
/// Entries in one page of any method. A larger `limit` is reduced to this.
pub const MAX_PAGE_SIZE: usize = 1000;
/// Checkpoints in one result of `pawl_getCheckpoints`.
pub const MAX_PAGE_CHECKPOINTS: usize = 100;
/// Receipts in one result of `pawl_getCheckpoints` or `pawl_getReceipts`: 1.2 MB without memos.
pub const MAX_PAGE_RECEIPTS: usize = 4096;
/// Bytes in one result of `pawl_getChainIdPreimage`.
pub const MAX_PREIMAGE_PAGE_BYTES: usize = 256 << 10;
/// Entries of an `addresses` filter.
pub const MAX_FILTER_ADDRESSES: usize = 10_000;
/// Entries of `transactions` in `pawl_sendTransactions`.
pub const MAX_SENT_TRANSACTIONS: usize = 1000;
/// Pivot heights in one result of `pawl_getDag`.
pub const MAX_DAG_HEIGHTS: usize = 600;
/// The longest `wait_ms`. A larger value is reduced to this.
pub const MAX_WAIT_MS: u64 = 30_000;
