//! A set of committee members: a bitmap in Borsh, a list of indexes in JSON.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{MAX_SEATS, VerifyError};

/// An index into a committee record's `members`.
pub type MemberIndex = u16;

/// Member `i` is bit `i % 8` of byte `i / 8`. The last byte is never zero, so each set has one encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct SignerSet(Vec<u8>);

impl SignerSet {
    /// Builds a set from untrusted indexes, refusing repeated and oversized ones.
    pub fn from_indexes(indexes: &[u64]) -> Result<Self, VerifyError> {
        let mut set = Self::default();
        for &index in indexes {
            if index >= u64::from(MAX_SEATS) {
                return Err(VerifyError::OversizedSigner(index));
            }
            if !set.insert(index as MemberIndex) {
                return Err(VerifyError::RepeatedSigner(index));
            }
        }
        Ok(set)
    }

    /// Adds `index` and returns whether it was absent.
    pub fn insert(&mut self, index: MemberIndex) -> bool {
        let was_absent = !self.contains(index);
        let byte_index = usize::from(index / 8);
        if self.0.len() <= byte_index {
            self.0.resize(byte_index + 1, 0);
        }
        self.0[byte_index] |= 1 << (index % 8);
        was_absent
    }

    pub fn contains(&self, index: MemberIndex) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Yields the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = MemberIndex> + '_ {
        (0..self.0.len() * 8).map(|index| index as MemberIndex).filter(|&i| self.contains(i))
    }
}

impl Extend<MemberIndex> for SignerSet {
    fn extend<I: IntoIterator<Item = MemberIndex>>(&mut self, indexes: I) {
        for index in indexes {
            self.insert(index);
        }
    }
}

impl FromIterator<MemberIndex> for SignerSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(indexes: I) -> Self {
        let mut set = Self::default();
        set.extend(indexes);
        set
    }
}

impl BorshDeserialize for SignerSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte_count = u32::deserialize_reader(reader)?;
        if byte_count > MAX_SEATS / 8 {
            return Err(io::Error::other(format!("signer bitmap exceeds {MAX_SEATS} bits")));
        }
        let mut bytes = vec![0; byte_count as usize];
        reader.read_exact(&mut bytes)?;
        if bytes.last() == Some(&0) {
            return Err(io::Error::other("signer bitmap ends in a zero byte"));
        }
        Ok(Self(bytes))
    }
}

impl Serialize for SignerSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for SignerSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct IndexVisitor;

        impl<'de> de::Visitor<'de> for IndexVisitor {
            type Value = SignerSet;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a list of member indexes")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<SignerSet, A::Error> {
                // A longer list has a repeated or oversized index among these elements.
                let elements = std::iter::from_fn(|| list.next_element().transpose());
                let indexes =
                    elements.take(MAX_SEATS as usize + 1).collect::<Result<Vec<_>, _>>()?;
                SignerSet::from_indexes(&indexes).map_err(de::Error::custom)
            }
        }

        deserializer.deserialize_seq(IndexVisitor)
    }
}
