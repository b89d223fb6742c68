//! The data that describes one chain of the family, and its TOML file.

use bitcoin::bech32::Hrp;
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, Parameters};
use serde::{Deserialize, Serialize};

const TERM_DURATION_MS: u64 = 2 * 3600 * 1000;
/// Ordinary reorgs end within this many blocks.
const CONFIRMATION_BLOCK_COUNT: u64 = 4;
const BLOCK_INTERVAL_RANGE_MS: std::ops::RangeInclusive<u64> = 5_000..=600_000;
const MAX_NAME_BYTES: usize = 32;
const MAX_UNIT_BYTES: usize = 8;
/// With a 32-byte program, a longer prefix exceeds the 90 characters of an address.
const MAX_BECH32_PREFIX_BYTES: usize = 30;
/// The name by which `pawl deposits` stores the chain that has no profile.
const RESERVED_NAME: &str = "built-in";

/// The Borsh encoding is a part of the chain id, so the order of the fields is fixed.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub name: String,
    /// The symbol of 10^8 of the smallest unit.
    pub unit: String,
    /// The hash of the block at height 0.
    pub genesis_hash: Hash,
    /// A private chain, which needs no activation and no credit limit.
    pub is_regtest: bool,
    /// The target interval. A regtest chain has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block_interval_ms: Option<u64>,
    pub work_hash: WorkHash,
    pub has_mweb: bool,
    pub address: AddressProfile,
    /// An upgrade of the node's software can change these, so the chain id does not cover them.
    #[borsh(skip)]
    pub node: NodeProfile,
}

/// The hash that the proof of work compares with the target.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum WorkHash {
    Sha256d,
    Scrypt,
    /// Only the node checks the work, so no block is forwarded before it has (rule B30).
    Other,
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AddressProfile {
    pub bech32_prefix: String,
    pub key_hash_version: u8,
    /// The first is the one that a node displays.
    pub script_hash_versions: Vec<u8>,
}

/// How pawl communicates with the chain's node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeProfile {
    /// The first bytes of each peer message.
    #[serde(with = "const_hex::serde::no_prefix")]
    pub magic: [u8; 4],
    pub peer_protocol_version: u32,
    /// The `rules` that `getblocktemplate` requires.
    pub template_rules: Vec<String>,
    pub extended_key_prefix: ExtendedKeyPrefix,
    /// The least `version` in `getnetworkinfo` of an enforcing or final-only node.
    #[serde(default)]
    pub min_version: u32,
}

/// The start of an extended public key in the node's descriptors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExtendedKeyPrefix {
    #[default]
    Xpub,
    Tpub,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {reason}")]
pub struct ProfileError {
    pub field: String,
    pub reason: String,
}

impl ProfileError {
    pub(crate) fn new(field: impl Into<String>, reason: impl Into<String>) -> Self {
        Self { field: field.into(), reason: reason.into() }
    }
}

fn has_only(text: &str, max_length: usize, is_allowed: fn(u8) -> bool) -> bool {
    (1..=max_length).contains(&text.len()) && text.bytes().all(is_allowed)
}

