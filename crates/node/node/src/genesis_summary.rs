//! The genesis without its accounts, which a restart reads from the store instead of parsing the file.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result};
use pawl_certificate::{Hash, RecoveryLink};
use pawl_chain::Genesis;
use pawl_store::{Batch, Store, Table};
use serde::{Deserialize, Serialize};

use crate::read_genesis_file;

const SUMMARY_KEY: &[u8] = b"node/v1/genesis_summary";

/// The device, inode, size and time of the last change of a file. Every edit changes one of them.
type FileVersion = (u64, u64, u64, i64, i64);

/// Returns `None` unless `path` is a regular file.
fn read_file_version(path: &Path) -> Option<FileVersion> {
    let file = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    Some((file.dev(), file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
}

/// A valid genesis, and the values that depend on its accounts.
#[derive(Serialize, Deserialize)]
pub(crate) struct GenesisSummary {
    /// Has no accounts if it comes from the store.
    pub genesis: Genesis,
    pub chain_id: Hash,
    pub recovery_link: Option<RecoveryLink>,
    file_version: Option<FileVersion>,
}

impl GenesisSummary {
    /// Parses the file at `path`, unless `store` has the summary of this version of it.
    pub fn load(path: &Path, store: Option<&dyn Store>) -> Result<Self> {
        let file_version = read_file_version(path);
        let stored = store.map(|store| store.load::<String>(Table::Metadata, SUMMARY_KEY));
        // A summary that another release wrote may not parse.
        let stored =
            stored.transpose()?.flatten().and_then(|json| serde_json::from_str(&json).ok());
        if let Some(summary) =
            stored.filter(|it: &Self| file_version.is_some() && it.file_version == file_version)
        {
            return Ok(summary);
        }
        let genesis = read_genesis_file(path).context("genesis_file")?;
        genesis.validate().context("genesis_file")?;
        let recovery_link = genesis.create_recovery_link();
        let chain_id = recovery_link
            .as_ref()
            .map_or_else(|| genesis.compute_chain_id(), RecoveryLink::compute_chain_id);
        Ok(Self { genesis, chain_id, recovery_link, file_version })
    }

    /// Drops the accounts, which the ledger in `store` must already hold, and stores the rest.
    pub fn save(&mut self, store: &dyn Store) -> Result<()> {
        self.genesis.accounts = Vec::new();
        if let Some(recovery) = &mut self.genesis.recovery {
            recovery.nonces = Vec::new();
        }
        let mut batch = Batch::default();
        batch.put(Table::Metadata, SUMMARY_KEY, &serde_json::to_string(self)?);
        Ok(store.write(batch)?)
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Address, Amount};
    use pawl_chain::{GenesisAccount, GenesisStake};
    use pawl_signer::{BlsSecretKey, create_registration};
    use pawl_store::MemoryStore;

    use super::*;

    #[test]
    fn file_is_parsed_only_after_a_change() {
        let (file, store) = (tempfile::NamedTempFile::new().unwrap(), MemoryStore::default());
        let (owner, amount) = (Address([1; 32]), Amount(1 << 30));
        let registration = create_registration(&BlsSecretKey::from_seed(&[1; 32]), &owner);
        for name in ["test", "another test"] {
            let genesis = Genesis {
                name: name.into(),
                time_ms: 1,
                accounts: vec![GenesisAccount { address: owner, balance: amount }],
                stakes: vec![GenesisStake { owner, amount, registration: registration.clone() }],
                ..Genesis::default()
            };
            fs::write(&file, serde_json::to_vec(&genesis).unwrap()).unwrap();
            for accounts in [genesis.accounts.clone(), Vec::new()] {
                let mut summary = GenesisSummary::load(file.path(), Some(&store)).unwrap();
                assert_eq!(summary.chain_id, genesis.compute_chain_id());
                assert_eq!(summary.genesis, Genesis { accounts, ..genesis.clone() });
                summary.save(&store).unwrap();
            }
        }
    }
}
