//! The secret that a signer and its nodes share, from which both derive their TLS keys.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Hash, hash_value};
use pawl_network::ChannelKeys;
use zeroize::Zeroizing;

use crate::{json_file::read_text_file, signer_files::write_private_file};

const MIN_SECRET_LENGTH: usize = 32;

pub(super) struct SharedSecret(Zeroizing<String>);

impl SharedSecret {
    pub fn create_file(path: &Path) -> Result<()> {
        write_private_file(path, format!("{}\n", Hash(rand::random())).as_bytes())
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text_file(path).map(Zeroizing::new);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        let length = text.trim().len();
        ensure!(
            length >= MIN_SECRET_LENGTH,
            "{} has {length} characters, expected at least {MIN_SECRET_LENGTH}",
            path.display()
        );
        Ok(Self(Zeroizing::new(text.trim().to_owned())))
    }

    pub fn derive_server_keys(&self) -> Result<ChannelKeys> {
        Ok(ChannelKeys::from_seeds(&self.derive_seed("server"), &self.derive_seed("client"))?)
    }

    pub fn derive_client_keys(&self) -> Result<ChannelKeys> {
        Ok(ChannelKeys::from_seeds(&self.derive_seed("client"), &self.derive_seed("server"))?)
    }

    /// Returns the seed of the id that the signer's nodes share. Peers recognize a key by that id (rule S8).
    pub fn derive_node_seed(&self) -> [u8; 32] {
        self.derive_seed("node")
    }

    fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        hash_value("pawl/signer-secret", &(purpose, self.0.as_str())).0
    }
}
