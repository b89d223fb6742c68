//! Reads the kernels of Litecoin's extension block (MWEB).
//!
//! A block merges the transactions that spend only MWEB coins, and keeps each one's kernels. Litecoin
//! Core 0.21 identifies such a transaction by the hash of its first kernel.

use bitcoin::{VarInt, consensus::Decodable};
use pawl_certificate::Hash;

const HASH_BYTES: usize = 32;
/// The kernel offset and the stealth offset, which precede a transaction's inputs.
const OFFSETS_BYTES: usize = 2 * HASH_BYTES;
/// A commitment or a public key.
const POINT_BYTES: usize = 33;
const SIGNATURE_BYTES: usize = 64;
const RANGE_PROOF_BYTES: usize = 675;
/// A public key, a view tag, a masked value and a masked nonce.
const OUTPUT_FIELDS_BYTES: usize = POINT_BYTES + 1 + 8 + 16;

/// Witness version 9, and the length of a kernel's hash.
const PEG_IN_PREFIX: &[u8] = &[0x59, 0x20];

/// Feature bits of an input or an output.
const STANDARD_FIELDS_FLAG: u8 = 0x01;
const EXTRA_DATA_FLAG: u8 = 0x02;
/// Feature bits of a kernel.
const FEE_FLAG: u8 = 0x01;
const PEG_IN_FLAG: u8 = 0x02;
const PEG_OUT_FLAG: u8 = 0x04;
const LOCK_HEIGHT_FLAG: u8 = 0x08;
const STEALTH_EXCESS_FLAG: u8 = 0x10;
const KERNEL_EXTRA_DATA_FLAG: u8 = 0x20;

/// Each method returns `None` if the bytes end before its field does.
struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    fn read_count(&mut self) -> Option<usize> {
        VarInt::consensus_decode(&mut self.0).ok()?.0.try_into().ok()
    }

    fn skip_bytes(&mut self, byte_count: usize) -> Option<()> {
        self.0.split_off(..byte_count).map(drop)
    }

    fn skip_byte_string(&mut self) -> Option<()> {
        let byte_count = self.read_count()?;
        self.skip_bytes(byte_count)
    }

    /// Skips an integer in base 128.
    fn skip_integer(&mut self) -> Option<()> {
        while self.read_byte()? & 0x80 != 0 {}
        Some(())
    }

    /// Skips the height, three roots, two offsets and two sizes.
    fn skip_header(&mut self) -> Option<()> {
        self.skip_integer()?;
        self.skip_bytes(5 * HASH_BYTES)?;
        self.skip_integer()?;
        self.skip_integer()
    }

    fn skip_optional_fields(&mut self, flags: u8, standard_byte_count: usize) -> Option<()> {
        if flags & STANDARD_FIELDS_FLAG != 0 {
            self.skip_bytes(standard_byte_count)?;
        }
        if flags & EXTRA_DATA_FLAG != 0 {
            self.skip_byte_string()?;
        }
        Some(())
    }

    fn skip_input(&mut self) -> Option<()> {
        let flags = self.read_byte()?;
        self.skip_bytes(HASH_BYTES + 2 * POINT_BYTES)?;
        self.skip_optional_fields(flags, POINT_BYTES)?;
        self.skip_bytes(SIGNATURE_BYTES)
    }

    /// Returns the length of the output's message, which follows its commitment and two keys.
    fn skip_output(&mut self) -> Option<usize> {
        self.skip_bytes(3 * POINT_BYTES)?;
        let (length, flags) = (self.0.len(), self.read_byte()?);
        self.skip_optional_fields(flags, OUTPUT_FIELDS_BYTES)?;
        let message_length = length - self.0.len();
        self.skip_bytes(RANGE_PROOF_BYTES + SIGNATURE_BYTES).map(|()| message_length)
    }

    /// An output's id covers its message and its range proof by their hashes.
    fn read_output_id(&mut self) -> Option<Hash> {
        let (bytes, message_length) = (self.0, self.skip_output()?);
        let (points, rest) = bytes.split_at(3 * POINT_BYTES);
        let (message, rest) = rest.split_at(message_length);
        let (proof, rest) = rest.split_at(RANGE_PROOF_BYTES);
        let hashes = [message, proof].map(|it| *blake3::hash(it).as_bytes());
        let preimage = [points, hashes.as_flattened(), &rest[..SIGNATURE_BYTES]].concat();
        Some(Hash(blake3::hash(&preimage).into()))
    }

    fn skip_kernel(&mut self) -> Option<()> {
        let flags = self.read_byte()?;
        for _ in 0..(flags & (FEE_FLAG | PEG_IN_FLAG)).count_ones() {
            self.skip_integer()?;
        }
        if flags & PEG_OUT_FLAG != 0 {
            for _ in 0..self.read_count()? {
                self.skip_integer()?;
                self.skip_byte_string()?;
            }
        }
        if flags & LOCK_HEIGHT_FLAG != 0 {
            self.skip_integer()?;
        }
        if flags & STEALTH_EXCESS_FLAG != 0 {
            self.skip_bytes(POINT_BYTES)?;
        }
        if flags & KERNEL_EXTRA_DATA_FLAG != 0 {
            self.skip_byte_string()?;
        }
        self.skip_bytes(POINT_BYTES + SIGNATURE_BYTES)
    }

    fn read_input_ids(&mut self) -> Option<Vec<Hash>> {
        let mut output_ids = Vec::new();
        for _ in 0..self.read_count()? {
            output_ids.push(Hash(*self.0.get(1..)?.first_chunk()?));
            self.skip_input()?;
        }
        Some(output_ids)
    }

    /// Skips the inputs and outputs that precede the kernels.
    fn read_kernel_hashes(&mut self) -> Option<Vec<Hash>> {
        (0..self.read_count()?).try_for_each(|_| self.skip_input())?;
        (0..self.read_count()?).try_for_each(|_| self.skip_output().map(drop))?;
        let mut hashes = Vec::new();
        for _ in 0..self.read_count()? {
            let bytes = self.0;
            self.skip_kernel()?;
            let mut hash = Hash(blake3::hash(&bytes[..bytes.len() - self.0.len()]).into());
            hash.0.reverse();
            hashes.push(hash);
        }
        Some(hashes)
    }
}

