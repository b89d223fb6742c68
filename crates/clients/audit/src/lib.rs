//! Offline verification of what a node's RPC returns, from one trusted committee record.

mod audit;
mod bundle;
mod bundle_report;
mod bundle_verifier;
mod duplicate_fields;
mod input;
mod object_kind;
mod participation;
mod report;
mod strict_json;

pub use audit::verify_evidence;
pub use bundle::*;
pub use bundle_report::{AddressTotal, BundleReport, format_coins};
pub use bundle_verifier::{BundleVerifier, verify_bundle};
pub use input::{Evidence, InputFile, read_committee};
pub use participation::{
    KeyParticipation, ParticipationEntry, ParticipationReport, count_participation,
};
pub use report::{Finding, Refusal};
