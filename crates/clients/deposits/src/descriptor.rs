//! One ranged output descriptor with public keys, and the addresses that it derives.
//!
//! No error quotes a key, because a mistyped private key is not recognized as one.

use std::{num::NonZero, ops::Range, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use miniscript::{
    Descriptor, DescriptorPublicKey, Translator,
    bitcoin::{
        NetworkKind, ScriptBuf, base58,
        bip32::{ChildNumber, DerivationPath},
        secp256k1::{Secp256k1, VerifyOnly},
    },
    descriptor::{DescriptorType, Wildcard, XKeyNetwork, checksum::verify_checksum},
    translate_hash_clone,
};
use pawl_bitcoin_types::{ExtendedKeyPrefix, Network, map_script};
use pawl_certificate::hash_value;

use crate::ListedAddress;

/// The number of indexes that are not hardened.
pub(crate) const INDEX_COUNT: u32 = 1 << 31;
/// Every transaction stores the descriptors again.
const MAX_TEXT_LENGTH: usize = 16 << 10;
/// `multi` and `sortedmulti` of the same keys share some of their scripts, so one does not identify them.
const IDENTIFYING_SCRIPT_COUNT: u32 = 64;
/// A longer word of an error may be a key.
const MAX_QUOTED_WORD_LENGTH: usize = 19;
const MAX_THREAD_COUNT: usize = 8;

const MAIN_VERSION: [u8; 4] = [0x04, 0x88, 0xb2, 0x1e];
const TEST_VERSION: [u8; 4] = [0x04, 0x35, 0x87, 0xcf];
/// The prefixes of SLIP 132, and the version of BIP 32 that each stands for.
const PUBLIC_PREFIXES: [(&[&str], [u8; 4]); 2] = [
    (&["xpub", "ypub", "zpub", "Ypub", "Zpub", "Ltub", "Mtub"], MAIN_VERSION),
    (&["tpub", "upub", "vpub", "Upub", "Vpub", "ttub"], TEST_VERSION),
];
const PRIVATE_PREFIXES: [&str; 13] = [
    "xprv", "yprv", "zprv", "Yprv", "Zprv", "Ltpv", "Mtpv", "tprv", "uprv", "vprv", "Uprv", "Vprv",
    "ttpv",
];
const EXTENDED_KEY_LENGTH: usize = 78;

fn is_separator(character: char) -> bool {
    !character.is_ascii_alphanumeric()
}

/// Returns the bytes of the Base58Check `word`, unless it is longer than any key.
fn decode_key(word: &str) -> Option<Vec<u8>> {
    (word.len() < 2 * EXTENDED_KEY_LENGTH).then(|| base58::decode_check(word).ok())?
}

/// Fails if `text` has an extended private key, one in the wallet import format, or the scan key of MWEB.
pub(crate) fn refuse_private_keys(text: &str) -> Result<()> {
    let is_private = |word: &str| match decode_key(word) {
        Some(bytes) if bytes.len() == EXTENDED_KEY_LENGTH => bytes[45] == 0,
        Some(bytes) => matches!(bytes.len(), 33 | 34),
        None => PRIVATE_PREFIXES.iter().any(|prefix| word.starts_with(prefix)),
    };
    ensure!(
        !text.contains("mweb("),
        "it has an mweb descriptor, whose scan key is private and whose payments have no receipt; remove each such descriptor"
    );
    ensure!(
        !text
            .split(is_separator)
            .any(|word| word.len() > MAX_QUOTED_WORD_LENGTH && is_private(word)),
        "it has a private key, which the service must not hold; export the public descriptor"
    );
    Ok(())
}

/// Replaces each alphanumeric word of `text` for which `convert_word` returns a value.
fn replace_words(text: &str, convert_word: impl Fn(&str) -> Option<String>) -> String {
    let convert_part = |part: &str| {
        let (word, separator) = part.split_at(part.trim_end_matches(is_separator).len());
        convert_word(word).unwrap_or_else(|| word.into()) + separator
    };
    text.split_inclusive(is_separator).map(convert_part).collect()
}

/// Converts a key of SLIP 132 to BIP 32, and the marker `H` of a hardened step to `h`.
fn normalize_word(word: &str) -> Option<String> {
    if let Some(number) = word.strip_suffix('H').filter(|it| it.parse::<u32>().is_ok()) {
        return Some(format!("{number}h"));
    }
    let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| word.starts_with(prefix));
    let (_, version) = PUBLIC_PREFIXES.iter().find(|(prefixes, _)| has_prefix(prefixes))?;
    let bytes = decode_key(word).filter(|it| it.len() == EXTENDED_KEY_LENGTH)?;
    Some(base58::encode_check(&[version, &bytes[4..]].concat()))
}

