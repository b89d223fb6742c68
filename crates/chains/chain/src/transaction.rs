//! Signed transactions and account keys.

use std::{hash::Hasher, io, mem::offset_of, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use pawl_certificate::{
    Address, Amount, DoubleSignEvidence, FORMAT_VERSION, Hash, MAX_MEMO_BYTES, PublicKey,
    Signature, StakeRegistration, hash_value,
};
use pawl_finality::inclusion::Resource;

use crate::{
    key_hash::{HashedAddress, KeyHash},
    probe_table::prefetch_bytes,
    transaction_map::get_short_id,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Transfer {
        recipient: Address,
        amount: Amount,
        #[borsh(deserialize_with = "deserialize_memo")]
        memo: String,
    },
    /// Moves `amount` from the sender's balance to the stake of a signing key.
    LockStake { amount: Amount, registration: Box<StakeRegistration> },
    /// Leaves the draws. The stake returns to its owner's balance after the lock period.
    UnlockStake { public_key: PublicKey },
    /// Ends a suspension. `proof` authorizes it, so the sender's account and nonce are not read.
    ResumeStake { public_key: PublicKey, suspended_term: u64, proof: Box<Signature> },
    /// Forfeits a double signer's stake. The sender's account and nonce are not read.
    SubmitEvidence(Box<DoubleSignEvidence>),
}

impl Action {
    pub fn is_transfer(&self) -> bool {
        matches!(self, Self::Transfer { .. })
    }

    /// Returns whether the sender's account authorizes the action, as opposed to its content.
    pub fn uses_nonce(&self) -> bool {
        !matches!(self, Self::ResumeStake { .. } | Self::SubmitEvidence(_))
    }

    /// Returns whether verifying the action costs pairings.
    pub fn needs_pairing(&self) -> bool {
        !matches!(self, Self::Transfer { .. } | Self::UnlockStake { .. })
    }

    fn get_recipient(&self) -> Option<Address> {
        match self {
            Self::Transfer { recipient, .. } => Some(*recipient),
            _ => None,
        }
    }

    /// Returns the amount that leaves the sender's balance.
    pub fn get_debit(&self) -> Amount {
        match self {
            Self::Transfer { amount, .. } | Self::LockStake { amount, .. } => *amount,
            _ => Amount(0),
        }
    }
}

/// Checks the length before it allocates.
fn deserialize_memo<R: io::Read>(reader: &mut R) -> io::Result<String> {
    let byte_count = u32::deserialize_reader(reader)? as usize;
    if byte_count > MAX_MEMO_BYTES {
        let message = format!("memo has {byte_count} bytes; the limit is {MAX_MEMO_BYTES}");
        return Err(io::Error::other(message));
    }
    let mut bytes = vec![0; byte_count];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map_err(|_| io::Error::other("memo is not UTF-8"))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TransactionBody {
    pub version: u16,
    pub sender: Address,
    pub nonce: u64,
    pub action: Action,
}

impl TransactionBody {
    /// Returns what the transaction consumes if it takes effect.
    pub fn get_resource(&self) -> Resource {
        let hash_key = |key: &PublicKey| hash_value("pawl/resource", key).0;
        let (owner, index) = match &self.action {
            Action::ResumeStake { public_key, suspended_term, .. } => {
                (hash_key(public_key), *suspended_term)
            }
            Action::SubmitEvidence(evidence) => (hash_key(&evidence.public_key), u64::MAX),
            _ => (self.sender.0, self.nonce),
        };
        Resource { owner, index }
    }

    /// Returns the message that the sender signs.
    pub fn compute_signing_hash(&self, chain_id: &Hash) -> Hash {
        hash_value("pawl/transaction-body", &(chain_id, self))
    }
}

/// Table lookups read only the fields before `body`.
#[derive(Debug, PartialEq, Eq)]
#[repr(C)]
struct SignedBody {
    hash: Hash,
    short_id_hash: KeyHash,
    sender_hash: KeyHash,
    recipient_hash: Option<KeyHash>,
    byte_count: u32,
    body: TransactionBody,
    signature: [u8; 64],
}

/// A body and an Ed25519 signature, not necessarily valid. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction(Arc<SignedBody>);

impl std::hash::Hash for Transaction {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash.hash(hasher);
    }
}

impl Transaction {
    pub fn new(body: TransactionBody, signature: [u8; 64]) -> Self {
        let byte_count = borsh::object_length(&(&body, &signature)).expect("counting cannot fail");
        let byte_count = byte_count as u32;
        // The count and the fields encode as the bytes of the transaction in a `Vec<u8>` would.
        let hash = hash_value("pawl/transaction", &(byte_count, &body, &signature));
        let hash_address = |address: Address| HashedAddress::from(address).hash;
        Self(Arc::new(SignedBody {
            hash,
            short_id_hash: KeyHash::from_short_id(get_short_id(&hash)),
            sender_hash: hash_address(body.sender),
            recipient_hash: body.action.get_recipient().map(hash_address),
            byte_count,
            body,
            signature,
        }))
    }

    pub(crate) fn get_short_id_hash(&self) -> KeyHash {
        self.0.short_id_hash
    }

    pub(crate) fn get_sender(&self) -> HashedAddress {
        HashedAddress { hash: self.0.sender_hash, address: self.0.body.sender }
    }

    pub(crate) fn get_recipient(&self) -> Option<HashedAddress> {
        let address = self.0.body.action.get_recipient()?;
        Some(HashedAddress { hash: self.0.recipient_hash?, address })
    }

    /// Returns whether both have the same hash. Clones of one transaction are not read.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.hash == other.0.hash
    }

    /// Returns the hash of body and signature.
    pub fn get_hash(&self) -> Hash {
        self.0.hash
    }

    /// Returns the first 8 bytes of the hash, big-endian.
    pub fn get_short_id(&self) -> u64 {
        get_short_id(&self.0.hash)
    }

    /// Returns the length of the Borsh encoding.
    pub fn get_byte_count(&self) -> usize {
        self.0.byte_count as usize
    }

    pub fn get_body(&self) -> &TransactionBody {
        &self.0.body
    }

    pub fn get_signature(&self) -> &[u8; 64] {
        &self.0.signature
    }
}

