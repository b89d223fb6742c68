//! A miner that uses only `getblocktemplate` and `submitblock`, as a pool does.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use bitcoin::{
    Amount, BlockHash, CompactTarget, OutPoint, ScriptBuf, Target, TxMerkleNode, TxOut, Txid,
    VarInt, Witness,
    block::{Header, Version},
    consensus::serialize,
    merkle_tree,
};
use pawl_bitcoin::{Network, RawHeader, convert_hash, to_node_hash};
use pawl_bitcoin_driver::{CallError, NodeHash, RpcClient, get_template_rules};
use pawl_certificate::{BlockId, Hash};
use rand::RngExt;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout};

use super::coins::{create_input, create_miner_witness_script, create_transaction};
use crate::clock::get_unix_time;

/// The target of every regtest block.
const TARGET_BITS: u32 = 0x207f_ffff;
/// A miner whose node has stalled does not mine the blocks that it missed in a burst.
const MAX_LATENESS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Deserialize)]
pub struct TemplateTransaction {
    #[serde(with = "const_hex")]
    data: Vec<u8>,
    txid: NodeHash,
}

/// The result of `getblocktemplate`.
#[derive(Clone, Debug, Deserialize)]
pub struct BlockTemplate {
    pub version: i32,
    pub previousblockhash: NodeHash,
    pub height: u64,
    pub curtime: u32,
    pub coinbasevalue: u64,
    /// Scripts in hexadecimal, which the coinbase includes.
    pub coinbaseaux: BTreeMap<String, String>,
    pub transactions: Vec<TemplateTransaction>,
    pub default_witness_commitment: Option<String>,
    pub mweb: Option<String>,
}

pub struct MinedBlock {
    pub id: BlockId,
    pub parent_hash: Hash,
    pub bytes: Vec<u8>,
}

/// The times at which a miner finds blocks.
pub struct MiningClock {
    blocks_per_s: f64,
    next_time: Instant,
}

impl MiningClock {
    pub fn new(blocks_per_s: f64) -> Self {
        Self { blocks_per_s, next_time: Instant::now() }
    }

    /// Never completes at a rate of zero.
    pub async fn wait_for_block(&mut self) {
        let interval_s = -(1.0 - rand::rng().random::<f64>()).ln() / self.blocks_per_s;
        let Ok(interval) = Duration::try_from_secs_f64(interval_s) else {
            return std::future::pending().await;
        };
        self.next_time = self.next_time.max(Instant::now() - MAX_LATENESS) + interval;
        sleep_until(self.next_time).await;
    }
}

fn compute_work_hash(network: Network, header: &Header) -> BlockHash {
    RawHeader(serialize(header).try_into().expect("a header has 80 bytes"))
        .compute_work_hash(network)
        .expect("a test network has a known work hash")
}

impl BlockTemplate {
    pub async fn request(client: &RpcClient, network: Network) -> Result<Self, CallError> {
        // Bitcoin's nodes apply this rule themselves only on the main network.
        if network == Network::BitcoinRegtest
            && client.call::<usize>("getconnectioncount", ()).await? == 0
        {
            return Err(CallError::Unavailable(format!("{client} has no peer")));
        }
        client.call("getblocktemplate", [json!({ "rules": get_template_rules(network) })]).await
    }

    /// Returns the template of a child of any stored block, without transactions or a reward.
    pub async fn create_empty(client: &RpcClient, parent: BlockId) -> Result<Self, CallError> {
        #[derive(Deserialize)]
        struct HeaderInfo {
            mediantime: u32,
        }
        let HeaderInfo { mediantime } =
            client.call("getblockheader", [NodeHash(parent.hash)]).await?;
        Ok(Self {
            version: Version::NO_SOFT_FORK_SIGNALLING.to_consensus(),
            previousblockhash: NodeHash(parent.hash),
            height: parent.height + 1,
            curtime: (get_unix_time().as_secs() as u32).max(mediantime + 1),
            coinbasevalue: 0,
            coinbaseaux: BTreeMap::new(),
            transactions: Vec::new(),
            default_witness_commitment: None,
            mweb: None,
        })
    }

    pub fn solve_block(&self, network: Network) -> Result<MinedBlock> {
        let reward = TxOut {
            value: Amount::from_sat(self.coinbasevalue),
            script_pubkey: create_miner_witness_script().to_p2wsh(),
        };
        let mut coinbase =
            create_transaction(vec![create_input(OutPoint::null(), Witness::new())], vec![reward]);
        let script = ScriptBuf::builder().push_int(self.height as i64);
        let mut script = script.push_slice(rand::random::<[u8; 8]>()).into_bytes();
        for data in self.coinbaseaux.values() {
            script.extend(const_hex::decode(data)?);
        }
        coinbase.input[0].script_sig = script.into();
        if let Some(commitment) = &self.default_witness_commitment {
            coinbase.input[0].witness.push([0; 32]);
            let script_pubkey = ScriptBuf::from_hex(commitment)?;
            coinbase.output.push(TxOut { value: Amount::ZERO, script_pubkey });
        }
        let hashes = self.transactions.iter().map(|it| to_node_hash::<Txid>(it.txid.0));
        let root = merkle_tree::calculate_root([coinbase.compute_txid()].into_iter().chain(hashes));
        let mut header = Header {
            version: Version::from_consensus(self.version),
            prev_blockhash: to_node_hash(self.previousblockhash.0),
            merkle_root: TxMerkleNode::from(root.expect("there is a coinbase").to_raw_hash()),
            time: self.curtime,
            bits: CompactTarget::from_consensus(TARGET_BITS),
            nonce: 0,
        };
        while !Target::from(header.bits).is_met_by(compute_work_hash(network, &header)) {
            header.nonce += 1;
        }
        let count = VarInt::from(self.transactions.len() + 1);
        let mut bytes = [serialize(&header), serialize(&count), serialize(&coinbase)].concat();
        self.transactions.iter().for_each(|transaction| bytes.extend(&transaction.data));
        if let Some(extension) = &self.mweb {
            bytes.push(1);
            bytes.extend(const_hex::decode(extension)?);
        }
        let id = BlockId { height: self.height, hash: convert_hash(header.block_hash()) };
        Ok(MinedBlock { id, parent_hash: self.previousblockhash.0, bytes })
    }
}

impl MinedBlock {
    /// Returns the node's reason if the block did not become its tip.
    pub async fn submit_to(&self, client: &RpcClient) -> Result<Option<String>, CallError> {
        client.call("submitblock", [const_hex::encode(&self.bytes)]).await
    }
}

/// Mines at a gateway or a node, and skips a block while that gives no template. `observe_block` is
/// called before the block is submitted. Returns only with an error.
pub async fn run_miner(
    client: RpcClient,
    network: Network,
    blocks_per_s: f64,
    mut observe_block: impl FnMut(&MinedBlock) -> Result<()>,
) -> Result<()> {
    let mut clock = MiningClock::new(blocks_per_s);
    loop {
        clock.wait_for_block().await;
        // A gateway holds the call while it has no template, and all miners would then find a block at once.
        if let Ok(Ok(template)) =
            timeout(MAX_LATENESS, BlockTemplate::request(&client, network)).await
        {
            let block = template.solve_block(network)?;
            observe_block(&block)?;
            // The block is lost if it is stale, or if the node has stopped.
            drop(block.submit_to(&client).await);
        }
    }
}