fn redact_error(error: miniscript::Error) -> anyhow::Error {
    let redact_word = |word: &str| (word.len() > MAX_QUOTED_WORD_LENGTH).then(|| "KEY".into());
    anyhow!("it is no valid descriptor: {:.200}", replace_words(&error.to_string(), redact_word))
}

/// Returns the descriptors that `text` stands for, each with its multipath elements. Only `combo` and a key
/// whose prefix names its script need a conversion.
fn expand_shorthand(text: &str) -> Result<Vec<String>> {
    if let Some(key) = text.strip_prefix("combo(").and_then(|it| it.strip_suffix(')')) {
        return Ok(vec![format!("pkh({key})"), format!("wpkh({key})"), format!("sh(wpkh({key}))")]);
    }
    if text.contains('(') {
        return Ok(vec![text.into()]);
    }
    let key = text.rsplit(']').next().unwrap_or_default();
    let path = if key.contains('/') { "" } else { "/<0;1>/*" };
    match key.get(..4).unwrap_or_default() {
        "zpub" | "vpub" => Ok(vec![format!("wpkh({text}{path})")]),
        "ypub" | "upub" | "Mtub" => Ok(vec![format!("sh(wpkh({text}{path}))")]),
        "Zpub" | "Ypub" | "Vpub" | "Upub" => bail!(
            "it is one key of a multisig wallet; give all, as in wsh(sortedmulti(2,KEY/<0;1>/*,KEY/<0;1>/*))"
        ),
        _ if is_extended_key(text) => bail!(
            "the key does not show the type of its addresses; give wpkh(KEY/<0;1>/*), sh(wpkh(KEY/<0;1>/*)), \
             pkh(KEY/<0;1>/*) or tr(KEY/<0;1>/*)"
        ),
        _ => bail!("expected a descriptor, such as wpkh(xpub.../<0;1>/*)"),
    }
}

/// Returns whether `text` is an extended public key, with an optional origin and path.
pub(crate) fn is_extended_key(text: &str) -> bool {
    let key = text.rsplit(']').next().unwrap_or_default();
    let mut prefixes = PUBLIC_PREFIXES.iter().flat_map(|(prefixes, _)| *prefixes);
    prefixes.any(|prefix| key.starts_with(prefix)) && key.len() > EXTENDED_KEY_LENGTH
}

/// Applies the fixed steps of each key's path, so that an address costs one step.
struct PathApplier<'a>(&'a Secp256k1<VerifyOnly>);

impl Translator<DescriptorPublicKey> for PathApplier<'_> {
    type TargetPk = DescriptorPublicKey;
    type Error = miniscript::bitcoin::bip32::Error;

    fn pk(&mut self, key: &DescriptorPublicKey) -> Result<DescriptorPublicKey, Self::Error> {
        let mut key = key.clone();
        if let DescriptorPublicKey::XPub(key) = &mut key {
            key.xkey = key.xkey.derive_pub(self.0, &key.derivation_path)?;
            (key.origin, key.derivation_path) = (None, DerivationPath::master());
        }
        Ok(key)
    }

    translate_hash_clone!(DescriptorPublicKey);
}

#[derive(Clone, Debug)]
pub(crate) struct RangedDescriptor {
    descriptor: Descriptor<DescriptorPublicKey>,
    /// Has the same scripts, and no step but the wildcard.
    shortened: Descriptor<DescriptorPublicKey>,
    context: Secp256k1<VerifyOnly>,
}

impl PartialEq for RangedDescriptor {
    fn eq(&self, other: &Self) -> bool {
        self.format_text() == other.format_text()
    }
}

impl serde::Serialize for RangedDescriptor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.format_text())
    }
}

