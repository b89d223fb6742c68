//! Offline verification of what a node's RPC returns, from one trusted committee record.

mod audit;
mod duplicate_fields;
mod input;
mod object_kind;
mod report;
mod strict_json;

pub use audit::verify_evidence;
pub use input::{Evidence, read_committee};
pub use report::{Finding, Refusal};
