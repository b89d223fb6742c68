//! ERC-2335 keystores: a BLS secret key encrypted under a password.

use anyhow::{Result, anyhow, ensure};
use ctr::cipher::{KeyIvInit, StreamCipher};
use pawl_certificate::PublicKey;
use pawl_signer::{BlsSecretKey, SecretKey};
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

const KEYSTORE_VERSION: u32 = 4;
const DERIVED_KEY_BYTES: usize = 32;
/// Upper bound on scrypt's `n * r * p`: 1 GiB of memory, four times the standard cost.
const MAX_SCRYPT_COST: u128 = 1 << 23;
/// 64 times the standard cost.
const MAX_PBKDF2_ITERATIONS: u32 = 1 << 24;

/// How much work each guess of the password costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KdfCost {
    /// scrypt with the parameters of ERC-2335: 256 MiB and about half a second.
    Standard,
    /// One PBKDF2 iteration, which protects nothing. For test networks with thousands of keys.
    Trivial,
}

/// Serde for bytes as hexadecimal digits without a prefix.
mod hex {
    pub use const_hex::serde::no_prefix::{deserialize, serialize};
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keystore {
    crypto: Crypto,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    description: Option<String>,
    /// Hexadecimal digits, or empty.
    #[serde(default, deserialize_with = "deserialize_optional_text")]
    pubkey: String,
    #[serde(default, deserialize_with = "deserialize_optional_text")]
    path: String,
    uuid: String,
    version: u32,
}

fn deserialize_optional_text<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<String, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or_default())
}

/// An encrypted secret of 32 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crypto {
    kdf: KdfModule,
    checksum: Module<ChecksumFunction, ChecksumParameters>,
    cipher: Module<CipherFunction, CipherParameters>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KdfModule {
    #[serde(flatten)]
    kdf: Kdf,
    message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "snake_case")]
