//! Litecoin's extension blocks (MWEB) in their real serialization, without amounts, keys or proofs.

use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, VarInt,
    absolute::LockTime,
    consensus::{Decodable, serialize},
    transaction::Version,
};
use pawl_bitcoin::{RawBlock, RawTransaction};
use pawl_certificate::Hash;

/// Each item is a zero byte for its features, 32 bytes that identify it, and then zeros.
const INPUT_BYTES: usize = 1 + 32 + 2 * 33 + 64;
const OUTPUT_BYTES: usize = 3 * 33 + 1 + RANGE_PROOF_BYTES + 64;
const KERNEL_BYTES: usize = 1 + 33 + 64;
const RANGE_PROOF_BYTES: usize = 675;
/// What precedes the inputs: two offsets in a transaction, and a header in a block.
const TRANSACTION_PREFIX_BYTES: usize = 2 * 32;
const BLOCK_PREFIX_BYTES: usize = 1 + 5 * 32 + 2;
const MWEB_MARKER: [u8; 2] = [0, 8];
const PEG_IN_PREFIX: [u8; 2] = [0x59, 0x20];

/// The MWEB part of a transaction, or an extension block. Equal seeds give equal outputs or kernels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MwebPart {
    /// The ids of the outputs that it spends.
    pub inputs: Vec<Hash>,
    pub output_seeds: Vec<Hash>,
    pub kernel_seeds: Vec<Hash>,
}

fn encode_item(seed: &Hash, byte_count: usize) -> Vec<u8> {
    [&[0][..], &seed.0, &vec![0; byte_count - 33]].concat()
}

impl MwebPart {
    pub fn list_output_ids(&self) -> Vec<Hash> {
        let hashes = [&[0][..], &[0; RANGE_PROOF_BYTES]].map(|it| *blake3::hash(it).as_bytes());
        let compute_id = |seed| {
            let preimage =
                [&encode_item(seed, 3 * 33)[..], hashes.as_flattened(), &[0; 64]].concat();
            Hash(blake3::hash(&preimage).into())
        };
        self.output_seeds.iter().map(compute_id).collect()
    }

    /// In the byte order in which a node displays them.
    pub fn list_kernel_hashes(&self) -> Vec<Hash> {
        let compute_hash = |seed| {
            let mut hash = Hash(blake3::hash(&encode_item(seed, KERNEL_BYTES)).into());
            hash.0.reverse();
            hash
        };
        self.kernel_seeds.iter().map(compute_hash).collect()
    }

    /// Returns the output that funds its first kernel.
    pub fn create_peg_in(&self, value: Amount) -> TxOut {
        let program = self.list_kernel_hashes()[0].0.into_iter().rev();
        TxOut {
            value,
            script_pubkey: Vec::from_iter(PEG_IN_PREFIX.into_iter().chain(program)).into(),
        }
    }

    /// Merges `other` into this part, as a miner does, and as anyone can.
    pub fn extend(&mut self, other: &Self) {
        self.inputs.extend(&other.inputs);
        self.output_seeds.extend(&other.output_seeds);
        self.kernel_seeds.extend(&other.kernel_seeds);
    }

    fn encode(&self, prefix_byte_count: usize) -> Vec<u8> {
        let mut bytes = vec![0; prefix_byte_count];
        let lists = [&self.inputs, &self.output_seeds, &self.kernel_seeds];
        for (seeds, byte_count) in lists.into_iter().zip([INPUT_BYTES, OUTPUT_BYTES, KERNEL_BYTES])
        {
            bytes.extend(serialize(&VarInt::from(seeds.len())));
            bytes.extend(seeds.iter().flat_map(|seed| encode_item(seed, byte_count)));
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut read_seeds = |byte_count: usize| {
            let count = VarInt::consensus_decode(&mut bytes).ok()?.0;
            let read_seed = |_| Some(Hash(*bytes.split_off(..byte_count)?[1..].first_chunk()?));
            (0..count).map(read_seed).collect::<Option<_>>()
        };
        let (inputs, output_seeds) = (read_seeds(INPUT_BYTES)?, read_seeds(OUTPUT_BYTES)?);
        Some(Self { inputs, output_seeds, kernel_seeds: read_seeds(KERNEL_BYTES)? })
    }

    /// Returns the bytes that follow the marker of a transaction's MWEB part.
    pub fn encode_for_transaction(&self) -> Vec<u8> {
        self.encode(TRANSACTION_PREFIX_BYTES)
    }

    pub(crate) fn decode_from_transaction(bytes: &[u8]) -> Option<Self> {
        Self::decode(bytes.get(TRANSACTION_PREFIX_BYTES..)?)
    }
}

pub fn has_peg_in(transaction: &Transaction) -> bool {
    transaction.output.iter().any(|it| it.script_pubkey.as_bytes().starts_with(&PEG_IN_PREFIX))
}

/// Returns `body`, which has no witness, with the MWEB marker and `suffix` before its lock time.
fn encode_with_marker(body: Option<&Transaction>, suffix: &[u8]) -> Vec<u8> {
    let (inputs, outputs, lock_time) = body
        .map_or((Vec::new(), Vec::new(), LockTime::ZERO), |it| {
            (it.input.clone(), it.output.clone(), it.lock_time)
        });
    let fields = [serialize(&inputs), serialize(&outputs)].concat();
    [&serialize(&Version::TWO)[..], &MWEB_MARKER, &fields, suffix, &serialize(&lock_time)].concat()
}

/// Returns a transaction with `mweb_part`. Without a `body`, it is inside MWEB.
pub fn encode_transaction(body: Option<&Transaction>, mweb_part: &[u8]) -> RawTransaction {
    RawTransaction(encode_with_marker(body, &[&[1], mweb_part].concat()).into())
}

/// Returns the last transaction of a block with an extension. It spends the peg-ins of `transactions`, and, in
/// place of its predecessor, an output of their coinbase.
pub(crate) fn create_integration(transactions: &[Transaction]) -> Transaction {
    let peg_ins = transactions
        .iter()
        .filter(|it| has_peg_in(it))
        .map(|it| OutPoint::new(it.compute_txid(), 0));
    let outpoints = [OutPoint::new(transactions[0].compute_txid(), 1)].into_iter().chain(peg_ins);
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: outpoints
            .map(|previous_output| TxIn { previous_output, ..TxIn::default() })
            .collect(),
        output: vec![TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return([]) }],
    }
}

/// The last transaction of `block` is from [`create_integration`].
pub(crate) fn encode_block(block: &Block, extension: &MwebPart) -> Vec<u8> {
    let (mut bytes, integration) = (serialize(block), block.txdata.last());
    bytes.truncate(bytes.len() - integration.map_or(0, Transaction::total_size));
    [bytes, encode_with_marker(integration, &[0]), vec![1], extension.encode(BLOCK_PREFIX_BYTES)]
        .concat()
}

/// Returns the parts of a model's block that has an extension.
pub fn read_extension(raw: &RawBlock) -> Option<(Block, MwebPart)> {
    let transactions = raw.decode_transactions().ok()?;
    transactions.last().filter(|it| it.is_integration)?;
    let txdata = transactions.into_iter().map(|it| it.body).collect();
    let block = Block { header: raw.get_header()?.decode(), txdata };
    // The marker, the integrating transaction's empty part, and the prefix of the extension.
    let start = block.total_size() + MWEB_MARKER.len() + 2 + BLOCK_PREFIX_BYTES;
    Some((block, MwebPart::decode(raw.0.get(start..)?)?))
}
