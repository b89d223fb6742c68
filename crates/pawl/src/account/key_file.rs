//! The file that holds an account's secret key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Address, Hash};
use pawl_chain::AccountKey;
use pawl_node::{read_json_file, signer_files::write_private_file};

const KEY_FILE_VERSION: u16 = 1;
const DEFAULT_KEY_FILE: &str = "account.json";

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u16,
    /// Redundant, so that a corrupt `secret_key` is detected.
    address: Address,
    /// The Ed25519 seed, unencrypted.
    secret_key: Hash,
}

#[derive(clap::Args)]
pub struct KeySource {
    /// The account's key file [default: account.json]
    #[arg(long, global = true, value_name = "FILE")]
    account_file: Option<PathBuf>,
    /// Use test account N instead of a key file. Anyone can derive its key
    #[arg(long, global = true, value_name = "N", conflicts_with = "account_file")]
    test_account: Option<u64>,
}

impl KeySource {
    pub fn load_key(&self) -> Result<AccountKey> {
        if let Some(index) = self.test_account {
            return Ok(AccountKey::derive_test_key(index));
        }
        let path = self.get_path();
        let context = || format!("account key file {}", path.display());
        ensure!(path.exists(), "{} does not exist; run `pawl wallet new`", context());
        decode_key(&read_json_file(path)?).with_context(context)
    }

    /// Returns `address` if given, otherwise the address of the key.
    pub fn resolve_address(&self, address: Option<Address>) -> Result<Address> {
        address.map_or_else(|| Ok(self.load_key()?.get_address()), Ok)
    }

    pub fn get_path(&self) -> &Path {
        self.account_file.as_deref().unwrap_or(Path::new(DEFAULT_KEY_FILE))
    }
}

fn decode_key(&KeyFile { version, address, secret_key }: &KeyFile) -> Result<AccountKey> {
    ensure!(version == KEY_FILE_VERSION, "version is {version}, not {KEY_FILE_VERSION}");
    let key = AccountKey::from_seed(secret_key.0);
    ensure!(key.get_address() == address, "secret_key does not belong to address {address}");
    Ok(key)
}

/// Creates a key file that only its owner can read, unless it exists, and returns its address.
pub fn create_key_file(source: &KeySource) -> Result<Address> {
    ensure!(source.test_account.is_none(), "a test account needs no key file");
    let secret_key = Hash(rand::random());
    let address = AccountKey::from_seed(secret_key.0).get_address();
    let file = KeyFile { version: KEY_FILE_VERSION, address, secret_key };
    write_private_file(
        source.get_path(),
        (serde_json::to_string_pretty(&file)? + "\n").as_bytes(),
    )?;
    Ok(address)
}
