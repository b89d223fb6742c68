//! What the `wallet`, `stake` and `genesis` commands share: account keys and transaction submission.

mod account_lock;
mod balances;
mod deadline;
mod failure;
mod key_file;
mod node_poller;
mod node_pool;
mod nonce_selection;
mod payment;
mod signed_file;
mod submission;
mod tracking;
#[cfg(test)]
#[path = "../../tests/withdrawal_model/mod.rs"]
mod withdrawal_model;

use std::path::Path;

use anyhow::{Context, Result, ensure};
pub use balances::print_balances;
pub use deadline::TimeoutOptions;
pub use failure::{Failure, NOT_SENT};
pub use key_file::KeySource;
pub use node_pool::NodeOptions;
use pawl_certificate::{Address, Bls, StakeRegistration};
use pawl_node::read_json_file;
pub use payment::{IdempotencyKey, Intent, Payment};
pub use signed_file::SignedFile;
pub use submission::{
    ProofOptions, SendOptions, Sender, WaitOptions, wait_for_relayed_transaction,
};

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

    /// As [`Self::load`], for the built-in chain, on which a key has one owner.
    pub fn load_for_account(path: &Path) -> Result<Self> {
        let file = Self::load(path)?;
        ensure!(
            file.owner != pawl_bitcoin::ANY_OWNER,
            "{} is from --any-owner, which needs a Bitcoin-family chain",
            path.display()
        );
        Ok(file)
    }
}
