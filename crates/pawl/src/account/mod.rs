//! What the `wallet`, `stake` and `genesis` commands share: account keys and transaction submission.

mod account_lock;
mod attempt;
mod balances;
mod cross_check;
mod key_file;
mod node_pool;
mod report_marker;
mod retry_search;
mod salt_log;
mod signed_file;
mod signing;
mod submission;
mod tracking;

use std::path::Path;

use anyhow::{Context, Result};
pub use balances::print_balances;
pub use key_file::KeySource;
pub use node_pool::NodeOptions;
use pawl_certificate::{Address, Bls, StakeRegistration};
use pawl_node::read_json_file;
pub use signed_file::SignedFile;
pub use submission::{
    SendOptions, WaitOptions, find_unlocked_key, send_action, send_signed_transaction,
    track_transaction, wait_for_relayed_transaction,
};
pub use tracking::TimeoutOptions;

/// The file that `pawl key register` writes.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistrationFile {
    pub owner: Address,
    pub registration: StakeRegistration,
}

impl RegistrationFile {
    /// Reads the file at `path` and verifies both of its proofs.
    pub fn load(path: &Path) -> Result<Self> {
        let file: Self = read_json_file(path)?;
        let result = file.registration.verify(&Bls::default(), &file.owner);
        result.with_context(|| format!("registration file {}", path.display()))?;
        Ok(file)
    }
}
