//! The file that holds an account's secret key.

use std::{
    fs,
    io::{IsTerminal, stdin},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::{Address, Hash};
use pawl_chain::AccountKey;
use pawl_node::{
    keystore::{Crypto, KdfCost},
    read_json_file,
    signer_files::{read_new_password, read_password, write_private_file},
};

const PLAIN_VERSION: u16 = 1;
const ENCRYPTED_VERSION: u16 = 2;
const DEFAULT_KEY_FILE: &str = "account.json";

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u16,
    /// Redundant, so that a corrupt secret is detected.
    address: Address,
    /// The Ed25519 seed of a plain file.
    #[serde(skip_serializing_if = "Option::is_none")]
    secret_key: Option<Hash>,
    /// That of an encrypted file, as in an ERC-2335 keystore.
    #[serde(skip_serializing_if = "Option::is_none")]
    crypto: Option<Crypto>,
}

impl KeyFile {
    fn new(key: &AccountKey, password: Option<&str>) -> Self {
        let crypto = password
            .map(|password| Crypto::encrypt_secret(&key.to_seed(), password, KdfCost::Standard));
        Self {
            version: if crypto.is_some() { ENCRYPTED_VERSION } else { PLAIN_VERSION },
            address: key.get_address(),
            secret_key: crypto.is_none().then(|| Hash(key.to_seed())),
            crypto,
        }
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        write_private_file(path, (serde_json::to_string_pretty(self)? + "\n").as_bytes())
    }
}

#[derive(clap::Args)]
pub struct KeySource {
    /// The account's key file [default: account.json]
    #[arg(long, global = true, value_name = "FILE")]
    account_file: Option<PathBuf>,
    /// The password of an encrypted key file. By default the terminal prompts for it
    #[arg(long, global = true, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Use test account N instead of a key file. Anyone can derive its key
    #[arg(long, global = true, value_name = "N", conflicts_with = "account_file")]
    test_account: Option<u64>,
}

impl KeySource {
    fn describe_file(&self) -> String {
        format!("account key file {}", self.get_path().display())
    }

    fn read_file(&self) -> Result<KeyFile> {
        let (path, description) = (self.get_path(), self.describe_file());
        ensure!(path.exists(), "{description} does not exist; run `pawl wallet new`");
        let (mode, file) =
            (fs::metadata(path)?.permissions().mode() & 0o777, read_json_file::<KeyFile>(path)?);
        ensure!(
            file.secret_key.is_none() || mode & 0o044 == 0,
            "{description} is not encrypted, and others can read it (mode {mode:o}); run `chmod 600` on it"
        );
        Ok(file)
    }

    fn decode_key(&self, file: &KeyFile) -> Result<AccountKey> {
        let key = match (file.version, file.secret_key, &file.crypto) {
            (PLAIN_VERSION, Some(seed), None) => AccountKey::from_seed(seed.0),
            (ENCRYPTED_VERSION, None, Some(crypto)) => AccountKey::from_seed(
                *crypto.decrypt_secret(&read_password(self.password_file.as_deref())?)?,
            ),
            (version, ..) => bail!(
                "version is {version}; expected {PLAIN_VERSION} with secret_key, or {ENCRYPTED_VERSION} with crypto"
            ),
        };
        ensure!(
            key.get_address() == file.address,
            "secret_key does not belong to address {}",
            file.address
        );
        Ok(key)
    }

    pub fn load_key(&self) -> Result<AccountKey> {
        match self.test_account {
            Some(index) => Ok(AccountKey::derive_test_key(index)),
            None => self.decode_key(&self.read_file()?).with_context(|| self.describe_file()),
        }
    }

    /// Returns `address` if given, otherwise the address of the key. An encrypted key is not decrypted.
    pub fn resolve_address(&self, address: Option<Address>) -> Result<Address> {
        if let Some(address) =
            address.or(self.test_account.map(|it| AccountKey::derive_test_key(it).get_address()))
        {
            return Ok(address);
        }
        let file = self.read_file()?;
        if file.version != ENCRYPTED_VERSION || self.password_file.is_some() {
            self.decode_key(&file).with_context(|| self.describe_file())?;
        }
        Ok(file.address)
    }

    pub fn is_test_account(&self) -> bool {
        self.test_account.is_some()
    }

    pub fn get_path(&self) -> &Path {
        self.account_file.as_deref().unwrap_or(Path::new(DEFAULT_KEY_FILE))
    }

    /// Creates a key file that only its owner can read, unless it exists. Returns its address, and
    /// whether it is encrypted: it is with `--password-file`, and on a terminal unless it `is_plain`.
    pub fn create_file(&self, is_plain: bool) -> Result<(Address, bool)> {
        ensure!(self.test_account.is_none(), "a test account needs no key file");
        ensure!(
            !self.get_path().try_exists()?,
            "cannot create {}: it exists",
            self.get_path().display()
        );
        let is_encrypted = self.password_file.is_some() || (!is_plain && stdin().is_terminal());
        let password =
            is_encrypted.then(|| read_new_password(self.password_file.as_deref())).transpose()?;
        let key = AccountKey::from_seed(rand::random());
        KeyFile::new(&key, password.as_deref().map(String::as_str)).write_file(self.get_path())?;
        Ok((key.get_address(), is_encrypted))
    }

    /// Atomically replaces a plain key file by an encrypted one.
    pub fn encrypt_file(&self) -> Result<()> {
        ensure!(self.test_account.is_none(), "a test account has no key file");
        let file = self.read_file()?;
        ensure!(file.crypto.is_none(), "{} is already encrypted", self.describe_file());
        let key = self.decode_key(&file).with_context(|| self.describe_file())?;
        let password = read_new_password(self.password_file.as_deref())?;
        // The plain key must not remain behind a symbolic link.
        let path = fs::canonicalize(self.get_path())?;
        let directory = path.parent().expect("the path of a file has a parent");
        let temporary_directory = tempfile::tempdir_in(directory)?;
        let temporary_path = temporary_directory.path().join(DEFAULT_KEY_FILE);
        KeyFile::new(&key, Some(&password)).write_file(&temporary_path)?;
        fs::rename(temporary_path, &path)?;
        Ok(fs::File::open(directory)?.sync_all()?)
    }
}