impl<'a> serde::Deserialize<'a> for RangedDescriptor {
    fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse_stored(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl RangedDescriptor {
    /// Returns each descriptor that `text` stands for, as one element for each of its paths.
    pub fn parse_all(text: &str) -> Result<Vec<Vec<Self>>> {
        ensure!(
            text.len() <= MAX_TEXT_LENGTH,
            "it has {} bytes, expected at most {MAX_TEXT_LENGTH}",
            text.len()
        );
        refuse_private_keys(text)?;
        let text = text.replace(['\u{2018}', '\u{2019}'], "'");
        let text = verify_checksum(&text).map_err(|_| {
            anyhow!("it has an invalid character, or does not match its checksum; copy it again")
        })?;
        ensure!(
            text.contains('*') || !text.contains('('),
            "it has no wildcard; end each key with /<0;1>/* or /0/*, or register a single address as such"
        );
        ensure!(
            !text.contains("sortedmulti_a("),
            "sortedmulti_a is not supported; derive its addresses with the wallet, and list them"
        );
        // BIP 388 abbreviates the usual paths.
        let text = text.replace("/**", "/<0;1>/*").replace(", ", ",");
        let parse_text = |text: String| {
            let descriptor: Descriptor<DescriptorPublicKey> =
                replace_words(&text, normalize_word).parse().map_err(redact_error)?;
            let paths = descriptor.into_single_descriptors().map_err(redact_error)?;
            paths.into_iter().map(Self::new).collect()
        };
        expand_shorthand(&text)?.into_iter().map(parse_text).collect()
    }

    /// Parses the result of [`Self::format_text`].
    pub fn parse_stored(text: &str) -> Result<Self> {
        Self::new(text.parse().map_err(redact_error)?)
    }

    fn new(descriptor: Descriptor<DescriptorPublicKey>) -> Result<Self> {
        let is_hardened = |key: DescriptorPublicKey| {
            key.has_hardened_step() || key.wildcard() == Some(Wildcard::Hardened)
        };
        ensure!(
            !descriptor.iter_pk().any(is_hardened),
            "it has a hardened step after a public key, which only the private key can derive; export the \
             account's key, or list the addresses"
        );
        ensure!(
            descriptor.has_wildcard(),
            "it has no wildcard; end each key with /<0;1>/* or /0/*"
        );
        ensure!(descriptor.desc_type() != DescriptorType::Bare, "its scripts have no address");
        let context = Secp256k1::verification_only();
        let shortened = descriptor.translate_pk(&mut PathApplier(&context)).ok();
        Ok(Self {
            descriptor,
            shortened: shortened.context("its keys cannot be derived")?,
            context,
        })
    }

    /// Returns the descriptor with keys of BIP 32 and a checksum, as a node accepts it.
    pub fn format_text(&self) -> String {
        self.descriptor.to_string()
    }

    /// Returns the step before the wildcard, if all keys agree on it. In BIP 44 it is 1 for change.
    pub fn find_branch(&self) -> Option<u32> {
        let get_step =
            |key: DescriptorPublicKey| match key.full_derivation_path()?.into_iter().last() {
                Some(ChildNumber::Normal { index }) => Some(*index),
                _ => None,
            };
        let steps =
            self.descriptor.iter_pk().filter(DescriptorPublicKey::has_wildcard).map(get_step);
        steps.reduce(|left, right| left.filter(|_| left == right))?
    }

    pub fn check_network(&self, network: Network) -> Result<()> {
        let (kind, name) = match network.get_profile().node.extended_key_prefix {
            ExtendedKeyPrefix::Xpub => (NetworkKind::Main, "an xpub"),
            ExtendedKeyPrefix::Tpub => (NetworkKind::Test, "a tpub"),
        };
        ensure!(
            self.descriptor.xkey_network() == XKeyNetwork::Single(kind),
            "a descriptor has a key of another network; {network} expects {name} or its equivalent"
        );
        Ok(())
    }

    fn derive_script(&self, index: u32) -> ScriptBuf {
        let descriptor = self.shortened.derived_descriptor(&self.context, index);
        descriptor.expect("no step is hardened").script_pubkey()
    }

    /// Returns a number below 2^48 that every spelling of the same scripts has.
    pub fn compute_id(&self) -> i64 {
        let scripts =
            (0..IDENTIFYING_SCRIPT_COUNT).map(|index| map_script(&self.derive_script(index)));
        let hash = hash_value("pawl/descriptor", &Vec::from_iter(scripts));
        hash.0[..6].iter().fold(0, |id, byte| id << 8 | i64::from(*byte))
    }

    pub fn derive_address(&self, index: u32, network: Network) -> ListedAddress {
        let script = self.derive_script(index);
        (map_script(&script), network.format_address(&script).map(Into::into))
    }

    /// Returns the address of each of `indexes` with its index, in the order of the addresses.
    pub fn derive_addresses(
        &self,
        indexes: Range<u32>,
        network: Network,
    ) -> Vec<(ListedAddress, u32)> {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count = core_count.min(MAX_THREAD_COUNT).min(1 + indexes.len() / 256);
        let mut addresses = thread::scope(|scope| {
            let threads = Vec::from_iter((0..thread_count).map(|offset| {
                let part = indexes.clone().skip(offset).step_by(thread_count);
                scope.spawn(move || {
                    Vec::from_iter(part.map(|it| (self.derive_address(it, network), it)))
                })
            }));
            Vec::from_iter(
                threads.into_iter().flat_map(|it| it.join().expect("derivation cannot fail")),
            )
        });
        addresses.sort_unstable_by_key(|((address, _), _)| *address);
        addresses
    }
}
