//! Blocks and transactions in a node's serialization, and what the backend reads from them.

use std::{fmt, ops::Range, sync::Arc};

use bitcoin::{
    BlockHash, Transaction, TxIn, VarInt,
    absolute::LockTime,
    consensus::{Decodable, encode},
    hashes::{Hash as _, sha256d},
    merkle_tree::calculate_root,
};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_bitcoin_types::{Network, WorkHash, convert_hash};
use pawl_certificate::Hash;

use crate::mweb::{list_block_inputs, list_kernel_hashes};

const HEADER_BYTES: usize = 80;
/// Bits of the flag byte that follows an empty list of inputs.
const WITNESS_FLAG: u8 = 1;
const MWEB_FLAG: u8 = 8;
/// Follows the last transaction of a block that has an extension block.
const EXTENSION_PREFIX: &[u8] = &[1];

/// The start of the coinbase output that commits to the witnesses (BIP 141).
pub(crate) const WITNESS_COMMITMENT_PREFIX: &[u8] = &[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];
/// The start of the integrating transaction's output that commits to the extension block.
const EXTENSION_COMMITMENT_PREFIX: &[u8] = &[0x58, 0x20];

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawHeader(pub [u8; HEADER_BYTES]);

impl RawHeader {
    pub fn compute_hash(&self) -> Hash {
        convert_hash(sha256d::Hash::hash(&self.0))
    }

    pub fn get_parent_hash(&self) -> Hash {
        convert_hash(sha256d::Hash::from_slice(&self.0[4..36]).expect("a hash has 32 bytes"))
    }

    /// Returns the hash that the proof of work of `network` compares with the target, if pawl has that function.
    pub fn compute_work_hash(&self, network: Network) -> Option<BlockHash> {
        match network.get_profile().work_hash {
            WorkHash::Sha256d => Some(self.decode().block_hash()),
            WorkHash::Scrypt => {
                let parameters = scrypt::Params::new(10, 1, 1).expect("the parameters are valid");
                let mut digest = [0; 32];
                scrypt::scrypt(&self.0, &self.0, &parameters, &mut digest)
                    .expect("the length is valid");
                Some(BlockHash::from_byte_array(digest))
            }
            WorkHash::Other => None,
        }
    }

    /// Returns whether pawl can verify the header's proof of work, and it meets the header's own target.
    pub fn has_verified_work(&self, network: Network) -> bool {
        self.compute_work_hash(network).is_some_and(|hash| self.decode().target().is_met_by(hash))
    }

    pub fn decode(&self) -> bitcoin::block::Header {
        bitcoin::consensus::deserialize(&self.0).expect("any 80 bytes are a header")
    }
}

impl fmt::Debug for RawHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawHeader({:?})", self.compute_hash())
    }
}

/// A whole block, with its witnesses and its extension block. Not necessarily valid.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawBlock(pub Arc<[u8]>);

impl RawBlock {
    /// Returns `None` if the block is shorter than a header.
    pub fn get_header(&self) -> Option<RawHeader> {
        self.0.first_chunk().copied().map(RawHeader)
    }

    pub fn compute_hash(&self) -> Option<Hash> {
        self.get_header().map(|header| header.compute_hash())
    }

    /// Returns the transactions, the coinbase first. An extension block is not read.
    pub fn decode_transactions(&self) -> Result<Vec<BlockTransaction>, encode::Error> {
        let mut transactions = Vec::new();
        self.visit_transactions(|body, marker, _| {
            transactions.push(BlockTransaction::new(body, marker == Marker::Integration));
        })?;
        Ok(transactions)
    }

