//! The hash by which tables find a key. A transaction carries those of its keys, so each is computed once.

use std::{
    fmt,
    hash::{BuildHasher, RandomState},
    io,
    num::NonZeroU32,
    ops::Deref,
    sync::LazyLock,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, Hash};
use siphasher::sip::SipHasher13;

use crate::Transaction;

/// Its key is random, because peers choose the addresses and the transactions.
static HASHER: LazyLock<SipHasher13> = LazyLock::new(|| {
    let source = RandomState::new();
    SipHasher13::new_with_keys(source.hash_one(0), source.hash_one(1))
});

/// It differs between processes and is secret, so it decides no order and is never written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct KeyHash(pub NonZeroU32);

impl KeyHash {
    #[inline]
    fn new<const LENGTH: usize>(key: &[u8; LENGTH]) -> Self {
        Self::truncate(HASHER.hash(key))
    }

    fn truncate(hash: u64) -> Self {
        Self(NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN))
    }

    #[inline]
    pub fn from_short_id(short_id: u64) -> Self {
        Self::new(&short_id.to_le_bytes())
    }

    /// Takes the low bits. The high bits select the slot within that shard.
    pub fn get_shard_index(self, shard_count: usize) -> usize {
        self.0.get() as usize % shard_count
    }
}

impl fmt::Debug for KeyHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeyHash")
    }
}

/// 64 bits of a keyed hash of a transaction's hash. Unlike short ids, nobody can make two collide.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub fn new(hash: &Hash) -> Self {
        Self(HASHER.hash(&hash.0))
    }

    pub fn get_key_hash(self) -> KeyHash {
        KeyHash::truncate(self.0)
    }
}

/// A short id with the hash by which tables find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HashedShortId {
    pub(crate) hash: KeyHash,
    pub value: u64,
}

impl From<u64> for HashedShortId {
    #[inline]
    fn from(value: u64) -> Self {
        Self { hash: KeyHash::from_short_id(value), value }
    }
}

impl From<&Transaction> for HashedShortId {
    fn from(transaction: &Transaction) -> Self {
        Self { hash: transaction.get_short_id_hash(), value: transaction.get_short_id() }
    }
}

/// An address with its [`KeyHash`]. It is encoded as the address alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HashedAddress {
    pub hash: KeyHash,
    pub address: Address,
}

impl From<Address> for HashedAddress {
    #[inline]
    fn from(address: Address) -> Self {
        Self { hash: KeyHash::new(&address.0), address }
    }
}

impl Deref for HashedAddress {
    type Target = Address;

    fn deref(&self) -> &Address {
        &self.address
    }
}

impl BorshSerialize for HashedAddress {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.address.serialize(writer)
    }
}

impl BorshDeserialize for HashedAddress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Address::deserialize_reader(reader).map(Self::from)
    }
}