/// Loads what execution reads of `transactions` into the CPU's cache, with overlapping waits.
pub(crate) fn prefetch_transactions<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) {
    for Transaction(signed) in transactions {
        prefetch_bytes(&signed.hash.0, offset_of!(SignedBody, signature));
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.0.body, &self.0.signature).serialize(writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (body, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(body, signature))
    }
}

/// Why a transaction was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    /// Invalid in every state. A peer that relays it, alone or in a block, is at fault.
    #[error("invalid transaction: {0}")]
    Invalid(String),
    /// Cannot take effect in this node's state: nonce already used, balance too low, and so on.
    #[error("transaction is not accepted in the present state: {0}")]
    Inapplicable(String),
    #[error("the mempool is full; retry later")]
    MempoolFull,
    #[error("the node is overloaded; retry in {} ms", retry_after.as_millis())]
    Overloaded { retry_after: Duration },
}

impl TransactionError {
    /// Returns how long to wait before the same transaction is sent again, if that can succeed.
    pub fn get_retry_after(&self) -> Option<Duration> {
        match self {
            Self::Invalid(_) | Self::Inapplicable(_) => None,
            // About two blocks, each of which frees capacity.
            Self::MempoolFull => Some(Duration::from_secs(1)),
            Self::Overloaded { retry_after } => Some(*retry_after),
        }
    }
}

/// The secret key of an account.
#[derive(Clone)]
pub struct AccountKey(SigningKey);

impl AccountKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// Returns the key of test account `index`. Anyone can derive it.
    pub fn derive_test_key(index: u64) -> Self {
        Self::from_seed(Self::derive_test_seed(index))
    }

    /// Returns the seed of [`Self::derive_test_key`].
    pub fn derive_test_seed(index: u64) -> [u8; 32] {
        hash_value("pawl/test-account", &index).0
    }

    /// Returns the secret seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.as_ref().try_into().expect("a seed has 32 bytes")
    }

    pub fn get_address(&self) -> Address {
        Address(VerificationKeyBytes::from(&self.0).into())
    }

    pub fn sign_transaction(&self, chain_id: &Hash, nonce: u64, action: Action) -> Transaction {
        let sender = self.get_address();
        let body = TransactionBody { version: FORMAT_VERSION, sender, nonce, action };
        let signature = self.0.sign(&body.compute_signing_hash(chain_id).0);
        Transaction::new(body, signature.into())
    }
}