    /// Returns whether the header commits to the transactions, and the coinbase to their witnesses. Neither
    /// a block without a witness commitment nor one without witnesses fails the second check.
    pub(crate) fn matches_commitments(&self) -> bool {
        let (mut hashes, mut witness_hashes, mut commitment) = (Vec::new(), Vec::new(), None);
        let (mut reserved_value, mut has_any_witness) = (Vec::new(), false);
        let result = self.visit_transactions(|body, _, _| {
            let hash = body.compute_txid().to_raw_hash();
            let has_witness = body.input.iter().any(|it| !it.witness.is_empty());
            has_any_witness |= has_witness;
            witness_hashes.push(if hashes.is_empty() {
                commitment = body.output.iter().rev().find_map(|it| {
                    let bytes = it.script_pubkey.as_bytes().strip_prefix(WITNESS_COMMITMENT_PREFIX);
                    bytes?.first_chunk().copied().map(sha256d::Hash::from_byte_array)
                });
                reserved_value.extend(body.input.iter().flat_map(|it| &it.witness).flatten());
                sha256d::Hash::all_zeros()
            } else if has_witness {
                body.compute_wtxid().to_raw_hash()
            } else {
                hash
            });
            hashes.push(hash);
        });
        let merkle_root = self.get_header().map(|it| it.decode().merkle_root.to_raw_hash());
        result.is_ok()
            && calculate_root(hashes.into_iter()) == merkle_root
            && commitment.filter(|_| has_any_witness).is_none_or(|commitment| {
                calculate_root(witness_hashes.into_iter()).is_some_and(|root| {
                    sha256d::Hash::hash(&[&root[..], &reserved_value].concat()) == commitment
                })
            })
    }

    /// Returns whether the block seems to commit to witnesses or to an extension block that it lacks.
    /// Before those are active, a whole block can have such a commitment too.
    pub fn may_be_stripped(&self) -> bool {
        let (mut lacks_witnesses, mut lacks_extension) = (None, false);
        let result = self.visit_transactions(|body, marker, _| {
            let has_output = |prefix| {
                body.output.iter().any(|it| it.script_pubkey.as_bytes().starts_with(prefix))
            };
            lacks_witnesses.get_or_insert_with(|| {
                has_output(WITNESS_COMMITMENT_PREFIX)
                    && body.input.iter().all(|it| it.witness.is_empty())
            });
            lacks_extension =
                marker != Marker::Integration && has_output(EXTENSION_COMMITMENT_PREFIX);
        });
        result.is_err() || lacks_witnesses == Some(true) || lacks_extension
    }

    /// Returns the hashes by which a node knows the transactions that exist only in the extension block.
    /// They are in no receipt, so an extension block that cannot be decoded only lacks them.
    pub fn list_kernel_hashes(&self) -> Vec<Hash> {
        self.find_extension_block().and_then(list_kernel_hashes).unwrap_or_default()
    }

    /// Returns the ids of the outputs that the extension block spends.
    pub(crate) fn list_mweb_inputs(&self) -> Vec<Hash> {
        self.find_extension_block().and_then(list_block_inputs).unwrap_or_default()
    }

    /// Returns the byte ranges of the transactions that a mempool can have, or `None` if one is undecodable.
    pub(crate) fn list_payment_ranges(&self) -> Option<Vec<Range<usize>>> {
        let mut ranges = Vec::new();
        let result = self.visit_transactions(|body, marker, range| {
            ranges.extend((marker == Marker::Absent && !body.is_coinbase()).then_some(range));
        });
        result.ok().map(|()| ranges)
    }

    fn find_extension_block(&self) -> Option<&[u8]> {
        let mut start = None;
        let result = self.visit_transactions(|_, marker, range| {
            start = (marker == Marker::Integration).then_some(range.end + EXTENSION_PREFIX.len());
        });
        Some(&self.0[result.ok().and(start)?..])
    }

    /// Rule B1. The block hash does not cover the marker of the integrating transaction. Before MWEB is active,
    /// Litecoin Core 0.21.2 accepts it on any transaction, and then refuses early spends of its outputs.
    /// A block that cannot be decoded is returned unchanged.
    pub(crate) fn remove_stray_markers(self) -> Self {
        let (mut bytes, mut copied_length) = (Vec::new(), 0);
        let result = self.visit_transactions(|body, marker, range| {
            if marker == Marker::Stray {
                bytes.extend(&self.0[copied_length..range.start]);
                bytes.extend(encode::serialize(&body));
                copied_length = range.end;
            }
        });
        if result.is_err() || copied_length == 0 {
            return self;
        }
        bytes.extend(&self.0[copied_length..]);
        Self(bytes.into())
    }

