//! The reference crediting service: verified deposits to registered addresses, each stored once.
//!
//! 1. Only a recipient with the role `deposit` is credited. The rule, in `scan`, reads no row of a
//!    transfer, no clock and no node's height.
//! 2. A registration only adds. A late one delays credits, and falsifies none. `commands` keeps a restore
//!    from losing one.
//! 3. Each checkpoint from the database's first position up to its cursor is either scanned for the
//!    whole registry, or in the stored set `State::unscanned`. `lookahead` adds the backfill for a
//!    descriptor's new addresses once their range is complete.
//! 4. One transaction writes the rows of checkpoints and removes them from that set. New checkpoints,
//!    registrations, rescans, missing rows and recoveries only add to it.
//! 5. A doubtful transfer is held, and crediting continues.
//! 6. No row depends on how far a registration has progressed. A scan knows every address of each stored
//!    descriptor, of the version of its instance's files that was last read, and of any other
//!    list that has an entry; otherwise it waits. `staging` has the addresses of a list that have no entry yet.

mod address_file;
mod address_filter;
mod ambiguous_rows;
mod backfill;
mod backfill_wait;
mod block_range;
mod commands;
mod comparison;
mod credit_limit;
mod credit_page;
mod credit_reviews;
mod credited_keys;
mod cursor_ancestry;
mod database;
mod descriptor;
mod descriptor_registration;
mod enforcing_node_check;
mod export;
mod export_source;
mod failure;
mod first_column;
mod gap_check;
mod held_keys;
mod http_api;
mod live_stream;
mod lookahead;
mod metrics;
mod metrics_server;
mod migration;
mod network_check;
mod network_proof;
mod nodes;
mod operator;
mod own_address_check;
mod pending;
mod position;
mod postgres;
mod postgres_connection;
mod postgres_session;
mod postgres_url;
mod previous_history;
mod reconciliation;
mod recovery;
mod registration_queue;
mod registry;
mod repeated_credits;
mod row_audit;
mod scan;
mod schema;
mod secrets;
mod service;
mod spreadsheet;
mod sqlite;
mod staging;
mod startup;
mod state;
mod statement;
mod stock_node;
mod store;
mod transfer_ids;
mod wallet_check;
mod wallet_export;
mod wallet_history;
mod watchdog;
mod webhook;
mod webhook_cursor;
mod worker;

pub use comparison::{Difference, DifferenceKind, parse_transfer_key, read_transfer_keys};
pub use credit_limit::MaxUnconfirmedAmount;
pub use database::{DatabaseConfig, TransferKey};
pub use export::PeriodBound;
pub use failure::{TemporaryFailure, is_temporary_failure};
pub use http_api::{ApiConfig, create_openapi_document};
pub use operator::{Operator, RegistrationStart};
pub use pending::{PendingDeposit, PendingState};
pub use position::CheckpointName;
pub use previous_history::export_history;
pub use reconciliation::ReconciledBlocks;
pub use recovery::RecoveryConfig;
pub use registry::Role;
pub use scan::Credit;
pub use secrets::{ApiTokens, WebhookKeys};
pub use service::{RescanRequest, ServiceConfig, run_service};
pub use spreadsheet::{
    ListedAddress, parse_address, read_address_list, read_balance_list, read_role_list,
};
pub use statement::{Category, Cause, Discrepancy, OwnPayment, Statement, Total};
pub use stock_node::{StockNode, StockNodeCall};
pub use store::TransferRow;
pub use wallet_check::{Wallet, WalletAnswers, WalletQuery};
pub use wallet_export::{WalletDescriptor, read_descriptors, resembles_descriptor};
pub use wallet_history::{OutputId, RawOutputs, WalletHistory, WalletOutput, WalletTransaction};
pub use webhook::{DEFAULT_WEBHOOK_TIMEOUT, WebhookConfig};