enum Kdf {
    Scrypt {
        dklen: usize,
        n: u32,
        r: u32,
        p: u32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        dklen: usize,
        c: u32,
        prf: PseudorandomFunction,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Module<Function, Parameters> {
    function: Function,
    params: Parameters,
    #[serde(with = "hex")]
    message: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum PseudorandomFunction {
    #[serde(rename = "hmac-sha256")]
    HmacSha256,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum ChecksumFunction {
    #[serde(rename = "sha256")]
    Sha256,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ChecksumParameters {}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum CipherFunction {
    #[serde(rename = "aes-128-ctr")]
    Aes128Ctr,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CipherParameters {
    #[serde(with = "hex")]
    iv: [u8; 16],
}

/// Applies ERC-2335's rule: NFKD, without control characters and thus without a line ending.
pub(crate) fn normalize_password(password: &str) -> Zeroizing<String> {
    Zeroizing::new(password.nfkd().filter(|character| !character.is_control()).collect())
}

struct DerivedKey(Zeroizing<[u8; DERIVED_KEY_BYTES]>);

impl DerivedKey {
    fn derive(kdf: &Kdf, password: &str) -> Result<Self> {
        let password = normalize_password(password);
        let mut key = Zeroizing::new([0; DERIVED_KEY_BYTES]);
        // Both functions yield the same first 32 bytes at any greater length.
        let (Kdf::Scrypt { dklen, .. } | Kdf::Pbkdf2 { dklen, .. }) = kdf;
        ensure!(*dklen >= DERIVED_KEY_BYTES, "crypto.kdf.params.dklen is {dklen}, below 32");
        match *kdf {
            Kdf::Scrypt { n, r, p, ref salt, .. } => {
                ensure!(n.is_power_of_two(), "crypto.kdf.params.n is {n}, not a power of two");
                let cost = u128::from(n) * u128::from(r) * u128::from(p);
                ensure!(
                    cost <= MAX_SCRYPT_COST,
                    "crypto.kdf.params: n * r * p is {cost}, above {MAX_SCRYPT_COST}"
                );
                let parameters = scrypt::Params::new(n.ilog2() as u8, r, p)
                    .map_err(|error| anyhow!("crypto.kdf.params: {error}"))?;
                scrypt::scrypt(password.as_bytes(), salt, &parameters, &mut *key)?;
            }
            Kdf::Pbkdf2 { c, ref salt, .. } => {
                ensure!(
                    (1..=MAX_PBKDF2_ITERATIONS).contains(&c),
                    "crypto.kdf.params.c is {c}, expected 1 to {MAX_PBKDF2_ITERATIONS}"
                );
                pbkdf2::pbkdf2_hmac::<Sha256>(password.as_bytes(), salt, c, &mut *key);
            }
        }
        Ok(Self(key))
    }

    fn compute_checksum(&self, ciphertext: &[u8]) -> [u8; 32] {
        Sha256::new().chain_update(&self.0[16..]).chain_update(ciphertext).finalize().into()
    }

    fn apply_cipher(&self, iv: &[u8; 16], message: &mut [u8; 32]) {
        ctr::Ctr128BE::<aes::Aes128>::new_from_slices(&self.0[..16], iv)
            .expect("the key and the IV have 16 bytes")
            .apply_keystream(message);
    }
}

impl Crypto {
    pub fn encrypt_secret(secret: &[u8; 32], password: &str, cost: KdfCost) -> Self {
        let (dklen, salt) = (DERIVED_KEY_BYTES, rand::random::<[u8; 32]>().to_vec());
        let kdf = match cost {
            KdfCost::Standard => Kdf::Scrypt { dklen, n: 1 << 18, r: 8, p: 1, salt },
            KdfCost::Trivial => {
                Kdf::Pbkdf2 { dklen, c: 1, prf: PseudorandomFunction::HmacSha256, salt }
            }
        };
        let derived_key = DerivedKey::derive(&kdf, password).expect("both costs are within limits");
        let (iv, mut message) = (rand::random(), *secret);
        derived_key.apply_cipher(&iv, &mut message);
        let checksum = Module {
            function: ChecksumFunction::Sha256,
            params: ChecksumParameters {},
            message: derived_key.compute_checksum(&message),
        };
        let cipher = Module {
            function: CipherFunction::Aes128Ctr,
            params: CipherParameters { iv },
            message,
        };
        Self { kdf: KdfModule { kdf, message: String::new() }, checksum, cipher }
    }

    pub fn decrypt_secret(&self, password: &str) -> Result<Zeroizing<[u8; 32]>> {
        let Self { kdf, checksum, cipher } = self;
        let derived_key = DerivedKey::derive(&kdf.kdf, password)?;
        ensure!(
            derived_key.compute_checksum(&cipher.message) == checksum.message,
            "wrong password: crypto.checksum does not match"
        );
        let mut secret = Zeroizing::new(cipher.message);
        derived_key.apply_cipher(&cipher.params.iv, &mut secret);
        Ok(secret)
    }
}

impl Keystore {
    pub fn encrypt_key(key: &BlsSecretKey, password: &str, cost: KdfCost) -> Self {
        Self {
            crypto: Crypto::encrypt_secret(&Zeroizing::new(key.to_bytes()), password, cost),
            description: Some("pawl signing key".into()),
            pubkey: const_hex::encode(key.get_public_key().0),
            path: String::new(),
            uuid: uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
            version: KEYSTORE_VERSION,
        }
    }

    pub fn decrypt_key(&self, password: &str) -> Result<BlsSecretKey> {
        let Self { version, crypto, .. } = self;
        ensure!(*version == KEYSTORE_VERSION, "version is {version}, expected {KEYSTORE_VERSION}");
        let secret = crypto.decrypt_secret(password)?;
        let key = BlsSecretKey::from_bytes(&*secret)?;
        ensure!(
            self.pubkey.is_empty() || self.get_public_key()? == key.get_public_key(),
            "pubkey does not match the secret key"
        );
        Ok(key)
    }

    /// Returns the key that the file states, which only [`Self::decrypt_key`] verifies.
    pub fn get_public_key(&self) -> Result<PublicKey> {
        ensure!(!self.pubkey.is_empty(), "the keystore has no pubkey; `pawl key import` adds it");
        self.pubkey.parse().map_err(|reason| anyhow!("pubkey: {reason}"))
    }

    /// Returns this keystore with the optional `pubkey` of its decrypted `key`.
    #[must_use]
    pub fn add_public_key(self, key: &BlsSecretKey) -> Self {
        Self { pubkey: const_hex::encode(key.get_public_key().0), ..self }
    }
}