    /// Calls `visit` with each transaction and the range of its bytes.
    fn visit_transactions(
        &self,
        mut visit: impl FnMut(Transaction, Marker, Range<usize>),
    ) -> Result<(), encode::Error> {
        let mut reader = self.0.get(HEADER_BYTES..).unwrap_or_default();
        let count = VarInt::consensus_decode(&mut reader)?.0;
        for index in 0..count {
            let start = self.0.len() - reader.len();
            let (body, is_marked) = decode_transaction(&mut reader)?;
            let has_extension =
                index > 0 && index + 1 == count && reader.starts_with(EXTENSION_PREFIX);
            let marker = match (is_marked, has_extension) {
                (false, _) => Marker::Absent,
                (true, false) => Marker::Stray,
                (true, true) => Marker::Integration,
            };
            visit(body, marker, start..self.0.len() - reader.len());
        }
        Ok(())
    }
}

/// What [`MWEB_FLAG`] means on a transaction of a block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Marker {
    Absent,
    /// No extension block follows the transaction.
    Stray,
    Integration,
}

/// A transaction in the form that it has in a block.
pub struct BlockTransaction {
    pub hash: Hash,
    pub body: Transaction,
    /// Whether it moves coins to and from Litecoin's extension block. Only a miner creates one.
    pub is_integration: bool,
}

impl BlockTransaction {
    fn new(body: Transaction, is_integration: bool) -> Self {
        Self { hash: convert_hash(body.compute_txid()), body, is_integration }
    }

    pub(crate) fn decode(reader: &mut &[u8]) -> Result<Self, encode::Error> {
        decode_transaction(reader).map(|(body, is_marked)| Self::new(body, is_marked))
    }
}

/// Unlike the decoder of [`Transaction`], accepts [`MWEB_FLAG`]. Also returns whether that is set.
fn decode_transaction(reader: &mut &[u8]) -> Result<(Transaction, bool), encode::Error> {
    let (transaction, flags) = decode_transaction_prefix(reader)?;
    let is_marked = flags & MWEB_FLAG != 0;
    let has_mweb_body = is_marked && read_value::<u8>(reader)? != 0;
    if has_mweb_body || flags & !(WITNESS_FLAG | MWEB_FLAG) != 0 {
        return Err(encode::Error::UnsupportedSegwitFlag(flags));
    }
    Ok((Transaction { lock_time: read_value(reader)?, ..transaction }, is_marked))
}

/// Reads the fields that precede the MWEB part and the lock time. Also returns the flag byte.
fn decode_transaction_prefix(reader: &mut &[u8]) -> Result<(Transaction, u8), encode::Error> {
    let version = read_value(reader)?;
    let (mut input, mut flags): (Vec<TxIn>, u8) = (read_value(reader)?, 0);
    if input.is_empty() {
        (flags, input) = (read_value(reader)?, read_value(reader)?);
    }
    let output = read_value(reader)?;
    if flags & WITNESS_FLAG != 0 {
        for input in &mut input {
            input.witness = read_value(reader)?;
        }
    }
    Ok((Transaction { version, input, output, lock_time: LockTime::ZERO }, flags))
}

fn read_value<T: Decodable>(reader: &mut &[u8]) -> Result<T, encode::Error> {
    T::consensus_decode_from_finite_reader(reader)
}

impl fmt::Debug for RawBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawBlock({:?}, {} bytes)", self.get_header(), self.0.len())
    }
}

/// Not necessarily valid.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawTransaction(pub Arc<[u8]>);

impl RawTransaction {
    pub fn encode(transaction: &Transaction) -> Self {
        Self(encode::serialize(transaction).into())
    }

    /// Returns the fields outside MWEB, and the bytes of the MWEB part if there is one.
    pub fn decode_parts(&self) -> Option<(Transaction, Option<&[u8]>)> {
        let (mut reader, lock_time) = self.0.split_last_chunk()?;
        let (body, flags) = decode_transaction_prefix(&mut reader).ok()?;
        let mweb_part = reader.strip_prefix(EXTENSION_PREFIX).filter(|_| flags & MWEB_FLAG != 0);
        let lock_time = LockTime::from_consensus(u32::from_le_bytes(*lock_time));
        (flags & MWEB_FLAG != 0 || reader.is_empty())
            .then_some((Transaction { lock_time, ..body }, mweb_part))
    }

    /// Reads only the flag byte, which follows the version and an empty list of inputs.
    pub fn has_mweb_part(&self) -> bool {
        matches!(self.0.get(4..6), Some([0, flags]) if flags & MWEB_FLAG != 0)
    }

    /// Returns a hash of all bytes. Without a witness, it is the transaction's hash.
    pub fn compute_digest(&self) -> Hash {
        convert_hash(sha256d::Hash::hash(&self.0))
    }
}

