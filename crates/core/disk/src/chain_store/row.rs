//! The encoding of a row, which the log, the memtable and the blocks of a run share.
//!
//! A row is the key's length (1 byte), a tag (2 bytes), the key and a payload. Rows are decoded only
//! from bytes that have passed their checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::StoreResult;
use rustix::fs::OFlags;

use super::files::{Directory, Extent, FileId};

/// A longer value stays in the file to which it was first written, and its row holds a pointer.
pub(super) const MAX_INLINE_VALUE_BYTES: usize = 512;
pub(super) const HEADER_BYTES: usize = 3;
/// Any other tag is the length of an inline value.
const TOMBSTONE_TAG: u16 = u16::MAX;
const POINTER_TAG: u16 = u16::MAX - 1;

/// The index of a table's name in the manifest.
pub(super) type TableId = u8;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ValuePointer {
    pub file: FileId,
    pub extent: Extent,
}

impl ValuePointer {
    pub const ENCODED_BYTES: usize = 9 + Extent::ENCODED_BYTES;

    /// Opens the file for this one read, so that the number of descriptors does not grow with history.
    pub fn read_value(self, directory: &Directory) -> StoreResult<Vec<u8>> {
        directory.read_extent(
            self.file,
            &directory.open_file(self.file, OFlags::RDONLY)?,
            self.extent,
        )
    }
}

#[derive(Clone, Copy)]
pub(super) enum Value<Bytes> {
    /// Hides older rows with the same key.
    Tombstone,
    Inline(Bytes),
    Pointer(ValuePointer),
}

impl Value<&[u8]> {
    pub fn into_owned(self) -> Value<Vec<u8>> {
        match self {
            Self::Tombstone => Value::Tombstone,
            Self::Inline(bytes) => Value::Inline(bytes.to_vec()),
            Self::Pointer(pointer) => Value::Pointer(pointer),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub key: &'a [u8],
    pub value: Value<&'a [u8]>,
}

impl<'a> Row<'a> {
    /// Returns the key of the row at the start of `bytes`.
    pub fn decode_key(bytes: &[u8]) -> &[u8] {
        &bytes[HEADER_BYTES..][..bytes[0].into()]
    }

    /// Returns the row at the start of `bytes`.
    pub fn decode(bytes: &'a [u8]) -> Self {
        let key = Self::decode_key(bytes);
        let mut payload = &bytes[HEADER_BYTES + key.len()..];
        let value = match u16::from_le_bytes([bytes[1], bytes[2]]) {
            TOMBSTONE_TAG => Value::Tombstone,
            POINTER_TAG => Value::Pointer(
                ValuePointer::deserialize(&mut payload).expect("the row passed its checksum"),
            ),
            length => Value::Inline(&payload[..length.into()]),
        };
        Self { key, value }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let tag = match self.value {
            Value::Tombstone => TOMBSTONE_TAG,
            Value::Pointer(_) => POINTER_TAG,
            Value::Inline(bytes) => {
                assert!(bytes.len() <= MAX_INLINE_VALUE_BYTES);
                bytes.len() as u16
            }
        };
        output.push(self.key.len().try_into().expect("a key has at most 255 bytes"));
        output.extend_from_slice(&tag.to_le_bytes());
        output.extend_from_slice(self.key);
        match self.value {
            Value::Tombstone => {}
            Value::Inline(bytes) => output.extend_from_slice(bytes),
            Value::Pointer(pointer) => append_encoding(output, &pointer),
        }
    }

    /// Returns the length of the value to which the row points, or zero.
    pub fn count_external_bytes(&self) -> u64 {
        match self.value {
            Value::Pointer(pointer) => pointer.extent.length.into(),
            _ => 0,
        }
    }

    pub fn count_encoded_bytes(&self) -> usize {
        let payload_bytes = match self.value {
            Value::Tombstone => 0,
            Value::Inline(bytes) => bytes.len(),
            Value::Pointer(_) => ValuePointer::ENCODED_BYTES,
        };
        HEADER_BYTES + self.key.len() + payload_bytes
    }
}

pub(super) fn append_encoding(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("writing to a vector cannot fail");
}

/// Returns the first 8 bytes of `key`, padded with zeros. Unequal prefixes order as their keys do.
pub(super) fn get_key_prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut bytes = [0; 8];
        bytes[..key.len()].copy_from_slice(key);
        bytes
    }))
}

/// Hashes keys for memtables and filters. The seed is random, so that senders cannot aim at it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct KeyHasher(pub u64);

impl KeyHasher {
    pub fn hash_key(self, key: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(key, self.0)
    }
}