impl Profile {
    /// Parses the text of a profile file. [`Self::validate`] checks its values.
    pub fn from_toml(text: &str) -> Result<Self, ProfileError> {
        let create_error = |field: String, error: &toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
            let field =
                if field == "." { format!("line {line}") } else { format!("{field}, line {line}") };
            ProfileError::new(field, error.message())
        };
        let deserializer =
            toml::Deserializer::parse(text).map_err(|error| create_error(".".into(), &error))?;
        serde_path_to_error::deserialize(deserializer)
            .map_err(|error| create_error(error.path().to_string(), error.inner()))
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("TOML can represent every field")
    }

    /// Checks the fields that the chain id covers.
    pub(crate) fn validate_chain_fields(&self) -> Result<(), ProfileError> {
        let Self { name, unit, address, .. } = self;
        let refuse = |field: &str, reason: String| Err(ProfileError::new(field, reason));
        let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if !has_only(name, MAX_NAME_BYTES, is_name_byte) || name == RESERVED_NAME {
            let expected = format!("1 to {MAX_NAME_BYTES} lower-case letters, digits or hyphens");
            return refuse("name", format!("expected {expected}, other than {RESERVED_NAME}"));
        }
        if !has_only(unit, MAX_UNIT_BYTES, |byte| byte.is_ascii_alphanumeric()) {
            return refuse("unit", format!("expected 1 to {MAX_UNIT_BYTES} letters or digits"));
        }
        match (self.is_regtest, self.block_interval_ms) {
            (true, None) => {}
            (false, Some(interval)) if BLOCK_INTERVAL_RANGE_MS.contains(&interval) => {}
            (true, Some(_)) => {
                return refuse("block_interval_ms", "omit it if is_regtest is true".into());
            }
            (false, _) => {
                let (min, max) = BLOCK_INTERVAL_RANGE_MS.into_inner();
                let reason = format!("expected {min} to {max} if is_regtest is false");
                return refuse("block_interval_ms", reason);
            }
        }
        let prefix = &address.bech32_prefix;
        if !has_only(prefix, MAX_BECH32_PREFIX_BYTES, |byte| !byte.is_ascii_uppercase())
            || Hrp::parse(prefix).is_err()
        {
            let reason = format!("expected 1 to {MAX_BECH32_PREFIX_BYTES} lower-case characters");
            return refuse("address.bech32_prefix", reason);
        }
        let versions = &address.script_hash_versions;
        if versions.is_empty() || versions.contains(&address.key_hash_version) {
            let reason = "expected at least one version, each other than key_hash_version";
            return refuse("address.script_hash_versions", reason.into());
        }
        Ok(())
    }

    /// Checks what needs no node.
    pub fn validate(&self) -> Result<(), ProfileError> {
        self.validate_chain_fields()?;
        let refuse = |field: &str, reason: String| Err(ProfileError::new(field, reason));
        let has_rule = |rule| self.node.template_rules.iter().any(|it| it == rule);
        if !has_rule("segwit") {
            return refuse("node.template_rules", "lacks \"segwit\", which stake needs".into());
        }
        if has_rule("mweb") != self.has_mweb {
            let reason = "expected \"mweb\" in it exactly if has_mweb is true";
            return refuse("node.template_rules", reason.into());
        }
        Ok(())
    }

    /// A regtest chain has no target interval, and gets the defaults of the built-in chain.
    pub(crate) fn create_default_parameters(&self) -> Parameters {
        let defaults = Parameters::default();
        let Some(block_interval_ms) = self.block_interval_ms else { return defaults };
        let term_length = TERM_DURATION_MS / block_interval_ms;
        Parameters {
            block_interval_ms,
            confirmation_delay_ms: CONFIRMATION_BLOCK_COUNT * block_interval_ms,
            inclusion_grace_ms: block_interval_ms,
            term_length,
            evidence_terms: defaults.stake.lock_time_ms.div_ceil(term_length * block_interval_ms),
            ..defaults
        }
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::PROTOCOL_VERSION;

    use super::*;
    use crate::Network;

    #[test]
    fn default_parameters_of_every_block_interval_are_valid() {
        let mut profile = Network::Bitcoin.get_profile().clone();
        for interval in BLOCK_INTERVAL_RANGE_MS.step_by(500) {
            profile.block_interval_ms = Some(interval);
            let result = profile.create_default_parameters().validate(PROTOCOL_VERSION);
            assert_eq!(result, Ok(()), "{interval}");
        }
    }

    #[test]
    fn error_names_the_invalid_field() {
        let text = Network::Litecoin.get_profile().to_toml().replace("\"litecoin\"", "\"fork\"");
        let load = |text: &str| Profile::from_toml(text).and_then(Network::from_profile);
        load(&text).unwrap();
        for (old, new, expected) in [
            ("\"fork\"", "\"My Fork\"", "name: "),
            ("\"fork\"", "\"built-in\"", "name: "),
            ("\"fork\"", "\"bitcoin\"", "name: bitcoin is built in"),
            ("\"LTC\"", "\"<b>\"", "unit: "),
            ("unit", "units", "unknown field `units`"),
            ("unit = \"LTC\"", "", "missing field `unit`"),
            ("bfe2\"", "\"", "genesis_hash, line 3: "),
            ("is_regtest = false", "is_regtest = true", "block_interval_ms: "),
            ("is_regtest = false", "is_regtest = no", "line 4: "),
            ("150000", "150", "block_interval_ms: "),
            ("\"scrypt\"", "\"x11\"", "work_hash, line 6: "),
            ("has_mweb = true", "has_mweb = false", "has_mweb"),
            ("\"ltc\"", "\"LTC\"", "address.bech32_prefix: "),
            ("= 48", "= 300", "address.key_hash_version, line "),
            ("= 48", "= 50", "address.script_hash_versions: "),
            ("fbc0b6db", "fbc0b6", "node.magic, line "),
            ("\"segwit\",", "", "node.template_rules: "),
            ("\"xpub\"", "\"ypub\"", "node.extended_key_prefix, line "),
        ] {
            let error = load(&text.replacen(old, new, 1)).unwrap_err().to_string();
            assert!(error.contains(expected), "{new}: {error}");
        }
    }
}