impl fmt::Debug for RawTransaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawTransaction({} bytes)", self.0.len())
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Network, OutPoint, TxOut, Witness, constants::genesis_block};

    use super::*;

    /// Returns Bitcoin's block 0 with a second transaction that has `flags`, and `suffix` after its
    /// outputs, and then an extension block.
    fn create_block(flags: u8, suffix: &[u8]) -> (RawBlock, Transaction) {
        let mut block = genesis_block(Network::Bitcoin);
        let input = vec![TxIn {
            previous_output: OutPoint::new(block.txdata[0].compute_txid(), 0),
            ..TxIn::default()
        }];
        let second = Transaction { input, output: vec![TxOut::NULL], ..block.txdata[0].clone() };
        block.txdata.push(second.clone());
        let (bytes, length) = (encode::serialize(&block), second.total_size());
        let (before, rest) = bytes.split_at(bytes.len() - length + 4);
        let (middle, lock_time) = rest.split_at(rest.len() - 4);
        (
            RawBlock([before, &[0, flags], middle, suffix, lock_time, &[1, 2, 3]].concat().into()),
            second,
        )
    }

    #[test]
    fn hashes_have_the_digits_that_a_node_shows() {
        let block = RawBlock(encode::serialize(&genesis_block(Network::Bitcoin)).into());
        assert_eq!(block.compute_hash(), Some(crate::Network::Bitcoin.get_genesis_hash()));
        let hash = block.decode_transactions().unwrap()[0].hash;
        assert!(hash.to_string().starts_with("0x4a5e1e4baab89f3a"));
    }

    #[test]
    fn integrating_transaction_has_the_hash_of_its_form_without_flags() {
        let witness = encode::serialize(&Witness::from_slice(&[[7; 3]]));
        for (flags, suffix) in [(8, vec![0]), (9, [&witness[..], &[0]].concat()), (1, witness)] {
            let (block, expected) = create_block(flags, &suffix);
            let second = block.decode_transactions().unwrap().remove(1);
            assert_eq!(second.hash, convert_hash(expected.compute_txid()));
            assert_eq!(second.is_integration, flags != 1);
        }
    }

    #[test]
    fn marker_without_an_extension_block_is_ignored_and_removed() {
        let (block, second) = create_block(8, &[0]);
        assert_eq!(block.clone().remove_stray_markers(), block);
        let stray = RawBlock([&block.0[..block.0.len() - 3], &[0]].concat().into());
        assert!(!stray.decode_transactions().unwrap()[1].is_integration);
        let mut expected = genesis_block(Network::Bitcoin);
        expected.txdata.push(second);
        assert_eq!(
            *stray.remove_stray_markers().0,
            [encode::serialize(&expected), vec![0]].concat()
        );
    }

    #[test]
    fn damaged_block_with_any_flipped_bit_in_a_transaction_fails_its_commitments() {
        let mut block = genesis_block(Network::Bitcoin);
        block.txdata.push(create_block(8, &[0]).1);
        block.txdata[0].input[0].witness = Witness::from_slice(&[[0; 32]]);
        block.txdata[1].input[0].witness = Witness::from_slice(&[[7; 33]]);
        let root = block.witness_root().unwrap();
        let commitment = bitcoin::Block::compute_witness_commitment(&root, &[0; 32]);
        let script_pubkey = [WITNESS_COMMITMENT_PREFIX, &commitment[..]].concat().into();
        block.txdata[0].output.push(TxOut { script_pubkey, ..TxOut::NULL });
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        let original = encode::serialize(&block);
        assert!(RawBlock(original.clone().into()).matches_commitments());
        for index in 8 * HEADER_BYTES..8 * original.len() {
            let mut bytes = original.clone();
            bytes[index / 8] ^= 1 << (index % 8);
            assert!(!RawBlock(bytes.into()).matches_commitments(), "bit {index}");
        }
    }

    #[test]
    fn unknown_flag_mweb_body_and_truncation_are_errors() {
        assert!(create_block(2, &[]).0.decode_transactions().is_err());
        assert!(create_block(8, &[1]).0.decode_transactions().is_err());
        let (block, _) = create_block(8, &[0]);
        for length in 0..block.0.len() - 3 {
            assert!(RawBlock(block.0[..length].into()).decode_transactions().is_err(), "{length}");
        }
    }
}