/// Returns the hashes of the kernels of `extension_block`, in the byte order in which a node displays
/// a transaction's hash, or `None` if it cannot be decoded.
pub(crate) fn list_kernel_hashes(extension_block: &[u8]) -> Option<Vec<Hash>> {
    let mut reader = Reader(extension_block);
    reader.skip_header()?;
    reader.read_kernel_hashes()
}

/// As [`list_kernel_hashes`], for a transaction's `mweb_part`.
pub(crate) fn list_transaction_kernels(mweb_part: &[u8]) -> Option<Vec<Hash>> {
    Reader(mweb_part.get(OFFSETS_BYTES..)?).read_kernel_hashes()
}

/// Returns the hash of the kernel that an output with `script` funds, if it is a peg-in.
pub(crate) fn find_peg_in_kernel(script: &[u8]) -> Option<Hash> {
    let mut hash = Hash(script.strip_prefix(PEG_IN_PREFIX)?.try_into().ok()?);
    hash.0.reverse();
    Some(hash)
}

/// Returns the ids of the outputs that the MWEB part of a transaction spends, or `None` if
/// `mweb_part` cannot be decoded.
pub(crate) fn list_spent_outputs(mweb_part: &[u8]) -> Option<Vec<Hash>> {
    Reader(mweb_part.get(OFFSETS_BYTES..)?).read_input_ids()
}

/// As [`list_spent_outputs`], for an extension block.
pub(crate) fn list_block_inputs(extension_block: &[u8]) -> Option<Vec<Hash>> {
    let mut reader = Reader(extension_block);
    reader.skip_header()?;
    reader.read_input_ids()
}

/// As [`list_spent_outputs`], for the outputs that it creates.
pub(crate) fn list_created_outputs(mweb_part: &[u8]) -> Option<Vec<Hash>> {
    let mut reader = Reader(mweb_part.get(OFFSETS_BYTES..)?);
    (0..reader.read_count()?).try_for_each(|_| reader.skip_input())?;
    (0..reader.read_count()?).map(|_| reader.read_output_id()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A wallet sets neither extra data nor a lock height, so the test with a real node lacks them.
    #[test]
    fn optional_fields_are_skipped_and_a_truncated_block_has_no_result() {
        let (integer, byte_string) = (&[0x81, 0x80, 0x05][..], &[2, 0xff, 0xff][..]);
        let header = [integer, &[0xff; 160], integer, integer].concat();
        let input = [&[3][..], &[0xff; 131], byte_string, &[0xff; 64]].concat();
        let output = [&[0xff; 99][..], &[3], &[0xff; 58], byte_string, &[0xff; 739]].concat();
        let peg_outs = [&[2], integer, byte_string, integer, byte_string].concat();
        let fields = [integer, integer, &peg_outs, integer, &[0xff; 33], byte_string].concat();
        let kernels =
            [[&[0x3f][..], &fields, &[0xff; 97]].concat(), [&[0][..], &[0xff; 97]].concat()];
        let block = [&header[..], &[1], &input, &[1], &output, &[2], &kernels.concat()].concat();
        let hashes = list_kernel_hashes(&block).unwrap();
        assert_eq!(hashes.len(), kernels.len());
        for (hash, kernel) in hashes.iter().zip(&kernels) {
            assert!(hash.0.iter().rev().eq(blake3::hash(kernel).as_bytes()));
        }
        for length in 0..block.len() {
            assert_eq!(list_kernel_hashes(&block[..length]), None, "{length}");
        }
    }
}
