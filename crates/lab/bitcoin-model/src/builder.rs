//! Builds blocks and transactions that a node accepts in regtest, without keys.

use bitcoin::{
    Amount, Block, CompactTarget, OutPoint, Script, ScriptBuf, Transaction, TxIn, TxMerkleNode,
    TxOut,
    absolute::LockTime,
    block::{Header, Version},
    consensus::serialize,
    hashes::Hash as _,
    opcodes::all::OP_PUSHNUM_1,
    transaction,
};
use pawl_bitcoin::{RawBlock, RawHeader, to_node_hash};
use pawl_certificate::{BlockId, Hash};

use crate::mweb::{MwebPart, create_integration, encode_block};

const OPEN_REDEEM_SCRIPT: [u8; 1] = [OP_PUSHNUM_1.to_u8()];
/// The difficulty of regtest, which about every second nonce meets.
const REGTEST_BITS: u32 = 0x207f_ffff;
/// The timestamp of block 0. Each block is one second later than its parent.
const FIRST_TIMESTAMP: u32 = 1_700_000_000;

/// Returns an output script that [`create_payment`] can spend.
pub fn create_open_script() -> ScriptBuf {
    Script::from_bytes(&OPEN_REDEEM_SCRIPT).to_p2sh()
}

/// Returns a transaction that spends an output with [`create_open_script`].
pub fn create_payment((hash, index): (Hash, u32), output: Vec<TxOut>) -> Transaction {
    let script_sig = ScriptBuf::builder().push_slice(OPEN_REDEEM_SCRIPT).into_script();
    create_transaction(OutPoint::new(to_node_hash(hash), index), script_sig, output)
}

fn create_transaction(
    previous_output: OutPoint,
    script_sig: ScriptBuf,
    output: Vec<TxOut>,
) -> Transaction {
    let input = vec![TxIn { previous_output, script_sig, ..TxIn::default() }];
    Transaction { version: transaction::Version::TWO, lock_time: LockTime::ZERO, input, output }
}

/// The model's proof of work. A real chain may use another hash function.
pub(crate) fn has_model_work(header: &RawHeader) -> bool {
    header.compute_hash().0[0] < 0x80
}

pub struct BlockBuilder {
    pub parent: BlockId,
    /// Tells siblings apart.
    pub tag: u32,
    /// Ends the coinbase script.
    pub coinbase_flags: Vec<u8>,
    pub reward: TxOut,
    pub transactions: Vec<Transaction>,
    /// The merged MWEB parts. A peg-in is the first output of its transaction.
    pub extension: Option<MwebPart>,
}

impl BlockBuilder {
    /// Starts an empty block that pays one coin to [`create_open_script`].
    pub fn new(parent: BlockId, tag: u32) -> Self {
        let reward = TxOut { value: Amount::ONE_BTC, script_pubkey: create_open_script() };
        Self {
            parent,
            tag,
            coinbase_flags: Vec::new(),
            reward,
            transactions: Vec::new(),
            extension: None,
        }
    }

    /// Makes the block one that a node stores, and refuses to connect.
    pub fn with_excessive_reward(mut self) -> Self {
        self.reward.value = Amount::from_int_btc(1000);
        self
    }

    /// Yields the block with each nonce in turn.
    pub fn iter_attempts(self) -> impl Iterator<Item = (BlockId, RawBlock)> {
        let height = self.parent.height + 1;
        let script_sig =
            ScriptBuf::builder().push_int(height as i64).push_slice(self.tag.to_le_bytes());
        let script_sig = [script_sig.into_bytes(), self.coinbase_flags].concat().into();
        let coinbase = create_transaction(OutPoint::null(), script_sig, vec![self.reward]);
        let header = Header {
            version: Version::NO_SOFT_FORK_SIGNALLING,
            prev_blockhash: to_node_hash(self.parent.hash),
            merkle_root: TxMerkleNode::all_zeros(),
            time: FIRST_TIMESTAMP + height as u32,
            bits: CompactTarget::from_consensus(REGTEST_BITS),
            nonce: 0,
        };
        let mut block =
            Block { header, txdata: [coinbase].into_iter().chain(self.transactions).collect() };
        block.txdata.extend(self.extension.as_ref().map(|_| create_integration(&block.txdata)));
        block.header.merkle_root = block.compute_merkle_root().expect("the block has a coinbase");
        (0..).map(move |nonce| {
            block.header.nonce = nonce;
            let bytes = self
                .extension
                .as_ref()
                .map_or_else(|| serialize(&block), |it| encode_block(&block, it));
            let raw = RawBlock(bytes.into());
            (BlockId { height, hash: raw.compute_hash().expect("the block has a header") }, raw)
        })
    }

    /// Returns the block with the model's proof of work.
    pub fn mine_block(self) -> (BlockId, RawBlock) {
        let has_work =
            |(_, block): &(_, RawBlock)| block.get_header().is_some_and(|it| has_model_work(&it));
        self.iter_attempts().find(has_work).expect("half of all nonces are valid")
    }
}
